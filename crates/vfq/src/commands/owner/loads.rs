//! The commands on stored loads: `vfq owner loads`, `undo`, `clear`, `assign`, `discard` and `accept-backup`.

use std::io::{self, Write};

use chrono::{DateTime, SecondsFormat};
use vfq_store::{DiscardedLoads, LoadMode, LoadSummary, UndoOutcome};

use super::publication::report_publication;
use super::{ConfigArgument, PublishArguments, classify_error};
use crate::exit::CommandResult;
use crate::output::{escape_for_terminal, print_diagnostic};

const COLUMN_NAMES: [&str; 9] =
    ["first_row", "row_count", "file", "load", "source", "mode", "retracted", "as_of", "state"];

#[derive(clap::Args)]
pub struct UndoArguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// Also undo the later loads that may depend on it: those of its source, or all after a list of patients
    #[arg(long)]
    cascade: bool,
    /// The number in the column `load` of `vfq owner loads`
    load: u64,
}

#[derive(clap::Args)]
pub struct ClearArguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// The number of live rows. Without it, the command prints that number and changes nothing
    #[arg(long, value_name = "ROW_COUNT", default_value_t = 0, hide_default_value = true)]
    confirm: u64,
}

#[derive(clap::Args)]
pub struct AssignArguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// The source; by default that of the loads without --source
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    /// The numbers in the column `load` of `vfq owner loads`
    #[arg(required = true, value_name = "LOAD")]
    loads: Vec<u64>,
}

#[derive(clap::Args)]
pub struct DiscardArguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// The first_row of the wrong load, as `vfq owner loads` prints it
    first_row: u64,
}

pub async fn print_loads(config: ConfigArgument) -> CommandResult {
    let loads = config.connect_to_owner().await?.list_loads().await.map_err(classify_error)?;
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(COLUMN_NAMES)?;
    for load in &loads {
        let (rows, retractions) = (&load.stored.rows, &load.stored.retractions);
        let state = match (load.is_undone, &load.source, load.mode) {
            (true, ..) => "undone",
            (false, None, Some(LoadMode::Delete | LoadMode::Upsert)) => "stored",
            (false, None, Some(_)) => "unassigned",
            _ => "stored",
        };
        writer.serialize((
            (rows.start, rows.end - rows.start, escape_for_terminal(&load.name), load.number),
            (load.source.as_deref().map(escape_for_terminal), format_mode(load)),
            (retractions.end - retractions.start, load.as_of_us.map(format_time), state),
        ))?;
    }
    Ok(io::stdout().write_all(&writer.into_inner()?)?)
}

impl UndoArguments {
    pub async fn run(&self) -> CommandResult {
        let operation = self.publish.control_owner(async |client| {
            let outcome = client.undo_load(self.load, self.cascade).await;
            let UndoOutcome { stored, undone_loads, omitted_count } =
                outcome.map_err(classify_error)?;
            for later_load in undone_loads.iter().filter(|load| load.number != self.load) {
                let LoadSummary { number, name, as_of_us, .. } = later_load;
                let as_of = as_of_us.map(|time_us| format!(" --as-of {}", format_time(time_us)));
                let flags =
                    format!("--mode {}{}", format_mode(later_load), as_of.unwrap_or_default());
                let name = escape_for_terminal(name);
                let source = later_load.source.as_deref().filter(|source| !source.is_empty());
                let source =
                    source.map(|source| format!(" --source {source:?}")).unwrap_or_default();
                writeln!(
                    io::stdout(),
                    "also undid load {number}; to keep it, load {name} again with {flags}{source}"
                )?;
            }
            if omitted_count > 0 {
                print_diagnostic(format_args!(
                    "note: {omitted_count} rows of opted-out patients are not restored"
                ));
            }
            let (rows, retractions) = (&stored.rows, &stored.retractions);
            let summary = match undone_loads.is_empty() {
                true => format!("load {} was already undone", self.load),
                false => format!(
                    "undid load {}: retracted {} rows and restored {}",
                    self.load,
                    retractions.end - retractions.start,
                    rows.end - rows.start
                ),
            };
            report_publication(client, stored, &summary, false).await
        });
        operation.await
    }
}

impl ClearArguments {
    pub async fn run(&self) -> CommandResult {
        let operation = self.publish.control_owner(async |client| {
            let stored = client.clear_rows(self.confirm).await.map_err(classify_error)?.stored;
            let row_count = stored.retractions.end - stored.retractions.start;
            let summary = format!("cleared {row_count} rows; every file can be loaded again");
            report_publication(client, stored, &summary, false).await
        });
        operation.await
    }
}

impl AssignArguments {
    pub async fn run(&self) -> CommandResult {
        let source = self.source.clone().unwrap_or_default();
        let operation = self.publish.control_owner(async |client| {
            let stored = client.assign_loads(self.loads.clone(), source.clone()).await;
            let (count, source) = (self.loads.len(), format_source(&source));
            let summary = format!("assigned {count} loads to {source}");
            report_publication(client, stored.map_err(classify_error)?, &summary, false).await
        });
        operation.await
    }
}

impl DiscardArguments {
    pub async fn run(&self) -> CommandResult {
        let rows_path = self.publish.config.read()?.data_directory.join("rows");
        let operation = self.publish.control_owner(async |client| {
            client.discard_loads(self.first_row).await.map_err(classify_error)
        });
        let DiscardedLoads { loads, previous_file_length } = operation.await?;
        print_diagnostic(format_args!(
            "note: a load from a backup may be committed. To undo this discard and all later loads \
             while rows are missing, stop the owner and run: truncate -s {previous_file_length} \
             {rows_path:?}"
        ));
        for LoadSummary { stored, name, .. } in loads {
            let name = escape_for_terminal(&name);
            writeln!(io::stdout(), "discarded the rows {:?} from {name}", stored.rows)?;
        }
        Ok(())
    }
}

pub async fn accept_backup(arguments: &PublishArguments) -> CommandResult {
    let operation = arguments
        .control_owner(async |client| client.accept_backup().await.map_err(classify_error));
    operation.await?;
    Ok(writeln!(io::stdout(), "the owner will publish the rows that it holds")?)
}

pub fn format_mode(load: &LoadSummary) -> String {
    let command = if load.is_assignment { "assign" } else { "undo" };
    load.mode.map_or(command.into(), |mode| mode.to_string())
}

pub fn format_source(source: &str) -> String {
    if source.is_empty() { "the default source".into() } else { format!("source {source:?}") }
}

/// Formats microseconds since 1970 as `--as-of` accepts them.
pub fn format_time(time_us: i64) -> String {
    let time = DateTime::from_timestamp_micros(time_us).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
}
