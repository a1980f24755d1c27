//! Resolves values that can be written in two notations, such as day-first and month-first dates.
//!
//! A column uses one notation throughout. A value that is valid in only one of them determines it
//! for the whole column, and a later value that is valid only in the other is an error.

use crate::error::ValueError;
use crate::options::{DateOrder, DecimalSeparator};

/// A convention for writing dates or numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Notation {
    /// `12/31/2024` and `1,234.5`.
    American,
    /// `31/12/2024` and `1.234,5`.
    European,
}

/// The meaning of one text in each notation, or `None` where it is invalid in that notation.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interpretations<T> {
    pub american: Option<T>,
    pub european: Option<T>,
}

impl Notation {
    pub fn to_date_order(self) -> DateOrder {
        if self == Self::American { DateOrder::MonthFirst } else { DateOrder::DayFirst }
    }

    pub fn to_decimal_separator(self) -> DecimalSeparator {
        if self == Self::American { DecimalSeparator::Point } else { DecimalSeparator::Comma }
    }
}

impl From<DateOrder> for Notation {
    fn from(order: DateOrder) -> Self {
        if order == DateOrder::MonthFirst { Self::American } else { Self::European }
    }
}

impl From<DecimalSeparator> for Notation {
    fn from(separator: DecimalSeparator) -> Self {
        if separator == DecimalSeparator::Point { Self::American } else { Self::European }
    }
}

impl<T: Copy + PartialEq> Interpretations<T> {
    /// Returns the only notation in which the text is valid.
    pub fn get_required_notation(&self) -> Option<Notation> {
        match (self.american, self.european) {
            (Some(_), None) => Some(Notation::American),
            (None, Some(_)) => Some(Notation::European),
            _ => None,
        }
    }

    /// Returns the meaning in the column's `notation`, or `Ok(None)` if the text is invalid in
    /// both.
    ///
    /// Returns `ambiguity_error` if the meanings differ and `notation` is unknown.
    pub fn resolve(
        &self,
        notation: Option<Notation>,
        ambiguity_error: ValueError,
    ) -> Result<Option<T>, ValueError> {
        if self.american == self.european {
            return Ok(self.american);
        }
        let value = match notation.ok_or(ambiguity_error)? {
            Notation::American => self.american,
            Notation::European => self.european,
        };
        value.map(Some).ok_or(ValueError::MixedNotation)
    }
}
