//! The private directory of one party: its secret key, configuration and data.
//!
//! Every operation can be repeated after a crash.

use std::path::{Path, PathBuf};

use vfq_core::entry::Genesis;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_files::{
    FileError, create_private_directory, generate_secret_key, read_secret_key, read_toml,
    resolve_path, sync_directory, write_atomically, write_secret_key, write_toml,
};
use vfq_registry::{create_usage_marker, write_genesis_file};
use vfq_verify::Trust;

use crate::configuration::{
    GENESIS_FILE, KEY_FILE, KEY_SET_FILE, ROW_SECRET_FILE, TRUST_FILE, update_config_file,
};
use crate::network::convert_to_unix_ms;
use crate::{AdminError, Enrollment, NETWORK_FILE, Network, Party, PartyRole, RosterRow};

/// Holds the next key from the start of a rotation until the steward has enrolled it.
const NEXT_KEY_FILE: &str = "next-secret.key";
/// The network file from which the configuration was last derived. Unlike [`NETWORK_FILE`], no
/// download replaces it.
pub(crate) const JOINED_FILE: &str = "joined.vfq";
const STEWARD_CONFIG_FILE: &str = "steward.toml";

/// The directory of one party, which need not exist yet.
#[derive(Debug, Clone, Copy)]
pub struct PartyDirectory<'a>(pub &'a Path);

/// The result of [`PartyDirectory::join_network`].
#[derive(Debug)]
pub struct JoinOutcome {
    /// What the steward has enrolled.
    pub enrollment: Enrollment,
    /// The party's configuration file.
    pub config_file: PathBuf,
    /// Whether the key of a rotation has replaced the previous one.
    pub has_new_key: bool,
    /// Whether a node has joined a new network without the file that shows where its key was generated.
    pub lacks_origin_marker: bool,
}

impl PartyDirectory<'_> {
    /// Generates the party's key unless it exists, and returns what the steward needs to know.
    pub fn initialize_party(self, name: String, role: PartyRole) -> Result<Party, AdminError> {
        let party = Party { name, public_key: PublicKey([0; 32]), role };
        party.validate()?;
        let is_new_key = !self.0.join(KEY_FILE).exists();
        let public_key = self.read_or_generate_key(KEY_FILE)?.public_key();
        if is_new_key && matches!(party.role, PartyRole::Registry { .. }) {
            write_atomically(&self.get_origin_marker(public_key), b"")?;
        }
        Ok(Party { public_key, ..party })
    }

    /// Returns the file which shows that the node's `public_key` was generated in this directory, so
    /// that any usage marker of that key is here too. Its extension keeps it out of the same backups.
    fn get_origin_marker(self, public_key: PublicKey) -> PathBuf {
        self.0.join(format!("origin-{public_key}.used"))
    }

    /// Makes this the directory of the steward of a new network. See [`Network::create`].
    ///
    /// With `recovery_keys` and their threshold, the key in the genesis signs them and is never stored.
    pub fn create_network(
        self,
        origin: &str,
        rows: &[RosterRow],
        recovery_keys: Option<(Vec<PublicKey>, u8)>,
        configure: impl FnOnce(&mut Genesis),
    ) -> Result<Network, AdminError> {
        let network_file = self.0.join(NETWORK_FILE);
        if network_file.exists() {
            return Err(AdminError::AlreadyExists(network_file));
        }
        let key = self.read_or_generate_key(KEY_FILE)?;
        let genesis_key = if recovery_keys.is_some() { generate_secret_key() } else { key.clone() };
        let mut network = Network::create(origin, &genesis_key, rows, configure)?;
        if let Some(recovery_keys) = recovery_keys {
            network.add_first_anchor(genesis_key, &key, recovery_keys)?;
        }
        write_toml(&self.0.join(TRUST_FILE), &network.build_trust())?;
        write_toml(&self.0.join(STEWARD_CONFIG_FILE), &network.build_client_config())?;
        network.write(&self.0.join(JOINED_FILE), &key)?;
        network.write(&network_file, &key)?;
        Ok(network)
    }

    /// Generates the next key unless it exists, and returns the party as it will be with that key.
    pub fn start_key_rotation(self) -> Result<Party, AdminError> {
        let network = Network::read(&self.0.join(NETWORK_FILE))?;
        let party = self.find_enrollment(&network, KEY_FILE)?.party.clone();
        Ok(Party { public_key: self.read_or_generate_key(NEXT_KEY_FILE)?.public_key(), ..party })
    }

    /// Writes or updates the party's configuration from `network_file`, and completes a rotation
    /// whose key that file enrolls.
    ///
    /// The first call needs `network_id`. Later files must be of the same network, and not older.
    pub fn join_network(
        self,
        network_file: &Path,
        network_id: Option<NetworkId>,
    ) -> Result<JoinOutcome, AdminError> {
        let (network, file_content) = Network::read_with_content(network_file)?;
        let previous = self.read_joined_network(network_file)?;
        let trust: Option<Trust> = ignore_missing_file(read_toml(&self.0.join(TRUST_FILE)))?;
        let (network, previous) = (&network, previous.as_ref());
        check_succession(previous, network, [network_id, trust.as_ref().map(Trust::network)])?;
        if trust.as_ref().is_some_and(|trust| !trust.is_steward_current(&network.key_set.body)) {
            return Err(AdminError::ReplacedSteward);
        }
        // Without the file of the last join, only the trust file shows its age.
        if let (None, Some(trust)) = (previous, &trust)
            && (network.key_set.body.epoch.number < trust.epoch
                || network.key_set.body.epoch.number == trust.epoch
                    && network.key_set_end_indexes.len() < trust.key_set_end_indexes.len())
        {
            return Err(AdminError::OutdatedNetworkFile);
        }

        let next_enrollment = match self.find_enrollment(network, NEXT_KEY_FILE) {
            Err(AdminError::File(error)) if !error.is_not_found() => return Err(error.into()),
            result => result.ok(),
        };
        let enrollment =
            next_enrollment.map_or_else(|| self.find_enrollment(network, KEY_FILE), Ok)?;
        if enrollment.is_revoked {
            return Err(AdminError::Revoked(enrollment.party.name.clone()));
        }
        let role = &enrollment.party.role;
        match previous {
            None if trust.is_some() => self.check_file_age(network, role)?,
            // Only servers connect to registry nodes.
            Some(previous)
                if role.get_addresses()[0].is_some() && !has_later_anchor(previous, network) =>
            {
                check_node_moves(previous, network)?
            }
            _ => {}
        }
        let config_file = self.write_configuration(previous, network, enrollment)?;
        for name in [NETWORK_FILE, JOINED_FILE] {
            write_atomically(&self.0.join(name), &file_content)?;
        }
        if next_enrollment.is_some() {
            let key_file = self.0.join(KEY_FILE);
            std::fs::rename(self.0.join(NEXT_KEY_FILE), &key_file)
                .map_err(FileError::with_path(&key_file))?;
            sync_directory(self.0)?;
        }
        Ok(JoinOutcome {
            enrollment: enrollment.clone(),
            config_file,
            has_new_key: next_enrollment.is_some(),
            lacks_origin_marker: matches!(role, PartyRole::Registry { .. })
                && previous.is_none()
                && network.checkpoint_size == 0
                && !self.get_origin_marker(enrollment.party.public_key).exists(),
        })
    }

    /// Returns the file of the last join. Earlier programs kept it only as [`NETWORK_FILE`], which
    /// a download to `network_file` may have replaced.
    fn read_joined_network(self, network_file: &Path) -> Result<Option<Network>, FileError> {
        let (path, joined) = (self.0.join(NETWORK_FILE), Network::read(&self.0.join(JOINED_FILE)));
        match ignore_missing_file(joined)? {
            None if network_file.canonicalize().ok() != path.canonicalize().ok() => {
                ignore_missing_file(Network::read(&path))
            }
            joined => Ok(joined),
        }
    }

    /// Without the file of the last join, fails if `next` may be older and would change the
    /// configured servers. Each join rewrites both files, and a revision is a time of writing.
    fn check_file_age(self, next: &Network, role: &PartyRole) -> Result<(), AdminError> {
        let config_file = self.get_config_file(role);
        if !config_file.exists() {
            return Ok(());
        }
        let is_modified_later = |path: &Path| {
            let time = path.metadata().and_then(|metadata| metadata.modified());
            time.map(|time| convert_to_unix_ms(time) > next.revision)
                .map_err(FileError::with_path(path))
        };
        if is_modified_later(&self.0.join(TRUST_FILE))?
            && is_modified_later(&config_file)?
            && !next.has_configured_servers(&config_file)?
        {
            return Err(AdminError::PossiblyOutdatedNetworkFile);
        }
        Ok(())
    }

    fn get_config_file(self, role: &PartyRole) -> PathBuf {
        self.0.join(role.name()).with_extension("toml")
    }

    fn write_configuration(
        self,
        previous: Option<&Network>,
        next: &Network,
        &Enrollment { id, party: Party { ref role, public_key, .. }, .. }: &Enrollment,
    ) -> Result<PathBuf, AdminError> {
        let path = self.get_config_file(role);
        update_config_file(&self.0.join(TRUST_FILE), previous, next, Network::build_trust)?;
        match role {
            PartyRole::Registry { .. } => {
                // Otherwise the node may have run, with data that this directory lacks.
                if previous.is_none()
                    && !path.exists()
                    && next.checkpoint_size == 0
                    && self.get_origin_marker(public_key).exists()
                {
                    create_usage_marker(&self.0.join(KEY_FILE), next.id())?;
                }
                write_genesis_file(&self.0.join(GENESIS_FILE), &next.genesis)?;
                write_toml(&self.0.join(KEY_SET_FILE), &next.key_set)?;
                let build = |network: &Network| network.build_registry_config(id as usize);
                update_config_file(&path, previous, next, build)
            }
            PartyRole::Coordinator { address } => {
                let build = |network: &Network| network.build_coordinator_config(address);
                update_config_file(&path, previous, next, build)
            }
            PartyRole::Certifier { address } => {
                let build = |network: &Network| network.build_certifier_config(address);
                update_config_file(&path, previous, next, build)
            }
            PartyRole::Owner { .. } => {
                // A new secret would invalidate the committed rows, so a lost one must be noticed.
                if previous.is_none() && !path.exists() {
                    self.read_or_generate_key(ROW_SECRET_FILE)?;
                }
                let build = |network: &Network| network.build_owner_config(OwnerId(id));
                update_config_file(&path, previous, next, build)
            }
            PartyRole::Analyst | PartyRole::Auditor => {
                update_config_file(&path, previous, next, Network::build_client_config)
            }
        }?;
        Ok(path)
    }

    fn find_enrollment<'a>(
        self,
        network: &'a Network,
        key_file: &str,
    ) -> Result<&'a Enrollment, AdminError> {
        let public_key = read_secret_key(&self.0.join(key_file))?.public_key();
        network.membership.find_key(&public_key).ok_or(AdminError::NotEnrolled(public_key))
    }

    fn read_or_generate_key(self, key_file: &str) -> Result<SecretKey, FileError> {
        read_or_generate_key(&self.0.join(key_file))
    }
}

/// Returns the key in `path`. If that file is missing, it is created with its directory.
pub fn read_or_generate_key(path: &Path) -> Result<SecretKey, FileError> {
    match read_secret_key(path) {
        Err(error) if error.is_not_found() => {
            create_private_directory(&resolve_path(path, "".as_ref()))?;
            let key = generate_secret_key();
            write_secret_key(path, &key).map(|()| key)
        }
        result => result,
    }
}

pub(crate) fn ignore_missing_file<T>(result: Result<T, FileError>) -> Result<Option<T>, FileError> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

fn check_succession(
    previous: Option<&Network>,
    next: &Network,
    [given_id, trusted_id]: [Option<NetworkId>; 2],
) -> Result<(), AdminError> {
    let expected_ids = [given_id, trusted_id, previous.map(Network::id)];
    if expected_ids == [None; 3] {
        return Err(AdminError::MissingNetworkId);
    }
    if let Some(expected) = expected_ids.into_iter().flatten().find(|&id| id != next.id()) {
        return Err(AdminError::WrongNetwork(expected.0));
    }
    if let Some(previous) = previous {
        if !next.key_set.body.continues_steward(&previous.key_set.body) {
            return Err(AdminError::ReplacedSteward);
        }
        // A stolen key can have signed any revision and any key set.
        if has_later_anchor(previous, next) {
            return Ok(());
        }
    }
    if previous.is_some_and(|previous| next.revision < previous.revision) {
        return Err(AdminError::OutdatedNetworkFile);
    }
    // A steward from a backup can sign the same keys again under their sequence.
    if let Some(Network { key_set, .. }) = previous
        && let [known, offered] = [key_set, &next.key_set].map(|signed| &signed.body)
        && (offered.sequence < known.sequence && !offered.has_later_epoch(known)
            || offered.epoch < known.epoch
            || offered.sequence == known.sequence
                && (&offered.keys, offered.epoch) != (&known.keys, known.epoch))
    {
        return Err(AdminError::RevertedKeySet(key_set.body.sequence));
    }
    Ok(())
}

fn has_later_anchor(previous: &Network, next: &Network) -> bool {
    next.key_set.body.steward.count_anchors() > previous.key_set.body.steward.count_anchors()
}

/// Fails if `next` moves a node with an earlier statement than that of `previous`. Earlier releases
/// signed no key set for a move that was made offline.
fn check_node_moves(previous: &Network, next: &Network) -> Result<(), AdminError> {
    for (node, key) in next.iter_nodes() {
        let known = previous.iter_nodes().find(|(known, _)| known.id == node.id);
        let Some((known, known_key)) = known else { continue };
        // A new key name shows a later move, whatever its sequence.
        if node.party.role != known.party.role
            && node.sequence < known.sequence
            && key.name == known_key.name
        {
            return Err(AdminError::RevertedAddress(node.party.name.clone()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;
    use vfq_client::ClientConfig;

    use super::*;

    /// An analyst that is enrolled and has not joined yet.
    struct Fixture {
        directory: TempDir,
        steward_key: SecretKey,
        rows: Vec<RosterRow>,
        network: Network,
    }

    impl Fixture {
        fn new() -> Self {
            let (directory, steward_key) = (TempDir::new().unwrap(), generate_secret_key());
            let roles = [
                PartyRole::new_registry("r0:7000", None).unwrap(),
                PartyRole::Coordinator { address: "c0:7100".into() },
                PartyRole::Analyst,
            ];
            let initialize = |role: PartyRole| {
                let path = directory.path().join(role.name());
                PartyDirectory(&path).initialize_party(role.name().into(), role).unwrap().into()
            };
            let rows = Vec::from(roles.map(initialize));
            let network = Network::create("origin", &steward_key, &rows, |_| {}).unwrap();
            Self { directory, steward_key, rows, network }
        }

        fn get_path(&self, name: &str) -> PathBuf {
            self.directory.path().join("analyst").join(name)
        }

        fn join_network(
            &self,
            network: &Network,
            id: Option<NetworkId>,
        ) -> Result<JoinOutcome, AdminError> {
            let path = self.directory.path().join("received");
            network.write(&path, &self.steward_key).unwrap();
            PartyDirectory(&self.get_path("")).join_network(&path, id)
        }

        fn rotate_party(&mut self, party: Party) {
            let mut changes =
                self.network.membership.plan_rotations(&[party.into()], false).unwrap();
            self.network.membership.insert(changes.remove(0).enrollment);
            self.network.advance_revision();
        }
    }

    #[test]
    fn refuses_a_foreign_forged_or_older_network_file() {
        let mut fixture = Fixture::new();
        let (older, id) = (fixture.network.clone(), Some(fixture.network.id()));
        fixture.network.advance_revision();
        let foreign =
            Network::create("other", &fixture.steward_key, &fixture.rows, |_| {}).unwrap();
        assert!(matches!(fixture.join_network(&older, None), Err(AdminError::MissingNetworkId)));
        assert!(matches!(fixture.join_network(&foreign, id), Err(AdminError::WrongNetwork(_))));
        assert!(!fixture.get_path(TRUST_FILE).exists());

        fixture.join_network(&fixture.network, id).unwrap();
        let result = fixture.join_network(&foreign, Some(foreign.id()));
        assert!(matches!(result, Err(AdminError::WrongNetwork(_))));
        assert!(matches!(fixture.join_network(&older, None), Err(AdminError::OutdatedNetworkFile)));
        fixture.steward_key = generate_secret_key();
        let error = fixture.join_network(&fixture.network, id).unwrap_err();
        assert!(error.to_string().contains("signature is invalid"), "{error}");
    }

    #[test]
    fn refuses_a_foreign_or_older_file_that_has_replaced_the_copy_in_the_directory() {
        let mut fixture = Fixture::new();
        let (older, id) = (fixture.network.clone(), Some(fixture.network.id()));
        fixture.network.advance_revision();
        let foreign =
            Network::create("other", &fixture.steward_key, &fixture.rows, |_| {}).unwrap();
        let join_in_place = |network: &Network, id| {
            let path = fixture.get_path(NETWORK_FILE);
            network.write(&path, &fixture.steward_key).unwrap();
            PartyDirectory(&fixture.get_path("")).join_network(&path, id)
        };
        assert!(matches!(join_in_place(&foreign, None), Err(AdminError::MissingNetworkId)));
        join_in_place(&fixture.network, id).unwrap();
        assert!(matches!(join_in_place(&older, None), Err(AdminError::OutdatedNetworkFile)));
        assert!(matches!(join_in_place(&foreign, None), Err(AdminError::WrongNetwork(_))));
        // Earlier programs kept no second copy.
        fs::remove_file(fixture.get_path(JOINED_FILE)).unwrap();
        assert!(matches!(join_in_place(&foreign, None), Err(AdminError::WrongNetwork(_))));
        join_in_place(&fixture.network, None).unwrap();
    }

    /// Joins with the result of `change` as an earlier program did, and then in place with the
    /// network file from before `change`.
    fn join_with_older_file_after_upgrade(
        change: impl FnOnce(&mut Network),
    ) -> Result<JoinOutcome, AdminError> {
        let mut fixture = Fixture::new();
        fixture.network.revision -= 60_000;
        let mut newer = fixture.network.clone();
        change(&mut newer);
        newer.advance_revision();
        fixture.join_network(&newer, Some(newer.id())).unwrap();
        fs::remove_file(fixture.get_path(JOINED_FILE)).unwrap();
        let path = fixture.get_path(NETWORK_FILE);
        fixture.network.write(&path, &fixture.steward_key).unwrap();
        PartyDirectory(&fixture.get_path("")).join_network(&path, None)
    }

    #[test]
    fn first_join_in_place_refuses_a_file_that_is_older_than_the_trust_file() {
        let changes: [fn(&mut Network); 2] = [
            |network| network.key_set.body.epoch.number = 1,
            |network| network.key_set_end_indexes.push(9),
        ];
        for change in changes {
            let result = join_with_older_file_after_upgrade(change);
            assert!(matches!(result, Err(AdminError::OutdatedNetworkFile)));
        }
    }

    #[test]
    fn first_join_in_place_refuses_an_older_file_with_the_same_key_set() {
        let result = join_with_older_file_after_upgrade(|network| {
            let mut coordinator = network.membership.iter().nth(1).unwrap().clone();
            coordinator.party.public_key = generate_secret_key().public_key();
            network.membership.insert(coordinator);
        });
        assert!(matches!(result, Err(AdminError::PossiblyOutdatedNetworkFile)));
        // The directory cannot tell this file from that of the last join, and it changes nothing.
        join_with_older_file_after_upgrade(|_| {}).unwrap();
    }

    #[test]
    fn refuses_a_later_file_with_an_earlier_key_set() {
        let mut fixture = Fixture::new();
        let mut rotated = fixture.network.clone();
        rotated.key_set.body.sequence = 1;
        fixture.join_network(&rotated, Some(rotated.id())).unwrap();
        fixture.network.advance_revision();
        let result = fixture.join_network(&fixture.network, None);
        assert!(matches!(result, Err(AdminError::RevertedKeySet(1))));
    }

    #[test]
    fn updates_the_configuration_and_keeps_edits_without_the_previous_network_file() {
        for is_in_place in [false, true] {
            let mut fixture = Fixture::new();
            let id = Some(fixture.network.id());
            let config_file = fixture.join_network(&fixture.network, id).unwrap().config_file;
            let text = fs::read_to_string(&config_file).unwrap();
            fs::write(&config_file, text.replace("\"session\"", "\"mine\"")).unwrap();
            let role = PartyRole::Coordinator { address: "moved:7100".into() };
            fixture.rotate_party(Party { role, ..fixture.rows[1].party.clone() });
            for name in [NETWORK_FILE, JOINED_FILE] {
                fs::remove_file(fixture.get_path(name)).unwrap();
            }
            let path = fixture.get_path(if is_in_place { NETWORK_FILE } else { "received" });
            fixture.network.write(&path, &fixture.steward_key).unwrap();
            PartyDirectory(&fixture.get_path("")).join_network(&path, id).unwrap();
            let text = fs::read_to_string(&config_file).unwrap();
            assert!(text.contains("mine") && text.contains("moved:7100"), "{text}");
        }
    }

    #[test]
    fn keeps_the_old_key_until_the_new_one_is_enrolled_and_keeps_local_edits() {
        let mut fixture = Fixture::new();
        let joined = fixture.join_network(&fixture.network, Some(fixture.network.id())).unwrap();
        let text = fs::read_to_string(&joined.config_file).unwrap();
        fs::write(&joined.config_file, text.replace("\"session\"", "\"mine\" # note")).unwrap();

        let path = fixture.get_path("");
        let next = PartyDirectory(&path).start_key_rotation().unwrap();
        assert_eq!(PartyDirectory(&path).start_key_rotation().unwrap(), next);
        let read_key = || read_secret_key(&path.join(KEY_FILE)).unwrap().public_key();
        fixture.join_network(&fixture.network, None).unwrap();
        assert_eq!(read_key(), joined.enrollment.party.public_key);

        let role = PartyRole::Coordinator { address: "moved:7100".into() };
        fixture.rotate_party(Party { role, ..fixture.rows[1].party.clone() });
        fixture.rotate_party(next.clone());
        assert!(fixture.join_network(&fixture.network, None).unwrap().has_new_key);
        assert_eq!(read_key(), next.public_key);
        assert!(fs::read_to_string(&joined.config_file).unwrap().contains("\"mine\" # note"));
        let config = ClientConfig::read(&joined.config_file).unwrap();
        assert_eq!(config.coordinators, fixture.network.membership.list_coordinators());
    }
}
