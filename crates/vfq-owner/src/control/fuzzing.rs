//! The control socket's part of [`crate::fuzzing`].

use std::sync::LazyLock;
use std::time::Duration;

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, build_base_schema};
use vfq_core::encoding::encode;
use vfq_core::ids::OwnerId;
use vfq_replica::testing::{build_genesis, derive_key};
use vfq_rows::{Column, NULL_INTEGER, RowBatch};
use vfq_store::{EncodedBlock, LoadId, MAX_BLOCK_ROWS, RowHasher, StoredLoad};

use super::server::decode_request;
use super::{PROTOCOL_VERSION, Request};

/// Returns a frame for each kind of request.
pub fn build_control_requests() -> Vec<Vec<u8>> {
    let codes =
        Column::Texts { dictionary: ["E11.9".into(), "I10".into()].into(), indexes: vec![0, 1, 0] };
    let columns = [(DIAGNOSIS_CODE, codes), (AGE, Column::Integers(vec![0, NULL_INTEGER, 110]))];
    let id = LoadId::from_label("label");
    let requests = build_base_schema().into_iter().map(Request::Announce).chain([
        Request::GetStatus,
        Request::BeginLoad { id, name: "visits.csv".into() },
        Request::AppendRows {
            batch: RowBatch { row_count: 3, columns: columns.into() },
            fingerprints: vec![1, 0, u64::MAX],
        },
        Request::CommitLoad { summary: vec![1, 2, 3] },
        Request::WaitUntilPublished(StoredLoad { id, rows: 5..9 }),
        Request::ListLoads { first_row: 5 },
        Request::DescribeLoads { row_indexes: vec![5, 9] },
        Request::ReadRows { rows: 5..9, attributes: [AGE].into() },
    ]);
    requests.map(|request| encode(&(PROTOCOL_VERSION, Duration::from_secs(30), request))).collect()
}

/// Decodes and validates `frame` as a running owner does. Rows that pass are hashed and encoded,
/// which relies on that validation.
pub fn check_control_request(frame: &[u8]) -> Option<()> {
    static HASHER: LazyLock<RowHasher> = LazyLock::new(|| {
        RowHasher::new(&derive_key("owner", 0), build_genesis(0).network(), OwnerId(0))
    });
    match decode_request(frame).ok()?.2 {
        Request::Announce(attribute) => {
            attribute.validate().map_err(|error| error.to_string()).ok()
        }
        Request::AppendRows { batch, fingerprints } => {
            batch.validate(&build_base_schema()).map_err(|error| error.to_string()).ok()?;
            let rows = batch.slice(0..batch.row_count.min(MAX_BLOCK_ROWS));
            EncodedBlock::new(&HASHER, 5, &rows, &fingerprints);
            Some(())
        }
        _ => Some(()),
    }
}
