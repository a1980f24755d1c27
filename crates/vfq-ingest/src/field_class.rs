//! Classifies each field once, for the checks that tell records from totals and footers.

use crate::totals_labels::{FieldRole, is_totals_label, is_totals_phrase};
use crate::value::is_null_marker;

const DIGIT: u8 = 1;
const SPACE: u8 = 2;
const LETTER: u8 = 4;
/// The field is neither empty nor a marker of NULL.
const VALUE: u8 = 8;
/// The field is certainly one of the texts that `find_label` counts.
const TEXT: u8 = 16;
const TOTALS_LABEL: u8 = 32;

const BYTE_CLASSES: [u8; 256] = {
    let (mut classes, mut index) = ([VALUE; 256], 0);
    while index < classes.len() {
        classes[index] |= match index as u8 {
            b'0'..=b'9' => DIGIT,
            b' ' => SPACE,
            b'A'..=b'Z' | b'a'..=b'z' => LETTER,
            _ => 0,
        };
        index += 1;
    }
    classes
};

/// The kinds of character and of word that a field has.
#[derive(Clone, Copy, Default)]
pub(crate) struct FieldClass(u8);

/// Decides from the classes of a row's fields whether it needs a search for a label.
#[derive(Clone, Copy, Default)]
pub(crate) struct LabelFilter {
    text_count: u32,
    classes: u8,
}

impl FieldClass {
    #[inline]
    pub fn new(field: &[u8], role: FieldRole) -> Self {
        let mut class =
            field.iter().fold(0, |class, &byte| class | BYTE_CLASSES[usize::from(byte)]);
        if class & DIGIT == 0 && (class == 0 || is_null_marker(field)) {
            return Self(0);
        }
        if class & LETTER != 0 || role == FieldRole::Dimension {
            class |= TEXT;
        }
        let may_be_phrase = role == FieldRole::Unmapped && class & SPACE != 0;
        if class & (DIGIT | LETTER) == LETTER && is_totals_label(field)
            || may_be_phrase && is_totals_phrase(field)
        {
            class |= TOTALS_LABEL;
        }
        Self(class)
    }

    #[inline]
    pub fn has_digit(self) -> bool {
        self.0 & DIGIT != 0
    }

    /// Whether the field is like `Page 2`.
    #[inline]
    pub fn is_phrase(self) -> bool {
        self.0 & (DIGIT | SPACE) == DIGIT | SPACE
    }

    /// Whether the field is text without a digit, and so neither a number, a date nor NULL.
    #[inline]
    pub fn is_label(self) -> bool {
        self.0 & (DIGIT | VALUE) == VALUE
    }
}

impl LabelFilter {
    #[inline]
    pub fn add_field(&mut self, class: FieldClass) {
        self.text_count += u32::from(class.0 & TEXT != 0);
        self.classes |= class.0;
    }

    /// If this is false, the row is not blank and `find_label` finds nothing in it.
    #[inline]
    pub fn may_have_label(self) -> bool {
        self.text_count < 2 || self.classes & TOTALS_LABEL != 0
    }
}
