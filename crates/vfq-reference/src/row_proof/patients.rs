//! "Patient proof": the terms whose sums tie the cells of a patient scan to the committed rows.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use curve25519_dalek::{RistrettoPoint, Scalar};
use vfq_sql::model::*;

use super::affine::{Affine, list_powers};
use super::argument::{Argument, GENERATORS, decode_point};
use super::columns::{Columns, DATE, PATIENT_SLOT, locate_columns};
use super::commitment::{Chunk, FULL_BOUNDS};
use super::formula::{Formula, Steps, Term, build_formula, build_product};
use super::fractions::Series;
use super::marks::{MarkChallenges, add_marks};
use super::witness_tables::{Denominator, TableFormat, WITNESS, add_column, list_table_formats};
use super::*;

/// The day offset of a row on the index date, and the index date of a patient without one.
const ZERO_OFFSET: u64 = 1 << 18;
const MAX_COUNT: u64 = (1 << 30) - 1;
const MAX_FILTER_DEPTH: usize = 64;
const ARGUMENT_PARTS: usize = 4;
const ONE: Scalar = Scalar::ONE;
const ZERO: Scalar = Scalar::ZERO;

/// The scan proof, the pages of day offsets, and the pages of each witness table.
pub type PatientProof<'a> = (&'a [u8], Vec<[u8; 32]>, Vec<Vec<[u8; 32]>>);

/// The sum of weighted formulas over a denominator, and of the fractions of any chain.
struct Quotient {
    /// 0 for the opened chunks, and otherwise 1 plus the index of a witness table.
    source: usize,
    columns: Columns,
    formulas: Vec<(Scalar, Formula)>,
    denominator: Denominator,
    chain: Vec<Denominator>,
}

struct TermList<'a> {
    schema: &'a [Attribute],
    transcript: Argument<'a>,
    marks: Option<MarkChallenges>,
    /// The column of any marks.
    mark_columns: Columns,
    /// The group of any day offsets.
    offset_group: usize,
    z: Scalar,
    gamma: Scalar,
    terms: Vec<Quotient>,
    total: Scalar,
}

pub fn verify_patient_proof(
    (rows, offsets, tables): &PatientProof,
    context: &Context,
    scan: &RowScan,
    cells: &Cells,
    schema: &[Attribute],
) -> Result<()> {
    let proof = DecodedProof::new(rows)?;
    ensure!(proof.version > 0, "version 1 has no patients");
    let patients = add_subqueries(scan);
    let outer = PatientSubquery {
        filter: scan.filter.clone(),
        window: patients.window,
        aggregate: PatientAggregate::Count,
    };
    let is_distinct =
        |it: &&PatientSubquery| matches!(it.aggregate, PatientAggregate::CountDistinct(_));
    let summed =
        [&outer].into_iter().chain(patients.subqueries.iter().filter(|it| !is_distinct(it)));
    let summed = Vec::from_iter(summed);
    let mut scans = Vec::from_iter(summed.iter().map(|subquery| build_scan(subquery)));
    scans[0].groups = scan.groups.clone();
    let scans = Vec::from_iter(&scans);
    let all_columns = locate_columns(schema, &scan.attributes());
    let groups = all_columns.values().map(|column| column.group).collect();
    let (columns, mut groups, mut chunks) =
        open_trees(&proof.trees, context, &scans, groups, schema)?;

    let formats =
        all_columns.values().map(|column| (&column.value_type, column.group, column.slot));
    let pages = (proof.version, &proof.trees, &proof.marks, offsets, tables);
    let digest = hash_named("patients", (context, Vec::from_iter(formats), scan, cells, pages));
    let (mut transcript, mut mark_columns) =
        (Argument::new(digest, &[], GROUP_SLOTS), Columns::new());
    let marks =
        add_marks(&proof.marks, &mut chunks, &mut mark_columns, &mut groups, &mut transcript)?;
    let (has_windows, offset_group) =
        (patients.index_filter.is_some(), groups.last().unwrap_or(&0) + 1);
    ensure!(offsets.len() == if has_windows { chunks.len() } else { 0 }, "wrong number of offsets");
    groups.extend(has_windows.then_some(offset_group));
    for (chunk, &page) in chunks.iter_mut().zip(offsets) {
        chunk.pages.insert(offset_group, decode_point(page)?);
    }
    let formats = list_table_formats(scan, &patients, cells, &all_columns)?;
    ensure!(tables.len() == formats.len(), "expected {} witness tables", formats.len());
    let max_chunk_count = 2 * chunks.len() + 1;
    let mut sources = vec![(chunks, groups)];
    for (pages, format) in tables.iter().zip(&formats) {
        let group_count = format.list_limb_slots().end.div_ceil(GROUP_SLOTS);
        let is_in_range = (1..=max_chunk_count).contains(&(pages.len() / group_count));
        ensure!(is_in_range && pages.len() % group_count == 0, "a table has {} pages", pages.len());
        let create_chunk = |pages: &[[u8; 32]]| {
            let pages = (0..).zip(pages).map(|(group, &page)| Ok((group, decode_point(page)?)));
            let pages = pages.collect::<Result<_>>()?;
            Ok(Chunk { is_retraction: false, row_count: CHUNK_ROWS, bounds: FULL_BOUNDS, pages })
        };
        let chunks = pages.chunks(group_count).map(create_chunk).collect::<Result<_>>()?;
        sources.push((chunks, (0..group_count).collect()));
    }

    let (z, gamma, terms) = (transcript.draw()?, transcript.draw()?, Vec::new());
    let mut list = TermList {
        schema,
        transcript,
        marks,
        mark_columns,
        offset_group,
        z,
        gamma,
        terms,
        total: ZERO,
    };
    let row_challenges = list.peek_challenges(1 + scan.groups.len())?;
    let mut denominator = (z, vec![(PATIENT_SLOT, ONE)]);
    if has_windows {
        denominator.0 += gamma * Scalar::from(ZERO_OFFSET);
        denominator.1.extend([(DATE.index(), gamma), (GROUP_SLOTS * offset_group, -gamma)]);
    }
    let row_cells = project_cells(cells, 0..scan.groups.len());
    let (columns, formulas) = list.build_row_formulas(&scans, &summed, &row_cells, columns)?;
    let mut summed_weights = Vec::from_iter(formulas[1..].iter().map(|it| it.0)).into_iter();
    list.add_term(0, columns, formulas, denominator);
    let (mut weights, mut source) = (Vec::new(), 2);
    for subquery in &patients.subqueries {
        if is_distinct(&subquery) {
            source += 1;
            weights.push(list.add_distinct_terms(subquery, source, &formats[source - 1])?);
        } else {
            weights.extend(summed_weights.next());
        }
    }
    let mut cohort_challenges = Vec::new();
    if formats.len() > 1 {
        cohort_challenges = list.peek_challenges(2 + patients.groups.len())?;
        let cells = project_cells(cells, scan.groups.len()..scan.count_groupings());
        list.add_patient_term(&patients, &weights, &cells, &formats[1])?;
    }
    list.add_entry_term(cells, &row_challenges, &cohort_challenges, &formats[0])?;
    list.verify_arguments(&sources, &proof, digest)
}

/// Returns the patient scan of `scan` with the subqueries that the proof adds.
fn add_subqueries(scan: &RowScan) -> PatientScan {
    let mut patients = *scan.patients.clone().expect("the scan counts patients");
    let mut linked = Vec::new();
    for PatientSubquery { filter, window, aggregate } in &patients.subqueries {
        linked.extend(
            (window.is_some() || *aggregate != PatientAggregate::Count).then(|| filter.clone()),
        );
    }
    linked.extend(patients.window.map(|_| scan.filter.clone()));
    linked.extend(patients.index_filter.clone());
    let mut added = Vec::from_iter((!linked.is_empty()).then_some((Predicate::Or(linked), None)));
    if let Some(filter) = &patients.index_filter {
        added.push((filter.clone(), Some(Window { first_day: 0, last_day: 0 })));
        added.push((
            filter.clone(),
            Some(Window { first_day: -(ZERO_OFFSET as i64), last_day: -1 }),
        ));
    }
    for (filter, window) in added {
        patients.subqueries.push(PatientSubquery {
            filter,
            window,
            aggregate: PatientAggregate::Count,
        });
    }
    patients
}

/// Returns the scan of the rows of `subquery` that have the values which it needs.
fn build_scan(PatientSubquery { filter, window, aggregate }: &PatientSubquery) -> RowScan {
    let mut conjuncts = filter.conjuncts().to_vec();
    for attribute in window.map(|_| DATE).into_iter().chain(aggregate.attribute()) {
        conjuncts.push(Predicate::In(attribute, ValueSet::non_null()));
    }
    RowScan::new(Predicate::And(conjuncts), Vec::new(), Vec::new())
}

impl TermList<'_> {
    fn peek_challenges(&self, count: usize) -> Result<Vec<Scalar>> {
        let mut transcript = self.transcript.clone();
        (0..count).map(|_| transcript.draw()).collect()
    }

    /// Returns the weighted formula of each of `scans`, with the factors for its element of
    /// `subqueries`. The first has `cells`.
    fn build_row_formulas(
        &mut self,
        scans: &[&RowScan],
        subqueries: &[&PatientSubquery],
        cells: &Cells,
        mut columns: Columns,
    ) -> Result<(Columns, Vec<(Scalar, Formula)>)> {
        check_node_count(scans)?;
        ensure!(
            scans.iter().all(|it| it.filter.depth() <= MAX_FILTER_DEPTH),
            "a filter is too deep"
        );
        columns.extend(self.mark_columns.clone());
        let (mut formulas, empty) = (Vec::new(), Cells::new());
        for (scan, subquery) in scans.iter().zip(subqueries) {
            let (weight, cells) =
                (self.transcript.draw()?, if formulas.is_empty() { cells } else { &empty });
            let (formula, _) =
                build_formula(scan, cells, &columns, self.marks.as_ref(), &mut self.transcript)?;
            let mut factors = list_factors(formula);
            if let Some(Window { first_day, last_day }) = subquery.window {
                let slot = GROUP_SLOTS * self.offset_group;
                add_column(&mut columns, Some(WITNESS), slot, 2 * ZERO_OFFSET - 1);
                let [start, end] =
                    [first_day, last_day + 1].map(|day| ZERO_OFFSET.wrapping_add_signed(day));
                factors.push(build_leaf(WITNESS, [(0, ZERO), (start, ONE), (end, ZERO)], []));
            }
            if let PatientAggregate::Sum(id) = subquery.aggregate {
                let column = &columns[&id];
                let constant = -find_zero_key(&column.value_type);
                factors.push(build_leaf(id, [(0, constant)], [(column.find_slot(), ONE)]));
            }
            formulas.push((weight, multiply_slots(factors, &[PATIENT_SLOT])));
        }
        Ok((columns, formulas))
    }

    /// Adds the three terms of a distinct count, and returns its weight in the patient table.
    fn add_distinct_terms(
        &mut self,
        subquery: &PatientSubquery,
        source: usize,
        format: &TableFormat,
    ) -> Result<Scalar> {
        let scan = build_scan(subquery);
        let columns = locate_columns(self.schema, &scan.attributes());
        let key_slot = columns[&subquery.aggregate.attribute().expect("it has one")].find_slot();
        let (columns, formulas) =
            self.build_row_formulas(&[&scan], &[subquery], &Cells::new(), columns)?;
        let (z, delta, weight) =
            (self.transcript.draw()?, self.transcript.draw()?, self.transcript.draw()?);
        let [patient, count] = [format.value_count, format.value_count + 1];
        let link = (-formulas[0].0, multiply_slots(Vec::new(), &[count, patient]));
        self.add_term(0, columns, formulas, (z, vec![(PATIENT_SLOT, ONE), (key_slot, delta)]));
        self.add_term(source, Columns::new(), vec![link], (z, vec![(patient, ONE), (0, delta)]));
        let mut columns = Columns::new();
        let has_rows =
            build_leaf(add_column(&mut columns, None, count, MAX_COUNT), [(0, ZERO), (1, ONE)], []);
        self.add_table_term(
            source,
            format,
            columns,
            vec![(weight, multiply_slots(vec![has_rows], &[patient]))],
        )?;
        Ok(weight)
    }

    fn add_patient_term(
        &mut self,
        patients: &PatientScan,
        weights: &[Scalar],
        cells: &Cells,
        format: &TableFormat,
    ) -> Result<()> {
        let (scan, schema) =
            (patients.build_cohort_scan(), patients.build_subquery_schema(self.schema));
        let mut columns = locate_columns(&schema, &scan.attributes());
        let (mu, beta) = (self.transcript.draw()?, self.transcript.draw()?);
        let (membership, _) = build_formula(&scan, cells, &columns, None, &mut self.transcript)?;
        columns.values_mut().for_each(|column| column.attribute = WITNESS);
        let [patient, count, index_date] = [0, 1, 2].map(|index| format.value_count + index);
        let weights = &weights[..format.value_count];
        let values = Formula::Leaf(
            Vec::new(),
            weights.iter().copied().enumerate().chain([(count, mu)]).collect(),
        );
        let zero_sum =
            weights.iter().zip(&schema).map(|(weight, it)| weight * find_zero_key(&it.value_type));
        let mut formulas = vec![
            (-beta, multiply_slots(list_factors(membership), &[count, patient])),
            (-ONE, multiply_slots(vec![values], &[patient])),
            (zero_sum.sum(), multiply_slots(Vec::new(), &[patient])),
        ];
        if format.has_index_date {
            let column = add_column(&mut columns, None, format.value_count - 1, MAX_COUNT);
            let has_no_row = build_leaf(column, [(0, ONE), (2, ZERO)], []);
            let date = build_leaf(column, [(0, -Scalar::from(ZERO_OFFSET))], [(index_date, ONE)]);
            formulas.push((
                self.transcript.draw()?,
                multiply_slots(vec![has_no_row, date], &[patient]),
            ));
        }
        self.add_table_term(2, format, columns, formulas)
    }

    fn add_entry_term(
        &mut self,
        cells: &Cells,
        row_challenges: &[Scalar],
        cohort_challenges: &[Scalar],
        format: &TableFormat,
    ) -> Result<()> {
        let (u, v) = (self.transcript.draw()?, self.transcript.draw()?);
        let weigh = |it: &Aggregate| {
            u * Scalar::from(it.measures[0].non_null_count) + v * Scalar::from(it.count)
        };
        let (mut cell_sums, mut columns) =
            (Vec::from_iter(cells.values().map(weigh)), Columns::new());
        let [patient, count] = [format.value_count, format.value_count + 1];
        let (count_column, mut leaves) =
            (add_column(&mut columns, None, count, MAX_COUNT), Vec::new());
        for (slot, &base) in
            row_challenges[1..].iter().chain(cohort_challenges.iter().skip(2)).enumerate()
        {
            let values = Vec::from_iter(BTreeSet::from_iter(cells.keys().map(|key| &key[slot])));
            let mut powers = list_powers(base, values.len() + 1);
            for (sum, key) in cell_sums.iter_mut().zip(cells.keys()) {
                *sum *= powers[values.partition_point(|&value| *value < key[slot])];
            }
            powers.resize(powers.len().max(2), ZERO);
            let column = add_column(&mut columns, None, slot, powers.len() as u64 - 1);
            leaves.push(build_leaf(column, (0..).zip(powers), []));
        }
        self.total += cell_sums.iter().sum::<Scalar>();
        let row_leaf_count = row_challenges.len() - 1;
        let row_link = multiply_slots(leaves[..row_leaf_count].to_vec(), &[count, patient]);
        let mut formulas = vec![(-row_challenges[0], row_link)];
        if let [mu, beta, ..] = *cohort_challenges {
            let column = add_column(&mut columns, None, leaves.len(), 1);
            leaves.push(build_leaf(column, [(0, ZERO), (1, ONE)], []));
            formulas
                .push((beta, multiply_slots(leaves[row_leaf_count..].to_vec(), &[count, patient])));
            formulas.push((mu, multiply_slots(Vec::new(), &[count, patient])));
        }
        leaves.push(build_leaf(count_column, [(0, ZERO), (1, u)], [(count, v)]));
        leaves.push(build_leaf(count_column, [(0, self.z)], self.build_denominator(format).1));
        formulas.push((ONE, build_product(leaves, false)));
        self.add_table_term(1, format, columns, formulas)
    }

    fn build_denominator(&self, format: &TableFormat) -> Denominator {
        let date = format.has_index_date.then_some((format.value_count + 2, self.gamma));
        (self.z, [(format.value_count, ONE)].into_iter().chain(date).collect())
    }

    /// Adds a term with the chain of its table.
    fn add_table_term(
        &mut self,
        source: usize,
        format: &TableFormat,
        mut columns: Columns,
        formulas: Vec<(Scalar, Formula)>,
    ) -> Result<()> {
        let (chain, chain_sum) = format.build_chain(self.transcript.draw()?, &mut columns);
        self.total += chain_sum;
        self.add_term(source, columns, formulas, self.build_denominator(format)).chain = chain;
        Ok(())
    }

    fn add_term(
        &mut self,
        source: usize,
        mut columns: Columns,
        formulas: Vec<(Scalar, Formula)>,
        denominator: Denominator,
    ) -> &mut Quotient {
        add_pieces(&formulas, &mut columns);
        self.terms.push_mut(Quotient { source, columns, formulas, denominator, chain: Vec::new() })
    }

    fn verify_arguments(
        &self,
        sources: &[(Vec<Chunk>, BTreeSet<usize>)],
        proof: &DecodedProof,
        digest: Hash,
    ) -> Result<()> {
        let mut parts = Vec::new();
        for (index, term) in self.terms.iter().enumerate() {
            let (chunks, groups) = &sources[term.source];
            let ranges = divide_chunks(chunks, &term.formulas, groups.len(), &term.columns);
            parts.extend(ranges.into_iter().map(|chunks| (index, term, chunks)));
        }
        ensure!(
            proof.arguments.len() == parts.len().div_ceil(ARGUMENT_PARTS),
            "wrong number of arguments"
        );
        let mut committed_total = RistrettoPoint::default();
        for (index, parts) in parts.chunks(ARGUMENT_PARTS).enumerate() {
            let mut argument = proof.start_argument(digest, index);
            let mut difference = argument.reserve_total();
            for &(term_index, term, chunks) in parts {
                let table = &build_table(chunks, &sources[term.source].1);
                let marks = self.marks.iter().filter(|_| term_index == 0);
                let mut series =
                    Vec::from_iter(marks.map(|marks| marks.build_series(table, chunks)));
                let build_series = |numerator: Scalar, (offset, slot_weights): Denominator| {
                    let fractions =
                        vec![(Affine::from(numerator), offset); CHUNK_ROWS * chunks.len()];
                    Series { table, fractions, numerator_slot: None, slot_weights }
                };
                series.extend(
                    [ONE, -ONE]
                        .into_iter()
                        .zip(term.chain.clone())
                        .map(|it| build_series(it.0, it.1)),
                );
                let mut part = Part {
                    argument,
                    columns: &term.columns,
                    chunks,
                    table,
                    series,
                    point: Vec::new(),
                };
                difference = difference
                    - &part.sum_quotients(
                        &term.formulas,
                        build_series(ZERO, term.denominator.clone()),
                    )?;
                argument = part.argument;
            }
            committed_total += argument.read_reserved_total()?;
            argument.constrain(difference, Vec::new());
            argument.verify_final_relation()?;
        }
        ensure!(
            committed_total == self.total * GENERATORS[0],
            "the terms do not add up to the cells"
        );
        Ok(())
    }
}

/// Returns cells whose keys are the values at `indexes` of the keys of `cells`.
fn project_cells(cells: &Cells, indexes: std::ops::Range<usize>) -> Cells {
    cells.keys().map(|key| (key[indexes.clone()].to_vec(), Aggregate::zero(0))).collect()
}

/// Returns what the key of a number exceeds that number by.
fn find_zero_key(value_type: &ValueType) -> Scalar {
    let Domain::Integers { min, .. } = value_type.domain() else { unreachable!("it is a number") };
    ONE + Scalar::from(min.min(0).unsigned_abs()) - Scalar::from(min.max(0) as u64)
}

/// Returns the leaf that has each of `steps` from its key of `column` on, plus the weighted `slots`.
fn build_leaf(
    attribute: AttributeId,
    steps: impl IntoIterator<Item = (u64, Scalar)>,
    slots: impl IntoIterator<Item = (usize, Scalar)>,
) -> Formula {
    let mut term = Term { attribute, steps: Steps::new() };
    term.steps.extend(steps.into_iter().map(|(key, value)| (vec![key], value)));
    Formula::Leaf(vec![term], slots.into_iter().collect())
}

/// Returns the product of `factors` and of the words in `slots`.
fn multiply_slots(mut factors: Vec<Formula>, slots: &[usize]) -> Formula {
    factors.extend(slots.iter().map(|&slot| Formula::Leaf(Vec::new(), vec![(slot, ONE)])));
    build_product(factors, false)
}

fn list_factors(formula: Formula) -> Vec<Formula> {
    let Formula::Product { factors, .. } = formula else { unreachable!("a scan has a product") };
    factors
}
