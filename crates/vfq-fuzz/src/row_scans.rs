//! Row scans, which an owner evaluates, and their cells, which an analyst adds up.

use std::convert::Infallible;
use std::sync::LazyLock;

use vfq_core::encoding::{decode, encode};
use vfq_core::row_scan::{CellAccumulator, CellCodec, Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_index::{RowIndex, Scratch};
use vfq_plan::{Plan, bind_plan};
use vfq_sql::parse_query;

use crate::Target;
use crate::fixture::FIXTURE;

pub const ROW_SCAN: Target = Target { name: "row_scan", build_seeds, check_input };

const STATEMENTS: [&str; 3] = [
    "SELECT SUM(dispense_amount) FROM records WHERE age BETWEEN 18 AND 64 \
     GROUP BY DATE_TRUNC('year', service_date), sex",
    "SELECT COUNT(*) FROM records WHERE diagnosis_code LIKE 'E1%' OR drug_code = 'C10AA05' \
     GROUP BY LEFT(diagnosis_code, 3)",
    "SELECT COUNT(*) FROM records WHERE payer <> 'other' GROUP BY FLOOR(dispense_amount / 50) * 50",
];

static INDEX: LazyLock<RowIndex> = LazyLock::new(|| {
    let Ok(index) = RowIndex::default().extend(get_schema(), FIXTURE.root.row_count, |_, visit| {
        visit(&FIXTURE.rows);
        Ok::<_, Infallible>(())
    });
    index
});

fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |sql| {
        let query = parse_query(sql, get_schema()).unwrap();
        let plan = bind_plan(&query, &Plan::OnDemand, FIXTURE.registry.state()).unwrap();
        let scan = &plan.row_scans[0].scan;
        encode(&(scan, evaluate_scan(scan)))
    };
    STATEMENTS.map(build_seed).into()
}

/// The index must give the true cells of any valid scan, and accepted cells must be canonical.
fn check_input(input: &[u8]) -> Option<()> {
    let (scan, bytes): (RowScan, Vec<u8>) = decode(input).ok()?;
    let (codec, mut expected) = (CellCodec::new(&scan, get_schema()).ok()?, Cells::new());
    FIXTURE.rows.add_to_cells(&scan, &mut expected);
    assert_eq!(evaluate_scan(&scan), codec.encode_cells(&expected));

    let cells = codec.decode_cells(&bytes, INDEX.row_count());
    let added = CellAccumulator::new(codec.clone()).add_cells(0, &bytes, INDEX.row_count());
    assert_eq!(added.as_ref().err(), cells.as_ref().err());
    assert_eq!(codec.encode_cells(&cells.ok()?), bytes);
    Some(())
}

fn evaluate_scan(scan: &RowScan) -> Vec<u8> {
    let mut output = Vec::new();
    INDEX.evaluate(scan, get_schema(), usize::MAX, &mut Scratch::default(), &mut output).unwrap();
    output
}

fn get_schema() -> &'static [Attribute] {
    FIXTURE.registry.state().catalog().attributes()
}
