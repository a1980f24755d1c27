//! Blocks of cells, and their commitments.
//!
//! Code spaces are open, so owners cannot agree on a numbering of cells. A cell's generator is
//! instead hashed from its key, which aligns all owners' blocks without a shared dictionary.

use std::collections::{BTreeMap, HashMap};

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::Identity;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;
use vfq_core::scan::GroupTotals;
use vfq_core::value::Value;

/// The [`Coordinate::field`] of a cell's row count.
pub const COUNT_FIELD: usize = 0;

/// Identifies one committed integer within a block.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Coordinate {
    /// The cell's key, without the dimension that selects the block.
    pub key: Vec<Value>,
    /// 0 for the count, then a non-null count and a sum for each measure.
    pub field: usize,
}

/// A sparse vector of one owner's totals, or of the sum of several owners' totals.
pub type Block = BTreeMap<Coordinate, i128>;
/// Blocks by their key.
pub type Blocks = BTreeMap<Value, Block>;

/// How a view is divided into blocks. All owners must use the same layout.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Layout {
    /// One block for each value of the first dimension.
    PerCode,
    /// One block, with the key NULL.
    WholeView,
}

impl Layout {
    /// Divides the cells of a view into blocks.
    pub fn split_cells(self, cells: GroupTotals) -> Blocks {
        let mut blocks = Blocks::new();
        for (group, aggregate) in cells {
            let mut key = group.values;
            let block_key = if self == Self::PerCode { key.remove(0) } else { Value::Null };
            let measures = aggregate
                .measures
                .iter()
                .flat_map(|total| [total.non_null_count.into(), total.sum]);
            let fields = [aggregate.count.into()].into_iter().chain(measures).enumerate();
            let entries = fields
                .filter(|&(_, value)| value != 0)
                .map(|(field, value)| (Coordinate { key: key.clone(), field }, value));
            blocks.entry(block_key).or_default().extend(entries);
        }
        blocks
    }

    /// Returns the full key of the cell at `coordinate` of the block with `block_key`.
    pub fn join_key(self, block_key: &Value, coordinate: &Coordinate) -> Vec<Value> {
        let prefix = (self == Self::PerCode).then_some(block_key);
        prefix.into_iter().chain(&coordinate.key).cloned().collect()
    }
}

/// Iterates over the row counts of the cells of `block`.
pub fn list_counts(block: &Block) -> impl Iterator<Item = i128> {
    block.iter().filter(|(coordinate, _)| coordinate.field == COUNT_FIELD).map(|(_, &count)| count)
}

/// A cache of the generator of each coordinate.
#[derive(Default)]
pub struct Generators(HashMap<Coordinate, RistrettoPoint>);

impl Generators {
    /// Returns the commitment to `block`. It has no blinding term, so it binds but does not hide.
    ///
    /// The values are short, so shared double-and-add skips most of a 253-bit scalar's doublings.
    pub fn commit_block(&mut self, block: &Block) -> RistrettoPoint {
        let build_term = |(coordinate, &value): (_, &i128)| {
            let generator = self.get_generator(coordinate);
            (value.unsigned_abs(), if value < 0 { -generator } else { generator })
        };
        let terms: Vec<_> = block.iter().map(build_term).collect();
        let max_magnitude = terms.iter().map(|term| term.0).max().unwrap_or(0);
        let mut sum = RistrettoPoint::identity();
        for bit in (0..u128::BITS - max_magnitude.leading_zeros()).rev() {
            sum += sum;
            for (_, generator) in terms.iter().filter(|term| (term.0 >> bit) & 1 == 1) {
                sum += generator;
            }
        }
        sum
    }

    fn get_generator(&mut self, coordinate: &Coordinate) -> RistrettoPoint {
        if let Some(generator) = self.0.get(coordinate) {
            return *generator;
        }
        let mut bytes = [0; 64];
        let mut hasher = blake3::Hasher::new_derive_key("vfq/experiments/pedersen/generator");
        hasher.update(&encode(coordinate)).finalize_xof().fill(&mut bytes);
        *self.0.entry(coordinate.clone()).or_insert(RistrettoPoint::from_uniform_bytes(&bytes))
    }
}
