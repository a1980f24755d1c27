//! Confines a panic to the request whose work has caused it.
//!
//! After [`abort_on_uncaught_panic`], any other panic ends the process. A runtime would instead drop
//! the panicking task, and leave a server that lacks it or has half-updated state.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;
use std::process;
use std::sync::Once;
use std::task::Poll;

/// The counter of the panics that [`catch_panic`] has caught, with the label `work`.
pub const PANIC_COUNTER: &str = "vfq_request_panics_total";

static HOOK_SELECTION: Once = Once::new();

thread_local! {
    /// Whether a panic on this thread reaches [`catch_panic`].
    static IS_CAUGHT: Cell<bool> = const { Cell::new(false) };
    /// Whether it reaches [`catch_input_panic`].
    static IS_SILENT: Cell<bool> = const { Cell::new(false) };
}

/// The work for one request has panicked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("internal error in {work}; the server's log has the cause")]
pub struct Panic {
    work: &'static str,
}

/// Makes each later panic abort the process, unless [`catch_panic`] catches it. Only the first
/// call of this function or of [`unwind_on_every_panic`] has an effect.
pub fn abort_on_uncaught_panic() {
    abort_on_panic_if(|_| true);
}

/// Like [`abort_on_uncaught_panic`], for the panics that satisfy `is_fatal`.
pub fn abort_on_panic_if(is_fatal: fn(&panic::PanicHookInfo) -> bool) {
    HOOK_SELECTION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            if IS_SILENT.get() {
                return;
            }
            if !IS_CAUGHT.get() && is_fatal(information) {
                // A test harness would discard the output of `previous_hook` at an abort.
                let _ = writeln!(io::stderr(), "aborting: {information}");
                process::abort();
            }
            previous_hook(information);
        }));
    });
}

/// Selects unwinding for a process in which every task works for one request.
pub fn unwind_on_every_panic() {
    HOOK_SELECTION.call_once(|| ());
}

/// Lets panics on the calling thread unwind. For the threads of a pool that is only used inside
/// [`catch_panic`], to which the pool must pass on each panic.
pub fn enter_request_thread() {
    IS_CAUGHT.set(true);
}

/// Returns the result of `operation`, or logs and counts its panic as one of `work`.
///
/// `operation` must leave no shared state inconsistent if it unwinds.
pub fn catch_panic<T>(work: &'static str, operation: impl FnOnce() -> T) -> Result<T, Panic> {
    let was_caught = IS_CAUGHT.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(operation));
    IS_CAUGHT.set(was_caught);
    result.map_err(|_| {
        tracing::error!(work, "a request has failed with a panic, which is a bug");
        metrics::counter!(PANIC_COUNTER, "work" => work).increment(1);
        Panic { work }
    })
}

/// Like [`catch_panic`], for a library that panics on invalid input. That is no bug of this program,
/// so the hook of [`abort_on_panic_if`] prints nothing, and nothing is logged or counted.
pub fn catch_input_panic<T>(operation: impl FnOnce() -> T) -> Option<T> {
    let was_silent = IS_SILENT.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(operation));
    IS_SILENT.set(was_silent);
    result.ok()
}

/// Like [`catch_panic`], for each poll of `future`.
pub async fn catch_future_panic<F: Future>(
    work: &'static str,
    future: F,
) -> Result<F::Output, Panic> {
    let mut future = pin!(future);
    poll_fn(|context| match catch_panic(work, || future.as_mut().poll(context)) {
        Ok(poll) => poll.map(Ok),
        Err(panic) => Poll::Ready(Err(panic)),
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "VFQ_TEST_PANIC";

    #[tokio::test]
    async fn only_an_uncaught_panic_ends_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            abort_on_uncaught_panic();
            let expected = Err(Panic { work: "test" });
            assert_eq!(catch_panic("test", || panic!("first")), expected);
            assert_eq!(catch_input_panic(|| panic!("silent")), None::<()>);
            let future = async {
                tokio::task::yield_now().await;
                panic!("second")
            };
            assert_eq!(catch_future_panic("test", future).await, expected);
            let pool = rayon::ThreadPoolBuilder::new().start_handler(|_| enter_request_thread());
            let pool = pool.num_threads(1).build().unwrap();
            assert_eq!(catch_panic("test", || pool.install(|| panic!("third"))), expected);
            tokio::spawn(async { panic!("uncaught") }).await.unwrap_err();
            return;
        }
        let mut command = Command::new(std::env::current_exe().unwrap());
        let output = command.env(CHILD_VARIABLE, "1").output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.signal().is_some() && message.ends_with("uncaught\n"), "{output:?}");
    }
}
