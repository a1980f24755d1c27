//! The files that vfq writes for itself.
//!
//! A checksum would reject nearly every mutation. So one target tests each kind of container, and the
//! others receive payloads, to which valid checksums are added.

use std::fs;
use std::path::Path;

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Genesis;
use vfq_core::hash::Hash;
use vfq_core::sync::PrefixProof;
use vfq_files::FileFormat;
use vfq_files::fixtures::get_fixture_path;
use vfq_owner::fuzzing::{
    build_compactions, check_compactions, list_journaled_versions, read_payloads, write_payloads,
};
use vfq_owner::{StoredRows, read_query_log};
use vfq_registry::fuzzing::{check_wal, record_cluster};
use vfq_replica::Replica;
use vfq_replica::testing::{build_genesis, derive_key};
use vfq_rows::{RowBatch, RowSource};
use vfq_sql::describe_view;
use vfq_store::testing::run_sample_operations;
use vfq_verify::ForkEvidence;

use crate::Target;
use crate::fixture::FIXTURE;

pub const CHECKSUMMED_FILE: Target = Target {
    name: "checksummed_file",
    build_seeds: || vec![FORMAT.encode(&CONTENT)],
    check_input: |input| {
        FORMAT.decode::<String>(input).ok().map(|content| assert_eq!(content, CONTENT))
    },
};
pub const RECORD_FILE: Target = Target {
    name: "record_file",
    build_seeds: || vec![fs::read(get_fixture_path("owner/versions")).unwrap()],
    check_input: check_record_file,
};
pub const OWNER_ROWS: Target = Target {
    name: "owner_rows",
    build_seeds: || [read_owner_file("rows"), vec![build_rows_file()]].concat(),
    check_input: |input| check_owner_file("rows", input, check_rows),
};
pub const OWNER_VERSIONS: Target = Target {
    name: "owner_versions",
    build_seeds: || read_owner_file("versions"),
    check_input: |input| {
        let versions = check_owner_file("versions", input, list_journaled_versions)?;
        assert_eq!(versions.len(), split_payloads(input).len());
        Some(())
    },
};
pub const OWNER_COMPACTIONS: Target = Target {
    name: "owner_compactions",
    build_seeds: || vec![build_compactions()],
    check_input: |input| check_compactions(tempfile::tempdir().unwrap().path(), input),
};
pub const QUERY_LOG: Target = Target {
    name: "query_log",
    build_seeds: || read_owner_file("queries"),
    check_input: |input| check_owner_file("queries", input, check_query_log),
};
pub const REGISTRY_WAL: Target = Target {
    name: "registry_wal",
    build_seeds: || vec![record_cluster().wal_payloads.join(PAYLOAD_SEPARATOR)],
    check_input: |input| check_wal(&split_payloads(input)),
};
pub const GENESIS: Target = Target {
    name: "genesis",
    build_seeds: || vec![encode(&build_genesis(1))],
    check_input: check_genesis,
};
pub const FORK_EVIDENCE: Target = Target {
    name: "fork_evidence",
    build_seeds: || vec![encode(&build_fork_evidence())],
    check_input: check_fork_evidence,
};

const FORMAT: FileFormat = FileFormat { magic: b"vfq-fuzz", version: 1 };
const CONTENT: &str = "content";
const PAYLOAD_SEPARATOR: &[u8] = b"\n--next record--\n";

fn split_payloads(mut input: &[u8]) -> Vec<&[u8]> {
    let mut payloads = Vec::new();
    while let Some(end) = memchr::memmem::find(input, PAYLOAD_SEPARATOR) {
        payloads.push(&input[..end]);
        input = &input[end + PAYLOAD_SEPARATOR.len()..];
    }
    payloads.push(input);
    payloads
}

fn read_owner_file(name: &str) -> Vec<Vec<u8>> {
    vec![read_payloads(&get_fixture_path("owner").join(name)).join(PAYLOAD_SEPARATOR)]
}

fn build_rows_file() -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    run_sample_operations(directory.path(), 0, 12).unwrap();
    read_payloads(&directory.path().join("rows")).join(PAYLOAD_SEPARATOR)
}

/// Runs `check_directory` on a data directory whose file called `name` has the payloads of `input`.
fn check_owner_file<T>(name: &str, input: &[u8], check_directory: fn(&Path) -> T) -> T {
    let directory = tempfile::tempdir().unwrap();
    write_payloads(&directory.path().join(name), &split_payloads(input));
    check_directory(directory.path())
}

/// Damage can hide records, but never alters, repeats or reorders them.
fn check_record_file(input: &[u8]) -> Option<()> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, input).unwrap();
    let [actual, expected] = [file.path(), &get_fixture_path("owner/versions")].map(read_payloads);
    let mut remaining = expected.iter();
    assert!(actual.iter().all(|payload| remaining.any(|original| original == payload)));
    (actual == expected).then_some(())
}

/// A scan that succeeds returns each row exactly once, with a value in every column. Loads that
/// are planned against the file may fail, but do not panic.
fn check_rows(directory: &Path) -> Option<()> {
    let (rows, mut row_count) = (StoredRows::open(directory, None).ok()?, 0);
    let mut check_batch = |batch: &RowBatch| {
        row_count += batch.row_count as u64;
        for column in batch.columns.values() {
            (0..batch.row_count).for_each(|index| drop(column.get_value(index)));
        }
    };
    rows.scan_rows(0..rows.row_count(), None, &mut check_batch).ok()?;
    assert_eq!(row_count, rows.row_count());
    run_sample_operations(directory, 1, 2).ok();
    Some(())
}

/// Every logged request can be printed, although an analyst has chosen its bytes.
fn check_query_log(directory: &Path) -> Option<()> {
    let result = read_query_log(directory, |query| {
        if let Some((definition, schema)) = query.build_definition() {
            assert!(describe_view(&definition, &schema).starts_with("SELECT"));
        }
        Ok(())
    });
    result.ok().map(drop)
}

/// The state of an accepted genesis survives a snapshot.
fn check_genesis(input: &[u8]) -> Option<()> {
    let genesis = decode::<Genesis>(input).ok()?.sign(&derive_key("steward", 0));
    let state = Replica::from_genesis(&genesis).ok()?;
    assert_eq!(decode::<Replica>(&encode(&state)).unwrap().root(), state.root());
    Some(())
}

fn build_fork_evidence() -> ForkEvidence {
    let [shorter, longer] = [0, 1].map(|byte| {
        FIXTURE.registry.clone().seal(vec![Hash([byte; 32])]).checkpoint.signed.clone()
    });
    let prefix_proof =
        PrefixProof { size: longer.body.size, root: longer.body.root, proof: Vec::new() };
    ForkEvidence { shorter, longer, prefix_proof }
}

/// Only the two checkpoints that the registry has signed prove a fork.
fn check_fork_evidence(input: &[u8]) -> Option<()> {
    let evidence: ForkEvidence = decode(input).ok()?;
    evidence.verify(&FIXTURE.trust).ok()?;
    let expected = build_fork_evidence();
    assert_eq!(
        [evidence.shorter.body, evidence.longer.body],
        [expected.shorter.body, expected.longer.body]
    );
    Some(())
}
