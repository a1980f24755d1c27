//! New files after loads that the binary of release 0.1.0 has stored.

use std::fs;
use std::time::Duration;

use tempfile::TempDir;
use vfq_core::encoding::{decode, encode};
use vfq_files::FileFormat;
use vfq_files::fixtures::{copy_directory, get_fixture_path};
use vfq_ingest::FingerprintKey;
use vfq_ingest::repeats::{EarlierLoad, FileProfile, Refusal, ReloadChecker};
use vfq_owner::{
    Availability, ControlClient, OwnerConfig, OwnerOptions, read_fingerprint_key, start_owner,
};

use crate::owner::MemoryOwner;
use crate::support::*;

const KEY: &str = "--id-column claim_id";
const FILE_NAMES: [&str; 4] = ["claims.csv", "visits.csv", "invalid.csv", "ages.csv"];

pub fn read_file(name: &str) -> String {
    fs::read_to_string(get_fixture_path("loads-v4").join(name)).unwrap()
}

/// Copies the loads of the fixture from a real owner that has no network.
#[tokio::main]
pub async fn open_owner() -> MemoryOwner {
    let directory = TempDir::new().unwrap();
    copy_directory(&get_fixture_path("loads-v4"), directory.path());
    let config = OwnerConfig::read(&directory.path().join("owner.toml")).unwrap();
    let key = FingerprintKey(read_fingerprint_key(&config).unwrap());
    let options = OwnerOptions { availability: Availability::Offline, ..OwnerOptions::default() };
    let handle = start_owner(config, options).await.unwrap();
    let mut client =
        ControlClient::connect(directory.path(), Duration::MAX).await.unwrap().unwrap();
    let mut owner = MemoryOwner { key, ..MemoryOwner::new() };
    let (ids, schema): (_, Vec<_>) = list_attributes().into_iter().unzip();
    for load in client.list_loads(0).await.unwrap() {
        let rows = load.stored.rows;
        let add_batch = |batch, hashes| owner.batches.push((rows.start, batch, hashes));
        client.read_rows(rows.clone(), &ids, add_batch).await.unwrap();
        let (name, history_digest) = (load.name, load.history_digest);
        let profile = Some(FileProfile::decode(&load.summary).unwrap());
        owner.loads.push((
            EarlierLoad { name, rows, profile, history_digest, may_lack_rows: false },
            load.stored.id,
        ));
    }
    handle.shutdown().await;
    assert_eq!(owner.loads.last().unwrap().0.rows.end, 10);
    owner.batches.iter().for_each(|(_, batch, _)| batch.validate(&schema).unwrap());
    owner
}

#[test]
fn files_stay_loaded_even_if_they_are_now_invalid_unless_they_have_new_values() {
    let owner = open_owner();
    let check_reload = |index: usize, flags| {
        let (input, mut checker) = (read_file(FILE_NAMES[index]), ReloadChecker::default());
        let (load, content_id) = &owner.loads[index];
        assert_eq!(vfq_owner::ContentHasher::new(input.as_bytes()).finish().unwrap(), *content_id);
        let mut reader = open_reader(input.as_bytes(), &parse_options(flags)).unwrap();
        let is_complete = reader.all(|batch| batch.map(|batch| checker.add_batch(&batch)).is_ok());
        let profile = load.profile.as_ref().unwrap();
        checker.check_values(profile, &reader.describe_columns(), is_complete, &list_attributes())
    };
    assert_eq!(
        [0, 1, 2, 3].map(|index| check_reload(index, "")),
        [false, false, false, true].map(Ok)
    );
    let expected = Refusal::ReloadWithNewAttributes(vec!["age".into()]);
    assert_eq!(check_reload(2, "--map drug_code=drug_code --map age=years"), Err(expected));
}

#[test]
fn key_still_finds_repeated_and_corrected_records() {
    let (mut owner, header) =
        (open_owner(), "claim_id,service_date,diagnosis_code,dispense_amount");
    owner.assert_refusal(format!("{header}\nK2,2026-03-02,E119,25\n"), KEY, &["other values"]);
    let rows =
        "K4,2026-03-02,E119,20\nK2,2026-03-02,E119,20\nK1,2026-03-02,I10X,10\nK5,2026-03-03,I10,1";
    assert_eq!(owner.load_file(format!("{header}\n{rows}\n"), KEY), Ok(2));
}

#[test]
fn growing_exports_add_only_their_new_rows() {
    let mut owner = open_owner();
    assert_eq!(owner.load_file(read_file("ages.csv") + "2026-06-01,1\n", ""), Ok(1));
    let visits = read_file("visits.csv") + "Cy,2026-04-01,I10X,60\n";
    owner.assert_refusal(&visits, "", &["2 of its rows", "may be repeats"]);
    assert_eq!(open_owner().load_file(&visits, "--repeated-rows skip-equal"), Ok(1));
    owner.file_name = "/tmp/exports/visits.csv";
    assert_eq!(owner.load_file(&visits, ""), Ok(1));
    assert_eq!(owner.load_file(visits + "Di,2026-04-01,E119,70\n", ""), Ok(1));
}

#[test]
fn profile_and_fingerprints_match_the_fixture() {
    type Profile = (Vec<u16>, [u64; 2], Option<[i64; 2]>, [bool; 2], Option<[u64; 2]>, [u64; 3]);
    let bytes = fs::read(get_fixture_path("file-profile.bin")).unwrap();
    let (profile, fingerprints): (Profile, Vec<u64>) = decode(&bytes).unwrap();
    assert!(bytes.starts_with(&encode(&profile)));
    let summary = FileFormat { magic: b"vfq-source", version: 4 }.encode(&profile);
    let header = "claim_id,note,service_date,sex\n";
    let rows = "C7,paid,2024-10-05,M\nC8,paid,2024-10-06,F\nC9,paid,2024-10-04,M\n";
    let mut owner = MemoryOwner::with_file([header, rows].concat(), "");
    owner.loads[0].0.profile = Some(FileProfile::decode(&summary).unwrap());
    owner.batches[0].2 = fingerprints;
    owner.file_name = "renamed.csv";
    assert_eq!(owner.load_file([header, "C10,paid,2024-10-05,M\n", rows].concat(), KEY), Ok(1));
    assert_eq!(owner.load_file([header, rows, "C11,paid,2024-10-06,F\n"].concat(), ""), Ok(1));
}

#[test]
fn rows_belong_to_every_source() {
    let (mut owner, flags) = (open_owner(), format!("{KEY} --source billing"));
    let input = "claim_id,service_date,diagnosis_code,dispense_amount\n\
        K4,2026-03-02,E119,20\nK2,2026-03-02,E119,20\n";
    assert_eq!(owner.load_file(input, &flags), Ok(1));
    let mut ages = read_file("ages.csv");
    for _ in 0..2 {
        ages += "2026-06-01,1\n";
        assert_eq!(owner.load_file(&ages, "--source census"), Ok(1));
    }
}

#[test]
fn source_with_other_columns_repeats_no_row() {
    let input = "claim_id,service_date,drug_code\nK2,2026-03-02,A10BA02\n";
    assert_eq!(open_owner().load_file(input, &format!("{KEY} --source pharmacy")), Ok(1));
}

#[test]
fn refuses_matching_rows_of_a_source_whose_only_other_column_is_empty() {
    let (mut owner, flags) = (open_owner(), format!("{KEY} --source pharmacy"));
    assert_eq!(owner.load_file("claim_id,service_date,ndc\nK9,2026-03-09,\n", &flags), Ok(1));
    let input = "claim_id,service_date,ndc\nK2,2026-03-02,\nK9,2026-03-09,\n";
    owner.assert_refusal(input, &flags, &["1 of its", "empty columns"]);
    assert_eq!(owner.load_file(input, &format!("{flags} --repeated-rows keep")), Ok(1));
    let flags = format!("{flags} --map service_date=service_date");
    assert_eq!(open_owner().load_file(input, &flags), Ok(1));
}

#[test]
fn source_with_a_newly_filled_column_repeats_no_released_key() {
    let input = "claim_id,service_date,ndc\nK1,2026-03-02,A10BA02\nK2,2026-03-02,\n";
    for flags in [format!("{KEY} --source billing"), "--source billing".into()] {
        let mut owner = open_owner();
        owner.assert_refusal(input, &flags, &["1 of its rows, from line 3", "empty columns"]);
        assert_eq!(owner.load_file(input, &format!("{flags} --independent-source")), Ok(2));
    }
}

#[test]
fn source_with_fewer_columns_repeats_rows() {
    let input = "claim_id,service_date,diagnosis_code\nK2,2026-03-02,E119\n";
    assert_eq!(open_owner().load_file(input, &format!("{KEY} --source billing")), Ok(0));
}

#[test]
#[should_panic(expected = "known issue: another column hides a released prefix")]
fn known_issue_released_file_is_a_prefix_of_one_with_another_column() {
    let load_text = |text: &str| {
        MemoryOwner { file_name: "/tmp/exports/claims.csv", ..open_owner() }.load_file(text, "")
    };
    let text = read_file("claims.csv") + "K4,2026-06-02,I10,40\n";
    assert_eq!(load_text(&text), Ok(1));
    let result = load_text(&text.replace('\n', ",\n").replacen(",\n", ",ward\n", 1));
    assert_eq!(result, Ok(1), "known issue: another column hides a released prefix");
}

#[test]
fn refuses_a_corrected_date_of_a_released_key() {
    let load_claim = |key| {
        let header = "claim_id,service_date,diagnosis_code,dispense_amount";
        open_owner().load_file(format!("{header}\n{key},2026-03-09,E119,20\n"), KEY)
    };
    assert!(load_claim("K2").unwrap_err().contains("--changed-rows"));
    assert_eq!(load_claim("K99"), Ok(1));
}
