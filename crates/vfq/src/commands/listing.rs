//! `vfq attributes` and `vfq owners`: list parts of the verified registry state.

use vfq_report::{Listing, list_attributes, list_owners};
use vfq_verify::VerifiedState;

use super::session::{ConfigArgument, fetch_state};
use crate::exit::CommandResult;
use crate::output::{Format, print_grid};

#[derive(clap::Args)]
pub struct ListingCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
}

impl ListingCommand {
    pub fn list_attributes(self) -> CommandResult {
        self.print_listing(&list_attributes(&*self.fetch_state()?))
    }

    pub fn list_owners(self) -> CommandResult {
        self.print_listing(&list_owners(&*self.fetch_state()?))
    }

    pub fn print_listing(&self, listing: &Listing) -> CommandResult {
        Ok(print_grid(&listing.to_grid(), listing, self.format)?)
    }

    pub fn fetch_state(&self) -> CommandResult<VerifiedState> {
        fetch_state(&self.config.path)
    }
}
