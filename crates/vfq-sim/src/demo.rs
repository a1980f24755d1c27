//! The small network of `vfq demo`, with one owner that lies and one that can forge results.

use std::sync::Arc;

use vfq_core::ids::OwnerId;
use vfq_owner::{Availability, OwnerOptions};

use crate::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use crate::data::DatasetConfig;
use crate::dishonest_owner::{DishonestOwner, OwnerBehavior, UNLOGGED_ROW_COUNT};
use crate::hooks::Hooks;

/// The owner that is offline throughout.
pub const OFFLINE_OWNER: OwnerId = OwnerId(41);
/// The owner that [`DemoNetwork::start_forging`] makes dishonest.
pub const FORGING_OWNER: OwnerId = OwnerId(7);
/// The number of rows by which that owner inflates its contributions.
pub const FORGED_ROW_COUNT: u64 = UNLOGGED_ROW_COUNT;
/// The owner whose results misreport [`FORGED_ROW_COUNT`] of its rows.
pub const LYING_OWNER: OwnerId = OwnerId(23);
/// Three owners of the largest size are still under 5% of the rows.
const OWNER_COUNT: u32 = 100;

/// The period of [`DemoNetwork::start_certifying`]. A real one is 10 minutes.
pub const PERIOD_MS: u64 = 2_000;
/// The size of that network. Each owner has under 5% of its rows, so none needs a row proof.
const CERTIFYING_OWNER_COUNT: u32 = 30;

/// A running network. Dropping it stops it and deletes its files.
pub struct DemoNetwork {
    /// The parties.
    pub cluster: InProcessCluster,
    forger: Arc<DishonestOwner>,
}

struct ForgerHooks(Arc<DishonestOwner>);

impl DemoNetwork {
    /// Returns the size of the network.
    pub fn build_settings() -> ClusterSettings {
        let defaults = ClusterSettings::default();
        let dataset = DatasetConfig { min_rows: 5_000, max_rows: 15_000, ..defaults.dataset };
        let false_rows = vec![(LYING_OWNER, FORGED_ROW_COUNT)];
        ClusterSettings {
            owner_count: OWNER_COUNT,
            analyst_count: 1,
            certifier_count: 0,
            dataset,
            false_rows,
            ..defaults
        }
    }

    /// Starts honest parties, and disconnects [`OFFLINE_OWNER`] once it has committed its rows.
    pub async fn start() -> anyhow::Result<Self> {
        let settings = Self::build_settings();
        let forger = Arc::<DishonestOwner>::default();
        let hooks = Arc::new(ForgerHooks(forger.clone()));
        let cluster =
            InProcessCluster::start_with(settings, LoadSettings::default(), hooks).await?;
        cluster.owners.set_availability(OFFLINE_OWNER, Availability::Offline);
        Ok(Self { cluster, forger })
    }

    /// Starts a second network, with certifiers, in which [`LYING_OWNER`] misreports one row.
    pub async fn start_certifying() -> anyhow::Result<InProcessCluster> {
        let mut settings = ClusterSettings {
            owner_count: CERTIFYING_OWNER_COUNT,
            certifier_count: ClusterSettings::default().certifier_count,
            false_rows: vec![(LYING_OWNER, 1)],
            ..Self::build_settings()
        };
        (settings.dataset.min_rows, settings.dataset.max_rows) = (1_000, 1_200);
        settings.limits.period_ms = PERIOD_MS;
        InProcessCluster::start(settings).await
    }

    /// Has [`FORGING_OWNER`] sign results that count rows which its logged root does not.
    pub fn start_forging(&self) {
        self.forger.set_behavior(Some(OwnerBehavior::CountUnloggedRows));
    }
}

impl Hooks for ForgerHooks {
    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        if owner == FORGING_OWNER {
            options.interceptor = Some(self.0.clone());
        }
    }
}
