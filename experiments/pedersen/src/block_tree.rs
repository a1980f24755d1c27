//! A weight-balanced Merkle search tree over one owner's block commitments.
//!
//! As in the product's trees, the verifier derives each node's key range and row count from the
//! splits above it, and decides which nodes are pruned. So a proof also shows that a block is absent.

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use crate::block::{Blocks, Generators, list_counts};

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

const MAX_DEPTH: usize = 512;

/// One block of one owner.
pub struct Leaf {
    /// The block's key.
    pub key: Value,
    /// The number of rows that the owner claims for the block.
    pub row_count: u64,
    /// The compressed commitment.
    pub commitment: [u8; 32],
}

#[derive(Serialize, Deserialize)]
enum Record {
    Leaf {
        key: Value,
        commitment: [u8; 32],
    },
    Inner {
        boundary: Value,
        left_row_count: u64,
    },
    /// One level of the path from the owner root's slot to the view.
    Branch {
        sibling: Digest,
    },
}

/// The keys and rows of a subtree.
#[derive(Clone, Copy)]
struct Extent<'a> {
    start: &'a Value,
    end: Option<&'a Value>,
    row_count: u64,
}

impl<'a> Extent<'a> {
    fn new(row_count: u64) -> Self {
        Self { start: &Value::Null, end: None, row_count }
    }

    fn contains(self, key: &Value) -> bool {
        self.start <= key && self.end.is_none_or(|end| key < end)
    }

    fn intersects(self, keys: &ValueSet) -> bool {
        keys.contains(self.start) || keys.ranges().any(|(start, _)| self.contains(start))
    }

    fn split_at(self, boundary: &'a Value, left_row_count: u64) -> Option<[Self; 2]> {
        let right_row_count = self.row_count.checked_sub(left_row_count)?;
        (self.contains(boundary) && self.start != boundary).then_some([
            Self { end: Some(boundary), row_count: left_row_count, ..self },
            Self { start: boundary, row_count: right_row_count, ..self },
        ])
    }
}

/// A subtree of block commitments.
pub struct BlockTree {
    /// The hash of the record and of the children's hashes.
    pub digest: Digest,
    /// The number of rows in all blocks.
    pub row_count: u64,
    record: Record,
    children: Vec<BlockTree>,
}

impl BlockTree {
    /// Commits to `blocks`, below `branch_count` view map levels with placeholder siblings.
    pub fn new(blocks: &Blocks, branch_count: usize, generators: &mut Generators) -> Result<Self> {
        ensure!(!blocks.is_empty(), "blocks is empty");
        let mut leaves = Vec::new();
        for (key, block) in blocks {
            leaves.push(Leaf {
                key: key.clone(),
                row_count: list_counts(block).sum::<i128>().try_into()?,
                commitment: generators.commit_block(block).compress().0,
            });
        }
        Ok((0..branch_count).fold(Self::build_subtree(&leaves), |child, _| {
            Self::build_node(Record::Branch { sibling: [0; 32] }, child.row_count, vec![child])
        }))
    }

    /// Returns the proof of every commitment whose block key is in `keys`.
    pub fn prove_blocks(&self, keys: &ValueSet) -> Vec<u8> {
        let mut proof = Vec::new();
        self.write_proof(Extent::new(self.row_count), keys, &mut proof);
        proof
    }

    fn build_subtree(leaves: &[Leaf]) -> Self {
        if let [Leaf { key, row_count, commitment }] = leaves {
            let record = Record::Leaf { key: key.clone(), commitment: *commitment };
            return Self::build_node(record, *row_count, Vec::new());
        }
        let row_count: u64 = leaves.iter().map(|leaf| leaf.row_count).sum();
        let splits = (1..leaves.len()).scan(0, |left_row_count, index| {
            *left_row_count += leaves[index - 1].row_count;
            Some((index, *left_row_count))
        });
        let (index, left_row_count) = splits
            .min_by_key(|(_, left_row_count)| row_count.abs_diff(2 * left_row_count))
            .expect("there are at least two leaves");
        let record = Record::Inner { boundary: leaves[index].key.clone(), left_row_count };
        let children = [&leaves[..index], &leaves[index..]].map(Self::build_subtree);
        Self::build_node(record, row_count, children.into())
    }

    fn build_node(record: Record, row_count: u64, children: Vec<Self>) -> Self {
        let mut input = encode(&record);
        input.extend(children.iter().flat_map(|child| child.digest));
        Self { digest: blake3::hash(&input).into(), row_count, record, children }
    }

    fn write_proof(&self, extent: Extent, keys: &ValueSet, proof: &mut Vec<u8>) {
        if !extent.intersects(keys) {
            return proof.extend(self.digest);
        }
        proof.extend(encode(&self.record));
        let extents = match &self.record {
            Record::Inner { boundary, left_row_count } => {
                extent.split_at(boundary, *left_row_count).expect("the builder's splits are valid")
            }
            _ => [extent; 2],
        };
        for (child, extent) in self.children.iter().zip(extents) {
            child.write_proof(extent, keys, proof);
        }
    }
}

/// One owner's proof, with the values that its logged root supplies.
#[derive(Clone)]
pub struct OwnerProof {
    /// The slot hash in the logged root.
    pub digest: Digest,
    /// The row count in the logged root.
    pub row_count: u64,
    /// The result of [`BlockTree::prove_blocks`].
    pub bytes: Vec<u8>,
}

impl OwnerProof {
    /// Proves the blocks of `tree` whose key is in `keys`.
    pub fn new(tree: &BlockTree, keys: &ValueSet) -> Self {
        Self { digest: tree.digest, row_count: tree.row_count, bytes: tree.prove_blocks(keys) }
    }
}

/// Verifies each proof against its root, and returns all leaves whose key is in `keys`.
pub fn verify_paths(proofs: &[OwnerProof], keys: &ValueSet) -> Result<Vec<Leaf>> {
    let mut reader = ProofReader { bytes: &[], keys, leaves: Vec::new(), hash_input: Vec::new() };
    for (index, proof) in proofs.iter().enumerate() {
        reader.bytes = &proof.bytes;
        let digest = reader.read_subtree(Extent::new(proof.row_count), 0)?;
        ensure!(digest == proof.digest, "proof {index} does not match its root");
        ensure!(reader.bytes.is_empty(), "proof {index} has trailing bytes");
    }
    Ok(reader.leaves)
}

struct ProofReader<'a> {
    bytes: &'a [u8],
    keys: &'a ValueSet,
    leaves: Vec<Leaf>,
    hash_input: Vec<u8>,
}

impl ProofReader<'_> {
    fn read_value<T: DeserializeOwned>(&mut self) -> Result<T> {
        let value;
        (value, self.bytes) = postcard::take_from_bytes(self.bytes)?;
        Ok(value)
    }

    fn read_subtree(&mut self, extent: Extent, depth: usize) -> Result<Digest> {
        ensure!(depth <= MAX_DEPTH, "proof depth exceeds {MAX_DEPTH}");
        if !extent.intersects(self.keys) {
            return self.read_value();
        }
        let start = self.bytes;
        let record = self.read_value()?;
        let record_bytes = &start[..start.len() - self.bytes.len()];
        let children: &[Digest] = match record {
            Record::Leaf { key, commitment } => {
                ensure!(extent.contains(&key), "block key {key:?} is outside its node's range");
                if self.keys.contains(&key) {
                    self.leaves.push(Leaf { key, row_count: extent.row_count, commitment });
                }
                &[]
            }
            Record::Inner { boundary, left_row_count } => {
                let [left, right] = extent
                    .split_at(&boundary, left_row_count)
                    .with_context(|| format!("the split at {boundary:?} is invalid"))?;
                &[self.read_subtree(left, depth + 1)?, self.read_subtree(right, depth + 1)?]
            }
            Record::Branch { .. } => &[self.read_subtree(extent, depth + 1)?],
        };
        self.hash_input.clear();
        self.hash_input.extend_from_slice(record_bytes);
        self.hash_input.extend_from_slice(children.as_flattened());
        Ok(blake3::hash(&self.hash_input).into())
    }
}
