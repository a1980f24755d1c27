//! The network file: everything public that a party needs to configure itself, signed by the
//! steward.

use std::cmp::Ordering;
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

const NETWORK_FORMAT: FileFormat = FileFormat { magic: b"vfq-network\n", version: 2 };
/// Lacks `min_voter_count` and `ended_node_keys`, and is still written while those can be derived.
const PREVIOUS_NETWORK_FORMAT: FileFormat = FileFormat { version: 1, ..NETWORK_FORMAT };

/// The end index of a key set before an epoch of an earlier release, whose abandoned history had an
/// unknown length: TOML's largest integer.
const UNBOUNDED_END_INDEX: u64 = i64::MAX as u64;

/// The content of a network file. In format version 1, `VoterCount` and `Keys` are `()`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network<VoterCount = usize, Keys = BTreeSet<PublicKey>> {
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
    /// The fewest voters that the registry has had.
    min_voter_count: VoterCount,
    /// The replaced keys of nodes as of the last time that every earlier key set had an end index.
    /// The keys that a pending set replaces still sign.
    ended_node_keys: Keys,
}

impl Signable for Network {
    const DOMAIN: &'static str = "vfq/network-file/v2";
}

impl Signable for Network<(), ()> {
    const DOMAIN: &'static str = "vfq/network-file/v1";
}

impl<VoterCount, Keys> Network<VoterCount, Keys> {
    fn with_node_history<T, U>(self, min_voter_count: T, ended_node_keys: U) -> Network<T, U> {
        let Self {
            revision,
            genesis,
            key_set,
            key_set_end_indexes,
            checkpoint_size,
            membership,
            ..
        } = self;
        Network {
            revision,
            genesis,
            key_set,
            key_set_end_indexes,
            checkpoint_size,
            membership,
            min_voter_count,
            ended_node_keys,
        }
    }

    /// Returns the keys that nodes have had, and that `key_set` lacks.
    pub(crate) fn list_replaced_node_keys(&self) -> BTreeSet<PublicKey> {
        let keys = self.membership.list_registry_keys();
        keys.filter(|key| self.key_set.body.find_node(key).is_none()).collect()
    }

    /// Returns `ended_node_keys`, unless `key_set` is pending.
    fn derive_ended_node_keys(&self) -> Option<BTreeSet<PublicKey>> {
        (self.key_set.body.sequence as usize == self.key_set_end_indexes.len())
            .then(|| self.list_replaced_node_keys())
    }

    fn verify_signature(signed: Signed<Self>) -> Result<Self, String>
    where
        Self: Signable,
    {
        let (genesis, steward) = (&signed.body.genesis.body, &signed.body.key_set.body.steward);
        let (id, key) = (genesis.network(), steward.get_key(&genesis.steward_key));
        let result = steward.verify(id, &genesis.steward_key).and_then(|()| signed.verify(id, key));
        result.map(|()| signed.body).map_err(|_| "the steward's signature is invalid".into())
    }

    /// Returns a lower bound of `min_voter_count`, unless the registry once shrank to a single voter.
    fn estimate_min_voter_count(&self) -> usize {
        let (first, last) = (&self.genesis.body.key_set.body, &self.key_set.body);
        if last.nodes.is_empty() {
            return first.keys.len();
        }
        // A reinstated node has a new key and a later sequence.
        let may_have_left = |node: &&Enrollment| {
            node.is_revoked || node.sequence > 0 && first.find_key(&node.party.public_key).is_none()
        };
        let nodes = self.membership.iter().filter(|node| node.is_registry_node());
        let count = first.keys.len().saturating_sub(nodes.filter(may_have_left).count() + 1).max(2);
        count.min(first.keys.len()).min(last.keys.len())
    }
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
        let min_voter_count = key_set.body.keys.len();
        Ok(Self {
            revision,
            genesis,
            key_set,
            key_set_end_indexes,
            checkpoint_size: 0,
            membership,
            min_voter_count,
            ended_node_keys: BTreeSet::new(),
        })
    }

    /// Rotates a new network from `genesis_key` to `next_key`, with `recovery_keys` and their
    /// `threshold`. The nodes log that key set by themselves.
    pub(crate) fn add_first_anchor(
        &mut self,
        genesis_key: SecretKey,
        next_key: &SecretKey,
        (recovery_keys, threshold): (Vec<PublicKey>, u8),
    ) -> Result<(), AdminError> {
        let key = next_key.public_key();
        let anchor = Rotation { anchor_count: 0, first_index: 0, key, recovery_keys, threshold };
        check_rotation(&anchor)?;
        let mut next = RegistryKeySet { sequence: 1, ..self.key_set.body.clone() };
        next.steward.push_rotation(anchor, self.id(), &[genesis_key]);
        self.key_set = Signed::sign(next, self.id(), next_key);
        let write = Write::InstallKeySet(self.key_set.clone());
        let result =
            Replica::from_genesis(&self.genesis).and_then(|mut state| state.apply_write(&write));
        result.map(drop).map_err(|error| AdminError::Rejected(error.into()))
    }

    /// Reads `path` and checks its signature. The caller must still check [`Self::id`].
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Ok(Self::read_with_content(path)?.0)
    }

    /// Signs the content and writes it to `path`.
    pub fn write(&self, path: &Path, steward_key: &SecretKey) -> Result<(), FileError> {
        if self.key_set.body.nodes.is_empty()
            && self.derive_ended_node_keys().unwrap_or_default() == self.ended_node_keys
        {
            let signed =
                Signed::sign(self.clone().with_node_history((), ()), self.id(), steward_key);
            return PREVIOUS_NETWORK_FORMAT.write(path, &signed);
        }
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
        let is_replaced = |key: &PublicKey| self.key_set.body.find_node(key).is_none();
        let mut trust = Trust {
            key_set_end_indexes,
            replaced_registry_keys: self
                .ended_node_keys
                .iter()
                .copied()
                .filter(is_replaced)
                .collect(),
            epoch: self.key_set.body.epoch.number,
            steward_rotations: self.key_set.body.steward.rotations.clone(),
            ..Trust::new(origin, *steward_key)
        };
        if !trust.steward_rotations.is_empty() {
            let (first, last) = (&self.genesis.body.key_set.body, &self.key_set.body);
            let keys = first.keys.iter().map(|key| key.public_key);
            let keys = BTreeSet::from_iter(keys.chain(self.membership.list_registry_keys()));
            trust.registry_keys = Vec::from_iter(keys);
            trust.min_known_signatures = self.min_voter_count.min(last.keys.len()) as u32 / 2 + 1;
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

    /// Like [`Self::read`], and also returns the bytes of the file.
    pub(crate) fn read_with_content(path: &Path) -> Result<(Self, Vec<u8>), FileError> {
        let content = std::fs::read(path).map_err(FileError::with_path(path))?;
        let result = match PREVIOUS_NETWORK_FORMAT.decode(&content) {
            Ok(signed) => Network::<(), ()>::verify_signature(signed).map(|network| {
                let min_voter_count = network.estimate_min_voter_count();
                let ended_node_keys = network.derive_ended_node_keys().unwrap_or_default();
                network.with_node_history(min_voter_count, ended_node_keys)
            }),
            Err(_) => NETWORK_FORMAT.decode(&content).and_then(Self::verify_signature),
        };
        Ok((result.map_err(|reason| FileError::invalid(path, reason))?, content))
    }

    pub(crate) fn advance_revision(&mut self) {
        self.revision = read_unix_time_ms().max(self.revision + 1);
    }

    /// Adopts what the verified `state` holds. The log can lack the registry's addresses.
    pub(crate) fn adopt_state(&mut self, state: &Replica) {
        let logged_set = state.catalog().key_set();
        let is_abandoned = logged_set.body.has_later_epoch(&self.key_set.body);
        // An offline change can follow an interrupted recovery, whose epoch only a node's log has.
        let is_own_set_pending = !self.is_key_set_logged()
            && logged_set.body.compare(&self.key_set.body).is_some_and(Ordering::is_lt);
        self.membership.adopt_enrollments(state);
        self.checkpoint_size = state.tree_size();
        if is_abandoned && !is_own_set_pending {
            self.key_set_end_indexes.truncate(logged_set.body.sequence as usize);
        }
        // A set whose end the steward has missed ended no later than the current one began.
        let sequence = logged_set.body.sequence.max(self.get_logged_sequence());
        let epoch = logged_set.body.epoch;
        let end_index = if !epoch.has_own_origin && epoch > self.key_set.body.epoch {
            UNBOUNDED_END_INDEX
        } else {
            state.catalog().key_set_index()
        };
        self.key_set_end_indexes.resize(sequence as usize, end_index);
        if !logged_set.body.is_replaced_by(&self.key_set.body) && !is_own_set_pending {
            self.set_key_set(logged_set);
        }
        self.update_ended_node_keys();
    }

    /// Adopts the `key_set` of a new epoch, which continues the history of `state`.
    pub(crate) fn start_epoch(&mut self, state: &Replica, key_set: Signed<RegistryKeySet>) {
        self.key_set_end_indexes.truncate(state.catalog().key_set().body.sequence as usize);
        self.key_set_end_indexes.resize(key_set.body.sequence as usize, state.tree_size());
        self.key_set = key_set;
        self.update_ended_node_keys();
    }

    fn update_ended_node_keys(&mut self) {
        if let Some(keys) = self.derive_ended_node_keys() {
            self.ended_node_keys = keys;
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
    /// unless a majority of that set's keys has been replaced. Without an end index, the set must
    /// have a majority that the trust file accepts.
    pub(crate) fn can_continue_from(&self, state: &RegistryState) -> bool {
        let (key_set, current) = (&state.catalog().key_set().body, &self.key_set.body);
        let end_index = self.key_set_end_indexes.get(key_set.sequence as usize);
        let current_keys = key_set.keys.iter().filter_map(|key| current.find_key(&key.public_key));
        let trust = self.build_trust();
        let accepted_keys = key_set
            .keys
            .iter()
            .filter(|key| !trust.replaced_registry_keys.contains(&key.public_key));
        let may_sign = trust.get_end_index(key_set).is_some()
            || accepted_keys.count() >= key_set.quorum_size();
        may_sign && end_index.is_none_or(|&end_index| state.tree_size() <= end_index)
            || current_keys.count() >= key_set.quorum_size()
    }

    fn set_key_set(&mut self, key_set: &Signed<RegistryKeySet>) {
        let (known, next) = (&self.key_set.body, &key_set.body);
        if !next.nodes.is_empty() {
            // Each set that a steward from a backup has missed changed at most one voter.
            let step_count = next.sequence.saturating_sub(known.sequence) as usize;
            let bound = (known.keys.len() + next.keys.len()).saturating_sub(step_count).div_ceil(2);
            self.min_voter_count = self.min_voter_count.min(next.keys.len()).min(bound.max(2));
        }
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

pub(crate) fn check_rotation(rotation: &Rotation) -> Result<(), AdminError> {
    let is_valid = rotation.is_valid() && rotation.list_keys().all(PublicKey::has_prime_order);
    is_valid.then_some(()).ok_or(AdminError::InvalidRecoveryKeys)
}

/// Returns `time` in the unit of a revision.
pub(crate) fn convert_to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub(crate) fn read_unix_time_ms() -> u64 {
    convert_to_unix_ms(SystemTime::now())
}
