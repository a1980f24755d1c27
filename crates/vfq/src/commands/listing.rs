//! `vfq attributes` and `vfq owners`: list parts of the verified registry state.

use std::path::PathBuf;

use serde_json::json;
use vfq_core::ids::AttributeId;
use vfq_verify::VerifiedState;

use super::query::open_session;
use crate::exit::CommandResult;
use crate::output::{Format, print_listing};
use crate::process::block_on;

#[derive(clap::Args)]
pub struct ListingCommand {
    /// The analyst's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
}

impl ListingCommand {
    pub fn list_attributes(self) -> CommandResult {
        let state = self.fetch_state()?;
        let attributes = (0..).map(AttributeId).zip(state.catalog().attributes());
        let items = attributes.map(|(id, attribute)| {
            let holders = state
                .owners()
                .filter(|owner| owner.active_root().is_some() && owner.has_attribute(id));
            json!({
                "name": attribute.name,
                "owner_count": holders.count(),
                "unit": attribute.unit,
                "type": attribute.value_type.to_string(),
            })
        });
        let column_names = ["name", "owner_count", "unit", "type"];
        Ok(print_listing(&column_names, &items.collect::<Vec<_>>(), self.format)?)
    }

    pub fn list_owners(self) -> CommandResult {
        let state = self.fetch_state()?;
        let items = state.owners().map(|owner| {
            json!({
                "owner_id": owner.id(),
                "kind": owner.enrollment.body.kind,
                "region": owner.enrollment.body.region,
                "status": owner.get_status(),
                "version": owner.current_root().map(|root| root.version),
                "row_count": owner.row_count(),
                "reset_count": owner.reset_count,
            })
        });
        let column_names =
            ["owner_id", "kind", "region", "status", "version", "row_count", "reset_count"];
        Ok(print_listing(&column_names, &items.collect::<Vec<_>>(), self.format)?)
    }

    pub fn fetch_state(&self) -> CommandResult<VerifiedState> {
        block_on(async { Ok(open_session(&self.config, None).await?.state()) })
    }
}
