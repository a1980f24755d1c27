//! Designs the on-demand view for a subquery.
//!
//! A view that applies the whole filter has the smallest proofs but serves one question. A view
//! that turns conditions into dimensions serves every question of that shape. The design takes the
//! most reusable definition that stays small.

use vfq_core::cardinality::{estimate_cell_count, estimate_key_count};
use vfq_core::default_catalog::{CODE_SET_VIEWS, COMMON_STRATA};
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::level::Level;
use vfq_core::plan::Subquery;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::state::{Catalog, ON_DEMAND_SLOTS};
use vfq_core::view::{Dimension, View, ViewDefinition};

use super::cost::{CostModel, estimate_selectivity};
use super::{PlanningError, ViewRequest};

/// The most cells of a view that is larger than its query needs.
const MAX_REUSABLE_CELL_COUNT: u64 = 60_000;
/// The most proof bytes that reusability may add for one owner.
const MAX_REUSE_OVERHEAD_BYTES: u64 = 1_500;

/// A proposed view.
pub(super) struct Design {
    pub request: ViewRequest,
    /// The estimated size of one owner's proof of the subquery.
    pub proof_bytes: u64,
    /// Whether the view serves other filters, so that building it in the background pays off.
    pub is_reusable: bool,
    /// Views that the next questions on the same code set are likely to need.
    pub companions: Vec<ViewRequest>,
}

pub(super) struct Designer<'a> {
    pub subquery: &'a Subquery,
    /// The measures that the view should have.
    pub measures: Vec<AttributeId>,
    pub catalog: &'a Catalog,
    pub costs: &'a CostModel<'a>,
}

impl Designer<'_> {
    /// Returns the coarsest view that serves the subquery.
    pub fn build_minimal_definition(&self) -> ViewDefinition {
        ViewDefinition {
            dimensions: self.subquery.groups.clone(),
            measures: self.measures.clone(),
            filter: self.subquery.filter.clone(),
        }
    }

    pub fn design_view(&self) -> Result<Design, PlanningError> {
        let minimal = self
            .evaluate_definition(self.build_minimal_definition())?
            .expect("the minimal view serves its subquery");
        let conditions = self.subquery.filter.conjuncts();
        let code_filter = Predicate::and(
            conditions.iter().filter(|condition| self.is_code_condition(condition)).cloned(),
        );
        let family: Vec<_> = CODE_SET_VIEWS
            .iter()
            .filter(|_| !code_filter.is_true())
            .map(|&(dimensions, measures)| ViewDefinition {
                dimensions: dimensions.into(),
                measures: measures.into(),
                filter: code_filter.clone(),
            })
            .collect();
        let generalized =
            [true, false].map(|includes_codes| self.generalize_conditions(includes_codes));
        for definition in family.iter().cloned().chain(generalized) {
            let is_in_family = family.contains(&definition);
            let is_reusable = is_in_family || definition.filter.is_true();
            if let Ok(Some(design)) = self.evaluate_definition(definition)
                && design.request.estimated_cell_count <= MAX_REUSABLE_CELL_COUNT
                && design.proof_bytes <= minimal.proof_bytes + MAX_REUSE_OVERHEAD_BYTES
            {
                let companions = family
                    .into_iter()
                    .filter(|_| is_in_family)
                    .map(|definition| self.build_request(definition));
                return Ok(Design { is_reusable, companions: companions.collect(), ..design });
            }
        }
        Ok(minimal)
    }

    /// Turns each condition that follows a common stratum into a dimension.
    fn generalize_conditions(&self, includes_codes: bool) -> ViewDefinition {
        let schema = self.schema();
        let (mut filtered, mut grouped, mut remaining) =
            (Vec::new(), self.subquery.groups.clone(), Vec::new());
        for condition in self.subquery.filter.conjuncts() {
            if let Predicate::In(id, set) = condition
                && (includes_codes || !self.is_code_condition(condition))
                && let stratum = find_stratum(*id)
                && let Some(keys) =
                    set.to_level(&schema[id.index()].value_type.domain(), stratum.level)
                && grouped
                    .iter()
                    .all(|group| group.attribute != *id || stratum.level.refines(group.level))
            {
                grouped.retain(|group| group.attribute != *id);
                let selected_key_count = estimate_selectivity(&keys, stratum, schema)
                    * estimate_key_count(stratum, schema);
                filtered.push((selected_key_count.round() as u64, stratum));
            } else {
                remaining.push(condition.clone());
            }
        }
        // A proof visits each selected key of every dimension but the last, so few keys come first.
        filtered.extend(
            grouped.into_iter().map(|group| (estimate_key_count(group, schema) as u64, group)),
        );
        filtered.sort_by_key(|&(key_count, dimension)| {
            (key_count > 1, estimate_key_count(dimension, schema) as u64, dimension)
        });
        let dimensions = filtered.into_iter().map(|(_, dimension)| dimension).collect();
        ViewDefinition {
            dimensions,
            measures: self.measures.clone(),
            filter: Predicate::and(remaining),
        }
    }

    /// Returns `None` if `definition` does not serve the subquery.
    fn evaluate_definition(
        &self,
        definition: ViewDefinition,
    ) -> Result<Option<Design>, PlanningError> {
        self.catalog.limits().disclosure.check(&definition, self.schema())?;
        let view = View::new(
            ViewId(self.catalog.view_count()),
            ON_DEMAND_SLOTS.start,
            definition.clone(),
            self.schema(),
        )?;
        Ok(self.subquery.build_scan(&view).map(|scan| {
            let request = self.build_request(definition);
            let proof_bytes =
                self.costs.estimate_proof_bytes(&view, request.estimated_cell_count, &scan);
            Design { request, proof_bytes, is_reusable: false, companions: Vec::new() }
        }))
    }

    fn build_request(&self, definition: ViewDefinition) -> ViewRequest {
        ViewRequest::new(definition, self.schema(), self.costs.mean_row_count())
    }

    fn is_code_condition(&self, condition: &Predicate<AttributeId>) -> bool {
        condition
            .columns()
            .iter()
            .all(|id| matches!(self.schema()[id.index()].value_type, ValueType::Code { .. }))
    }

    fn schema(&self) -> &[Attribute] {
        self.catalog.attributes()
    }
}

impl ViewRequest {
    /// Estimates the size of the view at an owner with `row_count` rows.
    pub fn new(definition: ViewDefinition, schema: &[Attribute], row_count: f64) -> Self {
        // Queried values are the frequent ones, so they hold more rows than their share of keys.
        let selectivities = definition.filter.columns().into_iter().map(|id| {
            estimate_selectivity(
                &definition.filter.project(id),
                Dimension::new(id, Level::Exact),
                schema,
            )
            .sqrt()
        });
        let estimated_cell_count = estimate_cell_count(
            &definition.dimensions,
            schema,
            row_count * selectivities.product::<f64>(),
        );
        Self { definition, estimated_cell_count }
    }
}

fn find_stratum(id: AttributeId) -> Dimension {
    COMMON_STRATA
        .into_iter()
        .find(|stratum| stratum.attribute == id)
        .unwrap_or(Dimension::new(id, Level::Exact))
}
