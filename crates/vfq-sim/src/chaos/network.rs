//! Routes every connection to a registry node through its own relay, so that it can be cut.

use vfq_coordinator::CoordinatorConfig;
use vfq_files::{read_toml, write_toml};
use vfq_registry::RegistryConfig;

use super::relay::{Relay, RelayMode};
use crate::cluster::ClusterDirectory;

/// The relays from each registry node and each coordinator to each registry node.
pub(super) struct RelayedNetwork {
    routes: Vec<Route>,
}

struct Route {
    source: String,
    target: String,
    relay: Relay,
}

impl RelayedNetwork {
    /// Starts the relays, and rewrites the configurations in `directory` to dial them.
    pub async fn install(directory: &ClusterDirectory) -> anyhow::Result<Self> {
        let mut network = Self { routes: Vec::new() };
        for process in directory.processes() {
            let path = directory.get_config_file(&process.name);
            if process.kind.is_registry() {
                let mut config: RegistryConfig = read_toml(&path)?;
                network
                    .add_routes(directory, &process.name, config.peer_addresses.iter_mut())
                    .await?;
                write_toml(&path, &config)?;
            } else if process.kind.is_coordinator() {
                let mut config: CoordinatorConfig = read_toml(&path)?;
                let addresses = config.registry_nodes.iter_mut().map(|node| &mut node.address);
                network.add_routes(directory, &process.name, addresses).await?;
                write_toml(&path, &config)?;
            }
        }
        Ok(network)
    }

    /// Sets the mode of the connections that `sources` dial to `targets`.
    pub fn set_mode(&self, sources: &[&str], targets: &[&str], mode: RelayMode) {
        let is_selected =
            |route: &&Route| sources.contains(&&*route.source) && targets.contains(&&*route.target);
        self.routes.iter().filter(is_selected).for_each(|route| route.relay.set_mode(mode));
    }

    /// Blocks all traffic between two sides, and none within either.
    pub fn set_partition(&self, (left, right): (&[&str], &[&str])) {
        self.set_mode(left, right, RelayMode::Blocked);
        self.set_mode(right, left, RelayMode::Blocked);
        self.set_mode(left, left, RelayMode::Open);
        self.set_mode(right, right, RelayMode::Open);
    }

    /// Replaces `addresses`, one for each registry node, by the addresses of new relays.
    async fn add_routes(
        &mut self,
        directory: &ClusterDirectory,
        source: &str,
        addresses: impl Iterator<Item = &mut String>,
    ) -> std::io::Result<()> {
        let nodes = directory.processes().iter().filter(|process| process.kind.is_registry());
        for (node, address) in nodes.zip(addresses) {
            let relay = Relay::start(address.clone()).await?;
            *address = relay.address.to_string();
            self.routes.push(Route { source: source.to_owned(), target: node.name.clone(), relay });
        }
        Ok(())
    }
}
