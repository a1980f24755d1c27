//! What a root records about loads besides their rows, so that a recovery can repeat all of them.
//!
//! A *rowless* load appends and retracts no row, but can change keys, versions, tombstones and the
//! order of extracts. It counts whether or not it changes any, so the count says nothing about keys.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::root::{OwnerRoot, RELOAD_MARKER};

use crate::format::{KeyStorage, LoadKind};
use crate::load_list::LoadEntry;
use crate::position::Position;
use crate::reload::{InputSummary, Reload};
use crate::row_log::{RowHasher, RowLogRange};
use crate::stored_rows::StoredRows;

/// Older limits are dropped, so that the encoding fits `MAX_LOAD_HISTORY_BYTES`.
const MAX_ATTRIBUTE_LIMITS: usize = 64;
/// The first rows of later attributes are dropped, for the same reason.
const MAX_FIRST_ROWS: usize = 32;

/// The content of [`OwnerRoot::load_history`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadHistory {
    /// See [`Position::rowless_count`].
    pub rowless_count: u64,
    /// See [`StoredRows::hash_rowless_loads`].
    pub rowless_digest: Option<Hash>,
    /// Ascending pairs of a change count and the most announced attributes of the loads before it.
    /// The log has only each attribute's first row, which does not order loads that append none.
    attribute_limits: Vec<(u64, u32)>,
    /// Follows the other fields unless it is the default. Roots of format 4 have none.
    #[serde(skip)]
    extension: Extension,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Extension {
    retraction_digest: Option<u64>,
    /// The confirmed loads, if the root has only a part of them, as after a reset.
    target: Option<LoadDigest>,
    /// With a `target`, the first row of each attribute that the root does not commit to.
    first_rows: Vec<u64>,
    /// See [`LoadHistory::get_legacy_change_count`]. `None` if no load depends on the rules.
    legacy_change_count: Option<u64>,
    /// See [`LoadHistory::get_empty_list_count`].
    empty_list_count: u32,
    /// See [`LoadHistory::get_erased_list_end`].
    erased_list_end: u64,
    /// Of the confirmed loads, unless there is a `reload`.
    inputs: Option<InputSummary>,
    /// With it, [`RELOAD_MARKER`] follows the extension.
    reload: Option<Reload>,
}

/// Identifies the content of the loads up to a position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadDigest {
    /// The end of the loads.
    pub position: Position,
    /// The root of their appended rows.
    pub row_log_root: Hash,
    /// See [`StoredRows::hash_rowless_loads`].
    pub rowless_digest: Option<Hash>,
    /// A keyed hash of the retracted row indexes, unless there are none or the root has format 4.
    pub retraction_digest: Option<u64>,
}

impl LoadHistory {
    /// Returns the history of a root with `loads` and `attribute_count`. If it omits confirmed
    /// loads, `target` has those too, and `first_rows` are those of the omitted attributes.
    /// `legacy_change_count` is that of the previous root, which can have had more loads.
    pub fn new(
        rows: &StoredRows,
        hasher: &RowHasher,
        legacy_change_count: u64,
        loads: LoadDigest,
        attribute_count: u32,
        target: Option<LoadDigest>,
        first_rows: impl Iterator<Item = u64>,
    ) -> Self {
        let first_rows = first_rows.take(target.map_or(0, |_| MAX_FIRST_ROWS));
        let first_rows = Vec::from_iter(first_rows);
        let end = target.unwrap_or(loads).position;
        let depends_on_rules = rows.loads.iter().any(|load| load.get_declaration().is_some());
        let legacy_change_count =
            depends_on_rules.then(|| legacy_change_count.min(end.count_changes()));
        Self {
            rowless_count: loads.position.rowless_count,
            rowless_digest: loads.rowless_digest,
            attribute_limits: list_attribute_limits(
                rows,
                end,
                attribute_count + first_rows.len() as u32,
            ),
            extension: Extension {
                retraction_digest: loads.retraction_digest,
                target,
                first_rows,
                legacy_change_count,
                empty_list_count: legacy_change_count
                    .map_or(0, |index| rows.count_empty_lists(index)),
                erased_list_end: legacy_change_count
                    .map_or(0, |index| rows.find_erased_list_end(index)),
                inputs: rows.summarize_inputs(hasher, end).and_then(|mut prefixes| prefixes.pop()),
                reload: None,
            },
        }
    }

    /// Returns the history of a root that still awaits `reload`, if there is one.
    pub fn with_reload(mut self, reload: Option<Reload>) -> Self {
        self.extension.reload = reload;
        self.extension.inputs.take_if(|_| reload.is_some());
        self
    }

    /// Returns the loads that `root` still awaits.
    pub fn get_reload(root: &OwnerRoot) -> Option<Reload> {
        Self::from_root(root).extension.reload
    }

    pub(crate) fn get_input_summary(root: &OwnerRoot) -> Option<InputSummary> {
        Self::from_root(root).extension.inputs
    }

    /// Decodes the history of `root`. That of an earlier format is empty.
    pub fn from_root(root: &OwnerRoot) -> Self {
        let bytes = root.load_history.strip_suffix(&[RELOAD_MARKER]).unwrap_or(&root.load_history);
        let (history, bytes): (Self, _) = postcard::take_from_bytes(bytes).unwrap_or_default();
        Self { extension: decode(bytes).unwrap_or_default(), ..history }
    }

    /// Returns the change count before which the rules of format 4 reproduce the loads of `root`.
    pub fn get_legacy_change_count(root: &OwnerRoot) -> u64 {
        let count = Self::from_root(root).extension.legacy_change_count;
        count.unwrap_or_else(|| LoadDigest::from_root(root).position.count_changes())
    }

    /// Returns the number of patient lists of format 4 that retracted no row and follow its other
    /// loads. They start at the legacy change count, like the first load with the current rules.
    pub fn get_empty_list_count(root: &OwnerRoot) -> u32 {
        Self::from_root(root).extension.empty_list_count
    }

    /// Returns the change count before which the patient lists hold for no patient, because a release
    /// of format 4 has erased their rows.
    pub fn get_erased_list_end(root: &OwnerRoot) -> u64 {
        Self::from_root(root).extension.erased_list_end
    }

    /// Returns the bytes for a root. The default history has none.
    pub fn to_bytes(&self) -> Arc<[u8]> {
        match self.extension == Extension::default() {
            true if *self == Self::default() => [].into(),
            true => encode(self).into(),
            false if self.extension.reload.is_some() => {
                encode(&(self, &self.extension, RELOAD_MARKER)).into()
            }
            false => encode(&(self, &self.extension)).into(),
        }
    }

    /// Returns the most announced attributes that the load at `start` could read.
    pub fn get_attribute_limit(&self, start: Position) -> u32 {
        let mut limits = self.attribute_limits.iter();
        let limit = limits.find(|(change_count, _)| start.count_changes() < *change_count);
        limit.map_or(u32::MAX, |&(_, attribute_count)| attribute_count)
    }

    /// Returns the first rows of the attributes that only later roots commit to, in their order.
    pub fn get_omitted_first_rows(&self) -> &[u64] {
        &self.extension.first_rows
    }

    /// Returns whether the root omits confirmed loads, and identifies them.
    pub fn has_target(&self) -> bool {
        self.extension.target.is_some()
    }
}

impl LoadDigest {
    /// Returns the confirmed loads that an owner must have before it continues from `root`.
    pub fn from_root(root: &OwnerRoot) -> Self {
        let LoadHistory { rowless_count, rowless_digest, extension, .. } =
            LoadHistory::from_root(root);
        let (appended_count, retracted_count) =
            (root.count_appended_rows(), root.counters.retracted_count);
        extension.target.unwrap_or(Self {
            position: Position { appended_count, retracted_count, rowless_count },
            row_log_root: root.row_log_root,
            rowless_digest,
            retraction_digest: extension.retraction_digest,
        })
    }

    /// Returns whether `stored` has the same content, as far as this digest covers it.
    pub(crate) fn matches(self, stored: Self) -> bool {
        let retraction_digest = self.retraction_digest.and(stored.retraction_digest);
        self == Self { retraction_digest, ..stored }
    }
}

impl Default for LoadDigest {
    fn default() -> Self {
        Self {
            position: Position::default(),
            row_log_root: RowLogRange::empty(0).root(),
            rowless_digest: None,
            retraction_digest: None,
        }
    }
}

/// Returns a limit for each load up to `end` that appended no row, and was the last to be read
/// without some of the `attribute_count` attributes.
fn list_attribute_limits(
    rows: &StoredRows,
    end: Position,
    mut attribute_count: u32,
) -> Vec<(u64, u32)> {
    let mut limits = Vec::new();
    let loads = rows.loads.get_chain().iter().rev();
    for load in loads.filter(|load| !load.is_empty() && end.covers(load.end)) {
        let Some(declared) = load.get_declaration() else { continue };
        if (declared.attributes.len() as u32) < attribute_count {
            attribute_count = declared.attributes.len() as u32;
            if load.get_rows().is_empty() && limits.len() < MAX_ATTRIBUTE_LIMITS {
                limits.push((load.end.count_changes(), attribute_count));
            }
        }
    }
    limits.reverse();
    limits
}

/// Returns a keyed hash of the rows that those of `loads` up to `end` retract, if there are any.
pub(crate) fn hash_retractions<'a>(
    hasher: &RowHasher,
    loads: impl Iterator<Item = &'a LoadEntry>,
    end: Position,
) -> Option<u64> {
    (end.retracted_count > 0).then(|| {
        let loads = loads.filter(|load| load.end.retracted_count <= end.retracted_count);
        let sum = loads.fold(0, |sum: u64, load| sum.wrapping_add(load.retraction_sum));
        let hash = hasher.hash_secretly("vfq/retractions/v1", &sum);
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
    })
}

impl StoredRows {
    /// Returns the end of the last list before `change_count` whose patients are erased, or 0.
    pub(crate) fn find_erased_list_end(&self, change_count: u64) -> u64 {
        let list = self.loads.iter().rfind(|load| {
            load.is_patient_deletion()
                && load.get_change_index() < change_count
                && !load.has_patient_entries()
                && (load.header.is_erased || load.header.key_storage == KeyStorage::Erased)
        });
        list.map_or(0, |load| load.end.count_changes())
    }

    /// Returns the number of empty patient lists at `change_index`.
    pub(crate) fn count_empty_lists(&self, change_index: u64) -> u32 {
        let lists = self.loads.iter().filter(|load| load.is_patient_deletion() && load.is_empty());
        lists.filter(|load| load.get_change_index() == change_index).count() as u32
    }

    /// Returns a keyed hash of the inputs of the first `rowless_count` rowless loads, if there are any.
    /// It omits their identities, so a recovery may spell their options differently.
    pub fn hash_rowless_loads(&self, hasher: &RowHasher, rowless_count: u64) -> Option<Hash> {
        let loads = self.loads.get_chain().iter().filter(|load| load.header.is_rowless);
        let inputs = Vec::from_iter(loads.take(rowless_count as usize).map(|load| {
            let first_rows = match &load.header.kind {
                LoadKind::Undo { loads, .. } | LoadKind::Assignment { loads } => {
                    loads.iter().map(|load| load.first_row).collect()
                }
                _ => Vec::new(),
            };
            let input = load.get_declaration().map(|declared| declared.input);
            (load.start, &load.header.source, input, first_rows)
        }));
        (!inputs.is_empty()).then(|| hasher.hash_secretly("vfq/rowless-loads/v1", &inputs))
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::root::MAX_LOAD_HISTORY_BYTES;
    use vfq_core::schema::MAX_ROW_COUNT;

    use super::*;

    #[test]
    fn largest_history_fits_a_root() {
        let position = Position {
            appended_count: MAX_ROW_COUNT,
            retracted_count: MAX_ROW_COUNT,
            rowless_count: MAX_ROW_COUNT,
        };
        let (rowless_digest, retraction_digest) = (Some(Hash::ZERO), Some(u64::MAX));
        let target =
            LoadDigest { position, row_log_root: Hash::ZERO, rowless_digest, retraction_digest };
        let history = LoadHistory {
            rowless_count: u64::MAX,
            rowless_digest,
            attribute_limits: vec![(4 * MAX_ROW_COUNT, u32::MAX); MAX_ATTRIBUTE_LIMITS],
            extension: Extension {
                retraction_digest,
                target: Some(target),
                first_rows: vec![MAX_ROW_COUNT; MAX_FIRST_ROWS],
                legacy_change_count: Some(3 * MAX_ROW_COUNT),
                empty_list_count: u32::MAX,
                erased_list_end: 3 * MAX_ROW_COUNT,
                inputs: None,
                reload: Some(Reload::create_largest(position)),
            },
        };
        assert!(history.to_bytes().len() <= MAX_LOAD_HISTORY_BYTES);
    }
}
