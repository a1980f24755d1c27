//! Stores the entries that coordinators send until their periods no longer need them.
//!
//! Only the roots of reduced entries are checked. A segment has each round once, for all its entries.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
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

use crate::context::divide_period;
use crate::entry::reduce_entry;
use crate::files::{RecordFile, list_numbers};

/// After it has seen a period closed, a certifier accepts its entries for the period divided by
/// this, and at least [`MIN_GRACE_TIME`], because coordinators' queues can lag behind the log.
const GRACE_TIME_DIVISOR: u64 = 10;
const MIN_GRACE_TIME: Duration = Duration::from_secs(5);
/// The least that a record counts against its coordinator's quota. It bounds the index's memory.
const MIN_CHARGED_BYTES: u64 = 1 << 10;

pub struct FeedStore {
    directory: PathBuf,
    /// Coordinators have equal shares of it.
    max_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<u64, Segment>,
    /// The file of the last segment, and the period in which it was started.
    open_file: Option<(RecordFile, PeriodNumber)>,
    /// Coordinators' entries of earlier rounds are refused.
    first_accepted_round: u64,
    /// Later values of `first_accepted_round`, each with the time from which it applies.
    grace_ends: BTreeMap<u64, Instant>,
}

#[derive(Default)]
struct Segment {
    /// By the key of an entry, its record and that of its round.
    entries: HashMap<Hash, [Extent; 2]>,
    /// By the digest of a round.
    rounds: HashMap<Hash, Extent>,
    last_round: u64,
    charged_bytes: BTreeMap<MemberId, u64>,
}

/// The records of a stored entry. Reading them takes no lock.
pub struct EntryLocation {
    path: PathBuf,
    extents: [Extent; 2],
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

impl FeedStore {
    pub fn open(directory: PathBuf, max_bytes: u64) -> Result<Self, FileError> {
        let mut state = State::default();
        for number in list_numbers(&directory) {
            let segment = state.segments.entry(number).or_default();
            scan_records(&directory.join(number.to_string()), |extent, payload| {
                decode(payload).iter().for_each(|record| segment.add_record(record, extent));
                Ok(())
            })?;
        }
        Ok(Self { directory, max_bytes, state: Mutex::new(state) })
    }

    /// Stores a coordinator's `entries` up to the first for which its share or the disk has no room.
    /// Returns for each earlier one whether it is stored. `latest` must have reached their rounds.
    pub fn store_fed_entries(&self, entries: Vec<FedEntry>, latest: &Replica) -> Vec<bool> {
        let is_waived = |owner| latest.is_waived(latest.catalog().get_period(), owner);
        let store_entry = |fed: FedEntry| {
            let mut state = self.state.lock();
            if state.find_entry(&compute_entry_key(&fed.entry)).is_some() {
                ("repeated", Some(true))
            } else if fed.entry.lane.round.0 < state.first_accepted_round {
                ("late", Some(false))
            } else if !self.fits_quota(&state, &fed, latest) {
                ("over_quota", None)
            } else if let Err(error) = self.append_entry(&mut state, fed, latest) {
                tracing::warn!(%error, "cannot store a coordinator's entry");
                ("disk_error", None)
            } else {
                ("stored", Some(true))
            }
        };
        let receipt = entries.into_iter().map_while(|fed| {
            let (outcome, is_stored) =
                reduce_entry(fed, is_waived).map_or(("invalid", Some(false)), store_entry);
            counter!("vfq_certifier_fed_entries_total", "outcome" => outcome).increment(1);
            is_stored
        });
        receipt.collect()
    }

    /// Stores a peer's valid entry, if it fits. It replaces what the coordinator has sent.
    pub fn store_rebuilt_entry(&self, fed: FedEntry, latest: &Replica) -> Result<(), FileError> {
        let mut state = self.state.lock();
        match self.fits_quota(&state, &fed, latest) {
            true => self.append_entry(&mut state, fed, latest),
            false => Ok(()),
        }
    }

    pub fn has_entry(&self, key: &Hash) -> bool {
        self.state.lock().find_entry(key).is_some()
    }

    /// Returns the entry with `key`, unless it is missing or damaged.
    pub fn read_entry(&self, key: &Hash) -> Option<FedEntry> {
        self.locate_entry(key)?.read_entry()
    }

    pub fn locate_entry(&self, key: &Hash) -> Option<EntryLocation> {
        let (number, extents) = self.state.lock().find_entry(key)?;
        Some(EntryLocation { path: self.directory.join(number.to_string()), extents })
    }

    /// Ends the feed of the closed periods whose grace time has passed. Certifiers ask each other
    /// only after that, so a coordinator cannot give their listings different entries by sending late.
    pub fn reject_closed_periods(&self, latest: &Replica, now: Instant) {
        let state = &mut *self.state.lock();
        let closed = latest.list_periods().filter(|(number, ..)| latest.is_period_closed(*number));
        if let Some((_, rounds, _)) = closed.last() {
            let grace_end = now + divide_period(latest, GRACE_TIME_DIVISOR, MIN_GRACE_TIME);
            state.grace_ends.entry(rounds.end().0.saturating_add(1)).or_insert(grace_end);
        }
        for (first_round, _) in state.grace_ends.extract_if(.., |_, end| *end <= now) {
            state.first_accepted_round = first_round.max(state.first_accepted_round);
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
        let mut state = self.state.lock();
        (state.first_accepted_round, state.grace_ends) = Default::default();
    }

    /// Returns whether every coordinator uses less than half of its share.
    pub fn has_room(&self, latest: &Replica) -> bool {
        let (state, limit_bytes) = (self.state.lock(), self.compute_quota(latest) / 2);
        latest.catalog().coordinators().all(|it| state.count_charged_bytes(it.member) < limit_bytes)
    }

    /// Returns an upper bound on the size of the files.
    pub fn count_bytes(&self) -> u64 {
        self.state.lock().segments.values().flat_map(|it| it.charged_bytes.values()).sum()
    }

    /// Returns each coordinator's share in bytes.
    fn compute_quota(&self, latest: &Replica) -> u64 {
        self.max_bytes / latest.catalog().coordinators().count().max(1) as u64
    }

    fn fits_quota(&self, state: &State, fed: &FedEntry, latest: &Replica) -> bool {
        let used_bytes = state.count_charged_bytes(fed.entry.coordinator);
        used_bytes + (fed.round.len() + fed.replies.len()) as u64 <= self.compute_quota(latest)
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
        let round = round.filter(|_| !segment.rounds.contains_key(&digest));
        for record in round.into_iter().chain([Record::Entry(entry, digest, replies)]) {
            let extent = file.push_record(&encode(&record));
            file.flush_records(0)?;
            segment.add_record(&record, extent);
        }
        Ok(())
    }
}

impl EntryLocation {
    /// Returns `None` if the entry is damaged, or has been deleted.
    pub fn read_entry(&self) -> Option<FedEntry> {
        let reader = RecordReader::open(&self.path).ok()?;
        let read_record = |extent| reader.read_record(extent, |payload| decode(payload).ok()).ok();
        match self.extents.map(read_record) {
            [Some(Record::Entry(entry, _, replies)), Some(Record::Round(_, round, _))] => {
                Some(FedEntry { entry, round, replies })
            }
            _ => None,
        }
    }
}

impl State {
    fn count_charged_bytes(&self, coordinator: MemberId) -> u64 {
        self.segments.values().filter_map(|it| it.charged_bytes.get(&coordinator)).sum()
    }

    fn find_entry(&self, key: &Hash) -> Option<(u64, [Extent; 2])> {
        self.segments.iter().rev().find_map(|(&number, it)| Some((number, *it.entries.get(key)?)))
    }
}

impl Segment {
    fn add_record(&mut self, record: &Record, extent: Extent) {
        let coordinator = match record {
            Record::Round(digest, _, coordinator) => {
                self.rounds.insert(*digest, extent);
                *coordinator
            }
            Record::Entry(entry, digest, _) => {
                self.last_round = self.last_round.max(entry.lane.round.0);
                if let Some(&round_extent) = self.rounds.get(digest) {
                    self.entries.insert(compute_entry_key(entry), [extent, round_extent]);
                }
                entry.coordinator
            }
        };
        let size_bytes = extent.byte_range().end - extent.byte_range().start;
        *self.charged_bytes.entry(coordinator).or_default() += size_bytes.max(MIN_CHARGED_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_core::round::{Lane, LaneId, Round};
    use vfq_replica::testing::{TestRegistry, build_genesis};

    use super::*;
    use crate::entry::tests::build_entry;

    #[test]
    fn has_no_room_well_before_it_refuses_the_entries_of_a_single_coordinator() {
        const MAX_BYTES: u64 = 256 << 10;
        let (registry, directory) =
            (TestRegistry::from_genesis(build_genesis(1)), tempfile::tempdir().unwrap());
        let (state, feed) =
            (registry.state(), FeedStore::open(directory.path().into(), MAX_BYTES).unwrap());
        let store_entry = |round| {
            let fed = build_entry(round, b"scan", &[0; 3_300]);
            let key = compute_entry_key(&fed.entry);
            let receipt = feed.store_fed_entries(vec![fed], state);
            assert_eq!(receipt, Vec::from_iter(feed.read_entry(&key).map(|_| true)));
            receipt.first().map(|_| feed.has_room(state))
        };
        let has_room = Vec::from_iter((0..).map_while(store_entry));
        assert_eq!(has_room, [[true; 6], [false; 6]].concat());
    }

    #[test]
    fn stores_entries_of_a_closed_period_for_the_grace_time_and_then_refuses_them() {
        let mut genesis = build_genesis(1);
        genesis.limits.period_ms = 10_000;
        let mut registry = TestRegistry::from_genesis(genesis);
        (4..7).for_each(|id| registry.enroll_test_certifier(MemberId(id), false));
        let lane = LaneId { round: registry.log_round(&Round::default()).0, lane: Lane::Fast };
        let blocks = registry.sign_blocks(lane, MemberId(2), [OwnerId(0)], Hash::ZERO);
        registry.log_blocks(blocks).unwrap();
        registry.advance_clock(30_000);
        let (directory, start_time) = (tempfile::tempdir().unwrap(), Instant::now());
        let feed = FeedStore::open(directory.path().into(), u64::MAX).unwrap();
        let store_entry = |cell, elapsed| {
            feed.reject_closed_periods(registry.state(), start_time + elapsed);
            let fed = build_entry(lane.round.0, b"scan", &[cell]);
            feed.store_fed_entries(vec![fed], registry.state())
        };
        assert_eq!(store_entry(0, Duration::ZERO), [true]);
        assert_eq!(store_entry(1, MIN_GRACE_TIME / 2), [true]);
        assert_eq!(store_entry(2, MIN_GRACE_TIME), [false]);
        assert_eq!(store_entry(1, MIN_GRACE_TIME), [true]);
    }

    #[test]
    fn stores_a_round_once_and_reads_its_entries_after_a_restart() {
        let (registry, directory) =
            (TestRegistry::from_genesis(build_genesis(1)), tempfile::tempdir().unwrap());
        let open_feed = || FeedStore::open(directory.path().into(), u64::MAX).unwrap();
        let entries = [0, 1, 2].map(|cell| build_entry(7, &[0; 50_000], &[cell]));
        assert_eq!(open_feed().store_fed_entries(entries.to_vec(), registry.state()), [true; 3]);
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
