//! Kills the steward's commands at each of their file writes and requests, and follows
//! `docs/runbook.md` from there, with the registry up and down. `VFQ_INTERRUPTION_SEED` selects other
//! delays and disasters.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::PublicKey;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{SQL, cut_power, erase_nodes, extend_log, wait_until_recovery_is_required};

/// Logs a line before and after each file write, and before each request about the copies. Every
/// other request is between two of those.
const STEP_FILTER: &str = "off,vfq_files=trace,vfq_registry::log_copy::messages=trace";
const RECOVERY_FLAGS: &str = "--recovery-key 0.key --recovery-key 1.key";
const MAX_KILL_DELAY_US: u64 = 2_000;

struct Scenario {
    deployment: Deployment,
    rng: ChaCha8Rng,
    /// The flags that set the keys of [`RECOVERY_FLAGS`].
    set_flags: String,
}

impl Scenario {
    fn start() -> Self {
        let deployment = Deployment::start(FormatVersion::CURRENT);
        deployment.ingest_text("clinic", "age\n1\n");
        let keys = [0, 1].map(|index| {
            deployment.repeat_command(&format!("steward create-recovery-key {index}.key"))
        });
        let keys = keys.each_ref().map(|key| key.trim()).join(",");
        let seed = std::env::var("VFQ_INTERRUPTION_SEED").map_or(1, |seed| seed.parse().unwrap());
        let set_flags = format!("--set-recovery-keys {keys} --threshold 2");
        Self { deployment, rng: ChaCha8Rng::seed_from_u64(seed), set_flags }
    }

    fn start_with_recovery_keys() -> Self {
        let scenario = Self::start();
        scenario.run_steward(&format!("rotate-key {}", scenario.set_flags));
        scenario
    }

    /// Repeats a command only while it is unavailable, and returns its standard output.
    #[track_caller]
    fn run_steward(&self, arguments: &str) -> String {
        let output = self.deployment.run_until_available(&format!("steward {arguments} {STEWARD}"));
        output.assert_success().stdout.clone()
    }

    /// Kills a command after the first step for which `is_last` holds, given the step's index and
    /// its line. Returns the standard output, or `None` if there was no such step.
    fn kill_steward(
        &mut self,
        arguments: &str,
        is_last: impl Fn(usize, &str) -> bool,
    ) -> Option<String> {
        let mut command = self.deployment.build_command(&format!("steward {arguments} {STEWARD}"));
        command.env("VFQ_LOG", STEP_FILTER).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut steps = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        // A request to several servers, or its retry, is one step.
        let (mut index, mut previous_step) = (0, String::new());
        let last_step = steps.find(|line| {
            let Some((_, step)) = line.split_once("TRACE") else { return false };
            let is_new = std::mem::replace(&mut previous_step, step.to_owned()) != step;
            index += usize::from(is_new);
            is_new && is_last(index - 1, step)
        });
        let delay = Duration::from_micros(self.rng.random_range(0..MAX_KILL_DELAY_US));
        if last_step.is_some() {
            std::thread::sleep(delay);
            child.kill().unwrap();
        }
        let output = child.wait_with_output().unwrap();
        // Exit code 5 asks for a repetition.
        assert!(last_step.is_some() || matches!(output.status.code(), Some(0 | 5)), "{output:?}");
        eprintln!("killed `steward {arguments}` at {last_step:?}");
        last_step.map(|_| String::from_utf8(output.stdout).unwrap())
    }

    /// Kills a command once its rotation is logged, and before it writes the network file.
    fn interrupt_logged_rotation(&mut self, flags: &str) {
        let is_last = |_, line: &str| line.contains("sending a request");
        self.kill_steward(&format!("rotate-key {flags}"), is_last).unwrap();
    }

    /// Cuts the power of all nodes, and recovers without r2. r0 may also lose its disk.
    fn recover_from_disaster(&mut self) {
        cut_power(&mut self.deployment, &NODES);
        if self.rng.random() {
            fs::remove_dir_all(self.deployment.get_path("r0/data")).unwrap();
        }
        NODES[..2].iter().for_each(|name| self.deployment.start_server(name));
        let output = self.deployment.run_command(&format!("steward recover {STEWARD}"));
        let report = match output.exit_code {
            Some(0) => output.stdout,
            _ => {
                // The disaster can closely follow a completed rotation, which a server then lacks.
                output.assert_failure(5, "join and restart");
                self.join_and_restart(&[&NODES[..2], &COORDINATORS].concat());
                self.run_steward("recover")
            }
        };
        assert!(report.starts_with("Started epoch"), "{report}");
        self.deployment.start_server("r2");
    }

    /// Cuts the power of nodes and coordinators, and replaces the nodes with `names` while all are down.
    /// Returns the replaced keys.
    fn replace_nodes_offline(&mut self, names: &[&str]) -> Vec<PublicKey> {
        let old_keys = self.list_node_keys();
        cut_power(&mut self.deployment, &NODES);
        COORDINATORS.iter().for_each(|name| self.deployment.kill_server(name));
        for name in names {
            fs::remove_dir_all(self.deployment.get_path(name)).unwrap();
            self.deployment.initialize_party("registry", name);
        }
        self.run_steward(&format!("rotate --offline {}.csv", names.join(".csv ")));
        names.iter().for_each(|name| self.join_network(name));
        let new_keys = self.list_node_keys();
        old_keys.into_iter().filter(|key| !new_keys.contains(key)).collect()
    }

    fn list_node_keys(&self) -> Vec<PublicKey> {
        let network = self.deployment.read_network();
        network.key_set().body.keys.iter().map(|key| key.public_key).collect()
    }

    fn start_nodes_and_coordinators(&mut self) {
        NODES.iter().chain(&COORDINATORS).for_each(|name| self.deployment.start_server(name));
    }

    /// Runs `recover` `count` times, and then restores the steward's directory from before.
    fn abandon_epochs(&mut self, count: usize) {
        self.run_and_restore_steward(|scenario| {
            (0..count).for_each(|_| drop(scenario.run_steward("recover")));
        });
    }

    /// Calls `run_commands`, and then restores the steward's directory from before.
    fn run_and_restore_steward(&mut self, run_commands: impl FnOnce(&mut Self)) {
        let directory = self.deployment.get_path("steward");
        let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        run_commands(self);
        fs::remove_file(directory.join("log-copy.vfq")).unwrap();
        files.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    }

    fn join_and_restart(&mut self, names: &[&str]) {
        for name in names {
            self.deployment.kill_server(name);
            self.join_network(name);
            self.deployment.start_server(name);
        }
    }

    fn join_network(&self, name: &str) {
        self.deployment.join_network(name).assert_success();
    }

    /// Interrupts the result of `prepare_command` at each step in turn, and repeats it. With
    /// `is_registry_down`, a disaster and a recovery precede the repetition.
    fn interrupt_each_step(
        mut self,
        is_registry_down: bool,
        mut prepare_command: impl FnMut(&mut Self, usize) -> String,
    ) {
        for step_index in 0.. {
            let arguments = prepare_command(&mut self, step_index);
            if self.kill_steward(&arguments, |index, _| index == step_index).is_none() {
                assert!(step_index >= 8, "`steward {arguments}` has only {step_index} steps");
                break;
            }
            if is_registry_down {
                self.recover_from_disaster();
            }
            self.run_steward(&arguments);
            NODES.iter().for_each(|name| self.deployment.wait_until_ready(name));
        }
        self.assert_service();
    }

    fn assert_service(&mut self) {
        self.run_steward("rotate-key");
        self.deployment.enroll_party("analyst", "last");
        self.join_network("alice");
        self.deployment.ingest_text("clinic", "age\n2\n");
        assert_eq!(self.deployment.query_rows("", SQL), json!([[2]]));
        let urls = self.deployment.format_log_urls();
        self.deployment.repeat_command(&format!("monitor --trust steward/trust.toml {urls}"));
    }
}

/// Runs `interrupt` on new scenarios until it has a result. A command can finish before its kill.
fn repeat_until_interrupted<T>(interrupt: impl Fn(Scenario) -> Option<T>) -> T {
    (0..10)
        .find_map(|_| interrupt(Scenario::start()))
        .expect("each command finished before its kill")
}

/// Runs one scenario with the registry up, and one with it down.
fn interrupt_command(prepare_command: impl Fn(&mut Scenario, usize) -> String + Sync) {
    std::thread::scope(|scope| {
        for is_registry_down in [false, true] {
            let prepare_command = &prepare_command;
            scope.spawn(move || {
                let scenario = Scenario::start_with_recovery_keys();
                scenario.interrupt_each_step(is_registry_down, prepare_command)
            });
        }
    });
}

#[test]
fn rotation_of_the_key_can_be_killed_at_each_step() {
    interrupt_command(|scenario, step_index| {
        // The recovery keys end each run of rotations before its limit.
        let uses_recovery_keys = step_index % 4 == 3 || scenario.rng.random_bool(0.3);
        format!("rotate-key {}", if uses_recovery_keys { RECOVERY_FLAGS } else { "" })
    });
}

#[test]
fn recovery_can_be_killed_at_each_step() {
    interrupt_command(|_, _| "recover".to_owned());
}

#[test]
fn offline_replacement_follows_recoveries_that_are_killed_at_each_step() {
    // Each replacement waits for the coordinators, so the steps are divided among scenarios.
    const SCENARIO_COUNT: usize = 4;
    let run_steps = |first_index| {
        let mut scenario = Scenario::start();
        for step_index in (first_index..).step_by(SCENARIO_COUNT) {
            let mut kills = 0..scenario.rng.random_range(1..=2);
            let is_last = |index, _: &str| index == step_index;
            if !kills.all(|_| scenario.kill_steward("recover", is_last).is_some()) {
                assert!(step_index >= 8, "`steward recover` has only {step_index} steps");
                break;
            }
            let names = &NODES[scenario.rng.random_range(1..=2)..];
            let replaced_keys = scenario.replace_nodes_offline(names);
            assert_eq!(replaced_keys.len(), names.len());
            let expected_keys = scenario.list_node_keys();
            scenario.start_nodes_and_coordinators();
            scenario.run_steward("recover");
            assert_eq!(scenario.list_node_keys(), expected_keys);
            let trust = scenario.deployment.read_network().build_trust();
            assert!(replaced_keys.iter().all(|key| trust.replaced_registry_keys.contains(key)));
            NODES.iter().for_each(|name| scenario.deployment.wait_until_ready(name));
        }
        scenario.assert_service();
    };
    std::thread::scope(|scope| {
        (0..SCENARIO_COUNT).for_each(|index| drop(scope.spawn(move || run_steps(index))));
    });
}

#[test]
fn recovery_keeps_the_offline_replacement_of_a_steward_from_a_backup() {
    for (epoch_count, names) in [(1, &NODES[2..]), (2, &NODES[1..])] {
        let mut scenario = Scenario::start();
        scenario.abandon_epochs(epoch_count);
        scenario.replace_nodes_offline(names);
        let expected_keys = scenario.list_node_keys();
        scenario.start_nodes_and_coordinators();
        // A new node halts if the abandoned key set has a higher sequence than its own.
        let output = scenario.deployment.run_command(&format!("steward recover {STEWARD}"));
        assert!(matches!(output.exit_code, Some(0 | 5)), "{}", output.stderr);
        assert_eq!(scenario.list_node_keys(), expected_keys);
        scenario.join_and_restart(&NODES);
        scenario.run_steward("recover");
        assert_eq!(scenario.list_node_keys(), expected_keys);
        scenario.assert_service();
    }
}

#[test]
fn recovery_keeps_the_logged_replacement_that_a_steward_from_a_backup_lacks() {
    let mut scenario = Scenario::start();
    let (replaced_key, mut logged_key) = (scenario.list_node_keys()[0], None);
    scenario.run_and_restore_steward(|scenario| {
        scenario.deployment.rotate_node_key("r0");
        logged_key = Some(scenario.list_node_keys()[0]);
        scenario.deployment.wait_until_all_nodes_are_current();
        scenario.run_steward("set-retraction-quota 0 500");
        scenario.deployment.query_rows("", SQL);
    });
    // Two commands give the pending key set a higher sequence than the logged one.
    scenario.replace_nodes_offline(&["r1"]);
    fs::remove_dir_all(scenario.deployment.get_path("r2")).unwrap();
    scenario.deployment.initialize_party("registry", "r2");
    scenario.run_steward("rotate --offline r2.csv");
    NODES[1..].iter().for_each(|name| scenario.join_network(name));
    let mut expected_keys = scenario.list_node_keys();
    assert_eq!(expected_keys[0], replaced_key);
    expected_keys[0] = logged_key.unwrap();

    scenario.start_nodes_and_coordinators();
    scenario.run_steward("recover");
    assert_eq!(scenario.list_node_keys(), expected_keys);
    let trust = scenario.deployment.read_network().build_trust();
    assert!(trust.replaced_registry_keys.contains(&replaced_key));
    scenario.join_and_restart(&NODES);
    NODES.iter().for_each(|name| scenario.deployment.wait_until_ready(name));
    scenario.assert_service();
}

#[test]
fn command_keeps_the_offline_replacement_of_a_node_whose_rotation_the_backup_lacks() {
    let run_scenario = |arguments| {
        let mut scenario = Scenario::start();
        scenario.run_and_restore_steward(|scenario| {
            scenario.deployment.rotate_node_key("r2");
            scenario.deployment.wait_until_all_nodes_are_current();
            scenario.deployment.query_rows("", SQL);
        });
        COORDINATORS.iter().chain(&["r2"]).for_each(|name| scenario.deployment.kill_server(name));
        fs::remove_dir_all(scenario.deployment.get_path("r2")).unwrap();
        scenario.deployment.initialize_party("registry", "r2");
        scenario.run_steward("rotate --offline r2.csv");
        let expected_keys = scenario.list_node_keys();
        COORDINATORS.iter().for_each(|name| scenario.deployment.start_server(name));
        scenario.run_steward(arguments);
        assert_eq!(scenario.list_node_keys(), expected_keys);
        scenario.deployment.join_and_start(&["r2"]);
        scenario.deployment.wait_until_ready("r2");
        scenario.assert_service();
    };
    std::thread::scope(|scope| {
        for arguments in ["set-retraction-quota 0 500", "recover"] {
            scope.spawn(move || run_scenario(arguments));
        }
    });
}

#[test]
fn trust_file_and_new_nodes_reject_the_replaced_nodes_of_an_abandoned_epoch() {
    let mut scenario = Scenario::start();
    scenario.run_steward("set-retraction-quota 0 500");
    // The next epoch has the number 1 and the sequence 2.
    scenario.abandon_epochs(3);
    scenario.deployment.query_rows("--save abandoned.vfq", SQL);
    let verify = "verify --trust steward/trust.toml abandoned.vfq";
    scenario.deployment.run_command(verify).assert_success();
    scenario.replace_nodes_offline(&NODES[1..]);
    for name in COORDINATORS {
        let copy_directory = scenario.deployment.get_path(&format!("{name}/secret.log-copy"));
        fs::remove_dir_all(copy_directory).unwrap();
    }
    NODES[1..].iter().chain(&COORDINATORS).for_each(|name| scenario.deployment.start_server(name));
    assert!(scenario.run_steward("recover --accept-loss").contains("Started epoch 1 "));
    scenario.deployment.run_command(verify).assert_failure(4, "replaced_registry_keys");

    // r0 sends its peers the abandoned key set.
    scenario.join_network("r0");
    scenario.deployment.start_server("r0");
    wait_until_recovery_is_required(&scenario.deployment, "r0");
    scenario.run_steward("revoke alice");
}

#[test]
fn command_after_an_interrupted_recovery_keeps_the_entries_of_the_stewards_copy() {
    let mut scenario = Scenario::start();
    COORDINATORS.iter().for_each(|name| scenario.deployment.kill_server(name));
    extend_log(&scenario.deployment);
    erase_nodes(&mut scenario.deployment);
    COORDINATORS.iter().for_each(|name| scenario.deployment.start_server(name));
    let is_last = |_, line: &str| line.contains("replaced a file") && line.contains("network.vfq");
    scenario.kill_steward("recover", is_last).unwrap();
    scenario.run_steward("set-retraction-quota 0 500");
    scenario.assert_service();
}

#[test]
fn change_of_a_party_can_be_killed_at_each_step() {
    interrupt_command(|scenario, step_index| {
        scenario.deployment.initialize_party("analyst", &format!("analyst{step_index}"));
        format!("enroll analyst{step_index}.csv")
    });
}

#[test]
fn action_can_be_killed_at_each_step() {
    interrupt_command(|_, step_index| format!("set-retraction-quota 0 {}", 1_000 + step_index));
}

#[test]
fn change_of_a_node_can_be_killed_at_each_step() {
    interrupt_command(|scenario, step_index| {
        // A learner that never runs is added and removed in turn.
        let name = format!("learner{}", step_index / 2);
        if step_index % 2 == 1 {
            return format!("revoke {name}");
        }
        scenario.deployment.initialize_party("registry", &name);
        format!("enroll {name}.csv")
    });
}

#[test]
fn recovery_completes_an_interrupted_first_rotation() {
    let mut scenario = Scenario::start();
    scenario.interrupt_logged_rotation(&scenario.set_flags.clone());
    scenario.recover_from_disaster();
    scenario.run_steward(&format!("rotate-key {RECOVERY_FLAGS}"));
    scenario.assert_service();
}

#[test]
fn recovery_completes_an_interrupted_rotation_that_no_server_knows() {
    let mut scenario = repeat_until_interrupted(|mut scenario| {
        COORDINATORS.iter().for_each(|name| scenario.deployment.kill_server(name));
        scenario.interrupt_logged_rotation(&scenario.set_flags.clone());
        let config = fs::read_to_string(scenario.deployment.get_path("steward/steward.toml"));
        (!config.unwrap().contains("secret.2.key")).then_some(scenario)
    });
    erase_nodes(&mut scenario.deployment);
    COORDINATORS.iter().for_each(|name| scenario.deployment.start_server(name));
    assert!(scenario.run_steward("recover").contains("is now in steward/secret.2.key"));
    scenario.run_steward(&format!("rotate-key {RECOVERY_FLAGS}"));
    scenario.assert_service();
}

#[test]
fn empty_nodes_learn_the_key_of_the_steward_from_the_coordinators() {
    let mut scenario = Scenario::start_with_recovery_keys();
    scenario.deployment.wait_until_all_nodes_are_current();
    scenario.deployment.repeat_command("owners --config alice/analyst.toml");
    erase_nodes(&mut scenario.deployment);
    scenario.run_steward("recover");
    scenario.assert_service();
}

#[test]
fn offline_rotation_follows_an_interrupted_rotation_and_can_be_killed_at_each_step() {
    let mut scenario = Scenario::start_with_recovery_keys();
    scenario.interrupt_logged_rotation("");
    let arguments = format!("rotate-key --offline {RECOVERY_FLAGS}");
    let mut step_index = 0;
    while scenario.kill_steward(&arguments, |index, _| index == step_index).is_some() {
        step_index += 1;
    }
    assert!(step_index >= 4, "`steward {arguments}` has only {step_index} steps");
    scenario.join_and_restart(&[&NODES[..], &COORDINATORS].concat());
    scenario.run_steward("recover");
    scenario.assert_service();
}

#[test]
fn rotation_with_other_options_does_not_stop_at_the_interrupted_one() {
    let mut scenario = Scenario::start();
    scenario.interrupt_logged_rotation("");
    let output = scenario.run_steward(&format!("rotate-key {}", scenario.set_flags));
    assert!(output.contains("Any 2 of 2 recovery keys"), "{output}");
}

#[test]
fn killed_and_repeated_recovery_both_list_a_lost_revocation() {
    let (scenario, killed) = repeat_until_interrupted(|mut scenario| {
        COORDINATORS.iter().for_each(|name| scenario.deployment.kill_server(name));
        scenario.run_steward("revoke alice");
        fs::remove_file(scenario.deployment.get_path("steward/log-copy.vfq")).unwrap();
        erase_nodes(&mut scenario.deployment);
        COORDINATORS.iter().for_each(|name| scenario.deployment.start_server(name));
        let is_last =
            |_, line: &str| line.contains("replaced a file") && line.contains("network.vfq");
        let killed = scenario.kill_steward("recover --accept-loss", is_last).unwrap();
        scenario
            .deployment
            .get_path("steward/recovery-losses.txt")
            .exists()
            .then_some((scenario, killed))
    });
    for report in [killed, scenario.run_steward("recover")] {
        assert!(report.contains("Lost: the revocation of analyst \"alice\""), "{report}");
    }
    assert!(scenario.run_steward("recover").starts_with("Started epoch"));
}
