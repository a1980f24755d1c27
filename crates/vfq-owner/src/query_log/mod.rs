//! The log of who asked what, for the site's data steward.
//!
//! Each request is written to the file `queries` before its reply is sent, unless the disk is slow:
//! clients would exclude an owner that waited for it. That file replaces `queries.old` when it
//! reaches half of the size limit. Records survive a crash of the owner at once, and one of the
//! operating system after the next periodic sync. While a write or a sync fails, the owner declines
//! requests, and keeps the unwritten entries.

mod buffer;
mod definition;
mod names;
mod queue;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, build_base_schema};
use vfq_core::encoding::{decode, serialize_bytes};
use vfq_core::ids::{AttributeId, MemberId, ViewId};
use vfq_core::row_scan::RowScan;
use vfq_core::scan::Scan;
use vfq_core::schema::Attribute;
use vfq_core::view::ViewDefinition;
use vfq_files::FileError;
use vfq_files::record_log::scan_records;
use vfq_protocol::proofs::{MissingReason, decode_items};
use vfq_protocol::rounds::expand_scan;

pub(crate) use self::buffer::{QueryBuffer, retry_failed_writes, sync_query_log};
pub use self::names::fetch_member_names;
pub(crate) use self::queue::WriteQueue;

/// In the log of an earlier release, stands for the analyst of a challenge.
pub const CHALLENGER: MemberId = MemberId(u32::MAX);

/// The name of the current file, and the start of the previous one's.
pub(crate) const FILE_NAME: &str = "queries";
const PREVIOUS_FILE_NAME: &str = "queries.old";

/// One logged request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedQuery {
    /// The owner's wall clock at the request.
    pub time_ms: u64,
    /// The member that asked, according to the coordinator, or [`CHALLENGER`](crate::CHALLENGER).
    pub analyst: MemberId,
    /// The version that the request named.
    pub version: u64,
    /// The requested cells of a view. Only earlier releases have logged those.
    pub scan: Option<Scan>,
    /// The view that `scan` reads, if the owner knew it.
    pub view: Option<Arc<LoggedView>>,
    /// The requested scan with the attributes that it reads, unless it was malformed.
    pub row_scan: Option<(RowScan, BTreeMap<AttributeId, Attribute>)>,
    /// The reason that the owner sent no proof.
    pub refusal: Option<MissingReason>,
}

/// A view's definition, in the log of an earlier release.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedView {
    /// The definition.
    pub definition: ViewDefinition,
    /// The attributes that `definition` reads.
    pub attributes: BTreeMap<AttributeId, Attribute>,
}

#[derive(Serialize, Deserialize)]
struct LogRecord<'a> {
    /// Empty, except in the records of earlier releases.
    new_views: Vec<(ViewId, LoggedView)>,
    /// Concatenated [`LogEntry`] values.
    #[serde(borrow, with = "serde_bytes")]
    entries: &'a [u8],
    /// The number of requests since the previous record that are in none.
    dropped_count: u64,
}

/// Follows a [`LogRecord`] unless it is empty: announced attributes that its row scans read.
type NewAttributes = Vec<(AttributeId, Attribute)>;

#[derive(Serialize, Deserialize)]
struct LogEntry<'a> {
    time_ms: u64,
    #[serde(borrow)]
    request: Request<'a>,
    outcome: LoggedOutcome,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request<'a> {
    analyst: MemberId,
    version: u64,
    #[serde(serialize_with = "serialize_bytes")]
    scan: &'a [u8],
}

/// Only earlier releases have written the first two variants, for the scans of views.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum LoggedOutcome {
    Proved,
    ProofRefused(MissingReason),
    RowScan(Option<MissingReason>),
    CompressedRowScan(Option<MissingReason>),
}

/// Passes the logged requests to `visit`, oldest first, until it fails. Returns the number of
/// requests that the owner could not log.
pub fn read_query_log(
    data_directory: &Path,
    mut visit: impl FnMut(LoggedQuery) -> std::io::Result<()>,
) -> std::io::Result<u64> {
    let mut views = BTreeMap::new();
    let mut attributes = BTreeMap::from_iter((0..).map(AttributeId).zip(build_base_schema()));
    let (mut dropped_count, mut visit_result) = (0, Ok(()));
    for path in [PREVIOUS_FILE_NAME, FILE_NAME].map(|name| data_directory.join(name)) {
        let read_record = |_, payload: &[u8]| {
            let (record, new_attributes) = (decode::<(LogRecord, NewAttributes)>(payload))
                .or_else(|_| decode(payload).map(|record| (record, Vec::new())))
                .map_err(|error| FileError::invalid(&path, error))?;
            attributes.extend(new_attributes);
            views.extend(record.new_views.into_iter().map(|(id, view)| (id, Arc::new(view))));
            dropped_count += record.dropped_count;
            if visit_result.is_ok() {
                visit_result = decode_entries(record.entries)
                    .try_for_each(|entry| visit(entry.to_query(&views, &attributes)));
            }
            Ok(())
        };
        scan_records(&path, read_record).map_err(std::io::Error::other)?;
    }
    visit_result.map(|()| dropped_count)
}

impl LogEntry<'_> {
    fn to_query(
        &self,
        views: &BTreeMap<ViewId, Arc<LoggedView>>,
        attributes: &BTreeMap<AttributeId, Attribute>,
    ) -> LoggedQuery {
        let Request { analyst, version, scan: bytes } = self.request;
        let (scan, row_scan, refusal): (Option<Scan>, Option<RowScan>, _) = match self.outcome {
            LoggedOutcome::Proved => (decode(bytes).ok(), None, None),
            LoggedOutcome::ProofRefused(reason) => (decode(bytes).ok(), None, Some(reason)),
            LoggedOutcome::RowScan(refusal) => (None, decode(bytes).ok(), refusal),
            LoggedOutcome::CompressedRowScan(refusal) => {
                let mut expanded_bytes = Vec::new();
                expand_scan(bytes, &mut expanded_bytes);
                (None, decode(&expanded_bytes).ok(), refusal)
            }
        };
        let view = scan.as_ref().and_then(|scan| views.get(&scan.view)).cloned();
        let row_scan = row_scan.and_then(|scan| {
            let used = scan.attributes().into_iter();
            let used = used.map(|id| Some((id, attributes.get(&id)?.clone())));
            Some((scan, used.collect::<Option<_>>()?))
        });
        LoggedQuery { time_ms: self.time_ms, analyst, version, scan, view, row_scan, refusal }
    }
}

/// Adds the announced attributes that `scan` reads to `attributes`.
pub(crate) fn add_announced_attributes(scan: &RowScan, attributes: &mut BTreeSet<AttributeId>) {
    scan.visit_attributes(|id| {
        attributes.extend((id.index() >= BASE_ATTRIBUTE_COUNT).then_some(id))
    });
}

fn decode_entries(entries: &[u8]) -> impl Iterator<Item = LogEntry<'_>> {
    decode_items(entries).map_while(Result::ok)
}
