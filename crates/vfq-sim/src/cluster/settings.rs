//! What a cluster consists of, what load its owners generate, and where its processes run.

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::MAX_REGISTRY_KEYS;
use vfq_core::entry::Limits;
use vfq_core::ids::OwnerId;

use crate::data::DatasetConfig;

/// The values of `owner_region`.
pub const OWNER_REGIONS: [&str; 4] = ["northeast", "midwest", "south", "west"];
/// The most simulated owners in one process, which keeps it within common open file limits.
const MAX_OWNERS_PER_PROCESS: u32 = 500;
const MAX_CERTIFIERS: usize = 64;

/// The settings that are fixed when a cluster is created.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The number of simulated owners.
    pub owner_count: u32,
    /// The most simulated owners in one owner host.
    pub owners_per_process: u32,
    /// The number of registry nodes.
    pub registry_node_count: usize,
    /// The number of coordinators.
    pub coordinator_count: usize,
    /// The number of certifiers.
    #[serde(default)]
    pub certifier_count: usize,
    /// The fraction of the simulated owners whose periods the steward waives.
    #[serde(default)]
    pub uncertified_share: f64,
    /// The number of analysts for load generators, besides the one of `analyst.toml`.
    pub analyst_count: usize,
    /// Whether processes accept injected faults, and owner hosts record their writes.
    pub is_instrumented: bool,
    /// The simulated owners' rows.
    pub dataset: DatasetConfig,
    /// The network's quotas.
    pub limits: Limits,
    /// Each dishonest owner, with the number of rows that its results misreport.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub false_rows: Vec<(OwnerId, u64)>,
    /// Each dishonest owner, with the number of rows that its filtered results omit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_rows: Vec<(OwnerId, u64)>,
}

/// What the simulated owners do. Running owner hosts follow changes to all of it but `is_wan`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSettings {
    /// The mean number of appends per second over all owners.
    pub update_rate: f64,
    /// The fraction of owners that is offline or stalled at any time.
    pub offline_fraction: f64,
    /// The seconds between announcements of a new attribute, or 0 for none.
    pub attribute_interval_seconds: u32,
    /// Whether each owner's link has the delay and the rate limit of a wide-area network.
    pub is_wan: bool,
    /// Whether the auditor stays stopped.
    pub is_audit_disabled: bool,
}

/// The machines on which a cluster's processes run.
#[derive(Debug, Clone)]
pub enum Placement {
    /// This machine, on free loopback ports.
    Local,
    /// Separate machines, each with a copy of the cluster directory.
    Remote(RemoteHosts),
}

/// Host names or IP addresses. Each role's processes are assigned to its hosts in rotation.
#[derive(Debug, Clone)]
pub struct RemoteHosts {
    /// The hosts of registry nodes.
    pub registry_hosts: Vec<String>,
    /// The hosts of coordinators.
    pub coordinator_hosts: Vec<String>,
    /// The hosts of certifiers.
    pub certifier_hosts: Vec<String>,
    /// The hosts of simulated owners.
    pub owner_hosts: Vec<String>,
    /// The first of the consecutive ports to listen on.
    pub first_port: u16,
    /// Whether registry nodes serve the unauthenticated HTTP log to other machines.
    pub is_log_public: bool,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            owner_count: 40,
            owners_per_process: MAX_OWNERS_PER_PROCESS,
            registry_node_count: 5,
            coordinator_count: 2,
            certifier_count: 5,
            uncertified_share: 0.0,
            analyst_count: 800,
            is_instrumented: false,
            dataset: DatasetConfig {
                seed: 1,
                min_rows: 10_000,
                max_rows: 50_000,
                retraction_share: 0.03,
                ..Default::default()
            },
            limits: Limits::default(),
            false_rows: Vec::new(),
            hidden_rows: Vec::new(),
        }
    }
}

impl ClusterSettings {
    /// Returns settings that start quickly: 3 registry nodes, no certifier, and owners of
    /// 1,000 to 2,000 rows that retract none and have no patients.
    pub fn for_tests(owner_count: u32) -> Self {
        let defaults = Self::default();
        let dataset = DatasetConfig {
            min_rows: 1_000,
            max_rows: 2_000,
            retraction_share: 0.0,
            has_patients: false,
            ..defaults.dataset
        };
        Self {
            owner_count,
            registry_node_count: 3,
            certifier_count: 0,
            analyst_count: 8,
            dataset,
            ..defaults
        }
    }

    /// Returns whether the simulated `owner` certifies its periods. Those that do are spread evenly,
    /// and include the dishonest ones.
    pub fn is_certifying(&self, owner: OwnerId) -> bool {
        let count_exempt =
            |owner_count: u32| (self.uncertified_share * f64::from(owner_count)).round();
        count_exempt(owner.0 + 1) == count_exempt(owner.0)
            || self.false_rows.iter().chain(&self.hidden_rows).any(|lie| lie.0 == owner)
    }

    /// Checks that every count is in range.
    pub fn validate(&self) -> anyhow::Result<()> {
        let Self { registry_node_count, owners_per_process, .. } = self;
        ensure!(
            (1..=MAX_REGISTRY_KEYS).contains(registry_node_count),
            "the registry node count {registry_node_count} is not between 1 and {MAX_REGISTRY_KEYS}"
        );
        ensure!(
            self.certifier_count <= MAX_CERTIFIERS,
            "the certifier count {} exceeds {MAX_CERTIFIERS}",
            self.certifier_count
        );
        ensure!(
            (0.0..=1.0).contains(&self.uncertified_share),
            "the certified share is not between 0 and 1"
        );
        ensure!(self.coordinator_count > 0, "the coordinator count must be at least 1");
        ensure!(
            (1..=MAX_OWNERS_PER_PROCESS).contains(owners_per_process),
            "owners per process {owners_per_process} is not between 1 and {MAX_OWNERS_PER_PROCESS}"
        );
        let (owner_count, max_rows) = (self.owner_count, self.dataset.max_rows);
        ensure!(
            self.hidden_rows.is_empty() || !self.is_instrumented,
            "a cluster that records its history cannot have hidden rows"
        );
        let lies = [&self.false_rows[..], &self.hidden_rows].concat();
        for (index, &(owner, row_count)) in lies.iter().enumerate() {
            ensure!(owner.0 < owner_count, "dishonest owner id {owner} is not below {owner_count}");
            ensure!(
                (1..=max_rows).contains(&row_count),
                "the false or hidden row count {row_count} is not between 1 and {max_rows}"
            );
            let is_repeated = lies[..index].iter().any(|other| other.0 == owner);
            ensure!(!is_repeated, "owner {owner} has more than one false or hidden row count");
        }
        Ok(())
    }
}

impl LoadSettings {
    /// Checks that the rate and the fraction are in range.
    pub fn validate(&self) -> anyhow::Result<()> {
        let Self { update_rate, offline_fraction, .. } = self;
        ensure!((0.0..f64::INFINITY).contains(update_rate), "update rate {update_rate} is invalid");
        ensure!(
            (0.0..=1.0).contains(offline_fraction),
            "offline fraction {offline_fraction} is not between 0 and 1"
        );
        Ok(())
    }

    /// Returns how many of `owner_count` owners are offline or stalled at any time.
    pub fn count_offline_owners(&self, owner_count: u32) -> u32 {
        (self.offline_fraction * f64::from(owner_count)).round() as u32
    }
}
