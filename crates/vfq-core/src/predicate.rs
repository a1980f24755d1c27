//! Boolean formulas over set membership.
//!
//! A predicate holds for exactly the rows where its SQL condition is TRUE. Negation is pushed into
//! the sets when SQL is translated, so three-valued logic needs no representation here.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

use crate::value_set::ValueSet;

/// The deepest nesting of `And` and `Or` that decodes.
pub const MAX_PREDICATE_DEPTH: usize = 64;

/// A condition on columns of type `C`.
///
/// The constructors keep it canonical: operands are flattened and sorted, constants are folded,
/// and sibling conditions on one column are merged.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(bound(deserialize = "C: Deserialize<'de>"))]
pub enum Predicate<C> {
    /// The column's value is in the set.
    In(C, ValueSet),
    /// Every operand holds. Without operands this is TRUE.
    And(#[serde(deserialize_with = "deserialize_operands")] Vec<Predicate<C>>),
    /// Some operand holds. Without operands this is FALSE.
    Or(#[serde(deserialize_with = "deserialize_operands")] Vec<Predicate<C>>),
}

impl<C: Copy + Ord> Predicate<C> {
    /// Holds for every row.
    pub const TRUE: Self = Self::And(Vec::new());
    /// Holds for no row.
    pub const FALSE: Self = Self::Or(Vec::new());

    /// The canonical form of `In(column, set)`.
    pub fn in_set(column: C, set: ValueSet) -> Self {
        if set.is_empty() {
            Self::FALSE
        } else if set.is_all() {
            Self::TRUE
        } else {
            Self::In(column, set)
        }
    }

    /// The canonical conjunction of `operands`.
    pub fn and(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_operands(operands.into_iter().collect(), true)
    }

    /// The canonical disjunction of `operands`.
    pub fn or(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_operands(operands.into_iter().collect(), false)
    }

    /// Returns whether this is the constant TRUE.
    pub fn is_true(&self) -> bool {
        matches!(self, Self::And(operands) if operands.is_empty())
    }

    /// Returns whether this is the constant FALSE.
    pub fn is_false(&self) -> bool {
        matches!(self, Self::Or(operands) if operands.is_empty())
    }

    /// Returns the operands of a conjunction, or else the formula itself.
    pub fn conjuncts(&self) -> &[Self] {
        match self {
            Self::And(operands) => operands,
            _ => std::slice::from_ref(self),
        }
    }

    /// Holds for exactly the rows where `self` does not. This is not SQL's NOT, which drops NULL.
    pub fn complement(&self) -> Self {
        match self {
            Self::In(column, set) => Self::in_set(*column, set.complement()),
            Self::And(operands) => Self::or(operands.iter().map(Self::complement)),
            Self::Or(operands) => Self::and(operands.iter().map(Self::complement)),
        }
    }

    /// Evaluates the formula, with `is_member` deciding each `In`.
    pub fn evaluate(&self, is_member: &impl Fn(C, &ValueSet) -> bool) -> bool {
        match self {
            Self::In(column, set) => is_member(*column, set),
            Self::And(operands) => operands.iter().all(|operand| operand.evaluate(is_member)),
            Self::Or(operands) => operands.iter().any(|operand| operand.evaluate(is_member)),
        }
    }

    /// Replaces each `In` and returns the canonical result, or `None` if `replace` returns `None`.
    pub fn substitute<D: Copy + Ord>(
        &self,
        replace: &mut impl FnMut(C, &ValueSet) -> Option<Predicate<D>>,
    ) -> Option<Predicate<D>> {
        match self {
            Self::In(column, set) => replace(*column, set),
            Self::And(operands) | Self::Or(operands) => {
                let operands = operands.iter().map(|operand| operand.substitute(replace));
                let is_conjunction = matches!(self, Self::And(_));
                Some(Predicate::combine_operands(operands.collect::<Option<_>>()?, is_conjunction))
            }
        }
    }

    /// Calls `visit` for each `In`.
    pub fn visit_sets<'a>(&'a self, visit: &mut impl FnMut(C, &'a ValueSet)) {
        match self {
            Self::In(column, set) => visit(*column, set),
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().for_each(|operand| operand.visit_sets(visit));
            }
        }
    }

    /// Returns the columns that the formula mentions.
    pub fn columns(&self) -> BTreeSet<C> {
        let mut columns = BTreeSet::new();
        self.visit_sets(&mut |column, _| {
            columns.insert(column);
        });
        columns
    }

    /// Returns a set that holds the value of `column` in every matching row.
    pub fn project(&self, column: C) -> ValueSet {
        match self {
            Self::In(other, set) if *other == column => set.clone(),
            Self::In(..) => ValueSet::all(),
            Self::And(operands) | Self::Or(operands) => {
                let sets: Vec<_> = operands.iter().map(|operand| operand.project(column)).collect();
                combine_sets(sets, matches!(self, Self::And(_)))
            }
        }
    }

    /// Returns the nesting depth of `And` and `Or`.
    pub fn depth(&self) -> usize {
        match self {
            Self::In(..) => 0,
            Self::And(operands) | Self::Or(operands) => {
                1 + operands.iter().map(Self::depth).max().unwrap_or(0)
            }
        }
    }

    fn combine_operands(mut pending: Vec<Self>, is_conjunction: bool) -> Self {
        let (identity, absorbing) =
            if is_conjunction { (Self::TRUE, Self::FALSE) } else { (Self::FALSE, Self::TRUE) };
        let mut sets_by_column: BTreeMap<C, Vec<ValueSet>> = BTreeMap::new();
        let mut operands = Vec::new();
        while let Some(operand) = pending.pop() {
            match (operand, is_conjunction) {
                (Self::In(column, set), _) => sets_by_column.entry(column).or_default().push(set),
                (Self::And(nested), true) | (Self::Or(nested), false) => pending.extend(nested),
                (operand, _) => operands.push(operand),
            }
        }
        for (column, sets) in sets_by_column {
            operands.push(Self::in_set(column, combine_sets(sets, is_conjunction)));
        }
        if operands.contains(&absorbing) {
            return absorbing;
        }
        operands.retain(|operand| *operand != identity);
        operands.sort();
        operands.dedup();
        match <[Self; 1]>::try_from(operands) {
            Ok([operand]) => operand,
            Err(operands) if is_conjunction => Self::And(operands),
            Err(operands) => Self::Or(operands),
        }
    }
}

fn combine_sets(sets: Vec<ValueSet>, is_conjunction: bool) -> ValueSet {
    match <[ValueSet; 1]>::try_from(sets) {
        Ok([set]) => set,
        Err(sets) if is_conjunction => {
            let complements: Vec<_> = sets.iter().map(ValueSet::complement).collect();
            ValueSet::union_all(&complements).complement()
        }
        Err(sets) => ValueSet::union_all(&sets),
    }
}

/// Decodes operands, and fails at `MAX_PREDICATE_DEPTH` before hostile input exhausts the stack.
fn deserialize_operands<'de, D: Deserializer<'de>, C: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<Predicate<C>>, D::Error> {
    thread_local! {
        static DEPTH: Cell<usize> = const { Cell::new(0) };
    }
    let depth = DEPTH.get();
    if depth == MAX_PREDICATE_DEPTH {
        return Err(D::Error::custom("predicate depth exceeds MAX_PREDICATE_DEPTH"));
    }
    DEPTH.set(depth + 1);
    let operands = Vec::deserialize(deserializer);
    DEPTH.set(depth);
    operands
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::encoding::{decode, encode};
    use crate::value::Value;

    fn generate_predicate(rng: &mut ChaCha8Rng, depth: u32) -> Predicate<usize> {
        if depth == 0 || rng.random_bool(0.3) {
            let set = (0..3).filter(|_| rng.random()).map(Value::Integer).collect();
            return Predicate::In(rng.random_range(0..3), set);
        }
        let operands = (0..rng.random_range(0..4)).map(|_| generate_predicate(rng, depth - 1));
        let operands = operands.collect();
        if rng.random() { Predicate::And(operands) } else { Predicate::Or(operands) }
    }

    #[test]
    fn transformations_preserve_meaning() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let original = generate_predicate(&mut rng, 3);
            let canonical = original
                .substitute(&mut |column, set| Some(Predicate::in_set(column, set.clone())))
                .unwrap();
            for index in 0..27 {
                let row = [index % 3, index / 3 % 3, index / 9].map(Value::Integer);
                let is_member = |column: usize, set: &ValueSet| set.contains(&row[column]);
                let expected = original.evaluate(&is_member);
                assert_eq!(canonical.evaluate(&is_member), expected);
                assert_eq!(original.complement().evaluate(&is_member), !expected);
                assert!(!expected || original.project(0).contains(&row[0]));
            }
        }
    }

    #[test]
    fn operand_order_does_not_change_the_canonical_form() {
        let [a, b, c] = [(0, 1), (1, 1), (0, 5)]
            .map(|(column, value)| Predicate::In(column, ValueSet::single(Value::Integer(value))));
        let nested = Predicate::or([c.clone(), Predicate::or([b.clone(), a.clone()])]);
        assert_eq!(Predicate::or([a, b, c]), nested);
    }

    #[test]
    fn decoding_limits_depth() {
        let deepest = (1..MAX_PREDICATE_DEPTH)
            .fold(Predicate::<u8>::TRUE, |inner, _| Predicate::Or(vec![inner]));
        assert!(decode::<Predicate<u8>>(&[1; 1_000_000]).is_err());
        assert!(decode::<Predicate<u8>>(&encode(&Predicate::And(vec![deepest.clone()]))).is_err());
        assert_eq!(decode(&encode(&deepest)), Ok(deepest));
    }
}
