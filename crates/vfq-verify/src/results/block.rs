//! The results of one block, each with the outcome of the check of its tag.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Block, LoggedBlocks, PairKey, Refusal, ResultTag, ScanResult, TagSubject, TaggedBlock,
    compute_context,
};

use super::{OpenedResult, RoundError, ScanLocation, VerifiedRound};
use crate::{VerifiedCheckpoint, VerifiedState};

/// The results of one entry's owners for one scan.
#[derive(Debug)]
pub struct CheckedBlock {
    round: VerifiedRound,
    location: ScanLocation,
    body: Bytes,
    /// By ascending owner.
    items: Vec<Item>,
    /// Has a value once the log is known to commit to `body`.
    pub(super) entry: Option<Arc<LoggedEntry>>,
}

#[derive(Debug)]
struct Item {
    owner: OwnerId,
    /// What the body has, before the tag is considered.
    content: ResultStatus,
    is_authentic: bool,
    /// The cells in the body.
    range: Range<usize>,
}

/// An entry of a round, with a checkpoint that includes it and extends the round's.
#[derive(Debug)]
#[non_exhaustive]
pub struct LoggedEntry {
    /// The round.
    pub round: VerifiedRound,
    /// The digest of the request for which the entry was received.
    pub request: Hash,
    /// The entry.
    pub logged: LoggedBlocks,
    /// Its log index.
    pub index: u64,
    /// The checkpoint.
    pub checkpoint: VerifiedCheckpoint,
    pub(crate) inclusion_proof: Vec<Hash>,
    pub(crate) content: EntryContent,
}

/// What a request has received of an entry's tree.
#[derive(Debug, Clone, Default)]
pub(crate) struct EntryContent {
    /// Each block with its position and the owners of its items, by ascending position.
    pub blocks: Vec<(u32, OwnerSet, Block)>,
    /// The multiproof of those positions.
    pub siblings: Vec<Hash>,
}

/// One owner's item of a [`CheckedBlock`].
#[derive(Debug, Clone, Copy)]
pub struct BlockResult<'a> {
    block: &'a CheckedBlock,
    item: &'a Item,
}

/// What a block has for one owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ResultStatus {
    /// Cells with a valid tag or opening. Their bounds have not been checked.
    Cells,
    /// A refusal with a valid tag or opening.
    Refused(Refusal),
    /// No result. Only the coordinator vouches for that, and for the reason.
    Withheld(Refusal),
    /// A result without a valid tag or opening. The owner or the coordinator can be the cause.
    InvalidTag,
}

impl CheckedBlock {
    /// Checks the tags of `tagged`, which must have an item for each of the ascending `owners`, and
    /// returns its digest too. It adds the block to `content`. `keys` is indexed by owner id.
    pub(super) fn check_tags(
        round: &VerifiedRound,
        location: &ScanLocation,
        owners: &[OwnerId],
        TaggedBlock { position, block, tags, withheld_reasons }: TaggedBlock,
        keys: &[Option<PairKey>],
        content: &mut EntryContent,
    ) -> Result<(Self, Hash), RoundError> {
        let malformed = || RoundError::MalformedBlock(position);
        let context = compute_context(&round.manifest_digest(), location.lane().lane, position);
        let (mut remainder, mut tags) = (&block.body[..], &tags[..]);
        let (mut reasons, mut items) = (withheld_reasons.iter(), Vec::with_capacity(owners.len()));
        for &owner in owners {
            let Some(result) = Block::take_result(&mut remainder).ok_or_else(malformed)? else {
                items.push(Item::withhold(owner, *reasons.next().ok_or_else(malformed)?));
                continue;
            };
            let tag;
            (tag, tags) = tags.split_first_chunk().ok_or_else(malformed)?;
            let summary = round.root_state().owner_summaries().get(owner.index());
            let key = keys.get(owner.index()).and_then(Option::as_ref);
            let is_authentic = key.zip(summary).is_some_and(|(key, summary)| {
                let Some(owner_root) = summary.root_digest else { return false };
                let (version, row_count) = (summary.version, summary.root_row_count);
                let scan = location.digest();
                let subject = TagSubject { context, scan, version, owner_root, row_count };
                key.verify_tag(&subject, result, ResultTag(*tag))
            });
            let (content, size_bytes) = match result {
                ScanResult::Cells(cells) => (ResultStatus::Cells, cells.len()),
                ScanResult::Refused(refusal) => (ResultStatus::Refused(refusal), 0),
            };
            let end = block.body.len() - remainder.len();
            items.push(Item { owner, content, is_authentic, range: end - size_bytes..end });
        }
        if !remainder.is_empty() || !tags.is_empty() || reasons.next().is_some() {
            return Err(malformed());
        }
        let owners = owners.iter().copied().collect();
        let digest = block.compute_digest(&context, &owners);
        content.blocks.push((position, owners, block.clone()));
        Ok((Self::new(round, location, block.body, items), digest))
    }

    /// Stands for a block that the coordinator withholds, because one of `owners` limits the analyst.
    pub(super) fn withhold(
        round: &VerifiedRound,
        location: &ScanLocation,
        owners: &[OwnerId],
    ) -> Self {
        let items = owners.iter().map(|&owner| Item::withhold(owner, Refusal::RateLimit));
        Self::new(round, location, Bytes::new(), items.collect())
    }

    fn new(round: &VerifiedRound, location: &ScanLocation, body: Bytes, items: Vec<Item>) -> Self {
        Self { round: round.clone(), location: location.clone(), body, items, entry: None }
    }

    /// Returns the scan.
    pub fn location(&self) -> &ScanLocation {
        &self.location
    }

    /// Iterates over the results, by ascending owner.
    pub fn list_results(&self) -> impl Iterator<Item = BlockResult<'_>> {
        self.items.iter().map(|item| BlockResult { block: self, item })
    }

    /// Returns the result of `owner`, if the entry has the owner and the scan asks it.
    pub fn find_result(&self, owner: OwnerId) -> Option<BlockResult<'_>> {
        Some(BlockResult { block: self, item: &self.items[self.find_index(owner)?] })
    }

    /// Lets `opened`, which is of this scan, replace a tag. Returns whether it equals the item.
    pub(super) fn accept_opening(&mut self, opened: &OpenedResult) -> bool {
        let Some(index) = self.find_index(opened.owner()) else { return false };
        let item = &mut self.items[index];
        let is_equal = match opened.result() {
            ScanResult::Cells(cells) => {
                item.content == ResultStatus::Cells && self.body[item.range.clone()] == *cells
            }
            ScanResult::Refused(refusal) => item.content == ResultStatus::Refused(refusal),
        };
        item.is_authentic |= is_equal;
        is_equal
    }

    fn find_index(&self, owner: OwnerId) -> Option<usize> {
        self.items.binary_search_by_key(&owner, |item| item.owner).ok()
    }
}

impl Item {
    fn withhold(owner: OwnerId, reason: Refusal) -> Self {
        Self { owner, content: ResultStatus::Withheld(reason), is_authentic: false, range: 0..0 }
    }
}

impl<'a> BlockResult<'a> {
    /// Returns the owner.
    pub fn owner(self) -> OwnerId {
        self.item.owner
    }

    /// Returns what the block has for the owner.
    pub fn status(self) -> ResultStatus {
        match self.item.content {
            ResultStatus::Cells | ResultStatus::Refused(_) if !self.item.is_authentic => {
                ResultStatus::InvalidTag
            }
            content => content,
        }
    }

    /// Returns whether the scan has several askers, and an earlier entry has the owner. Such a
    /// result never counts, so that all askers count the same one.
    pub fn is_repeated(self) -> bool {
        let is_listed =
            |entry: &Arc<LoggedEntry>| entry.logged.repeated_owners.contains(self.owner());
        self.block.location.is_shared() && self.entry().is_some_and(is_listed)
    }

    /// Returns whether the result is of the scan with `digest` at the roots of `state`.
    pub(crate) fn is_for(self, state: &VerifiedState, digest: &Hash) -> bool {
        self.block.round.root_state().has_same_roots(state)
            && self.block.location.digest() == *digest
    }

    pub(crate) fn entry(self) -> Option<&'a Arc<LoggedEntry>> {
        self.block.entry.as_ref()
    }

    /// Returns the cells, which are authentic only if the status says so.
    pub(crate) fn to_cells(self) -> Bytes {
        self.block.body.slice(self.item.range.clone())
    }
}
