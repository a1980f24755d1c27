//! Holds coordinators' entries until a seal, which follows the last live coordinator's entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::round::{LaneId, ResultBlocks};
use vfq_protocol::RequestError;
use vfq_replica::{Rejection, Replica};

/// The longest wait of an entry for the other coordinators' entries of its lane. Also the shortest
/// interval between seals of further entries, since every coordinator and asker verifies each seal.
pub(super) const SEAL_DELAY: Duration = Duration::from_millis(5);
/// No seal waits for a coordinator that has submitted nothing for this long after a round.
pub(super) const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(500);
/// Every node verifies each entry, so one coordinator must not be able to slow a seal down.
pub(super) const MAX_ENTRIES_PER_SEAL: usize = 16;
pub(super) const MAX_QUEUED_ENTRIES: usize = 256;

#[derive(Default)]
pub(super) struct EntryQueue {
    queues: BTreeMap<MemberId, VecDeque<Signed<ResultBlocks>>>,
    /// The time of the next seal, if any entry is queued.
    deadline: Option<Duration>,
    /// The time from which a further entry needs to wait for no seal.
    interval_end: Duration,
    /// The coordinators that have a primary owner in each lane, and have submitted no entry for it.
    awaited: BTreeMap<LaneId, BTreeSet<MemberId>>,
    /// The start of the first such lane since each coordinator's latest entry.
    silence_starts: BTreeMap<MemberId, Duration>,
}

impl EntryQueue {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn expect_entries(
        &mut self,
        lane: LaneId,
        coordinators: BTreeSet<MemberId>,
        now: Duration,
    ) {
        for &coordinator in &coordinators {
            self.silence_starts.entry(coordinator).or_insert(now);
        }
        self.awaited.insert(lane, coordinators);
    }

    /// Queues an authenticated `entry`, unless it is already queued or proposed. `state` includes
    /// every proposed batch.
    pub fn add_entry(
        &mut self,
        entry: Signed<ResultBlocks>,
        state: &Replica,
        now: Duration,
    ) -> Result<(), RequestError> {
        match state.check_result_blocks(&entry.body) {
            Err(Rejection::RepeatedBlocks { .. }) => return Ok(()),
            result => result.map_err(RequestError::Rejected)?,
        };
        let ResultBlocks { lane, coordinator, .. } = entry.body;
        let queue = self.queues.entry(coordinator).or_default();
        if queue.iter().any(|queued| queued.body == entry.body) {
            return Ok(());
        }
        if queue.len() == MAX_QUEUED_ENTRIES {
            return Err(RequestError::Overloaded(format!(
                "{MAX_QUEUED_ENTRIES} entries of coordinator {coordinator} wait for a seal"
            )));
        }
        queue.push_back(entry);
        self.silence_starts.remove(&coordinator);
        let is_dead = |other: &MemberId| {
            self.silence_starts.get(other).is_some_and(|&start| start + COORDINATOR_TIMEOUT <= now)
        };
        let awaited = self.awaited.entry(lane).or_default();
        let is_first = awaited.remove(&coordinator);
        // Once no live coordinator is awaited, any entry can be the last one that an answer needs.
        let deadline = match awaited.iter().all(is_dead) {
            true if is_first => now,
            true => now.max(self.interval_end),
            false => now + SEAL_DELAY,
        };
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
        Ok(())
    }

    /// Admits the entries of the next seal to `state`, and returns them. The others stay queued.
    pub fn take_entries(
        &mut self,
        state: &mut Replica,
        now: Duration,
    ) -> Vec<Signed<ResultBlocks>> {
        let mut entries = Vec::new();
        for queue in self.queues.values_mut() {
            let mut lanes = BTreeSet::new();
            queue.retain(|entry| {
                let must_wait =
                    lanes.len() == MAX_ENTRIES_PER_SEAL || !lanes.insert(entry.body.lane);
                if !must_wait && state.admit_result_blocks(entry).is_ok() {
                    entries.push(entry.clone());
                }
                must_wait
            });
        }
        if !entries.is_empty() {
            self.interval_end = now + SEAL_DELAY;
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        self.deadline = (!self.queues.is_empty()).then_some(now + SEAL_DELAY);
        while let Some(oldest) = self.awaited.first_entry()
            && !state.is_round_open(oldest.key().round)
        {
            oldest.remove();
        }
        entries
    }
}
