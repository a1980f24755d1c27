//! One module for each command.

mod coordinator;
mod registry;

use crate::exit::CommandResult;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a coordinator
    #[command(subcommand)]
    Coordinator(coordinator::CoordinatorCommand),
    /// Run and repair registry nodes
    #[command(subcommand)]
    Registry(registry::RegistryCommand),
}

impl Command {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Coordinator(command) => command.run(),
            Self::Registry(command) => command.run(),
        }
    }
}
