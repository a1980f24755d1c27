//! Describes an answer's checkpoint, coverage and exclusions in words.

use std::collections::BTreeMap;
use std::iter::{once, repeat};

use chrono::DateTime;
use vfq_client::{Assurance, Basis, Coverage, CoverageScope, MAX_CHECKPOINT_AGE, PROVE_NONE};
use vfq_core::ids::OwnerId;
use vfq_verify::answer::{Finality, MAX_UNPROVED_RECORDS};

use crate::{CLAIM_LABEL, CheckpointReport, Report, escape_for_terminal};

impl Report {
    /// Returns the summary as aligned lines that are safe to print to a terminal.
    pub fn format_summary(&self) -> String {
        format_lines(self.list_summary_lines())
    }

    /// Returns the label and the text of each line. A line without a label continues the last one.
    pub fn list_summary_lines(&self) -> Vec<(&'static str, String)> {
        let Self { checkpoint, stats, .. } = self;
        let scope = match self.coverage_scope {
            CoverageScope::All => "",
            CoverageScope::Holders => ", among the owners that hold the attributes",
        };
        let mut lines = vec![
            ("Checkpoint", checkpoint.describe()),
            ("Coverage", format!("{}{scope}", self.coverage)),
        ];
        lines.splice(..0, self.pin.as_ref().map(|pin| ("Historical", pin.describe())));
        if self.coverage.owners < 1.0 {
            lines.push(("", describe_groups("region", &self.coverage_by_region)));
            lines.push(("", describe_groups("kind", &self.coverage_by_kind)));
        }
        for (index, text) in describe_exclusions(self).into_iter().enumerate() {
            lines.push((if index == 0 { "Excluded" } else { "" }, text));
        }
        lines.extend(self.list_notes().map(|note| ("Note", note)));
        lines.extend(self.describe_retractions().map(|text| ("Retracted", text)));
        if let Some(masking) = self.table.as_ref().and_then(|table| table.masking.as_ref()) {
            let (cell_count, limit) = (masking.cells.len(), masking.min_cell_count);
            let unit = masking.get_unit();
            lines.push(("Masked", format!("cells of fewer than {limit} {unit}: {cell_count}")));
        }
        if let Some(owners) = &self.discredited {
            let ids: Vec<_> = owners.iter().map(|owner| owner.owner_id.0).collect();
            lines.push((
                "Fraud",
                format!("included owners discredited since: {}", format_ids(&ids)),
            ));
        }
        lines.extend(self.warnings.iter().map(|warning| ("Warning", warning.clone())));
        if self.table.is_some() {
            lines.push(("Freshness", self.describe_freshness()));
            let source =
                if self.basis == Basis::Standing { "standing views" } else { "on-demand results" };
            let (size_kb, time_ms) = (stats.answer_bytes as f64 / 1e3, stats.verify_ms);
            lines.push(("Basis", format!("{source}; {size_kb:.1} kB checked in {time_ms:.1} ms")));
            let labels = once(self.get_assurance_label()).chain(repeat(""));
            lines.extend(labels.zip(self.describe_assurance()));
        }
        lines
    }

    /// Describes the covered rows that lack an attribute or a patient key.
    pub(crate) fn list_notes(&self) -> impl Iterator<Item = String> {
        let predating = self.predating_rows.iter().filter(|(_, count)| **count > 0);
        let notes = predating.map(|(name, row_count)| {
            format!("up to {row_count} covered rows predate {name} and hold NULL in it")
        });
        notes.chain(self.patients.iter().map(ToString::to_string))
    }

    /// Returns the name of the level.
    pub fn get_assurance_label(&self) -> &'static str {
        get_assurance_label(self.assurance)
    }

    /// Says who has a row proof, and what the others could have done.
    pub fn describe_assurance(&self) -> Vec<String> {
        let (proved_count, owner_count) = (self.included.proved.len(), self.included.owners.len());
        if owner_count == 0 {
            return vec!["the result includes no owner".into()];
        } else if self.assurance == Assurance::Proved {
            return vec![
                "every included owner has proved its contribution against its rows".into(),
            ];
        }
        if let Some(finality) = self.finality {
            let claim =
                "the log holds these contributions, and only the analyst vouches for their origin";
            let mut lines = match finality {
                Finality::Certified => vec![
                    "three certifiers attest that each included owner's contribution matches its rows".into(),
                ],
                Finality::Pending => vec![claim.into(), "pending: `vfq finalize` makes it Certified".into()],
                Finality::Uncertifiable(reason) => {
                    vec![claim.into(), format!("it stays Committed, because {reason}")]
                }
            };
            lines.extend(self.describe_claims());
            return lines;
        }
        let percentage = (self.max_unproved_share * 1e8).round() / 1e6;
        let subject = match (self.is_grouped_by_owner, self.has_outer_select) {
            (true, _) => "a total over owners",
            (false, true) => "a value of the innermost SELECT",
            (false, false) => "a value",
        };
        let mut lines = vec![
            format!(
                "{proved_count} of {owner_count} owners have proved their contribution against their rows"
            ),
            if self.max_unproved_share == PROVE_NONE {
                "any other could report any count up to its number of rows".into()
            } else {
                format!(
                    "any other could under-report, or add up to {percentage}% or \
                     {MAX_UNPROVED_RECORDS} records to {subject}"
                )
            },
        ];
        lines.extend(self.describe_claims());
        lines
    }

    /// Names the owners whose own claims the table shows, if there are any.
    fn describe_claims(&self) -> Option<String> {
        let claimants = &self.table.as_ref().filter(|table| !table.claimants.is_empty())?.claimants;
        let ids = format_ids(&Vec::from_iter(claimants.iter().map(|owner| owner.0)));
        Some(if self.has_outer_select {
            format!(
                "no bound applies to the result, which uses each of these owners' {CLAIM_LABEL}: {ids}"
            )
        } else {
            format!("each row of these owners is only its owner's {CLAIM_LABEL}: {ids}")
        })
    }

    /// Returns nothing unless an included owner has retracted rows in the last day.
    fn describe_retractions(&self) -> Option<String> {
        let counts = (self.included.owners.iter())
            .map(|&owner| (self.included.count_recent_retractions(owner), owner))
            .filter(|&(row_count, _)| row_count > 0);
        let counts = Vec::from_iter(counts);
        let (max_row_count, owner) = counts.iter().max()?;
        let total: u128 = counts.iter().map(|&(row_count, _)| u128::from(row_count)).sum();
        Some(format!(
            "{total} rows in the last day{}, at {} of the included owners; the most at owner {owner}: \
             {max_row_count}",
            if self.pin.is_some() { " before the pin" } else { "" },
            counts.len()
        ))
    }

    fn describe_freshness(&self) -> String {
        let subject =
            if self.pin.is_some() { "the rows are the pin's; the checkpoint was " } else { "" };
        let age = format!("{subject}at most {} s old", MAX_CHECKPOINT_AGE.as_secs());
        match &self.saved_by {
            Some(Some(name)) => {
                format!("{age} when accepted, according to {name}, who signed the file")
            }
            Some(None) => {
                "not known; the file is unsigned, so a holder could have removed owners".into()
            }
            None => format!("{age} when accepted"),
        }
    }
}

impl CheckpointReport {
    pub(crate) fn describe(&self) -> String {
        let time = DateTime::from_timestamp((self.timestamp_ms / 1000) as i64, 0);
        format!("size {}, root {}, {}", self.size, self.root, time.unwrap_or_default())
    }
}

pub(crate) fn format_lines(lines: Vec<(&str, String)>) -> String {
    let lines = lines.into_iter();
    lines.map(|(label, text)| format!("{label:<11} {}\n", escape_for_terminal(&text))).collect()
}

pub(crate) fn get_assurance_label(assurance: Assurance) -> &'static str {
    match assurance {
        Assurance::Proved => "Verified",
        Assurance::Certified => "Certified",
        Assurance::Committed => "Committed",
    }
}

/// Returns a line for each reason of `exclusions`, which also say whether it is verified.
pub(crate) fn describe_reasons<'a>(
    exclusions: impl Iterator<Item = (OwnerId, &'a str, bool)>,
) -> Vec<String> {
    let mut ids_by_reason = BTreeMap::<_, Vec<_>>::new();
    for (owner, reason, is_verified) in exclusions {
        let source = if is_verified { "verified" } else { "reported" };
        ids_by_reason.entry((reason, source)).or_default().push(owner.0);
    }
    let lines = ids_by_reason.iter();
    lines
        .map(|((reason, source), ids)| format!("{reason} ({source}): {}", format_ids(ids)))
        .collect()
}

fn describe_groups(key_name: &str, groups: &BTreeMap<String, Coverage>) -> String {
    let parts = groups.iter().map(|(name, Coverage { included, in_scope, .. })| {
        format!("{name} {}/{}", included.owner_count, in_scope.owner_count)
    });
    format!("by {key_name}: {}", parts.collect::<Vec<_>>().join(", "))
}

fn describe_exclusions(report: &Report) -> Vec<String> {
    let excluded = report.excluded.iter();
    let mut lines =
        describe_reasons(excluded.map(|it| (it.owner_id, &*it.reason, it.reason_verified)));
    lines.extend(report.excluded.iter().filter_map(|owner| {
        Some(format!("owner {} had claimed a count of {}", owner.owner_id, owner.claimed_count?))
    }));
    lines.push(match report.max_excluded_count {
        _ if lines.is_empty() => "none".to_owned(),
        row_count => format!("these owners could add at most {row_count} to a count"),
    });
    lines
}

/// Lists the ascending `ids`, with runs written as ranges.
pub(crate) fn format_ids(ids: &[u32]) -> String {
    let runs = ids.chunk_by(|left, right| left + 1 == *right).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.reduce(|list, run| list + ", " + &run).unwrap_or_else(|| "none".to_owned())
}
