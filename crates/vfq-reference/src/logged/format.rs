//! The structures of a pending or Certified answer. Their fields are in the order of their encoding.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_sql::model::OwnerId;

use crate::format::{Checkpoint, Plan, Policy, Records, ReportedReason, RowProof, State};
use crate::hashing::{Hash, Key, Signed};

/// The number of identifiers that owners can have.
const OWNER_ID_COUNT: usize = 65_536;

#[derive(Serialize, Deserialize)]
pub struct LoggedAnswer<Additions> {
    pub author: Key,
    pub state: State,
    pub pin: Option<(u32, Records)>,
    pub policy: Policy,
    pub groups: Vec<Group>,
    pub checkpoint: Checkpoint,
    /// The size and the root of each prefix, with its consistency proof.
    pub prefixes: Vec<((u64, Hash), Vec<Hash>)>,
    pub attestations: Vec<LoggedAttestation>,
    /// [`RowProofs`], the optional [`State`] that lists the author, and `has_earlier_mask`, or
    /// nothing in file version 1.
    pub additions: Additions,
}

/// By the index of the statement among those of all groups, and by owner.
pub type RowProofs = BTreeMap<(u32, OwnerId), RowProof>;

#[derive(Serialize, Deserialize)]
pub struct Group {
    pub max_unproved_share: f64,
    pub statements: Vec<(String, Plan)>,
    pub exclusions: BTreeMap<OwnerId, ReportedReason>,
    pub rounds: Vec<(Manifest, Vec<SavedEntry>)>,
    pub is_certified: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The digest and the asker digests of each scan.
    pub lanes: [Vec<(Hash, Vec<Hash>)>; 2],
    pub pin: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedEntry {
    /// The entry, and its repeated owners.
    pub logged: (Signed<Entry>, OwnerSet),
    pub index: u64,
    pub tree_size: u64,
    pub inclusion_proof: Vec<Hash>,
    pub blocks: Vec<Block>,
    pub siblings: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub round: u64,
    pub is_slow_lane: bool,
    pub manifest: Hash,
    pub coordinator: u32,
    owner_indexes: OwnerSet,
    pub root: Hash,
}

#[derive(Serialize, Deserialize)]
pub struct Block {
    pub position: u32,
    pub owners: OwnerSet,
    pub salt: [u8; 16],
    pub body: Vec<u8>,
    pub ignored_owners: OwnerSet,
}

#[derive(Serialize, Deserialize)]
pub struct LoggedAttestation {
    pub attestation: Signed<Attestation>,
    pub index: u64,
    pub inclusion_proof: Vec<Hash>,
    pub consistency_proof: Vec<Hash>,
}

#[derive(Serialize, Deserialize)]
pub struct Attestation {
    pub certifier: u32,
    pub key: Key,
    period: u64,
    /// A range excludes its end.
    pub log_range: (u64, u64),
    /// The size and the root.
    pub checkpoint: (u64, Hash),
    /// A coordinator and a range of log indexes.
    pub exceptions: Vec<(u32, (u64, u64))>,
    pub owners: OwnerSet,
}

#[derive(Serialize, Deserialize, Clone)]
#[serde(try_from = "EncodedSet", into = "EncodedSet")]
pub struct OwnerSet(pub BTreeSet<u32>);

#[derive(Serialize, Deserialize)]
enum EncodedSet {
    Runs(Vec<u32>),
    Bitmap(Vec<u8>),
}

impl TryFrom<EncodedSet> for OwnerSet {
    type Error = &'static str;

    /// A file must equal its own encoding, so this need not reject the other forms of a set.
    fn try_from(encoded: EncodedSet) -> Result<Self, Self::Error> {
        let are_members: Vec<bool> = match encoded {
            EncodedSet::Runs(lengths) => (lengths.into_iter().enumerate())
                .flat_map(|(index, length)| std::iter::repeat_n(index % 2 == 1, length as usize))
                .take(OWNER_ID_COUNT + 1)
                .collect(),
            EncodedSet::Bitmap(bytes) => {
                bytes.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1)).collect()
            }
        };
        if are_members.len() > OWNER_ID_COUNT {
            return Err("an owner identifier is out of range");
        }
        Ok(Self(
            (0..).zip(are_members).filter_map(|(id, is_member)| is_member.then_some(id)).collect(),
        ))
    }
}

impl From<OwnerSet> for EncodedSet {
    fn from(OwnerSet(ids): OwnerSet) -> Self {
        let end = ids.last().map_or(0, |last| last + 1);
        let are_members = Vec::from_iter((0..end).map(|id| ids.contains(&id)));
        let runs = are_members.chunk_by(bool::eq).map(|run| run.len() as u32);
        let runs = Vec::from_iter(ids.contains(&0).then_some(0).into_iter().chain(runs));
        let pack_bits =
            |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
        let bitmap = Vec::from_iter(are_members.chunks(8).map(pack_bits));
        if bitmap.len() < runs.len() { Self::Bitmap(bitmap) } else { Self::Runs(runs) }
    }
}
