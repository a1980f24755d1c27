//! Keeps the scans that an owner answers for each analyst within `limits.analyst_scans_per_minute`.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::round::RoundId;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_protocol::proofs::MissingReason;

/// The period of the limit. An idle analyst saves the allowance of one period.
const PERIOD: Duration = Duration::from_secs(60);
/// One charge covers a scan in this many rounds, since a client repeats it after a loss,
const MAX_COVERED_ROUNDS: usize = 3;
/// if they follow within this time.
const REPETITION_PERIOD: Duration = Duration::from_secs(15);
/// A charge covers the row proof of its scan for this much longer.
const ROW_PROOF_PERIOD: Duration = Duration::from_secs(60);
const MAX_RECENT_CHARGES: usize = 16_384;

/// An analyst, the owner's version and the digest of a scan.
type ChargeKey = (MemberId, u64, Hash);

/// The charge for one scan, and the rounds that it has covered.
struct Charge {
    expiry_time: Instant,
    rounds: SmallVec<[RoundId; MAX_COVERED_ROUNDS]>,
}

/// The generic cell rate algorithm, for each analyst.
pub struct AnalystLimit {
    scans_per_minute: Option<u32>,
    /// When each analyst's scans would end at the sustained rate.
    charged_until: Mutex<BTreeMap<MemberId, Instant>>,
    recent_charges: Mutex<HashMap<ChargeKey, Charge>>,
}

impl AnalystLimit {
    pub fn new(scans_per_minute: Option<u32>) -> Self {
        let (charged_until, recent_charges) = Default::default();
        Self { scans_per_minute, charged_until, recent_charges }
    }

    /// Charges all of the `scans` of a row proof to `analyst`, or none. The proof of a contribution
    /// that has been charged is free. Each item is the digest of a scan.
    pub fn charge_row_proof(
        &self,
        analyst: MemberId,
        version: u64,
        scans: impl Iterator<Item = Hash>,
    ) -> Result<(), MissingReason> {
        let Some(rate) = self.scans_per_minute else { return Ok(()) };
        let mut keys = Vec::from_iter(scans.map(|digest| (analyst, version, digest)));
        let now = Instant::now();
        let mut charges = self.lock_charges(now);
        keys.retain(|key| !charges.get(key).is_some_and(|old| old.covers_row_proof(now)));
        self.charge_at(now, rate, analyst, keys.len() as u32).ok_or(MissingReason::RateLimit)?;
        // The request for a proof can precede the lane of its round.
        let expiry_time = now + REPETITION_PERIOD;
        let create_charge = |key| (key, Charge { expiry_time, rounds: SmallVec::new() });
        charges.extend(keys.into_iter().map(create_charge));
        Ok(())
    }

    /// Charges each analyst all of its `scans` of a lane or none, and returns the analysts that
    /// exceed the limit. A repetition at the same `version` discloses nothing new, and is free.
    pub fn charge_lane(
        &self,
        round: RoundId,
        version: u64,
        scans: impl Iterator<Item = (MemberId, Hash)>,
    ) -> Vec<MemberId> {
        let Some(rate) = self.scans_per_minute else { return Vec::new() };
        let mut keys = Vec::from_iter(scans.map(|(analyst, digest)| (analyst, version, digest)));
        keys.sort_unstable();
        let (now, mut limited_analysts) = (Instant::now(), Vec::new());
        let mut charges = self.lock_charges(now);
        for keys in keys.chunk_by(|left, right| left.0 == right.0) {
            let (analyst, ..) = keys[0];
            let (covered_keys, new_keys): (Vec<_>, Vec<_>) = (keys.iter())
                .partition(|&key| charges.get(key).is_some_and(|old| old.covers_round(round, now)));
            if self.charge_at(now, rate, analyst, new_keys.len() as u32).is_none() {
                limited_analysts.push(analyst);
                continue;
            }
            for key in covered_keys {
                let charge = charges.get_mut(key).filter(|old| !old.rounds.contains(&round));
                charge.into_iter().for_each(|charge| charge.rounds.push(round));
            }
            let expiry_time = now + REPETITION_PERIOD;
            let create_charge = |&key| (key, Charge { expiry_time, rounds: [round][..].into() });
            charges.extend(new_keys.into_iter().map(create_charge));
        }
        limited_analysts
    }

    /// Locks `recent_charges`, and keeps their number near [`MAX_RECENT_CHARGES`].
    fn lock_charges(&self, now: Instant) -> MutexGuard<'_, HashMap<ChargeKey, Charge>> {
        let mut charges = self.recent_charges.lock();
        if charges.len() > MAX_RECENT_CHARGES {
            charges.retain(|_, charge| charge.covers_row_proof(now));
            if charges.len() > MAX_RECENT_CHARGES / 2 {
                charges.retain(|_, charge| now < charge.expiry_time);
            }
            if charges.len() > MAX_RECENT_CHARGES / 2 {
                charges.clear();
            }
        }
        charges
    }

    fn charge_at(&self, now: Instant, rate: u32, analyst: MemberId, scan_count: u32) -> Option<()> {
        let is_enrollable = u64::from(analyst.0) < MAX_ENROLLMENTS;
        let duration = (PERIOD * scan_count).checked_div(rate).filter(|_| is_enrollable)?;
        let mut accounts = self.charged_until.lock();
        let charged_until = accounts.entry(analyst).or_insert(now);
        let end = now.max(*charged_until) + duration;
        (end <= now + PERIOD).then(|| *charged_until = end)
    }
}

impl Charge {
    fn covers_row_proof(&self, now: Instant) -> bool {
        now < self.expiry_time + ROW_PROOF_PERIOD
    }

    fn covers_round(&self, round: RoundId, now: Instant) -> bool {
        now < self.expiry_time
            && (self.rounds.len() < MAX_COVERED_ROUNDS || self.rounds.contains(&round))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_charge_covers_a_scan_in_three_rounds_at_one_version() {
        let limit = AnalystLimit::new(Some(1));
        let is_admitted = |(round, version, scan)| {
            let scans = [(MemberId(0), Hash([scan; 32]))].into_iter();
            limit.charge_lane(RoundId(round), version, scans).is_empty()
        };
        assert_eq!([(1, 7, 0), (1, 7, 0), (2, 7, 0)].map(is_admitted), [true; 3]);
        assert_eq!([(2, 8, 0), (2, 7, 1), (3, 7, 1)].map(is_admitted), [false; 3]);
        assert_eq!([(3, 7, 0), (4, 7, 0), (1, 7, 0)].map(is_admitted), [true, false, true]);
    }

    #[test]
    fn only_the_row_proof_of_a_charged_contribution_is_free() {
        let limit = AnalystLimit::new(Some(1));
        let is_admitted = |(analyst, version, scan)| {
            let scans = [Hash([scan; 32])].into_iter();
            limit.charge_row_proof(MemberId(analyst), version, scans).is_ok()
        };
        limit.charge_lane(RoundId(1), 7, [(MemberId(0), Hash([0; 32]))].into_iter());
        assert_eq!([(0, 7, 0); 2].map(is_admitted), [true; 2]);
        assert_eq!([(0, 8, 0), (0, 7, 1)].map(is_admitted), [false; 2]);
        assert_eq!([(1, 7, 0), (1, 7, 0), (1, 7, 1)].map(is_admitted), [true, true, false]);
        let scans = [(MemberId(1), Hash([0; 32]))].into_iter();
        assert_eq!(limit.charge_lane(RoundId(1), 7, scans), []);
    }

    #[test]
    fn admits_one_minute_of_scans_at_once_and_then_the_rate_for_each_analyst() {
        let (limit, start) = (AnalystLimit::new(None), Instant::now());
        let count_admitted = |analyst, seconds| {
            let now = start + Duration::from_secs(seconds);
            std::iter::from_fn(|| limit.charge_at(now, 30, MemberId(analyst), 1)).count()
        };
        assert_eq!([count_admitted(0, 0), count_admitted(1, 0)], [30, 30]);
        assert_eq!([count_admitted(0, 10), count_admitted(1, 3_600)], [5, 30]);
        assert_eq!(limit.charge_at(start, 0, MemberId(2), 1), None);
    }
}
