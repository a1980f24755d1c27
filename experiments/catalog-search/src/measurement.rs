//! Builds every candidate view on two owners, and proves every sampled query that it serves.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use rayon::prelude::*;
use vfq_core::base_schema::*;
use vfq_core::default_catalog::{SHARED_SLOT, build_default_views};
use vfq_core::ids::{AttributeId, OwnerId, ViewId};
use vfq_core::level::Level;
use vfq_core::plan::{Decomposition, Subquery};
use vfq_core::predicate::Predicate;
use vfq_core::rows::{RowBatch, RowSource};
use vfq_core::testing::TestRegistry;
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_tree::{ViewBuilder, ViewMap};

pub const QUERY_COUNT: usize = 12_000;
const ROW_COUNT: u64 = 1_000_000;
const SEED: u64 = 101;
const PHARMACY_SHARE: f64 = 0.3;
/// After one proof above this size, other queries of that shape are not tried on the view.
const OVERSIZED_PROOF_BYTES: f64 = 100_000.0;

/// A definition, its bytes at one owner, and the index and proof bytes of each query it serves.
pub type Measurement = (ViewDefinition, f64, Vec<(usize, f64)>);

pub fn generate_subqueries() -> Result<Vec<Subquery>> {
    let (registry, mut generator) =
        (TestRegistry::new(1), StatementGenerator::new(build_dataset()?, SEED));
    let generate_subquery = |_| {
        let sql = generator.generate_statement(QueryClass::Wide).sql;
        let query = vfq_sql::parse_query(&sql, &build_base_schema())?;
        Ok(Decomposition::new(&query, registry.state())?.subqueries.swap_remove(0))
    };
    (0..QUERY_COUNT).map(generate_subquery).collect()
}

pub fn measure_views(
    definitions: Vec<ViewDefinition>,
    subqueries: &[Subquery],
) -> Result<Vec<Measurement>> {
    let dataset = build_dataset()?;
    let mut owners = Vec::new();
    for (is_pharmacy, weight) in [(false, 1.0 - PHARMACY_SHARE), (true, PHARMACY_SHARE)] {
        let mut all_owners = (0..).map(|id| dataset.owner(OwnerId(id)));
        let owner = all_owners.find(|owner| owner.is_pharmacy() == is_pharmacy).unwrap();
        let mut batches = Vec::new();
        owner.scan_rows(0..ROW_COUNT, None, &mut |rows| batches.push(rows.clone()))?;
        owners.push((weight, batches));
    }
    definitions
        .into_par_iter()
        .with_max_len(1)
        .map(|view| measure_view(view, &owners, subqueries))
        .collect()
}

fn build_dataset() -> Result<Dataset> {
    Dataset::new(DatasetConfig {
        seed: SEED,
        min_rows: ROW_COUNT,
        max_rows: ROW_COUNT,
        ..Default::default()
    })
}

fn measure_view(
    definition: ViewDefinition,
    owners: &[(f64, Vec<RowBatch>)],
    subqueries: &[Subquery],
) -> Result<Measurement> {
    // The slot decides the leaf size.
    let default_view = build_default_views().into_iter().find(|view| view.definition == definition);
    let slot = default_view.map_or(SHARED_SLOT, |view| view.slot);
    let view = Arc::new(View::new(ViewId(0), slot, definition.clone(), &build_base_schema())?);
    let (mut size_bytes, mut maps) = (0.0, Vec::new());
    for (weight, batches) in owners {
        let mut builder = ViewBuilder::new(view.clone());
        batches.iter().for_each(|rows| builder.add_rows(rows));
        let tree = builder.finish();
        size_bytes += weight * tree.size_bytes() as f64;
        maps.push((weight, ViewMap::from_iter([tree])));
    }
    let (mut proofs, mut proof, mut oversized_shapes) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (index, subquery) in subqueries.iter().enumerate() {
        let Some(scan) = subquery.build_scan(&view) else { continue };
        let shape = (scan.filter.columns(), scan.groups.clone());
        if oversized_shapes.contains(&shape) {
            continue;
        }
        let mut proof_bytes = 0.0;
        for (weight, map) in &maps {
            proof.clear();
            let result = map.prove(&scan, &mut proof);
            proof_bytes += *weight * result.map_or(f64::INFINITY, |()| proof.len() as f64);
        }
        if proof_bytes > OVERSIZED_PROOF_BYTES {
            oversized_shapes.insert(shape);
        }
        proofs.push((index, proof_bytes));
    }
    Ok((definition, size_bytes, proofs))
}

/// Lists the views of 2 to 5 dimensions, in up to four orders, with and without the amount.
pub fn list_candidates() -> Vec<ViewDefinition> {
    let levels: [(AttributeId, &[Level]); 9] = [
        (DIAGNOSIS_CODE, &[Level::Prefix(3), Level::Prefix(1)]),
        (DRUG_CODE, &[Level::Prefix(5), Level::Prefix(1)]),
        (CARE_SETTING, &[Level::Exact]),
        (PAYER, &[Level::Exact]),
        (SEX, &[Level::Exact]),
        (DAYS_SUPPLY, &[Level::Bucket(30)]),
        (AGE, &[Level::Bucket(5), Level::Bucket(10)]),
        (SERVICE_DATE, &[Level::Month, Level::Year]),
        (DISPENSE_AMOUNT, &[Level::Bucket(1_000)]),
    ];
    let choices =
        levels.map(|(id, levels)| levels.iter().map(move |&level| Dimension::new(id, level)));
    let mut candidates = BTreeSet::new();
    for attributes in (2..=5).flat_map(|count| choices.iter().cloned().combinations(count)) {
        for dimensions in attributes.into_iter().multi_cartesian_product() {
            // Categories always lead. These attributes follow them, before the remaining ones.
            let promotions: [&[AttributeId]; 4] = [
                &[],
                &[SERVICE_DATE, AGE],
                &[CARE_SETTING, PAYER, SEX, DAYS_SUPPLY],
                &[DRUG_CODE, DAYS_SUPPLY, AGE],
            ];
            for (promoted, measures) in
                promotions.into_iter().cartesian_product([vec![], vec![DISPENSE_AMOUNT]])
            {
                let mut dimensions = dimensions.clone();
                dimensions.sort_by_key(|dimension| {
                    let rank = promoted.iter().position(|&id| id == dimension.attribute);
                    (!matches!(dimension.level, Level::Prefix(2..)), rank.unwrap_or(usize::MAX))
                });
                candidates.insert(ViewDefinition { dimensions, measures, filter: Predicate::TRUE });
            }
        }
    }
    candidates.into_iter().collect()
}
