//! Translates scans and their claimed cells into a circuit and its expected total.
//!
//! A row contributes a monomial in random bases that identifies its group, times a random linear
//! function of its measures. Groups without a claimed cell share one more exponent, so a selected
//! row in any of them changes the total.

use std::collections::BTreeSet;
use std::ops::Range;

use vfq_core::base_schema::{DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, RowScan};
use vfq_core::schema::{Attribute, Domain};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use crate::argument::circuit::{Circuit, Formula, Leaf, Step};
use crate::argument::lookup::Column;
use crate::argument::transcript::Transcript;
use crate::chunk_tree::Bounds;
use crate::column::{ColumnFormat, Key, KeySet, count_thresholds, list_formats};
use crate::error::{Result, VerifyError, require};
use crate::field::{ONE, Scalar, ZERO, iterate_powers};
use crate::layout::{Layout, Lists, MAX_GROUP_COUNT, RootContext};
use crate::marks::MarkChallenges;

/// The most scans, groupings and filter nodes in one proof. Each can take 10 kB in the prover.
pub const MAX_NODE_COUNT: u64 = 1 << 16;

/// Among equal rows, a retraction cancels those within their bounds first, in this order.
const CANCELLATION_ORDER: [AttributeId; 3] = [SERVICE_DATE, DRUG_CODE, DIAGNOSIS_CODE];

/// Valid scans, with their filters on keys.
pub struct ScanPlan<'a> {
    pub scans: &'a [RowScan],
    /// See [`crate::ScanClaim::scan_roots`].
    pub scan_roots: &'a [RootContext],
    /// For each scan, the number of row segments that it reads, if not all.
    pub segment_counts: Vec<Option<usize>>,
    /// The filter of each scan.
    pub filters: Vec<Filter>,
    /// The column groups that the proof reads, ascending.
    pub column_groups: Vec<u32>,
    /// The attributes that the proof reads, ascending, each in one piece.
    pub columns: Vec<Column>,
}

/// A [`Predicate`] on keys. Columns are indexes into [`ScanPlan::columns`].
pub enum Filter {
    In(usize, KeySet),
    And(Vec<Filter>),
    Or(Vec<Filter>),
}

/// The exponents of one grouping column of a scan.
struct GroupAxis<'a> {
    column: usize,
    /// The distinct values in the claimed cells, ascending. The index of each is its exponent.
    values: Vec<&'a Value>,
    /// Ascending thresholds, each with the exponent from there on. The last of equal ones applies.
    exponents: Vec<(Key, usize)>,
}

impl<'a> ScanPlan<'a> {
    /// If retractions are pending, `listed_groups` must have the column groups of every segment.
    pub fn new(
        schema: &[Attribute],
        scans: &'a [RowScan],
        listed_groups: Option<BTreeSet<u32>>,
    ) -> Result<Self> {
        scans.iter().try_for_each(|scan| scan.validate(schema))?;
        require(scans.iter().all(|scan| scan.patients.is_none()), "a scan counts patients")?;
        check_node_count(scans)?;
        let attributes: BTreeSet<_> = scans.iter().flat_map(RowScan::attributes).collect();
        let schema = &schema[..attributes.last().map_or(0, |last| last.index() + 1)];
        let mut formats = list_formats(schema, |attribute| attributes.contains(&attribute));
        if listed_groups.is_some() {
            let validated = list_validated_attributes(scans);
            let is_added = |id| validated.contains(&id) && !attributes.contains(&id);
            formats.extend(list_formats(&build_base_schema(), is_added));
            formats.sort_by_key(|format| format.attribute);
        }
        // A row equals a retraction only if the words of all column groups are equal.
        let mut groups = listed_groups.unwrap_or_default();
        require(groups.len() <= MAX_GROUP_COUNT, "the segments exceed MAX_GROUP_COUNT")?;
        groups.extend(formats.iter().map(|format| format.column_group));
        let column_groups = Vec::from_iter(groups);
        let create_column = |format: ColumnFormat| {
            Column::new(column_groups.partition_point(|&group| group < format.column_group), format)
        };
        let columns = formats.into_iter().map(create_column).collect();
        let mut plan = Self {
            scans,
            scan_roots: &[],
            segment_counts: vec![None; scans.len()],
            filters: Vec::new(),
            column_groups,
            columns,
        };
        plan.filters = scans.iter().map(|scan| plan.encode_filter(&scan.filter)).collect();
        Ok(plan)
    }

    /// Sets `segment_counts`. `layouts` must be those of `context`.
    pub fn locate_scan_roots(
        &mut self,
        context: &RootContext,
        layouts: &Lists<Layout>,
    ) -> Result<()> {
        require(
            [0, self.scans.len()].contains(&self.scan_roots.len()),
            "it does not have one root for each scan",
        )?;
        for (root, segment_count) in self.scan_roots.iter().zip(&mut self.segment_counts) {
            if (root.network, root.owner) != (context.network, context.owner) {
                return Err(VerifyError::CommitmentMismatch);
            }
            *segment_count = layouts.find_prefix(root)?;
        }
        Ok(())
    }

    /// Returns the index in `columns` of an attribute that the scans read.
    pub fn find_column(&self, attribute: AttributeId) -> usize {
        self.columns.partition_point(|column| column.format.attribute < attribute)
    }

    /// Returns `false` only if no scan can select a row within `bounds` that is NULL outside
    /// `column_groups`.
    pub fn can_select(&self, column_groups: &[u32], bounds: &Bounds) -> bool {
        let can_contain = |column: usize, set: &KeySet| {
            let format = &self.columns[column].format;
            match bounds.get_key_range(format.attribute) {
                Some([first, last]) => set.intersects(&[first], &[last]),
                None => {
                    column_groups.binary_search(&format.column_group).is_ok()
                        || set.contains(&format.null_key())
                }
            }
        };
        self.filters.iter().any(|filter| filter.evaluate(&can_contain))
    }

    /// Returns the circuit of the scans, and its total over all rows if `cells` are true.
    /// `transcript` must bind `cells`. With `marks`, only live rows count.
    pub fn build_circuit(
        mut self,
        cells: &[Cells],
        marks: Option<&MarkChallenges>,
        transcript: &mut Transcript,
    ) -> Result<(Circuit, Scalar)> {
        let has_shape = |(scan, cells): (&RowScan, &Cells)| {
            cells.iter().all(|(key, cell)| {
                key.len() == scan.groups.len()
                    && cell.measures.len() == scan.measures.len()
                    && cell.count > 0
            })
        };
        if cells.len() != self.scans.len() || !self.scans.iter().zip(cells).all(has_shape) {
            return Err(VerifyError::InvalidCells);
        }
        let axes: Vec<_> =
            self.scans.iter().zip(cells).map(|(scan, cells)| self.list_axes(scan, cells)).collect();
        for axis in axes.iter().flatten() {
            let thresholds = axis.exponents.iter().map(|(threshold, _)| threshold.clone());
            self.columns[axis.column].piece_starts.extend(thresholds);
        }
        for &measure in self.scans.iter().flat_map(|scan| &scan.measures) {
            let column = self.find_column(measure);
            self.columns[column].piece_starts.push([1].into());
        }
        self.filters.iter().for_each(|filter| filter.add_thresholds(&mut self.columns));
        for column in &mut self.columns {
            column.piece_starts.sort();
            column.piece_starts.dedup();
        }
        let (mut outputs, mut total) = (Vec::new(), ZERO);
        for (index, (axes, cells)) in axes.iter().zip(cells).enumerate() {
            let weight = transcript.draw_challenge();
            let (mut factors, scan_total) = self.list_factors(index, axes, cells, transcript);
            factors.extend(marks.map(|marks| marks.build_leaf(self.columns.len())));
            factors.extend(self.segment_counts[index].map(Formula::FirstSegments));
            outputs.push((weight, Formula::from_factors(factors, false)));
            total += weight * scan_total;
        }
        self.columns.extend(marks.map(MarkChallenges::build_column));
        Ok((Circuit { columns: self.columns, outputs }, total))
    }

    fn encode_filter(&self, predicate: &Predicate<AttributeId>) -> Filter {
        let encode_all =
            |operands: &[_]| operands.iter().map(|operand| self.encode_filter(operand)).collect();
        match predicate {
            Predicate::In(attribute, set) => {
                let column = self.find_column(*attribute);
                Filter::In(column, self.columns[column].format.encode_set(set))
            }
            Predicate::And(operands) => Filter::And(encode_all(operands)),
            Predicate::Or(operands) => Filter::Or(encode_all(operands)),
        }
    }

    fn list_axes<'b>(&self, scan: &RowScan, cells: &'b Cells) -> Vec<GroupAxis<'b>> {
        let mut axes = Vec::new();
        for (index, grouping) in scan.groups.iter().enumerate() {
            let values: BTreeSet<_> = cells.keys().map(|key| &key[index]).collect();
            let (values, column) = (Vec::from_iter(values), self.find_column(grouping.attribute));
            let exponents =
                list_exponents(&self.columns[column].format, &grouping.partition, &values);
            axes.push(GroupAxis { column, values, exponents });
        }
        axes
    }

    /// Returns the factors of the scan at `index`, and its total if `cells` are true.
    fn list_factors(
        &self,
        index: usize,
        axes: &[GroupAxis],
        cells: &Cells,
        transcript: &mut Transcript,
    ) -> (Vec<Formula>, Scalar) {
        let mut conjuncts: Vec<_> = match &self.filters[index] {
            Filter::And(operands) => operands.iter().collect(),
            filter => vec![filter],
        };
        let mut terms: Vec<Scalar> = cells.values().map(|cell| cell.count.into()).collect();
        let mut leaf = Leaf::default();
        for (measure, &attribute) in self.scans[index].measures.iter().enumerate() {
            let (count_weight, key_weight) =
                (transcript.draw_challenge(), transcript.draw_challenge());
            let column = self.find_column(attribute);
            let Column { format, first_slot, piece_starts } = &self.columns[column];
            let Domain::Integers { min, .. } = format.domain else {
                unreachable!("RowScan::validate accepts only numeric measures")
            };
            // The steps of the first measure also count the row.
            let row_weight = if measure == 0 { ONE } else { ZERO };
            leaf.steps.push(Step { column, pieces: 0..1, value: row_weight });
            leaf.steps.push(Step {
                column,
                pieces: 1..piece_starts.len(),
                value: row_weight + count_weight,
            });
            leaf.slot_weights.push((*first_slot, key_weight));
            let count_weight = count_weight + key_weight * Scalar::from(1 - min);
            for (term, cell) in terms.iter_mut().zip(cells.values()) {
                let total = cell.measures[measure];
                *term += count_weight * Scalar::from(total.non_null_count);
                *term += key_weight * Scalar::from(total.sum);
            }
        }
        let mut factors = Vec::from_iter((!leaf.steps.is_empty()).then_some(Formula::Leaf(leaf)));
        for (position, GroupAxis { column, values, exponents }) in axes.iter().enumerate() {
            let powers: Vec<_> =
                iterate_powers(transcript.draw_challenge()).take(values.len() + 1).collect();
            for (term, key) in terms.iter_mut().zip(cells.keys()) {
                *term *= powers[values.partition_point(|&value| *value < key[position])];
            }
            // A condition on the same column joins this factor, which lowers the degree.
            let is_on_column =
                |filter: &mut &Filter| matches!(filter, Filter::In(other, _) if other == column);
            let conditions: Vec<_> = conjuncts.extract_if(.., is_on_column).collect();
            let mut leaf = Leaf::default();
            for (piece, start) in self.columns[*column].piece_starts.iter().enumerate() {
                if conditions.iter().all(|filter| filter.evaluate(&|_, set| set.contains(start))) {
                    let count = exponents.partition_point(|(threshold, _)| threshold <= start);
                    let value = powers[exponents[count - 1].1];
                    // Other scans add pieces, so a step for each would take scans * groups of memory.
                    match leaf.steps.last_mut() {
                        Some(last) if last.pieces.end == piece && last.value == value => {
                            last.pieces.end += 1
                        }
                        _ => leaf.steps.push(Step {
                            column: *column,
                            pieces: piece..piece + 1,
                            value,
                        }),
                    }
                }
            }
            factors.push(Formula::Leaf(leaf));
        }
        factors.extend(conjuncts.into_iter().map(|filter| self.build_indicator(filter, false)));
        (factors, terms.into_iter().sum())
    }

    /// Returns the formula that is 1 where `filter` differs from `is_negated`, and 0 elsewhere.
    fn build_indicator(&self, filter: &Filter, is_negated: bool) -> Formula {
        match filter {
            &Filter::In(column, KeySet(ref thresholds)) => {
                let starts = &self.columns[column].piece_starts;
                let ends: Vec<_> = (is_negated.then_some(0).into_iter())
                    .chain(thresholds.iter().map(|key| count_thresholds(starts, key) - 1))
                    .chain([starts.len()])
                    .collect();
                let create_step =
                    |&[start, end]: &[_; 2]| Step { column, pieces: start..end, value: ONE };
                let steps = ends.as_chunks().0.iter().map(create_step).collect();
                Formula::Leaf(Leaf { steps, slot_weights: Vec::new() })
            }
            Filter::And(operands) | Filter::Or(operands) => {
                let is_or = matches!(filter, Filter::Or(_));
                let factors = operands.iter().map(|operand| self.build_indicator(operand, is_or));
                Formula::from_factors(factors.collect(), is_negated != is_or)
            }
        }
    }
}

impl Filter {
    fn evaluate(&self, is_member: &impl Fn(usize, &KeySet) -> bool) -> bool {
        match self {
            Self::In(column, set) => is_member(*column, set),
            Self::And(operands) => operands.iter().all(|operand| operand.evaluate(is_member)),
            Self::Or(operands) => operands.iter().any(|operand| operand.evaluate(is_member)),
        }
    }

    fn add_thresholds(&self, columns: &mut [Column]) {
        match self {
            Self::In(column, set) => columns[*column].piece_starts.extend_from_slice(&set.0),
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().for_each(|operand| operand.add_thresholds(columns));
            }
        }
    }
}

/// Returns the attributes that precede a filtered one in [`CANCELLATION_ORDER`].
///
/// A proof with pending retractions validates them too. Otherwise two proofs that omit different
/// chunks could each cancel another of two equal rows that lie outside their bounds.
pub fn list_validated_attributes(scans: &[RowScan]) -> &'static [AttributeId] {
    let filtered = BTreeSet::from_iter(
        scans.iter().flat_map(RowScan::list_filters).flat_map(Predicate::columns),
    );
    let last = CANCELLATION_ORDER.iter().rposition(|attribute| filtered.contains(attribute));
    &CANCELLATION_ORDER[..last.unwrap_or(0)]
}

pub fn check_node_count(scans: &[RowScan]) -> Result<()> {
    let violation = "the scans have over 65,536 conditions and operators";
    require(count_nodes(scans) <= MAX_NODE_COUNT, violation)
}

/// Returns the number that [`MAX_NODE_COUNT`] limits.
pub fn count_nodes(scans: &[RowScan]) -> u64 {
    fn count_filter_nodes(filter: &Predicate<AttributeId>) -> u64 {
        match filter {
            Predicate::In(..) => 1,
            Predicate::And(operands) | Predicate::Or(operands) => {
                1 + operands.iter().map(count_filter_nodes).sum::<u64>()
            }
        }
    }
    let count_scan_nodes = |scan: &RowScan| {
        let filters = scan.list_filters().chain(scan.patients.iter().map(|it| &it.cohort));
        scan.count_groupings() as u64 + filters.map(|it| 1 + count_filter_nodes(it)).sum::<u64>()
    };
    scans.iter().map(count_scan_nodes).sum()
}

/// Returns ascending thresholds, each with the index in the ascending `values` of the group from
/// there on, or `values.len()` for any other group. The last of equal thresholds applies.
pub fn list_exponents(
    format: &ColumnFormat,
    partition: &Partition,
    values: &[&Value],
) -> Vec<(Key, usize)> {
    let mut exponents = vec![(format.null_key(), values.len())];
    if let Partition::Classes(classes) = partition {
        for (start, &class) in [Value::Null].iter().chain(&classes.boundaries).zip(&classes.classes)
        {
            let exponent = values.binary_search(&&i64::from(class).into()).unwrap_or(values.len());
            exponents.extend(format.encode_threshold(start).map(|key| (key, exponent)));
        }
        return exponents;
    }
    for (exponent, value) in values.iter().enumerate() {
        let KeySet(thresholds) = find_preimage(format, partition, value);
        exponents.extend(thresholds.into_iter().zip([exponent, values.len()]));
    }
    exponents
}

/// Returns the range of keys that a monotonic `partition` maps to `value`, which may be any value.
fn find_preimage(format: &ColumnFormat, partition: &Partition, value: &Value) -> KeySet {
    if !matches!(format.domain, Domain::Texts { .. }) {
        let keys = 0..format.max_word() + 1;
        let map_key = |key| partition.apply(&format.decode_key(&[key]));
        let start = find_partition_point(keys.clone(), |key| map_key(key) < *value);
        let end = find_partition_point(start..keys.end, |key| map_key(key) <= *value);
        let thresholds = [start, end].into_iter().filter(|key| start < end && keys.contains(key));
        return KeySet(thresholds.map(|key| [key].into()).collect());
    }
    let prefix_length = match *partition {
        Partition::Level(Level::Prefix(length)) => length.into(),
        _ => usize::MAX,
    };
    format.encode_set(&match value {
        Value::Text(text) if text.len() == prefix_length => ValueSet::with_prefix(text),
        Value::Text(text) if text.len() > prefix_length => ValueSet::empty(),
        Value::Integer(_) => ValueSet::empty(),
        _ => ValueSet::single(value.clone()),
    })
}

/// Returns the first of `keys` for which `is_below` fails, or `keys.end`.
fn find_partition_point(mut keys: Range<u64>, is_below: impl Fn(u64) -> bool) -> u64 {
    while !keys.is_empty() {
        let middle = keys.start.midpoint(keys.end);
        keys = if is_below(middle) { middle + 1..keys.end } else { keys.start..middle };
    }
    keys.start
}
