//! `vfq completions`: prints a completion script for a shell.

use std::io::{self, Write};

use clap::CommandFactory;

use crate::Arguments;
use crate::exit::CommandResult;

#[derive(clap::Args)]
#[command(after_help = "For bash, add this line to ~/.bashrc: source <(vfq completions bash)")]
pub struct CompletionsCommand {
    /// The shell that reads the script
    shell: clap_complete::Shell,
}

impl CompletionsCommand {
    pub fn run(self) -> CommandResult {
        // The generator panics if a write fails, so it writes to memory.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Arguments::command(), "vfq", &mut script);
        Ok(io::stdout().write_all(&script)?)
    }
}
