//! Builds the network of `docs/deployment.md`, in which each party has its own directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use serde_json::Value;
use tempfile::TempDir;
use vfq_admin::{Network, PartyDirectory, Roster};
use vfq_core::checkpoint::Checkpoint;
use vfq_core::format_version::FormatVersion;
use vfq_monitor::{HttpSource, LogSource};
use vfq_sim::cluster::PortAllocator;

use crate::harness::{Output, wait_until};

pub const NODES: [&str; 3] = ["r0", "r1", "r2"];
pub const COORDINATORS: [&str; 2] = ["c0", "c1"];
pub const STEWARD: &str = "--config steward/steward.toml";
/// The most ports of one server: for clients, peers, metrics and the log.
const PORT_COUNT: u16 = 4;

/// Three registry nodes, two coordinators, the owner `clinic` and the analyst `alice`.
pub struct Deployment {
    directory: TempDir,
    port_allocator: PortAllocator,
    /// The role and the first port of each party.
    parties: BTreeMap<String, (&'static str, u16)>,
    servers: BTreeMap<String, Child>,
}

impl Deployment {
    pub fn start(format_version: FormatVersion) -> Self {
        let mut deployment = Self {
            directory: TempDir::with_prefix("vfq-test-").unwrap(),
            port_allocator: PortAllocator::default(),
            parties: BTreeMap::new(),
            servers: BTreeMap::new(),
        };
        NODES.iter().for_each(|name| deployment.initialize_party("registry", name));
        COORDINATORS.iter().for_each(|name| deployment.initialize_party("coordinator", name));
        let names = [&NODES[..], &COORDINATORS].concat();
        let rosters = Vec::from_iter(names.iter().map(|name| deployment.get_roster_path(name)));
        let rows = Roster::read(&rosters).unwrap().rows;
        let result = PartyDirectory(&deployment.get_path("steward")).create_network(
            "vfq.test/log",
            &rows,
            None,
            |genesis| genesis.format_version = format_version,
        );
        result.unwrap();
        fs::copy(deployment.get_path("steward/network.vfq"), deployment.get_path("first.vfq"))
            .unwrap();
        deployment.join_and_start(&names);
        deployment.enroll_party("analyst", "alice");
        deployment.enroll_party("owner", "clinic");
        deployment.start_server("clinic");
        // An owner serves no network that is not upgraded.
        if format_version == FormatVersion::CURRENT {
            deployment.wait_until_ready("clinic");
        }
        deployment
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs `vfq` in the directory, with the space-separated `arguments` and then `last_arguments`.
    pub fn run_with(&self, arguments: &str, last_arguments: &[&str]) -> Output {
        self.build_command(arguments).args(last_arguments).output().unwrap().into()
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.run_with(arguments, &[])
    }

    /// Repeats a command until it succeeds, as an operator does while servers start.
    #[track_caller]
    pub fn repeat_with(&self, arguments: &str, last_arguments: &[&str]) -> Output {
        let mut last_output = None;
        wait_until(arguments, || {
            let output = last_output.insert(self.run_with(arguments, last_arguments));
            eprint!("{}", output.stderr);
            output.exit_code == Some(0)
        });
        last_output.unwrap()
    }

    /// Returns the first output of a command whose exit code is not 5.
    #[track_caller]
    pub fn run_until_available(&self, arguments: &str) -> Output {
        let mut output = None;
        wait_until(arguments, || output.insert(self.run_command(arguments)).exit_code != Some(5));
        output.unwrap()
    }

    /// Returns the standard output of [`Self::repeat_with`].
    #[track_caller]
    pub fn repeat_command(&self, arguments: &str) -> String {
        self.repeat_with(arguments, &[]).stdout
    }

    /// Returns the `rows` of the first answer to `sql` that includes all owners in scope.
    #[track_caller]
    pub fn query_rows(&self, flags: &str, sql: &str) -> Value {
        let command = "query --config alice/analyst.toml --format json --min-coverage 1";
        self.repeat_with(&format!("{command} {flags}"), &[sql]).parse_json()["rows"].take()
    }

    /// Creates the directory `name` and the roster `NAME.csv`. A known party keeps its ports.
    pub fn initialize_party(&mut self, role: &'static str, name: &str) {
        if !self.parties.contains_key(name) {
            let port =
                if role == "analyst" || role == "auditor" { 0 } else { self.allocate_ports() };
            self.parties.insert(name.to_owned(), (role, port));
        }
        let flags = match role {
            "registry" | "coordinator" => format!("--address {}", self.get_address(name, 0)),
            "owner" => "--kind clinic --region west".to_owned(),
            _ => String::new(),
        };
        self.write_roster(name, &format!("party init {role} {name} --dir {name} {flags}"));
    }

    /// Stores the output of `command` in `NAME.csv`.
    pub fn write_roster(&self, name: &str, command: &str) {
        let output = self.run_command(command);
        fs::write(self.get_roster_path(name), &output.assert_success().stdout).unwrap();
    }

    pub fn enroll_party(&mut self, role: &'static str, name: &str) {
        self.initialize_party(role, name);
        self.repeat_command(&format!("steward enroll {STEWARD} {name}.csv"));
        self.join_network(name).assert_success();
    }

    /// Runs `party join`, and gives a new configuration the ports and the mark directory.
    pub fn join_network(&self, name: &str) -> Output {
        self.join_with_file(name, "steward/network.vfq")
    }

    /// `first.vfq` is the network file from before the steward's first change.
    pub fn join_with_file(&self, name: &str, network_file: &str) -> Output {
        let path = self.get_path(&self.get_config_file(name));
        let (is_new, id) = (!path.exists(), self.read_network().id().0);
        let output =
            self.run_command(&format!("party join --dir {name} --network-id {id} {network_file}"));
        if is_new && let Ok(text) = fs::read_to_string(&path) {
            let address = self.get_address(name, PORT_COUNT - 1);
            let text = match self.parties[name].0 {
                "registry" => {
                    format!("mark_directory = \"mark\"\nhttp_listen_address = {address:?}\n{text}")
                }
                _ => text.replace("127.0.0.1:7202", &address),
            };
            fs::write(path, text).unwrap();
        }
        output
    }

    pub fn read_network(&self) -> Network {
        Network::read(&self.get_path("steward/network.vfq")).unwrap()
    }

    pub fn join_and_start(&mut self, names: &[&str]) {
        for name in names {
            self.join_network(name).assert_success();
            self.start_server(name);
        }
        names.iter().for_each(|name| self.wait_until_ready(name));
    }

    pub fn start_server(&mut self, name: &str) {
        let (role, config_file) = (self.parties[name].0, self.get_config_file(name));
        let log_path = self.get_path(&format!("{name}.log"));
        let log = File::options().create(true).append(true).open(log_path).unwrap();
        let mut command = self.build_command(&format!("{role} run --config {config_file}"));
        let previous = self.servers.insert(name.to_owned(), command.stderr(log).spawn().unwrap());
        assert!(previous.is_none(), "{name} is already running");
    }

    pub fn pause_server(&self, name: &str) {
        let command = format!("kill -STOP {}", self.servers[name].id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    }

    pub fn resume_server(&self, name: &str) {
        let command = format!("kill -CONT {}", self.servers[name].id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    }

    pub fn kill_server(&mut self, name: &str) {
        let mut server = self.servers.remove(name).unwrap();
        server.kill().and_then(|()| server.wait()).unwrap();
    }

    pub fn wait_until_ready(&self, name: &str) {
        self.repeat_command(&format!("ready --timeout 5 --config {}", self.get_config_file(name)));
    }

    /// Waits until each node has every write that is confirmed now.
    pub fn wait_until_all_nodes_are_current(&self) {
        let read_size = |name| {
            let note = HttpSource::new(&self.get_log_url(name)).read_file("checkpoint").ok()?;
            Some(Checkpoint::parse_note(str::from_utf8(&note).unwrap()).unwrap().size)
        };
        let mut max_size = None;
        wait_until("all nodes have the latest checkpoint", || {
            let sizes = NODES.map(read_size);
            sizes.iter().all(Option::is_some)
                && sizes.into_iter().min()
                    >= Some(*max_size.get_or_insert(sizes.into_iter().max().flatten()))
        });
    }

    /// Replaces the key of the running node `name`, and restarts it.
    pub fn rotate_node_key(&mut self, name: &str) {
        self.write_roster(name, &format!("party rotate-key --dir {name}"));
        self.repeat_command(&format!("steward rotate {STEWARD} {name}.csv"));
        self.kill_server(name);
        self.join_and_start(&[name]);
    }

    /// Gives the server `name` other ports in the next [`Self::initialize_party`].
    pub fn forget_ports(&mut self, name: &str) {
        self.parties.remove(name);
    }

    /// Destroys r1 and r2, and follows the runbook up to `steward recover`.
    pub fn replace_lost_majority(&mut self) {
        NODES[1..].iter().for_each(|name| self.kill_server(name));
        for name in &NODES[1..] {
            fs::remove_dir_all(self.get_path(name)).unwrap();
            self.initialize_party("registry", name);
        }
        if !self.servers.contains_key("r0") {
            self.start_server("r0");
        }
        self.run_command(&format!("steward rotate {STEWARD} --offline r1.csv r2.csv"))
            .assert_success();
        self.join_and_start(&NODES[1..]);
        self.wait_until_ready("r0");
    }

    /// Runs `steward recover`, lets `alice` join the epoch, and returns the report.
    pub fn recover_network(&self) -> String {
        let report = self.repeat_command(&format!("steward recover {STEWARD}"));
        self.join_network("alice").assert_success();
        report
    }

    /// Loads the CSV `text` into `owner`.
    pub fn ingest_text(&self, owner: &str, text: &str) {
        fs::write(self.get_path("rows.csv"), text).unwrap();
        self.repeat_command(&format!("owner ingest --config {owner}/owner.toml rows.csv"));
    }

    /// Returns the space-separated `log_url` of the nodes.
    pub fn format_log_urls(&self) -> String {
        NODES.map(|name| self.get_log_url(name)).join(" ")
    }

    pub fn get_log_url(&self, name: &str) -> String {
        format!("http://{}", self.get_address(name, PORT_COUNT - 1))
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command
    }

    /// Returns the first of [`PORT_COUNT`] consecutive ports.
    fn allocate_ports(&mut self) -> u16 {
        loop {
            let ports =
                [(); PORT_COUNT as _].map(|()| self.port_allocator.allocate_port().unwrap());
            if ports.windows(2).all(|pair| pair[0] + 1 == pair[1]) {
                return ports[0];
            }
        }
    }

    fn get_address(&self, name: &str, port_offset: u16) -> String {
        format!("127.0.0.1:{}", self.parties[name].1 + port_offset)
    }

    fn get_config_file(&self, name: &str) -> String {
        format!("{name}/{}.toml", self.parties[name].0)
    }

    fn get_roster_path(&self, name: &str) -> PathBuf {
        self.get_path(&format!("{name}.csv"))
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for server in self.servers.values_mut() {
            let _ = server.kill().and_then(|()| server.wait());
        }
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the network's logs and data are in {}", self.directory.path().display());
        }
    }
}
