//! Recognizes directories in which a log, and not the listing, tells which files hold the table.

use std::fs;
use std::path::Path;

use super::InputError;
use crate::error::IngestError;

/// The directories in the root of such a table, each with a description.
const LOG_DIRECTORIES: [(&str, &str); 3] = [
    ("_delta_log", "the log of a Delta table"),
    (".hoodie", "the log of a Hudi table"),
    ("_spark_metadata", "the log of a Spark streaming table"),
];
const HINT: &str =
    "the table's directories can hold removed and uncommitted rows, so export the table instead";

/// The file `_committed_N`, in which Databricks lists the changes of a job.
#[derive(serde::Deserialize)]
struct CommitMarker {
    removed: Vec<String>,
}

/// Fails if `directory` is the root of a table with a log, or is inside one.
pub fn check_table_logs(directory: &Path) -> Result<(), InputError> {
    let real_path =
        directory.canonicalize().map_err(|error| InputError::new(directory.display(), error))?;
    real_path.ancestors().try_for_each(check_table_root)
}

/// Fails if `directory` is the root of a table with a log.
pub(super) fn check_table_root(directory: &Path) -> Result<(), InputError> {
    let mut logs = LOG_DIRECTORIES.into_iter().filter(|(name, _)| directory.join(name).is_dir());
    let mut entries = fs::read_dir(directory.join("metadata")).into_iter().flatten().flatten();
    let is_iceberg = entries.any(|entry| is_iceberg_metadata(&entry.file_name().to_string_lossy()));
    match logs.next().or(is_iceberg.then_some(("metadata", "the log of an Iceberg table"))) {
        Some((name, description)) => Err(InputError::new(
            directory.join(name).display(),
            IngestError::UnsupportedFormat { description, hint: HINT },
        )),
        None => Ok(()),
    }
}

/// Fails if the entry `name` of `directory` shows that a job has left files that are not its result.
pub(super) fn check_job_marker(directory: &Path, name: &str) -> Result<(), IngestError> {
    let lacks_commit = |job| !directory.join(format!("_committed_{job}")).exists();
    if name == "_temporary" || name.strip_prefix("_started_").is_some_and(lacks_commit) {
        return Err(IngestError::UnsupportedFormat {
            description: "left by a job that has not finished",
            hint: "wait for it, or remove the job's files",
        });
    }
    if name.starts_with("_committed_")
        && let Ok(CommitMarker { removed }) =
            serde_json::from_slice(&fs::read(directory.join(name))?)
        && removed.iter().any(|name| directory.join(name).exists())
    {
        return Err(IngestError::UnsupportedFormat {
            description: "the marker of a job that has replaced files which are still present",
            hint: "vacuum the directory, or export to an empty one",
        });
    }
    Ok(())
}

/// Whether `name` is like `v2.metadata.json` or `00002-UUID.gz.metadata.json`.
fn is_iceberg_metadata(name: &str) -> bool {
    name.trim_end_matches(".gz").ends_with(".metadata.json")
        && name.trim_start_matches('v').starts_with(|first: char| first.is_ascii_digit())
}
