//! Step 1: the registry state at the answer's checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use vfq_sql::model::{Attribute, AttributeId, OwnerId};

use crate::format::*;
use crate::hashing::{Hash, Key, Signed, encode, hash_value};
use crate::steward::Trust;

const MEMBER_DOMAIN: &str = "vfq/member-enrollment/v1";
const ROOT_DOMAIN: &str = "vfq/owner-root/v1";
const BASE_ATTRIBUTE_COUNT: u32 = 9;
const MAX_ROW_COUNT: u64 = 900_000_000;

/// A registry state that a quorum has sealed.
pub struct Registry<'a> {
    pub trust: &'a Trust,
    pub state: &'a Records,
    pub schema: Arc<Vec<Attribute>>,
}

impl<'a> Registry<'a> {
    pub fn verify(state: &'a State, trust: &'a Trust) -> Result<Self> {
        let State { checkpoint, seal, inclusion_proof, records, .. } = state;
        checkpoint.verify(trust)?;
        checkpoint.verify_inclusion(checkpoint.size - 1, (1u8, seal), inclusion_proof)?;
        let registry = Self::verify_records(records, seal.0, trust)?;
        let (_, _, (_, _, key_set, _)) = &records.catalog.settings[0];
        ensure!(encode(key_set) == encode(&checkpoint.key_set), "the key set is not current");
        Ok(registry)
    }

    /// Returns the record of the active pin `id`, and its `state`.
    pub fn verify_pin(&self, (id, state): &'a (u32, Records)) -> Result<(&'a Pin, Self)> {
        let pin = self.state.catalog.get_pins().and_then(|pins| pins.get(*id as usize));
        let Some((_, _, pin @ Pin { seal: Some((.., root)), is_removed: false, .. })) = pin else {
            bail!("pin {id} is not active");
        };
        Ok((pin, Self::verify_records(state, *root, self.trust)?))
    }

    fn verify_records(state: &'a Records, root: Hash, trust: &'a Trust) -> Result<Self> {
        let Records { catalog, members, owners, .. } = state;
        ensure!(compute_state_root(state, trust.network())? == root, "wrong state root");
        let keys = catalog.verify(trust)?;
        for (id, _, (enrollment, _)) in members {
            verify_enrollment(enrollment, MEMBER_DOMAIN, trust, &keys)?;
            ensure!(enrollment.body.member == *id, "member {id} has another's enrollment");
        }
        for (id, _, owner) in owners {
            owner
                .verify(OwnerId(*id), trust, &keys)
                .with_context(|| format!("record of owner {id}"))?;
        }
        let schema = Arc::new(list_records(&catalog.attributes).cloned().collect());
        Ok(Self { trust, state, schema })
    }

    /// Returns the identifier of the unrevoked analyst with `key`.
    pub fn find_analyst(&self, key: Key) -> Option<u32> {
        let mut members = list_records(&self.state.members).map(|(signed, _)| &signed.body);
        let member = members.find(|member| member.key == key)?;
        (matches!(member.role, Role::Analyst | Role::Auditor) && !member.is_revoked)
            .then_some(member.member)
    }

    /// `owner` must be enrolled.
    pub fn get_owner(&self, owner: OwnerId) -> &'a Owner {
        &self.state.owners[owner.index()].2
    }

    pub fn get_root(&self, owner: OwnerId) -> Result<RootSummary> {
        let root = self.state.owners.get(owner.index()).and_then(|(.., record)| record.get_root());
        root.with_context(|| format!("owner {owner} has no root"))
    }

    pub fn count_rows(&self, owner: OwnerId) -> u64 {
        let record = self.state.owners.get(owner.index());
        (record.and_then(|(.., record)| record.get_lost_row_count()))
            .unwrap_or_else(|| self.get_root(owner).map_or(0, |root| root.row_count))
    }
}

impl Catalog {
    fn get_pins(&self) -> Option<&Table<Pin>> {
        let Extensible::Extended(_, (_, pins)) = &self.view_count else { return None };
        Some(pins)
    }

    /// Returns every key that the steward has had.
    fn verify(&self, trust: &Trust) -> Result<Vec<Key>> {
        self.tree_size.get_number()?;
        let [(_, _, (origin, steward_key, key_set, _))] = &self.settings[..] else {
            bail!("the settings have {} rows, expected 1", self.settings.len());
        };
        ensure!(*origin == trust.origin && *steward_key == trust.steward_key, "wrong network");
        let keys = key_set.body.list_steward_keys(trust);
        for enrollment in list_records(&self.coordinators) {
            verify_enrollment(enrollment, MEMBER_DOMAIN, trust, &keys)?;
        }
        for attribute in list_records(&self.attributes) {
            attribute.to_announced().validate()?;
        }
        let mut ids = BTreeSet::new();
        for view in list_records(&self.views).flatten() {
            ensure!(ids.insert(view.id) && self.is_valid_view(view), "invalid view {}", view.id);
        }
        Ok(keys)
    }

    fn is_valid_view(&self, view @ View { dimensions, measures, .. }: &View) -> bool {
        let get_type = |id: &AttributeId| &self.attributes[id.index()].2.value_type;
        let grouped = BTreeSet::from_iter(dimensions.iter().map(|(attribute, _)| attribute));
        view.list_attributes().iter().all(|id| id.index() < self.attributes.len())
            && (view.slot < 21 && dimensions.len() <= 8 && measures.len() <= 4)
            && (grouped.len() == dimensions.len() && measures.is_sorted_by(AttributeId::lt))
            && dimensions.iter().all(|(id, level)| level.is_valid_for(get_type(id)))
            && measures.iter().all(|id| get_type(id).numeric_scale().is_some())
    }
}

impl View {
    fn list_attributes(&self) -> BTreeSet<AttributeId> {
        let mut attributes = self.filter.columns();
        attributes.extend(self.dimensions.iter().map(|(id, _)| id).chain(&self.measures));
        attributes
    }
}

impl Owner {
    fn verify(&self, id: OwnerId, trust: &Trust, steward_keys: &[Key]) -> Result<()> {
        let signer = self.root_enrollment.as_ref().unwrap_or(&self.enrollment);
        for enrollment in [&self.enrollment, signer] {
            verify_enrollment(enrollment, "vfq/owner-enrollment/v1", trust, steward_keys)?;
            ensure!(enrollment.body.owner == id, "an enrollment is of another owner");
        }
        if let Some(signed) = &self.root {
            signed.verify(ROOT_DOMAIN, trust.network(), signer.body.key)?;
            signed.body.version.get_number()?;
            ensure!(signed.body.owner == id, "the root is of another owner");
            ensure!(self.omitted_root.is_none(), "the record has a root and a summary");
        }
        let row_count = self.get_latest_root().map_or(0, |root| root.row_count);
        let max_rows = signer.body.max_rows.min(MAX_ROW_COUNT);
        ensure!(row_count <= max_rows, "row_count {row_count} exceeds {max_rows}");
        Ok(())
    }

    /// Returns the summary of the latest root, even if a reset has discarded that.
    pub fn get_latest_root(&self) -> Option<RootSummary> {
        let Some(Signed { body: root, .. }) = &self.root else {
            return self.omitted_root.map(|(summary, _)| summary);
        };
        let Counters { retracted_count, purged_count, page_count, .. } = root.get_counters();
        Some(RootSummary {
            version: root.version.get_number().ok()?,
            row_count: root.row_count,
            attribute_count: root.get_attribute_count(),
            retracted_count,
            purged_count,
            page_count,
        })
    }

    /// Returns the root's summary, unless the owner has logged none since its enrollment or reset.
    pub fn get_root(&self) -> Option<RootSummary> {
        let is_reset = matches!(
            self.root_status,
            RootStatus::Reset
                | RootStatus::Incomplete { is_reset: true, .. }
                | RootStatus::Restoring { is_reset: true, .. }
        );
        self.get_latest_root().filter(|_| !is_reset)
    }

    /// Returns the value that the state's row commits to.
    fn compute_row(&self, network: Hash) -> Result<impl Serialize> {
        let mut resets = self.reset_count.clone();
        let Extensible::Extended(_, (limits, _, _, 1 | 3)) = &mut resets else {
            bail!("an owner's row does not commit to a summary");
        };
        let limits = std::mem::take(limits);
        let enrollment = (&self.enrollment, self.enrollment_log_index);
        let no_root = (None::<()>, 0u64, &self.root_enrollment);
        let audits = (&self.suspensions, &self.challenges, &self.withdrawn_views);
        let profile = (enrollment, no_root, &self.announced, resets, &self.root_status, audits);
        let profile = hash_value("vfq/owner-profile/v1", profile);
        let root = self.get_latest_root().zip(self.compute_root_digest(network));
        Ok((profile, root, self.root_log_index, limits))
    }

    /// Returns the most live rows of a root that the log has lost or voided, until the owner replaces it.
    pub fn get_lost_row_count(&self) -> Option<u64> {
        if let RootStatus::Restoring { row_count, .. } = self.root_status {
            return Some(row_count);
        }
        let RootStatus::Incomplete { row_count, .. } = self.root_status else { return None };
        let retracted_count = self.get_root().map_or(0, |root| root.retracted_count);
        Some(row_count.saturating_sub(retracted_count))
    }

    pub fn compute_root_digest(&self, network: Hash) -> Option<Hash> {
        let digest = self.root.as_ref().map(|root| root.compute_digest(ROOT_DOMAIN, network));
        digest.or(self.omitted_root.map(|(_, digest)| digest))
    }

    pub fn is_suspended(&self) -> bool {
        self.suspensions.iter().any(|&(_, reset_count)| reset_count == self.reset_count.get_value())
    }

    pub fn is_compaction_pending(&self) -> bool {
        let root = self.get_root().unwrap_or_default();
        root.retracted_count > root.purged_count && root.page_count > 1 << 20
    }

    pub fn is_certificate_overdue(&self) -> bool {
        matches!(self.reset_count, Extensible::Extended(_, (.., 3)))
    }

    pub fn has_overdue_challenge(&self) -> bool {
        match &self.challenges {
            Challenges::None => false,
            Challenges::V1(.., status) => *status == ChallengeStatus::Overdue,
            Challenges::V2(list) => {
                list.iter().any(|(.., status)| *status == ChallengeStatus::Overdue)
            }
        }
    }

    pub fn holds_attribute(&self, attribute: AttributeId) -> bool {
        let attribute_count = self.get_root().map_or(0, |root| root.attribute_count);
        let mut announced = self.announced.iter().take(attribute_count as usize);
        attribute.0 < BASE_ATTRIBUTE_COUNT || announced.any(|&(id, ..)| id == attribute)
    }
}

impl VersionedNumber {
    pub fn get_number(&self) -> Result<u64> {
        match *self {
            Self::Plain(number) | Self::Extended(_, (2..=5, number)) => Ok(number),
            Self::Extended(_, (version, _)) => bail!("unknown format version {version}"),
        }
    }
}

fn verify_enrollment(
    signed: &Signed<impl Serialize>,
    domain: &str,
    trust: &Trust,
    steward_keys: &[Key],
) -> Result<()> {
    let is_signed =
        steward_keys.iter().any(|&key| signed.verify(domain, trust.network(), key).is_ok());
    ensure!(is_signed, "invalid signature in the domain {domain}");
    Ok(())
}

pub fn list_records<T>(table: &Table<T>) -> impl Iterator<Item = &T> + Clone {
    table.iter().map(|(_, _, record)| record)
}

fn compute_state_root(
    Records { catalog, members, owners, .. }: &Records,
    network: Hash,
) -> Result<Hash> {
    let view_count = match &catalog.view_count {
        Extensible::Plain(count) => Extensible::Plain(count),
        Extensible::Extended(count, (marker @ 1.., pins)) => {
            Extensible::Extended(count, (marker, hash_table(pins)?))
        }
        Extensible::Extended(..) => bail!("the table of pins is not announced"),
    };
    let counters = (&catalog.tree_size, catalog.clock_ms, catalog.timestamp_ms, view_count);
    let tables = [
        hash_table(&catalog.settings)?,
        hash_table(&catalog.attributes)?,
        hash_table(&catalog.views)?,
        hash_table(&catalog.renewals)?,
        hash_table(&catalog.coordinators)?,
    ];
    let owner_rows = owners.iter().map(|(position, log_index, owner)| {
        Ok((*position, *log_index, owner.compute_row(network)?))
    });
    let catalog_root = hash_value("vfq/catalog/v1", (counters, tables));
    let roots =
        (catalog_root, hash_table(members)?, hash_table(&owner_rows.collect::<Result<_>>()?)?);
    Ok(hash_value("vfq/state/v1", roots))
}

fn hash_table(table: &Table<impl Serialize>) -> Result<Hash> {
    let mut hashes = Vec::new();
    for (position, log_index, record) in table {
        ensure!(*position as usize == hashes.len(), "table row {position} is out of order");
        hashes.push(hash_value("vfq/state-row/v1", (log_index, record)));
    }
    let hash_branch = |children: &[Hash]| hash_value("vfq/state-branch/v1", children);
    while hashes.len() > 16 {
        hashes = hashes.chunks(16).map(hash_branch).collect();
    }
    Ok(hash_value("vfq/state-table/v1", (table.len(), hash_branch(&hashes))))
}
