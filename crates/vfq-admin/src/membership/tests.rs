use super::*;
use crate::{Problem, Problems, RosterRow};

fn build_row(name: &str, key_byte: u8, role: PartyRole) -> RosterRow {
    Party { name: name.into(), public_key: SecretKey::from_seed([key_byte; 32]).public_key(), role }
        .into()
}

fn build_owner(name: &str, key_byte: u8, kind: &str, max_rows: Option<u64>) -> RosterRow {
    build_row(
        name,
        key_byte,
        PartyRole::Owner { kind: kind.into(), region: "west".into(), max_rows },
    )
}

fn build_coordinator(name: &str, key_byte: u8, address: &str) -> RosterRow {
    build_row(name, key_byte, PartyRole::Coordinator { address: address.into() })
}

fn build_roster() -> Vec<RosterRow> {
    vec![
        build_row("r0", 1, PartyRole::new_registry("r0:7000", None).unwrap()),
        build_coordinator("c0", 2, "c0:7100"),
        build_row("alice", 3, PartyRole::Analyst),
        build_owner("north", 4, "clinic", Some(500)),
    ]
}

/// Applies `changes`, and returns the kind, identifier and sequence of each.
fn apply_changes(
    membership: &mut Membership,
    changes: Result<Vec<Change>, Problems>,
) -> Vec<(ChangeKind, u32, u32)> {
    let apply_change = |Change { kind, enrollment }| {
        membership.insert(Enrollment::clone(&enrollment));
        (kind, enrollment.id, enrollment.sequence)
    };
    changes.unwrap().into_iter().map(apply_change).collect()
}

fn build_membership() -> Membership {
    let mut membership = Membership::default();
    let changes = membership.plan_enrollments(&build_roster());
    apply_changes(&mut membership, changes);
    membership
}

fn get_problem(result: Result<Vec<Change>, Problems>) -> Problem {
    let Problems(mut problems) = result.unwrap_err();
    assert_eq!(problems.len(), 1, "{problems:?}");
    problems.remove(0).1
}

#[test]
fn enrolls_each_new_party_once_and_keeps_an_unstated_row_limit() {
    let mut membership = build_membership();
    let south = build_owner("south", 5, "clinic", None);
    let rows = [
        build_owner("NORTH", 4, "clinic", None),
        south.clone(),
        south,
        build_coordinator("c0", 2, "moved:7100"),
    ];
    let changes = membership.plan_enrollments(&rows);
    assert_eq!(
        apply_changes(&mut membership, changes),
        [(ChangeKind::Enroll, 1, 0), (ChangeKind::Update, 0, 1)]
    );
    assert_eq!(membership.plan_enrollments(&rows), Ok(Vec::new()));
}

#[test]
fn old_roster_undoes_no_rotation_and_no_revocation() {
    let mut membership = build_membership();
    let changes = membership.plan_rotations(&[build_coordinator("c0", 9, "new:7100")], false);
    assert_eq!(apply_changes(&mut membership, changes), [(ChangeKind::Rotate, 0, 1)]);
    let changes = membership.plan_revocations(&["Alice".into(), "alice".into()]);
    assert_eq!(apply_changes(&mut membership, changes), [(ChangeKind::Revoke, 1, 1)]);

    let roster = build_roster();
    assert_eq!(membership.plan_enrollments(&roster), Ok(Vec::new()));
    assert_eq!(
        get_problem(membership.plan_rotations(&roster[1..2], false)),
        Problem::KeyInUse("c0".into())
    );
    assert_eq!(
        get_problem(membership.plan_rotations(&roster[2..3], false)),
        Problem::StillRevoked("alice".into())
    );
    let problem = get_problem(membership.plan_rotations(&roster[2..3], true));
    assert!(problem.to_string().contains("needs a new key"), "{problem}");
    let mut row = roster[2].clone();
    row.party.public_key = vfq_core::keys::SecretKey::from_seed([77; 32]).public_key();
    let changes = membership.plan_rotations(&[row], true);
    assert_eq!(apply_changes(&mut membership, changes), [(ChangeKind::Reinstate, 1, 2)]);
}

#[test]
fn rotation_changes_only_the_key_of_an_owner() {
    let rows = [build_owner("north", 9, "pharmacy", Some(1_000_000))];
    let changes = build_membership().plan_rotations(&rows, false).unwrap();
    assert_eq!(changes[0].enrollment.party, build_owner("north", 9, "clinic", Some(500)).party);
}

#[test]
fn rejects_rows_that_conflict_with_the_membership_or_each_other() {
    let analyst = |name, key_byte| build_row(name, key_byte, PartyRole::Analyst);
    let weak_party = Party { public_key: PublicKey([0; 32]), ..analyst("bob", 9).party };
    let cases = [
        (vec![weak_party.into()], Problem::WeakPublicKey),
        (vec![analyst("alice", 9)], Problem::OtherKeyEnrolled("alice".into())),
        (vec![analyst("bob", 4)], Problem::KeyInUse("north".into())),
        (vec![analyst("bob", 9), analyst("carol", 9)], Problem::KeyInUse("bob".into())),
        (vec![analyst("bob", 8), analyst("bob", 9)], Problem::ConflictingRow("bob".into())),
        (vec![analyst("north", 4)], Problem::RoleChanged { name: "north".into(), role: "owner" }),
        (
            vec![build_coordinator("c1", 9, "r0:7001")],
            Problem::AddressInUse { address: "r0:7001".into(), name: "r0".into() },
        ),
        (
            vec![build_owner("south", 9, "Clinic", None)],
            Problem::InconsistentCase { value: "Clinic".into(), existing: "clinic".into() },
        ),
        (
            vec![build_coordinator("c1", 8, "c1:1"), build_coordinator("c2", 9, "c2:1")],
            Problem::SeveralCoordinators,
        ),
    ];
    let membership = build_membership();
    for (rows, expected) in cases {
        assert_eq!(get_problem(membership.plan_enrollments(&rows)), expected);
    }
    assert_eq!(
        get_problem(membership.plan_revocations(&["x".into()])),
        Problem::UnknownName("x".into())
    );
}

#[test]
fn notices_a_revocation_whose_sequence_the_log_has_used_for_another_statement() {
    let key = SecretKey::from_seed([9; 32]);
    let network = crate::Network::create("origin", &key, &build_roster(), |_| {}).unwrap();
    let mut state = vfq_replica::Replica::from_genesis(&network.genesis).unwrap();
    let mut membership = network.membership.clone();
    let sign_write = |enrollment: &Enrollment| enrollment.sign_write(network.id(), &key).unwrap();
    let rows = [build_row("alice", 5, PartyRole::Analyst)];
    let rotation = membership.plan_rotations(&rows, false).unwrap().remove(0);
    state.apply_write(&sign_write(&rotation.enrollment)).unwrap();
    let revocations = membership.plan_revocations(&["alice".into()]);
    apply_changes(&mut membership, revocations);

    let unlogged = membership.list_unlogged(&state);
    assert!(matches!(&unlogged[..], [enrollment] if enrollment.is_revoked), "{unlogged:?}");
    membership.adopt_enrollments(&state);
    assert!(membership.list_unlogged(&state).is_empty());
}
