//! Times an analyst's side of a workload on one thread, without a network: state sync, planning,
//! and the verification of each answer from the messages that coordinators would send.
//!
//! Each statement of a round has its own session, so its state is not in the processor's cache.
//! Run it with `cargo run --release -p vfq-sim --example query_benchmark -- --help`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use indexmap::IndexMap;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;
use vfq_client::DEFAULT_MAX_UNPROVED_SHARE;
use vfq_core::encoding::{count_encoded_bytes, decode, encode};
use vfq_core::entry::{MemberEnrollment, Role};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::old::{Round, RoundProof, RoundScan};
use vfq_core::round::{Lane, LaneId, LogOrder, LogProof, Opening, ResultLeaf, ResultRoot};
use vfq_core::row_scan::RowScan;
use vfq_core::sync::SyncScope;
use vfq_index::{RowIndex, Scratch};
use vfq_plan::{BoundRowScan, Plan, bind_plan};
use vfq_protocol::Response;
use vfq_replica::testing::{TestRegistry, build_genesis, derive_key};
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sql::{check_plan, parse_query};
use vfq_verify::answer::{AnswerVerifier, CoveragePolicy, CoverageScope, Statement};
use vfq_verify::round::{LaneVerifier, ReceivedResult, VerifiedRound};
use vfq_verify::{Trust, VerifiedState};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const POLICY: CoveragePolicy = CoveragePolicy { min_coverage: 1.0, scope: CoverageScope::All };

#[derive(Parser)]
struct Arguments {
    /// JSON Lines with `sql` and `class`. Each statement must have one scan.
    #[arg(long)]
    workload: PathBuf,
    #[arg(long)]
    diagnosis_codes: Option<PathBuf>,
    #[arg(long)]
    drug_codes: Option<PathBuf>,
    #[arg(long, default_value_t = 4_000)]
    owners: u32,
    /// The number of owners with their own rows. The others repeat their cells.
    #[arg(long, default_value_t = 16)]
    distinct_owners: u32,
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 32)]
    coordinators: u32,
    #[arg(long, default_value_t = 20)]
    rounds: usize,
    /// The number of statements in a round.
    #[arg(long, default_value_t = 15)]
    round_size: usize,
    /// The number of new roots before each round.
    #[arg(long, default_value_t = 190)]
    appends: usize,
    /// The number of signatures that are verified together.
    #[arg(long, default_value_t = 500)]
    batch_size: usize,
}

#[derive(Deserialize)]
struct Line {
    sql: String,
    class: String,
}

struct Session {
    trust: Trust,
    state: VerifiedState,
    order: LogOrder,
}

/// What an analyst receives for one statement.
struct Messages {
    update: Vec<u8>,
    round: RoundProof,
    /// In order of coordinators.
    openings: Vec<(OwnerId, Bytes)>,
    log_proofs: Vec<Vec<u8>>,
}

/// The figures of one statement, or their sums over several.
#[derive(Default)]
struct Figures(IndexMap<&'static str, f64>);

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let text = std::fs::read_to_string(&arguments.workload)?;
    let statement_count = (arguments.rounds + 1) * arguments.round_size;
    let lines = text.lines().step_by((text.lines().count() / statement_count).max(1));
    let lines: Vec<Line> =
        lines.take(statement_count).map(serde_json::from_str).collect::<Result<_, _>>()?;
    let (indexes, mut registry) = (build_indexes(&arguments)?, build_registry(&arguments));
    let mut owners = (0..arguments.owners).map(OwnerId).cycle();
    publish_roots(&mut registry, owners.by_ref().take(arguments.owners as usize), arguments.rows)?;
    let mut owners = owners.step_by(1_237);
    let sessions = (0..arguments.round_size).into_par_iter().map(|_| Session::new(&registry));
    let mut sessions = sessions.collect::<Result<Vec<_>>>()?;

    let mut classes = BTreeMap::<&str, (usize, Figures)>::new();
    for (round_index, lines) in lines.chunks(arguments.round_size).enumerate() {
        publish_roots(&mut registry, owners.by_ref().take(arguments.appends), 250)?;
        let messages = run_round(&mut registry, &indexes, lines, sessions[0].state.tree_size())?;
        for ((line, session), messages) in lines.iter().zip(&mut sessions).zip(messages) {
            let figures = session.verify_answer(&line.sql, messages, arguments.batch_size)?;
            // The first round only fills each session's tables.
            for class in [&line.class, "~all"].into_iter().filter(|_| round_index > 0) {
                let (count, sums) = classes.entry(class).or_default();
                *count += 1;
                figures.0.iter().for_each(|(name, &value)| sums.add_value(name, value));
            }
        }
    }
    let names = classes["~all"].1.0.keys().map(|name| format!("{name:>11}"));
    println!("{:14}{:>6}{}", "Mean CPU, ms", "count", String::from_iter(names));
    for (class, (count, sums)) in classes {
        let means = sums.0.values().map(|sum| format!("{:11.2}", sum / count as f64));
        println!("{class:14}{count:6}{}", String::from_iter(means));
    }
    Ok(())
}

fn build_indexes(arguments: &Arguments) -> Result<Vec<RowIndex>> {
    let dataset = Dataset::new(DatasetConfig {
        seed: 1,
        min_rows: arguments.rows,
        max_rows: arguments.rows,
        diagnosis_codes: arguments.diagnosis_codes.clone(),
        drug_codes: arguments.drug_codes.clone(),
        ..Default::default()
    })?;
    let indexes = (0..arguments.distinct_owners).into_par_iter().map(|id| {
        let owner = dataset.owner(OwnerId(id));
        RowIndex::default().extend(arguments.rows, |rows, visit| owner.scan_rows(rows, None, visit))
    });
    Ok(indexes.collect::<Result<_, _>>()?)
}

fn build_registry(arguments: &Arguments) -> TestRegistry {
    let mut genesis = build_genesis(arguments.owners);
    for index in 2..arguments.coordinators {
        let (id, key) = (MemberId(genesis.members.len() as u32), derive_key("coordinator", index));
        let role = Role::Coordinator { address: "127.0.0.1:0".into() };
        let member = MemberEnrollment::new(id, key.public_key(), &format!("c-{index}"), role);
        genesis.members.push(Signed::sign(member, genesis.network(), &derive_key("steward", 0)));
    }
    TestRegistry::from_genesis(genesis)
}

fn publish_roots(
    registry: &mut TestRegistry,
    owners: impl Iterator<Item = OwnerId>,
    added_row_count: u64,
) -> Result<()> {
    for owner in owners {
        let state = registry.state();
        let row_count = state.get_owner(owner).context("no owner")?.row_count() + added_row_count;
        let slots = [hash_value("slot", &state.tree_size()); _];
        let (root, proof) = registry.build_root(owner, row_count, slots);
        let write = registry.sign_usable_root(root, proof, &derive_key("owner", owner.0));
        registry.apply_write(&write)?;
    }
    registry.seal(Vec::new());
    Ok(())
}

/// Does the work of the registry, the owners and the coordinators for one round of `lines`.
fn run_round(
    registry: &mut TestRegistry,
    indexes: &[RowIndex],
    lines: &[Line],
    known_size: u64,
) -> Result<Vec<Messages>> {
    let state = registry.state().clone();
    let (schema, network) = (state.catalog().attributes(), state.network());
    let scans = lines.iter().map(|Line { sql, .. }| {
        let mut scans = bind_plan(&parse_query(sql, schema)?, &Plan::OnDemand, &state)?.row_scans;
        ensure!(scans.len() == 1, "{sql} has {} scans", scans.len());
        let BoundRowScan { scan, targets } = scans.remove(0);
        Ok((scan, OwnerSet::from_iter(targets.into_iter().map(|(owner, _)| owner))))
    });
    let (scans, targets) = scans.collect::<Result<(Vec<_>, Vec<_>)>>()?;
    let evaluate_scan = |index: &RowIndex, scan| {
        let mut cells = Vec::new();
        index.evaluate(scan, schema, usize::MAX, &mut Scratch::default(), &mut cells).map(|_| cells)
    };
    let cells: Vec<Vec<_>> = (indexes.iter())
        .map(|index| scans.iter().map(|scan| evaluate_scan(index, scan)).collect())
        .collect::<Result<_, _>>()?;
    let get_leaf = |owner: OwnerId, position: usize| {
        // A short period would let the processor predict the branches of the decoder.
        let index = usize::from(hash_value("rows", &owner).0[0]) % cells.len();
        ResultLeaf::Cells([7; _], &cells[index][position])
    };

    let askers = vec![(MemberId(0), OwnerSet::all())];
    let ask = |scan: &RowScan| RoundScan { scan: encode(scan).into(), askers: askers.clone() };
    let mut round = Round::default();
    round.lanes[Lane::Fast.index()] = scans.iter().map(ask).collect();
    let (id, round) = registry.open_round(&round);
    let update = encode(&registry.build_update(SyncScope::Full, known_size));
    let checkpoint = registry.sealed().checkpoint.clone();
    let (lane, digests) = (LaneId { round: id, lane: Lane::Fast }, &round.manifest.lanes[0]);

    let trees = (0..state.owners().len() as u32).into_par_iter().map(OwnerId).map(|owner| {
        let owner_root = state.get_root_digest(owner)?;
        let leaves = (digests.iter().enumerate())
            .map(|(position, scan)| get_leaf(owner, position).compute_hash(scan, &owner_root));
        let tree = PrunedTree::from_leaves(leaves.collect())?;
        let (assignment, tree_root) = (Hash::ZERO, tree.root());
        let root = ResultRoot { owner, lane, owner_root, assignment, tree_root };
        Some((Signed::sign(root, network, &derive_key("owner", owner.0)), tree))
    });
    let trees = trees.collect::<Option<Vec<_>>>().context("an owner has no root")?;
    let order = LogOrder::default().update(&state);
    let roots = trees.iter().map(|(root, _)| (root.body.owner, root.body.compute_digest(network)));
    let (entry, entry_tree) = order.build_entry(lane, roots.collect()).context("no owner")?;
    let leaf_indexes = order.index_leaves(&entry.owners).context("unknown owner")?;
    let entry = Arc::new(registry.log_result_roots(entry)?);

    let messages = digests.iter().zip(targets).map(|(digest, targets)| {
        let (mut sorted_owners, mut log_proofs) = (Vec::new(), Vec::new());
        for coordinator in state.catalog().coordinators() {
            let owners = order.list_assigned_owners(&coordinator.public_key, 0).into_iter();
            let owners = owners.filter(|&owner| targets.contains(owner)).collect();
            let Some((_, layout)) = leaf_indexes.build_layout(&owners) else { continue };
            let siblings = entry_tree.prove(&layout)?.split_off(owners.len());
            sorted_owners.extend(owners.iter());
            let proof =
                Response::LogProof(LogProof { entry: entry.clone(), owners, siblings }, Vec::new());
            log_proofs.push(encode(&proof.compress_log_proof(&checkpoint)));
        }
        let (_, position) = round.manifest.find_scan(digest)?;
        let layout = MultiproofLayout::new(digests.len() as u32, &[position])?;
        let (mut buffer, mut sizes) = (Vec::new(), Vec::new());
        for &owner in &sorted_owners {
            let ((root, tree), start) = (&trees[owner.index()], buffer.len());
            let leaves = [get_leaf(owner, position as usize)][..].into();
            let siblings = tree.prove(&layout)?[1..].into();
            Opening { signature: root.signature, leaves, siblings }.encode(&mut buffer);
            sizes.push((owner, buffer.len() - start));
        }
        let mut buffer = Bytes::from(buffer);
        let openings = sizes.iter().map(|&(owner, size)| (owner, buffer.split_to(size))).collect();
        let (update, log_proofs) = (update.clone(), log_proofs.clone());
        Some(Messages { update, round: round.clone(), openings, log_proofs })
    });
    messages.collect::<Option<_>>().context("a scan has no leaf")
}

impl Session {
    fn new(registry: &TestRegistry) -> Result<Self> {
        let trust = Trust::from_catalog(registry.state().catalog());
        let update = decode(&encode(&registry.build_update(SyncScope::Full, 0)))?;
        let state = VerifiedState::advance(&trust, None, &update)?;
        Ok(Self { trust, state, order: LogOrder::default() })
    }

    /// Makes the calls of `vfq_client::Session::query`, in the same order.
    fn verify_answer(
        &mut self,
        sql: &str,
        messages: Messages,
        batch_size: usize,
    ) -> Result<Figures> {
        let Messages { update, round, openings, log_proofs } = messages;
        let size_bytes = count_encoded_bytes(&(&openings, &log_proofs));
        let mut figures = Figures::default();
        let statements = figures.measure_time("plan", || {
            let query = parse_query(sql, self.state.catalog().attributes())?;
            check_plan(&query, Plan::OnDemand, &self.state)?;
            let statements = vec![(Statement::new(sql, Plan::OnDemand), query)];
            AnswerVerifier::new(&self.state, POLICY, statements.clone())?;
            Ok(statements)
        })?;
        let mut sync_figures = Figures::default();
        sync_figures.measure_time("sync", || {
            self.state = VerifiedState::advance(&self.trust, Some(&self.state), &decode(&update)?)?;
            Ok(())
        })?;
        let (mut answer, mut lane) = figures.measure_time("bind", || {
            let round = VerifiedRound::verify(&self.trust, &self.state, round, &mut self.order)?;
            let answer = AnswerVerifier::new(&self.state, POLICY, statements)?;
            let mut lanes = LaneVerifier::for_scans(&round, [answer.round_scans()[0].digest()])?;
            Ok((answer, lanes.remove(0)))
        })?;
        let mut signed = Vec::from_iter((0..self.state.owners().len()).map(|_| None));
        for batch in openings.chunks(batch_size) {
            let results = figures.measure_time("signed", || {
                let receive =
                    |(owner, opening)| ReceivedResult { owner, assignment: Hash::ZERO, opening };
                let results = lane.verify_signatures(batch.iter().cloned().map(receive).collect());
                Ok(results.collect::<Result<Vec<_>, _>>()?)
            })?;
            figures.measure_time("cells", || {
                for ((owner, _), result) in batch.iter().zip(results) {
                    answer.prepare_result(0, signed[owner.index()].insert(result));
                }
                Ok(())
            })?;
        }
        // In the worst case, the remaining two steps follow the last byte.
        figures.measure_time("logged", || {
            for proof in &log_proofs {
                let response = decode::<Response>(proof)?.expand_log_proof(lane.round_checkpoint());
                let Response::LogProof(proof, _) = response else {
                    bail!("the log proof is malformed")
                };
                let results = lane.verify_log_proof(proof, |owner| signed[owner.index()].take())?;
                results.into_iter().try_for_each(|result| answer.add_result(0, &result))?;
            }
            Ok(())
        })?;
        figures.measure_time("finish", || {
            ensure!(answer.is_coverage_met(|_| false), "an owner is excluded from {sql}");
            let mut committed =
                answer.into_committed().require_proofs(DEFAULT_MAX_UNPROVED_SHARE)?;
            let is_complete = committed.list_missing_proofs()?.is_empty();
            Ok(is_complete.then(|| committed.finish()).transpose()?)
        })?;
        figures.add_value("total", figures.0.values().sum());
        figures.add_value("MB", size_bytes as f64 / 1e6);
        figures.0.extend(sync_figures.0);
        Ok(figures)
    }
}

impl Figures {
    fn add_value(&mut self, name: &'static str, value: f64) {
        *self.0.entry(name).or_default() += value;
    }

    /// Adds the milliseconds of thread CPU time that `operation` takes to the figure `name`.
    fn measure_time<T>(
        &mut self,
        name: &'static str,
        operation: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let result = operation();
        let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start)?;
        self.add_value(name, time.as_secs_f64() * 1e3);
        result
    }
}
