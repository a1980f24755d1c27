//! Measures the proofs of `GROUP BY code ORDER BY COUNT(*) DESC LIMIT k` if owners prune every
//! subtree that holds at most some share of their rows and none of the most frequent codes.
//!
//! A pruned subtree's count bounds each key in its box. The result is proved if the bounds of
//! every other key add up to less than the count of code `k`. The client is given the ranking
//! and the best share for free, which a real protocol would have to pay for.
//!
//! Usage: `cargo run --release OWNER_COUNT`

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use vfq_core::base_schema::{DIAGNOSIS_CODE, build_base_schema};
use vfq_core::batch_hash::HASH_BYTES;
use vfq_core::default_catalog::SHARED_SLOT;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::rows::RowSource;
use vfq_core::scan::Scan;
use vfq_core::tree_format::{
    BitReader, Interval, KeySpace, Leaf, MapRecord, Overlap, Selector, Totals, TreeRecord,
};
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_sim::data::{Dataset, DatasetConfig, OwnerData};
use vfq_tree::{ViewBuilder, ViewMap};

/// A node of a tree with one axis.
struct Node {
    keys: Interval,
    row_count: i64,
    record_bytes: usize,
    children: Vec<Node>,
    /// The key and the count of each cell, if the node has no children.
    cells: Vec<(u64, i64)>,
}

/// Parses a proof that opens every node.
struct TreeReader<'a> {
    space: KeySpace,
    selector: Selector,
    unread: &'a [u8],
}

/// The sum of the owners' upper bounds for each key, as its difference from the key before.
#[derive(Default)]
struct UpperBounds(BTreeMap<u128, i64>);

fn main() -> Result<()> {
    let owner_count: u32 = std::env::args().nth(1).context("expected OWNER_COUNT")?.parse()?;
    let config = DatasetConfig { min_rows: 1_000_000, max_rows: 5_000_000, ..Default::default() };
    let dataset = Dataset::new(config)?;
    println!("{:12}{:>5}{:>14}{:>14}{:>14}", "level", "k", "all cells, B", "bounds, B", "share, %");
    for (name, level) in [("category", Level::Prefix(3)), ("code", Level::Exact)] {
        let dimensions = vec![Dimension::new(DIAGNOSIS_CODE, level)];
        let definition =
            ViewDefinition { dimensions, measures: Vec::new(), filter: Predicate::TRUE };
        let view = Arc::new(View::new(ViewId(0), SHARED_SLOT, definition, &build_base_schema())?);
        let trees = (0..owner_count)
            .into_par_iter()
            .map(|id| build_tree(&dataset.owner(OwnerId(id)), &view));
        let trees = trees.collect::<Result<Vec<_>>>()?;

        let (whole_bytes, counts) = prune_trees(&trees, 0.0, &[]);
        let mut ranking: Vec<_> = counts.list_steps().collect();
        ranking.sort_by_key(|&(_, count)| -count);
        for limit in [3, 10, 20, 50, 100] {
            let measure_choice = |(opened_count, share): (usize, f64)| {
                let top_keys: Vec<_> =
                    ranking[..opened_count].iter().map(|&(key, _)| key).collect();
                let (bytes, bounds) = prune_trees(&trees, share, &top_keys);
                let mut others =
                    bounds.list_steps().filter(|(key, _)| !top_keys[..limit].contains(key));
                others.all(|(_, bound)| bound < ranking[limit - 1].1).then_some((bytes, share))
            };
            let choices = (0..64).into_par_iter().flat_map(|step| {
                [limit, 2 * limit, 4 * limit]
                    .map(|opened_count| (opened_count, 0.1 * 0.9f64.powi(step)))
            });
            let best = choices.filter_map(measure_choice).min_by_key(|&(bytes, _)| bytes);
            let (bytes, share) = best.context("no share proves the result")?;
            println!("{name:12}{limit:5}{whole_bytes:14}{bytes:14}{:14.3}", share * 100.0);
        }
    }
    Ok(())
}

fn build_tree(data: &OwnerData, view: &Arc<View>) -> Result<Node> {
    let mut builder = ViewBuilder::new(view.clone());
    data.scan_rows(0..data.row_count(), None, &mut |rows| builder.add_rows(rows))?;
    let (scan, mut proof) = (Scan::select_cells(view, Predicate::TRUE), Vec::new());
    ViewMap::from_iter([builder.finish()]).prove(&scan, &mut proof)?;

    let space = KeySpace::new(view.clone());
    let [keys] = space.build_root_box()[..] else { anyhow::bail!("expected one axis") };
    let mut reader = TreeReader { selector: Selector::new(&space, &scan)?, space, unread: &proof };
    let totals = MapRecord::skip_path(&mut reader.unread, view, data.row_count())?;
    reader.read_node(keys, &totals)
}

/// Returns the mean size of the pruned trees, and the bounds that they prove.
fn prune_trees(trees: &[Node], share: f64, top_keys: &[u64]) -> (usize, UpperBounds) {
    let mut bounds = UpperBounds::default();
    let prune_tree = |tree: &Node| {
        tree.prune_subtrees((tree.row_count as f64 * share) as i64, top_keys, &mut bounds)
    };
    (trees.iter().map(prune_tree).sum::<usize>() / trees.len(), bounds)
}

impl Node {
    /// Adds the subtree's bounds to `bounds`, and returns the size of its proof.
    fn prune_subtrees(&self, max_count: i64, top_keys: &[u64], bounds: &mut UpperBounds) -> usize {
        let has_top_key = top_keys.iter().any(|key| (self.keys.min..=self.keys.max).contains(key));
        if self.row_count <= max_count && !has_top_key && self.count_bytes() > HASH_BYTES {
            bounds.add_count(self.keys, self.row_count);
            return HASH_BYTES;
        }
        self.cells.iter().for_each(|&(key, count)| bounds.add_count(Interval::point(key), count));
        let children =
            self.children.iter().map(|child| child.prune_subtrees(max_count, top_keys, bounds));
        self.record_bytes + children.sum::<usize>()
    }

    fn count_bytes(&self) -> usize {
        self.record_bytes + self.children.iter().map(Self::count_bytes).sum::<usize>()
    }
}

impl TreeReader<'_> {
    fn read_node(&mut self, keys: Interval, totals: &Totals) -> Result<Node> {
        let row_count = totals.count();
        let mut node =
            Node { keys, row_count, record_bytes: 0, children: Vec::new(), cells: Vec::new() };
        if row_count == 0 {
            return Ok(node);
        }
        let Overlap::Partial(undecided) = self.selector.classify_box(&[keys]) else {
            // The box is one key, which a proof always prunes.
            self.unread = &self.unread[HASH_BYTES..];
            return Ok(Node {
                record_bytes: HASH_BYTES,
                cells: vec![(keys.min, row_count)],
                ..node
            });
        };
        let (mut reader, mut leaf) = (BitReader::new(self.unread), Leaf::new(&self.space));
        let parsed = TreeRecord::read(&mut reader, &self.space, &[keys], totals, &mut leaf)?;
        let (record, unread) = reader.finish()?;
        (node.record_bytes, self.unread) = (record.len(), unread);
        if let TreeRecord::Inner(split, parts) = parsed {
            for child in self.selector.order_children(undecided, split, &mut [keys]) {
                node.children.push(self.read_node(child.interval, &parts[child.side])?);
            }
        } else {
            for index in 0..leaf.positions.len() {
                let mut point = [keys];
                leaf.locate_cell(index, &mut point);
                node.cells.push((point[0].min, leaf.columns[0][index] as i64));
            }
        }
        Ok(node)
    }
}

impl UpperBounds {
    fn add_count(&mut self, keys: Interval, count: i64) {
        *self.0.entry(keys.min.into()).or_default() += count;
        *self.0.entry(u128::from(keys.max) + 1).or_default() -= count;
    }

    /// Iterates over the keys at which the bound may change, each with its bound.
    fn list_steps(&self) -> impl Iterator<Item = (u64, i64)> {
        self.0.iter().scan(0, |bound, (&key, difference)| {
            *bound += difference;
            Some((u64::try_from(key).ok()?, *bound))
        })
    }
}
