//! The memory of encoding. The test has a process of its own, since it measures the whole process.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::ops::Range;
use std::{fs, io};

use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, build_base_schema};
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_row_proof::{BlindingKey, encode_segment};
use vfq_rows::{Column, RowBatch, RowSource};

const ROW_COUNT: usize = 1 << 17;
const BATCH_ROW_COUNT: usize = 1 << 12;
/// Each of these attributes fills a column group. All groups together take 940 MB.
const CATEGORY_COUNT: usize = 100;
const CATEGORY: ValueType = ValueType::Category { values: None };

/// Rows in which the later attributes have a value first.
struct WideRows;

impl RowSource for WideRows {
    fn row_count(&self) -> u64 {
        ROW_COUNT as u64
    }

    fn scan_rows(
        &self,
        _: Range<u64>,
        _: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        let values =
            (0..BATCH_ROW_COUNT).map(|index| if index == 0 { "x".into() } else { Value::Null });
        let column = Column::from_values(&CATEGORY, values);
        for batch_index in 0..ROW_COUNT / BATCH_ROW_COUNT {
            let indexes = if batch_index == 0 { CATEGORY_COUNT / 2 } else { 0 }..CATEGORY_COUNT;
            let ids = indexes.map(|index| AttributeId((BASE_ATTRIBUTE_COUNT + index) as u32));
            let columns = ids.map(|id| (id, column.clone())).collect();
            visit(&RowBatch { row_count: BATCH_ROW_COUNT, columns });
        }
        Ok(())
    }
}

#[test]
fn memory_does_not_grow_with_the_column_groups() {
    rayon::ThreadPoolBuilder::new().num_threads(4).build_global().unwrap();
    let mut schema = build_base_schema();
    schema.extend(
        (0..CATEGORY_COUNT).map(|index| Attribute::new(&format!("kind_{index}"), CATEGORY)),
    );
    let key = BlindingKey::derive(&[1; 32], NetworkId(Hash([2; 32])), OwnerId(3));
    let summary = encode_segment(&key, &schema, &WideRows, 0..ROW_COUNT as u64).unwrap().summary;
    // The result of encoding all groups in one pass.
    assert_eq!(
        summary.digest.to_string(),
        "d49ab03b802ed6ea4bc80179ca24e44045a27f1077fe51aff19c97cc826939a6"
    );

    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_kilobytes: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
    assert!(peak_kilobytes < 700_000, "the peak is {peak_kilobytes} kB");
}
