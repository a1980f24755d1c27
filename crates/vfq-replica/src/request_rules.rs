//! Authorization, replay protection and quotas for the requests of analysts and the steward.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::assignment::{MAX_COORDINATORS_PER_OWNER, MIN_COORDINATORS_PER_OWNER};
use vfq_core::entry::{Action, Request};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signable};
use vfq_core::state::Principal;

use crate::catalog_rules::retire_attributes;
use crate::error::check_sequence;
use crate::legacy::view_rules::{declare_on_demand_view, declare_standing_view, require_view};
use crate::{Admission, Rejection, Replica};

/// The time for which a request is valid, and the period of the quotas.
pub const REQUEST_LIFETIME_MS: u64 = 60_000;

/// The requests admitted within [`REQUEST_LIFETIME_MS`], oldest first for each author.
///
/// Only admission needs them, so they are outside the state root and clients do not receive them.
/// A state without them admits a superset of requests, and therefore replays any valid log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentRequests(Arc<BTreeMap<PublicKey, Arc<Vec<AdmittedRequest>>>>);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct AdmittedRequest {
    digest: Hash,
    entry_index: u64,
    expires_at_ms: u64,
    is_new_view: bool,
}

impl RecentRequests {
    pub fn expire_requests(&mut self, clock_ms: u64) {
        Arc::make_mut(&mut self.0).retain(|_, requests| {
            let expired_count =
                requests.partition_point(|request| request.expires_at_ms <= clock_ms);
            if expired_count > 0 {
                Arc::make_mut(requests).drain(..expired_count);
            }
            !requests.is_empty()
        });
    }
}

impl Replica {
    pub(crate) fn apply_request(&mut self, request: &Request) -> Result<Admission, Rejection> {
        let &Request { author, issued_at_ms, ref action } = request;
        let digest = request.compute_digest(self.network());
        let recent = self.recent_requests.0.get(&author).map_or(&[][..], |requests| requests);
        if let Some(original) = recent.iter().find(|admitted| admitted.digest == digest) {
            return Ok(Admission::Repeated(original.entry_index));
        }
        let clock_ms = self.catalog().clock_ms();
        // The upload of evidence can take any time. A replay fails, since the owner is then
        // suspended or has another `reset_count`.
        let can_expire = self.catalog().format_version() < FormatVersion::V4
            || !matches!(action, Action::ReportFraud { .. } | Action::ReportDetachedFraud(_));
        let age_ms = clock_ms.checked_sub(issued_at_ms);
        if age_ms.is_none_or(|age_ms| can_expire && age_ms >= REQUEST_LIFETIME_MS) {
            return Err(Rejection::RequestExpired { issued_at_ms, clock_ms });
        }
        let is_new_view = matches!(action, Action::DeclareView { definition, .. } if self.catalog().find_view(definition).is_none());
        match self.find_principal(&author) {
            Some(Principal::Steward) => {}
            Some(Principal::Analyst(_)) if !requires_steward(action) => {
                self.check_quota(recent, is_new_view)?
            }
            Some(Principal::Owner(_)) if matches!(action, Action::DropPin(_)) => {}
            _ => return Err(Rejection::Unauthorized(author)),
        }
        self.apply_action(author, action)?;

        let expires_at_ms = clock_ms + REQUEST_LIFETIME_MS;
        let admitted =
            AdmittedRequest { digest, entry_index: self.tree_size(), expires_at_ms, is_new_view };
        Arc::make_mut(Arc::make_mut(&mut self.recent_requests.0).entry(author).or_default())
            .push(admitted);
        Ok(Admission::New)
    }

    fn check_quota(&self, recent: &[AdmittedRequest], is_new_view: bool) -> Result<(), Rejection> {
        let (limits, clock_ms) = (self.catalog().limits(), self.catalog().clock_ms());
        let limit =
            if is_new_view { limits.new_views_per_minute } else { limits.requests_per_minute };
        let mut counted = recent.iter().filter(|request| {
            request.is_new_view == is_new_view && request.expires_at_ms > clock_ms
        });
        if counted.clone().count() < limit as usize {
            return Ok(());
        }
        let retry_after_ms =
            counted.next().map_or(REQUEST_LIFETIME_MS, |oldest| oldest.expires_at_ms - clock_ms);
        Err(Rejection::QuotaExceeded { limit, retry_after_ms })
    }

    fn apply_action(&mut self, author: PublicKey, action: &Action) -> Result<(), Rejection> {
        if matches!(action, Action::ReportFraud { .. } | Action::ReportDetachedFraud(_))
            && self.catalog().format_version() >= FormatVersion::V5
        {
            return Err(Rejection::Malformed(
                "from format version 5 on, a fraud report needs the signatures of registry nodes"
                    .into(),
            ));
        }
        // The actions of version 1 also end with their version.
        if let Some(required) = get_required_version(action)
            && (required == FormatVersion::V1 || self.catalog().format_version() < required)
        {
            let [actual, required] = [self.catalog().format_version(), required].map(u8::from);
            check_sequence("the network's format version", actual.into(), required.into())?;
        }
        let catalog = self.state.catalog_mut();
        match action {
            Action::DeclareView { definition, estimated_cell_count } => {
                match catalog.find_view(definition) {
                    Some(existing) => catalog.renew_view(existing.view.id),
                    None => declare_on_demand_view(catalog, definition, *estimated_cell_count)?,
                }
            }
            Action::DeclareStandingView(view) => declare_standing_view(catalog, view)?,
            Action::RenewView(id) => catalog.renew_view(require_view(catalog, *id)?.view.id),
            &Action::ReportCrossCheck { view, has_passed } => {
                catalog.record_cross_check(require_view(catalog, view)?.view.id, has_passed)
            }
            Action::RetireView(id) => catalog.remove_view(require_view(catalog, *id)?.view.id),
            Action::Upgrade(version) => self.upgrade_format(*version)?,
            Action::RetireAttributes(ids) => retire_attributes(catalog, ids)?,
            Action::ResetOwner(owner) => self.reset_owner(*owner)?,
            Action::RestoreAttribute(id, attribute) => self.restore_attribute(*id, attribute)?,
            Action::RestoreOwner(lost) => self.restore_owner(lost)?,
            &Action::SetRetractionQuota { owner, row_count } => {
                self.set_retraction_quota(owner, row_count)?
            }
            Action::CreatePin { name, lifetime_ms } => self.create_pin(name, *lifetime_ms)?,
            Action::RemovePin(id) => self.remove_pin(*id)?,
            Action::DropPin(id) => match self.find_principal(&author) {
                Some(Principal::Owner(owner)) => self.drop_pin(*id, owner)?,
                _ => return Err(Rejection::Unauthorized(author)),
            },
            Action::WaivePeriod { owners, last_period } => {
                self.waive_periods(owners, *last_period)?
            }
            &Action::SetCoordinatorsPerOwner(count) => set_coordinators_per_owner(catalog, count)?,
            Action::ListReplacedKeys(keys) => self.list_replaced_keys(keys),
            Action::ChallengeV1 { owner, view, keys } => {
                self.challenge_owner_v1(*owner, *view, keys)?
            }
            Action::ReportFraudV1 { subject, .. } => self.suspend_owner(subject)?,
            Action::Challenge(request) => self.challenge_owner(author, request)?,
            Action::ReportFraud { subject, .. } | Action::ReportDetachedFraud(subject) => {
                self.suspend_owner(subject)?
            }
            Action::ReportVerifiedFraud(report, signatures) => {
                self.admit_fraud_report(report, signatures)?
            }
        }
        Ok(())
    }
}

fn get_required_version(action: &Action) -> Option<FormatVersion> {
    match action {
        Action::DeclareView { .. }
        | Action::RenewView(_)
        | Action::ReportCrossCheck { .. }
        | Action::ChallengeV1 { .. }
        | Action::ReportFraudV1 { .. } => Some(FormatVersion::V1),
        Action::Challenge(_) | Action::ReportFraud { .. } | Action::RetireAttributes(_) => {
            Some(FormatVersion::V2)
        }
        Action::ReportDetachedFraud(_) | Action::RestoreAttribute(..) | Action::RestoreOwner(_) => {
            Some(FormatVersion::V3)
        }
        Action::SetRetractionQuota { .. }
        | Action::ListReplacedKeys(_)
        | Action::WaivePeriod { .. }
        | Action::CreatePin { .. } => Some(FormatVersion::V4),
        Action::SetCoordinatorsPerOwner(_) | Action::ReportVerifiedFraud(..) => {
            Some(FormatVersion::V5)
        }
        _ => None,
    }
}

fn set_coordinators_per_owner(
    catalog: &mut vfq_core::state::Catalog,
    count: u8,
) -> Result<(), Rejection> {
    let (min, max) = (MIN_COORDINATORS_PER_OWNER, MAX_COORDINATORS_PER_OWNER);
    if !(min..=max).contains(&count.into()) {
        return Err(Rejection::Malformed(format!(
            "{count} coordinators for each owner, expected {min} to {max}"
        )));
    }
    catalog.set_coordinators_per_owner(count);
    Ok(())
}

fn requires_steward(action: &Action) -> bool {
    match action {
        Action::DeclareStandingView(_)
        | Action::RetireView(_)
        | Action::ResetOwner(_)
        | Action::RetireAttributes(_)
        | Action::RestoreAttribute(..)
        | Action::RestoreOwner(_)
        | Action::SetRetractionQuota { .. }
        | Action::ListReplacedKeys(_)
        | Action::WaivePeriod { .. }
        | Action::CreatePin { .. }
        | Action::RemovePin(_)
        | Action::SetCoordinatorsPerOwner(_)
        | Action::Upgrade(_) => true,
        Action::DeclareView { .. }
        | Action::DropPin(_)
        | Action::RenewView(_)
        | Action::ReportCrossCheck { .. }
        | Action::ChallengeV1 { .. }
        | Action::ReportFraudV1 { .. }
        | Action::Challenge(_)
        | Action::ReportFraud { .. }
        | Action::ReportDetachedFraud(_)
        | Action::ReportVerifiedFraud(..) => false,
    }
}
