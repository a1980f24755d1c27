//! `vfq party`: what each party runs on its own machine to take part in a network.

use std::io::{Write, stdout};
use std::path::PathBuf;

use vfq_admin::{JoinOutcome, PartyDirectory, PartyRole, format_roster};
use vfq_core::hash::Hash;
use vfq_core::ids::NetworkId;

use crate::exit::{CommandResult, Failure};

#[derive(clap::Subcommand)]
pub enum PartyCommand {
    /// Generate a secret key, and print the public roster row for the steward
    #[command(subcommand)]
    Init(InitCommand),
    /// Write or update the configuration from the steward's network file
    Join {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The identifier that `vfq steward list` prints. Only the first join needs it
        #[arg(long, value_name = "HEX", value_parser = parse_network_id)]
        network_id: Option<NetworkId>,
        /// The steward's network.vfq
        network_file: PathBuf,
    },
    /// Generate the next key, and print its roster row. `join` puts the key into use
    RotateKey(DirectoryArgument),
}

#[derive(clap::Subcommand)]
pub enum InitCommand {
    /// A registry node
    Registry {
        #[command(flatten)]
        identity: IdentityArguments,
        /// Where coordinators and the steward reach the node
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Where the other nodes reach it [default: the port after that of --address]
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: Option<String>,
    },
    /// A coordinator
    Coordinator {
        #[command(flatten)]
        identity: IdentityArguments,
        /// Where owners and analysts reach the coordinator
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// A certifier, which sees all scans and cells
    Certifier {
        #[command(flatten)]
        identity: IdentityArguments,
        /// Where coordinators and the other certifiers reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// A data owner
    Owner {
        #[command(flatten)]
        identity: IdentityArguments,
        /// The value of the owner_kind column, such as clinic
        #[arg(long)]
        kind: String,
        /// The value of the owner_region column, such as west
        #[arg(long)]
        region: String,
    },
    /// An analyst
    Analyst(IdentityArguments),
    /// An analyst whose audits may also sample other analysts' scans
    Auditor(IdentityArguments),
}

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The party's private directory
    #[arg(long = "dir", value_name = "DIR")]
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct IdentityArguments {
    /// A name that no other party of the network has
    name: String,
    #[command(flatten)]
    directory: DirectoryArgument,
}

impl PartyCommand {
    pub fn run(self) -> CommandResult {
        let party = match self {
            Self::Init(command) => {
                let (IdentityArguments { name, directory }, role) = command.into_parts()?;
                PartyDirectory(&directory.path).initialize_party(name, role)
            }
            Self::RotateKey(directory) => PartyDirectory(&directory.path).start_key_rotation(),
            Self::Join { directory, network_id, network_file } => {
                let joined =
                    PartyDirectory(&directory.path).join_network(&network_file, network_id);
                return print_next_step(&joined?);
            }
        };
        Ok(stdout().write_all(&format_roster(&party?))?)
    }
}

impl InitCommand {
    fn into_parts(self) -> CommandResult<(IdentityArguments, PartyRole)> {
        Ok(match self {
            Self::Registry { identity, address, peer_address } => {
                let role = PartyRole::new_registry(&address, peer_address.as_deref());
                (identity, role.map_err(Failure::usage)?)
            }
            Self::Coordinator { identity, address } => {
                (identity, PartyRole::Coordinator { address })
            }
            Self::Certifier { identity, address } => (identity, PartyRole::Certifier { address }),
            Self::Owner { identity, kind, region } => {
                (identity, PartyRole::Owner { kind, region, max_rows: None })
            }
            Self::Analyst(identity) => (identity, PartyRole::Analyst),
            Self::Auditor(identity) => (identity, PartyRole::Auditor),
        })
    }
}

fn print_next_step(
    JoinOutcome { enrollment, config_file, has_new_key, lacks_origin_marker }: &JoinOutcome,
) -> CommandResult {
    if *lacks_origin_marker {
        crate::output::print_diagnostic(format_args!(
            "warning: this node's key has no origin-*.used file, so it may have run before. A new \
             registry starts only if most nodes have that file at their first join. For a new \
             network, generate the keys with this release, move each with its *.used file, and \
             repeat vfq steward create"
        ));
    }
    let (name, role) = (&enrollment.party.name, enrollment.party.role.name());
    let key_note = if *has_new_key { " with the new key" } else { "" };
    writeln!(stdout(), "Configured {role} {name:?}{key_note}.")?;
    let config_file = config_file.display();
    Ok(match enrollment.party.role {
        PartyRole::Analyst => {
            writeln!(stdout(), "Query with: vfq query --config {config_file} SQL")
        }
        PartyRole::Auditor => writeln!(stdout(), "Audit with: vfq audit --config {config_file}"),
        _ => {
            writeln!(stdout(), "It takes effect at the next: vfq {role} run --config {config_file}")
        }
    }?)
}

fn parse_network_id(text: &str) -> Result<NetworkId, &'static str> {
    let bytes = hex::FromHex::from_hex(text).map_err(|_| "expected 64 hexadecimal digits")?;
    Ok(NetworkId(Hash(bytes)))
}
