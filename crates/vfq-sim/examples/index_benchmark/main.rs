//! Times the row index on one core: decoding a scan, evaluating it and encoding its cells.
//!
//! Each round of statements visits every owner in turn, so with many owners the caches are cold.
//! Run it with `cargo run --release -p vfq-sim --example index_benchmark -- --help`.

mod shapes;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;
use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{CellAccumulator, CellCodec, Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::RegistryState;
use vfq_index::{BatchVisitor, RowIndex, Scratch, Simd};
use vfq_plan::{Plan, bind_plan};
use vfq_protocol::rounds::compress_scan;
use vfq_replica::testing::TestRegistry;
use vfq_rows::{RowBatch, RowSource};
use vfq_sim::data::{Dataset, DatasetConfig, OwnerData};
use vfq_sql::parse_query;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const APPEND_ROWS: u64 = 250;
const RETRACTED_ROWS: usize = 12;

#[derive(Parser)]
struct Arguments {
    /// JSON Lines with `sql` and `class`. Without it, times unusual shapes on owners that also
    /// have announced attributes.
    #[arg(long)]
    workload: Option<PathBuf>,
    #[arg(long)]
    diagnosis_codes: Option<PathBuf>,
    #[arg(long)]
    drug_codes: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 60)]
    owners: u32,
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// The number of appends of 250 rows that follow each owner's history.
    #[arg(long, default_value_t = 10)]
    appends: u64,
    /// The number of scattered rows that each owner then retracts, 12 at a time.
    #[arg(long, default_value_t = 0, conflicts_with = "check")]
    retractions: u64,
    /// The number of statements in a round.
    #[arg(long, default_value_t = 12)]
    round: usize,
    /// Selects a supported instruction set. 0 is the fastest.
    #[arg(long, default_value_t = 0)]
    simd: usize,
    /// Times only the classes whose names start with this.
    #[arg(long, default_value = "")]
    class: String,
    /// The number of statements whose results at the first owner are compared with a row scan.
    #[arg(long, default_value_t = 0)]
    check: usize,
    /// Also prints each statement's mean time and size, their estimates and its attributes.
    #[arg(long)]
    each: bool,
}

struct Statement {
    class: String,
    scan: RowScan,
}

/// The measurements of one class.
#[derive(Default)]
struct Samples {
    times_us: Vec<f64>,
    sizes_bytes: Vec<f64>,
    addition_times_us: Vec<f64>,
    estimated_times_us: Vec<f64>,
    estimated_sizes_bytes: Vec<f64>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let dataset = Dataset::new(DatasetConfig {
        seed: arguments.seed,
        min_rows: arguments.rows,
        max_rows: arguments.rows,
        diagnosis_codes: arguments.diagnosis_codes.clone(),
        drug_codes: arguments.drug_codes.clone(),
        ..Default::default()
    })?;
    let mut registry = TestRegistry::new(4);
    let mut statements = match &arguments.workload {
        Some(path) => read_workload(path, registry.state())?,
        None => shapes::list_statements(&dataset, &mut registry)?,
    };
    statements.retain(|statement| statement.class.starts_with(&arguments.class));
    let schema = registry.state().catalog().attributes();

    let owners = Vec::from_iter((0..arguments.owners).map(|id| dataset.owner(OwnerId(id))));
    let (mut build_times_s, mut append_times_us, mut indexes) = (vec![], vec![], vec![]);
    let mut retraction_times_us = Vec::new();
    for owner in &owners {
        let mut index = RowIndex::default();
        for append_count in 0..=arguments.appends {
            let (start, row_count) = (Instant::now(), arguments.rows + append_count * APPEND_ROWS);
            index = index
                .extend(schema, row_count, |rows, visit| arguments.read_rows(owner, rows, visit))?;
            match append_count {
                0 => build_times_s.push(start.elapsed().as_secs_f64()),
                _ => append_times_us.push(start.elapsed().as_secs_f64() * 1e6),
            }
        }
        let get_row = |number| number * arguments.rows / arguments.retractions;
        for rows in Vec::from_iter((0..arguments.retractions).map(get_row)).chunks(RETRACTED_ROWS) {
            let read_rows = |rows: &[u64], visit: BatchVisitor| {
                rows.iter().try_for_each(|&row| arguments.read_rows(owner, row..row + 1, visit))
            };
            let start = Instant::now();
            index = index
                .retract(rows, read_rows, |_, _| anyhow::bail!("--retractions causes a rebuild"))?;
            retraction_times_us.push(start.elapsed().as_secs_f64() * 1e6);
        }
        indexes.push(index);
    }
    let sizes = indexes.iter().map(|index| index.size_bytes() as f64 / index.row_count() as f64);
    println!("Triples are the mean, the median and p99.");
    let scans = statements.iter().map(|statement| encode(&statement.scan));
    let (plain, compressed) =
        scans.map(|bytes| (bytes.len() as f64, compress_scan(&bytes).len() as f64)).unzip();
    println!("scan bytes {:.0?}, compressed {:.0?}", summarize(plain), summarize(compressed));
    println!("bytes a row {:.1?}", summarize(sizes.collect()));
    println!("build, s {:.2?}", summarize(build_times_s));
    println!("append, µs {:.0?}", summarize(append_times_us));
    if arguments.retractions > 0 {
        println!("retraction, µs {:.0?}", summarize(retraction_times_us));
    }
    check_results(&arguments, &statements, schema, &owners[0], &indexes[0])?;
    time_statements(&arguments, &statements, schema, &indexes)
}

impl Arguments {
    /// Reads the history of `owner`, or rows after it.
    fn read_rows(
        &self,
        owner: &OwnerData,
        rows: std::ops::Range<u64>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<()> {
        let mut first_row = rows.start;
        let mut visit_batch = |batch: &RowBatch| {
            match self.workload {
                Some(_) => visit(batch),
                None => visit(&shapes::add_announced_columns(batch, first_row)),
            }
            first_row += batch.row_count as u64;
        };
        match rows.start < self.rows {
            true => owner.scan_rows(rows, None, &mut visit_batch)?,
            false => visit_batch(&owner.generate_appended_rows(rows.start, rows.count())),
        }
        Ok(())
    }
}

fn read_workload(path: &Path, state: &RegistryState) -> Result<Vec<Statement>> {
    #[derive(Deserialize)]
    struct Line {
        sql: String,
        class: String,
    }
    let parse_line = |line| {
        let Line { sql, class } = serde_json::from_str(line)?;
        Ok(Statement { class, scan: bind_scan(&sql, state)? })
    };
    std::fs::read_to_string(path)?.lines().map(parse_line).collect()
}

fn bind_scan(sql: &str, state: &RegistryState) -> Result<RowScan> {
    let query = parse_query(sql, state.catalog().attributes())?;
    let mut scans = bind_plan(&query, &Plan::OnDemand, state)?.row_scans;
    ensure!(scans.len() == 1, "{sql} has {} scans", scans.len());
    Ok(scans.remove(0).scan)
}

fn check_results(
    arguments: &Arguments,
    statements: &[Statement],
    schema: &[Attribute],
    owner: &OwnerData,
    index: &RowIndex,
) -> Result<()> {
    let step = (statements.len() / arguments.check.max(1)).max(1);
    statements.par_iter().step_by(step).take(arguments.check).try_for_each(
        |Statement { scan, .. }| {
            let (mut cells, mut output) = (Cells::new(), Vec::new());
            for rows in [0..arguments.rows, arguments.rows..index.row_count()] {
                arguments
                    .read_rows(owner, rows, &mut |batch| batch.add_to_cells(scan, &mut cells))?;
            }
            index.evaluate(scan, schema, usize::MAX, &mut Scratch::default(), &mut output)?;
            let is_equal =
                CellCodec::new(scan, schema)?.decode_cells(&output, index.row_count())? == cells;
            ensure!(is_equal, "the result of {scan:?} differs from a row scan");
            Ok(())
        },
    )
}

fn time_statements(
    arguments: &Arguments,
    statements: &[Statement],
    schema: &[Attribute],
    indexes: &[RowIndex],
) -> Result<()> {
    let simd = Simd::list_supported().nth(arguments.simd).context("--simd is too high")?;
    let (mut scratch, mut classes) = (Scratch::new(simd), BTreeMap::<&str, Samples>::new());
    let (mut output, mut results) = (Vec::new(), Vec::new());
    let mut estimate_ratios = Vec::new();
    for round in statements.chunks(arguments.round) {
        let encoded_scans = Vec::from_iter(round.iter().map(|statement| encode(&statement.scan)));
        output.clear();
        results.clear();
        for index in indexes {
            index.prefetch();
            for bytes in &encoded_scans {
                let (start, offset) = (read_thread_cpu_time(), output.len());
                index.evaluate(&decode(bytes)?, schema, usize::MAX, &mut scratch, &mut output)?;
                results.push((read_thread_cpu_time() - start, offset..output.len()));
            }
        }
        for (position, Statement { class, scan }) in round.iter().enumerate() {
            let results = results.iter().skip(position).step_by(round.len());
            let start = Instant::now();
            let mut accumulator = CellAccumulator::new(CellCodec::new(scan, schema)?);
            for ((_, range), index) in results.clone().zip(indexes) {
                accumulator.add_cells(0, &output[range.clone()], index.row_count())?;
            }
            let addition_time = start.elapsed() / arguments.owners;
            let cost = estimate_scan_cost(scan, schema, arguments.rows);
            let time_us = results.clone().map(|(time, _)| time.as_secs_f64() * 1e6).sum::<f64>()
                / f64::from(arguments.owners);
            estimate_ratios.push(time_us / cost.evaluation_us as f64);
            if arguments.each {
                let size_bytes =
                    results.clone().map(|(_, range)| range.len()).sum::<usize>() / indexes.len();
                let groups = Vec::from_iter(scan.groups.iter().map(|group| group.attribute));
                let shape = (scan.filter.columns(), groups, &scan.measures);
                println!("{class} {time_us:.1} {size_bytes} {cost:?} {shape:?}");
            }
            for class in [class, "total"] {
                let samples = classes.entry(class).or_default();
                for (time, range) in results.clone() {
                    samples.times_us.push(time.as_secs_f64() * 1e6);
                    samples.sizes_bytes.push(range.len() as f64);
                }
                samples.addition_times_us.push(addition_time.as_secs_f64() * 1e6);
                samples.estimated_times_us.push(cost.evaluation_us as f64);
                samples.estimated_sizes_bytes.push(cost.result_bytes as f64);
            }
        }
    }
    println!("{simd:?}: class, statements, µs, bytes, estimated µs and bytes, µs to add a result");
    for (class, samples) in classes {
        let count = samples.addition_times_us.len();
        let [times, sizes] = [samples.times_us, samples.sizes_bytes].map(summarize);
        let estimates = [samples.estimated_times_us, samples.estimated_sizes_bytes];
        let estimates = estimates.map(|values| summarize(values)[0]);
        let addition = summarize(samples.addition_times_us)[0];
        println!("{class:22} {count:5} {times:7.1?} {sizes:6.0?} {estimates:6.0?} {addition:6.2}");
    }
    let accurate_count =
        estimate_ratios.iter().filter(|ratio| (0.5..=2.0).contains(*ratio)).count();
    let (percent, ratios) =
        (100 * accurate_count / statements.len().max(1), summarize(estimate_ratios));
    println!("time over its estimate {ratios:.2?}, within a factor of two for {percent}%");
    Ok(())
}

/// Unlike the elapsed time, it excludes the time for which other processes have the core.
fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the time is not negative")
}

fn summarize(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    let get_percentile =
        |percent: usize| values.get(values.len() * percent / 100).map_or(f64::NAN, |&value| value);
    [values.iter().sum::<f64>() / values.len() as f64, get_percentile(50), get_percentile(99)]
}
