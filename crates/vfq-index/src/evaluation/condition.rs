//! A filter in terms of the ranks of one segment.

use std::ops::Range;

use smallvec::SmallVec;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use crate::segment::{Segment, SegmentColumn};
use crate::simd::Simd;

/// Ascending, nonempty ranges of ranks with gaps between them.
pub type Intervals = SmallVec<[Range<u32>; 2]>;

/// A formula over the columns of a segment. No operand is constant.
pub enum Condition {
    /// The rank in the column with this index is in one of the intervals.
    In(usize, Intervals),
    And(Vec<Condition>),
    Or(Vec<Condition>),
}

impl Condition {
    /// Translates `filter`. If it has the same value in every row, returns that as the error.
    pub fn new(
        simd: Simd,
        segment: &Segment,
        filter: &Predicate<AttributeId>,
    ) -> Result<Self, bool> {
        let (operands, is_conjunction) = match filter {
            Predicate::In(attribute, set) => {
                let index = segment.find_column(*attribute);
                let index = index.ok_or_else(|| set.contains(&Value::Null))?;
                let column = &segment.columns[index];
                let intervals = find_intervals(simd, column, set);
                return match intervals.first() {
                    None => Err(false),
                    Some(ranks) if *ranks == column.ranks => Err(true),
                    Some(_) => Ok(Self::In(index, intervals)),
                };
            }
            Predicate::And(operands) => (operands, true),
            Predicate::Or(operands) => (operands, false),
        };
        let mut conditions = Vec::with_capacity(operands.len());
        for operand in operands {
            match Self::new(simd, segment, operand) {
                Ok(condition) => conditions.push(condition),
                Err(value) if value == is_conjunction => {}
                Err(value) => return Err(value),
            }
        }
        match (conditions.is_empty(), is_conjunction) {
            (true, _) => Err(is_conjunction),
            (false, true) => Ok(Self::And(conditions)),
            (false, false) => Ok(Self::Or(conditions)),
        }
    }

    /// Calls `visit` with the column of each `In`.
    pub fn visit_columns(&self, visit: &mut impl FnMut(usize)) {
        match self {
            Self::In(column, _) => visit(*column),
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().for_each(|operand| operand.visit_columns(visit));
            }
        }
    }
}

fn find_intervals(simd: Simd, column: &SegmentColumn, set: &ValueSet) -> Intervals {
    let boundaries = set.boundaries();
    let mut ranks: SmallVec<[u32; 8]> =
        SmallVec::from_elem(column.ranks.end, boundaries.len().next_multiple_of(2));
    simd.vectorize(
        #[inline(always)]
        |_| {
            for (rank, boundary) in ranks.iter_mut().zip(boundaries) {
                *rank = column.dictionary.find_rank(boundary).max(column.ranks.start);
            }
        },
    );
    let mut intervals = Intervals::with_capacity(ranks.len() / 2);
    for &[start, end] in ranks.as_chunks().0.iter().filter(|[start, end]| start < end) {
        match intervals.last_mut() {
            Some(last) if last.end == start => last.end = end,
            _ => intervals.push(start..end),
        }
    }
    intervals
}
