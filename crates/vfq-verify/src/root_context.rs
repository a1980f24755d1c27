//! Binds row proofs to an owner root.

use vfq_core::ids::NetworkId;
use vfq_core::root::OwnerRoot;
use vfq_row_proof::RootContext;

/// Returns what row proofs at `root` are verified against, or `None` if it has no row commitment.
pub fn build_root_context(network: NetworkId, root: &OwnerRoot) -> Option<RootContext> {
    let OwnerRoot { owner, version, row_count, .. } = *root;
    Some(RootContext {
        network,
        owner,
        version,
        row_count,
        commitment: root.row_commitment.as_ref()?.hash,
    })
}
