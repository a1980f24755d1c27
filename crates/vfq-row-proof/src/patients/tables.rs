//! Witness tables: their slots, and the chain which shows that no key occurs twice.
//!
//! A row's key is `patient * radix + Σ stride * value`. Its limbs spell the gap to the previous key.
//! Gaps are too small to wrap around, so if every key is the next row's previous one, the rows are
//! one ascending path from [`TableFormat::get_end_keys`]`[0]` to the other end.

use std::collections::BTreeSet;
use std::ops::Range;

use vfq_core::ids::AttributeId;
use vfq_core::row_scan::{Cells, RowGrouping};
use vfq_core::schema::{Domain, ValueType};
use vfq_core::value::Value;

use super::plan::PatientPlan;
use crate::argument::lookup::Column;
use crate::argument::table::RowFunction;
use crate::column::ColumnFormat;
use crate::error::{Result, require};
use crate::field::{ONE, Scalar, iterate_powers};
use crate::generators::PAGE_SLOT_COUNT;

/// The patient of a table's last row. Every padding row has one above all patient keys.
pub const LAST_PATIENT: u64 = 1 << 49;
/// With more combinations of exponents, a key would exceed 128 bits.
pub const MAX_RADIX: u128 = 1 << 78;
const TOO_MANY_GROUPS: &str = "the groups of a patient scan can have over 2^78 combinations";
/// A column of such limbs needs no key table.
pub const GAP_LIMB_BITS: usize = 9;
/// Identifies every column that a proof adds, apart from the marks. No chunk has bounds on it.
pub const WITNESS_ATTRIBUTE: AttributeId = AttributeId(u32::MAX - 1);

/// A row has its values, its patient, a count of rows, any index date, and the limbs of its gap.
#[derive(Debug, Clone)]
pub struct TableFormat {
    pub value_count: usize,
    /// The factors of the first values in the key.
    pub strides: Vec<u128>,
    pub radix: u128,
    pub has_index_date: bool,
}

/// Returns the distinct claimed values of each of the `grouping_count` groupings, ascending. The index
/// of each is its exponent, and their number is that of every other group.
pub fn list_axes(cells: &Cells, grouping_count: usize) -> Vec<Vec<&Value>> {
    let list_values = |index: usize| BTreeSet::from_iter(cells.keys().map(|key| &key[index]));
    (0..grouping_count).map(|index| Vec::from_iter(list_values(index))).collect()
}

/// Returns the formats of the tables, given the number of claimed values of each grouping.
///
/// | Table | A row for each | Values |
/// | --- | --- | --- |
/// | Entries | Patient and group of rows | Each grouping's exponent, and with a cohort 1 for a member |
/// | Patients, with a cohort | Patient | The key of each stored subquery's value |
/// | One for each distinct count | Patient and value | The value's key |
pub fn list_table_formats(plan: &PatientPlan, axis_lengths: &[usize]) -> Result<Vec<TableFormat>> {
    let (mut strides, mut radix) = (Vec::new(), 1_u128);
    for &length in &axis_lengths[..plan.scan.groups.len()] {
        strides.push(radix);
        radix = radix.saturating_mul(length as u128 + 1);
    }
    require(radix <= MAX_RADIX, TOO_MANY_GROUPS)?;
    let has_index_date = plan.has_windows();
    let create =
        |value_count, strides, radix| TableFormat { value_count, strides, radix, has_index_date };
    let mut formats =
        vec![create(axis_lengths.len() + usize::from(plan.has_cohort()), strides, radix)];
    formats.extend(plan.has_cohort().then(|| create(plan.stored_count, Vec::new(), 1)));
    let radixes = plan.list_distinct_subqueries().map(|(_, it)| u128::from(it.max_word()) + 1);
    formats.extend(radixes.map(|radix| create(1, vec![1], radix)));
    Ok(formats)
}

/// Fails if [`list_table_formats`] can fail for up to 2^20 cells, which no verifier exceeds.
pub fn check_group_count(plan: &PatientPlan) -> Result<()> {
    let count_exponents = |RowGrouping { attribute, partition }: &RowGrouping| {
        let value_count =
            match partition.apply_domain(plan.schema[attribute.index()].value_type.domain()) {
                Domain::Integers { min, max } => max.abs_diff(min) + 1,
                Domain::Enumerated(values) => values.len() as u64,
                Domain::Texts { .. } => 1 << 20,
            };
        u128::from((value_count + 1).min(1 << 20) + 1)
    };
    let radix = plan.scan.groups.iter().map(count_exponents).fold(1, u128::saturating_mul);
    require(radix <= MAX_RADIX, TOO_MANY_GROUPS)
}

/// Returns the column at `slot` with the keys 0 to `max_key`, and pieces from each of `starts`.
pub fn create_column(slot: usize, max_key: u64, starts: impl IntoIterator<Item = u64>) -> Column {
    let value_type = ValueType::Integer { min: 1, max: max_key as i64 };
    let format = ColumnFormat {
        attribute: WITNESS_ATTRIBUTE,
        domain: value_type.domain(),
        value_type,
        column_group: 0,
        first_slot: slot,
        word_count: 1,
    };
    let piece_starts = starts.into_iter().map(|key| [key].into()).collect();
    Column { piece_starts, ..Column::new(0, format) }
}

impl TableFormat {
    pub fn get_patient_slot(&self) -> usize {
        self.value_count
    }

    pub fn get_count_slot(&self) -> usize {
        self.value_count + 1
    }

    pub fn get_index_slot(&self) -> Option<usize> {
        self.has_index_date.then_some(self.value_count + 2)
    }

    pub fn list_limb_slots(&self) -> Range<usize> {
        let start = self.value_count + 2 + usize::from(self.has_index_date);
        let bit_count = self.get_end_keys()[1].next_power_of_two().ilog2() as usize;
        start..start + bit_count.div_ceil(GAP_LIMB_BITS)
    }

    pub fn count_groups(&self) -> usize {
        self.list_limb_slots().end.div_ceil(PAGE_SLOT_COUNT)
    }

    /// Returns the key before the first row, which excludes patient 0, and the key of the last row.
    pub fn get_end_keys(&self) -> [u128; 2] {
        [self.radix - 1, self.radix * u128::from(LAST_PATIENT)]
    }

    /// Returns a column for each limb. A lookup validates them, although no formula reads them.
    pub fn list_limb_columns(&self) -> impl Iterator<Item = Column> {
        self.list_limb_slots().map(|slot| create_column(slot, (1 << GAP_LIMB_BITS) - 1, [0]))
    }

    /// Returns `pole` plus the previous key, and `pole` plus the key.
    pub fn build_chain_denominators(&self, pole: Scalar) -> [RowFunction; 2] {
        let mut slot_weights = Vec::from_iter(self.strides.iter().map(|&it| it.into()).enumerate());
        slot_weights.push((self.get_patient_slot(), self.radix.into()));
        let key = RowFunction { constant: pole, slot_weights, row_terms: Vec::new() };
        let mut previous = RowFunction { constant: pole - ONE, ..key.clone() };
        let units = iterate_powers((1 << GAP_LIMB_BITS).into()).map(|unit| -unit);
        previous.slot_weights.extend(self.list_limb_slots().zip(units));
        [previous, key]
    }
}
