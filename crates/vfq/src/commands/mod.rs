//! One module for each command.

mod cluster;
mod coordinator;
mod owner;
mod registry;

use crate::exit::CommandResult;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a simulated network as local processes
    #[command(subcommand)]
    Cluster(Box<cluster::ClusterCommand>),
    /// Run a coordinator
    #[command(subcommand)]
    Coordinator(coordinator::CoordinatorCommand),
    /// Run and repair registry nodes
    #[command(subcommand)]
    Registry(registry::RegistryCommand),
    /// Run a data owner and manage its rows
    #[command(subcommand)]
    Owner(owner::OwnerCommand),
}

impl Command {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Cluster(command) => command.run(),
            Self::Coordinator(command) => command.run(),
            Self::Registry(command) => command.run(),
            Self::Owner(command) => command.run(),
        }
    }
}
