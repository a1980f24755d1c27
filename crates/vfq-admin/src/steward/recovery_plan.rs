//! Derives the writes that restore an abandoned history from its last state.

use std::collections::HashSet;
use std::fmt::{Display, Write as _};

use vfq_core::entry::{Action, OwnerRestoration, Role, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::schema::Attribute;
use vfq_core::state::{
    Catalog, OwnerRecord, RegistryState, RootState, StandingView, ViewKind, ViewRecord,
};
use vfq_replica::Replica;

use crate::{Enrollment, Membership};

/// A `row_log_root` without a known preimage, which excludes its owner until a reset.
const RESET_REQUIRED_ROOT: Hash = Hash([0xff; 32]);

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

    /// Returns whether the state has the catalog and the resets of `saved`.
    pub fn has_steward_changes(mut self, saved: &RegistryState) -> bool {
        self.restore_catalog(saved.catalog());
        self.report.is_empty()
            && saved.owners().all(|record| {
                record.reset_count
                    <= self.state.get_owner(record.id()).map_or(0, |kept| kept.reset_count)
            })
    }

    /// Returns the writes that were planned since the last call.
    pub fn take_writes(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.writes)
    }

    /// Restores the format version, the attributes and the standing views of `abandoned`.
    pub fn restore_catalog(&mut self, abandoned: &Catalog) {
        self.restore_upgrade(abandoned.format_version());
        let logged_schema = self.state.catalog().share_attributes();
        for (id, lost) in (0..).map(AttributeId).zip(abandoned.attributes()) {
            let announced = lost.to_announced();
            let name = announced.name.clone();
            let [was_retired, is_retired] = [&logged_schema[..], self.state.catalog().attributes()]
                .map(|schema| schema.get(id.index()).is_some_and(Attribute::is_retired));
            // The restoration of an earlier attribute with this name can have retired this one.
            if !self.has_attribute(abandoned, id)
                || (is_retired && !was_retired && !lost.is_retired())
            {
                let action = Action::RestoreAttribute(id, announced);
                self.restore_action(action, format_args!("the definition of attribute {name}"));
            } else if was_retired && !lost.is_retired() {
                self.add_line(format_args!(
                    "Kept: the retirement of attribute {name}, which the lost checkpoint lacks."
                ));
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
        for (logged, restored) in logged_schema.iter().zip(kept.attributes()) {
            if !logged.is_retired() && *logged != restored.to_announced() {
                self.add_line(format_args!(
                    "Lost: an unconfirmed announcement of attribute {}, whose identifier another \
                     definition has.",
                    logged.name
                ));
            }
        }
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

    /// Makes the log state the enrollments of `merged`, and reports the parties of `sources` and of
    /// the log that `merged` lacks.
    pub fn restore_membership(&mut self, merged: &Membership, sources: [&Membership; 2]) {
        let logged = Membership::from_state(&self.state);
        // These come first, because another identifier can need their keys.
        for displaced in logged.list_displaced(merged) {
            self.push_enrollment(&displaced.build_placeholder());
        }
        for (enrollment, first_sequence) in merged.list_unlogged(&self.state) {
            // With the latest statement in each sequence, no revoked key is valid in between, and
            // no lost statement can be replayed.
            for sequence in first_sequence..=enrollment.sequence {
                self.push_enrollment(&Enrollment { sequence, ..enrollment.clone() });
            }
            let Enrollment { party, is_revoked, .. } = enrollment;
            let statement = if *is_revoked { "revocation" } else { "enrollment" };
            let (role, name) = (party.role.name(), &party.name);
            self.add_line(format_args!("Restored: the {statement} of {role} {name:?}."));
        }
        let mut revoked_names = HashSet::new();
        for enrollment in sources.into_iter().flat_map(Membership::iter) {
            let (role, name) = (enrollment.party.role.name(), &enrollment.party.name);
            if merged.find_conflicting_revocation(enrollment).is_some()
                && revoked_names.insert(name)
            {
                self.add_line(format_args!(
                    "Lost: the latest enrollment of {role} {name:?}, which conflicts with a \
                     revocation. `vfq steward rotate --reinstate` admits it with a new key."
                ));
            }
        }
        let mut listed_names = HashSet::<_>::from_iter(merged.iter().map(|kept| &kept.party.name));
        for source in sources.into_iter().chain([&logged]) {
            for Enrollment { party, is_revoked, .. } in source.list_displaced(merged) {
                let (role, name) = (party.role.name(), &party.name);
                if !is_revoked && listed_names.insert(name) {
                    self.add_line(format_args!(
                        "Lost: the enrollment of {role} {name:?}, whose identifier another party has."
                    ));
                }
            }
        }
    }

    /// Restores what the record `lost` of `abandoned` has beyond the logged one, except its root.
    pub fn restore_owner(&mut self, abandoned: &RegistryState, lost: &OwnerRecord) {
        let name = &lost.enrollment.body.name;
        let kept = self.state.get_owner(lost.id()).filter(|kept| kept.enrollment.body.name == name);
        let Some(mut kept) = kept.cloned() else { return };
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
        restoration.attributes.retain(|&(id, _)| self.has_attribute(abandoned.catalog(), id));
        let has_lost_rows = lost.row_count() > 0
            && (kept.reset_count, kept.row_count()) < (lost.reset_count, lost.row_count());
        // The owner has yet to compare its rows with the root that an earlier disaster lost. If its
        // logged root is lost too, a restoration cannot state both, so it states the larger
        // `row_count` with `RESET_REQUIRED_ROOT`.
        if let RootState::Incomplete { row_count: row_count @ 1.., row_log_root, .. } =
            lost.root_state
            && (row_count < restoration.row_count
                || has_lost_rows
                    && lost.current_root().is_some_and(|root| root.row_log_root != row_log_root))
        {
            let has_larger_root = logged.reset_count == restoration.reset_count
                && logged.row_log_root == restoration.row_log_root;
            restoration.row_log_root = RESET_REQUIRED_ROOT;
            if has_larger_root {
                (restoration.row_count, restoration.row_log_root) = (row_count, row_log_root);
            } else if kept.reset_count < lost.reset_count || restoration.needs_row_comparison(&kept)
            {
                self.add_line(format_args!(
                    "Excluded: owner {name:?}, until it is reset, because two disasters have lost \
                     its roots. After the reset, it must load every file that it lacks."
                ));
            }
        }
        // Only a later reset can have preceded such a limit.
        if restoration.row_count > kept.enrollment.body.max_rows {
            restoration.row_count = 0;
        }
        let is_reset = logged.reset_count < restoration.reset_count;
        let lacks_rows =
            (is_reset && restoration.row_count > 0) || restoration.needs_row_comparison(&kept);
        let lacks_suspension = (restoration.suspended_reset_counts.iter())
            .any(|reset_count| !logged.suspended_reset_counts.contains(reset_count));
        let lacks_attribute = (restoration.attributes.iter())
            .any(|(id, _)| logged.attributes.iter().all(|(logged_id, _)| logged_id != id));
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

    /// Like [`Self::restore_owner`] for the steward's `saved` state, which lacks the root that
    /// followed its last reset. So that reset must not void confirmed rows.
    pub fn restore_saved_owner(&mut self, saved: &RegistryState, lost: &OwnerRecord) {
        let name = &lost.enrollment.body.name;
        let kept = self.state.get_owner(lost.id()).filter(|kept| {
            kept.enrollment.body.name == name
                && lost.root_state == RootState::Reset
                && kept.reset_count < lost.reset_count
                && kept.get_confirmed_row_count() > 0
                // A later suspension needs its reset, and shows that another root followed it.
                && lost.suspensions.iter().all(|entry| entry.reset_count <= kept.reset_count)
        });
        let Some(reset_count) = kept.map(|kept| kept.reset_count) else {
            return self.restore_owner(saved, lost);
        };
        self.add_line(format_args!(
            "Lost: the reset of owner {name:?}, whose next root is unknown. If it removed or \
             changed rows, stop the owner, repeat the reset, and then load its later files. \
             Otherwise, repeat it once the owner has loaded all rows that it should have."
        ));
        self.restore_owner(saved, &OwnerRecord { reset_count, ..lost.clone() });
    }

    fn push_enrollment(&mut self, statement: &Enrollment) {
        if let Some(write) = statement.sign_write(self.state.network(), self.steward_key) {
            self.restore_preconditions(&write);
            // The registry's rejection of an enrollment must end the recovery.
            let _ = self.state.apply_write(&write);
            self.writes.push(write);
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

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_core::schema::ValueType;
    use vfq_replica::testing::{TestRegistry, derive_key};

    use super::*;
    use crate::{Change, Network, Party, PartyRole, RosterRow};

    /// Builds the rows that `text` lists as NAME or NAME:KEY_INDEX. The first letter gives the role.
    fn build_rows(text: &str) -> Vec<RosterRow> {
        let build_row = |word: &str| {
            let (name, key_index) = word.split_once(':').unwrap_or((word, "0"));
            let role = match &name[..1] {
                "r" => PartyRole::new_registry("r:7000", None).unwrap(),
                "c" => PartyRole::Coordinator { address: format!("{name}:7100") },
                "a" => PartyRole::Analyst,
                _ => PartyRole::Owner {
                    kind: "clinic".into(),
                    region: "west".into(),
                    max_rows: None,
                },
            };
            let public_key = derive_key(name, key_index.parse().unwrap()).public_key();
            Party { name: name.into(), public_key, role }.into()
        };
        text.split_whitespace().map(build_row).collect()
    }

    /// Plans to rotate the rows of `text` if it has a key index, and otherwise to enroll them.
    fn plan_changes(membership: &Membership, text: &str) -> Vec<Change> {
        match text.contains(':') {
            true => membership.plan_rotations(&build_rows(text), false).unwrap(),
            false => membership.plan_enrollments(&build_rows(text)).unwrap(),
        }
    }

    /// Recovers a log with the `unconfirmed` rows and without the `confirmed` ones, after a first
    /// attempt that has logged `logged_count` writes. Returns the membership and the last report.
    fn recover_log(
        unconfirmed: &str,
        confirmed: &str,
        logged_count: usize,
    ) -> (Membership, String) {
        let key = derive_key("steward", 0);
        let network = Network::create("origin", &key, &build_rows("r0 c0 a0"), |_| {}).unwrap();
        let mut state = Replica::from_genesis(&network.genesis).unwrap();
        for Change { enrollment, .. } in plan_changes(&network.membership, unconfirmed) {
            state.apply_write(&enrollment.sign_write(network.id(), &key).unwrap()).unwrap();
        }
        let mut stored = network.membership.clone();
        for Change { enrollment, .. } in plan_changes(&network.membership, confirmed) {
            stored.insert(enrollment);
        }
        let [_, (mut merged, report)] = [logged_count, usize::MAX].map(|write_count| {
            let (mut merged, mut plan) = (stored.clone(), RecoveryPlan::new(state.clone(), &key));
            merged.adopt_enrollments(&state, 0);
            plan.restore_membership(&merged, [&stored, &Membership::default()]);
            for write in plan.take_writes().iter().take(write_count) {
                state.apply_write(write).unwrap();
            }
            (merged, plan.report)
        });
        merged.adopt_enrollments(&state, 0);
        assert!(merged.iter().skip(1).eq(Membership::from_state(&state).iter()));
        (merged, report)
    }

    /// Returns a registry in which `owner` has announced the integers `names`, and has
    /// committed to them if it `has_root`.
    fn announce_integers(owner: OwnerId, names: &str, max: i64, has_root: bool) -> TestRegistry {
        let mut registry = TestRegistry::new(2);
        for name in names.split_whitespace() {
            let attribute = Attribute::new(name, ValueType::Integer { min: 0, max });
            registry.announce_attribute(owner, attribute).unwrap();
        }
        if has_root {
            registry.publish_root(owner, 5, Default::default()).unwrap();
        }
        registry
    }

    #[test]
    fn confirmed_attributes_replace_unconfirmed_ones() {
        let key = derive_key("steward", 0);
        let abandoned = announce_integers(OwnerId(0), "weight score", 9, true);
        let catalog = abandoned.state().catalog();
        for unconfirmed in ["height", "weight", "score weight", "height size weight"] {
            let survivor = announce_integers(OwnerId(1), unconfirmed, 99, false);
            let mut plan = RecoveryPlan::new(survivor.state().clone(), &key);
            plan.restore_catalog(catalog);
            let restored = plan.state.catalog();
            assert!(restored.attributes().starts_with(catalog.attributes()), "{}", plan.report);
            assert_eq!(list_missing_views(catalog, restored).count(), 0);
            assert_eq!(list_missing_views(restored, catalog).count(), 0);
            let held = &plan.state.get_owner(OwnerId(1)).unwrap().attributes;
            assert!(held.iter().all(|held| held.attribute.index() >= catalog.attributes().len()));
            assert!(plan.report.contains("Lost: an unconfirmed announcement"), "{}", plan.report);
        }
    }

    #[test]
    fn restoration_of_a_retired_attribute_keeps_its_successor_in_use() {
        let (key, mut abandoned) =
            (derive_key("steward", 0), announce_integers(OwnerId(0), "weight", 1, false));
        let id = abandoned.state().get_owner(OwnerId(0)).unwrap().attributes[0].attribute;
        abandoned.submit_action(Action::RetireAttributes(vec![id]), &key).unwrap();
        let successor = Attribute::new("weight", ValueType::Integer { min: 0, max: 9 });
        abandoned.announce_attribute(OwnerId(0), successor).unwrap();
        let (catalog, survivor) =
            (abandoned.state().catalog(), announce_integers(OwnerId(1), "height weight", 9, false));
        let mut plan = RecoveryPlan::new(survivor.state().clone(), &key);
        plan.restore_catalog(catalog);
        assert!(plan.state.catalog().attributes() == catalog.attributes(), "{}", plan.report);
        assert_eq!(list_missing_views(catalog, plan.state.catalog()).count(), 0);
    }

    #[test]
    fn attribute_of_a_surviving_root_is_not_replaced() {
        let key = derive_key("steward", 0);
        let survivor = announce_integers(OwnerId(1), "height", 9, true);
        let mut plan = RecoveryPlan::new(survivor.state().clone(), &key);
        plan.restore_catalog(announce_integers(OwnerId(0), "weight", 9, true).state().catalog());
        assert_eq!(plan.state.catalog().attributes(), survivor.state().catalog().attributes());
        assert!(plan.report.contains("Lost: the definition of attribute weight"));
    }

    #[test]
    fn confirmed_enrollments_and_rotations_replace_unconfirmed_ones() {
        // The unconfirmed rows, the confirmed rows, and the parties that must be enrolled again.
        let cases = [
            ("a0:1", "a0:2", ""),
            ("south", "north", "south"),
            ("south", "north south", ""),
            ("south north", "north south", ""),
            ("south north", "north", "south"),
            ("a1 a2", "a2", "a1"),
            ("c1", "a1", "a1"),
            ("c1", "a1 c1", "a1"),
        ];
        for (unconfirmed, confirmed, lost) in cases {
            for logged_count in 0..6 {
                let (merged, report) = recover_log(unconfirmed, confirmed, logged_count);
                for RosterRow { party, .. } in build_rows(confirmed) {
                    let kept = merged.find_key(&party.public_key);
                    let is_enrolled = kept.is_some_and(|kept| !kept.is_revoked);
                    assert_eq!(is_enrolled, party.name != lost, "{confirmed}: {report}");
                }
                assert_eq!(plan_changes(&merged, lost).len(), build_rows(lost).len());
                if logged_count == 0 {
                    let expected = format!("{lost:?}, whose identifier");
                    assert_eq!(report.contains("Lost"), !lost.is_empty(), "{report}");
                    assert_eq!(report.contains(&expected), !lost.is_empty(), "{report}");
                }
            }
        }
    }

    const LOST_ROOT: Hash = Hash([1; 32]);

    fn build_exclusion(row_count: u64, row_log_root: Hash) -> RootState {
        RootState::Incomplete { is_reset: false, row_count, row_log_root }
    }

    /// Publishes roots with `row_counts`, after which the owner is excluded until it has 300 rows.
    /// Returns its restored record and the report, for a log that ends at each of those roots.
    fn restore_exclusion(row_counts: [u64; 2]) -> [(OwnerRecord, String); 2] {
        let (mut registry, owner) = (TestRegistry::new(1), OwnerId(0));
        let survivors = row_counts.map(|row_count| {
            registry.publish_root(owner, row_count, [Hash::ZERO; _]).unwrap();
            registry.state().clone()
        });
        let key = derive_key("steward", 0);
        let mut lost = registry.state().get_owner(owner).unwrap().clone();
        lost.root_state = build_exclusion(300, LOST_ROOT);
        survivors.map(|survivor| {
            let mut plan = RecoveryPlan::new(survivor, &key);
            plan.restore_owner(registry.state(), &lost);
            (plan.state.get_owner(owner).unwrap().clone(), plan.report)
        })
    }

    #[test]
    fn restores_the_exclusion_of_an_owner_whose_root_exceeds_a_lost_one() {
        let results = restore_exclusion([100, 350])
            .map(|(record, report)| (record.root_state, report.contains("until it is reset")));
        let expected = [
            (build_exclusion(350, RESET_REQUIRED_ROOT), true),
            (build_exclusion(300, LOST_ROOT), false),
        ];
        assert_eq!(results, expected);
    }

    #[test]
    fn requires_a_reset_if_the_smaller_root_of_an_excluded_owner_is_lost() {
        let roots =
            restore_exclusion([100, 150]).map(|(record, _)| record.get_confirmed_row_log_root());
        assert_eq!(roots, [RESET_REQUIRED_ROOT, LOST_ROOT]);
    }

    #[test]
    #[should_panic(expected = "known issue: two disasters exclude an intact owner")]
    fn known_issue_intact_owner_needs_no_reset_after_two_disasters() {
        let (mut registry, owner) = (TestRegistry::new(1), OwnerId(0));
        let [survivor, first_lost, _] = [100, 300, 350].map(|row_count| {
            registry.publish_root(owner, row_count, [Hash::ZERO; _]).unwrap();
            registry.state().clone()
        });
        let key = derive_key("steward", 0);
        let restoration = Action::RestoreOwner(first_lost.get_owner(owner).unwrap().into());
        registry.submit_action(restoration, &key).unwrap();
        let lost = registry.state().get_owner(owner).unwrap();
        let mut plan = RecoveryPlan::new(survivor, &key);
        plan.restore_saved_owner(registry.state(), lost);
        let root = plan.state.get_owner(owner).unwrap().get_confirmed_row_log_root();
        assert_ne!(root, RESET_REQUIRED_ROOT, "known issue: two disasters exclude an intact owner");
    }

    #[test]
    fn restores_an_empty_root_after_a_reset_that_the_log_has_kept() {
        let (mut registry, owner) = (TestRegistry::new(1), OwnerId(0));
        let slots = [Hash::ZERO; _];
        registry.publish_root(owner, 100, slots).unwrap();
        let (reset, key) = (Action::ResetOwner(owner), derive_key("steward", 0));
        registry.submit(&Write::sign_request(reset, registry.state().catalog(), &key)).unwrap();
        let kept = registry.state().clone();
        registry.publish_root(owner, 0, slots).unwrap();

        let mut plan = RecoveryPlan::new(kept.clone(), &key);
        let write_counts = [&kept, registry.state(), registry.state()].map(|abandoned| {
            plan.restore_owner(abandoned, abandoned.get_owner(owner).unwrap());
            plan.take_writes().len()
        });
        assert_eq!(write_counts, [0, 1, 0]);
    }
}
