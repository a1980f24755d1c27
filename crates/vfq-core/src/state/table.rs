//! A persistent Merkle array: the storage of every table in the registry state.
//!
//! Rows are the leaves of a tree with [`FANOUT`] children per node. Clones share nodes, a change
//! copies one path, and hashes are computed on demand, so many changes between two seals hash each
//! node once. Every node knows the log index of its latest change, which makes deltas cheap.

use std::hint::black_box;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::DeltaError;
use crate::batch_hash::hash_values;
use crate::hash::{Hash, hash_value};

const ROW_DOMAIN: &str = "vfq/state-row/v1";
const BRANCH_DOMAIN: &str = "vfq/state-branch/v1";
const FANOUT_BITS: u32 = 4;
const FANOUT: usize = 1 << FANOUT_BITS;

/// One row of a table, with its position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row<T> {
    /// The position in the table.
    pub index: u32,
    /// The log index of the entry that last changed the row.
    pub changed_at: u64,
    /// The content.
    pub value: T,
}

/// One row and its path to the root of its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowProof<T> {
    /// The proved row.
    pub row: Row<T>,
    /// The number of rows in the table.
    pub row_count: u32,
    /// For each ancestor, lowest first, the hashes of its other children.
    pub siblings: Vec<Vec<Hash>>,
}

impl<T: Serialize> RowProof<T> {
    /// Returns the same path with another form of the row's value.
    pub(super) fn map_value<U>(&self, convert: impl FnOnce(&T) -> U) -> RowProof<U> {
        let (row_count, siblings) = (self.row_count, self.siblings.clone());
        RowProof { row: self.row.with_value(convert(&self.row.value)), row_count, siblings }
    }

    /// Returns the table root that the proof implies.
    pub(super) fn compute_root(&self) -> Result<Hash, DeltaError> {
        let malformed = DeltaError::MalformedPath { index: self.row.index };
        if self.row.index >= self.row_count
            || self.siblings.len() != get_height(self.row_count) as usize
        {
            return Err(malformed);
        }
        let mut hash = hash_row(self.row.changed_at, &self.row.value);
        for (level, siblings) in (0..).zip(&self.siblings) {
            let child_index = get_child_index(self.row.index, level);
            let Some((left, right)) = siblings.split_at_checked(child_index) else {
                return Err(malformed);
            };
            hash = hash_branch(&[left, &[hash], right].concat());
        }
        Ok(hash_table(self.row_count, &hash))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Table<T> {
    row_count: u32,
    root: Arc<Node<T>>,
}

#[derive(Clone, Debug)]
struct Node<T> {
    changed_at: u64,
    hash: OnceLock<Hash>,
    content: Content<T>,
}

#[derive(Clone, Debug)]
enum Content<T> {
    /// Boxed, so that the nodes of siblings share few cache lines.
    Row(Box<T>),
    Branch(Vec<Arc<Node<T>>>),
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { row_count: 0, root: Node::new(0, Content::Branch(Vec::new())) }
    }
}

impl<T: Clone + Serialize> Table<T> {
    pub fn len(&self) -> u32 {
        self.row_count
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        self.get_row(index).map(|row| row.value)
    }

    pub fn get_row(&self, index: u32) -> Option<Row<&T>> {
        (index < self.row_count).then(|| self.descend_to_row(index, |_, _| ()))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> + Clone {
        // Every query iterates over all owners. One descent for all siblings lets the processor
        // overlap their cache misses.
        let (mut branch_index, mut rows) = (None, &[][..]);
        (0..self.row_count).map(move |index| {
            if branch_index.replace(index >> FANOUT_BITS) != branch_index {
                rows = self.descend_to_siblings(index, |_, _| ());
            }
            read_row(rows, index).value
        })
    }

    /// Replaces the row at `index`, or appends a row if `index` equals the length.
    pub fn set(&mut self, index: u32, changed_at: u64, value: T) {
        assert!(index <= self.row_count, "index {index} exceeds row_count {}", self.row_count);
        if index == self.row_count {
            self.row_count += 1;
            if get_height(self.row_count) > get_height(index) {
                self.root =
                    Node::new(self.root.changed_at, Content::Branch(vec![self.root.clone()]));
            }
        }
        let mut node = &mut self.root;
        for level in (0..get_height(self.row_count)).rev() {
            let branch = Arc::make_mut(node);
            branch.hash.take();
            branch.changed_at = branch.changed_at.max(changed_at);
            let Content::Branch(children) = &mut branch.content else {
                unreachable!("rows are only at the lowest level");
            };
            let child_index = get_child_index(index, level);
            if child_index == children.len() {
                children.push(Node::new(0, Content::Branch(Vec::new())));
            }
            node = &mut children[child_index];
        }
        *node = Node::new(changed_at, Content::Row(Box::new(value)));
    }

    pub fn root(&self) -> Hash {
        hash_table(self.row_count, &self.root.get_hash())
    }

    /// Returns the log index of the latest change to any row.
    pub fn changed_at(&self) -> u64 {
        self.root.changed_at
    }

    /// Returns the rows that changed at or after log index `tree_size`, in ascending order.
    pub fn list_changes(&self, tree_size: u64) -> Vec<Row<&T>> {
        let mut rows = Vec::new();
        self.root.collect_changes(0, tree_size, &mut rows);
        rows
    }

    /// Like [`Self::list_changes`], with owned values.
    pub fn copy_changes(&self, tree_size: u64) -> Vec<Row<T>> {
        self.list_changes(tree_size).into_iter().map(Row::cloned).collect()
    }

    /// Applies untrusted rows. The caller compares the resulting root with a trusted one.
    pub fn apply_changes(&mut self, rows: &[Row<T>]) -> Result<(), DeltaError> {
        self.merge_changes(rows, |row, _| Ok(row.value.clone()))
    }

    /// Like [`Self::apply_changes`], with each value computed from a row and the current value.
    pub fn merge_changes<U>(
        &mut self,
        rows: &[Row<U>],
        merge_row: impl Fn(&Row<U>, Option<&T>) -> Result<T, DeltaError>,
    ) -> Result<(), DeltaError> {
        // Copying a branch counts a reference to each child, and an atomic instruction waits for its
        // cache miss. These plain reads overlap theirs.
        for row in rows.iter().filter(|row| row.index < self.row_count) {
            for sibling in self.descend_to_siblings(row.index, |_, _| ()) {
                black_box((Arc::strong_count(sibling), sibling.hash.get().is_some()));
            }
        }
        let mut min_index = 0;
        for row in rows {
            self.check_index(row.index, min_index)?;
            self.set(row.index, row.changed_at, merge_row(row, self.get(row.index))?);
            min_index = row.index + 1;
        }
        Ok(())
    }

    /// Fails unless `index` is at least `min_index`, and names a row or directly follows the last.
    pub fn check_index(&self, index: u32, min_index: u32) -> Result<(), DeltaError> {
        let error = DeltaError::RowIndex { index, min_index, max_index: self.row_count };
        (min_index..=self.row_count).contains(&index).then_some(()).ok_or(error)
    }

    pub fn prove_row(&self, index: u32) -> Option<RowProof<T>> {
        if index >= self.row_count {
            return None;
        }
        let mut siblings = Vec::new();
        let row = self.descend_to_row(index, |children, child_index| {
            let mut hashes: Vec<Hash> = children.iter().map(|child| child.get_hash()).collect();
            hashes.remove(child_index);
            siblings.insert(0, hashes);
        });
        Some(RowProof { row: row.cloned(), row_count: self.row_count, siblings })
    }

    /// Calls `visit_branch` with the children and the chosen child index of each ancestor.
    fn descend_to_row(
        &self,
        index: u32,
        mut visit_branch: impl FnMut(&[Arc<Node<T>>], usize),
    ) -> Row<&T> {
        let rows = self.descend_to_siblings(index, &mut visit_branch);
        visit_branch(rows, get_child_index(index, 0));
        read_row(rows, index)
    }

    /// Returns the children of the lowest branch above the row at `index`.
    fn descend_to_siblings(
        &self,
        index: u32,
        mut visit_branch: impl FnMut(&[Arc<Node<T>>], usize),
    ) -> &[Arc<Node<T>>] {
        (1..get_height(self.row_count)).rev().fold(get_children(&self.root), |children, level| {
            let child_index = get_child_index(index, level);
            visit_branch(children, child_index);
            get_children(&children[child_index])
        })
    }
}

impl<T> Row<T> {
    /// Returns a row with the position of this one and `value`.
    pub(super) fn with_value<U>(&self, value: U) -> Row<U> {
        Row { index: self.index, changed_at: self.changed_at, value }
    }
}

impl<T: Clone> Row<&T> {
    fn cloned(self) -> Row<T> {
        self.with_value(self.value.clone())
    }
}

impl<T> Node<T> {
    fn new(changed_at: u64, content: Content<T>) -> Arc<Self> {
        Arc::new(Self { changed_at, hash: OnceLock::new(), content })
    }
}

impl<T: Serialize> Node<T> {
    fn get_hash(&self) -> Hash {
        if self.hash.get().is_none() {
            Self::hash_level(&[self]);
        }
        *self.hash.get().expect("the node has been hashed")
    }

    /// Hashes `nodes`, which are of one level. Hashing many at once fills the SIMD lanes.
    fn hash_level(nodes: &[&Self]) {
        let hashes = if let Some(Self { content: Content::Branch(_), .. }) = nodes.first() {
            let children = nodes.iter().flat_map(|node| get_children(node)).map(Arc::as_ref);
            Self::hash_level(&Vec::from_iter(children.filter(|child| child.hash.get().is_none())));
            let list_hashes = |node: &&Self| {
                SmallVec::<[Hash; FANOUT]>::from_iter(
                    get_children(node).iter().map(|child| child.get_hash()),
                )
            };
            hash_values(BRANCH_DOMAIN, nodes.iter().map(list_hashes))
        } else {
            hash_values(ROW_DOMAIN, nodes.iter().map(|node| (node.changed_at, get_value(node))))
        };
        for (node, hash) in nodes.iter().zip(hashes) {
            node.hash.get_or_init(|| hash);
        }
    }

    /// `index` is the position of this node within its level.
    fn collect_changes<'a>(&'a self, index: u32, tree_size: u64, rows: &mut Vec<Row<&'a T>>) {
        if self.changed_at < tree_size {
            return;
        }
        match &self.content {
            Content::Row(value) => rows.push(Row { index, changed_at: self.changed_at, value }),
            Content::Branch(children) => {
                for (child_index, child) in (index << FANOUT_BITS..).zip(children) {
                    child.collect_changes(child_index, tree_size, rows);
                }
            }
        }
    }
}

/// Returns the number of branch levels of a table with `row_count` rows.
fn get_height(row_count: u32) -> u32 {
    (row_count.max(2) - 1).ilog2() / FANOUT_BITS + 1
}

fn get_children<T>(branch: &Node<T>) -> &[Arc<Node<T>>] {
    let Content::Branch(children) = &branch.content else {
        unreachable!("rows are only at the lowest level");
    };
    children
}

fn get_value<T>(row: &Node<T>) -> &T {
    let Content::Row(value) = &row.content else {
        unreachable!("the lowest level has only rows");
    };
    value
}

fn read_row<T>(siblings: &[Arc<Node<T>>], index: u32) -> Row<&T> {
    let node = &siblings[get_child_index(index, 0)];
    Row { index, changed_at: node.changed_at, value: get_value(node) }
}

fn get_child_index(row_index: u32, level: u32) -> usize {
    (row_index >> (level * FANOUT_BITS)) as usize % FANOUT
}

fn hash_row<T: Serialize>(changed_at: u64, value: &T) -> Hash {
    hash_value(ROW_DOMAIN, &(changed_at, value))
}

fn hash_branch(children: &[Hash]) -> Hash {
    hash_value(BRANCH_DOMAIN, &children)
}

fn hash_table(row_count: u32, root_branch: &Hash) -> Hash {
    hash_value("vfq/state-table/v1", &(row_count, root_branch))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn deltas_reproduce_table_and_leave_clones_unchanged() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (Table::<u64>::default(), Vec::new());
        let mut history = Vec::new();
        for log_index in 0..900 {
            history.push((log_index, table.clone(), table.root(), expected.clone()));
            let index = if rng.random() { table.len() } else { rng.random_range(0..=table.len()) };
            table.set(index, log_index, log_index);
            expected.resize(table.len() as usize, 0);
            expected[index as usize] = log_index;
        }
        assert_eq!(get_height(table.len()), 3);
        for (tree_size, mut old_table, old_root, old_values) in history {
            assert!(old_table.iter().eq(&old_values));
            assert_eq!(old_table.root(), old_root);
            assert_ne!(old_root, table.root());
            let changes = table.copy_changes(tree_size);
            assert_eq!(changes.len(), expected.iter().filter(|value| **value >= tree_size).count());
            old_table.apply_changes(&changes).unwrap();
            assert_eq!(old_table.root(), table.root());
        }
    }

    #[test]
    fn row_proofs_bind_index_value_and_change_index() {
        let mut table = Table::default();
        for row_count in 1..=260 {
            table.set(row_count - 1, 5, row_count);
            for index in (0..row_count).step_by(1 + row_count as usize / 20) {
                let proof = table.prove_row(index).unwrap();
                assert_eq!(proof.compute_root(), Ok(table.root()));
                let alterations: [fn(&mut RowProof<u32>); 7] = [
                    |proof| proof.row.index ^= 1,
                    |proof| proof.row.index += 4096,
                    |proof| proof.row.value += 1,
                    |proof| proof.row.changed_at += 1,
                    |proof| proof.row_count += 1,
                    |proof| proof.siblings[0].push(Hash([0; 32])),
                    |proof| proof.siblings.push(Vec::new()),
                ];
                for alter in alterations {
                    let mut altered = proof.clone();
                    alter(&mut altered);
                    assert_ne!(altered.compute_root(), Ok(table.root()));
                }
            }
            assert_eq!(table.prove_row(row_count), None);
        }
    }

    #[test]
    fn rejects_gaps_and_repeated_rows() {
        for indexes in [[0, 2], [0, 0], [u32::MAX, 0]] {
            let rows = indexes.map(|index| Row { index, changed_at: 0, value: 0u8 });
            assert!(matches!(
                Table::default().apply_changes(&rows),
                Err(DeltaError::RowIndex { .. })
            ));
        }
    }
}
