//! Row commitments through appends, merges, damage and resets, and the proofs against them.

use std::fs;

use bytes::Bytes;
use futures::future::join_all;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SEX};
use vfq_core::encoding::encode;
use vfq_core::entry::Action;
use vfq_core::ids::{AttributeId, MemberId};
use vfq_core::keys::Signed;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::value_set::ValueSet;
use vfq_owner::{OwnerHandle, OwnerOptions, audit_owner};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{Priority, ProvedCells, RowProofTask, TaskReport, append_root};
use vfq_row_proof::{ScanClaim, verify_scans};
use vfq_rows::RowBatch;
use vfq_verify::build_root_context;
use vfq_verify::row_proof::SharedScans;

use crate::coordinator::ANALYST;
use crate::harness::*;
use crate::query_log::list_queries;
use crate::recovery::rotate_owner_key;

/// Enough for a segment file.
const LARGE_ROW_COUNT: usize = 20_000;
const SEGMENT_FILE_NAME: &str = "segment-0-20000";

fn build_scan(attribute: AttributeId, filter: Predicate<AttributeId>) -> RowScan {
    let groups = vec![RowGrouping { attribute, partition: Partition::Level(Level::Exact) }];
    RowScan { filter, groups, measures: vec![DISPENSE_AMOUNT], patients: None }
}

fn select_ages_from(min_age: i64) -> Predicate<AttributeId> {
    Predicate::In(AGE, ValueSet::range(min_age.into(), None))
}

impl Network {
    pub async fn request_row_proof(
        &self,
        analyst: MemberId,
        version: u64,
        scans: &[RowScan],
    ) -> Result<ProvedCells, TaskReport> {
        let (priority, scans) = (Priority::DefaultRule, encode(scans).into());
        let task = RowProofTask {
            analyst,
            version,
            priority,
            is_predicted: false,
            scans,
            first_part_bytes: 1_000,
        };
        await_with_timeout(self.coordinators.run_row_proof_task(task)).await
    }

    /// Asserts that the owner proves `scan` at `root` to have the cells of `batches`.
    async fn assert_proved_scan(&self, root: &OwnerRoot, scan: RowScan, batches: &[RowBatch]) {
        let scans = &[scan];
        let reply = self.request_row_proof(ANALYST, root.version, scans).await.unwrap();
        let (catalog, expected) =
            (self.get_catalog(), self.assert_cells(&scans[0], &reply.cells[0], batches));
        let context = build_root_context(catalog.network(), root).unwrap();
        let claim =
            ScanClaim { context, scans, scan_roots: &[], cells: &[expected], proof: &reply.proof };
        assert_eq!(verify_scans(catalog.attributes(), &claim), Ok(()));
    }

    pub async fn assert_proved_rows(&self, root: &OwnerRoot, batches: &[RowBatch]) {
        self.assert_proved_scan(root, build_scan(SEX, Predicate::TRUE), batches).await;
    }

    /// Stops `owner`, deletes all of its files but `kept_names`, and starts it again.
    pub async fn restore_owner(&self, owner: OwnerHandle, kept_names: &[&str]) -> OwnerHandle {
        owner.shutdown().await;
        for entry in fs::read_dir(&self.config.data_directory).unwrap().map(Result::unwrap) {
            if !kept_names.iter().any(|&name| entry.file_name() == name) {
                fs::remove_file(entry.path())
                    .or_else(|_| fs::remove_dir_all(entry.path()))
                    .unwrap();
            }
        }
        self.start_loaded_owner(&[]).await
    }

    pub async fn request_cells_of_root(
        &self,
        scans: &[RowScan],
        root: &Signed<OwnerRoot>,
    ) -> Result<Vec<Bytes>, TaskReport> {
        let (scans, priority) =
            (append_root(&vfq_core::encoding::encode(scans), root), Priority::Save);
        let (analyst, version) = (ANALYST, root.body.version);
        let task = RowProofTask {
            analyst,
            version,
            priority,
            is_predicted: false,
            scans,
            first_part_bytes: 1_000,
        };
        Ok(await_with_timeout(self.coordinators.run_row_proof_task(task)).await?.cells)
    }

    fn count_segments(&self) -> usize {
        self.get_root().row_commitment.unwrap().segment_row_counts.len()
    }
}

#[tokio::test]
async fn merged_commitment_proves_old_versions_and_is_reproduced_from_the_rows_alone() {
    let (network, mut batches) = (Network::start(), vec![generate_batch(5_000)]);
    let owner = network.start_loaded_owner(&batches).await;
    let first_root = network.get_root();
    while network.count_segments() == batches.len() {
        assert!(batches.len() < 64, "no version holds a merge");
        let row_count = if batches.len() < 4 { 5_000 } else { 10 } + batches.len();
        load_batch(&owner, batches.push_mut(generate_batch(row_count))).await.unwrap();
    }
    let merged_root = network.get_root();
    network.assert_proved_rows(&merged_root, &batches).await;

    let owner = network.restore_owner(owner, &["rows", "commitments"]).await;
    network.assert_proved_rows(&first_root, &batches[..1]).await;
    let owner = network.restore_owner(owner, &["rows"]).await;
    assert_eq!(network.get_root().row_commitment, merged_root.row_commitment);
    load_batch(&owner, batches.push_mut(generate_batch(7))).await.unwrap();
    network.assert_proved_rows(&network.get_root(), &batches).await;
    assert_eq!(audit_owner(network.config.clone(), None).await.unwrap().findings, []);
}

#[tokio::test]
async fn large_proof_has_a_prefix_and_one_entry_in_the_query_log() {
    let (network, batches) = (Network::start(), [generate_batch(330_000)]);
    let _owner = network.start_loaded_owner(&batches).await;
    let root = network.get_root();
    network.assert_proved_rows(&root, &batches).await;
    assert_eq!(list_queries(&network).len(), 1);
    let scans = [build_scan(SEX, Predicate::TRUE)];
    let cached = network.request_row_proof(ANALYST, root.version, &scans).await.unwrap();
    assert!(cached.proof_prefix.len() >= 32 * 330_000 / 256);
}

#[tokio::test]
async fn proof_for_a_saved_answer_is_compact_even_after_an_equal_request_of_a_query() {
    let network = Network::start();
    let _owner = network.start_loaded_owner(&[generate_batch(100)]).await;
    let (version, scans) = (network.get_root().version, [build_scan(SEX, Predicate::TRUE)]);
    let fast = network.request_row_proof(ANALYST, version, &scans).await.unwrap();
    let (analyst, priority, scans) = (ANALYST, Priority::Save, encode(&scans[..]).into());
    let task = RowProofTask {
        analyst,
        version,
        priority,
        is_predicted: false,
        scans,
        first_part_bytes: 1_000,
    };
    let compact = await_with_timeout(network.coordinators.run_row_proof_task(task)).await.unwrap();
    assert_eq!(compact.cells, fast.cells);
    assert!(2 * compact.proof.len() < fast.proof.len());
}

#[tokio::test]
async fn owner_that_runs_only_for_each_load_merges_and_deletes_replaced_files() {
    let network = Network::start();
    let batches: Vec<_> = (0..6).map(|index| generate_batch(LARGE_ROW_COUNT + index)).collect();
    for batch in &batches {
        network.start_loaded_owner(std::slice::from_ref(batch)).await.shutdown().await;
    }
    assert_eq!(network.count_segments(), 2);
    assert!(!network.get_path(SEGMENT_FILE_NAME).exists());
    let _owner = network.start_loaded_owner(&[]).await;
    network.assert_proved_rows(&network.get_root(), &batches).await;
}

#[tokio::test]
async fn damaged_missing_or_foreign_segment_file_is_rebuilt() {
    let (network, batches) = (Network::start(), [generate_batch(LARGE_ROW_COUNT)]);
    let _owner = network.start_loaded_owner(&batches).await;
    let other_network = Network::start();
    other_network.start_loaded_owner(&[generate_batch(30_000).slice(0..LARGE_ROW_COUNT)]).await;
    let path = &network.get_path(SEGMENT_FILE_NAME);
    let expected = fs::read(path).unwrap();
    let faults: [&dyn Fn(); 5] = [
        &|| flip_bit(path, 20),
        &|| flip_bit(path, expected.len() as u64 / 2),
        &|| fs::write(path, &expected[..1_000]).unwrap(),
        &|| fs::remove_file(path).unwrap(),
        &|| _ = fs::copy(other_network.get_path(SEGMENT_FILE_NAME), path).unwrap(),
    ];
    for (min_age, inject_fault) in (1..).zip(faults) {
        inject_fault();
        let scan = build_scan(SEX, select_ages_from(min_age));
        network.assert_proved_scan(&network.get_root(), scan, &batches).await;
        assert!(fs::read(path).unwrap() == expected, "fault {min_age} was not repaired");
    }
}

#[tokio::test]
async fn owner_without_space_for_a_segment_still_commits_and_proves() {
    let (mut network, batches) = (Network::start(), [generate_batch(140_000)]);
    network.config.limits.disk_bytes = Some(1 << 20);
    let _owner = network.start_loaded_owner(&batches).await;
    network.assert_proved_rows(&network.get_root(), &batches).await;
    assert!((1..100).contains(&read_file_length(&network.get_path("segment-0-140000"))));
}

#[tokio::test]
async fn reset_owner_commits_to_other_rows_at_the_same_indexes() {
    let network = Network::start();
    network.start_loaded_owner(&[generate_batch(LARGE_ROW_COUNT)]).await.shutdown().await;
    let old_version = network.get_root().version;
    fs::remove_file(network.get_path("rows")).unwrap();
    network.submit_action(Action::ResetOwner(OWNER));
    let batches = [generate_batch(30_000).slice(0..LARGE_ROW_COUNT)];
    let _owner = network.start_loaded_owner(&batches).await;
    network.assert_proved_rows(&network.get_root(), &batches).await;
    let result =
        network.request_row_proof(ANALYST, old_version, &[build_scan(SEX, Predicate::TRUE)]).await;
    assert_eq!(result, Err(TaskReport::Missing(MissingReason::UnknownVersion)));
}

#[tokio::test]
async fn applies_disclosure_limits_and_logs_requests() {
    let (mut network, batches) = (Network::start(), generate_batches::<2>());
    network.config.disclosure.allow_single_age = false;
    let owner = network.start_loaded_owner(&batches).await;
    let (root, oldest_age) = (network.get_root(), build_scan(SEX, select_ages_from(110)));
    for (scans, expected) in [
        (vec![oldest_age.clone()], MissingReason::Declined),
        (vec![build_scan(AttributeId(99), Predicate::TRUE)], MissingReason::InvalidScan),
        (Vec::new(), MissingReason::InvalidScan),
    ] {
        let result = network.request_row_proof(ANALYST, root.version, &scans).await;
        assert_eq!(result, Err(TaskReport::Missing(expected)));
    }

    network.assert_proved_scan(&root, build_scan(SEX, select_ages_from(100)), &batches).await;
    let result =
        network.request_row_proof(ANALYST, root.version, &[build_scan(AGE, Predicate::TRUE)]).await;
    assert_eq!(result, Err(TaskReport::Missing(MissingReason::Declined)));

    owner.shutdown().await;
    let refusals: Vec<_> = list_queries(&network).iter().map(|query| query.refusal).collect();
    let [declined, invalid] = [MissingReason::Declined, MissingReason::InvalidScan].map(Some);
    assert_eq!(refusals, [declined, invalid, None, declined]);
}

#[tokio::test]
async fn flood_is_refused_only_to_its_analyst_and_equal_requests_share_a_proof() {
    let (network, batches) = (&Network::start(), [generate_batch(LARGE_ROW_COUNT)]);
    let _owner = network.start_loaded_owner(&batches).await;
    let request_ages = |analyst, min_age| async move {
        let scans = [build_scan(SEX, select_ages_from(min_age))];
        network.request_row_proof(MemberId(analyst), network.get_root().version, &scans).await
    };
    let flood = join_all((0..300).map(|index| request_ages(0, 1 + index % 99)));
    let (flood, first, second) =
        tokio::join!(biased; flood, request_ages(1, 99), request_ages(2, 99));
    assert!(flood[0].is_ok() && flood.contains(&Err(TaskReport::Busy)));
    // Proofs are randomized, so equal ones come from one job.
    assert_eq!(first.unwrap(), second.unwrap());
    assert_eq!(request_ages(1, 100).await.unwrap(), request_ages(2, 100).await.unwrap());
}

#[tokio::test]
async fn only_damage_is_reported_as_lost_data_and_shows_in_the_status() {
    let (network, batches) = (Network::start(), [generate_batch(LARGE_ROW_COUNT)]);
    // Without a stored segment, each proof reads the rows.
    let options = OwnerOptions { stores_segments: false, ..build_options() };
    let owner = network.start_owner_with(options).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    let request_ages = async |min_age| {
        let scans = [build_scan(SEX, select_ages_from(min_age))];
        network.request_row_proof(ANALYST, network.get_root().version, &scans).await.err()
    };
    let [path, moved_path] = ["rows", "moved"].map(|name| network.get_path(name));
    fs::rename(&path, &moved_path).unwrap();
    assert_eq!(request_ages(1).await, Some(TaskReport::Missing(MissingReason::Offline)));
    flip_bit(&moved_path, 20);
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(request_ages(2).await, Some(TaskReport::Missing(MissingReason::DataLost)));
    wait_until(|| owner.get_status().row_loss.is_some()).await;
}

#[tokio::test]
async fn superseded_version_stays_provable_after_a_restore_of_rows() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let (root, scans) = (network.get_record().root.unwrap(), &[build_scan(SEX, Predicate::TRUE)]);
    let expected =
        network.request_row_proof(ANALYST, root.body.version, scans).await.unwrap().cells;
    load_batch(&owner, &batches[1]).await.unwrap();
    let owner = network.restore_owner(owner, &["rows"]).await;
    let request_cells = |root| network.request_cells_of_root(scans, root);
    assert_eq!(request_cells(&root).await, Ok(expected));

    let refusal = Err(TaskReport::Missing(MissingReason::UnknownVersion));
    let mut altered = root.clone();
    altered.body.row_commitment.as_mut().unwrap().segment_row_counts = [50, 50].into();
    assert_eq!(request_cells(&altered).await, refusal);

    owner.shutdown().await;
    fs::remove_file(network.get_path("rows")).unwrap();
    network.submit_action(Action::ResetOwner(OWNER));
    let _owner = network.start_loaded_owner(&[batches[1].slice(50..200)]).await;
    assert_eq!(request_cells(&root).await, refusal);
}

#[tokio::test]
async fn version_stays_provable_after_a_rotation_and_a_restore() {
    let (mut network, batches) = (Network::start(), generate_batches::<3>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let first_root = network.get_record().root.unwrap();
    owner.shutdown().await;
    network.config.row_secret_file = Some(rotate_owner_key(&mut network));
    let owner = network.start_loaded_owner(&batches[..2]).await;
    let second_root = network.get_record().root.unwrap();
    load_batch(&owner, &batches[2]).await.unwrap();
    rotate_owner_key(&mut network);
    let _owner = network.restore_owner(owner, &["rows"]).await;
    let scans = &[build_scan(SEX, Predicate::TRUE)];
    for (root, batch_count) in [(first_root, 1), (second_root, 2)] {
        let cells = network.request_cells_of_root(scans, &root).await.unwrap();
        network.assert_cells(&scans[0], &cells[0], &batches[..batch_count]);
    }
}

#[tokio::test]
async fn waiting_requests_of_one_analyst_share_a_proof_across_versions() {
    let (network, batches) = (&Network::start(), [LARGE_ROW_COUNT, 300].map(generate_batch));
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let first_root = network.get_root();
    load_batch(&owner, &batches[1]).await.unwrap();
    let (catalog, roots) = (network.get_catalog(), [first_root, network.get_root()]);
    let contexts = roots.map(|root| build_root_context(catalog.network(), &root).unwrap());
    let (mut request_count, mut has_both_versions) = (0, false);
    // The parity of an age is its analyst. Each round has other scans, whose proofs are not cached.
    for first_age in (0..100).step_by(12) {
        let request_age = async |age: i64| {
            let (scan, index) = (build_scan(SEX, select_ages_from(age)), age as usize / 2 % 2);
            let (analyst, version) = (MemberId(age as u32 % 2), contexts[index].version);
            let reply =
                network.request_row_proof(analyst, version, std::slice::from_ref(&scan)).await;
            (age, scan, contexts[index], reply.unwrap())
        };
        let replies = join_all((first_age..first_age + 12).map(request_age)).await;
        request_count += replies.len();
        for (age, scan, root, reply) in replies.iter().filter(|it| !it.3.shared_scans.is_empty()) {
            let shared: SharedScans = vfq_core::encoding::decode(&reply.shared_scans).unwrap();
            assert!(shared.scans.iter().zip(&shared.roots).any(|pair| pair == (scan, root)));
            let mut others = replies.iter().filter(|(other, ..)| other % 2 != age % 2);
            assert!(others.all(|(_, scan, ..)| !shared.scans.contains(scan)));
            let cells = Vec::from_iter((0..shared.scans.len()).map(|index| {
                let batches = &batches[..1 + usize::from(shared.roots[index] == contexts[1])];
                network.assert_cells(&shared.scans[index], &reply.cells[index], batches)
            }));
            let (context, SharedScans { scans, roots }) =
                (shared.find_latest_root().unwrap(), &shared);
            let claim =
                ScanClaim { context, scans, scan_roots: roots, cells: &cells, proof: &reply.proof };
            assert_eq!(verify_scans(catalog.attributes(), &claim), Ok(()));
            has_both_versions |= contexts.iter().all(|context| roots.contains(context));
            // Another analyst's equal request must not get the cached proof.
            let other =
                network.request_row_proof(MemberId(2), root.version, std::slice::from_ref(scan));
            assert!(other.await.unwrap().shared_scans.is_empty());
            request_count += 1;
        }
        if has_both_versions {
            break;
        }
    }
    assert!(has_both_versions);
    owner.shutdown().await;
    assert_eq!(list_queries(network).len(), request_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn predicted_proof_uses_up_no_limit() {
    for (scan_limit, upload_limit) in [(None, None), (Some(1), None), (None, Some(1 << 20))] {
        let mut network = Network::start();
        network.config.limits.analyst_scans_per_minute = scan_limit;
        network.config.limits.upload_bytes_per_second = upload_limit;
        let _owner = network.start_loaded_owner(&[generate_batch(100)]).await;
        let task = RowProofTask {
            analyst: ANALYST,
            version: network.get_root().version,
            priority: Priority::DefaultRule,
            is_predicted: true,
            scans: encode(&[build_scan(SEX, select_ages_from(40))][..]).into(),
            first_part_bytes: 1_000,
        };
        let version = task.version;
        let result = await_with_timeout(network.coordinators.run_row_proof_task(task)).await;
        let has_limit = scan_limit.is_some() || upload_limit.is_some();
        assert_eq!(result.err(), has_limit.then_some(TaskReport::Busy));
        let scans = [build_scan(SEX, Predicate::TRUE)];
        network.request_row_proof(ANALYST, version, &scans).await.unwrap();
    }
}
