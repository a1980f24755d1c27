//! Designs the on-demand views for a subquery.
//!
//! A view that applies the whole filter has the smallest proofs but serves one question. Each
//! condition that becomes a dimension makes it serve more questions, and makes it larger.

use std::sync::Arc;

use vfq_core::cardinality::{REFERENCE_ROW_COUNT, estimate_cell_count};
use vfq_core::default_catalog::{
    CODE_SET_VIEWS, DRILL_DOWN_STRATA, FILTER_STRATA, is_code_condition,
};
use vfq_core::entry::Action;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::level::Level;
use vfq_core::plan::Subquery;
use vfq_core::predicate::Predicate;
use vfq_core::schema::Attribute;
use vfq_core::state::{Catalog, ON_DEMAND_SLOTS, ViewKind};
use vfq_core::view::{Dimension, View, ViewDefinition};

use super::PlanningError;
use super::cost::CostModel;
use super::selectivity::{estimate_filter_share, estimate_key_share};

const MIN_CODE_LIST_LENGTH: usize = 5;
/// The most cells of a view that is larger than its query needs, until queries like it recur.
const MAX_SPECULATIVE_CELL_COUNT: u64 = 1_500;
/// The most bytes that such a view may add to one owner's proof.
const MAX_SPECULATIVE_OVERHEAD_BYTES: u64 = 300;
/// Strata are added up to this many dimensions, so that owners with a tight limit accept the view.
const MAX_STRATIFIED_DIMENSIONS: usize = 3;
/// The views of query shapes leave the rest of the storage budget to code sets and required views.
const SHAPE_BUDGET_PERCENT: u64 = 70;

/// The content of a view declaration.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ViewRequest {
    /// The definition.
    pub definition: ViewDefinition,
    /// The expected number of cells at an owner with [`REFERENCE_ROW_COUNT`] rows.
    pub estimated_cell_count: u64,
}

/// A view that would serve the subquery.
pub(super) struct Design {
    pub view: Arc<View>,
    pub request: ViewRequest,
    /// The estimated size of one owner's proof.
    pub proof_bytes: u64,
}

pub(super) struct Designer<'a> {
    pub subquery: &'a Subquery,
    /// The measures that the view should have.
    pub measures: &'a [AttributeId],
    pub catalog: &'a Catalog,
    pub costs: &'a CostModel<'a>,
}

impl ViewRequest {
    /// Estimates the size of the view. Every attribute of `definition` must be in `schema`.
    pub fn new(definition: ViewDefinition, schema: &[Attribute]) -> Self {
        let row_count = REFERENCE_ROW_COUNT * estimate_filter_share(&definition.filter, schema);
        let cell_count = estimate_cell_count(&definition.dimensions, schema, row_count);
        Self { definition, estimated_cell_count: cell_count.ceil() as u64 }
    }
}

impl From<ViewRequest> for Action {
    fn from(ViewRequest { definition, estimated_cell_count }: ViewRequest) -> Self {
        Self::DeclareView { definition, estimated_cell_count }
    }
}

impl Designer<'_> {
    /// Returns the coarsest view that serves the subquery.
    pub fn build_minimal_definition(&self) -> ViewDefinition {
        self.build_definition(|_| false)
    }

    /// Returns the most reusable view that costs little more than the minimal one.
    pub fn design_small_view(&self) -> Result<Design, PlanningError> {
        let minimal = self.evaluate_definition(self.build_minimal_definition())?;
        let minimal = minimal.expect("the minimal view serves its subquery");
        let general = self.build_definition(|condition| !self.is_code_condition(condition));
        let definitions = [add_strata(&general), general, add_strata(&minimal.request.definition)];
        let reusable = self.list_designs(definitions).find(|design| {
            design.request.estimated_cell_count <= MAX_SPECULATIVE_CELL_COUNT
                && design.proof_bytes <= minimal.proof_bytes + MAX_SPECULATIVE_OVERHEAD_BYTES
        });
        Ok(reusable.unwrap_or(minimal))
    }

    /// Returns whether the subquery selects a list of codes, not just a few codes or prefixes.
    pub fn has_code_list(&self) -> bool {
        self.subquery.filter.conjuncts().iter().any(|condition| {
            matches!(condition, Predicate::In(_, set) if set.ranges().len() >= MIN_CODE_LIST_LENGTH)
                && self.is_code_condition(condition)
        })
    }

    /// Returns the one of the [`CODE_SET_VIEWS`] for the subquery's codes that serves it, and the
    /// requests for all of them.
    pub fn design_code_set_views(&self) -> Option<(Design, Vec<ViewRequest>)> {
        let conditions = self.subquery.filter.conjuncts().iter();
        let codes = Predicate::and(
            conditions.filter(|condition| self.is_code_condition(condition)).cloned(),
        );
        if codes.is_true() {
            return None;
        }
        let definitions = CODE_SET_VIEWS.map(|(dimensions, measures)| ViewDefinition {
            dimensions: dimensions.into(),
            measures: measures.into(),
            filter: codes.clone(),
        });
        let design = self.list_designs(definitions.iter().cloned()).next()?;
        Some((
            design,
            definitions.map(|definition| ViewRequest::new(definition, self.schema())).into(),
        ))
    }

    /// Iterates over the views that serve the subquery with other constants too, most general
    /// first. They use only spare storage, so declaring one evicts nothing.
    pub fn list_shape_designs(&self) -> impl Iterator<Item = Design> {
        let records =
            self.catalog.views().iter().filter(|record| record.kind == ViewKind::OnDemand);
        let spare_cell_count = records.fold(
            self.catalog.limits().max_on_demand_cells / 100 * SHAPE_BUDGET_PERCENT,
            |count, record| count.saturating_sub(record.estimated_cell_count),
        );
        let definitions = [
            self.build_definition(|_| true),
            self.build_definition(|condition| self.is_code_condition(condition)),
            self.build_definition(|condition| !self.is_code_condition(condition)),
        ];
        self.list_designs(definitions)
            .filter(move |design| design.request.estimated_cell_count <= spare_cell_count)
    }

    /// Builds a view in which each condition on one attribute that `is_variable` accepts is a
    /// dimension, if it follows the attribute's usual level. The others form the view's filter.
    fn build_definition(
        &self,
        is_variable: impl Fn(&Predicate<AttributeId>) -> bool,
    ) -> ViewDefinition {
        let schema = self.schema();
        // Each dimension with the share of its keys that the subquery selects.
        let mut dimensions: Vec<_> =
            self.subquery.groups.iter().map(|&group| (group, 1.0)).collect();
        let mut fixed_conditions = Vec::new();
        for condition in self.subquery.filter.conjuncts() {
            if let &Predicate::In(id, ref set) = condition
                && is_variable(condition)
                && let stratum = find_filter_stratum(id)
                && let Some(keys) =
                    set.to_level(&schema[id.index()].value_type.domain(), stratum.level)
                && dimensions
                    .iter()
                    .all(|(group, _)| group.attribute != id || stratum.level.refines(group.level))
            {
                dimensions.retain(|(group, _)| group.attribute != id);
                dimensions.push((stratum, estimate_key_share(&keys, stratum, schema)));
            } else {
                fixed_conditions.push(condition.clone());
            }
        }
        // Codes, then categories, ranges and groups: the earlier a condition, the more it prunes.
        // The order ignores the widths of ranges, so queries of one shape get one definition.
        dimensions.sort_by_key(|&(dimension, share)| {
            let is_range = !schema[dimension.attribute.index()].value_type.is_text();
            (share == 1.0, is_range, share > 0.1 && !is_range, dimension)
        });
        ViewDefinition {
            dimensions: dimensions.into_iter().map(|(dimension, _)| dimension).collect(),
            measures: self.measures.into(),
            filter: Predicate::and(fixed_conditions),
        }
    }

    /// Iterates over those of `definitions` that are permitted and serve the subquery.
    fn list_designs(
        &self,
        definitions: impl IntoIterator<Item = ViewDefinition>,
    ) -> impl Iterator<Item = Design> {
        definitions
            .into_iter()
            .filter_map(|definition| self.evaluate_definition(definition).ok()?)
    }

    /// Returns `None` if `definition` does not serve the subquery.
    fn evaluate_definition(
        &self,
        definition: ViewDefinition,
    ) -> Result<Option<Design>, PlanningError> {
        self.catalog.limits().disclosure.check(&definition, self.schema())?;
        let id = ViewId(self.catalog.view_count());
        let view = View::new(id, ON_DEMAND_SLOTS.start, definition, self.schema())?;
        Ok(self.subquery.build_scan(&view).map(|scan| Design {
            request: ViewRequest::new(view.definition.clone(), self.schema()),
            proof_bytes: self.costs.estimate_proof_bytes(&view, &scan),
            view: Arc::new(view),
        }))
    }

    fn is_code_condition(&self, condition: &Predicate<AttributeId>) -> bool {
        is_code_condition(condition, self.schema())
    }

    fn schema(&self) -> &[Attribute] {
        self.catalog.attributes()
    }
}

/// Appends the dimensions by which analysts most often drill down.
fn add_strata(definition: &ViewDefinition) -> ViewDefinition {
    let attributes = definition.attributes();
    let strata =
        DRILL_DOWN_STRATA.into_iter().filter(|stratum| !attributes.contains(&stratum.attribute));
    let mut stratified = definition.clone();
    stratified
        .dimensions
        .extend(strata.take(MAX_STRATIFIED_DIMENSIONS.saturating_sub(definition.dimensions.len())));
    stratified
}

fn find_filter_stratum(id: AttributeId) -> Dimension {
    let stratum = FILTER_STRATA.into_iter().find(|stratum| stratum.attribute == id);
    stratum.unwrap_or(Dimension::new(id, Level::Exact))
}
