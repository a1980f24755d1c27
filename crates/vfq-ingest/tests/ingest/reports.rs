//! The headings and subtotals of a report are never stored as records, whatever their labels.

use crate::support::*;

const HEADER: &str = "claim,service_date,diagnosis_code,dispense_amount\n";

/// Returns `count` records whose amounts are 10, 11 and so on.
fn format_group(count: usize) -> String {
    (0..count).map(|index| format!("K{index},2025-03-01,E11.9,{}\n", 10 + index)).collect()
}

fn assert_refused_until_kept(rows: String, line: u64) {
    let input = format!("{HEADER}{rows}");
    assert_error(&input, &[&format!("line {line}"), "--totals-rows keep"]);
    assert_eq!(load_values(input, "--totals-rows keep").unwrap().len(), rows.lines().count());
}

#[test]
fn refuses_subtotals_without_a_known_label() {
    let (group, single) = (format_group(3), format_group(1));
    for start in [",,", "Zwischensumme,,", ",2025-03-01,", "K9,,E11.9"] {
        let rows = format!("{group}{start},33\n{group}{start},33\n{group}");
        assert_refused_until_kept(rows, 5);
    }
    assert_refused_until_kept(format!("{single},,,10\n{group},,,33\n{single}"), 3);
    assert_refused_until_kept(format!("{},,,108\n{}", format_group(8), format_group(40)), 10);
    let input = format!("{HEADER}{group},,,33\n{group},,,33\n");
    assert!(load_values(input, "--footer-lines 1").unwrap_err().contains("line 5"));
}

#[test]
fn refuses_subtotals_above_their_groups_beside_nulls_and_on_two_levels() {
    let group = format_group(4);
    assert_refused_until_kept(format!("Ward 1,,,46\n{group}").repeat(2), 2);
    assert_refused_until_kept(format!("K5,2025-03-01,,4\n{group},2025-03-01,,50\n").repeat(2), 7);
    assert_refused_until_kept(format!("{group},2025-03-01,E11.9,46\n").repeat(2), 6);
    let inner_groups = format!(",2025-03-01,E11.9,46\n{group}").repeat(2);
    assert_refused_until_kept(format!(",2025-03-01,,92\n{inner_groups}").repeat(2), 2);
}

#[test]
fn refuses_a_first_row_that_alone_lacks_dates_and_codes() {
    assert_refused_until_kept(format!(",,,108\n{}", format_group(8)), 2);
    let objects = "{\"id\":1,\"service_date\":\"2025-03-01\",\"age\":5}\n".repeat(8);
    assert_error(format!("{{\"record_count\":8}}\n{objects}"), &["line 1", "may be a header"]);
}

#[test]
fn refuses_headings_and_page_numbers() {
    for group in [format_group(2), "Ada Lovelace,2025-03-01,I10,5\n".repeat(2)] {
        assert_refused_until_kept(format!("Ward 1,,,\n{group}Ward 2,,,\n{group}"), 2);
        assert_refused_until_kept(format!("{group}Page 1 of 2,,,\n{group}"), 4);
    }
    for heading in ["Cardiology", "1 March 2025"] {
        assert_refused_until_kept(format!("{heading},,,\n{}", format_group(2)).repeat(2), 2);
    }
}

#[test]
fn refuses_a_heading_after_a_record_without_a_mapped_field() {
    assert_refused_until_kept(format!("K7,,,\nWard 1,,,\n{}", format_group(2)), 3);
    let input = "claim,note,age\nK1,,5\n,recheck,\nPage 2,,\nK2,recheck,6\nK3,,7\n";
    assert_error(input, &["line 4", "may be a header"]);
    assert_eq!(load_values(input.replace("Page 2", "K4"), "").unwrap().len(), 5);
}

#[test]
fn loads_sparse_records_and_coincidental_sums() {
    let group = format_group(12);
    for rows in [
        format!("{}K7,,,21\n{group}", format_group(2)),
        format!("K7,,,5\n{group}K8,,,\n{group}"),
        format!("K7,,,5\n{}", format_group(3)),
        "K1,2025-03-01,I10,10\nK2,2025-03-01,I10,20\nK3,2025-03-01,I10,30\n".repeat(9),
        "K1,2025-03-01,I10,30\nK2,2025-03-01,,30\n".repeat(9),
        "K1,2025-03-01,I10,30\n".repeat(3) + "K2,2025-03-01,,90\nK3,2025-03-01,I10,30\n",
        "K1,2025-03-01,I10,30\nK2,2025-03-01,I10,-30\n".repeat(9)
            + "K3,2025-03-01,I10,7\nK4,,I10,7\n"
            + &group,
        "Bed 1,2025-03-01,I10,5\nBed 2,,,\nBed 3,2025-03-01,I10,7\n".into(),
    ] {
        let loaded = load_values(format!("{HEADER}{rows}"), "");
        assert_eq!(loaded.map(|loaded| loaded.len()), Ok(rows.lines().count()), "{rows}");
    }
    let input = "claim,note,age\nK1,,5\nK2,recheck in 2 weeks,\nK3,,7\n";
    assert_eq!(load_values(input, "").unwrap().len(), 3);
}

#[test]
fn skips_a_row_that_fills_every_column_only_if_it_holds_a_sum() {
    let load_rows = |amount| {
        let rows =
            format!("partial,2025-03-01,10\nleft,2025-03-01,20\nTotal,2025-03-01,{amount}\n");
        load_values(format!("extent,service_date,dispense_amount\n{rows}"), "--totals-rows skip")
    };
    assert_eq!(load_rows(30).unwrap().len(), 2);
    assert!(load_rows(25).unwrap_err().contains("line 4"));
}

#[test]
fn refuses_a_heading_that_equals_a_field() {
    // Only `ward` is an attribute.
    for (column, first, second) in
        [("ward", "Ward 1", "Ward 2"), ("unit", "Unit 1", "Unit 2"), ("unit", "Burns", "Oncology")]
    {
        let input =
            format!("{column},age,sex\n{first},,\n{first},40,F\n{second},,\n{second},50,M\n");
        assert_error(&input, &["line 2", "may be a header"]);
        assert_eq!(load_values(input, "--totals-rows keep").unwrap().len(), 4);
    }
    assert_eq!(load_values("ward,age\nA,\nA,40\nB,\nB,5\nC,7\n", "").unwrap().len(), 5);
    assert_eq!(load_values("name,age\nAnn,\nBob,40\nEve,\nKim,5\n", "").unwrap().len(), 4);
}

#[test]
fn loads_records_with_a_key_that_resemble_subtotals_or_a_header() {
    let format_fill = |key| format!("{key},{}\n", if key % 4 == 1 { ",90" } else { "S1,30" });
    let input = format!("key,store,days_supply\n{}", String::from_iter((0..12).map(format_fill)));
    assert_error(&input, &["may be a subtotal", "--id-column"]);
    assert_eq!(load_values(input, "--id-column key").unwrap().len(), 12);
    let input = format!("{HEADER}Ward 1,,,46\n{}", format_group(4));
    assert!(load_values(input, "--id-column claim").unwrap_err().contains("may be a subtotal"));

    let visits = String::from_iter((1..12).map(|key| format!("{key},2025-03-01,Ada,40\n")));
    let input = format!("key,service_date,provider,age\n0,,,40\n{visits}");
    assert_eq!(load_values(input, "").unwrap().len(), 12);
}
