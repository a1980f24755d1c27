//! The deterministic rules by which log entries change the registry state. No I/O and no clock.
//!
//! Registry nodes, coordinators and monitors each apply the log to a [`Replica`], and all compute
//! the same root. An analyst's verification runs none of this.
//!
//! The rules decide whether a key may make a write. They assume that the write's signature and any
//! evidence in it are valid, which [`authenticate_write`] checks.
#![forbid(unsafe_code)]

mod authentication;
mod catalog_rules;
mod certification_rules;
mod enrollment_rules;
mod error;
mod fraud_rules;
mod legacy;
mod owner_rules;
mod pin_rules;
mod replaced_keys;
mod request_rules;
mod retraction_rules;
mod round_rules;
mod snapshot;
mod steward_rules;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

use std::borrow::Borrow;
use std::ops::Deref;
use std::sync::Arc;

use vfq_core::base_schema::build_base_schema;
use vfq_core::checkpoint::is_valid_note_name;
use vfq_core::entry::{
    Entry, EntryDecoder, Genesis, MAX_ENTRY_BYTES, MAX_NONCE_ROOTS, MAX_WRITE_BYTES, Seal, Write,
};
use vfq_core::hash::Hash;
use vfq_core::keys::{SignatureBatch, Signed};
use vfq_core::state::{Catalog, RegistryState, Settings};
use vfq_core::sync::SealedState;

use self::certification_rules::Ledger;
use self::error::check_limit;
use self::legacy::round_rules::OpenRoundsV2;
use self::legacy::view_rules::{declare_standing_view, expire_views};
use self::replaced_keys::ReplacedKeys;
use self::request_rules::RecentRequests;
use self::round_rules::{OpenRounds, require_rounds};

pub use self::authentication::{authenticate_write, verify_evidence, verify_fraud_proof};
pub use self::catalog_rules::MAX_ATTRIBUTES;
pub use self::certification_rules::{MAX_REPORT_BYTES, UnattestableOwners};
pub use self::enrollment_rules::MAX_ADDRESS_BYTES;
pub use self::error::{Rejection, ReplayError};
pub use self::owner_rules::MAX_ATTRIBUTES_PER_AUTHOR;
pub use self::request_rules::REQUEST_LIFETIME_MS;
pub use self::retraction_rules::check_retraction_quota;
pub use self::round_rules::{OpenRound, authenticate_blocks};

/// The most that one seal advances the registry clock. A leader seals at least every second, so
/// a longer interval is an outage or a jump of its wall clock, and must not expire anything.
pub const MAX_CLOCK_STEP_MS: u64 = 2_000;

/// The interval on the registry clock at which seals look for expired views and challenges.
const EXPIRY_INTERVAL_MS: u64 = 1_000;

/// The registry state, and what admission needs besides. Clones share their content.
#[derive(Debug, Clone)]
pub struct Replica {
    state: RegistryState,
    recent_requests: RecentRequests,
    open_rounds: OpenRounds,
    open_rounds_v2: OpenRoundsV2,
    replaced_keys: ReplacedKeys,
    ledger: Arc<Ledger>,
    decoder: EntryDecoder,
}

/// A checkpoint and the replica that it seals.
pub type SealedReplica = SealedState<Replica>;

/// The position of an admitted write in the log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Applied {
    /// The log index of the write's first leaf.
    pub index: u64,
    /// The number of leaves that hold the write.
    pub leaf_count: u64,
    /// The leaves to append. It is empty for a retry, whose leaves are already in the log.
    pub leaves: Vec<Vec<u8>>,
}

enum Admission {
    New,
    /// The same write is at this log index.
    Repeated(u64),
}

impl Replica {
    /// Verifies the signatures in `genesis`, and returns the state after its leaves.
    pub fn from_genesis(genesis: &Signed<Genesis>) -> Result<Self, Rejection> {
        let Genesis {
            origin,
            steward_key,
            key_set,
            limits,
            attributes,
            views,
            members,
            owners,
            ..
        } = genesis.body.clone();
        let network = genesis.body.network();
        let mut batch = SignatureBatch::new();
        batch.add(genesis, network, &steward_key);
        batch.add(&key_set, network, &steward_key);
        members.iter().for_each(|enrollment| batch.add(enrollment, network, &steward_key));
        owners.iter().for_each(|enrollment| batch.add(enrollment, network, &steward_key));
        batch.verify().map_err(|_| Rejection::InvalidSignature)?;
        if !is_valid_note_name(&origin) {
            return Err(Rejection::Malformed(format!(
                "origin {origin:?} must be ASCII without spaces or '+'"
            )));
        }
        if attributes != build_base_schema() {
            return Err(Rejection::Malformed("the genesis has an unsupported base schema".into()));
        }
        let leaves = genesis.to_leaves();
        check_limit("genesis size in bytes", count_bytes(&leaves), MAX_ENTRY_BYTES as u64)?;

        if !key_set.body.steward.is_empty() {
            return Err(Rejection::Malformed("the genesis has rotations of the steward".into()));
        }

        let settings = Settings { origin, steward_key, key_set, limits };
        let catalog = Catalog::new(genesis.body.format_version, settings);
        let mut replica = Self::from(RegistryState::with_catalog(catalog));
        replica.check_key_set(&replica.catalog().key_set().body, 0)?;
        for attribute in attributes {
            replica.state.catalog_mut().push_attribute(attribute);
        }
        views
            .iter()
            .try_for_each(|view| declare_standing_view(replica.state.catalog_mut(), view))?;
        members.iter().try_for_each(|enrollment| replica.enroll_member(enrollment).map(drop))?;
        owners.iter().try_for_each(|enrollment| replica.enroll_owner(enrollment).map(drop))?;
        replica.state.catalog_mut().counters_mut().tree_size = leaves.len() as u64;
        Ok(replica)
    }

    /// Applies an authenticated `write`. A rejection or a retry leaves the state unchanged.
    pub fn apply_write(&mut self, write: &Write) -> Result<Applied, Rejection> {
        let leaves = write.to_leaves();
        check_limit("write size in bytes", count_bytes(&leaves), MAX_WRITE_BYTES as u64)?;
        let admission = match write {
            Write::EnrollOwner(enrollment) => self.enroll_owner(enrollment),
            Write::EnrollMember(enrollment) => self.enroll_member(enrollment),
            Write::InstallKeySet(key_set) => self.install_key_set(key_set),
            Write::UpdateRoot(update) => self.update_root(update),
            Write::AnnounceAttribute(announcement) => self.announce_attribute(&announcement.body),
            Write::AnswerChallengeV1(answer) => self.answer_challenge_v1(&answer.body),
            Write::AnswerChallenge(answer) => self.answer_challenge(&answer.body),
            Write::Attest(attestation) => self.admit_attestation(&attestation.body),
            Write::ReportOverdue(report) => self.admit_overdue_report(&report.body),
            Write::Request(request) => self.apply_request(&request.body),
        }?;
        let (index, leaf_count) = (self.tree_size(), leaves.len() as u64);
        match admission {
            Admission::Repeated(0) => {
                Err(Rejection::Malformed("the genesis already holds this write".into()))
            }
            Admission::Repeated(index) => Ok(Applied { index, leaf_count, leaves: Vec::new() }),
            Admission::New => {
                self.state.catalog_mut().counters_mut().tree_size += leaf_count;
                Ok(Applied { index, leaf_count, leaves })
            }
        }
    }

    /// Advances the registry clock, removes what has expired, and returns the seal to append.
    ///
    /// # Panics
    /// Panics if `nonce_roots` has more than [`MAX_NONCE_ROOTS`] elements.
    pub fn seal(&mut self, nonce_roots: Vec<Hash>, timestamp_ms: u64) -> Seal {
        assert!(
            nonce_roots.len() <= MAX_NONCE_ROOTS,
            "{} nonce roots exceed one leaf",
            nonce_roots.len()
        );
        self.apply_seal(timestamp_ms);
        Seal { state_root: self.root(), nonce_roots, timestamp_ms }
    }

    /// Like [`Self::seal`], without computing the state root.
    pub fn apply_seal(&mut self, timestamp_ms: u64) {
        let previous_period = self.catalog().get_period();
        let counters = self.state.catalog_mut().counters_mut();
        let previous_clock_ms = counters.clock_ms;
        // The clock always advances, so requests that follow different seals are distinct.
        counters.clock_ms +=
            timestamp_ms.saturating_sub(counters.timestamp_ms).clamp(1, MAX_CLOCK_STEP_MS);
        counters.timestamp_ms = timestamp_ms;
        self.open_rounds.expire_rounds(counters.clock_ms);
        self.open_rounds_v2.expire_rounds(counters.clock_ms);
        if counters.clock_ms / EXPIRY_INTERVAL_MS > previous_clock_ms / EXPIRY_INTERVAL_MS {
            self.recent_requests.expire_requests(counters.clock_ms);
            expire_views(self.state.catalog_mut());
            self.expire_challenges();
        }
        self.advance_periods(previous_period);
        self.expire_pins();
        self.state.seal_pins();
        self.state.catalog_mut().counters_mut().tree_size += 1;
    }

    /// Applies the next `leaf` of the log, and returns the entry that it completes.
    ///
    /// This checks the admission rules and each seal's state root, but no signatures. After an
    /// error, the state must be discarded.
    pub fn replay_leaf(&mut self, leaf: &[u8]) -> Result<Option<Entry>, ReplayError> {
        let entry = self.decoder.push_leaf(leaf)?;
        entry.iter().try_for_each(|entry| self.replay_entry(entry))?;
        Ok(entry)
    }

    /// Like [`Self::replay_leaf`], for a decoded entry.
    pub fn replay_entry(&mut self, entry: &Entry) -> Result<(), ReplayError> {
        match entry {
            Entry::Genesis(_) => return Err(ReplayError::Repeated(0)),
            Entry::Write(write) => {
                let applied = self.apply_write(write)?;
                if applied.leaves.is_empty() {
                    return Err(ReplayError::Repeated(applied.index));
                }
            }
            Entry::Round(manifest_digest) => drop(self.open_round(*manifest_digest)?),
            Entry::ResultRoots(roots) => drop(self.admit_result_roots(roots)?),
            Entry::ResultBlocks(logged) => {
                let (computed, _) = self.admit_result_blocks(&logged.entry)?;
                if computed.repeated_owners != logged.repeated_owners {
                    return Err(ReplayError::RepeatedOwnersMismatch(logged.entry.body.lane.round));
                }
            }
            Entry::Seal(seal) => {
                check_limit(
                    "nonce root count",
                    seal.nonce_roots.len() as u64,
                    MAX_NONCE_ROOTS as u64,
                )?;
                let computed = self.seal(Vec::new(), seal.timestamp_ms).state_root;
                if computed != seal.state_root {
                    return Err(ReplayError::StateRootMismatch {
                        sealed: seal.state_root,
                        computed,
                    });
                }
            }
        }
        Ok(())
    }
}

/// The replica has no recent requests and no open rounds.
impl From<RegistryState> for Replica {
    fn from(state: RegistryState) -> Self {
        Self {
            state,
            recent_requests: RecentRequests::default(),
            open_rounds: OpenRounds::default(),
            open_rounds_v2: OpenRoundsV2::default(),
            replaced_keys: ReplacedKeys::default(),
            ledger: Arc::default(),
            decoder: EntryDecoder::default(),
        }
    }
}

impl Deref for Replica {
    type Target = RegistryState;

    fn deref(&self) -> &RegistryState {
        &self.state
    }
}

impl Borrow<RegistryState> for Replica {
    fn borrow(&self) -> &RegistryState {
        &self.state
    }
}

fn count_bytes(leaves: &[Vec<u8>]) -> u64 {
    leaves.iter().map(|leaf| leaf.len() as u64).sum()
}
