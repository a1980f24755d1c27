//! A registry whose nodes stop and lose data. The simulation covers combinations of these faults.

use std::os::unix::fs::FileExt;

use vfq_files::{write_secret_key, write_toml};
use vfq_registry::{NodeRole, WriteFault, sign_next_key_set};
use vfq_replica::testing::derive_key;

use crate::harness::{Cluster, OWNER_COUNT, TestNode, wait_for};

/// Between them, these read a block of every file of the archive.
const TILE_PATHS: [&str; 2] = ["/tile/0/000", "/tile/entries/000"];

/// Returns a cluster in which every node holds several complete blocks of each stream.
async fn start_with_history(node_count: usize) -> (Cluster, vfq_core::sync::Receipt) {
    let mut cluster = Cluster::start(node_count).await;
    for _ in 0..3 {
        cluster.publish_roots(OWNER_COUNT).await;
    }
    let receipt = cluster.publish_roots(OWNER_COUNT).await;
    cluster.assert_extends(&receipt).await;
    (cluster, receipt)
}

async fn wait_for_equal_tiles(node: &TestNode, reference: &TestNode) {
    for path in TILE_PATHS {
        let expected = reference.fetch_path(path).await;
        assert_eq!(expected.0, 200);
        // A damaged tile is never served: the node answers 503 until it has repaired it.
        let actual = wait_for(async || {
            Some(node.fetch_path(path).await).filter(|response| response.0 != 503)
        })
        .await;
        assert!(actual == expected, "{path} differs");
    }
}

async fn wait_for_problem(node: &TestNode, expected: &str) {
    node.wait_for_status(|status| {
        status.role == NodeRole::NeedsOperator
            && status.problem.as_ref().unwrap().contains(expected)
    })
    .await;
}

fn flip_bit_in_every_file(node: &TestNode) {
    for entry in node.config.data_directory.read_dir().unwrap() {
        let file =
            std::fs::File::options().read(true).write(true).open(entry.unwrap().path()).unwrap();
        let (mut byte, offset) = ([0], 100.min(file.metadata().unwrap().len() - 1));
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_writes_when_two_leaders_stop() {
    let (mut cluster, _) = start_with_history(5).await;
    for _ in 0..2 {
        let receipt = cluster.publish_roots(10).await;
        let leader = cluster.find_leader().await;
        cluster.nodes[leader].stop().await;
        cluster.assert_extends(&receipt).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovers_from_power_loss_with_an_empty_and_a_damaged_disk() {
    let (mut cluster, receipt) = start_with_history(5).await;
    for node in &mut cluster.nodes {
        node.power_off().await;
    }
    cluster.nodes[0].erase_disk();
    flip_bit_in_every_file(&cluster.nodes[1]);
    for node in &mut cluster.nodes {
        node.start().await;
    }
    cluster.assert_extends(&receipt).await;
    for node in &cluster.nodes[..2] {
        wait_for_equal_tiles(node, &cluster.nodes[2]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_flipped_bits_while_running() {
    let (cluster, _) = start_with_history(3).await;
    flip_bit_in_every_file(&cluster.nodes[0]);
    wait_for_equal_tiles(&cluster.nodes[0], &cluster.nodes[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resumes_after_failed_writes_on_every_node() {
    let (mut cluster, receipt) = start_with_history(3).await;
    let faults = [WriteFault::DiskFull, WriteFault::NotPersisted, WriteFault::Persisted];
    for fault in faults {
        let leader = &cluster.nodes[cluster.find_leader().await];
        cluster.nodes.iter().for_each(|node| *node.write_fault.0.lock() = Some(fault));
        leader.wait_for_status(|status| status.role == NodeRole::StorageFailed).await;
        assert_eq!(leader.fetch_path("/checkpoint").await.0, 503);
        cluster.nodes.iter().for_each(|node| *node.write_fault.0.lock() = None);
        cluster.assert_extends(&receipt).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waits_for_a_node_that_is_missing_after_power_loss() {
    let (mut cluster, receipt) = start_with_history(3).await;
    for node in &mut cluster.nodes {
        node.power_off().await;
    }
    for node in &mut cluster.nodes[..2] {
        node.start().await;
    }
    wait_for_problem(&cluster.nodes[0], "nodes {2} do not answer").await;
    assert_eq!(cluster.nodes[0].fetch_path("/checkpoint").await.0, 503);
    cluster.nodes[2].start().await;
    cluster.assert_extends(&receipt).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_restart_the_history_of_a_single_damaged_node() {
    let (mut cluster, _) = start_with_history(1).await;
    let node = &mut cluster.nodes[0];
    node.power_off().await;
    flip_bit_in_every_file(node);
    node.start().await;
    wait_for_problem(node, "has lost entries that no node holds").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_a_minority_under_new_keys_but_such_a_majority_waits_for_the_steward() {
    let (mut cluster, receipt) = start_with_history(3).await;
    let mut key_set = cluster.genesis.key_set.clone();
    for (role, dead_nodes) in [("first replacement", 0..1), ("second replacement", 1..3)] {
        let keys: Vec<_> =
            dead_nodes.clone().map(|index| (index, derive_key(role, index as u32))).collect();
        let replacements: Vec<_> =
            keys.iter().map(|(index, key)| (*index, key.public_key())).collect();
        key_set = sign_next_key_set(
            &cluster.genesis,
            &key_set,
            &replacements,
            0,
            &derive_key("steward", 0),
        )
        .unwrap();
        let key_set_file = cluster.directory.path().join(role);
        write_toml(&key_set_file, &key_set).unwrap();
        for (index, key) in &keys {
            let node = &mut cluster.nodes[*index];
            node.power_off().await;
            node.erase_disk();
            write_secret_key(&node.config.secret_key_file, key).unwrap();
            node.config.key_set_file = Some(key_set_file.clone());
        }
        for node in &mut cluster.nodes[dead_nodes.clone()] {
            node.start().await;
        }
        if dead_nodes.len() > 1 {
            for node in &cluster.nodes[dead_nodes] {
                node.wait_for_status(|status| status.role == NodeRole::NeedsOperator).await;
            }
            return;
        }
        cluster.assert_extends(&receipt).await;
        while cluster.publish_roots(1).await.checkpoint.key_set != key_set {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovers_when_the_only_current_node_has_lost_its_tiles() {
    let (mut cluster, _) = start_with_history(3).await;
    let get_path = |node: &TestNode, name| node.config.data_directory.join(name);
    let old_wals = Vec::from_iter(
        cluster.nodes.iter().map(|node| std::fs::read(get_path(node, "raft.wal")).unwrap()),
    );
    cluster.publish_roots(OWNER_COUNT).await;
    let receipt = cluster.publish_roots(OWNER_COUNT).await;
    cluster.assert_extends(&receipt).await;
    for node in &mut cluster.nodes {
        node.stop().await;
    }
    // A restart writes a snapshot, after which no replay recreates a tile.
    cluster.nodes[0].start().await;
    cluster.nodes[0].wait_for_status(|status| status.role == NodeRole::Follower).await;
    cluster.nodes[0].stop().await;
    for (node, old_wal) in cluster.nodes.iter_mut().zip(old_wals) {
        match node.config.node_index {
            0 => std::fs::write(get_path(node, "tiles-0-000000.blocks"), []).unwrap(),
            _ => std::fs::write(get_path(node, "raft.wal"), old_wal).unwrap(),
        }
        node.start().await;
    }
    cluster.assert_extends(&receipt).await;
    for node in &cluster.nodes {
        node.wait_for_status(|status| {
            (status.missing_block_count, status.damaged_block_count) == (0, 0)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn signs_no_second_history_after_a_reboot_without_the_data_volumes() {
    let (mut cluster, receipt) = start_with_history(3).await;
    let get_volume = |node: &TestNode| node.config.data_directory.with_extension("unmounted");
    for node in &mut cluster.nodes {
        node.power_off().await;
        std::fs::rename(&node.config.data_directory, get_volume(node)).unwrap();
    }
    for node in &mut cluster.nodes {
        node.start().await;
    }
    let status = cluster.nodes[0].wait_for_status(|status| {
        let has_lost_entries = status.problem.iter().any(|text| text.contains("has lost entries"));
        has_lost_entries || status.checkpoint_size.is_some()
    });
    assert_eq!(status.await.checkpoint_size, None);
    for node in &mut cluster.nodes {
        node.power_off().await;
        node.erase_disk();
        std::fs::rename(get_volume(node), &node.config.data_directory).unwrap();
        node.start().await;
    }
    cluster.assert_extends(&receipt).await;
}
