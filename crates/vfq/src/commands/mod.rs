//! One module for each command.

mod audit;
#[cfg(feature = "simulation")]
mod bench;
mod certifier;
#[cfg(feature = "simulation")]
mod chaos;
#[cfg(feature = "simulation")]
mod cluster;
mod completions;
mod coordinator;
#[cfg(feature = "simulation")]
mod demo;
mod evidence;
mod explain;
mod finalize;
mod listing;
mod monitor;
mod owner;
mod party;
mod pin;
mod proxy;
mod query;
mod ready;
mod registry;
mod removed;
mod session;
mod steward;
mod study;
mod summarize;
mod verify;

use crate::exit::CommandResult;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run SQL over all owners and verify the answer
    Query(query::QueryCommand),
    /// Wait for attestations, and make a pending answer Certified
    Finalize(finalize::FinalizeCommand),
    /// Run a file of statements at one pin, into a Certified file and CSV tables
    Study(study::StudyCommand),
    /// Have certifiers sign an answer's masked tables, for third parties
    Summarize(summarize::SummarizeCommand),
    /// Verify a saved answer offline
    Verify(verify::VerifyCommand),
    /// Serve verified answers to PostgreSQL clients and to a web console
    Proxy(proxy::ProxyCommand),
    /// Show the scans that a statement needs, and the estimated size of its answer
    Explain(explain::ExplainCommand),
    #[command(hide = true)]
    View(removed::ViewCommand),
    /// List the attributes that can be queried
    Attributes(listing::ListingCommand),
    /// List the owners and their logged roots
    Owners(listing::ListingCommand),
    /// Create, list and remove pins: states at which every query gives the same numbers again
    #[command(subcommand)]
    Pin(pin::PinCommand),
    /// Start a network, query it, show a lying owner caught, and clean up
    #[cfg(feature = "simulation")]
    Demo,
    /// Run a simulated network as local processes
    #[command(subcommand)]
    #[cfg(feature = "simulation")]
    Cluster(Box<cluster::ClusterCommand>),
    /// Measure a cluster under a query load
    #[cfg(feature = "simulation")]
    Bench(Box<bench::BenchCommand>),
    /// Inject seeded faults under load, and check the recorded history against the promises
    #[cfg(feature = "simulation")]
    Chaos(chaos::ChaosCommand),
    /// Create a network, and enroll, rotate and revoke its parties
    #[command(subcommand)]
    Steward(steward::StewardCommand),
    /// Generate a party's key, and configure it for a network
    #[command(subcommand)]
    Party(party::PartyCommand),
    /// Wait until a server on this machine can do its job
    Ready(ready::ReadyCommand),
    /// Run a certifier
    #[command(subcommand)]
    Certifier(certifier::CertifierCommand),
    /// Run a coordinator
    #[command(subcommand)]
    Coordinator(coordinator::CoordinatorCommand),
    /// Run and repair registry nodes
    #[command(subcommand)]
    Registry(registry::RegistryCommand),
    /// Run a data owner and manage its rows
    #[command(subcommand)]
    Owner(owner::OwnerCommand),
    /// Check samples of owners' results against row proofs, and report fraud
    Audit(audit::AuditCommand),
    /// Replay the registry log and look for forks
    Monitor(monitor::MonitorCommand),
    /// Check the evidence of a fork or of an owner's fraud
    Evidence(evidence::EvidenceCommand),
    /// Print a completion script for a shell
    Completions(completions::CompletionsCommand),
}

impl Command {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Query(command) => command.run(),
            Self::Finalize(command) => command.run(),
            Self::Study(command) => command.run(),
            Self::Summarize(command) => command.run(),
            Self::Verify(command) => command.run(),
            Self::Proxy(command) => command.run(),
            Self::Explain(command) => command.run(),
            Self::View(command) => command.run(),
            Self::Attributes(command) => command.list_attributes(),
            Self::Owners(command) => command.list_owners(),
            Self::Pin(command) => command.run(),
            #[cfg(feature = "simulation")]
            Self::Demo => demo::run_demo(),
            #[cfg(feature = "simulation")]
            Self::Chaos(command) => command.run(),
            #[cfg(feature = "simulation")]
            Self::Cluster(command) => command.run(),
            #[cfg(feature = "simulation")]
            Self::Bench(command) => command.run(),
            Self::Steward(command) => command.run(),
            Self::Party(command) => command.run(),
            Self::Ready(command) => command.run(),
            Self::Certifier(command) => command.run(),
            Self::Coordinator(command) => command.run(),
            Self::Registry(command) => command.run(),
            Self::Owner(command) => command.run(),
            Self::Audit(command) => command.run(),
            Self::Monitor(command) => command.run(),
            Self::Evidence(command) => command.run(),
            Self::Completions(command) => command.run(),
        }
    }
}
