//! An index from [tokens](token) to segments of stored rows, so that a load reads only the rows that
//! it may repeat, however many loads precede it.
//!
//! It is a cache: a short list of sorted [runs](run), which are merged as they accumulate. A run is
//! used only if the owner still has the loads from which it was derived. A lookup can return a
//! segment that lacks the token, and never omits one that has it.
//!
//! The files `history-index-*` take 8 bytes a row, or 16 for unmapped columns without a key. They stop
//! growing once the data directory holds 3/8 of `disk_bytes`, and each load then reads the later rows.

mod run;
mod token;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustc_hash::FxHashSet;
use vfq_core::base_schema::SERVICE_DATE;

use self::run::{FILE_NAME_PREFIX, OFFSET_MASK, Run, RunBuilder};
pub use self::token::{Scope, Tokenizer};
use super::profile::{FileProfile, Layout, StoredHash};
use super::{EarlierLoad, History, LoadError};
use crate::reading::ValueOptions;
use crate::row_hash::{hash_rows, list_dates};
use crate::time_spelling::TimeSpelling;

/// A load is divided into segments of this many rows, counted from its first one.
const SEGMENT_ROW_COUNT: u64 = 1 << 16;
/// Bounds the time and the memory of a merge.
const MAX_RUN_ROW_COUNT: u64 = OFFSET_MASK + 1;

/// Runs that cover consecutive rows, from row 0.
#[derive(Default)]
pub struct HistoryIndex {
    runs: Vec<Run>,
}

impl HistoryIndex {
    /// Opens the runs that describe loads of `history`.
    pub async fn open<H: History>(history: &mut H) -> Result<Self, H::Error> {
        let paths = list_run_files(history.index_directory());
        let mut runs = Vec::from_iter(paths.filter_map(|path| Run::open(&path)));
        runs.sort_by_key(|run| (run.footer.rows.start, Reverse(run.footer.rows.end)));
        let last_rows = Vec::from_iter(runs.iter().map(|run| run.footer.rows.end - 1));
        let mut index = Self::default();
        for (run, load) in runs.into_iter().zip(history.describe_loads(&last_rows).await?) {
            if run.footer.rows.start == index.row_count()
                && load.is_some_and(|load| load.history_digest == run.footer.history_digest)
            {
                index.runs.push(run);
            }
        }
        Ok(index)
    }

    /// Indexes the rows of `history` that no run covers.
    pub async fn add_new_loads<H: History>(
        &mut self,
        history: &mut H,
    ) -> Result<(), LoadError<H::Error>> {
        self.remove_unused_files(history.index_directory());
        let mut builder = RunBuilder::new(self.row_count());
        for load in history.list_loads(self.row_count()).await? {
            while builder.footer.rows.end < load.rows.end {
                let rows = get_segment(&load, builder.footer.rows.end);
                if rows.end - builder.footer.rows.start > MAX_RUN_ROW_COUNT {
                    self.add_run(history, builder).map_err(LoadError::DamagedIndex)?;
                    builder = RunBuilder::new(rows.start);
                }
                builder.footer.rows.end = rows.end;
                builder.footer.history_digest = load.history_digest;
                let Some(profile) = &load.profile else { continue };
                if rows.start == load.rows.start {
                    builder.add_tokens(rows.start, list_file_tokens(&load.name, profile));
                    builder.add_reading(profile);
                }
                add_segment(&mut builder, history, &profile.layout, rows).await?;
            }
        }
        if builder.footer.rows.is_empty() {
            return Ok(());
        }
        self.add_run(history, builder).map_err(LoadError::DamagedIndex)
    }

    /// Returns the layouts of the loads of `source`.
    pub(super) fn list_layouts(&self, source: &str) -> BTreeSet<&Layout> {
        let layouts = self.runs.iter().flat_map(|run| &run.footer.layouts);
        layouts.filter(|layout| layout.belongs_to(source)).collect()
    }

    /// Returns the options of the loads of `source`, and `None` if any did not record them.
    pub(super) fn list_value_options(&self, source: &str) -> BTreeSet<Option<&ValueOptions>> {
        let has_legacy_loads = self.list_layouts(source).iter().any(|layout| layout.is_legacy());
        let entries = self.runs.iter().flat_map(|run| &run.footer.value_options);
        let options = entries.filter(|entry| entry.0 == source).map(|entry| entry.1.as_ref());
        options.chain(has_legacy_loads.then_some(None)).collect()
    }

    /// Returns the spellings of the loads of `source`.
    pub(super) fn list_time_spellings(&self, source: &str) -> impl Iterator<Item = &TimeSpelling> {
        let entries = self.runs.iter().flat_map(|run| &run.footer.time_spellings);
        entries.filter(move |entry| entry.0 == source).map(|entry| &entry.1)
    }

    /// Calls `visit` with an index into the sorted `tokens` and the first row of each segment that
    /// may have that token.
    pub fn find_tokens(&self, tokens: &[u64], mut visit: impl FnMut(usize, u64)) -> io::Result<()> {
        self.runs.iter().try_for_each(|run| run.find_tokens(tokens, &mut visit))
    }

    /// Returns the first row of each segment that may have any of the sorted `tokens`, ascending.
    pub fn find_segments<E>(&self, tokens: &[u64]) -> Result<Vec<u64>, LoadError<E>> {
        let mut first_rows = FxHashSet::default();
        self.find_tokens(tokens, |_, first_row| _ = first_rows.insert(first_row))
            .map_err(LoadError::DamagedIndex)?;
        let mut first_rows = Vec::from_iter(first_rows);
        first_rows.sort_unstable();
        Ok(first_rows)
    }

    pub fn row_count(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.footer.rows.end)
    }

    /// Merges the new run with those of a similar size, so that their number stays logarithmic.
    fn add_run(&mut self, history: &impl History, mut builder: RunBuilder) -> io::Result<()> {
        while let Some(previous) = self.runs.pop_if(|previous| {
            previous.footer.entry_count <= 2 * builder.entry_count()
                && builder.footer.rows.end - previous.footer.rows.start <= MAX_RUN_ROW_COUNT
        }) {
            builder.prepend_run(previous)?;
        }
        let run = self.runs.push_mut(builder.build());
        run.save(history.index_directory(), |size_bytes| history.has_space_for(size_bytes));
        self.remove_unused_files(history.index_directory());
        Ok(())
    }

    fn remove_unused_files(&self, directory: &Path) {
        let names = Vec::from_iter(self.runs.iter().map(Run::format_file_name));
        for path in list_run_files(directory) {
            if !names.iter().any(|name| path.ends_with(name)) {
                // A file that remains only takes space.
                fs::remove_file(path).ok();
            }
        }
    }
}

/// Returns the rows of the segment of `load` that starts at `first_row`.
pub fn get_segment(load: &EarlierLoad, first_row: u64) -> Range<u64> {
    first_row..load.rows.end.min(first_row + SEGMENT_ROW_COUNT)
}

fn list_run_files(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(FILE_NAME_PREFIX))
        .map(|entry| entry.path())
}

fn list_file_tokens(name: &str, profile: &FileProfile) -> impl Iterator<Item = u64> {
    let FileProfile { layout, digests, extended_digests, .. } = profile;
    let source = &layout.source;
    let tokens = [
        Some(Scope::Name(source, name.as_bytes()).to_token()),
        Some(Scope::File(source).create_tokenizer().hash_digests(*digests)),
        (layout.is_legacy())
            .then(|| Scope::LegacyFile(source).create_tokenizer().hash_word(digests.values)),
        extended_digests
            .map(|digests| Scope::Extension(source).create_tokenizer().hash_digests(digests)),
    ];
    tokens.into_iter().flatten()
}

async fn add_segment<H: History>(
    builder: &mut RunBuilder,
    history: &mut H,
    layout: &Layout,
    rows: Range<u64>,
) -> Result<(), H::Error> {
    let (first_row, schema) = (rows.start, history.attributes().to_vec());
    let has_keys = matches!(layout.stored_hash, StoredHash::Key { .. });
    let attributes = if has_keys { &[SERVICE_DATE].into() } else { &layout.attributes };
    let (tokenizer, mut dates) = (Scope::of_rows(layout).create_tokenizer(), FxHashSet::default());
    let field_tokenizer = Scope::Fields(layout).create_tokenizer();
    let scanning = history.scan_rows(rows, attributes, |mut batch, stored_hashes| {
        layout.normalize_rows(&mut batch, &schema);
        dates.extend(list_dates(&batch, attributes));
        if layout.get_field_names_hash().is_some() {
            let hashes = stored_hashes.iter().filter(|&&hash| hash != 0);
            builder.add_tokens(first_row, hashes.map(|&hash| field_tokenizer.hash_word(hash)));
        }
        let hashes = if has_keys { stored_hashes } else { hash_rows(&batch, attributes) };
        builder.add_tokens(first_row, hashes.into_iter().map(|hash| tokenizer.hash_word(hash)));
    });
    scanning.await?;
    builder.add_tokens(first_row, list_date_tokens(layout, &dates));
    builder.add_tokens(first_row, [Scope::Layout(layout).to_token()]);
    builder.footer.layouts.insert(layout.clone());
    Ok(())
}

/// Returns the sorted tokens of the segments of `layout` that have a row of any of `dates`.
pub(super) fn list_date_tokens(layout: &Layout, dates: &FxHashSet<i32>) -> Vec<u64> {
    let tokenizer = Scope::Date(layout).create_tokenizer();
    let mut tokens = Vec::from_iter(dates.iter().map(|&date| tokenizer.hash_word(date as u64)));
    tokens.sort_unstable();
    tokens
}
