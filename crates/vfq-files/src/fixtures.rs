//! Tests' access to the repository's `fixtures` directory, which `fixtures/README.md` describes.

use std::fs;
use std::path::{Path, PathBuf};

/// Returns the path of the fixture called `name`.
pub fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures").join(name)
}

/// Replaces `target` with a copy of the regular files in `source`.
pub fn copy_directory(source: &Path, target: &Path) {
    if target.exists() {
        fs::remove_dir_all(target).unwrap();
    }
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.path().is_file() {
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}
