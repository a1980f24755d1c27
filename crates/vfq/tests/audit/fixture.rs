//! The committed files of `vfq audit` and `vfq monitor`: their evidence and their saved state.

use vfq_files::fixtures::get_fixture_path;

use crate::commands::run_command;
use crate::network::Network;

const FRAUD_FILE_V1: &str = "owner-0-version-2.fraud";
const FRAUD_FILE: &str = "row-proof.fraud";
const FORK_FILE: &str = "registry.fork";

#[tokio::test(flavor = "multi_thread")]
async fn audit_and_monitor_fixtures_verify() {
    // Every test network has the same keys.
    let network = Network::start(1).await;
    for name in [FRAUD_FILE_V1, FRAUD_FILE, FORK_FILE, "progress"] {
        std::fs::copy(get_fixture_path("audit").join(name), network.directory.path().join(name))
            .unwrap();
    }
    for (name, expected) in [
        (FRAUD_FILE_V1, "owner 0 committed false views"),
        (FRAUD_FILE, "contradicts its row proof"),
        (FORK_FILE, "signed both: registry-0+"),
    ] {
        let finding =
            run_command(&network, &format!("evidence --trust trust.toml {name}"), 0).await;
        assert!(finding.contains(expected), "{finding}");
    }
    // Without a log, all replayed leaves come from the file.
    let monitor =
        format!("monitor --trust trust.toml --state progress {}/missing", network.log_url);
    let output = run_command(&network, &monitor, 5).await;
    assert!(output.contains("replayed "), "{output}");
}
