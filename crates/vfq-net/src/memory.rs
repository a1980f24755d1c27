//! Bounds the memory that the connections of a listener hold, for each key and in total.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use vfq_core::keys::PublicKey;
use vfq_protocol::limits::{MAX_KEY_MEMORY_BYTES, MAX_SERVER_MEMORY_BYTES, SMALL_KEY_MEMORY_BYTES};

use crate::frame::FrameError;

/// Charges are rounded down to this unit, so that small messages take no lock.
const CHARGE_UNIT_BYTES: usize = 64 << 10;

/// The charges of all connections of one listener.
#[derive(Clone, Default)]
pub(crate) struct MemoryLedger(Arc<Mutex<Charges>>);

#[derive(Default)]
struct Charges {
    total_bytes: usize,
    bytes_by_key: HashMap<PublicKey, usize>,
}

/// The charge of one connection, which is released when this is dropped.
pub(crate) struct MemoryCharge {
    ledger: MemoryLedger,
    key: PublicKey,
    size_bytes: usize,
}

impl MemoryLedger {
    pub fn create_charge(&self, key: PublicKey) -> MemoryCharge {
        MemoryCharge { ledger: self.clone(), key, size_bytes: 0 }
    }
}

impl MemoryCharge {
    /// Records that the connection holds `size_bytes`. After an error, it must be closed. Only keys
    /// that hold little may use the second half of the listener's memory.
    pub fn set_size(&mut self, size_bytes: usize) -> Result<(), FrameError> {
        let size_bytes = size_bytes - size_bytes % CHARGE_UNIT_BYTES;
        let old_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        if size_bytes == old_bytes {
            return Ok(());
        }
        let Charges { total_bytes, bytes_by_key } = &mut *self.ledger.0.lock();
        let key_bytes = bytes_by_key.remove(&self.key).unwrap_or(0) + size_bytes - old_bytes;
        bytes_by_key.extend((key_bytes > 0).then_some((self.key, key_bytes)));
        *total_bytes = *total_bytes + size_bytes - old_bytes;
        let max_key_bytes = match *total_bytes {
            bytes if bytes > MAX_SERVER_MEMORY_BYTES => 0,
            bytes if bytes > MAX_SERVER_MEMORY_BYTES / 2 => SMALL_KEY_MEMORY_BYTES,
            _ => MAX_KEY_MEMORY_BYTES,
        };
        if size_bytes > old_bytes && key_bytes > max_key_bytes {
            return Err(FrameError::MemoryLimit { key_bytes, total_bytes: *total_bytes });
        }
        Ok(())
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.set_size(0).expect("a charge can always shrink");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens connections of `key_index` that hold `size_bytes` each, until `count` or an error.
    fn charge_connections(
        ledger: &MemoryLedger,
        key_index: u8,
        count: usize,
        size_bytes: usize,
    ) -> Vec<MemoryCharge> {
        let charge_connection = |_| {
            let mut charge = ledger.create_charge(PublicKey([key_index; 32]));
            charge.set_size(size_bytes).ok().map(|()| charge)
        };
        (0..count).map_while(charge_connection).collect()
    }

    #[test]
    fn large_holders_leave_half_of_the_memory_to_small_ones_and_release_it() {
        let ledger = MemoryLedger::default();
        let charge_keys = |key_indexes: std::ops::Range<u8>, count| {
            let charge_key = |index| charge_connections(&ledger, index, count, 16 << 20);
            Vec::from_iter(key_indexes.map(charge_key))
        };
        for _ in 0..2 {
            let large = charge_keys(0..6, 256);
            assert!(large.iter().map(Vec::len).eq([32, 32, 32, 32, 1, 1]));
            let small = charge_keys(6..255, 1);
            assert_eq!(small.iter().flatten().count(), 126);
        }
        assert!(ledger.0.lock().bytes_by_key.is_empty());
    }
}
