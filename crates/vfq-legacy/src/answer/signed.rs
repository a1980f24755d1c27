//! File versions 2 and 3: signed answers from standing views and rounds, with row proofs.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{MemberId, OwnerId, ViewId};
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::state::Principal;
use vfq_core::sync::StateUpdate;
use vfq_files::FileFormat;
use vfq_plan::{Plan, Resolution};
use vfq_sql::{LiteralRules, parse_legacy_query, parse_query};
use vfq_verify::answer::{
    AnswerError, AnswerSummary, Basis, CoveragePolicy, ExclusionReason, MAX_SCANS, Participants,
    ReportedReason, VerifiedAnswer, validate_request,
};
use vfq_verify::row_proof::{RowProof, RowProofInput};
use vfq_verify::{Trust, VerifiedState};

use super::scan::check_failures;
use super::statement::{BoundStatement, check_coverage};
use super::unsigned::ignore_reset_roots;
use super::{FORMAT_V2, FORMAT_V3, RowProofVerifier, SavedViewScan};
use crate::results::SavedResults;

/// The inputs of an answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SignedAnswer {
    /// The key of the analyst who accepted the answer.
    pub author: PublicKey,
    /// The checkpoint and the whole registry state that it seals.
    pub state: StateUpdate,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// The text and the plan of each statement.
    pub statements: Vec<(String, SavedPlan)>,
    /// The contributions to each view scan.
    pub view_scans: Vec<SavedViewScan>,
    /// The contributions to each scan of the round.
    pub round_scans: Vec<SavedRoundScan>,
    /// The excluded owners, some of which may have contributed.
    pub exclusions: Vec<(OwnerId, ReportedReason)>,
    /// The share of a value above which a contribution has a row proof.
    pub max_unproved_share: f64,
    /// The row proofs of each statement.
    pub row_proofs: Vec<BTreeMap<OwnerId, RowProof>>,
}

/// What the targets of one row scan contributed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRoundScan {
    /// The results, if there is any.
    pub results: Option<SavedResults>,
    /// The other targets, by ascending owner id.
    pub failures: Vec<(OwnerId, ReportedReason)>,
}

/// Where owners took their contributions from.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SavedPlan {
    /// From these views, one for each subquery.
    Views(Vec<ViewId>),
    /// From a round.
    OnDemand,
    /// From a round, with this resolution for each histogram.
    Refined(Vec<Resolution>),
}

/// An answer that was accepted under a rule that required fewer row proofs than that of version 3.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Version2(pub SignedAnswer);

/// An answer of file version 3.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Version3(pub SignedAnswer);

impl Signable for Version2 {
    const DOMAIN: &'static str = "vfq/saved-answer/v2";
}

impl Signable for Version3 {
    const DOMAIN: &'static str = "vfq/saved-answer/v3";
}

impl SignedAnswer {
    /// Decodes the `content` of a file of `version` 2 or 3, and checks its author's signature.
    pub fn decode_file(content: &[u8], version: u16, trust: &Trust) -> Result<Self> {
        if version == FORMAT_V2.version {
            decode_signed(&FORMAT_V2, content, trust, |saved: &Version2| &saved.0)
        } else {
            decode_signed(&FORMAT_V3, content, trust, |saved: &Version3| &saved.0)
        }
    }

    pub(super) fn verify(
        self,
        version: u16,
        trust: &Trust,
        verify_row_proofs: RowProofVerifier,
    ) -> Result<(VerifiedAnswer, MemberId)> {
        let (state, author) = self.verify_state(trust)?;
        let mut statements = (self.statements.iter())
            .map(|(sql, plan)| bind_statement(sql, plan, version, &state))
            .collect::<Result<Vec<_>>>()?;
        let plans = Vec::from_iter(statements.iter().map(|statement| &statement.plan));
        let mut owners = Participants::new(&state, self.policy.scope, &plans);
        if version == FORMAT_V2.version {
            ignore_reset_roots(&mut owners, &state, self.policy.scope, &plans);
        }
        let scans = statements.iter().flat_map(|statement| &statement.scans);
        scans.clone().for_each(|scan| scan.exclude_owners_without_view(&state, &mut owners));
        let view_scan_count = scans.clone().filter(|scan| scan.view().is_some()).count();
        let scan_count = scans.count();
        ensure!(scan_count <= MAX_SCANS, AnswerError::TooManyScans);
        for (expected, actual) in [
            (view_scan_count, self.view_scans.len()),
            (scan_count - view_scan_count, self.round_scans.len()),
        ] {
            ensure!(actual == expected, AnswerError::ScanCount { expected, actual });
        }

        let (mut reports, mut checkpoints) = (self.exclusions.clone(), Vec::new());
        let mut view_scans = self.view_scans.into_iter().enumerate();
        let mut round_scans = self.round_scans.into_iter().enumerate();
        for BoundStatement { plan, scans, .. } in &mut statements {
            for (scan, bound) in scans.iter_mut().zip(&plan.row_scans) {
                let (index, contributions, failures) = if scan.view().is_some() {
                    let (index, saved) = view_scans.next().expect("the scans were counted");
                    (index, saved.proofs, saved.failures)
                } else {
                    let (index, saved) = round_scans.next().expect("the scans were counted");
                    let (digest, context) = (bound.scan.compute_digest(), (trust, &state));
                    let cells =
                        saved.results.map(|all| all.verify(digest, context, &mut checkpoints));
                    (index, cells.transpose()?.unwrap_or_default(), saved.failures)
                };
                let missing = scan.add_contributions(contributions, &state, &owners)?;
                check_failures(index, &failures, missing, &self.exclusions)?;
                reports.extend(failures);
            }
        }
        for (owner, reason) in reports {
            owners.exclude_owner(owner, ExclusionReason::Reported(reason));
        }
        apply_row_proofs(self.row_proofs, &mut statements, &mut owners, &state, verify_row_proofs)?;

        let summaries = statements.iter().map(|other| other.summarize(&owners, Basis::Standing));
        let mut summary = AnswerSummary {
            state,
            policy: self.policy,
            max_unproved_share: self.max_unproved_share,
            statements: summaries.collect(),
            retracting_owners: Default::default(),
        };
        check_coverage(&summary)?;
        let mut tables = Vec::new();
        for (statement, report) in statements.iter().zip(&summary.statements) {
            let (included, share) = (&report.owners.included, summary.max_unproved_share);
            let result = statement.evaluate(included)?;
            if let Some(owner) = statement.find_missing_proof(&result, included, share) {
                // A file of version 2 keeps its values, but loses the bound.
                let is_bound_optional = version == FORMAT_V2.version && share > 0.0;
                ensure!(is_bound_optional, AnswerError::MissingRowProof(owner));
                summary.max_unproved_share = 1.0;
            }
            tables.push(result.into_table());
        }
        for (report, (_, plan)) in summary.statements.iter_mut().zip(&self.statements) {
            report.basis = match plan {
                SavedPlan::Views(_) => Basis::Standing,
                _ if report.proved == report.owners.included => Basis::OnDemandExact,
                _ if summary.max_unproved_share < 1.0 => Basis::OnDemandBounded,
                _ => Basis::OnDemand,
            };
        }
        Ok((VerifiedAnswer::from_legacy_results(summary, tables, checkpoints), author))
    }

    /// Checks the settings and the state, and returns the state and the author.
    fn verify_state(&self, trust: &Trust) -> Result<(VerifiedState, MemberId)> {
        let Self { author, state, statements, max_unproved_share: share, .. } = self;
        let has_no_proof = state.prefix_proof.is_none() && state.nonce_proof.is_none();
        ensure!(has_no_proof, "the state has a prefix_proof or a nonce_proof");
        let has_row_proofs = self.row_proofs.len() == statements.len();
        ensure!(has_row_proofs, "row_proofs does not have one entry for each statement");
        ensure!((0.0..=1.0).contains(share), AnswerError::InvalidShare(*share));
        validate_request(self.policy, statements.len())?;
        let state = VerifiedState::advance(trust, None, state)?;
        // Otherwise an analyst could save a new answer under the rules of an old version.
        ensure!(
            state.catalog().format_version() <= FormatVersion::V3,
            "the checkpoint is of an upgraded network, whose saved answers have a later version"
        );
        let Some(Principal::Analyst(member)) = state.find_principal(author) else {
            bail!("the signing key {author} belongs to no analyst");
        };
        Ok((state, member))
    }
}

fn decode_signed<T: Signable + DeserializeOwned>(
    format: &FileFormat,
    content: &[u8],
    trust: &Trust,
    get_answer: fn(&T) -> &SignedAnswer,
) -> Result<SignedAnswer> {
    let signed: Signed<T> = format.decode(content).map_err(|reason| anyhow!(reason))?;
    // The signature covers the canonical encoding, and decoding also accepts others.
    let is_canonical = format.encode(&signed) == content;
    ensure!(is_canonical, "the file has been edited: its encoding is not canonical");
    let saved = get_answer(&signed.body);
    ensure!(
        signed.verify(trust.network(), &saved.author).is_ok(),
        "the file has been edited, or belongs to another network: its analyst's signature does \
         not match"
    );
    Ok(saved.clone())
}

fn bind_statement(
    sql: &str,
    plan: &SavedPlan,
    version: u16,
    state: &VerifiedState,
) -> Result<BoundStatement> {
    let schema = state.catalog().attributes();
    let query = &if version == FORMAT_V2.version {
        parse_legacy_query(sql, schema, LiteralRules::Normalized)?
    } else {
        parse_query(sql, schema)?
    };
    match plan.clone() {
        SavedPlan::Views(views) => BoundStatement::for_views(sql, query, &views, state),
        SavedPlan::OnDemand => BoundStatement::for_round(sql, query, Plan::OnDemand, state),
        SavedPlan::Refined(list) => {
            BoundStatement::for_round(sql, query, Plan::Refined(list), state)
        }
    }
}

/// Verifies the `row_proofs` of each statement. A proof confirms its owner's contribution to every
/// statement with the same scans, or else excludes the owner.
fn apply_row_proofs(
    row_proofs: Vec<BTreeMap<OwnerId, RowProof>>,
    statements: &mut [BoundStatement],
    owners: &mut Participants,
    state: &VerifiedState,
    verify_row_proofs: RowProofVerifier,
) -> Result<()> {
    let list_scans = |statement: &BoundStatement, owner| {
        Arc::from_iter(statement.list_scans(owner).map(|(_, scan)| scan.clone()))
    };
    let mut inputs = Vec::<RowProofInput>::new();
    for (statement, proofs) in statements.iter().zip(row_proofs) {
        for (owner, proof) in proofs {
            // Proofs that share their scans are verified faster.
            let scans = list_scans(statement, owner);
            let shared = inputs.last().map(|last| &last.scans).filter(|last| **last == scans);
            inputs.push(RowProofInput { owner, scans: shared.cloned().unwrap_or(scans), proof });
        }
    }
    for (input, result) in inputs.iter().zip(verify_row_proofs(state, &inputs)) {
        let owner = input.owner;
        let proof =
            result.with_context(|| format!("the row proof of owner {owner} is rejected"))?;
        let cells = proof.read_cells(state.catalog().attributes());
        for statement in
            statements.iter_mut().filter(|other| list_scans(other, owner) == input.scans)
        {
            match statement.list_cells(owner) {
                Some(claimed) if claimed == cells => drop(statement.proved.insert(owner)),
                Some(_) => owners.exclude_owner(owner, ExclusionReason::CrossCheckFailed),
                None => {}
            }
        }
    }
    Ok(())
}
