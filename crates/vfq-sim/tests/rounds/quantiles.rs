//! The rounds that a search for a quantile takes.

use vfq_client::PROVE_ALL;
use vfq_core::aggregate::Aggregate;
use vfq_core::row_scan::{CellCodec, Cells, Partition};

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

/// Reports all amounts in the last range for the first four requests. To the client, the quantile
/// then moves as it would after an append.
struct MovingQuantile;

impl Interceptor for MovingQuantile {
    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        root: &OwnerRoot,
        bytes: &mut Vec<u8>,
    ) {
        let Partition::Classes(ranges) = &scan.groups[0].partition else { return };
        // Each refinement adds about 63 boundaries.
        if ranges.boundaries.iter().filter(|start| start.as_integer() > Some(60_000_000)).count()
            < 220
        {
            let key = vec![scan.groups[0].partition.apply(&80_000_000.into())];
            let cell = (key, Aggregate { count: root.row_count, ..Aggregate::zero(0) });
            *bytes = CellCodec::new(scan, schema).unwrap().encode_cells(&Cells::from_iter([cell]));
        }
    }
}

impl Hooks for MovingQuantile {
    fn configure_owner(&self, _: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = Some(Arc::new(Self));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prolonged_search_does_not_wait_for_row_proofs_at_every_step() {
    let (settings, hooks) = (ClusterSettings::for_tests(1), Arc::new(MovingQuantile));
    let cluster = InProcessCluster::start_with(settings, Default::default(), hooks).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    let options = QueryOptions { max_unproved_share: PROVE_ALL, ..require_coverage(1.0) };
    let sql = "SELECT QUANTILE_DISC(dispense_amount, 0.9) FROM records";
    let stats = session.query(sql, &options).await.unwrap().stats;
    assert!(stats.round_count >= 7, "{} rounds", stats.round_count);
    // These are the proofs of the fifth request and of the last.
    assert_eq!(stats.row_proof_count, 2);
}
