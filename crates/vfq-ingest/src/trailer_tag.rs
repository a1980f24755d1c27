//! Finds a trailer whose values are all valid by its first field, such as `TRL01`.

use crate::error::Position;

/// In lower case, some are values of records.
const TAG_WORDS: [&str; 5] = ["TRL", "TRLR", "TRAILER", "FOOTER", "EOF"];
/// A word with more digits is an identifier.
const MAX_DIGIT_COUNT: usize = 2;

/// A row's first field, if it consists of a tag's word and up to [`MAX_DIGIT_COUNT`] digits.
#[derive(Clone, Copy)]
pub(crate) struct LeadingCode {
    /// The bit of its capitals' index in [`TAG_WORDS`].
    word_bit: u8,
}

impl LeadingCode {
    #[inline]
    pub fn parse_field(field: &[u8]) -> Option<Self> {
        let field = field.strip_suffix(b" RECORD").unwrap_or(field);
        let (word, digits) =
            field.split_at(field.iter().take_while(|it| it.is_ascii_uppercase()).count());
        if digits.len() > MAX_DIGIT_COUNT || !digits.iter().all(u8::is_ascii_digit) {
            return None;
        }
        let index = TAG_WORDS.iter().position(|tag| tag.as_bytes() == word)?;
        Some(Self { word_bit: 1 << index })
    }
}

/// Follows the rows below one header.
#[derive(Default)]
pub(crate) struct TrailerFinder {
    /// The union of the rows' `word_bit`.
    word_bits: u8,
    /// The latest row, if it has a tag whose word no earlier row has.
    pub trailer_position: Option<Position>,
}

impl TrailerFinder {
    pub fn add_row(&mut self, position: Position, code: Option<LeadingCode>) {
        let word_bit = code.map_or(0, |it| it.word_bit);
        self.trailer_position = (word_bit & !self.word_bits != 0).then_some(position);
        self.word_bits |= word_bit;
    }
}
