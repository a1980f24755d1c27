//! Runs catalog queries off the runtime's threads, and bounds their time and memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode};
use tokio::sync::Semaphore;

use super::database::{CatalogContent, MAX_HEAP_BYTES, MAX_PROGRAM_INSTRUCTIONS, create_database};
use crate::blocking::run_blocking;
use crate::postgres::error::{PostgresError, SqlState};

/// The most queries that run at once.
const WORKER_COUNT: u32 = 4;
/// The most instructions of SQLite's virtual machine in one query, which usually take 50 ms.
const MAX_INSTRUCTIONS: i32 = 5_000_000;
/// The longest run of a query whose instructions are slow.
const MAX_RUN_TIME: Duration = Duration::from_secs(5);
/// The number of instructions between two checks of those limits and of cancellation.
const CHECK_INTERVAL: i32 = 10;

pub(in crate::postgres) struct CatalogWorkers(Arc<Semaphore>);

/// Interrupts its query when it is dropped.
#[derive(Default)]
struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Default for CatalogWorkers {
    fn default() -> Self {
        Self(Semaphore::new(WORKER_COUNT as usize).into())
    }
}

impl CatalogWorkers {
    /// Runs `operation` on a new database with `content`. Dropping the future interrupts it.
    pub(super) async fn run_operation<T: Send + 'static>(
        &self,
        content: CatalogContent,
        operation: impl Fn(&Connection) -> rusqlite::Result<T> + Send + Sync + 'static,
    ) -> Result<T, PostgresError> {
        let (guard, shared) = (CancellationGuard::default(), Arc::new((content, operation)));
        let run_attempt = async |permit_count| {
            let permit = self.0.clone().acquire_many_owned(permit_count).await;
            let (shared, is_canceled) = (shared.clone(), guard.0.clone());
            run_blocking(move || {
                let (_permit, mut database) = (permit, create_database(&shared.0)?);
                let (deadline, mut instruction_count) = (Instant::now() + MAX_RUN_TIME, 0);
                let must_stop = move || {
                    instruction_count += CHECK_INTERVAL;
                    instruction_count > MAX_INSTRUCTIONS
                        || is_canceled.load(Ordering::Relaxed)
                        || Instant::now() > deadline
                };
                database.progress_handler(CHECK_INTERVAL, Some(must_stop))?;
                shared.1(&database)
            })
            .await
        };
        let result = match run_attempt(1).await {
            // SQLite has one heap for the process, which another query may have filled.
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) => {
                run_attempt(WORKER_COUNT).await
            }
            result => result,
        };
        result.map_err(convert_error)
    }
}

fn convert_error(error: rusqlite::Error) -> PostgresError {
    let limit = match error.sqlite_error_code() {
        Some(ErrorCode::OutOfMemory) => {
            format!("{} MiB of memory or {MAX_PROGRAM_INSTRUCTIONS} steps", MAX_HEAP_BYTES >> 20)
        }
        Some(ErrorCode::OperationInterrupted) => {
            format!("{MAX_INSTRUCTIONS} instructions or {MAX_RUN_TIME:?}")
        }
        _ => {
            let reason = match error {
                rusqlite::Error::SqlInputError { msg, .. } => msg,
                other => other.to_string(),
            };
            let message = format!(
                "the system catalogs describe only the table records and its columns, and cannot \
                 answer this query: {reason:.200}"
            );
            return PostgresError::new(SqlState::NotSupported, message);
        }
    };
    let message = format!("the query of the system catalogs needs more than {limit}");
    PostgresError::new(SqlState::LimitExceeded, message)
}
