//! Checkpoints of the log, and the proofs of RFC 6962.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::format::{Checkpoint, Extensible, NamedKeys, Rotation};
use crate::hashing::{Hash, compute_merkle_root, encode, verify_signature};
use crate::steward::{HexKey, Trust, is_continuation};

impl Checkpoint {
    /// Checks that the steward signed the key set, and that a quorum of it signed the checkpoint.
    pub fn verify(&self, trust: &Trust) -> Result<()> {
        let Self { origin, size, root, key_set, signatures } = self;
        ensure!(trust.version.unwrap_or(1) == 1, "the trust file has an unknown version");
        let (keys, (number, flags)) = match &key_set.body.keys {
            Extensible::Plain(keys) => (keys, (0, 0)),
            Extensible::Extended(_, extension) => match extension {
                Extensible::Plain(((0, 0), _)) => bail!("a key set encodes the first epoch"),
                Extensible::Extended(_, nodes) if nodes.is_empty() => bail!("no node follows"),
                Extensible::Plain((epoch, keys)) | Extensible::Extended((epoch, keys), _) => {
                    (keys, *epoch)
                }
            },
        };
        ensure!(flags < 8, "the epoch has an unknown flag");
        let expected_origin = match flags & 2 {
            0 => trust.origin.clone(),
            _ => format!("{}/epoch-{number}", trust.origin),
        };
        ensure!(*origin == expected_origin, "the checkpoint has the origin {origin:?}");
        let (steward_key, anchor_count) = key_set.body.verify_rotations(trust)?;
        key_set.verify("vfq/registry-key-set/v1", trust.network(), steward_key)?;
        let sequence = key_set.body.sequence.get_value();
        ensure!(
            anchor_count == 0 || sequence.max(number).div_ceil(1_000) <= anchor_count,
            "the key set exceeds its anchors"
        );
        let end_index =
            trust.key_set_end_indexes.get(sequence as usize).filter(|_| number <= trust.epoch);
        ensure!(key_set.body.first_index < *size, "checkpoint size {size} precedes its key set");
        ensure!(end_index.is_none_or(|end| size <= end), "the key set ended before size {size}");
        ensure!(are_keys_valid(keys), "the key set is malformed");

        let note = format!("{origin}\n{size}\n{}\n", BASE64_STANDARD.encode(root));
        let mut signers = BTreeSet::new();
        for &(index, signature) in signatures {
            let (_, key) = keys.get(usize::from(index)).context("unknown registry key index")?;
            verify_signature(note.as_bytes(), signature, *key).context("invalid checkpoint")?;
            ensure!(signers.insert(key), "registry key {index} has signed twice");
        }
        let quorum = trust.min_signatures.max(keys.len() / 2 + 1);
        ensure!(signers.len() >= quorum, "the checkpoint has fewer than {quorum} signers");
        let is_current = |&&&key: &&&_| !trust.replaced_registry_keys.contains(&HexKey(key));
        ensure!(
            end_index.is_some() || signers.iter().filter(is_current).count() >= quorum,
            "without those in replaced_registry_keys, the checkpoint has fewer than {quorum} signers"
        );
        let known_rotations =
            Vec::from_iter(trust.steward_rotations.iter().map(|known| Rotation {
                anchor_count: known.anchor_count,
                first_index: known.first_index,
                key: known.key.0,
                recovery_keys: known.recovery_keys.iter().map(|key| key.0).collect(),
                threshold: known.threshold,
            }));
        signers.retain(|&&key| trust.registry_keys.contains(&HexKey(key)));
        ensure!(
            is_continuation(key_set.body.get_rotations(), &known_rotations)
                || signers.len() >= trust.min_known_signatures.max(1),
            "a replaced key of the steward has introduced the signers"
        );
        Ok(())
    }

    /// Checks that the leaf at `index` holds the whole of `entry`.
    pub fn verify_inclusion(
        &self,
        index: u64,
        entry: impl Serialize,
        proof: &[Hash],
    ) -> Result<()> {
        verify_inclusion((self.size, self.root), index, entry, proof)
    }

    /// Checks that the log starts with the tree of `size` and `root`, by RFC 9162, section 2.1.4.2.
    pub fn verify_prefix(&self, (size, root): (u64, Hash), proof: &[Hash]) -> Result<()> {
        let error = format!("the tree of size {size} is not a prefix of the log");
        ensure!((1..=self.size).contains(&size), error);
        if size == self.size {
            ensure!(proof.is_empty() && root == self.root, error);
            return Ok(());
        }
        let mut proof = size.is_power_of_two().then_some(&root).into_iter().chain(proof).copied();
        let shift = (size - 1).trailing_ones();
        let (mut old_index, mut new_index) = ((size - 1) >> shift, (self.size - 1) >> shift);
        let mut old_node = proof.next().context(error.clone())?;
        let mut new_node = old_node;
        for sibling in proof {
            ensure!(new_index != 0, error);
            if old_index % 2 == 1 || old_index == new_index {
                old_node = hash_children(sibling, old_node);
                new_node = hash_children(sibling, new_node);
                while old_index % 2 == 0 && old_index != 0 {
                    (old_index, new_index) = (old_index / 2, new_index / 2);
                }
            } else {
                new_node = hash_children(new_node, sibling);
            }
            (old_index, new_index) = (old_index / 2, new_index / 2);
        }
        ensure!((old_node, new_node, new_index) == (root, self.root, 0), error);
        Ok(())
    }
}

/// Checks that the leaf at `index` of the tree with `size` and `root` holds the whole of `entry`.
pub fn verify_inclusion(
    (size, root): (u64, Hash),
    index: u64,
    entry: impl Serialize,
    proof: &[Hash],
) -> Result<()> {
    let (leaf_prefix, leaf_format, is_continued) = (0u8, 1u8, false);
    let leaf = Sha256::digest(encode(&(leaf_prefix, leaf_format, is_continued, entry))).into();
    let computed = compute_merkle_root(size, [(index, leaf)].into(), proof, hash_children)?;
    ensure!(computed == root, "the log has another entry at index {index}");
    Ok(())
}

fn are_keys_valid(keys: &NamedKeys) -> bool {
    let (names, distinct_keys): (Vec<_>, BTreeSet<_>) = keys.iter().cloned().unzip();
    (keys.len() <= 15 && keys.len() == distinct_keys.len())
        && names.iter().all(|name| (1..=128).contains(&name.len()))
        && names.concat().bytes().all(|byte| byte.is_ascii_graphic() && byte != b'+')
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    Sha256::digest(encode(&(1u8, left, right))).into()
}
