//! Measures the cost of admitting roots and of state sync, on one thread.
//!
//! Usage: `cargo run --release -p vfq-verify --example state_sync [ATTRIBUTES_PER_OWNER]`

use std::hint::black_box;
use std::time::{Duration, Instant};

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Write;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_core::testing::{TestRegistry, derive_key};
use vfq_verify::{Trust, VerifiedState};

const OWNER_COUNT: u32 = 4_000;
/// The roots that change between two queries of one session at peak load.
const CHANGED_OWNER_COUNT: usize = 190;

fn main() {
    let attribute_count: u32 =
        std::env::args().nth(1).map_or(0, |count| count.parse().expect("the argument is a count"));
    let mut registry = TestRegistry::new(OWNER_COUNT);
    let (network, trust) =
        (registry.state().network(), Trust::from_catalog(registry.state().catalog()));
    let sign_root = |registry: &TestRegistry, owner: u32, row_count, view_slots| {
        let (root, proof) = registry.build_root(OwnerId(owner), row_count, view_slots);
        Write::sign_root(root, proof, network, &derive_key("owner", owner))
    };
    for owner in 0..OWNER_COUNT {
        let key = derive_key("owner", owner);
        for index in 0..attribute_count {
            let attribute = Attribute::new(&format!("flag_{index}"), ValueType::Boolean);
            registry
                .apply_write(&Write::sign_announcement(OwnerId(owner), attribute, network, &key))
                .unwrap();
        }
        registry.apply_write(&sign_root(&registry, owner, 3_000_001, [Hash([1; 32]); _])).unwrap();
    }
    let known_size = registry.seal(Vec::new()).checkpoint.size();
    let snapshot = registry.build_update(SyncScope::Full, 0);
    let known = VerifiedState::advance(&trust, None, &snapshot).unwrap();
    println!("whole state: {} bytes", encode(&snapshot).len());
    print_duration("verify whole state", || {
        VerifiedState::advance(&trust, None, &snapshot).unwrap()
    });
    print_duration("restore own session", || VerifiedState::restore(&trust, &snapshot).unwrap());

    let owners = (0..OWNER_COUNT)
        .step_by(OWNER_COUNT as usize / CHANGED_OWNER_COUNT)
        .take(CHANGED_OWNER_COUNT);
    let mut view_slots = [Hash([2; 32]); _];
    let writes: Vec<_> =
        owners.clone().map(|owner| sign_root(&registry, owner, 3_000_250, view_slots)).collect();
    println!("root update: {} bytes in the log", writes[0].to_leaves()[0].len());
    print_duration("admit 190 roots and seal", || {
        let mut state = registry.state().clone();
        writes.iter().for_each(|write| drop(state.apply_write(write).unwrap()));
        state.seal(Vec::new(), 0)
    });
    writes.iter().for_each(|write| drop(registry.apply_write(write).unwrap()));
    let latest_size = registry.seal(Vec::new()).checkpoint.size();

    let update = registry.build_update(SyncScope::Full, known_size);
    println!("update with 190 roots: {} bytes", encode(&update).len());
    print_duration("build and encode it", || {
        encode(&registry.build_update(SyncScope::Full, known_size))
    });
    print_duration("verify it", || VerifiedState::advance(&trust, Some(&known), &update).unwrap());
    let bytes = encode(&update);
    print_duration("decode it", || decode::<StateUpdate>(&bytes).unwrap());
    let latest = VerifiedState::advance(&trust, Some(&known), &update).unwrap();
    let empty_update = registry.build_update(SyncScope::Full, latest_size);
    println!("empty update: {} bytes", encode(&empty_update).len());
    print_duration("verify it", || {
        VerifiedState::advance(&trust, Some(&latest), &empty_update).unwrap()
    });
    let owner_update = registry.build_update(SyncScope::Owner(OwnerId(0)), known_size);
    println!("owner's update: {} bytes", encode(&owner_update).len());

    view_slots[12] = Hash([3; 32]);
    owners.for_each(|owner| {
        drop(registry.apply_write(&sign_root(&registry, owner, 3_000_250, view_slots)).unwrap())
    });
    registry.seal(Vec::new());
    let view_update = registry.build_update(SyncScope::Full, latest_size);
    println!("update with 190 roots that only add a view: {} bytes", encode(&view_update).len());

    let view = &latest.catalog().views()[0].view;
    print_duration("select the owners of a view", || {
        latest
            .owners()
            .filter(|record| record.active_root().is_some() && record.has_view(view))
            .count()
    });
}

fn print_duration<T>(label: &str, operation: impl Fn() -> T) {
    let mut durations: [Duration; 21] = std::array::from_fn(|_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    durations.sort();
    println!(
        "{label}: median {:.1?}, minimum {:.1?}",
        durations[durations.len() / 2],
        durations[0]
    );
}
