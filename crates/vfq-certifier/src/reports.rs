//! Reports the late owners that this certifier has been able to attest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use vfq_core::attestation::{OverdueReport, PeriodNumber};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::entry::Write;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_replica::{MAX_REPORT_BYTES, Replica};

use crate::context::Context;
use crate::server::{is_pending, list_relay_keys};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The most that one poll adds to [`ServedTimes`]. This process has not run during a longer interval.
const MAX_POLL_TIME: Duration = Duration::from_secs(2);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(5);

/// For each closed period and coordinator's key, how long owners could get the period's listings.
#[derive(Default)]
struct ServedTimes(BTreeMap<(PeriodNumber, PublicKey), Duration>);

/// Runs until the future is dropped.
pub async fn report_late_owners(context: Arc<Context>) {
    let mut served_times = ServedTimes::default();
    loop {
        let start_time = Instant::now();
        sleep(POLL_INTERVAL).await;
        let latest = context.wait_for_size(0).await;
        let state = &latest.state;
        if !context.has_recent_checkpoint() {
            continue;
        }
        served_times.add_time(&context, state, start_time.elapsed().min(MAX_POLL_TIME));
        let Some(report) = build_new_report(&context, state, &served_times) else { continue };
        let write =
            Write::ReportOverdue(Signed::sign(report, state.network(), &context.key).into());
        let _ = timeout(SUBMISSION_TIMEOUT, context.submit_write(write)).await;
    }
}

impl ServedTimes {
    fn add_time(&mut self, context: &Context, state: &Replica, elapsed: Duration) {
        let periods = context.list_periods();
        let periods = periods.iter().filter(|period| period.is_of_epoch(state));
        let numbers = periods.map(|it| it.number()).filter(|&it| !state.is_period_expired(it));
        let numbers = Vec::from_iter(numbers);
        self.0.retain(|(number, _), _| numbers.contains(number));
        let coordinators = state.catalog().coordinators().map(|it| it.public_key);
        for key in coordinators.filter(|key| context.is_connected(key)) {
            numbers.iter().for_each(|&number| *self.0.entry((number, key)).or_default() += elapsed);
        }
    }

    /// Returns whether one coordinator of `owner` has relayed for two thirds of the deadline's delay.
    /// The last third is for closing the period.
    fn is_sufficient(&self, state: &Replica, period: PeriodNumber, owner: OwnerId) -> bool {
        let min_time = Duration::from_millis(state.get_deadline_delay_ms() / 3 * 2);
        list_relay_keys(state, owner).any(|key| self.0.get(&(period, key)) >= Some(&min_time))
    }
}

/// Returns the current report, if it differs from the logged one or that is half expired.
fn build_new_report(
    context: &Context,
    state: &Replica,
    served_times: &ServedTimes,
) -> Option<OverdueReport> {
    let certifier = context.find_own_id(state).filter(|_| state.has_overdue_reports())?;
    let clock_ms = state.catalog().clock_ms();
    if clock_ms < state.compute_min_report_clock_ms(certifier) {
        return None;
    }
    let periods = context.list_periods().into_iter().filter_map(|period| {
        let (number, late) = (period.number(), state.list_late_owners(period.number()));
        let owners = OwnerSet::from_iter(late.iter().filter(|&owner| {
            is_pending(context, state, &period, owner)
                && (state.is_overdue(number, owner)
                    || served_times.is_sufficient(state, number, owner)
                        && !period.uploads.lock().is_owner_done(owner))
        }));
        (!owners.is_empty()).then_some((number, owners))
    });
    let mut periods = Vec::from_iter(periods);
    // The latest periods are the ones that can make further owners overdue.
    while count_encoded_bytes(&periods) > MAX_REPORT_BYTES {
        periods.drain(..periods.len().div_ceil(8));
    }
    let is_new = match state.get_overdue_report(certifier) {
        Some(logged) if logged.periods != periods => true,
        Some(logged) if clock_ms - logged.clock_ms < state.get_deadline_delay_ms() / 2 => false,
        _ => !periods.is_empty(),
    };
    is_new.then(|| OverdueReport {
        certifier,
        public_key: context.key.public_key(),
        clock_ms,
        periods,
    })
}
