//! Checks a history against each promise, against a scan of the rows, and for liveness.
//!
//! The checkers trust nothing that a client reported. They compare it with the registry's final
//! log, which they replay themselves, and with rows that they regenerate from the seed.

mod certification;
mod contributions;
mod liveness;
mod promises;
mod replay;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;

use anyhow::Context;
use serde::Serialize;
use vfq_core::state::OwnerRecord;
use vfq_verify::Trust;

pub(super) use self::certification::MIN_ATTESTATION_TIMEOUT_MS;
use self::contributions::{ScannedAnswer, scan_answers};
pub(super) use self::liveness::RECOVERY_TIMEOUT_MS;
use self::replay::ReplayedLog;
use super::history::{AnswerRecord, Event, Expectation, FaultRecord, History, Impact, QueryRecord};
use super::injection::list_configured_behaviors;
use crate::cluster::ClusterDirectory;
use crate::oracle::OwnerRows;
use crate::owner_host::schedule_outages;

/// The number of rows in all answers beyond which only a sample of the answers is scanned.
pub const DEFAULT_MAX_SCANNED_ROW_COUNT: u64 = 1_000_000_000;
/// The most violations of one check that a report spells out.
const MAX_LISTED_VIOLATIONS: usize = 10;

/// A property of a history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Every acknowledged write is in the final log.
    #[strum(to_string = "P1 durability")]
    Durability,
    /// Every checkpoint is a prefix of the final log, and a minority acknowledges nothing.
    #[strum(to_string = "P2 one history")]
    OneHistory,
    /// Every answer names the roots of its checkpoint, and excludes dishonest owners.
    #[strum(to_string = "P3 verifiable answers")]
    VerifiableAnswers,
    /// Every contribution that the default rule names has a row proof, and is no lie.
    #[strum(to_string = "P3a row proofs")]
    RowProofs,
    /// Checkpoints are at most 10 s old, and never go backwards in a session.
    #[strum(to_string = "P4 freshness")]
    Freshness,
    /// Every owner is listed, and exactly the queries below their threshold are refused.
    #[strum(to_string = "P5 coverage")]
    Coverage,
    /// Answers equal a scan of the included owners' rows.
    #[strum(to_string = "values")]
    Values,
    /// Service is complete, except during a fault that permits it and for 10 s afterwards.
    #[strum(to_string = "liveness")]
    Liveness,
    /// No lie is attested, and every healthy owner is in time. It needs certifiers, and a
    /// recording that outlasts a period's deadline.
    #[strum(to_string = "certification")]
    Certification,
}

/// The result of every [`Check`].
#[derive(Debug, Serialize)]
pub struct Report {
    /// One result for each check.
    pub checks: Vec<CheckResult>,
}

/// What one check examined and found.
#[derive(Debug, Serialize)]
pub struct CheckResult {
    /// The check.
    pub check: Check,
    /// The number of assertions that it evaluated.
    pub assertion_count: usize,
    /// The number of assertions that failed.
    pub violation_count: usize,
    /// The first violations.
    pub violations: Vec<String>,
}

/// What the checkers share.
struct Evidence<'a> {
    events: &'a [Event],
    trust: &'a Trust,
    log: ReplayedLog,
    get_owner_rows: &'a dyn Fn(&OwnerRecord) -> anyhow::Result<OwnerRows>,
    /// The end of the last recording. The log need not hold what was acknowledged later.
    end_ms: u64,
    scanned_answers: Vec<(&'a QueryRecord, anyhow::Result<ScannedAnswer>)>,
}

/// Checks `history`, which was recorded on the cluster in `directory`.
pub fn check_history(
    directory: &ClusterDirectory,
    mut history: History,
    max_scanned_row_count: u64,
) -> anyhow::Result<Report> {
    let (load, load_start_ms) = directory.get_load();
    let end_ms = find_end_ms(&history.events)?;
    for outages in schedule_outages(directory.settings(), &load, load_start_ms) {
        history.events.extend(outages.take_while(|outage| outage.period_ms.start < end_ms).map(
            |outage| {
                let (description, impact) =
                    ("scheduled outage".into(), Impact::Owners(vec![outage.owner]));
                Event::Fault(FaultRecord { description, period_ms: outage.period_ms, impact })
            },
        ));
    }
    history.events.extend(
        list_configured_behaviors(directory)?.into_iter().map(|(owner, behavior)| {
            Event::DishonestOwner { period_ms: 0..end_ms, owner, behavior }
        }),
    );
    run_checks(&history, &directory.read_trust()?, max_scanned_row_count, &|record| {
        directory.regenerate_owner_rows(record)
    })
}

fn run_checks(
    history: &History,
    trust: &Trust,
    max_scanned_row_count: u64,
    get_owner_rows: &dyn Fn(&OwnerRecord) -> anyhow::Result<OwnerRows>,
) -> anyhow::Result<Report> {
    let (events, end_ms) = (&history.events[..], find_end_ms(&history.events)?);
    let sizes = list_answers(events).map(|(_, answer)| answer.checkpoint.size).collect();
    let log = ReplayedLog::new(&history.log, &sizes).context("the registry's log is invalid")?;
    let mut evidence =
        Evidence { events, trust, log, get_owner_rows, end_ms, scanned_answers: Vec::new() };
    evidence.scanned_answers = scan_answers(&evidence, max_scanned_row_count);
    let run_check = |&check| {
        let checker = match check {
            Check::Durability => promises::check_durability,
            Check::OneHistory => promises::check_one_history,
            Check::VerifiableAnswers => promises::check_verifiable_answers,
            Check::RowProofs => contributions::check_row_proofs,
            Check::Freshness => promises::check_freshness,
            Check::Coverage => promises::check_coverage,
            Check::Values => contributions::check_values,
            Check::Liveness => liveness::check_liveness,
            Check::Certification => certification::check_certification,
        };
        let mut result =
            CheckResult { check, assertion_count: 0, violation_count: 0, violations: Vec::new() };
        checker(&evidence, &mut result);
        if result.assertion_count == 0 {
            result.assert(false, || "the history holds nothing to check".into());
        }
        result
    };
    let certifies = certification::is_checkable(&evidence);
    let checks = <Check as strum::VariantArray>::VARIANTS.iter();
    let checks = checks.filter(|&&check| certifies || check != Check::Certification);
    Ok(Report { checks: checks.map(run_check).collect() })
}

impl Report {
    /// Returns the checks that found a violation.
    pub fn list_failed_checks(&self) -> Vec<Check> {
        let failed = self.checks.iter().filter(|result| result.violation_count > 0);
        failed.map(|result| result.check).collect()
    }
}

impl CheckResult {
    fn assert(&mut self, condition: bool, describe_violation: impl FnOnce() -> String) {
        self.assertion_count += 1;
        self.violation_count += usize::from(!condition);
        if !condition && self.violations.len() < MAX_LISTED_VIOLATIONS {
            self.violations.push(describe_violation());
        }
    }

    fn assert_ok(&mut self, subject: impl fmt::Display, outcome: Result<(), impl fmt::Display>) {
        match outcome {
            Ok(()) => self.assertion_count += 1,
            Err(error) => self.assert(false, || format!("{subject}: {error:#}")),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<22} {:>10} {:>10}", "CHECK", "ASSERTIONS", "VIOLATIONS")?;
        for CheckResult { check, assertion_count, violation_count, violations } in &self.checks {
            writeln!(formatter, "{check:<22} {assertion_count:>10} {violation_count:>10}")?;
            violations.iter().try_for_each(|violation| writeln!(formatter, "  {violation}"))?;
        }
        Ok(())
    }
}

fn find_end_ms(events: &[Event]) -> anyhow::Result<u64> {
    list_recordings(events)
        .map(|period_ms| period_ms.end)
        .max()
        .context("the history holds no finished recording")
}

fn list_recordings(events: &[Event]) -> impl Iterator<Item = &Range<u64>> {
    events.iter().filter_map(|event| match event {
        Event::Recording { period_ms } => Some(period_ms),
        _ => None,
    })
}

fn list_queries(events: &[Event]) -> impl Iterator<Item = &QueryRecord> {
    events.iter().filter_map(|event| match event {
        Event::Query(query) => Some(&**query),
        _ => None,
    })
}

/// Iterates over the queries that were answered or refused.
fn list_answers(events: &[Event]) -> impl Iterator<Item = (&QueryRecord, &AnswerRecord)> {
    list_queries(events).filter_map(|query| Some((query, query.outcome.get_record()?)))
}

fn list_expectations(events: &[Event]) -> impl Iterator<Item = (&Range<u64>, &Expectation)> {
    events.iter().filter_map(|event| match event {
        Event::Expectation { period_ms, expectation } => Some((period_ms, expectation)),
        _ => None,
    })
}

fn encloses(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}
