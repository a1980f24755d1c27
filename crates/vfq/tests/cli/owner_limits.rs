//! A standalone owner's limits, as its operator sets them and as an analyst sees them.

use std::fs;

use vfq_files::{read_toml, write_toml};
use vfq_owner::OwnerConfig;

use crate::harness::wait_until;
use crate::owner::{Clinic, TOTALS_SQL};

#[test]
fn cpu_and_bandwidth_limits_apply_to_the_running_owner() {
    let clinic = Clinic::start();
    clinic.ingest_text("", "sex\nF\n").assert_success();
    clinic.kill_process();
    let path = clinic.0.get_path("clinic.toml");
    let mut config: OwnerConfig = read_toml(path.as_ref()).unwrap();
    (config.limits.cpu_cores, config.limits.upload_bytes_per_second) = (1, Some(0));
    write_toml(path.as_ref(), &config).unwrap();
    clinic.0.run_cluster_command("start clinic").assert_success();

    wait_until("the owner refuses the proof", || {
        let output = clinic.0.run_query(&[], TOTALS_SQL);
        output.exit_code == Some(3)
            && output.parse_json()["excluded"][0]["reason"] == "bandwidth_limit"
    });
    let pid = clinic.0.open_directory().find_pid("clinic").unwrap();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let statuses =
        threads.filter_map(|thread| fs::read_to_string(thread.unwrap().path().join("status")).ok());
    let mut cores = Vec::from_iter(statuses.map(|status| {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
        list.unwrap().trim().parse::<u32>().expect("the list has one core")
    }));
    cores.dedup();
    assert_eq!(cores.len(), 1);
}
