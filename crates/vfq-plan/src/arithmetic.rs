//! Arithmetic on cells, with DuckDB's rounding. Each function returns `None` on overflow.

use crate::cell::{Cell, CellType};
use crate::query::{Operator, Rank};

/// Returns `left operator right`, which has `cell_type`.
pub(super) fn apply_operator(
    operator: Operator,
    left: &Cell,
    right: &Cell,
    cell_type: CellType,
) -> Option<Cell> {
    let (Some(left_float), Some(right_float)) = (left.to_float(), right.to_float()) else {
        return Some(Cell::Null);
    };
    let Some(scale) = cell_type.exact_scale() else {
        return Some(Cell::Float(match operator {
            Operator::Add => left_float + right_float,
            Operator::Subtract => left_float - right_float,
            Operator::Multiply => left_float * right_float,
            Operator::Divide | Operator::CheckedDivide => left_float / right_float,
            Operator::Midpoint => left_float.midpoint(right_float),
        }));
    };
    let (left, right) = (left.to_decimal()?, right.to_decimal()?);
    let rescale =
        |(unscaled, from): (i128, u8)| shift_point(unscaled, i32::from(scale) - i32::from(from));
    let stored = match operator {
        Operator::Add => rescale(left)?.checked_add(rescale(right)?)?,
        Operator::Subtract => rescale(left)?.checked_sub(rescale(right)?)?,
        Operator::Multiply => left.0.checked_mul(right.0)?,
        Operator::Midpoint => rescale(left)?.checked_add(rescale(right)?)? / 2,
        Operator::Divide | Operator::CheckedDivide => return None,
    };
    Some(cell_type.build_cell(stored))
}

/// Returns the quantile of `parts` among `value_count` values, which lies between its neighbors `low`
/// and `high` of one type. A decimal result is exact before it is rounded to its scale: toward zero
/// if it `is_truncated`, and otherwise down.
pub(super) fn interpolate_cells(
    [low, high]: [&Cell; 2],
    (parts, value_count): (u64, u64),
    is_truncated: bool,
) -> Option<Cell> {
    let position = Rank::locate_quantile(parts, value_count);
    let fraction = position.fract();
    Some(match *low {
        Cell::Null => Cell::Null,
        Cell::Decimal { unscaled, scale } => {
            let divisor = i128::from(Rank::PARTS);
            let exact_position = i128::from(value_count.saturating_sub(1)) * i128::from(parts);
            let numerator = (exact_position - position as i128 * divisor).clamp(0, divisor);
            let width = high.to_decimal()?.0.checked_sub(unscaled)?;
            let remainder = width % divisor * numerator;
            let floor = unscaled + width / divisor * numerator + remainder / divisor;
            let rounds_up = is_truncated && floor < 0 && remainder % divisor != 0;
            Cell::Decimal { unscaled: floor + i128::from(rounds_up), scale }
        }
        _ if fraction == 0.0 => Cell::Float(low.to_float()?),
        _ => Cell::Float(low.to_float()? * (1.0 - fraction) + high.to_float()? * fraction),
    })
}

/// Converts a number to `cell_type`. Any other cell is unchanged.
pub(super) fn cast_cell(cell: &Cell, cell_type: CellType) -> Option<Cell> {
    let Some(float) = cell.to_float() else { return Some(cell.clone()) };
    let Some(scale) = cell_type.exact_scale() else { return Some(Cell::Float(float)) };
    let stored = match cell.to_decimal() {
        Some((unscaled, from)) => shift_point(unscaled, i32::from(scale) - i32::from(from))?,
        None => {
            let rounded = match cell_type {
                CellType::Integer => float.round_ties_even(),
                _ => (float * 10f64.powi(scale.into())).round(),
            };
            (rounded.abs() < i128::MAX as f64).then_some(rounded as i128)?
        }
    };
    Some(cell_type.build_cell(stored))
}

/// Rounds a number to `digits` fractional digits. The result has `cell_type`.
pub(super) fn round_cell(cell: &Cell, digits: i32, cell_type: CellType) -> Option<Cell> {
    if let (Some((unscaled, from)), Some(scale)) = (cell.to_decimal(), cell_type.exact_scale()) {
        let digits = digits.min(from.into());
        let rounded = shift_point(unscaled, digits - i32::from(from))?;
        return Some(cell_type.build_cell(shift_point(rounded, i32::from(scale) - digits)?));
    }
    let &Cell::Float(number) = cell else { return Some(Cell::Null) };
    let factor = 10f64.powi(digits.abs());
    let rounded = if digits < 0 {
        let scaled = number / factor;
        round_inexact(scaled, scaled.mul_add(-factor, number)) * factor
    } else {
        let scaled = number * factor;
        round_inexact(scaled, number.mul_add(factor, -scaled)) / factor
    };
    Some(Cell::Float(if rounded.is_finite() { rounded } else { number }))
}

/// Rounds the first 15 significant digits of a double to `digits` fractional digits, with ties away
/// from zero. So `3 / 200` is a tie, although the double is below 0.015.
pub(super) fn round_as_decimal(cell: &Cell, digits: i32, cell_type: CellType) -> Option<Cell> {
    let &Cell::Float(number) = cell else { return Some(Cell::Null) };
    let text = format!("{number:.14e}").replace('.', "");
    let Some((mantissa, exponent)) = text.split_once('e') else {
        return cast_cell(cell, cell_type);
    };
    let (mantissa, exponent) = (mantissa.parse().ok()?, exponent.parse::<i32>().ok()? - 14);
    // 16 digits to the right of the rounding position, the mantissa is below half a unit.
    let dropped_count = (-exponent - digits).clamp(0, 16);
    let (mantissa, exponent) = (shift_point(mantissa, -dropped_count)?, exponent.max(-digits));
    Some(match cell_type.exact_scale() {
        Some(scale) => cell_type.build_cell(shift_point(mantissa, exponent + i32::from(scale))?),
        None => Cell::Float(format!("{mantissa}e{exponent}").parse().ok()?),
    })
}

/// Rounds the number that `scaled` approximates. `error` has the sign of that number minus
/// `scaled`, and decides a tie: the double nearest to 0.015 is below it, so it rounds to 0.01.
fn round_inexact(scaled: f64, error: f64) -> f64 {
    if scaled.fract().abs() == 0.5 && error * scaled < 0.0 {
        scaled.trunc()
    } else {
        scaled.round()
    }
}

/// Returns `unscaled * 10^exponent`, rounded with ties away from zero.
fn shift_point(unscaled: i128, exponent: i32) -> Option<i128> {
    let factor = 10i128.checked_pow(exponent.unsigned_abs())?;
    if exponent >= 0 {
        unscaled.checked_mul(factor)
    } else {
        Some(unscaled.checked_add(factor / 2 * unscaled.signum())? / factor)
    }
}
