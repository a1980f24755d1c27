//! The distribution of the number of rows over owners.

use std::ops::RangeInclusive;

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// The distance of each bound from the median of a log-normal distribution, in standard deviations.
const BOUND_DEVIATION_COUNT: f64 = 3.0;

/// How the row counts of owners spread over a range.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RowDistribution {
    /// Every count is equally likely.
    #[default]
    Uniform,
    /// The median is the geometric mean of the bounds, to which the outer 0.3% are clamped.
    LogNormal,
}

impl std::str::FromStr for RowDistribution {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

impl RowDistribution {
    pub(super) fn draw_row_count(self, range: RangeInclusive<u64>, rng: &mut impl Rng) -> u64 {
        match self {
            Self::Uniform => rng.random_range(range),
            Self::LogNormal => {
                let (min, max) = range.into_inner();
                let [min_log, max_log] = [min, max].map(|count| (count.max(1) as f64).ln());
                let offset = rng.sample::<f64, _>(StandardNormal) / BOUND_DEVIATION_COUNT;
                let logarithm = min_log + (max_log - min_log) * (1.0 + offset) / 2.0;
                (logarithm.exp().round() as u64).clamp(min, max)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn log_normal_counts_have_the_expected_quantiles_and_stay_in_range() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut draw_count = |range| RowDistribution::LogNormal.draw_row_count(range, &mut rng);
        let mut counts = Vec::from_iter((0..10_000).map(|_| draw_count(1_000..=1_000_000_000)));
        counts.sort_unstable();
        assert_eq!((counts[0], counts[9_999]), (1_000, 1_000_000_000));
        // One standard deviation is a factor of 10.
        for (rank, expected) in [(1_587, 1e5), (5_000, 1e6), (8_413, 1e7)] {
            assert!((counts[rank] as f64 / expected - 1.0).abs() < 0.1, "{}", counts[rank]);
        }
        assert_eq!([0..=0, 7..=7].map(draw_count), [0, 7]);
    }
}
