//! The structures of a saved answer. Their fields are in the order of their encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::marker::PhantomData;

use anyhow::{Context, Result, ensure};
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use vfq_sql::model::{Attribute, AttributeId, Level, OwnerId, Predicate, Resolution};

use crate::hashing::{Hash, Key, Signature, Signed, encode};

/// Decodes `file`, which must start with `header` and be the only encoding of its content.
pub fn decode_file<T: Serialize + DeserializeOwned>(file: &[u8], header: &[u8]) -> Result<T> {
    let (content, checksum) = file.split_last_chunk().context("the file has no checksum")?;
    ensure!(blake3::hash(content).as_bytes() == checksum, "the checksum does not match");
    let body = content.strip_prefix(header).context("the file has another kind or version")?;
    let answer = postcard::from_bytes(body)?;
    ensure!(encode(&answer) == body, "the encoding is not canonical");
    Ok(answer)
}

#[derive(Serialize, Deserialize)]
pub struct SavedAnswer {
    pub author: Key,
    pub state: State,
    pub policy: Policy,
    pub statements: Vec<(String, Plan)>,
    pub exclusions: BTreeMap<OwnerId, ReportedReason>,
    pub row_proofs: Vec<BTreeMap<OwnerId, RowProof>>,
    /// The identifier and the state of the pin.
    pub pin: Option<(u32, Records)>,
}

#[derive(Serialize, Deserialize)]
pub struct Policy {
    pub min_coverage: f64,
    pub counts_only_holders: bool,
    pub min_cell_count: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum Plan {
    OnDemand,
    Refined(Vec<Resolution>),
    Masked(Option<Vec<Resolution>>),
    MaskedSums(Option<Vec<Resolution>>),
}

/// The encoded cells of each scan, and the encoded proof.
pub type RowProof = (Vec<Vec<u8>>, Vec<u8>);

#[derive(Serialize, Deserialize, Clone, Copy, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ReportedReason {
    Offline,
    Stalled,
    Declined,
    BandwidthLimit,
    DataLost,
    OwnerError,
    ProofTooLarge,
    TooManyGroups,
    Timeout,
    Unreachable,
    Overloaded,
    InvalidProof,
    RateLimit,
    NoRowProof,
    OtherStatement,
    CrossCheckFailed,
    NotRequested,
    Uncertified,
}

#[derive(Serialize, Deserialize)]
pub struct State {
    pub checkpoint: Checkpoint,
    /// The state root, the nonce roots and the timestamp.
    pub seal: (Hash, Vec<Hash>, u64),
    pub inclusion_proof: Vec<Hash>,
    no_prefix_proof: Zero,
    pub records: Records,
    no_nonce_proof: Zero,
}

#[derive(Serialize, Deserialize)]
pub struct Records {
    pub catalog: Catalog,
    summary_scope: SummaryScope,
    pub members: Table<(Signed<MemberEnrollment>, u64)>,
    pub owners: Table<Owner>,
    no_root_changes: Zero,
}

/// The byte 0.
#[derive(Serialize, Deserialize)]
enum Zero {
    Zero,
}

/// The byte 2.
#[derive(Serialize, Deserialize)]
enum SummaryScope {
    #[serde(deserialize_with = "refuse_variant")]
    Zero(()),
    #[serde(deserialize_with = "refuse_variant")]
    One(()),
    Two,
}

fn refuse_variant<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(D::Error::custom("the state does not have the summary scope"))
}

/// The position, the log index of the last change, and the record of each row.
pub type Table<T> = Vec<(u32, u64, T)>;

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub origin: String,
    pub size: u64,
    pub root: Hash,
    pub key_set: Signed<KeySet>,
    pub signatures: Signatures,
}

#[derive(Serialize, Deserialize)]
pub struct KeySet {
    /// The extension is the rotations of the steward's key, and the signatures of each by key index.
    pub sequence: Flagged<(Vec<Rotation>, Vec<Signatures>)>,
    pub first_index: u64,
    /// The keys, or else an empty list, the epoch and the keys. The epoch is a number, and flags
    /// for whether it is closed (1) and whether it has its own origin (2). With flag 4, nodes follow.
    pub keys: Extensible<NamedKeys, Extensible<EpochKeys, Vec<Node>>>,
}

/// The index of a registry node, its key if it does not sign, and its two addresses.
pub type Node = (u8, Option<(String, Key)>, Option<[String; 2]>);

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct Rotation<K = Key> {
    pub anchor_count: u32,
    pub first_index: u64,
    pub key: K,
    pub recovery_keys: Vec<K>,
    pub threshold: u8,
}

pub type Signatures = Vec<(u8, Signature)>;
pub type NamedKeys = Vec<(String, Key)>;
pub type EpochKeys = ((u32, u8), NamedKeys);

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    pub tree_size: VersionedNumber,
    pub clock_ms: u64,
    pub timestamp_ms: u64,
    /// The extension is the byte 1 and the pins.
    pub view_count: Flagged<(u8, Table<Pin>)>,
    /// The origin, the steward's key, the key set and the limits.
    pub settings: Table<(String, Key, Signed<KeySet>, Limits)>,
    pub attributes: Table<Attribute>,
    pub views: Table<Option<View>>,
    pub renewals: Table<(u64, CrossCheckStatus)>,
    pub coordinators: Table<Signed<MemberEnrollment>>,
}

#[derive(Serialize, Deserialize)]
pub struct Pin {
    pub name: String,
    expires_at_ms: u64,
    /// The size, the timestamp, the number of owners and the root of the pinned state.
    pub seal: Option<(u64, u64, u32, Hash)>,
    pub is_removed: bool,
    pub dropped_owners: BTreeSet<u32>,
}

#[derive(Serialize, Deserialize)]
pub enum CrossCheckStatus {
    Unchecked,
    Passed,
    Failed,
}

/// The extension is the length of a period.
type Limits = (Flagged<u64>, [u32; 2], [u64; 5]);

/// Only the state root depends on it.
#[derive(Serialize, Deserialize)]
pub struct View {
    pub id: u32,
    pub slot: u8,
    pub dimensions: Vec<(AttributeId, Level)>,
    pub measures: Vec<AttributeId>,
    pub filter: Predicate<AttributeId>,
    is_on_demand: bool,
    estimated_cell_count: u64,
    declared_at_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct MemberEnrollment {
    pub member: u32,
    sequence: u32,
    pub key: Key,
    name: String,
    pub role: Role,
    pub is_revoked: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Role {
    Analyst,
    Coordinator { address: String },
    Auditor,
    Certifier { address: String },
}

#[derive(Serialize, Deserialize, Clone)]
pub struct OwnerEnrollment {
    pub owner: OwnerId,
    sequence: u32,
    pub key: Key,
    name: String,
    pub kind: String,
    pub region: String,
    pub max_rows: u64,
    pub is_revoked: bool,
}

#[derive(Serialize, Deserialize, Clone)]
pub struct Owner {
    pub enrollment: Signed<OwnerEnrollment>,
    pub enrollment_log_index: u64,
    pub root: Option<Signed<Root>>,
    pub root_log_index: u64,
    pub root_enrollment: Option<Signed<OwnerEnrollment>>,
    /// The attribute, the first row and the log index of each announcement.
    pub announced: Vec<(AttributeId, u64, u64)>,
    /// The extension is the retraction limits, the replaced keys, the `reset_count` of a discarded
    /// root, and whether the row commits to a summary.
    pub reset_count: Flagged<(RetractionLimits, Vec<Key>, Option<u32>, u8)>,
    pub root_status: RootStatus,
    /// The log index and the `reset_count` of each suspension.
    pub suspensions: Vec<(u64, u32)>,
    pub challenges: Challenges,
    pub withdrawn_views: Vec<u32>,
    /// The summary and the digest of a root that the file omits.
    pub omitted_root: Option<(RootSummary, Hash)>,
}

#[derive(Serialize, Deserialize, Clone, Copy, Default)]
pub struct RootSummary {
    pub version: u64,
    /// The number of live rows.
    pub row_count: u64,
    pub attribute_count: u32,
    pub retracted_count: u64,
    pub purged_count: u64,
    pub page_count: u64,
}

#[derive(Serialize, Deserialize, Clone, PartialEq)]
pub enum RootStatus {
    Usable,
    Reset,
    LacksRowCommitment,
    Incomplete { is_reset: bool, row_count: u64, row_log_root: Hash },
    Restoring { is_reset: bool, row_count: u64 },
}

/// Verification reads only the status of each challenge.
#[derive(Serialize, Deserialize, Clone)]
pub enum Challenges {
    None,
    V1(u64, u32, Predicate<u8>, Vec<(u8, Level)>, u64, ChallengeStatus<(u64, Hash, Hash)>),
    V2(Vec<Challenge>),
}

type Challenge = (u64, Key, Vec<u8>, Hash, u64, u64, u64, ChallengeStatus<u64>);

#[derive(Serialize, Deserialize, Clone, PartialEq)]
pub enum ChallengeStatus<T> {
    Pending,
    Overdue,
    Answered(T),
}

type RetractionLimits = (Option<u64>, Option<[u64; 3]>, u64, Vec<(u64, u64)>, u64);

/// The format version in `version` selects the form of `content`.
#[derive(Serialize, Clone)]
pub struct Root {
    pub owner: OwnerId,
    pub version: VersionedNumber,
    previous: Hash,
    /// The number of live rows.
    pub row_count: u64,
    row_log: Hash,
    content: RootContent,
}

#[derive(Serialize, Clone)]
#[serde(untagged)]
enum RootContent {
    V1(ViewCommitment),
    V2(ViewCommitment, RowCommitment),
    /// The attribute count, the commitment, the sizes of the retraction segments, and the load history.
    V4((u32, RowCommitment, Counters, Vec<u32>, Vec<u8>)),
}

/// The view count, the attribute count and the slots.
type ViewCommitment = (u32, u32, [Hash; 21]);
/// The commitment and the sizes of its segments.
type RowCommitment = (Hash, Vec<u32>);

#[derive(Serialize, Deserialize, Clone, Copy, Default)]
pub struct Counters {
    pub retracted_count: u64,
    pub purged_count: u64,
    pub page_count: u64,
    compaction: Option<(Hash, u32, [u8; 32])>,
}

impl Root {
    pub fn get_attribute_count(&self) -> u32 {
        match self.content {
            RootContent::V1((_, count, _))
            | RootContent::V2((_, count, _), _)
            | RootContent::V4((count, ..)) => count,
        }
    }

    pub fn get_commitment(&self) -> Option<&Hash> {
        match &self.content {
            RootContent::V1(_) => None,
            RootContent::V2(_, (hash, _)) | RootContent::V4((_, (hash, _), ..)) => Some(hash),
        }
    }

    pub fn get_counters(&self) -> Counters {
        match self.content {
            RootContent::V4((_, _, counters, ..)) => counters,
            _ => Counters::default(),
        }
    }
}

impl<'de> Deserialize<'de> for Root {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, RootVisitor)
    }
}

struct RootVisitor;

impl<'de> Visitor<'de> for RootVisitor {
    type Value = Root;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an owner root")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Root, A::Error> {
        let fields = &mut fields;
        let (owner, version, previous, row_count, row_log) = read_field(fields)?;
        let content = match version {
            Extensible::Plain(_) => RootContent::V1(read_field(fields)?),
            Extensible::Extended(_, (2, _)) => {
                RootContent::V2(read_field(fields)?, read_field(fields)?)
            }
            Extensible::Extended(_, (4, _)) => RootContent::V4(read_field(fields)?),
            Extensible::Extended(..) => return Err(A::Error::custom("unknown root format")),
        };
        Ok(Root { owner, version, previous, row_count, row_log, content })
    }
}

fn read_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or(A::Error::custom("a field is missing"))
}

/// A 32-bit number. If bit 32 is set, an extension follows.
pub type Flagged<Extension> = Extensible<FlaggedNumber, Extension>;

#[derive(Serialize, Deserialize, Clone)]
pub struct FlaggedNumber(u64);

impl<E> Flagged<E> {
    pub fn get_value(&self) -> u32 {
        let (Self::Plain(number) | Self::Extended(number, _)) = self;
        number.0 as u32
    }
}

/// A positive number, or else 0, the format version and the number.
pub type VersionedNumber = Extensible<u64, (u8, u64)>;

/// A `Base` of format version 1, and an `Extension` if the value of the base announces one.
#[derive(Serialize, Clone)]
#[serde(untagged)]
pub enum Extensible<Base, Extension> {
    Plain(Base),
    Extended(Base, Extension),
}

trait HasExtension {
    fn has_extension(&self) -> bool;
}

impl HasExtension for u64 {
    fn has_extension(&self) -> bool {
        *self == 0
    }
}

impl HasExtension for NamedKeys {
    fn has_extension(&self) -> bool {
        self.is_empty()
    }
}

impl HasExtension for EpochKeys {
    fn has_extension(&self) -> bool {
        self.0.1 & 4 != 0
    }
}

impl HasExtension for FlaggedNumber {
    fn has_extension(&self) -> bool {
        self.0 >> 32 == 1
    }
}

impl<'de, B: DeserializeOwned + HasExtension, E: DeserializeOwned> Deserialize<'de>
    for Extensible<B, E>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ExtensibleVisitor(PhantomData))
    }
}

struct ExtensibleVisitor<B, E>(PhantomData<(B, E)>);

impl<'de, B: DeserializeOwned + HasExtension, E: DeserializeOwned> Visitor<'de>
    for ExtensibleVisitor<B, E>
{
    type Value = Extensible<B, E>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a structure and its optional extension")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let base: B = read_field(&mut fields)?;
        if !base.has_extension() {
            return Ok(Extensible::Plain(base));
        }
        let extension = read_field(&mut fields)?;
        Ok(Extensible::Extended(base, extension))
    }
}
