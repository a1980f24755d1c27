//! The registry state, and the deterministic rules by which log entries change it.
//!
//! The state is a function of the log alone, so registry nodes, coordinators and monitors all
//! compute the same root. It holds only current records, so it does not grow with the log.
//!
//! The rules here decide whether a key may make a write. They assume that the write's signature
//! and any evidence in it are valid, which `vfq_verify::authenticate_write` checks.

mod attribute_views;
mod catalog;
mod catalog_rules;
mod challenge_rules;
mod challenge_rules_v1;
mod challenges;
mod delta;
mod enrollment_rules;
mod error;
mod owner_entry;
mod owner_rules;
mod records;
mod request_rules;
mod root_patch;
mod round_rules;
mod table;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

pub use catalog::{
    Catalog, CatalogDelta, Coordinator, CrossCheckStatus, StandingView, ViewKind, ViewRecord,
};
pub use catalog_rules::{
    ATTRIBUTE_VIEW_SLOT, MAX_ATTRIBUTES, MAX_DEFINITION_BYTES, MAX_VIEWS, ON_DEMAND_SLOTS,
};
pub use challenge_rules::CHALLENGES_PER_MINUTE;
pub use challenges::{Challenge, ChallengeStatus, ChallengeStatusV1, ChallengeV1, Challenges};
pub use delta::{OwnerState, RecordProof, RecordsDelta, StateDelta};
pub use enrollment_rules::{MAX_ADDRESS_BYTES, MAX_ENROLLMENTS};
pub use error::{DeltaError, Rejection, ReplayError};
pub use owner_rules::MAX_ATTRIBUTES_PER_AUTHOR;
pub use records::{
    AnnouncedAttribute, MemberRecord, NextRoot, OwnerRecord, OwnerStatus, Principal, RootState,
    Suspension,
};
pub use request_rules::REQUEST_LIFETIME_MS;
pub use root_patch::RootPatch;
pub use table::Row;

use self::catalog::Settings;
use self::error::check_limit;
use self::owner_entry::OwnerEntry;
use self::request_rules::RecentRequests;
use self::round_rules::OpenRounds;
use self::table::{RowProof, Table};
use crate::base_schema::build_base_schema;
use crate::checkpoint::is_valid_note_name;
use crate::entry::{
    Entry, EntryDecoder, Genesis, MAX_ENTRY_BYTES, MAX_NONCE_ROOTS, MAX_WRITE_BYTES, Seal, Write,
};
use crate::hash::{Hash, hash_value};
use crate::ids::{MemberId, NetworkId, OwnerId};
use crate::keys::{PublicKey, SignatureBatch, Signed};

/// The most that one seal advances the registry clock. A leader seals at least every second, so
/// a longer interval is an outage or a jump of its wall clock, and must not expire anything.
pub const MAX_CLOCK_STEP_MS: u64 = 2_000;

/// The interval on the registry clock at which seals look for expired views and challenges.
const EXPIRY_INTERVAL_MS: u64 = 1_000;

/// The members, owners and catalog after some number of log leaves. Clones share their content.
#[derive(Debug, Clone)]
pub struct RegistryState {
    catalog: Catalog,
    members: Table<MemberRecord>,
    owners: Table<OwnerEntry>,
    /// The holder of the key in each current enrollment, revoked ones included.
    key_holders: Arc<HashMap<PublicKey, KeyHolder>>,
    recent_requests: RecentRequests,
    open_rounds: OpenRounds,
    decoder: EntryDecoder,
}

/// The position of an admitted write in the log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Applied {
    /// The log index of the write's first leaf.
    pub index: u64,
    /// The number of leaves that hold the write.
    pub leaf_count: u64,
    /// The leaves to append. It is empty for a retry, whose leaves are already in the log.
    pub leaves: Vec<Vec<u8>>,
}

enum Admission {
    New,
    /// The same write is at this log index.
    Repeated(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum KeyHolder {
    Owner(OwnerId),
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

    /// Returns who holds `public_key`, or `None` if it is unknown, replaced or revoked.
    pub fn find_principal(&self, public_key: &PublicKey) -> Option<Principal> {
        match self.key_holders.get(public_key) {
            Some(&KeyHolder::Owner(id)) => {
                (!self.get_owner(id)?.enrollment.body.is_revoked).then_some(Principal::Owner(id))
            }
            Some(&KeyHolder::Member(id)) => match &self.get_member(id)?.enrollment.body {
                enrollment if enrollment.is_revoked => None,
                enrollment if enrollment.address().is_some() => Some(Principal::Coordinator(id)),
                _ => Some(Principal::Analyst(id)),
            },
            None if public_key == self.catalog.steward_key() => Some(Principal::Steward),
            None => self.catalog.key_set().body.find_key(public_key).map(Principal::RegistryNode),
        }
    }
}

/// Transitions.
impl RegistryState {
    /// Verifies the signatures in `genesis`, and returns the state after its leaves.
    pub fn from_genesis(genesis: &Signed<Genesis>) -> Result<Self, Rejection> {
        let Genesis {
            origin,
            steward_key,
            key_set,
            limits,
            attributes,
            views,
            members,
            owners,
            ..
        } = genesis.body.clone();
        let network = genesis.body.network();
        let mut batch = SignatureBatch::new();
        batch.add(genesis, network, &steward_key);
        batch.add(&key_set, network, &steward_key);
        members.iter().for_each(|enrollment| batch.add(enrollment, network, &steward_key));
        owners.iter().for_each(|enrollment| batch.add(enrollment, network, &steward_key));
        batch.verify().map_err(|_| Rejection::InvalidSignature)?;
        if !is_valid_note_name(&origin) {
            return Err(Rejection::Malformed(format!(
                "origin {origin:?} must be ASCII without spaces or '+'"
            )));
        }
        if attributes != build_base_schema() {
            return Err(Rejection::Malformed("the genesis has an unsupported base schema".into()));
        }
        let leaves = genesis.to_leaves();
        check_limit("genesis size in bytes", count_bytes(&leaves), MAX_ENTRY_BYTES as u64)?;

        let settings = Settings { origin, steward_key, key_set, limits };
        let mut state = Self::with_catalog(Catalog::new(genesis.body.format_version, settings));
        state.check_key_set(&state.catalog.key_set().body, 0)?;
        for attribute in attributes {
            state.catalog.push_attribute(attribute);
        }
        views.iter().try_for_each(|view| state.catalog.declare_standing_view(view))?;
        members.iter().try_for_each(|enrollment| state.enroll_member(enrollment).map(drop))?;
        owners.iter().try_for_each(|enrollment| state.enroll_owner(enrollment).map(drop))?;
        state.catalog.counters.tree_size = leaves.len() as u64;
        Ok(state)
    }

    /// Applies an authenticated `write`. A rejection or a retry leaves the state unchanged.
    pub fn apply_write(&mut self, write: &Write) -> Result<Applied, Rejection> {
        let leaves = write.to_leaves();
        check_limit("write size in bytes", count_bytes(&leaves), MAX_WRITE_BYTES as u64)?;
        let admission = match write {
            Write::EnrollOwner(enrollment) => self.enroll_owner(enrollment),
            Write::EnrollMember(enrollment) => self.enroll_member(enrollment),
            Write::InstallKeySet(key_set) => self.install_key_set(key_set),
            Write::UpdateRoot(update) => self.update_root(update),
            Write::AnnounceAttribute(announcement) => self.announce_attribute(&announcement.body),
            Write::AnswerChallengeV1(answer) => self.answer_challenge_v1(&answer.body),
            Write::AnswerChallenge(answer) => self.answer_challenge(&answer.body),
            Write::Request(request) => self.apply_request(&request.body),
        }?;
        let (index, leaf_count) = (self.tree_size(), leaves.len() as u64);
        match admission {
            Admission::Repeated(0) => {
                Err(Rejection::Malformed("the genesis already holds this write".into()))
            }
            Admission::Repeated(index) => Ok(Applied { index, leaf_count, leaves: Vec::new() }),
            Admission::New => {
                self.catalog.counters.tree_size += leaf_count;
                Ok(Applied { index, leaf_count, leaves })
            }
        }
    }

    /// Advances the registry clock, removes what has expired, and returns the seal to append.
    ///
    /// # Panics
    /// Panics if `nonce_roots` has more than [`MAX_NONCE_ROOTS`] elements.
    pub fn seal(&mut self, nonce_roots: Vec<Hash>, timestamp_ms: u64) -> Seal {
        assert!(
            nonce_roots.len() <= MAX_NONCE_ROOTS,
            "{} nonce roots exceed one leaf",
            nonce_roots.len()
        );
        let counters = &mut self.catalog.counters;
        let previous_clock_ms = counters.clock_ms;
        // The clock always advances, so requests that follow different seals are distinct.
        counters.clock_ms +=
            timestamp_ms.saturating_sub(counters.timestamp_ms).clamp(1, MAX_CLOCK_STEP_MS);
        counters.timestamp_ms = timestamp_ms;
        self.open_rounds.expire_rounds(counters.clock_ms);
        if counters.clock_ms / EXPIRY_INTERVAL_MS > previous_clock_ms / EXPIRY_INTERVAL_MS {
            self.recent_requests.expire_requests(counters.clock_ms);
            self.catalog.expire_views();
            self.expire_challenges();
        }
        self.catalog.counters.tree_size += 1;
        Seal { state_root: self.root(), nonce_roots, timestamp_ms }
    }

    /// Applies the next `leaf` of the log, and returns the entry that it completes.
    ///
    /// This checks the admission rules and each seal's state root, but no signatures. After an
    /// error, the state must be discarded.
    pub fn replay_leaf(&mut self, leaf: &[u8]) -> Result<Option<Entry>, ReplayError> {
        let entry = self.decoder.push_leaf(leaf)?;
        entry.iter().try_for_each(|entry| self.replay_entry(entry))?;
        Ok(entry)
    }

    /// Like [`Self::replay_leaf`], for a decoded entry.
    pub fn replay_entry(&mut self, entry: &Entry) -> Result<(), ReplayError> {
        match entry {
            Entry::Genesis(_) => return Err(ReplayError::Repeated(0)),
            Entry::Write(write) => {
                let applied = self.apply_write(write)?;
                if applied.leaves.is_empty() {
                    return Err(ReplayError::Repeated(applied.index));
                }
            }
            Entry::Round(manifest_digest) => drop(self.open_round(*manifest_digest)?),
            Entry::ResultRoots(roots) => drop(self.admit_result_roots(roots)?),
            Entry::Seal(seal) => {
                check_limit(
                    "nonce root count",
                    seal.nonce_roots.len() as u64,
                    MAX_NONCE_ROOTS as u64,
                )?;
                let computed = self.seal(Vec::new(), seal.timestamp_ms).state_root;
                if computed != seal.state_root {
                    return Err(ReplayError::StateRootMismatch {
                        sealed: seal.state_root,
                        computed,
                    });
                }
            }
        }
        Ok(())
    }

    fn with_catalog(catalog: Catalog) -> Self {
        Self {
            catalog,
            members: Table::default(),
            owners: Table::default(),
            key_holders: Arc::default(),
            recent_requests: RecentRequests::default(),
            open_rounds: OpenRounds::default(),
            decoder: EntryDecoder::default(),
        }
    }

    fn set_owner(&mut self, record: OwnerRecord) {
        let (index, log_index) = (record.id().0, self.tree_size());
        let entry = OwnerEntry::new(record, self.owners.get(index), log_index, self.network());
        self.owners.set(index, log_index, entry);
    }
}

fn hash_state(catalog_root: &Hash, members_root: &Hash, owners_root: &Hash) -> Hash {
    hash_value("vfq/state/v1", &(catalog_root, members_root, owners_root))
}

fn count_bytes(leaves: &[Vec<u8>]) -> u64 {
    leaves.iter().map(|leaf| leaf.len() as u64).sum()
}
