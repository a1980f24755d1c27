//! Keeps some freed memory in an owner or a coordinator, whose row proofs or rounds would otherwise
//! map and zero theirs again.

#![allow(unsafe_code, reason = "the allocator has no safe interface for purging")]

use std::ffi::c_long;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay`, which the bindings lack.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: c_long = 60_000;
/// Freed memory is purged early once the resident size is this far above its minimum since the last
/// such purge. So a load, which frees gigabytes, does not raise the peak by more.
const MAX_GROWTH_BYTES: u64 = 256 << 20;
/// A larger process may instead grow by that minimum divided by this. Proofs on 8 threads use 330 MB
/// in turn, and a purge for every few of them costs a third of their time in a virtual machine.
const MAX_GROWTH_DIVISOR: u64 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Makes the allocator keep freed memory for a minute instead of a second, unless
/// `MIMALLOC_PURGE_DELAY` is set or the system is not Linux. The process must have one thread.
pub fn retain_freed_memory() {
    let Some(mut min_bytes) = read_resident_bytes() else { return };
    // SAFETY: No other thread reads the option, and every delay is valid.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let max_bytes = min_bytes + MAX_GROWTH_BYTES.max(min_bytes / MAX_GROWTH_DIVISOR);
            match read_resident_bytes() {
                Some(size_bytes) if size_bytes < max_bytes => {
                    min_bytes = min_bytes.min(size_bytes);
                }
                _ => {
                    // SAFETY: Any thread may collect at any time.
                    unsafe { mi_collect(true) };
                    min_bytes = read_resident_bytes().unwrap_or(min_bytes);
                }
            }
        }
    });
}

fn read_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let size_kib: u64 = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(size_kib << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allocator can renumber its options, of which only the purge delay has this default.
    #[test]
    fn purge_delay_option_has_a_default_of_one_second() {
        // SAFETY: No test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) }, 1_000);
    }
}
