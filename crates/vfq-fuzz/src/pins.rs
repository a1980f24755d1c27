//! Pinned states, as coordinators send them to analysts and to owners.

use std::sync::LazyLock;

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Action;
use vfq_core::ids::PinId;
use vfq_core::state::{RegistryState, StateDelta};
use vfq_core::sync::SyncScope;
use vfq_replica::testing::derive_key;
use vfq_verify::{PinnedState, VerifiedState, verify_pinned_record};

use crate::Target;
use crate::fixture::{FIXTURE, OWNER, verify_state};

pub const PINNED_STATE: Target = Target { name: "pinned_state", build_seeds, check_input };

/// The second pin, whose state has the record of the first.
const PIN: PinId = PinId(1);

/// A current state, and that of [`PIN`].
static STATES: LazyLock<(VerifiedState, RegistryState)> = LazyLock::new(|| {
    let mut registry = FIXTURE.registry.clone();
    for name in ["first", "second"] {
        let action = Action::CreatePin { name: name.into(), lifetime_ms: 1 << 30 };
        registry.submit_action(action, &derive_key("steward", 0)).unwrap();
    }
    (verify_state(&registry), registry.state().select_root_state(Some(PIN)).unwrap().clone())
});

fn build_seeds() -> Vec<Vec<u8>> {
    let scopes = [SyncScope::Full, SyncScope::Summary, SyncScope::Owner(OWNER)];
    scopes.map(|scope| encode(&scope.build_delta(&STATES.1, 0).unwrap())).into()
}

fn check_input(input: &[u8]) -> Option<()> {
    let ((current, expected), delta): (_, StateDelta) = (&*STATES, decode(input).ok()?);
    if let Ok(state) = verify_pinned_record(current.catalog(), PIN, &delta) {
        let get_root = |record: &vfq_core::state::OwnerRecord| record.current_root().cloned();
        assert_eq!(
            get_root(state.record()),
            get_root(expected.get_owner(state.record().id()).unwrap())
        );
        return Some(());
    }
    let pinned = PinnedState::verify(&FIXTURE.trust, current.catalog(), PIN, &delta).ok()?;
    assert_eq!(
        current.select_pin(&pinned).unwrap().summary_delta_since(0),
        expected.summary_delta_since(0)
    );
    Some(())
}
