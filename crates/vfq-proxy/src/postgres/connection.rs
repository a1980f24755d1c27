//! The state of an authenticated connection, its message loop and the simple query protocol.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};

use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::{PgWireBackendMessage as Reply, PgWireFrontendMessage as Request};
use vfq_panic::catch_future_panic;
use vfq_plan::table::Cell;
use vfq_report::Report;
use vfq_sql::split_statements;
use vfq_verify::VerifiedState;

use super::PostgresServer;
use super::command::{Command, SessionCommand};
use super::error::{PostgresError, SqlState, build_coded_warning};
use super::extended::{Portal, PreparedStatement};
use super::group::{PendingResult, report_split_group};
use super::results::{Column, ResultSet, describe_columns, encode_row};
use super::settings::Settings;
use super::startup::Login;
use super::transaction::Transaction;
use super::transport::Transport;

/// psqlODBC opens every connection with this query.
const ODBC_QUERY: &str = "select oid, typbasetype from pg_type where typname = 'lo'";

pub(super) struct Connection<'a> {
    pub server: &'a PostgresServer,
    pub transport: &'a mut Transport,
    pub login: Login,
    pub transaction: Transaction,
    pub statements: HashMap<String, Arc<PreparedStatement>>,
    pub portals: HashMap<String, Portal>,
    /// The reports of the last query if it was answered or refused, without their rows.
    pub last_reports: Vec<Report>,
    /// The result of each of `last_reports` that has a table.
    pub last_results: Vec<ResultSet>,
    /// The remaining results of the string or pipeline that is running.
    pub pending_results: VecDeque<PendingResult>,
    /// Whether the running pipeline has queries that its last group did not include.
    pub has_deferred_queries: bool,
    /// JDBC's queue of the statements that it has described since its last `Execute` or `Sync`.
    pub described_statements: VecDeque<Weak<PreparedStatement>>,
    /// Whether the client has sent [`ODBC_QUERY`].
    pub is_odbc: bool,
    /// The state of the pin that a prepared statement has last used.
    pub pinned_state: Option<VerifiedState>,
}

impl<'a> Connection<'a> {
    pub fn new(server: &'a PostgresServer, transport: &'a mut Transport, login: Login) -> Self {
        Self {
            server,
            transport,
            transaction: Transaction::new(login.settings.clone()),
            login,
            statements: HashMap::new(),
            portals: HashMap::new(),
            last_reports: Vec::new(),
            last_results: Vec::new(),
            pending_results: VecDeque::new(),
            has_deferred_queries: false,
            described_statements: VecDeque::new(),
            is_odbc: false,
            pinned_state: None,
        }
    }

    pub fn settings(&self) -> &Settings {
        self.transaction.settings()
    }

    /// Returns when the client terminates. An error closes the connection.
    pub async fn serve_messages(mut self) -> Result<(), PostgresError> {
        self.finish_exchange();
        // After an error, the extended protocol discards messages until the next `Sync`.
        let mut is_discarding = false;
        loop {
            let (request, is_utf8) = self.transport.read_checked_message().await?;
            let is_last = matches!(request, Request::Query(_) | Request::Sync(_));
            let result = match request {
                Request::Terminate(_) => return Ok(()),
                Request::Sync(_) => Ok(()),
                _ if is_discarding => continue,
                _ if !is_utf8 => Err(PostgresError::new(
                    SqlState::InvalidEncoding,
                    "the statement is not valid UTF-8",
                )),
                Request::Flush(_) => Ok(self.transport.flush().await?),
                Request::Query(query) => run_step(self.run_script(&query.query)).await,
                Request::Parse(parse) => run_step(self.prepare_statement(parse)).await,
                Request::Bind(bind) => {
                    run_step(async {
                        self.load_pinned_state().await?;
                        self.bind_portal(bind)
                    })
                    .await
                }
                Request::Describe(target) => run_step(async { self.describe_target(target) }).await,
                Request::Execute(execute) => run_step(self.execute_portal(execute)).await,
                Request::Close(close) => self.close_target(close),
                _ => {
                    return Err(PostgresError::new(
                        SqlState::ProtocolViolation,
                        "unexpected message",
                    ));
                }
            };
            is_discarding = result.is_err() && !is_last;
            if let Err(error) = result {
                // Otherwise a client could take an earlier answer's coverage for this statement's.
                if !matches!(
                    error.state,
                    SqlState::Refused | SqlState::UnknownSetting | SqlState::ChangedColumns
                ) {
                    self.last_reports.clear();
                }
                self.transaction.record_failure();
                self.transport.queue_message(error.into_message("ERROR"));
            }
            if is_last {
                self.finish_exchange();
            }
        }
    }

    /// Runs a command that returns no rows, and reports its completion. `has_implicit_block` holds in
    /// a query string of several statements.
    pub fn apply_command(
        &mut self,
        command: &SessionCommand,
        has_implicit_block: bool,
    ) -> Result<(), PostgresError> {
        let tag = match command {
            SessionCommand::Empty => {
                self.transport.queue_message(Reply::EmptyQueryResponse(EmptyQueryResponse::new()));
                return Ok(());
            }
            SessionCommand::Ignore(tag) => tag,
            SessionCommand::Begin => {
                self.transaction.begin();
                "BEGIN"
            }
            &SessionCommand::End { is_commit } => match self.transaction.end(is_commit) {
                true => "COMMIT",
                false => "ROLLBACK",
            },
            SessionCommand::Savepoint(name) => {
                self.transaction.add_savepoint(name).map(|()| "SAVEPOINT")?
            }
            SessionCommand::Release(name) => {
                self.transaction.release_savepoint(name).map(|()| "RELEASE")?
            }
            SessionCommand::RollbackTo(name) => {
                self.transaction.restore_savepoint(name).map(|()| "ROLLBACK")?
            }
            SessionCommand::Set { name, value, is_local } => {
                let has_block =
                    has_implicit_block || self.transaction.status() != TransactionStatus::Idle;
                if *is_local && !has_block && self.settings().sends_warnings() {
                    let message = "SET LOCAL can only be used in transaction blocks";
                    self.transport
                        .queue_message(build_coded_warning(SqlState::NoTransaction, message));
                }
                let text = value.clone().map_or_else(|| self.login.settings.get_value(name), Ok)?;
                self.transaction
                    .change_settings(*is_local, |settings| settings.set_value(name, &text))?;
                if value.is_some() { "SET" } else { "RESET" }
            }
            SessionCommand::ResetAll => self.reset_settings().map(|()| "RESET")?,
            SessionCommand::Deallocate(Some(name)) => {
                self.statements.remove(name);
                "DEALLOCATE"
            }
            SessionCommand::Deallocate(None) => {
                self.statements.clear();
                "DEALLOCATE ALL"
            }
            SessionCommand::DiscardAll => {
                self.reset_settings()?;
                self.statements.clear();
                self.last_reports.clear();
                "DISCARD ALL"
            }
        };
        self.queue_completion(tag.to_owned());
        Ok(())
    }

    fn reset_settings(&mut self) -> Result<(), PostgresError> {
        self.transaction.change_settings(false, |settings| {
            settings.clone_from(&self.login.settings);
            Ok(())
        })
    }

    pub fn queue_rows(
        &mut self,
        columns: &[Column],
        rows: impl IntoIterator<Item = Vec<Cell>>,
    ) -> Result<(), PostgresError> {
        for row in rows {
            let row = encode_row(columns, row, self.settings().escapes_text)?;
            self.transport.queue_message(Reply::DataRow(row));
        }
        Ok(())
    }

    pub fn queue_completion(&mut self, tag: String) {
        self.transaction.record_success();
        self.transport.queue_message(Reply::CommandComplete(CommandComplete::new(tag)));
    }

    /// Runs the statements of `script`. Its queries share a checkpoint and an owner set.
    async fn run_script(&mut self, script: &str) -> Result<(), PostgresError> {
        let spans = split_statements(script)
            .map_err(|error| PostgresError::locate(error, script, |offset| offset))?;
        let mut statements = Vec::new();
        for span in spans {
            statements.push((Command::parse(&script[span.clone()])?, span));
        }
        let queries = statements
            .iter()
            .filter(|(command, _)| matches!(command, Command::Select | Command::Copy(_)));
        let queries: Vec<_> = queries.collect();
        if queries.len() > 1 && queries.iter().any(|(command, _)| *command != Command::Select) {
            return Err(report_split_group());
        }
        // In this mode, the driver sends each statement of a prepared string as its own message.
        if self.login.is_jdbc && queries.iter().any(|(command, _)| *command == Command::Select) {
            let message = "the queries of one JDBC string cannot share a checkpoint and owners \
                in this preferQueryMode: remove that option";
            return Err(PostgresError::new(SqlState::NotSupported, message));
        }
        let sqls: Vec<_> = queries.iter().map(|(_, span)| &script[span.clone()]).collect();
        for (command, span) in &statements {
            match command {
                Command::Select => {
                    let locate_error = |index: usize, error| {
                        PostgresError::locate(error, script, |offset| {
                            queries[index].1.start + offset
                        })
                    };
                    if self.pending_results.is_empty() {
                        self.answer_group(&sqls, locate_error).await?;
                    }
                    let result = self.take_result(&script[span.clone()])?;
                    self.queue_result(result)?;
                }
                Command::Show(target) => self.queue_result(self.show_target(target)?)?,
                Command::Catalog(query) => {
                    self.is_odbc |= script[span.clone()] == *ODBC_QUERY;
                    let result = self.query_catalogs(query, true).await?;
                    self.queue_result(result)?;
                }
                Command::Copy(inner) => self.copy_statement(script, span.start, inner).await?,
                Command::Session(command) => self.apply_command(command, statements.len() > 1)?,
            }
            self.transport.flush_if_full().await?;
        }
        if statements.is_empty() {
            self.apply_command(&SessionCommand::Empty, false)?;
        }
        Ok(())
    }

    fn queue_result(
        &mut self,
        ResultSet { columns, rows }: ResultSet,
    ) -> Result<(), PostgresError> {
        let tag = format!("SELECT {}", rows.len());
        self.transport.queue_message(describe_columns(&columns, self.login.is_jdbc));
        self.queue_rows(&columns, rows)?;
        self.queue_completion(tag);
        Ok(())
    }

    fn finish_exchange(&mut self) {
        self.pending_results.clear();
        self.has_deferred_queries = false;
        self.described_statements.clear();
        self.transaction.finish_exchange();
        if self.transaction.status() == TransactionStatus::Idle {
            self.portals.clear();
        }
        self.transport
            .queue_message(Reply::ReadyForQuery(ReadyForQuery::new(self.transaction.status())));
    }
}

/// Reports a panic in `step` as the error of its statement.
async fn run_step(
    step: impl Future<Output = Result<(), PostgresError>>,
) -> Result<(), PostgresError> {
    let result = catch_future_panic("a statement", step).await;
    result.map_err(|panic| PostgresError::new(SqlState::Other, panic))?
}
