//! Pinned versions: their results and proofs, what they cost, and how they delay erasure.

use std::fs;

use vfq_core::base_schema::{AGE, SEX};
use vfq_core::encoding::encode;
use vfq_core::entry::Action;
use vfq_core::ids::PinId;
use vfq_core::root::OwnerRoot;
use vfq_owner::{CommittedRows, OwnerHandle, PinStatus, StoredRows};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::TaskReport;
use vfq_rows::RowBatch;

use crate::coordinator::ScanResult;
use crate::erasure::{DAY, publish_row};
use crate::harness::*;
use crate::restore::{add_column, announce_integer};
use crate::retractions::{Model, start_model};

struct TestPin {
    id: PinId,
    root: OwnerRoot,
    rows: Vec<RowBatch>,
}

impl Network {
    fn create_pin(&self, name: &str, days: u32, model: &Model) -> TestPin {
        let lifetime_ms = (days * DAY).as_millis() as u64;
        self.submit_action(Action::CreatePin { name: name.into(), lifetime_ms });
        let id = self.get_catalog().find_pin(name).unwrap().0;
        TestPin { id, root: self.get_root(), rows: model.list_live_rows() }
    }

    async fn request_pinned_cells(&self, pin: PinId, version: u64) -> ScanResult {
        let scan = encode(&group_by(&[AGE, SEX]));
        self.coordinators.request_pinned_result(&[0, 1], (Some(pin), version), &scan).await
    }

    /// Asserts that a round and a row proof at `pin` have exactly its rows.
    async fn assert_pinned_rows(&self, pin: &TestPin) {
        let cells = await_with_timeout(async {
            loop {
                match self.request_pinned_cells(pin.id, pin.root.version).await {
                    Ok(cells) => break cells,
                    Err(MissingReason::DataLost) => panic!("the owner has lost pin {}", pin.id),
                    Err(_) => sleep_between_polls().await,
                }
            }
        });
        self.assert_cells(&group_by(&[AGE, SEX]), &cells.await, &pin.rows);
        self.assert_proved_rows(&pin.root, &pin.rows).await;
    }

    fn count_pin_directories(&self) -> usize {
        let entries = fs::read_dir(&self.config.data_directory).unwrap().map(Result::unwrap);
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("pinned-")).count()
    }
}

fn list_pins(owner: &OwnerHandle) -> Vec<PinStatus> {
    owner.get_status().pins
}

#[tokio::test]
async fn pin_of_an_offline_owner_survives_compaction_and_a_restore_and_delays_erasure() {
    let mut network = Network::start();
    network.config.undo_days = 0;
    let (owner, mut model) = start_model(&network, 40_000).await;
    model.retract(&owner, 0..30).await.unwrap();
    owner.shutdown().await;
    let first = network.create_pin("first", 90, &model);

    let owner = network.start_loaded_owner(&[]).await;
    model.load(&owner, generate_batch(500), 100..2_300).await.unwrap();
    network.wait_for_recorded_compaction().await;
    let second = network.create_pin("second", 60, &model);
    model.retract(&owner, 5_000..7_100).await.unwrap();
    network.wait_for_compaction().await;
    for _ in 0..2 {
        network.pass_time(&owner, 10 * DAY).await;
        publish_row(&owner, &mut model).await;
    }
    assert_eq!(network.count_erased(), 0);

    let owner = network.restore_owner(owner, &["rows"]).await;
    network.wait_for_recorded_compaction().await;
    for pin in [&first, &second] {
        network.assert_pinned_rows(pin).await;
    }
    network.assert_live_rows(&model).await;
    let pins = list_pins(&owner);
    assert_eq!(Vec::from_iter(pins.iter().map(|pin| pin.retained_row_count)), [4_330, 2_100]);
    assert!(pins.iter().all(|pin| pin.memory_bytes > 0) && pins[0].disk_bytes > 0, "{pins:?}");
    let result = network.request_pinned_cells(first.id, second.root.version).await;
    assert_eq!(result, Err(MissingReason::UnknownVersion));

    await_with_timeout(owner.drop_pin("first")).await.unwrap();
    network.pass_time(&owner, 10 * DAY).await;
    wait_until(|| network.count_erased() > 0 && network.count_pin_directories() == 1).await;
    assert_eq!(network.count_erased(), 2_230);
    let result = network.request_pinned_cells(first.id, first.root.version).await;
    assert_eq!(result, Err(MissingReason::UnknownVersion));
    let owner = network.restore_owner(owner, &["rows", "compactions"]).await;
    network.assert_pinned_rows(&second).await;

    network.pass_time(&owner, 31 * DAY).await;
    wait_until(|| network.count_erased() == 4_330 && network.count_pin_directories() == 0).await;
    assert_eq!(list_pins(&owner), []);
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn pin_does_not_delay_the_erasure_of_later_rows() {
    let mut network = Network::start();
    network.config.undo_days = 0;
    let (owner, mut model) = start_model(&network, 40_000).await;
    let pin = network.create_pin("study", 90, &model);
    model.load(&owner, generate_batch(3_000), []).await.unwrap();
    let unpinned_root = network.get_record().root.unwrap();
    model.retract(&owner, 39_900..43_000).await.unwrap();
    network.wait_for_recorded_compaction().await;
    let is_erased = |appended_count| {
        let rows = StoredRows::open(&network.config.data_directory, None).unwrap();
        rows.has_erased_rows(CommittedRows { appended_count, purged_count: 0 }).unwrap()
    };
    network.pass_time(&owner, 10 * DAY).await;
    wait_until(|| is_erased(43_000)).await;
    assert!(!is_erased(40_000));
    assert_eq!(list_pins(&owner)[0].retained_row_count, 100);
    let result = network.request_cells_of_root(&[group_by(&[])], &unpinned_root).await;
    assert_eq!(result, Err(TaskReport::Missing(MissingReason::UnknownVersion)));

    let owner = network.restore_owner(owner, &["rows"]).await;
    network.assert_pinned_rows(&pin).await;
    await_with_timeout(owner.drop_pin("study")).await.unwrap();
    wait_until(|| is_erased(40_000)).await;
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn roots_with_rows_that_were_erased_before_a_reset_outlive_a_compaction() {
    let mut network = Network::start();
    network.config.undo_days = 0;
    let (owner, mut model) = start_model(&network, 9_000).await;
    let id = announce_integer(&owner, "weight").await;
    model.load(&owner, add_column(generate_batch(100), id), []).await.unwrap();
    model.retract(&owner, 0..600).await.unwrap();
    network.wait_for_recorded_compaction().await;
    model.load(&owner, generate_batch(11_000), []).await.unwrap();
    network.pass_time(&owner, 3 * DAY).await;
    wait_until(|| network.count_erased() == 600).await;
    let version = network.get_root().version;
    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| owner.get_status().version > version && owner.get_status().is_ready).await;

    publish_row(&owner, &mut model).await;
    let (root, rows) = (network.get_root(), model.list_live_rows());
    publish_row(&owner, &mut model).await;
    let pin = network.create_pin("study", 90, &model);
    assert_eq!(pin.root.counters.count_pending_retractions(), 600);
    model.retract(&owner, 1_000..2_000).await.unwrap();
    network.wait_for_compaction().await;
    network.assert_proved_rows(&root, &rows).await;
    network.assert_pinned_rows(&pin).await;
}

#[tokio::test]
async fn at_most_two_pinned_versions_are_loaded_and_a_reset_releases_all() {
    let network = Network::start();
    let (owner, mut model) = start_model(&network, 100).await;
    let mut pins = Vec::new();
    for name in ["a", "b", "c"] {
        pins.push(network.create_pin(name, 1, &model));
        model.load(&owner, generate_batch(10), []).await.unwrap();
    }
    let owner = network.restore_owner(owner, &["rows"]).await;
    wait_until(|| list_pins(&owner).len() == 3).await;
    let list_loaded = || Vec::from_iter(list_pins(&owner).iter().map(|pin| pin.is_loaded));
    assert_eq!(list_loaded(), [false; 3]);
    for pin in &pins {
        network.assert_pinned_rows(pin).await;
    }
    assert_eq!(list_loaded(), [false, true, true]);

    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| list_pins(&owner).is_empty() && network.count_pin_directories() == 0).await;
}
