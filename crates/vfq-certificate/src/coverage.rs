//! Decides which scans certificates cover, by expanding a filter into disjoint conjunctions.

use std::collections::BTreeMap;

use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::value_set::ValueSet;

/// The most disjoint conjunctions in the filter of a covered scan.
pub const MAX_CONJUNCTION_COUNT: usize = 16;
/// The most attributes that a covered scan reads, and that one section of a certificate reads.
pub const MAX_COLUMN_COUNT: usize = 32;
/// The most filter nodes that an expansion visits. Each level of nesting can double the visits.
const MAX_VISIT_COUNT: usize = 4_096;

/// Holds for a row if each attribute's value is in its set. No set is empty.
pub type Conjunction = BTreeMap<AttributeId, ValueSet>;

/// Returns whether a statement can include results of `scan`. It depends on nothing but `scan`, so
/// owners, certifiers and clients agree.
pub fn is_covered(scan: &RowScan) -> bool {
    expand_filter(scan).is_some()
}

/// Returns disjoint conjunctions whose union is the filter, or `None` if `scan` is not covered.
pub fn expand_filter(scan: &RowScan) -> Option<Vec<Conjunction>> {
    if scan.patients.is_some() || scan.attributes().len() > MAX_COLUMN_COUNT {
        return None;
    }
    restrict_conjunctions(vec![Conjunction::new()], &scan.filter, true, &mut { MAX_VISIT_COUNT })
}

/// Returns the part of `conjunctions` in which `filter` equals `expected`.
fn restrict_conjunctions(
    mut conjunctions: Vec<Conjunction>,
    filter: &Predicate<AttributeId>,
    expected: bool,
    remaining_visits: &mut usize,
) -> Option<Vec<Conjunction>> {
    if conjunctions.is_empty() {
        return Some(conjunctions);
    }
    *remaining_visits = remaining_visits.checked_sub(1)?;
    match (filter, expected) {
        (Predicate::In(attribute, set), _) => {
            let set = if expected { set.clone() } else { set.complement() };
            conjunctions.retain_mut(|conjunction| {
                let entry = conjunction.entry(*attribute);
                let entry = entry.and_modify(|previous| *previous = previous.intersection(&set));
                !entry.or_insert_with(|| set.clone()).is_empty()
            });
            Some(conjunctions)
        }
        (Predicate::And(operands), true) | (Predicate::Or(operands), false) => {
            operands.iter().try_fold(conjunctions, |conjunctions, operand| {
                restrict_conjunctions(conjunctions, operand, expected, remaining_visits)
            })
        }
        // Each row belongs to the first operand that equals `expected`.
        (Predicate::And(operands) | Predicate::Or(operands), _) => {
            let mut output = Vec::new();
            for (index, operand) in operands.iter().enumerate() {
                output.extend(restrict_conjunctions(
                    conjunctions.clone(),
                    operand,
                    expected,
                    remaining_visits,
                )?);
                if output.len() > MAX_CONJUNCTION_COUNT {
                    return None;
                }
                if index + 1 < operands.len() {
                    conjunctions =
                        restrict_conjunctions(conjunctions, operand, !expected, remaining_visits)?;
                }
            }
            Some(output)
        }
    }
}
