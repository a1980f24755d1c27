//! Verifies the blocks of one lane as they arrive, and adds the logged results to the answer.
//!
//! Tags are checked and cells are added up while the entry is being logged, so little work remains
//! after its log proof.

use std::time::{Duration, Instant};

use vfq_core::assignment::{OwnerIndexes, Routes};
use vfq_core::ids::OwnerId;
use vfq_core::round::LaneId;
use vfq_protocol::rounds::{EntryBlocks, EntryInclusion, OpeningsRequest, OwnerOpening};
use vfq_verify::answer::{AnswerVerifier, ContributionError, ReportedReason};
use vfq_verify::results::{
    BlockResult, CheckedBlocks, EntryHistory, LaneVerifier, ResultStatus, RoundError,
};

use super::PairKeys;
use super::reports::{LaneReports, Report, convert_reason};
use super::timers::{NextTimer, OPENING_TIMEOUT, Timer};

pub(super) struct LaneResults {
    pub reports: LaneReports,
    verifier: LaneVerifier,
    pair_keys: PairKeys,
    is_pinned: bool,
    /// For each of the answer's scans in this lane, its index in [`AnswerVerifier::round_scans`]
    /// and in [`LaneVerifier::scans`].
    scans: Vec<(usize, usize)>,
    /// The entries that await their log proof or openings.
    entries: Vec<ReceivedEntry>,
}

struct ReceivedEntry {
    coordinator: usize,
    indexes: OwnerIndexes,
    blocks: CheckedBlocks,
    received_at: Instant,
    is_logged: bool,
    /// The unanswered requests for the openings of results with invalid tags.
    openings: Vec<OpeningsRequest>,
}

impl LaneResults {
    /// Expects the results that `answer` needs of the lane of `verifier`.
    pub fn new(
        (now, join_time): (Instant, Duration),
        routes: &Routes,
        verifier: LaneVerifier,
        answer: &AnswerVerifier,
        pair_keys: PairKeys,
        grace_period: Duration,
        is_pinned: bool,
    ) -> Self {
        let (mut scans, mut owners) = (Vec::new(), Vec::new());
        for (index, results) in answer.round_scans().iter().enumerate() {
            let mut digests = verifier.scans().iter().map(|scan| scan.digest());
            if let Some(lane_index) = digests.position(|digest| digest == results.digest()) {
                scans.push((index, lane_index));
                owners.extend(results.bound().targets.iter().map(|target| target.0));
            }
        }
        owners.sort();
        owners.dedup();
        let is_shared = verifier.scans().iter().any(|scan| scan.is_shared());
        let reports = LaneReports::new((now, join_time), routes, owners, is_shared, grace_period);
        Self { reports, verifier, pair_keys, is_pinned, scans, entries: Vec::new() }
    }

    pub fn id(&self) -> LaneId {
        self.verifier.lane()
    }

    /// Checks the tags of `received`, and returns the openings to request from `coordinator`.
    pub fn add_blocks(
        &mut self,
        now: Instant,
        coordinator: usize,
        received: EntryBlocks,
        answer: &mut AnswerVerifier,
    ) -> Vec<OpeningsRequest> {
        let indexes = received.owners.clone();
        let checked = self.verifier.check_blocks(coordinator, received, &self.pair_keys);
        let Ok(blocks) = checked.inspect_err(|error| self.reject_coordinator(coordinator, error))
        else {
            return Vec::new();
        };
        // A subscription replays blocks, and a coordinator must not be able to fill the memory.
        if !blocks.owners().iter().any(|&owner| self.reports.expects_entry(coordinator, owner)) {
            return Vec::new();
        }
        let openings = Vec::from_iter(blocks.blocks().iter().filter_map(|block| {
            let invalid =
                block.list_results().filter(|result| result.status() == ResultStatus::InvalidTag);
            let owners =
                invalid.map(BlockResult::owner).filter(|&owner| self.reports.is_missing(owner));
            let (position, owners) = (block.location().position(), owners.collect());
            Some(OpeningsRequest { lane: self.id(), position, owners })
                .filter(|request| !request.owners.is_empty())
        }));
        let entry = ReceivedEntry {
            coordinator,
            indexes,
            blocks,
            received_at: now,
            is_logged: false,
            openings: openings.clone(),
        };
        self.process_entry(now, entry, answer);
        openings
    }

    /// Counts the results of the entry that `inclusion` proves. An error can show a fork.
    pub fn add_inclusion(
        &mut self,
        now: Instant,
        coordinator: usize,
        inclusion: &EntryInclusion,
        history: &mut EntryHistory,
        answer: &mut AnswerVerifier,
    ) -> Result<(), RoundError> {
        let indexes = &inclusion.logged.entry.body.owners;
        let Some(mut entry) =
            self.take_entry(|entry| entry.coordinator == coordinator && entry.indexes == *indexes)
        else {
            return Ok(());
        };
        let verified = entry.blocks.verify_inclusion(inclusion, history);
        verified.inspect_err(|error| self.reject_coordinator(coordinator, error))?;
        entry.is_logged = true;
        self.process_entry(now, entry, answer);
        Ok(())
    }

    /// Lets the valid ones of `openings`, which answer `request`, replace their tags.
    pub fn add_openings(
        &mut self,
        now: Instant,
        coordinator: usize,
        request: &OpeningsRequest,
        openings: &[OwnerOpening],
        answer: &mut AnswerVerifier,
    ) {
        let is_awaiting = |entry: &ReceivedEntry| {
            entry.coordinator == coordinator && entry.openings.contains(request)
        };
        let Some(mut entry) = self.take_entry(is_awaiting) else { return };
        for opening in openings.iter().take(request.owners.len()) {
            entry.blocks.accept_opening(request.position, opening);
        }
        entry.openings.retain(|other| other != request);
        self.process_entry(now, entry, answer);
    }

    /// Gives up the openings that are overdue.
    pub fn expire_openings(
        &mut self,
        now: Instant,
        timer: &mut NextTimer,
        answer: &mut AnswerVerifier,
    ) {
        while let Some(mut entry) = self.take_entry(|entry| {
            !entry.openings.is_empty()
                && !timer.wait_until(now, entry.received_at + OPENING_TIMEOUT, Timer::Opening)
        }) {
            entry.openings.clear();
            self.process_entry(now, entry, answer);
        }
    }

    /// Tells `answer` why the results of `owner` are missing.
    pub fn report_failure(
        &self,
        answer: &mut AnswerVerifier,
        owner: OwnerId,
        reason: ReportedReason,
    ) {
        self.scans
            .iter()
            .for_each(|&(index, _)| answer.report_result_failure(index, owner, reason));
    }

    /// Expects nothing more of a coordinator that has sent something invalid.
    fn reject_coordinator(&mut self, coordinator: usize, error: &RoundError) {
        tracing::debug!("rejected an update of coordinator {coordinator}: {error}");
        self.reports.set_down(coordinator, true);
    }

    fn take_entry(
        &mut self,
        is_match: impl FnMut(&ReceivedEntry) -> bool,
    ) -> Option<ReceivedEntry> {
        let index = self.entries.iter().position(is_match)?;
        Some(self.entries.remove(index))
    }

    /// Records what `entry` now has for each owner, and keeps it while that can change.
    fn process_entry(&mut self, now: Instant, entry: ReceivedEntry, answer: &mut AnswerVerifier) {
        let mut results = Vec::with_capacity(self.scans.len());
        for &owner in entry.blocks.owners().iter() {
            if !self.reports.is_missing(owner) {
                continue;
            }
            results.clear();
            results.extend(self.scans.iter().filter_map(|&(index, lane_index)| {
                let result = entry.blocks.blocks()[lane_index].find_result(owner)?;
                answer.round_scans()[index].slots().is_missing(owner).then_some((index, result))
            }));
            match assess_results(now, &entry, &results, self.is_pinned) {
                Ok(()) if entry.is_logged => {
                    results.iter().for_each(|&(index, result)| add_result(answer, index, result));
                    self.reports.record_result(now, entry.coordinator, owner);
                }
                Ok(()) => {
                    results
                        .iter()
                        .for_each(|&(index, result)| answer.prepare_block_result(index, result));
                    self.reports.record_valid_tags(owner);
                    self.reports.record_report(
                        entry.coordinator,
                        owner,
                        Report::Delivered { since: entry.received_at },
                    );
                }
                Err(report) => self.reports.record_report(entry.coordinator, owner, report),
            }
        }
        drop(results);
        if !entry.is_logged || !entry.openings.is_empty() {
            self.entries.push(entry);
        }
    }
}

/// Fails unless all of one owner's `results` in `entry` count once that is logged. At a pin, those
/// with cells count even if others are withheld, which a later round asks for.
fn assess_results(
    now: Instant,
    entry: &ReceivedEntry,
    results: &[(usize, BlockResult<'_>)],
    is_pinned: bool,
) -> Result<(), Report> {
    let has_cells = || results.iter().any(|(_, result)| result.status() == ResultStatus::Cells);
    let is_partial_allowed = is_pinned && has_cells();
    results.iter().try_for_each(|(_, result)| match result.status() {
        _ if result.is_repeated() => Err(Report::Repeated { since: now }),
        ResultStatus::Cells | ResultStatus::Refused(_) => Ok(()),
        ResultStatus::Withheld(_) if is_partial_allowed => Ok(()),
        ResultStatus::Withheld(refusal) => Err(Report::Unusable(convert_reason(refusal.into()))),
        ResultStatus::InvalidTag if entry.openings.is_empty() => {
            Err(Report::Unusable(ReportedReason::InvalidProof))
        }
        ResultStatus::InvalidTag => Err(Report::Delivered { since: entry.received_at }),
    })
}

/// The result is authentic, so a refusal or invalid cells are the owner's own, and final.
fn add_result(answer: &mut AnswerVerifier, scan_index: usize, result: BlockResult<'_>) {
    let reason = match answer.add_block_result(scan_index, result) {
        Ok(()) => return,
        Err(ContributionError::Refused(refusal) | ContributionError::Withheld(refusal)) => {
            convert_reason(refusal.into())
        }
        Err(_) => ReportedReason::InvalidProof,
    };
    answer.report_result_failure(scan_index, result.owner(), reason);
}
