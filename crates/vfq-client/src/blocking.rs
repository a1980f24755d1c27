//! Runs long or blocking operations outside the threads that receive and verify proofs.

/// Returns the result of `operation`, which runs on the runtime's blocking pool.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(operation).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
