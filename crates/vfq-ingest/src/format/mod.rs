//! The file formats. Each splits its input into the fields of the mapped columns, and converts
//! nothing. A file's format is recognized by its first bytes, never by its name.

mod csv;
mod json_lines;
mod json_path;
mod parquet;
mod text;

use std::fs::File;
use std::io::{Cursor, Read, Seek};
use std::os::unix::fs::FileExt;

use encoding_rs_io::DecodeReaderBytesBuilder;

use self::csv::CsvSource;
use self::json_lines::JsonLinesSource;
pub use self::parquet::set_decoder_panic_handler;
use self::parquet::{ParquetInput, ParquetSource};
use self::text::TextReader;
use crate::IngestOptions;
use crate::column_samples::ColumnSamples;
use crate::error::{IngestError, Position};
use crate::field::{FieldColumn, FieldDecoder};
use crate::fingerprint::FieldSums;
use crate::footer::RowShape;
use crate::mapping::{MappedColumn, Mapping};
use crate::notice::Notices;
use crate::totals::LabeledRow;

/// The length of the prefix in which the format, the delimiter and the header are found.
const SAMPLE_SIZE_BYTES: u64 = 1 << 20;
const PARQUET_MAGIC: [u8; 4] = *b"PAR1";
/// The first bytes, the description and the hint of formats that users may try.
const UNSUPPORTED_FORMATS: [(&[u8], &str, &str); 5] = [
    (b"\x1f\x8b", "compressed with gzip", "pipe it through zcat to standard input"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd", "pipe it through zstdcat to standard input"),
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

    /// Whether the last row lacks a line break, and could be valid although it is incomplete.
    fn has_unterminated_line(&self) -> bool {
        false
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
    /// The hashes of each record's fields.
    pub sums: Vec<FieldSums>,
    /// The shape of each record, or none if every row is declared to be one.
    pub shapes: Vec<RowShape>,
    /// For each repeated header, the number of `shapes` that precede it.
    pub header_indexes: Vec<usize>,
    pub labeled_rows: Vec<LabeledRow>,
    pub notices: Notices,
    pub samples: ColumnSamples,
    /// The malformed row that follows the records, if any.
    pub error: Option<IngestError>,
}

/// Opens a regular `file` at its start.
pub(crate) fn open_file(
    mut file: File,
    mapping: &Mapping,
    options: &IngestOptions,
) -> Result<Box<dyn FieldSource>, IngestError> {
    let mut magic = [0; PARQUET_MAGIC.len()];
    if file.read_exact_at(&mut magic, 0).is_ok() && magic == PARQUET_MAGIC {
        return Ok(Box::new(ParquetSource::new(ParquetInput::from_file(file)?, mapping, options)?));
    }
    file.rewind()?;
    open_stream(file, mapping, options)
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
        Box::new(JsonLinesSource::new(TextReader::new(input, is_utf16, options), mapping, options))
    } else {
        Box::new(CsvSource::new(
            TextReader::new(input, is_utf16, options),
            &sample,
            mapping,
            options,
        )?)
    })
}
