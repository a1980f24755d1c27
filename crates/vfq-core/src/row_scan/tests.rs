use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::bits::{BitReader, BitWriter, FieldModel, count_bits};
use super::*;
use crate::aggregate::MeasureTotal;
use crate::base_schema::*;
use crate::level::Level;
use crate::scan::GroupKey;
use crate::schema::{MAX_MAGNITUDE, MAX_ROW_COUNT, ValueType};

const WIDE_INTEGER: AttributeId = AttributeId(9);
const EXACT: Partition = Partition::Level(Level::Exact);

fn create_codec(groups: &[(AttributeId, Partition)], measures: &[AttributeId]) -> CellCodec {
    let mut schema = build_base_schema();
    schema.push(Attribute::new(
        "wide",
        ValueType::Integer { min: -MAX_MAGNITUDE, max: MAX_MAGNITUDE },
    ));
    let groups =
        groups.iter().cloned().map(|(attribute, partition)| RowGrouping { attribute, partition });
    let scan = RowScan {
        filter: Predicate::TRUE,
        groups: groups.collect(),
        measures: measures.into(),
        patients: None,
    };
    CellCodec::new(&scan, &schema).unwrap()
}

fn create_cell(key: &[Value], count: u64, measures: &[(u64, i128)]) -> (Vec<Value>, Aggregate) {
    let measures =
        measures.iter().map(|&(non_null_count, sum)| MeasureTotal { non_null_count, sum });
    (key.into(), Aggregate { count, measures: measures.collect() })
}

/// Returns the test vectors of `docs/row-index.md`.
fn list_vectors() -> [(CellCodec, Cells, &'static str); 6] {
    let classes = Partition::Classes(Classes { boundaries: vec![65.into()], classes: vec![0, 1] });
    let month = |index: i64| Value::from(2024 * 12 + index);
    [
        (create_codec(&[], &[]), Cells::new(), ""),
        (create_codec(&[], &[]), [create_cell(&[], 324, &[])].into(), "7008"),
        (
            create_codec(&[(SERVICE_DATE, Partition::Level(Level::Month)), (SEX, EXACT)], &[]),
            Cells::from([
                create_cell(&[month(0), "F".into()], 40, &[]),
                create_cell(&[month(0), "M".into()], 37, &[]),
                create_cell(&[month(1), "F".into()], 45, &[]),
            ]),
            "a36b4db49c1002",
        ),
        (
            create_codec(&[(DIAGNOSIS_CODE, EXACT)], &[]),
            Cells::from([
                create_cell(&[Value::Null], 2, &[]),
                create_cell(&["E11.6".into()], 1, &[]),
                create_cell(&["E11.65".into()], 9, &[]),
            ]),
            "0000000000000000010212c0088c4007b44f203dc01004",
        ),
        (
            create_codec(&[(AGE, classes)], &[DISPENSE_AMOUNT]),
            Cells::from([
                create_cell(&[0.into()], 3, &[(2, 12_550)]),
                create_cell(&[1.into()], 1, &[(1, -999)]),
            ]),
            "ad8817c44a8d01",
        ),
        (
            create_codec(&[], &[WIDE_INTEGER]),
            [create_cell(&[], MAX_ROW_COUNT, &[(MAX_ROW_COUNT, -9 * 10_i128.pow(18))])].into(),
            "000000fea393d600000000040040280ec566ce03",
        ),
    ]
}

#[test]
fn encodes_the_documented_vectors() {
    for (codec, cells, expected) in list_vectors() {
        let bytes = codec.encode_cells(&cells);
        assert_eq!(hex::encode(&bytes), expected);
        assert_eq!(codec.decode_cells(&bytes, MAX_ROW_COUNT), Ok(cells));
        assert!(include_str!("../../../../docs/row-index.md").contains(expected));
    }
}

#[test]
fn reads_back_integers_of_every_length_at_every_order() {
    let values =
        Vec::from_iter((0..64).flat_map(|shift| [1 << shift, u64::MAX >> shift]).chain([0]));
    for (&expected, &value) in
        values.iter().flat_map(|first| values.iter().map(move |second| (first, second)))
    {
        let mut bytes = Vec::new();
        let (mut writer, mut model) =
            (BitWriter::new(&mut bytes), FieldModel::new(count_bits(expected)));
        let sequence = [value, value, expected];
        sequence.into_iter().for_each(|value| writer.write_integer(&mut model, value));
        writer.finish();
        let (mut reader, mut model) =
            (BitReader::new(&bytes), FieldModel::new(count_bits(expected)));
        assert_eq!(sequence.map(|_| reader.read_integer(&mut model)), sequence.map(Some));
        assert!(reader.is_finished() && reader.read_integer(&mut model).is_none());
    }
}

#[test]
fn rejects_records_outside_the_bounds() {
    let decode = |codec: &CellCodec, records: &[u64]| {
        let mut bytes = Vec::new();
        codec.encode_records(records, &mut bytes);
        let error = codec.decode_cells(&bytes, 10).err();
        assert_eq!(CellAccumulator::new(codec.clone()).add_cells(0, &bytes, 10).err(), error);
        error
    };
    let by_sex = create_codec(&[(SEX, EXACT)], &[AGE]);
    for (record, expected) in [
        ([3, 6, 1, 550], None),
        ([3, 6, 6, 0], None),
        ([3, 7, 1, 550], Some(CellError::InvalidCount(10))),
        ([3, 0, 0, 0], Some(CellError::Malformed)),
        ([3, 6, 7, 0], Some(CellError::InvalidMeasure)),
        ([3, 6, 1, 551], Some(CellError::InvalidMeasure)),
        ([3, 6, 1, u64::MAX], Some(CellError::InvalidMeasure)),
    ] {
        assert_eq!(decode(&by_sex, [[1, 4, 0, 0], record].as_flattened()), expected, "{record:?}");
    }
    let by_prefix = create_codec(&[(DRUG_CODE, Partition::Level(Level::Prefix(3)))], &[]);
    assert_eq!(decode(&by_prefix, &[0x41_42_00, 1]), None);
    for text in [0x41_00_42, 0x00_00_41, 0x41_0a_00, 0x41_ff_00] {
        assert_eq!(decode(&by_prefix, &[text, 1]), Some(CellError::InvalidKey));
    }
    let null_class = [0, 1, 1, 0];
    assert_eq!(decode(&list_vectors()[4].0, &null_class), Some(CellError::InvalidKey));
}

#[test]
fn rejects_digits_beyond_their_radix() {
    let create_class_codec = |class_count: u32| {
        let boundaries = (1..class_count).map(|age| i64::from(age).into()).collect();
        let classes =
            Partition::Classes(Classes { boundaries, classes: (0..class_count).collect() });
        create_codec(&[(DAYS_SUPPLY, classes.clone()), (AGE, classes)], &[])
    };
    // The digits of both have two bits, but only `wide` has the class 2.
    let [narrow, wide] = [2, 3].map(create_class_codec);
    let decode = |keys: &[[i64; 2]]| {
        let cells = keys.iter().map(|key| create_cell(&key.map(Value::from), 1, &[]));
        narrow.decode_cells(&wide.encode_cells(&cells.collect()), 10).err()
    };
    assert_eq!(decode(&[[0, 0], [0, 1], [1, 1]]), None);
    for keys in
        [&[[2, 0]][..], &[[0, 1], [0, 2]], &[[0, 0], [0, 2]], &[[0, 0], [2, 0]], &[[0, 1], [1, 0]]]
    {
        assert_eq!(decode(keys), Some(CellError::InvalidKey), "{keys:?}");
    }
}

#[test]
fn rejects_a_run_of_more_keys_than_the_bytes_have_bits() {
    let (codec, mut bytes) = (create_codec(&[(WIDE_INTEGER, EXACT)], &[]), Vec::new());
    let mut writer = BitWriter::new(&mut bytes);
    writer.write_bits(1, count_bits(codec.key_layout().digits[0].radix - 1));
    writer.write_integer(&mut FieldModel::new(1), 1 << 33);
    writer.finish();
    assert_eq!(codec.decode_cells(&bytes, MAX_ROW_COUNT), Err(CellError::TooManyCells));
}

#[test]
fn accepts_only_the_form_that_the_cells_require() {
    let codec = create_codec(&[(DAYS_SUPPLY, EXACT), (AGE, EXACT)], &[]);
    let digits = &codec.key_layout().digits;
    let get_key = |line: u64, column: u64| line * digits[0].weight + column;
    // Encodes a diagonal as a list, or in a grid of the given numbers of lines and columns.
    let decode = |cell_count: u64, grid_size: Option<[u64; 2]>| {
        let keys = Vec::from_iter((0..cell_count).map(|index| get_key(index, index)));
        let mut bytes = Vec::new();
        let (mut writer, mut model) = (BitWriter::new(&mut bytes), grid::COUNT_MODEL);
        writer.write_bits(grid_size.is_some().into(), 1);
        if let Some([height, width]) = grid_size {
            let positions = Vec::from_iter(
                (0..height * width).map(|index| get_key(index / width, index % width)),
            );
            let grid = grid::Grid::from_keys(positions.into_iter(), digits[0].weight).unwrap();
            grid.write_cells(&mut writer, digits, keys.iter().map(|&key| (key, 1)));
        } else {
            key_list::write_keys(&mut writer, digits, keys.chunks(1));
            keys.iter().for_each(|_| writer.write_integer(&mut model, 0));
        }
        writer.finish();
        codec.decode_cells(&bytes, 10).map(|cells| cells.len())
    };
    assert_eq!([decode(4, Some([4, 4])), decode(5, None)], [Ok(4), Ok(5)]);
    for (cell_count, grid_size) in
        [(4, None), (5, Some([5, 5])), (2, Some([3, 2])), (2, Some([2, 3]))]
    {
        assert_eq!(decode(cell_count, grid_size), Err(CellError::Malformed), "{grid_size:?}");
    }
}

#[test]
fn accumulates_exactly_the_altered_encodings_that_are_canonical() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (codec, cells, _) in list_vectors() {
        let mut accumulator = CellAccumulator::new(codec.clone());
        let mut contributions = BTreeMap::<GroupKey, Vec<Aggregate>>::new();
        for _ in 0..5_000 {
            let mut bytes = codec.encode_cells(&cells);
            assert!(bytes.len() as u64 <= codec.bound_cell_bytes(cells.len() as u64));
            bytes.resize((bytes.len() + rng.random_range(0..3)).max(2) - 1, 0);
            for _ in 0..rng.random_range(0..4) {
                let bit = rng.random_range(0..8 * bytes.len());
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
            let (decoded, partition) =
                (codec.decode_cells(&bytes, MAX_ROW_COUNT), rng.random_range(0..3));
            let total_count =
                decoded.clone().map(|cells| cells.values().map(|cell| cell.count).sum());
            assert_eq!(accumulator.add_cells(partition, &bytes, MAX_ROW_COUNT), total_count);
            let Ok(cells) = decoded else { continue };
            assert_eq!(codec.encode_cells(&cells), bytes);
            for (values, cell) in cells {
                contributions.entry(GroupKey { partition, values }).or_default().push(cell);
            }
        }
        assert!(contributions.len() >= 3);
        assert_eq!(accumulator.group_count(), contributions.len());
        let expected = contributions.into_iter().map(|(key, cells)| (key, summarize_cells(&cells)));
        assert_eq!(BTreeMap::from_iter(accumulator.list_groups()), expected.collect());
    }
}

fn summarize_cells(cells: &[Aggregate]) -> GroupSummary {
    let magnitudes = (0..cells[0].measures.len()).map(|index| {
        let sums = cells.iter().map(|cell| cell.measures[index].sum.unsigned_abs());
        let max_absolute_sum = sums.clone().max().unwrap() as u64;
        MeasureMagnitude { max_absolute_sum, total_absolute_sum: sums.sum() }
    });
    GroupSummary {
        total: cells.iter().cloned().reduce(|sum, cell| sum.checked_add(&cell).unwrap()).unwrap(),
        max_count: cells.iter().map(|cell| cell.count).max().unwrap(),
        magnitudes: magnitudes.collect(),
    }
}
