//! `vfq explain`: shows the plan of a statement, without asking any owner.

use std::io::{self, Write};

use serde_json::{Value, json};
use vfq_client::{QueryError, QuerySettings};
use vfq_core::state::RegistryState;
use vfq_plan::{BoundPlan, Plan, bind_plan};
use vfq_sql::{PlanningError, check_plan, describe_scan, estimate_result_bytes, parse_query};

use super::listing::ListingCommand;
use super::removed::ViewFlags;
use crate::exit::{CommandResult, Failure, locate_sql_error};
use crate::output::{Format, print_listing, write_json};

const COLUMN_NAMES: [&str; 3] = ["owner_count", "estimated_bytes", "definition"];

#[derive(clap::Args)]
pub struct ExplainCommand {
    #[command(flatten)]
    listing: ListingCommand,
    /// Accepted as by `vfq query`. It does not affect the plan
    #[arg(long, value_name = "FRACTION", default_value_t = QuerySettings::default().min_coverage)]
    min_coverage: f64,
    #[command(flatten)]
    _removed: ViewFlags,
    /// The statement
    sql: String,
}

impl ExplainCommand {
    pub fn run(self) -> CommandResult {
        let Self { listing, min_coverage, sql, .. } = self;
        QuerySettings { min_coverage, ..Default::default() }
            .to_options()
            .map_err(Failure::usage)?;
        let state = listing.fetch_state()?;
        let query = parse_query(&sql, state.catalog().attributes())
            .map_err(|error| locate_sql_error(QueryError::Sql { sql, error }))?;
        let planned = check_plan(&query, Plan::OnDemand, &state).map_err(QueryError::from)?;
        let plan = bind_plan(&query, &planned.plan, &state)
            .map_err(PlanningError::from)
            .map_err(QueryError::from)?;
        let (steps, estimated_bytes) =
            (list_steps(&plan, &state, listing.format), planned.estimated_bytes);
        if listing.format == Format::Json {
            let explanation = json!({"estimated_bytes": estimated_bytes, "steps": steps});
            return Ok(write_json(&explanation, &mut io::stdout())?);
        }
        print_listing(&COLUMN_NAMES, &steps, listing.format)?;
        if listing.format == Format::Table {
            writeln!(io::stdout(), "\nAbout {estimated_bytes} bytes, without row proofs.")?;
        }
        Ok(())
    }
}

fn list_steps(plan: &BoundPlan, state: &RegistryState, format: Format) -> Vec<Value> {
    let schema = state.catalog().attributes();
    let steps = plan.row_scans.iter().map(|bound| {
json!({
            "owner_count": bound.targets.len(),
            "estimated_bytes": estimate_result_bytes(&bound.scan, state) * bound.targets.len() as u64,
            "definition": format.abbreviate_text(describe_scan(&bound.scan, schema)),
        })
});
    steps.collect()
}
