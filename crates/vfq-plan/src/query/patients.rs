//! What a statement computes for each patient.
//!
//! Each such value is a *derived column*, which conditions and groups name like an attribute.

use vfq_core::base_schema::{DIAGNOSIS_CODE, DRUG_CODE};
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{MAX_WINDOW_DAYS, PatientAggregate};
use vfq_core::schema::{Attribute, MAX_MAGNITUDE, MAX_ROW_COUNT, ValueType};
use vfq_core::value_set::ValueSet;

use super::{GroupExpression, OwnerColumn, QueryColumn};

/// The identifier of a derived column has its kind from this bit on, which no attribute reaches.
const KIND_SHIFT: u32 = 29;
/// Its index follows from this bit on, above the attribute of an extreme.
const INDEX_SHIFT: u32 = 20;
const MAX_SUM: i64 = MAX_MAGNITUDE * MAX_ROW_COUNT as i64;
/// The most scans into which [`separate_conditions`] divides one.
pub const MAX_PART_COUNT: usize = 24;

/// The part of a query that reads the patient key. Conditions test the key only for NULL.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Patients {
    /// The patient key.
    pub key: AttributeId,
    /// The definition of each [`DerivedColumn::Count`] and [`DerivedColumn::Sum`]. The conditions
    /// have no derived column but [`DerivedColumn::DaysSinceIndex`].
    pub aggregates: Vec<(Predicate<QueryColumn>, PatientAggregate)>,
    /// A patient's index date is the least `service_date` of the rows that match this.
    pub index_filter: Predicate<QueryColumn>,
    /// The query has a result only if every row that matches this has a patient key,
    pub keyed_filter: Predicate<QueryColumn>,
    /// and if no row matches this. Otherwise scans would omit patients without an index date.
    pub undated_filter: Predicate<QueryColumn>,
    /// The owners at which a row without a key would make a `NOT IN` unknown for all owners.
    pub negated_owners: Predicate<OwnerColumn>,
    /// Whether histograms count patients instead of records.
    pub is_per_patient: bool,
    /// A patient counts once for each value of these, as in `SELECT DISTINCT patient_id, sex`.
    pub distinct_keys: Vec<GroupExpression>,
}

/// A value that depends on other rows of the same patient.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DerivedColumn {
    /// The count with this index into [`Patients::aggregates`].
    Count(usize),
    /// The sum with this index into [`Patients::aggregates`], or 0 without a value.
    Sum(usize),
    /// A minimum or a maximum of the attribute. Only the parser has these, and knows the index.
    Extreme(usize, AttributeId),
    /// A row's `service_date` less its patient's index date.
    DaysSinceIndex,
}

impl DerivedColumn {
    /// The limit on an index.
    pub const MAX_COUNT: usize = 1 << (KIND_SHIFT - INDEX_SHIFT);

    /// Returns the derived column with `id`, unless that is an attribute's.
    pub fn from_id(id: AttributeId) -> Option<Self> {
        let index = (id.0 >> INDEX_SHIFT) as usize % Self::MAX_COUNT;
        match id.0 >> KIND_SHIFT {
            1 => Some(Self::Count(index)),
            2 => Some(Self::Sum(index)),
            3 => Some(Self::Extreme(index, AttributeId(id.0 % (1 << INDEX_SHIFT)))),
            4 => Some(Self::DaysSinceIndex),
            _ => None,
        }
    }

    /// Returns an identifier above those of all attributes.
    pub fn to_id(self) -> AttributeId {
        let (kind, index, attribute) = match self {
            Self::Count(index) => (1, index, 0),
            Self::Sum(index) => (2, index, 0),
            Self::Extreme(index, attribute) => (3, index, attribute.0),
            Self::DaysSinceIndex => (4, 0, 0),
        };
        AttributeId(kind << KIND_SHIFT | (index as u32) << INDEX_SHIFT | attribute)
    }

    /// Returns the type of the values.
    pub fn get_type(self, schema: &[Attribute]) -> &ValueType {
        match self {
            Self::Count(_) => &ValueType::Integer { min: 0, max: MAX_ROW_COUNT as i64 },
            Self::Sum(_) => &const { ValueType::Integer { min: -MAX_SUM, max: MAX_SUM } },
            Self::Extreme(_, attribute) => &schema[attribute.index()].value_type,
            Self::DaysSinceIndex => {
                &const { ValueType::Integer { min: -MAX_WINDOW_DAYS, max: MAX_WINDOW_DAYS } }
            }
        }
    }
}

impl From<DerivedColumn> for QueryColumn {
    fn from(column: DerivedColumn) -> Self {
        Self::Attribute(column.to_id())
    }
}

impl Patients {
    /// Returns the part of a query that only counts patients.
    pub fn new(key: AttributeId) -> Self {
        Self {
            key,
            aggregates: Vec::new(),
            index_filter: Predicate::FALSE,
            keyed_filter: Predicate::FALSE,
            undated_filter: Predicate::FALSE,
            negated_owners: Predicate::FALSE,
            is_per_patient: false,
            distinct_keys: Vec::new(),
        }
    }

    /// Iterates over `index_filter`, `keyed_filter`, `undated_filter` and those of `aggregates`.
    pub fn list_filters(&self) -> impl Iterator<Item = &Predicate<QueryColumn>> {
        let aggregate_filters = self.aggregates.iter().map(|(filter, _)| filter);
        [&self.index_filter, &self.keyed_filter, &self.undated_filter]
            .into_iter()
            .chain(aggregate_filters)
    }
}

/// Returns `filter` with each test that `decide` knows the value of replaced by that.
pub fn decide_tests<C: Copy + Ord>(
    filter: &Predicate<C>,
    decide: impl Fn(C, &ValueSet) -> Option<bool>,
) -> Predicate<C> {
    let filter = filter.substitute(&mut |column, set| {
        Some(match decide(column, set) {
            Some(true) => Predicate::TRUE,
            Some(false) => Predicate::FALSE,
            None => Predicate::In(column, set.clone()),
        })
    });
    filter.expect("every column has a replacement")
}

/// Divides `filter` into filters on disjoint rows, in which no conjunct tests both a row and an
/// aggregate. Returns `None` if that takes more than [`MAX_PART_COUNT`].
pub fn separate_conditions<C: Copy + Ord>(
    filter: &Predicate<C>,
    is_row_column: &impl Fn(C) -> bool,
    is_aggregate: &impl Fn(C) -> bool,
) -> Option<Vec<Predicate<C>>> {
    let (mut pending, mut parts) = (vec![filter.clone()], Vec::new());
    for _ in 0..8 * MAX_PART_COUNT {
        let Some(filter) = pending.pop() else {
            return (parts.len() <= MAX_PART_COUNT).then_some(parts);
        };
        let mut row_test = None;
        for conjunct in
            filter.conjuncts().iter().filter(|it| it.columns().into_iter().any(is_aggregate))
        {
            conjunct.visit_sets(&mut |column, set| {
                row_test = row_test.or(is_row_column(column).then_some((column, set)))
            });
        }
        let Some((column, set)) = row_test else {
            parts.push(filter);
            continue;
        };
        for values in
            [set.complement(), set.clone()].map(|set| set.intersection(&filter.project(column)))
        {
            let rest = decide_tests(&filter, |other, set| {
                let is_true = values.is_subset(set);
                (other == column && (is_true || values.intersection(set).is_empty()))
                    .then_some(is_true)
            });
            pending.extend(
                Some(Predicate::and([Predicate::in_set(column, values), rest]))
                    .filter(|part| !part.is_false()),
            );
        }
    }
    None
}

/// Returns true only if `conclusion` holds wherever `premise` does.
pub fn implies<C: Copy + Ord>(premise: &Predicate<C>, conclusion: &Predicate<C>) -> bool {
    match (premise, conclusion) {
        _ if premise == conclusion => true,
        (_, Predicate::And(operands)) => operands.iter().all(|operand| implies(premise, operand)),
        (Predicate::Or(operands), _) => operands.iter().all(|operand| implies(operand, conclusion)),
        (Predicate::In(column, set), Predicate::In(other, superset)) => {
            column == other && set.is_subset(superset)
        }
        (Predicate::And(operands), _) if operands.contains(conclusion) => true,
        (_, Predicate::Or(operands)) => operands.iter().any(|operand| implies(premise, operand)),
        (Predicate::And(operands), _) => {
            operands.iter().any(|operand| implies(operand, conclusion))
        }
    }
}

/// Returns a filter that some row of each patient in `cohort` matches. `get_filter` returns the
/// filter of a derived count or sum.
pub fn find_required_rows<C: Copy + Ord + From<AttributeId>>(
    cohort: &Predicate<C>,
    get_filter: &impl Fn(C) -> Option<Predicate<C>>,
) -> Predicate<C> {
    match cohort {
        Predicate::In(column, set) => {
            get_filter(*column).filter(|_| !set.contains(&0.into())).unwrap_or(Predicate::TRUE)
        }
        Predicate::Or(operands) => {
            Predicate::or(operands.iter().map(|operand| find_required_rows(operand, get_filter)))
        }
        Predicate::And(operands) => {
            select_narrowest(operands.iter().map(|operand| find_required_rows(operand, get_filter)))
        }
    }
}

/// Returns the one of `filters` for which owners probably read the fewest rows, or TRUE.
pub fn select_narrowest<C: Copy + Ord + From<AttributeId>>(
    filters: impl Iterator<Item = Predicate<C>>,
) -> Predicate<C> {
    let rank_filter = |filter: &Predicate<C>| {
        let has_code = |column| [DIAGNOSIS_CODE, DRUG_CODE].map(C::from).contains(&column);
        let needs_code = !filter.evaluate(&|column, _| !has_code(column));
        (!filter.is_false(), !needs_code, std::cmp::Reverse(filter.conjuncts().len()))
    };
    filters.min_by_key(rank_filter).unwrap_or(Predicate::TRUE)
}
