//! The identities and descriptions of loads.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};

/// A longer line counts as several, so that a binary file is not held in memory.
const MAX_LINE_BYTES: u64 = 2 << 20;

/// The idempotency key of a load. An owner stores at most one load for each key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoadId(Hash);

impl LoadId {
    /// Returns a key that no other load has.
    pub fn generate() -> Self {
        Self(Hash(rand::random()))
    }

    /// Returns the key for a caller's own `label`.
    pub fn from_label(label: &str) -> Self {
        Self(hash_value("vfq/load-label/v1", label))
    }

    /// Returns the key for loading the same input again, after rows that it repeated were lost.
    pub fn derive_successor(self) -> Self {
        Self(hash_value("vfq/load-successor/v1", &self))
    }

    /// Returns the key for only the start of the same input, which is stored from `first_row` on.
    pub fn derive_prefix(self, first_row: u64) -> Self {
        Self(hash_value("vfq/load-prefix/v1", &(self, first_row)))
    }
}

/// A reader that derives a [`LoadId`] from the bytes that pass through it.
pub struct ContentHasher<R> {
    content: R,
    hasher: blake3::Hasher,
}

impl<R: Read> ContentHasher<R> {
    /// Wraps `content`.
    pub fn new(content: R) -> Self {
        Self { content, hasher: blake3::Hasher::new_derive_key("vfq/load-content/v1") }
    }

    /// Returns whether the first lines of the content, for any of `line_counts`, have the key `id`
    /// with or without their last line break. A bare `\r` counts as a line toward the lower bound.
    pub fn has_prefix(mut self, id: LoadId, line_counts: Range<u64>) -> io::Result<bool> {
        let (mut content, mut line) = (BufReader::new(self.content), Vec::new());
        let mut line_number = 1;
        for _ in 1..line_counts.end {
            line.clear();
            if content.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? == 0 {
                break;
            }
            let mut remainder = &line[..];
            for part in line.split_inclusive(|&byte| byte == b'\r') {
                let ([text @ .., b'\n' | b'\r'] | text) = part;
                for bytes in [text, &part[text.len()..]] {
                    self.hasher.update(bytes);
                    if line_number >= line_counts.start && self.hasher.finalize() == id.0.0 {
                        return Ok(true);
                    }
                }
                remainder = &remainder[part.len()..];
                let is_line_end = text.len() < part.len() && !matches!(remainder, b"\n" | b"\r\n");
                line_number += u64::from(is_line_end);
            }
        }
        Ok(false)
    }

    /// Reads any remaining bytes, and returns the key of the whole content.
    pub fn finish(mut self) -> io::Result<LoadId> {
        self.hasher.update_reader(&mut self.content)?;
        Ok(LoadId(Hash(self.hasher.finalize().into())))
    }
}

impl<R: Read> Read for ContentHasher<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.content.read(buffer).inspect(|&size| _ = self.hasher.update(&buffer[..size]))
    }
}

/// A load that is durable on the owner's disk. A checkpoint may not include it yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredLoad {
    /// The idempotency key.
    pub id: LoadId,
    /// The indexes of its rows.
    pub rows: Range<u64>,
}

/// A stored load and its source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadDescription {
    /// The key and the rows.
    pub stored: StoredLoad,
    /// The name with which the load began.
    pub name: String,
    /// The bytes with which the load was committed.
    #[serde(with = "serde_bytes")]
    pub summary: Vec<u8>,
    /// A hash of this load and all earlier ones, with which data derived from them is validated.
    pub history_digest: u64,
    /// Whether earlier rows were lost for good after this load was committed.
    pub is_renumbered: bool,
}

/// A load that added no row, as when earlier loads had all rows of its file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmptyLoad {
    /// The key with which the load began.
    pub id: LoadId,
    /// The name with which the load began.
    pub name: String,
    /// The number of rows before the load.
    pub row_index: u64,
}

/// The result of a discard.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiscardedLoads {
    /// The loads, without their `history_digest`.
    pub loads: Vec<LoadDescription>,
    /// Truncating the `rows` file to this length undoes the discard and all later changes.
    pub previous_file_length: u64,
}

/// The result of beginning a load.
#[derive(Debug, Serialize, Deserialize)]
pub enum LoadStart<T, D = LoadDescription> {
    /// The owner is ready for the rows.
    New(T),
    /// The owner already holds a load with this key. If that added no row, the owner holds the rows
    /// that preceded it. The `history_digest` is 0.
    Duplicate(D),
}
