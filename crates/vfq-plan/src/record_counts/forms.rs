//! The few formulas whose values an outer aggregate may hide among each other.
//!
//! Arithmetic can imitate any test of a value, so every other formula counts as one.

use std::hash::{DefaultHasher, Hash, Hasher};

use crate::cell::Cell;
use crate::query::Operator;

/// How a value depends on records. It follows from the statement and the branches of its `CASE`s.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    /// A function of keys and literals.
    Constant,
    /// A count or a sum, or several with signs.
    Total,
    /// A constant multiple of that.
    Scaled,
    /// A constant multiple of a quotient of those, or of another statistic.
    Ratio,
    /// One of these after a rounding, an addition or a weighting. It can only be scaled.
    Final,
}

/// A form, with a hash of the operations and constants that give it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signature {
    pub form: Form,
    pub hash: u64,
}

impl Signature {
    pub fn new(form: Form, definition: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        definition.hash(&mut hasher);
        Self { form, hash: hasher.finish() }
    }

    pub fn from_constant(cell: &Cell) -> Self {
        Self { form: Form::Constant, hash: cell.to_float().map_or(u64::MAX, f64::to_bits) }
    }

    /// Returns `None` if the result has no form. Not both operands may be constant.
    pub fn apply_operator(operator: Operator, left: Self, right: Self) -> Option<Self> {
        use Form::{Constant, Final, Ratio, Scaled, Total};
        use Operator::{Add, CheckedDivide, Divide, Midpoint, Multiply, Subtract};
        let zero = Self::from_constant(&Cell::Integer(0));
        let form = match (operator, left.form, right.form) {
            (Add | Subtract, ..) if right == zero => return Some(left),
            (Add, ..) if left == zero => return Some(right),
            (Multiply, Constant, form) | (Multiply | Divide | CheckedDivide, form, Constant) => {
                form.max(Scaled)
            }
            (_, Final, _) | (_, _, Final) => return None,
            (Add | Subtract, Total, Total) => Total,
            // The median of a group's records.
            (Midpoint, Ratio, Ratio) => Ratio,
            (Add | Subtract, ..) => Final,
            (Divide | CheckedDivide, Total | Scaled, Total | Scaled) => Ratio,
            (Multiply, Total | Scaled, Ratio) | (Multiply, Ratio, Total | Scaled) => Final,
            _ => return None,
        };
        Some(Self::new(form, (operator as u8, left.hash, right.hash)))
    }

    /// Returns the signature of the value rounded to `digits`, if that has a form.
    pub fn apply_rounding(self, digits: Option<i8>) -> Option<Self> {
        (self.form != Form::Final).then(|| Self::new(Form::Final, (self.hash, digits)))
    }
}
