//! Deltas and snapshots of the state.
//!
//! Applying a delta checks only its structure. The receiver must compare the resulting root with
//! the one in a verified seal.

use serde::{Deserialize, Serialize};

use super::owner_entry::{OwnerEntry, RecordDigests};
use super::{
    Catalog, CatalogDelta, KeyHolder, MemberRecord, OwnerRecord, RegistryState, Row, RowProof,
    hash_state,
};
use crate::hash::Hash;
use crate::ids::{MemberId, NetworkId, OwnerId, ViewId};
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
    #[error("view {0} occurs twice")]
    DuplicateView(ViewId),
    #[error("the delta lacks the network settings")]
    MissingSettings,
    #[error("the delta has another scope than the one requested")]
    WrongScope,
    #[error(transparent)]
    InvalidAttribute(#[from] AttributeError),
    #[error(transparent)]
    InvalidView(#[from] ViewError),
}

impl RegistryState {
    /// Returns the changes made by the entries from `tree_size` on. With 0, that is everything.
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

    /// Returns the delta for the [`OwnerState`] of `owner`, or `None` if it is not enrolled.
    pub fn owner_delta_since(&self, owner: OwnerId, tree_size: u64) -> Option<StateDelta> {
        let records = RecordsDelta::Owner(Box::new(self.prove_owner(owner)?));
        Some(StateDelta { catalog: self.catalog.delta_since(tree_size), records })
    }

    /// Proves the record of `owner`, or returns `None` if it is not enrolled.
    pub fn prove_owner(&self, owner: OwnerId) -> Option<RecordProof> {
        Some(RecordProof {
            members_root: self.members.root(),
            row_proof: self.owners.prove_row(owner.0)?.map_value(|entry| entry.record().clone()),
        })
    }

    /// Returns the state that `delta` leads to from `previous`, or from nothing.
    pub fn apply_delta(previous: Option<&Self>, delta: &StateDelta) -> Result<Self, DeltaError> {
        let RecordsDelta::Full { members, owners, roots } = &delta.records else {
            return Err(DeltaError::WrongScope);
        };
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
        for row in owners {
            state.index_key(
                KeyHolder::Owner(check_owner_row(row)?),
                row.value.enrollment.body.public_key,
            );
        }
        state.members.apply_changes(members)?;
        let network = state.network();
        state.owners.merge_changes(owners, |row, _| {
            Ok(OwnerEntry::new(row.value.clone(), None, row.changed_at, network))
        })?;
        owners.iter().for_each(|row| state.copy_owner_columns(&row.value.enrollment.body));
        state.owners.merge_changes(roots, |row, entry| {
            let entry = entry.filter(|_| row.value.body.owner == OwnerId(row.index));
            let entry = entry.ok_or(DeltaError::MisplacedRoot { index: row.index })?;
            Ok(entry.with_root(row.value.clone(), row.changed_at, network))
        })?;
        Ok(state)
    }
}

impl RecordsDelta {
    /// Returns the members that the delta changes.
    pub fn members(&self) -> &[Row<MemberRecord>] {
        match self {
            Self::Full { members, .. } => members,
            Self::Owner(_) => &[],
        }
    }

    /// Returns the owners that the delta changes.
    pub fn list_owners(&self) -> Vec<OwnerId> {
        match self {
            Self::Full { owners, roots, .. } => owners
                .iter()
                .map(|row| row.index)
                .chain(roots.iter().map(|row| row.index))
                .map(OwnerId)
                .collect(),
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
        check_owner_row(&self.row_proof.row)?;
        let proof = self.row_proof.map_value(|record| RecordDigests::new(record, network));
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

fn check_owner_row(row: &Row<OwnerRecord>) -> Result<OwnerId, DeltaError> {
    let owner = OwnerId(row.index);
    row.value
        .belongs_to(owner)
        .then_some(owner)
        .ok_or(DeltaError::WrongIdentifier { index: row.index })
}
