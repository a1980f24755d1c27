//! Keeps a session's verified state consistent, fresh and moving forward only.
//!
//! Syncs are serialized, and each one is verified against the state before it. The age of a
//! checkpoint is bounded by the age of a nonce that it seals, so no wall clock is involved.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use vfq_core::sync::{Nonce, SyncScope};
use vfq_net::Link;
use vfq_net::protocol::SyncRequest;
use vfq_verify::{ForkEvidence, SyncError, Trust, VerifiedState};

use crate::QueryError;
use crate::clock::{Clock, measure_cpu_time};
use crate::coordinators::Coordinators;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::session_file::{FORK_EVIDENCE_FORMAT, SessionFile, StoredSession};

/// The time without an update after which a second coordinator is asked.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// [`HEDGE_DELAY`] for the first sync, which transfers the whole state.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(1500);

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
pub(crate) struct Snapshot {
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
    latest: Mutex<Option<Snapshot>>,
    stats: Mutex<SyncStats>,
    /// The evidence that stopped the session, and the file that holds it.
    fork: OnceLock<(Box<ForkEvidence>, Option<PathBuf>)>,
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
            file: session_path.map(|path| SessionFile { path }),
            sync_lock: tokio::sync::Mutex::default(),
            latest: Mutex::default(),
            stats: Mutex::default(),
            fork: OnceLock::new(),
        }
    }

    pub fn get_latest(&self) -> Option<Snapshot> {
        self.latest.lock().clone()
    }

    pub fn get_stats(&self) -> SyncStats {
        *self.stats.lock()
    }

    /// Returns an upper bound on the time since the state of `snapshot` was sealed.
    pub fn get_age(&self, snapshot: &Snapshot) -> Duration {
        self.clock.now().checked_sub(snapshot.sealed_after).unwrap_or(Duration::MAX)
    }

    /// Fails if the session has seen a fork.
    pub fn check_history(&self) -> Result<(), QueryError> {
        let Some((evidence, path)) = self.fork.get().cloned() else { return Ok(()) };
        Err(QueryError::Fork { evidence, path })
    }

    /// Returns a state that was sealed after this call began. Concurrent calls share a sync.
    pub async fn sync(&self) -> Result<Snapshot, QueryError> {
        let call_time = self.clock.now();
        let _guard =
            tokio::time::timeout(self.timeout, self.sync_lock.lock()).await.map_err(|_| {
                let timeout_ms = self.timeout.as_millis();
                QueryError::Unavailable(format!("no fresh checkpoint within {timeout_ms} ms"))
            })?;
        self.check_history()?;
        let known = match self.get_latest() {
            Some(latest) if latest.sealed_after > call_time => return Ok(latest),
            latest => latest.map(|latest| latest.state),
        };
        let result = match &self.file {
            Some(file) => self.sync_through_file(file, known).await,
            None => self.fetch_snapshot(known.as_ref()).await,
        };
        match result {
            Ok(snapshot) => {
                self.coordinators.update_table(&snapshot.state);
                *self.latest.lock() = Some(snapshot.clone());
                Ok(snapshot)
            }
            Err(QueryError::Fork { evidence, path }) => {
                let path = path.or_else(|| self.store_evidence(&evidence));
                self.fork.get_or_init(|| (evidence.clone(), path.clone()));
                Err(QueryError::Fork { evidence, path })
            }
            Err(error) => Err(error),
        }
    }

    async fn sync_through_file(
        &self,
        file: &SessionFile,
        known: Option<VerifiedState>,
    ) -> Result<Snapshot, QueryError> {
        let call_time = self.clock.now();
        let (lock, stored_at_call) = match file.try_lock()? {
            Some(lock) => (lock, None),
            None => {
                let sync_count = file.read_session().await?.map_or(0, |stored| stored.sync_count);
                (file.wait_for_lock(self.timeout).await?, Some(sync_count))
            }
        };
        if let Some(evidence) = file.read_evidence()? {
            let path = Some(file.get_evidence_path());
            return Err(QueryError::Fork { evidence: Box::new(evidence), path });
        }
        let stored = file.read_session().await?;
        let sync_count = stored.as_ref().map_or(0, |stored| stored.sync_count);
        let restored = stored.and_then(|stored| self.restore_state(&stored, known.as_ref()));

        // The first sync that ended during the wait may have begun before this call, but the
        // second cannot have. So any number of concurrent processes need only two syncs.
        if let Some(state) = &restored
            && stored_at_call.is_some_and(|earlier| sync_count.saturating_sub(earlier) >= 2)
        {
            return Ok(Snapshot { state: state.clone(), sealed_after: call_time });
        }
        let snapshot = self.fetch_snapshot(restored.or(known).as_ref()).await?;
        let state = snapshot.state.to_update();
        let sync_count = sync_count.wrapping_add(1);
        file.write_session(StoredSession { sync_count, state }, lock).await?;
        Ok(snapshot)
    }

    /// Returns the stored state if it is later than `known` and valid under the trust file.
    fn restore_state(
        &self,
        stored: &StoredSession,
        known: Option<&VerifiedState>,
    ) -> Option<VerifiedState> {
        if known.is_some_and(|known| known.checkpoint().size() >= stored.state.checkpoint.size()) {
            return None;
        }
        VerifiedState::restore(&self.trust, &stored.state)
            .inspect(|state| self.coordinators.update_table(state))
            .inspect_err(|error| tracing::warn!("ignoring the session file: {error}"))
            .ok()
    }

    async fn fetch_snapshot(&self, known: Option<&VerifiedState>) -> Result<Snapshot, QueryError> {
        let hedge_delay = if known.is_some() { HEDGE_DELAY } else { FIRST_HEDGE_DELAY };
        let timeouts = Timeouts { hedge_delay, total: self.timeout };
        let table = self.coordinators.get_table();
        let attempt = |link| self.request_update(link, known);
        ask_any_coordinator(&table, "no fresh checkpoint", timeouts, attempt).await
    }

    async fn request_update(
        &self,
        link: Link,
        known: Option<&VerifiedState>,
    ) -> Result<Snapshot, QueryError> {
        let sealed_after = self.clock.now();
        let nonce = Nonce(rand::random());
        let known_size = known.map_or(0, |known| known.checkpoint().size());
        let request = SyncRequest { scope: SyncScope::Full, known_size, nonce: Some(nonce) };
        let (update, size_bytes) = link.sync(request).await?;

        let mut cpu_time = Duration::ZERO;
        let verified = measure_cpu_time(&mut cpu_time, || {
            let state = VerifiedState::advance(&self.trust, known, &update)?;
            state.verify_nonce(&nonce, update.nonce_proof.as_ref()).map(|()| state)
        });
        let mut stats = self.stats.lock();
        stats.bytes += size_bytes as u64;
        stats.cpu_time += cpu_time;
        match verified {
            Ok(state) => Ok(Snapshot { state, sealed_after }),
            Err(SyncError::Fork(evidence)) => Err(QueryError::Fork { evidence, path: None }),
            // Only the coordinator is at fault for certain, so another one is asked.
            Err(error) => Err(QueryError::Unavailable(format!("invalid update: {error}"))),
        }
    }

    fn store_evidence(&self, evidence: &ForkEvidence) -> Option<PathBuf> {
        let path = self.file.as_ref()?.get_evidence_path();
        let written = FORK_EVIDENCE_FORMAT.write(&path, evidence);
        written.inspect_err(|error| tracing::error!("cannot store fork evidence: {error}")).ok()?;
        Some(path)
    }
}
