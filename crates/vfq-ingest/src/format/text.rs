//! What the text formats share: cutting a stream into blocks of whole rows, which threads parse
//! independently, and collecting the rows of one block.

use std::borrow::Cow;
use std::io::Read;
use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use vfq_core::schema::PATIENT_KEY_NAME;

use super::FieldChunk;
use super::footer_filter::FooterFilter;
use crate::column_samples::ColumnSamples;
use crate::columns::MappedColumn;
use crate::error::{ColumnError, IngestError, Position};
use crate::field::{EncodedFields, FieldColumn};
use crate::field_class::{FieldClass, LabelFilter};
use crate::mapping::Mapping;
use crate::notice::Notice;
use crate::options::{IngestOptions, TotalsRows};
use crate::record_key::KeyReader;
use crate::row_shape::RowShape;
use crate::totals::find_label;
use crate::totals_labels::{FieldRole, LabeledRow};
use crate::trailer_tag::LeadingCode;

const BLOCK_SIZE_BYTES: usize = 64 << 10;
/// The number of blocks that are parsed in parallel.
const BLOCKS_PER_STEP: usize = 24;
pub const MAX_ROW_SIZE_BYTES: usize = 1 << 20;
/// The smallest disk sector. A crash can leave one zeroed, which joins the rows around it.
const SECTOR_SIZE_BYTES: usize = 512;

/// Whole rows.
pub struct TextBlock {
    pub first_line: u64,
    pub bytes: Vec<u8>,
}

/// Reads [`TextBlock`] values in bounded memory.
pub struct TextReader<'a> {
    input: FooterFilter<Box<dyn Read + Send + 'a>>,
    /// The start of a row that the previous block did not complete.
    remainder: Vec<u8>,
    /// Read while the previous blocks were parsed.
    next_blocks: Option<Result<Vec<TextBlock>, IngestError>>,
    next_line: u64,
    is_at_end: bool,
    is_footer_released: bool,
    /// Whether `input` was decoded from UTF-16, which halves a run of zero bytes.
    is_utf16: bool,
}

/// The fields of a row, and the columns that they supply.
pub struct RowLayout {
    pub names: Vec<String>,
    /// One entry for each name.
    roles: Vec<FieldRole>,
    /// Whether rows are not searched for totals labels.
    keeps_totals_rows: bool,
    /// Whether the first field is unmapped or the patient key, and so may hold the tag of a trailer.
    may_start_with_tag: bool,
    /// The bit in a [`RowShape`] for each entry of `roles`.
    column_bits: Vec<u64>,
    /// For each mapped column, its index in `names`.
    field_indexes: Vec<Option<usize>>,
    /// The same for each column of `keys`.
    key_indexes: Vec<Option<usize>>,
    keys: KeyReader,
    /// The indexes in `names` of the named columns that supply no attribute.
    unmapped_indexes: Vec<usize>,
    /// Whether those columns are searched for attributes.
    samples_columns: bool,
}

/// Collects the rows of one block.
pub struct ChunkBuilder {
    chunk: FieldChunk,
    /// The spans of each mapped column.
    columns: Vec<Vec<Range<u32>>>,
}

impl<'a> TextReader<'a> {
    pub fn new(
        input: impl Read + Send + 'a,
        is_utf16: bool,
        options: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let input: Box<dyn Read + Send + 'a> = Box::new(input);
        Ok(Self {
            input: FooterFilter::new(input, options)?,
            remainder: Vec::new(),
            next_blocks: None,
            next_line: 1,
            is_at_end: false,
            is_footer_released: false,
            is_utf16,
        })
    }

    /// Makes the reader, which must be at its end, continue with the declared footer.
    pub fn release_footer(&mut self) {
        self.input.release_footer();
        (self.is_at_end, self.is_footer_released, self.next_blocks) = (false, true, None);
    }

    pub fn get_footer_pattern(&self) -> Option<String> {
        self.input.released_pattern.clone()
    }

    pub fn count_matched_footer_lines(&self) -> u64 {
        self.input.matched_line_count
    }

    pub fn is_footer_released(&self) -> bool {
        self.is_footer_released
    }

    /// Applies `parse_block` to the next blocks in parallel. There are none at the end.
    /// `find_last_row_end` receives bytes that start with a row, and returns the length of the complete
    /// rows among them, if there are any.
    pub fn parse_blocks<T: Send>(
        &mut self,
        find_last_row_end: impl Fn(&[u8]) -> Option<usize> + Sync,
        parse_block: impl Fn(TextBlock) -> T + Sync,
    ) -> Result<Vec<T>, IngestError> {
        let blocks =
            self.next_blocks.take().unwrap_or_else(|| self.read_blocks(&find_last_row_end))?;
        let (next_blocks, results) = rayon::join(
            || self.read_blocks(&find_last_row_end),
            || blocks.into_par_iter().with_max_len(1).map(&parse_block).collect(),
        );
        self.next_blocks = Some(next_blocks);
        Ok(results)
    }

    fn read_blocks(
        &mut self,
        find_last_row_end: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<Vec<TextBlock>, IngestError> {
        let mut blocks = Vec::new();
        while blocks.len() < BLOCKS_PER_STEP && !self.is_at_end {
            blocks.push(self.read_block(&find_last_row_end)?);
        }
        Ok(blocks)
    }

    fn read_block(
        &mut self,
        find_last_row_end: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<TextBlock, IngestError> {
        let (mut bytes, first_line) = (std::mem::take(&mut self.remainder), self.next_line);
        loop {
            bytes.reserve(BLOCK_SIZE_BYTES);
            let mut input = self.input.by_ref().take(BLOCK_SIZE_BYTES as u64);
            self.is_at_end = input.read_to_end(&mut bytes)? < BLOCK_SIZE_BYTES;
            let end = if self.is_at_end { Some(bytes.len()) } else { find_last_row_end(&bytes) };
            if let Some(end) = end {
                self.remainder = bytes.split_off(end);
                break;
            }
            if bytes.len() > MAX_ROW_SIZE_BYTES {
                let max_size_bytes = MAX_ROW_SIZE_BYTES;
                return Err(IngestError::RowTooLarge { line: first_line, max_size_bytes });
            }
        }
        self.next_line += count_line_breaks(&bytes, bytes.len());
        self.check_zero_bytes(&bytes, first_line)?;
        if self.is_at_end {
            self.check_zero_bytes(&self.input.held_bytes, self.next_line)?;
        }
        Ok(TextBlock { first_line, bytes })
    }

    /// Rejects a zeroed sector in `bytes`, which end with a line break or with the file.
    fn check_zero_bytes(&self, bytes: &[u8], first_line: u64) -> Result<(), IngestError> {
        let find_line = |offset| first_line + count_line_breaks(bytes, offset);
        let sector = &[0; SECTOR_SIZE_BYTES][..SECTOR_SIZE_BYTES >> u8::from(self.is_utf16)];
        match memchr::memmem::find(bytes, sector).map(find_line) {
            Some(line) => {
                Err(IngestError::ZeroedSector { line, min_size_bytes: SECTOR_SIZE_BYTES })
            }
            // The last sector of a file can be shorter. One byte is too few to have been a row.
            None if bytes.ends_with(&[0, 0]) => {
                Err(IngestError::ZeroedEnd { line: find_line(bytes.len()) })
            }
            None => Ok(()),
        }
    }
}

impl RowLayout {
    /// Describes rows with `names`. Each of `columns` comes with its index in `names`, if any.
    pub fn new<'a>(
        names: Vec<String>,
        columns: impl IntoIterator<Item = (Option<usize>, &'a MappedColumn)>,
        mapping: &Mapping,
        totals_rows: Option<TotalsRows>,
    ) -> Result<Self, ColumnError> {
        let (mut roles, mut field_indexes) = (vec![FieldRole::Unmapped; names.len()], Vec::new());
        let mut may_start_with_tag = true;
        for (field_index, column) in columns {
            may_start_with_tag &=
                field_index != Some(0) || column.attribute.name == PATIENT_KEY_NAME;
            field_indexes.push(field_index);
            if let Some(index) = field_index {
                roles[index] = FieldRole::of_column(column);
            }
        }
        let mut unmapped_indexes = 0..;
        let column_bits = roles.iter().enumerate().map(|(field_index, &role)| {
            let index = field_indexes.iter().position(|&index| index == Some(field_index));
            let index = index.or_else(|| unmapped_indexes.next()).unwrap_or_default();
            RowShape::get_column_bit(role, index)
        });
        Ok(Self {
            column_bits: column_bits.collect(),
            key_indexes: mapping.find_key_indexes(&names)?,
            keys: mapping.keys.clone(),
            unmapped_indexes: mapping.list_unmapped_indexes(&names),
            samples_columns: mapping.is_detected(),
            may_start_with_tag,
            names,
            roles,
            keeps_totals_rows: totals_rows == Some(TotalsRows::Keep),
            field_indexes,
        })
    }

    /// Returns the name and the index of each column of the key that the row has.
    pub fn list_key_columns(&self) -> impl Iterator<Item = (&String, usize)> {
        let columns =
            self.keys.names.iter().zip(&self.key_indexes).take(self.keys.key_column_count);
        columns.filter_map(|(name, &index)| Some((name, index?)))
    }

    /// Adapts the shapes to objects, whose unmapped keys after the first have no fixed position. An
    /// object without any mapped key gets the shape of an empty row.
    pub fn for_objects(mut self) -> Self {
        let kept_count = usize::from(self.list_mapped_indexes().next().is_some());
        for (bit, &role) in self.column_bits.iter_mut().zip(&self.roles).skip(kept_count) {
            *bit *= u64::from(role != FieldRole::Unmapped);
        }
        self
    }

    /// Returns the indexes in `names` of the mapped columns.
    pub fn list_mapped_indexes(&self) -> impl Iterator<Item = usize> {
        self.field_indexes.iter().copied().flatten()
    }
}

impl ChunkBuilder {
    pub fn new(column_count: usize) -> Self {
        Self { chunk: FieldChunk::default(), columns: vec![Vec::new(); column_count] }
    }

    /// Counts rows that are not records.
    pub fn skip_rows(&mut self, notice: Notice, row_count: u64) {
        self.chunk.notices.add_rows(notice, row_count);
    }

    /// Counts a repeated header, and marks the record before it as a possible title.
    pub fn skip_header(&mut self) {
        self.skip_rows(Notice::RepeatedHeader, 1);
        self.chunk.header_indexes.push(self.chunk.shapes.len());
    }

    /// Adds the row on `line` as a record, unless it is blank, deleted or has a totals label. `spans`
    /// locates its fields in the buffer of [`Self::finish`], and `get_text` returns the text of a span.
    /// `decode_text` returns it without escapes.
    #[inline]
    pub fn push_row<'a>(
        &mut self,
        line: u64,
        layout: &'a RowLayout,
        spans: &[Range<u32>],
        get_text: impl Fn(&Range<u32>) -> &'a [u8],
        decode_text: impl Fn(&Range<u32>) -> Cow<'a, [u8]>,
    ) {
        if !layout.unmapped_indexes.is_empty() && spans.iter().all(|span| get_text(span).is_empty())
        {
            return self.skip_rows(Notice::BlankRow, 1);
        }
        let position = Position::Line(line);
        let key =
            layout.keys.read_row(|index| Some(decode_text(&spans[layout.key_indexes[index]?])));
        if self.chunk.push_deletion(position, &key) {
            return;
        }
        let roles = &layout.roles[..layout.roles.len().min(spans.len())];
        let (mut shape, mut filter) = (RowShape::default(), LabelFilter::default());
        for ((&role, &bit), span) in roles.iter().zip(&layout.column_bits).zip(spans) {
            let class = FieldClass::new(get_text(span), role);
            shape.add_field(bit, class);
            filter.add_field(class);
        }
        if !layout.keeps_totals_rows
            && filter.may_have_label()
            && let Some((index, kind)) = find_label(roles, |index| get_text(&spans[index]))
        {
            let label = String::from_utf8_lossy(get_text(&spans[index])).into_owned();
            let column = layout.names[index].clone();
            let measures = roles.iter().zip(spans).filter(|&(&role, _)| role == FieldRole::Measure);
            let measures =
                measures.map(|(_, span)| String::from_utf8_lossy(get_text(span)).into()).collect();
            self.chunk.labeled_rows.push(LabeledRow { position, column, label, kind, measures });
            if !kind.is_record() {
                return self.skip_rows(Notice::TotalsRow, 1);
            }
        }
        if layout.may_start_with_tag && !layout.keys.has_legacy_rules {
            let code = spans.first().and_then(|span| LeadingCode::parse_field(get_text(span)));
            self.chunk.leading_codes.push(code);
        }
        self.chunk.positions.push(position);
        self.chunk.push_key(position, &key, &layout.keys);
        if layout.samples_columns && ColumnSamples::includes_row(position) {
            for &index in &layout.unmapped_indexes {
                self.chunk.samples.add_field(
                    &layout.names[index],
                    position,
                    get_text(&spans[index]),
                );
            }
        }
        self.chunk.shapes.push(shape);
        for (column, field_index) in self.columns.iter_mut().zip(&layout.field_indexes) {
            column.push(field_index.map_or(0..0, |index| spans[index].clone()));
        }
    }

    /// Completes the chunk. `error` describes the row that ended it early, if any.
    pub fn finish(self, buffer: Vec<u8>, error: Option<IngestError>) -> FieldChunk {
        let bytes = Bytes::from(buffer);
        let build_column =
            |spans| FieldColumn::Plain(EncodedFields { bytes: bytes.clone(), spans });
        FieldChunk {
            columns: self.columns.into_iter().map(build_column).collect(),
            error,
            ..self.chunk
        }
    }
}

/// Counts the line breaks that end in the first `size` of `bytes`: `\n`, and any `\r` that does not
/// belong to a `\r\n` or `\r\r\n`.
#[inline]
pub fn count_line_breaks(bytes: &[u8], size: usize) -> u64 {
    if memchr::memchr(b'\r', &bytes[..size]).is_none() {
        return memchr::memchr_iter(b'\n', &bytes[..size]).count() as u64;
    }
    let indexes = memchr::memchr2_iter(b'\n', b'\r', &bytes[..size]);
    let is_end =
        |&index: &usize| !matches!(bytes[index..], [b'\r', b'\n', ..] | [b'\r', b'\r', b'\n', ..]);
    indexes.filter(is_end).count() as u64
}

/// Returns the bytes of `span`.
#[inline]
pub fn get_span<'a>(bytes: &'a [u8], span: &Range<u32>) -> &'a [u8] {
    &bytes[span.start as usize..span.end as usize]
}
