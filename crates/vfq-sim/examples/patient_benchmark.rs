//! Times patient scans on one core: the row index, proving and verification.
//!
//! Each statement of a workload gives the outer scan, and the next ones give its subqueries.
//! Run it with `cargo run --release -p vfq-sim --example patient_benchmark -- --help`.

use std::path::PathBuf;
use std::slice::from_ref;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use vfq_catalog::scan_cost::{estimate_scan_cost, estimate_sorted_share};
use vfq_core::base_schema::{DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE};
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    CellCodec, PatientAggregate, PatientScan, PatientSubquery, RowScan, Window,
};
use vfq_core::value_set::ValueSet;
use vfq_index::{RowIndex, Scratch};
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_row_proof::*;
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig, PATIENT_ID};
use vfq_sim::workload::read_workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHAPES: [&str; 6] =
    ["records", "patients", "in A", "twice A, no B", "two dates of A", "B within 90 days of A"];

#[derive(Parser)]
struct Options {
    /// A file of `vfq bench --workload`.
    workload: PathBuf,
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// Each statement visits every owner's index in turn, so with many owners the caches are cold.
    #[arg(long, default_value_t = 8)]
    owners: u32,
    /// The number of statements with a code list that the first owner proves, and a tenth as many others.
    #[arg(long, default_value_t = 20)]
    proofs: usize,
    #[arg(long)]
    diagnosis_codes: Option<PathBuf>,
    #[arg(long)]
    drug_codes: Option<PathBuf>,
}

fn main() -> Result<()> {
    let Options { workload, rows, owners, proofs, diagnosis_codes, drug_codes } = Options::parse();
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let (min_rows, max_rows, has_patients) = (rows, rows, true);
    let config = DatasetConfig {
        min_rows,
        max_rows,
        has_patients,
        diagnosis_codes,
        drug_codes,
        ..Default::default()
    };
    let (schema, dataset, registry) =
        (&config.build_schema(), Dataset::new(config)?, TestRegistry::new(4_000));
    let mut scans = Vec::new();
    for statement in read_workload(&workload)? {
        let query = vfq_sql::parse_query(&statement.sql, registry.state().catalog().attributes())?;
        scans.push(bind_plan(&query, &Plan::OnDemand, registry.state())?.row_scans.remove(0).scan);
    }
    let has_codes = |scan: &RowScan| {
        [DIAGNOSIS_CODE, DRUG_CODE].iter().any(|&id| !scan.filter.project(id).is_all())
    };
    let (listed, unlisted): (Vec<_>, Vec<_>) = scans.into_iter().partition(has_codes);

    let mut indexes = Vec::new();
    for owner in (0..owners).map(|id| dataset.owner(OwnerId(id))) {
        indexes.push(
            RowIndex::default()
                .extend(schema, rows, |rows, visit| owner.scan_rows(rows, None, visit))?,
        );
    }
    println!(
        "bytes a row {:.1?}",
        summarize(indexes.iter().map(|it| it.size_bytes() as f64 / rows as f64).collect())
    );
    let (network, owner) = (NetworkId(Hash::ZERO), OwnerId(0));
    let key = BlindingKey::derive(&[0; 32], network, owner);
    let ranges = Layout::default().plan_append(rows).into_iter();
    let segments = ranges.map(|range| encode_segment(&key, schema, &dataset.owner(owner), range));
    let segments = segments.collect::<Result<Vec<_>, _>>()?;
    let layout = Layout { segments: segments.iter().map(|it| it.summary.clone()).collect() };
    let sources = Vec::from_iter(segments.iter().map(|segment| segment as _));
    let lists = Lists::from(CommittedRows { layout: &layout, sources: &sources });
    let commitment = lists.map(|list| list.layout.clone()).compute_commitment();
    let context = RootContext { network, owner, version: 1, row_count: rows, commitment };

    println!(
        "Mean, median and p99 of: index µs, its estimate, proving ms, its estimate, kB, verifying ms"
    );
    let (mut scratch, mut output) = (Scratch::default(), Vec::new());
    for (class, outer_scans, proof_count) in
        [("codes", &listed, proofs), ("no codes", &unlisted, proofs / 10)]
    {
        for (shape, name) in SHAPES.iter().enumerate() {
            let mut samples: [Vec<f64>; 6] = Default::default();
            for (position, outer) in outer_scans.iter().enumerate() {
                let filters =
                    [1, 2].map(|offset| listed[(position + offset) % listed.len()].filter.clone());
                let scan = &build_scan(shape, outer, filters);
                for index in indexes.iter().rev() {
                    output.clear();
                    let (result, ms) = measure_ms(|| {
                        index.evaluate(scan, schema, usize::MAX, &mut scratch, &mut output)
                    });
                    samples[0].push(result.map(|()| 1e3 * ms)?);
                }
                samples[1].push(estimate_scan_cost(scan, schema, rows).evaluation_us as f64);
                if position >= proof_count {
                    continue;
                }
                let scans = from_ref(scan);
                let prove = || {
                    lists.prove_scans_with_limits(
                        &context,
                        schema,
                        scans,
                        Objective::Time,
                        || false,
                        drop,
                    )
                };
                let (proved, proving_ms) = measure_ms(prove);
                let ProvedCells { cells, proof } = &proved?;
                ensure!(
                    CellCodec::new(scan, schema)?.encode_cells(&cells[0]) == output,
                    "the index differs"
                );
                let claim = ScanClaim { context, scans, scan_roots: &[], cells, proof };
                let (result, verifying_ms) = measure_ms(|| verify_scans(schema, &claim));
                let cost_us = estimate_proving_cost_us(
                    scans,
                    (estimate_sorted_share(scan) * rows as f64) as u64,
                );
                let values = result.map(|()| {
                    [proving_ms, cost_us as f64 / 1e3, proof.len() as f64 / 1e3, verifying_ms]
                })?;
                samples[2..]
                    .iter_mut()
                    .zip(values)
                    .for_each(|(samples, value)| samples.push(value));
            }
            println!("{class:8} {name:22} {:5.0?}", samples.map(summarize));
        }
    }
    Ok(())
}

/// Returns the scan of `SHAPES[shape]`, with the filter and the groups of `outer`.
fn build_scan(
    shape: usize,
    outer: &RowScan,
    [first, second]: [Predicate<AttributeId>; 2],
) -> RowScan {
    let create = |filter, aggregate, window| PatientSubquery { filter, window, aggregate };
    let count = |filter| create(filter, PatientAggregate::Count, None);
    let at_least =
        |index, min: i64| Predicate::In(AttributeId(index), ValueSet::range(min.into(), None));
    let (subqueries, cohort, index_filter) = match shape {
        0 => return RowScan { measures: Vec::new(), ..outer.clone() },
        1 => (Vec::new(), Predicate::TRUE, None),
        2 => (vec![count(first)], at_least(0, 1), None),
        3 => (
            vec![count(first), count(second)],
            Predicate::and([at_least(0, 2), at_least(1, 1).complement()]),
            None,
        ),
        4 => (
            vec![create(first, PatientAggregate::CountDistinct(SERVICE_DATE), None)],
            at_least(0, 2),
            None,
        ),
        _ => {
            let window = Some(Window { first_day: 1, last_day: 90 });
            (vec![create(second, PatientAggregate::Count, window)], at_least(0, 1), Some(first))
        }
    };
    let patients =
        Some(PatientScan { subqueries, cohort, index_filter, ..PatientScan::default() }.into());
    RowScan { measures: vec![PATIENT_ID], patients, ..outer.clone() }
}

/// Returns the CPU time of this thread, which excludes the time for which others have the core.
fn measure_ms<T>(function: impl FnOnce() -> T) -> (T, f64) {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = read_clock();
    (function(), (read_clock() - start).as_secs_f64() * 1e3)
}

fn summarize(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    let get_percentile =
        |percent: usize| *values.get(values.len() * percent / 100).unwrap_or(&f64::NAN);
    [values.iter().sum::<f64>() / values.len() as f64, get_percentile(50), get_percentile(99)]
}
