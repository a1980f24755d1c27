//! Verification of row proofs against the owner roots of a verified state.

mod shared;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{
    CellCodec, CellError, Cells, PatientAggregate, PatientScan, RowScan, RowScanError,
};
use vfq_core::schema::{Attribute, Domain};
use vfq_core::state::{RegistryState, RootSummary};
use vfq_row_proof::{
    ProvedCells, RootContext, ScanClaim, VerifyError, verify_scan_batch, verify_scans,
};

pub use self::shared::{ProofVerifier, ReceivedProof, SharedProof, SharedScans, can_share_scan};
use crate::MAX_SCAN_GROUPS;
use crate::{VerifiedState, build_root_context};

/// An owner's cells for some scans, and the proof that its committed rows yield them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowProof {
    /// The encoded cells of each scan.
    pub cells: Vec<Bytes>,
    /// The argument for all of `cells`.
    pub argument: Bytes,
}

/// A row proof with the owner and the scans that it is supposed to be of.
#[derive(Debug, Clone)]
pub struct RowProofInput {
    /// The owner.
    pub owner: OwnerId,
    /// The scans.
    pub scans: Arc<[RowScan]>,
    /// The untrusted proof.
    pub proof: RowProof,
}

/// Cells that equal their scans on the rows of one logged owner root.
#[derive(Debug, Clone)]
pub struct VerifiedRowProof {
    input: RowProofInput,
    context: RootContext,
    root: Arc<Signed<OwnerRoot>>,
    root_digest: Hash,
    history: RowHistory,
    /// The shared proof that `input` is a part of, until [`Self::omit_other_scans`].
    shared_proof: Option<Arc<SharedProof>>,
}

/// What must stay the same for a later root to hold every row of an earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct RowHistory {
    reset_count: u32,
    retracted_count: u64,
}

/// The rows that an owner has appended since a row proof, and what it claims that they add.
#[derive(Debug, Clone)]
pub(crate) struct AppendedRows {
    pub row_count: u64,
    /// The cells of each scan of the proof.
    pub cells: Vec<Cells>,
}

/// The reason that a root does not belong to a state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RootError {
    #[error("the root of owner {owner} with version {version} is not the one in the state")]
    NotLogged { owner: OwnerId, version: u64 },
    #[error("the root of owner {owner} with version {version} has an invalid signature")]
    InvalidSignature { owner: OwnerId, version: u64 },
}

/// The reason that a row proof is rejected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RowProofError {
    #[error("the owner has no root with a row commitment")]
    NoCommitment,
    #[error("the proof has the cells of {actual} scans, expected {expected}")]
    ScanCount { expected: usize, actual: usize },
    #[error("the shared proof exceeds its limits or lacks a requested scan")]
    InvalidSharing,
    #[error(transparent)]
    Root(#[from] RootError),
    #[error(transparent)]
    Scan(#[from] RowScanError),
    #[error(transparent)]
    Cells(#[from] CellError),
    #[error(transparent)]
    Argument(#[from] VerifyError),
}

/// Verifies each of `inputs` against the root that `state` holds for its owner. A batch shares most
/// of the cost. [`verify_scan_batch`] describes `task_count`.
pub fn verify_row_proofs(
    state: &VerifiedState,
    inputs: Vec<RowProofInput>,
    task_count: usize,
) -> Vec<Result<VerifiedRowProof, RowProofError>> {
    let decode_with_held_root = |input: RowProofInput| {
        let root = state.get_owner(input.owner).and_then(|record| record.root.clone());
        decode_input(state, input, root.ok_or(RowProofError::NoCommitment)?.into())
    };
    let decoded = Vec::from_iter(inputs.into_iter().map(decode_with_held_root));
    let claims = decoded.iter().flatten().map(|(proof, cells)| ScanClaim {
        context: proof.context,
        scans: &proof.input.scans,
        scan_roots: &[],
        cells,
        proof: &proof.input.proof.argument,
    });
    let results =
        verify_scan_batch(state.catalog().attributes(), &Vec::from_iter(claims), task_count);
    let mut results = results.into_iter();
    let accept_proof = |decoded: Result<_, RowProofError>| {
        let (proof, _) = decoded?;
        results.next().expect("each claim has a result")?;
        Ok(proof)
    };
    decoded.into_iter().map(accept_proof).collect()
}

impl RowProof {
    /// Encodes the prover's result for the valid `scans`.
    pub fn new(scans: &[RowScan], schema: &[Attribute], proved: ProvedCells) -> Self {
        let cells = scans.iter().zip(&proved.cells).map(|(scan, cells)| {
            CellCodec::new(scan, schema).expect("the scan is valid").encode_cells(cells).into()
        });
        Self { cells: cells.collect(), argument: proved.proof.into() }
    }

    /// Verifies the proof by itself, and returns the cells of each of `scans`.
    pub fn verify(
        &self,
        context: RootContext,
        scans: &[RowScan],
        schema: &[Attribute],
    ) -> Result<Vec<Cells>, RowProofError> {
        let cells = self.decode_cells(scans, schema, context.row_count)?;
        verify_scans(
            schema,
            &ScanClaim { context, scans, scan_roots: &[], cells: &cells, proof: &self.argument },
        )?;
        Ok(cells)
    }

    /// Returns the unverified cells of each of `scans`.
    pub(crate) fn decode_cells(
        &self,
        scans: &[RowScan],
        schema: &[Attribute],
        row_count: u64,
    ) -> Result<Vec<Cells>, RowProofError> {
        let (expected, actual) = (scans.len(), self.cells.len());
        if actual != expected {
            return Err(RowProofError::ScanCount { expected, actual });
        }
        (scans.iter().zip(&self.cells))
            .map(|(scan, bytes)| decode_scan_cells(scan, bytes, schema, row_count))
            .collect()
    }

    /// Returns the size of the cells and the argument.
    pub fn size_bytes(&self) -> usize {
        self.cells.iter().chain([&self.argument]).map(Bytes::len).sum()
    }
}

impl VerifiedRowProof {
    /// Returns the owner, the scans and the proof.
    pub fn input(&self) -> &RowProofInput {
        &self.input
    }

    /// Returns the root that the proof is of.
    pub fn root(&self) -> &Signed<OwnerRoot> {
        &self.root
    }

    /// Returns the proved cells of each scan. `schema` must be that of the proof's network.
    pub fn read_cells(&self, schema: &[Attribute]) -> Vec<Cells> {
        let cells = decode_cells(&self.input, schema, self.context.row_count);
        cells.expect("the same cells were accepted before")
    }

    /// Returns whether the proof is of the root that its owner has in `state`.
    pub fn is_current(&self, state: &RegistryState) -> bool {
        let owner = self.input.owner;
        find_root(state, owner).is_some_and(|(_, history)| history == self.history)
            && state.get_root_digest(owner) == Some(self.root_digest)
    }

    /// Subtracts the proved cells from the `claimed` cells of each scan. Returns `None` unless the
    /// rows that the owner has appended up to `state` can yield the difference, and it has
    /// retracted none. `uses_record_counts` takes an index of `claimed`, and returns whether the
    /// result depends on the record counts of that scan.
    pub(crate) fn subtract_from_claim(
        &self,
        claimed: &[Cells],
        state: &RegistryState,
        uses_record_counts: impl Fn(usize) -> bool,
    ) -> Option<AppendedRows> {
        let (root, _) = find_root(state, self.input.owner).filter(|(_, history)| {
            (state.network(), *history) == (self.context.network, self.history)
                && claimed.len() == self.input.scans.len()
        })?;
        let row_count = root.row_count.checked_sub(self.context.row_count)?;
        let schema = state.catalog().attributes();
        let pairs = self.read_cells(schema).into_iter().zip(claimed).enumerate();
        let cells = self.input.scans.iter().zip(pairs).map(|(scan, (index, (proved, claimed)))| {
            if let Some(patients) = &scan.patients
                && patients.list_filters().next().is_some()
            {
                let (can_shrink, uses_records) =
                    (can_lose_members(patients), uses_record_counts(index));
                return compare_cohort_cells(claimed, &proved, row_count, can_shrink, uses_records);
            }
            subtract_cells(scan, schema, claimed, &proved)
                .filter(|cells| cells.values().map(|cell| cell.count).sum::<u64>() <= row_count)
        });
        Some(AppendedRows { row_count, cells: cells.collect::<Option<_>>()? })
    }
}

fn find_root(state: &RegistryState, owner: OwnerId) -> Option<(RootSummary, RowHistory)> {
    let record = state.get_owner(owner)?;
    let root = record.current_summary()?;
    let history =
        RowHistory { reset_count: record.reset_count, retracted_count: root.retracted_count };
    Some((root, history))
}

/// Returns the proof that `input` is if its argument holds, and its cells.
fn decode_input(
    state: &VerifiedState,
    input: RowProofInput,
    root: Arc<Signed<OwnerRoot>>,
) -> Result<(VerifiedRowProof, Vec<Cells>), RowProofError> {
    let (_, history) = find_root(state, input.owner).ok_or(RowProofError::NoCommitment)?;
    let owner = input.owner;
    if root.body.owner != owner {
        return Err(RootError::NotLogged { owner, version: root.body.version }.into());
    }
    state.verify_root(&root)?;
    let context =
        build_root_context(state.network(), &root.body).ok_or(RowProofError::NoCommitment)?;
    let root_digest = state.get_root_digest(owner).expect("the owner has a root");
    let cells = decode_cells(&input, state.catalog().attributes(), context.row_count)?;
    Ok((VerifiedRowProof { input, context, root, root_digest, history, shared_proof: None }, cells))
}

fn decode_cells(
    RowProofInput { scans, proof, .. }: &RowProofInput,
    schema: &[Attribute],
    row_count: u64,
) -> Result<Vec<Cells>, RowProofError> {
    proof.decode_cells(scans, schema, row_count)
}

pub(crate) fn decode_scan_cells(
    scan: &RowScan,
    bytes: &[u8],
    schema: &[Attribute],
    row_count: u64,
) -> Result<Cells, RowProofError> {
    let codec = CellCodec::new(scan, schema)?.with_max_cell_count(MAX_SCAN_GROUPS);
    Ok(codec.decode_cells(bytes, row_count)?)
}

/// Returns `false` only if no appended row can remove a patient from a cell: without windows and
/// groups of patients, and with only lower bounds on counts.
fn can_lose_members(patients: &PatientScan) -> bool {
    let mut can_shrink = patients.index_filter.is_some() || !patients.groups.is_empty();
    patients.cohort.visit_sets(&mut |id, set| {
        can_shrink |= matches!(patients.subqueries[id.index()].aggregate, PatientAggregate::Sum(_))
            || set.ranges().any(|(_, end)| end.is_some());
    });
    can_shrink
}

/// Returns the absolute differences between the cells of a cohort, unless `appended_count` rows
/// cannot cause them. Each of those can add, move or remove one patient, with any number of rows.
///
/// If `can_shrink`, `later` may be false although it repeats `earlier`. So a difference also
/// includes the claimed patients that those rows could have removed. One of them can have nearly
/// all records of its cell, so if `uses_records`, it also includes all claimed records.
fn compare_cohort_cells(
    later: &Cells,
    earlier: &Cells,
    appended_count: u64,
    can_shrink: bool,
    uses_records: bool,
) -> Option<Cells> {
    let mut differences = Cells::new();
    for key in later.keys().chain(earlier.keys()) {
        let get_counts = |cells: &Cells| {
            cells.get(key).map_or([0, 0], |cell| [cell.count, cell.measures[0].non_null_count])
        };
        let [new, old] = [later, earlier].map(get_counts);
        let [count, non_null_count] = [0, 1].map(|index| new[index].abs_diff(old[index]));
        if non_null_count > appended_count || count > 0 && appended_count == 0 {
            return None;
        }
        let removable_count = if can_shrink { appended_count } else { 0 };
        let count = if uses_records && removable_count > 0 { count.max(new[0]) } else { count };
        let proved_count = old[1].saturating_sub(removable_count);
        let non_null_count = non_null_count.max(new[1].saturating_sub(proved_count));
        let measures = [MeasureTotal { non_null_count, sum: 0 }][..].into();
        differences.insert(key.clone(), Aggregate { count: count.max(non_null_count), measures });
    }
    differences.retain(|_, cell| cell.count > 0);
    Some(differences)
}

/// Returns the cells of the valid rows that turn `earlier` into `later`, if any rows can.
fn subtract_cells(
    scan: &RowScan,
    schema: &[Attribute],
    later: &Cells,
    earlier: &Cells,
) -> Option<Cells> {
    let (empty, mut difference) = (Aggregate::zero(scan.measures.len()), Cells::new());
    for (key, new) in later {
        let old = earlier.get(key).unwrap_or(&empty);
        let mut cell = Aggregate { count: new.count.checked_sub(old.count)?, ..Aggregate::zero(0) };
        for ((new, old), id) in new.measures.iter().zip(&old.measures).zip(&scan.measures) {
            let (min, max) = match schema[id.index()].value_type.domain() {
                _ if scan.patients.is_some() => (0, 0),
                Domain::Integers { min, max } => (min, max),
                _ => unreachable!("a valid scan has only numeric measures"),
            };
            let non_null_count = new.non_null_count.checked_sub(old.non_null_count)?;
            let [min, max] = [min, max].map(|bound| i128::from(bound) * i128::from(non_null_count));
            let sum = new.sum - old.sum;
            if non_null_count > cell.count || !(min..=max).contains(&sum) {
                return None;
            }
            cell.measures.push(MeasureTotal { non_null_count, sum });
        }
        if cell.count > 0 {
            difference.insert(key.clone(), cell);
        }
    }
    earlier.keys().all(|key| later.contains_key(key)).then_some(difference)
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::{DISPENSE_AMOUNT, build_base_schema};
    use vfq_core::ids::AttributeId;
    use vfq_core::level::Level;
    use vfq_core::predicate::Predicate;
    use vfq_core::row_scan::{Partition, PatientSubquery, RowGrouping, Window};
    use vfq_core::schema::ValueType;
    use vfq_core::value_set::ValueSet;
    use vfq_replica::testing::{TestRegistry, derive_key};

    use super::*;

    #[test]
    fn decodes_at_most_max_scan_groups_cells() {
        let partition = Partition::Level(Level::Exact);
        let groups = vec![RowGrouping { attribute: DISPENSE_AMOUNT, partition }];
        let scan =
            RowScan { filter: Predicate::TRUE, groups, measures: Vec::new(), patients: None };
        let count_decoded_cells = |cell_count: usize| {
            let records = Vec::from_iter((0..cell_count as u64).flat_map(|key| [key, 1]));
            let (schema, mut bytes) = (build_base_schema(), Vec::new());
            CellCodec::new(&scan, &schema).unwrap().encode_records(&records, &mut bytes);
            assert!(bytes.len() < cell_count / 3);
            decode_scan_cells(&scan, &bytes, &schema, 100_000_000).map(|cells| cells.len())
        };
        assert_eq!(count_decoded_cells(MAX_SCAN_GROUPS), Ok(MAX_SCAN_GROUPS));
        assert_eq!(count_decoded_cells(MAX_SCAN_GROUPS + 1), Err(CellError::TooManyCells.into()));
    }

    fn build_patient_cells(cells: &[(i64, u64, u64)]) -> Cells {
        let create_cell = |&(key, count, non_null_count): &(i64, u64, u64)| {
            let measures = [MeasureTotal { non_null_count, sum: 0 }][..].into();
            (vec![key.into()], Aggregate { count, measures })
        };
        cells.iter().map(create_cell).collect()
    }

    #[test]
    fn appended_rows_add_at_most_one_patient_each() {
        let schema = [Attribute::new("patient_id", ValueType::PatientKey)];
        let scan = RowScan::new(Predicate::TRUE, Vec::new(), vec![AttributeId(0)]);
        let scan = RowScan { patients: Some(Default::default()), ..scan };
        let subtract = |count, patient_count| {
            let later = build_patient_cells(&[(0, count, patient_count)]);
            subtract_cells(&scan, &schema, &later, &build_patient_cells(&[(0, 30, 10)]))
        };
        assert_eq!(subtract(33, 12), Some(build_patient_cells(&[(0, 3, 2)])));
        assert_eq!([subtract(33, 14), subtract(33, 9), subtract(30, 11)], [None, None, None]);
    }

    #[test]
    fn appended_rows_can_move_or_remove_as_many_members_of_a_cohort() {
        let earlier = build_patient_cells(&[(0, 300, 10), (1, 40, 1), (2, 5, 5)]);
        let later = build_patient_cells(&[(0, 342, 12), (2, 5, 5)]);
        let expected = build_patient_cells(&[(0, 42, 4), (1, 40, 1), (2, 2, 2)]);
        assert_eq!(compare_cohort_cells(&later, &earlier, 2, true, false), Some(expected));
        let expected = build_patient_cells(&[(0, 42, 2), (1, 40, 1)]);
        assert_eq!(compare_cohort_cells(&later, &earlier, 2, false, false), Some(expected));
        assert_eq!(compare_cohort_cells(&later, &earlier, 1, true, false), None);
        assert_eq!(compare_cohort_cells(&earlier, &earlier, 0, true, false), Some(Cells::new()));
        let [more_rows, fewer_rows] = [6, 5].map(|count| build_patient_cells(&[(0, count, 5)]));
        assert_eq!(compare_cohort_cells(&more_rows, &fewer_rows, 0, true, false), None);
    }

    #[test]
    fn earlier_proof_omits_the_records_of_a_removable_member() {
        let cells = build_patient_cells(&[(0, 5_000, 2)]);
        let expected = build_patient_cells(&[(0, 5_000, 1)]);
        assert_eq!(compare_cohort_cells(&cells, &cells, 1, true, true), Some(expected));
        assert_eq!(compare_cohort_cells(&cells, &cells, 0, true, true), Some(Cells::new()));
        assert_eq!(compare_cohort_cells(&cells, &cells, 1, false, true), Some(Cells::new()));
    }

    /// The owner proves 1,200 members, appends 1,000 rows that may each remove one, and repeats the count.
    #[test]
    fn earlier_proof_omits_the_members_that_appended_rows_can_remove() {
        let (owner, index, key) = (OwnerId(0), AttributeId(0), AttributeId(9));
        let mut registry = TestRegistry::new(1);
        registry
            .announce_attribute(owner, Attribute::new("patient_id", ValueType::PatientKey))
            .unwrap();
        registry.publish_root(owner, 5_000).unwrap();
        let trust = crate::Trust::from_catalog(registry.state().catalog());
        let root = Arc::new(registry.state().get_owner(owner).unwrap().root.clone().unwrap());
        registry.seal(Vec::new());
        let update = registry.build_update(vfq_core::sync::SyncScope::Summary, 0);
        let state = VerifiedState::advance(&trust, None, &update).unwrap();
        registry.publish_root(owner, 6_000).unwrap();

        let create_cell = |count| Aggregate {
            count,
            measures: [MeasureTotal { non_null_count: count, sum: 0 }][..].into(),
        };
        let cells = vec![Cells::from([(Vec::new(), create_cell(1_200))])];
        let (none, some) = (ValueSet::single(0.into()), ValueSet::range(1.into(), None));
        let window = Some(Window { first_day: 0, last_day: 9 });
        for (set, window, aggregate, expected) in [
            (&some, None, PatientAggregate::Count, None),
            (&none, None, PatientAggregate::Count, Some(1_000)),
            (&some, window, PatientAggregate::Count, Some(1_000)),
            (&some, None, PatientAggregate::Sum(DISPENSE_AMOUNT), Some(1_000)),
        ] {
            let patients = PatientScan {
                subqueries: vec![PatientSubquery { filter: Predicate::TRUE, window, aggregate }],
                cohort: Predicate::In(index, set.clone()),
                index_filter: window.map(|_| Predicate::TRUE),
                ..Default::default()
            };
            let scan = RowScan::new(Predicate::TRUE, Vec::new(), vec![key]);
            let scans = [RowScan { patients: Some(patients.into()), ..scan }];
            let proved = ProvedCells { cells: cells.clone(), proof: Vec::new() };
            let proof = RowProof::new(&scans, state.catalog().attributes(), proved);
            let input = RowProofInput { owner, scans: scans.into(), proof };
            let (earlier, _) = decode_input(&state, input, root.clone()).unwrap();
            let get_unproved_cell = |uses_records| {
                let appended =
                    earlier.subtract_from_claim(&cells, registry.state(), |_| uses_records);
                appended.unwrap().cells.remove(0).into_values().next()
            };
            let expected = expected.map(create_cell);
            assert_eq!(get_unproved_cell(false), expected);
            assert_eq!(
                get_unproved_cell(true),
                expected.map(|cell| Aggregate { count: 1_200, ..cell })
            );
        }
    }

    /// The owner proves 10 rows, then replaces some, and claims that its count has not fallen.
    #[test]
    fn earlier_proof_carries_over_appends_but_not_retractions() {
        let owner = OwnerId(0);
        let scan = RowScan {
            filter: Predicate::TRUE,
            groups: Vec::new(),
            measures: Vec::new(),
            patients: None,
        };
        let cells = Cells::from([(Vec::new(), Aggregate { count: 10, ..Aggregate::zero(0) })]);
        let proved = ProvedCells { cells: vec![cells.clone()], proof: Vec::new() };
        let proof = RowProof::new(std::slice::from_ref(&scan), &build_base_schema(), proved);
        let input = RowProofInput { owner, scans: [scan].into(), proof };
        for (retracted_count, expected) in [(0, Some(3)), (2, None), (3, None)] {
            let mut registry = TestRegistry::new(1);
            registry.publish_root(owner, 10).unwrap();
            let trust = crate::Trust::from_catalog(registry.state().catalog());
            let root = registry.state().get_owner(owner).unwrap().root.clone().unwrap().into();
            registry.seal(Vec::new());
            let update = registry.build_update(vfq_core::sync::SyncScope::Summary, 0);
            let state = VerifiedState::advance(&trust, None, &update).unwrap();
            let (earlier, _) = decode_input(&state, input.clone(), root).unwrap();

            let (mut root, proof) = registry.build_root(owner, 13);
            root.row_count -= retracted_count;
            root.counters.retracted_count = retracted_count;
            let write = registry.sign_usable_root(root, proof, &derive_key("owner", 0));
            registry.submit(&write).unwrap();
            let appended =
                earlier
                    .subtract_from_claim(std::slice::from_ref(&cells), registry.state(), |_| true);
            assert_eq!(appended.map(|appended| appended.row_count), expected);
        }
    }
}
