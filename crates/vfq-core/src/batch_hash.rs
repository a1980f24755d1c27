//! BLAKE3 over many short inputs at once.
//!
//! One short input cannot fill a SIMD register, but 16 independent inputs can. [`InputBatch`]
//! yields the standard hash of each input. [`HashKey::hash_many`] is faster, and yields
//! the standard keyed hash of each input padded with zeros to whole 64-byte blocks. So
//! its callers must use encodings that stay injective under zero padding.

use std::ops::Range;

use blake3::IncrementCounter;
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use serde::Serialize;

use crate::encoding::encode_into;
use crate::hash::Hash;

/// The size of a BLAKE3 block. Inputs are padded to a positive multiple of it.
pub const BLOCK_BYTES: usize = blake3::BLOCK_LEN;
/// The size of a digest.
pub const HASH_BYTES: usize = blake3::OUT_LEN;

/// The number of inputs that the widest instruction set, AVX-512, hashes at once.
const LANE_COUNT: usize = 16;
/// The number of inputs that the narrowest instruction sets, SSE and NEON, hash at once.
const MIN_LANE_COUNT: usize = 4;

// Flags of the compression function, from section 2.2 of the BLAKE3 specification.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// The key words of the unkeyed hash, from the same section.
const INITIAL_VALUE: [u32; 8] = [
    0x6a09_e667,
    0xbb67_ae85,
    0x3c6e_f372,
    0xa54f_f53a,
    0x510e_527f,
    0x9b05_688c,
    0x1f83_d9ab,
    0x5be0_cd19,
];

/// Inputs of any sizes.
#[derive(Default)]
pub struct InputBatch {
    buffer: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

/// A BLAKE3 key, which separates one use of the hash function from all others.
#[derive(Clone, Copy)]
pub struct HashKey(pub [u8; 32]);

/// Returns the size of an input of `size_bytes` after padding.
#[inline]
pub fn compute_padded_size(size_bytes: usize) -> usize {
    (size_bytes.saturating_sub(1) / BLOCK_BYTES + 1) * BLOCK_BYTES
}

impl HashKey {
    /// Derives the public key of the domain named `context`.
    pub fn derive(context: &str) -> Self {
        Self(blake3::derive_key(context, &[]))
    }

    /// Appends to `hashes` the hash of each consecutive `input_size` bytes of `inputs`.
    ///
    /// # Panics
    /// If `input_size` is not a padded size or does not divide `inputs.len()`.
    pub fn hash_many(&self, inputs: &[u8], input_size: usize, hashes: &mut Vec<Hash>) {
        assert_eq!(input_size, compute_padded_size(input_size));
        assert_eq!(inputs.len() % input_size, 0);
        for group in inputs.chunks(input_size * LANE_COUNT) {
            let digests = self.hash_lanes(group.chunks_exact(input_size), input_size);
            hashes.extend(digests[..group.len() / input_size].iter().copied().map(Hash));
        }
    }

    /// Hashes the first `input_size` bytes of each of up to `LANE_COUNT` inputs.
    fn hash_lanes<'a>(
        &self,
        inputs: impl ExactSizeIterator<Item = &'a [u8]>,
        input_size: usize,
    ) -> [[u8; HASH_BYTES]; LANE_COUNT] {
        if input_size <= blake3::CHUNK_LEN {
            let mode = (words_from_le_bytes_32(&self.0), KEYED_HASH);
            return compress_lanes(mode, inputs, input_size, CHUNK_END | ROOT);
        }
        // An input of several chunks is a tree, which the library parallelizes itself.
        let mut digests = [[0; HASH_BYTES]; LANE_COUNT];
        for (digest, input) in digests.iter_mut().zip(inputs) {
            *digest = blake3::keyed_hash(&self.0, &input[..input_size]).into();
        }
        digests
    }
}

impl InputBatch {
    /// Adds the input that `append_input` appends to its argument.
    pub fn add_input(&mut self, append_input: impl FnOnce(Vec<u8>) -> Vec<u8>) {
        let start = self.buffer.len();
        self.buffer = append_input(std::mem::take(&mut self.buffer));
        self.ranges.push(start..self.buffer.len());
    }

    /// Returns the hash of each input, which is the keyed hash if there is a `key`.
    pub fn hash_inputs(&self, key: Option<HashKey>) -> Vec<Hash> {
        let mode =
            key.map_or((INITIAL_VALUE, 0), |key| (words_from_le_bytes_32(&key.0), KEYED_HASH));
        let mut hashes = vec![Hash::ZERO; self.ranges.len()];
        // The library's lanes take only whole blocks, so each last block is compressed by itself.
        let mut jobs = Vec::with_capacity(hashes.len());
        for (hash, range) in hashes.iter_mut().zip(&self.ranges) {
            let input = &self.buffer[range.clone()];
            if (BLOCK_BYTES + 1..=blake3::CHUNK_LEN).contains(&input.len()) {
                jobs.push((input.split_at(compute_padded_size(input.len()) - BLOCK_BYTES), hash));
            } else if let Some(key) = key {
                *hash = Hash(blake3::keyed_hash(&key.0, input).into());
            } else {
                *hash = Hash(blake3::hash(input).into());
            }
        }
        jobs.sort_unstable_by_key(|((prefix, _), _)| prefix.len());
        let runs = jobs.chunk_by_mut(|((left, _), _), ((right, _), _)| left.len() == right.len());
        let (platform, flags) = (Platform::detect(), mode.1 | CHUNK_END | ROOT);
        for group in runs.flat_map(|run| run.chunks_mut(LANE_COUNT)) {
            let mut blocks = [[0; BLOCK_BYTES]; LANE_COUNT];
            for (block, ((_, suffix), _)) in blocks.iter_mut().zip(&*group) {
                block[..suffix.len()].copy_from_slice(suffix);
            }
            let prefixes = group.iter().map(|((prefix, _), _)| *prefix);
            let states = compress_lanes(mode, prefixes, group[0].0.0.len(), 0);
            for ((((_, suffix), hash), state), block) in group.iter_mut().zip(&states).zip(&blocks)
            {
                let mut words = words_from_le_bytes_32(state);
                platform.compress_in_place(&mut words, block, suffix.len() as u8, 0, flags);
                **hash = Hash(le_bytes_from_words_32(&words));
            }
        }
        hashes
    }
}

/// Compresses the first `size_bytes` of each of up to `LANE_COUNT` inputs: 1 to 16 whole blocks,
/// of which the last gets `end_flags`.
fn compress_lanes<'a>(
    (key_words, flags): ([u32; 8], u8),
    inputs: impl ExactSizeIterator<Item = &'a [u8]>,
    size_bytes: usize,
    end_flags: u8,
) -> [[u8; HASH_BYTES]; LANE_COUNT] {
    // The library hashes a remainder in narrower steps, which is slower than idle lanes.
    let lane_count = match inputs.len() {
        input_count @ 0..=1 => input_count,
        input_count => input_count.next_power_of_two().max(MIN_LANE_COUNT),
    };
    let mut states = [[0; HASH_BYTES]; LANE_COUNT];
    macro_rules! dispatch {
        ($($size:literal)*) => {
            match size_bytes {
                $($size => {
                    let mut lanes = [&[0; $size]; LANE_COUNT];
                    for (lane, input) in lanes.iter_mut().zip(inputs) {
                        *lane = input.first_chunk().expect("each input has size_bytes");
                    }
                    // `Platform` is outside blake3's stable API, with which the tests compare it.
                    Platform::detect().hash_many(
                        &lanes[..lane_count],
                        &key_words,
                        0,
                        IncrementCounter::No,
                        flags,
                        CHUNK_START,
                        end_flags,
                        states.as_flattened_mut(),
                    );
                })*
                _ => unreachable!("size_bytes {size_bytes} is not 1 to 16 whole blocks"),
            }
        };
    }
    dispatch!(64 128 192 256 320 384 448 512 576 640 704 768 832 896 960 1024);
    states
}

/// Like [`hash_value`] for each of `values`, but faster.
pub fn hash_values<T: Serialize>(domain: &str, values: impl Iterator<Item = T>) -> Vec<Hash> {
    let mut batch = InputBatch::default();
    values.for_each(|value| batch.add_input(|buffer| encode_into(buffer, &(domain, value))));
    batch.hash_inputs(None)
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const KEY: HashKey = HashKey(*b"0123456789abcdefghijklmnopqrstuv");

    fn hash_padded(input: &[u8]) -> Hash {
        let mut padded = input.to_vec();
        padded.resize(compute_padded_size(input.len()), 0);
        Hash(blake3::keyed_hash(&KEY.0, &padded).into())
    }

    #[test]
    fn matches_standard_keyed_hash_for_every_size_and_lane_count() {
        let mut bytes = vec![0; 35 * 18 * BLOCK_BYTES];
        ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
        for input_size in (1..=18).map(|block_count| block_count * BLOCK_BYTES) {
            for input_count in 0..=35 {
                let inputs = &bytes[..input_size * input_count];
                let mut hashes = Vec::new();
                KEY.hash_many(inputs, input_size, &mut hashes);
                assert_eq!(hashes, inputs.chunks(input_size).map(hash_padded).collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn input_batch_matches_standard_hashes_for_every_size() {
        let mut bytes = vec![0; 2_400];
        ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
        let (mut batch, mut plain, mut keyed) = (InputBatch::default(), Vec::new(), Vec::new());
        for index in 0..1_201 {
            if index % 100 < 3 {
                assert_eq!(batch.hash_inputs(None), plain);
                assert_eq!(batch.hash_inputs(Some(KEY)), keyed);
            }
            let input = &bytes[index..][..index * 77 % 1_200];
            batch.add_input(|buffer| [&buffer, input].concat());
            plain.push(Hash(blake3::hash(input).into()));
            keyed.push(Hash(blake3::keyed_hash(&KEY.0, input).into()));
        }
    }
}
