//! Runs futures on background threads while the calling thread stays responsive to signals.
//!
//! The background threads never touch the interpreter, so they cannot block its shutdown.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;
use vfq_client::Progress;

/// The longest delay between Ctrl-C and `KeyboardInterrupt`.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_WORKER_THREADS: usize = 8;

/// The runtime, and the process that created it. A forked child has none of its threads.
static RUNTIME: Mutex<Option<(u32, &Runtime)>> = Mutex::new(None);

/// Passes progress to the calling thread.
pub type ProgressSink = Box<dyn Fn(Progress) + Send + Sync>;

/// Waits without the GIL for the future that `start` returns, and passes its progress to
/// `on_progress`. An exception from that or from a signal handler cancels the future.
pub fn run_interruptibly<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    python: Python<'_>,
    start: impl FnOnce(ProgressSink) -> F,
    on_progress: impl Fn(Progress) -> PyResult<()>,
) -> PyResult<T> {
    let latest_progress = Arc::new(Mutex::new(None));
    let slot = latest_progress.clone();
    let future = start(Box::new(move |progress| *slot.lock() = Some(progress)));
    let (sender, receiver) = mpsc::sync_channel(1);
    let task = get_runtime()?.spawn(async move { drop(sender.send(future.await)) });
    let (_task, receiver) = (AbortOnDropHandle::new(task), Mutex::new(receiver));
    loop {
        let received = python.detach(|| receiver.lock().recv_timeout(SIGNAL_POLL_INTERVAL));
        let progress = latest_progress.lock().take();
        progress.map_or(Ok(()), &on_progress)?;
        match received {
            Ok(output) => return Ok(output),
            Err(RecvTimeoutError::Timeout) => python.check_signals()?,
            Err(RecvTimeoutError::Disconnected) => {
                return Err(PyRuntimeError::new_err("a vfq task panicked"));
            }
        }
    }
}

/// [`run_interruptibly`] for a future without progress.
pub fn wait_for_future<T: Send + 'static>(
    python: Python<'_>,
    future: impl Future<Output = T> + Send + 'static,
) -> PyResult<T> {
    run_interruptibly(python, |_| future, |_| Ok(()))
}

fn get_runtime() -> PyResult<&'static Runtime> {
    let (mut current, process_id) = (RUNTIME.lock(), std::process::id());
    if let Some((_, runtime)) = current.filter(|&(creator_id, _)| creator_id == process_id) {
        return Ok(runtime);
    }
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
    let runtime = Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    Ok(current.insert((process_id, Box::leak(Box::new(runtime)))).1)
}
