//! `vfq audit`, `vfq monitor` and `vfq evidence`, run as processes.

use std::process::Stdio;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use vfq_core::entry::{MemberEnrollment, Role, Write};
use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::predicate::Predicate;
use vfq_core::state::OwnerStatus;
use vfq_files::write_secret_key;
use vfq_owner::{Availability, DisclosurePolicy};
use vfq_replica::testing::derive_key;

use crate::network::{CODE_SQL, Network, OWNER, wait_for};
use crate::owners::{AlteredResults, DeclinedScans, Forger, TaskCounter};

pub const QUERY: &str =
    "query --config analyst.toml --format json --save answer -- SELECT COUNT(*) FROM records";

/// Runs `vfq` in the network's directory, checks its exit code and returns its output.
/// The text after ` -- ` is one argument.
pub async fn run_command(network: &Network, arguments: &str, expected_code: i32) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
    let mut parts = arguments.split(" -- ");
    command.args(parts.next().unwrap().split(' ')).args(parts);
    command.current_dir(network.directory.path()).kill_on_drop(true);
    let output = wait_for(command.output()).await.unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "vfq {arguments}: {text}");
    text
}

/// Parses the first line of the `output` of a command with `--format json`.
pub fn parse_report(output: &str) -> Value {
    serde_json::from_str(output.lines().next().unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_suspends_a_dishonest_owner_and_writes_checkable_evidence() {
    let mut network = Network::start(2).await;
    let audit = "audit --config analyst.toml --once";
    assert!(run_command(&network, audit, 0).await.contains("owner 0: consistent"));
    run_command(&network, "audit --config analyst.toml --owner 2", 2).await;
    run_command(&network, QUERY, 0).await;
    let verify = "verify --trust trust.toml --config analyst.toml answer";
    run_command(&network, verify, 0).await;

    network.corrupt_owner(Forger::change_sex()).await;
    assert!(run_command(&network, audit, 4).await.contains("suspended at log index"));
    let evidence = "evidence --trust trust.toml owner-0-version-1.fraud";
    assert!(run_command(&network, evidence, 0).await.contains("owner 0 committed to false cells"));
    assert!(run_command(&network, verify, 4).await.contains("includes owner 0"));
    let report = run_command(&network, &format!("{verify} --format json"), 4).await;
    let log_index = network.get_record().await.suspensions[0].entry_index;
    assert_eq!(
        parse_report(&report)["discredited"],
        json!([{"owner_id": 0, "log_index": log_index}])
    );
    run_command(&network, "verify --trust trust.toml answer", 0).await;
    assert!(run_command(&network, QUERY, 3).await.contains("\"suspended\""));
    // The monitor verifies the signatures of the report.
    run_command(
        &network,
        &format!("monitor --trust trust.toml --answer answer {}", network.log_url),
        0,
    )
    .await;

    let path = network.directory.path().join("owner-0-version-1.fraud");
    std::fs::write(&path, &std::fs::read(&path).unwrap()[..1_000]).unwrap();
    run_command(&network, evidence, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn monitor_proves_fork_between_registries_that_share_keys() {
    let (first, second) = (Network::start(1).await, Network::start(1).await);
    let monitor = format!("monitor --trust trust.toml --state progress {}", first.log_url);
    assert!(run_command(&first, &monitor, 0).await.contains("is consistent"));
    first.append_rows(OWNER, 1).await;
    run_command(&first, &monitor, 0).await;
    run_command(&first, &format!("{monitor}/missing"), 5).await;

    run_command(&first, QUERY, 0).await;
    let size = first.session.sync().await.unwrap().tree_size();
    while second.session.sync().await.unwrap().tree_size() < size {}
    let against_answer = format!("monitor --trust trust.toml --answer answer {}", second.log_url);
    assert!(run_command(&first, &against_answer, 4).await.contains("has forked"));

    let output = run_command(&first, &format!("{monitor} {}", second.log_url), 4).await;
    let (_, path) = output.trim_end().split_once("the evidence is in ").unwrap();
    let finding = run_command(&first, &format!("evidence --trust trust.toml {path}"), 0).await;
    assert!(finding.contains("signed both: registry-0+"), "{finding}");
}

#[tokio::test(flavor = "multi_thread")]
async fn continuous_audit_continues_after_coordinators_deny_its_key() {
    let (mut network, key) = (Network::start(1).await, derive_key("new", 0));
    network.corrupt_owner(Forger::change_sex()).await;
    write_secret_key(&network.directory.path().join("analyst-0.key"), &key).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
    command.args(["audit", "--config", "analyst.toml"]).current_dir(network.directory.path());
    let mut auditor = command
        .env("VFQ_LOG", "vfq::commands=warn")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut warnings = BufReader::new(auditor.stderr.take().unwrap()).lines();
    wait_for(warnings.next_line()).await.unwrap();

    let enrollment = MemberEnrollment::new(MemberId(4), key.public_key(), "auditor", Role::Analyst);
    let enrollment = Signed::sign(enrollment, network.genesis.network(), &derive_key("steward", 0));
    network.session.submit(Write::EnrollMember(enrollment)).await.unwrap();
    network.wait_for_record(|record| record.get_status() == OwnerStatus::Suspended).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_stores_its_checkpoint_in_the_session_file() {
    let network = Network::start(1).await;
    let [config_path, session_path] =
        ["analyst.toml", "session"].map(|name| network.directory.path().join(name));
    let mut config = vfq_client::ClientConfig::read(&config_path).unwrap();
    config.session_file = Some(session_path.clone());
    vfq_files::write_toml(&config_path, &config).unwrap();
    run_command(&network, "audit --config analyst.toml --once", 0).await;
    assert!(session_path.with_extension("checkpoint").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_does_not_pass_an_owner_with_invalid_results() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(AlteredResults(|_, cells| *cells = vec![u8::MAX])).await;
    let output = run_command(&network, "audit --config analyst.toml --once", 5).await;
    assert!(output.contains("owner 0: no valid result arrived for"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn excluded_owner_does_not_count_as_a_finished_audit() {
    let mut network = Network::start(2).await;
    let audit = "audit --config analyst.toml --once";
    network.corrupt_owner(Forger::change_sex()).await;
    run_command(&network, audit, 4).await;
    run_command(&network, audit, 0).await;
    network.owners[1].set_availability(Availability::Offline);
    assert!(run_command(&network, audit, 5).await.contains("none of 2 audits finished"));
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_exits_with_4_if_an_error_follows_a_violation() {
    let mut network = Network::start(1).await;
    network.corrupt_owner(Forger::change_sex()).await;
    let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
    command.args(["audit", "--config", "analyst.toml", "--once"]);
    command.stdout(std::fs::File::options().write(true).open("/dev/full").unwrap());
    command.current_dir(network.directory.path()).stderr(Stdio::null()).kill_on_drop(true);
    assert_eq!(wait_for(command.status()).await.unwrap().code(), Some(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_passes_an_owner_whose_disclosure_limits_decline_a_scan() {
    let (mut network, default) = (Network::start(1).await, DisclosurePolicy::default());
    for policy in [
        DisclosurePolicy { allow_single_age: false, ..default },
        DisclosurePolicy { allow_single_day: false, max_dimensions: 1, ..default },
        DisclosurePolicy { max_attributes: Some(1), ..default },
    ] {
        network.restart_owner(|config, _| config.disclosure = policy).await;
        network.get_claim("SELECT payer, COUNT(*) FROM records GROUP BY payer").await;
        let output = run_command(&network, "audit --config analyst.toml --once", 0).await;
        assert!(output.contains("owner 0: consistent"), "{output}");
        assert!(policy.max_attributes.is_none() || output.contains("unanswered"), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_finishes_for_an_owner_that_allows_no_groups() {
    let (mut network, default) = (Network::start(1).await, DisclosurePolicy::default());
    for policy in [
        DisclosurePolicy { max_dimensions: 0, ..default },
        DisclosurePolicy { max_attributes: Some(0), ..default },
    ] {
        network.restart_owner(|config, _| config.disclosure = policy).await;
        network.get_claim("SELECT SUM(dispense_amount) FROM records").await;
        let output = run_command(&network, "audit --config analyst.toml --once", 0).await;
        assert!(output.contains("owner 0: consistent, with"), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_does_not_pass_an_owner_that_declines_scans_within_its_disclosure_limits() {
    let mut network = Network::start(1).await;
    for owner in [
        DeclinedScans(|_| true),
        DeclinedScans(|scan| scan.filter == Predicate::TRUE),
        DeclinedScans(|scan| scan.filter == Predicate::TRUE && scan.groups.is_empty()),
    ] {
        network.corrupt_owner(owner).await;
        network.wait_until_serving().await;
        let output = run_command(&network, "audit --config analyst.toml --once", 5).await;
        assert!(output.contains("owner 0: no valid result arrived for"), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_audit_exits_with_5_unless_it_is_continuous() {
    for (flags, expected_code) in [(&["--once"][..], 5), (&[], 0)] {
        let (mut network, counter) = (Network::start(1).await, TaskCounter::default());
        network.corrupt_owner(counter.clone()).await;
        network.get_claim(CODE_SQL).await;
        let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
        command.args(["audit", "--config", "analyst.toml"]).args(flags);
        command.current_dir(network.directory.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut auditor = command.kill_on_drop(true).spawn().unwrap();
        wait_for(async {
            while counter.0.load(Ordering::SeqCst) == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
        let process_id = Pid::from_raw(auditor.id().unwrap() as i32).unwrap();
        kill_process(process_id, Signal::TERM).unwrap();
        assert_eq!(wait_for(auditor.wait()).await.unwrap().code(), Some(expected_code));
    }
}
