//! Finds the row proofs that the default rule requires for a workload, and times them on owners.
//!
//! Run it with `cargo run --release -p vfq-sim --example proof_demand -- --help`.

mod estimate;
mod replay;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};
use serde::{Deserialize, Serialize};
use vfq_core::ids::OwnerId;
use vfq_core::state::RegistryState;
use vfq_plan::{BoundPlan, Plan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_sim::cluster::OWNER_REGIONS;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::ScheduledQuery;
use vfq_sql::parse_query;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The options of the dataset are those of `vfq cluster create`.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1_000_000)]
    min_rows: u64,
    #[arg(long, default_value_t = 5_000_000)]
    max_rows: u64,
    #[arg(long)]
    diagnosis_codes: Option<PathBuf>,
    #[arg(long)]
    drug_codes: Option<PathBuf>,
    #[arg(long)]
    specialty_clinics: Option<f64>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Prints the statements of a workload that need row proofs, with their owners, as JSON Lines.
    Estimate(estimate::Arguments),
    /// Requests the proofs that `estimate` has printed from real owners, over the simulated WAN.
    Replay(replay::Arguments),
}

/// A statement and the owners that must prove it.
#[derive(Serialize, Deserialize)]
struct Demand {
    owners: Vec<OwnerId>,
    #[serde(flatten)]
    query: ScheduledQuery,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let dataset = Dataset::new(DatasetConfig {
        has_patients: false,
        seed: arguments.seed,
        min_rows: arguments.min_rows,
        max_rows: arguments.max_rows,
        row_distribution: Default::default(),
        diagnosis_codes: arguments.diagnosis_codes,
        drug_codes: arguments.drug_codes,
        specialty_fraction: arguments.specialty_clinics,
        retraction_share: 0.0,
    })?;
    // Each owner of this registry stands for the region with its index.
    let registry = TestRegistry::new(OWNER_REGIONS.len() as u32);
    match arguments.command {
        Command::Estimate(arguments) => arguments.print_demand(&dataset, registry.state()),
        Command::Replay(arguments) => arguments.replay_demand(dataset, registry.state()),
    }
}

fn read_json_lines<T: for<'de> Deserialize<'de>>(path: &PathBuf) -> Result<Vec<T>> {
    Ok(std::fs::read_to_string(path)?
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?)
}

fn bind_statement(sql: &str, state: &RegistryState) -> Result<BoundPlan> {
    let plan = bind_plan(&parse_query(sql, state.catalog().attributes())?, &Plan::OnDemand, state)?;
    anyhow::ensure!(plan.row_scans.len() == 1, "{sql} has {} scans", plan.row_scans.len());
    Ok(plan)
}
