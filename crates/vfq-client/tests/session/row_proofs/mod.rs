//! Row proofs, against owners whose results differ from their committed rows.

mod attempts;
mod early_requests;
mod failures;
mod partial;
mod reports;
mod rule;
mod saving;
mod sharing;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use vfq_client::{
    ANSWER_FORMAT, Answer, AnswerStats, Assurance, ErrorKind, MAX_CHECKPOINT_AGE, PROVE_ALL,
    PROVE_NONE, QueryOptions, SavedAnswer, verify_answer_file,
};
use vfq_core::base_schema::{DAYS_SUPPLY, DIAGNOSIS_CODE, build_base_schema};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::state::OwnerStatus;
use vfq_core::value::Value;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_report::build_reports;
use vfq_rows::{Column, RowBatch};

use crate::network::*;

/// Each owner then holds exactly 5% of the rows, and adds 1/19 of the others' total to every count.
const ROW_COUNT: u64 = 300;
/// Above 1/18, so that no honest owner needs a proof even after an exclusion.
const SHARE: f64 = 0.06;
const COUNT_CHOLERA: &str = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'";
const COUNT_DIABETES: &str = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'E11.9'";

fn require_share(max_unproved_share: f64) -> QueryOptions {
    QueryOptions { max_unproved_share, ..require_coverage(0.9) }
}

/// Returns an owner's rows, with `attribute` set to `value` in every third of the first `3 * count`.
fn alter_rows(row_count: u64, attribute: AttributeId, value: Value, count: usize) -> RowBatch {
    let mut rows = build_rows(row_count, CODES);
    let values = (0..rows.row_count).map(|index| match index % 3 == 1 && index / 3 < count {
        true => value.clone(),
        false => rows.get_value(attribute, index),
    });
    let column = Column::from_values(&build_base_schema()[attribute.index()].value_type, values);
    rows.columns.insert(attribute, column);
    rows
}

/// Starts owners of one size. The results of owner 7 have `count` altered rows.
fn start_with_false_value(attribute: AttributeId, value: Value, count: usize) -> MockNetwork {
    let network = MockNetwork::start();
    network.lock().owners[7].false_rows = Some(alter_rows(ROW_COUNT, attribute, value, count));
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, ROW_COUNT));
    network
}

fn list_proved(answer: &Answer) -> Vec<u32> {
    answer.summary().statements[0].proved.iter().map(|owner| owner.0).collect()
}

async fn is_false_value_rejected(network: &MockNetwork, sql: &str) -> bool {
    let answer = network.connect().await.query(sql, &require_share(SHARE)).await.unwrap();
    let is_rejected = list_exclusions(&answer) == ["7 cross_check_failed"];
    // A partial proof that differs is followed by a whole one.
    let expected_counts = if is_rejected { 1..=2 } else { 0..=0 };
    assert!(expected_counts.contains(&answer.stats.row_proof_count), "{sql}");
    is_rejected
}

/// Starts owners of one size, of which owner 7 has 30 cases of cholera within its first 90 days.
/// Its results are those of `claimed_rows`.
fn start_with_outbreak(claimed_rows: Option<RowBatch>) -> MockNetwork {
    let network = MockNetwork::start();
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, ROW_COUNT));
    network.lock().owners[7].false_rows = claimed_rows;
    network.lock().replace_rows(7, alter_rows(ROW_COUNT, DIAGNOSIS_CODE, "A00.0".into(), 30));
    network
}

fn is_suspended(network: &MockNetwork, owner: u32) -> bool {
    let backend = network.lock();
    backend.registry.state().get_owner(OwnerId(owner)).unwrap().get_status()
        == OwnerStatus::Suspended
}
