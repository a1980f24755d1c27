//! Proves the spans and the samples of a listing.
//!
//! Segments are a function of the stored rows, so the owner retains none for a period. It encodes
//! those again that a merge or a compaction has replaced.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tokio_util::sync::CancellationToken;
use vfq_certificate::{PeriodSegments, ProveError, ProverLimits, SpanRows, prove_statement};
use vfq_core::encoding::{decode, encode};
use vfq_core::keys::Signable;
use vfq_core::root::{OwnerRoot, RowCounters};
use vfq_core::round::RoundId;
use vfq_panic::catch_panic;
use vfq_protocol::certification::{Listing, MAX_SAMPLE_COUNT, Sample, Span};
use vfq_row_proof::{EncodedSegment, Layout, ListKind, Objective, SegmentSource};
use vfq_verify::VerifiedOwnerState;

use super::CertificationError::{self, ErasedVersion, InvalidListing};
use super::replies::Replies;
use crate::commitment::{Commitment, PurgedRows, get_position};
use crate::context::Context;
use crate::error::OwnerError;
use crate::segments::{PinnedSegments, SegmentStore, select_rows};
use crate::version_proof::{is_erased, prove_version};
use crate::workers::Queue;

pub struct ListingProver {
    state: VerifiedOwnerState,
    listing: Listing,
    replies: Replies,
}

impl ListingProver {
    /// `replies` must have all that `listing` names.
    pub fn new(
        state: VerifiedOwnerState,
        listing: Listing,
        replies: Replies,
    ) -> Result<Self, CertificationError> {
        if listing.samples.len() > MAX_SAMPLE_COUNT {
            return Err(InvalidListing("it has too many samples"));
        }
        Ok(Self { state, listing, replies })
    }

    /// Completes `proofs`: the certificate of each span, and then the row proof of each sample.
    /// Returns their encoding, and the last round of a reply.
    ///
    /// Each proof is a job, so the owners of a process divide the cores again for each.
    pub async fn add_proofs(
        mut self,
        context: &Arc<Context>,
        proofs: &mut Vec<Bytes>,
    ) -> Result<(Bytes, Option<RoundId>), CertificationError> {
        let cancellation = context.cancellation.child_token();
        let _cancel_on_drop = cancellation.clone().drop_guard();
        for index in proofs.len()..self.listing.spans.len() + self.listing.samples.len() {
            let cancellation = cancellation.clone();
            let job = context.run_job(Queue::Certificate, move |context| {
                let proof = catch_panic("a certificate", || {
                    match index.checked_sub(self.listing.spans.len()) {
                        None => self.prove_span(context, index, &cancellation),
                        Some(sample_index) => {
                            self.prove_sample(context, sample_index, &cancellation)
                        }
                    }
                })?;
                Ok(proof.map(|proof| (proof, self)))
            });
            let (proof, prover) = job.await??;
            proofs.push(proof);
            self = prover;
        }
        // Releasing the replies of a period would delay the rounds on this thread.
        let proofs = proofs.clone();
        let job = context.run_job(Queue::Certificate, move |_| {
            Ok((encode(&proofs).into(), self.replies.into_values().map(|reply| reply.round).max()))
        });
        Ok(job.await?)
    }

    fn prove_span(
        &self,
        context: &Context,
        index: usize,
        cancellation: &CancellationToken,
    ) -> Result<Bytes, CertificationError> {
        let Self { state, listing, replies } = self;
        let (network, schema) = (state.catalog().network(), state.catalog().attributes());
        let keys = context.identity.list_public_keys(state.record());
        let Span { roots, replies: digests } = &listing.spans[index];
        if !roots.iter().all(|root| keys.iter().any(|key| root.verify(network, key).is_ok())) {
            return Err(InvalidListing("the owner has not signed a root"));
        }
        let first_root = &roots.first().ok_or(InvalidListing("a span has no root"))?.body;
        let (commitment, mut span_rows) = Commitment::from_root(first_root)
            .zip(SpanRows::new(network, first_root))
            .ok_or(InvalidListing("a root has no row commitment"))?;
        if is_erased(context, &commitment)? {
            return Err(ErasedVersion(first_root.version));
        }
        // An earlier root can have other segments at the locations of the current ones.
        let own_segments = PinnedSegments::create(context).ok();
        let store = SegmentStore { context, schema, cancellation, pin: own_segments.as_ref() };
        let (mut rows, mut appended) = (select_rows(context, commitment.purged_count), Vec::new());
        for [previous, root] in roots.array_windows() {
            let segments = encode_appended_segments(store, &mut rows, &previous.body, &root.body)?;
            let summaries = Vec::from_iter(segments.iter().map(|segment| segment.summary.clone()));
            span_rows.push_root(&root.body, &summaries);
            appended.extend(segments);
        }
        let results = digests.iter().map(|digest| &replies[digest]).flat_map(|reply| {
            reply.results.iter().map(|(scan, cells)| (reply.owner_root, scan, &cells[..]))
        });
        let statement =
            span_rows.build_statement(listing.period, results).map_err(ProveError::from)?;
        let appended = &Vec::from_iter(appended.iter().map(|it| it as &dyn SegmentSource));
        let is_cancelled = &|| cancellation.is_cancelled();
        let limits = ProverLimits { is_cancelled, ..ProverLimits::default() };
        let certificate = store.read_segments(
            &commitment,
            |_, _| true,
            |first_root| match prove_statement(
                &statement,
                PeriodSegments { first_root, appended },
                limits,
            ) {
                Err(ProveError::Segments(error)) => Err(error),
                result => Ok(result),
            },
        );
        Ok(certificate??.into())
    }

    fn prove_sample(
        &self,
        context: &Context,
        index: usize,
        cancellation: &CancellationToken,
    ) -> Result<Bytes, CertificationError> {
        let Sample { root, reply, scan } = &self.listing.samples[index];
        let (state, reply) = (&self.state, &self.replies[reply]);
        let is_signed = reply.owner_root == root.body.compute_digest(state.catalog().network())
            && reply.uncovered_scans.iter().any(|signed_scan| **signed_scan == **scan);
        let scan = decode(scan).ok().filter(|_| is_signed);
        let scans = [scan.ok_or(InvalidListing("the owner has not signed a sample"))?];
        let (version, scans) = (root.body.version, (&scans[..], &[][..], Objective::Size));
        let root = Some(root.clone());
        let proof = prove_version(
            context,
            state,
            (version, None),
            root,
            scans,
            (cancellation, &|_| ()),
            drop,
        )?;
        Ok(proof.map_err(|reason| CertificationError::UnprovedSample(version, reason))?.argument)
    }
}

/// Encodes the segments that `root` has appended to `previous`. A stored one may have the same
/// location and other content, and no commitment would show that.
fn encode_appended_segments(
    store: SegmentStore,
    rows: &mut PurgedRows,
    previous: &OwnerRoot,
    root: &OwnerRoot,
) -> Result<Vec<EncodedSegment>, CertificationError> {
    let (start, end) = (previous.count_appended_rows(), root.count_appended_rows());
    let RowCounters { retracted_count, purged_count, .. } = previous.counters;
    // Only a root that clears purges its own retractions.
    if previous.version + 1 != root.version
        || start > end
        || !(root.counters.purged_count..=root.counters.retracted_count).contains(&retracted_count)
    {
        return Err(InvalidListing("a root does not only append to the one before"));
    }
    if store.cancellation.is_cancelled() {
        return Err(ProveError::Cancelled.into());
    }
    if !rows.rows.get_position().covers(get_position(root)) {
        return Err(OwnerError::RowCommitmentMismatch.into());
    }
    if rows.get_purged_count() != purged_count {
        *rows = select_rows(store.context, purged_count);
    }
    let locate_segments = |list, start: u64, ranges: Vec<Range<u64>>| {
        rows.locate_segments(list, start - purged_count, ranges.iter().map(|it| it.end - it.start))
    };
    let retraction_ranges =
        Layout::default().plan_retractions(root.counters.retracted_count - retracted_count);
    let mut locations =
        locate_segments(ListKind::Rows, start, Layout::default().plan_append(end - start));
    locations.extend(locate_segments(ListKind::Retractions, retracted_count, retraction_ranges));
    let key = &store.context.identity.blinding_key;
    let segments =
        locations.iter().map(|location| rows.encode_segment(key, store.schema, location));
    Ok(segments.collect::<Result<_, _>>().map_err(OwnerError::from)?)
}
