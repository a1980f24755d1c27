//! The cells of a row scan: `docs/row-index.md`, "Encoding of cells".

use anyhow::{Context, Result, ensure};

use crate::encoding::{BitReader, count_bits, decode_zigzag};
use crate::model::*;

/// Decodes the cells of `scan` at an owner of `row_count` rows.
pub fn decode_cells(
    bytes: &[u8],
    scan: &RowScan,
    schema: &[Type],
    row_count: u64,
) -> Result<Cells> {
    let groups = scan.groups.iter();
    let domains = Vec::from_iter(groups.map(|(id, by)| by.map_domain(schema[*id].get_domain())));
    let ranges = Vec::from_iter(scan.measures.iter().map(|&id| schema[id].get_range()));
    let word_radixes = list_word_radixes(&domains);
    let limits = Vec::from_iter(word_radixes.iter().map(|word| word.iter().product::<u64>()));

    let mut word_states = Vec::from_iter(limits.iter().map(|limit| 4 * count_bits(limit - 1)));
    let (mut count_state, mut measure_states) = (20, vec![(0, 64); ranges.len()]);
    let (mut words, mut remaining_row_count) = (vec![0_u64; limits.len()], row_count);
    let (mut cells, bits) = (Cells::new(), &mut BitReader { bytes, position: 0 });
    while !is_at_padding(bits) {
        let (mut is_relative, mut digits) = (!cells.is_empty(), Vec::new());
        for (index, word) in words.iter_mut().enumerate() {
            let gap = read_field(bits, &mut word_states[index])?;
            let base = if is_relative { *word + u64::from(index + 1 == limits.len()) } else { 0 };
            (*word, is_relative) = (base.saturating_add(gap), is_relative && gap == 0);
            let mut unit = limits[index];
            ensure!(*word < unit, "word {word} is not below its limit {unit}");
            for radix in &word_radixes[index] {
                unit /= radix;
                digits.push(*word / unit % radix);
            }
        }
        if cells.is_empty() {
            word_states.fill(0);
        }

        let count = read_field(bits, &mut count_state)?.saturating_add(1);
        ensure!(count <= remaining_row_count, "the counts exceed row_count {row_count}");
        remaining_row_count -= count;
        let mut totals = Totals { count, measures: Vec::new() };
        for (null_state, sum_state) in &mut measure_states {
            let non_null_count = count.checked_sub(read_field(bits, null_state)?);
            let sum = decode_zigzag(read_field(bits, sum_state)?);
            totals.measures.push((non_null_count.context("more NULL values than rows")?, sum));
        }
        totals.check_ranges(&ranges)?;
        cells.insert(decode_key(digits, scan, &domains)?, totals);
    }
    Ok(cells)
}

/// Returns the radixes of the digits of each word.
fn list_word_radixes(domains: &[Domain]) -> Vec<Vec<u64>> {
    let radixes = domains.iter().flat_map(|domain| match *domain {
        Domain::Texts(length) => vec![256; length.into()],
        _ => vec![domain.get_max_number() + 1],
    });
    let (mut words, mut word) = (Vec::new(), Vec::new());
    for radix in radixes {
        if radix.saturating_mul(word.iter().product()) > 1 << 40 {
            words.push(std::mem::take(&mut word));
        }
        word.push(radix);
    }
    words.push(word);
    words
}

fn decode_key(mut digits: Vec<u64>, scan: &RowScan, domains: &[Domain]) -> Result<Vec<Value>> {
    let mut key = Vec::new();
    for (domain, (_, partition)) in domains.iter().zip(&scan.groups) {
        let value = if let Domain::Texts(length) = *domain {
            let bytes = digits.drain(..usize::from(length)).map(|digit| digit as u8);
            Value::from_padded(&Vec::from_iter(bytes))
        } else {
            domain.get_value(digits.remove(0))
        };
        value.check_text()?;
        ensure!(
            !matches!((partition, &value), (Partition::Classes(..), Value::Null)),
            "NULL class"
        );
        key.push(value);
    }
    Ok(key)
}

fn read_field(bits: &mut BitReader, state: &mut u64) -> Result<u64> {
    let (k, mut z) = (state.saturating_sub(1) / 4, 0);
    while !bits.read_bit()? {
        z += 1;
    }
    ensure!(k + z <= 64, "a value has {} bits", k + z);
    let width = k + z.max(1) - 1;
    let value = bits.read_bits(width)? | u64::from(z > 0) << width;
    *state = 3 * *state / 4 + count_bits(value);
    Ok(value)
}

/// Returns whether the unread bits are only the zeros that complete the last byte.
fn is_at_padding(&BitReader { bytes, position }: &BitReader) -> bool {
    position.div_ceil(8) == bytes.len()
        && bytes.get(position / 8).is_none_or(|byte| byte >> (position % 8) == 0)
}
