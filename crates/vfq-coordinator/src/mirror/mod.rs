//! The coordinator's copy of the registry: the latest sealed state and the recent part of the log.

mod copier;
mod earlier_states;
mod follower;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::{Notify, SetOnce, broadcast, mpsc, watch};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::checkpoint::{Checkpoint, RegistryKeySet};
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::merkle::{Frontier, LogHasher, MerkleWindow, compute_root};
use vfq_core::sync::PrefixProof;
use vfq_replica::{Replica, SealedReplica};
use vfq_verify::{Trust, VerifiedCheckpoint};

use crate::lanes::RoundEntry;
use crate::limits::{FOLLOW_TIMEOUT, LOG_WINDOW_LEAVES, MIN_OUTAGE_TIME, REDIAL_TIME};

pub use copier::Copier;
pub use earlier_states::EarlierStates;
pub use follower::{follow_key_set, follow_registry};

/// The number of checkpoints by which a subscriber may fall behind without missing one.
const SUBSCRIPTION_CAPACITY: usize = 16;

/// The number of checkpoints by which the [`Copier`] may fall behind without a new snapshot.
const LOG_UPDATE_CAPACITY: usize = 256;

/// Holds only verified checkpoints, and never moves to an earlier one.
pub struct Mirror {
    latest: watch::Sender<Option<Arc<SealedReplica>>>,
    checkpoints: broadcast::Sender<Arc<SealedReplica>>,
    first_update_time: OnceLock<Instant>,
    feed_times: Mutex<FeedTimes>,
    /// The mirror has every write that was confirmed before this time.
    current_at: watch::Sender<Option<Instant>>,
    log: RwLock<MerkleWindow<LogHasher>>,
    lag_reports: Notify,
    /// The key set of a new epoch that has abandoned the mirror's history.
    pub next_epoch_key_set: SetOnce<RegistryKeySet>,
    round_events: mpsc::UnboundedSender<RoundEvents>,
    /// The end of the copy on disk at the start. The first checkpoint of its epoch must extend it.
    copied_checkpoint: OnceLock<Option<VerifiedCheckpoint>>,
    log_updates: broadcast::Sender<LogUpdate>,
    pub earlier_states: Mutex<EarlierStates>,
}

/// A new checkpoint, with the last leaves before it. There are none after a snapshot.
#[derive(Clone)]
struct LogUpdate {
    leaves: Arc<[Vec<u8>]>,
    sealed: Arc<SealedReplica>,
}

struct FeedTimes {
    updated_at: Instant,
    last_outage: Option<Range<Instant>>,
}

impl FeedTimes {
    /// Includes an outage that is still open at `now`, and merges those within [`REDIAL_TIME`].
    fn get_last_outage(&self, now: Instant) -> Option<Range<Instant>> {
        let last_outage = self.last_outage.clone();
        if now < self.updated_at + MIN_OUTAGE_TIME {
            return last_outage;
        }
        let adjacent = last_outage.filter(|outage| self.updated_at < outage.end + REDIAL_TIME);
        Some(adjacent.map_or(self.updated_at, |outage| outage.start)..now)
    }

    /// Returns the outage that a new epoch at `now` stands for, since every owner restarts. Owners
    /// may have learned of it from their other coordinator.
    fn get_epoch_outage(&self, now: Instant) -> Range<Instant> {
        let start = now.checked_sub(MIN_OUTAGE_TIME).unwrap_or(now);
        let adjacent = self.get_last_outage(now).filter(|outage| now < outage.end + REDIAL_TIME);
        adjacent.map_or(start, |outage| outage.start.min(start))..now
    }
}

/// A new checkpoint, with the entries about rounds since the previous one.
pub struct RoundEvents {
    pub sealed: Arc<SealedReplica>,
    pub entries: Vec<RoundEntry>,
}

impl Mirror {
    /// Also returns the receiver of every checkpoint's entries about rounds.
    pub fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<RoundEvents>) {
        let (round_events, receiver) = mpsc::unbounded_channel();
        let mirror = Self {
            latest: watch::Sender::new(None),
            checkpoints: broadcast::Sender::new(SUBSCRIPTION_CAPACITY),
            first_update_time: OnceLock::new(),
            feed_times: Mutex::new(FeedTimes { updated_at: Instant::now(), last_outage: None }),
            current_at: watch::Sender::new(None),
            log: RwLock::default(),
            lag_reports: Notify::new(),
            next_epoch_key_set: SetOnce::new(),
            round_events,
            copied_checkpoint: OnceLock::new(),
            log_updates: broadcast::Sender::new(LOG_UPDATE_CAPACITY),
            earlier_states: Mutex::default(),
        };
        (Arc::new(mirror), receiver)
    }

    pub fn get_latest(&self) -> Option<Arc<SealedReplica>> {
        self.latest.borrow().clone()
    }

    /// Returns the latest checkpoint, or else the end of the copy on disk.
    fn get_known_checkpoint(&self) -> Option<SignedCheckpoint> {
        let latest = self.get_latest().map(|sealed| sealed.checkpoint.signed.clone());
        latest.or_else(|| Some(self.copied_checkpoint.get()?.as_ref()?.signed().clone()))
    }

    /// Returns the steward's latest key, also before the first checkpoint.
    pub fn get_steward_key(&self, trust: &Trust) -> PublicKey {
        trust.get_current_key(self.get_known_checkpoint().as_ref().map(|known| &known.key_set.body))
    }

    /// Returns the time since the latest checkpoint arrived.
    pub fn get_age(&self) -> Duration {
        self.feed_times.lock().updated_at.elapsed()
    }

    /// Returns the latest period of at least [`MIN_OUTAGE_TIME`] between two checkpoints, or since
    /// the last one. The coordinator may have been unreachable during it. A new epoch counts too.
    pub fn get_last_outage(&self) -> Option<Range<Instant>> {
        self.feed_times.lock().get_last_outage(Instant::now())
    }

    /// Returns for how long the mirror may have missed writes. A delayed feed keeps
    /// [`Self::get_age`] low, so only a sealed nonce shows that the mirror is current.
    pub fn get_max_lag(&self) -> Duration {
        self.current_at.borrow().map_or(Duration::MAX, |time| time.elapsed())
    }

    /// Waits until [`Self::get_max_lag`] is finite. The first checkpoint can be of any age.
    pub async fn wait_for_first_nonce(&self) {
        self.current_at.subscribe().wait_for(Option::is_some).await.expect("self holds the sender");
    }

    /// Records that the mirror has the seal of a nonce that was generated at `nonce_time`.
    pub fn record_sealed_nonce(&self, nonce_time: Instant) {
        self.current_at.send_modify(|time| *time = (*time).max(Some(nonce_time)));
    }

    /// Returns the time since the first checkpoint arrived, or zero.
    pub fn get_uptime(&self) -> Duration {
        self.first_update_time.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Returns the latest checkpoint once it has at least `size` leaves. Cancel safe.
    pub async fn wait_for_size(&self, size: u64) -> Arc<SealedReplica> {
        let mut latest = self.latest.subscribe();
        loop {
            if let Some(sealed) = &*latest.borrow_and_update()
                && sealed.checkpoint.size() >= size
            {
                return sealed.clone();
            }
            latest.changed().await.expect("self holds the sender");
        }
    }

    /// [`Self::wait_for_size`] for a size that a client has seen. After the first epoch that size may
    /// belong to an abandoned history, so the result can be smaller.
    pub async fn wait_for_client_size(&self, size: u64) -> Arc<SealedReplica> {
        if self.wait_for_size(0).await.checkpoint.signed.epoch_number() == 0 {
            return self.wait_for_size(size).await;
        }
        let _ = tokio::time::timeout(FOLLOW_TIMEOUT, self.wait_for_size(size)).await;
        self.wait_for_size(0).await
    }

    /// Returns a receiver of every later checkpoint.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<SealedReplica>> {
        self.checkpoints.subscribe()
    }

    /// Returns `None` if `known_size` is before the part of the log that the mirror holds.
    pub fn prove_prefix(&self, known_size: u64, size: u64) -> Option<PrefixProof> {
        PrefixProof::build(&*self.log.read(), known_size, size).ok()
    }

    /// Returns whether the part of the log that the mirror holds includes `checkpoint`.
    pub fn has_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let log = self.log.read();
        checkpoint.size <= log.size() && compute_root(&*log, checkpoint.size) == Ok(checkpoint.root)
    }

    /// Returns the inclusion proof of the leaf at `index`, if the mirror holds it.
    pub fn prove_leaf(&self, index: u64, size: u64) -> Option<Vec<Hash>> {
        self.log.read().prove_inclusion(index, size).ok()
    }

    /// Returns the part of the log that the mirror holds. No checkpoint is adopted meanwhile.
    pub fn lock_log(&self) -> RwLockReadGuard<'_, MerkleWindow<LogHasher>> {
        self.log.read()
    }

    /// Reports that the leader seems to be ahead of the followed node, so that another is tried.
    pub fn report_lag(&self) {
        self.lag_reports.notify_waiters();
    }

    /// Returns the latest state and its log's frontier. Only the publishing task may call this.
    fn get_position(&self) -> Option<(Replica, Frontier<LogHasher>)> {
        Some((self.get_latest()?.state.clone(), self.log.read().frontier()))
    }

    /// Adopts `sealed`, whose log is `frontier` followed by `leaves`. Returns `false` if it is
    /// not later than the current checkpoint.
    fn publish_checkpoint(
        &self,
        sealed: SealedReplica,
        frontier: &Frontier<LogHasher>,
        (leaves, leaf_hashes): (Vec<Vec<u8>>, &[Hash]),
        mut entries: Vec<RoundEntry>,
    ) -> bool {
        let (mut log, size) = (self.log.write(), sealed.checkpoint.size());
        if size <= log.size() {
            return false;
        }
        entries.retain(|entry| match entry {
            RoundEntry::Round { id, .. } => id.0 >= log.size(),
            RoundEntry::Blocks(index, _) => *index >= log.size(),
        });
        if log.size() < frontier.size() {
            *log = MerkleWindow::new(frontier);
        }
        let known_count = (log.size() - frontier.size()) as usize;
        leaf_hashes[known_count..].iter().for_each(|&leaf_hash| log.push(leaf_hash));
        log.prune_before(size.saturating_sub(LOG_WINDOW_LEAVES));
        drop(log);

        let sealed = Arc::new(sealed);
        let epoch_number = sealed.checkpoint.signed.epoch_number();
        let is_new_epoch = (self.get_latest())
            .is_some_and(|latest| latest.checkpoint.signed.epoch_number() < epoch_number);
        let (mut feed_times, now) = (self.feed_times.lock(), Instant::now());
        let last_outage = if is_new_epoch {
            Some(feed_times.get_epoch_outage(now))
        } else {
            self.first_update_time.get().and(feed_times.get_last_outage(now))
        };
        *feed_times = FeedTimes { updated_at: now, last_outage };
        drop(feed_times);
        self.earlier_states.lock().record_state(now, &sealed.state, is_new_epoch);
        self.first_update_time.get_or_init(|| now);
        self.latest.send_replace(Some(sealed.clone()));
        // Sending fails if the coordinator keeps no copy.
        let _ = self.log_updates.send(LogUpdate { leaves: leaves.into(), sealed: sealed.clone() });
        // Sending fails only during shutdown.
        let _ = self.round_events.send(RoundEvents { sealed: sealed.clone(), entries });
        // Sending fails if no nonce batch is waiting.
        let _ = self.checkpoints.send(sealed);
        true
    }
}
