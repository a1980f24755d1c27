//! The plan of a patient list, which deletes all rows of its patients in every source, or lifts their
//! opt-outs.

use vfq_files::FileError;

use super::StoreHost;
use super::bitmap::Bitmap;
use super::guards::MAX_UNGUARDED_LOSS;
use super::history::History;
use super::input::Input;
use super::patient_keys::{PatientColumn, PatientKeys};
use super::scan::SelectableRows;
use crate::declaration::LoadMode;
use crate::outcome::{DateChange, Plan, Violation};

/// Returns the patients of `input`, the rows to retract, and the plan without its code.
pub fn plan_patient_deletion(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    opt_outs: &PatientKeys,
) -> Result<(PatientKeys, Bitmap, Plan), FileError> {
    let (stored, attribute) = (&history.stored, host.get_patient_attribute());
    let keys = PatientColumn { rows: input, attribute }.collect_keys(&input.rows)?;
    let known_count = keys.intersection(opt_outs).count() as u64;
    let plan = Plan { input_count: input.record_count, ..Plan::default() };
    if input.declaration.get_mode() == LoadMode::Upsert {
        let plan = Plan { lifted_count: known_count, ..plan };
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
    let plan = Plan {
        retracted_count: lost_count,
        unmatched_deletion_count: (keys.len() - column.collect_keys(&rows)?.len()) as u64,
        opt_out_count: keys.len() as u64 - known_count,
        dates: dates.collect(),
        earlier_loads: history.describe_losses(&rows),
        violations: Vec::from_iter(
            is_excessive.then_some(Violation::RangeLoss { lost_count, range_count }),
        ),
        ..plan
    };
    Ok((keys, rows, plan))
}
