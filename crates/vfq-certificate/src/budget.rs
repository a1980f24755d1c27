//! Divides the capacity for certificates among analysts. The leader and each owner have a budget.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use vfq_core::ids::{AttributeId, MemberId};

use crate::cost::{
    Cost, FREE_POPULATION_JOB_COUNT, GroupingLoad, Job, ScanLoad, SpanSize, compute_hash,
};
use crate::sections::MAX_VALUE_COUNT;

/// The most pieces into which the scans of one budget may divide a column.
pub const MAX_PIECE_COUNT: u64 = 1 << 18;
/// The most values that one result may claim. No division into sections reduces their memory.
const MAX_RESULT_VALUE_COUNT: u64 = 2 * MAX_VALUE_COUNT as u64;
/// A third of the shortest delay of a deadline. An owner's sections can take longer than a short period.
const MIN_BUDGET_DURATION: Duration = Duration::from_secs(10);
const MAX_MEMORY_BYTES: u64 = 768 << 20;
/// For the analysts, and for the base sections. The sum is at most what a certifier accepts.
const MAX_UPLOAD_BYTES: [u64; 2] = [144 << 20, 112 << 20];
/// An analyst may use this multiple of the capacity that stays free. So one alone gets about four
/// fifths, and no number of analysts exhausts the capacity.
const FREE_CAPACITY_MULTIPLE: u64 = 4;
/// Below this fraction of the capacity, a charge costs no lookup of the analyst.
const UNATTRIBUTED_DIVISOR: u64 = 4;

/// The reason that a request is refused until its budget ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum BudgetError {
    #[error("certifying the query takes {cost_ms} ms of CPU, and {available_ms} ms are left")]
    CpuTime { cost_ms: u64, available_ms: u64 },
    #[error("certifying the query takes {bytes} bytes of memory, and {available} are left")]
    Memory { bytes: u64, available: u64 },
    #[error("the query adds {bytes} bytes to a certificate, and {available} are left")]
    Upload { bytes: u64, available: u64 },
    #[error(
        "the conditions of the query divide a column at {count} new values, and {available} are left"
    )]
    Pieces { count: u64, available: u64 },
    #[error(
        "the groups of the query have {count} values, and {MAX_RESULT_VALUE_COUNT} are allowed"
    )]
    Values { count: u64 },
}

/// The time for which a budget lasts, and what its analysts may use together.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    /// A whole number of periods.
    pub duration: Duration,
    analysts: Cost,
    /// The most that one request may take, however much is free.
    request_time_ns: u64,
    /// For the base sections of current roots. Every analyst needs them, and only the owner's
    /// updates repeat them.
    base_sections: Cost,
}

/// The use of one resource.
#[derive(Default)]
struct Shares {
    total: u64,
    by_analyst: HashMap<MemberId, u64>,
}

/// The results that were admitted during one [`Capacity::duration`].
#[derive(Default)]
pub struct Budget {
    /// In the order of [`Cost::list_amounts`].
    shares: [Shares; 3],
    base_section_cost: Cost,
    /// By its key, the amount of each shared part of the plans that has been charged.
    amounts: HashMap<u64, u64>,
    columns: HashMap<AttributeId, (HashSet<u64>, Shares)>,
}

/// The charge of one request.
struct Charge<'a> {
    amounts: &'a mut HashMap<u64, u64>,
    /// Each changed key of `amounts` with its previous value, to undo a refused charge.
    previous_amounts: SmallVec<[(u64, u64); 8]>,
    cost: Cost,
    base_section_cost: Cost,
}

impl Capacity {
    /// Returns the capacity of an owner: half of `core_count` cores, and at least one. The base
    /// sections get twice that.
    pub fn for_owner(period: Duration, core_count: usize) -> Self {
        let duration = period * MIN_BUDGET_DURATION.div_duration_f64(period).ceil() as u32;
        let time_ns = duration.as_nanos() * core_count.max(2) as u128 / 2;
        let [analysts, base_sections] = MAX_UPLOAD_BYTES.map(|upload_bytes| Cost {
            time_ns: time_ns.try_into().unwrap_or(u64::MAX),
            memory_bytes: MAX_MEMORY_BYTES,
            upload_bytes,
        });
        let base_sections = Cost { time_ns: analysts.time_ns.saturating_mul(2), ..base_sections };
        Self { duration, analysts, request_time_ns: u64::MAX, base_sections }
    }

    /// Returns the capacity of one core, of which a request gets at most an analyst's share of one
    /// `period`. The base sections are left to each owner.
    pub fn for_leader(period: Duration) -> Self {
        let capacity = Self::for_owner(period, 1);
        let period_ns = period.as_nanos().try_into().unwrap_or(u64::MAX);
        Self {
            request_time_ns: period_ns / (FREE_CAPACITY_MULTIPLE + 1) * FREE_CAPACITY_MULTIPLE,
            base_sections: capacity.base_sections.multiply_by(u64::MAX),
            ..capacity
        }
    }
}

impl Shares {
    /// Returns the greatest amount that `analyst` may add, out of `capacity`.
    fn get_available(&self, analyst: MemberId, capacity: u64) -> u64 {
        let allowed = FREE_CAPACITY_MULTIPLE.saturating_mul(capacity.saturating_sub(self.total));
        let used = self.by_analyst.get(&analyst).copied().unwrap_or(0);
        allowed.saturating_sub(used) / (FREE_CAPACITY_MULTIPLE + 1)
    }

    fn needs_attribution(&self, amount: u64, capacity: u64) -> bool {
        amount > 0 && self.total.saturating_add(amount) > capacity / UNATTRIBUTED_DIVISOR
    }

    /// Charges `amount` to `analyst`, or with `None` only to the total.
    fn add_usage(&mut self, analyst: Option<MemberId>, amount: u64) {
        self.total += amount;
        if let Some(analyst) = analyst {
            *self.by_analyst.entry(analyst).or_default() += amount;
        }
    }
}

/// Fails if `cost` exceeds `available` in any resource.
fn require_amounts(cost: Cost, available: [u64; 3]) -> Result<(), BudgetError> {
    let [time_ns, memory_bytes, upload_bytes] = available;
    if cost.time_ns > time_ns {
        let (cost_ms, available_ms) = (cost.time_ns.div_ceil(1_000_000), time_ns / 1_000_000);
        Err(BudgetError::CpuTime { cost_ms, available_ms })
    } else if cost.memory_bytes > memory_bytes {
        Err(BudgetError::Memory { bytes: cost.memory_bytes, available: memory_bytes })
    } else if cost.upload_bytes > upload_bytes {
        Err(BudgetError::Upload { bytes: cost.upload_bytes, available: upload_bytes })
    } else {
        Ok(())
    }
}

impl Charge<'_> {
    /// Replaces the amount of `key` with the result of `update`, and returns the old and the new one.
    fn update_amount(&mut self, key: u64, update: impl FnOnce(u64) -> u64) -> [u64; 2] {
        let old = self.amounts.get(&key).copied().unwrap_or(0);
        let new = update(old);
        if new != old {
            self.amounts.insert(key, new);
            self.previous_amounts.push((key, old));
        }
        [old, new]
    }

    /// Adds `amount` to that of `key`, up to `max_amount`. Returns the increase and the total.
    fn add_amount(&mut self, key: u64, amount: u64, max_amount: u64) -> (u64, u64) {
        let [old, new] = self.update_amount(key, |old| (old + amount).min(max_amount).max(old));
        (new - old, new)
    }

    fn add_load(&mut self, load: &ScanLoad, span: &SpanSize) {
        // The prover holds each copy of a result, but proves only one.
        self.cost.memory_bytes += load.memory_bytes;
        if let Some(hash) = load.scan_hash
            && self.add_amount(compute_hash((span.key, span.version, hash)), 1, 1).0 == 0
        {
            return;
        }
        let section = compute_hash((span.key, load.section));
        let [old, new] =
            self.update_amount(section, |columns| span.add_marks(columns | load.base_columns));
        if load.section.is_none() && !span.is_pinned {
            self.base_section_cost += span.compute_base_cost(old ^ new);
        } else {
            self.cost += span.compute_base_cost(old ^ new);
        }
        for column in &load.announced_columns {
            let (key, key_count) =
                (compute_hash((section, column.attribute, 0)), span.count_keys(column).max(1));
            let [old, new] = self.update_amount(key, |old| old.max(key_count));
            self.cost += column.get_key_cost().multiply_by(new - old);
            if old == 0 {
                let (count, _) =
                    self.add_amount(compute_hash((section, column.column_group, 2)), 1, 1);
                self.cost += span.compute_column_cost(true);
                self.cost.upload_bytes += count * span.compute_opening_bytes();
            }
        }
        for &GroupingLoad { hash, value_count, max_value_count, step_ns } in &load.groupings {
            let key = compute_hash((section, hash, 1));
            let (count, total) = self.add_amount(key, value_count, max_value_count);
            self.cost += span.compute_value_cost().multiply_by(count);
            self.cost.time_ns += step_ns * total.min(value_count.max(MAX_VALUE_COUNT as u64));
        }
        for &Job { hash, time_ns, max_time_ns, counts_population } in &load.jobs {
            let key = compute_hash((section, hash));
            let is_free = counts_population
                && !self.amounts.contains_key(&key)
                && self.add_amount(span.key, 1, FREE_POPULATION_JOB_COUNT).0 > 0;
            if is_free {
                self.update_amount(key, |_| u64::MAX / 2);
            }
            self.cost.time_ns += self.add_amount(key, time_ns, max_time_ns).0;
        }
        for &(hash, bytes) in &load.conditions {
            self.cost.memory_bytes += self.add_amount(hash, bytes, bytes).0;
        }
        self.cost.time_ns += load.time_ns;
    }

    fn undo_changes(self) {
        for (key, amount) in self.previous_amounts.into_iter().rev() {
            _ = if amount == 0 {
                self.amounts.remove(&key)
            } else {
                self.amounts.insert(key, amount)
            };
        }
    }
}

impl Budget {
    /// Charges all of `loads` to the first of `askers` whose share suffices, or none to anybody.
    ///
    /// # Panics
    /// If `askers` is empty.
    pub fn charge_scans<'a>(
        &mut self,
        askers: impl IntoIterator<Item = MemberId>,
        loads: impl Iterator<Item = (&'a ScanLoad, &'a SpanSize)> + Clone,
        capacity: &Capacity,
    ) -> Result<(), BudgetError> {
        let mut counts = (loads.clone())
            .map(|(load, _)| load.groupings.iter().map(|grouping| grouping.value_count).sum());
        if let Some(count) = counts.find(|&count| count > MAX_RESULT_VALUE_COUNT) {
            return Err(BudgetError::Values { count });
        }
        let Self { shares, base_section_cost, amounts, columns } = self;
        let (previous_amounts, cost) = Default::default();
        let mut charge =
            Charge { amounts, previous_amounts, cost, base_section_cost: *base_section_cost };
        let mut new_thresholds = BTreeMap::<_, HashSet<u64>>::new();
        for (load, span) in loads {
            charge.add_load(load, span);
            for &(id, hash) in &load.thresholds {
                if !columns.entry(id).or_default().0.contains(&hash)
                    && new_thresholds.entry(id).or_default().insert(hash)
                {
                    charge.cost += span.compute_threshold_cost();
                }
            }
        }
        let (amounts, limits) = (charge.cost.list_amounts(), capacity.analysts.list_amounts());
        let is_attributed: [bool; 3] = std::array::from_fn(|index| {
            shares[index].needs_attribution(amounts[index], limits[index])
        });
        let check_payer = |analyst| {
            for (id, hashes) in &new_thresholds {
                let (count, available) =
                    (hashes.len() as u64, columns[id].1.get_available(analyst, MAX_PIECE_COUNT));
                if count > available {
                    return Err(BudgetError::Pieces { count, available });
                }
            }
            let get_available = |index: usize| match is_attributed[index] {
                true => shares[index].get_available(analyst, limits[index]),
                false => amounts[index],
            };
            require_amounts(charge.cost, std::array::from_fn(get_available))?;
            require_amounts(charge.cost, [capacity.request_time_ns, u64::MAX, u64::MAX])?;
            require_amounts(charge.base_section_cost, capacity.base_sections.list_amounts())?;
            Ok(analyst)
        };
        let mut results = askers.into_iter().map(check_payer);
        let first_result = results.next().expect("a scan has an asker");
        let payer = match first_result.or_else(|error| results.find_map(Result::ok).ok_or(error)) {
            Ok(payer) => payer,
            Err(error) => {
                charge.undo_changes();
                return Err(error);
            }
        };
        *base_section_cost = charge.base_section_cost;
        for (index, shares) in shares.iter_mut().enumerate() {
            shares.add_usage(is_attributed[index].then_some(payer), amounts[index]);
        }
        for (id, hashes) in new_thresholds {
            let (known, shares) = columns.entry(id).or_default();
            shares.add_usage(Some(payer), hashes.len() as u64);
            known.extend(hashes);
        }
        Ok(())
    }

    /// Keeps the charges, but lets later requests pay again for sections, values and literals.
    pub fn start_period(&mut self) {
        self.amounts.clear();
        self.columns.clear();
    }

    /// Returns the sum of the analysts' charges, and the cost of the base sections.
    pub fn get_charges(&self) -> [Cost; 2] {
        let [time_ns, memory_bytes, upload_bytes] = self.shares.each_ref().map(|it| it.total);
        [Cost { time_ns, memory_bytes, upload_bytes }, self.base_section_cost]
    }
}
