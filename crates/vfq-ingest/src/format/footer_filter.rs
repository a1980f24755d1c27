//! Removes a declared footer from the end of a text, without knowing the text's size.

use std::io::{self, Cursor, Read};

use regex_lite::Regex;

use crate::IngestOptions;
use crate::error::IngestError;

const READ_SIZE_BYTES: u64 = 64 << 10;
const MAX_FOOTER_SIZE_BYTES: usize = 1 << 20;
/// DOS programs end a text with Ctrl-Z.
const END_OF_FILE_MARK: u8 = 0x1a;

/// Reads `input` without its footer and any [`END_OF_FILE_MARK`].
pub struct FooterFilter<R> {
    input: R,
    /// The number of last non-blank lines that are omitted, whatever they hold.
    line_count: usize,
    /// Matches the lines before those that are omitted too.
    pattern: Option<Regex>,
    /// The number of those lines, once the input has ended.
    pub matched_line_count: u64,
    /// The bytes that the end of the input may remove, or has removed.
    pub held_bytes: Vec<u8>,
    /// The result of [`derive_pattern`] for the released footer.
    pub released_pattern: Option<String>,
    output: Cursor<Vec<u8>>,
    is_at_end: bool,
}

impl<R> FooterFilter<R> {
    pub fn new(input: R, options: &IngestOptions) -> Result<Self, IngestError> {
        Ok(Self {
            input,
            line_count: options.footer_lines.unwrap_or(0).into(),
            pattern: options.compile_footer_pattern()?,
            matched_line_count: 0,
            held_bytes: Vec::new(),
            released_pattern: None,
            output: Cursor::default(),
            is_at_end: false,
        })
    }

    /// Continues with the last `line_count` lines, after the end of the input.
    pub fn release_footer(&mut self) {
        let footer = remove_end_mark(&self.held_bytes);
        self.output = Cursor::new(footer[remove_lines(footer, self.line_count).len()..].into());
        self.released_pattern = derive_pattern(self.output.get_ref());
        self.held_bytes.clear();
    }

    /// Returns the offset in `held_bytes` from which they can belong to the footer.
    fn find_footer_start(&mut self) -> usize {
        // Before the end, the last line can be too incomplete to match.
        let line_count = self.line_count + usize::from(self.pattern.is_some() && !self.is_at_end);
        let mut body = remove_lines(remove_end_mark(&self.held_bytes), line_count);
        self.matched_line_count = 0;
        while let Some(pattern) = self.pattern.as_ref().filter(|_| !body.is_empty()) {
            let (start, line) = body.split_at(remove_lines(body, 1).len());
            let line = String::from_utf8_lossy(line);
            if !pattern.is_match(line.split(['\r', '\n']).next().unwrap_or_default()) {
                break;
            }
            (body, self.matched_line_count) = (start, self.matched_line_count + 1);
        }
        body.len()
    }
}

impl<R: Read> Read for FooterFilter<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.output.position() == self.output.get_ref().len() as u64 && !self.is_at_end {
            self.held_bytes.reserve(READ_SIZE_BYTES as usize);
            let mut input = self.input.by_ref().take(READ_SIZE_BYTES);
            self.is_at_end = input.read_to_end(&mut self.held_bytes)? == 0;
            let end = self.find_footer_start();
            if self.held_bytes.len() - end > MAX_FOOTER_SIZE_BYTES {
                return Err(io::Error::other(format!(
                    "the lines that --footer-lines or --footer-pattern would omit exceed \
                     {MAX_FOOTER_SIZE_BYTES} bytes"
                )));
            }
            let footer = self.held_bytes.split_off(end);
            self.output = Cursor::new(std::mem::replace(&mut self.held_bytes, footer));
        }
        self.output.read(buffer)
    }
}

/// Returns a pattern that matches the lines of `footer` with any other numbers and dates.
fn derive_pattern(footer: &[u8]) -> Option<String> {
    const NUMBER: &str = "[0-9][-0-9.,:/]*";
    let number = Regex::new(NUMBER).expect("the pattern is valid");
    let lines = str::from_utf8(footer).ok()?.split(['\r', '\n']);
    let lines = lines.filter(|line| line.contains(char::is_alphanumeric));
    let patterns =
        lines.map(|line| Vec::from_iter(number.split(line).map(regex_lite::escape)).join(NUMBER));
    Some(format!("^({})$", Vec::from_iter(patterns).join("|")))
}

fn remove_end_mark(bytes: &[u8]) -> &[u8] {
    bytes.trim_ascii_end().strip_suffix(&[END_OF_FILE_MARK]).unwrap_or(bytes)
}

/// Returns `bytes` without the last `line_count` lines that have more than delimiters.
fn remove_lines(mut bytes: &[u8], line_count: usize) -> &[u8] {
    for _ in 0..line_count {
        let last_index = bytes.iter().rposition(|byte| !b" \t\r\n,;|".contains(byte)).unwrap_or(0);
        let line_break = memchr::memrchr2(b'\n', b'\r', &bytes[..last_index]);
        bytes = &bytes[..line_break.map_or(0, |index| index + 1)];
    }
    bytes
}
