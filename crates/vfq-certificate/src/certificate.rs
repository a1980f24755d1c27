//! The encoding of a certificate, and its verification.

use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_row_proof::row_sum::{ONE, OpenedRows, RowOpening, ZERO, build_eq_table, sum_multiples};

use crate::error::VerifyError;
use crate::plan::Plan;
use crate::sections::Section;
use crate::statement::Statement;
use crate::sumcheck::Sumcheck;

/// Version 0 had other marks, and no appended retractions.
pub const CERTIFICATE_VERSION: u32 = 1;

/// [`CERTIFICATE_VERSION`], and the proof of each section.
pub type Certificate<'a> = (u32, Vec<SectionProof<'a>>);

#[derive(Serialize, Deserialize)]
pub struct SectionProof<'a> {
    pub opening: RowOpening,
    /// The messages of the sumcheck.
    pub rounds: &'a [u8],
    /// The arguments of the row sum.
    pub arguments: Vec<&'a [u8]>,
}

/// Accepts `certificate` only if every result of `statement` is exact. It runs on the calling
/// thread. The statement's root and segments must come from verified transitions.
pub fn verify_certificate(statement: &Statement, certificate: &[u8]) -> Result<(), VerifyError> {
    let (version, proofs): Certificate = decode(certificate).map_err(|_| VerifyError::Malformed)?;
    let sections = statement.list_sections()?;
    if version != CERTIFICATE_VERSION || proofs.len() != sections.len() {
        return Err(VerifyError::Malformed);
    }
    sections.iter().zip(&proofs).try_for_each(|(section, proof)| verify_section(section, proof))
}

fn verify_section(section: &Section, proof: &SectionProof) -> Result<(), VerifyError> {
    let rows = OpenedRows::new(section.get_scope(), &proof.opening)?;
    let (plan, transcript) = Plan::new(section, &rows, Some(proof.rounds))?;
    let mut sumcheck = Sumcheck::new(transcript, plan.version_totals.iter().sum());
    let mut eq_tables = Vec::new();
    for bit_count in plan.list_bit_counts() {
        let point = (0..bit_count).map(|_| sumcheck.exchange_round(None));
        eq_tables.push(build_eq_table(ONE, &point.collect::<Result<Vec<_>, _>>()?));
    }
    let (seed, term_value) = (sumcheck.finish()?, plan.evaluate_terms(&eq_tables));
    let row_total = rows.verify_sum(plan.build_row_sum(&eq_tables, seed), &proof.arguments)?;
    // With a factor of zero, the claim would say nothing about the rows or their marks.
    if term_value == ZERO || sum_multiples([(term_value, &row_total)]) != sumcheck.claim {
        return Err(VerifyError::TotalMismatch);
    }
    Ok(())
}
