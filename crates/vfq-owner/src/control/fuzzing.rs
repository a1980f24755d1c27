//! The control socket's part of [`crate::fuzzing`].

use std::env::temp_dir;
use std::sync::LazyLock;
use std::time::Duration;

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, build_base_schema};
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::OwnerId;
use vfq_replica::testing::{build_genesis, derive_key};
use vfq_rows::{Column, NULL_INTEGER, RowBatch};
use vfq_store::{
    CommitRequest, Declaration, InputPart, LoadBatch, LoadId, LoadInput, LoadMode, PatientSpelling,
    RowHasher, StoredLoad,
};

use super::server::decode_request;
use super::{PROTOCOL_VERSION, Request};

/// Returns a frame for each kind of request.
pub fn build_control_requests() -> Vec<Vec<u8>> {
    let codes =
        Column::Texts { dictionary: ["E11.9".into(), "I10".into()].into(), indexes: vec![0, 1, 0] };
    let columns = [(DIAGNOSIS_CODE, codes), (AGE, Column::Integers(vec![0, NULL_INTEGER, 110]))];
    let batch = LoadBatch {
        rows: RowBatch { row_count: 3, columns: columns.into() },
        keys: vec![1, 0, u128::MAX],
        key_aliases: vec![(1, 2)],
        versions: vec![[1, i128::MIN], [-5, 0], [i128::MAX; 2]],
        is_deleted: vec![false, true, false],
        spellings: vec![PatientSpelling { key: 1, bare_hash: u64::MAX, case_hash: 7 }],
    };
    let id = LoadId::from_label("label");
    let requests = build_base_schema().into_iter().map(Request::Announce).chain([
        Request::GetStatus,
        Request::BeginLoad(build_declaration()),
        Request::AppendRows { record_count: 3, batch: encode(&batch).into() },
        Request::CommitLoad(CommitRequest {
            parts: vec![InputPart { file_index: 3, id, load_ids: vec![id] }],
            ..CommitRequest::new(id)
        }),
        Request::WaitUntilPublished(StoredLoad { id, rows: 5..9, retractions: 0..2 }),
        Request::ListLoads { first_index: 5 },
        Request::UndoLoad { number: 2, cascades: true },
        Request::AssignLoads { numbers: vec![1, 2], source: "pharmacy".into() },
    ]);
    requests.map(|request| encode(&(PROTOCOL_VERSION, Duration::from_secs(30), request))).collect()
}

fn build_declaration() -> Declaration {
    let (mode, key_columns) = (Some(LoadMode::Upsert), vec!["visit_id".into()]);
    Declaration { mode, key_columns, is_versioned: true, ..Declaration::default() }
}

/// Decodes and validates `frame` as a running owner does. Rows that pass are hashed and encoded,
/// which relies on that validation.
pub fn check_control_request(frame: &[u8]) -> Option<()> {
    static HASHER: LazyLock<RowHasher> = LazyLock::new(|| {
        RowHasher::new(&derive_key("owner", 0), build_genesis(0).network(), OwnerId(0))
    });
    let create_input =
        |declaration| LoadInput::new(declaration, Vec::new(), *HASHER, &temp_dir()).ok();
    match decode_request(frame).ok()?.1 {
        Request::Announce(attribute) => {
            attribute.validate().map_err(|error| error.to_string()).ok()
        }
        Request::BeginLoad(declaration) => create_input(declaration).map(drop),
        Request::AppendRows { batch, .. } => {
            let batch = decode::<LoadBatch>(&batch).ok()?;
            batch.rows.validate(&build_base_schema()).map_err(|error| error.to_string()).ok()?;
            create_input(build_declaration())?
                .add_batch(5, &batch)
                .map_err(|error| error.to_string())
                .ok()
        }
        _ => Some(()),
    }
}
