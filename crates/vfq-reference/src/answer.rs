//! The six steps of "Verification" in saved-answers.md.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use vfq_sql::model::*;

use crate::binding::{Statement, bind_statement};
use crate::cells::{MAX_SCAN_GROUPS, decode_cells};
use crate::format::*;
use crate::hashing::{Key, Signed};
use crate::row_proof::verify_row_proof;
use crate::state::Registry;
use crate::steward::Trust;

const MAX_STATEMENTS: usize = 64;
const MAX_SCANS: usize = 1_024;

/// What each included owner adds to each group of a scan.
type Groups = BTreeMap<GroupKey, Vec<Aggregate>>;

/// What a saved answer establishes.
#[derive(Debug, PartialEq)]
pub struct Answer {
    /// The identifier of the analyst who saved it.
    pub author: u32,
    /// The size and the root hash of the log.
    pub checkpoint: (u64, [u8; 32]),
    /// Whoever shows the results masks the aggregates over fewer records.
    pub min_cell_count: Option<u64>,
    /// The result of each statement.
    pub statements: Vec<StatementResult>,
}

/// The result of one statement.
#[derive(Debug, PartialEq)]
pub struct StatementResult {
    /// The statement.
    pub sql: String,
    /// `proved`, `certified` or `committed`.
    pub assurance: &'static str,
    /// Its result, which unless it is `committed` is that on the committed rows of `included`.
    pub table: ResultTable,
    /// The selected owners that are not excluded.
    pub included: Vec<OwnerId>,
    /// The other selected owners, each with the reason.
    pub excluded: Vec<(OwnerId, String)>,
    /// The included share of the selected owners, and of their rows.
    pub coverage: [f64; 2],
}

/// Verifies an answer `file` whose contributions all have row proofs.
pub fn verify_saved_answer(file: &[u8], trust: &Trust) -> Result<Answer> {
    let earlier = b"vfq-answer\n\x04\x00";
    let header = if file.starts_with(earlier) { earlier } else { b"vfq-answer\n\x05\x00" };
    let signed: Signed<SavedAnswer> = decode_file(file, header)?;
    let saved = &signed.body;
    signed.verify("vfq/saved-answer/v4", trust.network(), saved.author)?;
    let inputs = Inputs::verify(
        (saved.author, None),
        &saved.state,
        &saved.pin,
        (&saved.policy, header == earlier),
        trust,
    )?;
    let verifier = Verifier::new(&inputs, &saved.statements, &saved.exclusions)?;
    let count = saved.statements.len();
    ensure!(saved.row_proofs.len() == count, "each statement needs one list of row proofs");
    let mut results = Vec::new();
    for (index, proofs) in saved.row_proofs.iter().enumerate() {
        let mismatch = "the row proofs are not those of the included owners";
        let result = verifier.compute_result(index, "proved", |plan, owner| {
            let cells = verifier.verify_cells(plan, owner, proofs.get(&owner).context(mismatch)?);
            cells.with_context(|| format!("row proof of owner {owner}"))
        })?;
        ensure!(proofs.keys().eq(&result.included), mismatch);
        results.push(result);
    }
    Ok(inputs.build_answer(results))
}

/// What all statements of a file share.
pub(crate) struct Inputs<'a> {
    author: u32,
    checkpoint: &'a Checkpoint,
    pub current: Registry<'a>,
    pinned: Option<(&'a Pin, Registry<'a>)>,
    policy: &'a Policy,
    /// Whether the file has an earlier version and records a mask.
    has_earlier_mask: bool,
}

impl<'a> Inputs<'a> {
    /// Step 1. The author is an analyst in `author_state`, or else in `state`.
    pub fn verify(
        (author, author_state): (Key, Option<&State>),
        state: &'a State,
        pin: &'a Option<(u32, Records)>,
        (policy, is_earlier_version): (&'a Policy, bool),
        trust: &'a Trust,
    ) -> Result<Self> {
        ensure!((0.0..=1.0).contains(&policy.min_coverage), "min_coverage is outside 0 to 1");
        let current = Registry::verify(state, trust)?;
        let later = author_state.map(|state| Registry::verify(state, trust)).transpose()?;
        let author = later
            .as_ref()
            .unwrap_or(&current)
            .find_analyst(author)
            .context("the author is not an analyst")?;
        let pinned = pin.as_ref().map(|pin| current.verify_pin(pin)).transpose()?;
        let has_earlier_mask = is_earlier_version && policy.min_cell_count > Some(1);
        Ok(Self {
            author,
            checkpoint: &state.checkpoint,
            current,
            pinned,
            policy,
            has_earlier_mask,
        })
    }

    pub fn build_answer(&self, statements: Vec<StatementResult>) -> Answer {
        let checkpoint = (self.checkpoint.size, self.checkpoint.root);
        let (author, min_cell_count) = (self.author, self.policy.min_cell_count);
        Answer { author, checkpoint, min_cell_count, statements }
    }
}

pub(crate) struct Verifier<'a> {
    inputs: &'a Inputs<'a>,
    /// The state of the pin, if there is one.
    pub registry: &'a Registry<'a>,
    pub statements: Vec<Statement<'a>>,
    /// The first reason to exclude each owner. It applies to all statements.
    excluded: BTreeMap<OwnerId, &'static str>,
}

impl<'a> Verifier<'a> {
    /// Steps 2 and 3.
    pub fn new(
        inputs: &'a Inputs<'a>,
        statements: &'a [(String, Plan)],
        exclusions: &BTreeMap<OwnerId, ReportedReason>,
    ) -> Result<Self> {
        let registry = inputs.pinned.as_ref().map_or(&inputs.current, |(_, state)| state);
        let count = statements.len();
        ensure!((1..=MAX_STATEMENTS).contains(&count), "the answer has {count} statements");
        let statements = statements
            .iter()
            .map(|(sql, plan)| bind_statement(sql, plan, registry, inputs.has_earlier_mask));
        let statements = statements.collect::<Result<Vec<_>>>()?;
        let scan_count: usize = statements.iter().map(|other| other.plan.row_scans.len()).sum();
        ensure!(scan_count <= MAX_SCANS, "over {MAX_SCANS} scans");

        let mut verifier = Self { inputs, registry, statements, excluded: BTreeMap::new() };
        if let Some((pin, _)) = &inputs.pinned {
            verifier.apply_pin_events(pin, &inputs.current);
        }
        verifier.exclude_owners(exclusions)?;
        Ok(verifier)
    }

    /// A pin includes an owner that is overdue in a `registry` of format version 5 or later.
    fn is_excluded_as_overdue(&self, registry: &Registry, record: &Owner) -> bool {
        let tree_size = &registry.state.catalog.tree_size;
        let is_included = matches!(tree_size, Extensible::Extended(_, (5.., _)));
        record.is_certificate_overdue() && !(self.inputs.pinned.is_some() && is_included)
    }

    /// Step 3.
    fn apply_pin_events(&mut self, pin: &Pin, current: &Registry) {
        for ((id, _, pinned), (.., record)) in
            self.registry.state.owners.iter().zip(&current.state.owners)
        {
            let reset_count = pinned.reset_count.get_value();
            let reasons = [
                ("suspended", record.suspensions.iter().any(|other| other.1 == reset_count)),
                ("revoked", record.enrollment.body.is_revoked),
                ("reset", record.reset_count.get_value() != reset_count),
                ("data_lost", pin.dropped_owners.contains(id)),
                ("challenge_overdue", record.has_overdue_challenge()),
                ("certificate_overdue", self.is_excluded_as_overdue(current, record)),
            ];
            if let Some((reason, _)) = reasons.into_iter().find(|&(_, applies)| applies) {
                self.excluded.insert(OwnerId(*id), reason);
            }
        }
    }

    /// Step 3, after any events since the pin.
    fn exclude_owners(&mut self, exclusions: &BTreeMap<OwnerId, ReportedReason>) -> Result<()> {
        for (id, _, record) in &self.registry.state.owners {
            let owner = OwnerId(*id);
            let reasons = [
                ("suspended", record.is_suspended()),
                ("challenge_overdue", record.has_overdue_challenge()),
                ("certificate_overdue", self.is_excluded_as_overdue(self.registry, record)),
                ("no_root", record.get_root().is_none() || record.get_lost_row_count().is_some()),
                ("no_row_commitment", record.root_status == RootStatus::LacksRowCommitment),
                ("compaction_pending", record.is_compaction_pending()),
                ("missing_attribute", self.lacks_attribute(owner)),
            ];
            if let Some((reason, _)) = reasons.into_iter().find(|&(_, applies)| applies) {
                self.excluded.entry(owner).or_insert(reason);
            }
        }
        for (&owner, &reason) in exclusions {
            let is_enrolled = (self.registry.state.owners.get(owner.index()))
                .is_some_and(|row| !row.2.enrollment.body.is_revoked);
            let is_allowed = self.inputs.pinned.is_none()
                || matches!(reason, ReportedReason::NotRequested | ReportedReason::OtherStatement);
            ensure!(
                is_allowed || !is_enrolled || self.excluded.contains_key(&owner),
                "no logged event excludes owner {owner}"
            );
            self.excluded.entry(owner).or_insert(reason.into());
        }
        Ok(())
    }

    /// Returns the root that gives `owner` its rows and attributes in the denominators of coverage.
    fn get_counted_root(&self, owner: OwnerId) -> Option<RootSummary> {
        self.registry.get_owner(owner).get_latest_root()
    }

    fn is_restoring(&self, owner: OwnerId) -> bool {
        matches!(self.registry.get_owner(owner).root_status, RootStatus::Restoring { .. })
    }

    /// A reset owner has `no_root` first, so the counted root also decides `missing_attribute`.
    fn lacks_attribute(&self, owner: OwnerId) -> bool {
        let plans = self.statements.iter().map(|statement| &statement.plan);
        let plans = plans.filter(|plan| plan.selected_owners.contains(&owner));
        let mut attributes = plans.flat_map(|plan| &plan.required_attributes);
        let (record, root) = (self.registry.get_owner(owner), self.get_counted_root(owner));
        let attribute_count = match self.is_restoring(owner) {
            true => u32::MAX,
            false => root.map_or(0, |root| root.attribute_count),
        };
        let committed = record.announced.iter().take(attribute_count as usize);
        attributes.any(|&attribute| {
            !record.holds_attribute(attribute) && committed.clone().all(|&(id, ..)| id != attribute)
        })
    }

    /// Step 4.
    fn compute_coverage(&self, selected: &[OwnerId], included: &[OwnerId]) -> [f64; 2] {
        if included.is_empty() && !selected.is_empty() {
            return [0.0; 2];
        }
        let mut counted = selected.to_vec();
        counted.retain(|&owner| {
            !(self.inputs.policy.counts_only_holders && self.lacks_attribute(owner))
        });
        let get_row_count = |&owner: &OwnerId| match self.registry.count_rows(owner) {
            0 if !self.is_restoring(owner) => {
                self.get_counted_root(owner).map_or(0, |root| root.row_count)
            }
            row_count => row_count,
        };
        let count_rows = |owners: &[OwnerId]| owners.iter().map(get_row_count).sum();
        let divide =
            |part: u64, whole: u64| if whole == 0 { 1.0 } else { part as f64 / whole as f64 };
        let owner_share = divide(included.len() as u64, counted.len() as u64);
        [owner_share, divide(count_rows(included), count_rows(&counted))]
    }

    /// Step 5. Returns the cells of each scan that targets `owner`.
    pub fn verify_cells(
        &self,
        plan: &BoundPlan,
        owner: OwnerId,
        (encoded_cells, proof): &RowProof,
    ) -> Result<Vec<Cells>> {
        let (root, schema) = (self.registry.get_root(owner)?, &self.registry.schema);
        let scans = Vec::from_iter(list_scans(plan, owner).map(|(_, scan, _)| scan));
        ensure!(encoded_cells.len() == scans.len(), "expected the cells of {} scans", scans.len());
        let mut cells = Vec::new();
        for (bytes, scan) in encoded_cells.iter().zip(&scans) {
            cells.push(decode_cells(bytes, scan, schema, root.row_count)?);
        }
        verify_row_proof(proof, owner, &scans, &cells, self.registry)?;
        Ok(cells)
    }

    /// Steps 4 to 6 for one statement. `get_cells` returns those of each scan that targets an owner.
    pub fn compute_result(
        &self,
        index: usize,
        assurance: &'static str,
        get_cells: impl Fn(&BoundPlan, OwnerId) -> Result<Vec<Cells>>,
    ) -> Result<StatementResult> {
        let (statement @ Statement { sql, plan, .. }, min_coverage) =
            (&self.statements[index], self.inputs.policy.min_coverage);
        let (mut included, mut excluded) = (Vec::new(), Vec::new());
        for &owner in &plan.selected_owners {
            match self.excluded.get(&owner) {
                Some(reason) => excluded.push((owner, reason.to_string())),
                None => included.push(owner),
            }
        }
        let coverage = self.compute_coverage(&plan.selected_owners, &included);
        let is_covered = coverage.iter().all(|&share| share >= min_coverage);
        ensure!(!included.is_empty() || excluded.is_empty(), "coverage has no owner");
        ensure!(is_covered, "coverage {coverage:?} is below {min_coverage}");

        let mut scans = vec![Groups::new(); plan.row_scans.len()];
        for &owner in &included {
            let cells = get_cells(plan, owner)?;
            for ((scan_index, _, partition), cells) in list_scans(plan, owner).zip(cells) {
                for (values, totals) in cells {
                    scans[scan_index]
                        .entry(GroupKey { partition, values })
                        .or_default()
                        .push(totals);
                }
            }
        }
        let (sql, table) = (sql.to_string(), evaluate_plan(statement, &scans)?.table?);
        let assurance = if included.is_empty() { "committed" } else { assurance };
        Ok(StatementResult { sql, assurance, table, included, excluded, coverage })
    }
}

/// Iterates over the scans that target `owner`, each with its index and the owner's partition.
pub(crate) fn list_scans(
    plan: &BoundPlan,
    owner: OwnerId,
) -> impl Iterator<Item = (usize, &RowScan, u32)> {
    plan.row_scans.iter().enumerate().filter_map(move |(index, BoundRowScan { scan, targets })| {
        let &(_, partition) = targets.iter().find(|&&(target, _)| target == owner)?;
        Some((index, scan, partition))
    })
}

fn evaluate_plan(statement: &Statement, scans: &[Groups]) -> Result<Evaluation> {
    let mut scan_totals = vec![GroupTotals::new(); scans.len()];
    for (totals, groups) in scan_totals.iter_mut().zip(scans) {
        ensure!(groups.len() <= MAX_SCAN_GROUPS, "a scan has over {MAX_SCAN_GROUPS} groups");
        for (key, parts) in groups {
            let mut sum = parts[0].clone();
            for part in &parts[1..] {
                sum = sum.checked_add(part).context("a group's total overflows")?;
            }
            totals.insert(key.clone(), sum);
        }
    }
    if let Some(check) = &statement.range_check {
        check.verify_totals(&scan_totals)?;
    }
    let get_absolute_sum = |scan: usize, key: &GroupKey, measure: usize| {
        scans[scan][key].iter().map(|part| part.measures[measure].sum.unsigned_abs()).sum()
    };
    Ok(statement.plan.evaluate(&scan_totals, &get_absolute_sum))
}
