//! A file is compared with the loads that had other options, whatever else the job declares.

use std::ops::Range;

use crate::owner::MemoryOwner;

const DATE_KEY: &str = "--id-column patient --id-column service_date";
const SKIP_CHANGED: &str = "--changed-rows skip";
const SKIP_IDENTICAL: &str = "--repeated-rows skip-identical";
const CHANGED_ORDER: &[&str] = &["order of day and month"];
const ORDER_OPTIONS: [[&str; 2]; 2] = [
    ["--date-order month-first", "--date-order day-first"],
    ["--date-format %m/%d/%Y", "--date-format %d/%m/%Y"],
];

/// Returns an owner that has loaded `input` under a name that the next file does not have.
fn create_owner(input: &str, flags: &str) -> MemoryOwner {
    MemoryOwner { file_name: "export-2.csv", ..MemoryOwner::with_file(input, flags) }
}

/// Returns one patient's visits, with each of `days` in place of the `D` in `pattern`.
fn format_visits(pattern: &str, days: Range<usize>) -> String {
    let rows = days.map(|day| format!("P1,{},7\n", pattern.replace('D', &format!("{day:02}"))));
    format!("patient,service_date,age\n{}", String::from_iter(rows))
}

#[test]
fn changed_rows_does_not_skip_new_records_in_another_date_order() {
    for [earlier_order, order] in ORDER_OPTIONS {
        for key in [DATE_KEY, ""] {
            let earlier = format_visits("03/D/2025", 1..32);
            let mut owner = create_owner(&earlier, &format!("{key} {earlier_order}"));
            let input = format_visits("D/04/2025", 3..4);
            let flags = format!("{key} {order} {SKIP_CHANGED}");
            owner.assert_refusal(&input, &flags, CHANGED_ORDER);
            owner.is_action_saved = true;
            owner.assert_refusal(&input, &format!("{flags} --repeated-rows skip"), CHANGED_ORDER);
            owner.is_action_saved = false;
            let flags = owner.add_code(&input, &flags, "keep");
            assert_eq!(owner.load_file(&input, &flags), Ok(1));
        }
    }
}

#[test]
fn export_with_days_above_12_may_change_its_date_order() {
    for [earlier_order, order] in ORDER_OPTIONS.into_iter().chain([["", ""]]) {
        for mode in [DATE_KEY, SKIP_IDENTICAL, &format!("{SKIP_IDENTICAL} {SKIP_CHANGED}")] {
            let earlier = format_visits("03/D/2025", 1..32);
            let mut owner = create_owner(&earlier, &format!("{mode} {earlier_order}"));
            let input = format_visits("D/03/2025", 25..32) + "P1,03/04/2025,7\n";
            assert_eq!(owner.load_file(input, &format!("{mode} {order}")), Ok(1));
        }
    }
}

#[test]
fn keep_with_a_key_does_not_add_the_overlap_of_a_corrected_date_order() {
    let flags = format!("{DATE_KEY} --repeated-rows keep --date-order");
    let mut owner =
        create_owner(&format_visits("D/03/2025", 1..9), &format!("{flags} month-first"));
    for action in ["", SKIP_CHANGED] {
        let flags = format!("{flags} day-first {action}");
        owner.assert_refusal(format_visits("D/03/2025", 5..13), &flags, CHANGED_ORDER);
    }
}

#[test]
fn corrected_date_order_matches_after_a_load_with_a_day_above_12() {
    let [earlier_flags, flags] = ORDER_OPTIONS[0].map(|order| format!("{DATE_KEY} {order}"));
    let mut owner = create_owner(&format_visits("02/D/2025", 20..25), &earlier_flags);
    let swapped = format_visits("D/03/2025", 1..11) + "P1,,7\n";
    assert_eq!(owner.load_file(swapped, &earlier_flags), Ok(11));
    owner.file_name = "export-3.csv";
    let input = format_visits("D/03/2025", 6..16);
    let flags = owner.add_code(&input, &flags, "skip");
    assert_eq!(owner.load_file(input, &flags), Ok(5));
    let input = format_visits("D/03/2025", 8..18);
    let flags = owner.add_code(&input, &flags, "skip");
    assert_eq!(owner.load_file(input, &flags), Ok(2));
}

#[test]
fn earlier_date_order_applies_although_a_day_exceeds_12() {
    for [earlier_order, order] in ORDER_OPTIONS {
        for key in [DATE_KEY, ""] {
            let earlier = format_visits("D/03/2025", 1..11);
            let mut owner = create_owner(&earlier, &format!("{key} {earlier_order}"));
            let input = format_visits("D/03/2025", 6..16);
            let flags = format!("{key} {order} --repeated-rows skip");
            owner.assert_refusal(&input, &flags, CHANGED_ORDER);
            let flags = owner.add_code(&input, &flags, "skip");
            assert_eq!(owner.load_file(&input, &flags), Ok(5));
        }
    }
}

#[test]
fn constant_flags_keep_new_records_in_another_date_order() {
    for action in ["skip", "skip-identical", "skip-equal"] {
        for has_load_id in [false, true] {
            let flags = format!("--repeated-rows {action} {SKIP_CHANGED}");
            let owner = create_owner(&format_visits("03/D/2025", 1..32), &flags);
            let mut owner = MemoryOwner { has_load_id, ..owner };
            let input = format_visits("D/04/2025", 3..4);
            let flags = owner.add_code(&input, &format!("{flags} --date-order day-first"), "keep");
            assert_eq!(owner.load_file(input, &flags), Ok(1));
        }
    }
}

#[test]
fn byte_prefix_with_fewer_rows_omits_no_new_record() {
    let format_file = |month_count: usize| {
        let months = (1..=month_count).map(|month| {
            let rows = (1..=10).map(|day| format!("C{month}-{day},2025-{month:02}-{day:02},30\n"));
            format!("{}Total for month {month},,300\n", String::from_iter(rows))
        });
        format!("claim,service_date,dispense_amount\n{}", String::from_iter(months))
    };
    for mode in ["--id-column claim", "--repeated-rows keep", ""] {
        let mut owner =
            MemoryOwner::with_file(format_file(3), &format!("{mode} --totals-rows keep"));
        let flags = format!("{mode} --totals-rows skip");
        owner.assert_refusal(format_file(4), &flags, &[SKIP_CHANGED]);
        assert_eq!(owner.load_file(format_file(4), &format!("{flags} {SKIP_CHANGED}")), Ok(10));
        assert_eq!(owner.load_file(format_file(5), &flags), Ok(10));
    }
}

#[test]
fn bare_carriage_return_does_not_shorten_a_byte_prefix() {
    let earlier = "age,note\n1,\"a\rb\"\n99,c\n3,d\n";
    let flags = format!("--repeated-rows keep --null age=99 {SKIP_CHANGED}");
    let mut owner = MemoryOwner::with_file(earlier, "--map days_supply=age");
    assert_eq!(owner.load_file(format!("{earlier}4,e\n"), &flags), Ok(1));
}

#[test]
fn keep_omits_the_unchanged_rows_of_a_prefix_with_other_options() {
    let mut owner = create_owner("age,days_supply\n1,5\n2,99\n3,5\n", "");
    // The delimiter differs, so that the bytes do not identify the prefix.
    let input = "age;days_supply\n1;5\n2;99\n3;5\n4;5\n";
    let flags = "--repeated-rows keep --null days_supply=99";
    owner.assert_refusal(input, flags, &[SKIP_CHANGED]);
    assert_eq!(owner.load_file(input, &format!("{flags} {SKIP_CHANGED}")), Ok(1));
}

#[test]
fn skip_equal_ignores_unmapped_fields_under_earlier_options() {
    let mut owner = create_owner("batch,age,days_supply\nB1,1,5\nB1,2,99\nB1,3,5\n", "");
    let input = "batch,age,days_supply\nB2,2,99\nB2,3,5\nB2,2,99\nB2,4,99\n";
    let flags = "--repeated-rows skip-equal --null days_supply=99";
    owner.assert_refusal(input, flags, &[SKIP_CHANGED]);
    assert_eq!(owner.load_file(input, &format!("{flags} {SKIP_CHANGED}")), Ok(2));
}

#[test]
fn new_source_is_compared_under_the_options_of_loads_without_a_source() {
    let format_file = |days: Range<usize>, age: usize| {
        let rows = days.map(|day| format!("P{day},2025-05-{day:02}T22:00:00Z,{age}\n"));
        format!("patient,service_date,age\n{}", String::from_iter(rows))
    };
    for mode in [DATE_KEY, "--id-column patient", "--repeated-rows skip-identical"] {
        let mut owner = create_owner(&format_file(1..11, 7), mode);
        let flags = format!("{mode} --source ehr --time-zone Australia/Sydney");
        owner.assert_refusal(format_file(6..16, 7), &flags, &["loaded without --source"]);
        // Another system has the same keys with other values.
        assert_eq!(owner.load_file(format_file(6..16, 8), &flags), Ok(10));
        assert_eq!(owner.load_file(format_file(7..17, 8), &flags), Ok(1));
    }
}

#[test]
fn keep_adds_no_grown_file_that_has_fewer_rows() {
    let earlier = "claim,service_date,dispense_amount\nC1,2025-01-01,30\nC2,2025-01-02,30\nSubtotal,,60\n\
        C3,2025-02-01,30\nC4,2025-02-02,30\nSubtotal,,60\n";
    let flags = format!("--repeated-rows keep {SKIP_CHANGED} --totals-rows");
    let result = create_owner(earlier, &format!("{flags} keep"))
        .load_file(format!("{earlier}C5,2025-03-01,30\n"), &format!("{flags} skip"));
    assert_eq!(result, Ok(1));
}

#[test]
fn byte_prefix_is_found_with_every_line_break() {
    let earlier = "claim,age,years\nC1,1,4\nC2,2,5\nSubtotal,3,9\n";
    for line_break in ["\n", "\r\n", "\r\r\n", "\n\r", "\r"] {
        let [earlier, input] =
            ["", "C3,3,6\nC4,4,7\n"].map(|rows| [earlier, rows].concat().replace('\n', line_break));
        let mut owner = create_owner(&earlier, "--totals-rows keep");
        let flags = "--repeated-rows keep --totals-rows skip --map age=years --changed-rows skip";
        assert_eq!(owner.load_file(input, flags), Ok(2), "{line_break:?}");
    }
}
