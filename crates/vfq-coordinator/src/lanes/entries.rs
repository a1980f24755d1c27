//! Turns the replies of one lane into entries, one at a time, and gets each logged.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vfq_core::keys::Signed;
use vfq_core::round::{Asker, ResultBlocks};
use vfq_protocol::lane::{EntryContent, LanePlan, OwnerReply};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{EntryInclusion, LaneEvent, MAX_ENTRY_BYTES};

use super::context::{Action, Context, NewEntry};
use super::requests::{LaneRequests, Stage};
use super::timing::{
    CONGESTED_VERIFICATION_DELAY, ENTRY_INTERVAL_DIVISOR, MAX_ENTRY_DELAY, MAX_VERIFICATION_JOBS,
    RESUBMIT_INTERVAL, Timer, Timers, VERIFICATION_BATCH_REPLIES, VERIFICATION_DELAY,
};
use super::verification::{VerificationJob, VerifiedReplies, is_small_batch};

#[derive(Default)]
pub struct LaneEntries {
    /// Each reply with its slot's index.
    unverified: Vec<(usize, Bytes)>,
    first_unverified_time: Duration,
    /// The number of unfinished [`VerificationJob`]s.
    job_count: usize,
    /// The valid replies that are in no entry.
    verified: Vec<OwnerReply>,
    /// The replies of owners that the other coordinator has logged. Only a retry needs them.
    redundant: Vec<(usize, Bytes)>,
    /// Only the last one can be unlogged, since the registry admits one for each seal.
    pub entries: Vec<OwnEntry>,
    last_entry_time: Duration,
    /// When the last entry was last submitted, or `None` if it must be at once.
    pub submit_time: Option<Duration>,
}

pub struct OwnEntry {
    pub signed: Signed<ResultBlocks>,
    pub content: EntryContent,
    /// Ascending by owner.
    pub replies: Arc<[OwnerReply]>,
    pub inclusion: Option<EntryInclusion>,
    /// Whether earlier entries had all of its owners, so that only retries have caused it.
    pub is_repeat: bool,
    /// The indexes of the lane's askers that have received its blocks.
    pub recipients: Vec<usize>,
}

/// Returns the memory that `reply` takes, with the copy of its results in blocks.
pub fn estimate_reply_memory(reply: &[u8]) -> usize {
    size_of::<OwnerReply>() + 2 * reply.len()
}

impl LaneEntries {
    /// Returns whether the reply starts or fills a batch.
    pub fn add_reply(&mut self, slot_index: usize, reply: Bytes, now: Duration) -> bool {
        if self.unverified.is_empty() {
            self.first_unverified_time = now;
        }
        self.unverified.push((slot_index, reply));
        [1, VERIFICATION_BATCH_REPLIES].contains(&self.unverified.len())
    }

    /// Drops the replies of owners whose requests have been withdrawn.
    pub fn discard_withdrawn_replies(&mut self, requests: &LaneRequests) {
        self.unverified.retain(|(index, _)| requests.slots[*index].stage == Stage::Replied);
    }

    /// Sets aside the replies that have become redundant, and takes back those that a retry names.
    pub fn filter_redundant_replies(&mut self, LaneRequests { slots, basis, .. }: &LaneRequests) {
        let is_redundant = |(index, _): &mut (usize, Bytes)| slots[*index].is_redundant();
        self.unverified.extend(self.redundant.extract_if(.., |reply| !is_redundant(reply)));
        self.redundant.extend(self.unverified.extract_if(.., is_redundant));
        self.verified.retain(|reply| {
            let index = basis.find_slot(reply.owner).filter(|&index| slots[index].is_redundant());
            self.redundant.extend(index.map(|index| (index, reply.bytes.clone())));
            index.is_none()
        });
    }

    /// Returns whether every reply so far is invalid or logged.
    pub fn is_idle(&self) -> bool {
        !self.has_replies() && !self.has_unlogged_entry()
    }

    /// Returns whether a reply waits for the next entry.
    pub fn has_replies(&self) -> bool {
        self.unverified.len() + self.job_count + self.verified.len() > 0
    }

    pub fn start_verification(
        &mut self,
        context: &mut Context,
        requests: &LaneRequests,
        timers: &mut Timers,
        now: Duration,
    ) {
        let delay =
            if requests.is_congested() { CONGESTED_VERIFICATION_DELAY } else { VERIFICATION_DELAY };
        let deadline = self.first_unverified_time + delay;
        if self.unverified.is_empty()
            || !(self.unverified.len() >= VERIFICATION_BATCH_REPLIES
                || requests.awaited_count == 0
                || timers.check_deadline(Timer::Verification, deadline, now))
        {
            return;
        }
        if context.job_count >= MAX_VERIFICATION_JOBS
            && !is_small_batch(self.unverified.iter().map(|(_, reply)| reply.len()))
        {
            context.unverified_lanes.insert(requests.plan.id());
            return;
        }
        let (state, owners) = (&requests.basis.state, requests.basis.get_owners());
        let job_count = (self.unverified.len() / VERIFICATION_BATCH_REPLIES).max(1);
        let batch_size = self.unverified.len().div_ceil(job_count);
        let mut unverified = std::mem::take(&mut self.unverified).into_iter();
        while unverified.len() > 0 {
            let prepare_reply = |(index, bytes): (usize, Bytes)| {
                let (owner, scans) = (owners[index], requests.get_scans(index).clone());
                let found =
                    state.get_owner(owner).zip(requests.basis.root_state.get_root_digest(owner));
                let (record, owner_root) = found.expect("an asked owner has a root");
                let signer = *context.get_signer(owner, &record.enrollment.body.public_key);
                (OwnerReply { owner, owner_root, scans, bytes }, signer)
            };
            let (replies, signers) =
                unverified.by_ref().take(batch_size).map(prepare_reply).unzip();
            context.actions.push_back(Action::Verify(VerificationJob {
                plan: requests.plan.clone(),
                network: state.network(),
                max_result_bytes: requests.cost.max_result_bytes.clone(),
                replies,
                signers,
            }));
            self.job_count += 1;
            context.job_count += 1;
        }
    }

    pub fn finish_verification(
        &mut self,
        context: &mut Context,
        requests: &mut LaneRequests,
        result: VerifiedReplies,
    ) {
        self.job_count -= 1;
        self.verified.extend(result.valid);
        for OwnerReply { owner, .. } in result.invalid {
            let found = requests.basis.find_slot(owner).zip(requests.basis.state.get_owner(owner));
            let (index, record) = found.expect("the lane has asked the owner");
            context.get_signer(owner, &record.enrollment.body.public_key).is_suspect = true;
            requests.fail_owner(context, index, MissingReason::InvalidResult);
        }
    }

    /// Builds the next entry if it is due, and returns whether it was.
    pub fn build_due_entry(
        &mut self,
        context: &mut Context,
        requests: &LaneRequests,
        timers: &mut Timers,
        now: Duration,
    ) -> bool {
        if self.verified.is_empty() || self.has_unlogged_entry() {
            return false;
        }
        let size_bytes: usize = self.verified.iter().map(|reply| reply.bytes.len()).sum();
        let is_verified = self.unverified.len() + self.job_count == 0;
        let age = self.last_entry_time.saturating_sub(requests.start_time);
        let deadline = self.last_entry_time + age / ENTRY_INTERVAL_DIVISOR + VERIFICATION_DELAY;
        let is_primary = |reply: &OwnerReply| {
            requests.basis.find_slot(reply.owner) < Some(requests.basis.count_primary_owners())
        };
        let is_due = match self.entries.is_empty() {
            _ if size_bytes >= MAX_ENTRY_BYTES => true,
            true => is_verified && !requests.awaits_primary_owner,
            false if is_verified && !requests.has_pending_request() => true,
            // A batch of requests is answered within a short time, so it needs only one entry.
            false if !is_verified || requests.is_congested() => {
                timers.check_deadline(Timer::Entry, deadline + age, now)
            }
            // An answer needs the expected replies too, so an entry without them completes none.
            false
                if requests.expects_dispatch_reply
                    || (requests.expects_later_reply && !self.verified.iter().any(is_primary)) =>
            {
                timers.check_deadline(Timer::Entry, deadline + age.min(MAX_ENTRY_DELAY), now)
            }
            false => timers.check_deadline(Timer::Entry, deadline, now),
        };
        if !is_due {
            return false;
        }
        let is_logged = |reply: &OwnerReply| {
            requests
                .basis
                .find_slot(reply.owner)
                .is_some_and(|index| requests.slots[index].is_logged)
        };
        // Repeated owners get an entry of their own, which most askers do not need.
        let is_repeat = self.verified.iter().all(is_logged);
        let mut replies =
            Vec::from_iter(self.verified.extract_if(.., |reply| is_logged(reply) == is_repeat));
        if size_bytes > MAX_ENTRY_BYTES {
            // The smallest go first, so that one owner's large reply delays no other.
            replies.sort_by_key(|reply| reply.bytes.len());
            let mut total_bytes = 0;
            let fitting = replies.iter().take_while(|reply| {
                total_bytes += reply.bytes.len();
                total_bytes <= MAX_ENTRY_BYTES
            });
            self.verified.append(&mut replies.split_off(fitting.count().max(1)));
        }
        replies.sort_unstable_by_key(|reply| reply.owner);
        let LaneRequests { plan, basis, .. } = requests;
        let salt_seed = context.generate_salt_seed();
        let content = plan.build_entry(&replies, &salt_seed);
        let body = ResultBlocks {
            lane: plan.id(),
            manifest: plan.manifest_digest(),
            coordinator: basis.routes.get_coordinators()[basis.own_index].id,
            owners: replies.iter().filter_map(|reply| basis.find_slot(reply.owner)).collect(),
            root: content.root(),
        };
        let replies = Arc::<[OwnerReply]>::from(replies);
        if basis.state.catalog().has_certification() {
            let (entry, round) = (body.clone(), plan.content().clone());
            let fed = NewEntry { entry, round, salt_seed, replies: replies.clone() };
            context.actions.push_back(Action::Feed(fed.into()));
        }
        let signed = Signed::sign(body, basis.state.network(), &context.key);
        let (inclusion, recipients) = (None, Vec::new());
        self.entries.push(OwnEntry { signed, content, replies, inclusion, is_repeat, recipients });
        (self.last_entry_time, self.submit_time) = (now, None);
        true
    }

    pub fn submit_due_entry(&mut self, context: &mut Context, timers: &mut Timers, now: Duration) {
        let Some(OwnEntry { signed, inclusion: None, .. }) = self.entries.last() else { return };
        if self.submit_time.is_none_or(|time| now >= time + RESUBMIT_INTERVAL) {
            let is_repeat = self.submit_time.replace(now).is_some();
            context.actions.push_back(Action::Submit { entry: signed.clone(), is_repeat });
        }
        let deadline = self.submit_time.unwrap_or(now) + RESUBMIT_INTERVAL;
        timers.check_deadline(Timer::Resubmission, deadline, now);
    }

    fn has_unlogged_entry(&self) -> bool {
        self.entries.last().is_some_and(|entry| entry.inclusion.is_none())
    }
}

impl OwnEntry {
    /// Returns the blocks for `asker`, unless it has asked none of the entry's owners.
    pub fn select_blocks(&self, plan: &LanePlan, asker: &Asker) -> Option<LaneEvent> {
        let owners = self.signed.body.owners.clone();
        self.content.select_blocks(plan, asker, owners).map(LaneEvent::Blocks)
    }
}
