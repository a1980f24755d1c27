//! Audits report no honest owner, and a dishonest analyst cannot frame one.

use std::slice::from_ref;

use vfq_audit::AuditOutcome;
use vfq_client::{Finding, QueryError};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, EvidenceSubject, OwnerEnrollment, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::round::ResultLeaf;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::state::OwnerStatus;
use vfq_owner::Availability;
use vfq_replica::Rejection;
use vfq_replica::testing::derive_key;
use vfq_verify::fraud::{Claim, Contradiction, EvidenceError, FraudProof};
use vfq_verify::results::RoundError;

use crate::network::{CODE_SQL, GROUPED_SQL, Network, OWNER, wait_for};
use crate::owners::Forger;

const SEX_SQL: &str = "SELECT sex, SUM(dispense_amount) FROM records GROUP BY sex";
const PAYER_SQL: &str = "SELECT payer, SUM(dispense_amount) FROM records GROUP BY payer";

/// Returns why the registry rejects the fraud proof.
async fn get_rejection(
    network: &Network,
    claim: &Claim,
    contradiction: &Contradiction,
) -> EvidenceError {
    let (session, proof) = (
        &network.session,
        FraudProof { claim: claim.clone(), contradiction: contradiction.clone() },
    );
    let error = proof.verify(session.trust(), session.state().catalog()).unwrap_err();
    let (result, expected) =
        (session.report_fraud(&proof).await, Rejection::InvalidEvidence(error.to_string()));
    assert!(
        matches!(&result, Err(QueryError::Rejected(actual)) if *actual == expected),
        "{result:?}"
    );
    error
}

async fn prove_rows(network: &Network, claim: &Claim) -> Contradiction {
    Contradiction::RowProof(from_ref(claim.scan()).to_vec(), network.prove_claim(claim).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn audits_under_churn_report_no_owner() {
    let network = Network::start(3).await;
    network.owners[1]
        .announce_attribute(Attribute::new("smoker", ValueType::Boolean))
        .await
        .unwrap();
    let auditor = &network.create_auditor();
    let audit_owner = async |owner| {
        let mut proved_count = 0;
        while proved_count < 5 {
            let outcome = auditor.audit_owner(OwnerId(owner)).await.unwrap().outcome;
            assert!(
                !matches!(outcome, AuditOutcome::Checked(Finding::Fraud { .. })),
                "owner {owner}"
            );
            proved_count += usize::from(matches!(outcome, AuditOutcome::Checked(Finding::Proved)));
        }
    };
    let run_churn = async {
        for step in 0..12 {
            let absent = &network.owners[step % 3];
            absent.set_availability([Availability::Stalled, Availability::Offline][step % 2]);
            for offset in 1..3 {
                network.append_rows(OwnerId((step + offset) as u32 % 3), 50).await;
            }
            absent.set_availability(Availability::Online);
        }
    };
    wait_for(async { tokio::join!(audit_owner(0), audit_owner(1), audit_owner(2), run_churn) })
        .await;
    let state = network.session.sync().await.unwrap();
    assert!(state.owners().all(|record| record.get_status() == OwnerStatus::Active));
}

#[tokio::test(flavor = "multi_thread")]
async fn honest_claims_and_proofs_are_no_evidence_in_any_combination() {
    let network = Network::start(1).await;
    let mut claims = Vec::new();
    for _ in 0..2 {
        claims.extend([network.get_claim(SEX_SQL).await, network.get_claim(PAYER_SQL).await]);
        network.append_rows(OWNER, 50).await;
    }
    for other in &claims {
        for contradiction in
            [prove_rows(&network, other).await, Contradiction::Claim(other.clone().into())]
        {
            for claim in &claims {
                let error = get_rejection(&network, claim, &contradiction).await;
                assert_eq!(error == EvidenceError::NoContradiction, claim == other, "{error}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_of_a_replaced_key_can_forge_neither_a_result_nor_a_root() {
    let (network, key) = (Network::start(1).await, derive_key("owner", 0));
    let (claim, id) = (network.get_claim(PAYER_SQL).await, network.genesis.network());
    let contradiction = prove_rows(&network, &claim).await;
    let public_key = derive_key("new", 0).public_key();
    let rotation =
        OwnerEnrollment { sequence: 1, public_key, ..network.get_record().await.enrollment.body };
    network
        .session
        .submit(Write::EnrollOwner(Signed::sign(rotation, id, &derive_key("steward", 0))))
        .await
        .unwrap();

    let forge_result = |key: &SecretKey| {
        let mut forged = claim.clone();
        let (mut root, result) = (forged.result.root.body, &mut forged.result);
        (result.cells, result.position, result.scan_count, result.path) =
            (Vec::new(), 0, 1, Vec::new());
        root.tree_root = ResultLeaf::Cells(result.salt, &[])
            .compute_hash(&result.scan.compute_digest(), &root.owner_root);
        result.root = Signed::sign(root, id, key);
        forged
    };
    let error =
        get_rejection(&network, &forge_result(&derive_key("analyst", 0)), &contradiction).await;
    assert_eq!(error, EvidenceError::Result(RoundError::InvalidSignature(OWNER)));
    // Only the state at admission shows that the key has been replaced.
    let (session, proof) = (
        &network.session,
        FraudProof { claim: forge_result(&key), contradiction: contradiction.clone() },
    );
    proof.verify(session.trust(), session.state().catalog()).unwrap();
    let keyless_subject = EvidenceSubject { signing_key: None, ..proof.to_subject() };
    network.assert_evidence_is_invalid(keyless_subject, &proof).await;
    let result = session.report_fraud(&proof).await;
    assert!(matches!(result, Err(QueryError::Rejected(Rejection::Unauthorized(_)))), "{result:?}");

    let mut forged = claim;
    forged.root.signed.body.row_count += 1;
    forged.root.signed = Signed::sign(forged.root.signed.body, id, &key);
    assert_eq!(
        get_rejection(&network, &forged, &contradiction).await,
        EvidenceError::RootNotLogged(1)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn valid_fraud_proof_suspends_no_other_owner_and_none_that_was_reset() {
    let mut network = Network::start(2).await;
    network.corrupt_owner(Forger::recode_rows(1)).await;
    let (session, claim) = (&network.session, network.get_claim(GROUPED_SQL).await);
    let proof = FraudProof { contradiction: prove_rows(&network, &claim).await, claim };
    let subject = EvidenceSubject { owner: OwnerId(1), ..proof.to_subject() };
    network.assert_evidence_is_invalid(subject, &proof).await;

    let reset = Write::sign_request(
        Action::ResetOwner(OWNER),
        session.state().catalog(),
        &derive_key("steward", 0),
    );
    session.submit(reset).await.unwrap();
    let result = session.report_fraud(&proof).await;
    assert!(
        matches!(result, Err(QueryError::Rejected(Rejection::OutOfSequence { .. }))),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_altered_byte_changes_the_cells_of_a_claim() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(Forger::recode_rows(9)).await;
    for sql in [CODE_SQL, GROUPED_SQL] {
        let (claim, state) = (network.get_claim(sql).await, network.session.state());
        let verify_claim = |claim: &Claim| claim.verify(network.session.trust(), state.catalog());
        let (bytes, expected) = (encode(&claim.result), verify_claim(&claim).unwrap());
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1 << (index % 8);
            let Ok(result) = decode(&altered) else { continue };
            let altered = Claim { result, root: claim.root.clone() };
            let is_changed = verify_claim(&altered).is_ok_and(|actual| actual != expected);
            assert!(!is_changed || altered.scan() != claim.scan(), "byte {index} for {sql}");
        }
    }
}
