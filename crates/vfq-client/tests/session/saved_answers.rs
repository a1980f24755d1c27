//! Offline verification of saved answers, intact, damaged and forged.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use vfq_client::{
    ANSWER_FORMAT, Answer, ErrorKind, SavedAnswer, verify_answer_file, verify_saved_answer,
};
use vfq_core::ids::OwnerId;
use vfq_core::keys::{SecretKey, Signed};
use vfq_replica::testing::derive_key;
use vfq_verify::Trust;
use vfq_verify::answer::ReportedReason;

use crate::network::*;

const STATEMENTS: [&str; 2] = [
    "SELECT COUNT(*) FROM records WHERE sex = 'F' AND owner_id < 4",
    "SELECT COUNT(*) FROM records WHERE owner_id < 4",
];

/// Saves an answer from which owner 2 is missing.
async fn save_answer(network: &MockNetwork) -> (Answer, PathBuf, Trust) {
    network.lock().owners[2].is_offline = true;
    let session = network.connect().await;
    let answer = session.query_group(&STATEMENTS, &require_coverage(0.3)).await.unwrap();
    let path = network.directory.path().join("answer");
    assert!(answer.save(&path).is_err() && !path.exists(), "nothing authenticates its cells");
    let answer = session.certify_answer(&answer, &Default::default()).await.unwrap();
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
    for index in (0..original.len()).step_by(original.len() / 200) {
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
    let forgeries: [(&str, Forgery); 10] = [
        ("owner 0 needs a row proof", |saved| drop(saved.row_proofs[1].pop_first())),
        ("owner 2 needs a row proof", |saved| saved.exclusions.clear()),
        ("does not expect", |saved| {
            _ = saved.exclusions.insert(OwnerId(0), ReportedReason::Offline)
        }),
        ("owner 1 is rejected", |saved| {
            let proof = saved.row_proofs[0][&OwnerId(0)].clone();
            saved.row_proofs[0].insert(OwnerId(1), proof);
        }),
        ("proof of owner 0 is rejected", |saved| {
            let cells = saved.row_proofs[1][&OwnerId(0)].cells.clone();
            saved.row_proofs[0].get_mut(&OwnerId(0)).unwrap().cells = cells;
        }),
        ("cells of 0 scans", |saved| {
            saved.row_proofs[0].values_mut().for_each(|it| it.cells.clear())
        }),
        ("2 statements", |saved| drop(saved.row_proofs.pop())),
        ("min_coverage", |saved| saved.policy.min_coverage = 0.99),
        ("min_coverage", |saved| saved.policy.min_coverage = f64::NAN),
        ("proof of owner 0 is rejected", |saved| saved.statements[0].sql += " AND age = 7"),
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

fn remove_first_owner(saved: &mut SavedAnswer) {
    saved.row_proofs.iter_mut().for_each(|proofs| drop(proofs.pop_first()));
    saved.exclusions.insert(OwnerId(0), ReportedReason::Declined);
}

fn sign_file(saved: SavedAnswer, key: &SecretKey, trust: &Trust) -> Vec<u8> {
    let saved = SavedAnswer { author: key.public_key(), ..saved };
    ANSWER_FORMAT.encode(&Signed::sign(saved, trust.network(), key))
}

fn assert_rejected(content: Vec<u8>, trust: &Trust, expected: &str) {
    let message = verify_answer_file(content.into(), trust).unwrap_err().to_string();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

#[tokio::test]
async fn holder_cannot_remove_an_owner() {
    let network = MockNetwork::start();
    let (_, path, trust) = save_answer(&network).await;
    let mut edited: Signed<SavedAnswer> = ANSWER_FORMAT.read(&path).unwrap();
    remove_first_owner(&mut edited.body);
    assert_rejected(ANSWER_FORMAT.encode(&edited), &trust, "has been edited");
    for role in ["holder", "owner", "coordinator", "steward"] {
        let content = sign_file(edited.body.clone(), &derive_key(role, 0), &trust);
        assert_rejected(content, &trust, "belongs to no analyst");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: an analyst can remove an owner from a saved answer")]
async fn known_issue_file_from_which_another_analyst_removed_an_owner_is_rejected() {
    let network = MockNetwork::start();
    let (_, path, trust) = save_answer(&network).await;
    let mut saved = ANSWER_FORMAT.read::<Signed<SavedAnswer>>(&path).unwrap().body;
    remove_first_owner(&mut saved);
    let content = sign_file(saved, &derive_key("analyst", 1), &trust);
    assert!(
        verify_answer_file(content.into(), &trust).is_err(),
        "known issue: an analyst can remove an owner from a saved answer"
    );
}

#[tokio::test]
async fn file_from_which_another_analyst_removed_an_owner_names_both() {
    let network = MockNetwork::start();
    let (_, path, trust) = save_answer(&network).await;
    let original = verify_saved_answer(&path, &trust).unwrap();
    let mut saved = ANSWER_FORMAT.read::<Signed<SavedAnswer>>(&path).unwrap().body;
    remove_first_owner(&mut saved);
    let content = sign_file(saved, &derive_key("analyst", 1), &trust);
    let edited = verify_answer_file(content.into(), &trust).unwrap();
    assert_ne!(edited.saved_by(), original.saved_by());
    let [before, after] = [&original, &edited].map(|it| &it.summary().statements[0].owners);
    assert!(after.coverage.owners < before.coverage.owners);
    assert_eq!(after.excluded[0].owner, OwnerId(0));
    assert!(!after.excluded[0].reason.is_verified());
}
