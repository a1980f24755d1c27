//! Keeps the state small enough for one frame, so that every party can always download it.
//!
//! The leader refuses each kind of growth above its own limit, so announcements cannot crowd out
//! enrollments, and nothing crowds out ordinary roots, revocations or fraud reports. These are no
//! rules of the state, so every existing log replays.

use std::cell::LazyCell;

use vfq_core::encoding::count_encoded_bytes;
use vfq_core::entry::{Action, Write};
use vfq_core::schema::find_attribute;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_protocol::limits::MAX_SERVER_FRAME_BYTES;
use vfq_replica::{Rejection, Replica};

/// A pin adds at most the size of the state.
const PIN_LIMIT_BYTES: usize = LARGE_ROOT_LIMIT_BYTES / 2;
const DEFINITION_LIMIT_BYTES: usize = 64 << 20;
const RECORD_LIMIT_BYTES: usize = 80 << 20;
const LARGE_ROOT_LIMIT_BYTES: usize = 96 << 20;
/// A root of at most this size is always admitted. Only its list of segments makes one longer.
const RESERVED_ROOT_BYTES: usize = 1_400;
/// Covers the copy of an enrollment that a revocation adds to an owner's record.
const RESERVED_ENROLLMENT_BYTES: usize = 400;
/// The most bytes of limited writes that are admitted and not yet in a checkpoint.
pub(super) const MAX_PENDING_GROWTH_BYTES: usize = 32 << 20;

const _: () = assert!(
    LARGE_ROOT_LIMIT_BYTES
        + MAX_PENDING_GROWTH_BYTES
        + MAX_ENROLLMENTS as usize * (RESERVED_ROOT_BYTES + RESERVED_ENROLLMENT_BYTES)
        < MAX_SERVER_FRAME_BYTES
);

/// Returns the size of the state above which `write` is refused, if there is one.
pub(super) fn get_size_limit(state: &Replica, write: &Write) -> Option<usize> {
    match write {
        Write::AnnounceAttribute(announcement) => {
            let name = &announcement.body.attribute.name;
            let is_new = find_attribute(state.catalog().attributes(), name).is_none();
            Some(if is_new { DEFINITION_LIMIT_BYTES } else { RECORD_LIMIT_BYTES })
        }
        Write::EnrollOwner(signed) => (signed.body.sequence == 0).then_some(RECORD_LIMIT_BYTES),
        Write::EnrollMember(signed) => (signed.body.sequence == 0).then_some(RECORD_LIMIT_BYTES),
        Write::UpdateRoot(update) => (count_encoded_bytes(&update.root) > RESERVED_ROOT_BYTES)
            .then_some(LARGE_ROOT_LIMIT_BYTES),
        Write::InstallKeySet(_)
        | Write::Attest(_)
        | Write::ReportOverdue(_)
        | Write::AnswerChallenge(_)
        | Write::AnswerChallengeV1(_) => None,
        Write::Request(request) => match request.body.action {
            Action::CreatePin { .. } => Some(PIN_LIMIT_BYTES),
            Action::DeclareView { .. } => Some(DEFINITION_LIMIT_BYTES),
            Action::DeclareStandingView(_) | Action::Challenge(_) | Action::ChallengeV1 { .. } => {
                Some(RECORD_LIMIT_BYTES)
            }
            _ => None,
        },
    }
}

/// Returns a function that checks writes against the size of `state`, which it measures at most once.
pub(super) fn build_size_check(state: &Replica) -> impl Fn(&Write) -> Result<(), Rejection> {
    let size_bytes = LazyCell::new(|| count_encoded_bytes(state));
    move |write| {
        let is_retry =
            || state.clone().apply_write(write).is_ok_and(|applied| applied.leaves.is_empty());
        match get_size_limit(state, write) {
            Some(limit) if *size_bytes > limit && !is_retry() => Err(Rejection::LimitExceeded {
                name: "the registry state's size in bytes".into(),
                value: *size_bytes as u64,
                limit: limit as u64,
            }),
            _ => Ok(()),
        }
    }
}
