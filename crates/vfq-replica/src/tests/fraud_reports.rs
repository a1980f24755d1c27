//! A leader and an analyst cannot suspend an owner without a quorum of registry nodes.

use vfq_core::entry::FraudReport;

use super::*;

#[test]
fn monitor_rejects_a_report_that_no_quorum_has_signed() {
    let mut registry = TestRegistry::new(2);
    let (subject, state) = (registry.build_subject(OWNER), registry.state().clone());
    let evidence = vec![0].into();
    let report = FraudReport::new(subject.clone(), &evidence);
    let sign = |report: &FraudReport, indexes: &[u32]| {
        let keys = indexes.iter().map(|&index| derive_key("registry", index));
        Vec::from_iter(keys.map(|key| report.sign(state.catalog(), &key).unwrap()))
    };
    let other_owner = FraudReport::new(registry.build_subject(OwnerId(1)), &evidence);
    let other_evidence = FraudReport::new(subject.clone(), &vec![1].into());
    let mut relabelled = sign(&report, &[0, 0, 0]);
    (relabelled[1].key_index, relabelled[2].key_index) = (1, 2);
    let forged_signatures = [
        Vec::new(),
        sign(&report, &[0, 1]),
        sign(&report, &[0, 1, 1]),
        sign(&report, &[0, 1, 0]),
        relabelled,
        sign(&other_owner, &[0, 1, 2]),
        sign(&other_evidence, &[0, 1, 2]),
    ];
    let forgeries = forged_signatures
        .map(|signatures| Action::ReportVerifiedFraud(report.clone(), signatures))
        .into_iter()
        .chain([
            Action::ReportDetachedFraud(subject.clone()),
            Action::ReportFraud { subject, evidence },
        ]);
    for action in forgeries {
        let write = registry.sign_action("analyst", action);
        assert!(state.clone().replay_leaf(&write.to_leaves()[0]).is_err(), "{write:?}");
        assert_rejected!(registry, write, Rejection::InvalidEvidence(_) | Rejection::Malformed(_));
    }

    let action = Action::ReportVerifiedFraud(report.clone(), sign(&report, &[0, 2, 4]));
    registry.submit(&registry.sign_action("analyst", action.clone())).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Suspended);
    registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
    let replay = registry.sign_action("analyst", action);
    assert_rejected!(registry, replay, Rejection::OutOfSequence { .. });
}
