//! The keys that rotations have replaced, which a steward from an old backup does not know.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::PublicKey;
use vfq_core::state::Principal;

use crate::Replica;

/// Only the steward reads these, so they are outside the state root.
#[derive(Debug, Clone, Default, Serialize)]
#[serde(transparent)]
pub(crate) struct ReplacedKeys {
    entries: Arc<Vec<(PublicKey, Principal)>>,
    /// The hash chain of `entries`, so that the cost of a seal does not grow with them.
    #[serde(skip)]
    pub digest: Option<Hash>,
}

impl ReplacedKeys {
    fn push(&mut self, entry: (PublicKey, Principal)) {
        self.digest = Some(hash_value("vfq/replaced-keys/v1", &(self.digest, entry)));
        Arc::make_mut(&mut self.entries).push(entry);
    }
}

impl<'de> Deserialize<'de> for ReplacedKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut keys = Self::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|entry| keys.push(entry));
        Ok(keys)
    }
}

impl Replica {
    /// Returns each replaced key with its former holder. The upgrade adds those of formats 1 and 2.
    /// No rule refuses these keys, because old logs can admit one again.
    pub fn get_replaced_keys(&self) -> &[(PublicKey, Principal)] {
        &self.replaced_keys.entries
    }

    pub(crate) fn has_replaced_key_list(&self) -> bool {
        self.catalog().format_version() >= FormatVersion::V3
    }

    pub(crate) fn list_replaced_keys(&mut self, keys: &[(PublicKey, Principal)]) {
        keys.iter().for_each(|&entry| self.replaced_keys.push(entry));
    }

    pub(crate) fn record_key_change(&mut self, holder: Principal, old: PublicKey, new: PublicKey) {
        if old != new {
            self.record_replaced_key(holder, old);
        }
    }

    pub(crate) fn record_replaced_key(&mut self, holder: Principal, key: PublicKey) {
        if self.has_replaced_key_list() {
            self.replaced_keys.push((key, holder));
        }
    }
}
