//! Evaluates a patient scan on the opened chunks, and fills its witness tables.
//!
//! It evaluates one range of patient keys at a time, and packs the results. So only a few bytes of
//! its memory grow with each row of the tables.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::aggregate::Aggregate;
use vfq_core::row_scan::{Cells, PatientAggregate};
use vfq_core::schema::{Attribute, Domain};
use vfq_core::value::Value;

use super::cells::{CellBuilder, evaluate_filter};
use super::chunks::OpenedChunk;
use super::commit::Page;
use super::marks::Marks;
use super::packed_rows::PackedRows;
use super::scans::{IsCancelled, visit_batches};
use crate::error::ProveError;
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SLOT_COUNT, PATIENT_SLOT};
use crate::marks::{LIVE, UNMATCHED};
use crate::patients::plan::{PatientPlan, ZERO_OFFSET};
use crate::patients::tables::{
    GAP_LIMB_BITS, LAST_PATIENT, TableFormat, list_axes, list_table_formats,
};
use crate::patients::terms::DATE_SLOT;
use crate::scan_plan::ScanPlan;

/// The most totals of one range of patients. It is just below the capacity of a hash table.
pub const MAX_TOTAL_COUNT: usize = 3_600_000;
/// The patient, value, row count, class plus 1 or else 0, and index date of an entry.
const ENTRY_WORD_COUNT: usize = 5;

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

/// What a patient scan finds in the rows. The first four fields are those of the current range.
pub struct PatientWitness {
    pub entries: Vec<PatientEntry>,
    pub patients: Vec<PatientValues>,
    /// The entries of each subquery, which are none unless it counts distinct values.
    pub distinct_entries: Vec<Vec<PatientEntry>>,
    /// The key of the index date of each patient that has one.
    pub index_dates: FxHashMap<u64, u64>,
    /// The day offset of each row of each opened chunk, if the scan has a window.
    offsets: Vec<Vec<u32>>,
    /// The keys of the groups of rows, and those of the groups of patients.
    groups: [Vec<Vec<Value>>; 2],
    class_by_key: FxHashMap<Vec<Value>, u32>,
    /// The records and patients of the members' entries, by their indexes into `groups`.
    cell_counts: FxHashMap<[usize; 2], [u64; 2]>,
    /// The entries of the finished ranges, ascending by patient.
    packed_entries: PackedRows,
    /// The first stays empty until the cells are known, on which its format and order depend.
    tables: Vec<WitnessTable>,
}

/// The patients of one pass over the rows. Its end falls whenever the pass has too many totals.
struct PatientRange {
    keys: Range<u64>,
    max_total_count: usize,
}

/// The rows of a witness table, with its padding but without its limbs.
pub struct WitnessTable {
    pub format: TableFormat,
    rows: PackedRows,
}

/// Calls `visit` with the index and pages of each of `chunks`, and for each of the plan's filters the
/// live rows with a patient that it selects. `marks` is empty, or has those of each chunk.
fn visit_selections(
    plan: &ScanPlan,
    (chunks, marks): (&mut [OpenedChunk], &[Marks]),
    is_cancelled: &(dyn Fn() -> bool + Sync),
    mut visit: impl FnMut(usize, &[Page], Vec<Vec<usize>>),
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
            visit(index, chunk.get_pages(), selections);
        }
        first_chunk += batch.len();
    })?;
    expose_to_tests!(HasUnmatched(&mut has_unmatched));
    if has_unmatched { Err(ProveError::UnmatchedRetraction) } else { Ok(()) }
}

impl PatientRange {
    fn retain_rows(&self, patients: &[u64], selections: &mut [Vec<usize>]) {
        for rows in selections {
            rows.retain(|&row| self.keys.contains(&patients[row]));
        }
    }

    /// Drops about half of the totals, given the patient of each. The first patient always stays.
    fn halve_range(&mut self, mut patients: Vec<u64>) {
        let (first, middle) = (*patients.iter().min().expect("it has a total"), patients.len() / 2);
        self.keys.end = (first + 1).max(*patients.select_nth_unstable(middle).1);
        if patients.iter().all(|&patient| patient == first) {
            self.max_total_count = 2 * patients.len();
        }
    }
}

impl PatientWitness {
    /// Reads `chunks` once for each range of patients, and once more for any index dates.
    pub fn new(
        plan: &PatientPlan,
        chunks: &mut [OpenedChunk],
        marks: &[Marks],
        is_cancelled: IsCancelled,
    ) -> Result<Self, ProveError> {
        let formats = list_table_formats(plan, &vec![0; plan.scan.count_groupings()])?;
        let offset_chunk_count = if plan.has_windows() { chunks.len() } else { 0 };
        let mut witness = Self {
            entries: Vec::new(),
            patients: Vec::new(),
            distinct_entries: Vec::new(),
            index_dates: FxHashMap::default(),
            offsets: vec![vec![0; CHUNK_ROW_COUNT]; offset_chunk_count],
            groups: Default::default(),
            class_by_key: FxHashMap::default(),
            cell_counts: FxHashMap::default(),
            packed_entries: PackedRows::new(ENTRY_WORD_COUNT),
            tables: formats.into_iter().map(WitnessTable::new).collect(),
        };
        let scan_plan = plan.plan_scans(&plan.scans)?;
        let (mut groups, mut first_key) = (CellBuilder::new(&scan_plan, 0), 0);
        while first_key < u64::MAX {
            let mut range =
                PatientRange { keys: first_key..u64::MAX, max_total_count: MAX_TOTAL_COUNT };
            expose_to_tests!(MaxTotalCount(&mut range.max_total_count));
            if plan.has_windows() {
                witness.find_index_dates(plan, (chunks, marks), &mut range, is_cancelled)?;
            }
            let (plans, chunks) = ((plan, &scan_plan), (&mut *chunks, marks));
            witness.evaluate_range(plans, chunks, &mut range, &mut groups, is_cancelled)?;
            witness.pack_range(plan);
            first_key = range.keys.end;
        }
        witness.groups[0] = groups.into_cells().map(|(key, _)| key).collect();
        witness.groups[1].resize(witness.groups[1].len().max(1), Vec::new());
        Ok(witness)
    }

    fn find_index_dates(
        &mut self,
        plan: &PatientPlan,
        chunks: (&mut [OpenedChunk], &[Marks]),
        range: &mut PatientRange,
        is_cancelled: IsCancelled,
    ) -> Result<(), ProveError> {
        // The last scan selects the rows of the index filter that have a date.
        let index_plan = plan.plan_scans(&plan.scans[plan.patients.subqueries.len()..])?;
        visit_selections(&index_plan, chunks, is_cancelled, |_, pages, mut selections| {
            let [patients, dates] = [PATIENT_SLOT, DATE_SLOT].map(|slot| pages[0].get_slot(slot));
            range.retain_rows(patients, &mut selections);
            for &row in &selections[0] {
                let index_date = self.index_dates.entry(patients[row]).or_insert(dates[row]);
                *index_date = dates[row].min(*index_date);
            }
            while self.index_dates.len() > range.max_total_count {
                range.halve_range(self.index_dates.keys().copied().collect());
                let dates = std::mem::take(&mut self.index_dates).into_iter();
                self.index_dates.extend(dates.filter(|(patient, _)| range.keys.contains(patient)));
            }
        })?;
        expose_to_tests!(IndexDates(&mut self.index_dates));
        Ok(())
    }

    /// Finds the entries and the patients of `range`.
    fn evaluate_range(
        &mut self,
        (plan, scan_plan): (&PatientPlan, &ScanPlan),
        chunks: (&mut [OpenedChunk], &[Marks]),
        range: &mut PatientRange,
        groups: &mut CellBuilder,
        is_cancelled: IsCancelled,
    ) -> Result<(), ProveError> {
        let subqueries = &plan.patients.subqueries;
        // For the outer scan and each subquery, the count or the sum by patient and group or value.
        let mut totals = vec![FxHashMap::<[u64; 2], i64>::default(); plan.scans.len()];
        visit_selections(scan_plan, chunks, is_cancelled, |chunk, pages, mut selections| {
            let patients = pages[0].get_slot(PATIENT_SLOT);
            range.retain_rows(patients, &mut selections);
            if plan.has_windows() {
                self.apply_windows(plan, chunk, pages, &mut selections);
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
            while totals.iter().map(FxHashMap::len).sum::<usize>() > range.max_total_count {
                range.halve_range(totals.iter().flatten().map(|(key, _)| key[0]).collect());
                // After `retain`, deleted slots would make the tables grow.
                for totals in &mut totals {
                    let is_kept = |(key, _): &([u64; 2], _)| range.keys.contains(&key[0]);
                    let kept = Vec::from_iter(totals.drain().filter(is_kept));
                    totals.extend(kept);
                }
            }
        })?;
        self.add_totals(plan, totals);
        Ok(())
    }

    /// Moves the results of the current range to the cells and the packed rows.
    fn pack_range(&mut self, plan: &PatientPlan) {
        let index_dates = std::mem::take(&mut self.index_dates);
        let get_date = |patient| index_dates.get(&patient).copied().unwrap_or(ZERO_OFFSET);
        self.entries.par_sort_unstable_by_key(|entry| (entry.patient, entry.value));
        for PatientEntry { patient, value, row_count, class } in std::mem::take(&mut self.entries) {
            if let Some(class) = class.filter(|_| row_count > 0) {
                let counts = self.cell_counts.entry([value as usize, class as usize]).or_default();
                *counts = [counts[0] + row_count, counts[1] + 1];
            }
            let class = class.map_or(0, |class| u64::from(class) + 1);
            self.packed_entries.push_row([patient, value, row_count, class, get_date(patient)]);
        }
        let zero_keys = list_zero_keys(plan);
        for PatientValues { patient, row_count, values } in std::mem::take(&mut self.patients) {
            let keys = zero_keys.iter().zip(values);
            let keys = keys.map(|(zero_key, value)| zero_key.wrapping_add_signed(value));
            self.tables[1].push_row(keys, [patient, row_count, get_date(patient)]);
        }
        let distinct_tables = self.tables.iter_mut().skip(2);
        for (table, (index, _)) in distinct_tables.zip(plan.list_distinct_subqueries()) {
            for PatientEntry { patient, value, row_count, .. } in
                std::mem::take(&mut self.distinct_entries[index])
            {
                table.push_row([value].into_iter(), [patient, row_count, get_date(patient)]);
            }
        }
    }

    /// Returns the cells of the members' entries.
    pub fn compute_cells(&self) -> Cells {
        let build_cell = |(indexes, &[row_count, patient_count]): (&[usize; 2], &[u64; 2])| {
            let mut cell = Aggregate::zero(1);
            (cell.count, cell.measures[0].non_null_count) = (row_count, patient_count);
            ([0, 1].map(|side| &self.groups[side][indexes[side]][..]).concat(), cell)
        };
        self.cell_counts.iter().map(build_cell).collect()
    }

    /// Returns the tables of [`list_table_formats`], and the day offsets.
    pub fn into_tables(
        self,
        plan: &PatientPlan,
        cells: &Cells,
    ) -> Result<(Vec<WitnessTable>, Vec<Vec<u32>>), ProveError> {
        let Self { packed_entries, mut tables, offsets, groups, .. } = self;
        let axes = list_axes(cells, plan.scan.count_groupings());
        let mut formats = list_table_formats(plan, &Vec::from_iter(axes.iter().map(Vec::len)))?;
        tables[0].format = formats.swap_remove(0);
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
        let zeros = vec![0; patient_axes.len()];
        let mut push_patient = |entries: &mut Vec<[u64; ENTRY_WORD_COUNT]>| {
            let get_key = |&[_, value, ..]: &[u64; ENTRY_WORD_COUNT]| group_keys[value as usize];
            entries.sort_unstable_by_key(get_key);
            // The unclaimed groups of a patient who is no member can have equal exponents.
            entries.dedup_by(|next, previous| {
                let [_, _, row_count, class, _] = *next;
                let is_merged = class == 0 && get_key(next) == get_key(previous);
                previous[2] += if is_merged { row_count } else { 0 };
                is_merged
            });
            for [patient, value, row_count, class, date] in entries.drain(..) {
                let class = class.checked_sub(1);
                let exponents = class.map_or(&zeros, |class| &patient_exponents[class as usize]);
                let values = row_exponents[value as usize].iter().chain(exponents).copied();
                let values = values.chain([class.is_some().into()]);
                tables[0].push_row(values, [patient, row_count, date]);
            }
        };
        let mut entries = Vec::<[u64; ENTRY_WORD_COUNT]>::new();
        for words in packed_entries.into_chunks() {
            for &entry in words.as_chunks::<ENTRY_WORD_COUNT>().0 {
                if entries.last().is_some_and(|last| last[0] != entry[0]) {
                    push_patient(&mut entries);
                }
                entries.push(entry);
            }
        }
        push_patient(&mut entries);
        for (index, table) in tables.iter_mut().enumerate() {
            table.add_padding(&if index == 1 { list_zero_keys(plan) } else { Vec::new() });
        }
        Ok((tables, offsets))
    }

    /// Records the day offsets of a chunk, and removes the rows outside their window.
    fn apply_windows(
        &mut self,
        plan: &PatientPlan,
        chunk: usize,
        pages: &[Page],
        selections: &mut [Vec<usize>],
    ) {
        let [patients, dates] = [PATIENT_SLOT, DATE_SLOT].map(|slot| pages[0].get_slot(slot));
        let offsets = &mut self.offsets[chunk];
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
        let mut classes = FxHashMap::default();
        for PatientValues { patient, values, .. } in &self.patients {
            let get_value = |id: vfq_core::ids::AttributeId| Value::Integer(values[id.index()]);
            if plan.patients.cohort.evaluate(&|id, set| set.contains(&get_value(id))) {
                let groups = plan.patients.groups.iter();
                let key = groups.map(|group| group.partition.apply(&get_value(group.attribute)));
                let class =
                    self.class_by_key.entry(Vec::from_iter(key)).or_insert_with_key(|key| {
                        self.groups[1].push(key.clone());
                        self.groups[1].len() as u32 - 1
                    });
                classes.insert(*patient, *class);
            }
        }
        if plan.has_cohort() {
            self.entries.iter_mut().for_each(|it| it.class = classes.get(&it.patient).copied());
        }
    }
}

/// Returns the key of the value 0 of each subquery.
fn list_zero_keys(plan: &PatientPlan) -> Vec<u64> {
    let get_zero_key = |attribute: &Attribute| match attribute.value_type.domain() {
        Domain::Integers { min, .. } => min.unsigned_abs() + 1,
        _ => unreachable!("a subquery's value is an integer"),
    };
    plan.subquery_schema.iter().map(get_zero_key).collect()
}

impl TableFormat {
    fn sum_strides(&self, values: &[u64]) -> u128 {
        self.strides.iter().zip(values).map(|(stride, &value)| stride * u128::from(value)).sum()
    }
}

impl WitnessTable {
    fn new(format: TableFormat) -> Self {
        Self { rows: PackedRows::new(format.list_limb_slots().start), format }
    }

    pub fn count_chunks(&self) -> usize {
        self.rows.count_rows() / CHUNK_ROW_COUNT
    }

    /// Writes the values of `chunk` to its `pages`, one for each group.
    pub fn fill_pages(&self, chunk: usize, pages: &mut [Page]) {
        let (format, limb_slots) = (&self.format, self.format.list_limb_slots());
        let width = limb_slots.start;
        let get_key = |words: &[u64]| {
            u128::from(words[format.get_patient_slot()]) * format.radix + format.sum_strides(words)
        };
        let previous_words = chunk.checked_sub(1).map(|index| self.rows.unpack_chunk(index));
        let previous = previous_words.map(|words| get_key(&words[words.len() - width..]));
        let mut previous = previous.unwrap_or(format.get_end_keys()[0]);
        for (row, words) in self.rows.unpack_chunk(chunk).chunks(width).enumerate() {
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

    /// Ignores surplus `values`. `fields` are the patient, the count and the index date.
    fn push_row(&mut self, values: impl Iterator<Item = u64>, fields: [u64; 3]) {
        let values = values.chain(std::iter::repeat(0)).take(self.format.value_count);
        let field_count = 2 + usize::from(self.format.has_index_date);
        self.rows.push_row(values.chain(fields.into_iter().take(field_count)));
    }

    /// Adds at least one row. The size is public, so it has only four values for each power of two.
    fn add_padding(&mut self, values: &[u64]) {
        let row_count = self.rows.count_rows();
        let chunk_count = row_count / CHUNK_ROW_COUNT + 1;
        let chunk_count = chunk_count.next_multiple_of(1 << chunk_count.ilog2().saturating_sub(2));
        for remaining_count in (0..chunk_count * CHUNK_ROW_COUNT - row_count).rev() {
            let patient = LAST_PATIENT - remaining_count as u64;
            self.push_row(values.iter().copied(), [patient, 0, ZERO_OFFSET]);
        }
    }
}
