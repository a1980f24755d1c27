//! The plan of a patient list, which deletes all rows of its patients in every source, or lifts their
//! opt-outs.

use vfq_files::FileError;

use super::StoreHost;
use super::bitmap::Bitmap;
use super::guards::MAX_UNGUARDED_LOSS;
use super::history::History;
use super::input::Input;
use super::legacy_rules::{has_legacy_rules, is_empty_list_missing};
use super::patient_keys::{PatientColumn, PatientKeys};
use super::scan::SelectableRows;
use crate::declaration::LoadMode;
use crate::outcome::{DateChange, Plan, Violation};

/// Returns the patients to store, the rows to retract, and the plan without its code. If `input`
/// repeats an active list, that has `known_index`.
pub fn plan_patient_deletion(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    opt_outs: &PatientKeys,
    known_index: Option<usize>,
) -> Result<(PatientKeys, Bitmap, Plan), FileError> {
    let (stored, attribute) = (&history.stored, host.get_patient_attribute());
    let keys = PatientColumn { rows: input, attribute }.collect_keys(&input.rows)?;
    let is_lift = input.declaration.get_mode() == LoadMode::Upsert;
    let mut plan = Plan { input_count: input.record_count, ..Plan::default() };
    if let Some(known_index) = known_index {
        let mut reversed = PatientKeys::default();
        for (index, load) in history.list_active_loads() {
            if index > known_index && load.is_patient_deletion() && load.lifts_opt_outs() != is_lift
            {
                reversed.extend(history.read_listed_patients(attribute, index)?);
            }
        }
        reversed.retain(|key| keys.contains(key) && opt_outs.contains(key) == is_lift);
        let patient_count = reversed.len() as u64;
        plan.violations
            .extend((patient_count > 0).then_some(Violation::ReversedList { patient_count }));
    }
    if is_lift {
        plan.lifted_count = keys.intersection(opt_outs).count() as u64;
        return Ok((keys, history.live_rows.create_empty(), plan));
    }
    let column = PatientColumn { rows: stored, attribute };
    let rows = column.select_rows(&history.live_rows, &keys)?;
    let (lost_count, range_count) = (rows.count_members(), history.live_rows.count_members());
    let is_excessive = lost_count > MAX_UNGUARDED_LOSS
        && lost_count as f64 > input.declaration.limits.max_lost_share * range_count as f64;
    let stored_dates = stored.count_dates(&history.live_rows)?;
    let dates = stored.count_dates(&rows)?.into_iter().map(|(date, retracted_count)| DateChange {
        date,
        stored_count: stored_dates[&date],
        added_count: 0,
        retracted_count,
    });
    plan.violations
        .extend(is_excessive.then_some(Violation::RangeLoss { lost_count, range_count }));
    let matched_keys = column.collect_keys(&rows)?;
    let is_legacy =
        has_legacy_rules(host, history) || lost_count == 0 && is_empty_list_missing(host, history);
    let held_keys = if is_legacy { &matched_keys } else { &keys };
    let plan = Plan {
        retracted_count: lost_count,
        unmatched_deletion_count: (keys.len() - matched_keys.len()) as u64,
        opt_out_count: held_keys.difference(opt_outs).count() as u64,
        dates: dates.collect(),
        earlier_loads: history.describe_losses(&rows),
        ..plan
    };
    Ok((if is_legacy { PatientKeys::default() } else { keys }, rows, plan))
}
