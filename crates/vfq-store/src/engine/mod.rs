//! The load engine: turns a declared input into appends, retractions and key entries.
//!
//! The input is spooled as it arrives. At the commit, two hash-partitioned joins compare it with a
//! snapshot of the store: one by key, which settles the unchanged records, and one by value, which
//! cancels the remaining rows that are equal. Memory holds a few bits for each row and a few
//! partitions, and the store is held only for single writes. There is no index besides `rows`.

mod assignment;
mod bitmap;
mod commit;
mod declaration_rules;
mod erasure;
mod guards;
mod history;
mod input;
mod key_aliases;
mod key_join;
mod legacy_rules;
mod lost_loads;
mod opt_outs;
mod parts;
mod patient_deletion;
mod patient_keys;
mod planning;
mod repair;
mod replacement;
mod retained_rows;
mod rules;
mod scan;
mod source_state;
mod spelling_guard;
mod spill;
mod undo;
mod writing;

use vfq_core::ids::AttributeId;

pub use self::assignment::assign_loads;
pub use self::commit::{commit_changes, commit_load};
pub use self::erasure::erase_unpinned_rows;
pub use self::input::LoadInput;
pub use self::retained_rows::CommittedRows;
pub use self::rules::compute_identity;
pub use self::undo::{clear_rows, undo_load};
use crate::error::StoreError;
use crate::position::Position;
use crate::row_store::RowStore;

/// The process that holds a store. It runs one function of the engine at a time, and calls
/// [`RowStore::begin_load`] before and [`RowStore::abort_load`] after each that stores a load.
pub trait StoreHost: Sync {
    /// Calls `operation` with exclusive access to the store.
    fn access_store<T>(&self, operation: impl FnOnce(&mut RowStore) -> T) -> T;

    /// Fails if the registry would reject a load from `start` to `end`.
    fn check_limits(&self, start: Position, end: Position) -> Result<(), StoreError>;

    /// Fails if the rows that were just written exceed the limit on disk space.
    fn check_space(&self) -> Result<(), StoreError>;

    /// Fails if `growth_bytes` more would leave no space to publish the load in progress.
    fn check_reserve(&self, _growth_bytes: u64) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns the attribute of the patient key, if the network has one.
    fn get_patient_attribute(&self) -> Option<AttributeId> {
        None
    }

    /// Returns [`crate::LoadHistory::get_legacy_change_count`] of the logged root.
    fn get_legacy_change_count(&self) -> u64 {
        0
    }

    /// Returns [`crate::LoadHistory::get_empty_list_count`] of the logged root.
    fn get_empty_list_count(&self) -> u32 {
        0
    }

    /// Returns [`crate::LoadHistory::get_erased_list_end`] of the logged root.
    fn get_erased_list_end(&self) -> u64 {
        0
    }

    /// Returns the registry's clock.
    fn get_clock_ms(&self) -> u64;

    /// Returns the milliseconds since 1970.
    fn read_wall_clock_ms(&self) -> u64 {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }
}
