//! Owners that commit to invalid rows or false bounds. No scan that reads those can be proved.

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use super::owner::{build_dated_rows, build_rows, build_sorted_rows, count_value, load_base_rows};
use super::{Secret, run_malicious_prover};

#[test]
fn rejects_scans_of_a_key_outside_its_domain() {
    let least_invalid_keys = [
        (AGE, 112),
        (SEX, 4),
        (SERVICE_DATE, 73_050),
        (DISPENSE_AMOUNT, 200_000_002),
        (DIAGNOSIS_CODE, 1 << 56),
    ];
    for (attribute, least_key) in least_invalid_keys {
        for key in [least_key, u64::MAX] {
            let commit_key = move |secret: Secret| {
                if let Secret::EncodedPage(page) = secret {
                    page.get_slot_mut(attribute.index())[0] = key;
                }
            };
            let owner =
                run_malicious_prover(commit_key, || load_base_rows(&build_rows(AGE, [1, 2])));
            let scans = match attribute {
                AGE | DISPENSE_AMOUNT => [RowScan {
                    filter: Predicate::TRUE,
                    groups: Vec::new(),
                    measures: vec![attribute],
                    patients: None,
                }],
                _ => count_value(attribute, Value::Null),
            };
            owner.assert_rejected(&scans, |_| {});
        }
    }
}

#[test]
fn rejects_a_sum_that_includes_padding() {
    let fill_padding = |secret: Secret| {
        if let Secret::EncodedPage(page) | Secret::ReadPage(_, page) = secret {
            page.get_slot_mut(AGE.index())[2] = 50;
        } else if let Secret::Cells([cells]) = secret {
            cells.values_mut().for_each(|cell| cell.measures[0].sum += 50);
        }
    };
    let owner = run_malicious_prover(fill_padding, || load_base_rows(&build_rows(AGE, [1, 2])));
    let scan = RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: vec![AGE],
        patients: None,
    };
    owner.assert_rejected(&[scan], fill_padding);
}

#[test]
fn rejects_padding_that_counts_as_a_row() {
    let owner = load_base_rows(&build_rows(AGE, [Value::Null, 1.into()]));
    owner.assert_rejected(&count_value(AGE, Value::Null), |secret| match secret {
        Secret::Cells([cells]) => cells.values_mut().for_each(|cell| cell.count += 1),
        Secret::Positions(position_entries, _) => position_entries[2] = position_entries[0],
        _ => {}
    });
}

/// The owner can prove that it has no `A00`, so it must never be able to prove that it has.
#[test]
fn rejects_scans_that_open_a_chunk_with_false_bounds() {
    let hide_first_chunk = |secret: Secret| {
        if let Secret::Bounds(bounds) = secret {
            bounds[0] = bounds[1];
        }
    };
    let owner = run_malicious_prover(hide_first_chunk, || load_base_rows(&build_sorted_rows()));
    let ([hidden], [next]) =
        (count_value(DIAGNOSIS_CODE, "A00"), count_value(DIAGNOSIS_CODE, "A01"));
    owner.assert_proves(&Default::default(), std::slice::from_ref(&hidden));
    owner.assert_rejected(&[hidden, next], |_| {});
}

#[test]
fn rejects_scans_that_read_a_date_outside_its_bounds() {
    let move_first_chunk = |secret: Secret| {
        if let Secret::Bounds(bounds) = secret {
            bounds[0] = bounds[64];
        }
    };
    let owner = run_malicious_prover(move_first_chunk, || load_base_rows(&build_dated_rows()));
    owner.assert_rejected(&count_value(SERVICE_DATE, 1_024), |_| {});
}

#[test]
fn treats_a_key_of_no_admitted_text_as_the_admitted_text_below_it() {
    let rows = build_rows(DIAGNOSIS_CODE, ["A01"]);
    let append_control_character = |secret: Secret| {
        if let Secret::EncodedPage(page) = secret {
            page.get_slot_mut(DIAGNOSIS_CODE.index())[0] += 1;
        }
    };
    let owner = run_malicious_prover(append_control_character, || load_base_rows(&rows));
    let [equal] = count_value(DIAGNOSIS_CODE, "A01");
    let above = ValueSet::range(Value::from("A01").successor().unwrap(), None);
    let above = RowScan { filter: Predicate::In(DIAGNOSIS_CODE, above), ..equal.clone() };
    owner.assert_proves(&rows, &[equal, above]);
}
