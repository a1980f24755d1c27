//! Applies the steward's changes to the log and to the network file.

mod history_selection;
mod log_copies;
mod losses;
mod recovery;
mod recovery_attempt;
mod registry_nodes;
mod rotation;

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::path::{Path, PathBuf};

use vfq_client::ClientConfig;
use vfq_core::entry::{Action, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_core::owner_set::OwnerSet;
use vfq_core::schema::Attribute;
use vfq_files::{FileError, read_secret_key, read_toml, resolve_path};
use vfq_replica::Replica;

pub use self::rotation::RotationOptions;
use self::rotation::get_next_key_file;
use crate::configuration::update_config_file;
use crate::party_directory::JOINED_FILE;
use crate::registry_session::RegistrySession;
use crate::{AdminError, Change, NETWORK_FILE, Network, Problem, Problems};

/// The most keys in one [`Action::ListReplacedKeys`], which must fit a write.
const MAX_LISTED_KEYS: usize = 16_384;

const WRONG_KEY_REASON: &str = "key_file is not the steward's key; after a rotation, use the new \
    key and the latest network.vfq, and repeat an interrupted `vfq steward rotate-key`";

/// The steward's key and network file. Only one exists at a time for each key file.
pub struct Steward {
    config_file: PathBuf,
    trust_file: PathBuf,
    key: SecretKey,
    /// The key before an interrupted rotation to `key`. Servers admit it until they learn of that.
    replaced_key: Option<SecretKey>,
    network: Network,
    /// What the network file holds.
    stored_network: Network,
    /// The connection and the state from [`Self::connect`].
    registry: Option<(RegistrySession, Replica)>,
    _lock: File,
}

impl Steward {
    /// Reads `config_file` and the network file beside it. Waits for any other user of the key.
    pub fn open(config_file: &Path) -> Result<Self, AdminError> {
        Self::read_files(config_file)?.check_key()
    }

    /// Like [`Self::open`], for a command that needs no working registry. Nothing can then show
    /// whether an interrupted rotation of the key is logged, so this continues under its new key.
    pub fn open_offline(config_file: &Path) -> Result<Self, AdminError> {
        let mut steward = Self::read_files(config_file)?;
        steward.resume_rotation()?;
        steward.check_key()
    }

    fn check_key(self) -> Result<Self, AdminError> {
        if self.key.public_key() != *self.network.get_steward_key() {
            return Err(FileError::invalid(&self.config_file, WRONG_KEY_REASON).into());
        }
        Ok(self)
    }

    fn read_files(config_file: &Path) -> Result<Self, AdminError> {
        let (key_file, trust_file) = read_key_paths(config_file)?;
        let lock = lock_file(&resolve_path(config_file, &key_file));
        // The other user may have rotated the key.
        if read_key_paths(config_file)?.0 != key_file {
            return Self::read_files(config_file);
        }
        let (lock, key) = (lock?, read_secret_key(&resolve_path(config_file, &key_file))?);
        let network = Network::read(&resolve_path(config_file, NETWORK_FILE.as_ref()))?;
        Ok(Self {
            config_file: config_file.to_owned(),
            trust_file: resolve_path(config_file, &trust_file),
            key,
            replaced_key: None,
            stored_network: network.clone(),
            network,
            registry: None,
            _lock: lock,
        })
    }

    /// Updates the configuration and its trust file, if the network file is newer than the one from
    /// which they were derived.
    pub fn refresh_configuration(&self) -> Result<(), FileError> {
        match Network::read(&resolve_path(&self.config_file, JOINED_FILE.as_ref())) {
            Ok(joined) if joined.revision >= self.network.revision => Ok(()),
            _ => self.write_configuration(),
        }
    }

    /// Connects to the registry, and brings [`Self::network`] up to date with the log.
    pub async fn connect(&mut self) -> Result<(), AdminError> {
        self.registry = Some(self.open_session().await?);
        Ok(())
    }

    fn adopt_current_state(&mut self, state: &Replica) -> Result<(), AdminError> {
        // A later epoch has decided which enrollments continue.
        if state.catalog().key_set().body.epoch.number <= self.network.key_set.body.epoch.number
            && let Some(lost) = self.network.membership.list_unlogged(state).pop()
        {
            return Err(AdminError::LostEnrollment(lost.party.name));
        }
        self.network.adopt_state(state);
        self.repeat_key_replacements(Some(state)).map(drop)
    }

    /// Returns the network, from whose membership changes are planned.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Returns the path of the network file.
    pub fn get_network_file(&self) -> PathBuf {
        resolve_path(&self.config_file, NETWORK_FILE.as_ref())
    }

    /// Logs `changes` and rewrites the network file.
    ///
    /// Without [`Self::connect`], only registry nodes can change. The nodes then log their new key
    /// set themselves.
    pub async fn apply_changes(mut self, changes: &[Change]) -> Result<Network, AdminError> {
        let writes = self.sign_writes(changes)?;
        self.check_node_addresses(changes)?;
        self.change_registry_nodes(changes).await?;
        // A key set is stored before it is sent, so that no other is signed with its sequence.
        self.store_network()?;
        if let Some((mut session, state)) = self.registry.take() {
            if self.network.key_set != *state.catalog().key_set() {
                session
                    .submit_writes(&[Write::InstallKeySet(self.network.key_set.clone())])
                    .await?;
            }
            session.submit_writes(&writes).await?;
            let state = self.store_copy(&session).await?;
            self.network.adopt_state(&state);
            self.store_network()?;
        }
        Ok(self.network)
    }

    /// Raises the network to [`FormatVersion::CURRENT`], and returns the version that it had.
    pub async fn upgrade_network(&mut self) -> Result<FormatVersion, AdminError> {
        let (mut session, state) = self.open_session().await?;
        let version = state.catalog().format_version();
        let upgrade = (version < FormatVersion::CURRENT).then_some(FormatVersion::CURRENT);
        // Formats 1 and 2 listed no replaced keys, so only the network file knows those.
        let keys = self.network.membership.list_unlogged_keys(&state);
        let lists =
            keys.chunks(MAX_LISTED_KEYS).map(|keys| Action::ListReplacedKeys(keys.to_vec()));
        let actions = upgrade.map(Action::Upgrade).into_iter().chain(lists);
        self.submit_actions(&mut session, &state, actions).await.map(|()| version)
    }

    /// Gives each owner `count` coordinators.
    pub async fn set_coordinators_per_owner(&mut self, count: u8) -> Result<(), AdminError> {
        let (mut session, state) = self.open_session().await?;
        self.submit_actions(&mut session, &state, [Action::SetCoordinatorsPerOwner(count)]).await
    }

    /// Sets and fills the retraction quota of `owner`. `None` selects the default capacity.
    pub async fn set_retraction_quota(
        &mut self,
        owner: OwnerId,
        row_count: Option<u64>,
    ) -> Result<(), AdminError> {
        let (mut session, state) = self.open_session().await?;
        let action = Action::SetRetractionQuota { owner, row_count };
        self.submit_actions(&mut session, &state, [action]).await
    }

    /// Frees `owners` from certifying the periods up to the current one, or all periods.
    pub async fn waive_periods(
        &mut self,
        owners: OwnerSet,
        is_indefinite: bool,
    ) -> Result<(), AdminError> {
        let (mut session, state) = self.open_session().await?;
        let last_period = if is_indefinite { u64::MAX } else { state.catalog().get_period() };
        self.submit_actions(&mut session, &state, [Action::WaivePeriod { owners, last_period }])
            .await
    }

    /// Retires all of the attributes with `names` or none, and returns how many were not yet retired.
    ///
    /// An attribute that has taken the name of a retired one must be given as `NAME:ID`.
    pub async fn retire_attributes(&mut self, names: &[String]) -> Result<usize, AdminError> {
        let (mut session, state) = self.open_session().await?;
        let ids = Vec::from_iter(select_attributes(state.catalog().attributes(), names)?);
        let count = ids.len();
        let action = (count > 0).then_some(Action::RetireAttributes(ids));
        self.submit_actions(&mut session, &state, action).await.map(|()| count)
    }

    /// Logs `actions`, and stores a copy that has them or an earlier attempt's.
    async fn submit_actions(
        &mut self,
        session: &mut RegistrySession,
        state: &Replica,
        actions: impl IntoIterator<Item = Action>,
    ) -> Result<(), AdminError> {
        let sign_action = |action| Write::sign_request(action, state.catalog(), &self.key);
        session.submit_writes(&Vec::from_iter(actions.into_iter().map(sign_action))).await?;
        let state = self.store_copy(session).await?;
        // The size in the network file shows a recovery that the steward's copy is old or missing.
        self.network.adopt_state(&state);
        match self.check_node_addresses(&[]).and_then(|()| Ok(self.store_network()?)) {
            Err(error) => self.wait_for_coordinator_copy(&state, error).await,
            Ok(()) => Ok(()),
        }
    }

    /// Adopts and returns the current state. Fails if the log has lost the steward's copy.
    async fn open_session(&mut self) -> Result<(RegistrySession, Replica), AdminError> {
        let next_file = get_next_key_file(&read_key_paths(&self.config_file)?.0);
        match self.open_session_as(&self.key).await {
            Err(AdminError::Unavailable(reason))
                if resolve_path(&self.config_file, &next_file).exists() =>
            {
                Err(AdminError::Unavailable(format!(
                    "{reason}; if `vfq steward rotate-key` was interrupted, repeat it, or run `vfq steward \
                     recover` if the registry cannot resume"
                )))
            }
            result => result.and_then(|(session, state)| {
                self.adopt_current_state(&state).map(|()| (session, state))
            }),
        }
    }

    async fn open_session_as(
        &self,
        key: &SecretKey,
    ) -> Result<(RegistrySession, Replica), AdminError> {
        let mut session = RegistrySession::new(&self.network, key);
        let state = match session.fetch_state().await {
            Err(AdminError::Unavailable(_)) if self.network.is_epoch_closed() => {
                return Err(AdminError::EpochClosed);
            }
            result => result?,
        };
        session.known_size = state.tree_size();
        self.check_own_copy(&session, &state).await?;
        Ok((session, state))
    }

    /// Signs the changes of members and owners, and checks them against the registry's rules.
    fn sign_writes(&self, changes: &[Change]) -> Result<Vec<Write>, AdminError> {
        let mut state = self.registry.as_ref().map(|(_, state)| state.clone());
        let (mut writes, mut problems) = (Vec::new(), Problems::default());
        for Change { enrollment, .. } in changes {
            let Some(write) = enrollment.sign_write(self.network.id(), &self.key) else { continue };
            let name = &enrollment.party.name;
            let state = state.as_mut().ok_or_else(|| AdminError::NeedsRegistry(name.clone()))?;
            let result = state.apply_write(&write);
            problems.record(name, result.map_err(|rejection| Problem::Rejected(rejection.into())));
            writes.push(write);
        }
        Ok(problems.into_result(writes)?)
    }

    fn store_network(&mut self) -> Result<(), FileError> {
        self.network.advance_revision();
        self.write_configuration()?;
        self.network.write(&self.get_network_file(), &self.key)?;
        self.stored_network = self.network.clone();
        Ok(())
    }

    /// The configuration can be from an older backup than the network file, so it is updated by the
    /// difference from [`JOINED_FILE`]. Earlier programs did not write that file.
    fn write_configuration(&self) -> Result<(), FileError> {
        let joined_file = resolve_path(&self.config_file, JOINED_FILE.as_ref());
        let (joined, next) = (Network::read(&joined_file).ok(), &self.network);
        update_config_file(&self.trust_file, None, next, Network::build_trust)?;
        update_config_file(&self.config_file, joined.as_ref(), next, Network::build_client_config)?;
        next.write(&joined_file, &self.key)
    }
}

/// Returns the `key_file` and the `trust_file` of `config_file`.
fn read_key_paths(config_file: &Path) -> Result<(PathBuf, PathBuf), FileError> {
    read_toml(config_file).map(|config: ClientConfig| (config.key_file, config.trust_file))
}

fn lock_file(path: &Path) -> Result<File, FileError> {
    File::open(path).and_then(|file| file.lock().map(|()| file)).map_err(FileError::with_path(path))
}

/// Returns the identifiers of the attributes that `names` select in `schema` and that are in use.
fn select_attributes(
    schema: &[Attribute],
    names: &[String],
) -> Result<BTreeSet<AttributeId>, AdminError> {
    let mut ids_by_name = HashMap::<_, Vec<_>>::new();
    for (id, attribute) in (0..).map(AttributeId).zip(schema) {
        let name = attribute.to_announced().name;
        for key in [format!("{name}:{}", id.0), name] {
            ids_by_name.entry(key).or_default().push(id);
        }
    }
    let mut selected_ids = BTreeSet::new();
    for name in names {
        // Of the attributes with one name, only the last can be in use.
        match ids_by_name.get(name).and_then(|ids| ids.split_last()) {
            None => return Err(AdminError::UnknownAttribute(name.clone())),
            Some((id, _)) if schema[id.index()].is_retired() => {}
            Some((&id, [])) => drop(selected_ids.insert(id)),
            // The command may repeat the one that retired the earlier attribute.
            Some((&id, _)) => return Err(AdminError::ReusedAttributeName(name.clone(), id.0)),
        }
    }
    Ok(selected_ids)
}
