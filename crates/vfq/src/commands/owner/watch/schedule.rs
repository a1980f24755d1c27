//! Decides when each input of a watched directory is complete, in which order the inputs are loaded,
//! and when a failed load is repeated.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use vfq_ingest::{FileVersion, has_complete_ending};

use super::inputs::{Input, InputKind};

/// The additional delay for a file without a complete ending. Its writer has probably stalled inside a
/// row, where `12` can be the start of `1234`, but some programs omit the last line break.
const INCOMPLETE_FILE_DELAY: Duration = Duration::from_secs(600);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Also the delay after a refusal, whose cause can be an attribute that is not announced yet.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

pub struct Schedule {
    debounce_delay: Duration,
    inputs: BTreeMap<PathBuf, WatchedInput>,
    /// The number of the source's last load.
    last_load_number: u64,
}

/// The result of `vfq owner ingest`, with the reason of a failure.
pub enum Attempt {
    Loaded,
    /// The load is stored, and waits for the rate of retractions. It is checked again later.
    Deferred,
    /// The input is invalid, or a guard has refused it.
    Refused(String),
    /// The cause may be temporary.
    Failed(String),
}

/// The order of a source's extracts.
pub struct LoadOrder<'a> {
    /// Returns the time in an input's name.
    pub find_as_of: &'a dyn Fn(&Path) -> Option<i64>,
    /// The time of the source's last load. The owner refuses an earlier extract.
    pub stored_as_of_us: Option<i64>,
    /// Whether the changes of a skipped input would be lost, so that even a refused one blocks.
    pub is_strict: bool,
}

struct WatchedInput {
    input: Input,
    /// `None` if this version is loaded or ignored.
    due_time: Option<Instant>,
    last_attempt: Option<Attempt>,
    failure_count: u32,
}

impl Schedule {
    pub fn new(debounce_delay: Duration) -> Self {
        Self { debounce_delay, inputs: BTreeMap::new(), last_load_number: 0 }
    }

    /// Takes the result of a scan.
    pub fn update_inputs(&mut self, inputs: Vec<Input>, now: Instant) {
        let mut previous_inputs = std::mem::take(&mut self.inputs);
        for input in inputs {
            let watched = match previous_inputs.remove(&input.path) {
                Some(known)
                    if (known.input.kind, &known.input.version) == (input.kind, &input.version) =>
                {
                    known
                }
                _ => {
                    let due_time =
                        (input.kind != InputKind::Ignored).then(|| now + self.get_delay(&input));
                    if due_time.is_none() {
                        tracing::warn!(file = ?input.path, "ignored: neither the name of a data file (see --file-pattern) nor a directory with _SUCCESS");
                    }
                    WatchedInput { input, due_time, last_attempt: None, failure_count: 0 }
                }
            };
            self.inputs.insert(watched.input.path.clone(), watched);
        }
    }

    /// Returns the first input that is due, unless an earlier extract must be loaded before it.
    pub fn find_next_input(
        &self,
        order: &LoadOrder<'_>,
        now: Instant,
    ) -> Option<(PathBuf, InputKind, FileVersion)> {
        for WatchedInput { input, due_time, last_attempt, .. } in self.list_pending_inputs(order) {
            match &input.version {
                Some(version) if *due_time <= Some(now) => {
                    return Some((input.path.clone(), input.kind, version.clone()));
                }
                _ if order.is_blocked_by(&input.path, last_attempt.as_ref()) => return None,
                _ => {}
            }
        }
        None
    }

    /// Returns each input whose load has failed or waits for one that has, with the reason.
    pub fn list_refused_inputs(&self, order: &LoadOrder<'_>) -> Vec<(&Path, String)> {
        let (mut refused, mut blocker) = (Vec::new(), None::<&Path>);
        for WatchedInput { input: Input { path, .. }, last_attempt, .. } in
            self.list_pending_inputs(order)
        {
            if let Some(Attempt::Refused(reason) | Attempt::Failed(reason)) = last_attempt {
                refused.push((path.as_path(), reason.clone()));
                blocker =
                    blocker.or(order.is_blocked_by(path, last_attempt.as_ref()).then_some(path));
            } else if let (Some(blocker), None) = (blocker, last_attempt) {
                let reason = format!("it waits until {} is loaded or removed", blocker.display());
                refused.push((path, reason));
            }
        }
        refused
    }

    pub fn list_ignored_inputs(&self) -> impl Iterator<Item = &Path> {
        let inputs = self.inputs.values().map(|watched| &watched.input);
        inputs.filter(|input| input.kind == InputKind::Ignored).map(|input| input.path.as_path())
    }

    pub fn record_attempt(&mut self, path: &Path, attempt: Attempt, now: Instant) {
        let watched = self.inputs.get_mut(path).expect("the latest scan has listed the input");
        let backoff = MIN_RETRY_DELAY * 2_u32.saturating_pow(watched.failure_count);
        watched.due_time = match attempt {
            Attempt::Loaded => None,
            Attempt::Deferred | Attempt::Refused(_) => Some(now + MAX_RETRY_DELAY),
            Attempt::Failed(_) => Some(now + backoff.min(MAX_RETRY_DELAY)),
        };
        watched.failure_count += 1;
        watched.last_attempt = Some(attempt);
    }

    pub fn retry_failed_inputs(&mut self, now: Instant) {
        for watched in self.inputs.values_mut().filter(|watched| watched.last_attempt.is_some()) {
            watched.due_time = watched.due_time.and(Some(now));
        }
    }

    /// Takes the source's last load. One that another command has stored can end any refusal, as a
    /// confirmation or a `replace` with a new key does.
    pub fn notice_stored_load(&mut self, load_number: u64, stored_path: &Path, now: Instant) {
        let is_own_load = |watched: &WatchedInput| {
            matches!(watched.last_attempt, Some(Attempt::Loaded | Attempt::Deferred))
                && watched.input.path.file_name() == stored_path.file_name()
        };
        if std::mem::replace(&mut self.last_load_number, load_number) != load_number
            && !self.inputs.values().any(is_own_load)
        {
            self.retry_failed_inputs(now);
        }
    }

    /// Returns the inputs that are not loaded, by the time in their names and then of their last change.
    fn list_pending_inputs(&self, order: &LoadOrder<'_>) -> Vec<&WatchedInput> {
        let mut pending =
            Vec::from_iter(self.inputs.values().filter(|watched| watched.due_time.is_some()));
        pending.sort_by_cached_key(|WatchedInput { input, .. }| {
            ((order.find_as_of)(&input.path), input.modification_time)
        });
        pending
    }

    fn get_delay(&self, input: &Input) -> Duration {
        // The load reports why a file cannot be read.
        match input.kind == InputKind::File && !has_complete_ending(&input.path).unwrap_or(true) {
            true => self.debounce_delay + INCOMPLETE_FILE_DELAY,
            false => self.debounce_delay,
        }
    }
}

impl LoadOrder<'_> {
    /// Whether later extracts wait for the pending input at `path`.
    fn is_blocked_by(&self, path: &Path, last_attempt: Option<&Attempt>) -> bool {
        let as_of_us = (self.find_as_of)(path);
        as_of_us.is_some()
            && !matches!(last_attempt, Some(Attempt::Deferred))
            && as_of_us >= self.stored_as_of_us
            && (self.is_strict || !matches!(last_attempt, Some(Attempt::Refused(_))))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;

    use super::super::inputs::scan_directory;
    use super::*;

    const ORDER_BY_DIGIT: LoadOrder<'_> = LoadOrder {
        find_as_of: &|path| path.file_stem()?.to_str()?.strip_prefix("day")?.parse().ok(),
        stored_as_of_us: None,
        is_strict: false,
    };

    struct Fixture {
        directory: TempDir,
        schedule: Schedule,
        order: LoadOrder<'static>,
        start_time: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            let (directory, schedule) =
                (TempDir::new().unwrap(), Schedule::new(Duration::from_secs(10)));
            Self { directory, schedule, order: ORDER_BY_DIGIT, start_time: Instant::now() }
        }

        fn write_file(&self, name: &str, content: &str) {
            let path = self.directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }

        /// Returns the name of the next input at each of `seconds`, or an empty text.
        fn find_next_names<const COUNT: usize>(
            &mut self,
            seconds: [u64; COUNT],
        ) -> [String; COUNT] {
            seconds.map(|seconds| {
                let now = self.start_time + Duration::from_secs(seconds);
                self.schedule
                    .update_inputs(scan_directory(self.directory.path(), None).unwrap(), now);
                let input = self.schedule.find_next_input(&self.order, now);
                input.map_or(String::new(), |(path, ..)| {
                    path.file_name().unwrap().display().to_string()
                })
            })
        }

        fn record_attempt(&mut self, name: &str, attempt: Attempt, seconds: u64) {
            let now = self.start_time + Duration::from_secs(seconds);
            self.schedule.record_attempt(&self.directory.path().join(name), attempt, now);
        }
    }

    #[test]
    fn file_is_due_once_it_has_stopped_changing() {
        let mut fixture = Fixture::new();
        fixture.write_file("a.CSV", "age\n1\n");
        assert_eq!(fixture.find_next_names([0, 9]), ["", ""]);
        fixture.write_file("a.CSV", "age\n1\n2\n");
        assert_eq!(fixture.find_next_names([10, 19, 20]), ["", "", "a.CSV"]);
        fixture.record_attempt("a.CSV", Attempt::Loaded, 20);
        assert_eq!(fixture.find_next_names([10_000]), [""]);
    }

    #[test]
    fn file_that_ends_inside_a_row_waits_longer_and_temporary_files_are_never_due() {
        let mut fixture = Fixture::new();
        fixture.write_file("a.csv", "age\n1");
        for name in [".b.csv", "~$b.csv", "b.csv.part", "b.csv~", "b.xlsx"] {
            fixture.write_file(name, "age\n1\n");
        }
        assert_eq!(fixture.find_next_names([0, 609, 610]), ["", "", "a.csv"]);
        assert!(
            fixture.schedule.list_ignored_inputs().eq([fixture.directory.path().join("b.xlsx")])
        );
    }

    #[test]
    fn directory_is_due_once_it_has_its_marker_and_no_file_in_it_changes() {
        let mut fixture = Fixture::new();
        fixture.write_file("run/a=1/part-0", "age\n1\n");
        assert_eq!(fixture.find_next_names([0, 100]), ["", ""]);
        fixture.write_file("run/_SUCCESS", "");
        assert_eq!(fixture.find_next_names([100]), [""]);
        fixture.write_file("run/a=1/.part-1.upload", "age\n");
        assert_eq!(fixture.find_next_names([110, 119, 120]), ["", "", "run"]);
    }

    #[test]
    fn failure_is_retried_with_backoff_and_refusal_when_the_mapping_changes() {
        let mut fixture = Fixture::new();
        fixture.write_file("a.csv", "age\n1\n");
        assert_eq!(fixture.find_next_names([0, 10]), ["", "a.csv"]);
        for delay in [1, 2, 4] {
            fixture.record_attempt("a.csv", Attempt::Failed(String::new()), 10);
            assert_eq!(fixture.find_next_names([9 + delay, 10 + delay]), ["", "a.csv"]);
        }
        fixture.record_attempt("a.csv", Attempt::Refused(String::new()), 10);
        assert_eq!(fixture.find_next_names([3_000]), [""]);
        fixture.schedule.retry_failed_inputs(fixture.start_time);
        assert_eq!(fixture.find_next_names([3_000]), ["a.csv"]);
    }

    #[test]
    fn refusal_is_retried_once_another_command_has_stored_a_load() {
        let mut fixture = Fixture::new();
        fixture.write_file("a.csv", "age\n1\n");
        fixture.write_file("b.csv", "age\n2\n");
        assert_eq!(fixture.find_next_names([0]), [""]);
        fixture.record_attempt("a.csv", Attempt::Refused(String::new()), 10);
        fixture.record_attempt("b.csv", Attempt::Loaded, 10);
        for (number, name, expected_name) in [(1, "b.csv", ""), (2, "complete.csv", "a.csv")] {
            fixture.schedule.notice_stored_load(number, Path::new(name), fixture.start_time);
            assert_eq!(fixture.find_next_names([20]), [expected_name]);
        }
    }

    #[test]
    fn later_extract_waits_for_an_earlier_one_that_can_still_be_loaded() {
        let mut fixture = Fixture::new();
        fixture.write_file("day2.csv", "age\n1\n");
        assert_eq!(fixture.find_next_names([0]), [""]);
        fixture.write_file("day1.csv", "age\n2\n");
        assert_eq!(fixture.find_next_names([5, 10, 15]), ["", "", "day1.csv"]);
        fixture.record_attempt("day1.csv", Attempt::Refused("invalid".into()), 15);
        assert_eq!(fixture.find_next_names([16]), ["day2.csv"]);
        fixture.order.is_strict = true;
        assert_eq!(fixture.find_next_names([16]), [""]);
        let refused = fixture.schedule.list_refused_inputs(&fixture.order);
        assert!(
            refused[0].1 == "invalid" && refused[1].1.contains("day1.csv is loaded or removed")
        );
        fixture.order.stored_as_of_us = Some(2);
        assert_eq!(fixture.find_next_names([16]), ["day2.csv"]);
    }
}
