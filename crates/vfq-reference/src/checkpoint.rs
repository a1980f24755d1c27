//! Checkpoints of the log, and the proofs of RFC 6962.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::format::{Checkpoint, Extensible, NamedKeys};
use crate::hashing::{Hash, Key, compute_merkle_root, encode, hash_value, verify_signature};

/// The content of a trust file: all that the verifier assumes about a network.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    version: Option<u32>,
    pub(crate) origin: String,
    #[serde(with = "hex")]
    pub(crate) steward_key: Key,
    #[serde(default)]
    min_signatures: usize,
    #[serde(default)]
    key_set_end_indexes: Vec<u64>,
    /// It applies only to sessions.
    #[serde(default, rename = "epoch")]
    _epoch: u32,
}

impl Trust {
    pub(crate) fn network(&self) -> Hash {
        hash_value("vfq/network/v1", (&self.origin, self.steward_key))
    }
}

impl Checkpoint {
    /// Checks that the steward signed the key set, and that a quorum of it signed the checkpoint.
    pub fn verify(&self, trust: &Trust) -> Result<()> {
        let Self { origin, size, root, key_set, signatures } = self;
        ensure!(trust.version.unwrap_or(1) == 1, "the trust file has an unknown version");
        let expected_origin = match key_set.body.keys {
            Extensible::Extended(_, ((number, 2 | 3), _)) => {
                format!("{}/epoch-{number}", trust.origin)
            }
            _ => trust.origin.clone(),
        };
        ensure!(*origin == expected_origin, "the checkpoint has the origin {origin:?}");
        key_set.verify("vfq/registry-key-set/v1", trust.network(), trust.steward_key)?;
        let end_index = trust.key_set_end_indexes.get(key_set.body.sequence as usize);
        ensure!(key_set.body.first_index < *size, "checkpoint size {size} precedes its key set");
        ensure!(end_index.is_none_or(|end| size <= end), "the key set ended before size {size}");
        let keys = match &key_set.body.keys {
            Extensible::Extended(_, ((0, 0), _)) => bail!("a key set encodes the first epoch"),
            Extensible::Extended(_, ((_, 4..), _)) => bail!("the epoch has an unknown flag"),
            Extensible::Plain(keys) | Extensible::Extended(_, (_, keys)) => keys,
        };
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
        Ok(())
    }

    /// Checks that the leaf at `index` holds the whole of `entry`.
    pub fn verify_inclusion(
        &self,
        index: u64,
        entry: impl Serialize,
        proof: &[Hash],
    ) -> Result<()> {
        let (leaf_prefix, leaf_format, is_continued) = (0u8, 1u8, false);
        let leaf = Sha256::digest(encode(&(leaf_prefix, leaf_format, is_continued, entry))).into();
        let root = compute_merkle_root(self.size, [(index, leaf)].into(), proof, hash_children)?;
        ensure!(root == self.root, "the log has another entry at index {index}");
        Ok(())
    }

    /// Checks that the log of `earlier`, which is not empty, is a prefix of this one.
    pub fn verify_consistency(&self, earlier: &Checkpoint, proof: &[Hash]) -> Result<()> {
        ensure!(earlier.size <= self.size, "checkpoint size {} is too small", self.size);
        let is_replaced = self.key_set.body.sequence < earlier.key_set.body.sequence;
        ensure!(!is_replaced, "the later checkpoint has a replaced key set");
        let roots = compute_roots(earlier.size, self.size, Some(earlier.root), proof);
        ensure!(roots == Some((earlier.root, self.root)), "invalid consistency proof");
        Ok(())
    }
}

fn are_keys_valid(keys: &NamedKeys) -> bool {
    let (names, distinct_keys): (Vec<_>, BTreeSet<_>) = keys.iter().cloned().unzip();
    (keys.len() <= 15 && keys.len() == distinct_keys.len())
        && names.iter().all(|name| (1..=128).contains(&name.len()))
        && names.concat().bytes().all(|byte| byte.is_ascii_graphic() && byte != b'+')
}

/// Returns the roots of the first `prefix_size` and of all `size` leaves of a subtree, by the
/// recursion of RFC 6962, section 2.1.2. `known_root` is the former if the subtree starts the log.
fn compute_roots(
    prefix_size: u64,
    size: u64,
    known_root: Option<Hash>,
    proof: &[Hash],
) -> Option<(Hash, Hash)> {
    if prefix_size == size {
        return match (known_root, proof) {
            (Some(root), []) | (None, &[root]) => Some((root, root)),
            _ => None,
        };
    }
    let (&sibling, proof) = proof.split_last()?;
    let left_size = 1 << (size - 1).ilog2();
    if prefix_size <= left_size {
        let (prefix_root, left) = compute_roots(prefix_size, left_size, known_root, proof)?;
        Some((prefix_root, hash_children(left, sibling)))
    } else {
        let (prefix_root, right) =
            compute_roots(prefix_size - left_size, size - left_size, None, proof)?;
        Some((hash_children(sibling, prefix_root), hash_children(sibling, right)))
    }
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    Sha256::digest(encode(&(1u8, left, right))).into()
}
