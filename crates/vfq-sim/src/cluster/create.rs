//! Generates the keys, the genesis and the configuration files of a new cluster.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use vfq_admin::{
    DEFAULT_MAX_ROWS, GENESIS_FILE, NETWORK_FILE, Network, Party, PartyRole, RosterRow,
    get_listen_address,
};
use vfq_certifier::CertifierConfig;
use vfq_client::ClientConfig;
use vfq_coordinator::CoordinatorConfig;
use vfq_core::ids::OwnerId;
use vfq_core::keys::SecretKey;
use vfq_files::{create_private_directory, generate_secret_key, write_secret_key, write_toml};
use vfq_registry::{RegistryConfig, create_usage_marker, write_genesis_file};

use super::directory::{
    ClusterDirectory, Manifest, ProcessKind, ProcessSpec, TRUST_FILE, get_relative_data_directory,
    get_relative_key_file, get_relative_run_path,
};
use super::ports::PortAllocator;
use super::settings::{ClusterSettings, LoadSettings, OWNER_REGIONS, Placement};
use crate::data::Dataset;
use crate::time::read_unix_time_ms;

/// Each server takes a free port, and logs it.
pub(super) const METRICS_ADDRESS: &str = "127.0.0.1:0";
/// Names the directory of a registry node's restart mark.
pub(crate) const MARK_EXTENSION: &str = "mark";
/// All certifiers of a cluster on one machine share its disk.
const LOCAL_CERTIFIER_DISK_MIB: u32 = 8 << 10;
const AUDITOR_NAME: &str = "auditor";

impl ClusterDirectory {
    /// Writes a new cluster to `path`, and starts nothing.
    pub fn create(
        path: &Path,
        mut settings: ClusterSettings,
        load: LoadSettings,
        placement: &Placement,
    ) -> anyhow::Result<Self> {
        settings.validate()?;
        load.validate()?;
        let dataset = Dataset::new(settings.dataset.clone())?;
        for name in ["cluster.toml", TRUST_FILE, "keys", "data"] {
            ensure!(!path.join(name).exists(), "{} already holds {name}", path.display());
        }
        for name in ["keys/analysts", "keys/owners", "data/auditor"] {
            create_private_directory(&path.join(name))?;
        }
        let path = path.canonicalize()?;
        copy_code_lists(&path, &mut settings)?;
        let manifest = Manifest {
            load_start_ms: read_unix_time_ms(),
            load,
            settings,
            coordinators: Vec::new(),
            processes: Vec::new(),
        };
        let mut directory = Self { path, manifest, dataset, _ports: Arc::default() };
        let mut addresses =
            AddressAllocator { placement, ports: PortAllocator::default(), count: 0 };
        let [registry_hosts, coordinator_hosts, certifier_hosts, owner_hosts] = match placement {
            Placement::Local => [&[][..]; 4],
            Placement::Remote(hosts) => [
                &hosts.registry_hosts[..],
                &hosts.coordinator_hosts,
                &hosts.certifier_hosts,
                &hosts.owner_hosts,
            ],
        };
        let (mut roles, mut log_addresses) = (Vec::new(), Vec::new());
        let is_log_public = matches!(placement, Placement::Remote(hosts) if hosts.is_log_public);
        for index in 0..directory.settings().registry_node_count {
            let host = select_host(registry_hosts, index);
            let (address, peer_address) =
                (addresses.allocate_address(host)?, addresses.allocate_address(host)?);
            roles
                .push((format!("registry-{index}"), PartyRole::Registry { address, peer_address }));
            log_addresses.push(addresses.allocate_address(host.filter(|_| is_log_public))?);
        }
        for index in 0..directory.settings().coordinator_count {
            let address = addresses.allocate_address(select_host(coordinator_hosts, index))?;
            roles.push((format!("coordinator-{index}"), PartyRole::Coordinator { address }));
        }
        let certifier_addresses = (0..directory.settings().certifier_count)
            .map(|index| addresses.allocate_address(select_host(certifier_hosts, index)))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let network = directory.create_network(roles, &certifier_addresses)?;
        for (index, log_address) in log_addresses.iter().enumerate() {
            let config = RegistryConfig { is_log_public, ..network.build_registry_config(index) };
            let process = directory.write_registry_config(
                &network,
                config,
                select_host(registry_hosts, index),
                log_address,
            )?;
            directory.manifest.processes.push(process);
        }
        directory.add_coordinators(&network, coordinator_hosts)?;
        directory.add_certifiers(&network, certifier_addresses, certifier_hosts)?;
        directory.add_owner_hosts(owner_hosts);
        directory.add_process(
            AUDITOR_NAME.into(),
            select_host(coordinator_hosts, 0),
            ProcessKind::Auditor,
        );
        for name in ["analyst", AUDITOR_NAME, "steward"] {
            directory.write_client_config(&network, name)?;
        }
        directory.write_manifest()?;
        Ok(Self { _ports: Arc::new(addresses.ports), ..directory })
    }

    pub(super) fn generate_key(&self, name: &str) -> anyhow::Result<SecretKey> {
        let key = generate_secret_key();
        write_secret_key(&self.path.join(get_relative_key_file(name)), &key)?;
        Ok(key)
    }

    pub(super) fn write_registry_config(
        &self,
        network: &Network,
        config: RegistryConfig,
        host: Option<&str>,
        log_address: &str,
    ) -> anyhow::Result<ProcessSpec> {
        let key = network.key_set().body.get_node(config.node_index).context("unknown node")?.key;
        let config = RegistryConfig {
            secret_key_file: get_relative_key_file(&key.name),
            data_directory: get_relative_data_directory(&key.name),
            mark_directory: Some(get_relative_run_path(&key.name, MARK_EXTENSION)),
            http_listen_address: Some(get_listen_address(log_address)),
            metrics_listen_address: Some(METRICS_ADDRESS.into()),
            ..config
        };
        write_toml(&self.get_config_file(&key.name), &config)?;
        let (log_url, verifier_key) = (format!("http://{log_address}"), key.to_string());
        let kind = ProcessKind::Registry { log_url, verifier_key };
        Ok(ProcessSpec { name: key.name, host: host.map(str::to_owned), kind })
    }

    fn add_coordinators(&mut self, network: &Network, hosts: &[String]) -> anyhow::Result<()> {
        for (index, endpoint) in network.membership.list_coordinators().into_iter().enumerate() {
            let (name, address) = (format!("coordinator-{index}"), endpoint.address.clone());
            let config = CoordinatorConfig {
                secret_key_file: get_relative_key_file(&name),
                metrics_listen_address: Some(METRICS_ADDRESS.into()),
                ..network.build_coordinator_config(&address)
            };
            write_toml(&self.get_config_file(&name), &config)?;
            self.manifest.coordinators.push(endpoint);
            self.add_process(name, select_host(hosts, index), ProcessKind::Coordinator { address });
        }
        Ok(())
    }

    fn add_certifiers(
        &mut self,
        network: &Network,
        addresses: Vec<String>,
        hosts: &[String],
    ) -> anyhow::Result<()> {
        // Linux ranks threads only within a session, and each process has its own.
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let thread_count = NonZero::new(core_count.div_ceil(addresses.len().max(1)));
        for (index, address) in addresses.into_iter().enumerate() {
            let name = format!("certifier-{index}");
            let config = CertifierConfig {
                secret_key_file: get_relative_key_file(&name),
                data_directory: get_relative_data_directory(&name),
                metrics_listen_address: Some(METRICS_ADDRESS.into()),
                max_disk_mib: NonZero::new(LOCAL_CERTIFIER_DISK_MIB).filter(|_| hosts.is_empty()),
                thread_count: thread_count.filter(|_| hosts.is_empty()),
                ..network.build_certifier_config(&address)
            };
            write_toml(&self.get_config_file(&name), &config)?;
            self.add_process(name, select_host(hosts, index), ProcessKind::Certifier { address });
        }
        Ok(())
    }

    /// Divides the owners evenly among the fewest processes that give each host an equal number.
    fn add_owner_hosts(&mut self, hosts: &[String]) {
        let owner_count = self.settings().owner_count as usize;
        let process_count = owner_count
            .div_ceil(self.settings().owners_per_process as usize)
            .next_multiple_of(hosts.len().max(1))
            .min(owner_count);
        let get_first_owner = |index| (index * owner_count / process_count) as u32;
        for index in 0..process_count {
            let owners = get_first_owner(index)..get_first_owner(index + 1);
            let host = select_host(hosts, index);
            self.add_process(format!("owners-{index}"), host, ProcessKind::OwnerHost { owners });
        }
    }

    fn add_process(&mut self, name: String, host: Option<&str>, kind: ProcessKind) {
        self.manifest.processes.push(ProcessSpec { name, host: host.map(str::to_owned), kind });
    }

    /// Generates the keys of `servers`, the analysts, the certifiers and the owners, and enrolls them
    /// in a genesis.
    fn create_network(
        &self,
        servers: Vec<(String, PartyRole)>,
        certifier_addresses: &[String],
    ) -> anyhow::Result<Network> {
        let settings = self.settings();
        let analyst_names = (0..settings.analyst_count).map(|index| format!("analysts/{index}"));
        let analyst_names =
            ["analyst".into(), AUDITOR_NAME.into()].into_iter().chain(analyst_names);
        let analysts = analyst_names.map(|name| {
            let role = if name == AUDITOR_NAME { PartyRole::Auditor } else { PartyRole::Analyst };
            (name, role)
        });
        let certifiers = certifier_addresses.iter().cloned().enumerate();
        let certifiers = certifiers.map(|(index, address)| {
            (format!("certifier-{index}"), PartyRole::Certifier { address })
        });
        let owners = (0..settings.owner_count).into_par_iter().map(OwnerId);
        let rows: Vec<RosterRow> =
            (servers.into_iter().chain(analysts).chain(certifiers).collect::<Vec<_>>())
                .into_par_iter()
                .chain(owners.map(|owner| (format!("owners/{owner}"), self.describe_owner(owner))))
                .map(|(name, role)| {
                    let public_key = self.generate_key(&name)?.public_key();
                    Ok(Party { name, public_key, role }.into())
                })
                .collect::<anyhow::Result<_>>()?;
        let steward_key = self.generate_key("steward")?;
        let origin = format!("vfq.invalid/{:016x}", rand::random::<u64>());
        let network = Network::create(&origin, &steward_key, &rows, |genesis| {
            genesis.limits = settings.limits;
        })?;
        network.write(&self.path.join(NETWORK_FILE), &steward_key)?;
        write_genesis_file(&self.path.join(GENESIS_FILE), &network.genesis)?;
        for key in &network.key_set().body.keys {
            create_usage_marker(&self.path.join(get_relative_key_file(&key.name)), network.id())?;
        }
        write_toml(&self.path.join(TRUST_FILE), &network.build_trust())?;
        Ok(network)
    }

    fn write_client_config(&self, network: &Network, name: &str) -> anyhow::Result<()> {
        let config = ClientConfig {
            key_file: get_relative_key_file(name),
            session_file: (name != AUDITOR_NAME).then(|| format!("{name}.session").into()),
            ..network.build_client_config()
        };
        Ok(write_toml(&self.get_config_file(name), &config)?)
    }

    fn describe_owner(&self, owner: OwnerId) -> PartyRole {
        let data = self.dataset.owner(owner);
        PartyRole::Owner {
            kind: if data.is_pharmacy() { "pharmacy" } else { "clinic" }.into(),
            region: OWNER_REGIONS[data.region_index()].into(),
            max_rows: Some(DEFAULT_MAX_ROWS.max(self.settings().dataset.max_rows)),
        }
    }
}

struct AddressAllocator<'a> {
    placement: &'a Placement,
    ports: PortAllocator,
    count: u16,
}

impl AddressAllocator<'_> {
    /// Allocates an address on `host`, or on the loopback interface.
    fn allocate_address(&mut self, host: Option<&str>) -> anyhow::Result<String> {
        let port = match self.placement {
            Placement::Local => self.ports.allocate_port()?,
            Placement::Remote(hosts) => {
                hosts.first_port.checked_add(self.count).with_context(|| {
                    format!("too few ports follow the first port {}", hosts.first_port)
                })?
            }
        };
        self.count += 1;
        let host = host.unwrap_or("127.0.0.1");
        Ok(host
            .parse()
            .map_or_else(|_| format!("{host}:{port}"), |ip| SocketAddr::new(ip, port).to_string()))
    }
}

fn select_host(hosts: &[String], process_index: usize) -> Option<&str> {
    process_index.checked_rem(hosts.len()).map(|index| hosts[index].as_str())
}

/// Copies the code lists into `path`, since owners regenerate their history from them at each
/// start.
fn copy_code_lists(path: &Path, settings: &mut ClusterSettings) -> anyhow::Result<()> {
    let dataset = &mut settings.dataset;
    for (file, name) in [
        (&mut dataset.diagnosis_codes, "diagnosis-code-list.csv"),
        (&mut dataset.drug_codes, "drug-code-list.csv"),
    ] {
        if let Some(file) = file {
            vfq_files::write_atomically(&path.join(name), &fs::read(&file)?)?;
            *file = name.into();
        }
    }
    Ok(())
}
