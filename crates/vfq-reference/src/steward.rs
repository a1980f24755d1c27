//! The trust file, and the rotations of the steward's key. An anchor is a rotation that lists
//! recovery keys.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::format::{Extensible, KeySet, Rotation};
use crate::hashing::{Hash, Key, hash_value, verify_signature};

/// The content of a trust file: all that the verifier assumes about a network.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    pub(crate) version: Option<u32>,
    pub(crate) origin: String,
    #[serde(with = "hex")]
    pub(crate) steward_key: Key,
    #[serde(default)]
    pub(crate) min_signatures: usize,
    #[serde(default)]
    pub(crate) key_set_end_indexes: Vec<u64>,
    #[serde(default)]
    pub(crate) replaced_registry_keys: Vec<HexKey>,
    /// `key_set_end_indexes` does not apply to later epochs.
    #[serde(default)]
    pub(crate) epoch: u32,
    #[serde(default)]
    pub(crate) steward_rotations: Vec<Rotation<HexKey>>,
    #[serde(default)]
    pub(crate) registry_keys: Vec<HexKey>,
    #[serde(default)]
    pub(crate) min_known_signatures: usize,
}

#[derive(Deserialize, PartialEq)]
pub(crate) struct HexKey(#[serde(with = "hex")] pub Key);

impl Trust {
    pub(crate) fn network(&self) -> Hash {
        hash_value("vfq/network/v1", (&self.origin, self.steward_key))
    }
}

impl KeySet {
    pub fn get_rotations(&self) -> &[Rotation] {
        let Extensible::Extended(_, (rotations, _)) = &self.sequence else { return &[] };
        rotations
    }

    /// Returns every key that the steward has had, newest first.
    pub fn list_steward_keys(&self, trust: &Trust) -> Vec<Key> {
        let keys = self.get_rotations().iter().rev().map(|rotation| rotation.key);
        keys.chain([trust.steward_key]).collect()
    }

    /// Verifies the rotations, and returns the last key and the number of anchors.
    pub fn verify_rotations(&self, trust: &Trust) -> Result<(Key, u32)> {
        let (mut key, mut anchors, mut run_length) =
            (trust.steward_key, Vec::<&Rotation>::new(), 0);
        let Extensible::Extended(_, (rotations, signatures)) = &self.sequence else {
            return Ok((key, 0));
        };
        ensure!(
            !rotations.is_empty() && rotations.len() == signatures.len(),
            "malformed rotations"
        );
        for (rotation, signatures) in rotations.iter().zip(signatures) {
            let (key_count, threshold) = (rotation.recovery_keys.len(), rotation.threshold.into());
            let keys = BTreeSet::from_iter(rotation.recovery_keys.iter().chain([&rotation.key]));
            ensure!(keys.len() == key_count + 1 && key_count <= 15, "invalid recovery keys");
            ensure!((key_count.min(1)..=key_count).contains(&threshold), "invalid threshold");
            ensure!(rotation.anchor_count as usize == anchors.len(), "wrong anchor_count");
            let (signers, required_count) = match anchors.last() {
                Some(anchor) if key_count > 0 => (anchor.recovery_keys.clone(), anchor.threshold),
                _ => (vec![key], 1),
            };
            let is_ascending = signatures.is_sorted_by(|left, right| left.0 < right.0);
            ensure!(is_ascending && signatures.len() >= required_count.into(), "too few signers");
            let digest = hash_value("vfq/steward-rotation/v1", (trust.network(), rotation));
            for &(index, signature) in signatures {
                let signer = signers.get(usize::from(index)).context("unknown signer")?;
                verify_signature(&digest, signature, *signer).context("invalid rotation")?;
            }
            (key, run_length) = (rotation.key, if key_count > 0 { 0 } else { run_length + 1 });
            ensure!(run_length <= 32, "more than 32 rotations follow an anchor");
            anchors.extend((key_count > 0).then_some(rotation));
        }
        Ok((key, anchors.len() as u32))
    }
}

/// Returns whether the last key of `rotations` is that of `known`, or a successor.
pub fn is_continuation(rotations: &[Rotation], known: &[Rotation]) -> bool {
    fn split_anchors(rotations: &[Rotation]) -> (Vec<&Rotation>, &[Rotation]) {
        let is_anchor = |rotation: &Rotation| !rotation.recovery_keys.is_empty();
        let tail = rotations.rsplit(is_anchor).next().unwrap_or_default();
        (rotations.iter().filter(|rotation| is_anchor(rotation)).collect(), tail)
    }
    let [(anchors, tail), (known_anchors, known_tail)] = [rotations, known].map(split_anchors);
    match known_anchors.len() {
        0 => rotations.starts_with(known),
        count => {
            anchors.starts_with(&known_anchors)
                && (anchors.len() > count || tail.starts_with(known_tail))
        }
    }
}
