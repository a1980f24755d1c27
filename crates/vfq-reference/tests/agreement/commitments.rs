//! Mutated cells that an owner has committed, so that only the decoders can reject them.

use rand::Rng;
use rand::seq::IndexedRandom;
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, PAYER};
use vfq_core::encoding::encode;
use vfq_core::ids::AttributeId;
use vfq_core::ids::OwnerId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{CellCodec, Cells, Partition, RowGrouping, RowScan};
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_reference::steps::decode_cells;

use crate::mutate_byte;
use crate::mutations::run_seeded_cases;
use crate::network::NETWORK;
use crate::valid_answers::plan_statements;

/// It has few rows, because a mutation of short cells is more often well formed.
const OWNER: OwnerId = OwnerId(5);

#[test]
fn mutated_cells_get_equal_outcomes_and_values() {
    let scans = plan_statements().flat_map(|other| NETWORK.bind_statement(&other).row_scans);
    let inputs = scans.map(|bound| (NETWORK.encode_cells(OWNER, &bound.scan), bound.scan));
    let inputs = Vec::from_iter(inputs);
    run_seeded_cases(20_000, |random, case| {
        let (mut bytes, scan) = inputs.choose(random).unwrap().clone();
        mutate_bytes(&mut bytes, random);
        let row_count = *[80, 900_000_000].choose(random).unwrap();
        compare_on_cells(&bytes, &scan, row_count, case).is_some()
    });
}

#[test]
fn cells_of_every_shape_and_density_have_one_encoding() {
    run_seeded_cases(3_000, |random, case| {
        let (scan, cells) = generate_cells(random);
        let mut bytes = CellCodec::new(&scan, NETWORK.schema()).unwrap().encode_cells(&cells);
        assert_eq!(compare_on_cells(&bytes, &scan, 900_000_000, case), Some(cells), "{case}");
        mutate_bytes(&mut bytes, random);
        compare_on_cells(&bytes, &scan, 900_000_000, case).is_some()
    });
}

/// Checks that both decoders agree on `bytes`, and that their cells have no other encoding.
fn compare_on_cells(bytes: &[u8], scan: &RowScan, row_count: u64, case: &str) -> Option<Cells> {
    let codec = CellCodec::new(scan, NETWORK.schema()).unwrap();
    let fast = codec.decode_cells(bytes, row_count);
    let reference = decode_cells(bytes, scan, NETWORK.schema(), row_count);
    let are_equal = fast.as_ref().ok().map(encode) == reference.as_ref().ok().map(encode);
    assert!(are_equal, "{case}: {fast:?}, but {reference:?}");
    fast.ok().inspect(|cells| assert_eq!(codec.encode_cells(cells), bytes, "{case}"))
}

fn generate_cells(random: &mut impl Rng) -> (RowScan, Cells) {
    let get_domain = |id: AttributeId| NETWORK.schema()[id.index()].value_type.domain();
    let attributes = (0..=PAYER.0).map(AttributeId).filter(|_| random.random_bool(0.25));
    let partition = || Partition::Level(Level::Exact);
    let groups =
        attributes.map(|attribute| RowGrouping { attribute, partition: partition() }).collect();
    let measures = [DISPENSE_AMOUNT, AGE].into_iter().filter(|_| random.random_bool(0.3)).collect();
    let (scan, mut cells) =
        (RowScan { filter: Predicate::TRUE, groups, measures, patients: None }, Cells::new());
    let (spread, max_count) = (1 << random.random_range(0..8), 1 << random.random_range(0..24));
    for _ in 0..random.random_range(1..60) {
        let values = scan.groups.iter().map(|group| {
            match (random.random_range(0..=spread), get_domain(group.attribute)) {
                (0, _) => Value::Null,
                (number, Domain::Integers { min, max }) => (max + 1 - number).max(min).into(),
                (number, Domain::Enumerated(texts)) => {
                    Value::Text(texts[number as usize % texts.len()].clone())
                }
                (number, Domain::Texts { .. }) => format!("É1.{number}").as_str().into(),
            }
        });
        let (key, count) = (values.collect(), random.random_range(1..=max_count));
        let measures = scan.measures.iter().map(|&id| {
            let Domain::Integers { min, max } = get_domain(id) else { unreachable!() };
            let non_null_count = random.random_range(0..=count);
            let sum = i128::from(non_null_count) * i128::from(random.random_range(min..=max));
            MeasureTotal { non_null_count, sum }
        });
        cells.insert(key, Aggregate { count, measures: measures.collect() });
    }
    (scan, cells)
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut impl Rng) {
    for _ in 0..random.random_range(1..3) {
        match bytes.len() {
            0 => bytes.push(random.random()),
            length => mutate_byte(bytes, random.random_range(0..length), random),
        }
    }
}
