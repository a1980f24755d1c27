//! Honest owners prove the cells that `RowScan::add_rows` defines, and every transition.

use std::sync::atomic::{AtomicBool, Ordering};

use rand::Rng;
use vfq_core::base_schema::{
    DIAGNOSIS_CODE, DISPENSE_AMOUNT, DRUG_CODE, SERVICE_DATE, build_base_schema,
};
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch};

use super::owner::{Owner, build_dated_rows, build_rows, count_value, load_base_rows};
use super::random::{Sampler, build_wide_schema};
use crate::argument::circuit::Formula;
use crate::argument::transcript::Transcript;
use crate::*;

#[test]
fn proves_random_scans_of_every_type() {
    for (seed, row_count) in (0..48).zip([0, 1, 2, 255, 256, 257, 700, 1_500].into_iter().cycle()) {
        println!("seed {seed}");
        let mut sampler = Sampler::new(seed, build_wide_schema());
        let rows = sampler.sample_rows(row_count);
        let owner =
            Owner::load(&sampler.schema, &rows.slice(0..row_count * (seed as usize % 3) / 3));
        let owner = owner.append_rows(&rows, row_count as u64).0;
        let scans: Vec<_> = (0..seed % 5).map(|_| sampler.sample_scan()).collect();
        owner.assert_proves(&rows, &scans);
    }
}

#[test]
fn proves_code_and_date_filters_on_sorted_segments() {
    for seed in 0..4 {
        let mut sampler = Sampler::new(seed, build_base_schema());
        let rows = sampler.sample_rows(30_000);
        let owner = Owner::load(&sampler.schema, &rows);
        for attribute in [DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE].repeat(3) {
            let scan = sampler.sample_scan();
            let filter = Predicate::In(attribute, sampler.sample_set(attribute));
            owner.assert_proves(&rows, &[RowScan { filter, ..scan }]);
        }
    }
}

#[test]
fn proves_every_transition_of_a_growing_owner() {
    let mut sampler = Sampler::new(1, build_wide_schema()[..10].to_vec());
    let rows = sampler.sample_rows(150_000);
    let (mut owner, mut merge_count) = (Owner::load(&sampler.schema, &rows.slice(0..0)), 0);
    for step in 0.. {
        let layout = owner.get_layouts();
        let added_count = match step {
            60 => 20_000,
            0..60 => sampler.rng.random_range(0..20),
            _ => sampler.rng.random_range(0..5_000),
        };
        if layout.row_count() + added_count > rows.row_count as u64 {
            break;
        }
        let (next, proof) = owner.append_rows(&rows, layout.row_count() + added_count);
        assert_eq!(owner.verify_transition(&next.get_state(), &proof), Ok(()), "step {step}");
        let is_merge = !next.segments.starts_with(&owner.segments);
        assert!(is_merge || proof.len() < 50);
        (owner, merge_count) = (next, merge_count + usize::from(is_merge));
    }
    assert!(merge_count > 8 && owner.segments.len() < 16, "{merge_count} merges");
    let rows = rows.slice(0..owner.get_context().row_count as usize);
    owner.assert_proves(&rows, &[sampler.sample_scan(), sampler.sample_scan()]);
}

#[test]
fn every_instruction_set_and_thread_count_encodes_the_same_bytes_and_proves() {
    let mut sampler = Sampler::new(2, build_wide_schema());
    let rows = sampler.sample_rows(600);
    let expected = Owner::load(&sampler.schema, &rows);
    super::run_with_each_instruction_set(|| {
        let owner = Owner::load(&sampler.schema, &rows);
        assert!(owner.segments == expected.segments);
        owner.assert_proves(&rows, &[(); 4].map(|()| sampler.sample_scan()));
    });
}

#[test]
fn proves_20_000_literals_and_a_cell_for_each_row() {
    let rows = build_rows(DISPENSE_AMOUNT, (0..30_000).map(|index| 3 * index));
    let scan = RowScan {
        filter: Predicate::In(
            DISPENSE_AMOUNT,
            (0..20_000).map(|index| (6 * index).into()).collect(),
        ),
        groups: vec![RowGrouping {
            attribute: DISPENSE_AMOUNT,
            partition: Partition::Level(Level::Exact),
        }],
        measures: vec![DISPENSE_AMOUNT],
        patients: None,
    };
    assert_eq!(load_base_rows(&rows).assert_proves(&rows, &[scan]).cells[0].len(), 15_000);
}

#[test]
fn proves_the_deepest_filter() {
    let mut sampler = Sampler::new(3, build_base_schema());
    let (rows, mut filter) = (sampler.sample_rows(300), Predicate::TRUE);
    for depth in 1..MAX_PREDICATE_DEPTH {
        let attribute = AttributeId(depth as u32 % 9);
        let operands = vec![filter, Predicate::In(attribute, sampler.sample_set(attribute))];
        filter = if depth % 2 == 0 { Predicate::And(operands) } else { Predicate::Or(operands) };
    }
    Owner::load(&sampler.schema, &rows)
        .assert_proves(&rows, &[RowScan { filter, ..sampler.sample_scan() }]);
}

#[test]
fn proves_a_wide_disjunction_in_several_parts() {
    let rows = build_rows(DISPENSE_AMOUNT, (0..14_000).map(|index| index % 2_000));
    let [scan] = count_value(DISPENSE_AMOUNT, 0);
    let create_operand =
        |amount: i64| Predicate::In(DISPENSE_AMOUNT, ValueSet::single(amount.into()));
    let filter = Predicate::Or((0..1_000).map(create_operand).collect());
    let proved = load_base_rows(&rows).assert_proves(&rows, &[RowScan { filter, ..scan }]);
    assert_eq!(scan_proof::ScanProof::decode(&proved.proof).unwrap().arguments.len(), 2);
}

#[test]
fn proves_distinct_texts_of_the_greatest_length() {
    let schema = build_wide_schema();
    let (attribute, last) = (AttributeId(10), char::MAX.to_string());
    let texts =
        (0..8_200).map(|index| format!("{}{index:04}", last.repeat(15))).chain([last.repeat(16)]);
    let column =
        Column::from_values(&schema[10].value_type, texts.map(|text| text.as_str().into()));
    let rows = RowBatch { row_count: 8_201, columns: [(attribute, column)].into() };
    let groups = vec![RowGrouping { attribute, partition: Partition::Level(Level::Exact) }];
    let scan = RowScan { filter: Predicate::TRUE, groups, measures: Vec::new(), patients: None };
    Owner::load(&schema, &rows).assert_proves(&rows, &[scan]);
}

#[test]
fn divides_a_part_whose_bounds_multiply_the_intervals() {
    let build_codes = |attribute, modulus| {
        let get_code = move |index| Value::from(format!("A.{:05}", index % modulus).as_str());
        build_rows(attribute, (0..200_000).map(get_code))
    };
    let mut rows = build_codes(DRUG_CODE, 19_997);
    rows.columns.extend(build_codes(DIAGNOSIS_CODE, 1_000).columns);
    let groups =
        vec![RowGrouping { attribute: DRUG_CODE, partition: Partition::Level(Level::Exact) }];
    let scan = RowScan { filter: Predicate::TRUE, groups, measures: Vec::new(), patients: None };
    let proved = load_base_rows(&rows).assert_proves(&rows, &[scan]);
    assert!(scan_proof::ScanProof::decode(&proved.proof).unwrap().arguments.len() > 1);
}

#[test]
fn omits_chunks_by_either_code_and_by_date() {
    let build_codes = |attribute, modulus| {
        let get_code = move |index| Value::from(format!("{:03}", index % modulus).as_str());
        build_rows(attribute, (0..128 * 256).map(get_code))
    };
    let mut rows = build_codes(DIAGNOSIS_CODE, 999);
    rows.columns.extend(build_codes(DRUG_CODE, 503).columns);
    for (rows, scans, max_opened_count) in [
        (&rows, count_value(DIAGNOSIS_CODE, "300"), 16),
        (&rows, count_value(DRUG_CODE, "300"), 10),
        (&build_dated_rows(), count_value(SERVICE_DATE, 300), 21),
    ] {
        let proved = load_base_rows(rows).assert_proves(rows, &scans);
        let items =
            scan_proof::ScanProof::decode(&proved.proof).unwrap().trees.rows.remove(0).items;
        let opened =
            items.iter().filter(|item| matches!(item.content, chunk_tree::ItemContent::Chunk(_)));
        assert!(opened.count() <= max_opened_count);
    }
}

/// Only the first message, which commits to the public total, and the size of a key table repeat.
#[test]
fn two_arguments_for_one_claim_share_no_element() {
    let owner = load_base_rows(&build_rows(DISPENSE_AMOUNT, [1]));
    let [left, right] = [(); 2].map(|()| {
        let proof = owner.prove_scans(&count_value(DISPENSE_AMOUNT, 1)).unwrap().proof;
        scan_proof::ScanProof::decode(&proof).unwrap().arguments[0][32..].to_vec()
    });
    let windows: std::collections::BTreeSet<_> = left.windows(16).collect();
    assert!(!right.windows(16).any(|window| windows.contains(window)));
}

#[test]
fn charges_for_operators_without_conditions_and_refuses_too_many() {
    let create_scans = |count| {
        let filter = Predicate::Or(vec![Predicate::TRUE; count]);
        [RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }]
    };
    let [small, large] =
        [1, 10_000].map(|count| estimate_proving_cost_us(&create_scans(count), 1 << 20));
    assert!(large > 1_000 * small);
    let (owner, scans) = (load_base_rows(&RowBatch::default()), create_scans(1 << 16));
    assert!(matches!(owner.prove_scans(&scans), Err(ProveError::InvalidInput(_))));
    assert!(validate_scans(&owner.schema, &scans).is_err());
}

#[test]
fn cancellation_after_the_last_read_stops_the_proof() {
    let owner = load_base_rows(&build_rows(DISPENSE_AMOUNT, [1]));
    let (scans, is_cancelled) = (count_value(DISPENSE_AMOUNT, 1), AtomicBool::new(false));
    let result = owner.with_rows(|rows| {
        rows.prove_scans_with_limits(
            &owner.get_context(),
            &owner.schema,
            &scans,
            Objective::Size,
            || is_cancelled.load(Ordering::Relaxed),
            |_| is_cancelled.store(true, Ordering::Relaxed),
        )
    });
    assert!(
        matches!(result, Err(ProveError::Io(error)) if error.kind() == std::io::ErrorKind::Interrupted)
    );
}

#[test]
fn steps_of_a_scan_do_not_grow_with_the_groups_of_another() {
    let groups =
        vec![RowGrouping { attribute: DISPENSE_AMOUNT, partition: Partition::Level(Level::Exact) }];
    let scans = [Predicate::In(DISPENSE_AMOUNT, ValueSet::single(7.into())), Predicate::TRUE].map(
        |filter| RowScan {
            filter: Predicate::Or(vec![filter]),
            groups: groups.clone(),
            measures: Vec::new(),
            patients: None,
        },
    );
    let rows = build_rows(DISPENSE_AMOUNT, 0..200);
    let owner = load_base_rows(&rows);
    let cells = owner.assert_proves(&rows, &scans).cells;
    let plan = scan_plan::ScanPlan::new(&owner.schema, &scans, None).unwrap();
    let (circuit, _) =
        plan.build_circuit(&cells, None, &mut Transcript::new(Hash::ZERO, None)).unwrap();
    let Formula::Product { factors, .. } = &circuit.outputs[0].1 else { panic!("not a product") };
    assert!(matches!(&factors[0], Formula::Leaf(leaf) if leaf.steps.len() == 3));
}
