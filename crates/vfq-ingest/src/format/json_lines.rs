//! JSON Lines: one object on each line. Objects may differ in their keys; a missing key is NULL.
//!
//! A field is the unparsed text of a JSON value, so a number never passes through a float.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::json_path::{PathStep, list_steps};
use super::text::{ChunkBuilder, RowLayout, TextBlock, TextReader, get_span};
use super::{FieldChunk, FieldSource};
use crate::columns::{MappedColumn, find_matches, is_similar_name};
use crate::error::{ColumnError, IngestError, KeyError, Position, ValueError};
use crate::field::{Field, FieldDecoder};
use crate::mapping::Mapping;
use crate::notice::Notice;
use crate::options::{IngestOptions, TotalsRows};

/// The number of key sequences whose assignment to columns a block's parser remembers.
const MAX_CACHED_LAYOUT_COUNT: usize = 64;
/// Beyond this number of distinct keys, messages omit further unmapped ones.
const MAX_LISTED_KEY_COUNT: usize = 256;

pub struct JsonLinesSource<'a> {
    reader: TextReader<'a>,
    parser: ObjectParser,
    keys: Vec<String>,
    /// See [`KeyUses::similar`].
    similar_keys: BTreeSet<(String, String, bool)>,
}

/// The keys of the objects of a block.
#[derive(Default)]
struct KeyUses {
    names: BTreeSet<String>,
    /// A column's name, a key that is only similar to it, and whether the key supplied the column.
    similar: BTreeSet<(String, String, bool)>,
}

struct ObjectParser {
    mapping: Mapping,
    /// The steps of the paths to the mapped fields and to those of the key.
    steps: BTreeSet<PathStep>,
    totals_rows: Option<TotalsRows>,
}

#[derive(Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

/// Appends the members of an object to a list, keeping duplicate keys.
struct MemberCollector<'a, 'b>(&'b mut Vec<(Key<'a>, &'a RawValue)>);

impl<'a> JsonLinesSource<'a> {
    pub fn new(reader: TextReader<'a>, mapping: &Mapping, options: &IngestOptions) -> Self {
        let names = mapping.columns.iter().map(|column| &column.name).chain(&mapping.keys.names);
        let parser = ObjectParser {
            mapping: mapping.clone(),
            steps: names.flat_map(|name| list_steps(name)).collect(),
            totals_rows: options.totals_rows,
        };
        Self { reader, parser, keys: Vec::new(), similar_keys: BTreeSet::new() }
    }
}

impl FieldSource for JsonLinesSource<'_> {
    fn list_columns(&self) -> Vec<(MappedColumn, FieldDecoder)> {
        let columns = self.parser.mapping.columns.iter();
        columns.map(|column| (column.clone(), Box::new(decode_field) as FieldDecoder)).collect()
    }

    fn column_names(&self) -> &[String] {
        &self.keys
    }

    fn read_chunks(&mut self) -> Result<Vec<FieldChunk>, IngestError> {
        let Self { reader, parser, keys, similar_keys } = self;
        let columns = &parser.mapping.columns;
        let parse_block = |block: TextBlock| {
            let (mut chunk, mut keys) = (ChunkBuilder::new(columns.len()), KeyUses::default());
            let error = parser.push_objects(&block, &mut chunk, &mut keys).err();
            (chunk.finish(block.bytes, error), keys)
        };
        let find_end = |bytes: &[u8]| Some(memchr::memrchr(b'\n', bytes)? + 1);
        let (chunks, new_keys): (_, Vec<_>) =
            reader.parse_blocks(find_end, parse_block)?.into_iter().unzip();
        if reader.is_footer_released() {
            return Ok(chunks);
        }
        similar_keys.extend(new_keys.iter().flat_map(|keys| keys.similar.iter().cloned()));
        // A key that occurs beside a column is not another spelling of it.
        let mut pairs = similar_keys.iter().zip(similar_keys.iter().skip(1));
        if let Some(((column, ..), _)) =
            pairs.find(|(left, right)| (&left.0, &left.1) == (&right.0, &right.1))
        {
            return Err(ColumnError::Duplicate { column: column.clone() }.into());
        }
        for key in new_keys.into_iter().flat_map(|keys| keys.names) {
            let is_mapped = || {
                columns.iter().any(|column| column.name == key)
                    || parser.mapping.is_key_column(&key)
            };
            if !keys.contains(&key) && (keys.len() < MAX_LISTED_KEY_COUNT || is_mapped()) {
                keys.push(key);
            }
        }
        Ok(chunks)
    }

    fn has_row_keys(&self) -> bool {
        true
    }

    fn get_footer_pattern(&self) -> Option<String> {
        self.reader.get_footer_pattern()
    }

    fn count_matched_footer_lines(&self) -> u64 {
        self.reader.count_matched_footer_lines()
    }

    fn release_footer(&mut self) {
        self.reader.release_footer();
    }
}

impl ObjectParser {
    /// Adds the objects of `block` to `chunk`, and their keys to `keys`.
    fn push_objects(
        &self,
        block: &TextBlock,
        chunk: &mut ChunkBuilder,
        keys: &mut KeyUses,
    ) -> Result<(), IngestError> {
        let (mut layouts, mut members, mut spans) =
            (Vec::<RowLayout>::new(), Vec::new(), Vec::new());
        let text = decode_block(block)?;
        for (line, object) in (block.first_line..).zip(text.lines()) {
            members.clear();
            if !object.trim_ascii().is_empty() {
                let mismatch = self.parse_members(object, &mut members);
                if let Some(step) = mismatch.map_err(|error| report_error(line, &error))? {
                    let (path, parent) = (step.child_path.clone(), step.parent_path.clone());
                    return Err(IngestError::PathMismatch { line, path, parent });
                }
            }
            if members.is_empty() {
                chunk.skip_rows(Notice::BlankRow, 1);
                continue;
            }
            let names = members.iter().map(|(Key(name), _)| name.as_ref());
            let layout = match layouts.iter().find(|layout| names.clone().eq(&layout.names)) {
                Some(layout) => layout,
                None => {
                    let layout = (self.create_layout(names.map(str::to_owned).collect(), keys))
                        .map_err(|cause| IngestError::InvalidHeader { line, cause })?;
                    layouts.truncate(MAX_CACHED_LAYOUT_COUNT - 1);
                    &*layouts.push_mut(layout)
                }
            };
            spans.clear();
            spans.extend(members.iter().map(|(_, value)| locate_value(text, value.get())));
            let get_text = |span: &_| remove_quotes(get_span(&block.bytes, span));
            let is_scalar = |index: usize| !members[index].1.get().starts_with(['{', '[']);
            if let Some((name, _)) = layout.list_key_columns().find(|&(_, index)| !is_scalar(index))
            {
                let (position, column) = (Position::Line(line), name.clone());
                return Err(IngestError::InvalidKey {
                    position,
                    column,
                    cause: KeyError::NotScalar,
                });
            }
            let decode_text = |span: &_| decode_text(get_span(&block.bytes, span));
            chunk.push_row(line, layout, &spans, get_text, decode_text);
        }
        Ok(())
    }

    /// Lists the members of `object`, replacing each object that holds mapped fields by its members.
    /// An array is followed by its selected elements. Returns any step that does not fit its value.
    fn parse_members<'a>(
        &self,
        object: &'a str,
        members: &mut Vec<(Key<'a>, &'a RawValue)>,
    ) -> serde_json::Result<Option<&PathStep>> {
        let mut deserializer = serde_json::Deserializer::from_str(object);
        deserializer.deserialize_map(MemberCollector(members))?;
        deserializer.end()?;
        let mut index = 0;
        while let Some((Key(name), value)) = members.get(index) {
            let (path, value) = (name.clone(), *value);
            let mut steps =
                self.steps.iter().filter(|step| is_similar_name(&step.parent_path, &path));
            // A key can also spell a whole path, as in flattened exports.
            let is_key = |step: &PathStep| {
                members.iter().any(|(Key(name), _)| name.starts_with(&step.child_path))
            };
            if let Some(step) = steps.clone().find(|step| !step.fits_parent(value) && !is_key(step))
            {
                return Ok(Some(step));
            }
            if value.get().starts_with('{') && steps.next().is_some() {
                // `--delete-if` can test the object itself.
                match self.mapping.is_key_column(&path) {
                    true => index += 1,
                    false => _ = members.swap_remove(index),
                }
                let first_child_index = members.len();
                value.deserialize_map(MemberCollector(members))?;
                for (Key(name), _) in &mut members[first_child_index..] {
                    *name = format!("{path}.{name}").into();
                }
                continue;
            }
            for step in steps.take_while(|_| value.get().starts_with('[')) {
                let elements = Vec::<&RawValue>::deserialize(value)?.into_iter().enumerate();
                let selected =
                    elements.filter(|&(index, element)| step.selects_element(index, element));
                members.extend(
                    selected.map(|(_, element)| (Key(step.child_path.clone().into()), element)),
                );
            }
            index += 1;
        }
        Ok(None)
    }

    /// Assigns `names` to columns and adds them to `keys`, the mapped ones in the spelling of the mapping.
    fn create_layout(
        &self,
        names: Vec<String>,
        keys: &mut KeyUses,
    ) -> Result<RowLayout, ColumnError> {
        let columns =
            self.mapping.columns.iter().map(|column| Ok((column.find_index(&names)?, column)));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        for column in
            self.mapping.columns.iter().map(|column| &column.name).chain(&self.mapping.keys.names)
        {
            for (index, name) in names.iter().enumerate() {
                if name != column && is_similar_name(name, column) {
                    let is_used = find_matches(&names, column).contains(&index);
                    keys.similar.insert((column.clone(), name.clone(), is_used));
                }
            }
        }
        for (index, column) in &columns {
            // FHIR writes `_field` instead of a `field` whose value is absent.
            let start = column.name.rfind('.').map_or(0, |index| index + 1);
            let marker = format!("{}_{}", &column.name[..start], &column.name[start..]);
            if index.is_some()
                || names.contains(&marker) && names.iter().any(|name| name == "resourceType")
            {
                keys.names.insert(column.name.clone());
            }
        }
        keys.names.extend(self.mapping.list_unmapped_names(&names).into_iter().map(str::to_owned));
        Ok(RowLayout::new(names, columns, &self.mapping, self.totals_rows)?.for_objects())
    }
}

impl<'a> Visitor<'a> for MemberCollector<'a, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(())
    }
}

fn decode_block(block: &TextBlock) -> Result<&str, IngestError> {
    str::from_utf8(&block.bytes).map_err(|error| {
        let mut lines = block.bytes[..error.valid_up_to()].split(|&byte| byte == b'\n');
        let offset = lines.next_back().unwrap_or_default().len() + 1;
        let line = block.first_line + lines.count() as u64;
        IngestError::InvalidJson { line, offset, reason: ValueError::InvalidUtf8.to_string() }
    })
}

/// Returns the range of `value`, which is a part of `text`, or an empty range for `null`.
fn locate_value(text: &str, value: &str) -> Range<u32> {
    let start = value.as_ptr().addr() - text.as_ptr().addr();
    let size = if value == "null" { 0 } else { value.len() };
    start as u32..(start + size) as u32
}

fn remove_quotes(value: &[u8]) -> &[u8] {
    let ([b'"', text @ .., b'"'] | text) = value;
    text
}

/// Returns the text of `value`, whatever its escapes.
fn decode_text(value: &[u8]) -> Cow<'_, [u8]> {
    match value {
        [b'"', ..]
            if value.contains(&b'\\')
                && let Ok(text) = serde_json::from_slice::<String>(value) =>
        {
            text.into_bytes().into()
        }
        _ => remove_quotes(value).into(),
    }
}

fn decode_field(value: &[u8]) -> Result<Field<'_>, ValueError> {
    match value {
        [b'"' | b'[' | b'{', ..] => {
            serde_json::from_slice(value).map(Field::Text).map_err(|_| ValueError::NotScalar)
        }
        b"true" | b"false" => Field::decode_text(value),
        _ => Ok(Field::Number(String::from_utf8_lossy(value))),
    }
}

fn report_error(line: u64, error: &serde_json::Error) -> IngestError {
    let message = error.to_string();
    let reason = message.rsplit_once(" at line ").map_or(&*message, |(reason, _)| reason);
    IngestError::InvalidJson { line, offset: error.column(), reason: reason.to_owned() }
}
