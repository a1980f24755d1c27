//! Predicts from the first blocks of a round whether all results can arrive, and be verified, while
//! its checkpoint is fresh. It performs no I/O and reads no clock.
//!
//! Sizes are announced by coordinators, and the link's rate depends on them too. So each figure
//! needs more than half of them, and one coordinator cannot fail a query.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use vfq_core::keys::PublicKey;
use vfq_core::round::{Lane, LaneId, RoundId};
use vfq_protocol::rounds::BlocksSize;

use super::MAX_CHECKPOINT_AGE;
use crate::QueryError;

/// The interval at which the link is sampled.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The link's rate is the median of at least this many intervals in which it was saturated.
const MIN_SAMPLE_COUNT: usize = 4;
/// A refusal before the round's end needs this many, and assumes the rate of the fastest quarter, so
/// that a brief slowdown causes none.
const MIN_REFUSAL_SAMPLE_COUNT: usize = 12;
/// A last interval that is this much faster than the median shows that TCP is still accelerating.
const MAX_RATE_GROWTH: f64 = 1.5;
/// The rate, in bytes a second, of a link that has not been seen saturated: 100 Mbit/s.
const ASSUMED_LINK_RATE: f64 = 12.5e6;
/// The rate of verification counts after this much CPU time, since the first cells cost the most.
const MIN_CPU_TIME: Duration = Duration::from_secs(1);
/// A query is refused only if this share of its predicted time is too long. Some owners are offline.
const CERTAIN_SHARE: f64 = 0.85;
/// Results that take this long of the link must not share a connection with later ones.
const MAX_SHARED_TIME: Duration = Duration::from_secs(1);

/// The state of the connections that carry a query's results.
#[derive(Clone, Copy)]
pub(super) struct LinkSample {
    pub received_bytes: u64,
    /// Whether more than half of them are within a frame, so that the link is the bottleneck.
    pub is_saturated: bool,
}

pub(super) struct Forecast {
    /// The round that the query has last adopted.
    round: Option<Round>,
    transfers: HashMap<(LaneId, PublicKey), Transfer>,
    /// The start of the current interval.
    last_sample: (Instant, LinkSample),
    next_sample_time: Instant,
    /// The bytes a second of each saturated interval, in order.
    link_rates: Vec<f64>,
    received_bytes: u64,
    cpu_time: Duration,
}

pub(super) struct Round {
    pub id: RoundId,
    pub expiry: Instant,
    pub coordinator_count: usize,
    /// The fewest owners that a scan asks.
    pub owner_count: usize,
}

/// The blocks of one lane from one coordinator.
struct Transfer {
    start: Instant,
    received: BlocksSize,
    announced: BlocksSize,
}

impl Forecast {
    pub fn new(now: Instant) -> Self {
        let last_sample = (now, LinkSample { received_bytes: 0, is_saturated: false });
        let (round, transfers, link_rates, received_bytes, cpu_time) = Default::default();
        let next_sample_time = now + SAMPLE_INTERVAL;
        Self {
            round,
            transfers,
            last_sample,
            next_sample_time,
            link_rates,
            received_bytes,
            cpu_time,
        }
    }

    pub fn set_round(&mut self, round: Round) {
        self.transfers.retain(|(lane, _), _| lane.round >= round.id);
        self.round = Some(round);
    }

    /// Records that blocks of `size` begin to arrive, or else that they have arrived.
    pub fn record_blocks(
        &mut self,
        now: Instant,
        source: (LaneId, PublicKey),
        size: BlocksSize,
        has_arrived: bool,
    ) {
        // A coordinator must not be able to fill the memory with lanes.
        let earlier_lanes = self.transfers.keys().filter(|(_, key)| *key == source.1);
        if !self.transfers.contains_key(&source) && earlier_lanes.count() >= 2 * Lane::ALL.len() {
            return;
        }
        let (received, announced) = Default::default();
        let transfer =
            self.transfers.entry(source).or_insert(Transfer { start: now, received, announced });
        transfer.announced = size;
        if has_arrived {
            transfer.received =
                add_sizes(transfer.received, std::mem::take(&mut transfer.announced));
        }
    }

    /// Records that an update of `size_bytes` has been verified in `cpu_time`.
    pub fn record_update(&mut self, size_bytes: usize, cpu_time: Duration) {
        self.received_bytes += size_bytes as u64;
        self.cpu_time += cpu_time;
    }

    pub fn get_next_sample_time(&self) -> Instant {
        self.next_sample_time
    }

    pub fn record_sample(&mut self, now: Instant, sample: LinkSample) {
        let (time, earlier) = self.last_sample;
        let size_bytes = sample.received_bytes.saturating_sub(earlier.received_bytes);
        self.next_sample_time = now + SAMPLE_INTERVAL;
        if earlier.is_saturated && sample.is_saturated {
            // A slow link delivers whole TLS records. An outage also yields only one low rate.
            if size_bytes == 0 {
                return;
            }
            self.link_rates.push(size_bytes as f64 / (now - time).as_secs_f64());
        }
        self.last_sample = (now, sample);
    }

    /// Returns the time that the updates so far would take of the link by themselves.
    pub fn compute_link_time(&self) -> Duration {
        Duration::from_secs_f64(self.received_bytes as f64 / self.estimate_link_rate())
    }

    /// Returns the time that all results would take of the link by themselves, as far as it is known.
    pub fn predict_link_time(&self) -> Duration {
        let size_bytes = self.predict_results().map_or(0.0, |(_, size_bytes)| size_bytes);
        let seconds = size_bytes / self.estimate_link_rate();
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }

    /// Returns whether the link has been the bottleneck for a second in all.
    pub fn has_saturated_link(&self) -> bool {
        self.link_rates.len() >= MIN_SAMPLE_COUNT
    }

    /// Returns whether the results saturate their connections for long.
    pub fn is_congesting(&self) -> bool {
        let rate = self.link_rates.last().filter(|_| self.last_sample.1.is_saturated);
        (rate.zip(self.predict_results())).is_some_and(|(rate, (_, size_bytes))| {
            size_bytes / rate > MAX_SHARED_TIME.as_secs_f64()
        })
    }

    /// Fails if the results cannot be complete before the round expires.
    pub fn check_arrival(&self) -> Result<(), QueryError> {
        let Some(round) = &self.round else { return Ok(()) };
        let Some((start, _)) = self.predict_results() else { return Ok(()) };
        let max_time = round.expiry.saturating_duration_since(start).div_f64(CERTAIN_SHARE);
        self.check_time(max_time, self.find_link_rate(MIN_REFUSAL_SAMPLE_COUNT, 75))
    }

    /// Fails if the round has lasted half of its freshness at `now`, and its size accounts for that.
    pub fn check_repeat(&self, now: Instant) -> Result<(), QueryError> {
        match self.round.as_ref().is_some_and(|round| now + MAX_CHECKPOINT_AGE / 2 > round.expiry) {
            true => self.check_time(Duration::ZERO, self.find_median_rate()),
            false => Ok(()),
        }
    }

    /// Fails if the results take longer than `max_time`, and than half of a checkpoint's freshness.
    /// Otherwise a delay has another cause, which a new round may not have.
    fn check_time(&self, max_time: Duration, link_rate: Option<f64>) -> Result<(), QueryError> {
        let Some((_, size_bytes)) = self.predict_results() else { return Ok(()) };
        let max_seconds = max_time.max(MAX_CHECKPOINT_AGE / 2).as_secs_f64();
        let cpu_rate = (self.cpu_time >= MIN_CPU_TIME)
            .then(|| self.received_bytes as f64 / self.cpu_time.as_secs_f64());
        for (subject, rate) in [("link receives", link_rate), ("machine verifies", cpu_rate)] {
            if let Some(rate) = rate.filter(|rate| size_bytes / rate > max_seconds) {
                return Err(QueryError::Overloaded(format!(
                    "the results have about {:.1} MB, of which this {subject} {:.2} MB/s, so they \
                     would not be fresh within {MAX_CHECKPOINT_AGE:?}; use fewer or coarser groups, \
                     or query at a pin",
                    size_bytes / 1e6,
                    rate / 1e6
                )));
            }
        }
        Ok(())
    }

    /// Returns when the results of the round began to arrive, and their size in bytes.
    fn predict_results(&self) -> Option<(Instant, f64)> {
        let round = self.round.as_ref()?;
        let list_transfers = |lane| {
            let lane = LaneId { round: round.id, lane };
            self.transfers
                .iter()
                .filter(move |((id, _), _)| *id == lane)
                .map(|(_, transfer)| transfer)
        };
        let predict_lane = |lane| {
            let mut owner_bytes = Vec::from_iter(list_transfers(lane).map(|transfer| {
                let size = add_sizes(transfer.received, transfer.announced);
                size.size_bytes as f64 / f64::from(size.owner_count.max(1))
            }));
            // Most coordinators have sent at least this much for each owner.
            owner_bytes.sort_by(|left, right| right.total_cmp(left));
            owner_bytes.get(round.coordinator_count / 2).copied().unwrap_or(0.0)
        };
        let start = Lane::ALL.into_iter().flat_map(list_transfers).map(|it| it.start).min()?;
        let owner_bytes: f64 = Lane::ALL.into_iter().map(predict_lane).sum();
        Some((start, owner_bytes * round.owner_count as f64))
    }

    /// Unlike a refusal, a smaller window needs no certainty about the rate.
    fn estimate_link_rate(&self) -> f64 {
        let highest_rate = || self.link_rates.iter().copied().reduce(f64::max);
        self.find_median_rate().or_else(highest_rate).unwrap_or(ASSUMED_LINK_RATE)
    }

    fn find_median_rate(&self) -> Option<f64> {
        self.find_link_rate(MIN_SAMPLE_COUNT, 50)
    }

    fn find_link_rate(&self, min_sample_count: usize, percentile: usize) -> Option<f64> {
        let last_rate = *self.link_rates.get(min_sample_count - 1..)?.last()?;
        let mut rates = self.link_rates.clone();
        rates.sort_by(f64::total_cmp);
        Some(rates[rates.len() * percentile / 100]).filter(|it| last_rate <= MAX_RATE_GROWTH * it)
    }
}

fn add_sizes(left: BlocksSize, right: BlocksSize) -> BlocksSize {
    BlocksSize {
        size_bytes: left.size_bytes.saturating_add(right.size_bytes),
        owner_count: left.owner_count.saturating_add(right.owner_count),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANE: LaneId = LaneId { round: RoundId(7), lane: Lane::Slow };
    const STEADY_RATES: [u64; 12] = [10; 12];

    /// Returns the forecast for 1,000 owners, after each coordinator has announced its `sizes_mb` for
    /// 100 of them, and the link has had `rates_mb` a second.
    fn build_forecast(start: Instant, sizes_mb: &[u64], rates_mb: &[u64]) -> Forecast {
        let (mut forecast, mut received_bytes) = (Forecast::new(start), 0);
        for (index, size_mb) in (0..).zip(sizes_mb) {
            let size = BlocksSize { size_bytes: size_mb * 1_000_000, owner_count: 100 };
            forecast.record_blocks(start, (LANE, PublicKey([index; 32])), size, false);
        }
        let (expiry, coordinator_count) = (start + MAX_CHECKPOINT_AGE, sizes_mb.len());
        forecast.set_round(Round { id: LANE.round, expiry, coordinator_count, owner_count: 1_000 });
        for (index, rate_mb) in (0..).zip([&[0], rates_mb].concat()) {
            received_bytes += rate_mb * 250_000;
            let sample = LinkSample { received_bytes, is_saturated: true };
            forecast.record_sample(start + SAMPLE_INTERVAL * index, sample);
        }
        forecast
    }

    #[test]
    fn refuses_only_what_most_coordinators_announce_and_a_steady_rate_cannot_deliver() {
        for (sizes_mb, rates_mb, is_refused) in [
            (&[20, 20][..], &STEADY_RATES[..], true),
            (&[9, 9], &STEADY_RATES, false),
            (&[2_000, 1], &STEADY_RATES, false),
            (&[2_000, 2_000, 1, 1], &STEADY_RATES, false),
            (&[20, 20, 20, 0], &STEADY_RATES, true),
            (&[20, 20], &STEADY_RATES[1..], false),
            (&[9, 9], &[0, 10].repeat(12), true),
            (&[20, 20], &[1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 4, 8], false),
            (&[9, 9], &[10, 1, 0, 0, 0, 10, 10].repeat(3), false),
            // A slowdown of 2 s, at the start or later.
            (&[9, 9], &[1; 8], false),
            (&[9, 9], &[1, 1, 1, 1, 1, 1, 1, 1, 10, 10, 10, 10], false),
            (&[9, 9], &[10, 10, 10, 10, 1, 1, 1, 1, 1, 1, 1, 1], false),
        ] {
            let result = build_forecast(Instant::now(), sizes_mb, rates_mb).check_arrival();
            assert_eq!(result.is_err(), is_refused, "{sizes_mb:?} {rates_mb:?}: {result:?}");
        }
    }

    #[test]
    fn link_time_follows_a_single_saturated_interval() {
        for (rates_mb, expected_ms) in [(&[][..], 80), (&[1], 1_000), (&[1, 2], 500)] {
            let mut forecast = build_forecast(Instant::now(), &[1, 1], rates_mb);
            forecast.record_update(1_000_000, Duration::ZERO);
            assert_eq!(forecast.compute_link_time().as_millis(), expected_ms, "{rates_mb:?}");
        }
    }

    #[test]
    fn names_the_processor_if_the_link_is_fast() {
        let mut forecast = build_forecast(Instant::now(), &[20, 20], &[]);
        forecast.record_update(5_000_000, MIN_CPU_TIME);
        let message = forecast.check_arrival().unwrap_err().to_string();
        assert!(
            message.contains("200.0 MB, of which this machine verifies 5.00 MB/s"),
            "{message}"
        );
    }

    #[test]
    fn repeats_an_expired_round_only_if_its_size_is_not_the_cause() {
        let start = Instant::now();
        for (size_mb, seconds, is_repeated) in [(9, 10, false), (9, 1, true), (1, 10, true)] {
            let forecast = build_forecast(start, &[size_mb; 2], &STEADY_RATES);
            let result = forecast.check_repeat(start + Duration::from_secs(seconds));
            assert_eq!(result.is_ok(), is_repeated, "{size_mb} MB after {seconds} s");
        }
    }
}
