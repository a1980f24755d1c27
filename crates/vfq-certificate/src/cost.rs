//! What a result adds to the cost of a certificate. The leader applies this function to estimates of
//! a typical owner, and each owner to its own rows and cells.
//!
//! `journal/certificate-costs.md` compares the rates with measurements.

use std::hash::{BuildHasher, Hash};
use std::ops::AddAssign;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vfq_catalog::cardinality::estimate_key_count;
use vfq_catalog::scan_cost::{counts_population, estimate_scan_cost, estimate_sorted_share};
use vfq_core::base_schema::{AGE, BASE_ATTRIBUTE_COUNT, SERVICE_DATE};
use vfq_core::ids::{AttributeId, PinId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, Domain};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::Dimension;
use vfq_row_proof::row_sum::list_slots;

use crate::coverage::{Conjunction, MAX_COLUMN_COUNT, expand_filter};
use crate::sections::{MAX_VALUE_COUNT, MAX_VERSION_COUNT, compute_section_key, get_binding_rank};

/// In a set of [`ScanLoad::base_columns`], the marks of a span with retractions.
const MARKS_BIT: u64 = 1 << 63;
/// The leader leaves any further rows to their owner's own budget.
const MAX_ESTIMATED_ROW_COUNT: u64 = 3_000_000;

// Nanoseconds of one core. The rates are those of a loaded machine, or above.
const SECTION_NS: u64 = 30_000_000;
/// For each row of a section, and for each row of each of its columns.
const SECTION_ROW_NS: u64 = 400;
const COLUMN_ROW_NS: u64 = 400;
/// With pending retractions, a section marks each row and opens each page.
const MARKED_ROW_NS: u64 = 1_000;
const MARKED_PAGE_NS: u64 = 60_000;
/// For a base column, and for an announced one.
const COLUMN_NS: [u64; 2] = [10_000_000, 40_000_000];
/// For each distinct key of an announced column: a number, and a text.
const KEY_NS: [u64; 2] = [5_000, 40_000];
const TERM_NS: u64 = 40_000;
const THRESHOLD_NS: u64 = 500;
/// For each cell, and again for each of its measures.
const CELL_NS: u64 = 1_000;
const PIECE_NS: u64 = 20_000;
/// The time of three verifiers.
const VERIFIED_PIECE_NS: u64 = 30_000;
/// For each term and each claimed value of its groupings: if the term merges with others before
/// the grouping is bound, and otherwise.
const STEP_NS: [u64; 2] = [50, 1_000];
/// For each row that a job reads: in the passes of the base columns, and in those of each other.
const ROW_NS: u64 = 10;
const PASS_ROW_NS: u64 = 4;
/// Counts of the population need no rows, until thousands of classes exceed the prover's memory.
/// Then a row costs [`POPULATION_ROW_FACTOR`] times as much as in another job.
pub(crate) const FREE_POPULATION_JOB_COUNT: u64 = 2_048;
const POPULATION_ROW_FACTOR: u64 = 4;
/// An owner charges a cheaper job or result each time, instead of storing its key.
const MIN_STORED_JOB_NS: u64 = 2_000_000;

// Bytes of memory that the prover holds for all sections together.
/// Besides its cells. The prover does not keep the encoding of its scan.
const RESULT_MEMORY_BYTES: u64 = 450;
const TERM_MEMORY_BYTES: u64 = 200;
/// For each threshold of a distinct condition, besides its encoding: its key, and its piece.
const THRESHOLD_MEMORY_BYTES: u64 = 28;
/// For each piece of a section's plan.
pub(crate) const PIECE_MEMORY_BYTES: u64 = 280;

// Bytes of the certificate.
const SECTION_UPLOAD_BYTES: u64 = 20_000;
const COLUMN_UPLOAD_BYTES: u64 = 5_000;
const KEY_UPLOAD_BYTES: [u64; 2] = [1, 2];
const COMMITMENT_BYTES: u64 = 32;
/// The rows of a part of the row sum. Each part repeats the pieces.
const PART_ROW_COUNT: u64 = 1 << 20;

/// The prover keeps a table for each distinct set of ages, which counts as this many pieces.
const AGE_SET_PIECE_COUNT: u64 = 16;
/// The values of a grouping with more are charged again for each list of groupings that has it,
/// since such lists can fill sections of their own.
const MAX_SHARED_VALUE_COUNT: u64 = 1 << 13;

/// A collision spares an analyst a charge, so it must not be predictable.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// An amount of each resource that a certificate takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// The CPU time.
    pub time_ns: u64,
    /// The memory that does not depend on the sections.
    pub memory_bytes: u64,
    /// The size of the certificate.
    pub upload_bytes: u64,
}

/// The rows that one statement is about. Each span pays for its own sections.
#[derive(Debug, Clone, Copy)]
pub struct SpanSize {
    pub(crate) key: u64,
    pub(crate) is_pinned: bool,
    /// The version of the owner's root. A scan has one result for each.
    pub(crate) version: u64,
    row_count: u64,
    marked_page_count: u64,
}

/// The size of an owner's result.
#[derive(Debug, Clone, Copy)]
pub struct ResultSize {
    /// The owner's live rows.
    pub row_count: u64,
    /// The rows that its index has read.
    pub read_row_count: u64,
    /// The number of cells.
    pub cell_count: u64,
    /// The size of the encoded cells.
    pub cell_bytes: u64,
}

/// What a result adds to a certificate. The default is that of a scan that is not covered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ScanLoad {
    /// The part that no other result shares.
    pub(crate) time_ns: u64,
    pub(crate) memory_bytes: u64,
    /// The hash of a costly scan, whose repeated result an owner charges only for memory.
    pub(crate) scan_hash: Option<u64>,
    /// The hash of the section key, or `None` for that of the base attributes.
    pub(crate) section: Option<u64>,
    /// Bit 0 is the section itself, and bit `i + 1` base attribute `i`.
    pub(crate) base_columns: u64,
    pub(crate) announced_columns: Vec<AnnouncedColumn>,
    pub(crate) groupings: SmallVec<[GroupingLoad; 2]>,
    pub(crate) jobs: SmallVec<[Job; 1]>,
    /// The hash of each value at which the scan divides a column, and the hash and the memory of
    /// each condition. These are the same for all owners, so only the leader lists them.
    #[serde(skip)]
    pub(crate) thresholds: Vec<(AttributeId, u64)>,
    #[serde(skip)]
    pub(crate) conditions: Vec<(u64, u64)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct AnnouncedColumn {
    pub attribute: AttributeId,
    pub column_group: u32,
    key_count: u64,
    /// A lower bound of the live rows in which the column is NULL.
    null_row_count: u64,
    is_text: bool,
}

/// The values that a result claims in one grouping.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct GroupingLoad {
    pub hash: u32,
    pub value_count: u64,
    /// The most distinct values in all results with `hash`.
    pub max_value_count: u64,
    /// The time of the result's terms for each of the values that all those results claim.
    pub step_ns: u64,
}

/// The rows of one filter. The prover reads them once for all that differ only in their dates.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Job {
    pub hash: u64,
    pub time_ns: u64,
    /// The time without a condition on the date.
    pub max_time_ns: u64,
    pub counts_population: bool,
}

pub(crate) fn compute_hash(value: impl Hash) -> u64 {
    HASHER.hash_one(value)
}

impl Cost {
    pub(crate) fn multiply_by(self, count: u64) -> Self {
        let [time_ns, memory_bytes, upload_bytes] =
            self.list_amounts().map(|amount| amount.saturating_mul(count));
        Self { time_ns, memory_bytes, upload_bytes }
    }

    pub(crate) fn list_amounts(self) -> [u64; 3] {
        [self.time_ns, self.memory_bytes, self.upload_bytes]
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.time_ns = self.time_ns.saturating_add(other.time_ns);
        self.memory_bytes = self.memory_bytes.saturating_add(other.memory_bytes);
        self.upload_bytes = self.upload_bytes.saturating_add(other.upload_bytes);
    }
}

impl SpanSize {
    /// Returns the span of a reply at `root` in `period`. Its sections are charged again after as
    /// many versions as a section holds, and whenever the rows have doubled.
    pub fn from_root(period: u64, pin: Option<PinId>, root: &OwnerRoot) -> Self {
        let OwnerRoot { version, row_count, ref counters, .. } = *root;
        let retraction_count = counters.count_pending_retractions();
        let span = Self::new(
            compute_hash((
                period,
                pin,
                version / MAX_VERSION_COUNT as u64,
                row_count.checked_ilog2(),
            )),
            pin.is_some(),
            row_count + 2 * retraction_count,
            if retraction_count > 0 { counters.page_count.max(1) } else { 0 },
        );
        Self { version, ..span }
    }

    /// Returns the span of a typical owner with `row_count` rows.
    pub fn estimate(pin: Option<PinId>, row_count: u64) -> Self {
        let row_count = row_count.min(MAX_ESTIMATED_ROW_COUNT);
        Self::new(compute_hash(pin), pin.is_some(), row_count, 0)
    }

    /// `key` identifies the span. `marked_page_count` is 0 unless retractions are pending.
    pub fn new(key: u64, is_pinned: bool, row_count: u64, marked_page_count: u64) -> Self {
        Self { key, is_pinned, version: 0, row_count, marked_page_count }
    }

    /// Returns `columns`, with the marks if retractions are pending.
    pub(crate) fn add_marks(&self, columns: u64) -> u64 {
        if self.marked_page_count > 0 { columns | MARKS_BIT } else { columns }
    }

    /// Returns the cost of `columns`, a subset of a result of [`Self::add_marks`].
    pub(crate) fn compute_base_cost(&self, columns: u64) -> Cost {
        let column_count = ((columns & !MARKS_BIT) >> 1).count_ones();
        let mut cost = self.compute_column_cost(false).multiply_by(column_count.into());
        if columns & 1 == 1 {
            cost.time_ns += SECTION_NS + SECTION_ROW_NS * self.row_count;
            cost.upload_bytes += SECTION_UPLOAD_BYTES + self.row_count / 5;
        }
        if columns & MARKS_BIT != 0 {
            cost.time_ns +=
                MARKED_ROW_NS * self.row_count + MARKED_PAGE_NS * self.marked_page_count;
            cost.upload_bytes += COMMITMENT_BYTES * self.marked_page_count;
        }
        cost
    }

    /// Returns the size of the commitments of one column group of announced attributes.
    pub(crate) fn compute_opening_bytes(&self) -> u64 {
        self.row_count / 5
    }

    /// Returns an upper bound of the keys of `column` in the tables of all parts.
    pub(crate) fn count_keys(&self, column: &AnnouncedColumn) -> u64 {
        let non_null_count = self.row_count.saturating_sub(column.null_row_count);
        (column.key_count * self.count_parts()).min(non_null_count + self.count_parts())
    }

    /// Returns the cost of a claimed value. It includes a share of the further
    /// section that [`MAX_VALUE_COUNT`] values need.
    pub(crate) fn compute_value_cost(&self) -> Cost {
        let Cost { time_ns, upload_bytes, .. } =
            self.compute_base_cost(self.add_marks((2 << BASE_ATTRIBUTE_COUNT) - 1));
        Cost {
            time_ns: PIECE_NS + time_ns / MAX_VALUE_COUNT as u64,
            memory_bytes: 0,
            upload_bytes: self.count_parts() + upload_bytes / MAX_VALUE_COUNT as u64,
        }
    }

    /// Returns the cost of a new threshold, which divides the column of every asked owner.
    pub(crate) fn compute_threshold_cost(&self) -> Cost {
        let mut cost = self.compute_value_cost();
        cost +=
            Cost { time_ns: VERIFIED_PIECE_NS, memory_bytes: PIECE_MEMORY_BYTES, upload_bytes: 0 };
        cost
    }

    pub(crate) fn compute_column_cost(&self, is_announced: bool) -> Cost {
        Cost {
            time_ns: COLUMN_NS[usize::from(is_announced)] + COLUMN_ROW_NS * self.row_count,
            memory_bytes: 0,
            upload_bytes: COLUMN_UPLOAD_BYTES + self.row_count / 50,
        }
    }

    fn count_parts(&self) -> u64 {
        self.row_count.div_ceil(PART_ROW_COUNT)
    }
}

impl AnnouncedColumn {
    pub(crate) fn get_key_cost(&self) -> Cost {
        let index = usize::from(self.is_text);
        Cost { time_ns: KEY_NS[index], memory_bytes: 0, upload_bytes: KEY_UPLOAD_BYTES[index] }
    }
}

impl ScanLoad {
    /// Returns the load of an owner's result. `count_groups` must return an upper bound of the
    /// distinct keys that a partition has in all rows, and `count_non_null` one of the live rows
    /// with a value. `scan` must be valid for `schema`.
    pub fn from_result(
        scan: &RowScan,
        schema: &[Attribute],
        size: ResultSize,
        count_groups: impl Fn(AttributeId, &Partition) -> u64,
        count_non_null: impl Fn(AttributeId) -> u64,
    ) -> Self {
        let (attributes, conjuncts) = (list_attributes(scan), scan.filter.conjuncts());
        // Nearly every filter is one conjunction, which needs no expansion.
        let conjunction_count = if conjuncts.iter().all(|it| matches!(it, Predicate::In(..))) {
            (scan.patients.is_none() && attributes.len() <= MAX_COLUMN_COUNT).then_some(1)
        } else {
            expand_filter(scan).map(|conjunctions| conjunctions.len() as u64)
        };
        let Some(conjunction_count) = conjunction_count else { return Self::default() };
        let mut load = Self::new(scan, schema, &attributes, conjunction_count, size, count_groups);
        for column in &mut load.announced_columns {
            column.null_row_count = size.row_count.saturating_sub(count_non_null(column.attribute));
        }
        load.scan_hash = (load.time_ns >= MIN_STORED_JOB_NS).then(|| compute_hash(scan));
        let (row_ns, counts_population) =
            (conjunction_count * compute_row_time_ns(scan, &attributes), counts_population(scan));
        // The index has counts of the population, and reads few of the rows that the prover may.
        let read_row_count = if counts_population { size.row_count } else { size.read_row_count };
        let (time_ns, max_time_ns) = (row_ns * read_row_count, row_ns * size.row_count);
        if time_ns < MIN_STORED_JOB_NS && !counts_population {
            load.time_ns += time_ns;
        } else {
            let others =
                conjuncts.iter().filter(|it| !matches!(it, Predicate::In(SERVICE_DATE, _)));
            let hash = hash_job(scan, SmallVec::<[_; 8]>::from_iter(others));
            load.jobs.push(Job { hash, time_ns, max_time_ns, counts_population });
        }
        load
    }

    /// Estimates the load at a typical owner of `span`. `scan` must be valid for `schema`.
    pub fn estimate(scan: &RowScan, schema: &[Attribute], span: &SpanSize) -> Self {
        let Some(conjunctions) = expand_filter(scan) else { return Self::default() };
        let (attributes, row_count) = (list_attributes(scan), span.row_count);
        let cell_bytes = estimate_scan_cost(scan, schema, row_count).result_bytes;
        let cell_count = cell_bytes / (2 + 3 * scan.measures.len() as u64);
        let size = ResultSize { row_count, read_row_count: 0, cell_count, cell_bytes };
        let count_groups = |attribute, partition: &Partition| {
            let level = if let Partition::Level(level) = partition { *level } else { Level::Exact };
            (estimate_key_count(Dimension::new(attribute, level), schema) as u64).min(row_count)
        };
        let mut load =
            Self::new(scan, schema, &attributes, conjunctions.len() as u64, size, count_groups);

        let conditions = conjunctions.iter().flatten().map(|(&id, set)| (id, set.boundaries()));
        let classes = scan.groups.iter().filter_map(|grouping| match &grouping.partition {
            Partition::Classes(classes) => Some((grouping.attribute, &classes.boundaries[..])),
            _ => None,
        });
        for (id, values) in conditions.chain(classes) {
            load.thresholds.extend(values.iter().map(|value| (id, compute_hash(value))));
            let bytes = THRESHOLD_MEMORY_BYTES * values.len() as u64 + count_bytes(values);
            load.conditions.push((compute_hash((id, values)), bytes));
        }
        let age_grouping = scan.groups.iter().find(|grouping| grouping.attribute == AGE);
        for ages in conjunctions.iter().map(|conjunction| (conjunction.get(&AGE), age_grouping)) {
            let hash = compute_hash(ages);
            load.thresholds.extend((0..AGE_SET_PIECE_COUNT).map(|index| (AGE, hash ^ index)));
        }
        let row_ns = compute_row_time_ns(scan, &attributes);
        let jobs =
            conjunctions.into_iter().map(|sets| Job::estimate(scan, sets, row_count, row_ns));
        load.jobs = jobs.collect();
        load
    }

    /// Returns the load without its jobs, thresholds and conditions.
    fn new(
        scan: &RowScan,
        schema: &[Attribute],
        attributes: &[AttributeId],
        conjunction_count: u64,
        ResultSize { cell_count, cell_bytes, .. }: ResultSize,
        count_groups: impl Fn(AttributeId, &Partition) -> u64,
    ) -> Self {
        let section = compute_section_key(attributes);
        let section = (section[..] != [0]).then(|| compute_hash(section));
        let mut load = Self { section, base_columns: 1, ..Self::default() };
        let mut slots = list_slots(schema).enumerate();
        for &attribute in attributes {
            if attribute.index() < BASE_ATTRIBUTE_COUNT {
                load.base_columns |= 2 << attribute.index();
            } else {
                let key_count = count_groups(attribute, &Partition::Level(Level::Exact));
                let domain = schema[attribute.index()].value_type.domain();
                let is_text = matches!(domain, Domain::Texts { .. });
                let slot = slots.find(|&(index, _)| index == attribute.index());
                let (_, (column_group, ..)) =
                    slot.expect("the attributes ascend within the schema");
                load.announced_columns.push(AnnouncedColumn {
                    attribute,
                    column_group,
                    key_count,
                    null_row_count: 0,
                    is_text,
                });
            }
        }
        let (mut threshold_count, mut last_rank) = (0, 0);
        scan.filter.visit_sets(&mut |id, set| {
            threshold_count += conjunction_count * set.boundaries().len() as u64;
            last_rank = last_rank.max(get_binding_rank(id));
        });
        let ranks = scan.groups.iter().map(|grouping| get_binding_rank(grouping.attribute));
        let last_rank = ranks.fold(last_rank, usize::max);
        let term_count = conjunction_count * scan.measures.len().max(1) as u64;
        for grouping @ RowGrouping { attribute, partition } in &scan.groups {
            if let Partition::Classes(classes) = partition {
                threshold_count += term_count * classes.boundaries.len() as u64;
                continue;
            }
            let max_value_count = count_groups(*attribute, partition);
            let groups = (max_value_count > MAX_SHARED_VALUE_COUNT).then_some(&scan.groups);
            let value_count = cell_count.min(max_value_count);
            load.groupings.push(GroupingLoad {
                hash: compute_hash((grouping, groups)) as u32,
                value_count,
                // Values that exceed one section are claimed again in the next.
                max_value_count: Some(max_value_count)
                    .filter(|&count| count <= MAX_VALUE_COUNT as u64)
                    .unwrap_or(u32::MAX.into()),
                step_ns: term_count
                    * STEP_NS[usize::from(get_binding_rank(*attribute) < last_rank)],
            });
        }
        load.time_ns = TERM_NS * term_count
            + THRESHOLD_NS * threshold_count
            + CELL_NS * cell_count * (1 + scan.measures.len() as u64);
        load.memory_bytes = RESULT_MEMORY_BYTES + TERM_MEMORY_BYTES * term_count + cell_bytes;
        load
    }
}

/// Estimates the encoded size of `values`.
fn count_bytes(values: &[Value]) -> u64 {
    values.iter().map(|value| value.as_text().map_or(4, |text| 1 + text.len() as u64)).sum()
}

/// Returns the distinct attributes of `scan`, ascending.
fn list_attributes(scan: &RowScan) -> SmallVec<[AttributeId; 8]> {
    let mut attributes = SmallVec::new();
    scan.visit_attributes(|id| attributes.push(id));
    attributes.sort_unstable();
    attributes.dedup();
    attributes
}

/// Returns the time for one row of one conjunction. A job is read again for each column before its
/// last one, and a section can have any of the announced attributes with a lower ID.
fn compute_row_time_ns(scan: &RowScan, attributes: &[AttributeId]) -> u64 {
    let column_count = attributes.last().map_or(0, |id| MAX_COLUMN_COUNT.min(id.index() + 1));
    let pass_count = column_count.saturating_sub(BASE_ATTRIBUTE_COUNT) as u64;
    let time_ns = ROW_NS + pass_count * (PASS_ROW_NS + attributes.len() as u64 / 2);
    let factor = if counts_population(scan) { POPULATION_ROW_FACTOR } else { 1 };
    factor * time_ns * scan.measures.len().max(1) as u64
}

/// `conditions` must lack that on the date.
fn hash_job(scan: &RowScan, conditions: impl Hash) -> u64 {
    let groups = scan.groups.iter().filter(|grouping| grouping.attribute != SERVICE_DATE);
    compute_hash((conditions, SmallVec::<[_; 4]>::from_iter(groups), &scan.measures))
}

impl Job {
    fn estimate(scan: &RowScan, mut conjunction: Conjunction, row_count: u64, row_ns: u64) -> Self {
        let dates = conjunction.remove(&SERVICE_DATE).unwrap_or_else(ValueSet::all);
        let hash = hash_job(scan, &conjunction);
        let select_rows = |row_count: u64, filter| {
            let scan = RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None };
            (row_count as f64 * estimate_sorted_share(&scan)) as u64
        };
        let conditions = conjunction.into_iter().map(|(id, set)| Predicate::In(id, set));
        let max_count = select_rows(row_count, Predicate::and(conditions));
        // The prover reads from the first to the last date.
        let (first, last) = (dates.ranges().next(), dates.ranges().last());
        let window = first.zip(last).map(|(first, last)| (first.0.clone(), last.1.cloned()));
        let count = match window {
            Some((start, end @ Some(_))) => {
                select_rows(max_count, Predicate::In(SERVICE_DATE, ValueSet::range(start, end)))
            }
            _ => max_count,
        };
        let (time_ns, max_time_ns) = (row_ns * count, row_ns * max_count);
        Self { hash, time_ns, max_time_ns, counts_population: counts_population(scan) }
    }
}
