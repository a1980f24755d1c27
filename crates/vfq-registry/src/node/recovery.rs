//! The protocol by which a node that may have lost data learns what it must hold before it votes.
//!
//! A recovering node takes no part in Raft and signs nothing. It polls its peers with a fresh
//! nonce, and leaves recovery in one of two ways:
//!
//! 1. The other nodes commit the nonce. Any log that contains that entry also contains everything
//!    that this node acknowledged and that can still commit.
//! 2. If no majority is out of recovery, every node reports, and this node adopts the highest term
//!    and the most up-to-date log. A committed entry is on a majority of disks, so one of the
//!    reports covers it unless a majority has lost data.
//!
//! An operator can exempt missing nodes from (2). That starts a new *generation*, the high bits of
//! the term, which makes those nodes recover if they return.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::sync::Nonce;

use super::count_ticks;
use crate::storage::raft_log::{LogId, RaftLog};

const GENERATION_SHIFT: u32 = 32;

const POLL_INTERVAL_TICKS: u64 = count_ticks(100);

/// The silence after which a peer counts as missing.
const MISSING_TIMEOUT_TICKS: u64 = count_ticks(5_000);

pub(super) fn get_generation(term: u64) -> u64 {
    term >> GENERATION_SHIFT
}

/// An operator's permission to recover without `missing_nodes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exemption {
    pub generation: u64,
    missing_nodes: BTreeSet<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryRequest {
    pub nonce: Nonce,
    pub round: u64,
    pub exemption: Option<Exemption>,
}

/// A node's durable state, as it tells a recovering peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryReport {
    /// Changes whenever the node reloads its disk, which is the only time that it can lose data.
    pub incarnation: Nonce,
    pub term: u64,
    pub last_id: LogId,
    pub phase: ReportedPhase,
    /// Whether the node has a signed snapshot or format version 3, so that every later one is signed.
    pub is_upgraded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReportedPhase {
    /// Entries up to `lost_id` may have been on the node's disk.
    Recovering {
        lost_id: LogId,
    },
    Active {
        has_applied_nonce: bool,
    },
}

/// What the incarnation with `nonce` must adopt, at least, to leave recovery. It stays valid,
/// because that incarnation promises nothing in the meantime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecoveryTarget {
    pub nonce: Nonce,
    pub term: u64,
    pub last_id: LogId,
}

/// Why recovery cannot finish by itself.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum RecoveryProblem {
    #[error(
        "no majority is out of recovery, and nodes {0:?} do not answer; start them, or, if they \
         cannot return, run `vfq registry recover --config FILE --missing {list}`",
        list = .0.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
    )]
    MissingNodes(BTreeSet<usize>),
    #[error(
        "a majority of nodes has lost entries that no node holds; restore their data directories, \
         or accept the loss with `vfq registry recover --config FILE`"
    )]
    LostEntries,
}

/// Why a node refuses an operator's command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RecoveryRefusal {
    #[error("the node is not waiting for an operator")]
    NotNeeded,
    #[error("the command names nodes {actual:?} as missing, but nodes {expected:?} do not answer")]
    WrongNodes { expected: BTreeSet<usize>, actual: BTreeSet<usize> },
    #[error(
        "{present_count} nodes answer, but a quorum is {quorum_size}; start replacements for the \
         others on empty data directories"
    )]
    NoMajority { present_count: usize, quorum_size: usize },
}

struct ReceivedReport {
    report: RecoveryReport,
    round: u64,
    tick: u64,
}

pub(super) struct Recovery {
    /// What the disk holds.
    pub log: RaftLog,
    node_index: usize,
    node_count: usize,
    quorum_size: usize,
    own_report: RecoveryReport,
    request: RecoveryRequest,
    /// The latest report of each peer.
    reports: BTreeMap<usize, ReceivedReport>,
    /// The incarnations in the previous complete round.
    previous_incarnations: Vec<Nonce>,
    has_lost_entries: bool,
    tick_count: u64,
}

impl Recovery {
    pub fn new(
        node_index: usize,
        key_set: &RegistryKeySet,
        nonce: Nonce,
        log: RaftLog,
        lost_id: LogId,
        exemption: Option<Exemption>,
    ) -> Self {
        let min_term =
            exemption.as_ref().map_or(0, |exemption| exemption.generation << GENERATION_SHIFT);
        Self {
            node_index,
            node_count: key_set.keys.len(),
            quorum_size: key_set.quorum_size(),
            own_report: RecoveryReport {
                incarnation: nonce,
                term: log.hard_state.term.max(min_term),
                last_id: log.get_last_id(),
                phase: ReportedPhase::Recovering { lost_id },
                is_upgraded: false,
            },
            log,
            request: RecoveryRequest { nonce, round: 0, exemption },
            reports: BTreeMap::new(),
            previous_incarnations: Vec::new(),
            has_lost_entries: false,
            tick_count: 0,
        }
    }

    pub fn get_report(&self) -> RecoveryReport {
        self.own_report
    }

    /// Advances time, and returns the request to send to all peers, if one is due.
    pub fn tick(&mut self) -> Option<RecoveryRequest> {
        self.tick_count += 1;
        (self.tick_count % POLL_INTERVAL_TICKS == 1).then(|| self.request.clone())
    }

    pub fn add_report(&mut self, peer: usize, nonce: Nonce, round: u64, report: RecoveryReport) {
        if (nonce, round) != (self.request.nonce, self.request.round) {
            return;
        }
        // Once the new generation has entries, an exempted node may have rejoined and may hold the
        // only surviving copy of one.
        self.request
            .exemption
            .take_if(|exemption| get_generation(report.last_id.term) >= exemption.generation);
        self.reports.insert(peer, ReceivedReport { report, round, tick: self.tick_count });
    }

    /// Returns a target and a node whose log satisfies it, if the reports determine one.
    pub fn find_target(&mut self) -> Option<(usize, RecoveryTarget)> {
        self.find_committed_nonce().or_else(|| self.complete_round())
    }

    /// Returns whether a majority reports, or all peers do, and none of them is upgraded. One
    /// dishonest peer therefore cannot hide the upgrade from a node that has lost it.
    pub fn precedes_upgrade(&self) -> bool {
        self.reports.len() >= self.quorum_size.min(self.list_required_peers().count())
            && self.reports.values().all(|received| !received.report.is_upgraded)
    }

    pub fn find_problem(&self) -> Option<RecoveryProblem> {
        let active_count =
            self.iter_recent_reports().filter(|(_, report)| report.is_active()).count();
        if self.tick_count < MISSING_TIMEOUT_TICKS || active_count >= self.quorum_size {
            return None;
        }
        let mut missing_nodes: BTreeSet<_> = self.list_required_peers().collect();
        for (peer, _) in self.iter_recent_reports() {
            missing_nodes.remove(&peer);
        }
        if !missing_nodes.is_empty() {
            missing_nodes.extend(
                self.request.exemption.iter().flat_map(|exemption| &exemption.missing_nodes),
            );
            return Some(RecoveryProblem::MissingNodes(missing_nodes));
        }
        self.has_lost_entries.then_some(RecoveryProblem::LostEntries)
    }

    /// Checks an operator's command against what this node observes.
    pub fn create_exemption(
        &self,
        missing_nodes: BTreeSet<usize>,
    ) -> Result<Exemption, RecoveryRefusal> {
        let expected = match self.find_problem().ok_or(RecoveryRefusal::NotNeeded)? {
            RecoveryProblem::MissingNodes(nodes) => nodes,
            RecoveryProblem::LostEntries => BTreeSet::new(),
        };
        let present_count = self.node_count - expected.len();
        if present_count < self.quorum_size {
            return Err(RecoveryRefusal::NoMajority {
                present_count,
                quorum_size: self.quorum_size,
            });
        }
        if missing_nodes != expected {
            return Err(RecoveryRefusal::WrongNodes { expected, actual: missing_nodes });
        }
        let terms = self.reports.values().map(|received| received.report.term);
        Ok(Exemption {
            generation: get_generation(terms.fold(self.own_report.term, u64::max)) + 1,
            missing_nodes,
        })
    }

    fn find_committed_nonce(&self) -> Option<(usize, RecoveryTarget)> {
        let committed = ReportedPhase::Active { has_applied_nonce: true };
        let sources = self.iter_recent_reports().filter(|(_, report)| report.phase == committed);
        let (source, report) = sources.max_by_key(|(peer, _)| self.reports[peer].tick)?;
        Some((
            source,
            RecoveryTarget {
                nonce: self.request.nonce,
                term: report.term,
                last_id: report.last_id,
            },
        ))
    }

    /// Ends the round if every required peer has answered it.
    fn complete_round(&mut self) -> Option<(usize, RecoveryTarget)> {
        let mut reports = Vec::new();
        for peer in self.list_required_peers() {
            let received =
                self.reports.get(&peer).filter(|received| received.round == self.request.round)?;
            reports.push((peer, received.report));
        }
        reports.push((self.node_index, self.own_report));
        self.request.round += 1;

        // The reports of one round are made at different times, so an entry can move from a node
        // that has not yet reported, and then loses its disk, to one that already has. Two rounds
        // with the same incarnations rule that out.
        let incarnations: Vec<_> = reports.iter().map(|(_, report)| report.incarnation).collect();
        let is_stable = incarnations == self.previous_incarnations;
        self.previous_incarnations = incarnations;
        let active_count = reports.iter().filter(|(_, report)| report.is_active()).count();

        // `max_by_key` returns the last maximum, so this node's own log wins a tie.
        let &(source, RecoveryReport { last_id, .. }) =
            reports.iter().max_by_key(|(_, report)| report.last_id)?;
        let loss_count =
            reports.iter().filter(|(_, report)| report.has_lost_entries_after(last_id)).count();
        self.has_lost_entries = loss_count >= self.quorum_size && self.request.exemption.is_none();
        if !is_stable || active_count >= self.quorum_size || self.has_lost_entries {
            return None;
        }
        let term = reports.iter().map(|(_, report)| report.term).max()?;
        Some((source, RecoveryTarget { nonce: self.request.nonce, term, last_id }))
    }

    fn list_required_peers(&self) -> impl Iterator<Item = usize> {
        let exempted_nodes =
            self.request.exemption.as_ref().map(|exemption| &exemption.missing_nodes);
        (0..self.node_count).filter(move |peer| {
            *peer != self.node_index && exempted_nodes.is_none_or(|nodes| !nodes.contains(peer))
        })
    }

    fn iter_recent_reports(&self) -> impl Iterator<Item = (usize, &RecoveryReport)> {
        let recent = self
            .reports
            .iter()
            .filter(|(_, received)| self.tick_count - received.tick < MISSING_TIMEOUT_TICKS);
        recent.map(|(&peer, received)| (peer, &received.report))
    }
}

impl RecoveryReport {
    fn is_active(&self) -> bool {
        matches!(self.phase, ReportedPhase::Active { .. })
    }

    fn has_lost_entries_after(&self, last_id: LogId) -> bool {
        matches!(self.phase, ReportedPhase::Recovering { lost_id } if lost_id > last_id)
    }
}

#[cfg(test)]
mod tests {
    use vfq_replica::testing::build_genesis;

    use super::*;

    const NONCE: Nonce = Nonce([0; 32]);

    /// Node 0 of 5, on an empty disk.
    fn start_recovery(exemption: Option<Exemption>) -> Recovery {
        let key_set = build_genesis(0).key_set.body;
        Recovery::new(0, &key_set, NONCE, RaftLog::default(), LogId::default(), exemption)
    }

    fn build_report(incarnation: u8, term: u64, last_term: u64, index: u64) -> RecoveryReport {
        let phase = ReportedPhase::Recovering { lost_id: LogId::default() };
        RecoveryReport {
            incarnation: Nonce([incarnation; 32]),
            term,
            last_id: LogId { term: last_term, index },
            phase,
            is_upgraded: false,
        }
    }

    /// Delivers `reports` from nodes 1, 2 and so on.
    fn run_round(
        recovery: &mut Recovery,
        reports: &[RecoveryReport],
    ) -> Option<(usize, RecoveryTarget)> {
        for (peer, &report) in (1..).zip(reports) {
            recovery.add_report(peer, NONCE, recovery.request.round, report);
        }
        recovery.find_target()
    }

    #[test]
    fn adopts_highest_term_and_latest_log_after_two_rounds_without_a_restart() {
        let mut recovery = start_recovery(None);
        let mut reports = [(9, 2, 90), (4, 4, 20), (4, 4, 19), (1, 1, 1)]
            .map(|(term, last_term, index)| build_report(1, term, last_term, index));
        assert_eq!(run_round(&mut recovery, &reports), None);
        reports[3] = build_report(2, 0, 0, 0);
        assert_eq!(run_round(&mut recovery, &reports), None);
        let expected = RecoveryTarget { nonce: NONCE, term: 9, last_id: reports[1].last_id };
        assert_eq!(run_round(&mut recovery, &reports), Some((2, expected)));
    }

    #[test]
    fn ignores_a_report_for_an_earlier_incarnation() {
        let mut recovery = start_recovery(None);
        let phase = ReportedPhase::Active { has_applied_nonce: true };
        let report = RecoveryReport { phase, ..build_report(1, 3, 3, 7) };
        recovery.add_report(1, Nonce([9; 32]), 0, report);
        assert_eq!(recovery.find_target(), None);
        assert!(run_round(&mut recovery, &[report]).is_some());
    }

    #[test]
    fn skips_a_node_only_under_an_exemption_whose_generation_has_no_entries() {
        let exemption = Exemption { generation: 1, missing_nodes: [4].into() };
        let cases = [
            (None, 3, false),
            (Some(exemption.clone()), 3, true),
            (Some(exemption), 1 << GENERATION_SHIFT, false),
        ];
        for (exemption, term, expected) in cases {
            let mut recovery = start_recovery(exemption);
            let reports = [build_report(1, term, term, 7); 3];
            run_round(&mut recovery, &reports);
            assert_eq!(run_round(&mut recovery, &reports).is_some(), expected);
        }
    }
}
