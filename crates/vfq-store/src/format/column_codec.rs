//! The stored form of one column of one block: bit-packed offsets from the least value, or
//! bit-packed indexes into the texts that the block uses.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::value::Value;
use vfq_rows::{Column, NULL_INTEGER};

use super::bit_packing::PackedIntegers;

#[derive(Serialize, Deserialize)]
enum StoredColumn {
    /// Offsets of 64 bits. Offset 0 is NULL, and offset 1 is `min`.
    Integers {
        min: i64,
        low_halves: PackedIntegers,
        high_halves: PackedIntegers,
    },
    Texts {
        dictionary: Vec<Value>,
        indexes: PackedIntegers,
    },
}

/// Encodes a validated column. Returns `None` if every value is NULL, which needs no storage.
pub fn encode_column(column: &Column) -> Option<Vec<u8>> {
    let stored = match column {
        Column::Integers(values) => pack_integers(values)?,
        Column::Texts { dictionary, indexes } => pack_texts(dictionary, indexes)?,
    };
    Some(encode(&stored))
}

/// Decodes a column of `row_count` values. Returns `None` if `bytes` do not hold one.
pub fn decode_column(bytes: &[u8], row_count: usize) -> Option<Column> {
    match decode(bytes).ok()? {
        StoredColumn::Integers { min, low_halves, high_halves } => {
            let low_halves = low_halves.unpack(row_count)?;
            let offsets = low_halves.iter().map(|&low| u64::from(low));
            Some(Column::Integers(if high_halves.is_zero() {
                restore_integers(min, offsets)
            } else {
                let halves = offsets.zip(high_halves.unpack(row_count)?);
                restore_integers(min, halves.map(|(low, high)| u64::from(high) << 32 | low))
            }))
        }
        StoredColumn::Texts { dictionary, indexes } => {
            let indexes = indexes.unpack(row_count)?;
            ((find_max_index(&indexes) as usize) < dictionary.len())
                .then(|| Column::Texts { dictionary: dictionary.into(), indexes })
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn restore_integers(min: i64, offsets: impl ExactSizeIterator<Item = u64>) -> Vec<i64> {
    let mut values = vec![0; offsets.len()];
    for (value, offset) in values.iter_mut().zip(offsets) {
        *value = if offset == 0 { NULL_INTEGER } else { min.wrapping_add_unsigned(offset - 1) };
    }
    values
}

#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn find_max_index(indexes: &[u32]) -> u32 {
    indexes.iter().copied().fold(0, u32::max)
}

fn pack_integers(values: &[i64]) -> Option<StoredColumn> {
    let min = values.iter().copied().filter(|&value| value != NULL_INTEGER).min()?;
    let compute_offset =
        |value: i64| if value == NULL_INTEGER { 0 } else { value.abs_diff(min) + 1 };
    let [low_halves, high_halves] = [0, 32].map(|shift| {
        PackedIntegers::pack(
            values.iter().map(|&value| (compute_offset(value) >> shift) as u32).collect(),
        )
    });
    Some(StoredColumn::Integers { min, low_halves, high_halves })
}

fn pack_texts(shared_dictionary: &[Value], shared_indexes: &[u32]) -> Option<StoredColumn> {
    let mut dictionary = Vec::new();
    let mut index_map = vec![None; shared_dictionary.len()];
    let map_index = |&shared_index: &u32| {
        *index_map[shared_index as usize].get_or_insert_with(|| {
            dictionary.push(shared_dictionary[shared_index as usize].clone());
            dictionary.len() as u32 - 1
        })
    };
    let indexes: Vec<u32> = shared_indexes.iter().map(map_index).collect();
    if dictionary.iter().all(Value::is_null) {
        return None;
    }
    Some(StoredColumn::Texts { dictionary, indexes: PackedIntegers::pack(indexes) })
}

#[cfg(test)]
mod tests {
    use vfq_core::schema::MAX_MAGNITUDE;

    use super::*;

    fn build_columns() -> [Column; 2] {
        let dictionary = ["unused".into(), "b".into(), Value::Null, "a".into()].into();
        [
            Column::Integers(vec![-MAX_MAGNITUDE, NULL_INTEGER, 0, MAX_MAGNITUDE]),
            Column::Texts { dictionary, indexes: vec![3, 2, 1, 3] },
        ]
    }

    fn collect_values(column: &Column) -> Vec<Value> {
        (0..column.row_count()).map(|row_index| column.get_value(row_index)).collect()
    }

    #[test]
    fn round_trips_values_and_nulls() {
        for column in build_columns() {
            let decoded = decode_column(&encode_column(&column).unwrap(), 4).unwrap();
            assert_eq!(collect_values(&decoded), collect_values(&column));
        }
    }

    #[test]
    fn omits_column_of_nulls() {
        assert_eq!(encode_column(&Column::Integers(vec![NULL_INTEGER; 3])), None);
        let dictionary = ["a".into(), Value::Null].into();
        assert_eq!(encode_column(&Column::Texts { dictionary, indexes: vec![1, 1] }), None);
    }

    #[test]
    fn altered_bytes_decode_to_nothing_or_a_readable_column() {
        for column in build_columns() {
            let original = encode_column(&column).unwrap();
            for (offset, byte) in
                (0..original.len()).flat_map(|offset| (0..=255).map(move |byte| (offset, byte)))
            {
                let mut bytes = original.clone();
                bytes[offset] = byte;
                if let Some(decoded) = decode_column(&bytes, 4) {
                    assert_eq!(collect_values(&decoded).len(), 4);
                }
            }
        }
    }
}
