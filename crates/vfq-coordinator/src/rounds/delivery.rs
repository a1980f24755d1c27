//! Sends one analyst its leaves of a lane's results, and then the proofs that they are logged.

use std::sync::Arc;
use std::time::Duration;

use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{LogProof, Refusal, ResultLeaf};
use vfq_net::Responder;
use vfq_net::proofs::{MissingReason, Outcome, ProofChunk, append_item};
use vfq_net::protocol::{RequestError, Response};
use vfq_net::rounds::{ResultChunk, ResultsRequest};

use super::lane_run::{Event, LaneRun, OwnerOutcome, OwnerResult};
use super::{LoggedEntry, OpenRound};
use crate::limits::QUERY_WINDOW_BYTES;
use crate::requests::Backend;

/// A response is sent at this size, which takes 5 ms at 100 Mbit/s.
const RESPONSE_BYTES: usize = 60 << 10;
const UNSENT_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Delivery {
    analyst: MemberId,
    layout: MultiproofLayout,
    /// For each leaf of `layout`, the owners that know the analyst as a reader of it.
    readable_owners: Vec<OwnerSet>,
    max_opening_bytes: usize,
    /// Indexed by owner id: whether the owner still lacks a log proof or a final reason.
    is_pending: Vec<bool>,
    pending_count: usize,
    owners: Vec<OwnerId>,
    /// The unsent outcomes of each assignment.
    chunks: Vec<(Hash, Vec<u8>)>,
    opening: Vec<u8>,
}

impl Delivery {
    pub fn new(
        round: &OpenRound,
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
        let mut is_pending = vec![false; round.state.owners().len()];
        let owners = request.owners.iter().take_while(|owner| owner.index() < is_pending.len());
        let owners = Vec::from_iter(owners);
        owners.iter().for_each(|owner| is_pending[owner.index()] = true);
        Ok(Self {
            analyst,
            layout,
            readable_owners: asked_owners.collect::<Option<_>>().unwrap_or_default(),
            max_opening_bytes: request.max_opening_bytes as usize,
            is_pending,
            pending_count: owners.len(),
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
        let send_response = |response: Option<Response>| {
            response
                .into_iter()
                .for_each(|response| responder.send(backend.apply_fault_hook(response)));
        };
        let (mut events, mut event_count) = (run.events.clone(), 0);
        while self.pending_count > 0 {
            let new_events = match events.wait_for(|events| events.len() > event_count).await {
                Ok(events) => events[event_count..].to_vec(),
                Err(_) => return,
            };
            event_count += new_events.len();
            for event in new_events {
                match &*event {
                    Event::Outcomes(outcomes) => {
                        for (owner, outcome) in outcomes {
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
                        send_response(
                            self.prove_owners(entry, tree, owners).map(Response::LogProof),
                        );
                    }
                }
            }
            send_response(self.take_results());
        }
    }

    /// Queues `outcome` if `owner` is pending, and returns the size of its chunk.
    fn add_outcome(&mut self, owner: OwnerId, outcome: &OwnerOutcome) -> usize {
        if !self.is_pending[owner.index()] {
            return 0;
        }
        let mut opening = std::mem::take(&mut self.opening);
        let (assignment, outcome) = match outcome {
            OwnerOutcome::Late => (Hash::ZERO, Outcome::Late),
            OwnerOutcome::Missing(reason) => (Hash::ZERO, Outcome::Missing(*reason)),
            OwnerOutcome::Result(result) => match self.open_result(owner, result, &mut opening) {
                Ok(()) => (result.assignment, Outcome::Proof(&opening)),
                Err(reason) => (Hash::ZERO, Outcome::Missing(reason)),
            },
        };
        if let Outcome::Missing(_) = outcome {
            self.finish_owner(owner);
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

    /// Returns the proof for the pending ones among `owners`, if there is any.
    fn prove_owners(
        &mut self,
        entry: &Arc<LoggedEntry>,
        tree: &PrunedTree,
        owners: &[OwnerId],
    ) -> Option<LogProof> {
        let owners = owners.iter().copied().filter(|&owner| self.finish_owner(owner)).collect();
        let (ordered, layout) = entry.indexes.build_layout(&owners)?;
        let siblings = tree.prove(&layout)?.split_off(ordered.len());
        Some(LogProof { entry: entry.proof.clone(), owners, siblings })
    }

    /// Returns whether `owner` was pending.
    fn finish_owner(&mut self, owner: OwnerId) -> bool {
        let was_pending = std::mem::take(&mut self.is_pending[owner.index()]);
        self.pending_count -= usize::from(was_pending);
        was_pending
    }
}
