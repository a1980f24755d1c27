//! The flags that describe a cluster. An omitted flag keeps an existing cluster's value.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use vfq_core::ids::OwnerId;
use vfq_sim::cluster::{ClusterDirectory, ClusterSettings, LoadSettings, Placement, RemoteHosts};
use vfq_sim::data::RowDistribution;

use crate::commands::removed::reject_view_flag;

const FIXED_HEADING: &str = "Fixed when the cluster is created";
const LOAD_HEADING: &str = "Load, which a later `up` can change";

#[derive(clap::Args)]
#[command(next_help_heading = FIXED_HEADING)]
pub struct NetworkArguments {
    /// The number of simulated owners [default: 40]
    #[arg(long, value_name = "N")]
    owners: Option<u32>,
    /// The rows in each owner's history [default: 10000..50000]
    #[arg(long, value_name = "MIN..MAX", value_parser = parse_row_range)]
    rows: Option<(u64, u64)>,
    /// How the rows of owners spread over that range: uniform, or log-normal with the median at
    /// the geometric mean of MIN and MAX, and both three standard deviations away [default: uniform]
    #[arg(long, value_name = "NAME")]
    row_distribution: Option<RowDistribution>,
    /// The number of registry nodes [default: 5]
    #[arg(long, value_name = "N")]
    registry_nodes: Option<usize>,
    /// The number of coordinators [default: 2]
    #[arg(long, value_name = "N")]
    coordinators: Option<usize>,
    /// The number of certifiers. With fewer than 3, answers stay Committed [default: 5]
    #[arg(long, value_name = "N")]
    certifiers: Option<usize>,
    /// The fraction of the simulated owners that certify. The others' periods are waived [default: 1]
    #[arg(long, value_name = "FRACTION")]
    certified_share: Option<f64>,
    /// The number of analysts to enroll for `vfq bench` [default: 800]
    #[arg(long, value_name = "N")]
    analysts: Option<usize>,
    /// The most simulated owners in one process [default: 500]
    #[arg(long, value_name = "N")]
    owners_per_process: Option<u32>,
    /// The seed of the rows, appends and outages [default: 1]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Diagnosis codes to draw from: CSV with the header code,weight
    #[arg(long, value_name = "FILE")]
    diagnosis_codes: Option<PathBuf>,
    /// Drug codes to draw from: CSV with the header code,weight
    #[arg(long, value_name = "FILE")]
    drug_codes: Option<PathBuf>,
    /// The fraction of clinics that have half of their diagnoses in one category [default: 0]
    #[arg(long, value_name = "FRACTION")]
    specialty_clinics: Option<f64>,
    /// The fraction of their appended rows that owners retract, in batches [default: 0.03]
    #[arg(long, value_name = "FRACTION")]
    retraction_share: Option<f64>,
    /// Give rows a patient_id, with about 30 correlated records each [default: true, unless --record-history]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    patients: Option<bool>,
    #[arg(long = "catalog", hide = true, value_parser = reject_view_flag)]
    _catalog: Option<String>,
    /// The network's quotas, as TOML
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// The network's period, whose results each owner certifies at once [default: 600]
    #[arg(long, value_name = "SECONDS")]
    period: Option<NonZeroU32>,
    /// Record the owners' writes in DIR/history, for `vfq chaos check`
    #[arg(long)]
    record_history: bool,
    /// Make an owner dishonest: its results give COUNT of its rows the diagnosis_code
    /// A00.0, but it commits its true rows; can be repeated
    #[arg(long, value_name = "OWNER_ID:COUNT", value_parser = parse_dishonest_owner)]
    false_rows: Option<Vec<(OwnerId, u64)>>,
    /// Make an owner dishonest: its results for scans with a filter omit COUNT of its rows, but it
    /// commits its true rows; can be repeated
    #[arg(long, value_name = "OWNER_ID:COUNT", value_parser = parse_dishonest_owner)]
    hidden_rows: Option<Vec<(OwnerId, u64)>>,

    /// Appends of 1 to 500 rows over all owners [default: 0]
    #[arg(long, value_name = "PER_SECOND", help_heading = LOAD_HEADING)]
    update_rate: Option<f64>,
    /// The fraction of owners that is offline or stalled at any time [default: 0]
    #[arg(long, value_name = "FRACTION", help_heading = LOAD_HEADING)]
    offline: Option<f64>,
    /// The time between new attributes, or 0 for none [default: 0]
    #[arg(long, value_name = "SECONDS", help_heading = LOAD_HEADING)]
    attribute_interval: Option<u32>,
    /// Give each owner a 40 ms round trip and a 20 Mbit/s uplink
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    #[arg(help_heading = LOAD_HEADING)]
    wan: Option<bool>,
    /// Do not run `vfq audit`
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    #[arg(help_heading = LOAD_HEADING)]
    no_audit: Option<bool>,
}

#[derive(clap::Args)]
pub struct HostArguments {
    /// The names or IP addresses of the machines for registry nodes
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    registry_hosts: Vec<String>,
    /// The machines for coordinators
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    coordinator_hosts: Vec<String>,
    /// The machines for certifiers [default: those for coordinators]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    certifier_hosts: Option<Vec<String>>,
    /// The machines for simulated owners
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    owner_hosts: Vec<String>,
    /// The first of the consecutive ports to listen on
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    first_port: u16,
    /// Serve the registry log to other machines, over HTTP without authentication
    #[arg(long)]
    public_log: bool,
}

impl NetworkArguments {
    pub fn create_cluster(
        self,
        path: &Path,
        placement: &Placement,
    ) -> anyhow::Result<ClusterDirectory> {
        let load = self.override_load(LoadSettings::default());
        let mut defaults = ClusterSettings::default();
        defaults.dataset.has_patients = !self.record_history;
        let mut settings = self.override_settings(defaults)?;
        settings.dataset.diagnosis_codes = self.diagnosis_codes;
        settings.dataset.drug_codes = self.drug_codes;
        ClusterDirectory::create(path, settings, load, placement)
    }

    /// Applies the load flags to an existing `cluster`, and checks that the others match it.
    pub fn update_cluster(self, mut cluster: ClusterDirectory) -> anyhow::Result<ClusterDirectory> {
        let dataset = cluster.dataset().config();
        let is_unchanged = self.override_settings(cluster.settings().clone())?
            == *cluster.settings()
            && matches_stored_file(
                self.diagnosis_codes.as_deref(),
                dataset.diagnosis_codes.as_deref(),
            )?
            && matches_stored_file(self.drug_codes.as_deref(), dataset.drug_codes.as_deref())?;
        ensure!(
            is_unchanged,
            "the cluster in {} was created with other settings, which cluster.toml lists; only \
             --update-rate, --offline, --attribute-interval, --wan and --no-audit can change",
            cluster.path().display()
        );
        cluster.set_load(self.override_load(cluster.get_load().0))?;
        Ok(cluster)
    }

    fn override_settings(&self, base: ClusterSettings) -> anyhow::Result<ClusterSettings> {
        let mut dataset = base.dataset;
        dataset.seed = self.seed.unwrap_or(dataset.seed);
        dataset.row_distribution = self.row_distribution.unwrap_or(dataset.row_distribution);
        dataset.retraction_share = self.retraction_share.unwrap_or(dataset.retraction_share);
        dataset.has_patients = self.patients.unwrap_or(dataset.has_patients);
        dataset.specialty_fraction = self.specialty_clinics.or(dataset.specialty_fraction);
        (dataset.min_rows, dataset.max_rows) =
            self.rows.unwrap_or((dataset.min_rows, dataset.max_rows));
        let mut limits = self.limits.as_deref().map_or(Ok(base.limits), vfq_files::read_toml)?;
        if let Some(seconds) = self.period {
            limits.period_ms = u64::from(seconds.get()) * 1_000;
        }
        Ok(ClusterSettings {
            owner_count: self.owners.unwrap_or(base.owner_count),
            owners_per_process: self.owners_per_process.unwrap_or(base.owners_per_process),
            registry_node_count: self.registry_nodes.unwrap_or(base.registry_node_count),
            coordinator_count: self.coordinators.unwrap_or(base.coordinator_count),
            certifier_count: self.certifiers.unwrap_or(base.certifier_count),
            uncertified_share: self.certified_share.map_or(base.uncertified_share, |it| 1.0 - it),
            analyst_count: self.analysts.unwrap_or(base.analyst_count),
            is_instrumented: self.record_history || base.is_instrumented,
            limits,
            false_rows: self.false_rows.clone().unwrap_or(base.false_rows),
            hidden_rows: self.hidden_rows.clone().unwrap_or(base.hidden_rows),
            dataset,
        })
    }

    fn override_load(&self, base: LoadSettings) -> LoadSettings {
        LoadSettings {
            update_rate: self.update_rate.unwrap_or(base.update_rate),
            offline_fraction: self.offline.unwrap_or(base.offline_fraction),
            attribute_interval_seconds: self
                .attribute_interval
                .unwrap_or(base.attribute_interval_seconds),
            is_wan: self.wan.unwrap_or(base.is_wan),
            is_audit_disabled: self.no_audit.unwrap_or(base.is_audit_disabled),
        }
    }
}

impl From<HostArguments> for Placement {
    fn from(arguments: HostArguments) -> Self {
        Self::Remote(RemoteHosts {
            registry_hosts: arguments.registry_hosts,
            certifier_hosts: arguments
                .certifier_hosts
                .unwrap_or(arguments.coordinator_hosts.clone()),
            coordinator_hosts: arguments.coordinator_hosts,
            owner_hosts: arguments.owner_hosts,
            first_port: arguments.first_port,
            is_log_public: arguments.public_log,
        })
    }
}

fn matches_stored_file(given: Option<&Path>, stored: Option<&Path>) -> anyhow::Result<bool> {
    let read_file = |path: &Path| {
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
    };
    Ok(given.is_none() || given.map(read_file).transpose()? == stored.map(read_file).transpose()?)
}

fn parse_dishonest_owner(text: &str) -> anyhow::Result<(OwnerId, u64)> {
    let (owner, row_count) = text.split_once(':').context("expected OWNER_ID:COUNT")?;
    Ok((OwnerId(owner.parse()?), row_count.parse()?))
}

/// Parses `MIN..MAX`, or one number for both.
fn parse_row_range(text: &str) -> anyhow::Result<(u64, u64)> {
    let (min, max) = text.split_once("..").unwrap_or((text, text));
    let (min, max) = (min.parse()?, max.parse()?);
    ensure!(min <= max, "MIN {min} exceeds MAX {max}");
    Ok((min, max))
}
