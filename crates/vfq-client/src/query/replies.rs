//! Reads a coordinator's responses to one request of a fetch.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use vfq_net::{LinkError, ResponseStream};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::{RequestError, Response};
use vfq_verify::answer::ReportedReason;

use super::scatter::RequestId;

/// A response with its size in bytes, or the end of the request with the coordinator's error, if any.
pub(super) type Reply = (RequestId, Result<(Response, usize), Option<RequestError>>);

/// Yields the responses of request `id` up to a total of `max_bytes`, and then one error.
pub(super) fn read_replies(
    id: RequestId,
    responses: ResponseStream,
    max_bytes: usize,
) -> BoxStream<'static, Reply> {
    let read_reply = move |open: Option<ResponseStream>| async move {
        let mut responses = open?;
        let earlier_bytes = responses.received_bytes();
        let error = match responses.next().await {
            Some(Ok(response)) if responses.received_bytes() <= max_bytes => {
                let size_bytes = responses.received_bytes() - earlier_bytes;
                return Some(((id, Ok((response, size_bytes))), Some(responses)));
            }
            Some(Err(LinkError::Request(error))) => Some(error),
            _ => None,
        };
        Some(((id, Err(error)), None))
    };
    stream::unfold(Some(responses), read_reply).boxed()
}

pub(super) fn convert_reason(reason: MissingReason) -> ReportedReason {
    match reason {
        MissingReason::Offline => ReportedReason::Offline,
        MissingReason::Stalled => ReportedReason::Stalled,
        MissingReason::Declined => ReportedReason::Declined,
        MissingReason::BandwidthLimit => ReportedReason::BandwidthLimit,
        MissingReason::RateLimit => ReportedReason::RateLimit,
        MissingReason::InvalidResult => ReportedReason::InvalidProof,
        MissingReason::NotInRound => ReportedReason::Unreachable,
        MissingReason::DataLost => ReportedReason::DataLost,
        MissingReason::TooLarge => ReportedReason::ProofTooLarge,
        MissingReason::UnknownVersion | MissingReason::MissingView | MissingReason::InvalidScan => {
            ReportedReason::OwnerError
        }
    }
}
