//! The admission rules for the challenges of format versions 2 and 3, and for their answers.

use bytes::Bytes;
use vfq_core::entry::{ChallengeAnswer, ChallengeRequest};
use vfq_core::keys::PublicKey;
use vfq_core::state::{
    CONCURRENT_CHALLENGE_COUNT, Challenge, ChallengeStatus, Challenges, OwnerRecord,
};

use crate::error::check_limit;
use crate::owner_rules::authorize_owner;
use crate::{Admission, REQUEST_LIFETIME_MS, Rejection, Replica};

/// The most challenges of one challenger in a minute. Large ones count as several.
pub(crate) const CHALLENGES_PER_MINUTE: u32 = 8;
/// The size that every challenge counts as, at least.
const MIN_CHARGED_BYTES: u64 = 4_096;
const QUOTA_BYTES: u64 = CHALLENGES_PER_MINUTE as u64 * MIN_CHARGED_BYTES;
/// The largest task. It holds the scan of a statement with 20,000 codes.
const MAX_TASK_BYTES: u64 = 512 << 10;

impl Replica {
    /// The time of a challenge starts once at most one earlier deadline lies ahead. So an owner that
    /// answers two at a time, in order, meets every deadline, however many analysts challenge it.
    pub(crate) fn challenge_owner(
        &mut self,
        challenger: PublicKey,
        request: &ChallengeRequest,
    ) -> Result<(), Rejection> {
        if self.has_result_blocks() {
            return Err(Rejection::Malformed("format version 4 has no challenges".into()));
        }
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
        if self.has_result_blocks() {
            return;
        }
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
