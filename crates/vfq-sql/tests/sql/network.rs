//! A registry state to plan against. Its owners have roots but no trees.

use std::ops::Range;

use vfq_core::entry::{Action, Limits};
use vfq_core::hash::Hash;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::query::Query;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::schema::Attribute;
use vfq_core::testing::{TestRegistry, build_genesis, derive_key};
use vfq_sql::{
    Outcome, PlanOptions, Planned, PlanningError, ViewRequest, parse_query, parse_view, plan_query,
};

pub struct Network {
    pub registry: TestRegistry,
    pub options: PlanOptions,
}

impl Network {
    pub fn new(owner_count: u32) -> Self {
        Self::with_limits(owner_count, Limits::default())
    }

    pub fn with_limits(owner_count: u32, limits: Limits) -> Self {
        let mut genesis = build_genesis(owner_count);
        genesis.limits = limits;
        let options = PlanOptions {
            min_coverage: 0.95,
            standing_only: false,
            accept_incomplete_views: false,
        };
        let mut network = Self { registry: TestRegistry::from_genesis(genesis), options };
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

    pub fn declare_request(&mut self, request: ViewRequest) -> ViewId {
        let id = ViewId(self.registry.state().catalog().view_count());
        self.registry.submit_action(Action::from(request), &derive_key("steward", 0)).unwrap();
        id
    }

    pub fn declare_view(&mut self, clauses: &str) -> ViewId {
        let definition = parse_view(&format_count(clauses), self.schema()).unwrap();
        self.declare_request(ViewRequest::new(definition, self.schema()))
    }

    pub fn parse_query(&self, sql: &str) -> Query {
        parse_query(sql, self.schema()).unwrap()
    }

    pub fn plan_query(&self, sql: &str) -> Result<Planned, PlanningError> {
        plan_query(&self.parse_query(sql), self.registry.state(), &self.options)
    }

    /// Returns the distinct views that `sql` reads, or `None` if it has to wait.
    pub fn list_planned_views(&self, sql: &str) -> Option<Vec<ViewId>> {
        let Outcome::Ready(plan) = self.plan_query(sql).unwrap().outcome else { return None };
        let mut views = plan.views().to_vec();
        views.dedup();
        Some(views)
    }

    #[track_caller]
    pub fn list_required_views(&self, sql: &str) -> Vec<ViewRequest> {
        match self.plan_query(sql).unwrap().outcome {
            Outcome::NeedsViews(requests) => requests,
            Outcome::Ready(plan) => panic!("{sql} needs no view: {plan:?}"),
        }
    }
}

pub fn format_count(clauses: &str) -> String {
    format!("SELECT COUNT(*) FROM records {clauses}")
}
