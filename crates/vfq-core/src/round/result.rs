//! An owner's results for one lane: a Merkle tree with a leaf for each scan, and its signed root.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::LaneId;
use crate::batch_hash::{HashKey, InputBatch};
use crate::encoding::{encode_into, serialize_bytes};
use crate::hash::{Hash, hash_value};
use crate::ids::{NetworkId, OwnerId};
use crate::keys::{PublicKey, Signable, Signature, SignatureError, Signed};
use crate::merkle::{Blake3Hasher, verify_inclusion};
use crate::row_scan::RowScan;

/// The BLAKE3 key of a leaf. It differs from that of an inner node.
const LEAF_KEY: [u8; 32] = *b"vfq/v1 round result leaf        ";

/// Hides a leaf's content from analysts who see only its hash, as a sibling of their own leaves.
pub type Salt = [u8; 16];

/// What an owner signs for one lane of a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRoot {
    /// The owner.
    pub owner: OwnerId,
    /// The round and the lane.
    pub lane: LaneId,
    /// The digest of the owner's root at the round's checkpoint.
    pub owner_root: Hash,
    /// The digest of the owner's [`Assignment`].
    pub assignment: Hash,
    /// The root of the tree of [`ResultLeaf`] hashes.
    pub tree_root: Hash,
}

/// The scans that an owner was asked to evaluate.
///
/// The signature binds it, so whoever holds the round can tell that a coordinator has omitted or
/// replaced a scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Assignment {
    /// The number of scans in the lane.
    pub scan_count: u32,
    /// The position and the digest of each scan that the owner evaluates, ascending.
    pub scans: Vec<(u32, Hash)>,
}

/// The reason that a leaf has no cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The owner's disclosure limits do not allow the scan.
    Declined,
    /// The scan is malformed or does not apply to the owner's attributes.
    InvalidScan,
    /// The cells exceed a size limit.
    TooLarge,
    /// The cells would exceed the owner's bandwidth limit.
    BandwidthLimit,
    /// The analyst has exceeded the owner's rate limit.
    RateLimit,
    /// The recipient has not asked this owner for the scan.
    NotAsked,
}

/// One position of a result tree, as its recipient sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultLeaf<'a> {
    /// The leaf commits to these encoded cells.
    Cells(Salt, #[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// The leaf commits to a refusal.
    Refused(Salt, Refusal),
    /// The leaf has this hash, and the recipient may not see its content.
    ///
    /// Limits that depend on time withhold a leaf and do not change it, so an owner that is asked
    /// twice, or restarts, signs the same root.
    Withheld(Hash, Refusal),
    /// The scan is not in the owner's [`Assignment`].
    Absent,
}

/// Some leaves of a result tree with their multiproof, and the signature of its root.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Opening<'a> {
    /// The signature of the [`ResultRoot`].
    pub signature: Signature,
    /// The leaves, by ascending position.
    pub leaves: SmallVec<[ResultLeaf<'a>; 2]>,
    /// The siblings.
    pub siblings: SmallVec<[Hash; 8]>,
}

/// An owner's signed claim about one scan at one owner root. It needs neither the log nor the round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultEvidence {
    /// The result root, which names the owner and its root.
    pub root: Signed<ResultRoot>,
    /// The scan.
    pub scan: RowScan,
    /// The encoded cells.
    pub cells: Vec<u8>,
    /// The leaf's salt.
    pub salt: Salt,
    /// The leaf's index.
    pub position: u32,
    /// The number of leaves.
    pub scan_count: u32,
    /// The leaf's inclusion proof.
    pub path: Vec<Hash>,
}

impl Signable for ResultRoot {
    const DOMAIN: &'static str = "vfq/result-root/v1";
}

impl Assignment {
    /// Returns the value of [`ResultRoot::assignment`].
    pub fn compute_digest(&self) -> Hash {
        hash_value("vfq/round-assignment/v1", self)
    }
}

impl ResultLeaf<'_> {
    /// Returns the hash of the leaf for the scan and the owner root with these digests.
    pub fn compute_hash(&self, scan: &Hash, owner_root: &Hash) -> Hash {
        let mut input = SmallVec::<[u8; 512]>::new();
        let hash = self.write_input(scan, owner_root, |part| input.extend_from_slice(part));
        hash.unwrap_or_else(|| Hash(blake3::keyed_hash(&LEAF_KEY, &input).into()))
    }

    /// Like [`Self::compute_hash`] for each leaf, scan and owner root, but several times faster.
    pub fn compute_hashes(leaves: impl Iterator<Item = (Self, Hash, Hash)>) -> Vec<Hash> {
        let (mut batch, mut known_hashes) = (InputBatch::default(), Vec::new());
        for (index, (leaf, scan, owner_root)) in leaves.enumerate() {
            batch.add_input(|mut input| {
                let hash =
                    leaf.write_input(&scan, &owner_root, |part| input.extend_from_slice(part));
                known_hashes.extend(hash.map(|hash| (index, hash)));
                input
            });
        }
        let mut hashes = batch.hash_inputs(Some(HashKey(LEAF_KEY)));
        known_hashes.into_iter().for_each(|(index, hash)| hashes[index] = hash);
        hashes
    }

    /// Passes the bytes to hash to `write`, or returns the hash of a leaf that has none.
    #[inline]
    fn write_input(
        &self,
        scan: &Hash,
        owner_root: &Hash,
        mut write: impl FnMut(&[u8]),
    ) -> Option<Hash> {
        let (salt, tag, cells) = match *self {
            Self::Cells(salt, cells) => (salt, 0, cells),
            Self::Refused(salt, refusal) => (salt, 1 + refusal as u8, &[][..]),
            Self::Withheld(hash, _) => return Some(hash),
            Self::Absent => return Some(Hash::ZERO),
        };
        write(&salt);
        write([scan.0, owner_root.0].as_flattened());
        write(&[tag]);
        write(cells);
        None
    }
}

impl<'a> Opening<'a> {
    /// The size of the signature, with which the encoding starts.
    pub const SIGNATURE_BYTES: usize = 64;

    /// Decodes an opening of `leaf_count` leaves that occupies all of `bytes`.
    pub fn decode(bytes: &'a [u8], leaf_count: usize) -> Option<Self> {
        let (signature, mut remainder) = bytes.split_first_chunk()?;
        let mut leaves = SmallVec::new();
        for _ in 0..leaf_count {
            let leaf;
            (leaf, remainder) = postcard::take_from_bytes(remainder).ok()?;
            leaves.push(leaf);
        }
        let (siblings, []) = remainder.as_chunks() else { return None };
        let siblings = siblings.iter().copied().map(Hash).collect();
        Some(Self { signature: Signature::from_bytes(*signature), leaves, siblings })
    }

    /// Appends the encoding to `buffer`. It has no lengths, which the positions determine.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.extend(self.signature.to_bytes());
        *buffer = self.leaves.iter().fold(std::mem::take(buffer), encode_into);
        self.siblings.iter().for_each(|sibling| buffer.extend(sibling.0));
    }
}

impl ResultEvidence {
    /// Checks that the holder of `key` signed a tree that holds the cells for the scan.
    pub fn verify(&self, network: NetworkId, key: &PublicKey) -> Result<(), SignatureError> {
        let ResultRoot { owner_root, tree_root, .. } = &self.root.body;
        let leaf = ResultLeaf::Cells(self.salt, &self.cells);
        let leaf_hash = leaf.compute_hash(&self.scan.compute_digest(), owner_root);
        let (position, scan_count) = (self.position.into(), self.scan_count.into());
        verify_inclusion::<Blake3Hasher>(&leaf_hash, position, scan_count, &self.path, tree_root)
            .map_err(|_| SignatureError)?;
        self.root.verify(network, key)
    }
}
