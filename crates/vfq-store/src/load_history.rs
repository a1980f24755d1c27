//! What a root records about loads besides their rows, so that a recovery can repeat all of them.
//!
//! A *rowless* load appends and retracts no row, but can change keys, versions, tombstones and the
//! order of extracts. It counts whether or not it changes any, so the count says nothing about keys.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::root::OwnerRoot;

use crate::format::LoadKind;
use crate::position::Position;
use crate::row_log::RowHasher;
use crate::stored_rows::StoredRows;

/// Older limits are dropped, so that the encoding fits `MAX_LOAD_HISTORY_BYTES`.
const MAX_ATTRIBUTE_LIMITS: usize = 64;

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
}

impl LoadHistory {
    /// Returns the history of a root at `position` with `attribute_count`, which follows `base`.
    pub fn new(
        rows: &StoredRows,
        hasher: &RowHasher,
        base: Option<&OwnerRoot>,
        position: Position,
        attribute_count: u32,
    ) -> Self {
        let mut attribute_limits = base.map(Self::from_root).unwrap_or_default().attribute_limits;
        let (base_count, appended_count) =
            base.map_or((0, 0), |root| (root.attribute_count, root.count_appended_rows()));
        if attribute_count > base_count {
            let end = rows.find_position(Position { appended_count, ..position });
            let load = rows.loads.get_chain().iter().find(|load| load.end == end);
            if load.is_some_and(|load| !load.is_empty() && load.get_rows().is_empty()) {
                attribute_limits.push((end.count_changes(), base_count));
                attribute_limits
                    .drain(..attribute_limits.len().saturating_sub(MAX_ATTRIBUTE_LIMITS));
            }
        }
        let rowless_digest = rows.hash_rowless_loads(hasher, position.rowless_count);
        Self { rowless_count: position.rowless_count, rowless_digest, attribute_limits }
    }

    /// Decodes the history of `root`. That of an earlier format is empty.
    pub fn from_root(root: &OwnerRoot) -> Self {
        decode(&root.load_history).unwrap_or_default()
    }

    /// Returns the bytes for a root. The default history has none.
    pub fn to_bytes(&self) -> Arc<[u8]> {
        if *self == Self::default() { [].into() } else { encode(self).into() }
    }

    /// Returns the most announced attributes that the load at `start` could read.
    pub fn get_attribute_limit(&self, start: Position) -> u32 {
        let mut limits = self.attribute_limits.iter();
        let limit = limits.find(|(change_count, _)| start.count_changes() < *change_count);
        limit.map_or(u32::MAX, |&(_, attribute_count)| attribute_count)
    }
}

impl StoredRows {
    /// Returns a keyed hash of the inputs of the first `rowless_count` rowless loads, if there are any.
    /// It omits their identities, so a recovery may spell their options differently.
    pub fn hash_rowless_loads(&self, hasher: &RowHasher, rowless_count: u64) -> Option<Hash> {
        let loads = self.loads.get_chain().iter().filter(|load| load.header.is_rowless);
        let inputs = Vec::from_iter(loads.take(rowless_count as usize).map(|load| {
            let undone_rows = match &load.header.kind {
                LoadKind::Undo { loads, .. } => loads.iter().map(|load| load.first_row).collect(),
                _ => Vec::new(),
            };
            let input = load.get_declaration().map(|declared| declared.input);
            (load.start, &load.header.source, input, undone_rows)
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
        let history = LoadHistory {
            rowless_count: u64::MAX,
            rowless_digest: Some(Hash::ZERO),
            attribute_limits: vec![(4 * MAX_ROW_COUNT, u32::MAX); MAX_ATTRIBUTE_LIMITS],
        };
        assert!(history.to_bytes().len() <= MAX_LOAD_HISTORY_BYTES);
    }
}
