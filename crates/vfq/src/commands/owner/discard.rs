//! `vfq owner discard`.

use std::io::{self, Write};

use vfq_owner::{DiscardedLoads, LoadDescription};

use super::{PublishArguments, classify_error};
use crate::exit::CommandResult;
use crate::output::{escape_for_terminal, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// The first_row of the wrong load, as `vfq owner loads` prints it
    first_row: u64,
}

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let rows_path = self.publish.config.read()?.data_directory.join("rows");
        let operation = self.publish.control_owner(async |client| {
            client.discard_loads(self.first_row).await.map_err(classify_error)
        });
        let DiscardedLoads { loads, previous_file_length } = operation.await?;
        print_diagnostic(format_args!(
            "note: a load from a backup may be committed. To undo this discard and all later loads \
             while rows are missing, stop the owner and run: truncate -s {previous_file_length} \
             {rows_path:?}"
        ));
        for LoadDescription { stored, name, .. } in loads {
            let name = escape_for_terminal(&name);
            writeln!(io::stdout(), "discarded the rows {:?} from {name}", stored.rows)?;
        }
        Ok(())
    }
}
