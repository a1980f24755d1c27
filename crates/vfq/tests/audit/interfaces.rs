//! A discredited owner, as the Python package and the console report it.

use std::process::Stdio;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::commands::{QUERY, run_command};
use crate::detection::audit_until_suspended;
use crate::network::{Network, wait_for};
use crate::owners::Forger;

/// Returns the error of the package and that of the console for the saved answer, or nulls.
async fn verify_answer(network: &Network, proxy_banner: &str) -> [Value; 2] {
    let mut command = Command::new(std::env::var_os("VFQ_TEST_PYTHON").unwrap_or("python3".into()));
    command.args(["-c", include_str!("verify_answer.py"), proxy_banner]);
    command.current_dir(network.directory.path()).kill_on_drop(true);
    let output = wait_for(command.output()).await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the Python package; scripts/test runs it"]
async fn package_and_console_reject_an_answer_once_its_owner_is_discredited() {
    let mut network = Network::start(2).await;
    run_command(&network, QUERY, 0).await;
    let mut proxy = Command::new(env!("CARGO_BIN_EXE_vfq"))
        .args(["proxy", "--config=analyst.toml", "--postgres-port=0", "--console-port=0"])
        .current_dir(network.directory.path())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let (mut output, mut banner) = (BufReader::new(proxy.stdout.take().unwrap()), String::new());
    while !banner.contains("http://") {
        assert_ne!(wait_for(output.read_line(&mut banner)).await.unwrap(), 0, "the proxy exited");
    }
    assert_eq!(verify_answer(&network, &banner).await, [Value::Null, Value::Null]);

    network.corrupt_owner(Forger::change_sex()).await;
    audit_until_suspended(&network).await;
    for error in verify_answer(&network, &banner).await {
        assert!(error.as_str().is_some_and(|text| text.contains("includes owner 0")), "{error}");
    }
}
