//! The loads of earlier releases. Their rows have no key, and their fingerprints are never read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_files::record_log::Extent;

use super::block::Block;
use super::{LoadHeader, LoadKind, LoadRecord, LoadRole, RowRecord, Source};
use crate::load::LoadId;
use crate::position::Position;
use crate::row_log::RowLogRange;

const SUMMARY_MAGIC: &[u8] = b"vfq-source";

#[derive(Serialize, Deserialize)]
pub struct LegacyLoad {
    id: LoadId,
    name: String,
    /// Describes the file. Empty if the rows came from none.
    #[serde(with = "serde_bytes")]
    summary: Vec<u8>,
    secret_fingerprint: u64,
    row_log: RowLogRange,
    moved_from: Option<u64>,
    blocks: Vec<LegacyBlock>,
}

#[derive(Serialize, Deserialize)]
struct LegacyBlock {
    row_count: u32,
    columns: Vec<(AttributeId, Extent)>,
    fingerprints: Option<Extent>,
}

#[derive(Serialize, Deserialize)]
pub struct CheckedLoad {
    load: LegacyLoad,
    column_digest: u64,
    reset_count: Option<u32>,
}

/// A load that added no row, and used no identity.
#[derive(Serialize, Deserialize)]
pub struct EmptyLoad {
    id: LoadId,
    name: String,
    row_index: u64,
}

/// A load that added no row, because earlier loads had all rows of its file.
#[derive(Serialize, Deserialize)]
pub struct RepeatedLoad {
    load: EmptyLoad,
    #[serde(with = "serde_bytes")]
    summary: Vec<u8>,
    row_log_root: Hash,
}

/// What only replaying the records of an earlier release needs.
#[derive(Default)]
pub struct LegacyFields {
    pub is_legacy: bool,
    /// The first row index of an earlier record of the load, if a reset has renumbered it.
    pub moved_from: Option<u64>,
    /// The `column_digest` covers these too.
    pub fingerprints: Vec<Extent>,
}

/// The meaning of a load's fingerprints.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it is decoded only to reach the next field")]
enum FingerprintKind {
    FieldsV1(u64),
    Key(u64),
    Legacy,
    LegacyIdentifiers(u64),
    Fields(u64),
}

impl RowRecord<'_> {
    /// Returns the valid load that the record completes, or else the record.
    #[expect(clippy::result_large_err, reason = "a load is larger than any other record")]
    pub fn into_load(self) -> Result<LoadRecord, Option<Self>> {
        let load = match self {
            Self::Load(load) => *load,
            Self::LegacyLoad(load) => load.convert(),
            Self::LegacyCheckedLoad(load) => load.convert(LoadRole::Original),
            Self::LegacyReplacement(load) => load.convert(LoadRole::Replacement),
            Self::LegacyUnverifiedReplacement(load) => {
                load.convert(LoadRole::UnverifiedReplacement)
            }
            Self::LegacyEmptyLoad(load) => load.convert(&[]),
            Self::LegacyRepeatedLoad(repeated) => repeated.load.convert(&repeated.summary),
            other => return Err(Some(other)),
        };
        if load.is_valid() { Ok(load) } else { Err(None) }
    }
}

impl LegacyLoad {
    fn convert(self) -> LoadRecord {
        let Self { id, name, summary, secret_fingerprint, row_log, moved_from, blocks } = self;
        let mut header = build_header(id, name, &summary);
        if let LoadKind::Legacy { input_count, .. } = header.kind {
            // The rows that it omitted may be the ones that were lost.
            let row_count = row_log.rows().end.saturating_sub(row_log.rows().start);
            header.has_identity = moved_from.is_none() || input_count <= row_count;
        }
        let fingerprints = blocks.iter().filter_map(|block| block.fingerprints).collect();
        let blocks = blocks.into_iter().map(|LegacyBlock { row_count, columns, .. }| Block {
            row_count,
            columns,
            erased_leaves: None,
        });
        LoadRecord {
            secret_fingerprint: Some(secret_fingerprint),
            row_log,
            blocks: blocks.collect(),
            column_digest: None,
            legacy: LegacyFields { is_legacy: true, moved_from, fingerprints },
            ..LoadRecord::new(header, Position::default())
        }
    }
}

impl CheckedLoad {
    fn convert(self, role: LoadRole) -> LoadRecord {
        let Self { load, column_digest, reset_count } = self;
        LoadRecord { role, reset_count, column_digest: Some(column_digest), ..load.convert() }
    }
}

impl EmptyLoad {
    fn convert(self, summary: &[u8]) -> LoadRecord {
        let mut header = build_header(self.id, self.name, summary);
        header.has_identity = !summary.is_empty();
        let mut load = LoadRecord::new(header, Position::from_appended_count(self.row_index));
        load.legacy.is_legacy = true;
        load
    }
}

fn build_header(id: LoadId, name: String, summary: &[u8]) -> LoadHeader {
    if summary.is_empty() {
        return LoadHeader::new(id, name, Source::Detached, LoadKind::Direct);
    }
    let (source, input_count, version) =
        decode_summary(summary).unwrap_or((Source::Unassigned, 0, 0));
    let kind = LoadKind::Legacy { input_count, has_current_spelling: version >= 6 };
    LoadHeader::new(id, name, source, kind)
}

/// Returns the source, the number of rows of the file, and the version of the summary.
fn decode_summary(summary: &[u8]) -> Option<(Source, u64, u16)> {
    type Attributes = BTreeSet<AttributeId>;
    let (version, fields) = summary.strip_prefix(SUMMARY_MAGIC)?.split_first_chunk()?;
    match u16::from_le_bytes(*version) {
        4 => {
            let (_, row_count): (Attributes, u64) = postcard::from_bytes(fields).ok()?;
            Some((Source::Unassigned, row_count, 4))
        }
        version @ (5 | 6) => {
            let (source, _, _, row_count): (String, Attributes, FingerprintKind, u64) =
                postcard::from_bytes(fields).ok()?;
            Some((Source::Named(source), row_count, version))
        }
        _ => None,
    }
}
