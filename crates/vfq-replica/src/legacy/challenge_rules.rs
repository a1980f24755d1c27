//! The admission rules for the challenges of format version 1, which open cells of a view.

use vfq_core::encoding::encode;
use vfq_core::entry::ChallengeAnswerV1;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::Signable;
use vfq_core::scan::Scan;
use vfq_core::state::{ChallengeStatusV1, ChallengeV1, Challenges};
use vfq_core::value::Value;

use crate::error::check_limit;
use crate::legacy::view_rules::require_view;
use crate::owner_rules::{authorize_owner, build_root_conflict, check_not_suspended};
use crate::{Admission, Rejection, Replica};

/// The most cells in a challenge. Each costs one leaf and its path, whatever the size of the view,
/// so the answer of an honest owner always fits a write.
pub(crate) const MAX_CHALLENGE_KEYS: usize = 16;
/// The longest encoding of a challenge's keys, which every session downloads.
const MAX_CHALLENGE_BYTES: u64 = 8_192;

/// An owner that publishes nothing may be offline, so its challenge becomes overdue only after
/// this many timeouts. Without that bound, an owner could avoid exclusion by not publishing.
const SILENT_OWNER_TIMEOUT_FACTOR: u64 = 10;

impl Replica {
    /// An owner has one open challenge at a time, which bounds the work that analysts can demand.
    pub(crate) fn challenge_owner_v1(
        &mut self,
        owner: OwnerId,
        view_id: ViewId,
        keys: &[Vec<Value>],
    ) -> Result<(), Rejection> {
        let mut record = self.require_owner(owner)?.clone();
        check_not_suspended(&record)?;
        if let Some(challenge) = record.challenges.get_open_v1() {
            return Err(Rejection::ChallengeOpen { owner, entry_index: challenge.entry_index });
        }
        let view = &require_view(self.catalog(), view_id)?.view;
        if !record.has_view(view) {
            return Err(Rejection::ViewNotCommitted { owner, view: view_id });
        }
        check_limit("key count", keys.len() as u64, MAX_CHALLENGE_KEYS as u64)?;
        check_limit("key size in bytes", encode(keys).len() as u64, MAX_CHALLENGE_BYTES)?;
        let is_valid_key = |key: &Vec<Value>| {
            key.len() == view.domains.len()
                && view.domains.iter().zip(key).all(|(domain, value)| domain.contains(value))
        };
        if !keys.iter().all(is_valid_key) {
            return Err(Rejection::Malformed(format!(
                "a challenged key is not a key of view {view_id}"
            )));
        }
        record.challenges = Challenges::V1(Box::new(ChallengeV1 {
            entry_index: self.tree_size(),
            scan: Scan::select_keys(view, keys),
            issued_at_ms: self.catalog().clock_ms(),
            status: ChallengeStatusV1::Pending,
        }));
        self.state.set_owner(record);
        Ok(())
    }

    pub(crate) fn answer_challenge_v1(
        &mut self,
        answer: &ChallengeAnswerV1,
    ) -> Result<Admission, Rejection> {
        let mut record = self.require_owner(answer.owner)?.clone();
        let digest = answer.compute_digest(self.network());
        if let Some(&ChallengeV1 {
            status: ChallengeStatusV1::Answered { entry_index, answer_digest, .. },
            ..
        }) = record.challenges.as_v1()
            && answer_digest == digest
        {
            return Ok(Admission::Repeated(entry_index));
        }
        authorize_owner(&record, &answer.public_key)?;
        let mut challenge = (record.challenges.get_open_v1().cloned())
            .filter(|challenge| challenge.entry_index == answer.challenge_index)
            .ok_or(Rejection::UnknownChallenge(answer.challenge_index))?;
        require_view(self.catalog(), challenge.scan.view)?;
        let next = record.build_next_root(self.get_root_digest(answer.owner));
        if record.root.as_ref() != Some(&answer.root) {
            return Err(build_root_conflict(&next));
        }
        if answer.proof.is_none() {
            record.withdrawn_views.retain(|&id| self.catalog().get_view(id).is_some());
            record.withdrawn_views.push(challenge.scan.view);
        }
        challenge.status = ChallengeStatusV1::Answered {
            entry_index: self.tree_size(),
            answer_digest: digest,
            root_digest: next.previous_root,
        };
        record.challenges = Challenges::V1(Box::new(challenge));
        self.state.set_owner(record);
        Ok(Admission::New)
    }

    /// Drops an open challenge whose view was removed, and marks a silent owner's as overdue.
    pub(crate) fn expire_challenge_v1(&self, challenges: &Challenges) -> Challenges {
        match challenges.get_open_v1() {
            Some(open) if self.catalog().get_view(open.scan.view).is_none() => Challenges::None,
            _ => self.apply_timeout_v1(challenges.clone(), SILENT_OWNER_TIMEOUT_FACTOR),
        }
    }

    /// Marks a challenge as overdue if it has been pending for `timeout_count` timeouts.
    pub(crate) fn apply_timeout_v1(
        &self,
        mut challenges: Challenges,
        timeout_count: u64,
    ) -> Challenges {
        let timeout_ms = self.catalog().limits().challenge_timeout_ms.saturating_mul(timeout_count);
        if let Challenges::V1(challenge) = &mut challenges
            && challenge.status == ChallengeStatusV1::Pending
            && self.catalog().clock_ms().saturating_sub(challenge.issued_at_ms) > timeout_ms
        {
            challenge.status = ChallengeStatusV1::Overdue;
        }
        challenges
    }
}
