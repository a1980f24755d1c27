//! `vfq explain` and `vfq view`.

use serde_json::{Value, json};

use crate::harness::{Output, TestCluster, run_vfq, wait_until};

const FLAGS: &str = "--owners 3 --registry-nodes 1";
/// No default view has exact amounts.
const VIEW_SQL: &str =
    "SELECT sex, COUNT(*) FROM records WHERE dispense_amount >= 12.34 GROUP BY ALL";

fn run_as(cluster: &TestCluster, member: &str, arguments: &[&str]) -> Output {
    run_vfq([arguments, &["--config", &cluster.get_path(&format!("{member}.toml"))]].concat())
}

fn explain_statement(cluster: &TestCluster, sql: &str) -> Value {
    run_as(cluster, "analyst", &["explain", "--format", "json", sql]).assert_success().parse_json()
}

fn find_view(cluster: &TestCluster, definition: &str) -> Option<Value> {
    let views = run_as(cluster, "analyst", &["view", "list", "--format", "json"]).parse_json();
    views.as_array().unwrap().iter().find(|view| view["definition"] == definition).cloned()
}

#[test]
fn steward_creates_and_retires_a_view_while_the_network_runs() {
    let cluster = TestCluster::start(FLAGS);
    assert_eq!(explain_statement(&cluster, VIEW_SQL)["steps"][0]["action"], "evaluate");
    cluster.run_query(&["--standing-only"], VIEW_SQL).assert_failure(2, VIEW_SQL);

    run_as(&cluster, "analyst", &["view", "create", VIEW_SQL])
        .assert_failure(1, "only the steward");
    run_as(&cluster, "steward", &["view", "create", VIEW_SQL]).assert_success();
    wait_until("all owners have the view", || {
        find_view(&cluster, VIEW_SQL).unwrap()["owner_count"] == 3
    });
    let answer_path = cluster.get_path("saved.answer");
    let flags = ["--min-coverage", "1", "--save", &answer_path];
    assert_eq!(
        cluster.run_query(&flags, VIEW_SQL).assert_success().parse_json()["basis"],
        "standing"
    );
    let view = find_view(&cluster, VIEW_SQL).unwrap();
    assert_eq!([&view["kind"], &view["owner_count"]], [&json!("standing"), &json!(3)]);
    let explanation = explain_statement(&cluster, VIEW_SQL);
    assert_eq!(explanation["steps"][0]["view_id"], view["view_id"]);
    assert_eq!(explanation["steps"][0]["estimated_bytes"], explanation["estimated_bytes"]);

    let retirement = ["view", "retire", &view["view_id"].to_string()];
    run_as(&cluster, "analyst", &retirement).assert_failure(1, "only the steward");
    run_as(&cluster, "steward", &retirement).assert_success();
    run_as(&cluster, "steward", &retirement).assert_exit_code(2);
    assert_eq!(find_view(&cluster, VIEW_SQL), None);
    run_vfq(["verify", "--trust", &cluster.get_path("trust.toml"), &answer_path]).assert_success();
}

#[test]
fn steward_must_query_and_audit_as_an_analyst() {
    let cluster = TestCluster::start(FLAGS);
    for arguments in [["query", "SELECT COUNT(*) FROM records"], ["audit", "--once"]] {
        run_as(&cluster, "steward", &arguments).assert_failure(1, "an analyst's configuration");
    }
}

#[test]
fn refuses_invalid_view_definitions() {
    let cluster = TestCluster::start(FLAGS);
    for (sql, expected_text) in [
        ("SELECT COUNT(*) FROM records GROUP BY age, service_date", "disclosure limit"),
        ("SELECT COUNT(*) FROM records GROUP BY owner_region", "owner columns"),
        ("SELECT COUNT(*) FROM records GROUP BY sex LIMIT 1", "LIMIT"),
        (
            "SELECT COUNT(*) FROM records GROUP BY drug_code, LEFT(drug_code, 1)",
            "different attribute",
        ),
    ] {
        run_as(&cluster, "steward", &["view", "create", sql]).assert_failure(2, expected_text);
    }
}
