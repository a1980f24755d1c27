//! Builds both designs from the same cells, and times each stage.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pedersen::answer::{
    add_blocks, add_commitments, decompress_commitments, evaluate_scan, verify_opening,
};
use pedersen::block::{Block, Blocks, Generators, Layout};
use pedersen::block_tree::{BlockTree, Digest, OwnerProof, verify_paths};
use pedersen::timing::measure_cpu_ms;
use rayon::prelude::*;
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::OwnerId;
use vfq_core::plan::BoundScan;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::rows::{RowBatch, RowSource};
use vfq_core::scan::{GroupTotals, Scan};
use vfq_core::testing::TestRegistry;
use vfq_core::value_set::ValueSet;
use vfq_core::view::View;
use vfq_sim::data::Dataset;
use vfq_tree::{ViewBuilder, ViewMap, ViewTree};
use vfq_verify::proof::{ProofInput, ScanVerifier};

pub const NETWORK_OWNER_COUNT: usize = 4_000;
/// The mean size of a root update at peak load.
pub const APPENDED_ROW_COUNT: usize = 250;

/// Named measurements.
pub type Metrics = Vec<(&'static str, f64)>;

/// One owner in the product's design.
pub struct Owner {
    map: ViewMap,
    root: OwnerRoot,
}

/// One view of one owner in the competing design.
pub struct CommittedView {
    blocks: Blocks,
    tree: BlockTree,
}

impl Owner {
    /// Builds the default catalog for each owner, and publishes the roots in `registry`.
    pub fn build_all(
        dataset: &Dataset,
        owner_count: u32,
        registry: &mut TestRegistry,
    ) -> Result<Vec<Self>> {
        let views: Vec<_> =
            registry.state().catalog().views().iter().map(|record| record.view.clone()).collect();
        let build_map = |id| {
            let data = dataset.owner(OwnerId(id));
            let mut builders: Vec<_> = views.iter().cloned().map(ViewBuilder::new).collect();
            data.scan_rows(0..data.row_count(), None, &mut |rows| {
                builders.iter_mut().for_each(|builder| builder.add_rows(rows));
            })?;
            Ok((builders.into_iter().map(ViewBuilder::finish).collect(), data.row_count()))
        };
        let maps: Vec<(ViewMap, u64)> =
            (0..owner_count).into_par_iter().map(build_map).collect::<Result<_>>()?;
        for (id, (map, row_count)) in (0..).zip(&maps) {
            registry.publish_root(OwnerId(id), *row_count, map.slot_hashes())?;
        }
        let owners = registry.state().owners().zip(maps).map(|(record, (map, _))| {
            Ok(Self { map, root: record.current_root().context("owner has no root")?.clone() })
        });
        owners.collect()
    }

    /// Commits to the cells of `view`, at the same view map depth as the product's tree.
    pub fn commit_view(&self, view: &Arc<View>, layout: Layout) -> Result<CommittedView> {
        let isolated = self.with_single_tree(self.get_tree(view)?.clone(), self.root.row_count);
        let scan = Scan::select_cells(view, Predicate::FALSE);
        let path_bytes = self.prove_scan(&scan)?.len() - isolated.prove_scan(&scan)?.len();
        let branch_count = path_bytes / size_of::<Digest>();
        let blocks = self.read_blocks(view, layout)?;
        let tree = BlockTree::new(&blocks, branch_count, &mut Generators::default())?;
        Ok(CommittedView { blocks, tree })
    }

    fn with_single_tree(&self, tree: ViewTree, row_count: u64) -> Self {
        let map = ViewMap::from_iter([tree]);
        let root = OwnerRoot { row_count, view_slots: map.slot_hashes(), ..self.root.clone() };
        Self { map, root }
    }

    fn get_tree(&self, view: &View) -> Result<&ViewTree> {
        self.map.get(view.id).with_context(|| format!("owner has no view {}", view.id))
    }

    fn prove_scan(&self, scan: &Scan) -> Result<Vec<u8>> {
        let mut proof = Vec::new();
        self.map.prove(scan, &mut proof)?;
        Ok(proof)
    }

    fn read_blocks(&self, view: &Arc<View>, layout: Layout) -> Result<Blocks> {
        let scan = Scan::select_cells(view, Predicate::TRUE);
        let input = ProofInput { root: &self.root, partition: 0, proof: &self.prove_scan(&scan)? };
        Ok(layout.split_cells(verify_trees(view, &scan, &[input])?))
    }
}

fn verify_trees(view: &Arc<View>, scan: &Scan, inputs: &[ProofInput]) -> Result<GroupTotals> {
    let mut verifier = ScanVerifier::new(view, scan)?;
    verifier.verify_batch(inputs).into_iter().collect::<Result<(), _>>()?;
    Ok(verifier.finish())
}

fn count_values(blocks: &Blocks) -> f64 {
    blocks.values().map(Block::len).sum::<usize>() as f64
}

/// Measures the analyst's bytes and CPU time for one answer in each design.
pub fn measure_answer(
    owners: &[Owner],
    committed: &[CommittedView],
    BoundScan { view, scan, .. }: &BoundScan,
    layout: Layout,
) -> Result<Metrics> {
    let repeat_count = NETWORK_OWNER_COUNT / owners.len();
    let proofs = owners.iter().map(|owner| owner.prove_scan(scan)).collect::<Result<Vec<_>>>()?;
    let inputs = owners.iter().zip(&proofs);
    let inputs = inputs.map(|(owner, proof)| ProofInput { root: &owner.root, partition: 0, proof });
    let inputs = inputs.collect::<Vec<_>>().repeat(repeat_count);
    let tree_bytes: usize = inputs.iter().map(|input| input.proof.len()).sum();
    let (expected, tree_ms) = measure_cpu_ms(|| verify_trees(view, scan, &inputs));

    let keys = match layout {
        Layout::PerCode => scan.filter.project(0),
        Layout::WholeView => ValueSet::all(),
    };
    let select_blocks = |owner: &CommittedView| {
        let blocks = owner.blocks.iter().filter(|(key, _)| keys.contains(key));
        blocks.map(|(key, block)| (key.clone(), block.clone())).collect()
    };
    let selected: Vec<Blocks> = committed.iter().map(select_blocks).collect();
    let mut opening = add_blocks(&selected);
    for value in opening.values_mut().flat_map(Block::values_mut) {
        *value *= repeat_count as i128;
    }
    let encoded_opening = encode(&opening);
    let paths: Vec<_> = committed.iter().map(|owner| OwnerProof::new(&owner.tree, &keys)).collect();
    let paths: Vec<_> = paths.into_iter().cycle().take(NETWORK_OWNER_COUNT).collect();
    let path_bytes: usize = paths.iter().map(|path| path.bytes.len()).sum();

    let (leaves, path_ms) = measure_cpu_ms(|| verify_paths(&paths, &keys));
    let leaves = leaves?;
    let (points, decompression_ms) = measure_cpu_ms(|| decompress_commitments(&leaves));
    let points = points?;
    let (sums, addition_ms) = measure_cpu_ms(|| add_commitments(&leaves, &points));
    let mut generators = Generators::default();
    let mut read_opening = || {
        let opening = decode(&encoded_opening)?;
        verify_opening(&opening, &sums, &mut generators)?;
        evaluate_scan(&opening, layout, view, scan)
    };
    let (_, uncached_opening_ms) = measure_cpu_ms(&mut read_opening);
    let (actual, opening_ms) = measure_cpu_ms(&mut read_opening);
    ensure!(actual? == expected?, "the two designs give different totals for {scan:?}");

    Ok(vec![
        ("trees MB", tree_bytes as f64 / 1e6),
        ("trees ms", tree_ms),
        ("Pedersen MB", (path_bytes + encoded_opening.len()) as f64 / 1e6),
        ("  opening MB", encoded_opening.len() as f64 / 1e6),
        ("Pedersen ms", path_ms + decompression_ms + addition_ms + opening_ms),
        ("  paths ms", path_ms),
        ("  decompression ms", decompression_ms),
        ("  addition ms", addition_ms),
        ("  opening ms", opening_ms),
        ("extra ms without cached generators", uncached_opening_ms - opening_ms),
        ("blocks per owner", leaves.len() as f64 / NETWORK_OWNER_COUNT as f64),
        ("values per owner", selected.iter().map(count_values).sum::<f64>() / owners.len() as f64),
    ])
}

/// Measures an append to one view: the product's whole update, and only the group operations that
/// Pedersen blocks need in addition to aggregating `rows` and rehashing paths.
pub fn measure_update(
    owner: &Owner,
    committed: &CommittedView,
    view: &Arc<View>,
    layout: Layout,
    rows: &RowBatch,
) -> Result<Metrics> {
    let tree = owner.get_tree(view)?;
    let (_, tree_ms) = measure_cpu_ms(|| tree.append_rows(rows));

    let mut builder = ViewBuilder::new(view.clone());
    builder.add_rows(rows);
    let increments = owner
        .with_single_tree(builder.finish(), APPENDED_ROW_COUNT as u64)
        .read_blocks(view, layout)?;
    let (mut generators, empty_block) = (Generators::default(), Block::new());
    let previous_blocks =
        increments.keys().map(|key| committed.blocks.get(key).unwrap_or(&empty_block));
    let previous_points: Vec<_> =
        previous_blocks.clone().map(|block| generators.commit_block(block)).collect();
    let mut update_commitments = || -> Vec<_> {
        let pairs = previous_points.iter().zip(increments.values());
        pairs.map(|(point, block)| (point + generators.commit_block(block)).compress()).collect()
    };
    // The first call fills the generator cache.
    update_commitments();
    let (_, group_ms) = measure_cpu_ms(update_commitments);

    Ok(vec![
        ("trees ms", tree_ms),
        ("Pedersen group operations ms", group_ms),
        ("changed blocks", increments.len() as f64),
        ("changed values", count_values(&increments)),
        ("values in changed blocks", previous_blocks.map(Block::len).sum::<usize>() as f64),
        ("all blocks", committed.blocks.len() as f64),
        ("all values", count_values(&committed.blocks)),
    ])
}
