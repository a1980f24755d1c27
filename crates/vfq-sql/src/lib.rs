//! Translates SQL to queries, and applies the limits on their scans.
//!
//! The parser is trusted: it defines what a statement means. The planner is not, because
//! [`vfq_plan::bind_plan`] checks its choices.

pub mod model;
mod parser;
mod planner;
mod scan_sql;

pub use parser::{
    BoundSql, Dialect, LiteralRules, MAX_LITERALS, MAX_SQL_BYTES, Parameter, ParameterType,
    PlaceholderComparison, SqlError, StatementTypes, Template, TextComparison, describe_query,
    has_abbreviated_year, parse_legacy_query, parse_query, split_script, split_statements,
};
pub use planner::{
    MAX_ANSWER_BYTES, PlannedQuery, PlanningError, check_plan, estimate_result_bytes,
};
pub use scan_sql::{describe_scan, describe_view};
