//! Evaluates the filters of many views together.
//!
//! A *term* is a conjunction of conditions on single attributes, and nearly every filter is one
//! term. For a group of 64 terms, each value of an attribute has a mask of the terms that it does
//! not falsify. The AND of a row's masks decides all 64, with one test for each attribute.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOr, Range};

use multiversion::multiversion;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::value_set::ValueSet;

use super::condition::{AttributeCondition, TestedColumn};
use super::selection::{Selection, WORD_BITS, mark_nonzero_values};

/// The terms of all filters, and their truth in each row of a segment.
pub(super) struct TermTable {
    groups: Vec<TermGroup>,
}

/// A filter as a formula over the terms of a [`TermTable`].
#[derive(Clone)]
pub(super) enum Filter {
    Term(usize),
    And(Vec<Filter>),
    Or(Vec<Filter>),
}

/// For each attribute that a term tests, the values that it admits.
type Term<'a> = BTreeMap<AttributeId, &'a ValueSet>;

struct TermGroup {
    conditions: Vec<AttributeCondition>,
    /// The masks of the last rows, which do not fill a word of `bitmaps`.
    pending_masks: Vec<u64>,
    /// For each term, one bit for each row.
    bitmaps: Vec<Vec<u64>>,
}

impl TermTable {
    /// Compiles `predicates`. The filter of a predicate that is constantly TRUE is `None`.
    pub fn new<'a>(
        predicates: impl Iterator<Item = &'a Predicate<AttributeId>>,
    ) -> (Self, Vec<Option<Filter>>) {
        let mut indexes = BTreeMap::new();
        let filters = predicates
            .map(|predicate| (!predicate.is_true()).then(|| Filter::new(predicate, &mut indexes)))
            .collect();
        let mut terms = vec![Term::new(); indexes.len()];
        indexes.into_iter().for_each(|(term, index)| terms[index] = term);
        (Self { groups: terms.chunks(WORD_BITS).map(TermGroup::new).collect() }, filters)
    }

    pub fn term_count(&self) -> usize {
        self.groups.iter().map(|group| group.bitmaps.len()).sum()
    }

    pub fn list_conditions(&self) -> impl Iterator<Item = &AttributeCondition> {
        self.groups.iter().flat_map(|group| &group.conditions)
    }

    /// Evaluates the terms on `row_count` rows, and returns the rows that it appends. With
    /// `may_omit_rows`, those can be only the rows in which some term holds.
    pub fn add_rows(
        &mut self,
        columns: &BTreeMap<AttributeId, TestedColumn>,
        row_count: usize,
        may_omit_rows: bool,
    ) -> Selection {
        let masks: Vec<_> =
            self.groups.iter_mut().map(|group| group.compute_masks(columns, row_count)).collect();
        let selection = match may_omit_rows {
            true => select_matching_rows(&masks, row_count),
            false => Selection::Range(0..row_count),
        };
        for (group, masks) in self.groups.iter_mut().zip(&masks) {
            group.append_masks(&selection.select_values(masks));
        }
        selection
    }

    /// Ends a segment.
    pub fn complete_bitmaps(&mut self) {
        for group in self.groups.iter_mut().filter(|group| !group.pending_masks.is_empty()) {
            group.append_masks(&[0; WORD_BITS][group.pending_masks.len()..]);
        }
    }

    /// Returns those of a complete segment's `rows` that pass `filter`.
    pub fn select_rows(&self, filter: &Filter, rows: Range<usize>) -> Selection {
        Selection::from_bitmap(&self.compute_bitmap(filter, rows.end.div_ceil(WORD_BITS)), rows)
    }

    /// Prepares for the next segment. Unless it `keeps_codes`, values are numbered anew.
    pub fn restart(&mut self, keeps_codes: bool) {
        for group in &mut self.groups {
            group.bitmaps.iter_mut().for_each(Vec::clear);
            if !keeps_codes {
                group.conditions.iter_mut().for_each(AttributeCondition::clear_codes);
            }
        }
    }

    fn compute_bitmap(&self, filter: &Filter, word_count: usize) -> Cow<'_, [u64]> {
        let (operands, identity, combine): (_, _, fn(u64, u64) -> u64) = match filter {
            Filter::Term(index) => {
                return self.groups[index / WORD_BITS].bitmaps[index % WORD_BITS][..word_count]
                    .into();
            }
            Filter::And(operands) => (operands, u64::MAX, u64::bitand),
            Filter::Or(operands) => (operands, 0, u64::bitor),
        };
        let mut bitmap = vec![identity; word_count];
        for operand in operands {
            for (word, &other) in bitmap.iter_mut().zip(&*self.compute_bitmap(operand, word_count))
            {
                *word = combine(*word, other);
            }
        }
        bitmap.into()
    }
}

impl Filter {
    /// Compiles `predicate`, and numbers its new terms in `term_indexes`.
    fn new<'a>(
        predicate: &'a Predicate<AttributeId>,
        term_indexes: &mut BTreeMap<Term<'a>, usize>,
    ) -> Self {
        if let Predicate::Or(operands) = predicate {
            return Self::Or(
                operands.iter().map(|operand| Self::new(operand, term_indexes)).collect(),
            );
        }
        let (mut term, mut operands) = (Term::new(), Vec::new());
        for conjunct in predicate.conjuncts() {
            match conjunct {
                Predicate::In(attribute, set) if !term.contains_key(attribute) => {
                    term.insert(*attribute, set);
                }
                _ => operands.push(Self::new(conjunct, term_indexes)),
            }
        }
        let next_index = term_indexes.len();
        let term = Self::Term(*term_indexes.entry(term).or_insert(next_index));
        if operands.is_empty() {
            return term;
        }
        operands.push(term);
        Self::And(operands)
    }
}

impl TermGroup {
    fn new(terms: &[Term]) -> Self {
        let mut sets_by_attribute = BTreeMap::<_, Vec<_>>::new();
        for (index, term) in terms.iter().enumerate() {
            for (&attribute, &set) in term {
                sets_by_attribute.entry(attribute).or_default().push((1 << index, set));
            }
        }
        let conditions = (sets_by_attribute.into_iter())
            .map(|(attribute, sets)| AttributeCondition::new(attribute, &sets));
        let bitmaps = vec![Vec::new(); terms.len()];
        Self { conditions: conditions.collect(), pending_masks: Vec::new(), bitmaps }
    }

    /// Returns the mask of the terms that hold in each row.
    fn compute_masks(
        &mut self,
        columns: &BTreeMap<AttributeId, TestedColumn>,
        row_count: usize,
    ) -> Vec<u64> {
        let mut row_masks = vec![u64::MAX >> (WORD_BITS - self.bitmaps.len()); row_count];
        for condition in &mut self.conditions {
            condition.test_rows(columns[&condition.attribute], &mut row_masks);
        }
        row_masks
    }

    fn append_masks(&mut self, masks: &[u64]) {
        self.pending_masks.extend_from_slice(masks);
        let (blocks, _) = self.pending_masks.as_chunks_mut();
        transpose_blocks(blocks);
        for (term_index, bitmap) in self.bitmaps.iter_mut().enumerate() {
            bitmap.extend(blocks.iter().map(|block| block[term_index]));
        }
        let row_count = blocks.len() * WORD_BITS;
        self.pending_masks.drain(..row_count);
    }
}

/// Selects the rows with a bit in the masks of any group, or all rows if that is most of them.
fn select_matching_rows(masks_by_group: &[Vec<u64>], row_count: usize) -> Selection {
    let mut bitmap = vec![0; row_count.div_ceil(WORD_BITS)];
    masks_by_group.iter().for_each(|masks| mark_nonzero_values(masks, &mut bitmap));
    let match_count: u32 = bitmap.iter().map(|word| word.count_ones()).sum();
    match match_count as usize > row_count / 2 {
        true => Selection::Range(0..row_count),
        false => Selection::from_bitmap(&bitmap, 0..row_count),
    }
}

/// Transposes each block as a matrix of bits.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn transpose_blocks(blocks: &mut [[u64; WORD_BITS]]) {
    for block in blocks {
        swap_quadrants::<32>(block);
        swap_quadrants::<16>(block);
        swap_quadrants::<8>(block);
        swap_quadrants::<4>(block);
        swap_quadrants::<2>(block);
        swap_quadrants::<1>(block);
    }
}

/// Swaps the off-diagonal quadrants of every aligned square of `2 * SIZE` bits on a side.
#[inline(always)]
fn swap_quadrants<const SIZE: usize>(block: &mut [u64; WORD_BITS]) {
    let low_halves = u64::MAX / ((1 << SIZE) + 1);
    for square in block.chunks_exact_mut(2 * SIZE) {
        let (upper_rows, lower_rows) = square.split_at_mut(SIZE);
        for (upper, lower) in upper_rows.iter_mut().zip(lower_rows) {
            let difference = (*upper >> SIZE ^ *lower) & low_halves;
            *upper ^= difference << SIZE;
            *lower ^= difference;
        }
    }
}
