//! Pins in answers and in listings.

use std::collections::BTreeSet;
use std::path::Path;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use vfq_client::{ANSWER_FORMAT, LOGGED_ANSWER_FORMAT, QueryError, verify_saved_answer};
use vfq_core::ids::OwnerId;
use vfq_core::state::{Catalog, Pin};
use vfq_files::FileError;
use vfq_plan::table::Cell;
use vfq_plan::table::CellType::{Integer, Text};
use vfq_verify::{Trust, VerifiedState};

use crate::Listing;

/// The pin of a historical answer. `size` and `timestamp_ms` are those of the pinned checkpoint.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the documented JSON members")]
pub struct PinReport {
    pub name: String,
    pub size: u64,
    pub state_root: String,
    pub timestamp_ms: u64,
    pub expires_at_ms: u64,
}

impl PinReport {
    /// Returns `None` unless `state` has selected a pin.
    pub fn new(state: &VerifiedState) -> Option<Self> {
        let (pinned, pin) = state.get_pin()?;
        Some(Self {
            name: pin.name.clone(),
            size: pinned.seal().size,
            state_root: pinned.seal().state_root.to_string(),
            timestamp_ms: pinned.seal().timestamp_ms,
            expires_at_ms: estimate_expiry_ms(pin, state.current_catalog()),
        })
    }

    /// Returns the text of the answer's summary.
    pub fn describe(&self) -> String {
        let [time, expiry] = [self.timestamp_ms, self.expires_at_ms].map(convert_time);
        format!(
            "pin {} at checkpoint {}, {time}; it expires on {}",
            self.name,
            self.size,
            expiry.date_naive()
        )
    }
}

/// Lists the active pins, oldest first.
pub fn list_pins(catalog: &Catalog) -> Listing {
    let columns = &[
        ("name", Text),
        ("checkpoint_size", Integer),
        ("created_at", Text),
        ("expires_at", Text),
        ("dropped_owner_count", Integer),
    ];
    let rows = catalog.list_pins().filter_map(|(_, pin)| {
        let seal = pin.get_active_seal()?;
        Some(vec![
            Cell::text(&pin.name),
            Cell::Integer(seal.size.into()),
            Cell::text(convert_time(seal.timestamp_ms)),
            Cell::text(convert_time(estimate_expiry_ms(pin, catalog))),
            Cell::Integer(pin.dropped_owners.len() as i128),
        ])
    });
    Listing { columns, rows: rows.collect() }
}

/// Returns the owners that any statement in the file at `path` includes. That is a saved answer,
/// which is verified, or the JSON output of a query.
pub fn read_included_owners(path: &Path, trust: &Trust) -> Result<BTreeSet<OwnerId>, QueryError> {
    #[derive(Deserialize)]
    struct Statement {
        included: Vec<Owner>,
    }
    #[derive(Deserialize)]
    struct Owner {
        owner_id: OwnerId,
    }
    let content =
        std::fs::read(path).map_err(FileError::with_path(path)).map_err(QueryError::Input)?;
    if [ANSWER_FORMAT, LOGGED_ANSWER_FORMAT].iter().any(|format| content.starts_with(format.magic))
    {
        let answer = verify_saved_answer(path, trust)?;
        let statements = answer.summary().statements.iter();
        return Ok(statements.flat_map(|statement| &statement.owners.included).copied().collect());
    }
    let statements: Vec<Statement> = serde_json::from_slice(&content)
        .or_else(|_| serde_json::from_slice(&content).map(|statement| vec![statement]))
        .unwrap_or_default();
    if statements.is_empty() {
        let reason = "expected a saved answer, or the output of `vfq query --format json`";
        return Err(QueryError::Input(FileError::invalid(path, reason)));
    }
    Ok(statements.iter().flat_map(|statement| &statement.included).map(|it| it.owner_id).collect())
}

/// The registry's clock stops during outages, which postpones the expiry.
fn estimate_expiry_ms(pin: &Pin, catalog: &Catalog) -> u64 {
    catalog.timestamp_ms().saturating_add(pin.expires_at_ms.saturating_sub(catalog.clock_ms()))
}

fn convert_time(time_ms: u64) -> DateTime<Utc> {
    DateTime::from_timestamp((time_ms / 1000) as i64, 0).unwrap_or_default()
}
