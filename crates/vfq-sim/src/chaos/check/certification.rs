//! Compares the log's attestations with the true rows and with the faults.

use std::collections::BTreeSet;

use vfq_core::attestation::REQUIRED_ATTESTATION_COUNT;
use vfq_core::ids::OwnerId;

use super::{CheckResult, Evidence, list_answers};
use crate::chaos::history::{AnswerRecord, Event, FaultRecord, Impact};

/// The time after a period within which an honest owner must have its attestations, unless the
/// period is longer than a third of it. Then it is three periods, like the registry's deadline.
pub(crate) const MIN_ATTESTATION_TIMEOUT_MS: u64 = 30_000;

/// Returns whether the deadline of some answer's attestations precedes the end of the recording.
pub(super) fn is_checkable(evidence: &Evidence) -> bool {
    let catalog = evidence.log.final_state.catalog();
    let timeout_ms = compute_timeout_ms(catalog.limits().period_ms);
    catalog.has_certification()
        && list_answers(evidence.events)
            .any(|(it, _)| it.period_ms.end + timeout_ms <= evidence.end_ms)
}

/// No certifier attests a false contribution, and each honest one gets enough attestations in time.
pub(super) fn check_certification(evidence: &Evidence, result: &mut CheckResult) {
    for (query, scanned) in &evidence.scanned_answers {
        let (Ok(scanned), Some(answer)) = (scanned, query.outcome.get_record()) else { continue };
        for &owner in &scanned.false_contributors {
            result.assert(count_attestations(evidence, answer, owner, false) == 0, || {
                format!("{query} counts a lie of owner {owner}, which a certifier has attested")
            });
        }
    }
    let period_ms = evidence.log.final_state.catalog().limits().period_ms;
    let timeout_ms = compute_timeout_ms(period_ms);
    for (query, answer) in list_answers(evidence.events) {
        // A reset waives the rest of its period, and a lie prevents the certificate of all of it.
        let (start_ms, end_ms) =
            (query.period_ms.start.saturating_sub(period_ms), query.period_ms.end + timeout_ms);
        let is_excused = |owner| {
            evidence.events.iter().any(|event| {
                let period_ms = match event {
                    Event::DishonestOwner { period_ms, owner: liar, .. } if *liar == owner => {
                        period_ms
                    }
                    Event::Fault(FaultRecord { period_ms, impact: Impact::Outage, .. }) => {
                        period_ms
                    }
                    Event::Fault(FaultRecord {
                        period_ms, impact: Impact::Owners(owners), ..
                    }) if owners.contains(&owner) => period_ms,
                    _ => return false,
                };
                period_ms.start <= end_ms && start_ms <= period_ms.end
            })
        };
        for included in answer.included.iter().filter(|_| end_ms <= evidence.end_ms) {
            let owner = included.owner_id;
            let count = count_attestations(evidence, answer, owner, true);
            result.assert(
                count >= REQUIRED_ATTESTATION_COUNT
                    || is_excused(owner)
                    || evidence.log.waived_owners.contains(&owner),
                || {
                    format!(
                        "{query} includes healthy owner {owner}, which has {count} attestations"
                    )
                },
            );
        }
    }
}

/// Returns the time from an answer until the deadline of its period, at most.
fn compute_timeout_ms(period_ms: u64) -> u64 {
    period_ms + MIN_ATTESTATION_TIMEOUT_MS.max(3 * period_ms)
}

/// Counts the certifiers that attest `owner` in the period of `answer`. A history does not name an
/// answer's entries, so any exception after its round may be one of them.
fn count_attestations(
    evidence: &Evidence,
    answer: &AnswerRecord,
    owner: OwnerId,
    ignores_exceptions: bool,
) -> usize {
    // The round's entry directly precedes the seal.
    let round = answer.checkpoint.size.saturating_sub(2);
    let attestations = evidence.log.attestations.iter().filter(|attestation| {
        attestation.log_range.contains(&round)
            && attestation.owners.contains(owner)
            && (ignores_exceptions
                || attestation.exceptions.iter().all(|(_, range)| range.end <= round))
    });
    BTreeSet::from_iter(attestations.map(|attestation| attestation.certifier)).len()
}
