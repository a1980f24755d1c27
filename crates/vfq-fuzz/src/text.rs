//! SQL.

use crate::Target;
use crate::answers::{STATEMENTS, run_query};

pub const SQL: Target = Target {
    name: "sql",
    build_seeds: || STATEMENTS.map(Vec::from).into(),
    check_input: check_sql,
};

fn check_sql(input: &[u8]) -> Option<()> {
    run_query(str::from_utf8(input).ok()?).ok().map(drop)
}
