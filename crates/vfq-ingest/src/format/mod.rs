//! The file formats. Each splits its input into the fields of the mapped columns, and converts
//! nothing. A file's format is recognized by its first bytes, never by its name.

mod csv;
mod footer_filter;
mod json_lines;
mod json_path;
mod parquet;
mod text;

use std::fs::File;
use std::io::{Cursor, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

use self::csv::CsvSource;
use self::json_lines::JsonLinesSource;
use self::parquet::{ParquetInput, ParquetSource};
pub(crate) use self::text::MAX_ROW_SIZE_BYTES;
use self::text::TextReader;
use crate::IngestOptions;
use crate::column_samples::ColumnSamples;
use crate::columns::MappedColumn;
use crate::error::{IngestError, Position};
use crate::field::{FieldColumn, FieldDecoder};
use crate::mapping::Mapping;
use crate::notice::Notices;
use crate::record_key::{KeyReader, RecordKeys, RowKey};
use crate::row_shape::RowShape;
use crate::totals_labels::LabeledRow;
use crate::trailer_tag::LeadingCode;

/// The length of the prefix in which the format, the delimiter and the header are found.
const SAMPLE_SIZE_BYTES: u64 = 1 << 20;
pub(crate) const PARQUET_MAGIC: [u8; 4] = *b"PAR1";
/// The first bytes, the description and the hint of formats that users may try.
const UNSUPPORTED_FORMATS: [(&[u8], &str, &str); 6] = [
    (b"BZh91AY&SY", "compressed with bzip2", "pipe it through bzcat to standard input"),
    (b"\xfd7zXZ", "compressed with xz", "pipe it through xzcat to standard input"),
    (b"\x1f\x8b", "compressed twice", "pipe it through zcat to standard input"),
    (b"PK\x03\x04", "a spreadsheet or a ZIP archive", "save it as CSV, or extract it"),
    (b"\xd0\xcf\x11\xe0", "a spreadsheet", "save it as CSV"),
    (b"[{", "a JSON array", "convert it to JSON Lines with jq -c '.[]'"),
];

/// An open data file.
pub(crate) trait FieldSource: Send {
    /// Returns the columns of every chunk, each with the decoder of its fields.
    fn list_columns(&self) -> Vec<(MappedColumn, FieldDecoder)>;

    /// Returns the names of all columns so far, mapped or not.
    fn column_names(&self) -> &[String];

    /// Returns the next rows, in order, or no chunk at the end of the file.
    fn read_chunks(&mut self) -> Result<Vec<FieldChunk>, IngestError>;

    /// Makes [`Self::read_chunks`] continue with the declared footer, after the end of the records.
    fn release_footer(&mut self);

    /// Returns the names of the unmapped columns whose values are not read.
    fn list_unread_names(&self) -> Vec<&str> {
        Vec::new()
    }

    /// Whether each row names its own columns, so that the caller must check their presence.
    fn has_row_keys(&self) -> bool {
        false
    }

    /// Returns a `footer_pattern` that matches the released footer of a text file.
    fn get_footer_pattern(&self) -> Option<String> {
        None
    }

    /// Returns the number of lines at the end of the file that match `--footer-pattern`.
    fn count_matched_footer_lines(&self) -> u64 {
        0
    }

    /// Returns the delimiter of a CSV file, which is evidence about its decimal separator.
    fn get_delimiter(&self) -> Option<u8> {
        None
    }
}

/// Consecutive rows of a file.
#[derive(Default)]
pub(crate) struct FieldChunk {
    /// The position of each record.
    pub positions: Vec<Position>,
    pub columns: Vec<FieldColumn>,
    /// The key of each record, up to `key_error`.
    pub keys: RecordKeys,
    /// The first invalid key or version. Its row is a record, since it may turn out to be a footer.
    pub key_error: Option<(Position, IngestError)>,
    pub deletions: Deletions,
    /// The shape of each record, or none if every row is declared to be one.
    pub shapes: Vec<RowShape>,
    /// For each repeated header, the number of `shapes` that precede it.
    pub header_indexes: Vec<usize>,
    pub labeled_rows: Vec<LabeledRow>,
    /// The first field of each record, or none if trailers are not searched for.
    pub leading_codes: Vec<Option<LeadingCode>>,
    pub notices: Notices,
    pub samples: ColumnSamples,
    /// The malformed row that follows the records, if any.
    pub error: Option<IngestError>,
}

/// Rows that are not stored, and whose keys are deleted.
#[derive(Default)]
pub(crate) struct Deletions {
    pub positions: Vec<Position>,
    pub keys: RecordKeys,
}

impl FieldChunk {
    /// Adds the row at `position` to the deletions, if its valid `key` says so. Returns whether it does.
    #[inline]
    pub fn push_deletion(&mut self, position: Position, key: &RowKey) -> bool {
        let is_deletion = key.is_deletion();
        if is_deletion {
            self.deletions.positions.push(position);
            self.deletions.keys.push_key(key);
        }
        is_deletion
    }

    /// Adds the `key` of the record at `position`.
    #[inline]
    pub fn push_key(&mut self, position: Position, key: &RowKey, reader: &KeyReader) {
        self.keys.push_key(key);
        if key.error.is_some() && self.key_error.is_none() {
            self.key_error = reader.report_error(key, position).map(|error| (position, error));
        }
    }
}

/// Opens an uncompressed Parquet `file`.
pub(crate) fn open_parquet_file(
    file: File,
    mapping: &Mapping,
    options: &IngestOptions,
) -> Result<Box<dyn FieldSource>, IngestError> {
    Ok(Box::new(ParquetSource::new(ParquetInput::from_file(file)?, mapping, options)?))
}

/// Opens a sequential `input`. Text is decoded by its byte order mark.
pub(crate) fn open_stream<'a>(
    mut input: impl Read + Send + 'a,
    mapping: &Mapping,
    options: &IngestOptions,
) -> Result<Box<dyn FieldSource + 'a>, IngestError> {
    let mut prefix = Vec::new();
    input.by_ref().take(2).read_to_end(&mut prefix)?;
    let is_utf16 = matches!(prefix[..], [0xff, 0xfe] | [0xfe, 0xff]);
    let input = Cursor::new(prefix).chain(input);
    let mut input =
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut sample = Vec::new();
    input.by_ref().take(SAMPLE_SIZE_BYTES).read_to_end(&mut sample)?;
    let input = Cursor::new(sample.clone()).chain(input);
    let starts_with = |prefix: &[u8]| {
        sample.iter().filter(|byte| !byte.is_ascii_whitespace()).take(prefix.len()).eq(prefix)
    };
    if let Some(&(_, description, hint)) =
        UNSUPPORTED_FORMATS.iter().find(|(magic, ..)| starts_with(magic))
    {
        return Err(IngestError::UnsupportedFormat { description, hint });
    }
    Ok(if sample.starts_with(&PARQUET_MAGIC) {
        Box::new(ParquetSource::new(ParquetInput::from_stream(input)?, mapping, options)?)
    } else if starts_with(b"{") {
        Box::new(JsonLinesSource::new(TextReader::new(input, is_utf16, options)?, mapping, options))
    } else {
        Box::new(CsvSource::new(
            TextReader::new(input, is_utf16, options)?,
            &sample,
            mapping,
            options,
        )?)
    })
}
