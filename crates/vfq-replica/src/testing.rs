//! An in-memory registry with publicly known keys, for tests.
//!
//! It runs the real admission rules and builds updates with the coordinator's code. It checks
//! signatures, but not the evidence in fraud reports and challenge answers.

mod attestations;
mod results;
mod rounds;
mod views;

use vfq_core::checkpoint::{
    Checkpoint, NodeSignature, RegistryKeySet, Rotation, SignedCheckpoint, VerifierKey,
};
use vfq_core::entry::{
    Action, EvidenceSubject, FraudReport, Genesis, MemberEnrollment, OwnerEnrollment, Role,
    RootUpdate, RowTransition, Write,
};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::merkle::{
    LogHasher, MerkleWindow, TreeHasher, UniformTree, compute_root, prove_consistency,
};
use vfq_core::root::{LegacyViews, OwnerRoot, RowCommitment};
use vfq_core::round::ResultRoots;
use vfq_core::schema::{Attribute, MAX_ROW_COUNT};
use vfq_core::state::{Challenge, ChallengeStatus, Challenges};
use vfq_core::sync::{
    Nonce, NonceBatch, PrefixProof, Receipt, SealedCheckpoint, StateUpdate, SyncScope,
};

pub use self::results::TestRound;
use crate::{Applied, MAX_CLOCK_STEP_MS, Rejection, Replica, SealedReplica};

/// The origin of the test network.
pub const ORIGIN: &str = "vfq.test/log";
/// Owner `n` has the kind at index `n % 2`.
pub const OWNER_KINDS: [&str; 2] = ["clinic", "pharmacy"];
/// Owner `n` has the region at index `n % 4`.
pub const OWNER_REGIONS: [&str; 4] = ["northeast", "midwest", "south", "west"];

const SEAL_INTERVAL_MS: u64 = 100;

/// Derives the key of the party with `index` in `role`: `steward` (index 0), `registry`,
/// `analyst`, `coordinator`, `certifier` or `owner`.
pub fn derive_key(role: &str, index: u32) -> SecretKey {
    SecretKey::from_seed(hash_value("vfq/test-key/v1", &(role, index)).0)
}

/// Builds a genesis with 5 registry nodes, 2 analysts (members 0 and 1),
/// 2 coordinators (members 2 and 3) and `owner_count` owners.
pub fn build_genesis(owner_count: u32) -> Genesis {
    let steward_key = derive_key("steward", 0);
    let registry_keys = (0..5).map(|index| VerifierKey {
        name: format!("registry-{index}"),
        public_key: derive_key("registry", index).public_key(),
    });
    let mut genesis = Genesis::new(ORIGIN, &steward_key, registry_keys.collect());
    let network = genesis.network();
    // No server can listen on port 0.
    let coordinator = Role::Coordinator { address: "127.0.0.1:0".into() };
    for (name, role) in [("analyst", Role::Analyst), ("coordinator", coordinator)] {
        for index in 0..2 {
            let (id, key) =
                (MemberId(genesis.members.len() as u32), derive_key(name, index).public_key());
            let enrollment =
                MemberEnrollment::new(id, key, &format!("{name}-{index}"), role.clone());
            genesis.members.push(Signed::sign(enrollment, network, &steward_key));
        }
    }
    for id in (0..owner_count).map(OwnerId) {
        let (kind, region) = (OWNER_KINDS[id.index() % 2], OWNER_REGIONS[id.index() % 4]);
        let enrollment = OwnerEnrollment::new(
            id,
            derive_key("owner", id.0).public_key(),
            kind,
            region,
            MAX_ROW_COUNT,
        );
        genesis.owners.push(Signed::sign(enrollment, network, &steward_key));
    }
    genesis
}

/// Like [`build_genesis`], with `format_version`, and with views if that version has them.
pub fn build_versioned_genesis(owner_count: u32, format_version: FormatVersion) -> Genesis {
    let has_views = format_version < FormatVersion::V4;
    let views = if has_views { views::build_default_views() } else { Vec::new() };
    Genesis { format_version, views, ..build_genesis(owner_count) }
}

/// A whole registry in one value. Writing to two clones forks the log.
#[derive(Debug, Clone)]
pub struct TestRegistry {
    /// The keys that sign checkpoints, as far as they are in the current key set.
    pub node_keys: Vec<SecretKey>,
    /// The timestamp of the latest seal.
    pub timestamp_ms: u64,
    state: Replica,
    log: MerkleWindow<LogHasher>,
    leaves: Vec<Vec<u8>>,
    sealed: Option<SealedReplica>,
}

impl TestRegistry {
    /// Starts from [`build_genesis`].
    pub fn new(owner_count: u32) -> Self {
        Self::from_genesis(build_genesis(owner_count))
    }

    /// Starts from [`build_genesis`], with `format_version`.
    pub fn with_format_version(owner_count: u32, format_version: FormatVersion) -> Self {
        Self::from_genesis(build_versioned_genesis(owner_count, format_version))
    }

    /// Starts from an edited result of [`build_genesis`], and seals it.
    pub fn from_genesis(genesis: Genesis) -> Self {
        let genesis = genesis.sign(&derive_key("steward", 0));
        let mut registry = Self {
            node_keys: (0..5).map(|index| derive_key("registry", index)).collect(),
            timestamp_ms: 1_800_000_000_000,
            state: Replica::from_genesis(&genesis).expect("genesis is valid"),
            log: MerkleWindow::default(),
            leaves: Vec::new(),
            sealed: None,
        };
        registry.append_leaves(&genesis.to_leaves());
        registry.seal(Vec::new());
        registry
    }

    /// Advances the registry clock by `interval_ms` with one seal. The log no longer replays.
    pub fn jump_clock(&mut self, interval_ms: u64) {
        self.state.state.catalog_mut().counters_mut().clock_ms += interval_ms;
        self.seal(Vec::new());
    }

    /// Returns the current state.
    pub fn state(&self) -> &Replica {
        &self.state
    }

    /// Returns the latest checkpoint and its state.
    pub fn sealed(&self) -> &SealedReplica {
        self.sealed.as_ref().expect("the constructor seals the genesis")
    }

    /// Returns the Merkle tree of the log.
    pub fn log(&self) -> &MerkleWindow<LogHasher> {
        &self.log
    }

    /// Returns every leaf of the log.
    pub fn leaves(&self) -> &[Vec<u8>] {
        &self.leaves
    }

    /// Applies `write` without checking its signature and without sealing.
    pub fn apply_write(&mut self, write: &Write) -> Result<Applied, Rejection> {
        self.state.apply_write(write).inspect(|applied| self.append_leaves(&applied.leaves))
    }

    /// Checks the signature of `write`, applies it and seals.
    pub fn submit(&mut self, write: &Write) -> Result<Receipt, Rejection> {
        let catalog = self.state.catalog();
        write
            .verify_signature(catalog.network(), catalog.steward_key())
            .map_err(|_| Rejection::InvalidSignature)?;
        let Applied { index, leaf_count, .. } = self.apply_write(write)?;
        let checkpoint = self.seal(Vec::new()).checkpoint.signed.clone();
        Ok(Receipt::build(&self.log, checkpoint, index, leaf_count)
            .expect("the log holds every leaf"))
    }

    /// Returns the rotation to the steward's key with `key_index`. Unless `threshold` is 0, it lists
    /// the first three keys of the role `recovery`.
    pub fn build_rotation(&self, key_index: u32, signers: &[SecretKey], threshold: u8) -> Write {
        let (mut key_set, key) =
            (self.state.catalog().key_set().body.clone(), derive_key("steward", key_index));
        let recovery_keys = (0..3).map(|index| derive_key("recovery", index).public_key());
        let rotation = Rotation {
            anchor_count: key_set.steward.count_anchors(),
            first_index: self.state.tree_size(),
            key: key.public_key(),
            recovery_keys: recovery_keys.filter(|_| threshold > 0).collect(),
            threshold,
        };
        key_set.steward.push_rotation(rotation, self.state.network(), signers);
        key_set.sequence += 1;
        Write::InstallKeySet(Signed::sign(key_set, self.state.network(), &key))
    }

    /// Seals a state with `key_set`, signed with `key`, whatever the rules say.
    pub fn force_key_set(&mut self, key_set: RegistryKeySet, key: &SecretKey) {
        let signed = Signed::sign(key_set, self.state.network(), key);
        self.state.state.catalog_mut().set_key_set(signed);
        self.seal(Vec::new());
    }

    /// Submits `action`, signed with `key`.
    pub fn submit_action(&mut self, action: Action, key: &SecretKey) -> Result<Receipt, Rejection> {
        self.submit(&Write::sign_request(action, self.state.catalog(), key))
    }

    /// Submits the announcement of `attribute` by `owner`.
    pub fn announce_attribute(
        &mut self,
        owner: OwnerId,
        attribute: Attribute,
    ) -> Result<Receipt, Rejection> {
        self.submit(&Write::sign_announcement(
            owner,
            attribute,
            self.state.network(),
            &derive_key("owner", owner.0),
        ))
    }

    /// Builds the next root of `owner` and its row log proof. The root has processed every view
    /// and announcement, and its row log has equal leaves.
    pub fn build_root(&self, owner: OwnerId, row_count: u64) -> (OwnerRoot, Vec<Hash>) {
        let record = self.state.get_owner(owner).expect("owner is enrolled");
        let next = record.get_next_root(self.state.network());
        let (view_count, slots) = (self.state.catalog().view_count(), Default::default());
        let is_current = self.state.catalog().format_version() >= FormatVersion::V4
            && self.state.catalog().views().is_empty();
        let appended_count = row_count + next.base_counters.retracted_count;
        let row_log_root =
            compute_root(&UniformTree, appended_count).expect("a uniform tree has every node");
        let root = OwnerRoot {
            owner,
            version: next.version,
            previous_root: next.previous_root,
            row_count,
            row_log_root,
            attribute_count: record.attributes.len() as u32,
            row_commitment: is_current
                .then(|| build_unopenable_commitment(row_log_root, row_count)),
            counters: next.base_counters,
            retraction_segment_row_counts: [].into(),
            load_history: [].into(),
            legacy_views: (!is_current).then(|| Box::new(LegacyViews { view_count, slots })),
        };
        (
            root,
            prove_consistency(&UniformTree, next.base_row_count, appended_count)
                .unwrap_or_default(),
        )
    }

    /// Like [`Self::build_root`], but of format version 1. It needs no proof of a row transition, so
    /// real nodes and monitors admit it.
    pub fn build_uncommitted_root(&self, owner: OwnerId, row_count: u64) -> (OwnerRoot, Vec<Hash>) {
        let (view_count, slots) = (self.state.catalog().view_count(), Default::default());
        let (root, proof) = self.build_root(owner, row_count);
        let legacy_views = Some(Box::new(LegacyViews { view_count, slots }));
        (OwnerRoot { row_commitment: None, legacy_views, ..root }, proof)
    }

    /// Submits the result of [`Self::build_root`] and [`Self::sign_usable_root`].
    pub fn publish_root(&mut self, owner: OwnerId, row_count: u64) -> Result<Receipt, Rejection> {
        let (root, proof) = self.build_root(owner, row_count);
        self.submit(&self.sign_usable_root(root, proof, &derive_key("owner", owner.0)))
    }

    /// Signs `root`. If the network requires a row commitment and `root` has none, it gets one that
    /// no proof opens. The row transition has no proof, so only this registry admits the write.
    pub fn sign_usable_root(
        &self,
        mut root: OwnerRoot,
        row_log_proof: Vec<Hash>,
        key: &SecretKey,
    ) -> Write {
        let (network, public_key) = (self.state.network(), key.public_key());
        if self.state.catalog().format_version() > FormatVersion::V1 {
            let commitment = build_unopenable_commitment(root.row_log_root, root.row_count);
            root.row_commitment.get_or_insert(commitment);
        }
        let record = self.state.get_owner(root.owner).expect("owner is enrolled");
        let next = record.get_next_root(network);
        let (base, base_counters) = (next.get_transition_base(), next.base_counters);
        let row_transition = RowTransition { base, base_counters, ..RowTransition::default() };
        let root = Signed::sign(root, network, key);
        Write::UpdateRoot(Box::new(RootUpdate { root, public_key, row_log_proof, row_transition }))
    }

    /// Returns the subject of a fraud report against `owner`.
    pub fn build_subject(&self, owner: OwnerId) -> EvidenceSubject {
        let reset_count = self.state.get_owner(owner).expect("owner is enrolled").reset_count;
        let key_set_sequence = self.state.catalog().key_set().body.sequence;
        EvidenceSubject {
            owner,
            reset_count,
            signing_key: None,
            views: Vec::new(),
            key_set_sequence,
        }
    }

    /// Returns a report without evidence, which only this registry admits, from any analyst.
    pub fn build_fraud_report(&self, owner: OwnerId) -> Action {
        let (subject, evidence, catalog) =
            (self.build_subject(owner), vec![0].into(), self.state.catalog());
        if catalog.format_version() < FormatVersion::V5 {
            return Action::ReportFraud { subject, evidence };
        }
        let report = FraudReport::new(subject, &evidence);
        let signatures = self.sign_fraud_report(&report);
        Action::ReportVerifiedFraud(report, signatures)
    }

    /// Returns the signatures of a quorum of nodes, which check no evidence.
    pub fn sign_fraud_report(&self, report: &FraudReport) -> Vec<NodeSignature> {
        let catalog = self.state.catalog();
        let signatures = self.node_keys.iter().filter_map(|key| report.sign(catalog, key));
        signatures.take(catalog.key_set().body.quorum_size()).collect()
    }

    /// Flags `owner` as `certificate_overdue`, and seals. The log no longer replays.
    pub fn mark_overdue(&mut self, owner: OwnerId) {
        let mut record = self.state.get_owner(owner).expect("owner is enrolled").clone();
        record.is_certificate_overdue = true;
        self.state.state.set_owner(record);
        self.seal(Vec::new());
    }

    /// Gives `owner` an overdue challenge, as in a released format, and seals. The log no longer
    /// replays.
    pub fn mark_challenge_overdue(&mut self, owner: OwnerId) {
        let mut record = self.state.get_owner(owner).expect("owner is enrolled").clone();
        record.challenges = Challenges::V2(vec![Challenge {
            entry_index: 1,
            challenger: derive_key("steward", 0).public_key(),
            encrypted_task: vec![0].into(),
            claim_digest: Hash::ZERO,
            deadline_ms: 0,
            charged_bytes: 0,
            expires_at_ms: 0,
            status: ChallengeStatus::Overdue,
        }]);
        self.state.state.set_owner(record);
        self.seal(Vec::new());
    }

    /// Logs and seals an `entry` of network format 2 or 3.
    pub fn log_result_roots(&mut self, entry: ResultRoots) -> Result<(), Rejection> {
        let leaves = self.state.admit_result_roots(&entry)?;
        self.append_leaves(&leaves);
        self.seal(Vec::new());
        Ok(())
    }

    /// Appends a seal 100 ms after the last one, and signs the checkpoint.
    pub fn seal(&mut self, nonce_roots: Vec<Hash>) -> &SealedReplica {
        self.timestamp_ms += SEAL_INTERVAL_MS;
        let seal = self.state.seal(nonce_roots, self.timestamp_ms);
        self.append_leaves(&seal.to_leaves());
        let signed = self.sign_checkpoint(&self.log);
        let checkpoint =
            SealedCheckpoint::build(&self.log, signed, seal).expect("the log holds every leaf");
        self.sealed.insert(SealedReplica { checkpoint, state: self.state.clone() })
    }

    /// Signs the checkpoint of `log` with every node key in the current key set.
    pub fn sign_checkpoint(&self, log: &MerkleWindow<LogHasher>) -> SignedCheckpoint {
        let catalog = self.state.catalog();
        let body = Checkpoint {
            origin: catalog.key_set().body.epoch.build_origin(catalog.origin()),
            size: log.size(),
            root: log.root(),
        };
        let key_set = catalog.key_set().clone();
        let signatures = self.node_keys.iter().filter_map(|key| {
            Some(NodeSignature {
                key_index: key_set.body.find_key(&key.public_key())?,
                signature: body.sign(key),
            })
        });
        SignedCheckpoint { signatures: signatures.collect(), body, key_set }
    }

    /// Seals until the registry clock has advanced by at least `duration_ms`.
    pub fn advance_clock(&mut self, duration_ms: u64) {
        let end_ms = self.state.catalog().clock_ms() + duration_ms;
        while let remaining_ms @ 1.. = end_ms.saturating_sub(self.state.catalog().clock_ms()) {
            self.timestamp_ms +=
                remaining_ms.min(MAX_CLOCK_STEP_MS).saturating_sub(SEAL_INTERVAL_MS);
            self.seal(Vec::new());
        }
    }

    /// Builds the update to the latest checkpoint. `known_size` is 0 for a party without a state.
    pub fn build_update(&self, scope: SyncScope, known_size: u64) -> StateUpdate {
        let sealed = self.sealed();
        let prefix_proof = (known_size > 0).then(|| {
            PrefixProof::build(&self.log, known_size, sealed.checkpoint.size())
                .expect("known_size is in the log")
        });
        sealed.build_update(scope, prefix_proof, None).expect("owner is enrolled")
    }

    /// Seals `nonce`, and builds the update that proves it.
    pub fn build_fresh_update(
        &mut self,
        scope: SyncScope,
        known_size: u64,
        nonce: Nonce,
    ) -> StateUpdate {
        let batch = NonceBatch::new(&[Nonce([0; 32]), nonce]);
        self.seal(vec![batch.root()]);
        StateUpdate { nonce_proof: batch.prove_nonce(1), ..self.build_update(scope, known_size) }
    }

    fn append_leaves(&mut self, leaves: &[Vec<u8>]) {
        leaves.iter().for_each(|leaf| self.log.push(LogHasher::hash_leaf(leaf)));
        self.leaves.extend_from_slice(leaves);
    }
}

fn build_unopenable_commitment(hash: Hash, row_count: u64) -> RowCommitment {
    RowCommitment { hash, segment_row_counts: [row_count as u32].into() }
}
