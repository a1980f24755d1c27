//! The network file: everything public that a party needs to configure itself, signed by the
//! steward.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{MAX_REGISTRY_KEYS, RegistryKeySet, Rotation, VerifierKey};
use vfq_core::entry::{Genesis, Write};
use vfq_core::ids::NetworkId;
use vfq_core::keys::{PublicKey, SecretKey, Signable, Signed};
use vfq_core::state::RegistryState;
use vfq_files::{FileError, FileFormat};
use vfq_replica::Replica;
use vfq_verify::Trust;

use crate::{AdminError, Change, Enrollment, Membership, RosterRow};

/// The name of the network file in the steward's directory, and of each party's copy.
pub const NETWORK_FILE: &str = "network.vfq";

pub(crate) const NETWORK_FORMAT: FileFormat = FileFormat { magic: b"vfq-network\n", version: 1 };

/// The end index of a key set before an epoch of an earlier release, whose abandoned history had an
/// unknown length: TOML's largest integer.
const UNBOUNDED_END_INDEX: u64 = i64::MAX as u64;

/// The content of a network file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// Orders the files of one network. It follows the clock, so it also rises after the steward
    /// has restored a backup.
    pub(crate) revision: u64,
    /// The first entry of the log.
    pub genesis: Signed<Genesis>,
    /// The latest key set that the steward has signed, which may not be logged yet.
    pub(crate) key_set: Signed<RegistryKeySet>,
    /// See [`Trust::key_set_end_indexes`].
    pub(crate) key_set_end_indexes: Vec<u64>,
    /// The size of the latest checkpoint that the steward has seen.
    pub(crate) checkpoint_size: u64,
    /// The parties at that checkpoint.
    pub membership: Membership,
}

impl Signable for Network {
    const DOMAIN: &'static str = "vfq/network-file/v1";
}

impl Network {
    /// Creates a network whose genesis enrolls `rows`. `configure` sets its limits.
    pub fn create(
        origin: &str,
        steward_key: &SecretKey,
        rows: &[RosterRow],
        configure: impl FnOnce(&mut Genesis),
    ) -> Result<Self, AdminError> {
        let mut membership = Membership::default();
        for Change { enrollment, .. } in membership.plan_enrollments(rows)? {
            membership.insert(enrollment);
        }
        let nodes = membership.list_registry_nodes();
        if !(1..=MAX_REGISTRY_KEYS).contains(&nodes.len()) {
            return Err(AdminError::RegistryNodeCount(nodes.len()));
        }
        if membership.list_coordinators().is_empty() {
            return Err(AdminError::NoCoordinator);
        }
        let keys = nodes.iter().enumerate().map(|(index, node)| VerifierKey {
            name: format!("registry-{index}"),
            public_key: node.public_key,
        });
        let mut genesis = Genesis::new(origin, steward_key, keys.collect());
        configure(&mut genesis);
        for enrollment in membership.iter() {
            match enrollment.sign_write(genesis.network(), steward_key) {
                Some(Write::EnrollMember(signed)) => genesis.members.push(signed),
                Some(Write::EnrollOwner(signed)) => genesis.owners.push(signed),
                _ => {}
            }
        }
        let (key_set, genesis) = (genesis.key_set.clone(), genesis.sign(steward_key));
        Replica::from_genesis(&genesis).map_err(|error| AdminError::Rejected(error.into()))?;
        let (revision, key_set_end_indexes) = (read_unix_time_ms(), Vec::new());
        Ok(Self { revision, genesis, key_set, key_set_end_indexes, checkpoint_size: 0, membership })
    }

    /// Reads `path` and checks its signature. The caller must still check [`Self::id`].
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Ok(Self::read_signed(path)?.body)
    }

    /// Signs the content and writes it to `path`.
    pub fn write(&self, path: &Path, steward_key: &SecretKey) -> Result<(), FileError> {
        NETWORK_FORMAT.write(path, &Signed::sign(self.clone(), self.id(), steward_key))
    }

    /// Returns the hash of the origin and the steward's key.
    pub fn id(&self) -> NetworkId {
        self.genesis.body.network()
    }

    /// Returns the latest key set that the steward has signed, which may not be logged yet.
    pub fn key_set(&self) -> &Signed<RegistryKeySet> {
        &self.key_set
    }

    /// Iterates over the voters and the learners, each with its key.
    pub(crate) fn iter_nodes(&self) -> impl Iterator<Item = (&Enrollment, VerifierKey)> {
        let nodes = self.key_set.body.list_nodes().into_iter();
        nodes.filter_map(|node| Some((self.membership.get_node(node.index)?, node.key)))
    }

    /// Returns the content of the trust file.
    pub fn build_trust(&self) -> Trust {
        let Genesis { origin, steward_key, .. } = &self.genesis.body;
        let key_set_end_indexes = self.key_set_end_indexes.clone();
        let mut trust = Trust {
            key_set_end_indexes,
            epoch: self.key_set.body.epoch.number,
            steward_rotations: self.key_set.body.steward.rotations.clone(),
            ..Trust::new(origin, *steward_key)
        };
        if !trust.steward_rotations.is_empty() {
            let (first, last) = (&self.genesis.body.key_set.body, &self.key_set.body);
            let keys = first.keys.iter().map(|key| key.public_key);
            let keys = BTreeSet::from_iter(keys.chain(self.membership.list_registry_keys()));
            trust.registry_keys = Vec::from_iter(keys);
            // The fewest nodes that can have signed, unless the registry once shrank to a single one.
            let removed =
                self.membership.iter().filter(|node| node.is_registry_node() && node.is_revoked);
            let node_count = first.keys.len().saturating_sub(removed.count() + 1).max(2);
            let node_count = node_count.min(first.keys.len()).min(last.keys.len());
            trust.min_known_signatures = node_count as u32 / 2 + 1;
        }
        trust
    }

    /// Returns the steward's current key.
    pub fn get_steward_key(&self) -> &PublicKey {
        self.key_set.body.steward.get_key(&self.genesis.body.steward_key)
    }

    /// Returns the rotation that lists the current recovery keys.
    pub fn get_recovery_keys(&self) -> Option<&Rotation> {
        self.key_set.body.steward.get_anchor()
    }

    /// Returns whether the registry waits for [`Steward::recover_network`](crate::Steward::recover_network).
    pub fn is_epoch_closed(&self) -> bool {
        self.key_set.body.epoch.is_closed
    }

    pub(crate) fn read_signed(path: &Path) -> Result<Signed<Self>, FileError> {
        let signed: Signed<Self> = NETWORK_FORMAT.read(path)?;
        let Self { genesis, key_set, .. } = &signed.body;
        let result = key_set.body.steward.verify(signed.body.id(), &genesis.body.steward_key);
        match result.and_then(|()| signed.verify(signed.body.id(), signed.body.get_steward_key())) {
            Ok(_) => Ok(signed),
            Err(_) => Err(FileError::invalid(path, "the steward's signature is invalid")),
        }
    }

    pub(crate) fn advance_revision(&mut self) {
        self.revision = read_unix_time_ms().max(self.revision + 1);
    }

    /// Adopts what the verified `state` holds. The log can lack the registry's addresses.
    pub(crate) fn adopt_state(&mut self, state: &Replica) {
        self.membership.adopt_enrollments(state);
        self.checkpoint_size = state.tree_size();
        let logged_set = state.catalog().key_set();
        // A set whose end the steward has missed ended no later than the current one began.
        let sequence = logged_set.body.sequence.max(self.get_logged_sequence());
        let epoch = logged_set.body.epoch;
        let end_index = if !epoch.has_own_origin && epoch > self.key_set.body.epoch {
            UNBOUNDED_END_INDEX
        } else {
            state.catalog().key_set_index()
        };
        self.key_set_end_indexes.resize(sequence as usize, end_index);
        if !logged_set.body.is_replaced_by(&self.key_set.body) {
            self.set_key_set(logged_set);
        }
    }

    /// Adopts `key_set`, which need not be logged, if the steward has signed it after the current
    /// one. Returns whether it has.
    pub(crate) fn adopt_signed_key_set(&mut self, key_set: &Signed<RegistryKeySet>) -> bool {
        let is_later = key_set.body.supersedes(&self.key_set.body)
            && key_set.body.is_valid()
            && key_set.verify_authority(self.id(), &self.genesis.body.steward_key).is_ok();
        if is_later {
            self.set_key_set(key_set);
        }
        is_later
    }

    /// Returns whether a new epoch may continue from `state`, which was verified without end indexes.
    ///
    /// An end index holds for one history, and `state` can be of another. So `state` may exceed it,
    /// unless a majority of that set's keys has been replaced.
    pub(crate) fn can_continue_from(&self, state: &RegistryState) -> bool {
        let (key_set, current) = (&state.catalog().key_set().body, &self.key_set.body);
        let end_index = self.key_set_end_indexes.get(key_set.sequence as usize);
        let current_keys = key_set.keys.iter().filter_map(|key| current.find_key(&key.public_key));
        end_index.is_none_or(|&end_index| state.tree_size() <= end_index)
            || current_keys.count() >= key_set.quorum_size()
    }

    fn set_key_set(&mut self, key_set: &Signed<RegistryKeySet>) {
        self.key_set = key_set.clone();
        self.membership.adopt_nodes(&key_set.body);
    }

    /// Returns whether the steward has seen `key_set` in the log.
    pub(crate) fn is_key_set_logged(&self) -> bool {
        let RegistryKeySet { sequence, first_index, .. } = self.key_set.body;
        // A recovery stores its end indexes before it has seen its key set in the log.
        sequence == self.get_logged_sequence()
            && (sequence == 0 || first_index < self.checkpoint_size)
    }

    /// Returns the sequence of the key set at `checkpoint_size`, or of a new epoch's.
    fn get_logged_sequence(&self) -> u32 {
        self.key_set_end_indexes.len() as u32
    }
}

/// Returns `time` in the unit of a revision.
pub(crate) fn convert_to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub(crate) fn read_unix_time_ms() -> u64 {
    convert_to_unix_ms(SystemTime::now())
}
