//! Measures state sync, planning and the admission of roots at 4,000 owners, in thread CPU time.
//!
//! Each update is verified once by each of many sessions, so no state is in the processor's cache.
//!
//! Usage: `cargo run --release -p vfq-verify --example state_sync [ATTRIBUTE_COUNT]`

use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Write;
use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_plan::Plan;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_sql::{check_plan, parse_query};
use vfq_verify::answer::{AnswerVerifier, CoveragePolicy, CoverageScope, Statement};
use vfq_verify::{Trust, VerifiedOwnerState, VerifiedState};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OWNER_COUNT: u32 = 4_000;
const SESSION_COUNT: usize = 31;
/// Coprime to `OWNER_COUNT`, so that its multiples scatter over all owners.
const OWNER_STRIDE: u32 = 1_237;
/// For each update: its name and the number of new roots, at 70 a second.
const UPDATES: [(&str, u32); 5] = [
    ("whole state", OWNER_COUNT),
    ("nothing changed", 0),
    ("2.7 s of appends", 189),
    ("2.7 s of appends", 189),
    ("30 s of appends", 2_100),
];

const STATEMENT_CLAUSES: [&str; 4] = [
    "WHERE age > 64 GROUP BY sex",
    "WHERE owner_id IN (7, 900, 3000)",
    "GROUP BY owner_region",
    "GROUP BY owner_id",
];

fn main() {
    let mut registry = TestRegistry::new(OWNER_COUNT);
    let trust = Trust::from_catalog(registry.state().catalog());
    let mut owners =
        (0..OWNER_COUNT).map(|step| OwnerId(step * OWNER_STRIDE % OWNER_COUNT)).cycle();
    let attribute_count = std::env::args().nth(1).map_or(0, |count| count.parse().unwrap());
    owners.clone().take(attribute_count).for_each(|owner| add_attribute(&mut registry, owner));
    println!("{:28}{:>10}{:>12}{:>12}{:>12}", "update", "bytes", "build", "decode", "verify");
    let mut sessions: [Option<VerifiedState>; SESSION_COUNT] = std::array::from_fn(|_| None);
    let mut advance_sessions = |name, registry: &TestRegistry| {
        let known_size = sessions[0].as_ref().map_or(0, |known| known.tree_size());
        let build_update = || registry.build_update(SyncScope::Summary, known_size);
        measure_update(name, build_update, |index, update| {
            let next = VerifiedState::advance(&trust, sessions[index].as_ref(), update);
            sessions[index] = Some(next.unwrap());
        });
    };
    for (name, root_count) in UPDATES {
        for owner in owners.by_ref().take(root_count as usize) {
            registry.apply_write(&sign_root(&registry, owner)).unwrap();
        }
        registry.seal(Vec::new());
        advance_sessions(name, &registry);
    }
    add_attribute(&mut registry, OwnerId(0));
    registry.seal(Vec::new());
    advance_sessions("a new attribute", &registry);
    measure_update(
        "the session's own file",
        || sessions[0].as_ref().expect("the session has synchronized").to_update(),
        |_, update| VerifiedState::restore(&trust, update).unwrap(),
    );

    for clauses in STATEMENT_CLAUSES {
        let sql = format!("SELECT COUNT(*) FROM records {clauses}");
        let duration =
            measure_median(|index| plan_statement(&sql, sessions[index].as_ref().unwrap()));
        println!("planning and binding {clauses:45}{duration:>12.2?}");
    }

    let (owner, size) = (OwnerId(0), registry.state().tree_size());
    let first_update = registry.build_update(SyncScope::Owner(owner), 0);
    let known = VerifiedOwnerState::advance(&trust, owner, None, &first_update).unwrap();
    measure_update(
        "for an owner",
        || registry.build_update(SyncScope::Owner(owner), size),
        |_, update| VerifiedOwnerState::advance(&trust, owner, Some(&known), update).unwrap(),
    );

    let writes: Vec<_> = owners.take(200).map(|owner| sign_root(&registry, owner)).collect();
    let duration = measure_median(|_| {
        let mut state = registry.state().clone();
        writes.iter().for_each(|write| drop(state.apply_write(write).unwrap()));
        state.seal(Vec::new(), 0)
    });
    println!("admitting {} roots and sealing: {duration:.2?}", writes.len());
}

/// Plans `sql` at the session's state, and binds it again at the round's, as a client does.
fn plan_statement(sql: &str, state: &VerifiedState) -> [AnswerVerifier; 2] {
    let parse_statement = || parse_query(sql, state.catalog().attributes()).unwrap();
    check_plan(&parse_statement(), Plan::OnDemand, state).unwrap();
    let policy = CoveragePolicy { min_coverage: 0.9, scope: CoverageScope::All };
    std::array::from_fn(|_| {
        let statements = vec![(Statement::new(sql, Plan::OnDemand), parse_statement())];
        AnswerVerifier::new(state, policy, statements).unwrap()
    })
}

fn add_attribute(registry: &mut TestRegistry, owner: OwnerId) {
    let name = format!("score_{}", registry.state().catalog().attributes().len());
    let attribute = Attribute::new(&name, ValueType::Integer { min: 0, max: 100 });
    let (network, key) = (registry.state().network(), derive_key("owner", owner.0));
    registry.apply_write(&Write::sign_announcement(owner, attribute, network, &key)).unwrap();
}

/// Signs a root of `owner` that appends rows.
fn sign_root(registry: &TestRegistry, owner: OwnerId) -> Write {
    let row_count = registry.state().get_owner(owner).unwrap().row_count().max(3_000_000);
    let (root, proof) = registry.build_root(owner, row_count + 250);
    registry.sign_usable_root(root, proof, &derive_key("owner", owner.0))
}

/// Prints the cost of one update. `verify_update` also receives the index of a session.
fn measure_update<T>(
    name: &str,
    build_update: impl Fn() -> StateUpdate,
    mut verify_update: impl FnMut(usize, &StateUpdate) -> T,
) {
    let update = build_update();
    let bytes = encode(&update);
    println!(
        "{name:28}{:10}{:>12.2?}{:>12.2?}{:>12.2?}",
        bytes.len(),
        measure_median(|_| encode(&build_update())),
        measure_median(|_| decode::<StateUpdate>(&bytes).unwrap()),
        measure_median(|index| verify_update(index, &update)),
    );
}

fn measure_median<T>(mut operation: impl FnMut(usize) -> T) -> Duration {
    let mut durations: [Duration; SESSION_COUNT] = std::array::from_fn(|index| {
        let start_time = clock_gettime(ClockId::ThreadCPUTime);
        black_box(operation(index));
        (clock_gettime(ClockId::ThreadCPUTime) - start_time).try_into().unwrap()
    });
    durations.sort();
    durations[SESSION_COUNT / 2]
}
