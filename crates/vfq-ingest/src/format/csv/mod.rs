//! CSV: finds the delimiter and the header, and separates records from other rows.

mod first_rows;
mod records;

use std::cmp::Reverse;

use self::first_rows::check_first_rows;
use self::records::{Dialect, Record, RecordReader, find_last_record_end};
use super::text::{ChunkBuilder, RowLayout, TextBlock, TextReader, get_span};
use super::{FieldChunk, FieldSource};
use crate::columns::MappedColumn;
use crate::error::IngestError;
use crate::field::{Field, FieldDecoder};
use crate::footer::is_label;
use crate::mapping::Mapping;
use crate::notice::Notice;
use crate::{IngestOptions, Quotes};

/// The maximum number of non-blank title rows above the header.
const MAX_TITLE_ROW_COUNT: usize = 20;
const DETECTABLE_DELIMITERS: &[u8] = b",;\t|^~";

pub struct CsvSource<'a> {
    reader: TextReader<'a>,
    columns: Vec<MappedColumn>,
    header: Header,
    /// The field count of the first data row, which every later row must have too.
    field_count: Option<usize>,
}

struct Header {
    line: u64,
    dialect: Dialect,
    /// Whether the user has not declared what quotes mean.
    checks_quotes: bool,
    layout: RowLayout,
    /// The number of fields, not counting the empty ones that trailing delimiters produce.
    named_field_count: usize,
}

/// The line and the field count of a block's first data row.
type FirstRow = Option<(u64, usize)>;

impl<'a> CsvSource<'a> {
    /// Finds the header in `sample`, the first bytes of `reader`: the first row that, with any
    /// delimiter, names the most columns of `mapping`.
    pub fn new(
        reader: TextReader<'a>,
        sample: &[u8],
        mapping: &Mapping,
        options: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let delimiters =
            options.delimiter.map_or(DETECTABLE_DELIMITERS.into(), |given| vec![given.0]);
        let has_quoting = options.quotes != Some(Quotes::Literal);
        let candidates = delimiters.into_iter().flat_map(|delimiter| {
            let dialect = Dialect { delimiter, has_quoting };
            read_first_rows(sample, dialect)
                .into_iter()
                .map(move |(line, names)| (line, names, dialect))
        });
        let (line, names, dialect) = candidates
            .min_by_key(|(line, names, _)| {
                (mapping.count_missing_columns(names), *line, Reverse(names.len()))
            })
            .ok_or_else(|| {
                let mut records =
                    RecordReader::new(sample, 1, Dialect { delimiter: b',', has_quoting });
                records.read_record().err().unwrap_or(IngestError::EmptyFile)
            })?;
        let columns = (mapping.select_columns(&names))
            .map_err(|cause| IngestError::InvalidHeader { line, cause })?;
        check_first_rows(&read_first_rows(sample, dialect), line, mapping, options)?;
        let named_field_count =
            names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
        let indexed_columns = columns.iter().map(|(index, column)| (Some(*index), column));
        let layout = RowLayout::new(names, indexed_columns, mapping, options.totals_rows)
            .map_err(|cause| IngestError::InvalidHeader { line, cause })?;
        Ok(Self {
            reader,
            columns: columns.into_iter().map(|(_, column)| column).collect(),
            header: Header {
                line,
                dialect,
                checks_quotes: options.quotes.is_none(),
                layout,
                named_field_count,
            },
            field_count: None,
        })
    }
}

impl FieldSource for CsvSource<'_> {
    fn list_columns(&self) -> Vec<(MappedColumn, FieldDecoder)> {
        let create_decoder = || -> FieldDecoder { Box::new(|bytes| Field::decode_text(bytes)) };
        self.columns.iter().map(|column| (column.clone(), create_decoder())).collect()
    }

    fn column_names(&self) -> &[String] {
        &self.header.layout.names
    }

    fn read_chunks(&mut self) -> Result<Vec<FieldChunk>, IngestError> {
        let (header, column_count) = (&self.header, self.columns.len());
        let parse_block = |TextBlock { first_line, bytes }| {
            let (mut chunk, mut first_row) = (ChunkBuilder::new(column_count), None);
            let mut records = RecordReader::new(&bytes, first_line, header.dialect);
            let error = header.push_records(&mut records, &mut chunk, &mut first_row).err();
            chunk.skip_rows(Notice::BlankRow, records.empty_line_count);
            (chunk.finish(records.buffer, error), first_row)
        };
        let find_end = |bytes: &[u8]| find_last_record_end(bytes, header.dialect);
        let chunks = self.reader.parse_blocks(find_end, parse_block)?;
        let compare_field_count = |(chunk, first_row): (FieldChunk, FirstRow)| {
            let Some((line, actual)) = first_row else { return chunk };
            match *self.field_count.get_or_insert(actual) {
                expected if expected == actual => chunk,
                expected => {
                    let error = IngestError::FieldCount { line, expected, actual };
                    ChunkBuilder::new(column_count).finish(Vec::new(), Some(error))
                }
            }
        };
        Ok(chunks.into_iter().map(compare_field_count).collect())
    }

    fn release_footer(&mut self) {
        self.reader.release_footer();
    }

    fn get_footer_pattern(&self) -> Option<String> {
        self.reader.get_footer_pattern()
    }

    fn count_matched_footer_lines(&self) -> u64 {
        self.reader.count_matched_footer_lines()
    }

    fn get_delimiter(&self) -> Option<u8> {
        Some(self.header.dialect.delimiter)
    }
}

impl Header {
    fn push_records(
        &self,
        records: &mut RecordReader<'_>,
        chunk: &mut ChunkBuilder,
        first_row: &mut FirstRow,
    ) -> Result<(), IngestError> {
        while let Some(record) = records.read_record()? {
            let Record { line, buffer, spans, .. } = record;
            if self.checks_quotes && line >= self.line {
                self.check_enclosed_lines(record)?;
            }
            if record.is_blank() {
                chunk.skip_rows(Notice::BlankRow, 1);
            } else if line <= self.line {
                chunk.skip_rows(Notice::TitleRow, u64::from(line < self.line));
            } else if self.is_repeated_by(record) {
                chunk.skip_header();
            } else {
                self.check_field_count(record, first_row.get_or_insert((line, spans.len())).1)?;
                let get_text = |span: &_| get_span(buffer, span);
                chunk.push_row(line, &self.layout, spans, get_text, |span| get_text(span).into());
            }
        }
        Ok(())
    }

    /// Whether `record` is the header of a concatenated file, which can have a byte order mark.
    fn is_repeated_by(&self, record: Record<'_>) -> bool {
        let is_name = |(field, name): (&[u8], &String)| {
            let field = match field.strip_prefix("\u{feff}".as_bytes()) {
                Some([b'"', text @ .., b'"'] | text) => text,
                None => field,
            };
            // In a file of one column, `Ward` can be a value of `ward`.
            field == name.as_bytes()
                || self.named_field_count > 1 && field.eq_ignore_ascii_case(name.as_bytes())
        };
        record.spans.len() == self.layout.names.len()
            && record.fields().zip(&self.layout.names).all(is_name)
    }

    /// Rejects a record of which two lines could be rows: they have enough delimiters, and no text
    /// where the record has a mapped number, date or code.
    fn check_enclosed_lines(&self, record: Record<'_>) -> Result<(), IngestError> {
        let Record { line, last_line, .. } = record;
        if line == last_line {
            return Ok(());
        }
        let own_fields = Vec::from_iter(record.fields());
        let has_digit = |index: usize| {
            own_fields.get(index).is_some_and(|field| field.iter().any(u8::is_ascii_digit))
        };
        let could_be_row = |line: &[u8]| {
            let fields = Vec::from_iter(line.split(|&byte| byte == self.dialect.delimiter));
            fields.len() >= self.named_field_count
                && !(self.layout.list_mapped_indexes()).any(|index| {
                    // The text after a stray quote can have delimiters, which shift later fields.
                    let shift =
                        fields.len().saturating_sub(own_fields.len().max(self.named_field_count));
                    let ends = [fields[index], fields[index + shift]];
                    has_digit(index) && ends.iter().all(|field| is_label(field.trim_ascii()))
                })
        };
        let lines = record.text.split(|byte| b"\r\n".contains(byte));
        match lines.filter(|text| could_be_row(text)).count() {
            0 | 1 => Ok(()),
            _ => Err(IngestError::StrayQuote { line, last_line }),
        }
    }

    /// Rejects a row whose fields may have shifted. Surplus fields must be empty, and present in
    /// every row: otherwise a trailing delimiter could not be told from one inside a value.
    fn check_field_count(&self, record: Record<'_>, expected: usize) -> Result<(), IngestError> {
        let (line, actual) = (record.line, record.spans.len());
        let mut surplus_spans = record.spans.iter().skip(self.layout.names.len());
        if surplus_spans.any(|span| !span.is_empty()) || actual < self.named_field_count {
            return Err(IngestError::FieldCount { line, expected: self.named_field_count, actual });
        }
        if actual != expected {
            return Err(IngestError::FieldCount { line, expected, actual });
        }
        self.check_unnamed_field(record)
    }

    /// Rejects a value directly after the named columns, since a spreadsheet pads the header to the
    /// width of a shifted row. Text without a digit after a mapped field with one is a remark.
    fn check_unnamed_field(&self, record: Record<'_>) -> Result<(), IngestError> {
        let index = self.named_field_count;
        let Some(span) = record.spans.get(index) else { return Ok(()) };
        let field = get_span(record.buffer, span);
        let has_digit = |field: &[u8]| field.iter().any(u8::is_ascii_digit);
        let follows_mapped_digits = || {
            (self.layout.list_mapped_indexes().filter(|mapped| mapped + 1 == index))
                .any(|mapped| has_digit(get_span(record.buffer, &record.spans[mapped])))
        };
        if !has_digit(field) && (!is_label(field) || follows_mapped_digits()) {
            return Ok(());
        }
        Err(IngestError::UnnamedValue { line: record.line, column_number: index + 1 })
    }
}

/// Returns the line and the fields of each row that can be the header.
fn read_first_rows(sample: &[u8], dialect: Dialect) -> Vec<(u64, Vec<String>)> {
    let mut reader = RecordReader::new(sample, 1, dialect);
    let mut rows = Vec::new();
    while rows.len() <= MAX_TITLE_ROW_COUNT {
        match reader.read_record() {
            Ok(Some(record)) if record.is_blank() => {}
            Ok(Some(record)) => {
                let decode_name = |field| String::from_utf8_lossy(field).trim().to_owned();
                rows.push((record.line, record.fields().map(decode_name).collect()));
            }
            // The sample can end inside a quoted field. The full pass reports real errors.
            Ok(None) | Err(_) => break,
        }
    }
    rows
}
