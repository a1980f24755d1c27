//! `vfq pin`: creates, lists and removes the states at which queries can be repeated.

use std::io::{self, Write};

use vfq_client::{PinError, QueryError};
use vfq_core::entry::Action;
use vfq_core::state::MAX_PIN_DAYS;
use vfq_core::state::OwnerStatus;
use vfq_replica::Rejection;
use vfq_report::list_pins;

use super::listing::ListingCommand;
use super::session::{ConfigArgument, StewardSession};
use crate::exit::{CommandResult, Failure};
use crate::process::block_on;

#[derive(clap::Subcommand)]
pub enum PinCommand {
    /// As the steward, pin every owner's current rows for `vfq query --pin`
    Create {
        #[command(flatten)]
        pin: PinArguments,
        /// The lifetime. Until its end, owners erase no row that the pin holds
        #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u64).range(1..=MAX_PIN_DAYS))]
        days: u64,
    },
    /// List the pins
    List(ListingCommand),
    /// As the steward, end a pin before its expiry. Its saved answers stay valid
    Remove(PinArguments),
}

#[derive(clap::Args)]
#[command(mut_arg("path", |argument| argument.help("The steward's configuration")))]
pub struct PinArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The name of the pin. No two pins ever have the same
    name: String,
}

impl PinCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Create { pin, days } => block_on(pin.create(days)),
            Self::List(command) => {
                command.print_listing(&list_pins(command.fetch_state()?.catalog()))
            }
            Self::Remove(pin) => block_on(pin.remove()),
        }
    }
}

impl PinArguments {
    async fn create(self, days: u64) -> CommandResult {
        let (steward, name) = (StewardSession::open(&self.config.path).await?, self.name);
        let action = Action::CreatePin { name: name.clone(), lifetime_ms: days * 86_400_000 };
        steward.submit_action(action).await.map_err(|error| match error {
            QueryError::Rejected(Rejection::InvalidPinName | Rejection::PinNameInUse(_)) => {
                Failure::usage(error)
            }
            error => error.into(),
        })?;
        let state = steward.session.get_pinned_state(&name).await?;
        let owners = state.owners().filter(|it| it.get_pinned_status() == OwnerStatus::Active);
        let roots = Vec::from_iter(owners.filter_map(|owner| owner.current_summary()));
        let row_count: u64 = roots.iter().map(|root| root.row_count).sum();
        let (size, owner_count) = (state.tree_size(), roots.len());
        Ok(writeln!(
            io::stdout(),
            "created pin {name} at checkpoint {size}, with {row_count} rows of {owner_count} owners, for {days} days"
        )?)
    }

    async fn remove(self) -> CommandResult {
        let (steward, name) = (StewardSession::open(&self.config.path).await?, self.name);
        match steward.session.state().catalog().find_pin(&name) {
            None => return Err(QueryError::from(PinError::Unknown(name)).into()),
            Some((_, pin)) if pin.is_removed => {}
            Some((id, _)) => drop(steward.submit_action(Action::RemovePin(id)).await?),
        }
        Ok(writeln!(io::stdout(), "removed pin {name}")?)
    }
}
