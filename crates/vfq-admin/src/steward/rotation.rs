//! Replaces the steward's key, with that key or with the recovery keys.
//!
//! The new key is stored before anything names it, in a file whose name follows from the configured
//! one. The configuration changes last. So a repeated command finds the key, and completes the rotation.
//!
//! The signed key set is stored before it is sent. A command without the registry cannot tell whether
//! it was logged, and continues as if it was: a new epoch can add the rotation, but cannot remove it.

use std::path::{Path, PathBuf};

use futures::future::select_ok;
use futures::{FutureExt, TryFutureExt};
use vfq_core::checkpoint::{
    MAX_CONSECUTIVE_ROTATIONS, RegistryKeySet, Rotation, SEQUENCES_PER_ANCHOR,
};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::entry::Write;
use vfq_core::keys::{PublicKey, SecretKey, Signed};
use vfq_files::{
    FileError, FileFormat, create_private_directory, generate_secret_key, read_secret_key,
    resolve_path, sync_directory, write_secret_key,
};

use super::{Steward, lock_file, read_key_paths};
use crate::configuration::{KEY_FILE, TRUST_FILE, set_key_file};
use crate::network::check_rotation;
use crate::party_directory::ignore_missing_file;
use crate::registry_session::RegistrySession;
use crate::{AdminError, NETWORK_FILE, Network};

/// Holds the latest key set that an unfinished rotation may have sent.
const ROTATION_FILE: &str = "rotation.vfq";
const ROTATION_FORMAT: FileFormat = FileFormat { magic: b"vfq-rotation\n", version: 1 };

/// A stolen key can make an attempt fail by logging a rotation first, but only this often.
const MAX_ATTEMPT_COUNT: usize = MAX_CONSECUTIVE_ROTATIONS + 4;

/// Each checkpoint holds the chain of rotations. This allows 170 with 15 signers, or 800 with 2 of 3.
const MAX_CHAIN_BYTES: usize = 256 << 10;

/// The inputs of [`Steward::rotate_key`].
#[derive(Debug, Default)]
pub struct RotationOptions {
    /// The recovery keys that sign. Without any, the steward's key does.
    pub signers: Vec<SecretKey>,
    /// The recovery keys from now on, and how many of them must sign. `None` keeps the current ones.
    pub next_recovery_keys: Option<(Vec<PublicKey>, u8)>,
    /// Whether to close the epoch instead of using the registry.
    pub is_offline: bool,
}

impl RotationOptions {
    /// Returns whether the latest rotation of `network` is of the kind that these options request.
    fn is_satisfied_by(&self, network: &Network) -> bool {
        network.key_set.body.steward.rotations.last().is_some_and(|last| {
            let is_listed = |(keys, threshold): &(Vec<PublicKey>, u8)| {
                (keys, *threshold) == (&last.recovery_keys, last.threshold)
            };
            (self.signers.is_empty() || last.is_anchor())
                && self.next_recovery_keys.as_ref().is_none_or(is_listed)
                && (!self.is_offline || network.is_epoch_closed())
        })
    }
}

impl Steward {
    /// Replaces the key that `config_file` names, and returns the network and the new key's file.
    pub async fn rotate_key(
        config_file: &Path,
        options: &RotationOptions,
    ) -> Result<(Network, PathBuf), AdminError> {
        match Self::run_rotation(config_file, options).await? {
            (network, key_file) if options.is_satisfied_by(&network) => Ok((network, key_file)),
            _ => Self::run_rotation(config_file, options).await,
        }
    }

    /// Completes an interrupted rotation, which may have had other options, or makes a new one.
    async fn run_rotation(
        config_file: &Path,
        options: &RotationOptions,
    ) -> Result<(Network, PathBuf), AdminError> {
        let resolve = |path: &Path| resolve_path(config_file, path);
        // The old key's file may be lost, so its lock alone would not exclude another rotation.
        let lock = lock_file(&resolve(".".as_ref()))?;
        // A lost directory needs only the published network file.
        let (key_file, trust_file) = match config_file.exists() || options.signers.is_empty() {
            true => read_key_paths(config_file)?,
            false => (KEY_FILE.into(), TRUST_FILE.into()),
        };
        let (old_file, next_file) = (resolve(&key_file), get_next_key_file(&key_file));
        let _old_lock = lock_file(&old_file);
        let network = Network::read(&resolve(NETWORK_FILE.as_ref()))?;
        let signers = match &options.signers[..] {
            [] => vec![read_secret_key(&old_file)?],
            signers => signers.to_vec(),
        };
        let next_path = resolve(&next_file);
        let stored_key = ignore_missing_file(read_secret_key(&next_path))?;
        let mut steward = Self {
            config_file: config_file.to_owned(),
            trust_file: resolve(&trust_file),
            key: stored_key.clone().unwrap_or_else(generate_secret_key),
            replaced_key: None,
            stored_network: network.clone(),
            network,
            registry: None,
            _lock: lock,
        };
        if stored_key.is_none() {
            // Invalid `options` leave no file.
            steward.sign_rotation(options, &signers, false)?;
            create_private_directory(&next_path.with_file_name("."))?;
            write_secret_key(&next_path, &steward.key)?;
        }
        if !options.is_offline {
            steward.log_rotation(options, &signers).await?;
        } else if !steward.adopt_signed_rotation(steward.key.public_key())? {
            steward.adopt_attempted_key_set();
            steward.network.key_set = steward.sign_rotation(options, &signers, true)?;
        } else if !options.is_satisfied_by(&steward.network) {
            // Servers may admit only the old key, which invalid `options` must not remove.
            steward.sign_rotation(options, &signers, true)?;
        }
        steward.store_network()?;
        let key_file = steward.finish_rotation()?;
        Ok((steward.network, key_file))
    }

    /// Changes to the new key of an interrupted rotation, if the log may have that.
    pub(super) fn resume_rotation(&mut self) -> Result<(), FileError> {
        let next_file = get_next_key_file(&read_key_paths(&self.config_file)?.0);
        let next_key = read_secret_key(&resolve_path(&self.config_file, &next_file));
        if let Some(next_key) = ignore_missing_file(next_key)?
            && self.adopt_signed_rotation(next_key.public_key())?
        {
            self.replaced_key = Some(std::mem::replace(&mut self.key, next_key));
        }
        Ok(())
    }

    /// Adopts any key set with a rotation to `next_key` that the log may have. Returns whether the
    /// network then names that key.
    fn adopt_signed_rotation(&mut self, next_key: PublicKey) -> Result<bool, FileError> {
        let sent_set = ignore_missing_file(ROTATION_FORMAT.read(&self.get_rotation_file()))?;
        let copied_set = self.read_own_copy().map(|copy| copy.get_checkpoint().key_set.clone());
        for key_set in [copied_set, sent_set].iter().flatten() {
            // If the old key has since used the sequence, the registry had not logged the rotation.
            if key_set.body.steward.rotations.last().is_some_and(|last| last.key == next_key)
                && key_set.body.sequence > self.network.key_set.body.sequence
            {
                self.network.adopt_signed_key_set(key_set);
            }
        }
        Ok(*self.network.get_steward_key() == next_key)
    }

    /// Configures the new key, which the network file names, and returns its file.
    pub(super) fn finish_rotation(&self) -> Result<PathBuf, FileError> {
        let key_file = read_key_paths(&self.config_file)?.0;
        let (old_file, next_file) =
            (resolve_path(&self.config_file, &key_file), get_next_key_file(&key_file));
        set_key_file(&self.config_file, &next_file)?;
        // Verifiers with an old trust file still accept the old key, so no copy should remain.
        if std::fs::remove_file(&old_file).is_ok() {
            sync_directory(&old_file.with_file_name("."))?;
        }
        // A file that remains is ignored, because it names no next key.
        let _ = std::fs::remove_file(self.get_rotation_file());
        Ok(resolve_path(&self.config_file, &next_file))
    }

    fn get_rotation_file(&self) -> PathBuf {
        resolve_path(&self.config_file, ROTATION_FILE.as_ref())
    }

    /// Returns once the log and a copy of it name `self.key` as the steward's key.
    async fn log_rotation(
        &mut self,
        options: &RotationOptions,
        signers: &[SecretKey],
    ) -> Result<(), AdminError> {
        if self.network.is_epoch_closed() {
            return Err(AdminError::EpochClosed);
        }
        let mut last_error = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The registry admits the new key exactly if an earlier attempt has succeeded.
            let keys = [&self.key].into_iter().chain(signers);
            let sessions = keys.map(|key| self.open_session_as(key).boxed_local());
            let (mut session, state) = match select_ok(sessions).await.map(|(opened, _)| opened) {
                Ok(opened) => opened,
                Err(error) => return Err(last_error.unwrap_or(error)),
            };
            // A stolen key can have changed any enrollment.
            match options.signers.is_empty() {
                true => self.adopt_current_state(&state)?,
                false => self.network.adopt_state(&state),
            }
            if *state.catalog().steward_key() == self.key.public_key() {
                let mut session = RegistrySession::new(&self.network, &self.key);
                session.known_size = state.tree_size();
                return self.store_copy(&session).await.map(drop);
            }
            let was_rejected = matches!(last_error, Some(AdminError::Rejected(_)));
            let key_set = self.sign_rotation(options, signers, was_rejected)?;
            let writes = [Write::InstallKeySet(key_set.clone())];
            let result = state.clone().apply_write(&writes[0]);
            result.map_err(|rejection| AdminError::Rejected(rejection.into()))?;
            ROTATION_FORMAT.write(&self.get_rotation_file(), &key_set)?;
            // The nodes close the connections of a replaced key, possibly before the receipt.
            let next_session = self.open_session_as(&self.key).map_ok(drop).boxed_local();
            last_error = tokio::select! {
                result = session.submit_writes(&writes) => result.err(),
                Ok(()) = next_session => None,
            };
        }
        Err(last_error.unwrap_or(AdminError::KeySetNotLogged))
    }

    /// Returns the successor of the network's key set, signed by `self.key`. With `skips_sequences`,
    /// one that the recovery keys authorize follows every set that a stolen key can sign.
    fn sign_rotation(
        &self,
        options: &RotationOptions,
        signers: &[SecretKey],
        skips_sequences: bool,
    ) -> Result<Signed<RegistryKeySet>, AdminError> {
        let mut next = self.network.key_set.body.clone();
        let (anchor, anchor_count) = (next.steward.get_anchor(), next.steward.count_anchors());
        let is_recovery = !options.signers.is_empty();
        let mut recovery_keys = options.next_recovery_keys.clone();
        match anchor {
            None if is_recovery => return Err(AdminError::NoRecoveryKeys),
            Some(Rotation { recovery_keys: keys, threshold, .. })
                if is_recovery || recovery_keys.is_some() =>
            {
                let has_signer = |key: &&PublicKey| {
                    options.signers.iter().any(|signer| signer.public_key() == **key)
                };
                let (key_count, threshold) = (keys.iter().filter(has_signer).count(), *threshold);
                if key_count < threshold.into() {
                    return Err(AdminError::TooFewRecoveryKeys { key_count, threshold });
                }
                recovery_keys.get_or_insert((keys.clone(), threshold));
            }
            _ if signers[0].public_key() != *self.network.get_steward_key() => {
                return Err(FileError::invalid(&self.config_file, super::WRONG_KEY_REASON).into());
            }
            _ => {}
        }
        let (recovery_keys, threshold) = recovery_keys.unwrap_or_default();
        // Every attempt signs the same anchor, because two different ones would fork the chain.
        let (first_index, key) = (self.stored_network.checkpoint_size, self.key.public_key());
        let rotation = Rotation { anchor_count, first_index, key, recovery_keys, threshold };
        check_rotation(&rotation)?;
        next.steward.push_rotation(rotation, self.network.id(), signers);
        if next.steward.verify(self.network.id(), &self.network.genesis.body.steward_key).is_err() {
            return Err(AdminError::TooManyRotations);
        }
        if count_encoded_bytes(&next.steward) > MAX_CHAIN_BYTES {
            return Err(AdminError::RotationChainFull(MAX_CHAIN_BYTES));
        }
        if is_recovery && skips_sequences {
            next.sequence = next.sequence.max(anchor_count * SEQUENCES_PER_ANCHOR);
        }
        next.sequence += 1;
        next.first_index = if options.is_offline { 0 } else { self.network.checkpoint_size };
        next.epoch.is_closed |= options.is_offline;
        Ok(Signed::sign(next, self.network.id(), &self.key))
    }
}

/// Returns `NAME.2.key` for `NAME.key`, `NAME.3.key` for that, and so on.
pub(super) fn get_next_key_file(key_file: &Path) -> PathBuf {
    let stem = key_file.with_extension("");
    match stem.extension().and_then(|number| number.to_str()?.parse::<u16>().ok()) {
        Some(number) => stem.with_extension(format!("{}.key", u32::from(number) + 1)),
        None => stem.with_added_extension("2.key"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PartyDirectory, PartyRole};

    #[test]
    fn refuses_a_rotation_that_makes_the_chain_too_long() {
        let directory = tempfile::tempdir().unwrap();
        let roles = [
            PartyRole::new_registry("r0:7000", None).unwrap(),
            PartyRole::Coordinator { address: "c0:7100".into() },
        ];
        let rows = roles.map(|role| {
            let path = directory.path().join(role.name());
            PartyDirectory(&path).initialize_party(role.name().into(), role).unwrap().into()
        });
        let signers = Vec::from_iter((0..15).map(|_| generate_secret_key()));
        let recovery_keys = Vec::from_iter(signers.iter().map(SecretKey::public_key));
        let keys = Some((recovery_keys.clone(), 15));
        PartyDirectory(directory.path()).create_network("origin", &rows, keys, |_| {}).unwrap();
        let mut steward = Steward::open(&directory.path().join("steward.toml")).unwrap();
        let (id, options) =
            (steward.network.id(), RotationOptions { signers, ..Default::default() });
        for (anchor_count, is_allowed) in [(170, true), (180, false)] {
            let chain = &mut steward.network.key_set.body.steward;
            for anchor_count in chain.count_anchors()..anchor_count {
                let (key, recovery_keys) =
                    (generate_secret_key().public_key(), recovery_keys.clone());
                let anchor =
                    Rotation { anchor_count, first_index: 0, key, recovery_keys, threshold: 15 };
                chain.push_rotation(anchor, id, &options.signers);
            }
            match steward.sign_rotation(&options, &options.signers, false) {
                Ok(_) => assert!(is_allowed),
                Err(error) => {
                    assert!(!is_allowed && matches!(error, AdminError::RotationChainFull(_)))
                }
            }
        }
    }
}
