//! "Coverage" in certificates.md: the scans about which an attestation says anything.

use std::collections::BTreeMap;

use vfq_sql::model::*;

const MAX_ATTRIBUTES: usize = 32;
const MAX_CONJUNCTIONS: usize = 16;
const MAX_VISITS: usize = 4_096;

type Conjunctions = Vec<BTreeMap<AttributeId, ValueSet>>;

pub fn is_covered(scan: &RowScan) -> bool {
    scan.patients.is_none()
        && scan.attributes().len() <= MAX_ATTRIBUTES
        && restrict_list(vec![BTreeMap::new()], &scan.filter, true, &mut 0).is_some()
}

/// Returns the part of `list` in which `node` has `value`, or `None` beyond a limit.
fn restrict_list(
    mut list: Conjunctions,
    node: &Predicate<AttributeId>,
    value: bool,
    visit_count: &mut usize,
) -> Option<Conjunctions> {
    if list.is_empty() {
        return Some(list);
    }
    *visit_count = Some(*visit_count + 1).filter(|&count| count <= MAX_VISITS)?;
    match (node, value) {
        (Predicate::In(attribute, set), _) => {
            let set = if value { set.clone() } else { set.complement() };
            for conjunction in &mut list {
                let previous = conjunction.entry(*attribute).or_insert(ValueSet::all());
                *previous = previous.intersection(&set);
            }
            list.retain(|conjunction| !conjunction[attribute].is_empty());
        }
        (Predicate::And(operands), true) | (Predicate::Or(operands), false) => {
            for operand in operands {
                list = restrict_list(list, operand, value, visit_count)?;
            }
        }
        (Predicate::And(operands) | Predicate::Or(operands), _) => {
            let mut rest = std::mem::take(&mut list);
            for (index, operand) in operands.iter().enumerate() {
                list.extend(restrict_list(rest.clone(), operand, value, visit_count)?);
                if list.len() > MAX_CONJUNCTIONS {
                    return None;
                } else if index + 1 < operands.len() {
                    rest = restrict_list(rest, operand, !value, visit_count)?;
                }
            }
        }
    }
    Some(list)
}
