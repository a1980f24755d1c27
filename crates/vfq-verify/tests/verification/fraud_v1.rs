use vfq_core::base_schema::SEX;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, EvidenceSubject, Genesis, OwnerEnrollment, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::Signed;
use vfq_core::sync::SyncScope;
use vfq_core::view::MAX_DIMENSIONS;
use vfq_replica::Rejection;
use vfq_replica::authenticate_write;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::fraud::version1::{AttributeRange, FraudProof, Opening, derive_scans};
use vfq_verify::fraud::{EvidenceError, LoggedRoot};
use vfq_verify::{Trust, VerifiedState};

use crate::{OWNER, SLOTS, build_single_view_genesis, publish_values, verify_state};

fn start_registry(owner_count: u32) -> TestRegistry {
    let genesis = build_single_view_genesis(owner_count, SEX);
    TestRegistry::from_genesis(Genesis { format_version: FormatVersion::V1, ..genesis })
}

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
    let mut registry = start_registry(2);
    let [earlier, later] = ["FFM", "FMMM"].map(|sexes| publish_rows(&mut registry, OWNER, sexes));
    let proof = build_proof(&earlier, &later);
    assert_eq!(verify_counts(&registry, &proof), Ok([2, 1]));
    (registry, proof)
}

#[test]
fn honest_roots_are_no_evidence_in_any_combination() {
    let mut registry = start_registry(2);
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
    let mut registry = start_registry(2);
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
        let subject = EvidenceSubject { owner, reset_count, ..proof.to_subject() };
        let action = Action::ReportFraudV1 { subject, evidence: encode(&proof) };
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

#[test]
fn bounds_the_ranges_of_a_region() {
    let (registry, mut proof) = commit_fraud();
    proof.region.resize(MAX_DIMENSIONS, proof.region[0].clone());
    assert_eq!(verify_counts(&registry, &proof), Ok([2, 1]));
    proof.region.extend_from_within(..1);
    let expected = EvidenceError::RegionTooLarge(MAX_DIMENSIONS + 1);
    assert_eq!(verify_counts(&registry, &proof), Err(expected));
}

#[test]
fn root_under_a_key_that_the_steward_did_not_enroll_is_no_evidence() {
    let (mut registry, key) = (start_registry(1), derive_key("new", 0));
    let trust = Trust::from_catalog(registry.state().catalog());
    let enrollment = registry.state().get_owner(OWNER).unwrap().enrollment.body.clone();
    let enrollment = OwnerEnrollment { sequence: 1, public_key: key.public_key(), ..enrollment };
    let forgery = Write::EnrollOwner(Signed::sign(enrollment, trust.network(), &key));
    assert_eq!(authenticate_write(registry.state(), &forgery), Err(Rejection::InvalidSignature));

    // A dishonest quorum logs the enrollment anyway.
    registry.apply_write(&forgery).unwrap();
    let (root, row_log_proof) = registry.build_root(OWNER, 1, SLOTS);
    registry.submit(&registry.sign_usable_root(root, row_log_proof, &key)).unwrap();
    let state = VerifiedState::restore(&trust, &registry.build_update(SyncScope::Full, 0)).unwrap();
    let root = LoggedRoot::from_state(&state, OWNER).unwrap();
    assert_eq!(root.verify(&trust), Err(EvidenceError::InvalidSignature(1)));
}

#[test]
fn challenge_answer_needs_a_valid_proof_and_shows_only_its_own_root_to_be_logged() {
    let (mut registry, key) = (start_registry(1), derive_key("owner", 0));
    let trust = Trust::from_catalog(registry.state().catalog());
    let rejected_root = publish_rows(&mut registry.clone(), OWNER, "FF").root.signed;
    let views = publish_values(&mut registry, OWNER, ["F".into(), "M".into()].into_iter());
    let challenge =
        Action::ChallengeV1 { owner: OWNER, view: ViewId(0), keys: vec![vec!["F".into()]] };
    registry.submit_action(challenge, &derive_key("analyst", 0)).unwrap();
    let (record, mut proof) = (registry.state().get_owner(OWNER).unwrap().clone(), Vec::new());
    views.prove(&record.challenges.get_open_v1().unwrap().scan, &mut proof).unwrap();
    let [invalid, valid] = [&proof[1..], &proof].map(|proof| {
        Write::sign_challenge_answer_v1(&record, Some(proof.into()), trust.network(), &key).unwrap()
    });
    let result = authenticate_write(registry.state(), &invalid);
    assert!(matches!(result, Err(Rejection::InvalidEvidence(_))));
    assert_eq!(authenticate_write(registry.state(), &valid), Ok(()));

    registry.submit(&valid).unwrap();
    let later = publish_rows(&mut registry, OWNER, "FMM").root;
    for (signed, expected) in
        [(record.root.unwrap(), None), (rejected_root, Some(EvidenceError::RootNotLogged(1)))]
    {
        assert_eq!(LoggedRoot { signed, ..later.clone() }.verify(&trust).err(), expected);
    }
}
