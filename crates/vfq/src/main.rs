//! The `vfq` command line.

// `println!` and `eprintln!` panic if their stream is a closed pipe or a full disk.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod commands;
mod exit;
mod output;
mod process;
mod server;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about, after_help = exit::EXIT_CODE_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    process::initialize_process(match arguments.command {
        #[cfg(feature = "simulation")]
        commands::Command::Demo => "error",
        _ => "warn,vfq=info",
    });
    match arguments.command {
        commands::Command::Proxy(_) => vfq_panic::unwind_on_every_panic(),
        _ => vfq_panic::abort_on_uncaught_panic(),
    }
    if matches!(arguments.command, commands::Command::Query(_)) {
        process::disable_huge_pages();
    }
    match arguments.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => failure.report(),
    }
}
