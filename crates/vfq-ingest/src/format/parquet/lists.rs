//! Hashes lists and maps by their content, whichever library has written them.

use std::borrow::Cow;

use parquet::basic::ConvertedType;
use parquet::schema::types::SchemaDescriptor;
use siphasher::sip::SipHasher13;

use super::column_type::ColumnType;
use super::hashing::RawEncoding;
use crate::field::FieldColumn;

/// The names that writers give to the inner levels of a list or a map.
const WRAPPER_NAMES: [&str; 8] =
    ["list", "element", "item", "array", "bag", "array_element", "key_value", "map"];

/// A repeated leaf column. Its entries are those of a top-level map, or else its whole list.
pub struct ListLeaf {
    pub column_type: ColumnType,
    pub is_map: bool,
    /// Identifies the leaf within its top-level column.
    pub path_hash: u64,
    encoding: RawEncoding,
}

impl ListLeaf {
    /// Describes the column of `schema` that has `index`.
    pub fn new(schema: &SchemaDescriptor, index: usize) -> Self {
        let format_path = |index: usize| {
            let parts = schema.columns()[index].path().parts()[1..].iter().map(String::as_str);
            Vec::from_iter(parts.filter(|part| !WRAPPER_NAMES.contains(part))).join(".")
        };
        let (column, path) = (schema.column(index), format_path(index));
        // Fields that are named like wrappers can leave equal paths.
        let equal_path_count = (0..index)
            .filter(|&other| schema.get_column_root_idx(other) == schema.get_column_root_idx(index))
            .filter(|&other| format_path(other) == path)
            .count();
        let root_type = schema.get_column_root(index).get_basic_info().converted_type();
        Self {
            column_type: match ColumnType::of_elements(&column, None) {
                Ok(ColumnType::Timestamp { .. }) | Err(_) => ColumnType::Text,
                Ok(column_type) => column_type,
            },
            is_map: root_type == ConvertedType::MAP,
            path_hash: SipHasher13::new_with_keys(equal_path_count as u64, 0).hash(path.as_bytes()),
            encoding: RawEncoding::new(&column),
        }
    }

    /// Returns the content of an element. Like a field of its own, a number or a date gives its text.
    pub fn decode_element<'a>(&self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        let is_typed = !bytes.is_empty() && !matches!(self.column_type, ColumnType::Text);
        match is_typed.then(|| self.column_type.decode_field(bytes)) {
            Some(Ok(field)) => field.to_string().into_bytes().into(),
            _ => self.encoding.decode_content(bytes),
        }
    }
}

/// Combines the entries that the `leaves` of one column have at `row_index`, ignoring their order.
pub fn combine_entries(leaves: &[FieldColumn], row_index: usize) -> Vec<u8> {
    let mut entries = Vec::<u64>::new();
    for leaf in leaves {
        let (hashes, _) = leaf.get_field(row_index).as_chunks();
        entries.resize(entries.len().max(hashes.len()), 0);
        for (entry, &hash) in entries.iter_mut().zip(hashes) {
            *entry = entry.wrapping_add(u64::from_le_bytes(hash));
        }
    }
    entries.sort_unstable();
    entries.into_iter().flat_map(u64::to_le_bytes).collect()
}
