//! Tests of builder, prover and verifier together.

mod audits;
mod generator;
mod honest;
mod support;
mod tampering;
