//! Process-wide set-up that commands share: logging, limits, the runtime and signals.

use std::io::{self, IsTerminal};

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::exit::CommandResult;

/// Sends logs to standard error, filtered by `VFQ_LOG` and as JSON lines if `VFQ_LOG_FORMAT` is
/// `json`, raises the open file limit, and disables core dumps, which would hold keys and rows.
pub fn initialize_process(default_log_filter: &str) {
    let filter = EnvFilter::try_from_env("VFQ_LOG").unwrap_or_else(|_| default_log_filter.into());
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        // Reporting a failed log write would panic when the log's disk is full.
        .log_internal_errors(false);
    match std::env::var("VFQ_LOG_FORMAT").as_deref() {
        Ok("json") => subscriber.json().flatten_event(true).with_span_list(false).init(),
        Ok("text") | Err(_) => subscriber.init(),
        Ok(format) => {
            subscriber.init();
            tracing::warn!("VFQ_LOG_FORMAT is {format:?}, expected text or json");
        }
    }
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the open file limit");
    }
    // `RLIMIT_CORE` does not apply if the kernel pipes core dumps to a program.
    if let Err(error) = set_dumpable_behavior(DumpableBehavior::NotDumpable) {
        tracing::warn!(%error, "cannot disable core dumps");
    }
}

/// Zeroing the allocator's huge pages takes a third of the CPU time of a short process.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}

/// Runs `command` on a multi-threaded runtime, and abandons its background tasks afterwards.
pub fn block_on<T>(command: impl Future<Output = CommandResult<T>>) -> CommandResult<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // `shutdown_background` would detach threads while they exit, which can crash in glibc's
    // `pthread_detach`. Dropping the runtime joins them, and forgetting this handle detaches none.
    std::mem::forget(std::thread::spawn(move || drop(runtime)));
    result
}

/// Returns when the process receives SIGINT or SIGTERM.
pub async fn wait_for_shutdown_signal() -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => result,
        _ = terminate.recv() => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn initialized_process_dumps_no_core() {
        initialize_process("error");
        assert_eq!(rustix::process::dumpable_behavior(), Ok(DumpableBehavior::NotDumpable));
    }
}
