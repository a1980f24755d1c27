//! The two kinds of client whose queries are recorded: library sessions and `vfq query` calls.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use parking_lot::Mutex;
use vfq_client::{Clock, DualClock, ErrorKind, QueryOptions, Session, SessionOptions};
use vfq_core::ids::MemberId;
use vfq_core::state::Principal;
use vfq_files::read_secret_key;
use vfq_report::{Report, build_refusal_reports, build_reports};

use super::history::{QueryOutcome, QueryRequest};
use crate::cluster::ClusterDirectory;

const REFUSED_EXIT_CODE: i32 = 3;
const UNAVAILABLE_EXIT_CODE: i32 = 5;

/// A client that can run queries concurrently within one session.
pub(super) trait QueryClient: Send + Sync + 'static {
    /// Returns the name of its session in the history.
    fn session_name(&self) -> &str;

    /// Returns how `request` ended. An error is a failure that no fault permits.
    fn run_query(
        &self,
        request: &QueryRequest,
    ) -> impl Future<Output = anyhow::Result<QueryOutcome>> + Send;
}

/// A long-lived session in this process.
pub(super) struct Analyst {
    pub name: String,
    pub member: MemberId,
    pub session: Session,
    pub clock: Arc<SuspendableClock>,
}

/// Starts a process for each query. The processes share the session file of `analyst.toml`.
pub(super) struct CommandLineAnalyst {
    name: String,
    executable: PathBuf,
    config_file: PathBuf,
}

/// A clock that can jump ahead of the timers, as it does when a machine is suspended.
#[derive(Debug, Default)]
pub(super) struct SuspendableClock {
    clock: DualClock,
    offset: Mutex<Duration>,
}

/// Returns a query that opens every owner's cells, and waits for all owners that can answer.
pub(super) fn build_probe_request() -> QueryRequest {
    let sql = "SELECT sex, COUNT(*) FROM records GROUP BY sex".to_owned();
    QueryRequest { sql, min_coverage: 1.0 }
}

/// Like [`build_probe_request`], for a statement with a filter.
pub(super) fn build_filtered_probe_request() -> QueryRequest {
    let sql =
        "SELECT sex, COUNT(*) FROM records WHERE dispense_amount >= 12.34 AND drug_code LIKE 'A1%' \
               GROUP BY sex".into();
    QueryRequest { sql, min_coverage: 1.0 }
}

impl Analyst {
    pub async fn connect(
        directory: &ClusterDirectory,
        index: usize,
        name: String,
    ) -> anyhow::Result<Self> {
        let config = directory.get_analyst_config(index);
        let clock = Arc::new(SuspendableClock::default());
        let options = SessionOptions { clock: clock.clone(), ..Default::default() };
        let session = Session::connect_with(&config, options).await?;
        match session.state().find_principal(&read_secret_key(&config.key_file)?.public_key()) {
            Some(Principal::Analyst(member)) => Ok(Self { name, member, session, clock }),
            principal => bail!("analyst {index} is enrolled as {principal:?}"),
        }
    }
}

impl QueryClient for Analyst {
    fn session_name(&self) -> &str {
        &self.name
    }

    async fn run_query(&self, request: &QueryRequest) -> anyhow::Result<QueryOutcome> {
        let options = QueryOptions { min_coverage: request.min_coverage, ..Default::default() };
        let convert_report =
            |reports: Vec<Report>| serde_json::from_value(serde_json::to_value(reports.first())?);
        Ok(match self.session.query(&request.sql, &options).await {
            Ok(answer) => QueryOutcome::Answered(convert_report(build_reports(&answer, None))?),
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                QueryOutcome::Unavailable(error.to_string())
            }
            Err(error) => QueryOutcome::Refused(convert_report(
                build_refusal_reports(&error, None).ok_or(error)?,
            )?),
        })
    }
}

impl CommandLineAnalyst {
    pub fn new(directory: &ClusterDirectory, executable: &Path, name: String) -> Self {
        Self {
            name,
            executable: executable.to_owned(),
            config_file: directory.get_config_file("analyst"),
        }
    }

    pub fn build_command(&self, request: &QueryRequest) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(["query", "--format", "json", "--config"]).arg(&self.config_file);
        command.args(["--min-coverage", &request.min_coverage.to_string(), &request.sql]);
        command
    }
}

impl QueryClient for CommandLineAnalyst {
    fn session_name(&self) -> &str {
        &self.name
    }

    async fn run_query(&self, request: &QueryRequest) -> anyhow::Result<QueryOutcome> {
        let output = tokio::process::Command::from(self.build_command(request))
            .kill_on_drop(true)
            .output()
            .await?;
        let message = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        Ok(match output.status.code() {
            Some(0) => QueryOutcome::Answered(serde_json::from_slice(&output.stdout)?),
            Some(REFUSED_EXIT_CODE) => {
                QueryOutcome::Refused(serde_json::from_slice(&output.stdout)?)
            }
            Some(UNAVAILABLE_EXIT_CODE) => QueryOutcome::Unavailable(message),
            _ => bail!("{}: {message}", output.status),
        })
    }
}

impl SuspendableClock {
    pub fn advance(&self, duration: Duration) {
        *self.offset.lock() += duration;
    }
}

impl Clock for SuspendableClock {
    fn now(&self) -> Duration {
        self.clock.now() + *self.offset.lock()
    }
}
