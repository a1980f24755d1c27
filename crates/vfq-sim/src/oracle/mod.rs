//! Checks answers against a scan of the owners' rows.
//!
//! The scan interprets the SQL syntax tree directly. It shares no code with the query model, the
//! planner, the row index or the verifier, so a defect in any of them shows as a difference.

mod expression;
mod groups;
mod patients;
mod proof_rule;
mod scan;
mod select;

use std::sync::Arc;

use anyhow::Context;
use rayon::prelude::*;
use vfq_core::ids::OwnerId;
use vfq_core::schema::Attribute;
use vfq_core::state::{OwnerRecord, RegistryState};
use vfq_rows::RowSource;

use self::expression::{Datum, Expression};
use self::groups::Groups;
pub use self::patients::check_patient_answer;
pub(crate) use self::proof_rule::MAX_UNPROVED_SHARE;
use self::proof_rule::list_large_contributors;
use self::scan::{GroupScan, list_conjuncts, read_owner_column};
pub(crate) use self::select::AVERAGE_TOLERANCE;
use self::select::Select;

/// The rows of one owner that an answer includes.
#[derive(Clone)]
pub struct OwnerRows {
    /// The value of `owner_id`.
    pub id: OwnerId,
    /// The value of `owner_kind`.
    pub kind: String,
    /// The value of `owner_region`.
    pub region: String,
    /// The owner's rows, which may extend past `row_count`.
    pub source: Arc<dyn RowSource>,
    /// The `row_count` of the root that the answer used.
    pub row_count: u64,
}

/// Succeeds only if `actual_rows`, in the JSON form of answers, are the result of `sql` on `owners`.
///
/// Scans every row, on the current Rayon pool.
pub fn check_answer(
    sql: &str,
    schema: &[Attribute],
    owners: &[OwnerRows],
    actual_rows: &[Vec<serde_json::Value>],
) -> anyhow::Result<()> {
    let check = || {
        let select = Select::parse(sql)?;
        select.check_rows(&scan_owners(&select, schema, owners, usize::MAX)?, actual_rows)
    };
    check().map(drop).with_context(|| format!("row scan of `{sql}`"))
}

/// Like [`check_answer`], and returns the owners of which the default rule requires a row proof.
pub fn check_contributions(
    sql: &str,
    schema: &[Attribute],
    owners: &[OwnerRows],
    actual_rows: &[Vec<serde_json::Value>],
) -> anyhow::Result<Vec<OwnerId>> {
    let check = || {
        let select = Select::parse(sql)?;
        let contributions = scan_owners(&select, schema, owners, 1)?;
        let returned_keys = select.check_rows(&contributions, actual_rows)?;
        anyhow::Ok(list_large_contributors(&select, owners, &contributions, &returned_keys))
    };
    check().with_context(|| format!("row scan of `{sql}`"))
}

/// Returns the owners that satisfy each conjunct of the filter of `sql` that reads no row.
pub fn select_owners<'a>(
    sql: &str,
    state: &'a RegistryState,
) -> anyhow::Result<Vec<&'a OwnerRecord>> {
    let select = Select::parse(sql)?;
    let mut conjuncts = list_conjuncts(&select.filter);
    conjuncts
        .retain(|conjunct| conjunct.list_columns().iter().all(|name| name.starts_with("owner_")));
    let is_selected = |record: &&OwnerRecord| {
        let owner = &record.enrollment.body;
        let resolve = |node: &Expression| match node {
            Expression::Column(name) => {
                read_owner_column(name, record.id(), &owner.kind, &owner.region)
            }
            _ => None,
        };
        let mut truth_values = conjuncts.iter().filter_map(|conjunct| conjunct.evaluate(&resolve));
        truth_values.all(|truth_value| truth_value == Datum::Boolean(true))
    };
    Ok(state.owners().filter(is_selected).collect())
}

/// Divides `owners` into consecutive parts of at most `max_part_size`, and returns each part's groups.
fn scan_owners(
    select: &Select,
    schema: &[Attribute],
    owners: &[OwnerRows],
    max_part_size: usize,
) -> anyhow::Result<Vec<Groups>> {
    let chunk_size = owners.len().div_ceil(rayon::current_num_threads()).max(1);
    let chunks = owners.par_chunks(chunk_size).map(|owners| {
        let mut scan = GroupScan::new(select, schema)?;
        owners.chunks(max_part_size).map(|part| scan_part(&mut scan, part)).collect()
    });
    Ok(chunks.collect::<anyhow::Result<Vec<Vec<_>>>>()?.into_iter().flatten().collect())
}

fn scan_part(scan: &mut GroupScan, owners: &[OwnerRows]) -> anyhow::Result<Groups> {
    let attributes = scan.list_attributes();
    for owner in owners {
        let mut result = Ok(());
        owner.source.scan_rows(0..owner.row_count, Some(&attributes), &mut |batch| {
            if result.is_ok() {
                result = scan.add_rows(owner, batch);
            }
        })?;
        result?;
    }
    Ok(scan.take_groups())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use serde_json::json;
    use vfq_core::base_schema::{DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, build_base_schema};
    use vfq_core::ids::AttributeId;
    use vfq_core::value::Value::{self, Null};
    use vfq_rows::{Column, RowBatch};

    use super::*;

    struct FixedRows;

    impl RowSource for FixedRows {
        fn row_count(&self) -> u64 {
            4
        }

        fn scan_rows(
            &self,
            rows: Range<u64>,
            _: Option<&BTreeSet<AttributeId>>,
            visit: &mut dyn FnMut(&RowBatch),
        ) -> std::io::Result<()> {
            let columns = [
                (SERVICE_DATE, [0, 100, 120, 400].map(Value::from)),
                (DIAGNOSIS_CODE, ["E11.9".into(), "E11.65".into(), Null, "I10".into()]),
                (DISPENSE_AMOUNT, [1_050.into(), (-25).into(), 300.into(), Null]),
            ]
            .map(|(id, values)| {
                (id, Column::from_values(&build_base_schema()[id.index()].value_type, values))
            });
            visit(&RowBatch { row_count: 4, columns: columns.into() }.slice(0..rows.end as usize));
            Ok(())
        }
    }

    /// Owner 0 contributes all four rows, and owner 1 only the first.
    fn is_accepted(sql: &str, rows: serde_json::Value) -> bool {
        let owners = [(0, 4), (1, 1)].map(|(id, row_count)| OwnerRows {
            id: OwnerId(id),
            kind: "clinic".into(),
            region: "west".into(),
            source: Arc::new(FixedRows),
            row_count,
        });
        let rows: Vec<Vec<_>> = serde_json::from_value(rows).unwrap();
        check_answer(sql, &build_base_schema(), &owners, &rows).is_ok()
    }

    #[test]
    fn accepts_the_correct_result_and_rejects_a_near_miss() {
        let cases = [
            (
                "SELECT COUNT(*), COUNT(diagnosis_code), SUM(dispense_amount), AVG(dispense_amount) FROM records",
                json!([[5, 4, "23.75", 5.9375]]),
                json!([[5, 4, "23.76", 5.9375]]),
            ),
            (
                "SELECT COUNT(*) FROM records WHERE NOT (diagnosis_code = 'I10' OR dispense_amount > 5)",
                json!([[1]]),
                json!([[2]]),
            ),
            (
                "SELECT COUNT(*), SUM(age) FROM records WHERE owner_id > 1",
                json!([[0, null]]),
                json!([[0, 0]]),
            ),
            (
                "SELECT FLOOR(dispense_amount / 10) * 10 AS b, COUNT(*) FROM records GROUP BY b ORDER BY b DESC",
                json!([[10, 2], [0, 1], [-10, 1], [null, 1]]),
                json!([[null, 1], [10, 2], [0, 1], [-10, 1]]),
            ),
            (
                "SELECT DATE_TRUNC('quarter', service_date), COUNT(*) FROM records GROUP BY 1 HAVING COUNT(*) > 1",
                json!([["1970-04-01", 2], ["1970-01-01", 2]]),
                json!([["1970-04-01", 2], ["1970-04-01", 2]]),
            ),
            (
                "SELECT LEFT(diagnosis_code, 3), COUNT(*) AS n FROM records GROUP BY 1 ORDER BY n DESC LIMIT 1",
                json!([["E11", 3]]),
                json!([["I10", 1]]),
            ),
        ];
        for (sql, correct_rows, wrong_rows) in cases {
            assert!(is_accepted(sql, correct_rows), "{sql}");
            assert!(!is_accepted(sql, wrong_rows), "{sql}");
        }
    }
}
