//! A change of options or of spelling between two loads neither doubles nor loses a record.

use std::ops::Range;

use parquet::data_type::{Int32Type, Int64Type};
use vfq_ingest::repeats::FileProfile;

use crate::fingerprints::write_field;
use crate::owner::MemoryOwner;

const SKIP: &str = "--repeated-rows skip-identical";
const ZONE: &str = "--time-zone America/Los_Angeles";
const DATE_KEY: &str = "--id-column age --id-column service_date";
const CHANGED_OPTIONS: &[&str] = &["other values", "--changed-rows skip"];
const RESPELLED_TIMESTAMPS: &[&str] = &["timestamps cannot be compared"];

/// Returns a file whose dates are all one day earlier in [`ZONE`].
fn format_instants(indexes: Range<usize>) -> String {
    let rows =
        indexes.map(|index| format!("2025-02-{:02}T00:30:00Z,{}\n", 1 + index / 10, index % 90));
    format!("service_date,age\n{}", String::from_iter(rows))
}

fn format_row(column: &str, value: &str) -> String {
    format!("age;{column}\n7;{value}\n")
}

/// Returns the result of loading a stored row again, with the second of its date's `spellings`.
fn load_respelled_row(spellings: [&str; 2], flags: &str) -> Result<u64, String> {
    let [earlier, input] = spellings.map(|time| format_row("service_date", time));
    MemoryOwner::with_file(earlier, flags).load_file(input, flags)
}

/// Asserts that a row is refused, until a code skips it, if its date changes between `spellings`.
#[track_caller]
fn assert_uncertain_repeat(spellings: [&str; 2], flags: &str) {
    let files = spellings.map(|time| format_row("service_date", time));
    for [earlier, input] in [[&files[0], &files[1]], [&files[1], &files[0]]] {
        let mut owner = MemoryOwner::with_file(earlier, flags);
        let flags = owner.add_code(input, flags, "skip");
        assert_eq!(owner.load_file(input, &flags), Ok(0));
    }
}

#[test]
fn refuses_a_grown_file_after_a_change_of_the_time_zone() {
    for (first_row, action) in [(0, ""), (0, "--repeated-rows keep"), (50, SKIP)] {
        for [earlier_zone, zone] in [["", ZONE], [ZONE, ""]] {
            let mut owner = MemoryOwner::with_file(format_instants(0..100), earlier_zone);
            owner.file_name = "export-2.csv";
            let (input, flags) = (format_instants(first_row..150), format!("{zone} {action}"));
            owner.assert_refusal(&input, &flags, CHANGED_OPTIONS);
            assert_eq!(owner.load_file(&input, &format!("{flags} --changed-rows skip")), Ok(50));
            assert_eq!(owner.load_file(format_instants(first_row..160), &flags), Ok(10));
            assert_eq!(owner.load_file(format_instants(160..170), &flags), Ok(10));
            // The new rows were stored with the new zone.
            assert_eq!(
                owner.load_file(format_instants(100..170), &format!("{zone} {SKIP}")),
                Ok(0)
            );
        }
    }
}

#[test]
fn keep_adds_no_grown_file_whose_times_became_local() {
    let flags = format!("{ZONE} --repeated-rows keep");
    let format_rows = |row_count, time| format_instants(0..row_count).replace("T00:30:00Z", time);
    let mut owner = MemoryOwner::with_file(format_rows(100, "T20:30:00Z"), &flags);
    owner.file_name = "export-2.csv";
    let (input, remedy) = (format_rows(150, "T12:30:00"), "--repeated-rows skip-equal");
    owner.assert_refusal(&input, &flags, &["versions of one export", remedy]);
    assert_eq!(owner.load_file(input, &format!("{ZONE} {remedy}")), Ok(50));
    assert_eq!(owner.load_file(format_rows(160, "T12:30:00"), &flags), Ok(10));
}

#[test]
fn key_matches_after_a_change_of_an_option() {
    for (column, value, earlier_option, option) in [
        ("service_date", "03/04/2025", "--date-order day-first", "--date-order month-first"),
        ("service_date", "03/04/2025", "--date-format %d/%m/%Y", "--date-order month-first"),
        ("sex", "1", "--value sex=1=F", "--value sex=1=M"),
        ("ward", "X", "", "--null ward=X"),
        (
            "dispense_amount",
            "0.125",
            "--round dispense_amount=down",
            "--round dispense_amount=half-up",
        ),
    ] {
        let key = format!("--id-column age --id-column {column}");
        let mut owner =
            MemoryOwner::with_file(format_row(column, value), &format!("{key} {earlier_option}"));
        let (input, flags) =
            (format!("age;{column}\n8;{value}\n7;{value}\n"), format!("{key} {option}"));
        let flags = if column == "service_date" {
            owner.assert_refusal(&input, &flags, &["order of day and month"]);
            owner.add_code(&input, &flags, "skip")
        } else {
            owner.assert_refusal(&input, &flags, CHANGED_OPTIONS);
            format!("{flags} --changed-rows skip")
        };
        assert_eq!(owner.load_file(&input, &flags), Ok(1));
    }
}

#[test]
fn earlier_zone_applies_although_the_file_needs_a_new_option() {
    let mut owner = MemoryOwner::with_file("service_date,age\n2025-02-01T00:30:00Z,7\n", "");
    let input = "service_date,age\n2025-02-02T00:30:00Z,?\n2025-02-01T00:30:00Z,7\n";
    owner.assert_refusal(input, &format!("{ZONE} --null age=?"), CHANGED_OPTIONS);
    let field = "int64 service_date (TIMESTAMP(MILLIS,true))";
    owner.assert_refusal(write_field::<Int64Type>(field, 1_738_369_800_000), ZONE, CHANGED_OPTIONS);
}

#[test]
fn row_matches_although_an_earlier_release_ignored_its_zone() {
    // The profiles and hashes that commit b899c76 stored, with the written dates, for days 3 and 4.
    let loads = [
        (
            SKIP,
            "Mar DD 02:30:00 2025 UTC",
            "%b%t%d%t%T%t%Y%t%Z",
            "7666712d736f757263650600000200050400029185ecd5e2e2b680e401a990e39db7b5b187b901000101\
            13416d65726963612f4c6f735f416e67656c657300011225622574256425742554257425592574255a00\
            00000001000000dfe969159069b2c9719ac791f46350da38b810d8883b68e66db1f875ac50535b",
            [10139687712668628319, 11804980558306340480],
        ),
        (
            DATE_KEY,
            "UTC 2025-03-DD 02:30",
            "%Z%t%F%t%R",
            "7666712d736f7572636506000002000501a799eea3e4a681ab77029185ecd5e2e2b680e401ea9abd9bd6\
            c7e1e5bb0100010113416d65726963612f4c6f735f416e67656c657300010a255a257425462574255200\
            000000010001a5cde9b6fab784c6b80101000fae48c1005e02b97252eba200e3997e09b000d8ae455aea\
            91a2acd66fe8e43b",
            [17342364391804289025, 3210964453357700171],
        ),
    ];
    for (mode, time, format, summary, hashes) in loads {
        let format_days = |days: Range<usize>| {
            let rows = days
                .map(|day| format!("{};{}\n", day + 3, time.replace("DD", &format!("{day:02}"))));
            format!("age;service_date\n{}", String::from_iter(rows))
        };
        let flags = format!("{mode} --date-format {format}");
        let mut owner = MemoryOwner::with_file(format_days(3..5), &flags);
        let profile = FileProfile::decode(&hex::decode(summary).unwrap()).unwrap();
        (owner.loads[0].0.profile, owner.batches[0].2) = (Some(profile), hashes.into());
        let flags = format!("{flags} {ZONE}");
        owner.assert_refusal(format_days(4..7), &flags, CHANGED_OPTIONS);
        let skip_flags = format!("{flags} --changed-rows skip");
        assert_eq!(owner.load_file(format_days(4..7), &skip_flags), Ok(2));
        assert_eq!(owner.load_file(format_days(5..9), &flags), Ok(2));
    }
}

#[test]
fn earlier_options_apply_only_to_the_loads_that_had_them() {
    let flags =
        ["day-first", "month-first"].map(|order| format!("{DATE_KEY} --date-order {order}"));
    let mut owner = MemoryOwner::with_file(format_row("service_date", "01/02/2025"), &flags[0]);
    for date in ["03/04/2025", "04/03/2025", "04/13/2025"] {
        assert_eq!(owner.load_file(format_row("service_date", date), &flags[1]), Ok(1));
    }
}

#[test]
fn local_time_is_not_compared_with_a_time_in_utc() {
    for column in ["service_date", "created"] {
        for mode in [SKIP, &format!("--id-column {column}")] {
            let flags = format!("{mode} {ZONE}");
            let [utc, same_instant, same_digits] = ["18:00:00Z", "10:00:00", "18:00:00"]
                .map(|time| format_row(column, &format!("2025-03-01T{time}")));
            for [earlier, input] in
                [[&same_digits, &utc], [&utc, &same_digits], [&same_instant, &utc]]
            {
                let mut owner = MemoryOwner::with_file(earlier, &flags);
                owner.assert_refusal(input, &flags, RESPELLED_TIMESTAMPS);
                assert_eq!(owner.load_file(input.replace("7;2025", "8;2026"), &flags), Ok(1));
                for (action, expected_count) in [("skip", 0), ("keep", 1)] {
                    let flags = owner.add_code(input, &flags, action);
                    assert_eq!(owner.load_file(input, &flags), Ok(expected_count));
                }
            }
        }
    }
}

#[test]
fn local_parquet_timestamp_matches_its_text_in_a_time_zone() {
    let flags = format!("{SKIP} {ZONE}");
    for column in ["service_date", "created"] {
        let mut owner = MemoryOwner::with_file(format_row(column, "2025-02-01 00:30:00"), &flags);
        let field = format!("int64 {column} (TIMESTAMP(MILLIS,false))");
        assert_eq!(
            owner.load_file(write_field::<Int64Type>(&field, 1_738_369_800_000), &flags),
            Ok(0)
        );
    }
}

#[test]
fn timestamp_outside_the_key_may_change_its_spelling() {
    let flags = format!("--id-column age {ZONE}");
    let mut owner = MemoryOwner::with_file(format_row("service_date", "2025-03-01 10:00"), &flags);
    assert_eq!(owner.load_file(format_row("service_date", "2025-03-01T18:00Z"), &flags), Ok(0));
}

#[test]
fn refuses_to_compare_an_ambiguous_offset_with_another_spelling() {
    for time in ["16:30:00-08", "16:30:00-0800", "16:30-08:00"] {
        for flags in [SKIP, "--id-column created"] {
            let files = [&format!("2025-01-31 {time}"), "2025-02-01T00:30:00Z"]
                .map(|value| format_row("created", value));
            for [earlier, input] in [[&files[0], &files[1]], [&files[1], &files[0]]] {
                MemoryOwner::with_file(earlier, flags).assert_refusal(
                    input,
                    flags,
                    RESPELLED_TIMESTAMPS,
                );
            }
        }
    }
}

#[test]
fn only_a_code_equates_a_mapped_midnight_with_its_instant_in_utc() {
    let flags = format!("--id-column service_date {ZONE}");
    let mut owner = MemoryOwner::with_file(
        "age,service_date\n6,2025-02-27\n7,2025-03-01T00:00:00-08:00\n",
        &flags,
    );
    let input = format_row("service_date", "2025-03-01T08:00:00Z");
    owner.assert_refusal(&input, &flags, RESPELLED_TIMESTAMPS);
    for action in ["skip", "skip-equal", "keep"] {
        let flags = format!("{flags} --repeated-rows {action}");
        owner.assert_refusal(&input, &flags, RESPELLED_TIMESTAMPS);
    }
    let flags = owner.add_code(&input, &flags, "skip");
    assert_eq!(owner.load_file(&input, &flags), Ok(0));
}

#[test]
fn refuses_a_row_that_differs_only_in_the_spelling_of_a_number_or_boolean() {
    let format_fee = |value| format_row("fee", value).into_bytes();
    let parquet = write_field::<Int32Type>("int32 fee (DECIMAL(9,2))", 1_250);
    let texts = [["12,5", "12.50"], ["3.0", "3"], ["0.00", "0"], ["True", "true"], ["f", "FALSE"]];
    for files in
        texts.map(|pair| pair.map(format_fee)).into_iter().chain([[format_fee("12.50"), parquet]])
    {
        for [earlier, input] in [[&files[0], &files[1]], [&files[1], &files[0]]] {
            let mut owner = MemoryOwner::with_file(earlier, "");
            owner.assert_refusal(input, SKIP, &["only in the spelling"]);
            assert_eq!(owner.load_file(format_fee("125.0"), SKIP), Ok(1));
            assert_eq!(owner.load_file(input, "--repeated-rows skip-equal"), Ok(0));
        }
    }
}

#[test]
fn codes_that_are_equal_as_numbers_stay_distinct() {
    let mut owner = MemoryOwner::with_file("age,code\n6,1\n7,250.1\n", "");
    assert_eq!(owner.load_file("age,code\n7,250.1\n7,250.10\n", SKIP), Ok(1));
    assert_eq!(owner.load_file("age,code\n7,250.10\n7,250.1\n", SKIP), Ok(0));
}

#[test]
#[should_panic(expected = "known issue: in a mixed column, a local time is compared as UTC")]
fn known_issue_local_time_differs_from_that_time_in_utc() {
    let flags = format!("{SKIP} {ZONE}");
    let earlier = "age,service_date\n6,2025-03-01T17:00:00Z\n7,2025-03-01 18:00:00\n";
    let result = MemoryOwner::with_file(earlier, &flags)
        .load_file(format_row("service_date", "2025-03-01T18:00:00Z"), &flags);
    assert_ne!(result, Ok(0), "known issue: in a mixed column, a local time is compared as UTC");
}

#[test]
fn mapped_utc_midnight_matches_its_instant_in_another_offset() {
    for flags in [SKIP, DATE_KEY] {
        assert_uncertain_repeat(["2025-03-01T00:00:00Z", "2025-03-01T09:00:00+09:00"], flags);
    }
}

#[test]
fn mapped_utc_time_matches_after_it_gains_or_loses_its_z() {
    let key = format!("{DATE_KEY} --changed-rows skip");
    let [keep, skip_equal] = ["--repeated-rows keep", "--repeated-rows skip-equal"];
    for (mode, first_row) in [(SKIP, 5), (&key, 5), (skip_equal, 5), (keep, 0)] {
        for [earlier_suffix, suffix] in [["", "Z"], ["Z", ""]] {
            // The rows of the second day have the same date in both zones.
            let format_rows = |indexes, suffix| {
                format_instants(indexes).replace("02T00", "02T20").replace('Z', suffix)
            };
            let flags = format!("{mode} {ZONE}");
            let mut owner = MemoryOwner::with_file(format_rows(0..30, earlier_suffix), &flags);
            owner.file_name = "export-2.csv";
            let input = format_rows(first_row..35, suffix);
            let flags = owner.add_code(&input, &flags, "skip");
            assert_eq!(owner.load_file(input, &flags), Ok(5), "{mode}, {suffix:?}");
            assert_eq!(owner.load_file(format_rows(first_row..42, suffix), &flags), Ok(7));
        }
    }
}

#[test]
fn mapped_midnight_matches_after_it_gains_its_z() {
    let format_days = |days: Range<usize>, suffix: &str| {
        let rows = days.map(|day| format!("P{day},2025-03-{day:02}T00:00:00{suffix}\n"));
        format!("patient,service_date\n{}", String::from_iter(rows))
    };
    for flags in list_job_flags().map(|flags| format!("{flags} --changed-rows skip")) {
        for [earlier_suffix, suffix] in [["", "Z"], ["Z", ""]] {
            let mut owner = MemoryOwner::with_file(format_days(1..10, earlier_suffix), &flags);
            let input = format_days(5..12, suffix);
            // A key finds the dates that a zone has shifted without a code.
            let flags = match flags.contains(SKIP) || suffix.is_empty() {
                true => owner.add_code(&input, &flags, "skip"),
                false => flags.clone(),
            };
            assert_eq!(owner.load_file(input, &flags), Ok(2), "{flags}, {suffix:?}");
            assert_eq!(owner.load_file(format_days(10..15, suffix), &flags), Ok(3));
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a bare date is not read as a midnight in UTC")]
fn known_issue_utc_midnight_matches_its_bare_date() {
    let result =
        load_respelled_row(["2025-03-01T00:00:00Z", "2025-03-01"], &format!("{SKIP} {ZONE}"));
    assert_ne!(result, Ok(1), "known issue: a bare date is not read as a midnight in UTC");
}

#[test]
fn mapped_time_matches_in_a_non_iso_spelling_without_a_key() {
    for other in
        ["2025-03-21 12:30:00", "03/21/2025 12:30:00", "03/21/2025 12:30 PM", "21/03/2025 12:30"]
    {
        assert_uncertain_repeat([other, "03/21/2025 12:30"], SKIP);
    }
    let [earlier, input] =
        ["3/21/2025 9:30", "3/21/2025 12:30"].map(|time| format_row("service_date", time));
    assert_eq!(MemoryOwner::with_file(earlier, SKIP).load_file(input, SKIP), Ok(1));
}

#[test]
fn mapped_non_iso_time_matches_without_its_leading_zeros() {
    let flags = format!("{SKIP} --date-order month-first");
    let times = ["03/04/2025 09:05", "3/4/2025 9:05", "03/04/2025 9:05", "3/4/2025 09:05"];
    for earlier in times {
        for time in times {
            let mut owner = MemoryOwner::with_file(format_row("service_date", earlier), &flags);
            assert_eq!(owner.load_file(format_row("service_date", time), &flags), Ok(0));
            let input = format!("age;service_date\n7;3/4/2025 9:50\n7;{time}\n7;{time}\n");
            assert_eq!(owner.load_file(input, &flags), Ok(2));
        }
    }
}

#[test]
fn named_row_matches_although_its_time_lost_its_leading_zeros() {
    let mut owner = MemoryOwner::with_file(",service_date\nA7,03/21/2025 09:30\n", SKIP);
    assert_eq!(owner.load_file(",service_date\nA7,3/21/2025 9:30\n", SKIP), Ok(0));
}

#[test]
fn respelled_number_is_uncertain_although_its_time_lost_its_leading_zeros() {
    let mut owner = MemoryOwner::with_file("service_date,fee\n03/21/2025 09:30,12.50\n", SKIP);
    let input = "service_date,fee\n3/21/2025 9:30,12.5\n";
    owner.assert_refusal(input, SKIP, &["only in the spelling"]);
}

#[test]
fn keep_adds_no_grown_file_whose_times_lost_their_leading_zeros() {
    let (earlier, flags) =
        ("service_date\n03/21/2025 09:30\n03/22/2025 10:30\n", "--repeated-rows keep");
    let input = "service_date\n3/21/2025 9:30\n3/22/2025 10:30\n3/23/2025 8:30\n";
    MemoryOwner::with_file(earlier, flags).assert_refusal(
        input,
        flags,
        &["versions of one export"],
    );
}

#[test]
#[should_panic(expected = "known issue: without a key, a mapped non-ISO time is compared as text")]
fn known_issue_mapped_non_iso_time_matches_with_other_separators() {
    let result = load_respelled_row(["03-21-2025 09:30", "03/21/2025 09:30"], SKIP);
    assert_ne!(
        result,
        Ok(1),
        "known issue: without a key, a mapped non-ISO time is compared as text"
    );
}

#[test]
#[should_panic(expected = "known issue: the name of a zone is hashed as text")]
fn known_issue_time_matches_after_it_loses_its_zone_name() {
    let result = load_respelled_row(["2025-03-21 09:30:00 PDT", "2025-03-21 09:30:00"], DATE_KEY);
    assert_ne!(result, Ok(1), "known issue: the name of a zone is hashed as text");
}

#[test]
#[should_panic(expected = "known issue: a truncated time is another key")]
fn known_issue_key_matches_after_its_time_loses_its_seconds() {
    let result = load_respelled_row(["03/21/2025 09:30:15", "03/21/2025 09:30"], DATE_KEY);
    assert_ne!(result, Ok(1), "known issue: a truncated time is another key");
}

#[test]
#[should_panic(expected = "known issue: a time without an offset is compared as UTC")]
fn known_issue_local_time_matches_its_instant_without_a_time_zone() {
    let result = load_respelled_row(["2025-03-21 09:30:00", "2025-03-21T16:30:00Z"], SKIP);
    assert_ne!(result, Ok(1), "known issue: a time without an offset is compared as UTC");
}

#[test]
#[should_panic(expected = "known issue: a key's hash depends on the text after its time")]
fn known_issue_key_matches_after_its_year_moves_before_its_time() {
    let earlier = format_row("service_date", "Mar 21 16:30:00 UTC 2025");
    let flags = format!("{DATE_KEY} --date-format %b%t%d%t%T%t%Z%t%Y");
    let result = MemoryOwner::with_file(earlier, &flags)
        .load_file(format_row("service_date", "2025-03-21T16:30:00Z"), DATE_KEY);
    assert_ne!(result, Ok(1), "known issue: a key's hash depends on the text after its time");
}

#[test]
fn respelled_time_matches_under_the_earlier_time_zone() {
    let mut owner = MemoryOwner::with_file(format_instants(0..20), SKIP);
    let input = format_instants(10..30).replace("T00:30:00Z", "_0030+0000");
    let flags = format!("{SKIP} {ZONE} --date-format %F_%H%M%z --changed-rows skip");
    let flags = owner.add_code(&input, &flags, "skip");
    assert_eq!(owner.load_file(input, &flags), Ok(10));
}

/// Returns one record for each of `hours` since 14 January, whose only mapped value is its date.
fn format_hours(hours: impl Iterator<Item = usize>, suffix: &str) -> String {
    let rows = hours
        .map(|hour| format!("P{hour},2025-01-{}T{:02}:30:15{suffix}\n", 14 + hour / 24, hour % 24));
    format!("patient,service_date\n{}", String::from_iter(rows))
}

/// Returns the flags of a job in [`ZONE`] without a key, and of one with a key.
fn list_job_flags() -> [String; 2] {
    [SKIP, "--id-column patient --id-column service_date"].map(|mode| format!("{mode} {ZONE}"))
}

#[test]
fn code_applies_only_to_the_rows_of_its_error() {
    for flags in list_job_flags() {
        for (action, expected_count) in [("skip", 6), ("keep", 12)] {
            let mut owner = MemoryOwner::with_file(format_hours(0..6, ""), &flags);
            let [input, other] = [0..12, 12..18].map(|hours| format_hours(hours, "-08:00"));
            let flags = owner.add_code(&input, &flags, action);
            owner.assert_refusal(&other, &flags, RESPELLED_TIMESTAMPS);
            assert_eq!(owner.load_file(input, &flags), Ok(expected_count));
            let flags = owner.add_code(&other, &flags, "keep");
            assert_eq!(owner.load_file(other, &flags), Ok(6));
        }
    }
}

#[test]
fn row_with_an_exact_match_takes_no_second_stored_row() {
    for mut flags in list_job_flags() {
        let mut owner = MemoryOwner::with_file(format_hours(12..84, ""), &flags);
        for start in [36, 60] {
            let input = format_hours(start..start + 72, "-08:00");
            flags = owner.add_code(&input, &flags, "skip");
            assert_eq!(owner.load_file(input, &flags), Ok(24));
        }
        assert_eq!(owner.load_file(format_hours(84..156, "-08:00"), &flags), Ok(24));
    }
}

#[test]
fn skip_code_stays_valid_for_a_cumulative_file_in_descending_order() {
    for flags in list_job_flags() {
        let mut owner = MemoryOwner::with_file(format_hours((0..36).rev(), ""), &flags);
        let inputs = [60, 84].map(|end| format_hours((0..end).rev(), "-08:00"));
        let flags = owner.add_code(&inputs[0], &flags, "skip");
        for input in inputs {
            assert_eq!(owner.load_file(input, &flags), Ok(24));
        }
    }
}

#[test]
fn row_with_an_exact_match_is_not_uncertain() {
    for flags in list_job_flags() {
        // The times with `Z` also have the hashes of the local times.
        for (hours, suffix) in [(12..18, "-08:00"), (8..12, "Z")] {
            let mut owner = MemoryOwner::with_file(format_hours(8..12, ""), &flags);
            let input = format_hours(hours.clone(), suffix);
            let flags = owner.add_code(&input, &flags, "keep");
            assert_eq!(owner.load_file(input, &flags), Ok(hours.len() as u64));
            let input = format_hours(hours.skip(1).chain(60..65), suffix);
            assert_eq!(owner.load_file(input, &flags), Ok(5));
        }
    }
}

#[test]
fn exact_match_is_certain_although_its_load_can_miss_matches() {
    for flags in list_job_flags() {
        let mut owner = MemoryOwner::with_file(format_hours(8..12, ""), &flags);
        assert_eq!(owner.load_file(format_hours(60..61, "Z"), &flags), Ok(1));
        let input =
            "patient,service_date\nP60,2025-01-16T04:30:15-08:00\nP0,2025-01-20T00:00:00-08:00\n";
        assert_eq!(owner.load_file(input, &flags), Ok(1));
    }
}

#[test]
fn stored_row_matches_once_after_a_change_of_both_zone_and_spelling() {
    let mut owner = MemoryOwner::with_file(format_hours(12..84, "Z"), SKIP);
    let mut flags = format!("{SKIP} {ZONE} --date-format %F_%H%M%S%z");
    for start in [36, 60] {
        let input = format_hours(start..start + 72, "+0000").replace(':', "").replace('T', "_");
        // The rows whose date the zone changes have their own error.
        for _ in 0..2 {
            flags = owner.add_code(&input, &flags, "skip");
        }
        assert_eq!(owner.load_file(input, &flags), Ok(24));
    }
}

#[test]
#[should_panic(expected = "known issue: an unchanged export can change its kinds of timestamp")]
fn known_issue_export_that_omits_zero_seconds_needs_no_code() {
    let earlier = "patient,service_date\nP1,01/16/2025 02:30:15\n";
    let input = "patient,service_date\nP2,01/16/2025 03:30\nP3,01/16/2025 04:30:15\n";
    let result = MemoryOwner::with_file(earlier, SKIP).load_file(input, SKIP);
    assert_eq!(result, Ok(2), "known issue: an unchanged export can change its kinds of timestamp");
}

#[test]
fn time_matches_after_it_loses_its_colons() {
    for (zone, code_count) in [("", 1), (ZONE, 2)] {
        let mut owner = MemoryOwner::with_file(format_hours(12..84, "Z"), SKIP);
        let input = format_hours(36..108, "+0000").replace(':', "");
        let mut flags = format!("{SKIP} {zone} --date-format %FT%H%M%S%z");
        for _ in 0..code_count {
            flags = owner.add_code(&input, &flags, "skip");
        }
        assert_eq!(owner.load_file(&input, &flags), Ok(24));
    }
}
