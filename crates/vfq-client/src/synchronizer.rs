//! Keeps a session's verified state consistent, fresh and moving forward only.
//!
//! Every state is verified against the latest one before it is adopted. The age of a
//! checkpoint is bounded by the age of a nonce that it seals, so no wall clock is involved.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::sync::{Nonce, PrefixProof, StateUpdate, SyncScope};
use vfq_net::{Link, LinkError};
use vfq_protocol::{Request, Response, SyncRequest};
use vfq_verify::{
    CheckpointError, ForkEvidence, SyncError, Trust, VerifiedCheckpoint, VerifiedState,
};

use crate::QueryError;
use crate::blocking::run_blocking;
use crate::clock::{Clock, measure_cpu_time};
use crate::coordinators::{Coordinators, RoutingTable};
use crate::failover::{Timeouts, ask_responsive_coordinator, run_attempts};
use crate::log_window::{LogWindow, Operation};
use crate::session_file::{FORK_EVIDENCE_FORMAT, SessionFile};

/// The time without an update after which a second coordinator is asked.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// [`HEDGE_DELAY`] for the first sync, which transfers the whole state.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// The number of noted checkpoints that forces a sync.
const MAX_NOTED_CHECKPOINTS: usize = 256;

/// The cumulative cost of a session's state sync.
#[derive(Debug, Clone, Copy, Default)]
pub struct SyncStats {
    /// The size of the updates received.
    pub bytes: u64,
    /// The CPU time spent verifying them.
    pub cpu_time: Duration,
}

/// A verified state with a bound on its age.
#[derive(Clone)]
pub(crate) struct TimedState {
    pub state: VerifiedState,
    /// A time on the session's clock that precedes the sealing of `state`.
    pub sealed_after: Duration,
}

pub(crate) struct Synchronizer {
    pub trust: Trust,
    pub coordinators: Coordinators,
    pub timeout: Duration,
    clock: Arc<dyn Clock>,
    file: Option<SessionFile>,
    sync_lock: tokio::sync::Mutex<()>,
    latest: watch::Sender<Option<TimedState>>,
    noted_checkpoints: Mutex<Vec<VerifiedCheckpoint>>,
    log_window: LogWindow,
    stats: Arc<Mutex<SyncStats>>,
    /// When the latest successful sync sent its nonce. Rounds do not count.
    last_sync_time: Mutex<Option<std::time::Instant>>,
    /// The evidence that stopped the session, and the file that holds it.
    fork: OnceLock<(Box<ForkEvidence>, Option<PathBuf>)>,
    /// The epoch that stopped the session, because its history lacks the session's checkpoint.
    new_epoch: OnceLock<u32>,
}

impl Synchronizer {
    pub fn new(
        trust: Trust,
        coordinators: Coordinators,
        clock: Arc<dyn Clock>,
        session_path: Option<PathBuf>,
        timeout: Duration,
    ) -> Self {
        Self {
            trust,
            coordinators,
            timeout,
            clock,
            file: session_path.map(SessionFile::new),
            sync_lock: tokio::sync::Mutex::default(),
            latest: watch::Sender::default(),
            noted_checkpoints: Mutex::default(),
            log_window: LogWindow::default(),
            stats: Arc::default(),
            last_sync_time: Mutex::default(),
            fork: OnceLock::new(),
            new_epoch: OnceLock::new(),
        }
    }

    pub fn get_latest(&self) -> Option<TimedState> {
        self.latest.borrow().clone()
    }

    pub fn get_stats(&self) -> SyncStats {
        *self.stats.lock()
    }

    /// Registers a query or a sync, whose checkpoints must be linked with those of concurrent ones.
    pub fn start_operation(&self) -> Operation<'_> {
        self.log_window.start_operation(&self.coordinators.get_table(), &self.stats)
    }

    /// Returns an upper bound on the time since the state of `timed_state` was sealed.
    pub fn get_age(&self, timed_state: &TimedState) -> Duration {
        self.clock.now().checked_sub(timed_state.sealed_after).unwrap_or(Duration::MAX)
    }

    /// Fails if the session has seen a fork, or an epoch that lacks its checkpoint.
    pub fn check_history(&self) -> Result<(), QueryError> {
        if let Some(&number) = self.new_epoch.get() {
            return Err(QueryError::NewEpoch(number));
        }
        let Some((evidence, path)) = self.fork.get().cloned() else { return Ok(()) };
        Err(QueryError::Fork { evidence, path })
    }

    /// Returns a state that was sealed after this call began. Concurrent calls share a sync.
    pub async fn sync(&self) -> Result<TimedState, QueryError> {
        let call_time = self.clock.now();
        let is_fresh = |latest: &TimedState| latest.sealed_after > call_time;
        let mut timed_states = self.latest.subscribe();
        let shared_sync = timed_states.wait_for(|latest| latest.as_ref().is_some_and(is_fresh));
        // The callers that a sync serves return together. Taking the lock in turn would cost each
        // of them one round of a busy runtime.
        let _guard = tokio::select! {
            biased;
            () = shared_sync.map(drop) => None,
            guard = self.sync_lock.lock() => Some(guard),
            () = tokio::time::sleep(self.timeout) => {
                let reason = format!("no fresh checkpoint within {} ms", self.timeout.as_millis());
                return Err(QueryError::Unavailable(reason));
            }
        };
        self.check_history()?;
        match self.get_latest() {
            Some(latest) if is_fresh(&latest) => Ok(latest),
            _ => self.run_sync().await,
        }
    }

    /// Returns once a sync that began after `time` has succeeded. [`Self::sync`] alone can return
    /// the state of a concurrent round instead.
    pub async fn sync_after(&self, time: std::time::Instant) -> Result<(), QueryError> {
        let _guard = self.sync_lock.lock().await;
        if *self.last_sync_time.lock() < Some(time) {
            self.check_history()?;
            self.run_sync().await?;
        }
        Ok(())
    }

    /// The caller must hold `sync_lock`.
    async fn run_sync(&self) -> Result<TimedState, QueryError> {
        let _operation = self.start_operation();
        let known = self.get_latest().map(|latest| latest.state);
        let is_first_sync = known.is_none();
        let known = self.read_session_file(known).await?;
        let start_time = std::time::Instant::now();
        let timed_state = self.fetch_timed_state(known.as_ref()).await?;
        self.adopt_timed_state(&timed_state, known.as_ref()).await?;
        *self.last_sync_time.lock() = Some(start_time);
        if is_first_sync {
            // Coordinators can prove a fork only against a checkpoint of their own history.
            self.migrate_result_checkpoint().await?;
        }
        Ok(self.get_latest().expect("a state has been adopted"))
    }

    /// Adds `timed_state`, which extends `known`, to the session's history. Rounds and syncs run
    /// concurrently, so it is first compared with each state that was adopted since `known`.
    pub async fn adopt_timed_state(
        &self,
        timed_state: &TimedState,
        known: Option<&VerifiedState>,
    ) -> Result<(), QueryError> {
        let (state, prefix) = (&timed_state.state, known.map(VerifiedState::checkpoint));
        self.store_checkpoint(state.checkpoint(), prefix, Some(state)).await?;
        let (size, mut linked_size) =
            (timed_state.state.tree_size(), known.map(|known| known.tree_size()));
        loop {
            let mut unlinked = None;
            self.latest.send_modify(|latest| match latest {
                // Every later state of the session extends one that extends `timed_state`.
                Some(latest) if linked_size >= Some(size) => {
                    latest.sealed_after = latest.sealed_after.max(timed_state.sealed_after);
                }
                Some(latest) if linked_size != Some(latest.state.tree_size()) => {
                    unlinked = Some(latest.state.checkpoint().clone());
                }
                _ => {
                    self.coordinators.prune_bootstrap_endpoints(&timed_state.state);
                    self.coordinators.update_table(&timed_state.state);
                    let earlier = latest.as_ref().map_or(Duration::ZERO, |old| old.sealed_after);
                    let sealed_after = earlier.max(timed_state.sealed_after);
                    *latest = Some(TimedState { state: timed_state.state.clone(), sealed_after });
                }
            });
            let Some(unlinked) = unlinked else { return Ok(()) };
            self.verify_consistency([timed_state.state.checkpoint(), &unlinked]).await?;
            linked_size = Some(unlinked.size());
        }
    }

    /// Adds the `checkpoint` of a result or a receipt, which extends `prefix`, to the session's
    /// history. Without a session file, it waits for [`Self::verify_noted_checkpoints`].
    pub async fn note_checkpoint(
        &self,
        checkpoint: &VerifiedCheckpoint,
        prefix: Option<&VerifiedCheckpoint>,
    ) -> Result<(), QueryError> {
        if self.file.is_some() {
            return self.store_checkpoint(checkpoint, prefix, None).await;
        }
        if self.noted_checkpoints.lock().len() >= MAX_NOTED_CHECKPOINTS {
            self.sync().await?;
            self.verify_noted_checkpoints().await?;
        }
        let mut noted = self.noted_checkpoints.lock();
        if noted.iter().all(|other| other.root() != checkpoint.root()) {
            noted.push(checkpoint.clone());
        }
        Ok(())
    }

    /// Returns the size of the latest checkpoint that any process has stored in the session file.
    pub async fn read_stored_size(&self) -> Result<u64, QueryError> {
        let Some(file) = &self.file else { return Ok(0) };
        let stored = file.read_checkpoint().await?;
        Ok(stored
            .filter(|stored| self.is_current_epoch(stored))
            .map_or(0, |stored| stored.body.size))
    }

    /// Verifies that the noted checkpoints are consistent with the latest one. Each extends its
    /// round's checkpoint, but could still begin a fork.
    pub async fn verify_noted_checkpoints(&self) -> Result<(), QueryError> {
        let Some(TimedState { state, .. }) = self.get_latest() else { return Ok(()) };
        let mut noted = self.noted_checkpoints.lock().clone();
        noted.retain(|checkpoint| checkpoint.size() <= state.tree_size());
        let checks = noted.iter().map(|other| self.verify_consistency([other, state.checkpoint()]));
        try_join_all(checks).await?;
        self.noted_checkpoints.lock().retain(|checkpoint| !noted.contains(checkpoint));
        Ok(())
    }

    pub fn read_clock(&self) -> Duration {
        self.clock.now()
    }

    /// Verifies that the shorter of two checkpoints is a prefix of the other.
    pub async fn verify_consistency(
        &self,
        mut checkpoints: [&VerifiedCheckpoint; 2],
    ) -> Result<(), QueryError> {
        checkpoints.sort_by_key(|checkpoint| checkpoint.size());
        let [shorter, longer] = checkpoints;
        if shorter.body() == longer.body() {
            return Ok(());
        }
        let epochs = checkpoints.map(|checkpoint| checkpoint.signed().epoch_number());
        let new_epoch = Some(epochs[0].max(epochs[1]))
            .filter(|&number| epochs[0] != epochs[1] && number > self.trust.epoch);
        if let Some(number) = new_epoch.filter(|_| epochs[0] > epochs[1]) {
            return Err(self.stop_at_epoch(number));
        }
        let report_conflict = |evidence| match new_epoch {
            Some(number) => self.stop_at_epoch(number),
            None => self.stop_session(Box::new(evidence)),
        };
        // Two roots for one size need no proof.
        let identity = PrefixProof { size: longer.size(), root: longer.root(), proof: Vec::new() };
        if let Ok(Some(evidence)) = ForkEvidence::detect(shorter, longer, &identity) {
            return Err(report_conflict(evidence));
        }
        let attempt = |link: Link| async move {
            let request =
                Request::ProveConsistency { old_size: shorter.size(), new_size: longer.size() };
            let Response::Consistency(proof) = link.call(request).await? else {
                return Err(LinkError::UnexpectedResponse.into());
            };
            match ForkEvidence::detect(shorter, longer, &proof) {
                Ok(None) => Ok(()),
                Ok(Some(evidence)) => Err(report_conflict(evidence)),
                Err(error) => Err(QueryError::Unavailable(error.to_string())),
            }
        };
        let timeouts =
            Timeouts { hedge_delay: HEDGE_DELAY, total: self.timeout, is_exhaustive: false };
        let request_proof = |table: Arc<RoutingTable>| async move {
            ask_responsive_coordinator(&table, "no consistency proof", timeouts, attempt).await
        };
        let is_proved_locally = async {
            let proof = self.log_window.prove_consistency(shorter.size(), longer.size()).await;
            matches!(ForkEvidence::detect(shorter, longer, &proof), Ok(None))
        };
        tokio::select! {
            biased;
            true = is_proved_locally => Ok(()),
            result = self.coordinators.run_on_current_links(request_proof) => result,
        }
    }

    /// The analyst has accepted that the checkpoints of earlier epochs may be lost.
    fn is_current_epoch(&self, checkpoint: &SignedCheckpoint) -> bool {
        checkpoint.epoch_number() >= self.trust.epoch
    }

    /// Moves the checkpoint of a results file into the checkpoint file.
    async fn migrate_result_checkpoint(&self) -> Result<(), QueryError> {
        let Some(file) = &self.file else { return Ok(()) };
        if let Some(stored) = file.read_result_checkpoint()?
            && self.is_current_epoch(&stored)
        {
            self.store_checkpoint(&file.verify_checkpoint(&self.trust, &stored)?, None, None)
                .await?;
        }
        Ok(file.remove_result_checkpoint()?)
    }

    /// Returns `known`, or else the stored state. Fails if any process has stored fork evidence.
    async fn read_session_file(
        &self,
        mut known: Option<VerifiedState>,
    ) -> Result<Option<VerifiedState>, QueryError> {
        let Some(file) = &self.file else { return Ok(known) };
        if let Some(evidence) = file.read_evidence()?
            && self.is_current_epoch(&evidence.shorter)
            && self.is_current_epoch(&evidence.longer)
        {
            self.fork.get_or_init(|| (Box::new(evidence), Some(file.get_evidence_path())));
            self.check_history()?;
        }
        if known.is_none()
            && let Some(stored) = file.read_state().await?
            && self.is_current_epoch(&stored.checkpoint.signed)
        {
            known = VerifiedState::restore(&self.trust, &stored)
                .inspect(|state| self.coordinators.update_table(state))
                .inspect(|state| file.record_restored_state(state))
                .inspect_err(|error| tracing::warn!("downloading the state again: {error}"))
                .ok();
        }
        Ok(known)
    }

    /// Compares `checkpoint` with each stored checkpoint other than its `prefix`, and stores it
    /// with its `state` unless a later one is stored.
    async fn store_checkpoint(
        &self,
        checkpoint: &VerifiedCheckpoint,
        prefix: Option<&VerifiedCheckpoint>,
        state: Option<&VerifiedState>,
    ) -> Result<(), QueryError> {
        let Some(file) = &self.file else { return Ok(()) };
        let mut expected = prefix.map(|prefix| prefix.body().clone());
        while let Some(stored) = file.replace_checkpoint(expected, checkpoint, state).await? {
            if self.is_current_epoch(&stored) {
                let other = file.verify_checkpoint(&self.trust, &stored)?;
                self.verify_consistency([checkpoint, &other]).await?;
                if other.size() >= checkpoint.size() {
                    break;
                }
            }
            expected = Some(stored.body);
        }
        Ok(())
    }

    async fn fetch_timed_state(
        &self,
        known: Option<&VerifiedState>,
    ) -> Result<TimedState, QueryError> {
        let hedge_delay = if known.is_some() { HEDGE_DELAY } else { FIRST_HEDGE_DELAY };
        // Before the first sync, the table may list any number of revoked coordinators.
        let is_exhaustive = self.get_latest().is_none();
        let timeouts = Timeouts { hedge_delay, total: self.timeout, is_exhaustive };
        // A hedged update is verified only if the one before it is invalid.
        let verification_lock = tokio::sync::Mutex::new(());
        let attempt = |link| self.request_update(link, known, &verification_lock);
        // On a busy machine, more updates would only slow the verification of the first.
        let has_reply = |link: &Link| link.is_receiving() || verification_lock.try_lock().is_err();
        let request_state = |table: Arc<RoutingTable>| async move {
            run_attempts(&table, "no fresh checkpoint", timeouts, has_reply, |_| (), attempt).await
        };
        self.coordinators.run_on_current_links(request_state).await
    }

    async fn request_update(
        &self,
        link: Link,
        known: Option<&VerifiedState>,
        verification_lock: &tokio::sync::Mutex<()>,
    ) -> Result<TimedState, QueryError> {
        let sealed_after = self.clock.now();
        let nonce = Nonce(rand::random());
        let known_size = known.map_or(0, |known| known.checkpoint().size());
        let request = SyncRequest { scope: SyncScope::Summary, known_size, nonce: Some(nonce) };
        let (update, size_bytes) = link.sync(request).await?;

        let _guard = verification_lock.lock().await;
        let state = self.verify_update(known, update, size_bytes, Some(nonce)).await?;
        Ok(TimedState { state, sealed_after })
    }

    /// Verifies that `update`, which took `size_bytes`, continues `known` and seals any `nonce`.
    pub async fn verify_update(
        &self,
        known: Option<&VerifiedState>,
        update: StateUpdate,
        size_bytes: usize,
        nonce: Option<Nonce>,
    ) -> Result<VerifiedState, QueryError> {
        // An update takes milliseconds, for which the proofs of running queries must not wait.
        let (trust, previous) = (self.trust.clone(), known.cloned());
        let (verified, cpu_time) = run_blocking(move || {
            let mut cpu_time = Duration::ZERO;
            let verified = measure_cpu_time(&mut cpu_time, move || {
                let state = VerifiedState::advance(&trust, previous.as_ref(), &update)?;
                let check_nonce = |nonce| state.verify_nonce(&nonce, update.nonce_proof.as_ref());
                nonce.map_or(Ok(()), check_nonce).map(|()| state)
            });
            (verified, cpu_time)
        })
        .await;
        let mut stats = self.stats.lock();
        stats.bytes += size_bytes as u64;
        stats.cpu_time += cpu_time;
        match verified {
            Ok(state) if self.is_current_epoch(state.checkpoint().signed()) => Ok(state),
            Ok(_) => Err(QueryError::Unavailable(format!(
                "the checkpoint precedes epoch {}",
                self.trust.epoch
            ))),
            Err(SyncError::NewEpoch(number)) => Err(self.stop_at_epoch(number)),
            Err(SyncError::Fork(evidence)) => Err(self.stop_session(evidence)),
            Err(SyncError::Checkpoint(
                error @ (CheckpointError::WrongOrigin { .. } | CheckpointError::InvalidSignature),
            )) if known.is_none() => Err(QueryError::UntrustedNetwork(error.to_string())),
            // Only the coordinator is at fault for certain, so another one is asked.
            Err(error) => Err(QueryError::Unavailable(format!("invalid update: {error}"))),
        }
    }

    /// Ends a session that has seen a checkpoint which the epoch with `number` has lost.
    fn stop_at_epoch(&self, number: u32) -> QueryError {
        QueryError::NewEpoch(*self.new_epoch.get_or_init(|| number))
    }

    pub fn stop_session(&self, evidence: Box<ForkEvidence>) -> QueryError {
        let store_evidence = || {
            let path = self.file.as_ref().map(SessionFile::get_evidence_path).filter(|path| {
                let written = FORK_EVIDENCE_FORMAT.write(path, &evidence);
                written
                    .inspect_err(|error| tracing::error!("cannot store evidence: {error}"))
                    .is_ok()
            });
            (evidence, path)
        };
        let (evidence, path) = self.fork.get_or_init(store_evidence).clone();
        QueryError::Fork { evidence, path }
    }
}
