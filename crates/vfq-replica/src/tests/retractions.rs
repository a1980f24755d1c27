use vfq_core::root::LegacyViews;

use super::*;

const PERIOD_MS: u64 = 600_000;
const DAY_MS: u64 = 86_400_000;

impl TestRegistry {
    fn with_rows(row_count: u64) -> Self {
        let mut registry = Self::new(1);
        registry.publish_root(OWNER, row_count).unwrap();
        registry
    }

    fn sign_change(&self, appended_count: u64, retracted_count: u64) -> Write {
        let row_count = self.get_record().row_count() + appended_count;
        self.sign_root(row_count, &derive_key("owner", 0), |root| {
            root.row_count -= retracted_count;
            root.counters.retracted_count += retracted_count;
        })
    }

    fn count_retractable_rows(&self) -> u64 {
        self.get_record().count_retractable_rows(self.state().catalog())
    }
}

#[test]
fn quota_is_a_twentieth_of_the_rows_and_refills_by_time_and_appends() {
    assert_eq!(TestRegistry::with_rows(100).count_retractable_rows(), 10_000);
    let mut registry = TestRegistry::with_rows(1_000_000);
    assert_rejected!(
        registry,
        registry.sign_change(0, 50_001),
        Rejection::RetractionQuotaExceeded { row_count: 50_001, available_count: 50_000, .. }
    );
    registry.submit_with_retry(registry.sign_change(50_000, 50_000));
    assert_eq!(registry.count_retractable_rows(), 5_000);
    registry.jump_clock(15 * DAY_MS);
    assert_eq!(registry.count_retractable_rows(), 30_000);
    registry.jump_clock(365 * DAY_MS);
    assert_eq!(registry.count_retractable_rows(), 50_000);
}

#[test]
fn only_the_steward_overrides_the_quota() {
    let mut registry = TestRegistry::with_rows(100_000);
    let set_quota = |row_count| Action::SetRetractionQuota { owner: OWNER, row_count };
    let write = registry.sign_action("analyst", set_quota(Some(60_000)));
    assert_rejected!(registry, write, Rejection::Unauthorized(_));
    registry.submit(&registry.sign_action("steward", set_quota(Some(60_000)))).unwrap();
    registry.submit(&registry.sign_change(0, 60_000)).unwrap();
    assert_eq!(registry.count_retractable_rows(), 0);
    registry.submit(&registry.sign_action("steward", set_quota(None))).unwrap();
    assert_eq!(registry.count_retractable_rows(), 10_000);
}

#[test]
fn admits_a_burst_of_retracting_roots_and_then_one_in_each_period() {
    let mut registry = TestRegistry::with_rows(1_000);
    for _ in 0..RETRACTION_BURST_COUNT {
        registry.submit(&registry.sign_change(0, 1)).unwrap();
    }
    for _ in 0..2 {
        assert_rejected!(
            registry,
            registry.sign_change(0, 1),
            Rejection::RetractionTooEarly { .. }
        );
        registry.submit(&registry.sign_change(5, 0)).unwrap();
        registry.jump_clock(PERIOD_MS);
        registry.submit(&registry.sign_change(0, 1)).unwrap();
    }
}

#[test]
fn counts_the_retractions_of_the_last_day() {
    let mut registry = TestRegistry::with_rows(1_000);
    let counts = [3, 4, 0, 0].map(|retracted_count| {
        registry.jump_clock(DAY_MS * 2 / 3);
        registry.submit(&registry.sign_change(0, retracted_count)).unwrap();
        let clock_ms = registry.state().catalog().clock_ms();
        registry.get_record().retraction_limits.count_recent_retractions(clock_ms)
    });
    assert_eq!(counts, [3, 7, 4, 0]);
}

#[test]
fn rejects_counters_that_fall_or_leave_the_logged_ones() {
    let (mut registry, key) = (TestRegistry::with_rows(1_000), derive_key("owner", 0));
    registry.submit(&registry.sign_change(0, 10)).unwrap();
    registry.submit(&registry.sign_root(990, &key, |root| root.counters.purged_count = 5)).unwrap();
    let mut wrong_base = registry.sign_change(1, 0);
    let Write::UpdateRoot(update) = &mut wrong_base else { unreachable!() };
    update.row_transition.base_counters.page_count += 1;
    for write in [
        wrong_base,
        registry.sign_root(990, &key, |root| root.counters.purged_count = 4),
        registry.sign_root(990, &key, |root| root.counters.purged_count = 11),
        registry.sign_root(990, &key, |root| {
            (root.row_count, root.counters.retracted_count) = (991, 9);
        }),
        registry.sign_root(990, &key, |root| {
            (root.row_count, root.counters) = (1_000, Default::default());
            root.legacy_views =
                Some(Box::new(LegacyViews { view_count: 0, slots: Default::default() }));
        }),
    ] {
        assert_rejected!(registry, write, Rejection::Malformed(_));
    }
}

#[test]
fn root_after_a_reset_keeps_its_row_indexes_without_using_the_quota() {
    let mut registry = TestRegistry::with_rows(100_000);
    for _ in 0..2 {
        registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
        assert_eq!(registry.get_record().discarded_root_reset_count, Some(0));
    }
    registry.submit(&registry.sign_change(100_000, 50_000)).unwrap();
    assert_eq!(registry.get_record().discarded_root_reset_count, None);
    assert_eq!(registry.count_retractable_rows(), 10_000);
}

#[test]
fn reset_frees_only_the_voided_retractions_and_only_until_every_attribute_is_committed() {
    let mut registry = TestRegistry::with_rows(1_000_000);
    registry.announce_attribute(OWNER, build_attribute("height", 300)).unwrap();
    registry.submit(&registry.sign_change(0, 40_000)).unwrap();
    registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
    let key = derive_key("owner", 0);
    registry.submit_with_retry(registry.sign_root(1_000, &key, |root| root.attribute_count = 0));
    assert_rejected!(
        registry,
        registry.sign_change(100_000, 40_001),
        Rejection::RetractionQuotaExceeded { row_count: 1, available_count: 0, .. }
    );
    registry.submit_with_retry(registry.sign_change(100_000, 20_000));
    registry.announce_attribute(OWNER, build_attribute("weight", 300)).unwrap();
    assert_rejected!(
        registry,
        registry.sign_change(0, 1),
        Rejection::RetractionQuotaExceeded { row_count: 1, .. }
    );
}

/// Its transition has no base, but the logged root of format version 1 has rows.
#[test]
fn first_row_commitment_uses_the_quota_for_the_rows_that_it_drops() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    registry.publish_root(OWNER, 100_000).unwrap();
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V4))).unwrap();
    registry.announce_attribute(OWNER, build_attribute("height", 300)).unwrap();
    let sign_first_commitment = |registry: &TestRegistry, purged_count| {
        registry.sign_root(100_000, &derive_key("owner", 0), |root| {
            root.row_count -= purged_count;
            (root.counters.retracted_count, root.counters.purged_count) =
                (purged_count, purged_count);
        })
    };
    assert_rejected!(
        registry,
        sign_first_commitment(&registry, 99_999),
        Rejection::RetractionQuotaExceeded { row_count: 99_999, available_count: 10_000, .. }
    );
    registry.submit(&sign_first_commitment(&registry, 4_000)).unwrap();
    assert_eq!(registry.count_retractable_rows(), 6_000);
}

#[test]
fn retractions_replay_and_only_they_resend_the_record() {
    let limits = Limits { period_ms: 1, ..Limits::default() };
    let mut registry = TestRegistry::with_limits(FormatVersion::V4, limits);
    registry.publish_root(OWNER, 1_000).unwrap();
    let mut synced = RegistryState::apply_delta(None, &registry.state().delta_since(0)).unwrap();
    for retracted_count in (0..20).map(|step| step % 2) {
        let mut replayed = Replica::from(synced.clone());
        registry.submit(&registry.sign_change(10, retracted_count)).unwrap();
        for leaf in &registry.leaves()[synced.tree_size() as usize..] {
            replayed.replay_leaf(leaf).unwrap();
        }
        let delta: StateDelta =
            decode(&encode(&registry.state().delta_since(synced.tree_size()))).unwrap();
        let RecordsDelta::Full { owners, .. } = &delta.records else { unreachable!() };
        assert_eq!(owners.len() as u64, retracted_count);
        synced = RegistryState::apply_delta(Some(&synced), &delta).unwrap();
        assert_eq!(synced.root(), registry.state().root());
    }
    assert_eq!(decode::<Limits>(&encode(&limits)), Ok(limits));
}

#[test]
fn upgrade_removes_views_and_admits_a_root_that_was_signed_before_it() {
    let (mut registry, key) =
        (TestRegistry::with_format_version(1, FormatVersion::V3), derive_key("owner", 0));
    registry.announce_attribute(OWNER, build_attribute("weight", 500)).unwrap();
    registry.publish_root(OWNER, 10).unwrap();
    let earlier = registry.sign_change(1, 0);
    let later = registry.sign_root(12, &key, |root| {
        (root.legacy_views, root.row_commitment) =
            (None, registry.get_record().current_root().unwrap().row_commitment.clone());
    });
    assert_rejected!(registry, later, Rejection::Malformed(_));
    assert!(!registry.state().catalog().views().is_empty());
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V4))).unwrap();
    registry.submit(&earlier).unwrap();
    registry.announce_attribute(OWNER, build_attribute("height", 300)).unwrap();
    assert!(registry.state().catalog().views().is_empty());
    registry.submit(&registry.sign_change(0, 1)).unwrap();
    assert_eq!(registry.get_record().row_count(), 10);
}

#[test]
fn rejects_a_root_that_states_no_pages_or_a_genesis_with_views() {
    let registry = TestRegistry::new(1);
    let result = authenticate_write(registry.state(), &registry.sign_change(5, 0));
    assert!(result.unwrap_err().to_string().contains("page_count 0"));
    let views = build_versioned_genesis(1, FormatVersion::V3).views;
    let genesis = Genesis { views, ..build_genesis(1) }.sign(&derive_key("steward", 0));
    assert!(matches!(Replica::from_genesis(&genesis), Err(Rejection::Malformed(_))));
}

/// Returns a registry that is upgraded from format version 1, and the owner's first root with a
/// row commitment. That commitment is arbitrary.
fn sign_first_row_commitment() -> (TestRegistry, Write) {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    registry.publish_root(OWNER, 5).unwrap();
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V4))).unwrap();
    let commitment =
        vfq_core::root::RowCommitment { hash: Hash([1; 32]), segment_row_counts: [5].into() };
    let key = derive_key("owner", 0);
    let first = registry.sign_root(5, &key, |root| root.row_commitment = Some(commitment));
    (registry, first)
}

/// The row log of format version 1 is salted with the owner's secret, so no node can compare them.
#[test]
#[should_panic(expected = "known issue: the rows were replaced")]
fn known_issue_first_row_commitment_is_bound_to_earlier_rows() {
    let (mut registry, first) = sign_first_row_commitment();
    assert!(registry.submit(&first).is_err(), "known issue: the rows were replaced");
}

#[test]
fn second_row_commitment_is_bound_to_the_first() {
    let ((mut registry, first), key) = (sign_first_row_commitment(), derive_key("owner", 0));
    registry.submit(&first).unwrap();
    let Write::UpdateRoot(mut second) = registry.sign_root(5, &key, |_| {}) else { unreachable!() };
    second.row_transition.base = None;
    assert_rejected!(registry, Write::UpdateRoot(second), Rejection::Malformed(_));
}
