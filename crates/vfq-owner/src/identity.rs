//! An owner's keys and its network.

use vfq_core::ids::OwnerId;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::state::OwnerRecord;
use vfq_files::{FileError, read_secret_key, read_toml};
use vfq_row_proof::BlindingKey;
use vfq_store::RowHasher;
use vfq_verify::Trust;

use crate::config::OwnerConfig;

/// Who an owner is, and which network it belongs to.
pub struct Identity {
    pub owner_id: OwnerId,
    pub key: SecretKey,
    pub trust: Trust,
    pub row_secret_public_key: PublicKey,
    pub row_hasher: RowHasher,
    pub blinding_key: BlindingKey,
}

impl Identity {
    /// Reads the files that `config` names.
    pub fn read(config: &OwnerConfig) -> Result<Self, FileError> {
        let trust: Trust = read_toml(&config.trust_file)?;
        let row_secret =
            read_secret_key(config.row_secret_file.as_ref().unwrap_or(&config.key_file))?;
        Ok(Self {
            owner_id: config.owner_id,
            key: read_secret_key(&config.key_file)?,
            row_secret_public_key: row_secret.public_key(),
            row_hasher: RowHasher::new(&row_secret, trust.network(), config.owner_id),
            blinding_key: BlindingKey::derive(
                &row_secret.to_seed(),
                trust.network(),
                config.owner_id,
            ),
            trust,
        })
    }

    /// Returns the keys with which the owner can have signed, the current one first.
    pub fn list_public_keys(&self, record: &OwnerRecord) -> Vec<PublicKey> {
        // The row secret is the first key, which the log lacks if it was replaced in an earlier format.
        [&[self.key.public_key(), self.row_secret_public_key], &record.previous_keys[..]].concat()
    }
}

/// Reads the key for the fingerprints of source rows. Like the row secret, it never changes.
pub fn read_fingerprint_key(config: &OwnerConfig) -> Result<[u8; 16], FileError> {
    Ok(Identity::read(config)?.row_hasher.derive_source_key())
}
