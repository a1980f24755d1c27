//! The wall clock that a simulation's processes share, and polling with a timeout.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use vfq_net::DualInstant;

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Returns the milliseconds since 1970. Setting the wall clock after the first call has no effect.
pub fn read_unix_time_ms() -> u64 {
    static BOOT_TIME: LazyLock<Duration> = LazyLock::new(|| {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .saturating_sub(DualInstant::now().boot_time)
    });
    (*BOOT_TIME + DualInstant::now().boot_time).as_millis() as u64
}

/// Sleeps until `unix_time_ms`.
pub async fn sleep_until_unix_time(unix_time_ms: u64) {
    tokio::time::sleep(Duration::from_millis(unix_time_ms.saturating_sub(read_unix_time_ms())))
        .await;
}

/// Blocks until `condition` holds, and returns `false` if `timeout` elapses first.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start_time = Instant::now();
    while !condition() {
        if start_time.elapsed() >= timeout {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}
