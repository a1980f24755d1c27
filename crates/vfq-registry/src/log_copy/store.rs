//! A coordinator's copy on disk: the block files of an archive, and `copy.wal`.
//!
//! `copy.wal` holds its format version, its identity, a [`SignedSnapshot`], and then the leaves of each
//! later checkpoint. Blocks are durable only up to that snapshot, because the leaves recreate the others.
//!
//! `copy.end` holds the position that `copy.wal` has durably reached. It tells a last record that is
//! damaged or cut off from a torn one, which confirmed nothing.

use std::fs::File;
use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::encoding::{decode, encode};
use vfq_core::sync::SealedCheckpoint;
use vfq_files::record_log::{RecordWriter, scan_bytes};
use vfq_replica::SealedReplica;
use vfq_verify::Trust;

use super::messages::{CopyResponse, MAX_BLOCK_COUNT};
use super::snapshot::SignedSnapshot;
use crate::archive::block_id::{BLOCKS_PER_FILE, BlockId, Stream};
use crate::archive::block_set::BlockSet;
use crate::archive::blocks::BlockStore;
use crate::archive::{Archive, ArchiveHead};
use crate::state_machine::LogPosition;
use crate::storage::directory::{Directory, FRAMING, decode_record, frame_record};

const FILE_NAME: &str = "copy.wal";
const END_FILE_NAME: &str = "copy.end";
/// It rises with the network's format version, so that no release replaces a copy that it cannot replay.
const FORMAT_VERSION: u32 = 2;
/// This version has neither the record with the file's identity, nor [`END_FILE_NAME`].
const PREVIOUS_FORMAT_VERSION: u32 = 1;

/// The growth of [`FILE_NAME`] that causes a new snapshot, unless the snapshot is larger.
const COMPACTION_SIZE_BYTES: usize = if cfg!(test) { 64 << 10 } else { 16 << 20 };

/// A record after the snapshot: a checkpoint, and the leaves since the previous one.
type Update = (Vec<Vec<u8>>, SealedCheckpoint);

/// A [`CopyStore`] that asynchronous tasks share.
#[derive(Clone)]
pub struct SharedCopy {
    store: Arc<Mutex<CopyStore>>,
    /// That of `store`, whose lock is held during disk writes.
    is_complete: Arc<AtomicBool>,
}

/// A copy of the log. After an error, it must be [reloaded](Self::reload).
pub struct CopyStore {
    directory: Directory,
    trust: Trust,
    /// The most complete files of each stream. Older ones are deleted.
    max_file_count: NonZeroU32,
    blocks: Arc<BlockStore>,
    snapshot: Option<SignedSnapshot>,
    /// The last checkpoint in the file, if a damaged record separates it from `snapshot`.
    unreachable_end: Option<SignedCheckpoint>,
    /// Whether `snapshot` provably includes every checkpoint that this copy has confirmed.
    is_complete: Arc<AtomicBool>,
    /// `None` until the file is rewritten, which removes a torn record.
    writer: Option<RecordWriter>,
    bytes_until_compaction: usize,
    _lock: Option<File>,
}

impl SharedCopy {
    /// Loads or creates the copy in the directory `path`. Waits for any other user of it.
    pub async fn open(path: &Path, trust: &Trust, max_file_count: NonZeroU32) -> io::Result<Self> {
        let (directory, trust) = (Directory::new(path.to_owned()), trust.clone());
        let open_store = move || {
            directory.disk.create_directory(&directory.path)?;
            let lock = File::open(&directory.path)?;
            lock.lock()?;
            let store = CopyStore::open(directory, trust, max_file_count)?;
            let is_complete = store.is_complete.clone();
            let store = Arc::new(Mutex::new(CopyStore { _lock: Some(lock), ..store }));
            Ok(Self { store, is_complete })
        };
        tokio::task::spawn_blocking(open_store).await?
    }

    /// Returns whether the copy is neither empty, damaged nor restored.
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Ordering::Relaxed)
    }

    /// Runs `operation` on a thread that may block on the disk.
    pub async fn run<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut CopyStore) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || operation(&mut store.lock())).await?
    }
}

impl CopyStore {
    pub(crate) fn open(
        directory: Directory,
        trust: Trust,
        max_file_count: NonZeroU32,
    ) -> io::Result<Self> {
        let mut store = Self {
            blocks: Arc::new(BlockStore::new(directory.clone())),
            directory,
            // An end index may be of a later history than the copy's.
            trust: trust.without_key_set_ends(),
            max_file_count,
            snapshot: None,
            unreachable_end: None,
            is_complete: Arc::default(),
            writer: None,
            bytes_until_compaction: 0,
            _lock: None,
        };
        store.reload().map(|()| store)
    }

    /// Continues from what the disk holds, up to any damaged record.
    pub fn reload(&mut self) -> io::Result<()> {
        self.blocks = Arc::new(BlockStore::new(self.directory.clone()));
        (self.snapshot, self.unreachable_end, self.writer) = (None, None, None);
        self.is_complete.store(false, Ordering::Relaxed);
        let bytes = self.directory.read_file(FILE_NAME)?.unwrap_or_default();
        let payloads = Vec::from_iter(scan_bytes(&bytes, FRAMING).map(|(_, payload)| payload));
        let mut records = payloads.iter().copied();
        let min_position = match records.next().and_then(|payload| decode::<u32>(payload).ok()) {
            Some(FORMAT_VERSION) => {
                let is_original = records.next() == Some(&self.directory.read_identity(FILE_NAME));
                let end = self.directory.read_file(END_FILE_NAME)?.filter(|_| is_original);
                self.replay_records(records)?;
                end.and_then(|bytes| decode_record(&bytes))
            }
            Some(PREVIOUS_FORMAT_VERSION) => {
                self.replay_records(records)?;
                Some(LogPosition::default())
            }
            Some(version) => {
                return Err(io::Error::other(format!(
                    "{FILE_NAME} has format version {version}, expected {FORMAT_VERSION}"
                )));
            }
            None => None,
        };
        let size = self.get_end_checkpoint().map(|checkpoint| checkpoint.body.size);
        let last_update = payloads.last().and_then(|payload| decode::<Update>(payload).ok());
        self.unreachable_end = last_update
            .map(|(_, checkpoint)| checkpoint.signed)
            .filter(|checkpoint| Some(checkpoint.body.size) > size);
        let is_complete = self.unreachable_end.is_none()
            && min_position.is_some()
            && self.get_position() >= min_position;
        self.is_complete.store(is_complete, Ordering::Relaxed);
        if !is_complete && !bytes.is_empty() {
            tracing::error!("{FILE_NAME} is damaged or restored; copying the log again");
        }
        Ok(())
    }

    fn replay_records<'a>(
        &mut self,
        mut payloads: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        let snapshot = payloads.next().and_then(|payload| decode::<SignedSnapshot>(payload).ok());
        let Some(snapshot) = snapshot else { return Ok(()) };
        snapshot.verify(&self.trust).map_err(|error| {
            io::Error::other(format!("{FILE_NAME} is not a copy of this network's log: {error}"))
        })?;
        self.get_archive(&snapshot.head).load_block_sets(true)?;
        let mut state = snapshot.sealed.state.clone();
        self.snapshot = Some(snapshot);
        for payload in payloads {
            let Ok((leaves, checkpoint)) = decode::<Update>(payload) else {
                break;
            };
            if state.tree_size() + leaves.len() as u64 != checkpoint.size()
                || leaves.iter().any(|leaf| state.replay_leaf(leaf).is_err())
            {
                break;
            }
            self.apply_leaves(&leaves, SealedReplica { checkpoint, state: state.clone() })?;
        }
        Ok(())
    }

    /// Returns the end of the copy, or `None` if it is empty.
    pub fn get_snapshot(&self) -> Option<&SignedSnapshot> {
        self.snapshot.as_ref()
    }

    /// Returns the latest checkpoint that the copy has stored, even if damage has cost it entries.
    pub fn get_end_checkpoint(&self) -> Option<&SignedCheckpoint> {
        self.unreachable_end.as_ref().or(self.get_snapshot().map(SignedSnapshot::get_checkpoint))
    }

    /// Returns the copy as the steward receives it.
    pub fn build_response(&self) -> CopyResponse {
        match self.snapshot.clone().map(Box::new) {
            Some(snapshot) if !self.is_complete.load(Ordering::Relaxed) => {
                CopyResponse::PartialSnapshot(snapshot)
            }
            snapshot => CopyResponse::Snapshot(snapshot),
        }
    }

    /// Durably continues from the verified `snapshot`. The blocks that it skips become missing.
    ///
    /// The copy is complete afterwards, so `snapshot` must include all that it has ever confirmed.
    pub fn install_snapshot(&mut self, snapshot: SignedSnapshot) -> io::Result<()> {
        let held_head = self.snapshot.as_ref().map(|held| held.head.clone()).unwrap_or_default();
        self.get_archive(&snapshot.head).mark_missing_unless_shared(&self.get_archive(&held_head));
        self.snapshot = Some(snapshot);
        self.rewrite_file()
    }

    /// Appends those of the verified `leaves`, which end at `sealed`, that the copy lacks. Returns
    /// `false` if they leave a gap. They are not durable before [`Self::sync`].
    pub fn append_leaves(
        &mut self,
        leaves: &[Vec<u8>],
        sealed: &SealedReplica,
    ) -> io::Result<bool> {
        let Some(snapshot) = &self.snapshot else { return Ok(false) };
        let new_count = sealed.checkpoint.size().saturating_sub(snapshot.head.frontier.size());
        let Some(known_count) = leaves.len().checked_sub(new_count as usize) else {
            return Ok(false);
        };
        if new_count == 0 {
            return Ok(true);
        }
        self.apply_leaves(&leaves[known_count..], sealed.clone())?;
        let payload = encode(&(&leaves[known_count..], &sealed.checkpoint));
        self.bytes_until_compaction = self.bytes_until_compaction.saturating_sub(payload.len());
        match self.writer.as_mut().filter(|_| self.bytes_until_compaction > 0) {
            Some(writer) => drop(writer.append(&payload).map_err(io::Error::other)?),
            None => self.rewrite_file()?,
        }
        Ok(true)
    }

    /// Makes the appended leaves durable. Fails if the file has been deleted.
    pub fn sync(&mut self) -> io::Result<()> {
        let Some(writer) = &mut self.writer else { return Ok(()) };
        writer.sync().map_err(io::Error::other)?;
        // A write recreates a deleted file, without its start.
        let start = self.directory.read_at(FILE_NAME, 0, FRAMING.build_header(0, &[]).len())?;
        match start == FRAMING.build_header(0, &encode(&FORMAT_VERSION)) {
            true => self.write_end(),
            false => Err(io::Error::other(format!("{FILE_NAME} has been deleted or overwritten"))),
        }
    }

    /// Reads up to [`MAX_BLOCK_COUNT`] blocks from the disk, from `start` on, and marks the damaged
    /// ones as missing. Returns where to continue.
    ///
    /// After the last block it returns `None`, and the next append replaces [`FILE_NAME`] from memory,
    /// which removes any damage of that file.
    pub(super) fn scrub_blocks(&mut self, start: BlockId) -> Option<BlockId> {
        let head = &self.snapshot.as_ref()?.head;
        let mut streams = head.list_streams().filter(|&stream| stream >= start.stream);
        let next = streams.find_map(|stream| {
            let retained = self.list_retained_blocks(stream);
            let index = retained.start.max(if stream == start.stream { start.index } else { 0 });
            let first = self.blocks.find_local_block(BlockId { stream, index });
            (first.index < retained.end).then_some((first, retained.end))
        });
        let Some((first, end)) = next else {
            self.bytes_until_compaction = 0;
            return None;
        };
        let end = end.min(first.index + MAX_BLOCK_COUNT as u64);
        self.blocks.evict_file(first);
        for id in first.iter_from().take_while(|id| id.index < end) {
            if self.blocks.read_block(id).is_err() {
                self.blocks.mark_missing(id.stream, id.index..id.index + 1);
            }
        }
        Some(BlockId { index: end, ..first })
    }

    /// Returns the newest run of missing blocks that the copy should hold, from the highest tiles
    /// down to the entries. A run that ends in `skipped` does not count.
    pub(super) fn find_missing_blocks(&self, skipped: &BlockSet) -> Option<(Stream, Range<u64>)> {
        let missing_blocks = self.get_archive(&self.snapshot.as_ref()?.head).get_missing_blocks();
        let runs = missing_blocks.iter().map(|(stream, indexes)| {
            (stream, indexes.start.max(self.list_retained_blocks(stream).start)..indexes.end)
        });
        runs.filter(|&(stream, ref indexes)| {
            !indexes.is_empty() && !skipped.contains(BlockId { stream, index: indexes.end - 1 })
        })
        .max_by_key(|(stream, indexes)| (*stream, indexes.end))
    }

    /// Durably stores the leading blocks of `bytes`, from `first` on, that are missing.
    pub(super) fn write_missing_blocks(&mut self, first: BlockId, bytes: &[u8]) -> io::Result<()> {
        let (missing, blocks) = (self.blocks.get_missing_blocks(), bytes.as_chunks().0);
        let ids = first.iter_from().take(blocks.len());
        let block_count = ids.take_while(|&id| missing.contains(id)).count();
        self.blocks.write_blocks(first, &blocks[..block_count])?;
        self.blocks.sync()
    }

    /// Returns the first run of readable blocks within `indexes`. That includes missing ones, which
    /// may be right although no snapshot has proved it.
    pub(super) fn read_blocks(
        &self,
        stream: Stream,
        indexes: Range<u64>,
    ) -> Option<(BlockId, Vec<u8>)> {
        let (retained, store) = (self.list_retained_blocks(stream), self.blocks.open_unconfirmed());
        let (missing, end) = (self.blocks.get_missing_blocks(), indexes.end.min(retained.end));
        let mut first = BlockId { stream, index: indexes.start.max(retained.start) };
        while first.index < end {
            let ids = first.iter_from().take(MAX_BLOCK_COUNT).take_while(|id| id.index < end);
            let blocks = Vec::from_iter(ids.map_while(|id| store.read_block(id).ok()));
            if !blocks.is_empty() {
                return Some((first, blocks.concat()));
            }
            first = missing.skip_members(BlockId { stream, index: first.index + 1 });
        }
        None
    }

    fn get_position(&self) -> Option<LogPosition> {
        self.snapshot.as_ref().map(|held| held.get_checkpoint().into())
    }

    /// Does not wait for the disk, so after a power loss the file can lag.
    fn write_end(&self) -> io::Result<()> {
        let record = frame_record(&encode(&self.get_position().unwrap_or_default()));
        self.directory.write_at(END_FILE_NAME, 0, &record)
    }

    fn list_retained_blocks(&self, stream: Stream) -> Range<u64> {
        let end = self.snapshot.as_ref().map_or(0, |held| held.head.get_block_count(stream));
        let first_file = (end / BLOCKS_PER_FILE).saturating_sub(self.max_file_count.get().into());
        first_file * BLOCKS_PER_FILE..end
    }

    fn get_archive(&self, head: &ArchiveHead) -> Archive {
        Archive { store: self.blocks.clone(), head: head.clone() }
    }

    fn apply_leaves(&mut self, leaves: &[Vec<u8>], sealed: SealedReplica) -> io::Result<()> {
        let head = self.snapshot.take().expect("leaves follow a snapshot").head;
        let mut archive = Archive { store: self.blocks.clone(), head };
        archive.append_entries(leaves)?;
        if archive.head.frontier.root() != sealed.checkpoint.signed.body.root {
            return Err(io::Error::other("the leaves do not extend the copy"));
        }
        self.snapshot = Some(SignedSnapshot { sealed, head: archive.head });
        Ok(())
    }

    /// Replaces the file with the latest snapshot, and deletes the block files beyond the limit.
    fn rewrite_file(&mut self) -> io::Result<()> {
        let snapshot = self.snapshot.as_ref().expect("an empty copy has no file");
        let mut expired_names = Vec::new();
        for stream in snapshot.head.list_streams() {
            let start = self.list_retained_blocks(stream).start;
            self.blocks.mark_missing(stream, 0..start);
            let indexes = (0..start).step_by(BLOCKS_PER_FILE as usize);
            expired_names.extend(indexes.map(|index| BlockId { stream, index }.get_file_name()));
        }
        self.blocks.sync()?;
        let payload = encode(snapshot);
        self.writer = Some(self.directory.replace_log(FILE_NAME, FORMAT_VERSION, &[&payload])?);
        self.write_end()?;
        self.directory.sync_file(END_FILE_NAME)?;
        self.unreachable_end = None;
        self.is_complete.store(true, Ordering::Relaxed);
        self.bytes_until_compaction = COMPACTION_SIZE_BYTES.max(payload.len());
        expired_names.iter().try_for_each(|name| self.directory.remove_file(name))
    }
}
