//! `vfq steward`: creates a network, and manages its members and their keys.

use std::io::{self, Write, stdout};
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use vfq_admin::{
    Change, Enrollment, Membership, NETWORK_FILE, Network, Party, PartyDirectory, PartyRole,
    Problems, Roster, RosterRow, RotationOptions, Steward, read_or_generate_key,
};
use vfq_core::entry::Genesis;
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::keys::PublicKey;
use vfq_core::owner_set::OwnerSet;
use vfq_files::{read_secret_key, read_toml};

use crate::exit::{CommandResult, Failure};
use crate::output::{Format, escape_for_terminal, print_diagnostic, print_listing};
use crate::process::block_on;

#[derive(clap::Subcommand)]
pub enum StewardCommand {
    /// Generate the steward's key, and create a network with the parties of some rosters
    Create(CreateArguments),
    /// Admit the new parties of some rosters, and update the details of the others
    Enroll {
        #[command(flatten)]
        change: ChangeArguments,
        #[command(flatten)]
        rosters: RosterArguments,
    },
    /// Replace the keys of the parties of some rosters, and the addresses of servers
    Rotate {
        #[command(flatten)]
        change: ChangeArguments,
        #[command(flatten)]
        rosters: RosterArguments,
        /// Also admit revoked parties again
        #[arg(long)]
        reinstate: bool,
        /// Replace registry nodes without the registry, because it has lost its majority
        #[arg(long)]
        offline: bool,
    },
    /// Replace the steward's key, and update its configuration
    RotateKey(RotateKeyArguments),
    /// Generate a recovery key unless its file exists, and print its public key
    CreateRecoveryKey {
        /// The secret key's file. Keep it offline, and apart from the others
        file: PathBuf,
    },
    /// Let an enrolled registry node vote, once it is running and up to date
    Promote {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The node, as `vfq steward list` names it
        name: String,
    },
    /// Remove parties of any role, and close their connections
    Revoke {
        #[command(flatten)]
        change: ChangeArguments,
        /// The parties, as `vfq steward list` names them
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Remove announced attributes from statements, and free their names
    Retire {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The attributes, as `vfq attributes` names them. A name that was retired before needs
        /// the form NAME:ID, which the error shows
        #[arg(required = true, value_name = "ATTRIBUTE")]
        names: Vec<String>,
    },
    /// Move the network to the current format version, once every server runs this release
    Upgrade {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Set how many coordinators each owner has. With 3, an exclusion needs the reports of two
    SetCoordinatorsPerOwner {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// 2 or 3
        #[arg(value_parser = clap::value_parser!(u8).range(2..=3))]
        count: u8,
    },
    /// Set how many rows an owner may retract, and fill that quota
    SetRetractionQuota {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The owner, as `vfq owners` lists it
        owner_id: u32,
        /// The capacity of the quota
        #[arg(value_name = "ROWS", required_unless_present = "default")]
        row_count: Option<u64>,
        /// Return to the default capacity
        #[arg(long, conflicts_with = "row_count")]
        default: bool,
    },
    /// Free an owner from certifying its results so far, which then stay uncertified
    WaivePeriod {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The owner, as `vfq owners` lists it
        #[arg(value_parser = clap::value_parser!(u32).range(..1 << 16))]
        owner_id: u32,
        /// Also waive every later period, until this command is repeated without the flag
        #[arg(long)]
        indefinitely: bool,
    },
    /// After a disaster: start a new epoch that continues the longest copy of the log
    Recover {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Continue although a copy is missing, damaged or restored. Confirmed writes that only it holds are lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// List all parties, and the network ID. As CSV, the list is a roster
    List {
        /// The steward's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The output format
        #[arg(long, value_enum, default_value_t)]
        format: Format,
    },
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The steward's private directory
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The name of the log, such as vfq.example.org/2027. Never use one for two networks
    #[arg(long)]
    origin: String,
    /// Ignored, so that scripts for releases with standing views keep working
    #[arg(long = "catalog", hide = true)]
    _catalog: Option<String>,
    /// A TOML file with quotas that replace the defaults. They cannot change later
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// The public keys that can replace a lost or stolen key, from `vfq steward create-recovery-key`
    #[arg(long, value_name = "KEY,...", value_delimiter = ',', requires = "threshold")]
    recovery_keys: Vec<PublicKey>,
    /// How many of --recovery-keys must sign
    #[arg(long, value_name = "COUNT", requires = "recovery_keys")]
    threshold: Option<u8>,
    #[command(flatten)]
    rosters: RosterArguments,
}

#[derive(clap::Args)]
pub struct RotateKeyArguments {
    /// The steward's configuration. Its key_file changes, and the old key's file is removed
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Sign with recovery keys, because the steward's key is lost or stolen. Repeat it for each key
    #[arg(long = "recovery-key", value_name = "FILE")]
    recovery_key_files: Vec<PathBuf>,
    /// The public recovery keys from now on. Replacing earlier ones needs --recovery-key
    #[arg(long, value_name = "KEY,...", value_delimiter = ',', requires = "threshold")]
    set_recovery_keys: Vec<PublicKey>,
    /// How many of --set-recovery-keys must sign
    #[arg(long, value_name = "COUNT", requires = "set_recovery_keys")]
    threshold: Option<u8>,
    /// Rotate without the registry, because it is down or a stolen key has replaced it
    #[arg(long, requires = "recovery_key_files")]
    offline: bool,
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    /// The steward's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Show the changes without making them
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct RosterArguments {
    /// CSV files with the rows that `vfq party` prints
    #[arg(required = true, value_name = "ROSTER")]
    paths: Vec<PathBuf>,
}

impl StewardCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Create(arguments) => arguments.create_network(),
            Self::Enroll { change, rosters } => {
                let rows = rosters.read_rows()?;
                change.apply_plan(false, |membership| {
                    report_outdated_rows(membership, &rows);
                    membership.plan_enrollments(&rows)
                })
            }
            Self::Rotate { change, rosters, reinstate, offline } => {
                let rows = rosters.read_rows()?;
                change.apply_plan(offline, |membership| {
                    membership.plan_rotations(&rows, reinstate)
                })?;
                if !change.dry_run
                    && Steward::open_offline(&change.config)?.network().is_epoch_closed()
                {
                    print_notice("start the new nodes, and then run `vfq steward recover`");
                }
                Ok(())
            }
            Self::Promote { config, name } => block_on(async {
                let mut steward = Steward::open(&config)?;
                steward.connect().await?;
                let count = steward.promote_node(&name).await?;
                Ok(writeln!(stdout(), "The node votes. The number of voters is {count}.")?)
            }),
            Self::RotateKey(arguments) => block_on(arguments.rotate_key()),
            Self::CreateRecoveryKey { file } => Ok(writeln!(
                stdout(),
                "{}",
                read_or_generate_key(&file).map_err(Failure::usage)?.public_key()
            )?),
            Self::Revoke { change, names } => {
                change.apply_plan(false, |membership| membership.plan_revocations(&names))
            }
            Self::Retire { config, names } => block_on(async {
                let count = Steward::open(&config)?.retire_attributes(&names).await?;
                Ok(writeln!(
                    stdout(),
                    "Retired {count} attribute{}.",
                    if count == 1 { "" } else { "s" }
                )?)
            }),
            Self::Upgrade { config } => block_on(upgrade_network(&config)),
            Self::SetCoordinatorsPerOwner { config, count } => block_on(async {
                Steward::open(&config)?.set_coordinators_per_owner(count).await?;
                Ok(writeln!(stdout(), "Each owner now has up to {count} coordinators.")?)
            }),
            Self::SetRetractionQuota { config, owner_id, row_count, .. } => block_on(async {
                Steward::open(&config)?.set_retraction_quota(OwnerId(owner_id), row_count).await?;
                let capacity =
                    row_count.map_or("the default".into(), |count| format!("{count} rows"));
                Ok(writeln!(
                    stdout(),
                    "Set the retraction quota of owner {owner_id} to {capacity}."
                )?)
            }),
            Self::WaivePeriod { config, owner_id, indefinitely } => block_on(async {
                let owners = OwnerSet::from_iter([OwnerId(owner_id)]);
                Steward::open(&config)?.waive_periods(owners, indefinitely).await?;
                let extent = if indefinitely { "indefinitely" } else { "up to the current one" };
                Ok(writeln!(stdout(), "Waived the periods of owner {owner_id} {extent}.")?)
            }),
            Self::Recover { config, accept_loss } => block_on(async {
                let print_text = |text: &str| write!(stdout(), "{text}");
                let mut steward = Steward::open_offline(&config)?;
                Ok(print_text(&steward.recover_network(accept_loss, print_text).await?)?)
            }),
            Self::List { config, format } => block_on(async {
                let mut steward = Steward::open(&config)?;
                steward.connect().await?;
                print_membership(steward.network(), format)?;
                if format == Format::Table {
                    print_network(&steward.get_network_file(), steward.network().id())?;
                }
                Ok(())
            }),
        }
    }
}

impl CreateArguments {
    fn create_network(self) -> CommandResult {
        let recovery_keys = self.threshold.map(|threshold| (self.recovery_keys, threshold));
        if recovery_keys.is_none() {
            print_notice(
                "nothing can replace a lost or stolen key until you run `vfq steward rotate-key \
                 --set-recovery-keys`",
            );
        }
        let rows = self.rosters.read_rows()?;
        let limits = self.limits.as_deref().map(read_toml).transpose().map_err(Failure::usage)?;
        let configure = |genesis: &mut Genesis| genesis.limits = limits.unwrap_or_default();
        let network = PartyDirectory(&self.directory).create_network(
            &self.origin,
            &rows,
            recovery_keys,
            configure,
        )?;
        print_membership(&network, Format::Table)?;
        Ok(print_network(&self.directory.join(NETWORK_FILE), network.id())?)
    }
}

impl RotateKeyArguments {
    async fn rotate_key(self) -> CommandResult {
        let signers = self.recovery_key_files.iter().map(|path| read_secret_key(path));
        let options = RotationOptions {
            signers: signers.collect::<Result<_, _>>().map_err(Failure::usage)?,
            next_recovery_keys: self.threshold.map(|threshold| (self.set_recovery_keys, threshold)),
            is_offline: self.offline,
        };
        let (network, key_file) = Steward::rotate_key(&self.config, &options).await?;
        let (key, key_file) = (network.get_steward_key(), key_file.display());
        writeln!(stdout(), "The steward's key is now {key}, in {key_file}.")?;
        match network.get_recovery_keys() {
            Some(anchor) => writeln!(
                stdout(),
                "Any {} of {} recovery keys can replace it.",
                anchor.threshold,
                anchor.recovery_keys.len()
            )?,
            None => print_notice("nothing can replace a lost key; pass --set-recovery-keys"),
        }
        print_notice(match network.is_epoch_closed() {
            true => "have every server join network.vfq and restart, and run `vfq steward recover`",
            false => "back up the new key, and publish network.vfq and trust.toml",
        });
        Ok(())
    }
}

impl ChangeArguments {
    fn apply_plan(
        &self,
        is_offline: bool,
        plan: impl FnOnce(&Membership) -> Result<Vec<Change>, Problems>,
    ) -> CommandResult {
        let open_steward = if is_offline { Steward::open_offline } else { Steward::open };
        let mut steward = open_steward(&self.config)?;
        let network_file = steward.get_network_file();
        let changes = block_on(async {
            if is_offline {
                steward.adopt_copied_key_set().await?;
            } else {
                steward.connect().await?;
            }
            let changes = plan(&steward.network().membership).map_err(Failure::usage)?;
            if !self.dry_run {
                let network = steward.apply_changes(&changes).await?;
                for Change { enrollment: Enrollment { party, .. }, .. } in &changes {
                    if network
                        .key_set()
                        .body
                        .find_node(&party.public_key)
                        .is_some_and(|node| !node.is_voter)
                    {
                        print_notice(&format!(
                            "start {}, and then run `vfq steward promote`",
                            party.name
                        ));
                    }
                }
            }
            Ok(changes)
        })?;
        let describe_change = |change: &Change| {
            let mut item = describe_enrollment(&change.enrollment);
            item["change"] = json!(change.kind);
            item
        };
        if !changes.is_empty() {
            let items: Vec<_> = changes.iter().map(describe_change).collect();
            print_listing(
                &["change", "role", "id", "name", "key", "details"],
                &items,
                Format::Table,
            )?;
            writeln!(stdout())?;
        }
        let count =
            format!("{} change{}", changes.len(), if changes.len() == 1 { "" } else { "s" });
        if self.dry_run {
            return Ok(writeln!(stdout(), "Would make {count}.")?);
        }
        Ok(writeln!(stdout(), "Made {count}, and wrote {}.", network_file.display())?)
    }
}

impl RosterArguments {
    fn read_rows(&self) -> CommandResult<Vec<RosterRow>> {
        let Roster { rows, notices } = Roster::read(&self.paths).map_err(Failure::usage)?;
        notices.iter().for_each(|notice| print_notice(notice));
        Ok(rows)
    }
}

async fn upgrade_network(config_file: &Path) -> CommandResult {
    let current = FormatVersion::CURRENT;
    let previous = Steward::open(config_file)?.upgrade_network().await?;
    if previous == current {
        return Ok(writeln!(stdout(), "The network already has format version {current}.")?);
    }
    let effect =
        if previous == FormatVersion::V1 { " Owners now commit to their rows." } else { "" };
    Ok(writeln!(
        stdout(),
        "Upgraded the network from format version {previous} to {current}.{effect}"
    )?)
}

fn report_outdated_rows(membership: &Membership, rows: &[RosterRow]) {
    let invalid_keys = membership.list_invalid_keys();
    for row in rows.iter().filter(|row| invalid_keys.contains(&row.party.public_key)) {
        print_notice(&format!("{}: the key was revoked or replaced, and stays so", row.location));
    }
}

fn print_notice(notice: &str) {
    print_diagnostic(format!("note: {}", escape_for_terminal(notice)));
}

/// Prints what a new party needs from the steward.
fn print_network(network_file: &Path, id: NetworkId) -> io::Result<()> {
    writeln!(stdout(), "\nNetwork file  {}\nNetwork ID    {}", network_file.display(), id.0)
}

fn print_membership(network: &Network, format: Format) -> CommandResult {
    let mut items: Vec<_> = network.membership.iter().map(describe_enrollment).collect();
    for (item, enrollment) in items.iter_mut().zip(network.membership.iter()) {
        let key_set = &network.key_set().body;
        if key_set.find_node(&enrollment.party.public_key).is_some_and(|node| !node.is_voter) {
            item["status"] = json!("learner");
        }
    }
    let column_names = match format {
        Format::Table => vec!["role", "id", "name", "status", "key", "details"],
        _ => [&Party::COLUMNS[..], &["id", "status"]].concat(),
    };
    Ok(print_listing(&column_names, &items, format)?)
}

/// Returns the columns of a roster, and the shorter ones of a table.
fn describe_enrollment(Enrollment { party, id, is_revoked, .. }: &Enrollment) -> Value {
    let details = match &party.role {
        PartyRole::Registry { address, .. }
        | PartyRole::Coordinator { address }
        | PartyRole::Certifier { address } => address.clone(),
        PartyRole::Owner { kind, region, max_rows } => {
            format!("{kind}, {region}, at most {} rows", max_rows.unwrap_or_default())
        }
        PartyRole::Analyst | PartyRole::Auditor => String::new(),
    };
    let status = if *is_revoked { "revoked" } else { "enrolled" };
    let key = format!("{:.16}", party.public_key.to_string());
    let mut item = json!({ "id": id, "status": status, "key": key, "details": details });
    for (column, field) in Party::COLUMNS.into_iter().zip(party.to_fields()) {
        item[column] = json!((!field.is_empty()).then_some(field));
    }
    if let PartyRole::Owner { max_rows, .. } = party.role {
        item["max_rows"] = json!(max_rows);
    }
    item
}
