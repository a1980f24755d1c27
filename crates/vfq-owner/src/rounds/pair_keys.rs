//! The keys that the owner shares with analysts.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::RwLock;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::round::PairKey;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_protocol::proofs::MissingReason;

/// A cache of the pair keys of one signing key.
///
/// An analyst's identifier only selects a slot. A key is used only for the public key from which it
/// was derived, so a coordinator that names a wrong one affects only the tags that it receives.
#[derive(Default)]
pub struct PairKeys {
    slots: RwLock<Vec<Slot>>,
    is_preloaded: AtomicBool,
}

/// One cache line. An unused slot has a public key of small order, which has no pair key.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Slot(PublicKey, PairKey);

const UNUSED_SLOT: Slot = Slot(PublicKey([0; 32]), PairKey([0; 32]));

impl PairKeys {
    /// Returns the key shared with `analyst_key`, or `None` if there is none. Derives none after
    /// `deadline`.
    pub fn get_or_derive(
        &self,
        own_key: &SecretKey,
        analyst: MemberId,
        analyst_key: &PublicKey,
        deadline: Instant,
    ) -> Result<Option<PairKey>, MissingReason> {
        if let Some(Slot(slot_key, pair_key)) = self.slots.read().get(analyst.index())
            && slot_key == analyst_key
        {
            return Ok((*slot_key != UNUSED_SLOT.0).then_some(*pair_key));
        }
        if Instant::now() >= deadline {
            return Err(MissingReason::Stalled);
        }
        let pair_key = PairKey::derive(own_key, analyst_key);
        Ok(pair_key.inspect(|&pair_key| self.store_slot(analyst, Slot(*analyst_key, pair_key))))
    }

    /// Derives the keys of `analysts` before their first queries.
    pub fn derive_keys(&self, own_key: &SecretKey, analysts: &[(MemberId, PublicKey)]) {
        let public_keys = Vec::from_iter(analysts.iter().map(|&(_, public_key)| public_key));
        let pair_keys = PairKey::derive_many(own_key, &public_keys);
        for (&(analyst, public_key), pair_key) in analysts.iter().zip(pair_keys) {
            pair_key.inspect(|&pair_key| self.store_slot(analyst, Slot(public_key, pair_key)));
        }
    }

    /// Records that every analyst that was enrolled at the owner's start has its key.
    pub fn mark_preloaded(&self) {
        self.is_preloaded.store(true, Ordering::Relaxed);
    }

    pub fn is_preloaded(&self) -> bool {
        self.is_preloaded.load(Ordering::Relaxed)
    }

    fn store_slot(&self, analyst: MemberId, slot: Slot) {
        if u64::from(analyst.0) < MAX_ENROLLMENTS {
            let mut slots = self.slots.write();
            let length = slots.len().max(analyst.index() + 1);
            slots.resize(length, UNUSED_SLOT);
            slots[analyst.index()] = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vfq_replica::testing::derive_key;

    use super::*;

    #[test]
    fn slot_serves_only_the_public_key_that_filled_it() {
        let (keys, own_key) = (PairKeys::default(), derive_key("owner", 0));
        let [enrolled, other] = [0, 1].map(|index| derive_key("analyst", index).public_key());
        let derive = |peer| Ok(PairKey::derive(&own_key, peer).map(|key| key.0));
        let get_key = |analyst, peer, deadline| {
            Ok(keys.get_or_derive(&own_key, MemberId(analyst), peer, deadline)?.map(|key| key.0))
        };
        let (past, future) = (Instant::now(), Instant::now() + Duration::from_hours(1));
        keys.derive_keys(&own_key, &[(MemberId(3), enrolled)]);
        assert_eq!(get_key(3, &enrolled, past), derive(&enrolled));
        assert_eq!(get_key(3, &other, past), Err(MissingReason::Stalled));
        for (analyst, peer) in [(3, &other), (3, &enrolled), (u32::MAX, &other)] {
            assert_eq!(get_key(analyst, peer, future), derive(peer));
        }
        assert_eq!(get_key(2, &UNUSED_SLOT.0, future), Ok(None));
    }
}
