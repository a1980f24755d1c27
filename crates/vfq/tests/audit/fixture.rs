//! The committed files of `vfq audit` and `vfq monitor`: their evidence and their saved state.

use std::fs;

use vfq_files::fixtures::{get_fixture_path, should_regenerate_fixtures};

use crate::commands::run_command;
use crate::network::Network;
use crate::owners::Forger;

const FRAUD_FILE: &str = "owner-0-version-2.fraud";
const FORK_FILE: &str = "registry.fork";
const FILE_NAMES: [&str; 4] = [FRAUD_FILE, FORK_FILE, "baselines", "progress"];
const AUDIT: &str = "audit --config analyst.toml --once --state baselines";
const MONITOR: &str = "monitor --trust trust.toml --state progress";

async fn write_fixtures() {
    let (mut network, fork) = (Network::start(1).await, Network::start(1).await);
    let (directory, fixture_directory) =
        (network.directory.path().to_owned(), get_fixture_path("audit"));
    fs::create_dir_all(&fixture_directory).unwrap();
    let save_file = |source: &str, name| {
        fs::copy(directory.join(source), fixture_directory.join(name)).unwrap();
    };

    run_command(&network, &format!("{MONITOR} {}", network.log_url), 0).await;
    save_file("progress", "progress");
    let size = network.session.sync().await.unwrap().tree_size();
    while fork.session.sync().await.unwrap().tree_size() < size {}
    let output = run_command(&network, &format!("{MONITOR} {}", fork.log_url), 4).await;
    save_file(output.trim_end().split_once("the evidence is in ").unwrap().1, FORK_FILE);

    run_command(&network, AUDIT, 0).await;
    save_file("baselines", "baselines");
    network.corrupt_owner(Forger::change_sex(None)).await;
    run_command(&network, AUDIT, 4).await;
    save_file(FRAUD_FILE, FRAUD_FILE);
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_and_monitor_fixtures_verify() {
    if should_regenerate_fixtures() {
        write_fixtures().await;
    }
    // Every test network has the same keys and the same rows.
    let mut network = Network::start(1).await;
    for name in FILE_NAMES {
        fs::copy(get_fixture_path("audit").join(name), network.directory.path().join(name))
            .unwrap();
    }
    for (name, expected) in
        [(FRAUD_FILE, "owner 0 committed false views"), (FORK_FILE, "signed both: registry-0+")]
    {
        let finding =
            run_command(&network, &format!("evidence --trust trust.toml {name}"), 0).await;
        assert!(finding.contains(expected), "{finding}");
    }
    // Without a log, all replayed leaves come from the file.
    let output = run_command(&network, &format!("{MONITOR} {}/missing", network.log_url), 5).await;
    assert!(output.contains("replayed "), "{output}");

    // The forged views agree with each other, so only the baselines contradict them.
    network.corrupt_owner(Forger::change_sex(None)).await;
    let output = run_command(&network, AUDIT, 4).await;
    assert!(output.contains("suspended at log index"), "{output}");
}
