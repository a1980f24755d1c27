//! Fetches attestations and consistency proofs from the coordinators.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use vfq_core::attestation::{AttestationProofs, LoggedAttestation};
use vfq_core::entry::{Entry, Write};
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_core::round::RoundId;
use vfq_core::state::Catalog;
use vfq_core::sync::PrefixProof;
use vfq_net::{Link, LinkError};
use vfq_protocol::certification::AttestationRequest;
use vfq_protocol::{Request, Response, UnattestableOwners};
use vfq_verify::VerifiedCheckpoint;
use vfq_verify::answer::logged::{LoggedAnswer, verify_attestation};

use crate::failover::{Timeouts, ask_any_coordinator};
use crate::{QueryError, Session};

/// The time without a reply after which a second coordinator is asked.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The most requests for consistency proofs at once.
const MAX_CONCURRENT_PROOFS: usize = 8;

/// A checkpoint with the attestations that one coordinator has proved under it: the valid ones, and
/// the other logged ones.
pub(super) type Attestations = (VerifiedCheckpoint, Vec<LoggedAttestation>, Vec<LoggedAttestation>);

impl Session {
    /// Makes `checkpoint` the one of `logged.proofs`, and proves each prefix that `logged` names.
    pub(super) async fn prove_prefixes(
        &self,
        logged: &mut LoggedAnswer,
        checkpoint: &VerifiedCheckpoint,
    ) -> Result<(), QueryError> {
        let rounds = logged.groups.iter().flat_map(|group| &group.rounds);
        let sizes = rounds.flat_map(|(_, entries)| entries).map(|entry| entry.tree_size);
        let states = logged.author_state.iter().chain([&logged.state]);
        let sizes = BTreeSet::from_iter(sizes.chain(states.map(|state| state.checkpoint.size())));
        let proofs = stream::iter(sizes).map(|size| self.prove_prefix(size, checkpoint));
        logged.proofs.prefixes = proofs.buffered(MAX_CONCURRENT_PROOFS).try_collect().await?;
        logged.proofs.checkpoint = checkpoint.signed().clone();
        Ok(())
    }

    /// Asks one coordinator for the attestations of `rounds` by the certifiers of `catalog`, under a
    /// checkpoint of at least `known_size`. Also returns the owners that it claims will get no more.
    pub(super) async fn request_attestations(
        &self,
        link: Link,
        catalog: &Catalog,
        rounds: &[RoundId],
        known_size: u64,
    ) -> Result<(Attestations, UnattestableOwners), QueryError> {
        let request = AttestationRequest { rounds: rounds.to_vec(), known_sizes: vec![known_size] };
        let Response::Attestations(proofs, unattestable) =
            link.call(Request::GetAttestations(request)).await?
        else {
            return Err(LinkError::UnexpectedResponse.into());
        };
        let AttestationProofs { checkpoint, attestations, .. } = *proofs;
        let checkpoint = VerifiedCheckpoint::verify(self.trust(), &checkpoint).ok();
        let checkpoint = (checkpoint.filter(|checkpoint| checkpoint.size() >= known_size))
            .ok_or_else(|| QueryError::Unavailable("invalid or outdated checkpoint".into()))?;
        // A certifier that was enrolled after the answer does not count, and is no fault either.
        let (valid, mut others): (Vec<_>, Vec<_>) = (attestations.into_iter())
            .partition(|it| verify_attestation(catalog, &checkpoint, it).is_ok());
        others.retain(|LoggedAttestation { attestation, index, inclusion_proof, .. }| {
            let entry = Entry::Write(Write::Attest(attestation.clone().into()));
            checkpoint.verify_entry(&entry, *index, inclusion_proof).is_ok()
        });
        Ok(((checkpoint, valid, others), unattestable))
    }

    pub(super) async fn ask_coordinators<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        operation: &str,
        attempt: impl Fn(Link) -> F,
    ) -> Result<T, QueryError> {
        let synchronizer = self.synchronizer();
        let timeouts = Timeouts {
            hedge_delay: HEDGE_DELAY,
            total: synchronizer.timeout,
            is_exhaustive: false,
        };
        ask_any_coordinator(&synchronizer.coordinators.get_table(), operation, timeouts, attempt)
            .await
    }

    async fn prove_prefix(
        &self,
        old_size: u64,
        checkpoint: &VerifiedCheckpoint,
    ) -> Result<PrefixProof, QueryError> {
        let (new_size, new_root) = (checkpoint.size(), checkpoint.root());
        let is_valid = |PrefixProof { size, root, proof }: &PrefixProof| {
            *size == old_size
                && verify_consistency::<LogHasher>(*size, root, new_size, &new_root, proof).is_ok()
        };
        let attempt = async |link: Link| match link
            .call(Request::ProveConsistency { old_size, new_size })
            .await?
        {
            Response::Consistency(prefix) if is_valid(&prefix) => Ok(prefix),
            _ => Err(LinkError::UnexpectedResponse.into()),
        };
        self.ask_coordinators("no consistency proof", attempt).await
    }
}
