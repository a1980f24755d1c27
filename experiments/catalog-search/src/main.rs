//! Searches for the standing views that serve the wide class best within a storage budget.
//!
//! Usage: `catalog-search CACHE_FILE FIXED_VIEW_COUNT TYPICAL_WEIGHT STORAGE_PRICE...`
//!
//! The first `FIXED_VIEW_COUNT` default views are always present. For each price, a local search
//! minimizes the mean cost of a query plus the price times the megabytes of the added views.
//! A typical query, as [`is_typical`] defines it, counts `TYPICAL_WEIGHT` times.
//! `journal/catalog.md` has the results.

mod measurement;

use anyhow::{Result, bail};
use measurement::{Measurement, QUERY_COUNT, generate_subqueries, list_candidates, measure_views};
use rayon::prelude::*;
use vfq_core::base_schema::*;
use vfq_core::default_catalog::build_default_views;
use vfq_core::encoding::{decode, encode};
use vfq_core::plan::Subquery;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OWNER_COUNT: f64 = 4_000.0;
/// The path from a shared slot to a view.
const PATH_BYTES: f64 = 170.0;
/// A larger answer waits for an on-demand view.
const MAX_SERVED_MEGABYTES: f64 = 64.0;
/// Waiting for a view costs as much as an answer of 400 MB.
const UNSERVED_COST: f64 = 20.0;
/// Each view also costs time in every append, which is priced as this much storage.
const VIEW_OVERHEAD_MEGABYTES: f64 = 0.12;

struct Search {
    candidates: Vec<Measurement>,
    fixed: Vec<Measurement>,
    /// Whether each query is typical.
    typical_flags: Vec<bool>,
    typical_weight: f64,
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cache_path, fixed_count, typical_weight, prices @ ..] = arguments.as_slice() else {
        bail!("usage: catalog-search CACHE_FILE FIXED_VIEW_COUNT TYPICAL_WEIGHT STORAGE_PRICE...");
    };
    let subqueries = generate_subqueries()?;
    if !std::fs::exists(cache_path)? {
        std::fs::write(cache_path, encode(&measure_views(list_candidates(), &subqueries)?))?;
    }
    let fixed = build_default_views().into_iter().take(fixed_count.parse()?);
    let search = Search {
        candidates: decode(&std::fs::read(cache_path)?)?,
        fixed: measure_views(fixed.map(|view| view.definition).collect(), &subqueries)?,
        typical_flags: subqueries.iter().map(is_typical).collect(),
        typical_weight: typical_weight.parse()?,
    };
    println!("{} candidates", search.candidates.len());
    search.print_answer_sizes(&(0..search.candidates.len()).collect::<Vec<_>>());
    for price in prices {
        println!("\nprice {price}");
        search.print_catalog(&search.select_views(price.parse()?));
    }
    Ok(())
}

impl Search {
    /// Adds, removes or replaces one view at a time until no such step helps.
    fn select_views(&self, price: f64) -> Vec<usize> {
        let mut selected = Vec::new();
        loop {
            let previous = selected.clone();
            for index in &previous {
                selected.retain(|other| other != index);
                selected.extend(self.find_best_addition(&selected, price));
            }
            while let Some(index) = self.find_best_addition(&selected, price) {
                selected.push(index);
            }
            selected.sort();
            if selected == previous {
                return selected;
            }
        }
    }

    fn find_best_addition(&self, selected: &[usize], price: f64) -> Option<usize> {
        let answers = self.list_answers(selected);
        let costs: Vec<_> = answers.iter().map(|&(size, _)| self.compute_cost(size)).collect();
        let weights: Vec<_> = self
            .typical_flags
            .iter()
            .map(|&flag| if flag { self.typical_weight } else { 1.0 })
            .collect();
        let total_weight: f64 = weights.iter().sum();
        let gains = self.candidates.par_iter().map(|(_, size_bytes, proofs)| {
            let savings = proofs.iter().map(|&(query, proof_bytes)| {
                (costs[query] - self.compute_cost(to_answer_megabytes(proof_bytes))).max(0.0)
                    * weights[query]
            });
            savings.sum::<f64>() / total_weight
                - price * (size_bytes / 1e6 + VIEW_OVERHEAD_MEGABYTES)
        });
        let best = gains.enumerate().max_by(|left, right| left.1.total_cmp(&right.1));
        best.filter(|&(_, gain)| gain > 0.0).map(|(index, _)| index)
    }

    /// The square root weighs the median against the tail.
    fn compute_cost(&self, answer_megabytes: f64) -> f64 {
        if answer_megabytes > MAX_SERVED_MEGABYTES {
            UNSERVED_COST
        } else {
            answer_megabytes.sqrt()
        }
    }

    /// Returns each query's smallest answer, and the position in `selected` of its view.
    fn list_answers(&self, selected: &[usize]) -> Vec<(f64, usize)> {
        let mut answers = vec![(f64::INFINITY, usize::MAX); QUERY_COUNT];
        let views = selected.iter().map(|&index| &self.candidates[index]).chain(&self.fixed);
        for (position, (_, _, proofs)) in views.enumerate() {
            for &(query, proof_bytes) in proofs {
                if to_answer_megabytes(proof_bytes) < answers[query].0 {
                    answers[query] = (to_answer_megabytes(proof_bytes), position);
                }
            }
        }
        answers
    }

    fn print_catalog(&self, selected: &[usize]) {
        let answers = self.list_answers(selected);
        let mut total_bytes: f64 = self.fixed.iter().map(|view| view.1).sum();
        for (position, &index) in selected.iter().enumerate() {
            let (definition, size_bytes, _) = &self.candidates[index];
            total_bytes += size_bytes;
            let use_count = answers
                .iter()
                .filter(|answer| answer.1 == position && answer.0 <= MAX_SERVED_MEGABYTES)
                .count();
            let description = vfq_sql::describe_view(definition, &build_base_schema());
            println!("{:6.0} KB {use_count:5} queries  {description}", size_bytes / 1e3);
        }
        println!("{} added views, {:.1} MB in all", selected.len(), total_bytes / 1e6);
        self.print_answer_sizes(selected);
    }

    fn print_answer_sizes(&self, selected: &[usize]) {
        for (label, includes_all) in [("all", true), ("typical", false)] {
            let answers = self.list_answers(selected).into_iter().zip(&self.typical_flags);
            let mut sizes: Vec<_> = answers
                .filter_map(|((size, _), &is_typical)| (includes_all || is_typical).then_some(size))
                .collect();
            sizes.sort_by(f64::total_cmp);
            let served = &sizes[..sizes.partition_point(|&size| size <= MAX_SERVED_MEGABYTES)];
            println!(
                "{label} {}: {:.1}% served at a mean of {:.1} MB; p50, p75, p90, p95 {:.1?} MB",
                sizes.len(),
                100.0 * served.len() as f64 / sizes.len() as f64,
                served.iter().sum::<f64>() / served.len() as f64,
                [50, 75, 90, 95].map(|percent| sizes[sizes.len() * percent / 100]),
            );
        }
    }
}

fn to_answer_megabytes(proof_bytes: f64) -> f64 {
    (proof_bytes + PATH_BYTES) * OWNER_COUNT / 1e6
}

/// Returns whether the query uses only one kind of code, the date, and the patient's strata.
fn is_typical(subquery: &Subquery) -> bool {
    let mut attributes = subquery.filter.columns();
    attributes.extend(subquery.groups.iter().map(|group| group.attribute));
    let uses = |id| attributes.contains(&id);
    !(uses(DISPENSE_AMOUNT) || uses(DAYS_SUPPLY) || (uses(DIAGNOSIS_CODE) && uses(DRUG_CODE)))
}
