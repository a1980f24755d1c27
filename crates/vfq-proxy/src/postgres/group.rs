//! Answers the queries of one string or pipeline together, and returns their results one by one.

use std::collections::VecDeque;

use vfq_client::QuerySettings;
use vfq_sql::SqlError;

use super::connection::Connection;
use super::error::{PostgresError, SqlState};
use super::results::ResultSet;

/// The result of a query that was answered with an earlier one, and has not been executed yet.
pub(super) struct PendingResult {
    sql: String,
    settings: (QuerySettings, bool),
    result: ResultSet,
}

impl Connection<'_> {
    /// Answers `sqls` with one checkpoint and owner set, for [`Self::take_result`].
    pub async fn answer_group(
        &mut self,
        sqls: &[&str],
        locate_error: impl Fn(usize, SqlError) -> PostgresError,
    ) -> Result<(), PostgresError> {
        let settings = self.settings().get_result_settings();
        let results = self.answer_queries(sqls, locate_error).await?.into_iter().zip(sqls);
        self.pending_results = VecDeque::from_iter(results.map(|(result, &sql)| PendingResult {
            sql: sql.to_owned(),
            settings: settings.clone(),
            result,
        }));
        Ok(())
    }

    /// Returns the group's next result, which must be that of `sql` with the current settings.
    pub fn take_result(&mut self, sql: &str) -> Result<ResultSet, PostgresError> {
        let pending = self.pending_results.pop_front();
        let pending = pending.filter(|next| {
            next.sql == sql && next.settings == self.settings().get_result_settings()
        });
        pending.map(|next| next.result).ok_or_else(report_split_group)
    }
}

pub(super) fn report_split_group() -> PostgresError {
    let message = "queries in one string or pipeline share a checkpoint, owners and settings: \
        put SET before the first query, and send COPY separately";
    PostgresError::new(SqlState::NotSupported, message)
}
