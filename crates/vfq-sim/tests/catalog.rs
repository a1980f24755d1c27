//! Checks the default catalog and the planner against real proofs of the benchmark's traffic.
//!
//! With `--nocapture` the test prints its measurements, scaled to 4,000 owners.

use rayon::prelude::*;
use vfq_catalog::default_views::CatalogSize;
use vfq_core::base_schema::build_base_schema;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::query::Query;
use vfq_plan::{BoundScan, Plan, bind_plan};
use vfq_replica::testing::TestRegistry;
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig, OwnerData};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{PlanOptions, PlannedQuery, parse_query, plan_query};
use vfq_tree::ViewMap;

const SEED: u64 = 7;
const NETWORK_OWNER_COUNT: f64 = 4_000.0;
const OPTIONS: PlanOptions = PlanOptions { standing_only: true };
const MAX_SERVED_MEGABYTES: f64 = 80.0;

/// Owners of one size, of which every third is a pharmacy.
struct Network {
    registry: TestRegistry,
    owners: Vec<(OwnerData, ViewMap)>,
}

/// Answer sizes of one class, in megabytes at network scale.
#[derive(Debug)]
struct Summary {
    /// The share of the queries that standing views serve.
    served_share: f64,
    /// The mean of the served queries.
    mean: f64,
    /// The same mean if the planner always chose the best view.
    optimal_mean: f64,
    /// The 5th, 50th and 95th percentile of the estimate divided by the size.
    estimate_ratios: [f64; 3],
}

#[test]
fn answers_and_views_stay_within_their_budgets() {
    let dataset = build_dataset(1_000_000);
    let mut network = Network::new(&dataset, CatalogSize::Compact, 3);
    let mut generator = StatementGenerator::new(dataset, SEED);
    let [standard, code_set, wide, heavy] = [
        (QueryClass::Standard, 500),
        (QueryClass::CodeSet, 100),
        (QueryClass::Wide, 1_000),
        (QueryClass::Heavy, 30),
    ]
    .map(|(class, count)| generate_queries(&mut generator, class, count));

    let total_megabytes = network.measure_storage("standing views");
    let initial = network.measure_class("standard", &standard);
    let heavy = network.measure_class("heavy", &heavy);
    let mixed = network.measure_class("wide", &wide);
    network.measure_class("code sets", &code_set);
    network.announce_attributes(500);
    let extended = network.measure_class("standard with 500 more attributes", &standard);

    assert!(total_megabytes < 15.0);
    assert!(initial.mean < 2.0 && heavy.mean < 25.0);
    assert!([&initial, &heavy].iter().all(|class| class.served_share == 1.0));
    assert!(extended.mean < initial.mean * 1.1);
    assert!(mixed.served_share > 0.8 && mixed.mean < mixed.optimal_mean * 1.05);
    assert!(mixed.estimate_ratios[0] > 0.5 && mixed.estimate_ratios[2] < 2.0);
}

#[test]
#[ignore = "builds 40 owners of millions of rows; scripts/test runs it"]
fn each_catalog_serves_its_share_of_wide_queries_within_its_budget() {
    for (size, row_count, max_megabytes, min_served_share) in [
        (CatalogSize::Basic, 1_000_000, 4.0, 0.1),
        (CatalogSize::Compact, 1_000_000, 14.2, 0.83),
        (CatalogSize::Compact, 3_000_000, 27.0, 0.83),
        (CatalogSize::Full, 3_000_000, 49.0, 0.93),
    ] {
        let dataset = build_dataset(row_count);
        let network = Network::new(&dataset, size, 10);
        let wide =
            generate_queries(&mut StatementGenerator::new(dataset, SEED), QueryClass::Wide, 5_000);
        let megabytes = network.measure_storage(&format!("{size} catalog, {row_count} rows"));
        let served_share = network.measure_class("wide", &wide).served_share;
        assert!(megabytes < max_megabytes && served_share > min_served_share);
    }
}

#[test]
fn standing_views_serve_standard_queries_at_any_owner_size() {
    let mut generator =
        StatementGenerator::new(Dataset::new(DatasetConfig::default()).unwrap(), SEED);
    let mut registry = TestRegistry::with_catalog(1, CatalogSize::Full);
    for row_count in [0, 1_000, 100_000, 1_000_000, 5_000_000, 50_000_000] {
        registry.publish_root(OwnerId(0), row_count, [Hash::ZERO; VIEW_SLOT_COUNT]).unwrap();
        for _ in 0..2_000 {
            let sql = generator.generate_statement(QueryClass::Standard).sql;
            let query = parse_query(&sql, registry.state().catalog().attributes()).unwrap();
            let planned = plan_query(&query, registry.state(), &PlanOptions::default()).unwrap();
            assert!(!planned.plan.is_on_demand(), "row_count {row_count}: {sql}");
        }
    }
}

fn build_dataset(row_count: u64) -> Dataset {
    let (min_rows, max_rows) = (row_count, row_count);
    Dataset::new(DatasetConfig { seed: SEED, min_rows, max_rows, ..Default::default() }).unwrap()
}

fn generate_queries(
    generator: &mut StatementGenerator,
    class: QueryClass,
    count: usize,
) -> Vec<Query> {
    let schema = build_base_schema();
    (0..count)
        .map(|_| parse_query(&generator.generate_statement(class).sql, &schema).unwrap())
        .collect()
}

impl Network {
    fn new(dataset: &Dataset, size: CatalogSize, owner_count: u32) -> Self {
        let mut all_owners = (0..).map(|id| dataset.owner(OwnerId(id)));
        let owners = (0..owner_count).map(|index| {
            let rows = all_owners.find(|owner| owner.is_pharmacy() == (index % 3 == 2));
            (rows.unwrap(), ViewMap::default())
        });
        let registry = TestRegistry::with_catalog(owner_count, size);
        let mut network = Self { registry, owners: owners.collect() };
        network.build_views();
        network
    }

    fn announce_attributes(&mut self, count: usize) {
        for index in 0..count {
            let attribute =
                Attribute::new(&format!("lab_{index}"), ValueType::Integer { min: 0, max: 100 });
            // The first announcer rotates, because one owner may define only some of them.
            for offset in 0..self.owners.len() {
                let owner = OwnerId(((index + offset) % self.owners.len()) as u32);
                self.registry.announce_attribute(owner, attribute.clone()).unwrap();
            }
        }
        self.build_views();
    }

    fn build_views(&mut self) {
        let records = self.registry.state().catalog().views();
        for (rows, trees) in &mut self.owners {
            let views = records.iter().map(|record| record.view.clone());
            let missing: Vec<_> = views.filter(|view| trees.get(view.id).is_none()).collect();
            *trees = trees
                .iter()
                .chain(ViewMap::build(&missing, rows).unwrap().iter())
                .cloned()
                .collect();
        }
        for (id, (rows, trees)) in (0..).zip(&self.owners) {
            self.registry.publish_root(OwnerId(id), rows.row_count(), trees.slot_hashes()).unwrap();
        }
    }

    fn plan_query(&self, query: &Query) -> Option<PlannedQuery> {
        plan_query(query, self.registry.state(), &OPTIONS).ok()
    }

    fn measure_storage(&self, label: &str) -> f64 {
        let sizes = (self.owners.iter())
            .map(|(_, trees)| trees.iter().map(|tree| tree.size_bytes() as f64 / 1e6).sum::<f64>());
        let megabytes = sizes.clone().sum::<f64>() / self.owners.len() as f64;
        println!(
            "{label}: {} views, a mean of {megabytes:.2} MB and at most {:.2}",
            self.registry.state().catalog().views().len(),
            sizes.fold(0.0, f64::max)
        );
        megabytes
    }

    fn measure_class(&self, label: &str, queries: &[Query]) -> Summary {
        let (mut sizes, mut ratios, mut optimal_total) = (Vec::new(), Vec::new(), 0.0);
        for query in queries {
            let Some(PlannedQuery { plan, estimated_bytes, .. }) = self.plan_query(query) else {
                continue;
            };
            let estimate = self.scale_to_network(estimated_bytes as usize);
            if estimate <= MAX_SERVED_MEGABYTES {
                let size = self.measure_plan(query, &plan).unwrap();
                let records = self.registry.state().catalog().views().par_iter();
                let plans =
                    records.map(|record| Plan::Views(vec![record.view.id; plan.views().len()]));
                optimal_total += plans
                    .filter_map(|plan| self.measure_plan(query, &plan))
                    .reduce(|| size, f64::min);
                sizes.push(size);
                ratios.push(estimate / size);
            }
        }
        let served_count = sizes.len() as f64;
        let mean = sizes.iter().sum::<f64>() / served_count;
        let summary = Summary {
            served_share: served_count / queries.len() as f64,
            mean,
            optimal_mean: optimal_total / served_count,
            estimate_ratios: compute_percentiles(ratios, [5, 50, 95]),
        };
        println!("{label}: {summary:.3?}");
        summary
    }

    /// Returns `None` if `plan` does not compute `query`.
    fn measure_plan(&self, query: &Query, plan: &Plan) -> Option<f64> {
        let mut proofs = Vec::new();
        for BoundScan { scan, .. } in bind_plan(query, plan, self.registry.state()).ok()?.view_scans
        {
            self.owners.iter().try_for_each(|(_, trees)| trees.prove(&scan, &mut proofs)).ok()?;
        }
        Some(self.scale_to_network(proofs.len()))
    }

    fn scale_to_network(&self, size_bytes: usize) -> f64 {
        size_bytes as f64 / self.owners.len() as f64 * NETWORK_OWNER_COUNT / 1e6
    }
}

fn compute_percentiles<const N: usize>(mut values: Vec<f64>, percents: [usize; N]) -> [f64; N] {
    values.sort_by(f64::total_cmp);
    percents.map(|percent| values[values.len() * percent / 100])
}
