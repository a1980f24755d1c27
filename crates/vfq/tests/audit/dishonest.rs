//! Owners that commit false views are detected and excluded.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use vfq_client::audit::{AuditOptions, AuditReport, Auditor, Verdict};
use vfq_core::base_schema::{DIAGNOSIS_CODE, DISPENSE_AMOUNT, SEX};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::state::OwnerStatus;
use vfq_core::value_set::ValueSet;
use vfq_core::view::ViewDefinition;
use vfq_net::proofs::MissingReason;
use vfq_verify::fraud::FraudProof;

use crate::network::{
    AMOUNT_VIEW, CATEGORY_VIEW, COHORT_VIEW, Network, OWNER, build_definition, wait_for,
};
use crate::owners::{Forger, StallingForger};

/// Audits `OWNER`, which after a restart may not have connected, or stated that it serves, yet.
pub async fn audit_owner(auditor: &Auditor) -> AuditReport {
    wait_for(async {
        loop {
            match auditor.audit_owner(OWNER).await.unwrap() {
                AuditReport {
                    verdict: Verdict::Unreachable(MissingReason::Offline | MissingReason::DataLost),
                    downloaded_bytes: 0,
                    ..
                } => {}
                report => return report,
            }
        }
    })
    .await
}

pub async fn assert_suspended(network: &Network, report: AuditReport) -> FraudProof {
    let Verdict::Fraud { proof, submission, .. } = report.verdict else {
        panic!("expected fraud, got {report:?}")
    };
    let (entry_index, record) = (submission.unwrap(), network.get_record().await);
    assert_eq!(record.get_status(), OwnerStatus::Suspended);
    assert_eq!(record.suspensions[0].entry_index, entry_index);
    *proof
}

fn build_filtered_definition() -> ViewDefinition {
    let filter = Predicate::In(DIAGNOSIS_CODE, ValueSet::with_prefix("Q").complement());
    build_definition(&[(SEX, Level::Exact)], &[], filter)
}

#[tokio::test(flavor = "multi_thread")]
async fn suspends_owner_that_moves_one_count_or_alters_one_sum() {
    let add_cent = |amount: vfq_core::value::Value| (amount.as_integer().unwrap_or(0) + 1).into();
    for forger in [
        Forger::change_sex(Some(CATEGORY_VIEW)),
        Forger::change_sex(Some(COHORT_VIEW)),
        Forger { view: Some(AMOUNT_VIEW), attribute: DISPENSE_AMOUNT, alter_value: add_cent },
    ] {
        let (mut network, false_view) = (Network::start(1).await, forger.view.unwrap());
        network.corrupt_owner(forger).await;
        let report = audit_owner(&network.create_auditor(AuditOptions::default())).await;
        let proof = assert_suspended(&network, report).await;
        assert!([proof.subset.view, proof.superset.view].contains(&false_view));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn suspends_owner_that_lowers_old_count_in_all_views() {
    let mut network = Network::start(1).await;
    let auditor = network.create_auditor(AuditOptions::default());
    assert!(matches!(audit_owner(&auditor).await.verdict, Verdict::Consistent));
    network.append_rows(OWNER, 20).await;
    network.corrupt_owner(Forger::change_sex(None)).await;

    let without_baselines = network.create_auditor(AuditOptions::default());
    assert!(matches!(audit_owner(&without_baselines).await.verdict, Verdict::Consistent));
    let proof = assert_suspended(&network, audit_owner(&auditor).await).await;
    assert!(proof.subset.root.signed.body.version < proof.superset.root.signed.body.version);
}

#[tokio::test(flavor = "multi_thread")]
async fn continuous_audit_suspends_owner_with_false_on_demand_view() {
    let mut network = Network::start(2).await;
    let view = network.declare_view(build_filtered_definition()).await;
    network.corrupt_owner(Forger::change_sex(Some(view))).await;
    network.session.sync().await.unwrap();
    let auditor = network.create_auditor(AuditOptions::default());
    let reports = auditor.audit_continuously().map(Result::unwrap);
    let mut frauds = pin!(reports.filter(|report| std::future::ready(matches!(
        report.verdict,
        Verdict::Fraud { submission: Ok(_), .. }
    ))));
    let proof = assert_suspended(&network, wait_for(frauds.next()).await.unwrap()).await;
    assert!([proof.subset.view, proof.superset.view].contains(&view));
}

#[tokio::test(flavor = "multi_thread")]
async fn excludes_owner_that_stalls_on_false_cells_until_it_answers() {
    let mut network = Network::start(1).await;
    let request_timeout = Duration::from_millis(300);
    network.corrupt_owner(StallingForger::new(CATEGORY_VIEW, false, request_timeout * 3)).await;
    let report = audit_owner(
        &network.create_auditor(AuditOptions { request_timeout, ..Default::default() }),
    )
    .await;
    assert!(matches!(report.verdict, Verdict::ChallengeIgnored(_)), "{report:?}");

    network.declare_view(build_filtered_definition()).await;
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::ChallengeOverdue);
    network.corrupt_owner(Forger::change_sex(Some(CATEGORY_VIEW))).await;
    network.wait_for_record(|record| record.get_status() == OwnerStatus::Active).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn suspends_stalling_owner_that_answers_challenge() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(StallingForger::new(COHORT_VIEW, true, Duration::ZERO)).await;
    let report = audit_owner(&network.create_auditor(AuditOptions::default())).await;
    assert!(report.challenge_count > 0);
    assert_suspended(&network, report).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_cannot_answer_for_row_under_invalid_key() {
    let mut network = Network::start(1).await;
    network
        .corrupt_owner(Forger {
            view: None,
            attribute: DIAGNOSIS_CODE,
            alter_value: |_| "E1\u{7f}".into(),
        })
        .await;
    let report = audit_owner(&network.create_auditor(AuditOptions::default())).await;
    assert!(matches!(report.verdict, Verdict::ChallengeIgnored(_)), "{report:?}");
}
