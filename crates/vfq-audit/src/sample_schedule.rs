//! Starts samples at times that an owner cannot predict from the samples that it has seen.

use futures::{Stream, StreamExt, stream};
use rand::Rng;
use tokio::time::sleep;

use crate::{MAX_CONCURRENT_AUDITS, ROUND_SAMPLE_INTERVAL};

/// Bounds the time without a sample. A sample is certain at the bound, and no less likely before it.
const MAX_DELAY_FACTOR: f64 = 2.0;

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

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
    #[should_panic(expected = "known issue: samples favor the first round of a burst")]
    async fn known_issue_samples_cover_all_rounds_of_a_burst() {
        // Every 10 s, a burst has 8 rounds that are 100 ms apart.
        let start_time = Instant::now();
        let wait_for_round = || async move {
            let now_ms = start_time.elapsed().as_millis() as u64;
            let tick = (now_ms / 100 + 1..).find(|tick| tick % 100 < 8).unwrap();
            sleep(Duration::from_millis(100 * tick - now_ms)).await;
            tick % 100
        };
        let samples =
            schedule_samples(StdRng::seed_from_u64(1), wait_for_round, std::future::ready);
        let indexes: Vec<u64> = samples.take(1_000).collect().await;
        let first_count = indexes.iter().filter(|&&index| index == 0).count();
        assert!(
            first_count < 500,
            "known issue: samples favor the first round of a burst: {first_count} of 1000"
        );
    }
}
