//! What the faults of a run excuse. Everything else is a violation.

use std::ops::Range;
use std::time::Duration;

use vfq_core::ids::OwnerId;

use crate::faults::{Behavior, Fault, FaultRecord};
use crate::fixture::{Fixture, NODE_COUNT};
use crate::network::{Party, get_link_id};
use crate::owner::OwnerBehavior;
use crate::registry::LeaderBehavior;

/// The time after the end of a fault within which service must resume. A link redials within 2 s,
/// and a lane that a slow owner has started takes it up to 7 s.
pub const RECOVERY_TIME: Duration = Duration::from_secs(8);

/// The faults that overlap one query of `client`, or from which the network may then be recovering.
pub struct Excuses {
    pub faults: Vec<FaultRecord>,
    fixture: &'static Fixture,
    client: Party,
}

impl Excuses {
    pub fn new(
        fixture: &'static Fixture,
        faults: &[FaultRecord],
        client: usize,
        period: Range<Duration>,
    ) -> Self {
        let overlaps = |it: &&FaultRecord| {
            it.period.start <= period.end && period.start < it.period.end + RECOVERY_TIME
        };
        Self {
            faults: faults.iter().filter(overlaps).cloned().collect(),
            fixture,
            client: Party::Client(client),
        }
    }

    pub fn has_fault(&self, is_match: impl Fn(Fault) -> bool) -> bool {
        self.faults.iter().any(|record| is_match(record.fault))
    }

    pub fn is_faulty(&self, owner: OwnerId) -> bool {
        self.has_fault(|fault| fault.affects_party(Party::Owner(owner.index())))
    }

    pub fn has_false_rows(&self, owner: OwnerId) -> bool {
        use OwnerBehavior::{AnswerFromFalseRows, Equivocate};
        self.has_fault(|fault| {
            fault.affects_party(Party::Owner(owner.index()))
                && matches!(fault, Fault::Lie(_, Behavior::Owner(AnswerFromFalseRows | Equivocate)))
        })
    }

    /// Returns whether neither of the first two coordinators of `owner` is correct and has all its
    /// links, and either the third is not, or both can report the owner. No fault of the registry
    /// counts, since a failure to log never excludes.
    pub fn is_unreachable(&self, owner: OwnerId) -> bool {
        let indexes = self.fixture.list_coordinators(owner.index());
        let can_report = |&index: &usize| {
            self.has_fault(|fault| {
                !matches!(fault, Fault::Crash(_) | Fault::Pause(_))
                    && self.affects_path(fault, index, owner)
            })
        };
        indexes.iter().all(|&index| self.is_path_faulty(index, owner))
            || indexes.iter().take(2).all(can_report)
    }

    pub fn may_exclude(&self, owner: OwnerId) -> bool {
        self.is_faulty(owner) || self.is_unreachable(owner)
    }

    /// Returns whether one of the first two coordinators of `owner` is faulty. If both are correct,
    /// their reports suffice, so a fault of the third excuses nothing.
    pub fn has_faulty_coordinator(&self, owner: OwnerId) -> bool {
        let mut indexes = self.fixture.list_coordinators(owner.index()).into_iter().take(2);
        indexes.any(|index| self.is_path_faulty(index, owner) || self.is_censored(index))
    }

    /// Returns whether no answer need be possible: the client or a majority of the nodes is cut off,
    /// or no coordinator of some owner can relay and log its result.
    pub fn has_outage(&self) -> bool {
        let is_down =
            |party| self.has_fault(|fault| !fault.is_slowness() && fault.affects_party(party));
        let is_stranded = |index| {
            let mut indexes = self.fixture.list_coordinators(index).into_iter();
            indexes.all(|it| self.is_path_faulty(it, OwnerId(index as u32)) || self.is_censored(it))
        };
        let is_node_down = |&index: &usize| {
            self.has_fault(|fault| {
                !matches!(fault, Fault::Lie(..)) && fault.affects_party(Party::Node(index))
            })
        };
        is_down(self.client)
            || self.has_fault(|fault| {
                matches!(
                    fault,
                    Fault::Lie(_, Behavior::Leader(LeaderBehavior::ShareExclusiveScans))
                )
            })
            || 2 * (0..NODE_COUNT).filter(is_node_down).count() > NODE_COUNT
            || (0..self.fixture.owners.len()).any(is_stranded)
    }

    fn is_path_faulty(&self, coordinator: usize, owner: OwnerId) -> bool {
        self.has_fault(|fault| self.affects_path(fault, coordinator, owner))
    }

    fn affects_path(&self, fault: Fault, coordinator: usize, owner: OwnerId) -> bool {
        let coordinator = Party::Coordinator(coordinator);
        match fault {
            Fault::Block(first, second) | Fault::Reset(first, second) => {
                let mut peers = [self.client, Party::Owner(owner.index())]
                    .into_iter()
                    .chain((0..NODE_COUNT).map(Party::Node));
                peers.any(|peer| get_link_id(coordinator, peer) == get_link_id(first, second))
            }
            _ => fault.affects_party(coordinator),
        }
    }

    fn is_censored(&self, coordinator: usize) -> bool {
        self.has_fault(|fault| match fault {
            Fault::Lie(_, Behavior::Leader(LeaderBehavior::DropOneCoordinator)) => coordinator == 0,
            _ => matches!(fault, Fault::Lie(_, Behavior::Leader(LeaderBehavior::DropAllEntries))),
        })
    }
}
