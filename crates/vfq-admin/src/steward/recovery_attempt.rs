//! What an unfinished recovery may have sent to the nodes.
//!
//! It is stored before it is sent, so that no later command signs the same epoch or sequence, or a
//! lower one, even if every node that has received it is down.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::keys::Signed;
use vfq_files::{FileError, FileFormat, resolve_path};

use super::Steward;

const ATTEMPT_FILE: &str = "recovery.vfq";
const ATTEMPT_FORMAT: FileFormat = FileFormat { magic: b"vfq-recovery\n", version: 1 };

#[derive(Default, Serialize, Deserialize)]
pub(super) struct RecoveryAttempt {
    /// The latest epoch for which nodes may have been stopped.
    pub epoch_number: u32,
    /// The latest key set with which nodes may have been started.
    pub key_set: Option<Signed<RegistryKeySet>>,
}

impl Steward {
    /// A damaged file counts as missing, like that of a steward from a backup.
    pub(super) fn read_recovery_attempt(&self) -> RecoveryAttempt {
        ATTEMPT_FORMAT.read(&self.get_attempt_file()).unwrap_or_default()
    }

    pub(super) fn store_recovery_attempt(
        &self,
        attempt: &RecoveryAttempt,
    ) -> Result<(), FileError> {
        ATTEMPT_FORMAT.write(&self.get_attempt_file(), attempt)
    }

    /// A file that remains has no effect, because the network file has its numbers.
    pub(super) fn remove_recovery_attempt(&self) {
        let _ = std::fs::remove_file(self.get_attempt_file());
    }

    /// Adopts the key set of an unfinished recovery, unless its signer is not the network's.
    pub(super) fn adopt_attempted_key_set(&mut self) {
        if let Some(key_set) = self.read_recovery_attempt().key_set
            && self.network.key_set.body.continues_steward(&key_set.body)
        {
            self.network.adopt_signed_key_set(&key_set);
        }
    }

    fn get_attempt_file(&self) -> PathBuf {
        resolve_path(&self.config_file, ATTEMPT_FILE.as_ref())
    }
}
