//! The admission of attestations and waivers, and the deadline of each period.
//!
//! The ledger is outside the state root, so clients do not receive it. Only an owner's overdue flag
//! is in its record.

mod reports;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use vfq_core::attestation::{
    Attestation, CERTIFIERS_PER_OWNER, MAX_EXCEPTION_COUNT, PeriodNumber,
    REQUIRED_ATTESTATION_COUNT, compute_deadline_delay_ms,
};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::RoundId;
use vfq_core::state::{OwnerRecord, OwnerStatus, Principal};

pub use self::reports::MAX_REPORT_BYTES;
use self::reports::Reports;
use crate::error::check_limit;
use crate::{Admission, Rejection, Replica};

/// The latest attestations of each certifier that [`Replica::find_attestations`] knows.
const INDEXED_ATTESTATION_COUNT: usize = 8_192;

/// For some periods, the rounds and the owners whose results in those can no longer be Certified.
pub type UnattestableOwners = Vec<(RangeInclusive<RoundId>, OwnerSet)>;

type AttestationIndex = VecDeque<(RangeInclusive<RoundId>, u64)>;

/// Which owners must certify which periods.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    periods: BTreeMap<PeriodNumber, Period>,
    /// Each owner's last waived period.
    waivers: Arc<BTreeMap<OwnerId, PeriodNumber>>,
    /// No owner becomes overdue for an earlier period.
    first_enforced_period: PeriodNumber,
    /// For each certifier, the rounds and the log index of its attestations, oldest first.
    indexes: BTreeMap<MemberId, Arc<AttestationIndex>>,
    /// Empty before format version 5, and encoded apart from the other fields.
    #[serde(skip)]
    pub reports: Arc<Reports>,
    /// The hash of the other fields.
    #[serde(skip)]
    digest: OnceLock<Hash>,
}

/// A period with a logged entry.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Period {
    /// The owners of its entries.
    owners: OwnerSet,
    attested: BTreeMap<MemberId, OwnerSet>,
    /// Has each of its rounds, and no other round. The range of the current period ends at
    /// [`RoundId::MAX`].
    rounds: RangeInclusive<RoundId>,
    /// `None` until the deadline.
    overdue: Option<OwnerSet>,
}

impl Ledger {
    pub fn get_digest(&self) -> Hash {
        *self.digest.get_or_init(|| {
            let digest = hash_value("vfq/certification-ledger/v1", self);
            match self.reports.is_empty() {
                true => digest,
                false => hash_value("vfq/certification-ledger/v2", &(digest, &self.reports)),
            }
        })
    }

    fn is_waived(&self, owner: OwnerId, period: PeriodNumber) -> bool {
        self.waivers.get(&owner).is_some_and(|&last_period| period <= last_period)
    }
}

impl Period {
    fn count_attestations(&self, owner: OwnerId) -> usize {
        self.attested.values().filter(|owners| owners.contains(owner)).count()
    }

    /// Forgets all but the overdue owners.
    fn retain_overdue_owners(&mut self) {
        self.owners = self.overdue.clone().unwrap_or_default();
        self.attested.retain(|_, attested| {
            *attested = self.owners.iter().filter(|&owner| attested.contains(owner)).collect();
            !attested.is_empty()
        });
    }
}

/// Queries.
impl Replica {
    /// Returns whether the registry still admits attestations of `period`.
    pub fn is_period_retained(&self, period: PeriodNumber) -> bool {
        self.ledger.periods.contains_key(&period)
    }

    /// Iterates over the periods that [`Self::is_period_retained`], ascending. Each comes with a range
    /// that has its rounds with entries, and with the owners of those.
    pub fn list_periods(
        &self,
    ) -> impl Iterator<Item = (PeriodNumber, RangeInclusive<RoundId>, &OwnerSet)> {
        let periods = self.ledger.periods.iter();
        periods.map(|(&number, period)| (number, period.rounds.clone(), &period.owners))
    }

    /// Returns whether `period` has ended, and none of its rounds admits further entries.
    pub fn is_period_closed(&self, period: PeriodNumber) -> bool {
        let clock_ms =
            self.open_rounds.get_first().map_or(self.catalog().clock_ms(), |first| first.1);
        period < clock_ms / self.catalog().limits().period_ms.max(1)
    }

    /// Returns whether the deadline of `period` has passed.
    pub fn is_past_deadline(&self, period: PeriodNumber) -> bool {
        self.catalog().clock_ms() >= self.compute_deadline_ms(period, 1)
    }

    /// Returns whether twice the deadline's delay has passed. Only overdue owners are attested then.
    pub fn is_period_expired(&self, period: PeriodNumber) -> bool {
        self.catalog().clock_ms() >= self.compute_deadline_ms(period, 2)
    }

    /// Returns whether an attestation of `owner` by `certifier` would be new in `period`.
    pub fn awaits_attestation(
        &self,
        period: PeriodNumber,
        owner: OwnerId,
        certifier: MemberId,
    ) -> bool {
        let catalog = self.catalog();
        self.ledger.periods.get(&period).is_some_and(|known| {
            known.owners.contains(owner)
                && known.attested.get(&certifier).is_none_or(|owners| !owners.contains(owner))
                && (!self.is_period_expired(period)
                    || known.overdue.as_ref().is_some_and(|overdue| overdue.contains(owner)))
        }) && !self.ledger.is_waived(owner, period)
            && (catalog.certifiers().count() <= CERTIFIERS_PER_OWNER
                || catalog.select_certifiers(owner).contains(&certifier))
    }

    /// Returns whether the steward has waived `period` for `owner`. Once the period has begun, that
    /// is final, and holds for every earlier one.
    pub fn is_waived(&self, period: PeriodNumber, owner: OwnerId) -> bool {
        self.ledger.is_waived(owner, period)
    }

    /// Returns the number of certifiers that have attested `owner` in a retained `period`.
    pub fn count_attestations(&self, period: PeriodNumber, owner: OwnerId) -> usize {
        self.ledger.periods.get(&period).map_or(0, |known| known.count_attestations(owner))
    }

    /// Returns for each certifier the log indexes of its attestations of the periods of `rounds`.
    pub fn find_attestations(&self, rounds: &[RoundId]) -> Vec<Vec<u64>> {
        let find_indexes = |all: &Arc<AttestationIndex>| {
            let found = all.iter().filter(|(range, _)| rounds.iter().any(|id| range.contains(id)));
            found.map(|&(_, index)| index).collect()
        };
        self.ledger.indexes.values().map(find_indexes).collect()
    }

    /// Returns the owners that lack attestations in the periods of `rounds` and will get no more,
    /// unlike their new results. Either that period is waived and the current one is not, or some of
    /// the certifiers whose attestations completed it are no longer theirs.
    pub fn find_unattestable_owners(&self, rounds: &[RoundId]) -> UnattestableOwners {
        let catalog = self.catalog();
        let is_unattestable = |number, period: &Period, owner| {
            let count_current = || {
                let certifiers = catalog.select_certifiers(owner);
                let attested = certifiers.iter().filter_map(|id| period.attested.get(id));
                attested.filter(|owners| owners.contains(owner)).count()
            };
            (self.is_waived(number, owner)
                || period.count_attestations(owner) >= REQUIRED_ATTESTATION_COUNT)
                && !self.is_waived(catalog.get_period(), owner)
                && count_current() < REQUIRED_ATTESTATION_COUNT
        };
        let periods = (self.ledger.periods.iter())
            .filter(|(_, period)| rounds.iter().any(|round| period.rounds.contains(round)));
        let found = periods.map(|(&number, period)| {
            let owners = period.owners.iter().filter(|&it| is_unattestable(number, period, it));
            (period.rounds.clone(), owners.collect())
        });
        found.collect()
    }

    /// Returns the time from the end of a period to its deadline.
    pub fn get_deadline_delay_ms(&self) -> u64 {
        compute_deadline_delay_ms(self.catalog().limits().period_ms)
    }

    /// Returns the registry clock at `multiple` times the deadline's delay after `period`.
    fn compute_deadline_ms(&self, period: PeriodNumber, multiple: u64) -> u64 {
        (period.saturating_add(1).saturating_mul(self.catalog().limits().period_ms.max(1)))
            .saturating_add(self.get_deadline_delay_ms().saturating_mul(multiple))
    }

    /// Returns whether a majority of the certifiers of `owner` have yet to attest it. A minority
    /// therefore cannot make it overdue, even if the network has only three certifiers.
    fn lacks_attestations(&self, number: PeriodNumber, period: &Period, owner: OwnerId) -> bool {
        let certifier_count = self.catalog().certifiers().count().min(CERTIFIERS_PER_OWNER);
        2 * period.count_attestations(owner) < certifier_count
            && !self.ledger.is_waived(owner, number)
    }

    /// Returns those that lack attestations, if two thirds of the other owners and of their rows have
    /// all. Otherwise the cause is probably not theirs. Without another owner, the reports decide.
    fn find_late_owners(&self, number: PeriodNumber, period: &Period) -> OwnerSet {
        let records = period.owners.iter().filter_map(|owner| self.get_owner(owner));
        let records = records.filter(|record| {
            !matches!(record.get_status(), OwnerStatus::Revoked | OwnerStatus::Suspended)
                && !self.ledger.is_waived(record.id(), number)
        });
        let timely = (records.clone())
            .filter(|it| period.count_attestations(it.id()) >= REQUIRED_ATTESTATION_COUNT);
        let (timely_count, timely_rows) =
            (timely.clone().count(), timely.map(OwnerRecord::row_count).sum::<u64>());
        let (all_count, all_rows) =
            (records.clone().count(), records.clone().map(OwnerRecord::row_count).sum::<u64>());
        let is_enforced = number >= self.ledger.first_enforced_period
            && (timely_count > 0 || self.has_overdue_reports());
        let late = records.filter(|record| {
            is_enforced
                && self.lacks_attestations(number, period, record.id())
                && 3 * timely_count >= 2 * (all_count - 1)
                && 3 * timely_rows >= 2 * (all_rows - record.row_count())
                && !self.is_long_overdue(record.id(), number)
        });
        late.map(OwnerRecord::id).collect()
    }

    /// Returns whether `owner` is overdue for a period that had expired when `number` began. It has
    /// then been excluded throughout `number`, or at a pin has needed a row proof for each result.
    fn is_long_overdue(&self, owner: OwnerId, number: PeriodNumber) -> bool {
        let start_ms = number.saturating_mul(self.catalog().limits().period_ms);
        let mut periods = (self.ledger.periods.iter())
            .take_while(|&(&earlier, _)| self.compute_deadline_ms(earlier, 2) <= start_ms);
        self.has_overdue_reports() && periods.any(|(_, period)| period.is_overdue(owner))
    }
}

/// Changes.
impl Replica {
    /// Records that `owners` have results in `round`, which was opened at `opened_at_ms`.
    pub(crate) fn record_results(&mut self, round: RoundId, opened_at_ms: u64, owners: &OwnerSet) {
        let number = opened_at_ms / self.catalog().limits().period_ms.max(1);
        let known = self.ledger.periods.get(&number);
        let owners = known.map_or_else(|| owners.clone(), |known| known.owners.union(owners));
        if !self.catalog().has_certification()
            || known.is_some_and(|known| known.owners == owners && known.rounds.contains(&round))
        {
            return;
        }
        // The range stays open until the period ends, so that most entries change nothing.
        let is_current = number == self.catalog().get_period();
        let last_round = if is_current { RoundId::MAX } else { round };
        let period = self.edit_ledger().periods.entry(number).or_insert_with(|| Period {
            owners: OwnerSet::default(),
            attested: BTreeMap::new(),
            rounds: round..=last_round,
            overdue: None,
        });
        period.owners = owners;
        period.rounds = round.min(*period.rounds.start())..=round.max(*period.rounds.end());
    }

    /// Applies the seal that has advanced the clock from `previous_period`.
    pub(crate) fn advance_periods(&mut self, previous_period: PeriodNumber) {
        if self.catalog().get_period() > previous_period && self.is_period_retained(previous_period)
        {
            let last_round = RoundId(self.tree_size());
            let ended = self.edit_ledger().periods.entry(previous_period);
            ended.and_modify(|period| period.rounds = *period.rounds.start()..=last_round);
        }
        self.expire_overdue_reports();
        let find_change = |(&number, period): (&PeriodNumber, &Period)| match &period.overdue {
            None if self.is_past_deadline(number) => {
                Some((number, Some(self.find_late_owners(number, period))))
            }
            Some(overdue) if overdue.is_empty() => {
                self.is_period_expired(number).then_some((number, None))
            }
            _ => None,
        };
        for (number, late) in Vec::from_iter(self.ledger.periods.iter().filter_map(find_change)) {
            // Before format version 5, each late owner is overdue at once.
            let overdue = late.map(|late| match self.has_overdue_reports() {
                true => {
                    self.edit_reports().late_owners.insert(number, late);
                    OwnerSet::default()
                }
                false => late,
            });
            let periods = &mut self.edit_ledger().periods;
            match overdue {
                Some(_) => drop(periods.entry(number).and_modify(|it| it.overdue = overdue)),
                None => drop(periods.remove(&number)),
            }
            self.update_overdue_owners();
        }
    }

    pub(crate) fn admit_attestation(&mut self, body: &Attestation) -> Result<Admission, Rejection> {
        let &Attestation { certifier, public_key, period: number, .. } = body;
        if self.find_principal(&public_key) != Some(Principal::Certifier(certifier)) {
            return Err(Rejection::Unauthorized(public_key));
        }
        check_limit("exception count", body.exceptions.len() as u64, MAX_EXCEPTION_COUNT as u64)?;
        check_limit("checkpoint_size", body.checkpoint_size, self.tree_size())?;
        check_limit("period + 1", number.saturating_add(1), self.catalog().get_period())?;
        let enrolled = body.owners.iter().take_while(|owner| owner.index() < self.owners().len());
        let owners = OwnerSet::from_iter(
            enrolled.filter(|&owner| self.awaits_attestation(number, owner, certifier)),
        );
        let index = self.tree_size();
        if owners.is_empty() {
            return Err(Rejection::RedundantAttestation { certifier, period: number });
        }
        let ledger = self.edit_ledger();
        let period = ledger.periods.get_mut(&number).expect("the period awaits an attestation");
        let attested = period.attested.entry(certifier).or_default();
        *attested = attested.union(&owners);
        let indexes = Arc::make_mut(ledger.indexes.entry(certifier).or_default());
        indexes.push_back((period.rounds.clone(), index));
        indexes.drain(..indexes.len().saturating_sub(INDEXED_ATTESTATION_COUNT));
        self.update_overdue_owners();
        Ok(Admission::New)
    }

    /// A shorter waiver than an earlier one takes effect once the owner has had a period's notice.
    pub(crate) fn waive_periods(
        &mut self,
        owners: &OwnerSet,
        last_period: PeriodNumber,
    ) -> Result<(), Rejection> {
        if !self.catalog().has_ever_had_certifiers() {
            return Err(Rejection::Malformed("the network has no certifiers".into()));
        }
        owners.iter().try_for_each(|owner| self.require_owner(owner).map(drop))?;
        let next_period = self.catalog().get_period() + 1;
        let waivers = Arc::make_mut(&mut self.edit_ledger().waivers);
        for owner in owners.iter() {
            let waived = waivers.entry(owner).or_default();
            *waived = last_period.max(next_period.min(*waived));
        }
        self.update_overdue_owners();
        Ok(())
    }

    /// Waives the results of `owner` so far, whose rows a reset discards.
    pub(crate) fn waive_past_results(&mut self, owner: OwnerId) {
        let period = self.catalog().get_period();
        if self.catalog().has_ever_had_certifiers() && !self.ledger.is_waived(owner, period) {
            Arc::make_mut(&mut self.edit_ledger().waivers).insert(owner, period);
            self.update_overdue_owners();
        }
    }

    /// Applies a change of the certifiers, or a new epoch. Certifiers then lack earlier replies, and
    /// owners may not have retained their rows, so no deadline applies to this period or the next.
    pub(crate) fn suspend_deadlines(&mut self, releases_owners: bool) {
        if self.tree_size() == 0 || !self.catalog().has_ever_had_certifiers() {
            return;
        }
        self.edit_ledger().first_enforced_period = self.catalog().get_period() + 2;
        if releases_owners {
            let periods = self.edit_ledger().periods.values_mut();
            periods.flat_map(|it| &mut it.overdue).for_each(|it| *it = OwnerSet::default());
            self.edit_ledger().reports = Arc::default();
        }
        self.update_overdue_owners();
    }

    /// Finds the overdue owners of each period, and makes each record's flag match the ledger.
    fn update_overdue_owners(&mut self) {
        let mut periods = self.ledger.periods.clone();
        let mut all_overdue = OwnerSet::default();
        for (&number, period) in &mut periods {
            let Some(overdue) = &period.overdue else { continue };
            let overdue = self.ledger.reports.add_late_owners(number, overdue);
            let overdue = overdue.iter().filter(|&owner| {
                self.lacks_attestations(number, period, owner)
                    && (!self.has_overdue_reports() || self.is_reported(number, period, owner))
            });
            all_overdue = all_overdue.union(period.overdue.insert(overdue.collect()));
            if self.has_overdue_reports() && self.is_period_expired(number) {
                self.remove_revoked_owners(number, period);
                period.retain_overdue_owners();
            }
        }
        self.edit_ledger().periods = periods;
        let all_overdue = all_overdue.union(&self.update_revoked_owners());
        for record in self.state.clone().owners() {
            let is_certificate_overdue = all_overdue.contains(record.id());
            if record.is_certificate_overdue != is_certificate_overdue {
                self.state.set_owner(OwnerRecord { is_certificate_overdue, ..record.clone() });
            }
        }
    }

    fn edit_ledger(&mut self) -> &mut Ledger {
        let ledger = Arc::make_mut(&mut self.ledger);
        ledger.digest.take();
        ledger
    }
}
