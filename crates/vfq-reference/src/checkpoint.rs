//! The trust file, checkpoints and proofs about the log: `docs/log-format.md`, "Checkpoints".

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{Deserialize, Deserializer, Error};
use sha2::{Digest, Sha256};

use crate::encoding::*;

/// The trust file: all that the verifier accepts without proof.
#[derive(serde::Deserialize)]
pub struct Trust {
    pub(crate) origin: String,
    #[serde(deserialize_with = "parse_key")]
    pub(crate) steward_key: PublicKey,
    #[serde(default)]
    min_signatures: usize,
    #[serde(default)]
    key_set_end_indexes: Vec<u64>,
}

/// A checkpoint that enough keys of one of the steward's key sets have signed.
pub struct Checkpoint<'a> {
    pub size: u64,
    pub root: Hash,
    pub signed_key_set: &'a [u8],
    key_set_sequence: u32,
}

impl Trust {
    pub(crate) fn compute_network(&self) -> Hash {
        hash_encoded("vfq/network/v1", &encode(&(&self.origin, self.steward_key)))
    }

    /// Reads the signature of the encoded `body`, verifies it, and returns the digest of `body`.
    pub(crate) fn read_signature(
        &self,
        domain: &str,
        body: &[u8],
        key: &PublicKey,
        reader: &mut Reader,
    ) -> Result<Hash> {
        let digest = hash_encoded(domain, &[&self.compute_network(), body].concat());
        verify_signature(key, &digest, &reader.read()?).context(domain.to_owned())?;
        Ok(digest)
    }

    /// Verifies the steward's signature, which follows what `reader` has consumed since `start`.
    pub(crate) fn read_steward_signature<'a>(
        &self,
        domain: &str,
        start: &'a [u8],
        reader: &mut Reader<'a>,
    ) -> Result<Hash> {
        self.read_signature(domain, reader.get_bytes_since(start), &self.steward_key, reader)
    }
}

impl<'a> Checkpoint<'a> {
    pub fn read(reader: &mut Reader<'a>, trust: &Trust) -> Result<Self> {
        let (origin, size, root): (&str, u64, Hash) = reader.read()?;
        ensure!(origin == trust.origin, "the checkpoint has origin {origin:?}");

        let start = reader.0;
        let (key_set_sequence, first_index): (u32, u64) = reader.read()?;
        if reader.skip_prefix(&[0]) {
            ensure!(reader.read::<(u32, bool)>()? != (0, false), "the first epoch is encoded");
        }
        let keys: Vec<(&str, PublicKey)> = reader.read()?;
        trust.read_steward_signature("vfq/registry-key-set/v1", start, reader)?;
        let signed_key_set = reader.get_bytes_since(start);
        let end = trust.key_set_end_indexes.get(key_set_sequence as usize).unwrap_or(&u64::MAX);
        ensure!(first_index < size && size <= *end, "the key set is not valid at size {size}");

        let note = format!("{origin}\n{size}\n{}\n", BASE64_STANDARD.encode(root));
        let mut signers = BTreeSet::new();
        for (index, signature) in reader.read::<Vec<(u8, Signature)>>()? {
            let (_, key) = keys.get(usize::from(index)).context("unknown registry key")?;
            verify_signature(key, note.as_bytes(), &signature).context("checkpoint")?;
            ensure!(signers.insert(key), "registry key {index} has signed twice");
        }
        let threshold = trust.min_signatures.max(keys.len() / 2 + 1);
        ensure!(signers.len() >= threshold, "the checkpoint has under {threshold} signatures");
        Ok(Self { size, root, signed_key_set, key_set_sequence })
    }

    /// Reads the inclusion proof of the leaf at `index`, which holds `entry_type` and `entry`.
    pub fn read_inclusion_proof(
        &self,
        index: u64,
        (entry_type, entry): (u8, &[u8]),
        reader: &mut Reader,
    ) -> Result<()> {
        // The prefix of RFC 6962, the leaf format and the continuation flag come first.
        let leaf = Sha256::digest([&[0, 1, 0, entry_type], entry].concat()).into();
        let siblings: Vec<Hash> = reader.read()?;
        let root = compute_merkle_root([(index, leaf)].into(), self.size, &siblings, hash_children);
        ensure!(root? == self.root, "the log does not have this entry at index {index}");
        Ok(())
    }

    /// Reads the proof that `prefix` is a prefix of this checkpoint.
    pub fn read_consistency_proof(&self, prefix: &Checkpoint, reader: &mut Reader) -> Result<()> {
        let (size, root, proof): (u64, Hash, Vec<Hash>) = reader.read()?;
        ensure!((size, root) == (prefix.size, prefix.root), "the proof is of another prefix");
        ensure!(size <= self.size, "prefix size {size} exceeds size {}", self.size);
        ensure!(prefix.key_set_sequence <= self.key_set_sequence, "the key set was replaced");
        let roots = compute_subproof_roots(size, self.size, Some(root), &proof);
        ensure!(roots == Some((root, self.root)), "the consistency proof is invalid");
        Ok(())
    }
}

/// Returns the old and the new root that `SUBPROOF` of RFC 6962, section 2.1.2, yields.
fn compute_subproof_roots(
    old_size: u64,
    size: u64,
    known_root: Option<Hash>,
    proof: &[Hash],
) -> Option<(Hash, Hash)> {
    if old_size == size {
        let ((Some(root), &[]) | (None, &[root])) = (known_root, proof) else { return None };
        return Some((root, root));
    }
    let ((&sibling, proof), split) = (proof.split_last()?, 1 << (size - 1).ilog2());
    if old_size <= split {
        let (old, new) = compute_subproof_roots(old_size, split, known_root, proof)?;
        return Some((old, hash_children(new, sibling)));
    }
    let (old, new) = compute_subproof_roots(old_size - split, size - split, None, proof)?;
    Some((hash_children(sibling, old), hash_children(sibling, new)))
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    Sha256::digest([&[1][..], &left, &right].concat()).into()
}

fn parse_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
    hex::FromHex::from_hex(String::deserialize(deserializer)?).map_err(D::Error::custom)
}
