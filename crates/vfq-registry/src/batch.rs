//! The data of one Raft entry, and its effect on the state before its seal.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::{DecodeError, count_encoded_bytes, decode, encode_into};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, ResultBlocks, ResultRoots, Round, RoundId, hash_encoded_scan};
use vfq_core::sync::Nonce;
use vfq_replica::{Applied, Rejection, Replica, authenticate_blocks};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Encoded writes that the leader has authenticated. The state's rules may still reject them.
    pub writes: Vec<Bytes>,
    pub nonce_roots: Vec<Hash>,
    /// The index and nonce of each node that asks to leave recovery.
    pub recovery_nonces: Vec<(usize, Nonce)>,
    pub timestamp_ms: u64,
    /// Follows the other fields and a format version, unless it is empty.
    #[serde(skip)]
    pub rounds: RoundEntries,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RoundEntries {
    /// Each node checks the signatures when it applies them.
    pub blocks: Vec<Signed<ResultBlocks>>,
    /// The round that the batch's seal closes.
    pub round: Option<Arc<Round>>,
    /// Replaces the other fields in a write-ahead log of format version 2 or 3.
    #[serde(skip)]
    pub legacy: Option<RoundEntriesV2>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RoundEntriesV2 {
    result_roots: Vec<ResultRoots>,
    /// The digests of the requests, and the scans of each lane.
    round: Option<(Vec<Hash>, [Vec<ScanV2>; Lane::ALL.len()])>,
}

/// An encoded scan, and each analyst with the owners that it asked.
type ScanV2 = (Bytes, Vec<(MemberId, OwnerSet)>);

impl Batch {
    /// Returns the `data` of the Raft entry. It allocates once, because a batch can have 2 MiB.
    pub fn encode(&self) -> Vec<u8> {
        let extension = (FormatVersion::V4, &self.rounds);
        let bytes = encode_into(Vec::with_capacity(count_encoded_bytes(&(self, extension))), self);
        match &self.rounds {
            RoundEntries { legacy: Some(legacy), .. } => {
                encode_into(bytes, &(FormatVersion::V2, legacy))
            }
            RoundEntries { blocks, round: None, .. } if blocks.is_empty() => bytes,
            _ => encode_into(bytes, &extension),
        }
    }

    /// Returns whether the `data` of a Raft entry may hold a write. It starts with their number.
    pub fn has_writes(data: &[u8]) -> bool {
        data.first().is_some_and(|&byte| byte != 0)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (batch, extension) = postcard::take_from_bytes(bytes)?;
        if extension.is_empty() {
            return Ok(batch);
        }
        let rounds = match postcard::take_from_bytes(extension)? {
            (FormatVersion::V4, bytes) => decode(bytes)?,
            (_, bytes) => RoundEntries { legacy: Some(decode(bytes)?), ..RoundEntries::default() },
        };
        Ok(Self { rounds, ..batch })
    }
}

/// Applies the encoded `writes` to `state`, appends their `leaves`, and returns their results.
pub(crate) fn apply_writes(
    writes: &[Bytes],
    state: &mut Replica,
    leaves: &mut Vec<Vec<u8>>,
) -> Vec<Result<Applied, Rejection>> {
    let apply_write = |bytes: &Bytes| {
        let write = decode(bytes).map_err(|error| Rejection::Malformed(error.to_string()))?;
        let mut applied = state.apply_write(&write)?;
        leaves.append(&mut applied.leaves);
        Ok(applied)
    };
    writes.iter().map(apply_write).collect()
}

impl RoundEntries {
    /// Applies the entries to `state`, appends their `leaves`, and returns the round that opens.
    /// An entry that is forged or rejected is dropped.
    pub fn admit_entries(
        self,
        state: &mut Replica,
        leaves: &mut Vec<Vec<u8>>,
    ) -> Option<(RoundId, Arc<Round>)> {
        if !state.has_result_blocks() {
            self.legacy?.admit_entries(state, leaves);
            return None;
        }
        for entry in &self.blocks {
            let result =
                authenticate_blocks(state, entry).and_then(|()| state.admit_result_blocks(entry));
            leaves.extend(result.map(|(_, leaves)| leaves).unwrap_or_default());
        }
        let (id, round) = (RoundId(state.tree_size()), self.round?);
        leaves.extend(state.open_round(round.to_manifest().compute_digest()).ok()?);
        Some((id, round))
    }
}

impl RoundEntriesV2 {
    fn admit_entries(self, state: &mut Replica, leaves: &mut Vec<Vec<u8>>) {
        for entry in &self.result_roots {
            leaves.extend(state.admit_result_roots(entry).unwrap_or_default());
        }
        let Some((requests, lanes)) = self.round else { return };
        let hash_scans = |scans: &Vec<ScanV2>| {
            Vec::from_iter(scans.iter().map(|(scan, _)| hash_encoded_scan(scan)))
        };
        let askers = Vec::from_iter(lanes.iter().flatten().map(|(_, askers)| askers));
        let askers = hash_value("vfq/round-askers/v1", &askers);
        let manifest = (requests, lanes.each_ref().map(hash_scans), askers);
        let digest = hash_value("vfq/round-manifest/v1", &manifest);
        leaves.extend(state.open_round(digest).unwrap_or_default());
    }
}
