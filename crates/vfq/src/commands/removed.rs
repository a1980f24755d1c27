//! The commands and flags of standing views. They stay hidden, and fail with the upgrade step.

use std::ffi::OsString;

use anyhow::anyhow;

use crate::exit::{CommandResult, Failure};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct ViewCommand {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    _arguments: Vec<OsString>,
}

#[derive(clap::Args)]
pub struct ViewFlags {
    #[arg(long = "standing-only", hide = true, num_args = 0, default_missing_value = "")]
    #[arg(action = clap::ArgAction::Set, value_parser = reject_view_flag)]
    _standing_only: Option<String>,
}

impl ViewCommand {
    pub fn run(self) -> CommandResult {
        Err(Failure::usage(anyhow!(
            "`vfq view` was removed with standing views; `vfq query` answers every statement \
             without one, so delete this step"
        )))
    }
}

/// The value parser of a removed flag.
pub fn reject_view_flag(_: &str) -> Result<String, &'static str> {
    Err("this flag was removed with standing views; omit it, since every statement uses a round")
}
