//! Pedersen vector commitments to blocks of cells, inside a hash tree.
//!
//! Coordinators add the owners' blocks, and the analyst checks the sum against the sum of the
//! owners' commitments. `journal/homomorphic-commitments.md` explains why vfq does not use this.

pub mod answer;
pub mod block;
pub mod block_tree;
pub mod range_proof;
pub mod timing;
