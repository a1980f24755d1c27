//! Tree proofs: an owner's aggregate tree of one view, pruned to what a scan needs.

mod bits;
mod keys;
mod records;

use anyhow::{Context, Result, ensure};
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::Cells;
use vfq_core::scan::Scan;
use vfq_core::view::View;

use self::bits::{BitReader, decode_zigzag};
use self::keys::{Interval, KeySpace, Relation};

type Hash = [u8; 32];

const MAX_PROOF_BYTES: usize = 4 << 20;
const MAX_PROOF_WORDS: usize = 8 << 20;
const MAX_DEPTH: usize = 512;

/// Verifies one owner's `proof` of `scan` against `root`. Returns the cells, with every measure of
/// `view`.
pub fn verify_tree_proof(
    view: &View,
    scan: &Scan,
    root: &OwnerRoot,
    proof: &[u8],
) -> Result<Cells> {
    scan.validate(view)?;
    ensure!(proof.len() <= MAX_PROOF_BYTES, "the tree proof exceeds {MAX_PROOF_BYTES} bytes");
    let mut reader = ProofReader {
        bits: BitReader::new(proof),
        space: KeySpace::new(view, scan),
        ranges: &view.measure_ranges,
        selected: Vec::new(),
        word_count: 0,
    };
    let hash = reader.read_slot(root.row_count, 0)?;
    ensure!(reader.bits.count_remaining() == 0, "the tree proof has trailing bytes");
    let expected = root.legacy_views.as_ref().map(|views| views.slots[usize::from(view.slot)].0);
    ensure!(Some(hash) == expected, "the tree proof does not match the owner's root");
    reader.sum_groups()
}

/// The box and the totals of a subtree. The box of a cell has one key.
struct Node {
    bounds: Vec<Interval>,
    totals: Aggregate,
}

struct ProofReader<'a> {
    bits: BitReader<'a>,
    space: KeySpace<'a>,
    /// The least and the greatest value of each measure.
    ranges: &'a [(i64, i64)],
    /// The pruned nodes and the cells that are inside the scan.
    selected: Vec<Node>,
    word_count: usize,
}

impl ProofReader<'_> {
    /// Reads a node of the view map: a branch with its sibling and child, or a view with its tree.
    fn read_slot(&mut self, row_count: u64, depth: usize) -> Result<Hash> {
        ensure!(depth < MAX_DEPTH, "the view map is over {MAX_DEPTH} nodes deep");
        let (view, start) = (self.space.view, self.bits.position);
        if self.bits.read_bit()? {
            let boundary = self.bits.read_gamma(6)?;
            let record = self.bits.finish_record(start);
            let (sibling, child) = (self.read_hash()?, self.read_slot(row_count, depth + 1)?);
            let is_left = u64::from(view.id.0) < boundary;
            let children = if is_left { [child, sibling] } else { [sibling, child] };
            return Ok(hash_node(3, &children, None, record));
        }
        let totals = self.read_view_totals(row_count)?;
        let record = self.bits.finish_record(start);
        let root = Node { bounds: self.space.root_bounds.clone(), totals: totals.clone() };
        let tree_hash = self.read_subtree(root, depth + 1)?;
        Ok(hash_node(2, &[view.digest.0, tree_hash], Some(&totals), record))
    }

    fn read_view_totals(&mut self, row_count: u64) -> Result<Aggregate> {
        let mut read_field = || self.bits.read_gamma(20).map(decode_zigzag);
        let mut totals = Aggregate::zero(self.ranges.len());
        let is_filtered = !self.space.view.definition.filter.is_true();
        totals.count = if is_filtered { read_field()?.try_into()? } else { row_count };
        ensure!(totals.count <= row_count, "the view has more rows than row_count {row_count}");
        for measure in &mut totals.measures {
            measure.non_null_count = read_field()?.try_into()?;
            measure.sum = read_field()?.into();
        }
        Ok(totals)
    }

    /// Reads the subtree of `node` in the form that its box and totals require.
    fn read_subtree(&mut self, node: Node, depth: usize) -> Result<Hash> {
        check_totals(&node.totals, self.ranges)?;
        if node.totals.count == 0 {
            return Ok([0; 32]);
        } else if !self.is_opened(&node) {
            self.select_if_inside(node)?;
            return self.read_hash();
        }
        ensure!(depth < MAX_DEPTH, "the tree is over {MAX_DEPTH} nodes deep");
        let start = self.bits.position;
        if !self.bits.read_bit()? {
            let (cells, key_count) = records::read_leaf(&mut self.bits, &node)?;
            self.word_count += key_count;
            for cell in cells {
                check_totals(&cell.totals, self.ranges)?;
                self.word_count += 1 + 2 * self.ranges.len();
                self.select_if_inside(cell)?;
            }
            return Ok(hash_node(0, &[], Some(&node.totals), self.bits.finish_record(start)));
        }
        let (left, right) = records::read_inner(&mut self.bits, &node)?;
        let record = self.bits.finish_record(start);
        let children = if self.is_opened(&left) && !self.is_opened(&right) {
            let right_hash = self.read_subtree(right, depth + 1)?;
            [self.read_subtree(left, depth + 1)?, right_hash]
        } else {
            [self.read_subtree(left, depth + 1)?, self.read_subtree(right, depth + 1)?]
        };
        Ok(hash_node(1, &children, Some(&node.totals), record))
    }

    fn is_opened(&self, node: &Node) -> bool {
        node.totals.count > 0 && self.space.classify_box(&node.bounds) == Relation::Undecided
    }

    fn select_if_inside(&mut self, node: Node) -> Result<()> {
        if self.space.classify_box(&node.bounds) == Relation::Inside {
            self.selected.push(node);
            self.word_count += self.space.count_group_words() + 1 + 2 * self.ranges.len();
        }
        ensure!(self.word_count < MAX_PROOF_WORDS, "the tree proof has too many cells");
        Ok(())
    }

    fn read_hash(&mut self) -> Result<Hash> {
        let mut hash = [0; 32];
        for byte in &mut hash {
            *byte = self.bits.read_bits(8)? as u8;
        }
        Ok(hash)
    }

    fn sum_groups(&self) -> Result<Cells> {
        let mut cells = Cells::new();
        for Node { bounds, totals } in &self.selected {
            let key = self.space.decode_group_key(bounds)?;
            let sum = cells.entry(key).or_insert(Aggregate::zero(self.ranges.len()));
            *sum = sum.checked_add(totals).context("a group's total overflows")?;
        }
        Ok(cells)
    }
}

/// Checks that some rows with values in `ranges` can have `totals`.
fn check_totals(totals: &Aggregate, ranges: &[(i64, i64)]) -> Result<()> {
    for (&MeasureTotal { non_null_count, sum }, &(min, max)) in totals.measures.iter().zip(ranges) {
        ensure!(non_null_count <= totals.count, "non_null_count {non_null_count} exceeds count");
        let [least, greatest] =
            [min, max].map(|limit| i128::from(limit) * i128::from(non_null_count));
        ensure!(least <= sum && sum <= greatest, "sum {sum} is outside {least} to {greatest}");
    }
    Ok(())
}

fn hash_node(kind: u8, children: &[Hash], totals: Option<&Aggregate>, record: &[u8]) -> Hash {
    let mut input = [&[kind], children.as_flattened()].concat();
    if let Some(totals) = totals {
        input.extend(totals.count.to_le_bytes());
        for measure in &totals.measures {
            input.extend(measure.non_null_count.to_le_bytes());
            input.extend((measure.sum as i64).to_le_bytes());
        }
    }
    input.extend(record);
    input.resize(input.len().next_multiple_of(64), 0);
    blake3::keyed_hash(b"vfq/aggregate-tree/v1\0\0\0\0\0\0\0\0\0\0\0", &input).into()
}
