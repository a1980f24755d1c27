//! What the log says about one period: its entries, and the owners' roots at its rounds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use vfq_core::assignment::Routes;
use vfq_core::attestation::PeriodNumber;
use vfq_core::entry::{Entry, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::merkle::{Frontier, LogHasher};
use vfq_core::root::OwnerRoot;
use vfq_core::round::{ResultBlocks, RoundId};
use vfq_core::state::RegistryState;
use vfq_replica::Replica;
use vfq_row_proof::{SegmentSummary, list_appended_segments};
use vfq_verify::Trust;

use crate::files::list_numbers;
use crate::log::{LogRecord, Replay, read_segment};

/// A verified part of the log without gaps, up to the first seal at which the period is closed.
pub struct History {
    pub period: PeriodNumber,
    /// An epoch whose log is known to include the part.
    pub epoch: u32,
    /// The period's rounds within the part.
    pub log_range: Range<u64>,
    /// Whether the part has all of the period's rounds.
    pub is_complete: bool,
    /// The state at that seal.
    pub state: Replica,
    /// The root of the log at that seal.
    pub log_root: Hash,
    /// Every entry of the rounds in `log_range`, ascending.
    pub entries: Vec<LoggedEntry>,
    /// By owner and version.
    pub roots: BTreeMap<(OwnerId, u64), LoggedRoot>,
}

pub struct LoggedEntry {
    pub index: u64,
    pub entry: ResultBlocks,
    /// The state and the routes at the round's checkpoint.
    pub round: Arc<(RegistryState, Routes)>,
}

pub struct LoggedRoot {
    pub root: Signed<OwnerRoot>,
    /// The segments that it adds to the previous root, or `None` if it must start a span.
    pub appended: Option<Vec<SegmentSummary>>,
}

/// The part of a [`History`] since a snapshot.
struct Collector {
    period: PeriodNumber,
    first_index: u64,
    rounds: BTreeMap<RoundId, Arc<(RegistryState, Routes)>>,
    entries: Vec<LoggedEntry>,
    roots: BTreeMap<(OwnerId, u64), LoggedRoot>,
    /// The state and the log's root at the closing seal.
    end: Option<(Replica, Hash)>,
}

/// Returns the segments of `sizes` from the last one that starts at or before `first_round`.
pub fn select_segments(sizes: &[u64], first_round: RoundId) -> &[u64] {
    &sizes[sizes.partition_point(|&size| size <= first_round.0).saturating_sub(1)..]
}

impl History {
    /// Replays the segments in `directory`. Returns `None` if they have no round of `period`, or do
    /// not lead through its closing seal into `epoch`.
    pub fn read(
        directory: &Path,
        trust: &Trust,
        period: PeriodNumber,
        first_round: RoundId,
        epoch: u32,
    ) -> Option<Self> {
        let get_epoch = |replay: &Replay| replay.sealed.checkpoint.signed.epoch_number();
        let mut run: Option<(Replay, Collector)> = None;
        for &size in select_segments(&list_numbers(directory), first_round) {
            read_segment(directory, size, |record| {
                match (record, &mut run) {
                    (_, Some((replay, Collector { end: Some(_), .. })))
                        if get_epoch(replay) >= epoch =>
                    {
                        return None;
                    }
                    (LogRecord::Snapshot(snapshot), Some((replay, _)))
                        if snapshot.0.signed.body == replay.sealed.checkpoint.signed.body => {}
                    (LogRecord::Snapshot(snapshot), _) => {
                        let replay = Replay::from_snapshot(trust, *snapshot).ok()?;
                        let collector = Collector::new(period, &replay.sealed.state);
                        run = Some((replay, collector));
                    }
                    (LogRecord::Entries(leaves, signed), _) => {
                        let (replay, mut collector) = run.take()?;
                        let visit =
                            |entry: &_, state: &_, log: &_| collector.add_entry(entry, state, log);
                        run = Some((replay.apply_leaves(&leaves, *signed, visit).ok()?, collector));
                    }
                }
                Some(())
            });
        }
        let (replay, Collector { first_index, entries, roots, end, .. }) = run?;
        replay.verify_checkpoint(trust).ok()?;
        let epoch = Some(get_epoch(&replay)).filter(|&number| number >= epoch)?;
        let (state, log_root) = end?;
        let (_, rounds, _) = state.list_periods().find(|(number, ..)| *number == period)?;
        let log_range = rounds.start().0.max(first_index)..rounds.end().0.saturating_add(1);
        let is_complete = first_index <= rounds.start().0;
        (!log_range.is_empty()).then_some(Self {
            period,
            epoch,
            log_range,
            is_complete,
            state,
            log_root,
            entries,
            roots,
        })
    }
}

impl Collector {
    fn new(period: PeriodNumber, state: &Replica) -> Self {
        let roots = state.owners().filter_map(|record| record.root.clone());
        let roots = roots.map(|root| {
            ((root.body.owner, root.body.version), LoggedRoot { root, appended: None })
        });
        let (first_index, rounds, entries) = (state.tree_size(), BTreeMap::new(), Vec::new());
        Self { period, first_index, rounds, entries, roots: roots.collect(), end: None }
    }

    /// `state` and `log` include `entry`.
    fn add_entry(&mut self, entry: &Entry, state: &Replica, log: &Frontier<LogHasher>) {
        let index = log.size() - 1;
        match entry {
            _ if self.end.is_some() => {}
            Entry::Round(_) if state.catalog().get_period() == self.period => {
                let round = state.get_open_round(RoundId(index));
                let routes = round.map(|round| round.get_routes().clone()).unwrap_or_default();
                self.rounds.insert(RoundId(index), Arc::new((RegistryState::clone(state), routes)));
            }
            Entry::ResultBlocks(logged) => {
                let entry = logged.entry.body.clone();
                let round = self.rounds.get(&entry.lane.round).cloned();
                self.entries.extend(round.map(|round| LoggedEntry { index, entry, round }));
            }
            Entry::Write(Write::UpdateRoot(update)) => {
                let (root, appended) =
                    (update.root.clone(), list_appended_segments(&update.row_transition));
                self.roots
                    .insert((root.body.owner, root.body.version), LoggedRoot { root, appended });
            }
            Entry::Seal(_) if state.is_period_closed(self.period) => {
                self.end = Some((state.clone(), log.root()));
            }
            _ => {}
        }
    }
}
