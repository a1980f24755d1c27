//! The committed data directory of a registry with one node, from release 0.1.0. It has a full
//! tile, a snapshot and later entries.

use std::fs;

use vfq_core::encoding::decode;
use vfq_core::sync::Receipt;
use vfq_files::fixtures::{copy_directory, get_fixture_path};
use vfq_registry::read_genesis_file;
use vfq_replica::testing::TestRegistry;

use crate::harness::{Cluster, submit_write};

const GENESIS_FILE_NAME: &str = "registry-genesis.bin";
/// The receipt of the first owner's second root, which is the last write.
const RECEIPT_FILE_NAME: &str = "registry-receipt.bin";

#[tokio::test(flavor = "multi_thread")]
async fn registry_resumes_from_the_fixture() {
    let mut cluster = Cluster::start(1).await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    fs::remove_dir_all(node.config.mark_directory.as_ref().unwrap()).ok();
    fs::copy(get_fixture_path(GENESIS_FILE_NAME), &node.config.genesis_file).unwrap();
    copy_directory(&get_fixture_path("registry"), &node.config.data_directory);
    node.start().await;
    cluster.model =
        TestRegistry::from_genesis(read_genesis_file(&node.config.genesis_file).unwrap().body);

    let receipt: Receipt = decode(&fs::read(get_fixture_path(RECEIPT_FILE_NAME)).unwrap()).unwrap();
    let [first_write, last_write] = [0, 0].map(|owner| cluster.build_root_update(owner));
    let retry = submit_write(&cluster.connect_client("coordinator"), &last_write).await.unwrap();
    assert_eq!(retry.index, receipt.index);
    let (leaf, (_, bundle)) =
        (&first_write.to_leaves()[0], cluster.nodes[0].fetch_path("/tile/entries/000").await);
    assert!(bundle.windows(leaf.len()).any(|bytes| bytes == leaf));
    cluster.assert_extends(&receipt).await;
}
