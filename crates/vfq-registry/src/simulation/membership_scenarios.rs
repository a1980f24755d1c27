//! Changes of the registry's members, under the same faults and checks as a fixed registry.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use tokio::sync::oneshot;
use vfq_core::checkpoint::{RegistryNode, VerifierKey};
use vfq_core::encoding::encode;
use vfq_core::entry::Write;
use vfq_core::keys::Signed;
use vfq_protocol::RequestError;
use vfq_replica::testing::derive_key;

use super::checker::Violation;
use super::cluster::Cluster;
use super::host::Host;
use super::network::Event;
use super::{FAULT_COUNT, read_seeds};
use crate::node::sequencer::AuthenticatedWrite;

const MAX_HOST_COUNT: usize = 9;

#[derive(Clone, Copy, Debug)]
enum Step {
    AddLearner,
    Promote(usize),
    Demote(usize),
    RemoveLearner(usize),
}

impl Cluster {
    /// Signs the key set of `step`, which the workload then submits until it is logged.
    fn start_step(&mut self, step: Step) {
        let mut key_set = self.get_steward_key_set().body;
        let (mut nodes, voter_count) = (key_set.list_nodes(), key_set.keys.len());
        let (new_index, new_key) = (self.hosts.len(), derive_key("added", self.hosts.len() as u32));
        match step {
            Step::AddLearner => {
                let key = VerifierKey { name: "added".into(), public_key: new_key.public_key() };
                nodes.push(RegistryNode {
                    index: new_index as u8,
                    key,
                    is_voter: false,
                    addresses: None,
                });
            }
            Step::Promote(index) | Step::Demote(index) => {
                nodes.iter_mut().for_each(|node| node.is_voter ^= usize::from(node.index) == index)
            }
            Step::RemoveLearner(index) => {
                nodes.retain(|node| usize::from(node.index) != index);
                // It keeps running, and must not disturb the others.
                (self.hosts[index].is_removed, self.hosts[index].is_degraded) = (true, false);
            }
        }
        key_set.set_nodes(nodes);
        key_set.sequence += 1;
        self.min_voter_count = voter_count.min(key_set.keys.len());
        let key_set = Signed::sign(key_set, self.genesis.body.network(), &derive_key("steward", 0));
        if let Step::AddLearner = step {
            self.hosts.push(Host { is_degraded: true, ..Host::new(new_key, key_set.clone()) });
            self.network.schedule_event(0, new_index, Event::Tick);
            self.start_node(new_index);
        }
        self.changed_key_set = Some(key_set);
    }

    /// Starts a step that the steward's checks allow, if there is one.
    fn start_random_step(&mut self) {
        if !self.is_key_set_logged() {
            return;
        }
        for host in self.hosts.iter_mut().filter(|host| host.is_degraded) {
            host.is_degraded = !host.is_intact();
        }
        let key_set = self.get_steward_key_set().body;
        let node = key_set.list_nodes().choose(&mut self.rng).unwrap().clone();
        let learner = key_set.list_nodes().into_iter().find(|node| !node.is_voter);
        let (event, step) = match learner.map(|learner| usize::from(learner.index)) {
            Some(index) if self.rng.random_bool(0.3) => ("removal", Step::RemoveLearner(index)),
            Some(index) if !self.hosts[index].is_degraded => ("promotion", Step::Promote(index)),
            None if self.hosts.len() < MAX_HOST_COUNT && self.rng.random() => {
                ("learner", Step::AddLearner)
            }
            None if key_set.keys.len() > 1 && self.hosts.iter().all(|host| !host.is_degraded) => {
                let leader =
                    self.find_leader().filter(|leader| key_set.list_voters().contains(leader));
                let leader = leader.filter(|_| self.rng.random());
                ("demotion", Step::Demote(leader.unwrap_or(node.index.into())))
            }
            _ => return,
        };
        self.count_event(event);
        self.start_step(step);
    }

    fn run_step(&mut self, step: Step) -> Result<(), Violation> {
        self.start_step(step);
        self.wait_until("logged key set", Self::is_key_set_logged)?;
        self.wait_for_service()
    }
}

#[test]
fn stays_safe_and_live_while_members_change_under_random_faults() {
    let run_seed = |seed| {
        let mut cluster = Cluster::start(seed, [3, 5, 3, 1][seed as usize % 4])?;
        cluster.delays_tasks = seed % 3 == 0;
        // Without a usage marker, the only node of a genesis cannot tell that it has lost its disk.
        cluster.hosts[0].key_disk = Some(Default::default());
        cluster.kill_node(0);
        cluster.start_node(0);
        for _ in 0..FAULT_COUNT {
            for _ in 0..cluster.rng.random_range(1..4) {
                cluster.start_random_step();
                let duration_ms = cluster.rng.random_range(0..300);
                cluster.run_for(duration_ms)?;
            }
            cluster.inject_random_fault()?;
            if cluster.rng.random_bool(0.3) {
                cluster.end_faults();
            }
        }
        cluster.check_after_faults()?;
        Ok::<_, Violation>(cluster.event_counts)
    };
    let mut totals = BTreeMap::<_, u64>::new();
    let results = Vec::from_par_iter(read_seeds().into_par_iter().map(|seed| {
        let result = std::panic::catch_unwind(|| run_seed(seed));
        let result = result.unwrap_or_else(|_| panic!("seed {seed}: panic"));
        result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    }));
    for (event, count) in results.into_iter().flatten() {
        *totals.entry(event).or_default() += count;
    }
    println!("{totals:#?}");
    for event in ["learner", "promotion", "demotion", "removal"] {
        assert!(totals.contains_key(event), "no seed had a {event}");
    }
}

#[test]
fn replacement_of_the_leader_survives_the_loss_of_any_node_at_each_step() {
    // A step takes a seal interval and three messages, so these cases fail each of its phases.
    let cases = (0..4 * 4 * 12).into_par_iter().map(|case| (case, case / 48, case / 12 % 4));
    cases.for_each(|(case, step_index, victim)| {
        let run_case = || {
            let mut cluster = Cluster::start(case as u64, 3)?;
            let old = cluster.find_leader().unwrap();
            let steps =
                [Step::AddLearner, Step::Promote(3), Step::Demote(old), Step::RemoveLearner(old)];
            steps[..step_index].iter().try_for_each(|&step| cluster.run_step(step))?;
            cluster.start_step(steps[step_index]);
            cluster.run_for(case as u64 % 12 * 15)?;
            cluster.cut_power(victim);
            cluster.wait_until("logged key set", Cluster::is_key_set_logged)?;
            cluster.wait_for_service()?;
            cluster.start_node(victim);
            cluster.wait_for_service()?;
            steps[step_index + 1..].iter().try_for_each(|&step| cluster.run_step(step))?;
            cluster.check_after_faults()
        };
        run_case().unwrap_or_else(|violation| panic!("case {case}: {violation}"));
    });
}

#[test]
fn leader_proposes_no_key_set_before_it_has_applied_the_previous_one() -> Result<(), Violation> {
    let mut cluster = Cluster::start(1, 5)?;
    let leader = cluster.find_leader().unwrap();
    cluster.isolate_nodes(&[leader]);
    let mut outcomes = Vec::new();
    for offset in [1, 2] {
        cluster.start_step(Step::Demote((leader + offset) % 5));
        let encoded_write = encode(&Write::InstallKeySet(cluster.get_steward_key_set())).into();
        let (reply, outcome) = oneshot::channel();
        cluster.step_node(leader, |node, _| {
            node.submit_write(AuthenticatedWrite { encoded_write, reply })
        })?;
        outcomes.push(outcome);
    }
    cluster.run_for(250)?;
    assert_eq!(outcomes[0].try_recv(), Err(oneshot::error::TryRecvError::Empty));
    assert!(matches!(outcomes[1].try_recv(), Ok(Err(RequestError::Unavailable(_)))));
    Ok(())
}
