//! Derives each role's configuration from the network file, and keeps such files up to date.

use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use toml_edit::DocumentMut;
use vfq_certifier::CertifierConfig;
use vfq_client::ClientConfig;
use vfq_coordinator::CoordinatorConfig;
use vfq_core::ids::OwnerId;
use vfq_files::{FileError, read_toml, write_atomically, write_toml};
use vfq_net::Endpoint;
use vfq_owner::OwnerConfig;
use vfq_registry::RegistryConfig;

use crate::Network;
use crate::party::{METRICS_PORT_OFFSET, split_address};

pub(crate) const KEY_FILE: &str = "secret.key";
/// Salts an owner's row log. It is apart from [`KEY_FILE`], which a rotation replaces.
pub(crate) const ROW_SECRET_FILE: &str = "row-secret.key";
pub(crate) const TRUST_FILE: &str = "trust.toml";
/// The `genesis_file` of a registry node.
pub const GENESIS_FILE: &str = "genesis.bin";
pub(crate) const KEY_SET_FILE: &str = "key-set.toml";

/// The configuration keys whose values describe the network, and are no local choice.
const NETWORK_KEYS: [&str; 14] = [
    "origin",
    "steward_key",
    "key_set_end_indexes",
    "replaced_registry_keys",
    "epoch",
    "steward_rotations",
    "registry_keys",
    "min_known_signatures",
    "node_index",
    "key_set_file",
    "peer_addresses",
    "registry_nodes",
    "coordinators",
    "owner_id",
];

const DATA_DIRECTORY: &str = "data";
const OWNER_METRICS_ADDRESS: &str = "127.0.0.1:7202";

/// The keys of any role's configuration that list servers.
#[derive(Default, Serialize, Deserialize)]
struct ServerLists {
    peer_addresses: Option<Vec<String>>,
    registry_nodes: Option<Vec<Endpoint>>,
    coordinators: Option<Vec<Endpoint>>,
}

/// The paths in these configurations are those of a [`PartyDirectory`](crate::PartyDirectory).
impl Network {
    /// Returns the configuration of a registry node. It does not serve the log over HTTP.
    pub fn build_registry_config(&self, node_index: usize) -> RegistryConfig {
        let node = self.membership.get_node(node_index as u8);
        let addresses = node.map(|node| node.party.role.get_addresses()).unwrap_or_default();
        let [address, peer_address] = addresses.map(Option::unwrap_or_default);
        RegistryConfig {
            node_index,
            secret_key_file: KEY_FILE.into(),
            genesis_file: GENESIS_FILE.into(),
            key_set_file: (self.key_set.body.sequence > 0).then(|| KEY_SET_FILE.into()),
            data_directory: DATA_DIRECTORY.into(),
            listen_address: get_listen_address(address),
            peer_listen_address: get_listen_address(peer_address),
            metrics_listen_address: get_metrics_address(address),
            peer_addresses: self.list_peer_addresses(),
            ..RegistryConfig::default()
        }
    }

    /// Returns the configuration of the coordinator that others reach at `address`.
    pub fn build_coordinator_config(&self, address: &str) -> CoordinatorConfig {
        let (listen_address, nodes) =
            (get_listen_address(address), self.membership.list_registry_nodes());
        CoordinatorConfig {
            metrics_listen_address: get_metrics_address(address),
            ..CoordinatorConfig::new(KEY_FILE.into(), TRUST_FILE.into(), listen_address, nodes)
        }
    }

    /// Returns the configuration of the certifier that others reach at `address`.
    pub fn build_certifier_config(&self, address: &str) -> CertifierConfig {
        CertifierConfig {
            secret_key_file: KEY_FILE.into(),
            trust_file: TRUST_FILE.into(),
            data_directory: DATA_DIRECTORY.into(),
            listen_address: get_listen_address(address),
            metrics_listen_address: get_metrics_address(address),
            registry_nodes: self.membership.list_registry_nodes(),
            ..CertifierConfig::default()
        }
    }

    /// Returns the configuration of `owner`.
    pub fn build_owner_config(&self, owner: OwnerId) -> OwnerConfig {
        let [key_file, trust_file, data] = [KEY_FILE, TRUST_FILE, DATA_DIRECTORY].map(Into::into);
        OwnerConfig {
            row_secret_file: Some(ROW_SECRET_FILE.into()),
            metrics_listen_address: Some(OWNER_METRICS_ADDRESS.into()),
            ..OwnerConfig::new(
                owner,
                key_file,
                trust_file,
                data,
                self.membership.list_coordinators(),
            )
        }
    }

    /// Returns the configuration of an analyst or of the steward.
    pub fn build_client_config(&self) -> ClientConfig {
        ClientConfig {
            key_file: KEY_FILE.into(),
            trust_file: TRUST_FILE.into(),
            session_file: Some("session".into()),
            coordinators: self.membership.list_coordinators(),
        }
    }

    /// Sets `registry_nodes` in the `config_file` of a coordinator or a certifier.
    pub fn set_registry_nodes(&self, config_file: &Path) -> Result<(), FileError> {
        let build = |network: &Self| ServerLists {
            registry_nodes: Some(network.membership.list_registry_nodes()),
            ..ServerLists::default()
        };
        update_config_file(config_file, None, self, build)
    }

    /// Returns whether `config_file`, of any role, lists exactly the servers of this network.
    pub(crate) fn has_configured_servers(&self, config_file: &Path) -> Result<bool, FileError> {
        let ServerLists { peer_addresses, registry_nodes, coordinators } = read_toml(config_file)?;
        Ok(peer_addresses.is_none_or(|list| list == self.list_peer_addresses())
            && registry_nodes.is_none_or(|list| list == self.membership.list_registry_nodes())
            && coordinators.is_none_or(|list| list == self.membership.list_coordinators()))
    }

    fn list_peer_addresses(&self) -> Vec<String> {
        (self.membership.iter())
            .filter_map(|enrollment| Some(enrollment.party.role.get_addresses()[1]?.to_owned()))
            .collect()
    }
}

/// Returns what a server binds if others dial `address`: an IP address itself, or all interfaces
/// for a name, which a machine often resolves to its loopback interface.
pub fn get_listen_address(address: &str) -> String {
    match split_address("address", address) {
        Ok((_, port)) if address.parse::<SocketAddr>().is_err() => format!("0.0.0.0:{port}"),
        _ => address.to_owned(),
    }
}

/// Writes what `build` derives from `next` to the TOML file at `path`.
///
/// In an existing file, it replaces only the top-level keys whose derived values differ between
/// `previous` and `next`. So an operator's settings and comments stay. Without `previous`, it
/// replaces the [`NETWORK_KEYS`] and adds absent keys.
pub(crate) fn update_config_file<T: Serialize>(
    path: &Path,
    previous: Option<&Network>,
    next: &Network,
    build: impl Fn(&Network) -> T,
) -> Result<(), FileError> {
    if !path.exists() {
        return write_toml(path, &build(next));
    }
    let derive = |network| {
        let text =
            toml::to_string(&build(network)).map_err(|error| FileError::invalid(path, error))?;
        text.parse::<DocumentMut>().map_err(|error| FileError::invalid(path, error))
    };
    let mut document = read_document(path)?;
    let previous = previous.map(derive).transpose()?;
    let derived = derive(next)?;
    // An empty list is omitted, and a steward from a backup can have continued with listed keys.
    if !derived.contains_key("replaced_registry_keys") {
        document.remove("replaced_registry_keys");
    }
    for (key, item) in derived.iter() {
        let is_outdated = match &previous {
            Some(previous) => {
                previous.get(key).is_none_or(|previous| previous.to_string() != item.to_string())
            }
            None => NETWORK_KEYS.contains(&key) || !document.contains_key(key),
        };
        if is_outdated {
            document[key] = item.clone();
        }
    }
    write_atomically(path, document.to_string().as_bytes())
}

/// Sets `key_file` in the configuration at `path`.
pub(crate) fn set_key_file(path: &Path, key_file: &Path) -> Result<(), FileError> {
    let mut document = read_document(path)?;
    document["key_file"] = toml_edit::value(&*key_file.to_string_lossy());
    write_atomically(path, document.to_string().as_bytes())
}

fn read_document(path: &Path) -> Result<DocumentMut, FileError> {
    let text = std::fs::read_to_string(path).map_err(FileError::with_path(path))?;
    text.parse().map_err(|error| FileError::invalid(path, error))
}

fn get_metrics_address(address: &str) -> Option<String> {
    let (_, port) = split_address("address", address).ok()?;
    Some(format!("127.0.0.1:{}", port + METRICS_PORT_OFFSET))
}
