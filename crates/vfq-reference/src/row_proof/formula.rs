//! Steps 3 and 4 of "Scan proof": a function of one row, whose sum over all rows the cells determine.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use curve25519_dalek::Scalar;
use vfq_sql::model::*;

use super::affine::list_powers;
use super::argument::Argument;
use super::columns::{Column, Columns, Key, MARK};
use super::marks::MarkChallenges;

const MAX_FACTORS: usize = 6;

/// A function of one row. Every formula is 0 on padding.
#[derive(Clone)]
pub enum Formula {
    One,
    /// The sum of the terms, and of the word in each slot times its weight.
    Leaf(Vec<Term>, Vec<(usize, Scalar)>),
    /// A complement is 1 minus the product.
    Product {
        factors: Vec<Formula>,
        is_complement: bool,
    },
}

/// `steps(key)`, for the key of `attribute`.
#[derive(Clone)]
pub struct Term {
    pub attribute: AttributeId,
    pub steps: Steps,
}

/// A function of a column's key: the value from each listed key on. The key 0 is always listed.
pub type Steps = BTreeMap<Key, Scalar>;

impl Formula {
    /// Returns the terms of each leaf. The factor 1 counts as a leaf without terms.
    pub fn list_leaves(&self) -> Vec<&[Term]> {
        match self {
            Self::One => vec![&[]],
            Self::Leaf(terms, _) => vec![terms],
            Self::Product { factors, .. } => factors.iter().flat_map(Self::list_leaves).collect(),
        }
    }
}

pub fn evaluate_steps(steps: &Steps, key: &Key) -> Scalar {
    *steps.range(..=key.clone()).next_back().expect("the key 0 is listed").1
}

/// Returns the formula of `scan` and the sum that `cells` imply.
pub fn build_formula(
    scan: &RowScan,
    cells: &Cells,
    columns: &Columns,
    marks: Option<&MarkChallenges>,
    transcript: &mut Argument,
) -> Result<(Formula, Scalar)> {
    let (mut factors, mut terms, mut slot_weights) = (Vec::new(), Vec::new(), Vec::new());
    let mut cell_sums = Vec::from_iter(cells.values().map(|totals| Scalar::from(totals.count)));
    for (index, &attribute) in scan.measures.iter().enumerate() {
        let (count_weight, key_weight) = (transcript.draw()?, transcript.draw()?);
        let constant = Scalar::from(u8::from(index == 0));
        let steps = Steps::from([(vec![0], constant), (vec![1], constant + count_weight)]);
        terms.push(Term { attribute, steps });
        slot_weights.push((columns[&attribute].find_slot(), key_weight));
        let Domain::Integers { min, .. } = columns[&attribute].value_type.domain() else {
            unreachable!("a statement sums only numeric attributes");
        };
        for (cell_sum, totals) in cell_sums.iter_mut().zip(cells.values()) {
            let MeasureTotal { non_null_count, sum } = totals.measures[index];
            let key_sum = sum - i128::from(non_null_count) * i128::from(min - 1);
            *cell_sum += count_weight * Scalar::from(non_null_count);
            *cell_sum += key_weight * Scalar::from(u128::try_from(key_sum)?);
        }
    }
    if !scan.measures.is_empty() {
        factors.push(Formula::Leaf(terms, slot_weights));
    }

    let mut conjuncts = scan.filter.conjuncts().to_vec();
    for (index, RowGrouping { attribute, partition }) in scan.groups.iter().enumerate() {
        let values = BTreeSet::from_iter(cells.keys().map(|key| &key[index]));
        let powers = list_powers(transcript.draw()?, values.len() + 1);
        let weights = BTreeMap::from_iter(values.into_iter().zip(powers.iter().copied()));
        for (cell_sum, key) in cell_sums.iter_mut().zip(cells.keys()) {
            *cell_sum *= weights[&key[index]];
        }
        let column = &columns[attribute];
        let mut steps = build_group_steps(column, partition, &weights, powers[weights.len()]);
        conjuncts.retain(|conjunct| match conjunct {
            Predicate::In(other, set) if other == attribute => {
                steps = multiply_steps(&steps, &build_set_steps(column, set, false));
                false
            }
            _ => true,
        });
        factors.push(Formula::Leaf(vec![Term { attribute: *attribute, steps }], Vec::new()));
    }
    factors.extend(conjuncts.iter().map(|conjunct| convert_filter(conjunct, false, columns)));
    if let Some(marks) = marks {
        let values = [Scalar::ONE, Scalar::ZERO, Scalar::ZERO, marks.unmatched_weight];
        let steps = (0..).map(|mark| vec![mark]).zip(values).collect();
        factors.push(Formula::Leaf(vec![Term { attribute: MARK, steps }], Vec::new()));
    }
    Ok((build_product(factors, false), cell_sums.iter().sum()))
}

fn convert_filter(filter: &Predicate<AttributeId>, is_negated: bool, columns: &Columns) -> Formula {
    let (operands, is_disjunction) = match filter {
        Predicate::And(operands) => (operands, false),
        Predicate::Or(operands) => (operands, true),
        Predicate::In(attribute, set) => {
            let steps = build_set_steps(&columns[attribute], set, is_negated);
            return Formula::Leaf(vec![Term { attribute: *attribute, steps }], Vec::new());
        }
    };
    let factors = operands.iter().map(|operand| convert_filter(operand, is_disjunction, columns));
    build_product(factors.collect(), is_negated != is_disjunction)
}

/// Returns a product of 1 to `MAX_FACTORS` factors.
pub fn build_product(mut factors: Vec<Formula>, is_complement: bool) -> Formula {
    if factors.is_empty() {
        factors.push(Formula::One);
    }
    while factors.len() > MAX_FACTORS {
        factors = factors.chunks(MAX_FACTORS).map(|run| build_product(run.into(), false)).collect();
    }
    Formula::Product { factors, is_complement }
}

/// Returns the function that is 1 in `set` and 0 elsewhere, or the reverse if `is_negated`.
fn build_set_steps(column: &Column, set: &ValueSet, is_negated: bool) -> Steps {
    let starts = [vec![0; column.word_count]].into_iter().chain(column.list_thresholds(set));
    let values = [is_negated, !is_negated].map(|is_one| Scalar::from(u8::from(is_one)));
    starts.zip(values.into_iter().cycle()).collect()
}

/// Returns the function that has `weights` in the claimed groups, and `other_weight` elsewhere.
fn build_group_steps(
    column: &Column,
    partition: &Partition,
    weights: &BTreeMap<&Value, Scalar>,
    other_weight: Scalar,
) -> Steps {
    let mut starts = vec![(Value::Null, other_weight)];
    if let Partition::Classes(classes) = partition {
        for start in [&Value::Null].into_iter().chain(&classes.boundaries) {
            let weight = weights.get(&partition.apply(start)).unwrap_or(&other_weight);
            starts.push((start.clone(), *weight));
        }
    } else {
        for (group, &weight) in weights {
            let [start, end] = find_group_range(partition, group);
            starts.extend([(start, weight), (end, other_weight)]);
        }
    }
    // Of several starts with one threshold, the last one remains.
    let steps =
        starts.iter().filter_map(|(start, weight)| Some((column.find_threshold(start)?, *weight)));
    steps.collect()
}

/// Returns the inclusive start and the exclusive end of the values in `group`.
fn find_group_range(partition: &Partition, group: &Value) -> [Value; 2] {
    match (partition, group) {
        (_, Value::Null) => [Value::Null, Value::MIN_NON_NULL],
        (Partition::Level(level), &Value::Integer(key)) => {
            [key, key + 1].map(|key| level.find_start(&key.into()))
        }
        (Partition::SundayWeek, &Value::Integer(week)) => {
            [week, week + 1].map(|week| (7 * week - 4).into())
        }
        (_, &Value::Integer(week)) => [week, week + 1].map(|week| (7 * week - 3).into()),
        (&Partition::Level(Level::Prefix(length)), Value::Text(text))
            if text.len() == length.into() =>
        {
            [group.clone(), Value::Text(format!("{text}{}", char::MAX).into())]
        }
        (_, Value::Text(text)) => [group.clone(), Value::Text(format!("{text}\0").into())],
    }
}

fn multiply_steps(left: &Steps, right: &Steps) -> Steps {
    let keys = left.keys().chain(right.keys());
    keys.map(|key| (key.clone(), evaluate_steps(left, key) * evaluate_steps(right, key))).collect()
}
