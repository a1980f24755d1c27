//! The retirement of announced attributes.

use serde_json::json;

use crate::harness::wait_until;
use crate::owner::Clinic;

const SQL: &str = "SELECT COUNT(*), SUM(score) FROM records WHERE owner_id = 1";

#[test]
fn retired_attribute_leaves_statements_but_not_loads_or_saved_answers() {
    let clinic = Clinic::start();
    let retire =
        |names| clinic.0.run_command(&format!("steward retire --config DIR/steward.toml {names}"));
    let save_answer = |name| clinic.0.run_query(&["--save", &clinic.0.get_path(name)], SQL);
    clinic.run_command("announce score --type integer --min 0 --max 9").assert_success();
    clinic.ingest_text("", "sex,score\nF,7\n").assert_success();
    retire("score weight").assert_failure(2, "no attribute \"weight\"");
    retire("score age").assert_failure(2, "base schema");
    save_answer("old.vfq").assert_success();

    assert_eq!(retire("score").assert_success().stdout, "Retired 1 attribute.\n");
    assert_eq!(retire("score").assert_success().stdout, "Retired 0 attributes.\n");
    clinic.0.run_query(&[], SQL).assert_failure(2, "score");
    let listing = clinic.0.run_command("attributes --config DIR/analyst.toml");
    assert!(!listing.assert_success().stdout.contains("score"));
    clinic.0.run_command("verify --trust DIR/trust.toml DIR/old.vfq").assert_success();
    clinic.ingest_text("", "sex,score\nM,8\n").assert_success();

    wait_until("the owner sees that the name is free", || {
        clinic.run_command("announce score --type integer --min 0 --max 999").exit_code == Some(0)
    });
    clinic.ingest_text("", "sex,score\nU,500\n").assert_success();
    assert_eq!(save_answer("new.vfq").assert_success().parse_json()["rows"], json!([[3, 500]]));
    clinic.run_command("audit").assert_success();
}
