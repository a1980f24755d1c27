//! Decides when each file of a watched directory is complete, and when a failed load is repeated.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use vfq_files::FileError;

use crate::commands::owner::ingest::{FileVersion, has_complete_ending};

const DATA_FILE_EXTENSIONS: [&str; 9] =
    ["csv", "tsv", "psv", "txt", "dat", "jsonl", "ndjson", "json", "parquet"];
/// The additional delay for a file without a complete ending. Its writer has probably stalled inside a
/// row, where `12` can be the start of `1234`, but some programs omit the last line break.
const INCOMPLETE_FILE_DELAY: Duration = Duration::from_secs(600);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Also the delay after a rejection, whose cause can be an attribute that is not announced yet.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

pub struct Schedule {
    directory: PathBuf,
    debounce_delay: Duration,
    files: BTreeMap<PathBuf, WatchedFile>,
}

struct WatchedFile {
    version: FileVersion,
    /// `None` if this version is loaded or is no data file.
    due_time: Option<Instant>,
    failure_count: u32,
}

impl Schedule {
    pub fn new(directory: PathBuf, debounce_delay: Duration) -> Self {
        Self { directory, debounce_delay, files: BTreeMap::new() }
    }

    /// Scans the directory, and returns the files to load, the least recently modified first.
    pub fn list_due_files(
        &mut self,
        now: Instant,
    ) -> Result<Vec<(PathBuf, FileVersion)>, FileError> {
        let entries: Vec<_> = (fs::read_dir(&self.directory).and_then(Iterator::collect))
            .map_err(FileError::with_path(&self.directory))?;
        let (mut previous_files, mut due_files) = (std::mem::take(&mut self.files), Vec::new());
        for path in entries.iter().map(fs::DirEntry::path) {
            let Some(metadata) = fs::metadata(&path).ok().filter(Metadata::is_file) else {
                continue;
            };
            let version = FileVersion::new(&metadata);
            let file = match previous_files.remove(&path) {
                Some(file) if file.version == version => file,
                previous_file => {
                    if previous_file.is_none() && !is_data_file_name(&path) {
                        tracing::info!(file = ?path, "ignored: not the name of a data file");
                    }
                    let due_time = is_data_file_name(&path).then(|| now + self.get_delay(&path));
                    WatchedFile { version: version.clone(), due_time, failure_count: 0 }
                }
            };
            if file.due_time.is_some_and(|due_time| due_time <= now) {
                due_files.push((metadata.modified().ok(), path.clone(), version));
            }
            self.files.insert(path, file);
        }
        due_files.sort_by_key(|(modification_time, path, _)| (*modification_time, path.clone()));
        Ok(due_files.into_iter().map(|(_, path, version)| (path, version)).collect())
    }

    pub fn record_success(&mut self, path: &Path) {
        self.get_file(path).due_time = None;
    }

    /// Records that the file is invalid.
    pub fn record_rejection(&mut self, path: &Path, now: Instant) {
        self.record_failure(path, now);
        self.get_file(path).due_time = Some(now + MAX_RETRY_DELAY);
    }

    /// Records a failure that may be temporary.
    pub fn record_failure(&mut self, path: &Path, now: Instant) {
        let file = self.get_file(path);
        let delay = MIN_RETRY_DELAY * 2_u32.saturating_pow(file.failure_count);
        file.due_time = Some(now + delay.min(MAX_RETRY_DELAY));
        file.failure_count += 1;
    }

    pub fn retry_failed_files(&mut self, now: Instant) {
        for file in self.files.values_mut().filter(|file| file.failure_count > 0) {
            file.due_time = file.due_time.and(Some(now));
        }
    }

    fn get_file(&mut self, path: &Path) -> &mut WatchedFile {
        self.files.get_mut(path).expect("the latest scan has listed the file")
    }

    fn get_delay(&self, path: &Path) -> Duration {
        match File::open(path).and_then(|file| has_complete_ending(&file)) {
            Ok(false) => self.debounce_delay + INCOMPLETE_FILE_DELAY,
            // The load reports why a file cannot be read.
            _ => self.debounce_delay,
        }
    }
}

/// Excludes the temporary names of `rsync`, browsers, SFTP clients and office programs.
fn is_data_file_name(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    !path.file_name().unwrap_or_default().to_string_lossy().starts_with(['.', '~'])
        && DATA_FILE_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    struct Fixture {
        directory: TempDir,
        schedule: Schedule,
        start_time: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            let directory = TempDir::new().unwrap();
            let schedule = Schedule::new(directory.path().into(), Duration::from_secs(10));
            Self { directory, schedule, start_time: Instant::now() }
        }

        fn write_file(&self, name: &str, content: &str) -> PathBuf {
            let path = self.directory.path().join(name);
            fs::write(&path, content).unwrap();
            path
        }

        fn count_due_files<const COUNT: usize>(&mut self, seconds: [u64; COUNT]) -> [usize; COUNT] {
            let times = seconds.map(|seconds| self.start_time + Duration::from_secs(seconds));
            times.map(|now| self.schedule.list_due_files(now).unwrap().len())
        }
    }

    #[test]
    fn file_is_due_once_it_has_stopped_changing() {
        let mut fixture = Fixture::new();
        fixture.write_file("a.CSV", "age\n1\n");
        assert_eq!(fixture.count_due_files([0, 9]), [0, 0]);
        let path = fixture.write_file("a.CSV", "age\n1\n2\n");
        assert_eq!(fixture.count_due_files([10, 19, 20]), [0, 0, 1]);
        fixture.schedule.record_success(&path);
        assert_eq!(fixture.count_due_files([10_000]), [0]);
    }

    #[test]
    fn file_that_ends_inside_a_row_waits_longer_and_temporary_files_are_never_due() {
        let mut fixture = Fixture::new();
        fixture.write_file("a.csv", "age\n1");
        for name in [".b.csv", "~$b.csv", "b.csv.part", "b.csv~"] {
            fixture.write_file(name, "age\n1\n");
        }
        assert_eq!(fixture.count_due_files([0, 609, 610]), [0, 0, 1]);
    }

    #[test]
    fn failure_is_retried_with_backoff_and_rejection_when_the_mapping_changes() {
        let mut fixture = Fixture::new();
        let path = fixture.write_file("a.csv", "age\n1\n");
        assert_eq!(fixture.count_due_files([0, 10]), [0, 1]);
        let now = fixture.start_time + Duration::from_secs(10);
        for delay in [1, 2, 4] {
            fixture.schedule.record_failure(&path, now);
            assert_eq!(fixture.count_due_files([9 + delay, 10 + delay]), [0, 1]);
        }
        fixture.schedule.record_rejection(&path, now);
        assert_eq!(fixture.count_due_files([3_000]), [0]);
        fixture.schedule.retry_failed_files(now);
        assert_eq!(fixture.count_due_files([3_000]), [1]);
    }
}
