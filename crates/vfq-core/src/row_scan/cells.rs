//! The encoding of one owner's cells. `docs/row-index.md` specifies it.
//!
//! The encoder is the adversary. Decoded cells have distinct keys of the scan's domains, at most
//! the owner's `row_count` rows in all, and sums within the measures' ranges. Cells have exactly
//! one encoding.
//!
//! For the encoder a cell is a *record* of [`CellCodec::record_length`] integers: the words of its key,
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
    initial_state: StreamState,
}

/// The decoded cells of one owner.
#[derive(Default)]
pub(super) struct Columns {
    /// The words of each cell's key.
    pub keys: Vec<u64>,
    pub counts: Vec<u64>,
    /// For each cell and measure, the number of non-NULL values and their sum.
    pub measures: Vec<(u64, i64)>,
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
        let measure_bounds: SmallVec<_> = bounds.collect();
        let initial_state = StreamState::new(&key_layout.word_limits, &measure_bounds);
        Ok(Self { key_layout, measure_bounds, max_cell_count: usize::MAX, initial_state })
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
        let (mut columns, measure_count) = (Columns::default(), self.measure_bounds.len());
        decode_columns(self, bytes, row_count, &mut columns)?;
        let keys = columns.keys.chunks_exact(self.key_layout.word_count());
        let mut measures = columns.measures.into_iter();
        let cells = keys.zip(columns.counts).map(|(words, count)| {
            let measures = (measures.by_ref().take(measure_count))
                .map(|(non_null_count, sum)| MeasureTotal { non_null_count, sum: sum.into() });
            let key = self.key_layout.parse_key(words).ok_or(CellError::InvalidKey)?;
            Ok((key, Aggregate { count, measures: measures.collect() }))
        });
        cells.collect()
    }

    /// Returns the key, the count and the measures of `record`.
    #[inline(always)]
    fn split_record<'a>(&self, record: &'a [u64]) -> (&'a [u64], u64, &'a [[u64; 2]]) {
        let (words, totals) = record.split_at(self.key_layout.word_count());
        (words, totals[0], totals[1..].as_chunks().0)
    }
}

/// What the encoder and the decoder remember of one word of the key.
#[derive(Debug, Clone, Copy)]
struct WordState {
    model: FieldModel,
    /// The least value of the word if the words before it are those of the previous key.
    min_value: u64,
    /// 1 for the last word, which cannot also repeat. Otherwise 0.
    min_step: u64,
    limit: u64,
}

/// What the encoder and the decoder remember of one measure.
#[derive(Debug, Clone, Copy)]
struct MeasureState {
    null_model: FieldModel,
    sum_model: FieldModel,
    bounds: [i64; 2],
}

/// What the encoder and the decoder remember of the previous cells.
#[derive(Debug, Clone)]
struct StreamState {
    words: SmallVec<[WordState; 2]>,
    count: FieldModel,
    measures: SmallVec<[MeasureState; 2]>,
}

impl StreamState {
    fn new(limits: &[u64], measure_bounds: &[[i64; 2]]) -> Self {
        let words = limits.iter().enumerate().map(|(index, &limit)| {
            let min_step = u64::from(index + 1 == limits.len());
            WordState { model: FieldModel::new(limit - 1), min_value: 0, min_step, limit }
        });
        let [null_model, sum_model] = FIRST_MEASURE.map(FieldModel::new);
        let measures =
            measure_bounds.iter().map(|&bounds| MeasureState { null_model, sum_model, bounds });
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
    let (mut writer, mut state) = (BitWriter::new(output), codec.initial_state.clone());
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

/// Replaces `columns` with the cells of `bytes`, and returns their total count. It checks
/// everything but what [`KeyLayout::parse_key`] does.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(super) fn decode_columns(
    codec: &CellCodec,
    bytes: &[u8],
    row_count: u64,
    columns: &mut Columns,
) -> Result<u64, CellError> {
    let StreamState { words, measures, .. } = &codec.initial_state;
    // The usual shapes get copies of the loop that keep their state in registers.
    match (&words[..], &measures[..]) {
        (&[word], []) => read_cells(codec, bytes, row_count, [word], [], columns),
        (&[word], &[measure]) => read_cells(codec, bytes, row_count, [word], [measure], columns),
        (&[first, last], []) => read_cells(codec, bytes, row_count, [first, last], [], columns),
        _ => read_cells(codec, bytes, row_count, words.clone(), measures.clone(), columns),
    }
}

#[inline(always)]
fn read_cells(
    codec: &CellCodec,
    bytes: &[u8],
    row_count: u64,
    mut word_states: impl AsMut<[WordState]>,
    mut measure_states: impl AsMut<[MeasureState]>,
    Columns { keys, counts, measures }: &mut Columns,
) -> Result<u64, CellError> {
    let (word_states, measure_states) = (word_states.as_mut(), measure_states.as_mut());
    let (mut reader, mut count_model) = (BitReader::new(bytes), codec.initial_state.count);
    let mut remaining_count = row_count;
    keys.clear();
    counts.clear();
    measures.clear();
    while !reader.is_finished() {
        if counts.len() >= codec.max_cell_count {
            return Err(CellError::TooManyCells);
        }
        reader.fill_window();
        let mut has_same_prefix = true;
        for state in word_states.iter_mut() {
            let gap = reader.read_integer(&mut state.model).ok_or(CellError::Malformed)?;
            let word = gap.saturating_add(if has_same_prefix { state.min_value } else { 0 });
            if word >= state.limit {
                return Err(CellError::InvalidKey);
            }
            has_same_prefix &= gap == 0;
            state.advance_to(word, counts.is_empty());
            keys.push(word);
        }
        let count = match reader.read_integer(&mut count_model).ok_or(CellError::Malformed)? {
            excess if excess < remaining_count => excess + 1,
            _ => return Err(CellError::InvalidCount(row_count)),
        };
        remaining_count -= count;
        counts.push(count);
        for MeasureState { null_model, sum_model, bounds } in measure_states.iter_mut() {
            reader.fill_window();
            let null_count = reader.read_integer(null_model).ok_or(CellError::Malformed)?;
            let zigzag = reader.read_integer(sum_model).ok_or(CellError::Malformed)?;
            let sum = (zigzag >> 1 ^ (zigzag & 1).wrapping_neg()).cast_signed();
            let non_null_count = count.checked_sub(null_count).ok_or(CellError::InvalidMeasure)?;
            let scale = |bound: i64| i128::from(bound) * i128::from(non_null_count);
            if !(scale(bounds[0])..=scale(bounds[1])).contains(&sum.into()) {
                return Err(CellError::InvalidMeasure);
            }
            measures.push((non_null_count, sum));
        }
    }
    Ok(row_count - remaining_count)
}
