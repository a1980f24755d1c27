//! Files with a declared key: each record is loaded once, and a changed one is refused.

use std::collections::{BTreeMap, BTreeSet};

use parquet::data_type::{ByteArrayType, Int64Type};
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::encoding::encode;
use vfq_ingest::{FingerprintKey, RowReader};

use crate::owner::MemoryOwner;
use crate::parquet::{create_writer, write_column};
use crate::support::*;

const KEY: &str = "--id-column claim_id";

#[test]
fn skips_stored_keys_and_adds_equal_rows_with_other_keys() {
    let mut owner = MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), KEY);
    assert_eq!(owner.load_file(format_claims("K3,02,10 K2,02,20 K4,02,20"), KEY), Ok(2));
    for flags in ["", "--repeated-rows keep", "--repeated-rows skip-equal"] {
        assert_eq!(
            owner.load_file(format_claims("K4,02,20 K1,02,10"), &format!("{KEY} {flags}")),
            Ok(0)
        );
    }
    let other_columns = "exported,Claim ID,dispense_amount\nMonday,K1,10\nMonday,K5,10\n";
    assert_eq!(owner.load_file(other_columns, KEY), Ok(1));
}

#[test]
fn refuses_a_key_that_comes_back_with_other_values() {
    for changed in ["K2,02,25", "K2,09,20", "K2,02,", "K2,02,-20"] {
        let mut owner = MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), KEY);
        let input = format_claims(&format!("K3,03,1 {changed}"));
        for flags in ["", "--repeated-rows keep", "--repeated-rows skip"] {
            let expected = ["1 of its rows, from line 3", "other values", "vfq owner reset"];
            owner.assert_refusal(&input, &format!("{KEY} {flags}"), &expected);
        }
        assert_eq!(owner.load_file(&input, &format!("{KEY} --changed-rows skip")), Ok(1));
    }
}

#[test]
fn refuses_a_key_that_occurs_twice_is_empty_or_has_lost_digits() {
    for mut owner in [MemoryOwner::new(), MemoryOwner::with_file(format_claims("K1,02,10"), KEY)] {
        for (last_row, expected) in [
            ("K1,02,10", "line 4 has the same [\"claim_id\"] as line 2"),
            ("K2,03,-20", "line 4 has the same [\"claim_id\"] as line 3"),
            (",02,5", "line 4: the key [\"claim_id\"] is empty"),
            ("NULL,02,5", "is empty"),
            ("1.23457E+11,02,5", "lost digits"),
        ] {
            owner.assert_refusal(
                format_claims(&format!("K1,02,10 K2,02,20 {last_row}")),
                KEY,
                &[expected],
            );
        }
    }
}

#[test]
fn refuses_stored_records_with_a_newly_mapped_column() {
    let mut owner = MemoryOwner::with_file("claim_id,age\nK1,40\n", KEY);
    let input = "claim_id,age,sex\nK2,50,M\nK1,40,F\n";
    owner.assert_refusal(input, KEY, &["line 3", "without [\"sex\"]", "would be dropped"]);
    assert_eq!(owner.load_file(input, &format!("{KEY} --changed-rows skip")), Ok(1));
}

#[test]
fn key_matches_across_formats_and_spellings() {
    let mut writer = create_writer("optional binary sex (STRING); optional int64 claim_id;");
    let mut group = writer.next_row_group().unwrap();
    write_column::<ByteArrayType>(&mut group, [Some("F".into()), Some("F".into())].into_iter());
    write_column::<Int64Type>(&mut group, [Some(72), Some(71)].into_iter());
    group.close().unwrap();
    for input in [
        &writer.into_inner().unwrap()[..],
        b"{\"sex\":\"f\",\"claimId\":71}\n{\"sex\":\"F\",\"claimId\":\"72\"}\n",
        b"claim_id,sex\n71.0,F\n71.10,F\n",
        b"claim_id,sex\n=\"0071\",F\n=\"0072\",F\n",
    ] {
        let mut owner = MemoryOwner::with_file("Claim ID,sex\n0070,F\n0071,F\n", KEY);
        assert_eq!(owner.load_file(input, KEY), Ok(1), "{}", input.escape_ascii());
    }
}

#[test]
fn mapped_column_of_a_key_counts_by_its_value_and_time_of_day() {
    let flags = "--id-column rx --id-column service_date";
    let mut owner = MemoryOwner::with_file("rx,service_date\n7,2026-03-14\n8,2026-03-14\n", flags);
    assert_eq!(owner.load_file("rx,service_date\n7,3/21/2026\n7,3/14/2026\n", flags), Ok(1));
    let times = "rx,service_date\n9,2026-03-14 08:00\n9,2026-03-14 20:00\n";
    assert_eq!(owner.load_file(times, flags), Ok(2));
}

#[test]
fn key_that_earlier_files_lack_decides_only_identical_rows() {
    let mut owner = MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), "");
    assert_eq!(owner.load_file(format_claims("K2,02,20 K3,03,7"), KEY), Ok(1));
    for flags in [KEY, "--id-column claim_id --repeated-rows skip"] {
        owner.assert_refusal(format_claims("K1,02,10 K2,02,25"), flags, &["line 3", "may correct"]);
    }
    owner.assert_refusal(format_claims("K4,02,10"), KEY, &["may be repeats"]);
    let flags = "--id-column claim_id --repeated-rows keep";
    assert_eq!(owner.load_file(format_claims("K4,02,10 K2,02,20"), flags), Ok(1));
}

#[test]
fn renamed_or_omitted_key_is_refused_and_another_source_is_not_compared() {
    let mut owner = MemoryOwner::with_file(format_claims("1,02,10 2,02,20"), KEY);
    let input = format_claims("2,02,20 3,03,5");
    owner.assert_refusal(&input, "", &["may be repeats"]);
    owner.assert_refusal(format_claims("2,02,25"), "", &["may correct"]);
    owner.assert_refusal(
        input.replace("claim_id", "number"),
        "--id-column number",
        &["may be repeats"],
    );
    let flags = "--id-column claim_id --source pharmacy";
    assert_eq!(owner.load_file(format_claims("1,02,11 2,02,20"), flags), Ok(2));
    assert_eq!(owner.load_file(&input, flags), Ok(1));
}

#[test]
fn random_exports_agree_with_a_table_of_records() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut owner, mut stored) = (MemoryOwner::new(), BTreeMap::new());
        let mut records = Vec::<(usize, usize)>::new();
        for _ in 0..30 {
            // Half of the exports extend the previous one.
            records.truncate(if random.random() { 0 } else { 20 });
            for key in sample(&mut random, 200, 6) {
                records.push((key, key % 3 + usize::from(random.random_bool(0.03))));
            }
            let rows = records.iter().map(|(key, value)| format!("K{key},1{value},{value} "));
            let result = owner.load_file(format_claims(&String::from_iter(rows)), KEY);
            let is_valid = BTreeMap::from_iter(records.clone()).len() == records.len()
                && records
                    .iter()
                    .all(|(key, value)| stored.get(key).is_none_or(|old| old == value));
            let previous_count = stored.len();
            stored.extend(records.iter().copied().filter(|_| is_valid));
            let expected = is_valid.then_some((stored.len() - previous_count) as u64);
            assert_eq!(result.ok(), expected, "seed {seed}");
        }
    }
}

#[test]
fn stored_hashes_depend_on_the_secret_and_do_not_link_a_patients_records() {
    let input = "patient,age,service_date\nAda,40,2026-03-02\nAda,41,2026-03-03\n".as_bytes();
    let (attributes, options) =
        (list_attributes(), parse_options("--id-column patient --id-column age"));
    let hashes = [1, 2].into_iter().flat_map(|byte| {
        let reader =
            RowReader::from_stream(input, &attributes, &options, FingerprintKey([byte; _]));
        let batch = reader.unwrap().next().unwrap().unwrap();
        [batch.field_hashes, batch.key_hashes].concat()
    });
    let words = hashes.flat_map(|bits| [0, 16, 32, 48].map(|shift| (bits >> shift) as u16));
    assert_eq!(BTreeSet::from_iter(words).len(), 32);
}

#[test]
fn stored_profiles_and_hashes_match_the_test_vector() {
    let mut owner = MemoryOwner::with_file(format_claims("K1,02,10"), "--source billing");
    let flags = "--source billing --id-column claim_id --id-column service_date";
    assert_eq!(owner.load_file(format_claims("K1,02,10 K2,03,20"), flags), Ok(1));
    let actual = [0, 1].map(|index| {
        hex::encode(encode(&(&owner.loads[index].0.profile, &owner.batches[index].2)))
    });
    assert_eq!(
        actual,
        [
            "010762696c6c696e6702000304ceb3e1898daacec37801d5d3b5c280d5ffb0c101c896efb1d6f093\
             e52d0001cfd9e5a7dc86e8b7de01",
            "010762696c6c696e6702000301899ccd91aea5cada0202b2aaf79fe3dacaeff301b4bac7d3bcc8\
             c8fa91010101d5d3b5c280d5ffb0c101c896efb1d6f093e52d01b2deb2ead687caa135"
        ]
    );
}

#[test]
fn refuses_a_json_correction_that_omits_a_member() {
    let flags = "--id-column id";
    let mut owner = MemoryOwner::with_file(r#"{"id":"C1","age":7,"sex":"F"}"#, flags);
    owner.assert_refusal(r#"{"id":"C1","age":7}"#, flags, &["other values"]);
}

#[test]
fn codes_decide_separately_about_equal_and_different_times() {
    for key in ["", "--id-column seen"] {
        let flags = format!("{key} --time-zone America/Los_Angeles --repeated-rows skip-identical");
        let earlier = "age,seen\n7,2025-03-01T10:00:00\n7,2025-03-01T11:00:00\n";
        let input = "age,seen\n7,2025-03-01T11:00:00Z\n7,2025-03-01T12:00:00Z\n";
        let mut owner = MemoryOwner::with_file(earlier, &flags);
        owner.has_load_id = true;
        let flags = owner.add_code(input, &flags, "skip");
        let flags = owner.add_code(input, &flags, "keep");
        assert_eq!(owner.load_file(input, &flags), Ok(1));
    }
}
