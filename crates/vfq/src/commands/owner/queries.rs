//! `vfq owner queries`.

use std::io;

use chrono::{DateTime, SecondsFormat, Utc};
use vfq_owner::{CHALLENGER, LoggedQuery, read_query_log};
use vfq_sql::describe_view;

use super::ConfigArgument;
use crate::exit::CommandResult;
use crate::output::escape_for_terminal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Only the requests of the member with this identifier
    #[arg(long, value_name = "ID")]
    analyst: Option<u32>,
    /// Only the requests from this time on, such as 2026-01-31T12:00:00Z
    #[arg(long, value_name = "TIME")]
    since: Option<DateTime<Utc>>,
}

impl Arguments {
    pub fn run(self) -> CommandResult {
        let directory = self.config.read()?.data_directory;
        let mut writer = csv::Writer::from_writer(io::stdout().lock());
        writer.write_record(["time", "analyst", "version", "outcome", "request"])?;
        let dropped_count = read_query_log(&directory, |query| {
            let time = DateTime::from_timestamp_millis(query.time_ms as i64).unwrap_or_default();
            if self.analyst.is_none_or(|id| id == query.analyst.0) && self.since <= Some(time) {
                // Flushing again yields the `io::Error` itself, so that a closed pipe is recognized.
                writer
                    .write_record(format_query(time, &query))
                    .or_else(|error| writer.flush().and(Err(error.into())))?;
            }
            Ok(())
        })?;
        writer.flush()?;
        if dropped_count > 0 {
            eprintln!("warning: the owner could not log {dropped_count} requests");
        }
        Ok(())
    }
}

fn format_query(time: DateTime<Utc>, query: &LoggedQuery) -> [String; 5] {
    [
        time.to_rfc3339_opts(SecondsFormat::Millis, true),
        if query.analyst == CHALLENGER {
            "challenge".to_owned()
        } else {
            query.analyst.to_string()
        },
        query.version.to_string(),
        query.refusal.map_or("answered".to_owned(), |reason| format!("refused: {reason:?}")),
        query.build_definition().map_or(String::new(), |(definition, schema)| {
            escape_for_terminal(&describe_view(&definition, &schema))
        }),
    ]
}
