//! Refreshes, drill-downs and sweeps that take proofs from the session's cache.

use vfq_client::{Answer, Session};
use vfq_core::entry::Action;
use vfq_core::ids::ViewId;
use vfq_replica::testing::derive_key;

use crate::network::*;

/// Rows on consecutive days, enough for a tree of several levels in the view by day.
const ROW_COUNT: u64 = 2_000;
const ALL_OWNERS: usize = OWNER_COUNT as usize;

async fn start_session(proof_cache_bytes: usize) -> (MockNetwork, Session) {
    let network = MockNetwork::start();
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, ROW_COUNT + u64::from(owner)));
    let session = network.connect_with_cache(proof_cache_bytes).await;
    (network, session)
}

/// Counts the rows of `day_count` days from `start`, and checks the result.
async fn count_days(session: &Session, (year, month): (u32, u32), day_count: u32) -> Answer {
    let sql = format!(
        "{COUNT_ALL} WHERE service_date >= DATE '{year}-{month:02}-02' \
         AND service_date < DATE '{year}-{month:02}-{:02}'",
        2 + day_count
    );
    session.sync().await.unwrap();
    let answer = session.query(&sql, &require_coverage(0.5)).await.unwrap();
    assert_eq!(get_counts(&answer), [u64::from(day_count) * answer.included().count() as u64]);
    answer
}

#[tokio::test]
async fn refresh_receives_proofs_only_from_the_owners_whose_slot_has_changed() {
    let (network, session) = start_session(1 << 20).await;
    let first = count_days(&session, (2027, 3), 20).await;
    assert_eq!((first.stats.cached_proof_count, first.stats.cached_bytes), (0, 0));

    // View 0 is in another slot, so owner 4 publishes a root in which only that slot differs.
    let retirement = Action::RetireView(ViewId(0));
    network.lock().registry.submit_action(retirement, &derive_key("steward", 0)).unwrap();
    network.lock().publish_root(4);
    network.lock().set_rows(5, 2 * ROW_COUNT);
    let refresh = count_days(&session, (2027, 3), 20).await;
    assert_eq!(
        (refresh.stats.cached_proof_count, refresh.included().count()),
        (ALL_OWNERS - 1, ALL_OWNERS)
    );
    assert!(refresh.stats.answer_bytes * 10 < first.stats.answer_bytes);
    assert_eq!(refresh.included().nth(4).unwrap().version, 3);
}

#[tokio::test]
async fn excludes_an_offline_owner_whose_cached_proof_is_outdated() {
    let (network, session) = start_session(1 << 20).await;
    count_days(&session, (2027, 3), 20).await;
    network.lock().set_rows(5, 2 * ROW_COUNT);
    network.lock().owners[5].is_offline = true;
    assert_eq!(list_exclusions(&count_days(&session, (2027, 3), 20).await), ["5 offline"]);
}

#[tokio::test]
async fn sweep_yields_the_proofs_of_a_session_without_a_cache() {
    let (network, session) = start_session(1 << 20).await;
    let uncached_session = network.connect_with_cache(0).await;
    let (mut received_bytes, mut uncached_bytes) = (0, 0);
    for step in 0..24 {
        network.lock().set_rows(step % OWNER_COUNT, ROW_COUNT + 100 + u64::from(step));
        let month = (2027 + step / 12, 1 + step % 12);
        let answer = count_days(&session, month, 1 + step).await;
        let uncached = count_days(&uncached_session, month, 1 + step).await;
        assert_eq!(
            Vec::from_iter(answer.list_view_scans()),
            Vec::from_iter(uncached.list_view_scans())
        );
        assert_eq!(uncached.stats.cached_bytes, 0);
        vfq_client::verify_answer_file(answer.encode_file(), session.trust()).unwrap();
        received_bytes += answer.stats.answer_bytes;
        uncached_bytes += uncached.stats.answer_bytes;
    }
    assert!(received_bytes * 2 < uncached_bytes, "{received_bytes} of {uncached_bytes} bytes");
}

#[tokio::test]
async fn coordinator_that_misuses_a_prefix_causes_no_false_exclusion() {
    use Behavior::*;
    let (network, _) = start_session(0).await;
    for behavior in
        [SendsKnownPrefixes, ClaimsNothingNew, AltersProofs, SwapsProofs, SendsOldVersions]
    {
        network.lock().behaviors = [Honest; 2];
        let session = network.connect_with_cache(1 << 20).await;
        count_days(&session, (2026, 3), 20).await;
        network.lock().behaviors = [behavior, Honest];
        let answer = count_days(&session, (2030, 3), 7).await;
        assert_eq!(answer.included().count(), ALL_OWNERS, "{behavior:?}");
        assert!(answer.stats.cached_proof_count == 0 && answer.stats.cached_bytes > 0);
    }
}

#[tokio::test]
async fn excludes_an_owner_that_alters_what_follows_a_prefix_and_does_not_cache_that() {
    let (network, session) = start_session(1 << 20).await;
    count_days(&session, (2026, 3), 20).await;
    network.lock().owners[3].alters_proofs = true;
    let answer = count_days(&session, (2030, 3), 7).await;
    assert!(answer.stats.cached_bytes > 0);
    assert_eq!(list_exclusions(&answer), ["3 invalid_proof"]);

    network.lock().owners[3].alters_proofs = false;
    let refresh = count_days(&session, (2030, 3), 7).await;
    assert_eq!(
        (refresh.stats.cached_proof_count, refresh.included().count()),
        (ALL_OWNERS - 1, ALL_OWNERS)
    );
}

#[tokio::test]
async fn evicts_the_scan_that_ran_longest_ago() {
    // Each of these scans counts as 64 KiB.
    let (_network, session) = start_session(128 << 10).await;
    for (year, expected_count) in
        [(2026, 0), (2028, 0), (2026, ALL_OWNERS), (2030, 0), (2026, ALL_OWNERS), (2028, 0)]
    {
        let answer = count_days(&session, (year, 3), 20).await;
        assert_eq!(answer.stats.cached_proof_count, expected_count, "{year}");
    }
}

#[tokio::test]
async fn first_save_succeeds_although_a_cached_owner_is_offline() {
    let (network, options) = (MockNetwork::start(), require_coverage(0.1));
    let (session, sql) =
        (network.connect_with_cache(1 << 20).await, format!("{COUNT_ALL} WHERE owner_id < 3"));
    session.query(&sql, &options).await.unwrap();
    network.lock().owners[1].is_offline = true;
    let answer = session.query(&sql, &options).await.unwrap();
    let certified = session.certify_answer(&answer, &options).await.unwrap();
    assert_eq!(list_exclusions(&certified), ["1 offline"]);
}

#[tokio::test]
async fn repeated_query_can_be_saved_after_a_cached_owner_was_found_offline() {
    let (network, options) = (MockNetwork::start(), require_coverage(0.1));
    let (session, sql) =
        (network.connect_with_cache(1 << 20).await, format!("{COUNT_ALL} WHERE owner_id < 3"));
    let answer = session.query(&sql, &options).await.unwrap();
    network.lock().owners[1].is_offline = true;
    session.certify_answer(&answer, &options).await.unwrap_err();
    network.lock().owners[2].is_offline = true;
    let repeated = session.query(&sql, &options).await.unwrap();
    let certified = session.certify_answer(&repeated, &options).await.unwrap();
    assert_eq!(list_exclusions(&certified), ["1 offline", "2 offline"]);
}
