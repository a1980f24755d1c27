//! What the tags of a reply cover, whatever a coordinator sends.

use vfq_core::base_schema::{AGE, DAYS_SUPPLY, DISPENSE_AMOUNT, SEX};
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::Signable;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::round::{
    Lane, LaneId, Opening, PairKey, Refusal, ResultLeaf, ResultTag, RoundId, ScanResult,
    TagSubject, compute_context,
};
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_owner::OwnerOptions;
use vfq_protocol::proofs::decode_items;
use vfq_protocol::rounds::{AssignedScan, LaneRequest, LaneTask, ScanReply, compress_scan};
use vfq_replica::testing::derive_key;

use crate::harness::*;

const MANIFEST: Hash = Hash([1; 32]);
const POSITION: u32 = 2;

/// Asks for `scan` in one fixed round. Each asker is an identifier and the index of a key.
async fn request_reply(
    network: &Network,
    manifest: Hash,
    scan: &RowScan,
    askers: &[(u32, u32)],
) -> Vec<u8> {
    request_reply_through(network, &[0, 1], manifest, scan, askers).await.unwrap()
}

async fn request_reply_through(
    network: &Network,
    coordinators: &[usize],
    manifest: Hash,
    scan: &RowScan,
    askers: &[(u32, u32)],
) -> Option<Vec<u8>> {
    let scan = &compress_scan(&encode(scan));
    let askers = askers.iter().map(|&(analyst, key_index)| {
        (MemberId(analyst), derive_key("analyst", key_index).public_key())
    });
    let task = LaneTask {
        pin: None,
        lane: LaneId { round: RoundId(1_000), lane: Lane::Fast },
        manifest,
        scan_count: POSITION + 1,
        scans: vec![AssignedScan { position: POSITION, scan, askers: askers.collect() }],
    };
    let request = LaneRequest { version: network.get_root().version, task };
    await_with_timeout(network.coordinators.request_reply(coordinators, &request)).await.ok()
}

fn decode_item(reply: &[u8]) -> ScanReply<'_> {
    decode_items(&reply[Opening::SIGNATURE_BYTES..]).next().unwrap().unwrap()
}

/// Returns the tag that the analyst with `key_index` expects for the leaf of `item`.
fn compute_tag(
    network: &Network,
    manifest: Hash,
    scan: &RowScan,
    item: &ScanReply,
    key_index: u32,
) -> Option<ResultTag> {
    let root = network.get_root();
    let subject = TagSubject {
        context: compute_context(&manifest, Lane::Fast, POSITION),
        scan: scan.compute_digest(),
        version: root.version,
        owner_root: root.compute_digest(network.get_catalog().network()),
        row_count: root.row_count,
    };
    let result = match item.leaf {
        ResultLeaf::Cells(_, cells) => ScanResult::Cells(cells),
        ResultLeaf::Refused(_, refusal) => ScanResult::Refused(refusal),
        leaf => panic!("{leaf:?} has no result"),
    };
    let owner_key = derive_key("owner", OWNER.0).public_key();
    Some(
        PairKey::derive(&derive_key("analyst", key_index), &owner_key)?
            .compute_tag(&subject, result),
    )
}

#[tokio::test]
async fn earlier_task_with_another_scan_key_or_manifest_does_not_affect_a_reply() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let owner = network.start_loaded_owner(&batches).await;
    wait_until(|| owner.has_pair_keys()).await;
    network.assert_committed_rows(&batches).await;
    let (scan, other_scan) = (group_by(&[SEX]), group_by(&[AGE]));
    for (manifest, scan, askers) in [
        (MANIFEST, &other_scan, &[(1, 0)][..]),
        (MANIFEST, &scan, &[(1, 7)]),
        (MANIFEST, &scan, &[(1, 0), (9, 1)]),
        (Hash([2; 32]), &scan, &[(1, 0)]),
    ] {
        let reply = request_reply(&network, manifest, scan, askers).await;
        let item = decode_item(&reply);
        let ResultLeaf::Cells(_, cells) = item.leaf else { panic!("{item:?}") };
        network.assert_cells(scan, cells, &batches);
        let expected =
            askers.iter().map(|asker| compute_tag(&network, manifest, scan, &item, asker.1));
        assert_eq!(item.tags[..], Vec::from_iter(expected));
    }
}

#[tokio::test]
async fn refusal_has_a_tag() {
    let mut network = Network::start();
    network.config.disclosure.allow_single_age = false;
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    network.request_cells(network.get_root().version).await.unwrap();
    let scan = group_by(&[AGE]);
    let reply = request_reply(&network, MANIFEST, &scan, &[(1, 0)]).await;
    let item = decode_item(&reply);
    assert!(matches!(item.leaf, ResultLeaf::Refused(_, Refusal::Declined)), "{item:?}");
    assert_eq!(item.tags[..], [compute_tag(&network, MANIFEST, &scan, &item, 0)]);
}

#[tokio::test]
async fn asker_above_its_rate_limit_gets_no_tag_and_the_signed_root_stays() {
    let mut network = Network::start();
    network.config.limits.analyst_scans_per_minute = Some(1);
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    network.request_cells(network.get_root().version).await.unwrap();
    let scan = group_by(&[AGE]);
    let shared_reply = request_reply(&network, MANIFEST, &scan, &[(1, 0), (2, 1)]).await;
    let item = decode_item(&shared_reply);
    assert_eq!(item.tags[..], [None, compute_tag(&network, MANIFEST, &scan, &item, 1)]);

    let reply = request_reply(&network, MANIFEST, &scan, &[(1, 0)]).await;
    let owner_root = network.get_root().compute_digest(network.get_catalog().network());
    let leaf_hash = item.leaf.compute_hash(&scan.compute_digest(), &owner_root);
    let leaf = ResultLeaf::Withheld(leaf_hash, Refusal::RateLimit);
    assert_eq!(decode_item(&reply), ScanReply { leaf, tags: [None][..].into() });
    assert_eq!(reply[..Opening::SIGNATURE_BYTES], shared_reply[..Opening::SIGNATURE_BYTES]);
}

async fn wait_for_both_coordinators(network: &Network) {
    for index in 0..2 {
        let scan = group_by(&[SEX]);
        await_with_timeout(async {
            while request_reply_through(network, &[index], MANIFEST, &scan, &[(1, 0)])
                .await
                .is_none()
            {
                sleep_between_polls().await;
            }
        })
        .await;
    }
}

/// Lets coordinator 0 invent `scan_count` scans, and returns whether an analyst then gets its tag
/// through coordinator 1.
async fn is_answered_after_forged_tasks(network: &Network, scan_count: u32) -> bool {
    wait_for_both_coordinators(network).await;
    for index in 0..scan_count as usize {
        let scan = RowScan::new(
            Predicate::TRUE,
            Vec::new(),
            vec![[AGE, DAYS_SUPPLY, DISPENSE_AMOUNT][index % 3]],
        );
        request_reply_through(network, &[0], Hash([2; 32]), &scan, &[(2, 1)]).await.unwrap();
    }
    let reply = request_reply_through(network, &[1], MANIFEST, &group_by(&[AGE]), &[(2, 1)]).await;
    let reply = reply.unwrap();
    matches!(decode_item(&reply), ScanReply { leaf: ResultLeaf::Cells(..), tags } if tags[0].is_some())
}

#[tokio::test]
async fn analyst_has_its_whole_rate_limit_through_one_of_two_coordinators() {
    let mut network = Network::start();
    network.config.limits.analyst_scans_per_minute = Some(2);
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    wait_for_both_coordinators(&network).await;
    for (attribute, is_answered) in [(AGE, true), (SEX, true), (DAYS_SUPPLY, false)] {
        let scan = group_by(&[attribute]);
        let reply = request_reply_through(&network, &[0], MANIFEST, &scan, &[(2, 1)]).await;
        let reply = reply.unwrap();
        assert_eq!(decode_item(&reply).tags.iter().any(Option::is_some), is_answered);
    }
}

/// An owner receives no signed request, so it cannot tell which scans an analyst has asked for.
#[tokio::test]
#[should_panic(expected = "known issue: a forged task uses up an analyst's rate limit")]
async fn known_issue_forged_task_uses_up_no_limit_of_an_owner() {
    let mut network = Network::start();
    network.config.limits.analyst_scans_per_minute = Some(1);
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let is_answered = is_answered_after_forged_tasks(&network, 1).await;
    assert!(is_answered, "known issue: a forged task uses up an analyst's rate limit");
}

/// An owner receives no signed request, and even its refusals cost bandwidth.
#[tokio::test]
#[should_panic(expected = "known issue: forged tasks use up the upload limit")]
async fn known_issue_forged_task_uses_up_no_bandwidth_of_an_owner() {
    let mut network = Network::start();
    network.config.limits.upload_bytes_per_second = Some(300);
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let is_answered = is_answered_after_forged_tasks(&network, 100).await;
    assert!(is_answered, "known issue: forged tasks use up the upload limit");
}

/// Panics after it has evaluated a scan by age.
struct PanickingScan;

impl vfq_owner::Interceptor for PanickingScan {
    fn alter_cells(&self, scan: &RowScan, _: &[Attribute], _: &OwnerRoot, _: &mut Vec<u8>) {
        assert!(*scan != group_by(&[AGE]), "injected");
    }
}

#[tokio::test]
async fn panic_in_a_scan_refuses_only_that_scan() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let interceptor = Some(std::sync::Arc::new(PanickingScan) as _);
    let owner = network.start_owner_with(OwnerOptions { interceptor, ..build_options() }).await;
    await_with_timeout(owner.wait_until_ready()).await.unwrap();
    load_batch(&owner, &batches[0]).await.unwrap();
    network.assert_committed_rows(&batches).await;
    let reply = request_reply(&network, MANIFEST, &group_by(&[AGE]), &[(1, 0)]).await;
    let item = decode_item(&reply);
    assert!(matches!(item.leaf, ResultLeaf::Refused(_, Refusal::InvalidScan)), "{item:?}");
    network.assert_committed_rows(&batches).await;
}
