//! Tests of builder, prover and verifier together.

mod audits;
mod dishonest;
mod generator;
mod honest;
mod passes;
mod prefixes;
mod records;
mod shape;
mod support;
mod tampering;
mod vectors;
