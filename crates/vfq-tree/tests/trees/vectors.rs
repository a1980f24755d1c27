//! Fixed vectors, which fail if a stored or hashed format changes.

use vfq_core::base_schema::{
    AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;
use vfq_rows::{Column, RowBatch};

use crate::support::{TestOwner, build_full_scan, build_view};

fn build_rows<const N: usize>(attributes: [AttributeId; N], rows: &[[Value; N]]) -> RowBatch {
    let schema = build_base_schema();
    let columns = attributes.into_iter().enumerate().map(|(index, id)| {
        let values = rows.iter().map(|row| row[index].clone());
        (id, Column::from_values(&schema[id.index()].value_type, values))
    });
    RowBatch { row_count: rows.len(), columns: columns.collect() }
}

/// Packs the digits in `bits`, least significant first.
fn pack_record(bits: &[&str]) -> Vec<u8> {
    let digits: Vec<_> = bits.concat().bytes().filter(u8::is_ascii_digit).collect();
    digits.chunks(8).map(|byte| byte.iter().rfold(0, |high, digit| high << 1 | digit & 1)).collect()
}

fn hash_node(parts: &[&[u8]]) -> [u8; 32] {
    let mut input = parts.concat();
    input.resize(input.len().next_multiple_of(64), 0);
    blake3::keyed_hash(b"vfq/aggregate-tree/v1\0\0\0\0\0\0\0\0\0\0\0", &input).into()
}

#[test]
fn small_tree_matches_the_specification() {
    let view = build_view(&[(SEX, Level::Exact)], &[], Predicate::TRUE);
    let rows = build_rows([SEX], &["F", "M", "F", "F", "M"].map(|sex| [sex.into()]));
    let owner = TestOwner::new(std::slice::from_ref(&view), rows);

    let view_record = pack_record(&["0"]);
    let leaf_record = pack_record(&[
        "0",           // A leaf.
        "1 100",       // Two keys.
        "10",          // The first key is 1.
        "0",           // No gaps.
        "1 1",         // The grid is dense, and full.
        "0010 10 000", // The counts minus 1, except the last: base 2, width 0, no excess bits.
    ]);
    assert_eq!(
        owner.prove_scan(&build_full_scan(&view)),
        [&view_record[..], &leaf_record].concat()
    );

    let totals = 5_u64.to_le_bytes();
    let leaf_hash = hash_node(&[&[0], &totals, &leaf_record]);
    let view_hash = hash_node(&[&[2], &view.digest.0, &leaf_hash, &totals, &view_record]);
    assert_eq!(owner.root.view_slots()[0].0, view_hash);
}

/// An owner reproduces its signed roots by replaying appends. So although verifiers accept any
/// shape, a change of shape is a change of the owner's storage format.
#[test]
fn builds_and_appends_give_the_recorded_shape() {
    // Appends mostly add to existing cells of the dense tree, and add new keys to the sparse one.
    let (dense, sparse) = (hash_grown_tree(900), hash_grown_tree(45_007));
    assert_eq!(dense, "8c0a1bf1ec067b6303289a21b26936ff4b60034bda647a38df0aafd086ee7ffd");
    assert_eq!(sparse, "34ca991b716da4088f9f08c5271a9ad8b17df6a84a324c6e6a6b98bf26432b84");
}

fn hash_grown_tree(day_count: i64) -> String {
    let dimensions =
        [(DIAGNOSIS_CODE, Level::Exact), (SERVICE_DATE, Level::Month), (AGE, Level::Bucket(10))];
    let views = [build_view(&dimensions, &[DISPENSE_AMOUNT], Predicate::TRUE)];
    let build_row = |index: i64| {
        let code = format!("E{:02}.{}", 99 / (1 + index % 37), index % 3);
        let amount =
            if index % 5 == 0 { Value::Null } else { (index * index % 9_973 - 500).into() };
        [code.as_str().into(), (index * 7 % day_count).into(), (index % 101).into(), amount]
    };
    let rows: Vec<_> = (0..12_000).map(build_row).collect();
    let attributes = [DIAGNOSIS_CODE, SERVICE_DATE, AGE, DISPENSE_AMOUNT];
    let mut owner = TestOwner::new(&views, build_rows(attributes, &rows[..10_000]));
    rows[10_000..].chunks(50).for_each(|rows| owner.append_rows(build_rows(attributes, rows)));
    owner.root.view_slots()[0].to_string()
}
