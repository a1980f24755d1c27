//! Compares answers with a scan of the included owners' rows.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use serde_json::Value as Json;
use vfq_core::ids::OwnerId;
use vfq_core::state::OwnerRecord;

use super::promises::{MAX_CHECKPOINT_AGE_MS, build_observed_timeline, get_record};
use super::{CheckResult, Evidence, list_answers, list_queries};
use crate::chaos::history::{AnswerRecord, Event, QueryOutcome, QueryRecord};
use crate::oracle::{AVERAGE_TOLERANCE, MAX_UNPROVED_SHARE, OwnerRows, check_contributions};

/// A query starts at a checkpoint of at most 5 s of age. So a shorter one cannot outlast that
/// checkpoint, and rely on a row proof of an earlier root, which an answer does not list.
const MIN_EXPIRY_TIME_MS: u64 = 5_000;

/// What the scan of an answer with the right values has found.
pub(super) struct ScannedAnswer {
    /// The owners that the default rule names, and that the answer does not list as proved.
    unproved_owners: Vec<OwnerId>,
    /// The owners whose false contributions the answer counts.
    pub false_contributors: Vec<OwnerId>,
}

/// Scans every answer, or an evenly spaced sample if they exceed `max_row_count` rows in all.
pub(super) fn scan_answers<'a>(
    evidence: &Evidence<'a>,
    max_row_count: u64,
) -> Vec<(&'a QueryRecord, Result<ScannedAnswer>)> {
    let list_answered = || {
        list_answers(evidence.events)
            .filter(|(query, _)| matches!(query.outcome, QueryOutcome::Answered(_)))
    };
    let row_count: u64 =
        list_answered().flat_map(|(_, answer)| &answer.included).map(|owner| owner.row_count).sum();
    let sample = list_answered().step_by((row_count / max_row_count.max(1)) as usize + 1);
    sample.map(|(query, answer)| (query, scan_answer(evidence, query, answer))).collect()
}

/// An answer's rows equal the scan. They may count an injected lie only of an unproved owner, and
/// then every answer to that statement from the same owners at the same checkpoint counts it.
pub(super) fn check_values(evidence: &Evidence, result: &mut CheckResult) {
    for (query, scanned) in &evidence.scanned_answers {
        result.assert_ok(query, scanned.as_ref().map(drop));
    }
    let mut previous_answers = HashMap::new();
    for query in list_queries(evidence.events) {
        let QueryOutcome::Answered(answer) = &query.outcome else { continue };
        let sql = &query.request.sql;
        let owners = Vec::from_iter(answer.included.iter().map(|owner| owner.owner_id));
        let key = (sql, answer.checkpoint.size, owners);
        if let Some((other_query, other_rows)) = previous_answers.insert(key, (query, &answer.rows))
        {
            result.assert(are_equal_rows(&answer.rows, other_rows), || {
                format!("{query} and {other_query} differ at one checkpoint: `{sql}`")
            });
        }
    }
}

/// JSON does not preserve the last bits of a fraction.
fn are_equal_rows(left: &[Vec<Json>], right: &[Vec<Json>]) -> bool {
    let are_equal = |(left, right): (&Json, &Json)| match (left.as_f64(), right.as_f64()) {
        (Some(first), Some(second)) if left.is_f64() => {
            (first - second).abs() <= first.abs() * AVERAGE_TOLERANCE
        }
        _ => left == right,
    };
    left.iter().map(Vec::len).eq(right.iter().map(Vec::len))
        && left.iter().flatten().zip(right.iter().flatten()).all(are_equal)
}

/// P3a: each contribution that the default rule names is proved, so none of them is a lie. A slow
/// query may have proved an earlier root instead, if the owner has appended few rows meanwhile.
pub(super) fn check_row_proofs(evidence: &Evidence, result: &mut CheckResult) {
    let observed = build_observed_timeline(evidence);
    for (query, scanned) in &evidence.scanned_answers {
        let Ok(ScannedAnswer { unproved_owners, false_contributors }) = scanned else { continue };
        let Some(answer) = query.outcome.get_record() else { continue };
        let is_slow = query.period_ms.end >= query.period_ms.start + MIN_EXPIRY_TIME_MS;
        let expired_size =
            observed.get_size_before(query.period_ms.start.saturating_sub(MAX_CHECKPOINT_AGE_MS));
        let row_count: u64 = answer.included.iter().map(|owner| owner.row_count).sum();
        let check_owner = |owner| {
            ensure!(!false_contributors.contains(owner), "it counts a large lie of owner {owner}");
            let changed_count =
                evidence.log.count_changed_rows(*owner, expired_size, answer.checkpoint.size);
            let is_small = |count| count as f64 <= MAX_UNPROVED_SHARE * row_count as f64;
            let may_reuse_proof = is_slow && changed_count.is_some_and(is_small);
            ensure!(may_reuse_proof, "it lacks the row proof of owner {owner}");
            Ok(())
        };
        result.assert_ok(
            format_args!("{query}, `{}`", query.request.sql),
            unproved_owners.iter().try_for_each(check_owner),
        );
    }
}

/// Tries the true rows, and then each combination of the lies that the answer may count.
fn scan_answer(
    evidence: &Evidence,
    query: &QueryRecord,
    answer: &AnswerRecord,
) -> Result<ScannedAnswer> {
    let state = evidence.log.get_state(answer.checkpoint.size)?;
    let true_rows: Vec<OwnerRows> = (answer.included.iter())
        .map(|included| (evidence.get_owner_rows)(get_record(state, included.owner_id)?))
        .collect::<Result<_>>()?;
    let find_unproved = |owner| {
        answer.included.iter().position(|included| included.owner_id == owner && !included.proved)
    };
    let mut candidates = vec![(true_rows, Vec::new())];
    for event in evidence.events {
        if let &Event::DishonestOwner { ref period_ms, owner, behavior } = event
            && period_ms.start <= query.period_ms.end
            && query.period_ms.start <= period_ms.end
            && let Some(index) = find_unproved(owner)
            && let Some(false_rows) = behavior.falsify_rows(&candidates[0].0[index])
        {
            for (mut rows, mut false_contributors) in candidates.clone() {
                rows[index] = false_rows.clone();
                false_contributors.push(owner);
                candidates.push((rows, false_contributors));
            }
        }
    }
    let mut scans = candidates.into_iter().map(|(rows, false_contributors)| {
        let (sql, schema) = (&query.request.sql, state.catalog().attributes());
        let mut unproved_owners = check_contributions(sql, schema, &rows, &answer.rows)?;
        // The roots of release 0.1.0 have no row commitment.
        unproved_owners.retain(|&owner| {
            let root = state.get_owner(owner).and_then(OwnerRecord::current_root);
            find_unproved(owner).is_some() && root.is_some_and(|root| root.row_commitment.is_some())
        });
        // A partial proof suffices only for a contribution whose large cells are the true ones.
        unproved_owners.retain(|owner| {
            !answer.partly_proved.contains(owner) || false_contributors.contains(owner)
        });
        Ok(ScannedAnswer { unproved_owners, false_contributors })
    });
    let honest_scan = scans.next().expect("the true rows are a candidate");
    honest_scan.or_else(|error| scans.find_map(Result::ok).ok_or(error))
}
