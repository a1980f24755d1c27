//! The PostgreSQL types that the proxy sends and accepts.

use std::fmt;

use vfq_plan::table::CellType;

/// 2000-01-01, the zero of a binary date, in days since 1970-01-01.
pub(super) const EPOCH_DAYS: i64 = 10_957;
/// The sign field of a negative binary `numeric`.
pub(super) const NUMERIC_NEGATIVE: u16 = 0x4000;

/// A scalar type. The discriminant is its OID.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ScalarType {
    Bool = 16,
    Int8 = 20,
    Int2 = 21,
    Int4 = 23,
    Text = 25,
    Oid = 26,
    Float4 = 700,
    Float8 = 701,
    Varchar = 1043,
    Date = 1082,
    /// Only describes a date parameter to asyncpg, which would drop the time of a `datetime`.
    Timestamp = 1114,
    Numeric = 1700,
}

/// A scalar type, or a one-dimensional array of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct WireType {
    pub scalar: ScalarType,
    pub is_array: bool,
}

/// The encoding of a value. The discriminant is its format code.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum WireFormat {
    Text = 0,
    Binary = 1,
}

const ARRAY_OIDS: [(ScalarType, u32); 12] = [
    (ScalarType::Bool, 1000),
    (ScalarType::Int2, 1005),
    (ScalarType::Int4, 1007),
    (ScalarType::Text, 1009),
    (ScalarType::Varchar, 1015),
    (ScalarType::Int8, 1016),
    (ScalarType::Float4, 1021),
    (ScalarType::Float8, 1022),
    (ScalarType::Oid, 1028),
    (ScalarType::Timestamp, 1115),
    (ScalarType::Date, 1182),
    (ScalarType::Numeric, 1231),
];

impl From<CellType> for ScalarType {
    fn from(cell_type: CellType) -> Self {
        match cell_type {
            CellType::Integer => Self::Int8,
            CellType::Decimal { .. } => Self::Numeric,
            CellType::Float => Self::Float8,
            CellType::Text => Self::Text,
            CellType::Date => Self::Date,
            CellType::Boolean => Self::Bool,
        }
    }
}

impl fmt::Display for WireType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = format!("{:?}", self.scalar).to_lowercase();
        write!(formatter, "{name}{}", if self.is_array { "[]" } else { "" })
    }
}

impl WireType {
    /// Iterates over every type with its OID.
    pub fn list_types() -> impl Iterator<Item = (Self, u32)> {
        ARRAY_OIDS.into_iter().flat_map(|(scalar, array_oid)| {
            [
                (Self { scalar, is_array: false }, scalar as u32),
                (Self { scalar, is_array: true }, array_oid),
            ]
        })
    }

    /// Returns the type with `oid`, if a client can declare it.
    pub fn from_oid(oid: u32) -> Option<Self> {
        let (found, _) = Self::list_types().find(|&(_, other)| other == oid)?;
        (found.scalar != ScalarType::Timestamp).then_some(found)
    }

    pub fn to_oid(self) -> u32 {
        Self::list_types().find(|&(other, _)| other == self).expect("every type is listed").1
    }
}
