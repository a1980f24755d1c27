//! Turns the steward's input into changes. It checks all of the input first, and plans nothing
//! for what already holds, so a command can be repeated.

use std::collections::HashMap;

use vfq_core::keys::PublicKey;

use super::{Change, ChangeKind, Enrollment, Membership};
use crate::{DEFAULT_MAX_ROWS, Party, PartyRole, Problem, Problems, RosterRow};

type PlanResult = Result<Option<Change>, Problem>;

/// A membership with the changes planned so far, and its indexes. Text keys are in lowercase.
#[derive(Default)]
struct Planner {
    membership: Membership,
    by_name: HashMap<String, Enrollment>,
    /// The name of the holder of each current or retired key.
    key_holders: HashMap<PublicKey, String>,
    address_holders: HashMap<String, String>,
    /// The spelling of each value of `kind`, and of `region`.
    spellings: [HashMap<String, String>; 2],
    changes: Vec<Change>,
    has_changed_coordinator: bool,
    is_new_network: bool,
}

impl Membership {
    /// Plans to admit the new parties in `rows`, and to update the details of the others. It never
    /// replaces a key or admits a revoked party.
    pub fn plan_enrollments(&self, rows: &[RosterRow]) -> Result<Vec<Change>, Problems> {
        Planner::new(self).plan_rows(rows, Planner::plan_enrollment)
    }

    /// Plans to give each party in `rows` the key in its row, and a server also the addresses.
    pub fn plan_rotations(
        &self,
        rows: &[RosterRow],
        may_reinstate: bool,
    ) -> Result<Vec<Change>, Problems> {
        Planner::new(self)
            .plan_rows(rows, |planner, party| planner.plan_rotation(party, may_reinstate))
    }

    /// Plans to revoke the parties with `names`.
    pub fn plan_revocations(&self, names: &[String]) -> Result<Vec<Change>, Problems> {
        let (mut planner, mut problems) = (Planner::new(self), Problems::default());
        for name in names {
            if let Some(Some(change)) = problems.record(name, planner.plan_revocation(name)) {
                planner.push_change(change);
            }
        }
        problems.into_result(planner.changes)
    }
}

impl Planner {
    fn new(membership: &Membership) -> Self {
        let mut planner = Self {
            membership: membership.clone(),
            key_holders: membership.retired_keys.clone().into_iter().collect(),
            is_new_network: membership.enrollments.is_empty(),
            ..Self::default()
        };
        membership.iter().for_each(|enrollment| planner.index_enrollment(enrollment));
        planner
    }

    fn plan_rows(
        mut self,
        rows: &[RosterRow],
        plan_party: impl Fn(&Self, Party) -> PlanResult,
    ) -> Result<Vec<Change>, Problems> {
        let (mut first_rows, mut problems) = (HashMap::new(), Problems::default());
        for row in rows {
            let first = *first_rows.entry(row.party.name.to_lowercase()).or_insert(row);
            let mut plan_row = || {
                if first.party != row.party {
                    return Err(Problem::ConflictingRow(first.location.clone()));
                }
                row.party.validate()?;
                if let Some(change) = plan_party(&self, row.party.clone())? {
                    self.check_conflicts(&change.enrollment.party)?;
                    self.push_change(change);
                }
                Ok(())
            };
            problems.record(&row.location, plan_row());
        }
        problems.into_result(self.changes)
    }

    fn plan_enrollment(&self, mut party: Party) -> PlanResult {
        let current = self.find_party(&party)?;
        if let PartyRole::Owner { max_rows: max_rows @ None, .. } = &mut party.role {
            *max_rows = match current.map(|current| &current.party.role) {
                Some(PartyRole::Owner { max_rows, .. }) => *max_rows,
                _ => Some(DEFAULT_MAX_ROWS),
            };
        }
        let Some(current) = current else {
            let id = self.membership.get_next_id(&party.role);
            let enrollment = Enrollment { party, id, sequence: 0, is_revoked: false };
            return Ok(Some(Change { kind: ChangeKind::Enroll, enrollment }));
        };
        if self.key_holders.get(&party.public_key) != Some(&current.party.name) {
            return Err(Problem::OtherKeyEnrolled(party.name));
        }
        // A server's row with a retired key describes the machine that a rotation has replaced.
        let is_outdated = party.public_key != current.party.public_key
            && !matches!(party.role, PartyRole::Owner { .. });
        let party = Party { role: party.role, ..current.party.clone() };
        let change = build_change(ChangeKind::Update, current, party);
        Ok(change.filter(|_| !current.is_revoked && !is_outdated))
    }

    fn plan_rotation(&self, party: Party, may_reinstate: bool) -> PlanResult {
        let current = self.find_party(&party)?.ok_or(Problem::UnknownName(party.name.clone()))?;
        if current.is_revoked && !may_reinstate {
            return Err(Problem::StillRevoked(party.name));
        }
        if current.is_revoked && current.party.public_key == party.public_key {
            return Err(Problem::RevokedKey(party.name));
        }
        // An owner writes this row itself, so it must not change the limit that the steward set.
        let is_owner = matches!(party.role, PartyRole::Owner { .. });
        let role = if is_owner { current.party.role.clone() } else { party.role };
        let party = Party { name: current.party.name.clone(), public_key: party.public_key, role };
        let kind = if current.is_revoked { ChangeKind::Reinstate } else { ChangeKind::Rotate };
        Ok(build_change(kind, current, party))
    }

    fn plan_revocation(&self, name: &str) -> PlanResult {
        match self.by_name.get(&name.to_lowercase()) {
            None => Err(Problem::UnknownName(name.to_owned())),
            Some(current) => Ok(build_change(ChangeKind::Revoke, current, current.party.clone())),
        }
    }

    /// Returns the enrollment with the name of `party`, which must have the same role.
    fn find_party(&self, party: &Party) -> Result<Option<&Enrollment>, Problem> {
        let current = self.by_name.get(&party.name.to_lowercase());
        match current.map(|current| current.party.role.name()) {
            Some(role) if role != party.role.name() => {
                Err(Problem::RoleChanged { name: party.name.clone(), role })
            }
            _ => Ok(current),
        }
    }

    fn check_conflicts(&self, party: &Party) -> Result<(), Problem> {
        if !party.public_key.has_prime_order() {
            return Err(Problem::WeakPublicKey);
        }
        if let Some(holder) = self.key_holders.get(&party.public_key)
            && (*holder != party.name
                || self.membership.retired_keys.contains_key(&party.public_key))
        {
            return Err(Problem::KeyInUse(holder.clone()));
        }
        for address in party.role.get_addresses().into_iter().flatten() {
            let holder = self.address_holders.get(&address.to_lowercase());
            if let Some(name) = holder.filter(|name| **name != party.name).cloned() {
                return Err(Problem::AddressInUse { address: address.to_owned(), name });
            }
        }
        for (value, spellings) in get_categories(party).zip(&self.spellings) {
            if let Some(existing) =
                spellings.get(&value.to_lowercase()).filter(|text| *text != value)
            {
                return Err(Problem::InconsistentCase {
                    value: value.clone(),
                    existing: existing.clone(),
                });
            }
        }
        let is_coordinator = matches!(party.role, PartyRole::Coordinator { .. });
        if is_coordinator && self.has_changed_coordinator && !self.is_new_network {
            return Err(Problem::SeveralCoordinators);
        }
        Ok(())
    }

    fn push_change(&mut self, change: Change) {
        let enrollment = &change.enrollment;
        self.has_changed_coordinator |=
            matches!(enrollment.party.role, PartyRole::Coordinator { .. });
        self.index_enrollment(enrollment);
        self.membership.insert(enrollment.clone());
        self.changes.push(change);
    }

    fn index_enrollment(&mut self, enrollment: &Enrollment) {
        let party = &enrollment.party;
        self.by_name.insert(party.name.to_lowercase(), enrollment.clone());
        self.key_holders.insert(party.public_key, party.name.clone());
        if enrollment.is_revoked {
            return;
        }
        for address in party.role.get_addresses().into_iter().flatten() {
            self.address_holders.insert(address.to_lowercase(), party.name.clone());
        }
        for (value, spellings) in get_categories(party).zip(&mut self.spellings) {
            spellings.insert(value.to_lowercase(), value.clone());
        }
    }
}

/// Returns the change that replaces `current`, unless it would state the same.
fn build_change(kind: ChangeKind, current: &Enrollment, party: Party) -> Option<Change> {
    let (sequence, is_revoked) = (current.sequence + 1, kind == ChangeKind::Revoke);
    let is_different = (&party, is_revoked) != (&current.party, current.is_revoked);
    let enrollment = Enrollment { party, id: current.id, sequence, is_revoked };
    is_different.then_some(Change { kind, enrollment })
}

/// Iterates over an owner's kind and region.
fn get_categories(party: &Party) -> impl Iterator<Item = &String> {
    let categories = match &party.role {
        PartyRole::Owner { kind, region, .. } => Some([kind, region]),
        _ => None,
    };
    categories.into_iter().flatten()
}
