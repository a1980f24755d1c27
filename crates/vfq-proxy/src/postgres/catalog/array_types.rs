//! The answer to the recursive query with which asyncpg learns a list's type before it binds one.

use vfq_plan::table::Cell;
use vfq_plan::table::CellType::{Integer, Text};
use vfq_report::Listing;

use crate::postgres::types::{ScalarType, WireType};

/// Describes all array types. asyncpg accepts more than those whose OIDs it has sent.
pub fn list_array_types() -> Listing {
    Listing {
        columns: &[
            ("oid", Integer),
            ("ns", Text),
            ("name", Text),
            ("elemtype", Integer),
            ("elemdelim", Text),
            ("basetype", Integer),
            ("range_subtype", Integer),
            ("attrtypoids", Text),
        ],
        rows: WireType::list_types()
            .filter(|(wire_type, _)| wire_type.is_array)
            .map(|(array_type, array_oid)| describe_array(array_type.scalar, array_oid))
            .collect(),
    }
}

fn describe_array(scalar: ScalarType, array_oid: u32) -> Vec<Cell> {
    vec![
        Cell::Integer(array_oid.into()),
        Cell::text("pg_catalog"),
        Cell::text(format!("_{}", WireType { scalar, is_array: false })),
        Cell::Integer(scalar as i128),
        Cell::text(","),
        Cell::Null,
        Cell::Null,
        Cell::Null,
    ]
}
