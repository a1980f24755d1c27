//! `vfq owner watch`: runs `vfq owner ingest` on each complete input in a directory.
//!
//! It keeps no state on disk and changes nothing in the directory. Loads are idempotent, so after a
//! restart it offers every input again. Each load is a child process, so that no file can stop the
//! others. It polls, because network file systems report no events for other machines' writes.

mod inputs;
mod schedule;

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use tokio::process::Command;
use vfq_ingest::{FileVersion, IngestOptions, LoadMode, check_table_logs};
use vfq_owner::{ControlClient, FileReport};

use self::inputs::{InputKind, scan_directory};
use self::schedule::{Attempt, LoadOrder, Schedule};
use super::PublishArguments;
use super::publication::DEFERRED_EXIT_CODE;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::process::wait_for_shutdown_signal;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A scan of many files is followed by a pause of this many times its duration.
const SCAN_PAUSE_FACTOR: u32 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    publish: PublishArguments,
    /// Read every file with this saved mapping. A change to it applies without a restart
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// How long a file and the mapping must be unchanged before a load
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    debounce: u32,
    /// Load the files whose names match, such as 'fills_*', and not those with a known extension
    #[arg(long, value_name = "GLOB")]
    file_pattern: Option<glob::Pattern>,
    /// The directory. Each subdirectory with a file _SUCCESS is one load
    directory: PathBuf,
}

struct Watcher {
    arguments: Arguments,
    schedule: Schedule,
    mapping_version: Option<FileVersion>,
    mapping_change_time: Instant,
    poll_interval: Duration,
}

impl Arguments {
    pub async fn run(self) -> CommandResult {
        self.publish.config.read()?;
        self.read_mapping().map_err(Failure::usage)?;
        scan_directory(&self.directory, self.file_pattern.as_ref()).map_err(Failure::usage)?;
        check_table_logs(&self.directory).map_err(Failure::usage)?;
        tracing::info!(directory = ?self.directory, "watching");
        let watcher = Watcher {
            schedule: Schedule::new(Duration::from_secs(self.debounce.into())),
            mapping_version: self.read_mapping_version(),
            mapping_change_time: Instant::now(),
            poll_interval: MIN_POLL_INTERVAL,
            arguments: self,
        };
        tokio::select! {
            result = wait_for_shutdown_signal() => Ok(result?),
            () = watcher.watch_directory() => Ok(()),
        }
    }

    fn read_mapping(&self) -> anyhow::Result<IngestOptions> {
        let options = self.mapping.as_deref().map(IngestOptions::read_mapping).transpose()?;
        let options = options.unwrap_or_default();
        options.check_declaration()?;
        let needs_as_of = options.window_days.is_some()
            || options.mode == Some(LoadMode::Replace)
            || depends_on_order(&options);
        anyhow::ensure!(
            !needs_as_of || options.as_of_pattern.is_some(),
            "the mapping's mode or window_days needs the time of each extract; set as_of_pattern to \
             its spelling in the file names, such as \"%Y%m%d\""
        );
        Ok(options)
    }

    fn read_mapping_version(&self) -> Option<FileVersion> {
        FileVersion::read(self.mapping.as_ref()?).ok()
    }
}

impl Watcher {
    async fn watch_directory(mut self) {
        let mut last_error = None;
        loop {
            tokio::time::sleep(self.poll_interval).await;
            let version = self.arguments.read_mapping_version();
            if std::mem::replace(&mut self.mapping_version, version) != self.mapping_version {
                self.mapping_change_time = Instant::now();
                self.schedule.retry_failed_inputs(self.mapping_change_time);
            }
            let error = self.load_due_inputs().await.err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!("waiting: {error}");
            }
            last_error = error;
        }
    }

    async fn load_due_inputs(&mut self) -> anyhow::Result<()> {
        let Arguments { directory, file_pattern, debounce, .. } = &self.arguments;
        let start_time = Instant::now();
        let inputs = scan_directory(directory, file_pattern.as_ref())?;
        check_table_logs(directory)?;
        self.poll_interval = MIN_POLL_INTERVAL.max(SCAN_PAUSE_FACTOR * start_time.elapsed());
        self.schedule.update_inputs(inputs, Instant::now());
        // A mapping that is still being written can be valid, and lack its key or columns.
        if self.mapping_change_time.elapsed().as_secs() < (*debounce).into() {
            return Ok(());
        }
        let options = self.arguments.read_mapping()?;
        let find_as_of = |path: &Path| Some(options.find_as_of(&[path]).ok()??.timestamp_us);
        loop {
            let (mut client, stored_as_of_us) = self.check_owner(&options).await?;
            let order = LoadOrder {
                find_as_of: &find_as_of,
                stored_as_of_us,
                is_strict: depends_on_order(&options),
            };
            let next_input = self.schedule.find_next_input(&order, Instant::now());
            client.report_files(self.describe_files(&order)?).await?;
            client.close().await;
            let Some((path, kind, version)) = next_input else { return Ok(()) };
            let attempt = self.run_ingest(&path, kind, version).await;
            let attempt = attempt.context("cannot run vfq owner ingest")?;
            self.schedule.record_attempt(&path, attempt, Instant::now());
            if self.arguments.read_mapping_version() != self.mapping_version {
                return Ok(());
            }
        }
    }

    /// Connects to the owner if it is ready, and returns the time of the source's last extract.
    async fn check_owner(
        &mut self,
        options: &IngestOptions,
    ) -> anyhow::Result<(ControlClient, Option<i64>)> {
        let not_ready = || anyhow!("the owner is not ready; see vfq owner status");
        let client = self.arguments.publish.config.connect_to_owner().await;
        let mut client = client.map_err(|_| not_ready())?;
        // An owner that lacks committed rows would take a new file as their replacement.
        let status = client
            .get_status()
            .await
            .ok()
            .filter(|status| status.is_ready)
            .ok_or_else(not_ready)?;
        let source = options.source.clone().unwrap_or_default();
        let last_load = status.last_loads.iter().find(|load| load.source.as_ref() == Some(&source));
        if let Some(load) = last_load {
            self.schedule.notice_stored_load(load.number, Path::new(&load.name), Instant::now());
        }
        Ok((client, last_load.filter(|load| !load.is_undone).and_then(|load| load.as_of_us)))
    }

    fn describe_files(&self, order: &LoadOrder<'_>) -> std::io::Result<FileReport> {
        let format_name =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let refused = self.schedule.list_refused_inputs(order).into_iter();
        Ok(FileReport {
            directory: std::path::absolute(&self.arguments.directory)?.display().to_string(),
            refused: refused.map(|(path, reason)| (format_name(path), reason)).collect(),
            ignored: self.schedule.list_ignored_inputs().map(format_name).collect(),
        })
    }

    /// Loads one input, and logs the command's output.
    async fn run_ingest(
        &self,
        path: &Path,
        kind: InputKind,
        version: FileVersion,
    ) -> std::io::Result<Attempt> {
        let Arguments { publish, mapping, file_pattern, .. } = &self.arguments;
        let mapping_version = self.mapping_version.as_ref().map_or("", FileVersion::as_str);
        let file_pattern = file_pattern.iter().filter(|_| kind == InputKind::Directory);
        // Unlike the binary's own path, this one stays valid when an upgrade replaces the file.
        let output = Command::new("/proc/self/exe")
            .arg0("vfq")
            .args(["owner", "ingest", "--timeout", &publish.timeout.to_string()])
            .args(["--expected-version", version.as_str()])
            .args(["--expected-mapping-version", mapping_version])
            .args([Path::new("--config"), &publish.config.config])
            .args(mapping.iter().flat_map(|mapping| [Path::new("--mapping"), mapping]))
            .args(file_pattern.map(|pattern| format!("--file-pattern={pattern}")))
            .args([Path::new("--"), path])
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output()
            .await?;
        let text = [output.stderr, output.stdout].concat();
        let text = String::from_utf8_lossy(&text);
        let message = text.trim_end().replace('\n', "; ");
        let is_deferred = output.status.code() == Some(DEFERRED_EXIT_CODE);
        if output.status.success() || is_deferred {
            tracing::info!("{message}");
            return Ok(if is_deferred { Attempt::Deferred } else { Attempt::Loaded });
        }
        tracing::error!(file = ?path, "{message} ({})", output.status);
        let last_line = text.lines().next_back().unwrap_or_default();
        let reason = last_line.trim_start_matches("error: ").to_owned();
        let is_invalid = output.status.code() == Some(FailureKind::Usage as i32);
        Ok(if is_invalid { Attempt::Refused(reason) } else { Attempt::Failed(reason) })
    }
}

/// Whether each file holds changes that the owner refuses once it has a later file.
fn depends_on_order(options: &IngestOptions) -> bool {
    options.mode == Some(LoadMode::Delete)
        || options.mode == Some(LoadMode::Upsert) && options.version_columns.is_empty()
}
