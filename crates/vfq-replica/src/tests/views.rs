use super::*;

fn declare_view(registry: &mut TestRegistry, variant: i64) -> ViewId {
    registry.submit(&registry.sign_action("analyst", build_declaration(variant))).unwrap();
    registry.state().catalog().find_view(&build_definition(variant)).unwrap().view.id
}

fn list_on_demand_ids(registry: &TestRegistry) -> Vec<ViewId> {
    let records = registry.state().catalog().views().iter();
    records
        .filter(|record| record.kind == ViewKind::OnDemand)
        .map(|record| record.view.id)
        .collect()
}

#[test]
fn quota_counts_each_analysts_new_views_for_one_minute() {
    let mut registry = TestRegistry::with_format_version(0, FormatVersion::V1);
    let limit = i64::from(Limits::default().new_views_per_minute);
    let ids: Vec<_> = (0..limit).map(|variant| declare_view(&mut registry, variant)).collect();
    assert!(ids.len() >= 10);
    let rejection =
        registry.submit(&registry.sign_action("analyst", build_declaration(limit))).unwrap_err();
    assert!(matches!(rejection, Rejection::QuotaExceeded { .. }));

    let mut without_waiting = registry.clone();
    assert_eq!(declare_view(&mut without_waiting, 0), ids[0]);
    without_waiting.submit_action(build_declaration(limit), &derive_key("analyst", 1)).unwrap();

    registry.advance_clock(rejection.retry_after_ms().unwrap() - 100);
    assert_rejected!(
        registry,
        registry.sign_action("analyst", build_declaration(limit)),
        Rejection::QuotaExceeded { .. }
    );
    registry.advance_clock(100);
    declare_view(&mut registry, limit);
}

#[test]
fn replayed_request_never_takes_effect_twice() {
    let mut registry = TestRegistry::with_format_version(0, FormatVersion::V1);
    let declaration = registry.sign_action("analyst", build_declaration(1));
    let index = registry.submit_with_retry(declaration.clone());
    let id = list_on_demand_ids(&registry)[0];
    registry.submit_with_retry(registry.sign_action("steward", Action::RetireView(id)));
    while let Ok(receipt) = registry.submit(&declaration) {
        assert_eq!(receipt.index, index);
        assert!(registry.state().catalog().clock_ms() < 2 * REQUEST_LIFETIME_MS);
    }
    assert_rejected!(registry, declaration, Rejection::RequestExpired { .. });
    assert_eq!(list_on_demand_ids(&registry), []);
    assert!(declare_view(&mut registry, 1) > id);
}

#[test]
fn rejects_invalid_or_unauthorized_view_requests() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    let declare_grouping = |attributes: [AttributeId; 2]| {
        let dimensions = attributes.map(|attribute| Dimension::new(attribute, Level::Exact)).into();
        Action::DeclareView {
            definition: ViewDefinition { dimensions, ..build_definition(0) },
            estimated_cell_count: 1,
        }
    };
    let standing =
        StandingView { definition: build_definition(0), slot: 0, estimated_cell_count: 1 };
    assert_rejected!(
        registry,
        registry.sign_action("steward", declare_grouping([AGE, SERVICE_DATE])),
        Rejection::Disclosure(_)
    );
    assert_rejected!(
        registry,
        registry.sign_action("analyst", declare_grouping([AGE, AttributeId(99)])),
        Rejection::Malformed(_)
    );
    assert_rejected!(
        registry,
        registry.sign_action("analyst", Action::RenewView(ViewId(999))),
        Rejection::UnknownView(_)
    );
    for (role, action) in [
        ("analyst", Action::RetireView(ViewId(0))),
        ("analyst", Action::DeclareStandingView(standing)),
        ("coordinator", build_declaration(0)),
        ("owner", build_declaration(0)),
        ("registry", build_declaration(0)),
    ] {
        assert_rejected!(registry, registry.sign_action(role, action), Rejection::Unauthorized(_));
    }
}

#[test]
fn evicts_least_recently_renewed_view_at_count_or_cell_limit() {
    let defaults = Limits::default();
    for limits in [
        Limits { max_on_demand_views: 3, ..defaults },
        Limits { max_on_demand_cells: 39, ..defaults },
    ] {
        let mut registry = TestRegistry::with_limits(FormatVersion::V1, limits);
        let ids = [0, 1, 2].map(|variant| declare_view(&mut registry, variant));
        assert_rejected!(
            registry,
            registry.sign_action("analyst", build_declaration(3)),
            Rejection::CatalogFull { .. }
        );
        registry.advance_clock(limits.min_view_lifetime_ms);
        registry.submit_with_retry(registry.sign_action("analyst", Action::RenewView(ids[0])));
        let new_id = declare_view(&mut registry, 3);
        assert_eq!(list_on_demand_ids(&registry), [ids[0], ids[2], new_id]);
    }
}

#[test]
fn only_unused_on_demand_views_expire() {
    let mut registry = TestRegistry::with_limits(
        FormatVersion::V1,
        Limits { view_lifetime_ms: 60_000, ..Limits::default() },
    );
    let [_, renewed, promoted] = [0, 1, 2].map(|variant| declare_view(&mut registry, variant));
    let view = registry.state().catalog().get_view(promoted).unwrap().view.clone();
    let standing =
        StandingView { definition: build_definition(2), slot: 0, estimated_cell_count: 1 };
    let changed_at = registry
        .submit_with_retry(registry.sign_action("steward", Action::DeclareStandingView(standing)));
    registry.advance_clock(40_000);
    registry.submit(&registry.sign_action("analyst", Action::RenewView(renewed))).unwrap();
    assert_eq!(registry.state().catalog().changed_at(), changed_at);

    registry.advance_clock(40_000);
    assert_eq!(list_on_demand_ids(&registry), [renewed]);
    assert_eq!(registry.state().catalog().get_view(promoted).unwrap().view, view);
}

#[test]
fn failed_cross_check_is_final() {
    use vfq_core::state::CrossCheckStatus::{Failed, Passed};
    let mut registry = TestRegistry::with_format_version(0, FormatVersion::V1);
    let view = declare_view(&mut registry, 0);
    for (has_passed, expected) in [(true, Passed), (false, Failed), (true, Failed)] {
        registry.advance_clock(REQUEST_LIFETIME_MS);
        let report = Action::ReportCrossCheck { view, has_passed };
        registry.submit_with_retry(registry.sign_action("analyst", report));
        let catalog = registry.state().catalog();
        assert_eq!(catalog.get_view(view).unwrap().cross_check_status, expected);
    }
}

#[test]
fn wall_clock_jumps_neither_expire_nor_preserve_views() {
    const HOUR_MS: u64 = 3_600_000;
    let mut registry = TestRegistry::with_limits(
        FormatVersion::V1,
        Limits { view_lifetime_ms: 10_000, ..Limits::default() },
    );
    let id = declare_view(&mut registry, 0);
    registry.timestamp_ms += HOUR_MS;
    registry.seal(Vec::new());
    registry.timestamp_ms -= 2 * HOUR_MS;
    registry.seal(Vec::new());
    assert_eq!(list_on_demand_ids(&registry), [id]);
    for _ in 0..100 {
        registry.seal(Vec::new());
    }
    assert_eq!(list_on_demand_ids(&registry), []);
}

#[test]
fn state_does_not_grow_with_expired_views_and_requests() {
    let mut registry = TestRegistry::with_limits(
        FormatVersion::V1,
        Limits { view_lifetime_ms: 10_000, ..Limits::default() },
    );
    let sizes = [200..400, 400..1_000].map(|variants| {
        for variant in variants {
            declare_view(&mut registry, variant);
            registry.advance_clock(3_900);
        }
        encode(registry.state()).len()
    });
    // Only the varints of counters lengthen.
    assert!(sizes[1] < sizes[0] + 50, "snapshot sizes {sizes:?}");
}
