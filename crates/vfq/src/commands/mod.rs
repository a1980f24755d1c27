//! One module for each command.

mod registry;

use crate::exit::CommandResult;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run and repair registry nodes
    #[command(subcommand)]
    Registry(registry::RegistryCommand),
}

impl Command {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Registry(command) => command.run(),
        }
    }
}
