//! What the first pass over a file finds.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use vfq_core::base_schema::SERVICE_DATE;

use super::index::HistoryIndex;
use super::prefix::{Prefix, PrefixFinder};
use super::profile::{Layout, StoredHash};
use super::{Declarations, FileLoad, LoadError};
use crate::row_hash::list_dates;
use crate::{FileColumns, FingerprintKey, Position, RepeatedRows, SourceBatch};

/// The number of batches at the end of a file that are kept in memory.
const KEPT_BATCH_COUNT: usize = 4;

/// The file whose rows are matched.
pub struct NewFile {
    /// The source with whose loads the file is compared.
    pub source: String,
    pub columns: FileColumns,
    pub key: FingerprintKey,
    /// See [`super::Declarations::is_action_saved`].
    pub is_action_saved: bool,
    /// Whether a declared action tells the NULL of a column without values from a stored value.
    pub compares_empty_columns: bool,
    pub row_count: usize,
    pub first_position: Option<Position>,
    /// The number of first rows that are known to be stored.
    pub prefix_row_count: usize,
    /// The dates of the other rows.
    pub dates: FxHashSet<i32>,
    /// The last batches, each with the index of its first row. A growing export's new rows are there.
    pub last_batches: VecDeque<(usize, SourceBatch)>,
    /// The first row of each load that is compared, or `None` for all loads.
    pub compared_loads: Option<FxHashSet<u64>>,
}

impl NewFile {
    /// Returns the layouts whose rows the file can repeat: its own, and the uncertain ones.
    pub fn list_layouts<'a>(&self, index: &'a HistoryIndex) -> (Vec<&'a Layout>, Vec<&'a Layout>) {
        index.list_layouts(&self.source).into_iter().partition(|layout| self.is_own_layout(layout))
    }

    /// Whether corrections of stored rows are found by their dates and unmapped fields.
    pub fn can_correct_by_fields(&self) -> bool {
        self.columns.key.is_none() && self.columns.has_varying_fields
    }

    /// Whether the rows of `layout` have the attributes of the file, and a key that the file lacks.
    pub fn differs_only_in_key(&self, layout: &Layout) -> bool {
        let StoredHash::Key { names_hash } = layout.stored_hash else { return false };
        self.columns.key.as_ref().is_none_or(|key| key.find_encoding(names_hash).is_none())
            && layout.attributes.is_superset(&self.columns.filled_attributes)
            && layout.attributes.is_subset(&self.columns.mapped_attributes)
    }

    /// Release 0.1.0 did not record sources, so its rows count for each named source, unless each has
    /// a column that the other lacks. Such a layout is uncertain: its profiles omit empty columns, so
    /// it may have those rows of the file that are NULL in every column which it lacks.
    pub fn is_own_layout(&self, layout: &Layout) -> bool {
        layout.source == self.source
            || layout.attributes.is_subset(&self.columns.mapped_attributes)
            || layout.attributes.is_superset(&self.columns.mapped_attributes)
    }
}

/// Reads the file of `load`, and finds the earlier file of `source` that it extends, if that
/// satisfies `is_usable`.
pub async fn read_new_file<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    source: &str,
    is_usable: impl Fn(&Prefix) -> bool,
) -> Result<(NewFile, Option<Prefix>), LoadError<L::Error>> {
    let mut finder = PrefixFinder::new(index, declarations, source);
    let (mut row_count, mut first_position, mut end_by_date) = (0, None, FxHashMap::default());
    let mut last_batches = VecDeque::new();
    let scanning = load.scan_file(|batch| {
        finder.add_batch(batch);
        if last_batches.len() == KEPT_BATCH_COUNT {
            last_batches.pop_front();
        }
        last_batches.push_back((row_count, batch.clone()));
        first_position = first_position.or(batch.positions.first().copied());
        end_by_date.extend(list_dates(&batch.rows, &[SERVICE_DATE].into()).zip(row_count + 1..));
        row_count += batch.rows.row_count;
    });
    let columns = scanning.await?;
    let prefix = finder.finish(load).await?.filter(is_usable);
    let prefix_row_count = prefix.as_ref().map_or(0, |prefix| prefix.row_count() as usize);
    let may_lack_rows = prefix.as_ref().is_some_and(|prefix| prefix.load.may_lack_rows);
    end_by_date.retain(|_, end| may_lack_rows || *end > prefix_row_count);
    let dates = end_by_date.into_keys().collect();
    let Declarations { key, is_action_saved, .. } = *declarations;
    let file = NewFile {
        source: source.into(),
        columns,
        key,
        is_action_saved,
        compares_empty_columns: !matches!(
            declarations.options.repeated_rows,
            None | Some(RepeatedRows::Skip)
        ),
        row_count,
        first_position,
        prefix_row_count,
        dates,
        last_batches,
        compared_loads: None,
    };
    Ok((file, prefix))
}
