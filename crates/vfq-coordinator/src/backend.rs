//! The services that all requests and rounds of a coordinator share.

use std::sync::Arc;

use tokio_util::task::TaskTracker;
use vfq_net::RegistryClient;
use vfq_protocol::Response;

use crate::certifiers::CertifierLinks;
use crate::driver::LaneHandle;
use crate::mirror::{Copier, Mirror};
use crate::nonces::NonceBatcher;
use crate::owners::OwnerShards;
use crate::row_proofs::RowProofRelay;
use crate::submission_window::SubmissionWindow;

/// The parts of a coordinator that requests use.
pub struct Backend {
    pub mirror: Arc<Mirror>,
    pub registry: RegistryClient,
    pub submissions: SubmissionWindow,
    pub copier: Option<Arc<Copier>>,
    pub certifiers: Arc<CertifierLinks>,
    pub nonces: NonceBatcher,
    pub owners: OwnerShards,
    pub lanes: LaneHandle,
    pub row_proofs: RowProofRelay,
    /// Closed once the coordinator shuts down.
    pub open_requests: TaskTracker,
    #[cfg(feature = "simulation")]
    pub fault_hook: Option<Arc<dyn crate::fault::FaultHook>>,
}

impl Backend {
    /// Without the feature `simulation`, this returns `response` unchanged.
    pub fn apply_fault_hook(&self, response: Response) -> Response {
        #[cfg(feature = "simulation")]
        if let Some(hook) = &self.fault_hook {
            let mut altered = response;
            hook.alter_response(&mut altered);
            return altered;
        }
        response
    }
}
