//! Measures the cost of admitting roots and of state sync at 4,000 owners, on one thread.
//!
//! Usage: `cargo run --release -p vfq-verify --example state_sync [ATTRIBUTE_COUNT]`

use std::hint::black_box;
use std::time::{Duration, Instant};

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Write;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::OwnerId;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::{Trust, VerifiedOwnerState, VerifiedState};

const OWNER_COUNT: u32 = 4_000;
/// Coprime to `OWNER_COUNT`, so that its multiples scatter over all owners.
const OWNER_STRIDE: u32 = 1_237;
/// For each update: its name, the number of appends, and the number of roots that only add a view.
const UPDATES: [(&str, u32, u32); 4] = [
    ("nothing changed", 0, 0),
    ("2 s of appends", 140, 0),
    ("2 s of appends and views", 140, 800),
    ("30 s of appends and views", 1_640, 12_000),
];

fn main() {
    let mut registry = TestRegistry::new(OWNER_COUNT);
    let trust = Trust::from_catalog(registry.state().catalog());
    let mut owners =
        (0..OWNER_COUNT).map(|step| OwnerId(step * OWNER_STRIDE % OWNER_COUNT)).cycle();
    let attribute_count = std::env::args().nth(1).map_or(0, |count| count.parse().unwrap());
    owners.clone().take(attribute_count).for_each(|owner| add_attribute(&mut registry, owner));
    let mut known: Option<VerifiedState> = None;
    println!("{:28}{:>10}{:>12}{:>12}{:>12}", "update", "bytes", "build", "decode", "verify");
    for (name, append_count, view_count) in
        [("whole state", OWNER_COUNT, 0)].into_iter().chain(UPDATES)
    {
        for (index, owner) in (0..append_count + view_count).zip(&mut owners) {
            registry.apply_write(&sign_root(&registry, owner, index < append_count)).unwrap();
        }
        registry.seal(Vec::new());
        let known_size = known.as_ref().map_or(0, |known| known.tree_size());
        known = Some(measure_update(
            name,
            || registry.build_update(SyncScope::Full, known_size),
            |update| VerifiedState::advance(&trust, known.as_ref(), update).unwrap(),
        ));
    }
    let known = known.expect("UPDATES is not empty");
    add_attribute(&mut registry, OwnerId(0));
    registry.seal(Vec::new());
    measure_update(
        "a new attribute",
        || registry.build_update(SyncScope::Full, known.tree_size()),
        |update| VerifiedState::advance(&trust, Some(&known), update).unwrap(),
    );
    measure_update(
        "the session's own file",
        || registry.build_update(SyncScope::Full, 0),
        |update| VerifiedState::restore(&trust, update).unwrap(),
    );

    let (owner, size) = (OwnerId(0), registry.state().tree_size());
    let first_update = registry.build_update(SyncScope::Owner(owner), 0);
    let known = VerifiedOwnerState::advance(&trust, owner, None, &first_update).unwrap();
    measure_update(
        "for an owner",
        || registry.build_update(SyncScope::Owner(owner), size),
        |update| VerifiedOwnerState::advance(&trust, owner, Some(&known), update).unwrap(),
    );

    let writes: Vec<_> = owners.take(200).map(|owner| sign_root(&registry, owner, true)).collect();
    let duration = measure_median(|| {
        let mut state = registry.state().clone();
        writes.iter().for_each(|write| drop(state.apply_write(write).unwrap()));
        state.seal(Vec::new(), 0)
    });
    println!("admitting {} roots and sealing: {duration:.2?}", writes.len());
}

fn add_attribute(registry: &mut TestRegistry, owner: OwnerId) {
    let name = format!("score_{}", registry.state().catalog().attributes().len());
    let attribute = Attribute::new(&name, ValueType::Integer { min: 0, max: 100 });
    let (network, key) = (registry.state().network(), derive_key("owner", owner.0));
    registry.apply_write(&Write::sign_announcement(owner, attribute, network, &key)).unwrap();
}

/// Signs the next root of `owner`. An append changes every slot, and a new view only the last.
fn sign_root(registry: &TestRegistry, owner: OwnerId, is_append: bool) -> Write {
    let state = registry.state();
    let current = state.get_owner(owner).unwrap().current_root();
    let (row_count, mut slots) =
        current.map_or((3_000_000, [Hash::ZERO; _]), |root| (root.row_count, root.view_slots()));
    let (added_rows, first_slot) = if is_append { (250, 0) } else { (0, VIEW_SLOT_COUNT - 1) };
    slots[first_slot..].fill(hash_value("slot", &state.tree_size()));
    let (root, proof) = registry.build_root(owner, row_count + added_rows, slots);
    registry.sign_usable_root(root, proof, &derive_key("owner", owner.0))
}

/// Prints the cost of one update, and returns the state that it leads to.
fn measure_update<T>(
    name: &str,
    build_update: impl Fn() -> StateUpdate,
    verify_update: impl Fn(&StateUpdate) -> T,
) -> T {
    let update = build_update();
    let bytes = encode(&update);
    println!(
        "{name:28}{:10}{:>12.2?}{:>12.2?}{:>12.2?}",
        bytes.len(),
        measure_median(|| encode(&build_update())),
        measure_median(|| decode::<StateUpdate>(&bytes).unwrap()),
        measure_median(|| verify_update(&update)),
    );
    verify_update(&update)
}

fn measure_median<T>(operation: impl Fn() -> T) -> Duration {
    let mut durations: [Duration; 21] = std::array::from_fn(|_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    durations.sort();
    durations[durations.len() / 2]
}
