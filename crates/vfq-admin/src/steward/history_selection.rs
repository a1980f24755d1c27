//! Chooses what a new epoch continues from: the longest copy, or the log of a node.

use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::keys::PublicKey;
use vfq_net::Link;
use vfq_registry::VerificationError;
use vfq_registry::log_copy::{CopyRequest, CopyResponse, History, SignedSnapshot};
use vfq_verify::VerifiedCheckpoint;

use super::Steward;
use super::log_copies::Copies;
use super::losses::Losses;
use crate::{AdminError, Membership};

impl Steward {
    /// Returns the history to continue, and a description of its source.
    pub(super) async fn select_history(
        &self,
        links: Vec<&Link>,
        Copies { longest, .. }: Copies,
        losses: &mut Losses,
    ) -> Result<(String, History), AdminError> {
        let checkpoint = longest.as_ref().map(|(_, copy)| copy.get_checkpoint());
        let (keys, mut node_logs) = self.read_node_logs(links, checkpoint).await?;
        // Complete copies hold every confirmed write, so the nodes then add nothing that is needed.
        let mut unproved_logs = Vec::new();
        if losses.is_loss_possible() {
            let nodes = self.network.iter_nodes().map(|(node, _)| &node.party);
            for party in nodes.filter(|party| !keys.contains(&party.public_key)) {
                losses.record_note(format!(
                    "Possibly lost: writes that only node {:?} held, which has sent no valid log.",
                    party.name
                ));
            }
            if let Some((_, copy)) = &longest {
                unproved_logs = take_unproved_logs(&mut node_logs, copy);
            }
        }
        unproved_logs.extend(History::select_node_log(node_logs, checkpoint));
        match (History::select_node_log(unproved_logs, None), &longest) {
            (Some(history), _) => {
                if let Some((holder, copy)) = &longest
                    && is_unproved(&history, copy.get_checkpoint())
                {
                    losses.record_note(format!(
                        "Possibly lost: writes in the copy of {holder}. The nodes' log is longer, \
                         but lacks the tiles that prove it to be of the same history."
                    ));
                }
                Ok(("the log of the nodes".to_owned(), history))
            }
            (None, Some((holder, copy))) => {
                Ok((format!("the copy of {holder}"), History::from_copy(copy.clone())))
            }
            (None, None) => Err(build_missing_log_error()),
        }
    }

    /// Returns the most up-to-date valid log of a node, whatever the copies hold.
    pub(super) async fn read_latest_node_log(
        &self,
        links: Vec<&Link>,
    ) -> Result<History, AdminError> {
        let (_, node_logs) = self.read_node_logs(links, None).await?;
        History::select_node_log(node_logs, None).ok_or_else(build_missing_log_error)
    }

    /// Returns the keys of the nodes with valid logs, and those logs. Without the `checkpoint` of a
    /// copy, an invalid log is an error.
    async fn read_node_logs(
        &self,
        links: Vec<&Link>,
        checkpoint: Option<&SignedCheckpoint>,
    ) -> Result<(Vec<PublicKey>, Vec<History>), AdminError> {
        let request = CopyRequest::ReadLog(checkpoint.map_or(0, |checkpoint| checkpoint.body.size));
        let reject_log = |link: &Link, error: VerificationError| {
            let address = link.endpoint().address.clone();
            checkpoint.map(drop).ok_or(AdminError::InvalidNodeLog { address, error: error.into() })
        };
        let (mut senders, mut logs) = (Vec::new(), Vec::new());
        for (link, response) in self.call_majority(links, &[request]).await? {
            let CopyResponse::Log(log) = response else { continue };
            match History::from_node_log(&self.network.genesis, *log) {
                Ok(log) => {
                    senders.push(link);
                    logs.push(log);
                }
                Err(error) => reject_log(link, error)?,
            }
        }
        let (trust, quorum_size) =
            (self.build_copy_trust(), self.network.key_set.body.quorum_size());
        let is_valid = |checkpoint: &_| VerifiedCheckpoint::verify(&trust, checkpoint).is_ok();
        let verdicts = Vec::from_iter(logs.iter().map(|log| log.is_authentic(&logs, quorum_size)));
        let mut valid_logs = Vec::new();
        for ((link, log), is_authentic) in senders.into_iter().zip(logs).zip(verdicts) {
            if !is_authentic {
                reject_log(link, VerificationError::UnsignedSnapshot)?;
            } else if log.get_checkpoint().is_none_or(is_valid)
                && self.network.can_continue_from(log.get_signed_state())
            {
                valid_logs.push((link.endpoint().public_key, log));
            }
        }
        Ok(valid_logs.into_iter().unzip())
    }
}

/// Removes and returns the `node_logs` that a quorum has signed beyond `copy`, and of which nothing
/// shows whether they extend it. A missing tile is far more likely than a signed fork.
fn take_unproved_logs(node_logs: &mut Vec<History>, copy: &SignedSnapshot) -> Vec<History> {
    let (checkpoint, membership) =
        (copy.get_checkpoint(), Membership::from_state(&copy.sealed.state));
    let is_fork = |log: &History| {
        log.get_signed_state().tree_size() > checkpoint.body.size
            && log.get_signed_state().catalog().key_set().body.epoch.number
                == checkpoint.epoch_number()
            && log.has_checkpoint(&checkpoint.body) == Some(false)
    };
    if node_logs.iter().any(is_fork) {
        return Vec::new();
    }
    let may_extend_copy = |log: &mut History| {
        is_unproved(log, checkpoint) && membership.list_unlogged(log.get_state()).is_empty()
    };
    node_logs.extract_if(.., may_extend_copy).collect()
}

fn is_unproved(log: &History, checkpoint: &SignedCheckpoint) -> bool {
    let key_set = &log.get_state().catalog().key_set().body;
    key_set.epoch.number == checkpoint.epoch_number()
        && !key_set.is_replaced_by(&checkpoint.key_set.body)
        && log.has_checkpoint(&checkpoint.body).is_none()
}

fn build_missing_log_error() -> AdminError {
    AdminError::Unavailable("no node has sent a valid log".into())
}
