//! Sends one analyst its leaves of a lane's results, and then the proofs that they are logged.

use std::sync::Arc;
use std::time::Duration;

use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{LogProof, Refusal, ResultLeaf};
use vfq_net::Responder;
use vfq_protocol::old_rounds::{ResultChunk, ResultsRequest};
use vfq_protocol::proofs::{MissingReason, Outcome, ProofChunk, append_item};
use vfq_protocol::{RequestError, Response};

use super::lane_run::{Event, LaneRun, OwnerOutcome, OwnerResult};
use super::{LoggedEntry, OpenRound};
use crate::backend::Backend;
use crate::limits::QUERY_WINDOW_BYTES;

/// A response is sent at this size, which takes 5 ms at 100 Mbit/s.
const RESPONSE_BYTES: usize = 60 << 10;
const UNSENT_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The owner has no outcome, not even that it is late.
    Silent,
    Unlogged,
    /// The owner has a log proof or a final reason, or is not requested.
    Finished,
}

pub struct Delivery {
    round: Arc<OpenRound>,
    sent_link_count: usize,
    analyst: MemberId,
    layout: MultiproofLayout,
    /// For each leaf of `layout`, the owners that know the analyst as a reader of it.
    readable_owners: Vec<OwnerSet>,
    max_opening_bytes: usize,
    retried_owners: OwnerSet,
    /// Indexed by owner id.
    stages: Vec<Stage>,
    /// How many of the requested owners are in each stage.
    stage_counts: [usize; 3],
    owners: Vec<OwnerId>,
    /// The unsent outcomes of each assignment.
    chunks: Vec<(Hash, Vec<u8>)>,
    opening: Vec<u8>,
}

impl Delivery {
    pub fn new(
        round: &Arc<OpenRound>,
        analyst: MemberId,
        request: &ResultsRequest,
    ) -> Result<Self, RequestError> {
        let scans = &round.content.lanes[request.lane.lane.index()];
        let layout = MultiproofLayout::new(scans.len() as u32, &request.positions);
        let layout = layout.ok_or_else(|| {
            RequestError::Invalid(format!("positions must be ascending and below {}", scans.len()))
        })?;
        let asked_owners = request.positions.iter().map(|&position| {
            let own = scans[position as usize].askers.iter().filter(|(asker, _)| *asker == analyst);
            own.map(|(_, owners)| owners.clone()).reduce(|left, right| left.union(&right))
        });
        let mut stages = vec![Stage::Finished; round.state.owners().len()];
        let owners = request.owners.iter().take_while(|owner| owner.index() < stages.len());
        let owners = Vec::from_iter(owners);
        owners.iter().for_each(|owner| stages[owner.index()] = Stage::Silent);
        Ok(Self {
            round: round.clone(),
            sent_link_count: 0,
            analyst,
            layout,
            readable_owners: asked_owners.collect::<Option<_>>().unwrap_or_default(),
            max_opening_bytes: request.max_opening_bytes as usize,
            retried_owners: request.retried_owners.clone(),
            stages,
            stage_counts: [owners.len(), 0, 0],
            owners,
            chunks: Vec::new(),
            opening: Vec::new(),
        })
    }

    /// Returns whether the analyst reads a scan that it has not asked for in the round.
    pub fn is_audit(&self) -> bool {
        self.readable_owners.is_empty()
    }

    /// Returns once every owner has a log proof or a final reason.
    pub async fn send_results(mut self, backend: &Backend, run: &LaneRun, responder: &Responder) {
        run.ask_owners(std::mem::take(&mut self.owners));
        let sealed = self.round.sealed.clone();
        let send_response = |response: Option<Response>| match (
            response.map(|response| backend.apply_fault_hook(response)),
            &sealed,
        ) {
            (Some(response), Some(sealed)) => {
                responder.send(response.compress_log_proof(&sealed.checkpoint))
            }
            (Some(response), None) => responder.send(response),
            (None, _) => {}
        };
        let (mut events, mut event_count) = (run.events.clone(), 0);
        while self.stage_counts[..Stage::Finished as usize] != [0; 2] {
            let new_events = match events.wait_for(|events| events.len() > event_count).await {
                Ok(events) => events[event_count..].to_vec(),
                Err(_) => return,
            };
            event_count += new_events.len();
            for event in new_events {
                match &*event {
                    Event::Outcomes(outcomes) => {
                        let (results, notices): (Vec<_>, Vec<_>) = (outcomes.iter())
                            .partition(|(_, outcome)| matches!(outcome, OwnerOutcome::Result(_)));
                        let mut is_urgent = false;
                        for (owner, notice) in notices {
                            // The analyst must retry the owner, or must not stop waiting for it.
                            is_urgent |= self.stages[owner.index()] != Stage::Finished
                                && (!self.retried_owners.contains(*owner)
                                    || matches!(notice, OwnerOutcome::Evaluating { .. }));
                            self.add_outcome(*owner, notice);
                        }
                        if is_urgent {
                            send_response(self.take_results());
                        }
                        for (owner, outcome) in results {
                            if self.add_outcome(*owner, outcome) >= RESPONSE_BYTES {
                                send_response(self.take_results());
                                while responder.unsent_bytes() > QUERY_WINDOW_BYTES {
                                    tokio::time::sleep(UNSENT_BYTES_POLL_INTERVAL).await;
                                }
                            }
                        }
                    }
                    Event::Logged { entry, tree, owners } => {
                        send_response(self.take_results());
                        send_response(self.prove_owners(entry, tree, owners));
                    }
                }
            }
            // A result is of no use before its log proof, so it takes a message of its own only
            // if no other is expected.
            if self.stage_counts[Stage::Silent as usize] == 0 {
                send_response(self.take_results());
            }
        }
    }

    /// Queues `outcome` unless `owner` is finished, and returns the size of its chunk.
    fn add_outcome(&mut self, owner: OwnerId, outcome: &OwnerOutcome) -> usize {
        if !self.advance_owner(owner, Stage::Unlogged) {
            return 0;
        }
        let mut opening = std::mem::take(&mut self.opening);
        let (assignment, outcome) = match outcome {
            OwnerOutcome::Late => (Hash::ZERO, Outcome::Late),
            OwnerOutcome::UnconfirmedLate => (Hash::ZERO, Outcome::UnconfirmedLate),
            &OwnerOutcome::Evaluating { is_costly } => {
                (Hash::ZERO, Outcome::Evaluating { is_costly })
            }
            OwnerOutcome::Missing(reason) => (Hash::ZERO, Outcome::Missing(*reason)),
            OwnerOutcome::Unconfirmed(reason) => (Hash::ZERO, Outcome::Unconfirmed(*reason)),
            OwnerOutcome::Result(result) => match self.open_result(owner, result, &mut opening) {
                Ok(()) => (result.assignment, Outcome::Proof(&opening)),
                Err(reason) => (Hash::ZERO, Outcome::Missing(reason)),
            },
        };
        if let Outcome::Missing(_) | Outcome::Unconfirmed(_) = outcome {
            self.advance_owner(owner, Stage::Finished);
        }
        let items = match self.chunks.iter().position(|(other, _)| *other == assignment) {
            Some(index) => &mut self.chunks[index].1,
            None => &mut self.chunks.push_mut((assignment, Vec::new())).1,
        };
        append_item(items, &(owner, outcome));
        self.opening = opening;
        items.len()
    }

    /// Writes the [`Opening`](vfq_core::round::Opening) of the requested leaves to `opening`.
    fn open_result(
        &self,
        owner: OwnerId,
        result: &OwnerResult,
        opening: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        if result.limited_analysts.contains(&self.analyst) {
            return Err(MissingReason::RateLimit);
        }
        let positions = self.layout.leaf_indexes();
        let hashes = result.tree.prove(&self.layout).expect("an owner's tree is complete");
        opening.clear();
        opening.extend_from_slice(result.get_signature());
        for (index, &position) in positions.iter().enumerate() {
            if self.is_audit() || self.readable_owners[index].contains(owner) {
                opening.extend_from_slice(result.get_leaf(position));
            } else if hashes[index] == Hash::ZERO {
                append_item(opening, &ResultLeaf::Absent);
            } else {
                append_item(opening, &ResultLeaf::Withheld(hashes[index], Refusal::NotAsked));
            }
        }
        hashes[positions.len()..].iter().for_each(|sibling| opening.extend_from_slice(&sibling.0));
        (opening.len() <= self.max_opening_bytes).then_some(()).ok_or(MissingReason::TooLarge)
    }

    fn take_results(&mut self) -> Option<Response> {
        let chunks = self.chunks.drain(..).map(|(assignment, items)| ResultChunk {
            assignment,
            outcomes: ProofChunk(items.into()),
        });
        Some(Vec::from_iter(chunks)).filter(|chunks| !chunks.is_empty()).map(Response::Results)
    }

    /// Returns the proof for the unfinished ones among `owners`, if there is any.
    fn prove_owners(
        &mut self,
        entry: &Arc<LoggedEntry>,
        tree: &PrunedTree,
        owners: &[OwnerId],
    ) -> Option<Response> {
        let owners = owners
            .iter()
            .copied()
            .filter(|&owner| self.advance_owner(owner, Stage::Finished))
            .collect();
        let (ordered, layout) = entry.indexes.build_layout(&owners)?;
        let siblings = tree.prove(&layout)?.split_off(ordered.len());
        let links = self.round.checkpoints.lock().links[self.sent_link_count..].to_vec();
        self.sent_link_count += links.len();
        Some(Response::LogProof(LogProof { entry: entry.proof.clone(), owners, siblings }, links))
    }

    /// Moves `owner` to `stage` unless it is finished, and returns whether it did.
    fn advance_owner(&mut self, owner: OwnerId, stage: Stage) -> bool {
        let current = &mut self.stages[owner.index()];
        if *current == Stage::Finished {
            return false;
        }
        self.stage_counts[std::mem::replace(current, stage) as usize] -= 1;
        self.stage_counts[stage as usize] += 1;
        true
    }
}
