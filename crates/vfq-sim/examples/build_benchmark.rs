//! Measures what an owner computes from its rows, on one thread and without a network.
//!
//! Run it with `cargo run --release -p vfq-sim --example build_benchmark`. Every time is the mean
//! CPU time of one owner, and includes regenerating the rows.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use indexmap::IndexSet;
use rustix::time::{ClockId, clock_gettime};
use vfq_core::default_catalog::CatalogSize;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::rows::RowSource;
use vfq_core::state::{ON_DEMAND_SLOTS, RegistryState};
use vfq_core::testing::TestRegistry;
use vfq_core::view::View;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{Outcome, PlanOptions, parse_query, plan_query};
use vfq_tree::ViewMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The mean size of a root update at peak load.
const APPENDED_ROW_COUNT: usize = 250;
/// The planner requests views for a network of this size.
const NETWORK_OWNER_COUNT: u32 = 4_000;

#[derive(Parser)]
struct Arguments {
    /// The number of owners.
    #[arg(long, default_value_t = 3)]
    owners: u32,
    /// The number of rows of each owner.
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// The size of the default catalog.
    #[arg(long, default_value_t)]
    catalog: CatalogSize,
    /// The seed of the rows and the queries.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Runs only the cases whose name contains this text.
    #[arg(default_value = "")]
    case: String,
}

fn main() -> Result<()> {
    let Arguments { owners, rows, catalog, seed, case } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let config = DatasetConfig { seed, min_rows: rows, max_rows: rows, ..Default::default() };
    let (dataset, mut registry) =
        (Dataset::new(config)?, TestRegistry::with_catalog(NETWORK_OWNER_COUNT, catalog));
    for id in 0..NETWORK_OWNER_COUNT {
        registry.publish_root(OwnerId(id), rows, Default::default())?;
    }
    let state = registry.state();
    let owners: Vec<_> = (0..owners).map(|id| dataset.owner(OwnerId(id))).collect();
    let mut generator = StatementGenerator::new(dataset, seed);
    let standing: Vec<_> =
        state.catalog().views().iter().map(|record| record.view.clone()).collect();
    let code_sets = request_views(&mut generator, QueryClass::CodeSet, state, 1_000..1_240)?;
    let wide = request_views(&mut generator, QueryClass::Wide, state, 2_000..2_700)?;

    let is_selected = |name: &str| name.contains(&case);
    if is_selected("rows") {
        print_mean_time("rows", &owners, |data| {
            Ok(data.scan_rows(0..rows, None, &mut |batch| _ = black_box(batch))?)
        })?;
    }
    for (name, views) in [
        ("1 code set", &code_sets[..3]),
        ("1 wide view", &wide[..1]),
        ("20 wide views", &wide[..20]),
        ("70 wide views", &wide[..70]),
        ("80 code sets", &code_sets),
        ("all on-demand views", &[&code_sets[..], &wide].concat()),
        ("standing views", &standing),
    ] {
        if is_selected(name) {
            let maps =
                print_mean_time(name, &owners, |data| Ok((data, ViewMap::build(views, data)?)))?;
            print_mean_time("  append", &maps, |(data, map)| {
                Ok(map.append_rows(&data.generate_appended_rows(rows, APPENDED_ROW_COUNT)))
            })?;
        }
    }
    Ok(())
}

/// Returns the first distinct views that statements of `class` request, one for each of `ids`.
fn request_views(
    generator: &mut StatementGenerator,
    class: QueryClass,
    state: &RegistryState,
    ids: std::ops::Range<u32>,
) -> Result<Vec<Arc<View>>> {
    let schema = state.catalog().attributes();
    let options =
        PlanOptions { min_coverage: 1.0, standing_only: false, accept_incomplete_views: false };
    let mut definitions = IndexSet::new();
    while definitions.len() < ids.len() {
        let query = parse_query(&generator.generate_statement(class).sql, schema)?;
        let Ok(mut planned) = plan_query(&query, state, &options) else { continue };
        if let Outcome::NeedsViews(requests) = planned.outcome {
            planned.views_to_learn.extend(requests);
        }
        definitions.extend(planned.views_to_learn.into_iter().map(|request| request.definition));
    }
    let resolve_view = |(id, definition)| {
        Ok(Arc::new(View::new(ViewId(id), ON_DEMAND_SLOTS.start, definition, schema)?))
    };
    ids.zip(definitions).map(resolve_view).collect()
}

/// Runs `work` on each of `inputs`, and prints its mean CPU time.
fn print_mean_time<'a, I, O>(
    name: &str,
    inputs: &'a [I],
    work: impl FnMut(&'a I) -> Result<O>,
) -> Result<Vec<O>> {
    let start = clock_gettime(ClockId::ProcessCPUTime);
    let outputs = inputs.iter().map(work).collect();
    let elapsed = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - start)?;
    println!("{:9.1} ms  {name}", elapsed.as_secs_f64() * 1e3 / inputs.len() as f64);
    outputs
}
