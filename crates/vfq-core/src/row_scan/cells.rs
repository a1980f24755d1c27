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

use super::bits::{BitReader, BitWriter, FieldModel, Prediction, count_bits};
use super::grid::{COUNT_MODEL, Grid};
use super::key_list::{read_keys, write_keys};
use super::keys::KeyLayout;
use super::{Cells, RowScan, RowScanError};
use crate::aggregate::{Aggregate, MeasureTotal};
use crate::schema::{Attribute, Domain};

const MEASURE_MODELS: [FieldModel; 2] = [FieldModel::new(0), FieldModel::new(15)];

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
    /// Whether each cell has at least one non-NULL value, as the cells of a patient scan do.
    counts_patients: bool,
    max_cell_count: usize,
}

/// The decoded cells of one owner.
#[derive(Default)]
pub(super) struct Columns {
    /// The words of each cell's key.
    pub keys: Vec<u64>,
    pub counts: Vec<u64>,
    /// For each cell and measure, the number of non-NULL values and their sum.
    pub measures: Vec<(u64, i64)>,
    /// A buffer.
    grid: Grid,
}

impl CellCodec {
    /// Validates `scan` against `schema`.
    pub fn new(scan: &RowScan, schema: &[Attribute]) -> Result<Self, RowScanError> {
        scan.validate(schema)?;
        let bounds = scan.measures.iter().map(|id| match schema[id.index()].value_type.domain() {
            _ if scan.patients.is_some() => [0, 0],
            Domain::Integers { min, max } => [min, max],
            _ => unreachable!("RowScan::validate accepts only numeric measures"),
        });
        let key_layout = KeyLayout::new(scan, schema);
        let counts_patients = scan.patients.is_some();
        Ok(Self {
            key_layout,
            measure_bounds: bounds.collect(),
            counts_patients,
            max_cell_count: usize::MAX,
        })
    }

    /// Makes decoding fail beyond `max_cell_count` cells. A cell can take only one bit.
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

    /// Returns an upper bound on the encoded size of the cells of an owner with `row_count` rows.
    pub fn bound_cell_bytes(&self, row_count: u64) -> u64 {
        let key_count = self.key_layout.word_limits.iter().copied().fold(1, u64::saturating_mul);
        // A code has about twice the bits of its integer at most.
        key_count.min(row_count) * (2 * size_of::<u64>() * self.record_length()) as u64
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

    /// Appends the encoding of `records`, whose keys must be within the limits and strictly
    /// ascending, to `output`.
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
}

/// Predicts a cell's total of one field from the mean per row of the earlier cells.
struct TotalPredictor {
    model: FieldModel,
    total: i64,
    row_count: i64,
}

impl TotalPredictor {
    #[inline]
    fn new(model: FieldModel) -> Self {
        Self { model, total: 0, row_count: 0 }
    }

    #[inline]
    fn predict_sum(&self, row_count: u64) -> Prediction {
        let value = self.total.wrapping_mul(row_count as i64).checked_div(self.row_count);
        Prediction { value: value.unwrap_or(0) as u64, scale: row_count }
    }

    #[inline]
    fn predict_null_count(&self, row_count: u64) -> Prediction {
        let value = self.predict_sum(row_count).value;
        Prediction { value, scale: value.min(row_count.wrapping_sub(value)) }
    }

    /// `row_count` must not be 0.
    #[inline]
    fn add_total(&mut self, total: u64, row_count: u64) {
        if self.row_count == 0 {
            // The first total is no difference. The rows are expected to vary by their mean.
            self.model = FieldModel::new(count_bits((total as i64).unsigned_abs() / row_count));
        }
        self.total = self.total.wrapping_add_unsigned(total);
        self.row_count = self.row_count.wrapping_add_unsigned(row_count);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn encode_records(codec: &CellCodec, records: &[u64], output: &mut Vec<u8>) {
    if records.is_empty() {
        return;
    }
    let (mut writer, layout) = (BitWriter::new(output), &codec.key_layout);
    let (records, count_index) = (records.chunks_exact(codec.record_length()), layout.word_count());
    let line_weight = layout.get_line_weight();
    let first_words = records.clone().map(|record| record[0]);
    let grid = line_weight.and_then(|weight| Grid::from_keys(first_words, weight));
    if line_weight > Some(1) {
        writer.write_bits(grid.is_some().into(), 1);
    }
    if let Some(grid) = grid {
        let cells = records.clone().map(|record| (record[0], record[1]));
        grid.write_cells(&mut writer, &layout.digits, cells);
    } else {
        write_keys(&mut writer, &layout.digits, records.clone());
        let mut model = COUNT_MODEL;
        for record in records.clone() {
            writer.write_integer(&mut model, record[count_index].wrapping_sub(1));
        }
    }
    for index in (count_index + 1..codec.record_length()).step_by(2) {
        let [mut nulls, mut sums] = MEASURE_MODELS.map(TotalPredictor::new);
        for record in records.clone() {
            let (count, null_count, sum) = (record[count_index], record[index], record[index + 1]);
            let prediction = nulls.predict_null_count(count);
            writer.write_predicted(&mut nulls.model, prediction, null_count);
            nulls.add_total(null_count, count.max(1));
            if null_count < count {
                let prediction = sums.predict_sum(count - null_count);
                writer.write_predicted(&mut sums.model, prediction, sum);
                sums.add_total(sum, count - null_count);
            }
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
    columns.keys.clear();
    columns.counts.clear();
    let mut reader = BitReader::new(bytes);
    if !bytes.is_empty() {
        // A run of keys can be long, but each count takes a bit.
        let max_cell_count = codec.max_cell_count.min(8 * bytes.len());
        read_counts(&mut reader, &codec.key_layout, max_cell_count, columns)?;
    }
    let Columns { counts, measures, .. } = columns;
    let total_count: u128 = counts.iter().copied().map(u128::from).sum();
    if total_count > row_count.into() {
        return Err(CellError::InvalidCount(row_count));
    }
    let measure_count = codec.measure_bounds.len();
    measures.resize(counts.len() * measure_count, (0, 0));
    for (index, &bounds) in codec.measure_bounds.iter().enumerate() {
        let mut predictors = MEASURE_MODELS.map(TotalPredictor::new);
        for (&count, totals) in counts.iter().zip(measures.chunks_exact_mut(measure_count)) {
            totals[index] = read_measure(&mut reader, &mut predictors, count, bounds)?;
        }
    }
    if codec.counts_patients && measures.iter().any(|&(patient_count, _)| patient_count == 0) {
        return Err(CellError::InvalidMeasure);
    }
    reader.is_finished().then_some(total_count as u64).ok_or(CellError::Malformed)
}

/// Reads the keys and their counts, none of which is 0.
#[inline(always)]
fn read_counts(
    reader: &mut BitReader,
    layout: &KeyLayout,
    max_cell_count: usize,
    Columns { keys, counts, grid, .. }: &mut Columns,
) -> Result<(), CellError> {
    let line_weight = layout.get_line_weight();
    if line_weight.is_some_and(|weight| weight == 1 || reader.read_bits(1) == 1) {
        return grid.read_cells(reader, &layout.digits, max_cell_count, keys, counts);
    }
    read_keys(reader, &layout.digits, max_cell_count, keys)?;
    if line_weight.is_some_and(|weight| Grid::from_keys(keys.iter().copied(), weight).is_some()) {
        return Err(CellError::Malformed);
    }
    let mut model = COUNT_MODEL;
    counts.resize(keys.len() / layout.word_count(), 0);
    for count in counts {
        let excess = reader.read_integer(&mut model);
        *count = excess.and_then(|excess| excess.checked_add(1)).ok_or(CellError::Malformed)?;
    }
    Ok(())
}

/// Reads the number of non-NULL values among `count` rows, and their sum.
#[inline(always)]
fn read_measure(
    reader: &mut BitReader,
    [nulls, sums]: &mut [TotalPredictor; 2],
    count: u64,
    bounds: [i64; 2],
) -> Result<(u64, i64), CellError> {
    let prediction = nulls.predict_null_count(count);
    let null_count =
        reader.read_predicted(&mut nulls.model, prediction).ok_or(CellError::Malformed)?;
    nulls.add_total(null_count, count);
    let non_null_count = count.checked_sub(null_count).ok_or(CellError::InvalidMeasure)?;
    if non_null_count == 0 {
        return Ok((0, 0));
    }
    let prediction = sums.predict_sum(non_null_count);
    let sum = reader.read_predicted(&mut sums.model, prediction).ok_or(CellError::Malformed)?;
    sums.add_total(sum, non_null_count);
    let scale = |bound: i64| i128::from(bound) * i128::from(non_null_count);
    if !(scale(bounds[0])..=scale(bounds[1])).contains(&sum.cast_signed().into()) {
        return Err(CellError::InvalidMeasure);
    }
    Ok((non_null_count, sum.cast_signed()))
}
