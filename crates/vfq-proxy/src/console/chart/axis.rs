//! Chooses the values on a chart's axes.

use std::cmp::Ordering;
use std::collections::HashSet;

use charts_rs::{Series, YAxisConfig};
use vfq_core::level::Level;
use vfq_core::value::{Value, decode_date, encode_date};
use vfq_plan::query::ScalarFunction;
use vfq_plan::table::Cell;

/// The most buckets of a continuous axis: 54 years of days.
const MAX_BUCKETS: i64 = 20_000;
const MAX_VALUE_INTERVALS: f32 = 6.0;

/// Identifies a cell within its column, and distinguishes NULL from the text `NULL`.
pub(super) type CellKey = Option<String>;

pub(super) fn build_key(cell: &Cell) -> CellKey {
    (*cell != Cell::Null).then(|| cell.to_string())
}

/// Returns the distinct cells of a column, in the order of `rows`.
pub(super) fn list_distinct(rows: &[Vec<Cell>], column_index: usize) -> Vec<Cell> {
    let mut seen = HashSet::new();
    let cells = rows.iter().map(|row| &row[column_index]);
    cells.filter(|cell| seen.insert(build_key(cell))).cloned().collect()
}

/// Orders the cells of one column, with NULL last.
pub(super) fn compare_cells(left: &Cell, right: &Cell) -> Ordering {
    left.compare(right).unwrap_or_else(|| (*left == Cell::Null).cmp(&(*right == Cell::Null)))
}

/// Returns the start of every bucket of `function` from the least of `cells` to the greatest, and
/// then NULL if it is among `cells`. Returns `None` if there are more than [`MAX_BUCKETS`], or if
/// some cell is not the start of a bucket.
pub(super) fn list_buckets(cells: &[Cell], function: ScalarFunction) -> Option<Vec<Cell>> {
    let (level, origin) = match function {
        ScalarFunction::Truncate(level) => (level, 0),
        ScalarFunction::TruncateToWeek | ScalarFunction::TruncateToSunday => {
            (Level::Bucket(7), function.evaluate(&0.into()).as_integer()?)
        }
        ScalarFunction::Extract(_) => (Level::Exact, 0),
    };
    let values: Vec<_> = cells.iter().filter(|cell| **cell != Cell::Null).collect();
    let build_cell = |key| {
        let start = origin + level.find_start(&Value::Integer(key)).as_integer()?;
        Some(match **values.first()? {
            Cell::Date(_) => Cell::Date(decode_date(start)),
            Cell::Decimal { scale, .. } => Cell::Decimal { unscaled: start.into(), scale },
            _ => Cell::Integer(start.into()),
        })
    };
    let find_key = |cell: &&Cell| {
        let key = level.apply_integer(match **cell {
            Cell::Date(date) => encode_date(date) - origin,
            Cell::Integer(unscaled) | Cell::Decimal { unscaled, .. } => unscaled.try_into().ok()?,
            _ => return None,
        });
        (build_cell(key)? == **cell).then_some(key)
    };
    let keys: Vec<_> = values.iter().map(find_key).collect::<Option<_>>()?;
    let (&first, &last) = (keys.iter().min()?, keys.iter().max()?);
    if last.checked_sub(first)? >= MAX_BUCKETS {
        return None;
    }
    let null = (values.len() < cells.len()).then_some(Some(Cell::Null));
    (first..=last).map(build_cell).chain(null).collect()
}

/// Makes `axis` enclose 0 and all of `series`, in steps of 1, 2 or 5 times a power of ten. Returns
/// the axis title for `measure_name`.
///
/// The library rounds labels to one decimal, so its own steps would label 2,960 as `3k`. For the
/// same reason, values that are all below 1 are converted to a smaller unit, which the title names.
pub(super) fn fit_value_axis(
    axis: &mut YAxisConfig,
    series: &mut [Series],
    measure_name: &str,
) -> String {
    let mut values: Vec<_> =
        series.iter_mut().flat_map(|series| &mut series.data).flatten().collect();
    let greatest = values.iter().map(|value| value.abs()).fold(0.0, f32::max);
    let mut title = measure_name.to_owned();
    if greatest.is_normal() && greatest < 1.0 {
        let digit_count = -greatest.log10().floor() as usize;
        values.iter_mut().for_each(|value| **value *= 10f32.powi(digit_count as i32));
        title += &format!(", in units of 0.{:0>digit_count$}", 1);
    }
    let [min, max] =
        [f32::min, f32::max].map(|choose| values.iter().map(|value| **value).fold(0.0, choose));
    let max = if min == max { 1.0 } else { max };
    let least_step = (max - min) / MAX_VALUE_INTERVALS;
    let magnitude = 10f32.powf(least_step.log10().floor());
    let mut steps = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * magnitude);
    let step = steps.find(|&step| step >= least_step).unwrap_or(10.0 * magnitude);
    let (first, last) = ((min / step).floor(), (max / step).ceil());
    (axis.min, axis.max) = (Some(first * step), Some(last * step));
    axis.split_number = (last - first) as usize;
    title
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_buckets(cells: &[Cell], level: Level) -> Option<String> {
        let buckets = list_buckets(cells, ScalarFunction::Truncate(level))?;
        Some(buckets.iter().map(Cell::to_string).collect::<Vec<_>>().join(" "))
    }

    #[test]
    fn lists_the_buckets_that_have_no_row() {
        let integers = [Cell::Null, Cell::Integer(20), Cell::Integer(-20)];
        assert_eq!(format_buckets(&integers, Level::Bucket(10)).unwrap(), "-20 -10 0 10 20 NULL");
        let decimals = [25, 75].map(|unscaled| Cell::Decimal { unscaled, scale: 2 });
        assert_eq!(format_buckets(&decimals, Level::Bucket(25)).unwrap(), "0.25 0.50 0.75");
        let dates = ["2023-10-01", "2024-04-01"].map(|text| Cell::Date(text.parse().unwrap()));
        let expected = "2023-10-01 2024-01-01 2024-04-01";
        assert_eq!(format_buckets(&dates, Level::Quarter).unwrap(), expected);
    }

    #[test]
    fn labels_the_value_axis_exactly() {
        for (value, expected) in [
            (4_400.0, "n: 5k 4k 3k 2k 1k 0"),
            (0.23, "n, in units of 0.1: 2.5 2 1.5 1 0.5 0"),
            (0.000_35, "n, in units of 0.0001: 4 3 2 1 0"),
            (0.0, "n: 1 0.8 0.6 0.4 0.2 0"),
            (-70.0, "n: 0 -20 -40 -60 -80"),
        ] {
            let mut chart = charts_rs::BarChart::new(vec![("", vec![value]).into()], Vec::new());
            let title =
                fit_value_axis(&mut chart.y_axis_configs[0], &mut chart.base.series_list, "n");
            let svg = chart.svg().unwrap();
            let labels = svg.lines().filter(|line| !line.is_empty() && !line.contains('<'));
            assert_eq!(format!("{title}: {}", labels.collect::<Vec<_>>().join(" ")), expected);
        }
    }

    #[test]
    fn has_no_buckets_for_text_or_an_oversized_range() {
        assert_eq!(format_buckets(&[Cell::text("F")], Level::Exact), None);
        assert_eq!(format_buckets(&[Cell::Null], Level::Exact), None);
        let ends = [Cell::Integer(0), Cell::Integer(MAX_BUCKETS.into())];
        assert_eq!(format_buckets(&ends, Level::Exact), None);
    }

    #[test]
    fn fills_empty_weeks() {
        let mondays =
            ["2025-12-29", "2026-01-05", "2026-01-12"].map(|day| Cell::Date(day.parse().unwrap()));
        let cells = [mondays[0].clone(), mondays[2].clone()];
        assert_eq!(list_buckets(&cells, ScalarFunction::TruncateToWeek).unwrap(), mondays);
    }
}
