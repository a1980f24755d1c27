//! The guards, which refuse a suspicious plan until it is confirmed. They never change a plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use vfq_files::FileError;

use super::bitmap::Bitmap;
use super::history::History;
use super::input::Input;
use super::planning::Changes;
use super::scan::{SelectableRows, count_unique_values, match_values};
use super::source_state::SourceState;
use crate::declaration::LoadMode;
use crate::outcome::{DateChange, Plan, Violation};

/// A load may lose this many rows, whatever their share.
pub const MAX_UNGUARDED_LOSS: u64 = 100;
/// A date with fewer rows may lose them all.
const MIN_GUARDED_DATE_ROWS: u64 = 20;
const MAX_DATE_LOST_SHARE: f64 = 0.5;
/// This many added rows may equal stored ones, whatever their share.
const MAX_UNGUARDED_EQUAL_ROWS: u64 = 20;
/// The most new rows that one added row without a match implies. A corrected row has no match
/// either, so without this limit a few corrections would hide a repeat where few rows are unique.
const MAX_NEW_ROWS_PER_UNMATCHED_ROW: u64 = 3;

pub fn list_violations(
    source: &SourceState,
    input: &Input,
    changes: &Changes,
    plan: &Plan,
    is_labeled: bool,
) -> Result<Vec<Violation>, FileError> {
    let (history, declaration) = (source.history, &input.declaration);
    let mut violations = list_losses(source, input, plan);
    if declaration.mode == Some(LoadMode::Replace) {
        violations.extend((input.digest.row_count == 0).then_some(Violation::EmptyReplace));
        let mut loads =
            source.loads.iter().filter_map(|&index| history.get_load(index).get_declaration());
        if plan.retracted_count > 0 && !loads.any(|load| load.mode == LoadMode::Replace) {
            violations.push(Violation::FirstReplace { retracted_count: plan.retracted_count });
        }
    }
    let is_new_source = source.loads.iter().all(|&index| !history.get_load(index).changes_rows());
    // A versioned deletion may arrive before its record.
    if is_new_source && declaration.mode == Some(LoadMode::Delete) && !declaration.is_versioned {
        violations.extend((input.record_count > 0).then_some(Violation::DeleteInNewSource));
    }
    // The input cannot hold a key's rows outside the range, so their absence is no deletion.
    if declaration.has_multirow_keys && declaration.mode == Some(LoadMode::Replace) {
        let dates = plan.dates.iter().filter(|change| !declaration.range.contains(change.date));
        let retracted_count = dates.map(|change| change.retracted_count).sum();
        violations.extend(
            (retracted_count > 0).then_some(Violation::KeyOutsideRange { retracted_count }),
        );
    }
    if plan.added_count.min(plan.retracted_count) > MAX_UNGUARDED_LOSS {
        violations.extend(list_attribute_losses(history, input, changes)?);
    }
    if plan.added_count == 0 {
        return Ok(violations);
    }

    let file_rows = history.select_rows(|_, load| load.header.source.get_name().is_some());
    let remaining_rows = file_rows.intersect(&history.live_rows).subtract(&changes.retracted_rows);
    let other_dates = history.stored.count_dates(&remaining_rows.subtract(&source.rows))?;
    if is_new_source {
        let dates = changes.added_dates.keys().filter(|date| other_dates.contains_key(date));
        let mut dates = dates.flatten();
        if let Some(&first_date) = dates.next() {
            violations.push(Violation::NewSourceOverlap {
                date_count: dates.count() as u64 + 1,
                first_date,
            });
        }
    }
    // An unused --load-id without a key is the way to state that equal rows are new.
    if is_labeled && !declaration.has_key() && declaration.get_mode() == LoadMode::Append {
        return Ok(violations);
    }
    let is_excessive = |equal_count: u64| {
        equal_count > MAX_UNGUARDED_EQUAL_ROWS
            && equal_count as f64 > declaration.limits.max_equal_share * plan.added_count as f64
    };
    // Equal rows have equal dates, so a load of new dates needs no comparison.
    let bound_equal_rows = |change: &DateChange| {
        let other_count = other_dates.get(&change.date).copied().unwrap_or(0);
        change
            .added_count
            .min((change.stored_count + other_count).saturating_sub(change.retracted_count))
    };
    if is_excessive(plan.dates.iter().map(bound_equal_rows).sum()) {
        let dates = plan.dates.iter().filter(|change| bound_equal_rows(change) > 0);
        let dates = dates.map(|change| change.date).collect();
        let equal_count = count_equal_rows(history, &remaining_rows, input, changes, &dates)?;
        if is_excessive(equal_count)
            && is_excessive(estimate_repeats(source, input, changes, plan, equal_count)?)
        {
            violations.push(Violation::EqualRows { equal_count, added_count: plan.added_count });
        }
    }
    Ok(violations)
}

fn list_losses(source: &SourceState, input: &Input, plan: &Plan) -> Vec<Violation> {
    let (range, max_share) = (input.declaration.range, input.declaration.limits.max_lost_share);
    let count_lost =
        |change: &DateChange| change.retracted_count.saturating_sub(change.added_count);
    let lost_count: u64 = plan.dates.iter().map(count_lost).sum();
    let range_count: u64 = source
        .dates
        .iter()
        .filter(|&(&date, _)| range.contains(date))
        .map(|(_, count)| count)
        .sum();
    let mut violations = Vec::new();
    if lost_count > MAX_UNGUARDED_LOSS && lost_count as f64 > max_share * range_count as f64 {
        violations.push(Violation::RangeLoss { lost_count, range_count });
    }
    let mut dates = plan.dates.iter().filter(|change| {
        change.stored_count >= MIN_GUARDED_DATE_ROWS
            && count_lost(change) as f64
                > max_share.max(MAX_DATE_LOST_SHARE) * change.stored_count as f64
    });
    if let Some(first) = dates.next() {
        violations.push(Violation::DateLoss {
            date_count: dates.count() as u64 + 1,
            first_date: first.date,
        });
    }
    violations
}

/// Finds the attributes that many retracted rows have, and that are NULL in the whole input.
fn list_attribute_losses(
    history: &History,
    input: &Input,
    changes: &Changes,
) -> Result<Vec<Violation>, FileError> {
    let (attributes, counts) = (input.list_null_attributes(), Mutex::new(BTreeMap::new()));
    history.stored.visit_selection(&changes.retracted_rows, Some(&attributes), &|_, batch| {
        for (&id, column) in &batch.columns {
            let values = (0..batch.row_count).filter(|&index| !column.get_value(index).is_null());
            let count = values.count() as u64;
            *counts.lock().entry(id).or_insert(0) += count;
        }
        Ok(())
    })?;
    let losses = counts.into_inner().into_iter().filter(|&(_, count)| count > MAX_UNGUARDED_LOSS);
    Ok(losses
        .map(|(attribute, retracted_count)| Violation::AttributeLoss { attribute, retracted_count })
        .collect())
}

/// Returns how many of the `equal_count` added rows repeat stored ones, and are not equal by chance.
///
/// A new row equals a stored one as often as a stored row of its source equals another. If every
/// row that can have a match has one, all count as repeats.
fn estimate_repeats(
    source: &SourceState,
    input: &Input,
    changes: &Changes,
    plan: &Plan,
    equal_count: u64,
) -> Result<u64, FileError> {
    let count_comparable =
        |change: &DateChange| change.added_count.min(change.stored_count - change.retracted_count);
    let comparable_count: u64 = plan.dates.iter().map(count_comparable).sum();
    if equal_count >= comparable_count {
        return Ok(equal_count);
    }
    let dates = plan.dates.iter().filter(|change| count_comparable(change) > 0);
    let (stored, rows) = (&source.history.stored, source.rows.subtract(&changes.retracted_rows));
    let rows = stored.select_dates(&rows, &dates.map(|change| change.date).collect())?;
    let unique_count = count_unique_values(&input.hasher, &input.directory, stored, &rows)?;
    // Only new rows lack a match, and they do so with the probability that a stored row is unique.
    let unmatched_count = comparable_count - equal_count;
    let new_count = (unmatched_count * rows.count_members()).checked_div(unique_count);
    let max_new_count = unmatched_count * MAX_NEW_ROWS_PER_UNMATCHED_ROW;
    Ok(comparable_count.saturating_sub(new_count.unwrap_or(unmatched_count).min(max_new_count)))
}

/// Returns how many added records on `dates` can be paired with equal ones of `rows`.
pub fn count_equal_rows(
    history: &History,
    rows: &Bitmap,
    input: &Input,
    changes: &Changes,
    dates: &BTreeSet<Option<i64>>,
) -> Result<u64, FileError> {
    let (stored, equal_count) = (&history.stored, AtomicU64::new(0));
    let rows = stored.select_dates(rows, dates)?;
    let records = input.select_dates(&changes.added_records, dates)?;
    match_values(&input.hasher, &input.directory, (stored, &rows), (input, &records), |pairs| {
        equal_count.fetch_add(pairs.len() as u64, Ordering::Relaxed);
    })?;
    Ok(equal_count.into_inner())
}
