//! Writes a tree, pruned as a scan allows.

use vfq_core::ids::ViewId;
use vfq_core::scan::{Scan, ScanError};
use vfq_core::tree_format::{
    BitReader, KeyBox, KeySpace, MAX_PROOF_BYTES, Overlap, Selector, TreeRecord,
};

use crate::node::NodeRef;
use crate::view_tree::{ViewNode, ViewTree};

/// The reason that an owner cannot prove a scan.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    /// The view map does not have the view.
    #[error("view {0} is not in the view map")]
    UnknownView(ViewId),
    /// The scan does not apply to its view.
    #[error(transparent)]
    InvalidScan(#[from] ScanError),
    /// The proof would exceed `MAX_PROOF_BYTES`.
    #[error("the proof exceeds {MAX_PROOF_BYTES} bytes")]
    TooLarge,
}

struct Prover<'a> {
    space: &'a KeySpace,
    selector: Selector,
    output: &'a mut Vec<u8>,
    max_output_size: usize,
}

impl ViewTree {
    /// Appends the view's record and its pruned tree, unless `output` exceeds `max_output_size`.
    pub(crate) fn write_proof(
        &self,
        scan: &Scan,
        output: &mut Vec<u8>,
        max_output_size: usize,
    ) -> Result<(), ProveError> {
        let ViewNode { space, record, root, .. } = &*self.0;
        let selector = Selector::new(space, scan)?;
        let key_box = &mut space.build_root_box();
        let overlap = selector.classify_box(key_box);
        output.extend_from_slice(record);
        let mut prover = Prover { space, selector, output, max_output_size };
        prover.write_subtree(root.as_ref(), overlap, key_box);
        if output.len() > max_output_size { Err(ProveError::TooLarge) } else { Ok(()) }
    }
}

impl Prover<'_> {
    fn write_subtree(&mut self, node: NodeRef, overlap: Overlap, key_box: &mut KeyBox) {
        if node.is_empty() || self.output.len() > self.max_output_size {
            return;
        }
        let Overlap::Partial(undecided) = overlap else {
            return self.output.extend_from_slice(&node.hash().0);
        };
        self.output.extend_from_slice(node.record());
        let Some(children) = node.children() else { return };
        let split = TreeRecord::read_split(&mut BitReader::new(node.record()), self.space, key_box);
        let Ok(Some(split)) = split else { return };
        let interval = key_box[split.axis];
        for child in self.selector.order_children(undecided, split, key_box) {
            key_box[split.axis] = child.interval;
            self.write_subtree(children[child.side], child.overlap, key_box);
        }
        key_box[split.axis] = interval;
    }
}
