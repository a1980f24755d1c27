//! The types that define what a statement means, for programs that need nothing else of vfq.
//!
//! [`parse_query`](crate::parse_query) gives a query, and [`Decomposition::for_owners`] splits it
//! into subqueries. [`BoundPlan::evaluate`] computes the result from their totals. None of this
//! reads a log, a registry state or a proof.

pub use vfq_core::aggregate::{Aggregate, MeasureTotal};
pub use vfq_core::ids::{AttributeId, OwnerId};
pub use vfq_core::level::Level;
pub use vfq_core::predicate::Predicate;
pub use vfq_core::row_scan::{
    Cells, Partition, PatientAggregate, PatientScan, PatientSubquery, RowGrouping, RowScan, Window,
};
pub use vfq_core::scan::{GroupKey, GroupTotals};
pub use vfq_core::schema::{Attribute, CodeSystem, Domain, ValueType};
pub use vfq_core::state::OwnerValues;
pub use vfq_core::value::Value;
pub use vfq_core::value_set::ValueSet;
pub use vfq_plan::table::ResultTable;
pub use vfq_plan::{
    BoundPlan, BoundRowScan, Decomposition, Evaluation, Quantity, Ranking, Resolution,
};
