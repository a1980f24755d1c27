//! The groups of results, and the scans of views that old states and query logs hold.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::aggregate::Aggregate;
use crate::ids::ViewId;
use crate::level::Level;
use crate::predicate::Predicate;
use crate::value::Value;
use crate::value_set::ValueSet;
use crate::view::View;

/// Selects cells of a view and adds them up by group.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Scan {
    /// The view to read.
    pub view: ViewId,
    /// The condition on cell keys. Columns are indexes into the view's dimensions.
    pub filter: Predicate<u8>,
    /// The grouping keys, each on a different dimension.
    pub groups: Vec<Grouping>,
}

/// One grouping key of a scan.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Grouping {
    /// The index into the view's dimensions.
    pub dimension: u8,
    /// The level of the group key, which the dimension's level must refine.
    pub level: Level,
}

/// Identifies one result group of a scan.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey {
    /// The caller's group of owners.
    pub partition: u32,
    /// One key for each of [`Scan::groups`], at that grouping's level.
    pub values: Vec<Value>,
}

/// The totals of every group that has at least one row.
pub type GroupTotals = BTreeMap<GroupKey, Aggregate>;

/// The reason that a scan does not apply to a view.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ScanError {
    /// The scan names the first view but was applied to the second.
    #[error("the scan reads view {0}, not view {1}")]
    WrongView(ViewId, ViewId),
    /// The view has no dimension with this index.
    #[error("the view has no dimension with index {0}")]
    UnknownDimension(u8),
    /// The grouping repeats a dimension or has a level that the dimension does not determine.
    #[error("the view does not support {0:?}")]
    InvalidGrouping(Grouping),
}

impl Scan {
    /// Returns the scan that has one group for each cell of `view` that matches `filter`.
    pub fn select_cells(view: &View, filter: Predicate<u8>) -> Self {
        let dimensions = (0..).zip(&view.definition.dimensions);
        let groups = dimensions
            .map(|(index, dimension)| Grouping { dimension: index, level: dimension.level });
        Self { view: view.id, filter, groups: groups.collect() }
    }

    /// Returns the scan of the cells that lie from `first_key` to `last_key` on every dimension.
    ///
    /// Each range extends up to the next member of the domain. So every position in a tree belongs
    /// to some key, including those that are no value, where a dishonest builder could store rows.
    pub fn select_box(view: &View, first_key: &[Value], last_key: &[Value]) -> Self {
        let bounds = view.domains.iter().zip(first_key.iter().zip(last_key));
        let ranges = bounds.map(|(domain, (first, last))| {
            ValueSet::range(first.clone(), domain.find_next_member(last))
        });
        Self::select_cells(
            view,
            Predicate::and((0..).zip(ranges).map(|(index, set)| Predicate::In(index, set))),
        )
    }

    /// Returns the scan of the cells with `keys`, each as [`Self::select_box`] selects it.
    pub fn select_keys(view: &View, keys: &[Vec<Value>]) -> Self {
        let filters = keys.iter().map(|key| Self::select_box(view, key, key).filter);
        Self::select_cells(view, Predicate::or(filters))
    }

    /// Checks that every index and level applies to `view`. Call this on any scan received.
    pub fn validate(&self, view: &View) -> Result<(), ScanError> {
        if self.view != view.id {
            return Err(ScanError::WrongView(self.view, view.id));
        }
        let dimensions = &view.definition.dimensions;
        let mut max_index = self.groups.iter().map(|grouping| grouping.dimension).max();
        self.filter.visit_sets(&mut |index, _| max_index = max_index.max(Some(index)));
        if let Some(index) = max_index.filter(|&index| usize::from(index) >= dimensions.len()) {
            return Err(ScanError::UnknownDimension(index));
        }
        for (position, grouping) in self.groups.iter().enumerate() {
            let index = usize::from(grouping.dimension);
            if !grouping.level.is_valid_for(&view.dimension_types[index])
                || !dimensions[index].level.refines(grouping.level)
                || self.groups[..position].iter().any(|other| other.dimension == grouping.dimension)
            {
                return Err(ScanError::InvalidGrouping(*grouping));
            }
        }
        Ok(())
    }
}
