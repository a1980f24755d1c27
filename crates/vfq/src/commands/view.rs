//! `vfq view`: lists, declares and retires views while the network runs.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use serde_json::json;
use vfq_catalog::default_views::SHARED_SLOT;
use vfq_catalog::disclosure::{check_scan, to_row_scan};
use vfq_client::QueryError;
use vfq_core::entry::Action;
use vfq_core::ids::ViewId;
use vfq_core::state::StandingView;
use vfq_replica::{ATTRIBUTE_VIEW_SLOT, Rejection};
use vfq_sql::{describe_view, estimate_view_cells, parse_view};

use super::listing::ListingCommand;
use super::session::StewardSession;
use crate::exit::{CommandResult, Failure};
use crate::output::{locate_sql_error, print_listing};
use crate::process::block_on;

#[derive(clap::Subcommand)]
pub enum ViewCommand {
    /// List the views, and how many owners have built each
    List(ListingCommand),
    /// Declare a view. Queries use it once owners have built it
    Create(CreateArguments),
    /// Remove a view. Saved answers that used it still verify
    Retire(RetireArguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The steward's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The slot in owner roots. Sharing a slot lengthens the proofs of all its views
    #[arg(long, default_value_t = SHARED_SLOT)]
    #[arg(value_parser = clap::value_parser!(u8).range(..i64::from(ATTRIBUTE_VIEW_SLOT)))]
    slot: u8,
    /// The view as a SELECT. Start GROUP BY with the columns that queries fix to one value
    sql: String,
}

#[derive(clap::Args)]
pub struct RetireArguments {
    /// The steward's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The identifier that `vfq view list` shows
    view_id: u32,
}

impl ViewCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::List(listing) => list_views(&listing),
            Self::Create(arguments) => block_on(create_view(arguments)),
            Self::Retire(arguments) => block_on(retire_view(arguments)),
        }
    }
}

fn list_views(listing: &ListingCommand) -> CommandResult {
    let state = listing.fetch_state()?;
    let items = state.catalog().views().iter().map(|record| {
        let definition = describe_view(&record.view.definition, state.catalog().attributes());
        json!({
            "view_id": record.view.id,
            "kind": record.kind,
            "slot": record.view.slot,
            "owner_count": state.owners().filter(|owner| owner.has_view(&record.view)).count(),
            "estimated_cells": record.estimated_cell_count,
            "definition": listing.format.abbreviate_text(definition),
        })
    });
    let column_names = ["view_id", "kind", "slot", "owner_count", "estimated_cells", "definition"];
    Ok(print_listing(&column_names, &items.collect::<Vec<_>>(), listing.format)?)
}

async fn create_view(CreateArguments { config, slot, sql }: CreateArguments) -> CommandResult {
    let steward = StewardSession::open(&config).await?;
    let state = steward.session.state();
    let schema = state.catalog().attributes();
    let definition = parse_view(&sql, schema)
        .map_err(|error| locate_sql_error(QueryError::Sql { sql, error }))?;
    check_scan(state.catalog().limits().disclosure, &to_row_scan(&definition), schema)
        .map_err(Failure::usage)?;
    let estimated_cell_count = estimate_view_cells(&definition, schema);
    let view = StandingView { definition: definition.clone(), slot, estimated_cell_count };
    submit_change(&steward, Action::DeclareStandingView(view)).await?;
    let state = steward.session.sync().await?;
    let record = state.catalog().find_view(&definition).context("the view was removed again")?;
    writeln!(
        io::stdout(),
        "Declared view {}. `vfq view list` shows how many owners have built it.",
        record.view.id
    )?;
    Ok(())
}

async fn retire_view(RetireArguments { config, view_id }: RetireArguments) -> CommandResult {
    let steward = StewardSession::open(&config).await?;
    submit_change(&steward, Action::RetireView(ViewId(view_id))).await?;
    writeln!(io::stdout(), "Retired view {view_id}.")?;
    Ok(())
}

async fn submit_change(steward: &StewardSession, action: Action) -> CommandResult {
    steward.submit_action(action).await.map(drop).map_err(|error| match error {
        QueryError::Rejected(Rejection::Unauthorized(_)) => {
            anyhow!("only the steward can declare or retire a view").into()
        }
        QueryError::Rejected(
            Rejection::Disclosure(_) | Rejection::Malformed(_) | Rejection::UnknownView(_),
        ) => Failure::usage(error),
        _ => error.into(),
    })
}
