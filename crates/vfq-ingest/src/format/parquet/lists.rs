//! Hashes lists and maps by their content, whichever library has written them.

use std::borrow::Cow;
use std::hash::Hasher;

use parquet::basic::{ConvertedType, Repetition};
use parquet::schema::types::{SchemaDescriptor, Type};
use siphasher::sip::SipHasher13;

use super::column_type::ColumnType;
use super::hashing::RawEncoding;

/// The names that writers give to the inner levels of a list or a map.
const WRAPPER_NAMES: [&str; 8] =
    ["list", "element", "item", "array", "bag", "array_element", "key_value", "map"];

/// The repetition level of a leaf's element and then its hash, which is 0 for NULL.
type Element = [u8; 10];

/// A repeated leaf column.
pub struct ListLeaf {
    pub column_type: ColumnType,
    /// The lists and maps that contain the leaf, the outermost first.
    collections: Vec<Collection>,
    /// Identifies the leaf within its top-level column.
    path_hash: u64,
    encoding: RawEncoding,
}

/// A repeated node of the schema.
#[derive(PartialEq)]
struct Collection {
    /// The index of each field on the path from the root.
    field_indexes: Vec<usize>,
    is_map: bool,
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
        Self {
            column_type: match ColumnType::of_elements(&column, None) {
                Ok(ColumnType::Timestamp { .. }) | Err(_) => ColumnType::Text,
                Ok(column_type) => column_type,
            },
            collections: find_collections(
                schema.root_schema(),
                column.self_type(),
                &mut Vec::new(),
            )
            .expect("a column is a leaf of its schema"),
            path_hash: SipHasher13::new_with_keys(equal_path_count as u64, 0).hash(path.as_bytes()),
            encoding: RawEncoding::new(&column),
        }
    }

    /// Encodes the element with the `repetition` level and the field `bytes`.
    pub fn encode_element(&self, repetition: i16, bytes: &[u8]) -> Element {
        let mut element = Element::default();
        element[..2].copy_from_slice(&repetition.to_le_bytes());
        if !bytes.is_empty() {
            let hash =
                SipHasher13::new_with_keys(self.path_hash, 0).hash(&self.decode_element(bytes));
            element[2..].copy_from_slice(&hash.to_le_bytes());
        }
        element
    }

    /// Returns the content of an element. Like a field of its own, a number or a date gives its text.
    fn decode_element<'a>(&self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        let is_typed = !bytes.is_empty() && !matches!(self.column_type, ColumnType::Text);
        match is_typed.then(|| self.column_type.decode_field(bytes)) {
            Some(Ok(field)) => field.to_string().into_bytes().into(),
            _ => self.encoding.decode_content(bytes),
        }
    }
}

/// Hashes a value that lies in `depth` collections, given the elements of its `leaves`. The hash is
/// a sum, so the order of a struct's fields does not matter. It is 0 for NULL.
pub fn hash_value(leaves: &[(&ListLeaf, &[Element])], depth: usize) -> u64 {
    let fields = leaves
        .chunk_by(|left, right| left.0.collections.get(depth) == right.0.collections.get(depth));
    let hashes = fields.map(|leaves| match leaves[0].0.collections.get(depth) {
        Some(collection) => hash_collection(leaves, depth + 1, collection.is_map),
        None => (leaves.iter().flat_map(|&(_, elements)| elements))
            .map(|&[_, _, hash @ ..]| u64::from_le_bytes(hash))
            .fold(0, u64::wrapping_add),
    });
    hashes.fold(0, u64::wrapping_add)
}

/// Hashes the list or map whose entries have the repetition level `depth`. Writers differ in the
/// levels of NULL, so a NULL list, an empty one and one with only a NULL all give 0.
fn hash_collection(leaves: &[(&ListLeaf, &[Element])], depth: usize, is_map: bool) -> u64 {
    let continues_entry = |_: &Element, &[low, high, ..]: &Element| {
        usize::from(u16::from_le_bytes([low, high])) > depth
    };
    let mut readers = Vec::from_iter(
        leaves.iter().map(|&(leaf, elements)| (leaf, elements.chunk_by(continues_entry))),
    );
    let (mut entry, mut hashes) = (Vec::new(), Vec::new());
    loop {
        entry.clear();
        entry.extend(readers.iter_mut().filter_map(|(leaf, reader)| Some((*leaf, reader.next()?))));
        if entry.is_empty() {
            break;
        }
        hashes.push(hash_value(&entry, depth));
    }
    if hashes == [0] {
        return 0;
    }
    if is_map {
        hashes.sort_unstable();
    }
    let path_hash = leaves.iter().map(|(leaf, _)| leaf.path_hash).fold(0, u64::wrapping_add);
    let mut hasher = SipHasher13::new_with_keys(path_hash, 1);
    hashes.into_iter().for_each(|hash| hasher.write(&hash.to_le_bytes()));
    hasher.finish()
}

/// Returns the collections between `parent`, which is at `field_indexes`, and its descendant `leaf`.
fn find_collections(
    parent: &Type,
    leaf: &Type,
    field_indexes: &mut Vec<usize>,
) -> Option<Vec<Collection>> {
    let Type::GroupType { basic_info, fields } = parent else {
        return std::ptr::eq(parent, leaf).then(Vec::new);
    };
    let is_map = match basic_info.converted_type() {
        ConvertedType::MAP => true,
        // Older writers put this on the map or on its repeated entry.
        ConvertedType::MAP_KEY_VALUE => !is_repeated(parent),
        _ => false,
    };
    fields.iter().enumerate().find_map(|(index, field)| {
        field_indexes.push(index);
        let mut collections = find_collections(field, leaf, field_indexes);
        if let Some(collections) = collections.as_mut().filter(|_| is_repeated(field)) {
            collections.insert(0, Collection { field_indexes: field_indexes.clone(), is_map });
        }
        field_indexes.pop();
        collections
    })
}

fn is_repeated(field: &Type) -> bool {
    let info = field.get_basic_info();
    info.has_repetition() && info.repetition() == Repetition::REPEATED
}
