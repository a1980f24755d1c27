//! Tells the protocol's limits on row proofs from the failures of owners.

use vfq_core::encoding::count_encoded_bytes;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_protocol::row_proofs::{MAX_PROVED_CELLS_BYTES, MAX_PROVED_SCAN_BYTES, MAX_PROVED_SCANS};
use vfq_row_proof::validate_scans;
use vfq_verify::answer::CommittedAnswer;
use vfq_verify::fraud::bound_reply_bytes;

use crate::QueryError;
use crate::checks::QueryReports;

/// Fails if coordinators or owners would refuse a request for `scans`.
pub(super) fn check_request_size(scans: &[RowScan]) -> Result<(), QueryError> {
    check_limit("scan count", scans.len(), MAX_PROVED_SCANS)?;
    check_limit("size of the scans in bytes", count_encoded_bytes(&scans), MAX_PROVED_SCAN_BYTES)
}

/// Fails if no owner can prove `scans`, whatever its rows.
pub(super) fn check_circuit_limits(
    schema: &[Attribute],
    scans: &[RowScan],
) -> Result<(), QueryError> {
    validate_scans(schema, scans).map_err(|error| QueryError::ProofLimit(error.to_string()))
}

/// Fails if an honest owner with the rows and the claims of `owner` may be unable to prove `scans`.
pub(super) async fn check_proof_limits(
    reports: &QueryReports<'_>,
    answer: &CommittedAnswer,
    owner: OwnerId,
    scans: &[RowScan],
) -> Result<(), QueryError> {
    let (catalog, trust) = (answer.state().current_catalog(), reports.session.trust());
    let claims = reports.fetch_claims(answer.list_logged_cells(owner)).await;
    let Some(root) = claims.first().map(|claim| &claim.root.signed.body) else { return Ok(()) };
    let Some(commitment) = &root.row_commitment else { return Ok(()) };
    let cells = Vec::from_iter(scans.iter().map(|scan| {
        let claim = claims.iter().find(|claim| claim.scan() == scan);
        let claim = claim.and_then(|claim| claim.verify(trust, catalog).ok());
        claim.map(|claim| claim.cells().clone()).unwrap_or_default()
    }));
    let segments = [&*commitment.segment_row_counts, &root.retraction_segment_row_counts];
    let size_bytes = bound_reply_bytes(catalog.attributes(), scans, &cells, root.into(), segments)
        .map_err(|error| QueryError::ProofLimit(error.to_string()))?;
    let subject = format!("possible size in bytes of the proof of owner {owner}");
    check_limit(&subject, size_bytes as usize, MAX_PROVED_CELLS_BYTES)
}

fn check_limit(subject: &str, value: usize, limit: usize) -> Result<(), QueryError> {
    if value <= limit {
        return Ok(());
    }
    Err(QueryError::ProofLimit(format!(
        "the {subject} is {value}, above the limit of {limit}; use fewer codes, groups or columns"
    )))
}
