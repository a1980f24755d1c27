//! The messages of the fan-out: batches to owners, and their outcomes.
//!
//! A batch is a concatenation of encoded items. It is built in one buffer and read without
//! allocation, since a coordinator handles about a million items a second.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::{DecodeError, serialize_bytes};
use vfq_core::ids::OwnerId;
use vfq_core::round::Refusal;

/// An owner that a lane asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofTarget {
    /// The owner.
    pub owner: OwnerId,
    /// The version of the owner's root at the round's checkpoint.
    pub version: u64,
}

impl ProofTarget {
    /// Asks for the result of `owner` at `version`.
    pub fn new(owner: OwnerId, version: u64) -> Self {
        Self { owner, version }
    }
}

/// What a coordinator or an owner reports for one lane. Nothing in it is verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome<'a> {
    /// The owner's reply, or an opening of it. Final.
    Proof(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// There will be no proof through this coordinator. Final.
    Missing(MissingReason),
    /// The reply is overdue by the owner's own round-trip times. A final outcome follows.
    Late,
    /// The reply to a lane is overdue, and the owner reports progress. A final outcome follows.
    Evaluating {
        /// Whether the estimated cost of this lane, or of one before it in the owner's queue,
        /// explains the delay.
        is_costly: bool,
    },
    /// [`Self::Missing`] from a coordinator that reaches no owner, so that the cause may be its own
    /// links. Final.
    Unconfirmed(MissingReason),
    /// [`Self::Late`] from such a coordinator. A final outcome follows.
    UnconfirmedLate,
}

/// The reported reason that an owner supplies no proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MissingReason {
    /// The owner has no connection to this coordinator.
    Offline,
    /// The owner is connected but has stopped replying.
    Stalled,
    /// The owner does not hold the requested version.
    UnknownVersion,
    /// Only in owners' old query logs: the version did not hold the scan's view.
    MissingView,
    /// The owner's policy does not allow the scan.
    Declined,
    /// The owner does not hold the rows that it has committed.
    DataLost,
    /// The scan is malformed or does not apply to the schema.
    InvalidScan,
    /// The proof exceeds the size limit.
    TooLarge,
    /// The proof would exceed the owner's bandwidth limit.
    BandwidthLimit,
    /// The analyst has exceeded the owner's rate limit.
    RateLimit,
    /// The owner's result is malformed or wrongly signed, or the log holds another.
    InvalidResult,
    /// The coordinator cannot deliver a logged result in this round. A later round may succeed.
    NotInRound,
}

impl From<Refusal> for MissingReason {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Declined => Self::Declined,
            Refusal::InvalidScan => Self::InvalidScan,
            Refusal::TooLarge => Self::TooLarge,
            Refusal::BandwidthLimit => Self::BandwidthLimit,
            Refusal::RateLimit => Self::RateLimit,
            Refusal::NotAsked => Self::NotInRound,
        }
    }
}

/// The outcomes for some owners in one lane.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofChunk(
    /// A batch of `(OwnerId, Outcome)` items. [`Bytes::slice_ref`] shares a proof without a copy.
    pub Bytes,
);

impl ProofChunk {
    /// Decodes the items. The iterator ends after the first error.
    pub fn iter(&self) -> impl Iterator<Item = Result<(OwnerId, Outcome<'_>), DecodeError>> {
        decode_items(&self.0)
    }
}

impl<'a> FromIterator<(OwnerId, Outcome<'a>)> for ProofChunk {
    fn from_iter<I: IntoIterator<Item = (OwnerId, Outcome<'a>)>>(items: I) -> Self {
        let mut batch = Vec::new();
        items.into_iter().for_each(|item| append_item(&mut batch, &item));
        Self(batch.into())
    }
}

/// Appends `item` to `batch`.
pub fn append_item(batch: &mut Vec<u8>, item: &impl Serialize) {
    crate::append_encoding(batch, item);
}

/// Decodes the items of `batch`. The iterator ends after the first error.
pub fn decode_items<'a, T: Deserialize<'a>>(
    mut batch: &'a [u8],
) -> impl Iterator<Item = Result<T, DecodeError>> {
    std::iter::from_fn(move || {
        (!batch.is_empty()).then(|| {
            let (item, remainder) = postcard::take_from_bytes(std::mem::take(&mut batch))?;
            batch = remainder;
            Ok(item)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunk_has_a_stable_encoding_and_ends_at_the_first_error() {
        let items = [
            (OwnerId(1), Outcome::Late),
            (OwnerId(2), Outcome::Missing(MissingReason::Stalled)),
            (OwnerId(300), Outcome::Proof(b"abc")),
        ];
        let chunk = ProofChunk::from_iter(items);
        assert_eq!(&chunk.0[..], b"\x01\x02\x02\x01\x01\xac\x02\x00\x03abc");
        assert_eq!(chunk.iter().collect::<Vec<_>>(), items.map(Ok));

        let truncated = ProofChunk(chunk.0.slice(..chunk.0.len() - 1));
        let validity: Vec<bool> = truncated.iter().map(|item| item.is_ok()).collect();
        assert_eq!(validity, [true, true, false]);
    }
}
