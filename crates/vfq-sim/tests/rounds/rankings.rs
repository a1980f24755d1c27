//! Tables of the most frequent codes, with true and false hints.

use vfq_client::{Assurance, ClientConfig, verify_answer_file};
use vfq_core::base_schema::DIAGNOSIS_CODE;
use vfq_core::entry::Action;
use vfq_core::row_scan::{CellCodec, Partition};
use vfq_core::value::Value;
use vfq_plan::table::{Cell, ResultRow};

use super::*;

const OWNER_COUNT: u32 = 16;
/// Its scan has a measure, and those of its hints have none.
const ALL_CODES: &str = "SELECT diagnosis_code, COUNT(*) AS n, SUM(age) FROM records \
                         WHERE diagnosis_code IS NOT NULL GROUP BY 1 ORDER BY n DESC";

/// Omits a code from the hint of the sample, and also from later ones if the flag is set.
#[derive(Clone, Default)]
struct FalseHints(Arc<Mutex<Option<(Value, bool)>>>);

impl Interceptor for FalseHints {
    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        root: &OwnerRoot,
        bytes: &mut Vec<u8>,
    ) {
        let Some((code, alters_all_hints)) = self.0.lock().clone() else { return };
        let is_hint =
            scan.measures.is_empty() && matches!(scan.groups[0].partition, Partition::Level(_));
        let asks_all_codes = scan.filter.project(DIAGNOSIS_CODE).boundaries().len() == 1;
        if is_hint && (asks_all_codes || alters_all_hints) {
            let codec = CellCodec::new(scan, schema).unwrap();
            let mut cells = codec.decode_cells(bytes, root.row_count).unwrap();
            cells.remove(&vec![code]);
            *bytes = codec.encode_cells(&cells);
        }
    }
}

impl Hooks for FalseHints {
    fn configure_owner(&self, _: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = Some(Arc::new(self.clone()));
    }
}

async fn start_cluster(certifier_count: usize, hooks: FalseHints) -> (InProcessCluster, Session) {
    let mut settings =
        ClusterSettings { certifier_count, ..ClusterSettings::for_tests(OWNER_COUNT) };
    (settings.dataset.min_rows, settings.dataset.max_rows) = (12_000, 12_000);
    settings.limits.period_ms = 1_000;
    let cluster = InProcessCluster::start_with(settings, LoadSettings::default(), Arc::new(hooks));
    let cluster = cluster.await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    (cluster, session)
}

fn build_ranking() -> String {
    format!("{ALL_CODES} LIMIT 5")
}

/// Returns the answer without `LIMIT`, and the rows of [`build_ranking`].
async fn query_all_codes(session: &Session) -> (Answer, Vec<ResultRow>) {
    let answer = session.query(ALL_CODES, &skip_row_proofs(1.0)).await.unwrap();
    let rows = answer.table().rows[..5].to_vec();
    (answer, rows)
}

fn has_ranges(answer: &Answer, statement_index: usize) -> bool {
    answer.summary().statements[statement_index].statement.plan.get_resolutions().is_some()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn false_hints_cost_rounds_but_change_no_row() {
    let hints = FalseHints::default();
    let (_cluster, session) = start_cluster(0, hints.clone()).await;
    let ((all_codes, expected), sql) = (query_all_codes(&session).await, build_ranking());
    let answer = session.query(&sql, &skip_row_proofs(1.0)).await.unwrap();
    assert_eq!(answer.table().rows, expected);
    let (actual_bytes, all_bytes) = (answer.stats.answer_bytes, all_codes.stats.answer_bytes);
    assert!(actual_bytes < all_bytes / 2, "{actual_bytes} of {all_bytes} bytes");

    let Cell::Text(first_code) = &expected[0].cells[0] else { panic!("{expected:?}") };
    for alters_all_hints in [false, true] {
        *hints.0.lock() = Some((first_code.as_str().into(), alters_all_hints));
        let answer = session.query(&sql, &skip_row_proofs(1.0)).await.unwrap();
        assert_eq!(answer.table().rows, expected);
        assert!(answer.stats.round_count >= 4, "{} rounds", answer.stats.round_count);
        assert_eq!(has_ranges(&answer, 0), !alters_all_hints);
    }
}

/// The target is 10 MB from 4,000 owners.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn most_frequent_codes_do_not_download_every_cell() {
    let (owner_count, max_bytes_per_owner) = (30, 2_500);
    let mut settings = ClusterSettings::for_tests(owner_count);
    (settings.dataset.min_rows, settings.dataset.max_rows) = (60_000, 60_000);
    let cluster = InProcessCluster::start(settings).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    let all_codes = ALL_CODES.replace(", SUM(age)", "");
    let expected = session.query(&all_codes, &skip_row_proofs(1.0)).await.unwrap();
    let sql = format!("{all_codes} LIMIT 10");
    let actual = session.query(&sql, &skip_row_proofs(1.0)).await.unwrap();
    assert_eq!(actual.table().rows, expected.table().rows[..10]);
    let sizes = [&actual, &expected].map(|it| it.stats.answer_bytes / u64::from(owner_count));
    assert!(sizes[0] <= max_bytes_per_owner && sizes[1] > 2 * max_bytes_per_owner, "{sizes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rankings_use_all_cells_if_their_ranges_exceed_a_request() {
    let (_cluster, session) = start_cluster(0, FalseHints::default()).await;
    let sqls = Vec::from_iter((0..20).map(|first_day| {
        let counts = (0..30).map(|age| {
            format!("COUNT(*) FILTER (WHERE age = {age} AND days_supply > {first_day}), ")
        });
        build_ranking().replace("SUM(age)", &format!("{}SUM(age)", String::from_iter(counts)))
    }));
    let sqls = Vec::from_iter(sqls.iter().map(String::as_str));
    let single = session.query(sqls[0], &skip_row_proofs(1.0)).await.unwrap();
    let group = session.query_group(&sqls, &skip_row_proofs(1.0)).await.unwrap();
    assert!(has_ranges(&single, 0) && !has_ranges(&group, 0));
    assert_eq!(single.table(), group.table());
}

#[tokio::test(flavor = "multi_thread")]
async fn ranking_in_a_group_at_a_pin_has_its_rows_in_every_file() {
    let (cluster, session) = start_cluster(3, FalseHints::default()).await;
    let (_, expected) = query_all_codes(&session).await;
    let steward = ClientConfig::read(&cluster.directory.get_config_file("steward")).unwrap();
    let action = Action::CreatePin { name: "study".into(), lifetime_ms: 1 << 30 };
    Session::connect(&steward).await.unwrap().submit_action(action).await.unwrap();
    cluster.owners.append_rows(OwnerId(0)).await.unwrap();

    let options = QueryOptions { pin: Some("study".into()), ..skip_row_proofs(1.0) };
    let live = session.query_group(&[SQL, &build_ranking()], &options).await.unwrap();
    let pending = session.prepare_pending_answer(&live).await.unwrap();
    let certified = session.finalize_answer(&pending, None, None).await.unwrap();
    let proved = session.certify_answer(&live, &options).await.unwrap();
    for (answer, assurance) in [
        (pending, Assurance::Committed),
        (certified, Assurance::Certified),
        (proved, Assurance::Proved),
    ] {
        let verified = verify_answer_file(answer.encode_file().unwrap(), session.trust()).unwrap();
        assert_eq!(verified.summary().statements[1].assurance(), assurance);
        assert!(has_ranges(&verified, 1));
        assert_eq!(verified.tables()[1].rows, expected);
    }
    cluster.shutdown().await.unwrap();
}
