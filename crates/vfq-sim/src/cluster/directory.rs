//! The layout of a cluster directory, and its manifest.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use vfq_client::ClientConfig;
use vfq_core::ids::OwnerId;
use vfq_files::{read_toml, write_toml};
use vfq_net::Endpoint;
use vfq_owner::OwnerConfig;
use vfq_verify::Trust;

use super::ports::PortAllocator;
use super::settings::{ClusterSettings, LoadSettings};
use crate::data::Dataset;

pub(super) const TRUST_FILE: &str = "trust.toml";
const MANIFEST_FILE: &str = "cluster.toml";
/// Thousands of simulated owners share one disk.
const SIMULATED_QUERY_LOG_BYTES: u64 = 512 << 10;

/// The keys, configurations and data of one cluster.
#[derive(Clone)]
pub struct ClusterDirectory {
    pub(super) path: PathBuf,
    pub(super) manifest: Manifest,
    pub(super) dataset: Dataset,
    /// Reserves the ports of a cluster that this process has created.
    pub(super) _ports: Arc<PortAllocator>,
}

/// The content of `cluster.toml`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// When `load` took effect, in milliseconds since 1970. Owner hosts derive their schedules from
    /// it, so they agree without communicating.
    pub load_start_ms: u64,
    pub load: LoadSettings,
    pub settings: ClusterSettings,
    pub coordinators: Vec<Endpoint>,
    pub processes: Vec<ProcessSpec>,
}

/// One process of a cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessSpec {
    /// Names the process and its files, such as `registry-0`.
    pub name: String,
    /// The machine that runs it, or `None` in a cluster on one machine.
    pub host: Option<String>,
    /// What the process runs.
    #[serde(flatten)]
    pub kind: ProcessKind,
}

/// What a process runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, strum::EnumIs)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum ProcessKind {
    /// A registry node.
    Registry {
        /// Where it serves the log over HTTP.
        log_url: String,
        /// Its signed-note key.
        verifier_key: String,
    },
    /// A coordinator.
    Coordinator {
        /// Where owners and analysts reach it.
        address: String,
    },
    /// A certifier.
    Certifier {
        /// Where coordinators and the other certifiers reach it.
        address: String,
    },
    /// Simulated owners.
    OwnerHost {
        /// Their identifiers.
        owners: Range<u32>,
    },
    /// One owner that stores all of its rows.
    StandaloneOwner {
        /// Its identifier.
        owner: OwnerId,
    },
    /// `vfq audit`.
    Auditor,
}

impl ClusterDirectory {
    /// Returns whether `path` holds a cluster.
    pub fn exists(path: &Path) -> bool {
        path.join(MANIFEST_FILE).exists()
    }

    /// Opens the cluster in `path`.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        ensure!(Self::exists(path), "{} holds no cluster; run `vfq cluster up`", path.display());
        let path = path.canonicalize()?;
        let manifest = read_manifest(&path)?;
        let dataset = open_dataset(&path, &manifest.settings)?;
        Ok(Self { path, manifest, dataset, _ports: Arc::default() })
    }

    /// Returns the absolute path of the directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the settings with which the cluster was created.
    pub fn settings(&self) -> &ClusterSettings {
        &self.manifest.settings
    }

    /// Returns the simulated owners' rows.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    /// Returns every process: registry nodes, coordinators, certifiers, owner hosts, the auditor and added
    /// owners.
    pub fn processes(&self) -> &[ProcessSpec] {
        &self.manifest.processes
    }

    /// Returns the process called `name`.
    pub fn find_process(&self, name: &str) -> anyhow::Result<&ProcessSpec> {
        self.processes().iter().find(|process| process.name == name).with_context(|| {
            let names: Vec<&str> = self.processes().iter().map(|process| &*process.name).collect();
            format!("the cluster has no process {name:?}; its processes are {}", names.join(", "))
        })
    }

    /// Returns the load settings, and when they took effect in milliseconds since 1970.
    pub fn get_load(&self) -> (LoadSettings, u64) {
        (self.manifest.load, self.manifest.load_start_ms)
    }

    /// Stores `load`. Running owner hosts that share this directory follow it.
    pub fn set_load(&mut self, load: LoadSettings) -> anyhow::Result<()> {
        load.validate()?;
        self.update_manifest(|manifest| {
            if manifest.load != load {
                (manifest.load, manifest.load_start_ms) = (load, crate::time::read_unix_time_ms());
            }
        })
    }

    /// Reads the changes that other processes have made to the manifest.
    pub fn reload(&mut self) -> anyhow::Result<()> {
        self.manifest = read_manifest(&self.path)?;
        Ok(())
    }

    /// Reads the trust file.
    pub fn read_trust(&self) -> anyhow::Result<Trust> {
        Ok(read_toml(&self.path.join(TRUST_FILE))?)
    }

    /// Returns the configuration of analyst `index`, below `analyst_count`, without a session file.
    pub fn get_analyst_config(&self, index: usize) -> ClientConfig {
        self.get_member_config(&format!("analysts/{index}"))
    }

    /// Returns the auditor's configuration.
    pub fn get_auditor_config(&self) -> ClientConfig {
        self.get_member_config("auditor")
    }

    /// Returns the steward's configuration, without a session file.
    pub fn get_steward_config(&self) -> ClientConfig {
        let config = self.get_member_config("steward");
        // A rotation changes the key file.
        match read_toml::<ClientConfig>(&self.get_config_file("steward")) {
            Ok(stored) => ClientConfig { key_file: self.path.join(stored.key_file), ..config },
            Err(_) => config,
        }
    }

    /// Returns the configuration of a simulated or standalone `owner`.
    pub fn get_owner_config(&self, owner: OwnerId) -> anyhow::Result<OwnerConfig> {
        let process = self.processes().iter().find(|process| process.owners().contains(&owner.0));
        let process = process.with_context(|| format!("the cluster has no owner {owner}"))?;
        if process.kind.is_standalone_owner() {
            return Ok(OwnerConfig::read(&self.get_config_file(&process.name))?);
        }
        let mut config = OwnerConfig::new(
            owner,
            self.path.join(get_relative_key_file(&format!("owners/{owner}"))),
            self.path.join(TRUST_FILE),
            self.get_data_directory(&process.name).join(owner.to_string()),
            self.manifest.coordinators.clone(),
        );
        config.limits.query_log_bytes = SIMULATED_QUERY_LOG_BYTES;
        Ok(config)
    }

    /// Returns the path of the configuration of a process, of `analyst` or of `steward`.
    pub fn get_config_file(&self, name: &str) -> PathBuf {
        self.path.join(format!("{name}.toml"))
    }

    /// Returns the data directory of the process called `name`.
    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        self.path.join(get_relative_data_directory(name))
    }

    /// Returns the file that receives the output of the process called `name`.
    pub fn get_log_file(&self, name: &str) -> PathBuf {
        self.path.join(format!("logs/{name}.log"))
    }

    /// Returns the directory in which this machine's processes record their history.
    pub fn get_history_directory(&self) -> PathBuf {
        self.path.join("history")
    }

    /// Returns the path of run-time state of the process called `name`, which no backup includes.
    pub(crate) fn get_run_path(&self, name: &str, extension: &str) -> PathBuf {
        self.path.join(get_relative_run_path(name, extension))
    }

    /// Applies `update` to the stored manifest, under a lock that serializes concurrent commands.
    pub(super) fn update_manifest(
        &mut self,
        update: impl FnOnce(&mut Manifest),
    ) -> anyhow::Result<()> {
        let directory_lock = std::fs::File::open(&self.path)?;
        directory_lock.lock()?;
        self.reload()?;
        update(&mut self.manifest);
        self.write_manifest()
    }

    pub(super) fn write_manifest(&self) -> anyhow::Result<()> {
        Ok(write_toml(&self.path.join(MANIFEST_FILE), &self.manifest)?)
    }

    fn get_member_config(&self, key_name: &str) -> ClientConfig {
        ClientConfig {
            key_file: self.path.join(get_relative_key_file(key_name)),
            trust_file: self.path.join(TRUST_FILE),
            session_file: None,
            coordinators: self.manifest.coordinators.clone(),
        }
    }
}

impl ProcessSpec {
    /// Returns the identifiers of the owners that the process runs.
    pub fn owners(&self) -> Range<u32> {
        match &self.kind {
            ProcessKind::OwnerHost { owners } => owners.clone(),
            ProcessKind::StandaloneOwner { owner } => owner.0..owner.0 + 1,
            _ => 0..0,
        }
    }
}

// Configuration files hold relative paths, so a copy of the directory works at any location.

pub(super) fn get_relative_key_file(name: &str) -> PathBuf {
    format!("keys/{name}.key").into()
}

pub(super) fn get_relative_data_directory(name: &str) -> PathBuf {
    format!("data/{name}").into()
}

pub(super) fn get_relative_run_path(name: &str, extension: &str) -> PathBuf {
    format!("run/{name}.{extension}").into()
}

fn open_dataset(path: &Path, settings: &ClusterSettings) -> anyhow::Result<Dataset> {
    let mut config = settings.dataset.clone();
    for file in config.diagnosis_codes.iter_mut().chain(&mut config.drug_codes) {
        *file = path.join(&file);
    }
    Dataset::new(config)
}

fn read_manifest(path: &Path) -> anyhow::Result<Manifest> {
    Ok(read_toml(&path.join(MANIFEST_FILE))?)
}

#[cfg(test)]
mod tests {
    use vfq_files::fixtures::get_fixture_path;

    use super::*;

    #[test]
    fn cluster_fixture_holds_its_load_and_processes() {
        let path = get_fixture_path(MANIFEST_FILE);
        let load = LoadSettings { update_rate: 70.0, ..LoadSettings::default() };
        let directory = ClusterDirectory::open(path.parent().unwrap()).unwrap();
        assert_eq!((directory.get_load().0, directory.settings().owner_count), (load, 6));
        let process = directory.find_process("owners-1").unwrap();
        assert_eq!((process.host.as_deref(), process.owners()), (Some("o1"), 3..6));
    }
}
