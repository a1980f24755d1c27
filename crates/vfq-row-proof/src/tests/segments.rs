//! Encoding, stored segments, the key encoding and the merge policy.

mod purged_rows;

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE, build_base_schema};
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::{Attribute, CodeSystem, ValueType};
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use super::owner::{BatchedRows, Owner, build_rows, count_value, load_base_rows};
use super::random::{CHARACTERS, Sampler, build_wide_schema};
use super::{Secret, run_malicious_prover};
use crate::column::list_formats;
use crate::scan_proof::ScanProof;
use crate::*;

#[test]
fn encoding_depends_neither_on_batches_nor_on_later_attributes() {
    let mut rows = Sampler::new(0, build_wide_schema()).sample_rows(1_000);
    let encode = |schema: &[_], rows: BatchedRows| {
        encode_segment(&Owner::derive_key(), schema, &rows, 3..400).unwrap()
    };
    let expected = encode(&build_wide_schema(), BatchedRows(&rows, 7));
    rows.columns.retain(|attribute, _| attribute.0 < 9);
    assert!(encode(&build_base_schema(), BatchedRows(&rows, 1_000)) == expected);
}

#[test]
fn no_two_different_chunks_share_a_blinding_factor() {
    let (sender, blindings) = std::sync::mpsc::channel();
    let other_key = BlindingKey::derive(&[4; 32], NetworkId(Hash([1; 32])), OwnerId(2));
    let location = SegmentLocation::from(0..512);
    let cases = [
        (Owner::derive_key(), 1, location.clone()),
        (Owner::derive_key(), 2, location.clone()),
        (Owner::derive_key(), 1, (1..513).into()),
        (
            Owner::derive_key(),
            1,
            SegmentLocation { list: ListKind::Retractions, ..location.clone() },
        ),
        (Owner::derive_key(), 1, SegmentLocation { row_count: 511, ..location.clone() }),
        (other_key, 1, location),
    ];
    for (key, age, location) in cases {
        let row_count = location.row_count as usize + location.indexes.start as usize;
        let (schema, rows, sender) =
            (build_base_schema(), build_rows(AGE, vec![age; row_count]), sender.clone());
        let segment = encode_segment(&key, &schema, &BatchedRows(&rows, 99), location).unwrap();
        let record_blinding = move |secret: Secret| {
            if let Secret::ReadPage(_, page) = secret {
                sender.send(page.blinding).unwrap();
            }
        };
        let owner = Owner { schema, segments: vec![segment], ..Owner::default() };
        run_malicious_prover(record_blinding, || owner.prove_scans(&count_value(AGE, 1))).unwrap();
    }
    assert_eq!(blindings.try_iter().collect::<std::collections::BTreeSet<_>>().len(), 12);
}

fn list_bounds_changes(rows: &RowBatch) -> Vec<[Option<(i64, u64)>; 3]> {
    let proved = load_base_rows(rows).assert_proves(rows, &count_value(AGE, Value::Null));
    let items = ScanProof::decode(&proved.proof).unwrap().trees.rows.remove(0).items;
    items.iter().map(|item| item.bounds_changes).collect()
}

/// The row with the greatest diagnosis is alone in the last chunk.
#[test]
fn bounds_do_not_relate_the_diagnosis_of_one_row_to_its_drug() {
    let list_bounds = |drug| {
        let build_column = |attribute, common, last| {
            let codes = std::iter::repeat_n(common, MIN_SORTED_ROW_COUNT as usize);
            build_rows(attribute, codes.chain([last]))
        };
        let mut rows = build_column(DIAGNOSIS_CODE, "E11", "Z21");
        rows.columns.extend(build_column(DRUG_CODE, "A10BA02", drug).columns);
        list_bounds_changes(&rows)
    };
    assert!(list_bounds("J05AR03") == list_bounds("N02BE01"));
}

#[test]
#[should_panic(expected = "known issue: a proof about ages shows the prefix of one row's code")]
fn known_issue_bounds_hide_the_prefix_of_a_rare_code() {
    let list_bounds = |last| {
        let codes = std::iter::repeat_n("E11", MIN_SORTED_ROW_COUNT as usize).chain([last]);
        list_bounds_changes(&build_rows(DIAGNOSIS_CODE, codes))
    };
    assert!(
        list_bounds("Z21") == list_bounds("F20"),
        "known issue: a proof about ages shows the prefix of one row's code"
    );
}

#[test]
fn bounds_show_a_period_only_if_it_has_many_rows() {
    let list_bounds = |last_date, row_count| {
        let dates = std::iter::repeat_n(last_date, row_count).chain([0; 20_000]);
        list_bounds_changes(&build_rows(SERVICE_DATE, dates))
    };
    assert!(list_bounds(300, 1_023) == list_bounds(600, 1_023));
    assert!(list_bounds(300, 1_024) != list_bounds(600, 1_024));
}

#[test]
fn refuses_rows_that_do_not_match_the_schema_or_the_range() {
    for (age, range) in [(111, 0..1), (-1, 0..1), (1, 1..1), (1, 0..MAX_SEGMENT_ROW_COUNT + 1)] {
        let rows = build_rows(AGE, [age]);
        let result = encode_segment(
            &Owner::derive_key(),
            &build_base_schema(),
            &BatchedRows(&rows, 1),
            range,
        );
        assert!(matches!(result, Err(ProveError::InvalidInput(_))));
    }
}

#[test]
fn reports_a_change_to_any_stored_byte() {
    let original = load_base_rows(&build_rows(DIAGNOSIS_CODE, ["A00", "B11.2", "A00"]));
    let expected = original.segments[0].summary.digest;
    for index in 0..original.segments[0].bytes.len() {
        // Only a proof that omits the chunk uses its stored digest.
        let filter = if (1..33).contains(&index) { Predicate::FALSE } else { Predicate::TRUE };
        let scans = count_value(AGE, 1).map(|scan| RowScan { filter: filter.clone(), ..scan });
        let (mut changed, mut truncated) = (original.clone(), original.clone());
        changed.segments[0].bytes[index] ^= 1 << (index % 8);
        truncated.segments[0].bytes.truncate(index);
        for result in [changed, truncated].map(|owner| owner.prove_scans(&scans)) {
            assert!(
                matches!(result, Err(ProveError::CorruptSegment { digest }) if digest == expected),
                "byte {index}"
            );
        }
    }
}

#[test]
fn text_thresholds_are_the_least_admitted_texts_at_or_above_them() {
    let list_texts = |characters: &[char], length: usize| {
        let extend = |texts: &Vec<String>| {
            Some(
                texts
                    .iter()
                    .flat_map(|text| characters.iter().map(move |next| format!("{text}{next}")))
                    .collect(),
            )
        };
        let texts =
            std::iter::successors(Some(vec![String::new()]), extend).take(length + 1).flatten();
        texts.map(|text| Value::from(text.as_str())).collect::<std::collections::BTreeSet<_>>()
    };
    let code_characters = ['\0', '-', '.', '`', 'a', '~', '\u{a0}'];
    for (value_type, characters, length) in [
        (ValueType::Code { system: CodeSystem::Icd10, max_length: 4 }, &code_characters[..], 5),
        (ValueType::Code { system: CodeSystem::Icd10, max_length: 5 }, &code_characters[1..6], 5),
        (ValueType::Code { system: CodeSystem::Atc, max_length: 2 }, &CHARACTERS[..], 3),
        (ValueType::Code { system: CodeSystem::Plain, max_length: 2 }, &CHARACTERS[..], 3),
        (ValueType::Category { values: None }, &CHARACTERS[..], 3),
    ] {
        // The result for a text of `characters` consists of those, their successors and these.
        let successors = characters.iter().flat_map(|&character| (character..=char::MAX).take(2));
        let alphabet: std::collections::BTreeSet<_> =
            successors.chain([' ', '{']).filter(|next| !next.is_control()).collect();
        let mut admitted = list_texts(&Vec::from_iter(alphabet), length);
        admitted.retain(|text| value_type.admits(text));
        let format = list_formats(&[Attribute::new("text", value_type)], |_| true).remove(0);
        for boundary in list_texts(characters, length) {
            let threshold = format.encode_threshold(&boundary).map(|key| format.decode_key(&key));
            assert_eq!(threshold.as_ref(), admitted.range(&boundary..).next(), "{boundary:?}");
        }
    }
}
