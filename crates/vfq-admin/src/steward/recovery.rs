//! Disaster recovery: starts a new epoch that continues the longest signed copy of the log.
//!
//! 1. Read every copy, and refuse if a missing or conflicting one could hold confirmed writes.
//! 2. Stop a majority of the nodes, so that the old epoch confirms nothing more.
//! 3. Select the longest copy, or the most up-to-date log of a node that extends it.
//! 4. Report what that history lacks.
//! 5. Give the nodes that history, followed by the key set of the new epoch.
//! 6. Give them the blocks that only the steward's copy holds.
//!
//! After a failure at any step, the procedure can start again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};
use vfq_core::checkpoint::{Checkpoint, Epoch, RegistryKeySet};
use vfq_core::entry::Write;
use vfq_core::keys::Signed;
use vfq_files::FileError;
use vfq_net::hedge::wait_for_state_timeout;
use vfq_net::{Link, LinkError, RegistryClient};
use vfq_registry::log_copy::History;
use vfq_registry::log_copy::{CopyRequest, CopyResponse, call_server};
use vfq_replica::Rejection;

use super::Steward;
use super::log_copies::Copies;
use super::losses::Losses;
use crate::AdminError;
use crate::registry_session::RegistrySession;

/// The wait for a majority of the nodes, and then for the others unless a copy may be missing.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(10);
const MINORITY_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout of one request to a node, without the time in which its response is arriving.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Each failed attempt uses up an epoch number. A node that claims more could use up all of them.
const MAX_EPOCH_STEP: u32 = 1_000;
const ATTEMPT_COUNT: usize = 20;
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Steward {
    /// Starts the next epoch, and returns a summary. Unless the caller `accepts_loss`, this fails if
    /// the epoch might lack a confirmed write. `report_losses` gets those before the epoch starts.
    pub async fn recover_network(
        &mut self,
        accepts_loss: bool,
        report_losses: impl FnOnce(&str) -> io::Result<()>,
    ) -> Result<String, AdminError> {
        let mut losses = Losses::new(accepts_loss);
        if let Err(error) = self.read_copy_file() {
            let line = "Possibly lost: writes that only the steward's damaged copy held.";
            losses.record_loss(line.to_owned(), AdminError::DamagedCopy(error))?;
        }
        let mut copies = self.collect_copies().await;
        if let Some((_, copy)) = &copies.longest {
            self.adopt_reported_key_set(&copy.get_checkpoint().key_set)?;
        }
        let client = RegistryClient::new(&self.network.membership.list_registry_nodes(), &self.key);
        let announcement = self.announce_rotation();
        let (links, epoch_number) = tokio::select! {
            result = self.find_nodes(&client, accepts_loss) => result?,
            never = announcement => match never {},
        };
        let links = Vec::from_iter(&links);
        let mut attempt = self.read_recovery_attempt();
        let epoch_number = epoch_number.max(attempt.epoch_number.saturating_add(1));
        // A network file from a backup can list only coordinators that have been replaced since.
        if !copies.silent_names.is_empty()
            && let Ok(log) = self.read_latest_node_log(links.clone()).await
            && log.get_state().tree_size() > self.network.checkpoint_size
        {
            self.network.membership.adopt_enrollments(log.get_state());
            copies = self.collect_copies().await;
        }
        if let names @ [_, ..] = &copies.silent_names[..] {
            let line = format!("Possibly lost: writes that only coordinators {names:?} held.");
            losses.record_loss(line, AdminError::SilentCoordinators(names.to_vec()))?;
        }
        if let Err(error) = self.check_copies_agree(&links, &copies).await {
            let line = "Lost: the steward's latest writes, which are of another fork.";
            losses.record_loss(line.to_owned(), error)?;
        }
        self.check_node_addresses(&[])?;
        if copies.longest.is_none() {
            // Without a valid log, the nodes would stay stopped.
            self.read_latest_node_log(links.clone()).await?;
        }
        attempt.epoch_number = epoch_number;
        self.store_recovery_attempt(&attempt)?;
        let links = self.call_majority(links, &[CopyRequest::Stop(epoch_number)]).await?;
        let links = Vec::from_iter(links.into_iter().map(|(link, _)| link));

        // The registry may have been running since the first read. This also tells the
        // coordinators the nodes' keys.
        if let Some((holder, copy)) = self.collect_copies().await.longest {
            copies.add_copy(holder, copy);
        }
        let (source, history) = self.select_history(links.clone(), copies, &mut losses).await?;
        let (state, size) = (history.get_state(), history.get_state().tree_size());

        self.network.adopt_state(state);
        if *self.network.get_steward_key() != self.key.public_key() {
            return Err(FileError::invalid(&self.config_file, super::WRONG_KEY_REASON).into());
        }
        self.repeat_key_replacements(Some(state))?;
        let attempted_sequence = attempt.key_set.as_ref().map_or(0, |signed| signed.body.sequence);
        let mut next = RegistryKeySet {
            sequence: self.network.key_set.body.sequence.max(attempted_sequence) + 1,
            first_index: size,
            steward: self
                .network
                .key_set
                .body
                .steward
                .rebase_onto(&state.catalog().key_set().body.steward),
            epoch: Epoch { number: epoch_number, is_closed: false, has_own_origin: true },
            ..self.network.key_set.body.clone()
        };
        self.adopt_logged_replacements(&mut next, state);
        // A stolen key can have added or removed nodes.
        if next.keys.len() != state.catalog().key_set().body.keys.len() {
            next.set_nodes(next.list_nodes());
        }
        self.network.start_epoch(state, Signed::sign(next, self.network.id(), &self.key));
        let (mut next_state, key_set) = (state.clone(), &self.network.key_set);
        let convert_error = |error: Rejection| AdminError::Rejected(error.into());
        next_state.apply_write(&Write::InstallKeySet(key_set.clone())).map_err(convert_error)?;
        let writes = self.repeat_lost_changes(state, &mut next_state, &mut losses)?;
        let requests = history.build_requests(key_set, &writes).map_err(convert_error)?;
        self.network.membership.adopt_enrollments(&next_state);
        report_losses(&self.store_losses(losses)?)
            .map_err(FileError::with_path("standard output".as_ref()))?;
        attempt.key_set = Some(self.network.key_set.clone());
        self.store_recovery_attempt(&attempt)?;
        self.call_majority(links, &requests).await?;
        self.store_network()?;
        self.remove_recovery_attempt();

        let state = self.store_copy(&RegistrySession::new(&self.network, &self.key)).await?;
        self.network.adopt_state(&state);
        self.store_network()?;
        let mut summary =
            format!("Started epoch {epoch_number} at tree size {size}, from {source}.\n");
        if self.replaced_key.is_some() {
            let key_file = self.finish_rotation()?;
            summary += &format!(
                "Completed an interrupted rotation. The steward's key is now in {}.\n",
                key_file.display()
            );
        }
        self.remove_losses()?;
        Ok(summary)
    }

    /// Keeps sending the key set of an interrupted rotation to the nodes that admit the replaced key.
    fn announce_rotation(&self) -> impl Future<Output = Infallible> + use<> {
        let nodes = self.network.membership.list_registry_nodes();
        let client = self.replaced_key.as_ref().map(|key| RegistryClient::new(&nodes, key));
        let request = CopyRequest::AdoptKeySet(self.network.key_set.clone());
        async move {
            let links = client.as_ref().map(RegistryClient::links).unwrap_or_default();
            let announce_to = async |link| {
                while call_server(link, &request).await.is_err() {
                    sleep(RETRY_DELAY).await;
                }
            };
            join_all(links.iter().map(announce_to)).await;
            std::future::pending().await
        }
    }

    /// Adopts a later key set from the copies or an interrupted recovery, without the registry. The
    /// network file can lack one, and the nodes ignore a key set that does not follow theirs.
    pub async fn adopt_copied_key_set(&mut self) -> Result<(), AdminError> {
        if let Some((_, copy)) = self.collect_copies().await.longest
            && copy.get_checkpoint().key_set.body.supersedes(&self.network.key_set.body)
        {
            self.network.adopt_state(&copy.sealed.state);
        }
        self.adopt_attempted_key_set();
        self.repeat_key_replacements(None).map(drop)
    }

    /// Adopts `key_set` if it is later, without any replaced key in it. Returns whether it is later.
    fn adopt_reported_key_set(
        &mut self,
        key_set: &Signed<RegistryKeySet>,
    ) -> Result<bool, AdminError> {
        let is_later = self.network.adopt_signed_key_set(key_set);
        // A node with a new key halts when a peer sends it `key_set`, and then needs the successor.
        if self.repeat_key_replacements(None)? {
            self.check_node_addresses(&[])?;
            self.store_network()?;
        }
        Ok(is_later)
    }

    /// Returns the voters that answer, which are a majority, and the number of the next epoch. With
    /// `accepts_loss`, any one node may be the only holder of a write.
    async fn find_nodes(
        &mut self,
        client: &RegistryClient,
        accepts_loss: bool,
    ) -> Result<(Vec<Link>, u32), AdminError> {
        let probe_node = async |link: Link| loop {
            if let Ok(CopyResponse::Report(report)) = call_server(&link, &CopyRequest::PROBE).await
            {
                return (link, report);
            }
            sleep(RETRY_DELAY).await;
        };
        let mut probes =
            FuturesUnordered::from_iter(client.links().iter().cloned().map(probe_node));
        let (mut links, mut epoch_number) = (BTreeMap::new(), 0);
        let mut deadline = Instant::now() + MAJORITY_TIMEOUT;
        while let Ok(Some((link, report))) = timeout_at(deadline, probes.next()).await {
            if let Some(key_set) = &report.key_set
                && self.adopt_reported_key_set(key_set)?
            {
                client.accept_key_set(&self.network.key_set.body);
                probes = client.links().iter().cloned().map(probe_node).collect();
            }
            if report.epoch_number.saturating_sub(self.network.key_set.body.epoch.number)
                > MAX_EPOCH_STEP
            {
                continue;
            }
            let voters = self.network.key_set.body.list_voters();
            links.insert(report.node_index, link);
            links.retain(|index, _| voters.contains(index));
            epoch_number = epoch_number.max(report.epoch_number);
            if links.len() == voters.len() {
                deadline = deadline.min(Instant::now() + MINORITY_TIMEOUT);
            } else if links.len() == self.network.key_set.body.quorum_size() {
                let timeout = if accepts_loss { MAJORITY_TIMEOUT } else { MINORITY_TIMEOUT };
                deadline = Instant::now() + timeout;
            }
        }
        self.require_majority(links.len(), "the others do not answer".to_owned())?;
        let links = links.into_values().collect();
        Ok((links, epoch_number.max(self.network.key_set.body.epoch.number).saturating_add(1)))
    }

    /// Fails if the longest copy is of a fork that lacks the steward's copy. Nodes wait for the
    /// coordinators' copies but cannot ask the steward, so only such a fork can be served.
    async fn check_copies_agree(&self, links: &[&Link], copies: &Copies) -> Result<(), AdminError> {
        let (Some(own_copy), Some((holder, longest))) = (self.read_own_copy(), &copies.longest)
        else {
            return Ok(());
        };
        let (own, longest) = (own_copy.get_checkpoint(), longest.get_checkpoint());
        if own.epoch_number() != longest.epoch_number() || own.body == longest.body {
            return Ok(());
        }
        let check_node = async |link, checkpoint: &Checkpoint| {
            let response = call_node(link, &[CopyRequest::ReadLog(checkpoint.size)]).await;
            let Ok(CopyResponse::Log(log)) = response else { return None };
            History::from_node_log(&self.network.genesis, *log).ok()?.has_checkpoint(checkpoint)
        };
        let has_fork = async |link| {
            check_node(link, &longest.body).await == Some(true)
                && check_node(link, &own.body).await == Some(false)
        };
        if join_all(links.iter().copied().map(has_fork)).await.contains(&true) {
            return Err(AdminError::ConflictingCopy {
                holder: holder.clone(),
                size: own.body.size,
            });
        }
        Ok(())
    }

    /// Sends `requests` to each node in order, and returns the last response of those that complete
    /// them. Fails unless they are a majority.
    pub(super) async fn call_majority<'a>(
        &self,
        links: Vec<&'a Link>,
        requests: &[CopyRequest],
    ) -> Result<Vec<(&'a Link, CopyResponse)>, AdminError> {
        let (mut responses, mut reason) = (Vec::new(), String::new());
        let results = join_all(links.iter().map(|link| call_node(link, requests))).await;
        for (link, result) in links.into_iter().zip(results) {
            match result {
                Ok(response) => responses.push((link, response)),
                Err(error) => reason = format!("{}: {error}", link.endpoint().address),
            }
        }
        self.require_majority(responses.len(), reason).map(|()| responses)
    }

    fn require_majority(&self, node_count: usize, reason: String) -> Result<(), AdminError> {
        let quorum_size = self.network.key_set.body.quorum_size();
        if node_count < quorum_size {
            return Err(AdminError::NoMajority { node_count, quorum_size, reason });
        }
        Ok(())
    }
}

/// A node closes its connections when it stops serving, so a failed attempt is repeated.
async fn call_node(link: &Link, requests: &[CopyRequest]) -> Result<CopyResponse, String> {
    let mut last_error = LinkError::UnexpectedResponse;
    'attempts: for _ in 0..ATTEMPT_COUNT {
        let mut last_response = CopyResponse::Done;
        for request in requests {
            let result = tokio::select! {
                result = call_server(link, request) => result,
                () = wait_for_state_timeout(link, REQUEST_TIMEOUT) => {
                    return Err(format!("no response within {REQUEST_TIMEOUT:?}"));
                }
            };
            match result {
                Ok(response) => last_response = response,
                Err(error) => {
                    last_error = error;
                    sleep(RETRY_DELAY).await;
                    continue 'attempts;
                }
            }
        }
        return Ok(last_response);
    }
    Err(last_error.to_string())
}
