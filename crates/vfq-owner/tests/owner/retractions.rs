//! Retractions through rounds, row proofs, merges, the registry's limits, restarts and restores.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::SEX;
use vfq_core::entry::Action;
use vfq_core::state::RETRACTION_BURST_COUNT;
use vfq_owner::{
    Finding, LoadId, OwnerError, OwnerHandle, OwnerOptions, Publication, RowLoss, WaitReason,
    audit_owner,
};
use vfq_rows::{Column, RowBatch};

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::loads::{commit_labeled, connect_client, send_batches};

/// The rows that a test has given an owner.
#[derive(Clone, Default)]
pub struct Model {
    batches: Vec<RowBatch>,
    retracted_rows: BTreeSet<u64>,
}

impl Model {
    pub fn apply_load(&mut self, batch: RowBatch, retracted_rows: impl IntoIterator<Item = u64>) {
        self.retracted_rows.extend(retracted_rows);
        self.batches.push(batch);
    }

    /// Applies one load to the model and to `owner`, which recognizes a repetition.
    pub async fn load(
        &mut self,
        owner: &OwnerHandle,
        batch: RowBatch,
        retracted_rows: impl IntoIterator<Item = u64>,
    ) -> Result<Publication, OwnerError> {
        let retracted_rows = Vec::from_iter(retracted_rows);
        let label = format!("{} {} {retracted_rows:?}", count_rows(&self.batches), batch.row_count);
        self.apply_load(batch.clone(), retracted_rows.clone());
        await_with_timeout(owner.apply_changes_once(
            LoadId::from_label(&label),
            batch,
            retracted_rows,
        ))
        .await
    }

    pub async fn retract(
        &mut self,
        owner: &OwnerHandle,
        retracted_rows: impl IntoIterator<Item = u64>,
    ) -> Result<Publication, OwnerError> {
        self.load(owner, RowBatch::default(), retracted_rows).await
    }

    pub fn list_live_rows(&self) -> Vec<RowBatch> {
        let mut rows = 0..;
        let select_live_rows = |batch: &RowBatch| {
            let offsets = (0..batch.row_count as u32).zip(&mut rows);
            let live = offsets.filter(|(_, row)| !self.retracted_rows.contains(row));
            batch.take_rows(&Vec::from_iter(live.map(|(offset, _)| offset)))
        };
        self.batches.iter().map(select_live_rows).collect()
    }

    fn choose_live_rows(&self, rng: &mut impl Rng, count: usize) -> Vec<u64> {
        let live_rows =
            (0..count_rows(&self.batches)).filter(|row| !self.retracted_rows.contains(row));
        BTreeSet::from_iter(live_rows.choose_multiple(rng, count)).into_iter().collect()
    }
}

impl Network {
    pub fn jump_clock(&self, interval: Duration) {
        self.coordinators
            .update_registry(|registry| registry.jump_clock(interval.as_millis() as u64));
    }

    pub fn set_quota(&self, row_count: u64) {
        self.submit_action(Action::SetRetractionQuota { owner: OWNER, row_count: Some(row_count) });
    }

    pub async fn wait_for_compaction(&self) {
        wait_until(|| self.get_root().counters.count_pending_retractions() == 0).await;
    }

    /// Asserts that rounds, a row proof and the audit show exactly the live rows of `model`.
    pub async fn assert_live_rows(&self, model: &Model) {
        self.assert_committed_rows(&model.list_live_rows()).await;
        assert_eq!(audit_owner(self.config.clone(), None).await.unwrap().findings, []);
    }
}

/// Returns an owner with `row_count` rows.
pub async fn start_model(network: &Network, row_count: usize) -> (OwnerHandle, Model) {
    let (owner, mut model) = (network.start_loaded_owner(&[]).await, Model::default());
    model.load(&owner, generate_batch(row_count), []).await.unwrap();
    (owner, model)
}

#[tokio::test]
async fn one_root_logs_the_appends_and_retractions_of_a_load() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 20_000).await;
    let (old_root, old_rows) = (network.get_root(), model.list_live_rows());
    let publication = model.load(&owner, generate_batch(30), [3, 77, 19_999]).await.unwrap();
    let root = publication.root();
    assert_eq!((root.version, root.row_count), (old_root.version + 1, 20_027));
    assert_eq!((root.counters.retracted_count, root.counters.purged_count), (3, 0));
    network.assert_live_rows(&model).await;
    let status = owner.get_status();
    assert_eq!((status.committed_retraction_count, status.pending_retraction_count), (3, 3));

    network.assert_cells(
        &group_by(&[SEX]),
        &network.request_cells(old_root.version).await.unwrap(),
        &old_rows,
    );
    network.assert_proved_rows(&old_root, &old_rows).await;
}

#[tokio::test]
async fn random_loads_restarts_and_restores_match_a_model() {
    let run_case = async |seed| {
        let (network, mut rng) = (Network::start(), ChaCha8Rng::seed_from_u64(seed));
        network.set_quota(1 << 20);
        let (mut owner, mut model) =
            start_model(&network, *[50, 3_000, 40_000].choose(&mut rng).unwrap()).await;
        for step in 0..10 {
            let row_count = [0, 0, 1, 250, 17_000].choose(&mut rng).unwrap() + step;
            let retracted_count = *[0, 1, 12, 12, 700, 20_000].choose(&mut rng).unwrap();
            let retracted_rows = model.choose_live_rows(&mut rng, retracted_count);
            let previous = (network.get_record().root.unwrap(), model.list_live_rows());
            model.load(&owner, generate_batch(row_count), retracted_rows).await.unwrap();
            match rng.random_range(0..6) {
                0 => owner = network.restore_owner(owner, &["rows"]).await,
                1 => {
                    owner.shutdown().await;
                    owner = network.start_loaded_owner(&[]).await;
                }
                _ => {}
            }
            network.assert_live_rows(&model).await;
            let scans = [group_by(&[SEX])];
            let cells = network.request_cells_of_root(&scans, &previous.0).await.unwrap();
            network.assert_cells(&scans[0], &cells[0], &previous.1);
            network.jump_clock(Duration::from_mins(10));
        }
        network.get_root().counters.purged_count
    };
    let purged_counts = futures::future::join_all((0..4).map(run_case)).await;
    assert!(purged_counts.iter().any(|&count| count > 0));
}

#[tokio::test]
async fn small_retraction_segments_are_merged() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 20_000).await;
    for row in 0..100 {
        network.jump_clock(Duration::from_mins(10));
        model.retract(&owner, [199 * row]).await.unwrap();
    }
    let root = network.get_root();
    assert_eq!(root.counters.count_pending_retractions(), 100);
    assert!(root.retraction_segment_row_counts.len() < 90, "{root:?}");
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn load_waits_for_the_transition_bucket_and_says_so() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 1_000).await;
    for row in 0..RETRACTION_BURST_COUNT {
        model.retract(&owner, [row]).await.unwrap();
    }
    let (root, old_rows) = (network.get_root(), model.list_live_rows());
    let end_period = async {
        wait_until(|| {
            matches!(
                owner.get_status().wait_reason,
                Some(WaitReason::RetractionRate { delay_ms: 1..=600_000 })
            )
        })
        .await;
        assert_eq!((network.get_root(), owner.get_status().publication_error), (root, None));
        network.assert_committed_rows(&old_rows).await;
        network.jump_clock(Duration::from_mins(10));
    };
    tokio::join!(model.load(&owner, generate_batch(5), [500]), end_period).0.unwrap();
    assert_eq!(owner.get_status().wait_reason, None);
    network.assert_live_rows(&model).await;
}

/// The registry's clock advances by only 100 ms at each sync. So the wait ends after 4 s with the
/// owner's timer, and after 40 s with only the renewals of its lease.
#[tokio::test]
async fn later_loads_do_not_restart_the_wait_for_the_transition_bucket() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 1_000).await;
    for row in 0..RETRACTION_BURST_COUNT {
        model.retract(&owner, [row]).await.unwrap();
    }
    let catalog = network.coordinators.read_registry(|registry| registry.state().catalog().clone());
    let delay_ms = network.get_record().get_retraction_delay_ms(&catalog);
    network.jump_clock(Duration::from_millis(delay_ms - 1_000));
    let store_loads = async {
        let is_waiting =
            || matches!(owner.get_status().wait_reason, Some(WaitReason::RetractionRate { .. }));
        wait_until(is_waiting).await;
        let (mut client, start) = (connect_client(&network).await, tokio::time::Instant::now());
        for row_count in 1.. {
            assert!(start.elapsed() < Duration::from_secs(25), "the retraction still waits");
            send_batches(&mut client, &[generate_batch(row_count)]).await;
            commit_labeled(&mut client, &row_count.to_string()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        result = model.retract(&owner, [500]) => drop(result.unwrap()),
        () = store_loads => {}
    }
}

#[tokio::test]
async fn stored_load_waits_if_the_quota_has_shrunk() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 1_000).await;
    // The unconfirmed root of this load holds back the next two.
    network.set_write_handling(WriteHandling::Drop);
    for (row_count, retracted_rows) in [(1, 0..0), (2, 0..5), (3, 5..25)] {
        let stored_count = owner.get_status().stored_row_count + row_count as u64;
        tokio::select! {
            result = model.load(&owner, generate_batch(row_count), retracted_rows) => panic!("{result:?}"),
            () = wait_until(|| {
                let status = owner.get_status();
                status.stored_row_count == stored_count && status.retained_version_count == 3
            }) => {}
        }
    }
    network.set_quota(10);
    wait_until(|| owner.get_status().retractable_row_count == 10).await;
    network.set_write_handling(WriteHandling::Forward);
    let reason = WaitReason::RetractionQuota { row_count: 20, available_count: 5 };
    wait_until(|| owner.get_status().wait_reason == Some(reason)).await;
    assert_eq!(network.get_root().row_count, 998);

    network.set_quota(100);
    wait_until(|| network.get_root().counters.retracted_count == 25).await;
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn old_backup_accepts_only_the_logged_retractions() {
    // With 2,000 retractions, a compaction has purged them, and segment files lack their rows.
    for retracted_count in [2, 2_000] {
        let network = Network::start();
        let (owner, mut model) = start_model(&network, 20_000).await;
        let (backup, mut wrong_model) =
            (fs::read(network.get_path("rows")).unwrap(), model.clone());
        model.clone().retract(&owner, 0..retracted_count).await.unwrap();
        if retracted_count > 1_000 {
            network.wait_for_compaction().await;
        }
        owner.shutdown().await;
        fs::write(network.get_path("rows"), backup).unwrap();
        let findings = audit_owner(network.config.clone(), None).await.unwrap().findings;
        assert_eq!(
            findings,
            [Finding::MissingRetractions { stored_count: 0, logged_count: retracted_count }]
        );

        let owner = network.start_owner().await;
        let loss = RowLoss::MissingRetractions { missing_retractions: 0..retracted_count };
        let result = await_with_timeout(owner.wait_until_ready()).await;
        assert_eq!(result.err(), Some(OwnerError::RowsLost(loss.clone())));
        let result = wrong_model.retract(&owner, (0..retracted_count - 1).chain([5_000])).await;
        assert_eq!(result.err(), Some(OwnerError::LoadDiscarded));
        assert_eq!(owner.get_status().row_loss, Some(loss));

        model.retract(&owner, 0..retracted_count).await.unwrap();
        network.assert_live_rows(&model).await;
    }
}

#[tokio::test]
async fn reset_publishes_the_live_rows_and_keeps_each_attribute_s_first_row() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 1_000).await;
    model.retract(&owner, [1, 2]).await.unwrap();
    let id = network.log_announcement("weight");
    network.wait_for_attribute(id).await;
    let mut batch = generate_batch(10);
    batch.columns.insert(id, Column::Integers(vec![1; 10]));
    model.load(&owner, batch, [3]).await.unwrap();
    let version = network.get_root().version;

    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| {
        owner.get_status().is_ready
            && owner.get_status().version > version
            && network.get_record().has_attribute(id)
    })
    .await;
    assert_eq!(network.get_record().find_first_row(id), Some(1_000));
    network.assert_live_rows(&model).await;
    model.retract(&owner, [1_005]).await.unwrap();
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn owner_makes_room_for_any_number_of_retracting_loads() {
    let network = Network::start();
    let options = OwnerOptions { max_segment_count: 4, ..build_options() };
    let (owner, mut model) = (network.start_owner_with(options).await, Model::default());
    model.load(&owner, generate_batch(20_000), []).await.unwrap();
    for row in 0..12 {
        network.jump_clock(Duration::from_mins(10));
        let publication =
            model.load(&owner, generate_batch(row as usize + 1), [row]).await.unwrap();
        let root = publication.root();
        let row_segment_count = root.row_commitment.as_ref().unwrap().segment_row_counts.len();
        assert!(row_segment_count + root.retraction_segment_row_counts.len() <= 4);
    }
    network.assert_live_rows(&model).await;
}
