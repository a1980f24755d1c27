//! Certification on a running cluster with a short period, while owners lie and processes fail.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{TestCluster, wait_until};
use crate::owner::Clinic;

/// Every row matches, but the owner of `--hidden-rows` sees a filter.
const SQL: &str = "SELECT diagnosis_code, COUNT(*) FROM records WHERE age >= 0 GROUP BY 1";
const LIARS: [u64; 2] = [0, 1];
/// The standalone owner, after 12 simulated ones.
const CLINIC: u64 = 12;

fn list_included(answer: &Value) -> impl Iterator<Item = (u64, u64)> {
    let owners = answer["included"].as_array().unwrap().iter();
    owners.map(|owner| (owner["owner_id"].as_u64().unwrap(), owner["row_count"].as_u64().unwrap()))
}

/// Returns the number of the included owners' rows that `answer` does not count.
fn count_hidden_rows(answer: &Value) -> u64 {
    let counts = answer["rows"].as_array().unwrap().iter().map(|row| row[1].as_u64().unwrap());
    list_included(answer).map(|(_, row_count)| row_count).sum::<u64>() - counts.sum::<u64>()
}

/// Saves an answer without row proofs as `name`, once one includes all of `owners`.
fn save_pending_answer(cluster: &TestCluster, name: &str, owners: &BTreeSet<u64>) -> Value {
    let path = cluster.get_path(name);
    let flags = ["--min-coverage", "0.5", "--max-unproved-share", "1", "--no-cross-check"];
    let mut answer = Value::Null;
    wait_until("an answer includes the expected owners", || {
        let output = cluster.run_query(&[&flags[..], &["--save-pending", &path]].concat(), SQL);
        output.exit_code == Some(0) && {
            answer = output.parse_json();
            owners.is_subset(&list_included(&answer).map(|(id, _)| id).collect())
        }
    });
    answer
}

/// Finalizes copies of the pending answer `name` until one includes all of `owners`. None may
/// include a liar.
fn wait_for_certification(cluster: &TestCluster, name: &str, owners: &BTreeSet<u64>) {
    wait_until(&format!("{name} is Certified for {owners:?}"), || {
        fs::copy(cluster.get_path(name), cluster.get_path("copy.vfq")).unwrap();
        let output = cluster.run_command(
            "finalize --config DIR/analyst.toml --timeout 1 --format json DIR/copy.vfq",
        );
        output.exit_code == Some(0) && {
            let answer = output.parse_json();
            let included = BTreeSet::from_iter(list_included(&answer).map(|(id, _)| id));
            assert!(LIARS.iter().all(|liar| !included.contains(liar)), "{answer}");
            assert_eq!(
                (answer["assurance"].as_str(), count_hidden_rows(&answer)),
                (Some("certified"), 0)
            );
            owners.is_subset(&included)
        }
    });
}

fn list_overdue_owners(cluster: &TestCluster) -> BTreeSet<u64> {
    let answer = save_pending_answer(cluster, "probe.vfq", &BTreeSet::new());
    let excluded = answer["excluded"].as_array().unwrap().iter();
    let overdue = excluded.filter(|owner| owner["reason"] == "certificate_overdue");
    overdue.map(|owner| owner["owner_id"].as_u64().unwrap()).collect()
}

#[test]
fn lies_of_one_record_are_never_certified_and_failures_only_delay_honest_owners() {
    let clinic = Clinic(TestCluster::start(
        "--owners 12 --owners-per-process 6 --registry-nodes 1 --coordinators 3 --certifiers 5 \
         --period 4 --update-rate 6 --retraction-share 0.1 --false-rows 0:1 --hidden-rows 1:1 \
         --no-audit",
    ));
    let (cluster, directory) = (&clinic.0, clinic.0.open_directory());
    let start_process = |name| cluster.run_cluster_command(&format!("start {name}"));
    cluster.run_cluster_command("add-owner clinic").assert_success();
    clinic.ingest_text("", "age,diagnosis_code\n40,E11.9\n").assert_success();
    let simulated = BTreeSet::from_iter(2..CLINIC);
    let answer = save_pending_answer(cluster, "first.vfq", &(0..=CLINIC).collect());
    assert_eq!((answer["assurance"].as_str(), count_hidden_rows(&answer)), (Some("committed"), 1));

    // The period is still open. Its replies survive only at three certifiers.
    directory.kill_processes(&["clinic", "owners-1", "certifier-0", "certifier-1"]).unwrap();
    directory.signal_process("coordinator-0", Signal::STOP).unwrap();
    directory.signal_process("certifier-2", Signal::STOP).unwrap();
    for name in ["certifier-0", "certifier-1"] {
        fs::remove_dir_all(directory.get_data_directory(name)).unwrap();
        start_process(name).assert_success();
    }
    directory.signal_process("coordinator-0", Signal::CONT).unwrap();
    start_process("owners-1").assert_success();
    wait_for_certification(cluster, "first.vfq", &simulated);

    directory.signal_process("certifier-2", Signal::CONT).unwrap();
    directory.kill_processes(&["coordinator-1", "certifier-3"]).unwrap();
    save_pending_answer(cluster, "second.vfq", &simulated);
    wait_for_certification(cluster, "second.vfq", &simulated);

    let expected = BTreeSet::from([LIARS[0], LIARS[1], CLINIC]);
    wait_until("the liars and the dead owner are overdue", || {
        list_overdue_owners(cluster) == expected
    });
    start_process("clinic").assert_success();
    wait_for_certification(cluster, "first.vfq", &(2..=CLINIC).collect());
    wait_until("only the liars are overdue", || list_overdue_owners(cluster) == LIARS.into());
}

#[test]
fn overdue_owner_catches_up_although_two_certifiers_are_full_and_three_are_wiped() {
    let clinic = Clinic(TestCluster::start(
        "--owners 12 --registry-nodes 1 --certifiers 5 --period 4 --no-audit",
    ));
    let (cluster, directory) = (&clinic.0, clinic.0.open_directory());
    let names = [0, 1, 2, 3, 4].map(|index| format!("certifier-{index}"));
    let start_process = |name: &str| {
        cluster.run_cluster_command(&format!("start {name}")).assert_success();
    };
    cluster.run_cluster_command("add-owner clinic").assert_success();
    clinic.ingest_text("", "age,diagnosis_code\n40,E11.9\n").assert_success();
    // A certifier that is down cannot attest the owner before it is killed.
    directory.kill_processes(&names.each_ref().map(String::as_str)).unwrap();
    save_pending_answer(cluster, "first.vfq", &BTreeSet::from([CLINIC]));
    clinic.kill_process();
    let certifiers = names.each_ref().map(|name| directory.find_process(name).unwrap());
    directory.start_processes(env!("CARGO_BIN_EXE_vfq").as_ref(), &certifiers).unwrap();
    wait_until("the dead owner is overdue", || list_overdue_owners(cluster) == [CLINIC].into());

    for name in &names[..2] {
        for period in fs::read_dir(directory.get_data_directory(name).join("periods")).unwrap() {
            let path = period.unwrap().path();
            if path.join(format!("{CLINIC}.listing")).exists() {
                fs::File::create(path.join("sparse")).unwrap().set_len(1 << 36).unwrap();
            }
        }
    }
    wait_until("both certifiers have deleted a period", || {
        let read_log = |name: &String| fs::read_to_string(directory.get_log_file(name)).unwrap();
        list_overdue_owners(cluster) == [CLINIC].into()
            && names[..2].iter().all(|name| read_log(name).contains("because of max_disk_mib"))
    });
    // As after the period's expiry, nothing remains from which to rebuild it.
    directory.kill_processes(&names.each_ref().map(String::as_str)).unwrap();
    for (index, name) in names.iter().enumerate() {
        let path = directory.get_data_directory(name);
        fs::remove_dir_all(if index < 2 { path.join("feed") } else { path }).unwrap();
        start_process(name);
    }
    assert_eq!(list_overdue_owners(cluster), [CLINIC].into());
    start_process("clinic");
    wait_until("the owner has caught up", || list_overdue_owners(cluster).is_empty());
}
