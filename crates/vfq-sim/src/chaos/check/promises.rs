//! One checker for each promise, and one for the values in answers. No fault relaxes them.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use vfq_core::checkpoint::Checkpoint;
use vfq_core::entry::Write;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signable;
use vfq_core::schema::find_attribute;
use vfq_core::state::{OwnerRecord, RegistryState, RootState};
use vfq_owner::Publication;
use vfq_verify::verify_receipt;

use super::{CheckResult, Evidence, encloses, list_answers, list_expectations};
use crate::chaos::history::{
    AnswerRecord, CoverageRecord, Event, Expectation, IncludedOwner, QueryOutcome, QueryRecord,
};
use crate::hooks::{Change, OwnerWrite};
use crate::oracle::select_owners;

pub(super) const MAX_CHECKPOINT_AGE_MS: u64 = 10_000;
/// JSON does not preserve the last bits of a fraction.
const COVERAGE_TOLERANCE: f64 = 1e-9;

/// P1: each acknowledgment carries a valid receipt, and the final log still holds that write.
pub(super) fn check_durability(evidence: &Evidence, result: &mut CheckResult) {
    for (_, write, publication) in list_acknowledgments(evidence) {
        result.assert_ok(
            format_args!("{write:?}"),
            check_acknowledgment(evidence, write, publication),
        );
    }
}

/// P2: every checkpoint that anyone saw is a prefix of the final log, and so consistent with every
/// other. No write is acknowledged without a majority.
pub(super) fn check_one_history(evidence: &Evidence, result: &mut CheckResult) {
    let check_prefix = |size: u64, root: &str| {
        let logged_root = evidence.log.get_root(size).map(|root| BASE64_STANDARD.encode(root.0));
        ensure!(
            logged_root.as_deref() == Some(root),
            "checkpoint {size} has root {root}, but the log has {logged_root:?}"
        );
        Ok(())
    };
    let check_body = |body: &Checkpoint| check_prefix(body.size, &body.format_root());
    for (query, answer) in list_answers(evidence.events) {
        result.assert_ok(query, check_prefix(answer.checkpoint.size, &answer.checkpoint.root));
    }
    for (_, write, publication) in list_acknowledgments(evidence) {
        result
            .assert_ok(format_args!("{write:?}"), check_body(&publication.receipt.checkpoint.body));
    }
    for (time_ms, node, checkpoint) in list_served_checkpoints(evidence) {
        result.assert_ok(
            format_args!("{node} at {time_ms}"),
            checkpoint.and_then(|body| check_body(&body)),
        );
    }
    let expectations = list_expectations(evidence.events);
    for (period_ms, _) in
        expectations.filter(|(_, expected)| **expected == Expectation::WritesRefused)
    {
        let acknowledged = list_acknowledgments(evidence)
            .find(|(time_ms, write, _)| encloses(period_ms, &(write.sent_at_ms..*time_ms)))
            .map(|(_, write, _)| write);
        result.assert(acknowledged.is_none(), || {
            format!("acknowledged without a majority: {acknowledged:?}")
        });
    }
}

/// P3: an answer names exactly the roots that its checkpoint holds, and omits dishonest owners.
pub(super) fn check_verifiable_answers(evidence: &Evidence, result: &mut CheckResult) {
    for (query, answer) in list_answers(evidence.events) {
        result.assert_ok(query, check_roots(evidence, answer));
    }
    for (period_ms, expectation) in list_expectations(evidence.events) {
        let Expectation::OwnersExcluded { session, owners, statements } = expectation else {
            continue;
        };
        let is_selected = |query: &QueryRecord| {
            query.session == *session
                && encloses(period_ms, &query.period_ms)
                && statements.as_ref().is_none_or(|listed| listed.contains(&query.request.sql))
        };
        let mut answers =
            list_answers(evidence.events).filter(|(query, _)| is_selected(query)).peekable();
        result.assert(answers.peek().is_some(), || {
            format!("no query at {period_ms:?} tests {expectation:?}")
        });
        for (query, answer) in answers {
            let accepted = answer.included.iter().find(|owner| owners.contains(&owner.owner_id));
            result.assert(accepted.is_none(), || {
                format!("{query} must not include {accepted:?}: {}", query.request.sql)
            });
        }
    }
}

/// P4: nobody saw an answer's checkpoint, or a later one, over 10 s before the answer returned. A
/// query's checkpoint is at least the last that its session returned before it was submitted.
pub(super) fn check_freshness(evidence: &Evidence, result: &mut CheckResult) {
    let mut returned_by_session: HashMap<&str, Vec<(u64, u64)>> = HashMap::new();
    for (query, answer) in list_answers(evidence.events) {
        let returned = returned_by_session.entry(&query.session).or_default();
        returned.push((query.period_ms.end, answer.checkpoint.size));
    }
    let observed = build_observed_timeline(evidence);
    let sessions: HashMap<&str, SizeTimeline> = returned_by_session
        .into_iter()
        .map(|(session, sizes)| (session, SizeTimeline::new(sizes)))
        .collect();

    for (query, answer) in list_answers(evidence.events) {
        let size = answer.checkpoint.size;
        let expired_size =
            observed.get_size_before(query.period_ms.end.saturating_sub(MAX_CHECKPOINT_AGE_MS));
        result.assert(size > expired_size, || {
            format!("{query} uses checkpoint {size}, but {expired_size} existed over 10 s earlier")
        });
        let returned_size = sessions[&*query.session].get_size_before(query.period_ms.start);
        result.assert(size >= returned_size, || {
            format!("{query} uses checkpoint {size} after its session returned {returned_size}")
        });
    }
    for (period_ms, expectation) in list_expectations(evidence.events) {
        let Expectation::CheckpointsExpired { session } = expectation else { continue };
        for (query, answer) in list_answers(evidence.events) {
            if query.session == *session && query.period_ms.start >= period_ms.end {
                let is_new = answer.checkpoint.size > observed.get_size_before(period_ms.start);
                result.assert(is_new, || {
                    format!("{query} uses a checkpoint from before its suspend")
                });
            }
        }
    }
}

/// P5: each selected owner is listed once, and the recomputed coverage decides between answer and refusal.
pub(super) fn check_coverage(evidence: &Evidence, result: &mut CheckResult) {
    for (query, answer) in list_answers(evidence.events) {
        result.assert_ok(query, check_answer_coverage(evidence, query, answer));
    }
}

fn check_acknowledgment(
    evidence: &Evidence,
    write: &OwnerWrite,
    publication: &Publication,
) -> anyhow::Result<()> {
    let (root, index) = (publication.root(), publication.receipt.index);
    let update = Write::UpdateRoot(Box::new(publication.update.clone()));
    verify_receipt(evidence.trust, &update, &publication.receipt)?;
    ensure!(
        root.owner == write.owner && evidence.log.contains_leaves(index, &update.to_leaves()),
        "the final log does not hold version {} at index {index}",
        root.version
    );
    let state = &evidence.log.final_state;
    let record = get_record(state, write.owner)?;
    let is_covered = match &write.change {
        Change::AppendRows(rows) => root.count_appended_rows() >= rows.end,
        Change::AnnounceAttribute(name) => {
            let mut reflected = record.attributes.iter().take(root.attribute_count as usize);
            let attribute = find_attribute(state.catalog().attributes(), name);
            reflected.any(|announced| Some(announced.attribute) == attribute)
        }
    };
    ensure!(is_covered, "the acknowledged version {} does not cover the write", root.version);
    Ok(())
}

fn check_roots(evidence: &Evidence, answer: &AnswerRecord) -> anyhow::Result<()> {
    let state = evidence.log.get_state(answer.checkpoint.size)?;
    for included in &answer.included {
        let logged = describe_root(state, get_record(state, included.owner_id)?);
        let named = IncludedOwner { proved: false, ..*included };
        ensure!(logged == Some(named), "it names {named:?}, but the log holds {logged:?}");
    }
    Ok(())
}

/// Returns how an answer must name the root in `record`, or `None` if it must not include it.
pub(super) fn describe_root(state: &RegistryState, record: &OwnerRecord) -> Option<IncludedOwner> {
    record.active_root().map(|root| IncludedOwner {
        owner_id: root.owner,
        version: root.version,
        root: root.compute_digest(state.network()),
        row_count: root.row_count,
        proved: false,
    })
}

fn check_answer_coverage(
    evidence: &Evidence,
    query: &QueryRecord,
    answer: &AnswerRecord,
) -> anyhow::Result<()> {
    let state = evidence.log.get_state(answer.checkpoint.size)?;
    let included = answer.included.iter().map(|owner| (owner.owner_id, owner.row_count));
    let excluded = answer.excluded.iter().map(|owner| (owner.owner_id, owner.row_count));
    let mut listed: Vec<(OwnerId, u64)> = included.clone().chain(excluded).collect();
    listed.sort_unstable();
    let selected = select_owners(&query.request.sql, state)?;
    ensure!(
        selected.iter().map(|record| (record.id(), count_logged_rows(record))).eq(listed),
        "it does not list each of the {} owners once with its logged row_count",
        selected.len()
    );
    let CoverageRecord { owners, rows } =
        compute_coverage(&selected, included.map(|(_, row_count)| row_count));
    let reported = answer.coverage;
    ensure!(
        (reported.owners - owners).abs().max((reported.rows - rows).abs()) < COVERAGE_TOLERANCE,
        "it reports {reported:?}, but covers {owners} of the owners and {rows} of the rows"
    );
    let (coverage, threshold) = (owners.min(rows), query.request.min_coverage);
    let is_answered = matches!(query.outcome, QueryOutcome::Answered(_));
    ensure!(
        is_answered == (coverage >= threshold),
        "it was {} at coverage {coverage} with min_coverage {threshold}",
        if is_answered { "answered" } else { "refused" }
    );
    Ok(())
}

/// Returns the `row_count` of the last logged root, which a reset does not remove from coverage.
/// The past roots that an owner repeats after a reset do not replace it.
fn count_logged_rows(record: &OwnerRecord) -> u64 {
    match record.root_state {
        RootState::Restoring { row_count, .. } => row_count,
        _ => record.root.as_ref().map_or(0, |root| root.body.row_count),
    }
}

/// Returns the share of `selected` that owners with these `row_counts` make up.
pub(super) fn compute_coverage(
    selected: &[&OwnerRecord],
    row_counts: impl Iterator<Item = u64> + Clone,
) -> CoverageRecord {
    let divide = |part: u64, whole: u64| if whole == 0 { 1.0 } else { part as f64 / whole as f64 };
    CoverageRecord {
        owners: divide(row_counts.clone().count() as u64, selected.len() as u64),
        rows: divide(
            row_counts.sum(),
            selected.iter().map(|record| count_logged_rows(record)).sum(),
        ),
    }
}

pub(super) fn get_record(state: &RegistryState, owner: OwnerId) -> anyhow::Result<&OwnerRecord> {
    state.get_owner(owner).with_context(|| format!("owner {owner} is not enrolled"))
}

fn list_acknowledgments<'a>(
    evidence: &Evidence<'a>,
) -> impl Iterator<Item = (u64, &'a OwnerWrite, &'a Publication)> {
    evidence.events.iter().filter_map(|event| match event {
        Event::WriteReturned { time_ms, write, result: Ok(publication), .. }
            if *time_ms <= evidence.end_ms =>
        {
            Some((*time_ms, write, &**publication))
        }
        _ => None,
    })
}

fn list_served_checkpoints<'a>(
    evidence: &Evidence<'a>,
) -> impl Iterator<Item = (u64, &'a str, anyhow::Result<Checkpoint>)> {
    evidence.events.iter().filter_map(|event| match event {
        Event::Checkpoint { time_ms, node, note } => {
            Some((*time_ms, &**node, Checkpoint::parse_note(note).map_err(Into::into)))
        }
        _ => None,
    })
}

/// Returns the timeline of the checkpoints in all answers, and of those that nodes served.
pub(super) fn build_observed_timeline(evidence: &Evidence) -> SizeTimeline {
    let returned = list_answers(evidence.events)
        .map(|(query, answer)| (query.period_ms.end, answer.checkpoint.size));
    let served = list_served_checkpoints(evidence)
        .filter_map(|(time_ms, _, checkpoint)| Some((time_ms, checkpoint.ok()?.size)));
    SizeTimeline::new(returned.chain(served).collect())
}

/// The largest checkpoint size that had been observed at each time.
pub(super) struct SizeTimeline(Vec<(u64, u64)>);

impl SizeTimeline {
    /// `observations` holds pairs of a time and a size.
    fn new(mut observations: Vec<(u64, u64)>) -> Self {
        observations.sort_unstable();
        observations.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(observations)
    }

    pub fn get_size_before(&self, time_ms: u64) -> u64 {
        let earlier = &self.0[..self.0.partition_point(|&(observed_ms, _)| observed_ms < time_ms)];
        earlier.last().map_or(0, |&(_, size)| size)
    }
}
