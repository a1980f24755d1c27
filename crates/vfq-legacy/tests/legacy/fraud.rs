//! Old fraud proofs, and the log entries that hold them.

use serde::de::DeserializeOwned;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, EvidenceSubject, Write};
use vfq_core::ids::OwnerId;
use vfq_core::sync::StateUpdate;
use vfq_core::view::MAX_DIMENSIONS;
use vfq_files::FileFormat;
use vfq_files::fixtures::get_fixture_path;
use vfq_legacy::answer::{SavedPlan, SignedAnswer};
use vfq_legacy::fraud::{version1, version2};
use vfq_legacy::verify_logged_evidence;
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::derive_key;
use vfq_sql::parse_query;
use vfq_verify::fraud::LoggedRoot;
use vfq_verify::{Trust, VerifiedOwnerState, VerifiedState};

use crate::{assert_rejected, read_trust};

/// Returns the proof in a `.fraud` file, and the state of the file.
fn read_evidence<T: DeserializeOwned>(
    path: &str,
    version: u16,
    trust: &Trust,
    owner: u32,
) -> (T, VerifiedOwnerState) {
    let format = FileFormat { magic: b"vfq-fraud\n", version };
    let (proof, update): (T, StateUpdate) = format.read(&get_fixture_path(path)).unwrap();
    (proof, VerifiedOwnerState::advance(trust, OwnerId(owner), None, &update).unwrap())
}

fn read_version1() -> (version1::FraudProof, Trust, VerifiedOwnerState) {
    let trust = Trust::new(vfq_replica::testing::ORIGIN, derive_key("steward", 0).public_key());
    let (proof, state) = read_evidence("audit/owner-0-version-2.fraud", 1, &trust, 0);
    (proof, trust, state)
}

#[test]
fn two_views_are_evidence_only_in_the_order_and_region_that_contradict() {
    let (proof, trust, state) = read_version1();
    let verify_edited = |edit: fn(&mut version1::FraudProof)| {
        let mut proof = proof.clone();
        edit(&mut proof);
        proof.verify(&trust, state.catalog())
    };
    let [subset, superset] = verify_edited(|_| ()).unwrap();
    assert_ne!(subset, superset);
    assert!(verify_edited(|proof| std::mem::swap(&mut proof.subset, &mut proof.superset)).is_err());
    assert_rejected(verify_edited(|proof| proof.superset = proof.subset.clone()), "consistent");
    assert!(verify_edited(|proof| proof.region.clear()).is_err());
    let too_many =
        verify_edited(|proof| proof.region.resize(MAX_DIMENSIONS + 1, proof.region[0].clone()));
    assert_rejected(too_many, "9 ranges");
    assert_rejected(
        verify_edited(|proof| proof.subset.root.signed.body.row_count += 1),
        "was logged",
    );
}

#[test]
fn rejects_every_altered_byte_of_an_opening() {
    let (proof, trust, state) = read_version1();
    let bytes = encode(&proof.subset);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        if let Ok(subset) = decode(&altered) {
            let altered = version1::FraudProof { subset, ..proof.clone() };
            assert!(altered.verify(&trust, state.catalog()).is_err(), "byte {index}");
        }
    }
}

#[test]
fn claim_in_a_view_is_evidence_only_against_other_cells_of_its_scan() {
    use version2::{ClaimOpening, Contradiction, FraudProof};
    // In this answer, the row proof of owner 5 contradicts its view.
    let (trust, owner) = (read_trust("answers-v2/trust.toml"), OwnerId(5));
    let content = std::fs::read(get_fixture_path("answers-v2/answer.vfq")).unwrap();
    let saved = SignedAnswer::decode_file(&content, 2, &trust).unwrap();
    let state = VerifiedState::advance(&trust, None, &saved.state).unwrap();
    let (sql, SavedPlan::Views(views)) = &saved.statements[0] else { panic!("it reads views") };
    let query = parse_query(sql, state.catalog().attributes()).unwrap();
    let scan = bind_plan(&query, &Plan::OnDemand, &state).unwrap().row_scans.remove(0).scan;
    let (_, proof) = saved.view_scans[0].proofs.iter().find(|other| other.0 == owner).unwrap();
    let opening = ClaimOpening::View { view: views[0], scan: scan.clone(), proof: proof.clone() };
    let proof = FraudProof {
        claim: version2::Claim { root: LoggedRoot::from_state(&state, owner).unwrap(), opening },
        contradiction: Contradiction::RowProof(vec![scan], saved.row_proofs[0][&owner].clone()),
    };
    let verify_report = |subject, edit: fn(&mut FraudProof)| {
        let mut proof = proof.clone();
        edit(&mut proof);
        let action = Action::ReportFraud { subject, evidence: encode(&proof).into() };
        let write = Write::sign_request(action, state.catalog(), &derive_key("analyst", 0));
        verify_logged_evidence(&state, &write)
    };
    verify_report(proof.to_subject(), |_| ()).unwrap();
    assert_eq!(proof.to_current(), None);
    let other_owner = EvidenceSubject { owner: OwnerId(0), ..proof.to_subject() };
    assert_rejected(verify_report(other_owner, |_| ()), "does not match its write");
    type Edit = fn(&mut FraudProof);
    let edits: [(&str, Edit); 3] = [
        ("consistent", |proof| {
            proof.contradiction = Contradiction::Claim(proof.claim.clone().into())
        }),
        ("different owner roots or scans", |proof| {
            let Contradiction::RowProof(scans, _) = &mut proof.contradiction else { panic!() };
            scans.clear();
        }),
        ("truncated", |proof| {
            let ClaimOpening::View { proof, .. } = &mut proof.claim.opening else { panic!() };
            proof.clear();
        }),
    ];
    for (expected, edit) in edits {
        assert_rejected(verify_report(proof.to_subject(), edit), expected);
    }
}

#[test]
fn claim_in_a_round_converts_to_a_current_fraud_proof() {
    let trust = read_trust("network-v2/cluster/trust.toml");
    let path = "network-v2/cluster/data/auditor/owner-3-version-2.fraud";
    let (proof, state) = read_evidence::<version2::FraudProof>(path, 2, &trust, 3);
    let (cells, current) =
        (proof.verify(&trust, state.catalog()).unwrap(), proof.to_current().unwrap());
    assert_eq!(current.verify(&trust, state.catalog()).unwrap().cells(), cells.each_ref());
    let signing_key = Some(state.record().enrollment.body.public_key);
    assert_eq!(current.to_subject(), EvidenceSubject { signing_key, ..proof.to_subject() });
}
