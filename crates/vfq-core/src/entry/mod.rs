//! The entries of the registry log, and their encoding as leaves.
//!
//! A C2SP log limits a leaf to 65,535 bytes, so a longer entry spans consecutive leaves. Each leaf
//! is a format version, a continuation flag and a part of the encoded entry.

mod enrollment;
mod evidence;
mod genesis;
mod restoration;
mod write;

use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, decode, encode, encode_into};
use crate::hash::Hash;
use crate::keys::Signed;
use crate::round::{LoggedBlocks, ResultRoots};
pub use enrollment::{MemberEnrollment, OwnerEnrollment, Role};
pub use evidence::{
    ChallengeAnswer, ChallengeAnswerV1, ChallengeRequest, EvidenceSubject, FraudReport,
};
pub use genesis::{DisclosureLimit, Genesis, Limits};
pub use restoration::OwnerRestoration;
pub use write::{Action, Announcement, Request, RootUpdate, RowTransition, Write};

/// The version of the leaf format. The network's format version selects the admission rules.
pub const LOG_FORMAT_VERSION: u8 = 1;
/// The longest leaf that a C2SP entry bundle can hold.
pub const MAX_LEAF_BYTES: usize = u16::MAX as usize;
/// The longest encoded [`Write`].
pub const MAX_WRITE_BYTES: usize = 1 << 20;
/// The longest encoded [`Entry`]. Only a genesis can exceed [`MAX_WRITE_BYTES`].
pub const MAX_ENTRY_BYTES: usize = 16 << 20;
/// The most nonce roots in one [`Seal`], which must fit one leaf.
pub const MAX_NONCE_ROOTS: usize = 2_000;

const LEAF_HEADER_BYTES: usize = 2;
/// The initial size of the buffer that an entry is encoded into. A root update fits.
const ENCODING_CAPACITY: usize = 2048;

/// One step in the history of the registry state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "an entry is decoded, applied and dropped")]
pub enum Entry {
    /// The first entry.
    Genesis(Box<Signed<Genesis>>),
    /// The last entry of a checkpoint.
    Seal(Seal),
    /// An admitted write.
    Write(Write),
    /// Opens a round. It holds the digest of the round's [`Manifest`](crate::round::Manifest).
    Round(Hash),
    /// Admits result roots of a round, in formats 2 and 3.
    ResultRoots(ResultRoots),
    /// Admits a coordinator's blocks of a round.
    ResultBlocks(Box<LoggedBlocks>),
}

/// Commits to the registry state, and proves to clients that the checkpoint is recent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The root of the state after this entry.
    pub state_root: Hash,
    /// The root of each [`NonceBatch`](crate::sync::NonceBatch) received since the last seal.
    pub nonce_roots: Vec<Hash>,
    /// The leader's wall clock, in milliseconds since 1970. Freshness does not depend on it.
    pub timestamp_ms: u64,
}

/// A sequence of leaves is not the encoding of entries.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum LeafError {
    #[error("leaf has format version {0}, expected {LOG_FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("leaf has a malformed header, or its entry is not in canonical form")]
    NotCanonical,
    #[error("entry exceeds {MAX_ENTRY_BYTES} bytes")]
    TooLong,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Entry {
    /// Returns the leaves that hold the entry.
    pub fn to_leaves(&self) -> Vec<Vec<u8>> {
        let bytes = encode_into(Vec::with_capacity(ENCODING_CAPACITY), self);
        let parts = bytes.chunks(MAX_LEAF_BYTES - LEAF_HEADER_BYTES);
        let last_index = parts.len() - 1;
        let headers = (0..).map(|index| [LOG_FORMAT_VERSION, u8::from(index < last_index)]);
        headers.zip(parts).map(|(header, part)| [&header, part].concat()).collect()
    }
}

impl Seal {
    /// Returns the leaves that hold the seal: one, if it has at most [`MAX_NONCE_ROOTS`] roots.
    pub fn to_leaves(&self) -> Vec<Vec<u8>> {
        Entry::Seal(self.clone()).to_leaves()
    }
}

/// Reassembles entries from consecutive leaves.
#[derive(Debug, Clone, Default)]
pub struct EntryDecoder {
    pending_bytes: Vec<u8>,
}

impl EntryDecoder {
    /// Adds the next `leaf`, and returns the entry that it completes.
    ///
    /// Only the leaves that [`Entry::to_leaves`] returns are accepted.
    pub fn push_leaf(&mut self, leaf: &[u8]) -> Result<Option<Entry>, LeafError> {
        let is_continued = match *leaf {
            [LOG_FORMAT_VERSION, 0, _, ..] if leaf.len() <= MAX_LEAF_BYTES => false,
            [LOG_FORMAT_VERSION, 1, ..] if leaf.len() == MAX_LEAF_BYTES => true,
            [] | [LOG_FORMAT_VERSION, ..] => return Err(LeafError::NotCanonical),
            [version, ..] => return Err(LeafError::UnsupportedVersion(version)),
        };
        let part = &leaf[LEAF_HEADER_BYTES..];
        if self.pending_bytes.len() + part.len() > MAX_ENTRY_BYTES {
            return Err(LeafError::TooLong);
        }
        self.pending_bytes.extend_from_slice(part);
        if is_continued {
            return Ok(None);
        }
        let bytes = std::mem::take(&mut self.pending_bytes);
        let entry = decode(&bytes)?;
        if encode(&entry) != bytes {
            return Err(LeafError::NotCanonical);
        }
        Ok(Some(entry))
    }
}
