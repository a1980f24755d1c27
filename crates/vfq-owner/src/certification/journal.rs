//! The recent replies, which spare the owner their download from a certifier.
//!
//! It is only a cache, and only in memory: results describe rows, and no erasure has to reach them.
//! A coordinator can fill it with invented lanes, so it never decides what the owner proves.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_certificate::ScanCache;
use vfq_core::encoding::encode_into;
use vfq_core::hash::Hash;
use vfq_core::round::{ResultRoot, RoundId};
use vfq_protocol::certification::compute_reply_digest;
use vfq_protocol::proofs::decode_items;
use vfq_protocol::rounds::expand_scan;

use super::replies::{Replies, Reply};

/// A period at 300 statements a second takes about 30 MiB.
const MAX_OWNER_BYTES: usize = 128 << 20;
const MAX_PROCESS_BYTES: usize = 2 << 30;
/// Small enough that thousands of idle owners waste little.
const CHUNK_BYTES: usize = 32 << 10;

/// The position, the compressed scan and the cells of a disclosed result.
pub type JournalItem<'a> = (u32, &'a serde_bytes::Bytes, &'a serde_bytes::Bytes);

/// The bytes in the journals of the owners that share a worker pool.
pub type JournalMemory = Arc<AtomicUsize>;

pub struct ReplyJournal {
    is_enabled: AtomicBool,
    /// Oldest first. Only the last one grows.
    chunks: Mutex<VecDeque<Chunk>>,
    own_memory: JournalMemory,
    process_memory: JournalMemory,
}

/// The replies so far. A thread of low priority reads them without the lock that every round takes.
pub(super) struct JournalSnapshot(Vec<Arc<Vec<u8>>>);

struct Chunk {
    created_at: Instant,
    last_round: RoundId,
    /// Encoded pairs of a [`ResultRoot`] and its items. A reader shares it, which ends its growth.
    bytes: Arc<Vec<u8>>,
    /// Each has been charged the capacity of `bytes`.
    memories: [JournalMemory; 2],
}

impl ReplyJournal {
    pub fn new(process_memory: JournalMemory) -> Self {
        let (is_enabled, chunks, own_memory) = Default::default();
        Self { is_enabled, chunks, own_memory, process_memory }
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::Relaxed)
    }

    pub fn set_enabled(&self, is_enabled: bool) {
        self.is_enabled.store(is_enabled, Ordering::Relaxed);
        self.chunks.lock().retain(|_| is_enabled);
    }

    /// Adds the reply with `root` that discloses `items`, unless the journal is full.
    pub fn record_reply(&self, root: &ResultRoot, items: &[JournalItem<'_>]) {
        let sizes = items.iter().map(|(_, scan, cells)| 15 + scan.len() + cells.len());
        let max_bytes = 2 * size_of::<ResultRoot>() + sizes.sum::<usize>();
        let mut chunks = self.chunks.lock();
        let last_bytes = chunks.back_mut().and_then(|chunk| Arc::get_mut(&mut chunk.bytes));
        if last_bytes.is_none_or(|bytes| bytes.capacity() - bytes.len() < max_bytes) {
            let memories = [&self.own_memory, &self.process_memory].map(Arc::clone);
            let [own_bytes, process_bytes] =
                memories.each_ref().map(|it| it.load(Ordering::Relaxed));
            if own_bytes >= MAX_OWNER_BYTES || process_bytes >= MAX_PROCESS_BYTES {
                return;
            }
            let bytes = Arc::new(Vec::with_capacity(max_bytes.max(CHUNK_BYTES)));
            memories.iter().for_each(|it| _ = it.fetch_add(bytes.capacity(), Ordering::Relaxed));
            let (created_at, last_round) = (Instant::now(), root.lane.round);
            chunks.push_back(Chunk { created_at, last_round, bytes, memories });
        }
        let chunk = chunks.back_mut().expect("the last chunk has room");
        let bytes = Arc::get_mut(&mut chunk.bytes).expect("no reader shares the last chunk");
        *bytes = encode_into(std::mem::take(bytes), &(root, items));
        chunk.last_round = chunk.last_round.max(root.lane.round);
    }

    pub(super) fn create_snapshot(&self) -> JournalSnapshot {
        JournalSnapshot(self.chunks.lock().iter().map(|chunk| chunk.bytes.clone()).collect())
    }

    pub(super) fn remove_through(&self, round: RoundId) {
        self.chunks.lock().retain(|chunk| chunk.last_round > round);
    }

    pub(super) fn remove_older_than(&self, age: Duration) {
        let mut chunks = self.chunks.lock();
        while chunks.pop_front_if(|chunk| chunk.created_at.elapsed() > age).is_some() {}
    }
}

impl JournalSnapshot {
    /// Returns the replies with the digests in `missing`, and removes those from it.
    pub(super) fn find_replies(
        &self,
        missing: &mut HashSet<Hash>,
        scans: &mut ScanCache,
    ) -> Replies {
        let records = self.0.iter().flat_map(|bytes| decode_items(bytes));
        let replies = records.filter_map(|record| {
            let (root, items): (ResultRoot, Vec<JournalItem>) = record.ok()?;
            let positions = Vec::from_iter(items.iter().map(|&(position, ..)| position));
            let digest = missing.take(&compute_reply_digest(&root, &positions))?;
            let mut reply = Reply::new(&root);
            for (_, compressed, cells) in items {
                let mut scan = Vec::new();
                expand_scan(compressed, &mut scan);
                reply.add_result(scans, &scan, cells);
            }
            Some((digest, reply))
        });
        replies.collect()
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.memories
            .iter()
            .for_each(|it| _ = it.fetch_sub(self.bytes.capacity(), Ordering::Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;
    use vfq_core::encoding::encode;
    use vfq_core::ids::OwnerId;
    use vfq_core::predicate::Predicate;
    use vfq_core::round::{Lane, LaneId};
    use vfq_core::row_scan::RowScan;
    use vfq_protocol::rounds::compress_scan;

    use super::*;

    #[test]
    fn returns_listed_replies_until_it_is_full_and_releases_its_memory() {
        let (memory, scans) = (JournalMemory::default(), &mut ScanCache::new(&build_base_schema()));
        let scan = encode(&RowScan::new(Predicate::TRUE, Vec::new(), Vec::new()));
        let (journal, scan) = (ReplyJournal::new(memory.clone()), compress_scan(&scan));
        let record_round = |round, cell_bytes| {
            let (lane, hash) = (LaneId { round: RoundId(round), lane: Lane::Fast }, Hash::ZERO);
            let root = ResultRoot {
                owner: OwnerId(0),
                lane,
                owner_root: hash,
                assignment: hash,
                tree_root: hash,
            };
            journal.record_reply(&root, &[(3, scan[..].into(), vec![7; cell_bytes][..].into())]);
            compute_reply_digest(&root, &[3])
        };
        let digests =
            [(0, 1), (1, 2), (2, MAX_OWNER_BYTES), (3, 1)].map(|it| record_round(it.0, it.1));
        let mut missing = HashSet::from([digests[1], digests[3]]);
        let replies = journal.create_snapshot().find_replies(&mut missing, scans);
        assert_eq!(Vec::from_iter(replies[&digests[1]].results.iter().map(|it| &*it.1)), [[7; 2]]);
        assert!(replies.len() + missing.len() == 2 && !replies.contains_key(&digests[0]));
        let mut missing = HashSet::from([record_round(4, CHUNK_BYTES)]);
        assert!(journal.create_snapshot().find_replies(&mut missing, scans).is_empty());
        journal.remove_through(RoundId(1));
        assert!(memory.load(Ordering::Relaxed) > MAX_OWNER_BYTES);
        drop(journal);
        assert_eq!(memory.load(Ordering::Relaxed), 0);
    }
}
