//! Measures encoding, row proofs, merges and compaction for one synthetic owner.

use std::collections::BTreeSet;
use std::io;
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
use vfq_core::entry::RowTransition;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::{MAX_SEGMENT_COUNT, OwnerRoot, RowCommitment, RowCounters};
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::value_set::ValueSet;
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_row_proof::*;
use vfq_rows::{RowBatch, RowSource};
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
    /// The number of the workload's statements that share each proof.
    #[arg(long, default_value_t = 1)]
    shared: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The number of proofs in a batch of the verifier.
    #[arg(long, default_value_t = 32)]
    batch_size: usize,
    /// The number of appends of 250 rows before the scans.
    #[arg(long, default_value_t = 0)]
    appends: u64,
    /// Retract one row in this many before the scans, and compact after them.
    #[arg(long)]
    retraction_interval: Option<u64>,
    /// Minimize the size of proofs, as for a saved answer, instead of their time.
    #[arg(long)]
    compact: bool,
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
    layouts: Lists<Layout>,
    counters: RowCounters,
    segments: Lists<Vec<EncodedSegment>>,
    cost: TransitionCost,
}

/// The cost of the transitions since the last report.
#[derive(Default)]
struct TransitionCost {
    encode_ms: f64,
    prove_ms: f64,
    verify_ms: f64,
    proof_sizes: Vec<usize>,
}

/// The owner's rows whose index is a multiple of `interval`, or else the others, numbered from 0.
struct RowSubset<'a> {
    owner: &'a OwnerData,
    interval: u64,
    is_retracted: bool,
}

/// The source of the rows of each list.
type Sources<'a> = Lists<&'a dyn RowSource>;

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

    let interval = options.retraction_interval.unwrap_or(u64::MAX);
    let [retracted, live] =
        [true, false].map(|is_retracted| RowSubset { owner: &owner, interval, is_retracted });
    let (mut version, sources) =
        (Version::default(), Sources { rows: &owner, retractions: &retracted });
    version.append_rows(sources, ListKind::Rows, options.rows)?;
    version.print_cost("load");
    if options.appends > 0 {
        (0..options.appends).try_for_each(|_| version.append_rows(sources, ListKind::Rows, 250))?;
        version.print_cost("appends");
    }
    if options.retraction_interval.is_none() {
        return measure_statements(&version, &options, &dataset);
    }
    version.append_rows(sources, ListKind::Retractions, retracted.row_count())?;
    version.print_cost("retractions");
    measure_statements(&version, &options, &dataset)?;
    let count_purged =
        |rows: Range<u64>| rows.end.div_ceil(interval) - rows.start.div_ceil(interval);
    let Lists { rows, retractions } = &version.layouts;
    let purged_counts = Vec::from_iter(rows.list_ranges().into_iter().map(count_purged));
    let plan = version.layouts.plan_compaction(retractions.segments.len(), &purged_counts);
    version.rewrite_segments(Sources { rows: &live, ..sources }, &plan)?;
    version.print_cost("compaction");
    Ok(())
}

fn measure_statements(
    version: &Version,
    options: &Options,
    dataset: &Dataset,
) -> anyhow::Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    println!("| Scan | Prove, ms | Its CPU, ms | kB | Verify, ms | CPU in a batch, ms |");
    if let Some(path) = &options.workload {
        let statements = sample_statements(path, options.samples * options.shared, &mut rng)?;
        let statements = statements.chunks(options.shared).map(<[_]>::concat).collect();
        let mut samples = version.measure_scans(statements, options)?;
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
                patients: None,
            };
            let name = format!("{filter_name}, {shape_name}");
            if name.contains(&options.scans) {
                let statements = filters.iter().map(|filter| vec![create_scan(filter)]).collect();
                let mut samples = version.measure_scans(statements, options)?;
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

fn derive_key() -> BlindingKey {
    BlindingKey::derive(&[1; 32], NETWORK, OWNER)
}

impl RowSource for RowSubset<'_> {
    fn row_count(&self) -> u64 {
        let row_count = RowSource::row_count(self.owner);
        let retracted_count = row_count.div_ceil(self.interval);
        if self.is_retracted { retracted_count } else { row_count - retracted_count }
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        let find_index = |position: u64| match self.is_retracted {
            true => position * self.interval,
            false => position + position / (self.interval - 1) + 1,
        };
        let (mut index, end) = (find_index(rows.start), find_index(rows.end - 1) + 1);
        self.owner.scan_rows(index..end, attributes, &mut |batch| {
            let is_selected = |&row: &u32| {
                (index + u64::from(row)).is_multiple_of(self.interval) == self.is_retracted
            };
            visit(
                &batch.take_rows(&Vec::from_iter((0..batch.row_count as u32).filter(is_selected))),
            );
            index += batch.row_count as u64;
        })
    }
}

impl Version {
    fn get_context(&self) -> RootContext {
        let (row_count, commitment) = (self.layouts.row_count(), self.layouts.compute_commitment());
        RootContext { network: NETWORK, owner: OWNER, version: 1, row_count, commitment }
    }

    fn with_rows<T>(&self, function: impl FnOnce(Lists<CommittedRows>) -> T) -> T {
        let sources =
            self.segments.map(|list| Vec::from_iter(list.iter().map(|segment| segment as _)));
        let [rows, retractions] = ListKind::ALL
            .map(|list| CommittedRows { layout: &self.layouts[list], sources: &sources[list] });
        function(Lists { rows, retractions })
    }

    /// The time includes that of generating the rows.
    fn encode_range(
        &mut self,
        sources: Sources,
        list: ListKind,
        positions: Range<u64>,
    ) -> Result<EncodedSegment, ProveError> {
        let (schema, location) =
            (build_base_schema(), SegmentLocation { list, ..positions.into() });
        add_cpu_ms(&mut self.cost.encode_ms, || {
            encode_segment(&derive_key(), &schema, sources[list], location)
        })
    }

    /// Appends `added_count` rows to `list`, and then runs any merge that is due.
    fn append_rows(
        &mut self,
        sources: Sources,
        list: ListKind,
        added_count: u64,
    ) -> anyhow::Result<()> {
        let (layout, mut appended) = (&self.layouts[list], Lists::<Vec<_>>::default());
        let mut ranges = match list {
            ListKind::Rows => layout.plan_append(layout.row_count() + added_count),
            ListKind::Retractions => layout.plan_retractions(layout.row_count() + added_count),
        };
        for positions in ranges.split_off(layout.segments.len()) {
            let segment = self.encode_range(sources, list, positions)?;
            appended[list].push(segment.summary.clone());
            self.segments[list].push(segment);
        }
        self.apply_transition(None, &appended)?;
        let merge = self.layouts.plan_merge(MAX_SEGMENT_COUNT);
        merge.map_or(Ok(()), |plan| self.rewrite_segments(sources, &plan))
    }

    fn rewrite_segments(&mut self, sources: Sources, plan: &RewritePlan) -> anyhow::Result<()> {
        let (mut created, mut start) =
            (Vec::new(), self.layouts[plan.list].list_ranges()[plan.replaced.start].start);
        for row_count in &plan.row_counts {
            created.push(self.encode_range(sources, plan.list, start..start + row_count)?);
            start += row_count;
        }
        let summaries = created.iter().map(|segment| segment.summary.clone()).collect();
        let rewrite = Rewrite::new(&self.layouts, plan, summaries);
        let mut old =
            Vec::from_iter(self.segments[plan.list].splice(plan.replaced.clone(), created.clone()));
        old.extend(self.segments.retractions.drain(..plan.purged_segment_count));
        let bytes = Vec::from_iter(old.iter().chain(&created).map(|segment| segment as _));
        for index in 0..rewrite.count_parts() {
            let prove =
                || prove_rewrite_part(&derive_key(), NETWORK, OWNER, &rewrite, &bytes, index);
            let part = add_cpu_ms(&mut self.cost.prove_ms, prove)?;
            self.apply_transition(Some(&Change::Rewrite(part)), &Lists::default())?;
        }
        Ok(())
    }

    fn apply_transition(
        &mut self,
        change: Option<&Change>,
        appended: &Lists<Vec<SegmentSummary>>,
    ) -> anyhow::Result<()> {
        let (old, base_counters) = (self.get_context(), self.counters);
        let Transition { layouts, counters, proof } =
            build_transition(&self.layouts, &base_counters, change, appended)?;
        (self.layouts, self.counters) = (layouts, counters);
        self.cost.proof_sizes.push(proof.len());
        let RootContext { owner, version, row_count, commitment: hash, .. } = self.get_context();
        let root = OwnerRoot {
            owner,
            version,
            previous_root: Hash::ZERO,
            row_count,
            row_log_root: Hash::ZERO,
            attribute_count: 0,
            row_commitment: Some(RowCommitment { hash, segment_row_counts: [].into() }),
            counters,
            retraction_segment_row_counts: [].into(),
            load_history: [].into(),
            legacy_views: None,
        };
        let base = Some((old.commitment, old.row_count));
        let transition = RowTransition { base, base_counters, proof: proof.into() };
        Ok(add_cpu_ms(&mut self.cost.verify_ms, || verify_transition(NETWORK, &root, &transition))?)
    }

    fn print_cost(&mut self, name: &str) {
        let TransitionCost { encode_ms, prove_ms, verify_ms, proof_sizes } =
            std::mem::take(&mut self.cost);
        let segments = Vec::from_iter(self.segments.rows.iter().chain(&self.segments.retractions));
        let stored_bytes: usize = segments.iter().map(|segment| segment.bytes.len()).sum();
        println!(
            "{name}: encode {encode_ms:.0} ms, prove {prove_ms:.0} ms, admit {verify_ms:.0} ms, {} log \
             bytes in {} transitions (largest {}), {} segments, {:.1} stored bytes a row",
            proof_sizes.iter().sum::<usize>(),
            proof_sizes.len(),
            proof_sizes.iter().max().unwrap_or(&0),
            segments.len(),
            stored_bytes as f64 / self.layouts.row_count() as f64,
        );
    }

    fn measure_scans(
        &self,
        statements: Vec<Vec<RowScan>>,
        &Options { batch_size, compact, .. }: &Options,
    ) -> anyhow::Result<Vec<Sample>> {
        let (context, schema, mut samples) = (self.get_context(), build_base_schema(), Vec::new());
        let objective = if compact { Objective::Size } else { Objective::Time };
        for scans in &statements {
            let prove = || {
                self.with_rows(|rows| {
                    rows.prove_scans_with_limits(
                        &context,
                        &schema,
                        scans,
                        objective,
                        || false,
                        drop,
                    )
                })
            };
            let ((proved, prove_ms), cpu_ms) = measure_cpu_ms(|| measure_latency_ms(prove));
            let ProvedCells { cells, proof } = &proved?;
            let claim = ScanClaim { context, scans, scan_roots: &[], cells, proof };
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
