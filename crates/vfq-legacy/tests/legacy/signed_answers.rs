//! Files of versions 2 and 3 that their analyst has edited and signed again.

use anyhow::Result;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::sync::SyncScope;
use vfq_files::fixtures::get_fixture_path;
use vfq_files::read_secret_key;
use vfq_legacy::answer::{
    FORMAT_V1, FORMAT_V2, FORMAT_V3, SavedPlan, SignedAnswer, UnsignedAnswer, UnsignedStatement,
    Version2, Version3,
};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::Trust;
use vfq_verify::answer::{Assurance, Basis, ReportedReason, VerifiedAnswer};

use crate::{assert_rejected, format_cells, list_exclusions, read_trust, verify_file};

const CLUSTER: &str = "network-abfe360/cluster";

pub struct Fixture {
    pub saved: SignedAnswer,
    pub trust: Trust,
    key: SecretKey,
}

impl Fixture {
    pub fn read(cluster: &str, name: &str) -> Self {
        let (directory, trust) =
            (get_fixture_path(cluster), read_trust(&format!("{cluster}/trust.toml")));
        let content = std::fs::read(directory.join(format!("answers/{name}.vfq"))).unwrap();
        let version = content[FORMAT_V3.magic.len()].into();
        let saved = SignedAnswer::decode_file(&content, version, &trust).unwrap();
        Self { saved, trust, key: read_secret_key(&directory.join("keys/analyst.key")).unwrap() }
    }

    fn sign_file(&self, version: u16, edit: impl FnOnce(&mut SignedAnswer)) -> Vec<u8> {
        let (mut saved, network) = (self.saved.clone(), self.trust.network());
        edit(&mut saved);
        saved.author = self.key.public_key();
        match version {
            2 => FORMAT_V2.encode(&Signed::sign(Version2(saved), network, &self.key)),
            _ => FORMAT_V3.encode(&Signed::sign(Version3(saved), network, &self.key)),
        }
    }

    fn verify(&self, version: u16, edit: impl FnOnce(&mut SignedAnswer)) -> Result<VerifiedAnswer> {
        verify_file(&self.sign_file(version, edit), &self.trust)
    }
}

type Forgery = fn(&mut SignedAnswer);

#[test]
fn version_2_answer_fixture_verifies() {
    let content = std::fs::read(get_fixture_path("answers-v2/answer.vfq")).unwrap();
    let answer = verify_file(&content, &read_trust("answers-v2/trust.toml")).unwrap();
    assert_eq!(format_cells(&answer), "F 5091 M 5019 U 5023 NULL 2107 50881");
    assert_eq!(list_exclusions(&answer)[0], "5 cross_check_failed");
    let [on_views, in_round] = &answer.summary().statements[..] else { panic!("two statements") };
    assert_eq!((on_views.basis, &on_views.proved[..]), (Basis::Standing, &[0, 3].map(OwnerId)[..]));
    assert_eq!(in_round.proved, [0, 1, 2, 3].map(OwnerId));
    assert!(answer.list_checkpoints().len() > 1, "a monitor also checks those of the results");
    assert!(answer.to_committed().require_proofs(0.0).is_err());
}

#[test]
fn rejects_forged_view_scans() {
    let forgeries: [(&str, Forgery); 14] = [
        ("already contributed", |saved| saved.view_scans[0].proofs.extend_from_within(..1)),
        ("does not expect", |saved| saved.view_scans[0].proofs[0].0 = OwnerId(99)),
        ("owner 0 is rejected", |saved| saved.view_scans[0].proofs[0].1.truncate(1)),
        ("owner 0 is rejected", |saved| {
            saved.view_scans[0].proofs[0].1 = saved.view_scans[0].proofs[1].1.clone()
        }),
        ("missing proofs", |saved| drop(saved.view_scans[0].proofs.pop())),
        ("missing proofs", |saved| {
            saved.view_scans[0].failures.insert(0, (OwnerId(0), ReportedReason::Offline))
        }),
        ("1 scans", |saved| saved.view_scans.clear()),
        ("min_coverage", |saved| saved.policy.min_coverage = 0.99),
        ("min_coverage", |saved| saved.policy.min_coverage = f64::NAN),
        ("max_unproved_share", |saved| saved.max_unproved_share = f64::NAN),
        ("does not serve", |saved| {
            saved.statements[0].0 = saved.statements[0].0.replace("sex", "drug_code")
        }),
        ("names 0 views", |saved| saved.statements[0].1 = SavedPlan::Views(Vec::new())),
        ("not in the catalog", |saved| saved.statements[0].1 = SavedPlan::Views(vec![ViewId(999)])),
        ("owner 0 needs a row proof", |saved| drop(saved.row_proofs[0].pop_first())),
    ];
    let fixture = Fixture::read(CLUSTER, "standing");
    assert!(fixture.verify(3, |_| ()).unwrap().is_proved());
    for (expected, forge) in forgeries {
        assert_rejected(fixture.verify(3, forge), expected);
    }
}

#[test]
fn rejects_forged_round_results_and_row_proofs() {
    let forgeries: [(&str, Forgery); 5] = [
        ("missing proofs", |saved| saved.round_scans[0].results = None),
        ("already contributed", |saved| {
            saved.round_scans[0].results.as_mut().unwrap().batches.extend_from_within(..1)
        }),
        ("malformed", |saved| {
            saved.round_scans[0].results.as_mut().unwrap().batches[0].openings[0].1.truncate(9)
        }),
        ("row proof of owner 1 is rejected", |saved| {
            let proof = saved.row_proofs[0][&OwnerId(0)].clone();
            saved.row_proofs[0].insert(OwnerId(1), proof);
        }),
        ("one entry for each statement", |saved| saved.row_proofs.clear()),
    ];
    let fixture = Fixture::read(CLUSTER, "round");
    assert_eq!(fixture.verify(3, |_| ()).unwrap().basis(), Basis::OnDemandExact);
    for (expected, forge) in forgeries {
        assert_rejected(fixture.verify(3, forge), expected);
    }
}

#[test]
fn holder_can_neither_edit_a_file_nor_convert_it_to_another_version() {
    let mut fixture = Fixture::read(CLUSTER, "standing");
    let mut edited: Signed<Version3> = FORMAT_V3.decode(&fixture.sign_file(3, |_| ())).unwrap();
    assert_rejected(verify_file(&FORMAT_V2.encode(&edited), &fixture.trust), "has been edited");
    edited.body.0.exclusions.push((OwnerId(0), ReportedReason::NoRowProof));
    assert_rejected(verify_file(&FORMAT_V3.encode(&edited), &fixture.trust), "has been edited");

    let SignedAnswer { state, policy, mut statements, view_scans: scans, .. } = edited.body.0;
    let (sql, SavedPlan::Views(views)) = statements.remove(0) else { panic!("it reads views") };
    let statement = UnsignedStatement { sql, views, cross_checks: Vec::new(), prefix_bound: None };
    let unsigned = UnsignedAnswer { state, policy, statements: vec![statement], scans };
    assert_rejected(verify_file(&FORMAT_V1.encode(&unsigned), &fixture.trust), "must be signed");
    fixture.key = derive_key("holder", 0);
    assert_rejected(fixture.verify(3, |_| ()), "belongs to no analyst");
}

#[test]
fn answer_of_an_upgraded_network_cannot_be_saved_under_the_old_rules() {
    let (mut fixture, registry) = (Fixture::read(CLUSTER, "standing"), TestRegistry::new(1));
    fixture.trust = Trust::from_catalog(registry.state().catalog());
    (fixture.saved.state, fixture.key) =
        (registry.build_update(SyncScope::Full, 0), derive_key("analyst", 0));
    for version in [2, 3] {
        assert_rejected(fixture.verify(version, |_| ()), "upgraded network");
    }
}

#[test]
fn each_row_of_a_table_by_owner_needs_its_proof_in_version_3_only() {
    // No owner has 70% of the rows, so today's rule requires no proof.
    let fixture = Fixture::read(CLUSTER, "per-owner");
    let intact = fixture.verify(3, |_| ()).unwrap();
    assert_eq!(intact.summary().max_unproved_share, 0.7);
    assert!(intact.table().rows.iter().all(|row| row.owner.is_none()));
    let remove_proof: Forgery = |saved| drop(saved.row_proofs[0].remove(&OwnerId(1)));
    assert_rejected(fixture.verify(3, remove_proof), "owner 1 needs a row proof");

    let unbounded = fixture.verify(2, remove_proof).unwrap();
    assert_eq!(
        (unbounded.tables(), unbounded.summary().max_unproved_share),
        (intact.tables(), 1.0)
    );
    assert_rejected(fixture.verify(2, |saved| saved.max_unproved_share = 0.0), "needs a row proof");
}

#[test]
fn owner_that_one_statement_excludes_is_counted_in_none() {
    let fixture = Fixture::read(CLUSTER, "group");
    let answer = fixture.verify(3, |saved| {
        saved.view_scans[0].proofs.remove(0);
        saved.view_scans[0].failures.insert(0, (OwnerId(0), ReportedReason::Declined));
        saved.policy.min_coverage = 0.0;
    });
    let answer = answer.unwrap();
    let statements = &answer.summary().statements;
    assert!(statements.iter().all(|statement| !statement.owners.included.contains(&OwnerId(0))));
    let row_count: u64 = answer.included().map(|root| root.row_count).sum();
    assert_eq!(answer.table().rows[0].cells[0].to_string(), row_count.to_string());
}

#[test]
fn answer_from_no_owner_still_verifies_but_is_not_labelled_as_proved() {
    let answer = Fixture::read(CLUSTER, "standing").verify(3, |saved| {
        saved.exclusions = (0..5).map(|id| (OwnerId(id), ReportedReason::NoRowProof)).collect();
        saved.policy.min_coverage = 0.0;
    });
    assert_eq!(answer.unwrap().summary().statements[0].assurance(), Assurance::Committed);
}

#[test]
fn reset_owner_has_no_rows_in_version_2_only() {
    let (trust, key) = (read_trust("answers-v2/trust.toml"), derive_key("analyst", 0));
    let content = std::fs::read(get_fixture_path("answers-v2/answer.vfq")).unwrap();
    let saved = SignedAnswer::decode_file(&content, 2, &trust).unwrap();
    let fixture = Fixture { saved, trust, key };
    let row_counts = [2, 3].map(|version| {
        let answer = fixture.verify(version, |saved| saved.max_unproved_share = 1.0).unwrap();
        answer.excluded().iter().find(|other| other.owner == OwnerId(15)).unwrap().row_count
    });
    assert!(row_counts[0] == 0 && row_counts[1] > 0, "{row_counts:?}");
}
