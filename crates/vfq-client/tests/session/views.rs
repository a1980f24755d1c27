//! On-demand views and their cross-checks.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use vfq_client::{Basis, ErrorKind, Progress, QueryOptions, Session};
use vfq_core::entry::Limits;

use crate::network::*;

/// No standing view has exact days. Each owner has 14 such rows.
const COUNT_BY_DAYS: &str = "SELECT COUNT(*) FROM records \
    WHERE diagnosis_code LIKE 'E11%' AND service_date BETWEEN '2026-01-01' AND '2026-02-11'";
/// Needs another on-demand view than [`COUNT_BY_DAYS`].
const COUNT_BY_DRUG: &str =
    "SELECT COUNT(*) FROM records WHERE service_date > '2026-01-17' AND drug_code = 'A'";

#[tokio::test]
async fn declares_a_view_and_waits_for_every_online_owner() {
    let network = MockNetwork::start().with_session_file();
    network.lock().owners[6].is_offline = true;
    let events = Arc::new(Mutex::new(Vec::new()));
    let sink = events.clone();
    let mut options = require_coverage(0.3);
    options.on_progress = Some(Arc::new(move |progress| sink.lock().push(progress)));

    let first = network.connect().await.query(COUNT_BY_DAYS, &options).await.unwrap();
    assert_eq!(get_counts(&first), [19 * 14]);
    assert_eq!(list_exclusions(&first), ["6 missing_view"]);
    assert_eq!((first.basis(), first.stats.waited_for_view), (Basis::OnDemand, true));
    assert!(events.lock().contains(&Progress::BuildingView { ready_count: 19, owner_count: 20 }));

    let second = network.connect().await.query(COUNT_BY_DAYS, &options).await.unwrap();
    assert_eq!(second.tables(), first.tables());
    assert_eq!((second.basis(), second.stats.waited_for_view), (Basis::OnDemand, false));
}

#[tokio::test]
async fn keeps_waiting_for_a_view_while_coordinators_refuse_its_probes() {
    let network = MockNetwork::start();
    let set_faults = |is_offline, behavior| {
        let mut backend = network.lock();
        backend.owners[0].is_offline = is_offline;
        backend.behaviors = [behavior; 2];
    };
    set_faults(true, Behavior::RefusesProofs);
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let mut options = require_coverage(1.0);
    options.on_progress = Some(Arc::new(move |progress| sender.send(progress).unwrap()));
    let session = network.connect().await;
    let end_overload = async {
        for _ in 0..8 {
            events.recv().await.expect("the query still waits");
            network.lock().registry.advance_clock(11_000);
        }
        set_faults(false, Behavior::Honest);
    };
    let query = async move { session.query(COUNT_BY_DAYS, &options).await };
    let (answer, ()) = tokio::join!(query, end_overload);
    assert_eq!(get_counts(&answer.unwrap()), [20 * 14]);
}

#[tokio::test]
async fn standing_only_neither_declares_nor_uses_an_on_demand_view() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    let options = QueryOptions { standing_only: true, ..QueryOptions::default() };
    for _ in 0..2 {
        let view_count = session.sync().await.unwrap().catalog().view_count();
        let error = session.query(COUNT_BY_DAYS, &options).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Usage, "{error}");
        assert_eq!(session.sync().await.unwrap().catalog().view_count(), view_count);
        session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
    }
}

#[tokio::test]
async fn renews_a_view_that_it_uses() {
    let network =
        MockNetwork::start_with(Limits { view_lifetime_ms: 120_000, ..Limits::default() });
    for round in 0..3 {
        let session = network.connect().await;
        let answer = session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
        assert_eq!(answer.stats.waited_for_view, round == 0);
        session.flush_background_writes().await;
        network.lock().registry.advance_clock(80_000);
    }
}

#[tokio::test]
async fn refuses_a_view_whose_quota_does_not_recover_within_the_timeout() {
    let (_network, session) = exhaust_view_quota().await;
    let options = QueryOptions { timeout: Duration::from_secs(30), ..QueryOptions::default() };
    let error = session.query(COUNT_BY_DRUG, &options).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(error.to_string().contains("quota"), "{error}");
}

#[tokio::test]
async fn queues_a_view_until_the_quota_recovers() {
    let (network, session) = exhaust_view_quota().await;
    let catalog = network.lock().registry.state().catalog().clone();
    let elapsed_ms = catalog.clock_ms() - catalog.views().last().unwrap().declared_at_ms;
    network.lock().registry.advance_clock(58_000 - elapsed_ms);
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let mut options = require_coverage(1.0);
    options.on_progress = Some(Arc::new(move |progress| sender.send(progress).unwrap()));
    let recover_quota = async {
        let event = events.recv().await;
        assert!(matches!(event, Some(Progress::Queued { .. })), "{event:?}");
        network.lock().registry.advance_clock(2_000);
    };
    let (answer, ()) = tokio::join!(session.query(COUNT_BY_DRUG, &options), recover_quota);
    assert_eq!(get_counts(&answer.unwrap()), [0]);
}

async fn exhaust_view_quota() -> (MockNetwork, Session) {
    let network = MockNetwork::start_with(Limits { new_views_per_minute: 1, ..Limits::default() });
    let session = network.connect().await;
    session.query(COUNT_BY_DAYS, &QueryOptions::default()).await.unwrap();
    (network, session)
}
