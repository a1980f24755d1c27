//! Runs a seeded sequence of faults against a new cluster under load.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use vfq_core::attestation::CERTIFIERS_PER_OWNER;
use vfq_registry::NodeRole;

use super::analyst::Analyst;
use super::check::{
    DEFAULT_MAX_SCANNED_ROW_COUNT, MIN_ATTESTATION_TIMEOUT_MS, RECOVERY_TIMEOUT_MS, Report,
    check_history,
};
use super::faults::{Fault, Injector, Testbed};
use super::history::{Event, FaultRecord, History};
use super::load::RecorderConfig;
use super::network::RelayedNetwork;
use super::recorder::Recorder;
use crate::cluster::{ClusterDirectory, ClusterSettings, LoadSettings, Placement};
use crate::time::read_unix_time_ms;

/// The time after each recovery period in which service must be complete.
const OBSERVATION_DURATION: Duration = Duration::from_secs(2);
/// Faults of owners affect one process, so the owners are spread over at least this many.
const MIN_OWNER_HOST_COUNT: u32 = 3;
const ATTRIBUTE_INTERVAL_SECONDS: u32 = 4;
/// Runs are short, and faults should meet retractions and compactions.
const RETRACTION_PERIOD_MS: u64 = 1_000;
/// Short enough for the least deadline, and long enough that each has a small share of the CPU.
const CERTIFIED_PERIOD_MS: u64 = 8_000;

/// Everything that determines a run, apart from the scheduling of its processes.
#[derive(Debug, Clone)]
pub struct ChaosConfig {
    /// The faults, each of which is injected once, in an order that the seed determines.
    pub faults: Vec<Fault>,
    /// The most faults in force at once. Each affects another role.
    pub concurrency: NonZeroUsize,
    /// The number of simulated owners.
    pub owner_count: u32,
    /// The appends per second over all owners.
    pub update_rate: f64,
    /// The fraction of their appended rows that owners retract.
    pub retraction_share: f64,
    /// The query load. Its seed also determines the rows and the faults.
    pub recorder: RecorderConfig,
}

/// Creates a cluster in `path`, runs the faults, stops the cluster and checks the history.
///
/// It blocks, and runs the load on `runtime`. `report_round` is called before each set of faults.
pub fn run_chaos(
    path: &Path,
    config: &ChaosConfig,
    runtime: &Handle,
    cancellation: &CancellationToken,
    report_round: impl FnMut(&[Fault]),
) -> Result<Report> {
    let directory = create_cluster(path, config)?;
    let outcome = record_history(&directory, config, runtime, cancellation, report_round);
    outcome.and(ClusterDirectory::open(path).and_then(|directory| directory.stop_all()))?;
    let history = History::read(&[directory.get_history_directory()])?;
    check_history(&directory, history, DEFAULT_MAX_SCANNED_ROW_COUNT)
}

fn create_cluster(path: &Path, config: &ChaosConfig) -> Result<ClusterDirectory> {
    ensure!(
        config.owner_count > 0 && config.update_rate > 0.0,
        "a run needs owners and an update load"
    );
    let mut settings = ClusterSettings::for_tests(config.owner_count);
    settings.registry_node_count = ClusterSettings::default().registry_node_count;
    settings.coordinator_count = 3;
    settings.owners_per_process =
        settings.owners_per_process.min(config.owner_count.div_ceil(MIN_OWNER_HOST_COUNT));
    settings.analyst_count = config.recorder.session_count.get() + 1;
    settings.is_instrumented = true;
    settings.dataset.retraction_share = config.retraction_share;
    if config.retraction_share > 0.0 {
        settings.limits.period_ms = RETRACTION_PERIOD_MS;
    }
    if config.faults.iter().any(|fault| fault.needs_certifiers()) {
        (settings.certifier_count, settings.limits.period_ms) =
            (CERTIFIERS_PER_OWNER, CERTIFIED_PERIOD_MS);
    }
    settings.dataset.seed = config.recorder.seed;
    let load = LoadSettings {
        update_rate: config.update_rate,
        attribute_interval_seconds: ATTRIBUTE_INTERVAL_SECONDS,
        ..Default::default()
    };
    ClusterDirectory::create(path, settings, load, &Placement::Local)
}

fn record_history(
    directory: &ClusterDirectory,
    config: &ChaosConfig,
    runtime: &Handle,
    cancellation: &CancellationToken,
    mut report_round: impl FnMut(&[Fault]),
) -> Result<()> {
    let executable = &config.recorder.executable;
    let network = &runtime.block_on(RelayedNetwork::install(directory))?;
    let (auditors, servers): (Vec<_>, _) =
        directory.processes().iter().partition(|process| process.kind.is_auditor());
    directory.start_processes(executable, &servers)?;
    directory.wait_until_ready(&servers, |_| {})?;
    directory.start_processes(executable, &auditors)?;

    let recorder = runtime.block_on(Recorder::start(directory, &config.recorder))?;
    let probe_index = config.recorder.session_count.get();
    let probe = runtime.block_on(Analyst::connect(directory, probe_index, "probe".into()))?;
    let testbed = Testbed {
        directory,
        executable,
        network,
        recorder: &recorder,
        probe,
        runtime,
        cancellation,
    };
    let mut rng = ChaCha8Rng::seed_from_u64(config.recorder.seed);
    testbed.sleep(OBSERVATION_DURATION)?;
    for faults in plan_rounds(config, &mut rng) {
        report_round(&faults);
        for concurrent_faults in faults.chunk_by(|fault, next| fault.role() != next.role()) {
            run_faults(&testbed, concurrent_faults, &mut rng)?;
        }
        testbed.sleep(Duration::from_millis(RECOVERY_TIMEOUT_MS) + OBSERVATION_DURATION)?;
        check_processes(&testbed).with_context(|| format!("after {faults:?}"))?;
    }
    if directory.settings().certifier_count > 0 {
        // The answers during the last fault reach their deadline.
        testbed.sleep(Duration::from_millis(MIN_ATTESTATION_TIMEOUT_MS))?;
    }
    runtime.block_on(recorder.finish())
}

/// Shuffles the faults, and groups them into rounds in which no role has two. The operator's
/// procedures follow one another in a last round.
fn plan_rounds(config: &ChaosConfig, rng: &mut impl Rng) -> Vec<Vec<Fault>> {
    let is_procedure = |fault: &Fault| fault.role() == "operator";
    let procedures = Fault::ALL.iter().filter(|it| is_procedure(it) && config.faults.contains(it));
    let procedures = Vec::from_iter(procedures.copied());
    let mut faults = config.faults.clone();
    faults.retain(|fault| !is_procedure(fault));
    faults.shuffle(rng);
    let mut rounds: Vec<Vec<Fault>> = Vec::new();
    for fault in faults {
        let has_capacity = |round: &&mut Vec<Fault>| {
            round.len() < config.concurrency.get()
                && round.iter().all(|other| other.role() != fault.role())
        };
        match rounds.iter_mut().find(has_capacity) {
            Some(round) => round.push(fault),
            None => rounds.push(vec![fault]),
        }
    }
    rounds.extend((!procedures.is_empty()).then_some(procedures));
    rounds
}

fn run_faults(testbed: &Testbed, faults: &[Fault], rng: &mut impl Rng) -> Result<()> {
    let run_fault = |fault: Fault, rng| {
        let start_ms = read_unix_time_ms();
        let impact = fault.run(&mut Injector { testbed, rng }).context(fault.name())?;
        let (description, period_ms) = (fault.name().to_owned(), start_ms..read_unix_time_ms());
        testbed.recorder.append_event(&Event::Fault(FaultRecord { description, period_ms, impact }))
    };
    std::thread::scope(|scope| {
        let seeded_faults = faults.iter().map(|&fault| (fault, ChaCha8Rng::from_rng(rng)));
        let threads: Vec<_> =
            seeded_faults.map(|(fault, rng)| scope.spawn(move || run_fault(fault, rng))).collect();
        threads.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

/// Checks that no process has died, and that every registry node is back in service.
fn check_processes(testbed: &Testbed) -> Result<()> {
    let directory = ClusterDirectory::open(testbed.directory.path())?;
    directory.check_running(&directory.select_processes(None)?)?;
    for process in directory.get_status().processes {
        if let Some(node) = process.node {
            let is_serving = matches!(node.role, NodeRole::Leader | NodeRole::Follower);
            ensure!(is_serving, "{} has not recovered: {node:?}", process.name);
        }
    }
    Ok(())
}
