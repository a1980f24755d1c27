use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::DIAGNOSIS_CODE;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::entry::{LeafError, MAX_LEAF_BYTES};
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_core::schema::CodeSystem;
use vfq_core::sync::{Nonce, NonceBatch};

use super::*;

/// Submits a random write, which the registry may reject, or advances the clock.
fn run_random_step(registry: &mut TestRegistry, rng: &mut ChaCha8Rng) {
    let owner = OwnerId(rng.random_range(0..2));
    let view = ViewId(registry.state().catalog().view_count() - rng.random_range(0..5));
    let new_key = derive_key("new", rng.random_range(0..3)).public_key();
    let row_count = registry.state().tree_size();
    let _ = match rng.random_range(0..12) {
        0 | 1 => {
            let (mut root, proof) = registry.build_root(owner, row_count);
            let slots = std::array::from_fn(|_| Hash([rng.random_range(0..2); 32]));
            root.legacy_views.iter_mut().for_each(|views| views.slots = slots);
            registry.submit(&registry.sign_usable_root(root, proof, &derive_key("owner", owner.0)))
        }
        2 => registry
            .announce_attribute(owner, build_attribute(&format!("a{}", rng.random_range(0..4)), 9)),
        3 | 4 => registry
            .submit(&registry.sign_action("analyst", build_declaration(rng.random_range(0..9)))),
        5 => registry.submit(&registry.sign_action("steward", Action::RetireView(view))),
        6 => registry.submit(&registry.sign_action("steward", Action::ResetOwner(owner))),
        7 => registry.submit(
            &registry.sign_action("analyst", Action::Challenge(registry.build_challenge(owner))),
        ),
        8 | 9 => registry.submit(
            &registry.sign_member_change(rng.random_range(1..3), |body| body.public_key = new_key),
        ),
        _ => return registry.advance_clock(3_000),
    };
}

fn assert_same_state(actual: &RegistryState, expected: &RegistryState) {
    assert_eq!(actual.root(), expected.root());
    assert_eq!(actual.catalog().views(), expected.catalog().views());
    assert_eq!(actual.catalog().attributes(), expected.catalog().attributes());
    for role in ["analyst", "coordinator", "owner", "new"] {
        for key in (0..16).map(|index| derive_key(role, index).public_key()) {
            assert_eq!(actual.find_key_holder(&key), expected.find_key_holder(&key));
        }
    }
}

#[test]
fn replay_deltas_and_snapshots_all_reproduce_state() {
    for seed in 0..4 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut registry = TestRegistry::with_limits(
            FormatVersion::V1,
            Limits {
                max_on_demand_views: 4,
                view_lifetime_ms: 20_000,
                min_view_lifetime_ms: 1_000,
                challenge_timeout_ms: 500,
                ..Limits::default()
            },
        );
        let mut history =
            vec![RegistryState::apply_delta(None, &registry.state().delta_since(0)).unwrap()];
        let mut owner_state = None;
        for step in 0..450 {
            let previous_size = registry.state().tree_size() * u64::from(owner_state.is_some());
            if step == 300 {
                registry
                    .submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V2)))
                    .unwrap();
            }
            run_random_step(&mut registry, &mut rng);
            let expected = registry.state();
            assert_eq!(expected.tree_size(), registry.log().size());

            let known = &history[history.len().saturating_sub(rng.random_range(1..30))];
            let mut replayed = Replica::from(known.clone());
            for leaf in &registry.leaves()[known.tree_size() as usize..] {
                replayed.replay_leaf(leaf).unwrap();
            }
            assert_same_state(&replayed, expected);
            let restored: Replica = decode(&encode(expected)).unwrap();
            assert_same_state(&restored, expected);
            assert_eq!(encode(&restored), encode(expected));

            let owner_delta = expected.owner_delta_since(OWNER, previous_size).unwrap();
            let next_owner_state =
                OwnerState::apply_delta(owner_state.as_ref(), &owner_delta).unwrap();
            assert_eq!(owner_state.insert(next_owner_state).root(), expected.root());
            let synced =
                RegistryState::apply_delta(Some(known), &expected.delta_since(known.tree_size()))
                    .unwrap();
            assert_same_state(&synced, expected);
            history.push(synced);
        }
    }
}

#[test]
fn long_definition_spans_leaves() {
    let mut registry = TestRegistry::with_format_version(0, FormatVersion::V1);
    let mut follower = registry.state().clone();
    let declare_literals = |literal_count| {
        let codes =
            (0..literal_count).map(|index| format!("{index:063}").as_str().into()).collect();
        let definition =
            ViewDefinition { filter: Predicate::In(DIAGNOSIS_CODE, codes), ..build_definition(0) };
        Action::DeclareView { definition, estimated_cell_count: 1 }
    };
    assert_rejected!(
        registry,
        registry.sign_action("analyst", declare_literals(9_000)),
        Rejection::LimitExceeded { .. }
    );
    let write = registry.sign_action("analyst", declare_literals(5_000));
    let leaves = registry.apply_write(&write).unwrap().leaves;
    assert!(leaves.len() > 1 && leaves.iter().all(|leaf| leaf.len() <= MAX_LEAF_BYTES));
    let entries: Vec<_> =
        leaves.iter().filter_map(|leaf| follower.replay_leaf(leaf).unwrap()).collect();
    assert_eq!(entries, [Entry::Write(write)]);
    assert_same_state(&follower, registry.state());
}

#[test]
fn largest_seal_fits_one_leaf() {
    let seal =
        TestRegistry::new(0).state().clone().seal(vec![Hash::ZERO; MAX_NONCE_ROOTS], u64::MAX);
    assert_eq!(seal.to_leaves().len(), 1);
}

#[test]
fn replay_rejects_leaves_that_no_correct_registry_appends() {
    let mut registry = TestRegistry::new(1);
    let index = registry.publish_root(OWNER, 1).unwrap().index;
    let replay_leaf = |leaf: &[u8]| registry.state().clone().replay_leaf(leaf).unwrap_err();
    let (root_leaf, seal_leaf) =
        (&registry.leaves()[index as usize], registry.leaves().last().unwrap());

    assert_eq!(replay_leaf(&registry.leaves()[0]), ReplayError::Repeated(0));
    assert_eq!(replay_leaf(root_leaf), ReplayError::Repeated(index));
    assert!(matches!(replay_leaf(seal_leaf), ReplayError::StateRootMismatch { .. }));
    let unauthorized = registry.sign_action("analyst", Action::ResetOwner(OWNER));
    assert!(matches!(replay_leaf(&unauthorized.to_leaves()[0]), ReplayError::Rejected(_)));
    assert_eq!(
        replay_leaf(&[&[2], &seal_leaf[1..]].concat()),
        LeafError::UnsupportedVersion(2).into()
    );
    let padded_varint = [&[1, 0, seal_leaf[2] | 0x80, 0], &seal_leaf[3..]].concat();
    for leaf in [&[][..], &[1, 0], &[1, 1, 0], &[1, 2, 0], &padded_varint] {
        assert_eq!(replay_leaf(leaf), LeafError::NotCanonical.into());
    }
}

/// Existing logs must keep replaying, so this root of a version 1 log never changes.
#[test]
fn log_with_every_kind_of_write_matches_test_vector() {
    let views =
        vec![StandingView { definition: build_definition(0), slot: 3, estimated_cell_count: 4 }];
    let genesis = Genesis { format_version: FormatVersion::V1, views, ..build_genesis(20) };
    let mut registry = TestRegistry::from_genesis(genesis);
    let value_types = [
        ValueType::Category { values: None },
        ValueType::Code { system: CodeSystem::Plain, max_length: 12 },
        ValueType::Integer { min: 0, max: 9 },
        ValueType::Decimal { min: -5, max: 5_000_000, scale: 2 },
        ValueType::Date,
        ValueType::Boolean,
    ];
    for (index, value_type) in value_types.into_iter().enumerate() {
        registry
            .announce_attribute(OWNER, Attribute::new(&format!("a{index}"), value_type))
            .unwrap();
        registry.publish_root(OWNER, 3 * index as u64).unwrap();
    }
    let key_set =
        RegistryKeySet { sequence: 1, ..registry.state().catalog().key_set().body.clone() };
    for write in [
        registry.sign_owner_change(|body| body.max_rows = 99),
        registry.sign_member_change(2, |body| body.is_revoked = true),
        Write::InstallKeySet(registry.sign_as_steward(key_set)),
        registry.sign_action(
            "analyst",
            Action::ChallengeV1 { owner: OWNER, view: ViewId(0), keys: vec![vec!["F".into()]] },
        ),
    ] {
        registry.submit(&write).unwrap();
    }
    let answer = Write::sign_challenge_answer_v1(
        registry.get_record(),
        None,
        registry.state().network(),
        &derive_key("owner", 0),
    );
    registry.submit(&answer.unwrap()).unwrap();
    for action in [
        build_declaration(1),
        Action::DeclareStandingView(StandingView {
            definition: build_definition(2),
            slot: 0,
            estimated_cell_count: 1,
        }),
        Action::RenewView(ViewId(0)),
        Action::ReportCrossCheck { view: ViewId(0), has_passed: true },
        Action::RetireView(ViewId(0)),
        build_fraud_report(ViewId(2), 1),
        Action::ResetOwner(OWNER),
    ] {
        registry.submit(&registry.sign_action("steward", action)).unwrap();
    }
    assert_eq!(
        registry.sealed().checkpoint.signed.body.format_root(),
        "Kxf8dpxuWv9iqr13OrG3l/Q/pVcQClOK56gf0263Svc="
    );
}

/// Covers what is signed or hashed outside the log's leaves.
#[test]
fn checkpoint_note_and_nonce_root_match_test_vectors() {
    let log = [LogHasher::hash_leaf(b"leaf")].into_iter().collect();
    let mut checkpoint = TestRegistry::new(0).sign_checkpoint(&log);
    checkpoint.signatures.truncate(1);
    let nonce_root = NonceBatch::new(&[1, 2, 3].map(|byte| Nonce([byte; 32]))).root();
    assert_eq!(
        checkpoint.to_note(),
        "vfq.test/log\n1\nDSfif3gnzNdFGZ6Os6avNo4QZK9Crp+DdA6YEh4rwCU=\n\n— registry-0 caQlwn+zszcR\
         JQnCBSy79VP3hbNFgVhhGFrArpRYgqPFAtbJSWR+XHk/lkul9x79eglDuIvrClwHCWH+jVwl16hVRwA=\n"
    );
    assert_eq!(
        nonce_root.to_string(),
        "31cb145a65f3648da9707ebfd69bde2581b039fd87d4865882ba25fc72998a28"
    );
}
