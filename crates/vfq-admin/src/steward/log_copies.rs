//! The steward's own copy of the log, and the coordinators' copies.
//!
//! The steward's writes bypass the coordinators, so it stores the signed state after each of them,
//! and the blocks of the log that no coordinator has stored.

use std::path::PathBuf;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready, select_ok};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_files::{FileError, FileFormat, resolve_path};
use vfq_net::hedge::wait_for_state_timeout;
use vfq_net::{Endpoint, Link, LinkOptions};
use vfq_protocol::{Request, Response};
use vfq_registry::log_copy::{
    CopyRequest, CopyResponse, SignedSnapshot, UncopiedBlocks, call_server,
};
use vfq_replica::Replica;
use vfq_verify::Trust;

use super::Steward;
use crate::party_directory::ignore_missing_file;
use crate::registry_session::RegistrySession;
use crate::{AdminError, Membership};

const COPY_FILE: &str = "log-copy.vfq";
/// The version rises with the network's format version.
const COPY_FORMAT: FileFormat = FileFormat { magic: b"vfq-log-copy\n", version: 2 };
const PREVIOUS_COPY_FORMAT: FileFormat = FileFormat { version: 1, ..COPY_FORMAT };

/// The time that a coordinator has to answer, without the time in which its copy is arriving.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
/// The time after which the next coordinator is asked too, if one copy suffices.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The result of asking every holder of a copy.
#[derive(Default)]
pub(super) struct Copies {
    /// The longest valid copy of the latest epoch, with a description of its holder.
    pub longest: Option<(String, SignedSnapshot)>,
    /// The enrolled coordinators that have not answered, or whose copy is empty, damaged or restored.
    pub silent_names: Vec<String>,
}

impl Copies {
    pub fn add_copy(&mut self, holder: String, snapshot: SignedSnapshot) {
        let position = Some(get_position(&snapshot));
        if position > self.longest.as_ref().map(|(_, longest)| get_position(longest)) {
            self.longest = Some((holder, snapshot));
        }
    }
}

impl Steward {
    /// Fails if the log of `state` provably lacks the end of the steward's copy.
    pub(super) async fn check_own_copy(
        &self,
        session: &RegistrySession,
        state: &Replica,
    ) -> Result<(), AdminError> {
        let epoch_number = state.catalog().key_set().body.epoch.number;
        let Some(copy) = self.read_own_copy() else { return Ok(()) };
        let checkpoint = copy.get_checkpoint();
        // The proof can need a damaged block, which must not prevent a revocation.
        if checkpoint.epoch_number() >= epoch_number
            && let Ok(false) = session.has_checkpoint(&checkpoint.body, state).await
        {
            return Err(AdminError::LostCheckpoint(checkpoint.body.size));
        }
        Ok(())
    }

    /// Stores the state after the writes of `session`, and returns it. In a read-only directory, it
    /// waits for a coordinator to store that state.
    pub(super) async fn store_copy(
        &self,
        session: &RegistrySession,
    ) -> Result<Replica, AdminError> {
        let previous = self.read_copy_file().ok().flatten();
        let (snapshot, blocks) = session.fetch_snapshot(previous.as_ref()).await?;
        if let Err(error) = COPY_FORMAT.write(&self.get_copy_file(), &(&snapshot, blocks)) {
            self.wait_for_coordinator_copy(&snapshot.sealed.state, error.into()).await?;
        }
        Ok(snapshot.sealed.state)
    }

    /// Stores a coordinator's copy that reaches `checkpoint`, after a write through one of them. The
    /// lock is released meanwhile, so that no coordinator can delay a revocation.
    pub async fn store_coordinator_copy(
        self,
        checkpoint: &SignedCheckpoint,
    ) -> Result<(), AdminError> {
        let read_own_end = || self.read_own_copy().map(|copy| copy.get_checkpoint().clone());
        let (own_end, position) =
            (read_own_end(), (checkpoint.epoch_number(), checkpoint.body.size));
        self._lock.unlock().map_err(FileError::with_path(&self.config_file))?;
        let request_from = async |(rank, coordinator): (u32, &Endpoint)| {
            sleep(HEDGE_DELAY * rank).await;
            let (copy, _) = self.request_copy(coordinator).await?;
            let is_usable = get_position(&copy) >= position
                && self.is_continued_by(own_end.as_ref(), &copy, coordinator).await;
            is_usable.then_some(copy)
        };
        let coordinators = self.network.membership.list_coordinators();
        let requests = FuturesUnordered::from_iter((0..).zip(&coordinators).map(request_from));
        let Some(copy) = requests.filter_map(ready).next().await else {
            let reason = "no coordinator has sent a copy that continues the steward's";
            return Err(AdminError::Unavailable(reason.into()));
        };
        self._lock.lock().map_err(FileError::with_path(&self.config_file))?;
        // A command that has run meanwhile has stored the write too.
        if read_own_end() == own_end {
            // After an interrupted recovery, no other party may have the stored blocks.
            let blocks = self.read_copy_file().ok().flatten().map(|(_, blocks)| blocks);
            COPY_FORMAT.write(&self.get_copy_file(), &(copy, blocks.unwrap_or_default()))?;
        }
        Ok(())
    }

    /// Returns whether `coordinator` proves that its `copy` has `own_end`, unless it is of a later
    /// epoch. The steward's copy may be the only evidence of a fork.
    async fn is_continued_by(
        &self,
        own_end: Option<&SignedCheckpoint>,
        copy: &SignedSnapshot,
        coordinator: &Endpoint,
    ) -> bool {
        let end = copy.get_checkpoint();
        let Some(own_end) = own_end.filter(|own| own.epoch_number() >= end.epoch_number()) else {
            return true;
        };
        let link = Link::new(coordinator.clone(), self.key.clone(), LinkOptions::default());
        let (own, end) = (&own_end.body, &end.body);
        let request = Request::ProveConsistency { old_size: own.size, new_size: end.size };
        let response = timeout(COORDINATOR_TIMEOUT, link.call(request)).await;
        let Ok(Ok(Response::Consistency(prefix))) = response else { return false };
        verify_consistency::<LogHasher>(own.size, &own.root, end.size, &end.root, &prefix.proof)
            .is_ok()
    }

    /// Waits until a coordinator's copy has `state`, which the steward's files lack because of `error`.
    pub(super) async fn wait_for_coordinator_copy(
        &self,
        state: &Replica,
        error: AdminError,
    ) -> Result<(), AdminError> {
        let position = (state.catalog().key_set().body.epoch.number, state.tree_size());
        let deadline = Instant::now() + COORDINATOR_TIMEOUT;
        while Instant::now() < deadline {
            let longest = self.request_copies(Copies::default()).await.longest;
            if longest.is_some_and(|(_, copy)| get_position(&copy) >= position) {
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
        Err(AdminError::NoCopy(error.into()))
    }

    /// Reads the steward's copy, and those of the coordinators in the latest membership known.
    pub(super) async fn collect_copies(&self) -> Copies {
        let mut copies = Copies::default();
        if let Some(snapshot) = self.read_own_copy() {
            copies.add_copy("the steward".to_owned(), snapshot);
        }
        self.request_copies(copies).await
    }

    /// Adds the coordinators' copies to `copies`.
    async fn request_copies(&self, mut copies: Copies) -> Copies {
        let (mut asked_keys, mut silent_keys) = (Vec::new(), Vec::<PublicKey>::new());
        loop {
            // A network file from a backup can lack coordinators.
            let known = (self.network.key_set.body.epoch.number, self.network.checkpoint_size);
            let membership = match &copies.longest {
                Some((_, copy)) if get_position(copy) > known => {
                    Membership::from_state(&copy.sealed.state)
                }
                _ => self.network.membership.clone(),
            };
            let get_name = |key| membership.find_key(key).map(|known| known.party.name.clone());
            let mut endpoints = membership.list_coordinators();
            let silent = endpoints.iter().filter(|server| silent_keys.contains(&server.public_key));
            let silent_keys_now = Vec::from_iter(silent.map(|server| server.public_key));
            endpoints.retain(|server| !asked_keys.contains(&server.public_key));
            if endpoints.is_empty() {
                copies.silent_names = silent_keys_now.iter().filter_map(get_name).collect();
                return copies;
            }
            let results = join_all(endpoints.iter().map(|server| self.request_copy(server))).await;
            for (Endpoint { public_key, .. }, result) in endpoints.iter().zip(results) {
                asked_keys.push(*public_key);
                if !matches!(result, Some((_, true))) {
                    silent_keys.push(*public_key);
                }
                if let Some((snapshot, _)) = result {
                    let name = get_name(public_key).unwrap_or_default();
                    copies.add_copy(format!("coordinator {name:?}"), snapshot);
                }
            }
        }
    }

    /// Returns the valid copy of `coordinator`, and whether it is complete.
    async fn request_copy(&self, coordinator: &Endpoint) -> Option<(SignedSnapshot, bool)> {
        // The coordinator admits only the latest key that it knows.
        let keys = [&self.key].into_iter().chain(&self.replaced_key);
        let request_as = async |key| self.request_copy_as(coordinator, key).await.ok_or(());
        Some(select_ok(keys.map(|key| Box::pin(request_as(key)))).await.ok()?.0)
    }

    async fn request_copy_as(
        &self,
        coordinator: &Endpoint,
        key: &SecretKey,
    ) -> Option<(SignedSnapshot, bool)> {
        let link = Link::new(coordinator.clone(), key.clone(), LinkOptions::default());
        let request = CopyRequest::ReadCopy(self.network.key_set.clone());
        // The coordinator may still be starting.
        let call_coordinator = async {
            loop {
                match call_server(&link, &request).await {
                    Ok(response) => return response,
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        };
        let response = tokio::select! {
            response = call_coordinator => response,
            () = wait_for_state_timeout(&link, COORDINATOR_TIMEOUT) => return None,
        };
        let (copy, is_complete) = match response {
            CopyResponse::Snapshot(Some(copy)) => (copy, true),
            CopyResponse::PartialSnapshot(copy) => (copy, false),
            _ => return None,
        };
        self.is_valid_copy(&copy).then_some((*copy, is_complete))
    }

    /// Returns the steward's copy, if it is readable and valid.
    pub(super) fn read_own_copy(&self) -> Option<SignedSnapshot> {
        Some(self.read_copy_file().ok()??.0).filter(|copy| self.is_valid_copy(copy))
    }

    /// Returns `None` if the file does not exist.
    pub(super) fn read_copy_file(
        &self,
    ) -> Result<Option<(SignedSnapshot, UncopiedBlocks)>, FileError> {
        let path = self.get_copy_file();
        let read_previous = |error| {
            Ok((PREVIOUS_COPY_FORMAT.read(&path).map_err(|_| error)?, UncopiedBlocks::default()))
        };
        ignore_missing_file(COPY_FORMAT.read(&path).or_else(read_previous))
    }

    fn is_valid_copy(&self, copy: &SignedSnapshot) -> bool {
        copy.verify(&self.build_copy_trust()).is_ok()
            && self.network.can_continue_from(&copy.sealed.state)
    }

    pub(super) fn build_copy_trust(&self) -> Trust {
        self.network.build_trust().without_key_set_ends()
    }

    fn get_copy_file(&self) -> PathBuf {
        resolve_path(&self.config_file, COPY_FILE.as_ref())
    }
}

fn get_position(snapshot: &SignedSnapshot) -> (u32, u64) {
    let checkpoint = snapshot.get_checkpoint();
    (checkpoint.epoch_number(), checkpoint.body.size)
}
