//! Proofs of seeded patient scans, on which both verifiers must agree before and after a mutation.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::schema::{Attribute, PATIENT_KEY_NAME, ValueType};
use vfq_reference::steps;
use vfq_replica::testing::TestRegistry;
use vfq_row_proof::*;
use vfq_rows::testing::sample_patient_scan;

use crate::network::{NETWORK, Network, OWNER_COUNT, generate_rows};
use crate::valid_answers::plan_statements;
use crate::{compare_verifiers, mutate_byte};

/// Returns whether both verifiers accept `claim`, and panics if they disagree.
fn compare_on_claim(schema: &[Attribute], claim: ScanClaim, seed: u64) -> bool {
    let RootContext { network, owner, version, row_count, commitment } = claim.context;
    let context = (network.0.0, owner, version, row_count, commitment.0);
    let scans = Vec::from_iter(claim.scans);
    let reference = steps::verify_scans(claim.proof, &context, &scans, claim.cells, schema);
    let fast = verify_scans(schema, &claim);
    assert_eq!(fast.is_ok(), reference.is_ok(), "seed {seed}: {fast:?}, but {reference:?}");
    fast.is_ok()
}

/// An odd `seed` has pending retractions.
fn check_seed(schema: &[Attribute], ordinary_scans: &[RowScan], seed: u64) {
    let (random, network) =
        (&mut ChaCha8Rng::seed_from_u64(seed), NETWORK.registry.state().network());
    let (owner, rows) = (OwnerId(1), generate_rows(schema, OwnerId(1), seed));
    let (key, retracted_count) = (BlindingKey::derive(&[7; 32], network, owner), 40 * (seed % 2));
    let encode_rows = |list, row_count| {
        let location = SegmentLocation { list, ..(0..row_count).into() };
        Vec::from_iter(
            (row_count > 0).then(|| encode_segment(&key, schema, &rows, location).unwrap()),
        )
    };
    let segments = Lists {
        rows: encode_rows(ListKind::Rows, rows.row_count as u64),
        retractions: encode_rows(ListKind::Retractions, retracted_count),
    };
    let layouts = segments
        .map(|list| Layout { segments: list.iter().map(|it| it.summary.clone()).collect() });
    let sources = segments.map(|list| Vec::from_iter(list.iter().map(|segment| segment as _)));
    let [committed, retractions] =
        ListKind::ALL.map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
    let (row_count, commitment): (_, Hash) = (layouts.row_count(), layouts.compute_commitment());
    let context = RootContext { network, owner, version: 1, row_count, commitment };

    let live_rows = rows.slice(retracted_count as usize..rows.row_count);
    let mut scans = loop {
        let (parts, mut cells) =
            ([(); 6].map(|()| ordinary_scans.choose(random).unwrap().clone()), Cells::new());
        let scan = sample_patient_scan(random, schema, parts);
        live_rows.add_to_cells(&scan, &mut cells);
        if !cells.is_empty() {
            let bytes = CellCodec::new(&scan, schema).unwrap().encode_cells(&cells);
            assert_eq!(steps::decode_cells(&bytes, &scan, schema, row_count).unwrap(), cells);
            break vec![scan];
        }
    };
    scans.extend(ordinary_scans.choose(random).filter(|_| seed.is_multiple_of(5)).cloned());
    let objective = [Objective::Size, Objective::Time][seed as usize / 2 % 2];
    let lists = Lists { rows: committed, retractions };
    let proved = lists.prove_scans_with_limits(&context, schema, &scans, objective, || false, drop);
    let ProvedCells { cells, proof } = proved.unwrap();
    let claim = ScanClaim { context, scans: &scans, scan_roots: &[], cells: &cells, proof: &proof };
    assert!(compare_on_claim(schema, claim, seed), "seed {seed}");

    let (mut false_cells, mut mutated) = (cells.clone(), proof.clone());
    false_cells[0].first_entry().unwrap().get_mut().measures[0].non_null_count += 1;
    assert!(!compare_on_claim(schema, ScanClaim { cells: &false_cells, ..claim }, seed));
    mutate_byte(&mut mutated, random.random_range(0..proof.len()), random);
    compare_on_claim(schema, ScanClaim { proof: &mutated, ..claim }, seed);
}

/// An attribute follows the key, and takes the slot that it would have without the key.
#[test]
fn patient_proofs_get_equal_outcomes() {
    let mut schema = NETWORK.schema().to_vec();
    schema.push(Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey));
    schema.push(Attribute::new("weight", ValueType::Integer { min: 2, max: 900 }));
    let scans =
        plan_statements().flat_map(|statement| NETWORK.bind_statement(&statement).row_scans);
    let scans = Vec::from_iter(scans.map(|bound| bound.scan));
    std::thread::scope(|scope| {
        for first_seed in (0..16).step_by(4) {
            let (schema, scans) = (&schema, &scans);
            scope.spawn(move || {
                (first_seed..first_seed + 4).for_each(|it| check_seed(schema, scans, it))
            });
        }
    });
}

/// Owner 2 has pending retractions, and owner 9 has no patient key.
#[test]
fn saved_answers_of_patient_statements_give_equal_results() {
    let mut network = Network { registry: TestRegistry::new(OWNER_COUNT), ..NETWORK.clone() };
    for owner in [1, 2].map(OwnerId) {
        let key = Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey);
        network.registry.announce_attribute(owner, key).unwrap();
    }
    [1, 2, 9].into_iter().for_each(|owner| network.publish_root(OwnerId(owner)));
    let statements = [
        "SELECT sex, COUNT(*), COUNT(DISTINCT patient_id) FROM records WHERE owner_id IN (1, 2, 9) GROUP BY 1",
        "SELECT drugs, COUNT(*) FROM (SELECT patient_id, COUNT(DISTINCT drug_code) AS drugs FROM records \
         WHERE patient_id IS NOT NULL GROUP BY 1 HAVING COUNT(*) >= 2) AS patients GROUP BY 1",
    ];
    let saved =
        network.collect_answer(statements.map(|sql| network.plan_statement(sql)).into(), &[1, 2]);
    for result in compare_verifiers(&saved, "patients").unwrap().statements {
        assert_eq!(result.included, [1, 2].map(OwnerId));
        assert!(result.excluded.contains(&(OwnerId(9), "missing_attribute".into())));
        assert!(result.table.rows.len() > 1);
    }
}

#[test]
fn only_statements_that_count_records_use_the_record_counts_of_a_cohort() {
    let mut network = Network { registry: TestRegistry::new(OWNER_COUNT), ..NETWORK.clone() };
    let key = Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey);
    network.registry.announce_attribute(OwnerId(1), key).unwrap();
    network.publish_root(OwnerId(1));
    for (columns, expected) in [
        ("COUNT(DISTINCT patient_id)", false),
        ("COUNT(*)", true),
        ("COUNT(DISTINCT patient_id), COUNT(age)", true),
    ] {
        let sql = format!(
            "SELECT {columns} FROM records WHERE patient_id IN \
             (SELECT patient_id FROM records WHERE age > 50 GROUP BY 1 HAVING COUNT(*) < 3)"
        );
        let plan = network.bind_statement(&network.plan_statement(&sql));
        let mut scans = plan.row_scans.iter().enumerate();
        let uses_records = scans
            .any(|(index, bound)| bound.scan.patients.is_some() && plan.uses_record_counts(index));
        assert_eq!(uses_records, expected, "{sql}");
    }
}
