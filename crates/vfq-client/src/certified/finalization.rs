//! Waits for the attestations of a pending answer, and excludes the owners that get none.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};
use vfq_core::attestation::{
    LoggedAttestation, REQUIRED_ATTESTATION_COUNT, compute_deadline_delay_ms,
};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_core::state::{Catalog, OwnerStatus, Principal};
use vfq_files::FileError;
use vfq_protocol::UnattestableOwners;
use vfq_protocol::certification::MAX_ATTESTED_ROUNDS;
use vfq_verify::answer::logged::{Certification, CountedEntry, LoggedAnswer};
use vfq_verify::answer::{Finality, ReportedReason, list_overdue_owners};
use vfq_verify::{VerifiedCheckpoint, VerifiedState};

use super::log_proofs::Attestations;
use super::{FinalizationError, convert_error, needs_refinement};
use crate::blocking::run_blocking;
use crate::{
    Answer, ErrorKind, Progress, ProgressCallback, QueryError, Session, verify_saved_answer,
};

/// The least default time that owners and certifiers get after a period, however near its deadline.
const MIN_PROVING_TIME: Duration = Duration::from_secs(300);
/// The requests for attestations in one period, unless that would be over one in a second.
const POLLS_PER_PERIOD: u32 = 120;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The search for the attestations of some entries.
struct Search<'a> {
    session: &'a Session,
    catalog: &'a Catalog,
    entries: &'a [CountedEntry],
    is_pinned: bool,
    /// A registry clock that does not precede it for each round. The default is that of `catalog`.
    round_clocks: &'a BTreeMap<RoundId, u64>,
    /// The reply with the fewest uncertified owners.
    checkpoint: VerifiedCheckpoint,
    attestations: Vec<LoggedAttestation>,
    /// Its attestations by keys that `catalog` lacks.
    other_attestations: Vec<LoggedAttestation>,
    certification: Certification,
    /// The rounds of the last request that was answered, ascending.
    asked_rounds: Vec<RoundId>,
    /// The claims of each coordinator that has answered it.
    claims: Vec<UnattestableOwners>,
}

impl Session {
    /// Returns the Certified form of `answer`, which is a live or a pending one. An answer that is
    /// already Certified or Verified in a file is returned as it is.
    ///
    /// After `timeout`, the owners without attestations are excluded, **which can change the
    /// values**. At a pin, this fails instead, and the row proofs of overdue owners replace their
    /// attestations. The default lasts until the owners' deadline: four periods after the answer's
    /// checkpoint, and at least one period and five minutes.
    pub async fn finalize_answer(
        &self,
        answer: &Answer,
        timeout: Option<Duration>,
        on_progress: Option<ProgressCallback>,
    ) -> Result<Answer, QueryError> {
        let (start, state) = (Instant::now(), &answer.summary().state);
        let Some(logged) = self.extract_pending_answer(answer).await? else {
            return Ok(answer.clone());
        };
        let accepted = self.accept_logged_answer(logged, state, Some(answer)).await;
        let (pending, entries) = accepted.map_err(convert_error)?;
        let timeout = timeout.unwrap_or_else(|| {
            let current = self.state();
            let age_ms =
                current.catalog().clock_ms().saturating_sub(state.current_catalog().clock_ms());
            compute_default_timeout(current.catalog().limits().period_ms, age_ms)
        });
        self.finalize_pending((&pending, &entries), &BTreeMap::new(), (start, timeout), on_progress)
            .await
    }

    /// Finalizes the result of [`Self::accept_logged_answer`] within `timeout` after `start`.
    pub(super) async fn finalize_pending(
        &self,
        (pending, entries): (&Answer, &[CountedEntry]),
        round_clocks: &BTreeMap<RoundId, u64>,
        (start, timeout): (Instant, Duration),
        on_progress: Option<ProgressCallback>,
    ) -> Result<Answer, QueryError> {
        let (state, logged) = (&pending.summary().state, pending.get_logged());
        let logged = logged.expect("a pending answer has its evidence");
        let owners = BTreeSet::from_iter(entries.iter().flat_map(|entry| &entry.owners));
        let mut search = Search::new(self, logged, state.current_catalog(), entries, round_clocks)?;
        let report_progress = |uncertified_count| {
            let certified_count = owners.len() - uncertified_count;
            let progress = Progress::for_subject("certified owners", certified_count, owners.len());
            on_progress.iter().for_each(|on_progress| on_progress(progress));
        };
        search.run(start + timeout, report_progress).await?;

        let (mut overdue, mut unattestable) = Default::default();
        if logged.pin.is_some() && !search.certification.uncertified.is_empty() {
            let latest = self.get_recent_state().await?;
            overdue = &list_overdue_owners(&latest) & &search.certification.uncertified;
            unattestable = search.list_unattestable_results(&latest);
        }
        let Search { checkpoint, mut attestations, certification, .. } = search;
        let Certification { used_indexes, uncertified, excepted_indexes, .. } = certification;
        let uncertified = &uncertified - &overdue;
        if !BTreeSet::is_empty(&unattestable) {
            return Err(FinalizationError::Unattestable(unattestable).into());
        } else if !excepted_indexes.is_empty() {
            let excepted = entries.iter().filter(|entry| excepted_indexes.contains(&entry.index));
            let owners = excepted.flat_map(|entry| &entry.owners).copied().collect();
            self.check_excepted_owners(pending, &owners).await;
            return Err(FinalizationError::Exception(excepted_indexes).into());
        } else if !uncertified.is_empty()
            && (logged.pin.is_some() || uncertified.len() == owners.len())
        {
            let timeout = start.elapsed();
            return Err(FinalizationError::Timeout { owners: uncertified, timeout }.into());
        }
        let mut logged = logged.clone();
        mark_certified(&mut logged, pending, &uncertified);
        if !overdue.is_empty() {
            self.replace_attestations((&mut logged, pending), &overdue, start + timeout).await?;
        }
        attestations.retain(|attestation| used_indexes.contains(&attestation.index));
        logged.proofs.attestations = attestations;
        self.synchronizer().sync_after(Instant::now().into_std()).await?;
        self.synchronizer().verify_consistency([&checkpoint, self.state().checkpoint()]).await?;
        self.prove_prefixes(&mut logged, &checkpoint).await?;
        match self.accept_logged_answer(logged, state, Some(pending)).await {
            Ok((certified, _)) => Ok(certified),
            Err(error) if needs_refinement(&error) => {
                Err(FinalizationError::NeedsRefinement(&uncertified | &overdue).into())
            }
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Finalizes the file at `path`, and returns what a verifier then reads in it. The file is
    /// replaced atomically and only on success, with at least the masking `min_cell_count`.
    pub async fn finalize_file(
        &self,
        path: &Path,
        min_cell_count: Option<u64>,
        timeout: Option<Duration>,
        on_progress: Option<ProgressCallback>,
    ) -> Result<Answer, QueryError> {
        let read_answer = || {
            let (path, trust) = (path.to_owned(), self.trust().clone());
            run_blocking(move || verify_saved_answer(&path, &trust))
        };
        let pending = read_answer().await?;
        // A link must still lead to the answer afterwards.
        let path = path.canonicalize().map_err(FileError::with_path(path))?;
        let answer = self.finalize_answer(&pending, timeout, on_progress).await?;
        if answer.is_saved() {
            return Ok(answer);
        }
        // The wait is long, and a later query may have written its own answer to the path.
        if std::fs::read(&path).ok().as_deref() != pending.encode_file().as_deref() {
            return Err(FileError::invalid(&path, "the file changed while it was finalized").into());
        }
        answer.with_masking(min_cell_count.max(pending.min_cell_count())).save(&path)?;
        read_answer().await
    }

    /// Returns the evidence of `answer`, or `None` if it is final.
    async fn extract_pending_answer(
        &self,
        answer: &Answer,
    ) -> Result<Option<LoggedAnswer>, QueryError> {
        let Some(logged) = answer.get_logged() else {
            if answer.is_saved() {
                return Ok(None);
            }
            answer.check_certifiable().map_err(FinalizationError::Uncertifiable)?;
            return Ok(Some(self.convert_live_answer(answer).await?));
        };
        let finalities = answer.summary().statements.iter().filter_map(|it| it.finality);
        let has_finality = |expected| finalities.clone().any(|finality| finality == expected);
        match finalities.clone().next() {
            _ if has_finality(Finality::Pending) => {
                let logged =
                    LoggedAnswer { min_cell_count: answer.min_cell_count, ..logged.clone() };
                self.adopt_authorship(logged, answer.saved_by()).await.map(Some)
            }
            Some(Finality::Uncertifiable(reason)) if !has_finality(Finality::Certified) => {
                Err(FinalizationError::Uncertifiable(reason).into())
            }
            _ => Ok(None),
        }
    }

    /// Returns `logged`, which the analyst `author` has signed, with the session's key as its author.
    /// After a key rotation, it then has the state that lists that key.
    async fn adopt_authorship(
        &self,
        mut logged: LoggedAnswer,
        author: Option<MemberId>,
    ) -> Result<LoggedAnswer, QueryError> {
        let key = self.key().public_key();
        if logged.author == key {
            return Ok(logged);
        }
        let state = self.sync().await?;
        if author.is_none_or(|id| state.find_principal(&key) != Some(Principal::Analyst(id))) {
            return Err(FinalizationError::OtherAuthor.into());
        }
        (logged.author, logged.author_state) = (key, Some(state.to_update()));
        self.prove_prefixes(&mut logged, state.checkpoint()).await?;
        Ok(logged)
    }
}

impl<'a> Search<'a> {
    fn new(
        session: &'a Session,
        logged: &LoggedAnswer,
        catalog: &'a Catalog,
        entries: &'a [CountedEntry],
        round_clocks: &'a BTreeMap<RoundId, u64>,
    ) -> Result<Self, QueryError> {
        let checkpoint = VerifiedCheckpoint::verify(session.trust(), &logged.proofs.checkpoint);
        Ok(Self {
            checkpoint: checkpoint.map_err(|error| QueryError::InvalidAnswer(error.to_string()))?,
            attestations: Vec::new(),
            other_attestations: Vec::new(),
            asked_rounds: Vec::new(),
            claims: Vec::new(),
            round_clocks,
            certification: Certification::assess(catalog, &[], entries),
            is_pinned: logged.pin.is_some(),
            session,
            catalog,
            entries,
        })
    }

    /// Polls until `deadline`, or until no further owner can become Certified.
    async fn run(
        &mut self,
        deadline: Instant,
        report_progress: impl Fn(usize),
    ) -> Result<(), QueryError> {
        let (session, catalog, known_size) = (self.session, self.catalog, self.checkpoint.size());
        let interval = (get_period_length(catalog) / POLLS_PER_PERIOD).max(MIN_POLL_INTERVAL);
        report_progress(self.certification.uncertified.len());
        while let uncertified_count @ 1.. = self.certification.uncertified.len() {
            let rounds = self.select_rounds();
            let request = |link| session.request_attestations(link, catalog, &rounds, known_size);
            let next_poll_time = Instant::now() + interval;
            let is_last = Instant::now() >= deadline;
            if is_last || self.is_exhausted().await {
                // One coordinator must not be able to exclude an owner by omitting attestations.
                let table = session.synchronizer().coordinators.get_table();
                let replies = table.get_enrolled_peers().iter().map(|peer| {
                    timeout(session.synchronizer().timeout, request(peer.link.clone()))
                });
                let replies =
                    Vec::from_iter(join_all(replies).await.into_iter().flatten().flatten());
                if replies.is_empty() {
                    return Err(QueryError::Unavailable(
                        "no coordinator lists attestations".into(),
                    ));
                }
                self.add_replies(replies);
                self.asked_rounds = rounds;
                // The attestations may have revealed that further rounds fit into a request.
                if !is_last && self.select_rounds().iter().any(|round| !self.has_asked(*round)) {
                    continue;
                } else if is_last || self.is_exhausted().await {
                    break;
                }
            } else {
                match session.ask_coordinators("no attestations", request).await {
                    Ok(reply) => {
                        self.add_replies(vec![reply]);
                        self.asked_rounds = rounds;
                    }
                    Err(error) if error.kind() == ErrorKind::Unavailable => {
                        tracing::debug!("{error}")
                    }
                    Err(error) => return Err(error),
                }
            }
            if self.certification.uncertified.len() < uncertified_count {
                report_progress(self.certification.uncertified.len());
            }
            if !self.certification.uncertified.is_empty() {
                sleep_until(next_poll_time.min(deadline)).await;
            }
        }
        Ok(())
    }

    /// Adds all `replies` to one request.
    fn add_replies(&mut self, replies: Vec<(Attestations, UnattestableOwners)>) {
        self.claims.clear();
        for (attestations, claim) in replies {
            self.add_reply(attestations);
            self.claims.push(claim);
        }
    }

    fn add_reply(&mut self, (checkpoint, attestations, others): Attestations) {
        let certification = Certification::assess(self.catalog, &attestations, self.entries);
        let rank = |it: &Certification, list: &[_]| {
            (std::cmp::Reverse(it.uncertified.len()), it.excepted_indexes.len(), list.len())
        };
        if rank(&certification, &attestations) >= rank(&self.certification, &self.attestations) {
            (self.checkpoint, self.attestations) = (checkpoint, attestations);
            (self.certification, self.other_attestations) = (certification, others);
        }
    }

    /// Returns the rounds to ask for. One round stands for all others of its period.
    fn select_rounds(&self) -> Vec<RoundId> {
        let rounds = BTreeSet::from_iter(self.entries.iter().map(|it| it.entry.lane.round));
        let mut rounds = Vec::from_iter(rounds);
        if rounds.len() > MAX_ATTESTED_ROUNDS {
            let ranges = self.attestations.iter().map(|it| &it.attestation.body.log_range);
            rounds.dedup_by(|later, first| {
                ranges.clone().any(|range| range.contains(&first.0) && range.contains(&later.0))
            });
            rounds.truncate(MAX_ATTESTED_ROUNDS);
        }
        rounds
    }

    /// Returns whether a request has covered the period of `round`.
    fn has_asked(&self, round: RoundId) -> bool {
        let mut attestations = self.attestations.iter().chain(&self.other_attestations);
        self.asked_rounds.binary_search(&round).is_ok()
            || attestations.any(|it| it.attestation.body.log_range.contains(&round.0))
    }

    /// Returns the log index and the owner of each uncertified result for which certifiers will log
    /// no further attestation after `latest`. A row proof can replace those of an overdue owner.
    fn list_unattestable_results(&self, latest: &VerifiedState) -> BTreeSet<(u64, OwnerId)> {
        let (overdue, catalog) = (list_overdue_owners(latest), latest.catalog());
        let period_ms = catalog.limits().period_ms.max(1);
        // Fallbacks make up for a key that is newer than the answer, but not for a replaced one.
        let has_current_keys = list_certifier_keys(catalog) == list_certifier_keys(self.catalog);
        let has_replaced_keys = has_current_keys && !self.other_attestations.is_empty();
        let mut results = BTreeSet::new();
        for CountedEntry { entry, index, owners } in self.entries {
            let round = entry.lane.round;
            let clock_ms =
                self.round_clocks.get(&round).copied().unwrap_or(self.catalog.clock_ms());
            let end_ms = (clock_ms / period_ms + 1) * period_ms;
            let is_expired =
                catalog.clock_ms() >= end_ms + 2 * compute_deadline_delay_ms(period_ms);
            let is_claimed = |owner| has_current_keys && has_majority(&self.claims, round, owner);
            if !self.has_asked(round) {
                continue;
            }
            let list_signers = |attestations: &[LoggedAttestation], owner| {
                let bodies = attestations.iter().map(|it| &it.attestation.body);
                let own = bodies
                    .filter(|it| it.log_range.contains(&round.0) && it.owners.contains(owner));
                BTreeSet::from_iter(own.map(|it| it.certifier))
            };
            let uncertified = owners.intersection(&self.certification.uncertified);
            let lost = uncertified.filter(|&&owner| {
                let is_final = is_expired || is_claimed(owner);
                if !(is_final || has_replaced_keys) {
                    return false;
                }
                let mut signers = list_signers(&self.attestations, owner);
                let all_count =
                    signers.union(&list_signers(&self.other_attestations, owner)).count();
                let certifiers = self.catalog.select_certifiers(owner);
                signers.retain(|signer| certifiers.contains(signer));
                !overdue.contains(&owner)
                    && signers.len() < REQUIRED_ATTESTATION_COUNT
                    && (is_final || all_count >= REQUIRED_ATTESTATION_COUNT)
            });
            results.extend(lost.map(|&owner| (*index, owner)));
        }
        results
    }

    async fn is_exhausted(&self) -> bool {
        let Certification { uncertified, has_final_exception, .. } = &self.certification;
        let are_settled = |state: VerifiedState| {
            let overdue =
                if self.is_pinned { list_overdue_owners(&state) } else { BTreeSet::new() };
            uncertified.difference(&overdue).all(|owner| {
                let status = state.owner_summaries().get(owner.index()).map(|it| it.status);
                matches!(status, Some(OwnerStatus::Suspended | OwnerStatus::Revoked))
            }) || self.is_pinned && !self.list_unattestable_results(&state).is_empty()
        };
        *has_final_exception || self.session.get_recent_state().await.is_ok_and(are_settled)
    }
}

/// Returns whether most `claims` list `owner` in `round`. They have no proof, and one coordinator
/// must not be able to make a study discard its results.
fn has_majority(claims: &[UnattestableOwners], round: RoundId, owner: OwnerId) -> bool {
    let agreeing = claims.iter().filter(|claim| {
        claim.iter().any(|(rounds, owners)| rounds.contains(&round) && owners.contains(owner))
    });
    2 * agreeing.count() > claims.len()
}

/// Marks the groups of `logged` that are pending in `answer`, and excludes `uncertified` from them.
fn mark_certified(logged: &mut LoggedAnswer, answer: &Answer, uncertified: &BTreeSet<OwnerId>) {
    let mut statements = &answer.summary().statements[..];
    for group in &mut logged.groups {
        let own = statements.split_off(..group.statements.len()).expect("each has a result");
        if own[0].finality == Some(Finality::Pending) {
            group.is_certified = true;
            for &owner in uncertified {
                group.exclusions.entry(owner).or_insert(ReportedReason::Uncertified);
            }
        }
    }
}

/// Returns the unrevoked certifiers of `catalog` with their keys.
pub(super) fn list_certifier_keys(catalog: &Catalog) -> Vec<(MemberId, PublicKey)> {
    catalog.certifiers().map(|certifier| (certifier.member, certifier.public_key)).collect()
}

fn get_period_length(catalog: &Catalog) -> Duration {
    Duration::from_millis(catalog.limits().period_ms)
}

/// Returns the remaining time of an answer that is `age_ms` old. Its period ends at most `period_ms`
/// after it, and the registry blames no owner before that period's deadline.
pub(super) fn compute_default_timeout(period_ms: u64, age_ms: u64) -> Duration {
    let proving_time =
        Duration::from_millis(compute_deadline_delay_ms(period_ms)).max(MIN_PROVING_TIME);
    (Duration::from_millis(period_ms) + proving_time).saturating_sub(Duration::from_millis(age_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_of_an_unattestable_result_needs_most_replies() {
        let claim = vec![(RoundId(5)..=RoundId(9), [OwnerId(1)].into_iter().collect())];
        let claims = [claim.clone(), Vec::new(), claim];
        let is_accepted = |(count, round, owner): (usize, _, _)| {
            has_majority(&claims[..count], RoundId(round), OwnerId(owner))
        };
        assert_eq!([(1, 5, 1), (3, 9, 1)].map(is_accepted), [true; 2]);
        assert_eq!([(0, 5, 1), (2, 5, 1), (3, 10, 1), (3, 5, 2)].map(is_accepted), [false; 4]);
    }

    #[test]
    fn default_timeout_lasts_until_the_deadline_of_an_answer_at_the_start_of_its_period() {
        let get_seconds = |(period, age): (u64, u64)| {
            compute_default_timeout(1_000 * period, 1_000 * age).as_secs()
        };
        let cases = [(600, 0), (600, 900), (600, 3_000), (2, 0)];
        assert_eq!(cases.map(get_seconds), [2_400, 1_500, 0, 302]);
    }
}
