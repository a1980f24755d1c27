//! Auditors find lies that no answer needs a row proof for.

use std::sync::atomic::Ordering;

use vfq_audit::{AuditOutcome, AuditReport};
use vfq_client::{Finding, SessionOptions};
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, PAYER};
use vfq_core::predicate::Predicate;
use vfq_core::state::OwnerStatus;
use vfq_verify::fraud::{Contradiction, FraudProof};

use crate::commands::run_command;
use crate::network::{GROUPED_SQL, Network, OWNER, query_unproved, wait_for};
use crate::owners::{AlteredResults, EmptyResults, Forger, HiddenGroups};

/// Audits `OWNER` until a sample holds its lie.
pub async fn audit_until_suspended(network: &Network) {
    let auditor = network.create_auditor();
    let audit = async {
        loop {
            match auditor.audit_owner(OWNER).await.unwrap().outcome {
                AuditOutcome::Checked(Finding::Proved)
                | AuditOutcome::PartlyAnswered(_)
                | AuditOutcome::Unreachable => {}
                outcome => return outcome,
            }
        }
    };
    let outcome = wait_for(audit).await;
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Suspended, "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_finds_one_false_value_of_any_attribute() {
    let add_cent =
        Forger::new(1, DISPENSE_AMOUNT, |cents| (cents.as_integer().unwrap_or(0) + 1).into());
    let change_age = Forger::new(1, AGE, |age| ((age.as_integer().unwrap() + 10) % 100).into());
    for forger in [
        add_cent,
        change_age,
        Forger::new(1, PAYER, |payer| {
            if payer == "other".into() { "medicare" } else { "other" }.into()
        }),
    ] {
        let mut network = Network::start(1).await;
        network.corrupt_owner(forger).await;
        audit_until_suspended(&network).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_finds_an_owner_that_lies_only_to_filtered_scans() {
    let mut network = Network::start(1).await;
    let owner = AlteredResults(|scan, cells| cells.retain(|_| scan.filter == Predicate::TRUE));
    network.corrupt_owner(owner).await;
    audit_until_suspended(&network).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn first_audit_finds_an_owner_that_lies_only_about_its_total() {
    let mut network = Network::start(1).await;
    let owner = AlteredResults(|scan, cells| {
        cells.retain(|_| scan.filter != Predicate::TRUE || !scan.groups.is_empty());
    });
    network.corrupt_owner(owner).await;
    network.wait_until_serving().await;
    let outcome = network.create_auditor().audit_owner(OWNER).await.unwrap().outcome;
    assert!(matches!(outcome, AuditOutcome::Checked(Finding::Fraud { .. })), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_of_a_round_finds_a_false_result_for_another_analyst() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(Forger::recode_rows(1)).await;
    let (auditor, analyst) =
        (network.create_auditor(), network.connect_analyst(1, Default::default()).await);
    let audit = async {
        loop {
            let (report, _) =
                tokio::join!(auditor.audit_next_round(), query_unproved(&analyst, GROUPED_SQL));
            if let Some(AuditReport { outcome, .. }) = report.unwrap() {
                return outcome;
            }
        }
    };
    let outcome = wait_for(audit).await;
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Suspended, "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sample_passes_no_owner_that_declines_only_the_auditors_scan() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(HiddenGroups::default()).await;
    let (auditor, analyst) =
        (network.create_auditor(), network.connect_analyst(1, Default::default()).await);
    let audit = async {
        loop {
            let (report, _) =
                tokio::join!(auditor.audit_next_round(), query_unproved(&analyst, GROUPED_SQL));
            if let Some(AuditReport { outcome, .. }) = report.unwrap() {
                return outcome;
            }
        }
    };
    let outcome = wait_for(audit).await;
    assert!(matches!(outcome, AuditOutcome::MissingResults(1)), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn auditor_samples_none_of_its_own_scans() {
    let network = Network::start(1).await;
    let auditor = network.create_auditor();
    let sweep = async {
        loop {
            auditor.audit_owner(OWNER).await.unwrap();
        }
    };
    tokio::select! {
        report = auditor.audit_next_round() => assert!(matches!(report, Ok(None)), "{report:?}"),
        () = sweep => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn auditor_samples_a_round_between_its_own() {
    let network = Network::start(1).await;
    // Only its own rounds advance the auditor's state.
    let options = SessionOptions { sync_interval: None, ..Default::default() };
    let session = network.connect_analyst(0, options).await;
    let auditor = vfq_audit::Auditor::new(session, vfq_audit::AuditOptions::for_foreground());
    let analyst = network.connect_analyst(1, Default::default()).await;
    let alternate_rounds = async {
        for days in 0.. {
            auditor.audit_owner(OWNER).await.unwrap();
            let sql = format!("SELECT SUM(age) FROM records WHERE days_supply < {}", 7000 + days);
            query_unproved(&analyst, &sql).await;
        }
    };
    let take_samples = async {
        for _ in 0..5 {
            assert!(auditor.audit_next_round().await.unwrap().is_some());
        }
    };
    tokio::select! {
        () = take_samples => {}
        () = alternate_rounds => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn auditor_samples_a_scan_again_right_after_it_has_repeated_it() {
    let network = Network::start(1).await;
    let options = SessionOptions { sync_interval: None, ..Default::default() };
    let session = network.connect_analyst(0, options).await;
    let auditor = vfq_audit::Auditor::new(session, vfq_audit::AuditOptions::for_foreground());
    let analyst = network.connect_analyst(1, Default::default()).await;
    let is_sampled = async |days: u32| {
        let sql = format!("SELECT SUM(age) FROM records WHERE days_supply < {days}");
        query_unproved(&analyst, &sql).await;
        auditor.audit_next_round().await.unwrap().is_some()
    };
    // On a loaded machine, a round can close before its sample.
    let sample_twice = async {
        for days in 7_000.. {
            if is_sampled(days).await && is_sampled(days).await {
                return;
            }
        }
    };
    wait_for(sample_twice).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sample_does_not_wait_for_the_cost_of_a_sweep() {
    let network = Network::start(1).await;
    let session = network.connect_analyst(0, Default::default()).await;
    // At this rate, one audit delays the next by hours.
    let options =
        vfq_audit::AuditOptions { bytes_per_second: 1.try_into().unwrap(), ..Default::default() };
    let auditor = vfq_audit::Auditor::new(session, options);
    let analyst = network.connect_analyst(1, Default::default()).await;
    assert!(auditor.audit_owner(OWNER).await.unwrap().downloaded_bytes > 3_600);
    let take_sample = async || {
        tokio::join!(auditor.audit_next_round(), query_unproved(&analyst, GROUPED_SQL)).0.unwrap()
    };
    wait_for(async { while take_sample().await.is_none() {} }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_results_for_one_root_and_scan_suspend_the_owner() {
    let (mut network, owner) = (Network::start(1).await, EmptyResults::default());
    network.corrupt_owner(owner.clone()).await;
    let sql = "SELECT payer, COUNT(*) FROM records GROUP BY payer";
    let claim = network.get_claim(sql).await;
    owner.0.store(true, Ordering::SeqCst);
    let contradiction = Contradiction::Claim(network.get_claim(sql).await.into());
    let report = network.session.report_fraud(&FraudProof { claim, contradiction }).await.unwrap();
    assert_eq!(report, network.get_record().await.suspensions[0].entry_index);
    run_command(&network, &format!("monitor --trust trust.toml {}", network.log_url), 0).await;
}
