//! Translates SQL to queries, and chooses the views that serve them.
//!
//! The parser is trusted: it defines what a statement means. The planner is not, because
//! [`vfq_plan::bind_plan`] checks its choices.

pub mod model;
mod parser;
mod planner;
mod view_sql;

pub use parser::{
    BoundSql, Dialect, MAX_LITERALS, MAX_SQL_BYTES, Parameter, ParameterType,
    PlaceholderComparison, SqlError, StatementTypes, Template, TextComparison,
    check_floor_division, describe_query, has_abbreviated_year, parse_query, parse_released_query,
    parse_saved_query, split_statements,
};
pub use planner::{
    MAX_ANSWER_BYTES, PlanOptions, PlannedQuery, PlanningError, check_on_demand_plan, check_plan,
    estimate_proof_bytes, estimate_result_bytes, estimate_view_cells, plan_query,
};
pub use view_sql::{describe_scan, describe_view, parse_view};
