//! Scan proofs and transition proofs of one small owner.

use std::sync::LazyLock;

use vfq_core::base_schema::{AGE, build_base_schema};
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_row_proof::*;
use vfq_sim::data::{Dataset, DatasetConfig};

use crate::Target;

/// A proof that verifies for the true cells does not verify for others.
pub const SCAN_PROOF: Target = Target {
    name: "scan_proof",
    build_seeds: || vec![OWNER.proved.proof.clone()],
    check_input: |proof| {
        let (schema, mut false_cells) = (build_base_schema(), OWNER.proved.cells.clone());
        let claim = ScanClaim {
            context: OWNER.old,
            scans: &OWNER.scans,
            cells: &OWNER.proved.cells,
            proof,
        };
        verify_scans(&schema, &claim).ok()?;
        false_cells[0].values_mut().for_each(|cell| cell.count += 1);
        assert!(verify_scans(&schema, &ScanClaim { cells: &false_cells, ..claim }).is_err());
        Some(())
    },
};

/// A proof that verifies from the true old root does not verify without it.
pub const TRANSITION_PROOF: Target = Target {
    name: "transition_proof",
    build_seeds: || vec![OWNER.transition.clone()],
    check_input: |proof| {
        verify_transition(&OWNER.new, Some((OWNER.old.commitment, OWNER.old.row_count)), proof)
            .ok()?;
        assert!(verify_transition(&OWNER.new, None, proof).is_err());
        Some(())
    },
};

/// An owner of two segments, whose next version merges them and appends a third.
struct Owner {
    old: RootContext,
    new: RootContext,
    scans: [RowScan; 1],
    proved: ProvedCells,
    transition: Vec<u8>,
}

static OWNER: LazyLock<Owner> = LazyLock::new(|| {
    let (network, owner, schema) = (NetworkId(Hash::ZERO), OwnerId(0), build_base_schema());
    let config = DatasetConfig { min_rows: 9, max_rows: 9, ..DatasetConfig::default() };
    let (data, key) =
        (Dataset::new(config).unwrap().owner(owner), BlindingKey::derive(&[0; 32], network, owner));
    let [first, second, merged, third] =
        [0..3, 3..6, 0..6, 6..9].map(|range| seal_segment(&key, &schema, &data, range).unwrap());
    let layouts = [[&first, &second], [&merged, &third]].map(|segments| Layout {
        segments: segments.map(|segment| segment.summary.clone()).into(),
    });
    let [old, new] = layouts.each_ref().map(|layout| {
        let (row_count, commitment) = (layout.row_count(), layout.compute_commitment());
        RootContext { network, owner, version: row_count, row_count, commitment }
    });
    let rows = CommittedRows { layout: &layouts[0], sources: &[&first, &second] };
    let scans = [RowScan { filter: Predicate::TRUE, groups: Vec::new(), measures: vec![AGE] }];
    let proved = prove_scans(&old, &schema, rows, &scans).unwrap();
    let merge = prove_merge(network, owner, rows, 0..2, &merged).unwrap();
    let transition = encode_transition(rows.layout, Some(&merge), &[third.summary]);
    Owner { old, new, scans, proved, transition }
});
