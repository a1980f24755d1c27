//! Read-only access to the rows that a data directory held at one moment.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_files::record_log::RecordReader;
use vfq_rows::{RowBatch, RowSource};

use crate::format::block::{Block, MAX_BLOCK_ROWS};
use crate::format::{LoadRecord, ROWS_FILE_NAME};
use crate::load_index::LoadIndex;
use crate::load_list::{LoadEntry, LoadList};
use crate::position::Position;
use crate::row_log::{RowHasher, RowLogRange};

pub(crate) type Attributes<'a> = Option<&'a BTreeSet<AttributeId>>;

/// One inode of the `rows` file. It is held open only once a rewrite is about to replace it.
pub(crate) struct RowFile {
    pub path: PathBuf,
    pub retained: RwLock<Option<Arc<RecordReader>>>,
}

/// The rows that a data directory held at one moment. An erased row reads as NULL.
///
/// It takes no lock and writes nothing, so another process can use it while the owner runs.
#[derive(Clone)]
pub struct StoredRows {
    pub(crate) file: Arc<RowFile>,
    pub(crate) history: Option<Arc<dyn RowSource>>,
    pub(crate) loads: Arc<LoadList>,
}

/// A block with the indexes of its rows. Those of the history source have no `block`.
pub(crate) struct LocatedBlock {
    pub rows: Range<u64>,
    pub block: Option<Block>,
}

impl RowFile {
    pub fn new(path: PathBuf) -> Arc<Self> {
        Arc::new(Self { path, retained: RwLock::default() })
    }

    pub fn open(&self) -> Result<Arc<RecordReader>, FileError> {
        match &*self.retained.read() {
            Some(reader) => Ok(reader.clone()),
            None => RecordReader::open(&self.path).map(Arc::new),
        }
    }
}

impl StoredRows {
    /// Indexes the rows in `data_directory`. `history` must be the one that the owner runs with.
    pub fn open(
        data_directory: &Path,
        history: Option<Arc<dyn RowSource>>,
    ) -> Result<Self, FileError> {
        let file = RowFile::new(data_directory.join(ROWS_FILE_NAME));
        *file.retained.write() = file.open().ok();
        Ok(Self { loads: LoadIndex::read(&file.path)?.loads, file, history })
    }

    /// Returns whether the file still has each of these loads, with every checksum intact.
    pub fn is_intact(&self) -> Result<bool, FileError> {
        let loads = LoadIndex::read(&self.file.path)?.loads;
        let get_offset = |load: &Arc<LoadEntry>| load.extent.byte_range().start;
        let offsets = BTreeSet::from_iter(loads.iter().map(get_offset));
        Ok(self.loads.iter().all(|load| offsets.contains(&get_offset(load))))
    }

    /// Returns the position before the first missing load.
    pub fn get_position(&self) -> Position {
        self.loads.get_position()
    }

    /// Returns the last load boundary that `limit` covers.
    pub fn find_position(&self, limit: Position) -> Position {
        let loads = self.loads.get_chain().iter().rev();
        let mut ends = loads.filter(|load| !load.is_empty()).map(|load| load.end);
        ends.find(|&end| limit.covers(end)).unwrap_or_default()
    }

    /// Returns the row indexes of the stored retractions with `numbers`, in the order of the log.
    pub fn list_retractions(&self, numbers: Range<u64>) -> Vec<u64> {
        let mut rows = Vec::new();
        for load in self.loads.get_chain().iter().filter(|load| !load.retracted_rows.is_empty()) {
            let selected = intersect_ranges(&numbers, &load.get_retractions());
            rows.extend(load.retracted_rows[selected].iter().map(|&row| u64::from(row)));
        }
        rows
    }

    /// Returns the registry's clock at which the retraction with `number` was stored.
    pub fn get_retraction_time_ms(&self, number: u64) -> Option<u64> {
        let mut loads = self.loads.get_chain().iter();
        loads.find(|load| load.get_retractions().contains(&number))?.header.clock_ms
    }

    /// Returns the number of retractions before the first one whose row still has its values.
    pub fn get_erased_count(&self) -> u64 {
        let mut loads = self.loads.get_chain().iter();
        let load = loads.find(|load| !load.retracted_rows.is_empty() && !load.header.is_erased);
        load.map_or(self.get_position(), |load| load.start).retracted_count
    }

    /// Returns whether a load from before an erasure was repeated after it, which can have stored
    /// erased values again. An erasure writes all loads in order, and a repetition follows them.
    pub fn has_reloaded_erased_rows(&self) -> bool {
        let mut loads = self.loads.get_chain().iter().rev();
        let get_offset = |load: &Arc<LoadEntry>| load.extent.byte_range().start;
        let erased_offset = loads.find(|load| load.header.is_erased).map(get_offset);
        loads.any(|load| !load.is_empty() && Some(get_offset(load)) > erased_offset)
    }

    /// [`RowSource::scan_rows`], with [`FileError::Invalid`] for damaged or missing rows.
    pub fn read_rows(
        &self,
        rows: Range<u64>,
        attributes: Attributes,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<(), FileError> {
        self.visit_blocks(rows, |reader, block, rows| {
            self.read_block(reader, block, rows, attributes, visit)
        })
    }

    /// Like [`Self::read_rows`], without the rows in `excluded`, which is ascending.
    pub fn read_rows_except(
        &self,
        rows: Range<u64>,
        excluded: &[u64],
        attributes: Attributes,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<(), FileError> {
        let mut next_row = rows.start;
        self.read_rows(rows, attributes, &mut |batch| {
            let first_row = next_row;
            next_row += batch.row_count as u64;
            let excluded = select_indexes(excluded, first_row..next_row);
            if excluded.is_empty() {
                return visit(batch);
            }
            let mut excluded = excluded.iter().map(|row| (row - first_row) as u32).peekable();
            let offsets =
                (0..batch.row_count as u32).filter(|offset| excluded.next_if_eq(offset).is_none());
            visit(&batch.take_rows(&Vec::from_iter(offsets)));
        })
    }

    /// Reads the rows with `indexes`, in that order. A block is decoded once for each ascending run.
    pub fn read_rows_at(
        &self,
        indexes: &[u64],
        attributes: Attributes,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<(), FileError> {
        for mut run in indexes.chunk_by(|left, right| left <= right) {
            while let Some(&first_row) = run.first() {
                let selected = select_indexes(run, self.find_load(first_row)?.get_rows());
                run = &run[selected.len()..];
                self.visit_blocks(
                    first_row..selected[selected.len() - 1] + 1,
                    |reader, block, rows| {
                        self.read_block_at(
                            reader,
                            block,
                            select_indexes(selected, rows),
                            attributes,
                            visit,
                        )
                    },
                )?;
            }
        }
        Ok(())
    }

    /// Computes the hashes of `rows` from their values, and from the kept leaves of erased rows.
    pub fn hash_rows(
        &self,
        hasher: &RowHasher,
        rows: Range<u64>,
    ) -> Result<RowLogRange, FileError> {
        let mut row_log = RowLogRange::empty(rows.start);
        self.visit_blocks(rows, |reader, located, rows| {
            let mut leaves = Vec::new();
            self.read_block(reader, located, rows.clone(), None, &mut |batch| {
                leaves.extend(hasher.hash_leaves(rows.start + leaves.len() as u64, batch));
            })?;
            if let Some(block) = &located.block {
                for (offset, leaf) in block.read_erased_leaves(reader)? {
                    let row = located.rows.start + u64::from(offset);
                    if rows.contains(&row) {
                        leaves[(row - rows.start) as usize] = leaf;
                    }
                }
            }
            row_log.push_leaves(&leaves);
            Ok(())
        })?;
        Ok(row_log)
    }

    /// Passes each block that has any of `rows` to `visit`, with those rows.
    fn visit_blocks(
        &self,
        mut rows: Range<u64>,
        mut visit: impl FnMut(&RecordReader, &LocatedBlock, Range<u64>) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        if rows.is_empty() {
            return Ok(());
        }
        let reader = self.file.open()?;
        while !rows.is_empty() {
            for block in list_blocks(&reader, self.find_load(rows.start)?)? {
                let selected = rows.start..rows.end.min(block.rows.end);
                if !selected.is_empty() {
                    rows.start = selected.end;
                    visit(&reader, &block, selected)?;
                }
            }
        }
        Ok(())
    }

    fn read_block(
        &self,
        reader: &RecordReader,
        located: &LocatedBlock,
        rows: Range<u64>,
        attributes: Attributes,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<(), FileError> {
        let Some(block) = &located.block else {
            let history = self.history.as_ref().ok_or_else(|| self.report_missing_row(0))?;
            let result = history.scan_rows(rows, attributes, visit);
            return result.map_err(FileError::with_path(&self.file.path));
        };
        let batch = block.read_rows(reader, attributes)?;
        match rows == located.rows {
            true => visit(&batch),
            false => visit(&batch.slice(intersect_ranges(&rows, &located.rows))),
        }
        Ok(())
    }

    pub(crate) fn read_whole_block(
        &self,
        reader: &RecordReader,
        located: &LocatedBlock,
        attributes: Attributes,
    ) -> Result<RowBatch, FileError> {
        if let Some(block) = &located.block {
            return block.read_rows(reader, attributes);
        }
        let mut batches = Vec::new();
        self.read_block(reader, located, located.rows.clone(), attributes, &mut |batch| {
            batches.push(batch.clone())
        })?;
        Ok(RowBatch::concatenate(batches))
    }

    /// Returns the attributes in which any row of `load` has a value.
    pub(crate) fn list_attributes(
        &self,
        load: &LoadEntry,
    ) -> Result<BTreeSet<AttributeId>, FileError> {
        let blocks = LoadRecord::read(&*self.file.open()?, load.extent)?.blocks;
        Ok(blocks.iter().flat_map(|block| &block.columns).map(|&(id, _)| id).collect())
    }

    /// Reads the rows of one block that have the ascending `indexes`.
    fn read_block_at(
        &self,
        reader: &RecordReader,
        located: &LocatedBlock,
        indexes: &[u64],
        attributes: Attributes,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> Result<(), FileError> {
        let (Some(&first), Some(&last)) = (indexes.first(), indexes.last()) else { return Ok(()) };
        let rows = if located.block.is_some() { located.rows.clone() } else { first..last + 1 };
        let mut next_row = rows.start;
        self.read_block(reader, located, rows, attributes, &mut |batch| {
            let first_row = next_row;
            next_row += batch.row_count as u64;
            let offsets = select_indexes(indexes, first_row..next_row).iter();
            let offsets = Vec::from_iter(offsets.map(|row| (row - first_row) as u32));
            if !offsets.is_empty() {
                visit(&batch.take_rows(&offsets));
            }
        })
    }

    pub(crate) fn find_load(&self, row_index: u64) -> Result<&LoadEntry, FileError> {
        Ok(&self.loads[self.find_load_index(row_index)?])
    }

    pub(crate) fn find_load_index(&self, row_index: u64) -> Result<usize, FileError> {
        let has_row = |&index: &usize| self.loads[index].get_rows().contains(&row_index);
        let index = self.loads.partition_point(|load| load.end.appended_count <= row_index);
        // An empty load inside the rows of a replacement breaks the order of the ends.
        let index = (index..self.loads.len()).take(1).chain(0..self.loads.len()).find(has_row);
        index.ok_or_else(|| self.report_missing_row(row_index))
    }

    fn report_missing_row(&self, row_index: u64) -> FileError {
        FileError::invalid(&self.file.path, format!("row {row_index} is not stored"))
    }
}

impl RowSource for StoredRows {
    /// Counts the appended rows, including retracted ones.
    fn row_count(&self) -> u64 {
        let last_load = self.loads.iter().rfind(|load| !load.is_empty());
        last_load.map_or(0, |load| load.end.appended_count)
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Attributes,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        self.read_rows(rows, attributes, visit).map_err(io::Error::other)
    }
}

pub(crate) fn list_blocks(
    reader: &RecordReader,
    load: &LoadEntry,
) -> Result<Vec<LocatedBlock>, FileError> {
    let (blocks, mut rows) = (LoadRecord::read(reader, load.extent)?.blocks, load.get_rows());
    let mut located = Vec::new();
    let mut blocks = blocks.into_iter();
    while !rows.is_empty() {
        let block = blocks.next();
        let row_count = block.as_ref().map_or(MAX_BLOCK_ROWS as u32, |block| block.row_count);
        let end = rows.end.min(rows.start + u64::from(row_count));
        located.push(LocatedBlock { rows: rows.start..end, block });
        rows.start = end;
    }
    Ok(located)
}

/// Returns the part of `range` that is in `bounds`, as offsets from the start of `bounds`.
fn intersect_ranges(range: &Range<u64>, bounds: &Range<u64>) -> Range<usize> {
    let [start, end] = [range.start, range.end.max(range.start)]
        .map(|index| (index.clamp(bounds.start, bounds.end) - bounds.start) as usize);
    start..end
}

/// Returns those of the ascending `indexes` that are in `range`.
fn select_indexes(indexes: &[u64], range: Range<u64>) -> &[u64] {
    let [start, end] =
        [range.start, range.end].map(|bound| indexes.partition_point(|&index| index < bound));
    &indexes[start..end]
}
