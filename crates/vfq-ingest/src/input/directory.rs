//! Lists the data files of a directory, as Spark, Hive, Athena and bulk exports write them.

use std::fs;
use std::path::{Path, PathBuf};

use glob::Pattern;

use super::InputError;
use super::table_logs::{check_job_marker, check_table_logs, check_table_root};
use crate::error::IngestError;

/// The extensions of files that are still being written.
const TEMPORARY_EXTENSIONS: [&str; 6] =
    ["part", "partial", "filepart", "tmp", "crdownload", "_copying_"];
/// Ends a cycle of symbolic links.
pub const MAX_DEPTH: usize = 32;

/// The two paths of a file or a directory.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ResolvedPath {
    /// As the user has written it.
    pub written: PathBuf,
    /// Absolute and without links. Every read uses it, so a link that changes meanwhile has no effect.
    pub real: PathBuf,
}

/// Returns the files in and below `directory` whose names match `pattern`, in the order of their
/// paths. A name that starts with `.` is hidden. One with `_` is metadata, unless it names a partition.
pub fn list_data_files(
    directory: &Path,
    pattern: Option<&Pattern>,
) -> Result<Vec<ResolvedPath>, InputError> {
    let real =
        directory.canonicalize().map_err(|error| InputError::new(directory.display(), error))?;
    check_table_logs(&real)?;
    let mut paths = Vec::new();
    let directory = ResolvedPath { written: directory.into(), real };
    add_data_files(&directory, pattern, MAX_DEPTH, &mut paths)?;
    paths.sort();
    Ok(paths)
}

/// Whether SFTP clients, browsers or office programs use the file `name` while they write.
pub fn is_temporary_name(name: &str) -> bool {
    let extension = Path::new(name).extension().unwrap_or_default();
    name.starts_with('~')
        || name.ends_with('~')
        || TEMPORARY_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known))
}

fn add_data_files(
    directory: &ResolvedPath,
    pattern: Option<&Pattern>,
    max_depth: usize,
    paths: &mut Vec<ResolvedPath>,
) -> Result<(), InputError> {
    let entries = fs::read_dir(&directory.real).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    for entry in entries.map_err(|error| InputError::new(directory.written.display(), error))? {
        let written = directory.written.join(entry.file_name());
        let name = entry.file_name().to_string_lossy().into_owned();
        let report_error = |cause: IngestError| InputError::new(written.display(), cause);
        let report_format =
            |description, hint| report_error(IngestError::UnsupportedFormat { description, hint });
        check_job_marker(&directory.real, &name).map_err(report_error)?;
        if name.starts_with('.') || name.starts_with('_') && !name.contains('=') {
            continue;
        }
        let is_link = entry.file_type().map_err(|error| report_error(error.into()))?.is_symlink();
        let real = if is_link { entry.path().canonicalize() } else { Ok(entry.path()) };
        let real = real.map_err(|error| report_error(error.into()))?;
        let metadata = fs::metadata(&real).map_err(|error| report_error(error.into()))?;
        let path = ResolvedPath { written: written.clone(), real };
        if metadata.is_dir() {
            if is_link { check_table_logs(&path.real) } else { check_table_root(&path.real) }?;
            let nested = || report_format("nested too deeply", "remove any cycle of links");
            add_data_files(&path, pattern, max_depth.checked_sub(1).ok_or_else(nested)?, paths)?;
        } else if pattern.is_some_and(|pattern| !pattern.matches(&name)) {
        } else if is_temporary_name(&name) {
            return Err(report_format(
                "a temporary file",
                "wait until it is gone, or pass --file-pattern",
            ));
        } else if !metadata.is_file() {
            return Err(report_format("not a regular file", "remove it, or pass --file-pattern"));
        } else {
            paths.push(path);
        }
    }
    Ok(())
}
