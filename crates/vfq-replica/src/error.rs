//! The errors of the registry state.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use serde::{Deserialize, Serialize};
use vfq_catalog::disclosure::DisclosureError;
use vfq_core::entry::LeafError;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId, PinId, ViewId};
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_core::schema::Attribute;
use vfq_core::state::MAX_PIN_NAME_BYTES;

/// The reason that the registry does not admit a write.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the write has an invalid signature")]
    InvalidSignature,
    #[error("key {0} is not authorized to make this write")]
    Unauthorized(PublicKey),
    #[error("{0}")]
    Malformed(String),
    #[error("{name} {value} exceeds the limit of {limit}")]
    LimitExceeded { name: String, value: u64, limit: u64 },
    #[error("{name} is {actual}, expected {expected}")]
    OutOfSequence { name: String, expected: u64, actual: u64 },
    #[error("key {0} already belongs to another party")]
    KeyInUse(PublicKey),
    #[error("owner {0} is not enrolled")]
    UnknownOwner(OwnerId),
    #[error("owner {owner} is suspended by the fraud proof at log index {entry_index}")]
    OwnerSuspended { owner: OwnerId, entry_index: u64 },
    #[error(
        "the root does not follow the logged version {current_version} with digest {current_root}"
    )]
    RootConflict { current_version: u64, current_root: Hash },
    #[error(
        "the row log of {row_count} rows does not extend the logged one of {logged_row_count} rows"
    )]
    InconsistentRowLog { logged_row_count: u64, row_count: u64 },
    #[error("the announced attribute ({announced}) conflicts with the existing one ({existing})")]
    AttributeConflict { existing: Box<Attribute>, announced: Box<Attribute> },
    #[error("attribute {0} is in the base schema, which every owner already holds")]
    BaseAttribute(String),
    #[error("view {0} is not in the catalog")]
    UnknownView(ViewId),
    #[error(transparent)]
    Disclosure(#[from] DisclosureError),
    #[error("the quota of {limit} a minute is exhausted; retry after {retry_after_ms} ms")]
    QuotaExceeded { limit: u32, retry_after_ms: u64 },
    #[error("recently used on-demand views fill the catalog; retry after {retry_after_ms} ms")]
    CatalogFull { retry_after_ms: u64 },
    #[error("a request with issued_at_ms {issued_at_ms} is not valid at clock_ms {clock_ms}")]
    RequestExpired { issued_at_ms: u64, clock_ms: u64 },
    #[error("the current root of owner {owner} does not hold view {view}")]
    ViewNotCommitted { owner: OwnerId, view: ViewId },
    #[error("owner {owner} has not yet answered the challenge at log index {entry_index}")]
    ChallengeOpen { owner: OwnerId, entry_index: u64 },
    #[error("no challenge at log index {0} is open")]
    UnknownChallenge(u64),
    #[error("invalid evidence: {0}")]
    InvalidEvidence(String),
    #[error("the network's format version is too old: run `vfq steward upgrade`")]
    RoundsUnsupported,
    #[error("round {0} is unknown or has expired")]
    RoundNotOpen(RoundId),
    #[error("owner {owner} already has a result root in this lane of round {round}")]
    SecondResultRoot { owner: OwnerId, round: RoundId },
    #[error("this key's challenge to owner {owner} at log index {entry_index} has not expired")]
    RecentChallenge { owner: OwnerId, entry_index: u64 },
    #[error(
        "owner {owner} would retract {row_count} rows, but its quota has {available_count} left; \
         the steward can raise it with `vfq steward set-retraction-quota` (SetRetractionQuota)"
    )]
    RetractionQuotaExceeded { owner: OwnerId, row_count: u64, available_count: u64 },
    #[error("the owner has used its burst of retracting roots; retry after {retry_after_ms} ms")]
    RetractionTooEarly { retry_after_ms: u64 },
    #[error("round {round} does not have the manifest {manifest}")]
    WrongManifest { round: RoundId, manifest: Hash },
    #[error("member {coordinator} is not a coordinator of the entry's owners in round {round}")]
    UnassignedCoordinator { coordinator: MemberId, round: RoundId },
    #[error("the log already has this entry of coordinator {coordinator} in round {round}")]
    RepeatedBlocks { coordinator: MemberId, round: RoundId },
    #[error(
        "coordinator {coordinator} has an entry in this lane of round {round} since the last seal"
    )]
    SecondBlocksInSeal { coordinator: MemberId, round: RoundId },
    #[error(
        "the name of a pin has 1 to {MAX_PIN_NAME_BYTES} ASCII letters, digits, '-', '_' and '.', \
         and starts with a letter or a digit"
    )]
    InvalidPinName,
    #[error("a pin has had the name {0:?}, and names are never reused")]
    PinNameInUse(String),
    #[error("pin {0} is unknown, has expired or has been removed")]
    InactivePin(PinId),
    #[error("owner {owner} has already dropped pin {pin}")]
    PinDropped { pin: PinId, owner: OwnerId },
    #[error("period {period} awaits no attestation of these owners by certifier {certifier}")]
    RedundantAttestation { certifier: MemberId, period: u64 },
}

impl Rejection {
    /// Returns the delay after which a newly signed request for the same action can succeed.
    pub fn retry_after_ms(&self) -> Option<u64> {
        match *self {
            Self::QuotaExceeded { retry_after_ms, .. }
            | Self::CatalogFull { retry_after_ms }
            | Self::RetractionTooEarly { retry_after_ms } => Some(retry_after_ms),
            Self::RequestExpired { .. } => Some(0),
            _ => None,
        }
    }
}

pub(crate) fn check_limit(name: &str, value: u64, limit: u64) -> Result<(), Rejection> {
    if value > limit {
        return Err(Rejection::LimitExceeded { name: name.to_owned(), value, limit });
    }
    Ok(())
}

pub(crate) fn check_sequence(name: &str, actual: u64, expected: u64) -> Result<(), Rejection> {
    if actual != expected {
        return Err(Rejection::OutOfSequence { name: name.to_owned(), expected, actual });
    }
    Ok(())
}

/// The log holds a leaf that no correct registry appends.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error(transparent)]
    Leaf(#[from] LeafError),
    #[error("the write is not admissible: {0}")]
    Rejected(#[from] Rejection),
    #[error("the entry repeats the one at log index {0}")]
    Repeated(u64),
    #[error("an entry of round {0} has other repeated_owners than the earlier entries yield")]
    RepeatedOwnersMismatch(RoundId),
    #[error("the seal has state_root {sealed}, but the entries yield {computed}")]
    StateRootMismatch { sealed: Hash, computed: Hash },
}
