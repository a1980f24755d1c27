//! The time and the bytes that a scan proof takes, from public values alone.

use std::collections::BTreeSet;

use vfq_core::base_schema::{
    AGE, BASE_ATTRIBUTE_COUNT, CARE_SETTING, DIAGNOSIS_CODE, DRUG_CODE, PAYER, SERVICE_DATE, SEX,
};
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, ValueType};

use crate::argument::circuit::{Circuit, MAX_FACTOR_COUNT};
use crate::argument::fractions::MAX_TREE_CHUNK_COUNT;
use crate::argument::transcript::Transcript;
use crate::column::list_formats;
use crate::error::VerifyError;
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SIZE, PAGE_SLOT_COUNT};
use crate::layout::{MAX_SEGMENT_ROW_COUNT, MIN_SORTED_ROW_COUNT, count_chunks};
use crate::prover::DATE_OVERLAP_COUNT;
use crate::scan_plan::{ScanPlan, count_nodes};
use crate::scan_proof::{MAX_EXCESS_INTERVAL_COUNT, find_part_size};

/// The bytes of a point, a scalar or a digest.
const ELEMENT_BYTES: usize = 32;
/// The most bytes of a tree item, apart from its elements.
const ITEM_BYTES: usize = 29;
/// The most bytes for one tree of fractions, one layer of the circuit, and the end of an argument.
const FRACTION_TREE_BYTES: usize = 10_000;
const LAYER_BYTES: usize = 800;
const ENDING_BYTES: usize = 3_400;

/// Estimates the time to prove `scans` on one core with AVX-512, if no chunk can be omitted.
///
/// The result is the same on every machine. With only AVX2, proving takes about twice as long.
pub fn estimate_proving_cost_us(scans: &[RowScan], row_count: u64) -> u64 {
    const FIXED_COST_NS: u128 = 30_000_000;
    /// For each row, in each base column and in each announced one.
    const COLUMN_COSTS_NS: [u128; 2] = [200, 2_000];
    /// For each row, node and layer of the circuit.
    const NODE_COST_NS: u128 = 16;
    /// For each distinct key, boundary and value of a cell.
    const KEY_COST_NS: u128 = 2_500;
    let limit_rows = |max_count: u64| u128::from(row_count.min(max_count));
    let (mut cost_ns, mut key_count) = (FIXED_COST_NS, 0);
    let has_many_keys = |id| ![AGE, SEX, CARE_SETTING, PAYER].contains(&id);
    for id in scans.iter().flat_map(RowScan::attributes).collect::<BTreeSet<_>>() {
        cost_ns += u128::from(row_count)
            * COLUMN_COSTS_NS[usize::from(id.index() >= BASE_ATTRIBUTE_COUNT)];
        key_count += u128::from(has_many_keys(id)) * limit_rows(1 << 16);
    }
    for scan in scans {
        scan.filter.visit_sets(&mut |_, set| key_count += set.boundaries().len() as u128);
        let is_fine = |group: &&RowGrouping| {
            has_many_keys(group.attribute) && group.partition == Partition::Level(Level::Exact)
        };
        key_count += scan.groups.iter().filter(is_fine).count() as u128 * limit_rows(1 << 20);
    }
    let layer_count = scans.iter().map(|scan| count_layers(&scan.filter)).fold(1, u32::max);
    let node_cost_ns = u128::from(count_nodes(scans)) * u128::from(layer_count) * NODE_COST_NS;
    // A node's fixed cost is that of about 1,000 rows.
    cost_ns += (u128::from(row_count) + 1_000) * node_cost_ns + key_count * KEY_COST_NS;
    (cost_ns / 1_000).try_into().unwrap_or(u64::MAX)
}

/// Like [`estimate_proving_cost_us`], if each row of an announced text column has another value.
/// Only the owner knows whether that is so, and a timeout must allow for it.
pub fn bound_proving_cost_us(schema: &[Attribute], scans: &[RowScan], row_count: u64) -> u64 {
    const DISTINCT_TEXT_COST_US: u64 = 20;
    let ids = BTreeSet::from_iter(scans.iter().flat_map(RowScan::attributes));
    let announced = ids.iter().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
    let text_columns = announced.filter_map(|id| schema.get(id.index())).filter(|attribute| {
        matches!(
            attribute.value_type,
            ValueType::Category { values: None } | ValueType::Code { .. }
        )
    });
    let text_cost_us =
        row_count.saturating_mul(text_columns.count() as u64 * DISTINCT_TEXT_COST_US);
    estimate_proving_cost_us(scans, row_count).saturating_add(text_cost_us)
}

/// Returns an upper bound on the size of an honest owner's proof of `scans`.
///
/// Its segments have `segment_row_counts`, and no scan has more than `max_cell_count` cells.
pub fn bound_proof_bytes(
    schema: &[Attribute],
    scans: &[RowScan],
    segment_row_counts: &[u64],
    max_cell_count: u32,
) -> Result<u64, VerifyError> {
    let plan = ScanPlan::new(schema, scans)?;
    let (groups, cells) = (plan.column_groups.clone(), vec![Cells::new(); scans.len()]);
    let (circuit, _) = plan.build_circuit(&cells, &mut Transcript::new(Hash::ZERO, None))?;
    // A code is within at most 3 distinct bounds of each stripe or sorted run.
    let (mut chunk_count, mut overlap_count) = (0, 0);
    for &row_count in segment_row_counts {
        let count = count_chunks(row_count.min(MAX_SEGMENT_ROW_COUNT));
        chunk_count += count;
        overlap_count +=
            usize::from(row_count >= MIN_SORTED_ROW_COUNT) * 3 * ((count / 2).isqrt() + 6);
    }
    let last_format = list_formats(schema, |attribute| attribute.index() + 1 == schema.len()).pop();
    let root_count = last_format.map_or(0, |format| format.column_group as usize) + 1;
    let opened_group_count = groups.len() + usize::from(groups.first() != Some(&0));
    let tree_bytes = segment_row_counts.len() * root_count * (ELEMENT_BYTES + 3)
        + chunk_count * (ITEM_BYTES + opened_group_count * ELEMENT_BYTES);

    let piece_counts = Vec::from_iter(circuit.columns.iter().map(|column| {
        let groupings = scans.iter().flat_map(|scan| &scan.groups);
        let groupings = groupings.filter(|grouping| grouping.attribute == column.format.attribute);
        column.piece_starts.len() + 2 * groupings.count() * max_cell_count as usize
    }));
    // Dates have too few intervals to halve a part.
    let bounded_piece_counts = (circuit.columns.iter().zip(&piece_counts))
        .filter(|(column, _)| [DIAGNOSIS_CODE, DRUG_CODE].contains(&column.format.attribute))
        .map(|(_, &piece_count)| piece_count);

    // Two halves are at least as large as their part, so each level halves as many parts as it can.
    let mut part_size = find_part_size(&circuit, groups.len()).min(chunk_count.next_power_of_two());
    let mut part_count = chunk_count.div_ceil(part_size);
    let (mut final_part_count, mut argument_bytes) = (0, 0usize);
    let count_intervals = |part_count: usize, piece_count: usize| {
        (overlap_count + 3 * part_count) * piece_count + chunk_count
    };
    while part_count > 0 {
        let split_counts = (bounded_piece_counts.clone())
            .filter(|piece_count| (part_size - 1) * piece_count > MAX_EXCESS_INTERVAL_COUNT)
            .map(|piece_count| {
                count_intervals(part_count, piece_count) / MAX_EXCESS_INTERVAL_COUNT
            });
        let split_count = part_count.min(split_counts.sum());
        let part_bytes = bound_part_bytes(&circuit, scans.len(), &piece_counts, part_size);
        final_part_count += part_count - split_count;
        argument_bytes =
            argument_bytes.saturating_add((part_count - split_count).saturating_mul(part_bytes));
        (part_size, part_count) = (part_size / 2, 2 * split_count);
    }
    let interval_counts =
        bounded_piece_counts.map(|piece_count| count_intervals(final_part_count, piece_count));
    let interval_bytes = count_page_bytes(2 * interval_counts.sum::<usize>());
    Ok(argument_bytes.saturating_add(16 + tree_bytes + interval_bytes) as u64)
}

/// Bounds the argument for `part_size` chunks, apart from the intervals beyond `piece_counts`.
fn bound_part_bytes(
    circuit: &Circuit,
    scan_count: usize,
    piece_counts: &[usize],
    part_size: usize,
) -> usize {
    let leaf_count = circuit.count_leaves();
    let layer_count =
        circuit.outputs.iter().map(|(_, output)| output.find_depth()).max().unwrap_or(1);
    let (mut variable_count, mut series_chunk_count) = ((2 * layer_count + 2) * leaf_count, 0);
    let mut element_count = leaf_count + 8 * scan_count;
    for (column, &piece_count) in circuit.columns.iter().zip(piece_counts) {
        let key_count = column.format.max_word().min(1 << 32) as usize + 2;
        series_chunk_count += part_size;
        element_count += 2;
        let Some(format) = column.get_key_table_format() else {
            variable_count += key_count;
            continue;
        };
        let tag_count =
            if column.format.attribute == SERVICE_DATE { DATE_OVERLAP_COUNT } else { 1 };
        let table_size =
            (tag_count * key_count).div_ceil(CHUNK_ROW_COUNT).next_power_of_two().min(part_size);
        variable_count +=
            2 * tag_count * piece_count.min(key_count) + 2 + table_size * CHUNK_ROW_COUNT;
        series_chunk_count += table_size * format.slot_count();
        element_count +=
            table_size * format.slot_count().div_ceil(PAGE_SLOT_COUNT) + 3 * format.slot_count();
    }
    ENDING_BYTES
        + layer_count * LAYER_BYTES
        + element_count * ELEMENT_BYTES
        + series_chunk_count.div_ceil(MAX_TREE_CHUNK_COUNT) * FRACTION_TREE_BYTES
        + count_page_bytes(variable_count)
}

/// A page of variables takes a commitment and two cross terms.
fn count_page_bytes(variable_count: usize) -> usize {
    3 * ELEMENT_BYTES * variable_count.div_ceil(PAGE_SIZE)
}

/// Returns the nesting depth of the products that `filter` becomes.
fn count_layers(filter: &Predicate<AttributeId>) -> u32 {
    let (Predicate::And(operands) | Predicate::Or(operands)) = filter else { return 0 };
    let nesting_depth = operands.len().saturating_sub(1).max(1).ilog(MAX_FACTOR_COUNT) + 1;
    nesting_depth + operands.iter().map(count_layers).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;
    use vfq_core::value_set::ValueSet;

    use super::*;

    #[test]
    fn cost_bound_allows_for_distinct_values_only_in_an_open_text_column() {
        let (mut schema, row_count) = (build_base_schema(), 1_000_000);
        let closed = schema[SEX.index()].clone();
        let open = Attribute { value_type: ValueType::Category { values: None }, ..closed.clone() };
        schema.extend([closed, open]);
        let [closed_cost_us, open_cost_us] = [0, 1].map(|offset| {
            let id = AttributeId((BASE_ATTRIBUTE_COUNT + offset).try_into().unwrap());
            let filter = Predicate::In(id, ValueSet::with_prefix("F"));
            let scans = [RowScan { filter, groups: Vec::new(), measures: Vec::new() }];
            bound_proving_cost_us(&schema, &scans, row_count)
        });
        assert!(closed_cost_us < 3 * row_count && open_cost_us > 20 * row_count);
    }
}
