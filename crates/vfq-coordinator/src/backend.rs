//! The services that all requests and rounds of a coordinator share.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;
use vfq_net::RegistryClient;
use vfq_protocol::{Request, Response};

use crate::fan_out::FanOut;
use crate::mirror::{Copier, Mirror};
use crate::nonces::NonceBatcher;
use crate::row_proofs::RowProofRelay;

/// The parts of a coordinator that requests use.
pub struct Backend {
    pub mirror: Arc<Mirror>,
    pub registry: RegistryClient,
    pub copier: Option<Arc<Copier>>,
    pub nonces: NonceBatcher,
    pub fan_out: FanOut,
    /// The memory that the results of rounds may still take, in bytes.
    pub free_memory_bytes: Arc<Semaphore>,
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

    /// Like [`Self::apply_fault_hook`], for a request to the registry.
    pub fn alter_registry_request(&self, request: Request) -> Request {
        #[cfg(feature = "simulation")]
        if let Some(hook) = &self.fault_hook {
            let mut altered = request;
            hook.alter_registry_request(&mut altered);
            return altered;
        }
        request
    }
}
