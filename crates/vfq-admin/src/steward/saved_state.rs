//! The steward's copy of the registry state after its last reset, view change, retirement, upgrade
//! or recovery. The network file holds none of those, and a disaster can destroy the coordinators too.

use std::fmt::Display;
use std::path::PathBuf;

use vfq_core::hash::Hash;
use vfq_core::state::{RegistryState, StateDelta};
use vfq_files::{FileError, FileFormat, resolve_path};
use vfq_replica::Replica;

use super::Steward;
use super::recovery_plan::RecoveryPlan;
use crate::AdminError;
use crate::registry_session::RegistrySession;

const STATE_FILE: &str = "state.vfq";
const STATE_FORMAT: FileFormat = FileFormat { magic: b"vfq-steward-state\n", version: 1 };

impl Steward {
    /// Stores the verified `state`, whose checkpoint has `log_root`, for [`Self::recover_network`].
    pub fn save_state(&self, log_root: Hash, state: &RegistryState) -> Result<(), FileError> {
        // A concurrent command can have saved a later one.
        if let Ok(Some((_, saved))) = self.read_saved_state(state)
            && saved.tree_size() > state.tree_size()
        {
            return Ok(());
        }
        STATE_FORMAT.write(&self.get_state_file(), &(log_root, state.delta_since(0)))
    }

    /// Returns the arguments of the last [`Self::save_state`], unless the epoch of `logged` is later.
    pub fn read_saved_state(
        &self,
        logged: &RegistryState,
    ) -> Result<Option<(Hash, RegistryState)>, FileError> {
        let path = self.get_state_file();
        let (log_root, delta): (Hash, StateDelta) = match STATE_FORMAT.read(&path) {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        let saved = RegistryState::apply_delta(None, &delta)
            .map_err(|error| FileError::invalid(&path, error))?;
        let [saved_epoch, logged_epoch] =
            [&saved, logged].map(|state| state.catalog().key_set().body.epoch.number);
        let is_relevant = saved.network() == logged.network() && saved_epoch >= logged_epoch;
        Ok(is_relevant.then_some((log_root, saved)))
    }

    /// Returns whether the log has the checkpoint of `saved`. Its proof can need an old block that
    /// is damaged. The result is then `None` if `logged` has the steward's saved changes.
    pub(super) async fn has_saved_checkpoint(
        &self,
        session: &RegistrySession,
        file_name: impl Display,
        log_root: Hash,
        saved: &RegistryState,
        logged: &Replica,
    ) -> Result<Option<bool>, AdminError> {
        match session.has_checkpoint(log_root, saved, logged).await {
            Err(AdminError::Unavailable(reason)) => {
                if RecoveryPlan::new(logged.clone(), &self.key).has_steward_changes(saved) {
                    return Ok(None);
                }
                Err(AdminError::Unavailable(format!(
                    "{file_name} has changes that the log lacks, and its checkpoint {} has no proof \
                     ({reason}); if this persists, move that file and repeat your recent changes",
                    saved.tree_size()
                )))
            }
            result => result.map(Some),
        }
    }

    pub(super) fn get_state_file(&self) -> PathBuf {
        resolve_path(&self.config_file, STATE_FILE.as_ref())
    }
}
