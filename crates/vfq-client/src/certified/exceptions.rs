//! Finds and remembers the owners that have lied in an entry that certifiers cannot rebuild.
//!
//! Only this analyst's tags attribute such a lie. An analyst and a coordinator could forge those
//! against an honest owner, so the registry accepts no report, and the exclusion is local.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use vfq_core::ids::OwnerId;
use vfq_files::{FileError, create_private_directory, open_private_file};
use vfq_protocol::row_proofs::Priority;
use vfq_verify::answer::{CommittedAnswer, ExclusionReason, PROVE_ALL, ReportedReason};

use crate::row_proofs::ProofFetch;
use crate::{Answer, Session};

/// The longest wait for the row proofs of the excepted contributions.
const PROOF_TIMEOUT: Duration = Duration::from_secs(30);

/// The owners whose rows have contradicted a contribution. With a session file, each has an empty
/// file that is named by its identifier.
pub(crate) struct ContradictedOwners {
    directory: Option<PathBuf>,
    owners: Mutex<BTreeSet<OwnerId>>,
}

impl ContradictedOwners {
    /// Reads the owners that earlier sessions have recorded beside `session_file`.
    pub fn load(session_file: Option<&Path>) -> Self {
        let directory = session_file.map(|path| path.with_added_extension("contradicted"));
        let entries = directory.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let owners = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        Self { owners: Mutex::new(owners.map(OwnerId).collect()), directory }
    }

    /// Excludes them from `answer`, unless it is at a pin, whose numbers must not change.
    pub fn exclude_owners(&self, answer: &mut CommittedAnswer) {
        if answer.state().get_pin().is_some() {
            return;
        }
        for &owner in &*self.owners.lock() {
            let mut statements = answer.statements().iter();
            if statements.any(|statement| !statement.list_logged_cells(owner).is_empty()) {
                answer.report_exclusion(owner, ReportedReason::CrossCheckFailed);
            }
        }
    }

    fn add_owner(&self, owner: OwnerId) -> Result<(), FileError> {
        self.owners.lock().insert(owner);
        let Some(directory) = &self.directory else { return Ok(()) };
        create_private_directory(directory)?;
        let path = directory.join(owner.to_string());
        open_private_file(&path).map(drop).map_err(FileError::with_path(&path))
    }
}

impl Session {
    /// Asks `owners` to prove their contributions to `answer`, and records those that contradict them.
    pub(super) async fn check_excepted_owners(&self, answer: &Answer, owners: &BTreeSet<OwnerId>) {
        let Ok(mut committed) = answer.to_committed().require_proofs(PROVE_ALL) else { return };
        let mut missing = committed.list_missing_proofs().unwrap_or_default();
        missing.iter_mut().for_each(|it| it.owners.retain(|owner| owners.contains(owner)));
        missing.retain(|it| !it.owners.is_empty());
        let mut fetch = ProofFetch::new(self, &answer.summary().state, &missing, Priority::Save);
        let stats = &mut Default::default();
        let proofs = fetch.run(stats, drop, |proof| committed.add_row_proof(proof));
        timeout(PROOF_TIMEOUT, proofs).await.ok();
        for &owner in owners {
            if committed.get_exclusion(owner) == Some(ExclusionReason::CrossCheckFailed) {
                tracing::warn!(%owner, "the owner's rows contradict its contribution; later answers exclude it");
                if let Err(error) = self.contradicted_owners().add_owner(owner) {
                    tracing::warn!(%error, "cannot store the exclusion");
                }
            }
        }
    }
}
