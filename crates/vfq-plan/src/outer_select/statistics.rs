//! The aggregates of an outer `SELECT`, with DuckDB's types and rounding.

use std::cmp::Ordering;

use super::row::{Row, TracedCell, select_least_counts};
use crate::arithmetic::interpolate_cells;
use crate::cell::Cell;
use crate::query::{Rank, RowAggregate, Statistic};
use crate::term_values::{TermError, TermValues};

/// A sum, a mean or a dispersion rests on the records of all its values, a quantile on those of the
/// values that it selects, and a count of rows on none. Unless the rows `are_disjoint`, they can
/// describe the same patients, so the greatest count stands for their total.
pub fn compute_aggregate<'a, 'b: 'a>(
    RowAggregate { statistic, operand, filter }: &RowAggregate,
    rows: impl Iterator<Item = &'a Row<'b>>,
    are_disjoint: bool,
) -> Result<TracedCell, TermError> {
    let mut values = Vec::new();
    for row in rows {
        if row.evaluate_condition(filter)? {
            values.extend(Some(row.trace_term(*operand)?).filter(|value| value.cell != Cell::Null));
        }
    }
    let compare = |left: &TracedCell, right: &TracedCell| {
        left.cell.compare(&right.cell).unwrap_or(Ordering::Equal)
    };
    // Sorting also makes floating-point sums independent of the order of the rows.
    values.sort_by(compare);
    let build_count = |count| TracedCell { cell: Cell::Integer(count as i128), counts: [0; 2] };
    let cell = match *statistic {
        Statistic::Count => return Ok(build_count(values.len())),
        Statistic::CountDistinct => {
            return Ok(build_count(
                values.chunk_by(|left, right| compare(left, right).is_eq()).count(),
            ));
        }
        _ if values.is_empty() => return Ok(TracedCell::NULL),
        Statistic::Discrete(rank) => {
            return Ok(values.swap_remove(rank.find_index(values.len() as u64) as usize));
        }
        Statistic::Continuous(parts) => {
            return interpolate(&values, parts).ok_or(TermError::Overflow);
        }
        Statistic::Sum => sum_values(&values),
        Statistic::Average => sum_values(&values)
            .and_then(|sum| Some(Cell::Float(sum.to_float()? / values.len() as f64))),
        Statistic::Dispersion(dispersion) => {
            dispersion.compute(values.iter().filter_map(|value| Some((value.cell.to_float()?, 1))))
        }
    };
    let combine_counts = if are_disjoint { u64::saturating_add } else { u64::max };
    let counts = values.iter().fold([0; 2], |all, TracedCell { counts, .. }| {
        [combine_counts(all[0], counts[0]), all[1].saturating_add(counts[1])]
    });
    Ok(TracedCell { cell: cell.ok_or(TermError::Overflow)?, counts })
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
fn interpolate(values: &[TracedCell], parts: u64) -> Option<TracedCell> {
    let position = Rank::locate_quantile(parts, values.len() as u64);
    let [low, high] = [position.floor(), position.ceil()].map(|index| &values[index as usize]);
    let cell = interpolate_cells([&low.cell, &high.cell], (parts, values.len() as u64), false)?;
    Some(TracedCell { cell, counts: select_least_counts(low.counts, high.counts) })
}
