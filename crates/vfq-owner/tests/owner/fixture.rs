//! The committed data directories of an owner: from release 0.1.0, and with row commitments.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use vfq_core::base_schema::{DISPENSE_AMOUNT, SEX};
use vfq_core::encoding::decode;
use vfq_core::entry::{Action, RootUpdate, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::Signable;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::view::{Dimension, ViewDefinition};
use vfq_files::fixtures::get_fixture_path;
use vfq_owner::{LoadId, WaitReason, audit_owner};
use vfq_replica::authenticate_write;
use vfq_rows::RowBatch;

use crate::harness::*;
use crate::query_log::list_queries;

/// The roots that the registry has logged for the directory.
const ROOTS_FILE_NAME: &str = "owner-roots.bin";
const LOAD_LABEL: &str = "second load";

#[tokio::test]
async fn owner_resumes_from_the_fixture() {
    let (network, batches) =
        (Network::with_format_version(FormatVersion::V1), generate_batches::<3>());
    let updates =
        restore_directory(&network, &get_fixture_path("owner"), &get_fixture_path(ROOTS_FILE_NAME));
    let dimensions = vec![Dimension::new(SEX, Level::Exact)];
    let expected_definition =
        ViewDefinition { dimensions, measures: vec![DISPENSE_AMOUNT], filter: Predicate::TRUE };
    let [query] = &list_queries(&network)[..] else { panic!("expected one logged query") };
    assert_eq!((query.version, query.refusal), (2, None));
    assert_eq!(query.view.as_ref().unwrap().definition, expected_definition);

    fs::write(network.get_path("history-index-0-300"), "fingerprints").unwrap();
    let owner = network.start_owner().await;
    wait_until(|| owner.get_status().wait_reason == Some(WaitReason::NetworkUpgrade)).await;
    assert_eq!((owner.get_status().is_ready, network.get_root().version), (false, 3));
    network.assert_cells(
        &group_by(&[SEX]),
        &network.request_cells(3).await.unwrap(),
        &batches[..2],
    );
    assert!(!network.get_path("history-index-0-300").exists());
    network.submit_action(Action::Upgrade(FormatVersion::CURRENT));
    await_with_timeout(owner.wait_until_ready()).await.unwrap();
    assert_eq!(owner.get_status().wait_reason, None);
    assert_eq!(
        network.get_root().previous_root,
        updates[2].root.body.compute_digest(network.get_catalog().network())
    );
    let names = fs::read_dir(&network.config.data_directory)
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().starts_with("snapshot")).count(), 0);

    // Both loads are recognized.
    load_batch(&owner, &batches[0]).await.unwrap();
    let repetition = owner.append_rows_once(LoadId::from_label(LOAD_LABEL), batches[1].clone());
    assert_eq!(await_with_timeout(repetition).await.unwrap().root().version, 4);
    network.assert_committed_rows(&batches[..2]).await;
    assert_eq!(audit_owner(network.config.clone(), None).await.unwrap().findings, []);
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn owner_proves_from_the_segment_fixture() {
    let [directory, roots_file] = ["owner-v2", "owner-v2-roots.bin"].map(get_fixture_path);
    let batches = [RowBatch { row_count: 20_000, ..RowBatch::default() }, generate_batch(100)];
    let network = Network::with_format_version(FormatVersion::V3);
    let updates = restore_directory(&network, &directory, &roots_file);
    network.submit_action(Action::Upgrade(FormatVersion::CURRENT));
    // Without the journal, only the history holds the older version.
    fs::remove_file(network.get_path("versions")).unwrap();
    let get_inode = || network.get_path("segment-0-20000").metadata().unwrap().ino();
    let (inode, _owner) = (get_inode(), network.start_loaded_owner(&[]).await);
    network.assert_proved_rows(&updates[1].root.body, &batches[..1]).await;
    network.assert_proved_rows(&network.get_root(), &batches).await;
    assert_eq!(get_inode(), inode, "the segment was sealed again");
}

/// Gives the owner a copy of `directory`, and logs and returns the updates in `roots_file`.
fn restore_directory(network: &Network, directory: &Path, roots_file: &Path) -> [RootUpdate; 3] {
    copy_directory(directory, &network.config.data_directory);
    let updates: [RootUpdate; 3] = decode(&fs::read(roots_file).unwrap()).unwrap();
    for write in updates.clone().map(|update| Write::UpdateRoot(update.into())) {
        network.coordinators.update_registry(|registry| {
            authenticate_write(registry.state(), &write).unwrap();
            registry.submit(&write).unwrap();
        });
    }
    updates
}
