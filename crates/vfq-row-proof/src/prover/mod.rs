//! Everything that only an owner runs: sealing segments, and computing the secrets of proofs.
//!
//! An error here can make a proof invalid, but never makes a verifier accept one. All of it runs in
//! variable time.

mod cells;
mod circuit;
mod commit;
mod curve;
mod fixed_base;
mod fractions;
mod inner_product;
mod integer_leaves;
mod lookup;
mod packed;
mod packing;
mod products;
mod proofs;
mod seal;
mod segment;
mod vector;

pub use self::circuit::CircuitWitness;
pub use self::commit::{Page, commit_scalars, prepare_prover};
pub use self::fractions::FractionTree;
pub use self::lookup::{IndexedColumn, LookupWitness};
pub use self::packed::{Packed, combine_pages};
pub use self::products::ProductProver;
pub use self::proofs::{
    CommittedRows, ProvedCells, ProvedMerge, encode_transition, prove_merge, prove_scans,
};
pub use self::seal::{BlindingKey, seal_segment};
pub use self::segment::{SealedSegment, SegmentSource};
pub use self::vector::InstructionSet;
#[cfg(test)]
pub use self::{commit::commit_pages, lookup::Entry};
