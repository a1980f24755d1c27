//! `vfq query` cross-checks an owner that commits a false on-demand view.

use serde_json::json;

use crate::commands::{parse_report, run_command};
use crate::network::{Network, ROW_COUNT, wait_for};
use crate::owners::Forger;

/// Starts two owners. Owner 0 moves one count to the other sex in the on-demand view `view_sql`.
async fn start_with_false_view(view_sql: &str) -> Network {
    let mut network = Network::start(2).await;
    let arguments = format!("view create --config analyst.toml --on-demand -- {view_sql}");
    run_command(&network, &arguments, 0).await;
    let view = network.session.sync().await.unwrap().catalog().views().last().unwrap().view.clone();
    network.wait_for_record(|record| record.has_view(&view)).await;
    network.corrupt_owner(Forger::change_sex(Some(view.id))).await;
    let (sql, options) = ("SELECT COUNT(*) FROM records", Default::default());
    wait_for(async { while network.session.query(sql, &options).await.is_err() {} }).await;
    network
}

async fn assert_cross_check_excludes_forger(filter: &str, expected_basis: &str) {
    let sql = format!("SELECT sex, COUNT(*) FROM records WHERE ({filter}) GROUP BY sex");
    let network = &start_with_false_view(&sql).await;
    let run_query = async |flags: &str, expected_code| {
        let arguments = format!("query --config analyst.toml --format json {flags} -- {sql}");
        parse_report(&run_command(network, &arguments, expected_code).await)
    };
    let unchecked = run_query("--no-cross-check", 0).await;
    assert_eq!(unchecked["basis"], "on_demand");
    assert_eq!(unchecked["excluded"], json!([]));

    let owners =
        parse_report(&run_command(network, "owners --config analyst.toml --format json", 0).await);
    let excluded = json!([{
        "owner_id": 0, "reason": "cross_check_failed", "reason_verified": true, "row_count": ROW_COUNT,
        "kind": owners[0]["kind"], "region": owners[0]["region"],
    }]);
    assert_eq!(run_query("--min-coverage 1", 3).await["excluded"], excluded);
    let checked = run_query("--min-coverage 0.5 --save answer", 0).await;
    let verify = "verify --trust trust.toml --format json answer";
    let verified = parse_report(&run_command(network, verify, 0).await);
    let honest_sql = sql.replace("WHERE", "WHERE owner_id = 1 AND");
    let arguments = format!("query --config analyst.toml --format json -- {honest_sql}");
    let honest = parse_report(&run_command(network, &arguments, 0).await);
    for report in [checked, verified] {
        assert_eq!(report["basis"], expected_basis);
        assert_eq!(report["excluded"], excluded);
        assert_eq!(report["rows"], honest["rows"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn exact_cross_check_excludes_owner_that_moves_one_count() {
    // Scattered categories make the standing view costly, so the planner prefers the filtered one.
    let conditions: Vec<_> =
        ('A'..='Z').map(|letter| format!("diagnosis_code NOT LIKE '{letter}5Z%'")).collect();
    let filter = format!("diagnosis_code IS NULL OR {}", conditions.join(" AND "));
    assert_cross_check_excludes_forger(&filter, "on_demand_exact").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bounded_cross_check_excludes_owner_that_exceeds_a_standing_count() {
    // No standing view has `days_supply`. The filter keeps every row, so the bounds are tight.
    let filter = "days_supply IS NULL OR days_supply < 9000";
    assert_cross_check_excludes_forger(filter, "on_demand_bounded").await;
}
