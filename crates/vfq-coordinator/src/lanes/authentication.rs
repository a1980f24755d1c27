//! Checks that analysts have asked for every scan of a round. Owners cannot afford that, and the
//! leader could otherwise use up the time or the limits of one of them, and so exclude it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vfq_core::hash::Hash;
use vfq_core::keys::Signable;
use vfq_core::round::{
    Asker, Lane, ListedRequest, MAX_REQUEST_BYTES, MAX_REQUEST_SCANS, ROUND_REQUEST_LIFETIME_MS,
    Round, RoundRequest,
};
use vfq_core::state::RegistryState;

/// The greatest age of a request on the registry clock. It includes the wait in the leader's queue.
const MAX_REQUEST_AGE_MS: u64 = ROUND_REQUEST_LIFETIME_MS + 15_000;
/// The most committed rounds with one request. Each failover can add one.
const MAX_ROUNDS_PER_REQUEST: u8 = 3;

/// Remembers the recent requests, so that the leader cannot replay them.
#[derive(Default)]
pub struct RoundAuthenticator {
    /// The number of committed rounds of each request with a valid signature, by digest.
    round_counts: BTreeMap<Hash, u8>,
    /// The time on the registry clock at which each of those has expired.
    expiries: VecDeque<(u64, Hash)>,
}

impl RoundAuthenticator {
    /// Returns whether owners may get `round`, which `state` precedes unless it `is_committed`.
    /// A proposal qualifies only if all of its requests are new.
    pub fn admit_round(
        &mut self,
        round: &Round,
        state: &RegistryState,
        is_committed: bool,
    ) -> bool {
        let clock_ms = state.catalog().clock_ms();
        while let Some((_, digest)) = self.expiries.pop_front_if(|(end_ms, _)| *end_ms < clock_ms) {
            self.round_counts.remove(&digest);
        }
        let mut signed_askers = BTreeSet::new();
        for listed in &round.requests {
            let Some(digest) = self.admit_request(listed, round, state, is_committed) else {
                return false;
            };
            let RoundRequest { analyst, subscription, .. } = listed.signed.body;
            let positions = listed.positions.iter();
            signed_askers
                .extend(positions.map(|&position| (position, analyst, subscription, digest)));
        }
        Lane::ALL.into_iter().all(|lane| {
            (0..).zip(&round.lanes[lane.index()]).all(|(position, scan)| {
                scan.askers.iter().all(|&Asker { analyst, subscription, request }| {
                    signed_askers.remove(&((lane, position), analyst, subscription, request))
                })
            })
        })
    }

    /// Returns the digest of `listed` with its scans in `round`, if its analyst has signed that.
    fn admit_request(
        &mut self,
        ListedRequest { signed, positions }: &ListedRequest,
        round: &Round,
        state: &RegistryState,
        is_committed: bool,
    ) -> Option<Hash> {
        let scans = positions.iter().take(MAX_REQUEST_SCANS + 1).map(|&(lane, position)| {
            let scan = round.lanes[lane.index()].get(position as usize)?;
            Some((scan.scan.clone(), scan.owners.clone()))
        });
        let scans = scans.collect::<Option<_>>()?;
        let request = RoundRequest { scans, pin: round.pin, ..signed.body.clone() };
        let size_bytes: usize = request.scans.iter().map(|(scan, _)| scan.len()).sum();
        if request.scans.len() > MAX_REQUEST_SCANS
            || size_bytes > MAX_REQUEST_BYTES
            || request.issued_at_ms.abs_diff(state.catalog().clock_ms()) > MAX_REQUEST_AGE_MS
        {
            return None;
        }
        let digest = request.compute_digest(state.network());
        let round_count = self.round_counts.get(&digest).copied();
        if let Some(count) = round_count {
            (is_committed && count < MAX_ROUNDS_PER_REQUEST).then_some(())?;
        } else {
            let key = state.get_member(request.analyst)?.enrollment.body.public_key;
            key.verify_bytes(&digest.0, &signed.signature).ok()?;
            self.expiries.push_back((request.issued_at_ms + MAX_REQUEST_AGE_MS, digest));
        }
        self.round_counts.insert(digest, round_count.unwrap_or(0) + u8::from(is_committed));
        Some(digest)
    }
}
