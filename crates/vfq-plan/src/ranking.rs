//! Tables of the most frequent codes, from the counts of ranges of codes.
//!
//! A range's count bounds that of each key in it. So a plan can give only the candidates a range of
//! their own. If enough of them exceed every other range, they are the table. The scans keep their
//! filters, so the boundaries in a plan decide only whether there is a result.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use crate::query::{
    HavingColumn, Output, OwnerColumn, Patients, Query, QueryColumn, ScalarFunction, Term,
};
use crate::result_group::ResultGroup;
use crate::{EvaluationError, Quantity};

/// The last row's count in a hint is at least this multiple of the count of each range of several
/// keys. With 2, up to half of the samples gave undecided ranges: journal/most-frequent-codes.md.
const COUNT_MARGIN: u64 = 3;
/// The margin is twice that for a sample of this many owners, whose specialties inflate its last row.
const SMALL_SAMPLE_SIZE: u64 = 2;
/// A hint with a lower count in its last row is mostly noise, and its plan would show owners the
/// codes of a few records.
const MIN_LAST_COUNT: u64 = 30;

/// What makes a query a table of the most frequent codes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ranking {
    /// The code attribute of the only group key.
    pub attribute: AttributeId,
    /// The length of the key, if that is a prefix.
    pub prefix_length: Option<usize>,
    /// What the first sort key counts, in descending order.
    pub quantity: Quantity,
    /// The sum of `OFFSET` and `LIMIT`, at least 1.
    pub row_count: usize,
    count_term: Term,
}

/// A ranking with the start of each of its ranges. NULL is a range of its own.
#[derive(Debug, Clone)]
pub(super) struct CodeRanges {
    ranking: Ranking,
    starts: BTreeSet<Value>,
}

impl Ranking {
    /// Returns `None` unless the keys with the greatest counts decide the result of `query`, errors
    /// included.
    pub fn find(query: &Query, schema: &[Attribute]) -> Option<Self> {
        let [group] = &query.groups[..] else { return None };
        let (key, first_key) = (group.as_scalar()?, query.order.first()?);
        let prefix_length = match key.function {
            ScalarFunction::Truncate(Level::Exact) => None,
            ScalarFunction::Truncate(Level::Prefix(length)) => Some(length.into()),
            _ => return None,
        };
        let (attribute, count_term) = (key.column.attribute()?, first_key.term);
        let counts = [Term::CountRows, Term::CountPatients, Term::Count(attribute)];
        // A minimum of the count only shortens the table.
        let is_min_count = |condition: &Predicate<_>| {
            matches!(condition, Predicate::In(HavingColumn::Difference(term, Term::Constant { .. }), signs)
                if *term == count_term && signs.contains(&1.into()) && !signs.contains(&(-1).into()))
        };
        // The disclosure limit allows a cohort only a few ranges of codes.
        let has_cohort = |patients: &Patients| {
            !(patients.aggregates.is_empty() && patients.index_filter.is_false())
                || patients.is_per_patient
                || !patients.distinct_keys.is_empty()
        };
        let row_count = query.limit.filter(|&limit| limit > 0)?.checked_add(query.offset)?;
        let is_ranking = matches!(schema.get(attribute.index())?.value_type, ValueType::Code { .. })
            && first_key.is_descending
            && counts.contains(&count_term)
            // A formula can overflow in a group that is not returned.
            && !query.order.iter().any(|key| matches!(key.term, Term::Formula(_)))
            && query.having.conjuncts().iter().all(is_min_count)
            && query.list_histograms().is_empty()
            && !query.patients.as_ref().is_some_and(has_cohort);
        let row_count = row_count.try_into().ok().filter(|_| is_ranking)?;
        let quantity = Quantity::for_term(count_term, schema);
        Some(Self { attribute, prefix_length, quantity, row_count, count_term })
    }

    /// Returns the query whose rows are the key and the count of each group of `query` among
    /// `codes`, at the owners with `owner_ids`.
    pub fn build_hint_query(&self, query: &Query, codes: ValueSet, owner_ids: ValueSet) -> Query {
        let outputs = [Term::Key(0), self.count_term];
        let conditions = [
            query.filter.clone(),
            Predicate::in_set(self.attribute.into(), codes),
            Predicate::in_set(QueryColumn::Owner(OwnerColumn::Id), owner_ids.clone()),
        ];
        let owner_conditions =
            [query.owner_filter.clone(), Predicate::in_set(OwnerColumn::Id, owner_ids)];
        Query {
            outputs: outputs.map(|term| Output { name: String::new(), term }).into(),
            filter: Predicate::and(conditions),
            owner_filter: Predicate::and(owner_conditions),
            announced_attributes: query.announced_attributes.clone(),
            groups: query.groups.clone(),
            patients: query.patients.as_ref().map(|patients| Patients::new(patients.key)),
            ..Query::default()
        }
    }

    /// Returns boundaries that decide the ranking if its counts are roughly proportional to `hint`,
    /// which has the ascending keys of `owner_count` owners. Returns `None` if it has too few keys or
    /// records.
    pub fn choose_boundaries(
        &self,
        hint: &[(Value, u64)],
        owner_count: u64,
    ) -> Option<BTreeSet<String>> {
        let last_count = self.find_last_count(hint.iter().map(|&(_, count)| count));
        if last_count < MIN_LAST_COUNT {
            return None;
        }
        let max_count = last_count.saturating_mul(owner_count)
            / (COUNT_MARGIN * (owner_count + SMALL_SAMPLE_SIZE));
        let (mut boundaries, mut range_count, mut previous_key) = (BTreeSet::new(), 0, "");
        for (key, count) in hint.iter().filter_map(|(key, count)| Some((key.as_text()?, *count))) {
            if count > max_count {
                let codes = self.list_codes(key);
                let ends = codes.boundaries().iter().filter_map(Value::as_text);
                boundaries.extend(ends.map(str::to_owned));
                range_count = 0;
            } else if range_count + count > max_count {
                let mut prefixes = (1..key.len()).filter_map(|length| key.get(..length));
                let separator = prefixes.find(|&prefix| prefix > previous_key);
                boundaries.insert(separator.unwrap_or(key).to_owned());
                range_count = count;
            } else {
                range_count += count;
            }
            previous_key = key;
        }
        Some(boundaries)
    }

    /// Returns the count of the last row among keys with `counts`, or 0 if they are too few.
    fn find_last_count(&self, counts: impl Iterator<Item = u64>) -> u64 {
        let mut counts = Vec::from_iter(counts);
        let index = counts.len().checked_sub(self.row_count);
        index.map_or(0, |index| *counts.select_nth_unstable(index).1)
    }

    /// Returns the codes whose group has `key`.
    fn list_codes(&self, key: &str) -> ValueSet {
        match self.prefix_length == Some(key.len()) {
            true => ValueSet::with_prefix(key),
            false => ValueSet::single(key.into()),
        }
    }
}

impl CodeRanges {
    /// Returns `None` if one of `boundaries` is not ASCII, or divides the codes of a prefix.
    pub fn new(ranking: Ranking, boundaries: &BTreeSet<String>) -> Option<Self> {
        let max_length = ranking.prefix_length.unwrap_or(usize::MAX);
        let is_valid = |text: &String| text.is_ascii() && (1..=max_length).contains(&text.len());
        let starts = boundaries.iter().map(String::as_str).chain([""]).map(Value::from);
        boundaries.iter().all(is_valid).then(|| Self { ranking, starts: starts.collect() })
    }

    /// Returns the partition in which each range is a class. Its start is the key of its group.
    pub fn to_partition(&self) -> Partition {
        let boundaries = Vec::from_iter(self.starts.iter().cloned());
        Partition::Classes(Classes { classes: (0..=boundaries.len() as u32).collect(), boundaries })
    }

    /// Fails unless the first [`Ranking::row_count`] of `groups` each have one key, and a greater
    /// count than every range of several keys. Such a range is then neither returned nor deciding.
    pub fn check_groups(&self, groups: &[ResultGroup]) -> Result<(), EvaluationError> {
        let ranges = Vec::from_iter(groups.iter().map(|group| {
            let start = &group.keys[0];
            let end = self.starts.range((Excluded(start), Unbounded)).next();
            let codes = ValueSet::range(start.clone(), end.cloned());
            let has_one_key =
                start.as_text().is_none_or(|key| self.ranking.list_codes(key) == codes);
            (codes, has_one_key, group.get_total(self.ranking.count_term, None).non_null_count)
        }));
        let list_counts = |has_one_key| {
            ranges.iter().filter(move |range| range.1 == has_one_key).map(|range| range.2)
        };
        let last_count = self.ranking.find_last_count(list_counts(true));
        if last_count > list_counts(false).max().unwrap_or(0) {
            return Ok(());
        }
        // Appends must not make a range that is close to the last row fail the next plan.
        let contenders = ranges.iter().filter(|range| range.2 >= last_count - last_count / 4);
        Err(EvaluationError::UndecidedRanking(ValueSet::union_all(
            contenders.map(|range| &range.0),
        )))
    }
}
