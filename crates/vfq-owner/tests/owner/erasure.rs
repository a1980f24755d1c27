//! Compaction and erasure, by a registry clock that the tests advance.

use std::fs;
use std::io::Read;
use std::time::Duration;

use vfq_core::base_schema::{DIAGNOSIS_CODE, SEX, build_base_schema};
use vfq_core::entry::Action;
use vfq_core::value::Value;
use vfq_owner::{OwnerHandle, StoredRows};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::TaskReport;
use vfq_rows::{Column, RowBatch};

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::restore::{add_column, announce_integer};
use crate::retractions::{Model, start_model};

pub const HOUR: Duration = Duration::from_hours(1);
pub const DAY: Duration = Duration::from_hours(24);
/// The code of the row with the index `RARE_ROW`, and of no other.
const RARE_CODE: &str = "Q87.41";
const RARE_ROW: u64 = 7_000;

/// Returns enough rows for a segment file, one of which has [`RARE_CODE`].
fn generate_rare_row() -> RowBatch {
    let mut batch = generate_batch(40_000);
    let codes = (0..batch.row_count).map(|row| match row as u64 {
        RARE_ROW => Value::from(RARE_CODE),
        _ => batch.get_value(DIAGNOSIS_CODE, row),
    });
    let column =
        Column::from_values(&build_base_schema()[DIAGNOSIS_CODE.index()].value_type, codes);
    batch.columns.insert(DIAGNOSIS_CODE, column);
    batch
}

impl Network {
    /// Returns the names of the files that hold [`RARE_CODE`]: as text, or encoded in its segment.
    fn search_files(&self) -> Vec<String> {
        let entries = fs::read_dir(&self.config.data_directory).unwrap().map(Result::unwrap);
        let has_code = |bytes: Vec<u8>| {
            bytes.windows(RARE_CODE.len()).any(|text| text == RARE_CODE.as_bytes())
        };
        let found = entries.filter(|entry| {
            entry.file_name() == "segment-0-40000" || fs::read(entry.path()).is_ok_and(has_code)
        });
        let mut names = Vec::from_iter(found.map(|entry| entry.file_name().into_string().unwrap()));
        names.sort();
        names
    }

    /// Advances the clock, and returns once `owner` has had a state with that time.
    pub async fn pass_time(&self, owner: &OwnerHandle, interval: Duration) {
        self.jump_clock(interval);
        let clock_ms = self.get_catalog().clock_ms();
        wait_until(|| {
            owner.get_state().is_some_and(|state| state.catalog().clock_ms() >= clock_ms)
        })
        .await;
    }

    /// Waits until the owner has recorded the time of a compaction.
    pub async fn wait_for_recorded_compaction(&self) {
        self.wait_for_compaction().await;
        wait_until(|| self.get_path("compactions").exists()).await;
    }

    pub fn count_erased(&self) -> u64 {
        StoredRows::open(&self.config.data_directory, None).unwrap().get_erased_count()
    }
}

/// Lets background jobs that are due finish, by waiting for a load's publication.
pub async fn publish_row(owner: &OwnerHandle, model: &mut Model) {
    for _ in 0..3 {
        model.load(owner, generate_batch(1), []).await.unwrap();
    }
}

#[tokio::test]
async fn retracted_value_leaves_the_disk_after_32_days() {
    let network = Network::start();
    let (owner, mut model) = (network.start_loaded_owner(&[]).await, Model::default());
    model.load(&owner, generate_rare_row(), []).await.unwrap();
    let (old_root, old_rows) = (network.get_record().root.unwrap(), model.list_live_rows());
    model.retract(&owner, [RARE_ROW]).await.unwrap();
    assert_eq!(network.search_files(), ["rows", "segment-0-40000"]);

    network.pass_time(&owner, 30 * DAY - HOUR).await;
    publish_row(&owner, &mut model).await;
    assert_eq!(network.get_root().counters.purged_count, 0);
    network.pass_time(&owner, HOUR).await;
    network.wait_for_recorded_compaction().await;
    network.assert_live_rows(&model).await;

    // The age of the compaction survives a restart. A proof stores the old segment again.
    network.pass_time(&owner, 2 * DAY - HOUR).await;
    owner.shutdown().await;
    let owner = network.start_loaded_owner(&[]).await;
    publish_row(&owner, &mut model).await;
    let scans = [group_by(&[SEX])];
    let cells = network.request_cells_of_root(&scans, &old_root).await.unwrap();
    network.assert_cells(&scans[0], &cells[0], &old_rows);
    assert_eq!(network.search_files(), ["rows", "segment-0-40000"]);

    network.pass_time(&owner, HOUR).await;
    wait_until(|| network.search_files().is_empty()).await;
    let result = network.request_cells_of_root(&[group_by(&[])], &old_root).await;
    assert_eq!(result, Err(TaskReport::Missing(MissingReason::UnknownVersion)));
    network.assert_live_rows(&model).await;

    let owner = network.restore_owner(owner, &["rows"]).await;
    model.load(&owner, generate_batch(9), [RARE_ROW + 1]).await.unwrap();
    network.assert_live_rows(&model).await;
    let version = network.get_root().version;
    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| owner.get_status().version > version).await;
    network.assert_live_rows(&model).await;
    assert_eq!(network.search_files(), [""; 0]);
}

/// An open descriptor reads the blocks that the erasure has unlinked.
#[tokio::test]
#[should_panic(expected = "known issue: the old blocks hold the value")]
async fn known_issue_erasure_overwrites_the_old_file() {
    let network = Network::start();
    let (owner, mut model) = (network.start_loaded_owner(&[]).await, Model::default());
    model.load(&owner, generate_rare_row(), []).await.unwrap();
    model.retract(&owner, [RARE_ROW]).await.unwrap();
    let (mut old_file, mut bytes) = (fs::File::open(network.get_path("rows")).unwrap(), Vec::new());
    network.pass_time(&owner, 30 * DAY).await;
    network.wait_for_recorded_compaction().await;
    network.pass_time(&owner, 3 * DAY).await;
    wait_until(|| network.search_files().is_empty()).await;
    owner.shutdown().await;
    old_file.read_to_end(&mut bytes).unwrap();
    let has_code = bytes.windows(RARE_CODE.len()).any(|text| text == RARE_CODE.as_bytes());
    assert!(!has_code, "known issue: the old blocks hold the value");
}

#[tokio::test]
async fn five_percent_are_compacted_at_once_and_erased_after_undo_days() {
    let mut network = Network::start();
    network.config.undo_days = 10;
    let (owner, mut model) = start_model(&network, 2_000).await;
    model.retract(&owner, 0..50).await.unwrap();
    publish_row(&owner, &mut model).await;
    assert_eq!(network.get_root().counters.purged_count, 0);
    network.pass_time(&owner, 5 * DAY).await;
    model.retract(&owner, 50..110).await.unwrap();
    network.wait_for_recorded_compaction().await;

    for (interval, expected_count) in
        [(5 * DAY - HOUR, 0), (DAY + HOUR, 50), (4 * DAY - HOUR, 50), (DAY + HOUR, 110)]
    {
        network.pass_time(&owner, interval).await;
        publish_row(&owner, &mut model).await;
        wait_until(|| network.count_erased() >= expected_count).await;
        assert_eq!(network.count_erased(), expected_count);
    }
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn compaction_of_several_parts_continues_through_loads_and_a_restart() {
    let network = Network::start();
    network.set_quota(1 << 20);
    let (owner, mut model) = start_model(&network, 600_000).await;
    model.retract(&owner, (0..600_000).step_by(15)).await.unwrap();
    // The owner proves the next part only after the receipt of the first.
    network.set_write_handling(WriteHandling::DropReceipt);
    wait_until(|| network.get_root().counters.compaction.is_some()).await;
    owner.shutdown().await;
    assert_eq!(network.get_root().counters.purged_count, 0);

    network.set_write_handling(WriteHandling::Forward);
    let owner = network.start_loaded_owner(&[]).await;
    model.load(&owner, generate_batch(10), [1]).await.unwrap();
    wait_until(|| network.get_root().counters.purged_count >= 40_000).await;
    network.assert_live_rows(&model).await;
}

#[tokio::test]
async fn value_that_a_repair_stores_again_is_erased_again() {
    let network = Network::start();
    let (owner, mut model) = (network.start_loaded_owner(&[]).await, Model::default());
    model.load(&owner, generate_rare_row(), []).await.unwrap();
    model.retract(&owner, RARE_ROW..RARE_ROW + 3_000).await.unwrap();
    network.wait_for_recorded_compaction().await;
    network.pass_time(&owner, 32 * DAY).await;
    wait_until(|| network.search_files().is_empty()).await;
    owner.shutdown().await;

    flip_bit(&network.get_path("rows"), 20);
    let owner = network.start_owner().await;
    Model::default().load(&owner, generate_rare_row(), []).await.unwrap();
    wait_until(|| network.search_files().is_empty()).await;
    network.assert_live_rows(&model).await;
}

/// Resets an owner that has retracted and erased 8,000 rows, some from each side of an announcement.
async fn reset_after_erasure(network: &Network, quota: Option<u64>) -> (OwnerHandle, Model) {
    let (owner, mut model) = start_model(network, 9_000).await;
    let id = announce_integer(&owner, "weight").await;
    model.load(&owner, add_column(generate_batch(1_000), id), []).await.unwrap();
    model.retract(&owner, 1_500..9_500).await.unwrap();
    network.wait_for_recorded_compaction().await;
    network.pass_time(&owner, 32 * DAY).await;
    wait_until(|| network.count_erased() == 8_000).await;
    quota.inspect(|&row_count| network.set_quota(row_count));
    let version = network.get_root().version;
    network.submit_action(Action::ResetOwner(OWNER));
    wait_until(|| {
        let status = owner.get_status();
        status.version > version && (status.is_ready || status.wait_reason.is_some())
    })
    .await;
    (owner, model)
}

#[tokio::test]
async fn reset_after_an_erasure_keeps_the_first_row_of_an_attribute() {
    let network = Network::start();
    let (_owner, model) = reset_after_erasure(&network, None).await;
    wait_until(|| network.get_root().counters.purged_count == 8_000).await;
    network.assert_live_rows(&model).await;
    assert_eq!(network.get_record().attributes[0].first_row_index, 9_000);
}

#[tokio::test]
async fn reset_charges_no_earlier_retraction_to_the_quota() {
    let network = Network::start();
    let (owner, model) = reset_after_erasure(&network, Some(5_000)).await;
    assert_eq!(owner.get_status().wait_reason, None);
    network.assert_live_rows(&model).await;
    assert_eq!(network.get_record().count_retractable_rows(&network.get_catalog()), 5_000);
}

#[tokio::test]
async fn first_compaction_gives_every_sorted_segment_decoy_rows() {
    let network = Network::start();
    network.set_quota(1 << 20);
    let (owner, mut model) = start_model(&network, 600_000).await;
    model.load(&owner, generate_batch(70_000), []).await.unwrap();
    // Only the last segment has purged rows, and they leave no gap in it.
    model.retract(&owner, 630_000..670_000).await.unwrap();
    wait_until(|| network.get_root().counters.compaction.is_some()).await;
    // Unless the last part precedes it, the plan lacks this segment.
    model.load(&owner, generate_batch(20_000), []).await.unwrap();
    wait_until(|| network.get_root().counters.purged_count == 40_000).await;
    network.assert_live_rows(&model).await;
    let report = vfq_owner::audit_owner(network.config.clone(), None).await.unwrap();
    assert_eq!(report.findings, []);
}

/// Each load appends a sorted segment, which the plan of the compaction in progress lacks.
#[tokio::test]
async fn first_compaction_ends_despite_successive_large_loads() {
    // At most 32 versions pass each of a merge and the first attempt.
    const MAX_LOAD_COUNT: usize = 80;
    let network = Network::start();
    network.set_quota(1 << 20);
    let (owner, mut model) = start_model(&network, 200_000).await;
    model.retract(&owner, 10_000..130_000).await.unwrap();
    let has_purged = || network.get_root().counters.purged_count > 0;
    for _ in (0..MAX_LOAD_COUNT).take_while(|_| !has_purged()) {
        model.load(&owner, generate_batch(17_000), []).await.unwrap();
    }
    assert_eq!(network.get_root().counters.purged_count, 120_000);
    network.assert_live_rows(&model).await;
}
