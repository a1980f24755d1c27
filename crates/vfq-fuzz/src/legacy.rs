//! Saved answers and fraud proofs of earlier formats, whose tree proofs nothing else decodes.

use std::sync::LazyLock;

use vfq_client::{Answer, verify_answer_file};
use vfq_core::encoding::{decode, encode};
use vfq_core::sync::StateUpdate;
use vfq_files::fixtures::get_fixture_path;
use vfq_files::{FileFormat, read_toml};
use vfq_legacy::answer::{FORMAT_V1, UnsignedAnswer};
use vfq_legacy::fraud::version2::FraudProof;
use vfq_verify::{Trust, VerifiedOwnerState};

use crate::Target;

/// An input is the statements and the scans of an unsigned answer, at the state of a fixture.
pub const LEGACY_ANSWER: Target = Target {
    name: "legacy_answer",
    build_seeds: || vec![encode(&(&ANSWER.1.statements, &ANSWER.1.scans))],
    check_input: check_answer,
};
pub const LEGACY_FRAUD_PROOF: Target = Target {
    name: "legacy_fraud_proof",
    build_seeds: || vec![encode(&FRAUD.1)],
    check_input: check_fraud_proof,
};

static ANSWER: LazyLock<(Trust, UnsignedAnswer, Answer)> = LazyLock::new(|| {
    let trust = read_toml(&get_fixture_path("answers-v1/trust.toml")).unwrap();
    let saved = FORMAT_V1.read(&get_fixture_path("answers-v1/cross-check.vfq")).unwrap();
    let answer = verify_answer_file(FORMAT_V1.encode(&saved).into(), &trust).unwrap();
    (trust, saved, answer)
});

static FRAUD: LazyLock<(Trust, FraudProof, VerifiedOwnerState)> = LazyLock::new(|| {
    let cluster = get_fixture_path("network-v3/cluster");
    let trust = read_toml(&cluster.join("trust.toml")).unwrap();
    let format = FileFormat { magic: b"vfq-fraud\n", version: 2 };
    let (proof, update): (FraudProof, StateUpdate) =
        format.read(&cluster.join("data/auditor/owner-3-version-2.fraud")).unwrap();
    let state = VerifiedOwnerState::advance(&trust, proof.to_subject().owner, None, &update);
    (trust, proof, state.unwrap())
});

/// The same statement over the same owners has the same result.
fn check_answer(input: &[u8]) -> Option<()> {
    let ((statements, scans), (trust, saved, expected)) = (decode(input).ok()?, &*ANSWER);
    let file = FORMAT_V1.encode(&UnsignedAnswer { statements, scans, ..saved.clone() });
    let answer = verify_answer_file(file.into(), trust).ok()?;
    if answer.summary().statements == expected.summary().statements {
        assert_eq!(answer.tables(), expected.tables());
    }
    Some(())
}

/// Only the fixture's dishonest root has a fraud proof.
fn check_fraud_proof(input: &[u8]) -> Option<()> {
    let (proof, (trust, original, state)) = (decode::<FraudProof>(input).ok()?, &*FRAUD);
    proof.verify(trust, state.catalog()).ok()?;
    assert_eq!(proof.claim.root.signed.body, original.claim.root.signed.body);
    Some(())
}
