//! Measures what an owner computes from its rows, on one thread and without a network.
//!
//! Run it with `cargo run --release -p vfq-sim --example build_benchmark`. Every time is the mean
//! CPU time of one owner, and includes regenerating the rows.

use std::hint::black_box;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use vfq_catalog::default_views::CatalogSize;
use vfq_core::ids::OwnerId;
use vfq_replica::testing::TestRegistry;
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_tree::ViewMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The mean size of a root update at peak load.
const APPENDED_ROW_COUNT: usize = 250;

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
    /// The seed of the rows.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<()> {
    let Arguments { owners, rows, catalog, seed } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let config = DatasetConfig { seed, min_rows: rows, max_rows: rows, ..Default::default() };
    let (dataset, registry) = (Dataset::new(config)?, TestRegistry::with_catalog(1, catalog));
    let owners: Vec<_> = (0..owners).map(|id| dataset.owner(OwnerId(id))).collect();
    let views: Vec<_> =
        registry.state().catalog().views().iter().map(|record| record.view.clone()).collect();

    print_mean_time("rows", &owners, |data| {
        Ok(data.scan_rows(0..rows, None, &mut |batch| _ = black_box(batch))?)
    })?;
    let maps = print_mean_time("standing views", &owners, |data| {
        Ok((data, ViewMap::build(&views, data)?))
    })?;
    print_mean_time("append", &maps, |(data, map)| {
        Ok(map.append_rows(&data.generate_appended_rows(rows, APPENDED_ROW_COUNT)))
    })?;
    Ok(())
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
