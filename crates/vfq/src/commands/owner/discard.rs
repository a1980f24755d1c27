//! `vfq owner discard`.

use std::io::{self, Write};

use vfq_owner::LoadDescription;

use super::{PublishArguments, classify_error};
use crate::exit::CommandResult;
use crate::output::escape_for_terminal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// The first_row of the wrong load, as `vfq owner loads` prints it
    first_row: u64,
}

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let operation = self.publish.control_owner(async |client| {
            client.discard_loads(self.first_row).await.map_err(classify_error)
        });
        for LoadDescription { stored, name, .. } in operation.await? {
            let name = escape_for_terminal(&name);
            writeln!(io::stdout(), "discarded the rows {:?} from {name}", stored.rows)?;
        }
        Ok(())
    }
}
