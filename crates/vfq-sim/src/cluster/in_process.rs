//! A whole network in one process, on real sockets and a temporary directory.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use tempfile::TempDir;
use vfq_certifier::{Certifier, CertifierConfig};
use vfq_client::{QueryError, Session};
use vfq_coordinator::{Coordinator, CoordinatorConfig, CoordinatorOptions};
use vfq_registry::{Registry, RegistryConfig, RegistryOptions};

use super::{ClusterDirectory, ClusterSettings, LoadSettings, Placement};
use crate::hooks::{Hooks, NoHooks};
use crate::owner_host::OwnerHost;

/// A running network for tests and the demo. Dropping it stops it and deletes its files.
pub struct InProcessCluster {
    /// The simulated owners.
    pub owners: OwnerHost,
    /// The coordinators.
    pub coordinators: Vec<Coordinator>,
    /// The certifiers.
    pub certifiers: Vec<Certifier>,
    /// The registry nodes.
    pub registry_nodes: Vec<Registry>,
    /// The keys, configurations and data.
    pub directory: ClusterDirectory,
    temporary_directory: TempDir,
}

impl InProcessCluster {
    /// Starts honest parties without load. Returns once every owner is connected and committed.
    pub async fn start(settings: ClusterSettings) -> anyhow::Result<Self> {
        Self::start_with(settings, LoadSettings::default(), Arc::new(NoHooks)).await
    }

    /// Like [`Self::start`], with owners that generate `load` and parties that `hooks` configure.
    pub async fn start_with(
        settings: ClusterSettings,
        load: LoadSettings,
        hooks: Arc<dyn Hooks>,
    ) -> anyhow::Result<Self> {
        let temporary_directory = TempDir::with_prefix("vfq-")?;
        let owner_ids = 0..settings.owner_count;
        let directory = ClusterDirectory::create(
            temporary_directory.path(),
            settings,
            load,
            &Placement::Local,
        )?;
        let (mut registry_nodes, mut coordinators) = (Vec::new(), Vec::new());
        for process in directory.processes().iter().filter(|process| process.kind.is_registry()) {
            registry_nodes.push(directory.start_registry_node(&process.name, &*hooks).await?);
        }
        try_join_all(registry_nodes.iter().map(Registry::wait_until_serving)).await?;
        for process in directory.processes().iter().filter(|process| process.kind.is_coordinator())
        {
            coordinators.push(directory.start_coordinator(&process.name, &*hooks).await?);
        }
        let processes = directory.processes().iter().filter(|process| process.kind.is_certifier());
        let certifiers =
            try_join_all(processes.map(|it| directory.start_certifier(&it.name))).await?;
        join_all(certifiers.iter().map(Certifier::wait_until_serving)).await;
        join_all(coordinators.iter().map(Coordinator::wait_until_serving)).await;
        let mut owners = OwnerHost::start(&directory, owner_ids, 1, hooks).await?;
        owners.wait_until_committed().await?;
        owners.apply_load(load, directory.get_load().1);
        owners.wait_until_connected().await;
        Ok(Self {
            owners,
            coordinators,
            certifiers,
            registry_nodes,
            directory,
            temporary_directory,
        })
    }

    /// Opens a session as analyst `index`.
    pub async fn connect_analyst(&self, index: usize) -> Result<Session, QueryError> {
        Session::connect(&self.directory.get_analyst_config(index)).await
    }

    /// Stops every party, and then deletes the files.
    pub async fn shutdown(self) -> std::io::Result<()> {
        self.owners.shutdown().await;
        join_all(self.coordinators.into_iter().map(Coordinator::shutdown)).await;
        join_all(self.certifiers.into_iter().map(Certifier::shutdown)).await;
        join_all(self.registry_nodes.into_iter().map(Registry::shutdown)).await;
        self.temporary_directory.close()
    }
}

impl ClusterDirectory {
    /// Starts the registry node called `name` in this process.
    pub async fn start_registry_node(
        &self,
        name: &str,
        hooks: &dyn Hooks,
    ) -> anyhow::Result<Registry> {
        let mut options = RegistryOptions::default();
        hooks.configure_registry_node(name, &mut options);
        Ok(Registry::start(RegistryConfig::load(&self.get_config_file(name))?, options).await?)
    }

    /// Starts the certifier called `name` in this process.
    pub async fn start_certifier(&self, name: &str) -> anyhow::Result<Certifier> {
        Ok(Certifier::start(CertifierConfig::load(&self.get_config_file(name))?).await?)
    }

    /// Starts the coordinator called `name` in this process.
    pub async fn start_coordinator(
        &self,
        name: &str,
        hooks: &dyn Hooks,
    ) -> anyhow::Result<Coordinator> {
        let mut options = CoordinatorOptions::default();
        hooks.configure_coordinator(name, &mut options);
        Ok(Coordinator::start(CoordinatorConfig::load(&self.get_config_file(name))?, options)
            .await?)
    }
}
