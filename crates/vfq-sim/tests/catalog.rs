//! Checks the default catalog and the planner against real proofs of the benchmark's traffic.
//!
//! With `--nocapture` the test prints its measurements, scaled to 4,000 owners.

use rayon::prelude::*;
use vfq_core::default_catalog::CatalogSize;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::plan::{BoundScan, Plan, bind_plan};
use vfq_core::query::Query;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::rows::RowSource;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::testing::{TestRegistry, derive_key};
use vfq_sim::data::{Dataset, DatasetConfig, OwnerData};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{MAX_IMMEDIATE_BYTES, Outcome, PlanOptions, Planned, parse_query, plan_query};
use vfq_tree::{ViewBuilder, ViewMap};

const SEED: u64 = 7;
const ROW_COUNT: u64 = 1_000_000;
const NETWORK_OWNER_COUNT: f64 = 4_000.0;
const OPTIONS: PlanOptions =
    PlanOptions { min_coverage: 1.0, standing_only: false, accept_incomplete_views: false };

/// Two clinics and a pharmacy.
struct Network {
    registry: TestRegistry,
    owners: Vec<(OwnerData, ViewMap)>,
}

/// Answer sizes of one class, in megabytes at network scale.
#[derive(Debug)]
struct Summary {
    /// The share of the queries that need not wait for a view.
    served_share: f64,
    /// The mean of the served queries.
    mean: f64,
    /// The same mean if the planner always chose the best view.
    optimal_mean: f64,
    /// The 50th and the 90th percentile of all queries.
    percentiles: [f64; 2],
    /// The 5th, 50th and 95th percentile of the estimate divided by the size.
    estimate_ratios: [f64; 3],
}

#[test]
fn answers_and_views_stay_within_their_budgets() {
    let config = DatasetConfig {
        seed: SEED,
        min_rows: ROW_COUNT,
        max_rows: ROW_COUNT,
        ..Default::default()
    };
    let dataset = Dataset::new(config).unwrap();
    let mut network = Network::new(&dataset);
    let mut generator = StatementGenerator::new(dataset, SEED);
    let [standard, code_set, wide, heavy] = [
        (QueryClass::Standard, 500),
        (QueryClass::CodeSet, 2_000),
        (QueryClass::Wide, 1_000),
        (QueryClass::Heavy, 30),
    ]
    .map(|(class, count)| {
        let sqls = (0..count).map(|_| generator.generate_statement(class).sql);
        let schema = network.registry.state().catalog().attributes();
        sqls.map(|sql| parse_query(&sql, schema).unwrap()).collect::<Vec<_>>()
    });

    network.measure_storage("standing views");
    let initial = network.measure_class("standard", &standard);
    let heavy = network.measure_class("heavy", &heavy);
    let mixed = network.measure_class("wide", &wide);
    network.measure_class("code sets at first use", &code_set[..100]);
    network.learn_views(&code_set);
    network.measure_storage("with the views of code sets");
    network.learn_views(&wide);
    let total_megabytes = network.measure_storage("with the views that wide queries need");
    let learned = network.measure_class("code sets once learned", &code_set[..200]);
    network.announce_attributes(500);
    let extended = network.measure_class("standard with 500 more attributes", &standard);

    assert!(total_megabytes < 15.0);
    assert!(initial.mean < 2.0 && learned.percentiles[1] < 2.5 && heavy.mean < 25.0);
    assert!([&initial, &learned, &heavy].iter().all(|class| class.served_share == 1.0));
    assert!(extended.mean < initial.mean * 1.1);
    // The wide class misses its targets, so these only detect a regression.
    assert!(mixed.served_share > 0.6 && mixed.mean < mixed.optimal_mean * 1.1);
    assert!(mixed.estimate_ratios[0] > 0.5 && mixed.estimate_ratios[2] < 3.5);
}

#[test]
fn standard_queries_declare_no_view_at_any_owner_size() {
    let mut generator =
        StatementGenerator::new(Dataset::new(DatasetConfig::default()).unwrap(), SEED);
    let mut registry = TestRegistry::new(1);
    for row_count in [0, 1_000, 100_000, 1_000_000, 5_000_000, 50_000_000] {
        registry.publish_root(OwnerId(0), row_count, [Hash::ZERO; VIEW_SLOT_COUNT]).unwrap();
        for _ in 0..2_000 {
            let sql = generator.generate_statement(QueryClass::Standard).sql;
            let query = parse_query(&sql, registry.state().catalog().attributes()).unwrap();
            let planned = plan_query(&query, registry.state(), &OPTIONS).unwrap();
            let learned_count =
                planned.views_to_learn.len() + planned.views_to_learn_if_recurring.len();
            assert!(
                matches!(planned.outcome, Outcome::Ready(_)) && learned_count == 0,
                "row_count {row_count}: {sql}: {planned:?}"
            );
        }
    }
}

impl Network {
    fn new(dataset: &Dataset) -> Self {
        let mut all_owners = (0..).map(|id| dataset.owner(OwnerId(id)));
        let owners = [false, false, true].map(|is_pharmacy| {
            (
                all_owners.find(|owner| owner.is_pharmacy() == is_pharmacy).unwrap(),
                ViewMap::default(),
            )
        });
        let mut network = Self {
            registry: TestRegistry::with_catalog(owners.len() as u32, CatalogSize::Compact),
            owners: owners.into(),
        };
        network.build_views();
        network
    }

    fn learn_views(&mut self, queries: &[Query]) {
        for query in queries {
            let Planned { outcome, mut views_to_learn, .. } = self.plan_query(query);
            if let Outcome::NeedsViews(requests) = outcome {
                views_to_learn.extend(requests);
            }
            for request in views_to_learn {
                self.registry.submit_action(request.into(), &derive_key("steward", 0)).unwrap();
            }
        }
        self.build_views();
    }

    fn announce_attributes(&mut self, count: usize) {
        for index in 0..count {
            let attribute =
                Attribute::new(&format!("lab_{index}"), ValueType::Integer { min: 0, max: 100 });
            for owner in (0..self.owners.len() as u32).map(OwnerId) {
                self.registry.announce_attribute(owner, attribute.clone()).unwrap();
            }
        }
        self.build_views();
    }

    fn build_views(&mut self) {
        let records = self.registry.state().catalog().views();
        self.owners.par_iter_mut().for_each(|(rows, trees)| {
            let missing = records.iter().filter(|record| trees.get(record.view.id).is_none());
            let mut builders: Vec<_> =
                missing.map(|record| ViewBuilder::new(record.view.clone())).collect();
            rows.scan_rows(0..ROW_COUNT, None, &mut |batch| {
                builders.iter_mut().for_each(|builder| builder.add_rows(batch));
            })
            .unwrap();
            builders.into_iter().for_each(|builder| trees.insert(builder.finish()));
        });
        for (id, (_, trees)) in (0..).zip(&self.owners) {
            self.registry.publish_root(OwnerId(id), ROW_COUNT, trees.slot_hashes()).unwrap();
        }
    }

    fn plan_query(&self, query: &Query) -> Planned {
        plan_query(query, self.registry.state(), &OPTIONS).unwrap()
    }

    fn measure_storage(&self, label: &str) -> f64 {
        let trees = self.owners.iter().flat_map(|(_, trees)| trees.iter());
        let megabytes = trees.map(|tree| tree.size_bytes() as f64).sum::<f64>()
            / 1e6
            / self.owners.len() as f64;
        let records = self.registry.state().catalog().views();
        let cell_count: u64 = records.iter().map(|record| record.estimated_cell_count).sum();
        println!(
            "{label}: {} views, {cell_count} estimated cells, {megabytes:.2} MB",
            records.len()
        );
        megabytes
    }

    fn measure_class(&self, label: &str, queries: &[Query]) -> Summary {
        let (mut sizes, mut ratios, mut optimal_total) = (Vec::new(), Vec::new(), 0.0);
        for query in queries {
            let Planned { outcome: Outcome::Ready(plan), estimated_bytes, .. } =
                self.plan_query(query)
            else {
                continue;
            };
            let estimate = self.scale_to_network(estimated_bytes as usize);
            if estimate * 1e6 <= MAX_IMMEDIATE_BYTES as f64 {
                let size = self.measure_plan(query, &plan).unwrap();
                let records = self.registry.state().catalog().views().iter();
                let plans =
                    records.map(|record| Plan { views: vec![record.view.id; plan.views.len()] });
                optimal_total +=
                    plans.filter_map(|plan| self.measure_plan(query, &plan)).fold(size, f64::min);
                sizes.push(size);
                ratios.push(estimate / size);
            }
        }
        let served_count = sizes.len() as f64;
        let mean = sizes.iter().sum::<f64>() / served_count;
        sizes.resize(queries.len(), f64::INFINITY);
        let summary = Summary {
            served_share: served_count / queries.len() as f64,
            mean,
            optimal_mean: optimal_total / served_count,
            percentiles: compute_percentiles(sizes, [50, 90]),
            estimate_ratios: compute_percentiles(ratios, [5, 50, 95]),
        };
        println!("{label}: {summary:.3?}");
        summary
    }

    /// Returns `None` if `plan` does not compute `query`.
    fn measure_plan(&self, query: &Query, plan: &Plan) -> Option<f64> {
        let mut proofs = Vec::new();
        for BoundScan { scan, .. } in bind_plan(query, plan, self.registry.state()).ok()?.scans {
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
