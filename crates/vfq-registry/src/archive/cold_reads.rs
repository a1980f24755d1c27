//! Reads an archive for a request. A mount of cold storage can hang, so few threads may read it.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::timeout;

use super::Archive;

/// The node needs its other blocking threads to authenticate writes.
pub(super) const MAX_COLD_READ_COUNT: usize = 16;
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);

impl Archive {
    /// Runs `read` on a blocking thread with the local blocks, and after an error also with the cold ones.
    pub async fn run_read<T: Send + 'static, E: Send + 'static>(
        &self,
        read: impl Fn(&Self) -> Result<T, E> + Send + 'static,
    ) -> Result<Result<T, E>, JoinError> {
        static PERMITS: Semaphore = Semaphore::const_new(MAX_COLD_READ_COUNT);
        let local = self.clone();
        let (result, read) = spawn_blocking(move || (read(&local), read)).await?;
        if result.is_err()
            && self.store.has_cold_blocks()
            && let Ok(permit) = timeout(PERMIT_TIMEOUT, PERMITS.acquire()).await
        {
            let archive = self.include_cold_storage();
            return spawn_blocking(move || (read(&archive), permit).0).await;
        }
        Ok(result)
    }
}
