//! The trust file: all that a verifier accepts without proof.

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{RegistryKeySet, Rotation, compute_network_id, continues_rotations};
use vfq_core::ids::NetworkId;
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::state::Catalog;

/// Identifies a network, and states how many registry nodes must sign its checkpoints.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// The name of the log. Each epoch after the first appends `/epoch-N` to it.
    pub origin: String,
    /// The steward's key in the genesis. Each key set shows the rotations since.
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
    /// The keys of nodes that were replaced or removed. Their signatures count only for a key set
    /// with an end index, because an abandoned history can have any `sequence` and any epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_registry_keys: Vec<PublicKey>,
    /// The latest epoch that the holder accepts. Its sessions forget checkpoints of earlier ones.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub epoch: u32,
    /// The rotations of the steward's key that the holder knows of.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub steward_rotations: Vec<Rotation>,
    /// With `steward_rotations`, every key that a registry node has had.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registry_keys: Vec<PublicKey>,
    /// How many of `registry_keys`, and at least one, must sign a checkpoint whose key set a
    /// replaced steward's key has signed. That key then cannot introduce a registry of its own.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub min_known_signatures: u32,
}

impl Trust {
    /// Trusts a majority of any key set that `steward_key` has signed.
    pub fn new(origin: &str, steward_key: PublicKey) -> Self {
        Self {
            origin: origin.to_owned(),
            steward_key,
            min_signatures: 0,
            key_set_end_indexes: Vec::new(),
            replaced_registry_keys: Vec::new(),
            epoch: 0,
            steward_rotations: Vec::new(),
            registry_keys: Vec::new(),
            min_known_signatures: 0,
        }
    }

    /// [`Self::new`] for the network of a `catalog` that the caller already trusts. It accepts
    /// nothing from the steward's keys that `catalog` has replaced.
    pub fn from_catalog(catalog: &Catalog) -> Self {
        Self {
            steward_rotations: catalog.rotations().to_vec(),
            ..Self::new(catalog.origin(), *catalog.genesis_key())
        }
    }

    /// Returns the trust for a copy of the log, whose key set may have ended since, and below the
    /// copy's size in another history.
    pub fn without_key_set_ends(self) -> Self {
        Self { key_set_end_indexes: Vec::new(), replaced_registry_keys: Vec::new(), ..self }
    }

    /// Returns whether no rotation of `steward_rotations` has replaced the signer of `key_set`.
    pub fn is_steward_current(&self, key_set: &RegistryKeySet) -> bool {
        continues_rotations(&key_set.steward.rotations, &self.steward_rotations)
    }

    /// Returns the log index at which `key_set` was replaced, if that is known. An epoch after `epoch`
    /// can reuse the sequences of a history that it has abandoned.
    pub fn get_end_index(&self, key_set: &RegistryKeySet) -> Option<u64> {
        let end_index = self.key_set_end_indexes.get(key_set.sequence as usize).copied();
        end_index.filter(|_| key_set.epoch.number <= self.epoch)
    }

    /// Returns the steward's latest key, according to the trust file and the verified `key_set`.
    pub fn get_current_key(&self, key_set: Option<&RegistryKeySet>) -> PublicKey {
        let key_set = key_set.filter(|key_set| self.is_steward_current(key_set));
        let rotations = key_set.map_or(&self.steward_rotations, |set| &set.steward.rotations);
        rotations.last().map_or(self.steward_key, |rotation| rotation.key)
    }

    /// Returns whether any key that the steward has had, up to the verified `key_set`, signed
    /// `enrollment`.
    pub fn is_signed_by_steward<T: Signable>(
        &self,
        enrollment: &Signed<T>,
        key_set: &RegistryKeySet,
    ) -> bool {
        let keys = key_set.steward.rotations.iter().rev().map(|rotation| &rotation.key);
        keys.chain([&self.steward_key]).any(|key| enrollment.verify(self.network(), key).is_ok())
    }

    /// Returns the identifier that every signature binds.
    pub fn network(&self) -> NetworkId {
        compute_network_id(&self.origin, &self.steward_key)
    }
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}
