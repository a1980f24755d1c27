//! Times parsing, planning and binding at 4,000 owners.
//!
//! Run it with `cargo run --release -p vfq-sim --example planner_benchmark [ATTRIBUTE_COUNT]`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::Result;
use vfq_core::entry::Write;
use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_sim::workload::{QueryClass, StatementGenerator};
use vfq_sql::{check_plan, parse_query};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OWNER_COUNT: u32 = 4_000;
const DEFAULT_ATTRIBUTE_COUNT: u32 = 600;
const QUERY_COUNT: u32 = 2_000;

fn main() -> Result<()> {
    let mut generator = StatementGenerator::new(Dataset::new(DatasetConfig::default())?, 1);
    let registry = build_registry()?;
    let state = registry.state();
    for class in [QueryClass::Standard, QueryClass::CodeSet, QueryClass::Wide, QueryClass::Heavy] {
        let [mut parsing, mut planning, mut binding] = [Duration::ZERO; 3];
        for _ in 0..QUERY_COUNT {
            let sql = generator.generate_statement(class).sql;
            let query =
                add_to_mean(&mut parsing, || parse_query(&sql, state.catalog().attributes()))?;
            let planned = add_to_mean(&mut planning, || check_plan(&query, Plan::OnDemand, state))?;
            black_box(add_to_mean(&mut binding, || bind_plan(&query, &planned.plan, state))?);
        }
        println!("{class:?}: parse {parsing:.0?}, plan {planning:.0?}, bind {binding:.0?}");
    }
    Ok(())
}

fn build_registry() -> Result<TestRegistry> {
    let mut registry = TestRegistry::new(OWNER_COUNT);
    let attribute_count =
        std::env::args().nth(1).map_or(Ok(DEFAULT_ATTRIBUTE_COUNT), |count| count.parse())?;
    let network = registry.state().network();
    let sign_announcement = |index: u32| {
        let attribute = Attribute::new(&format!("flag_{index}"), ValueType::Boolean);
        let owner = OwnerId(index % OWNER_COUNT);
        Write::sign_announcement(owner, attribute, network, &derive_key("owner", owner.0))
    };
    for index in 0..attribute_count {
        registry.apply_write(&sign_announcement(index))?;
    }
    let (write, mut announcing) = (sign_announcement(attribute_count), Duration::ZERO);
    for _ in 0..QUERY_COUNT {
        add_to_mean(&mut announcing, || registry.state().clone().apply_write(&write))?;
    }
    println!("One more attribute: {announcing:.1?}");
    publish_roots(&mut registry)?;
    Ok(registry)
}

fn publish_roots(registry: &mut TestRegistry) -> Result<()> {
    for owner in (0..OWNER_COUNT).map(OwnerId) {
        registry.publish_root(owner, 1_000_000)?;
    }
    Ok(())
}

fn add_to_mean<T>(mean: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *mean += start.elapsed() / QUERY_COUNT;
    result
}
