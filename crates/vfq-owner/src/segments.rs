//! The encoded segments of an owner's rows and retractions.
//!
//! A segment is a function of its rows and the row secret. So the stored ones are only a cache,
//! which is checked against a signed commitment before each use, and rebuilt if it fails. A new
//! segment is never taken from the cache, because its location may once have held other rows.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use vfq_core::schema::Attribute;
use vfq_files::{FileError, create_private_directory};
use vfq_row_proof::{
    CommittedRows, EncodedSegment, Layout, ListKind, Lists, MIN_SORTED_ROW_COUNT, ProveError,
    SegmentLocation, SegmentSource, SegmentSummary,
};

use crate::commitment::{Commitment, PurgedRows};
use crate::context::Context;
use crate::error::OwnerError;
use crate::limits::{check_space_for_rows, compute_share, measure_directory};
use crate::storage::segment_file::{open_segment_file, remove_segment_files, write_segment_file};

const PIN_DIRECTORY_PREFIX: &str = "pinned-segments-";

type MemorySegments = HashMap<SegmentLocation, Arc<EncodedSegment>>;

/// The part of the cache that is in memory.
#[derive(Default)]
pub struct SegmentCache {
    /// The segments without a file: small ones, and those of retractions.
    segments: MemorySegments,
    /// The longest [`PurgedRows::purged_rows`] so far, whose sort would cost each proof milliseconds.
    purged_rows: Arc<[u64]>,
    /// The new segments of the rewrite in progress, which no commitment has yet.
    pub reserved: Vec<SegmentLocation>,
}

/// The segments of a pinned version that the current one lacks. They are apart because one location
/// can have different segments in the two. Dropping the value deletes them.
pub struct PinnedSegments {
    directory: PathBuf,
    segments: Mutex<MemorySegments>,
}

/// Access to an owner's segments for the duration of one blocking job.
#[derive(Clone, Copy)]
pub struct SegmentStore<'a> {
    pub context: &'a Context,
    pub schema: &'a [Attribute],
    /// Fails the job at its next encoding or read.
    pub cancellation: &'a CancellationToken,
    /// Receives every segment that the job encodes, and is searched first.
    pub pin: Option<&'a PinnedSegments>,
}

/// A segment with its bytes, unless the job does not read those.
pub struct OpenSegment<'a> {
    pub summary: SegmentSummary,
    bytes: Option<Arc<dyn SegmentSource>>,
    /// Whether this job has encoded the segment.
    is_fresh: bool,
    cancellation: &'a CancellationToken,
}

impl PinnedSegments {
    pub fn create(context: &Context) -> Result<Self, FileError> {
        let name = format!("{PIN_DIRECTORY_PREFIX}{:x}", rand::random::<u64>());
        let directory = context.config.data_directory.join(name);
        create_private_directory(&directory)?;
        Ok(Self { directory, segments: Mutex::default() })
    }

    /// Deletes what an earlier process has left, which no erasure would reach.
    pub fn remove_all(context: &Context) -> Result<(), FileError> {
        let directory = &context.config.data_directory;
        let remove_entry = |entry: io::Result<fs::DirEntry>| match entry? {
            entry if entry.file_name().to_string_lossy().starts_with(PIN_DIRECTORY_PREFIX) => {
                fs::remove_dir_all(entry.path())
            }
            _ => Ok(()),
        };
        let result =
            fs::read_dir(directory).and_then(|mut entries| entries.try_for_each(remove_entry));
        result.map_err(FileError::with_path(directory))
    }

    /// Returns the size in memory, and that on disk.
    pub fn measure_bytes(&self) -> (u64, u64) {
        let memory_bytes = self.segments.lock().values().map(|it| it.bytes.len() as u64).sum();
        (memory_bytes, measure_directory(&self.directory).unwrap_or(0))
    }
}

impl Drop for PinnedSegments {
    fn drop(&mut self) {
        // The next start repeats a failed deletion.
        let _ = fs::remove_dir_all(&self.directory);
    }
}

impl<'a> SegmentStore<'a> {
    /// Returns a store whose job ends when the owner stops.
    pub fn new(context: &'a Context, schema: &'a [Attribute]) -> Self {
        Self { context, schema, cancellation: &context.cancellation, pin: None }
    }

    /// Returns the layouts of `commitment`.
    pub fn read_layouts(self, commitment: &Commitment) -> Result<Lists<Layout>, OwnerError> {
        self.read_segments(
            commitment,
            |_, _| false,
            |lists| Ok(lists.map(|rows| rows.layout.clone())),
        )
    }

    /// Calls `read` on the segments of `commitment`, of which it may read those whose list and
    /// index satisfy `is_read`. Repeats the call after encoding any segment that it finds corrupt.
    pub fn read_segments<T>(
        self,
        commitment: &Commitment,
        is_read: impl Fn(ListKind, usize) -> bool,
        read: impl Fn(Lists<CommittedRows>) -> Result<T, ProveError>,
    ) -> Result<T, OwnerError> {
        let rows = select_rows(self.context, commitment.purged_count);
        if !rows.rows.get_position().covers(commitment.get_position()) {
            return Err(OwnerError::RowCommitmentMismatch);
        }
        let locations = rows.locate_commitment(commitment);
        let mut segments =
            locations.map(|locations| {
                Vec::from_iter(locations.iter().enumerate().map(|(index, location)| {
                    self.open_cached(location, is_read(location.list, index))
                }))
            });
        loop {
            let slots = segments.rows.iter_mut().chain(&mut segments.retractions);
            for (slot, location) in slots.zip(locations.rows.iter().chain(&locations.retractions)) {
                if slot.is_none() {
                    *slot = Some(self.encode_and_store(&rows, location)?);
                }
            }
            let layouts = segments.map(|segments| Layout {
                segments: segments
                    .iter()
                    .flatten()
                    .map(|segment| segment.summary.clone())
                    .collect(),
            });
            let sources = segments.map(|segments| {
                Vec::from_iter(
                    segments.iter().flatten().map(|segment| segment as &dyn SegmentSource),
                )
            });
            let [rows, retractions] = [ListKind::Rows, ListKind::Retractions]
                .map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
            let is_committed = layouts.compute_commitment() == commitment.get_hash();
            let corrupt_digest = match is_committed.then(|| read(Lists { rows, retractions })) {
                Some(Err(ProveError::CorruptSegment { digest })) => Some(digest),
                Some(result) => return result.map_err(|error| self.convert_error(error)),
                None => None,
            };
            let is_suspect = |segment: &mut OpenSegment| {
                !segment.is_fresh
                    && corrupt_digest.is_none_or(|digest| digest == segment.summary.digest)
            };
            let slots = segments.rows.iter_mut().chain(&mut segments.retractions);
            let suspect_count = slots.filter_map(|slot| slot.take_if(is_suspect)).count();
            if suspect_count == 0 {
                return Err(OwnerError::RowCommitmentMismatch);
            }
            if self.pin.is_none() {
                tracing::warn!(
                    suspect_count,
                    "stored segments are damaged or stale; encoding them again"
                );
            }
        }
    }

    /// Encodes and stores the segments at `locations`, one at a time: each takes up to 400 MB.
    pub fn add_segments(
        self,
        rows: &PurgedRows,
        locations: &[SegmentLocation],
    ) -> Result<Vec<SegmentSummary>, OwnerError> {
        locations
            .iter()
            .map(|location| Ok(self.encode_and_store(rows, location)?.summary))
            .collect()
    }

    /// Opens the segment with `summary` that [`Self::add_segments`] has encoded at `location`.
    pub fn open_added_segment(
        self,
        rows: &PurgedRows,
        location: &SegmentLocation,
        summary: &SegmentSummary,
    ) -> Result<OpenSegment<'a>, OwnerError> {
        let cached = self.open_cached(location, true).filter(|segment| segment.summary == *summary);
        cached.map_or_else(|| self.encode_and_store(rows, location), Ok)
    }

    fn encode_and_store(
        self,
        rows: &PurgedRows,
        location: &SegmentLocation,
    ) -> Result<OpenSegment<'a>, OwnerError> {
        if self.cancellation.is_cancelled() {
            return Err(OwnerError::Stopped);
        }
        let encoded = Arc::new(rows.encode_segment(
            &self.context.identity.blinding_key,
            self.schema,
            location,
        )?);
        if !has_file(location) {
            match self.pin {
                Some(pin) => pin.segments.lock().insert(location.clone(), encoded.clone()),
                None => self
                    .context
                    .segment_cache
                    .lock()
                    .segments
                    .insert(location.clone(), encoded.clone()),
            };
        } else if self.pin.is_some()
            || rows.get_purged_count() >= self.context.access_rows(|store| store.get_erased_count())
        {
            // Otherwise the file would bring back values that were erased during the encoding.
            // A pin's files are deleted with it.
            self.write_file(location, &encoded);
        }
        let (summary, cancellation) = (encoded.summary.clone(), self.cancellation);
        Ok(OpenSegment { summary, bytes: Some(encoded), is_fresh: true, cancellation })
    }

    /// A failure only makes later jobs encode `segment` again.
    fn write_file(self, location: &SegmentLocation, segment: &EncodedSegment) {
        let Context { config, options, .. } = self.context;
        let write_file = |stores_bytes| {
            let (directory, content) =
                (self.get_directory(), (&segment.summary, &segment.bytes[..]));
            write_segment_file(&*options.disk, directory, location, content, stores_bytes)
                .map_err(FileError::with_path(directory))
        };
        if options.stores_segments {
            // The segments of pins leave room for loads.
            let reserve_bytes = self.pin.and(config.limits.disk_bytes).map_or(0, compute_share);
            let result = check_space_for_rows(config, segment.bytes.len() as u64 + reserve_bytes);
            let Err(error) = result.and_then(|()| Ok(write_file(true)?)) else { return };
            let rows = &location.indexes;
            tracing::warn!(%error, ?rows, "cannot store a segment, so each row proof encodes it again");
        }
        write_file(false).unwrap_or_else(|error| self.context.report_error(error));
    }

    fn get_directory(self) -> &'a Path {
        self.pin.map_or(&self.context.config.data_directory, |pin| &pin.directory)
    }

    fn open_cached(self, location: &SegmentLocation, needs_bytes: bool) -> Option<OpenSegment<'a>> {
        let open_current =
            || self.pin.and_then(|_| Self { pin: None, ..self }.open_own(location, needs_bytes));
        self.open_own(location, needs_bytes).or_else(open_current)
    }

    fn open_own(self, location: &SegmentLocation, needs_bytes: bool) -> Option<OpenSegment<'a>> {
        let (summary, bytes): (_, Option<Arc<dyn SegmentSource>>) = if has_file(location) {
            let (summary, file) = open_segment_file(self.get_directory(), location)?;
            (summary, file.map(|file| Arc::new(file) as _))
        } else {
            let encoded = match self.pin {
                Some(pin) => pin.segments.lock().get(location)?.clone(),
                None => self.context.segment_cache.lock().segments.get(location)?.clone(),
            };
            (encoded.summary.clone(), Some(encoded))
        };
        let cancellation = self.cancellation;
        (bytes.is_some() || !needs_bytes).then_some(OpenSegment {
            summary,
            bytes,
            is_fresh: false,
            cancellation,
        })
    }

    fn convert_error(self, error: ProveError) -> OwnerError {
        if self.cancellation.is_cancelled() { OwnerError::Stopped } else { error.into() }
    }
}

impl SegmentSource for OpenSegment<'_> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let bytes = self.bytes.as_ref().filter(|_| !self.cancellation.is_cancelled());
        bytes.ok_or(io::ErrorKind::Interrupted)?.read_exact_at(buffer, offset)
    }
}

/// Returns the stored rows without those of the first `purged_count` retractions.
pub fn select_rows(context: &Context, purged_count: u64) -> PurgedRows {
    let rows = context.access_rows(|store| store.create_snapshot());
    let purged_rows = context.segment_cache.lock().purged_rows.clone();
    if purged_rows.len() as u64 == purged_count {
        return PurgedRows { rows, purged_rows };
    }
    let rows = PurgedRows::new(rows, purged_count);
    if rows.purged_rows.len() > purged_rows.len() {
        context.segment_cache.lock().purged_rows = rows.purged_rows.clone();
    }
    rows
}

/// Drops the cached segments that neither `commitment` nor the rewrite in progress holds.
pub fn remove_other_segments(context: &Context, commitment: &Commitment) -> Result<(), FileError> {
    let Lists { mut rows, retractions } =
        select_rows(context, commitment.purged_count).locate_commitment(commitment);
    let mut cache = context.segment_cache.lock();
    rows.extend(retractions.into_iter().chain(cache.reserved.iter().cloned()));
    cache.segments.retain(|location, _| rows.contains(location));
    drop(cache);
    remove_files_except(context, &rows)
}

/// Drops all that the cache has derived from retractions, of which the row store has confirmed the
/// first `confirmed_count`. Then only the stored ones can reproduce `commitment`.
pub fn evict_retractions(
    context: &Context,
    commitment: &Commitment,
    confirmed_count: u64,
) -> Result<(), FileError> {
    *context.segment_cache.lock() = SegmentCache::default();
    match commitment.purged_count > confirmed_count {
        true => remove_files_except(context, &[]),
        false => Ok(()),
    }
}

impl From<ProveError> for OwnerError {
    fn from(error: ProveError) -> Self {
        match error {
            ProveError::Io(error) => error
                .downcast::<FileError>()
                .map_or_else(|error| Self::Io(error.to_string()), Self::from),
            _ => Self::InvalidInput(error.to_string()),
        }
    }
}

fn remove_files_except(context: &Context, kept: &[SegmentLocation]) -> Result<(), FileError> {
    let directory = &context.config.data_directory;
    remove_segment_files(
        &*context.options.disk,
        directory,
        kept.iter().filter(|location| has_file(location)),
    )
    .map_err(FileError::with_path(directory))
}

fn has_file(location: &SegmentLocation) -> bool {
    location.list == ListKind::Rows && location.row_count >= MIN_SORTED_ROW_COUNT
}
