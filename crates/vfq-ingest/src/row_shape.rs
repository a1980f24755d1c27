//! Which fields of a row are filled, and with what class of text.

use crate::field_class::FieldClass;
use crate::totals_labels::FieldRole;

/// The bit of the first unmapped column. The mapped ones have the bits below it.
pub(crate) const FIRST_UNMAPPED_BIT: u64 = 1 << 32;

/// One bit for each column of a row.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct RowShape {
    pub filled: u64,
    pub with_digit: u64,
    pub labels: u64,
    /// Those of `with_digit` that are like `Page 2`.
    pub phrases: u64,
}

impl RowShape {
    /// Returns the bit of the mapped or the unmapped column with `index`, or 0 if there are too many.
    pub fn get_column_bit(role: FieldRole, index: usize) -> u64 {
        let first_bit = if role == FieldRole::Unmapped { FIRST_UNMAPPED_BIT } else { 1 };
        if index < 32 { first_bit << index } else { 0 }
    }

    /// Adds a field of `class` in the column that has `bit`.
    #[inline]
    pub fn add_field(&mut self, bit: u64, class: FieldClass) {
        self.with_digit |= bit * u64::from(class.has_digit());
        self.phrases |= bit * u64::from(class.is_phrase());
        self.labels |= bit * u64::from(class.is_label());
        self.filled = self.with_digit | self.labels;
    }

    /// Returns the shape in which the columns with `column_bits` are filled as before, without a digit.
    pub fn ignore_digits(self, column_bits: u64) -> Self {
        Self { with_digit: self.with_digit & !column_bits, ..self }
    }

    /// Returns the columns with labels, with phrases, and with other text that has a digit.
    pub fn list_field_kinds(self) -> [u64; 3] {
        [self.labels, self.phrases, self.with_digit & !self.phrases]
    }

    pub fn has_mapped_field(self) -> bool {
        self.filled & (FIRST_UNMAPPED_BIT - 1) != 0
    }

    /// Whether this row has a digit in an unmapped column in which all rows of `pattern` have one.
    pub fn has_identifier(self, pattern: Self) -> bool {
        self.with_digit & pattern.with_digit >= FIRST_UNMAPPED_BIT
    }

    /// Whether this row has one field, and `record` has several.
    pub fn has_one_field(self, record: Self) -> bool {
        self.filled.count_ones() == 1 && record.filled.count_ones() > 1
    }

    pub fn intersect(self, other: Option<Self>) -> Self {
        let other = other.unwrap_or(self);
        let with_digit = self.with_digit & other.with_digit;
        Self { filled: self.filled & other.filled, with_digit, ..Self::default() }
    }
}
