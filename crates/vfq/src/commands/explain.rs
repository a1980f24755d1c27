//! `vfq explain`: shows the plan of a statement. It asks no owner and declares no view.

use std::io::{self, Write};

use serde::Serialize;
use vfq_client::{QueryError, QuerySettings};
use vfq_core::ids::ViewId;
use vfq_core::plan::{BoundScan, bind_plan};
use vfq_core::query::Query;
use vfq_core::state::{RegistryState, ViewKind};
use vfq_sql::{
    Outcome, PlanOptions, PlanningError, ViewRequest, describe_view, estimate_proof_bytes,
    parse_query, plan_query,
};

use super::listing::ListingCommand;
use crate::exit::{CommandResult, Failure};
use crate::output::{Format, locate_sql_error, print_listing, write_json};

#[derive(clap::Args)]
pub struct ExplainCommand {
    #[command(flatten)]
    listing: ListingCommand,
    /// Plan as `vfq query` does with this option
    #[arg(long, value_name = "FRACTION", default_value_t = QuerySettings::default().min_coverage)]
    min_coverage: f64,
    /// Plan as `vfq query` does with this option
    #[arg(long)]
    standing_only: bool,
    /// The statement
    sql: String,
}

#[derive(Serialize)]
struct Explanation {
    /// The size of all proofs, without any cross-check.
    estimated_bytes: u64,
    steps: Vec<Step>,
}

#[derive(Serialize)]
struct Step {
    action: StepAction,
    view_id: Option<ViewId>,
    kind: ViewKind,
    owner_count: Option<usize>,
    estimated_bytes: Option<u64>,
    definition: String,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum StepAction {
    /// Owners prove a scan of the view.
    Scan,
    /// The query waits until owners have built the view.
    Build,
    /// The view is declared in the background.
    Learn,
    /// The view is declared in the background if the session keeps asking such queries.
    LearnIfRecurring,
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
        let options = PlanOptions { min_coverage, standing_only, accept_incomplete_views: false };
        let explanation = Explanation::new(&query, &state, &options).map_err(QueryError::from)?;
        Ok(explanation.print(listing.format)?)
    }
}

impl Explanation {
    fn new(
        query: &Query,
        state: &RegistryState,
        options: &PlanOptions,
    ) -> Result<Self, PlanningError> {
        let planned = plan_query(query, state, options)?;
        let list_declarations = |action, requests: Vec<_>| {
            requests.into_iter().map(move |request| Step::from_request(action, request, state))
        };
        let mut steps: Vec<_> = match planned.outcome {
            Outcome::Ready(plan) => {
                let scans = bind_plan(query, &plan, state)?.view_scans;
                scans.iter().map(|scan| Step::from_scan(scan, state)).collect()
            }
            Outcome::NeedsViews(requests) => {
                list_declarations(StepAction::Build, requests).collect()
            }
        };
        steps.extend(list_declarations(StepAction::Learn, planned.views_to_learn));
        steps.extend(list_declarations(
            StepAction::LearnIfRecurring,
            planned.views_to_learn_if_recurring,
        ));
        Ok(Self { estimated_bytes: planned.estimated_bytes, steps })
    }

    fn print(self, format: Format) -> io::Result<()> {
        if format == Format::Json {
            return write_json(&self, &mut io::stdout());
        }
        let is_waiting = self.steps.iter().any(|step| step.action == StepAction::Build);
        let steps = self.steps.into_iter().map(|step| {
            serde_json::to_value(Step {
                definition: format.abbreviate_text(step.definition),
                ..step
            })
        });
        let column_names =
            ["action", "view_id", "kind", "owner_count", "estimated_bytes", "definition"];
        print_listing(&column_names, &steps.collect::<Result<Vec<_>, _>>()?, format)?;
        if format == Format::Table {
            let condition = if is_waiting { ", after owners have built the views" } else { "" };
            writeln!(io::stdout(), "\nAbout {} bytes of proofs{condition}.", self.estimated_bytes)?;
        }
        Ok(())
    }
}

impl Step {
    fn from_scan(BoundScan { view, scan, targets }: &BoundScan, state: &RegistryState) -> Self {
        let record = state.catalog().get_view(view.id).expect("the plan was bound at this state");
        Self {
            action: StepAction::Scan,
            view_id: Some(view.id),
            kind: record.kind,
            owner_count: Some(targets.len()),
            estimated_bytes: Some(estimate_proof_bytes(record, scan, state) * targets.len() as u64),
            definition: describe_view(&view.definition, state.catalog().attributes()),
        }
    }

    fn from_request(action: StepAction, request: ViewRequest, state: &RegistryState) -> Self {
        Self {
            action,
            view_id: state.catalog().find_view(&request.definition).map(|record| record.view.id),
            kind: ViewKind::OnDemand,
            owner_count: None,
            estimated_bytes: None,
            definition: describe_view(&request.definition, state.catalog().attributes()),
        }
    }
}
