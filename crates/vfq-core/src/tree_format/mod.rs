//! The encodings of aggregate trees and their proofs, shared by builders and verifiers.
//!
//! A tree divides the [`KeySpace`] of a view into boxes. Each node is one *record*, a bit string
//! padded to whole bytes, which is coded relative to the node's [`KeyBox`] and [`Totals`]. A reader
//! derives both from the node's ancestors, and every decoder here rejects a record that
//! contradicts them. `docs/proof-format.md` specifies the format.

mod ascending;
mod axis_rule;
mod bits;
mod column;
mod hash_input;
mod key_space;
mod leaf;
mod record;
mod selector;
mod text;
mod totals;
#[cfg(feature = "builders")]
mod writer;

pub use axis_rule::{AxisRule, SelectedKeys};
pub use bits::{BitReader, count_bits, decode_zigzag, encode_zigzag};
pub use hash_input::{HashInput, NodeKind, TREE_HASH_KEY};
pub use key_space::{Axis, Interval, KeyBox, KeySpace, NULL_KEY, decode_key, encode_key};
pub use leaf::Leaf;
pub use record::{MapRecord, Split, TreeRecord};
pub use selector::{Child, Overlap, Selector, Undecided};
pub use totals::Totals;
#[cfg(feature = "builders")]
pub use writer::BitWriter;

/// The largest proof that an owner produces and a verifier reads.
pub const MAX_PROOF_BYTES: usize = 4 << 20;
/// The most nodes on a path from a view slot to a leaf.
pub const MAX_DEPTH: usize = 512;
/// The most cells in a leaf, and the most keys in each of its dictionaries.
pub const MAX_LEAF_CELLS: usize = 1024;
/// The most positions in the grid of a leaf.
pub const MAX_GRID_SIZE: u64 = u32::MAX as u64;

/// The reason that a record is malformed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The input ends inside a record or a hash.
    #[error("the input ends inside a node")]
    Truncated,
    /// This many bytes follow the last node.
    #[error("{0} bytes follow the last node")]
    TrailingBytes(usize),
    /// A path is longer than [`MAX_DEPTH`].
    #[error("the tree is deeper than {MAX_DEPTH} nodes")]
    TooDeep,
    /// A split names this axis, which the view does not have.
    #[error("a split names axis {0}, which the view does not have")]
    UnknownAxis(usize),
    /// A split on this axis leaves one side without keys.
    #[error("a split on axis {0} is not strictly inside its box")]
    SplitOutsideBox(usize),
    /// A leaf's keys on this axis are out of order or outside the leaf's box.
    #[error("a leaf's keys on axis {0} are not strictly ascending inside its box")]
    InvalidKeys(usize),
    /// A leaf's cells are out of order or outside the grid of its dictionaries.
    #[error("a leaf's cells are not strictly ascending inside its grid")]
    InvalidPositions,
    /// A leaf exceeds [`MAX_LEAF_CELLS`], or its grid exceeds [`MAX_GRID_SIZE`].
    #[error("a leaf has more than {MAX_LEAF_CELLS} cells or keys, or {MAX_GRID_SIZE} positions")]
    LeafTooLarge,
    /// This row count is negative, above the count that includes it, or zero in a cell.
    #[error("count {0} is outside the range that the enclosing count allows")]
    InvalidCount(i64),
    /// The totals of the measure with this index are impossible for the count and value range.
    #[error("the non-null count or the sum of measure {0} is outside its range")]
    InvalidMeasure(usize),
}
