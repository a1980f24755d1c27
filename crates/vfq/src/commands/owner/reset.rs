//! `vfq owner reset`: the steward's way out for an owner that cannot reload its committed rows.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::anyhow;
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;

use crate::commands::session::StewardSession;
use crate::exit::{CommandResult, Failure};

#[derive(clap::Args)]
pub struct Arguments {
    /// The steward's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The owner to reset
    owner_id: u32,
}

impl Arguments {
    pub async fn run(self) -> CommandResult {
        let (steward, owner) = (StewardSession::open(&self.config).await?, OwnerId(self.owner_id));
        let row_count = (steward
            .session
            .state()
            .get_owner(owner)
            .map(|record| record.get_confirmed_row_count()))
        .ok_or_else(|| Failure::usage(anyhow!("owner {owner} is not enrolled")))?;
        let receipt = steward.submit_action(Action::ResetOwner(owner)).await?;
        writeln!(
            io::stdout(),
            "reset owner {owner} at log index {}; its commitment to {row_count} rows is void, and \
             it will publish the rows that it holds",
            receipt.index()
        )?;
        Ok(())
    }
}
