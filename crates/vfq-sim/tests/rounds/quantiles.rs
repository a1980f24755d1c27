//! The rounds that a search for a quantile takes.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_round_refines_the_quantiles_of_all_statements() {
    let network = Network::start(ClusterSettings::for_tests(1)).await;
    let sqls = Vec::from_iter((0..12).map(|index| {
        let filter = format!("age >= {}", 5 * index);
        format!("SELECT QUANTILE_DISC(dispense_amount, 0.9) FROM records WHERE {filter}")
    }));
    let sqls = Vec::from_iter(sqls.iter().map(String::as_str));
    let group = network.session.query_group(&sqls, &require_coverage(1.0)).await.unwrap();
    // A round can be repeated on a slow machine. One refinement for each round would take over 12.
    assert!(group.stats.round_count <= 12, "{} rounds", group.stats.round_count);
    let single = network.session.query(sqls[7], &require_coverage(1.0)).await.unwrap();
    assert_eq!(group.tables()[7].rows, single.table().rows);
}
