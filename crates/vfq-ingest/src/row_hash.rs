//! 64-bit hashes of rows' values. Stored profiles and fingerprints depend on them, so they must never
//! change. They are not cryptographic: an owner compares only its own files.

use std::collections::BTreeSet;

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

/// Stands for a missing date in [`list_dates`].
pub const NULL_DATE: i32 = i32::MIN;

/// Hashes the values of `attributes` in each row. NULL and a missing column hash alike.
pub fn hash_rows(batch: &RowBatch, attributes: &BTreeSet<AttributeId>) -> Vec<u64> {
    let mut sums = vec![1_u64; batch.row_count];
    for (id, column) in batch.columns.iter().filter(|(id, _)| attributes.contains(id)) {
        let seed = mix_bits(u64::from(id.0) + 1);
        match column {
            Column::Integers(values) => {
                for (sum, &value) in sums.iter_mut().zip(values) {
                    let hash = mix_bits(seed ^ value.cast_unsigned());
                    *sum = sum.wrapping_add(hash * u64::from(value != NULL_INTEGER));
                }
            }
            Column::Texts { dictionary, indexes } => {
                let hash_text = |text: &str| {
                    text.bytes().fold(seed, |hash, byte| mix_bits(hash ^ u64::from(byte)))
                };
                let hashes: Vec<u64> =
                    dictionary.iter().map(|value| value.as_text().map_or(0, hash_text)).collect();
                for (sum, &index) in sums.iter_mut().zip(indexes) {
                    *sum = sum.wrapping_add(hashes[index as usize]);
                }
            }
        }
    }
    sums.into_iter().map(mix_bits).collect()
}

/// Returns the date of each row, which is [`NULL_DATE`] unless it is one of the `attributes`.
pub fn list_dates(
    batch: &RowBatch,
    attributes: &BTreeSet<AttributeId>,
) -> impl Iterator<Item = i32> {
    let dates = match batch.columns.get(&SERVICE_DATE) {
        Some(Column::Integers(dates)) if attributes.contains(&SERVICE_DATE) => &dates[..],
        _ => &[],
    };
    (0..batch.row_count)
        .map(|index| dates.get(index).and_then(|&date| date.try_into().ok()).unwrap_or(NULL_DATE))
}

/// The finalizer of SplitMix64, a bijection.
#[inline]
pub fn mix_bits(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
