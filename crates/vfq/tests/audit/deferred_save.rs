//! `vfq query --save` while an owner appends faster than it proves.

use std::process::Stdio;
use std::sync::Arc;

use tokio::process::Command;
use tokio::sync::watch;
use vfq_client::{MAX_CHECKPOINT_AGE, verify_answer_file};
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_protocol::row_proofs::{Priority, RowProofOutcome};
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};
use vfq_sim::hooks::Hooks;

use crate::network::{OWNER, wait_for};

/// Makes coordinators report the owner as busy for each version that the test has not released.
#[derive(Clone, Default)]
struct DelayedProofs(watch::Sender<Versions>);

#[derive(Default)]
struct Versions {
    delayed: Option<u64>,
    min_delayed: u64,
}

impl FaultHook for DelayedProofs {
    fn intercept_request(&self, request: &mut Request) -> Interception {
        let Request::ProveRows(request) = request else { return Interception::Forward };
        let vfq_core::state::RootId { owner, version, .. } = request.targets[0];
        let is_delayed = self.0.send_if_modified(|versions| {
            let is_delayed = request.priority == Priority::Save && version >= versions.min_delayed;
            versions.delayed = versions.delayed.max(is_delayed.then_some(version));
            is_delayed
        });
        if is_delayed {
            Interception::Answer(Ok(Response::RowProof(owner, RowProofOutcome::Busy)))
        } else {
            Interception::Forward
        }
    }

    fn alter_response(&self, _: &mut Response) {}
}

impl Hooks for DelayedProofs {
    fn configure_coordinator(&self, _: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = Some(Arc::new(self.clone()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deferred_save_writes_its_file_although_stdout_is_a_closed_pipe() {
    let (settings, proofs) = (ClusterSettings::for_tests(1), DelayedProofs::default());
    let cluster =
        InProcessCluster::start_with(settings, Default::default(), Arc::new(proofs.clone()));
    let (cluster, output_directory) = (cluster.await.unwrap(), tempfile::tempdir().unwrap());
    let answer_path = output_directory.path().join("answer");
    let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
    command.args(["query", "SELECT COUNT(*) FROM records", "--save"]).arg(&answer_path);
    command.arg("--config").arg(cluster.directory.get_config_file("analyst"));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut process = command.spawn().unwrap();
    drop(process.stdout.take());

    // The command defers its proofs after two attempts have outlasted their checkpoints.
    let mut expected_count = 0;
    let expire_attempts = async {
        for is_last in [false, true] {
            proofs.0.subscribe().wait_for(|versions| versions.delayed.is_some()).await.unwrap();
            let expiry = tokio::time::sleep(MAX_CHECKPOINT_AGE);
            let (publication, ()) = tokio::join!(cluster.owners.append_rows(OWNER), expiry);
            let root = publication.unwrap().root().clone();
            expected_count = root.row_count;
            let min_delayed = if is_last { u64::MAX } else { root.version };
            proofs.0.send_replace(Versions { delayed: None, min_delayed });
        }
        std::future::pending().await
    };
    let output = tokio::select! {
        output = wait_for(process.wait_with_output()) => output.unwrap(),
        output = expire_attempts => output,
    };
    let diagnostics = String::from_utf8(output.stderr).unwrap();
    assert!(answer_path.exists(), "{}: {diagnostics}", output.status);
    assert!(diagnostics.contains("owners append faster than they prove"), "{diagnostics}");
    assert_eq!(output.status.code(), Some(1), "{diagnostics}");
    let (file, trust) = (std::fs::read(answer_path), cluster.directory.read_trust().unwrap());
    let saved = verify_answer_file(file.unwrap().into(), &trust).unwrap();
    assert!(saved.is_proved());
    assert_eq!(saved.table().rows[0].cells[0].to_string(), expected_count.to_string());
}
