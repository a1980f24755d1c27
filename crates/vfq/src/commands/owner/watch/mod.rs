//! `vfq owner watch`: runs `vfq owner ingest` on each complete data file in a directory.
//!
//! It keeps no state on disk and changes nothing in the directory. Loads are idempotent, so after a
//! restart it offers every file again. Each load is a child process, so that no file can stop the
//! others. It polls, because network file systems report no events for other machines' writes.

mod schedule;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::process::Command;
use vfq_files::read_toml;
use vfq_ingest::IngestOptions;

use self::schedule::Schedule;
use super::PublishArguments;
use super::ingest::FileVersion;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::process::wait_for_shutdown_signal;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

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
    /// The directory. Its subdirectories are not read
    directory: PathBuf,
}

impl Arguments {
    pub async fn run(self) -> CommandResult {
        self.publish.config.read()?;
        self.mapping
            .as_deref()
            .map(read_toml::<IngestOptions>)
            .transpose()
            .map_err(Failure::usage)?;
        let mut schedule =
            Schedule::new(self.directory.clone(), Duration::from_secs(self.debounce.into()));
        schedule.list_due_files(Instant::now()).map_err(Failure::usage)?;
        tracing::info!(directory = ?self.directory, "watching");
        tokio::select! {
            result = wait_for_shutdown_signal() => Ok(result?),
            () = self.watch_directory(schedule) => Ok(()),
        }
    }

    async fn watch_directory(&self, mut schedule: Schedule) {
        let read_mapping_version =
            || Some(FileVersion::new(&fs::metadata(self.mapping.as_ref()?).ok()?));
        let (mut mapping_version, mut last_error) = (read_mapping_version(), None);
        let mut mapping_change_time = Instant::now();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if std::mem::replace(&mut mapping_version, read_mapping_version()) != mapping_version {
                mapping_change_time = Instant::now();
                schedule.retry_failed_files(mapping_change_time);
            }
            // A mapping that is still being written can be valid, and lack its key or columns.
            if mapping_change_time.elapsed().as_secs() < self.debounce.into() {
                continue;
            }
            let error = self
                .load_due_files(&mut schedule, mapping_version.as_ref())
                .await
                .err()
                .map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!("waiting: {error}");
            }
            last_error = error;
        }
    }

    async fn load_due_files(
        &self,
        schedule: &mut Schedule,
        mapping_version: Option<&FileVersion>,
    ) -> anyhow::Result<()> {
        for (path, version) in schedule.list_due_files(Instant::now())? {
            // An owner that lacks committed rows would take a new file as their replacement.
            anyhow::ensure!(
                self.is_owner_ready().await,
                "the owner is not ready; see vfq owner status"
            );
            match self
                .run_ingest(&path, version, mapping_version)
                .await
                .context("cannot run vfq owner ingest")?
            {
                Some(0) => schedule.record_success(&path),
                Some(code) if code == FailureKind::Usage as i32 => {
                    schedule.record_rejection(&path, Instant::now());
                }
                _ => schedule.record_failure(&path, Instant::now()),
            }
        }
        Ok(())
    }

    async fn is_owner_ready(&self) -> bool {
        let Ok(mut client) = self.publish.config.connect_to_owner().await else { return false };
        client.get_status().await.is_ok_and(|status| status.is_ready)
    }

    /// Loads one file, logs the command's output, and returns its exit code.
    async fn run_ingest(
        &self,
        path: &Path,
        version: FileVersion,
        mapping_version: Option<&FileVersion>,
    ) -> std::io::Result<Option<i32>> {
        // Unlike the binary's own path, this one stays valid when an upgrade replaces the file.
        let output = Command::new("/proc/self/exe")
            .arg0("vfq")
            .args(["owner", "ingest", "--timeout", &self.publish.timeout.to_string()])
            .args(["--expected-version", version.as_str()])
            .args(["--expected-mapping-version", mapping_version.map_or("", FileVersion::as_str)])
            .args([Path::new("--config"), &self.publish.config.config])
            .args(self.mapping.iter().flat_map(|mapping| [Path::new("--mapping"), mapping]))
            .args([Path::new("--"), path])
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output()
            .await?;
        let text = [output.stderr, output.stdout].concat();
        let message = String::from_utf8_lossy(&text).trim_end().replace('\n', "; ");
        if output.status.success() {
            tracing::info!("{message}");
        } else {
            tracing::error!(file = ?path, "{message} ({})", output.status);
        }
        Ok(output.status.code())
    }
}
