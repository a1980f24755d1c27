//! The coordinator's addition of blocks, and the analyst's checks after the paths are verified.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoPoint};
use vfq_core::aggregate::Aggregate;
use vfq_core::scan::{GroupKey, GroupTotals, Scan};
use vfq_core::value::Value;
use vfq_core::view::View;

use crate::block::{Blocks, COUNT_FIELD, Generators, Layout, list_counts};
use crate::block_tree::Leaf;

/// The sum of all owners' commitments and row counts, by block key.
pub type CommitmentSums = BTreeMap<Value, (RistrettoPoint, i128)>;

/// Adds the blocks of several owners, as a coordinator does. The result is the opening.
pub fn add_blocks<'a>(owner_blocks: impl IntoIterator<Item = &'a Blocks>) -> Blocks {
    let mut opening = Blocks::new();
    for (key, block) in owner_blocks.into_iter().flatten() {
        let sum = opening.entry(key.clone()).or_default();
        for (coordinate, value) in block {
            *sum.entry(coordinate.clone()).or_default() += value;
        }
    }
    opening
}

/// Decodes the commitment of each leaf.
pub fn decompress_commitments(leaves: &[Leaf]) -> Result<Vec<RistrettoPoint>> {
    let decompress_leaf = |leaf: &Leaf| {
        let point = CompressedRistretto(leaf.commitment).decompress();
        point.with_context(|| format!("a commitment to block {:?} is not a point", leaf.key))
    };
    leaves.iter().map(decompress_leaf).collect()
}

/// Adds `points`, the decompressed commitments of `leaves`, by block key.
pub fn add_commitments(leaves: &[Leaf], points: &[RistrettoPoint]) -> CommitmentSums {
    let mut sums = CommitmentSums::new();
    for (leaf, point) in leaves.iter().zip(points) {
        let (commitment, row_count) = sums.entry(leaf.key.clone()).or_default();
        *commitment += point;
        *row_count += i128::from(leaf.row_count);
    }
    sums
}

/// Checks that `opening` opens `sums`, and that its counts are non-negative and add up.
///
/// These checks apply to the sum only. Nothing here bounds the cells of one owner.
pub fn verify_opening(
    opening: &Blocks,
    sums: &CommitmentSums,
    generators: &mut Generators,
) -> Result<()> {
    ensure!(opening.keys().eq(sums.keys()), "opening and sums have different block keys");
    for ((key, block), (commitment, row_count)) in opening.iter().zip(sums.values()) {
        ensure!(
            list_counts(block).all(|count| (0..=*row_count).contains(&count))
                && list_counts(block).sum::<i128>() == *row_count,
            "the counts of block {key:?} do not partition its {row_count} rows"
        );
        ensure!(
            generators.commit_block(block) == *commitment,
            "block {key:?} does not match the sum of its commitments"
        );
    }
    Ok(())
}

/// Filters and groups the cells of a verified `opening`.
pub fn evaluate_scan(
    opening: &Blocks,
    layout: Layout,
    view: &View,
    scan: &Scan,
) -> Result<GroupTotals> {
    let mut totals = GroupTotals::new();
    for (block_key, block) in opening {
        for (coordinate, &value) in block {
            let key = layout.join_key(block_key, coordinate);
            ensure!(
                key.len() == view.domains.len()
                    && coordinate.field <= 2 * view.measure_ranges.len(),
                "{coordinate:?} is not in view {}",
                view.id
            );
            if !scan.filter.evaluate(&|index, set| set.contains(&key[usize::from(index)])) {
                continue;
            }
            let values = scan.groups.iter().map(|grouping| {
                let index = usize::from(grouping.dimension);
                view.definition.dimensions[index].level.coarsen(&key[index], grouping.level)
            });
            let total = totals
                .entry(GroupKey { partition: 0, values: values.collect() })
                .or_insert_with(|| Aggregate::zero(view.measure_ranges.len()));
            match coordinate.field {
                COUNT_FIELD => total.count += u64::try_from(value)?,
                field if field % 2 == 1 => {
                    total.measures[field / 2].non_null_count += u64::try_from(value)?;
                }
                field => total.measures[field / 2 - 1].sum += value,
            }
        }
    }
    Ok(totals)
}
