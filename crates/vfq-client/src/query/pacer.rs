//! Releases the requests of a [`Scatter`] as the session's window allows. It performs no I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::scatter::{RequestId, Scatter};
use crate::downlink::{DownlinkReservation, Transfer};

/// A fetch of at most this estimated size sends all of its requests together.
const MAX_UNSLICED_BYTES: usize = 3 << 20;
/// A larger fetch keeps about this many requests in flight.
const SLICES_PER_WINDOW: usize = 16;
/// The number of proofs that the planner's size estimate is worth in the running mean.
const ESTIMATE_WEIGHT: usize = 16;

pub(super) struct Pacer<'a> {
    transfer: Transfer<'a>,
    mode: Mode,
    proof_count: usize,
    proof_bytes: usize,
    /// The session's delivered bytes when each request was sent.
    initial_delivered_bytes: Vec<u64>,
    latest_delivered_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Sliced,
    Unsliced { has_started: bool },
}

impl<'a> Pacer<'a> {
    pub fn new(transfer: Transfer<'a>, scatter: &mut Scatter, expected_proof_bytes: usize) -> Self {
        let mode = if scatter.count_planned() * expected_proof_bytes > MAX_UNSLICED_BYTES {
            scatter.interleave_owners();
            Mode::Sliced
        } else {
            Mode::Unsliced { has_started: false }
        };
        Self {
            transfer,
            mode,
            proof_count: ESTIMATE_WEIGHT,
            proof_bytes: ESTIMATE_WEIGHT * expected_proof_bytes,
            initial_delivered_bytes: Vec::new(),
            latest_delivered_bytes: 0,
        }
    }

    /// Returns the mean size of a proof, judging by the plan and the proofs so far.
    pub fn estimate_proof_bytes(&self) -> usize {
        (self.proof_bytes / self.proof_count).max(1)
    }

    /// Tells `scatter` if any fetch of the session has received proofs since the previous call.
    pub fn report_activity(&mut self, scatter: &mut Scatter, now: Duration) {
        let delivered_bytes = self.transfer.get_delivered_bytes();
        if std::mem::replace(&mut self.latest_delivered_bytes, delivered_bytes) != delivered_bytes {
            scatter.record_link_activity(now);
        }
    }

    /// Reports the fetch's progress to the session, and returns the next request to send.
    pub fn pop_request(&mut self, scatter: &mut Scatter, now: Duration) -> Option<RequestId> {
        let proof_bytes = self.estimate_proof_bytes();
        let grant = self.transfer.update_demand(DownlinkReservation {
            unrequested_bytes: scatter.count_planned() * proof_bytes,
            in_flight_bytes: scatter.count_in_flight() * proof_bytes,
        });
        // A retry replaces proofs that the window has already counted.
        let id = scatter.pop_retry(now).or_else(|| match &mut self.mode {
            Mode::Sliced | Mode::Unsliced { has_started: false } if grant.available_bytes == 0 => {
                None
            }
            Mode::Sliced => {
                scatter.pop_slice(grant.window_bytes / SLICES_PER_WINDOW / proof_bytes, now)
            }
            Mode::Unsliced { has_started } => {
                *has_started = true;
                scatter.pop_slice(usize::MAX, now)
            }
        })?;
        self.initial_delivered_bytes.push(self.transfer.get_delivered_bytes());
        Some(id)
    }

    /// Records `proof_count` verified proofs, which took `size_bytes` on the wire.
    pub fn record_proofs(&mut self, proof_count: usize, size_bytes: usize) {
        self.proof_count += proof_count;
        self.proof_bytes += size_bytes;
        self.transfer.record_delivery(size_bytes);
    }

    pub fn record_latency(&self, id: RequestId, latency: Duration, now: Instant) {
        self.transfer.record_latency(self.initial_delivered_bytes[id.index()], latency, now);
    }

    /// Returns when another fetch may have released a part of the window. Cancel safe.
    pub async fn wait_for_window(&self) {
        self.transfer.wait_for_window().await;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use vfq_core::ids::OwnerId;

    use super::*;
    use crate::coordinators::Route;
    use crate::downlink::Downlink;
    use crate::query::scatter::Step;

    const OWNER_COUNT: usize = 4_000;
    const ROUND_TRIP_MS: u64 = 80;
    /// 100 Mbit/s.
    const BYTES_PER_MS: usize = 12_500;

    #[derive(Clone, Copy)]
    struct Query {
        start_ms: u64,
        expected_proof_bytes: usize,
        proof_bytes: usize,
    }

    const LIGHT: Query = Query { start_ms: 1_000, expected_proof_bytes: 450, proof_bytes: 450 };
    const HEAVY: Query = Query { start_ms: 0, expected_proof_bytes: 10_000, proof_bytes: 10_000 };

    /// Runs `queries` through 28 coordinators and one first-in, first-out bottleneck. Returns the
    /// milliseconds by which each took longer than it would on an otherwise idle link.
    fn simulate<const N: usize>(queries: [Query; N], silent_coordinator: Option<u16>) -> [u64; N] {
        let routes: Vec<Route> =
            (0..OWNER_COUNT as u16).map(|id| [id % 28, (id + 1 + id / 28 % 27) % 28]).collect();
        let (downlink, origin) = (Downlink::default(), Instant::now());
        let mut fetches = queries.map(|query| {
            let owners = (0..OWNER_COUNT as u32).map(OwnerId);
            let mut scatter = Scatter::new(&routes, [owners], &[], Duration::ZERO);
            let transfer = downlink.start_transfer().unwrap();
            (Pacer::new(transfer, &mut scatter, query.expected_proof_bytes), scatter)
        });
        let (mut delays_ms, mut link_offset) = ([None; N], 0);
        let mut arrivals = VecDeque::<(u64, usize, RequestId)>::new();
        for time_ms in 0..20_000 {
            let get_time = |index: usize| Duration::from_millis(time_ms - queries[index].start_ms);
            while let Some((_, index, id)) =
                arrivals.pop_front_if(|(arrival_ms, _, _)| *arrival_ms <= time_ms)
            {
                let (pacer, scatter): &mut (Pacer, Scatter) = &mut fetches[index];
                let owners = scatter.get_request(id).owners.clone();
                pacer.record_proofs(owners.len(), owners.len() * queries[index].proof_bytes);
                for owner in owners {
                    if let Some(latency) = scatter.record_verified(id, owner, get_time(index)) {
                        pacer.record_latency(id, latency, origin + Duration::from_millis(time_ms));
                    }
                }
            }
            for index in (0..N).filter(|&index| queries[index].start_ms <= time_ms) {
                let ((pacer, scatter), query) = (&mut fetches[index], queries[index]);
                if scatter.poll(get_time(index), || true) == Step::Finish {
                    assert_eq!(scatter.count_pending() + scatter.count_planned(), 0);
                    let transmission_ms = (OWNER_COUNT * query.proof_bytes / BYTES_PER_MS) as u64;
                    delays_ms[index]
                        .get_or_insert(time_ms - query.start_ms - ROUND_TRIP_MS - transmission_ms);
                }
                while let Some(id) = pacer.pop_request(scatter, get_time(index)) {
                    let share = scatter.get_request(id);
                    if Some(share.coordinator) != silent_coordinator {
                        let ready_offset = (time_ms + ROUND_TRIP_MS) as usize * BYTES_PER_MS;
                        link_offset =
                            ready_offset.max(link_offset) + share.owners.len() * query.proof_bytes;
                        arrivals.push_back((link_offset.div_ceil(BYTES_PER_MS) as u64, index, id));
                    }
                }
            }
        }
        delays_ms.map(Option::unwrap)
    }

    #[test]
    fn single_query_keeps_the_link_busy_whatever_its_estimate() {
        assert_eq!(simulate([LIGHT], None), [0]);
        for (expected_proof_bytes, max_delay_ms) in [(10_000, 0), (2_000, 0), (50_000, 80)] {
            let [delay_ms] = simulate([Query { expected_proof_bytes, ..HEAVY }], None);
            assert!(delay_ms <= max_delay_ms, "{delay_ms} ms at {expected_proof_bytes} bytes");
        }
    }

    #[test]
    fn light_query_overtakes_a_heavy_one_and_no_link_time_is_lost() {
        let [heavy_delay_ms, light_delay_ms] = simulate([HEAVY, LIGHT], None);
        assert!(light_delay_ms <= 100, "{light_delay_ms} ms");
        assert_eq!(heavy_delay_ms as usize, OWNER_COUNT * LIGHT.proof_bytes / BYTES_PER_MS);
    }

    #[test]
    fn silent_coordinator_does_not_hold_the_window() {
        let [delay_ms] = simulate([HEAVY], Some(3));
        assert!(delay_ms <= 300, "{delay_ms} ms");
    }
}
