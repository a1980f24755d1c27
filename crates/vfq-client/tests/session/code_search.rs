//! Most-frequent-code tables that prefix counts prove.

use vfq_client::{Answer, Basis, CrossCheckMode, ErrorKind, QueryOptions, Session};
use vfq_core::base_schema::{DIAGNOSIS_CODE, build_base_schema};
use vfq_core::entry::Action;
use vfq_core::rows::Column;
use vfq_core::value::Value;
use vfq_sql::parse_view;

use crate::network::*;

const SELECT_CODES: &str = "SELECT diagnosis_code, COUNT(*) AS n FROM records";
const RANK_CODES: &str = "GROUP BY 1 ORDER BY n DESC";
/// With fewer rows, the planner expects so few codes that prefixes would not pay.
const ROWS_PER_UNIT: usize = 4;

/// Gives every owner 600 categories. `list_counts` maps one to the row count of each of its codes,
/// in [`ROWS_PER_UNIT`]. Category 1 stands for NULL.
fn start_network(list_counts: impl Fn(usize) -> Vec<usize>) -> MockNetwork {
    let mut codes = Vec::new();
    for category in 0..600 {
        for (suffix, count) in list_counts(category).into_iter().enumerate() {
            let letter = char::from(b'A' + (category % 6) as u8);
            let code = Value::from(format!("{letter}{:02}.{suffix}", category / 6).as_str());
            codes.extend(vec![
                if category == 1 { Value::Null } else { code };
                count * ROWS_PER_UNIT
            ]);
        }
    }
    let mut rows = build_rows(codes.len() as u64, ["I10"; 3]);
    let value_type = &build_base_schema()[DIAGNOSIS_CODE.index()].value_type;
    rows.columns.insert(DIAGNOSIS_CODE, Column::from_values(value_type, codes));
    let network = MockNetwork::start();
    (0..OWNER_COUNT).for_each(|owner| network.lock().replace_rows(owner, rows.clone()));
    network
}

fn list_skewed_counts(category: usize) -> Vec<usize> {
    vec![1 + 600 / (category + 1), 1, 1, 1]
}

/// Returns the answer to `sql`, and the same answer from the counts of all codes.
async fn compare_answers(session: &Session, sql: &str) -> (Answer, Answer) {
    let options = require_coverage(0.9);
    let answer = session.query(sql, &options).await.unwrap();
    let unbounded = session.query_group(&[sql, COUNT_ALL], &options).await.unwrap();
    assert_eq!(count_opened_prefixes(&unbounded), None);
    assert_eq!(answer.table(), unbounded.table(), "{sql}");
    assert_eq!(answer.coverage(), unbounded.coverage(), "{sql}");
    assert_eq!(answer.to_saved().verify(session.trust()).unwrap().table(), answer.table());
    (answer, unbounded)
}

fn count_opened_prefixes(answer: &Answer) -> Option<usize> {
    Some(answer.summary().statements[0].statement.prefix_bound.as_ref()?.opened_prefixes.len())
}

#[tokio::test]
async fn bounded_table_equals_the_table_of_all_codes() {
    let network = start_network(list_skewed_counts);
    network.lock().owners[3].is_offline = true;
    let session = network.connect().await;
    for (filter, tail) in [
        ("", "LIMIT 5"),
        ("", ", diagnosis_code DESC LIMIT 4 OFFSET 9"),
        ("WHERE diagnosis_code IS NOT NULL AND owner_kind = 'clinic'", "LIMIT 10"),
    ] {
        let sql = format!("{SELECT_CODES} {filter} {RANK_CODES} {tail}");
        let (answer, unbounded) = compare_answers(&session, &sql).await;
        assert!(count_opened_prefixes(&answer).is_some(), "{sql}");
        assert!(answer.stats.answer_bytes < unbounded.stats.answer_bytes * 3 / 4, "{sql}");
    }
}

#[tokio::test]
async fn bounds_and_cross_checks_an_on_demand_view() {
    let network = start_network(list_skewed_counts);
    let session = network.connect().await;
    let select = format!(
        "{SELECT_CODES} WHERE diagnosis_code IS NOT NULL AND service_date >= DATE '2027-01-01'"
    );
    let definition =
        parse_view(&format!("{select} GROUP BY 1"), session.state().catalog().attributes())
            .unwrap();
    session
        .submit_action(Action::DeclareView { definition, estimated_cell_count: 1 })
        .await
        .unwrap();
    while session
        .sync()
        .await
        .unwrap()
        .owners()
        .any(|owner| owner.active_root().unwrap().version < 3)
    {}

    let sql = format!("{select} {RANK_CODES} LIMIT 2");
    let options = QueryOptions { cross_check: CrossCheckMode::Always, ..require_coverage(1.0) };
    let answer = session.query(&sql, &options).await.unwrap();
    assert!(count_opened_prefixes(&answer).is_some());
    assert_eq!(answer.basis(), Basis::OnDemandExact);
    let codes = answer.table().rows.iter().map(|row| row.cells[0].to_string());
    assert!(codes.eq(["A00.0", "C00.0"]));
}

#[tokio::test]
async fn opens_more_prefixes_until_no_other_can_reach_or_tie_the_last_code() {
    // The first categories have the most rows, but a later one has a code that is as frequent as
    // theirs, and that the descending order of ties prefers.
    for (large_category_count, expected) in [(17, Some(48)), (150, None)] {
        let network = start_network(|category| match category {
            1 => Vec::new(),
            599 => vec![10],
            _ if category < large_category_count => vec![10; 2],
            _ => vec![1; 8],
        });
        let sql = format!("{SELECT_CODES} {RANK_CODES}, diagnosis_code DESC LIMIT 2");
        let (answer, _) = compare_answers(&network.connect().await, &sql).await;
        assert_eq!(answer.table().rows[0].cells[0].to_string(), "F99.0");
        assert_eq!(count_opened_prefixes(&answer), expected);
    }
}

#[tokio::test]
async fn rejects_a_saved_answer_whose_prefixes_do_not_prove_its_statement() {
    let network = start_network(list_skewed_counts);
    let session = network.connect().await;
    let sql = format!("{SELECT_CODES} {RANK_CODES} LIMIT 5");
    let saved = session.query(&sql, &require_coverage(1.0)).await.unwrap().to_saved();
    for (original, replacement, expected) in [
        ("LIMIT 5", "LIMIT 17", "unopened prefix"),
        ("LIMIT 5", "LIMIT 1000", "unopened prefix"),
        ("LIMIT 5", "LIMIT 5 OFFSET 12", "unopened prefix"),
        ("ORDER", "HAVING COUNT(*) < 100 ORDER", "unopened prefix"),
        ("LIMIT 5", "", "does not apply"),
        ("DESC", "ASC", "does not apply"),
    ] {
        let mut forged = saved.clone();
        forged.statements[0].sql = sql.replace(original, replacement);
        let error = forged.verify(session.trust()).map(drop).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Verification);
        assert!(error.to_string().contains(expected), "{replacement}: {error}");
    }
}
