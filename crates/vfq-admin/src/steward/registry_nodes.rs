//! Changes the keys and the addresses of registry nodes.
//!
//! The log holds no addresses of nodes. So a node that moves gets a key name with their digest, by
//! which a steward notices that its network file is from an earlier backup.

use vfq_core::hash::hash_value;
use vfq_core::keys::Signed;
use vfq_registry::sign_next_key_set;

use super::Steward;
use crate::network::read_unix_time_ms;
use crate::{AdminError, Change, ChangeKind, Enrollment, Network};

impl Steward {
    /// Fails if a node outside `changes` has moved to addresses that the network file lacks.
    pub(super) fn check_node_addresses(&self, changes: &[Change]) -> Result<(), AdminError> {
        let [stored_keys, keys] =
            [&self.stored_network, &self.network].map(|network| &network.key_set.body.keys);
        // The membership starts with the registry nodes.
        for (node, (stored, key)) in
            self.network.membership.iter().zip(stored_keys.iter().zip(keys))
        {
            if key.name != stored.name
                && key.name != build_key_name(node)
                && changes.iter().all(|change| change.enrollment.party.name != node.party.name)
            {
                return Err(AdminError::OutdatedAddress(node.party.name.clone()));
            }
        }
        Ok(())
    }

    /// Applies the `changes` of registry nodes to the network, and signs the key set that they need.
    pub(super) async fn change_registry_nodes(
        &mut self,
        changes: &[Change],
    ) -> Result<(), AdminError> {
        let is_logged = self.network.is_key_set_logged();
        let Network { genesis, key_set, checkpoint_size, membership, .. } = &mut self.network;
        let (mut new_keys, mut new_names) = (Vec::new(), Vec::new());
        for Change { kind, enrollment } in changes {
            if !enrollment.is_registry_node() {
                continue;
            }
            let (index, public_key) = (enrollment.id as usize, enrollment.party.public_key);
            let Enrollment { party: previous, sequence, .. } =
                membership.iter().nth(index).expect("the node count is fixed");
            let mut sequence = *sequence;
            if previous.role != enrollment.party.role {
                // Servers order moves by `sequence`, and a count would restart with a backup.
                let time_s = u32::try_from(read_unix_time_ms() / 1_000).unwrap_or_default();
                sequence = time_s.max(enrollment.sequence);
                new_names.push((index, build_key_name(enrollment)));
            }
            if *kind == ChangeKind::Rotate && previous.public_key != public_key {
                new_keys.push((index, public_key));
            }
            membership.insert(Enrollment { sequence, ..enrollment.clone() });
        }
        if new_keys.is_empty() && new_names.is_empty() {
            return Ok(());
        }
        let quorum_size = key_set.body.quorum_size();
        if let Some((session, state)) = &self.registry {
            if key_set != state.catalog().key_set() {
                return Err(AdminError::KeySetNotLogged);
            }
            if new_keys.len() >= quorum_size {
                return Err(AdminError::MajorityReplaced(new_keys.len()));
            }
            // A node stops when its key is replaced, and needs a majority of others to rejoin.
            let kept_indexes = (0..key_set.body.keys.len())
                .filter(|index| new_keys.iter().all(|(new_index, _)| new_index != index));
            let required_count =
                if new_keys.is_empty() { 0 } else { quorum_size.min(kept_indexes.clone().count()) };
            let ready_count =
                session.count_ready_nodes(kept_indexes, state.tree_size(), required_count).await;
            if ready_count < required_count {
                return Err(AdminError::TooFewReadyNodes { ready_count, required_count });
            }
        }
        let mut next =
            sign_next_key_set(&genesis.body, key_set, &new_keys, *checkpoint_size, &self.key)?.body;
        for (index, name) in new_names {
            next.keys[index].name = name;
        }
        // If a majority may be new, the survivors' log can lack confirmed writes.
        if new_keys.len() >= quorum_size || (!is_logged && !new_keys.is_empty()) {
            (next.first_index, next.epoch.is_closed) = (0, true);
        }
        *key_set = Signed::sign(next, genesis.body.network(), &self.key);
        Ok(())
    }
}

fn build_key_name(node: &Enrollment) -> String {
    let digest = hash_value("vfq/node-addresses/v1", &node.party.role.get_addresses());
    format!("registry-{}/{:.16}", node.id, digest.to_string())
}
