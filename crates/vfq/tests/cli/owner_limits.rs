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

fn start_clinic_with_disk_limit() -> Clinic {
    let clinic = Clinic::start();
    clinic.kill_process();
    let path = clinic.0.get_path("clinic.toml");
    let mut config: OwnerConfig = read_toml(path.as_ref()).unwrap();
    config.limits.disk_bytes = Some(1 << 20);
    write_toml(path.as_ref(), &config).unwrap();
    clinic.0.run_cluster_command("start clinic").assert_success();
    clinic
}

/// Each deleted key leaves a tombstone, whether or not it was stored.
#[test]
fn deletions_at_the_disk_limit_leave_space_for_their_roots() {
    let clinic = start_clinic_with_disk_limit();
    let ingest_keys = |mode: &str, keys: &mut dyn Iterator<Item = u32>| {
        let rows = String::from_iter(keys.map(|key| format!("K{key},{}\n", key % 90)));
        let flags = format!("--id-column id --mode {mode} --as-of 2026-01-01 --timeout 20");
        clinic.ingest_text(&flags, &format!("id,age\n{rows}"))
    };
    ingest_keys("upsert", &mut (0..20_000)).assert_success();
    let (mut deleted_count, mut first_key) = (0, 100_000);
    for key_count in [8_000, 2_000, 500, 100, 20] {
        loop {
            // A retraction makes the root's record large.
            let stored_key = (key_count <= 500 && deleted_count < 8).then_some(deleted_count);
            let mut keys = (first_key..first_key + key_count).chain(stored_key);
            let output = ingest_keys("delete", &mut keys);
            if output.exit_code != Some(0) {
                output.assert_failure(1, "limits.disk_bytes");
                break;
            }
            first_key += key_count;
            deleted_count += u32::from(stored_key.is_some());
        }
    }
    assert!(deleted_count > 0);
    clinic.run_command("announce body_mass --type integer --timeout 20").assert_success();
    let sql = "SELECT COUNT(*), COUNT(body_mass) FROM records WHERE owner_id = 1";
    assert_eq!(clinic.0.query_rows(sql), serde_json::json!([[20_000 - deleted_count, 0]]));
}

/// A retraction's record has a byte for each row, which can exceed the reserve of `disk_bytes`.
#[test]
#[should_panic(expected = "known issue: no space to clear")]
fn known_issue_owner_at_the_disk_limit_clears_narrow_rows() {
    let clinic = start_clinic_with_disk_limit();
    let mut stored_count = 0;
    for seed in 0..100u64 {
        let ages = (0..20_000).map(|index| (index * index + seed * index) % 100_003 % 90);
        let rows = String::from_iter(ages.map(|age| format!("{}-01-02,{age}\n", 1910 + seed)));
        let output = clinic.ingest_text("--mode append", &format!("service_date,age\n{rows}"));
        if output.exit_code != Some(0) {
            output.assert_failure(1, "limits.disk_bytes");
            break;
        }
        stored_count += 20_000;
    }
    let command =
        format!("steward set-retraction-quota --config DIR/steward.toml 1 {stored_count}");
    clinic.0.run_command(&command).assert_success();
    let output = clinic.run_command(&format!("clear --confirm {stored_count}"));
    if output.exit_code != Some(0) {
        output.assert_failure(1, "limits.disk_bytes");
        panic!("known issue: no space to clear {stored_count} rows");
    }
}
