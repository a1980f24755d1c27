//! A registry state to plan against. Its owners have roots but no trees.

use std::ops::Range;

use vfq_catalog::default_views::SHARED_SLOT;
use vfq_core::entry::Action;
use vfq_core::hash::Hash;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::schema::Attribute;
use vfq_core::state::StandingView;
use vfq_plan::query::Query;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_sql::{
    PlanOptions, PlannedQuery, PlanningError, estimate_view_cells, parse_query, parse_view,
    plan_query,
};

pub struct Network {
    pub registry: TestRegistry,
    pub options: PlanOptions,
}

impl Network {
    pub fn new(owner_count: u32) -> Self {
        let mut network =
            Self { registry: TestRegistry::new(owner_count), options: PlanOptions::default() };
        network.publish_roots(0..owner_count);
        network
    }

    /// Publishes roots that have every view declared so far.
    pub fn publish_roots(&mut self, owners: Range<u32>) {
        for owner in owners.map(OwnerId) {
            self.registry.publish_root(owner, 1_000_000, [Hash::ZERO; VIEW_SLOT_COUNT]).unwrap();
        }
    }

    pub fn schema(&self) -> &[Attribute] {
        self.registry.state().catalog().attributes()
    }

    pub fn declare_view(&mut self, clauses: &str) -> ViewId {
        let definition = parse_view(&format_count(clauses), self.schema()).unwrap();
        let id = ViewId(self.registry.state().catalog().view_count());
        let estimated_cell_count = estimate_view_cells(&definition, self.schema());
        let view = StandingView { definition, slot: SHARED_SLOT, estimated_cell_count };
        self.registry
            .submit_action(Action::DeclareStandingView(view), &derive_key("steward", 0))
            .unwrap();
        id
    }

    pub fn parse_query(&self, sql: &str) -> Query {
        parse_query(sql, self.schema()).unwrap()
    }

    pub fn plan_query(&self, sql: &str) -> Result<PlannedQuery, PlanningError> {
        plan_query(&self.parse_query(sql), self.registry.state(), &self.options)
    }
}

pub fn format_count(clauses: &str) -> String {
    format!("SELECT COUNT(*) FROM records {clauses}")
}
