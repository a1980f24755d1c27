use std::slice::from_ref;

use vfq_core::checkpoint::{MAX_CONSECUTIVE_ROTATIONS, RegistryKeySet, SEQUENCES_PER_ANCHOR};
use vfq_core::entry::Role;

use super::*;

fn build_enrollment(registry: &TestRegistry, public_key: &SecretKey, signer: &SecretKey) -> Write {
    let id = MemberId(registry.state().members().len() as u32);
    let body = MemberEnrollment::new(id, public_key.public_key(), "new", Role::Analyst);
    Write::EnrollMember(Signed::sign(body, registry.state().network(), signer))
}

fn sign_key_set(registry: &TestRegistry, key_set: RegistryKeySet, key: &SecretKey) -> Write {
    Write::InstallKeySet(Signed::sign(key_set, registry.state().network(), key))
}

#[test]
fn replaced_key_makes_no_write_even_if_it_was_authenticated_before_the_rotation() {
    let mut registry = TestRegistry::new(1);
    let [old, new, other] = [0, 1, 2].map(|index| derive_key("steward", index));
    let old_writes = [
        build_enrollment(&registry, &other, &old),
        Write::sign_request(Action::ResetOwner(OWNER), registry.state().catalog(), &old),
        registry.build_rotation(2, from_ref(&old), 0),
        sign_key_set(
            &registry,
            RegistryKeySet { sequence: 9, ..registry.state().catalog().key_set().body.clone() },
            &old,
        ),
    ];
    registry.submit(&registry.build_rotation(1, from_ref(&old), 0)).unwrap();
    for write in old_writes {
        let result = registry.apply_write(&write);
        assert!(matches!(result, Err(Rejection::InvalidSignature | Rejection::Unauthorized(_))));
    }
    assert_rejected!(registry, build_enrollment(&registry, &old, &new), Rejection::KeyInUse(_));
    assert_rejected!(
        registry,
        registry.build_rotation(0, from_ref(&new), 0),
        Rejection::KeyInUse(_)
    );
    registry.submit(&build_enrollment(&registry, &other, &new)).unwrap();
    assert_rejected!(registry, registry.build_rotation(2, &[new], 0), Rejection::KeyInUse(_));
}

#[test]
fn stolen_key_can_neither_replace_nor_outrun_the_recovery_keys() {
    let mut registry = TestRegistry::new(1);
    let get_key = |index: usize| derive_key("steward", index as u32);
    let [first, _, third] = [0, 1, 2].map(|index| derive_key("recovery", index));
    registry.submit(&registry.build_rotation(1, &[get_key(0)], 2)).unwrap();
    assert_rejected!(
        registry,
        build_enrollment(&registry, &first, &get_key(1)),
        Rejection::KeyInUse(_)
    );
    // One recovery key is below the threshold, also if it signs twice or beside the steward's key.
    for signers in [vec![get_key(1)], vec![first.clone(), get_key(1)]] {
        assert_rejected!(
            registry,
            registry.build_rotation(2, &signers, 1),
            Rejection::InvalidSignature
        );
    }
    let Write::InstallKeySet(Signed { body: mut repeated, .. }) =
        registry.build_rotation(2, from_ref(&first), 2)
    else {
        unreachable!()
    };
    repeated.steward.signatures[1].extend_from_within(..);
    assert_rejected!(
        registry,
        sign_key_set(&registry, repeated, &get_key(2)),
        Rejection::InvalidSignature
    );

    let early = registry.build_rotation(99, &[first, third], 2);
    let last = MAX_CONSECUTIVE_ROTATIONS + 1;
    for index in 1..last {
        registry.submit(&registry.build_rotation(index as u32 + 1, &[get_key(index)], 0)).unwrap();
    }
    assert_rejected!(
        registry,
        registry.build_rotation(98, &[get_key(last)], 0),
        Rejection::InvalidSignature
    );
    let mut stolen = registry.state().catalog().key_set().body.clone();
    for (sequence, epoch_number) in [(SEQUENCES_PER_ANCHOR + 1, 0), (50, SEQUENCES_PER_ANCHOR + 1)]
    {
        (stolen.sequence, stolen.epoch.number) = (sequence, epoch_number);
        assert_rejected!(
            registry,
            sign_key_set(&registry, stolen.clone(), &get_key(last)),
            Rejection::Malformed(_)
        );
    }
    (stolen.sequence, stolen.epoch.number) = (SEQUENCES_PER_ANCHOR, 0);
    registry.submit(&sign_key_set(&registry, stolen.clone(), &get_key(last))).unwrap();

    // The recovery that was signed before all of this still wins, and enters the log after it.
    let Write::InstallKeySet(Signed { body: mut recovery, .. }) = early else { unreachable!() };
    assert!(recovery.supersedes(&stolen) && stolen.is_replaced_by(&recovery));
    recovery.steward = recovery.steward.rebase_onto(&stolen.steward);
    recovery.sequence = SEQUENCES_PER_ANCHOR + 1;
    registry.submit(&sign_key_set(&registry, recovery, &get_key(99))).unwrap();
    assert_eq!(registry.state().find_principal(&get_key(last).public_key()), None);
    assert_eq!(registry.state().catalog().steward_key(), &get_key(99).public_key());
}

#[test]
fn released_network_adds_recovery_keys_after_its_upgrade() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    let keys = [derive_key("steward", 0)];
    assert_rejected!(registry, registry.build_rotation(1, &keys, 2), Rejection::Malformed(_));
    registry.submit_action(Action::Upgrade(FormatVersion::V4), &keys[0]).unwrap();
    assert_rejected!(registry, registry.build_rotation(1, &keys, 4), Rejection::InvalidSignature);
    registry.submit(&registry.build_rotation(1, &keys, 2)).unwrap();
}

#[test]
fn key_set_of_an_earlier_epoch_supersedes_only_with_a_later_signer() {
    let registry = TestRegistry::new(1);
    let first = registry.state().catalog().key_set().body.clone();
    let mut recovered = RegistryKeySet { sequence: 1, ..first.clone() };
    recovered.epoch.number = 1;
    let abandoned = RegistryKeySet { sequence: 2, ..first.clone() };
    assert!(abandoned.supersedes(&first) && !abandoned.supersedes(&recovered));
    assert!(!recovered.supersedes(&abandoned) && !recovered.is_replaced_by(&abandoned));
    let rotation = registry.build_rotation(1, &[derive_key("steward", 0)], 0);
    let Write::InstallKeySet(rotated) = rotation else { unreachable!() };
    assert!(rotated.body.supersedes(&recovered));
}
