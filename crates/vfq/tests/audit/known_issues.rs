//! Expected failures: what a dishonest party can still do, and what the log still discloses.

use std::sync::Arc;

use vfq_audit::AuditOutcome;
use vfq_client::{Finding, QueryOptions};
use vfq_core::base_schema::SEX;
use vfq_core::entry::{Action, OwnerEnrollment, Write};
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::state::OwnerStatus;
use vfq_files::write_secret_key;
use vfq_replica::testing::derive_key;

use crate::commands::run_command;
use crate::network::{
    CODE_SQL, GROUPED_SQL, Network, OWNER, ROW_COUNT, UNPROVED_OWNER_COUNT, query_unproved,
};
use crate::owners::{Forger, HiddenGroups};

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a default answer counts an under-report")]
async fn known_issue_default_answer_rejects_an_under_report() {
    let sql = "SELECT COUNT(*) FROM records WHERE sex = 'F'";
    let mut network = Network::start(UNPROVED_OWNER_COUNT).await;
    let expected = query_unproved(&network.session, sql).await;
    network.corrupt_owner(Forger::new(ROW_COUNT, SEX, |_| "M".into())).await;
    query_unproved(&network.session, sql).await;
    let options = QueryOptions { min_coverage: 1.0, ..Default::default() };
    let result = network.session.query(sql, &options).await;
    assert!(
        !result.is_ok_and(|answer| answer.table() != expected.table()),
        "known issue: a default answer counts an under-report"
    );
}

/// Returns the status of an owner that has lied at a pin, after which it was enrolled with `key`.
async fn get_status_after_lie_at_pin(key: SecretKey) -> OwnerStatus {
    let (mut network, steward) = (Network::start(1).await, derive_key("steward", 0));
    let action = Action::CreatePin { name: "study".into(), lifetime_ms: 3_600_000 };
    let pin = Write::sign_request(action, network.session.state().catalog(), &steward);
    network.session.submit(pin).await.unwrap();
    let key_file = network.directory.path().join("new.key");
    write_secret_key(&key_file, &key).unwrap();
    let enrollment = network.get_record().await.enrollment.body;
    let rotation = OwnerEnrollment { sequence: 1, public_key: key.public_key(), ..enrollment };
    let rotation = Signed::sign(rotation, network.genesis.network(), &steward);
    network.session.submit(Write::EnrollOwner(rotation)).await.unwrap();
    network
        .restart_owner(|config, options| {
            config.row_secret_file = Some(std::mem::replace(&mut config.key_file, key_file));
            options.interceptor = Some(Arc::new(Forger::recode_rows(1)));
        })
        .await;
    network.wait_until_serving().await;
    let options = QueryOptions { pin: Some("study".into()), ..Default::default() };
    assert!(network.session.query(CODE_SQL, &options).await.is_err());
    network.get_record().await.get_status()
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a lie at a pin under a new key is not reported")]
async fn known_issue_liar_at_a_pin_is_suspended_after_a_key_rotation() {
    assert_eq!(get_status_after_lie_at_pin(derive_key("owner", 0)).await, OwnerStatus::Suspended);
    assert!(
        get_status_after_lie_at_pin(derive_key("new", 0)).await == OwnerStatus::Suspended,
        "known issue: a lie at a pin under a new key is not reported"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a masked table shows the key of a small group")]
async fn known_issue_mask_hides_the_key_of_a_small_group() {
    let network = Network::start(1).await;
    let query = "query --config analyst.toml --format csv --min-cell-count 10000 \
                 -- SELECT sex, COUNT(*) FROM records GROUP BY sex";
    assert!(
        !run_command(&network, query, 0).await.lines().any(|line| line.starts_with("F,")),
        "known issue: a masked table shows the key of a small group"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an auditor cannot check disclosure limits")]
async fn known_issue_audit_passes_no_owner_with_stricter_limits_for_the_auditor() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(HiddenGroups::default()).await;
    query_unproved(&network.connect_analyst(1, Default::default()).await, GROUPED_SQL).await;
    let auditor = network.create_auditor();
    for _ in 0..10 {
        let outcome = auditor.audit_owner(OWNER).await.unwrap().outcome;
        assert!(
            !matches!(
                outcome,
                AuditOutcome::Checked(Finding::Proved) | AuditOutcome::PartlyAnswered(_)
            ),
            "known issue: an auditor cannot check disclosure limits"
        );
    }
}
