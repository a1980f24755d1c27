//! A registry state to plan against.

use vfq_core::ids::OwnerId;
use vfq_core::schema::Attribute;
use vfq_plan::Plan;
use vfq_plan::query::Query;
use vfq_replica::testing::TestRegistry;
use vfq_sql::{PlannedQuery, PlanningError, check_plan, parse_query};

pub struct Network {
    pub registry: TestRegistry,
}

impl Network {
    pub fn new(owner_count: u32) -> Self {
        let mut registry = TestRegistry::new(owner_count);
        for owner in (0..owner_count).map(OwnerId) {
            registry.publish_root(owner, 1_000_000).unwrap();
        }
        Self { registry }
    }

    pub fn schema(&self) -> &[Attribute] {
        self.registry.state().catalog().attributes()
    }

    pub fn parse_query(&self, sql: &str) -> Query {
        parse_query(sql, self.schema()).unwrap()
    }

    pub fn plan_query(&self, sql: &str) -> Result<PlannedQuery, PlanningError> {
        check_plan(&self.parse_query(sql), Plan::OnDemand, self.registry.state())
    }
}

pub fn format_count(clauses: &str) -> String {
    format!("SELECT COUNT(*) FROM records {clauses}")
}
