//! "Witness tables": the slots of each table of a patient proof, and its chain.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, ensure};
use curve25519_dalek::Scalar;
use vfq_sql::model::*;

use super::GROUP_SLOTS;
use super::affine::list_powers;
use super::columns::{Column, Columns};

/// A constant, and the weights of some slots.
pub type Denominator = (Scalar, Vec<(usize, Scalar)>);

/// The attribute of every column that a patient proof adds. It follows the marks, and has no bounds.
pub const WITNESS: AttributeId = AttributeId(u32::MAX);
const LAST_PATIENT: u128 = 1 << 49;
const LIMB_BITS: u32 = 9;

/// A row has its values, its patient, a count, any index date, and the limbs of its gap.
pub struct TableFormat {
    pub value_count: usize,
    pub has_index_date: bool,
    /// The radix of each of the first values in the key, least significant first.
    radixes: Vec<u128>,
}

/// Returns the entry table, any patient table, and a table for each distinct count. `patients` has
/// the added subqueries.
pub fn list_table_formats(
    scan: &RowScan,
    patients: &PatientScan,
    cells: &Cells,
    columns: &Columns,
) -> Result<Vec<TableFormat>> {
    let has_index_date = patients.index_filter.is_some();
    let has_cohort = !patients.subqueries.is_empty() || !patients.cohort.is_true();
    let count_values =
        |index: usize| BTreeSet::from_iter(cells.keys().map(|key| &key[index])).len();
    let radixes =
        Vec::from_iter((0..scan.groups.len()).map(|index| count_values(index) as u128 + 1));
    let radix = radixes.iter().copied().fold(1, u128::saturating_mul);
    ensure!(radix <= 1 << 78, "the groups have too many combinations");
    let mut tables = vec![(scan.count_groupings() + usize::from(has_cohort), radixes)];
    if has_cohort {
        tables.push((patients.subqueries.len() - usize::from(has_index_date), Vec::new()));
    }
    for subquery in &patients.subqueries {
        if let PatientAggregate::CountDistinct(id) = subquery.aggregate {
            tables.push((1, vec![u128::from(columns[&id].max_word) + 1]));
        }
    }
    let create = |(value_count, radixes)| TableFormat { value_count, has_index_date, radixes };
    Ok(tables.into_iter().map(create).collect())
}

/// Adds the column at `slot` with the keys 0 to `max_word`: as `id`, or else after all others.
pub fn add_column(
    columns: &mut Columns,
    id: Option<AttributeId>,
    slot: usize,
    max_word: u64,
) -> AttributeId {
    let id = id.unwrap_or_else(|| AttributeId(columns.keys().last().map_or(0, |last| last.0 + 1)));
    let column = Column {
        attribute: WITNESS,
        value_type: ValueType::Integer { min: 1, max: max_word as i64 },
        group: slot / GROUP_SLOTS,
        slot: slot % GROUP_SLOTS,
        word_count: 1,
        max_word,
        piece_starts: [vec![0]].into(),
    };
    columns.insert(id, column);
    id
}

impl TableFormat {
    pub fn list_limb_slots(&self) -> Range<usize> {
        let last_key = LAST_PATIENT * self.radixes.iter().product::<u128>();
        let start = self.value_count + 2 + usize::from(self.has_index_date);
        start..start + last_key.next_power_of_two().ilog2().div_ceil(LIMB_BITS) as usize
    }

    /// Adds a column for each limb. Returns the denominators of the previous key and of the key, and
    /// the sum of the differences of their inverses.
    pub fn build_chain(&self, z: Scalar, columns: &mut Columns) -> (Vec<Denominator>, Scalar) {
        let (mut key, mut radix) = (Vec::new(), Scalar::ONE);
        for (slot, &value_radix) in self.radixes.iter().enumerate() {
            key.push((slot, radix));
            radix *= Scalar::from(value_radix);
        }
        key.push((self.value_count, radix));
        let (mut previous_key, slots) = (key.clone(), self.list_limb_slots());
        for (slot, unit) in slots.clone().zip(list_powers((1u64 << LIMB_BITS).into(), slots.len()))
        {
            add_column(columns, None, slot, (1 << LIMB_BITS) - 1);
            previous_key.push((slot, -unit));
        }
        let sum =
            (z + radix - Scalar::ONE).invert() - (z + radix * Scalar::from(LAST_PATIENT)).invert();
        (vec![(z - Scalar::ONE, previous_key), (z, key)], sum)
    }
}
