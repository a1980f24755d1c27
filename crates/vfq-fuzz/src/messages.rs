//! The messages of the wire protocol, between registry nodes, and on an owner's control socket.

use serde::Serialize;
use serde::de::DeserializeOwned;
use vfq_core::attestation::OverdueReport;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Write;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Block, Lane, LaneId, ResultBlocks, Round, RoundId, RoundScan, SubscriptionId,
};
use vfq_core::sync::{Nonce, SealedState, SyncScope};
use vfq_owner::fuzzing::{build_control_requests, check_control_request};
use vfq_protocol::certification::{
    AttestationRequest, CertifierRequest, FedEntry, OwnerOperation, OwnerRequest, UploadPart,
};
use vfq_protocol::lane::LanePlan;
use vfq_protocol::proofs::{MissingReason, Outcome, decode_items};
use vfq_protocol::rounds::{
    AssignedScan, EntryBlocks, LaneEvent, LaneRequest, LaneStatus, LaneTask, LaneUpdate,
    OpeningsRequest, OwnerDelay, RetryRequest, RoundProposal, TaggedBlock, compress_scan,
    expand_scan,
};
use vfq_protocol::{
    ClientMessage, OwnerMessage, Request, RequestError, RequestId, Response, ServerMessage,
    SyncRequest,
};
use vfq_registry::fuzzing::{check_copy_message, check_peer_message, record_cluster};
use vfq_replica::Rejection;
use vfq_replica::testing::derive_key;

use crate::Target;
use crate::fixture::{FIXTURE, OWNER};
use crate::registry::build_writes;

const LANE: LaneId = LaneId { round: RoundId(7), lane: Lane::Fast };
const OUTCOMES: [Outcome<'static>; 2] =
    [Outcome::Proof(b"proof"), Outcome::Missing(MissingReason::Declined)];

pub const CLIENT_MESSAGE: Target = Target {
    name: "client_message",
    build_seeds: build_client_messages,
    check_input: check_client_message,
};
pub const SERVER_MESSAGE: Target = Target {
    name: "server_message",
    build_seeds: build_server_messages,
    check_input: check_server_message,
};
pub const PEER_MESSAGE: Target = Target {
    name: "peer_message",
    build_seeds: || record_cluster().messages,
    check_input: check_peer_message,
};
pub const COPY_MESSAGE: Target = Target {
    name: "copy_message",
    build_seeds: || record_cluster().copy_responses,
    check_input: check_copy_message,
};
pub const CONTROL_REQUEST: Target = Target {
    name: "control_request",
    build_seeds: build_control_requests,
    check_input: check_control_request,
};

fn build_client_messages() -> Vec<Vec<u8>> {
    let sync = SyncRequest {
        scope: SyncScope::Owner(OWNER),
        known_size: 300,
        nonce: Some(Nonce([1; 32])),
    };
    let owners = OwnerSet::from_iter([OWNER]);
    let lane_requests = [
        Request::Subscribe { id: SubscriptionId([1; 16]), replayed_requests: vec![Hash::ZERO] },
        Request::RetryOwners(RetryRequest {
            request: Hash::ZERO,
            lane: LANE,
            owners: owners.clone(),
            includes_deferred: true,
        }),
        Request::GetOpenings(OpeningsRequest { lane: LANE, position: 1, owners }),
    ];
    let (network, key) = (FIXTURE.registry.state().network(), derive_key("owner", 0));
    let relay_operation = |operation| {
        let request = Signed::sign(OwnerRequest { owner: OWNER, operation }, network, &key);
        Request::RelayToCertifier((MemberId(4), request).into())
    };
    let part =
        UploadPart { upload_id: Nonce([1; 32]), offset: 2, total_bytes: 9, bytes: "part".into() };
    let report = OverdueReport {
        certifier: MemberId(4),
        public_key: key.public_key(),
        clock_ms: 40_000,
        periods: vec![(3, OwnerSet::from_iter([OWNER]))],
    };
    let entry = ResultBlocks {
        lane: LANE,
        manifest: Hash::ZERO,
        coordinator: MemberId(2),
        owners: [0].into_iter().collect(),
        root: Hash::ZERO,
    };
    let fed =
        FedEntry::new(entry, &Round::default(), &(Hash::ZERO, vec![(OWNER, &"reply".into())]));
    let lane_requests = lane_requests.into_iter().chain([
        Request::Certifier(CertifierRequest::Feed(vec![fed])),
        relay_operation(OwnerOperation::GetReplies(3, vec![Hash::ZERO])),
        relay_operation(OwnerOperation::Upload { period: 3, listing: Hash::ZERO, part }),
        Request::Submit(Write::ReportOverdue(Signed::sign(report, network, &key).into()).into()),
        Request::VerifyFraud(FIXTURE.registry.build_subject(OWNER).into(), vec![7; 8].into()),
        Request::GetAttestations(AttestationRequest {
            rounds: vec![LANE.round],
            known_sizes: vec![9],
        }),
    ]);
    let submissions = build_writes().into_iter().map(|write| Request::Submit(write.into()));
    let requests = submissions.chain([Request::Sync(sync)]).chain(lane_requests);
    let outcomes = OwnerMessage::LaneOutcomes(Lane::Fast, encode(&OUTCOMES).into());
    let messages = requests.map(|request| ClientMessage::Request(RequestId(1), request));
    messages.chain([ClientMessage::Owner(outcomes)]).map(|message| encode(&message)).collect()
}

fn check_client_message(input: &[u8]) -> Option<()> {
    match decode_stably(input)? {
        ClientMessage::Owner(OwnerMessage::LaneOutcomes(_, batch)) => {
            decode_items::<Outcome<'_>>(&batch).try_for_each(|item| item.ok().map(drop))
        }
        ClientMessage::Request(_, Request::Certifier(CertifierRequest::Feed(entries))) => {
            entries.iter().try_for_each(|fed| fed.decode_replies().map(drop))
        }
        _ => Some(()),
    }
}

fn build_server_messages() -> Vec<Vec<u8>> {
    let registry = &FIXTURE.registry;
    let SealedState { checkpoint, state } = registry.sealed().clone();
    let block = Block { salt: [1; 16], body: [2, 0, 7][..].into() };
    let tagged =
        TaggedBlock { position: 0, block, tags: [3; 8][..].into(), withheld_reasons: Vec::new() };
    let (owners, siblings) = ([0].into_iter().collect(), vec![Hash::ZERO]);
    let blocks =
        EntryBlocks { owners, blocks: vec![tagged], withheld_positions: vec![1], siblings };
    let unavailable_owners = vec![(OWNER, OwnerDelay::Overdue { overdue_ms: 30 })];
    let status = LaneStatus { unavailable_owners, is_isolated: false };
    let askers = vec![Asker {
        analyst: MemberId(0),
        subscription: SubscriptionId([1; 16]),
        request: Hash::ZERO,
    }];
    let scans = vec![RoundScan { scan: "scan".into(), owners: OwnerSet::all(), askers }];
    let content = Round { pin: None, requests: Vec::new(), lanes: [scans, Vec::new()] }.into();
    let responses = [
        Response::State(registry.build_update(SyncScope::Owner(OWNER), 2).into()),
        Response::Receipt(registry.clone().submit(&build_writes()[0]).unwrap().into()),
        Response::Lane(LaneUpdate {
            request: Hash::ZERO,
            lane: LANE,
            event: LaneEvent::Blocks(blocks),
        }),
        Response::Lane(LaneUpdate {
            request: Hash::ZERO,
            lane: LANE,
            event: LaneEvent::Status(status),
        }),
        Response::Proposal(RoundProposal {
            id: LANE.round,
            content,
            base_size: 5,
            versions: vec![(OWNER, 2)],
        }),
        Response::Entries {
            leaves: registry.leaves()[1..].to_vec(),
            checkpoint: checkpoint.signed.clone().into(),
        },
        Response::Snapshot {
            checkpoint: checkpoint.into(),
            state: state.into(),
            frontier: registry.log().frontier(),
        },
    ];
    let askers = [(MemberId(0), PublicKey([1; 32]))][..].into();
    let scans = vec![AssignedScan { position: 1, scan: b"scan", askers }];
    let task = LaneTask { pin: None, lane: LANE, manifest: Hash::ZERO, scan_count: 2, scans };
    let rejection = RequestError::Rejected(Rejection::Malformed("reason".into()));
    let others = [
        ServerMessage::LaneRequests(Lane::Fast, encode(&LaneRequest { version: 1, task }).into()),
        ServerMessage::Final(RequestId(1), Err(rejection)),
    ];
    let partials = responses.map(|response| ServerMessage::Partial(RequestId(1), response));
    partials.iter().chain(&others).map(encode).collect()
}

fn check_server_message(input: &[u8]) -> Option<()> {
    match decode_stably(input)? {
        // A coordinator plans a proposed round before it has verified it.
        ServerMessage::Partial(_, Response::Proposal(RoundProposal { content, .. })) => {
            let plan = LanePlan::new(LANE, content.clone(), &content.to_manifest())?;
            let task = plan.encode_task(&*plan.assign_scans(OWNER)?, |_| PublicKey([1; 32]));
            assert_eq!(decode::<LaneTask<'_>>(&task).unwrap().manifest, plan.manifest_digest());
            Some(())
        }
        ServerMessage::LaneRequests(_, batch) => {
            let mut bytes = Vec::new();
            for request in decode_items::<LaneRequest<'_>>(&batch) {
                for AssignedScan { scan, .. } in request.ok()?.task.scans {
                    expand_scan(scan, &mut bytes);
                    expand_scan(&compress_scan(scan), &mut bytes);
                    assert_eq!(bytes, scan);
                }
            }
            Some(())
        }
        // A coordinator hashes a snapshot before it has verified it.
        ServerMessage::Partial(_, Response::Snapshot { state, .. }) => {
            (state.root() == FIXTURE.state.root()).then_some(())
        }
        // Members format the errors that a coordinator sends.
        ServerMessage::Final(_, Err(error)) => (!error.to_string().is_empty()).then_some(()),
        _ => Some(()),
    }
}

/// Decodes `input`, and checks that the value survives another encoding and decoding.
fn decode_stably<T: Serialize + DeserializeOwned>(input: &[u8]) -> Option<T> {
    let encoding = encode(&decode::<T>(input).ok()?);
    let value = decode(&encoding).expect("a decoded value has a valid encoding");
    assert_eq!(encode(&value), encoding);
    Some(value)
}
