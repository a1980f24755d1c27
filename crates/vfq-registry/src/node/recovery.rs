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
//! In (2), learners report too, since one may have been promoted. All reports must be for one key set:
//! a second change after it would be known to a majority of the voters.
//!
//! In (2), a majority may have lost data without knowing it. So the adopted log must also reach the
//! end of each coordinator's copy, and the size at which the steward signed the key set. One copy
//! suffices to confirm a write, so the node waits for every coordinator, as it does for every peer.
//! Those are the coordinators of the adopted log, since the node's own state can be old or empty.
//! A copy that is empty, damaged or restored does not show where the log ended, and ends no wait.
//!
//! If neither way is open, the steward starts a new epoch. That is a new *generation*, the high bits
//! of the term. A node whose term has a later generation than its log is *stopped*: it waits for a
//! log of that generation, and nodes of earlier ones recover when they see its terms.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::PublicKey;
use vfq_core::sync::Nonce;

use super::count_ticks;
use crate::state_machine::{LogEnd, LogPosition};
use crate::storage::raft_log::{LogId, RaftLog};

const GENERATION_SHIFT: u32 = 32;

/// The generation of epoch 0. Released programs counted lower generations apart from epochs.
const EPOCH_GENERATION_OFFSET: u64 = 1 << 16;

/// The wait for the coordinators' copies unless [`RecoveryReport::needs_copies`]. A running
/// coordinator redials sooner.
const COPY_TIMEOUT_TICKS: u64 = count_ticks(3_000);

const POLL_INTERVAL_TICKS: u64 = count_ticks(100);

/// The silence after which a peer counts as missing.
const MISSING_TIMEOUT_TICKS: u64 = count_ticks(5_000);

pub(super) fn get_generation(term: u64) -> u64 {
    term >> GENERATION_SHIFT
}

pub(crate) fn get_first_term(epoch_number: u32) -> u64 {
    (EPOCH_GENERATION_OFFSET + u64::from(epoch_number)) << GENERATION_SHIFT
}

/// Returns 0 for the terms of a network that [`get_first_term`] has never applied to.
pub(super) fn get_epoch_number(term: u64) -> u32 {
    get_generation(term).saturating_sub(EPOCH_GENERATION_OFFSET) as u32
}

/// Returns whether the steward has stopped the node with `log`.
pub(super) fn is_stopped(log: &RaftLog) -> bool {
    precedes_epoch(log.get_last_id(), log.hard_state.term)
}

/// Returns whether `log` continues only after every coordinator has reported its copy. A new
/// registry, or one that is not upgraded, has no copies yet and can start before its coordinators.
pub(super) fn needs_copies(log: &RaftLog, format_version: FormatVersion) -> bool {
    format_version >= FormatVersion::V4 && log.get_last_id() != LogId::default()
}

fn precedes_epoch(last_id: LogId, term: u64) -> bool {
    get_epoch_number(last_id.term) < get_epoch_number(term)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryRequest {
    pub nonce: Nonce,
    pub round: u64,
}

/// A node's durable state, as it tells a recovering peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryReport {
    /// Changes whenever the node reloads its disk, which is the only time that it can lose data.
    pub incarnation: Nonce,
    /// The latest key set that the node knows.
    pub key_set_sequence: u32,
    pub term: u64,
    pub last_id: LogId,
    pub phase: ReportedPhase,
    /// The end of the log with `last_id`.
    pub log_end: LogEnd,
    /// The end of the longest copy that the node knows of.
    pub copied_position: LogPosition,
    /// The result of [`needs_copies`] for that log.
    pub needs_copies: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReportedPhase {
    /// Entries up to `lost_id` may have been on the node's disk.
    Recovering { lost_id: LogId },
    Active {
        has_applied_nonce: bool,
        /// Whether the node has applied the voters of its latest key set.
        has_latest_voters: bool,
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
         cannot return, run `vfq steward recover`"
    )]
    MissingNodes(BTreeSet<usize>),
    #[error(
        "{0} of the coordinators have not reported complete copies of the log; start them, and have \
         any `join` that knows no current node; if they or their copies cannot return, run `vfq steward recover`"
    )]
    MissingCoordinators(usize),
    #[error(
        "a majority of nodes has lost entries that no node holds, or cannot prove otherwise; mount \
         their original directories, or run `vfq steward recover`"
    )]
    LostEntries,
    #[error("the steward has ended the epoch, and must run `vfq steward recover`")]
    Stopped,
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
    /// The latest key set that the node knows.
    pub key_set: RegistryKeySet,
    own_report: RecoveryReport,
    request: RecoveryRequest,
    /// The latest report of each peer.
    reports: BTreeMap<usize, ReceivedReport>,
    /// The incarnations in the previous complete round.
    previous_incarnations: Vec<Nonce>,
    has_lost_entries: bool,
    /// The keys that have reported copies, and whether each copy is complete.
    reported_copies: BTreeMap<PublicKey, bool>,
    /// What the steward had seen when it signed the latest key set, or `None` if that is closed.
    key_set_position: Option<LogPosition>,
    tick_count: u64,
}

impl Recovery {
    pub fn new(
        node_index: usize,
        key_set: &RegistryKeySet,
        nonce: Nonce,
        (log, log_end): (RaftLog, LogEnd),
        lost_id: LogId,
        format_version: FormatVersion,
    ) -> Self {
        Self {
            node_index,
            key_set: key_set.clone(),
            own_report: RecoveryReport {
                incarnation: nonce,
                key_set_sequence: key_set.sequence,
                term: log.hard_state.term,
                last_id: log.get_last_id(),
                phase: ReportedPhase::Recovering { lost_id },
                log_end,
                copied_position: LogPosition::default(),
                needs_copies: needs_copies(&log, format_version),
            },
            log,
            request: RecoveryRequest { nonce, round: 0 },
            reports: BTreeMap::new(),
            previous_incarnations: Vec::new(),
            has_lost_entries: false,
            reported_copies: BTreeMap::new(),
            key_set_position: Some(LogPosition::default()),
            tick_count: 0,
        }
    }

    /// Records that a quorum has signed `position`, which a coordinator's copy ends at.
    pub fn record_copy(
        &mut self,
        coordinator_key: PublicKey,
        position: LogPosition,
        is_complete: bool,
    ) {
        *self.reported_copies.entry(coordinator_key).or_default() |= is_complete;
        self.own_report.copied_position = self.own_report.copied_position.max(position);
    }

    pub fn record_key_set(&mut self, key_set: &RegistryKeySet) {
        if self.key_set != *key_set {
            (self.key_set, self.own_report.key_set_sequence) = (key_set.clone(), key_set.sequence);
        }
        let RegistryKeySet { first_index, epoch, .. } = key_set;
        let position = LogPosition { epoch_number: epoch.number, tree_size: *first_index };
        self.key_set_position = (!epoch.is_closed).then_some(position);
    }

    pub fn get_report(&self) -> RecoveryReport {
        self.own_report.clone()
    }

    /// Iterates over the keys of the coordinators in every reported log.
    pub fn iter_coordinator_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.iter_reports().flat_map(|report| report.log_end.coordinators.as_flattened()).copied()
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
        self.reports.insert(peer, ReceivedReport { report, round, tick: self.tick_count });
    }

    /// Returns a target and a node whose log satisfies it, if the reports determine one.
    pub fn find_target(&mut self) -> Option<(usize, RecoveryTarget)> {
        let result = self.find_committed_nonce().or_else(|| self.complete_round());
        result.filter(|(_, target)| {
            self.key_set_position.is_some()
                && !precedes_epoch(target.last_id, target.term.max(self.own_report.term))
        })
    }

    pub fn find_problem(&self) -> Option<RecoveryProblem> {
        if self.key_set_position.is_none() || is_stopped(&self.log) {
            return Some(RecoveryProblem::Stopped);
        }
        if self.tick_count < MISSING_TIMEOUT_TICKS
            || self.has_quorum(self.iter_recent_reports(), RecoveryReport::is_active)
        {
            return None;
        }
        let mut missing_nodes: BTreeSet<_> = self.list_peers().collect();
        for (peer, _) in self.iter_recent_reports() {
            missing_nodes.remove(&peer);
        }
        if !missing_nodes.is_empty() {
            return Some(RecoveryProblem::MissingNodes(missing_nodes));
        }
        if self.has_lost_entries {
            return Some(RecoveryProblem::LostEntries);
        }
        let latest = self.iter_reports().max_by_key(|report| report.last_id)?;
        let unproved_count = self.count_awaited_copies(&latest.log_end, true);
        (unproved_count > 0).then_some(RecoveryProblem::MissingCoordinators(unproved_count))
    }

    fn find_committed_nonce(&self) -> Option<(usize, RecoveryTarget)> {
        let sources = self.iter_recent_reports().filter(|(_, report)| {
            matches!(report.phase, ReportedPhase::Active { has_applied_nonce: true, .. })
        });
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

    /// Ends the round if every peer has answered it.
    fn complete_round(&mut self) -> Option<(usize, RecoveryTarget)> {
        let mut reports = Vec::new();
        for peer in self.list_peers() {
            let received =
                self.reports.get(&peer).filter(|ReceivedReport { report, round, .. }| {
                    (*round, report.key_set_sequence) == (self.request.round, self.key_set.sequence)
                })?;
            reports.push((peer, received.report.clone()));
        }
        reports.push((self.node_index, self.get_report()));
        self.request.round += 1;

        // The reports of one round are made at different times, so an entry can move from a node
        // that has not yet reported, and then loses its disk, to one that already has. Two rounds
        // with the same incarnations rule that out.
        let incarnations: Vec<_> = reports.iter().map(|(_, report)| report.incarnation).collect();
        let is_stable = incarnations == self.previous_incarnations;
        self.previous_incarnations = incarnations;
        let iter_reports = || reports.iter().map(|(index, report)| (*index, report));
        let is_active = self.has_quorum(iter_reports(), RecoveryReport::is_active);

        // `max_by_key` returns the last maximum, so this node's own log wins a tie.
        let &(source, RecoveryReport { last_id, ref log_end, needs_copies, .. }) =
            reports.iter().max_by_key(|(_, report)| report.last_id)?;
        let copied_position = reports.iter().map(|(_, report)| report.copied_position).max();
        self.has_lost_entries = self
            .has_quorum(iter_reports(), |report| report.has_lost_entries_after(last_id))
            || Some(log_end.position) < copied_position.max(self.key_set_position);
        let awaits_copy = self.count_awaited_copies(log_end, needs_copies) > 0
            && (needs_copies || self.tick_count < COPY_TIMEOUT_TICKS);
        if !is_stable || is_active || self.has_lost_entries || awaits_copy {
            return None;
        }
        let term = reports.iter().map(|(_, report)| report.term).max()?;
        Some((source, RecoveryTarget { nonce: self.request.nonce, term, last_id }))
    }

    /// Returns how many coordinators of `log_end` have reported no copy, or no complete one.
    fn count_awaited_copies(&self, log_end: &LogEnd, must_be_complete: bool) -> usize {
        let has_reported = |key| {
            self.reported_copies
                .get(key)
                .is_some_and(|&is_complete| is_complete || !must_be_complete)
        };
        log_end.coordinators.iter().filter(|keys| !keys.iter().any(has_reported)).count()
    }

    /// Iterates over the latest report of each peer, and then this node's.
    fn iter_reports(&self) -> impl Iterator<Item = &RecoveryReport> {
        self.reports.values().map(|received| &received.report).chain([&self.own_report])
    }

    /// Returns whether the `reports` of a majority of the voters satisfy `predicate`.
    fn has_quorum<'a>(
        &self,
        reports: impl Iterator<Item = (usize, &'a RecoveryReport)>,
        predicate: impl Fn(&RecoveryReport) -> bool,
    ) -> bool {
        let voters = self.key_set.list_voters();
        reports.filter(|(index, report)| voters.contains(index) && predicate(report)).count()
            >= self.key_set.quorum_size()
    }

    fn list_peers(&self) -> impl Iterator<Item = usize> {
        let indexes = self.key_set.list_nodes().into_iter().map(|node| node.index.into());
        indexes.filter(|&peer| peer != self.node_index)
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
    /// A node with earlier voters may be waiting for the votes of recovering nodes.
    fn is_active(&self) -> bool {
        matches!(self.phase, ReportedPhase::Active { has_latest_voters: true, .. })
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
    fn start_recovery() -> Recovery {
        let key_set = build_genesis(0).key_set.body;
        Recovery::new(
            0,
            &key_set,
            NONCE,
            Default::default(),
            LogId::default(),
            FormatVersion::CURRENT,
        )
    }

    fn build_report(incarnation: u8, term: u64, last_term: u64, index: u64) -> RecoveryReport {
        let phase = ReportedPhase::Recovering { lost_id: LogId::default() };
        RecoveryReport {
            incarnation: Nonce([incarnation; 32]),
            key_set_sequence: 0,
            term,
            last_id: LogId { term: last_term, index },
            phase,
            log_end: LogEnd::default(),
            copied_position: LogPosition::default(),
            needs_copies: true,
        }
    }

    /// Delivers `reports` from nodes 1, 2 and so on.
    fn run_round(
        recovery: &mut Recovery,
        reports: &[RecoveryReport],
    ) -> Option<(usize, RecoveryTarget)> {
        for (peer, report) in (1..).zip(reports.iter().cloned()) {
            recovery.add_report(peer, NONCE, recovery.request.round, report);
        }
        recovery.find_target()
    }

    #[test]
    fn adopts_highest_term_and_latest_log_after_two_rounds_without_a_restart() {
        let mut recovery = start_recovery();
        let mut reports = [(9, 2, 90), (4, 4, 20), (4, 4, 19), (1, 1, 1)]
            .map(|(term, last_term, index)| build_report(1, term, last_term, index));
        assert_eq!(run_round(&mut recovery, &reports), None);
        reports[3] = build_report(2, 0, 0, 0);
        assert_eq!(run_round(&mut recovery, &reports), None);
        let expected = RecoveryTarget { nonce: NONCE, term: 9, last_id: reports[1].last_id };
        assert_eq!(run_round(&mut recovery, &reports), Some((2, expected)));
    }

    #[test]
    fn waits_for_either_key_of_each_coordinator_of_the_adopted_log() {
        let [old_key, new_key, other_key] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        for (key, expected) in [(old_key, true), (new_key, true), (other_key, false)] {
            let mut recovery = start_recovery();
            let mut reports = [7, 8, 7, 7].map(|index| build_report(1, 3, 3, index));
            reports[0].log_end.coordinators = vec![[other_key; 2]];
            reports[1].log_end.coordinators = vec![[old_key, new_key]];
            run_round(&mut recovery, &reports);
            assert!(recovery.iter_coordinator_keys().any(|admitted| admitted == key));
            recovery.record_copy(key, LogPosition::default(), true);
            assert_eq!(run_round(&mut recovery, &reports).is_some(), expected);
        }
    }

    #[test]
    fn ignores_a_report_for_an_earlier_incarnation() {
        let mut recovery = start_recovery();
        let phase = ReportedPhase::Active { has_applied_nonce: true, has_latest_voters: true };
        let report = RecoveryReport { phase, ..build_report(1, 3, 3, 7) };
        recovery.add_report(1, Nonce([9; 32]), 0, report.clone());
        assert_eq!(recovery.find_target(), None);
        assert!(run_round(&mut recovery, &[report]).is_some());
    }

    #[test]
    fn adopts_no_log_that_precedes_a_copy_or_the_epoch_of_a_stopped_node() {
        let position = LogPosition { epoch_number: 0, tree_size: 9 };
        for (copied_size, term, expected) in
            [(9, 3, true), (10, 3, false), (9, get_first_term(1), false)]
        {
            let mut recovery = start_recovery();
            let log_end = LogEnd { position, ..LogEnd::default() };
            let mut reports = vec![RecoveryReport { log_end, ..build_report(1, 3, 3, 7) }; 4];
            (reports[3].copied_position.tree_size, reports[3].term) = (copied_size, term);
            run_round(&mut recovery, &reports);
            assert_eq!(run_round(&mut recovery, &reports).is_some(), expected);
        }
    }
}
