//! Tests of builder, prover and verifier together.

mod generator;
mod honest;
mod support;
mod tampering;
