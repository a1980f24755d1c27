//! Derives coarse views from the cells of a finer grouping, instead of from the rows.
//!
//! Most standing views combine a few attributes with few keys. A grouping by the dimensions of
//! several of them still has far fewer cells than the segment has rows.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::view::ViewDefinition;

use super::cell_run::{CellRun, KeyFormat};
use super::grouping::ViewRows;
use super::planes::{Planes, count_bits_below};
use super::segment::Segment;

/// A rollup has at most one possible key for this many rows.
const MIN_ROWS_PER_KEY: usize = 2;

/// A grouping that determines the cells of several unfiltered views.
pub(super) struct Rollup<'a> {
    grouping: ViewDefinition,
    /// The views with the caller's index of each, finest first.
    members: Vec<(usize, &'a ViewDefinition)>,
}

impl<'a> Rollup<'a> {
    /// Packs `views`, which cover every row of a complete `segment`, into rollups of two or more.
    pub fn plan(segment: &Segment, mut views: Vec<(usize, &'a ViewDefinition)>) -> Vec<Self> {
        let max_size = (segment.row_count() / MIN_ROWS_PER_KEY).checked_ilog2().unwrap_or(0);
        // The bits of a key. Each measure after the first costs about as much as one more.
        let compute_size = |view: &ViewDefinition| {
            let key_bits: u32 = segment.list_key_counts(view).map(count_bits_below).sum();
            key_bits + view.measures.len().saturating_sub(1) as u32
        };
        views.retain(|(_, view)| compute_size(view) <= max_size);
        views.sort_by_cached_key(|(_, view)| Reverse((compute_size(view), view.measures.len())));
        let mut rollups: Vec<Self> = Vec::new();
        for (index, view) in views {
            let candidates = rollups.iter_mut().filter_map(|rollup| {
                let grouping = combine_groupings(&rollup.grouping, view)?;
                let size = Some(compute_size(&grouping)).filter(|&size| size <= max_size)?;
                Some((size - compute_size(&rollup.grouping), grouping, rollup))
            });
            match candidates.min_by_key(|&(growth, ..)| growth) {
                Some((_, grouping, rollup)) => {
                    rollup.grouping = grouping;
                    rollup.members.push((index, view));
                }
                None => rollups.push(Self { grouping: view.clone(), members: vec![(index, view)] }),
            }
        }
        rollups.retain(|rollup| rollup.members.len() > 1);
        rollups
    }

    /// Returns the index and the cells of each member.
    pub fn group_rows(&self, segment: &Segment) -> Vec<(usize, CellRun)> {
        let Some(run) = segment.group_rows(&self.grouping, None, 0..segment.row_count()) else {
            return Vec::new();
        };
        let mut sources = vec![(&self.grouping, run)];
        for &(_, view) in &self.members {
            let (source, run) = (sources.iter())
                .filter(|(source, _)| combine_groupings(source, view).as_ref() == Some(source))
                .min_by_key(|(_, run)| run.cell_count())
                .expect("the rollup's grouping determines each member");
            sources.push((view, derive_run(segment, source, run, view)));
        }
        let runs = sources.into_iter().skip(1).map(|(_, run)| run);
        self.members.iter().map(|&(index, _)| index).zip(runs).collect()
    }
}

/// Returns `grouping`, refined as far as needed to determine `view`. Returns `None` if they have
/// an attribute at two levels of which neither refines the other.
fn combine_groupings(grouping: &ViewDefinition, view: &ViewDefinition) -> Option<ViewDefinition> {
    let mut dimensions = grouping.dimensions.clone();
    for &dimension in &view.dimensions {
        match grouping.find_dimension(dimension.attribute).map(|index| &mut dimensions[index]) {
            None => dimensions.push(dimension),
            Some(existing) if existing.level.refines(dimension.level) => {}
            Some(existing) if dimension.level.refines(existing.level) => *existing = dimension,
            Some(_) => return None,
        }
    }
    let measures: BTreeSet<AttributeId> =
        grouping.measures.iter().chain(&view.measures).copied().collect();
    Some(ViewDefinition {
        dimensions,
        measures: measures.into_iter().collect(),
        filter: Predicate::TRUE,
    })
}

/// Computes the cells of `view` from the `run` of `source`, by treating each of its cells as a row
/// and each of their fields as a measure.
fn derive_run(
    segment: &Segment,
    source: &ViewDefinition,
    run: &CellRun,
    view: &ViewDefinition,
) -> CellRun {
    let (mut dictionaries, mut ranks) = (Vec::new(), Vec::new());
    for dimension in &view.dimensions {
        let index = source.find_dimension(dimension.attribute).expect("source determines view");
        let column = segment.get_key_column(dimension);
        let mut numbers = run.list_ranks(index);
        if source.dimensions[index] != *dimension {
            let table = segment.get_key_column(&source.dimensions[index]).coarsen_ranks(column);
            numbers.iter_mut().for_each(|rank| *rank = table[*rank as usize]);
        }
        let mut planes = Planes::default();
        planes.append_numbers(&numbers, column.dictionary().key_count());
        dictionaries.push(column.dictionary().clone());
        ranks.push(Cow::Owned(planes));
    }
    let field_indexes = (0..run.field_count)
        .filter(|&index| index == 0 || view.measures.contains(&source.measures[(index - 1) / 2]));
    let select_field =
        |index| run.fields[index..].iter().step_by(run.field_count).copied().collect();
    let measures: Vec<_> = field_indexes.map(select_field).collect();
    let (field_count, format) = (measures.len(), KeyFormat::new(dictionaries));
    let sums = ViewRows { row_count: run.cell_count(), format, ranks, measures }.group_by_key();
    let cells = sums.fields.chunks_exact(sums.field_count);
    let fields = cells.flat_map(|cell| cell[2..].iter().step_by(2)).copied().collect();
    CellRun { field_count, fields, ..sums }
}
