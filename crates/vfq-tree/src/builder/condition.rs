//! The conditions of up to 64 terms on one attribute, as a step function from values to masks.

use multiversion::multiversion;
use vfq_core::ids::AttributeId;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::NULL_INTEGER;

/// Up to this many vectorized comparisons are faster than a table lookup.
const MAX_COMPARED_STEPS: usize = 12;

/// Maps a value to the mask of the terms that it does not falsify.
pub(super) struct AttributeCondition {
    pub attribute: AttributeId,
    /// The distinct boundaries of the terms' sets in ascending order, each after its abbreviation.
    boundaries: Vec<(i128, Value)>,
    /// The mask of the values that have this many boundaries at or below them.
    masks: Vec<u64>,
    /// The mask of each of the attribute's value codes.
    masks_by_code: Vec<u64>,
}

/// The values that a condition tests.
#[derive(Clone, Copy)]
pub(super) enum TestedColumn<'a> {
    Integers(&'a [i64]),
    /// The value of each code, and the code of each row.
    Coded(&'a [Value], &'a [u32]),
}

impl AttributeCondition {
    /// Combines `sets`, each given with the bit of its term.
    pub fn new(attribute: AttributeId, sets: &[(u64, &ValueSet)]) -> Self {
        let (mut toggles, mut mask) = (Vec::new(), u64::MAX);
        for &(bit, set) in sets {
            toggles
                .extend(set.boundaries().iter().map(|value| (abbreviate_value(value), value, bit)));
            mask ^= bit;
        }
        toggles.sort();
        let (mut boundaries, mut masks) = (Vec::new(), vec![mask]);
        for toggles in toggles.chunk_by(|left, right| left.1 == right.1) {
            toggles.iter().for_each(|(.., bit)| mask ^= bit);
            boundaries.push((toggles[0].0, toggles[0].1.clone()));
            masks.push(mask);
        }
        Self { attribute, boundaries, masks, masks_by_code: Vec::new() }
    }

    /// Returns whether integers are tested faster as [`TestedColumn::Coded`].
    pub fn prefers_codes(&self) -> bool {
        self.boundaries.len() > MAX_COMPARED_STEPS
    }

    /// Clears in `row_masks` the terms that each row's value falsifies.
    pub fn test_rows(&mut self, column: TestedColumn, row_masks: &mut [u64]) {
        match column {
            TestedColumn::Integers(values) => {
                let boundaries = self.boundaries.iter().map_while(|(_, boundary)| match boundary {
                    Value::Null => Some(NULL_INTEGER),
                    _ => boundary.as_integer().map(|integer| integer.max(NULL_INTEGER + 1)),
                });
                apply_steps(&boundaries.collect::<Vec<_>>(), &self.masks, values, row_masks);
            }
            TestedColumn::Coded(values, codes) if values.len() <= MAX_COMPARED_STEPS => {
                let boundaries: Vec<_> = (1..values.len() as u32).collect();
                apply_steps(&boundaries, self.tabulate_masks(values), codes, row_masks);
            }
            TestedColumn::Coded(values, codes) => {
                let masks = self.tabulate_masks(values);
                row_masks
                    .iter_mut()
                    .zip(codes)
                    .for_each(|(mask, &code)| *mask &= masks[code as usize]);
            }
        }
    }

    /// Prepares for values that are numbered anew.
    pub fn clear_codes(&mut self) {
        self.masks_by_code.clear();
    }

    /// Returns the mask of each code, given the `values` of the codes.
    fn tabulate_masks(&mut self, values: &[Value]) -> &[u64] {
        for value in &values[self.masks_by_code.len()..] {
            let key = (abbreviate_value(value), value);
            let count =
                self.boundaries.partition_point(|(short, boundary)| (*short, boundary) <= key);
            self.masks_by_code.push(self.masks[count]);
        }
        &self.masks_by_code
    }
}

/// Returns a number that never decreases with `value`, and settles most comparisons of texts.
fn abbreviate_value(value: &Value) -> i128 {
    match value {
        Value::Null => i128::MIN,
        Value::Integer(integer) => i128::from(*integer),
        Value::Text(text) => {
            let bytes = text.bytes().zip((0..u64::BITS).step_by(8).rev());
            1 << 64 | i128::from(bytes.map(|(byte, shift)| u64::from(byte) << shift).sum::<u64>())
        }
    }
}

/// ANDs into each of `row_masks` the entry of `masks` at the number of `boundaries` that are at or
/// below the row's value.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn apply_steps<T: Copy + PartialOrd>(
    boundaries: &[T],
    masks: &[u64],
    values: &[T],
    row_masks: &mut [u64],
) {
    /// The values and the masks of this many rows fit the vector registers.
    const BLOCK_ROWS: usize = 32;
    let (value_blocks, last_values) = values.as_chunks::<BLOCK_ROWS>();
    let (mask_blocks, last_masks) = row_masks.as_chunks_mut::<BLOCK_ROWS>();
    for (values, row_masks) in value_blocks.iter().zip(mask_blocks) {
        apply_steps_to_block(boundaries, masks, values, row_masks);
    }
    for (&value, row_mask) in last_values.iter().zip(last_masks) {
        apply_steps_to_block(boundaries, masks, &[value], std::array::from_mut(row_mask));
    }
}

#[inline(always)]
fn apply_steps_to_block<T: Copy + PartialOrd, const N: usize>(
    boundaries: &[T],
    masks: &[u64],
    values: &[T; N],
    row_masks: &mut [u64; N],
) {
    let mut results = [masks[0]; N];
    for (&boundary, &mask) in boundaries.iter().zip(&masks[1..]) {
        for (result, &value) in results.iter_mut().zip(values) {
            *result = std::hint::select_unpredictable(value >= boundary, mask, *result);
        }
    }
    for (row_mask, result) in row_masks.iter_mut().zip(results) {
        *row_mask &= result;
    }
}
