//! The keys with which owners authenticate their result roots to this node.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::state::OwnerRecord;
use vfq_protocol::mac::{MacKey, MacTag};

/// Derives each key at its first use, and again when its owner has a new public key.
pub(crate) struct MacKeys {
    own_key: SecretKey,
    by_owner: RwLock<BTreeMap<OwnerId, (PublicKey, Option<MacKey>)>>,
}

impl MacKeys {
    pub fn new(own_key: SecretKey) -> Self {
        Self { own_key, by_owner: RwLock::default() }
    }

    /// Returns whether `owner` has computed `tag` for `digest` and this node.
    pub fn verify_tag(&self, owner: &OwnerRecord, digest: &Hash, tag: &MacTag) -> bool {
        let public_key = owner.enrollment.body.public_key;
        let known = self.by_owner.read().get(&owner.id()).copied();
        let (_, key) = known.filter(|(other, _)| *other == public_key).unwrap_or_else(|| {
            let entry = (public_key, MacKey::derive(&self.own_key, &public_key));
            self.by_owner.write().insert(owner.id(), entry);
            entry
        });
        key.is_some_and(|key| key.verify_tag(digest, tag))
    }
}
