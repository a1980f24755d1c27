use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, Entry, MemberEnrollment, Request, Seal, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::merkle::{LogHasher, MerkleWindow, NodeReader, TreeHasher};
use vfq_core::round::{Lane, LaneId, LoggedBlocks, Round};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_replica::{Rejection, ReplayError};

use super::*;

#[derive(Clone)]
struct MemorySource {
    checkpoint: SignedCheckpoint,
    leaves: Vec<Vec<u8>>,
    tree: MerkleWindow<LogHasher>,
}

impl MemorySource {
    fn new(registry: &TestRegistry) -> Self {
        Self::with_extra_leaves(registry, Vec::new())
    }

    /// Serves the log of `registry` followed by `extra_leaves`, signed by every node.
    fn with_extra_leaves(registry: &TestRegistry, extra_leaves: Vec<Vec<u8>>) -> Self {
        let leaves = [registry.leaves(), &extra_leaves].concat();
        let tree: MerkleWindow<_> = leaves.iter().map(|leaf| LogHasher::hash_leaf(leaf)).collect();
        Self { checkpoint: registry.sign_checkpoint(&tree), leaves, tree }
    }
}

impl LogSource for MemorySource {
    fn name(&self) -> &str {
        "memory"
    }

    fn read_file(&self, path: &str) -> Result<Vec<u8>, SourceError> {
        let (level, index, width) = match path.split('/').collect::<Vec<_>>()[..] {
            ["tile", level, index] => (level, index, 256),
            ["tile", level, index, width] => {
                (level, index.strip_suffix(".p").unwrap(), width.parse().unwrap())
            }
            ["key-set"] => return Ok(encode(&self.checkpoint.key_set)),
            _ => return Ok(self.checkpoint.to_note().into()),
        };
        let mut bytes = Vec::new();
        for index in (index.parse::<u64>().unwrap() * 256..).take(width) {
            if let Ok(level) = level.parse::<u8>() {
                bytes.extend(self.tree.read_node(level * 8, index)?.0);
            } else if let Some(leaf) = self.leaves.get(index as usize) {
                bytes.extend((leaf.len() as u16).to_be_bytes().iter().chain(leaf));
            }
        }
        Ok(bytes)
    }
}

fn start_monitor() -> (TestRegistry, Monitor) {
    let registry = TestRegistry::new(1);
    let monitor = Monitor::new(Trust::from_catalog(registry.state().catalog()));
    (registry, monitor)
}

/// Returns a copy of `registry` with a root of `row_count` rows and `seal_count` more seals.
fn extend_log(registry: &TestRegistry, row_count: u64, seal_count: u64) -> TestRegistry {
    let mut registry = registry.clone();
    let (root, proof) = registry.build_uncommitted_root(OwnerId(0), row_count);
    let write = Write::sign_root(root, proof, registry.state().network(), &derive_key("owner", 0));
    registry.submit(&write).unwrap();
    registry.advance_clock(seal_count * 2_000);
    registry
}

fn replace_keys(registry: &mut TestRegistry) {
    let mut key_set = registry.state().catalog().key_set().body.clone();
    key_set.sequence = 1;
    for (index, key) in (0..).zip(&mut key_set.keys) {
        key.public_key = derive_key("new", index).public_key();
        registry.node_keys.push(derive_key("new", index));
    }
    let key_set = Signed::sign(key_set, registry.state().network(), &derive_key("steward", 0));
    registry.submit(&Write::InstallKeySet(key_set)).unwrap();
}

fn check_single_source(monitor: &mut Monitor, source: &MemorySource) -> Result<u64, MonitorError> {
    monitor.check_source(source, std::slice::from_ref(source))
}

fn assert_fork<T: std::fmt::Debug>(result: Result<T, MonitorError>, trust: &Trust) {
    let Err(MonitorError::Violation(Violation::Fork(evidence))) = result else {
        panic!("expected a fork, got {result:?}");
    };
    assert_eq!(evidence.verify(trust).unwrap().len(), 5);
}

#[test]
fn follows_log_across_restart_and_key_replacement_and_accepts_lagging_node() {
    let (registry, mut monitor) = start_monitor();
    let mut registry = extend_log(&registry, 1, 300);
    let lagging = MemorySource::new(&registry);
    check_single_source(&mut monitor, &lagging).unwrap();

    replace_keys(&mut registry);
    let registry = extend_log(&registry, 2, 300);

    let progress = decode(&encode(&monitor.get_progress().unwrap())).unwrap();
    let mut monitor = Monitor::resume(monitor.trust, progress).unwrap();
    let sources = [lagging, MemorySource::new(&registry)];
    for source in sources.iter().rev().chain(&sources) {
        assert_eq!(monitor.check_source(source, &sources), Ok(source.tree.size()));
    }
    assert_eq!(monitor.state().unwrap().root(), registry.state().root());
    assert_eq!(monitor.seal_count(), 604);
}

#[test]
fn reports_fork_between_nodes_and_against_saved_checkpoint() {
    for seal_counts in [[5, 300], [300, 5], [7, 7]] {
        let (registry, mut monitor) = start_monitor();
        let sources = [0, 1].map(|index| {
            MemorySource::new(&extend_log(&registry, index as u64, seal_counts[index]))
        });
        monitor.check_source(&sources[0], &sources).unwrap();
        assert_fork(monitor.check_source(&sources[1], &sources), &monitor.trust);

        let saved = VerifiedCheckpoint::verify(&monitor.trust, &sources[1].checkpoint).unwrap();
        match monitor.check_checkpoint(&saved, &sources) {
            Err(MonitorError::Source(_)) if seal_counts[1] > seal_counts[0] => {}
            result => assert_fork(result, &monitor.trust),
        }
    }
}

#[test]
fn reports_a_rewrite_although_no_source_serves_the_replayed_log() {
    for (seal_count, has_new_keys) in [(400, false), (400, true), (900, true)] {
        let (mut registry, mut monitor) = start_monitor();
        let lagging = MemorySource::new(&extend_log(&registry, 1, 200));
        let mut replayed = extend_log(&registry, 1, 300);
        (0..300).for_each(|_| replayed.advance_clock(1));
        check_single_source(&mut monitor, &MemorySource::new(&replayed)).unwrap();
        let progress = decode(&encode(&monitor.get_progress().unwrap())).unwrap();
        let mut monitor = Monitor::resume(monitor.trust, progress).unwrap();
        assert!(matches!(
            check_single_source(&mut monitor, &lagging),
            Err(MonitorError::Source(_))
        ));

        if has_new_keys {
            replace_keys(&mut registry);
        }
        let rewritten = MemorySource::new(&extend_log(&registry, 2, seal_count));
        let result = check_single_source(&mut monitor, &rewritten);
        assert!(matches!(result, Err(MonitorError::Violation(_))), "{seal_count}: {result:?}");
    }
}

#[test]
fn reports_a_rewrite_whose_seals_are_older_than_a_replayed_one() {
    for (lost_count, new_count) in [(600, 1), (5_000, 10)] {
        let (registry, mut monitor) = start_monitor();
        let mut replayed = extend_log(&registry, 1, 200);
        let lagging = MemorySource::new(&replayed);
        let mut rewritten = replayed.clone();
        replayed.advance_clock(lost_count * 2_000);
        (0..new_count).for_each(|_| rewritten.advance_clock(1));
        check_single_source(&mut monitor, &MemorySource::new(&replayed)).unwrap();
        assert!(monitor.replay.retained_seals.len() < 4_000);
        let progress = decode(&encode(&monitor.get_progress().unwrap())).unwrap();
        let mut monitor = Monitor::resume(monitor.trust, progress).unwrap();
        let result = check_single_source(&mut monitor, &lagging);
        assert!(matches!(result, Err(MonitorError::Source(_))), "{result:?}");
        let result = check_single_source(&mut monitor, &MemorySource::new(&rewritten));
        assert!(
            matches!(result, Err(MonitorError::Violation(Violation::Rewrite { .. }))),
            "{result:?}"
        );
    }
}

#[test]
fn reports_invalid_leaves_that_quorum_signed() {
    let (registry, mut monitor) = start_monitor();
    let (root, proof) = registry.build_uncommitted_root(OwnerId(0), 1);
    let valid = Write::sign_root(root, proof, monitor.trust.network(), &derive_key("owner", 0));
    let mut forged = valid.clone();
    if let Write::UpdateRoot(update) = &mut forged {
        update.root.body.row_log_root = Hash([1; 32]);
    }
    let subject = registry.build_subject(OwnerId(0));
    let report = Action::ReportFraud { subject, evidence: Default::default() };
    let report = Write::sign_request(report, registry.state().catalog(), &derive_key("analyst", 0));
    let false_seal = Seal { state_root: Hash::ZERO, nonce_roots: Vec::new(), timestamp_ms: 0 };
    let mut check_leaves = |leaves| {
        check_single_source(&mut monitor, &MemorySource::with_extra_leaves(&registry, leaves))
    };

    assert_eq!(
        check_leaves(valid.to_leaves()),
        Err(Violation::UnsealedCheckpoint { size: 3 }.into())
    );
    let mut get_replay_error = |leaves| match check_leaves(leaves) {
        Err(MonitorError::Violation(Violation::InvalidLeaf { index: 2, error })) => error,
        result => panic!("expected an invalid leaf, got {result:?}"),
    };
    let (root, proof) = registry.build_uncommitted_root(OwnerId(0), 1);
    let unproved = registry.sign_usable_root(root, proof, &derive_key("owner", 0));
    assert!(matches!(
        get_replay_error(unproved.to_leaves()),
        ReplayError::Rejected(Rejection::InvalidEvidence(_))
    ));
    assert_eq!(get_replay_error(forged.to_leaves()), Rejection::InvalidSignature.into());
    assert!(matches!(
        get_replay_error(report.to_leaves()),
        ReplayError::Rejected(Rejection::InvalidEvidence(_))
    ));
    assert!(matches!(
        get_replay_error(false_seal.to_leaves()),
        ReplayError::StateRootMismatch { .. }
    ));
}

#[test]
fn faulty_source_neither_implicates_registry_nor_changes_monitor() {
    let (registry, mut monitor) = start_monitor();
    check_single_source(&mut monitor, &MemorySource::new(&registry)).unwrap();
    let source = MemorySource::new(&extend_log(&registry, 1, 10));
    let faults: [fn(&mut MemorySource); 4] = [
        |source| source.leaves[2][9] ^= 1,
        |source| source.leaves.truncate(5),
        |source| source.checkpoint.signatures.truncate(2),
        |source| source.checkpoint.body.size = u64::MAX,
    ];
    for inject_fault in faults {
        let mut faulty = source.clone();
        inject_fault(&mut faulty);
        assert!(matches!(check_single_source(&mut monitor, &faulty), Err(MonitorError::Source(_))));
        assert_eq!(monitor.checkpoint().unwrap().size(), 2);
    }
    assert_eq!(check_single_source(&mut monitor, &source), Ok(14));
}

#[test]
fn reports_a_forged_entry_of_a_coordinator_and_a_hidden_repeated_owner() {
    let (mut registry, mut monitor) = start_monitor();
    let lane = LaneId { round: registry.log_round(&Round::default()).0, lane: Lane::Fast };
    let [first, second] =
        [2, 3].map(|id| registry.sign_blocks(lane, MemberId(id), [OwnerId(0)], Hash::ZERO));
    registry.log_blocks(first).unwrap();
    let (_, valid) = registry.clone().log_blocks(second).unwrap();
    let (mut forged, mut hiding) = (valid.clone(), valid);
    forged.entry.body.root = Hash([1; 32]);
    hiding.repeated_owners = Default::default();
    check_single_source(&mut monitor, &MemorySource::new(&registry)).unwrap();
    for (logged, error) in [
        (forged, Rejection::InvalidSignature.into()),
        (hiding, ReplayError::RepeatedOwnersMismatch(lane.round)),
    ] {
        let leaves = Entry::ResultBlocks(logged.into()).to_leaves();
        let source = MemorySource::with_extra_leaves(&registry, leaves);
        let expected = Violation::InvalidLeaf { index: registry.log().size(), error };
        assert_eq!(check_single_source(&mut monitor, &source), Err(expected.into()));
    }
}

#[test]
fn reports_an_entry_whose_key_was_replaced_after_its_bundle_was_prefetched() {
    let (mut registry, mut monitor) = start_monitor();
    check_single_source(&mut monitor, &MemorySource::new(&registry)).unwrap();
    let mut enrollment = registry.state().get_member(MemberId(2)).unwrap().enrollment.body.clone();
    let public_key = derive_key("new", 0).public_key();
    enrollment = MemberEnrollment { public_key, sequence: enrollment.sequence + 1, ..enrollment };
    let enrollment = Signed::sign(enrollment, monitor.trust.network(), &derive_key("steward", 0));
    registry.submit(&Write::EnrollMember(enrollment)).unwrap();
    let lane = LaneId { round: registry.log_round(&Round::default()).0, lane: Lane::Fast };
    let entry = registry.sign_blocks(lane, MemberId(2), [OwnerId(0)], Hash::ZERO);
    entry.verify(monitor.trust.network(), &derive_key("coordinator", 0).public_key()).unwrap();
    let logged = LoggedBlocks { entry, repeated_owners: Default::default() };
    let leaves = Entry::ResultBlocks(logged.into()).to_leaves();
    let (index, error) = (registry.log().size(), Rejection::InvalidSignature.into());
    assert_eq!(
        check_single_source(&mut monitor, &MemorySource::with_extra_leaves(&registry, leaves)),
        Err(Violation::InvalidLeaf { index, error }.into())
    );
}

/// The second bundle starts within a forged write, whose last leaf is an authentic root by itself.
#[test]
fn reports_a_forged_write_that_ends_in_the_encoding_of_an_authentic_one() {
    let (mut registry, mut monitor) = start_monitor();
    (registry.log().size()..255).for_each(|_| registry.advance_clock(1));
    check_single_source(&mut monitor, &MemorySource::new(&registry)).unwrap();
    let (root, proof) = registry.build_uncommitted_root(OwnerId(0), 1);
    let valid = Write::sign_root(root, proof, monitor.trust.network(), &derive_key("owner", 0));
    let last_leaf = valid.to_leaves().remove(0);
    let build_leaves = |evidence: Vec<u8>| {
        let (subject, evidence) = (registry.build_subject(OwnerId(0)), evidence.into());
        let (author, action) = (PublicKey([0; 32]), Action::ReportFraud { subject, evidence });
        let signature = decode(last_leaf.last_chunk::<64>().unwrap()).unwrap();
        Write::Request(Signed { body: Request { author, issued_at_ms: 0, action }, signature })
            .to_leaves()
    };
    let excess_bytes = build_leaves(vec![0; 1 << 16])[1].len() - 2 - 64;
    let padding = vec![0; (1 << 16) - excess_bytes];
    let leaves = build_leaves([&padding, &last_leaf[2..last_leaf.len() - 64]].concat());
    assert_eq!(leaves[1], last_leaf);
    assert_eq!(
        check_single_source(&mut monitor, &MemorySource::with_extra_leaves(&registry, leaves)),
        Err(Violation::InvalidLeaf { index: 256, error: Rejection::InvalidSignature.into() }.into())
    );
}
