//! Typed lists of a network's attributes and owners.

use std::collections::BTreeSet;

use serde::{Serialize, Serializer};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::OwnerEnrollment;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::schema::{Attribute, MAX_CATEGORY_VALUES, OWNER_COLUMN_NAMES, ValueType};
use vfq_core::state::{OwnerStatus, RegistryState};
use vfq_plan::table::CellType::{Boolean, Integer, Text};
use vfq_plan::table::{Cell, CellType};

use crate::{Grid, IncludedOwners, Report};

/// A table with fixed columns. It serializes as a list of objects.
#[derive(Debug, Clone)]
pub struct Listing {
    /// The name and the type of each column.
    pub columns: &'static [(&'static str, CellType)],
    /// The rows.
    pub rows: Vec<Vec<Cell>>,
}

impl Listing {
    /// Converts the listing for output as a table or as CSV.
    pub fn to_grid(&self) -> Grid {
        Grid::from_cells(self.columns.iter().map(|&(name, _)| name), &self.rows)
    }
}

impl Serialize for Listing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Object<'a>(&'a [(&'a str, CellType)], &'a [Cell]);
        impl Serialize for Object<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_map(self.0.iter().map(|(name, _)| name).zip(self.1))
            }
        }
        serializer.collect_seq(self.rows.iter().map(|row| Object(self.columns, row)))
    }
}

/// Returns the columns of `records`, each with its identifier unless it describes the owner.
pub fn list_table_columns(state: &RegistryState) -> Vec<(Attribute, Option<AttributeId>)> {
    let attributes = state.catalog().attributes().iter().cloned().zip((0..).map(AttributeId));
    let attributes = attributes.filter(|(attribute, _)| !attribute.is_retired());
    let mut columns = Vec::from_iter(attributes.map(|(attribute, id)| (attribute, Some(id))));
    let owner_columns = describe_owner_columns(state).map(|column| (column, None));
    columns.splice(BASE_ATTRIBUTE_COUNT..BASE_ATTRIBUTE_COUNT, owner_columns);
    columns
}

/// Lists the columns of `records`, each with the number of active owners that hold it.
pub fn list_attributes(state: &RegistryState) -> Listing {
    let build_row = |attribute: &Attribute, id: Option<AttributeId>| {
        let holders = state.owners().filter(|owner| {
            owner.active_summary().is_some() && id.is_none_or(|id| owner.has_attribute(id))
        });
        vec![
            Cell::text(&attribute.name),
            Cell::Integer(holders.count() as i128),
            Cell::text(&attribute.unit),
            Cell::text(&attribute.value_type),
        ]
    };
    let rows =
        list_table_columns(state).iter().map(|(column, id)| build_row(column, *id)).collect();
    let columns = &[("name", Text), ("owner_count", Integer), ("unit", Text), ("type", Text)];
    Listing { columns, rows }
}

/// Lists every enrolled owner with its logged root.
pub fn list_owners(state: &RegistryState) -> Listing {
    let columns = &[
        ("owner_id", Integer),
        ("kind", Text),
        ("region", Text),
        ("status", Text),
        ("version", Integer),
        ("row_count", Integer),
        ("reset_count", Integer),
    ];
    let rows = state.owners().map(|owner| {
        vec![
            Cell::Integer(owner.id().0.into()),
            Cell::text(&owner.enrollment.body.kind),
            Cell::text(&owner.enrollment.body.region),
            Cell::text(get_status_name(owner.get_status())),
            owner.current_summary().map_or(Cell::Null, |root| Cell::Integer(root.version.into())),
            Cell::Integer(owner.row_count().into()),
            Cell::Integer(owner.reset_count.into()),
        ]
    });
    Listing { columns, rows: rows.collect() }
}

impl IncludedOwners {
    /// The columns of [`Self::to_listing`].
    pub const COLUMNS: &[(&str, CellType)] = &[
        ("owner_id", Integer),
        ("version", Integer),
        ("root", Text),
        ("row_count", Integer),
        ("proved", Boolean),
        ("recent_retraction_count", Integer),
    ];

    /// Lists each owner with the root that the answer used.
    pub fn to_listing(&self) -> Listing {
        let rows = self.owners.iter().filter_map(|&owner| {
            let root = self.state.get_owner(owner)?.current_summary()?;
            Some(vec![
                Cell::Integer(owner.0.into()),
                Cell::Integer(root.version.into()),
                Cell::text(self.state.get_root_digest(owner)?),
                Cell::Integer(root.row_count.into()),
                Cell::Boolean(self.proved.binary_search(&owner).is_ok()),
                Cell::Integer(self.count_recent_retractions(owner).into()),
            ])
        });
        Listing { columns: Self::COLUMNS, rows: rows.collect() }
    }

    /// Returns the rows that `owner` retracted in the last day before the answer's checkpoint.
    pub(crate) fn count_recent_retractions(&self, owner: OwnerId) -> u64 {
        let clock_ms = self.state.catalog().clock_ms();
        let record = self.state.get_owner(owner);
        record.map_or(0, |record| record.retraction_limits.count_recent_retractions(clock_ms))
    }
}

impl Report {
    /// The columns of [`Self::list_excluded`].
    pub const EXCLUDED_COLUMNS: &[(&str, CellType)] = &[
        ("owner_id", Integer),
        ("reason", Text),
        ("reason_verified", Boolean),
        ("row_count", Integer),
        ("kind", Text),
        ("region", Text),
        ("claimed_count", Integer),
    ];

    /// Lists the excluded owners.
    pub fn list_excluded(&self) -> Listing {
        let rows = self.excluded.iter().map(|owner| {
            vec![
                Cell::Integer(owner.owner_id.0.into()),
                Cell::text(&owner.reason),
                Cell::Boolean(owner.reason_verified),
                Cell::Integer(owner.row_count.into()),
                Cell::text(&owner.kind),
                Cell::text(&owner.region),
                owner.claimed_count.map_or(Cell::Null, |count| Cell::Integer(count.into())),
            ]
        });
        Listing { columns: Self::EXCLUDED_COLUMNS, rows: rows.collect() }
    }
}

fn get_status_name(status: OwnerStatus) -> &'static str {
    match status {
        OwnerStatus::Active => "active",
        OwnerStatus::NoRowCommitment => "no_row_commitment",
        OwnerStatus::NoRoot => "no_root",
        OwnerStatus::CertificateOverdue => "certificate_overdue",
        OwnerStatus::ChallengeOverdue => "challenge_overdue",
        OwnerStatus::Suspended => "suspended",
        OwnerStatus::Revoked => "revoked",
    }
}

/// Describes the columns that come from enrollments, with the values that they have at `state`.
fn describe_owner_columns(state: &RegistryState) -> [Attribute; 3] {
    let build_category = |get_value: fn(&OwnerEnrollment) -> &str| {
        let values: BTreeSet<_> =
            state.owners().map(|owner| get_value(&owner.enrollment.body)).collect();
        let is_listed = (1..=MAX_CATEGORY_VALUES).contains(&values.len());
        ValueType::Category {
            values: is_listed.then(|| values.into_iter().map(Into::into).collect()),
        }
    };
    let max_id = state.owners().last().map_or(0, |owner| owner.id().0.into());
    let [id, kind, region] = OWNER_COLUMN_NAMES;
    [
        Attribute::new(id, ValueType::Integer { min: 0, max: max_id }),
        Attribute::new(kind, build_category(|owner| &owner.kind)),
        Attribute::new(region, build_category(|owner| &owner.region)),
    ]
}
