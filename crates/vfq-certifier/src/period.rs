//! The files of a closed period, and the verification of an owner's certificates against them.
//!
//! Each owner has its own files, so an overdue owner keeps only those on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_certificate::{PreparedScan, ScanCache, SpanRows, VerifyError, verify_certificate};
use vfq_core::attestation::{Attestation, PeriodNumber};
use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::round::{ResultLeaf, ResultRoot};
use vfq_core::state::Catalog;
use vfq_files::record_log::{Extent, RecordReader};
use vfq_files::{FileError, FileFormat};
use vfq_protocol::certification::{Listing, REPLY_PAGE_BYTES, ReplyItem, SignedReply};
use vfq_row_proof::SegmentSummary;

use crate::files::write_at;
use crate::sampling::is_sample_proved;
use crate::uploads::Uploads;

const FORMAT: FileFormat = FileFormat { magic: b"vfq-period", version: 1 };
const MANIFEST_FILE: &str = "manifest";
const SCANS_FILE: &str = "scans";

pub struct ClosedPeriod {
    pub directory: PathBuf,
    pub manifest: Manifest,
    pub uploads: Mutex<Uploads>,
    /// The owners with a listing whose files are deleted.
    deleted_owners: Mutex<BTreeSet<OwnerId>>,
    /// Loaded on demand.
    pub scans: Mutex<Option<Arc<Scans>>>,
}

/// Each distinct scan of a period, and its plan if certificates cover it.
pub type Scans = Vec<(Bytes, Option<Arc<PreparedScan>>)>;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The network and the epoch of the log from which the period derives.
    pub epoch: (NetworkId, u32),
    /// Every attestation of the period, without its certifier and its owners.
    pub scope: Attestation,
    /// Each owner that may be attested, with its listing's digest if it has anything to prove.
    pub listings: BTreeMap<OwnerId, Option<Hash>>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredListing {
    pub listing: Listing,
    /// One for each span.
    pub details: Vec<SpanDetails>,
    /// For each sample, the position of its [`StoredReply`] and its cells.
    pub samples: Vec<(Extent, Bytes)>,
}

#[derive(Serialize, Deserialize)]
pub struct SpanDetails {
    /// One for each root but the first.
    pub appended: Vec<Vec<SegmentSummary>>,
    /// For each reply, the position of its [`StoredReply`].
    pub extents: Vec<Extent>,
}

/// A [`SignedReply`] that names its scans by their indexes in [`Scans`].
#[derive(Serialize, Deserialize)]
pub struct StoredReply {
    pub digest: Hash,
    /// Whether the round names a pin.
    pub is_pinned: bool,
    /// The version of the owner's root.
    pub version: u64,
    pub root: Signed<ResultRoot>,
    pub scan_count: u32,
    /// The position, the scan's index and the encoded leaf.
    pub items: Vec<(u32, u32, Bytes)>,
}

#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error(transparent)]
    Certificate(#[from] VerifyError),
    #[error("the row proof of a sampled result does not prove its signed cells")]
    UnprovedSample,
}

impl StoredReply {
    /// Iterates over the position, the scan's index and the cells of each result that has cells.
    pub fn list_cells(&self) -> impl Iterator<Item = (u32, usize, &[u8])> {
        self.items.iter().filter_map(|(position, index, leaf)| match decode(leaf) {
            Ok(ResultLeaf::Cells(_, cells)) => Some((*position, *index as usize, cells)),
            _ => None,
        })
    }
}

pub fn get_owner_path(directory: &Path, owner: OwnerId, extension: &str) -> PathBuf {
    directory.join(format!("{owner}.{extension}"))
}

impl StoredListing {
    /// Returns the listing's digest.
    pub fn write(&self, directory: &Path) -> Result<Hash, FileError> {
        write_at(
            &get_owner_path(directory, self.listing.owner, "listing"),
            0,
            &FORMAT.encode(self),
        )?;
        Ok(self.listing.compute_content_digest())
    }
}

impl ClosedPeriod {
    /// Completes a `directory` that has the owners' files.
    pub fn complete_directory(
        directory: &Path,
        manifest: Manifest,
        scans: &[Bytes],
    ) -> Result<(), FileError> {
        write_at(&directory.join(SCANS_FILE), 0, &FORMAT.encode(&scans))?;
        write_at(&directory.join(MANIFEST_FILE), 0, &FORMAT.encode(&manifest)).map(drop)
    }

    /// Deletes any uploads, which owners repeat.
    pub fn open(directory: &Path) -> Result<Self, FileError> {
        let manifest: Manifest = FORMAT.read(&directory.join(MANIFEST_FILE))?;
        let deleted_owners = manifest.listings.iter().filter_map(|(&owner, digest)| {
            let path = get_owner_path(directory, owner, "listing");
            (digest.is_some() && !path.exists()).then_some(owner)
        });
        let paths =
            fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
        let uploads = paths.filter(|path| path.extension().is_some_and(|it| it == "upload"));
        uploads.for_each(|path| drop(fs::remove_file(path)));
        Ok(Self {
            directory: directory.into(),
            deleted_owners: Mutex::new(deleted_owners.collect()),
            manifest,
            uploads: Mutex::default(),
            scans: Mutex::default(),
        })
    }

    pub fn number(&self) -> PeriodNumber {
        self.manifest.scope.period
    }

    pub fn get_listing_digest(&self, owner: OwnerId) -> Option<Hash> {
        *self.manifest.listings.get(&owner)?
    }

    /// Returns whether `owner` has nothing to prove, or its files are present.
    pub fn can_attest(&self, owner: OwnerId) -> bool {
        self.manifest.listings.contains_key(&owner) && !self.deleted_owners.lock().contains(&owner)
    }

    /// Deletes the listing and the replies of `owner`.
    pub fn delete_owner(&self, owner: OwnerId) {
        self.deleted_owners.lock().extend(self.get_listing_digest(owner).map(|_| owner));
        for extension in ["listing", "replies"] {
            let _ = fs::remove_file(get_owner_path(&self.directory, owner, extension));
        }
    }

    /// Deletes the files of `owner` after an `error` in them, so that the period is rebuilt if they
    /// are needed. Those of the other owners stay, because a rebuild may be impossible.
    pub fn handle_damage(&self, owner: OwnerId, error: &FileError) {
        if self.can_attest(owner) {
            tracing::warn!(period = self.number(), %owner, %error, "the owner's files are damaged");
            self.delete_owner(owner);
        }
    }

    pub fn read_listing(&self, owner: OwnerId) -> Result<StoredListing, FileError> {
        let path = get_owner_path(&self.directory, owner, "listing");
        let stored: StoredListing = FORMAT.read(&path)?;
        if Some(stored.listing.compute_content_digest()) != self.get_listing_digest(owner) {
            return Err(FileError::invalid(&path, "the manifest has another listing"));
        }
        Ok(stored)
    }

    /// Returns one page of the replies with `digests`. It ends at the first one that is not listed.
    pub fn read_replies(
        &self,
        owner: OwnerId,
        digests: &[Hash],
        catalog: &Catalog,
    ) -> Result<Vec<SignedReply>, FileError> {
        let (StoredListing { listing, details, samples }, scans) =
            (self.read_listing(owner)?, self.load_scans(catalog)?);
        let reader = RecordReader::open(&get_owner_path(&self.directory, owner, "replies"))?;
        let (mut replies, mut size_bytes) = (Vec::new(), 0);
        for digest in digests {
            let mut spans = listing.spans.iter().zip(&details);
            let extent = spans
                .find_map(|(span, it)| Some(it.extents[span.replies.binary_search(digest).ok()?]));
            let mut sampled = listing.samples.iter().zip(&samples);
            let extent = extent.or_else(|| Some(sampled.find(|(it, _)| it.reply == *digest)?.1.0));
            let Some(extent) = extent.filter(|_| size_bytes < REPLY_PAGE_BYTES) else { break };
            let StoredReply { root, scan_count, items, .. } = read_reply(&reader, extent, digest)?;
            let items = Vec::from_iter(items.into_iter().map(|(position, index, leaf)| {
                ReplyItem { position, scan: scans[index as usize].0.clone(), leaf }
            }));
            size_bytes += size_of_val(&root)
                + items.iter().map(|it| it.scan.len() + it.leaf.len()).sum::<usize>();
            replies.push(SignedReply { root, scan_count, items });
        }
        Ok(replies)
    }

    /// Verifies the encoded certificates in `upload`. The outer error concerns the period's files.
    pub fn verify_upload(
        &self,
        owner: OwnerId,
        upload: &[u8],
        catalog: &Catalog,
    ) -> Result<Result<(), UploadError>, FileError> {
        let (StoredListing { listing, details, samples }, scans) =
            (self.read_listing(owner)?, self.load_scans(catalog)?);
        let reader = RecordReader::open(&get_owner_path(&self.directory, owner, "replies"))?;
        let certificates = decode::<Vec<&[u8]>>(upload).unwrap_or_default();
        if certificates.len() != listing.spans.len() + samples.len() {
            return Ok(Err(VerifyError::Malformed.into()));
        }
        let mut proofs =
            listing.samples.iter().zip(&samples).zip(&certificates[listing.spans.len()..]);
        if !proofs
            .all(|((sample, (_, cells)), proof)| is_sample_proved(sample, cells, proof, catalog))
        {
            return Ok(Err(UploadError::UnprovedSample));
        }
        for ((span, details), certificate) in listing.spans.iter().zip(details).zip(certificates) {
            let Some(mut rows) = SpanRows::new(catalog.network(), &span.roots[0].body) else {
                return Ok(Err(VerifyError::Malformed.into()));
            };
            let later_roots = span.roots[1..].iter().zip(&details.appended);
            later_roots.for_each(|(root, appended)| rows.push_root(&root.body, appended));
            let replies = span.replies.iter().zip(details.extents);
            let replies = replies.map(|(digest, extent)| read_reply(&reader, extent, digest));
            let replies = replies.collect::<Result<Vec<_>, _>>()?;
            let results = replies.iter().flat_map(|reply| {
                reply.list_cells().filter_map(|(_, index, cells)| {
                    Some((reply.root.body.owner_root, scans[index].1.as_ref()?, cells))
                })
            });
            let statement = rows.build_statement(self.number(), results).map_err(VerifyError::from);
            if let Err(error) = statement.and_then(|it| verify_certificate(&it, certificate)) {
                return Ok(Err(error.into()));
            }
        }
        Ok(Ok(()))
    }

    fn load_scans(&self, catalog: &Catalog) -> Result<Arc<Scans>, FileError> {
        let mut loaded = self.scans.lock();
        if let Some(scans) = &*loaded {
            return Ok(scans.clone());
        }
        let encoded: Vec<Bytes> = FORMAT.read(&self.directory.join(SCANS_FILE))?;
        let mut cache = ScanCache::new(catalog.attributes());
        let scans = encoded.iter().map(|scan| (scan.clone(), cache.prepare_scan(scan)));
        Ok(loaded.insert(Arc::new(scans.collect())).clone())
    }
}

fn read_reply(
    reader: &RecordReader,
    extent: Extent,
    digest: &Hash,
) -> Result<StoredReply, FileError> {
    reader.read_record(extent, |bytes| {
        decode(bytes).ok().filter(|it: &StoredReply| it.digest == *digest)
    })
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::MemberId;
    use vfq_replica::testing::{TestRegistry, build_genesis};

    use super::*;

    #[test]
    fn damage_costs_only_the_files_of_one_owner_also_after_a_restart() {
        let (registry, directory) =
            (TestRegistry::from_genesis(build_genesis(2)), tempfile::tempdir().unwrap());
        let (path, owners) = (directory.path(), [0, 1].map(OwnerId));
        let listings = owners.map(|owner| {
            let listing = Listing { owner, period: 0, spans: Vec::new(), samples: Vec::new() };
            let stored = StoredListing { listing, details: Vec::new(), samples: Vec::new() };
            (owner, Some(stored.write(path).unwrap()))
        });
        let manifest = Manifest {
            epoch: (registry.state().network(), 0),
            scope: TestRegistry::build_test_attestation(registry.log(), MemberId(0)),
            listings: listings.into(),
        };
        ClosedPeriod::complete_directory(path, manifest, &[]).unwrap();
        fs::write(get_owner_path(path, owners[0], "listing"), "damaged").unwrap();
        let period = ClosedPeriod::open(path).unwrap();
        period.handle_damage(owners[0], &period.read_listing(owners[0]).err().unwrap());
        for period in [period, ClosedPeriod::open(path).unwrap()] {
            assert_eq!(owners.map(|owner| period.can_attest(owner)), [false, true]);
            assert_eq!(period.read_listing(owners[1]).unwrap().listing.owner, owners[1]);
        }
    }
}
