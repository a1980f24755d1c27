//! Evaluates a patient scan on the opened chunks, and fills its witness tables.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::aggregate::Aggregate;
use vfq_core::row_scan::{Cells, PatientAggregate};
use vfq_core::schema::Domain;
use vfq_core::value::Value;

use super::cells::{CellBuilder, evaluate_filter};
use super::chunks::OpenedChunk;
use super::commit::Page;
use super::marks::Marks;
use super::scans::visit_batches;
use crate::error::ProveError;
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SLOT_COUNT, PATIENT_SLOT};
use crate::marks::{LIVE, UNMATCHED};
use crate::patients::plan::{PatientPlan, ZERO_OFFSET};
use crate::patients::tables::{
    GAP_LIMB_BITS, LAST_PATIENT, TableFormat, list_axes, list_table_formats,
};
use crate::patients::terms::DATE_SLOT;
use crate::scan_plan::ScanPlan;

/// The rows of one patient in one group, or with one value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PatientEntry {
    pub patient: u64,
    /// An index into the groups of rows, or the key of the value.
    pub value: u64,
    pub row_count: u64,
    /// Outside the entry table and for no member `None`, and else an index into the groups of patients.
    pub class: Option<u32>,
}

/// One row of the patient table.
#[derive(Debug, Clone)]
pub struct PatientValues {
    pub patient: u64,
    /// The rows of the outer scan.
    pub row_count: u64,
    /// The value of each subquery.
    pub values: Vec<i64>,
}

/// What a patient scan finds in the rows.
#[derive(Default)]
pub struct PatientWitness {
    pub entries: Vec<PatientEntry>,
    pub patients: Vec<PatientValues>,
    /// The entries of each subquery, which are none unless it counts distinct values.
    pub distinct_entries: Vec<Vec<PatientEntry>>,
    /// The key of the index date of each patient that has one.
    pub index_dates: FxHashMap<u64, u64>,
    /// The day offset of each row of each opened chunk, if the scan has a window.
    pub offsets: Vec<Vec<u32>>,
    /// The keys of the groups of rows, and those of the groups of patients.
    groups: [Vec<Vec<Value>>; 2],
}

/// The rows of a witness table, with its padding but without its limbs.
pub struct WitnessTable {
    pub format: TableFormat,
    words: Vec<u64>,
}

/// Calls `visit` with the pages of each of `chunks`, and for each of the plan's filters the live rows
/// with a patient that it selects. `marks` is empty, or has those of each chunk.
fn visit_selections(
    plan: &ScanPlan,
    (chunks, marks): (&mut [OpenedChunk], &[Marks]),
    is_cancelled: &(dyn Fn() -> bool + Sync),
    mut visit: impl FnMut(&[Page], Vec<Vec<usize>>),
) -> Result<(), ProveError> {
    let (mut first_chunk, mut has_unmatched) = (0, false);
    visit_batches(&plan.column_groups, chunks, is_cancelled, |batch| {
        let get_mark = |index: usize, row: usize| marks.get(index).map_or(LIVE, |marks| marks[row]);
        let select_rows = |(index, chunk): (usize, &OpenedChunk)| {
            let (pages, row_count) = (chunk.get_pages(), chunk.row_count());
            let patients = pages[0].get_slot(PATIENT_SLOT);
            let list_rows = |filter| {
                if is_cancelled() {
                    return Vec::new();
                }
                let is_selected = evaluate_filter(plan, filter, pages, row_count);
                let rows = (0..row_count).filter(|&row| is_selected[row] && patients[row] != 0);
                rows.filter(|&row| matches!(get_mark(first_chunk + index, row), LIVE | UNMATCHED))
                    .collect()
            };
            Vec::<Vec<_>>::from_iter(plan.filters.iter().map(list_rows))
        };
        let selections: Vec<_> =
            batch.par_iter().with_min_len(16).enumerate().map(select_rows).collect();
        for ((index, chunk), selections) in (first_chunk..).zip(batch).zip(selections) {
            has_unmatched |= selections.iter().flatten().any(|&row| get_mark(index, row) != LIVE);
            visit(chunk.get_pages(), selections);
        }
        first_chunk += batch.len();
    })?;
    expose_to_tests!(HasUnmatched(&mut has_unmatched));
    if has_unmatched { Err(ProveError::UnmatchedRetraction) } else { Ok(()) }
}

impl PatientWitness {
    /// Reads `chunks` once, and once more for any index dates.
    pub fn new(
        plan: &PatientPlan,
        chunks: &mut [OpenedChunk],
        marks: &[Marks],
        is_cancelled: &(dyn Fn() -> bool + Sync),
    ) -> Result<Self, ProveError> {
        let (mut witness, subqueries) = (Self::default(), &plan.patients.subqueries);
        if plan.has_windows() {
            // The last scan selects the rows of the index filter that have a date.
            let index_plan = plan.plan_scans(&plan.scans[subqueries.len()..])?;
            visit_selections(&index_plan, (chunks, marks), is_cancelled, |pages, selections| {
                let [patients, dates] =
                    [PATIENT_SLOT, DATE_SLOT].map(|slot| pages[0].get_slot(slot));
                for &row in &selections[0] {
                    let index_date = witness.index_dates.entry(patients[row]).or_insert(dates[row]);
                    *index_date = dates[row].min(*index_date);
                }
            })?;
            expose_to_tests!(IndexDates(&mut witness.index_dates));
        }
        let scan_plan = plan.plan_scans(&plan.scans)?;
        let mut groups = CellBuilder::new(&scan_plan, 0);
        // For the outer scan and each subquery, the count or the sum by patient and group or value.
        let mut totals = vec![FxHashMap::<[u64; 2], i64>::default(); plan.scans.len()];
        visit_selections(&scan_plan, (chunks, marks), is_cancelled, |pages, mut selections| {
            let patients = pages[0].get_slot(PATIENT_SLOT);
            if plan.has_windows() {
                witness.apply_windows(plan, pages, &mut selections);
            }
            let group_indexes = groups.add_rows(pages, &selections[0]);
            for (&row, group) in selections[0].iter().zip(group_indexes) {
                *totals[0].entry([patients[row], group.into()]).or_default() += 1;
            }
            for ((subquery, rows), totals) in
                subqueries.iter().zip(&selections[1..]).zip(&mut totals[1..])
            {
                let attribute = subquery.aggregate.attribute();
                let column = attribute.map(|id| &scan_plan.columns[scan_plan.find_column(id)]);
                let slot = column.map_or(0, |column| column.first_slot);
                let keys = pages[slot / PAGE_SLOT_COUNT].get_slot(slot % PAGE_SLOT_COUNT);
                for &row in rows {
                    let (value, addend) = match (subquery.aggregate, column) {
                        (PatientAggregate::Sum(_), Some(column)) => {
                            (0, column.format.decode_key(&[keys[row]]).as_integer().unwrap_or(0))
                        }
                        (_, column) => (column.map_or(0, |_| keys[row]), 1),
                    };
                    let total = totals.entry([patients[row], value]).or_default();
                    *total = total.wrapping_add(addend);
                }
            }
        })?;
        witness.groups[0] = groups.into_cells().map(|(key, _)| key).collect();
        witness.add_totals(plan, totals);
        Ok(witness)
    }

    /// Returns the cells of the members' entries.
    pub fn compute_cells(&self) -> Cells {
        let mut cells = FxHashMap::<_, Aggregate>::default();
        for &PatientEntry { value, row_count, class, .. } in &self.entries {
            if let Some(class) = class.filter(|_| row_count > 0) {
                let cell =
                    cells.entry([value as usize, class as usize]).or_insert(Aggregate::zero(1));
                cell.count += row_count;
                cell.measures[0].non_null_count += 1;
            }
        }
        let get_key =
            |indexes: [usize; 2]| [0, 1].map(|side| &self.groups[side][indexes[side]][..]);
        cells.into_iter().map(|(indexes, cell)| (get_key(indexes).concat(), cell)).collect()
    }

    /// Returns the tables of [`list_table_formats`], and the day offsets.
    pub fn into_tables(
        self,
        plan: &PatientPlan,
        cells: &Cells,
    ) -> Result<(Vec<WitnessTable>, Vec<Vec<u32>>), ProveError> {
        let Self { mut entries, patients, mut distinct_entries, index_dates, offsets, groups } =
            self;
        let axes = list_axes(cells, plan.scan.count_groupings());
        let formats = list_table_formats(plan, &Vec::from_iter(axes.iter().map(Vec::len)))?;
        let mut tables = Vec::from_iter(
            formats.into_iter().map(|format| WitnessTable { format, words: Vec::new() }),
        );
        let (row_axes, patient_axes) = axes.split_at(plan.scan.groups.len());
        let [row_exponents, patient_exponents] =
            [(0, row_axes), (1, patient_axes)].map(|(side, axes)| {
                let find_exponent = |(value, axis): (&Value, &Vec<&Value>)| {
                    axis.binary_search(&value).unwrap_or(axis.len()) as u64
                };
                let list_exponents =
                    |key: &Vec<_>| Vec::from_iter(key.iter().zip(axes).map(find_exponent));
                Vec::from_iter(groups[side].iter().map(list_exponents))
            });
        let group_keys =
            Vec::from_iter(row_exponents.iter().map(|it| tables[0].format.sum_strides(it)));
        let get_key = |entry: &PatientEntry| (entry.patient, group_keys[entry.value as usize]);
        entries.par_sort_unstable_by_key(get_key);
        // The unclaimed groups of a patient who is no member can have equal exponents.
        entries.dedup_by(|next, previous| {
            let is_merged = next.class.is_none() && get_key(next) == get_key(previous);
            previous.row_count += if is_merged { next.row_count } else { 0 };
            is_merged
        });
        let get_date = |patient| index_dates.get(&patient).copied().unwrap_or(ZERO_OFFSET);
        let zeros = vec![0; patient_axes.len()];
        for PatientEntry { patient, value, row_count, class } in entries {
            let exponents = class.map_or(&zeros, |class| &patient_exponents[class as usize]);
            let values = row_exponents[value as usize].iter().chain(exponents).copied();
            let values = values.chain([class.is_some().into()]);
            tables[0].push_row(values, [patient, row_count, get_date(patient)]);
        }
        let mut padding_values = vec![Vec::new(); tables.len()];
        if plan.has_cohort() {
            let get_zero_key = |value_type: &vfq_core::schema::ValueType| match value_type.domain()
            {
                Domain::Integers { min, .. } => min.unsigned_abs() + 1,
                _ => unreachable!("a subquery's value is an integer"),
            };
            padding_values[1] =
                plan.subquery_schema.iter().map(|it| get_zero_key(&it.value_type)).collect();
            for PatientValues { patient, row_count, values } in patients {
                let keys = padding_values[1].iter().zip(values);
                let keys =
                    keys.map(|(zero_key, value): (&u64, _)| zero_key.wrapping_add_signed(value));
                tables[1].push_row(keys, [patient, row_count, get_date(patient)]);
            }
        }
        for (table, (index, _)) in tables.iter_mut().skip(2).zip(plan.list_distinct_subqueries()) {
            for PatientEntry { patient, value, row_count, .. } in
                std::mem::take(&mut distinct_entries[index])
            {
                table.push_row([value].into_iter(), [patient, row_count, get_date(patient)]);
            }
        }
        tables
            .iter_mut()
            .zip(padding_values)
            .for_each(|(table, values)| table.add_padding(&values));
        Ok((tables, offsets))
    }

    /// Records the day offsets of a chunk, and removes the rows outside their window.
    fn apply_windows(&mut self, plan: &PatientPlan, pages: &[Page], selections: &mut [Vec<usize>]) {
        let [patients, dates] = [PATIENT_SLOT, DATE_SLOT].map(|slot| pages[0].get_slot(slot));
        let offsets = self.offsets.push_mut(vec![0; CHUNK_ROW_COUNT]);
        for &row in selections.iter().flatten() {
            let index_date = self.index_dates.get(&patients[row]).unwrap_or(&ZERO_OFFSET);
            offsets[row] = dates[row].wrapping_add(ZERO_OFFSET - index_date) as u32;
        }
        expose_to_tests!(DayOffsets(offsets));
        let windows = plan.patients.subqueries.iter().map(|subquery| subquery.window);
        for (window, rows) in [plan.patients.window].into_iter().chain(windows).zip(selections) {
            let get_day = |row: usize| i64::from(offsets[row]) - ZERO_OFFSET as i64;
            rows.retain(|&row| window.is_none_or(|window| window.contains(get_day(row))));
        }
    }

    /// Derives the entries and the patients from the totals of each scan.
    fn add_totals(&mut self, plan: &PatientPlan, totals: Vec<FxHashMap<[u64; 2], i64>>) {
        let (subqueries, mut patients) = (&plan.patients.subqueries, FxHashMap::default());
        self.distinct_entries.resize(subqueries.len(), Vec::new());
        for (index, totals) in totals.into_iter().enumerate() {
            for ([patient, value], total) in totals {
                let entry =
                    PatientEntry { patient, value, row_count: total as u64, class: Some(0) };
                let Some(row) = plan.has_cohort().then(|| {
                    let create_row = || PatientValues {
                        patient,
                        row_count: 0,
                        values: vec![0; subqueries.len()],
                    };
                    patients.entry(patient).or_insert_with(create_row)
                }) else {
                    self.entries.push(entry);
                    continue;
                };
                match index.checked_sub(1).map(|index| (index, subqueries[index].aggregate)) {
                    None => row.row_count += self.entries.push_mut(entry).row_count,
                    Some((index, PatientAggregate::CountDistinct(_))) => {
                        self.distinct_entries[index].push(PatientEntry { class: None, ..entry });
                        row.values[index] += 1;
                    }
                    Some((index, _)) => row.values[index] = total,
                }
            }
        }
        self.distinct_entries.par_iter_mut().for_each(|entries| entries.sort_unstable());
        self.patients = patients.into_values().collect();
        self.patients.par_sort_unstable_by_key(|row| row.patient);
        expose_to_tests!(Subqueries(self));
        self.assign_classes(plan);
        expose_to_tests!(Entries(self));
    }

    /// Gives each entry the membership and the groups of its patient.
    fn assign_classes(&mut self, plan: &PatientPlan) {
        let (mut classes, mut class_by_key) = (FxHashMap::default(), FxHashMap::default());
        for PatientValues { patient, values, .. } in &self.patients {
            let get_value = |id: vfq_core::ids::AttributeId| Value::Integer(values[id.index()]);
            if plan.patients.cohort.evaluate(&|id, set| set.contains(&get_value(id))) {
                let groups = plan.patients.groups.iter();
                let key = groups.map(|group| group.partition.apply(&get_value(group.attribute)));
                let class = class_by_key.entry(Vec::from_iter(key)).or_insert_with_key(|key| {
                    self.groups[1].push(key.clone());
                    self.groups[1].len() as u32 - 1
                });
                classes.insert(*patient, *class);
            }
        }
        if plan.has_cohort() {
            self.entries.iter_mut().for_each(|it| it.class = classes.get(&it.patient).copied());
        }
        self.groups[1].resize(self.groups[1].len().max(1), Vec::new());
    }
}

impl TableFormat {
    fn sum_strides(&self, values: &[u64]) -> u128 {
        self.strides.iter().zip(values).map(|(stride, &value)| stride * u128::from(value)).sum()
    }
}

impl WitnessTable {
    pub fn count_chunks(&self) -> usize {
        self.words.len() / self.get_width() / CHUNK_ROW_COUNT
    }

    /// Writes the values of `chunk` to its `pages`, one for each group.
    pub fn fill_pages(&self, chunk: usize, pages: &mut [Page]) {
        let (format, limb_slots) = (&self.format, self.format.list_limb_slots());
        let get_row = |index: usize| &self.words[index * self.get_width()..][..self.get_width()];
        let get_key = |words: &[u64]| {
            u128::from(words[format.get_patient_slot()]) * format.radix + format.sum_strides(words)
        };
        let rows: Range<usize> = chunk * CHUNK_ROW_COUNT..(chunk + 1) * CHUNK_ROW_COUNT;
        let previous = rows.start.checked_sub(1).map(|index| get_key(get_row(index)));
        let mut previous = previous.unwrap_or(format.get_end_keys()[0]);
        for (row, words) in rows.map(get_row).enumerate() {
            let key = get_key(words);
            let gap = key.wrapping_sub(std::mem::replace(&mut previous, key) + 1);
            let get_limb = |index| (gap >> (GAP_LIMB_BITS * index)) as u64 % (1 << GAP_LIMB_BITS);
            let words = words.iter().copied().chain((0..limb_slots.len()).map(get_limb));
            for (slot, word) in words.enumerate() {
                pages[slot / PAGE_SLOT_COUNT].get_slot_mut(slot % PAGE_SLOT_COUNT)[row] = word;
            }
        }
        expose_to_tests!(TablePages(format, pages));
    }

    fn get_width(&self) -> usize {
        self.format.value_count + 2 + usize::from(self.format.has_index_date)
    }

    /// Ignores surplus `values`. `fields` are the patient, the count and the index date.
    fn push_row(&mut self, values: impl Iterator<Item = u64>, fields: [u64; 3]) {
        self.words.extend(values.chain(std::iter::repeat(0)).take(self.format.value_count));
        self.words.extend(&fields[..self.get_width() - self.format.value_count]);
    }

    /// Adds at least one row. The size is public, so it has only four values for each power of two.
    fn add_padding(&mut self, values: &[u64]) {
        let row_count = self.words.len() / self.get_width();
        let chunk_count = row_count / CHUNK_ROW_COUNT + 1;
        let chunk_count = chunk_count.next_multiple_of(1 << chunk_count.ilog2().saturating_sub(2));
        for remaining_count in (0..chunk_count * CHUNK_ROW_COUNT - row_count).rev() {
            let patient = LAST_PATIENT - remaining_count as u64;
            self.push_row(values.iter().copied(), [patient, 0, ZERO_OFFSET]);
        }
    }
}
