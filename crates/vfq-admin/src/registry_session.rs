//! The steward's connection to the registry. It bypasses the coordinators, so none of them can
//! delay a revocation, and all of them can be replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vfq_core::checkpoint::{Checkpoint, RegistryKeySet};
use vfq_core::entry::{Entry, Write};
use vfq_core::hash::Hash;
use vfq_core::keys::SecretKey;
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_core::state::RegistryState;
use vfq_net::hedge::wait_for_state_timeout;
use vfq_net::{Link, LinkError, RegistryClient};
use vfq_protocol::{Request, RequestError, Response};
use vfq_registry::compute_sealed_digest;
use vfq_registry::log_copy::{
    CopyRequest, CopyResponse, NodeReport, SignedSnapshot, UncopiedBlocks, call_server,
};
use vfq_replica::{Replica, SealedReplica};
use vfq_verify::{Trust, VerifiedCheckpoint, verify_receipt, verify_sealed_state};

use crate::{AdminError, Network};

const STATE_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of one request for the state, without the time in which a frame is arriving.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_PIPELINED_WRITES: usize = 1024;

pub(crate) struct RegistrySession {
    client: RegistryClient,
    trust: Trust,
    /// The size of the latest checkpoint that the steward has seen.
    pub known_size: u64,
    /// The sequence of the key set in the network file.
    key_set_sequence: u32,
}

impl RegistrySession {
    pub fn new(network: &Network, steward_key: &SecretKey) -> Self {
        let client = RegistryClient::new(&network.membership.list_registry_nodes(), steward_key);
        Self {
            client,
            trust: network.build_trust(),
            known_size: network.checkpoint_size,
            key_set_sequence: network.key_set.body.sequence,
        }
    }

    /// Returns whether the registry reports that the log of `logged` has `checkpoint`.
    pub async fn has_checkpoint(
        &self,
        &Checkpoint { size, root, .. }: &Checkpoint,
        logged: &RegistryState,
    ) -> Result<bool, AdminError> {
        Ok(size <= logged.tree_size()
            && self.client.prove_consistency(size, logged.tree_size()).await?.root == root)
    }

    /// Returns a verified snapshot that includes the writes of this session, and the blocks of its
    /// log that no coordinator has stored. Its sender first gets the blocks that it lacks of
    /// the `previous` result, which no other party may have after a recovery.
    pub async fn fetch_snapshot(
        &self,
        previous: Option<&(SignedSnapshot, UncopiedBlocks)>,
    ) -> Result<(SignedSnapshot, UncopiedBlocks), AdminError> {
        let fetch_from = async |link: &Link| {
            let response = tokio::select! {
                response = call_server(link, &CopyRequest::ReadUncopiedLog) => response.ok()?,
                () = wait_for_state_timeout(link, ATTEMPT_TIMEOUT) => return None,
            };
            let CopyResponse::UncopiedLog(snapshot, blocks) = response else { return None };
            let checkpoint = snapshot.verify(&self.trust).ok()?;
            let position = (checkpoint.signed().epoch_number(), checkpoint.size());
            (position >= (self.trust.epoch, self.known_size)).then_some((*snapshot, blocks))
        };
        let supply_blocks = async |link: &Link, snapshot: &SignedSnapshot| {
            let Some((previous, blocks)) = previous else { return false };
            // A longer copy is of an abandoned history.
            previous.get_checkpoint().body.size <= snapshot.get_checkpoint().body.size
                && blocks.supply_node(link).await
        };
        let deadline = Instant::now() + STATE_TIMEOUT;
        let (leader, links) = ([self.client.get_leader()], self.client.links());
        for link in leader.iter().chain(links.iter().cycle()) {
            match fetch_from(link).await {
                Some((snapshot, _)) if supply_blocks(link, &snapshot).await => {
                    if let Some(copy) = fetch_from(link).await {
                        return Ok(copy);
                    }
                }
                Some(copy) => return Ok(copy),
                None if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                None => break,
            }
        }
        Err(build_unavailable_error("no node has sent its latest state"))
    }

    /// Returns a verified state that was sealed after this call began.
    pub async fn fetch_state(&self) -> Result<Replica, AdminError> {
        let deadline = Instant::now() + STATE_TIMEOUT;
        let repeat_request = async {
            loop {
                match self.request_state().await {
                    Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                    result => return result,
                }
            }
        };
        // A network file from a backup can lack the leader's key.
        tokio::select! {
            result = repeat_request => result,
            never = self.client.poll_key_sets(&self.trust) => match never {},
        }
    }

    /// Returns how many of the nodes with `node_indexes` serve a log of at least `tree_size` leaves,
    /// with `needs_history` also every block that another node holds. It returns at `required_count`,
    /// or after a timeout.
    pub async fn count_ready_nodes(
        &self,
        node_indexes: &BTreeSet<usize>,
        tree_size: u64,
        needs_history: bool,
        required_count: usize,
    ) -> usize {
        let request = Request::ProveConsistency { old_size: tree_size, new_size: tree_size };
        let (links, reports) = (self.client.links(), watch::Sender::new(BTreeMap::new()));
        let poll_node = async |link: &Link| loop {
            if link.call(request.clone()).await.is_ok()
                && let Ok(CopyResponse::Report(report)) =
                    call_server(link, &CopyRequest::PROBE).await
            {
                reports.send_modify(|reports| drop(reports.insert(report.node_index, *report)));
            }
            sleep(RETRY_DELAY).await;
        };
        let count_nodes = |reports: &BTreeMap<usize, NodeReport>, is_final: bool| {
            // Until the timeout, a silent node may hold what all others lack.
            let has_history = |report: &NodeReport| {
                let is_lacked_by =
                    |other: &NodeReport| report.missing_blocks.is_subset(&other.missing_blocks);
                report.missing_blocks.is_empty()
                    || (is_final || reports.len() == links.len())
                        && !report.is_fetching_blocks
                        && reports.values().all(is_lacked_by)
            };
            let listed = node_indexes.iter().filter_map(|index| reports.get(index));
            listed.filter(|report| !needs_history || has_history(report)).count()
        };
        let mut changes = reports.subscribe();
        tokio::select! {
            _ = join_all(links.iter().map(poll_node)) => {}
            _ = changes.wait_for(|reports| count_nodes(reports, false) >= required_count) => {}
            () = sleep(STATE_TIMEOUT) => {}
        }
        count_nodes(&reports.borrow(), true)
    }

    fn accept_later_key_set(&self, key_set: &RegistryKeySet) {
        if key_set.sequence > self.key_set_sequence {
            self.client.accept_key_set(key_set);
        }
    }

    /// Logs `writes` in order. After an error, some of them may have taken effect.
    pub async fn submit_writes(&mut self, mut writes: &[Write]) -> Result<(), AdminError> {
        while !writes.is_empty() {
            let batch = writes.iter().take(MAX_PIPELINED_WRITES);
            let results = join_all(batch.map(|write| self.submit_write(write))).await;
            // A failover can reorder writes, so only the first one's failure is final.
            for (index, result) in results.into_iter().enumerate() {
                match result {
                    Ok(size) => self.known_size = self.known_size.max(size),
                    Err(error) if index == 0 => return Err(error),
                    Err(_) => break,
                }
                writes = &writes[1..];
            }
        }
        Ok(())
    }

    /// Returns the size of a checkpoint that includes `write`.
    async fn submit_write(&self, write: &Write) -> Result<u64, AdminError> {
        let receipt = self.client.submit(write.clone()).await?;
        let verified =
            verify_receipt(&self.trust, write, &receipt).map_err(build_unavailable_error)?;
        Ok(verified.checkpoint().size())
    }

    async fn request_state(&self) -> Result<Replica, AdminError> {
        // Only the leader accepts this, and the client then asks the same node first.
        self.client.call(Request::SealNonces(Hash::ZERO)).await?;
        let link = &self.client.get_leader();
        let state = tokio::select! {
            biased;
            state = self.download_current_state(link) => state?,
            () = wait_for_state_timeout(link, ATTEMPT_TIMEOUT) => {
                return Err(build_unavailable_error("the leader has signed no new checkpoint"));
            }
        };
        let (size, key_set) = (state.tree_size(), &state.catalog().key_set().body);
        if !self.trust.is_steward_current(key_set) {
            return Err(AdminError::RolledBack { size, known_size: self.known_size });
        }
        self.accept_later_key_set(key_set);
        // A later epoch has accepted the loss of the checkpoints in the network file.
        if size < self.known_size && key_set.epoch.number <= self.trust.epoch {
            return Err(AdminError::RolledBack { size, known_size: self.known_size });
        }
        Ok(state)
    }

    /// Downloads one node's snapshot, which can be old even on a leader, and replays the log from
    /// there up to a checkpoint that includes a fresh nonce.
    async fn download_current_state(&self, link: &Link) -> Result<Replica, AdminError> {
        let mut feed = link.send_request(Request::Follow);
        let Response::Snapshot { checkpoint, state, mut frontier } =
            feed.receive_response().await.map_err(build_unavailable_error)?
        else {
            return Err(build_unavailable_error("the node sent no snapshot"));
        };
        let sealed = SealedReplica { checkpoint: *checkpoint, state: *state };
        verify_sealed_state(&self.trust, &sealed).map_err(build_unavailable_error)?;
        let last_root = sealed.checkpoint.seal.nonce_roots.last();
        if compute_sealed_digest(&sealed.state).is_some_and(|digest| Some(&digest) != last_root) {
            return Err(build_unavailable_error("the snapshot does not match its seal"));
        }
        let (mut state, nonce, mut has_nonce) = (sealed.state, Hash(rand::random()), false);
        self.client.call(Request::SealNonces(nonce)).await?;
        loop {
            let (leaves, checkpoint) = match feed.receive_response().await {
                Ok(Response::Entries { leaves, checkpoint }) => (leaves, checkpoint),
                // A node ends the feed after a large snapshot.
                Err(LinkError::Request(RequestError::Overloaded(_))) => {
                    feed = link.send_request(Request::FollowFrom(frontier.size()));
                    continue;
                }
                Ok(_) => return Err(build_unavailable_error(LinkError::UnexpectedResponse)),
                Err(error) => return Err(build_unavailable_error(error)),
            };
            for leaf in leaves {
                frontier.push(LogHasher::hash_leaf(&leaf));
                let entry = state.replay_leaf(&leaf).map_err(build_unavailable_error)?;
                has_nonce |=
                    matches!(entry, Some(Entry::Seal(seal)) if seal.nonce_roots.contains(&nonce));
            }
            if has_nonce {
                let verified = VerifiedCheckpoint::verify(&self.trust, &checkpoint);
                if verified.map_err(build_unavailable_error)?.root() != frontier.root() {
                    return Err(build_unavailable_error("the log does not match its checkpoint"));
                }
                return Ok(state);
            }
        }
    }
}

impl From<RequestError> for AdminError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Rejected(rejection) => Self::Rejected(rejection.into()),
            RequestError::Unavailable(reason) => Self::Unavailable(reason),
            _ => build_unavailable_error(error),
        }
    }
}

fn build_unavailable_error(reason: impl ToString) -> AdminError {
    AdminError::Unavailable(reason.to_string())
}
