//! The division of a statement into sections. `cost` charges an upper bound of it, which must not
//! depend on the order of the results.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use smallvec::{SmallVec, smallvec};
use vfq_core::base_schema::{
    AGE, BASE_ATTRIBUTE_COUNT, CARE_SETTING, DIAGNOSIS_CODE, DRUG_CODE, PAYER, SERVICE_DATE, SEX,
};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::AttributeId;
use vfq_core::row_scan::{CellAccumulator, RowGrouping};
use vfq_core::value::Value;
use vfq_row_proof::row_sum::{ColumnFormat, RowScope};

use crate::coverage::MAX_COLUMN_COUNT;
use crate::error::StatementError;
use crate::statement::{ScanResult, Statement};

/// The most distinct versions in a section. The prover's memory grows with their square.
pub const MAX_VERSION_COUNT: usize = 1_023;
/// The most pairs of a grouping and a claimed value in a section with several results. The plan has
/// up to two pieces for each.
pub const MAX_VALUE_COUNT: usize = 1 << 19;
/// The most groups that the accumulators of a section keep between two results.
pub const MAX_CACHED_GROUP_COUNT: usize = 1 << 20;
/// The announced attributes that fit a section besides all base attributes.
const BLOCK_LENGTH: usize = MAX_COLUMN_COUNT - BASE_ATTRIBUTE_COUNT;
/// The columns that the sumcheck binds first. Unbound conditions spare the prover rows, so the
/// codes come late. All other columns follow in ascending order.
const LEADING_COLUMNS: [AttributeId; 7] =
    [SEX, CARE_SETTING, PAYER, AGE, SERVICE_DATE, DRUG_CODE, DIAGNOSIS_CODE];

/// All scans with one key together read at most [`MAX_COLUMN_COUNT`] columns.
pub type SectionKey = SmallVec<[usize; 2]>;

/// The results that one argument proves.
pub struct Section<'a> {
    pub statement: &'a Statement<'a>,
    /// The results with their digests, ascending by version and digest.
    pub results: Vec<(Hash, ScanResult<'a>)>,
    /// The distinct versions of `results`, ascending.
    pub versions: Vec<usize>,
    formats: BTreeMap<AttributeId, &'a ColumnFormat>,
    column_groups: BTreeSet<u32>,
    /// At least the number of pairs of a grouping and a claimed value.
    value_count: usize,
}

/// The values that the results of one section claim.
#[derive(Default)]
struct ClaimedValues<'a> {
    /// A grouping can have thousands of boundaries, so it is not hashed for each of its values.
    grouping_indexes: HashMap<&'a RowGrouping, usize>,
    values: HashSet<(usize, Value)>,
    /// The digest of the last result's shape, and the groups of that shape.
    accumulator: Option<(Hash, CellAccumulator)>,
}

/// Returns the key of a scan that reads the ascending `attributes`.
pub fn compute_section_key(attributes: &[AttributeId]) -> SectionKey {
    let announced =
        &attributes[attributes.partition_point(|id| id.index() < BASE_ATTRIBUTE_COUNT)..];
    let [first_block, last_block] = [announced.first(), announced.last()]
        .map(|id| id.map_or(0, |id| (id.index() - BASE_ATTRIBUTE_COUNT) / BLOCK_LENGTH));
    if first_block == last_block {
        return smallvec![first_block];
    }
    let listed = if announced.len() <= BLOCK_LENGTH { announced } else { attributes };
    listed.iter().map(|id| id.index()).collect()
}

/// Returns the rank of `attribute` in the order in which the sumcheck binds columns.
pub fn get_binding_rank(attribute: AttributeId) -> usize {
    let index = LEADING_COLUMNS.iter().position(|&leading| leading == attribute);
    index.unwrap_or(LEADING_COLUMNS.len() + attribute.index())
}

/// Divides `results`, which ascend by version and digest, into sections.
pub fn divide_results<'a>(
    statement: &'a Statement<'a>,
    results: &[(Hash, ScanResult<'a>)],
    max_value_count: usize,
) -> Result<Vec<Section<'a>>, StatementError> {
    let runs = Vec::from_iter(results.chunk_by(|left, right| left.1.version == right.1.version));
    let mut all_sections = Vec::new();
    for runs in runs.chunks(MAX_VERSION_COUNT) {
        let mut results_by_key = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for &(digest, result) in runs.iter().copied().flatten() {
            let attributes = result.scan.columns.iter().map(|column| column.format.attribute);
            let key = compute_section_key(&SmallVec::<[_; 8]>::from_iter(attributes));
            // Results with equal groups are adjacent, so few sections claim the same values.
            let shape = (&result.scan.shape.groups, result.scan.shape.digest);
            results_by_key.entry(key).or_default().entry(shape).or_default().push((digest, result));
        }
        let mut sections = Vec::<Section>::new();
        for results in results_by_key.into_values() {
            let results = results.into_values().flatten();
            for part in divide_by_values(statement, results, max_value_count)? {
                match sections.iter_mut().find(|section| section.has_room(&part, max_value_count)) {
                    Some(section) => section.merge_part(part),
                    None => sections.push(part),
                }
            }
        }
        sections.iter_mut().for_each(Section::sort_results);
        all_sections.extend(sections);
    }
    Ok(all_sections)
}

/// Divides `results` into the longest runs that claim at most `max_value_count` values.
fn divide_by_values<'a>(
    statement: &'a Statement<'a>,
    results: impl Iterator<Item = (Hash, ScanResult<'a>)>,
    max_value_count: usize,
) -> Result<Vec<Section<'a>>, StatementError> {
    let (mut parts, mut part, mut claimed) =
        (Vec::new(), Section::new(statement), ClaimedValues::default());
    for (digest, result) in results {
        claimed.add_result(statement, digest, result)?;
        if claimed.values.len() > max_value_count && !part.results.is_empty() {
            parts.push(std::mem::replace(&mut part, Section::new(statement)));
            claimed = ClaimedValues::default();
            claimed.add_result(statement, digest, result)?;
        }
        part.add_result(digest, result);
        part.value_count = claimed.values.len();
    }
    parts.push(part);
    Ok(parts)
}

impl<'a> ClaimedValues<'a> {
    fn add_result(
        &mut self,
        statement: &Statement,
        result_digest: Hash,
        ScanResult { scan, version, cells }: ScanResult<'a>,
    ) -> Result<(), StatementError> {
        let shape = &*scan.shape;
        self.accumulator.take_if(|(digest, accumulator)| {
            *digest != shape.digest || accumulator.group_count() > MAX_CACHED_GROUP_COUNT
        });
        let (_, accumulator) = (self.accumulator)
            .get_or_insert_with(|| (shape.digest, CellAccumulator::new(shape.codec.clone())));
        let known_count = accumulator.group_count();
        (accumulator.add_cells(0, cells, statement.get_row_count(version)))
            .map_err(|source| StatementError::InvalidCells { result_digest, source })?;
        let keys = &accumulator.group_keys()[known_count..];
        for (position, grouping) in shape.groups.iter().enumerate().filter(|_| !keys.is_empty()) {
            let next_index = self.grouping_indexes.len();
            let index = *self.grouping_indexes.entry(grouping).or_insert(next_index);
            self.values.extend(keys.iter().map(|key| (index, key.values[position].clone())));
        }
        Ok(())
    }
}

impl<'a> Section<'a> {
    fn new(statement: &'a Statement<'a>) -> Self {
        let (results, versions, formats, column_groups) = Default::default();
        Self { statement, results, versions, formats, column_groups, value_count: 0 }
    }

    fn has_room(&self, part: &Self, max_value_count: usize) -> bool {
        let new_columns = part.formats.keys().filter(|id| !self.formats.contains_key(id));
        self.value_count + part.value_count <= max_value_count
            && self.formats.len() + new_columns.count() <= MAX_COLUMN_COUNT
    }

    fn add_result(&mut self, digest: Hash, result: ScanResult<'a>) {
        for format in result.scan.columns.iter().map(|column| &column.format) {
            if self.formats.insert(format.attribute, format).is_none() {
                self.column_groups.insert(format.column_group);
            }
        }
        self.results.push((digest, result));
    }

    fn merge_part(&mut self, part: Self) {
        self.value_count += part.value_count;
        part.results.into_iter().for_each(|(digest, result)| self.add_result(digest, result));
    }

    fn sort_results(&mut self) {
        self.results.sort_unstable_by_key(|(digest, result)| (result.version, *digest));
        self.versions = self.results.iter().map(|(_, result)| result.version).collect();
        self.versions.dedup();
    }

    pub fn get_scope(&self) -> RowScope<'_> {
        let Statement { first_root, appended, .. } = self.statement;
        RowScope { root: first_root, appended, column_groups: &self.column_groups }
    }

    /// Returns the number of live rows at `version`.
    pub fn get_row_count(&self, version: usize) -> u64 {
        self.statement.get_row_count(version)
    }

    /// Returns the columns in the order in which the sumcheck binds them.
    pub fn list_formats(&self) -> Vec<&'a ColumnFormat> {
        let mut formats = Vec::from_iter(self.formats.values().copied());
        formats.sort_by_key(|format| get_binding_rank(format.attribute));
        formats
    }

    /// Returns the hash that fixes the rows and the cells before any weight is drawn.
    pub fn compute_seed(&self, opening_digest: Hash) -> Hash {
        let digests = Vec::from_iter(self.results.iter().map(|(digest, _)| digest));
        hash_value("vfq/certificate/section/v1", &(self.statement.period, opening_digest, digests))
    }
}
