//! The deletion of all rows of some patients, in every source.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use vfq_files::FileError;
use vfq_rows::{Column, NULL_INTEGER};

use super::bitmap::Bitmap;
use super::guards::MAX_UNGUARDED_LOSS;
use super::history::History;
use super::input::Input;
use super::scan::SelectableRows;
use crate::outcome::{DateChange, Plan, Violation};

/// Returns the live rows of the patients in `input`, and the plan without its code.
pub fn plan_patient_deletion(
    history: &History,
    input: &Input,
) -> Result<(Bitmap, Plan), FileError> {
    let (stored, listed) = (&history.stored, Mutex::new((None, FxHashMap::default())));
    input.visit_selection(&input.rows, None, &|_, batch| {
        if let Some((&id, Column::Integers(keys))) = batch.columns.first_key_value() {
            let (attribute, has_rows) = &mut *listed.lock();
            *attribute = Some(id);
            has_rows
                .extend(keys.iter().filter(|&&key| key != NULL_INTEGER).map(|&key| (key, false)));
        }
        Ok(())
    })?;
    let (attribute, has_rows) = listed.into_inner();
    let (rows, has_rows) = (history.live_rows.create_empty(), Mutex::new(has_rows));
    let attributes = attribute.into_iter().collect();
    stored.visit_selection(&history.live_rows, Some(&attributes), &|indexes, batch| {
        if let Some(Column::Integers(keys)) = attribute.and_then(|id| batch.columns.get(&id)) {
            let mut has_rows = has_rows.lock();
            for (&index, key) in indexes.iter().zip(keys) {
                if let Some(has_row) = has_rows.get_mut(key) {
                    *has_row = true;
                    rows.insert(index);
                }
            }
        }
        Ok(())
    })?;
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
    let unmatched = has_rows.into_inner().into_values().filter(|has_row| !has_row);
    let plan = Plan {
        input_count: input.record_count,
        retracted_count: lost_count,
        unmatched_deletion_count: unmatched.count() as u64,
        dates: dates.collect(),
        earlier_loads: history.describe_losses(&rows),
        violations: Vec::from_iter(
            is_excessive.then_some(Violation::RangeLoss { lost_count, range_count }),
        ),
        ..Plan::default()
    };
    Ok((rows, plan))
}
