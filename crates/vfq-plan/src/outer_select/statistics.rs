//! The aggregates of an outer `SELECT`, with DuckDB's types and rounding.

use std::cmp::Ordering;

use super::row::{Row, TracedCell};
use crate::arithmetic::interpolate_cells;
use crate::cell::Cell;
use crate::differences::Differences;
use crate::query::{Rank, RowAggregate, Statistic};
use crate::record_counts::{Form, Signature, TermTraces, Trace, find_least_count};
use crate::term_values::{TermError, TermValues};

/// A sum, a mean or a dispersion rests on the patients of its values other than 0, a quantile on those
/// of the values that it selects, and a count of rows on none. Each also rests on every test of a row
/// by itself, whatever its outcome, because the other rows' outcomes can be known. `test_count` has
/// the tests that have grouped `rows`. Also returns the patients of the groups whose keys the result
/// describes.
pub fn compute_aggregate<'a, 'b: 'a>(
    RowAggregate { statistic, operand, filter }: &RowAggregate,
    rows: impl Iterator<Item = &'a Row<'b>>,
    mut test_count: u64,
    differences: &mut Differences,
) -> Result<(TracedCell, u64), TermError> {
    let (mut values, mut group_counts) = (Vec::new(), Vec::new());
    let is_count = matches!(statistic, Statistic::Count | Statistic::CountDistinct);
    for row in rows {
        let presence = row.presence.apply_condition(row, filter)?;
        test_count = find_least_count([test_count, presence.test_count]);
        if !presence.is_present {
            continue;
        }
        let (cell, trace) = (row.evaluate_term(*operand)?, row.trace_term(*operand));
        test_count = find_least_count([test_count, trace.test_count]);
        if cell != Cell::Null {
            group_counts.push(if trace.reads_key { row.group_count } else { 0 });
            values.push(TracedCell { cell, trace });
        }
    }
    let compares_values = match statistic {
        Statistic::CountDistinct => true,
        Statistic::Discrete(_) | Statistic::Continuous(_) => {
            values.iter().any(|value| value.trace.signature != values[0].trace.signature)
        }
        _ => false,
    };
    if compares_values {
        let counts = values.iter().map(|value| value.trace.count_comparison());
        test_count = find_least_count(counts.chain([test_count]));
    }
    let mut key_count = 0;
    if !is_count && group_counts.iter().any(|&count| count > 0) {
        let keys = values.iter().zip(group_counts);
        let keys = keys.map(|(value, count)| {
            let mut key = TracedCell::new(value.cell.clone(), count);
            key.trace.signature = Signature::new(Form::Total, ());
            key
        });
        key_count = compute_statistic(*statistic, keys.collect(), differences)?.trace.count;
    }
    let mut result = compute_statistic(*statistic, values, differences)?;
    result.trace.count = find_least_count([result.trace.count, test_count]);
    result.trace.test_count = test_count;
    result.trace.is_formula |= test_count > 0;
    Ok((result, key_count))
}

fn compute_statistic(
    statistic: Statistic,
    mut values: Vec<TracedCell>,
    differences: &mut Differences,
) -> Result<TracedCell, TermError> {
    let compare = |left: &TracedCell, right: &TracedCell| {
        left.cell.compare(&right.cell).unwrap_or(Ordering::Equal)
    };
    // Sorting also makes floating-point sums independent of the order of the rows.
    values.sort_by(compare);
    let build_count = |count| TracedCell::new(Cell::Integer(count as i128), 0);
    let cell = match statistic {
        Statistic::Count => return Ok(build_count(values.len())),
        Statistic::CountDistinct => {
            return Ok(build_count(
                values.chunk_by(|left, right| compare(left, right).is_eq()).count(),
            ));
        }
        _ if values.is_empty() => return Ok(TracedCell::new(Cell::Null, 0)),
        Statistic::Discrete(rank) => {
            return Ok(values.swap_remove(rank.find_index(values.len() as u64) as usize));
        }
        Statistic::Continuous(parts) => {
            return interpolate(&values, parts, differences).ok_or(TermError::Overflow);
        }
        Statistic::Sum => sum_values(&values),
        Statistic::Average => sum_values(&values)
            .and_then(|sum| Some(Cell::Float(sum.to_float()? / values.len() as f64))),
        Statistic::Dispersion(dispersion) => {
            dispersion.compute(values.iter().filter_map(|value| Some((value.cell.to_float()?, 1))))
        }
    };
    let cell = cell.ok_or(TermError::Overflow)?;
    let weight = match statistic {
        Statistic::Sum => Some(1.0),
        Statistic::Average => Some(1.0 / values.len() as f64),
        _ => None,
    };
    let values = Vec::from_iter(values.iter().map(|value| (&value.cell, &value.trace)));
    Ok(TracedCell { trace: Trace::from_values(&cell, &values, weight, differences), cell })
}

/// `values` are numbers of one type. Returns `None` on overflow.
fn sum_values(values: &[TracedCell]) -> Option<Cell> {
    let sum_exactly =
        || values.iter().try_fold(0i128, |sum, value| sum.checked_add(value.cell.to_decimal()?.0));
    Some(match values[0].cell {
        Cell::Integer(_) => Cell::Integer(sum_exactly()?),
        Cell::Decimal { scale, .. } => Cell::Decimal { unscaled: sum_exactly()?, scale },
        _ => Cell::Float(values.iter().filter_map(|value| value.cell.to_float()).sum()),
    })
}

/// `values` are ascending numbers of one type.
fn interpolate(
    values: &[TracedCell],
    parts: u64,
    differences: &mut Differences,
) -> Option<TracedCell> {
    let position = Rank::locate_quantile(parts, values.len() as u64);
    let [low, high] = [position.floor(), position.ceil()].map(|index| &values[index as usize]);
    let cell = interpolate_cells([&low.cell, &high.cell], (parts, values.len() as u64), false)?;
    let neighbors = [low, high].map(|value| (&value.cell, &value.trace));
    Some(TracedCell { trace: Trace::from_neighbors(&cell, neighbors, differences), cell })
}
