//! Failures within a round, and statements that compete.

use std::sync::{Arc, OnceLock};

use futures::future::try_join_all;
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::ids::OwnerId;
use vfq_core::round::{Lane, RoundId};
use vfq_owner::Availability;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate};
use vfq_protocol::{Request, Response};
use vfq_registry::NodeRole;
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};
use vfq_sim::hooks::Hooks;

use crate::{Network, OWNER_COUNT, SQL, list_exclusions, require_coverage, skip_row_proofs};

/// Returns a statement whose size alone puts it in the slow lane.
pub fn build_slow_statement() -> String {
    let amounts = Vec::from_iter((1..8_000).map(|amount| amount.to_string()));
    format!("SELECT COUNT(*) FROM records WHERE dispense_amount IN ({})", amounts.join(", "))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_survives_a_leader_that_fails_while_owners_evaluate_its_round() {
    let settings =
        ClusterSettings { registry_node_count: 3, ..ClusterSettings::for_tests(OWNER_COUNT) };
    let Network { mut cluster, session, probe } = Network::start(settings).await;
    probe.set_pause(Some(|_| true));
    let failure = async {
        probe.wait_for_evaluation().await;
        let nodes = &mut cluster.registry_nodes;
        let leader = nodes.iter().position(|node| node.get_status().role == NodeRole::Leader);
        nodes.remove(leader.unwrap()).shutdown().await;
        probe.set_pause(None);
    };
    let options = require_coverage(1.0);
    let (answer, ()) = tokio::join!(session.query(SQL, &options), failure);
    assert_eq!(answer.unwrap().table(), session.query(SQL, &options).await.unwrap().table());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_statement_delays_no_fast_one_even_on_one_connection() {
    let settings = ClusterSettings { coordinator_count: 1, ..ClusterSettings::for_tests(2) };
    let Network { cluster: _cluster, session, probe } = Network::start(settings).await;
    probe.set_pause(Some(|scan| count_encoded_bytes(scan) > 1_000));
    let (slow_sql, options) = (build_slow_statement(), require_coverage(1.0));
    let fast_query = async {
        probe.wait_for_evaluation().await;
        let answer = session.query(SQL, &options).await;
        probe.set_pause(None);
        answer
    };
    let (slow, fast) = tokio::join!(session.query(&slow_sql, &options), fast_query);
    assert_eq!([slow, fast].map(|answer| answer.unwrap().included().count()), [2, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_has_one_checkpoint_and_one_owner_set_across_lanes() {
    let network = Network::start(ClusterSettings::for_tests(3)).await;
    network.cluster.owners.set_availability(OwnerId(1), Availability::Offline);
    let appended = network.cluster.owners.append_rows(OwnerId(0)).await.unwrap();
    let statements = ["SELECT COUNT(*) FROM records", SQL, &build_slow_statement()];
    let answer = network.session.query_group(&statements, &require_coverage(0.0)).await.unwrap();

    let lanes = answer.list_round_scans().map(|contributions| {
        let round = &contributions.find_entry(OwnerId(0)).unwrap().round;
        assert_eq!(round.state().checkpoint(), answer.checkpoint());
        round.find_scan(&contributions.scan().compute_digest()).unwrap().0.lane
    });
    assert_eq!(Vec::from_iter(lanes), [Lane::Fast, Lane::Fast, Lane::Slow]);
    assert_eq!(list_exclusions(&answer), ["1 offline"]);
    assert!(answer.summary().statements.iter().all(|other| other.owners.included.len() == 2));
    assert_eq!(answer.included().next(), Some((&appended.update.root.body).into()));
    let row_count: u64 = answer.included().map(|root| root.row_count).sum();
    assert_eq!(answer.table().rows[0].cells[0].to_string(), row_count.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_batch_is_answered_and_the_session_passes_every_round() {
    let network = Network::start(ClusterSettings::for_tests(2)).await;
    let run_query = async |index| {
        let sql = format!("{SQL} AND days_supply < {index} AND diagnosis_code = 'A00.0'");
        let answer = network.session.query(&sql, &skip_row_proofs(1.0)).await?;
        assert!(network.session.state().tree_size() >= answer.checkpoint().size());
        anyhow::Ok(())
    };
    try_join_all((1..300).map(run_query)).await.unwrap();
}

/// Drops the log proofs of the first round.
#[derive(Default)]
pub struct LostLogProofs(OnceLock<RoundId>);

impl FaultHook for LostLogProofs {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, response: &mut Response) {
        if let &mut Response::Lane(LaneUpdate { lane, event: LaneEvent::Logged(_), .. }) = response
            && *self.0.get_or_init(|| lane.round) == lane.round
        {
            *response = Response::Done;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_without_a_log_proof_are_not_accepted_but_requested_in_a_new_round() {
    let hook = Arc::<LostLogProofs>::default();
    let network = Network::start_with(ClusterSettings::for_tests(3), Some(hook.clone())).await;
    let answer = network.session.query(SQL, &require_coverage(0.0)).await.unwrap();
    let lost_round = hook.0.get().expect("a log proof was dropped");
    assert!(answer.checkpoint().size() > lost_round.checkpoint_size());
    assert_eq!((answer.stats.round_count, answer.included().count()), (2, 3));
}

/// Makes the leader log no entry.
struct UnloggedEntries;

impl FaultHook for UnloggedEntries {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, _: &mut Response) {}

    fn alter_registry_request(&self, request: &mut Request) {
        if let Request::SubmitBlocks(entry) = request {
            entry.body.root.0[0] ^= 1;
        }
    }
}

impl Hooks for UnloggedEntries {
    fn configure_coordinator(&self, _: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = Some(Arc::new(Self));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_that_every_round_loses_exclude_no_owner() {
    let (settings, hooks) = (ClusterSettings::for_tests(3), Arc::new(UnloggedEntries));
    let cluster = InProcessCluster::start_with(settings, Default::default(), hooks).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    let result = session.query(SQL, &require_coverage(0.0)).await;
    assert!(
        matches!(result, Err(vfq_client::QueryError::Unavailable(_))),
        "{:?}",
        result.map(drop)
    );
}
