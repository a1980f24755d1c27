//! Finds the inputs in a watched directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use glob::Pattern;
use vfq_files::FileError;
use vfq_ingest::{FileVersion, is_temporary_name};

const DATA_FILE_EXTENSIONS: [&str; 9] =
    ["csv", "tsv", "psv", "txt", "dat", "jsonl", "ndjson", "json", "parquet"];
const COMPRESSED_FILE_EXTENSIONS: [&str; 4] = ["gz", "gzip", "zst", "zstd"];
/// Hadoop and Spark write this file when a directory is complete.
const COMPLETION_MARKER: &str = "_SUCCESS";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputKind {
    File,
    Directory,
    /// Another name, or a directory without [`COMPLETION_MARKER`].
    Ignored,
}

pub struct Input {
    pub path: PathBuf,
    pub kind: InputKind,
    /// `None` if the input is ignored, or a file in it has just been removed.
    pub version: Option<FileVersion>,
    pub modification_time: Option<SystemTime>,
}

/// Lists the entries of `directory`, without the hidden and temporary names that uploads use.
pub fn scan_directory(
    directory: &Path,
    pattern: Option<&Pattern>,
) -> Result<Vec<Input>, FileError> {
    let entries: Vec<_> = (fs::read_dir(directory).and_then(Iterator::collect))
        .map_err(FileError::with_path(directory))?;
    let inputs = entries.iter().filter_map(|entry| {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if name.starts_with('.') || name == COMPLETION_MARKER || is_temporary_name(&name) {
            return None;
        }
        let metadata = fs::metadata(&path).ok()?;
        let is_data_name =
            pattern.map_or_else(|| has_data_extension(&path), |pattern| pattern.matches(&name));
        let kind = match metadata.is_dir() {
            true if path.join(COMPLETION_MARKER).exists() => InputKind::Directory,
            false if metadata.is_file() && is_data_name => InputKind::File,
            _ => InputKind::Ignored,
        };
        let version = (kind != InputKind::Ignored).then(|| FileVersion::read(&path).ok()).flatten();
        Some(Input { path, kind, version, modification_time: metadata.modified().ok() })
    });
    Ok(inputs.collect())
}

fn has_data_extension(path: &Path) -> bool {
    let has_any = |path: &Path, extensions: &[&str]| {
        extensions
            .iter()
            .any(|known| path.extension().unwrap_or_default().eq_ignore_ascii_case(known))
    };
    has_any(path, &DATA_FILE_EXTENSIONS)
        || has_any(path, &COMPRESSED_FILE_EXTENSIONS)
            && has_any(&path.with_extension(""), &DATA_FILE_EXTENSIONS)
}
