//! Decides which boxes a scan needs opened.
//!
//! Prover and verifier both run this code, so a proof does not say which nodes it prunes: a node
//! is pruned exactly if its box is outside the filter, or inside it and within one group.

use std::ops::Range;

use super::axis_rule::{AxisRule, Coarsening};
use super::key_space::{Interval, KeyBox, KeySpace, MAX_AXES, decode_key, encode_key};
use super::record::Split;
use crate::level::Level;
use crate::predicate::Predicate;
use crate::scan::{Grouping, Scan, ScanError};
use crate::schema::Domain;
use crate::value::Value;
use crate::value_set::ValueSet;

// `Undecided` has one bit for each axis.
const _: () = assert!(MAX_AXES <= u64::BITS as usize);

/// A scan, compiled to conditions on the axes of a key space.
#[derive(Debug)]
pub struct Selector {
    rules: Vec<AxisRule>,
    /// The conjuncts of the filter that involve more than one axis.
    formulas: Vec<Formula>,
}

/// How a box relates to a scan.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overlap {
    /// The filter holds for no key in the box.
    Outside,
    /// The filter holds for every key in the box, and all are in one group.
    Inside,
    /// Neither is certain, so the node must be opened.
    Partial(Undecided),
}

/// The conditions that differ within a box. All others hold throughout it and its sub-boxes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Undecided {
    /// One bit for each axis on which the box spans a filter boundary or several groups.
    pub axes: u64,
    /// Whether a condition on several axes is undecided.
    pub has_formula: bool,
}

/// One child of an opened inner node.
#[derive(Debug, Clone, Copy)]
pub struct Child {
    /// 0 for the left child and 1 for the right.
    pub side: usize,
    /// Its interval on the axis of the split.
    pub interval: Interval,
    /// How its box relates to the scan.
    pub overlap: Overlap,
}

#[derive(Debug)]
enum Formula {
    /// Boundaries as in [`ValueSet`], each with one word for each of the axes.
    In(Range<usize>, Vec<Vec<u64>>),
    And(Vec<Formula>),
    Or(Vec<Formula>),
}

impl Selector {
    /// Validates and compiles `scan`.
    pub fn new(space: &KeySpace, scan: &Scan) -> Result<Self, ScanError> {
        scan.validate(space.view())?;
        let rules = space.axes().iter().map(|_| AxisRule::ALL).collect();
        let mut selector = Self { rules, formulas: Vec::new() };
        selector.add_conjunct(space, &scan.filter);
        scan.groups.iter().for_each(|&grouping| selector.add_grouping(space, grouping));
        Ok(selector)
    }

    /// Classifies any box.
    pub fn classify_box(&self, key_box: &KeyBox) -> Overlap {
        let mut axes = 0;
        for (axis, rule) in self.rules.iter().enumerate() {
            match rule.evaluate(key_box[axis]) {
                Some(false) => return Overlap::Outside,
                Some(true) => {}
                None => axes |= 1 << axis,
            }
        }
        self.apply_formulas(Undecided { axes, has_formula: true }, key_box)
    }

    /// Classifies the children of a node with `undecided`, `split` and `key_box`, and returns them
    /// in the order of a proof: a pruned child before an opened one, and otherwise left to right.
    #[inline(always)]
    pub fn order_children(
        &self,
        undecided: Undecided,
        split: Split,
        key_box: &mut KeyBox,
    ) -> [Child; 2] {
        let interval = key_box[split.axis];
        let intervals = split.divide_interval(interval);
        key_box[split.axis] = intervals[0];
        let overlap = self.classify_child(undecided, split.axis, key_box);
        let left = Child { side: 0, interval: intervals[0], overlap };
        key_box[split.axis] = intervals[1];
        let overlap = self.classify_child(undecided, split.axis, key_box);
        let right = Child { side: 1, interval: intervals[1], overlap };
        key_box[split.axis] = interval;
        match (left.overlap, right.overlap) {
            (Overlap::Partial(_), Overlap::Outside | Overlap::Inside) => [right, left],
            _ => [left, right],
        }
    }

    /// A shortcut for [`Self::order_children`] on the *spine*, the path to the selected keys.
    ///
    /// `interval` is the node's on the axis of `split`. The result, if any, says whether the right
    /// child is opened rather than the left, and gives that child's interval. It has the same
    /// `undecided`, and the other child is outside the scan.
    #[inline(always)]
    pub fn find_spine_child(
        &self,
        undecided: Undecided,
        split: Split,
        interval: Interval,
    ) -> Option<(bool, Interval)> {
        self.rules[split.axis].find_spine_child(split, interval).filter(|_| !undecided.has_formula)
    }

    /// Returns the filter and the grouping of each axis.
    #[inline]
    pub fn rules(&self) -> &[AxisRule] {
        &self.rules
    }

    /// Converts the group words of the axes of `grouping` to a value, if they stand for one.
    pub fn decode_group(space: &KeySpace, grouping: Grouping, words: &[u64]) -> Option<Value> {
        let (view, dimension) = (space.view(), usize::from(grouping.dimension));
        match &view.domains[dimension] {
            Domain::Integers { .. } => {
                let raw_domain = view.dimension_types[dimension].domain();
                decode_key(&grouping.level.apply_domain(raw_domain), words)
            }
            domain => decode_key(domain, words),
        }
    }

    /// Classifies a box that differs only on `axis` from an enclosing box with `undecided`.
    #[inline(always)]
    fn classify_child(&self, mut undecided: Undecided, axis: usize, key_box: &KeyBox) -> Overlap {
        if undecided.axes >> axis & 1 == 1 {
            match self.rules[axis].evaluate(key_box[axis]) {
                Some(false) => return Overlap::Outside,
                Some(true) => undecided.axes ^= 1 << axis,
                None => {}
            }
        }
        self.apply_formulas(undecided, key_box)
    }

    #[inline(always)]
    fn apply_formulas(&self, mut undecided: Undecided, key_box: &KeyBox) -> Overlap {
        if undecided.has_formula {
            match evaluate_operands(&self.formulas, false, key_box) {
                Some(false) => return Overlap::Outside,
                truth => undecided.has_formula = truth.is_none(),
            }
        }
        match undecided {
            Undecided { axes: 0, has_formula: false } => Overlap::Inside,
            _ => Overlap::Partial(undecided),
        }
    }

    fn add_conjunct(&mut self, space: &KeySpace, conjunct: &Predicate<u8>) {
        match conjunct {
            Predicate::And(operands) => {
                operands.iter().for_each(|operand| self.add_conjunct(space, operand));
            }
            Predicate::In(dimension, set)
                if let axes = space.find_axes(usize::from(*dimension))
                    && let [rule] = &mut self.rules[axes.clone()]
                    && !rule.has_filter() =>
            {
                rule.set_filter(&encode_set(space, *dimension, set));
            }
            _ => self.formulas.push(Formula::new(space, conjunct)),
        }
    }

    fn add_grouping(&mut self, space: &KeySpace, Grouping { dimension, level }: Grouping) {
        let dimension = usize::from(dimension);
        let fine_level = space.view().definition.dimensions[dimension].level;
        let mut text_end = 0;
        for axis in space.find_axes(dimension) {
            text_end += space.axes()[axis].text_length.unwrap_or(0);
            self.rules[axis].group_mask = match level {
                Level::Prefix(length) => {
                    u64::MAX.unbounded_shl(8 * text_end.saturating_sub(length.into()))
                }
                _ => u64::MAX,
            };
            if let Domain::Integers { min, .. } = space.view().domains[dimension]
                && level != fine_level
            {
                self.rules[axis].coarsening = Some(Coarsening::new(fine_level, min, level));
            }
        }
    }
}

impl Formula {
    fn new(space: &KeySpace, predicate: &Predicate<u8>) -> Self {
        let compile_all =
            |operands: &[_]| operands.iter().map(|operand| Self::new(space, operand)).collect();
        match predicate {
            Predicate::In(dimension, set) => {
                let axes = space.find_axes(usize::from(*dimension));
                let words = encode_set(space, *dimension, set);
                Self::In(axes.clone(), words.chunks(axes.len()).map(Vec::from).collect())
            }
            Predicate::And(operands) => Self::And(compile_all(operands)),
            Predicate::Or(operands) => Self::Or(compile_all(operands)),
        }
    }

    /// Returns the truth value if it is certainly the same for every key in `key_box`.
    fn evaluate(&self, key_box: &KeyBox) -> Option<bool> {
        match self {
            Self::In(axes, boundaries) => {
                // In lexicographic order, every key of a box lies between its extreme corners.
                let count_boundaries = |get_corner: fn(&Interval) -> &u64| {
                    let corner = key_box[axes.clone()].iter().map(get_corner);
                    boundaries.partition_point(|boundary| boundary.iter().le(corner.clone()))
                };
                let index = count_boundaries(|interval| &interval.min);
                (index == count_boundaries(|interval| &interval.max)).then_some(index % 2 == 1)
            }
            Self::And(operands) => evaluate_operands(operands, false, key_box),
            Self::Or(operands) => evaluate_operands(operands, true, key_box),
        }
    }
}

/// Evaluates a disjunction if the `absorbing` value is true, and otherwise a conjunction.
fn evaluate_operands(operands: &[Formula], absorbing: bool, key_box: &KeyBox) -> Option<bool> {
    let mut result = Some(!absorbing);
    for operand in operands {
        match operand.evaluate(key_box) {
            Some(truth) if truth == absorbing => return Some(absorbing),
            Some(_) => {}
            None => result = None,
        }
    }
    result
}

/// Returns the words of the boundaries of `set`. Two boundaries with equal words cancel.
fn encode_set(space: &KeySpace, dimension: u8, set: &ValueSet) -> Vec<u64> {
    let mut words = Vec::with_capacity(set.boundaries().len());
    for boundary in set.boundaries() {
        let start = words.len();
        if !encode_key(&space.view().domains[usize::from(dimension)], boundary, &mut words) {
            break;
        }
        let (earlier, added) = words.split_at(start);
        if let Some(rest) = earlier.strip_suffix(added) {
            words.truncate(rest.len());
        }
    }
    words
}
