//! The recent rounds that a node holds in memory, and the leader's checks of a request.
//!
//! The checks need no exclusive access to the state, so they run off the consensus thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vfq_catalog::disclosure::check_scan;
use vfq_catalog::scan_cost::{ScanCost, estimate_scan_cost};
use vfq_certificate::{Capacity, ScanLoad, SpanSize};
use vfq_core::attestation::PeriodNumber;
use vfq_core::encoding::decode;
use vfq_core::ids::{OwnerId, PinId};
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Lane, MAX_REQUEST_BYTES, MAX_REQUEST_SCANS, ROUND_REQUEST_LIFETIME_MS, ResultBlocks,
    Round, RoundId, RoundRequest,
};
use vfq_core::row_scan::RowScan;
use vfq_core::state::{Principal, RegistryState};
use vfq_protocol::RequestError;
use vfq_replica::{Rejection, Replica, authenticate_blocks};

/// A scan that is expected to take an owner longer goes to the slow lane,
const MAX_FAST_EVALUATION_US: u64 = 500;
/// and so does one with a larger result
const MAX_FAST_RESULT_BYTES: u64 = 8 << 10;
/// or a longer encoding.
const MAX_FAST_SCAN_BYTES: usize = 32 << 10;
/// Costs assume an owner's uplink of 16 Mbit/s,
const UPLINK_BYTES_PER_US: u64 = 2;
/// and a downlink of 80 Mbit/s.
const DOWNLINK_BYTES_PER_US: u64 = 10;
/// The salt, the tag and the lengths that accompany a result.
const RESULT_OVERHEAD_BYTES: u64 = 32;
const ROW_COUNT_SAMPLE_SIZE: usize = 128;

/// The rounds that still admit entries, ascending. No snapshot holds them, so a node can lack some.
/// Clones share their content.
#[derive(Clone, Default)]
pub(crate) struct RecentRounds(Arc<VecDeque<(RoundId, Arc<Round>)>>);

/// A request with a valid signature of an analyst, and valid, distinct scans.
pub(crate) struct AuthenticatedRequest {
    pub asker: Asker,
    /// `None` only in a simulation without coordinators.
    pub signed: Option<Signed<RoundRequest>>,
    pub is_exclusive: bool,
    pub pin: Option<PinId>,
    pub scans: Vec<ClassifiedScan>,
    /// `None` in a network that certifies nothing.
    pub certificate_load: Option<CertificateLoad>,
}

/// What a request adds to the certificate of each asked owner.
pub(crate) struct CertificateLoad {
    pub period: PeriodNumber,
    /// The start of the budget that contains `period`, on the registry clock.
    pub budget_start_ms: u64,
    pub capacity: Capacity,
    pub remaining_time: Duration,
    pub scans: Vec<(ScanLoad, SpanSize)>,
}

pub(crate) struct ClassifiedScan {
    pub scan: Bytes,
    pub owners: OwnerSet,
    pub lane: Lane,
    /// The time for which the scan occupies the processor and the link of an average asked owner.
    pub cost_us: u64,
    /// That time as a mean over all owners, at least 1.
    pub mean_cost_us: u64,
}

impl AuthenticatedRequest {
    pub fn sum_mean_costs(&self) -> u64 {
        self.scans.iter().map(|scan| scan.mean_cost_us).sum()
    }
}

impl RecentRounds {
    pub fn push_round(&mut self, id: RoundId, content: Arc<Round>) {
        Arc::make_mut(&mut self.0).push_back((id, content));
    }

    /// Removes the rounds that have expired in `state`.
    pub fn expire_rounds(&mut self, state: &Replica) {
        while self.0.front().is_some_and(|(id, _)| !state.is_round_open(*id)) {
            Arc::make_mut(&mut self.0).pop_front();
        }
    }

    /// Iterates over the rounds from `first` on.
    pub fn list_from(&self, first: RoundId) -> impl Iterator<Item = &(RoundId, Arc<Round>)> {
        self.0.range(self.0.partition_point(|(id, _)| *id < first)..)
    }
}

/// Checks that the holder of `client_key` is the coordinator of `entry`, and has signed it.
/// Otherwise one coordinator could fill another's queue with that one's earlier entries.
pub(crate) fn authenticate_submission(
    state: &RegistryState,
    client_key: PublicKey,
    entry: &Signed<ResultBlocks>,
) -> Result<(), RequestError> {
    if state.find_principal(&client_key) != Some(Principal::Coordinator(entry.body.coordinator)) {
        return Err(RequestError::Forbidden);
    }
    authenticate_blocks(state, entry).map_err(RequestError::Rejected)
}

/// Checks `request` against `state`, and assigns each of its scans a lane and a cost.
pub(crate) fn authenticate_request(
    state: &Replica,
    request: Signed<RoundRequest>,
) -> Result<AuthenticatedRequest, Rejection> {
    if !state.has_result_blocks() {
        return Err(Rejection::RoundsUnsupported);
    }
    let digest = request.body.compute_digest(state.network());
    let RoundRequest { analyst, issued_at_ms, subscription, is_exclusive, pin, scans, .. } =
        request.body.clone();
    let member = state.get_member(analyst).ok_or(Rejection::InvalidSignature)?;
    let key = member.enrollment.body.public_key;
    if state.find_principal(&key) != Some(Principal::Analyst(analyst)) {
        return Err(Rejection::Unauthorized(key));
    }
    key.verify_bytes(&digest.0, &request.signature).map_err(|_| Rejection::InvalidSignature)?;
    let clock_ms = state.catalog().clock_ms();
    if clock_ms.abs_diff(issued_at_ms) >= ROUND_REQUEST_LIFETIME_MS {
        return Err(Rejection::RequestExpired { issued_at_ms, clock_ms });
    }
    pin.map(|pin| state.require_pin(pin)).transpose()?;
    let size_bytes: usize = scans.iter().map(|(scan, _)| scan.len()).sum();
    if !(1..=MAX_REQUEST_SCANS).contains(&scans.len()) || size_bytes > MAX_REQUEST_BYTES {
        return Err(Rejection::Malformed(format!(
            "the request has {} scans of {size_bytes} bytes, expected 1 to {MAX_REQUEST_SCANS} \
             scans of at most {MAX_REQUEST_BYTES} bytes",
            scans.len()
        )));
    }
    let (catalog, period_ms) = (state.catalog(), state.catalog().limits().period_ms.max(1));
    let capacity = Capacity::for_leader(Duration::from_millis(period_ms));
    let elapsed_ms = clock_ms % capacity.duration.as_millis() as u64;
    let mut certificate_load = catalog.has_certification().then(|| CertificateLoad {
        period: catalog.get_period(),
        budget_start_ms: clock_ms - elapsed_ms,
        capacity,
        remaining_time: capacity.duration - Duration::from_millis(elapsed_ms),
        scans: Vec::new(),
    });
    let mut add_load = |scan: &RowScan, row_count| {
        if let Some(load) = &mut certificate_load {
            let span = SpanSize::estimate(pin, row_count);
            load.scans.push((ScanLoad::estimate(scan, catalog.attributes(), &span), span));
        }
    };
    let (mut known_owners, mut classified) = (BTreeMap::new(), Vec::new());
    for (scan, owners) in scans {
        match known_owners.insert(scan.clone(), owners.clone()) {
            None => classified.push(classify_scan(state, scan, owners, &mut add_load)?),
            Some(earlier) if earlier == owners => {}
            Some(_) => return Err(reject_scan("the request has it with two sets of owners")),
        }
    }
    // The fast lane stays free for current queries.
    classified.iter_mut().filter(|_| pin.is_some()).for_each(|scan| scan.lane = Lane::Slow);
    let asker = Asker { analyst, subscription, request: digest };
    Ok(AuthenticatedRequest {
        asker,
        signed: Some(request),
        is_exclusive,
        pin,
        scans: classified,
        certificate_load,
    })
}

fn classify_scan(
    state: &Replica,
    scan: Bytes,
    owners: OwnerSet,
    add_load: &mut impl FnMut(&RowScan, u64),
) -> Result<ClassifiedScan, Rejection> {
    let schema = state.catalog().attributes();
    let decoded: RowScan = decode(&scan).map_err(reject_scan)?;
    decoded.validate(schema).map_err(reject_scan)?;
    check_scan(state.catalog().limits().disclosure, &decoded, schema)?;
    let mut row_counts = sample_row_counts(state, &owners);
    let row_count = row_counts.iter().sum::<u64>() / row_counts.len().max(1) as u64;
    // With the mean, one owner's claim would raise the charge of every statement.
    let median_index = row_counts.len().checked_sub(1).map(|last_index| last_index / 2);
    add_load(&decoded, median_index.map_or(0, |index| *row_counts.select_nth_unstable(index).1));
    let ScanCost { evaluation_us, result_bytes } = estimate_scan_cost(&decoded, schema, row_count);
    let is_fast = evaluation_us <= MAX_FAST_EVALUATION_US
        && result_bytes <= MAX_FAST_RESULT_BYTES
        && scan.len() <= MAX_FAST_SCAN_BYTES;
    let cost_us = evaluation_us
        + (result_bytes + RESULT_OVERHEAD_BYTES) / UPLINK_BYTES_PER_US
        + scan.len() as u64 / DOWNLINK_BYTES_PER_US;
    let owner_count = state.owners().len().max(1) as u64;
    let mean_cost_us = (cost_us * owner_count.min(owners.len() as u64) / owner_count).max(1);
    Ok(ClassifiedScan {
        mean_cost_us,
        scan,
        owners,
        lane: if is_fast { Lane::Fast } else { Lane::Slow },
        cost_us,
    })
}

/// Returns the row counts of the active ones among `owners`, from a sample if they are all.
fn sample_row_counts(state: &RegistryState, owners: &OwnerSet) -> Vec<u64> {
    let owner_count = state.owners().len();
    let step = if *owners == OwnerSet::all() { 1 + owner_count / ROW_COUNT_SAMPLE_SIZE } else { 1 };
    let sample =
        (0..owner_count as u32).step_by(step).map(OwnerId).filter(|&id| owners.contains(id));
    let roots = sample.filter_map(|owner| state.get_owner(owner)?.active_root());
    roots.map(|root| root.row_count).collect()
}

fn reject_scan(error: impl std::fmt::Display) -> Rejection {
    Rejection::Malformed(format!("invalid row scan: {error}"))
}
