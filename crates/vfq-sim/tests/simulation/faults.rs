//! The faults, and their random choice.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use strum::VariantArray;
use vfq_sim::dishonest_coordinator::CoordinatorBehavior;

use crate::fixture::{CLIENT_COUNT, Fixture, NODE_COUNT};
use crate::network::Party;
use crate::owner::OwnerBehavior;
use crate::registry::LeaderBehavior;

/// In a scheduled fault, node 0 stands for the leader at that time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// The process loses its memory and its connections, and starts again.
    Crash(Party),
    Pause(Party),
    /// No packet reaches or leaves the party.
    Partition(Party),
    Delay(Party, Duration),
    Loss(Party),
    /// No packet passes between two parties.
    Block(Party, Party),
    /// The same, and both notice it at once.
    Reset(Party, Party),
    Lie(Party, Behavior),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Leader(LeaderBehavior),
    Coordinator(CoordinatorBehavior),
    /// A coordinator submits each request for a round, and never returns the round.
    WithholdRounds,
    Owner(OwnerBehavior),
}

#[derive(Debug, Clone)]
pub struct FaultRecord {
    pub fault: Fault,
    pub period: Range<Duration>,
}

impl Fault {
    /// Draws a fault on the path between some client and the owner with `index`.
    pub fn draw(fixture: &Fixture, index: usize, rng: &mut impl Rng) -> Self {
        let coordinator =
            Party::Coordinator(*fixture.list_coordinators(index).choose(rng).unwrap());
        let (owner, client) =
            (Party::Owner(index), Party::Client(rng.random_range(0..CLIENT_COUNT)));
        let node = Party::Node(*[0, 0, 1].choose(rng).unwrap());
        let party = *[node, coordinator, coordinator, owner].choose(rng).unwrap();
        let any_party = if rng.random_bool(0.15) { client } else { party };
        let peer = *[node, owner, client].choose(rng).unwrap();
        match rng.random_range(0..19) {
            0 | 1 => Self::Crash(party),
            2 | 3 => Self::Pause(any_party),
            4 | 5 => Self::Partition(any_party),
            6 => Self::Delay(any_party, Duration::from_millis(rng.random_range(20..150))),
            7 => Self::Loss(any_party),
            8 => Self::Block(coordinator, peer),
            9 => Self::Reset(coordinator, peer),
            10 | 11 => Self::Lie(Party::Node(0), Behavior::Leader(draw_variant(rng))),
            12 | 13 => Self::Lie(owner, Behavior::Owner(draw_variant(rng))),
            14 => Self::Lie(coordinator, Behavior::WithholdRounds),
            _ => Self::Lie(coordinator, Behavior::Coordinator(draw_variant(rng))),
        }
    }

    /// Adds `leader_index` to the index of each node.
    pub fn rotate_nodes(mut self, leader_index: usize) -> Self {
        use Fault::*;
        let (Crash(party)
        | Pause(party)
        | Partition(party)
        | Delay(party, _)
        | Loss(party)
        | Block(_, party)
        | Reset(_, party)
        | Lie(party, _)) = &mut self;
        if let Party::Node(index) = party {
            *index = (*index + leader_index) % NODE_COUNT;
        }
        self
    }

    pub fn list_parties(self) -> Vec<Party> {
        use Fault::*;
        match self {
            Crash(party)
            | Pause(party)
            | Partition(party)
            | Delay(party, _)
            | Loss(party)
            | Lie(party, _) => vec![party],
            Block(first, second) | Reset(first, second) => vec![first, second],
        }
    }

    /// Returns whether the fault is one of `party` itself, or of all its links.
    pub fn affects_party(self, party: Party) -> bool {
        self.list_parties() == [party]
    }

    /// Returns whether every message still arrives unchanged, and within a fraction of a second.
    pub fn is_slowness(self) -> bool {
        matches!(self, Self::Delay(..) | Self::Loss(_))
    }
}

fn draw_variant<T: VariantArray + Copy>(rng: &mut impl Rng) -> T {
    *T::VARIANTS.choose(rng).unwrap()
}
