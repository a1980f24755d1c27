//! The admission of attestations and waivers, and the deadlines of periods.

use vfq_core::attestation::{Attestation, MAX_EXCEPTION_COUNT, OverdueReport};
use vfq_core::entry::Role;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, Round, RoundId};

use super::*;

const PERIOD_MS: u64 = 10_000;
const OWNER_COUNT: u32 = 6;
/// The member identifier of certifier 0.
const FIRST_CERTIFIER: u32 = 4;

fn build_set(owners: impl IntoIterator<Item = u32>) -> OwnerSet {
    owners.into_iter().map(OwnerId).collect()
}

fn build_enrollment(index: u32) -> MemberEnrollment {
    let role = Role::Certifier { address: "127.0.0.1:0".into() };
    let key = derive_key("certifier", index).public_key();
    MemberEnrollment::new(MemberId(FIRST_CERTIFIER + index), key, "certifier", role)
}

impl TestRegistry {
    /// Each owner has 100 rows.
    fn with_certifiers(count: u32) -> Self {
        Self::with_versioned_certifiers(count, FormatVersion::CURRENT)
    }

    fn with_versioned_certifiers(count: u32, format_version: FormatVersion) -> Self {
        let mut genesis = build_versioned_genesis(OWNER_COUNT, format_version);
        genesis.limits.period_ms = PERIOD_MS;
        let (network, key) = (genesis.network(), derive_key("steward", 0));
        genesis
            .members
            .extend((0..count).map(|it| Signed::sign(build_enrollment(it), network, &key)));
        let mut registry = Self::from_genesis(genesis);
        for owner in (0..OWNER_COUNT).map(OwnerId) {
            registry.publish_root(owner, 100).unwrap();
        }
        registry
    }

    /// Logs results of every owner, and advances the clock beyond their period.
    fn log_period(&mut self) -> (u64, RoundId) {
        let period = self.state().catalog().get_period();
        let lane = LaneId { round: self.log_round(&Round::default()).0, lane: Lane::Fast };
        let owners = (0..OWNER_COUNT).map(OwnerId);
        self.log_blocks(self.sign_blocks(lane, MemberId(2), owners, Hash::ZERO)).unwrap();
        self.advance_clock(PERIOD_MS);
        (period, lane.round)
    }

    fn sign_attestation(
        &self,
        index: u32,
        period: u64,
        edit: impl FnOnce(&mut Attestation),
    ) -> Write {
        let key = derive_key("certifier", index);
        let mut attestation = Attestation {
            certifier: MemberId(FIRST_CERTIFIER + index),
            public_key: key.public_key(),
            period,
            log_range: 0..self.log().size(),
            checkpoint_size: self.log().size(),
            checkpoint_root: self.log().root(),
            exceptions: Vec::new(),
            owners: OwnerSet::all(),
        };
        edit(&mut attestation);
        Write::Attest(Signed::sign(attestation, self.state().network(), &key).into())
    }

    fn attest(&mut self, certifiers: std::ops::Range<u32>, period: u64, owners: OwnerSet) {
        for index in certifiers {
            let write = self.sign_attestation(index, period, |it| it.owners = owners.clone());
            self.submit(&write).unwrap();
        }
    }

    fn sign_report(&self, index: u32, edit: impl FnOnce(&mut OverdueReport)) -> Write {
        let key = derive_key("certifier", index);
        let periods = self.state().list_periods().map(|(number, ..)| (number, OwnerSet::all()));
        let mut report = OverdueReport {
            certifier: MemberId(FIRST_CERTIFIER + index),
            public_key: key.public_key(),
            clock_ms: self.state().catalog().clock_ms(),
            periods: periods.collect(),
        };
        edit(&mut report);
        Write::ReportOverdue(Signed::sign(report, self.state().network(), &key).into())
    }

    /// Each of `certifiers` reports every owner in every period. Returns the overdue owners.
    fn report_all_owners(&mut self, certifiers: impl IntoIterator<Item = u32>) -> OwnerSet {
        for index in certifiers {
            self.submit(&self.sign_report(index, |_| {})).unwrap();
        }
        self.list_overdue()
    }

    /// Advances the clock beyond the deadline of the last period, lets all certifiers report, and
    /// returns the overdue owners.
    fn pass_deadline(&mut self) -> OwnerSet {
        self.advance_clock(3 * PERIOD_MS);
        self.report_all_owners(0..self.state().catalog().certifiers().count() as u32)
    }

    fn list_overdue(&self) -> OwnerSet {
        let owners = self.state().owners();
        let overdue = owners.filter(|it| it.get_status() == OwnerStatus::CertificateOverdue);
        overdue.map(OwnerRecord::id).collect()
    }

    fn waive(&mut self, owners: OwnerSet, last_period: u64) {
        let write = self.sign_action("steward", Action::WaivePeriod { owners, last_period });
        self.submit(&write).unwrap();
    }
}

#[test]
fn results_are_unattestable_after_a_waiver_or_a_change_of_their_certifiers() {
    let mut registry = TestRegistry::with_certifiers(5);
    let (period, round) = registry.log_period();
    let list_unattestable = |registry: &TestRegistry| {
        let [(rounds, owners)] = &registry.state().find_unattestable_owners(&[round])[..] else {
            panic!("round {round:?} has one period");
        };
        assert!(rounds.contains(&round));
        owners.clone()
    };
    registry.attest(0..3, period, build_set(2..OWNER_COUNT));
    registry.waive(build_set([0, 2]), period + 1);
    assert_eq!(list_unattestable(&registry), build_set([]), "a new result is waived too");
    registry.advance_clock(PERIOD_MS);
    assert_eq!(list_unattestable(&registry), build_set([0]));

    for index in 5..8 {
        let enrollment = registry.sign_as_steward(build_enrollment(index));
        registry.submit(&Write::EnrollMember(enrollment)).unwrap();
    }
    let displaced = build_set((2..OWNER_COUNT).filter(|&owner| {
        let certifiers = registry.state().catalog().select_certifiers(OwnerId(owner));
        (0..3).any(|index| !certifiers.contains(&MemberId(FIRST_CERTIFIER + index)))
    }));
    assert!(!displaced.is_empty());
    assert_eq!(list_unattestable(&registry), displaced.union(&build_set([0])));
}

#[test]
fn owner_is_overdue_from_the_deadline_until_it_catches_up_is_waived_or_is_reset() {
    assert_overdue_until_settled(FormatVersion::V4, 0);
    assert_overdue_until_settled(FormatVersion::V5, 5);
}

/// The first `reporting_count` certifiers renew their reports once a period.
fn assert_overdue_until_settled(format_version: FormatVersion, reporting_count: u32) {
    let mut registry = TestRegistry::with_versioned_certifiers(5, format_version);
    let (period, round) = registry.log_period();
    let (mut replayed, first_index) = (registry.state().clone(), registry.leaves().len());
    registry.attest(0..2, period, OwnerSet::all());
    registry.attest(2..3, period, build_set(2..OWNER_COUNT));
    for period_count in 1..=23 {
        registry.advance_clock(PERIOD_MS);
        let expected = build_set(if period_count < 3 { 0..0 } else { 0..2 });
        assert_eq!(registry.report_all_owners(0..reporting_count), expected);
    }
    let restored: Replica = decode(&encode(registry.state())).unwrap();
    assert_eq!(restored.compute_admission_digest(), registry.state().compute_admission_digest());

    replayed = decode(&encode(&replayed)).unwrap();
    registry.leaves()[first_index..].iter().for_each(|it| drop(replayed.replay_leaf(it).unwrap()));
    assert_eq!(replayed.compute_admission_digest(), registry.state().compute_admission_digest());

    let [mut waived, mut reset] = [registry.clone(), registry.clone()];
    waived.waive(build_set([0]), period);
    reset.submit(&reset.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
    registry.attest(4..5, period, build_set([0]));
    for registry in [&registry, &waived, &reset] {
        assert_eq!(registry.list_overdue(), build_set([1]));
    }
    registry.attest(3..4, period, build_set([1]));
    registry.advance_clock(1);
    assert!(!registry.state().is_period_retained(period));
    let count_found = |round| registry.state().find_attestations(&[round]).concat().len();
    assert_eq!(
        [round, RoundId(round.0 - 1), RoundId(first_index as u64)].map(count_found),
        [5, 0, 0]
    );
}

#[test]
fn minority_of_certifiers_makes_no_owner_overdue() {
    for count in 3..=5 {
        let mut registry = TestRegistry::with_certifiers(count);
        let (period, _) = registry.log_period();
        let minority = (count - 1) / 2;
        registry.attest(0..minority, period, build_set(2..OWNER_COUNT));
        registry.attest(minority..count - 1, period, build_set(1..OWNER_COUNT));
        registry.attest(count - 1..count, period, OwnerSet::all());
        assert_eq!(registry.pass_deadline(), build_set([0]), "{count} certifiers");
    }
}

/// Logs a period in which all owners but 0 are attested, and passes its deadline without a report.
fn miss_deadline(registry: &mut TestRegistry) -> u64 {
    let (period, _) = registry.log_period();
    let certifier_count = registry.state().catalog().certifiers().count() as u32;
    for index in 0..certifier_count {
        let owners = build_set(1..OWNER_COUNT);
        registry
            .submit(&registry.sign_attestation(index, period, |it| it.owners = owners))
            .unwrap();
    }
    registry.advance_clock(3 * PERIOD_MS);
    period
}

#[test]
fn late_owner_is_overdue_only_once_most_of_its_own_certifiers_report_it_before_the_expiry() {
    let mut registry = TestRegistry::with_certifiers(8);
    let period = miss_deadline(&mut registry);
    let selected = registry.state().catalog().select_certifiers(OWNER);
    let (own, others): (Vec<_>, Vec<_>) =
        (0..8).partition(|index| selected.contains(&MemberId(FIRST_CERTIFIER + index)));
    assert_eq!(registry.report_all_owners(others), build_set([]));
    assert_eq!(registry.report_all_owners([own[0], own[1]]), build_set([]));
    assert_eq!(registry.clone().report_all_owners([own[2]]), build_set([0]));
    registry.advance_clock(3 * PERIOD_MS);
    assert!(!registry.state().is_period_retained(period));
    assert_eq!(registry.report_all_owners(own), build_set([]));
}

#[test]
fn overdue_owner_is_released_only_once_its_attestations_outnumber_the_reports() {
    let mut registry = TestRegistry::with_certifiers(5);
    let period = miss_deadline(&mut registry);
    assert_eq!(registry.report_all_owners(0..5), build_set([0]));
    // Reports that expire waive nothing.
    registry.advance_clock(20 * PERIOD_MS);
    assert_eq!(registry.list_overdue(), build_set([0]));
    registry.report_all_owners(0..5);
    registry.attest(0..2, period, build_set([0]));
    assert_eq!(registry.list_overdue(), build_set([0]));

    let mut silent = registry.clone();
    silent.advance_clock(3 * PERIOD_MS);
    assert_eq!(silent.list_overdue(), build_set([]));
    registry.advance_clock(PERIOD_MS);
    for (index, expected) in [(2, build_set([0])), (3, build_set([]))] {
        registry.submit(&registry.sign_report(index, |it| it.periods.clear())).unwrap();
        assert_eq!(registry.list_overdue(), expected);
    }
}

#[test]
fn upgrade_to_format_5_releases_no_owner_before_the_certifiers_can_report() {
    let mut registry = TestRegistry::with_versioned_certifiers(5, FormatVersion::V4);
    let period = miss_deadline(&mut registry);
    assert_rejected!(registry, registry.sign_report(0, |_| {}), Rejection::Malformed(_));
    registry.attest(0..2, period, build_set([0]));
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V5))).unwrap();
    registry.advance_clock(2 * PERIOD_MS);
    assert_eq!(registry.report_all_owners([2]), build_set([0]));
    registry.advance_clock(PERIOD_MS);
    assert_eq!(registry.list_overdue(), build_set([]));
}

#[test]
fn rejects_reports_that_are_unauthorized_unsorted_oversized_early_or_replayed() {
    let mut registry = TestRegistry::with_certifiers(5);
    miss_deadline(&mut registry);
    let write = registry.sign_report(0, |it| it.certifier = MemberId(5));
    assert_rejected!(registry, write, Rejection::Unauthorized(_));
    let write = registry.sign_report(0, |it| it.periods = vec![(0, OwnerSet::all()); 2]);
    assert_rejected!(registry, write, Rejection::Malformed(_));
    let edits: [fn(&mut OverdueReport); 2] = [
        |it| it.clock_ms += 1,
        |it| it.periods = (0..1 << 14).map(|period| (period, OwnerSet::all())).collect(),
    ];
    for edit in edits {
        assert_rejected!(registry, registry.sign_report(0, edit), Rejection::LimitExceeded { .. });
    }
    let write = registry.sign_report(0, |_| {});
    registry.submit(&write).unwrap();
    assert_rejected!(registry, registry.sign_report(0, |_| {}), Rejection::RequestExpired { .. });
    for _ in 0..4 {
        registry.advance_clock(PERIOD_MS);
        assert_rejected!(registry, write.clone(), Rejection::RequestExpired { .. });
    }
}

#[test]
fn owner_is_overdue_only_with_two_thirds_of_the_other_owners_and_of_their_rows() {
    // The rows of owners 0 and 5, the first attested owner, and the number of overdue owners.
    for (row_counts, first_attested, overdue_count) in [
        ([10_000, 100], 1, 1),
        ([200, 100], 2, 2),
        ([201, 100], 2, 1),
        ([100, 10_000], 3, 0),
        ([100, 100], OWNER_COUNT, 0),
    ] {
        let mut registry = TestRegistry::with_certifiers(5);
        for (owner, row_count) in [OWNER, OwnerId(5)].into_iter().zip(row_counts) {
            registry.publish_root(owner, row_count).unwrap();
        }
        let (period, _) = registry.log_period();
        let certifier_count = if first_attested < OWNER_COUNT { 3 } else { 0 };
        registry.attest(0..certifier_count, period, build_set(first_attested..OWNER_COUNT));
        assert_eq!(registry.pass_deadline(), build_set(0..overdue_count), "{row_counts:?}");
    }
}

#[test]
fn only_owner_with_results_is_overdue_only_if_most_certifiers_were_able_to_attest() {
    for (format_version, reporting_count, overdue_count) in
        [(FormatVersion::V4, 0, 0), (FormatVersion::V5, 2, 0), (FormatVersion::V5, 3, 1)]
    {
        let mut registry = TestRegistry::with_versioned_certifiers(5, format_version);
        registry.waive(build_set(1..OWNER_COUNT), u64::MAX);
        registry.log_period();
        registry.advance_clock(3 * PERIOD_MS);
        assert_eq!(registry.report_all_owners(0..reporting_count), build_set(0..overdue_count));
    }
}

/// Logs `count` periods in which all owners but 0 are attested, and all certifiers report.
fn miss_periods(registry: &mut TestRegistry, count: usize) {
    for _ in 0..count {
        let (period, _) = registry.log_period();
        registry.attest(0..3, period, build_set(1..OWNER_COUNT));
        registry.report_all_owners(0..5);
    }
}

#[test]
fn results_of_an_overdue_owner_keep_a_bounded_number_of_periods() {
    let mut registry = TestRegistry::with_certifiers(5);
    miss_periods(&mut registry, 40);
    let periods = registry.state().list_periods();
    let expired = periods.filter(|&(number, ..)| registry.state().is_period_expired(number));
    assert_eq!(Vec::from_iter(expired.map(|(.., owners)| owners.clone())), vec![build_set([0]); 7]);
    assert_eq!(registry.list_overdue(), build_set([0]));
}

#[test]
fn revoked_owner_keeps_no_period_and_stays_overdue_until_a_waiver() {
    let mut registry = TestRegistry::with_certifiers(5);
    let period = miss_deadline(&mut registry);
    assert_eq!(registry.report_all_owners(0..5), build_set([0]));
    registry.submit(&registry.sign_owner_change(|it| it.is_revoked = true)).unwrap();
    for _ in 0..2 {
        registry.advance_clock(3 * PERIOD_MS);
    }
    assert!(!registry.state().is_period_retained(period));
    let restored: Replica = decode(&encode(registry.state())).unwrap();
    assert_eq!(restored.compute_admission_digest(), registry.state().compute_admission_digest());

    registry.submit(&registry.sign_owner_change(|it| it.is_revoked = false)).unwrap();
    miss_periods(&mut registry, 1);
    assert_eq!(registry.list_overdue(), build_set([0]));
    registry.waive(build_set([0]), period);
    assert_eq!(registry.list_overdue(), build_set([]));
}

#[test]
#[should_panic(expected = "known issue: the owner stays included")]
fn known_issue_uncertified_owner_is_overdue_whatever_the_other_owners_do() {
    let mut registry = TestRegistry::with_certifiers(5);
    let (period, _) = registry.log_period();
    registry.attest(0..5, period, build_set(3..OWNER_COUNT));
    assert!(registry.pass_deadline().contains(OWNER), "known issue: the owner stays included");
}

#[test]
#[should_panic(expected = "known issue: the owner stays included")]
fn known_issue_uncertified_owner_is_overdue_with_two_working_certifiers() {
    let mut registry = TestRegistry::with_certifiers(5);
    miss_deadline(&mut registry);
    let overdue = registry.report_all_owners(0..2);
    assert!(overdue.contains(OWNER), "known issue: the owner stays included");
}

#[test]
#[should_panic(expected = "known issue: the owner is released")]
fn known_issue_owner_stays_overdue_in_a_new_epoch() {
    let mut registry = TestRegistry::with_certifiers(5);
    miss_deadline(&mut registry);
    assert_eq!(registry.report_all_owners(0..5), build_set([0]));
    let mut key_set = registry.state().catalog().key_set().body.clone();
    key_set.sequence += 1;
    key_set.epoch.number += 1;
    let write = Write::InstallKeySet(registry.sign_as_steward(key_set));
    registry.apply_write(&write).unwrap();
    assert_eq!(registry.list_overdue(), build_set([0]), "known issue: the owner is released");
}

#[test]
fn later_certifiers_make_nobody_overdue_for_earlier_results() {
    let mut registry = TestRegistry::with_certifiers(2);
    let (period, _) = registry.log_period();
    assert!(!registry.state().is_period_retained(period));
    registry.submit(&Write::EnrollMember(registry.sign_as_steward(build_enrollment(2)))).unwrap();
    for expected in [build_set([]), build_set([]), build_set([0])] {
        let (period, _) = registry.log_period();
        registry.attest(0..3, period, build_set(1..OWNER_COUNT));
        assert_eq!(registry.clone().pass_deadline(), expected);
    }
    registry.pass_deadline();
    let revocation = registry.sign_member_change(FIRST_CERTIFIER, |it| it.is_revoked = true);
    registry.submit(&revocation).unwrap();
    assert_eq!(registry.list_overdue(), build_set([]));
}

#[test]
fn standing_waiver_exempts_owners_until_a_shorter_one_replaces_it() {
    let mut registry = TestRegistry::with_certifiers(5);
    registry.waive(build_set([0]), u64::MAX);
    for expected in [build_set([]), build_set([]), build_set([]), build_set([0])] {
        let (period, _) = registry.log_period();
        registry.attest(0..3, period, build_set(1..OWNER_COUNT));
        assert_eq!(registry.clone().pass_deadline(), expected);
        if period == 0 {
            registry.waive(build_set([0]), 0);
        }
    }
    let action = Action::WaivePeriod { owners: build_set([0]), last_period: 9 };
    assert_rejected!(registry, registry.sign_action("analyst", action), Rejection::Unauthorized(_));
}

#[test]
fn rejects_attestations_that_are_unauthorized_early_oversized_or_redundant() {
    let mut registry = TestRegistry::with_certifiers(7);
    let (period, _) = registry.log_period();
    let write = registry.sign_attestation(0, period, |it| it.certifier = MemberId(5));
    assert_rejected!(registry, write, Rejection::Unauthorized(_));
    assert_rejected!(
        registry,
        registry.sign_attestation(7, period, |_| {}),
        Rejection::Unauthorized(_)
    );
    let edits: [fn(&mut Attestation); 3] = [
        |it| it.period += 1,
        |it| it.checkpoint_size += 1,
        |it| it.exceptions = vec![(MemberId(2), 0..0); MAX_EXCEPTION_COUNT + 1],
    ];
    for edit in edits {
        let write = registry.sign_attestation(0, period, edit);
        assert_rejected!(registry, write, Rejection::LimitExceeded { .. });
    }
    let selected = registry.state().catalog().select_certifiers(OWNER);
    for index in 0..7 {
        let write = registry.sign_attestation(index, period, |it| it.owners = build_set([0]));
        if selected.contains(&MemberId(FIRST_CERTIFIER + index)) {
            registry.submit(&write).unwrap();
        }
        assert_rejected!(registry, write, Rejection::RedundantAttestation { .. });
    }
    assert_eq!(registry.state().count_attestations(period, OWNER), 5);

    let largest = registry.sign_attestation(0, u64::MAX, |it| {
        it.exceptions = vec![(MemberId(u32::MAX), u64::MAX..u64::MAX); MAX_EXCEPTION_COUNT];
        it.owners = build_set((0..1 << 16).step_by(2));
    });
    assert_eq!(largest.to_leaves().len(), 1);
}
