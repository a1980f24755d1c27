//! Results of a round: cells that an owner has signed and the log has fixed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use vfq_sql::model::{Cells, OwnerId, RowScan};

use crate::cells::decode_cells;
use crate::format::{Batch, OwnerSet, RoundResults};
use crate::hashing::{Hash, Signature, Signed, compute_merkle_root, hash_value};
use crate::state::Registry;

/// Returns the cells of `scan` that each owner in `results` has committed to.
pub fn verify_round_results(
    results: Option<&RoundResults>,
    scan: &RowScan,
    registry: &Registry,
) -> Result<Vec<(OwnerId, Cells)>> {
    let Some(results) = results else { return Ok(Vec::new()) };
    let RoundResults { manifest: manifest @ (_, lanes, _), inclusion_proof, batches } = results;
    let checkpoint = &registry.state.checkpoint;
    let round = checkpoint.size.checked_sub(2).context("no entry precedes the seal")?;
    let entry = (3u8, hash_value("vfq/round-manifest/v1", manifest));
    checkpoint.verify_inclusion(round, entry, inclusion_proof)?;

    let scan_digest = hash_value("vfq/row-scan/v1", scan);
    let lane = u8::from(!lanes[0].contains(&scan_digest));
    let digests = &lanes[usize::from(lane)];
    let position = digests.iter().position(|digest| *digest == scan_digest);
    let position = position.context("the manifest lacks the scan")? as u64;
    let scan_count = digests.len() as u64;
    let verifier =
        ResultVerifier { registry, scan, scan_digest, round, lane, position, scan_count };

    let mut contributions = Vec::new();
    for batch in batches {
        contributions.extend(verifier.verify_batch(batch)?);
    }
    Ok(contributions)
}

/// Verifies results of the scan at `position` among the `scan_count` scans of one lane.
struct ResultVerifier<'a> {
    registry: &'a Registry<'a>,
    scan: &'a RowScan,
    scan_digest: Hash,
    round: u64,
    lane: u8,
    position: u64,
    scan_count: u64,
}

impl ResultVerifier<'_> {
    fn verify_batch(&self, batch: &Batch) -> Result<Vec<(OwnerId, Cells)>> {
        let Batch { entry: entry @ (round, lane, entry_owners, entry_root), checkpoint, .. } =
            batch;
        let earlier = &self.registry.state.checkpoint;
        ensure!((*round, *lane) == (self.round, self.lane), "the result entry is of another lane");
        ensure!(batch.prefix == (earlier.size, earlier.root), "the batch has another prefix");
        checkpoint.verify(self.registry.trust)?;
        checkpoint.verify_inclusion(batch.log_index, (4u8, entry), &batch.inclusion_proof)?;
        checkpoint.verify_consistency(earlier, &batch.consistency_proof)?;

        let owners = list_members(&batch.owners, self.registry.state.owners.len())?;
        let mut entry_owners = list_members(entry_owners, self.registry.state.owners.len())?;
        entry_owners.sort_by_cached_key(|&owner| (find_coordinators(owner, self.registry), owner));
        ensure!(owners.len() == batch.openings.len(), "each owner of a batch needs one opening");
        let (mut leaves, mut contributions) = (BTreeMap::new(), Vec::new());
        for (owner, (assignment, opening)) in owners.into_iter().zip(&batch.openings) {
            let index = entry_owners.iter().position(|&other| other == owner);
            let index = index.with_context(|| format!("the result entry lacks owner {owner}"))?;
            let (digest, cells) = self.verify_opening(owner, assignment, opening)?;
            leaves.insert(index as u64, digest);
            contributions.push((owner, cells));
        }
        let root =
            compute_merkle_root(entry_owners.len() as u64, leaves, &batch.siblings, hash_children)?;
        ensure!(root == *entry_root, "the result roots are not the logged ones");
        Ok(contributions)
    }

    /// Returns the digest of the result root that `owner` has signed, and the cells under it.
    fn verify_opening(
        &self,
        owner: OwnerId,
        assignment: &Hash,
        opening: &[u8],
    ) -> Result<(Hash, Cells)> {
        let Registry { trust, state, schema } = self.registry;
        let (_, _, record) = state.owners.get(owner.index()).context("unknown owner")?;
        let root = record.get_root().zip(record.compute_root_digest(trust.network()));
        let (root, root_digest) = root.context("the owner has no root")?;

        let (fields, siblings) =
            postcard::take_from_bytes::<(Signature, u8, [u8; 16], &[u8])>(opening)?;
        let ((signature, 0, salt, cells), (siblings, [])) = (fields, siblings.as_chunks()) else {
            bail!("the opening of owner {owner} is a refusal or has a partial hash");
        };
        let leaf = [&salt[..], &self.scan_digest, &root_digest, &[0], cells].concat();
        let leaf = blake3::keyed_hash(b"vfq/v1 round result leaf        ", &leaf).into();
        let leaves = [(self.position, leaf)].into();
        let tree_root = compute_merkle_root(self.scan_count, leaves, siblings, hash_children)?;

        let body = (owner, self.round, self.lane, root_digest, assignment, tree_root);
        let result_root = Signed { body, signature };
        result_root.verify("vfq/result-root/v1", trust.network(), record.enrollment.body.key)?;
        let digest = result_root.compute_digest("vfq/result-root/v1", trust.network());
        Ok((digest, decode_cells(cells, self.scan, schema, root.row_count)?))
    }
}

/// Returns the members of `set` in ascending order. It must be their only valid encoding.
fn list_members(set: &OwnerSet, owner_count: usize) -> Result<Vec<OwnerId>> {
    let mut flags = Vec::new();
    match set {
        OwnerSet::Runs(runs) => {
            for (index, &length) in runs.iter().enumerate() {
                ensure!(flags.len() + length as usize <= owner_count, "an owner is not enrolled");
                flags.extend(vec![index % 2 == 1; length as usize]);
            }
        }
        OwnerSet::Bitmap(bytes) => {
            flags.extend((0..8 * bytes.len()).map(|id| (bytes[id / 8] >> (id % 8)) & 1 == 1));
        }
    }
    let members = Vec::from_iter((0..flags.len()).filter(|&id| flags[id]));
    ensure!(members.last() < Some(&owner_count), "an owner is not enrolled");
    let run_count = 2 * members.chunk_by(|left, right| left + 1 == *right).count();
    let byte_count = members.last().map_or(0, |last| last / 8 + 1);
    let is_canonical = match set {
        OwnerSet::Runs(runs) => runs.len() == run_count && run_count <= byte_count,
        OwnerSet::Bitmap(bytes) => bytes.len() == byte_count && byte_count < run_count,
    };
    ensure!(is_canonical, "an owner set is not canonical");
    Ok(members.into_iter().map(|id| OwnerId(id as u32)).collect())
}

/// Returns the catalog positions of the primary and the secondary coordinator of `owner`.
fn find_coordinators(owner: OwnerId, registry: &Registry) -> Vec<u32> {
    let mut rows = Vec::from_iter(&registry.state.catalog.coordinators);
    rows.retain(|(_, _, enrollment)| !enrollment.body.is_revoked);
    rows.sort_by_key(|(_, _, enrollment)| {
        let key = enrollment.body.key;
        let seed = u64::from_le_bytes(key.as_chunks().0[0]);
        Reverse((compute_split_mix(seed, owner.0.into()), key))
    });
    rows.iter().take(2).map(|(position, ..)| *position).collect()
}

/// Returns the output of SplitMix64 with `index`, counted from 0.
fn compute_split_mix(seed: u64, index: u64) -> u64 {
    let mut state = seed.wrapping_add((index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    blake3::keyed_hash(b"vfq/v1 append-only tree node    ", &[left, right].concat()).into()
}
