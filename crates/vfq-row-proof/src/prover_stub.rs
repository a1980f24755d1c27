//! Stands in for `prover` without that feature. The protocol code names the prover's secrets, but
//! a verifier holds `None` for each and never creates one.

use crate::argument::circuit::{Formula, Products};
use crate::argument::fractions::Series;
use crate::argument::lookup::Lookup;
use crate::argument::sumcheck::SumcheckProver;
use crate::argument::table::{Pages, Table};
use crate::field::Scalar;
use crate::generators::{EncodedPoint, ProofVersion};

/// Declares functions that only a session without an argument to read calls.
macro_rules! declare_unreachable {
    ($($visibility:vis fn $name:ident($($parameters:tt)*) $(-> $result:ty)?;)*) => {
        $($visibility fn $name($($parameters)*) $(-> $result)? {
            unreachable!("a verifier has no secrets")
        })*
    };
}

/// No value has this type.
pub enum Secret {}

pub type IndexedColumn = Secret;
pub type Packed = Secret;
pub type ProductProver = Secret;

pub struct Page {
    pub commitment: EncodedPoint,
}

pub struct CircuitWitness {
    pub columns: Vec<IndexedColumn>,
}

pub struct LookupWitness {
    pub columns: Vec<ColumnWitness>,
    pub limb_counts: Vec<Scalar>,
}

pub struct ColumnWitness {
    pub running_totals: Vec<Scalar>,
    pub key_pages: Pages,
    pub key_weights: Vec<Scalar>,
    pub key_counts: Vec<Scalar>,
}

pub struct FractionTree;

declare_unreachable! {
    pub fn combine_pages(_: &[Page], _: &[Scalar]) -> (Vec<Packed>, Scalar);
    pub fn commit_scalars(_: impl Iterator<Item = (usize, Scalar)>) -> EncodedPoint;
    pub fn compute_series_sum(_: &Series) -> Scalar;
}

impl CircuitWitness {
    declare_unreachable! {
        pub fn new(_: &Table, _: &[Lookup]) -> Self;
        pub fn sum_outputs(&self, _: &[(Scalar, Formula)]) -> Vec<Packed>;
    }
}

impl LookupWitness {
    declare_unreachable! {
        pub fn new(_: ProofVersion, _: &Table, _: &[Lookup], _: &[IndexedColumn], _: &[Scalar]) -> Self;
    }
}

impl FractionTree {
    declare_unreachable! {
        pub fn new(_: &[(usize, Series)], _: usize) -> Self;
        pub fn evaluate_root(&self) -> [[Scalar; 8]; 2];
        pub fn start_sumcheck(&mut self, _: Scalar, _: &[Scalar]) -> Secret;
    }
}

impl Secret {
    declare_unreachable! {
        pub fn new(_: &CircuitWitness, _: &Products, _: &[Scalar]) -> Self;
        pub fn compute_claim(&mut self) -> Scalar;
        pub fn list_evaluations(&self) -> Vec<Scalar>;
        pub fn get_children(self) -> [[Scalar; 2]; 2];
    }
}

impl SumcheckProver for Secret {
    declare_unreachable! {
        fn compute_coefficients(&mut self, _: usize, _: Scalar) -> Vec<Scalar>;
        fn bind_variable(&mut self, _: Scalar);
    }
}
