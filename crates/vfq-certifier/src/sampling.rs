//! Selects the uncovered results that an owner must prove with its certificates, and verifies those
//! row proofs.
//!
//! The selection derives from the log's root at the period's close. So all certifiers make the same
//! one, and no owner knows it while it can still add a result.

use vfq_core::encoding::decode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::Catalog;
use vfq_protocol::certification::{MAX_SAMPLE_COUNT, Sample};
use vfq_row_proof::bound_proving_cost_us;
use vfq_verify::build_root_context;
use vfq_verify::fraud::bound_reply_bytes;
use vfq_verify::row_proof::RowProof;

/// The candidates with the lowest ranks that are considered.
pub const MAX_CANDIDATE_COUNT: usize = 64;
/// The largest row proof that a sample may need. All of them fit an upload.
const MAX_PROOF_BYTES: u64 = 32 << 20;
/// The most CPU time that one sample may need is the period divided by this. A shorter period
/// counts as [`MIN_PERIOD_MS`].
const SAMPLE_COST_DIVISOR: u64 = 2;
/// No sample is added once the others need the period divided by this.
const TOTAL_COST_DIVISOR: u64 = 10;
const MIN_PERIOD_MS: u64 = 10_000;

/// Returns the random rank of the result at `position` of `reply`.
pub fn compute_rank(log_root: &Hash, reply: &Hash, position: u32) -> Hash {
    hash_value("vfq/sample-rank/v1", &(log_root, reply, position))
}

/// The proving time that one owner's samples of one period may take. It keeps an analyst's costly
/// scans from making the owner overdue.
pub struct SampleBudget {
    schema: Vec<Attribute>,
    period_us: u64,
    costs_us: Vec<u64>,
}

impl SampleBudget {
    pub fn new(catalog: &Catalog) -> Self {
        let period_us = catalog.limits().period_ms.max(MIN_PERIOD_MS).saturating_mul(1_000);
        Self { schema: list_announced(catalog), period_us, costs_us: Vec::new() }
    }

    /// Adds the proof of `cells` for `scan` at `root`, and returns `true`, if that fits.
    pub fn add_sample(&mut self, root: &OwnerRoot, scan: &[u8], cells: &[u8]) -> bool {
        let has_room = self.costs_us.len() < MAX_SAMPLE_COUNT
            && self.costs_us.iter().sum::<u64>() < self.period_us / TOTAL_COST_DIVISOR;
        let cost_us = has_room.then(|| self.bound_cost_us(root, scan, cells)).flatten();
        let cost_us = cost_us.filter(|&cost_us| cost_us <= self.period_us / SAMPLE_COST_DIVISOR);
        self.costs_us.extend(cost_us);
        cost_us.is_some()
    }

    /// Returns `None` if an honest owner may be unable to deliver the proof.
    fn bound_cost_us(&self, root: &OwnerRoot, scan: &[u8], cells: &[u8]) -> Option<u64> {
        let (schema, scans) = (&self.schema, &[decode::<RowScan>(scan).ok()?]);
        let cells =
            CellCodec::new(&scans[0], schema).ok()?.decode_cells(cells, root.row_count).ok()?;
        vfq_row_proof::validate_scans(schema, scans).ok()?;
        let segments = [
            &*root.row_commitment.as_ref()?.segment_row_counts,
            &root.retraction_segment_row_counts,
        ];
        let size_bytes = bound_reply_bytes(schema, scans, &[cells], root.into(), segments).ok()?;
        (size_bytes <= MAX_PROOF_BYTES).then(|| bound_proving_cost_us(schema, scans, root))
    }
}

/// Returns whether `argument` shows that the signed `cells` are exact.
pub fn is_sample_proved(sample: &Sample, cells: &[u8], argument: &[u8], catalog: &Catalog) -> bool {
    let proof = RowProof { cells: vec![cells.to_vec().into()], argument: argument.to_vec().into() };
    let context = build_root_context(catalog.network(), &sample.root.body);
    let claim = context.zip(decode(&sample.scan).ok());
    claim.is_some_and(|(root, scan)| proof.verify(root, &[scan], &list_announced(catalog)).is_ok())
}

/// Returns the schema without the marks of retirements, which do not affect earlier results.
fn list_announced(catalog: &Catalog) -> Vec<Attribute> {
    catalog.attributes().iter().map(Attribute::to_announced).collect()
}
