//! The messages about a load: its result, its plan, and the reason that it is refused.

use std::cmp::Reverse;
use std::fmt::{self, Write};

use anyhow::anyhow;
use vfq_core::value::decode_date;
use vfq_ingest::{InputError, LoadInput, RecordLocations};
use vfq_owner::OwnerError;
use vfq_store::{DateChange, LoadSummary, Plan, Violation};

use crate::commands::owner::get_failure_kind;
use crate::exit::Failure;
use crate::output::escape_for_terminal;

/// A refusal lists the dates and the loads that change most. A dry run lists all.
const MAX_REFUSAL_LINE_COUNT: usize = 20;
/// The spelling of a date in the owner's messages, with `0` for any digit.
const DATE_TEMPLATE: &[u8; 10] = b"0000-00-00";

#[derive(Clone, Copy)]
pub struct Reporter {
    /// Whether the messages go to a log, which must hold no value of a record.
    pub is_redacted: bool,
    /// Whether any text of the input, such as a supposed header, can be a patient identifier.
    pub is_patient_list: bool,
}

impl Reporter {
    pub fn report_input_error(self, mut error: InputError) -> Failure {
        if self.is_redacted || self.is_patient_list {
            error.cause.redact_values();
        }
        Failure::usage(error)
    }

    /// Reports the owner's `error`, with the lines of the records that it concerns.
    pub fn report_owner_error(
        self,
        input: &LoadInput,
        locations: Option<&RecordLocations>,
        error: OwnerError,
    ) -> Failure {
        let (kind, context) =
            (get_failure_kind(&error), format!("nothing was loaded from {}", input.name));
        let refusal = match error {
            OwnerError::Refused(refusal) => refusal,
            // The owner may have stored the load.
            OwnerError::LoadOutcomeUnknown(_)
            | OwnerError::Stopped
            | OwnerError::Timeout { .. } => {
                return Failure::new(kind, error);
            }
            error => return Failure::new(kind, anyhow::Error::from(error).context(context)),
        };
        let lines = describe_records(input, locations, refusal.list_record_indexes());
        Failure::new(kind, anyhow!("{context}: {lines}{}", self.redact_dates(&refusal)))
    }

    /// Reports a `plan` that a guard has refused, or that is not the confirmed one.
    pub fn report_refused_plan(
        self,
        input: &LoadInput,
        locations: &RecordLocations,
        plan: &Plan,
    ) -> Failure {
        let describe_violation = |violation: &Violation| {
            describe_records(input, Some(locations), violation.get_record_index())
                + &self.redact_dates(violation)
        };
        let (name, mut reasons) =
            (&input.name, Vec::from_iter(plan.violations.iter().map(describe_violation)));
        if reasons.is_empty() {
            reasons.push("the confirmed plan has changed, or the code is of another load".into());
        }
        let (reasons, code) = (reasons.join(". Also, "), &plan.confirm_code);
        Failure::usage(match self.is_redacted {
            true => anyhow!(
                "nothing was loaded from {name}: {reasons}. The load would {}. To see the plan and \
                 accept it, run vfq owner ingest with the same mapping",
                summarize_plan(plan)
            ),
            false => anyhow!(
                "nothing was loaded from {name}: {reasons}\nThe load would {}.\n{}Check the export. \
                 If this plan is right, repeat the command with --confirm {code}",
                summarize_plan(plan),
                fmt::from_fn(|output| write_changes(output, plan, MAX_REFUSAL_LINE_COUNT)),
            ),
        })
    }

    /// Returns the output of `--dry-run`.
    pub fn format_dry_run(self, name: &str, plan: &Plan) -> impl fmt::Display {
        fmt::from_fn(move |output| {
            let (name, code) = (escape_for_terminal(name), &plan.confirm_code);
            writeln!(output, "Nothing was stored. Loading {name} would {}.", summarize_plan(plan))?;
            write_changes(output, plan, usize::MAX)?;
            for violation in &plan.violations {
                writeln!(output, "Without a confirmation it is refused, because {violation}.")?;
            }
            writeln!(output, "To store exactly this plan, replace --dry-run with --confirm {code}")
        })
    }

    fn redact_dates(self, message: impl ToString) -> String {
        let mut bytes = message.to_string().into_bytes();
        for start in (0..bytes.len()).filter(|_| self.is_redacted) {
            if let Some(text) = bytes[start..].first_chunk_mut()
                && text.map(|byte: u8| if byte.is_ascii_digit() { b'0' } else { byte })
                    == *DATE_TEMPLATE
            {
                *text = *b"YYYY-MM-DD";
            }
        }
        String::from_utf8(bytes).expect("only ASCII is replaced")
    }
}

/// Returns the lines of the records with `indexes`, as the prefix of a message.
fn describe_records(
    input: &LoadInput,
    locations: Option<&RecordLocations>,
    indexes: impl IntoIterator<Item = u64>,
) -> String {
    let mut records =
        Vec::from_iter(indexes.into_iter().filter_map(|index| locations?.find_record(index)));
    records.sort();
    let describe_record = |&(file_index, position)| match input.get_part_name(file_index) {
        Some(name) => format!("{position} of {name}"),
        None => format!("{position}"),
    };
    let mut lines = Vec::from_iter(records.iter().map(describe_record)).join(" and ");
    lines.extend((!records.is_empty()).then_some(": "));
    lines
}

/// Returns each label with its count, unless that is 0.
fn format_counts(counts: &[(u64, &str)]) -> String {
    let counts = counts.iter().filter(|(count, _)| *count > 0);
    String::from_iter(counts.map(|(count, label)| format!(", {count} {label}")))
}

fn describe_opt_outs(plan: &Plan) -> String {
    format_counts(&[
        (plan.omitted_count, "rows of opted-out patients omitted"),
        (plan.opt_out_count, "patients opted out"),
        (plan.lifted_count, "opt-outs lifted"),
    ])
}

/// Describes the `load` of the input `name`, which has made the changes of `plan`.
pub fn describe_stored_load(name: &str, load: &LoadSummary, plan: &Plan) -> String {
    let details = [
        (plan.retracted_count, "retracted"),
        (plan.unchanged_count, "unchanged"),
        (plan.superseded_count, "superseded or repeated"),
        (plan.unmatched_deletion_count, "deletions without a stored row"),
    ];
    let details = format_counts(&details) + &describe_opt_outs(plan);
    match plan.added_count + plan.retracted_count {
        0 => format!("{name} changes no row (load {}{details}), so nothing was added", load.number),
        _ => {
            format!("loaded {} rows from {name} (load {}{details})", plan.added_count, load.number)
        }
    }
}

/// Describes the input `name`, which has the identity of `load`.
pub fn describe_duplicate(name: &str, load: &LoadSummary) -> String {
    let (number, rows) = (load.number, &load.stored.rows);
    match load.is_undone {
        true => format!("{name} is load {number}, which was undone, so nothing was added"),
        false => format!(
            "{name} was already loaded ({} rows) as load {number}, so nothing was added",
            rows.end - rows.start
        ),
    }
}

/// Returns a note for each load of `stored_parts` whose files are skipped.
pub fn describe_skipped_parts(
    input: &LoadInput,
    stored_parts: &[(LoadSummary, Vec<usize>)],
) -> Vec<String> {
    let describe_load = |(load, file_indexes): &(LoadSummary, Vec<usize>)| {
        format!(
            "files skipped, because load {} {} them: {}, first {}",
            load.number,
            if load.is_undone { "was undone, and had" } else { "has stored" },
            file_indexes.len(),
            input.get_part_name(file_indexes[0]).unwrap_or(&input.name)
        )
    };
    stored_parts.iter().map(describe_load).collect()
}

fn summarize_plan(plan: &Plan) -> String {
    let Plan { added_count, retracted_count, unchanged_count, input_count, .. } = plan;
    format!(
        "add {added_count} rows, retract {retracted_count} and leave {unchanged_count} of its \
         {input_count} records as they are stored{}",
        describe_opt_outs(plan)
    )
}

/// Writes the changes by date and by earlier load, each in at most `max_line_count` lines.
fn write_changes(output: &mut impl Write, plan: &Plan, max_line_count: usize) -> fmt::Result {
    let mut dates = plan.dates.clone();
    dates.sort_by_key(|change| {
        Reverse((change.retracted_count.saturating_sub(change.added_count), change.added_count))
    });
    dates.truncate(max_line_count);
    dates.sort_by_key(|change| change.date);
    if !dates.is_empty() {
        writeln!(output, "  service_date     stored      added  retracted      after")?;
    }
    for DateChange { date, stored_count, added_count, retracted_count } in &dates {
        let date = date.map_or("NULL".into(), |date| decode_date(date).to_string());
        let final_count = stored_count + added_count - retracted_count;
        writeln!(
            output,
            "  {date:12} {stored_count:10} {added_count:10} {retracted_count:10} {final_count:10}"
        )?;
    }
    let mut loads = Vec::from_iter(&plan.earlier_loads);
    loads.sort_by_key(|(_, row_count)| Reverse(*row_count));
    loads.truncate(max_line_count);
    loads.sort_by_key(|(load, _)| load.number);
    for (LoadSummary { number, name, .. }, row_count) in &loads {
        writeln!(output, "  load {number} loses {row_count} rows: {}", escape_for_terminal(name))?;
    }
    match (plan.dates.len() - dates.len(), plan.earlier_loads.len() - loads.len()) {
        (0, 0) => Ok(()),
        (date_count, load_count) => writeln!(
            output,
            "  {date_count} more dates and {load_count} more loads change less; --dry-run lists all"
        ),
    }
}
