//! Cells: the totals of each group of a scan, and their encoding in rounds and row proofs.

use anyhow::{Context, Result, ensure};
use vfq_sql::model::*;

use crate::bits::{BitReader, count_bits, decode_zigzag};

pub const MAX_SCAN_GROUPS: usize = 1 << 20;
const MAX_WORD_LIMIT: u64 = 1 << 40;

/// Decodes one owner's cells of `scan`, which total at most `row_count` rows.
pub fn decode_cells(
    bytes: &[u8],
    scan: &RowScan,
    schema: &[Attribute],
    row_count: u64,
) -> Result<Cells> {
    let domains = Vec::from_iter(scan.groups.iter().map(|group| {
        group.partition.apply_domain(schema[group.attribute.index()].value_type.domain())
    }));
    let ranges = list_measure_ranges(&scan.measures, schema);
    let (mut words, mut count_field) = (pack_words(&domains), Field { state: 20 });
    let mut measure_fields = vec![(Field { state: 0 }, Field { state: 64 }); ranges.len()];

    let (mut cells, mut remaining_rows) = (Cells::new(), row_count);
    let bits = &mut BitReader::new(bytes);
    // Every cell has a bit that is 1, so only padding follows the last such bit.
    let padding_width = bytes.last().map_or(0, |byte| byte.leading_zeros().min(7));
    while bits.count_remaining() > padding_width as usize {
        let mut digits = read_digits(bits, &mut words)?.into_iter();
        let mut key = Vec::new();
        for (domain, group) in domains.iter().zip(&scan.groups) {
            let value = decode_value(domain, &mut digits)?;
            let is_class = matches!(group.partition, Partition::Classes(_));
            ensure!(!(is_class && value.is_null()), "a class is NULL");
            key.push(value);
        }
        let count = count_field.read(bits)?.saturating_add(1);
        remaining_rows = remaining_rows.checked_sub(count).context("the cells exceed row_count")?;
        let mut totals = Aggregate { count, ..Aggregate::zero(0) };
        for (null_field, sum_field) in &mut measure_fields {
            let non_null_count = count.checked_sub(null_field.read(bits)?);
            let non_null_count = non_null_count.context("a cell has more NULLs than rows")?;
            let sum = decode_zigzag(sum_field.read(bits)?).into();
            totals.measures.push(MeasureTotal { non_null_count, sum });
        }
        check_totals(&totals, &ranges)?;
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

/// An adaptive code, whose `state` follows the bit lengths of its values.
#[derive(Clone)]
struct Field {
    state: u32,
}

impl Field {
    fn read(&mut self, bits: &mut BitReader) -> Result<u64> {
        let (order, mut zero_count) = (self.state.saturating_sub(1) / 4, 0);
        while !bits.read_bit()? {
            zero_count += 1;
            ensure!(order + zero_count <= 64, "a field of a cell has over 64 bits");
        }
        let width = order + zero_count.max(1) - 1;
        let leading_bit = if zero_count > 0 { 1 << width } else { 0 };
        let value = leading_bit | bits.read_bits(width)?;
        self.state = 3 * self.state / 4 + count_bits(value);
        Ok(value)
    }
}

/// Several digits of a key in mixed radix.
struct Word {
    radixes: Vec<u64>,
    limit: u64,
    field: Field,
    /// The value in the previous cell.
    previous: Option<u64>,
}

fn pack_words(domains: &[Domain]) -> Vec<Word> {
    let create_word =
        || Word { radixes: Vec::new(), limit: 1, field: Field { state: 0 }, previous: None };
    let (mut words, mut word) = (Vec::new(), create_word());
    for radix in domains.iter().flat_map(list_radixes) {
        if word.limit.saturating_mul(radix) > MAX_WORD_LIMIT {
            words.push(std::mem::replace(&mut word, create_word()));
        }
        word.radixes.push(radix);
        word.limit *= radix;
    }
    words.push(word);
    words
}

/// Reads the digits of the next key.
fn read_digits(bits: &mut BitReader, words: &mut [Word]) -> Result<Vec<u64>> {
    let (mut digits, mut are_earlier_words_equal) = (Vec::new(), true);
    let last_index = words.len() - 1;
    for (index, word) in words.iter_mut().enumerate() {
        let value = match word.previous {
            None => Field { state: 4 * count_bits(word.limit - 1) }.read(bits)?,
            Some(previous) if are_earlier_words_equal => {
                word.field.read(bits)?.saturating_add(previous + u64::from(index == last_index))
            }
            Some(_) => word.field.read(bits)?,
        };
        ensure!(value < word.limit, "the key word {value} is not below {}", word.limit);
        are_earlier_words_equal &= word.previous.replace(value) == Some(value);
        let mut divisor = word.limit;
        for radix in &word.radixes {
            divisor /= radix;
            digits.push(value / divisor % radix);
        }
    }
    Ok(digits)
}
