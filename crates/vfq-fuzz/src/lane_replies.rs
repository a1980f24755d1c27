//! An owner's reply to a lane, from which a coordinator builds blocks and openings.

use std::sync::{Arc, LazyLock};

use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, NetworkId, OwnerId};
use vfq_core::keys::Signature;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Block, Lane, LaneId, Opening, Refusal, ResultLeaf, ResultTag, Round, RoundId, RoundScan,
};
use vfq_protocol::lane::{LanePlan, OwnerReply};
use vfq_protocol::rounds::{ReplyHeader, ScanReply};

use crate::Target;
use crate::fixture::FIXTURE;

pub const LANE_REPLY: Target =
    Target { name: "lane_reply", build_seeds: build_replies, check_input: check_reply };

/// Two analysts share the first scan, and the first of them asks for the second.
static PLAN: LazyLock<LanePlan> = LazyLock::new(|| {
    let build_scan = |asker_count: u8| {
        let build_asker = |index: u8| Asker {
            analyst: MemberId(index.into()),
            subscription: Default::default(),
            request: Hash([index; 32]),
        };
        let askers = (0..asker_count).map(build_asker).collect();
        RoundScan { scan: vec![asker_count].into(), owners: OwnerSet::all(), askers }
    };
    let round = Round {
        pin: None,
        requests: Vec::new(),
        lanes: [vec![build_scan(2), build_scan(1)], Vec::new()],
    };
    let (id, manifest) = (LaneId { round: RoundId(7), lane: Lane::Fast }, round.to_manifest());
    LanePlan::new(id, Arc::new(round), &manifest).unwrap()
});

fn build_replies() -> Vec<Vec<u8>> {
    let header = ReplyHeader { signature: Signature::from_bytes([1; 64]) };
    let (cells, tag) = (ResultLeaf::Cells([2; 16], b"cells"), Some(ResultTag([3; 8])));
    let build_item = |leaf, tags: &[_]| ScanReply { leaf, tags: tags.into() };
    let items = [
        [
            build_item(cells, &[tag, tag]),
            build_item(ResultLeaf::Refused([2; 16], Refusal::Declined), &[tag]),
        ],
        [
            build_item(cells, &[None, tag]),
            build_item(ResultLeaf::Withheld(Hash::ZERO, Refusal::TooLarge), &[None]),
        ],
    ];
    items.map(|items| encode(&(header, items))).into()
}

/// A reply that has a root yields well-formed blocks and openings for every asker.
fn check_reply(input: &[u8]) -> Option<()> {
    let (owner, bytes) = (OwnerId(0), input.to_vec().into());
    let replies =
        [OwnerReply { owner, owner_root: Hash::ZERO, scans: PLAN.assign_scans(owner)?, bytes }];
    PLAN.compute_root_digests(NetworkId(Hash::ZERO), &replies, |_| usize::MAX)[0]?;
    let content = PLAN.build_entry(&replies, &Hash::ZERO);
    for asker in &PLAN.scans()[0].askers {
        let entry = content.select_blocks(&PLAN, asker, Default::default()).unwrap();
        for tagged in entry.blocks {
            let mut body = &tagged.block.body[..];
            let result_count = usize::from(Block::take_result(&mut body).unwrap().is_some());
            let actual = (body.len(), tagged.tags.len(), tagged.withheld_reasons.len());
            assert_eq!(actual, (0, result_count * size_of::<ResultTag>(), 1 - result_count));
        }
        for position in entry.withheld_positions {
            assert!(
                PLAN.open_reply(
                    FIXTURE.registry.state(),
                    &replies[0],
                    position,
                    Some(asker.analyst)
                )
                .is_none()
            );
        }
    }
    for position in 0..2 {
        let opened =
            PLAN.open_reply(FIXTURE.registry.state(), &replies[0], position, None).unwrap();
        assert_eq!(Opening::decode(&opened.opening, 1).unwrap().siblings.len(), 1);
    }
    Some(())
}
