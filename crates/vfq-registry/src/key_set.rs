//! Replacement of registry keys.
//!
//! A replacement takes over the index of a dead node. To the others, it is that node with an empty
//! disk, so recovery covers it and Raft needs no membership change.
//!
//! The steward logs the next key set. With `--offline`, the new node presents it to the others, which
//! log it. An offline replacement of a majority, or one that follows a replacement that the steward
//! has not seen logged, *closes* the epoch: nodes refuse coordinators until the next one starts.
//! Otherwise the new keys cannot sign a checkpoint smaller than the last that the steward has seen.

use vfq_core::checkpoint::{MAX_REGISTRY_KEYS, RegistryKeySet};
use vfq_core::entry::Genesis;
use vfq_core::keys::{PublicKey, SecretKey, Signed};

/// Why a key set cannot be used or created.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum KeySetError {
    #[error("the key set is not signed by the steward of the genesis, {0}")]
    NotSignedBySteward(PublicKey),
    #[error(
        "the key set must have a voter, and at most {MAX_REGISTRY_KEYS} distinct keys with valid names"
    )]
    InvalidKeys,
    #[error("the key set has no node with index {0}")]
    UnknownNode(usize),
    #[error("public key {0} is already in the key set")]
    KeyInUse(PublicKey),
}

/// Signs the successor of `current`, in which each listed node index has a new key.
///
/// `first_index` is the size of a checkpoint that the steward has seen. The new set cannot sign
/// a smaller one.
pub fn sign_next_key_set(
    genesis: &Genesis,
    current: &Signed<RegistryKeySet>,
    replacements: &[(usize, PublicKey)],
    first_index: u64,
    steward_key: &SecretKey,
) -> Result<Signed<RegistryKeySet>, KeySetError> {
    check_key_set(current, genesis)?;
    let mut nodes = current.body.list_nodes();
    for &(node_index, public_key) in replacements {
        if current.body.find_node(&public_key).is_some() {
            return Err(KeySetError::KeyInUse(public_key));
        }
        let node = nodes.iter_mut().find(|node| usize::from(node.index) == node_index);
        node.ok_or(KeySetError::UnknownNode(node_index))?.key.public_key = public_key;
    }
    let mut next = current.body.clone();
    (next.sequence, next.first_index) = (next.sequence + 1, first_index.max(next.first_index));
    next.set_nodes(nodes);
    if current.body.nodes.is_empty() {
        next.nodes.clear();
    }
    let next = Signed::sign(next, genesis.network(), steward_key);
    check_key_set(&next, genesis)?;
    Ok(next)
}

/// Checks that the steward signed `key_set` for the cluster that `genesis` started.
pub(crate) fn check_key_set(
    key_set: &Signed<RegistryKeySet>,
    genesis: &Genesis,
) -> Result<(), KeySetError> {
    key_set
        .verify_authority(genesis.network(), &genesis.steward_key)
        .map_err(|_| KeySetError::NotSignedBySteward(genesis.steward_key))?;
    if !key_set.body.has_valid_nodes() {
        return Err(KeySetError::InvalidKeys);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use vfq_replica::testing::{build_genesis, derive_key};

    use super::*;

    #[test]
    fn refuses_to_sign_an_unusable_key_set() {
        let genesis = build_genesis(0);
        let [new_key, used_key] =
            ["replacement", "registry"].map(|role| derive_key(role, 0).public_key());
        let cases = [
            ("analyst", vec![(0, new_key)], KeySetError::NotSignedBySteward(genesis.steward_key)),
            ("steward", vec![(5, new_key)], KeySetError::UnknownNode(5)),
            ("steward", vec![(0, new_key), (1, used_key)], KeySetError::KeyInUse(used_key)),
            ("steward", vec![(0, new_key), (1, new_key)], KeySetError::InvalidKeys),
        ];
        for (role, replacements, expected) in cases {
            let result = sign_next_key_set(
                &genesis,
                &genesis.key_set,
                &replacements,
                0,
                &derive_key(role, 0),
            );
            assert_eq!(result, Err(expected));
        }
    }
}
