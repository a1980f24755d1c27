use vfq_core::ids::PinId;

use super::*;

const DAY_MS: u64 = 86_400_000;

fn build_creation(name: &str, lifetime_ms: u64) -> Action {
    Action::CreatePin { name: name.into(), lifetime_ms }
}

impl TestRegistry {
    fn apply_action(&mut self, role: &str, action: Action) {
        self.submit(&self.sign_action(role, action)).unwrap();
    }

    fn get_pinned_row_count(&self, pin: u32) -> Option<u64> {
        Some(self.state().select_root_state(Some(PinId(pin)))?.get_owner(OWNER)?.row_count())
    }

    /// Returns a registry with pins at 10 and at 20 rows, whose owner has 30.
    fn with_two_pins() -> Self {
        let mut registry = Self::new(2);
        for (name, row_count) in [("first", 10), ("second", 20)] {
            registry.publish_root(OWNER, row_count).unwrap();
            registry.apply_action("steward", build_creation(name, row_count * DAY_MS));
        }
        registry.publish_root(OWNER, 30).unwrap();
        registry
    }
}

#[test]
fn pin_has_the_records_of_the_next_seal() {
    let mut registry = TestRegistry::new(2);
    registry.apply_write(&registry.sign_action("steward", build_creation("a", DAY_MS))).unwrap();
    assert_eq!(registry.get_pinned_row_count(0), None);
    registry.publish_root(OWNER, 10).unwrap();
    let (size, timestamp_ms) =
        (registry.state().tree_size(), registry.state().catalog().timestamp_ms());
    registry.publish_root(OWNER, 20).unwrap();

    assert_eq!(registry.get_pinned_row_count(0), Some(10));
    let state_root = registry.state().select_root_state(Some(PinId(0))).unwrap().root();
    let seal = registry.state().catalog().find_pin("a").unwrap().1.seal;
    assert_eq!(seal, Some(PinSeal { size, timestamp_ms, owner_count: 2, state_root }));
}

#[test]
fn only_the_steward_creates_and_removes_pins_and_only_an_owner_drops_one() {
    let mut registry = TestRegistry::with_two_pins();
    for (role, action) in [
        ("analyst", build_creation("a", DAY_MS)),
        ("owner", build_creation("a", DAY_MS)),
        ("analyst", Action::RemovePin(PinId(0))),
        ("owner", Action::RemovePin(PinId(0))),
        ("owner", Action::ResetOwner(OWNER)),
        ("analyst", Action::DropPin(PinId(0))),
        ("steward", Action::DropPin(PinId(0))),
        ("coordinator", Action::DropPin(PinId(0))),
    ] {
        assert_rejected!(registry, registry.sign_action(role, action), Rejection::Unauthorized(_));
    }
    registry.apply_action("owner", Action::DropPin(PinId(1)));
    let pins = registry.state().catalog().list_pins();
    assert_eq!(
        Vec::from_iter(pins.map(|(_, pin)| pin.dropped_owners.clone())),
        [[].into(), [OWNER].into()]
    );
    let write = registry.sign_action("owner", Action::DropPin(PinId(1)));
    assert_rejected!(registry, write, Rejection::PinDropped { .. });
    let write = registry.sign_action("owner", Action::DropPin(PinId(2)));
    assert_rejected!(registry, write, Rejection::InactivePin(_));
}

#[test]
fn limits_names_lifetimes_and_the_number_of_pins() {
    let mut registry = TestRegistry::with_two_pins();
    for name in ["", "-a", "a b", "é", "a\n", &"a".repeat(MAX_PIN_NAME_BYTES + 1)] {
        let write = registry.sign_action("steward", build_creation(name, DAY_MS));
        assert_rejected!(registry, write, Rejection::InvalidPinName);
    }
    for lifetime_ms in [MAX_PIN_DAYS * DAY_MS + 1, u64::MAX] {
        let write = registry.sign_action("steward", build_creation("a", lifetime_ms));
        assert_rejected!(registry, write, Rejection::LimitExceeded { .. });
    }
    for index in 2..MAX_PIN_COUNT {
        registry
            .apply_action("steward", build_creation(&format!("p-{index}"), MAX_PIN_DAYS * DAY_MS));
    }
    let write = registry.sign_action("steward", build_creation("a", DAY_MS));
    assert_rejected!(registry, write, Rejection::LimitExceeded { .. });

    registry.apply_action("steward", Action::RemovePin(PinId(0)));
    let write = registry.sign_action("steward", build_creation("first", DAY_MS));
    assert_rejected!(registry, write, Rejection::PinNameInUse(_));
    registry.apply_action("steward", build_creation("a", DAY_MS));
    assert_eq!(registry.state().list_pinned_states().count(), MAX_PIN_COUNT);

    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V3);
    let write = registry.sign_action("steward", build_creation("a", DAY_MS));
    assert_rejected!(registry, write, Rejection::OutOfSequence { .. });
}

#[test]
fn pin_expires_on_the_registry_clock_and_not_on_the_wall_clock() {
    let mut registry = TestRegistry::with_two_pins();
    let mut state = registry.state().clone();
    state.seal(Vec::new(), state.catalog().timestamp_ms() + 1_000 * DAY_MS);
    assert_eq!(state.list_pinned_states().count(), 2);
    for (interval_ms, expected) in [(9 * DAY_MS, Some(10)), (DAY_MS, None)] {
        registry.jump_clock(interval_ms);
        assert_eq!([0, 1].map(|pin| registry.get_pinned_row_count(pin)), [expected, Some(20)]);
    }
    let write = registry.sign_action("steward", Action::RemovePin(PinId(0)));
    assert_rejected!(registry, write, Rejection::InactivePin(_));
}

#[test]
fn replay_and_snapshot_yield_the_pinned_states() {
    let mut registry = TestRegistry::with_two_pins();
    registry.apply_action("steward", build_creation("third", DAY_MS));
    registry.apply_action("steward", Action::RemovePin(PinId(1)));
    let mut replayed = TestRegistry::new(2).state().clone();
    for leaf in &registry.leaves()[replayed.tree_size() as usize..] {
        replayed.replay_leaf(leaf).unwrap();
    }
    let snapshot = encode(registry.state());
    let decoded: Replica = decode(&snapshot).unwrap();
    assert_eq!([encode(&replayed), encode(&decoded)], [snapshot.clone(), snapshot]);
    let states = decoded.list_pinned_states();
    assert_eq!(
        Vec::from_iter(states.map(|state| state.get_owner(OWNER).unwrap().row_count())),
        [10, 30]
    );
}

#[test]
fn snapshot_cannot_omit_or_replace_a_pinned_state_or_forge_its_signatures() {
    let registry = TestRegistry::with_two_pins();
    let (state, deltas) = (registry.state(), registry.state().list_pinned_deltas());
    let apply_deltas = |deltas: &[StateDelta]| {
        let mut received = RegistryState::apply_delta(None, &state.delta_since(0)).unwrap();
        received.apply_pinned_deltas(deltas).map(|()| received)
    };
    for (deltas, pin) in [(&deltas[..1], 1), (&[state.delta_since(0), deltas[1].clone()], 0)] {
        assert_eq!(apply_deltas(deltas).err(), Some(DeltaError::WrongPinnedState(PinId(pin))));
    }
    let trust = vfq_verify::Trust::from_catalog(state.catalog());
    assert_eq!(trust.verify_root_signatures(&apply_deltas(&deltas).unwrap()), Ok(()));
    let mut forged = deltas;
    let RecordsDelta::Full { roots, .. } = &mut forged[1].records else { panic!("wrong scope") };
    roots[0].value.signature = registry.get_record().root.as_ref().unwrap().signature;
    assert!(trust.verify_root_signatures(&apply_deltas(&forged).unwrap()).is_err());
}
