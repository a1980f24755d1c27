//! Answers that both verifiers must accept with equal tables, owners and assurance.

use std::collections::BTreeSet;
use std::fs;

use vfq_client::SavedAnswer;
use vfq_core::entry::{Action, OwnerRestoration, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_files::fixtures::get_fixture_path;
use vfq_plan::Plan;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::answer::{CoverageScope, ReportedReason, Statement};

use crate::compare_verifiers;
use crate::network::{LARGE_OWNER, NETWORK, Network, OWNER_COUNT};

pub fn plan_statements() -> impl Iterator<Item = Statement> {
    include_str!("statements.sql").lines().map(|sql| NETWORK.plan_statement(sql))
}

#[test]
fn row_proofs_give_equal_results() {
    let mut reasons = BTreeSet::new();
    for statement in plan_statements() {
        let sql = statement.sql.clone();
        let saved = NETWORK.collect_answer(vec![statement], &[LARGE_OWNER.0, 1]);
        let result = compare_verifiers(&saved, &sql).unwrap().statements.remove(0);
        assert_eq!(result.included, [0, 1].map(OwnerId), "{sql}");
        reasons.extend(result.excluded.into_iter().map(|(_, reason)| reason));
    }
    assert_eq!(
        Vec::from_iter(reasons).join(" "),
        "certificate_overdue missing_attribute no_root offline suspended"
    );
}

#[test]
fn overdue_challenge_excludes_its_owner() {
    let mut network = NETWORK.clone();
    network.registry.mark_challenge_overdue(OwnerId(2));
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id IN (1, 2)";
    let saved = network.collect_answer(vec![network.plan_statement(sql)], &[1]);
    let result = compare_verifiers(&saved, sql).unwrap().statements.remove(0);
    assert_eq!(result.included, [OwnerId(1)]);
    assert_eq!(result.excluded, [(OwnerId(2), "challenge_overdue".to_owned())]);
}

/// The 70 chunks of the large owner form one part up to a width of 2,048, and two parts above it.
#[test]
fn row_proofs_are_divided_into_parts_at_the_same_width() {
    let proof_sizes = [196, 197, 198, 199].map(|pair_count| {
        let pairs = (0..pair_count).map(|n| format!("(age = {} AND days_supply = {n})", n % 100));
        let filter = Vec::from_iter(pairs).join(" OR ");
        let sql = format!("SELECT COUNT(*) FROM records WHERE owner_id = 0 AND ({filter})");
        let saved = NETWORK.collect_answer(vec![Statement::new(&sql, Plan::OnDemand)], &[0]);
        assert_eq!(
            compare_verifiers(&saved, "parts").unwrap().statements[0].included,
            [LARGE_OWNER]
        );
        saved.row_proofs[0][&LARGE_OWNER].argument.len()
    });
    assert!(proof_sizes[3] > proof_sizes[0] * 3 / 2, "no proof has two parts: {proof_sizes:?}");
}

#[test]
fn statements_of_one_answer_share_exclusions_and_coverage_scope() {
    let mut saved =
        NETWORK.collect_answer(plan_statements().step_by(4).collect(), &[0, 1, 3, 6, 8]);
    saved.policy.min_coverage = 0.5;
    assert!(compare_verifiers(&saved, "all").unwrap_err()[1].contains("coverage"));
    saved.policy.scope = CoverageScope::Holders;
    let answer = compare_verifiers(&saved, "holders").unwrap();
    assert_eq!(answer.statements[0].included, [0, 1, 3, 6].map(OwnerId));
}

#[test]
fn both_require_a_row_proof_of_exactly_the_included_owners() {
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id IN (1, 3)";
    let saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql)], &[1, 3]);
    let edits: [fn(&mut SavedAnswer); 3] = [
        |saved| drop(saved.row_proofs[0].pop_last()),
        |saved| _ = saved.exclusions.insert(OwnerId(3), ReportedReason::Offline),
        |saved| drop(saved.row_proofs[0].insert(OwnerId(2), NETWORK.prove_scans(OwnerId(2), &[]))),
    ];
    for edit in edits {
        let mut saved = saved.clone();
        edit(&mut saved);
        assert!(
            compare_verifiers(&saved, sql).unwrap_err()[1].contains("not those of the included")
        );
    }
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
        let saved = network.collect_answer(plan_statements().take(1).collect(), &[0, 1]);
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
        registry.publish_root(OwnerId(owner), 10).unwrap();
        registry.submit_action(Action::Upgrade(version), &steward).unwrap();
    }
    registry.submit_action(Action::Upgrade(FormatVersion::V5), &steward).unwrap();
    let catalog = registry.state().catalog().clone();
    let mut key_set = catalog.key_set().body.clone();
    (key_set.sequence, key_set.epoch.number, key_set.epoch.has_own_origin) = (1, 1, true);
    let mut nodes = key_set.list_nodes();
    (nodes[1].is_voter, nodes[2].addresses) = (false, Some(["r2:1".into(), "r2:2".into()]));
    key_set.set_nodes(nodes);
    let key_set = Signed::sign(key_set, catalog.network(), &steward);
    registry.submit(&Write::InstallKeySet(key_set)).unwrap();
    let quota = Action::SetRetractionQuota { owner: OwnerId(1), row_count: Some(7) };
    registry.submit_action(quota, &steward).unwrap();
    registry.submit_action(Action::SetCoordinatorsPerOwner(2), &steward).unwrap();

    let mut network = Network { registry, ..NETWORK.clone() };
    network.publish_root(OwnerId(9));
    let statement =
        network.plan_statement("SELECT COUNT(*) FROM records WHERE owner_id IN (0, 1, 2, 9)");
    let saved = network.collect_answer(vec![statement], &[9]);
    let result = compare_verifiers(&saved, "upgraded").unwrap().statements.remove(0);
    let reasons = Vec::from_iter(result.excluded.iter().map(|(_, reason)| reason));
    assert_eq!(reasons, ["no_row_commitment", "offline", "offline"]);
    assert_eq!(result.included, [OwnerId(9)]);
}

#[test]
fn both_refuse_an_answer_from_which_every_owner_is_excluded() {
    let sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1";
    let saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql)], &[]);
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
    let mut saved = network.collect_answer(vec![statement], &[1, 3]);
    saved.policy.scope = CoverageScope::Holders;
    let [owners, rows] = compare_verifiers(&saved, "reset").unwrap().statements[0].coverage;
    assert!(owners == 2.0 / 8.0 && rows < 0.05, "owners {owners}, rows {rows}");
}

#[test]
fn root_without_every_attribute_after_a_reset_keeps_the_owner_and_its_rows_excluded() {
    let mut network = Network::new();
    let compute_coverage = |network: &mut Network| {
        let statement = network.plan_statement("SELECT COUNT(*) FROM records WHERE is_urgent");
        let mut saved = network.collect_answer(vec![statement], &[1, 3]);
        saved.policy.scope = CoverageScope::Holders;
        compare_verifiers(&saved, "restoring").unwrap().statements[0].coverage
    };
    let (steward_key, owner_key) = (derive_key("steward", 0), derive_key("owner", LARGE_OWNER.0));
    // The second pass starts from an owner without rows.
    for _ in 0..2 {
        let mut expected = None;
        for _ in 0..2 {
            network.registry.submit_action(Action::ResetOwner(LARGE_OWNER), &steward_key).unwrap();
            let coverage = compute_coverage(&mut network);
            assert_eq!(*expected.get_or_insert(coverage), coverage);
            let (mut root, proof) = network.registry.build_root(LARGE_OWNER, 1);
            root.attribute_count = 0;
            let write = network.registry.sign_usable_root(root, proof, &owner_key);
            network.registry.submit(&write).unwrap();
            assert_eq!(
                network.registry.state().get_owner(LARGE_OWNER).unwrap().active_root(),
                None
            );
            assert_eq!(compute_coverage(&mut network), coverage);
        }
        network.registry.submit_action(Action::ResetOwner(LARGE_OWNER), &steward_key).unwrap();
        network.registry.publish_root(LARGE_OWNER, 0).unwrap();
        assert!(network.registry.state().get_owner(LARGE_OWNER).unwrap().active_root().is_some());
    }
}
