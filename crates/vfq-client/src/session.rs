//! A member's connection to a network.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use vfq_core::assignment::Routes;
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::entry::{Action, Write};
use vfq_core::keys::SecretKey;
use vfq_files::{read_secret_key, read_toml};
use vfq_net::{Link, LinkError, LinkOptions};
use vfq_protocol::limits::EVIDENCE_BYTE_TIME;
use vfq_protocol::{Request, Response};
use vfq_replica::REQUEST_LIFETIME_MS;
use vfq_verify::row_proof::ProofVerifier;
use vfq_verify::{Trust, VerifiedReceipt, VerifiedState, verify_receipt};

use crate::certified::ContradictedOwners;
use crate::checks::UnreportedFraud;
use crate::clock::{Clock, DualClock};
use crate::coordinators::Coordinators;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::pair_keys::PairKeyCache;
use crate::query::{ConcurrencyLimit, PinnedStates, Subscriptions};
use crate::row_proofs::{ProofTimes, ProofWindow};
use crate::synchronizer::{SyncStats, Synchronizer, TimedState};
use crate::{Answer, ClientConfig, QueryError};

/// An operation that finds the state older than this syncs before it starts.
const MAX_INITIAL_AGE: Duration = Duration::from_secs(5);
/// The time without a receipt after which a write is also sent to another coordinator.
const SUBMIT_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The factor by which an upload, which shares its link with hedged copies, may exceed its estimate.
const MAX_UPLOAD_SLOWDOWN: u32 = 16;

/// The settings of a [`Session`].
#[derive(Clone)]
pub struct SessionOptions {
    /// The delay between background syncs. With `None`, a query syncs when it has to.
    pub sync_interval: Option<Duration>,
    /// The timeout of a sync and of a write.
    pub request_timeout: Duration,
    /// The clock on which freshness is checked.
    pub clock: Arc<dyn Clock>,
    /// A simulated delay and rate limit for all of the session's connections.
    #[cfg(feature = "simulation")]
    pub link_shape: Option<vfq_net::LinkShape>,
    /// Where the keys shared with the owners are stored, instead of beside the session file.
    pub pair_key_file: Option<PathBuf>,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            sync_interval: Some(Duration::from_secs(2)),
            request_timeout: Duration::from_secs(10),
            clock: Arc::new(DualClock::default()),
            #[cfg(feature = "simulation")]
            link_shape: None,
            pair_key_file: None,
        }
    }
}

/// A verified copy of the registry state, and links to the coordinators. Clones share both.
///
/// The session's checkpoints are consistent and never go backwards. Once it has seen a fork, every
/// operation fails with [`QueryError::Fork`].
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    key: SecretKey,
    synchronizer: Arc<Synchronizer>,
    /// The size of the latest checkpoint that acknowledged one of the session's writes.
    acknowledged_size: AtomicU64,
    routes: Mutex<Routes>,
    unreported_fraud: UnreportedFraud,
    contradicted_owners: ContradictedOwners,
    row_proof_times: ProofTimes,
    proof_window: ProofWindow,
    proof_verifier: Arc<ProofVerifier>,
    concurrency_limit: ConcurrencyLimit,
    subscriptions: Mutex<Arc<Subscriptions>>,
    pair_keys: PairKeyCache,
    pinned_states: PinnedStates,
    _background_sync: Option<AbortOnDropHandle<()>>,
}

impl Session {
    /// [`Self::connect_with`] with the default options.
    pub async fn connect(config: &ClientConfig) -> Result<Self, QueryError> {
        Self::connect_with(config, SessionOptions::default()).await
    }

    /// Opens the session of `config` and syncs it.
    pub async fn connect_with(
        config: &ClientConfig,
        options: SessionOptions,
    ) -> Result<Self, QueryError> {
        let key = read_secret_key(&config.key_file).map_err(QueryError::Input)?;
        let trust = read_toml(&config.trust_file).map_err(QueryError::Input)?;
        let link_options = LinkOptions {
            #[cfg(feature = "simulation")]
            shape: options.link_shape,
            service: None,
        };
        let synchronizer = Arc::new(Synchronizer::new(
            trust,
            Coordinators::new(key.clone(), link_options, config.coordinators.clone()),
            options.clock,
            config.session_file.clone(),
            options.request_timeout,
        ));
        synchronizer.sync().await?;
        let background_sync = options.sync_interval.map(|interval| {
            AbortOnDropHandle::new(tokio::spawn(sync_periodically(synchronizer.clone(), interval)))
        });
        let pair_key_file = (options.pair_key_file)
            .or_else(|| Some(config.session_file.as_ref()?.with_added_extension("keys")));
        Ok(Self(Arc::new(Shared {
            pair_keys: PairKeyCache::new(key.clone(), pair_key_file),
            key,
            synchronizer,
            acknowledged_size: AtomicU64::new(0),
            routes: Mutex::default(),
            unreported_fraud: UnreportedFraud::load(config.session_file.as_deref()),
            contradicted_owners: ContradictedOwners::load(config.session_file.as_deref()),
            row_proof_times: ProofTimes::default(),
            proof_window: ProofWindow::default(),
            proof_verifier: Arc::default(),
            concurrency_limit: ConcurrencyLimit::default(),
            subscriptions: Mutex::default(),
            pinned_states: PinnedStates::default(),
            _background_sync: background_sync,
        })))
    }

    /// Returns the trust file's content.
    pub fn trust(&self) -> &Trust {
        &self.synchronizer().trust
    }

    /// Returns the latest verified state, whatever its age.
    pub fn state(&self) -> VerifiedState {
        self.synchronizer().get_latest().expect("connect_with has synced").state
    }

    /// Fails if the session has the steward's key, to which coordinators give no proofs.
    pub fn require_analyst(&self) -> Result<(), QueryError> {
        if self.0.key.public_key() == *self.state().catalog().steward_key() {
            return Err(QueryError::Denied(
                "the steward's key cannot read proofs; use an analyst's configuration".into(),
            ));
        }
        Ok(())
    }

    /// Subscribes at the coordinators and derives the keys shared with the owners, which the first
    /// query would otherwise wait for.
    pub async fn prepare_queries(&self) {
        self.subscriptions().follow_table(&self.synchronizer().coordinators);
        self.0.pair_keys.get_keys(&self.state()).await;
    }

    /// Returns the cost of all syncs so far.
    pub fn sync_stats(&self) -> SyncStats {
        self.synchronizer().get_stats()
    }

    /// Returns the latest state. Syncs first if that is old or lacks one of the session's writes.
    pub async fn get_recent_state(&self) -> Result<VerifiedState, QueryError> {
        Ok(self.get_recent_timed_state().await?.state)
    }

    /// Returns a state that includes every write that was acknowledged to anyone before this call.
    pub async fn sync(&self) -> Result<VerifiedState, QueryError> {
        let state = self.synchronizer().sync().await?.state;
        self.synchronizer().verify_noted_checkpoints().await?;
        Ok(state)
    }

    /// Returns once a disaster recovery would keep the checkpoints of `answer`, which a sync
    /// guarantees and a round does not. It must precede [`Answer::save`], unless
    /// [`Self::certify_answer`] has returned the answer.
    pub async fn replicate_checkpoints(&self, answer: &Answer) -> Result<(), QueryError> {
        if answer.is_saved() {
            return Ok(());
        }
        self.synchronizer().sync_after(answer.accepted_at).await
    }

    /// Submits `write` until a checkpoint includes it. The session's later queries see it.
    ///
    /// After [`QueryError::Unavailable`], the write may still take effect.
    pub async fn submit(&self, write: Write) -> Result<VerifiedReceipt, QueryError> {
        let receipt = submit_write(self.synchronizer(), &write).await?;
        let state = self.state();
        self.synchronizer().verify_consistency([state.checkpoint(), receipt.checkpoint()]).await?;
        if receipt.checkpoint().size() > state.tree_size() {
            self.synchronizer()
                .note_checkpoint(receipt.checkpoint(), Some(state.checkpoint()))
                .await?;
        }
        self.0.acknowledged_size.fetch_max(receipt.checkpoint().size(), Ordering::SeqCst);
        Ok(receipt)
    }

    /// Signs `action` with the session's key and submits it.
    pub async fn submit_action(&self, action: Action) -> Result<VerifiedReceipt, QueryError> {
        let state = self.get_recent_timed_state().await?.state;
        self.submit(Write::sign_request(action, state.catalog(), &self.0.key)).await
    }

    pub(crate) fn key(&self) -> &SecretKey {
        &self.0.key
    }

    pub(crate) fn routes(&self) -> &Mutex<Routes> {
        &self.0.routes
    }

    pub(crate) fn concurrency_limit(&self) -> &ConcurrencyLimit {
        &self.0.concurrency_limit
    }

    pub(crate) fn subscriptions(&self) -> Arc<Subscriptions> {
        self.0.subscriptions.lock().clone()
    }

    /// If `congested` are the standing subscriptions, leaves their connections to the queries that
    /// use them, and opens new ones for everything else.
    pub(crate) fn replace_connections(&self, congested: &Subscriptions) {
        let (mut standing, coordinators) =
            (self.0.subscriptions.lock(), &self.synchronizer().coordinators);
        if std::ptr::eq(&**standing, congested) {
            coordinators.reopen_links();
            *standing = standing.create_successor(false);
            standing.follow_table(coordinators);
        }
    }

    pub(crate) fn pair_keys(&self) -> &PairKeyCache {
        &self.0.pair_keys
    }

    pub(crate) fn pinned_states(&self) -> &PinnedStates {
        &self.0.pinned_states
    }

    pub(crate) fn row_proof_times(&self) -> &ProofTimes {
        &self.0.row_proof_times
    }

    pub(crate) fn proof_verifier(&self) -> &Arc<ProofVerifier> {
        &self.0.proof_verifier
    }

    pub(crate) fn proof_window(&self) -> &ProofWindow {
        &self.0.proof_window
    }

    pub(crate) fn unreported_fraud(&self) -> &UnreportedFraud {
        &self.0.unreported_fraud
    }

    pub(crate) fn contradicted_owners(&self) -> &ContradictedOwners {
        &self.0.contradicted_owners
    }

    pub(crate) fn synchronizer(&self) -> &Synchronizer {
        &self.0.synchronizer
    }

    /// Returns the latest state. Syncs first if that is old or lacks one of the session's writes.
    pub(crate) async fn get_recent_timed_state(&self) -> Result<TimedState, QueryError> {
        let synchronizer = self.synchronizer();
        synchronizer.check_history()?;
        let recent = synchronizer.get_latest().filter(|latest| {
            synchronizer.get_age(latest) <= MAX_INITIAL_AGE
                && latest.state.tree_size() >= self.0.acknowledged_size.load(Ordering::SeqCst)
        });
        match recent {
            Some(timed_state) => Ok(timed_state),
            None => synchronizer.sync().await,
        }
    }
}

/// Returns the time for two attempts at an upload that is estimated to take `upload_time`.
fn compute_upload_timeout(upload_time: Duration) -> Duration {
    // Only a fraud proof is large, and the registry rejects a write after its lifetime.
    let max_time = Duration::from_millis(REQUEST_LIFETIME_MS) + 2 * upload_time;
    2 * max_time.min(MAX_UPLOAD_SLOWDOWN * upload_time)
}

/// Sends `request`, which can be large, to coordinators until `verify` accepts a response.
pub(crate) async fn upload_request<T>(
    synchronizer: &Synchronizer,
    operation: &str,
    request: &Request,
    verify: impl Fn(Response) -> Result<T, QueryError>,
) -> Result<T, QueryError> {
    synchronizer.check_history()?;
    let table = synchronizer.coordinators.get_table();
    let upload_time = EVIDENCE_BYTE_TIME * count_encoded_bytes(request) as u32;
    let timeouts = Timeouts {
        hedge_delay: SUBMIT_HEDGE_DELAY + upload_time,
        total: synchronizer.timeout + compute_upload_timeout(upload_time),
        is_exhaustive: false,
    };
    let verify = &verify;
    let attempt = |link: Link| async move { verify(link.call_paced(request).await?) };
    ask_any_coordinator(&table, operation, timeouts, attempt).await
}

async fn submit_write(
    synchronizer: &Synchronizer,
    write: &Write,
) -> Result<VerifiedReceipt, QueryError> {
    let verify = |response| match response {
        Response::Receipt(receipt) => verify_receipt(&synchronizer.trust, write, &receipt)
            .map_err(|error| QueryError::Unavailable(format!("invalid receipt: {error}"))),
        _ => Err(LinkError::UnexpectedResponse.into()),
    };
    upload_request(synchronizer, "no receipt", &Request::Submit(write.clone().into()), verify).await
}

async fn sync_periodically(synchronizer: Arc<Synchronizer>, interval: Duration) {
    while synchronizer.check_history().is_ok() {
        // The jitter keeps sessions that started together from syncing together.
        tokio::time::sleep(interval.mul_f64(rand::random_range(0.75..1.25))).await;
        if let Err(error) = synchronizer.sync().await {
            tracing::debug!("background sync failed: {error}");
        } else if let Err(error) = synchronizer.verify_noted_checkpoints().await {
            tracing::debug!("cannot check the checkpoints of results: {error}");
        }
    }
}
