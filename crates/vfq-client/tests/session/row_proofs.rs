//! The rule for row proofs, against owners whose results differ from their committed rows.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use vfq_client::{
    ANSWER_FORMAT, Answer, AnswerStats, Assurance, ErrorKind, MAX_CHECKPOINT_AGE, PROVE_ALL,
    PROVE_NONE, QueryOptions, SavedAnswer, SessionOptions, verify_answer_file,
};
use vfq_core::base_schema::{DAYS_SUPPLY, DIAGNOSIS_CODE, build_base_schema};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::state::OwnerStatus;
use vfq_core::value::Value;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_replica::testing::derive_key;
use vfq_report::build_reports;
use vfq_row_proof::{CommittedRows, Layout, prove_scans};
use vfq_rows::{Column, RowBatch};
use vfq_verify::row_proof::RowProof;

use crate::network::*;
use crate::saved_answers::{assert_rejected, sign_file};

/// Each owner then holds exactly 5% of the rows, and adds 1/19 of the others' total to every count.
const ROW_COUNT: u64 = 300;
/// Above 1/18, so that no honest owner needs a proof even after an exclusion.
const SHARE: f64 = 0.06;
const COUNT_CHOLERA: &str = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'";
const COUNT_DIABETES: &str = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'E11.9'";

fn require_share(max_unproved_share: f64) -> QueryOptions {
    QueryOptions { max_unproved_share, ..require_coverage(0.9) }
}

/// Returns an owner's rows, with `attribute` set to `value` in every third of the first `3 * count`.
fn alter_rows(row_count: u64, attribute: AttributeId, value: Value, count: usize) -> RowBatch {
    let mut rows = build_rows(row_count, CODES);
    let values = (0..rows.row_count).map(|index| match index % 3 == 1 && index / 3 < count {
        true => value.clone(),
        false => rows.get_value(attribute, index),
    });
    let column = Column::from_values(&build_base_schema()[attribute.index()].value_type, values);
    rows.columns.insert(attribute, column);
    rows
}

/// Starts owners of one size. The results of owner 7 have `count` altered rows.
fn start_with_false_value(attribute: AttributeId, value: Value, count: usize) -> MockNetwork {
    let network = MockNetwork::start();
    network.lock().owners[7].false_rows = Some(alter_rows(ROW_COUNT, attribute, value, count));
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, ROW_COUNT));
    network
}

fn list_proved(answer: &Answer) -> Vec<u32> {
    answer.summary().statements[0].proved.iter().map(|owner| owner.0).collect()
}

async fn is_false_value_rejected(network: &MockNetwork, sql: &str) -> bool {
    let answer = network.connect().await.query(sql, &require_share(SHARE)).await.unwrap();
    let is_rejected = list_exclusions(&answer) == ["7 cross_check_failed"];
    // A partial proof that differs is followed by a whole one.
    let expected_counts = if is_rejected { 1..=2 } else { 0..=0 };
    assert!(expected_counts.contains(&answer.stats.row_proof_count), "{sql}");
    is_rejected
}

/// Starts owners of one size, of which owner 7 has 30 cases of cholera within its first 90 days.
/// Its results are those of `claimed_rows`.
fn start_with_outbreak(claimed_rows: Option<RowBatch>) -> MockNetwork {
    let network = MockNetwork::start();
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, ROW_COUNT));
    network.lock().owners[7].false_rows = claimed_rows;
    network.lock().replace_rows(7, alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), 30));
    network
}

const COUNT_BY_CODE: &str = "SELECT COUNT(*) FROM records GROUP BY diagnosis_code";

#[tokio::test]
async fn proves_only_the_dates_and_codes_of_large_cells_unless_the_total_is_large() {
    let network = start_with_outbreak(None);
    let session = network.connect().await;
    for (clauses, is_partial) in [
        ("GROUP BY diagnosis_code", true),
        ("GROUP BY LEFT(diagnosis_code, 1), DATE_TRUNC('year', service_date)", true),
        ("GROUP BY diagnosis_code = 'A00.0'", true),
        ("WHERE diagnosis_code = 'A00.0' GROUP BY diagnosis_code", false),
    ] {
        let sql = format!("SELECT COUNT(*), SUM(days_supply) FROM records {clauses}");
        let answer = session.query(&sql, &require_share(SHARE)).await.unwrap();
        let summary = &answer.summary().statements[0];
        assert_eq!((answer.stats.row_proof_count, answer.excluded().len()), (1, 0), "{sql}");
        assert_eq!(summary.partly_proved == [OwnerId(7)], is_partial, "{sql}");
        assert_eq!(summary.proved == [OwnerId(7)], !is_partial, "{sql}");
        // A file holds no partial proof, and so claims no bound that rests on one.
        let saved = verify_answer_file(answer.encode_file(), session.trust()).unwrap();
        assert_eq!(saved.summary().max_unproved_share == SHARE, !is_partial, "{sql}");
    }
}

#[tokio::test]
async fn partial_proof_exposes_a_lie_in_a_large_cell_and_a_whole_one_suspends_the_owner() {
    for claimed_count in [26, 31, 100] {
        let claimed = alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), claimed_count);
        let network = start_with_outbreak(Some(claimed));
        let answer = network.connect().await.query(COUNT_BY_CODE, &require_share(SHARE)).await;
        let answer = answer.unwrap();
        assert_eq!(list_exclusions(&answer), ["7 cross_check_failed"], "{claimed_count}");
        assert_eq!(answer.stats.row_proof_count, 2);
        assert!(is_suspended(&network, 7));
    }
}

#[tokio::test]
async fn true_large_cell_hides_no_false_one() {
    for (false_count, expected) in [(25, false), (26, true)] {
        let mut claimed = alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), 30);
        let codes = (0..claimed.row_count).map(|index| match index >= 300 - false_count {
            true => "Z99".into(),
            false => claimed.get_value(DIAGNOSIS_CODE, index),
        });
        let value_type = &build_base_schema()[DIAGNOSIS_CODE.index()].value_type;
        let codes = Column::from_values(value_type, codes);
        claimed.columns.insert(DIAGNOSIS_CODE, codes);
        let network = start_with_outbreak(Some(claimed));
        let answer = network.connect().await.query(COUNT_BY_CODE, &require_share(SHARE)).await;
        assert_eq!(list_exclusions(&answer.unwrap()) == ["7 cross_check_failed"], expected);
    }
}

#[tokio::test]
async fn owner_that_declines_a_partial_proof_is_asked_for_a_whole_one_and_silence_is_challenged() {
    for (reason, expected_count) in [(MissingReason::Declined, 2), (MissingReason::Stalled, 1)] {
        let network = start_with_outbreak(None);
        network.lock().owners[7].row_proof_outcome = Some(RowProofOutcome::Missing(reason));
        let answer = network.connect().await.query(COUNT_BY_CODE, &require_share(SHARE)).await;
        let answer = answer.unwrap();
        assert_eq!(list_exclusions(&answer), ["7 no_row_proof"]);
        assert_eq!(answer.stats.row_proof_count, expected_count);
        assert!(network.lock().challenge_count > 0);
    }
}

#[tokio::test]
async fn proves_a_count_exactly_if_it_exceeds_both_the_floor_and_the_share() {
    // The others have 1,900 such rows, of which 6% are 114, and owner 7 has 100.
    for (sql, code, count, expected) in [
        (COUNT_CHOLERA, "A00.0", 25, false),
        (COUNT_CHOLERA, "A00.0", 26, true),
        (COUNT_DIABETES, "E11.9", 13, false),
        (COUNT_DIABETES, "E11.9", 15, true),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, code.into(), count);
        assert_eq!(
            is_false_value_rejected(&network, sql).await,
            expected,
            "{count} rows of {code}"
        );
    }
}

#[tokio::test]
async fn applies_the_rule_to_returned_cells_and_to_the_total() {
    for (clauses, expected) in [
        ("GROUP BY diagnosis_code", true),
        ("GROUP BY diagnosis_code ORDER BY 1 DESC LIMIT 3", false),
        ("GROUP BY diagnosis_code HAVING COUNT(*) < 100", true),
        ("WHERE diagnosis_code = 'A00.0' GROUP BY sex", true),
    ] {
        // A rejected lie suspends the owner, so each case needs its own network.
        let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
        let sql = format!("SELECT COUNT(*) FROM records {clauses}");
        assert_eq!(is_false_value_rejected(&network, &sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn table_by_owner_bounds_totals_over_owners_and_with_a_limit_each_row() {
    let by_owner = "WHERE diagnosis_code = 'E11.9' GROUP BY owner_id";
    for (code, count, clauses, expected_proof_count) in [
        ("E11.9", 13, by_owner, 0),
        ("E11.9", 15, by_owner, 1),
        ("A00.0", 40, "GROUP BY owner_id, diagnosis_code", 2),
        // The total of the returned rows is that of the liar alone.
        ("E11.9", 10, &format!("{by_owner} HAVING COUNT(*) > 105"), 1),
        ("E11.9", 10, &format!("{by_owner} LIMIT 99"), OWNER_COUNT as usize),
        ("E11.9", 10, &format!("{by_owner} ORDER BY 1 OFFSET 1"), OWNER_COUNT as usize),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, code.into(), count);
        let sql = format!("SELECT COUNT(*) FROM records {clauses}");
        let answer = network.connect().await.query(&sql, &require_share(SHARE)).await.unwrap();
        let is_rejected = list_exclusions(&answer) == ["7 cross_check_failed"];
        assert_eq!(is_rejected, expected_proof_count > 0, "{sql}");
        assert_eq!(answer.stats.row_proof_count, expected_proof_count, "{sql}");
    }
}

#[tokio::test]
async fn marks_each_unproved_row_of_a_table_by_owner_and_prints_no_bound_for_it() {
    let network = MockNetwork::start();
    let get_row_count = |owner| if owner == 2 { 2 * ROW_COUNT } else { ROW_COUNT };
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, get_row_count(owner)));
    let session = network.connect().await;
    let build_report = async |sql| {
        build_reports(&session.query(sql, &require_share(SHARE)).await.unwrap(), None).remove(0)
    };
    let report = build_report("SELECT COUNT(*) FROM records GROUP BY owner_id").await;
    let table = report.table.as_ref().unwrap();
    let indexes = table.claimed_rows.iter().map(|&index| index as u32);
    assert!(indexes.eq((0..OWNER_COUNT).filter(|&owner| owner != 2)));
    let table = table.format_table();
    let marks = table.lines().skip(2).map(|line| line.contains("own claim"));
    assert!(marks.eq((0..OWNER_COUNT).map(|owner| owner != 2)), "{table}");
    let summary = report.format_summary();
    assert!(summary.contains("25 records to a total over owners\n"), "{summary}");
    assert!(summary.contains("own claim: 0-1, 3-19\n"), "{summary}");

    // No row is marked, but an owner may have removed its own by adding more than the share.
    let sql = "SELECT COUNT(*) FROM records GROUP BY owner_id HAVING COUNT(*) < 2";
    let summary = build_report(sql).await.format_summary();
    assert!(summary.ends_with("25 records to a total over owners\n"), "{summary}");

    let sql = "SELECT MEDIAN(n) FROM (SELECT COUNT(*) AS n FROM records GROUP BY owner_id)";
    let report = build_report(sql).await;
    assert_eq!(report.table.as_ref().unwrap().claimed_rows, [0]);
    assert!(report.format_summary().contains("no bound applies to the result"));

    let report = build_report("SELECT COUNT(*) FROM records GROUP BY sex").await;
    assert!(report.table.as_ref().unwrap().claimed_rows.is_empty());
    assert!(report.format_summary().ends_with("25 records to a value\n"));
}

#[tokio::test]
async fn proves_a_false_value_that_may_have_dropped_its_row() {
    let recode = || (DIAGNOSIS_CODE, Value::from("E11.9"), 100);
    let (lower_sum, raise_sum) =
        (|| (DAYS_SUPPLY, Value::from(-9_999), 1), || (DAYS_SUPPLY, Value::from(9_999), 1));
    for ((attribute, value, count), clauses, expected) in [
        (recode(), "HAVING COUNT(*) <= 2000", true),
        (recode(), "HAVING COUNT(*) BETWEEN 1000 AND 2000", true),
        (recode(), "HAVING COUNT(*) > 2100", false),
        (recode(), "HAVING COUNT(*) <= 2000 AND diagnosis_code <> 'E11.9'", false),
        (recode(), "HAVING 4000 - COUNT(*) >= 2000", true),
        (recode(), "ORDER BY COUNT(*) LIMIT 2", true),
        (recode(), "ORDER BY COUNT(*) DESC LIMIT 1 OFFSET 1", true),
        (recode(), "ORDER BY diagnosis_code DESC LIMIT 1", false),
        (lower_sum(), "ORDER BY ROUND(SUM(days_supply), -3) DESC, sex DESC LIMIT 1", true),
        (lower_sum(), "ORDER BY ROUND(SUM(days_supply), -3) DESC, sex LIMIT 1", false),
        (lower_sum(), "HAVING ROUND(SUM(days_supply), -1) > 1000", true),
        (lower_sum(), "HAVING ROUND(SUM(days_supply), -1) > 100000", false),
        (raise_sum(), "ORDER BY SUM(days_supply) LIMIT 1", true),
        (raise_sum(), "ORDER BY AVG(days_supply) LIMIT 1", true),
        (raise_sum(), "HAVING SUM(days_supply) + COUNT(*) < 0", false),
    ] {
        let network = start_with_false_value(attribute, value, count);
        let key = if attribute == DAYS_SUPPLY { "sex" } else { "diagnosis_code" };
        let sql = format!("SELECT COUNT(*) FROM records GROUP BY {key} {clauses}");
        assert_eq!(is_false_value_rejected(&network, &sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn proves_a_single_record_whose_extreme_drops_a_row() {
    for (clauses, expected) in [
        ("HAVING MAX(diagnosis_code) < 'Z00'", true),
        ("HAVING MAX(diagnosis_code) > 'Z99.1'", false),
        ("HAVING COUNT(*) < 10", false),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, "Z99.0".into(), 1);
        let sql = format!("SELECT MAX(diagnosis_code) FROM records {clauses}");
        assert_eq!(is_false_value_rejected(&network, &sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn proves_a_single_record_that_sets_an_extreme() {
    for (code, function, expected) in [
        ("A00.0", "MIN", true),
        ("Z99.0", "MAX", true),
        ("A00.0", "MAX", false),
        ("A00.0", "MEDIAN", false),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, code.into(), 1);
        let sql = format!("SELECT {function}(diagnosis_code) FROM records");
        assert_eq!(
            is_false_value_rejected(&network, &sql).await,
            expected,
            "{function} with {code}"
        );
    }
}

#[tokio::test]
async fn proves_a_sum_by_its_absolute_value() {
    for (value, expected) in [(9_999, true), (-9_999, true), (4, false)] {
        let network = start_with_false_value(DAYS_SUPPLY, value.into(), 1);
        let sql = "SELECT SUM(days_supply) FROM records";
        assert_eq!(is_false_value_rejected(&network, sql).await, expected, "value {value}");
    }
}

#[tokio::test]
async fn proves_every_owner_of_a_small_selection_even_if_it_claims_nothing() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 100);
    let sql = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'I10' AND owner_id < 10";
    let answer = network.connect().await.query(sql, &require_share(SHARE)).await.unwrap();
    assert_eq!((get_counts(&answer), answer.is_proved()), (vec![900], true));
    assert_eq!(list_exclusions(&answer), ["7 cross_check_failed"]);
}

#[tokio::test]
async fn applies_the_rule_again_after_an_exclusion() {
    let network = start_with_false_value(DAYS_SUPPLY, 9_999.into(), 100);
    network.lock().owners[3].false_rows = Some(alter_rows(ROW_COUNT, DAYS_SUPPLY, 9_999.into(), 1));
    network.lock().publish_root(3);
    let sql = "SELECT SUM(days_supply) FROM records";
    let answer = network.connect().await.query(sql, &require_share(SHARE)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["3 cross_check_failed", "7 cross_check_failed"]);
}

#[tokio::test]
async fn saved_answer_shows_the_claims_of_the_owners_that_it_excludes() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "E11.9".into(), 1);
    network.lock().owners[3].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::Offline));
    let session = network.connect().await;
    let live = session.query(COUNT_DIABETES, &require_share(PROVE_ALL)).await.unwrap();
    for answer in [verify_answer_file(live.encode_file(), session.trust()).unwrap(), live] {
        assert_eq!(get_counts(&answer), [1_800]);
        assert_eq!(list_exclusions(&answer), ["3 no_row_proof", "7 cross_check_failed"]);
        let report = build_reports(&answer, None).remove(0);
        let claims = report.excluded.iter().map(|owner| owner.claimed_count.unwrap());
        assert_eq!((report.assurance, Vec::from_iter(claims)), (Assurance::Proved, vec![100, 101]));
    }
    let options = QueryOptions { min_coverage: 0.95, ..require_share(PROVE_ALL) };
    assert_eq!(
        session.query(COUNT_DIABETES, &options).await.unwrap_err().kind(),
        ErrorKind::Refused
    );
}

#[tokio::test]
async fn analyst_cannot_save_an_owner_as_proved_without_its_valid_proof() {
    type Forgery = fn(&mut SavedAnswer);
    let forgeries: [(&str, Forgery); 4] = [
        ("owner 0 needs a row proof", |saved| drop(saved.row_proofs[0].pop_first())),
        ("owner 7 needs a row proof", |saved| {
            saved.row_proofs[0].remove(&OwnerId(7));
            saved.exclusions.clear();
        }),
        // Both owners have the same rows.
        ("proof of owner 1 is rejected", |saved| {
            let proof = saved.row_proofs[0][&OwnerId(0)].clone();
            saved.row_proofs[0].insert(OwnerId(1), proof);
        }),
        ("max_unproved_share", |saved| saved.max_unproved_share = f64::NAN),
    ];
    let network = start_with_false_value(DIAGNOSIS_CODE, "E11.9".into(), 1);
    let session = network.connect().await;
    let answer = session.query(COUNT_DIABETES, &require_share(PROVE_ALL)).await.unwrap();
    let original: Signed<SavedAnswer> = ANSWER_FORMAT.decode(&answer.encode_file()).unwrap();
    for (expected, forge) in forgeries {
        let mut forged = original.body.clone();
        forge(&mut forged);
        let content = sign_file(forged, &derive_key("analyst", 0), session.trust());
        assert_rejected(content, session.trust(), expected);
    }
}

/// A proof of no scans needs only public trees, so any analyst can add one to a file.
#[tokio::test]
async fn proof_of_an_owner_that_is_not_selected_does_not_count() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
    let answer = session.query(&sql, &require_share(PROVE_NONE)).await.unwrap();
    let mut saved =
        ANSWER_FORMAT.decode::<Signed<SavedAnswer>>(&answer.encode_file()).unwrap().body;
    let (context, segment) = network.lock().owners[5].segments[&1].clone();
    let layout = &Layout { segments: vec![segment.summary.clone()] };
    let proved = prove_scans(&context, &[], CommittedRows { layout, sources: &[&segment] }, &[]);
    saved.row_proofs[0].insert(OwnerId(5), RowProof::new(&[], &[], proved.unwrap()));
    let content = sign_file(saved, &derive_key("analyst", 0), session.trust());
    assert!(list_proved(&verify_answer_file(content.into(), session.trust()).unwrap()).is_empty());
}

#[tokio::test]
async fn one_coordinator_cannot_withhold_or_alter_row_proofs() {
    use Behavior::*;
    for behavior in
        [Silent, ClaimsOffline, DropsProofs, AltersProofs, SwapsProofs, Overloaded, ClaimsLate]
    {
        let network = MockNetwork::start();
        let session = network.connect().await;
        let sql = format!("{COUNT_DIABETES} AND owner_id < 6");
        let answer = session.query(&sql, &require_share(PROVE_NONE)).await.unwrap();
        network.lock().behaviors[0] = behavior;
        let answer = session.certify_answer(&answer, &QueryOptions::default()).await.unwrap();
        assert_eq!(list_proved(&answer), [0, 1, 2, 3, 4, 5], "{behavior:?}");
    }
}

#[tokio::test]
async fn pause_of_the_client_excludes_no_owner() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    // The mock shares the client's thread.
    network.lock().before_next_row_proof =
        Some(Box::new(|_| std::thread::sleep(Duration::from_secs(16))));
    let sql = format!("{COUNT_DIABETES} AND owner_id = 0");
    assert!(
        session.query(&sql, &require_share(PROVE_ALL)).await.is_ok_and(|answer| answer.is_proved())
    );
}

#[tokio::test]
async fn restart_of_both_coordinators_excludes_no_owner() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let sql = format!("{COUNT_DIABETES} AND owner_id < 3");
    let answer = session.query(&sql, &require_share(PROVE_NONE)).await.unwrap();
    network.lock().is_down.send_replace(true);

    let progress = Arc::new(Notify::new());
    let notifier = progress.clone();
    let options = QueryOptions {
        on_progress: Some(Arc::new(move |_| notifier.notify_one())),
        ..Default::default()
    };
    let restart_coordinators = async {
        for _ in 0..10 {
            progress.notified().await;
        }
        // The analyst reconnects before the owners.
        let mut backend = network.lock();
        backend.behaviors = [Behavior::ClaimsOffline; 2];
        backend.before_next_row_proof =
            Some(Box::new(|backend| backend.behaviors = [Behavior::Honest; 2]));
        backend.is_down.send_replace(false);
    };
    let mut certification = std::pin::pin!(session.certify_answer(&answer, &options));
    tokio::select! {
        result = &mut certification => panic!("returned before the restart: {:?}", result.err()),
        () = restart_coordinators => {}
    }
    assert_eq!(list_proved(&certification.await.unwrap()), [0, 1, 2]);
}

#[tokio::test]
async fn certifying_an_answer_keeps_its_values_or_names_the_owner() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 1);
    let (session, options) = (network.connect().await, require_share(SHARE));
    let honest = session.query(COUNT_DIABETES, &options).await.unwrap();
    let dishonest = session.query(COUNT_CHOLERA, &options).await.unwrap();
    network.lock().set_rows(0, 2 * ROW_COUNT);
    session.sync().await.unwrap();

    let certified = session.certify_answer(&honest, &options).await.unwrap();
    assert_eq!((honest.is_proved(), certified.is_proved()), (false, true));
    assert_eq!(
        (certified.tables(), certified.checkpoint()),
        (honest.tables(), honest.checkpoint())
    );
    let error = session.certify_answer(&dishonest, &options).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Verification);
    assert!(error.to_string().ends_with("the rows of owner 7 contradict its contribution"));
}

#[tokio::test]
async fn slow_proof_bounds_the_contribution_at_a_fresh_checkpoint() {
    let sql = format!("{COUNT_DIABETES} AND owner_id = 7");
    let append_rows = |backend: &mut Backend, false_count| {
        backend.clock.advance(MAX_CHECKPOINT_AGE + Duration::from_millis(1));
        let rows = alter_rows(ROW_COUNT + 3, DIAGNOSIS_CODE, "E11.9".into(), false_count);
        backend.owners[7].false_rows = Some(rows);
        backend.set_rows(7, ROW_COUNT + 3);
    };
    // Three appended rows can explain a count of up to 103.
    for (false_count, expected) in [(0, Some(101)), (2, Some(103)), (3, None)] {
        let network = start_with_false_value(DIAGNOSIS_CODE, Value::Null, 0);
        let session = network.connect().await;
        network.lock().before_next_row_proof =
            Some(Box::new(move |backend| append_rows(backend, false_count)));
        let answer = session.query(&sql, &require_share(SHARE)).await.ok();
        assert_eq!(answer.as_ref().map(|answer| get_counts(answer)[0]), expected);
        let Some(answer) = answer else { continue };
        assert_eq!((answer.stats.row_proof_count, answer.is_proved()), (1, false));
        let saved = verify_answer_file(answer.encode_file(), session.trust()).unwrap();
        assert_eq!(saved.summary().max_unproved_share, PROVE_NONE);
    }
}

/// Owner 7 delays a true proof, appends enough rows to explain a lie, and lies in the next attempt.
#[tokio::test]
async fn slow_proof_does_not_exempt_a_large_later_addition() {
    for (sql, attribute, value, false_count, appended_count) in [
        ("SELECT SUM(days_supply) FROM records", DAYS_SUPPLY, Value::from(9_000), 1, 1),
        (COUNT_CHOLERA, DIAGNOSIS_CODE, "A00.0".into(), 26, 30),
    ] {
        let network = start_with_false_value(DIAGNOSIS_CODE, Value::Null, 0);
        network.lock().owners[7].false_rows = None;
        network.lock().set_rows(7, 10 * ROW_COUNT);
        let (session, row_count) = (network.connect().await, 10 * ROW_COUNT + appended_count);
        network.lock().before_next_row_proof = Some(Box::new(move |backend| {
            backend.clock.advance(2 * MAX_CHECKPOINT_AGE);
            backend.owners[7].false_rows =
                Some(alter_rows(row_count, attribute, value, false_count));
            backend.set_rows(7, row_count);
        }));
        let options = QueryOptions { min_coverage: 0.5, ..require_share(SHARE) };
        let answer = session.query(sql, &options).await.unwrap();
        assert_eq!(
            list_exclusions(&answer),
            ["7 cross_check_failed"],
            "{sql}: {:?}",
            answer.table()
        );
    }
}

#[tokio::test]
async fn fails_without_an_exclusion_if_valid_proofs_are_always_outdated() {
    fn delay_next_proof(backend: &mut Backend, row_count: u64) {
        backend.set_rows(7, row_count);
        backend.before_next_row_proof = Some(Box::new(move |backend| {
            backend.clock.advance(2 * MAX_CHECKPOINT_AGE);
            delay_next_proof(backend, row_count + 2 * ROW_COUNT);
        }));
    }
    let network = start_with_false_value(DIAGNOSIS_CODE, Value::Null, 0);
    network.lock().owners[7].false_rows = None;
    delay_next_proof(&mut network.lock(), 2 * ROW_COUNT);
    let options = QueryOptions { min_coverage: 0.5, ..require_share(SHARE) };
    let result = network.connect().await.query(COUNT_DIABETES, &options).await;
    assert_eq!(result.err().map(|error| error.kind()), Some(ErrorKind::Unavailable));
    // The owner had three versions, and has added one for each request that was no hedge.
    assert_eq!(network.lock().owners[7].segments.len(), 6);
}

#[tokio::test]
async fn failure_of_both_coordinators_during_row_proofs_excludes_no_owner() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id = 7"));
    network.lock().before_next_proof =
        Some(|backend| backend.behaviors = [Behavior::DropsProofs; 2]);
    let options = QueryOptions { timeout: Duration::from_secs(3), ..require_share(SHARE) };
    let error = session.query(&sql, &options).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
}

#[tokio::test]
async fn owner_without_a_row_proof_is_excluded_and_challenged_unless_it_is_offline() {
    use MissingReason::{InvalidScan, Offline, RateLimit, Stalled, TooLarge};
    for reason in [Stalled, TooLarge, InvalidScan, RateLimit, Offline] {
        let network = MockNetwork::start();
        network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Missing(reason));
        let (session, sql) =
            (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
        let options = QueryOptions { min_coverage: 0.1, ..require_share(SHARE) };
        let answer = session.query(&sql, &options).await.unwrap();
        assert_eq!(list_exclusions(&answer), ["1 no_row_proof"], "{reason:?}");
        assert_eq!(network.lock().challenge_count > 0, reason != Offline, "{reason:?}");
    }
}

#[tokio::test]
async fn later_attempt_includes_an_owner_whose_row_proof_is_no_longer_required() {
    let network = start_with_false_value(DIAGNOSIS_CODE, Value::Null, 0);
    network.lock().set_rows(3, 2 * ROW_COUNT);
    network.lock().owners[3].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::Offline));
    network.lock().before_next_row_proof = Some(Box::new(|backend| {
        backend.clock.advance(2 * MAX_CHECKPOINT_AGE);
        backend.owners[7].false_rows = None;
        (0..OWNER_COUNT).for_each(|owner| backend.set_rows(owner, 2 * ROW_COUNT));
    }));
    let answer =
        network.connect().await.query(COUNT_DIABETES, &require_share(SHARE)).await.unwrap();
    assert_eq!(get_counts(&answer), [4_000]);
}

#[tokio::test]
async fn one_statement_of_a_group_is_saved_without_the_others_but_with_their_exclusions() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
    let session = network.connect().await;
    let group = session.query_group(&[COUNT_CHOLERA, COUNT_DIABETES], &require_share(SHARE)).await;
    let content = group.unwrap().select_statement(1).unwrap().encode_file();
    let saved: Signed<SavedAnswer> = ANSWER_FORMAT.decode(&content).unwrap();
    assert_eq!((saved.body.statements.len(), saved.body.round_scans.len()), (1, 1));
    assert_eq!(saved.body.row_proofs, [Default::default()]);
    let answer = verify_answer_file(content, session.trust()).unwrap();
    assert_eq!(
        (get_counts(&answer), list_exclusions(&answer)),
        (vec![1_900], vec!["7 other_statement".into()])
    );
}

fn is_suspended(network: &MockNetwork, owner: u32) -> bool {
    let backend = network.lock();
    backend.registry.state().get_owner(OwnerId(owner)).unwrap().get_status()
        == OwnerStatus::Suspended
}

#[tokio::test]
async fn reports_a_contradiction_while_another_row_proof_is_pending() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40);
    network.lock().owners[3].row_proof_outcome = Some(RowProofOutcome::Busy);
    let (session, sql) =
        (network.connect().await, format!("{COUNT_CHOLERA} AND owner_id IN (3, 7)"));
    let options = QueryOptions { timeout: Duration::from_secs(14), ..require_share(SHARE) };
    let wait_for_suspension = async {
        while !is_suspended(&network, 7) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = session.query(&sql, &options) => panic!("no report before {:?}", result.err()),
        () = wait_for_suspension => {}
    }
}

#[tokio::test]
async fn next_session_submits_a_fraud_proof_that_has_no_receipt() {
    let network = start_with_false_value(DIAGNOSIS_CODE, "A00.0".into(), 40).with_session_file();
    network.lock().refuses_writes = true;
    assert!(is_false_value_rejected(&network, COUNT_CHOLERA).await);
    assert!(!is_suspended(&network, 7));
    network.lock().refuses_writes = false;
    network.connect().await.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
    assert!(is_suspended(&network, 7));
}

#[tokio::test]
async fn backlog_refuses_the_queries_of_any_session() {
    let network = MockNetwork::start();
    network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Backlogged);
    let (session, sql) = (network.connect().await, format!("{COUNT_DIABETES} AND owner_id < 2"));
    let options = QueryOptions { min_coverage: 0.1, ..require_share(SHARE) };
    let error = session.query(&sql, &options).await.unwrap_err();
    assert_eq!(error.to_string(), "overloaded: owner 1 has a backlog of row proofs");
    // Neither a recent proof nor a batch exempts a session.
    network.lock().owners[1].row_proof_outcome = None;
    session.query(&sql, &options).await.unwrap();
    network.lock().owners[1].row_proof_outcome = Some(RowProofOutcome::Backlogged);
    for result in futures::future::join_all([(); 3].map(|()| session.query(&sql, &options))).await {
        assert_eq!(result.unwrap_err().to_string(), error.to_string());
    }
}

/// Lets the checkpoint expire during the next request for row proofs, while the first
/// `owner_counts[0]` owners append a row. Each further count applies to one more attempt.
fn expire_attempts(backend: &mut Backend, owner_counts: &'static [u32], row_count: u64) {
    let Some((&owner_count, remaining)) = owner_counts.split_first() else { return };
    backend.before_next_row_proof = Some(Box::new(move |backend| {
        backend.clock.advance(2 * MAX_CHECKPOINT_AGE);
        (0..owner_count).for_each(|owner| backend.set_rows(owner, row_count));
        backend.after_next_sync =
            Some(Box::new(move |backend| expire_attempts(backend, remaining, row_count + 1)));
    }));
}

#[tokio::test]
async fn cross_check_proves_changed_roots_again_until_its_checkpoint_is_fresh() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_ALL} WHERE owner_id < 5"));
    expire_attempts(&mut network.lock(), &[4, 3, 2, 1], 100);
    let live = session.query(&sql, &require_share(PROVE_ALL)).await.unwrap();
    assert_eq!(live.stats.row_proof_count, 5 + 4 + 3 + 2 + 1);
    let saved = verify_answer_file(live.encode_file(), session.trust()).unwrap();
    let expected = 103 + 102 + 101 + 100 + get_row_count(4);
    assert_eq!((get_counts(&saved), saved.is_proved()), (vec![expected], true));
}

#[tokio::test]
async fn cross_check_fails_if_its_roots_change_during_every_attempt() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_ALL} WHERE owner_id < 2"));
    expire_attempts(&mut network.lock(), &[1; 10], 100);
    let result = session.query(&sql, &require_share(PROVE_ALL)).await;
    assert_eq!(result.err().map(|error| error.kind()), Some(ErrorKind::Unavailable));
}

#[tokio::test]
async fn defers_the_proofs_of_roots_that_change_during_every_attempt() {
    let network = MockNetwork::start();
    let (session, sql) = (network.connect().await, format!("{COUNT_ALL} WHERE owner_id < 2"));
    expire_attempts(&mut network.lock(), &[1; 10], 1000);
    let options = QueryOptions { can_defer_proofs: true, ..require_share(PROVE_ALL) };
    let live = session.query(&sql, &options).await.unwrap();
    // The third attempt is the first that needs no fewer proofs than an earlier one.
    let expected = vec![1002 + get_row_count(1)];
    assert_eq!((get_counts(&live), live.is_proved()), (expected.clone(), false));
    let certified = session.certify_answer(&live, &options).await.unwrap();
    let saved = verify_answer_file(certified.encode_file(), session.trust()).unwrap();
    assert_eq!((get_counts(&saved), saved.is_proved()), (expected, true));
}

#[tokio::test]
async fn first_query_of_a_process_makes_the_random_check_that_is_due() {
    let network = MockNetwork::start().with_session_file();
    for owner in 0..OWNER_COUNT {
        let rows = alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), 1);
        network.lock().owners[owner as usize].false_rows = Some(rows);
        network.lock().set_rows(owner, ROW_COUNT);
    }
    let options = SessionOptions { check_interval: Some(Duration::ZERO), ..Default::default() };
    let earlier = network.connect_with(options).await.unwrap();
    earlier.query(COUNT_ALL, &require_share(SHARE)).await.unwrap();

    let options =
        SessionOptions { check_interval: Some(Duration::from_secs(3600)), ..Default::default() };
    let mut exclusion_counts = Vec::new();
    for _ in 0..2 {
        let session = network.connect_with(options.clone()).await.unwrap();
        let answer = session.query(COUNT_CHOLERA, &require_share(SHARE)).await.unwrap();
        exclusion_counts.push(answer.excluded().len());
    }
    let suspended_count = (0..OWNER_COUNT).filter(|&owner| is_suspended(&network, owner)).count();
    // On a slow machine, the check can end in a challenge instead.
    if network.lock().challenge_count == 0 {
        assert_eq!((exclusion_counts, suspended_count), (vec![1, 1], 1));
    }
}

#[tokio::test]
async fn random_check_challenges_no_owner_that_its_request_has_not_reached() {
    let network = MockNetwork::start().with_session_file();
    for owner in 0..OWNER_COUNT {
        network.lock().set_rows(owner, ROW_COUNT);
        // Coordinators reply so while they wait for an owner to reconnect.
        network.lock().owners[owner as usize].row_proof_outcome = Some(RowProofOutcome::Busy);
    }
    // The first session makes the check of the second one due.
    for (interval_s, sql) in
        [(0, format!("{COUNT_ALL} WHERE owner_id > 99")), (3600, COUNT_CHOLERA.into())]
    {
        let check_interval = Some(Duration::from_secs(interval_s));
        let session = network.connect_with(SessionOptions { check_interval, ..Default::default() });
        session.await.unwrap().query(&sql, &require_share(SHARE)).await.unwrap();
    }
    assert_eq!(network.lock().challenge_count, 0);
}

#[tokio::test]
async fn check_challenges_an_offline_owner_only_the_second_time() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    let claims = answer.statements()[0].list_claims(OwnerId(1));
    network.lock().owners[1].is_offline = true;
    for expected in [false, true] {
        session.check_claims(&answer.summary().state, &claims, &mut AnswerStats::default()).await;
        assert_eq!(network.lock().challenge_count > 0, expected);
    }
}

#[tokio::test]
async fn full_proof_sends_the_root_to_each_owner_that_has_lost_its_version() {
    let network = MockNetwork::start();
    for owner in [1, 2, 3] {
        network.lock().owners[owner].has_lost_versions = true;
    }
    network.lock().owners[4].row_proof_outcome =
        Some(RowProofOutcome::Missing(MissingReason::UnknownVersion));
    let session = network.connect().await;
    let answer = session.query(COUNT_DIABETES, &require_share(PROVE_ALL)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["4 no_row_proof"]);
}
