//! A registry node with its feeds, and the lies of a leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use vfq_core::ids::OwnerId;
use vfq_core::sync::Nonce;
use vfq_protocol::rounds::RoundProposal;
use vfq_protocol::{Request, Response};
use vfq_registry::virtual_node::{NodeOutput, VirtualNode};
use vfq_replica::testing::derive_key;

use crate::faults::Behavior;
use crate::fixture::Fixture;
use crate::network::{Input, Message, Party};
use crate::world::Context;

/// The request id of all feeds and proposals.
pub const FEED_ID: u64 = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::VariantArray)]
pub enum LeaderBehavior {
    OmitProposals,
    /// Names a version for every owner that is wrong for most.
    ProposeWrongVersions,
    HideRootUpdates,
    /// Proposes other scans under the round's index.
    ProposeOtherScans,
    /// Also proposes each round under many later indexes.
    FloodProposals,
    /// Acknowledges the entries of coordinator 0, and does not log them.
    DropOneCoordinator,
    DropAllEntries,
    ShareExclusiveScans,
}

pub struct RegistryNode {
    node: VirtualNode,
    coordinators: BTreeSet<Party>,
    /// The size that each follower's feed has reached.
    feeds: BTreeMap<Party, u64>,
}

impl RegistryNode {
    pub fn new(fixture: &Fixture, index: usize) -> Self {
        let node =
            VirtualNode::new(fixture.genesis.clone(), index, derive_key("registry", index as u32));
        Self { node, coordinators: BTreeSet::new(), feeds: BTreeMap::new() }
    }

    pub fn is_leader(&self) -> bool {
        self.node.is_leader()
    }

    pub fn handle_input(&mut self, input: Input, context: &mut Context) -> Duration {
        let (now, fixture) = (context.get_time(), context.fixture);
        let behavior =
            if let Some(Behavior::Leader(it)) = context.behavior { Some(it) } else { None };
        self.node.ignores_exclusivity = behavior == Some(LeaderBehavior::ShareExclusiveScans);
        match input {
            Input::Start => {
                (self.coordinators, self.feeds) = Default::default();
                self.node.start_process(now, Nonce(context.network.rng.random()));
            }
            Input::Connected(peer @ Party::Coordinator(_)) => drop(self.coordinators.insert(peer)),
            Input::Disconnected(Party::Node(peer)) => {
                self.node.handle_disconnect(now, fixture.get_node_key(peer));
            }
            Input::Disconnected(peer) => {
                self.coordinators.remove(&peer);
                self.feeds.remove(&peer);
            }
            Input::Message(Party::Node(peer), Message::Node(message)) => {
                self.node.handle_message(now, fixture.get_node_key(peer), message);
            }
            Input::Message(peer, Message::Cancel(FEED_ID)) => drop(self.feeds.remove(&peer)),
            Input::Message(peer @ Party::Coordinator(index), Message::Request(id, request)) => {
                let drops_entries = behavior == Some(LeaderBehavior::DropAllEntries)
                    || (behavior, index) == (Some(LeaderBehavior::DropOneCoordinator), 0);
                match *request {
                    Request::FollowFrom(size) => drop(self.feeds.insert(peer, size)),
                    Request::SubmitBlocks(_) if drops_entries && self.is_leader() => {
                        context.send_result(peer, id, Ok(Response::Done));
                    }
                    request => {
                        let result =
                            self.node.handle_request(now, fixture.coordinator_keys[index], request);
                        context.send_result(peer, id, result);
                    }
                }
            }
            Input::Message(_, Message::Request(_, write)) => {
                let _ = self.node.handle_request(now, fixture.coordinator_keys[0], *write);
            }
            _ => {}
        }
        let (outputs, deadline) = self.node.flush_node(now);
        for output in outputs {
            match output {
                NodeOutput::Message(peer, message) => {
                    context.send_message(Party::Node(peer), Message::Node(message));
                }
                NodeOutput::Proposal(proposal) => {
                    for proposal in alter_proposal(proposal, behavior, context) {
                        for &peer in &self.coordinators {
                            context.send_result(
                                peer,
                                FEED_ID,
                                Ok(Response::Proposal(proposal.clone())),
                            );
                        }
                    }
                }
            }
        }
        self.send_feeds(context);
        deadline
    }

    fn send_feeds(&mut self, context: &mut Context) {
        let Some(size) = self.node.get_checkpoint_size() else { return };
        for response in self.node.read_feed(context.checker.mirror.log.size()) {
            context.checker.mirror.apply_response(response);
        }
        for (&peer, sent_size) in &mut self.feeds {
            for response in self.node.read_feed(*sent_size) {
                context.send_result(peer, FEED_ID, Ok(response));
            }
            *sent_size = size.max(*sent_size);
        }
    }
}

fn alter_proposal(
    mut proposal: RoundProposal,
    behavior: Option<LeaderBehavior>,
    context: &mut Context,
) -> Vec<RoundProposal> {
    use LeaderBehavior::*;
    match behavior {
        Some(OmitProposals) => return Vec::new(),
        Some(ProposeWrongVersions) => {
            let (owners, rng) = (0..context.fixture.owners.len() as u32, &mut context.network.rng);
            proposal.versions = owners.map(|id| (OwnerId(id), rng.random_range(0..6))).collect();
        }
        Some(HideRootUpdates) => proposal.versions.clear(),
        Some(ProposeOtherScans) => Arc::make_mut(&mut proposal.content).lanes.reverse(),
        Some(FloodProposals) => {
            let build_copy = |offset| {
                let mut copy = proposal.clone();
                copy.id.0 += offset;
                copy
            };
            return (0..12).map(build_copy).collect();
        }
        _ => {}
    }
    vec![proposal]
}
