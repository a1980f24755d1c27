//! The keys with which a session checks the owners' tags.
//!
//! Deriving one takes a scalar multiplication, so each is derived once and kept in a file that only the analyst can
//! read. A key is found by both public keys, since an identifier survives a key replacement.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::round::PairKey;
use vfq_files::FileFormat;
use vfq_verify::VerifiedState;

use crate::blocking::run_blocking;
use crate::clock::measure_in_pool;

const PAIR_KEYS_FORMAT: FileFormat = FileFormat { magic: b"vfq-pair-keys\n", version: 1 };
/// Keys are cheaper in a batch, and this many outweigh the start of a thread.
const KEYS_PER_TASK: usize = 128;

/// The key shared with each owner, by owner id. An owner with an invalid public key has none.
pub type PairKeys = Arc<[Option<PairKey>]>;

pub(crate) struct PairKeyCache {
    own_key: SecretKey,
    path: Option<PathBuf>,
    table: Arc<tokio::sync::Mutex<Table>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Table {
    own_key: Option<PublicKey>,
    owner_keys: Vec<PublicKey>,
    pair_keys: PairKeys,
}

impl PairKeyCache {
    pub fn new(own_key: SecretKey, path: Option<PathBuf>) -> Self {
        Self { own_key, path, table: Arc::default() }
    }

    /// Returns the keys for the owners of `state`, after deriving and storing the missing ones.
    pub async fn get_keys(&self, state: &VerifiedState) -> PairKeys {
        let mut table = self.table.clone().lock_owned().await;
        let owner_keys = state.owners().map(|record| record.enrollment.body.public_key);
        if table.owner_keys.iter().copied().eq(owner_keys.clone()) {
            return table.pair_keys.clone();
        }
        let (own_key, path, owner_keys) =
            (self.own_key.clone(), self.path.clone(), owner_keys.collect());
        // The task holds the lock, so a cancelled query does not waste the work.
        run_blocking(move || {
            table.update(&own_key, path.as_deref(), owner_keys);
            table.pair_keys.clone()
        })
        .await
    }
}

impl Table {
    fn update(&mut self, own_key: &SecretKey, path: Option<&Path>, owner_keys: Vec<PublicKey>) {
        let public_key = Some(own_key.public_key());
        if self.own_key.is_none() {
            // The keys of an absent or damaged file are derived again.
            let stored = path.and_then(|path| PAIR_KEYS_FORMAT.read::<Self>(path).ok());
            *self = stored.filter(|stored| stored.own_key == public_key).unwrap_or_default();
        }
        if self.owner_keys == owner_keys {
            return;
        }
        let mut known = HashMap::<_, _>::from_iter(
            self.owner_keys.iter().copied().zip(self.pair_keys.iter().copied()),
        );
        let missing =
            Vec::from_iter(owner_keys.iter().copied().filter(|key| !known.contains_key(key)));
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let derive_keys = |thread_count| match thread_count {
            1 => PairKey::derive_many(own_key, &missing),
            _ => (missing.par_chunks(KEYS_PER_TASK))
                .flat_map_iter(|keys| PairKey::derive_many(own_key, keys))
                .collect(),
        };
        let (derived, _) =
            measure_in_pool(core_count.min(missing.len() / KEYS_PER_TASK), derive_keys);
        known.extend(missing.iter().copied().zip(derived));
        let pair_keys = owner_keys.iter().map(|key| known[key]).collect();
        *self = Self { own_key: public_key, owner_keys, pair_keys };
        if let Some(path) = path.filter(|_| !missing.is_empty())
            && let Err(error) = PAIR_KEYS_FORMAT.write(path, self)
        {
            tracing::warn!("cannot store the pair keys: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use vfq_replica::testing::derive_key;

    use super::*;

    /// Returns the keys of a new process of `analyst` for `owners`, and the expected ones.
    fn load_keys(path: &Path, analyst: u32, owners: &[u32]) -> [Vec<[u8; 32]>; 2] {
        let (own_key, mut table) = (derive_key("analyst", analyst), Table::default());
        let owner_keys = owners.iter().map(|&owner| derive_key("owner", owner));
        table.update(
            &own_key,
            Some(path),
            owner_keys.clone().map(|key| key.public_key()).collect(),
        );
        let expected =
            owner_keys.map(|key| PairKey::derive(&key, &own_key.public_key()).unwrap().0);
        [table.pair_keys.iter().map(|key| key.unwrap().0).collect(), expected.collect()]
    }

    #[test]
    fn keys_follow_both_public_keys_and_survive_a_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys");
        let many_owners = Vec::from_iter(0..300);
        for (analyst, owners) in
            [(0, &[0, 1][..]), (0, &[0, 7, 1]), (1, &[0, 7, 1]), (1, &many_owners)]
        {
            let [actual, expected] = load_keys(&path, analyst, owners);
            assert_eq!(actual, expected);
        }
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        std::fs::write(&path, b"damaged").unwrap();
        let [actual, expected] = load_keys(&path, 1, &[0]);
        assert_eq!(actual, expected);
    }

    #[test]
    fn stored_key_is_not_derived_again() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys");
        load_keys(&path, 0, &[0]);
        let mut stored: Table = PAIR_KEYS_FORMAT.read(&path).unwrap();
        stored.pair_keys = [Some(PairKey([7; 32]))].into();
        PAIR_KEYS_FORMAT.write(&path, &stored).unwrap();
        let [actual, expected] = load_keys(&path, 0, &[1, 0]);
        assert_eq!(actual, [expected[0], [7; 32]]);
    }
}
