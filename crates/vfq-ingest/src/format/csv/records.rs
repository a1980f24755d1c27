//! Splits CSV text into records with line numbers.

use std::ops::Range;

use csv_core::ReadRecordResult;

use crate::error::IngestError;
use crate::format::text::{count_line_breaks, get_span};

/// The characters that separate fields.
#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    /// False if quotes are ordinary characters.
    pub has_quoting: bool,
}

/// One CSV record.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    /// The 1-based line on which the record starts.
    pub line: u64,
    /// The line on which it ends.
    pub last_line: u64,
    /// The record as it is written, without its final line break.
    pub text: &'a [u8],
    pub buffer: &'a [u8],
    /// The range in `buffer` of each field, without quotes and ASCII padding.
    pub spans: &'a [Range<u32>],
}

/// Reads records. Unlike `csv::Reader` it reports a quote that is never closed, instead of
/// returning the rest of the input as one field.
pub struct RecordReader<'a> {
    /// The unquoted fields of all records so far.
    pub buffer: Vec<u8>,
    pub empty_line_count: u64,
    input: &'a [u8],
    dialect: Dialect,
    /// Built for the first record with a quote.
    parser: Option<csv_core::Reader>,
    buffer_length: usize,
    field_ends: Vec<usize>,
    spans: Vec<Range<u32>>,
    /// The line on which `input` starts.
    line: u64,
    /// The line on which the previous record ended.
    previous_end_line: u64,
}

impl<'a> Record<'a> {
    pub fn fields(self) -> impl Iterator<Item = &'a [u8]> {
        self.spans.iter().map(|span| get_span(self.buffer, span))
    }

    pub fn is_blank(&self) -> bool {
        self.spans.iter().all(Range::is_empty)
    }
}

impl<'a> RecordReader<'a> {
    pub fn new(input: &'a [u8], first_line: u64, dialect: Dialect) -> Self {
        Self {
            buffer: vec![0; input.len() + 1],
            empty_line_count: 0,
            input,
            dialect,
            parser: None,
            buffer_length: 0,
            field_ends: vec![0],
            spans: Vec::new(),
            line: first_line,
            previous_end_line: first_line - 1,
        }
    }

    /// Returns the next record, or `None` at the end of the input.
    pub fn read_record(&mut self) -> Result<Option<Record<'_>>, IngestError> {
        let size = self.input.iter().take_while(|byte| matches!(byte, b'\n' | b'\r')).count();
        let line = match self.input[..size] {
            [b'\n'] | [b'\r', b'\n'] => self.line + 1,
            _ => self.line + count_line_breaks(self.input, size),
        };
        (self.input, self.line) = (&self.input[size..], line);
        self.empty_line_count += line.saturating_sub(self.previous_end_line + 1);
        if self.input.is_empty() {
            return Ok(None);
        }
        let text = match self.split_unquoted_record() {
            Some(text) => text,
            None => self.split_quoted_record(line)?,
        };
        self.previous_end_line = self.line;
        for span in &mut self.spans {
            let field = get_span(&self.buffer, span);
            if field.first().min(field.last()).is_some_and(|&byte| byte <= b' ') {
                span.start = span.end - field.trim_ascii_start().len() as u32;
                span.end = span.start + field.trim_ascii().len() as u32;
            }
        }
        Ok(Some(Record {
            line,
            last_line: self.line,
            text,
            buffer: &self.buffer,
            spans: &self.spans,
        }))
    }

    /// Splits the next line eight bytes at a time, and returns its text. Gives up at a quote, and
    /// near the end of the input.
    #[inline]
    fn split_unquoted_record(&mut self) -> Option<&'a [u8]> {
        let (input, start) = (self.input, self.buffer_length as u32);
        let quote = if self.dialect.has_quoting { b'"' } else { b'\n' };
        let mut field_start = start;
        self.spans.clear();
        for (word, offset) in input.as_chunks().0.iter().zip((start..).step_by(size_of::<u64>())) {
            let word = u64::from_le_bytes(*word);
            let stops =
                match_bytes(word, b'\n') | match_bytes(word, b'\r') | match_bytes(word, quote);
            let mut delimiters =
                match_bytes(word, self.dialect.delimiter) & (stops.wrapping_sub(1) & !stops);
            while delimiters != 0 {
                let end = offset + delimiters.trailing_zeros() / u8::BITS;
                self.spans.push(field_start..end);
                (field_start, delimiters) = (end + 1, delimiters & (delimiters - 1));
            }
            if stops != 0 {
                let end = offset + stops.trailing_zeros() / u8::BITS;
                let (text, remainder) = input.split_at((end - start) as usize);
                if remainder[0] == b'"' {
                    return None;
                }
                self.spans.push(field_start..end);
                self.buffer[start as usize..end as usize].copy_from_slice(text);
                (self.input, self.buffer_length) = (remainder, end as usize);
                return Some(text);
            }
        }
        None
    }

    /// Splits any record, which starts on `line`, and returns its text.
    fn split_quoted_record(&mut self, line: u64) -> Result<&'a [u8], IngestError> {
        let (input, start) = (self.input, self.buffer_length as u32);
        let field_count = self.unquote_fields(line)?;
        let ([text @ .., b'\n' | b'\r'] | text) = &input[..input.len() - self.input.len()];
        self.line += count_line_breaks(input, text.len());
        self.input = &input[text.len()..];
        let mut field_start = start;
        self.spans.clear();
        self.spans.extend(self.field_ends[..field_count].iter().map(|&end| {
            let end = start + end as u32;
            std::mem::replace(&mut field_start, end)..end
        }));
        Ok(text)
    }

    /// Copies the fields of the record on `line` to the buffer, and returns their number.
    fn unquote_fields(&mut self, line: u64) -> Result<usize, IngestError> {
        let Dialect { delimiter, has_quoting } = self.dialect;
        let parser = self.parser.get_or_insert_with(|| {
            csv_core::ReaderBuilder::new().delimiter(delimiter).quoting(has_quoting).build()
        });
        let mut field_count = 0;
        loop {
            let is_at_end = self.input.is_empty();
            // A line break terminates the last record, unless a quoted field is still open.
            let input = if is_at_end { b"\n" } else { self.input };
            let (result, read_count, written_count, end_count) = parser.read_record(
                input,
                &mut self.buffer[self.buffer_length..],
                &mut self.field_ends[field_count..],
            );
            self.input = &input[read_count..];
            self.buffer_length += written_count;
            field_count += end_count;
            match result {
                ReadRecordResult::Record => return Ok(field_count),
                ReadRecordResult::OutputEndsFull => self.field_ends.resize(2 * field_count, 0),
                ReadRecordResult::InputEmpty if !is_at_end => {}
                _ => {
                    let column_number = field_count + 1;
                    return Err(IngestError::UnterminatedQuote { line, column_number });
                }
            }
        }
    }
}

/// Returns a word in which only the top bit of each byte of `word` that equals `byte` is set.
#[inline]
fn match_bytes(word: u64, byte: u8) -> u64 {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7f; 8]);
    let difference = word ^ u64::from_le_bytes([byte; 8]);
    !(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS)
}

/// Returns the length of the complete records at the start of `bytes`, if there are any.
///
/// It follows only the quotes, which is much faster than parsing. A wrong result could not cause a
/// misread: [`RecordReader`] rejects input that ends inside a quoted field.
pub fn find_last_record_end(
    bytes: &[u8],
    Dialect { delimiter, has_quoting }: Dialect,
) -> Option<usize> {
    // A final `\r` is not taken as an end, since its `\n` may follow.
    let bytes = bytes.strip_suffix(b"\r").unwrap_or(bytes);
    let (mut unquoted_ranges, mut unquoted_start) = (Vec::new(), Some(0));
    for index in memchr::memchr_iter(b'"', bytes).filter(|_| has_quoting) {
        match unquoted_start {
            None => unquoted_start = Some(index + 1),
            Some(start)
                if index == start || [delimiter, b'\n', b'\r'].contains(&bytes[index - 1]) =>
            {
                unquoted_ranges.push(start..index);
                unquoted_start = None;
            }
            // A quote inside an unquoted field is an ordinary character.
            Some(_) => {}
        }
    }
    unquoted_ranges.extend(unquoted_start.map(|start| start..bytes.len()));
    unquoted_ranges
        .into_iter()
        .rev()
        .find_map(|range| Some(range.start + memchr::memrchr2(b'\n', b'\r', &bytes[range])? + 1))
}
