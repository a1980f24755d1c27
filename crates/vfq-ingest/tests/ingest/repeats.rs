//! Files without a key: only an exact prefix or a declared action decides that a row is a repeat.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::owner::MemoryOwner;
use crate::support::format_claims;

#[test]
fn refuses_any_row_with_stored_values_whatever_its_other_columns_are_called() {
    let expected = ["1 of its rows, from line 3", "--id-column", "--repeated-rows keep"];
    for name in ["claim_id", "rx_number", "patient", "note"] {
        for field in ["703", "703.0", "704"] {
            let [earlier, input] = ["702,02,20 703,03,5", &format!("705,04,1 {field},03,5")]
                .map(|rows| format_claims(rows).replace("claim_id", name));
            for (action, added_count) in [("keep", 2), ("skip", 1), ("skip-equal", 1)] {
                let mut owner = MemoryOwner::with_file(&earlier, "");
                owner.assert_refusal(&input, "", &expected);
                assert_eq!(
                    owner.load_file(&input, &format!("--repeated-rows {action}")),
                    Ok(added_count)
                );
            }
        }
    }
}

#[test]
fn refuses_a_row_that_differs_from_one_stored_row_only_in_mapped_values() {
    let mut owner = MemoryOwner::with_file(format_claims("K1,02,10 K2,02,20"), "");
    for (rows, flags) in [("K3,03,1 K2,02,25", ""), ("K1,02,10 K2,02,25", "--repeated-rows skip")] {
        owner.assert_refusal(format_claims(rows), flags, &["line 3", "may be corrections"]);
    }
    // A second line of a claim that the file also repeats, and an identifier that recurs on another date.
    assert_eq!(owner.load_file(format_claims("K1,02,10 K2,02,20 K2,02,5 K1,09,10"), ""), Ok(2));
    assert_eq!(owner.load_file(format_claims("K1,02,-10"), "--repeated-rows keep"), Ok(1));
    // These fields tell no records apart.
    for (earlier, input) in [("A,02,1 A,03,2", "A,02,3 A,04,4"), ("A,02,1 A,02,2", "A,02,3 B,02,4")]
    {
        let mut owner = MemoryOwner::with_file(format_claims(earlier), "");
        assert_eq!(owner.load_file(format_claims(input), ""), Ok(2));
    }
}

#[test]
fn compares_the_attributes_that_both_files_have() {
    let mut owner = MemoryOwner::with_file("service_date,age,sex\n2026-03-02,40,F\n", "");
    for input in [
        "age\n40\n",
        "service_date,age,sex\n2026-03-02,40,\n",
        "{\"service_date\":\"2026-03-02\",\"age\":40}\n",
        "service_date,age,payer\n2026-03-02,40,other\n",
        "service_date,age,sex\n2026-03-02 08:00,40,F\n",
    ] {
        owner.assert_refusal(input, "", &["may be repeats"]);
    }
    assert_eq!(owner.load_file("service_date,age\n2026-03-02,41\n2026-03-03,40\n", ""), Ok(2));
    assert_eq!(owner.load_file("payer\nother\n", ""), Ok(1));
}

#[test]
fn growing_export_adds_its_new_rows_even_if_they_equal_old_ones() {
    let mut owner = MemoryOwner::with_file("sex\nF\nM\n", "");
    assert_eq!(owner.load_file("sex\r\nF\r\nM\r\nF\r\n", ""), Ok(1));
    assert_eq!(owner.load_file("sex\nF\nM\nF\nF\nM\nTotal\n", ""), Ok(2));
    assert_eq!(owner.load_file("{\"sex\":\"F\"}\n{\"sex\":\"M\"}\n", ""), Ok(0));
    assert_eq!(owner.load_file("sex\nU\n", ""), Ok(1));
    owner.assert_refusal("sex\nF\nM\nF\nF\nM\nF\nU\n", "", &["1 of its rows, from line 8"]);
    assert_eq!(owner.load_file("sex\nU\nU\n", "--repeated-rows keep"), Ok(1));
    assert_eq!(owner.load_file("sex\nM\nU\n", "--repeated-rows keep"), Ok(2));
}

#[test]
fn prefix_must_be_exact_in_unmapped_fields_and_times() {
    for (earlier, input) in [
        ("bed,sex\nA,F\n", "bed,sex\nB,F\nA,M\n"),
        ("service_date\n2026-03-02 08:00\n", "service_date\n2026-03-02 20:00\n2026-03-03 08:00\n"),
    ] {
        MemoryOwner::with_file(earlier, "").assert_refusal(input, "", &["may be repeats"]);
    }
}

#[test]
fn refuses_a_growing_export_that_has_corrected_its_last_row() {
    let mut owner = MemoryOwner::with_file("id,age\nA,30\n", "");
    assert_eq!(owner.load_file("id,age\nA,30\nB,4", ""), Ok(1));
    owner.assert_refusal("id,age\nA,30\nB,41\n", "", &["may be repeats"]);
}

#[test]
fn refuses_a_growing_export_that_other_options_read_differently() {
    let earlier = "service_date,years\n01/02/2026,40\n";
    let input = format!("{earlier}03/04/2026,50\n");
    for (flags, expected) in [
        ("--date-order month-first", "other values"),
        (
            "--date-order day-first --map service_date=service_date --map age=years",
            "without [\"age\"]",
        ),
    ] {
        let mut owner = MemoryOwner::with_file(earlier, "--date-order day-first");
        owner.assert_refusal(&input, flags, &[expected]);
        assert_eq!(owner.load_file(&input, &format!("{flags} --changed-rows skip")), Ok(1));
    }
}

#[test]
fn skipping_never_drops_newly_mapped_values() {
    let mut owner = MemoryOwner::with_file("age\n40\n", "");
    for flags in ["--repeated-rows skip", "--repeated-rows skip-equal"] {
        owner.assert_refusal("age,sex\n40,F\n50,M\n", flags, &["without [\"sex\"]"]);
    }
}

#[test]
fn skip_is_refused_where_identical_and_equal_rows_give_different_results() {
    let (earlier, input) = (format_claims("K1,02,10 K2,02,20"), format_claims("K3,02,10 K2,02,20"));
    for (action, added_count) in [("skip-identical", 1), ("skip-equal", 0)] {
        let mut owner = MemoryOwner::with_file(&earlier, "");
        owner.assert_refusal(&input, "--repeated-rows skip", &["line 2", action]);
        assert_eq!(owner.load_file(&input, &format!("--repeated-rows {action}")), Ok(added_count));
    }
    let mut owner = MemoryOwner::with_file(&earlier, "");
    let renamed = input.replace("claim_id", "number");
    owner.assert_refusal(renamed, "--repeated-rows skip-identical", &["cannot be compared"]);
    owner.is_action_saved = true;
    owner.assert_refusal(format_claims("K3,02,10"), "--repeated-rows skip", &["skip-identical"]);
    assert_eq!(owner.load_file(format_claims("K3,02,20 K2,02,20"), "--repeated-rows skip"), Ok(1));
}

#[test]
fn random_files_are_refused_or_skipped_exactly_as_multisets() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut owner, mut stored_counts) = (MemoryOwner::new(), [0; 80]);
        // A distinct first row keeps every file from being a prefix of another.
        for first_age in 80..100 {
            let (mut input, mut counts) = (format!("age\n{first_age}\n"), [0; 80]);
            for _ in 0..random.random_range(0..8) {
                let age = random.random_range(0..80);
                counts[age] += 1;
                input += &format!("{age}\n");
            }
            let pairs = counts.into_iter().zip(stored_counts);
            let repeated_count: u64 = pairs.map(|(count, stored)| u64::min(count, stored)).sum();
            let mut result = owner.load_file(&input, "");
            if repeated_count > 0 {
                let message = result.unwrap_err();
                assert!(
                    message.contains(&format!(" {repeated_count} of its rows")),
                    "seed {seed}: {message}"
                );
                result = owner.load_file(&input, "--repeated-rows skip");
            }
            assert_eq!(result, Ok(1 + counts.iter().sum::<u64>() - repeated_count), "seed {seed}");
            stored_counts = std::array::from_fn(|age| stored_counts[age].max(counts[age]));
        }
    }
}

#[test]
fn null_in_every_row_of_a_file_differs_from_a_stored_value() {
    for input in ["age,sex\n40,\n50,\n", "{\"age\":40}\n{\"age\":50}\n"] {
        let mut owner = MemoryOwner::with_file("age,sex\n40,F\n50,\n", "");
        owner.assert_refusal(input, "--repeated-rows skip", &["columns that are empty"]);
        assert_eq!(owner.load_file(input, "--repeated-rows skip-equal"), Ok(1), "{input}");
    }
}

#[test]
fn exact_match_does_not_make_changed_columns_comparable() {
    let flags = "--repeated-rows skip-identical";
    let format_file = |name: &str, rows: &str| match name {
        "" => format!("patient,age\n{}", rows.replace(",other", "").replace(",\n", "\n")),
        _ => format!("patient,age,{name}\n{rows}"),
    };
    for (earlier_name, name) in [("", "note"), ("note", ""), ("note", "remark"), ("payer", "")] {
        let earlier = format_file(earlier_name, "A,30,other\nB,40,\nC,50,other\n");
        let input = format_file(name, "B,40,\nC,50,other\nD,60,other\n");
        for (action, added_count) in [("skip", 1), ("keep", 2)] {
            let mut owner = MemoryOwner::with_file(&earlier, flags);
            owner.assert_refusal(&input, flags, &["1 of its rows, from line 3", "other columns"]);
            let flags = owner.add_code(&input, flags, action);
            assert_eq!(owner.load_file(&input, &flags), Ok(added_count));
        }
    }
}

#[test]
fn json_without_a_mapped_key_has_comparable_columns() {
    let earlier = r#"{"id":"A","age":30,"sex":"F"} {"id":"B","age":40} {"id":"C","age":50} "#;
    let mut owner = MemoryOwner::with_file(earlier.replace(' ', "\n"), "");
    let input = r#"{"id":"B","age":40} {"id":"D","age":50} "#.replace(' ', "\n");
    assert_eq!(owner.load_file(input, "--repeated-rows skip-identical"), Ok(1));
}

#[test]
fn row_that_may_differ_only_in_a_pandas_index_is_uncertain() {
    let flags = "--repeated-rows skip-identical";
    for name in ["__index_level_0__", "Unnamed: 0"] {
        let earlier = format!("{name},patient,age\n0,A,30\n2,B,40\n");
        let input = format!("{name},patient,age\n0,B,40\n3,C,50\n");
        for (action, added_count) in [("skip", 1), ("keep", 2)] {
            let mut owner = MemoryOwner::with_file(&earlier, flags);
            owner.assert_refusal(&input, flags, &["1 of its rows, from line 2", "index of pandas"]);
            let flags = owner.add_code(&input, flags, action);
            assert_eq!(owner.load_file(&input, &flags), Ok(added_count));
        }
        let input = format!("{name},patient,age\n2,B,40\n3,C,40\n");
        assert_eq!(MemoryOwner::with_file(&earlier, flags).load_file(input, flags), Ok(1));
    }
}

/// Like [`format_claims`], with the row names that R gives after `rbind(split(...))`.
fn format_named_claims(rows: &str) -> String {
    let rows = rows
        .split(' ')
        .enumerate()
        .map(|(index, row)| format!("east.{index},{}\n", row.replacen(',', ",2026-03-", 1)));
    format!(",{}{}", format_claims(""), String::from_iter(rows))
}

#[test]
fn shifted_row_name_does_not_hide_a_correction() {
    let mut owner = MemoryOwner::with_file(format_named_claims("K1,02,10 K2,02,20"), "");
    owner.assert_refusal(format_named_claims("K2,02,25"), "", &["corrections"]);
}

#[test]
fn shifted_row_names_do_not_hide_identical_rows() {
    let mut owner = MemoryOwner::with_file(format_named_claims("K1,02,10 K2,02,20"), "");
    let input = format_named_claims("K2,02,20 K3,02,10");
    owner.assert_refusal(&input, "--repeated-rows skip", &["from line 3", "skip-identical"]);
    assert_eq!(owner.load_file(&input, "--repeated-rows skip-identical"), Ok(1));
}

#[test]
fn distinct_row_names_do_not_suggest_corrections() {
    let format_rows = |indexes: std::ops::Range<u32>| {
        let rows = indexes.map(|index| format!("V{index},2026-03-02,{index},{}\n", index % 2));
        format!(",service_date,dispense_amount,room\n{}", String::from_iter(rows))
    };
    let mut owner = MemoryOwner::with_file(format_rows(0..1_000), "");
    assert_eq!(owner.load_file(format_rows(1_000..2_000), ""), Ok(1_000));
}

#[test]
fn refuses_a_correction_of_a_text_that_has_a_declared_value() {
    let flags = "--value payer=Aetna=commercial --value payer=Cigna=commercial";
    let format_file = |payer| format!("patient,service_date,payer\nP1,2026-03-02,{payer}\n");
    let mut owner = MemoryOwner::with_file(format_file("Aetna"), flags);
    owner.assert_refusal(format_file("medicare"), flags, &["may be corrections"]);
}
