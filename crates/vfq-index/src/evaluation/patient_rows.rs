//! Reads the live rows that a filter selects, each as the number of its patient and one value.
//!
//! Retracted rows come first. Each then removes one row with the same patient and value.

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{CellCodec, RowGrouping, RowScan, Window};
use vfq_core::value::MIN_DATE;
use vfq_core::view::MAX_DIMENSIONS;

use super::check_deadline;
use super::disjunction::list_disjoint_filters;
use super::patient_bitmap::PatientBitmap;
use super::plan::Plan;
use super::program::{Buffers, Matches, Program};
use super::runs::RunLists;
use super::totals::Totals;
use crate::segment::dictionary::{Dictionary, TextLimits};
use crate::segment::{DATE_COLUMN, Segment};
use crate::{EvaluationError, Simd};

/// The index date of a patient without one. No window reaches it from any date.
pub const NO_DATE: u32 = 1 << 30;
const UNNUMBERED: u32 = u32::MAX;

/// The words of a cell's key.
pub type Key = SmallVec<[u64; 2]>;

/// The value that accompanies each patient.
#[derive(Clone, Copy)]
pub enum RowValue<'a> {
    /// Always 0.
    None,
    /// The days since [`MIN_DATE`] plus 1, or [`NO_DATE`].
    Date,
    /// The stored integer, or 0 for NULL.
    Integer(AttributeId),
    /// The number of the row's cell in [`PatientRows::cells`].
    Cell(&'a [RowGrouping]),
}

/// Numbers cells in the order of their first row, across segments.
#[derive(Default)]
pub struct CellNumbers {
    pub keys: Vec<Key>,
    numbers: HashMap<Key, u32>,
}

/// The buffers of [`RowReader::visit_rows`].
#[derive(Default)]
pub struct PatientRows {
    pub cells: CellNumbers,
    /// The number of each cell of one plan: by index if that is dense, and otherwise by positions.
    dense_numbers: Vec<u32>,
    sparse_numbers: HashMap<[u32; MAX_DIMENSIONS], u32>,
    /// The number of retracted rows with each patient and value that have removed no row yet.
    retractions: HashMap<(u32, i64), u32>,
    retracted_patients: PatientBitmap,
    patients: Vec<u32>,
    values: Vec<i64>,
}

/// The segments of an index, and what a scan needs to read them.
pub struct RowReader<'a> {
    pub simd: Simd,
    /// Each with whether it holds retracted rows. That one is first.
    pub segments: SmallVec<[(&'a Segment, bool); 8]>,
    pub patient_key: AttributeId,
    /// Exceeds the number of every patient.
    pub patient_limit: usize,
    /// The most cells that can have a retracted or a live row.
    pub max_cell_count: usize,
    pub runs: &'a mut RunLists,
    pub buffers: &'a mut Buffers,
    pub totals: &'a mut Totals,
    pub rows: &'a mut PatientRows,
    /// The [`RowValue::Date`] of each patient's index date, if there is a window.
    pub index_dates: &'a [u32],
}

impl CellNumbers {
    pub fn number_key(&mut self, key: Key) -> u32 {
        *self.numbers.entry(key).or_insert_with_key(|key| {
            self.keys.push(key.clone());
            self.keys.len() as u32 - 1
        })
    }
}

impl PatientRows {
    /// Returns the length of the longest buffer.
    pub fn capacity(&self) -> usize {
        (self.cells.keys.capacity() * 8).max(self.dense_numbers.capacity())
    }

    /// Sets `values` to the number of each row's cell. Rows of patient 0 number no cell.
    fn number_cells(&mut self, plan: &Plan, codec: &CellCodec, matches: &mut Matches) {
        let Self { cells, dense_numbers, sparse_numbers, patients, values, .. } = self;
        let mut number_positions = |get_position: &dyn Fn(usize) -> u32| {
            let mut key = smallvec![0; codec.key_layout().word_count()];
            for (index, axis) in plan.axes.iter().enumerate() {
                axis.add_key(codec.key_layout(), index, get_position(index), &mut key);
            }
            cells.number_key(key)
        };
        let rows = values.iter_mut().zip(&*patients);
        if plan.dense_cell_count.is_none() {
            for ((value, _), key) in
                rows.zip(matches.keys).filter(|((_, patient), _)| **patient > 0)
            {
                let number = sparse_numbers.entry(*key);
                *value = (*number.or_insert_with(|| number_positions(&|axis| key[axis]))).into();
            }
            return;
        }
        for ((value, &patient), &cell) in rows.zip(matches.get_cells()) {
            let number = &mut dense_numbers[cell as usize];
            if *number == UNNUMBERED && patient > 0 {
                *number = number_positions(&|index| {
                    cell / plan.axes[index].stride % plan.axes[index].position_count
                });
            }
            *value = (*number).into();
        }
    }

    /// Records the rows as retractions, or else removes those that a retraction equals, and those
    /// of patient 0.
    #[inline(always)]
    fn apply_retractions(&mut self, is_retracted: bool) {
        let Self { retractions, retracted_patients, patients, values, .. } = self;
        if is_retracted || !retractions.is_empty() {
            for (patient, &value) in patients.iter_mut().zip(&*values) {
                if is_retracted && *patient > 0 {
                    *retractions.entry((*patient, value)).or_default() += 1;
                    retracted_patients.insert(std::mem::take(patient));
                } else if retracted_patients.contains(*patient)
                    && let Some(count @ 1..) = retractions.get_mut(&(*patient, value))
                {
                    (*count, *patient) = (*count - 1, 0);
                }
            }
        }
        if patients.iter().fold(false, |has_zero, &patient| has_zero | (patient == 0)) {
            let mut length = 0;
            for index in 0..patients.len() {
                (patients[length], values[length]) = (patients[index], values[index]);
                length += usize::from(patients[index] > 0);
            }
            patients.truncate(length);
            values.truncate(length);
        }
    }
}

impl RowReader<'_> {
    /// Calls `visit` with the patients and the values of the live rows that match `filter` and
    /// `window`, and with their cells so far. Before that, `select` can exclude patients by writing 0.
    ///
    /// The first groups of `codec` must be those of a [`RowValue::Cell`].
    #[inline(always)]
    pub fn visit_rows(
        &mut self,
        (filter, window): (&Predicate<AttributeId>, Option<Window>),
        (value, codec): (RowValue, &CellCodec),
        mut select: impl FnMut(&mut [u32]),
        mut visit: impl FnMut(&[u32], &mut [i64], &mut CellNumbers),
    ) -> Result<(), EvaluationError> {
        let Self { simd, patient_key, index_dates, max_cell_count, ref mut rows, .. } = *self;
        // As measures, these columns are in the plan's projection, and rule out the cube.
        let mut scan = RowScan::new(filter.clone(), Vec::new(), vec![patient_key]);
        scan.measures.extend(window.map(|_| SERVICE_DATE));
        match value {
            RowValue::None => {}
            RowValue::Date => scan.measures.push(SERVICE_DATE),
            RowValue::Integer(attribute) => scan.measures.push(attribute),
            RowValue::Cell(groups) => scan.groups = groups.to_vec(),
        }
        rows.cells.keys.clear();
        rows.cells.numbers.clear();
        if matches!(value, RowValue::Cell([])) {
            rows.cells.number_key(smallvec![0; codec.key_layout().word_count()]);
        }
        rows.retracted_patients.reserve(self.patient_limit);
        for filter in list_disjoint_filters(&scan).iter() {
            let mut limits = TextLimits::default();
            for &(segment, is_retracted) in &self.segments {
                check_deadline(self.buffers.deadline)?;
                let Some(patient_column) = segment.find_column(patient_key) else { continue };
                let Some(plan) = Plan::new(simd, segment, filter, &mut limits, &scan, codec, false)
                else {
                    continue;
                };
                let get_offset = |column, first_value| match plan.get_dictionary(Some(column)) {
                    Dictionary::Range { min, .. } => (min - first_value) as u32,
                    _ => unreachable!("dates and the numbers of patients are within a range"),
                };
                let [patient_offset, date_offset] =
                    [get_offset(patient_column, 1), get_offset(DATE_COLUMN, MIN_DATE)];
                rows.dense_numbers.clear();
                rows.dense_numbers.resize(plan.dense_cell_count.unwrap_or(0), UNNUMBERED);
                rows.sparse_numbers.clear();
                self.runs.list_runs(&plan, self.totals);
                self.runs.skip_null_rows(&plan);
                let program = Program::new(&plan, self.runs.count_rows());
                program.visit_matches(self.runs, self.buffers, |mut matches| {
                    simd.vectorize(
                        #[inline(always)]
                        |_| {
                            let ranks = matches.read_ranks(patient_column).iter();
                            rows.patients.clear();
                            rows.patients.extend(
                                ranks.map(|&rank| rank + u32::from(rank > 0) * patient_offset),
                            );
                            if let Some(window) = window {
                                let ranks = matches.read_ranks(DATE_COLUMN);
                                for (patient, &rank) in rows.patients.iter_mut().zip(ranks) {
                                    let day_count = i64::from(rank + date_offset)
                                        - i64::from(index_dates[*patient as usize]);
                                    *patient *= u32::from((rank > 0) & window.contains(day_count));
                                }
                            }
                            select(&mut rows.patients);
                            rows.values.clear();
                            rows.values.resize(rows.patients.len(), 0);
                            match (value, plan.measures[plan.measures.len() - 1]) {
                                (RowValue::Cell([_, ..]), _) => {
                                    rows.number_cells(&plan, codec, &mut matches)
                                }
                                (RowValue::Date, _) => {
                                    let ranks = matches.read_ranks(DATE_COLUMN);
                                    for (value, &rank) in rows.values.iter_mut().zip(ranks) {
                                        let date =
                                            if rank > 0 { rank + date_offset } else { NO_DATE };
                                        *value = date.into();
                                    }
                                }
                                (RowValue::Integer(_), Some(column)) => {
                                    let dictionary = plan.get_dictionary(Some(column));
                                    let ranks = matches.read_ranks(column);
                                    for (value, &rank) in rows.values.iter_mut().zip(ranks) {
                                        *value =
                                            dictionary.get_value(rank).as_integer().unwrap_or(0);
                                    }
                                }
                                _ => {}
                            }
                            rows.apply_retractions(is_retracted);
                            visit(&rows.patients, &mut rows.values, &mut rows.cells);
                        },
                    );
                    let is_small = rows.cells.keys.len() <= max_cell_count;
                    is_small.then_some(()).ok_or(EvaluationError::TooLarge)
                })?;
            }
        }
        rows.retractions
            .drain()
            .for_each(|((patient, _), _)| rows.retracted_patients.remove(patient));
        Ok(())
    }
}
