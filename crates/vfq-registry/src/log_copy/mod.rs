//! Copies of the log outside the registry, and the disaster recovery that continues from them.
//!
//! A coordinator stores the log durably before it confirms a write, and the steward stores the
//! state after each of its own. [`History`] selects what a new epoch continues from.
//!
//! A copy is as untrusted as its holder: a quorum has signed its snapshot, and nodes check its
//! blocks against the Merkle tree.

mod history;
pub(crate) mod messages;
mod node_links;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;
mod uncopied_blocks;

pub use history::History;
pub use messages::{CopyRequest, CopyResponse, NodeReport, call_server};
pub use node_links::{fetch_missing_blocks, report_to_nodes};
pub use snapshot::SignedSnapshot;
pub use store::{CopyStore, SharedCopy};
pub use uncopied_blocks::UncopiedBlocks;

pub use self::messages::NodeLog;
