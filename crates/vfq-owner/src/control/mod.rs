//! The Unix socket through which commands reach a running owner.
//!
//! Only the owner's user can open it. Each request receives empty heartbeat frames and then one
//! response, a `Result` whose value type depends on the request. A load belongs to its connection,
//! and is aborted if that closes.

mod client;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod server;

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use vfq_core::schema::Attribute;
use vfq_store::{CommitRequest, Declaration, StoredLoad};

pub use self::client::{ControlClient, EncodedBatch};
pub use self::server::{ControlListener, drain_clients};
use crate::status::FileReport;

const SOCKET_FILE_NAME: &str = "control.sock";
/// The first byte of every request. The client's timeout and a [`Request`] follow.
const PROTOCOL_VERSION: u8 = 7;
const MAX_FRAME_BYTES: usize = 256 << 20;
/// The most loads in one response.
const MAX_LISTED_LOADS: usize = 1024;

type Connection = Framed<UnixStream, LengthDelimitedCodec>;

#[derive(Serialize, Deserialize)]
enum Request {
    GetStatus,
    Announce(Attribute),
    BeginLoad(Declaration),
    /// `batch` is an encoded `LoadBatch`, so that a worker can decode it.
    AppendRows {
        record_count: u64,
        batch: Bytes,
    },
    CommitLoad(CommitRequest),
    WaitUntilPublished(StoredLoad),
    ListLoads {
        first_index: usize,
    },
    UndoLoad {
        number: u64,
        cascades: bool,
    },
    AssignLoads {
        numbers: Vec<u64>,
        source: String,
    },
    DiscardLoads {
        first_row: u64,
    },
    AcceptBackup,
    ReportFiles(FileReport),
    DropPin(String),
    ClearRows {
        expected_row_count: u64,
    },
}

/// A path to the socket that fits a socket address, which holds only about 100 bytes.
struct SocketPath {
    path: PathBuf,
    /// Keeps a path through `/proc` valid.
    _directory: File,
}

impl SocketPath {
    fn new(data_directory: &Path) -> io::Result<Self> {
        let directory = File::open(data_directory)?;
        let mut path = data_directory.join(SOCKET_FILE_NAME);
        if cfg!(target_os = "linux") && SocketAddr::from_pathname(&path).is_err() {
            path = format!("/proc/self/fd/{}/{SOCKET_FILE_NAME}", directory.as_raw_fd()).into();
        }
        Ok(Self { path, _directory: directory })
    }
}

fn frame_stream(stream: UnixStream) -> Connection {
    LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_framed(stream)
}
