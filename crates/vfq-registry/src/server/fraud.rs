//! Verifies fraud proofs, which never enter the log, and signs their reports.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{Mutex, Semaphore};
use vfq_core::entry::{EvidenceSubject, FraudReport, MAX_WRITE_BYTES};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::SecretKey;
use vfq_panic::catch_panic;
use vfq_protocol::limits::MAX_EVIDENCE_BYTES;
use vfq_protocol::{RequestError, Response};
use vfq_replica::{Replica, verify_fraud_proof};

use super::driver::DriverHandle;
use super::service_state::{RequestResult, build_out_of_service_error};

const MAX_VERIFIED_REPORT_COUNT: usize = 256;

/// Serves one client. Clones share its quota.
#[derive(Clone)]
pub(super) struct FraudVerifier {
    key: SecretKey,
    /// The latest valid reports of all clients. A verification can outlast its client's timeout,
    /// and the retry then finds its result here.
    verified_reports: Arc<parking_lot::Mutex<VecDeque<FraudReport>>>,
    /// For proofs of at most [`MAX_WRITE_BYTES`], and for larger ones, which can take minutes.
    queues: [EvidenceQueue; 2],
}

#[derive(Clone)]
struct EvidenceQueue {
    free_bytes: Arc<Semaphore>,
    /// Held during a verification.
    lock: Arc<Mutex<()>>,
}

impl Default for EvidenceQueue {
    fn default() -> Self {
        Self { free_bytes: Arc::new(Semaphore::new(2 * MAX_EVIDENCE_BYTES)), lock: Arc::default() }
    }
}

impl FraudVerifier {
    pub fn new(key: SecretKey) -> Self {
        Self { key, verified_reports: Arc::default(), queues: Default::default() }
    }

    pub fn clone_with_new_quota(&self) -> Self {
        Self { queues: Default::default(), ..self.clone() }
    }

    /// A cancellation ends only the wait for the queue, and not a verification.
    pub async fn sign_report(
        &self,
        driver: &DriverHandle,
        subject: EvidenceSubject,
        evidence: Bytes,
    ) -> RequestResult {
        let queue = &self.queues[usize::from(evidence.len() > MAX_WRITE_BYTES)];
        let permit = queue.free_bytes.clone().try_acquire_many_owned(evidence.len() as u32);
        let permit = permit.map_err(|_| {
            RequestError::Overloaded("too much of this key's evidence is queued".into())
        })?;
        let guards = (permit, queue.lock.clone().lock_owned().await);
        // The task must not own a `DriverHandle`, which would keep the node from stopping.
        let log = driver.get_latest_log().ok_or_else(build_out_of_service_error)?;
        let (verifier, state) = (self.clone(), log.sealed.state.clone());
        let verification = tokio::task::spawn_blocking(move || {
            let _guards = guards;
            let verify = || verifier.verify_evidence(&state, subject, &evidence);
            catch_panic("a fraud proof", verify)
                .map_err(|panic| RequestError::Unavailable(panic.to_string()))?
        });
        verification.await.map_err(|_| build_out_of_service_error())?
    }

    fn verify_evidence(
        &self,
        state: &Replica,
        subject: EvidenceSubject,
        evidence: &Bytes,
    ) -> RequestResult {
        let catalog = state.catalog();
        // After a rejection, the session would delete the proof.
        if catalog.format_version() < FormatVersion::V5 {
            return Err(RequestError::Unavailable(
                "a fraud report needs format version 5: run `vfq steward upgrade`".into(),
            ));
        }
        let report = FraudReport::new(subject, evidence);
        let signature = report.sign(catalog, &self.key);
        let signature = signature
            .ok_or_else(|| RequestError::Unavailable("the registry node is no voter".into()))?;
        if !self.verified_reports.lock().contains(&report) {
            verify_fraud_proof(catalog, &report.subject, evidence)
                .map_err(RequestError::Rejected)?;
            let mut reports = self.verified_reports.lock();
            reports.push_front(report);
            reports.truncate(MAX_VERIFIED_REPORT_COUNT);
        }
        Ok(Response::FraudSignatures(vec![signature]))
    }
}
