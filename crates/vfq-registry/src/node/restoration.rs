//! A node's answers to the holders of log copies, and its part in the start of a new epoch.

use std::collections::BTreeSet;

use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::keys::PublicKey;
use vfq_core::sync::PrefixProof;
use vfq_protocol::RequestError;
use vfq_verify::{Trust, VerifiedCheckpoint};

use super::incarnation::{Incarnation, Phase};
use super::recovery::{get_epoch_number, get_first_term, is_stopped};
use super::{Environment, IncarnationError, Node};
use crate::archive::Archive;
use crate::archive::tile_reader::TileReader;
use crate::log_copy::{CopyRequest, CopyResponse, NodeLog, NodeReport};
use crate::state_machine::LogPosition;
use crate::storage::raft_log::{HardState, LogImage, RaftLog};

impl Node {
    /// Answers the steward, or the coordinator with `client_key`.
    pub fn handle_copy_request(
        &mut self,
        client_key: PublicKey,
        request: CopyRequest,
        environment: &mut dyn Environment,
    ) -> Result<CopyResponse, RequestError> {
        // A node that has lost a rotation of the steward's key would otherwise refuse the new key.
        // Other changes are not adopted, because an epoch that the node has missed may lack them.
        if let CopyRequest::Report { checkpoint: Some(checkpoint), .. } = &request
            && !self.key_set.body.continues_steward(&checkpoint.key_set.body)
        {
            self.adopt_later_key_set(&checkpoint.key_set, environment);
        }
        let is_steward = client_key
            == *self.key_set.body.steward.get_key(&self.settings.genesis.body.steward_key);
        let incarnation = self.incarnation.as_mut().map_err(|_| build_outage_error())?;
        match request {
            CopyRequest::Report {
                checkpoint,
                is_copy_stated,
                is_copy_complete,
                slow_node_indexes,
                ..
            } => {
                match &mut incarnation.phase {
                    Phase::Active(replica) if !is_steward => replica.handle_coordinator_report(
                        client_key,
                        &slow_node_indexes,
                        environment,
                    ),
                    Phase::Recovering(_) if is_copy_stated => {
                        incarnation.record_copy(client_key, checkpoint.as_deref(), is_copy_complete)
                    }
                    _ => {}
                }
                let logged_epoch = incarnation.store.machine.state.catalog().key_set().body.epoch;
                let term = incarnation.get_log().hard_state.term;
                let archive = &incarnation.store.machine.archive;
                let lost_blocks = incarnation.block_transfer.list_lost_blocks(archive);
                Ok(CopyResponse::Report(Box::new(NodeReport {
                    node_index: self.settings.node_index,
                    is_recovering: matches!(incarnation.phase, Phase::Recovering(_)),
                    epoch_number: logged_epoch.number.max(get_epoch_number(term)),
                    key_set: is_steward.then(|| self.key_set.clone()),
                    is_fetching_blocks: incarnation.block_transfer.is_fetching_blocks(archive),
                    missing_blocks: archive.get_missing_blocks(),
                    lost_blocks,
                })))
            }
            CopyRequest::WriteBlocks(first, bytes) => {
                self.run_command(environment, |incarnation| {
                    let archive = &incarnation.store.machine.archive;
                    Ok(incarnation.block_transfer.store_lost_blocks(archive, first, &bytes)?)
                })
            }
            CopyRequest::Stop(epoch_number) if is_steward => {
                let (term, mut log) = (get_first_term(epoch_number), incarnation.get_log().clone());
                if log.hard_state.term > term || log.get_last_id().term >= term {
                    return Err(RequestError::Invalid(format!(
                        "the node has already reached epoch {epoch_number}"
                    )));
                }
                if log.hard_state.term < term {
                    tracing::warn!("the steward has stopped the node for epoch {epoch_number}");
                    log.hard_state = HardState { term, vote: 0, ..log.hard_state };
                    self.run_command(environment, |incarnation| {
                        Ok(incarnation.store.rewrite_wal(&log)?)
                    })?;
                    self.stop_incarnation(IncarnationError::Recover(Some(log)), environment);
                }
                Ok(CopyResponse::Done)
            }
            CopyRequest::ReadLog(known_size) if is_steward => {
                Ok(CopyResponse::Log(Box::new(incarnation.read_log(known_size))))
            }
            CopyRequest::AdoptKeySet(key_set) => {
                self.adopt_later_key_set(&key_set, environment);
                Ok(CopyResponse::Done)
            }
            _ => Err(RequestError::Forbidden),
        }
    }

    /// Replaces the log of a stopped node with the steward's `image`, which starts a new epoch.
    pub fn restore_log(
        &mut self,
        image: &LogImage,
        environment: &mut dyn Environment,
    ) -> Result<CopyResponse, RequestError> {
        let own_log = self.incarnation.as_ref().map_err(|_| build_outage_error())?.get_log();
        // The node may have learned of the epoch from its peers, or this may be a retry.
        if get_epoch_number(own_log.get_last_id().term) == get_epoch_number(image.hard_state.term) {
            return Ok(CopyResponse::Done);
        }
        let log = RaftLog::from_image(image)
            .filter(|log| is_stopped(own_log) && own_log.hard_state.term == log.hard_state.term)
            .ok_or_else(|| {
                RequestError::Invalid("the node is not stopped for this epoch".into())
            })?;
        self.run_command(environment, |incarnation| incarnation.start_epoch(image, log))?;
        self.adopt_logged_key_set(environment);
        Ok(CopyResponse::Done)
    }

    /// Returns the keys of the coordinators in the node's applied state, which may be old, and in the
    /// logs that its recovery knows of.
    pub fn list_coordinator_keys(&self) -> Vec<PublicKey> {
        let Ok(incarnation) = &self.incarnation else { return Vec::new() };
        let mut keys =
            BTreeSet::from_iter(incarnation.store.machine.get_coordinator_keys().into_values());
        if let Phase::Recovering(recovery) = &incarnation.phase {
            keys.extend(recovery.iter_coordinator_keys());
        }
        Vec::from_iter(keys)
    }

    fn run_command(
        &mut self,
        environment: &mut dyn Environment,
        command: impl FnOnce(&mut Incarnation) -> Result<(), IncarnationError>,
    ) -> Result<CopyResponse, RequestError> {
        self.run_incarnation(environment, |incarnation, _| command(incarnation));
        self.incarnation.as_ref().map(|_| CopyResponse::Done).map_err(|_| build_outage_error())
    }
}

impl Incarnation {
    fn record_copy(
        &mut self,
        coordinator_key: PublicKey,
        checkpoint: Option<&SignedCheckpoint>,
        is_complete: bool,
    ) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let catalog = self.store.machine.state.catalog();
        // Whoever has obtained replaced keys must not be able to stop the registry.
        let is_valid = |checkpoint: &&SignedCheckpoint| {
            !checkpoint.key_set.body.is_replaced_by(&catalog.key_set().body)
                && VerifiedCheckpoint::verify(&Trust::from_catalog(catalog), checkpoint).is_ok()
        };
        let position = checkpoint.filter(is_valid).map(LogPosition::from);
        recovery.record_copy(coordinator_key, position.unwrap_or_default(), is_complete);
    }

    fn read_log(&self, known_size: u64) -> NodeLog {
        let (log, content) = (self.get_log(), &self.store.signed_content);
        let store = self.store.machine.archive.store.clone();
        let archive = Archive { store, head: content.head.clone() };
        let size = archive.head.frontier.size();
        let image = LogImage {
            hard_state: log.hard_state,
            snapshot: content.build_snapshot(),
            entries: log.iter_after(content.last_id.index).cloned().collect(),
        };
        let prefix_proof = PrefixProof::build(&TileReader::new(&archive), known_size, size).ok();
        NodeLog { image, prefix_proof }
    }

    fn start_epoch(&mut self, image: &LogImage, log: RaftLog) -> Result<(), IncarnationError> {
        self.store.install_snapshot(&image.snapshot, &RaftLog::default())?;
        self.store.rewrite_wal(&log)?;
        // A replica would sign these entries, most of them in the name of the previous epoch.
        for entry in &image.entries {
            self.store.machine.apply_entry(entry)?;
        }
        self.leave_recovery(log.hard_state.term, log)
    }
}

fn build_outage_error() -> RequestError {
    RequestError::Unavailable("the node's storage has failed, or the node has halted".into())
}
