//! The certificate of one small period, with a retraction and an append.

use std::sync::{Arc, LazyLock};

use vfq_certificate::*;
use vfq_core::base_schema::{AGE, build_base_schema};
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_row_proof::row_sum::AppendedSegment;
use vfq_row_proof::{
    BlindingKey, CommittedRows, Layout, ListKind, Lists, RootContext, encode_segment,
};
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig};

use crate::Target;

/// A certificate that verifies for the true cells does not verify for others.
pub const CERTIFICATE: Target = Target {
    name: "certificate",
    build_seeds: || vec![PERIOD.certificate.clone()],
    check_input: |certificate| {
        verify_certificate(&PERIOD.build_statement(&PERIOD.true_cells), certificate).ok()?;
        assert!(
            verify_certificate(&PERIOD.build_statement(&PERIOD.false_cells), certificate).is_err()
        );
        Some(())
    },
};

struct Period {
    first_root: RootContext,
    appended: [AppendedSegment; 1],
    scan: Arc<PreparedScan>,
    true_cells: Vec<u8>,
    false_cells: Vec<u8>,
    certificate: Vec<u8>,
}

impl Period {
    fn build_statement<'a>(&'a self, cells: &'a [u8]) -> Statement<'a> {
        let mut statement = Statement::new(0, self.first_root, &self.appended);
        statement.add_result(ScanResult { scan: &self.scan, version: 1, cells }).unwrap();
        statement
    }
}

static PERIOD: LazyLock<Period> = LazyLock::new(|| {
    let (network, owner, schema) = (NetworkId(Hash::ZERO), OwnerId(0), build_base_schema());
    let config = DatasetConfig { min_rows: 9, max_rows: 9, ..DatasetConfig::default() };
    let (data, key) =
        (Dataset::new(config).unwrap().owner(owner), BlindingKey::derive(&[0; 32], network, owner));
    let [rows, retractions, appended] =
        [0..6, 0..2, 6..9].map(|range| encode_segment(&key, &schema, &data, range).unwrap());
    let segments = Lists { rows, retractions };
    let layouts = segments.map(|segment| Layout { segments: vec![segment.summary.clone()] });
    let (row_count, commitment) = (layouts.row_count(), layouts.compute_commitment());

    let scan = RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: vec![AGE],
        patients: None,
    };
    let (codec, mut cells) = (CellCodec::new(&scan, &schema).unwrap(), Cells::new());
    data.scan_rows(2..9, None, &mut |rows| rows.add_to_cells(&scan, &mut cells)).unwrap();
    let true_cells = codec.encode_cells(&cells);
    cells.values_mut().for_each(|cell| cell.measures[0].sum += 1);
    let period = Period {
        first_root: RootContext { network, owner, version: 1, row_count, commitment },
        appended: [(ListKind::Rows, appended.summary.clone())],
        scan: ScanPreparer::new(&schema).prepare_scan(&scan).unwrap(),
        true_cells,
        false_cells: codec.encode_cells(&cells),
        certificate: Vec::new(),
    };
    let first_root = Lists {
        rows: CommittedRows { layout: &layouts.rows, sources: &[&segments.rows] },
        retractions: CommittedRows {
            layout: &layouts.retractions,
            sources: &[&segments.retractions],
        },
    };
    let segments = PeriodSegments { first_root, appended: &[&appended] };
    let statement = period.build_statement(&period.true_cells);
    let certificate = prove_statement(&statement, segments, ProverLimits::default()).unwrap();
    Period { certificate, ..period }
});
