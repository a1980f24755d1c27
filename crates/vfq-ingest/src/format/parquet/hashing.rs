//! Reads a column for the rows' fingerprints.

use parquet::schema::types::ColumnDescriptor;

use super::column_type::ColumnType;
use crate::fingerprint::{ColumnUse, FieldHasher, FieldSums};

/// Returns the hasher for `column` and the type in which to read it, unless it adds nothing.
///
/// Numbers and dates hash as their text, as in other formats. Any other value hashes as its bytes,
/// so a timestamp keeps its time of day.
pub fn plan_hashing(
    column: &ColumnDescriptor,
    mut hasher: FieldHasher,
) -> Option<(FieldHasher, ColumnType)> {
    let column_type = match (ColumnType::new(column, None), hasher.column_use) {
        _ if column.max_rep_level() > 0 => return None,
        (Ok(ColumnType::Timestamp { .. }), ColumnUse::Date) => {
            hasher.column_use = ColumnUse::Unmapped;
            ColumnType::Text
        }
        (Ok(ColumnType::Timestamp { .. } | ColumnType::Text) | Err(_), _) => ColumnType::Text,
        (_, ColumnUse::Date) if !hasher.is_key => return None,
        (Ok(column_type), _) => column_type,
    };
    Some((hasher, column_type))
}

/// Adds a field of `column_type` to the `sums` of its row.
pub fn hash_field(
    bytes: &[u8],
    column_type: &ColumnType,
    hasher: FieldHasher,
    sums: &mut FieldSums,
) {
    let is_typed = !bytes.is_empty() && !matches!(column_type, ColumnType::Text);
    match is_typed.then(|| column_type.decode_field(bytes)) {
        Some(Ok(field)) => hasher.add_field(sums, field.to_string().as_bytes()),
        _ => hasher.add_field(sums, bytes),
    }
}
