//! Row proofs that also answer other requests of the analyst.

use vfq_verify::fraud::{Contradiction, EvidenceError, FraudProof};
use vfq_verify::row_proof::{SharedProof, SharedScans};

use super::*;

fn contains_other_code(bytes: &[u8]) -> bool {
    bytes.windows(OTHER_CODE.len()).any(|window| window == OTHER_CODE.as_bytes())
}

#[tokio::test]
async fn shared_proof_verifies_an_answer_but_is_never_saved() {
    let network = MockNetwork::start();
    network.lock().owners[1].alter_shared_scans = Some(|_| ());
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
    let answer = session.query(&sql, &require_share(SHARE)).await.unwrap();
    assert_eq!((list_proved(&answer), answer.encode_file()), (vec![0, 1], None));

    let certified = session.certify_answer(&answer, &QueryOptions::default()).await.unwrap();
    assert_eq!(certified.stats.row_proof_count, answer.stats.row_proof_count + 1);
    let content = certified.encode_file().unwrap();
    assert!(!contains_other_code(&content));
    assert_eq!(verify_answer_file(content, session.trust()).unwrap().tables(), answer.tables());
}

#[tokio::test]
async fn shared_proof_of_other_scans_or_roots_excludes_its_owner() {
    let alterations: [fn(&mut SharedScans); 4] = [
        |shared| shared.scans[1] = shared.scans[0].clone(),
        |shared| shared.scans.reverse(),
        |shared| shared.roots[1].version += 1,
        |shared| shared.roots.truncate(1),
    ];
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
    // Each altered proof follows a valid one, which the session remembers.
    for alter in alterations {
        let options = QueryOptions { min_coverage: 0.1, ..require_share(SHARE) };
        for (alter, expected) in [((|_| ()) as fn(&mut _), &[][..]), (alter, &["1 no_row_proof"])] {
            network.lock().owners[1].alter_shared_scans = Some(alter);
            assert_eq!(list_exclusions(&session.query(&sql, &options).await.unwrap()), expected);
        }
    }
}

#[tokio::test]
async fn contradiction_in_a_shared_proof_suspends_an_owner_that_gives_no_other() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
    network.lock().owners[7].alter_shared_scans = Some(|_| ());
    network.lock().owners[7].withholds_separate_proofs = true;
    assert!(is_false_value_rejected(&network, COUNT_CHOLERA).await);
    assert!(is_suspended(&network, 7));
}

#[tokio::test]
async fn altered_shared_proof_is_no_evidence_against_an_honest_owner() {
    let (network, owner) = (MockNetwork::start(), OwnerId(1));
    let session = network.connect().await;
    let answer = session.query(COUNT_DIABETES, &require_share(PROVE_NONE)).await.unwrap();
    let claim =
        session.fetch_claims(&answer.to_committed().list_logged_cells(owner)).await.remove(0);
    let shared = network.lock().build_shared_proof(&claim);
    let alterations: [fn(&mut SharedProof); _] = [
        |_| (),
        |shared| shared.scans.scans.reverse(),
        |shared| shared.proof.cells.reverse(),
        |shared| shared.scans.roots.truncate(1),
        |shared| shared.scans.roots[0].version += 1,
        |shared| shared.scans.roots[1].version += 1,
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut shared = shared.clone();
        alter(&mut shared);
        let proof =
            FraudProof { claim: claim.clone(), contradiction: Contradiction::SharedProof(shared) };
        let error = proof.verify(session.trust(), session.state().catalog()).unwrap_err();
        assert_eq!(error == EvidenceError::NoContradiction, index == 0, "{index}: {error}");
    }
}
