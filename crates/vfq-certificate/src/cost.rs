//! Estimates what a scan adds to the cost of a certificate, and divides a period's capacity among
//! analysts. `journal/certificates-at-the-owner.md` compares the rates with measurements.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use vfq_catalog::scan_cost::{counts_population, estimate_scan_cost, estimate_sorted_share};
use vfq_core::base_schema::{AGE, SERVICE_DATE};
use vfq_core::ids::{AttributeId, MemberId, PinId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value_set::ValueSet;

use crate::coverage::{Conjunction, expand_filter};

/// The most pieces into which the scans of one period may divide a column.
pub const MAX_PIECE_COUNT: u64 = 1 << 18;
/// An owner with more rows is expected to have proportionally more cores.
const MAX_CHARGED_ROW_COUNT: u64 = 3_000_000;
/// An analyst may use this multiple of the capacity that stays free. So one alone gets four fifths,
/// and no number of analysts exhausts the capacity.
const FREE_CAPACITY_MULTIPLE: u64 = 4;

// Nanoseconds of the prover and of three verifiers.
const TERM_NS: u64 = 40_000;
const ROW_NS: u64 = 10;
/// For each row of a pin, whose scans have a certificate of their own.
const OPENED_ROW_NS: u64 = 4_000;
const THRESHOLD_NS: u64 = 500;
const PIECE_NS: u64 = 50_000;
const RESULT_BYTE_NS: u64 = 180;
/// Counts of the population need no rows, until thousands of sets of ages exceed the prover's memory.
/// Then a row costs this many times [`ROW_NS`], and the owner's own budget sees none of them.
const POPULATION_ROW_FACTOR: u64 = 4;
/// The prover keeps a table for each distinct set of ages, which counts as this many pieces.
const AGE_SET_PIECE_COUNT: u64 = 16;

/// A collision spares an analyst a charge, so it must not be predictable.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// What a covered scan adds to a certificate.
#[derive(Debug, Clone, Default)]
pub struct ScanLoad {
    /// Without the costs of jobs and of new pieces.
    cpu_time_ns: u64,
    jobs: Vec<Job>,
    /// The hash of each value at which the scan divides a column.
    thresholds: Vec<(AttributeId, u64)>,
}

/// The rows of one conjunction. The prover reads them once for all that differ only in their dates.
#[derive(Debug, Clone)]
struct Job {
    hash: u64,
    time_ns: u64,
    /// The time without a condition on the date.
    max_time_ns: u64,
}

/// The reason that a request is refused until the period of its budget ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum BudgetError {
    #[error("certifying the query takes {cost_ms} ms of CPU, and {available_ms} ms are left")]
    CpuTime { cost_ms: u64, available_ms: u64 },
    #[error(
        "the conditions of the query divide a column at {count} new values, and {available} are left"
    )]
    Pieces { count: u64, available: u64 },
}

/// The use of one capacity in one period.
#[derive(Default)]
pub struct Shares {
    total: u64,
    by_analyst: HashMap<MemberId, u64>,
}

/// The scans that the leader has admitted in one period.
#[derive(Default)]
pub struct CostEstimator {
    cpu_time_ns: Shares,
    /// The time that each job has been charged.
    jobs: HashMap<u64, u64>,
    columns: HashMap<AttributeId, (HashSet<u64>, Shares)>,
}

/// Returns the time that a prover spends on `row_count` rows that a scan with `measure_count`
/// measures reads.
pub fn estimate_row_time_ns(row_count: u64, measure_count: usize) -> u64 {
    row_count.saturating_mul(ROW_NS * measure_count.max(1) as u64)
}

impl ScanLoad {
    /// Estimates the load at a typical owner with `row_count` rows. It is zero for a scan that is
    /// not covered. `scan` must be valid for `schema`.
    pub fn estimate(
        scan: &RowScan,
        schema: &[Attribute],
        row_count: u64,
        pin: Option<PinId>,
    ) -> Self {
        let Some(conjunctions) = expand_filter(scan) else { return Self::default() };
        let row_count = row_count.min(MAX_CHARGED_ROW_COUNT);
        let classes = scan.groups.iter().filter_map(|grouping| match &grouping.partition {
            Partition::Classes(classes) => Some((grouping.attribute, &classes.boundaries[..])),
            _ => None,
        });
        let conditions = conjunctions.iter().flatten().map(|(&id, set)| (id, set.boundaries()));
        let mut thresholds =
            Vec::from_iter(conditions.chain(classes).flat_map(|(id, values)| {
                values.iter().map(move |value| (id, HASHER.hash_one(value)))
            }));
        let costs_ns = [
            TERM_NS * (conjunctions.len() * scan.measures.len().max(1)) as u64,
            THRESHOLD_NS * thresholds.len() as u64,
            RESULT_BYTE_NS * estimate_scan_cost(scan, schema, row_count).result_bytes,
        ];
        let age_grouping = scan.groups.iter().find(|grouping| grouping.attribute == AGE);
        for ages in conjunctions.iter().map(|conjunction| (conjunction.get(&AGE), age_grouping)) {
            let hash = HASHER.hash_one(ages);
            thresholds.extend((0..AGE_SET_PIECE_COUNT).map(|index| (AGE, hash ^ index)));
        }
        let jobs = conjunctions.into_iter().map(|sets| Job::estimate(scan, sets, row_count, pin));
        let time_ns = OPENED_ROW_NS * row_count;
        let jobs = jobs.chain(pin.map(|pin| Job {
            hash: HASHER.hash_one(pin),
            time_ns,
            max_time_ns: time_ns,
        }));
        Self { cpu_time_ns: costs_ns.iter().sum(), jobs: jobs.collect(), thresholds }
    }
}

impl Job {
    fn estimate(
        scan: &RowScan,
        mut conjunction: Conjunction,
        row_count: u64,
        pin: Option<PinId>,
    ) -> Self {
        let dates = conjunction.remove(&SERVICE_DATE).unwrap_or_else(ValueSet::all);
        let groups = Vec::from_iter(scan.groups.iter().filter(|it| it.attribute != SERVICE_DATE));
        let hash = HASHER.hash_one((&conjunction, groups, &scan.measures, pin));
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
        let factor = if counts_population(scan) { POPULATION_ROW_FACTOR } else { 1 };
        let [time_ns, max_time_ns] = [count, max_count]
            .map(|count| estimate_row_time_ns(factor * count, scan.measures.len()));
        Self { hash, time_ns, max_time_ns }
    }
}

impl Shares {
    /// Returns the greatest amount that `analyst` may add, out of `capacity`.
    pub fn get_available(&self, analyst: MemberId, capacity: u64) -> u64 {
        let allowed = FREE_CAPACITY_MULTIPLE.saturating_mul(capacity.saturating_sub(self.total));
        let used = self.by_analyst.get(&analyst).copied().unwrap_or(0);
        allowed.saturating_sub(used) / (FREE_CAPACITY_MULTIPLE + 1)
    }

    /// Charges `amount` to `analyst`, or with `None` only to the total.
    pub fn add_usage(&mut self, analyst: Option<MemberId>, amount: u64) {
        self.total += amount;
        if let Some(analyst) = analyst {
            *self.by_analyst.entry(analyst).or_default() += amount;
        }
    }

    /// Returns the sum of all charges.
    pub fn get_total(&self) -> u64 {
        self.total
    }
}

impl CostEstimator {
    /// Charges all of `loads` to `analyst`, or none. All analysts together get `cpu_time`.
    pub fn charge_scans<'a>(
        &mut self,
        analyst: MemberId,
        loads: impl Iterator<Item = &'a ScanLoad>,
        cpu_time: Duration,
    ) -> Result<(), BudgetError> {
        let (mut cost_ns, mut new_thresholds) = (0, BTreeMap::<_, HashSet<u64>>::new());
        let mut jobs = HashMap::<u64, u64>::default();
        for load in loads {
            cost_ns += load.cpu_time_ns;
            for Job { hash, time_ns, max_time_ns } in &load.jobs {
                let charged_ns = jobs.entry(*hash).or_insert(*self.jobs.get(hash).unwrap_or(&0));
                let added_ns = max_time_ns.saturating_sub(*charged_ns).min(*time_ns);
                (cost_ns, *charged_ns) = (cost_ns + added_ns, *charged_ns + added_ns);
            }
            for &(id, hash) in &load.thresholds {
                if self.columns.get(&id).is_none_or(|(known, _)| !known.contains(&hash)) {
                    new_thresholds.entry(id).or_default().insert(hash);
                }
            }
        }
        for (&id, hashes) in &new_thresholds {
            let (_, shares) = self.columns.entry(id).or_default();
            let (count, available) =
                (hashes.len() as u64, shares.get_available(analyst, MAX_PIECE_COUNT));
            if count > available {
                return Err(BudgetError::Pieces { count, available });
            }
            cost_ns += PIECE_NS * count;
        }
        let capacity_ns = u64::try_from(cpu_time.as_nanos()).unwrap_or(u64::MAX);
        let available_ns = self.cpu_time_ns.get_available(analyst, capacity_ns);
        if cost_ns > available_ns {
            let (cost_ms, available_ms) = (cost_ns.div_ceil(1_000_000), available_ns / 1_000_000);
            return Err(BudgetError::CpuTime { cost_ms, available_ms });
        }
        self.cpu_time_ns.add_usage(Some(analyst), cost_ns);
        self.jobs.extend(jobs);
        for (id, hashes) in new_thresholds {
            let (known, shares) = self.columns.entry(id).or_default();
            shares.add_usage(Some(analyst), hashes.len() as u64);
            known.extend(hashes);
        }
        Ok(())
    }

    /// Returns the sum of the charged CPU times.
    pub fn get_charged_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_time_ns.total)
    }
}
