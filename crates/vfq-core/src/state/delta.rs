//! Deltas and snapshots of the state.
//!
//! Applying a delta checks only its structure. The receiver must compare the resulting root with
//! the one in a verified seal.

use serde::{Deserialize, Serialize};

use super::owner_entry::{OwnerEntry, RootChange, SummarizedRecord};
use super::{
    Catalog, CatalogDelta, KeyHolder, MemberRecord, OwnerRecord, RegistryState, Row, RowProof,
    hash_state,
};
use crate::format_version::FormatVersion;
use crate::hash::Hash;
use crate::ids::{MemberId, NetworkId, OwnerId, PinId, ViewId};
use crate::keys::Signed;
use crate::root::OwnerRoot;
use crate::schema::AttributeError;
use crate::view::ViewError;

/// The changes to the state since some tree size.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDelta {
    /// The changes to the catalog.
    pub catalog: CatalogDelta,
    /// The changes to members and owners.
    pub records: RecordsDelta,
}

/// The member and owner records in a [`StateDelta`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordsDelta {
    /// Every changed record.
    Full {
        /// The changed members, ascending.
        members: Vec<Row<MemberRecord>>,
        /// The changed owners that are not in `roots`, ascending.
        owners: Vec<Row<OwnerRecord>>,
        /// The owners of which only the root has changed, ascending.
        roots: Vec<Row<Signed<OwnerRoot>>>,
    },
    /// One owner's record, whether or not it changed.
    Owner(Box<RecordProof>),
    /// Every changed record of a state of format version 4, in which roots may be omitted.
    Summary {
        /// The changed members, ascending.
        members: Vec<Row<MemberRecord>>,
        /// The changed owners that are not in `roots`, ascending.
        owners: Vec<Row<SummarizedRecord>>,
        /// The owners of which only the root and the retraction limits have changed, ascending.
        roots: Vec<Row<RootChange>>,
    },
}

/// An owner's record with its path to the state root, apart from the catalog's root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordProof {
    members_root: Hash,
    row_proof: RowProof<OwnerRecord>,
}

/// The catalog and one owner's record.
#[derive(Debug, Clone)]
pub struct OwnerState {
    catalog: Catalog,
    record: OwnerRecord,
    owner_count: u32,
    root: Hash,
}

/// A delta does not describe a valid state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum DeltaError {
    #[error("row index {index} is outside {min_index}..={max_index}")]
    RowIndex { index: u32, min_index: u32, max_index: u32 },
    #[error("the path of row {index} is malformed")]
    MalformedPath { index: u32 },
    #[error("row {index} holds the enrollment or root of another identifier")]
    WrongIdentifier { index: u32 },
    #[error("the root in row {index} is of another owner, or that owner has no record")]
    MisplacedRoot { index: u32 },
    #[error("row {index} has a root summary that its hash does not cover")]
    UncommittedSummary { index: u32 },
    #[error("view {0} occurs twice")]
    DuplicateView(ViewId),
    #[error("the delta lacks the network settings")]
    MissingSettings,
    #[error("the delta has another scope than the one requested")]
    WrongScope,
    #[error("the state of pin {0} is missing, or differs from the logged one")]
    WrongPinnedState(PinId),
    #[error(transparent)]
    InvalidAttribute(#[from] AttributeError),
    #[error(transparent)]
    InvalidView(#[from] ViewError),
}

impl RegistryState {
    /// Returns the changes made by the entries from `tree_size` on. With 0, that is everything.
    /// The state must omit no root.
    pub fn delta_since(&self, tree_size: u64) -> StateDelta {
        let members = self.members.copy_changes(tree_size);
        let (mut owners, mut roots) = (Vec::new(), Vec::new());
        for row in self.owners.list_changes(tree_size) {
            match row.value.get_changed_root(tree_size) {
                Some(root) => roots.push(row.with_value(root.clone())),
                None => owners.push(row.with_value(row.value.record().clone())),
            }
        }
        StateDelta {
            catalog: self.catalog.delta_since(tree_size),
            records: RecordsDelta::Full { members, owners, roots },
        }
    }

    /// Like [`Self::delta_since`], with summaries instead of roots if the format version allows it.
    pub fn summary_delta_since(&self, tree_size: u64) -> StateDelta {
        self.build_summary_delta(tree_size, false)
    }

    /// Returns the whole state, with exactly the roots that it holds.
    pub fn to_delta(&self) -> StateDelta {
        self.build_summary_delta(0, true)
    }

    fn build_summary_delta(&self, tree_size: u64, keeps_roots: bool) -> StateDelta {
        if self.catalog.format_version() < FormatVersion::V4 {
            return self.delta_since(tree_size);
        }
        let members = self.members.copy_changes(tree_size);
        let (mut owners, mut roots) = (Vec::new(), Vec::new());
        for row in self.owners.list_changes(tree_size) {
            match row.value.build_root_change(tree_size) {
                Some(change) => roots.push(row.with_value(change)),
                None => owners.push(row.with_value(row.value.to_summarized(keeps_roots))),
            }
        }
        StateDelta {
            catalog: self.catalog.delta_since(tree_size),
            records: RecordsDelta::Summary { members, owners, roots },
        }
    }

    /// Returns the delta for the [`OwnerState`] of `owner`, or `None` if it is not enrolled.
    pub fn owner_delta_since(&self, owner: OwnerId, tree_size: u64) -> Option<StateDelta> {
        let records = RecordsDelta::Owner(Box::new(self.prove_owner(owner)?));
        Some(StateDelta { catalog: self.catalog.delta_since(tree_size), records })
    }

    /// Proves the record of `owner`, or returns `None` if it is not enrolled or omits its root.
    pub fn prove_owner(&self, owner: OwnerId) -> Option<RecordProof> {
        self.get_owner(owner).filter(|record| record.omitted_root.is_none())?;
        Some(RecordProof {
            members_root: self.members.root(),
            row_proof: self.owners.prove_row(owner.0)?.map_value(|entry| entry.record().clone()),
        })
    }

    /// Returns the state that `delta` leads to from `previous`, or from nothing.
    pub fn apply_delta(previous: Option<&Self>, delta: &StateDelta) -> Result<Self, DeltaError> {
        match delta.records {
            RecordsDelta::Full { .. } => Self::apply_summary_delta(previous, delta),
            _ => Err(DeltaError::WrongScope),
        }
    }

    /// Like [`Self::apply_delta`], but also accepts a delta that omits roots.
    pub fn apply_summary_delta(
        previous: Option<&Self>,
        delta: &StateDelta,
    ) -> Result<Self, DeltaError> {
        let members = delta.records.members();
        let catalog = Catalog::apply_delta(previous.map(Self::catalog), &delta.catalog)?;
        let mut state = match previous {
            Some(previous) => Self { catalog, ..previous.clone() },
            None => Self::with_catalog(catalog),
        };
        for &Row { index, value: MemberRecord { ref enrollment, .. }, .. } in members {
            if enrollment.body.member != MemberId(index) {
                return Err(DeltaError::WrongIdentifier { index });
            }
            state.index_key(KeyHolder::Member(MemberId(index)), enrollment.body.public_key);
        }
        state.members.apply_changes(members)?;
        let network = state.network();
        match &delta.records {
            RecordsDelta::Full { owners, roots, .. } => {
                state.replace_owners(owners, |Row { value, changed_at, .. }| {
                    Some(OwnerEntry::new(value.clone(), None, *changed_at, network))
                })?;
                state.owners.merge_changes(roots, |row, entry| {
                    let entry = entry.filter(|_| row.value.body.owner == OwnerId(row.index));
                    let entry = entry.ok_or(DeltaError::MisplacedRoot { index: row.index })?;
                    Ok(entry.with_root(row.value.clone(), row.changed_at, network))
                })?;
            }
            RecordsDelta::Summary { owners, roots, .. } => {
                state.replace_owners(owners, |Row { value, changed_at, .. }| {
                    OwnerEntry::from_summarized(value, *changed_at, network)
                })?;
                state.owners.merge_changes(
                    roots,
                    |&Row { index, changed_at, ref value }, entry| {
                        let entry = entry.ok_or(DeltaError::MisplacedRoot { index })?;
                        let entry = entry.with_change(value, changed_at);
                        entry.ok_or(DeltaError::UncommittedSummary { index })
                    },
                )?;
            }
            RecordsDelta::Owner(_) => return Err(DeltaError::WrongScope),
        }
        Ok(state)
    }

    fn replace_owners<T>(
        &mut self,
        rows: &[Row<T>],
        build_entry: impl Fn(&Row<T>) -> Option<OwnerEntry>,
    ) -> Result<(), DeltaError> {
        let mut min_index = 0;
        for row @ &Row { index, changed_at, .. } in rows {
            self.owners.check_index(index, min_index)?;
            let entry = build_entry(row).ok_or(DeltaError::UncommittedSummary { index })?;
            let (owner, enrollment) =
                (check_owner_row(index, entry.record())?, &entry.record().enrollment.body);
            self.index_key(KeyHolder::Owner(owner), enrollment.public_key);
            self.copy_owner_columns(enrollment);
            self.owners.set(index, changed_at, entry);
            min_index = index + 1;
        }
        Ok(())
    }
}

impl RecordsDelta {
    /// Returns the members that the delta changes.
    pub fn members(&self) -> &[Row<MemberRecord>] {
        match self {
            Self::Full { members, .. } | Self::Summary { members, .. } => members,
            Self::Owner(_) => &[],
        }
    }

    /// Returns the owners that the delta changes.
    pub fn list_owners(&self) -> Vec<OwnerId> {
        fn list_ids<T, U>(owners: &[Row<T>], roots: &[Row<U>]) -> Vec<OwnerId> {
            let indexes = owners.iter().map(|row| row.index);
            indexes.chain(roots.iter().map(|row| row.index)).map(OwnerId).collect()
        }
        match self {
            Self::Full { owners, roots, .. } => list_ids(owners, roots),
            Self::Summary { owners, roots, .. } => list_ids(owners, roots),
            Self::Owner(proof) => vec![proof.record().id()],
        }
    }
}

impl RecordProof {
    /// Returns the unverified record.
    pub fn record(&self) -> &OwnerRecord {
        &self.row_proof.row.value
    }

    /// Returns the state root that the proof implies together with `catalog_root`.
    pub fn compute_state_root(
        &self,
        catalog_root: &Hash,
        network: NetworkId,
    ) -> Result<Hash, DeltaError> {
        check_owner_row(self.row_proof.row.index, self.record())?;
        let proof =
            self.row_proof.map_value(|record| OwnerEntry::new(record.clone(), None, 0, network));
        Ok(hash_state(catalog_root, &self.members_root, &proof.compute_root()?))
    }
}

impl OwnerState {
    /// Returns the state that `delta` leads to from `previous`, or from nothing.
    pub fn apply_delta(previous: Option<&Self>, delta: &StateDelta) -> Result<Self, DeltaError> {
        let RecordsDelta::Owner(proof) = &delta.records else {
            return Err(DeltaError::WrongScope);
        };
        let catalog = Catalog::apply_delta(previous.map(Self::catalog), &delta.catalog)?;
        let root = proof.compute_state_root(&catalog.root(), catalog.network())?;
        Ok(Self {
            catalog,
            record: proof.record().clone(),
            owner_count: proof.row_proof.row_count,
            root,
        })
    }

    /// Returns the catalog.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the owner's record.
    pub fn record(&self) -> &OwnerRecord {
        &self.record
    }

    /// Returns the number of owners ever enrolled in the network.
    pub fn owner_count(&self) -> u32 {
        self.owner_count
    }

    /// Returns the root of the whole state.
    pub fn root(&self) -> Hash {
        self.root
    }
}

fn check_owner_row(index: u32, record: &OwnerRecord) -> Result<OwnerId, DeltaError> {
    let owner = OwnerId(index);
    record.belongs_to(owner).then_some(owner).ok_or(DeltaError::WrongIdentifier { index })
}
