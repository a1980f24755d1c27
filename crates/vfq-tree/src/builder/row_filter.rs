//! Applies the filter of a view to batches of rows.

use std::collections::BTreeSet;

use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::ViewDefinition;

use super::key_dictionary::DictionaryCache;

/// A compiled filter.
pub(super) struct RowFilter {
    condition: Condition,
    /// The attributes that the view aggregates.
    output_attributes: BTreeSet<AttributeId>,
}

enum Condition {
    In(Membership),
    And(Vec<Condition>),
    Or(Vec<Condition>),
}

struct Membership {
    attribute: AttributeId,
    set: ValueSet,
    /// The boundaries of `set` among the values of an integer column.
    integer_boundaries: Vec<i64>,
    text_cache: DictionaryCache,
}

impl RowFilter {
    pub fn new(ViewDefinition { dimensions, measures, filter }: &ViewDefinition) -> Self {
        let attributes = dimensions.iter().map(|dimension| &dimension.attribute).chain(measures);
        Self { condition: Condition::new(filter), output_attributes: attributes.copied().collect() }
    }

    /// Returns the rows that pass, with only the columns that the view aggregates.
    pub fn filter_rows(&mut self, rows: &RowBatch) -> RowBatch {
        let mut selected: Vec<_> = (0..rows.row_count).collect();
        self.condition.retain_rows(rows, &mut selected, true);
        let columns = self.output_attributes.iter().filter_map(|&attribute| {
            let column = match rows.columns.get(&attribute)? {
                Column::Integers(values) => Column::Integers(gather(values, &selected).collect()),
                Column::Texts { dictionary, indexes } => Column::Texts {
                    dictionary: dictionary.clone(),
                    indexes: gather(indexes, &selected).collect(),
                },
            };
            Some((attribute, column))
        });
        RowBatch { row_count: selected.len(), columns: columns.collect() }
    }
}

impl Condition {
    fn new(predicate: &Predicate<AttributeId>) -> Self {
        match predicate {
            Predicate::In(attribute, set) => Self::In(Membership::new(*attribute, set)),
            Predicate::And(operands) => Self::And(operands.iter().map(Self::new).collect()),
            Predicate::Or(operands) => Self::Or(operands.iter().map(Self::new).collect()),
        }
    }

    /// Keeps the ascending row indexes in `selected` for which the condition equals `expected`.
    fn retain_rows(&mut self, rows: &RowBatch, selected: &mut Vec<usize>, expected: bool) {
        let (operands, identity) = match self {
            Self::In(membership) => return membership.retain_rows(rows, selected, expected),
            Self::And(operands) => (operands, true),
            Self::Or(operands) => (operands, false),
        };
        // Each operand sees only the rows that the earlier ones left undecided.
        let candidates = (expected != identity).then(|| selected.clone());
        operands.iter_mut().for_each(|operand| operand.retain_rows(rows, selected, identity));
        if let Some(candidates) = candidates {
            let mut rejected = std::mem::replace(selected, candidates).into_iter().peekable();
            selected.retain(|index| rejected.next_if_eq(index).is_none());
        }
    }
}

impl Membership {
    fn new(attribute: AttributeId, set: &ValueSet) -> Self {
        let convert_boundary = |boundary: &Value| match boundary {
            Value::Null => Some(NULL_INTEGER),
            _ => boundary.as_integer().map(|integer| integer.max(NULL_INTEGER + 1)),
        };
        let integer_boundaries = set.boundaries().iter().filter_map(convert_boundary).collect();
        Self { attribute, set: set.clone(), integer_boundaries, text_cache: Default::default() }
    }

    fn retain_rows(&mut self, rows: &RowBatch, selected: &mut Vec<usize>, expected: bool) {
        let test_value = |value: &Value| u32::from(self.set.contains(value));
        let truths = match rows.columns.get(&self.attribute) {
            None => vec![test_value(&Value::Null); selected.len()],
            Some(Column::Texts { dictionary, indexes }) => {
                self.text_cache.map_indexes(dictionary, gather(indexes, selected), test_value)
            }
            Some(Column::Integers(values)) => {
                let count_boundaries =
                    |value| self.integer_boundaries.partition_point(|&boundary| boundary <= value);
                gather(values, selected).map(|value| count_boundaries(value) as u32 % 2).collect()
            }
        };
        // Unlike `Vec::retain`, this loop has no branch that depends on the data.
        let mut retained_count = 0;
        for (index, truth) in truths.into_iter().enumerate() {
            selected[retained_count] = selected[index];
            retained_count += usize::from(truth == u32::from(expected));
        }
        selected.truncate(retained_count);
    }
}

fn gather<T: Copy>(values: &[T], indexes: &[usize]) -> impl Iterator<Item = T> {
    indexes.iter().map(|&index| values[index])
}
