//! Coordinators stop waiting for an owner that withholds row proofs, and for no honest one.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use vfq_client::{QueryError, QueryOptions};
use vfq_core::state::OwnerStatus;

use crate::commands::{parse_report, run_command};
use crate::network::{CODE_SQL, Network};
use crate::owners::TaskCounter;

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_answers_only_challenges_is_not_waited_for_once_two_analysts_have() {
    let (mut network, counter) = (Network::start(1).await, TaskCounter::default());
    network.corrupt_owner(counter.clone()).await;
    network.enroll_analyst(2).await;
    network.get_claim(CODE_SQL).await;
    let take_task_count = || counter.0.swap(0, Ordering::SeqCst);
    for index in [1, 2] {
        let session = network.connect_analyst(index, Network::build_options()).await;
        // One analyst's experience does not count for another, whose first query asks the owner.
        for is_asked in [true, false] {
            let result = session.query(CODE_SQL, &QueryOptions::default()).await;
            assert!(matches!(result, Err(QueryError::Refused { .. })));
            assert_eq!(take_task_count() > 0, is_asked, "analyst {index}");
        }
    }
    let query = format!("query --config analyst.toml --format json -- {CODE_SQL}");
    let report = parse_report(&run_command(&network, &query, 3).await);
    assert_eq!(report["excluded"][0]["reason"], "no_row_proof");
    assert_eq!(take_task_count(), 0);
    assert_eq!(network.get_record().await.get_status(), OwnerStatus::Active);
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_of_six_analysts_excludes_no_honest_owner() {
    let (network, mut sessions) = (Network::start(1).await, Vec::new());
    network.get_claim(CODE_SQL).await;
    for index in 2..8 {
        network.enroll_analyst(index).await;
        sessions.push(network.connect_analyst(index, Network::build_options()).await);
    }
    let query_count = async |index: usize| {
        let sql = format!("SELECT COUNT(*) FROM records WHERE diagnosis_code <> 'A00.{index}'");
        let answer = sessions[index % 6].query(&sql, &QueryOptions::default()).await;
        assert!(answer.unwrap().is_proved());
    };
    join_all((0..300).map(query_count)).await;
}
