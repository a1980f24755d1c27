//! `vfq owner drop-pin`.

use std::io::{self, Write};

use super::{PublishArguments, classify_error};
use crate::exit::CommandResult;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub publish: PublishArguments,
    /// The name of the pin
    name: String,
}

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let name = &self.name;
        self.publish
            .control_owner(async |client| {
                client.drop_pin(name.clone()).await.map_err(classify_error)
            })
            .await?;
        Ok(writeln!(
            io::stdout(),
            "dropped pin {name}; its answers now list this owner as data_lost"
        )?)
    }
}
