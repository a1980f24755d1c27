//! The comparison of the stored loads with the log, and the discarding of wrong replacements.

use std::collections::BTreeMap;
use std::ops::Range;

use vfq_core::root::OwnerRoot;
use vfq_files::FileError;

use super::{RowStore, SchemaVersion};
use crate::error::{RowLoss, StoreError};
use crate::format::RowRecord;
use crate::load_history::{LoadDigest, LoadHistory, hash_retractions};
use crate::load_list::LoadEntry;
use crate::outcome::DiscardedLoads;
use crate::position::Position;
use crate::reload::Reload;
use crate::row_log::RowLogRange;

/// What the log says about the resets of an owner.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoggedResets {
    /// The number of resets.
    pub reset_count: u32,
    /// The registry's epoch.
    pub epoch_number: u32,
    /// The end of the root's [`LoadDigest`], if one was published after the last reset.
    pub logged: Option<Position>,
    /// The retractions that this root has purged.
    pub purged_count: u64,
    /// Whether that root only repeats a past state, and does not identify the current one.
    pub is_restoring: bool,
    /// The last root before the last reset.
    pub voided: Option<VoidedRoot>,
}

/// A root that a reset has voided.
#[derive(Clone, Copy, Debug)]
pub struct VoidedRoot {
    /// The number of resets before the root.
    pub reset_count: u32,
    /// The loads that were confirmed.
    pub loads: LoadDigest,
    /// See [`crate::LoadHistory::get_legacy_change_count`].
    pub legacy_change_count: u64,
}

/// The state of the comparison.
#[derive(Default)]
pub(super) struct Reconciliation {
    /// The last argument of [`RowStore::reconcile_resets`].
    pub resets: Option<LoggedResets>,
    /// The last `reset_count` that the rows have passed.
    passed_reset_count: Option<u32>,
    /// The `reset_count` for which the operator has accepted outdated rows.
    accepted_reset_count: Option<u32>,
    /// The `reset_count` for which the operator has accepted an incomplete [`Reload`].
    accepted_reload_reset_count: Option<u32>,
    /// Whether the file had loads other than replacements when it adopted the last reset.
    had_loads_at_reset: bool,
    /// Whether the file predates a reset, and has not yet matched the root that followed it.
    is_unverified_backup: bool,
    /// The last argument of [`RowStore::reconcile`].
    logged: Option<LoadDigest>,
    /// A logged position whose retractions differ from those of confirmed loads.
    rejected: Option<Position>,
    /// The longest prefix of the rows that has matched a logged root.
    pub verified_prefix: Option<RowLogRange>,
    pub loss: Option<RowLoss>,
    /// Whether loads can end `loss`.
    pub is_recovering: bool,
}

impl RowStore {
    /// Returns whether the log has changes that the store lacks, and loads replace them.
    pub fn is_recovering(&self) -> bool {
        self.log.is_recovering
    }

    /// Adopts the log's `reset_count` if the file is known to have no row that was removed since it
    /// was written. Returns whether to call [`Self::reconcile`], and otherwise sets [`Self::loss`].
    pub fn reconcile_resets(&mut self, resets: &LoggedResets) -> Result<bool, FileError> {
        if self.writer.is_none() {
            self.read_file()?;
        }
        let (stored_count, reset_count) = (self.index.reset_count, resets.reset_count);
        self.log.resets = Some(*resets);
        // An empty directory starts with the history, so that alone is no backup.
        let history_count = self.history.as_ref().map_or(0, |history| history.row_count());
        let has_rows = self.list_recorded_loads().any(|load| {
            load.changes_rows()
                && load.end.appended_count + load.end.retracted_count > history_count
        });
        let predates_reset = has_rows && stored_count.unwrap_or(0) < reset_count;
        let is_accepted = self.log.accepted_reset_count == Some(reset_count);
        let loss = match resets.logged {
            _ if !predates_reset => None,
            Some(logged) => {
                let later_loads =
                    self.index.loads.list_change_indexes(logged.count_changes()..u64::MAX);
                // Without a stored count, an unconfirmed load is taken to follow the last reset.
                let is_old =
                    |index| stored_count.is_some() || !self.index.unconfirmed.contains(index);
                (later_loads.iter().any(is_old))
                    .then_some(RowLoss::Diverged { logged_row_count: logged.appended_count })
                    .or((resets.is_restoring && !is_accepted).then_some(RowLoss::Outdated))
            }
            None if is_accepted => None,
            None => {
                let is_old =
                    resets.voided.is_some_and(|root| stored_count.unwrap_or(0) < root.reset_count);
                (is_old || !self.has_committed_deletions()).then_some(RowLoss::Outdated)
            }
        };
        if let Some(loss) = loss {
            self.stop_loads(loss);
            return Ok(false);
        }
        if self.log.passed_reset_count.or(stored_count).unwrap_or(0) != reset_count {
            self.require_schema_version(SchemaVersion { reset_count, attribute_count: 0 });
            self.log.rejected = None;
        }
        self.log.passed_reset_count = Some(reset_count);
        self.log.is_unverified_backup = predates_reset && resets.logged.is_some();
        let adopts_reset = resets.logged.is_none() && stored_count.unwrap_or(0) < reset_count;
        if adopts_reset {
            let has_loads =
                self.list_recorded_loads().any(|load| !load.is_empty() && !load.is_replacement);
            self.log.had_loads_at_reset = has_loads;
        }
        if let Some(VoidedRoot { legacy_change_count: change_count, .. }) = self.find_voided_root()
            && adopts_reset
            && change_count != self.index.legacy_change_count
        {
            self.abort_load();
            self.write_durably(&RowRecord::LegacyRulesEnd { change_count })?;
        }
        if adopts_reset || is_accepted && predates_reset {
            self.discard_loads(self.index.unverified_replacements.iter().copied().collect())?;
            if is_accepted || self.has_gaps() {
                self.close_gaps(if adopts_reset { Some(reset_count) } else { stored_count })?;
            }
        }
        if !self.log.is_unverified_backup {
            self.record_reset_count()?;
        }
        Ok(true)
    }

    /// Returns the `legacy_change_count` of the last voided root, for the renumbered loads.
    pub fn get_legacy_change_count(&self) -> u64 {
        self.index.legacy_change_count
    }

    /// Lets the reset publish the rows that [`RowLoss::Outdated`] withholds.
    pub fn accept_backup(&mut self) -> Result<(), StoreError> {
        if self.loss() != Some(&RowLoss::Outdated) || self.log.is_recovering {
            let reason = "no outdated copy of rows awaits publication; accept-backup applies only \
                          after the steward has reset this owner, and when status asks for it";
            return Err(StoreError::InvalidInput(reason.into()));
        }
        self.log.accepted_reset_count = self.log.resets.map(|resets| resets.reset_count);
        Ok(())
    }

    /// Returns the loads that the successor of `root` awaits, unless it has them. `is_voided` says
    /// whether a reset has voided `root`.
    pub fn find_reload(&self, root: &OwnerRoot, is_voided: bool) -> Option<Reload> {
        let was_empty = !self.log.had_loads_at_reset && self.get_position() == Position::default();
        let reload = LoadHistory::get_reload(root)
            .or_else(|| Reload::from_voided_root(root).filter(|_| is_voided && was_empty));
        reload.filter(|_| self.log.accepted_reload_reset_count != self.log.passed_reset_count)
    }

    /// Returns whether the loads up to `position` start with the inputs or the changes of `reload`.
    pub fn completes_reload(&self, reload: Reload, position: Position) -> Result<bool, FileError> {
        let summaries = self.create_snapshot().summarize_inputs(&self.hasher, position);
        Ok(reload.matches_inputs(&summaries.unwrap_or_default())
            || position.covers(reload.end)
                && reload.matches_changes(self.compute_load_digest(reload.end)?))
    }

    /// Ends the result of [`Self::find_reload`], and so gives up the loads that were not repeated.
    pub fn accept_incomplete_reload(&mut self) {
        self.log.accepted_reload_reset_count = self.log.passed_reset_count;
    }

    /// Returns the damaged loads whose last record is intact, and then the intact loads.
    fn list_recorded_loads(&self) -> impl Iterator<Item = &LoadEntry> {
        let damaged = self.index.loads.damaged.values().map(|damaged| &damaged.entry);
        damaged.chain(self.index.loads.iter().map(AsRef::as_ref))
    }

    /// Returns the root that the last reset has voided, until the file adopts a reset.
    fn find_voided_root(&self) -> Option<VoidedRoot> {
        let voided = self.log.resets.filter(|resets| resets.logged.is_none())?.voided?;
        (self.index.reset_count.unwrap_or(0) <= voided.reset_count).then_some(voided)
    }

    /// Returns whether a checkpoint is known to have included a load that ends at `end`.
    pub(super) fn is_committed(&self, end: Position) -> bool {
        end.count_changes() <= self.index.confirmed_change_count
            || self.find_voided_root().is_some_and(|voided| voided.loads.position.covers(end))
    }

    /// Returns whether the file records each committed retraction and rowless load, and has each
    /// list of patients. A replacement counts only once a root has verified it.
    fn has_committed_deletions(&self) -> bool {
        let index = &self.index;
        let voided = self.find_voided_root().map(|root| root.loads).unwrap_or_default();
        let loads = self.list_recorded_loads().filter(|load| {
            let fills_gap = index.unverified_replacements.contains(&load.get_change_index());
            let is_unverified =
                fills_gap || load.end.count_changes() > index.confirmed_change_count;
            !(load.is_empty() || load.is_replacement && is_unverified)
        });
        let loads = BTreeMap::from_iter(loads.map(|load| (load.get_change_index(), load)));
        let ends = loads.values().map(|load| load.end).filter(|&end| self.is_committed(end));
        let end = ends.chain([voided.position]).max_by_key(|end| end.count_changes());
        let has_numbers = |count: fn(Position) -> u64| {
            let ranges = loads.values().map(|load| count(load.start)..count(load.end));
            let extend = |end: u64, range: Range<u64>| {
                if range.start <= end { end.max(range.end) } else { end }
            };
            ranges.fold(0, extend) >= end.map_or(0, count)
        };
        let lacks_patients = loads.values().any(|load| {
            load.is_patient_deletion()
                && self.is_committed(load.end)
                && (index.loads.find_load(load.get_change_index()))
                    .is_none_or(|intact| intact.header.id != load.header.id)
        });
        let stored_digest =
            hash_retractions(&self.hasher, loads.values().copied(), voided.position);
        has_numbers(|position| position.retracted_count)
            && has_numbers(|position| position.rowless_count)
            && voided.retraction_digest.is_none_or(|digest| stored_digest == Some(digest))
            && !lacks_patients
    }

    /// Returns the digest of the loads up to `position`.
    pub fn compute_load_digest(&self, position: Position) -> Result<LoadDigest, FileError> {
        let row_log = self.read_row_log(0..position.appended_count)?;
        Ok(self.build_load_digest(position, &row_log))
    }

    /// Like [`Self::compute_load_digest`], with the `row_log` of the rows up to `position`.
    pub fn build_load_digest(&self, position: Position, row_log: &RowLogRange) -> LoadDigest {
        let (hasher, loads) = (&self.hasher, self.index.loads.get_chain());
        LoadDigest {
            position,
            row_log_root: row_log.root(),
            rowless_digest: self
                .create_snapshot()
                .hash_rowless_loads(hasher, position.rowless_count),
            retraction_digest: hash_retractions(hasher, loads.iter().map(AsRef::as_ref), position),
        }
    }

    /// The stored count falls only in a later epoch, because only that can lose a reset.
    fn record_reset_count(&mut self) -> Result<(), FileError> {
        let Some(LoggedResets { reset_count, epoch_number, .. }) = self.log.resets else {
            return Ok(());
        };
        let stored_count = self.index.reset_count.unwrap_or(0);
        let is_later_epoch = self.index.reset_epoch_number < epoch_number;
        if stored_count < reset_count || (stored_count > 0 && is_later_epoch) {
            self.abort_load();
            self.write_durably(&RowRecord::ResetCount { reset_count, epoch_number })?;
        }
        self.index.reset_count.get_or_insert(reset_count);
        self.log.is_unverified_backup = false;
        Ok(())
    }

    /// Compares the stored loads with `digest`, and updates [`Self::loss`].
    ///
    /// Without a `retraction_digest`, loads from the first one with any retraction stay unconfirmed
    /// until [`Self::confirm_retractions`]. `digest` must not be older than any root that this
    /// directory has seen confirmed.
    pub fn reconcile(&mut self, digest: LoadDigest) -> Result<(), FileError> {
        self.log.logged = Some(digest);
        let logged = digest.position;
        let loss = loop {
            let position = self.get_position();
            if position != logged && logged.covers(position) {
                break Some(self.describe_gap(logged));
            }
            if self.is_boundary(logged) && self.log.rejected != Some(logged) {
                let prefix = self.read_row_log(0..logged.appended_count)?;
                if digest.matches(self.build_load_digest(logged, &prefix)) {
                    self.log.verified_prefix = Some(prefix);
                    let first_unchecked = self.find_unchecked_retractions(digest);
                    self.confirm_loads(first_unchecked.unwrap_or(logged.count_changes()))?;
                    let unverified = self.index.unverified_replacements.iter().copied();
                    let unverified = Vec::from_iter(unverified.filter(|&index| {
                        self.index.loads.get_load(index).end.count_changes()
                            > logged.count_changes()
                    }));
                    if !unverified.is_empty() {
                        self.discard_loads(unverified)?;
                        continue;
                    }
                    // The log can lack confirmed loads, which only a reset gives up.
                    if let Some(next_load) = self.index.loads.find_load_after_gap()
                        && position.count_changes() < self.index.confirmed_change_count
                    {
                        break Some(self.describe_gap(next_load.start));
                    }
                    if first_unchecked.is_none() && self.has_gaps() {
                        self.close_gaps(self.index.reset_count)?;
                    }
                    if self.log.is_unverified_backup && first_unchecked.is_none() {
                        self.record_reset_count()?;
                    }
                    break None;
                }
            }
            if !self.discard_mismatched_loads(logged)? {
                break Some(RowLoss::Diverged { logged_row_count: logged.appended_count });
            }
        };
        self.log.is_recovering =
            loss.as_ref().is_some_and(|loss| !matches!(loss, RowLoss::Diverged { .. }));
        self.log.loss = match self.log.is_recovering && self.log.is_unverified_backup {
            true => Some(RowLoss::Outdated),
            false => loss,
        };
        Ok(())
    }

    /// Records that the retractions of the last argument of [`Self::reconcile`] are the logged ones.
    pub fn confirm_retractions(&mut self) -> Result<(), FileError> {
        match self.log.logged.filter(|_| self.loss().is_none()) {
            Some(logged) if self.find_unchecked_retractions(logged).is_some() => {
                self.confirm_loads(logged.position.count_changes())?;
                self.reconcile_again()
            }
            _ => Ok(()),
        }
    }

    /// Records that they differ. Discards the loads that can explain that, or sets [`Self::loss`].
    pub fn reject_retractions(&mut self) -> Result<(), FileError> {
        let Some(digest) = self.log.logged.filter(|_| self.loss().is_none()) else {
            return Ok(());
        };
        let logged = digest.position;
        if !self.discard_mismatched_loads(logged)? {
            self.log.rejected = Some(logged);
        }
        self.reconcile_again()
    }

    /// Records that the file of the load with `change_index` has been read again. The load is then
    /// no longer the only copy of its rows, so a mismatch discards it like any replacement.
    pub(crate) fn mark_replacement(&mut self, change_index: u64) -> Result<(), FileError> {
        if self.loss().is_some() && self.index.possibly_confirmed.contains(&change_index) {
            self.abort_load();
            self.write_durably(&RowRecord::MarkReplacement { change_index })?;
        }
        Ok(())
    }

    /// Discards the unconfirmed load at `first_row`, and the replacements between it and the first
    /// missing load.
    pub fn discard_replacements(&mut self, first_row: u64) -> Result<DiscardedLoads, StoreError> {
        if !self.log.is_recovering {
            return Err(StoreError::InvalidInput("no committed rows are missing".into()));
        }
        let loads = &self.index.loads;
        let mut unconfirmed = self.index.unconfirmed.iter().copied();
        let Some(first) =
            unconfirmed.find(|&index| loads.get_load(index).start.appended_count == first_row)
        else {
            let reason = format!("no uncommitted load has the first_row {first_row}");
            return Err(StoreError::InvalidInput(reason));
        };
        let mut change_indexes = self.list_discardable_loads(self.get_position().count_changes());
        change_indexes.retain(|&index| index > first);
        change_indexes.insert(0, first);
        let indexes = change_indexes.iter().filter_map(|&index| loads.find_index(index));
        let loads = indexes.map(|index| loads[index].describe(index, false)).collect();
        let previous_file_length = self.discard_loads(change_indexes)?;
        self.reconcile_again()?;
        Ok(DiscardedLoads { loads, previous_file_length })
    }

    pub(super) fn reconcile_again(&mut self) -> Result<(), FileError> {
        self.log.logged.map_or(Ok(()), |digest| self.reconcile(digest))
    }

    fn stop_loads(&mut self, loss: RowLoss) {
        self.abort_load();
        (self.log.logged, self.log.loss, self.log.is_recovering) = (None, Some(loss), false);
    }

    fn describe_gap(&self, logged: Position) -> RowLoss {
        let start = self.get_position();
        let next_start = self.index.loads.find_load_after_gap().map(|load| load.start);
        let end = next_start.filter(|&next_start| logged.covers(next_start)).unwrap_or(logged);
        if start.appended_count < end.appended_count {
            let missing_rows = start.appended_count..end.appended_count;
            return RowLoss::Missing { missing_rows, logged_row_count: logged.appended_count };
        }
        if start.retracted_count < end.retracted_count {
            let missing_retractions = start.retracted_count..end.retracted_count;
            return RowLoss::MissingRetractions { missing_retractions };
        }
        RowLoss::MissingLoads { load_count: end.rowless_count.saturating_sub(start.rowless_count) }
    }

    /// Whether a root can have `position`: a load ends there, or only appends across it.
    fn is_boundary(&self, position: Position) -> bool {
        let Some(last_change) = position.count_changes().checked_sub(1) else { return true };
        let change_indexes = self.index.loads.list_change_indexes(last_change..last_change + 1);
        self.get_position().covers(position)
            && change_indexes.first().is_some_and(|&index| {
                let load = self.index.loads.get_load(index);
                load.end == position
                    || load.retracted_rows.is_empty()
                        && load.end.retracted_count == position.retracted_count
                        && load.end.rowless_count == position.rowless_count
            })
    }

    /// Returns the first unconfirmed load of `logged` with retractions that it does not cover.
    fn find_unchecked_retractions(&self, logged: LoadDigest) -> Option<u64> {
        let end = logged.retraction_digest.map_or(logged.position.count_changes(), |_| 0);
        let mut change_indexes = self.index.unconfirmed.range(..end).copied();
        change_indexes.find(|&index| !self.index.loads.get_load(index).retracted_rows.is_empty())
    }

    /// A confirmed load is never discarded, so this record must precede the acknowledgment.
    fn confirm_loads(&mut self, change_count: u64) -> Result<(), FileError> {
        match self.index.unconfirmed.first() {
            Some(&index)
                if self.index.loads.get_load(index).end.count_changes() <= change_count =>
            {
                self.write_durably(&RowRecord::Confirm { change_count })
            }
            _ => Ok(()),
        }
    }

    /// Discards the loads that best explain a mismatch with `logged`, if there are any.
    fn discard_mismatched_loads(&mut self, logged: Position) -> Result<bool, FileError> {
        let change_count = logged.count_changes();
        let Some(&last_index) = self.index.unconfirmed.range(..change_count).next_back() else {
            return Ok(false);
        };
        // If no replacement explains the mismatch, the last load is wrong or follows a wrong one.
        // Each load before it may still be the only copy of committed rows.
        self.discard_loads(match self.list_discardable_loads(change_count).is_empty() {
            true => self.index.unconfirmed.range(last_index..).copied().collect(),
            false => self.list_discardable_loads(u64::MAX),
        })?;
        Ok(true)
    }

    /// Returns the unconfirmed loads before `change_count` that are replacements, or were written
    /// since the file was read.
    pub(super) fn list_discardable_loads(&self, change_count: u64) -> Vec<u64> {
        let change_indexes = self.index.unconfirmed.range(..change_count).copied();
        change_indexes.filter(|index| !self.index.possibly_confirmed.contains(index)).collect()
    }

    /// Returns the length of the prefix of the file that still has the loads.
    pub(super) fn discard_loads(&mut self, change_indexes: Vec<u64>) -> Result<u64, FileError> {
        self.abort_load();
        let previous_file_length = self.index.file_length;
        for load in change_indexes.iter().map(|&index| self.index.loads.get_load(index)) {
            let (path, name, rows) = (self.file.path.display(), &load.header.name, load.get_rows());
            tracing::error!(
                %path, name, ?rows, previous_file_length,
                "discarding a load that no logged root is known to have"
            );
        }
        if !change_indexes.is_empty() {
            self.log.verified_prefix = None;
            self.write_durably(&RowRecord::Discard { change_indexes })?;
        }
        Ok(previous_file_length)
    }
}
