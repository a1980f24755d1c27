//! Attestations: certifiers' statements that owners have proved their results of a period.
//!
//! `docs/certifiers.md` is the specification. Nothing here is verified.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::checkpoint::SignedCheckpoint;
use crate::hash::{Hash, hash_value};
use crate::ids::{MemberId, OwnerId};
use crate::keys::{PublicKey, Signable, Signed};
use crate::owner_set::OwnerSet;
use crate::round::ResultBlocks;
use crate::state::Catalog;
use crate::sync::PrefixProof;

/// The attestations of distinct certifiers that make a result Certified. A network with fewer
/// certifiers certifies nothing.
pub const REQUIRED_ATTESTATION_COUNT: usize = 3;
/// The certifiers of one owner. Those beyond [`REQUIRED_ATTESTATION_COUNT`] are its fallbacks.
pub const CERTIFIERS_PER_OWNER: usize = 5;
/// The most [`Attestation::exceptions`]. With them, an attestation still fits one leaf.
pub const MAX_EXCEPTION_COUNT: usize = 2_048;

/// The registry clock before a round's entry, divided by the network's `period_ms`.
pub type PeriodNumber = u64;

/// Returns the time from the end of a period of `period_ms` to its deadline: three periods, and at
/// least 30 s.
pub fn compute_deadline_delay_ms(period_ms: u64) -> u64 {
    period_ms.saturating_mul(3).max(30_000)
}

/// States that each covered result of `owners` is exact, in every entry that [`Self::covers_entry`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The certifier.
    pub certifier: MemberId,
    /// Its key.
    pub public_key: PublicKey,
    /// The period.
    pub period: PeriodNumber,
    /// The log indexes of the period's rounds.
    pub log_range: Range<u64>,
    /// The size of a checkpoint at which no round of the period is open.
    pub checkpoint_size: u64,
    /// The root of that checkpoint. It confines the attestation to one history.
    pub checkpoint_root: Hash,
    /// The entries that the certifier could not rebuild: those of each coordinator in a log range.
    pub exceptions: Vec<(MemberId, Range<u64>)>,
    /// The owners.
    pub owners: OwnerSet,
}

/// Lists the late owners whose certificates a certifier awaits and is able to verify. It replaces
/// that certifier's earlier report.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverdueReport {
    /// The certifier.
    pub certifier: MemberId,
    /// Its key.
    pub public_key: PublicKey,
    /// The registry clock in the state from which the report derives.
    pub clock_ms: u64,
    /// Periods, strictly ascending, each with its owners.
    pub periods: Vec<(PeriodNumber, OwnerSet)>,
}

/// The attestations of some rounds, with their positions in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestationProofs {
    /// The checkpoint to which every proof leads.
    pub checkpoint: SignedCheckpoint,
    /// One proof for each tree size that the caller has named.
    pub prefixes: Vec<PrefixProof>,
    /// The attestations, by ascending log index.
    pub attestations: Vec<LoggedAttestation>,
}

/// An attestation in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedAttestation {
    /// The content of the write. Its entry is one leaf.
    pub attestation: Signed<Attestation>,
    /// The log index of that leaf.
    pub index: u64,
    /// The leaf's inclusion proof.
    pub inclusion_proof: Vec<Hash>,
    /// The consistency proof from the attestation's checkpoint.
    pub consistency_proof: Vec<Hash>,
}

impl Attestation {
    /// Returns whether the attestation applies to `entry`, which has the log index `index`.
    pub fn covers_entry(&self, entry: &ResultBlocks, index: u64) -> bool {
        let mut exceptions = self.exceptions.iter();
        self.log_range.contains(&entry.lane.round.0)
            && index < self.checkpoint_size
            && !exceptions.any(|(id, range)| *id == entry.coordinator && range.contains(&index))
    }
}

impl Signable for Attestation {
    const DOMAIN: &'static str = "vfq/attestation/v1";
}

impl Signable for OverdueReport {
    const DOMAIN: &'static str = "vfq/overdue-report/v1";
}

/// Returns the at most [`CERTIFIERS_PER_OWNER`] certifiers of `owner`, the fallbacks last.
///
/// The weights do not depend on keys, so a rotation changes nothing, and nobody can choose them.
pub fn select_certifiers(
    owner: OwnerId,
    certifiers: impl IntoIterator<Item = MemberId>,
) -> Vec<MemberId> {
    let mut selected = Vec::from_iter(certifiers);
    selected.sort_by_cached_key(|&id| Reverse(hash_value("vfq/certifier-weight/v1", &(owner, id))));
    selected.truncate(CERTIFIERS_PER_OWNER);
    selected
}

impl Catalog {
    /// Returns whether the network has enough certifiers to certify results.
    pub fn has_certification(&self) -> bool {
        self.certifiers().count() >= REQUIRED_ATTESTATION_COUNT
    }

    /// Returns the period of a round whose entry is the next leaf.
    pub fn get_period(&self) -> PeriodNumber {
        self.clock_ms() / self.limits().period_ms.max(1)
    }

    /// Applies [`select_certifiers`] to the unrevoked certifiers.
    pub fn select_certifiers(&self, owner: OwnerId) -> Vec<MemberId> {
        select_certifiers(owner, self.certifiers().map(|certifier| certifier.member))
    }
}
