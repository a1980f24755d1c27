//! Refuses the requests that an owner with one core could not certify in time.

use std::time::Duration;

use metrics::gauge;
use vfq_certificate::Budget;
use vfq_core::attestation::PeriodNumber;
use vfq_protocol::RequestError;

use crate::rounds::AuthenticatedRequest;

/// The charges of the latest budget. A new leader starts without any.
#[derive(Default)]
pub(super) struct CertificateBudget {
    period: PeriodNumber,
    start_ms: u64,
    budget: Budget,
}

impl CertificateBudget {
    pub fn charge_request(&mut self, request: &AuthenticatedRequest) -> Result<(), RequestError> {
        let Some(load) = &request.certificate_load else { return Ok(()) };
        if load.budget_start_ms > self.start_ms {
            let (period, start_ms) = (load.period, load.budget_start_ms);
            *self = Self { period, start_ms, budget: Budget::default() };
        } else if load.period > self.period {
            self.period = load.period;
            self.budget.start_period();
        }
        let scans = load.scans.iter().map(|(load, span)| (load, span));
        let result = self.budget.charge_scans([request.asker.analyst], scans, &load.capacity);
        let charged_time = Duration::from_nanos(self.budget.get_charges()[0].time_ns);
        gauge!("vfq_registry_certificate_budget_used_ratio")
            .set(charged_time.div_duration_f64(load.capacity.duration));
        result.map_err(|error| {
            let remaining_seconds = load.remaining_time.as_secs() + 1;
            RequestError::Overloaded(format!(
                "{error} of the analyst's share of this budget, which ends in {remaining_seconds} s"
            ))
        })
    }
}
