//! An owner that answers lanes with the real [`LaneEvaluator`], and its lies.
//!
//! Row proofs are ideal: one is valid if it equals [`VALID_PROOF`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use vfq_core::encoding::decode;
use vfq_core::entry::Write;
use vfq_core::round::{Lane, LaneId};
use vfq_core::state::RegistryState;
use vfq_owner::{DisclosurePolicy, LaneEvaluator};
use vfq_protocol::limits::IDLE_PING_INTERVAL;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneTask;
use vfq_protocol::row_proofs::{ProvedCells, RowProofOutcome};

use crate::faults::Behavior;
use crate::fixture::{Fixture, VERSION_COUNT};
use crate::network::{Input, Message, Party};
use crate::world::{Context, SeededBug};

pub const VALID_PROOF: &[u8] = b"valid";
const FIRST_PROGRESS_DELAY: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::VariantArray)]
pub enum OwnerBehavior {
    AnswerFromFalseRows,
    /// Answers from false rows only through its primary coordinator.
    Equivocate,
    AnswerForOlderVersion,
    AlterTags,
    AlterSignatures,
    Decline,
    /// Takes 0.3 to 7 s for a lane, and reports progress.
    EvaluateSlowly,
    WithholdRowProofs,
}

/// How an owner that reports progress on each lane, without a cause, ends the lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FakeProgress {
    NeverReply,
    /// Abandons it after 5 s.
    Abandon,
    /// Sends its result after 4 s.
    ReplyLate,
}

#[derive(Default)]
pub struct Owner {
    pub fake_progress: Option<FakeProgress>,
    /// The time that each scan takes on the owner's one processor.
    pub scan_time: Duration,
    busy_until: Duration,
    /// The end of each lane's evaluation, which a second request does not repeat.
    lane_end_times: BTreeMap<LaneId, Duration>,
    index: usize,
    /// The roots that it has signed.
    version_count: usize,
    is_submitting: bool,
    coordinators: BTreeSet<usize>,
    /// By coordinator and lane.
    queues: BTreeMap<(usize, Lane), VecDeque<Evaluation>>,
    /// When each row proof is finished, with its coordinator and its request id.
    proofs: BTreeSet<(Duration, usize, u64)>,
    ping_time: Duration,
}

struct Evaluation {
    outcome: Result<Bytes, MissingReason>,
    end_time: Duration,
    progress_time: Duration,
}

impl Owner {
    pub fn new(index: usize) -> Self {
        Self { index, ..Self::default() }
    }

    /// Appends rows unless a root is being submitted. Returns that root until `state` has it.
    pub fn find_unlogged_root<'a>(
        &mut self,
        fixture: &'a Fixture,
        state: &RegistryState,
    ) -> Option<&'a Write> {
        if !self.is_submitting {
            self.version_count = VERSION_COUNT.min(self.version_count + 1);
        }
        let latest = &fixture.owners[self.index].versions[self.version_count - 1];
        self.is_submitting = state.get_root_digest(latest.root.owner) != Some(latest.root_digest);
        self.is_submitting.then_some(&latest.write)
    }

    pub fn handle_input(&mut self, input: Input, context: &mut Context) -> Duration {
        let now = context.get_time();
        let behavior =
            if let Some(Behavior::Owner(it)) = context.behavior { Some(it) } else { None };
        match input {
            Input::Start => (self.coordinators, self.queues, self.proofs) = Default::default(),
            Input::Connected(Party::Coordinator(index)) => {
                self.coordinators.insert(index);
                self.ping_time = now;
            }
            Input::Disconnected(Party::Coordinator(index)) => {
                self.coordinators.remove(&index);
                self.queues.retain(|key, _| key.0 != index);
                self.proofs.retain(|proof| proof.1 != index);
            }
            Input::Message(
                Party::Coordinator(index),
                Message::LaneRequest(lane, version, task),
            ) => {
                let outcome = self.evaluate_lane(index, version, &task, behavior, context);
                let end_time = self.schedule_scans(&task, now)
                    + match (behavior, lane) {
                        (Some(OwnerBehavior::EvaluateSlowly), _) => {
                            context.network.draw_duration(300, 7_000)
                        }
                        (_, Lane::Fast) => context.network.draw_duration(0, 1),
                        (_, Lane::Slow) => context.network.draw_duration(1, 20),
                    };
                let (outcome, end_time) = match self.fake_progress {
                    None => (outcome, end_time),
                    Some(FakeProgress::NeverReply) => (outcome, Duration::MAX),
                    Some(FakeProgress::Abandon) => {
                        (Err(MissingReason::Stalled), now + Duration::from_secs(5))
                    }
                    Some(FakeProgress::ReplyLate) => (outcome, now + Duration::from_secs(4)),
                };
                let evaluation =
                    Evaluation { outcome, end_time, progress_time: now + FIRST_PROGRESS_DELAY };
                self.queues.entry((index, lane)).or_default().push_back(evaluation);
            }
            Input::Message(peer @ Party::Coordinator(index), Message::ProofRequest(id)) => {
                context.send_message(peer, Message::ProofOutcome(id, RowProofOutcome::Accepted));
                if behavior != Some(OwnerBehavior::WithholdRowProofs) {
                    self.proofs.insert((now + context.network.draw_duration(10, 100), index, id));
                }
            }
            _ => {}
        }
        self.send_due_messages(behavior, context);
        let evaluations = self.queues.values().filter_map(VecDeque::front);
        let times = evaluations.map(|it| it.end_time.min(it.progress_time));
        times.chain(self.proofs.first().map(|proof| proof.0)).fold(self.ping_time, Duration::min)
    }

    /// Returns when the scans of the encoded `task` have had their [`Self::scan_time`].
    fn schedule_scans(&mut self, task: &[u8], now: Duration) -> Duration {
        let task: LaneTask<'_> = decode(task).expect("a coordinator has encoded it");
        let end_time = self.lane_end_times.entry(task.lane).or_insert_with(|| {
            self.busy_until = self.busy_until.max(now) + self.scan_time * task.scans.len() as u32;
            self.busy_until
        });
        now.max(*end_time)
    }

    fn send_due_messages(&mut self, behavior: Option<OwnerBehavior>, context: &mut Context) {
        let now = context.get_time();
        for (&(index, lane), queue) in &mut self.queues {
            while let Some(evaluation) = queue.pop_front_if(|it| it.end_time <= now) {
                context.send_message(
                    Party::Coordinator(index),
                    Message::LaneOutcome(lane, evaluation.outcome),
                );
            }
            if let Some(evaluation) = queue.front_mut().filter(|it| it.progress_time <= now) {
                evaluation.progress_time = now + PROGRESS_INTERVAL;
                context.send_message(Party::Coordinator(index), Message::LaneProgress(lane));
            }
        }
        for (_, index, id) in self.proofs.extract_if(.., |proof| proof.0 <= now) {
            let is_false = behavior == Some(OwnerBehavior::AnswerFromFalseRows);
            let proof = Bytes::from_static(if is_false { b"false" } else { VALID_PROOF });
            let Write::UpdateRoot(update) = &context.fixture.owners[self.index].versions[0].write
            else {
                unreachable!("each version has a root")
            };
            let outcome = RowProofOutcome::Proof(
                ProvedCells { proof, ..Default::default() },
                update.root.clone().into(),
            );
            context.send_message(Party::Coordinator(index), Message::ProofOutcome(id, outcome));
        }
        if self.ping_time <= now {
            self.ping_time = now + IDLE_PING_INTERVAL;
            for &index in &self.coordinators {
                context.send_message(Party::Coordinator(index), Message::Ping);
            }
        }
    }

    fn evaluate_lane(
        &self,
        coordinator: usize,
        version: u64,
        task: &[u8],
        behavior: Option<OwnerBehavior>,
        context: &mut Context,
    ) -> Result<Bytes, MissingReason> {
        use OwnerBehavior::*;
        let (fixture, task) =
            (context.fixture, decode(task).expect("a coordinator has encoded it"));
        let versions = &fixture.owners[self.index].versions[..self.version_count];
        let mut position = versions
            .iter()
            .position(|it| it.root.version == version)
            .ok_or(MissingReason::UnknownVersion)?;
        let is_primary = fixture.list_coordinators(self.index)[0] == coordinator;
        let uses_false_rows =
            behavior == Some(AnswerFromFalseRows) || (behavior == Some(Equivocate) && is_primary);
        position = position.saturating_sub((behavior == Some(AnswerForOlderVersion)).into());
        let has_bug = context.bug == Some(SeededBug::EvaluateLatestRows);
        let evaluator = LaneEvaluator {
            key: &fixture.owners[self.index].key,
            root: &versions[position].root,
            root_digest: versions[position].root_digest,
            index: &versions[if has_bug { versions.len() - 1 } else { position }].indexes
                [usize::from(uses_false_rows)],
            catalog: fixture.genesis_state.catalog(),
            disclosure: DisclosurePolicy::default(),
            deadline: None,
            interceptor: None,
        };
        let mut reply = evaluator.answer_task(&task)?;
        match behavior {
            Some(Decline) => return Err(MissingReason::Declined),
            Some(AlterTags) => *reply.last_mut().unwrap() ^= 1,
            Some(AlterSignatures) => reply[40] ^= 1,
            _ => {}
        }
        Ok(reply.into())
    }
}
