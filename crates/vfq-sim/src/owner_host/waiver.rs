//! Acts as the steward for the simulated owners that `--certified-share` exempts from certifying.

use std::ops::Range;
use std::time::Duration;

use vfq_client::Session;
use vfq_core::attestation::REQUIRED_ATTESTATION_COUNT;
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;

use crate::cluster::ClusterDirectory;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Waives every period of those of `owner_ids` that do not certify.
pub async fn waive_periods(directory: ClusterDirectory, owner_ids: Range<u32>) {
    let settings = directory.settings();
    let owners =
        OwnerSet::from_iter(owner_ids.map(OwnerId).filter(|&it| !settings.is_certifying(it)));
    if owners.is_empty() || settings.certifier_count < REQUIRED_ATTESTATION_COUNT {
        return;
    }
    let submit_waiver = async || {
        let action = Action::WaivePeriod { owners: owners.clone(), last_period: u64::MAX };
        Session::connect(&directory.get_steward_config()).await?.submit_action(action).await
    };
    while let Err(error) = submit_waiver().await {
        tracing::debug!(%error, "cannot log the waiver");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
