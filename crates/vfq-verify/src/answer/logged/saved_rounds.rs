//! Converts between contributions and the logged blocks that hold them.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::merkle::MultiproofLayout;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Manifest, ResultBlocks, compute_context};

use super::{LoggedError, SavedBlock, SavedEntry};
use crate::answer::{AnswerVerifier, GroupBudget};
use crate::results::LoggedEntry;

/// A round's manifest, with some of its entries.
pub type SavedRound = (Manifest, Vec<SavedEntry>);

impl AnswerVerifier {
    /// Returns the blocks of the contributions so far, apart from saved ones.
    pub fn save_results(&self) -> Vec<SavedRound> {
        save_rounds(self.round_scans.iter().map(|scan| (scan.digest(), scan.list_entries())))
    }

    /// Adds the missing contributions that `rounds` has. The caller must have authenticated them
    /// for the same roots.
    pub fn add_saved_results<'a>(
        &mut self,
        rounds: impl IntoIterator<Item = &'a SavedRound>,
    ) -> Result<(), LoggedError> {
        let mut budget = GroupBudget::UNLIMITED;
        for (manifest, entries) in rounds {
            for entry in entries {
                entry.add_cells(manifest, self, &mut budget)?;
            }
        }
        Ok(())
    }
}

/// Returns the blocks of `scans`, each of which has its digest and the entry of each contribution.
/// A block ignores all owners whose contribution it does not hold.
pub(super) fn save_rounds<'a>(
    scans: impl Iterator<Item = (Hash, impl Iterator<Item = (OwnerId, &'a LoggedEntry)>)>,
) -> Vec<SavedRound> {
    // By log index, each entry with the owners that it contributes to each scan.
    let mut entries = BTreeMap::<u64, (&LoggedEntry, BTreeMap<Hash, Vec<OwnerId>>)>::new();
    for (digest, contributions) in scans {
        for (owner, entry) in contributions {
            let (_, counted) = entries.entry(entry.index).or_insert((entry, BTreeMap::new()));
            counted.entry(digest).or_default().push(owner);
        }
    }
    let mut rounds = BTreeMap::<_, SavedRound>::new();
    for (entry, counted) in entries.into_values() {
        let (manifest, lane) = (entry.round.manifest(), entry.logged.entry.body.lane.lane);
        let blocks = entry.content.blocks.iter().cloned().map(|(position, owners, block)| {
            let counted = counted.get(&manifest.lanes[lane.index()][position as usize].scan);
            let counted = OwnerSet::from_iter(counted.into_iter().flatten().copied());
            let ignored_owners = owners.iter().filter(|&owner| !counted.contains(owner)).collect();
            SavedBlock { position, owners, block, ignored_owners }
        });
        let saved = SavedEntry {
            logged: entry.logged.clone(),
            index: entry.index,
            tree_size: entry.checkpoint.size(),
            inclusion_proof: entry.inclusion_proof.clone(),
            blocks: blocks.collect(),
            siblings: entry.content.siblings.clone(),
        };
        let round = rounds.entry(entry.round.id());
        let (_, entries) = round.or_insert_with(|| (manifest.clone(), Vec::new()));
        entries.extend(saved.select_blocks(manifest, |_| true));
    }
    rounds.into_values().collect()
}

/// Returns the part of the verified `rounds` that has contributions to the scans with `digests`.
pub fn select_scans<'a>(
    rounds: impl IntoIterator<Item = &'a SavedRound>,
    digests: &BTreeSet<Hash>,
) -> Vec<SavedRound> {
    let select_entries = |(manifest, entries): &SavedRound| {
        let entries = entries.iter().cloned();
        let selected =
            entries.filter_map(|it| it.select_blocks(manifest, |it| digests.contains(it)));
        let selected = Vec::from_iter(selected);
        (!selected.is_empty()).then(|| (manifest.clone(), selected))
    };
    rounds.into_iter().filter_map(select_entries).collect()
}

impl SavedEntry {
    /// Keeps the blocks whose scan satisfies `is_selected`, unless they ignore all of their owners.
    /// Returns `None` if none remains.
    fn select_blocks(
        mut self,
        manifest: &Manifest,
        is_selected: impl Fn(&Hash) -> bool,
    ) -> Option<Self> {
        let ResultBlocks { lane, manifest: manifest_digest, .. } = self.logged.entry.body;
        let scans = &manifest.lanes[lane.lane.index()];
        let is_kept = |block: &SavedBlock| {
            is_selected(&scans[block.position as usize].scan)
                && block.owners.iter().any(|owner| !block.ignored_owners.contains(owner))
        };
        if !self.blocks.iter().all(is_kept) {
            let build_layout = |blocks: &[SavedBlock]| {
                let positions = Vec::from_iter(blocks.iter().map(|block| block.position));
                MultiproofLayout::new(scans.len() as u32, &positions)
            };
            let digests =
                self.blocks.iter().map(|SavedBlock { position, owners, block, .. }| {
                    block.compute_digest(
                        &compute_context(&manifest_digest, lane.lane, *position),
                        owners,
                    )
                });
            let slots = digests.chain(self.siblings.iter().copied()).collect();
            let tree = build_layout(&self.blocks).and_then(|layout| layout.build_tree(slots).ok());
            self.blocks.retain(is_kept);
            self.blocks.first()?;
            let hashes = tree.zip(build_layout(&self.blocks));
            let hashes = hashes.and_then(|(tree, layout)| tree.prove(&layout));
            self.siblings =
                hashes.expect("the blocks have been verified").split_off(self.blocks.len());
        }
        Some(self)
    }
}
