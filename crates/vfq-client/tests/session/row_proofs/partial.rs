//! Row proofs of only the large cells of a contribution.

use super::*;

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
async fn owner_that_declines_a_partial_proof_is_asked_for_a_whole_one() {
    for (reason, expected_count) in [(MissingReason::Declined, 2), (MissingReason::Stalled, 1)] {
        let network = start_with_outbreak(None);
        network.lock().owners[7].row_proof_outcome = Some(RowProofOutcome::Missing(reason));
        let answer = network.connect().await.query(COUNT_BY_CODE, &require_share(SHARE)).await;
        let answer = answer.unwrap();
        assert_eq!(list_exclusions(&answer), ["7 no_row_proof"]);
        assert_eq!(answer.stats.row_proof_count, expected_count);
    }
}
