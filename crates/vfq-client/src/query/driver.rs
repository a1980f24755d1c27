//! Connects a [`QueryMachine`] to the session's links, history and clock.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_protocol::rounds::{
    BlocksSize, LARGE_BLOCKS_BYTES, LaneEvent, LaneUpdate, OpeningsRequest, OwnerOpening,
    RetryRequest,
};
use vfq_protocol::{Request, Response};
use vfq_verify::VerifiedState;
use vfq_verify::answer::AnswerVerifier;
use vfq_verify::results::VerifiedRound;

use super::MAX_CHECKPOINT_AGE;
use super::concurrency::Permit;
use super::forecast::{Forecast, Round};
use super::machine::{Action, Analyst, MIN_SILENCE_TIMEOUT, PairKeys, QueryMachine, QueryPlan};
use super::subscriptions::{Lease, Notice, NoticeSender, Registration, Subscriptions};
use crate::blocking::run_blocking;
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
    /// The query's share of the session's cores, which also covers the evaluation of its tables.
    pub permit: Option<Permit>,
    /// Whether the link has been the bottleneck of the results.
    pub has_saturated_link: bool,
}

/// Receives the state and the verifier of a round at its start, and as its results arrive.
pub(super) type RoundCallback<'a> = &'a mut (dyn FnMut(&VerifiedState, &AnswerVerifier) + Send);

/// How a query leaves its window, unless it fails.
enum Outcome {
    Complete(Box<Contributions>),
    /// The session's other results have kept its own from the link, so it waits unsent again. The
    /// value is the [`Contributions::first_state`] of its requests.
    Requeued(VerifiedState),
}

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

/// The clock of the machine. At a pin, it stands still while a frame is arriving.
struct MachineClock {
    last_read_time: Instant,
    /// The time for which it has stood still,
    lag: Duration,
    /// and its limit.
    max_lag: Duration,
}

struct Driver<'a> {
    session: &'a Session,
    subscriptions: &'a Subscriptions,
    /// Shared only with the blocking thread that verifies large blocks, while the driver waits.
    machine: Arc<Mutex<QueryMachine>>,
    permit: Permit,
    forecast: Forecast,
    start: Instant,
    /// Whether the connections have been saturated while other results of the session were due.
    has_shared_link: bool,
    /// The results at a pin need not arrive within one round.
    is_pinned: bool,
    clock: MachineClock,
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
        let mut earliest_state = None;
        // Each repeat doubles the query's share of its window, and one that fills it is not requeued.
        loop {
            match self.run_in_window(plan.clone(), stats, on_round).await? {
                Outcome::Complete(contributions) => {
                    let first_state = earliest_state.unwrap_or(contributions.first_state);
                    return Ok(Contributions { first_state, ..*contributions });
                }
                Outcome::Requeued(state) => earliest_state = earliest_state.or(Some(state)),
            }
        }
    }

    async fn run_in_window(
        &self,
        plan: QueryPlan,
        stats: &mut AnswerStats,
        on_round: RoundCallback<'_>,
    ) -> Result<Outcome, QueryError> {
        let join_start = Some(Instant::now());
        self.prepare_queries().await;
        let permit = self.concurrency_limit().acquire_permit(plan.result_bytes).await?;
        let class = self.concurrency_limit().find_class(plan.result_bytes);
        let mut lease = Lease::new(&self.subscriptions(), class.bulk_subscriptions.as_ref());
        let subscriptions = &*lease.subscriptions;
        subscriptions.follow_table(&self.synchronizer().coordinators);
        let state = self.get_recent_timed_state().await?.state;
        let _operation = self.synchronizer().start_operation();
        let analyst = Analyst {
            key: self.key().clone(),
            subscription: subscriptions.get_id(),
            seed: rand::random(),
            join_timeout: self.synchronizer().timeout,
        };
        let (start, is_pinned) = (Instant::now().into_std(), plan.get_pin().is_some());
        let (last_read_time, max_lag) = (start.into(), plan.extra_transfer_time);
        let mut machine = QueryMachine::new(start, analyst, plan, state);
        for coordinator in subscriptions.list_down_coordinators() {
            machine.handle_connection(&coordinator, true);
        }
        let (sender, notices) = mpsc::unbounded_channel();
        let (requests, joins, calls, history_checks, received, adopted, retry_times) =
            Default::default();
        let session = self;
        let mut driver = Driver {
            session,
            subscriptions,
            machine: Arc::new(machine.into()),
            permit,
            forecast: Forecast::new(start),
            start: start.into(),
            has_shared_link: false,
            is_pinned,
            clock: MachineClock { last_read_time, lag: Duration::ZERO, max_lag },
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
        let result = driver.run(notices).await;
        if let Ok(Err(error)) | Err(error) = &result
            && matches!(error, QueryError::Unavailable(_) | QueryError::Overloaded(_))
            && driver.can_requeue()
        {
            return driver.requeue().await;
        }
        let contributions = driver.finish(result?).await?;
        // A round at a pin also ends while its results are still arriving.
        if is_pinned && contributions.has_saturated_link {
            self.replace_connections(subscriptions);
        } else {
            lease.is_drained =
                self.synchronizer().get_age(&contributions.timed_state) < MAX_CHECKPOINT_AGE;
        }
        Ok(Outcome::Complete(contributions.into()))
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
    /// Returns the machine's result, unless the session's history or the forecast ends it earlier.
    async fn run(
        &mut self,
        mut notices: mpsc::UnboundedReceiver<(PublicKey, Notice)>,
    ) -> Result<Result<Box<AnswerVerifier>, QueryError>, QueryError> {
        loop {
            self.report_transfers();
            while let Some(action) = self.call_machine(QueryMachine::poll_action) {
                if let Some(result) = self.perform_action(action) {
                    return Ok(result);
                }
            }
            self.report_round();
            let (deadline, _) =
                self.machine.lock().poll_timeout().expect("an unfinished query has a timer");
            let deadline = (deadline + self.clock.lag).min(self.forecast.get_next_sample_time());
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
                Some(notice) = notices.recv() => self.handle_notice(notice).await?,
                () = sleep_until(deadline.into()) => {}
            }
            // No timer expires while an update that has arrived is unread.
            for _ in 0..notices.len() {
                if let Ok(notice) = notices.try_recv() {
                    self.handle_notice(notice).await?;
                }
            }
            self.check_forecast()?;
        }
    }

    fn report_round(&mut self) {
        if let Some((round, verifier)) = self.adopted.last().zip(self.machine.lock().get_verifier())
        {
            (self.on_round)(&round.state, verifier);
        }
    }

    fn read_machine_clock(&mut self) -> std::time::Instant {
        let (clock, now) = (&mut self.clock, Instant::now());
        let elapsed = now - std::mem::replace(&mut clock.last_read_time, now);
        if clock.lag < clock.max_lag && self.subscriptions.has_partial_frame(false) {
            clock.lag = clock.max_lag.min(clock.lag + elapsed);
        }
        (now - clock.lag).into_std()
    }

    fn call_machine<T>(
        &mut self,
        call: impl FnOnce(&mut QueryMachine, std::time::Instant) -> T,
    ) -> T {
        let now = self.read_machine_clock();
        measure_cpu_time(&mut self.stats.verify_cpu_time, || call(&mut self.machine.lock(), now))
    }

    /// Returns the machine's result if `action` is its last.
    fn perform_action(
        &mut self,
        action: Action,
    ) -> Option<Result<Box<AnswerVerifier>, QueryError>> {
        let (session, synchronizer) = (self.session, self.session.synchronizer());
        let subscriptions = self.subscriptions;
        let find_link = move |coordinator: PublicKey| {
            let link = synchronizer.coordinators.get_table().find_link(&coordinator).cloned();
            link.ok_or_else(|| QueryError::Unavailable("the coordinator is revoked".into()))
        };
        if let Action::Retry { coordinator, .. } = &action {
            self.retry_times.entry(*coordinator).or_insert_with(Instant::now);
        }
        match action {
            Action::Join { coordinator, backup, digest, request } => {
                if let Err(error) = self.forecast.check_repeat(Instant::now().into_std()) {
                    return Some(Err(error));
                } else if self.start.elapsed() > MAX_CHECKPOINT_AGE / 2 && self.can_requeue() {
                    return Some(Err(QueryError::Overloaded("the link is saturated".into())));
                }
                self.join_start.get_or_insert_with(Instant::now);
                let sent = self.requests.entry(digest).or_insert_with(|| {
                    let registration = subscriptions.register_request(digest, self.sender.clone());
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
                self.start_forecast(&timed_state);
                self.report_round();
                self.history_checks.push_back(Box::pin(async move {
                    synchronizer.adopt_timed_state(&timed_state, Some(&known)).await?;
                    subscriptions.follow_table(&synchronizer.coordinators);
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

    /// Returns whether the results have shared a saturated link, which a smaller window prevents.
    fn can_requeue(&self) -> bool {
        !self.is_pinned
            && self.has_shared_link
            && self.forecast.has_saturated_link()
            && !self.permit.fills_window()
    }

    /// Gives up the connections, which still carry the round's results, and the share of the window.
    async fn requeue(mut self) -> Result<Outcome, QueryError> {
        self.session.replace_connections(self.subscriptions);
        self.finish_history_checks().await?;
        let first_state = self.find_first_state();
        self.permit.shrink_window(self.forecast.predict_link_time());
        Ok(Outcome::Requeued(first_state))
    }

    async fn finish_history_checks(&mut self) -> Result<(), QueryError> {
        while let Some(check) = self.history_checks.pop_front() {
            check.await?;
        }
        Ok(())
    }

    /// Returns the latest state at which no owner had seen the scans.
    fn find_first_state(&self) -> VerifiedState {
        // A request whose round never arrived may still have shown owners the scans.
        let known_states = self.requests.values().map(|request| &request.known);
        let earlier = known_states.filter(|_| self.requests.len() > self.adopted.len());
        let first_state = earlier.min_by_key(|state| state.tree_size());
        first_state.unwrap_or_else(|| &self.adopted[0].state).clone()
    }

    async fn finish(
        mut self,
        result: Result<Box<AnswerVerifier>, QueryError>,
    ) -> Result<Contributions, QueryError> {
        self.permit.link_time = self.forecast.compute_link_time();
        self.finish_history_checks().await?;
        let verifier = *result.map_err(|error| match error {
            QueryError::Fork { evidence, .. } => self.session.synchronizer().stop_session(evidence),
            error => error,
        })?;
        for peer in self.session.synchronizer().coordinators.get_table().get_enrolled_peers() {
            let coordinator = peer.link.endpoint().public_key;
            if let Some(time) = self.retry_times.get(&coordinator)
                && time.elapsed() >= MIN_SILENCE_TIMEOUT
                && !self.subscriptions.is_receiving(&coordinator)
                && self.subscriptions.record_silence(coordinator, time.into_std())
            {
                peer.demote();
            }
        }
        let first_state = self.find_first_state();
        let timed_state = self.adopted.pop().expect("an answer has a round");
        let round = RoundId::from_checkpoint_size(timed_state.state.tree_size());
        let renewal =
            AbortOnDropHandle::new(tokio::spawn(self.session.clone().renew_openings(round)));
        let (renewals, permit) = (vec![renewal], Some(self.permit));
        let is_incomplete = || verifier.list_slots().any(|it| it.list_missing().next().is_some());
        let has_saturated_link = self.forecast.has_saturated_link()
            || self.is_pinned && self.subscriptions.has_partial_frame(true) && is_incomplete();
        Ok(Contributions {
            verifier,
            timed_state,
            first_state,
            renewals,
            permit,
            has_saturated_link,
        })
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

    async fn handle_notice(
        &mut self,
        (coordinator, notice): (PublicKey, Notice),
    ) -> Result<(), QueryError> {
        match notice {
            Notice::Update(update, size_bytes) => {
                self.handle_update(coordinator, update, size_bytes).await;
            }
            Notice::NextBlocks(lane, size) => {
                let now = Instant::now().into_std();
                self.forecast.record_blocks(now, (lane, coordinator), size, false);
            }
            Notice::Down(is_down) => self.machine.lock().handle_connection(&coordinator, is_down),
        }
        self.check_forecast()
    }

    async fn handle_update(
        &mut self,
        coordinator: PublicKey,
        update: LaneUpdate,
        size_bytes: usize,
    ) {
        let (machine, now) = (self.machine.clone(), Instant::now().into_std());
        if let LaneEvent::Blocks(blocks) = &update.event {
            let size = BlocksSize::new(blocks, size_bytes);
            self.forecast.record_blocks(now, (update.lane, coordinator), size, true);
        }
        let machine_time = self.read_machine_clock();
        let verify_update = move || {
            let mut cpu_time = Duration::ZERO;
            measure_cpu_time(&mut cpu_time, || {
                machine.lock().handle_update(machine_time, &coordinator, update)
            });
            cpu_time
        };
        // Large blocks take up to a second, for which other queries need the runtime's thread.
        let cpu_time = match size_bytes >= LARGE_BLOCKS_BYTES {
            true => run_blocking(verify_update).await,
            false => verify_update(),
        };
        self.stats.answer_bytes += size_bytes as u64;
        self.stats.verify_cpu_time += cpu_time;
        self.forecast.record_update(size_bytes, cpu_time);
        self.permit.processing_time += Instant::now().into_std() - now;
    }

    fn start_forecast(&mut self, timed_state: &TimedState) {
        let machine = self.machine.lock();
        let Some(verifier) = machine.get_verifier().filter(|_| !self.is_pinned) else { return };
        let age = self.session.synchronizer().get_age(timed_state);
        let owner_counts = verifier.round_scans().iter().map(|scan| scan.bound().targets.len());
        self.forecast.set_round(Round {
            id: RoundId::from_checkpoint_size(timed_state.state.tree_size()),
            expiry: Instant::now().into_std() + MAX_CHECKPOINT_AGE.saturating_sub(age),
            coordinator_count: timed_state.state.catalog().coordinators().count(),
            owner_count: owner_counts.min().unwrap_or(0),
        });
    }

    /// Samples the link if that is due, and then fails if the results cannot arrive in time.
    fn check_forecast(&mut self) -> Result<(), QueryError> {
        let now = Instant::now().into_std();
        if now < self.forecast.get_next_sample_time() {
            return Ok(());
        }
        let sample = self.subscriptions.sample_links();
        self.has_shared_link |=
            sample.is_saturated && self.session.concurrency_limit().has_competitor(&self.permit);
        self.forecast.record_sample(now, sample);
        self.permit.link_time = self.forecast.compute_link_time();
        // The estimate was too low for this link.
        if self.forecast.is_congesting() {
            self.session.replace_connections(self.subscriptions);
        }
        self.forecast.check_arrival()
    }

    /// Tells the machine which coordinators are sending a slow frame or the blocks of earlier rounds.
    fn report_transfers(&mut self) {
        let Some(timed_state) = self.adopted.last() else { return };
        let round = RoundId::from_checkpoint_size(timed_state.state.tree_size());
        let mut machine = self.machine.lock();
        for (coordinator, time) in self.subscriptions.list_transfer_times(round) {
            machine.handle_transfer(time - self.clock.lag, &coordinator);
        }
    }
}
