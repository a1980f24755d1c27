//! Builds, updates and proves aggregate trees.
#![allow(unused_variables, missing_docs)]

use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::ids::ViewId;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::rows::RowBatch;
use vfq_core::scan::{Scan, ScanError};
use vfq_core::view::View;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    #[error("view {0} is not in the view map")]
    UnknownView(ViewId),
    #[error(transparent)]
    InvalidScan(#[from] ScanError),
    #[error("the proof is too large")]
    TooLarge,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid snapshot")]
pub struct SnapshotError;

pub struct ViewBuilder {}

impl ViewBuilder {
    pub fn new(view: Arc<View>) -> Self {
        todo!()
    }
    pub fn add_rows(&mut self, rows: &RowBatch) {
        todo!()
    }
    pub fn finish(self) -> ViewTree {
        todo!()
    }
}

#[derive(Clone)]
pub struct ViewTree {}

impl ViewTree {
    pub fn view(&self) -> &Arc<View> {
        todo!()
    }
    pub fn hash(&self) -> Hash {
        todo!()
    }
    pub fn row_count(&self) -> u64 {
        todo!()
    }
    pub fn size_bytes(&self) -> usize {
        todo!()
    }
    pub fn append_rows(&self, rows: &RowBatch) -> Self {
        todo!()
    }
    pub fn merge(&self, builder: ViewBuilder) -> Self {
        todo!()
    }
    pub fn has_same_cells(&self, other: &Self) -> bool {
        todo!()
    }
    pub fn encode_snapshot(&self) -> Vec<u8> {
        todo!()
    }
    pub fn decode_snapshot(view: Arc<View>, bytes: &[u8]) -> Result<Self, SnapshotError> {
        todo!()
    }
}

#[derive(Clone, Default)]
pub struct ViewMap {
    trees: Vec<ViewTree>,
}

impl FromIterator<ViewTree> for ViewMap {
    fn from_iter<I: IntoIterator<Item = ViewTree>>(trees: I) -> Self {
        todo!()
    }
}

impl ViewMap {
    pub fn get(&self, id: ViewId) -> Option<&ViewTree> {
        todo!()
    }
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &ViewTree> {
        self.trees.iter()
    }
    pub fn insert(&mut self, tree: ViewTree) {
        todo!()
    }
    pub fn remove(&mut self, id: ViewId) {
        todo!()
    }
    pub fn append_rows(&self, rows: &RowBatch) -> Self {
        todo!()
    }
    pub fn slot_hashes(&self) -> [Hash; VIEW_SLOT_COUNT] {
        todo!()
    }
    pub fn prove(&self, scan: &Scan, output: &mut Vec<u8>) -> Result<(), ProveError> {
        todo!()
    }
}
