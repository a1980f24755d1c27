//! The admission of rounds and result roots in format versions 2 and 3.

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Entry;
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, LaneId, ROUND_LIFETIME_MS, ResultRoots, Round, RoundId};

use crate::testing::TestRegistry;
use crate::{Rejection, Replica};

fn build_entry(round: RoundId, lane: Lane, owners: &[u32]) -> ResultRoots {
    let owners = owners.iter().copied().map(OwnerId).collect();
    ResultRoots { lane: LaneId { round, lane }, owners, root: Hash::ZERO }
}

#[test]
fn admits_one_result_root_for_each_owner_round_and_lane() {
    let mut registry = TestRegistry::with_format_version(4, FormatVersion::V3);
    let [round, next_round] = [(); 2].map(|()| registry.log_round(&Round::default()).0);
    for (round, lane) in [(round, Lane::Fast), (round, Lane::Slow), (next_round, Lane::Fast)] {
        registry.log_result_roots(build_entry(round, lane, &[0, 2])).unwrap();
    }
    let second_root = build_entry(round, Lane::Fast, &[1, 2]);
    let expected = Rejection::SecondResultRoot { owner: OwnerId(2), round };
    assert_eq!(registry.log_result_roots(second_root.clone()), Err(expected.clone()));

    // A monitor, or a signer that starts from a snapshot, applies the same rule.
    let mut restored: Replica = decode(&encode(registry.state())).unwrap();
    assert_eq!(restored.replay_entry(&Entry::ResultRoots(second_root)), Err(expected.into()));
    registry.log_result_roots(build_entry(round, Lane::Fast, &[1, 3])).unwrap();
}

#[test]
fn rejects_result_roots_of_an_unknown_or_expired_round_and_of_unknown_owners() {
    let mut registry = TestRegistry::with_format_version(4, FormatVersion::V3);
    let (round, _) = registry.log_round(&Round::default());
    let unknown_round = RoundId(round.0 + 1);
    let result = registry.log_result_roots(build_entry(unknown_round, Lane::Fast, &[0]));
    assert_eq!(result, Err(Rejection::RoundNotOpen(unknown_round)));
    let result = registry.log_result_roots(build_entry(round, Lane::Fast, &[3, 4]));
    assert_eq!(result, Err(Rejection::UnknownOwner(OwnerId(4))));
    assert!(registry.log_result_roots(build_entry(round, Lane::Fast, &[])).is_err());

    registry.advance_clock(ROUND_LIFETIME_MS - 200);
    registry.log_result_roots(build_entry(round, Lane::Fast, &[0])).unwrap();
    let result = registry.log_result_roots(build_entry(round, Lane::Fast, &[1]));
    assert_eq!(result, Err(Rejection::RoundNotOpen(round)));
}

#[test]
fn format_version_1_has_no_rounds() {
    let mut state = TestRegistry::with_format_version(1, FormatVersion::V1).state().clone();
    assert_eq!(state.open_round(Hash::ZERO), Err(Rejection::RoundsUnsupported));
}
