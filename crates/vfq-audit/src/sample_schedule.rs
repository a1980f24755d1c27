//! Starts samples at times that an owner cannot predict from the samples that it has seen.

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use rand::Rng;
use tokio::time::sleep;
use vfq_core::round::ROUND_LIFETIME_MS;

use crate::{MAX_CONCURRENT_AUDITS, ROUND_SAMPLE_INTERVAL};

/// Bounds the time without a sample. A sample is certain at the bound, and no less likely before it.
const MAX_DELAY_FACTOR: f64 = 2.0;
/// The longest wait for the later rounds of a burst. The first must stay open for its audit.
const MAX_BURST_DURATION: Duration = Duration::from_millis(ROUND_LIFETIME_MS / 5);

/// Calls `select_round` after each delay, and passes its result to `audit_round`.
///
/// The delays are exponential, so a sample is equally likely at any moment. Audits run concurrently,
/// or an owner could suspend sampling by delaying its row proof.
pub(super) fn schedule_samples<S: Future, A: Future>(
    mut rng: impl Rng,
    select_round: impl Fn() -> S + Copy,
    audit_round: impl Fn(S::Output) -> A,
) -> impl Stream<Item = A::Output> {
    let draw_delay = move || {
        ROUND_SAMPLE_INTERVAL.mul_f64((1.0 - rng.random::<f64>()).ln().abs().min(MAX_DELAY_FACTOR))
    };
    let rounds = stream::repeat_with(draw_delay).then(move |delay| async move {
        sleep(delay).await;
        select_round().await
    });
    rounds.map(audit_round).buffer_unordered(MAX_CONCURRENT_AUDITS)
}

/// Chooses uniformly among `first`, which arrived after `idle_time`, and the `later` rounds that
/// arrive within the same time again, up to [`MAX_BURST_DURATION`].
///
/// Always taking `first` would favor the first statement of a script. A busy network has no idle
/// time, so a sample downloads few further rounds there.
pub(super) async fn choose_burst_round<T, E>(
    mut rng: impl Rng,
    idle_time: Duration,
    first: T,
    later: impl Stream<Item = Result<T, E>>,
) -> Result<T, E> {
    let mut later = pin!(later.take_until(sleep(idle_time.min(MAX_BURST_DURATION))));
    let (mut chosen, mut round_count) = (first, 1);
    while let Some(round) = later.next().await.transpose()? {
        round_count += 1;
        if rng.random_ratio(1, round_count) {
            chosen = round;
        }
    }
    Ok(chosen)
}

#[cfg(test)]
mod tests {
    use std::convert::identity;

    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sample_is_equally_likely_at_any_time_after_the_previous_one() {
        let audit_round = |start_time| async move {
            sleep(Duration::from_secs(20)).await;
            start_time
        };
        let samples =
            schedule_samples(StdRng::seed_from_u64(1), || async { Instant::now() }, audit_round);
        let times: Vec<Instant> = samples.take(10_000).collect().await;
        let intervals = Vec::from_iter(times.windows(2).map(|pair| (pair[1] - pair[0]).as_secs()));
        assert_eq!(intervals.iter().max(), Some(&20));
        for elapsed_s in 0..15 {
            let count_from =
                |min_s| intervals.iter().filter(|&&interval| interval >= min_s).count();
            let probability = 1.0 - count_from(elapsed_s + 1) as f64 / count_from(elapsed_s) as f64;
            assert!((0.07..0.12).contains(&probability), "{probability} after {elapsed_s} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn samples_cover_all_rounds_of_a_burst() {
        // Every 10 s, a burst has 8 rounds that are 100 ms apart.
        let start_time = Instant::now();
        let wait_for_round = || async move {
            let now_ms = start_time.elapsed().as_millis() as u64;
            let tick = (now_ms / 100 + 1..).find(|tick| tick % 100 < 8).unwrap();
            sleep(Duration::from_millis(100 * tick - now_ms)).await;
            tick % 100
        };
        let select_round = || async move {
            let request_time = Instant::now();
            let first = wait_for_round().await;
            let later = stream::repeat_with(wait_for_round).then(identity).map(Ok::<_, ()>);
            let rng = StdRng::seed_from_u64(start_time.elapsed().as_secs());
            choose_burst_round(rng, request_time.elapsed(), first, later).await.unwrap()
        };
        let samples = schedule_samples(StdRng::seed_from_u64(1), select_round, std::future::ready);
        let indexes: Vec<u64> = samples.take(1_000).collect().await;
        for expected in 0..8 {
            let count = indexes.iter().filter(|&&index| index == expected).count();
            assert!((80..200).contains(&count), "round {expected} has {count} of 1000 samples");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_later_rounds_is_bounded_by_the_idle_time_and_the_round_lifetime() {
        for (idle_ms, expected_ms) in [(0, 0), (50, 50), (3_600_000, 2_000)] {
            let (start_time, idle_time) = (Instant::now(), Duration::from_millis(idle_ms));
            let later = stream::pending::<Result<u8, ()>>();
            let round = choose_burst_round(StdRng::seed_from_u64(1), idle_time, 7, later).await;
            assert_eq!((round, start_time.elapsed().as_millis()), (Ok(7), expected_ms));
        }
    }
}
