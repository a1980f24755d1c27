//! Runs queries for a connection, while it watches for cancellation and reports progress.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use vfq_client::{Answer, Assurance, QueryError};
use vfq_report::{Report, build_refusal_reports, build_reports};
use vfq_sql::{Dialect, SqlError};

use super::connection::Connection;
use super::error::{PostgresError, build_notice, build_warning, report_cancel};
use super::results::{ResultSet, convert_columns};

/// The least time between two progress notices.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

impl Connection<'_> {
    /// Answers `sqls` at one checkpoint. `locate_error` converts an error in the one at an index.
    pub async fn answer_queries(
        &mut self,
        sqls: &[&str],
        locate_error: impl Fn(usize, SqlError) -> PostgresError,
    ) -> Result<Vec<ResultSet>, PostgresError> {
        let answer = match self.wait_for_answer(sqls).await? {
            Ok(answer) => answer,
            Err(QueryError::Sql { sql, error }) => {
                let index = sqls.iter().position(|other| *other == sql).unwrap_or(0);
                return Err(locate_error(index, error));
            }
            Err(error) => {
                self.last_reports =
                    build_refusal_reports(&error, self.settings().query.min_cell_count)
                        .unwrap_or_default();
                return Err(PostgresError::from(error).with_reports(&self.last_reports));
            }
        };
        let schema = answer.summary().state.catalog().attributes();
        let mut reports = build_reports(&answer, self.settings().query.min_cell_count);
        if self.settings().sends_notices() {
            for report in &reports {
                self.transport.queue_message(build_notice(describe_answer(report)));
                if let Some(patients) = &report.patients {
                    self.transport.queue_message(build_notice(patients.to_string()));
                }
            }
        }
        if self.settings().sends_warnings() {
            for warning in reports.iter().flat_map(|report| &report.warnings) {
                self.transport.queue_message(build_warning(warning));
            }
        }
        let mut results = Vec::new();
        for table in reports.iter_mut().flat_map(|report| &mut report.table) {
            let columns = convert_columns(&table.columns, schema)?;
            results.push(ResultSet { columns, rows: std::mem::take(&mut table.rows) });
        }
        self.last_reports = reports;
        self.last_results.clone_from(&results);
        Ok(results)
    }

    /// Fails if the client cancels or disconnects before the query has an outcome.
    async fn wait_for_answer(
        &mut self,
        sqls: &[&str],
    ) -> Result<Result<Answer, QueryError>, PostgresError> {
        let mut cancel = pin!(self.server.wait_for_cancel(self.login.cancel_key));
        let (progress_sender, mut progress) = watch::channel(String::new());
        let mut options = self.settings().query.to_options()?;
        let min_cell_count = self.settings().query.min_cell_count.unwrap_or(0);
        options.dialect = Dialect::PostgreSql { min_cell_count };
        options.on_progress = Some(Arc::new(move |progress| {
            progress_sender.send_replace(progress.to_string());
        }));
        let (session, is_final) =
            (&self.server.backend.session, self.settings().waits_for_certification);
        let mut query = pin!(async {
            let answer = session.query_group(sqls, &options).await?;
            if !is_final || answer.is_proved() {
                return Ok(answer);
            }
            session.finalize_answer(&answer, None, options.on_progress.clone()).await
        });
        let mut next_notice_time = Instant::now();
        loop {
            tokio::select! {
                outcome = &mut query => return Ok(outcome),
                () = self.transport.wait_for_disconnect() => return Err(report_cancel()),
                error = &mut cancel => return Err(error),
                Ok(()) = progress.changed(), if self.settings().sends_notices() => {
                    if Instant::now() >= next_notice_time {
                        next_notice_time = Instant::now() + PROGRESS_INTERVAL;
                        self.transport.queue_message(build_notice(&*progress.borrow()));
                        self.transport.flush().await?;
                    }
                }
            }
        }
    }
}

fn describe_answer(report: &Report) -> String {
    let Report { checkpoint, coverage, excluded, .. } = report;
    let label = report.get_assurance_label().to_lowercase();
    let mut text = format!("{label} at checkpoint {}: {coverage}", checkpoint.size);
    if let Some(pin) = &report.pin {
        text = format!("historical, at pin {} of checkpoint {}; {text}", pin.name, pin.size);
    }
    if report.assurance == Assurance::Committed {
        text += &format!("; {}", report.describe_assurance().join("; "));
    }
    if !excluded.is_empty() {
        text += &format!("; SHOW vfq.excluded lists {} excluded", excluded.len());
    }
    match report.table.as_ref().map_or(0, |table| table.masked_cells().len()) {
        0 => text,
        cell_count => format!("{text}; cells masked as NULL: {cell_count}"),
    }
}
