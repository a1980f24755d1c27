//! Pending and Certified files, and one forgery for each of their rules.

use std::sync::LazyLock;

use rand::Rng;
use rand::seq::IndexedRandom;
use vfq_client::{LOGGED_ANSWER_FORMAT, verify_answer_file, verify_limited_file};
use vfq_core::attestation::Attestation;
use vfq_core::encoding::encode;
use vfq_core::entry::Action;
use vfq_core::ids::{MemberId, OwnerId, PinId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::round::RoundRequest;
use vfq_core::sync::SyncScope;
use vfq_reference::Answer;
use vfq_replica::testing::{TestRound, derive_key};
use vfq_sql::parse_query;
use vfq_verify::answer::logged::{LoggedAnswer, SavedEntry};
use vfq_verify::answer::{AnswerVerifier, ReportedReason, Statement, VerifiedAnswer};

use crate::mutations::run_seeded_cases;
use crate::network::{NETWORK, Network, OWNER_COUNT, POLICY};
use crate::rankings::{UNDECIDED, list_keys, select_candidates};
use crate::{Errors, build_trust, compare_on_file, mutate_byte, sign_file, sign_file_as};

const STATEMENTS: [&str; 2] = [
    "SELECT sex, COUNT(*), SUM(days_supply) FROM records WHERE age > 40 OR sex = 'F' GROUP BY 1",
    "SELECT COUNT(*) FROM records WHERE owner_id = 4",
];
const OWNER: OwnerId = OwnerId(2);
/// The members before it, from [`FIRST_CERTIFIER`] on, are six certifiers.
const REVOKED_CERTIFIER: MemberId = MemberId(11);
const FIRST_CERTIFIER: u32 = 5;
const TOO_FEW: [&str; 2] = ["owner 2 has fewer than 3 attestations", "owner 2 lacks attestations"];

static CERTIFIED_NETWORK: LazyLock<Network> = LazyLock::new(|| {
    let mut network = NETWORK.clone();
    let members = (FIRST_CERTIFIER..=REVOKED_CERTIFIER.0).map(MemberId);
    members.for_each(|member| network.registry.enroll_test_certifier(member, false));
    network.registry.enroll_test_certifier(REVOKED_CERTIFIER, true);
    for name in ["first", "second"] {
        let action = Action::CreatePin { name: name.into(), lifetime_ms: 86_400_000 };
        network.registry.submit_action(action, &derive_key("steward", 0)).unwrap();
    }
    network
});

/// A live answer with its round.
struct Case {
    round: TestRound,
    answer: VerifiedAnswer,
}

impl Case {
    fn new(sqls: &[&str]) -> Self {
        Self::run(&CERTIFIED_NETWORK, sqls, None)
    }

    fn run(network: &Network, sqls: &[&str], pin: Option<PinId>) -> Self {
        Self::run_plans(network, sqls.iter().map(|sql| network.plan_statement(sql)).collect(), pin)
    }

    fn run_plans(network: &Network, statements: Vec<Statement>, pin: Option<PinId>) -> Self {
        let plans = Vec::from_iter(statements.iter().map(|other| network.bind_statement(other)));
        let scans = plans.iter().flat_map(|plan| &plan.row_scans).map(|bound| &bound.scan);
        let set_pin = |request: &mut RoundRequest| request.pin = pin;
        let mut round = TestRound::open_edited(&network.registry, scans, set_pin, |_| ());
        let queries = statements.iter().map(|it| parse_query(&it.sql, network.schema()).unwrap());
        let statements = statements.iter().cloned().zip(queries).collect();
        let mut verifier =
            AnswerVerifier::new(round.round.root_state(), POLICY, statements).unwrap();
        round.add_cells(&mut verifier, |scan, owner| Some(network.encode_cells(owner, scan)));
        Self { answer: verifier.finish().unwrap(), round }
    }

    fn build_pending(&self) -> LoggedAnswer {
        self.round.build_logged_answer(&self.answer, Vec::new())
    }

    /// Every certifier attests all other owners, and `attestations` are those of [`OWNER`].
    fn build_with(&self, mut attestations: Vec<Signed<Attestation>>) -> LoggedAnswer {
        let others = || (0..OWNER_COUNT).map(OwnerId).filter(|&owner| owner != OWNER).collect();
        let sign =
            |member| self.round.sign_attestation(MemberId(member), |it| it.owners = others());
        attestations.extend((FIRST_CERTIFIER..REVOKED_CERTIFIER.0).map(sign));
        self.round.build_logged_answer(&self.answer, attestations)
    }

    /// Two of the certifiers of [`OWNER`] attest it, besides `third`, whose attestation is the first.
    fn build_with_third(
        &self,
        third: MemberId,
        edit: impl FnOnce(&mut Attestation),
    ) -> LoggedAnswer {
        let others = list_certifiers()[..2].to_vec();
        let others = others.into_iter().map(|member| self.round.sign_attestation(member, |_| ()));
        self.build_with(
            [self.round.sign_attestation(third, edit)].into_iter().chain(others).collect(),
        )
    }

    fn build_certified(&self) -> LoggedAnswer {
        self.build_with_third(list_certifiers()[4], |_| ())
    }
}

fn list_certifiers() -> Vec<MemberId> {
    CERTIFIED_NETWORK.registry.state().catalog().select_certifiers(OWNER)
}

fn sign_body(body: &[u8]) -> Vec<u8> {
    sign_file_as(LOGGED_ANSWER_FORMAT, <LoggedAnswer>::DOMAIN, body, &derive_key("analyst", 0))
}

fn compare_verifiers(logged: &LoggedAnswer, case: &str) -> Result<Answer, Errors> {
    compare_on_file(&sign_body(&encode(logged)), &build_trust(), case)
}

#[track_caller]
fn assert_rejected(logged: &LoggedAnswer, expected: [&str; 2]) {
    let errors = compare_verifiers(logged, expected[0]).unwrap_err();
    assert!(errors[0].contains(expected[0]) && errors[1].contains(expected[1]), "{errors:?}");
}

/// Returns the entry of the first group that has [`OWNER`].
fn find_entry(logged: &mut LoggedAnswer) -> &mut SavedEntry {
    let mut entries = logged.groups[0].rounds[0].1.iter_mut();
    entries.find(|entry| entry.blocks[0].owners.contains(OWNER)).unwrap()
}

#[test]
fn files_have_the_live_tables_at_their_level() {
    for pin in [None, Some(PinId(0))] {
        let case = Case::run(&CERTIFIED_NETWORK, &STATEMENTS, pin);
        for (logged, expected) in
            [(case.build_pending(), "committed"), (case.build_certified(), "certified")]
        {
            let results = compare_verifiers(&logged, expected).unwrap().statements;
            assert!(results.iter().map(|result| &result.table).eq(case.answer.tables()));
            assert!(results.iter().all(|result| result.assurance == expected));
        }
    }
}

#[test]
fn ranking_is_rejected_if_a_longer_limit_or_an_exclusion_admits_an_omitted_code() {
    let (key, condition) = ("diagnosis_code", "owner_id IN (0, 2)");
    let (keys, counts) = list_keys(key, "COUNT(*)", condition);
    let limit = (3..).find(|&index| counts[index - 1] != counts[index]).unwrap();
    let build_sql = |limit: usize| {
        format!(
            "SELECT {key}, COUNT(*) FROM records WHERE {condition} AND {key} IS NOT NULL \
             GROUP BY 1 ORDER BY 2 DESC LIMIT {limit}"
        )
    };
    let statement = Statement::new(&build_sql(limit), select_candidates(key, &keys, limit));
    let expected = Case::new(&[&statement.sql]).answer;
    for pin in [None, Some(PinId(0))] {
        let case = Case::run_plans(&CERTIFIED_NETWORK, vec![statement.clone()], pin);
        for logged in [case.build_pending(), case.build_certified()] {
            let result = compare_verifiers(&logged, "valid").unwrap().statements.remove(0);
            assert_eq!(&result.table, expected.table());
            let [mut longer, mut narrower] = [logged.clone(), logged];
            longer.groups[0].statements[0].sql = build_sql(limit + 1);
            assert_rejected(&longer, UNDECIDED);
            narrower.groups[0].exclusions.insert(OwnerId(0), ReportedReason::NotRequested);
            assert_rejected(&narrower, UNDECIDED);
        }
    }
}

#[test]
fn only_three_distinct_assigned_certifiers_suffice() {
    let (case, assigned) = (Case::new(&STATEMENTS), list_certifiers());
    let mut members = (FIRST_CERTIFIER..).map(MemberId);
    let unassigned = members.find(|member| !assigned.contains(member)).unwrap();
    assert!(unassigned < REVOKED_CERTIFIER);
    assert_rejected(&case.build_with(Vec::new()), TOO_FEW);
    assert_rejected(&case.build_with_third(unassigned, |_| ()), TOO_FEW);
    assert_rejected(&case.build_with_third(assigned[0], |it| it.period = 1), TOO_FEW);
    let mut claimed = case.build_pending();
    claimed.groups[0].is_certified = true;
    assert_rejected(&claimed, ["fewer than 3 attestations", "lacks attestations"]);
}

#[test]
fn attestation_needs_the_key_of_an_unrevoked_certifier() {
    let (case, third) = (Case::new(&STATEMENTS), list_certifiers()[2]);
    let expected = ["not signed by an unrevoked certifier", "not an unrevoked certifier"];
    assert_rejected(&case.build_with_third(REVOKED_CERTIFIER, |_| ()), expected);
    assert_rejected(&case.build_with_third(MemberId(99), |it| it.certifier = third), expected);
    let key = derive_key("certifier", third.0).public_key();
    let impersonate = |it: &mut Attestation| (it.certifier, it.public_key) = (third, key);
    let forged = case.build_with_third(MemberId(99), impersonate);
    assert_rejected(&forged, [expected[0], "invalid signature"]);
}

#[test]
fn attestation_must_cover_the_owner_the_round_and_the_entry() {
    let (case, third) = (Case::new(&STATEMENTS), list_certifiers()[2]);
    let (round, entry) = (case.round.round.id().0, find_entry(&mut case.build_pending()).clone());
    let (index, coordinator) = (entry.index, entry.logged.entry.body.coordinator);
    let checkpoint = case.answer.checkpoint();
    let edits: [&dyn Fn(&mut Attestation); 5] = [
        &|it| it.owners = [OwnerId(1), OwnerId(3)].into_iter().collect(),
        &|it| it.log_range.end = round,
        &|it| it.log_range.start = round + 1,
        &|it| it.exceptions.push((coordinator, index..index + 1)),
        &|it| (it.checkpoint_size, it.checkpoint_root) = (checkpoint.size(), checkpoint.root()),
    ];
    edits
        .into_iter()
        .for_each(|edit| assert_rejected(&case.build_with_third(third, edit), TOO_FEW));
    let narrow = case.build_with_third(third, |it| {
        it.log_range = round..round + 1;
        it.exceptions = vec![(coordinator, 0..index), (MemberId(0), 0..u64::MAX)];
    });
    assert!(compare_verifiers(&narrow, "narrow").is_ok());
}

#[test]
fn nothing_of_another_fork_counts() {
    let (case, third) = (Case::new(&STATEMENTS), list_certifiers()[2]);
    // The fork has the same round, in which one owner gives other cells.
    let mut network = CERTIFIED_NETWORK.clone();
    network.owners.insert(OWNER, network.owners[&OwnerId(5)].clone());
    let fork = Case::run(&network, &STATEMENTS, None);
    assert_eq!(fork.answer.checkpoint(), case.answer.checkpoint());
    assert_ne!(fork.answer.table(), case.answer.table());

    let attested = case.round.sign_attestation(third, |_| ()).body;
    let moved = fork.build_with_third(third, |it| *it = attested);
    assert_rejected(&moved, ["belongs to another history", "not a prefix"]);
    let (valid, other) = (case.build_certified(), fork.build_certified());
    let mut forged = LoggedAnswer { groups: other.groups.clone(), ..valid.clone() };
    assert_rejected(&forged, ["does not include the entry", "another entry"]);
    forged.proofs.prefixes = other.proofs.prefixes;
    assert_rejected(&forged, ["belongs to another history", "not a prefix"]);

    network.registry.timestamp_ms += 1;
    let state = Case::run(&network, &STATEMENTS, None).build_pending().state;
    assert_rejected(&LoggedAnswer { state, ..valid }, ["has forked", "of another history"]);
}

#[test]
fn attestation_must_be_logged_under_a_valid_checkpoint() {
    let valid = Case::new(&STATEMENTS).build_certified();
    let mut forged = valid.clone();
    forged.proofs.attestations[0].index += 1;
    assert_rejected(&forged, ["does not include the entry", "another entry"]);
    let mut forged = valid.clone();
    forged.proofs.checkpoint.signatures.truncate(2);
    assert_rejected(&forged, ["2 signatures", "fewer than 3 signers"]);
    let mut forged = valid;
    forged.proofs.prefixes.reverse();
    assert_rejected(&forged, ["out of order", "out of order"]);
}

#[test]
fn blocks_must_be_the_logged_ones() {
    let valid = Case::new(&STATEMENTS).build_certified();
    let edits: [fn(&mut SavedEntry); 4] = [
        |entry| {
            let mut body = entry.blocks[0].block.body.to_vec();
            *body.last_mut().unwrap() ^= 1;
            entry.blocks[0].block.body = body.into();
        },
        |entry| {
            entry.blocks[0].owners =
                entry.blocks[0].owners.iter().map(|id| OwnerId(id.0 + 1)).collect()
        },
        |entry| entry.blocks[0].position ^= 1,
        |entry| entry.blocks.clear(),
    ];
    for edit in edits {
        let mut forged = valid.clone();
        edit(find_entry(&mut forged));
        assert_rejected(&forged, ["not the logged ones", ""]);
    }
    let mut forged = valid;
    forged.groups[0].rounds[0].0.lanes[0].swap(0, 1);
    assert_rejected(&forged, ["another round"; 2]);
}

#[test]
fn cells_must_be_of_the_statement_and_of_its_roots() {
    let case = Case::new(&STATEMENTS);
    let mut forged = case.build_certified();
    forged.groups[0].statements[0].sql = STATEMENTS[0].replace("40", "41");
    assert_rejected(&forged, ["lacks its cells", "has no cells"]);

    // The round is in the same history, but later than the state.
    let mut network = CERTIFIED_NETWORK.clone();
    network.registry = case.round.registry.clone();
    let later = Case::run(&network, &STATEMENTS, None);
    let mut forged = later.round.build_logged_answer(&case.answer, Vec::new());
    forged.proofs.prefixes.retain(|prefix| prefix.size == case.answer.checkpoint().size());
    let valid = later.build_pending();
    forged.proofs.prefixes.extend(valid.proofs.prefixes);
    forged.groups = valid.groups;
    assert_rejected(&forged, ["another round"; 2]);

    let [first, second] = [0, 1]
        .map(|id| Case::run(&CERTIFIED_NETWORK, &STATEMENTS, Some(PinId(id))).build_certified());
    for forged in [
        LoggedAnswer { pin: first.pin.clone(), ..case.build_certified() },
        LoggedAnswer { pin: second.pin, ..first.clone() },
        LoggedAnswer { pin: None, ..first },
    ] {
        assert_rejected(&forged, ["another round"; 2]);
    }
}

#[test]
fn dropped_owner_must_be_listed_and_leave_enough_coverage() {
    let case = Case::new(&STATEMENTS);
    let mut forged = case.build_certified();
    find_entry(&mut forged).blocks[0].ignored_owners = [OWNER].into_iter().collect();
    assert_rejected(&forged, ["owner 2 is not excluded", "owner 2 has no cells"]);

    let mut logged = case.build_with(Vec::new());
    logged.groups[0].exclusions.insert(OWNER, ReportedReason::Uncertified);
    let results = compare_verifiers(&logged, "uncertified").unwrap().statements;
    assert!(results[0].excluded.contains(&(OWNER, "uncertified".into())));
    assert_ne!(results[0].table, *case.answer.table());
    let answer = verify_answer_file(sign_body(&encode(&logged)).into(), &build_trust()).unwrap();
    assert!(answer.summary().statements.iter().map(|it| it.has_changed).eq([true, false]));

    logged.policy.min_coverage = case.answer.coverage().owners.min(case.answer.coverage().rows);
    assert_rejected(&logged, ["refused", "coverage"]);
    let mut pinned =
        Case::run(&CERTIFIED_NETWORK, &STATEMENTS, Some(PinId(0))).build_with(Vec::new());
    pinned.groups[0].exclusions.insert(OWNER, ReportedReason::Uncertified);
    assert_rejected(&pinned, ["without a logged event", "no logged event"]);
}

#[test]
fn row_proofs_replace_the_attestations_and_the_logged_cells_of_their_owner() {
    let (network, case) =
        (&*CERTIFIED_NETWORK, Case::run(&CERTIFIED_NETWORK, &STATEMENTS, Some(PinId(0))));
    let mut logged = case.build_with(Vec::new());
    assert_rejected(&logged, TOO_FEW);
    let root = network.registry.state().get_owner(OWNER).unwrap().root.as_ref();
    logged.pin = case.answer.summary().state.with_roots(root).unwrap().to_saved_pin();
    let (scans, _) = case.answer.statements()[0].group_owners([OWNER]).remove(0);
    let proof = network.prove_scans(OWNER, &scans);
    logged.row_proofs.insert((0, OWNER), proof.clone());
    let results = compare_verifiers(&logged, "a row proof").unwrap().statements;
    assert_eq!((results[0].assurance, &results[0].table), ("certified", case.answer.table()));

    for key in [(0, OwnerId(4)), (1, OWNER), (2, OWNER), (0, OwnerId(OWNER_COUNT))] {
        let mut forged = logged.clone();
        forged.row_proofs.insert(key, proof.clone());
        assert!(compare_verifiers(&forged, "a surplus row proof").is_err(), "{key:?}");
    }
    let other_cells = network.prove_scans(OwnerId(4), &scans).cells;
    logged.row_proofs.get_mut(&(0, OWNER)).unwrap().cells = other_cells;
    assert!(compare_verifiers(&logged, "other cells").is_err());
}

#[test]
fn only_the_author_can_change_a_file() {
    let body = encode(&Case::new(&STATEMENTS).build_certified());
    let key = derive_key("analyst", 1);
    let file = sign_file_as(LOGGED_ANSWER_FORMAT, <LoggedAnswer>::DOMAIN, &body, &key);
    let errors = compare_on_file(&file, &build_trust(), "another key").unwrap_err();
    assert!(errors.iter().all(|error| error.contains("signature")), "{errors:?}");
}

#[test]
fn attestations_say_nothing_about_scans_that_certificates_do_not_cover() {
    let build_sql = |count: usize| {
        let terms = (0..count).map(|index| format!("age = {index} AND days_supply = {index}"));
        format!("SELECT COUNT(*) FROM records WHERE {}", Vec::from_iter(terms).join(" OR "))
    };
    assert!(compare_verifiers(&Case::new(&[&build_sql(16)]).build_certified(), "16").is_ok());
    let case = Case::new(&[STATEMENTS[0], &build_sql(17)]);
    assert_rejected(&case.build_certified(), ["certificates cover no", "do not cover"]);
    assert!(compare_verifiers(&case.build_pending(), "17").is_ok());

    let mut forged = Case::run(&NETWORK, &STATEMENTS, None).build_pending();
    forged.groups[0].is_certified = true;
    assert_rejected(&forged, ["fewer than 3 certifiers", "too few certifiers"]);
}

#[test]
fn groups_of_a_study_have_their_own_levels_and_owners() {
    let (case, mut logged) = (Case::new(&STATEMENTS), Case::new(&STATEMENTS).build_certified());
    logged.groups.extend(case.build_pending().groups);
    logged.groups[1].exclusions.insert(OWNER, ReportedReason::Offline);
    let results = compare_verifiers(&logged, "study").unwrap().statements;
    let levels = results.iter().map(|it| (it.assurance, it.included.contains(&OWNER)));
    assert!(levels.step_by(2).eq([("certified", true), ("committed", false)]));
    logged.groups.clear();
    assert_rejected(&logged, ["0 statements"; 2]);
}

#[test]
fn certifier_limits_the_groups_of_each_query_and_the_rows_of_all() {
    // The statements share one block for each entry, and each has the four groups of `sex`.
    let sql = "SELECT sex, COUNT(*) FROM records WHERE owner_id < 3 GROUP BY 1";
    let build_study = |sql: &str| {
        let mut logged = Case::new(&[sql; 2]).build_certified();
        logged.groups.push(logged.groups[0].clone());
        sign_body(&encode(&logged))
    };
    let saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql); 4], &[1]);
    for (file, max_count, expected) in [
        (sign_file(&encode(&saved), &derive_key("analyst", 0)), 16, "more than 15 groups"),
        (build_study(sql), 16, "more than 15 rows"),
        (build_study(&format!("{sql} ORDER BY 1 LIMIT 1")), 8, "more than 7 groups"),
    ] {
        let verify = |count| verify_limited_file(file.clone().into(), &build_trust(), Some(count));
        assert!(verify(max_count).is_ok());
        assert!(verify(max_count - 1).unwrap_err().to_string().contains(expected));
    }
}

#[test]
fn state_of_the_author_must_follow_that_of_the_answer_in_the_same_history() {
    let case = Case::run(&CERTIFIED_NETWORK, &STATEMENTS, Some(PinId(0)));
    let mut logged = case.build_pending();
    let earlier = CERTIFIED_NETWORK.registry.build_update(SyncScope::Summary, 0);
    let later = logged.state.clone();
    let other = Case::new(&STATEMENTS).build_pending().state;
    let sizes = logged.proofs.prefixes.iter().map(|prefix| prefix.size);
    logged.proofs = case.round.prove_prefixes(sizes.chain([earlier.checkpoint.size()]).collect());
    (logged.state, logged.author_state) = (earlier.clone(), Some(later.clone()));
    compare_verifiers(&logged, "author_state").unwrap();
    for (state, author_state) in [(&later, &earlier), (&later, &later), (&earlier, &other)] {
        (logged.state, logged.author_state) = (state.clone(), Some(author_state.clone()));
        assert_rejected(&logged, ["does not follow"; 2]);
    }
}

#[test]
fn file_of_version_1_keeps_its_mask_when_it_is_rewritten() {
    let case = Case::new(&["SELECT SUM(days_supply), STDDEV(days_supply) FROM records"]);
    let LoggedAnswer { author, state, pin, policy, groups, proofs, .. } = case.build_pending();
    let earlier = LoggedAnswer {
        author,
        state,
        pin,
        policy,
        min_cell_count: Some(11),
        groups,
        proofs,
        row_proofs: (),
        author_state: (),
        has_earlier_mask: (),
    };
    let list_counts = |file: Vec<u8>| {
        compare_on_file(&file, &build_trust(), "has_earlier_mask").unwrap();
        let answer = verify_answer_file(file.into(), &build_trust()).unwrap();
        answer.tables()[0].rows[0].record_counts.clone()
    };
    let mut format = LOGGED_ANSWER_FORMAT;
    format.version = 1;
    let (domain, key) = (LoggedAnswer::<(), (), ()>::DOMAIN, derive_key("analyst", 0));
    let expected = list_counts(sign_file_as(format, domain, &encode(&earlier), &key));
    let mut logged = <LoggedAnswer>::from(earlier);
    assert_eq!(list_counts(sign_body(&encode(&logged))), expected);
    logged.has_earlier_mask = false;
    assert_ne!(list_counts(sign_body(&encode(&logged))), expected);
}

#[test]
fn mutated_bytes_get_equal_outcomes() {
    let logged = Case::new(&STATEMENTS).build_certified();
    let (body, start) = (encode(&logged), encode(&logged.state).len());
    let regions = [start..start + 600, start..body.len()];
    run_seeded_cases(600, |random, case| {
        let (mut body, region) = (body.clone(), regions.choose(random).unwrap().clone());
        mutate_byte(&mut body, random.random_range(region), random);
        compare_on_file(&sign_body(&body), &build_trust(), case).is_ok()
    });
}
