//! The identities of a patient proof, as terms: sums of formulas over one denominator.
//!
//! Every identity has its own random weight or pole, so the total of all terms is the expected one
//! only if each holds. A *link* is an identity between the sums of `formula * patient / denominator`
//! over two tables. It makes both agree for each patient, and its factor removes patient 0.

use std::ops::Range;
use std::slice;

use vfq_core::aggregate::Aggregate;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::row_scan::{Cells, PatientAggregate, Window};
use vfq_core::schema::{Domain, ValueType};

use super::PatientProof;
use super::plan::{PatientPlan, ZERO_OFFSET};
use super::tables::{TableFormat, WITNESS_ATTRIBUTE, create_column, list_axes, list_table_formats};
use crate::argument::circuit::{Circuit, Formula, Leaf, Step};
use crate::argument::fractions::{Numerator, Series};
use crate::argument::inner_product::Relation;
use crate::argument::session::Session;
use crate::argument::table::{Pages, RowFunction, Table};
use crate::argument::transcript::Transcript;
use crate::chunk_tree::ChunkHeader;
use crate::column::count_thresholds;
use crate::error::{Result, VerifyError, require};
use crate::field::{ONE, Scalar, ZERO, invert_challenge, iterate_powers};
use crate::generators::{EncodedPoint, PAGE_SLOT_COUNT, PATIENT_SLOT, ProofVersion};
use crate::layout::{ListKind, RootContext};
use crate::marks::MarkChallenges;
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{ScanProof, divide_chunks};

/// This many parts share one argument, and so its fixed cost.
pub const MAX_ARGUMENT_PART_COUNT: usize = 4;
/// The greatest count of rows in a witness table. It exceeds `MAX_ROW_COUNT`.
const MAX_COUNT: u64 = (1 << 30) - 1;
/// The slot of `service_date` in column group 0.
pub const DATE_SLOT: usize = 0;

/// The sum of `circuit / denominator` over a table, and of further fractions.
pub struct Term {
    /// The index of the witness table, or `None` for the opened chunks.
    pub table: Option<usize>,
    pub circuit: Circuit,
    denominator: RowFunction,
    /// The denominators of the chain, with the numerators 1 and -1.
    chain: Vec<RowFunction>,
}

/// The terms of one patient scan, and their total if the cells are true.
pub struct Terms {
    /// The first also has the fractions of any marks.
    pub terms: Vec<Term>,
    pub total: Scalar,
    marks: Option<MarkChallenges>,
}

/// The claim that [`Terms`] have their total on the committed pages.
pub struct PatientStatement {
    pub total: Scalar,
    pub terms: Vec<Term>,
    /// The parts of each argument: the index of a term, and a range of its table's chunks.
    pub arguments: Vec<Vec<(usize, Range<usize>)>>,
    /// The opened chunks, and then each witness table.
    sources: Vec<Source>,
    marks: Option<MarkChallenges>,
    version: ProofVersion,
    digest: Hash,
}

/// The commitments of a table.
struct Source {
    headers: Vec<ChunkHeader>,
    column_groups: Vec<u32>,
    /// The pages that the proof adds, by group and then by chunk.
    added_pages: Vec<Vec<EncodedPoint>>,
}

/// What the terms of one scan share.
struct TermBuilder<'a> {
    plan: &'a PatientPlan<'a>,
    transcript: Transcript<'static>,
    marks: Option<MarkChallenges>,
    /// The denominator of most links is `pole + patient + date_weight * index date`.
    pole: Scalar,
    date_weight: Scalar,
    terms: Vec<Term>,
    total: Scalar,
}

/// The prover's function from a term and a range of chunks to their pages, and the blinding factor
/// of the argument's total.
pub type ArgumentSecrets<'a, E> =
    (&'a mut dyn FnMut(&Term, Range<usize>) -> Result<Pages, E>, Scalar);

impl PatientStatement {
    /// Checks everything in `rows` and `proof` apart from the arguments.
    pub fn new(
        context: &RootContext,
        plan: &PatientPlan,
        cells: &Cells,
        rows: &ScanProof,
        PatientProof { offsets, tables, .. }: &PatientProof,
    ) -> Result<Self> {
        let has_shape = |(key, cell): (&Vec<_>, &Aggregate)| {
            key.len() == plan.scan.count_groupings()
                && matches!(cell.measures[..], [total] if total.sum == 0 && cell.count > 0)
        };
        if !cells.iter().all(has_shape) {
            return Err(VerifyError::InvalidCells);
        }
        require(rows.version != ProofVersion::V1, "version 1 has no patients")?;
        let (layouts, headers) = rows.open_trees(&plan.plan_summed_scans()?)?;
        layouts.check_context(context)?;
        let has_marks = headers.last().is_some_and(|last| last.list == ListKind::Retractions);
        let mut added_pages = Vec::new();
        for (pages, is_needed) in [(&rows.marks, has_marks), (offsets, plan.has_windows())] {
            let expected_count = if is_needed { headers.len() } else { 0 };
            require(pages.len() == expected_count, "it has too few or too many marks or offsets")?;
            added_pages.extend(is_needed.then(|| pages.clone()));
        }
        let axes = list_axes(cells, plan.scan.count_groupings());
        let formats = list_table_formats(plan, &Vec::from_iter(axes.iter().map(Vec::len)))?;
        require(tables.len() == formats.len(), "it has too few or too many witness tables")?;
        let max_chunk_count = 2 * headers.len() + 1;
        let column_groups = plan.column_groups.clone();
        let mut sources = vec![Source { headers, column_groups, added_pages }];
        for (pages, format) in tables.iter().zip(&formats) {
            let (chunk_count, step) = (pages.len() / format.count_groups(), format.count_groups());
            require(
                (1..=max_chunk_count).contains(&chunk_count) && pages.len() % step == 0,
                "the size of a witness table is invalid",
            )?;
            let list_pages = |group| pages[group..].iter().step_by(step).copied().collect();
            sources.push(Source {
                headers: vec![ChunkHeader::without_bounds(); chunk_count],
                column_groups: Vec::new(),
                added_pages: (0..step).map(list_pages).collect(),
            });
        }

        let columns = plan.formats.iter();
        let columns =
            Vec::from_iter(columns.map(|it| (&it.value_type, it.column_group, it.first_slot)));
        let pages = (rows.version, &rows.trees, &rows.marks, offsets, tables);
        let digest =
            hash_value("vfq/row-proof/patients/v1", &(context, columns, plan.scan, cells, pages));
        let Terms { terms, total, marks } = Terms::new(plan, cells, &formats, has_marks, digest)?;
        let mut parts = Vec::new();
        for (index, term) in terms.iter().enumerate() {
            let source = &sources[term.table.map_or(0, |table| table + 1)];
            let ranges = divide_chunks(&term.circuit, source.count_groups(), &source.headers);
            parts.extend(ranges.into_iter().map(|chunks| (index, chunks)));
        }
        let arguments = parts.chunks(MAX_ARGUMENT_PART_COUNT).map(Vec::from).collect();
        Ok(Self { total, terms, arguments, sources, marks, version: rows.version, digest })
    }

    /// Returns the number of pieces in the columns of all terms.
    pub fn count_pieces(&self) -> usize {
        let columns = self.terms.iter().flat_map(|term| &term.circuit.columns);
        columns.map(|column| column.piece_starts.len()).sum()
    }

    /// Returns the number of pages in each chunk of `term`.
    pub fn count_groups(&self, term: &Term) -> usize {
        self.get_source(term).count_groups()
    }

    /// Reduces the claim that a message commits to the total of the argument at `index`. The verifier
    /// passes `argument`, and the prover `secrets`.
    pub fn run_argument<'a, E: From<VerifyError>>(
        &self,
        index: usize,
        argument: Option<&'a [u8]>,
        mut secrets: Option<ArgumentSecrets<E>>,
    ) -> Result<Relation<'a>, E> {
        let seed = hash_value("vfq/row-proof/part/v1", &(self.digest, index));
        let mut session = Session::new(self.version, seed, argument);
        let mut difference = session.reserve_total();
        for (term_index, chunks) in &self.arguments[index] {
            let term = &self.terms[*term_index];
            let Source { headers, column_groups, added_pages } = self.get_source(term);
            let headers = &headers[chunks.clone()];
            let added = added_pages.iter().flat_map(|pages| &pages[chunks.clone()]).copied();
            let pages = secrets.as_mut().map(|(take_pages, _)| take_pages(term, chunks.clone()));
            let (added, pages) = (Vec::from_iter(added), pages.transpose()?);
            let table = &Table::from_headers(&mut session, headers, column_groups, &added, pages);
            let marks = self.marks.iter().filter(|_| *term_index == 0);
            let mut series = Vec::from_iter(marks.map(|marks| marks.build_series(table, headers)));
            for (denominator, constant) in term.chain.iter().cloned().zip([ONE, -ONE]) {
                let numerator =
                    Numerator::Affine(RowFunction { constant, ..RowFunction::default() });
                series.push(Series { table, numerator, denominator });
            }
            let denominator = term.denominator.clone();
            let sum =
                term.circuit.sum_quotients(&mut session, headers, table, denominator, series)?;
            difference = difference.add_scaled(-ONE, &sum);
        }
        let total = session.get_value(&difference).map(|difference| -difference);
        session.commit_total(total.zip(secrets.map(|(_, blinding)| blinding)))?;
        session.constrain_zero(difference, Vec::new());
        Ok(session.combine_constraints()?)
    }

    fn get_source(&self, term: &Term) -> &Source {
        &self.sources[term.table.map_or(0, |table| table + 1)]
    }
}

impl Source {
    fn count_groups(&self) -> usize {
        self.column_groups.len() + self.added_pages.len()
    }
}

impl Terms {
    /// `digest` must bind `plan`, `cells` and every page.
    pub fn new(
        plan: &PatientPlan,
        cells: &Cells,
        formats: &[TableFormat],
        has_marks: bool,
        digest: Hash,
    ) -> Result<Self> {
        let mut transcript = Transcript::new(digest, None);
        let marks =
            has_marks.then(|| MarkChallenges::draw(&mut transcript, plan.column_groups.len()));
        let [pole, date_weight] = [(); 2].map(|()| transcript.draw_challenge());
        let terms = Vec::new();
        let mut builder =
            TermBuilder { plan, transcript, marks, pole, date_weight, terms, total: ZERO };
        let row_grouping_count = plan.scan.groups.len();

        let row_challenges = builder.peek_challenges(1 + row_grouping_count);
        let mut weights = builder.add_rows(&project_cells(cells, 0..row_grouping_count))?;
        for (table, (index, _)) in (2..).zip(plan.list_distinct_subqueries()) {
            weights.insert(index, builder.add_distinct_values(index, table, &formats[table])?);
        }
        let mut cohort_challenges = Vec::new();
        if plan.has_cohort() {
            cohort_challenges = builder.peek_challenges(2 + plan.patients.groups.len());
            let cells = project_cells(cells, row_grouping_count..plan.scan.count_groupings());
            builder.add_patients(&formats[1], &weights, &cells)?;
        }
        builder.add_entries(&formats[0], cells, &row_challenges, &cohort_challenges);
        Ok(Self { terms: builder.terms, total: builder.total, marks: builder.marks })
    }
}

impl TermBuilder<'_> {
    /// Returns the next `count` challenges without drawing them. Those of a scan without measures are
    /// its weight and the base of each grouping.
    fn peek_challenges(&self, count: usize) -> Vec<Scalar> {
        let mut transcript = self.transcript.clone();
        (0..count).map(|_| transcript.draw_challenge()).collect()
    }

    /// Adds the rows' side of the links of the outer scan, whose groups have `cells`, and of each
    /// subquery that counts no distinct values. Returns the weights of those subqueries.
    fn add_rows(&mut self, cells: &Cells) -> Result<Vec<Scalar>> {
        let plan = self.plan;
        let subqueries = plan.patients.subqueries.iter().map(|it| (it.window, it.aggregate));
        let summed = subqueries.filter(|it| !matches!(it.1, PatientAggregate::CountDistinct(_)));
        let outputs = [(plan.patients.window, PatientAggregate::Count)].into_iter().chain(summed);
        let circuit =
            self.build_row_circuit(plan.plan_summed_scans()?, cells, outputs.collect())?;
        let mut denominator = build_denominator(self.pole, [(PATIENT_SLOT, ONE)]);
        if plan.has_windows() {
            // The index date is the row's date less its offset.
            let weight = self.date_weight;
            denominator.constant += weight * Scalar::from(ZERO_OFFSET);
            denominator
                .slot_weights
                .extend([(DATE_SLOT, weight), (self.get_offset_slot(), -weight)]);
        }
        let weights = circuit.outputs[1..].iter().map(|&(weight, _)| weight).collect();
        self.terms.push(Term { table: None, circuit, denominator, chain: Vec::new() });
        Ok(weights)
    }

    /// Links the rows of the subquery at `index` with `table` by patient and value, and adds the
    /// table's side of its link with the patient table. Returns the weight of the latter.
    fn add_distinct_values(
        &mut self,
        index: usize,
        table: usize,
        format: &TableFormat,
    ) -> Result<Scalar> {
        let (plan, subquery) = (self.plan, &self.plan.patients.subqueries[index]);
        let scan_plan = plan.plan_scans(slice::from_ref(&plan.scans[1 + index]))?;
        let attribute = subquery.aggregate.attribute().expect("a distinct count has an attribute");
        let key_slot = scan_plan.columns[scan_plan.find_column(attribute)].first_slot;
        let outputs = vec![(subquery.window, subquery.aggregate)];
        let circuit = self.build_row_circuit(scan_plan, &Cells::new(), outputs)?;
        let [pole, key_weight, weight] = [(); 3].map(|()| self.transcript.draw_challenge());
        let [patient, count] = [format.get_patient_slot(), format.get_count_slot()];
        let outputs = vec![(-circuit.outputs[0].0, multiply_slots([], [count, patient]))];
        for (table, circuit, slots) in [
            (None, circuit, [PATIENT_SLOT, key_slot]),
            (Some(table), Circuit { columns: Vec::new(), outputs }, [patient, 0]),
        ] {
            let denominator = build_denominator(pole, slots.into_iter().zip([ONE, key_weight]));
            self.terms.push(Term { table, circuit, denominator, chain: Vec::new() });
        }
        let outputs = vec![(weight, multiply_slots([build_leaf(0, [ZERO, ONE], [])], [patient]))];
        let columns = vec![create_column(count, MAX_COUNT, [0, 1])];
        self.add_table(table, format, Circuit { columns, outputs });
        Ok(weight)
    }

    /// Adds the patient table's side of each link. The subqueries have `weights`, and the groups of
    /// patients have `cells`.
    fn add_patients(
        &mut self,
        format: &TableFormat,
        weights: &[Scalar],
        cells: &Cells,
    ) -> Result<()> {
        let (plan, count_weight) = (self.plan, self.transcript.draw_challenge());
        let scans = [plan.patients.build_cohort_scan()];
        let scan_plan = ScanPlan::new(&plan.subquery_schema, &scans, None)?;
        let (Circuit { mut columns, mut outputs }, _) =
            scan_plan.build_circuit(slice::from_ref(cells), None, &mut self.transcript)?;
        columns.iter_mut().for_each(|column| column.format.attribute = WITNESS_ATTRIBUTE);
        let [patient, count] = [format.get_patient_slot(), format.get_count_slot()];
        let (member_weight, membership) = outputs.remove(0);
        outputs.push((-member_weight, multiply_slots(list_factors(membership), [count, patient])));

        let weights = &weights[..plan.stored_count];
        let values = weights.iter().copied().enumerate().chain([(count, count_weight)]);
        outputs.push((-ONE, multiply_slots([build_leaf(0, [], values)], [patient])));
        let zero_keys = plan.subquery_schema.iter().map(|it| get_zero_key(&it.value_type));
        let zero_sum = weights.iter().zip(zero_keys).map(|(&weight, key)| weight * key).sum();
        outputs.push((zero_sum, multiply_slots([], [patient])));
        if let Some(index_slot) = format.get_index_slot() {
            // A patient without a row on the index date, whose count has the key 1, has no index date.
            let has_no_row = build_leaf(columns.len(), [ONE, ZERO], []);
            let date =
                build_leaf(columns.len(), [-Scalar::from(ZERO_OFFSET); 2], [(index_slot, ONE)]);
            columns.push(create_column(plan.stored_count - 1, MAX_COUNT, [0, 2]));
            let weight = self.transcript.draw_challenge();
            outputs.push((weight, multiply_slots([has_no_row, date], [patient])));
        }
        self.add_table(1, format, Circuit { columns, outputs });
        Ok(())
    }

    /// Links the entry table with the rows and with any patient table, and sums its cells. The
    /// challenges are those that [`Self::add_rows`] and [`Self::add_patients`] drew first.
    fn add_entries(
        &mut self,
        format: &TableFormat,
        cells: &Cells,
        row_challenges: &[Scalar],
        cohort_challenges: &[Scalar],
    ) {
        let [patient_weight, row_weight] = [(); 2].map(|()| self.transcript.draw_challenge());
        let weigh_cell = |cell: &Aggregate| {
            patient_weight * Scalar::from(cell.measures[0].non_null_count)
                + row_weight * Scalar::from(cell.count)
        };
        let mut cell_terms = Vec::from_iter(cells.values().map(weigh_cell));
        let [patient, count] = [format.get_patient_slot(), format.get_count_slot()];
        let (mut columns, mut leaves) = (vec![create_column(count, MAX_COUNT, [0, 1])], Vec::new());
        let bases = row_challenges[1..].iter().chain(cohort_challenges.iter().skip(2));
        let axes = list_axes(cells, self.plan.scan.count_groupings());
        for (slot, (values, &base)) in axes.iter().zip(bases).enumerate() {
            let powers = Vec::from_iter(iterate_powers(base).take(values.len() + 1));
            for (term, key) in cell_terms.iter_mut().zip(cells.keys()) {
                *term *= powers[values.partition_point(|&value| *value < key[slot])];
            }
            let max_key = values.len().max(1) as u64;
            leaves.push(build_leaf(columns.len(), powers, []));
            columns.push(create_column(slot, max_key, 0..=max_key));
        }
        self.total += cell_terms.into_iter().sum::<Scalar>();
        let row_leaves = leaves[..self.plan.scan.groups.len()].to_vec();
        let mut outputs = vec![(-row_challenges[0], multiply_slots(row_leaves, [count, patient]))];
        if let [count_weight, member_weight, ..] = *cohort_challenges {
            leaves.push(build_leaf(columns.len(), [ZERO, ONE], []));
            columns.push(create_column(axes.len(), 1, [0, 1]));
            let patient_leaves = leaves[self.plan.scan.groups.len()..].to_vec();
            outputs.push((member_weight, multiply_slots(patient_leaves, [count, patient])));
            outputs.push((count_weight, multiply_slots([], [count, patient])));
        }
        // The second factor cancels the denominator.
        leaves.push(build_leaf(0, [ZERO, patient_weight], [(count, row_weight)]));
        leaves.push(build_leaf(
            0,
            [self.pole; 2],
            self.build_table_denominator(format).slot_weights,
        ));
        outputs.push((ONE, multiply_slots(leaves, [])));
        self.add_table(0, format, Circuit { columns, outputs });
    }

    /// Adds the term of `circuit` on `table`, with the table's chain.
    fn add_table(&mut self, table: usize, format: &TableFormat, mut circuit: Circuit) {
        let pole = self.transcript.draw_challenge();
        let [first, last] =
            format.get_end_keys().map(|key| invert_challenge(pole + Scalar::from(key)));
        self.total += first - last;
        circuit.columns.extend(format.list_limb_columns());
        let (denominator, chain) =
            (self.build_table_denominator(format), format.build_chain_denominators(pole).into());
        self.terms.push(Term { table: Some(table), circuit, denominator, chain });
    }

    /// Returns the circuit of `plan`, whose first scan has `cells`. Each formula gets factors for its
    /// element of `outputs`: the window, the value of a sum, and the patient.
    fn build_row_circuit(
        &mut self,
        plan: ScanPlan,
        cells: &Cells,
        outputs: Vec<(Option<Window>, PatientAggregate)>,
    ) -> Result<Circuit> {
        let mut all_cells = vec![Cells::new(); outputs.len()];
        all_cells[0] = cells.clone();
        let (mut circuit, _) =
            plan.build_circuit(&all_cells, self.marks.as_ref(), &mut self.transcript)?;
        let list_ends = |window: Window| {
            [window.first_day, window.last_day + 1].map(|day| ZERO_OFFSET.wrapping_add_signed(day))
        };
        let mut starts = Vec::from_iter(outputs.iter().filter_map(|it| it.0).flat_map(list_ends));
        if !starts.is_empty() {
            starts.push(0);
            starts.sort_unstable();
            starts.dedup();
            circuit.columns.push(create_column(
                self.get_offset_slot(),
                2 * ZERO_OFFSET - 1,
                starts,
            ));
        }
        let columns = &circuit.columns;
        for ((_, formula), (window, aggregate)) in circuit.outputs.iter_mut().zip(outputs) {
            let mut factors = list_factors(formula.clone());
            if let Some(window) = window {
                let column = columns.len() - 1;
                let [start, end] = list_ends(window)
                    .map(|key| count_thresholds(&columns[column].piece_starts, &[key]) - 1);
                let steps = vec![Step { column, pieces: start..end, value: ONE }];
                factors.push(Formula::Leaf(Leaf { steps, slot_weights: Vec::new() }));
            }
            if let PatientAggregate::Sum(attribute) = aggregate {
                let column = columns.partition_point(|column| column.format.attribute < attribute);
                let constant = -get_zero_key(&columns[column].format.value_type);
                let constants = vec![constant; columns[column].piece_starts.len()];
                factors.push(build_leaf(column, constants, [(columns[column].first_slot, ONE)]));
            }
            *formula = multiply_slots(factors, [PATIENT_SLOT]);
        }
        Ok(circuit)
    }

    fn build_table_denominator(&self, format: &TableFormat) -> RowFunction {
        let date = format.get_index_slot().map(|slot| (slot, self.date_weight));
        build_denominator(self.pole, [(format.get_patient_slot(), ONE)].into_iter().chain(date))
    }

    /// The page of day offsets follows the column groups and any marks.
    fn get_offset_slot(&self) -> usize {
        (self.plan.column_groups.len() + usize::from(self.marks.is_some())) * PAGE_SLOT_COUNT
    }
}

/// Returns cells whose keys are the values at `indexes` of the keys of `cells`.
fn project_cells(cells: &Cells, indexes: Range<usize>) -> Cells {
    let cell = Aggregate { count: 1, ..Aggregate::default() };
    cells.keys().map(|key| (key[indexes.clone()].to_vec(), cell.clone())).collect()
}

/// Returns what the key of a number exceeds that number by.
fn get_zero_key(value_type: &ValueType) -> Scalar {
    let Domain::Integers { min, .. } = value_type.domain() else {
        unreachable!("RowScan::validate accepts only numeric sums")
    };
    Scalar::from(1 - min)
}

fn build_denominator(
    constant: Scalar,
    slots: impl IntoIterator<Item = (usize, Scalar)>,
) -> RowFunction {
    RowFunction { constant, slot_weights: slots.into_iter().collect(), row_terms: Vec::new() }
}

/// Returns the leaf that has `values` in the first pieces of `column`, plus the weighted `slots`.
fn build_leaf(
    column: usize,
    values: impl IntoIterator<Item = Scalar>,
    slots: impl IntoIterator<Item = (usize, Scalar)>,
) -> Formula {
    let create_step = |(piece, value)| Step { column, pieces: piece..piece + 1, value };
    let steps = values.into_iter().enumerate().map(create_step).collect();
    Formula::Leaf(Leaf { steps, slot_weights: slots.into_iter().collect() })
}

/// Returns the product of `factors` and of the words in `slots`.
fn multiply_slots<const N: usize>(
    factors: impl IntoIterator<Item = Formula>,
    slots: [usize; N],
) -> Formula {
    let words = slots.map(|slot| build_leaf(0, [], [(slot, ONE)]));
    Formula::from_factors(factors.into_iter().chain(words).collect(), false)
}

/// Returns the factors of a scan's formula.
fn list_factors(formula: Formula) -> Vec<Formula> {
    let Formula::Product { factors, .. } = formula else { unreachable!("an output is a product") };
    factors
}
