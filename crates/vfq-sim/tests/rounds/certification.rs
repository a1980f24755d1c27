//! Certification against an owner that colludes with its coordinators, and admission by its cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use vfq_client::{FinalizationError, QueryError, Session};
use vfq_coordinator::lanes::VerifiedReplies;
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::OwnerId;
use vfq_core::predicate::Predicate;
use vfq_core::round::{Opening, ResultLeaf};
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_owner::OwnerOptions;
use vfq_protocol::proofs::{append_item, decode_items};
use vfq_protocol::rounds::ScanReply;
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::dishonest_owner::{DishonestOwner, OwnerBehavior};
use vfq_sim::hooks::Hooks;

use crate::{SQL, skip_row_proofs};

const LIAR: OwnerId = OwnerId(0);
const TIMEOUT: Option<Duration> = Some(Duration::from_secs(120));

/// The owner signs its true count, and tags twice that. Its coordinators log the doubled count.
#[derive(Clone, Default)]
struct Collusion(Arc<DishonestOwner>, Arc<AtomicBool>);

impl Hooks for Collusion {
    fn configure_coordinator(&self, _: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = Some(Arc::new(self.clone()));
    }

    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = (owner == LIAR).then(|| self.0.clone() as _);
    }
}

impl FaultHook for Collusion {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, _: &mut Response) {}

    fn alter_replies(&self, replies: &mut VerifiedReplies) {
        let is_altered = |owner| owner == LIAR && self.1.load(Ordering::Relaxed);
        for reply in replies.valid.iter_mut().filter(|reply| is_altered(reply.owner)) {
            let (signature, items) = reply.bytes.split_at(Opening::SIGNATURE_BYTES);
            let ScanReply { leaf, tags } = decode_items(items).next().unwrap().unwrap();
            let ResultLeaf::Cells(salt, cells) = leaf else { panic!("{leaf:?}") };
            let (groups, measures) = Default::default();
            let scan = RowScan { filter: Predicate::TRUE, groups, measures, patients: None };
            let codec = CellCodec::new(&scan, &build_base_schema()).unwrap();
            let mut cells = codec.decode_cells(cells, u32::MAX.into()).unwrap();
            cells.values_mut().for_each(|cell| cell.count *= 2);
            let (mut altered, cells) = (signature.to_vec(), codec.encode_cells(&cells));
            append_item(&mut altered, &ScanReply { leaf: ResultLeaf::Cells(salt, &cells), tags });
            reply.bytes = altered.into();
        }
    }
}

async fn start_cluster() -> (InProcessCluster, Collusion) {
    let (mut settings, collusion) = (ClusterSettings::for_tests(4), Collusion::default());
    (settings.certifier_count, settings.limits.period_ms) = (3, 2_000);
    let hooks = Arc::new(collusion.clone());
    let cluster = InProcessCluster::start_with(settings, LoadSettings::default(), hooks);
    (cluster.await.unwrap(), collusion)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_collusion_nor_a_costly_query_affects_what_is_certified() {
    let ((cluster, collusion), options) = (start_cluster().await, skip_row_proofs(1.0));
    let session = cluster.connect_analyst(0).await.unwrap();

    let amounts = Vec::from_iter((0..19_000).map(|amount| amount.to_string())).join(",");
    let costly_sql = format!("SELECT COUNT(*) FROM records WHERE dispense_amount IN ({amounts})");
    let error = session.query(&costly_sql, &options).await.err().unwrap();
    let is_refused = matches!(&error, QueryError::Overloaded(it) if it.contains("certifying"));
    assert!(is_refused, "{error}");

    // The owner's count stays below its number of rows.
    let sql = format!("{SQL} AND sex = 'M'");
    let honest = session.query(&sql, &options).await.unwrap();
    collusion.0.set_behavior(Some(OwnerBehavior::TagOtherCells));
    collusion.1.store(true, Ordering::Relaxed);
    let false_answer = session.query(&sql, &options).await.unwrap();
    assert_ne!(false_answer.table(), honest.table());

    let error = session.finalize_answer(&false_answer, TIMEOUT, None).await.err().unwrap();
    assert!(matches!(error, QueryError::Finalization(FinalizationError::Exception(_))), "{error}");
    let certified = session.finalize_answer(&honest, TIMEOUT, None).await.unwrap();
    assert_eq!((certified.table(), certified.excluded().len()), (honest.table(), 0));
}

/// Lets analyst 0 try to finalize a lie in an exception. Returns the owners that a later Certified
/// answer excludes, in a new session of `analyst`.
async fn list_excluded_after_collusion(analyst: usize) -> Vec<OwnerId> {
    let ((cluster, collusion), options) = (start_cluster().await, skip_row_proofs(1.0));
    let connect_session = async |index: usize| {
        let mut config = cluster.directory.get_analyst_config(index);
        config.session_file = Some(cluster.directory.path().join(format!("{index}.session")));
        Session::connect(&config).await.unwrap()
    };
    let session = connect_session(0).await;
    collusion.0.set_behavior(Some(OwnerBehavior::TagOtherCells));
    collusion.1.store(true, Ordering::Relaxed);
    let false_answer = session.query(&format!("{SQL} AND sex = 'M'"), &options).await.unwrap();
    let error = session.finalize_answer(&false_answer, TIMEOUT, None).await.err().unwrap();
    assert!(matches!(error, QueryError::Finalization(FinalizationError::Exception(_))), "{error}");

    // The period of the lie has been attested, so this answer belongs to a later one.
    collusion.0.set_behavior(None);
    collusion.1.store(false, Ordering::Relaxed);
    let session = connect_session(analyst).await;
    let answer = session.query(SQL, &skip_row_proofs(0.1)).await.unwrap();
    let certified = session.finalize_answer(&answer, TIMEOUT, None).await.unwrap();
    certified.excluded().iter().map(|exclusion| exclusion.owner).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_that_lies_in_an_exception_is_excluded_by_the_deceived_analyst() {
    assert_eq!(list_excluded_after_collusion(0).await, [LIAR]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: other analysts do not exclude the owner")]
async fn known_issue_owner_that_lies_in_an_exception_is_excluded_for_all() {
    let excluded = list_excluded_after_collusion(1).await;
    assert_eq!(excluded, [LIAR], "known issue: other analysts do not exclude the owner");
}
