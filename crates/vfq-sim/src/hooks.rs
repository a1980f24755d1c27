//! The points at which the demo, fault injection and tests alter or observe simulated parties.

use serde::{Deserialize, Serialize};
use vfq_coordinator::CoordinatorOptions;
use vfq_core::ids::OwnerId;
use vfq_owner::{OwnerError, OwnerOptions, Publication};
use vfq_registry::RegistryOptions;

/// Configures parties before they start, and observes owners' writes. The defaults do nothing.
pub trait Hooks: Send + Sync {
    /// Called before the registry node called `name` starts.
    fn configure_registry_node(&self, _name: &str, _options: &mut RegistryOptions) {}

    /// Called before the coordinator called `name` starts.
    fn configure_coordinator(&self, _name: &str, _options: &mut CoordinatorOptions) {}

    /// Called before `owner` starts.
    fn configure_owner(&self, _owner: OwnerId, _options: &mut OwnerOptions) {}

    /// Called before `write` is passed to its owner.
    fn observe_write(&self, _write: &OwnerWrite) {}

    /// Called when the owner has acknowledged or refused `write`.
    fn observe_result(&self, _write: &OwnerWrite, _result: &Result<Publication, OwnerError>) {}
}

/// Leaves every party honest and unobserved.
pub struct NoHooks;

impl Hooks for NoHooks {}

/// A change that the update load asks of a simulated owner.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerWrite {
    /// The owner.
    pub owner: OwnerId,
    /// When the write was requested, in milliseconds since 1970.
    pub sent_at_ms: u64,
    /// What to change.
    pub change: Change,
}

/// The content of an [`OwnerWrite`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Appends the seeded rows with these indexes.
    AppendRows(std::ops::Range<u64>),
    /// Announces the attribute with this name.
    AnnounceAttribute(String),
}
