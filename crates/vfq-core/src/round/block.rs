//! Blocks: the results of the owners of one entry for one scan.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Lane, Refusal, Salt};
use crate::encoding::{decode, encode_into};
use crate::hash::{Hash, hash_value};
use crate::owner_set::OwnerSet;

/// What an owner has committed to for one scan.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ScanResult<'a> {
    /// These encoded cells.
    Cells(&'a [u8]),
    /// A refusal.
    Refused(Refusal),
}

/// The part of a block that the log commits to, and that all askers of the scan receive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Keeps the registry and the askers of other scans from guessing `body`.
    pub salt: Salt,
    /// An item for each owner of the entry that the scan asks, ascending. It is the length of the
    /// result as a varint followed by the result, or the length 0 if the result is withheld.
    pub body: Bytes,
}

/// Builds a [`Block::body`].
#[derive(Debug, Default)]
pub struct BlockBody(pub Vec<u8>);

/// Names one position of one round. Failover reuses round indexes, so this uses the manifest.
pub fn compute_context(manifest_digest: &Hash, lane: Lane, position: u32) -> Hash {
    hash_value("vfq/result-context/v1", &(manifest_digest, lane, position))
}

impl<'a> ScanResult<'a> {
    /// Returns the first byte of the encoding, and the remainder.
    pub fn to_parts(self) -> (u8, &'a [u8]) {
        match self {
            Self::Cells(cells) => (0, cells),
            Self::Refused(refusal) => (1 + refusal as u8, &[]),
        }
    }

    fn from_parts(kind: u8, remainder: &'a [u8]) -> Option<Self> {
        match (kind, remainder) {
            (0, cells) => Some(Self::Cells(cells)),
            (_, []) => decode(&[kind - 1]).ok().map(Self::Refused),
            _ => None,
        }
    }
}

impl BlockBody {
    /// Appends the item of the next owner. `None` is a withheld result.
    pub fn push_result(&mut self, result: Option<ScanResult<'_>>) {
        let Some((kind, cells)) = result.map(ScanResult::to_parts) else { return self.0.push(0) };
        self.0 = encode_into(std::mem::take(&mut self.0), &(1 + cells.len(), kind));
        self.0.extend_from_slice(cells);
    }
}

impl Block {
    /// Returns the leaf of the entry's tree. `owners` are those of the body's items.
    pub fn compute_digest(&self, context: &Hash, owners: &OwnerSet) -> Hash {
        let header = encode_into(Vec::new(), &(self.salt, context, owners));
        let mut hasher = blake3::Hasher::new_derive_key("vfq/result-block/v1");
        // The body is hashed alone, so that its chunks stay aligned for the widest instructions.
        hasher.update(&header).update(blake3::hash(&self.body).as_bytes());
        Hash(hasher.finalize().into())
    }

    /// Removes the first item of `body`, or returns `None` if it is missing or malformed. The inner
    /// `None` is a withheld result.
    pub fn take_result<'a>(body: &mut &'a [u8]) -> Option<Option<ScanResult<'a>>> {
        let item: &[u8];
        (item, *body) = postcard::take_from_bytes(body).ok()?;
        match item {
            [] => Some(None),
            [kind, remainder @ ..] => ScanResult::from_parts(*kind, remainder).map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_yields_the_pushed_results_and_nothing_malformed() {
        let cells = [7; 200];
        let results = [
            Some(ScanResult::Cells(&cells)),
            None,
            Some(ScanResult::Refused(Refusal::TooLarge)),
            Some(ScanResult::Cells(&[])),
        ];
        let mut body = BlockBody::default();
        results.into_iter().for_each(|result| body.push_result(result));
        let mut remainder = &body.0[..];
        assert!(std::iter::from_fn(|| Block::take_result(&mut remainder)).eq(results));
        for mut malformed in [&[2, 0][..], &[1, 99], &[2, 1, 0]] {
            assert_eq!(Block::take_result(&mut malformed), None);
        }
    }
}
