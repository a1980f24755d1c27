//! The proof of a patient scan, and of a list of scans that has one.
//!
//! The prover commits to *witness tables*, in which a patient and a group, or a patient and a value,
//! occur at most once. Sums of fractions tie them to the rows, and the cells are a sum over one of
//! them. Read `plan`, `tables` and `terms`, in that order.

pub mod plan;
pub mod tables;
pub mod terms;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use self::plan::PatientPlan;
use self::terms::PatientStatement;
use crate::argument::equation::Equation;
use crate::error::{Result, VerifyError, require};
use crate::generators::EncodedPoint;
use crate::scan_plan::check_node_count;
use crate::scan_proof::{ScanClaim, ScanProof, check_total, read_proof, read_relations};

/// The proof of scans of which at least one counts patients.
#[derive(Default, Serialize, Deserialize)]
pub struct MixedProof {
    /// The scan proof of all other scans, or empty without one.
    pub others: Vec<u8>,
    /// One for each patient scan.
    pub patients: Vec<PatientProof>,
}

/// The proof of one patient scan.
#[derive(Default, Serialize, Deserialize)]
pub struct PatientProof {
    /// An encoded scan proof, with the trees, the marks and the arguments.
    pub rows: Vec<u8>,
    /// The commitment to the day offsets of each opened chunk, if the scan has a window.
    pub offsets: Vec<EncodedPoint>,
    /// The commitments to each witness table, by chunk and then by group.
    pub tables: Vec<Vec<EncodedPoint>>,
}

/// Returns the indexes of the patient scans, and those of the others.
pub fn partition_scans(scans: &[RowScan]) -> (Vec<usize>, Vec<usize>) {
    (0..scans.len()).partition(|&index| scans[index].patients.is_some())
}

/// Returns copies of the `items` with `indexes`.
pub fn select_items<T: Clone>(items: &[T], indexes: &[usize]) -> Vec<T> {
    indexes.iter().map(|&index| items[index].clone()).collect()
}

/// Reads a [`MixedProof`], and returns the equation that holds if it is valid.
pub fn read_mixed_proof(
    schema: &[Attribute],
    claim: &ScanClaim,
    task_count: usize,
) -> Result<Equation> {
    check_node_count(claim.scans)?;
    if claim.cells.len() != claim.scans.len() {
        return Err(VerifyError::InvalidCells);
    }
    let MixedProof { others, patients } = decode(claim.proof)?;
    let (patient_indexes, other_indexes) = partition_scans(claim.scans);
    require(
        patients.len() == patient_indexes.len() && others.is_empty() == other_indexes.is_empty(),
        "it does not have one proof for each patient scan, and one for any others",
    )?;
    let mut equation = Equation::default();
    if !other_indexes.is_empty() {
        let (scans, cells) =
            (select_items(claim.scans, &other_indexes), select_items(claim.cells, &other_indexes));
        let claim = ScanClaim { scans: &scans, cells: &cells, proof: &others, ..*claim };
        equation = read_proof(schema, &claim, task_count)?;
    }
    for (position, (index, proof)) in patient_indexes.into_iter().zip(&patients).enumerate() {
        // The size of a proof does not bound its cost, so an invalid one must fail early.
        if position > 0 {
            std::mem::take(&mut equation).verify()?;
        }
        let (rows, cells): (_, &Cells) = (ScanProof::decode(&proof.rows)?, &claim.cells[index]);
        let plan = PatientPlan::new(schema, &claim.scans[index], rows.list_groups())?;
        let statement = PatientStatement::new(&claim.context, &plan, cells, &rows, proof)?;
        let counts = [statement.arguments.len(), statement.count_pieces()];
        let (added, total) =
            read_relations(&rows.arguments, counts, task_count, |index, bytes| {
                statement.run_argument(index, Some(bytes), None)
            })?;
        check_total(&claim.context, std::slice::from_ref(cells), total, statement.total)?;
        equation = equation.add_equation(&added);
    }
    Ok(equation)
}
