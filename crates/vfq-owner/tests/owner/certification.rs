//! Certificates for scripted certifiers, through every change of rows and keys within a period.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_certificate::{ScanCache, SpanRows, verify_certificate};
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SEX};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{MemberEnrollment, OwnerEnrollment, Role, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, NetworkId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::level::Level;
use vfq_core::round::{Assignment, Lane, LaneId, ResultLeaf, ResultRoot, RoundId};
use vfq_core::row_scan::{Partition, RowScan};
use vfq_files::write_secret_key;
use vfq_protocol::certification::*;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    AssignedScan, LaneRequest, LaneTask, ReplyHeader, ScanReply, compress_scan,
};
use vfq_protocol::{RequestError, Response};
use vfq_replica::testing::{build_versioned_genesis, derive_key};
use vfq_row_proof::list_appended_segments;

use crate::coordinator::ANALYST;
use crate::erasure::publish_row;
use crate::harness::*;
use crate::restore::{add_column, announce_integer};
use crate::retractions::start_model;

const CERTIFIERS: [u32; 5] = [4, 5, 6, 7, 8];
const PERIOD: u64 = 9;

/// The state of all certifiers.
#[derive(Default)]
struct Certifiers {
    listings: BTreeMap<u32, Listing>,
    replies: BTreeMap<Hash, SignedReply>,
    /// By certifier, the received bytes and their expected total.
    uploads: BTreeMap<u32, (Vec<u8>, u32)>,
    fetched_count: usize,
    uploaded_bytes: usize,
    /// Each part with content is stored, and then fails.
    loses_upload_responses: bool,
    /// This coordinator replays a status without due periods, and only pretends to upload.
    dishonest_coordinator: Option<usize>,
    /// This certifier alters the cells that it returns, but not their digest.
    forging_certifier: Option<u32>,
}

struct CertifiedNetwork {
    network: Network,
    certifiers: Arc<Mutex<Certifiers>>,
    /// Each reply, with its version.
    replies: Vec<(u64, SignedReply)>,
}

impl Certifiers {
    fn is_complete(&self, id: u32) -> bool {
        self.uploads.get(&id).is_some_and(|(bytes, total)| bytes.len() == *total as usize)
    }

    fn handle_request(
        &mut self,
        network: NetworkId,
        coordinator: usize,
        (MemberId(id), request): RelayedRequest,
    ) -> Result<Response, RequestError> {
        let is_dishonest = self.dishonest_coordinator == Some(coordinator);
        let listing = self.listings.get(&id).filter(|_| !self.is_complete(id) && !is_dishonest);
        Ok(Response::Certifier(match request.body.operation {
            OwnerOperation::GetStatus(mut nonce) => {
                nonce.0[0] ^= u8::from(is_dishonest);
                let due = listing.map(|listing| (PERIOD, listing.compute_content_digest()));
                let status =
                    CertifierStatus { owner: OWNER, nonce, due_periods: Vec::from_iter(due) };
                CertifierResponse::Status(Signed::sign(
                    status,
                    network,
                    &derive_key("certifier", id),
                ))
            }
            OwnerOperation::GetListing(_) => {
                CertifierResponse::Listing(listing.cloned().unwrap_or(Listing {
                    owner: OWNER,
                    period: PERIOD,
                    spans: Vec::new(),
                    samples: Vec::new(),
                }))
            }
            OwnerOperation::GetReplies(_, digests) => {
                let mut replies =
                    Vec::from_iter(digests.iter().take(2).map(|it| self.replies[it].clone()));
                if self.forging_certifier == Some(id) {
                    replies[0].items[0].leaf = encode(&ResultLeaf::Cells([0; 16], &[0])).into();
                }
                self.fetched_count += replies.len();
                CertifierResponse::Replies(replies)
            }
            OwnerOperation::Upload { part, .. } if is_dishonest => {
                CertifierResponse::UploadOffset(part.total_bytes)
            }
            OwnerOperation::Upload { part, .. } => {
                let (received, total) = self.uploads.entry(id).or_default();
                if part.offset as usize == received.len() {
                    received.extend(&part.bytes);
                }
                *total = part.total_bytes;
                let offset = received.len() as u32;
                self.uploaded_bytes += part.bytes.len();
                if self.loses_upload_responses && !part.bytes.is_empty() {
                    return Err(RequestError::Unavailable("the response is lost".into()));
                }
                CertifierResponse::UploadOffset(offset)
            }
        }))
    }
}

impl CertifiedNetwork {
    fn start(period_ms: u64) -> Self {
        let mut genesis = build_versioned_genesis(1, FormatVersion::CURRENT);
        genesis.limits.period_ms = period_ms;
        let network_id = genesis.network();
        genesis.members.extend(CERTIFIERS.map(|id| {
            let (key, role) =
                (derive_key("certifier", id), Role::Certifier { address: "127.0.0.1:0".into() });
            let enrollment =
                MemberEnrollment::new(MemberId(id), key.public_key(), "certifier", role);
            Signed::sign(enrollment, network_id, &derive_key("steward", 0))
        }));
        let (network, certifiers) =
            (Network::from_genesis(genesis), Arc::<Mutex<Certifiers>>::default());
        let shared = certifiers.clone();
        *network.coordinators.relay.lock() = Some(Box::new(move |index, request| {
            shared.lock().handle_request(network_id, index, request)
        }));
        Self { network, certifiers, replies: Vec::new() }
    }

    /// Asks for `scan` at the logged root, and keeps the reply for the listing.
    async fn run_round(&mut self, scan: &RowScan) {
        let (root, round) = (self.network.get_root(), RoundId(self.replies.len() as u64));
        let (lane, encoded) = (LaneId { round, lane: Lane::Fast }, encode(scan));
        let (compressed, asker) = (compress_scan(&encoded), derive_key("analyst", 0).public_key());
        let scans = vec![AssignedScan {
            position: 0,
            scan: &compressed,
            askers: [(ANALYST, asker)][..].into(),
        }];
        let task = LaneTask {
            pin: None,
            lane,
            manifest: hash_value("manifest", &round),
            scan_count: 1,
            scans,
        };
        let request = LaneRequest { version: root.version, task };
        let reply = await_with_timeout(async {
            loop {
                match self.network.coordinators.request_reply(&[0, 1], &request).await {
                    Err(MissingReason::Offline) => sleep_between_polls().await,
                    result => return result.unwrap(),
                }
            }
        });
        let reply = reply.await;
        let (ReplyHeader { signature }, ScanReply { leaf, .. }) = decode(&reply).unwrap();
        assert!(matches!(leaf, ResultLeaf::Cells(..)), "{leaf:?}");
        let (owner_root, digest) =
            (root.compute_digest(self.network.get_catalog().network()), scan.compute_digest());
        let assignment = Assignment { scan_count: 1, scans: vec![(0, digest)] }.compute_digest();
        let tree_root = leaf.compute_hash(&digest, &owner_root);
        let body = ResultRoot { owner: OWNER, lane, owner_root, assignment, tree_root };
        let items =
            vec![ReplyItem { position: 0, scan: encoded.into(), leaf: encode(&leaf).into() }];
        self.replies.push((
            root.version,
            SignedReply { root: Signed { body, signature }, scan_count: 1, items },
        ));
    }

    /// Makes the certifiers `ids` await all replies so far. Returns the rows of each span.
    fn close_period(&self, ids: &[u32]) -> (Listing, Vec<SpanRows>) {
        let (network_id, mut spans) =
            (self.network.get_catalog().network(), Vec::<(Span, SpanRows)>::new());
        for (&version, update) in
            self.network.coordinators.root_updates.lock().range(self.replies[0].0..)
        {
            match list_appended_segments(&update.row_transition).zip(spans.last_mut()) {
                Some((appended, (_, rows))) => rows.push_root(&update.root.body, &appended),
                None => {
                    let rows = SpanRows::new(network_id, &update.root.body).unwrap();
                    spans.push((Span { roots: Vec::new(), replies: Vec::new() }, rows));
                }
            }
            let (span, _) = spans.last_mut().unwrap();
            span.roots.push(update.root.clone());
            let replies = self.replies.iter().filter(|(other, _)| *other == version);
            span.replies.extend(replies.map(|(_, reply)| reply.compute_digest()));
        }
        let (spans, rows) = spans.into_iter().unzip();
        let (listing, mut certifiers) = (
            Listing { owner: OWNER, period: PERIOD, spans, samples: Vec::new() },
            self.certifiers.lock(),
        );
        certifiers
            .replies
            .extend(self.replies.iter().map(|(_, reply)| (reply.compute_digest(), reply.clone())));
        for &id in ids {
            certifiers.uploads.remove(&id);
            certifiers.listings.insert(id, listing.clone());
        }
        (listing, rows)
    }

    /// Asserts that each of the certifiers `ids` gets valid certificates of all replies so far.
    /// Returns the number of spans.
    async fn assert_certification(&self, ids: &[u32]) -> usize {
        let (listing, rows) = self.close_period(ids);
        wait_until(|| ids.iter().all(|&id| self.certifiers.lock().is_complete(id))).await;
        let (certifiers, mut scans) =
            (self.certifiers.lock(), ScanCache::new(self.network.get_catalog().attributes()));
        let uploads = BTreeSet::from_iter(ids.iter().map(|id| &certifiers.uploads[id].0));
        assert_eq!(uploads.len(), 1, "the owner has proved one listing twice");
        let certificates: Vec<Bytes> = decode(uploads.first().unwrap()).unwrap();
        assert_eq!(certificates.len(), rows.len());
        for ((span, rows), certificate) in listing.spans.iter().zip(&rows).zip(certificates) {
            let results = Vec::from_iter(span.replies.iter().map(|digest| {
                let reply = &certifiers.replies[digest];
                let (_, scan, cells) = reply.list_cells().next().unwrap();
                (reply.root.body.owner_root, scans.prepare_scan(scan).unwrap(), cells)
            }));
            let results = results.iter().map(|(root, scan, cells)| (*root, scan, *cells));
            verify_certificate(&rows.build_statement(PERIOD, results).unwrap(), &certificate)
                .unwrap();
        }
        rows.len()
    }
}

#[tokio::test]
async fn certifies_across_merges_attributes_retractions_compaction_and_a_new_key() {
    let mut certified = CertifiedNetwork::start(1_000);
    let (owner, mut model) = start_model(&certified.network, 20_000).await;
    certified.run_round(&group_by(&[DIAGNOSIS_CODE])).await;
    let count_segments =
        |network: &Network| network.get_root().row_commitment.unwrap().segment_row_counts.len();
    for load_count in 1.. {
        model.load(&owner, generate_batch(700 + load_count), []).await.unwrap();
        certified.run_round(&group_by(&[SEX])).await;
        if count_segments(&certified.network) <= load_count {
            break;
        }
    }
    let attribute = announce_integer(&owner, "score").await;
    model.load(&owner, add_column(generate_batch(50), attribute), []).await.unwrap();
    certified.run_round(&group_by(&[attribute])).await;
    model.load(&owner, generate_batch(30), [3, 20_001]).await.unwrap();
    certified.run_round(&group_by(&[AGE])).await;
    certified.network.jump_clock(Duration::from_hours(30 * 24));
    certified.network.wait_for_compaction().await;
    model.load(&owner, generate_batch(40), []).await.unwrap();
    certified.run_round(&group_by(&[AGE, SEX])).await;
    model.load(&owner, generate_batch(0), [4, 20_002]).await.unwrap();
    certified.run_round(&group_by(&[SEX, attribute])).await;
    assert_eq!(certified.assert_certification(&CERTIFIERS).await, 1);
    assert_eq!(certified.certifiers.lock().fetched_count, 0);
    wait_until(|| owner.get_status().certification.due_period_count == 0).await;

    // Only the rows survive, and the owner signs with another key from now on.
    let (network, new_key) = (&mut certified.network, derive_key("replacement", 0));
    let mut enrollment: OwnerEnrollment = network.get_record().enrollment.body;
    (enrollment.public_key, enrollment.sequence) = (new_key.public_key(), enrollment.sequence + 1);
    let enrollment =
        Signed::sign(enrollment, network.get_catalog().network(), &derive_key("steward", 0));
    network
        .coordinators
        .update_registry(|registry| registry.submit(&Write::EnrollOwner(enrollment)))
        .unwrap();
    let key_file = network.directory.path().join("new-key");
    write_secret_key(&key_file, &new_key).unwrap();
    network.config.row_secret_file =
        Some(std::mem::replace(&mut network.config.key_file, key_file));
    let owner = network.restore_owner(owner, &["rows"]).await;
    model.load(&owner, generate_batch(60), []).await.unwrap();
    certified.run_round(&group_by(&[])).await;
    certified.assert_certification(&CERTIFIERS).await;
    assert_eq!(certified.certifiers.lock().fetched_count, certified.replies.len() - 1);
}

#[tokio::test]
async fn neither_a_coordinator_nor_two_certifiers_prevent_a_certificate_or_get_a_forged_one() {
    let mut certified = CertifiedNetwork::start(1_000);
    let (owner, _) = start_model(&certified.network, 500).await;
    for attribute in [AGE, SEX, DIAGNOSIS_CODE] {
        certified.run_round(&group_by(&[attribute])).await;
    }
    let owner = certified.network.restore_owner(owner, &["rows", "versions"]).await;

    // These cells are true, so a certificate would confirm the certifiers' guess.
    let honest_replies = certified.replies.clone();
    let forged = &mut certified.replies[0].1.root;
    forged.body.lane.round = RoundId(99);
    certified.close_period(&CERTIFIERS[..2]);
    wait_until(|| owner.get_status().certification.error.is_some()).await;
    let error = owner.get_status().certification.error.unwrap();
    assert!(error.contains("invalid signature"), "{error}");

    certified.replies = honest_replies;
    {
        let mut certifiers = certified.certifiers.lock();
        (certifiers.dishonest_coordinator, certifiers.forging_certifier) =
            (Some(0), Some(CERTIFIERS[2]));
    }
    certified.assert_certification(&CERTIFIERS[2..]).await;
    assert_eq!(certified.certifiers.lock().uploads.len(), 3);
}

#[tokio::test]
async fn interrupted_uploads_resume_without_repeating_a_byte() {
    let mut certified = CertifiedNetwork::start(1_000);
    let (_owner, _) = start_model(&certified.network, 500).await;
    certified.run_round(&group_by(&[AGE])).await;
    certified.certifiers.lock().loses_upload_responses = true;
    certified.assert_certification(&CERTIFIERS).await;
    let certifiers = certified.certifiers.lock();
    let total_bytes = certifiers.uploads[&CERTIFIERS[0]].0.len();
    assert!(total_bytes > 4 << 10, "{total_bytes} bytes fit too few parts");
    assert_eq!(certifiers.uploaded_bytes, CERTIFIERS.len() * total_bytes);
}

#[tokio::test]
async fn withholds_only_the_results_that_it_cannot_certify_in_time() {
    let certified = CertifiedNetwork::start(10_000);
    let (owner, mut model) = start_model(&certified.network, 100).await;
    wait_until(|| owner.get_status().certification.certifier_count > 0).await;
    model.load(&owner, generate_batch(170_000), []).await.unwrap();
    let (network, version) = (&certified.network, certified.network.get_root().version);
    // Each result claims 100,000 amounts, and two cores prove about eight of them in a period.
    for width in 2.. {
        assert!(width < 100, "every histogram was answered");
        let mut scan = group_by(&[DISPENSE_AMOUNT, AGE]);
        scan.groups[1].partition = Partition::Level(Level::Bucket(width));
        if let Err(reason) = network.request_result(version, &encode(&scan)).await {
            assert!(reason == MissingReason::RateLimit && width > 5, "{reason:?} at {width}");
            break;
        }
    }
    network.request_cells(version).await.unwrap();
}

#[tokio::test]
async fn erasure_waits_until_the_last_results_are_attested_or_overdue() {
    let network = CertifiedNetwork::start(600_000).network;
    let (owner, mut model) = start_model(&network, 500).await;
    model.retract(&owner, [3]).await.unwrap();
    network.pass_time(&owner, Duration::from_hours(30 * 24)).await;
    network.wait_for_recorded_compaction().await;
    for interval in [Duration::from_hours(3 * 24), Duration::from_mins(45)] {
        network.pass_time(&owner, interval).await;
        publish_row(&owner, &mut model).await;
        assert_eq!(network.count_erased(), 0);
    }
    await_with_timeout(async {
        while network.count_erased() == 0 {
            network.pass_time(&owner, Duration::from_mins(6)).await;
            sleep_between_polls().await;
        }
    })
    .await;
}
