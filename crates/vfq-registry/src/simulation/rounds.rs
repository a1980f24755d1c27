//! Rounds under the simulation's faults, with owners that sign a new result root at every attempt.
//!
//! The final replay of the log checks the admission rules. This module checks the same guarantee
//! independently: that the log holds at most one root of each owner in a round, and a submitted one.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rayon::prelude::*;
use vfq_core::encoding::encode;
use vfq_core::entry::{Entry, EntryDecoder};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, RoundId};

use super::checker::Violation;
use super::cluster::Cluster;
use super::{FAULT_COUNT, read_seeds};
use crate::archive::split_bundle;
use crate::rounds::{AuthenticatedRequest, AuthenticatedRoots, ClassifiedScan};

/// The number of latest rounds for which roots are submitted.
const ACTIVE_ROUND_COUNT: usize = 4;

/// The round and the owner of every digest that has been submitted.
#[derive(Default)]
pub(super) struct RoundWorkload(BTreeMap<Hash, (RoundId, OwnerId)>);

impl Cluster {
    /// Sends a request or some result roots to a random node.
    pub fn run_round_workload(&mut self) -> Result<(), Violation> {
        let Some(RoundWorkload(submitted)) = &mut self.round_workload else { return Ok(()) };
        let index = self.rng.random_range(0..self.hosts.len());
        let Some(log) = self.hosts[index].latest_log.clone() else { return Ok(()) };
        let rounds = Vec::from_iter(log.rounds.list_from(RoundId(0)));
        let Some(&round) = rounds
            .iter()
            .nth_back(self.rng.random_range(0..ACTIVE_ROUND_COUNT))
            .filter(|_| self.rng.random_bool(0.8))
        else {
            let (digest, lane) = (Hash(self.rng.random()), Lane::Fast);
            let scan = ClassifiedScan {
                scan: encode(&digest).into(),
                owners: OwnerSet::all(),
                lane,
                cost_us: 1,
            };
            let request = AuthenticatedRequest { digest, analyst: MemberId(0), scans: vec![scan] };
            return self.step_node(index, |node, _| drop(node.submit_round_request(request)));
        };
        let mut digests = Vec::new();
        for record in log.sealed.state.owners() {
            if self.rng.random_bool(0.4) {
                let &mut (owner, digest) = digests.push_mut((record.id(), Hash(self.rng.random())));
                submitted.insert(digest, (round.id, owner));
            }
        }
        let roots = AuthenticatedRoots { round: round.clone(), lane: Lane::Fast, digests };
        self.step_node(index, |node, _| drop(node.submit_result_roots(roots)))
    }

    /// Checks the longest log, and returns the round of its last result root.
    fn check_result_roots(&self) -> Option<RoundId> {
        let logs = self.hosts.iter().filter_map(|host| host.latest_log.as_ref());
        let log = logs.max_by_key(|log| log.get_size())?;
        let bundle = log.archive.read_bundle(0..log.get_size()).unwrap();
        let (mut decoder, mut positions) = (EntryDecoder::default(), BTreeSet::new());
        for leaf in split_bundle(&bundle) {
            let Some(Entry::ResultRoots(entry)) = decoder.push_leaf(leaf).unwrap() else {
                continue;
            };
            for owner in entry.owners.iter() {
                let position = (entry.lane.round, owner);
                assert!(positions.insert(position), "{position:?} has two result roots");
                // The root of a tree with one leaf is that leaf.
                if entry.owners.len() == 1 {
                    assert_eq!(self.round_workload.as_ref()?.0.get(&entry.root), Some(&position));
                }
            }
        }
        Some(positions.last()?.0)
    }
}

fn run_seed(seed: u64) -> Result<(), Violation> {
    let mut cluster = Cluster::start(seed, [5, 3, 3, 1][seed as usize % 4])?;
    cluster.round_workload = Some(RoundWorkload::default());
    for _ in 0..FAULT_COUNT {
        cluster.inject_random_fault()?;
    }
    cluster.check_after_faults()?;
    let size = cluster.checker.get_latest_size();
    cluster.run_for(10_000)?;
    assert!(
        cluster.check_result_roots() >= Some(RoundId(size)),
        "seed {seed}: rounds have stopped"
    );
    Ok(())
}

#[test]
fn logs_at_most_one_result_root_for_each_owner_and_round_under_random_faults() {
    let seeds = Vec::from_iter(read_seeds().step_by(3));
    seeds.into_par_iter().for_each(|seed| {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}
