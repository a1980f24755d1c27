//! Finds and remembers the owners that have lied in an entry that certifiers cannot rebuild.
//!
//! Only this analyst's tags attribute such a lie. An analyst and a coordinator could forge those
//! against an honest owner, so the registry accepts no report, and the exclusion is local.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use vfq_core::ids::OwnerId;
use vfq_files::{create_private_directory, write_atomically};
use vfq_protocol::row_proofs::Priority;
use vfq_verify::answer::{CommittedAnswer, ExclusionReason, PROVE_ALL, ReportedReason};

use crate::row_proofs::ProofFetch;
use crate::{Answer, Session};

/// The longest wait for the row proofs of the excepted contributions.
const PROOF_TIMEOUT: Duration = Duration::from_secs(30);

/// The owners whose rows have contradicted a contribution, each with its `reset_count` at that time.
/// With a session file, each has a file that is named by its identifier and holds that count.
pub(crate) struct ContradictedOwners {
    directory: Option<PathBuf>,
    /// An earlier release stored no count.
    reset_counts: Mutex<BTreeMap<OwnerId, Option<u32>>>,
}

impl ContradictedOwners {
    /// Reads the owners that earlier sessions have recorded beside `session_file`.
    pub fn load(session_file: Option<&Path>) -> Self {
        let directory = session_file.map(|path| path.with_added_extension("contradicted"));
        let entries = directory.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let reset_counts = entries.filter_map(|entry| {
            let owner = OwnerId(entry.file_name().to_str()?.parse().ok()?);
            let text = std::fs::read_to_string(entry.path()).unwrap_or_default();
            Some((owner, text.trim().parse().ok()))
        });
        Self { reset_counts: Mutex::new(reset_counts.collect()), directory }
    }

    /// Excludes those that were not reset since from `answer`, unless it is at a pin, whose numbers
    /// must not change.
    pub fn exclude_owners(&self, answer: &mut CommittedAnswer) {
        if answer.state().get_pin().is_some() {
            return;
        }
        let reset_counts = self.reset_counts.lock().clone();
        for (owner, reset_count) in reset_counts {
            let Some(record) = answer.state().get_owner(owner) else { continue };
            match reset_count {
                Some(reset_count) if reset_count < record.reset_count => continue,
                Some(_) => {}
                None => self.add_owner(owner, record.reset_count),
            }
            let mut statements = answer.statements().iter();
            if statements.any(|statement| !statement.list_logged_cells(owner).is_empty()) {
                answer.report_exclusion(owner, ReportedReason::CrossCheckFailed);
            }
        }
    }

    fn add_owner(&self, owner: OwnerId, reset_count: u32) {
        let mut reset_counts = self.reset_counts.lock();
        let stored_count = reset_counts.entry(owner).or_default();
        // A lie in an old answer must not end the exclusion for a later one.
        if *stored_count >= Some(reset_count) {
            return;
        }
        *stored_count = Some(reset_count);
        let Some(directory) = &self.directory else { return };
        let (path, text) = (directory.join(owner.to_string()), format!("{reset_count}\n"));
        let result = create_private_directory(directory)
            .and_then(|()| write_atomically(&path, text.as_bytes()));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store the exclusion");
        }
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
                let record = answer.summary().state.get_owner(owner);
                let reset_count = record.expect("the answer includes the owner").reset_count;
                self.contradicted_owners().add_owner(owner, reset_count);
            }
        }
    }
}
