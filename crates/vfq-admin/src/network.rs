//! The network file: everything public that a party needs to configure itself, signed by the
//! steward.

use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use vfq_catalog::default_views::{CatalogSize, build_default_views};
use vfq_core::checkpoint::{MAX_REGISTRY_KEYS, RegistryKeySet, VerifierKey};
use vfq_core::entry::{Genesis, Write};
use vfq_core::ids::NetworkId;
use vfq_core::keys::{SecretKey, Signable, Signed};
use vfq_core::state::RegistryState;
use vfq_files::{FileError, FileFormat};
use vfq_replica::Replica;
use vfq_verify::Trust;

use crate::{AdminError, Change, Membership, RosterRow};

/// The name of the network file in the steward's directory, and of each party's copy.
pub const NETWORK_FILE: &str = "network.vfq";

pub(crate) const NETWORK_FORMAT: FileFormat = FileFormat { magic: b"vfq-network\n", version: 1 };

/// The end index of a key set in an abandoned history of unknown length: TOML's largest integer.
pub(crate) const UNBOUNDED_END_INDEX: u64 = i64::MAX as u64;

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
    /// Creates a network whose genesis enrolls `rows`. `configure` sets its limits and views.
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
        genesis.views = build_default_views(CatalogSize::default());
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

    /// Returns the content of the trust file.
    pub fn build_trust(&self) -> Trust {
        let Genesis { origin, steward_key, .. } = &self.genesis.body;
        let key_set_end_indexes = self.key_set_end_indexes.clone();
        Trust {
            key_set_end_indexes,
            epoch: self.key_set.body.epoch.number,
            ..Trust::new(origin, *steward_key)
        }
    }

    /// Returns whether the registry waits for [`Steward::recover_network`](crate::Steward::recover_network).
    pub fn is_epoch_closed(&self) -> bool {
        self.key_set.body.epoch.is_closed
    }

    pub(crate) fn read_signed(path: &Path) -> Result<Signed<Self>, FileError> {
        let signed: Signed<Self> = NETWORK_FORMAT.read(path)?;
        match signed.verify(signed.body.id(), &signed.body.genesis.body.steward_key) {
            Ok(_) => Ok(signed),
            Err(_) => Err(FileError::invalid(path, "the steward's signature is invalid")),
        }
    }

    pub(crate) fn advance_revision(&mut self) {
        self.revision = read_unix_time_ms().max(self.revision + 1);
    }

    /// Adopts what the verified `state` holds. The log lacks only the registry's addresses.
    pub(crate) fn adopt_state(&mut self, state: &RegistryState) {
        self.membership.adopt_enrollments(state, self.key_set.body.epoch.number);
        self.adopt_key_set(state);
    }

    /// Like [`Self::adopt_state`], without the members and the owners.
    pub(crate) fn adopt_key_set(&mut self, state: &RegistryState) {
        self.checkpoint_size = state.tree_size();
        let logged_set = state.catalog().key_set();
        // A set whose end the steward has missed ended no later than the current one began.
        let sequence = logged_set.body.sequence.max(self.get_logged_sequence());
        // That does not hold if a history was abandoned meanwhile.
        let epoch = logged_set.body.epoch;
        let end_index = if epoch.is_closed || epoch.number > self.key_set.body.epoch.number {
            UNBOUNDED_END_INDEX
        } else {
            state.catalog().key_set_index()
        };
        self.key_set_end_indexes.resize(sequence as usize, end_index);
        if logged_set.body.sequence >= self.key_set.body.sequence {
            self.key_set = logged_set.clone();
        }
        // The membership starts with the registry nodes.
        let nodes =
            self.membership.iter().cloned().zip(&self.key_set.body.keys).map(|(mut node, key)| {
                node.party.public_key = key.public_key;
                node
            });
        Vec::from_iter(nodes).into_iter().for_each(|node| self.membership.insert(node));
    }

    /// Returns whether a recovery may use `state`, which was verified without end indexes.
    ///
    /// An end index holds for one history, and `state` can be of the other. So this removes an end
    /// index that `state` exceeds, unless a majority of that set's keys has been replaced.
    pub(crate) fn admit_diverged_state(&mut self, state: &RegistryState) -> bool {
        let key_set = &state.catalog().key_set().body;
        let end_index = self.key_set_end_indexes.get_mut(key_set.sequence as usize);
        let Some(end_index) = end_index.filter(|end_index| state.tree_size() > **end_index) else {
            return true;
        };
        let current_keys =
            key_set.keys.iter().filter_map(|key| self.key_set.body.find_key(&key.public_key));
        let has_majority = current_keys.count() >= key_set.quorum_size();
        if has_majority {
            *end_index = UNBOUNDED_END_INDEX;
        }
        has_majority
    }

    /// Returns whether the steward has seen `key_set` in the log.
    pub(crate) fn is_key_set_logged(&self) -> bool {
        let RegistryKeySet { sequence, first_index, .. } = self.key_set.body;
        // The end indexes before a new epoch are stored before its key set is logged.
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
