//! The verification of a whole file: `docs/saved-answers.md`, "Verification".

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use crate::binding::{Groups, ResultTable, Scan, Statement, bind_statements};
use crate::cells::decode_cells;
use crate::checkpoint::Trust;
use crate::encoding::{Hash, PublicKey, Reader, encode};
use crate::model::{Cells, Value};
use crate::state::State;
use crate::{proof_rule, round, row_proof, tree};

/// What a saved answer establishes.
#[derive(Debug, PartialEq)]
pub struct Answer {
    /// The member identifier of the analyst who signed the file.
    pub author: usize,
    /// The size and the root of the log.
    pub checkpoint: (u64, Hash),
    /// The share of a value above which a contribution has a row proof.
    pub max_unproved_share: f64,
    /// The result of each statement.
    pub statements: Vec<StatementResult>,
}

/// The result of one statement. Each list of owners is ascending.
#[derive(Debug, PartialEq)]
pub struct StatementResult {
    /// The statement.
    pub sql: String,
    /// Its result over the `included` owners.
    pub table: ResultTable,
    /// The owners whose rows the table counts.
    pub included: Vec<usize>,
    /// The included owners with a row proof. The answer is Verified if that is all of them.
    pub proved: Vec<usize>,
    /// The other selected owners, each with its reason.
    pub excluded: Vec<(usize, String)>,
    /// The included fraction of owners, and of rows.
    pub coverage: [f64; 2],
}

/// The reasons that a file can report, by number.
const REPORTED_REASONS: &str = "offline stalled declined bandwidth_limit data_lost owner_error \
    proof_too_large too_many_groups timeout unreachable overloaded invalid_proof rate_limit \
    no_row_proof other_statement";
const OTHER_STATEMENT: usize = 14;
const MAX_SCAN_GROUPS: usize = 1 << 20;

/// Pairs of an owner and the number of a reported reason.
type Reports = Vec<(usize, usize)>;

struct Verifier<'a> {
    trust: &'a Trust,
    state: State<'a>,
    /// The first reason that has applied to each excluded owner.
    exclusions: BTreeMap<usize, &'static str>,
    /// The owners that lack an attribute of a statement that selects them.
    non_holders: BTreeSet<usize>,
    /// The pairs of a statement's index and an owner whose contribution a row proof confirms.
    proved: BTreeSet<(usize, usize)>,
}

/// Verifies the `file` of a saved answer of version 2.
pub fn verify_answer(file: &[u8], trust: &Trust) -> Result<Answer> {
    let (content, checksum) = file.split_last_chunk::<32>().context("the file is truncated")?;
    ensure!(blake3::hash(content) == *checksum, "the checksum does not match");
    let signed =
        content.strip_prefix(b"vfq-answer\n\x02\0").context("not an answer of version 2")?;
    let (body, signature) = signed.split_last_chunk::<64>().context("the file is truncated")?;
    let reader = &mut Reader(body);

    // Step 1: the signature and the state.
    let author_key: PublicKey = reader.read()?;
    trust.read_signature("vfq/saved-answer/v2", body, &author_key, &mut Reader(signature))?;
    let start = reader.0;
    let (state, encoded_state) = (State::read(reader, trust)?, reader.get_bytes_since(start));
    let author = state.analysts.iter().position(|key| *key == Some(author_key));
    let author = author.context("the signing key belongs to no analyst")?;
    let checkpoint = (state.checkpoint.size, state.checkpoint.root);

    // Step 2: the statements and their scans.
    let (min_coverage, is_holders_only, statements): (f64, bool, Vec<_>) = reader.read()?;
    ensure!((0.0..=1.0).contains(&min_coverage), "invalid min_coverage {min_coverage}");
    ensure!((1..=64).contains(&statements.len()), "there are {} statements", statements.len());
    let mut statements = bind_statements(&statements, encoded_state)?;

    // Step 3: the exclusions that follow from the state.
    let (exclusions, non_holders, proved) = Default::default();
    let mut verifier = Verifier { trust, state, exclusions, non_holders, proved };
    verifier.exclude_by_state(&statements);

    // Step 4: the contributions.
    let scans = statements.iter_mut().flat_map(|statement| &mut statement.scans);
    let (view_scans, round_scans): (Vec<_>, _) = scans.partition(|scan| scan.view_scan.is_some());
    ensure!(view_scans.len() + round_scans.len() <= 1_024, "there are over 1,024 scans");
    let (mut reports, mut unreported_owners) = (Reports::new(), BTreeSet::new());
    for scans in [view_scans, round_scans] {
        ensure!(reader.read::<usize>()? == scans.len(), "expected {} scans", scans.len());
        for scan in scans {
            unreported_owners.extend(verifier.read_contributions(reader, scan, &mut reports)?);
        }
    }
    let exclusions = read_reports(reader)?;
    for owner in unreported_owners {
        let report = exclusions.iter().rfind(|report| report.0 == owner);
        ensure!(report == Some(&(owner, OTHER_STATEMENT)), "owner {owner} is omitted silently");
    }

    // Step 5: the row proofs.
    let max_unproved_share: f64 = reader.read()?;
    ensure!((0.0..=1.0).contains(&max_unproved_share), "invalid share {max_unproved_share}");
    ensure!(reader.read::<usize>()? == statements.len(), "expected row proofs of each statement");
    for statement in &statements {
        verifier.read_row_proofs(reader, statement, &statements)?;
    }
    ensure!(reader.0.is_empty(), "the answer has trailing bytes");

    // Step 6: the reported exclusions.
    reports.extend(exclusions);
    reports.sort();
    for (owner, number) in reports {
        let reason = REPORTED_REASONS.split(' ').nth(number);
        verifier.exclude_owner(owner, reason.with_context(|| format!("unknown reason {number}"))?);
    }

    // Steps 7 and 8: coverage, the tables and the rule for row proofs.
    let mut results = Vec::new();
    for (index, statement) in statements.into_iter().enumerate() {
        let coverage = verifier.compute_coverage(&statement.selected_owners, is_holders_only);
        ensure!(coverage[0].min(coverage[1]) >= min_coverage, "coverage {coverage:?} is too low");
        results.push(verifier.compute_result(index, statement, coverage, max_unproved_share)?);
    }
    Ok(Answer { author, checkpoint, max_unproved_share, statements: results })
}

impl Verifier<'_> {
    fn exclude_owner(&mut self, owner: usize, reason: &'static str) {
        self.exclusions.entry(owner).or_insert(reason);
    }

    fn is_included(&self, owner: usize) -> bool {
        !self.exclusions.contains_key(&owner)
    }

    fn exclude_by_state(&mut self, statements: &[Statement]) {
        for (id, owner) in self.state.owners.iter().enumerate() {
            let selecting = statements.iter().filter(|other| other.selected_owners.contains(&id));
            let mut attributes = selecting.clone().flat_map(|statement| &statement.attributes);
            let lacks_attribute = attributes.any(|&attribute| !owner.has_attribute(attribute));
            let scans = selecting.flat_map(|statement| statement.list_scans(id));
            let mut views = scans.flat_map(|scan| &scan.view_scan).map(|scan| scan.view);
            let lacks_view = views.any(|view| !owner.has_view(view, &self.state.views[&view].1));
            let reason = (owner.exclusion)
                .or(lacks_attribute.then_some("missing_attribute"))
                .or(lacks_view.then_some("missing_view"));
            self.exclusions.extend(reason.map(|reason| (id, reason)));
            self.non_holders.extend(lacks_attribute.then_some(id));
        }
    }

    /// Fills `scan.contributions`, appends the failures to `reports`, and returns the other targets.
    fn read_contributions(
        &self,
        reader: &mut Reader,
        scan: &mut Scan,
        reports: &mut Reports,
    ) -> Result<BTreeSet<usize>> {
        let contributions: Vec<(usize, &[u8])> = if scan.view_scan.is_some() {
            reader.read()?
        } else if reader.read()? {
            round::read_results(reader, &scan.row_scan, &self.state, self.trust)?
        } else {
            Vec::new()
        };
        let mut expected = BTreeSet::from_iter(scan.targets.keys().copied());
        expected.retain(|&owner| self.is_included(owner));
        for (owner, bytes) in contributions {
            ensure!(expected.remove(&owner), "unexpected contribution of owner {owner}");
            let cells = self.open_contribution(scan, owner, bytes);
            scan.contributions.insert(owner, cells.with_context(|| format!("owner {owner}"))?);
        }
        let failures = read_reports(reader)?;
        ensure!(failures.is_sorted(), "the failures of a scan are not ascending");
        for &(owner, reason) in &failures {
            let is_expected = expected.remove(&owner) && reason != OTHER_STATEMENT;
            ensure!(is_expected, "unexpected failure of owner {owner}");
        }
        reports.extend(failures);
        Ok(expected)
    }

    /// Returns the cells in `bytes`, which are a tree proof or a round's verified result.
    fn open_contribution(&self, scan: &Scan, owner: usize, bytes: &[u8]) -> Result<Cells> {
        let State { schema, views, owners, .. } = &self.state;
        let root = owners[owner].root.as_ref().context("the owner has no root")?;
        let Some(view_scan) = &scan.view_scan else {
            return decode_cells(bytes, &scan.row_scan, schema, root.row_count);
        };
        let (slot, view) = &views[&view_scan.view];
        let (hash, mut cells) =
            tree::read_tree_proof(bytes, (view_scan, view), schema, root.row_count)?;
        ensure!(root.slots.get(usize::from(*slot)) == Some(&hash), "the slot hash does not match");
        for (key, totals) in &mut cells {
            key.iter().try_for_each(Value::check_text)?;
            let mut is_read = view.measures.iter().map(|id| scan.row_scan.measures.contains(id));
            totals.measures.retain(|_| is_read.next() == Some(true));
        }
        Ok(cells)
    }

    /// Verifies the row proofs of `statement`, and applies each to all `statements`.
    fn read_row_proofs(
        &mut self,
        reader: &mut Reader,
        statement: &Statement,
        statements: &[Statement],
    ) -> Result<()> {
        let proofs: Vec<(usize, Vec<_>, &[u8])> = reader.read()?;
        ensure!(
            proofs.is_sorted_by(|left, right| left.0 < right.0),
            "row proofs are not ascending"
        );
        for (owner, encoded_cells, proof) in proofs {
            let State { schema, owners, .. } = &self.state;
            let root = owners.get(owner).and_then(|record| record.root.as_ref());
            let root =
                root.with_context(|| format!("owner {owner} has a row proof but no root"))?;
            let scans = Vec::from_iter(statement.list_scans(owner).map(|scan| &scan.row_scan));
            ensure!(encoded_cells.len() == scans.len(), "expected cells of {} scans", scans.len());
            let decode = |(bytes, &scan)| decode_cells(bytes, scan, schema, root.row_count);
            let cells = encoded_cells.into_iter().zip(&scans).map(decode);
            let cells = cells.collect::<Result<Vec<_>>>()?;
            let commitment = root.row_commitment.context("the root has no row commitment")?;
            let network = self.trust.compute_network();
            let context = (network, owner, root.version, root.row_count, commitment);
            row_proof::verify_scan_proof(proof, context, schema, &scans, &cells)
                .with_context(|| format!("the row proof of owner {owner}"))?;

            for (index, other) in statements.iter().enumerate() {
                let other_scans =
                    Vec::from_iter(other.list_scans(owner).map(|scan| &scan.row_scan));
                let claimed = other.list_scans(owner).map(|scan| scan.contributions.get(&owner));
                match claimed.collect::<Option<Vec<_>>>() {
                    _ if encode(&other_scans) != encode(&scans) => {}
                    Some(claimed) if claimed.iter().copied().eq(&cells) => {
                        self.proved.insert((index, owner));
                    }
                    Some(_) => self.exclude_owner(owner, "cross_check_failed"),
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn compute_coverage(&self, selected_owners: &[usize], is_holders_only: bool) -> [f64; 2] {
        let (mut included, mut in_scope) = ([0.0; 2], [0.0; 2]);
        for &owner in selected_owners {
            let row_count = self.state.owners[owner].get_row_count() as f64;
            if !(is_holders_only && self.non_holders.contains(&owner)) {
                in_scope = [in_scope[0] + 1.0, in_scope[1] + row_count];
            }
            if self.is_included(owner) {
                included = [included[0] + 1.0, included[1] + row_count];
            }
        }
        if included[0] == 0.0 && !selected_owners.is_empty() {
            return [0.0; 2];
        }
        [0, 1].map(
            |index| if in_scope[index] > 0.0 { included[index] / in_scope[index] } else { 1.0 },
        )
    }

    fn compute_result(
        &self,
        index: usize,
        mut statement: Statement,
        coverage: [f64; 2],
        share: f64,
    ) -> Result<StatementResult> {
        let mut groups = vec![Groups::new(); statement.scans.len()];
        for (scan, groups) in statement.scans.iter_mut().zip(&mut groups) {
            scan.contributions.retain(|&owner, _| self.is_included(owner));
            for (owner, cells) in &scan.contributions {
                for (key, totals) in cells {
                    groups
                        .entry((scan.targets[owner], key.clone()))
                        .or_default()
                        .add_totals(totals);
                }
            }
            ensure!(groups.len() <= MAX_SCAN_GROUPS, "a scan exceeds {MAX_SCAN_GROUPS} groups");
        }
        let evaluation = statement.evaluate_groups(&groups)?;

        let (mut row_counts, mut proved, mut excluded) = (BTreeMap::new(), Vec::new(), Vec::new());
        for &owner in &statement.selected_owners {
            if let Some(reason) = self.exclusions.get(&owner) {
                excluded.push((owner, reason.to_string()));
            } else {
                row_counts.insert(owner, self.state.owners[owner].get_row_count());
                proved.extend(self.proved.contains(&(index, owner)).then_some(owner));
            }
        }
        let scans = (&statement.scans[..], &groups[..]);
        for owner in proof_rule::list_required_owners(share, &row_counts, scans, &evaluation) {
            ensure!(proved.contains(&owner), "the contribution of owner {owner} needs a row proof");
        }
        let (sql, table, included) =
            (statement.sql, evaluation.table, row_counts.into_keys().collect());
        Ok(StatementResult { sql, table, included, proved, excluded, coverage })
    }
}

fn read_reports(reader: &mut Reader) -> Result<Reports> {
    reader.read_list(|reader| Ok((reader.read::<u32>()? as usize, reader.read()?)))
}
