//! The challenges in an owner's record, which format version 4 has removed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::keys::PublicKey;
use crate::scan::Scan;

/// An owner answers this many challenges at once, oldest first. With only one, an analyst colluding
/// with it could postpone every deadline by a costly challenge of its own.
pub const CONCURRENT_CHALLENGE_COUNT: usize = 2;

/// The open and the recent challenges to one owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Challenges {
    /// There is none.
    None,
    /// The latest one, in format version 1.
    V1(Box<ChallengeV1>),
    /// At most one of each challenger, oldest first.
    V2(Vec<Challenge>),
}

/// A logged demand that an owner prove one of its claims against its rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// The log index of the challenge.
    pub entry_index: u64,
    /// The key that signed it.
    pub challenger: PublicKey,
    /// What to prove, until it is answered.
    pub encrypted_task: Bytes,
    /// The digest that the proved cells must yield.
    pub claim_digest: Hash,
    /// The registry clock after which a pending challenge is overdue.
    pub deadline_ms: u64,
    /// The size that counts against the challenger's quota until `expires_at_ms`.
    pub charged_bytes: u64,
    /// The registry clock after which an answered challenge is removed.
    pub expires_at_ms: u64,
    /// Whether the owner has answered.
    pub status: ChallengeStatus,
}

/// The progress of a [`Challenge`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChallengeStatus {
    /// The owner still has time to answer.
    Pending,
    /// The owner is excluded until it answers.
    Overdue,
    /// The answer has this log index.
    Answered(u64),
}

/// A logged demand that an owner open some cells of a view, in format version 1.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeV1 {
    /// The log index of the challenge.
    pub entry_index: u64,
    /// The scan to prove.
    pub scan: Scan,
    /// The registry clock when the challenge was logged.
    pub issued_at_ms: u64,
    /// Whether the owner has answered.
    pub status: ChallengeStatusV1,
}

/// The progress of a [`ChallengeV1`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChallengeStatusV1 {
    /// The owner still has time to answer.
    Pending,
    /// The owner is excluded until it answers.
    Overdue,
    /// The owner has opened the cells or withdrawn the view.
    Answered {
        /// The log index of the answer.
        entry_index: u64,
        /// The digest of the answer.
        answer_digest: Hash,
        /// The digest of the root that the answer opens. It shows that this root was logged.
        root_digest: Hash,
    },
}

impl Challenges {
    /// Returns the challenges of the current format version.
    pub fn as_slice(&self) -> &[Challenge] {
        if let Self::V2(challenges) = self { challenges } else { &[] }
    }

    /// Iterates over the challenges that the owner has to answer, oldest first.
    pub fn list_open(&self) -> impl Iterator<Item = &Challenge> {
        self.as_slice().iter().filter(|challenge| challenge.is_open())
    }

    /// Returns the latest challenge of format version 1.
    pub fn as_v1(&self) -> Option<&ChallengeV1> {
        if let Self::V1(challenge) = self { Some(challenge) } else { None }
    }

    /// Returns the challenge of format version 1 that the owner has to answer.
    pub fn get_open_v1(&self) -> Option<&ChallengeV1> {
        self.as_v1().filter(|latest| !matches!(latest.status, ChallengeStatusV1::Answered { .. }))
    }

    /// Returns whether the owner has missed a deadline, and not answered since.
    pub fn is_overdue(&self) -> bool {
        match self {
            Self::None => false,
            Self::V1(challenge) => challenge.status == ChallengeStatusV1::Overdue,
            Self::V2(all) => all.iter().any(|other| other.status == ChallengeStatus::Overdue),
        }
    }
}

impl From<Vec<Challenge>> for Challenges {
    fn from(challenges: Vec<Challenge>) -> Self {
        if challenges.is_empty() { Self::None } else { Self::V2(challenges) }
    }
}

impl Challenge {
    /// Returns whether the owner has yet to answer.
    pub fn is_open(&self) -> bool {
        !matches!(self.status, ChallengeStatus::Answered(_))
    }
}
