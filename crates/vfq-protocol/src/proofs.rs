//! Batches of requests to owners, and of their outcomes.
//!
//! A batch is a concatenation of encoded items. It is built in one buffer and read without
//! allocation, since a coordinator handles about a million items a second.

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{DecodeError, serialize_bytes};
use vfq_core::round::Refusal;

/// An owner's answer to one request for a lane. Nothing in it is verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome<'a> {
    /// The owner's reply.
    Proof(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// The reason that there is none.
    Missing(MissingReason),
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
    /// The owner's result is malformed, wrongly signed, or larger than any rows explain.
    InvalidResult,
    /// The coordinator has no result, and the cause may be its own. A later round may succeed.
    NotInRound,
    /// The owner sends its large reply to a lane through its other coordinator. It answers a further
    /// request.
    SentElsewhere,
    /// The owner cannot write its query log. A later request may succeed.
    QueryLogUnwritable,
}

impl From<Refusal> for MissingReason {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Declined => Self::Declined,
            Refusal::InvalidScan => Self::InvalidScan,
            Refusal::TooLarge => Self::TooLarge,
            Refusal::BandwidthLimit => Self::BandwidthLimit,
            Refusal::RateLimit => Self::RateLimit,
            // No honest owner sends this. `NotInRound` would let it block answers, since clients
            // exclude no owner for that reason.
            Refusal::NotAsked => Self::InvalidResult,
        }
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
    fn batch_has_a_stable_encoding_and_ends_at_the_first_error() {
        let items = [Outcome::Missing(MissingReason::Stalled), Outcome::Proof(b"abc")];
        let mut batch = Vec::new();
        items.iter().for_each(|item| append_item(&mut batch, item));
        assert_eq!(batch, b"\x01\x01\x00\x03abc");
        assert_eq!(Vec::from_iter(decode_items(&batch)), items.map(Ok));

        let truncated = decode_items::<Outcome<'_>>(&batch[..batch.len() - 1]);
        assert_eq!(Vec::from_iter(truncated.map(|item| item.is_ok())), [true, false]);
    }
}
