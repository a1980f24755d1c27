//! A file with the mirror's state, so that a restart during a disaster does not erase the last
//! copy of the writes that the log has lost. The mirror never starts from it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_files::{FileError, FileFormat, write_atomically};
use vfq_protocol::RequestError;
use vfq_replica::SealedReplica;
use vfq_verify::{Trust, VerifiedCheckpoint};

use crate::backend::Backend;
use crate::limits::SYNC_TIMEOUT;

const STATE_FORMAT: FileFormat = FileFormat { magic: b"vfq-coordinator-state\n", version: 1 };
/// The shortest interval between two writes, or two comparisons with the log.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between two writes of a large state, for each of its bytes: 100 kB/s.
const INTERVAL_PER_BYTE: Duration = Duration::from_micros(10);
/// The delay after a failed write.
const FAILURE_DELAY: Duration = Duration::from_secs(60);

pub struct StateFile {
    path: PathBuf,
    /// The state of the previous run, until the log is proved to have it or a later epoch begins.
    previous_state: Mutex<Option<Box<StateUpdate>>>,
    /// Whether the log provably lacks `previous_state`, or `None` until the first comparison ends.
    is_lost: watch::Sender<Option<bool>>,
    /// Whether only an epoch that begins during this run supersedes `previous_state`.
    awaits_epoch: bool,
}

impl StateFile {
    /// Ignores a file that is unreadable, or that is not of the network of `trust`.
    pub fn open(path: PathBuf, trust: &Trust, awaits_epoch: bool) -> Self {
        // An end index holds for one history, and the file can be of the other.
        let trust = Trust { key_set_end_indexes: Vec::new(), ..trust.clone() };
        let result = STATE_FORMAT.read::<Box<StateUpdate>>(&path).inspect_err(|error| {
            if !error.is_not_found() {
                tracing::warn!(%error, "ignoring the state of the previous run");
            }
        });
        let previous_state = (result.ok())
            .filter(|state| VerifiedCheckpoint::verify(&trust, &state.checkpoint.signed).is_ok());
        let is_lost = watch::Sender::new(previous_state.is_none().then_some(false));
        Self { path, previous_state: Mutex::new(previous_state), is_lost, awaits_epoch }
    }

    pub fn get_previous_state(&self) -> Option<Box<StateUpdate>> {
        self.previous_state.lock().clone()
    }

    /// Fails if the log lacks confirmed writes. A revoked analyst could then read answers, and a
    /// restored owner could get other rows confirmed at the indexes of its lost ones.
    pub async fn require_complete_log(&self) -> Result<(), RequestError> {
        let _ = timeout(SYNC_TIMEOUT, self.is_lost.subscribe().wait_for(Option::is_some)).await;
        self.get_refusal_reason()
            .map_or(Ok(()), |reason| Err(RequestError::Unavailable(reason.into())))
    }

    /// Returns why [`Self::require_complete_log`] does not succeed at once.
    pub fn get_refusal_reason(&self) -> Option<&'static str> {
        let reason = match *self.is_lost.borrow() {
            Some(false) => return None,
            Some(true) if self.awaits_epoch => {
                "the coordinator runs with --await-epoch; the steward must run `vfq steward recover`, \
                 and if that has ended, restart the coordinator without the option"
            }
            Some(true) => "the log has lost writes; the steward must run `vfq steward recover`",
            None => "the coordinator has yet to compare its state file with the log",
        };
        Some(reason)
    }

    /// Writes the mirror's state after each change, until the future is dropped.
    pub async fn store_states(self: Arc<Self>, backend: Arc<Backend>) {
        backend.mirror.wait_for_first_nonce().await;
        if let Some(checkpoint) = self.get_previous_state().map(|state| state.checkpoint.signed) {
            self.wait_until_superseded(&backend, &checkpoint).await;
            self.is_lost.send_replace(Some(false));
            *self.previous_state.lock() = None;
        }
        let mut stored_size = 0;
        loop {
            let (file, sealed) =
                (self.clone(), backend.mirror.wait_for_size(stored_size + 1).await);
            let size = sealed.checkpoint.size();
            let job = spawn_blocking(move || file.write_if_changed(&sealed, stored_size));
            let Ok(result) = job.await else { return };
            match result {
                Ok(byte_count) => {
                    stored_size = size;
                    sleep(compute_write_interval(byte_count)).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot store the state for `vfq steward recover`");
                    sleep(FAILURE_DELAY).await;
                }
            }
        }
    }

    /// Returns the number of bytes written: 0 if only the counters differ from `stored_size` on.
    fn write_if_changed(
        &self,
        sealed: &SealedReplica,
        stored_size: u64,
    ) -> Result<usize, FileError> {
        let state = &sealed.state;
        if state.delta_since(stored_size) == state.delta_since(state.tree_size()) {
            return Ok(0);
        }
        let update = sealed.build_update(SyncScope::Full, None, None);
        let bytes = STATE_FORMAT.encode(&update.expect("the full scope names no owner"));
        write_atomically(&self.path, &bytes).map(|()| bytes.len())
    }

    async fn wait_until_superseded(&self, backend: &Backend, checkpoint: &SignedCheckpoint) {
        let (size, mut is_lost) = (checkpoint.body.size, false);
        // The file can precede an earlier recovery, whose epoch the shortened log still has.
        let first_epoch_number = get_epoch_number(backend).max(Some(checkpoint.epoch_number()));
        loop {
            match is_superseded(backend, checkpoint).await {
                // A file that precedes every lost write is a prefix of the shortened log.
                _ if self.awaits_epoch && get_epoch_number(backend) <= first_epoch_number => {
                    is_lost = true
                }
                Some(true) => return,
                Some(false) if !is_lost => {
                    tracing::error!(
                        "the log has lost checkpoint {size}; run `vfq steward recover`"
                    );
                    is_lost = true;
                }
                _ => {}
            }
            self.is_lost.send_replace(Some(is_lost));
            sleep(MIN_INTERVAL).await;
        }
    }
}

fn compute_write_interval(byte_count: usize) -> Duration {
    MIN_INTERVAL.max(INTERVAL_PER_BYTE * byte_count as u32)
}

fn get_epoch_number(backend: &Backend) -> Option<u32> {
    backend.mirror.get_latest().map(|sealed| sealed.checkpoint.signed.epoch_number())
}

/// Returns whether the mirror extends `checkpoint` or has a later epoch, or `None` without a proof.
async fn is_superseded(backend: &Backend, checkpoint: &SignedCheckpoint) -> Option<bool> {
    let latest = backend.mirror.get_latest()?.checkpoint.signed.clone();
    if latest.epoch_number() > checkpoint.epoch_number() {
        return Some(true);
    }
    let (old, new) = (&checkpoint.body, &latest.body);
    if old.size > new.size {
        return Some(false);
    }
    let prefix = backend.prove_consistency(old.size, new.size).await.ok()?;
    verify_consistency::<LogHasher>(old.size, &prefix.root, new.size, &new.root, &prefix.proof)
        .ok()?;
    Some(prefix.root == old.root)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_less_than_10_gb_a_day() {
        for byte_count in [10_000, 200_000, 5_000_000] {
            let write_count = 86_400.0 / compute_write_interval(byte_count).as_secs_f64();
            assert!(write_count * (byte_count as f64) < 10e9, "{byte_count} bytes");
        }
    }
}
