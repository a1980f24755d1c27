//! Checks a period's entries against the owners' signed replies, and divides those by owner.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use vfq_certificate::{MAX_RETRACTING_ROOT_COUNT, ScanCache};
use vfq_core::attestation::{Attestation, MAX_EXCEPTION_COUNT};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, SignatureBatch, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::root::OwnerRoot;
use vfq_core::round::{ResultLeaf, ResultRoot};
use vfq_files::FileError;
use vfq_files::record_log::{Extent, scan_records};
use vfq_protocol::certification::{FedEntry, Listing, Sample, Span, compute_reply_digest};
use vfq_protocol::lane::{LanePlan, OwnerReply};
use vfq_row_proof::SegmentSummary;

use crate::entry::DecodedEntry;
use crate::files::RecordFile;
use crate::history::{History, LoggedEntry};
use crate::period::{
    ClosedPeriod, Manifest, SpanDetails, StoredListing, StoredReply, get_owner_path,
};
use crate::sampling::{MAX_CANDIDATE_COUNT, SampleBudget, compute_rank};

/// The size at which an owner's buffered replies are written.
const FLUSH_BYTES: usize = 64 << 10;

/// The position of each reply, by digest.
type Replies = BTreeMap<Hash, Extent>;
/// The roots of a span, the segments that each later one appends, and the replies.
type SpanParts = (Vec<Signed<OwnerRoot>>, Vec<Vec<SegmentSummary>>, Replies);

/// Writes the files of a [`ClosedPeriod`].
pub struct PeriodBuilder {
    pub history: History,
    directory: PathBuf,
    /// The owners that this certifier may attest.
    owners: BTreeMap<OwnerId, Mutex<RecordFile>>,
    scans: Mutex<ScanTable>,
    /// By owner and version. They may precede the history.
    pinned_roots: Mutex<BTreeMap<(OwnerId, u64), Signed<OwnerRoot>>>,
}

struct ScanTable {
    cache: ScanCache,
    /// By encoded scan, its index in `scans` and `is_covered`.
    indexes: HashMap<Bytes, u32>,
    scans: Vec<Bytes>,
    is_covered: Vec<bool>,
}

impl PeriodBuilder {
    /// `directory` must be empty.
    pub fn new(directory: PathBuf, history: History, owners: &[OwnerId]) -> Self {
        let create_file = |owner| RecordFile::create(get_owner_path(&directory, owner, "replies"));
        let owners = owners.iter().map(|&owner| (owner, Mutex::new(create_file(owner)))).collect();
        let cache = ScanCache::new(history.state.catalog().attributes());
        let scans = Mutex::new(ScanTable {
            cache,
            indexes: HashMap::new(),
            scans: Vec::new(),
            is_covered: Vec::new(),
        });
        Self { history, directory, owners, scans, pinned_roots: Mutex::default() }
    }

    /// Stores the replies of `fed` and returns `true`, if they rebuild the `logged` entry. If `fed`
    /// is reduced, an honest certifier must have checked its root.
    pub fn add_entry(&self, logged: &LoggedEntry, fed: &FedEntry) -> Result<bool, FileError> {
        let is_waived = |owner| self.history.state.is_waived(self.history.period, owner);
        let Some((plan, replies)) = rebuild_entry(logged, fed, is_waived) else { return Ok(false) };
        let scans =
            Vec::from_iter(plan.scans().iter().map(|it| self.scans.lock().add_scan(&it.scan)));
        for (reply, root) in replies {
            let Some(file) = self.owners.get(&reply.owner) else { continue };
            let leaves = plan.list_leaves(&reply);
            let with_cells =
                leaves.iter().filter(|(_, leaf)| matches!(leaf, ResultLeaf::Cells(..)));
            let positions = Vec::from_iter(with_cells.map(|&(position, _)| position));
            if positions.is_empty() {
                continue;
            }
            let state = logged.round.0.select_root_state(plan.pin());
            let owner_root = state.and_then(|state| state.get_owner(reply.owner)?.root.as_ref());
            let owner_root = owner_root.expect("the reply is signed for this root");
            let version = owner_root.body.version;
            if plan.pin().is_some() {
                self.pinned_roots.lock().insert((reply.owner, version), owner_root.clone());
            }
            let items =
                leaves.iter().map(|(at, leaf)| (*at, scans[*at as usize], encode(leaf).into()));
            let stored = encode(&StoredReply {
                digest: compute_reply_digest(&root.body, &positions),
                is_pinned: plan.pin().is_some(),
                version,
                root,
                scan_count: scans.len() as u32,
                items: items.collect(),
            });
            let mut file = file.lock();
            file.push_record(&stored);
            file.flush_records(FLUSH_BYTES)?;
        }
        Ok(true)
    }

    /// Writes the listings and the manifest. `failed` has the indexes in [`History::entries`] that
    /// [`Self::add_entry`] has not accepted.
    pub fn finish(&self, failed: &BTreeSet<usize>) -> Result<(), FileError> {
        let ScanTable { scans, is_covered, .. } = &*self.scans.lock();
        let listings = self.owners.par_iter().map(|(&owner, file)| {
            Ok::<_, FileError>((
                owner,
                self.write_listing(owner, &mut file.lock(), (scans, is_covered))?,
            ))
        });
        let History { period, epoch, log_range, state, log_root, entries, .. } = &self.history;
        let outcomes = entries.iter().enumerate();
        let outcomes =
            outcomes.map(|(at, it)| (it.entry.coordinator, it.index, failed.contains(&at)));
        let manifest = Manifest {
            listings: listings.collect::<Result<_, _>>()?,
            epoch: (state.network(), *epoch),
            scope: Attestation {
                certifier: MemberId(0),
                public_key: PublicKey([0; 32]),
                period: *period,
                log_range: log_range.clone(),
                checkpoint_size: state.tree_size(),
                checkpoint_root: *log_root,
                exceptions: list_exceptions(outcomes, MAX_EXCEPTION_COUNT),
                owners: OwnerSet::default(),
            },
        };
        ClosedPeriod::complete_directory(&self.directory, manifest, scans)
    }

    /// Returns the digest of the listing, or `None` if the owner has nothing to prove.
    fn write_listing(
        &self,
        owner: OwnerId,
        file: &mut RecordFile,
        (scans, is_covered): (&[Bytes], &[bool]),
    ) -> Result<Option<Hash>, FileError> {
        file.flush_records(0)?;
        let (mut versions, mut end) = (BTreeMap::<_, Replies>::new(), 0);
        let mut candidates = BTreeMap::new();
        scan_records(&file.path, |extent, payload| {
            let reply = decode::<StoredReply>(payload).ok();
            let Some(reply) = reply.filter(|_| extent.byte_range().start == end) else {
                return Ok(());
            };
            end = extent.byte_range().end;
            let (digest, root_key) = (reply.digest, (reply.is_pinned, reply.version));
            for (position, index, cells) in reply.list_cells() {
                if is_covered[index] {
                    versions.entry(root_key).or_default().insert(digest, extent);
                } else {
                    let rank = compute_rank(&self.history.log_root, &digest, position);
                    candidates.insert(rank, (digest, extent, root_key, index, cells.to_vec()));
                    if candidates.len() > MAX_CANDIDATE_COUNT {
                        candidates.pop_last();
                    }
                }
            }
            Ok(())
        })?;
        // An omitted reply would be attested without a proof.
        if end != file.count_bytes() {
            return Err(FileError::invalid(&file.path, format!("damaged record at offset {end}")));
        }
        let spans =
            self.divide_replies(owner, versions).into_iter().map(|(roots, appended, replies)| {
                let (replies, extents) = replies.into_iter().unzip();
                (Span { roots, replies }, SpanDetails { appended, extents })
            });
        let (spans, details): (Vec<_>, _) = spans.unzip();
        let mut budget = SampleBudget::new(self.history.state.catalog());
        let samples =
            candidates.into_values().filter_map(|(reply, extent, root_key, index, cells)| {
                let sample = Sample {
                    root: self.get_root(owner, root_key),
                    reply,
                    scan: scans[index].clone(),
                };
                let is_added = budget.add_sample(&sample.root.body, &sample.scan, &cells);
                is_added.then(|| (sample, (extent, cells.into())))
            });
        let (samples, sampled_cells): (Vec<_>, _) = samples.unzip();
        if spans.is_empty() && samples.is_empty() {
            return Ok(None);
        }
        let listing = Listing { owner, period: self.history.period, spans, samples };
        StoredListing { listing, details, samples: sampled_cells }.write(&self.directory).map(Some)
    }

    fn get_root(&self, owner: OwnerId, (is_pinned, version): (bool, u64)) -> Signed<OwnerRoot> {
        match is_pinned {
            true => self.pinned_roots.lock()[&(owner, version)].clone(),
            false => self.history.roots[&(owner, version)].root.clone(),
        }
    }

    /// Forms the spans of the replies at each version. Those at a pin, which come last, form their own.
    fn divide_replies(
        &self,
        owner: OwnerId,
        versions: BTreeMap<(bool, u64), Replies>,
    ) -> Vec<SpanParts> {
        let get_logged = |version| &self.history.roots[&(owner, version)];
        let is_retracting = |version: &u64| {
            let count_retractions =
                |version| get_logged(version).root.body.counters.retracted_count;
            count_retractions(*version) > count_retractions(version - 1)
        };
        let (mut spans, mut retracting_count) = (Vec::<SpanParts>::new(), 0);
        for ((is_pinned, version), replies) in versions {
            if let Some((roots, appended, all_replies)) = spans.last_mut().filter(|_| !is_pinned)
                && let later = (roots[roots.len() - 1].body.version + 1..=version)
                && let Some(segments) = later
                    .clone()
                    .map(|it| get_logged(it).appended.clone())
                    .collect::<Option<Vec<_>>>()
                && let count = retracting_count + later.clone().filter(is_retracting).count()
                && count <= MAX_RETRACTING_ROOT_COUNT
            {
                retracting_count = count;
                roots.extend(later.map(|version| get_logged(version).root.clone()));
                appended.extend(segments);
                all_replies.extend(replies);
            } else {
                retracting_count = 0;
                spans.push((vec![self.get_root(owner, (is_pinned, version))], Vec::new(), replies));
            }
        }
        spans
    }
}

impl ScanTable {
    fn add_scan(&mut self, scan: &Bytes) -> u32 {
        *self.indexes.entry(scan.clone()).or_insert_with(|| {
            self.scans.push(scan.clone());
            self.is_covered.push(self.cache.prepare_scan(scan).is_some());
            self.scans.len() as u32 - 1
        })
    }
}

type RebuiltEntry = (LanePlan, Vec<(OwnerReply, Signed<ResultRoot>)>);

/// Returns the replies of `fed`, if their owners have signed them at the round's roots, and either
/// their blocks have the logged root or only waived owners are missing.
fn rebuild_entry(
    LoggedEntry { entry, round, .. }: &LoggedEntry,
    fed: &FedEntry,
    is_waived: impl Fn(OwnerId) -> bool,
) -> Option<RebuiltEntry> {
    let (decoded, (state, routes)) = (DecodedEntry::new(fed)?, &**round);
    let owners = routes.find_coordinator(entry.coordinator)?.resolve_indexes(&entry.owners)?;
    let mut fed_owners = decoded.replies.iter().map(|reply| reply.owner).peekable();
    let is_match = fed.entry == *entry
        && owners.iter().all(|&it| fed_owners.next_if_eq(&it).is_some() || is_waived(it))
        && fed_owners.next().is_none()
        && (decoded.replies.len() < owners.len() || decoded.compute_root() == entry.root);
    let DecodedEntry { plan, mut replies, .. } = is_match.then_some(decoded)?;
    let root_state = state.select_root_state(plan.pin())?;
    for reply in &mut replies {
        reply.owner_root = root_state.get_root_digest(reply.owner)?;
    }
    let (signatures, roots) = plan.compute_roots(&replies, |_| usize::MAX);
    let roots = roots.into_iter().zip(signatures);
    let roots = roots.map(|(body, signature)| Some(Signed { body, signature: signature? }));
    let roots = roots.collect::<Option<Vec<_>>>()?;
    let mut batch = SignatureBatch::with_capacity(roots.len());
    for root in &roots {
        batch.add(
            root,
            state.network(),
            &state.get_owner(root.body.owner)?.enrollment.body.public_key,
        );
    }
    batch.verify().ok()?;
    Some((plan, replies.into_iter().zip(roots).collect()))
}

/// Returns at most `max_count` ranges that have every failed entry. `outcomes` has each entry's
/// coordinator, ascending log index and whether it has failed. The coordinator with the most ranges
/// loses precision first, so that one coordinator's failures do not widen another's.
fn list_exceptions(
    outcomes: impl Iterator<Item = (MemberId, u64, bool)>,
    max_count: usize,
) -> Vec<(MemberId, Range<u64>)> {
    let mut coordinators = BTreeMap::<MemberId, (Vec<Range<u64>>, bool)>::new();
    for (coordinator, index, has_failed) in outcomes {
        let (ranges, has_last_failed) = coordinators.entry(coordinator).or_default();
        match ranges.last_mut() {
            Some(last) if has_failed && *has_last_failed => last.end = index + 1,
            _ => ranges.extend(has_failed.then_some(index..index + 1)),
        }
        *has_last_failed = has_failed;
    }
    while coordinators.values().map(|(ranges, _)| ranges.len()).sum::<usize>() > max_count
        && let Some((ranges, _)) = coordinators.values_mut().max_by_key(|(ranges, _)| ranges.len())
        && ranges.len() > 1
    {
        *ranges = ranges.chunks(2).map(|pair| pair[0].start..pair[pair.len() - 1].end).collect();
    }
    let lists = coordinators.into_iter();
    lists.flat_map(|(id, (ranges, _))| ranges.into_iter().map(move |range| (id, range))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceptions_have_every_failed_entry_and_widen_only_for_the_coordinator_with_most() {
        let [first, second] = [0, 1].map(MemberId);
        let outcomes = (0..16).map(|index| match index % 2 {
            0 => (first, index, index % 4 == 0),
            _ => (second, index, [3, 5].contains(&index)),
        });
        let exact = [(first, 0..1), (first, 4..5), (first, 8..9), (first, 12..13), (second, 3..6)];
        assert_eq!(list_exceptions(outcomes.clone(), 5), exact);
        assert_eq!(list_exceptions(outcomes, 4), [(first, 0..5), (first, 8..13), (second, 3..6)]);
    }
}
