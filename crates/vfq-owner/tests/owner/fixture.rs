//! The committed data directories of an owner: from release 0.1.0, and with row commitments.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use vfq_core::encoding::decode;
use vfq_core::entry::{Action, RootUpdate, Write};
use vfq_core::format_version::FormatVersion;
use vfq_files::fixtures::get_fixture_path;
use vfq_owner::{LoadId, audit_owner};
use vfq_replica::authenticate_write;
use vfq_rows::RowBatch;

use crate::harness::*;
use crate::oversight::list_queries;

/// The roots that the registry has logged for the directory.
const ROOTS_FILE_NAME: &str = "owner-roots.bin";
const LOAD_LABEL: &str = "second load";

#[tokio::test]
async fn owner_resumes_from_the_fixture() {
    let (network, batches) =
        (Network::with_format_version(FormatVersion::V1), generate_batches::<3>());
    let updates =
        restore_directory(&network, &get_fixture_path("owner"), &get_fixture_path(ROOTS_FILE_NAME));
    let [query] = &list_queries(&network)[..] else { panic!("expected one logged query") };
    assert_eq!((query.version, query.refusal), (2, None));
    assert_eq!(query.view.as_ref().unwrap().definition, network.get_view(SEX_VIEW).definition);

    // Both loads are recognized, and the logged version is restored instead of replaced.
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let repetition = owner.append_rows_once(LoadId::from_label(LOAD_LABEL), batches[1].clone());
    assert_eq!(await_with_timeout(repetition).await.unwrap().update, updates[2]);
    network.assert_committed_rows(&batches[..2]).await;
    assert_eq!(audit_owner(network.config.clone(), None).await.unwrap().findings, []);
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;

    network.submit_action(Action::Upgrade(FormatVersion::V2));
    wait_until(|| network.get_root().row_commitment.is_some()).await;
    network.assert_proved_rows(&network.get_root(), &batches).await;
}

#[tokio::test]
async fn owner_proves_from_the_segment_fixture() {
    let [directory, roots_file] = ["owner-v2", "owner-v2-roots.bin"].map(get_fixture_path);
    let batches = [RowBatch { row_count: 20_000, ..RowBatch::default() }, generate_batch(100)];
    let network = Network::start();
    let updates = restore_directory(&network, &directory, &roots_file);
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
