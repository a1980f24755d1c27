//! Cells: the totals of each group of a scan, and their encoding in rounds and row proofs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use vfq_sql::model::*;

use crate::bits::{BitReader, count_bits, decode_zigzag};

pub const MAX_SCAN_GROUPS: usize = 1 << 20;

/// Decodes one owner's cells of `scan`, which total at most `row_count` rows.
pub fn decode_cells(
    bytes: &[u8],
    scan: &RowScan,
    schema: &[Attribute],
    row_count: u64,
) -> Result<Cells> {
    let get_domain = |group: &RowGrouping, schema: &[Attribute]| {
        group.partition.apply_domain(schema[group.attribute.index()].value_type.domain())
    };
    let mut groups = Vec::from_iter(&scan.groups);
    let mut domains = Vec::from_iter(scan.groups.iter().map(|group| get_domain(group, schema)));
    let mut ranges = list_measure_ranges(&scan.measures, schema);
    if let Some(patients) = &scan.patients {
        let schema = patients.build_subquery_schema(schema);
        groups.extend(&patients.groups);
        domains.extend(patients.groups.iter().map(|group| get_domain(group, &schema)));
        ranges = vec![(0, 0)];
    }
    if bytes.is_empty() {
        return Ok(Cells::new());
    }
    let bits = &mut BitReader::new(bytes);
    let counts = read_counts(bits, &domains, row_count)?;
    let mut totals =
        Vec::from_iter(counts.values().map(|&count| Aggregate { count, ..Aggregate::zero(0) }));
    for _ in &scan.measures {
        read_measure(bits, &mut totals)?;
    }
    let padding_width = bits.count_remaining();
    ensure!(
        padding_width < 8 && bits.read_bits(padding_width as u32)? == 0,
        "bits follow the cells"
    );

    let mut cells = Cells::new();
    for (digits, totals) in counts.into_keys().zip(totals) {
        let (mut key, mut digits) = (Vec::new(), digits.into_iter());
        for (domain, group) in domains.iter().zip(&groups) {
            let value = decode_value(domain, &mut digits)?;
            let is_class = matches!(group.partition, Partition::Classes(_));
            ensure!(!(is_class && value.is_null()), "a class is NULL");
            key.push(value);
        }
        check_totals(&totals, &ranges)?;
        let lacks_patients = scan.patients.is_some() && totals.measures[0].non_null_count == 0;
        ensure!(!lacks_patients, "a cell has rows but no patient");
        cells.insert(key, totals);
    }
    Ok(cells)
}

/// Takes the digits of one value: the bytes of a text, or else its number, which is 0 for NULL.
pub fn decode_value(domain: &Domain, digits: &mut impl Iterator<Item = u64>) -> Result<Value> {
    if let Domain::Texts { max_length } = *domain {
        let bytes = digits.take(max_length.into()).map(|digit| digit as u8);
        let padded = String::from_utf8(bytes.collect())?;
        let text = padded.trim_end_matches('\0');
        ensure!(!text.contains(char::is_control), "the key {text:?} has a control character");
        return Ok(if text.is_empty() { Value::Null } else { text.into() });
    }
    Ok(match (domain, digits.next().context("a key lacks a digit")?) {
        (Domain::Integers { min, .. }, number @ 1..) => Value::Integer(min + number as i64 - 1),
        (Domain::Enumerated(texts), number @ 1..) => {
            Value::Text(texts[number as usize - 1].clone())
        }
        _ => Value::Null,
    })
}

/// Returns the radix of each digit of a value in `domain`.
pub fn list_radixes(domain: &Domain) -> Vec<u64> {
    match domain {
        Domain::Integers { min, max } => vec![max.abs_diff(*min) + 2],
        Domain::Enumerated(texts) => vec![texts.len() as u64 + 1],
        Domain::Texts { max_length } => vec![256; usize::from(*max_length)],
    }
}

/// Returns the number of the least value at or above `boundary`, in a domain other than `Texts`.
pub fn find_least_number(domain: &Domain, boundary: &Value) -> Option<u64> {
    match (domain, boundary) {
        (_, Value::Null) => Some(0),
        (Domain::Integers { min, max }, Value::Integer(value)) if value <= max => {
            Some(value.max(min).abs_diff(*min) + 1)
        }
        (Domain::Enumerated(texts), _) => {
            Some(texts.iter().position(|text| Value::Text(text.clone()) >= *boundary)? as u64 + 1)
        }
        _ => None,
    }
}

/// Returns the keys of the boundaries of `set`. Two boundaries with the same key cancel.
pub fn convert_boundaries(
    set: &ValueSet,
    find_key: impl Fn(&Value) -> Option<Vec<u64>>,
) -> Vec<Vec<u64>> {
    let mut keys = Vec::new();
    for key in set.boundaries().iter().filter_map(find_key) {
        if keys.pop_if(|last| *last == key).is_none() {
            keys.push(key);
        }
    }
    keys
}

/// Returns the least and the greatest value of each of `measures`, which must be numeric.
pub fn list_measure_ranges(measures: &[AttributeId], schema: &[Attribute]) -> Vec<(i64, i64)> {
    let find_range = |measure: &AttributeId| match schema[measure.index()].value_type.domain() {
        Domain::Integers { min, max } => (min, max),
        _ => unreachable!("neither a statement nor a valid view sums a text"),
    };
    measures.iter().map(find_range).collect()
}

/// Checks that some rows with values in `ranges` can have `totals`.
pub fn check_totals(totals: &Aggregate, ranges: &[(i64, i64)]) -> Result<()> {
    for (&MeasureTotal { non_null_count, sum }, &(min, max)) in totals.measures.iter().zip(ranges) {
        ensure!(non_null_count <= totals.count, "non_null_count {non_null_count} exceeds count");
        let [least, greatest] =
            [min, max].map(|limit| i128::from(limit) * i128::from(non_null_count));
        ensure!(least <= sum && sum <= greatest, "sum {sum} is outside {least} to {greatest}");
    }
    Ok(())
}

/// The count of each cell, by the digits of its key.
type Counts = BTreeMap<Vec<u64>, u64>;

/// Reads a list or a grid, and checks that the cells require that form.
fn read_counts(bits: &mut BitReader, domains: &[Domain], row_count: u64) -> Result<Counts> {
    let radixes = Vec::from_iter(domains.iter().flat_map(list_radixes));
    let multiply = |radixes: &[u64]| radixes.iter().copied().fold(1, u64::saturating_mul);
    let allows_grid = (17..=1 << 40).contains(&multiply(&radixes))
        && multiply(&radixes[1..]) <= 1 << 16
        && !matches!(domains[0], Domain::Texts { .. });
    let is_grid = allows_grid && (radixes.len() == 1 || bits.read_bit()?);
    let (mut counts, mut remaining_rows) = (Counts::new(), row_count);
    let mut add_cell = |key, count| {
        remaining_rows = remaining_rows.checked_sub(count).context("the cells exceed row_count")?;
        counts.insert(key, count);
        Ok(())
    };
    let mut axes = None;
    if is_grid {
        let [lines, columns] =
            axes.insert([read_keys(bits, &radixes[..1])?, read_keys(bits, &radixes[1..])?]);
        read_grid(bits, lines, columns, add_cell)?;
    } else {
        let mut field = Field::new(5);
        for key in read_keys(bits, &radixes)? {
            add_cell(key, field.read(bits, 0)?.saturating_add(1))?;
        }
    }
    if allows_grid {
        let lines = BTreeSet::from_iter(counts.keys().map(|key| key[..1].to_vec()));
        let columns = BTreeSet::from_iter(counts.keys().map(|key| key[1..].to_vec()));
        let is_dense = lines.len() * columns.len() <= 4 * counts.len();
        ensure!(axes == is_dense.then_some([lines, columns]), "the cells require another form");
    }
    Ok(counts)
}

fn read_keys(bits: &mut BitReader, radixes: &[u64]) -> Result<BTreeSet<Vec<u64>>> {
    let Some(last) = radixes.len().checked_sub(1) else { return Ok([Vec::new()].into()) };
    let mut key: Vec<u64> =
        radixes.iter().map(|radix| bits.read_bounded(radix - 1)).collect::<Result<_>>()?;
    let (mut keys, mut least_digits, mut run_field) = (BTreeSet::new(), key.clone(), Field::new(1));
    let mut gap_fields = vec![Field::new(0); key.len()];
    let mut offset_fields = gap_fields.clone();
    loop {
        for _ in 0..=run_field.read(bits, 0)? {
            ensure!(key[last] < radixes[last], "a run exceeds the radix {}", radixes[last]);
            ensure!(keys.len() < bits.count_remaining(), "the keys outnumber the remaining bits");
            keys.insert(key.clone());
            key[last] += 1;
        }
        let mut index = last;
        while !bits.read_bit()? {
            let Some(earlier_index) = index.checked_sub(1) else { return Ok(keys) };
            index = earlier_index;
        }
        key[index] = gap_fields[index].read(bits, 0)?.saturating_add(key[index] + 1);
        ensure!(key[index] < radixes[index], "a gap exceeds the radix {}", radixes[index]);
        for index in index + 1..=last {
            let offset = offset_fields[index].read(bits, 0)?;
            ensure!(offset < radixes[index], "an offset exceeds the radix {}", radixes[index]);
            key[index] = (least_digits[index] + offset) % radixes[index];
            least_digits[index] = least_digits[index].min(key[index]);
        }
    }
}

/// Passes each count above 0 to `add_cell`, whose limit on their total prevents an overflow.
fn read_grid(
    bits: &mut BitReader,
    lines: &BTreeSet<Vec<u64>>,
    columns: &BTreeSet<Vec<u64>>,
    mut add_cell: impl FnMut(Vec<u64>, u64) -> Result<()>,
) -> Result<()> {
    let (mut first_field, mut later_field) = (Field::new(5), Field::new(2));
    let mut means = vec![0; columns.len()];
    for (index, line) in lines.iter().enumerate() {
        let (mut total_count, mut total_mean) = (16, 256);
        for (column, mean) in columns.iter().zip(&mut means) {
            let prediction: u64 = *mean * total_count / total_mean;
            let count = match index {
                0 => first_field.read(bits, 0)?,
                _ => later_field.read_predicted(bits, prediction as i64, prediction)? as u64,
            };
            if count > 0 {
                add_cell([&line[..], column].concat(), count)?;
            }
            (total_count, total_mean) = (total_count + count, total_mean + *mean);
            *mean = if index == 0 { 16 * count } else { (3 * *mean + 16 * count) / 4 };
        }
    }
    Ok(())
}

/// Appends the total of one measure to each of `cells`.
fn read_measure(bits: &mut BitReader, cells: &mut [Aggregate]) -> Result<()> {
    let (mut null_field, mut sum_field) = (Field::new(0), Field::new(15));
    let (mut total_count, mut total_values, mut total_sum) = (0_u64, 0_u64, 0_i64);
    for Aggregate { count, measures } in cells {
        let prediction = (total_count - total_values) * *count / u64::max(total_count, 1);
        let scale = prediction.min(*count - prediction);
        let null_count = null_field.read_predicted(bits, prediction as i64, scale)? as u64;
        let non_null_count =
            count.checked_sub(null_count).context("a cell has more NULLs than rows")?;
        if total_count == 0 {
            null_field = Field::new(count_bits(null_count / *count));
        }
        let mut sum = 0;
        if non_null_count > 0 {
            let prediction =
                total_sum.wrapping_mul(non_null_count as i64) / total_values.max(1) as i64;
            sum = sum_field.read_predicted(bits, prediction, non_null_count)?;
            if total_values == 0 {
                sum_field = Field::new(count_bits(sum.unsigned_abs() / non_null_count));
            }
        }
        measures.push(MeasureTotal { non_null_count, sum: sum.into() });
        (total_count, total_values) = (total_count + *count, total_values + non_null_count);
        total_sum = total_sum.wrapping_add(sum);
    }
    Ok(())
}

/// An adaptive code, whose `state` follows the bit lengths of its values.
#[derive(Clone)]
struct Field {
    state: i32,
    divisor: i32,
}

impl Field {
    fn new(bit_length: u32) -> Self {
        Self { state: 16 * bit_length as i32, divisor: 1 }
    }

    fn read(&mut self, bits: &mut BitReader, scale: u64) -> Result<u64> {
        let expected_length = self.state + 8 * count_bits(scale) as i32;
        let (order, mut zero_count) = ((expected_length / 16).clamp(0, 63) as u32, 0);
        while !bits.read_bit()? {
            zero_count += 1;
            ensure!(order + zero_count <= 64, "a field of a cell has over 64 bits");
        }
        let width = order + zero_count.max(1) - 1;
        let leading_bit = if zero_count > 0 { 1 << width } else { 0 };
        let value = leading_bit | bits.read_bits(width)?;
        self.state += (16 * count_bits(value) as i32 - expected_length).div_euclid(self.divisor);
        self.divisor = (2 * self.divisor).min(8);
        Ok(value)
    }

    fn read_predicted(&mut self, bits: &mut BitReader, prediction: i64, scale: u64) -> Result<i64> {
        Ok(prediction.wrapping_sub(decode_zigzag(self.read(bits, scale)?)))
    }
}
