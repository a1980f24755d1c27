//! The steward's connection to the registry. It bypasses the coordinators, so none of them can
//! delay a revocation, and all of them can be replaced.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use vfq_core::entry::Write;
use vfq_core::hash::Hash;
use vfq_core::keys::SecretKey;
use vfq_net::RegistryClient;
use vfq_net::protocol::{Request, RequestError, Response};
use vfq_replica::{Replica, SealedReplica};
use vfq_verify::{Trust, VerifiedCheckpoint, verify_receipt, verify_sealed_state};

use crate::{AdminError, Network};

const STATE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_PIPELINED_WRITES: usize = 1024;

pub(crate) struct RegistrySession {
    client: RegistryClient,
    trust: Trust,
    /// The size of the latest checkpoint that the steward has seen.
    known_size: u64,
}

impl RegistrySession {
    pub fn new(network: &Network, steward_key: &SecretKey) -> Self {
        let client = RegistryClient::new(&network.membership.list_registry_nodes(), steward_key);
        Self { client, trust: network.build_trust(), known_size: network.checkpoint_size }
    }

    /// Accepts a log that is shorter than the steward has seen it.
    pub fn accept_rollback(&mut self) {
        self.known_size = 0;
    }

    /// Returns whether the registry reports that the log of `tree_size` leaves has `checkpoint`.
    pub async fn has_checkpoint(&self, checkpoint: &VerifiedCheckpoint, tree_size: u64) -> bool {
        let proof = self.client.prove_consistency(checkpoint.size(), tree_size).await;
        proof.is_ok_and(|proof| proof.root == checkpoint.root())
    }

    /// Returns the leader's verified state, which includes every write of this steward.
    pub async fn fetch_state(&self) -> Result<Replica, AdminError> {
        let deadline = Instant::now() + STATE_TIMEOUT;
        loop {
            match self.request_state().await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                result => return result,
            }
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
        let Response::Snapshot { checkpoint, state, .. } =
            self.client.call(Request::Follow).await?
        else {
            return Err(build_unavailable_error("the node sent no snapshot"));
        };
        let sealed = SealedReplica { checkpoint: *checkpoint, state: *state };
        let size =
            verify_sealed_state(&self.trust, &sealed).map_err(build_unavailable_error)?.size();
        if size < self.known_size {
            return Err(AdminError::RolledBack { size, known_size: self.known_size });
        }
        Ok(sealed.state)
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
