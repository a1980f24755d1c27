use super::*;

const UPGRADE: Action = Action::Upgrade(FormatVersion::V2);

#[test]
fn new_network_has_the_current_version() {
    let mut registry = TestRegistry::new(1);
    assert_eq!(registry.state().catalog().format_version(), FormatVersion::CURRENT);
    let downgrade = registry.sign_action("steward", Action::Upgrade(FormatVersion::V1));
    assert_rejected!(registry, downgrade, Rejection::OutOfSequence { .. });
}

#[test]
fn upgrade_by_the_steward_removes_on_demand_views_and_reaches_synced_states() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    let standing_views = registry.state().catalog().views().to_vec();
    registry.submit(&registry.sign_action("analyst", build_declaration(1))).unwrap();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", UPGRADE),
        Rejection::Unauthorized(_)
    );
    let known = registry.state().clone();
    registry.submit_with_retry(registry.sign_action("steward", UPGRADE));
    let repeated = registry.sign_action("steward", UPGRADE);
    assert_rejected!(registry, repeated, Rejection::OutOfSequence { .. });

    let delta = decode(&encode(&registry.state().delta_since(known.tree_size()))).unwrap();
    let synced = RegistryState::apply_delta(Some(&known), &delta).unwrap();
    assert_eq!(synced.catalog().format_version(), FormatVersion::V2);
    assert_eq!(synced.catalog().views(), standing_views);
    assert_eq!(synced.root(), registry.state().root());
}

#[test]
fn state_root_binds_the_version() {
    let mut state = TestRegistry::new(1).state().clone();
    let root = state.root();
    state.catalog.counters.format_version = FormatVersion::V1;
    assert_ne!(state.root(), root);
}
