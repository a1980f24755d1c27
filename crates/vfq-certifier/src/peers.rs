//! What certifiers ask of each other: the log and the entries of a period. Neither is trusted.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_net::{Endpoint, Link, LinkOptions};
use vfq_protocol::certification::{CertifierRequest, CertifierResponse, FedEntry};
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::Replica;

use crate::context::Context;
use crate::files::{list_numbers, write_at};
use crate::history::select_segments;

/// The size at which a response takes no further entry, and that of a part of a segment.
const PAGE_BYTES: usize = 8 << 20;
/// The most entries in one request.
pub const MAX_REQUESTED_ENTRIES: usize = 4_096;
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
enum PeerRequest {
    /// The response is the name of each segment of the log, ascending.
    ListSegments,
    /// The response is the bytes of a segment from an offset on. It is empty at the end.
    ReadSegment(u64, u64),
    /// The response is the first of these entries, as far as they are known.
    /// None has a later round than the given one.
    GetEntries(RoundId, Vec<Hash>),
}

/// Another certifier. Its methods return `None` if it gives no well-formed response.
pub struct Peer(Link);

/// Starts connecting to the other certifiers, from the next one on, which spreads the load.
pub fn connect_peers(context: &Context, state: &Replica) -> Vec<Peer> {
    let own_key = context.key.public_key();
    let mut certifiers = Vec::from_iter(state.catalog().certifiers());
    let own_index = certifiers.iter().position(|it| it.public_key == own_key);
    certifiers.rotate_left(own_index.unwrap_or(0));
    let peers = certifiers.iter().filter(|it| it.public_key != own_key).map(|it| {
        let endpoint = Endpoint { address: it.address.into(), public_key: it.public_key };
        Peer(Link::new(endpoint, context.key.clone(), LinkOptions::default()))
    });
    peers.collect()
}

impl Peer {
    pub fn get_public_key(&self) -> PublicKey {
        self.0.endpoint().public_key
    }

    /// Copies the segments that have the log indexes from `first_round` to `end` into `directory`.
    pub async fn copy_log(
        &self,
        directory: &Path,
        (first_round, end): (RoundId, u64),
        mut max_bytes: u64,
    ) -> Option<()> {
        let sizes: Vec<u64> = self.call(&PeerRequest::ListSegments).await?;
        for &size in select_segments(&sizes, first_round).iter().take_while(|&&size| size < end) {
            let mut offset = 0;
            loop {
                let bytes: Bytes = self.call(&PeerRequest::ReadSegment(size, offset)).await?;
                max_bytes = max_bytes.checked_sub(bytes.len().max(4 << 10) as u64)?;
                write_at(&directory.join(size.to_string()), offset, &bytes).ok()?;
                offset += bytes.len() as u64;
                if bytes.len() < PAGE_BYTES {
                    break;
                }
            }
        }
        Some(())
    }

    /// Returns the entries for at least the first of `keys`.
    pub async fn fetch_entries(
        &self,
        last_round: RoundId,
        keys: Vec<Hash>,
    ) -> Option<Vec<Option<FedEntry>>> {
        let lengths = 1..=keys.len();
        let entries: Vec<_> = self.call(&PeerRequest::GetEntries(last_round, keys)).await?;
        lengths.contains(&entries.len()).then_some(entries)
    }

    async fn call<T: DeserializeOwned>(&self, request: &PeerRequest) -> Option<T> {
        let request = Request::Certifier(CertifierRequest::Peer(encode(request).into()));
        match timeout(CALL_TIMEOUT, self.0.call(request)).await.ok()?.ok()? {
            Response::Certifier(CertifierResponse::Peer(bytes)) => decode(&bytes).ok(),
            _ => None,
        }
    }
}

/// Returns the encoded response to a peer's encoded `request`. It blocks.
pub fn answer_peer(context: &Context, request: &[u8]) -> Result<Bytes, RequestError> {
    let response = match decode(request).map_err(|it| RequestError::Invalid(it.to_string()))? {
        PeerRequest::ListSegments => encode(&list_numbers(&context.log_directory)),
        PeerRequest::ReadSegment(size, offset) => {
            let mut bytes = vec![0; PAGE_BYTES];
            let file = File::open(context.log_directory.join(size.to_string()));
            let length = file.and_then(|file| file.read_at(&mut bytes, offset));
            bytes.truncate(length.unwrap_or(0));
            encode(&Bytes::from(bytes))
        }
        // An entry that is missing now could still arrive.
        PeerRequest::GetEntries(round, keys)
            if !context.feed.is_final(round)
                && !keys.iter().all(|key| context.feed.has_entry(key)) =>
        {
            return Err(RequestError::Unavailable(format!(
                "the feed of round {round} has not ended"
            )));
        }
        PeerRequest::GetEntries(_, keys) => {
            let mut size_bytes = 0;
            let entries = keys.iter().take(MAX_REQUESTED_ENTRIES).map_while(|key| {
                let entry = (size_bytes < PAGE_BYTES).then(|| context.feed.read_entry(key))?;
                size_bytes += entry.as_ref().map_or(0, |it| it.round.len() + it.replies.len());
                Some(entry)
            });
            encode(&Vec::from_iter(entries))
        }
    };
    Ok(response.into())
}
