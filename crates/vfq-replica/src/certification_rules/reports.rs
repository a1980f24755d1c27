//! Overdue reports. From format version 5 on, only certifiers that are able to attest an owner
//! make it overdue, or keep it so.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::attestation::{CERTIFIERS_PER_OWNER, OverdueReport, PeriodNumber};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::state::Principal;

use super::Period;
use crate::error::check_limit;
use crate::{Admission, Rejection, Replica};

/// The most encoded bytes of [`OverdueReport::periods`]. With them, a report still fits one leaf.
pub const MAX_REPORT_BYTES: usize = 60 << 10;
/// The most reports of one certifier in the deadline's delay.
const REPORTS_PER_DELAY: u64 = 60;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reports {
    /// From the deadline of each period until it expires, the owners that reports can make overdue.
    pub(super) late_owners: BTreeMap<PeriodNumber, OwnerSet>,
    /// Each certifier's latest report, until it is as old as the deadline's delay.
    latest: BTreeMap<MemberId, Arc<OverdueReport>>,
    /// The last period for which each owner was overdue while it was revoked. It can no longer catch
    /// up with that one, so a new enrollment needs a waiver.
    revoked_owners: BTreeMap<OwnerId, PeriodNumber>,
}

impl Reports {
    pub(super) fn is_empty(&self) -> bool {
        self.late_owners.is_empty() && self.latest.is_empty() && self.revoked_owners.is_empty()
    }

    /// Returns the union of `overdue` and the late owners of `period`.
    pub(super) fn add_late_owners(&self, period: PeriodNumber, overdue: &OwnerSet) -> OwnerSet {
        self.late_owners.get(&period).map_or_else(|| overdue.clone(), |late| late.union(overdue))
    }

    fn lists_owner(&self, certifier: MemberId, period: PeriodNumber, owner: OwnerId) -> bool {
        self.latest.get(&certifier).is_some_and(|report| {
            let index = report.periods.binary_search_by_key(&period, |(number, _)| *number);
            index.is_ok_and(|index| report.periods[index].1.contains(owner))
        })
    }
}

/// Queries.
impl Replica {
    /// Returns whether the network's format version has overdue reports.
    pub fn has_overdue_reports(&self) -> bool {
        self.catalog().format_version() >= FormatVersion::V5
    }

    /// Returns the owners that are overdue for `period`, or that reports can make so.
    pub fn list_late_owners(&self, period: PeriodNumber) -> OwnerSet {
        let overdue = self.ledger.periods.get(&period).and_then(|known| known.overdue.as_ref());
        overdue.map(|it| self.ledger.reports.add_late_owners(period, it)).unwrap_or_default()
    }

    /// Returns whether `owner` is overdue for `period`.
    pub fn is_overdue(&self, period: PeriodNumber, owner: OwnerId) -> bool {
        self.ledger.periods.get(&period).is_some_and(|known| known.is_overdue(owner))
    }

    /// Returns the latest report of `certifier`, unless it has expired.
    pub fn get_overdue_report(&self, certifier: MemberId) -> Option<&OverdueReport> {
        self.ledger.reports.latest.get(&certifier).map(Arc::as_ref)
    }

    /// Returns the least [`OverdueReport::clock_ms`] that is admitted from `certifier`.
    pub fn compute_min_report_clock_ms(&self, certifier: MemberId) -> u64 {
        let delay_ms = self.get_deadline_delay_ms();
        match self.get_overdue_report(certifier) {
            Some(latest) => latest.clock_ms.saturating_add(delay_ms / REPORTS_PER_DELAY),
            None => (self.catalog().clock_ms() + 1).saturating_sub(delay_ms),
        }
    }

    /// Returns whether the reports suffice for a late or overdue `owner` to be overdue.
    ///
    /// It becomes so by a majority of its certifiers. It stays so until its attestations outnumber
    /// the reports, so certifiers that fail or lose their files neither release nor block it.
    pub(super) fn is_reported(
        &self,
        number: PeriodNumber,
        period: &Period,
        owner: OwnerId,
    ) -> bool {
        let certifiers = self.catalog().certifiers().map(|certifier| certifier.member);
        let reporting = certifiers.filter(|&certifier| {
            self.ledger.reports.lists_owner(certifier, number, owner)
                && self.awaits_attestation(number, owner, certifier)
        });
        match period.is_overdue(owner) {
            true => reporting.count() >= period.count_attestations(owner),
            false => {
                2 * reporting.count()
                    > self.catalog().certifiers().count().min(CERTIFIERS_PER_OWNER)
            }
        }
    }
}

impl Period {
    pub(super) fn is_overdue(&self, owner: OwnerId) -> bool {
        self.overdue.as_ref().is_some_and(|overdue| overdue.contains(owner))
    }
}

/// Changes.
impl Replica {
    pub(crate) fn admit_overdue_report(
        &mut self,
        report: &OverdueReport,
    ) -> Result<Admission, Rejection> {
        let &OverdueReport { certifier, public_key, clock_ms, ref periods } = report;
        if !self.has_overdue_reports() {
            return Err(Rejection::Malformed("an overdue report needs format version 5".into()));
        } else if self.find_principal(&public_key) != Some(Principal::Certifier(certifier)) {
            return Err(Rejection::Unauthorized(public_key));
        } else if !periods.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(Rejection::Malformed("the report's periods do not ascend".into()));
        }
        let size_bytes = count_encoded_bytes(periods) as u64;
        check_limit("size of periods in bytes", size_bytes, MAX_REPORT_BYTES as u64)?;
        check_limit("clock_ms", clock_ms, self.catalog().clock_ms())?;
        if clock_ms < self.compute_min_report_clock_ms(certifier) {
            let registry_clock_ms = self.catalog().clock_ms();
            let issued_at_ms = clock_ms;
            return Err(Rejection::RequestExpired { issued_at_ms, clock_ms: registry_clock_ms });
        }
        self.edit_reports().latest.insert(certifier, Arc::new(report.clone()));
        self.update_overdue_owners();
        Ok(Admission::New)
    }

    /// Applies the upgrade to format version 5. Each certifier is taken to report every overdue
    /// owner, so that the upgrade releases none.
    pub(crate) fn assume_overdue_reports(&mut self) {
        let periods = self.ledger.periods.iter().filter_map(|(&number, period)| {
            Some((number, period.overdue.clone().filter(|overdue| !overdue.is_empty())?))
        });
        let (periods, catalog) = (Vec::from_iter(periods), self.catalog().clone());
        for certifier in catalog.certifiers().filter(|_| !periods.is_empty()) {
            let report = OverdueReport {
                certifier: certifier.member,
                public_key: certifier.public_key,
                clock_ms: catalog.clock_ms(),
                periods: periods.clone(),
            };
            self.edit_reports().latest.insert(certifier.member, Arc::new(report));
        }
    }

    /// Removes the reports that have expired, and the late owners of expired periods.
    pub(super) fn expire_overdue_reports(&mut self) {
        let (clock_ms, delay_ms) = (self.catalog().clock_ms(), self.get_deadline_delay_ms());
        let is_current = |report: &Arc<OverdueReport>| clock_ms - report.clock_ms < delay_ms;
        while let Some((&period, _)) = self.ledger.reports.late_owners.first_key_value()
            && self.is_period_expired(period)
        {
            self.edit_reports().late_owners.remove(&period);
        }
        if !self.ledger.reports.latest.values().all(is_current) {
            self.edit_reports().latest.retain(|_, report| is_current(report));
            self.update_overdue_owners();
        }
    }

    /// Moves the revoked overdue owners out of `period`, which would otherwise stay forever.
    pub(super) fn remove_revoked_owners(&mut self, number: PeriodNumber, period: &mut Period) {
        let (revoked, others): (Vec<_>, Vec<_>) =
            period.overdue.iter().flat_map(OwnerSet::iter).partition(|&owner| {
                self.get_owner(owner).is_some_and(|record| record.enrollment.body.is_revoked)
            });
        period.overdue = Some(others.into_iter().collect());
        for owner in revoked {
            let last_period = self.edit_reports().revoked_owners.entry(owner).or_default();
            *last_period = number.max(*last_period);
        }
    }

    /// Returns the owners that [`Self::remove_revoked_owners`] has moved, and forgets the waived ones.
    pub(super) fn update_revoked_owners(&mut self) -> OwnerSet {
        let mut owners = self.ledger.reports.revoked_owners.clone();
        owners.retain(|&owner, &mut period| !self.ledger.is_waived(owner, period));
        self.edit_reports().revoked_owners = owners;
        self.ledger.reports.revoked_owners.keys().copied().collect()
    }

    pub(super) fn edit_reports(&mut self) -> &mut Reports {
        Arc::make_mut(&mut self.edit_ledger().reports)
    }
}
