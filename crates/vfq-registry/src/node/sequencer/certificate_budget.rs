//! Refuses the requests that an owner with one core could not certify within one period.

use metrics::gauge;
use vfq_certificate::CostEstimator;
use vfq_core::attestation::PeriodNumber;
use vfq_protocol::RequestError;

use crate::rounds::AuthenticatedRequest;

/// The charges of the latest period. A new leader starts without any.
#[derive(Default)]
pub(super) struct CertificateBudget {
    period: PeriodNumber,
    estimator: CostEstimator,
}

impl CertificateBudget {
    pub fn charge_request(&mut self, request: &AuthenticatedRequest) -> Result<(), RequestError> {
        let Some(load) = &request.certificate_load else { return Ok(()) };
        if load.period > self.period {
            *self = Self { period: load.period, estimator: CostEstimator::default() };
        }
        let result = self.estimator.charge_scans(
            request.asker.analyst,
            load.scans.iter(),
            load.period_length,
        );
        gauge!("vfq_registry_certificate_budget_used_ratio")
            .set(self.estimator.get_charged_time().div_duration_f64(load.period_length));
        result.map_err(|error| {
            let remaining_seconds = load.remaining_time.as_secs() + 1;
            RequestError::Overloaded(format!(
                "{error} of the analyst's share of this period, which ends in {remaining_seconds} s"
            ))
        })
    }
}
