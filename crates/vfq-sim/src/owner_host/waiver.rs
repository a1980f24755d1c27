//! Acts as the steward, so that no honest simulated owner becomes overdue for lack of cores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use vfq_client::Session;
use vfq_core::attestation::{PeriodNumber, REQUIRED_ATTESTATION_COUNT};
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;

use crate::cluster::ClusterDirectory;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The time in which reports are collected for one waiver.
const BATCH_DELAY: Duration = Duration::from_secs(1);

/// Waives every period of those of `owner_ids` that do not certify, and then each of `late_periods`.
pub async fn waive_periods(
    directory: ClusterDirectory,
    owner_ids: Range<u32>,
    mut late_periods: UnboundedReceiver<(OwnerId, PeriodNumber)>,
) {
    let settings = directory.settings();
    let owners =
        OwnerSet::from_iter(owner_ids.map(OwnerId).filter(|&it| !settings.is_certifying(it)));
    if !owners.is_empty() && settings.certifier_count >= REQUIRED_ATTESTATION_COUNT {
        log_waiver(&directory, owners, u64::MAX).await;
    }
    while let Some((owner, period)) = late_periods.recv().await {
        tokio::time::sleep(BATCH_DELAY).await;
        let mut periods = BTreeMap::from([(period, vec![owner])]);
        while let Ok((owner, period)) = late_periods.try_recv() {
            periods.entry(period).or_default().push(owner);
        }
        for (period, owners) in periods {
            let owner_count = owners.len();
            tracing::warn!(
                period,
                owner_count,
                "waiving late certificates; lower --certified-share"
            );
            log_waiver(&directory, owners.into_iter().collect(), period).await;
        }
    }
}

async fn log_waiver(directory: &ClusterDirectory, owners: OwnerSet, last_period: PeriodNumber) {
    let submit_waiver = async || {
        let action = Action::WaivePeriod { owners: owners.clone(), last_period };
        Session::connect(&directory.get_steward_config()).await?.submit_action(action).await
    };
    while let Err(error) = submit_waiver().await {
        tracing::debug!(%error, "cannot log the waiver");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
