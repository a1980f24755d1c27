//! What verification establishes about an answer.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::plan::Plan;
use vfq_core::root::OwnerRoot;
use vfq_core::table::ResultTable;

use super::{
    Coverage, CoveragePolicy, CoverageReport, Exclusion, ExclusionReason, ReportedReason,
    RoundContributions, ScanContributions,
};
use crate::proof::MAX_SCAN_GROUPS;
use crate::{VerifiedCheckpoint, VerifiedState};

/// A statement with the client's choices for answering it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The SQL text.
    pub sql: String,
    /// Where owners take their contributions from.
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
    /// An on-demand view, without a cross-check.
    OnDemand,
    /// An on-demand view, within the bounds that each owner's standing views set.
    OnDemandBounded,
    /// An on-demand view, equal to what each owner's standing views determine.
    OnDemandExact,
    /// Standing views only.
    Standing,
}

/// Everything about an answer except its values. A refusal has only this.
#[derive(Debug, Clone)]
pub struct AnswerSummary {
    /// The checkpoint, with the owner roots that are current in it.
    pub state: VerifiedState,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// One or more statements. An owner that is excluded from one is included in none.
    pub statements: Vec<StatementSummary>,
}

/// One statement of an [`AnswerSummary`].
#[derive(Debug, Clone, PartialEq)]
pub struct StatementSummary {
    /// The statement.
    pub statement: Statement,
    /// The attributes that it reads.
    pub attributes: BTreeSet<AttributeId>,
    /// The weakest basis among its scans.
    pub basis: Basis,
    /// Its included and excluded owners.
    pub owners: CoverageReport,
}

/// Results that equal the totals of the included owners' committed views, with enough coverage.
///
/// Accessors that concern one statement refer to the first.
#[derive(Debug, Clone)]
pub struct VerifiedAnswer {
    pub(super) summary: AnswerSummary,
    pub(super) tables: Vec<ResultTable>,
    pub(super) contributions: Vec<ScanContributions>,
    pub(super) round_contributions: Vec<RoundContributions>,
}

impl VerifiedAnswer {
    /// Returns the checkpoint, the statements and their owners.
    pub fn summary(&self) -> &AnswerSummary {
        &self.summary
    }

    /// Returns the result of each statement.
    pub fn tables(&self) -> &[ResultTable] {
        &self.tables
    }

    /// Returns the inputs from which the answer can be verified again.
    pub fn contributions(&self) -> &[ScanContributions] {
        &self.contributions
    }

    /// Returns the same for the scans that owners answered in a round.
    pub fn round_contributions(&self) -> &[RoundContributions] {
        &self.round_contributions
    }

    /// Returns the checkpoint.
    pub fn checkpoint(&self) -> &VerifiedCheckpoint {
        self.summary.state.checkpoint()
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
    pub fn included(&self) -> impl Iterator<Item = &OwnerRoot> {
        self.summary.list_included_roots(&self.summary.statements[0])
    }

    /// Returns the excluded owners, ascending.
    pub fn excluded(&self) -> &[Exclusion] {
        &self.summary.statements[0].owners.excluded
    }

    /// Returns the owners included in any statement whose roots a fraud proof in `current`
    /// discredits, each with the log index of that proof. A later reset does not hide it.
    pub fn list_discredited_owners(&self, current: &VerifiedState) -> Vec<(OwnerId, u64)> {
        let AnswerSummary { state, statements, .. } = &self.summary;
        let included: BTreeSet<_> =
            statements.iter().flat_map(|statement| &statement.owners.included).collect();
        let find_proof = |&owner| {
            let reset_count = state.get_owner(owner)?.reset_count;
            Some((owner, current.get_owner(owner)?.find_suspension(reset_count)?.entry_index))
        };
        included.into_iter().filter_map(find_proof).collect()
    }
}

impl AnswerSummary {
    /// Iterates over the roots of the owners that `statement` includes, by ascending owner id.
    pub fn list_included_roots(
        &self,
        statement: &StatementSummary,
    ) -> impl Iterator<Item = &OwnerRoot> {
        let owners = statement.owners.included.iter();
        owners.filter_map(|&owner| self.state.get_owner(owner)?.current_root())
    }

    /// Returns the first statement whose coverage is below the threshold.
    pub fn find_uncovered_statement(&self) -> Option<&StatementSummary> {
        self.statements.iter().find(|statement| !self.policy.is_met_by(&statement.owners.coverage))
    }

    /// Returns the message of a refusal.
    pub fn describe_refusal(&self) -> String {
        let coverage =
            self.find_uncovered_statement().map(|other| other.owners.coverage.to_string());
        let (coverage, min_coverage) = (coverage.unwrap_or_default(), self.policy.min_coverage);
        let mut message = format!(
            "refused: the answer would cover {coverage}, below min_coverage {min_coverage}"
        );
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
