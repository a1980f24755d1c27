//! Everything that only an owner runs. An error here can make a certificate invalid, but never
//! makes a verifier accept one. All of it runs in variable time.
//!
//! `reduction` runs the sumcheck in passes over the rows. Each pass binds several small dimensions
//! (`joint_pass`) or some bits of one (`digit_pass`). `batch` loads the rows, and `jobs` and
//! `kernel` add up those that the unbound functions select.

mod batch;
mod date_counts;
mod digit_pass;
mod jobs;
mod joint_pass;
mod kernel;
mod reduction;
mod wide_sum;

use ark_ff::Field;
use vfq_core::encoding::encode;
use vfq_row_proof::row_sum::{RowOpening, RowSumProver};
use vfq_row_proof::{CommittedRows, Lists, SegmentSource};

use self::batch::BatchReader;
use self::reduction::Reduction;
use crate::certificate::{CERTIFICATE_VERSION, Certificate, SectionProof};
use crate::cost::PIECE_MEMORY_BYTES;
use crate::error::ProveError;
use crate::plan::Plan;
use crate::sections::Section;
use crate::statement::Statement;
use crate::sumcheck::Sumcheck;

type Result<T> = std::result::Result<T, ProveError>;

/// The encoded segments of a period. An owner keeps them until the period is attested, even if a
/// merge or a compaction has replaced them.
#[derive(Clone, Copy)]
pub struct PeriodSegments<'a> {
    /// The lists of the statement's first root.
    pub first_root: Lists<CommittedRows<'a>>,
    /// The bytes of each of the statement's appended segments.
    pub appended: &'a [&'a dyn SegmentSource],
}

/// Bounds the work of [`prove_statement`].
#[derive(Clone, Copy)]
pub struct ProverLimits<'a> {
    /// The most memory for a section's pieces, and for the rows and tables of its sumcheck. With
    /// less than 350 bytes a row, each pass reads some segments again. The statement, and then one
    /// part of the scan argument of up to 512 MiB, are not included.
    pub memory_bytes: usize,
    /// Polled between small steps. Once it holds, proving fails with [`ProveError::Cancelled`].
    pub is_cancelled: &'a (dyn Fn() -> bool + Sync),
}

impl Default for ProverLimits<'_> {
    fn default() -> Self {
        Self { memory_bytes: 3 << 29, is_cancelled: &|| false }
    }
}

impl ProverLimits<'_> {
    fn check_cancellation(&self) -> Result<()> {
        if (self.is_cancelled)() { Err(ProveError::Cancelled) } else { Ok(()) }
    }
}

/// Returns the certificate of `statement`. It works on the current `rayon` thread pool.
pub fn prove_statement(
    statement: &Statement,
    segments: PeriodSegments,
    limits: ProverLimits,
) -> Result<Vec<u8>> {
    let sections = statement.list_sections()?;
    let proofs = sections.iter().map(|section| prove_section(section, segments, limits));
    let proofs = proofs.collect::<Result<Vec<_>>>()?;
    let proofs = proofs.iter().map(|(opening, rounds, arguments)| SectionProof {
        opening: opening.clone(),
        rounds,
        arguments: arguments.iter().map(Vec::as_slice).collect(),
    });
    let certificate: Certificate = (CERTIFICATE_VERSION, proofs.collect());
    Ok(encode(&certificate))
}

/// Returns the fields of a [`SectionProof`].
fn prove_section(
    section: &Section,
    segments: PeriodSegments,
    limits: ProverLimits,
) -> Result<(RowOpening, Vec<u8>, Vec<Vec<u8>>)> {
    let PeriodSegments { first_root, appended } = segments;
    let mut rows =
        RowSumProver::new(section.get_scope(), first_root, appended, limits.is_cancelled)?;
    #[cfg_attr(not(test), expect(unused_mut))]
    let (mut plan, transcript) = Plan::new(section, &rows.rows, None)?;
    expose_to_tests!(VersionPieces(&mut plan.version_pieces));
    let mut sumcheck = Sumcheck::new(transcript, plan.version_totals.iter().sum());
    let piece_count: usize = plan.columns.iter().map(|column| column.piece_starts.len()).sum();
    let piece_bytes = (piece_count * PIECE_MEMORY_BYTES as usize).min(limits.memory_bytes / 2);
    let memory_bytes = limits.memory_bytes - piece_bytes;
    let reader = BatchReader::new(&plan, &rows, ProverLimits { memory_bytes, ..limits });
    let (eq_tables, row_total) = Reduction::new(&plan, reader, &mut sumcheck).bind_dimensions()?;

    let ([claim, blinding], term_value) = (sumcheck.opening, plan.evaluate_terms(&eq_tables));
    #[cfg_attr(not(test), expect(unused_mut))]
    let mut is_true = claim == term_value * row_total;
    expose_to_tests!(IsTrue(&mut is_true));
    if !is_true {
        return Err(ProveError::FalseCells);
    }
    let seed = sumcheck.finish().expect("the prover reads no message");
    #[cfg_attr(not(test), expect(unused_mut))]
    let mut sum = plan.build_row_sum(&eq_tables, seed);
    expose_to_tests!(RowSum(&mut sum, claim / (term_value * row_total)));
    let inverse = term_value.inverse().expect("a section has a term that is not zero");
    let arguments = rows.prove_sum(sum, blinding * inverse, limits.is_cancelled)?;
    Ok((rows.opening, sumcheck.transcript.output, arguments))
}
