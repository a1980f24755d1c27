//! The registry state: the records that a seal commits to, their Merkle root, and deltas.
//!
//! The state is a function of the log alone, which `vfq-replica` computes. Analysts and owners
//! receive it as deltas. It holds only current records, so it does not grow with the log.

mod catalog;
mod challenges;
mod delta;
mod owner_entry;
mod pins;
mod records;
mod retraction_limits;
mod root_summary;
mod table;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

pub use catalog::{
    Catalog, CatalogDelta, Coordinator, Counters, CrossCheckStatus, Settings, StandingView,
    ViewKind, ViewRecord,
};
pub use challenges::{
    CONCURRENT_CHALLENGE_COUNT, Challenge, ChallengeStatus, ChallengeStatusV1, ChallengeV1,
    Challenges,
};
pub use delta::{DeltaError, OwnerState, RecordProof, RecordsDelta, StateDelta};
pub use owner_entry::{RootChange, SummarizedRecord};
pub use pins::{MAX_PIN_COUNT, MAX_PIN_DAYS, MAX_PIN_NAME_BYTES, Pin, PinSeal};
pub use records::{
    AnnouncedAttribute, MemberRecord, NextRoot, OwnerRecord, OwnerStatus, Principal, RootState,
    Suspension,
};
pub use retraction_limits::{RETRACTION_BURST_COUNT, RetractionLimits};
pub use root_summary::{RootId, RootSummary};
pub use table::Row;

use compact_str::CompactString;

use self::owner_entry::OwnerEntry;
use self::table::{RowProof, Table};
use crate::entry::{MemberEnrollment, OwnerEnrollment, Role};
use crate::format_version::FormatVersion;
use crate::hash::{Hash, hash_value};
pub use crate::ids::MAX_ENROLLMENTS;
use crate::ids::{MemberId, NetworkId, OwnerId, PinId};
use crate::keys::{PublicKey, Signed};
use crate::root::OwnerRoot;

/// The members, owners and catalog after some number of log leaves. Clones share their content.
#[derive(Debug, Clone)]
pub struct RegistryState {
    catalog: Catalog,
    members: Table<MemberRecord>,
    owners: Table<OwnerEntry>,
    /// The kind, the region and the revocation of each owner. Every query reads them, and a pass
    /// over the records would miss the processor's cache for each.
    owner_columns: Arc<Vec<(CompactString, CompactString, bool)>>,
    /// The holder of the key in each current enrollment, revoked ones included.
    key_holders: Arc<HashMap<PublicKey, KeyHolder>>,
    /// The state of each active pin. The state root covers them through the pins' records.
    pinned_states: Arc<BTreeMap<PinId, RegistryState>>,
}

/// What a statement can depend on in an owner's enrollment.
#[derive(Debug, Clone, Copy)]
pub struct OwnerValues<'a> {
    /// The value of `owner_id`.
    pub id: OwnerId,
    /// The value of `owner_kind`.
    pub kind: &'a str,
    /// The value of `owner_region`.
    pub region: &'a str,
    /// Whether the owner is revoked. No statement then selects it.
    pub is_revoked: bool,
}

/// The party whose current enrollment names a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyHolder {
    /// An owner.
    Owner(OwnerId),
    /// An analyst or a coordinator.
    Member(MemberId),
}

/// Queries.
impl RegistryState {
    /// Returns the identifier that every signature binds.
    pub fn network(&self) -> NetworkId {
        self.catalog.network()
    }

    /// Returns the number of leaves of the entries applied so far.
    pub fn tree_size(&self) -> u64 {
        self.catalog.counters.tree_size
    }

    /// Returns the Merkle root. It hashes only what changed since the last call.
    pub fn root(&self) -> Hash {
        hash_state(&self.catalog.root(), &self.members.root(), &self.owners.root())
    }

    /// Returns the settings, attributes, views and coordinators.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Iterates over all owners, revoked ones included, by ascending identifier.
    pub fn owners(&self) -> impl ExactSizeIterator<Item = &OwnerRecord> + Clone {
        self.owners.iter().map(OwnerEntry::record)
    }

    /// Like [`Self::owners`], for only the values that a query can read.
    pub fn list_owner_values(&self) -> impl Iterator<Item = OwnerValues<'_>> + Clone {
        let owners = (0..).map(OwnerId).zip(&*self.owner_columns);
        owners.map(|(id, (kind, region, is_revoked))| OwnerValues {
            id,
            kind,
            region,
            is_revoked: *is_revoked,
        })
    }

    /// Returns the record of `owner`.
    pub fn get_owner(&self, owner: OwnerId) -> Option<&OwnerRecord> {
        self.owners.get(owner.0).map(OwnerEntry::record)
    }

    /// Returns the digest of the latest root of `owner`, without hashing it again.
    pub fn get_root_digest(&self, owner: OwnerId) -> Option<Hash> {
        self.owners.get(owner.0)?.root_digest()
    }

    /// Returns the log index of the latest change to the record of `owner`.
    pub fn get_owner_changed_at(&self, owner: OwnerId) -> Option<u64> {
        self.owners.get_row(owner.0).map(|row| row.changed_at)
    }

    /// Iterates over the owners whose records the entries from `tree_size` on have changed.
    pub fn list_changed_owners(&self, tree_size: u64) -> impl Iterator<Item = &OwnerRecord> {
        self.owners.list_changes(tree_size).into_iter().map(|row| row.value.record())
    }

    /// Iterates over all analysts and coordinators, revoked ones included, by ascending identifier.
    pub fn members(&self) -> impl ExactSizeIterator<Item = &MemberRecord> + Clone {
        self.members.iter()
    }

    /// Returns the record of `member`.
    pub fn get_member(&self, member: MemberId) -> Option<&MemberRecord> {
        self.members.get(member.0)
    }

    /// Returns the owner or member, even a revoked one, whose enrollment names `public_key`.
    pub fn find_key_holder(&self, public_key: &PublicKey) -> Option<KeyHolder> {
        self.key_holders.get(public_key).copied()
    }

    /// Returns whether the steward lets `analyst` see the scans of other analysts.
    pub fn is_auditor(&self, analyst: MemberId) -> bool {
        self.get_member(analyst).is_some_and(|member| member.enrollment.body.role == Role::Auditor)
    }

    /// Returns who holds `public_key`, or `None` if it is unknown, replaced or revoked.
    pub fn find_principal(&self, public_key: &PublicKey) -> Option<Principal> {
        match self.key_holders.get(public_key) {
            Some(&KeyHolder::Owner(id)) => {
                (!self.get_owner(id)?.enrollment.body.is_revoked).then_some(Principal::Owner(id))
            }
            Some(&KeyHolder::Member(id)) => {
                let enrollment = &self.get_member(id)?.enrollment.body;
                (!enrollment.is_revoked).then(|| enrollment.to_principal())
            }
            None if public_key == self.catalog.steward_key() => Some(Principal::Steward),
            None => Some(Principal::RegistryNode(
                self.catalog.key_set().body.find_node(public_key)?.index,
            )),
        }
    }
}

/// Changes, made by the entry at log index `tree_size`. `vfq-replica` checks the rules.
impl RegistryState {
    /// Returns a state with `catalog`, and no members or owners.
    pub fn with_catalog(catalog: Catalog) -> Self {
        Self {
            catalog,
            members: Table::default(),
            owners: Table::default(),
            owner_columns: Arc::default(),
            key_holders: Arc::default(),
            pinned_states: Arc::default(),
        }
    }

    /// Returns the catalog for a change.
    pub fn catalog_mut(&mut self) -> &mut Catalog {
        &mut self.catalog
    }

    /// Adds `record`, or replaces the one with its identifier.
    pub fn set_owner(&mut self, mut record: OwnerRecord) {
        record.commits_to_summary = self.catalog.format_version() >= FormatVersion::V4;
        self.index_key(KeyHolder::Owner(record.id()), record.enrollment.body.public_key);
        self.copy_owner_columns(&record.enrollment.body);
        let (index, log_index) = (record.id().0, self.tree_size());
        let entry = OwnerEntry::new(record, self.owners.get(index), log_index, self.network());
        self.owners.set(index, log_index, entry);
    }

    /// Adds `root` to the record that omits it, which leaves the state root unchanged. Returns the
    /// record, or `None` if that has another root. The signature is not checked.
    pub fn insert_root(&mut self, root: &Signed<OwnerRoot>) -> Option<&OwnerRecord> {
        let row = self.owners.get_row(root.body.owner.0)?;
        let entry = row.value.insert_root(root, self.network())?;
        self.owners.set(row.index, row.changed_at, entry);
        self.get_owner(root.body.owner)
    }

    /// Adds the record of `enrollment`, or replaces the one with its identifier.
    pub fn set_member(&mut self, enrollment: Signed<MemberEnrollment>) {
        let (id, enrollment_index) = (enrollment.body.member, self.tree_size());
        if enrollment.body.address().or(enrollment.body.certifier_address()).is_some() {
            self.catalog.set_coordinator(enrollment.clone());
        }
        self.index_key(KeyHolder::Member(id), enrollment.body.public_key);
        self.members.set(id.0, enrollment_index, MemberRecord { enrollment, enrollment_index });
    }

    /// The owner of `enrollment` must be known, or directly follow the last known one.
    fn copy_owner_columns(&mut self, enrollment: &OwnerEnrollment) {
        let OwnerEnrollment { owner, kind, region, is_revoked, .. } = enrollment;
        let columns = (kind.clone(), region.clone(), *is_revoked);
        if owner.index() == self.owner_columns.len() {
            Arc::make_mut(&mut self.owner_columns).push(columns);
        } else if self.owner_columns[owner.index()] != columns {
            Arc::make_mut(&mut self.owner_columns)[owner.index()] = columns;
        }
    }

    /// Makes `public_key` the key of `holder`. Call this before replacing the holder's record.
    fn index_key(&mut self, holder: KeyHolder, public_key: PublicKey) {
        let previous_key = match holder {
            KeyHolder::Owner(id) => {
                self.get_owner(id).map(|record| record.enrollment.body.public_key)
            }
            KeyHolder::Member(id) => {
                self.get_member(id).map(|record| record.enrollment.body.public_key)
            }
        };
        if previous_key == Some(public_key) {
            return;
        }
        let key_holders = Arc::make_mut(&mut self.key_holders);
        // Within one delta, another holder may already have taken over the previous key.
        if let Some(previous_key) = previous_key.filter(|key| key_holders.get(key) == Some(&holder))
        {
            key_holders.remove(&previous_key);
        }
        key_holders.insert(public_key, holder);
    }
}

fn hash_state(catalog_root: &Hash, members_root: &Hash, owners_root: &Hash) -> Hash {
    hash_value("vfq/state/v1", &(catalog_root, members_root, owners_root))
}
