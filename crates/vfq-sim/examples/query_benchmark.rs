//! Times an analyst's side of a workload on one thread, without a network: state sync, planning,
//! and the verification of each answer from the messages that coordinators would send.
//!
//! Each statement of a round has its own session, so its state is not in the processor's cache.
//! Run it with `cargo run --release -p vfq-sim --example query_benchmark -- --help`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use indexmap::IndexMap;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;
use vfq_client::DEFAULT_MAX_UNPROVED_SHARE;
use vfq_core::assignment::Routes;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{MemberEnrollment, Role};
use vfq_core::hash::hash_value;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::round::{EntryBlocks, EntryInclusion, PairKey, RoundProof, RoundRequest, ScanResult};
use vfq_core::sync::SyncScope;
use vfq_index::{RowIndex, Scratch};
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::{TestRegistry, TestRound, build_genesis, derive_key};
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sql::{check_plan, parse_query};
use vfq_verify::answer::{AnswerVerifier, CoveragePolicy, CoverageScope, Statement};
use vfq_verify::results::{EntryHistory, LaneVerifier, VerifiedRound};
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
}

#[derive(Deserialize)]
struct Line {
    sql: String,
    class: String,
}

struct Session {
    trust: Trust,
    state: VerifiedState,
    routes: Routes,
}

/// What an analyst receives for one statement.
struct Messages {
    update: Vec<u8>,
    round: RoundProof,
    request: RoundRequest,
    keys: Vec<Option<PairKey>>,
    /// The encoded blocks and log proof of each coordinator.
    entries: Vec<[Vec<u8>; 2]>,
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
        let update = registry.build_update(SyncScope::Summary, sessions[0].state.tree_size());
        for Session { trust, state, .. } in &mut sessions {
            *state = VerifiedState::advance(trust, Some(state), &decode(&encode(&update))?)?;
        }
        publish_roots(&mut registry, owners.by_ref().take(arguments.appends), 250)?;
        let known_size = sessions[0].state.tree_size();
        let messages =
            lines.par_iter().map(|line| run_round(&registry, &indexes, line, known_size));
        let messages = messages.collect::<Result<Vec<_>>>()?;
        for ((line, session), messages) in lines.iter().zip(&mut sessions).zip(messages) {
            let figures = session.verify_answer(&line.sql, messages)?;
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
        RowIndex::default()
            .extend(&[], arguments.rows, |rows, visit| owner.scan_rows(rows, None, visit))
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
        let (root, proof) = registry.build_root(owner, row_count);
        let write = registry.sign_usable_root(root, proof, &derive_key("owner", owner.0));
        registry.apply_write(&write)?;
    }
    registry.seal(Vec::new());
    Ok(())
}

/// Does the work of the registry, the owners and the coordinators for a round with `line`.
fn run_round(
    registry: &TestRegistry,
    indexes: &[RowIndex],
    Line { sql, .. }: &Line,
    known_size: u64,
) -> Result<Messages> {
    let (state, schema) = (registry.state(), registry.state().catalog().attributes());
    let scans = bind_plan(&parse_query(sql, schema)?, &Plan::OnDemand, state)?.row_scans;
    ensure!(scans.len() == 1, "{sql} has {} scans", scans.len());
    let (scan, targets) = (&scans[0].scan, scans[0].targets.iter().map(|&(owner, _)| owner));
    let cells = indexes.iter().map(|index| {
        let mut cells = Vec::new();
        index.evaluate(scan, schema, usize::MAX, &mut Scratch::default(), &mut cells).map(|_| cells)
    });
    let cells = cells.collect::<Result<Vec<_>, _>>()?;
    let get_result = |&owner: &OwnerId| {
        // A short period would let the processor predict the branches of the decoder.
        let index = usize::from(hash_value("rows", &owner).0[0]) % cells.len();
        (owner, Some(ScanResult::Cells(&cells[index])))
    };
    let set_owners = |request: &mut RoundRequest| request.scans[0].1 = targets.collect();
    let round = TestRound::open_edited(registry, [scan], set_owners, |_| ());
    let entries = round.round.routes().get_coordinators().iter().enumerate();
    let entries = entries.map(|(index, coordinator)| {
        let mut owners = coordinator.get_primary_owners().to_vec();
        owners.retain(|&owner| round.request.scans[0].1.contains(owner));
        let block = round.build_block(0, owners.iter().map(get_result));
        round.build_entry(index, &owners, vec![block])
    });
    let (blocks, entries): (Vec<_>, Vec<_>) = entries.unzip();
    let messages = blocks.iter().zip(round.clone().log_entries(entries));
    Ok(Messages {
        update: encode(&round.registry.build_update(SyncScope::Summary, known_size)),
        entries: messages.map(|(blocks, inclusion)| [encode(blocks), encode(&inclusion)]).collect(),
        round: round.proof,
        request: round.request,
        keys: round.keys,
    })
}

impl Session {
    fn new(registry: &TestRegistry) -> Result<Self> {
        let trust = Trust::from_catalog(registry.state().catalog());
        let update = decode(&encode(&registry.build_update(SyncScope::Summary, 0)))?;
        let state = VerifiedState::advance(&trust, None, &update)?;
        Ok(Self { trust, state, routes: Routes::default() })
    }

    /// Makes the calls of `vfq_client::Session::query`, in the same order.
    fn verify_answer(&mut self, sql: &str, messages: Messages) -> Result<Figures> {
        let Messages { update, round, request, keys, entries } = messages;
        let size_bytes: usize = entries.iter().flatten().map(Vec::len).sum();
        let mut figures = Figures::default();
        let statements = figures.measure_time("plan", || {
            let query = parse_query(sql, self.state.catalog().attributes())?;
            check_plan(&query, Plan::OnDemand, &self.state)?;
            let statements = vec![(Statement::new(sql, Plan::OnDemand), query)];
            AnswerVerifier::new(&self.state, POLICY, statements.clone())?;
            Ok(statements)
        })?;
        let mut sync_figures = Figures::default();
        // Each statement has its own branch of the log, so the session does not keep this state.
        let state = sync_figures.measure_time("sync", || {
            Ok(VerifiedState::advance(&self.trust, Some(&self.state), &decode(&update)?)?)
        })?;
        let (mut answer, lane, mut history) = figures.measure_time("bind", || {
            let round = VerifiedRound::verify(&self.trust, &state, round, &mut self.routes)?;
            let lane = LaneVerifier::for_scans(&round, &round.locate_scans(&request)?).remove(0);
            Ok((AnswerVerifier::new(&state, POLICY, statements)?, lane, EntryHistory::new(&round)))
        })?;
        for (index, [blocks, inclusion]) in entries.iter().enumerate() {
            let mut checked = figures.measure_time("tags", || {
                Ok(lane.check_blocks(index, decode::<EntryBlocks>(blocks)?, &keys)?)
            })?;
            figures.measure_time("cells", || {
                let results = checked.blocks()[0].list_results();
                results.for_each(|result| answer.prepare_block_result(0, result));
                Ok(())
            })?;
            figures.measure_time("logged", || {
                checked.verify_inclusion(&decode::<EntryInclusion>(inclusion)?, &mut history)?;
                let mut results = checked.blocks()[0].list_results();
                Ok(results.try_for_each(|result| answer.add_block_result(0, result))?)
            })?;
        }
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
