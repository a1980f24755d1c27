//! "Rankings" in saved-answers.md: no code that the plan omits can enter the table.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use vfq_sql::model::*;

/// A ranking whose plan has `CodeRanges`.
pub struct RangeCheck {
    ranking: Ranking,
    /// The least text of the classes from 1 on. Class 0 is NULL.
    starts: Vec<Vec<u8>>,
    /// The scans that add up to the ranking's count, each with 1, or -1 if it is subtracted.
    signs: Vec<(usize, i128)>,
}

impl RangeCheck {
    /// `scan_indexes` has the scan of each subquery of `parts`.
    pub fn new(
        ranking: Ranking,
        boundaries: &BTreeSet<String>,
        parts: &Decomposition,
        scan_indexes: &[usize],
    ) -> Result<Self> {
        for boundary in boundaries {
            let max_length = ranking.prefix_length.unwrap_or(usize::MAX);
            ensure!(boundary.len() <= max_length, "boundary {boundary:?} divides a prefix");
        }
        let texts = [""].into_iter().chain(boundaries.iter().map(String::as_str));
        let mut signs = Vec::new();
        for (subquery, &scan_index) in parts.subqueries.iter().zip(scan_indexes) {
            if subquery.quantity == ranking.quantity && subquery.filter_index.is_none() {
                signs.push((scan_index, if subquery.is_subtracted { -1 } else { 1 }));
            }
        }
        Ok(Self { ranking, starts: texts.map(Vec::from).collect(), signs })
    }

    /// Checks the totals of each scan over the included owners.
    pub fn verify_totals(&self, scans: &[GroupTotals]) -> Result<()> {
        let mut counts = BTreeMap::<usize, i128>::new();
        for &(scan_index, sign) in &self.signs {
            for (key, total) in &scans[scan_index] {
                let class = key.values[0].as_integer().context("a class is an integer")?;
                let count = match self.ranking.quantity {
                    Quantity::Patients => total.measures[0].non_null_count,
                    _ => total.count,
                };
                *counts.entry(class as usize).or_default() += sign * i128::from(count);
            }
        }
        let (candidates, others): (Vec<_>, Vec<_>) =
            counts.into_iter().partition(|&(class, _)| self.has_one_key(class));
        let bound = others.iter().map(|&(_, count)| count).fold(0, i128::max);
        let certain_count = candidates.iter().filter(|&&(_, count)| count > bound).count();
        let row_count = self.ranking.row_count;
        ensure!(
            certain_count >= row_count,
            "only {certain_count} of {row_count} keys are more frequent than the omitted codes"
        );
        Ok(())
    }

    fn has_one_key(&self, class: usize) -> bool {
        let Some(index) = class.checked_sub(1) else { return true };
        let mut end = self.starts[index].clone();
        let is_whole_prefix = self.ranking.prefix_length == Some(end.len());
        match end.last_mut() {
            Some(last) if is_whole_prefix => *last += 1,
            _ => end.push(0),
        }
        self.starts.get(class) == Some(&end)
    }
}
