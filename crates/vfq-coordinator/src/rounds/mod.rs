//! The coordinator's part in rounds. `docs/rounds.md` gives the sequence.
//!
//! ```text
//! mirror -> OpenRound -> LaneRun -> shards -> owners
//!                          |  ^------------------'
//!                          |-> registry: result roots, then their paths
//!                          '-> analysts: openings, then log proofs
//! ```
//!
//! Nothing here must survive: owners give the same results again, and clients can join a new round.

mod delivery;
mod lane_run;
mod plan;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use vfq_core::checkpoint::Checkpoint;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::round::old::{Manifest, Round};
use vfq_core::round::{EntryProof, Lane, LaneId, LeafIndexes, LogOrder, RoundId, RoundRequest};
use vfq_net::Responder;
use vfq_protocol::old_rounds::{CheckpointLink, ResultsRequest};
use vfq_protocol::{Request, RequestError};
use vfq_replica::{Replica, SealedReplica};

use self::delivery::Delivery;
use self::lane_run::LaneRun;
use self::plan::LanePlan;
use crate::admission::Account;
use crate::backend::Backend;
use crate::limits::MAX_REQUESTS_PER_SECOND;
use crate::mirror::{Mirror, RoundEntry, RoundEvents};

/// The time without effect after which a submission is repeated, since the leader may have failed.
const RESUBMIT_DELAY: Duration = Duration::from_millis(250);
/// The wait for a round that a client has seen, after which the mirror tries another node.
const LAG_TIMEOUT: Duration = Duration::from_millis(100);
/// Results are kept this long after their last use. A later request asks the owners again.
const RESULT_RETENTION: Duration = Duration::from_millis(1_500);
/// A round that seems older is sent to owners only on request, so that a coordinator that catches
/// up does not flood them. A wrong wall clock therefore costs one round trip and nothing else.
const MAX_UNREQUESTED_ROUND_AGE: Duration = Duration::from_secs(3);
/// An audit is outside the round's budget, so it counts against its key's request rate with this
/// multiple of the owners' time,
const AUDIT_CHARGE_FACTOR: u32 = 20;
/// and with at least this much.
const MIN_AUDIT_CHARGE: Duration = Duration::from_millis(100);

/// The rounds that still admit result roots.
pub struct Rounds {
    own_key: PublicKey,
    open_rounds: watch::Sender<BTreeMap<RoundId, Arc<OpenRound>>>,
}

pub struct OpenRound {
    pub id: RoundId,
    pub content: Arc<Round>,
    pub manifest: Manifest,
    /// `None` if the mirror has received no checkpoint that ends with the round's seal.
    pub sealed: Option<Arc<SealedReplica>>,
    state: Replica,
    order: LogOrder,
    lanes: [OpenLane; Lane::ALL.len()],
    checkpoints: Mutex<EntryCheckpoints>,
}

/// The checkpoints that prove the entries of a round.
#[derive(Default)]
struct EntryCheckpoints {
    last_size: Option<u64>,
    links: Vec<CheckpointLink>,
}

#[derive(Default)]
struct OpenLane {
    entries: watch::Sender<Vec<Arc<LoggedEntry>>>,
    /// The results that the lane's askers share.
    run: Mutex<Weak<LaneRun>>,
}

struct LoggedEntry {
    proof: Arc<EntryProof>,
    indexes: LeafIndexes,
}

impl Rounds {
    pub fn new(own_key: PublicKey) -> Self {
        Self { own_key, open_rounds: watch::Sender::default() }
    }

    /// Returns the first open round from `first` on that has a checkpoint.
    pub async fn wait_for_round_from(&self, first: RoundId) -> Arc<OpenRound> {
        self.wait_for(|rounds| {
            rounds.range(first..).map(|(_, round)| round).find(|round| round.sealed.is_some())
        })
        .await
    }

    async fn wait_for(
        &self,
        find_round: impl Fn(&BTreeMap<RoundId, Arc<OpenRound>>) -> Option<&Arc<OpenRound>>,
    ) -> Arc<OpenRound> {
        let mut rounds = self.open_rounds.subscribe();
        loop {
            if let Some(round) = find_round(&rounds.borrow_and_update()) {
                return round.clone();
            }
            rounds.changed().await.expect("self holds the sender");
        }
    }
}

/// Submits `request` until a round lists it, or the leader refuses it.
pub async fn join_round(
    backend: &Backend,
    rounds: &Rounds,
    request: Signed<RoundRequest>,
) -> Result<Arc<OpenRound>, RequestError> {
    let digest = request.body.compute_digest(backend.mirror.wait_for_size(0).await.state.network());
    let submission = async {
        loop {
            match backend.registry.call(Request::QueueScans(request.clone())).await {
                Ok(_) | Err(RequestError::Unavailable(_)) => sleep(RESUBMIT_DELAY).await,
                Err(error) => return error,
            }
        }
    };
    // The followed node may be a silent leader, in which case the submission does not return.
    let lag_reports = async {
        loop {
            sleep(RESUBMIT_DELAY).await;
            backend.mirror.report_lag();
        }
    };
    // Another coordinator may have submitted the request, so earlier rounds count too.
    let round = rounds.wait_for(|rounds| {
        rounds.values().rfind(|round| round.manifest.requests.contains(&digest))
    });
    tokio::select! {
        biased;
        round = round => Ok(round),
        error = submission => Err(error),
        never = lag_reports => never,
    }
}

/// Sends each owner of `request` its opening and a log proof, or a reason.
pub async fn send_results(
    backend: &Arc<Backend>,
    rounds: &Rounds,
    (analyst, account): (MemberId, &Account),
    request: ResultsRequest,
    responder: Responder,
) -> Result<(), RequestError> {
    let LaneId { round: id, lane } = request.lane;
    let wait_for_round = || rounds.wait_for(|rounds| Some(rounds.range(id..).next()?.1));
    let round = loop {
        match timeout(LAG_TIMEOUT, wait_for_round()).await {
            Ok(round) if round.id == id => break round,
            Ok(_) => return Err(RequestError::Unavailable(format!("round {id} is not open"))),
            Err(_) => backend.mirror.report_lag(),
        }
    };
    let delivery = Delivery::new(&round, analyst, &request)?;
    let run = if !delivery.is_audit() {
        get_shared_run(backend, &round, lane)
    } else {
        backend.require_auditor(analyst)?;
        // Owners must log and limit every reader, so an auditor's results come from them anew.
        let plan = LanePlan::new(round, lane, Some((analyst, request.positions)));
        let charge = MIN_AUDIT_CHARGE.max(plan.estimate_cost().expected_time * AUDIT_CHARGE_FACTOR);
        let request_count = charge.as_secs_f64() * f64::from(MAX_REQUESTS_PER_SECOND);
        account.charge_requests(request_count as u32, Instant::now());
        LaneRun::start(backend.clone(), plan)
    };
    delivery.send_results(backend, &run, &responder).await;
    Ok(())
}

/// Opens the rounds that the mirror reports, and sends their lanes to this coordinator's owners.
pub async fn follow_rounds(
    backend: Arc<Backend>,
    rounds: Arc<Rounds>,
    mut events: mpsc::UnboundedReceiver<RoundEvents>,
) {
    let Rounds { own_key, open_rounds, .. } = &*rounds;
    let mut order = LogOrder::default();
    while let Some(RoundEvents { sealed, entries }) = events.recv().await {
        for entry in entries {
            match entry {
                RoundEntry::Round { id, content, manifest, state } => {
                    order = order.update(&state);
                    let round = Arc::new(OpenRound {
                        id,
                        content,
                        manifest,
                        sealed: (sealed.checkpoint.size() == id.checkpoint_size())
                            .then(|| sealed.clone()),
                        state: *state,
                        order: order.clone(),
                        lanes: Default::default(),
                        checkpoints: Mutex::default(),
                    });
                    let is_used = |lane: &Lane| !round.content.lanes[lane.index()].is_empty();
                    for lane in
                        Lane::ALL.into_iter().filter(|lane| round.is_recent() && is_used(lane))
                    {
                        // The slow lane uses the connection that is otherwise idle.
                        let owners = order.list_assigned_owners(own_key, lane.index());
                        get_shared_run(&backend, &round, lane).ask_owners(owners);
                    }
                    open_rounds.send_modify(|rounds| drop(rounds.insert(id, round)));
                }
                RoundEntry::ResultRoots { index, entry } => {
                    let LaneId { round, lane } = entry.lane;
                    if let Some(round) = open_rounds.borrow().get(&round)
                        && let Some(indexes) = round.order.index_leaves(&entry.owners)
                        && let Some(proof) = backend.mirror.prove_entry(&sealed, index, entry)
                    {
                        round
                            .checkpoints
                            .lock()
                            .add_checkpoint(&backend.mirror, &proof.checkpoint.body);
                        let entry = Arc::new(LoggedEntry { proof: Arc::new(proof), indexes });
                        round.lanes[lane.index()].entries.send_modify(|all| all.push(entry));
                    }
                }
            }
        }
        open_rounds.send_if_modified(|rounds| {
            let is_open = |round| sealed.state.is_round_open(round);
            while let Some(oldest) = rounds.first_entry().filter(|oldest| !is_open(*oldest.key())) {
                oldest.remove();
            }
            false
        });
    }
}

impl EntryCheckpoints {
    fn add_checkpoint(&mut self, mirror: &Mirror, &Checkpoint { size, root, .. }: &Checkpoint) {
        let previous_size = self.last_size.replace(size).filter(|&previous| previous < size);
        let prefix = previous_size.and_then(|previous| mirror.prove_prefix(previous, size));
        self.links.extend(prefix.map(|prefix| CheckpointLink { size, root, prefix }));
    }
}

impl OpenRound {
    fn is_recent(&self) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.sealed.as_ref().is_some_and(|sealed| {
            let timestamp = Duration::from_millis(sealed.checkpoint.seal.timestamp_ms);
            now.saturating_sub(timestamp) < MAX_UNREQUESTED_ROUND_AGE
        })
    }
}

fn get_shared_run(backend: &Arc<Backend>, round: &Arc<OpenRound>, lane: Lane) -> Arc<LaneRun> {
    let mut shared = round.lanes[lane.index()].run.lock();
    let run = shared.upgrade().unwrap_or_else(|| {
        LaneRun::start(backend.clone(), LanePlan::new(round.clone(), lane, None))
    });
    *shared = Arc::downgrade(&run);
    let retained = run.clone();
    tokio::spawn(async move {
        sleep(RESULT_RETENTION).await;
        drop(retained);
    });
    run
}
