//! Answers the same queries with the product's trees and with Pedersen blocks, checks that the
//! totals are equal, and prints the mean cost of a 4,000-owner answer.

mod measurement;

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use measurement::{Metrics, NETWORK_OWNER_COUNT, Owner, measure_answer, measure_update};
use pedersen::block::Layout;
use rayon::prelude::*;
use vfq_core::ids::OwnerId;
use vfq_core::plan::{BoundScan, bind_plan};
use vfq_core::schema::Domain;
use vfq_core::state::RegistryState;
use vfq_core::testing::TestRegistry;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{Outcome, PlanOptions, parse_query, plan_query};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The number of distinct owners, a divisor of 4,000. Their proofs are repeated up to 4,000.
    #[arg(long, default_value_t = 100)]
    owners: u32,
    /// The number of rows of each owner.
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// The number of standard queries. The heavy class gets a twentieth of it.
    #[arg(long, default_value_t = 600)]
    queries: usize,
    /// The seed of the rows and the queries.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<()> {
    let Arguments { owners: owner_count, rows, queries, seed } = Arguments::parse();
    ensure!(
        NETWORK_OWNER_COUNT.is_multiple_of(owner_count as usize),
        "--owners {owner_count} does not divide {NETWORK_OWNER_COUNT}"
    );
    let config = DatasetConfig { seed, min_rows: rows, max_rows: rows, ..Default::default() };
    let (dataset, mut registry) = (Dataset::new(config)?, TestRegistry::new(owner_count));
    let owners = Owner::build_all(&dataset, owner_count, &mut registry)?;
    let appended_rows =
        dataset.owner(OwnerId(0)).generate_appended_rows(rows, measurement::APPENDED_ROW_COUNT);

    let mut generator = StatementGenerator::new(dataset, seed);
    let mut scans_by_view: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (class, count) in [(QueryClass::Standard, queries), (QueryClass::Heavy, queries / 20)] {
        for _ in 0..count {
            let statement = generator.generate_statement(class);
            let scan = plan_scan(&statement.sql, registry.state())?;
            let labels = [format!("{class:?}"), format!("{class:?} {}", statement.shape)];
            let key = (scan.view.id, choose_layout(&scan));
            scans_by_view.entry(key).or_default().push((scan, labels));
        }
    }

    // Blocks are large in this representation, so only one view's are in memory at a time.
    let (mut answers, mut updates) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for ((_, layout), scans) in scans_by_view {
        let view = &scans[0].0.view;
        let committed = owners.par_iter().map(|owner| owner.commit_view(view, layout));
        let committed = committed.collect::<Result<Vec<_>>>()?;
        updates.push(measure_update(&owners[0], &committed[0], view, layout, &appended_rows)?);
        for (scan, labels) in scans {
            let metrics = measure_answer(&owners, &committed, &scan, layout)?;
            for label in labels {
                answers.entry(label).or_default().push(metrics.clone());
            }
        }
    }
    for (label, samples) in &answers {
        println!("{label}: mean of {} answers", samples.len());
        print_metrics(samples, samples.len());
    }
    println!("One owner's update: total of {} queried views", updates.len());
    print_metrics(&updates, 1);
    Ok(())
}

fn plan_scan(sql: &str, state: &RegistryState) -> Result<BoundScan> {
    let query = parse_query(sql, state.catalog().attributes())?;
    let options =
        PlanOptions { min_coverage: 1.0, standing_only: true, accept_incomplete_views: false };
    let Outcome::Ready(plan) = plan_query(&query, state, &options)?.outcome else {
        bail!("no standing view serves {sql:?}");
    };
    let mut scans = bind_plan(&query, &plan, state)?.view_scans;
    ensure!(scans.len() == 1, "{sql:?} has {} scans, expected 1", scans.len());
    Ok(scans.remove(0))
}

/// Chooses the layout in which the scan reads few blocks, since each costs a point per owner.
fn choose_layout(BoundScan { view, scan, .. }: &BoundScan) -> Layout {
    match view.domains[0] {
        Domain::Texts { .. } if !scan.filter.project(0).is_all() => Layout::PerCode,
        _ => Layout::WholeView,
    }
}

/// Prints the total of each metric over `samples`, divided by `divisor`.
fn print_metrics(samples: &[Metrics], divisor: usize) {
    for (index, (name, _)) in samples.first().into_iter().flatten().enumerate() {
        let total: f64 = samples.iter().map(|metrics| metrics[index].1).sum();
        println!("{:12.3}  {name}", total / divisor as f64);
    }
}
