//! Decides whether a recovery may lose confirmed writes, and records which.

use std::fs;
use std::path::PathBuf;

use vfq_core::entry::Write;
use vfq_files::{FileError, resolve_path, write_atomically};
use vfq_replica::Replica;

use super::Steward;
use crate::party_directory::ignore_missing_file;
use crate::{AdminError, Enrollment, Membership};

/// Holds the report from before the network file changes until a recovery has succeeded.
const LOSS_FILE: &str = "recovery-losses.txt";

const ADVICE: &str = "Check recent loads, created and dropped pins, resets, retirements, quotas, \
    waivers and suspensions, and repeat those that are missing.";

/// The report of one recovery.
pub(super) struct Losses {
    accepts_loss: bool,
    lines: Vec<String>,
}

impl Losses {
    pub fn new(accepts_loss: bool) -> Self {
        Self { accepts_loss, lines: Vec::new() }
    }

    /// Returns whether a confirmed write may be in none of the copies.
    pub fn is_loss_possible(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Reports a consequence of a loss that is already accepted.
    pub fn record_note(&mut self, line: String) {
        self.lines.push(line);
    }

    /// Reports `line` if losses are accepted, and otherwise fails with `refusal`.
    pub fn record_loss(&mut self, line: String, refusal: AdminError) -> Result<(), AdminError> {
        self.lines.push(line);
        if self.accepts_loss { Ok(()) } else { Err(refusal) }
    }
}

impl Steward {
    /// Records what the stored network file has seen and the history with `last_state` lacks. Applies
    /// and returns the writes that repeat its enrollments in `state`, that of the new epoch.
    ///
    /// Those keep their identifiers, on which an owner's rows depend.
    pub(super) fn repeat_lost_changes(
        &self,
        last_state: &Replica,
        state: &mut Replica,
        losses: &mut Losses,
    ) -> Result<Vec<Write>, AdminError> {
        let known = &self.stored_network;
        let (size, known_size) = (last_state.tree_size(), known.checkpoint_size);
        let [epoch, known_epoch] =
            [last_state.catalog().key_set(), &known.key_set].map(|signed| signed.body.epoch.number);
        // A later epoch has already accepted its losses.
        losses.accepts_loss |= epoch > known_epoch;
        let lacks_epoch = epoch < known_epoch && known.is_key_set_logged();
        if lacks_epoch || epoch <= known_epoch && size < known_size {
            let line = format!(
                "Lost: the log after tree size {size} of epoch {epoch}. The steward has seen size \
                 {known_size} of epoch {known_epoch}."
            );
            losses.record_loss(line, AdminError::ShortCopies { size, known_size })?;
        }
        let (logged, mut writes) = (Membership::from_state(state), Vec::new());
        for lost in known.membership.list_unlogged(state) {
            let (role, name) = (lost.party.role.name(), lost.party.name.clone());
            let change = if lost.is_revoked { "revocation" } else { "latest enrollment" };
            let previous = logged.find_same_id(&lost);
            // A fork can have given the identifier to another party.
            let is_repeatable =
                epoch <= known_epoch && previous.is_none_or(|other| other.party.name == name);
            let sequence = previous.map_or(0, |previous| previous.sequence + 1);
            let write = (Enrollment { sequence, ..lost }.sign_write(known.id(), &self.key))
                .filter(|write| is_repeatable && state.apply_write(write).is_ok());
            let remedy = if write.is_some() { "The new epoch repeats it" } else { "Repeat it" };
            let line = format!("Lost: the {change} of {role} {name:?}. {remedy}.");
            losses.record_loss(line, AdminError::IncompleteCopies(name))?;
            writes.extend(write);
        }
        Ok(writes)
    }

    /// Adds `losses` to those of interrupted recoveries, and returns the report of all.
    pub(super) fn store_losses(&self, losses: Losses) -> Result<String, FileError> {
        let path = self.get_loss_file();
        let stored = fs::read_to_string(&path).map_err(FileError::with_path(&path));
        let mut report = ignore_missing_file(stored)?.unwrap_or_default();
        for line in losses.lines {
            if !report.contains(&line) {
                report += &format!("{line}\n");
            }
        }
        if report.is_empty() {
            return Ok(report);
        }
        write_atomically(&path, report.as_bytes())?;
        Ok(format!("{report}{ADVICE}\n"))
    }

    pub(super) fn remove_losses(&self) -> Result<(), FileError> {
        let path = self.get_loss_file();
        ignore_missing_file(fs::remove_file(&path).map_err(FileError::with_path(&path))).map(drop)
    }

    fn get_loss_file(&self) -> PathBuf {
        resolve_path(&self.config_file, LOSS_FILE.as_ref())
    }
}
