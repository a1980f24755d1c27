//! One view's cells in GroveDB Merk trees.

use anyhow::{Context, Result, ensure};
use grovedb_merk::proofs::query::{
    QueryItem, QueryProofVerify, verify_aggregate_sum_on_range_proof,
};
use grovedb_merk::proofs::{Query, encode_into};
use grovedb_merk::test_utils::TempMerk;
use grovedb_merk::{Op, TreeFeatureType, TreeType};
use grovedb_version::version::GroveVersion;
use vfq_core::encoding::{decode, encode};

/// A value that does not parse as a GroveDB element gets the smallest proof node, `KV`.
const RAW_VALUE_TAG: u8 = 0x7f;

/// The same cells twice, so that each statement can use the proof that suits it best.
pub struct MerkView {
    plain_tree: TempMerk,
    sum_tree: TempMerk,
}

/// An encoded proof, with the root that it must match.
pub struct MerkProof {
    pub bytes: Vec<u8>,
    is_aggregate: bool,
    query: Query,
    root: [u8; 32],
}

impl MerkView {
    /// Stores `cells`, which are in ascending order of key.
    pub fn new(cells: &[(Vec<u8>, i64)]) -> Result<Self> {
        let build_tree = |tree_type, get_feature: fn(i64) -> TreeFeatureType| -> Result<_> {
            let version = GroveVersion::latest();
            let build_entry = |(key, total): &(Vec<u8>, i64)| {
                (key.clone(), Op::Put(encode(&(RAW_VALUE_TAG, total)), get_feature(*total)))
            };
            let batch: Vec<_> = cells.iter().map(build_entry).collect();
            let mut tree = TempMerk::new_with_tree_type(version, tree_type);
            tree.apply::<_, Vec<u8>>(&batch, &[], None, version).value?;
            tree.commit(version);
            Ok(tree)
        };
        Ok(Self {
            plain_tree: build_tree(TreeType::NormalTree, |_| TreeFeatureType::BasicMerkNode)?,
            sum_tree: build_tree(
                TreeType::ProvableSumTree,
                TreeFeatureType::ProvableSummedMerkNode,
            )?,
        })
    }

    /// Returns a range proof or, unless `is_grouped`, an aggregate sum proof if that is smaller.
    pub fn prove_ranges(&self, ranges: Vec<QueryItem>, is_grouped: bool) -> Result<MerkProof> {
        let version = GroveVersion::latest();
        let mut query = Query::new();
        query.insert_items(ranges);
        let bytes = self.plain_tree.prove(query.clone(), None, version).value?.proof;
        let proof = MerkProof {
            bytes,
            is_aggregate: false,
            query,
            root: self.plain_tree.root_hash().value,
        };
        if let ([range], false) = (proof.query.items.as_slice(), is_grouped) {
            let (operations, _) =
                self.sum_tree.prove_aggregate_sum_on_range(range, version).value?;
            let mut bytes = Vec::new();
            encode_into(operations.iter(), &mut bytes);
            if bytes.len() < proof.bytes.len() {
                return Ok(MerkProof {
                    bytes,
                    is_aggregate: true,
                    root: self.sum_tree.root_hash().value,
                    ..proof
                });
            }
        }
        Ok(proof)
    }
}

impl MerkProof {
    /// Verifies the proof, and returns the total of the range.
    pub fn verify(&self) -> Result<i64> {
        if self.is_aggregate {
            let (root, total) =
                verify_aggregate_sum_on_range_proof(&self.bytes, &self.query.items[0]).value?;
            ensure!(root == self.root, "the aggregate proof has another root");
            return Ok(total);
        }
        let cells = self.query.verify_proof(&self.bytes, None, true, self.root).value?.result_set;
        cells
            .iter()
            .map(|cell| {
                Ok(decode::<(u8, i64)>(cell.value.as_ref().context("a cell has no value")?)?.1)
            })
            .sum()
    }
}
