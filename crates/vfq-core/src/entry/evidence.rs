//! The content of challenges, their answers and fraud reports. `docs/audit.md` describes them.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::checkpoint::NodeSignature;
use crate::format_version::Flagged;
use crate::hash::{Hash, hash_value};
use crate::ids::{OwnerId, ViewId};
use crate::keys::{PublicKey, SecretKey, Signable, Signed};
use crate::root::OwnerRoot;
use crate::state::Catalog;

/// The facts of some evidence that must still hold when its write is applied.
///
/// Evidence is verified earlier, so these keep a logged write valid at its log position.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EvidenceSubject<Views = Vec<ViewId>> {
    /// The owner.
    pub owner: OwnerId,
    /// The owner's number of resets before the cited roots.
    pub reset_count: u32,
    /// From format version 4 on: the key that signed the cited results. It must be the current one.
    pub signing_key: Option<PublicKey>,
    /// The views that a reader of the log needs to verify the evidence.
    pub views: Views,
    /// The earliest key set that signed one of the cited checkpoints.
    pub key_set_sequence: u32,
}

impl<Views: Serialize> Serialize for EvidenceSubject<Views> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let flagged = Flagged(self.reset_count, self.signing_key);
        (self.owner, flagged, &self.views, self.key_set_sequence).serialize(serializer)
    }
}

impl<'de, Views: Deserialize<'de>> Deserialize<'de> for EvidenceSubject<Views> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (owner, Flagged(reset_count, signing_key), views, key_set_sequence) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { owner, reset_count, signing_key, views, key_set_sequence })
    }
}

/// What a registry node signs after it has verified a fraud proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FraudReport {
    /// What the proof is about.
    pub subject: EvidenceSubject,
    /// The digest of the encoded proof. The salt of its claim hides the scan and the cells.
    pub evidence_digest: Hash,
}

impl Signable for FraudReport {
    const DOMAIN: &'static str = "vfq/fraud-report/v1";
}

impl FraudReport {
    /// Returns the report of `evidence`, an encoded `vfq_verify::fraud::FraudProof`.
    pub fn new(subject: EvidenceSubject, evidence: &Bytes) -> Self {
        Self { subject, evidence_digest: hash_value("vfq/fraud-proof/v1", evidence) }
    }

    /// Returns the signature of `key`, unless that is no voter of the network of `catalog`.
    pub fn sign(&self, catalog: &Catalog, key: &SecretKey) -> Option<NodeSignature> {
        let key_index = catalog.key_set().body.find_key(&key.public_key())?;
        let signature = key.sign_bytes(&self.compute_digest(catalog.network()).0);
        Some(NodeSignature { key_index, signature })
    }

    /// Returns whether `signature` is that of a voter in `catalog`.
    pub fn is_signed_by_voter(&self, catalog: &Catalog, signature: &NodeSignature) -> bool {
        let digest = self.compute_digest(catalog.network());
        let key = catalog.key_set().body.keys.get(usize::from(signature.key_index));
        key.is_some_and(|key| key.public_key.verify_bytes(&digest.0, &signature.signature).is_ok())
    }

    /// Returns whether `signatures` are exactly a quorum of the voters in `catalog`, by ascending
    /// `key_index`.
    pub fn is_signed_by_quorum(&self, catalog: &Catalog, signatures: &[NodeSignature]) -> bool {
        signatures.len() == catalog.key_set().body.quorum_size()
            && signatures.is_sorted_by(|left, right| left.key_index < right.key_index)
            && signatures.iter().all(|signature| self.is_signed_by_voter(catalog, signature))
    }
}

/// Requires an owner to prove cells that it has committed to. It discloses neither them nor their
/// scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeRequest {
    /// The owner.
    pub subject: EvidenceSubject,
    /// The owner's current key.
    pub owner_key: PublicKey,
    /// The root and the scan, encrypted to `owner_key`.
    pub encrypted_task: Bytes,
    /// The salted digest of the task and the committed cells.
    pub claim_digest: Hash,
    /// The time that the proof adds to the owner's deadline.
    pub proving_time_ms: u64,
}

/// States that an owner has proved the claim of a [`Challenge`](crate::state::Challenge).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeAnswer {
    /// The owner.
    pub owner: OwnerId,
    /// The owner's key.
    pub public_key: PublicKey,
    /// The log index of the challenge.
    pub challenge_index: u64,
    /// [`ChallengeRequest::claim_digest`].
    pub claim_digest: Hash,
}

/// An owner's answer to a [`ChallengeV1`](crate::state::ChallengeV1).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeAnswerV1 {
    /// The owner.
    pub owner: OwnerId,
    /// The owner's key.
    pub public_key: PublicKey,
    /// The log index of the challenge.
    pub challenge_index: u64,
    /// The owner's current root.
    pub root: Box<Signed<OwnerRoot>>,
    /// The proof of the challenge's scan against `root`. `None` withdraws the view instead, after
    /// which no answer from that view includes the owner.
    pub proof: Option<Vec<u8>>,
}

impl Signable for ChallengeAnswer {
    const DOMAIN: &'static str = "vfq/challenge-answer/v2";
}

impl Signable for ChallengeAnswerV1 {
    const DOMAIN: &'static str = "vfq/challenge-answer/v1";
}
