//! Random loads, undos, kills and restores on the owner of each release, through the commands.

use std::collections::BTreeMap;
use std::fs;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_owner::StoredRows;
use vfq_sim::cluster::PortAllocator;
use vfq_store::testing::{Effect, Model, Operation, format_row, list_batch_rows};

use super::start_released_registry;
use crate::harness::{Output, wait_until};
use crate::owner::Clinic;

/// A released network admits this many retracting roots at once.
const MAX_RETRACTING_COUNT: usize = 8;

/// Confirms any plan.
fn run_operation(clinic: &Clinic, operation: &Operation) -> Output {
    match operation {
        Operation::Undo { number, cascades } => clinic
            .run_command(&format!("undo {number} {}", if *cascades { "--cascade" } else { "" })),
        Operation::Load(load) => {
            let (flags, content) = (load.format_flags(), load.format_csv());
            let output = clinic.ingest_text(&flags, &content);
            match output.stderr.split_once("--confirm ") {
                Some((_, code)) => {
                    clinic.ingest_text(&format!("{flags} --confirm {}", &code[..12]), &content)
                }
                None => output,
            }
        }
    }
}

/// Returns the fields of each line of `vfq owner loads`.
fn list_loads(clinic: &Clinic) -> Vec<Vec<String>> {
    let output = clinic.run_command("loads");
    let lines = output.assert_success().stdout.lines().skip(1);
    lines.map(|line| line.split(',').map(String::from).collect()).collect()
}

fn assert_proved_rows(clinic: &Clinic, owner_id: u32, model: &Model, context: &str) {
    let sql = format!(
        "SELECT service_date, sex, COUNT(*), SUM(dispense_amount) FROM records \
         WHERE owner_id = {owner_id} GROUP BY 1, 2"
    );
    let mut answer = serde_json::Value::Null;
    wait_until("the owner answers", || {
        let output = clinic.0.run_query(&["--cross-check"], &sql);
        (output.exit_code == Some(0)).then(|| answer = output.parse_json()).is_some()
    });
    assert_eq!(answer["assurance"], "proved");
    let parse_cents = |text: &str| text.replace('.', "").parse::<i64>().unwrap_or(0);
    let mut expected = BTreeMap::<_, (i64, i64)>::new();
    for [date, _, sex, amount] in model.list_rows().iter().map(format_row) {
        let cell = expected.entry([date, sex]).or_default();
        *cell = (cell.0 + 1, cell.1 + parse_cents(&amount));
    }
    let actual = answer["rows"].as_array().unwrap().iter().map(|row| {
        let [date, sex, count, sum] =
            [0, 1, 2, 3].map(|index| row[index].to_string().replace('"', "").replace("null", ""));
        ([date, sex], (count.parse().unwrap(), parse_cents(&sum)))
    });
    assert_eq!(BTreeMap::from_iter(actual), expected, "{context}");
}

fn run_case(fixture: &str, first_port: u16, owner_id: u32, seed: u64) {
    let mut ports = PortAllocator::default();
    let clinic = Clinic(start_released_registry(fixture, first_port, &mut ports));
    clinic.0.run_command("steward upgrade --config DIR/steward.toml").assert_success();
    for name in ["coordinator-0", "coordinator-1", "clinic"] {
        clinic.0.run_cluster_command(&format!("start {name}")).assert_success();
    }
    let (mut model, mut random) = (Model::new(seed), ChaCha8Rng::seed_from_u64(seed));
    let stored = StoredRows::open(clinic.0.get_path("data/clinic").as_ref(), None).unwrap();
    let legacy_loads = list_loads(&clinic);
    for load in &legacy_loads {
        let ([first_row, row_count], mut rows) =
            ([0, 1].map(|index| load[index].parse::<u64>().unwrap()), Vec::new());
        stored
            .read_rows(first_row..first_row + row_count, None, &mut |batch| {
                rows.extend(list_batch_rows(batch))
            })
            .unwrap();
        model.add_legacy_load(&load[4], rows);
        if load.last().unwrap() == "unassigned" {
            clinic.run_command(&format!("assign {}", load[3])).assert_success();
        }
    }
    list_loads(&clinic)[legacy_loads.len()..].iter().for_each(|_| model.skip_load());
    let (path, mut operations) = (clinic.0.get_path("data/clinic/rows"), Vec::new());
    let backup = fs::read(&path).unwrap();
    while list_loads(&clinic).iter().filter(|load| load[6] != "0").count() < MAX_RETRACTING_COUNT {
        let operation = model.generate_operation();
        let (expected, context) =
            (model.apply_operation(&operation), format!("{fixture}: {operation:?}"));
        let is_killed = random.random_ratio(1, 6);
        let output = std::thread::scope(|scope| {
            let command = scope.spawn(|| run_operation(&clinic, &operation));
            if is_killed {
                std::thread::sleep(std::time::Duration::from_millis(random.random_range(0..60)));
                clinic.kill_process();
            }
            command.join().unwrap()
        });
        let output = match is_killed {
            true => {
                clinic.0.run_cluster_command("start clinic").assert_success();
                run_operation(&clinic, &operation)
            }
            false => output,
        };
        assert_eq!(
            output.exit_code,
            Some(if expected == Effect::Refused { 2 } else { 0 }),
            "{context}: {output:?}"
        );
        if expected == Effect::Stored {
            assert_proved_rows(&clinic, owner_id, &model, &context);
            operations.push(operation);
        }
    }

    clinic.kill_process();
    clinic.delete_data();
    fs::create_dir(clinic.0.get_path("data/clinic")).unwrap();
    fs::write(&path, backup).unwrap();
    for (index, operation) in operations.iter().enumerate() {
        run_operation(&clinic, operation).assert_exit_code(if index + 1 < operations.len() {
            5
        } else {
            0
        });
    }
    clinic.0.run_cluster_command("start clinic").assert_success();
    assert_proved_rows(&clinic, owner_id, &model, "after the restore");
}

#[test]
fn random_loads_on_format_1_match_the_model() {
    run_case("network-v1", 13_951, 2, 1);
}

#[test]
fn random_loads_on_format_2_match_the_model() {
    run_case("network-v2", 14_001, 4, 2);
}

#[test]
fn random_loads_on_format_3_match_the_model() {
    run_case("network-abfe360", 10_801, 4, 3);
}
