//! `vfq owner queries`.

use std::io;

use chrono::{DateTime, NaiveDate, NaiveTime, SecondsFormat, Utc};
use vfq_owner::{CHALLENGER, LoggedQuery, fetch_member_names, read_query_log};
use vfq_report::escape_for_spreadsheet;
use vfq_sql::{describe_scan, describe_view};

use super::{ConfigArgument, classify_error};
use crate::exit::CommandResult;
use crate::output::{escape_for_terminal, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Only the requests of the member with this name or identifier
    #[arg(long, value_name = "NAME")]
    analyst: Option<String>,
    /// Only the requests from this time on, such as 2026-01-31 or 2026-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<DateTime<Utc>>,
}

impl Arguments {
    pub async fn run(self) -> CommandResult {
        let config = self.config.read()?;
        let mut names = match fetch_member_names(&config).await {
            Ok(names) => names,
            // A filter by name would select nothing, which looks like an answer.
            Err(error)
                if self.analyst.as_ref().is_some_and(|text| text.parse::<u32>().is_err()) =>
            {
                return Err(classify_error(error));
            }
            Err(error) => {
                print_diagnostic(format_args!(
                    "warning: cannot look up the analysts' names: {error}"
                ));
                Default::default()
            }
        };
        names.insert(CHALLENGER, "audit challenge".to_owned());
        let mut writer = csv::Writer::from_writer(io::stdout().lock());
        writer.write_record(["time", "analyst_id", "analyst", "version", "outcome", "request"])?;
        let dropped_count = read_query_log(&config.data_directory, |query| {
            let time = DateTime::from_timestamp_millis(query.time_ms as i64).unwrap_or_default();
            let name = names.get(&query.analyst).map_or("", String::as_str);
            let is_selected = |text: &String| text == name || text.parse() == Ok(query.analyst.0);
            if self.analyst.as_ref().is_none_or(is_selected) && self.since <= Some(time) {
                // Flushing again yields the `io::Error` itself, so that a closed pipe is recognized.
                writer
                    .write_record(format_query(time, name, &query))
                    .or_else(|error| writer.flush().and(Err(error.into())))?;
            }
            Ok(())
        })?;
        writer.flush()?;
        if dropped_count > 0 {
            print_diagnostic(format_args!(
                "warning: the owner could not log {dropped_count} requests"
            ));
        }
        Ok(())
    }
}

/// Parses an RFC 3339 time, or a date as its start in UTC.
fn parse_time(text: &str) -> Result<DateTime<Utc>, &'static str> {
    (text.parse())
        .or_else(|_| text.parse().map(|date: NaiveDate| date.and_time(NaiveTime::MIN).and_utc()))
        .map_err(|_| "expected a date or a time such as 2026-01-31 or 2026-01-31T12:00:00Z")
}

fn format_query(time: DateTime<Utc>, analyst_name: &str, query: &LoggedQuery) -> [String; 6] {
    [
        time.to_rfc3339_opts(SecondsFormat::Millis, true),
        if query.analyst == CHALLENGER { String::new() } else { query.analyst.to_string() },
        escape_for_spreadsheet(&escape_for_terminal(analyst_name)).into_owned(),
        query.version.to_string(),
        query.refusal.map_or("answered".to_owned(), |reason| format!("refused: {reason:?}")),
        escape_for_terminal(&describe_request(query).unwrap_or_default()),
    ]
}

fn describe_request(query: &LoggedQuery) -> Option<String> {
    if let Some((scan, schema)) = query.build_patient_scan() {
        return Some(describe_scan(&scan, &schema));
    }
    let (definition, schema) = query.build_definition()?;
    let parts = [vec![describe_view(&definition, &schema)], query.describe_other_groups()];
    Some(parts.concat().join(" -- also by "))
}
