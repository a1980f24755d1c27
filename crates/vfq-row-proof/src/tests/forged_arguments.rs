//! Provers that claim false cells of honestly committed rows. Each satisfies every check of the
//! verifier but one.

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};
use vfq_core::value::{MAX_DATE, MIN_DATE, Value};

use super::owner::{Owner, build_rows, count_value, load_base_rows};
use super::{Secret, Variables};
use crate::argument::session::Linear;
use crate::field::{HALF, ONE, Scalar, ZERO, decode_scalar, encode_scalar};
use crate::generators::PRODUCT_INDEX;
use crate::prover::Entry;
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{ScanProof, Statement};
use crate::*;

/// The dates of the rows. Two rows have the counted date, whose key is 11.
const DATES: [i64; 3] = [MIN_DATE + 10, MIN_DATE + 20, MIN_DATE + 10];

impl Variables<'_> {
    /// Changes an uncommitted variable so that the first violated constraint that has one holds.
    /// Prefers the last such variable that is not in `changed`, and adds it there.
    pub fn repair_constraint(&mut self, changed: &mut Vec<usize>) -> bool {
        let errors = self.list_errors();
        for (constraint, &error) in errors.iter().enumerate().filter(|(_, error)| **error != ZERO) {
            let padded = self.pending_pads.iter().map(|&(index, _)| index);
            let recent = (self.committed_count..self.values.len()).take(32).rev().chain(padded);
            for index in recent.filter(|index| !changed.contains(index)) {
                self.values[index] += ONE;
                let slope = self.list_errors()[constraint] - error;
                self.values[index] -= ONE;
                if slope != ZERO {
                    self.values[index] -= error / slope;
                    changed.push(index);
                    return true;
                }
            }
        }
        false
    }

    /// Returns by how much each linear and then each quadratic constraint is violated.
    fn list_errors(&self) -> Vec<Scalar> {
        let linear = self.linear_constraints.iter().filter(|(_, openings)| openings.is_empty());
        let quadratic = self.quadratic_constraints.iter().map(|(products, sum)| {
            let products =
                products.iter().map(|[left, right]| self.evaluate(left) * self.evaluate(right));
            products.sum::<Scalar>() - self.evaluate(sum)
        });
        linear.map(|(linear, _)| self.evaluate(linear)).chain(quadratic).collect()
    }

    fn evaluate(&self, linear: &Linear) -> Scalar {
        let terms = linear.terms.iter().map(|&(index, weight)| self.values[index] * weight);
        terms.sum::<Scalar>() + linear.constant
    }
}

fn create_owner() -> Owner {
    load_base_rows(&build_rows(SERVICE_DATE, DATES))
}

/// Counts `DATES[0]`, with a product of two factors.
fn create_scans() -> [RowScan; 1] {
    let ([scan], [other]) = (count_value(SERVICE_DATE, DATES[0]), count_value(AGE, Value::Null));
    [RowScan { filter: Predicate::And(vec![scan.filter, other.filter]), ..scan }]
}

/// Asserts that claiming a count of 3 instead of 2, and then following `strategy`, is rejected.
#[track_caller]
fn assert_false_count_rejected(mut strategy: impl FnMut(Secret) + Clone + 'static) {
    create_owner().assert_rejected(&create_scans(), move |secret| match secret {
        Secret::Cells([cells]) => cells.values_mut().for_each(|cell| cell.count += 1),
        secret => strategy(secret),
    });
}

/// As [`assert_false_count_rejected`], but also commits to the total of the false count.
#[track_caller]
fn assert_false_total_rejected(mut strategy: impl FnMut(Secret) + Clone + 'static) {
    assert_false_count_rejected(move |secret| match secret {
        Secret::Total([total]) => *total *= ONE + HALF,
        secret => strategy(secret),
    });
}

#[test]
fn rejects_every_kind_of_false_cell() {
    let mut rows = build_rows(SERVICE_DATE, DATES);
    rows.columns
        .extend(build_rows(DISPENSE_AMOUNT, [Value::from(-5), 7.into(), Value::Null]).columns);
    let groups =
        vec![RowGrouping { attribute: SERVICE_DATE, partition: Partition::Level(Level::Exact) }];
    let scan = RowScan {
        filter: Predicate::TRUE,
        groups,
        measures: vec![DISPENSE_AMOUNT],
        patients: None,
    };
    let changes: [fn(&mut [Cells]); 8] = [
        |cells| cells[0].first_entry().unwrap().get_mut().count -= 1,
        |cells| cells[0].first_entry().unwrap().get_mut().measures[0].sum += 1,
        |cells| cells[0].first_entry().unwrap().get_mut().measures[0].non_null_count += 1,
        |cells| drop(cells[0].pop_last()),
        |cells| cells[0].clear(),
        // Moves a row between groups, and then between scans.
        |cells| cells[0].values_mut().zip([1, 2]).for_each(|(cell, count)| cell.count = count),
        |cells| {
            (0..2)
                .for_each(|scan| cells[scan].first_entry().unwrap().get_mut().count = [1, 3][scan])
        },
        // Renames a group to a value outside the domain.
        |cells| {
            let (_, cell) = cells[0].pop_last().unwrap();
            cells[0].insert(vec![i64::MAX.into()], cell);
        },
    ];
    for change in changes {
        load_base_rows(&rows).assert_rejected(&[scan.clone(), scan.clone()], move |secret| {
            if let Secret::Cells(cells) = secret {
                change(cells);
            }
        });
    }
}

#[test]
fn rejects_cells_of_an_owner_without_rows() {
    let (scans, empty) = (create_scans(), load_base_rows(&Default::default()));
    let cells = create_owner().prove_scans(&scans).unwrap().cells;
    let proved = ProvedCells { cells, ..empty.prove_scans(&scans).unwrap() };
    assert_eq!(empty.verify_scans(&scans, &proved), Err(VerifyError::InvalidArgument));
}

/// The error stays in the sumcheck's result, moves into the product, or moves on into a factor.
#[test]
fn rejects_a_false_total_wherever_the_prover_moves_the_error() {
    for repair_count in 0..3 {
        let mut changed = Vec::new();
        assert_false_total_rejected(move |secret| {
            if let Secret::Variables(mut variables) = secret {
                while changed.len() < repair_count && variables.repair_constraint(&mut changed) {}
            }
        });
    }
}

#[test]
fn rejects_a_false_product_with_a_matching_sigma_response() {
    let mut changed = Vec::new();
    assert_false_total_rejected(move |secret| {
        if let Secret::Variables(mut variables) = secret
            && changed.is_empty()
            && variables.repair_constraint(&mut changed)
        {
            let (products, _) = &variables.quadratic_constraints[0];
            let offset = variables.list_errors()[1] / variables.evaluate(&products[0][1]);
            variables.quadratic_constraints[0].0[0][0].constant -= offset;
        }
    });
}

/// The prover continues with the true total, and adds the difference to a later commitment: the
/// next message, or the cross term that is weighted like the first page of variables.
#[test]
fn rejects_a_commitment_that_changes_an_earlier_variable() {
    for expected_cross_term_count in [0, 3] {
        let (mut correction, mut cross_term_count) = (None, 0);
        assert_false_total_rejected(move |secret| match secret {
            Secret::Variables(Variables { values: [total, ..], committed_count: 1, .. }) => {
                let excess = *total / Scalar::from(3);
                *total -= excess;
                correction = Some((0, -excess));
            }
            Secret::CommittedTerms(terms) => {
                cross_term_count += usize::from(terms[0].0 == PRODUCT_INDEX);
                terms.extend(correction.take_if(|_| cross_term_count == expected_cross_term_count));
            }
            _ => {}
        });
    }
}

/// A pad is committed long before its variable, whose offset must still precede its challenge.
#[test]
fn rejects_a_round_variable_that_changes_after_its_challenge() {
    let (mut round_variables, mut is_repaired) = (Vec::new(), false);
    assert_false_total_rejected(move |secret| {
        let Secret::Variables(variables) = secret else { return };
        round_variables.extend(variables.pending_pads.iter().copied());
        if !is_repaired {
            let (pending_pads, committed_count) = (&round_variables[..], variables.values.len());
            let mut variables = Variables { pending_pads, committed_count, ..variables };
            is_repaired = variables.repair_constraint(&mut Vec::new());
        }
    });
}

/// Otherwise the prover could choose false cells that have the true total.
#[test]
fn weights_of_the_total_depend_on_the_cells() {
    let (owner, scans) = (create_owner(), create_scans());
    let proof = owner.prove_scans(&scans).unwrap().proof;
    let [single, double] = [1, 2].map(|count| {
        let cells = [Cells::from([(Vec::new(), Aggregate { count, ..Aggregate::zero(0) })])];
        let plan = ScanPlan::new(&owner.schema, &scans, None).unwrap();
        Statement::new(&owner.get_context(), plan, &cells, &ScanProof::decode(&proof).unwrap())
            .unwrap()
            .total
    });
    assert_ne!(single + single, double);
}

#[test]
fn rejects_a_row_that_looks_up_another_key() {
    assert_false_count_rejected(|secret| {
        if let Secret::Positions(position_entries, _) = secret {
            position_entries[1] = position_entries[0];
        }
    });
}

#[test]
fn rejects_a_key_in_another_interval() {
    assert_false_count_rejected(|secret| {
        if let Secret::Positions(_, [counted, other, _padding]) = secret {
            other.interval = counted.interval;
        }
    });
}

/// Two more entries move weight between the keys. They share an interval that is not public, so
/// their weights cancel there.
#[test]
fn rejects_entries_whose_weights_cancel_in_an_invented_interval() {
    let mut original = None::<Entry>;
    assert_false_count_rejected(move |secret| match secret {
        Secret::Positions(_, [counted, other, _padding]) => {
            original = Some(other.clone());
            other.interval = counted.interval;
        }
        Secret::KeyWeights(entries, weights) if entries.len() == 3 => {
            let moved_weight = weights[1];
            weights[0] += moved_weight;
            entries.extend([entries[0].clone()].into_iter().chain(original.take()));
            weights.extend([-moved_weight, ZERO]);
        }
        Secret::KeySlots(1 | 3, [_tag, key, limbs @ ..]) => {
            limbs.copy_from_slice(&[*key, 0, 100 - *key, 0])
        }
        _ => {}
    });
}

#[test]
fn rejects_a_limb_outside_its_range() {
    create_owner().assert_rejected(&count_value(SERVICE_DATE, MAX_DATE), |secret| {
        if let Secret::KeySlots(0, [.., low, high]) = secret {
            (*low, *high) = (*low + 1_024, *high - 1);
        }
    });
}

#[test]
fn rejects_rows_other_than_the_committed_ones() {
    create_owner().assert_rejected(&create_scans(), |secret| {
        if let Secret::ReadPage(_, page) = secret {
            page.values[1] = page.values[0];
        }
    });
}

#[test]
fn batch_identifies_invalid_proofs_whose_errors_cancel() {
    let (owner, scans) = (create_owner(), create_scans());
    let mut proofs = vec![owner.prove_scans(&scans).unwrap(); 7];
    for (index, error) in [(1, ONE), (5, -ONE)] {
        let blinding = proofs[index].proof.last_chunk_mut().unwrap();
        *blinding = encode_scalar(decode_scalar(*blinding).unwrap() + error);
    }
    proofs[2].cells.clear();
    let claims: Vec<_> = proofs.iter().map(|proved| owner.create_claim(&scans, proved)).collect();
    let mut expected = vec![Ok(()); 7];
    expected[1] = Err(VerifyError::InvalidArgument);
    expected[2] = Err(VerifyError::InvalidCells);
    expected[5] = Err(VerifyError::InvalidArgument);
    for task_count in [1, 3, 64] {
        assert_eq!(verify_scan_batch(&owner.schema, &claims, task_count), expected);
    }
}
