//! `vfq study`: runs a file of statements at one pin, into a Certified file and CSV tables.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use vfq_client::{Assurance, QueryOptions, QuerySettings, Study, parse_timeout};
use vfq_files::{FileError, create_private_directory, write_atomically};
use vfq_report::{Field, Grid, Report, build_refusal_reports, build_reports};

use super::session::{ConfigArgument, open_session};
use crate::exit::{CommandResult, Failure, locate_sql_error};
use crate::output::{AnswerOutput, ProgressDisplay, print_diagnostic};
use crate::process::block_on;

/// The default time for which a query waits for the pin's owners.
const OWNER_TIMEOUT_SECONDS: f64 = 900.0;
const MAX_SCRIPT_BYTES: usize = 32 << 20;
const ANSWER_FILE: &str = "study.vfq";
const PENDING_FILE: &str = "pending.vfq";
const PROGRESS_FILE: &str = "progress.vfq";
const INDEX_FILE: &str = "index.csv";
const TABLE_PREFIX: &str = "table-";

#[derive(clap::Args)]
pub struct StudyCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// The pin at which every statement runs
    #[arg(long, value_name = "NAME")]
    pin: String,
    /// Receives study.vfq, index.csv and one table-N.csv for each statement. An interrupted study
    /// continues from its progress.vfq
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Refuse a table that covers a smaller fraction of the owners or of their rows
    #[arg(long, value_name = "FRACTION", default_value_t = QuerySettings::default().min_coverage)]
    min_coverage: f64,
    /// Measure coverage among the owners that hold the queried attributes
    #[arg(long)]
    holders_only: bool,
    /// Mask values that rest on 1 to N-1 patients, or records without a patient_id
    #[arg(long, value_name = "N")]
    min_cell_count: Option<u64>,
    /// The longest wait for the next result or row proof, and then for attestations [default: 900,
    /// and four periods]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<f64>,
    /// The statements, separated by semicolons
    statement_file: PathBuf,
}

impl StudyCommand {
    pub fn run(self) -> CommandResult {
        let script = fs::read_to_string(&self.statement_file);
        let script = script.map_err(FileError::with_path(&self.statement_file));
        let script = script.map_err(Failure::usage)?;
        let script = script.trim_start_matches('\u{feff}');
        let spans = vfq_sql::split_script(script, MAX_SCRIPT_BYTES).map_err(|error| {
            locate_sql_error(vfq_client::QueryError::Sql { sql: script.to_owned(), error })
        })?;
        let statements = Vec::from_iter(spans.into_iter().map(|span| &script[span]));
        let settings = QuerySettings {
            min_coverage: self.min_coverage,
            holders_only: self.holders_only,
            min_cell_count: self.min_cell_count,
            pin: Some(self.pin.clone()),
            timeout: self.timeout.unwrap_or(OWNER_TIMEOUT_SECONDS),
            ..QuerySettings::default()
        };
        let study = Study {
            statements: &statements,
            options: QueryOptions {
                on_progress: Some(ProgressDisplay::create_callback()),
                ..settings.to_options().map_err(Failure::usage)?
            },
            min_cell_count: self.min_cell_count,
            certification_timeout: self
                .timeout
                .map(parse_timeout)
                .transpose()
                .map_err(Failure::usage)?,
            progress_file: &self.output_directory.join(PROGRESS_FILE),
            pending_file: &self.output_directory.join(PENDING_FILE),
        };
        create_private_directory(&self.output_directory).map_err(Failure::usage)?;
        let result = block_on(async {
            let session = open_session(&self.config.path, None).await?;
            Ok(session.run_study(&study).await)
        })?;
        // This erases the progress line.
        drop(study.options);
        let answer = result.or_else(|error| {
            let reports = build_refusal_reports(&error, self.min_cell_count).unwrap_or_default();
            let refused = reports
                .iter()
                .filter(|it| it.coverage.owners.min(it.coverage.rows) < it.min_coverage);
            let output = AnswerOutput { shows_statement: true, ..AnswerOutput::default() };
            output.print_reports(&Vec::from_iter(refused.take(1).cloned()))?;
            Err(locate_sql_error(error))
        })?;
        answer.save(&self.output_directory.join(ANSWER_FILE))?;
        let reports = build_reports(&answer, None);
        self.write_tables(&reports)?;
        fs::remove_file(study.pending_file)?;
        if study.progress_file.exists() {
            fs::remove_file(study.progress_file)?;
        }
        self.print_outcome(&reports)
    }

    /// Replaces the tables of any earlier study.
    fn write_tables(&self, reports: &[Report]) -> CommandResult {
        let get_path = |index: usize| {
            self.output_directory.join(format!("{TABLE_PREFIX}{:04}.csv", index + 1))
        };
        let mut rows = Vec::new();
        for (index, report) in reports.iter().enumerate() {
            let table = report.table.as_ref().expect("an answer has tables");
            write_atomically(&get_path(index), table.format_csv().as_bytes())?;
            rows.push(vec![
                Field::number(index + 1),
                Field::text(report.get_assurance_label()),
                Field::number(report.coverage.included.owner_count),
                Field::number(report.excluded.len()),
                Field::text(&report.sql),
            ]);
        }
        (reports.len()..)
            .map(get_path)
            .take_while(|path| path.exists())
            .try_for_each(fs::remove_file)?;
        let names = ["table", "level", "included_owners", "excluded_owners", "sql"];
        let index = Grid { column_names: names.map(str::to_owned).into(), rows }.format_csv();
        Ok(write_atomically(&self.output_directory.join(INDEX_FILE), index.as_bytes())?)
    }

    fn print_outcome(&self, reports: &[Report]) -> CommandResult {
        use io::Write;
        let mut certified_count = 0;
        for (number, report) in (1..).zip(reports) {
            let mut notes = report.warnings.clone();
            match report.assurance {
                Assurance::Committed => notes.extend(report.describe_assurance()),
                _ => certified_count += 1,
            }
            notes
                .iter()
                .for_each(|note| print_diagnostic(format!("warning: table {number}: {note}")));
        }
        let excluded = reports.iter().flat_map(|report| &report.excluded);
        let excluded = BTreeSet::from_iter(excluded.map(|it| (it.owner_id, &it.reason)));
        for (owner, reason) in excluded.into_iter().filter(|it| it.1 != "missing_attribute") {
            print_diagnostic(format!("note: the study excludes owner {owner}: {reason}"));
        }
        let (count, directory) = (reports.len(), self.output_directory.display());
        Ok(writeln!(
            io::stdout(),
            "{certified_count} of {count} tables are Certified, in {directory}"
        )?)
    }
}
