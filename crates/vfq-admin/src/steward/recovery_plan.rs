//! Derives the writes that restore an abandoned history from its last state.

use std::fmt::{Display, Write as _};

use vfq_core::entry::{Action, OwnerRestoration, Role, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::AttributeId;
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::state::{Catalog, OwnerRecord, RegistryState, StandingView, ViewKind, ViewRecord};
use vfq_replica::Replica;

use crate::Enrollment;

/// The writes of a recovery, and its report. Each write is planned on the result of the earlier ones.
pub(super) struct RecoveryPlan<'a> {
    steward_key: &'a SecretKey,
    /// The logged state, after the writes that are planned so far.
    state: Replica,
    writes: Vec<Write>,
    pub report: String,
}

impl<'a> RecoveryPlan<'a> {
    pub fn new(state: Replica, steward_key: &'a SecretKey) -> Self {
        Self { steward_key, state, writes: Vec::new(), report: String::new() }
    }

    pub fn add_line(&mut self, line: impl Display) {
        writeln!(self.report, "{line}").expect("a string accepts any text");
    }

    /// Returns the writes that were planned since the last call.
    pub fn take_writes(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.writes)
    }

    /// Restores the format version, the attributes and the standing views of `abandoned`.
    pub fn restore_catalog(&mut self, abandoned: &Catalog) {
        self.restore_upgrade(abandoned.format_version());
        for (id, lost) in (0..).map(AttributeId).zip(abandoned.attributes()) {
            let announced = lost.to_announced();
            let name = announced.name.clone();
            if !self.has_attribute(abandoned, id) {
                let action = Action::RestoreAttribute(id, announced);
                self.restore_action(action, format_args!("the definition of attribute {name}"));
            }
            if !lost.is_retired() {
                continue;
            }
            let description = format_args!("the retirement of attribute {name}");
            if !self.has_attribute(abandoned, id) {
                self.add_line(format_args!("Lost: {description}."));
            } else if !self.state.catalog().attributes()[id.index()].is_retired() {
                self.restore_action(Action::RetireAttributes(vec![id]), description);
            }
        }
        let kept = self.state.catalog().clone();
        for ViewRecord { view, .. } in list_missing_views(&kept, abandoned) {
            if view.id.0 < abandoned.view_count() {
                let description = format_args!("the retirement of standing view {}", view.id);
                self.restore_action(Action::RetireView(view.id), description);
            }
        }
        for &ViewRecord { ref view, estimated_cell_count, .. } in
            list_missing_views(abandoned, &kept)
        {
            let description = format_args!("the declaration of standing view {}", view.id);
            if view.definition.attributes().into_iter().all(|id| self.has_attribute(abandoned, id))
            {
                let (definition, slot) = (view.definition.clone(), view.slot);
                let declaration = StandingView { definition, slot, estimated_cell_count };
                self.restore_action(Action::DeclareStandingView(declaration), description);
            } else {
                self.add_line(format_args!("Lost: {description}."));
            }
        }
    }

    /// Gives each sequence from `first_sequence` the party's latest statement. So no revoked key is
    /// valid in between, and no lost statement can be replayed.
    pub fn restore_enrollment(&mut self, enrollment: &Enrollment, first_sequence: u32) {
        for sequence in first_sequence..=enrollment.sequence {
            let statement = Enrollment { sequence, ..enrollment.clone() };
            if let Some(write) = statement.sign_write(self.state.network(), self.steward_key) {
                self.restore_preconditions(&write);
                // The registry's rejection of an enrollment must end the recovery.
                let _ = self.state.apply_write(&write);
                self.writes.push(write);
            }
        }
        let Enrollment { party, is_revoked, .. } = enrollment;
        let statement = if *is_revoked { "revocation" } else { "enrollment" };
        let (role, name) = (party.role.name(), &party.name);
        self.add_line(format_args!("Restored: the {statement} of {role} {name:?}."));
    }

    /// Restores what the record `lost` of `abandoned` has beyond the logged one, except its root.
    pub fn restore_owner(&mut self, abandoned: &RegistryState, lost: &OwnerRecord) {
        let Some(mut kept) = self.state.get_owner(lost.id()).cloned() else { return };
        let name = &lost.enrollment.body.name;
        let get_version =
            |record: &OwnerRecord| record.root.as_ref().map_or(0, |root| root.body.version);
        let (kept_version, version) = (get_version(&kept), get_version(lost));
        if kept_version < version {
            self.add_line(format_args!(
                "Lost: the roots of owner {name:?} after version {kept_version} with {} rows, up to \
                 version {version} with {} rows. The owner publishes its rows again.",
                kept.row_count(),
                lost.row_count()
            ));
        }
        if kept.reset_count < lost.reset_count
            && self.state.catalog().format_version() < FormatVersion::V3
        {
            let description = format_args!("the reset of owner {name:?}");
            self.restore_action(Action::ResetOwner(lost.id()), description);
            kept = self.state.get_owner(lost.id()).expect("no record is removed").clone();
        }

        let (mut restoration, logged) =
            (OwnerRestoration::from(lost), OwnerRestoration::from(&kept));
        restoration.attributes.retain(|&id| self.has_attribute(abandoned.catalog(), id));
        // Only a later reset can have preceded such a limit.
        if restoration.row_count > kept.enrollment.body.max_rows {
            restoration.row_count = 0;
        }
        let is_reset = logged.reset_count < restoration.reset_count;
        let lacks_rows = logged.reset_count <= restoration.reset_count
            && restoration.row_count > if is_reset { 0 } else { logged.row_count };
        let lacks_suspension = (restoration.suspended_reset_counts.iter())
            .any(|reset_count| !logged.suspended_reset_counts.contains(reset_count));
        let lacks_attribute =
            restoration.attributes.iter().any(|id| !logged.attributes.contains(id));
        let parts = [
            (is_reset, "the reset"),
            (lacks_suspension, "the suspension"),
            (lacks_attribute, "the announcements"),
            (lacks_rows, "the confirmed row count"),
        ];
        let parts = Vec::from_iter(parts.iter().filter(|part| part.0).map(|part| part.1));
        if !parts.is_empty() {
            let description = format!("{} of owner {name:?}", parts.join(" and "));
            self.restore_action(Action::RestoreOwner(restoration), description);
        }
    }

    /// Plans `action`, or reports why the admission rules reject it.
    fn restore_action(&mut self, action: Action, description: impl Display) {
        let write = Write::sign_request(action, self.state.catalog(), self.steward_key);
        match self.state.apply_write(&write) {
            Ok(applied) if applied.leaves.is_empty() => {}
            Ok(_) => {
                self.add_line(format_args!("Restored: {description}."));
                self.writes.push(write);
            }
            Err(rejection) => self.add_line(format_args!("Lost: {description} ({rejection}).")),
        }
    }

    fn restore_upgrade(&mut self, version: FormatVersion) {
        if version > self.state.catalog().format_version() {
            let description = format_args!("the upgrade to format version {version}");
            self.restore_action(Action::Upgrade(version), description);
        }
    }

    /// The log once admitted `enrollment`, so it had the actions without which it rejects it.
    fn restore_preconditions(&mut self, enrollment: &Write) {
        match enrollment {
            Write::EnrollMember(signed) if signed.body.role == Role::Auditor => {
                self.restore_upgrade(FormatVersion::V2);
            }
            Write::EnrollOwner(Signed { body, .. })
                if (self.state.get_owner(body.owner))
                    .is_some_and(|record| record.get_confirmed_row_count() > body.max_rows) =>
            {
                let description = format_args!("the reset of owner {:?}", body.name);
                self.restore_action(Action::ResetOwner(body.owner), description);
            }
            _ => {}
        }
    }

    /// Returns whether `id` has the definition that it has in `abandoned`, retired or not.
    fn has_attribute(&self, abandoned: &Catalog, id: AttributeId) -> bool {
        let [kept, lost] = [self.state.catalog(), abandoned]
            .map(|catalog| Some(catalog.attributes().get(id.index())?.to_announced()));
        kept == lost
    }
}

/// Iterates over the standing views of `catalog` whose definitions are not standing in `other`.
fn list_missing_views<'a>(
    catalog: &'a Catalog,
    other: &'a Catalog,
) -> impl Iterator<Item = &'a ViewRecord> {
    let is_standing = |record: &ViewRecord| record.kind == ViewKind::Standing;
    catalog.views().iter().filter(move |record| {
        is_standing(record) && !other.find_view(&record.view.definition).is_some_and(is_standing)
    })
}
