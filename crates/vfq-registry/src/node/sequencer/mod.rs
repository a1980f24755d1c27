//! The leader's queue: groups requests into batches, and answers writes once they are signed.

mod fair_queue;
mod root_queue;
mod round_queue;
#[cfg(test)]
mod round_tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tokio::sync::oneshot;
use vfq_core::entry::MAX_NONCE_ROOTS;
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_core::sync::{Nonce, Receipt};
use vfq_protocol::RequestError;
use vfq_replica::{Applied, Rejection, Replica};

use self::root_queue::RootQueue;
use self::round_queue::RoundQueue;
use super::{Node, count_ticks};
use crate::archive::tile_reader::TileReader;
use crate::rounds::{AuthenticatedRequest, AuthenticatedRoots};
use crate::state_machine::{Batch, RoundEntries, SealedLog};

/// The shortest interval between seals, unless a full batch, a round or result roots wait.
const BUSY_SEAL_INTERVAL_TICKS: u64 = count_ticks(100);

/// Leaves a margin, so that checkpoints are at most a second apart.
const IDLE_SEAL_INTERVAL_TICKS: u64 = count_ticks(900);

/// The most seals between two ticks for result roots that answers wait for.
const MAX_EARLY_SEALS_PER_TICK: u32 = 2;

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
    queued_writes: VecDeque<AuthenticatedWrite>,
    queued_size_bytes: usize,
    nonce_roots: BTreeMap<PublicKey, BTreeSet<Hash>>,
    queued_recovery_nonces: BTreeMap<usize, Nonce>,
    latest_recovery_nonces: BTreeMap<usize, Nonce>,
    /// `None` before the first batch, which is due at once.
    ticks_since_batch: Option<u64>,
    early_seal_count: u32,
    /// The replies of each proposed batch, by Raft index.
    proposed_replies: BTreeMap<u64, Vec<WriteReply>>,
    unsigned_writes: VecDeque<UnsignedWrite>,
    rounds: RoundQueue,
    result_roots: RootQueue,
    /// The state at the latest checkpoint, once that includes every batch of earlier terms.
    state: Option<Replica>,
}

/// An applied or rejected write that waits for a checkpoint of at least `tree_size` leaves.
struct UnsignedWrite {
    tree_size: u64,
    result: Result<Applied, Rejection>,
    reply: WriteReply,
}

impl Node {
    pub fn submit_round_request(
        &mut self,
        request: AuthenticatedRequest,
    ) -> Result<(), RequestError> {
        self.get_sequencer()?.rounds.add_request(request)
    }

    pub fn submit_result_roots(&mut self, roots: AuthenticatedRoots) -> Result<(), RequestError> {
        let Sequencer { rounds, result_roots, state, .. } = self.get_sequencer()?;
        let Some(state) = state else {
            return Err(RequestError::Unavailable("the leader has no checkpoint yet".into()));
        };
        let (round, lane) = (roots.round.clone(), roots.lane);
        rounds.record_answers(&round.content, lane, result_roots.add_roots(roots, state));
        Ok(())
    }
}

impl Sequencer {
    pub fn tick(&mut self) {
        self.rounds.tick();
        self.early_seal_count = 0;
        self.ticks_since_batch = self.ticks_since_batch.map(|ticks| ticks + 1);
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

    /// Returns the batch to propose at `raft_index`, if one is due.
    pub fn take_batch(&mut self, raft_index: u64, timestamp_ms: u64) -> Option<Batch> {
        let is_idle = self.queued_writes.is_empty()
            && self.nonce_roots.is_empty()
            && self.queued_recovery_nonces.is_empty();
        let interval_ticks = match is_idle {
            _ if !self.result_roots.is_empty() => 1,
            true => IDLE_SEAL_INTERVAL_TICKS,
            false => BUSY_SEAL_INTERVAL_TICKS,
        };
        let round = self.state.as_ref().and_then(|state| self.rounds.take_round(state));
        if self.queued_size_bytes < FULL_BATCH_SIZE_BYTES
            && round.is_none()
            && self.ticks_since_batch.is_some_and(|ticks| ticks < interval_ticks)
        {
            if !self.result_roots.needs_early_seal()
                || self.early_seal_count == MAX_EARLY_SEALS_PER_TICK
            {
                return None;
            }
            self.early_seal_count += 1;
        }
        let (mut writes, mut replies, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < FULL_BATCH_SIZE_BYTES
            && let Some(write) = self.queued_writes.pop_front()
        {
            size_bytes += write.encoded_write.len();
            writes.push(write.encoded_write);
            replies.push(write.reply);
        }
        self.queued_size_bytes -= size_bytes;
        self.proposed_replies.insert(raft_index, replies);
        self.ticks_since_batch = Some(0);
        Some(Batch {
            writes,
            nonce_roots: std::mem::take(&mut self.nonce_roots).into_values().flatten().collect(),
            recovery_nonces: std::mem::take(&mut self.queued_recovery_nonces).into_iter().collect(),
            timestamp_ms,
            rounds: RoundEntries {
                result_roots: self.result_roots.take_entries(raft_index),
                round,
            },
        })
    }

    /// Records the `results` of the batch at `raft_index`, whose seal ends at `tree_size`.
    pub fn record_results(
        &mut self,
        raft_index: u64,
        tree_size: u64,
        results: Vec<Result<Applied, Rejection>>,
    ) {
        self.result_roots.record_batch(raft_index, tree_size);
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
        if self.result_roots.record_checkpoint(log.get_size())
            && self.state.replace(log.sealed.state.clone()).is_none()
        {
            // No round closes without `state`, so all rounds of `log` are from earlier terms.
            let digests =
                log.rounds.list_from(RoundId(0)).flat_map(|round| &round.content.requests);
            self.rounds.record_logged_requests(digests.copied().collect());
        }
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
    use std::sync::Arc;

    use vfq_replica::testing::{build_genesis, derive_key};

    use super::*;
    use crate::archive::blocks::BlockStore;
    use crate::state_machine::StateMachine;
    use crate::storage::memory_disk::MemoryDisk;
    use crate::storage::raft_log::{LogId, RaftEntry};

    /// Returns the number of ticks before the next batch, and the number of writes in it.
    fn tick_until_batch(sequencer: &mut Sequencer) -> (u64, usize) {
        for tick_count in 0..=IDLE_SEAL_INTERVAL_TICKS {
            if let Some(batch) = sequencer.take_batch(1, 0) {
                return (tick_count, batch.writes.len());
            }
            sequencer.tick();
        }
        panic!("no batch within IDLE_SEAL_INTERVAL_TICKS");
    }

    #[test]
    fn seals_sooner_as_more_waits() {
        let mut sequencer = Sequencer::default();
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
        let genesis = build_genesis(0).sign(&derive_key("steward", 0));
        let blocks = Arc::new(BlockStore::new(Arc::new(MemoryDisk::default()).to_directory()));
        let mut machine = StateMachine::from_genesis(&genesis, blocks).unwrap();
        let mut sequencer = Sequencer::default();
        let batches = [1, 2].map(|index| {
            let (reply, outcome) = oneshot::channel();
            let encoded_write = vec![u8::MAX; FULL_BATCH_SIZE_BYTES].into();
            sequencer.add_write(AuthenticatedWrite { encoded_write, reply });
            let data = sequencer.take_batch(index, 0).unwrap().encode().into();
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
        let mut sequencer = Sequencer::default();
        let mut count_accepted_roots = |client| {
            let is_accepted = |&byte: &u8| {
                sequencer.add_nonce_root(PublicKey([client; 32]), Hash([byte; 32])).is_ok()
            };
            (0..=u8::MAX).filter(is_accepted).count()
        };
        let counts: Vec<_> = (0..100).map(&mut count_accepted_roots).collect();
        assert_eq!(counts[..2], [MAX_NONCE_ROOTS_PER_CLIENT; 2]);
        assert_eq!(sequencer.take_batch(1, 0).unwrap().nonce_roots.len(), MAX_NONCE_ROOTS);
    }
}
