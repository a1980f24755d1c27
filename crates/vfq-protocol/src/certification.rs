//! The messages of certifiers. `docs/certifiers.md` gives their sequence.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::attestation::PeriodNumber;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, NetworkId, OwnerId};
use vfq_core::keys::{PublicKey, Signable, Signature, Signed};
use vfq_core::merkle::MultiproofLayout;
use vfq_core::root::OwnerRoot;
use vfq_core::round::{ResultBlocks, ResultLeaf, ResultRoot, Round, RoundId, hash_encoded_scan};

use vfq_core::sync::Nonce;

use crate::rounds::MAX_LANE_SCANS;

/// The size of [`CertifierResponse::Replies`] at which a certifier adds no further reply.
pub const REPLY_PAGE_BYTES: usize = 256 << 10;
/// The most bytes of one owner's encoded certificates for one period.
pub const MAX_UPLOAD_BYTES: u32 = 256 << 20;
/// The most [`Listing::samples`].
pub const MAX_SAMPLE_COUNT: usize = 6;
/// The most [`CertifierStatus::due_periods`].
pub const MAX_DUE_PERIODS: usize = 16;
/// The most digests in [`OwnerOperation::GetReplies`].
pub const MAX_REQUESTED_REPLIES: usize = 4_096;
/// The most rounds, and the most tree sizes, in an [`AttestationRequest`].
pub const MAX_ATTESTED_ROUNDS: usize = 256;

/// An operation that a certifier performs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CertifierRequest {
    /// From a coordinator, before it submits these entries. The result is
    /// [`CertifierResponse::FeedReceipt`].
    Feed(Vec<FedEntry>),
    /// From one of the owner's coordinators.
    Owner(Box<Signed<OwnerRequest>>),
    /// From another certifier, in an encoding of `vfq-certifier`.
    Peer(Bytes),
    /// From an analyst. The result is `Response::Done`, or after the file's last part
    /// [`CertifierResponse::SummarySignature`].
    Summarize(FilePart),
}

/// The largest file that a certifier summarizes.
pub const MAX_SUMMARIZED_BYTES: u64 = 512 << 20;

/// The next bytes of the answer file that a connection uploads.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FilePart {
    /// The position of `bytes`. With 0, they replace an incomplete upload.
    pub offset: u64,
    /// The size of the file.
    pub total_bytes: u64,
    /// The content.
    pub bytes: Bytes,
    /// The masking of the summary, unless the file requires more.
    pub min_cell_count: Option<u64>,
}

/// All that rebuilds one entry. A coordinator encodes the large parts once for all certifiers, which
/// store them without decoding.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FedEntry {
    /// The entry.
    pub entry: ResultBlocks,
    /// Its encoded [`Round`], without the requests.
    pub round: Bytes,
    /// The encoded [`EntryReplies`].
    pub replies: Bytes,
}

/// The secret from which the blocks' salts derive, and each owner with its reply, ascending.
pub type EntryReplies<T> = (Hash, Vec<(OwnerId, T)>);

/// An owner's request to one of its certifiers. Repeating it is harmless.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerRequest {
    /// The owner, whose current key signs the request.
    pub owner: OwnerId,
    /// What to do.
    pub operation: OwnerOperation,
}

/// The content of an [`OwnerRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerOperation {
    /// The result is [`CertifierResponse::Status`].
    GetStatus(Nonce),
    /// The result is [`CertifierResponse::Listing`].
    GetListing(PeriodNumber),
    /// The result is [`CertifierResponse::Replies`], for the first of these listed digests.
    GetReplies(PeriodNumber, Vec<Hash>),
    /// A part of the encoded `Vec<Bytes>` with a certificate for each of [`Listing::spans`], and
    /// then the argument of a row proof for each of its samples. The
    /// result is [`CertifierResponse::UploadOffset`]. The certifier verifies them after the last
    /// part, and its status lists the period again if they fail or are lost.
    Upload {
        /// The period.
        period: PeriodNumber,
        /// The result of [`Listing::compute_content_digest`].
        listing: Hash,
        /// The part.
        part: UploadPart,
    },
}

/// Consecutive bytes of an owner's certificates for one listing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadPart {
    /// Identifies the content of all parts, so that an upload resumes through either coordinator.
    pub upload_id: Nonce,
    /// The position of `bytes`. The certifier ignores them unless it has exactly the earlier ones.
    pub offset: u32,
    /// The size of all parts, at most [`MAX_UPLOAD_BYTES`].
    pub total_bytes: u32,
    /// The content. An empty part only asks for the offset.
    pub bytes: Bytes,
}

/// A certifier's response. Coordinators relay it, so the owner must check each signature.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CertifierResponse {
    /// The periods that an owner must prove.
    Status(Signed<CertifierStatus>),
    /// What it must prove for one of them. The status has its digest.
    Listing(Listing),
    /// At least one reply, in the order of the request.
    Replies(Vec<SignedReply>),
    /// To another certifier, in an encoding of `vfq-certifier`.
    Peer(Bytes),
    /// To an analyst: the signature of the uploaded file's summary.
    SummarySignature(Signature),
    /// The number of bytes of an upload that have arrived.
    UploadOffset(u32),
    /// For each of the first fed entries, whether the certifier has stored it, or refuses it for
    /// good. It has no room for the next one, so the coordinator must send the others again.
    FeedReceipt(Vec<bool>),
}

/// One certifier's view of an owner's obligations.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifierStatus {
    /// The owner.
    pub owner: OwnerId,
    /// The nonce of the request, so that a coordinator cannot replay an old status.
    pub nonce: Nonce,
    /// The oldest closed periods for which this certifier awaits an upload, ascending, each with
    /// the result of [`Listing::compute_content_digest`].
    pub due_periods: Vec<(PeriodNumber, Hash)>,
}

/// The results that one certifier requires an owner to prove for one period.
///
/// Certifiers that have rebuilt the same entries have equal listings, so one proof serves all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The owner.
    pub owner: OwnerId,
    /// The period.
    pub period: PeriodNumber,
    /// Each span has one statement and one certificate.
    pub spans: Vec<Span>,
    /// Random results that certificates do not cover. Each needs a row proof.
    pub samples: Vec<Sample>,
}

/// One result of an owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The owner's root.
    pub root: Signed<OwnerRoot>,
    /// The result of [`compute_reply_digest`] for the reply that has the result.
    pub reply: Hash,
    /// The encoded [`RowScan`](vfq_core::row_scan::RowScan).
    pub scan: Bytes,
}

/// Roots of consecutive versions, of which only the first may retract or clear rows, and the
/// replies at those roots. The first and the last root have a reply.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The roots, ascending.
    pub roots: Vec<Signed<OwnerRoot>>,
    /// The result of [`compute_reply_digest`] for each reply, ascending.
    pub replies: Vec<Hash>,
}

/// An owner's reply to one lane, with all that its signature covers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedReply {
    /// The result root, which names the owner's root.
    pub root: Signed<ResultRoot>,
    /// The number of scans in the lane.
    pub scan_count: u32,
    /// One for each scan that asked the owner, by ascending position.
    pub items: Vec<ReplyItem>,
}

/// One result of a [`SignedReply`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyItem {
    /// The index of the leaf.
    pub position: u32,
    /// An encoded [`RowScan`](vfq_core::row_scan::RowScan), not compressed.
    pub scan: Bytes,
    /// An encoded [`ResultLeaf`].
    pub leaf: Bytes,
}

/// Asks for the logged attestations whose `log_range` has one of `rounds`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestationRequest {
    /// The rounds.
    pub rounds: Vec<RoundId>,
    /// The sizes of the caller's checkpoints, which the response must extend.
    pub known_sizes: Vec<u64>,
}

/// Identifies the reply with `root` that has cells at `positions`, ascending. A coordinator can
/// replace cells with their hash, so one signed root can belong to several replies.
pub fn compute_reply_digest(root: &ResultRoot, positions: &[u32]) -> Hash {
    hash_value("vfq/certified-reply/v1", &(root, positions))
}

impl FedEntry {
    /// Encodes `round` and `replies`.
    pub fn new(entry: ResultBlocks, round: &Round, replies: &EntryReplies<&Bytes>) -> Self {
        let round = Round { lanes: round.lanes.clone(), pin: round.pin, requests: Vec::new() };
        Self { entry, round: encode(&round).into(), replies: encode(replies).into() }
    }

    /// Returns `None` if the replies are malformed, or their owners are not strictly ascending.
    pub fn decode_replies(&self) -> Option<EntryReplies<&[u8]>> {
        let (salt_seed, replies): EntryReplies<_> = decode(&self.replies).ok()?;
        replies.is_sorted_by(|left, right| left.0 < right.0).then_some((salt_seed, replies))
    }
}

impl Listing {
    /// Iterates over the digests of the spans' and the samples' replies.
    pub fn list_replies(&self) -> impl Iterator<Item = &Hash> {
        let spans = self.spans.iter().flat_map(|span| &span.replies);
        spans.chain(self.samples.iter().map(|sample| &sample.reply))
    }

    /// Returns a digest that is equal for the listings of different certifiers.
    pub fn compute_content_digest(&self) -> Hash {
        hash_value("vfq/listing-content/v1", self)
    }
}

impl SignedReply {
    /// Iterates over the position, the encoded scan and the cells of each result that has cells.
    pub fn list_cells(&self) -> impl Iterator<Item = (u32, &Bytes, &[u8])> {
        self.items.iter().filter_map(|item| match decode(&item.leaf) {
            Ok(ResultLeaf::Cells(_, cells)) => Some((item.position, &item.scan, cells)),
            _ => None,
        })
    }

    /// Returns the digest by which a [`Span`] lists the reply.
    pub fn compute_digest(&self) -> Hash {
        let positions = Vec::from_iter(self.list_cells().map(|(position, ..)| position));
        compute_reply_digest(&self.root.body, &positions)
    }

    /// Returns whether the holder of `key` has signed these items.
    pub fn is_signed_by(&self, network: NetworkId, key: &PublicKey) -> bool {
        self.compute_tree_root() == Some(self.root.body.tree_root)
            && self.root.verify(network, key).is_ok()
    }

    fn compute_tree_root(&self) -> Option<Hash> {
        let is_ascending = self.items.is_sorted_by(|left, right| left.position < right.position);
        let scan_count =
            Some(self.scan_count).filter(|&it| is_ascending && it <= MAX_LANE_SCANS)?;
        let mut hashes = vec![Hash::ZERO; scan_count as usize];
        for ReplyItem { position, scan, leaf } in &self.items {
            let leaf: ResultLeaf = decode(leaf).ok()?;
            *hashes.get_mut(*position as usize)? =
                leaf.compute_hash(&hash_encoded_scan(scan), &self.root.body.owner_root);
        }
        Some(MultiproofLayout::complete(scan_count)?.build_tree(hashes).ok()?.root())
    }
}

impl Signable for OwnerRequest {
    const DOMAIN: &'static str = "vfq/certifier-request/v1";
}

impl Signable for CertifierStatus {
    const DOMAIN: &'static str = "vfq/certifier-status/v1";
}

/// An [`OwnerRequest`] with the certifier to which a coordinator relays it.
pub type RelayedRequest = (MemberId, Signed<OwnerRequest>);
