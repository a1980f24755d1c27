//! What owners see of a round, and what they refuse.

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_client::{Answer, AuditedRound, QueryError, Session, SessionOptions};
use vfq_core::aggregate::Aggregate;
use vfq_core::entry::Action;
use vfq_core::ids::OwnerId;
use vfq_core::root::OwnerRoot;
use vfq_core::round::{ResultEvidence, RoundId};
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::schema::{Attribute, ValueType};
use vfq_owner::{Interceptor, LoggedQuery, OwnerConfig, OwnerHandle, OwnerOptions, start_owner};
use vfq_protocol::proofs::MissingReason;
use vfq_sim::cluster::ClusterSettings;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_verify::MAX_SCAN_GROUPS;

use crate::faults::LostLogProofs;
use crate::limits::query_until_timely;
use crate::{Network, OWNER_COUNT, SQL, list_exclusions, require_coverage};

/// A network of one simulated owner and one that the test configures.
struct OwnerFixture {
    network: Network,
    config: OwnerConfig,
    options: OwnerOptions,
    handle: OwnerHandle,
}

const SITE: OwnerId = OwnerId(1);

impl OwnerFixture {
    async fn start(edit: impl FnOnce(&mut OwnerConfig, &mut OwnerOptions)) -> Self {
        Self::start_with(ClusterSettings::for_tests(1), edit).await
    }

    async fn start_with(
        settings: ClusterSettings,
        edit: impl FnOnce(&mut OwnerConfig, &mut OwnerOptions),
    ) -> Self {
        Self::start_in(Network::start(settings).await, edit).await
    }

    async fn start_in(
        mut network: Network,
        edit: impl FnOnce(&mut OwnerConfig, &mut OwnerOptions),
    ) -> Self {
        let directory = &mut network.cluster.directory;
        directory.add_owner("fixture", "clinic", "west").await.unwrap();
        let mut config = OwnerConfig::read(&directory.get_config_file("fixture")).unwrap();
        let history = Arc::new(directory.dataset().owner(SITE));
        let mut options =
            OwnerOptions { history: Some(history), control_socket: false, ..Default::default() };
        edit(&mut config, &mut options);
        let handle = start_owner(config.clone(), options.clone()).await.unwrap();
        let fixture = Self { network, config, options, handle };
        fixture.handle.wait_until_ready().await.unwrap();
        fixture.wait_for_serving_owners(2).await;
        fixture.network.session.sync().await.unwrap();
        fixture
    }

    async fn restart(&mut self) {
        self.handle.shutdown().await;
        self.wait_for_serving_owners(1).await;
        self.handle = start_owner(self.config.clone(), self.options.clone()).await.unwrap();
        self.wait_for_serving_owners(2).await;
    }

    async fn wait_for_serving_owners(&self, expected: usize) {
        let coordinators = &self.network.cluster.coordinators;
        while coordinators.iter().any(|other| other.get_status().serving_owner_count != expected) {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    }

    async fn query_as(&self, analyst: usize, sql: &str) -> Answer {
        let session = self.network.cluster.connect_analyst(analyst).await.unwrap();
        session.query(sql, &require_coverage(0.0)).await.unwrap()
    }

    /// Stops the owner, and returns the row scans in its query log.
    async fn read_query_log(&self) -> Vec<LoggedQuery> {
        self.handle.shutdown().await;
        let mut queries = Vec::new();
        vfq_owner::read_query_log(&self.config.data_directory, |query| {
            queries.push(query);
            Ok(())
        })
        .unwrap();
        queries.retain(|query| query.row_scan.is_some());
        queries
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_on_a_few_owners_reaches_only_those() {
    let network = Network::start(ClusterSettings::for_tests(OWNER_COUNT)).await;
    let narrow_sql = format!("{SQL} AND sex = 'F' AND owner_id IN (2, 5)");
    let options = require_coverage(1.0);
    let answer = network.session.query_group(&[&narrow_sql, SQL], &options).await.unwrap();
    let evaluations = network.probe.evaluations.borrow();
    let owner_sets = answer.list_round_scans().map(|contributions| {
        let owners = evaluations.iter().filter(|(_, scan)| scan == contributions.scan());
        BTreeSet::from_iter(owners.map(|(owner, _)| owner.0))
    });
    assert_eq!(Vec::from_iter(owner_sets), [[2, 5].into(), (0..OWNER_COUNT).collect()]);
}

async fn fetch_own_evidence(session: &Session, answer: &Answer, owner: OwnerId) -> ResultEvidence {
    *session.fetch_claims(&answer.to_committed().list_logged_cells(owner)).await.remove(0).result
}

async fn fetch_audited_evidence(
    auditor: &Session,
    answer: &Answer,
    owner: OwnerId,
) -> ResultEvidence {
    let round = RoundId::from_checkpoint_size(answer.checkpoint().size());
    let audited = auditor.get_round(Some(round)).await.unwrap();
    let (scan, _) = &audited.scans[0];
    auditor.fetch_round_results(&audited, scan, &[owner]).await[0].to_evidence(scan).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_that_is_asked_for_a_lane_again_does_not_evaluate_it_again() {
    let network = Network::start(ClusterSettings::for_tests(1)).await;
    let auditor = network.connect_auditor().await;
    let answer = network.session.query(SQL, &require_coverage(1.0)).await.unwrap();
    let evaluation_count = network.probe.evaluations.borrow().len();
    assert_eq!(
        fetch_audited_evidence(&auditor, &answer, OwnerId(0)).await,
        fetch_own_evidence(&network.session, &answer, OwnerId(0)).await
    );
    assert_eq!(network.probe.evaluations.borrow().len(), evaluation_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_that_restarts_gives_an_auditor_the_logged_result() {
    let mut fixture = OwnerFixture::start(|_, _| ()).await;
    let auditor = fixture.network.connect_auditor().await;
    let answer = fixture.query_as(0, SQL).await;
    fixture.restart().await;

    let session = &fixture.network.session;
    let evidence = fetch_own_evidence(session, &answer, SITE).await;
    assert_eq!(fetch_audited_evidence(&auditor, &answer, SITE).await, evidence);

    let later = fetch_own_evidence(session, &fixture.query_as(0, SQL).await, SITE).await;
    assert!(later.cells == evidence.cells && later.salt != evidence.salt);
    let queries = fixture.read_query_log().await;
    assert_eq!(BTreeSet::from_iter(queries.iter().map(|query| query.analyst)).len(), 1);
    assert!(queries.iter().all(|query| query.build_definition().is_some()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_auditor_lists_the_scans_of_another_analyst_or_reads_their_results() {
    let network = Network::start(ClusterSettings::for_tests(1)).await;
    let analyst = network.cluster.connect_analyst(1).await.unwrap();
    for (reader, is_allowed) in [(analyst, false), (network.connect_auditor().await, true)] {
        let answer = network.session.query(SQL, &require_coverage(1.0)).await.unwrap();
        let contributions = &answer.statements()[0].round_scans()[0];
        let round = &contributions.find_entry(OwnerId(0)).unwrap().round;
        let audited = AuditedRound { round: round.clone(), scans: Vec::new(), request: None };
        let results =
            reader.fetch_round_results(&audited, contributions.scan(), &[OwnerId(0)]).await;
        assert_eq!(results.len(), usize::from(is_allowed));
        match reader.get_round(Some(round.id())).await {
            Err(QueryError::Denied(_)) => assert!(!is_allowed),
            result => assert!(is_allowed && result.is_ok()),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_applies_its_disclosure_limits_to_each_statement() {
    let fixture = OwnerFixture::start(|config, _| config.disclosure.allow_single_age = false).await;
    let narrow_sql = format!("{SQL} AND age = 40");
    let (narrow, wide) = tokio::join!(fixture.query_as(0, &narrow_sql), fixture.query_as(0, SQL));
    assert_eq!([&narrow, &wide].map(list_exclusions), [vec!["1 declined"], vec![]]);
    let queries = fixture.read_query_log().await;
    assert!(queries.iter().any(|query| query.refusal == Some(MissingReason::Declined)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_analyst_over_the_rate_limit_cannot_read_a_statement_that_it_shares() {
    let fixture =
        OwnerFixture::start(|config, _| config.limits.analyst_scans_per_minute = Some(1)).await;
    let options = require_coverage(0.0);
    let sessions = [
        fixture.network.session.clone(),
        fixture.network.cluster.connect_analyst(1).await.unwrap(),
    ];
    // The requests that follow this answer wait for the same round.
    sessions[0].query(&format!("{SQL} AND owner_id = 0"), &options).await.unwrap();
    let statements = [SQL, &format!("{SQL} AND sex = 'F'")];
    let (limited, admitted) = tokio::join!(
        sessions[0].query_group(&statements, &options),
        sessions[1].query(SQL, &options)
    );
    assert_eq!(list_exclusions(&limited.unwrap()), ["1 rate_limit"]);
    assert_eq!(admitted.unwrap().included().count(), 2);
    let queries = fixture.read_query_log().await;
    let outcomes =
        BTreeSet::from_iter(queries.iter().map(|query| (query.refusal.is_none(), query.analyst)));
    assert!(outcomes.iter().map(|outcome| outcome.0).eq([false, true]), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeated_round_and_its_row_proof_count_once_against_the_rate_limit() {
    let fault_hook = Arc::<LostLogProofs>::default();
    let network = Network::start_with(ClusterSettings::for_tests(1), Some(fault_hook)).await;
    let fixture = OwnerFixture::start_in(network, |config, _| {
        config.limits.analyst_scans_per_minute = Some(1)
    })
    .await;
    let answer = fixture.network.session.query(SQL, &require_coverage(0.0)).await.unwrap();
    assert_eq!(list_exclusions(&answer), [""; 0]);
    assert!(answer.stats.round_count >= 2 && answer.is_proved(), "{:?}", answer.stats);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_withholds_cells_above_its_bandwidth_limit() {
    let fixture =
        OwnerFixture::start(|config, _| config.limits.upload_bytes_per_second = Some(1)).await;
    assert_eq!(list_exclusions(&fixture.query_as(0, SQL).await), ["1 bandwidth_limit"]);
}

struct InflatedCount;

impl Interceptor for InflatedCount {
    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        root: &OwnerRoot,
        cells: &mut Vec<u8>,
    ) {
        let cell = Aggregate { count: root.row_count + 1, ..Aggregate::zero(0) };
        *cells = CellCodec::new(scan, schema).unwrap().encode_cells(&[(Vec::new(), cell)].into());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_logged_count_above_the_row_count_is_rejected() {
    let fixture =
        OwnerFixture::start(|_, options| options.interceptor = Some(Arc::new(InflatedCount))).await;
    assert_eq!(list_exclusions(&fixture.query_as(0, SQL).await), ["1 invalid_proof"]);
}

/// Claims one row for each of more amounts than a result may have groups.
struct ExcessGroups;

impl Interceptor for ExcessGroups {
    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        _: &OwnerRoot,
        cells: &mut Vec<u8>,
    ) {
        let cell = Aggregate { count: 1, ..Aggregate::zero(0) };
        let groups = (0..=MAX_SCAN_GROUPS as i64).map(|amount| (vec![amount.into()], cell.clone()));
        *cells = CellCodec::new(scan, schema).unwrap().encode_cells(&groups.collect());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_result_above_the_group_limit_is_dropped_before_it_is_decoded() {
    let row_count = MAX_SCAN_GROUPS as u64 + 1;
    let config = DatasetConfig { min_rows: row_count, max_rows: row_count, ..Default::default() };
    let fixture = OwnerFixture::start(|_, options| {
        options.history = Some(Arc::new(Dataset::new(config).unwrap().owner(SITE)));
        options.interceptor = Some(Arc::new(ExcessGroups));
    })
    .await;
    let sql = "SELECT dispense_amount, COUNT(*) FROM records WHERE age >= 18 GROUP BY 1";
    let result = query_until_timely(&fixture.network.session, sql, 1.0).await;
    assert!(matches!(result, Err(QueryError::SizeLimit(_))));
    let result = query_until_timely(&fixture.network.session, sql, 0.0).await;
    assert_eq!(result.unwrap().excluded()[0].reason.to_string(), "too_many_groups");
}

/// Opens a session that learns of changes only from its rounds.
async fn connect_without_sync(network: &Network) -> Session {
    let options = SessionOptions { sync_interval: None, ..Default::default() };
    Session::connect_with(&network.cluster.directory.get_analyst_config(0), options).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attribute_names_are_resolved_at_the_checkpoint_of_the_round() {
    let OwnerFixture { network, handle, .. } = OwnerFixture::start(|_, _| ()).await;
    let attribute = Attribute::new("ward", ValueType::Category { values: None });
    let (retired_id, _) = handle.announce_attribute(attribute).await.unwrap();
    let session = connect_without_sync(&network).await;
    let steward = Session::connect(&network.cluster.directory.get_steward_config()).await.unwrap();
    steward.submit_action(Action::RetireAttributes(vec![retired_id])).await.unwrap();
    let result = session.query(&format!("{SQL} AND ward IS NULL"), &require_coverage(0.0)).await;
    assert!(matches!(result, Err(QueryError::Sql { .. })), "{:?}", result.map(drop));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_includes_an_owner_that_enrolled_after_the_last_sync() {
    let mut network = Network::start(ClusterSettings::for_tests(2)).await;
    let mut cases = Vec::new();
    for sql in [
        SQL.to_owned(),
        format!("{SQL} AND owner_id > 0"),
        SQL.replace("(*)", "(*), COUNT(*) FILTER (WHERE owner_id > 1 AND sex = 'F')"),
    ] {
        cases.push((connect_without_sync(&network).await, sql));
    }
    let directory = &mut network.cluster.directory;
    directory.add_owner("added", "clinic", "west").await.unwrap();
    let config = OwnerConfig::read(&directory.get_config_file("added")).unwrap();
    let history = Some(Arc::new(directory.dataset().owner(OwnerId(2))) as _);
    let options = OwnerOptions { history, control_socket: false, ..Default::default() };
    let handle = start_owner(config.clone(), options.clone()).await.unwrap();
    let fixture = OwnerFixture { network, config, options, handle };
    fixture.handle.wait_until_ready().await.unwrap();
    fixture.wait_for_serving_owners(3).await;
    for (session, sql) in cases {
        let answer = session.query(&sql, &require_coverage(0.0)).await.unwrap();
        assert_eq!(list_exclusions(&answer), [""; 0], "{sql}");
    }
}
