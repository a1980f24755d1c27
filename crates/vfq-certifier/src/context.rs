//! What all tasks of a certifier share.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use vfq_core::attestation::PeriodNumber;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::owner_set::OwnerSet;
use vfq_core::state::Principal;
use vfq_files::{FileError, create_private_directory, read_secret_key, read_toml};
use vfq_net::RegistryClient;
use vfq_replica::{Replica, SealedReplica};
use vfq_verify::Trust;

use crate::attestation::LoggedScopes;
use crate::feed::FeedStore;
use crate::files::list_numbers;
use crate::period::ClosedPeriod;
use crate::workers::Workers;
use crate::{CertifierConfig, CertifierError};

const DEFAULT_MAX_DISK_MIB: u32 = 256 << 10;
/// With an older checkpoint, the certifier may have missed a revocation, and discloses nothing.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(10);

pub struct Context {
    pub key: SecretKey,
    pub trust: Trust,
    pub registry: RegistryClient,
    pub log_directory: PathBuf,
    pub periods_directory: PathBuf,
    /// Emptied at each start.
    pub temporary_directory: PathBuf,
    pub max_disk_bytes: u64,
    pub directory_lock: File,
    pub latest: watch::Sender<Option<Arc<SealedReplica>>>,
    pub updated_at: Mutex<Instant>,
    /// The peer's key of each connection that is not an analyst's. Its task holds the reference.
    connections: Mutex<Vec<Weak<PublicKey>>>,
    pub feed: FeedStore,
    pub periods: Mutex<BTreeMap<PeriodNumber, Arc<ClosedPeriod>>>,
    /// For each period that could not be closed or was deleted early, when to try again, if ever.
    pub retry_times: Mutex<BTreeMap<PeriodNumber, Option<Instant>>>,
    pub scopes: LoggedScopes,
    pub disk_bytes: Mutex<u64>,
    pub workers: Workers,
}

impl Context {
    /// Blocks while it reads the data directory. Must be called within a runtime.
    pub fn open(config: CertifierConfig) -> Result<Self, CertifierError> {
        if config.registry_nodes.is_empty() {
            return Err(CertifierError::NoRegistryNodes);
        }
        let (key, trust) =
            (read_secret_key(&config.secret_key_file)?, read_toml(&config.trust_file)?);
        let path = &config.data_directory;
        create_private_directory(path)?;
        let directory_lock = File::open(path).map_err(FileError::with_path(path))?;
        directory_lock.try_lock().map_err(|_| CertifierError::DirectoryInUse(path.clone()))?;
        let directories = ["log", "feed", "periods", "temporary"].map(|name| path.join(name));
        let _ = std::fs::remove_dir_all(&directories[3]);
        directories.iter().try_for_each(|directory| create_private_directory(directory))?;
        let [log_directory, feed_directory, periods_directory, temporary_directory] = directories;
        let periods = list_numbers(&periods_directory).into_iter().filter_map(|number| {
            let directory = periods_directory.join(number.to_string());
            let period = ClosedPeriod::open(&directory);
            let period = period.inspect_err(|_| drop(std::fs::remove_dir_all(&directory)));
            Some((number, Arc::new(period.ok()?)))
        });
        let max_disk_mib = config.max_disk_mib.map_or(DEFAULT_MAX_DISK_MIB, NonZero::get);
        let max_disk_bytes = u64::from(max_disk_mib) << 20;
        Ok(Self {
            periods: Mutex::new(periods.collect()),
            feed: FeedStore::open(feed_directory, max_disk_bytes / 2)?,
            registry: RegistryClient::new(&config.registry_nodes, &key),
            key,
            trust,
            log_directory,
            periods_directory,
            temporary_directory,
            max_disk_bytes,
            directory_lock,
            latest: watch::Sender::new(None),
            updated_at: Mutex::new(Instant::now()),
            connections: Mutex::default(),
            retry_times: Mutex::default(),
            scopes: LoggedScopes::default(),
            disk_bytes: Mutex::default(),
            workers: Workers::new(config.thread_count.map_or(0, NonZero::get)),
        })
    }

    pub fn get_latest(&self) -> Option<Arc<SealedReplica>> {
        self.latest.borrow().clone()
    }

    pub fn has_recent_checkpoint(&self) -> bool {
        self.updated_at.lock().elapsed() <= MAX_CHECKPOINT_AGE
    }

    /// Makes [`Self::is_connected`] hold for `key` until the result is dropped.
    pub fn register_connection(&self, key: PublicKey) -> Arc<PublicKey> {
        let (registration, mut connections) = (Arc::new(key), self.connections.lock());
        connections.retain(|connection| connection.strong_count() > 0);
        connections.push(Arc::downgrade(&registration));
        registration
    }

    pub fn is_connected(&self, key: &PublicKey) -> bool {
        self.connections.lock().iter().filter_map(Weak::upgrade).any(|peer_key| *peer_key == *key)
    }

    /// Returns the latest checkpoint once it has at least `size` leaves.
    pub async fn wait_for_size(&self, size: u64) -> Arc<SealedReplica> {
        let mut latest = self.latest.subscribe();
        let has_size = |latest: &Option<Arc<SealedReplica>>| {
            latest.as_ref().is_some_and(|latest| latest.checkpoint.size() >= size)
        };
        let found = latest.wait_for(has_size).await.expect("self holds the sender");
        found.clone().expect("the condition requires a checkpoint")
    }

    /// Returns this certifier's identifier, unless its key is revoked or replaced.
    pub fn find_own_id(&self, state: &Replica) -> Option<MemberId> {
        match state.find_principal(&self.key.public_key())? {
            Principal::Certifier(id) => Some(id),
            _ => None,
        }
    }

    pub fn list_periods(&self) -> Vec<Arc<ClosedPeriod>> {
        self.periods.lock().values().cloned().collect()
    }

    /// Returns whether closing `period`, for the first time or again, would let this certifier
    /// verify a certificate that one of `owners` needs.
    pub fn needs_closing(&self, state: &Replica, period: PeriodNumber, owners: &OwnerSet) -> bool {
        let closed = self.periods.lock().get(&period).cloned();
        owners.iter().any(|owner| {
            closed.as_ref().is_none_or(|closed| !closed.can_attest(owner))
                && self.needs_certificate(state, period, owner)
        })
    }

    /// Deletes the files of `period`. It is closed again if the log still awaits it.
    pub fn delete_period(&self, period: &Arc<ClosedPeriod>) {
        let mut periods = self.periods.lock();
        if periods.get(&period.number()).is_some_and(|known| Arc::ptr_eq(known, period)) {
            periods.remove(&period.number());
            let _ = std::fs::remove_dir_all(&period.directory);
        }
    }
}

/// Returns the network's period divided by `divisor`, or `min` if that is longer.
pub fn divide_period(state: &Replica, divisor: u64, min: Duration) -> Duration {
    Duration::from_millis(state.catalog().limits().period_ms / divisor).max(min)
}
