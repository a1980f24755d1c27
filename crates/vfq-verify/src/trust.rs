//! The trust file: all that a verifier accepts without proof.

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::compute_network_id;
use vfq_core::ids::NetworkId;
use vfq_core::keys::PublicKey;
use vfq_core::state::Catalog;

/// Identifies a network, and states how many registry nodes must sign its checkpoints.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// The name of the log. Each epoch after the first appends `/epoch-N` to it.
    pub origin: String,
    /// The key that signs enrollments and registry key sets.
    pub steward_key: PublicKey,
    /// The fewest signatures on a checkpoint. A majority of the key set is always required.
    #[serde(default)]
    pub min_signatures: usize,
    /// For each replaced key set, in sequence, the log index of the entry that replaced it.
    ///
    /// A session learns of a replacement from the log. This list also protects a verifier
    /// without a session against replaced keys, and keeps earlier checkpoints valid.
    #[serde(default)]
    pub key_set_end_indexes: Vec<u64>,
    /// The latest epoch that the holder accepts. Its sessions forget checkpoints of earlier ones.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub epoch: u32,
}

impl Trust {
    /// Trusts a majority of any key set that `steward_key` has signed.
    pub fn new(origin: &str, steward_key: PublicKey) -> Self {
        Self {
            origin: origin.to_owned(),
            steward_key,
            min_signatures: 0,
            key_set_end_indexes: Vec::new(),
            epoch: 0,
        }
    }

    /// [`Self::new`] for the network of a `catalog` that the caller already trusts.
    pub fn from_catalog(catalog: &Catalog) -> Self {
        Self::new(catalog.origin(), *catalog.steward_key())
    }

    /// Returns the identifier that every signature binds.
    pub fn network(&self) -> NetworkId {
        compute_network_id(&self.origin, &self.steward_key)
    }
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}
