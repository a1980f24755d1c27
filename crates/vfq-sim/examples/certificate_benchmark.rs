//! Measures the certificate of one synthetic owner for one period of statements.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use vfq_certificate::*;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, NetworkId, OwnerId};
use vfq_core::row_scan::RowScan;
use vfq_index::{RowIndex, Scratch};
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_row_proof::{
    BlindingKey, CommittedRows, EncodedSegment, InstructionSet, Layout, ListKind, Lists,
    RootContext, SegmentLocation, encode_segment, prepare_prover,
};
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{
    Phase, QueryClass, ScheduledQuery, WorkloadConfig, generate_workload, read_workload,
};
use vfq_sql::parse_query;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NETWORK: NetworkId = NetworkId(Hash::ZERO);
const OWNER: OwnerId = OwnerId(0);
const OWNER_COUNT: u32 = 4_000;
const APPENDED_ROW_COUNT: u64 = 250;
const RETRACTED_ROW_COUNT: u64 = 8;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// Measure a pharmacy instead of a clinic.
    #[arg(long)]
    pharmacy: bool,
    /// The most statements in the period.
    #[arg(long, default_value_t = 180_000)]
    statements: usize,
    /// Take them from this file of `vfq bench --workload` instead of the generator.
    #[arg(long)]
    workload: Option<PathBuf>,
    /// The number of appends of 250 rows in the period.
    #[arg(long, default_value_t = 10)]
    appends: usize,
    /// The number of pending retractions in the first root.
    #[arg(long, default_value_t = 0)]
    retractions: u64,
    /// The number of appends that also retract some rows.
    #[arg(long, default_value_t = 0)]
    retracting_appends: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Selects a supported instruction set. 0 is the fastest.
    #[arg(long, default_value_t = 0)]
    simd: usize,
    /// The memory limit of the sumcheck.
    #[arg(long, default_value_t = ProverLimits::default().memory_bytes >> 20)]
    memory_mib: usize,
    #[arg(long)]
    diagnosis_codes: Option<PathBuf>,
    #[arg(long)]
    drug_codes: Option<PathBuf>,
}

/// Returns a field of `/proc/self/status` in MiB.
fn read_memory_mib(field: &str) -> anyhow::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    Ok(value.with_context(|| format!("no field {field}"))?.trim().parse::<u64>()? >> 10)
}

/// Runs `step`, and prints its times and the peak of the memory that it adds.
fn measure_step<T>(name: &str, step: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    fs::write("/proc/self/clear_refs", "5").context("cannot reset the peak memory")?;
    let (start_mib, start_time, start_cpu_time) =
        (read_memory_mib("VmRSS:")?, Instant::now(), read_cpu_time()?);
    let result = step()?;
    println!(
        "{name:14} {:8.2} CPU s {:8.2} s {:+6} MiB",
        (read_cpu_time()? - start_cpu_time).as_secs_f64(),
        start_time.elapsed().as_secs_f64(),
        read_memory_mib("VmHWM:")?.saturating_sub(start_mib),
    );
    Ok(result)
}

fn list_scans(options: &Options, dataset: &Dataset) -> anyhow::Result<Vec<RowScan>> {
    let duration = Duration::from_secs_f64(options.statements as f64 / 300.0);
    let config = WorkloadConfig {
        seed: 1,
        run_index: 0,
        phases: vec![Phase { queries_per_second: 300.0, duration }],
        analyst_count: 600,
        owner_count: OWNER_COUNT,
        classes: QueryClass::ALL.to_vec(),
    };
    let queries = match &options.workload {
        Some(path) => read_workload(path)?,
        None => generate_workload(dataset, &config),
    };
    // Binding is faster with few owners, but fails for a statement that names another.
    let registries = [4, OWNER_COUNT].map(TestRegistry::new);
    let states = registries.each_ref().map(|registry| registry.state());
    let bind_statement = |statement: &ScheduledQuery| {
        let query = parse_query(&statement.sql, states[0].catalog().attributes())?;
        let bind_query = |index: usize| bind_plan(&query, &Plan::OnDemand, states[index]);
        let plan = bind_query(0).or_else(|_| bind_query(1))?;
        Ok(Vec::from_iter(plan.row_scans.into_iter().map(|bound| bound.scan)))
    };
    let scans = queries.par_iter().take(options.statements).map(bind_statement);
    Ok(scans.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Charges `loads` to 800 analysts, in the budget of one core for the default period.
fn print_charges(name: &str, loads: impl Iterator<Item = ScanLoad>, span: &SpanSize) {
    let (loads, capacity) =
        (Vec::from_iter(loads), Capacity::for_owner(Duration::from_mins(10), 1));
    let (mut budget, start_time) = (Budget::default(), Instant::now());
    let results = (0..).zip(&loads).map(|(index, load)| {
        budget.charge_scans([MemberId(index % 800)], [(load, span)].into_iter(), &capacity)
    });
    let refused_count = results.filter(Result::is_err).count();
    println!(
        "the {name} refuses {refused_count} scans, and charges {:?} in {:.1?}",
        budget.get_charges(),
        start_time.elapsed()
    );
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let instruction_sets = InstructionSet::list_supported();
    let instruction_set = *instruction_sets.get(options.simd).context("--simd is too large")?;
    instruction_set.select_for_thread();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads);
    pool.start_handler(move |_| instruction_set.select_for_thread()).build_global()?;
    let get_end_row = |version: usize| options.rows + version as u64 * APPENDED_ROW_COUNT;
    let dataset = Dataset::new(DatasetConfig {
        seed: 7,
        min_rows: get_end_row(options.appends),
        max_rows: get_end_row(options.appends),
        diagnosis_codes: options.diagnosis_codes.clone(),
        drug_codes: options.drug_codes.clone(),
        ..DatasetConfig::default()
    })?;
    let mut owners = (0..).map(|id| dataset.owner(OwnerId(id)));
    let data = owners.find(|owner| owner.is_pharmacy() == options.pharmacy).context("no owner")?;
    let (schema, mut scans) =
        (vfq_core::base_schema::build_base_schema(), list_scans(&options, &dataset)?);
    let scan_count = scans.len();
    scans.retain(is_covered);
    println!("{instruction_set:?}; {} of {scan_count} scans are covered", scans.len());

    let span = SpanSize::estimate(None, options.rows);
    print_charges(
        "leader",
        scans.iter().map(|scan| ScanLoad::estimate(scan, &schema, &span)),
        &span,
    );

    // The retractions are copies of the first rows.
    prepare_prover();
    let key = BlindingKey::derive(&[1; 32], NETWORK, OWNER);
    let encode_ranges = |list, ranges: Vec<_>| {
        let encode_range = |range| {
            encode_segment(
                &key,
                &schema,
                &data,
                SegmentLocation { list, ..SegmentLocation::from(range) },
            )
        };
        ranges.into_iter().map(encode_range).collect::<Result<Vec<_>, _>>()
    };
    let first_segments = Lists {
        rows: encode_ranges(ListKind::Rows, Layout::default().plan_append(options.rows))?,
        retractions: encode_ranges(
            ListKind::Retractions,
            Layout::default().plan_retractions(options.retractions),
        )?,
    };
    let count_retractions = |version: usize| {
        options.retractions + version.min(options.retracting_appends) as u64 * RETRACTED_ROW_COUNT
    };
    let (mut appended, mut summaries, mut segment_counts) = (Vec::new(), Vec::new(), vec![0]);
    for version in 0..options.appends {
        let rows = get_end_row(version)..get_end_row(version + 1);
        let retractions = count_retractions(version)..count_retractions(version + 1);
        for (list, range) in ListKind::ALL.into_iter().zip([rows, retractions]) {
            for segment in
                encode_ranges(list, Vec::from_iter(Some(range).filter(|it| !it.is_empty())))?
            {
                summaries.push((list, segment.summary.clone()));
                appended.push(segment);
            }
        }
        segment_counts.push(appended.len());
    }
    let list_summaries = |segments: &[EncodedSegment]| {
        Vec::from_iter(segments.iter().map(|segment| segment.summary.clone()))
    };
    let layouts = first_segments.map(|segments| Layout { segments: list_summaries(segments) });
    let (row_count, commitment) = (layouts.row_count(), layouts.compute_commitment());
    let first_root =
        RootContext { network: NETWORK, owner: OWNER, version: 1, row_count, commitment };

    let get_version = |index: usize| index * (options.appends + 1) / scans.len();
    let (mut loads, mut load_time) = (Vec::new(), Duration::ZERO);
    let cells = measure_step("row index", || {
        let (mut index, mut scratch, mut all_cells) =
            (RowIndex::default(), Scratch::default(), Vec::new());
        let mut first_row = 0;
        for (position, scan) in scans.iter().enumerate() {
            let version = get_version(position);
            if count_retractions(version) > first_row {
                (index, first_row) = (RowIndex::default(), count_retractions(version));
            }
            index = index.extend(&schema, get_end_row(version), |rows, visit| {
                data.scan_rows(rows.start.max(first_row)..rows.end, None, visit)
            })?;
            let mut cells = Vec::new();
            index.evaluate(scan, &schema, usize::MAX, &mut scratch, &mut cells)?;
            let size = ResultSize {
                row_count: options.rows,
                read_row_count: scratch.get_read_row_count(),
                cell_count: scratch.get_cell_count(),
                cell_bytes: cells.len() as u64,
            };
            let count_groups = |id, partition: &_| index.bound_group_count(id, partition);
            let count_non_null = |id| index.bound_non_null_count(id);
            let start_time = Instant::now();
            let load = ScanLoad::from_result(scan, &schema, size, count_groups, count_non_null);
            load_time += start_time.elapsed();
            loads.push(load);
            all_cells.push(cells);
        }
        Ok(all_cells)
    })?;
    println!("computing the owner's loads took {load_time:.1?}");
    print_charges("owner", loads.into_iter(), &SpanSize::new(0, false, options.rows, 0));
    let prepared = measure_step("prepare scans", || {
        let mut preparer = ScanPreparer::new(&schema);
        Ok(scans.iter().map(|scan| preparer.prepare_scan(scan)).collect::<Result<Vec<_>, _>>()?)
    })?;
    let statement = measure_step("statement", || {
        let mut statement = Statement::new(0, first_root, &summaries);
        for (index, (scan, cells)) in prepared.iter().zip(&cells).enumerate() {
            statement.add_result(ScanResult {
                scan,
                version: segment_counts[get_version(index)],
                cells,
            })?;
        }
        Ok(statement)
    })?;

    let sources =
        first_segments.map(|list| Vec::from_iter(list.iter().map(|segment| segment as _)));
    let [rows, retractions] =
        ListKind::ALL.map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
    let appended = &Vec::from_iter(appended.iter().map(|segment| segment as _));
    let segments = PeriodSegments { first_root: Lists { rows, retractions }, appended };
    let limits = ProverLimits { memory_bytes: options.memory_mib << 20, ..ProverLimits::default() };
    let certificate = measure_step("prove", || Ok(prove_statement(&statement, segments, limits)?))?;
    measure_step("verify", || Ok(verify_certificate(&statement, &certificate)?))?;
    println!(
        "{} distinct results, {} bytes of cells, a certificate of {} bytes",
        statement.result_count(),
        cells.iter().map(Vec::len).sum::<usize>(),
        certificate.len(),
    );
    Ok(())
}
