//! A local search over measured views.
//!
//! It minimizes the mean cost of a query plus a price for what the views cost an owner, and moves
//! that price until the views fill the budget.

use itertools::Itertools;
use rayon::prelude::*;

use crate::candidates::format_entry;
use crate::measurement::Measurement;

const OWNER_COUNT: f32 = 4_000.0;
/// One level of the path from the shared slot to a view.
const BRANCH_BYTES: f32 = 33.5;
/// A larger answer waits for an on-demand view.
const MAX_SERVED_MEGABYTES: f32 = 64.0;
/// The target for the 95th percentile.
const TAIL_MEGABYTES: f32 = 35.0;
/// Waiting for a view costs as much as an answer of 125 MB.
const UNSERVED_COST: f32 = 20.0;
/// The cost of each megabyte above [`TAIL_MEGABYTES`].
const TAIL_COST_PER_MEGABYTE: f32 = 0.1;
const PASS_COUNT: usize = 24;

pub struct Search<'a> {
    /// The views of the basic catalog.
    pub fixed: Vec<Measurement>,
    pub candidates: Vec<Measurement>,
    /// Indexes into `candidates`.
    pub selected: Vec<usize>,
    pub query_weights: &'a [f32],
    pub budget_bytes: f32,
    /// The CPU time that every view costs, as a number of bytes.
    pub view_overhead_bytes: f32,
    /// The query cost that a megabyte at each owner has to save.
    pub price: f32,
}

impl Search<'_> {
    /// Replaces `selected` with the best selection within the budget that the search finds.
    pub fn select_views(&mut self) {
        let mut best = (self.compute_mean_cost(), self.selected.clone());
        for pass in 0..PASS_COUNT {
            for index in self.selected.clone() {
                self.selected.retain(|&other| other != index);
                self.selected.extend(self.find_best_addition());
            }
            while let Some(index) = self.find_best_addition() {
                self.selected.push(index);
            }
            let usage = self.sum_views(|view| view.size_bytes) / self.budget_bytes;
            let mean_cost = self.compute_mean_cost();
            if usage <= 1.0 && mean_cost < best.0 {
                best = (mean_cost, self.selected.clone());
            }
            // Steps shrink, because one large view can move the usage by several percent.
            self.price *= (usage / 0.99).powf(2.0 / (1.0 + pass as f32 / 8.0));
        }
        self.selected = best.1;
    }

    /// Returns the selected views as Rust source, most used first.
    pub fn format_catalog(&self) -> String {
        let mut shares = vec![0.0; self.list_views().count()];
        for ((proof_bytes, position), weight) in self.list_proofs().iter().zip(self.query_weights) {
            if self.to_answer_megabytes(*proof_bytes) <= MAX_SERVED_MEGABYTES {
                shares[*position] += weight;
            }
        }
        (self.selected.iter().zip(shares))
            .sorted_by(|left, right| f32::total_cmp(&right.1, &left.1))
            .map(|(&index, _)| format_entry(&self.candidates[index].definition) + "\n")
            .collect()
    }

    pub fn format_summary(&self) -> String {
        let sizes = self.list_proofs().into_iter().map(|(size, _)| self.to_answer_megabytes(size));
        let answers =
            sizes.zip(self.query_weights).sorted_by(|left, right| left.0.total_cmp(&right.0));
        let (mut share, mut served_share, mut served_total) = (0.0, 0.0, 0.0);
        let mut percentiles = [0.0; 4];
        for (size, weight) in answers {
            for (percentile, limit) in percentiles.iter_mut().zip([0.5, 0.75, 0.9, 0.95]) {
                if share <= limit {
                    *percentile = size;
                }
            }
            share += weight;
            if size <= MAX_SERVED_MEGABYTES {
                (served_share, served_total) = (share, served_total + size * weight);
            }
        }
        format!(
            "{} candidates, {} views, {:.1} MB, {:.1} MB an append, price {:.4}: {:.1}% served \
             at a mean of {:.2} MB; p50, p75, p90, p95 {percentiles:.2?} MB",
            self.candidates.len(),
            self.list_views().count(),
            self.sum_views(|view| view.size_bytes) / 1e6,
            self.sum_views(|view| view.append_bytes) / 1e6,
            self.price,
            100.0 * served_share,
            served_total / served_share,
        )
    }

    fn find_best_addition(&self) -> Option<usize> {
        let (costs, path_megabytes) = (self.list_costs(), self.to_answer_megabytes(0.0));
        let gains = self.candidates.par_iter().map(|view| {
            let savings = view.proofs.iter().map(|&(query, proof_bytes)| {
                let cost = compute_cost(path_megabytes + proof_bytes * (OWNER_COUNT / 1e6));
                (costs[query as usize] - cost).max(0.0) * self.query_weights[query as usize]
            });
            let bytes = view.size_bytes + view.append_bytes + self.view_overhead_bytes;
            savings.sum::<f32>() - self.price * bytes / 1e6
        });
        let best = gains.enumerate().max_by(|left, right| left.1.total_cmp(&right.1));
        best.filter(|&(_, gain)| gain > 0.0).map(|(index, _)| index)
    }

    fn compute_mean_cost(&self) -> f32 {
        self.list_costs().iter().zip(self.query_weights).map(|(cost, weight)| cost * weight).sum()
    }

    fn list_costs(&self) -> Vec<f32> {
        let proofs = self.list_proofs().into_iter();
        proofs.map(|(size, _)| compute_cost(self.to_answer_megabytes(size))).collect()
    }

    /// Returns the bytes of each query's smallest proof, and its position in [`Self::list_views`].
    fn list_proofs(&self) -> Vec<(f32, usize)> {
        let mut proofs = vec![(f32::INFINITY, 0); self.query_weights.len()];
        for (position, view) in self.list_views().enumerate() {
            for &(query, proof_bytes) in &view.proofs {
                if proof_bytes < proofs[query as usize].0 {
                    proofs[query as usize] = (proof_bytes, position);
                }
            }
        }
        proofs
    }

    fn list_views(&self) -> impl Iterator<Item = &Measurement> {
        self.selected.iter().map(|&index| &self.candidates[index]).chain(&self.fixed)
    }

    fn sum_views(&self, get_bytes: fn(&Measurement) -> f32) -> f32 {
        self.list_views().map(get_bytes).sum()
    }

    fn to_answer_megabytes(&self, proof_bytes: f32) -> f32 {
        let path_bytes = BRANCH_BYTES * ((self.selected.len() + self.fixed.len()) as f32).log2();
        (proof_bytes + path_bytes) * OWNER_COUNT / 1e6
    }
}

/// The square root weighs the median against the tail.
fn compute_cost(answer_megabytes: f32) -> f32 {
    let tail_cost = (answer_megabytes - TAIL_MEGABYTES).max(0.0) * TAIL_COST_PER_MEGABYTE;
    (answer_megabytes.sqrt() + tail_cost).min(UNSERVED_COST)
}
