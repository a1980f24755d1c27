//! Patient scans as an owner receives them, and their proofs.

use std::convert::Infallible;
use std::sync::LazyLock;

use vfq_core::encoding::{decode, encode};
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_files::fixtures::get_fixture_path;
use vfq_index::{RowIndex, Scratch};
use vfq_row_proof::{RootContext, ScanClaim, validate_scans, verify_scans};
use vfq_rows::RowBatch;

use crate::Target;

/// A scan with its cells and its proof.
type Proved = (RowScan, Cells, Vec<u8>);

/// The schema, the live rows, their root, a scan with every feature, and a plain one.
type Vector = (Vec<Attribute>, RowBatch, RootContext, [Proved; 2]);

static VECTOR: LazyLock<Vector> = LazyLock::new(|| {
    decode(&std::fs::read(get_fixture_path("patient-proof.bin")).unwrap()).unwrap()
});

/// The index must give the true cells of any valid scan.
pub const PATIENT_SCAN: Target = Target {
    name: "patient_scan",
    build_seeds: || VECTOR.3.iter().map(|(scan, ..)| encode(scan)).collect(),
    check_input: |input| {
        let ((schema, rows, ..), scan): (_, RowScan) = (&*VECTOR, decode(input).ok()?);
        _ = validate_scans(schema, std::slice::from_ref(&scan));
        let (codec, mut expected) = (CellCodec::new(&scan, schema).ok()?, Cells::new());
        rows.add_to_cells(&scan, &mut expected);
        let Ok(index) = RowIndex::default().extend(schema, rows.row_count as u64, |_, visit| {
            visit(rows);
            Ok::<_, Infallible>(())
        });
        let mut output = Vec::new();
        index.evaluate(&scan, schema, usize::MAX, &mut Scratch::default(), &mut output).unwrap();
        assert_eq!(output, codec.encode_cells(&expected));
        Some(())
    },
};

/// A proof that verifies for the true cells does not verify for one more patient.
pub const PATIENT_PROOF: Target = Target {
    name: "patient_proof",
    build_seeds: || vec![VECTOR.3[1].2.clone()],
    check_input: |proof| {
        let (schema, _, context, [_, (scan, cells, _)]) = &*VECTOR;
        let (scans, mut cells) = (std::slice::from_ref(scan), [cells.clone()]);
        let verify = |cells: &[Cells]| {
            verify_scans(
                schema,
                &ScanClaim { context: *context, scans, scan_roots: &[], cells, proof },
            )
        };
        verify(&cells).ok()?;
        cells[0].values_mut().for_each(|cell| cell.measures[0].non_null_count += 1);
        assert!(verify(&cells).is_err());
        Some(())
    },
};
