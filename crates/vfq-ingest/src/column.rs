//! Builds one column of a batch. Fields are interned, so each distinct one is converted once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::schema::ValueType;
use vfq_core::value::Value;
use vfq_rows::{Column, NULL_INTEGER};
use vfq_store::PatientSpelling;

use crate::columns::MappedColumn;
use crate::date::find_time_of_day;
use crate::error::redaction::REDACTED_TEXT;
use crate::error::{FieldError, Position, ValueError};
use crate::field::{EncodedFields, Field, FieldColumn, FieldDecoder, MAX_FIELD_SIZE_BYTES};
use crate::notice::{Notice, Notices};
use crate::time_zone::has_utc_suffix;
use crate::value::{ParsedValue, ValueParser};

/// The converted fields are forgotten after a batch that leaves more than this number.
const MAX_CACHED_FIELD_COUNT: usize = 1 << 17;
/// A shorter field is packed, with its length, into one integer.
const PACKED_SIZE_BYTES: usize = size_of::<u128>();
/// The least number of fields that one thread converts.
const MIN_PARALLEL_FIELD_COUNT: usize = 1024;
/// Distinguishes the packed date of a timestamp from a field that ends after the same bytes.
const HAS_TIME: u64 = 1 << 63;

type PackedField = (u64, u64);

/// Accumulates the fields of one mapped column.
pub(crate) struct ColumnReader {
    column: MappedColumn,
    decoder: FieldDecoder,
    parser: ValueParser,
    interner: FieldInterner,
    /// The latest dictionary, and the interned index of each entry that a row has used.
    dictionary: Option<(Arc<EncodedFields>, Vec<Option<u32>>)>,
    /// The value of each interned field that has been converted.
    values: Vec<ParsedValue>,
    /// For each row, the index of its interned field.
    indexes: Vec<u32>,
}

/// Numbers distinct fields in order of first appearance.
#[derive(Default)]
struct FieldInterner {
    /// Whether timestamps with the same date count as one field.
    ignores_time: bool,
    /// Whether that excludes timestamps in UTC, which can be invalid.
    separates_utc: bool,
    index_by_packed_field: FxHashMap<PackedField, u32>,
    index_by_long_field: FxHashMap<Box<[u8]>, u32>,
    /// The fields that have not been converted yet, as ranges of `new_bytes`.
    new_fields: Vec<(Range<usize>, Position)>,
    new_bytes: Vec<u8>,
}

impl ColumnReader {
    pub fn new(column: MappedColumn, decoder: FieldDecoder, parser: ValueParser) -> Self {
        let interner = FieldInterner {
            ignores_time: parser.ignores_time(),
            separates_utc: parser.requires_zone(),
            ..Default::default()
        };
        Self {
            column,
            decoder,
            parser,
            interner,
            dictionary: None,
            values: Vec::new(),
            indexes: Vec::new(),
        }
    }

    pub fn parser(&self) -> &ValueParser {
        &self.parser
    }

    /// See [`ValueParser::take_spellings`].
    pub fn take_spellings(&mut self) -> Vec<PatientSpelling> {
        self.parser.take_spellings()
    }

    /// Returns the value of the field with `bytes`, if it is valid, without adding it to the column.
    pub fn parse_field(&self, bytes: &[u8]) -> Option<Value> {
        let field = decode_field(&self.decoder, bytes).ok()?;
        self.parser.parse_field(&field).ok().map(|(value, _)| value)
    }

    /// Appends the fields of the rows at `positions`.
    pub fn push_fields(&mut self, column: &FieldColumn, positions: &[Position]) {
        let mut intern_span = |bytes: &[u8], span: &Range<u32>, position| {
            self.interner.intern_field(&bytes[span.start as usize..], span.len(), position)
        };
        match column {
            FieldColumn::Plain(EncodedFields { bytes, spans }) => {
                let rows = spans.iter().zip(positions);
                self.indexes
                    .extend(rows.map(|(span, position)| intern_span(bytes, span, position)));
            }
            FieldColumn::Dictionary { entries, indexes } => {
                self.dictionary.take_if(|(previous, _)| !Arc::ptr_eq(previous, entries));
                let (_, interned_indexes) = self
                    .dictionary
                    .get_or_insert_with(|| (entries.clone(), vec![None; entries.spans.len()]));
                self.indexes.extend(indexes.iter().zip(positions).map(|(&index, position)| {
                    *interned_indexes[index as usize].get_or_insert_with(|| {
                        intern_span(&entries.bytes, &entries.spans[index as usize], position)
                    })
                }));
            }
        }
    }

    /// Converts the fields pushed since the previous call. Reports the first invalid one.
    pub fn take_column(&mut self) -> Result<(Column, Notices), Box<FieldError>> {
        self.convert_new_fields()?;
        let mut indexes = std::mem::take(&mut self.indexes);
        let notices = self.count_conversions(&indexes);
        let column = if self.parser.value_type().is_text() {
            let (mut dictionary, mut new_indexes) = (Vec::new(), vec![None; self.values.len()]);
            for index in &mut indexes {
                *index = *new_indexes[*index as usize].get_or_insert_with(|| {
                    dictionary.push(self.values[*index as usize].0.clone());
                    dictionary.len() as u32 - 1
                });
            }
            Column::Texts { dictionary: dictionary.into(), indexes }
        } else {
            let get_integer = |(value, _): &ParsedValue| value.as_integer().unwrap_or(NULL_INTEGER);
            let integers: Vec<i64> = self.values.iter().map(get_integer).collect();
            Column::Integers(indexes.iter().map(|&index| integers[index as usize]).collect())
        };
        if self.values.len() > MAX_CACHED_FIELD_COUNT {
            self.values.clear();
            self.dictionary = None;
            self.interner.index_by_packed_field.clear();
            self.interner.index_by_long_field.clear();
        }
        Ok((column, notices))
    }

    fn convert_new_fields(&mut self) -> Result<(), Box<FieldError>> {
        let FieldInterner { new_fields, new_bytes, .. } = &mut self.interner;
        let fields = new_fields.iter().map(|(range, _)| &new_bytes[range.clone()]);
        let fields = Vec::from_iter(fields.map(|bytes| decode_field(&self.decoder, bytes)));
        self.parser.infer_notation(fields.iter().filter_map(|field| match field {
            Ok(Field::Text(text)) => Some(text.trim()),
            _ => None,
        }));
        let results: Vec<_> = (fields.par_iter().with_min_len(MIN_PARALLEL_FIELD_COUNT))
            .map(|field| self.parser.parse_field(field.as_ref().map_err(Clone::clone)?))
            .collect();
        for ((result, field), (range, position)) in
            results.into_iter().zip(fields).zip(&*new_fields)
        {
            let result = result.and_then(|parsed| {
                field.iter().try_for_each(|field| self.parser.check_spelling(field, &parsed))?;
                Ok(parsed)
            });
            self.values.push(result.map_err(|cause| FieldError {
                position: *position,
                column: self.column.name.clone(),
                attribute: self.column.attribute.name.clone(),
                value: match field {
                    _ if *self.parser.value_type() == ValueType::PatientKey => REDACTED_TEXT.into(),
                    Ok(field) => field.to_string(),
                    Err(_) => String::from_utf8_lossy(&new_bytes[range.clone()]).into_owned(),
                },
                cause,
            })?);
        }
        new_fields.clear();
        new_bytes.clear();
        Ok(())
    }

    fn count_conversions(&self, indexes: &[u32]) -> Notices {
        let (mut row_counts, mut notices) = (BTreeMap::new(), Notices::default());
        if self.values.iter().any(|(_, conversion)| conversion.is_some()) {
            for conversion in indexes.iter().filter_map(|&index| self.values[index as usize].1) {
                *row_counts.entry(conversion).or_default() += 1;
            }
        }
        for (conversion, row_count) in row_counts {
            let column = self.column.name.clone();
            notices.add_rows(Notice::Converted { column, conversion }, row_count);
        }
        notices
    }
}

fn decode_field<'a>(decoder: &FieldDecoder, bytes: &'a [u8]) -> Result<Field<'a>, ValueError> {
    match bytes.len() {
        0 => Ok(Field::Text("".into())),
        1..=MAX_FIELD_SIZE_BYTES => decoder(bytes),
        _ => Err(ValueError::TooLong { max_size_bytes: MAX_FIELD_SIZE_BYTES }),
    }
}

impl FieldInterner {
    /// Returns the index of the field that is the first `size` bytes of `bytes`.
    #[inline]
    fn intern_field(&mut self, bytes: &[u8], size: usize, position: &Position) -> u32 {
        let field = &bytes[..size.min(MAX_FIELD_SIZE_BYTES + 1)];
        let date_size = self.ignores_time.then(|| find_time_of_day(field)).flatten();
        let packed_field =
            match date_size.filter(|_| !(self.separates_utc && has_utc_suffix(field))) {
                Some(date_size) => {
                    pack_field(bytes, date_size).map(|(low, high)| (low, high | HAS_TIME))
                }
                None => pack_field(bytes, size),
            };
        let known_index = match &packed_field {
            Some(packed_field) => self.index_by_packed_field.get(packed_field),
            None => self.index_by_long_field.get(field),
        };
        known_index.copied().unwrap_or_else(|| self.add_field(field, packed_field, *position))
    }

    #[cold]
    fn add_field(
        &mut self,
        field: &[u8],
        packed_field: Option<PackedField>,
        position: Position,
    ) -> u32 {
        let index = (self.index_by_packed_field.len() + self.index_by_long_field.len()) as u32;
        match packed_field {
            Some(packed_field) => self.index_by_packed_field.insert(packed_field, index),
            None => self.index_by_long_field.insert(field.into(), index),
        };
        let start = self.new_bytes.len();
        self.new_bytes.extend_from_slice(field);
        self.new_fields.push((start..self.new_bytes.len(), position));
        index
    }
}

/// Packs the first `size` bytes of `bytes`. Loading a fixed size and masking it avoids a branch on
/// `size`, and calls to `memcpy` and `memcmp`.
#[inline(always)]
fn pack_field(bytes: &[u8], size: usize) -> Option<PackedField> {
    if size >= PACKED_SIZE_BYTES {
        return None;
    }
    let padded_bytes = bytes.first_chunk().copied().unwrap_or_else(|| {
        std::array::from_fn(|index| bytes.get(index).copied().unwrap_or_default())
    });
    let word = u128::from_le_bytes(padded_bytes) & ((1 << (8 * size)) - 1);
    Some((word as u64, (word >> 64) as u64 | (size as u64) << 56))
}
