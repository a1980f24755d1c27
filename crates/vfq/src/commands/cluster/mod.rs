//! `vfq cluster`: runs a simulated network as detached processes.

mod arguments;
mod status;

use std::env::current_exe;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use vfq_client::verify_saved_answer;
use vfq_files::FileError;
use vfq_sim::cluster::{ClusterDirectory, OWNER_REGIONS, Placement, ProcessSpec};

use self::arguments::{HostArguments, NetworkArguments};
use self::status::format_status_table;
use crate::exit::{CommandResult, Failure};
use crate::output::{ReportFormat, print_diagnostic};
use crate::process::{block_on, wait_for_shutdown_signal};

/// How long `start` waits. A process can depend on others that have not been started yet.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Create or resume a cluster, and wait until its owners are connected and committed
    Up {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Start only the processes that `create` assigned to this host
        #[arg(long)]
        host: Option<String>,
        /// Return as soon as the processes have been started
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Write a cluster for separate machines. Copy DIR to each and run `up --host` there
    Create {
        #[command(flatten)]
        directory: DirectoryArgument,
        #[command(flatten)]
        hosts: HostArguments,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// List the processes
    Status {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The output format
        #[arg(long, value_enum, default_value_t)]
        format: ReportFormat,
    },
    /// Start a dead process again on its data directory
    Start {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// A name that `status` lists
        name: String,
    },
    /// Enroll and start an empty standalone owner, and write DIR/NAME.toml
    AddOwner {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The name of the new process
        name: String,
        /// The value of owner_kind
        #[arg(long, default_value = "clinic", value_parser = ["clinic", "pharmacy"])]
        kind: String,
        /// The value of owner_region
        #[arg(long, default_value = OWNER_REGIONS[0])]
        region: String,
    },
    /// Enroll and start one more registry node, and wait until it votes
    AddRegistryNode {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Remove a node from the registry, and stop it
    RemoveRegistryNode {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// A name that `status` lists
        name: String,
    },
    /// Write all rows of the owners that a saved answer includes, at the versions that it names
    Export {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// A file written by `vfq query --save`
        #[arg(long, value_name = "FILE")]
        answer: PathBuf,
        /// The CSV file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Stop every process on this machine and keep the data
    Down {
        #[command(flatten)]
        directory: DirectoryArgument,
    },
    /// Run a simulated process in the foreground
    #[command(hide = true)]
    Run {
        #[command(flatten)]
        directory: DirectoryArgument,
        name: String,
    },
}

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR")]
    path: PathBuf,
}

impl DirectoryArgument {
    pub fn open(&self) -> CommandResult<ClusterDirectory> {
        ClusterDirectory::open(&self.path).map_err(Failure::usage)
    }
}

impl ClusterCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Up { directory, host, no_wait, network } => {
                let cluster = if ClusterDirectory::exists(&directory.path) || host.is_some() {
                    network.update_cluster(directory.open()?)
                } else {
                    network.create_cluster(&directory.path, &Placement::Local)
                };
                start_cluster(&cluster.map_err(Failure::usage)?, host.as_deref(), !no_wait)
            }
            Self::Create { directory, hosts, network } => network
                .create_cluster(&directory.path, &hosts.into())
                .map(drop)
                .map_err(Failure::usage),
            Self::Status { directory, format } => {
                let status = directory.open()?.get_status();
                Ok(format.print_report(format_status_table(&status), &status)?)
            }
            Self::Start { directory, name } => start_process(&directory.open()?, &name),
            Self::AddOwner { directory, name, kind, region } => {
                add_owner(directory.open()?, &name, &kind, &region)
            }
            Self::AddRegistryNode { directory } => block_on(async {
                let mut cluster = directory.open()?;
                let name = cluster.add_registry_node(&current_exe()?).await?;
                cluster.update_registry_addresses()?;
                Ok(writeln!(io::stdout(), "{name} is up and votes")?)
            }),
            Self::RemoveRegistryNode { directory, name } => block_on(async {
                let mut cluster = directory.open()?;
                if !cluster.find_process(&name).map_err(Failure::usage)?.kind.is_registry() {
                    return Err(Failure::usage(anyhow::anyhow!("{name} is not a registry node")));
                }
                cluster.remove_registry_node(&name).await?;
                cluster.update_registry_addresses()?;
                Ok(writeln!(io::stdout(), "{name} is removed and stopped")?)
            }),
            Self::Export { directory, answer, output } => {
                export_rows(&directory.open()?, &answer, &output)
            }
            Self::Down { directory } => Ok(directory.open()?.stop_all()?),
            Self::Run { directory, name } => {
                crate::allocator::retain_freed_memory();
                block_on(async {
                    Ok(vfq_sim::chaos::run_node(
                        &directory.open()?,
                        &name,
                        wait_for_shutdown_signal(),
                    )
                    .await?)
                })
            }
        }
    }
}

fn start_cluster(
    cluster: &ClusterDirectory,
    host: Option<&str>,
    should_wait: bool,
) -> CommandResult {
    let processes = cluster.select_processes(host).map_err(Failure::usage)?;
    let (auditors, servers): (Vec<_>, _) =
        processes.into_iter().partition(|process| process.kind.is_auditor());
    cluster.start_processes(&current_exe()?, &servers)?;
    if should_wait {
        wait_for_servers(cluster, &servers)?;
    }
    if cluster.get_load().0.is_audit_disabled {
        return Ok(auditors
            .iter()
            .try_for_each(|auditor| cluster.kill_processes(&[&auditor.name]))?);
    }
    Ok(cluster.start_processes(&current_exe()?, &auditors)?)
}

fn wait_for_servers(cluster: &ClusterDirectory, processes: &[&ProcessSpec]) -> CommandResult {
    let start_time = Instant::now();
    let owner_count: usize = processes.iter().map(|process| process.owners().len()).sum();
    let mut report_time = start_time;
    cluster.wait_until_ready(processes, |ready_count| {
        if report_time.elapsed() >= PROGRESS_INTERVAL {
            print_diagnostic(format!(
                "{ready_count} of {owner_count} owners have committed their rows"
            ));
            report_time = Instant::now();
        }
    })?;
    let (process_count, elapsed) = (processes.len(), start_time.elapsed());
    Ok(writeln!(
        io::stdout(),
        "Ready after {elapsed:.1?} (processes: {process_count}, owners: {owner_count}). Try:\n  \
         vfq query --config {} 'SELECT COUNT(*) FROM records'",
        cluster.get_config_file("analyst").display()
    )?)
}

fn start_process(cluster: &ClusterDirectory, name: &str) -> CommandResult {
    let process = cluster.find_process(name).map_err(Failure::usage)?;
    let state = if !cluster.start_process(&current_exe()?, process)? {
        "was already running"
    } else if cluster.wait_for_process(process, START_TIMEOUT)? {
        "is up"
    } else {
        "is running, and still loading or waiting for other processes"
    };
    Ok(writeln!(io::stdout(), "{name} {state}")?)
}

fn add_owner(mut cluster: ClusterDirectory, name: &str, kind: &str, region: &str) -> CommandResult {
    cluster.check_new_name(name).map_err(Failure::usage)?;
    let owner = block_on(async { Ok(cluster.add_owner(name, kind, region).await?) })?;
    let process = cluster.find_process(name)?;
    cluster.start_process(&current_exe()?, process)?;
    cluster.wait_until_ready(&[process], |_| {})?;
    let config = cluster.get_config_file(name);
    Ok(writeln!(
        io::stdout(),
        "{name} is up as owner {owner}; its configuration is {}",
        config.display()
    )?)
}

fn export_rows(
    cluster: &ClusterDirectory,
    answer_file: &Path,
    output_file: &Path,
) -> CommandResult {
    let answer = verify_saved_answer(answer_file, &cluster.read_trust()?)?;
    // The file holds individual records, including those of standalone owners.
    let output = (File::options().write(true).create(true).truncate(true).mode(0o600))
        .open(output_file)
        .map_err(FileError::with_path(output_file))?;
    let row_count = cluster.export_rows(&answer, output)?;
    print_diagnostic(format!("wrote {row_count} rows to {}", output_file.display()));
    Ok(())
}
