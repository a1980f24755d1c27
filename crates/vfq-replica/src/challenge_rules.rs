//! The admission rules for fraud reports, challenges and their answers.

use bytes::Bytes;
use vfq_core::entry::{ChallengeAnswer, ChallengeRequest, EvidenceSubject};
use vfq_core::ids::ViewId;
use vfq_core::keys::PublicKey;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{
    CONCURRENT_CHALLENGE_COUNT, Challenge, ChallengeStatus, Challenges, OwnerRecord, RegistryState,
    Suspension,
};

use crate::error::{check_limit, check_sequence};
use crate::legacy::view_rules::require_view;
use crate::owner_rules::{authorize_owner, check_not_suspended};
use crate::{Admission, REQUEST_LIFETIME_MS, Rejection, Replica};

/// The most challenges of one challenger in a minute. Large ones count as several.
pub const CHALLENGES_PER_MINUTE: u32 = 8;
/// The size that every challenge counts as, at least.
const MIN_CHARGED_BYTES: u64 = 4_096;
const QUOTA_BYTES: u64 = CHALLENGES_PER_MINUTE as u64 * MIN_CHARGED_BYTES;
/// The largest task. It holds the scan of a statement with 20,000 codes.
const MAX_TASK_BYTES: u64 = 512 << 10;

/// The time for which a root can be challenged although a compaction has replaced its segments.
const COMPACTED_ROOT_LIFETIME_MS: u64 = 86_400_000;

/// Fails if the owner may have erased rows of `root`, which was current at `timestamp_ms`. An owner
/// erases rows only two days after their compaction.
pub(crate) fn check_challenged_root(
    state: &RegistryState,
    root: &OwnerRoot,
    timestamp_ms: u64,
) -> Result<(), Rejection> {
    let current = state.get_owner(root.owner).and_then(OwnerRecord::current_root);
    if current.is_none_or(|current| current.counters.purged_count <= root.counters.purged_count) {
        return Ok(());
    }
    let age_ms = state.catalog().timestamp_ms().abs_diff(timestamp_ms);
    check_limit("the age in ms of a claim on a compacted root", age_ms, COMPACTED_ROOT_LIFETIME_MS)
}

impl Replica {
    pub(crate) fn suspend_owner(
        &mut self,
        subject: &EvidenceSubject<impl AsRef<[ViewId]>>,
    ) -> Result<(), Rejection> {
        let mut record = self.check_subject(subject)?.clone();
        let (entry_index, reset_count) = (self.tree_size(), record.reset_count);
        record.suspensions.push(Suspension { entry_index, reset_count });
        record.challenges = Challenges::None;
        self.state.set_owner(record);
        Ok(())
    }

    /// The time of a challenge starts once at most one earlier deadline lies ahead. So an owner that
    /// answers two at a time, in order, meets every deadline, however many analysts challenge it.
    pub(crate) fn challenge_owner(
        &mut self,
        challenger: PublicKey,
        request: &ChallengeRequest,
    ) -> Result<(), Rejection> {
        let (record, clock_ms) = (self.check_subject(&request.subject)?, self.catalog().clock_ms());
        authorize_owner(record, &request.owner_key)?;
        let charged_bytes = MIN_CHARGED_BYTES.max(request.encrypted_task.len() as u64);
        check_limit("task size in bytes", charged_bytes, MAX_TASK_BYTES)?;
        let mut challenges = record.challenges.as_slice().to_vec();
        if let Some(earlier) = challenges.iter().find(|other| other.challenger == challenger) {
            let (owner, entry_index) = (record.id(), earlier.entry_index);
            return Err(Rejection::RecentChallenge { owner, entry_index });
        }
        self.check_challenge_quota(challenger)?;

        let timeout_end_ms = clock_ms.saturating_add(self.catalog().limits().challenge_timeout_ms);
        let mut deadlines =
            Vec::from_iter(record.challenges.list_open().map(|earlier| earlier.deadline_ms));
        deadlines.sort();
        let awaited_deadlines = deadlines.into_iter().rev().skip(CONCURRENT_CHALLENGE_COUNT - 1);
        let start_ms = awaited_deadlines.fold(timeout_end_ms, u64::max);
        let deadline_ms = start_ms.saturating_add(request.proving_time_ms);
        let quota_period_ms = REQUEST_LIFETIME_MS * charged_bytes.div_ceil(QUOTA_BYTES);
        challenges.push(Challenge {
            entry_index: self.tree_size(),
            challenger,
            encrypted_task: request.encrypted_task.clone(),
            claim_digest: request.claim_digest,
            deadline_ms,
            charged_bytes,
            expires_at_ms: clock_ms.saturating_add(quota_period_ms.max(request.proving_time_ms)),
            status: ChallengeStatus::Pending,
        });
        self.state.set_owner(OwnerRecord { challenges: challenges.into(), ..record.clone() });
        Ok(())
    }

    pub(crate) fn answer_challenge(
        &mut self,
        answer: &ChallengeAnswer,
    ) -> Result<Admission, Rejection> {
        let record = self.require_owner(answer.owner)?;
        authorize_owner(record, &answer.public_key)?;
        let mut challenges = record.challenges.as_slice().to_vec();
        let challenge = (challenges.iter_mut())
            .find(|challenge| challenge.entry_index == answer.challenge_index)
            .filter(|challenge| challenge.claim_digest == answer.claim_digest)
            .ok_or(Rejection::UnknownChallenge(answer.challenge_index))?;
        if let ChallengeStatus::Answered(entry_index) = challenge.status {
            return Ok(Admission::Repeated(entry_index));
        }
        challenge.status = ChallengeStatus::Answered(self.tree_size());
        challenge.encrypted_task = Bytes::new();
        self.state.set_owner(OwnerRecord { challenges: challenges.into(), ..record.clone() });
        Ok(Admission::New)
    }

    /// Marks the challenges past their deadline as overdue, and removes the expired answered ones.
    pub(crate) fn expire_challenges(&mut self) {
        let clock_ms = self.catalog().clock_ms();
        let update_challenge = |challenge: &Challenge| match challenge.status {
            ChallengeStatus::Pending if clock_ms > challenge.deadline_ms => {
                Some(Challenge { status: ChallengeStatus::Overdue, ..challenge.clone() })
            }
            ChallengeStatus::Answered(_) if clock_ms >= challenge.expires_at_ms => None,
            _ => Some(challenge.clone()),
        };
        for record in self.state.clone().owners() {
            let challenges = match &record.challenges {
                Challenges::None => continue,
                Challenges::V1(_) => self.expire_challenge_v1(&record.challenges),
                Challenges::V2(all) => {
                    Vec::from_iter(all.iter().filter_map(update_challenge)).into()
                }
            };
            if challenges != record.challenges {
                self.state.set_owner(OwnerRecord { challenges, ..record.clone() });
            }
        }
    }

    fn check_subject(
        &self,
        subject: &EvidenceSubject<impl AsRef<[ViewId]>>,
    ) -> Result<&OwnerRecord, Rejection> {
        let record = self.require_owner(subject.owner)?;
        check_not_suspended(record)?;
        check_sequence("reset_count", subject.reset_count.into(), record.reset_count.into())?;
        // Whoever obtains a replaced key of the owner could sign any result.
        if let Some(key) = &subject.signing_key {
            authorize_owner(record, key)?;
        }
        // Whoever obtains replaced registry keys could sign a state with a root that was never logged.
        let key_set_sequence = self.catalog().key_set().body.sequence;
        check_sequence(
            "key_set_sequence",
            subject.key_set_sequence.into(),
            key_set_sequence.into(),
        )?;
        for &id in subject.views.as_ref() {
            require_view(self.catalog(), id)?;
        }
        Ok(record)
    }

    fn check_challenge_quota(&self, challenger: PublicKey) -> Result<(), Rejection> {
        let clock_ms = self.catalog().clock_ms();
        let counted = (self.owners().flat_map(|record| record.challenges.as_slice()))
            .filter(|other| other.challenger == challenger && other.expires_at_ms > clock_ms);
        if counted.clone().map(|challenge| challenge.charged_bytes).sum::<u64>() < QUOTA_BYTES {
            return Ok(());
        }
        let retry_after_ms = counted.map(|other| other.expires_at_ms - clock_ms).min().unwrap_or(0);
        Err(Rejection::QuotaExceeded { limit: CHALLENGES_PER_MINUTE, retry_after_ms })
    }
}
