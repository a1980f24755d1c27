//! Generates the keys, the genesis and the configuration files of a new cluster.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use vfq_client::ClientConfig;
use vfq_coordinator::CoordinatorConfig;
use vfq_core::checkpoint::VerifierKey;
use vfq_core::default_catalog::build_default_views;
use vfq_core::entry::{Genesis, MemberEnrollment, OwnerEnrollment, Role};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{SecretKey, Signed};
use vfq_files::{create_private_directory, generate_secret_key, write_secret_key, write_toml};
use vfq_net::Endpoint;
use vfq_registry::{RegistryConfig, write_genesis_file};
use vfq_verify::Trust;

use super::directory::{
    ClusterDirectory, MANIFEST_VERSION, Manifest, ProcessKind, ProcessSpec, TRUST_FILE,
    get_relative_data_directory, get_relative_key_file, get_relative_run_path,
};
use super::ports::PortAllocator;
use super::settings::{ClusterSettings, LoadSettings, OWNER_REGIONS, Placement};
use crate::data::Dataset;
use crate::time::read_unix_time_ms;

/// The `max_rows` in every owner's enrollment, unless its history needs more.
pub(super) const MAX_OWNER_ROWS: u64 = 100_000_000;
/// Names the directory of a registry node's restart mark.
pub(crate) const MARK_EXTENSION: &str = "mark";
const AUDITOR_NAME: &str = "auditor";
const GENESIS_FILE: &str = "genesis.bin";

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
            version: MANIFEST_VERSION,
            load_start_ms: read_unix_time_ms(),
            load,
            settings,
            coordinators: Vec::new(),
            processes: Vec::new(),
        };
        let mut directory = Self { path, manifest, dataset, _ports: Arc::default() };
        let mut addresses =
            AddressAllocator { placement, ports: PortAllocator::default(), count: 0 };
        let [registry_hosts, coordinator_hosts, owner_hosts] = match placement {
            Placement::Local => [&[][..]; 3],
            Placement::Remote(hosts) => {
                [&hosts.registry_hosts[..], &hosts.coordinator_hosts, &hosts.owner_hosts]
            }
        };
        let registry_nodes = directory.add_registry_nodes(registry_hosts, &mut addresses)?;
        let (registry_keys, registry_endpoints): (_, Vec<_>) = registry_nodes.into_iter().unzip();
        directory.add_coordinators(coordinator_hosts, &mut addresses, &registry_endpoints)?;
        directory.add_owner_hosts(owner_hosts);
        directory.add_process(
            AUDITOR_NAME.into(),
            select_host(coordinator_hosts, 0),
            ProcessKind::Auditor,
        );
        directory.write_genesis(registry_keys)?;
        for name in ["analyst", AUDITOR_NAME, "steward"] {
            directory.write_client_config(name)?;
        }
        directory.write_manifest()?;
        Ok(Self { _ports: Arc::new(addresses.ports), ..directory })
    }

    pub(super) fn generate_key(&self, name: &str) -> anyhow::Result<SecretKey> {
        let key = generate_secret_key();
        write_secret_key(&self.path.join(get_relative_key_file(name)), &key)?;
        Ok(key)
    }

    fn add_registry_nodes(
        &mut self,
        hosts: &[String],
        addresses: &mut AddressAllocator<'_>,
    ) -> anyhow::Result<Vec<(VerifierKey, Endpoint)>> {
        let peers: Vec<Address> = (0..self.settings().registry_node_count)
            .map(|index| addresses.allocate_address(select_host(hosts, index)))
            .collect::<anyhow::Result<_>>()?;
        let is_log_public =
            matches!(addresses.placement, Placement::Remote(hosts) if hosts.is_log_public);
        let mut nodes = Vec::new();
        for (node_index, peer) in peers.iter().enumerate() {
            let (name, host) = (format!("registry-{node_index}"), select_host(hosts, node_index));
            let client = addresses.allocate_address(host)?;
            let http = addresses.allocate_address(host.filter(|_| is_log_public))?;
            let config = RegistryConfig {
                node_index,
                secret_key_file: get_relative_key_file(&name),
                genesis_file: GENESIS_FILE.into(),
                key_set_file: None,
                data_directory: get_relative_data_directory(&name),
                mark_directory: Some(get_relative_run_path(&name, MARK_EXTENSION)),
                listen_address: client.listen,
                peer_listen_address: peer.listen.clone(),
                http_listen_address: http.listen,
                peer_addresses: peers.iter().map(|peer| peer.advertised.clone()).collect(),
                min_signature_count: None,
            };
            write_toml(&self.get_config_file(&name), &config)?;
            let public_key = self.generate_key(&name)?.public_key();
            let key = VerifierKey { name: name.clone(), public_key };
            let log_url = format!("http://{}", http.advertised);
            self.add_process(
                name,
                host,
                ProcessKind::Registry { log_url, verifier_key: key.to_string() },
            );
            nodes.push((key, Endpoint { address: client.advertised, public_key }));
        }
        Ok(nodes)
    }

    fn add_coordinators(
        &mut self,
        hosts: &[String],
        addresses: &mut AddressAllocator<'_>,
        registry_nodes: &[Endpoint],
    ) -> anyhow::Result<()> {
        for index in 0..self.settings().coordinator_count {
            let (name, host) = (format!("coordinator-{index}"), select_host(hosts, index));
            let Address { listen, advertised: address } = addresses.allocate_address(host)?;
            let key_file = get_relative_key_file(&name);
            let config = CoordinatorConfig::new(
                key_file,
                TRUST_FILE.into(),
                listen,
                registry_nodes.to_vec(),
            );
            write_toml(&self.get_config_file(&name), &config)?;
            let public_key = self.generate_key(&name)?.public_key();
            self.manifest.coordinators.push(Endpoint { address: address.clone(), public_key });
            self.add_process(name, host, ProcessKind::Coordinator { address });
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

    /// Writes the trust file, and a genesis that enrolls every coordinator, analyst and owner.
    fn write_genesis(&self, registry_keys: Vec<VerifierKey>) -> anyhow::Result<()> {
        let steward_key = self.generate_key("steward")?;
        let origin = format!("vfq.invalid/{:016x}", rand::random::<u64>());
        let mut genesis = Genesis::new(&origin, &steward_key, registry_keys);
        let network = genesis.network();
        genesis.views = build_default_views(self.settings().get_catalog_size());
        genesis.limits = self.settings().limits;
        genesis.members = (self.enroll_members()?.into_par_iter())
            .map(|enrollment| Signed::sign(enrollment, network, &steward_key))
            .collect();
        genesis.owners = (0..self.settings().owner_count)
            .into_par_iter()
            .map(|owner| {
                Ok(Signed::sign(self.enroll_owner(OwnerId(owner))?, network, &steward_key))
            })
            .collect::<anyhow::Result<_>>()?;
        write_genesis_file(&self.path.join(GENESIS_FILE), &genesis.sign(&steward_key))?;
        Ok(write_toml(&self.path.join(TRUST_FILE), &Trust::new(&origin, steward_key.public_key()))?)
    }

    fn write_client_config(&self, name: &str) -> anyhow::Result<()> {
        let config = ClientConfig {
            key_file: get_relative_key_file(name),
            trust_file: TRUST_FILE.into(),
            session_file: (name != AUDITOR_NAME).then(|| format!("{name}.session").into()),
            coordinators: self.manifest.coordinators.clone(),
        };
        Ok(write_toml(&self.get_config_file(name), &config)?)
    }

    fn enroll_members(&self) -> anyhow::Result<Vec<MemberEnrollment>> {
        let coordinators =
            self.manifest.coordinators.iter().enumerate().map(|(index, endpoint)| {
                let role = Role::Coordinator { address: endpoint.address.clone() };
                (endpoint.public_key, format!("coordinator-{index}"), role)
            });
        let analysts: Vec<_> = ["analyst".to_owned(), AUDITOR_NAME.to_owned()]
            .into_par_iter()
            .chain(
                (0..self.settings().analyst_count)
                    .into_par_iter()
                    .map(|index| format!("analysts/{index}")),
            )
            .map(|name| Ok((self.generate_key(&name)?.public_key(), name, Role::Analyst)))
            .collect::<anyhow::Result<_>>()?;
        let members = (0..).map(MemberId).zip(coordinators.chain(analysts));
        Ok(members
            .map(|(id, (key, name, role))| MemberEnrollment::new(id, key, &name, role))
            .collect())
    }

    fn enroll_owner(&self, owner: OwnerId) -> anyhow::Result<OwnerEnrollment> {
        let public_key = self.generate_key(&format!("owners/{owner}"))?.public_key();
        let data = self.dataset.owner(owner);
        let kind = if data.is_pharmacy() { "pharmacy" } else { "clinic" };
        let max_rows = MAX_OWNER_ROWS.max(self.settings().dataset.max_rows);
        Ok(OwnerEnrollment::new(
            owner,
            public_key,
            kind,
            OWNER_REGIONS[data.region_index()],
            max_rows,
        ))
    }
}

/// Where a server binds its socket, and where others reach it.
struct Address {
    listen: String,
    advertised: String,
}

struct AddressAllocator<'a> {
    placement: &'a Placement,
    ports: PortAllocator,
    count: u16,
}

impl AddressAllocator<'_> {
    /// Allocates an address on `host`, or on the loopback interface.
    fn allocate_address(&mut self, host: Option<&str>) -> anyhow::Result<Address> {
        let port = match self.placement {
            Placement::Local => self.ports.allocate_port()?,
            Placement::Remote(hosts) => {
                hosts.first_port.checked_add(self.count).with_context(|| {
                    format!("too few ports follow the first port {}", hosts.first_port)
                })?
            }
        };
        self.count += 1;
        let format_address = |ip: IpAddr| SocketAddr::new(ip, port).to_string();
        let host = host.unwrap_or("127.0.0.1");
        Ok(match host.parse() {
            Ok(ip) => Address { listen: format_address(ip), advertised: format_address(ip) },
            // A machine often resolves its own name to a loopback address.
            Err(_) => Address {
                listen: format_address(Ipv4Addr::UNSPECIFIED.into()),
                advertised: format!("{host}:{port}"),
            },
        })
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
