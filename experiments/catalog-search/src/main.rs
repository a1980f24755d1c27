//! Searches for the standing views that serve the wide class best within a memory budget.
//!
//! `journal/catalog.md` has the results.

mod candidates;
mod measurement;
mod selection;

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;
use vfq_core::default_catalog::{CatalogSize, SHARED_SLOT, build_default_views};
use vfq_core::encoding::{decode, encode};

use crate::candidates::{list_initial_views, list_neighbors};
use crate::measurement::Sample;
use crate::selection::Search;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The number of rows of each owner.
    #[arg(long)]
    rows: u64,
    /// The mean memory of an owner for all standing views.
    #[arg(long)]
    budget_megabytes: f32,
    /// The memory that is worth as much as the CPU time of one more view.
    #[arg(long)]
    view_overhead_megabytes: f32,
    /// The number of times that the neighbors of the selected views are measured.
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Keeps measurements between runs with the same `--rows` and tree code.
    #[arg(long)]
    cache: PathBuf,
    /// Receives the views to add to the basic catalog, as Rust source.
    #[arg(long)]
    output: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let sample = Sample::new(arguments.rows)?;
    let mut search = Search {
        fixed: (build_default_views(CatalogSize::Basic).into_par_iter())
            .map(|view| sample.measure_view(view.definition, view.slot))
            .collect::<Result<_>>()?,
        candidates: Vec::new(),
        selected: Vec::new(),
        query_weights: &sample.weights,
        budget_bytes: arguments.budget_megabytes * 1e6,
        view_overhead_bytes: arguments.view_overhead_megabytes * 1e6,
        price: arguments.budget_megabytes.recip(),
    };
    if arguments.cache.exists() {
        search.candidates = decode(&std::fs::read(&arguments.cache)?)?;
    }
    let mut pending = BTreeSet::from_iter(list_initial_views());
    for _ in 0..=arguments.rounds {
        for measurement in &search.candidates {
            pending.remove(&measurement.definition);
        }
        let measurements = (Vec::from_iter(pending).into_par_iter().with_max_len(1))
            .map(|definition| sample.measure_view(definition, SHARED_SLOT));
        search.candidates.extend(measurements.collect::<Result<Vec<_>>>()?);
        std::fs::write(&arguments.cache, encode(&search.candidates))?;

        search.select_views();
        println!("{}", search.format_summary());
        std::fs::write(&arguments.output, search.format_catalog())?;
        let selected = search.selected.iter().map(|&index| &search.candidates[index].definition);
        pending = selected.flat_map(list_neighbors).collect();
    }
    Ok(())
}
