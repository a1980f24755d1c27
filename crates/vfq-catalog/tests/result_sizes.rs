//! The estimated size of results, against the sizes measured at an owner of a million rows.

use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::base_schema::{
    AGE, CARE_SETTING, DAYS_SUPPLY, DISPENSE_AMOUNT, DRUG_CODE, PAYER, SERVICE_DATE, SEX,
    build_base_schema,
};
use vfq_core::level::Level::{Bucket, Exact, Month};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};

#[test]
fn estimates_tables_by_sex_within_half_of_their_measured_size() {
    let strata = [(SEX, Exact), (CARE_SETTING, Exact), (PAYER, Exact)];
    let sums = vec![DISPENSE_AMOUNT, DAYS_SUPPLY, AGE];
    for (levels, measures, measured_bytes) in [
        (vec![(DRUG_CODE, Exact), (AGE, Bucket(10)), (SEX, Exact)], Vec::new(), 44_000),
        ([&[(AGE, Exact)], &strata[..]].concat(), sums.clone(), 36_000),
        ([&[(SERVICE_DATE, Month)], &strata[..]].concat(), sums, 42_000),
    ] {
        let groups = levels.into_iter().map(|(attribute, level)| RowGrouping {
            attribute,
            partition: Partition::Level(level),
        });
        let scan =
            RowScan { filter: Predicate::TRUE, groups: groups.collect(), measures, patients: None };
        let bytes = estimate_scan_cost(&scan, &build_base_schema(), 1_000_000).result_bytes;
        assert!(bytes.abs_diff(measured_bytes) < measured_bytes / 2, "{bytes} bytes for {scan:?}");
    }
}
