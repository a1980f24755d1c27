//! Reads a log in the C2SP `tlog-tiles` layout. Nothing that it returns is trusted.

use std::time::Duration;

use vfq_core::hash::Hash;
use vfq_core::merkle::{LogHasher, MerkleError, MerkleWindow, NodeReader};

use crate::prefetch::MAX_PREFETCHED_BUNDLES;

/// The number of leaves in a full entry bundle, and of hashes in a full tile.
pub(crate) const TILE_WIDTH: u64 = 1 << TILE_HEIGHT;

const TILE_HEIGHT: u8 = 8;
/// A full bundle of the longest leaves, each with its length.
const MAX_RESPONSE_BYTES: u64 = TILE_WIDTH * (2 + u16::MAX as u64);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// A server of the log's files.
pub trait LogSource: Sync {
    /// Returns the name to show in errors.
    fn name(&self) -> &str;

    /// Returns the file at `path`, such as `checkpoint` or `tile/entries/000`.
    fn read_file(&self, path: &str) -> Result<Vec<u8>, SourceError>;
}

/// A source is unreachable, or returns data that no checkpoint covers.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SourceError(pub String);

/// A registry node's `log_url`.
pub struct HttpSource {
    url: String,
    agent: ureq::Agent,
}

impl HttpSource {
    /// Creates the source at `url`. It follows no redirects and uses no proxy.
    pub fn new(url: &str) -> Self {
        let config = ureq::Agent::config_builder()
            .timeout_global(Some(REQUEST_TIMEOUT))
            .timeout_connect(Some(RESPONSE_TIMEOUT))
            .timeout_recv_response(Some(RESPONSE_TIMEOUT))
            .max_idle_connections(MAX_PREFETCHED_BUNDLES)
            .max_idle_connections_per_host(MAX_PREFETCHED_BUNDLES)
            .max_redirects(0)
            .proxy(None);
        Self { url: url.trim_end_matches('/').to_owned(), agent: config.build().into() }
    }
}

impl LogSource for HttpSource {
    fn name(&self) -> &str {
        &self.url
    }

    fn read_file(&self, path: &str) -> Result<Vec<u8>, SourceError> {
        let send_request = || {
            let mut response = self.agent.get(format!("{}/{path}", self.url)).call()?;
            response.body_mut().with_config().limit(MAX_RESPONSE_BYTES + 1).read_to_vec()
        };
        // The server may close a pooled connection just as it is reused.
        let result = send_request().or_else(|error| match error {
            ureq::Error::Io(_) => send_request(),
            _ => Err(error),
        });
        result.map_err(|error| SourceError(format!("cannot read {path}: {error}")))
    }
}

impl From<MerkleError> for SourceError {
    fn from(error: MerkleError) -> Self {
        Self(error.to_string())
    }
}

/// The tiles of the first `tree_size` leaves at one source.
pub struct Tiles<'a> {
    /// The server of the tiles.
    pub source: &'a dyn LogSource,
    /// The size of a checkpoint that `source` has served.
    pub tree_size: u64,
}

impl Tiles<'_> {
    /// Returns the leaves from `first_index` to the end of its bundle.
    pub fn read_leaves(&self, first_index: u64) -> Result<Vec<Vec<u8>>, SourceError> {
        let tile_index = first_index / TILE_WIDTH;
        let (bytes, width) = self.read_tile("entries", tile_index, self.tree_size)?;
        let mut remainder = bytes.as_slice();
        let mut read_leaf = || {
            let (length, rest) = remainder.split_first_chunk()?;
            remainder = rest;
            remainder.split_off(..usize::from(u16::from_be_bytes(*length))).map(<[u8]>::to_vec)
        };
        let leaves: Option<Vec<_>> = (0..width).map(|_| read_leaf()).collect();
        let mut leaves =
            leaves.ok_or_else(|| SourceError(format!("entry bundle {tile_index} is truncated")))?;
        Ok(leaves.split_off((first_index % TILE_WIDTH) as usize))
    }

    /// Returns a tile of a level that has `item_count` items, and the tile's width.
    fn read_tile(
        &self,
        level: &str,
        tile_index: u64,
        item_count: u64,
    ) -> Result<(Vec<u8>, u64), SourceError> {
        let width = (item_count - tile_index * TILE_WIDTH).min(TILE_WIDTH);
        let full_path = format_tile_path(level, tile_index);
        let bytes = match width {
            TILE_WIDTH => self.source.read_file(&full_path),
            // A server may delete a partial tile once the full one exists.
            _ => (self.source.read_file(&format!("{full_path}.p/{width}")))
                .or_else(|error| self.source.read_file(&full_path).map_err(|_| error)),
        };
        Ok((bytes?, width))
    }
}

impl NodeReader for Tiles<'_> {
    type Hasher = LogHasher;
    type Error = SourceError;

    fn read_node(&self, level: u8, index: u64) -> Result<Hash, SourceError> {
        let (tile_level, height) = (level / TILE_HEIGHT, level % TILE_HEIGHT);
        let (tile_index, offset) =
            ((index << height) / TILE_WIDTH, ((index << height) % TILE_WIDTH) as usize);
        let (bytes, _) = self.read_tile(
            &tile_level.to_string(),
            tile_index,
            self.tree_size >> (level - height),
        )?;
        let hashes =
            (bytes.as_chunks().0.get(offset..offset + (1 << height))).ok_or_else(|| {
                SourceError(format!("tile {tile_index} of level {tile_level} is truncated"))
            })?;
        Ok(hashes.iter().copied().map(Hash).collect::<MerkleWindow<LogHasher>>().root())
    }
}

fn format_tile_path(level: &str, tile_index: u64) -> String {
    let upper_groups = (1..=tile_index.max(1).ilog(1_000)).rev();
    let prefix: String = upper_groups
        .map(|power| format!("x{:03}/", tile_index / 1_000u64.pow(power) % 1_000))
        .collect();
    format!("tile/{level}/{prefix}{:03}", tile_index % 1_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_tile_paths_of_specification() {
        assert_eq!(format_tile_path("entries", 0), "tile/entries/000");
        assert_eq!(format_tile_path("0", 1_000), "tile/0/x001/000");
        assert_eq!(format_tile_path("2", 1_234_067), "tile/2/x001/x234/067");
    }
}
