//! The time and the bytes that a scan proof takes, from public values alone.

use vfq_core::hash::Hash;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use crate::argument::fractions::MAX_TREE_CHUNK_COUNT;
use crate::argument::transcript::Transcript;
use crate::chunk_tree::BOUNDED_ATTRIBUTES;
use crate::column::list_formats;
use crate::error::VerifyError;
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SIZE, PAGE_SLOT_COUNT};
use crate::layout::{MAX_SEGMENT_ROW_COUNT, MIN_SORTED_ROW_COUNT, count_chunks};
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{MAX_EXCESS_INTERVAL_COUNT, find_part_size};

/// The bytes of a point, a scalar or a digest.
const ELEMENT_BYTES: usize = 32;
/// The most bytes of a tree item, apart from its elements.
const ITEM_BYTES: usize = 24;
/// The most bytes for one tree of fractions, one layer of the circuit, and the end of an argument.
const FRACTION_TREE_BYTES: usize = 10_000;
const LAYER_BYTES: usize = 800;
const ENDING_BYTES: usize = 3_400;

/// Estimates the time to prove `scans` on one core with AVX-512, if no chunk can be omitted.
///
/// The result is the same on every machine. Without AVX-512, proving takes 2 to 4 times as long.
pub fn estimate_proving_cost_us(scans: &[RowScan], row_count: u64) -> u64 {
    const FIXED_COST_US: u64 = 50_000;
    const COLUMN_COST_NS: u64 = 220;
    const FACTOR_COST_NS: u64 = 40;
    let attributes: std::collections::BTreeSet<_> =
        scans.iter().flat_map(RowScan::attributes).collect();
    let mut factor_count = 0;
    for scan in scans {
        factor_count += 1 + scan.groups.len() as u64;
        scan.filter.visit_sets(&mut |_, _| factor_count += 1);
    }
    let row_cost_ns = COLUMN_COST_NS * attributes.len() as u64 + FACTOR_COST_NS * factor_count;
    FIXED_COST_US + row_count.saturating_mul(row_cost_ns) / 1_000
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

    let part_size = find_part_size(&circuit, groups.len()).min(chunk_count.next_power_of_two());
    let (leaf_count, part_count) = (circuit.count_leaves(), chunk_count.div_ceil(part_size));
    let layer_count =
        circuit.outputs.iter().map(|(_, output)| output.find_depth()).max().unwrap_or(1);
    let (mut variable_count, mut series_chunk_count) = ((2 * layer_count + 2) * leaf_count, 0);
    let mut element_count = leaf_count + 8 * scans.len();
    let (mut excess_count, mut split_count) = (0, 0);
    for column in &circuit.columns {
        let (attribute, key_count) =
            (column.format.attribute, column.format.max_word().min(1 << 32) as usize + 2);
        let groupings = scans.iter().flat_map(|scan| &scan.groups);
        let grouping_count = groupings.filter(|grouping| grouping.attribute == attribute).count();
        let piece_count = column.piece_starts.len() + 2 * grouping_count * max_cell_count as usize;
        series_chunk_count += part_size;
        element_count += 2;
        let Some(format) = column.get_key_table_format() else {
            variable_count += key_count;
            continue;
        };
        let table_size = key_count.div_ceil(CHUNK_ROW_COUNT).next_power_of_two().min(part_size);
        variable_count += 2 * piece_count.min(key_count) + 2 + table_size * CHUNK_ROW_COUNT;
        series_chunk_count += table_size * format.slot_count();
        element_count +=
            table_size * format.slot_count().div_ceil(PAGE_SLOT_COUNT) + 3 * format.slot_count();
        if BOUNDED_ATTRIBUTES.contains(&attribute) {
            // Each halving of a part needs that many intervals, on each of the levels of halving.
            let interval_count = (overlap_count + 3 * part_count) * piece_count + chunk_count;
            excess_count += interval_count;
            split_count += interval_count / MAX_EXCESS_INTERVAL_COUNT * part_size.ilog2() as usize;
        }
    }
    // A page of variables takes a commitment and two cross terms.
    let count_page_bytes = |count: usize| 3 * ELEMENT_BYTES * count.div_ceil(PAGE_SIZE);
    let part_bytes = ENDING_BYTES
        + layer_count * LAYER_BYTES
        + element_count * ELEMENT_BYTES
        + series_chunk_count.div_ceil(MAX_TREE_CHUNK_COUNT) * FRACTION_TREE_BYTES
        + count_page_bytes(variable_count);
    let argument_bytes = (part_count + split_count).min(chunk_count).saturating_mul(part_bytes);
    Ok(argument_bytes.saturating_add(16 + tree_bytes + count_page_bytes(2 * excess_count)) as u64)
}
