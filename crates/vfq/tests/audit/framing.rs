//! Honest owners are never accused, and a dishonest auditor cannot frame them.

use std::cell::Cell;
use std::pin::pin;

use futures::StreamExt;
use vfq_client::QueryError;
use vfq_client::audit::{AuditOptions, Verdict};
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX};
use vfq_core::default_catalog::{CatalogSize, build_default_views};
use vfq_core::entry::{Action, Write};
use vfq_core::ids::OwnerId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::state::{OwnerStatus, Rejection};
use vfq_core::testing::derive_key;
use vfq_core::value_set::ValueSet;
use vfq_owner::Availability;

use crate::dishonest::audit_owner;
use crate::network::{CATEGORY_VIEW, COHORT_VIEW, Network, OWNER, build_definition, wait_for};
use crate::owners::ProofSizeLimit;

#[tokio::test(flavor = "multi_thread")]
async fn sweep_under_churn_accuses_no_owner() {
    let network = Network::start_with_views(4, build_default_views(CatalogSize::Compact)).await;
    // The small budget makes the auditor keep random subtrees instead of whole views.
    let auditor =
        network.create_auditor(AuditOptions { baseline_bytes: 600_000, ..Default::default() });
    let consistent_counts = [const { Cell::new(0) }; 4];
    let run_audits = async {
        let mut reports = pin!(auditor.audit_continuously());
        while let Some(report) = reports.next().await.transpose().unwrap() {
            assert!(
                !matches!(report.verdict, Verdict::Fraud { .. }),
                "owner {} was accused",
                report.owner
            );
            let count = &consistent_counts[report.owner.index()];
            count.set(count.get() + u32::from(matches!(report.verdict, Verdict::Consistent)));
        }
    };
    let run_churn = async {
        let filter = Predicate::or([
            Predicate::In(AGE, ValueSet::range(33.into(), Some(67.into()))),
            Predicate::In(DIAGNOSIS_CODE, ValueSet::range("E11.2".into(), Some("J4".into()))),
        ]);
        let dimensions = [(SERVICE_DATE, Level::Quarter), (SEX, Level::Exact)];
        network.declare_view(build_definition(&dimensions, &[DISPENSE_AMOUNT], filter)).await;
        network.owners[1]
            .announce_attribute(Attribute::new("smoker", ValueType::Boolean))
            .await
            .unwrap();
        consistent_counts.iter().for_each(|count| count.set(0));
        for step in (0..)
            .take_while(|&step| step < 12 || consistent_counts.iter().any(|count| count.get() < 5))
        {
            let absent = &network.owners[step % 4];
            absent.set_availability(if step % 3 == 0 {
                Availability::Stalled
            } else {
                Availability::Offline
            });
            for offset in 1..3 {
                network.append_rows(OwnerId((step + offset) as u32 % 4), 50).await;
            }
            absent.set_availability(Availability::Online);
        }
    };
    tokio::select! {
        () = run_audits => panic!("the continuous audit ended"),
        () = wait_for(run_churn) => {}
    }
    assert!(
        network
            .session
            .sync()
            .await
            .unwrap()
            .owners()
            .all(|record| record.get_status() == OwnerStatus::Active)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn downloads_view_that_exceeds_one_proof_without_challenge() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(ProofSizeLimit(2_000)).await;
    let report = audit_owner(&network.create_auditor(AuditOptions::default())).await;
    assert!(
        matches!(report.verdict, Verdict::Consistent) && report.challenge_count == 0,
        "{report:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_declines_view_withdraws_it_and_stays_active() {
    let mut network = Network::start(1).await;
    network.restart_owner(|config, _| config.disclosure.max_dimensions = 3).await;
    let report = audit_owner(&network.create_auditor(AuditOptions::default())).await;
    assert!(matches!(report.verdict, Verdict::Consistent), "{report:?}");
    let record = network.get_record().await;
    assert_eq!(
        (record.get_status(), record.withdrawn_views),
        (OwnerStatus::Active, vec![COHORT_VIEW])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_answers_challenge_from_its_outage_and_only_valid_proof_counts() {
    let network = Network::start(1).await;
    network.owners[0].set_availability(Availability::Offline);
    let keys = ["E11", " ", "~~~", "é"].map(|code| vec![code.into(), "U".into()]).into();
    network
        .session
        .submit_action(Action::Challenge { owner: OWNER, view: CATEGORY_VIEW, keys })
        .await
        .unwrap();

    let (record, key) = (network.get_record().await, derive_key("owner", 0));
    let invalid_answer =
        Write::sign_challenge_answer(&record, Some(vec![0; 99]), network.genesis.network(), &key);
    let result = network.session.submit(invalid_answer.unwrap()).await;
    assert!(
        matches!(result, Err(QueryError::Rejected(Rejection::InvalidEvidence(_)))),
        "{result:?}"
    );

    network.owners[0].set_availability(Availability::Online);
    network.wait_for_record(|record| record.open_challenge().is_none()).await;
    assert_eq!(network.get_record().await.withdrawn_views, []);
}
