//! Offline verification of saved answers, intact, damaged and forged.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use bytes::Bytes;
use vfq_client::{
    ANSWER_FORMAT, Answer, ErrorKind, SavedAnswer, verify_answer_file, verify_saved_answer,
};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::round::LogProof;
use vfq_replica::testing::derive_key;
use vfq_verify::Trust;
use vfq_verify::answer::ReportedReason;
use vfq_verify::round::SavedResults;

use crate::network::*;

const STATEMENTS: [&str; 2] = ["SELECT COUNT(*) FROM records WHERE sex = 'F'", COUNT_ALL];

/// Saves an answer from which owner 2 is missing.
async fn save_answer(network: &MockNetwork) -> (Answer, PathBuf, Trust) {
    network.lock().owners[2].is_offline = true;
    let session = network.connect().await;
    let answer = session.query_group(&STATEMENTS, &require_coverage(0.9)).await.unwrap();
    let path = network.directory.path().join("answer");
    answer.save(&path).unwrap();
    (answer, path, session.trust().clone())
}

#[tokio::test]
async fn reproduces_the_live_answer_from_a_private_file() {
    let network = MockNetwork::start();
    let (live, path, mut trust) = save_answer(&network).await;
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let offline = verify_saved_answer(&path, &trust).unwrap();
    assert_eq!(offline.tables(), live.tables());
    assert_eq!(offline.summary().statements, live.summary().statements);
    assert_eq!(offline.checkpoint(), live.checkpoint());

    trust.steward_key = derive_key("analyst", 0).public_key();
    assert_eq!(verify_saved_answer(&path, &trust).unwrap_err().kind(), ErrorKind::Verification);
}

#[tokio::test]
async fn rejects_altered_truncated_and_extended_files() {
    let network = MockNetwork::start();
    let (_, path, trust) = save_answer(&network).await;
    let original = std::fs::read(&path).unwrap();
    for index in (0..original.len()).step_by(101) {
        let mut altered = original.clone();
        altered[index] ^= 1;
        let extended = [&original, &original[..=index]].concat();
        for damaged in [&altered, &original[..index], &extended] {
            std::fs::write(&path, damaged).unwrap();
            let error = verify_saved_answer(&path, &trust).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Verification, "index {index}");
        }
    }
}

#[tokio::test]
async fn rejects_forgeries_with_a_valid_checksum() {
    type Forgery = fn(&mut SavedAnswer);
    let forgeries: [(&str, Forgery); 9] = [
        ("already contributed", |saved| get_batches(saved).extend_from_within(..1)),
        ("malformed", |saved| get_batches(saved)[0].1[0].1.truncate(1)),
        ("invalid signature", |saved| get_batches(saved)[0].1.swap(0, 1)),
        ("missing proofs", |saved| drop(get_batches(saved).pop())),
        ("missing proofs", |saved| {
            (saved.round_scans[0].failures, saved.exclusions) = Default::default()
        }),
        ("2 scans", |saved| drop(saved.round_scans.pop())),
        ("min_coverage", |saved| saved.policy.min_coverage = 0.99),
        ("min_coverage", |saved| saved.policy.min_coverage = f64::NAN),
        ("does not hold scan", |saved| saved.statements[0].sql += " AND age = 7"),
    ];
    let network = MockNetwork::start();
    let (_, path, trust) = save_answer(&network).await;
    let original: Signed<SavedAnswer> = ANSWER_FORMAT.read(&path).unwrap();
    for (expected, forge) in forgeries {
        let mut forged = original.body.clone();
        forge(&mut forged);
        assert_rejected(sign_file(forged, &derive_key("analyst", 0), &trust), &trust, expected);
    }
}

fn get_batches(saved: &mut SavedAnswer) -> &mut Vec<(LogProof, Vec<(Hash, Bytes)>)> {
    &mut saved.round_scans[0].results.as_mut().unwrap().batches
}

/// Replaces the result of owner 0 for the second scan with a reported failure.
fn remove_first_owner(saved: &mut SavedAnswer, answer: &Answer) {
    let scan = answer.list_round_scans().nth(1).unwrap();
    saved.round_scans[1].results =
        SavedResults::new(&scan.results()[1..], &scan.scan().compute_digest());
    saved.round_scans[1].failures.insert(0, (OwnerId(0), ReportedReason::Declined));
}

pub fn sign_file(saved: SavedAnswer, key: &SecretKey, trust: &Trust) -> Vec<u8> {
    let saved = SavedAnswer { author: key.public_key(), ..saved };
    ANSWER_FORMAT.encode(&Signed::sign(saved, trust.network(), key))
}

pub fn assert_rejected(content: Vec<u8>, trust: &Trust, expected: &str) {
    let message = verify_answer_file(content.into(), trust).unwrap_err().to_string();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

#[tokio::test]
async fn holder_cannot_remove_an_owner() {
    let network = MockNetwork::start();
    let (answer, path, trust) = save_answer(&network).await;
    let mut edited: Signed<SavedAnswer> = ANSWER_FORMAT.read(&path).unwrap();
    remove_first_owner(&mut edited.body, &answer);
    assert_rejected(ANSWER_FORMAT.encode(&edited), &trust, "has been edited");
    for role in ["holder", "owner", "coordinator", "steward"] {
        let content = sign_file(edited.body.clone(), &derive_key(role, 0), &trust);
        assert_rejected(content, &trust, "belongs to no analyst");
    }
}

#[tokio::test]
async fn counts_an_owner_in_no_scan_if_it_is_missing_from_one() {
    let network = MockNetwork::start();
    let (answer, path, trust) = save_answer(&network).await;
    let mut saved = ANSWER_FORMAT.read::<Signed<SavedAnswer>>(&path).unwrap().body;
    remove_first_owner(&mut saved, &answer);
    let content = sign_file(saved, &derive_key("analyst", 0), &trust);
    let answer = verify_answer_file(content.into(), &trust).unwrap();
    let row_count = count_rows_except(&[0, 2]);
    assert_eq!(get_counts(&answer), [row_count / 2, row_count]);
    assert_eq!(list_exclusions(&answer), ["0 declined", "2 offline"]);
}

#[tokio::test]
#[should_panic(expected = "known issue: another analyst can remove owners and sign the file")]
async fn known_issue_rejects_a_file_from_which_another_analyst_removed_an_owner() {
    let network = MockNetwork::start();
    let (_, path, trust) = save_answer(&network).await;
    let mut saved = ANSWER_FORMAT.read::<Signed<SavedAnswer>>(&path).unwrap().body;
    saved.exclusions.insert(0, (OwnerId(0), ReportedReason::NoRowProof));
    let content = sign_file(saved, &derive_key("analyst", 1), &trust);
    assert!(
        verify_answer_file(content.into(), &trust).is_err(),
        "known issue: another analyst can remove owners and sign the file"
    );
}
