//! Searches for the highest query rate that a cluster sustains.

/// The search ends when the lowest failed rate is within this factor of the highest sustained one.
const PRECISION: f64 = 1.15;
const MIN_RATE: f64 = 1.0;

/// Doubles the rate until a run fails, and then bisects.
#[derive(Debug, Clone, Default)]
pub struct RateSearch {
    sustained_rate: f64,
    failed_rate: Option<f64>,
}

impl RateSearch {
    /// Records the result of a run at `rate`, and returns the next rate to try, if any.
    pub fn record_run(&mut self, rate: f64, is_sustained: bool) -> Option<f64> {
        if is_sustained {
            self.sustained_rate = rate;
        } else {
            self.failed_rate = Some(rate);
        }
        let Some(failed_rate) = self.failed_rate else { return Some(2.0 * rate) };
        (failed_rate > MIN_RATE.max(self.sustained_rate * PRECISION))
            .then(|| self.sustained_rate.midpoint(failed_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converges_below_the_capacity_from_either_side() {
        for capacity in [0.0, 37.0, 1_234.0] {
            let (mut search, mut next_rate) = (RateSearch::default(), Some(100.0));
            while let Some(rate) = next_rate {
                next_rate = search.record_run(rate, rate <= capacity);
            }
            assert!((capacity / PRECISION..=capacity).contains(&search.sustained_rate));
        }
    }
}
