//! Keeps an owner from uploading one large reply to several of its coordinators.
//!
//! Each further coordinator gets [`MissingReason::SentElsewhere`](vfq_protocol::proofs::MissingReason)
//! once. It asks again only if a client does not get the result from the first.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_core::round::ROUND_LIFETIME_MS;
use vfq_protocol::limits::LANE_TIMEOUT;

use super::upload_pacer::{PartCounters, UploadPacer};

/// The time for which a link's uploads defer no request, after one has cost a client [`LANE_TIMEOUT`].
/// A coordinator that reads slowly, or drops the reply, then cannot fail the repeated query too.
const SUSPENSION_TIME: Duration = Duration::from_secs(60);

/// The requests for which any link of an owner has recently started to send a large reply.
#[derive(Default)]
pub struct LargeReplies(Mutex<ReplyList>);

#[derive(Default)]
struct ReplyList {
    replies: Vec<LargeReply>,
    /// Its key is secret, so a coordinator cannot make another's request collide with its own.
    hasher: RandomState,
    /// The link of the latest late upload, and the end of its suspension.
    suspension: Option<(usize, Instant)>,
}

struct LargeReply {
    request_hash: u64,
    start_time: Instant,
    /// The link for whose upload the others' requests are deferred.
    link_id: usize,
    part_counters: PartCounters,
    /// The links whose request has been deferred.
    deferred_link_ids: Vec<usize>,
}

impl LargeReplies {
    /// Starts an upload of the reply to `request`, if [`Self::defer_request`] has recorded it as large.
    pub(super) fn start_upload(&self, request: &[u8], now: Instant) -> Option<UploadPacer> {
        let ReplyList { replies, hasher, .. } = &mut *self.0.lock();
        let request_hash = hasher.hash_one(request);
        let reply = replies.iter_mut().find(|reply| reply.request_hash == request_hash)?;
        Some(UploadPacer::start_upload(&mut reply.part_counters, now))
    }

    /// Returns whether the encoded `request` is the first repetition of one with a large reply by the
    /// link with `link_id`. Otherwise, `is_large` records that its own reply is large and about to be sent.
    pub(super) fn defer_request(
        &self,
        link_id: usize,
        request: &[u8],
        is_large: bool,
        now: Instant,
    ) -> bool {
        let ReplyList { replies, hasher, suspension } = &mut *self.0.lock();
        replies.retain(|reply| now < reply.start_time + Duration::from_millis(ROUND_LIFETIME_MS));
        if replies.is_empty() && !is_large {
            return false;
        }
        let request_hash = hasher.hash_one(request);
        let Some(reply) = replies.iter_mut().find(|reply| reply.request_hash == request_hash)
        else {
            let reply = LargeReply {
                request_hash,
                start_time: now,
                link_id,
                part_counters: Vec::new(),
                deferred_link_ids: Vec::new(),
            };
            replies.extend(is_large.then_some(reply));
            return false;
        };
        let was_deferred = reply.deferred_link_ids.contains(&link_id);
        if !was_deferred && suspension.is_some_and(|(id, end)| id == reply.link_id && now < end) {
            // This link replaces the suspended one, once its reply is evaluated.
            if is_large {
                reply.link_id = link_id;
            }
            return false;
        }
        if was_deferred && now >= reply.start_time + LANE_TIMEOUT {
            *suspension = Some((reply.link_id, now + SUSPENSION_TIME));
        }
        reply.deferred_link_ids.extend((!was_deferred).then_some(link_id));
        !was_deferred
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_repetition_of_a_request_with_a_large_reply_is_deferred() {
        let (replies, now) = (LargeReplies::default(), Instant::now());
        let requests = [(b"a", false), (b"a", true), (b"b", true), (b"a", false), (b"a", true)];
        let actual = requests.map(|(request, large)| replies.defer_request(0, request, large, now));
        assert_eq!(actual, [false, false, false, true, false]);
        assert!(replies.defer_request(1, b"a", false, now));
    }

    #[test]
    fn late_second_repetition_suspends_deferrals_for_a_minute() {
        let (replies, start_time) = (LargeReplies::default(), Instant::now());
        let requests = [(0, 0), (0, 1), (0, 7), (1, 10), (1, 11), (2, 70), (2, 71)];
        let actual = requests.map(|(request, second)| {
            replies.defer_request(0, &[request], true, start_time + Duration::from_secs(second))
        });
        assert_eq!(actual, [false, true, false, false, false, false, true]);
    }

    #[test]
    fn suspension_affects_only_the_link_whose_upload_was_late() {
        let (replies, start_time) = (LargeReplies::default(), Instant::now());
        let requests = [
            (0, 0, 0),
            (1, 0, 1),
            (1, 0, 7),
            (1, 1, 10),
            (2, 1, 10),
            (0, 2, 20),
            (1, 2, 20),
            (2, 2, 20),
        ];
        let actual = requests.map(|(link_id, request, second)| {
            replies.defer_request(
                link_id,
                &[request],
                true,
                start_time + Duration::from_secs(second),
            )
        });
        assert_eq!(actual, [false, true, false, false, true, false, false, true]);
    }
}
