//! Tests of whole proofs.

mod honest;
mod owner;
mod random;
