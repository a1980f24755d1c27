//! Ranges of codes give the table of all cells, or none.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::ids::OwnerId;
use vfq_plan::table::Cell;
use vfq_plan::{EvaluationError, Plan, PlanError, Resolution, bind_plan};
use vfq_sql::parse_query;
use vfq_verify::answer::{AnswerError, CommittedAnswer, Statement};

use crate::compare_verifiers;
use crate::network::NETWORK;

/// The errors of the two verifiers if an omitted code can enter the table.
pub const UNDECIDED: [&str; 2] = [
    "do not show that the omitted codes are less frequent",
    "more frequent than the omitted codes",
];
const CODE: &str = "diagnosis_code";
const PREFIX: &str = "LEFT(diagnosis_code, 5)";

fn build_plan(boundaries: impl IntoIterator<Item = String>) -> Plan {
    Plan::Refined(vec![Resolution::CodeRanges(boundaries.into_iter().collect())])
}

/// Returns a plan in which a range starts at each of `keys`. Only the ranges of the first
/// `candidate_count` end before any other key.
pub fn select_candidates(key: &str, keys: &[String], candidate_count: usize) -> Plan {
    let ends = keys[..candidate_count].iter().map(|text| match text.as_bytes() {
        [stem @ .., last] if key == PREFIX && text.len() == 5 => {
            String::from_utf8([stem, &[last + 1]].concat()).unwrap()
        }
        _ => format!("{text}\0"),
    });
    build_plan(keys.iter().cloned().chain(ends))
}

/// Returns the values of `key` other than NULL in the rows of `condition`, and their counts, by
/// descending `count`.
pub fn list_keys(key: &str, count: &str, condition: &str) -> (Vec<String>, Vec<Cell>) {
    let sql = format!(
        "SELECT {key}, {count} FROM records WHERE ({condition}) AND {CODE} IS NOT NULL \
         GROUP BY 1 ORDER BY 2 DESC"
    );
    let answer = NETWORK.collect_committed(NETWORK.plan_statement(&sql)).finish().unwrap();
    let rows = answer.table().rows.iter().map(|row| match &row.cells[..] {
        [Cell::Text(key), count] => (key.to_string(), count.clone()),
        cells => panic!("{cells:?}"),
    });
    rows.unzip()
}

fn list_required_owners(answer: &CommittedAnswer, share: f64) -> BTreeSet<OwnerId> {
    let missing = answer.clone().require_proofs(share).unwrap().list_missing_proofs().unwrap();
    missing.into_iter().flat_map(|proofs| proofs.owners).collect()
}

#[test]
fn any_ranges_give_the_table_and_the_row_proofs_of_all_cells_or_no_result() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut outcome_counts, mut owner_sets) = ([0; 2], BTreeSet::new());
    for (key, count, others, condition, clauses) in [
        (CODE, "COUNT(*)", "", "TRUE", "ORDER BY n DESC LIMIT 4"),
        (CODE, "COUNT(*)", "", "owner_id > 0", "ORDER BY n DESC, 1 DESC LIMIT 3 OFFSET 2"),
        (CODE, "COUNT(diagnosis_code)", "", "owner_id IN (1, 2)", "ORDER BY n DESC LIMIT 5"),
        (CODE, "COUNT(*)", "", "owner_id = 2", "HAVING n > 9 ORDER BY n DESC LIMIT 9"),
        (PREFIX, "COUNT(*)", "", "owner_id > 0 AND sex = 'F'", "ORDER BY n DESC LIMIT 3"),
        (
            PREFIX,
            "COUNT(*)",
            ", SUM(dispense_amount) AS cost, COUNT(*) FILTER (WHERE age > 50)",
            "owner_id > 0 AND (owner_id < 5 OR age > 30)",
            "ORDER BY n DESC, cost LIMIT 6",
        ),
    ] {
        let sql = format!(
            "SELECT {key}, {count} AS n{others} FROM records WHERE {condition} GROUP BY 1 {clauses}"
        );
        let exact = NETWORK.collect_committed(NETWORK.plan_statement(&sql));
        let (expected, (keys, _)) =
            (exact.clone().finish().unwrap(), list_keys(key, count, condition));
        for _ in 0..12 {
            let mut keys = keys.clone();
            keys.retain(|_| !random.random_ratio(1, 150));
            let plan = select_candidates(key, &keys, random.random_range(1..16));
            let ranked = NETWORK.collect_committed(Statement::new(&sql, plan));
            match ranked.clone().finish() {
                Ok(actual) => assert_eq!(actual.table(), expected.table(), "{sql}"),
                Err(AnswerError::Evaluation {
                    error: EvaluationError::UndecidedRanking(_),
                    ..
                }) => {
                    outcome_counts[0] += 1;
                    continue;
                }
                Err(error) => panic!("{sql}: {error}"),
            }
            outcome_counts[1] += 1;
            for share in [0.15, 0.2, 0.3, 0.6] {
                let owners = list_required_owners(&ranked, share);
                assert_eq!(owners, list_required_owners(&exact, share), "{sql} at {share}");
                owner_sets.insert(owners);
            }
        }
    }
    assert!(outcome_counts.iter().all(|&count| count >= 15), "{outcome_counts:?}");
    assert!(owner_sets.len() >= 4, "{owner_sets:?}");
}

#[test]
fn saved_ranking_is_rejected_if_an_omitted_code_exceeds_or_ties_its_last_row() {
    let (keys, counts) = list_keys(CODE, "COUNT(*)", "owner_id = 1");
    let candidate_count = (3..).find(|&index| counts[index - 1] != counts[index]).unwrap();
    let tied_count = (1..).find(|&index| counts[index - 1] == counts[index]).unwrap();
    let build_sql = |limit: usize| {
        format!(
            "SELECT {CODE}, COUNT(*) FROM records WHERE owner_id = 1 AND {CODE} IS NOT NULL \
             GROUP BY 1 ORDER BY 2 DESC LIMIT {limit}"
        )
    };
    let collect =
        |limit, plan| NETWORK.collect_answer(vec![Statement::new(&build_sql(limit), plan)], &[1]);
    let get_table = |saved| compare_verifiers(&saved, "valid").unwrap().statements.remove(0).table;
    let valid = collect(candidate_count, select_candidates(CODE, &keys, candidate_count));
    assert_eq!(get_table(valid.clone()), get_table(collect(candidate_count, Plan::OnDemand)));

    // Each forgery has the true cells and row proofs of its scans.
    let mut longer = valid.clone();
    longer.statements[0].sql = build_sql(candidate_count + 1);
    let without_first = collect(1, select_candidates(CODE, &keys[1..], candidate_count));
    let tied = collect(tied_count, select_candidates(CODE, &keys, tied_count));
    for (name, saved) in [("longer", longer), ("without first", without_first), ("tied", tied)] {
        let errors = compare_verifiers(&saved, name).unwrap_err();
        assert!(errors[0].contains(UNDECIDED[0]) && errors[1].contains(UNDECIDED[1]), "{errors:?}");
    }
    let mut ascending = valid;
    ascending.statements[0].sql = build_sql(1).replace("DESC", "ASC");
    let errors = compare_verifiers(&ascending, "ascending").unwrap_err();
    assert!(errors.iter().all(|error| error.contains("key of a ranking")), "{errors:?}");
}

#[test]
fn ranges_apply_only_where_a_count_bounds_each_key() {
    let bind = |key: &str, clauses: &str, boundary: &str| {
        let sql = format!("SELECT {key}, COUNT(*) AS n FROM records GROUP BY ALL {clauses}");
        let query = parse_query(&sql, NETWORK.schema()).unwrap();
        bind_plan(&query, &build_plan([boundary.into()]), NETWORK.registry.state()).map(drop)
    };
    let ranking = "ORDER BY n DESC LIMIT 3";
    assert_eq!(bind(PREFIX, ranking, "E11.1"), Ok(()));
    assert_eq!(bind("test_code", "HAVING n >= 11 ORDER BY n DESC LIMIT 3", "lab"), Ok(()));
    for (key, clauses, boundary) in [
        (PREFIX, ranking, "E11.10"),
        (CODE, ranking, ""),
        (CODE, ranking, "É"),
        ("ward", ranking, "E"),
        ("diagnosis_code, sex", ranking, "E"),
        ("diagnosis_code, MEDIAN(age)", ranking, "E"),
        (CODE, "ORDER BY n DESC", "E"),
        (CODE, "ORDER BY n LIMIT 3", "E"),
        (CODE, "ORDER BY 1, n DESC LIMIT 3", "E"),
        (CODE, "ORDER BY SUM(dispense_amount) DESC LIMIT 3", "E"),
        (CODE, "ORDER BY n DESC, n * 2 LIMIT 3", "E"),
        (CODE, "HAVING n < 100 ORDER BY n DESC LIMIT 3", "E"),
        (CODE, "HAVING n <> 100 ORDER BY n DESC LIMIT 3", "E"),
        (CODE, "HAVING SUM(age) > 100 ORDER BY n DESC LIMIT 3", "E"),
    ] {
        let result = bind(key, clauses, boundary);
        assert_eq!(result, Err(PlanError::InvalidResolutions), "{key} {clauses} {boundary}");
    }
}
