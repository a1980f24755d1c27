//! Checks a configuration, and turns it into the settings of a node.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vfq_core::hash::hash_value;
use vfq_files::{FileError, create_private_directory, read_secret_key, read_toml};

use crate::key_set::check_key_set;
use crate::node::NodeSettings;
use crate::storage::directory::Directory;
#[cfg(feature = "simulation")]
use crate::storage::fault::inject_faults;
use crate::storage::usage_marker::UsageMarker;
use crate::{RegistryConfig, RegistryError, read_genesis_file};

/// Bounds both the entries in memory and the replay at a restart.
const COMPACTION_SIZE_BYTES: usize = 16 << 20;

const TMPFS_DIRECTORY: &str = "/dev/shm";
const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

/// Also returns the lock on the data directory.
pub(super) fn load_settings(
    config: &RegistryConfig,
    #[cfg(feature = "simulation")] fault_hook: Option<Arc<dyn crate::FaultHook>>,
) -> Result<(NodeSettings, File), RegistryError> {
    let secret_key = read_secret_key(&config.secret_key_file)?;
    let genesis = read_genesis_file(&config.genesis_file)?;
    let key_set = match &config.key_set_file {
        Some(path) => read_toml(path)?,
        None => genesis.body.key_set.clone(),
    };
    check_key_set(&key_set, &genesis.body)?;

    let (node_index, public_key) = (config.node_index, secret_key.public_key());
    if key_set.body.find_node(&public_key).map(|node| node.index.into()) != Some(node_index) {
        return Err(RegistryError::WrongKey { node_index, public_key });
    }
    let unlogged_nodes =
        key_set.body.list_nodes().into_iter().filter(|node| node.addresses.is_none());
    let node_count = unlogged_nodes.map(|node| usize::from(node.index) + 1).max().unwrap_or(0);
    let address_count = config.peer_addresses.len();
    if address_count < node_count {
        return Err(RegistryError::WrongPeerCount { address_count, node_count });
    }
    let (node_count, quorum_size) = (key_set.body.keys.len(), key_set.body.quorum_size());
    if let Some(count) = config.min_signature_count
        && !(quorum_size..=node_count).contains(&count)
    {
        return Err(RegistryError::InvalidSignatureCount { count, quorum_size, node_count });
    }

    let lock = lock_directory(&config.data_directory)?;
    let mark_directory = create_mark_directory(config, lock.metadata()?.uid())?;
    // With the boot id in its name, a mark dies with its boot even outside tmpfs. Without a boot
    // id, no mark is ever found again, and every start goes through recovery.
    let boot_id = fs::read(BOOT_ID_FILE).unwrap_or_else(|_| rand::random::<[u8; 16]>().into());
    let mark_id = hash_value("vfq/restart-mark/v1", &(genesis.body.network(), public_key, boot_id));
    let marker = UsageMarker::new(&config.secret_key_file, genesis.body.network(), public_key);

    let data_directory = Directory::new(config.data_directory.clone());
    #[cfg(feature = "simulation")]
    let data_directory = inject_faults(data_directory, fault_hook);
    let settings = NodeSettings {
        node_index,
        secret_key,
        genesis: Arc::new(genesis),
        key_set,
        min_signature_count: config.min_signature_count.unwrap_or(0),
        compaction_size_bytes: COMPACTION_SIZE_BYTES,
        data_directory,
        mark_directory: Directory::new(mark_directory),
        usage_marker: Some(marker),
        mark_name: format!("{mark_id}.mark"),
    };
    Ok((settings, lock))
}

fn lock_directory(directory: &Path) -> Result<File, RegistryError> {
    create_private_directory(directory)?;
    let file = File::open(directory).map_err(FileError::with_path(directory))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(RegistryError::DirectoryLocked(directory.to_owned())),
        Err(TryLockError::Error(error)) => Err(FileError::with_path(directory)(error).into()),
    }
}

/// `user_id` owns the data directory.
fn create_mark_directory(config: &RegistryConfig, user_id: u32) -> Result<PathBuf, RegistryError> {
    let directory = config.mark_directory.clone().unwrap_or_else(|| {
        let parent = Some(PathBuf::from(TMPFS_DIRECTORY)).filter(|path| path.is_dir());
        parent.unwrap_or_else(std::env::temp_dir).join(format!("vfq-registry-{user_id}"))
    });
    create_user_directory(&directory, user_id)?;
    // Any user can create a directory in /dev/shm.
    if directory.metadata()?.uid() != user_id
        || directory.canonicalize()?.starts_with(config.data_directory.canonicalize()?)
    {
        return Err(RegistryError::InvalidMarkDirectory(directory));
    }
    Ok(directory)
}

/// Creates `directory` if it is missing. If root does so, gives it to `user_id`, whose service could
/// otherwise never start again.
fn create_user_directory(directory: &Path, user_id: u32) -> Result<(), RegistryError> {
    let is_new = directory.symlink_metadata().is_err();
    create_private_directory(directory)?;
    if is_new && directory.symlink_metadata()?.uid() == 0 {
        lchown(directory, Some(user_id), None).map_err(FileError::with_path(directory))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_mark_directory_is_given_to_the_owner_of_the_data() {
        let parent = tempfile::tempdir().unwrap();
        let get_user_id = |path: &Path| path.metadata().unwrap().uid();
        let own_id = get_user_id(parent.path());
        let (directory, user_id) =
            (parent.path().join("marks"), if own_id == 0 { 4711 } else { own_id });
        create_user_directory(&directory, user_id).unwrap();
        create_user_directory(parent.path(), user_id).unwrap();
        assert_eq!([get_user_id(&directory), get_user_id(parent.path())], [user_id, own_id]);
    }
}
