//! Checks the answer to a statement on patients.
//!
//! The scans come from the product's planner, which a differential test compares with DuckDB. Their
//! cells come from the row-by-row definition, and not from an index.

use std::sync::Arc;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use vfq_core::aggregate::Aggregate;
use vfq_core::row_scan::Cells;
use vfq_core::scan::{GroupKey, GroupTotals};
use vfq_core::schema::Attribute;
use vfq_core::state::{OwnerRecord, OwnerValues};
use vfq_plan::query::Query;
use vfq_plan::{BoundPlan, Decomposition, EvaluationError, Plan};
use vfq_rows::RowBatch;

use super::OwnerRows;

/// Succeeds only if `actual_rows` are the result of `query` on `owners`. `records` are all owners.
pub fn check_patient_answer(
    query: &Query,
    schema: &[Attribute],
    records: &[OwnerRecord],
    owners: &[OwnerRows],
    actual_rows: &[Vec<serde_json::Value>],
) -> anyhow::Result<()> {
    let values = records.iter().map(|record| &record.enrollment.body).map(|owner| OwnerValues {
        id: owner.owner,
        kind: &owner.kind,
        region: &owner.region,
        is_revoked: owner.is_revoked,
    });
    let mut resolutions = None;
    loop {
        let parts = Decomposition::for_owners(
            query,
            Arc::new(schema.into()),
            values.clone(),
            resolutions.as_deref(),
        )?;
        let plan = BoundPlan::from_decomposition(query, parts);
        let mut totals = vec![GroupTotals::new(); plan.row_scans.len()];
        let contributions = owners.par_iter().map(|owner| scan_owner(&plan, owner));
        for (index, key, cell) in
            contributions.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten()
        {
            let total = totals[index]
                .get(&key)
                .map_or(Some(cell.clone()), |total| total.checked_add(&cell));
            totals[index].insert(key, total.context("a total overflows")?);
        }
        match plan.evaluate(&totals, &|_, _, _| 0).table {
            Err(EvaluationError::NeedsRefinement(Plan::Refined(finer))) => {
                resolutions = Some(finer)
            }
            table => {
                let expected: Vec<Vec<serde_json::Value>> =
                    serde_json::from_str(&serde_json::to_string(&table?.rows)?)?;
                ensure!(
                    actual_rows == expected,
                    "the answer has {actual_rows:?}, expected {expected:?}"
                );
                return Ok(());
            }
        }
    }
}

/// Returns the cells of `owner`, each with the index of its scan.
fn scan_owner(
    plan: &BoundPlan,
    owner: &OwnerRows,
) -> anyhow::Result<Vec<(usize, GroupKey, Aggregate)>> {
    let (mut batches, mut results) = (Vec::new(), Vec::new());
    let attributes = plan.row_scans.iter().flat_map(|bound| bound.scan.attributes()).collect();
    owner.source.scan_rows(0..owner.row_count, Some(&attributes), &mut |batch| {
        batches.push(batch.clone())
    })?;
    let rows = RowBatch::concatenate(batches);
    for (index, bound) in plan.row_scans.iter().enumerate() {
        let Some(&(_, partition)) = bound.targets.iter().find(|target| target.0 == owner.id) else {
            continue;
        };
        let mut cells = Cells::new();
        rows.add_to_cells(&bound.scan, &mut cells);
        results.extend(
            cells.into_iter().map(|(values, cell)| (index, GroupKey { partition, values }, cell)),
        );
    }
    Ok(results)
}
