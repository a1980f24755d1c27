//! Applies the proof rule to the counts of a stratified sample of the owners. Sums are ignored.
//!
//! The owners with the largest shares of any diagnosis category are all in the sample. A few of the
//! others stand for the rest.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::base_schema::DIAGNOSIS_CODE;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{CellAccumulator, CellCodec};
use vfq_core::scan::GroupKey;
use vfq_core::schema::Attribute;
use vfq_core::state::RegistryState;
use vfq_index::{RowIndex, Scratch};
use vfq_plan::BoundPlan;
use vfq_rows::{Column, RowSource};
use vfq_sim::data::{Dataset, OwnerData};
use vfq_sim::workload::ScheduledQuery;
use vfq_verify::answer::MAX_UNPROVED_RECORDS;

use crate::{Demand, bind_statement, read_json_lines};

const SHARES: [f64; 3] = [0.05, 0.02, 0.01];
/// The rows of each owner from which its shares of the categories are estimated.
const RANKED_ROW_COUNT: u64 = 50_000;
/// A category with fewer of those rows says little about the owner.
const MIN_RANKED_COUNT: u32 = 50;

#[derive(clap::Args)]
pub struct Arguments {
    /// A workload file of `vfq bench`.
    workload: PathBuf,
    #[arg(long, default_value_t = 4_000)]
    owners: u32,
    /// The number of owners with the largest shares, which are all evaluated.
    #[arg(long, default_value_t = 200)]
    largest: usize,
    /// The number of other owners to evaluate.
    #[arg(long, default_value_t = 100)]
    sampled: usize,
    #[arg(long, default_value_t = SHARES[0])]
    max_unproved_share: f64,
}

/// One evaluated owner.
struct OwnerResults {
    id: OwnerId,
    region_index: usize,
    /// The number of owners that it stands for.
    weight: f64,
    /// The encoded cells of all statements, which `offsets` delimits.
    cells: Vec<u8>,
    offsets: Vec<usize>,
}

impl Arguments {
    pub fn print_demand(&self, dataset: &Dataset, state: &RegistryState) -> Result<()> {
        let (queries, schema) =
            (read_json_lines::<ScheduledQuery>(&self.workload)?, state.catalog().attributes());
        let plans = queries.par_iter().map(|query| bind_statement(&query.sql, state));
        let plans = plans.collect::<Result<Vec<_>>>()?;
        let owners = self.select_owners(dataset)?.into_iter().par_bridge();
        let owners = owners.map(|(id, weight)| evaluate_owner(dataset, id, weight, &plans, schema));
        let owners = owners.collect::<Result<Vec<_>>>()?;
        let shares = plans.par_iter().enumerate();
        let shares = shares.map(|(index, plan)| list_shares(index, plan, &owners, schema));
        let shares = shares.collect::<Result<Vec<_>>>()?;
        let select_owners = |index: usize, max_share: f64| {
            shares[index].iter().filter(move |(_, share)| *share > max_share).map(|pair| pair.0)
        };
        eprintln!("| Share | Statements with proofs | Proofs for each statement |");
        for max_share in SHARES {
            let count_proofs =
                |index| select_owners(index, max_share).map(|owner| owner.weight).sum();
            let counts: Vec<f64> = (0..plans.len()).map(count_proofs).collect();
            let statement_count = counts.iter().filter(|&&count| count > 0.0).count();
            let [fraction, mean] =
                [statement_count as f64, counts.iter().sum()].map(|sum| sum / plans.len() as f64);
            eprintln!("| {max_share} | {:.2}% | {mean:.3} |", 100.0 * fraction);
        }
        for (index, query) in queries.into_iter().enumerate() {
            let owners = select_owners(index, self.max_unproved_share).map(|owner| owner.id);
            let demand = Demand { owners: owners.collect(), query };
            if !demand.owners.is_empty() {
                println!("{}", serde_json::to_string(&demand)?);
            }
        }
        Ok(())
    }

    /// Returns the owners of the sample with their weights.
    fn select_owners(&self, dataset: &Dataset) -> Result<Vec<(OwnerId, f64)>> {
        let counts = (0..self.owners).into_par_iter();
        let counts = counts.map(|id| count_categories(dataset, &dataset.owner(OwnerId(id))));
        let (counts, mut totals) = (counts.collect::<Result<Vec<_>>>()?, FxHashMap::default());
        for (counts, scale) in &counts {
            for (category, &count) in counts {
                *totals.entry(category).or_insert(0.0) += f64::from(count) * scale;
            }
        }
        let max_shares = Vec::from_iter(counts.iter().map(|(counts, scale)| {
            let counts = counts.iter().filter(|(_, count)| **count >= MIN_RANKED_COUNT);
            let shares = counts.map(|(key, &count)| f64::from(count) * scale / totals[key]);
            shares.fold(0.0, f64::max)
        }));
        let mut largest = Vec::from_iter((0..self.owners).map(OwnerId));
        largest
            .sort_by(|left, right| max_shares[right.index()].total_cmp(&max_shares[left.index()]));
        let others = largest.split_off(self.largest.min(largest.len()));
        let sampled = others.iter().step_by((others.len() / self.sampled.max(1)).max(1));
        let weight = others.len() as f64 / sampled.len() as f64;
        Ok(largest.iter().map(|&id| (id, 1.0)).chain(sampled.map(|&id| (id, weight))).collect())
    }
}

/// Counts the categories in the first rows of `owner`, and returns the factor to all of its rows.
fn count_categories<'a>(
    dataset: &'a Dataset,
    owner: &OwnerData,
) -> Result<(FxHashMap<&'a str, u32>, f64)> {
    let (row_count, codes) = (owner.row_count().min(RANKED_ROW_COUNT), dataset.diagnoses());
    let mut counts = FxHashMap::default();
    owner.scan_rows(0..row_count, Some(&[DIAGNOSIS_CODE].into()), &mut |batch| {
        let Column::Texts { indexes, .. } = &batch.columns[&DIAGNOSIS_CODE] else { return };
        for &index in indexes.iter().filter(|&&index| (index as usize) < codes.code_count()) {
            *counts.entry(&codes.get_code(index as usize)[..3]).or_default() += 1;
        }
    })?;
    Ok((counts, owner.row_count() as f64 / row_count as f64))
}

fn evaluate_owner(
    dataset: &Dataset,
    id: OwnerId,
    weight: f64,
    plans: &[BoundPlan],
    schema: &[Attribute],
) -> Result<OwnerResults> {
    let data = dataset.owner(id);
    let index = RowIndex::default()
        .extend(schema, data.row_count(), |rows, visit| data.scan_rows(rows, None, visit))?;
    let (mut scratch, mut cells, mut offsets) = (Scratch::default(), Vec::new(), vec![0]);
    for plan in plans {
        index.evaluate(&plan.row_scans[0].scan, schema, usize::MAX, &mut scratch, &mut cells)?;
        offsets.push(cells.len());
    }
    Ok(OwnerResults { id, region_index: data.region_index(), weight, cells, offsets })
}

/// Returns the owners that add more than [`MAX_UNPROVED_RECORDS`] and the last of [`SHARES`] to a
/// returned cell of the statement at `index`, each with its greatest share of the others' total.
fn list_shares<'a>(
    index: usize,
    plan: &BoundPlan,
    owners: &'a [OwnerResults],
    schema: &[Attribute],
) -> Result<Vec<(&'a OwnerResults, f64)>> {
    let (scan, mut totals) = (&plan.row_scans[0], BTreeMap::<GroupKey, f64>::new());
    let codec = CellCodec::new(&scan.scan, schema)?;
    let results = owners.iter().filter_map(|owner| {
        let target = scan.targets.iter().find(|(id, _)| id.index() == owner.region_index)?;
        Some((owner, target.1, &owner.cells[owner.offsets[index]..owner.offsets[index + 1]]))
    });
    let [mut all, mut sampled] = [(); 2].map(|()| CellAccumulator::new(codec.clone()));
    for (owner, partition, cells) in results.clone() {
        all.add_cells(partition, cells, u32::MAX.into())?;
        if owner.weight > 1.0 {
            sampled.add_cells(partition, cells, u32::MAX.into())?;
        }
    }
    let sample_weight = owners.iter().map(|owner| owner.weight).fold(1.0, f64::max);
    for (accumulator, weight) in [(&all, 1.0), (&sampled, sample_weight - 1.0)] {
        for (key, group) in accumulator.list_groups() {
            *totals.entry(key).or_default() += weight * group.total.count as f64;
        }
    }
    let mut evaluation = plan.evaluate(&[all.get_totals()], &|_, _, _| u64::MAX.into());
    evaluation.table?;
    let mut cell_indexes = evaluation.cell_indexes.remove(0).into_iter();
    totals.retain(|_, _| cell_indexes.next().flatten().is_some());
    let find_share = |key: &GroupKey, count: u64| {
        let share = count as f64 / (totals.get(key)? - count as f64);
        (count > MAX_UNPROVED_RECORDS && share > SHARES[2]).then_some(share)
    };
    let mut shares = Vec::new();
    if all.list_groups().any(|(key, group)| find_share(&key, group.max_count).is_some()) {
        for (owner, partition, cells) in results {
            let cells = codec.decode_cells(cells, u32::MAX.into())?.into_iter();
            let cell_shares = cells.filter_map(|(values, cell)| {
                find_share(&GroupKey { partition, values }, cell.count)
            });
            shares.extend(cell_shares.reduce(f64::max).map(|share| (owner, share)));
        }
    }
    Ok(shares)
}
