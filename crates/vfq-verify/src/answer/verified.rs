//! What verification establishes about an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::state::{OwnerRecord, RootSummary};
use vfq_plan::Plan;
use vfq_plan::query::Query;
use vfq_plan::table::ResultTable;

use super::logged::Uncertifiable;
use super::{
    AcceptedStatement, CommittedAnswer, Coverage, CoveragePolicy, CoverageReport, Exclusion,
    ExclusionReason, PROVE_NONE, Participants, ReportedReason, RoundContributions,
};
use crate::MAX_SCAN_GROUPS;
use crate::{VerifiedCheckpoint, VerifiedState};

/// A statement with the client's choices for answering it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The SQL text.
    pub sql: String,
    /// The resolution of its histograms.
    pub plan: Plan,
}

impl Statement {
    /// Creates a statement.
    pub fn new(sql: &str, plan: Plan) -> Self {
        Self { sql: sql.to_owned(), plan }
    }
}

/// What a result rests on, from weakest to strongest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// On-demand results, with no limit on what an owner can add without a row proof.
    OnDemand,
    /// On-demand results, with row proofs of the large contributions.
    OnDemandBounded,
    /// On-demand results, each with a row proof.
    OnDemandExact,
    /// Standing views, which only saved answers before version 4 have read.
    Standing,
}

/// What is known about the contributions to a result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Assurance {
    /// Each is authenticated and logged. Some have no row proof, or there is no contribution.
    Committed,
    /// Three certifiers attest that each equals the statement's result on its owner's committed rows.
    Certified,
    /// A row proof shows that of each.
    Proved,
}

/// The stage of a result that was computed from logged blocks in a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Finality {
    /// It awaits attestations.
    Pending,
    /// It stays Committed.
    Uncertifiable(Uncertifiable),
    /// Every contribution has its attestations.
    Certified,
}

/// Everything about an answer except its values. A refusal has only this.
#[derive(Debug, Clone)]
pub struct AnswerSummary {
    /// The checkpoint, with the owner roots that are current in it.
    pub state: VerifiedState,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// The share of a value above which a contribution has a row proof.
    pub max_unproved_share: f64,
    /// One or more statements. An owner that is excluded from one is included in none.
    pub statements: Vec<StatementSummary>,
    /// The owners that have retracted rows since an earlier attempt showed them the scans.
    pub retracting_owners: BTreeSet<OwnerId>,
}

/// One statement of an [`AnswerSummary`].
#[derive(Debug, Clone, PartialEq)]
pub struct StatementSummary {
    /// The statement.
    pub statement: Statement,
    /// What it means.
    pub query: Arc<Query>,
    /// The attributes that it reads.
    pub attributes: BTreeSet<AttributeId>,
    /// What its result rests on.
    pub basis: Basis,
    /// Its included and excluded owners.
    pub owners: CoverageReport,
    /// The included owners that have a row proof, ascending.
    pub proved: Vec<OwnerId>,
    /// The other included owners that have a row proof of their large cells, ascending.
    pub partly_proved: Vec<OwnerId>,
    /// The total count that each owner had claimed that is excluded because of its row proof.
    pub claimed_counts: BTreeMap<OwnerId, u64>,
    /// Has a value if the result is that of a pending or Certified file.
    pub finality: Option<Finality>,
    /// Whether the exclusion or the row proofs of uncertified owners have changed the pending result.
    pub has_changed: bool,
}

impl StatementSummary {
    /// Returns what is known about the contributions.
    pub fn assurance(&self) -> Assurance {
        match self.finality {
            _ if self.owners.included.is_empty() => Assurance::Committed,
            _ if self.proved == self.owners.included => Assurance::Proved,
            Some(Finality::Certified) => Assurance::Certified,
            _ => Assurance::Committed,
        }
    }
}

/// Results that equal the totals of the included owners' commitments, with enough coverage and
/// the row proofs that `max_unproved_share` requires.
///
/// Accessors that concern one statement refer to the first.
#[derive(Debug, Clone)]
pub struct VerifiedAnswer {
    pub(super) summary: AnswerSummary,
    pub(super) tables: Vec<ResultTable>,
    pub(super) committed: CommittedAnswer,
    /// The later checkpoints of a file, which log its results.
    pub(super) other_checkpoints: Vec<VerifiedCheckpoint>,
}

impl VerifiedAnswer {
    /// Holds what `vfq-legacy` has verified. Nothing else may call this, because it checks nothing.
    /// Such an answer has no [`Self::statements`].
    pub fn from_legacy_results(
        summary: AnswerSummary,
        tables: Vec<ResultTable>,
        legacy_checkpoints: Vec<VerifiedCheckpoint>,
    ) -> Self {
        let committed = CommittedAnswer {
            state: summary.state.clone(),
            policy: summary.policy,
            participants: Participants::new(&summary.state, summary.policy.scope, &[]),
            statements: Vec::new(),
            max_unproved_share: summary.max_unproved_share,
            evaluations: Vec::new(),
            retracting_owners: BTreeSet::new(),
        };
        Self { summary, tables, committed, other_checkpoints: legacy_checkpoints }
    }

    /// Adds the results of `other`, which has the same state. No contribution is kept.
    pub(super) fn append_results(&mut self, other: Self) {
        let share = &mut self.summary.max_unproved_share;
        *share = share.max(other.summary.max_unproved_share);
        self.summary.statements.extend(other.summary.statements);
        self.tables.extend(other.tables);
        self.committed.statements.clear();
    }

    /// Returns the checkpoint, the statements and their owners.
    pub fn summary(&self) -> &AnswerSummary {
        &self.summary
    }

    /// Returns the result of each statement.
    pub fn tables(&self) -> &[ResultTable] {
        &self.tables
    }

    /// Returns the contributions and the row proofs of each statement.
    pub fn statements(&self) -> &[AcceptedStatement] {
        self.committed.statements()
    }

    /// Iterates over the contributions to the scans of all statements.
    pub fn list_round_scans(&self) -> impl Iterator<Item = &RoundContributions> {
        self.statements().iter().flat_map(AcceptedStatement::round_scans)
    }

    /// Returns a copy to which row proofs can be added. It keeps only the whole proofs of the
    /// answer's own roots, and requires no other.
    pub fn to_committed(&self) -> CommittedAnswer {
        let mut committed = self.committed.clone();
        committed.discard_earlier_proofs();
        CommittedAnswer { max_unproved_share: PROVE_NONE, ..committed }
    }

    /// Returns whether every included owner of every statement has a row proof.
    pub fn is_proved(&self) -> bool {
        self.summary
            .statements
            .iter()
            .all(|statement| statement.proved == statement.owners.included)
    }

    /// Returns the checkpoint.
    pub fn checkpoint(&self) -> &VerifiedCheckpoint {
        self.summary.state.checkpoint()
    }

    /// Returns the answer's checkpoint and those that log the results of a file, by
    /// ascending size. The later ones extend the first, but could still begin a fork.
    pub fn list_checkpoints(&self) -> Vec<&VerifiedCheckpoint> {
        let mut checkpoints =
            Vec::from_iter(self.other_checkpoints.iter().chain([self.checkpoint()]));
        checkpoints.sort_by_key(|checkpoint| (checkpoint.size(), checkpoint.root()));
        checkpoints.dedup_by_key(|checkpoint| checkpoint.root());
        checkpoints
    }

    /// Returns the result.
    pub fn table(&self) -> &ResultTable {
        &self.tables[0]
    }

    /// Returns what the result rests on.
    pub fn basis(&self) -> Basis {
        self.summary.statements[0].basis
    }

    /// Returns the coverage.
    pub fn coverage(&self) -> Coverage {
        self.summary.statements[0].owners.coverage
    }

    /// Iterates over the roots of the included owners, by ascending owner id.
    pub fn included(&self) -> impl Iterator<Item = RootSummary> {
        self.summary.list_included_roots(&self.summary.statements[0])
    }

    /// Returns the excluded owners, ascending.
    pub fn excluded(&self) -> &[Exclusion] {
        &self.summary.statements[0].owners.excluded
    }

    /// Returns the owners included in any statement whose roots a fraud proof in `current`
    /// discredits, each with the log index of that proof. A later reset does not hide it.
    pub fn list_discredited_owners(&self, current: &VerifiedState) -> Vec<(OwnerId, u64)> {
        let owners = self.pair_included_records(current).filter_map(|(record, later)| {
            Some((record.id(), later.find_suspension(record.reset_count)?.entry_index))
        });
        owners.collect()
    }

    /// Returns the owners included in any statement that the steward has reset up to `current`,
    /// which withdraws the rows that the answer counts.
    pub fn list_reset_owners(&self, current: &VerifiedState) -> Vec<OwnerId> {
        let records = self.pair_included_records(current);
        let reset = records.filter(|(record, later)| later.reset_count > record.reset_count);
        reset.map(|(record, _)| record.id()).collect()
    }

    /// Iterates over the included owners, each with its record then and in `current`.
    fn pair_included_records<'a>(
        &'a self,
        current: &'a VerifiedState,
    ) -> impl Iterator<Item = (&'a OwnerRecord, &'a OwnerRecord)> {
        let AnswerSummary { state, statements, .. } = &self.summary;
        let included: BTreeSet<_> =
            statements.iter().flat_map(|statement| &statement.owners.included).collect();
        included.into_iter().filter_map(|&id| state.get_owner(id).zip(current.get_owner(id)))
    }
}

impl AnswerSummary {
    /// Iterates over the roots of the owners that `statement` includes, by ascending owner id.
    pub fn list_included_roots(
        &self,
        statement: &StatementSummary,
    ) -> impl Iterator<Item = RootSummary> {
        let owners = statement.owners.included.iter();
        owners.filter_map(|&owner| self.state.get_owner(owner)?.current_summary())
    }

    /// Returns the first statement whose coverage is below the threshold.
    pub fn find_uncovered_statement(&self) -> Option<&StatementSummary> {
        self.statements.iter().find(|statement| !self.policy.is_met_by(&statement.owners.coverage))
    }

    /// Returns the message of a refusal.
    pub fn describe_refusal(&self) -> String {
        let (statement, min_coverage) = (self.find_uncovered_statement(), self.policy.min_coverage);
        let coverage = statement.map(|other| other.owners.coverage.to_string()).unwrap_or_default();
        let reason = if statement.is_some_and(|other| other.owners.included.is_empty()) {
            "and no min_coverage admits an answer from no owner".to_owned()
        } else {
            format!("below min_coverage {min_coverage}")
        };
        let mut message = format!("refused: the answer would cover {coverage}, {reason}");
        let mut exclusions = self.statements.iter().flat_map(|other| &other.owners.excluded);
        let too_many_groups = ExclusionReason::Reported(ReportedReason::TooManyGroups);
        if exclusions.any(|exclusion| exclusion.reason == too_many_groups) {
            message += &format!(
                "; with more owners it would exceed {MAX_SCAN_GROUPS} groups: use fewer or coarser \
                 groups"
            );
        }
        message
    }
}
