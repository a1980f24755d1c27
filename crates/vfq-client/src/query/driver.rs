//! Connects a [`QueryMachine`] to the session's links, history and clock.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_protocol::rounds::{OpeningsRequest, OwnerOpening, RetryRequest};
use vfq_protocol::{Request, Response};
use vfq_verify::VerifiedState;
use vfq_verify::answer::AnswerVerifier;
use vfq_verify::results::VerifiedRound;

use super::machine::{Action, Analyst, MIN_SILENCE_TIMEOUT, PairKeys, QueryMachine, QueryPlan};
use super::subscriptions::{Notice, NoticeSender, Registration};
use crate::clock::measure_cpu_time;
use crate::synchronizer::TimedState;
use crate::{AnswerStats, QueryError, Session};

/// The interval at which a query that waits for row proofs renews its round's openings.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The result of a [`QueryMachine`].
pub(super) struct Contributions {
    pub verifier: AnswerVerifier,
    /// The state of the answer.
    pub timed_state: TimedState,
    /// The latest state at which no owner had seen the scans.
    pub first_state: VerifiedState,
    /// Each makes coordinators retain a round's openings until it is dropped.
    pub renewals: Vec<AbortOnDropHandle<()>>,
}

/// Receives the state and the verifier of a round at its start, and as its results arrive.
pub(super) type RoundCallback<'a> = &'a mut (dyn FnMut(&VerifiedState, &AnswerVerifier) + Send);

struct SentRequest<'a> {
    _registration: Registration<'a>,
    /// The session's state at the first attempt. A later one can have passed the request's round.
    known: VerifiedState,
    /// A time on the session's clock that precedes the request's round.
    sealed_after: Duration,
}

type JoinedRound = (VerifiedRound, PairKeys);

enum Reply {
    Openings(OpeningsRequest, Vec<OwnerOpening>),
    Retry(RetryRequest, bool),
    Submission,
}

type Calls<'a, T> = FuturesUnordered<BoxFuture<'a, T>>;

struct Driver<'a> {
    session: &'a Session,
    machine: QueryMachine,
    stats: &'a mut AnswerStats,
    on_round: RoundCallback<'a>,
    sender: NoticeSender,
    /// By digest.
    requests: HashMap<Hash, SentRequest<'a>>,
    join_start: Option<Instant>,
    joins: Calls<'a, (PublicKey, Hash, Result<JoinedRound, QueryError>)>,
    calls: Calls<'a, (PublicKey, Reply)>,
    /// The checks that add checkpoints to the session's history. They run one at a time.
    history_checks: VecDeque<BoxFuture<'a, Result<(), QueryError>>>,
    /// The round that the machine has last received, and the state that it extends.
    received: Option<(TimedState, VerifiedState)>,
    adopted: Vec<TimedState>,
    /// When each coordinator got its first retry.
    retry_times: HashMap<PublicKey, Instant>,
}

impl Session {
    /// Returns the contributions to `plan`, which asks at least one owner.
    pub(super) async fn run_machine(
        &self,
        plan: QueryPlan,
        stats: &mut AnswerStats,
        on_round: RoundCallback<'_>,
    ) -> Result<Contributions, QueryError> {
        let join_start = Some(Instant::now());
        self.prepare_queries().await;
        let _permit = self.concurrency_limit().acquire_permit(plan.result_bytes).await;
        let state = self.get_recent_timed_state().await?.state;
        let _operation = self.synchronizer().start_operation();
        let analyst = Analyst {
            key: self.key().clone(),
            subscription: self.subscriptions().get_id(),
            seed: rand::random(),
            join_timeout: self.synchronizer().timeout,
        };
        let mut machine = QueryMachine::new(Instant::now().into_std(), analyst, plan, state);
        for coordinator in self.subscriptions().list_down_coordinators() {
            machine.handle_connection(&coordinator, true);
        }
        let (sender, notices) = mpsc::unbounded_channel();
        let (requests, joins, calls, history_checks, received, adopted, retry_times) =
            Default::default();
        let session = self;
        let driver = Driver {
            session,
            machine,
            stats,
            on_round,
            sender,
            requests,
            join_start,
            joins,
            calls,
            history_checks,
            received,
            adopted,
            retry_times,
        };
        driver.run(notices).await
    }

    pub(crate) async fn renew_openings(self, round: RoundId) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let table = self.synchronizer().coordinators.get_table();
            let calls = table.get_enrolled_peers().iter();
            let calls = join_all(calls.map(|peer| peer.link.call(Request::RenewOpenings(round))));
            let _ = timeout(RENEWAL_INTERVAL, calls).await;
        }
    }
}

impl Driver<'_> {
    async fn run(
        mut self,
        mut notices: mpsc::UnboundedReceiver<(PublicKey, Notice)>,
    ) -> Result<Contributions, QueryError> {
        loop {
            self.report_transfers();
            while let Some(action) = self.call_machine(QueryMachine::poll_action) {
                if let Some(result) = self.perform_action(action) {
                    return self.finish(result).await;
                }
            }
            self.report_round();
            let (deadline, _) =
                self.machine.poll_timeout().expect("an unfinished query has a timer");
            tokio::select! {
                biased;
                Some(result) = OptionFuture::from(self.history_checks.front_mut()) => {
                    self.history_checks.pop_front();
                    result?;
                }
                Some((coordinator, digest, result)) = self.joins.next() => {
                    self.handle_join(&coordinator, &digest, result)?;
                }
                Some((coordinator, reply)) = self.calls.next() => self.handle_reply(&coordinator, reply),
                Some(notice) = notices.recv() => self.handle_notice(notice),
                () = sleep_until(deadline.into()) => {}
            }
            // No timer expires while an update that has arrived is unread.
            for _ in 0..notices.len() {
                notices.try_recv().into_iter().for_each(|notice| self.handle_notice(notice));
            }
        }
    }

    fn report_round(&mut self) {
        if let Some((round, verifier)) = self.adopted.last().zip(self.machine.get_verifier()) {
            (self.on_round)(&round.state, verifier);
        }
    }

    fn call_machine<T>(
        &mut self,
        call: impl FnOnce(&mut QueryMachine, std::time::Instant) -> T,
    ) -> T {
        let now = Instant::now().into_std();
        measure_cpu_time(&mut self.stats.verify_cpu_time, || call(&mut self.machine, now))
    }

    /// Returns the machine's result if `action` is its last.
    fn perform_action(
        &mut self,
        action: Action,
    ) -> Option<Result<Box<AnswerVerifier>, QueryError>> {
        let (session, synchronizer) = (self.session, self.session.synchronizer());
        let find_link = move |coordinator: PublicKey| {
            let link = synchronizer.coordinators.get_table().find_link(&coordinator).cloned();
            link.ok_or_else(|| QueryError::Unavailable("the coordinator is revoked".into()))
        };
        if let Action::Retry { coordinator, .. } = &action {
            self.retry_times.entry(*coordinator).or_insert_with(Instant::now);
        }
        match action {
            Action::Join { coordinator, backup, digest, request } => {
                self.join_start.get_or_insert_with(Instant::now);
                let sent = self.requests.entry(digest).or_insert_with(|| {
                    let registration =
                        session.subscriptions().register_request(digest, self.sender.clone());
                    SentRequest {
                        _registration: registration,
                        known: session.state(),
                        sealed_after: synchronizer.read_clock(),
                    }
                });
                if let Some(backup) = backup
                    && let Ok(link) = find_link(backup)
                {
                    let request = Request::QueueScans(request.clone());
                    let call = async move { link.call(request).await };
                    self.calls.push(call.map(move |_| (backup, Reply::Submission)).boxed());
                }
                let known = sent.known.clone();
                let join = async move {
                    let round =
                        session.request_round(find_link(coordinator)?, request, &known).await?;
                    let pair_keys = session.pair_keys().get_keys(round.state()).await;
                    Ok((round, pair_keys))
                };
                self.joins.push(join.map(move |result| (coordinator, digest, result)).boxed());
            }
            Action::AdoptRound => {
                self.joins.clear();
                self.stats.round_count += 1;
                self.stats.join_time +=
                    self.join_start.take().map_or(Duration::ZERO, |start| start.elapsed());
                let (timed_state, known) =
                    self.received.take().expect("the machine has got a round");
                self.adopted.push(timed_state.clone());
                self.report_round();
                self.history_checks.push_back(Box::pin(async move {
                    synchronizer.adopt_timed_state(&timed_state, Some(&known)).await?;
                    session.subscriptions().follow_table(&synchronizer.coordinators.get_table());
                    Ok(())
                }));
            }
            Action::Retry { coordinator, request } => self.calls.push(Box::pin(async move {
                let call = async {
                    find_link(coordinator)
                        .ok()?
                        .call(Request::RetryOwners(request.clone()))
                        .await
                        .ok()
                };
                let is_accepted = call.await.is_some();
                (coordinator, Reply::Retry(request, is_accepted))
            })),
            Action::GetOpenings { coordinator, request } => self.calls.push(Box::pin(async move {
                let call = async {
                    find_link(coordinator)
                        .ok()?
                        .call(Request::GetOpenings(request.clone()))
                        .await
                        .ok()
                };
                let openings = if let Some(Response::Openings(openings)) = call.await {
                    openings
                } else {
                    Vec::new()
                };
                (coordinator, Reply::Openings(request, openings))
            })),
            Action::CheckHistory(mut tips) => {
                let longest = tips.pop().expect("there is a checkpoint");
                let round = self.adopted.last().expect("results follow a round").state.clone();
                self.history_checks.push_back(Box::pin(async move {
                    let checks =
                        tips.iter().map(|other| synchronizer.verify_consistency([other, &longest]));
                    try_join_all(checks).await?;
                    synchronizer.note_checkpoint(&longest, Some(round.checkpoint())).await
                }));
            }
            Action::Finish(result) => return Some(result),
        }
        None
    }

    async fn finish(
        mut self,
        result: Result<Box<AnswerVerifier>, QueryError>,
    ) -> Result<Contributions, QueryError> {
        for check in self.history_checks {
            check.await?;
        }
        let verifier = *result.map_err(|error| match error {
            QueryError::Fork { evidence, .. } => self.session.synchronizer().stop_session(evidence),
            error => error,
        })?;
        for peer in self.session.synchronizer().coordinators.get_table().get_enrolled_peers() {
            let coordinator = peer.link.endpoint().public_key;
            if let Some(time) = self.retry_times.get(&coordinator)
                && time.elapsed() >= MIN_SILENCE_TIMEOUT
                && !peer.link.is_receiving()
                && self.session.subscriptions().record_silence(coordinator, time.into_std())
            {
                peer.demote();
            }
        }
        // A request whose round never arrived may still have shown owners the scans.
        let known_states = self.requests.values().map(|request| &request.known);
        let earlier = known_states.filter(|_| self.requests.len() > self.adopted.len());
        let first_state = earlier.min_by_key(|state| state.tree_size());
        let first_state = first_state.unwrap_or(&self.adopted[0].state).clone();
        let timed_state = self.adopted.pop().expect("an answer has a round");
        let round = RoundId::from_checkpoint_size(timed_state.state.tree_size());
        let renewal =
            AbortOnDropHandle::new(tokio::spawn(self.session.clone().renew_openings(round)));
        Ok(Contributions { verifier, timed_state, first_state, renewals: vec![renewal] })
    }

    /// Fails if the session must stop. Any other error concerns only `coordinator`.
    fn handle_join(
        &mut self,
        coordinator: &PublicKey,
        digest: &Hash,
        result: Result<JoinedRound, QueryError>,
    ) -> Result<(), QueryError> {
        self.session.synchronizer().check_history()?;
        match result {
            Ok((round, pair_keys)) => {
                let SentRequest { ref known, sealed_after, .. } = self.requests[digest];
                let state = round.state().clone();
                self.received = Some((TimedState { state, sealed_after }, known.clone()));
                self.call_machine(|machine, now| {
                    machine.handle_round(now, coordinator, digest, round, pair_keys)
                });
            }
            Err(error) => self.call_machine(|machine, now| {
                machine.handle_join_error(now, coordinator, digest, error)
            }),
        }
        Ok(())
    }

    fn handle_reply(&mut self, coordinator: &PublicKey, reply: Reply) {
        self.call_machine(|machine, now| match reply {
            Reply::Openings(request, openings) => {
                machine.handle_openings(now, coordinator, &request, &openings)
            }
            Reply::Retry(request, false) => machine.handle_retry_error(now, coordinator, &request),
            Reply::Retry(_, true) | Reply::Submission => {}
        });
    }

    fn handle_notice(&mut self, (coordinator, notice): (PublicKey, Notice)) {
        match notice {
            Notice::Update(update, size_bytes) => {
                self.stats.answer_bytes += size_bytes as u64;
                self.call_machine(|machine, now| machine.handle_update(now, &coordinator, update));
            }
            Notice::Down(is_down) => self.machine.handle_connection(&coordinator, is_down),
        }
    }

    /// Tells the machine which coordinators are sending a slow frame or the blocks of earlier rounds.
    fn report_transfers(&mut self) {
        let Some(timed_state) = self.adopted.last() else { return };
        let round = RoundId::from_checkpoint_size(timed_state.state.tree_size());
        for peer in self.session.synchronizer().coordinators.get_table().get_enrolled_peers() {
            let coordinator = &peer.link.endpoint().public_key;
            let block_time = self.session.subscriptions().find_transfer_time(coordinator, round);
            if let Some(time) = block_time.max(peer.link.get_transfer_time().map(Instant::into_std))
            {
                self.machine.handle_transfer(time, coordinator);
            }
        }
    }
}
