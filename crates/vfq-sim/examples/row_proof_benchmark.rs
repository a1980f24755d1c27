//! Measures sealing, row proofs and merges for one synthetic owner.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use vfq_core::base_schema::*;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::value_set::ValueSet;
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_row_proof::*;
use vfq_sim::data::{CodeList, Dataset, DatasetConfig, OwnerData};
use vfq_sim::workload::{ScheduledQuery, read_workload};
use vfq_sql::parse_query;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NETWORK: NetworkId = NetworkId(Hash::ZERO);
const OWNER: OwnerId = OwnerId(0);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// Measure the first clinic or pharmacy from this identifier on.
    #[arg(long, default_value_t = 0)]
    owner: u32,
    /// Measure a pharmacy instead of a clinic.
    #[arg(long)]
    pharmacy: bool,
    /// The number of sampled scans of each kind.
    #[arg(long, default_value_t = 15)]
    samples: usize,
    /// Measure only the kinds of scan whose name contains this text.
    #[arg(long, default_value = "")]
    scans: String,
    /// Measure statements sampled from this file of `vfq bench --workload` instead.
    #[arg(long)]
    workload: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The number of proofs in a batch of the verifier.
    #[arg(long, default_value_t = 32)]
    batch_size: usize,
    /// The number of appends of 250 rows before the scans.
    #[arg(long, default_value_t = 0)]
    appends: u64,
    /// Selects a supported instruction set. 0 is the fastest.
    #[arg(long, default_value_t = 0)]
    simd: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long)]
    diagnosis_codes: Option<PathBuf>,
    #[arg(long)]
    drug_codes: Option<PathBuf>,
}

/// The printed columns of one proof.
type Sample = [f64; 5];

#[derive(Default)]
struct Version {
    layout: Layout,
    segments: Vec<SealedSegment>,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let instruction_set = *(InstructionSet::list_supported().get(options.simd))
        .context("--simd exceeds the number of supported instruction sets")?;
    rayon::ThreadPoolBuilder::new()
        .num_threads(options.threads)
        .use_current_thread()
        .build_global()?;
    rayon::broadcast(|_| instruction_set.select_for_thread());
    println!("{instruction_set:?}, {} threads", options.threads);
    let row_count = options.rows + 250 * options.appends;
    let dataset = Dataset::new(DatasetConfig {
        seed: options.seed,
        min_rows: row_count,
        max_rows: row_count,
        diagnosis_codes: options.diagnosis_codes.clone(),
        drug_codes: options.drug_codes.clone(),
        ..Default::default()
    })?;
    let mut owners = (options.owner..).map(|id| dataset.owner(OwnerId(id)));
    let owner = owners.find(|owner| owner.is_pharmacy() == options.pharmacy).expect("both occur");
    println!("generators: {:.1} ms", measure_cpu_ms(prepare_generators).1);
    println!("prover tables: {:.1} ms", measure_cpu_ms(prepare_prover).1);

    let mut version = Version::default().measure_appends("load", &owner, &[options.rows])?;
    if options.appends > 0 {
        version =
            version.measure_appends("appends", &owner, &vec![250; options.appends as usize])?;
    }
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    println!("| Scan | Prove, ms | Its CPU, ms | kB | Verify, ms | CPU in a batch, ms |");
    if let Some(path) = &options.workload {
        let statements = sample_statements(path, options.samples, &mut rng)?;
        let mut samples = version.measure_scans(statements, options.batch_size)?;
        for percentile in [10, 50, 75, 90, 99] {
            print_percentile(&format!("Workload, p{percentile}"), &mut samples, percentile);
        }
        return Ok(());
    }
    let mut sample_lists = |attribute, codes| -> Vec<_> {
        (0..options.samples).map(|_| sample_code_list(attribute, codes, &mut rng)).collect()
    };
    let filters = [
        ("25 diagnoses", sample_lists(DIAGNOSIS_CODE, dataset.diagnoses())),
        ("25 drugs", sample_lists(DRUG_CODE, dataset.drugs())),
        ("no code", vec![Predicate::TRUE; options.samples.min(3)]),
    ];
    let window = Predicate::In(SERVICE_DATE, ValueSet::range(18_300.into(), Some(19_400.into())));
    let group = |attribute, level| RowGrouping { attribute, partition: Partition::Level(level) };
    let shapes = [
        ("count", vec![], vec![]),
        ("by age and sex", vec![group(AGE, Level::Bucket(10)), group(SEX, Level::Exact)], vec![]),
        ("sum by month", vec![group(SERVICE_DATE, Level::Month)], vec![DISPENSE_AMOUNT]),
    ];
    for (filter_name, filters) in &filters {
        for (shape_name, groups, measures) in &shapes {
            let create_scan = |filter: &Predicate<_>| RowScan {
                filter: Predicate::and([filter.clone(), window.clone()]),
                groups: groups.clone(),
                measures: measures.clone(),
            };
            let name = format!("{filter_name}, {shape_name}");
            if name.contains(&options.scans) {
                let statements = filters.iter().map(|filter| vec![create_scan(filter)]).collect();
                let mut samples = version.measure_scans(statements, options.batch_size)?;
                print_percentile(&name, &mut samples, 50);
            }
        }
    }
    Ok(())
}

/// Returns the scans of each of `count` statements of the workload at `path`.
fn sample_statements(
    path: &Path,
    count: usize,
    rng: &mut ChaCha8Rng,
) -> anyhow::Result<Vec<Vec<RowScan>>> {
    let registry = TestRegistry::new(4);
    let list_scans = |statement: &ScheduledQuery| {
        let query = parse_query(&statement.sql, registry.state().catalog().attributes())?;
        let plan = bind_plan(&query, &Plan::OnDemand, registry.state())?;
        Ok(plan.row_scans.into_iter().map(|bound| bound.scan).collect())
    };
    read_workload(path)?.choose_multiple(rng, count).map(list_scans).collect()
}

/// Prints a table row with the `percentile` of each column of `samples`.
fn print_percentile(name: &str, samples: &mut [Sample], percentile: usize) {
    print!("| {name} |");
    for column in 0..samples[0].len() {
        samples.sort_by(|left, right| left[column].total_cmp(&right[column]));
        print!(" {:.1} |", samples[samples.len() * percentile / 100][column]);
    }
    println!();
}

/// Returns 25 consecutive codes around one that is sampled by frequency.
fn sample_code_list(
    attribute: AttributeId,
    codes: &CodeList,
    rng: &mut ChaCha8Rng,
) -> Predicate<AttributeId> {
    let start = codes.sample_index(rng).saturating_sub(12).min(codes.code_count() - 25);
    Predicate::In(
        attribute,
        (start..start + 25).map(|index| codes.get_code(index).into()).collect(),
    )
}

fn measure_cpu_ms<T>(function: impl FnOnce() -> T) -> (T, f64) {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let start = read_clock();
    (function(), (read_clock() - start).as_secs_f64() * 1e3)
}

fn measure_latency_ms<T>(function: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (function(), start.elapsed().as_secs_f64() * 1e3)
}

fn add_cpu_ms<T>(total_ms: &mut f64, function: impl FnOnce() -> T) -> T {
    let (result, time_ms) = measure_cpu_ms(function);
    *total_ms += time_ms;
    result
}

fn seal_range(owner: &OwnerData, range: Range<u64>) -> Result<SealedSegment, ProveError> {
    seal_segment(&BlindingKey::derive(&[1; 32], NETWORK, OWNER), &build_base_schema(), owner, range)
}

impl Version {
    fn get_context(&self) -> RootContext {
        let (row_count, commitment) = (self.layout.row_count(), self.layout.compute_commitment());
        RootContext { network: NETWORK, owner: OWNER, version: 1, row_count, commitment }
    }

    fn with_rows<T>(&self, function: impl FnOnce(CommittedRows) -> T) -> T {
        let sources: Vec<_> = self.segments.iter().map(|segment| segment as _).collect();
        function(CommittedRows { layout: &self.layout, sources: &sources })
    }

    fn measure_appends(
        mut self,
        name: &str,
        owner: &OwnerData,
        row_counts: &[u64],
    ) -> anyhow::Result<Self> {
        let ([mut seal_ms, mut prove_ms, mut verify_ms], mut log_bytes) = ([0.0; 3], Vec::new());
        for row_count in row_counts {
            let (old, mut merge) = (self.get_context(), None);
            let ranges = self.layout.plan_append(old.row_count + row_count);
            if let Some(replaced) = self.layout.find_due_merge() {
                let range = ranges[replaced.start].start..ranges[replaced.end - 1].end;
                let merged = add_cpu_ms(&mut seal_ms, || seal_range(owner, range))?;
                let prove = |rows: CommittedRows| {
                    prove_merge(NETWORK, OWNER, rows, replaced.clone(), &merged)
                };
                merge = Some(add_cpu_ms(&mut prove_ms, || self.with_rows(prove))?);
                self.segments.splice(replaced, [merged]);
            }
            let kept_count = self.segments.len();
            for range in &ranges[self.layout.segments.len()..] {
                self.segments.push(add_cpu_ms(&mut seal_ms, || seal_range(owner, range.clone()))?);
            }
            let segments: Vec<_> =
                self.segments.iter().map(|segment| segment.summary.clone()).collect();
            let proof = encode_transition(&self.layout, merge.as_ref(), &segments[kept_count..]);
            self.layout = Layout { segments };
            let (context, old) = (self.get_context(), Some((old.commitment, old.row_count)));
            add_cpu_ms(&mut verify_ms, || verify_transition(&context, old, &proof))?;
            log_bytes.push(proof.len());
        }
        let stored_bytes: usize = self.segments.iter().map(|segment| segment.bytes.len()).sum();
        println!(
            "{name}: seal {seal_ms:.0} ms, prove {prove_ms:.0} ms, admit {verify_ms:.0} ms, {} log \
             bytes (largest {}), {} segments, {:.1} stored bytes a row",
            log_bytes.iter().sum::<usize>(),
            log_bytes.iter().max().unwrap_or(&0),
            self.segments.len(),
            stored_bytes as f64 / self.layout.row_count() as f64,
        );
        Ok(self)
    }

    fn measure_scans(
        &self,
        statements: Vec<Vec<RowScan>>,
        batch_size: usize,
    ) -> anyhow::Result<Vec<Sample>> {
        let (context, schema, mut samples) = (self.get_context(), build_base_schema(), Vec::new());
        for scans in &statements {
            let prove = || self.with_rows(|rows| prove_scans(&context, &schema, rows, scans));
            let ((proved, prove_ms), cpu_ms) = measure_cpu_ms(|| measure_latency_ms(prove));
            let ProvedCells { cells, proof } = &proved?;
            let claim = ScanClaim { context, scans, cells, proof };
            let (result, verify_ms) = measure_latency_ms(|| {
                verify_scan_batch(&schema, &[claim], rayon::current_num_threads())
            });
            let (results, batch_ms) =
                measure_cpu_ms(|| verify_scan_batch(&schema, &vec![claim; batch_size], 1));
            results.into_iter().chain(result).collect::<Result<(), _>>()?;
            let size_kb = proof.len() as f64 / 1e3;
            samples.push([prove_ms, cpu_ms, size_kb, verify_ms, batch_ms / batch_size as f64]);
        }
        Ok(samples)
    }
}
