//! Which reports of its coordinators exclude an owner.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use strum::VariantArray;
use vfq_client::{ErrorKind, Session};
use vfq_coordinator::lanes::VerifiedReplies;
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_core::ids::OwnerId;
use vfq_owner::{Availability, OwnerOptions};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate, OwnerDelay};
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};
use vfq_sim::dishonest_coordinator::CoordinatorBehavior::{self, *};
use vfq_sim::dishonest_coordinator::DishonestCoordinator;
use vfq_sim::dishonest_owner::{DishonestOwner, OwnerBehavior};
use vfq_sim::hooks::Hooks;

use crate::{OWNER_COUNT, list_exclusions, skip_row_proofs};

const OWNER: OwnerId = OwnerId(3);

/// What one coordinator reports in place of the result of [`OWNER`].
#[derive(Clone, Copy)]
enum Replacement {
    Nothing,
    Offline,
}

#[derive(Default)]
struct CoordinatorFaults {
    coordinator: DishonestCoordinator,
    replacement: Mutex<Option<Replacement>>,
}

#[derive(Default)]
struct Faults {
    coordinators: [Arc<CoordinatorFaults>; 3],
    owner: Arc<DishonestOwner>,
}

struct FaultyNetwork {
    cluster: InProcessCluster,
    session: Session,
    faults: Arc<Faults>,
}

impl FaultHook for CoordinatorFaults {
    fn intercept_request(&self, request: &mut Request) -> Interception {
        self.coordinator.intercept_request(request)
    }

    fn alter_response(&self, response: &mut Response) {
        if let Response::Lane(LaneUpdate { event: LaneEvent::Status(status), .. }) = response
            && let Some(replacement) = *self.replacement.lock()
        {
            status.unavailable_owners.retain(|(owner, _)| *owner != OWNER);
            if let Replacement::Offline = replacement {
                status
                    .unavailable_owners
                    .push((OWNER, OwnerDelay::Missing(MissingReason::Offline)));
            }
        }
        self.coordinator.alter_response(response);
    }

    fn alter_replies(&self, replies: &mut VerifiedReplies) {
        replies.valid.retain(|reply| reply.owner != OWNER || self.replacement.lock().is_none());
        self.coordinator.alter_replies(replies);
    }

    fn alter_registry_request(&self, request: &mut Request) {
        self.coordinator.alter_registry_request(request);
    }

    fn alter_lane_request(&self, version: &mut u64, task: &mut Vec<u8>) {
        self.coordinator.alter_lane_request(version, task);
    }
}

impl Hooks for Faults {
    fn configure_coordinator(&self, name: &str, options: &mut CoordinatorOptions) {
        let index: usize = name.strip_prefix("coordinator-").unwrap().parse().unwrap();
        options.fault_hook = Some(self.coordinators[index].clone());
    }

    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        if owner == OWNER {
            options.interceptor = Some(self.owner.clone());
        }
    }
}

impl FaultyNetwork {
    async fn start() -> Self {
        Self::start_with(2).await
    }

    /// Returns after an honest answer, once the coordinators report absent owners as offline.
    async fn start_with(coordinator_count: usize) -> Self {
        let settings =
            ClusterSettings { coordinator_count, ..ClusterSettings::for_tests(OWNER_COUNT) };
        let faults = Arc::<Faults>::default();
        let cluster = InProcessCluster::start_with(settings, Default::default(), faults.clone());
        let cluster = cluster.await.unwrap();
        while !cluster.coordinators.iter().all(|coordinator| coordinator.is_warmed_up()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let network = Self { session: cluster.connect_analyst(0).await.unwrap(), cluster, faults };
        assert_eq!(network.query_exclusions(1.0).await, Ok(Vec::new()));
        network
    }

    fn set_behaviors(&self, behaviors: [Option<CoordinatorBehavior>; 2]) {
        for (faults, behavior) in self.faults.coordinators.iter().zip(behaviors) {
            faults.coordinator.set_behavior(behavior);
        }
    }

    fn replace_outcome(&self, coordinator_index: usize, replacement: Replacement) {
        *self.faults.coordinators[coordinator_index].replacement.lock() = Some(replacement);
    }

    /// Returns the exclusions of an answer, which must count exactly the other owners' rows.
    async fn query_exclusions(&self, min_coverage: f64) -> Result<Vec<String>, ErrorKind> {
        let options = &skip_row_proofs(min_coverage);
        let answer = self.session.query("SELECT COUNT(*) FROM records", options).await;
        let answer = answer.map_err(|error| error.kind())?;
        let row_count: u64 = answer.included().map(|root| root.row_count).sum();
        assert_eq!(answer.table().rows[0].cells[0].to_string(), row_count.to_string());
        Ok(list_exclusions(&answer))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_faulty_coordinator_neither_adds_an_exclusion_nor_blocks_a_true_one() {
    let check_behavior = async |&behavior| {
        let mut network = FaultyNetwork::start().await;
        network.cluster.owners.append_rows(OwnerId(0)).await.unwrap();
        network.cluster.owners.set_availability(OWNER, Availability::Offline);
        while network.query_exclusions(0.1).await != Ok(vec!["3 offline".into()]) {}
        for behaviors in [[Some(behavior), None], [None, Some(behavior)]] {
            network.set_behaviors([None; 2]);
            network.session = network.cluster.connect_analyst(0).await.unwrap();
            network.set_behaviors(behaviors);
            let actual = network.query_exclusions(0.1).await;
            assert_eq!(actual, Ok(vec!["3 offline".into()]), "{behaviors:?}");
        }
    };
    let behaviors = futures::stream::iter(CoordinatorBehavior::VARIANTS);
    behaviors.for_each_concurrent(6, check_behavior).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_an_owner_whose_reply_or_cells_are_invalid() {
    use OwnerBehavior::*;
    let network = FaultyNetwork::start().await;
    network.cluster.owners.append_rows(OWNER).await.unwrap();
    for (behavior, expected) in [
        (AlterReplies, "3 invalid_proof"),
        (AlterSignatures, "3 invalid_proof"),
        (TruncateReplies, "3 invalid_proof"),
        (OversizeReplies, "3 proof_too_large"),
        (AnswerFromOlderVersion, "3 invalid_proof"),
        (CountUnloggedRows, "3 invalid_proof"),
        (SignMalformedCells, "3 invalid_proof"),
    ] {
        network.faults.owner.set_behavior(Some(behavior));
        assert_eq!(network.query_exclusions(0.5).await, Ok(vec![expected.into()]), "{behavior:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn opening_of_the_true_cells_replaces_an_owners_invalid_tag() {
    let (network, options) = (FaultyNetwork::start().await, crate::skip_row_proofs(1.0));
    let expected = network.session.query(crate::SQL, &options).await.unwrap();
    for behavior in [OwnerBehavior::AlterTags, OwnerBehavior::TagOtherCells] {
        network.faults.owner.set_behavior(Some(behavior));
        let answer = network.session.query(crate::SQL, &options).await.unwrap();
        assert_eq!(answer.table(), expected.table(), "{behavior:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_overload_as_unavailable_rather_than_as_low_coverage() {
    let network = FaultyNetwork::start().await;
    for behavior in [RefuseRounds, RefuseResults] {
        network.set_behaviors([Some(behavior); 2]);
        assert_eq!(
            network.query_exclusions(0.9).await,
            Err(ErrorKind::Unavailable),
            "{behavior:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn contribution_that_both_coordinators_lose_excludes_no_owner() {
    let network = FaultyNetwork::start().await;
    (0..2).for_each(|index| network.replace_outcome(index, Replacement::Nothing));
    assert_eq!(network.query_exclusions(0.5).await, Err(ErrorKind::Unavailable));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_result_blocks_no_answer_while_the_other_coordinator_drops_it() {
    let network = FaultyNetwork::start().await;
    network.faults.owner.set_behavior(Some(OwnerBehavior::TruncateReplies));
    network.replace_outcome(0, Replacement::Nothing);
    assert_eq!(network.query_exclusions(0.5).await, Ok(vec!["3 unreachable".into()]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_link_of_either_coordinator_excludes_no_owner() {
    for coordinator_index in 0..2 {
        let network = FaultyNetwork::start().await;
        network.replace_outcome(coordinator_index, Replacement::Offline);
        assert_eq!(network.query_exclusions(0.5).await, Ok(Vec::new()));
    }
}

/// The client cannot tell this from an offline owner, which must not block an answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: two faulty coordinators hide a healthy owner")]
async fn known_issue_one_of_two_coordinators_hides_no_owner_while_the_other_is_down() {
    let network = FaultyNetwork::start().await;
    network.replace_outcome(0, Replacement::Offline);
    network.set_behaviors([None, Some(StaySilent)]);
    let exclusions = network.query_exclusions(0.1).await.unwrap_or_default();
    assert!(exclusions.is_empty(), "known issue: two faulty coordinators hide a healthy owner");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_coordinator_hides_no_owner_while_another_is_down() {
    let pairs = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
    let check_pair = async |(liar_index, silent_index): (usize, usize)| {
        let network = FaultyNetwork::start_with(3).await;
        network.replace_outcome(liar_index, Replacement::Offline);
        network.faults.coordinators[silent_index].coordinator.set_behavior(Some(StaySilent));
        assert_eq!(
            network.query_exclusions(0.1).await,
            Ok(Vec::new()),
            "{liar_index} {silent_index}"
        );
    };
    futures::stream::iter(pairs).for_each_concurrent(3, check_pair).await;
}
