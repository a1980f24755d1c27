//! Answers the request for a lane, within the limits that depend on time, and logs its askers.

mod pair_keys;
mod preload;
mod recent_lanes;
mod reply;
mod results;

use std::time::{Duration, Instant};

use smallvec::SmallVec;
use vfq_core::ids::MemberId;
use vfq_core::round::{Opening, Refusal, ResultLeaf};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneRequest;

pub(crate) use self::pair_keys::PairKeys;
pub(crate) use self::preload::preload_pair_keys;
pub(crate) use self::recent_lanes::RecentLanes;
pub use self::results::LaneEvaluator;
use self::results::{list_attributes, validate_task};
use crate::certification::JournalItem;
use crate::link_service::CoordinatorService;

/// The size of a scan's item in a reply without its cells, for one asker, at most.
const LEAF_OVERHEAD_BYTES: usize = 36;

/// Writes the reply to `request`, unless its evaluation is unfinished at `deadline`.
pub(crate) fn answer_lane(
    CoordinatorService { shared: service, coordinator_key, proving_budget }: &CoordinatorService,
    request: &LaneRequest<'_>,
    deadline: Instant,
    reply: &mut Vec<u8>,
) -> Result<(), MissingReason> {
    let task = &request.task;
    validate_task(task)?;
    let query_buffer = service.handler.query_buffer.as_ref();
    let state = service.state.borrow().clone().ok_or(MissingReason::UnknownVersion);
    let state = service.authorize_coordinator(*coordinator_key).and(state);
    let state = state.and_then(|state| service.handler.check_query_log().map(|()| state));
    let served = service.handler.served.read();
    let version = match task.pin {
        Some(pin) => service.handler.pins.require_version(pin, request.version, &served),
        None => served.require_version(request.version, &service.identity.trust),
    };
    drop(served);
    let ((version, root_digest), state) =
        version.and_then(|version| Ok((version, state?))).inspect_err(|&reason| {
            if let Some(buffer) = query_buffer {
                buffer.record_lane(request, &list_attributes(task), |_, _| Some(reason));
            }
        })?;
    let evaluator = LaneEvaluator {
        key: &service.identity.key,
        root: &version.root,
        root_digest,
        index: &version.index,
        catalog: state.catalog(),
        disclosure: service.disclosure,
        deadline: Some(deadline),
        #[cfg(feature = "simulation")]
        interceptor: service.handler.interceptor.as_deref(),
    };
    let recent_lanes = &service.recent_lanes;
    #[cfg(feature = "simulation")]
    let recent_lanes = match evaluator.interceptor {
        Some(hooks) if hooks.repeats_evaluations() => &RecentLanes::default(),
        _ => recent_lanes,
    };
    let certifies = service.journal.is_enabled();
    let evaluate = || evaluator.evaluate_lane(task, certifies);
    let results = recent_lanes.get_or_evaluate(&evaluator.root_digest, task, deadline, evaluate)?;

    let overhead_bytes = Opening::SIGNATURE_BYTES + task.scans.len() * LEAF_OVERHEAD_BYTES;
    service.upload_limit.charge_reply(overhead_bytes);
    let charges = task.scans.iter().zip(results.list_leaves()).flat_map(|(scan, (digest, ..))| {
        scan.askers.iter().map(move |&(analyst, _)| (analyst, digest))
    });
    let limited_analysts =
        service.analyst_limit.charge_lane(task.lane.round, request.version, charges);
    let is_limited = |analyst: MemberId| limited_analysts.contains(&analyst);
    let mut refusals = SmallVec::<[Option<Refusal>; 64]>::new();
    let charges = certifies.then(|| {
        let period = Duration::from_millis(state.catalog().limits().period_ms.max(1));
        let capacity = (period, service.workers.get_thread_count());
        proving_budget.start_reply((task.pin, evaluator.root), capacity, Instant::now())
    });
    let charge_certificate = |index: usize| {
        let askers = task.scans[index].askers.iter().map(|&(analyst, _)| analyst);
        charges.as_ref().is_none_or(|charges| charges.charge_scan(askers, results.get_load(index)))
    };
    let withhold_leaf = |index: usize, leaf: ResultLeaf<'_>| {
        let is_unasked = task.scans[index].askers.iter().all(|&(analyst, _)| is_limited(analyst));
        let is_oversized = query_buffer.is_some_and(|it| it.is_oversized(task.scans[index].scan));
        let reason = match leaf {
            _ if is_unasked => Some(Refusal::RateLimit),
            ResultLeaf::Cells(..) if is_oversized => Some(Refusal::Declined),
            ResultLeaf::Cells(..) if !charge_certificate(index) => Some(Refusal::RateLimit),
            ResultLeaf::Cells(_, cells) => {
                service.upload_limit.take_bytes(cells.len()).err().map(|_| Refusal::BandwidthLimit)
            }
            _ => None,
        };
        refusals.push(match leaf {
            ResultLeaf::Refused(_, refusal) | ResultLeaf::Withheld(_, refusal) => Some(refusal),
            _ => reason,
        });
        reason
    };
    let get_pair_key = |analyst, analyst_key: &_| {
        service.pair_keys.get_or_derive(evaluator.key, analyst, analyst_key, deadline)
    };
    evaluator.write_reply(task, &results, withhold_leaf, is_limited, get_pair_key, reply)?;
    if certifies {
        let leaves = task.scans.iter().zip(results.list_leaves()).zip(&refusals);
        let items = leaves.filter_map(|((scan, (.., leaf)), refusal)| match (leaf, refusal) {
            (ResultLeaf::Cells(_, cells), None) => {
                Some((scan.position, scan.scan.into(), cells.into()))
            }
            _ => None,
        });
        service
            .journal
            .record_reply(&results.root, &items.collect::<SmallVec<[JournalItem; 16]>>());
    }
    if let Some(buffer) = query_buffer {
        buffer.record_lane(request, &results.announced_attributes, |index, analyst| {
            is_limited(analyst).then_some(Refusal::RateLimit).or(refusals[index]).map(Into::into)
        });
    }
    Ok(())
}
