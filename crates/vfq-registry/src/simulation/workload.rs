//! Owners that publish one root after another, and retry each until they hold its receipt.

use tokio::sync::oneshot::{self, error::TryRecvError};
use vfq_core::encoding::encode;
use vfq_core::entry::{Genesis, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::SecretKey;
use vfq_core::sync::Receipt;
use vfq_protocol::RequestError;
use vfq_replica::testing::{TestRegistry, derive_key};

use super::checker::Violation;
use crate::node::sequencer::AuthenticatedWrite;

const RETRY_TIMEOUT_MS: u64 = 700;

pub(super) struct Workload {
    /// Tracks each owner's latest root, so that the next one can be built.
    model: TestRegistry,
    owners: Vec<Owner>,
}

struct Owner {
    key: SecretKey,
    unconfirmed_write: Option<Write>,
    attempt: Option<Attempt>,
}

struct Attempt {
    deadline_ms: u64,
    outcome: oneshot::Receiver<Result<Receipt, RequestError>>,
}

impl Workload {
    pub fn new(genesis: Genesis) -> Self {
        let keys = (0..genesis.owners.len() as u32).map(|index| derive_key("owner", index));
        let owners =
            keys.map(|key| Owner { key, unconfirmed_write: None, attempt: None }).collect();
        Self { model: TestRegistry::from_genesis(genesis), owners }
    }

    /// Ends the attempts that are answered or overdue, and returns the confirmed writes.
    pub fn collect_receipts(&mut self, now_ms: u64) -> Result<Vec<(Write, Receipt)>, Violation> {
        let mut confirmed_writes = Vec::new();
        for owner in &mut self.owners {
            let Some(mut attempt) = owner.attempt.take() else { continue };
            match attempt.outcome.try_recv() {
                Ok(Ok(receipt)) => {
                    confirmed_writes.push((owner.unconfirmed_write.take().unwrap(), receipt))
                }
                Ok(Err(RequestError::Rejected(rejection))) => {
                    return Err(Violation::RejectedWrite(rejection.to_string()));
                }
                Err(TryRecvError::Empty) if now_ms < attempt.deadline_ms => {
                    owner.attempt = Some(attempt)
                }
                Ok(Err(_)) | Err(_) => {}
            }
        }
        Ok(confirmed_writes)
    }

    /// Returns a submission for each owner that has none in progress.
    pub fn start_attempts(&mut self, now_ms: u64) -> Vec<AuthenticatedWrite> {
        let mut submissions = Vec::new();
        for (id, owner) in
            (0..).map(OwnerId).zip(&mut self.owners).filter(|(_, owner)| owner.attempt.is_none())
        {
            let write = owner.unconfirmed_write.get_or_insert_with(|| {
                let (root, proof) = self.model.build_uncommitted_root(id, 1);
                let write = Write::sign_root(root, proof, self.model.state().network(), &owner.key);
                self.model.apply_write(&write).unwrap();
                write
            });
            let (reply, outcome) = oneshot::channel();
            owner.attempt = Some(Attempt { deadline_ms: now_ms + RETRY_TIMEOUT_MS, outcome });
            submissions.push(AuthenticatedWrite { encoded_write: encode(write).into(), reply });
        }
        submissions
    }
}
