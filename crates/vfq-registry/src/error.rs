//! The errors of starting and operating a node.

use std::io;
use std::path::PathBuf;

use vfq_core::keys::PublicKey;
use vfq_files::FileError;
use vfq_replica::Rejection;

use crate::KeySetError;

/// Why a node cannot start, or an operator's command fails.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RegistryError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the genesis is invalid: {0}")]
    InvalidGenesis(Box<Rejection>),
    #[error(transparent)]
    KeySet(#[from] KeySetError),
    #[error(
        "the key set does not have public key {public_key} at node_index {node_index}; a \
         replacement node needs key_set_file"
    )]
    WrongKey { node_index: usize, public_key: PublicKey },
    #[error("peer_addresses has {address_count} elements, but the key set has {node_count} keys")]
    WrongPeerCount { address_count: usize, node_count: usize },
    #[error("min_signature_count {count} must be between {quorum_size} and {node_count}")]
    InvalidSignatureCount { count: usize, quorum_size: usize, node_count: usize },
    #[error("mark_directory {} must belong to this user and be outside data_directory", .0.display())]
    InvalidMarkDirectory(PathBuf),
    #[error("another process is using data_directory {}", .0.display())]
    DirectoryLocked(PathBuf),
    #[error("cannot listen on {address}: {error}")]
    Bind { address: String, error: io::Error },
    #[error(
        "http_listen_address {0} must be a loopback address: the log holds owners' cells, and its \
         port has no authentication"
    )]
    ExposedLog(std::net::SocketAddr),
    #[error("the registry node has stopped")]
    Stopped,
    #[error(transparent)]
    Io(#[from] io::Error),
}
