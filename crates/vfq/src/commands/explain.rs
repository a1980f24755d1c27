//! `vfq explain`: shows the plan of a statement, without asking any owner.

use std::io::{self, Write};

use serde_json::{Value, json};
use vfq_client::{QueryError, QuerySettings};
use vfq_core::state::RegistryState;
use vfq_plan::{BoundPlan, bind_plan};
use vfq_sql::{
    PlanOptions, PlanningError, describe_scan, describe_view, estimate_proof_bytes,
    estimate_result_bytes, parse_query, plan_query,
};

use super::listing::ListingCommand;
use crate::exit::{CommandResult, Failure};
use crate::output::{Format, locate_sql_error, print_listing, write_json};

const COLUMN_NAMES: [&str; 6] =
    ["action", "view_id", "kind", "owner_count", "estimated_bytes", "definition"];

#[derive(clap::Args)]
pub struct ExplainCommand {
    #[command(flatten)]
    listing: ListingCommand,
    /// Accepted as by `vfq query`. It does not affect the plan
    #[arg(long, value_name = "FRACTION", default_value_t = QuerySettings::default().min_coverage)]
    min_coverage: f64,
    /// Plan as `vfq query` does with this option
    #[arg(long)]
    standing_only: bool,
    /// The statement
    sql: String,
}

impl ExplainCommand {
    pub fn run(self) -> CommandResult {
        let Self { listing, min_coverage, standing_only, sql } = self;
        QuerySettings { min_coverage, ..Default::default() }
            .to_options()
            .map_err(Failure::usage)?;
        let state = listing.fetch_state()?;
        let query = parse_query(&sql, state.catalog().attributes())
            .map_err(|error| locate_sql_error(QueryError::Sql { sql, error }))?;
        let planned =
            plan_query(&query, &state, &PlanOptions { standing_only }).map_err(QueryError::from)?;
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
    let steps = plan.row_scans.iter().enumerate().map(|(index, rows)| {
        let view_scan = plan.view_scans.get(index);
        let (action, kind, size_bytes, definition) = match view_scan {
            Some(bound) => (
                "scan",
                "standing",
                estimate_proof_bytes(&bound.view, &bound.scan, state),
                describe_view(&bound.view.definition, schema),
            ),
            None => (
                "evaluate",
                "on_demand",
                estimate_result_bytes(&rows.scan, state),
                describe_scan(&rows.scan, schema),
            ),
        };
        json!({
            "action": action,
            "view_id": view_scan.map(|bound| bound.view.id),
            "kind": kind,
            "owner_count": rows.targets.len(),
            "estimated_bytes": size_bytes * rows.targets.len() as u64,
            "definition": format.abbreviate_text(definition),
        })
    });
    steps.collect()
}
