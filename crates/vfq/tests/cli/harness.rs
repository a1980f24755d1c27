//! Runs the binary, and owns clusters that stop when their test ends.

use std::ffi::OsStr;
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;
use vfq_registry::RegistryConfig;
use vfq_sim::cluster::{ClusterDirectory, ClusterStatus};

/// Far above any expected wait, so that a loaded machine does not fail a test.
const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);

/// The result of one invocation.
#[derive(Debug)]
#[must_use]
pub struct Output {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// A cluster in a temporary directory.
pub struct TestCluster {
    directory: TempDir,
    port_reservation: Option<TcpListener>,
}

/// Runs `vfq` with `arguments`.
pub fn run_vfq(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
    Command::new(env!("CARGO_BIN_EXE_vfq")).args(arguments).output().unwrap().into()
}

/// Blocks until `condition` holds.
#[track_caller]
pub fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    assert!(vfq_sim::time::wait_until(CONDITION_TIMEOUT, condition), "timed out: {description}");
}

impl From<std::process::Output> for Output {
    fn from(output: std::process::Output) -> Self {
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code(), stdout, stderr }
    }
}

impl Output {
    #[track_caller]
    pub fn assert_exit_code(&self, expected: i32) -> &Self {
        assert_eq!(self.exit_code, Some(expected), "{}\n{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn assert_success(&self) -> &Self {
        self.assert_exit_code(0)
    }

    /// Asserts the exit code, and that standard error contains `expected_text`.
    #[track_caller]
    pub fn assert_failure(&self, expected_code: i32, expected_text: &str) {
        let stderr = &self.assert_exit_code(expected_code).stderr;
        assert!(stderr.contains(expected_text), "{stderr}");
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }
}

impl TestCluster {
    /// Creates the directory and starts nothing.
    pub fn new() -> Self {
        Self { directory: TempDir::with_prefix("vfq-test-").unwrap(), port_reservation: None }
    }

    /// Runs `cluster up` with owners of 1,000 to 2,000 rows and the space-separated `flags`.
    pub fn start(flags: &str) -> Self {
        Self::new().start_processes(&format!("--rows 1000..2000 --analysts 8 {flags}"))
    }

    /// Runs the first `cluster up` with the space-separated `flags`. Rows have no patients by default.
    ///
    /// That command reserves its block of ports by binding the port before those that it assigns.
    /// This takes over the reservation, so that no other test gets the ports of a stopped server.
    pub fn start_processes(mut self, flags: &str) -> Self {
        let default_flags = if flags.contains("--patients") { "" } else { "--patients=false" };
        self.run_cluster_command(&format!("up {flags} {default_flags}")).assert_success();
        let config = RegistryConfig::load(self.get_path("registry-0.toml").as_ref()).unwrap();
        let first_address: SocketAddr = config.listen_address.parse().unwrap();
        wait_until("the block of ports is reserved", || {
            self.port_reservation =
                TcpListener::bind((first_address.ip(), first_address.port() - 1)).ok();
            self.port_reservation.is_some()
        });
        self
    }

    /// Returns the path of `name` in the cluster's directory.
    pub fn get_path(&self, name: &str) -> String {
        self.directory.path().join(name).to_str().unwrap().to_owned()
    }

    pub fn open_directory(&self) -> ClusterDirectory {
        ClusterDirectory::open(self.directory.path()).unwrap()
    }

    /// Runs `vfq cluster` with the space-separated `arguments` and `--dir`.
    pub fn run_cluster_command(&self, arguments: &str) -> Output {
        let path = self.get_path("");
        run_vfq(["cluster"].into_iter().chain(arguments.split_whitespace()).chain(["--dir", &path]))
    }

    /// Runs `vfq` with the space-separated `arguments`, in which `DIR/` is the cluster.
    pub fn run_command(&self, arguments: &str) -> Output {
        run_vfq(arguments.split_whitespace().map(|word| word.replace("DIR/", &self.get_path(""))))
    }

    pub fn get_status(&self) -> ClusterStatus {
        let status = self.run_cluster_command("status --format json").assert_success().parse_json();
        serde_json::from_value(status).unwrap()
    }

    /// Runs `vfq query --format json` with `analyst.toml` and `flags`.
    pub fn run_query(&self, flags: &[&str], sql: &str) -> Output {
        let config = self.get_path("analyst.toml");
        run_vfq([&["query", "--config", &config, "--format", "json", sql], flags].concat())
    }

    /// Returns the `rows` of the answer to `sql` over all owners that it selects.
    #[track_caller]
    pub fn query_rows(&self, sql: &str) -> Value {
        self.run_query(&["--min-coverage", "1"], sql).assert_success().parse_json()["rows"].take()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if let Err(error) =
            ClusterDirectory::open(self.directory.path()).and_then(|cluster| cluster.stop_all())
        {
            eprintln!("cannot stop the cluster: {error:#}");
        }
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the cluster's logs and data are in {}", self.directory.path().display());
        }
    }
}
