//! Fraud proofs that can open views.

pub mod version1;
pub mod version2;
