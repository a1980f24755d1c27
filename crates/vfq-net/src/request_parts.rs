//! Sends a large request in parts, between which other messages pass.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use vfq_core::encoding::{decode, encode};

use crate::{Link, LinkError};
use vfq_protocol::limits::{MAX_EVIDENCE_BYTES, SERVER_IDLE_TIMEOUT};
use vfq_protocol::{ClientMessage, Request, RequestError, RequestId, RequestPart, Response};

/// The memory for the incomplete requests of one connection.
const MAX_BUFFERED_BYTES: usize = 2 * MAX_EVIDENCE_BYTES + (4 << 20);
const MAX_INCOMPLETE_REQUESTS: usize = 64;
/// The size of the parts of an [`UploadQueue`].
pub(crate) const UPLOAD_PART_BYTES: usize = 16 << 10;
/// The sizes of the parts of [`Link::call_paced`]. The least takes 130 ms at 128 kbit/s.
const PACED_PART_BYTES: RangeInclusive<usize> = 2 << 10..=1 << 20;
/// The time for which such a part may occupy the link, beyond the shortest round trip.
const MAX_PACED_PART_TIME: Duration = Duration::from_millis(100);
/// The size of the parts of [`Link::call_over_duration`]. One takes 0.5 ms at 1 Gbit/s.
const SPREAD_PART_BYTES: usize = 56 << 10;
/// The identifier of each part of an upload but the last. A link ignores the responses to it.
const LEADING_PART_ID: RequestId = RequestId(u64::MAX);

/// The incomplete requests of one connection, least recently extended first.
#[derive(Default)]
pub struct RequestAssembler(VecDeque<IncompleteRequest>);

struct IncompleteRequest {
    transfer_id: u64,
    bytes: Vec<u8>,
    extended_at: Instant,
}

/// The requests that a link sends in parts without waiting for acknowledgments, oldest first. Each
/// entry holds the unsent remainder.
#[derive(Default)]
pub(crate) struct UploadQueue(VecDeque<(RequestId, RequestPart)>);

/// Returns `request` as a single part.
fn encode_as_part(request: &Request) -> RequestPart {
    let (transfer_id, bytes) = (rand::random(), encode(request).into());
    RequestPart { transfer_id, offset: 0, bytes, is_last: true }
}

/// Removes and returns the first `size_bytes` of `remainder`, unless it has no more than those.
fn split_leading_part(remainder: &mut RequestPart, size_bytes: usize) -> Option<RequestPart> {
    (remainder.bytes.len() > size_bytes).then(|| {
        let bytes = remainder.bytes.split_to(size_bytes);
        let part = RequestPart { bytes, is_last: false, ..*remainder };
        remainder.offset += size_bytes;
        part
    })
}

impl UploadQueue {
    pub fn push_request(&mut self, id: RequestId, request: &Request) {
        self.0.push_back((id, encode_as_part(request)));
    }

    pub fn remove_request(&mut self, id: RequestId) {
        self.0.retain(|(other_id, _)| *other_id != id);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop_part(&mut self) -> Option<ClientMessage> {
        let (_, remainder) = self.0.front_mut()?;
        let (id, part) = match split_leading_part(remainder, UPLOAD_PART_BYTES) {
            Some(part) => (LEADING_PART_ID, part),
            None => self.0.pop_front()?,
        };
        Some(ClientMessage::Request(id, Request::Part(part)))
    }
}

impl Link {
    /// Like [`Self::call`], but sends at most `part_bytes` of `request` at a time.
    pub async fn call_in_parts(
        &self,
        request: &Request,
        part_bytes: usize,
    ) -> Result<Response, LinkError> {
        self.send_parts(request, part_bytes, |_, _| part_bytes).await
    }

    /// Like [`Self::call`], but spreads the bytes of `request` evenly over `duration`, so that they
    /// fill no queue that other connections share. It waits for no acknowledgment in between.
    pub async fn call_over_duration(
        &self,
        request: &Request,
        duration: Duration,
    ) -> Result<Response, LinkError> {
        let (mut remainder, start_time) = (encode_as_part(request), Instant::now());
        let size_bytes = remainder.bytes.len() as f64;
        // Dropping a part's stream would cancel it. If a part is lost, the last one fails.
        let mut streams = Vec::new();
        while let Some(part) = split_leading_part(&mut remainder, SPREAD_PART_BYTES) {
            streams.push(self.send_request(Request::Part(part)));
            sleep_until(start_time + duration.mul_f64(remainder.offset as f64 / size_bytes)).await;
        }
        self.call(Request::Part(remainder)).await
    }

    /// Like [`Self::call`], but delays other messages only briefly at any link rate.
    /// Each part has the size that takes [`MAX_PACED_PART_TIME`] at the rate of the previous one.
    pub async fn call_paced(&self, request: &Request) -> Result<Response, LinkError> {
        let (min_bytes, max_bytes) = PACED_PART_BYTES.into_inner();
        let mut min_round_trip = Duration::MAX;
        let resize_part = |part_bytes: usize, round_trip: Duration| {
            min_round_trip = min_round_trip.min(round_trip);
            let factor = MAX_PACED_PART_TIME.div_duration_f64(round_trip - min_round_trip).min(2.0);
            ((part_bytes as f64 * factor) as usize).clamp(min_bytes, max_bytes)
        };
        self.send_parts(request, min_bytes, resize_part).await
    }

    /// `resize_part` maps the size and the round-trip time of a part to the size of the next.
    async fn send_parts(
        &self,
        request: &Request,
        mut part_bytes: usize,
        mut resize_part: impl FnMut(usize, Duration) -> usize,
    ) -> Result<Response, LinkError> {
        let mut remainder = encode_as_part(request);
        while let Some(part) = split_leading_part(&mut remainder, part_bytes) {
            let start_time = Instant::now();
            self.call(Request::Part(part)).await?;
            part_bytes = resize_part(part_bytes, start_time.elapsed());
        }
        self.call(Request::Part(remainder)).await
    }
}

impl RequestAssembler {
    /// Returns `request`, or if it is a part, the request that it completes.
    pub fn complete_request(&mut self, request: Request) -> Result<Option<Request>, RequestError> {
        let Request::Part(part) = request else { return Ok(Some(request)) };
        let (transfer_id, offset) = (part.transfer_id, part.offset);
        let index = self.0.iter().position(|other| other.transfer_id == transfer_id);
        let earlier = index.and_then(|index| self.0.remove(index));
        let mut bytes = earlier.map_or_else(Vec::new, |earlier| earlier.bytes);
        if bytes.len() != offset {
            return Err(RequestError::Unavailable(format!(
                "a part before offset {offset} is lost"
            )));
        }
        bytes.extend_from_slice(&part.bytes);
        if part.is_last {
            return decode(&bytes)
                .map(Some)
                .map_err(|error| RequestError::Invalid(error.to_string()));
        }
        self.0.push_back(IncompleteRequest { transfer_id, bytes, extended_at: Instant::now() });
        while self.0.len() > MAX_INCOMPLETE_REQUESTS
            || self.count_buffered_bytes() > MAX_BUFFERED_BYTES
        {
            self.0.pop_front();
        }
        Ok(None)
    }

    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.0.iter().map(|request| request.bytes.len()).sum()
    }

    /// Drops the requests that their sender has abandoned.
    pub fn expire_requests(&mut self) {
        self.0.retain(|request| request.extended_at.elapsed() < SERVER_IDLE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_part(transfer_id: u64, offset: usize, bytes: &[u8], is_last: bool) -> Request {
        Request::Part(RequestPart { transfer_id, offset, bytes: bytes.to_vec().into(), is_last })
    }

    #[test]
    fn assembles_interleaved_requests_within_its_memory_limit() {
        let mut assembler = RequestAssembler::default();
        let requests = [7, 8].map(|id| (id, encode(&Request::FollowFrom(id))));
        for (id, bytes) in &requests {
            let result = assembler.complete_request(build_part(*id, 0, &bytes[..1], false));
            assert!(matches!(result, Ok(None)));
        }
        for (id, bytes) in requests {
            let result = assembler.complete_request(build_part(id, 1, &bytes[1..], true));
            assert!(matches!(result, Ok(Some(Request::FollowFrom(size))) if size == id));
        }
        let half = vec![0; MAX_BUFFERED_BYTES / 2];
        let results = [0, 1, 2, 3].map(|index| {
            assembler.complete_request(build_part(9, index * half.len(), &half, false)).is_ok()
        });
        assert_eq!(results, [true, true, true, false]);
    }
}
