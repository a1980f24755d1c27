//! Rounds under the simulation's faults, with coordinators that submit overlapping and repeated
//! entries, also for rounds that are only proposed.
//!
//! The final replay of the log checks the admission rules. This module checks their guarantees
//! independently, and that each proposal that commits has named the round's index and versions.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rayon::prelude::*;
use vfq_core::assignment::Routes;
use vfq_core::encoding::encode;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Asker, Lane, LaneId, ResultBlocks, RoundId};
use vfq_protocol::rounds::RoundProposal;
use vfq_replica::Replica;
use vfq_replica::testing::derive_key;

use super::checker::Violation;
use super::cluster::{Cluster, RoundWorkload};
use super::{FAULT_COUNT, read_seeds};
use crate::archive::split_bundle;
use crate::rounds::{AuthenticatedRequest, ClassifiedScan};

/// The number of latest proposals for which entries are submitted.
const ACTIVE_ROUND_COUNT: usize = 4;

impl Cluster {
    /// Sends a request or an entry to a random node.
    pub fn run_round_workload(&mut self) -> Result<(), Violation> {
        let Some(RoundWorkload { proposals, submitted }) = &mut self.round_workload else {
            return Ok(());
        };
        let index = self.rng.random_range(0..self.hosts.len());
        let age = self.rng.random_range(0..ACTIVE_ROUND_COUNT);
        let Some(proposal) = proposals.iter().nth_back(age).filter(|_| self.rng.random_bool(0.8))
        else {
            let (request, lane, owners) = (Hash(self.rng.random()), Lane::Fast, OwnerSet::all());
            let scan = encode(&request).into();
            let scans = vec![ClassifiedScan { scan, owners, lane, cost_us: 1, mean_cost_us: 1 }];
            let asker = Asker { analyst: MemberId(0), subscription: Default::default(), request };
            let request = AuthenticatedRequest {
                signed: None,
                certificate_load: None,
                asker,
                is_exclusive: false,
                pin: None,
                scans,
            };
            return self.step_node(index, |node, effects| {
                drop(node.submit_round_request(request, effects))
            });
        };
        let entry = match submitted.iter().nth_back(age).filter(|_| self.rng.random_bool(0.3)) {
            Some(entry) => entry.clone(),
            None => {
                let coordinator_index = self.rng.random_range(0..2);
                let body = ResultBlocks {
                    lane: LaneId { round: proposal.id, lane: Lane::Fast },
                    manifest: proposal.content.to_manifest().compute_digest(),
                    coordinator: MemberId(2 + coordinator_index),
                    owners: (0..3).filter(|_| self.rng.random_bool(0.4)).collect(),
                    root: Hash(self.rng.random()),
                };
                let key = derive_key("coordinator", coordinator_index);
                submitted.push_mut(Signed::sign(body, self.genesis.body.network(), &key)).clone()
            }
        };
        self.step_node(index, |node, effects| drop(node.submit_blocks(entry, effects)))
    }

    /// Checks the longest log, and returns the round of its last entry.
    fn check_rounds(&self) -> Option<RoundId> {
        let logs = self.hosts.iter().filter_map(|host| host.latest_log.as_ref());
        let (log, workload) =
            (logs.max_by_key(|log| log.get_size())?, self.round_workload.as_ref()?);
        let compute_digest = |it: &RoundProposal| it.content.to_manifest().compute_digest();
        let proposals =
            BTreeMap::from_iter(workload.proposals.iter().map(|it| (compute_digest(it), it)));
        let mut state = Replica::from_genesis(&self.genesis).unwrap();
        let bundle = log.archive.read_bundle(state.tree_size()..log.get_size()).unwrap();
        let (mut rounds, mut positions) = (BTreeMap::new(), BTreeSet::new());
        let mut unsealed = BTreeSet::new();
        for leaf in split_bundle(&bundle) {
            match state.replay_leaf(leaf).unwrap() {
                Some(Entry::Seal(_)) => unsealed.clear(),
                Some(Entry::Round(digest)) => {
                    let RoundProposal { id, base_size, versions, .. } = proposals[&digest];
                    assert_eq!(id.0 + 1, state.tree_size());
                    let expected = (state.list_changed_owners(*base_size))
                        .filter_map(|record| Some((record.id(), record.active_root()?.version)));
                    assert_eq!(*versions, Vec::from_iter(expected));
                    rounds.insert(*id, (digest, Routes::default().update(&state)));
                }
                Some(Entry::ResultBlocks(logged)) => {
                    let ResultBlocks { lane, manifest, coordinator, owners, .. } =
                        &logged.entry.body;
                    let (digest, routes) = &rounds[&lane.round];
                    assert!(manifest == digest && unsealed.insert((*lane, *coordinator)));
                    for owner in routes.find_coordinator(*coordinator)?.resolve_indexes(owners)? {
                        let is_first = positions.insert((lane.round, owner));
                        assert_eq!(is_first, !logged.repeated_owners.contains(owner));
                    }
                }
                _ => {}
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
    assert!(cluster.check_rounds() >= Some(RoundId(size)), "seed {seed}: rounds have stopped");
    Ok(())
}

#[test]
fn logs_one_first_result_for_each_owner_and_round_under_random_faults() {
    let seeds = Vec::from_iter(read_seeds().step_by(3));
    seeds.into_par_iter().for_each(|seed| {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}
