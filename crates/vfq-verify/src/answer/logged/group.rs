//! The statements of one query, with the logged blocks that hold their contributions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::merkle::MultiproofLayout;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Block, LoggedBlocks, Manifest, ResultBlocks, ScanResult, compute_context};

use super::log::VerifiedLog;
use super::saved_rounds::save_rounds;
use super::{LoggedError, Parser, SavedRound};
use crate::VerifiedState;
use crate::answer::{
    AnswerVerifier, CommittedAnswer, CoveragePolicy, ExclusionReason, GroupBudget, ReportedReason,
    Statement, VerifiedAnswer,
};
use crate::row_proof::RowProof;

/// Statements that share their excluded owners.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoggedGroup {
    /// The query's setting. It only labels a Certified result, which meets every such bound.
    pub max_unproved_share: f64,
    /// The statements with their plans.
    pub statements: Vec<Statement>,
    /// The excluded owners, each with the author's reason.
    pub exclusions: BTreeMap<OwnerId, ReportedReason>,
    /// Each round's manifest and entries.
    pub rounds: Vec<SavedRound>,
    /// Whether each contribution must have its attestations.
    pub is_certified: bool,
}

/// A coordinator's entry, with the blocks of a group's scans.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavedEntry {
    /// The entry.
    pub logged: LoggedBlocks,
    /// Its log index.
    pub index: u64,
    /// The size of the prefix of the log to which `inclusion_proof` leads.
    pub tree_size: u64,
    /// Its inclusion proof.
    pub inclusion_proof: Vec<Hash>,
    /// The blocks, by ascending position.
    pub blocks: Vec<SavedBlock>,
    /// The multiproof of their positions in the entry's tree.
    pub siblings: Vec<Hash>,
}

/// A block without tags.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavedBlock {
    /// The position of the scan.
    pub position: u32,
    /// The owners of the body's items.
    pub owners: OwnerSet,
    /// The block.
    pub block: Block,
    /// The owners whose cells in this block do not count.
    pub ignored_owners: OwnerSet,
}

/// An entry from which an answer counts the cells of some owners.
#[derive(Debug, Clone)]
pub struct CountedEntry {
    /// The entry.
    pub entry: ResultBlocks,
    /// Its log index.
    pub index: u64,
    /// The owners.
    pub owners: BTreeSet<OwnerId>,
}

impl LoggedGroup {
    /// Returns the evidence of `answer`, which has none if it was read from a file.
    pub fn new(answer: &VerifiedAnswer) -> Self {
        let summary = answer.summary();
        let scans = answer.list_round_scans();
        let rounds = save_rounds(scans.map(|it| (it.scan().compute_digest(), it.list_entries())));
        let exclusions = summary.statements.iter().flat_map(|other| &other.owners.excluded);
        let exclusions = exclusions.map(|exclusion| match exclusion.reason {
            ExclusionReason::Reported(reason) => (exclusion.owner, reason),
            ExclusionReason::CrossCheckFailed => {
                (exclusion.owner, ReportedReason::CrossCheckFailed)
            }
            _ => (exclusion.owner, ReportedReason::OtherStatement),
        });
        Self {
            max_unproved_share: summary.max_unproved_share,
            statements: summary.statements.iter().map(|other| other.statement.clone()).collect(),
            exclusions: exclusions.collect(),
            rounds,
            is_certified: false,
        }
    }

    /// Verifies that `log` commits to every block, in a round that has the roots of `state`.
    pub(super) fn verify_blocks(
        &self,
        state: &VerifiedState,
        log: &VerifiedLog,
    ) -> Result<(), LoggedError> {
        let pin = state.get_pin().map(|(pinned, _)| pinned.id());
        for (manifest, entries) in &self.rounds {
            let manifest_digest = manifest.compute_digest();
            for saved @ SavedEntry { logged, blocks, siblings, .. } in entries {
                let (index, entry) = (saved.index, &logged.entry.body);
                log.verify_entry(saved)?;
                let round_size = entry.lane.round.checkpoint_size();
                if (entry.manifest, manifest.pin) != (manifest_digest, pin)
                    || pin.is_none() && round_size != state.checkpoint().size()
                    || index < round_size
                {
                    return Err(LoggedError::OtherRound { index });
                }
                let lane = entry.lane.lane;
                let digests =
                    blocks.iter().map(|SavedBlock { position, owners, block, .. }| {
                        block.compute_digest(
                            &compute_context(&manifest_digest, lane, *position),
                            owners,
                        )
                    });
                let mut slots = Vec::from_iter(digests.chain(siblings.iter().copied()));
                let positions = Vec::from_iter(blocks.iter().map(|block| block.position));
                let layout =
                    MultiproofLayout::new(manifest.lanes[lane.index()].len() as u32, &positions);
                if layout.and_then(|layout| layout.compute_root(&mut slots).ok())
                    != Some(entry.root)
                {
                    return Err(LoggedError::InvalidBlocks { index });
                }
            }
        }
        Ok(())
    }

    /// Returns the results of a group that [`LoggedAnswer::verify`](super::LoggedAnswer::verify) has
    /// accepted, with their contributions.
    pub fn restore_answer(
        &self,
        state: &VerifiedState,
        policy: CoveragePolicy,
        parse_query: Parser,
    ) -> Result<VerifiedAnswer, LoggedError> {
        let mut budget = GroupBudget::UNLIMITED;
        let (answer, _) =
            self.collect_cells((state, policy), parse_query, &[], &mut budget, |_| true)?;
        Ok(answer.finish()?)
    }

    /// Collects the cells of each statement's `row_proofs` and else of the verified blocks, without
    /// the owners that the state excludes and those whose reason satisfies `is_excluded`.
    pub(super) fn collect_cells(
        &self,
        (state, policy): (&VerifiedState, CoveragePolicy),
        parse_query: Parser,
        row_proofs: &[BTreeMap<OwnerId, RowProof>],
        budget: &mut GroupBudget,
        is_excluded: impl Fn(ReportedReason) -> bool,
    ) -> Result<(CommittedAnswer, Vec<CountedEntry>), LoggedError> {
        let statements = self.statements.iter().map(|statement| {
            let query = parse_query(&statement.sql, state.catalog().attributes());
            Ok((statement.clone(), query.map_err(LoggedError::Sql)?))
        });
        let statements = statements.collect::<Result<_, LoggedError>>()?;
        let mut verifier = AnswerVerifier::new(state, policy, statements)?;
        for (&owner, &reason) in self.exclusions.iter().filter(|(_, reason)| is_excluded(**reason))
        {
            verifier.participants.exclude_owner(owner, ExclusionReason::Reported(reason));
        }
        verifier.add_proved_cells(row_proofs, budget)?;
        let mut counted = Vec::new();
        for (manifest, entries) in &self.rounds {
            for entry in entries {
                counted.push(entry.add_cells(manifest, &mut verifier, budget)?);
            }
        }
        let participants = verifier.participants.clone();
        let mut failures = verifier.list_slots().flat_map(|slots| slots.list_failures());
        if let Some((owner, _)) = failures.find(|(id, _)| participants.get_exclusion(*id).is_none())
        {
            return Err(LoggedError::MissingCells { owner });
        }
        drop(failures);
        // Nothing is missing but the excluded owners, whose reasons must stay as they are.
        let mut answer = verifier.into_committed();
        answer.participants = participants;
        Ok((answer, counted))
    }
}

impl SavedEntry {
    /// Adds the cells of each included owner to the scans that still lack them.
    pub(super) fn add_cells(
        &self,
        manifest: &Manifest,
        AnswerVerifier { round_scans, participants, .. }: &mut AnswerVerifier,
        budget: &mut GroupBudget,
    ) -> Result<CountedEntry, LoggedError> {
        let (index, entry) = (self.index, self.logged.entry.body.clone());
        let lane = entry.lane;
        let mut counted = CountedEntry { entry, index, owners: BTreeSet::new() };
        for SavedBlock { position, owners, block, ignored_owners } in &self.blocks {
            let digest = manifest.lanes[lane.lane.index()][*position as usize].scan;
            let mut scans =
                Vec::from_iter(round_scans.iter_mut().filter(|it| it.digest() == digest));
            let mut remainder = &block.body[..];
            for owner in owners.iter() {
                let result = Block::take_result(&mut remainder);
                let result = result.ok_or(LoggedError::InvalidBlocks { index })?;
                let Some(ScanResult::Cells(cells)) = result else { continue };
                if ignored_owners.contains(owner) || participants.get_exclusion(owner).is_some() {
                    continue;
                }
                for scan in scans.iter_mut().filter(|scan| scan.slots.is_missing(owner)) {
                    scan.add_saved_cells(owner, block.body.slice_ref(cells), budget)?;
                    counted.owners.insert(owner);
                }
            }
            if !remainder.is_empty() {
                return Err(LoggedError::InvalidBlocks { index });
            }
        }
        Ok(counted)
    }
}
