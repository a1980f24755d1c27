//! Evaluates patient scans: the index dates, each subquery, and then the rows of the cohort.
//!
//! Each step reads its rows once, and keeps one value for each patient number.

use foldhash::HashMap;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    CellCodec, Partition, PatientAggregate, PatientScan, PatientSubquery, RowGrouping, RowScan,
};
use vfq_core::schema::Attribute;
use vfq_core::value::Value;

use super::Scratch;
use super::patient_bitmap::PatientBitmap;
use super::patient_rows::{NO_DATE, PatientRows, RowReader, RowValue};
use crate::segment::Segment;
use crate::segment::dictionary::Dictionary;
use crate::{EvaluationError, MAX_RESULT_CELLS};

/// With more thresholds, a binary search is faster than comparing with each.
const MAX_COMPARED_THRESHOLDS: usize = 16;

/// The buffers of a patient scan. Every set and bitmap is empty between scans.
#[derive(Default)]
pub struct PatientBuffers {
    rows: PatientRows,
    index_dates: Vec<u32>,
    subqueries: Vec<SubqueryValues>,
    /// The patients of each cell.
    sets: Vec<PatientSet>,
    seen: PatientBitmap,
}

/// The value of a subquery for each patient. One of the vectors is empty.
#[derive(Default)]
struct SubqueryValues {
    counts: Vec<u32>,
    sums: Vec<i64>,
}

/// The patient of each row of a cell: a list with repeats, until a bitmap is smaller.
#[derive(Default)]
struct PatientSet {
    row_count: u64,
    list: Vec<u32>,
    bitmap: PatientBitmap,
}

/// The condition of a cohort. A set has the values with an odd number of thresholds at or below them.
enum Membership {
    In(usize, Vec<i64>),
    /// A conjunction, or with `false` a disjunction.
    Combination(bool, Vec<Membership>),
}

impl PatientSet {
    /// Adds each of `patients` to the set at the index in `cells`. `sets` gets at least `cell_count`.
    #[inline(always)]
    fn add_rows(sets: &mut Vec<Self>, cell_count: usize, limit: usize, rows: (&[u32], &[i64])) {
        let (patients, cells) = rows;
        sets.resize_with(sets.len().max(cell_count), Self::default);
        match cells {
            [first, ..] if cells.iter().fold(true, |is_equal, cell| is_equal & (cell == first)) => {
                sets[*first as usize].add_patients(patients, limit)
            }
            _ => (patients.iter().zip(cells))
                .for_each(|(&patient, &cell)| sets[cell as usize].add_patients(&[patient], limit)),
        }
    }

    #[inline(always)]
    fn add_patients(&mut self, patients: &[u32], patient_limit: usize) {
        self.row_count += patients.len() as u64;
        if !self.bitmap.0.is_empty() {
            return patients.iter().for_each(|&patient| self.bitmap.insert(patient));
        }
        self.list.extend_from_slice(patients);
        if self.list.len() > patient_limit / 32 {
            self.bitmap.reserve(patient_limit);
            self.list.drain(..).for_each(|patient| self.bitmap.insert(patient));
        }
    }

    /// Calls `add` with 1 once for each patient and otherwise with 0, and empties the set.
    #[inline(always)]
    fn drain_patients(&mut self, seen: &mut PatientBitmap, mut add: impl FnMut(u32, u32)) {
        for (index, mut word) in (0..).zip(self.bitmap.0.drain(..)) {
            while let bit @ ..64 = word.trailing_zeros() {
                add(64 * index + bit, 1);
                word &= word - 1;
            }
        }
        for &patient in &self.list {
            add(patient, (!seen.contains(patient)).into());
            seen.insert(patient);
        }
        self.list.drain(..).for_each(|patient| seen.0[patient as usize / 64] = 0);
        self.row_count = 0;
    }

    /// Returns the number of distinct patients, and empties the set.
    #[inline(always)]
    fn take_patient_count(&mut self, seen: &mut PatientBitmap) -> u64 {
        let mut count: u32 = self.bitmap.0.drain(..).map(u64::count_ones).sum();
        self.drain_patients(seen, |_, addend| count += addend);
        count.into()
    }
}

impl Membership {
    fn new(cohort: &Predicate<AttributeId>) -> Self {
        match cohort {
            Predicate::In(subquery, set) => {
                let get_threshold = |value: &Value| {
                    if value.is_null() { Some(i64::MIN) } else { value.as_integer() }
                };
                Self::In(
                    subquery.index(),
                    set.boundaries().iter().map_while(get_threshold).collect(),
                )
            }
            Predicate::And(operands) | Predicate::Or(operands) => {
                let is_conjunction = matches!(cohort, Predicate::And(_));
                Self::Combination(is_conjunction, operands.iter().map(Self::new).collect())
            }
        }
    }

    /// Returns a bit for each of up to 64 `patients`, which is 1 for a member.
    fn test_patients(&self, simd: crate::Simd, values: &[SubqueryValues], patients: &[u32]) -> u64 {
        let (SubqueryValues { counts, sums }, thresholds) = match self {
            Self::In(subquery, thresholds) => (&values[*subquery], thresholds),
            Self::Combination(is_conjunction, operands) => {
                let masks = operands.iter().map(|it| it.test_patients(simd, values, patients));
                return match is_conjunction {
                    true => masks.fold(u64::MAX, |left, right| left & right),
                    false => masks.fold(0, |left, right| left | right),
                };
            }
        };
        if !sums.is_empty() || thresholds.len() > MAX_COMPARED_THRESHOLDS {
            return patients.iter().rfold(0, |mask, &patient| {
                let index = patient as usize;
                let value = sums.get(index).copied().unwrap_or_else(|| counts[index].into());
                mask << 1 | (thresholds.partition_point(|&start| start <= value) as u64 % 2)
            });
        }
        simd.vectorize(
            #[inline(always)]
            |simd| {
                let mut block = [0; _];
                block
                    .iter_mut()
                    .zip(patients)
                    .for_each(|(count, &id)| *count = counts[id as usize]);
                let starts = thresholds.iter().map(|&start| start.clamp(0, i32::MAX.into()) as u32);
                starts.fold(0, |mask, start| mask ^ !simd.match_range(&block, 0, start))
            },
        )
    }
}

impl PatientBuffers {
    /// Returns the length of the longest buffer that grows with the number of cells.
    pub fn capacity(&self) -> usize {
        let lengths = self.sets.iter().map(|set| set.list.capacity() + set.bitmap.0.capacity());
        self.rows.capacity().max(lengths.sum())
    }
}

impl Scratch {
    /// Like [`Self::compute_records`], for a `scan` that has `patients`.
    pub(crate) fn compute_patient_records<'a>(
        &mut self,
        segments: impl Iterator<Item = &'a Segment>,
        retracted: Option<&'a Segment>,
        (scan, patients): (&RowScan, &PatientScan),
        (schema, codec): (&[Attribute], &CellCodec),
        max_cell_count: usize,
    ) -> Result<&[u64], EvaluationError> {
        if self.patients.capacity() > super::MAX_RETAINED_LENGTH {
            *self.patients = PatientBuffers::default();
        }
        self.start_evaluation();
        let Self { simd, buffers, runs, totals, records: [records, ..], is_incomplete, .. } = self;
        let PatientBuffers { rows, index_dates, subqueries, sets, seen } = &mut *self.patients;
        let (simd, patient_key) = (*simd, scan.measures[0]);
        let segments: smallvec::SmallVec<_> =
            (retracted.map(|segment| (segment, true)).into_iter())
                .chain(segments.map(|segment| (segment, false)))
                .collect();
        let find_limit = |(segment, _): &(&Segment, bool)| match segment.columns
            [segment.find_column(patient_key)?]
        .dictionary
        {
            Dictionary::Range { min, length } => Some(min as usize + length as usize),
            _ => unreachable!("the numbers of patients are within a range"),
        };
        let patient_limit = segments.iter().filter_map(find_limit).fold(1, usize::max);
        seen.reserve(patient_limit);
        let mut reader = RowReader {
            simd,
            segments,
            patient_key,
            patient_limit,
            // A cell can have the key of the row's groups alone, and that with the patient's.
            max_cell_count: 2 * MAX_RESULT_CELLS + retracted.map_or(0, |it| it.row_count),
            runs,
            buffers,
            totals,
            rows,
            index_dates: &[],
        };
        if let Some(filter) = &patients.index_filter {
            reset_values(index_dates, patient_limit, NO_DATE);
            reader.visit_rows(
                (filter, None),
                (RowValue::Date, codec),
                |_| (),
                |patients, dates, _| {
                    for (&patient, &mut date) in patients.iter().zip(dates) {
                        index_dates[patient as usize] =
                            index_dates[patient as usize].min(date as u32);
                    }
                },
            )?;
            reader.index_dates = index_dates;
        }
        subqueries.resize_with(subqueries.len().max(patients.subqueries.len()), Default::default);
        for (subquery, values) in patients.subqueries.iter().zip(&mut *subqueries) {
            values.evaluate_subquery(subquery, &mut reader, (schema, codec), sets, seen)?;
        }

        let (membership, layout) = (Membership::new(&patients.cohort), codec.key_layout());
        // For each of the patient's groups, the next cell from a cell and a count.
        let mut refinements = vec![HashMap::<_, u32>::default(); patients.groups.len()];
        reader.visit_rows(
            (&scan.filter, patients.window),
            (RowValue::Cell(&scan.groups), codec),
            #[inline(always)]
            |numbers| {
                for numbers in numbers.chunks_mut(64).filter(|_| !patients.cohort.is_true()) {
                    let mask = membership.test_patients(simd, subqueries, numbers);
                    (0..).zip(numbers).for_each(|(bit, id)| *id *= (mask >> bit) as u32 & 1);
                }
            },
            #[inline(always)]
            |numbers, cells, cell_numbers| {
                let groups = (scan.groups.len()..).zip(&patients.groups).zip(&mut refinements);
                for ((index, RowGrouping { attribute, partition }), refinement) in groups {
                    for (cell, &patient) in cells.iter_mut().zip(numbers) {
                        let count = subqueries[attribute.index()].counts[patient as usize];
                        let refine_cell = || {
                            let mut key = cell_numbers.keys[*cell as usize].clone();
                            let digit = layout
                                .find_digit(index, &partition.apply(&i64::from(count).into()));
                            layout.add_digit(
                                index,
                                digit.expect("a count is an integer"),
                                &mut key,
                            );
                            cell_numbers.number_key(key)
                        };
                        let next =
                            *refinement.entry((*cell as u32, count)).or_insert_with(refine_cell);
                        *cell = next.into();
                    }
                }
                PatientSet::add_rows(
                    sets,
                    cell_numbers.keys.len(),
                    patient_limit,
                    (numbers, cells),
                );
            },
        )?;
        let cells = reader.rows.cells.keys.iter().zip(sets).filter(|(_, set)| set.row_count > 0);
        let mut cells = Vec::from_iter(cells);
        if cells.len() > max_cell_count {
            return Err(EvaluationError::TooLarge);
        }
        cells.sort_unstable_by_key(|&(key, _)| key);
        records.clear();
        simd.vectorize(
            #[inline(always)]
            |_| {
                for (key, set) in cells {
                    let row_count = set.row_count;
                    records.extend_from_slice(key);
                    records.extend([row_count, row_count - set.take_patient_count(seen), 0]);
                }
            },
        );
        *is_incomplete = false;
        Ok(records)
    }
}

impl SubqueryValues {
    /// Any `codec` serves a subquery without groups.
    fn evaluate_subquery(
        &mut self,
        PatientSubquery { filter, window, aggregate }: &PatientSubquery,
        reader: &mut RowReader,
        (schema, codec): (&[Attribute], &CellCodec),
        sets: &mut Vec<PatientSet>,
        seen: &mut PatientBitmap,
    ) -> Result<(), EvaluationError> {
        let (Self { counts, sums }, rows, limit) = (self, (filter, *window), reader.patient_limit);
        let is_sum = matches!(aggregate, PatientAggregate::Sum(_));
        reset_values(counts, if is_sum { 0 } else { limit }, 0);
        reset_values(sums, if is_sum { limit } else { 0 }, 0);
        match *aggregate {
            PatientAggregate::Count => reader.visit_rows(
                rows,
                (RowValue::None, codec),
                |_| (),
                |patients, _, _| {
                    patients.iter().for_each(|&patient| counts[patient as usize] += 1);
                },
            ),
            PatientAggregate::Sum(attribute) => {
                let value = (RowValue::Integer(attribute), codec);
                reader.visit_rows(
                    rows,
                    value,
                    |_| (),
                    |patients, values, _| {
                        (patients.iter().zip(values))
                            .for_each(|(&id, value)| sums[id as usize] += *value);
                    },
                )
            }
            PatientAggregate::CountDistinct(attribute) => {
                let groups =
                    vec![RowGrouping { attribute, partition: Partition::Level(Level::Exact) }];
                let non_null = Predicate::In(attribute, vfq_core::value_set::ValueSet::non_null());
                let scan =
                    RowScan::new(Predicate::and([filter.clone(), non_null]), groups, Vec::new());
                let value = (RowValue::Cell(&scan.groups), &CellCodec::new(&scan, schema)?);
                reader.visit_rows(
                    (&scan.filter, *window),
                    value,
                    |_| (),
                    |patients, cells, numbers| {
                        PatientSet::add_rows(sets, numbers.keys.len(), limit, (patients, cells));
                    },
                )?;
                for set in sets.iter_mut().take(reader.rows.cells.keys.len()) {
                    set.drain_patients(seen, |patient, addend| counts[patient as usize] += addend);
                }
                Ok(())
            }
        }
    }
}

fn reset_values<T: Copy>(values: &mut Vec<T>, length: usize, value: T) {
    values.clear();
    values.resize(length, value);
}
