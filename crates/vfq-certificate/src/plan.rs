//! A section as a sum of terms, each a weight times one step function for each dimension.

use std::ops::Range;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_row_proof::row_sum::{
    ColumnFormat, Key, KeySet, OpenedRows, RowSum, Scalar, Transcript, WeightedColumn, ZERO,
    count_thresholds, list_exponents,
};

use crate::error::StatementError;
use crate::sections::Section;
use crate::totals::{GroupWeights, Totals};

/// The dimension of the version. Those of the columns follow, and last that of the measure.
pub const VERSION: usize = 0;
/// The function of each dimension that is 1 on all pieces.
pub const CONSTANT: u32 = 0;

/// The function that is the weight of a piece's group, or 1, within `ranges` and 0 elsewhere.
pub struct StepFunction {
    /// Ascending, disjoint and not empty.
    pub ranges: Vec<Range<u32>>,
    /// An index into [`Plan::groupings`].
    pub grouping: Option<usize>,
}

/// Ascending pieces from 0, each with the weight of the group from there on.
pub type GroupSteps = Vec<(u32, Scalar)>;

pub struct Dimension {
    pub piece_count: u32,
    pub functions: Vec<StepFunction>,
}

pub struct PlannedColumn<'a> {
    pub format: &'a ColumnFormat,
    /// A column that is not opened is NULL in all rows, and has one piece.
    pub is_opened: bool,
    pub piece_starts: Vec<Key>,
}

#[derive(Clone)]
pub struct Term {
    pub weight: Scalar,
    /// The function of the version and of each column.
    pub functions: SmallVec<[u32; 12]>,
    /// 0 counts rows. Any other is an index into [`Plan::measures`], plus 1.
    pub measure: usize,
}

pub struct Plan<'a> {
    /// The version's and then each column's.
    pub dimensions: Vec<Dimension>,
    pub columns: Vec<PlannedColumn<'a>>,
    /// The opened columns that a term sums, as ascending indexes into `columns`.
    pub measures: Vec<usize>,
    pub groupings: Vec<GroupSteps>,
    pub terms: Vec<Term>,
    /// The piece of each version: the number of the section's versions below it. Function `i + 1`
    /// of that dimension is 1 on the pieces up to `i`.
    pub version_pieces: Vec<u32>,
    /// See [`Totals`].
    pub measure_weights: [Scalar; 2],
    pub version_totals: Vec<Scalar>,
}

/// Numbers the distinct pairs of a condition and a grouping on one column, from 1.
#[derive(Default)]
struct FunctionList<'a> {
    ids: HashMap<(Option<Hash>, Option<usize>), u32>,
    definitions: Vec<(Option<&'a KeySet>, Option<usize>)>,
}

impl Dimension {
    pub fn count_bits(&self) -> usize {
        self.piece_count.next_power_of_two().ilog2() as usize
    }
}

impl<'a> Plan<'a> {
    /// Returns the plan, and the transcript after its weights. The verifier passes `input`.
    pub fn new<'b>(
        section: &Section<'a>,
        rows: &OpenedRows,
        input: Option<&'b [u8]>,
    ) -> Result<(Self, Transcript<'b>), StatementError> {
        let seed = section.compute_seed(rows.get_digest());
        let mut transcript = Transcript::new(seed, input);
        let totals = Totals::new(section, seed, &mut transcript)?;
        let mut columns = Vec::from_iter(section.list_formats().into_iter().map(|format| {
            let is_opened = rows.is_opened(format.column_group);
            PlannedColumn { format, is_opened, piece_starts: vec![format.null_key()] }
        }));
        let summed = section.results.iter().flat_map(|(_, result)| &result.scan.shape.measures);
        let mut measures = Vec::from_iter(summed.map(|&id| find_column(&columns, id)));
        measures.retain(|&column| columns[column].is_opened);
        measures.sort_unstable();
        measures.dedup();
        measures.iter().for_each(|&column| columns[column].piece_starts.push([1].into()));
        let (terms, function_lists) = list_terms(section, &totals, &columns, &measures);

        let version_count = section.versions.len() as u32;
        let ends = [version_count + 1].into_iter().chain(1..=version_count);
        let functions =
            ends.map(|end| StepFunction { ranges: Vec::from_iter(Some(0..end)), grouping: None });
        let mut dimensions =
            vec![Dimension { piece_count: version_count + 1, functions: functions.collect() }];
        let mut groupings = vec![GroupSteps::new(); totals.groupings.len()];
        for (column, list) in columns.iter_mut().zip(function_lists) {
            dimensions.push(column.divide_into_pieces(list, &totals.groupings, &mut groupings));
        }
        let find_piece =
            |version| section.versions.partition_point(|&other| other < version) as u32;
        let version_pieces = (0..=section.get_scope().appended.len()).map(find_piece).collect();
        let Totals { measure_weights, by_version: version_totals, .. } = totals;
        let plan = Self {
            dimensions,
            columns,
            measures,
            groupings,
            terms,
            version_pieces,
            measure_weights,
            version_totals,
        };
        Ok((plan, transcript))
    }

    /// Returns the number of sumcheck rounds of each dimension, and last of the measure.
    pub fn list_bit_counts(&self) -> impl Iterator<Item = usize> {
        let measure_bit_count = (self.measures.len() + 1).next_power_of_two().ilog2() as usize;
        self.dimensions.iter().map(Dimension::count_bits).chain([measure_bit_count])
    }

    /// Returns the extension of each function of `dimension` at the point of `eq_table`.
    pub fn evaluate_functions(&self, dimension: usize, eq_table: &[Scalar]) -> Vec<Scalar> {
        let mut eq_sums = vec![ZERO];
        for (piece, weight) in eq_table.iter().enumerate() {
            eq_sums.push(eq_sums[piece] + weight);
        }
        let sum_pieces = |start: u32, end: u32| eq_sums[end as usize] - eq_sums[start as usize];
        let mut sums_by_grouping = HashMap::<usize, Vec<Scalar>>::default();
        let evaluate_function = |StepFunction { ranges, grouping }: &StepFunction| {
            let Some(grouping) = *grouping else {
                return ranges.iter().map(|range| sum_pieces(range.start, range.end)).sum();
            };
            let steps = &self.groupings[grouping];
            let step_sums = sums_by_grouping.entry(grouping).or_insert_with(|| {
                let mut sums = vec![ZERO];
                for (index, pair) in steps.windows(2).enumerate() {
                    sums.push(sums[index] + pair[0].1 * sum_pieces(pair[0].0, pair[1].0));
                }
                sums
            });
            let sum_below = |end: u32| {
                let index = steps.partition_point(|&(start, _)| start <= end) - 1;
                step_sums[index] + steps[index].1 * sum_pieces(steps[index].0, end)
            };
            ranges.iter().map(|range| sum_below(range.end) - sum_below(range.start)).sum()
        };
        self.dimensions[dimension].functions.iter().map(evaluate_function).collect()
    }

    /// Returns the extension of the sum of all terms, given the eq table of each dimension and of
    /// the measure.
    pub fn evaluate_terms(&self, eq_tables: &[Vec<Scalar>]) -> Scalar {
        let (measure_table, tables) = eq_tables.split_last().expect("the measure has a table");
        let values = Vec::from_iter(
            tables.iter().enumerate().map(|(index, table)| self.evaluate_functions(index, table)),
        );
        let evaluate_term = |term: &Term| {
            let factors =
                term.functions.iter().zip(&values).map(|(&id, values)| values[id as usize]);
            factors
                .fold(term.weight * measure_table[term.measure], |product, factor| product * factor)
        };
        self.terms.iter().map(evaluate_term).sum()
    }

    /// Returns the row sum whose value is the extension of the rows' frequencies at the same point.
    pub fn build_row_sum(self, eq_tables: &[Vec<Scalar>], seed: Hash) -> RowSum {
        let measure_table = &eq_tables[self.dimensions.len()][..=self.measures.len()];
        let columns = self.columns.into_iter().enumerate().filter(|(_, column)| column.is_opened);
        let columns = columns.map(|(index, PlannedColumn { format, piece_starts, .. })| {
            let measure = self.measures.binary_search(&index).ok();
            WeightedColumn {
                format: format.clone(),
                piece_weights: eq_tables[index + 1][..piece_starts.len()].to_vec(),
                piece_starts,
                measure_weights: measure.map(|measure| {
                    self.measure_weights.map(|weight| weight * measure_table[measure + 1])
                }),
            }
        });
        let version_weights =
            self.version_pieces.iter().map(|&piece| eq_tables[VERSION][piece as usize]);
        RowSum {
            seed,
            version_weights: version_weights.collect(),
            row_weight: measure_table.iter().sum(),
            columns: columns.collect(),
        }
    }
}

fn find_column(columns: &[PlannedColumn], attribute: AttributeId) -> usize {
    let index = columns.iter().position(|column| column.format.attribute == attribute);
    index.expect("the section has every column of its scans")
}

/// Returns the term of the row count, one for each conjunction and measure of each result, and
/// each column's functions.
fn list_terms<'a>(
    section: &Section<'a>,
    totals: &Totals,
    columns: &[PlannedColumn],
    measures: &[usize],
) -> (Vec<Term>, Vec<FunctionList<'a>>) {
    let mut lists = Vec::from_iter(columns.iter().map(|_| FunctionList::default()));
    let functions = [1].into_iter().chain(columns.iter().map(|_| CONSTANT)).collect();
    let mut terms = vec![Term { weight: totals.row_count_weight, functions, measure: 0 }];
    for ((_, result), weights) in section.results.iter().zip(&totals.results) {
        let shape = &result.scan.shape;
        let version = section.versions.partition_point(|&other| other <= result.version) as u32;
        for conjunction in &result.scan.conjunctions {
            let mut functions: SmallVec<_> = smallvec![version];
            for (column, FunctionList { ids, definitions }) in columns.iter().zip(&mut lists) {
                let attribute = column.format.attribute;
                let condition =
                    conjunction.iter().find(|condition| condition.attribute == attribute);
                let group = shape.groups.iter().position(|group| group.attribute == attribute);
                let grouping = group.map(|group| weights.groupings[group]);
                functions.push(match (condition.map(|condition| condition.digest), grouping) {
                    (None, None) => CONSTANT,
                    key => *ids.entry(key).or_insert_with(|| {
                        definitions.push((condition.map(|condition| &condition.keys), grouping));
                        definitions.len() as u32
                    }),
                });
            }
            for (index, &weight) in weights.measures.iter().enumerate() {
                // The sum of a column that is not opened is that of the counts.
                let column = shape.measures.get(index).map(|&id| find_column(columns, id));
                let measure = column.and_then(|column| measures.binary_search(&column).ok());
                let measure = measure.map_or(0, |measure| measure + 1);
                terms.push(Term { weight, functions: functions.clone(), measure });
            }
        }
    }
    (terms, lists)
}

impl PlannedColumn<'_> {
    /// Divides the column so that each function of `list` is constant on each piece, and fills the
    /// `steps` of those of `groupings` that are on this column.
    fn divide_into_pieces(
        &mut self,
        list: FunctionList,
        groupings: &[GroupWeights],
        steps: &mut [GroupSteps],
    ) -> Dimension {
        let mut thresholds = Vec::new();
        for (index, weights) in groupings.iter().enumerate() {
            if weights.grouping.attribute == self.format.attribute {
                let values = Vec::from_iter(weights.claimed.keys());
                thresholds.push((
                    index,
                    list_exponents(self.format, &weights.grouping.partition, &values),
                ));
            }
        }
        let starts = &mut self.piece_starts;
        if self.is_opened {
            let group_keys = thresholds.iter().flat_map(|(_, list)| list).map(|(key, _)| key);
            let set_keys =
                list.definitions.iter().filter_map(|&(set, _)| set).flat_map(|set| &set.0);
            let keys = foldhash::HashSet::from_iter(group_keys.chain(set_keys));
            starts.extend(keys.into_iter().cloned());
            starts.sort_unstable();
            starts.dedup();
        }
        // Returns the first piece that starts at or above `key`.
        let find_piece = |key: &Key| {
            let count = count_thresholds(starts, key);
            (count - usize::from(starts[count - 1] == *key)) as u32
        };
        for (index, thresholds) in thresholds {
            let claimed = groupings[index].claimed.values().copied();
            let weights = Vec::from_iter(claimed.chain([groupings[index].derive_weight(None)]));
            for (key, group) in thresholds {
                let piece = find_piece(&key);
                steps[index].pop_if(|last| last.0 == piece);
                steps[index].push((piece, weights[group]));
            }
        }
        let (piece_count, all_keys) = (starts.len() as u32, KeySet(vec![self.format.null_key()]));
        let functions =
            [(None, None)].into_iter().chain(list.definitions).map(|(set, grouping)| {
                let ends = set.unwrap_or(&all_keys).0.iter().map(find_piece).chain([piece_count]);
                let ends = Vec::from_iter(ends);
                let ranges = ends.as_chunks().0.iter().map(|&[start, end]| start..end);
                StepFunction {
                    ranges: ranges.filter(|range| !range.is_empty()).collect(),
                    grouping,
                }
            });
        Dimension { piece_count, functions: functions.collect() }
    }
}
