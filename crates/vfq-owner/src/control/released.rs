//! The protocol versions of earlier releases, whose `vfq owner ingest` may restore missing rows.
//!
//! Each release reads some files differently, and skips other rows as repeats, so only the program
//! that loaded a file is sure to reproduce its rows. Its requests are a subset of today's, and only
//! some responses differ.

use serde_bytes::ByteBuf;

use vfq_store::{LoadDescription, LoadStart, RowLoss, StoredLoad};

use super::server::encode_success;
use super::{PROTOCOL_VERSION, Request};
use crate::error::OwnerError;
use crate::status::{Publication, Status};

/// The protocol version of a client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientVersion {
    /// Release 0.1.0.
    V3,
    /// Commit `d04b6dd`.
    V4,
    Current,
}

/// A [`LoadDescription`] with the fields that a client knows.
#[derive(serde::Serialize)]
#[serde(untagged)]
pub enum VersionedLoad {
    V3(StoredLoad, String, ByteBuf),
    V4(StoredLoad, String, ByteBuf, u64),
    Current(LoadDescription),
}

impl ClientVersion {
    pub fn from_byte(byte: u8) -> Result<Self, OwnerError> {
        match byte {
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            PROTOCOL_VERSION => Ok(Self::Current),
            _ => Err(report_other_version()),
        }
    }

    /// Refuses an earlier release unless rows are missing, or it waits for the load that has
    /// restored the last ones.
    pub(super) fn check_request(
        self,
        request: &Request,
        loss: Option<&RowLoss>,
    ) -> Result<(), OwnerError> {
        let is_allowed = self == Self::Current
            || match request {
                Request::WaitUntilPublished(_) => true,
                Request::Announce(_) => false,
                _ => matches!(loss, Some(RowLoss::Missing { .. })),
            };
        if is_allowed { Ok(()) } else { Err(report_other_version()) }
    }

    pub fn convert_load(self, load: LoadDescription) -> VersionedLoad {
        match self {
            Self::V3 => VersionedLoad::V3(load.stored, load.name, filter_summary(load.summary, 4)),
            Self::V4 => {
                let summary = filter_summary(load.summary, 5);
                VersionedLoad::V4(load.stored, load.name, summary, load.history_digest)
            }
            Self::Current => VersionedLoad::Current(load),
        }
    }

    pub fn encode_duplicate(self, load: LoadDescription) -> Vec<u8> {
        match self {
            Self::V3 | Self::V4 => encode_success(LoadStart::<(), _>::Duplicate(load.stored)),
            Self::Current => encode_success(LoadStart::<()>::Duplicate(load)),
        }
    }

    pub fn encode_status(self, status: &Status) -> Vec<u8> {
        let fields_v3 = (
            (status.owner_id, status.is_ready, &status.registry_status, status.version),
            (status.committed_row_count, status.stored_row_count, &status.row_loss),
            (0, 0, [(); 0].as_slice()),
            (status.retained_version_count, &status.coordinators, &status.last_error),
        );
        match self {
            Self::V3 => encode_success(fields_v3),
            Self::V4 => encode_success((fields_v3, &status.publication_error)),
            Self::Current => encode_success(status),
        }
    }

    pub fn encode_publication(self, mut publication: Publication) -> Vec<u8> {
        // Release 0.1.0 cannot decode these fields. It prints three numbers, and verifies nothing.
        if self == Self::V3 {
            publication.update.root.body.row_commitment = None;
            publication.receipt.checkpoint.key_set.body.epoch = Default::default();
        }
        encode_success(publication)
    }
}

/// Omits a file's profile above `max_version`, on which an earlier release would fail. It then
/// compares no rows with that load, and the logged root still decides whether its own are right.
fn filter_summary(summary: Vec<u8>, max_version: u16) -> ByteBuf {
    let version = summary.strip_prefix(b"vfq-source").and_then(<[u8]>::first_chunk);
    match version.is_some_and(|&version| u16::from_le_bytes(version) > max_version) {
        true => ByteBuf::new(),
        false => summary.into(),
    }
}

fn report_other_version() -> OwnerError {
    OwnerError::InvalidInput(format!(
        "the running owner expects control protocol version {PROTOCOL_VERSION}; use the same \
         release of vfq for both, except to reload committed rows that are missing"
    ))
}
