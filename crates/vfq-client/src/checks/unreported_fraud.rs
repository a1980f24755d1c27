//! Keeps each fraud proof until the registry has logged or finally rejected it.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use vfq_core::ids::OwnerId;
use vfq_files::{FileError, FileFormat, create_private_directory};
use vfq_legacy::fraud::version2;
use vfq_replica::Rejection;
use vfq_verify::fraud::FraudProof;

use super::Finding;
use crate::{QueryError, Session};

const FORMAT: FileFormat = FileFormat { magic: b"vfq-unreported-fraud", version: 3 };
/// It has no shared proof, and is otherwise like [`FORMAT`].
const PREVIOUS_FORMAT: FileFormat = FileFormat { version: 2, ..FORMAT };
const LEGACY_FORMAT: FileFormat = FileFormat { version: 1, ..FORMAT };
const EXTENSION: &str = "proof";

/// The fraud proofs without a receipt. With a session file, they outlast the process.
pub(crate) struct UnreportedFraud {
    directory: Option<PathBuf>,
    /// Those that are not being submitted.
    proofs: Mutex<Vec<FraudProof>>,
    /// The repeated submissions.
    submissions: TaskTracker,
}

impl UnreportedFraud {
    /// Reads the proofs that earlier sessions have left beside `session_file`.
    pub fn load(session_file: Option<&Path>) -> Self {
        let directory = session_file.map(|path| path.with_added_extension("unreported"));
        let entries = directory.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let paths = entries.map(|entry| entry.path());
        let proofs = paths.filter(|path| path.extension() == Some(EXTENSION.as_ref()));
        let proofs = proofs.filter_map(|path| {
            read_proof(&path)
                .inspect_err(|error| tracing::warn!(%error, "cannot read a fraud proof"))
                .ok()
        });
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        let submissions = TaskTracker::new();
        submissions.close();
        Self { proofs: Mutex::new(proofs.collect()), directory, submissions }
    }

    /// Returns the proofs that the caller must submit again.
    pub fn take_proofs(&self) -> Vec<FraudProof> {
        std::mem::take(&mut self.proofs.lock())
    }

    /// Makes `proof` durable before it is submitted.
    pub fn store_proof(&self, proof: &FraudProof) -> Result<(), FileError> {
        let Some(directory) = &self.directory else { return Ok(()) };
        create_private_directory(directory)?;
        FORMAT.write(&get_path(directory, proof), proof)
    }

    /// Keeps `proof` if a later submission may succeed where one has failed with `error`.
    pub fn record_submission(&self, proof: &FraudProof, error: Option<&QueryError>) {
        let is_final = error.is_none_or(|error| match error {
            QueryError::Rejected(Rejection::RequestExpired { .. }) => false,
            QueryError::Rejected(rejection) => rejection.retry_after_ms().is_none(),
            _ => false,
        });
        if !is_final {
            self.proofs.lock().push(proof.clone());
        } else if let Some(directory) = &self.directory {
            // A file that stays is submitted again, and then rejected.
            std::fs::remove_file(get_path(directory, proof)).ok();
        }
    }
}

impl Session {
    /// Waits until each stored fraud proof that a query has submitted again has a receipt or has
    /// failed. No query waits for them, so a program can call this before it exits.
    pub async fn wait_for_stored_reports(&self) {
        self.unreported_fraud().submissions.wait().await;
    }

    /// Starts to submit the fraud proofs that earlier queries could not report.
    pub(super) fn start_stored_reports(&self) {
        for proof in self.unreported_fraud().take_proofs() {
            let session = self.clone();
            self.unreported_fraud().submissions.spawn(async move {
                log_finding(
                    proof.claim.owner(),
                    session.record_fraud(&session.state(), proof).await,
                );
            });
        }
    }
}

pub(super) fn log_finding(owner: OwnerId, finding: Finding) {
    match finding {
        Finding::Fraud { report: Ok(log_index), .. } => {
            tracing::info!(%owner, log_index, "reported a contribution that a row proof contradicts");
        }
        Finding::Fraud { report: Err(error), .. } => {
            tracing::warn!(%owner, %error, "cannot report a false contribution");
        }
        _ => {}
    }
}

fn read_proof(path: &Path) -> Result<FraudProof, FileError> {
    let Ok(legacy) = LEGACY_FORMAT.read::<version2::FraudProof>(path) else {
        return PREVIOUS_FORMAT.read(path).or_else(|_| FORMAT.read(path));
    };
    legacy.to_current().ok_or_else(|| FileError::invalid(path, "the proof opens a removed view"))
}

fn get_path(directory: &Path, proof: &FraudProof) -> PathBuf {
    let root = &proof.claim.root.signed.body;
    directory.join(format!("owner-{}-version-{}.{EXTENSION}", root.owner, root.version))
}
