//! Stores the entries that coordinators send, unverified, until their periods no longer need them.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use metrics::counter;
use parking_lot::Mutex;
use vfq_core::attestation::PeriodNumber;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::MemberId;
use vfq_core::round::{ResultBlocks, RoundId};
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader, scan_records};
use vfq_protocol::certification::EntryReplies;
use vfq_replica::Replica;

use crate::files::{RecordFile, list_numbers};

/// The time after the first checkpoint in which coordinators reconnect and send their backlog.
const WARM_UP_TIME: Duration = Duration::from_secs(3);
/// The least that an entry counts against its coordinator's quota. It bounds the index's memory.
const MIN_CHARGED_BYTES: u64 = 4 << 10;

pub struct FeedStore {
    directory: PathBuf,
    first_checkpoint_time: OnceLock<Instant>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<u64, Segment>,
    /// The file of the last segment, and the period in which it was started.
    open_file: Option<(RecordFile, PeriodNumber)>,
    /// Coordinators' entries of earlier rounds are dropped.
    first_accepted_round: u64,
}

#[derive(Default)]
struct Segment {
    extents: HashMap<Hash, Extent>,
    last_round: u64,
    charged_bytes: BTreeMap<MemberId, u64>,
}

/// Returns the key under which certifiers store the replies of `entry`.
pub fn compute_entry_key(entry: &ResultBlocks) -> Hash {
    hash_value("vfq/fed-entry/v1", entry)
}

/// Returns each coordinator's share of `max_bytes`.
fn compute_quota(latest: &Replica, max_bytes: u64) -> u64 {
    max_bytes / latest.catalog().coordinators().count().max(1) as u64
}

impl FeedStore {
    pub fn open(directory: PathBuf) -> Result<Self, FileError> {
        let mut state = State::default();
        for number in list_numbers(&directory) {
            let segment = state.segments.entry(number).or_default();
            scan_records(&directory.join(number.to_string()), |extent, payload| {
                decode(payload)
                    .iter()
                    .for_each(|it: &EntryReplies| segment.add_entry(&it.entry, extent));
                Ok(())
            })?;
        }
        Ok(Self { directory, first_checkpoint_time: OnceLock::new(), state: Mutex::new(state) })
    }

    /// Stores a coordinator's new `entries`, as far as they fit its share of `max_bytes`.
    pub fn store_fed_entries(
        &self,
        entries: &[EntryReplies],
        latest: &Replica,
        max_bytes: u64,
    ) -> Result<(), FileError> {
        let quota_bytes = compute_quota(latest, max_bytes);
        for fed in entries {
            let (entry, payload) = (&fed.entry, encode(fed));
            let mut state = self.state.lock();
            let used_bytes = state.count_charged_bytes(entry.coordinator);
            let outcome = if used_bytes + payload.len() as u64 > quota_bytes {
                "over_quota"
            } else if entry.lane.round.0 < state.first_accepted_round {
                "late"
            } else if state.find_entry(&compute_entry_key(entry)).is_some() {
                "repeated"
            } else {
                self.append_entry(&mut state, entry, &payload, latest)?;
                "stored"
            };
            counter!("vfq_certifier_fed_entries_total", "outcome" => outcome).increment(1);
        }
        Ok(())
    }

    /// Stores a peer's valid `payload` for `entry`. It replaces what the coordinator has sent.
    pub fn store_rebuilt_entry(
        &self,
        entry: &ResultBlocks,
        payload: &[u8],
        latest: &Replica,
    ) -> Result<(), FileError> {
        self.append_entry(&mut self.state.lock(), entry, payload, latest)
    }

    /// Returns the encoded [`EntryReplies`], unless they are missing or damaged.
    pub fn read_entry(&self, key: &Hash) -> Option<Bytes> {
        let (number, extent) = self.state.lock().find_entry(key)?;
        let reader = RecordReader::open(&self.directory.join(number.to_string())).ok()?;
        reader.read_record(extent, |payload| Some(Bytes::copy_from_slice(payload))).ok()
    }

    /// Ends the feed of the periods that are closed in `latest`. Certifiers ask each other only
    /// after that, so a coordinator cannot give their listings different entries by sending late.
    pub fn reject_closed_periods(&self, latest: &Replica) {
        if self.first_checkpoint_time.get_or_init(Instant::now).elapsed() < WARM_UP_TIME {
            return;
        }
        let closed = latest.list_periods().filter(|(number, ..)| latest.is_period_closed(*number));
        if let Some((_, rounds, _)) = closed.last() {
            let first_round = &mut self.state.lock().first_accepted_round;
            *first_round = rounds.end().0.saturating_add(1).max(*first_round);
        }
    }

    /// Returns whether coordinators can no longer add an entry of `round`.
    pub fn is_final(&self, round: RoundId) -> bool {
        round.0 < self.state.lock().first_accepted_round
    }

    /// Deletes the segments that have only rounds before `first_round`.
    pub fn delete_segments(&self, first_round: RoundId) {
        let mut state = self.state.lock();
        let obsolete = state.segments.extract_if(.., |_, it| it.last_round < first_round.0);
        let paths = Vec::from_iter(obsolete.map(|(it, _)| self.directory.join(it.to_string())));
        state.open_file.take_if(|(file, _)| paths.contains(&file.path));
        // A new segment can reuse a number, so the lock is held.
        paths.iter().for_each(|path| drop(std::fs::remove_file(path)));
    }

    /// Deletes every entry, because a new epoch reuses the log indexes.
    pub fn clear(&self) {
        self.delete_segments(RoundId(u64::MAX));
        self.state.lock().first_accepted_round = 0;
    }

    /// Returns whether every coordinator uses less than half of its share of `max_bytes`.
    pub fn has_room(&self, latest: &Replica, max_bytes: u64) -> bool {
        let (state, limit_bytes) = (self.state.lock(), compute_quota(latest, max_bytes) / 2);
        latest.catalog().coordinators().all(|it| state.count_charged_bytes(it.member) < limit_bytes)
    }

    /// Returns an upper bound on the size of the files.
    pub fn count_bytes(&self) -> u64 {
        self.state.lock().segments.values().flat_map(|it| it.charged_bytes.values()).sum()
    }

    fn append_entry(
        &self,
        state: &mut State,
        entry: &ResultBlocks,
        payload: &[u8],
        latest: &Replica,
    ) -> Result<(), FileError> {
        let period = latest.catalog().get_period();
        state.open_file.take_if(|(_, file_period)| *file_period != period);
        let (file, _) = state.open_file.get_or_insert_with(|| {
            let number = state.segments.last_key_value().map_or(0, |(number, _)| number + 1);
            state.segments.insert(number, Segment::default());
            (RecordFile::create(self.directory.join(number.to_string())), period)
        });
        let extent = file.push_record(payload);
        file.flush_records(0)?;
        let mut last = state.segments.last_entry().expect("the open file has a segment");
        last.get_mut().add_entry(entry, extent);
        Ok(())
    }
}

impl State {
    fn count_charged_bytes(&self, coordinator: MemberId) -> u64 {
        self.segments.values().filter_map(|it| it.charged_bytes.get(&coordinator)).sum()
    }

    fn find_entry(&self, key: &Hash) -> Option<(u64, Extent)> {
        self.segments.iter().rev().find_map(|(&number, it)| Some((number, *it.extents.get(key)?)))
    }
}

impl Segment {
    fn add_entry(&mut self, entry: &ResultBlocks, extent: Extent) {
        self.extents.insert(compute_entry_key(entry), extent);
        self.last_round = self.last_round.max(entry.lane.round.0);
        let size_bytes = extent.byte_range().end - extent.byte_range().start;
        *self.charged_bytes.entry(entry.coordinator).or_default() +=
            size_bytes.max(MIN_CHARGED_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::round::{Lane, LaneId, Round};
    use vfq_replica::testing::{TestRegistry, build_genesis};

    use super::*;

    #[test]
    fn has_no_room_well_before_it_refuses_the_entries_of_a_single_coordinator() {
        const MAX_BYTES: u64 = 256 << 10;
        let (registry, directory) =
            (TestRegistry::from_genesis(build_genesis(1)), tempfile::tempdir().unwrap());
        let (state, feed) = (registry.state(), FeedStore::open(directory.path().into()).unwrap());
        let coordinator = state.catalog().coordinators().next().unwrap().member;
        let store_entry = |round| {
            let entry = ResultBlocks {
                lane: LaneId { round: RoundId(round), lane: Lane::Fast },
                manifest: Hash::ZERO,
                coordinator,
                owners: Default::default(),
                root: Hash::ZERO,
            };
            let (key, replies) = (compute_entry_key(&entry), vec![vec![0; 10_000].into()]);
            let round = Round::default().into();
            let fed = EntryReplies { entry, round, salt_seed: Hash::ZERO, replies };
            feed.store_fed_entries(&[fed], state, MAX_BYTES).unwrap();
            feed.read_entry(&key).map(|_| feed.has_room(state, MAX_BYTES))
        };
        let has_room = Vec::from_iter((0..).map_while(store_entry));
        assert_eq!(has_room, [[true; 6], [false; 6]].concat());
    }
}
