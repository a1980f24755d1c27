//! The eight steps of "Verification" in saved-answers.md.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use vfq_sql::model::*;

use crate::binding::{Statement, bind_statement};
use crate::cells::{MAX_SCAN_GROUPS, decode_cells};
use crate::checkpoint::Trust;
use crate::format::ReportedReason::OtherStatement;
use crate::format::{Reports, RootStatus, RootSummary, RowProof, SavedAnswer, decode_file};
use crate::proof_rule::{Groups, list_required_owners};
use crate::round::verify_round_results;
use crate::row_proof::verify_row_proof;
use crate::state::Registry;

const MAX_STATEMENTS: usize = 64;
const MAX_SCANS: usize = 1_024;

/// What a saved answer establishes.
#[derive(Debug, PartialEq)]
pub struct Answer {
    /// The identifier of the analyst who saved it.
    pub author: u32,
    /// The size and the root hash of the log.
    pub checkpoint: (u64, [u8; 32]),
    /// The share above which a contribution has a row proof.
    pub max_unproved_share: f64,
    /// The result of each statement.
    pub statements: Vec<StatementResult>,
}

/// The result of one statement.
#[derive(Debug, PartialEq)]
pub struct StatementResult {
    /// The statement.
    pub sql: String,
    /// Its result on the contributions of `included`.
    pub table: ResultTable,
    /// The selected owners that are not excluded.
    pub included: Vec<OwnerId>,
    /// The included owners whose contributions have a row proof.
    pub proved: Vec<OwnerId>,
    /// The other selected owners, each with the reason.
    pub excluded: Vec<(OwnerId, String)>,
    /// The included share of the selected owners, and of their rows.
    pub coverage: [f64; 2],
}

/// Verifies the saved answer `file` for the network that `trust` describes.
pub fn verify_answer(file: &[u8], trust: &Trust) -> Result<Answer> {
    let signed = decode_file(file)?;
    let saved = &signed.body;
    signed.verify("vfq/saved-answer/v4", trust.network(), saved.author)?;
    for share in [saved.min_coverage, saved.max_unproved_share] {
        ensure!((0.0..=1.0).contains(&share), "the share {share} is outside 0 to 1");
    }

    // Step 1.
    let registry = &Registry::verify(&saved.state, trust)?;
    let author = registry.find_analyst(saved.author).context("the author is not an analyst")?;

    // Step 2.
    let count = saved.statements.len();
    ensure!((1..=MAX_STATEMENTS).contains(&count), "the answer has {count} statements");
    ensure!(saved.row_proofs.len() == count, "each statement needs one list of row proofs");
    let statements = saved.statements.iter().map(|(sql, plan)| bind_statement(sql, plan, registry));
    let statements = statements.collect::<Result<_>>()?;

    let (excluded, proved) = Default::default();
    let mut verifier = Verifier { saved, registry, statements, excluded, proved };
    verifier.exclude_by_state();
    verifier.verify_contributions()?;
    for (index, proofs) in saved.row_proofs.iter().enumerate() {
        for (&owner, proof) in proofs {
            let result = verifier.apply_row_proof(index, owner, proof);
            result.with_context(|| format!("row proof of owner {owner}"))?;
        }
    }
    verifier.exclude_reported();
    let max_unproved_share = saved.max_unproved_share;
    let statements = (0..count).map(|index| verifier.compute_result(index, max_unproved_share));
    let statements = statements.collect::<Result<_>>()?;
    Ok(Answer {
        author,
        checkpoint: (saved.state.checkpoint.size, saved.state.checkpoint.root),
        max_unproved_share,
        statements,
    })
}

struct Verifier<'a> {
    saved: &'a SavedAnswer,
    registry: &'a Registry<'a>,
    statements: Vec<Statement<'a>>,
    /// The first reason to exclude each owner. It applies to all statements.
    excluded: BTreeMap<OwnerId, &'static str>,
    /// The statement index and the owner of each contribution that a row proof confirms.
    proved: BTreeSet<(usize, OwnerId)>,
}

impl Verifier<'_> {
    /// Step 3.
    fn exclude_by_state(&mut self) {
        for (id, _, record) in &self.registry.state.owners {
            let owner = OwnerId(*id);
            let reasons = [
                ("suspended", record.is_suspended()),
                ("challenge_overdue", record.has_overdue_challenge()),
                ("no_root", record.get_root().is_none() || record.get_lost_row_count().is_some()),
                ("no_row_commitment", record.root_status == RootStatus::LacksRowCommitment),
                ("compaction_pending", record.is_compaction_pending()),
                ("missing_attribute", self.lacks_attribute(owner)),
            ];
            if let Some((reason, _)) = reasons.into_iter().find(|&(_, applies)| applies) {
                self.excluded.insert(owner, reason);
            }
        }
    }

    /// Returns the root that gives `owner` its rows and attributes in the denominators of coverage.
    fn get_counted_root(&self, owner: OwnerId) -> Option<RootSummary> {
        self.registry.get_owner(owner).get_latest_root()
    }

    /// A reset owner has `no_root` first, so the counted root also decides `missing_attribute`.
    fn lacks_attribute(&self, owner: OwnerId) -> bool {
        let plans = self.statements.iter().map(|statement| &statement.plan);
        let plans = plans.filter(|plan| plan.selected_owners.contains(&owner));
        let mut attributes = plans.flat_map(|plan| &plan.required_attributes);
        let (record, root) = (self.registry.get_owner(owner), self.get_counted_root(owner));
        let attribute_count = root.map_or(0, |root| root.attribute_count);
        let committed = record.announced.iter().take(attribute_count as usize);
        attributes.any(|&attribute| {
            !record.holds_attribute(attribute) && committed.clone().all(|&(id, ..)| id != attribute)
        })
    }

    /// Step 4.
    fn verify_contributions(&mut self) -> Result<()> {
        let SavedAnswer { round_scans, exclusions, .. } = self.saved;
        ensure!(round_scans.len() <= MAX_SCANS, "over {MAX_SCANS} scans");
        let mut rounds = round_scans.iter();
        let registry = self.registry;
        for Statement { plan, contributions, .. } in &mut self.statements {
            for BoundRowScan { scan, targets } in &plan.row_scans {
                let (results, failures) = rounds.next().context("a scan is missing")?;
                let cells = verify_round_results(results.as_ref(), scan, registry)?;
                let mut missing = BTreeSet::from_iter(targets.iter().map(|&(owner, _)| owner));
                missing.retain(|owner| !self.excluded.contains_key(owner));
                for (owner, _) in &cells {
                    ensure!(missing.remove(owner), "owner {owner} is repeated or is no target");
                }
                check_failures(failures, missing, exclusions)?;
                contributions.push(cells.into_iter().collect());
            }
        }
        ensure!(rounds.len() == 0, "the file has a surplus scan");
        Ok(())
    }

    /// Step 5.
    fn apply_row_proof(
        &mut self,
        statement_index: usize,
        owner: OwnerId,
        (encoded_cells, proof): &RowProof,
    ) -> Result<()> {
        let (root, schema) = (self.registry.get_root(owner)?, &self.registry.schema);
        let plan = &self.statements[statement_index].plan;
        let scans = Vec::from_iter(list_scans(plan, owner).map(|(_, scan)| scan));
        ensure!(encoded_cells.len() == scans.len(), "expected the cells of {} scans", scans.len());
        let mut cells = Vec::new();
        for (bytes, scan) in encoded_cells.iter().zip(&scans) {
            cells.push(decode_cells(bytes, scan, schema, root.row_count)?);
        }
        verify_row_proof(proof, owner, &scans, &cells, self.registry)?;

        for (index, Statement { plan, contributions, .. }) in self.statements.iter().enumerate() {
            let (scan_indexes, own_scans): (Vec<_>, Vec<_>) = list_scans(plan, owner).unzip();
            let claimed = scan_indexes.iter().map(|&index| contributions[index].get(&owner));
            let Some(claimed) = claimed.collect::<Option<Vec<_>>>() else { continue };
            if !plan.selected_owners.contains(&owner) || own_scans != scans {
                continue;
            } else if cells.iter().eq(claimed) {
                self.proved.insert((index, owner));
            } else {
                self.excluded.insert(owner, "cross_check_failed");
            }
        }
        Ok(())
    }

    /// Step 6.
    fn exclude_reported(&mut self) {
        let mut reports = self.saved.exclusions.clone();
        reports.extend(self.saved.round_scans.iter().flat_map(|(_, failures)| failures));
        reports.sort();
        for (owner, reason) in reports {
            self.excluded.entry(owner).or_insert(reason.into());
        }
    }

    /// Step 7.
    fn compute_coverage(&self, selected: &[OwnerId], included: &[OwnerId]) -> [f64; 2] {
        if included.is_empty() && !selected.is_empty() {
            return [0.0; 2];
        }
        let mut counted = selected.to_vec();
        counted.retain(|&owner| !(self.saved.counts_only_holders && self.lacks_attribute(owner)));
        let get_row_count = |&owner: &OwnerId| match self.registry.count_rows(owner) {
            0 => self.get_counted_root(owner).map_or(0, |root| root.row_count),
            row_count => row_count,
        };
        let count_rows = |owners: &[OwnerId]| owners.iter().map(get_row_count).sum();
        let divide =
            |part: u64, whole: u64| if whole == 0 { 1.0 } else { part as f64 / whole as f64 };
        let owner_share = divide(included.len() as u64, counted.len() as u64);
        [owner_share, divide(count_rows(included), count_rows(&counted))]
    }

    /// Step 8.
    fn compute_result(&self, index: usize, share: f64) -> Result<StatementResult> {
        let statement @ Statement { sql, plan, .. } = &self.statements[index];
        let (mut included, mut excluded) = (Vec::new(), Vec::new());
        for &owner in &plan.selected_owners {
            match self.excluded.get(&owner) {
                Some(reason) => excluded.push((owner, reason.to_string())),
                None => included.push(owner),
            }
        }
        let coverage = self.compute_coverage(&plan.selected_owners, &included);
        let is_covered = coverage.iter().all(|&share| share >= self.saved.min_coverage);
        ensure!(!included.is_empty() || excluded.is_empty(), "coverage has no owner");
        ensure!(is_covered, "coverage {coverage:?} is below {}", self.saved.min_coverage);

        let scans = list_groups(statement, &included);
        let evaluation = evaluate_plan(plan, &scans)?;
        let mut proved = included.clone();
        proved.retain(|&owner| self.proved.contains(&(index, owner)));
        let row_counts = included.iter().map(|&owner| (owner, self.registry.count_rows(owner)));
        let mut required = list_required_owners(share, &row_counts.collect(), &scans, &evaluation);
        required.extend(
            included.iter().filter(|&&owner| share < 1.0 && self.omits_rows(statement, owner)),
        );
        let (sql, table) = (sql.to_string(), evaluation.table?);
        if let Some(owner) = required.iter().find(|owner| !proved.contains(owner)) {
            bail!("the contribution of owner {owner} needs a row proof");
        }
        Ok(StatementResult { sql, table, included, proved, excluded, coverage })
    }

    /// Returns whether `owner` counts fewer than all its rows in a scan without a filter.
    fn omits_rows(&self, statement: &Statement, owner: OwnerId) -> bool {
        list_scans(&statement.plan, owner).any(|(index, scan)| {
            let counts = statement.contributions[index][&owner].values().map(|cell| cell.count);
            scan.filter.is_true() && counts.sum::<u64>() < self.registry.count_rows(owner)
        })
    }
}

/// Iterates over the scans that target `owner`, each with its index.
fn list_scans(plan: &BoundPlan, owner: OwnerId) -> impl Iterator<Item = (usize, &RowScan)> {
    plan.row_scans.iter().enumerate().filter_map(move |(index, BoundRowScan { scan, targets })| {
        targets.iter().any(|&(target, _)| target == owner).then_some((index, scan))
    })
}

/// Checks that `failures` lists the `missing` targets, apart from those that `exclusions` leaves
/// out for another statement.
fn check_failures(
    failures: &Reports,
    mut missing: BTreeSet<OwnerId>,
    exclusions: &Reports,
) -> Result<()> {
    let last_reasons = BTreeMap::from_iter(exclusions.clone());
    let (listed, reasons): (Vec<_>, Vec<_>) = failures.iter().copied().unzip();
    ensure!(!reasons.contains(&OtherStatement), "a scan's failures name another statement");
    missing.retain(|id| listed.contains(id) || last_reasons.get(id) != Some(&OtherStatement));
    ensure!(missing.iter().eq(&listed), "a scan's failures are not its missing targets");
    Ok(())
}

/// Returns what the `included` owners add to the groups of each scan of `statement`.
fn list_groups<'a>(statement: &'a Statement, included: &[OwnerId]) -> Vec<Groups<'a>> {
    let mut scans = Vec::new();
    for (scan, contributions) in statement.plan.row_scans.iter().zip(&statement.contributions) {
        let mut groups = Groups::new();
        for &(owner, partition) in scan.targets.iter().filter(|(id, _)| included.contains(id)) {
            for (values, totals) in &contributions[&owner] {
                let key = GroupKey { partition, values: values.clone() };
                groups.entry(key).or_default().push((owner, totals));
            }
        }
        scans.push(groups);
    }
    scans
}

fn evaluate_plan(plan: &BoundPlan, scans: &[Groups]) -> Result<Evaluation> {
    let mut scan_totals = vec![GroupTotals::new(); scans.len()];
    for (totals, groups) in scan_totals.iter_mut().zip(scans) {
        ensure!(groups.len() <= MAX_SCAN_GROUPS, "a scan has over {MAX_SCAN_GROUPS} groups");
        for (key, parts) in groups {
            let mut sum = parts[0].1.clone();
            for (_, part) in &parts[1..] {
                sum = sum.checked_add(part).context("a group's total overflows")?;
            }
            totals.insert(key.clone(), sum);
        }
    }
    let get_absolute_sum = |scan: usize, key: &GroupKey, measure: usize| {
        scans[scan][key].iter().map(|(_, part)| part.measures[measure].sum.unsigned_abs()).sum()
    };
    Ok(plan.evaluate(&scan_totals, &get_absolute_sum))
}
