//! The errors of set-up and administration.

use std::fmt;
use std::path::PathBuf;

use vfq_core::checkpoint::{MAX_CONSECUTIVE_ROTATIONS, MAX_RECOVERY_KEYS, MAX_REGISTRY_KEYS};
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_files::FileError;
use vfq_registry::{KeySetError, RegistryError, VerificationError};
use vfq_replica::Rejection;

const MAX_SHOWN_PROBLEMS: usize = 20;

/// Why an operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum AdminError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    InvalidParties(#[from] Problems),
    #[error(transparent)]
    InvalidParty(#[from] Problem),
    #[error("a network needs 1 to {MAX_REGISTRY_KEYS} registry nodes, but the roster has {0}")]
    RegistryNodeCount(usize),
    #[error("a network needs a coordinator, but the roster has none")]
    NoCoordinator,
    #[error("{} already exists", .0.display())]
    AlreadyExists(PathBuf),
    #[error("the first join needs --network-id; get it from the steward, apart from the file")]
    MissingNetworkId,
    #[error("the file does not belong to network {0}")]
    WrongNetwork(Hash),
    #[error("the file is older than the one that this directory last joined with")]
    OutdatedNetworkFile,
    #[error(
        "the file was written before this directory's last join, and lists other servers than \
         its configuration; ask the steward for a new one, which repeating `vfq steward enroll` writes"
    )]
    PossiblyOutdatedNetworkFile,
    #[error(
        "the file would undo the move of registry node {0:?}, so the steward wrote it from an old \
         backup; it must run `vfq steward rotate` with the node's current row"
    )]
    RevertedAddress(String),
    #[error(
        "the file would undo registry key set {0}, so the steward wrote it from an old backup; it \
         must continue from the latest network.vfq, such as this directory's"
    )]
    RevertedKeySet(u32),
    #[error(
        "registry node {0:?} has moved since the steward's network.vfq was written; replace that \
         file with the latest one, which the parties hold, or run `vfq steward rotate` with the \
         node's current row"
    )]
    OutdatedAddress(String),
    #[error(
        "only {ready_count} of the nodes that would vote are up to date, and the registry would \
         stop with fewer than {required_count}; start or replace the others first, and let them fetch \
         the log"
    )]
    TooFewReadyNodes { ready_count: usize, required_count: usize },
    #[error("registry node {0:?} is not up to date; start it, and wait for `vfq ready`")]
    LearnerNotReady(String),
    #[error(
        "the file does not list public key {0}; ask the steward for one written after the enrollment"
    )]
    NotEnrolled(PublicKey),
    #[error("the network has no attribute {0:?}")]
    UnknownAttribute(String),
    #[error(
        "nothing was changed, because attribute {0:?} was retired and then announced again; pass \
         {0}:{1} to retire the new attribute too"
    )]
    ReusedAttributeName(String, u32),
    #[error("the steward has revoked {0:?}")]
    Revoked(String),
    #[error("only a registry node can change without the registry, and {0:?} is not one")]
    NeedsRegistry(String),
    #[error(
        "replacing {0} nodes at once would leave the registry without a majority; replace them one \
         at a time, or pass --offline if they are already lost"
    )]
    MajorityReplaced(usize),
    #[error(
        "the previous change of a node is not logged yet; repeat its command without --offline"
    )]
    KeySetNotLogged,
    #[error(
        "the registry's checkpoint has size {size}, but the steward has seen size {known_size}; \
         if a disaster has cost it entries, run `vfq steward recover`"
    )]
    RolledBack { size: u64, known_size: u64 },
    #[error(
        "the log lacks the latest enrollment of {0:?}; if a disaster has cost it entries, run \
         `vfq steward recover`"
    )]
    LostEnrollment(String),
    #[error(
        "the log lacks checkpoint {0}, which the steward has seen; if a disaster has cost it \
         entries, run `vfq steward recover`"
    )]
    LostCheckpoint(u64),
    #[error("the file is signed by a key of the steward that has been replaced")]
    ReplacedSteward,
    #[error("the network has no recovery keys, or its network.vfq is from before they were added")]
    NoRecoveryKeys,
    #[error(
        "{key_count} of the current recovery keys were passed with --recovery-key, but {threshold} must sign"
    )]
    TooFewRecoveryKeys { key_count: usize, threshold: u8 },
    #[error(
        "expected 1 to {MAX_RECOVERY_KEYS} distinct public recovery keys, and a threshold from 1 to their number"
    )]
    InvalidRecoveryKeys,
    #[error(
        "the key has been rotated {MAX_CONSECUTIVE_ROTATIONS} times in a row; pass --recovery-key, or add recovery keys"
    )]
    TooManyRotations,
    #[error("the rotations of the steward's key would exceed {0} bytes, so the key stays")]
    RotationChainFull(usize),
    #[error("the registry serves nobody until the steward runs `vfq steward recover`")]
    EpochClosed,
    #[error("the change is logged, but no copy of the log has it yet, so repeat the command: {0}")]
    NoCopy(Box<AdminError>),
    #[error(
        "nothing was changed, because coordinators {0:?} have sent no copy of the log, or a damaged \
         or restored one, and may have confirmed later writes; start them with their original \
         log_copy_directory, or, if that is lost, start every node that has its data and pass \
         --accept-loss. If they have been revoked, \
         replace network.vfq with the latest one. If they have missed a rotation of the steward's \
         key, have them join and restart"
    )]
    SilentCoordinators(Vec<String>),
    #[error(
        "nothing was changed, because the steward's copy of the log is unreadable, and may be the \
         only one with its latest changes; pass --accept-loss if it cannot be repaired: {0}"
    )]
    DamagedCopy(FileError),
    #[error(
        "the longest copy of the log lacks the latest enrollment or the revocation of {0:?}; restore \
         log-copy.vfq or a coordinator's copy, or pass --accept-loss. The registry stays stopped \
         until then"
    )]
    IncompleteCopies(String),
    #[error(
        "nothing was changed, because the longest copy, that of {holder}, is of a fork that lacks \
         the steward's checkpoint {size}, and both can hold confirmed writes; pass --accept-loss to \
         keep the longest copy that is available, so first stop the coordinators whose copies are \
         to be abandoned"
    )]
    ConflictingCopy { holder: String, size: u64 },
    #[error(
        "the longest copy of the log has tree size {size}, but the steward has seen size \
         {known_size}; restore log-copy.vfq or a coordinator's copy, or pass --accept-loss. The \
         registry stays stopped until then"
    )]
    ShortCopies { size: u64, known_size: u64 },
    #[error(
        "{node_count} registry nodes take part, but a majority is {quorum_size} ({reason}); start \
         or replace the others, and repeat the command. A node that has missed a rotation of the \
         steward's key must join and restart"
    )]
    NoMajority { node_count: usize, quorum_size: usize, reason: String },
    #[error("there is no copy of the log, and that of the node at {address} is invalid: {error}")]
    InvalidNodeLog { address: String, error: Box<VerificationError> },
    #[error(transparent)]
    KeySet(#[from] KeySetError),
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error("the registry's rules reject the change: {0}")]
    Rejected(Box<Rejection>),
    #[error("the registry is unavailable, and it is safe to repeat the command: {0}")]
    Unavailable(String),
}

/// What is wrong with one party or roster row.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Problem {
    #[error("expected a CSV header with the columns role, name and public_key")]
    MissingHeader,
    #[error("the header has the column {0} twice")]
    DuplicateColumn(&'static str),
    #[error("a quoted field is never closed")]
    UnterminatedQuote,
    #[error("the row has {actual} fields, but the header has {expected}")]
    FieldCount { expected: usize, actual: usize },
    #[error("role {0:?} must be registry, coordinator, certifier, owner, analyst or auditor")]
    UnknownRole(String),
    #[error("status {0:?} must be enrolled, active, revoked or empty")]
    UnknownStatus(String),
    #[error("{0} is missing")]
    MissingValue(&'static str),
    #[error("{column} must have at most {max_bytes} bytes and no control characters")]
    InvalidText { column: &'static str, max_bytes: usize },
    // The value is not shown, because it may be a secret key.
    #[error("public_key must be 64 hexadecimal digits, but has {0} characters or other symbols")]
    InvalidPublicKey(usize),
    #[error(
        "public_key is not an Ed25519 point of prime order; use the row that `vfq party init` prints"
    )]
    WeakPublicKey,
    #[error("{column} {value:?} must be HOST:PORT, with a port from 1 to {max_port}")]
    InvalidAddress { column: &'static str, value: String, max_port: u16 },
    #[error("max_rows {value:?} must be a whole number from 1 to {max}")]
    InvalidMaxRows { value: String, max: u64 },
    #[error(transparent)]
    Rejected(Box<Rejection>),
    #[error("{value:?} differs only in case from {existing:?}, and queries would separate them")]
    InconsistentCase { value: String, existing: String },
    #[error("the same name has other values at {0}")]
    ConflictingRow(String),
    #[error("the public key belongs or belonged to {0:?}")]
    KeyInUse(String),
    #[error("address {address} belongs to {name:?}")]
    AddressInUse { address: String, name: String },
    #[error("{0:?} is enrolled with another key; use `vfq steward rotate` to replace it")]
    OtherKeyEnrolled(String),
    #[error("{name:?} is enrolled with the role {role}, which cannot change")]
    RoleChanged { name: String, role: &'static str },
    #[error("no party is named {0:?}")]
    UnknownName(String),
    #[error("{0:?} is revoked; pass --reinstate to admit it again")]
    StillRevoked(String),
    #[error("{0:?} needs a new key, because this one is revoked; use `vfq party rotate-key`")]
    RevokedKey(String),
    #[error("no enrolled registry node is named {0:?}")]
    UnknownNode(String),
    #[error("the registry needs a voter; enroll and promote another node first")]
    LastVoter,
    #[error(
        "all 256 node indexes are used; admit a revoked node with `vfq steward rotate --reinstate`"
    )]
    NoNodeIndex,
    #[error("change one coordinator at a time, so that each owner keeps one of its two")]
    SeveralCoordinators,
}

/// Problems with their locations, such as `members.csv line 7`. Nothing was changed.
#[derive(Debug, Default, PartialEq, Eq, thiserror::Error)]
pub struct Problems(pub Vec<(String, Problem)>);

impl Problems {
    /// Returns the value of `result`, or records its problem.
    pub(crate) fn record<T>(&mut self, location: &str, result: Result<T, Problem>) -> Option<T> {
        result.map_err(|problem| self.0.push((location.to_owned(), problem))).ok()
    }

    pub(crate) fn into_result<T>(self, value: T) -> Result<T, Self> {
        if self.0.is_empty() { Ok(value) } else { Err(self) }
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "nothing was changed, because the input is invalid")?;
        for (location, problem) in self.0.iter().take(MAX_SHOWN_PROBLEMS) {
            write!(formatter, "\n  {location}: {problem}")?;
        }
        match self.0.len().saturating_sub(MAX_SHOWN_PROBLEMS) {
            0 => Ok(()),
            hidden_count => write!(formatter, "\n  and {hidden_count} more"),
        }
    }
}
