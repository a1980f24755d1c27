//! The random weights of results and of groups, and the weighted total of the claimed cells.

use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::row_scan::{CellAccumulator, RowGrouping};
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_row_proof::row_sum::{ONE, Scalar, Transcript, ZERO};

use crate::error::StatementError;
use crate::scan::PreparedScan;
use crate::sections::{MAX_CACHED_GROUP_COUNT, Section};

/// The weights of one grouping. Each is a hash of the seed, so one pass over the cells suffices.
pub struct GroupWeights<'a> {
    pub grouping: &'a RowGrouping,
    seed: Hash,
    /// The weight of each value that some result claims.
    pub claimed: BTreeMap<Value, Scalar>,
}

/// The weights of one result.
pub struct ResultWeights {
    /// One for each measure, or one for the counts of a scan without measures.
    pub measures: SmallVec<[Scalar; 1]>,
    /// For each of the scan's groups, its index in [`Totals::groupings`].
    pub groupings: SmallVec<[usize; 3]>,
}

pub struct Totals<'a> {
    /// The weights of a measure's number of non-NULL values, and of its sum of keys.
    pub measure_weights: [Scalar; 2],
    /// The weight of the number of rows at the section's first version. Its term keeps the sum of
    /// all terms from being zero, even if no filter can hold.
    pub row_count_weight: Scalar,
    pub groupings: Vec<GroupWeights<'a>>,
    pub results: Vec<ResultWeights>,
    /// The total of the results at each of the section's versions.
    pub by_version: Vec<Scalar>,
}

/// Decodes the cells of all results with one shape.
struct ShapeDecoder {
    accumulator: CellAccumulator,
    groupings: SmallVec<[usize; 3]>,
    /// The product of the weights of each of the accumulator's groups.
    cell_weights: Vec<Scalar>,
    /// For each measure, what a key adds to its value.
    key_offsets: Vec<i128>,
}

impl GroupWeights<'_> {
    /// Returns the weight of `value`, or for `None` the one that all unclaimed values share.
    pub fn derive_weight(&self, value: Option<&Value>) -> Scalar {
        let seed = hash_value("vfq/certificate/group/v1", &(self.seed, value));
        Transcript::new(seed, None).draw_challenge()
    }

    fn claim_value(&mut self, value: &Value) -> Scalar {
        self.claimed.get(value).copied().unwrap_or_else(|| {
            let weight = self.derive_weight(Some(value));
            self.claimed.insert(value.clone(), weight);
            weight
        })
    }
}

impl<'a> Totals<'a> {
    /// `transcript` must start from `seed`, which must bind every result of `section`.
    pub fn new(
        section: &Section<'a>,
        seed: Hash,
        transcript: &mut Transcript,
    ) -> Result<Self, StatementError> {
        let measure_weights = [(); 2].map(|()| transcript.draw_challenge());
        let (mut groupings, mut results) = (Vec::<GroupWeights>::new(), Vec::new());
        let mut by_version = vec![ZERO; section.versions.len()];
        let row_count_weight = transcript.draw_challenge();
        by_version[0] = row_count_weight * Scalar::from(section.get_row_count(section.versions[0]));
        let (mut decoders, mut grouping_indexes) = (HashMap::default(), HashMap::default());
        let mut cached_group_count = 0;
        for &(result_digest, result) in &section.results {
            if cached_group_count > MAX_CACHED_GROUP_COUNT {
                (decoders, cached_group_count) = Default::default();
            }
            let shape = &result.scan.shape;
            let decoder = decoders.entry(shape.digest).or_insert_with(|| {
                let find_grouping = |grouping| {
                    *grouping_indexes.entry(grouping).or_insert_with(|| {
                        let seed = hash_value("vfq/certificate/grouping/v1", &(seed, grouping));
                        groupings.push(GroupWeights { grouping, seed, claimed: BTreeMap::new() });
                        groupings.len() - 1
                    })
                };
                ShapeDecoder::new(result.scan, shape.groups.iter().map(find_grouping).collect())
            });
            (decoder.accumulator.add_cells(0, result.cells, section.get_row_count(result.version)))
                .map_err(|source| StatementError::InvalidCells { result_digest, source })?;
            cached_group_count += decoder.accumulator.group_count() - decoder.cell_weights.len();
            decoder.weight_new_groups(&mut groupings);
            // With one weight for each scan, errors at two versions could cancel.
            let totals = decoder.sum_last_cells(measure_weights);
            let measures = SmallVec::from_iter(totals.iter().map(|_| transcript.draw_challenge()));
            let version_index = section.versions.partition_point(|&other| other < result.version);
            for (total, weight) in totals.iter().zip(&measures) {
                by_version[version_index] += *total * weight;
            }
            results.push(ResultWeights { measures, groupings: decoder.groupings.clone() });
        }
        Ok(Self { measure_weights, row_count_weight, groupings, results, by_version })
    }
}

impl ShapeDecoder {
    fn new(scan: &PreparedScan, groupings: SmallVec<[usize; 3]>) -> Self {
        let formats = scan.columns.iter().map(|column| &column.format);
        let measures = formats.filter(|format| scan.shape.measures.contains(&format.attribute));
        let key_offsets = measures.map(|format| match format.domain {
            Domain::Integers { min, .. } => 1 - i128::from(min),
            _ => unreachable!("RowScan::validate accepts only numeric measures"),
        });
        let accumulator = CellAccumulator::new(scan.shape.codec.clone());
        Self {
            accumulator,
            groupings,
            cell_weights: Vec::new(),
            key_offsets: key_offsets.collect(),
        }
    }

    fn weight_new_groups(&mut self, groupings: &mut [GroupWeights]) {
        for key in &self.accumulator.group_keys()[self.cell_weights.len()..] {
            let values = self.groupings.iter().zip(&key.values);
            let weights = values.map(|(&index, value)| groupings[index].claim_value(value));
            self.cell_weights.push(weights.fold(ONE, |product, weight| product * weight));
        }
    }

    /// Returns the total of the last cells for each measure, or that of their counts without one.
    fn sum_last_cells(&self, [count_weight, key_weight]: [Scalar; 2]) -> SmallVec<[Scalar; 1]> {
        let list_cells = || {
            let cells = self.accumulator.list_last_counts();
            cells.map(|(group, count)| (self.cell_weights[group], count))
        };
        let count_total: Scalar =
            list_cells().map(|(weight, count)| weight * Scalar::from(count)).sum();
        if self.key_offsets.is_empty() {
            return [count_total].into();
        }
        let cell_measures = self.accumulator.get_last_measures().chunks(self.key_offsets.len());
        let sum_measure = |(measure, key_offset): (usize, &i128)| {
            let (mut non_null_total, mut key_total) = (ZERO, ZERO);
            for ((weight, _), measures) in list_cells().zip(cell_measures.clone()) {
                let (non_null_count, sum) = measures[measure];
                let key_sum = i128::from(sum) + i128::from(non_null_count) * key_offset;
                non_null_total += weight * Scalar::from(non_null_count);
                key_total += weight * Scalar::from(key_sum);
            }
            count_total + count_weight * non_null_total + key_weight * key_total
        };
        self.key_offsets.iter().enumerate().map(sum_measure).collect()
    }
}
