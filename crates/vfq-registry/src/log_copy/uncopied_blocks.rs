//! The blocks that the steward stores with its snapshot, because no coordinator has stored them.
//!
//! Without them, an epoch from the steward's copy would lack the entries and the tiles since the end
//! of the coordinators' copies, and nothing could prove that it continues a session's checkpoint.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use vfq_net::Link;

use super::messages::{CopyRequest, CopyResponse, call_server};
use crate::archive::Archive;
use crate::archive::block_id::BlockId;

/// The most blocks of one stream: 4 MiB, or the tiles of 36 hours without coordinators.
const MAX_STREAM_BLOCKS: u64 = 512;

/// The time without progress after which a node is left with the blocks that it lacks.
const SUPPLY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Unverified blocks of the log. A tile precedes those that it verifies.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct UncopiedBlocks(Vec<(BlockId, Bytes)>);

impl UncopiedBlocks {
    /// Returns the newest local blocks of `archive` that a copy of `copied_size` entries lacks.
    pub(crate) fn read(archive: &Archive, copied_size: u64) -> Self {
        let copied_size = copied_size.min(archive.head.frontier.size());
        let ids = archive.head.list_streams().flat_map(|stream| {
            let end = archive.head.get_block_count(stream);
            let start = archive.find_end_block(stream, copied_size);
            (start.max(end.saturating_sub(MAX_STREAM_BLOCKS))..end)
                .map(move |index| BlockId { stream, index })
        });
        let blocks = ids.map(|id| (id, Bytes::from(archive.read_local_blocks(id, 1))));
        let mut blocks = Vec::from_iter(blocks.filter(|(_, block)| !block.is_empty()));
        blocks.reverse();
        Self(blocks)
    }

    /// Sends the node at `link` each block that it lacks, once it has found that its peers do too.
    /// Returns whether it has sent any.
    pub async fn supply_node(&self, link: &Link) -> bool {
        let mut has_sent = false;
        for (id, block) in &self.0 {
            let supply_block = async {
                loop {
                    match call_server(link, &CopyRequest::PROBE).await {
                        Ok(CopyResponse::Report(report))
                            if !report.missing_blocks.contains(*id) =>
                        {
                            return report.missing_blocks.is_empty();
                        }
                        Ok(CopyResponse::Report(report)) if report.lost_blocks.contains(*id) => {
                            let request = CopyRequest::WriteBlocks(*id, block.clone());
                            if call_server(link, &request).await.is_ok() {
                                has_sent = true;
                                return false;
                            }
                        }
                        _ => {}
                    }
                    sleep(RETRY_DELAY).await;
                }
            };
            let is_finished = timeout(SUPPLY_TIMEOUT, supply_block).await.unwrap_or(true);
            if is_finished {
                break;
            }
        }
        has_sent
    }
}
