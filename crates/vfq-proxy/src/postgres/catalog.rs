//! Answers the queries of system catalogs without which psqlODBC and ADBC do not connect, and
//! asyncpg cannot bind a list.
//!
//! A query is recognized by its whole text, so no other condition is ever ignored. That of asyncpg
//! differs between its releases, and is recognized by the name of its recursive table.

use vfq_plan::table::Cell;
use vfq_plan::table::CellType::{Integer, Text};
use vfq_report::Listing;

use super::types::{ScalarType, WireType};

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum CatalogQuery {
    /// psqlODBC's search for the large object type, which does not exist.
    LargeObjectType,
    /// ADBC's list of the fields of composite types, of which there are none.
    CompositeFields,
    /// ADBC's list of scalar types.
    ScalarTypes,
    /// asyncpg's description of the types whose OIDs are in `$1`. It accepts further types.
    ArrayTypes,
}

impl CatalogQuery {
    /// Recognizes the `words` that follow `SELECT`.
    pub fn parse(words: &[&str]) -> Option<Self> {
        match words.join(" ").replace("pg_catalog . ", "").replace(" ,", ",").as_str() {
            "oid, typbasetype from pg_type where typname = lo" => Some(Self::LargeObjectType),
            "attrelid, attname, atttypid from pg_attribute order by attrelid, attnum" => {
                Some(Self::CompositeFields)
            }
            "oid, typname, typreceive, typbasetype, typrelid, typarray from pg_type where ( \
             typreceive <> 0 or typsend <> 0 ) and typtype <> r and typreceive :: text <> \
             array_recv" => Some(Self::ScalarTypes),
            _ => None,
        }
    }

    pub fn list_rows(self) -> Listing {
        match self {
            Self::LargeObjectType => {
                Listing { columns: &[("oid", Integer), ("typbasetype", Integer)], rows: Vec::new() }
            }
            Self::CompositeFields => Listing {
                columns: &[("attrelid", Integer), ("attname", Text), ("atttypid", Integer)],
                rows: Vec::new(),
            },
            Self::ArrayTypes => Listing {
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
            },
            Self::ScalarTypes => Listing {
                columns: &[
                    ("oid", Integer),
                    ("typname", Text),
                    ("typreceive", Text),
                    ("typbasetype", Integer),
                    ("typrelid", Integer),
                    ("typarray", Integer),
                ],
                rows: WireType::list_types()
                    .filter(|&(wire_type, oid)| {
                        wire_type.is_array && WireType::from_oid(oid).is_some()
                    })
                    .map(|(array_type, array_oid)| describe_type(array_type.scalar, array_oid))
                    .collect(),
            },
        }
    }
}

fn describe_type(scalar: ScalarType, array_oid: u32) -> Vec<Cell> {
    let name = WireType { scalar, is_array: false };
    let separator = if matches!(scalar, ScalarType::Date | ScalarType::Numeric) { "_" } else { "" };
    vec![
        Cell::Integer(scalar as i128),
        Cell::text(name),
        Cell::text(format!("{name}{separator}recv")),
        Cell::Integer(0),
        Cell::Integer(0),
        Cell::Integer(array_oid.into()),
    ]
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
