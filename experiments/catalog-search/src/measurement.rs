//! Builds a view on two clinics and a pharmacy, and proves every sampled query that it serves.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::plan::{Decomposition, Subquery};
use vfq_core::rows::{RowBatch, RowSource};
use vfq_core::testing::TestRegistry;
use vfq_core::view::{View, ViewDefinition};
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_tree::{ViewBuilder, ViewMap};

const QUERY_COUNT: usize = 20_000;
const SEED: u64 = 101;
/// Whether each sampled owner is a pharmacy, and the share of the owners that it stands for.
const OWNER_KINDS: [(bool, f32); 3] = [(false, 0.35), (false, 0.35), (true, 0.3)];
const APPENDED_ROW_COUNT: usize = 250;
/// After one proof above this size, other queries of that shape are not tried on the view.
const OVERSIZED_PROOF_BYTES: f32 = 80_000.0;

/// The sampled queries and owners.
pub struct Sample {
    /// The distinct queries.
    pub subqueries: Vec<Subquery>,
    /// The share of the traffic that each query has.
    pub weights: Vec<f32>,
    owners: Vec<Owner>,
}

/// What a view costs and what it serves.
#[derive(Serialize, Deserialize)]
pub struct Measurement {
    pub definition: ViewDefinition,
    /// The mean memory of an owner.
    pub size_bytes: f32,
    /// The mean memory that one append copies.
    pub append_bytes: f32,
    /// The index and the mean proof bytes of each served query.
    pub proofs: Vec<(u32, f32)>,
}

struct Owner {
    share: f32,
    batches: Vec<RowBatch>,
    appended_rows: RowBatch,
}

impl Sample {
    pub fn new(row_count: u64) -> Result<Self> {
        let (min_rows, max_rows) = (row_count, row_count);
        let dataset =
            Dataset::new(DatasetConfig { seed: SEED, min_rows, max_rows, ..Default::default() })?;
        let mut sample = Self { subqueries: Vec::new(), weights: Vec::new(), owners: Vec::new() };
        let mut all_owners = (0..).map(|id| dataset.owner(OwnerId(id)));
        for (is_pharmacy, share) in OWNER_KINDS {
            let owner = all_owners.find(|owner| owner.is_pharmacy() == is_pharmacy).unwrap();
            let mut batches = Vec::new();
            owner.scan_rows(0..row_count, None, &mut |rows| batches.push(rows.clone()))?;
            let appended_rows = owner.generate_appended_rows(row_count, APPENDED_ROW_COUNT);
            sample.owners.push(Owner { share, batches, appended_rows });
        }
        let (registry, schema) = (TestRegistry::new(1), build_base_schema());
        let mut generator = StatementGenerator::new(dataset, SEED);
        for _ in 0..QUERY_COUNT {
            let sql = generator.generate_statement(QueryClass::Wide).sql;
            let query = vfq_sql::parse_query(&sql, &schema)?;
            sample.add_query(Decomposition::new(&query, registry.state())?.subqueries.remove(0));
        }
        Ok(sample)
    }

    /// Measures the view in `slot`, which decides the sizes of its leaves and pages.
    pub fn measure_view(&self, definition: ViewDefinition, slot: u8) -> Result<Measurement> {
        let view = Arc::new(View::new(ViewId(0), slot, definition.clone(), &build_base_schema())?);
        let (mut size_bytes, mut append_bytes, mut maps) = (0.0, 0.0, Vec::new());
        for Owner { share, batches, appended_rows } in &self.owners {
            let mut builder = ViewBuilder::new(view.clone());
            batches.iter().for_each(|rows| builder.add_rows(rows));
            let tree = builder.finish();
            size_bytes += share * tree.size_bytes() as f32;
            append_bytes += share * tree.append_rows(appended_rows).new_size_bytes() as f32;
            maps.push((share, ViewMap::from_iter([tree])));
        }
        let (mut proofs, mut proof) = (Vec::new(), Vec::new());
        let mut oversized_shapes = BTreeSet::new();
        for (index, subquery) in (0..).zip(&self.subqueries) {
            let Some(scan) = subquery.build_scan(&view) else { continue };
            let shape = (scan.filter.columns(), scan.groups.clone());
            if oversized_shapes.contains(&shape) {
                continue;
            }
            let mut proof_bytes = 0.0;
            for (share, map) in &maps {
                proof.clear();
                let result = map.prove(&scan, &mut proof);
                proof_bytes += *share * result.map_or(f32::INFINITY, |()| proof.len() as f32);
            }
            if proof_bytes > OVERSIZED_PROOF_BYTES {
                oversized_shapes.insert(shape);
            }
            proofs.push((index, proof_bytes));
        }
        Ok(Measurement { definition, size_bytes, append_bytes, proofs })
    }

    fn add_query(&mut self, subquery: Subquery) {
        let weight = (QUERY_COUNT as f32).recip();
        match self.subqueries.iter().position(|other| *other == subquery) {
            Some(index) => self.weights[index] += weight,
            None => {
                self.subqueries.push(subquery);
                self.weights.push(weight);
            }
        }
    }
}
