//! Proves scans against the committed rows of one version, which need not be in memory.

use tokio_util::sync::CancellationToken;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_protocol::proofs::MissingReason;
use vfq_row_proof::{Allocation, Objective, OnPrefix, RootContext};
use vfq_store::CommittedRows;
use vfq_verify::VerifiedOwnerState;
use vfq_verify::row_proof::RowProof;

use crate::commitment::{Commitment, get_position};
use crate::context::Context;
use crate::error::OwnerError;
use crate::pins::LoadedPin;
use crate::segments::SegmentStore;
use crate::storage::commitment_history::find_commitment;

/// Returns the proof of `scans` at `version`, whose `root` an analyst may supply. After a
/// damaged segment it starts again, and calls `on_prefix` with other bytes.
pub fn prove_version<Guard>(
    context: &Context,
    state: &VerifiedOwnerState,
    (version, pin): (u64, Option<&LoadedPin>),
    root: Option<Signed<OwnerRoot>>,
    (scans, scan_roots, objective): (&[RowScan], &[RootContext], Objective),
    (cancellation, on_prefix): (&CancellationToken, OnPrefix),
    reserve_memory: impl Fn(Allocation) -> Guard + Sync,
) -> Result<Result<RowProof, MissingReason>, OwnerError> {
    let commitment = match pin {
        Some(pin) => Commitment::from_root(&pin.version.root),
        None => get_commitment(context, version, state.record().reset_count)?,
    };
    let commitment = match (commitment, root) {
        (None, Some(root)) if root.body.version == version => {
            recover_commitment(context, state, root)?
        }
        (commitment, _) => commitment,
    };
    let commitment = match commitment {
        // Erasure spares the rows of a pin.
        Some(commitment) if pin.is_some() || !is_erased(context, &commitment)? => commitment,
        _ => return Ok(Err(MissingReason::UnknownVersion)),
    };
    let (network, owner, schema) =
        (state.catalog().network(), state.record().id(), state.catalog().attributes());
    let store = SegmentStore { context, schema, cancellation, pin: pin.map(|pin| &pin.segments) };
    let row_count = commitment.get_position().count_live_rows();
    let root =
        RootContext { network, owner, version, row_count, commitment: commitment.get_hash() };
    let proved = store.read_segments(
        &commitment,
        |_, _| true,
        |lists| {
            let is_cancelled = || cancellation.is_cancelled();
            lists.prove_shared_scans(
                &root,
                schema,
                (scans, scan_roots),
                objective,
                (is_cancelled, on_prefix),
                &reserve_memory,
            )
        },
    );
    if matches!(proved, Err(OwnerError::RowCommitmentMismatch))
        && has_erased_rows(context, &commitment, commitment.purged_count)?
    {
        return Ok(Err(MissingReason::UnknownVersion));
    }
    Ok(Ok(RowProof::new(scans, schema, proved?)))
}

/// Returns whether a live row of `commitment` has been erased. After a reset, a root can hold erased
/// rows as NULL together with their retractions, so only its encoding tells whether it needs those.
pub fn is_erased(context: &Context, commitment: &Commitment) -> Result<bool, OwnerError> {
    has_erased_rows(context, commitment, commitment.get_position().retracted_count)
}

/// Returns whether a row of `commitment` has been erased, apart from the first `purged_count` retractions.
fn has_erased_rows(
    context: &Context,
    commitment: &Commitment,
    purged_count: u64,
) -> Result<bool, OwnerError> {
    let appended_count = commitment.get_position().appended_count;
    let rows = context.access_rows(|store| store.create_snapshot());
    Ok(rows.has_erased_rows(CommittedRows { appended_count, purged_count })?)
}

fn get_commitment(
    context: &Context,
    version: u64,
    reset_count: u32,
) -> Result<Option<Commitment>, OwnerError> {
    let served = context.handler.served.read().get_version(version).cloned();
    match served.filter(|served| served.reset_count == reset_count) {
        Some(served) => Ok(Commitment::from_root(&served.root)),
        None => Ok(find_commitment(&context.config.data_directory, version, reset_count)?),
    }
}

/// Returns the commitment of an analyst's `root`, if this owner has signed that over a prefix of its
/// logged rows.
fn recover_commitment(
    context: &Context,
    state: &VerifiedOwnerState,
    root: Signed<OwnerRoot>,
) -> Result<Option<Commitment>, OwnerError> {
    let (record, position) = (state.record(), get_position(&root.body));
    let keys = context.identity.list_public_keys(record);
    if !record.current_root().is_some_and(|logged| get_position(logged).covers(position))
        || !keys.iter().any(|key| root.verify(state.catalog().network(), key).is_ok())
    {
        return Ok(None);
    }
    let row_log = context.access_rows(|store| store.read_row_log(0..position.appended_count))?;
    let commitment = Commitment::from_root(&root.body);
    let Some(commitment) = commitment.filter(|_| row_log.root() == root.body.row_log_root) else {
        return Ok(None);
    };
    // The root can have any age, so an analyst must not make the owner encode it in vain.
    let is_compacted = record
        .current_root()
        .is_some_and(|logged| commitment.purged_count < logged.counters.purged_count);
    let is_erased = is_compacted && has_erased_rows(context, &commitment, commitment.purged_count)?;
    Ok((!is_erased).then_some(commitment))
}
