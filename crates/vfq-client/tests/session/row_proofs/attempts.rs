//! Row proofs that outlast the checkpoints of their attempts.

use super::*;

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
        assert_eq!(answer.encode_file(), None, "a proof of an earlier root is not saved");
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
    let saved = verify_answer_file(live.encode_file().unwrap(), session.trust()).unwrap();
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
    let saved = verify_answer_file(certified.encode_file().unwrap(), session.trust()).unwrap();
    assert_eq!((get_counts(&saved), saved.is_proved()), (expected, true));
}
