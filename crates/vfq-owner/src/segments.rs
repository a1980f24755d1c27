//! The sealed segments of an owner's rows: those of a commitment, and those of the next one.
//!
//! A segment is a function of its rows and the row secret. So the stored ones are only a cache,
//! which is checked against a signed commitment before each use, and rebuilt if it fails. A new
//! segment is never taken from the cache, because its range may once have held other rows.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use vfq_core::root::RowCommitment;
use vfq_core::schema::Attribute;
use vfq_files::FileError;
use vfq_row_proof::{
    CommittedRows, Layout, MIN_SORTED_ROW_COUNT, ProveError, SealedSegment, SegmentSource,
    SegmentSummary, seal_segment,
};

use crate::context::Context;
use crate::error::OwnerError;
use crate::limits::check_space_for_rows;
use crate::storage::segment_file::{open_segment_file, remove_segment_files, write_segment_file};

/// The segments that are too small for a file, by their rows.
pub type SmallSegments = Mutex<HashMap<Range<u64>, Arc<SealedSegment>>>;

/// Access to an owner's segments for the duration of one blocking job.
#[derive(Clone, Copy)]
pub struct SegmentStore<'a> {
    pub context: &'a Context,
    pub schema: &'a [Attribute],
    /// Fails the job at its next seal or read.
    pub cancellation: &'a CancellationToken,
}

struct OpenSegment<'a> {
    summary: SegmentSummary,
    bytes: Option<Arc<dyn SegmentSource>>,
    /// Whether this job has sealed the segment.
    is_fresh: bool,
    cancellation: &'a CancellationToken,
}

impl<'a> SegmentStore<'a> {
    /// Returns a store whose job ends when the owner stops.
    pub fn new(context: &'a Context, schema: &'a [Attribute]) -> Self {
        Self { context, schema, cancellation: &context.cancellation }
    }

    /// Returns the layout of `commitment`.
    pub fn read_layout(self, commitment: &RowCommitment) -> Result<Layout, OwnerError> {
        self.read_segments(commitment, 0..0, |rows| Ok(rows.layout.clone()))
    }

    /// Calls `read` on the segments of `commitment`, of which it may read those with indexes in
    /// `read_indexes`. Repeats the call after sealing any segment that it finds corrupt.
    pub fn read_segments<T>(
        self,
        commitment: &RowCommitment,
        read_indexes: Range<usize>,
        read: impl Fn(CommittedRows) -> Result<T, ProveError>,
    ) -> Result<T, OwnerError> {
        let ranges = commitment.list_ranges();
        let cached = ranges.iter().enumerate().map(|(index, rows)| {
            self.open_cached(rows)
                .filter(|segment| segment.bytes.is_some() || !read_indexes.contains(&index))
        });
        let mut segments: Vec<_> = cached.collect();
        loop {
            for (segment, rows) in segments.iter_mut().zip(&ranges) {
                if segment.is_none() {
                    *segment = Some(self.seal_and_store(rows)?);
                }
            }
            let layout = Layout {
                segments: segments
                    .iter()
                    .flatten()
                    .map(|segment| segment.summary.clone())
                    .collect(),
            };
            let sources = Vec::from_iter(
                segments.iter().flatten().map(|segment| segment as &dyn SegmentSource),
            );
            let is_committed = layout.compute_commitment() == commitment.hash;
            let corrupt_digest = match is_committed
                .then(|| read(CommittedRows { layout: &layout, sources: &sources }))
            {
                Some(Err(ProveError::CorruptSegment { digest })) => Some(digest),
                Some(result) => return result.map_err(|error| self.convert_error(error)),
                None => None,
            };
            let is_suspect = |segment: &mut OpenSegment| {
                !segment.is_fresh
                    && corrupt_digest.is_none_or(|digest| digest == segment.summary.digest)
            };
            let suspect_count =
                segments.iter_mut().filter_map(|segment| segment.take_if(is_suspect)).count();
            if suspect_count == 0 {
                return Err(OwnerError::RowCommitmentMismatch);
            }
            tracing::warn!(
                suspect_count,
                "stored segments are damaged or stale; sealing them again"
            );
        }
    }

    /// Seals and stores the segments of `ranges`, one at a time: each takes up to 400 MB.
    pub fn add_segments(self, ranges: &[Range<u64>]) -> Result<Vec<SegmentSummary>, OwnerError> {
        ranges.iter().map(|rows| Ok(self.seal_and_store(rows)?.summary)).collect()
    }

    /// Seals `rows` without storing the result.
    pub fn seal_rows(self, rows: &Range<u64>) -> Result<Arc<SealedSegment>, OwnerError> {
        if self.cancellation.is_cancelled() {
            return Err(OwnerError::Stopped);
        }
        let stored_rows = self.context.access_rows(|store| store.select_rows(rows.clone()));
        Ok(Arc::new(seal_segment(
            &self.context.identity.blinding_key,
            self.schema,
            &stored_rows,
            rows.clone(),
        )?))
    }

    /// Caches `segment`, which holds `rows`. A failure only makes later jobs seal it again.
    pub fn store_segment(self, rows: &Range<u64>, segment: &Arc<SealedSegment>) {
        let Context { config, options, small_segments, .. } = self.context;
        if is_small(rows) {
            small_segments.lock().insert(rows.clone(), segment.clone());
            return;
        }
        let write_file = |stores_bytes| {
            let (directory, content) =
                (&config.data_directory, (&segment.summary, &segment.bytes[..]));
            write_segment_file(&*options.disk, directory, rows, content, stores_bytes)
                .map_err(FileError::with_path(directory))
        };
        if options.stores_segments {
            let result = check_space_for_rows(config, segment.bytes.len() as u64);
            let Err(error) = result.and_then(|()| Ok(write_file(true)?)) else { return };
            tracing::warn!(%error, ?rows, "cannot store a segment, so each row proof seals it again");
        }
        write_file(false).unwrap_or_else(|error| self.context.report_error(error));
    }

    fn seal_and_store(self, rows: &Range<u64>) -> Result<OpenSegment<'a>, OwnerError> {
        let sealed = self.seal_rows(rows)?;
        self.store_segment(rows, &sealed);
        let (summary, cancellation) = (sealed.summary.clone(), self.cancellation);
        Ok(OpenSegment { summary, bytes: Some(sealed), is_fresh: true, cancellation })
    }

    fn open_cached(self, rows: &Range<u64>) -> Option<OpenSegment<'a>> {
        let (summary, bytes): (_, Option<Arc<dyn SegmentSource>>) = if is_small(rows) {
            let sealed = self.context.small_segments.lock().get(rows)?.clone();
            (sealed.summary.clone(), Some(sealed))
        } else {
            let (summary, file) = open_segment_file(&self.context.config.data_directory, rows)?;
            (summary, file.map(|file| Arc::new(file) as _))
        };
        Some(OpenSegment { summary, bytes, is_fresh: false, cancellation: self.cancellation })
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

/// Drops the cached segments that `commitment` does not hold.
pub fn remove_other_segments(
    context: &Context,
    commitment: &RowCommitment,
) -> Result<(), FileError> {
    let (ranges, directory) = (commitment.list_ranges(), &context.config.data_directory);
    context.small_segments.lock().retain(|rows, _| ranges.contains(rows));
    remove_segment_files(&*context.options.disk, directory, &ranges)
        .map_err(FileError::with_path(directory))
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

fn is_small(rows: &Range<u64>) -> bool {
    rows.end - rows.start < MIN_SORTED_ROW_COUNT
}
