//! Streams the log's newest leaf hashes to an analyst, which links its checkpoints with them.

use std::convert::Infallible;
use std::time::Instant;

use vfq_core::merkle::{Frontier, MerkleError, NodeReader};
use vfq_net::Responder;
use vfq_protocol::{RequestError, Response};

use crate::admission::Peer;
use crate::mirror::Mirror;

/// The stream starts this many leaves back, to cover the checkpoints that are still in transit.
const INITIAL_LEAF_COUNT: u64 = 128;

/// Serves [`Request::FollowLeafHashes`](vfq_protocol::Request). The streams of one key end at
/// a common limit on their responses.
pub async fn serve_leaf_hashes(
    mirror: &Mirror,
    peer: &Peer,
    responder: &Responder,
) -> Result<Infallible, RequestError> {
    let mut sent_size = None;
    loop {
        mirror.wait_for_size(sent_size.map_or(0, |size| size + 1)).await;
        peer.account.admit_streamed_response(Instant::now())?;
        let response = read_leaf_hashes(mirror, &mut sent_size);
        responder.send(response.map_err(|error| RequestError::Unavailable(error.to_string()))?);
    }
}

/// Returns the leaves after `sent_size`, and advances it.
fn read_leaf_hashes(mirror: &Mirror, sent_size: &mut Option<u64>) -> Result<Response, MerkleError> {
    let log = mirror.lock_log();
    let initial_index = log.size().saturating_sub(INITIAL_LEAF_COUNT).max(log.first_index());
    let first_index = sent_size.unwrap_or(initial_index);
    let frontier = sent_size.is_none().then(|| Frontier::read(&*log, first_index)).transpose()?;
    let hashes = (first_index..log.size()).map(|index| log.read_node(0, index));
    *sent_size = Some(log.size());
    Ok(Response::LeafHashes { frontier, hashes: hashes.collect::<Result<_, _>>()? })
}
