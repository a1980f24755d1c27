//! Measures aggregate trees by themselves: the default catalog on synthetic owners, without sockets.
//!
//! Run it with `cargo run --release -p vfq-sim --example tree_benchmark`. Times are CPU time. Each
//! query visits every owner once, so with the default owner count proofs come from cold memory.
//!
//! Each proof is verified once, because the processor would learn the branches of a repeated one.
//! `--catalog basic --owners 1000` spreads the fixed cost of a scan as a large network does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use vfq_catalog::default_views::CatalogSize;
use vfq_core::ids::OwnerId;
use vfq_core::state::RegistryState;
use vfq_core::view::View;
use vfq_plan::{BoundScan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig, OwnerData};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{PlanOptions, describe_view, parse_query, plan_query};
use vfq_tree::ViewMap;
use vfq_verify::proof::{ProofInput, ScanVerifier};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The mean size of a root update at peak load.
const APPENDED_ROW_COUNT: usize = 250;

#[derive(Parser)]
struct Arguments {
    /// The number of owners.
    #[arg(long, default_value_t = 100)]
    owners: u32,
    /// The number of rows of each owner.
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    /// The size of the default catalog.
    #[arg(long, default_value_t = CatalogSize::Compact)]
    catalog: CatalogSize,
    /// The number of standard queries. Other classes get fewer.
    #[arg(long, default_value_t = 1_000)]
    queries: usize,
    /// The seed of the rows and the queries.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Default)]
struct ViewCost {
    cell_count: usize,
    size_bytes: usize,
    record_bytes: usize,
    append: Duration,
    /// The memory that the append copies, which the superseded version keeps.
    append_bytes: usize,
}

#[derive(Default)]
struct QueryCost {
    proof_bytes: f64,
    prove_micros: f64,
    verify_micros: f64,
}

fn main() -> Result<()> {
    let Arguments { owners, rows, catalog, queries, seed } = Arguments::parse();
    let config = DatasetConfig { seed, min_rows: rows, max_rows: rows, ..Default::default() };
    let (dataset, mut registry) =
        (Dataset::new(config)?, TestRegistry::with_catalog(owners, catalog));
    let views: Vec<_> =
        registry.state().catalog().views().iter().map(|record| record.view.clone()).collect();

    let results =
        (0..owners).into_par_iter().map(|id| build_owner(&dataset.owner(OwnerId(id)), &views));
    let (maps, view_costs): (Vec<_>, Vec<_>) = results.collect::<Result<_>>()?;
    for (id, map) in (0..).zip(&maps) {
        registry.publish_root(OwnerId(id), rows, map.slot_hashes())?;
    }
    let state = registry.state();
    println!(
        "{:>9} {:>7} {:>13} {:>13} {:>10}  View (mean of owners)",
        "Cells", "KB", "Record KB", "Append KB", "Append µs"
    );
    for (index, view) in views.iter().enumerate() {
        let name = describe_view(&view.definition, state.catalog().attributes());
        print_view_costs(&name, view_costs.iter().map(|costs| &costs[index]), owners);
    }
    print_view_costs("all views", view_costs.iter().flatten(), owners);

    println!(
        "\n{:>9} {:>7} {:>13} {:>13}  Query (per owner, standing views only)",
        "Served", "Bytes", "Prove µs", "Verify µs"
    );
    let mut generator = StatementGenerator::new(dataset, seed);
    for (class, divisor) in [
        (QueryClass::Standard, 1),
        (QueryClass::CodeSet, 50),
        (QueryClass::Wide, 20),
        (QueryClass::Heavy, 50),
    ] {
        let mut costs_by_shape: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for _ in 0..queries / divisor {
            let statement = generator.generate_statement(class);
            if let Some(scans) = plan_scans(&statement.sql, state)? {
                costs_by_shape
                    .entry(statement.shape)
                    .or_default()
                    .push(measure_query(&scans, &maps, state)?);
            }
        }
        print_query_costs(&format!("{class:?}"), costs_by_shape.values().flatten());
        for (shape, costs) in &costs_by_shape {
            print_query_costs(&format!("  {shape}"), costs.iter());
        }
    }
    Ok(())
}

fn build_owner(data: &OwnerData, views: &[Arc<View>]) -> Result<(ViewMap, Vec<ViewCost>)> {
    let mut costs = vec![ViewCost::default(); views.len()];
    let map = ViewMap::build(views, data)?;
    let appended_rows = data.generate_appended_rows(data.row_count(), APPENDED_ROW_COUNT);
    for (tree, cost) in map.iter().zip(&mut costs) {
        let next_tree = add_cpu_time(&mut cost.append, || tree.append_rows(&appended_rows));
        (cost.cell_count, cost.size_bytes) = (tree.count_cells(), tree.size_bytes());
        cost.record_bytes = tree.encode_snapshot().len();
        cost.append_bytes = next_tree.new_size_bytes();
    }
    Ok((map, costs))
}

/// Returns the scans of `sql`, or `None` if standing views do not serve it.
fn plan_scans(sql: &str, state: &RegistryState) -> Result<Option<Vec<BoundScan>>> {
    let query = parse_query(sql, state.catalog().attributes())?;
    match plan_query(&query, state, &PlanOptions { standing_only: true }) {
        Ok(planned) => Ok(Some(bind_plan(&query, &planned.plan, state)?.view_scans)),
        _ => Ok(None),
    }
}

fn measure_query(
    scans: &[BoundScan],
    maps: &[ViewMap],
    state: &RegistryState,
) -> Result<QueryCost> {
    let (mut proof_bytes, mut proving, mut verification) = (0, Duration::ZERO, Duration::ZERO);
    for BoundScan { view, scan, .. } in scans {
        let (mut bytes, mut ends) = (Vec::new(), vec![0]);
        let prove_scan =
            |map: &ViewMap| map.prove(scan, &mut bytes).map(|()| ends.push(bytes.len()));
        add_cpu_time(&mut proving, || maps.iter().try_for_each(prove_scan))?;
        proof_bytes += bytes.len();

        let inputs = state.owners().zip(ends.windows(2)).map(|(owner, range)| {
            let root = owner.current_root().context("every owner has published a root")?;
            Ok(ProofInput { root, partition: 0, proof: &bytes[range[0]..range[1]] })
        });
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        add_cpu_time(&mut verification, || {
            let mut verifier = ScanVerifier::new(view, scan)?;
            verifier.verify_batch(&inputs).into_iter().collect::<Result<(), _>>()?;
            anyhow::Ok(verifier.finish())
        })?;
    }
    let owner_count = maps.len() as f64;
    Ok(QueryCost {
        proof_bytes: proof_bytes as f64 / owner_count,
        prove_micros: proving.as_secs_f64() * 1e6 / owner_count,
        verify_micros: verification.as_secs_f64() * 1e6 / owner_count,
    })
}

/// Runs `work`, and adds the CPU time that this thread spent on it to `total`.
fn add_cpu_time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = work();
    let elapsed = clock_gettime(ClockId::ThreadCPUTime) - start;
    *total += Duration::try_from(elapsed).expect("CPU time does not decrease");
    result
}

fn print_view_costs<'a>(
    name: &str,
    costs: impl Iterator<Item = &'a ViewCost> + Clone,
    owner_count: u32,
) {
    let average =
        |get: fn(&ViewCost) -> f64| costs.clone().map(get).sum::<f64>() / f64::from(owner_count);
    println!(
        "{:9.0} {:7.0} {:13.1} {:13.1} {:10.0}  {name}",
        average(|cost| cost.cell_count as f64),
        average(|cost| cost.size_bytes as f64 / 1e3),
        average(|cost| cost.record_bytes as f64 / 1e3),
        average(|cost| cost.append_bytes as f64 / 1e3),
        average(|cost| cost.append.as_secs_f64() * 1e6),
    );
}

fn print_query_costs<'a>(name: &str, costs: impl Iterator<Item = &'a QueryCost> + Clone) {
    let query_count = costs.clone().count();
    let average =
        |get: fn(&QueryCost) -> f64| costs.clone().map(get).sum::<f64>() / query_count as f64;
    println!(
        "{query_count:9} {:7.1} {:13.2} {:13.2}  {name}",
        average(|cost| cost.proof_bytes),
        average(|cost| cost.prove_micros),
        average(|cost| cost.verify_micros),
    );
}
