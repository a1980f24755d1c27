//! Transactions, which affect only the settings of a connection, and do so as in PostgreSQL.
//!
//! Outside a block, each query string or pipeline is one transaction.

use pgwire::messages::response::TransactionStatus;

use super::error::{PostgresError, SqlState};
use super::settings::Settings;

/// The most savepoints of one transaction.
const MAX_SAVEPOINT_COUNT: usize = 1_024;

pub(super) struct Transaction {
    current: SettingLayers,
    /// The settings that a rollback restores.
    initial: Settings,
    savepoints: Vec<(String, SettingLayers)>,
    status: TransactionStatus,
    has_last_statement_failed: bool,
}

#[derive(Clone)]
struct SettingLayers {
    /// The settings that a commit keeps.
    session: Settings,
    /// Those and the changes of `SET LOCAL`.
    effective: Settings,
}

impl Transaction {
    pub fn new(settings: Settings) -> Self {
        let current = SettingLayers { session: settings.clone(), effective: settings.clone() };
        Self {
            current,
            initial: settings,
            savepoints: Vec::new(),
            status: TransactionStatus::Idle,
            has_last_statement_failed: false,
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.current.effective
    }

    /// Drivers that undo only a failed statement roll back to their savepoint when they see `Error`.
    /// Without a savepoint that status helps none, and ADBC would refuse every further statement.
    pub fn status(&self) -> TransactionStatus {
        match self.status {
            TransactionStatus::Transaction
                if self.has_last_statement_failed && !self.savepoints.is_empty() =>
            {
                TransactionStatus::Error
            }
            status => status,
        }
    }

    /// Applies `change` until the end of the transaction, and unless `is_local`, beyond its commit.
    pub fn change_settings(
        &mut self,
        is_local: bool,
        change: impl Fn(&mut Settings) -> Result<(), PostgresError>,
    ) -> Result<(), PostgresError> {
        let mut changed = self.current.clone();
        change(&mut changed.effective)?;
        if !is_local {
            change(&mut changed.session)?;
        }
        self.current = changed;
        Ok(())
    }

    pub fn begin(&mut self) {
        self.status = TransactionStatus::Transaction;
    }

    /// Ends the transaction, and returns whether it has committed.
    pub fn end(&mut self, is_commit: bool) -> bool {
        let has_committed = is_commit && !self.has_last_statement_failed;
        *self =
            Self::new(if has_committed { &self.current.session } else { &self.initial }.clone());
        has_committed
    }

    /// Commits the transaction of a query string or pipeline, unless a block is open.
    pub fn finish_exchange(&mut self) {
        if self.status == TransactionStatus::Idle {
            self.end(true);
        }
    }

    /// Records the failure of a statement. A commit that follows it rolls back, as in PostgreSQL.
    /// But a block stays usable, so that a client can ask why a query was refused.
    pub fn record_failure(&mut self) {
        self.has_last_statement_failed = true;
    }

    pub fn record_success(&mut self) {
        self.has_last_statement_failed = false;
    }

    pub fn add_savepoint(&mut self, name: &str) -> Result<(), PostgresError> {
        self.require_block()?;
        if self.savepoints.len() == MAX_SAVEPOINT_COUNT {
            let message = format!("a transaction can hold {MAX_SAVEPOINT_COUNT} savepoints");
            return Err(PostgresError::new(SqlState::LimitExceeded, message));
        }
        self.savepoints.push((name.to_owned(), self.current.clone()));
        Ok(())
    }

    pub fn release_savepoint(&mut self, name: &str) -> Result<(), PostgresError> {
        self.find_savepoint(name).map(|index| self.savepoints.truncate(index))
    }

    pub fn restore_savepoint(&mut self, name: &str) -> Result<(), PostgresError> {
        let index = self.find_savepoint(name)?;
        self.savepoints.truncate(index + 1);
        self.current = self.savepoints[index].1.clone();
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> Result<usize, PostgresError> {
        self.require_block()?;
        self.savepoints.iter().rposition(|(other, _)| other == name).ok_or_else(|| {
            let message = format!("savepoint \"{name:.80}\" does not exist");
            PostgresError::new(SqlState::UnknownSavepoint, message)
        })
    }

    fn require_block(&self) -> Result<(), PostgresError> {
        if self.status == TransactionStatus::Idle {
            let message = "savepoints can only be used in transaction blocks";
            return Err(PostgresError::new(SqlState::NoTransaction, message));
        }
        Ok(())
    }
}
