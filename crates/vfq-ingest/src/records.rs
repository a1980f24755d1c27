//! Splits a byte stream into CSV records with line numbers, in bounded memory.

use std::io::{BufRead, BufReader, Chain, Cursor, Read};

use csv_core::ReadRecordResult;
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use crate::error::IngestError;

/// The maximum total size of one record's fields.
const MAX_RECORD_SIZE_BYTES: usize = 1 << 20;
const MAX_FIELD_COUNT: usize = 1 << 15;
/// The length of the prefix from which the delimiter is detected.
const SAMPLE_SIZE_BYTES: usize = 1 << 16;
/// The detector also proposes spaces and slashes, which are data in a file with one column.
const DETECTABLE_DELIMITERS: &[u8] = b",;\t|^~";

/// One CSV record, unquoted.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    /// The 1-based line on which the record starts.
    pub line: u64,
    bytes: &'a [u8],
    field_ends: &'a [usize],
}

impl<'a> Record<'a> {
    pub fn field_count(&self) -> usize {
        self.field_ends.len()
    }

    /// Returns field `index` without ASCII padding.
    pub fn get_field(&self, index: usize) -> &'a [u8] {
        let start = if index == 0 { 0 } else { self.field_ends[index - 1] };
        self.bytes[start..self.field_ends[index]].trim_ascii()
    }

    pub fn fields(self) -> impl Iterator<Item = &'a [u8]> {
        (0..self.field_count()).map(move |index| self.get_field(index))
    }

    pub fn is_blank(&self) -> bool {
        self.bytes.trim_ascii_start().is_empty()
    }
}

/// A decoded input whose first bytes have been read as a sample.
pub(crate) type SampledInput<R> = BufReader<Chain<Cursor<Vec<u8>>, DecodeReaderBytes<R, Vec<u8>>>>;

/// Decodes `input` by its byte order mark, and returns its first bytes and the whole stream.
pub(crate) fn sample_input<R: Read>(input: R) -> std::io::Result<(Vec<u8>, SampledInput<R>)> {
    let mut decoded =
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut sample = Vec::new();
    decoded.by_ref().take(SAMPLE_SIZE_BYTES as u64).read_to_end(&mut sample)?;
    let stream = Cursor::new(sample.clone()).chain(decoded);
    Ok((sample, BufReader::with_capacity(SAMPLE_SIZE_BYTES, stream)))
}

/// Returns the field delimiter of `sample`, or a comma if it has only one column.
pub(crate) fn detect_delimiter(sample: &[u8]) -> u8 {
    csv_nose::Sniffer::new()
        .sniff_bytes(sample)
        .ok()
        .map(|metadata| metadata.dialect.delimiter)
        .filter(|delimiter| DETECTABLE_DELIMITERS.contains(delimiter))
        .unwrap_or(b',')
}

/// Reads records. Unlike `csv::Reader` it bounds their size, and reports a quote that is never
/// closed instead of returning the rest of the file as one field.
pub(crate) struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    bytes: Vec<u8>,
    field_ends: Vec<usize>,
    empty_line_count: u64,
    /// The line on which the previous record ended.
    previous_end_line: u64,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            bytes: vec![0; MAX_RECORD_SIZE_BYTES],
            field_ends: vec![0; MAX_FIELD_COUNT],
            empty_line_count: 0,
            previous_end_line: 0,
        }
    }

    /// Returns the number of empty lines skipped since the previous call.
    pub fn take_empty_line_count(&mut self) -> u64 {
        std::mem::take(&mut self.empty_line_count)
    }

    /// Returns the next record, or `None` at the end of the input.
    pub fn read_record(&mut self) -> Result<Option<Record<'_>>, IngestError> {
        if !self.skip_line_breaks()? {
            return Ok(None);
        }
        // The parser counts only `\n`, so the lower bound numbers lines that end in a bare `\r`.
        let line = self.parser.line().max(self.previous_end_line + 1);
        self.empty_line_count += line - self.previous_end_line - 1;
        let (mut byte_count, mut field_count) = (0, 0);
        loop {
            let buffer = self.input.fill_buf()?;
            let is_at_end = buffer.is_empty();
            // A line break terminates the last record, unless a quoted field is still open.
            let input = if is_at_end { b"\n" } else { buffer };
            let (result, read_count, written_count, end_count) = self.parser.read_record(
                input,
                &mut self.bytes[byte_count..],
                &mut self.field_ends[field_count..],
            );
            let has_read_newline = input[..read_count].ends_with(b"\n");
            self.input.consume(if is_at_end { 0 } else { read_count });
            byte_count += written_count;
            field_count += end_count;
            match result {
                ReadRecordResult::Record => {
                    self.previous_end_line =
                        line.max(self.parser.line() - u64::from(has_read_newline));
                    let bytes = &self.bytes[..byte_count];
                    return Ok(Some(Record {
                        line,
                        bytes,
                        field_ends: &self.field_ends[..field_count],
                    }));
                }
                ReadRecordResult::InputEmpty if !is_at_end => {}
                ReadRecordResult::InputEmpty | ReadRecordResult::End => {
                    return Err(IngestError::UnterminatedQuote {
                        line,
                        column_number: field_count + 1,
                    });
                }
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    return Err(IngestError::RowTooLarge {
                        line,
                        max_size_bytes: MAX_RECORD_SIZE_BYTES,
                    });
                }
            }
        }
    }

    /// Advances to the first byte of the next record. Returns `false` at the end of the input.
    fn skip_line_breaks(&mut self) -> std::io::Result<bool> {
        loop {
            match self.input.fill_buf()?.first() {
                None => return Ok(false),
                Some(b'\n') => self.parser.set_line(self.parser.line() + 1),
                Some(b'\r') => {}
                Some(_) => return Ok(true),
            }
            self.input.consume(1);
        }
    }
}
