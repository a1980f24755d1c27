//! The admission rules for the steward's enrollments and key sets.

use vfq_core::checkpoint::{MAX_REGISTRY_KEYS, RegistryKeySet, RegistryNode};
use vfq_core::entry::{MemberEnrollment, OwnerEnrollment, Role};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::schema::MAX_ROW_COUNT;
use vfq_core::state::{Challenges, KeyHolder, MAX_ENROLLMENTS, OwnerRecord, Principal};
use vfq_core::value::MAX_TEXT_BYTES;

use crate::error::{check_limit, check_sequence};
use crate::{Admission, Rejection, Replica, require_rounds};

/// The longest address of a coordinator.
pub const MAX_ADDRESS_BYTES: usize = 260;

impl Replica {
    pub(crate) fn enroll_owner(
        &mut self,
        enrollment: &Signed<OwnerEnrollment>,
    ) -> Result<Admission, Rejection> {
        let body = &enrollment.body;
        let existing = self.get_owner(body.owner);
        if let Some(record) = existing.filter(|record| record.enrollment == *enrollment) {
            return Ok(Admission::Repeated(record.enrollment_index));
        }
        self.check_signer(enrollment)?;
        let previous_sequence = existing.map(|record| record.enrollment.body.sequence);
        check_order(body.owner.0, self.owners().len() as u32, body.sequence, previous_sequence)?;
        check_text("name", &body.name, MAX_TEXT_BYTES)?;
        check_text("kind", &body.kind, MAX_TEXT_BYTES)?;
        check_text("region", &body.region, MAX_TEXT_BYTES)?;
        check_limit("max_rows", body.max_rows, MAX_ROW_COUNT)?;
        check_limit(
            "logged row_count",
            existing.map_or(0, OwnerRecord::get_confirmed_row_count),
            body.max_rows,
        )?;
        self.check_key_available(&body.public_key, KeyHolder::Owner(body.owner))?;

        let record = match existing.cloned() {
            None => OwnerRecord::new(enrollment.clone(), self.tree_size()),
            Some(mut record) => {
                let replaced = std::mem::replace(&mut record.enrollment, enrollment.clone());
                record.enrollment_index = self.tree_size();
                // A recovery can give the identifier to another party, which invalidates no key.
                if replaced.body.name == body.name || replaced.body.is_revoked {
                    let holder = Principal::Owner(body.owner);
                    self.record_key_change(holder, replaced.body.public_key, body.public_key);
                }
                // Their tasks are encrypted to the replaced key.
                if replaced.body.public_key != body.public_key
                    && record.challenges.as_v1().is_none()
                {
                    record.challenges = Challenges::None;
                }
                if replaced.body.public_key != body.public_key
                    && self.catalog().format_version() >= FormatVersion::V4
                {
                    record.previous_keys.push(replaced.body.public_key);
                }
                if record.root.is_some() {
                    record.root_enrollment.get_or_insert(Box::new(replaced));
                }
                record
            }
        };
        self.state.set_owner(record);
        Ok(Admission::New)
    }

    pub(crate) fn enroll_member(
        &mut self,
        enrollment: &Signed<MemberEnrollment>,
    ) -> Result<Admission, Rejection> {
        let body = &enrollment.body;
        let existing = self.get_member(body.member);
        if let Some(record) = existing.filter(|record| record.enrollment == *enrollment) {
            return Ok(Admission::Repeated(record.enrollment_index));
        }
        self.check_signer(enrollment)?;
        let previous = existing.map(|record| &record.enrollment.body);
        check_order(
            body.member.0,
            self.members().len() as u32,
            body.sequence,
            previous.map(|previous| previous.sequence),
        )?;
        check_text("name", &body.name, MAX_TEXT_BYTES)?;
        if previous.is_some_and(|previous| previous.to_principal() != body.to_principal()) {
            return Err(Rejection::Malformed(format!(
                "member {} cannot change its role",
                body.member
            )));
        }
        self.check_key_available(&body.public_key, KeyHolder::Member(body.member))?;
        if body.role == Role::Auditor {
            require_rounds(self)?;
        }
        if body.certifier_address().is_some() && !self.has_result_blocks() {
            return Err(Rejection::RoundsUnsupported);
        }
        if let Some(address) = body.address().or(body.certifier_address()) {
            check_text("address", address, MAX_ADDRESS_BYTES)?;
        }
        if let Some(replaced) = previous.filter(|old| old.name == body.name || old.is_revoked) {
            self.record_key_change(body.to_principal(), replaced.public_key, body.public_key);
        }
        self.state.set_member(enrollment.clone());
        if body.certifier_address().is_some() {
            self.suspend_deadlines(!self.catalog().has_certification());
        }
        Ok(Admission::New)
    }

    pub(crate) fn install_key_set(
        &mut self,
        key_set: &Signed<RegistryKeySet>,
    ) -> Result<Admission, Rejection> {
        if self.catalog().key_set() == key_set {
            return Ok(Admission::Repeated(self.catalog().key_set_index()));
        }
        self.check_rotations(key_set)?;
        let (current, next) = (&self.catalog().key_set().body, &key_set.body);
        if next.epoch < current.epoch {
            return Err(Rejection::Malformed("a key set cannot return to an earlier epoch".into()));
        }
        // A disaster may have cost the log some key sets, and an offline change can replace another.
        let may_skip = next.epoch > current.epoch
            || next.epoch.is_closed
            || self.catalog().format_version() >= FormatVersion::V4;
        let claimed_sequence = if may_skip { next.sequence.into() } else { 0 };
        self.check_key_set(next, (u64::from(current.sequence) + 1).max(claimed_sequence))?;
        if next.nodes.is_empty() {
            check_sequence("key count", next.keys.len() as u64, current.keys.len() as u64)?;
        }
        // A new epoch starts from one log, and can follow several lost key sets.
        if next.epoch.number == current.epoch.number && !current.is_safe_predecessor(next) {
            return Err(Rejection::Malformed(
                "a key set that changes the voters can only promote or demote one node".into(),
            ));
        }
        let (is_new_epoch, old_nodes) = (next.epoch > current.epoch, current.list_nodes());
        for old in &old_nodes {
            if next.find_node(&old.key.public_key).is_some_and(|new| new.index != old.index) {
                return Err(Rejection::KeyInUse(old.key.public_key));
            }
        }
        for RegistryNode { index, key, .. } in old_nodes {
            if next.find_node(&key.public_key).is_none() {
                self.record_replaced_key(Principal::RegistryNode(index), key.public_key);
            }
        }
        self.state.catalog_mut().set_key_set(key_set.clone());
        if is_new_epoch {
            self.suspend_deadlines(true);
        }
        Ok(Admission::New)
    }

    pub(crate) fn check_key_set(
        &self,
        key_set: &RegistryKeySet,
        expected_sequence: u64,
    ) -> Result<(), Rejection> {
        check_sequence("key set sequence", key_set.sequence.into(), expected_sequence)?;
        check_limit("first_index", key_set.first_index, self.tree_size())?;
        if !key_set.nodes.is_empty() && self.catalog().format_version() < FormatVersion::V4 {
            return Err(Rejection::Malformed(
                "the registry's nodes can change only after `vfq steward upgrade`".into(),
            ));
        }
        if !key_set.has_valid_nodes() {
            return Err(Rejection::Malformed(format!(
                "a key set has 1 to {MAX_REGISTRY_KEYS} distinct keys, named in ASCII without spaces or '+'"
            )));
        }
        let nodes = key_set.list_nodes();
        for address in nodes.iter().flat_map(|node| &node.addresses).flatten() {
            check_text("address", address, MAX_ADDRESS_BYTES)?;
        }
        let mut keys = nodes.iter().map(|node| node.key.public_key);
        let used_key =
            keys.find(|key| self.is_steward_key(key) || self.find_key_holder(key).is_some());
        used_key.map_or(Ok(()), |key| Err(Rejection::KeyInUse(key)))
    }

    fn check_key_available(
        &self,
        public_key: &PublicKey,
        holder: KeyHolder,
    ) -> Result<(), Rejection> {
        if self.is_steward_key(public_key)
            || self.catalog().key_set().body.find_node(public_key).is_some()
            || self.find_key_holder(public_key).is_some_and(|other| other != holder)
        {
            return Err(Rejection::KeyInUse(*public_key));
        }
        Ok(())
    }
}

/// Checks that an enrollment either follows `previous_sequence` or takes the identifier `next_id`.
fn check_order(
    id: u32,
    next_id: u32,
    sequence: u32,
    previous_sequence: Option<u32>,
) -> Result<(), Rejection> {
    if previous_sequence.is_none() {
        check_sequence("new identifier", id.into(), next_id.into())?;
        check_limit("enrollment count", u64::from(next_id) + 1, MAX_ENROLLMENTS)?;
    }
    let expected = previous_sequence.map_or(0, |previous| u64::from(previous) + 1);
    check_sequence("enrollment sequence", sequence.into(), expected)
}

fn check_text(name: &str, text: &str, max_bytes: usize) -> Result<(), Rejection> {
    if !vfq_core::schema::is_valid_text(text, max_bytes) {
        return Err(Rejection::Malformed(format!(
            "{name} must have 1 to {max_bytes} bytes and no control characters"
        )));
    }
    Ok(())
}
