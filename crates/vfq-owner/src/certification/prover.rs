//! Proves the spans and the samples of a listing. This blocks.
//!
//! Segments are a function of the stored rows, so the owner retains none for a period. It encodes
//! those again that a merge or a compaction has replaced.

use bytes::Bytes;
use tokio_util::sync::CancellationToken;
use vfq_certificate::{
    PeriodSegments, ProveError, ProverLimits, ScanCache, SpanRows, prove_statement,
};
use vfq_core::encoding::decode;
use vfq_core::keys::Signable;
use vfq_core::root::OwnerRoot;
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

/// Returns the certificate of each span, and then the row proof of each sample. `replies` must have
/// all that `listing` names.
pub fn prove_spans(
    context: &Context,
    state: &VerifiedOwnerState,
    listing: &Listing,
    replies: &Replies,
    cancellation: &CancellationToken,
) -> Result<Vec<Bytes>, CertificationError> {
    let (network, schema) = (state.catalog().network(), state.catalog().attributes());
    let mut scans = ScanCache::new(schema);
    let keys = context.identity.list_public_keys(state.record());
    let prove_span = |Span { roots, replies: digests }: &Span| {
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
            let segments = encode_appended_rows(store, &mut rows, &previous.body, &root.body)?;
            let summaries = Vec::from_iter(segments.iter().map(|segment| segment.summary.clone()));
            span_rows.push_root(&root.body, &summaries);
            appended.extend(segments);
        }
        let mut results = Vec::new();
        for reply in digests.iter().map(|digest| &replies[digest]) {
            results.extend(reply.results.iter().filter_map(|(scan, cells)| {
                Some((reply.owner_root, scans.prepare_scan(scan)?, &cells[..]))
            }));
        }
        let results = results.iter().map(|(root, scan, cells)| (*root, scan, *cells));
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
    };
    let prove_sample = |Sample { root, reply, scan }: &Sample| {
        let reply = &replies[reply];
        let is_signed = reply.owner_root == root.body.compute_digest(network)
            && reply.results.iter().any(|(signed_scan, _)| signed_scan == scan);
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
    };
    if listing.samples.len() > MAX_SAMPLE_COUNT {
        return Err(InvalidListing("it has too many samples"));
    }
    listing.spans.iter().map(prove_span).chain(listing.samples.iter().map(prove_sample)).collect()
}

/// Encodes the segments that `root` has appended to `previous`. A stored one may have the same
/// location and other content, and no commitment would show that.
fn encode_appended_rows(
    store: SegmentStore,
    rows: &mut PurgedRows,
    previous: &OwnerRoot,
    root: &OwnerRoot,
) -> Result<Vec<EncodedSegment>, CertificationError> {
    let (start, end) = (previous.count_appended_rows(), root.count_appended_rows());
    let purged_count = previous.counters.purged_count;
    if (previous.version + 1, previous.counters.retracted_count)
        != (root.version, root.counters.retracted_count)
        || start > end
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
    let row_counts =
        Layout::default().plan_append(end - start).into_iter().map(|it| it.end - it.start);
    let locations = rows.locate_segments(ListKind::Rows, start - purged_count, row_counts);
    let key = &store.context.identity.blinding_key;
    let segments =
        locations.iter().map(|location| rows.encode_segment(key, store.schema, location));
    Ok(segments.collect::<Result<_, _>>().map_err(OwnerError::from)?)
}
