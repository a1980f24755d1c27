//! Lists the data files of a directory, as Spark, Hive, Athena and bulk exports write them.

use std::fs;
use std::path::{Path, PathBuf};

use glob::Pattern;

use super::InputError;
use crate::error::IngestError;

/// Names whose presence means that the directory's files are not its table, each with a hint.
const UNREADABLE_LAYOUTS: [(&str, &str, &str); 3] = [
    ("_delta_log", "part of a Delta table, whose files include removed rows", "export the table"),
    (".hoodie", "part of a Hudi table, whose files include removed rows", "export the table"),
    ("_temporary", "left by a job that has not finished", "wait for it, or remove the directory"),
];
/// The extensions of files that are still being written.
const TEMPORARY_EXTENSIONS: [&str; 6] =
    ["part", "partial", "filepart", "tmp", "crdownload", "_copying_"];
/// Ends a cycle of symbolic links.
pub const MAX_DEPTH: usize = 32;

/// Returns the files in and below `directory` whose names match `pattern`, in the order of their
/// paths. Names that start with `.` or `_` are metadata, unless they name a partition.
pub fn list_data_files(
    directory: &Path,
    pattern: Option<&Pattern>,
) -> Result<Vec<PathBuf>, InputError> {
    let mut paths = Vec::new();
    add_data_files(directory, pattern, MAX_DEPTH, &mut paths)?;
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
    directory: &Path,
    pattern: Option<&Pattern>,
    max_depth: usize,
    paths: &mut Vec<PathBuf>,
) -> Result<(), InputError> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    for entry in entries.map_err(|error| InputError::new(directory.display(), error))? {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        let report_format = |description, hint| {
            InputError::new(path.display(), IngestError::UnsupportedFormat { description, hint })
        };
        if let Some(&(_, description, hint)) =
            UNREADABLE_LAYOUTS.iter().find(|layout| layout.0 == name)
        {
            return Err(report_format(description, hint));
        }
        if name.starts_with(['.', '_']) && !name.contains('=') {
            continue;
        }
        let metadata =
            fs::metadata(&path).map_err(|error| InputError::new(path.display(), error))?;
        if metadata.is_dir() {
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
