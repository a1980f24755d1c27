//! Appends the rows of a file that earlier files have not supplied.
//!
//! Only a declared key, a declared action or an exact prefix decides that a row is a repeat. Any
//! other row that equals a stored one is a [`Refusal`]. `docs/ingest.md` states the rules.
//!
//! `prefix` finds the earlier file that a file extends, `comparison` matches its other rows with the
//! stored rows that `index` selects, and `decision` turns those `matches` into a `selection`. `readings`,
//! `timestamps` and `sources` check it against loads that had other options, another kind of timestamp or
//! no source.

mod comparison;
mod decision;
mod index;
mod matches;
mod new_file;
mod overlap;
mod prefix;
mod profile;
mod readings;
mod refusal;
mod released_readings;
mod selection;
mod sources;
mod stored_rows;
mod timestamps;
mod versions;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;

use rayon::prelude::*;
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_rows::{Column, RowBatch};

use self::decision::select_rows;
use self::index::HistoryIndex;
pub use self::profile::FileProfile;
use self::profile::RowDigests;
pub use self::refusal::{Evidence, Refusal, Uncertainty};
use self::selection::Selection;
use self::sources::check_new_source;
use crate::fingerprint::FingerprintVersion;
use crate::reading::Reading;
use crate::row_hash::{hash_rows, mix_bits};
use crate::selection::remove_items;
use crate::time_spelling::SpellingConflict;
use crate::{FileColumns, FingerprintKey, IngestOptions, RepeatedRows, SourceBatch};

/// A load that the owner has committed.
#[derive(Clone, Debug)]
pub struct EarlierLoad {
    /// The absolute path of its file.
    pub name: String,
    /// The indexes of the rows that it added.
    pub rows: Range<u64>,
    /// `None` if the rows did not come from a file.
    pub profile: Option<FileProfile>,
    /// A hash of this load and all earlier ones.
    pub history_digest: u64,
    /// Whether it omitted rows of its file as repeats, and stored rows have been lost since.
    pub may_lack_rows: bool,
}

impl EarlierLoad {
    fn get_reading(&self) -> Option<&Reading> {
        self.profile.as_ref()?.reading.as_ref()
    }

    /// Compares the kinds of its timestamps with those of `reading`.
    fn find_conflict(&self, reading: &Reading) -> Option<SpellingConflict> {
        let own = self.get_reading()?;
        reading.find_conflict(&own.time_spellings, &own.options)
    }
}

/// An owner's loads before its first missing row. They must not change while this is in use.
#[allow(async_fn_in_trait, reason = "no caller sends the futures to another thread")]
pub trait History {
    /// The reason that rows cannot be read or written.
    type Error;

    /// Returns the owner's attributes.
    fn attributes(&self) -> &[(AttributeId, Attribute)];

    /// Returns the directory of the index files.
    fn index_directory(&self) -> &Path;

    /// Returns whether an index file of `size_bytes` may be written.
    fn has_space_for(&self, size_bytes: u64) -> bool;

    /// Returns the loads from the one that holds `row_index` on.
    async fn list_loads(&mut self, row_index: u64) -> Result<Vec<EarlierLoad>, Self::Error>;

    /// Returns the load that holds each of `row_indexes`, if there is one.
    async fn describe_loads(
        &mut self,
        row_indexes: &[u64],
    ) -> Result<Vec<Option<EarlierLoad>>, Self::Error>;

    /// Passes the stored `rows` to `visit` in order, with the hash that was stored with each. No
    /// batch spans two loads. Only the columns of `attributes` are needed.
    async fn scan_rows(
        &mut self,
        rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
        visit: impl FnMut(RowBatch, Vec<u64>),
    ) -> Result<(), Self::Error>;
}

/// The load of a file, which has begun and is not committed yet.
#[allow(async_fn_in_trait, reason = "no caller sends the futures to another thread")]
pub trait FileLoad: History {
    /// Passes the rows of the file to `visit`, in order.
    async fn scan_file(
        &mut self,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<FileColumns, Self::Error>;

    /// Like [`Self::scan_file`], but returns `false` instead of an error if the file is invalid.
    async fn try_scan_file(&mut self, visit: impl FnMut(&SourceBatch))
    -> Result<bool, Self::Error>;

    /// Sets the `options` with which the file is read from now on. A large pipe keeps its first ones.
    fn set_options(&mut self, options: IngestOptions);

    /// Appends the rows and the hashes that `select` returns for each batch of the file.
    async fn append_file(
        &mut self,
        select: impl FnMut(SourceBatch) -> (RowBatch, Vec<u64>),
    ) -> Result<FileColumns, Self::Error>;

    /// Returns whether the first lines of the file, for any of `line_counts`, have exactly the bytes
    /// of the file of `earlier`.
    async fn starts_with_file(
        &mut self,
        earlier: &EarlierLoad,
        line_counts: Range<u64>,
    ) -> Result<bool, Self::Error>;
}

/// What the user has declared about a file.
pub struct Declarations<'a> {
    /// The name with which the load is stored.
    pub name: &'a str,
    /// The options with which the file is read.
    pub options: &'a IngestOptions,
    /// Whether `options.repeated_rows` comes from a saved mapping, and so is not about this file.
    pub is_action_saved: bool,
    /// The secret with which the file is read.
    pub key: FingerprintKey,
    /// Whether the user identifies the load by a `--load-id`, so that its content does not.
    pub has_load_id: bool,
    /// The file is taken to end before the new row that would exceed this number.
    pub max_added_row_count: usize,
}

impl Declarations<'_> {
    /// Whether every row is added, even those of an earlier file with which this one starts.
    pub fn keeps_every_row(&self) -> bool {
        self.has_load_id && self.keeps_equal_rows()
    }

    /// Whether rows are declared new even if they match rows whose source is unknown.
    fn is_independent(&self) -> bool {
        self.options.independent_source
            || self.options.repeated_rows == Some(RepeatedRows::Keep) && !self.is_action_saved
    }

    /// Whether a row is a repeat if it has stored values, whatever its timestamps are.
    fn skips_equal_rows(&self) -> bool {
        self.options.id_columns.is_empty()
            && match self.options.repeated_rows {
                Some(RepeatedRows::Skip) => !self.is_action_saved,
                action => action == Some(RepeatedRows::SkipEqual),
            }
    }

    /// Whether a row is a new record even if it equals a stored one in every column.
    fn keeps_equal_rows(&self) -> bool {
        self.options.repeated_rows == Some(RepeatedRows::Keep) && self.options.id_columns.is_empty()
    }
}

/// The result of [`append_new_rows`].
#[derive(Debug)]
pub struct AppendOutcome {
    /// The profile with which to commit the load.
    pub profile: FileProfile,
    /// The rows that were omitted.
    pub repeated: Option<Evidence>,
    /// A message for each kind of row that a declared action has decided.
    pub notices: Vec<String>,
    /// Whether the file has more than `max_added_row_count` new rows.
    pub is_truncated: bool,
}

/// The reason that a file was not appended.
#[derive(Debug)]
pub enum LoadError<E> {
    /// The file or the stored rows cannot be read or written.
    Access(E),
    /// The user has to decide, or to correct the file.
    Refused(Box<Refusal>),
    /// An index file cannot be read, even after it has been rebuilt.
    DamagedIndex(io::Error),
}

impl<E> From<E> for LoadError<E> {
    fn from(error: E) -> Self {
        Self::Access(error)
    }
}

/// Appends the new rows of a file to `load`. After an error, the caller must abort the load.
pub async fn append_new_rows<L: FileLoad>(
    load: &mut L,
    declarations: &Declarations<'_>,
) -> Result<AppendOutcome, LoadError<L::Error>> {
    let options = declarations.options;
    let selection = run_with_index(load, async |load, index| {
        let result = compare_file(load, index, declarations).await;
        load.set_options(options.clone());
        result
    });
    let Selection { is_omitted, extended_digests, repeated, notices, .. } = selection.await?;
    let repeated = match repeated {
        Some(summary) => Some(summary.describe(load).await?),
        None => None,
    };

    let (mut digests, mut key_hashes) = (RowDigests::default(), Vec::new());
    let mut is_omitted = is_omitted.into_iter();
    let (mut remaining_count, mut is_truncated) = (declarations.max_added_row_count, false);
    let appending = load.append_file(|batch| {
        key_hashes.extend_from_slice(&batch.key_hashes);
        let (mut file_digests, mut is_dropped) = (digests, Vec::new());
        file_digests.add_batch(&batch, |prefix_digests| {
            let is_repeated = is_omitted.next() == Some(true);
            is_truncated |= remaining_count == 0 && !is_repeated;
            is_dropped.push(is_repeated || is_truncated);
            if !is_truncated {
                digests = prefix_digests;
                remaining_count -= usize::from(!is_repeated);
            }
        });
        remove_rows(batch, &is_dropped)
    });
    let columns = appending.await?;
    check_unique_keys(load, key_hashes, &options.id_columns).await?;
    let profile = FileProfile::new(options.get_source(), &columns, digests, extended_digests);
    Ok(AppendOutcome { profile, repeated, notices, is_truncated })
}

/// Indexes the latest loads now, which the next [`append_new_rows`] would otherwise do.
pub async fn update_index<H: History>(history: &mut H) -> Result<(), LoadError<H::Error>> {
    run_with_index(history, async |_, _| Ok(())).await
}

/// Refuses the file of `load` unless it has the rows, in any order, of the `earlier` load with its
/// `--load-id`.
pub async fn check_reused_load_id<L: FileLoad>(
    load: &mut L,
    earlier: EarlierLoad,
) -> Result<(), LoadError<L::Error>> {
    let attributes = BTreeSet::from_iter(load.attributes().iter().map(|&(id, _)| id));
    let add_rows = |sum: &mut u64, rows: &RowBatch, stored_hashes: &[u64]| {
        let hashes = hash_rows(rows, &attributes).into_iter().zip(stored_hashes);
        *sum = hashes.map(|(hash, stored)| mix_bits(hash ^ stored)).fold(*sum, u64::wrapping_add);
    };
    let (mut digests, mut file_sum, mut stored_sum) = (RowDigests::default(), 0, 0);
    let version =
        earlier.profile.as_ref().map_or(FingerprintVersion::V2, |file| file.fingerprint_version);
    let scanning = load.scan_file(|batch| {
        digests.add_batch_in_version(batch, version, |_| {});
        add_rows(&mut file_sum, &batch.rows, get_stored_hashes(batch, version));
    });
    scanning.await?;
    // The fingerprints of release 0.1.0 cannot be computed again.
    let has_same_rows = |FileProfile { digests: stored, layout, .. }| {
        stored == digests || layout.is_legacy() && stored.values == digests.values
    };
    if earlier.profile.is_some_and(has_same_rows) {
        return Ok(());
    }
    let add_stored_rows = |rows, hashes: Vec<u64>| add_rows(&mut stored_sum, &rows, &hashes);
    load.scan_rows(earlier.rows, &attributes, add_stored_rows).await?;
    if file_sum != stored_sum {
        return Err(LoadError::Refused(Refusal::ReusedLoadId(earlier.name).into()));
    }
    Ok(())
}

/// Compares a new reading of a file with the load that stored the same bytes.
#[derive(Default)]
pub struct ReloadChecker(RowDigests);

impl ReloadChecker {
    /// Adds the next rows of the file.
    pub fn add_batch(&mut self, batch: &SourceBatch) {
        self.0.add_batch(batch, |_| {});
    }

    /// Refuses a reading that has values which the `stored` load lacks, and otherwise returns
    /// whether it has exactly the stored ones. `is_complete` is false if an error ended it.
    pub fn check_values(
        &self,
        stored: &FileProfile,
        columns: &FileColumns,
        is_complete: bool,
        attributes: &[(AttributeId, Attribute)],
    ) -> Result<bool, Refusal> {
        let new_names = stored.layout.list_missing_attributes(columns, attributes);
        if !new_names.is_empty() {
            return Err(Refusal::ReloadWithNewAttributes(new_names));
        }
        let is_equal = is_complete && self.0.values == stored.digests.values;
        // Release 0.1.0 read some spellings differently even with the same options.
        let is_comparable = is_complete
            && columns.filled_attributes == stored.layout.attributes
            && !stored.layout.is_legacy();
        if is_comparable && !is_equal { Err(Refusal::ReloadWithOtherValues) } else { Ok(is_equal) }
    }
}

/// Selects the rows of the file of `load`. Leaves the options of any earlier load set in it.
async fn compare_file<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
) -> Result<Selection, LoadError<L::Error>> {
    if declarations.keeps_every_row() {
        return Ok(Selection::default());
    }
    let selection = match index.list_layouts(declarations.options.get_source()).is_empty() {
        true => Selection::default(),
        false => select_rows(load, index, declarations).await?,
    };
    check_new_source(load, index, declarations, &selection).await?;
    Ok(selection)
}

/// Runs `operation` on an index of all loads. A damaged index is rebuilt from the rows.
async fn run_with_index<H: History, T>(
    history: &mut H,
    operation: impl AsyncFn(&mut H, &HistoryIndex) -> Result<T, LoadError<H::Error>>,
) -> Result<T, LoadError<H::Error>> {
    let stored_index = HistoryIndex::open(history).await?;
    let mut run_operation = async |mut index: HistoryIndex| {
        index.add_new_loads(history).await?;
        operation(history, &index).await
    };
    match run_operation(stored_index).await {
        Err(LoadError::DamagedIndex(_)) => run_operation(HistoryIndex::default()).await,
        result => result,
    }
}

/// Returns the hash that a load with fingerprints of `version` stores with each row of `batch`.
fn get_stored_hashes(batch: &SourceBatch, version: FingerprintVersion) -> &[u64] {
    if batch.key_hashes.is_empty() { batch.get_field_hashes(version) } else { &batch.key_hashes }
}

/// Returns the other rows of `batch`, and the hash to store with each.
fn remove_rows(batch: SourceBatch, is_omitted: &[bool]) -> (RowBatch, Vec<u64>) {
    let mut hashes = get_stored_hashes(&batch, FingerprintVersion::V2).to_vec();
    let mut rows = batch.rows;
    if is_omitted.contains(&true) {
        remove_items(&mut hashes, is_omitted);
        rows.row_count = hashes.len();
        rows.columns.values_mut().for_each(|column| match column {
            Column::Integers(values) => remove_items(values, is_omitted),
            Column::Texts { indexes, .. } => remove_items(indexes, is_omitted),
        });
    }
    (rows, hashes)
}

async fn check_unique_keys<L: FileLoad>(
    load: &mut L,
    mut key_hashes: Vec<u64>,
    id_columns: &[String],
) -> Result<(), LoadError<L::Error>> {
    key_hashes.par_sort_unstable();
    let groups = key_hashes.chunk_by(|left, right| left == right).filter(|group| group.len() > 1);
    let mut first_positions = Vec::from_iter(groups.map(|group| (group[0], None)));
    if first_positions.is_empty() {
        return Ok(());
    }
    let mut positions = None;
    let scanning = load.scan_file(|batch| {
        for (key_hash, &position) in batch.key_hashes.iter().zip(&batch.positions) {
            if positions.is_none()
                && let Ok(index) = first_positions.binary_search_by_key(key_hash, |entry| entry.0)
            {
                positions = first_positions[index].1.replace(position).zip(Some(position));
            }
        }
    });
    scanning.await?;
    let (first, second) = positions.expect("every scan of a file gives the same rows");
    let (id_columns, key_count) = (id_columns.into(), first_positions.len());
    Err(LoadError::Refused(Refusal::DuplicateKey { first, second, id_columns, key_count }.into()))
}
