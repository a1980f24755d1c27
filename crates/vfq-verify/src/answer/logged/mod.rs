//! Verifies pending and Certified answers. `docs/certified-answers.md` is the specification.
//!
//! A pending answer shows that the log commits to its cells. Only its author vouches that they are
//! the owners', because a tag convinces nobody else. In a Certified answer, three certifiers have
//! rebuilt each entry from the owners' signed replies, and verified the owners' certificates.

mod attestations;
mod group;
mod log;
mod saved_rounds;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vfq_certificate::{MAX_CONJUNCTION_COUNT, is_covered};
use vfq_core::attestation::{AttestationProofs, REQUIRED_ATTESTATION_COUNT};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::{AttributeId, OwnerId, PinId};
use vfq_core::keys::{PublicKey, Signable};
use vfq_core::schema::Attribute;
use vfq_core::state::StateDelta;
use vfq_core::sync::StateUpdate;
use vfq_plan::query::Query;

pub use self::attestations::{Certification, verify_attestation};
pub use self::group::{CountedEntry, LoggedGroup, SavedBlock, SavedEntry};
use self::log::VerifiedLog;
pub use self::saved_rounds::{SavedRound, select_scans};
use super::{
    AnswerError, AnswerVerifier, Basis, CoveragePolicy, Finality, GroupBudget, PROVE_ALL,
    PROVE_NONE, ReportedReason, RowProofVerifier, StatementSummary, VerifiedAnswer,
};
use crate::row_proof::RowProof;
use crate::{SyncError, Trust, VerifiedState};

/// The most statements in one file.
pub const MAX_FILE_STATEMENTS: usize = 4_096;

/// The [`GroupBudget`] of a certifier that summarizes a file. A group or a row takes a few hundred
/// bytes of memory.
pub const MAX_SUMMARIZED_GROUPS: usize = 1 << 22;

/// Resolves a statement against a schema, or returns what is wrong with it.
pub type Parser<'a> = &'a dyn Fn(&str, &[Attribute]) -> Result<Query, String>;

/// The inputs of a pending or Certified answer. The analyst signs them, because they stay valid
/// when an owner is excluded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoggedAnswer<
    Proofs = BTreeMap<(u32, OwnerId), RowProof>,
    AuthorState = Option<StateUpdate>,
    MaskFlag = bool,
> {
    /// The key of the analyst who accepted the answer.
    pub author: PublicKey,
    /// The checkpoint and the registry state that it seals.
    pub state: StateUpdate,
    /// The pin of a historical answer, and its state.
    pub pin: Option<(PinId, StateDelta)>,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// Whoever shows the results masks the aggregates over fewer records.
    pub min_cell_count: Option<u64>,
    /// The statements. Only a study has several groups.
    pub groups: Vec<LoggedGroup>,
    /// A later checkpoint, with a prefix for `state` and for each entry, by ascending size.
    pub proofs: AttestationProofs,
    /// The row proofs that replace logged cells and their attestations, by the index of the
    /// statement among those of all groups, and by owner. File version 1 has none.
    pub row_proofs: Proofs,
    /// A later state that lists `author`, if the analyst has rotated its key since `state`. File
    /// version 1 has none.
    pub author_state: AuthorState,
    /// Whether the groups come from a masked file of version 1, whose mask counts zeros like other
    /// values. That version lacks the field.
    pub has_earlier_mask: MaskFlag,
}

impl Signable for LoggedAnswer {
    const DOMAIN: &'static str = "vfq/logged-answer/v2";
}

impl Signable for LoggedAnswer<(), (), ()> {
    const DOMAIN: &'static str = "vfq/logged-answer/v1";
}

impl From<LoggedAnswer<(), (), ()>> for LoggedAnswer {
    fn from(earlier: LoggedAnswer<(), (), ()>) -> Self {
        let LoggedAnswer { author, state, pin, policy, min_cell_count, groups, proofs, .. } =
            earlier;
        Self {
            author,
            state,
            pin,
            policy,
            min_cell_count,
            groups,
            proofs,
            row_proofs: BTreeMap::new(),
            author_state: None,
            has_earlier_mask: min_cell_count > Some(1),
        }
    }
}

/// The reason that a [`LoggedAnswer`] is not accepted.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum LoggedError {
    #[error(transparent)]
    History(#[from] SyncError),
    #[error(transparent)]
    Answer(#[from] AnswerError),
    #[error("the answer cannot be Certified: {0}")]
    Uncertifiable(#[from] Uncertifiable),
    #[error("{0}")]
    Sql(String),
    #[error("there are {0} statements, expected 1 to {MAX_FILE_STATEMENTS}")]
    StatementCount(usize),
    #[error(
        "the tables of the file have more than {0} rows in all; use HAVING or LIMIT, or divide the study"
    )]
    RowCount(usize),
    #[error("a row proof is of statement {index}, but there are {statement_count} statements")]
    SurplusRowProof { index: u32, statement_count: usize },
    #[error("the prefix of size {size} is out of order, or belongs to another history")]
    InvalidPrefix { size: u64 },
    #[error("the state that lists the author does not follow the answer's in the same history")]
    InvalidAuthorState,
    #[error("the log does not include the entry at index {index}")]
    MissingEntry { index: u64 },
    #[error("the entry at log index {index} belongs to another round")]
    OtherRound { index: u64 },
    #[error("the blocks of the entry at log index {index} are malformed, or not the logged ones")]
    InvalidBlocks { index: u64 },
    #[error("owner {owner} is not excluded, but the answer lacks its cells")]
    MissingCells { owner: OwnerId },
    #[error("the attestation at log index {index} is not signed by an unrevoked certifier")]
    UnknownCertifier { index: u64 },
    #[error("the attestation at log index {index} belongs to another history")]
    OtherHistory { index: u64 },
    #[error(
        "a contribution of owner {owner} has fewer than {REQUIRED_ATTESTATION_COUNT} attestations"
    )]
    Uncertified { owner: OwnerId },
}

/// The reason that an answer cannot become Certified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Uncertifiable {
    #[error("the network has fewer than {REQUIRED_ATTESTATION_COUNT} certifiers")]
    NoCertifiers,
    #[error(
        "certificates cover no patient statement, and no filter with over {MAX_CONJUNCTION_COUNT} \
         alternatives"
    )]
    NotCovered,
}

impl VerifiedAnswer {
    /// Fails unless attestations can apply to all contributions. They say nothing about a scan that
    /// certificates do not cover, which is harmless only if it decides nothing but masking.
    pub fn check_certifiable(&self) -> Result<(), Uncertifiable> {
        if !self.summary.state.current_catalog().has_certification() {
            return Err(Uncertifiable::NoCertifiers);
        }
        let mut scans = self.statements().iter().flat_map(|it| it.plan().list_value_scans());
        scans.all(is_covered).then_some(()).ok_or(Uncertifiable::NotCovered)
    }
}

impl AnswerVerifier {
    /// Returns whether certificates cover every scan, and the announced attributes that the scans
    /// read. Statements that agree in these do not affect one another's level or owners.
    pub fn classify_statements(&self) -> (bool, Vec<AttributeId>) {
        let attributes = self.statements.iter().flat_map(|(_, plan)| &plan.required_attributes);
        let announced = attributes.copied().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
        let mut scans = self.statements.iter().flat_map(|(_, plan)| plan.list_value_scans());
        (scans.all(is_covered), announced.collect())
    }
}

impl LoggedAnswer {
    /// Returns the results of all statements, and the entries that await attestations. `state` must
    /// be that of [`Self::state`] and [`Self::pin`], and the caller must have verified the author's signature
    /// and any [`Self::author_state`]. `budget` limits the groups of each query, and the rows of all tables.
    pub fn verify(
        &self,
        trust: &Trust,
        state: &VerifiedState,
        parse_query: Parser,
        verify_row_proofs: RowProofVerifier,
        budget: GroupBudget,
    ) -> Result<(VerifiedAnswer, Vec<CountedEntry>), LoggedError> {
        let statement_count = self.groups.iter().map(|group| group.statements.len()).sum();
        if !(1..=MAX_FILE_STATEMENTS).contains(&statement_count) {
            return Err(LoggedError::StatementCount(statement_count));
        }
        let log = VerifiedLog::verify(trust, state.checkpoint(), &self.proofs)?;
        if let Some(StateUpdate { checkpoint, .. }) = &self.author_state
            && (checkpoint.size() <= state.checkpoint().size()
                || !log.has_prefix(&checkpoint.signed))
        {
            return Err(LoggedError::InvalidAuthorState);
        }
        let has_earlier_mask = self.has_earlier_mask && self.min_cell_count > Some(1);
        let parse_query: Parser = &|sql, schema| {
            parse_query(sql, schema).map(|query| Query { has_earlier_mask, ..query })
        };
        let mut row_budget = budget;
        let (catalog, attestations) = (state.current_catalog(), &self.proofs.attestations);
        attestations.iter().try_for_each(|it| verify_attestation(catalog, &log.checkpoint, it))?;
        let mut answer = None::<VerifiedAnswer>;
        let (mut certified_entries, mut pending_entries) = (Vec::new(), Vec::new());
        let mut row_proofs = vec![BTreeMap::new(); statement_count];
        for (&(index, owner), proof) in &self.row_proofs {
            let proofs = row_proofs.get_mut(index as usize);
            let proofs = proofs.ok_or(LoggedError::SurplusRowProof { index, statement_count })?;
            proofs.insert(owner, proof.clone());
        }
        let mut row_proofs = &row_proofs[..];
        for group in &self.groups {
            let proofs = row_proofs.split_off(..group.statements.len()).expect("each has a list");
            let has_proofs = proofs.iter().any(|proofs| !proofs.is_empty());
            group.verify_blocks(state, &log)?;
            let (mut committed, entries) = group.collect_cells(
                (state, self.policy),
                parse_query,
                proofs,
                &mut { budget },
                |_| true,
            )?;
            if has_proofs {
                committed.add_saved_proofs(proofs, verify_row_proofs)?;
            }
            let mut results = committed.finish()?;
            if !row_budget.charge_count(results.tables.iter().map(|it| it.rows.len()).sum()) {
                return Err(LoggedError::RowCount(budget.get_max_count()));
            }
            if !(PROVE_ALL..=PROVE_NONE).contains(&group.max_unproved_share) {
                return Err(AnswerError::InvalidShare(group.max_unproved_share).into());
            }
            let finality = match (results.check_certifiable(), group.is_certified) {
                (Ok(()), true) => {
                    certified_entries.extend(entries);
                    Finality::Certified
                }
                (Ok(()), false) => {
                    pending_entries.extend(entries);
                    Finality::Pending
                }
                (Err(reason), true) => return Err(reason.into()),
                (Err(reason), false) => Finality::Uncertifiable(reason),
            };
            label_results(&mut results, finality, (group, has_proofs), parse_query, budget);
            match &mut answer {
                Some(answer) => answer.append_results(results),
                None => answer = Some(results),
            }
        }
        let certification = Certification::assess(catalog, attestations, &certified_entries);
        if let Some(&owner) = certification.uncertified.first() {
            return Err(LoggedError::Uncertified { owner });
        }
        let mut answer = answer.expect("a statement belongs to a group");
        answer.other_checkpoints.push(log.checkpoint);
        Ok((answer, pending_entries))
    }

    /// Returns the evidence of only the statement with `index`, over the same owners, with its
    /// result. `answer` must be the result of [`Self::verify`]. Returns `None` for several groups.
    pub fn select_statement(
        &self,
        answer: &VerifiedAnswer,
        index: usize,
    ) -> Option<(Self, VerifiedAnswer)> {
        let [group] = &self.groups[..] else { return None };
        let mut selected = answer.to_committed().select_statement(index).finish().ok()?;
        let StatementSummary { finality, has_changed, basis, .. } =
            answer.summary.statements[index];
        let statement = &mut selected.summary.statements[0];
        (statement.finality, statement.has_changed, statement.basis) =
            (finality, has_changed, basis);
        selected.summary.max_unproved_share = answer.summary.max_unproved_share;
        selected.other_checkpoints.clone_from(&answer.other_checkpoints);
        let digests = selected.list_round_scans().map(|it| it.scan().compute_digest()).collect();
        let group = LoggedGroup {
            max_unproved_share: group.max_unproved_share,
            rounds: select_scans(&group.rounds, &digests),
            is_certified: group.is_certified,
            ..LoggedGroup::new(&selected)
        };
        let proofs = self.row_proofs.iter().filter(|(key, _)| key.0 as usize == index);
        let row_proofs = proofs.map(|(&(_, owner), proof)| ((0, owner), proof.clone())).collect();
        let policy = selected.summary.policy;
        Some((Self { policy, groups: vec![group], row_proofs, ..self.clone() }, selected))
    }
}

/// Records the `finality` of `answer`, which has the results of `group`.
fn label_results(
    VerifiedAnswer { summary, tables, .. }: &mut VerifiedAnswer,
    finality: Finality,
    (group, has_row_proofs): (&LoggedGroup, bool),
    parse_query: Parser,
    mut budget: GroupBudget,
) {
    let is_earlier = |reason| reason != ReportedReason::Uncertified;
    let may_differ = has_row_proofs || !group.exclusions.values().copied().all(is_earlier);
    let pending = may_differ.then(|| {
        let inputs = (&summary.state, summary.policy);
        let (committed, _) =
            group.collect_cells(inputs, parse_query, &[], &mut budget, is_earlier).ok()?;
        committed.finish().ok()
    });
    // The file lacks the query's row proofs, so only attestations bound a contribution.
    let share = if finality == Finality::Certified { group.max_unproved_share } else { PROVE_NONE };
    summary.max_unproved_share = share;
    for (index, statement) in summary.statements.iter_mut().enumerate() {
        statement.finality = Some(finality);
        statement.has_changed = pending.as_ref().is_some_and(|pending| {
            pending
                .as_ref()
                .is_none_or(|pending| !pending.tables[index].has_same_cells(&tables[index]))
        });
        if statement.basis == Basis::OnDemand && share < PROVE_NONE {
            statement.basis = Basis::OnDemandBounded;
        }
    }
}
