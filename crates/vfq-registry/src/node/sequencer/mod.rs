//! The leader's queue: groups requests into batches, and answers writes once they are signed.

mod certificate_budget;
mod entry_queue;
#[cfg(test)]
mod entry_tests;
mod fair_queue;
mod round_builder;
mod round_duration;
mod round_queue;
mod round_queues;
#[cfg(test)]
mod round_tests;
mod stragglers;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use vfq_core::encoding::decode;
use vfq_core::entry::{MAX_NONCE_ROOTS, Write};
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::round::{Lane, LaneId, ResultBlocks, RoundId};
use vfq_core::sync::{Nonce, Receipt};
use vfq_protocol::RequestError;
use vfq_protocol::rounds::{Admission, RoundProposal};
use vfq_replica::{Applied, Rejection, Replica};

use self::entry_queue::EntryQueue;
use self::round_queue::ClosedRound;
use self::round_queues::RoundQueues;
use super::count_ticks;
use crate::archive::tile_reader::TileReader;
use crate::batch::{Batch, RoundEntries, apply_writes};
use crate::rounds::AuthenticatedRequest;
use crate::state_machine::{SealedLog, StateMachine};
use crate::storage::raft_log::RaftEntry;

/// The shortest interval between seals, unless a full batch, a round or an entry waits.
const BUSY_SEAL_INTERVAL_TICKS: u64 = count_ticks(100);

/// Leaves a margin, so that checkpoints are at most a second apart.
const IDLE_SEAL_INTERVAL_TICKS: u64 = count_ticks(900);

/// Coordinators are expected to hold each checkpoint this long after the leader.
const MIRROR_LAG: Duration = Duration::from_millis(250);

/// A batch ends with the write that reaches this size.
const FULL_BATCH_SIZE_BYTES: usize = 1 << 20;

/// Further writes are refused as overload. The server limits the queued ones, for each client.
const MAX_UNSIGNED_WRITE_COUNT: usize = 1 << 17;

/// One coordinator must not be able to keep the nonces of the others out of a seal.
const MAX_NONCE_ROOTS_PER_CLIENT: usize = 64;

/// Receives the outcome of a write. It is dropped if the node stops leading first.
pub(crate) type WriteReply = oneshot::Sender<Result<Receipt, RequestError>>;

/// A write whose signature and evidence have been checked.
pub(crate) struct AuthenticatedWrite {
    pub encoded_write: Bytes,
    pub reply: WriteReply,
}

/// Exists for one term of leadership.
#[derive(Default)]
pub(super) struct Sequencer {
    /// The sequence of the applied key set, which is the only one that a write may replace.
    pub replaceable_sequence: Option<u32>,
    queued_writes: VecDeque<AuthenticatedWrite>,
    queued_size_bytes: usize,
    nonce_roots: BTreeMap<PublicKey, BTreeSet<Hash>>,
    queued_recovery_nonces: BTreeMap<usize, Nonce>,
    latest_recovery_nonces: BTreeMap<usize, Nonce>,
    /// `None` before the first batch, which is due at once.
    ticks_since_batch: Option<u64>,
    /// The replies of each proposed batch, by Raft index.
    proposed_replies: BTreeMap<u64, Vec<WriteReply>>,
    unsigned_writes: VecDeque<UnsignedWrite>,
    rounds: RoundQueues,
    entries: EntryQueue,
    /// The state after the leader's whole Raft log. Only a change of the leader invalidates it.
    proposed_state: Option<Replica>,
    /// The time and size of each checkpoint of the last [`MIRROR_LAG`].
    recent_sizes: VecDeque<(Duration, u64)>,
    /// The size of the checkpoint before those.
    base_size: u64,
    /// The monotonic clock at the latest input.
    now: Duration,
}

/// An applied or rejected write that waits for a checkpoint of at least `tree_size` leaves.
struct UnsignedWrite {
    tree_size: u64,
    result: Result<Applied, Rejection>,
    reply: WriteReply,
}

impl Sequencer {
    /// Must precede each input.
    pub fn advance_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn is_started(&self) -> bool {
        self.proposed_state.is_some()
    }

    /// Takes over from earlier leaders. `entries` are the Raft entries that `machine` lacks.
    pub fn start(&mut self, machine: &StateMachine, entries: impl Iterator<Item = RaftEntry>) {
        let mut state = machine.state.clone();
        self.base_size = state.tree_size();
        let mut rounds = Vec::from_iter(machine.rounds.list_from(RoundId(0)).cloned());
        for batch in entries.filter_map(|entry| Batch::decode(&entry.data).ok()) {
            apply_writes(&batch.writes, &mut state, &mut Vec::new());
            rounds.extend(batch.rounds.admit_entries(&mut state, &mut Vec::new()));
            state.apply_seal(batch.timestamp_ms);
        }
        let scans = rounds.iter().flat_map(|(_, round)| round.lanes.iter().flatten());
        let digests = scans.flat_map(|scan| &scan.askers).map(|asker| asker.request);
        self.rounds.record_logged_requests(digests.collect(), self.now);
        self.proposed_state = Some(state);
    }

    pub fn tick(&mut self) {
        self.rounds.tick(self.now);
        self.ticks_since_batch = self.ticks_since_batch.map(|ticks| ticks + 1);
    }

    /// Returns the next time at which a batch can become due without an input or a tick.
    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [self.rounds.get_deadline(self.now), self.entries.get_deadline()];
        deadlines.into_iter().flatten().filter(|&deadline| deadline > self.now).min()
    }

    pub fn add_request(
        &mut self,
        request: AuthenticatedRequest,
    ) -> Result<Admission, RequestError> {
        self.rounds.add_request(request, self.now)
    }

    /// Queues an `entry` that its coordinator has signed and sent.
    pub fn add_entry(&mut self, entry: Signed<ResultBlocks>) -> Result<(), RequestError> {
        let build_error = || RequestError::Unavailable("the leader's term is starting".into());
        self.entries.add_entry(
            entry,
            self.proposed_state.as_ref().ok_or_else(build_error)?,
            self.now,
        )
    }

    pub fn add_write(&mut self, write: AuthenticatedWrite) {
        if self.unsigned_writes.len() >= MAX_UNSIGNED_WRITE_COUNT {
            let reason = format!("{MAX_UNSIGNED_WRITE_COUNT} writes wait for a checkpoint");
            let _ = write.reply.send(Err(RequestError::Overloaded(reason)));
            return;
        }
        self.queued_size_bytes += write.encoded_write.len();
        self.queued_writes.push_back(write);
    }

    pub fn add_nonce_root(
        &mut self,
        client_key: PublicKey,
        root: Hash,
    ) -> Result<(), RequestError> {
        let total_count: usize = self.nonce_roots.values().map(BTreeSet::len).sum();
        let roots = self.nonce_roots.entry(client_key).or_default();
        if total_count >= MAX_NONCE_ROOTS || roots.len() >= MAX_NONCE_ROOTS_PER_CLIENT {
            return Err(RequestError::Overloaded(format!(
                "the next seal has {total_count} nonce roots, {} of them from this key",
                roots.len()
            )));
        }
        roots.insert(root);
        Ok(())
    }

    pub fn add_recovery_nonce(&mut self, node_index: usize, nonce: Nonce) {
        if self.latest_recovery_nonces.insert(node_index, nonce) != Some(nonce) {
            self.queued_recovery_nonces.insert(node_index, nonce);
        }
    }

    /// Returns the batch to propose at `raft_index`, if one is due, and the proposal of its round.
    pub fn take_batch(
        &mut self,
        raft_index: u64,
        timestamp_ms: u64,
    ) -> Option<(Batch, Option<RoundProposal>)> {
        let is_idle = self.queued_writes.is_empty()
            && self.nonce_roots.is_empty()
            && self.queued_recovery_nonces.is_empty();
        let interval_ticks =
            if is_idle { IDLE_SEAL_INTERVAL_TICKS } else { BUSY_SEAL_INTERVAL_TICKS };
        let is_due = self.ticks_since_batch.is_none_or(|ticks| ticks >= interval_ticks)
            || self.queued_size_bytes >= FULL_BATCH_SIZE_BYTES
            || self.entries.get_deadline().is_some_and(|deadline| deadline <= self.now)
            || self.rounds.is_round_due(self.now);
        let mut state = self.proposed_state.take_if(|_| is_due)?;
        let (mut writes, mut replies, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < FULL_BATCH_SIZE_BYTES
            && let Some(write) = self.queued_writes.pop_front()
        {
            size_bytes += write.encoded_write.len();
            if Some(state.catalog().key_set().body.sequence) != self.replaceable_sequence
                && matches!(decode(&write.encoded_write), Ok(Write::InstallKeySet(_)))
            {
                let reason = "the previous key set is still being installed".to_owned();
                let _ = write.reply.send(Err(RequestError::Unavailable(reason)));
                continue;
            }
            apply_writes(std::slice::from_ref(&write.encoded_write), &mut state, &mut Vec::new());
            writes.push(write.encoded_write);
            replies.push(write.reply);
        }
        self.queued_size_bytes -= size_bytes;
        self.proposed_replies.insert(raft_index, replies);
        self.ticks_since_batch = Some(0);
        let blocks = self.entries.take_entries(&mut state, self.now);
        for &ResultBlocks { lane, coordinator, .. } in blocks.iter().map(|entry| &entry.body) {
            let logged_count = state.get_admitted_owners(lane).map_or(0, |owners| owners.len());
            self.rounds.record_entry(lane, coordinator, logged_count, self.now);
        }
        let round = self.rounds.take_round(&state, self.now);
        let proposal = round.map(|round| self.open_round(round, &mut state));
        state.apply_seal(timestamp_ms);
        self.proposed_state = Some(state);
        let round = proposal.as_ref().map(|proposal| proposal.content.clone());
        let batch = Batch {
            writes,
            nonce_roots: std::mem::take(&mut self.nonce_roots).into_values().flatten().collect(),
            recovery_nonces: std::mem::take(&mut self.queued_recovery_nonces).into_iter().collect(),
            timestamp_ms,
            rounds: RoundEntries { blocks, round, legacy: None },
        };
        Some((batch, proposal))
    }

    fn open_round(&mut self, round: ClosedRound, state: &mut Replica) -> RoundProposal {
        let (ClosedRound { content, asked_owners }, id) = (round, RoundId(state.tree_size()));
        let result = state.open_round(content.to_manifest().compute_digest());
        result.expect("only format version 4 authenticates requests");
        let routes = state.get_open_round(id).expect("the round has opened").get_routes();
        for (lane, owners) in Lane::ALL.into_iter().zip(asked_owners) {
            let primaries =
                owners.into_iter().filter_map(|owner| Some(routes.get_route(owner)?[0]));
            let mut coordinators = BTreeSet::new();
            coordinators.extend(primaries.map(|index| routes.get_coordinators()[index].id));
            self.entries.expect_entries(LaneId { round: id, lane }, coordinators, self.now);
        }
        self.update_base_size();
        let changed = state.list_changed_owners(self.base_size);
        let versions =
            changed.filter_map(|record| Some((record.id(), record.active_root()?.version)));
        let (content, versions) = (Arc::new(content), versions.collect());
        RoundProposal { id, content, base_size: self.base_size, versions }
    }

    fn update_base_size(&mut self) {
        let is_old = |(time, _): &mut (Duration, u64)| *time + MIRROR_LAG <= self.now;
        while let Some((_, size)) = self.recent_sizes.pop_front_if(is_old) {
            self.base_size = size;
        }
    }

    /// Records the `results` of the batch at `raft_index`, whose seal ends at `tree_size`.
    pub fn record_results(
        &mut self,
        raft_index: u64,
        tree_size: u64,
        results: Vec<Result<Applied, Rejection>>,
    ) {
        let replies = self.proposed_replies.remove(&raft_index).unwrap_or_default();
        let writes = results.into_iter().zip(replies);
        self.unsigned_writes.extend(writes.map(|(result, reply)| UnsignedWrite {
            tree_size,
            result,
            reply,
        }));
    }

    /// Answers every write that the signed checkpoint of `log` covers.
    pub fn answer_writes(&mut self, log: &SealedLog) {
        self.recent_sizes.push_back((self.now, log.get_size()));
        self.update_base_size();
        let reader = TileReader::new(&log.archive);
        while let Some(write) =
            self.unsigned_writes.pop_front_if(|write| write.tree_size <= log.get_size())
        {
            let outcome = match write.result {
                Ok(Applied { index, leaf_count, .. }) => {
                    Receipt::build(&reader, log.get_checkpoint().clone(), index, leaf_count)
                        .map_err(RequestError::from)
                }
                Err(rejection) => Err(RequestError::Rejected(rejection)),
            };
            let _ = write.reply.send(outcome);
        }
    }
}

#[cfg(test)]
mod tests {
    use vfq_replica::testing::{build_genesis, derive_key};

    use super::*;
    use crate::archive::blocks::BlockStore;
    use crate::storage::memory_disk::MemoryDisk;
    use crate::storage::raft_log::LogId;

    fn start_sequencer() -> (Sequencer, StateMachine) {
        let genesis = build_genesis(0).sign(&derive_key("steward", 0));
        let blocks = Arc::new(BlockStore::new(Arc::new(MemoryDisk::default()).to_directory()));
        let machine = StateMachine::from_genesis(&genesis, blocks).unwrap();
        let mut sequencer = Sequencer::default();
        sequencer.start(&machine, std::iter::empty());
        (sequencer, machine)
    }

    /// Returns the number of ticks before the next batch, and the number of writes in it.
    fn tick_until_batch(sequencer: &mut Sequencer) -> (u64, usize) {
        for tick_count in 0..=IDLE_SEAL_INTERVAL_TICKS {
            if let Some((batch, _)) = sequencer.take_batch(1, 0) {
                return (tick_count, batch.writes.len());
            }
            sequencer.tick();
        }
        panic!("no batch within IDLE_SEAL_INTERVAL_TICKS");
    }

    #[test]
    fn seals_sooner_as_more_waits() {
        let (mut sequencer, _) = start_sequencer();
        let cases = [
            (0, (0, 0)),
            (0, (IDLE_SEAL_INTERVAL_TICKS, 0)),
            (1, (BUSY_SEAL_INTERVAL_TICKS, 1)),
            (3, (0, 2)),
        ];
        for (write_count, expected) in cases {
            for _ in 0..write_count {
                let encoded_write = vec![0; FULL_BATCH_SIZE_BYTES / 2].into();
                sequencer
                    .add_write(AuthenticatedWrite { encoded_write, reply: oneshot::channel().0 });
            }
            assert_eq!(tick_until_batch(&mut sequencer), expected);
        }
    }

    #[test]
    fn answers_a_write_only_with_a_checkpoint_that_covers_it() {
        let (mut sequencer, mut machine) = start_sequencer();
        let batches = [1, 2].map(|index| {
            let (reply, outcome) = oneshot::channel();
            let encoded_write = vec![u8::MAX; FULL_BATCH_SIZE_BYTES].into();
            sequencer.add_write(AuthenticatedWrite { encoded_write, reply });
            let data = sequencer.take_batch(index, 0).unwrap().0.encode().into();
            let entry = RaftEntry { id: LogId { term: 1, index }, data };
            let applied = machine.apply_entry(&entry).unwrap().unwrap();
            sequencer.record_results(index, applied.sealed_log.get_size(), applied.results);
            (applied.sealed_log, outcome)
        });
        for (log, mut outcome) in batches {
            assert_eq!(outcome.try_recv(), Err(oneshot::error::TryRecvError::Empty));
            sequencer.answer_writes(&log);
            assert!(matches!(outcome.try_recv(), Ok(Err(RequestError::Rejected(_)))));
        }
    }

    #[test]
    fn limits_nonce_roots_for_each_client_and_in_total() {
        let (mut sequencer, _) = start_sequencer();
        let mut count_accepted_roots = |client| {
            let is_accepted = |&byte: &u8| {
                sequencer.add_nonce_root(PublicKey([client; 32]), Hash([byte; 32])).is_ok()
            };
            (0..=u8::MAX).filter(is_accepted).count()
        };
        let counts: Vec<_> = (0..100).map(&mut count_accepted_roots).collect();
        assert_eq!(counts[..2], [MAX_NONCE_ROOTS_PER_CLIENT; 2]);
        assert_eq!(sequencer.take_batch(1, 0).unwrap().0.nonce_roots.len(), MAX_NONCE_ROOTS);
    }
}
