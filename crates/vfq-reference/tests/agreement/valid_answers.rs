//! Answers that both verifiers must accept with equal tables, owners and assurance.

use std::collections::BTreeSet;
use std::fs;

use vfq_core::entry::{Action, OwnerRestoration, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_files::fixtures::get_fixture_path;
use vfq_plan::Plan;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::answer::{CoverageScope, ReportedReason, Statement};

use crate::compare_verifiers;
use crate::network::{DISHONEST_OWNER, LARGE_OWNER, NETWORK, Network, OWNER_COUNT};

pub fn plan_statements() -> impl Iterator<Item = Statement> {
    include_str!("statements.sql").lines().map(|sql| NETWORK.plan_statement(sql))
}

#[test]
fn rounds_and_row_proofs_give_equal_results() {
    let mut reasons = BTreeSet::new();
    for statement in plan_statements() {
        let sql = statement.sql.clone();
        let mut saved = NETWORK.collect_answer(vec![statement]);
        for owner in [LARGE_OWNER, OwnerId(1), DISHONEST_OWNER] {
            NETWORK.add_row_proof(&mut saved, 0, owner);
        }
        let result = compare_verifiers(&saved, &sql).unwrap().statements.remove(0);
        assert_eq!(result.proved[..2], [0, 1].map(OwnerId), "{sql}");
        reasons.extend(result.excluded.into_iter().map(|(_, reason)| reason));
    }
    assert_eq!(
        Vec::from_iter(reasons).join(" "),
        "challenge_overdue cross_check_failed missing_attribute no_root offline suspended"
    );
}

/// The 70 chunks of the large owner form one part up to a width of 2,048, and two parts above it.
#[test]
fn row_proofs_are_divided_into_parts_at_the_same_width() {
    let proof_sizes = [196, 197, 198, 199].map(|pair_count| {
        let pairs = (0..pair_count).map(|n| format!("(age = {} AND days_supply = {n})", n % 100));
        let filter = Vec::from_iter(pairs).join(" OR ");
        let sql = format!("SELECT COUNT(*) FROM records WHERE owner_id = 0 AND ({filter})");
        let mut saved = NETWORK.collect_answer(vec![Statement::new(&sql, Plan::OnDemand)]);
        NETWORK.add_row_proof(&mut saved, 0, LARGE_OWNER);
        assert_eq!(compare_verifiers(&saved, "parts").unwrap().statements[0].proved, [LARGE_OWNER]);
        saved.row_proofs[0][&LARGE_OWNER].argument.len()
    });
    assert!(proof_sizes[3] > proof_sizes[0] * 3 / 2, "no proof has two parts: {proof_sizes:?}");
}

#[test]
fn statements_of_one_answer_share_exclusions_and_coverage_scope() {
    let mut saved = NETWORK.collect_answer(plan_statements().step_by(4).collect());
    saved.policy.min_coverage = 0.9;
    assert!(compare_verifiers(&saved, "all").unwrap_err()[1].contains("coverage"));
    saved.policy.scope = CoverageScope::Holders;
    let answer = compare_verifiers(&saved, "holders").unwrap();
    assert_eq!(answer.statements[0].included, Vec::from_iter((0..8).map(OwnerId)));
}

/// Adds the row proof that both verifiers ask for next, until both accept.
#[test]
fn rule_for_row_proofs_names_the_same_owners() {
    let mut proved_counts = Vec::new();
    for (share, outputs, clauses) in [
        (0.14, "COUNT(*)", ""),
        (0.19, "COUNT(*)", ""),
        (0.2, "sex, payer, COUNT(*)", "GROUP BY 1, 2"),
        (0.24, "sex, payer, COUNT(*)", "GROUP BY 1, 2 ORDER BY 3 LIMIT 9"),
        (0.25, "owner_id, payer, SUM(dispense_amount)", "GROUP BY 1, 2"),
        (0.25, "owner_id, payer, SUM(dispense_amount)", "GROUP BY 1, 2 LIMIT 999"),
        (0.6, "age, SUM(dispense_amount)", "GROUP BY 1"),
        (0.3, "sex, MAX(dispense_amount), MIN(age)", "GROUP BY 1"),
        (0.9, "COUNT(*)", "AND age = 7"),
        (0.3, "sex, MAX(age), SUM(dispense_amount)", "GROUP BY 1"),
        (0.3, "owner_id, MAX(age), SUM(dispense_amount)", "GROUP BY 1"),
        (0.2, "owner_id, sex, COUNT(*)", "GROUP BY 1, 2 HAVING COUNT(*) <= 150"),
    ] {
        let sql = format!("SELECT {outputs} FROM records WHERE owner_id > 0 {clauses}");
        let mut saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(&sql)]);
        saved.max_unproved_share = share;
        while let Err([fast, reference]) = compare_verifiers(&saved, &sql) {
            assert!(fast.ends_with(&reference), "{sql}: {fast:?} differs from {reference:?}");
            let owner = reference.split(' ').find_map(|word| word.parse().ok()).unwrap();
            NETWORK.add_row_proof(&mut saved, 0, OwnerId(owner));
        }
        proved_counts.push(saved.row_proofs[0].len());
    }
    assert_eq!(proved_counts, [4, 1, 2, 2, 2, 11, 3, 5, 0, 4, 0, 8]);
}

#[test]
fn row_proof_of_an_unselected_owner_does_not_count_as_proved() {
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1";
    let mut saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql)]);
    NETWORK.add_row_proof(&mut saved, 0, OwnerId(2));
    assert!(compare_verifiers(&saved, sql).unwrap().statements[0].proved.is_empty());
}

#[test]
fn owner_with_a_lost_root_counts_against_coverage_with_the_lost_rows() {
    for reset_count in [0, 1] {
        let mut network = NETWORK.clone();
        let record = network.registry.state().get_owner(OwnerId(0)).unwrap();
        let lost = OwnerRestoration { reset_count, row_count: 99_999, ..record.into() };
        network
            .registry
            .submit_action(Action::RestoreOwner(lost), &derive_key("steward", 0))
            .unwrap();
        let saved = network.collect_answer(plan_statements().take(1).collect());
        let result = compare_verifiers(&saved, "lost root").unwrap().statements.remove(0);
        assert_eq!(result.excluded[0], (OwnerId(0), "no_root".into()));
        assert!(result.coverage[1] < 0.5, "{:?}", result.coverage);
    }
}

#[test]
fn upgraded_network_in_a_later_epoch_gives_equal_exclusions() {
    let (mut registry, steward) = (
        TestRegistry::with_format_version(OWNER_COUNT, FormatVersion::V1),
        derive_key("steward", 0),
    );
    for (owner, version) in [(0, FormatVersion::V2), (1, FormatVersion::V3), (2, FormatVersion::V4)]
    {
        registry.publish_root(OwnerId(owner), 10, Default::default()).unwrap();
        registry.submit_action(Action::Upgrade(version), &steward).unwrap();
    }
    let catalog = registry.state().catalog().clone();
    let mut key_set = catalog.key_set().body.clone();
    (key_set.sequence, key_set.epoch.number, key_set.epoch.has_own_origin) = (1, 1, true);
    let key_set = Signed::sign(key_set, catalog.network(), &steward);
    registry.submit(&Write::InstallKeySet(key_set)).unwrap();
    let quota = Action::SetRetractionQuota { owner: OwnerId(1), row_count: Some(7) };
    registry.submit_action(quota, &steward).unwrap();

    let network = Network { registry, ..NETWORK.clone() };
    let statement =
        network.plan_statement("SELECT COUNT(*) FROM records WHERE age > 200 AND owner_id < 3");
    let saved = network.collect_answer(vec![statement]);
    let result = compare_verifiers(&saved, "upgraded").unwrap().statements.remove(0);
    assert_eq!(result.excluded, [(OwnerId(0), "no_row_commitment".into())]);
    assert_eq!(result.included, [1, 2].map(OwnerId));
}

#[test]
fn both_refuse_an_answer_from_which_every_owner_is_excluded() {
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1";
    let mut saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql)]);
    saved.exclusions.push((OwnerId(1), ReportedReason::NoRowProof));
    assert_eq!(saved.policy.min_coverage, 0.0);
    assert!(
        compare_verifiers(&saved, sql).unwrap_err().iter().all(|error| error.contains("no owner"))
    );
}

#[test]
fn reads_the_trust_file_that_a_cluster_writes() {
    let text = fs::read_to_string(get_fixture_path("network-v1/cluster/trust.toml")).unwrap();
    assert!(toml::from_str::<vfq_reference::Trust>(&text).is_ok());
    assert!(toml::from_str::<vfq_reference::Trust>(&format!("{text}min_signature = 4")).is_err());
}

#[test]
fn reset_holder_stays_in_the_scope_of_holders() {
    let mut network = Network::new();
    let reset = Action::ResetOwner(LARGE_OWNER);
    network.registry.submit_action(reset, &derive_key("steward", 0)).unwrap();
    let statement = network.plan_statement("SELECT COUNT(*) FROM records WHERE is_urgent");
    let mut saved = network.collect_answer(vec![statement]);
    saved.policy.scope = CoverageScope::Holders;
    let [owners, rows] = compare_verifiers(&saved, "reset").unwrap().statements[0].coverage;
    assert!(owners == 7.0 / 8.0 && rows < 0.5, "owners {owners}, rows {rows}");
}
