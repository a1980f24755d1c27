//! The Fiat-Shamir transcript, which also writes or reads the bytes of an argument.

use vfq_core::hash::Hash;

use crate::error::{Result, VerifyError};
use crate::field::{Scalar, decode_scalar, encode_scalar, truncate_to_scalar};

/// The messages of an argument, from which its challenges derive.
#[derive(Clone)]
pub struct Transcript<'a> {
    hasher: blake3::Hasher,
    /// The bytes that the verifier has not read yet, or `None` for the prover.
    pub input: Option<&'a [u8]>,
    /// The bytes that the prover has written.
    pub output: Vec<u8>,
}

impl<'a> Transcript<'a> {
    /// `seed` must bind the whole statement.
    pub fn new(seed: Hash, input: Option<&'a [u8]>) -> Self {
        Self { hasher: blake3::Hasher::new_keyed(&seed.0), input, output: Vec::new() }
    }

    /// Writes the prover's `bytes`, or reads them for the verifier.
    pub fn exchange_bytes<const N: usize>(&mut self, bytes: Option<[u8; N]>) -> Result<[u8; N]> {
        let bytes = if let Some(input) = &mut self.input {
            let (bytes, rest) = (input.split_first_chunk())
                .ok_or(VerifyError::Malformed("the argument is truncated"))?;
            *input = rest;
            *bytes
        } else {
            let bytes = bytes.expect("the prover has every message");
            self.output.extend(bytes);
            bytes
        };
        self.hasher.update(&bytes);
        Ok(bytes)
    }

    /// Like [`Self::exchange_bytes`], for the canonical encoding of `value`.
    pub fn exchange_scalar(&mut self, value: Option<Scalar>) -> Result<Scalar> {
        decode_scalar(self.exchange_bytes(value.map(encode_scalar))?)
            .ok_or(VerifyError::Malformed("a scalar is not canonical"))
    }

    /// Returns a scalar that depends on the seed and on all earlier messages.
    pub fn draw_challenge(&mut self) -> Scalar {
        let mut output = [[0; 32]; 2];
        self.hasher.finalize_xof().fill(output.as_flattened_mut());
        self.hasher = blake3::Hasher::new_keyed(&output[0]);
        truncate_to_scalar(output[1])
    }
}
