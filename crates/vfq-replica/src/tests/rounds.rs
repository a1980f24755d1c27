//! The admission of rounds and of coordinators' entries.

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, Entry, MemberEnrollment, OwnerEnrollment, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Lane, LaneId, LoggedBlocks, ROUND_LIFETIME_MS, ResultBlocks, ResultRoots, Round, RoundId,
};

use crate::testing::{TestRegistry, derive_key};
use crate::{Rejection, ReplayError, Replica};

const FIRST: MemberId = MemberId(2);
const SECOND: MemberId = MemberId(3);

fn open_lane(registry: &mut TestRegistry) -> LaneId {
    LaneId { round: registry.log_round(&Round::default()).0, lane: Lane::Fast }
}

fn build_set<const N: usize>(owners: [u32; N]) -> OwnerSet {
    owners.map(OwnerId).into_iter().collect()
}

/// Signs `entry` as [`FIRST`] and logs it.
fn log_entry(registry: &mut TestRegistry, entry: ResultBlocks) -> Result<(), Rejection> {
    let entry = Signed::sign(entry, registry.state().network(), &derive_key("coordinator", 0));
    registry.log_blocks(entry).map(drop)
}

#[test]
fn computes_the_repeated_owners_of_each_lane() {
    let mut registry = TestRegistry::new(4);
    let [lane, next_lane] = [(); 2].map(|()| open_lane(&mut registry));
    for (lane, coordinator, owners, expected) in [
        (lane, FIRST, build_set([0, 2]), build_set([])),
        (LaneId { lane: Lane::Slow, ..lane }, SECOND, build_set([0, 2]), build_set([])),
        (next_lane, SECOND, build_set([0, 2]), build_set([])),
        (lane, SECOND, build_set([1, 2]), build_set([2])),
        (lane, FIRST, build_set([0, 1, 3]), build_set([0, 1])),
    ] {
        let entry = registry.sign_blocks(lane, coordinator, owners.iter(), Hash::ZERO);
        assert_eq!(registry.log_blocks(entry).unwrap().1.repeated_owners, expected);
    }
}

#[test]
fn replay_rejects_a_registry_that_hides_or_invents_a_repeated_owner() {
    let mut registry = TestRegistry::new(4);
    let lane = open_lane(&mut registry);
    registry.log_blocks(registry.sign_blocks(lane, FIRST, [OwnerId(0)], Hash::ZERO)).unwrap();
    let entry = registry.sign_blocks(lane, SECOND, build_set([0, 1]).iter(), Hash::ZERO);
    let replay = |repeated_owners| {
        let mut restored: Replica = decode(&encode(registry.state())).unwrap();
        let digest = registry.state().compute_admission_digest();
        assert_eq!(restored.compute_admission_digest(), digest);
        let logged = LoggedBlocks { entry: entry.clone(), repeated_owners };
        restored.replay_entry(&Entry::ResultBlocks(logged.into()))?;
        assert_ne!(restored.compute_admission_digest(), digest);
        Ok(())
    };
    assert_eq!(replay(build_set([0])), Ok(()));
    for owners in [build_set([]), build_set([0, 1])] {
        assert_eq!(replay(owners), Err(ReplayError::RepeatedOwnersMismatch(lane.round)));
    }
}

#[test]
fn admits_one_entry_for_each_coordinator_lane_and_seal_without_a_total_limit() {
    let mut registry = TestRegistry::new(1);
    let lane = open_lane(&mut registry);
    let mut state = registry.state().clone();
    for byte in 0..100 {
        let mut admit = |lane, coordinator, byte| {
            let entry = registry.sign_blocks(lane, coordinator, [OwnerId(0)], Hash([byte; 32]));
            state.admit_result_blocks(&entry).map(drop)
        };
        assert_eq!(admit(lane, FIRST, byte), Ok(()));
        assert_eq!(admit(lane, SECOND, byte), Ok(()));
        assert_eq!(admit(LaneId { lane: Lane::Slow, ..lane }, FIRST, byte), Ok(()));
        let expected = Rejection::SecondBlocksInSeal { coordinator: FIRST, round: lane.round };
        assert_eq!(admit(lane, FIRST, byte + 1), Err(expected));
        // A leader whose wall clock stands still must not hold back the entry.
        state.seal(Vec::new(), registry.timestamp_ms);
    }
}

#[test]
fn does_not_log_a_resubmitted_entry_again() {
    let mut registry = TestRegistry::new(1);
    let lane = open_lane(&mut registry);
    let entry = registry.sign_blocks(lane, FIRST, [OwnerId(0)], Hash::ZERO);
    registry.log_blocks(entry.clone()).unwrap();
    let expected = Rejection::RepeatedBlocks { coordinator: FIRST, round: lane.round };
    assert_eq!(registry.log_blocks(entry), Err(expected));
}

#[test]
fn rejects_the_entries_of_a_dishonest_coordinator() {
    let mut registry = TestRegistry::new(4);
    let lane @ LaneId { round, .. } = open_lane(&mut registry);
    let valid = registry.sign_blocks(lane, FIRST, [OwnerId(0)], Hash::ZERO).body;
    // An owner that is enrolled after the round has no index in it.
    let key = derive_key("owner", 4).public_key();
    let enrollment = OwnerEnrollment::new(OwnerId(4), key, "clinic", "west", 1);
    let enrollment =
        Signed::sign(enrollment, registry.state().network(), &derive_key("steward", 0));
    registry.submit(&Write::EnrollOwner(enrollment)).unwrap();
    let (manifest, unknown) = (Hash([1; 32]), RoundId(round.0 + 1));
    for (entry, expected) in [
        (ResultBlocks { manifest, ..valid.clone() }, Rejection::WrongManifest { round, manifest }),
        (ResultBlocks { coordinator: SECOND, ..valid.clone() }, Rejection::InvalidSignature),
        (
            ResultBlocks { owners: (0..5).collect(), ..valid.clone() },
            Rejection::UnassignedCoordinator { coordinator: FIRST, round },
        ),
        (
            ResultBlocks { owners: (0..0).collect(), ..valid.clone() },
            Rejection::Malformed("the entry has no owner".into()),
        ),
        (
            ResultBlocks { lane: LaneId { round: unknown, ..lane }, ..valid.clone() },
            Rejection::RoundNotOpen(unknown),
        ),
    ] {
        assert_eq!(log_entry(&mut registry, entry), Err(expected));
    }
    assert_eq!(log_entry(&mut registry, valid), Ok(()));
}

#[test]
fn rejects_the_entry_of_an_analyst_and_of_a_revoked_coordinator() {
    let mut registry = TestRegistry::new(4);
    let (lane @ LaneId { round, .. }, network) =
        (open_lane(&mut registry), registry.state().network());
    let valid = registry.sign_blocks(lane, FIRST, [OwnerId(0)], Hash::ZERO);
    let coordinator = MemberId(0);
    let entry = ResultBlocks { coordinator, ..valid.body.clone() };
    let result = registry.log_blocks(Signed::sign(entry, network, &derive_key("analyst", 0)));
    assert_eq!(result, Err(Rejection::UnassignedCoordinator { coordinator, round }));

    let enrolled = registry.state().get_member(FIRST).unwrap().enrollment.body.clone();
    let revoked =
        MemberEnrollment { is_revoked: true, sequence: enrolled.sequence + 1, ..enrolled };
    let revoked = Signed::sign(revoked, network, &derive_key("steward", 0));
    registry.submit(&Write::EnrollMember(revoked)).unwrap();
    let expected = Rejection::UnassignedCoordinator { coordinator: FIRST, round };
    assert_eq!(registry.log_blocks(valid), Err(expected));
}

#[test]
fn rejects_an_entry_of_an_expired_round() {
    let mut registry = TestRegistry::new(2);
    let lane = open_lane(&mut registry);
    let [early, late] =
        [0, 1].map(|id| registry.sign_blocks(lane, FIRST, [OwnerId(id)], Hash::ZERO));
    registry.advance_clock(ROUND_LIFETIME_MS - 200);
    registry.log_blocks(early).unwrap();
    assert_eq!(registry.log_blocks(late), Err(Rejection::RoundNotOpen(lane.round)));
}

#[test]
fn upgrade_closes_the_open_rounds_and_ends_result_roots() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V3);
    let old_lane = open_lane(&mut registry);
    registry.submit_action(Action::Upgrade(FormatVersion::V4), &derive_key("steward", 0)).unwrap();
    assert!(!registry.state().is_round_open(old_lane.round));
    for lane in [old_lane, open_lane(&mut registry)] {
        let entry = ResultRoots { lane, owners: build_set([0]), root: Hash::ZERO };
        let result = registry.state().clone().replay_entry(&Entry::ResultRoots(entry));
        assert!(matches!(result, Err(ReplayError::Rejected(Rejection::Malformed(_)))));
    }
}
