//! Builds, updates and proves aggregate trees.
//!
//! A [`BuildPass`] aggregates rows into the cells of views. A [`ViewTree`] holds the cells of one
//! as an immutable Merkle k-d tree, and a [`ViewMap`] holds all trees of one version of an owner.
//! Appends copy only the nodes that they change, so old versions stay cheap to keep.
//!
//! Everything here is deterministic: the same sequence of appends gives the same hashes, however
//! the rows of each append are ordered or batched. Verifiers trust none of this code.

mod appends;
mod builder;
mod cells;
#[cfg(feature = "forgery")]
pub mod forgery;
mod layout;
mod node;
mod node_builder;
mod node_writer;
mod packing;
mod page;
mod prefix;
mod prover;
mod snapshot;
mod view_map;
mod view_tree;

pub use builder::{BuildError, BuildPass, BuildTask, ViewBuilder};
pub use prefix::PrefixFinder;
pub use prover::ProveError;
pub use snapshot::SnapshotError;
pub use view_map::ViewMap;
pub use view_tree::ViewTree;
