//! The encoding of one owner's cells. `docs/row-index.md` specifies it.
//!
//! The encoder is the adversary. Decoded cells have distinct keys of the scan's domains, at most
//! the owner's `row_count` rows in all, and sums within the measures' ranges. Cells have exactly
//! one encoding.
//!
//! In memory a cell is a *record* of [`CellCodec::record_length`] integers: the words of its key,
//! its count, and for each measure the number of NULL values and the sum in two's complement.

use multiversion::multiversion;
use smallvec::SmallVec;

use super::bits::{BitReader, BitWriter, FieldModel};
use super::keys::KeyLayout;
use super::{Cells, RowScan, RowScanError};
use crate::aggregate::{Aggregate, MeasureTotal};
use crate::schema::{Attribute, Domain};

/// The values from which the count, a number of NULL values and a sum of the first cell are coded.
const FIRST_COUNT: u64 = 0x1f;
const FIRST_MEASURE: [u64; 2] = [0, 0xffff];

/// The reason that bytes are not the cells of an owner.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum CellError {
    #[error("the cells are malformed")]
    Malformed,
    #[error("a group key is outside its domain")]
    InvalidKey,
    #[error("the counts exceed row_count {0}")]
    InvalidCount(u64),
    #[error("a sum or a non-null count is outside its range")]
    InvalidMeasure,
    #[error("the number of cells exceeds the group limit")]
    TooManyCells,
}

/// Encodes and decodes the cells of one scan.
#[derive(Debug, Clone)]
pub struct CellCodec {
    key_layout: KeyLayout,
    /// The least and the greatest value of each measure.
    pub(super) measure_bounds: SmallVec<[[i64; 2]; 2]>,
    max_cell_count: usize,
}

impl CellCodec {
    /// Validates `scan` against `schema`.
    pub fn new(scan: &RowScan, schema: &[Attribute]) -> Result<Self, RowScanError> {
        scan.validate(schema)?;
        let bounds = scan.measures.iter().map(|id| match schema[id.index()].value_type.domain() {
            Domain::Integers { min, max } => [min, max],
            _ => unreachable!("RowScan::validate accepts only numeric measures"),
        });
        let key_layout = KeyLayout::new(&scan.groups, schema);
        Ok(Self { key_layout, measure_bounds: bounds.collect(), max_cell_count: usize::MAX })
    }

    /// Makes decoding fail beyond `max_cell_count` cells. A cell can take only two bits.
    pub fn with_max_cell_count(self, max_cell_count: usize) -> Self {
        Self { max_cell_count, ..self }
    }

    /// Returns the layout of the keys in records.
    pub fn key_layout(&self) -> &KeyLayout {
        &self.key_layout
    }

    /// Returns the number of integers in a record.
    #[inline]
    pub fn record_length(&self) -> usize {
        self.key_layout.word_count() + 1 + 2 * self.measure_bounds.len()
    }

    /// Encodes `cells`, which must be cells of the scan.
    pub fn encode_cells(&self, cells: &Cells) -> Vec<u8> {
        let mut records = Vec::with_capacity(cells.len() * self.record_length());
        for (key, Aggregate { count, measures }) in cells {
            let start = records.len();
            records.resize(start + self.key_layout.word_count(), 0);
            self.key_layout.add_key(key, &mut records[start..]);
            records.push(*count);
            for total in measures {
                records.extend([count.wrapping_sub(total.non_null_count), total.sum as u64]);
            }
        }
        let mut bytes = Vec::new();
        self.encode_records(&records, &mut bytes);
        bytes
    }

    /// Appends the encoding of `records`, whose keys must be strictly ascending, to `output`.
    pub fn encode_records(&self, records: &[u64], output: &mut Vec<u8>) {
        encode_records(self, records, output);
    }

    /// Decodes and checks the cells of an owner with `row_count` rows.
    pub fn decode_cells(&self, bytes: &[u8], row_count: u64) -> Result<Cells, CellError> {
        let mut records = Vec::new();
        decode_records(self, bytes, row_count, &mut records)?;
        let cells = records.chunks_exact(self.record_length()).map(|record| {
            let (words, count, measures) = self.split_record(record);
            let measures = measures.iter().map(|&[null_count, sum]| MeasureTotal {
                non_null_count: count - null_count,
                sum: sum.cast_signed().into(),
            });
            let key = self.key_layout.parse_key(words).ok_or(CellError::InvalidKey)?;
            Ok((key, Aggregate { count, measures: measures.collect() }))
        });
        cells.collect()
    }

    /// Returns the key, the count and the measures of `record`.
    #[inline(always)]
    pub(super) fn split_record<'a>(&self, record: &'a [u64]) -> (&'a [u64], u64, &'a [[u64; 2]]) {
        let (words, totals) = record.split_at(self.key_layout.word_count());
        (words, totals[0], totals[1..].as_chunks().0)
    }
}

/// What the encoder and the decoder remember of one word of the key.
#[derive(Clone, Copy)]
struct WordState {
    model: FieldModel,
    /// The least value of the word if the words before it are those of the previous key.
    min_value: u64,
    /// 1 for the last word, which cannot also repeat. Otherwise 0.
    min_step: u64,
    limit: u64,
}

/// What the encoder and the decoder remember of one measure.
struct MeasureState {
    null_model: FieldModel,
    sum_model: FieldModel,
    bounds: [i64; 2],
}

/// What the encoder and the decoder remember of the previous cells.
struct StreamState {
    words: SmallVec<[WordState; 2]>,
    count: FieldModel,
    measures: SmallVec<[MeasureState; 2]>,
}

impl StreamState {
    #[inline(always)]
    fn new(codec: &CellCodec) -> Self {
        let limits = &codec.key_layout.word_limits;
        let words = limits.iter().enumerate().map(|(index, &limit)| {
            let min_step = u64::from(index + 1 == limits.len());
            WordState { model: FieldModel::new(limit - 1), min_value: 0, min_step, limit }
        });
        let [null_model, sum_model] = FIRST_MEASURE.map(FieldModel::new);
        let measures = codec.measure_bounds.iter().map(|&bounds| MeasureState {
            null_model,
            sum_model,
            bounds,
        });
        let count = FieldModel::new(FIRST_COUNT);
        Self { words: words.collect(), count, measures: measures.collect() }
    }
}

impl WordState {
    /// The first key is no difference, so it does not predict the later ones.
    #[inline(always)]
    fn advance_to(&mut self, word: u64, is_first_cell: bool) {
        self.min_value = word.wrapping_add(self.min_step);
        if is_first_cell {
            self.model = FieldModel::new(0);
        }
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn encode_records(codec: &CellCodec, records: &[u64], output: &mut Vec<u8>) {
    let (mut writer, mut state) = (BitWriter::new(output), StreamState::new(codec));
    let (word_states, measure_states) = (&mut state.words[..], &mut state.measures[..]);
    for (index, record) in records.chunks_exact(codec.record_length()).enumerate() {
        let (words, count, measures) = codec.split_record(record);
        let mut has_same_prefix = true;
        for (state, &word) in word_states.iter_mut().zip(words) {
            let gap = word.wrapping_sub(if has_same_prefix { state.min_value } else { 0 });
            writer.write_integer(&mut state.model, gap);
            has_same_prefix &= gap == 0;
            state.advance_to(word, index == 0);
        }
        writer.write_integer(&mut state.count, count.wrapping_sub(1));
        for (MeasureState { null_model, sum_model, .. }, &[null_count, sum]) in
            measure_states.iter_mut().zip(measures)
        {
            writer.write_integer(null_model, null_count);
            writer.write_integer(sum_model, sum << 1 ^ (sum >> 63).wrapping_neg());
        }
    }
    writer.finish();
}

/// Replaces `records` with those of `bytes`, and returns their total count. It checks everything
/// but what [`KeyLayout::parse_key`] does.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(super) fn decode_records(
    codec: &CellCodec,
    bytes: &[u8],
    row_count: u64,
    records: &mut Vec<u64>,
) -> Result<u64, CellError> {
    let StreamState { mut words, count, mut measures } = StreamState::new(codec);
    let limits = (row_count, codec.max_cell_count.saturating_mul(codec.record_length()));
    // The usual shape gets a copy of the loop that keeps its state in registers.
    match (&mut words[..], &mut measures[..]) {
        (&mut [word], []) => read_records(bytes, limits, &mut [word], count, &mut [], records),
        (words, measures) => read_records(bytes, limits, words, count, measures, records),
    }
}

#[inline(always)]
fn read_records(
    bytes: &[u8],
    (row_count, max_records_length): (u64, usize),
    word_states: &mut [WordState],
    mut count_model: FieldModel,
    measure_states: &mut [MeasureState],
    records: &mut Vec<u64>,
) -> Result<u64, CellError> {
    let (mut reader, mut total_count) = (BitReader::new(bytes), 0);
    records.clear();
    while !reader.is_finished() {
        if records.len() >= max_records_length {
            return Err(CellError::TooManyCells);
        }
        let mut has_same_prefix = true;
        for state in word_states.iter_mut() {
            let gap = reader.read_integer(&mut state.model).ok_or(CellError::Malformed)?;
            let word = gap.saturating_add(if has_same_prefix { state.min_value } else { 0 });
            if word >= state.limit {
                return Err(CellError::InvalidKey);
            }
            has_same_prefix &= gap == 0;
            state.advance_to(word, total_count == 0);
            records.push(word);
        }
        let count = match reader.read_integer(&mut count_model).ok_or(CellError::Malformed)? {
            excess if excess < row_count - total_count => excess + 1,
            _ => return Err(CellError::InvalidCount(row_count)),
        };
        total_count += count;
        records.push(count);
        for MeasureState { null_model, sum_model, bounds } in measure_states.iter_mut() {
            let null_count = reader.read_integer(null_model).ok_or(CellError::Malformed)?;
            let zigzag = reader.read_integer(sum_model).ok_or(CellError::Malformed)?;
            let sum = zigzag >> 1 ^ (zigzag & 1).wrapping_neg();
            let non_null_count = count.checked_sub(null_count).ok_or(CellError::InvalidMeasure)?;
            let [min, max] = bounds.map(|bound| i128::from(bound) * i128::from(non_null_count));
            if !(min..=max).contains(&sum.cast_signed().into()) {
                return Err(CellError::InvalidMeasure);
            }
            records.extend([null_count, sum]);
        }
    }
    Ok(total_count)
}
