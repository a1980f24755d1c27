//! Arranges a result for a chart: one group key on the axis, and a series for each combination of
//! the other keys.

use std::cmp::{Ordering, Reverse};
use std::collections::HashMap;

use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::query::{GroupExpression, Query, ScalarFunction, Term};
use vfq_plan::table::{Cell, CellType};
use vfq_report::ReportTable;

use super::ChartError;
use super::axis::{CellKey, build_key, compare_cells, list_buckets, list_distinct};

pub(super) const MAX_SERIES: usize = 8;
/// The most values of an axis that is not continuous. Each has its label.
const MAX_CATEGORIES: usize = 50;

pub(super) struct ChartData<'a> {
    /// The indexes of the key columns, starting with that of the axis.
    pub key_indexes: Vec<usize>,
    /// The function of one column whose results are on the axis, if there is one.
    pub axis_function: Option<ScalarFunction>,
    pub categories: Vec<Cell>,
    /// Whether `categories` are consecutive buckets, apart from a final NULL.
    pub is_continuous: bool,
    /// Whether the rows are ordered by an aggregate, in which case `categories` keep that order.
    pub is_ranking: bool,
    /// The number of the axis column's values that `categories` lacks.
    pub omitted_count: usize,
    pub series: Vec<SeriesData<'a>>,
}

pub(super) struct SeriesData<'a> {
    /// The values of the keys other than that of the axis.
    pub keys: Vec<&'a Cell>,
    /// A number that depends only on `keys`, from which the color is chosen.
    pub color_seed: usize,
    rows: HashMap<CellKey, &'a [Cell]>,
}

impl<'a> SeriesData<'a> {
    pub fn find_row(&self, category: &Cell) -> Option<&'a [Cell]> {
        self.rows.get(&build_key(category)).copied()
    }
}

pub(super) fn arrange_result<'a>(
    table: &'a ReportTable,
    query: &Query,
    schema: &[Attribute],
) -> Result<ChartData<'a>, ChartError> {
    let find_group = |index: usize| match table.columns[index].term {
        Term::Key(group_index) => Some(&query.groups[group_index]),
        _ => None,
    };
    let mut key_indexes: Vec<_> =
        (0..table.columns.len()).filter(|&index| find_group(index).is_some()).collect();
    // A date makes the best axis, then a number, then the key with the most values.
    key_indexes.sort_by_cached_key(|&index| {
        let cell_type = table.columns[index].cell_type;
        let is_number = matches!(cell_type, CellType::Integer | CellType::Decimal { .. });
        let value_count = list_distinct(&table.rows, index).len();
        Reverse((value_count > MAX_SERIES, cell_type == CellType::Date, is_number, value_count))
    });
    let (&axis_index, series_indexes) = key_indexes.split_first().ok_or(ChartError::MissingKey)?;

    let mut categories = list_distinct(&table.rows, axis_index);
    let is_ranking = query.is_ranking();
    let axis_scalar = find_group(axis_index).and_then(GroupExpression::as_scalar);
    let buckets = axis_scalar
        .filter(|group| !is_ranking && group.column.attribute().is_some())
        .and_then(|group| list_buckets(&categories, group.function));
    let is_continuous = buckets.is_some();
    let omitted_count =
        if is_continuous { 0 } else { categories.len().saturating_sub(MAX_CATEGORIES) };
    categories.truncate(MAX_CATEGORIES);

    let mut series = Vec::<SeriesData>::new();
    for row in &table.rows {
        let keys: Vec<_> = series_indexes.iter().map(|&index| &row[index]).collect();
        let index = series.iter().position(|other| other.keys == keys).unwrap_or(series.len());
        if index == MAX_SERIES {
            return Err(ChartError::TooManySeries);
        } else if index == series.len() {
            let group = series_indexes.first().and_then(|&index| find_group(index));
            let color_seed = compute_color_seed(&keys, group, schema);
            series.push(SeriesData { keys, color_seed, rows: HashMap::new() });
        }
        if series[index].rows.insert(build_key(&row[axis_index]), row).is_some() {
            return Err(ChartError::MissingKey);
        }
    }
    series.sort_by(|left, right| {
        let pairs = left.keys.iter().zip(&right.keys);
        pairs.map(|(left, right)| compare_cells(left, right)).fold(Ordering::Equal, Ordering::then)
    });
    let categories = buckets.unwrap_or(categories);
    Ok(ChartData {
        key_indexes,
        axis_function: axis_scalar.map(|scalar| scalar.function),
        categories,
        is_continuous,
        is_ranking,
        omitted_count,
        series,
    })
}

/// Returns a single key's index among the listed values of its `group`, or else a hash of `keys`.
fn compute_color_seed(
    keys: &[&Cell],
    group: Option<&GroupExpression>,
    schema: &[Attribute],
) -> usize {
    match (
        keys,
        group.and_then(GroupExpression::as_scalar).map(|group| group.column.get_type(schema)),
    ) {
        ([], _) => 0,
        ([Cell::Text(text)], Some(ValueType::Category { values: Some(values) }))
            if let Some(index) = values.iter().position(|value| value == text) =>
        {
            index
        }
        _ => {
            let text: String = keys.iter().map(ToString::to_string).collect();
            blake3::hash(text.as_bytes()).as_bytes()[0].into()
        }
    }
}
