//! Certifiers that attest whatever a test gives them, and the files that hold their attestations.

use std::collections::BTreeSet;

use vfq_core::attestation::{Attestation, AttestationProofs, LoggedAttestation};
use vfq_core::entry::{Entry, MemberEnrollment, Role, Write};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::merkle::{LogHasher, MerkleWindow, TreeHasher};
use vfq_core::sync::PrefixProof;
use vfq_verify::answer::VerifiedAnswer;
use vfq_verify::answer::logged::{LoggedAnswer, LoggedGroup};

use super::{TestRegistry, TestRound, derive_key};

impl TestRegistry {
    /// Enrolls or revokes the certifier `member`, whose key has that index.
    pub fn enroll_test_certifier(&mut self, member: MemberId, is_revoked: bool) {
        let (key, name) = (derive_key("certifier", member.0), format!("certifier-{member}"));
        let role = Role::Certifier { address: "127.0.0.1:0".into() };
        let enrollment = MemberEnrollment::new(member, key.public_key(), &name, role);
        let sequence = enrollment.sequence + u32::from(is_revoked);
        let enrollment = MemberEnrollment { sequence, is_revoked, ..enrollment };
        let signed = Signed::sign(enrollment, self.state.network(), &derive_key("steward", 0));
        self.submit(&Write::EnrollMember(signed)).expect("the enrollment is valid");
    }

    /// Returns the attestation by `certifier` of the first 64 owners, for the whole of `log`.
    pub fn build_test_attestation(
        log: &MerkleWindow<LogHasher>,
        certifier: MemberId,
    ) -> Attestation {
        Attestation {
            certifier,
            public_key: derive_key("certifier", certifier.0).public_key(),
            period: 0,
            log_range: 0..log.size(),
            checkpoint_size: log.size(),
            checkpoint_root: log.root(),
            exceptions: Vec::new(),
            owners: (0..64).map(OwnerId).collect(),
        }
    }

    /// Returns the proofs of the logged `attestations` and of the prefixes with `sizes` in `log`.
    pub fn prove_test_attestations(
        &self,
        log: &MerkleWindow<LogHasher>,
        attestations: Vec<(u64, Signed<Attestation>)>,
        sizes: BTreeSet<u64>,
    ) -> AttestationProofs {
        let prove_prefix =
            |size| PrefixProof::build(log, size, log.size()).expect("the log is whole");
        let attestations = attestations.into_iter().map(|(index, attestation)| LoggedAttestation {
            inclusion_proof: log.prove_inclusion(index, log.size()).expect("the log is whole"),
            consistency_proof: prove_prefix(attestation.body.checkpoint_size).proof,
            attestation,
            index,
        });
        AttestationProofs {
            checkpoint: self.sign_checkpoint(log),
            attestations: attestations.collect(),
            prefixes: sizes.into_iter().map(prove_prefix).collect(),
        }
    }
}

impl TestRound {
    /// Returns the signed attestation by `certifier` of all entries so far, after `edit`.
    pub fn sign_attestation(
        &self,
        certifier: MemberId,
        edit: impl FnOnce(&mut Attestation),
    ) -> Signed<Attestation> {
        let mut attestation = TestRegistry::build_test_attestation(&self.log, certifier);
        edit(&mut attestation);
        Signed::sign(
            attestation,
            self.round.state().network(),
            &derive_key("certifier", certifier.0),
        )
    }

    /// Returns the proofs of the prefixes with `sizes`, under a checkpoint of all entries so far.
    pub fn prove_prefixes(&self, sizes: BTreeSet<u64>) -> AttestationProofs {
        self.registry.prove_test_attestations(&self.log, Vec::new(), sizes)
    }

    /// Logs `attestations` in a copy of the log, without the admission rules. Returns the first
    /// analyst's file of `answer`, which claims to be Certified if there is an attestation.
    pub fn build_logged_answer(
        &self,
        answer: &VerifiedAnswer,
        attestations: Vec<Signed<Attestation>>,
    ) -> LoggedAnswer {
        let (mut log, summary) = (self.log.clone(), answer.summary());
        let group =
            LoggedGroup { is_certified: !attestations.is_empty(), ..LoggedGroup::new(answer) };
        let attestations = Vec::from_iter((log.size()..).zip(attestations));
        for (_, attestation) in &attestations {
            let entry = Entry::Write(Write::Attest(attestation.clone().into()));
            log.push(LogHasher::hash_leaf(&entry.to_leaves()[0]));
        }
        let sizes = group.rounds.iter().flat_map(|(_, entries)| entries).map(|it| it.tree_size);
        let sizes = sizes.chain([summary.state.checkpoint().size()]).collect();
        LoggedAnswer {
            author: derive_key("analyst", 0).public_key(),
            state: summary.state.to_update(),
            pin: summary.state.to_saved_pin(),
            policy: summary.policy,
            min_cell_count: None,
            proofs: self.registry.prove_test_attestations(&log, attestations, sizes),
            groups: vec![group],
            row_proofs: Default::default(),
            author_state: None,
            has_earlier_mask: false,
        }
    }
}
