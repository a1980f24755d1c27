//! Writes: signed changes to the registry state.
//!
//! Each write names the key that signed it, so its signature can be checked without the state, in
//! batches and off the consensus thread. The admission rules then check that key's authority.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    ChallengeAnswer, ChallengeAnswerV1, ChallengeRequest, Entry, EvidenceSubject, FraudReport,
    MemberEnrollment, OwnerEnrollment, OwnerRestoration,
};
use crate::attestation::{Attestation, OverdueReport, PeriodNumber};
use crate::checkpoint::{NodeSignature, RegistryKeySet};
use crate::format_version::{Extended, Extensible, FormatVersion};
use crate::hash::Hash;
use crate::ids::{AttributeId, NetworkId, OwnerId, PinId, ViewId};
use crate::keys::{
    PublicKey, SecretKey, Signable, Signature, SignatureBatch, SignatureError, Signed,
};
use crate::owner_set::OwnerSet;
use crate::root::{OwnerRoot, RowCounters};
use crate::schema::Attribute;
use crate::state::{Catalog, OwnerRecord, StandingView};
use crate::value::Value;
use crate::view::ViewDefinition;

/// A change that anyone may relay. Submitting it again changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// The steward admits, changes or revokes an owner.
    EnrollOwner(Signed<OwnerEnrollment>),
    /// The steward admits, changes or revokes an analyst or a coordinator.
    EnrollMember(Signed<MemberEnrollment>),
    /// The steward replaces the registry's keys or its own, from the next seal on.
    InstallKeySet(Signed<RegistryKeySet>),
    /// An owner publishes its next version.
    UpdateRoot(Box<RootUpdate>),
    /// An owner defines or adopts an attribute.
    AnnounceAttribute(Signed<Announcement>),
    /// Format version 1 only: an owner opens the cells that a challenge names.
    AnswerChallengeV1(Signed<ChallengeAnswerV1>),
    /// An analyst or the steward asks for an [`Action`].
    Request(Signed<Request>),
    /// Format versions 2 and 3 only: an owner has proved a challenged claim.
    AnswerChallenge(Signed<ChallengeAnswer>),
    /// From format version 4 on: a certifier has verified certificates.
    Attest(Box<Signed<Attestation>>),
    /// From format version 5 on: a certifier lacks certificates after their deadline.
    ReportOverdue(Box<Signed<OverdueReport>>),
}

/// An owner's next root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedRootUpdate", from = "EncodedRootUpdate")]
pub struct RootUpdate {
    /// The root.
    pub root: Signed<OwnerRoot>,
    /// The key that signed `root`.
    pub public_key: PublicKey,
    /// The consistency proof from the previous root's row log to this one's.
    pub row_log_proof: Vec<Hash>,
    /// Encoded, and required, only if `root` has a row commitment.
    pub row_transition: RowTransition,
}

/// Shows that a root's row commitment follows from the previous one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RowTransition {
    /// The previous commitment and its row count. The proof is verified against this without the
    /// state, and the admission rules compare it with the logged root.
    pub base: Option<(Hash, u64)>,
    /// The counters of the previous root. They are encoded only from format version 4 on.
    pub base_counters: RowCounters,
    /// The result of `vfq_row_proof::prove_transition`.
    pub proof: Bytes,
}

type RootUpdateFields = (Signed<OwnerRoot>, PublicKey, Vec<Hash>);
type EncodedTransition = (Option<(Hash, u64)>, Bytes);
type EncodedRootUpdate = Extended<Extended<RootUpdateFields, EncodedTransition>, RowCounters>;

/// States that an owner holds an attribute from now on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The owner.
    pub owner: OwnerId,
    /// The owner's key.
    pub public_key: PublicKey,
    /// The definition, which must equal any earlier one with its name.
    pub attribute: Attribute,
}

/// An action with its author. It expires after `REQUEST_LIFETIME_MS`, which bounds the time
/// for which the registry must remember it to detect a replay. In format version 4, a fraud report
/// does not expire.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The key of an analyst or of the steward, or for [`Action::DropPin`] of an owner.
    pub author: PublicKey,
    /// The registry clock in the latest state that the author has seen.
    pub issued_at_ms: u64,
    /// What to do.
    pub action: Action,
}

/// What an analyst or the steward can request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Format version 1 only: creates an on-demand view, or renews the one with this definition.
    DeclareView {
        /// The definition.
        definition: ViewDefinition,
        /// The expected number of cells at one owner.
        estimated_cell_count: u64,
    },
    /// Format version 1 only: postpones the expiry and eviction of an on-demand view.
    RenewView(ViewId),
    /// Format version 1 only: states the result of cross-checking an on-demand view.
    ReportCrossCheck {
        /// The view.
        view: ViewId,
        /// Whether every included owner passed.
        has_passed: bool,
    },
    /// Format version 1 only: requires an owner to open some cells of a view in the log.
    ChallengeV1 {
        /// The owner.
        owner: OwnerId,
        /// The view.
        view: ViewId,
        /// The keys of the cells, each with one value for every dimension.
        keys: Vec<Vec<Value>>,
    },
    /// Format version 1 only: suspends an owner whose views contradict each other.
    ReportFraudV1 {
        /// What `evidence` proves.
        subject: EvidenceSubject<[ViewId; 2]>,
        /// An encoded `vfq_verify::fraud::version1::FraudProof`.
        evidence: Vec<u8>,
    },
    /// Steward only, before format version 4: creates a standing view, or makes the view with this definition standing.
    DeclareStandingView(StandingView),
    /// Steward only: removes a view.
    RetireView(ViewId),
    /// Steward only: lets an owner restart from an empty row log, and lifts its suspension.
    ResetOwner(OwnerId),
    /// Steward only: raises the network's format version to this one.
    Upgrade(FormatVersion),
    /// Format versions 2 and 3 only: requires an owner to prove one of its claims, or be excluded.
    Challenge(ChallengeRequest),
    /// Format versions 2 to 4 only: suspends an owner that has contradicted one of its claims.
    ReportFraud {
        /// What `evidence` is about.
        subject: EvidenceSubject,
        /// An encoded `vfq_verify::fraud::FraudProof`.
        evidence: Bytes,
    },
    /// Steward only: removes announced attributes from statements, removes their views, and frees
    /// their names.
    RetireAttributes(Vec<AttributeId>),
    /// Format versions 3 and 4 only: like [`Self::ReportFraud`], for a fraud proof that exceeds a write.
    ReportDetachedFraud(EvidenceSubject),
    /// Steward only, from format version 3 on: defines a lost attribute under its identifier.
    RestoreAttribute(AttributeId, Attribute),
    /// Steward only, from format version 3 on: restores what the log has lost about an owner.
    RestoreOwner(OwnerRestoration),
    /// Steward only, from format version 4 on: sets the capacity of an owner's retraction quota, and
    /// fills it.
    SetRetractionQuota {
        /// The owner.
        owner: OwnerId,
        /// The capacity in rows, or `None` for the default.
        row_count: Option<u64>,
    },
    /// Steward only, from format version 4 on: adds keys that were replaced before format version 3
    /// to the registry's list, each with its former holder.
    ListReplacedKeys(Vec<(PublicKey, crate::state::Principal)>),
    /// Steward only, from format version 4 on: frees owners from certifying the periods up to
    /// `last_period`, which may be in the future. It replaces their earlier waivers of future periods.
    WaivePeriod {
        /// The owners.
        owners: OwnerSet,
        /// The last waived period.
        last_period: PeriodNumber,
    },
    /// Steward only, from format version 4 on: pins the state of the next seal.
    CreatePin {
        /// A name that no pin has had.
        name: String,
        /// The time on the registry clock after which the pin expires.
        lifetime_ms: u64,
    },
    /// Steward only: ends a pin before its expiry.
    RemovePin(PinId),
    /// Owner only: the author leaves every later answer at the pin, and may erase its rows.
    DropPin(PinId),
    /// Steward only, from format version 5 on: gives each owner two or three coordinators.
    SetCoordinatorsPerOwner(u8),
    /// From format version 5 on: suspends an owner whose fraud a quorum of registry nodes has signed.
    ReportVerifiedFraud(FraudReport, Vec<NodeSignature>),
}

impl Write {
    /// Signs `root` as its owner's next version, without a row transition.
    pub fn sign_root(
        root: OwnerRoot,
        row_log_proof: Vec<Hash>,
        network: NetworkId,
        key: &SecretKey,
    ) -> Self {
        let (root, public_key) = (Signed::sign(root, network, key), key.public_key());
        let row_transition = RowTransition::default();
        Self::UpdateRoot(Box::new(RootUpdate { root, public_key, row_log_proof, row_transition }))
    }

    /// Signs the announcement of `attribute` by `owner`.
    pub fn sign_announcement(
        owner: OwnerId,
        attribute: Attribute,
        network: NetworkId,
        key: &SecretKey,
    ) -> Self {
        let announcement = Announcement { owner, public_key: key.public_key(), attribute };
        Self::AnnounceAttribute(Signed::sign(announcement, network, key))
    }

    /// Signs the answer to the open challenge in `record`, or returns `None` if there is none.
    ///
    /// `proof` is the proof of the challenge's scan at the root in `record`, or `None` if that
    /// root lacks the view.
    pub fn sign_challenge_answer_v1(
        record: &OwnerRecord,
        proof: Option<Vec<u8>>,
        network: NetworkId,
        key: &SecretKey,
    ) -> Option<Self> {
        let answer = ChallengeAnswerV1 {
            owner: record.id(),
            public_key: key.public_key(),
            challenge_index: record.challenges.get_open_v1()?.entry_index,
            root: Box::new(record.root.clone()?),
            proof,
        };
        Some(Self::AnswerChallengeV1(Signed::sign(answer, network, key)))
    }

    /// Signs a request for `action`. It expires relative to the clock of `catalog`.
    pub fn sign_request(action: Action, catalog: &Catalog, key: &SecretKey) -> Self {
        let request =
            Request { author: key.public_key(), issued_at_ms: catalog.clock_ms(), action };
        Self::Request(Signed::sign(request, catalog.network(), key))
    }

    /// Returns the keys to which the write gives authority.
    pub fn list_admitted_keys(&self) -> Vec<PublicKey> {
        match self {
            Self::EnrollOwner(Signed { body, .. }) if !body.is_revoked => vec![body.public_key],
            Self::EnrollMember(Signed { body, .. }) if !body.is_revoked => vec![body.public_key],
            Self::InstallKeySet(Signed { body, .. }) => {
                let rotation = body.steward.rotations.last().into_iter();
                let steward_keys = rotation.flat_map(|rotation| rotation.list_keys().copied());
                body.keys.iter().map(|key| key.public_key).chain(steward_keys).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns whether the write is of an earlier format version, in which only the leader saw its
    /// evidence. No node accepts such a write, but old logs hold them.
    pub fn needs_detached_evidence(&self) -> bool {
        match self {
            Self::Request(request) => {
                matches!(request.body.action, Action::Challenge(_) | Action::ReportDetachedFraud(_))
            }
            _ => matches!(self, Self::AnswerChallenge(_)),
        }
    }

    /// Returns the leaves that hold the write.
    pub fn to_leaves(&self) -> Vec<Vec<u8>> {
        Entry::Write(self.clone()).to_leaves()
    }

    /// Checks the signature under the key that the write names, or under `steward_key`.
    pub fn verify_signature(
        &self,
        network: NetworkId,
        steward_key: &PublicKey,
    ) -> Result<(), SignatureError> {
        let ((digest, signature), key) = self.get_signature(network, steward_key);
        key.verify_bytes(&digest.0, &signature)
    }

    /// Adds the check of [`Self::verify_signature`] to `batch`.
    pub fn queue_signature(
        &self,
        batch: &mut SignatureBatch,
        network: NetworkId,
        steward_key: &PublicKey,
    ) {
        let ((digest, signature), key) = self.get_signature(network, steward_key);
        batch.add_bytes(&digest.0, &signature, &key);
    }

    fn get_signature(
        &self,
        network: NetworkId,
        steward_key: &PublicKey,
    ) -> ((Hash, Signature), PublicKey) {
        fn split_signed<T: Signable>(signed: &Signed<T>, network: NetworkId) -> (Hash, Signature) {
            (signed.body.compute_digest(network), signed.signature)
        }
        match self {
            Self::EnrollOwner(signed) => (split_signed(signed, network), *steward_key),
            Self::EnrollMember(signed) => (split_signed(signed, network), *steward_key),
            // The admission rule verifies the rotations.
            Self::InstallKeySet(signed) => {
                (split_signed(signed, network), *signed.body.steward.get_key(steward_key))
            }
            Self::UpdateRoot(update) => (split_signed(&update.root, network), update.public_key),
            Self::AnnounceAttribute(signed) => {
                (split_signed(signed, network), signed.body.public_key)
            }
            Self::AnswerChallengeV1(signed) => {
                (split_signed(signed, network), signed.body.public_key)
            }
            Self::AnswerChallenge(signed) => {
                (split_signed(signed, network), signed.body.public_key)
            }
            Self::Attest(signed) => (split_signed(signed, network), signed.body.public_key),
            Self::ReportOverdue(signed) => (split_signed(signed, network), signed.body.public_key),
            Self::Request(signed) => (split_signed(signed, network), signed.body.author),
        }
    }
}

impl Extensible for RootUpdateFields {
    fn is_extended(&self) -> bool {
        self.0.body.row_commitment.is_some()
    }
}

impl Extensible for Extended<RootUpdateFields, EncodedTransition> {
    fn is_extended(&self) -> bool {
        self.0.0.body.format_version() >= FormatVersion::V4
    }
}

impl From<RootUpdate> for EncodedRootUpdate {
    fn from(update: RootUpdate) -> Self {
        let RowTransition { base, base_counters, proof } = update.row_transition;
        let fields = (update.root, update.public_key, update.row_log_proof);
        let transition = fields.is_extended().then_some((base, proof));
        let fields = Extended(fields, transition);
        let base_counters = fields.is_extended().then_some(base_counters);
        Self(fields, base_counters)
    }
}

impl From<EncodedRootUpdate> for RootUpdate {
    fn from(Extended(Extended(fields, transition), base_counters): EncodedRootUpdate) -> Self {
        let ((root, public_key, row_log_proof), (base, proof)) =
            (fields, transition.unwrap_or_default());
        let row_transition =
            RowTransition { base, base_counters: base_counters.unwrap_or_default(), proof };
        Self { root, public_key, row_log_proof, row_transition }
    }
}

impl Signable for Announcement {
    const DOMAIN: &'static str = "vfq/announcement/v1";
}

impl Signable for Request {
    const DOMAIN: &'static str = "vfq/request/v1";
}
