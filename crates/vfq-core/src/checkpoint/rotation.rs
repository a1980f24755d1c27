//! Rotations of the steward's key. Each key set holds all of them, so a checkpoint shows by itself
//! how its signer follows from the key in the genesis.
//!
//! A rotation that lists recovery keys is an *anchor*. The steward signs the first anchor, and the
//! recovery keys of each anchor sign the next. An anchor does not depend on the rotations since the
//! previous one, so whoever has stolen the steward's key can neither prevent nor undo it.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::RegistryKeySet;
use crate::hash::{Hash, hash_value};
use crate::ids::NetworkId;
use crate::keys::{PublicKey, SecretKey, Signable, Signature, SignatureError, Signed};

/// The most recovery keys.
pub const MAX_RECOVERY_KEYS: usize = 15;
/// The most consecutive rotations that are not anchors.
pub const MAX_CONSECUTIVE_ROTATIONS: usize = 32;
/// What each anchor adds to the highest `sequence` and epoch number of a key set. The next anchor's
/// key can therefore exceed both, whatever a stolen key has signed.
pub const SEQUENCES_PER_ANCHOR: u32 = 1_000;

/// Replaces the steward's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotation {
    /// The number of earlier anchors.
    pub anchor_count: u32,
    /// The tree size that the steward last saw.
    pub first_index: u64,
    /// The steward's new key.
    pub key: PublicKey,
    /// In an anchor, the keys that can sign the next one. Otherwise empty.
    pub recovery_keys: Vec<PublicKey>,
    /// How many of `recovery_keys` must sign, or 0 without any.
    pub threshold: u8,
}

/// All rotations of a network, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RotationChain {
    /// The signed statements.
    pub rotations: Vec<Rotation>,
    /// For each rotation, its signatures with the index of each signer's key, in ascending order.
    pub signatures: Vec<Vec<(u8, Signature)>>,
}

impl Signable for Rotation {
    const DOMAIN: &'static str = "vfq/steward-rotation/v1";
}

impl Rotation {
    /// Returns whether the rotation lists recovery keys.
    pub fn is_anchor(&self) -> bool {
        !self.recovery_keys.is_empty()
    }

    /// Returns whether its keys are distinct, and `threshold` is within their number.
    pub fn is_valid(&self) -> bool {
        let key_count = self.recovery_keys.len();
        key_count <= MAX_RECOVERY_KEYS
            && (key_count.min(1)..=key_count).contains(&self.threshold.into())
            && BTreeSet::from_iter(self.list_keys()).len() == key_count + 1
    }

    /// Iterates over `key` and `recovery_keys`.
    pub fn list_keys(&self) -> impl Iterator<Item = &PublicKey> {
        [&self.key].into_iter().chain(&self.recovery_keys)
    }
}

/// Returns whether `rotations` has every anchor of `known`, and then either another anchor or every
/// later rotation. Otherwise its last key has no authority for a party that has seen `known`.
pub fn continues_rotations(rotations: &[Rotation], known: &[Rotation]) -> bool {
    let Some(known_index) = known.iter().rposition(Rotation::is_anchor) else {
        return rotations.starts_with(known);
    };
    let mut known_anchors = known.iter().filter(|rotation| rotation.is_anchor());
    let mut anchors = rotations.iter().filter(|rotation| rotation.is_anchor());
    let last_index = rotations.iter().rposition(Rotation::is_anchor).unwrap_or_default();
    known_anchors.all(|anchor| anchors.next() == Some(anchor))
        && (anchors.next().is_some() || rotations[last_index..].starts_with(&known[known_index..]))
}

impl RotationChain {
    /// Returns whether the steward still has the key in the genesis.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the steward's key, in the network whose genesis has `genesis_key`.
    pub fn get_key<'a>(&'a self, genesis_key: &'a PublicKey) -> &'a PublicKey {
        self.rotations.last().map_or(genesis_key, |rotation| &rotation.key)
    }

    /// Returns the anchor with the current recovery keys.
    pub fn get_anchor(&self) -> Option<&Rotation> {
        self.rotations.iter().rfind(|rotation| rotation.is_anchor())
    }

    /// Returns the number of anchors.
    pub fn count_anchors(&self) -> u32 {
        self.rotations.iter().filter(|rotation| rotation.is_anchor()).count() as u32
    }

    /// Appends `rotation`, signed by the steward's key or by some of the current recovery keys.
    pub fn push_rotation(&mut self, rotation: Rotation, network: NetworkId, keys: &[SecretKey]) {
        let anchor = self.get_anchor().filter(|_| rotation.is_anchor());
        let sign = |key: &SecretKey| key.sign_bytes(&rotation.compute_digest(network).0);
        let find_signature = |(index, public_key): (u8, &PublicKey)| {
            Some((index, sign(keys.iter().find(|key| key.public_key() == *public_key)?)))
        };
        self.signatures.push(match anchor {
            Some(anchor) => (0..).zip(&anchor.recovery_keys).filter_map(find_signature).collect(),
            None => keys.iter().map(|key| (0, sign(key))).collect(),
        });
        self.rotations.push(rotation);
    }

    /// Returns the chain with which `self` can follow `logged` in the log. A stolen key may have added
    /// rotations to `logged`, whose enrollments must stay verifiable.
    pub fn rebase_onto(&self, logged: &Self) -> Self {
        let is_new = |rotation: &Rotation| {
            rotation.is_anchor() && rotation.anchor_count == logged.count_anchors()
        };
        match self.rotations.iter().position(is_new) {
            Some(index) if !self.rotations.starts_with(&logged.rotations) => Self {
                rotations: [&logged.rotations, &self.rotations[index..]].concat(),
                signatures: [&logged.signatures, &self.signatures[index..]].concat(),
            },
            _ if continues_rotations(&logged.rotations, &self.rotations) => logged.clone(),
            _ => self.clone(),
        }
    }

    /// Verifies the form and the signatures of each rotation.
    pub fn verify(
        &self,
        network: NetworkId,
        genesis_key: &PublicKey,
    ) -> Result<(), SignatureError> {
        thread_local! {
            /// Each checkpoint repeats the chain, which can have thousands of signatures.
            static VERIFIED_DIGEST: Cell<Option<Hash>> = const { Cell::new(None) };
        }
        let digest = Some(hash_value("vfq/rotation-chain/v1", &(network, genesis_key, self)));
        if VERIFIED_DIGEST.get() != digest {
            self.verify_signatures(network, genesis_key)?;
            VERIFIED_DIGEST.set(digest);
        }
        Ok(())
    }

    fn verify_signatures(
        &self,
        network: NetworkId,
        genesis_key: &PublicKey,
    ) -> Result<(), SignatureError> {
        let (mut key, mut anchor, mut consecutive_count) = (genesis_key, None::<&Rotation>, 0);
        for (rotation, signatures) in self.rotations.iter().zip(&self.signatures) {
            let (keys, threshold) = match anchor.filter(|_| rotation.is_anchor()) {
                Some(anchor) => (&anchor.recovery_keys[..], anchor.threshold),
                None => (std::slice::from_ref(key), 1),
            };
            consecutive_count = if rotation.is_anchor() { 0 } else { consecutive_count + 1 };
            if !rotation.is_valid()
                || rotation.anchor_count != anchor.map_or(0, |anchor| anchor.anchor_count + 1)
                || consecutive_count > MAX_CONSECUTIVE_ROTATIONS
                || signatures.len() < threshold.into()
                || !signatures.is_sorted_by(|left, right| left.0 < right.0)
            {
                return Err(SignatureError);
            }
            let digest = rotation.compute_digest(network);
            for (index, signature) in signatures {
                let signer = keys.get(usize::from(*index)).ok_or(SignatureError)?;
                signer.verify_bytes(&digest.0, signature)?;
            }
            key = &rotation.key;
            anchor = Some(rotation).filter(|rotation| rotation.is_anchor()).or(anchor);
        }
        (self.rotations.len() == self.signatures.len()).then_some(()).ok_or(SignatureError)
    }
}

impl RegistryKeySet {
    /// Returns whether `sequence` and the epoch are within [`SEQUENCES_PER_ANCHOR`] for each anchor.
    pub fn is_within_anchors(&self) -> bool {
        let limit = self.steward.count_anchors().saturating_mul(SEQUENCES_PER_ANCHOR);
        limit == 0 || self.sequence.max(self.epoch.number) <= limit
    }

    /// Returns whether the set's signer is that of `known`, or a successor.
    pub fn continues_steward(&self, known: &Self) -> bool {
        continues_rotations(&self.steward.rotations, &known.steward.rotations)
    }

    /// Orders sets by their signers, and then by `sequence`. Returns `None` if neither signer
    /// succeeds the other.
    pub fn compare(&self, other: &Self) -> Option<Ordering> {
        match (self.continues_steward(other), other.continues_steward(self)) {
            (true, true) => Some(self.sequence.cmp(&other.sequence)),
            (false, false) => None,
            (is_later, is_earlier) => Some(is_later.cmp(&is_earlier)),
        }
    }

    /// Returns whether a party that has seen `known` replaces it with this set.
    ///
    /// An abandoned history can have a higher `sequence` than the next epoch, so a set of an earlier
    /// epoch needs a later signer.
    pub fn supersedes(&self, known: &Self) -> bool {
        let is_abandoned = self.epoch.number < known.epoch.number && known.continues_steward(self);
        !is_abandoned && self.compare(known).is_some_and(Ordering::is_gt)
    }

    /// Returns whether the signer of `known`, or a successor, has signed this set for a later epoch.
    /// The recovery may have abandoned `known`, and have continued with a lower `sequence`.
    pub fn has_later_epoch(&self, known: &Self) -> bool {
        self.epoch.number > known.epoch.number && self.continues_steward(known)
    }

    /// Returns whether a party that has seen `known` rejects a checkpoint or a log with this set.
    pub fn is_replaced_by(&self, known: &Self) -> bool {
        !self.has_later_epoch(known) && self.compare(known).is_none_or(Ordering::is_lt)
    }
}

impl Signed<RegistryKeySet> {
    /// Verifies the rotations from `genesis_key` on, and that the last key has signed the set.
    pub fn verify_authority(
        &self,
        network: NetworkId,
        genesis_key: &PublicKey,
    ) -> Result<(), SignatureError> {
        self.body.steward.verify(network, genesis_key)?;
        self.verify(network, self.body.steward.get_key(genesis_key))
    }
}
