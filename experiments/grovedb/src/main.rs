//! Proves the standard class with vfq's trees and with GroveDB's Merk trees, on the same cells.
//!
//! Each choice favors GroveDB: its proofs omit the path from a tree to the owner's root, its keys
//! are as short as possible, its ranges are fitted to the keys that exist, and its sums carry no
//! count of non-NULL values.

mod merk_view;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use grovedb_merk::proofs::query::QueryItem;
use rustix::time::{ClockId, clock_gettime};
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::plan::bind_plan;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::rows::RowSource;
use vfq_core::scan::{GroupKey, GroupTotals, Grouping, Scan};
use vfq_core::schema::Domain;
use vfq_core::state::RegistryState;
use vfq_core::testing::TestRegistry;
use vfq_core::value::Value;
use vfq_core::view::View;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{Outcome, PlanOptions, parse_query, plan_query};
use vfq_tree::{ViewBuilder, ViewMap};
use vfq_verify::proof::{ProofInput, ScanVerifier};

use self::merk_view::MerkView;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_COUNT: u64 = 3_000_000;
const STATEMENT_COUNT: usize = 1_000;
/// Each system verifies this many copies of a proof, which stand for a batch of owners.
const BATCH_SIZE: usize = 256;
const NETWORK_OWNER_COUNT: f64 = 4_000.0;

/// The proof bytes of vfq and GroveDB, then their seconds of verification, for one owner.
type Measurement = [f64; 4];

struct Owner<'a> {
    views: ViewMap,
    root: &'a OwnerRoot,
}

fn main() -> Result<()> {
    let seed = std::env::args().nth(1).context("usage: grovedb-comparison SEED")?.parse()?;
    let dataset = Dataset::new(DatasetConfig {
        seed,
        min_rows: ROW_COUNT,
        max_rows: ROW_COUNT,
        ..Default::default()
    })?;
    let mut registry = TestRegistry::new(1);
    let records = registry.state().catalog().views().iter();
    let mut builders: Vec<_> =
        records.map(|record| ViewBuilder::new(record.view.clone())).collect();
    dataset.owner(OwnerId(0)).scan_rows(0..ROW_COUNT, None, &mut |rows| {
        builders.iter_mut().for_each(|builder| builder.add_rows(rows));
    })?;
    let views: ViewMap = builders.into_iter().map(ViewBuilder::finish).collect();
    registry.publish_root(OwnerId(0), ROW_COUNT, views.slot_hashes())?;
    let state = registry.state();
    let root = state.owners().find_map(|owner| owner.current_root()).context("no root")?;
    let owner = Owner { views, root };

    let mut measurements = BTreeMap::<_, Vec<_>>::new();
    for (id, scans) in plan_statements(StatementGenerator::new(dataset, seed), state)? {
        let view = &state.catalog().get_view(id).context("unknown view")?.view;
        for (shape, measurement) in owner.compare_scans(view, scans)? {
            for label in [shape, "all"] {
                measurements.entry(label).or_default().push(measurement);
            }
        }
    }
    println!("Means for {NETWORK_OWNER_COUNT} owners");
    println!("shape      statements    vfq MB GroveDB MB    vfq ms GroveDB ms");
    for (shape, rows) in measurements {
        let means = [(0, 1e-6), (1, 1e-6), (2, 1e3), (3, 1e3)].map(|(index, unit)| {
            let total: f64 = rows.iter().map(|row| row[index]).sum();
            format!("{:10.2}", total / rows.len() as f64 * NETWORK_OWNER_COUNT * unit)
        });
        println!("{shape:10} {:10}{}", rows.len(), means.join(" "));
    }
    Ok(())
}

type ShapedScan = (&'static str, Scan);

fn plan_statements(
    mut generator: StatementGenerator,
    state: &RegistryState,
) -> Result<BTreeMap<ViewId, Vec<ShapedScan>>> {
    let options =
        PlanOptions { min_coverage: 1.0, standing_only: true, accept_incomplete_views: false };
    let mut scans_by_view = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..STATEMENT_COUNT {
        let statement = generator.generate_statement(QueryClass::Standard);
        let query = parse_query(&statement.sql, state.catalog().attributes())?;
        let Outcome::Ready(plan) = plan_query(&query, state, &options)?.outcome else {
            bail!("no standing view serves {}", statement.sql);
        };
        for bound in bind_plan(&query, &plan, state)?.view_scans {
            scans_by_view.entry(bound.view.id).or_default().push((statement.shape, bound.scan));
        }
    }
    Ok(scans_by_view)
}

impl Owner<'_> {
    fn compare_scans(
        &self,
        view: &Arc<View>,
        scans: Vec<ShapedScan>,
    ) -> Result<Vec<(&'static str, Measurement)>> {
        let dimensions = (0..).zip(&view.definition.dimensions);
        let groups = dimensions
            .map(|(index, dimension)| Grouping { dimension: index, level: dimension.level });
        let full_scan = Scan { view: view.id, filter: Predicate::TRUE, groups: groups.collect() };
        let cells = self.verify_copies(view, &full_scan, &self.prove_scan(&full_scan)?, 1)?;
        let entries: Vec<_> = cells
            .iter()
            .map(|(key, cell)| (encode_key(&key.values, view), get_total(cell)))
            .collect();
        let merk_view = MerkView::new(&entries)?;

        let mut measurements = Vec::new();
        for (shape, scan) in scans {
            let is_selected = |key: &GroupKey| {
                scan.filter.evaluate(&|index, set| set.contains(&key.values[usize::from(index)]))
            };
            let keys: Vec<_> =
                cells.keys().map(is_selected).zip(entries.iter().map(|(key, _)| key)).collect();
            let runs = keys
                .split(|(is_selected, _)| !is_selected)
                .filter_map(|run| run.first().zip(run.last()));
            let ranges: Vec<_> = runs
                .map(|(first, last)| QueryItem::RangeInclusive(first.1.clone()..=last.1.clone()))
                .collect();
            if ranges.is_empty() {
                continue;
            }
            let merk_proof = merk_view.prove_ranges(ranges, !scan.groups.is_empty())?;
            let proof = self.prove_scan(&scan)?;

            let start = read_cpu_seconds();
            let totals = self.verify_copies(view, &scan, &proof, BATCH_SIZE)?;
            let middle = read_cpu_seconds();
            let merk_total =
                (0..BATCH_SIZE).map(|_| black_box(&merk_proof).verify()).sum::<Result<i64>>()?;
            let end = read_cpu_seconds();
            ensure!(
                merk_total == totals.values().map(get_total).sum::<i64>(),
                "the systems disagree on {scan:?}"
            );
            let [seconds, merk_seconds] =
                [middle - start, end - middle].map(|total| total / BATCH_SIZE as f64);
            measurements.push((
                shape,
                [proof.len() as f64, merk_proof.bytes.len() as f64, seconds, merk_seconds],
            ));
        }
        Ok(measurements)
    }

    fn prove_scan(&self, scan: &Scan) -> Result<Vec<u8>> {
        let mut proof = Vec::new();
        self.views.prove(scan, &mut proof)?;
        Ok(proof)
    }

    fn verify_copies(
        &self,
        view: &Arc<View>,
        scan: &Scan,
        proof: &[u8],
        copy_count: usize,
    ) -> Result<GroupTotals> {
        let mut verifier = ScanVerifier::new(view, scan)?;
        let inputs = vec![ProofInput { root: self.root, partition: 0, proof }; copy_count];
        verifier.verify_batch(&inputs).into_iter().collect::<Result<(), _>>()?;
        Ok(verifier.finish())
    }
}

/// Returns the sum in a view with a measure, and otherwise the count.
fn get_total(aggregate: &Aggregate) -> i64 {
    aggregate.measures.first().map_or(aggregate.count as i64, |measure| measure.sum as i64)
}

/// Encodes `values` in the fewest whole bytes that preserve their order.
fn encode_key(values: &[Value], view: &View) -> Vec<u8> {
    let mut key = Vec::new();
    for (value, domain) in values.iter().zip(&view.domains) {
        let text = value.as_text().unwrap_or_default();
        match domain {
            Domain::Texts { .. } => key.extend(text.bytes().chain([0])),
            Domain::Enumerated(members) => {
                key.push(members.partition_point(|member| member.as_str() <= text) as u8)
            }
            Domain::Integers { min, max } => {
                let rank = value.as_integer().map_or(0, |integer| integer - min + 1);
                key.extend(&rank.to_be_bytes()[(max - min + 1).leading_zeros() as usize / 8..]);
            }
        }
    }
    key
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
