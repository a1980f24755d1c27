//! Certifiers that fail or lie, and their samples of the results that certificates do not cover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use vfq_client::{Answer, ExclusionReason, QueryError, Session};
use vfq_core::assignment::select_coordinators;
use vfq_core::attestation::Attestation;
use vfq_core::entry::{MemberEnrollment, Role, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_core::state::{Catalog, OwnerStatus};
use vfq_files::{read_secret_key, write_secret_key};
use vfq_owner::{Interceptor, OwnerOptions};
use vfq_replica::testing::derive_key;
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::hooks::Hooks;

use crate::{SQL, skip_row_proofs};

const LIAR: OwnerId = OwnerId(0);
const TIMEOUT: Duration = Duration::from_secs(240);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

fn build_settings(owner_count: u32, certifier_count: usize) -> ClusterSettings {
    let mut settings =
        ClusterSettings { certifier_count, ..ClusterSettings::for_tests(owner_count) };
    settings.limits.period_ms = 5_000;
    settings
}

async fn wait_until(mut is_done: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_done().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the condition holds before the timeout");
}

/// Logs an attestation of every owner that covers no entry, with the key of certifier `index`.
async fn attest_nothing(
    cluster: &InProcessCluster,
    session: &Session,
    answer: &Answer,
    index: usize,
) {
    let key_file = cluster.directory.path().join(format!("keys/certifier-{index}.key"));
    let (key, catalog) = (read_secret_key(&key_file).unwrap(), answer.summary().state.catalog());
    // The round's own seal may have started the next period.
    let periods = catalog.get_period().saturating_sub(1)..=catalog.get_period();
    wait_until(async || session.sync().await.unwrap().catalog().get_period() > *periods.end())
        .await;
    let mut logged_count = 0;
    for period in periods {
        let attestation = Attestation {
            certifier: catalog.certifiers().nth(index).unwrap().member,
            public_key: key.public_key(),
            period,
            log_range: 0..0,
            checkpoint_size: answer.checkpoint().size(),
            checkpoint_root: answer.checkpoint().root(),
            exceptions: Vec::new(),
            owners: OwnerSet::all(),
        };
        let write = Write::Attest(Signed::sign(attestation, catalog.network(), &key).into());
        logged_count += usize::from(session.submit(write).await.is_ok());
    }
    assert!(logged_count > 0);
}

/// Each owner needs the wiped certifier and both of the others that remain, whatever their ranks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_certifier_and_fallbacks_certify_despite_a_dead_and_a_dishonest_one() {
    let mut cluster = InProcessCluster::start(build_settings(4, 5)).await.unwrap();
    let (session, options) = (cluster.connect_analyst(0).await.unwrap(), skip_row_proofs(1.0));
    for certifier in cluster.certifiers.split_off(3) {
        certifier.shutdown().await;
    }
    let first = session.query(SQL, &options).await.unwrap();
    cluster.owners.append_rows(OwnerId(1)).await.unwrap();
    let second = session.query(SQL, &options).await.unwrap();

    // Coordinators do not repeat what a certifier has acknowledged.
    let data_directory = cluster.directory.get_data_directory("certifier-2");
    let count_files = |name| std::fs::read_dir(data_directory.join(name)).unwrap().count();
    wait_until(async || count_files("feed") > 0).await;
    cluster.certifiers.remove(2).shutdown().await;
    std::fs::remove_dir_all(&data_directory).unwrap();
    attest_nothing(&cluster, &session, &second, 3).await;
    cluster.certifiers.push(cluster.directory.start_certifier("certifier-2").await.unwrap());
    for answer in [first, second] {
        let certified = session.finalize_answer(&answer, Some(TIMEOUT), None).await.unwrap();
        assert_eq!((certified.table(), certified.excluded().len()), (answer.table(), 0));
    }
    let count_replies = || {
        let periods = std::fs::read_dir(data_directory.join("periods")).unwrap().flatten();
        let files = periods.flat_map(|period| std::fs::read_dir(period.path())).flatten().flatten();
        files.filter(|file| file.path().extension().is_some_and(|it| it == "replies")).count()
    };
    wait_until(async || count_replies() == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_dead_certifiers_of_eight_make_no_owner_overdue() {
    let mut cluster = InProcessCluster::start(build_settings(9, 8)).await.unwrap();
    let (session, options) = (cluster.connect_analyst(0).await.unwrap(), skip_row_proofs(1.0));
    for certifier in cluster.certifiers.split_off(5) {
        certifier.shutdown().await;
    }
    let answer = session.query(SQL, &options).await.unwrap();
    let catalog = answer.summary().state.catalog();
    let dead = Vec::from_iter(catalog.certifiers().skip(5).map(|certifier| certifier.member));
    let affected = (0..9).map(|owner| catalog.select_certifiers(OwnerId(owner)));
    let affected_count = affected.filter(|own| dead.iter().all(|id| own.contains(id))).count();
    assert!((1..=3).contains(&affected_count), "{affected_count} owners lack three certifiers");
    assert_nobody_is_overdue(&session, catalog).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_whose_three_coordinators_are_dead_is_not_overdue() {
    let mut settings = ClusterSettings { coordinator_count: 4, ..build_settings(12, 3) };
    settings.limits.period_ms = 10_000;
    let mut cluster = InProcessCluster::start(settings).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    // The period must still be open when the coordinators stop.
    wait_until(async || session.sync().await.unwrap().catalog().clock_ms() % 10_000 < 3_000).await;
    let answer = session.query(SQL, &skip_row_proofs(1.0)).await.unwrap();
    let catalog = answer.summary().state.catalog();
    let keys = Vec::from_iter(catalog.coordinators().map(|coordinator| coordinator.public_key));
    let mut routes = BTreeMap::<_, u32>::new();
    for owner in (0..12).map(OwnerId) {
        let mut route = select_coordinators(owner, &keys, 3).unwrap();
        route.sort_unstable();
        *routes.entry(route).or_default() += 1;
    }
    let (route, _) = routes.into_iter().min_by_key(|&(_, count)| count).unwrap();
    // The certifiers get the entries, and the first period is still open.
    wait_until(async || {
        session.sync().await.unwrap().catalog().clock_ms() > catalog.clock_ms() + 1_000
    })
    .await;
    for index in route.into_iter().rev() {
        cluster.coordinators.remove(index).shutdown().await;
    }
    assert_nobody_is_overdue(&session, catalog).await;
}

/// Watches the owners until 5 s after the deadline of the period of `catalog`, which takes 30 s.
async fn assert_nobody_is_overdue(session: &Session, catalog: &Catalog) {
    let end_ms = catalog.clock_ms() + catalog.limits().period_ms + 35_000;
    wait_until(async || {
        let state = session.sync().await.unwrap();
        assert!(state.owners().all(|record| record.get_status() == OwnerStatus::Active));
        state.catalog().clock_ms() > end_ms
    })
    .await;
}

/// With three of four owners waived, certifiers store only the replies of the fourth.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_among_waived_ones_are_certified() {
    let settings = ClusterSettings { uncertified_share: 0.75, ..build_settings(12, 3) };
    let owners = (0..12).map(OwnerId).filter(|&owner| settings.is_certifying(owner));
    let expected = Vec::from_iter(owners);
    let cluster = InProcessCluster::start(settings).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    let answer = session.query(SQL, &skip_row_proofs(0.1)).await.unwrap();
    wait_until(async || {
        let certified = session.finalize_answer(&answer, Some(POLL_INTERVAL), None).await;
        certified.is_ok_and(|it| it.summary().statements[0].owners.included == expected)
    })
    .await;
}

/// The answer's checkpoint lacks the new key, so its attestations must not relieve a fallback.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_is_certified_although_a_certifier_rotates_its_key_in_the_period() {
    let mut settings = build_settings(4, 4);
    settings.limits.period_ms = 10_000;
    let mut cluster = InProcessCluster::start(settings).await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    cluster.certifiers.remove(0).shutdown().await;
    let answer = session.query(SQL, &skip_row_proofs(1.0)).await.unwrap();

    let (catalog, new_key) = (answer.summary().state.catalog(), derive_key("replacement", 0));
    let member = catalog.certifiers().next().unwrap().member;
    let role = Role::Certifier { address: catalog.certifiers().next().unwrap().address.into() };
    let mut enrollment = MemberEnrollment::new(member, new_key.public_key(), "certifier-0", role);
    enrollment.sequence += 1;
    let key_directory = cluster.directory.path().join("keys");
    let steward_key = read_secret_key(&key_directory.join("steward.key")).unwrap();
    let write = Write::EnrollMember(Signed::sign(enrollment, catalog.network(), &steward_key));
    let steward = Session::connect(&cluster.directory.get_steward_config()).await.unwrap();
    steward.submit(write).await.unwrap();
    write_secret_key(&key_directory.join("certifier-0.key"), &new_key).unwrap();
    cluster.certifiers.push(cluster.directory.start_certifier("certifier-0").await.unwrap());

    let certified = session.finalize_answer(&answer, Some(TIMEOUT), None).await.unwrap();
    assert_eq!((certified.table(), certified.excluded().len()), (answer.table(), 0));
}

/// Makes [`LIAR`] report no patients. Its record-level results are true.
struct HiddenPatients;

impl Hooks for HiddenPatients {
    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = (owner == LIAR).then(|| Arc::new(Self) as _);
    }
}

impl Interceptor for HiddenPatients {
    fn alter_cells(&self, scan: &RowScan, _: &[Attribute], _: &OwnerRoot, cells: &mut Vec<u8>) {
        cells.retain(|_| scan.patients.is_none());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sample_of_a_false_patient_count_makes_only_its_owner_overdue() {
    let mut settings = build_settings(6, 3);
    settings.dataset.has_patients = true;
    let cluster =
        InProcessCluster::start_with(settings, LoadSettings::default(), Arc::new(HiddenPatients));
    let (cluster, options) = (cluster.await.unwrap(), skip_row_proofs(0.1));
    let session = cluster.connect_analyst(0).await.unwrap();
    let (sql, mut queried_period) =
        ("SELECT COUNT(DISTINCT patient_id) FROM records WHERE sex = 'F'", None);
    // On a slow machine, the others can miss a deadline too, and then no owner is overdue for it.
    wait_until(async || {
        let state = session.sync().await.unwrap();
        let period = Some(state.catalog().get_period());
        if std::mem::replace(&mut queried_period, period) != period {
            let result = session.query(sql, &options).await;
            assert!(
                matches!(result, Ok(_) | Err(QueryError::Unavailable(_))),
                "{:?}",
                result.err()
            );
        }
        let excluded = state.owners().filter(|record| record.get_status() != OwnerStatus::Active);
        excluded.map(|record| record.id()).eq([LIAR])
    })
    .await;
    let answer = session.query(SQL, &options).await.unwrap();
    let exclusion = answer.excluded()[0];
    assert_eq!((exclusion.owner, exclusion.reason), (LIAR, ExclusionReason::CertificateOverdue));
}
