use vfq_core::base_schema::SEX;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Accusation, Action, Write};
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::Signed;
use vfq_core::testing::{TestRegistry, derive_key};
use vfq_verify::fraud::{
    AttributeRange, EvidenceError, FraudProof, LoggedRoot, Opening, derive_scans,
};
use vfq_verify::{Trust, authenticate_write};

use crate::{OWNER, publish_values, start_registry, verify_state};

fn select_female_rows() -> Vec<AttributeRange> {
    vec![AttributeRange { attribute: SEX, start: "F".into(), end: Some("M".into()) }]
}

/// Publishes a root with one row for each letter of `sexes`, and opens its count of `F`.
fn publish_rows(registry: &mut TestRegistry, owner: OwnerId, sexes: &str) -> Opening {
    let view = registry.state().catalog().views()[0].view.clone();
    let views = publish_values(registry, owner, sexes.matches(|_| true).map(Into::into));
    let (state, mut proof) = (verify_state(registry), Vec::new());
    views.prove(&derive_scans(&select_female_rows(), &view, &view)[0], &mut proof).unwrap();
    Opening { root: LoggedRoot::from_state(&state, owner).unwrap(), view: ViewId(0), proof }
}

fn build_proof(subset: &Opening, superset: &Opening) -> FraudProof {
    FraudProof { region: select_female_rows(), subset: subset.clone(), superset: superset.clone() }
}

fn verify_counts(registry: &TestRegistry, proof: &FraudProof) -> Result<[u64; 2], EvidenceError> {
    let catalog = registry.state().catalog();
    proof
        .verify(&Trust::from_catalog(catalog), catalog)
        .map(|fraud| [fraud.subset_total().count, fraud.superset_total().count])
}

/// Returns a registry in which `OWNER` has lowered a count from 2 to 1, and the proof of that.
fn commit_fraud() -> (TestRegistry, FraudProof) {
    let mut registry = start_registry(2, SEX);
    let [earlier, later] = ["FFM", "FMMM"].map(|sexes| publish_rows(&mut registry, OWNER, sexes));
    let proof = build_proof(&earlier, &later);
    assert_eq!(verify_counts(&registry, &proof), Ok([2, 1]));
    (registry, proof)
}

#[test]
fn honest_roots_are_no_evidence_in_any_combination() {
    let mut registry = start_registry(2, SEX);
    let [earlier, later] = ["FFM", "FFMF"].map(|sexes| publish_rows(&mut registry, OWNER, sexes));
    let other_owner = ["M"; 3].map(|sexes| publish_rows(&mut registry, OwnerId(1), sexes));
    registry.submit_action(Action::ResetOwner(OWNER), &derive_key("steward", 0)).unwrap();
    let after_reset = publish_rows(&mut registry, OWNER, "M");
    for (subset, superset, expected) in [
        (&earlier, &later, EvidenceError::NoContradiction),
        (&later, &later, EvidenceError::NoContradiction),
        (&later, &earlier, EvidenceError::VersionOrder { subset_version: 2, superset_version: 1 }),
        (&later, &other_owner[2], EvidenceError::UnrelatedRoots),
        (&later, &after_reset, EvidenceError::UnrelatedRoots),
    ] {
        assert_eq!(verify_counts(&registry, &build_proof(subset, superset)), Err(expected));
    }
}

#[test]
fn signed_root_that_was_never_logged_is_no_evidence() {
    let mut registry = start_registry(2, SEX);
    let mut rejected = publish_rows(&mut registry.clone(), OWNER, "FF");
    let logged = publish_rows(&mut registry, OWNER, "FM");
    rejected.root = LoggedRoot { signed: rejected.root.signed, ..logged.root.clone() };
    assert_eq!(
        verify_counts(&registry, &build_proof(&rejected, &logged)),
        Err(EvidenceError::RootNotLogged(1))
    );
}

#[test]
fn rejects_every_altered_byte_of_opening() {
    let (registry, proof) = commit_fraud();
    let bytes = encode(&proof.subset);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        if let Ok(subset) = decode(&altered) {
            assert!(
                verify_counts(&registry, &build_proof(&subset, &proof.superset)).is_err(),
                "byte {index}"
            );
        }
    }
}

#[test]
fn report_must_name_proved_owner_and_use_current_key_set() {
    let (mut registry, proof) = commit_fraud();
    let is_accepted = |registry: &TestRegistry, owner, reset_count| {
        let accusation = Accusation { owner, reset_count, ..proof.to_accusation() };
        let action = Action::ReportFraud { accusation, evidence: encode(&proof) };
        let write =
            Write::sign_request(action, registry.state().catalog(), &derive_key("analyst", 0));
        authenticate_write(registry.state(), &write).is_ok()
            && registry.clone().submit(&write).is_ok()
    };
    assert!(is_accepted(&registry, OWNER, 0));
    assert!(!is_accepted(&registry, OwnerId(1), 0));
    assert!(!is_accepted(&registry, OWNER, 1));

    let mut key_set = registry.state().catalog().key_set().body.clone();
    key_set.sequence = 1;
    let key_set = Signed::sign(key_set, registry.state().network(), &derive_key("steward", 0));
    registry.submit(&Write::InstallKeySet(key_set)).unwrap();
    assert!(!is_accepted(&registry, OWNER, 0));
}
