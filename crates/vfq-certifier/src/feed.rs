//! Stores the entries that coordinators send until their periods no longer need them.
//!
//! Only the roots of reduced entries are checked. A segment has each round once, for all its entries.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use metrics::counter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::attestation::PeriodNumber;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::MemberId;
use vfq_core::round::{ResultBlocks, RoundId};
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader, scan_records};
use vfq_protocol::certification::FedEntry;
use vfq_replica::Replica;

use crate::entry::reduce_entry;
use crate::files::{RecordFile, list_numbers};

/// The time after the first checkpoint in which coordinators reconnect and send their backlog.
const WARM_UP_TIME: Duration = Duration::from_secs(3);
/// The least that a record counts against its coordinator's quota. It bounds the index's memory.
const MIN_CHARGED_BYTES: u64 = 1 << 10;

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
    /// By the key of an entry, or the digest of a round.
    extents: HashMap<Hash, Extent>,
    last_round: u64,
    charged_bytes: BTreeMap<MemberId, u64>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// The digest and the value of a [`FedEntry::round`], and its first sender.
    Round(Hash, Bytes, MemberId),
    /// A [`FedEntry`] with the digest of its round.
    Entry(ResultBlocks, Hash, Bytes),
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
                decode(payload).iter().for_each(|record| segment.add_record(record, extent));
                Ok(())
            })?;
        }
        Ok(Self { directory, first_checkpoint_time: OnceLock::new(), state: Mutex::new(state) })
    }

    /// Stores a coordinator's new `entries`, as far as they fit its share of `max_bytes`. `latest`
    /// must have reached their rounds.
    pub fn store_fed_entries(
        &self,
        entries: Vec<FedEntry>,
        latest: &Replica,
        max_bytes: u64,
    ) -> Result<(), FileError> {
        let quota_bytes = compute_quota(latest, max_bytes);
        let is_waived = |owner| latest.is_waived(latest.catalog().get_period(), owner);
        let store_entry = |fed: FedEntry| {
            let mut state = self.state.lock();
            let used_bytes = state.count_charged_bytes(fed.entry.coordinator);
            if used_bytes + (fed.round.len() + fed.replies.len()) as u64 > quota_bytes {
                Ok("over_quota")
            } else if fed.entry.lane.round.0 < state.first_accepted_round {
                Ok("late")
            } else if state.find_entry(&compute_entry_key(&fed.entry)).is_some() {
                Ok("repeated")
            } else {
                self.append_entry(&mut state, fed, latest).map(|()| "stored")
            }
        };
        for fed in entries {
            let outcome = reduce_entry(fed, is_waived).map_or(Ok("invalid"), store_entry)?;
            counter!("vfq_certifier_fed_entries_total", "outcome" => outcome).increment(1);
        }
        Ok(())
    }

    /// Stores a peer's valid entry. It replaces what the coordinator has sent.
    pub fn store_rebuilt_entry(&self, fed: FedEntry, latest: &Replica) -> Result<(), FileError> {
        self.append_entry(&mut self.state.lock(), fed, latest)
    }

    /// Returns the entry with `key`, unless it is missing or damaged.
    pub fn read_entry(&self, key: &Hash) -> Option<FedEntry> {
        let (number, extent) = self.state.lock().find_entry(key)?;
        let reader = RecordReader::open(&self.directory.join(number.to_string())).ok()?;
        let read_record = |extent| reader.read_record(extent, |payload| decode(payload).ok()).ok();
        let Record::Entry(entry, digest, replies) = read_record(extent)? else { return None };
        let extent = *self.state.lock().segments.get(&number)?.extents.get(&digest)?;
        let Record::Round(_, round, _) = read_record(extent)? else { return None };
        Some(FedEntry { entry, round, replies })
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
        self.delete_segments(RoundId::MAX);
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
        FedEntry { entry, round, replies }: FedEntry,
        latest: &Replica,
    ) -> Result<(), FileError> {
        let period = latest.catalog().get_period();
        state.open_file.take_if(|(_, file_period)| *file_period != period);
        let (file, _) = state.open_file.get_or_insert_with(|| {
            let number = state.segments.last_key_value().map_or(0, |(number, _)| number + 1);
            state.segments.insert(number, Segment::default());
            (RecordFile::create(self.directory.join(number.to_string())).without_cache(), period)
        });
        let segment = state.segments.values_mut().next_back().expect("the open file has a segment");
        let digest = hash_value("vfq/fed-round/v1", &round);
        let round = Some(Record::Round(digest, round, entry.coordinator));
        let round = round.filter(|_| !segment.extents.contains_key(&digest));
        for record in round.into_iter().chain([Record::Entry(entry, digest, replies)]) {
            let extent = file.push_record(&encode(&record));
            file.flush_records(0)?;
            segment.add_record(&record, extent);
        }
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
    fn add_record(&mut self, record: &Record, extent: Extent) {
        let (key, coordinator) = match record {
            Record::Round(digest, _, coordinator) => (*digest, *coordinator),
            Record::Entry(entry, ..) => {
                self.last_round = self.last_round.max(entry.lane.round.0);
                (compute_entry_key(entry), entry.coordinator)
            }
        };
        self.extents.insert(key, extent);
        let size_bytes = extent.byte_range().end - extent.byte_range().start;
        *self.charged_bytes.entry(coordinator).or_default() += size_bytes.max(MIN_CHARGED_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use vfq_replica::testing::{TestRegistry, build_genesis};

    use super::*;
    use crate::entry::tests::build_entry;

    #[test]
    fn has_no_room_well_before_it_refuses_the_entries_of_a_single_coordinator() {
        const MAX_BYTES: u64 = 256 << 10;
        let (registry, directory) =
            (TestRegistry::from_genesis(build_genesis(1)), tempfile::tempdir().unwrap());
        let (state, feed) = (registry.state(), FeedStore::open(directory.path().into()).unwrap());
        let store_entry = |round| {
            let fed = build_entry(round, b"scan", &[0; 3_300]);
            let key = compute_entry_key(&fed.entry);
            feed.store_fed_entries(vec![fed], state, MAX_BYTES).unwrap();
            feed.read_entry(&key).map(|_| feed.has_room(state, MAX_BYTES))
        };
        let has_room = Vec::from_iter((0..).map_while(store_entry));
        assert_eq!(has_room, [[true; 6], [false; 6]].concat());
    }

    #[test]
    fn stores_a_round_once_and_reads_its_entries_after_a_restart() {
        let (registry, directory) =
            (TestRegistry::from_genesis(build_genesis(1)), tempfile::tempdir().unwrap());
        let open_feed = || FeedStore::open(directory.path().into()).unwrap();
        let entries = [0, 1, 2].map(|cell| build_entry(7, &[0; 50_000], &[cell]));
        open_feed().store_fed_entries(entries.to_vec(), registry.state(), u64::MAX).unwrap();
        let feed = open_feed();
        assert!(feed.count_bytes() < 60_000);
        for fed in entries {
            assert_eq!(
                encode(&feed.read_entry(&compute_entry_key(&fed.entry))),
                encode(&Some(fed))
            );
        }
    }
}
