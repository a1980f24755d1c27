//! Results that owners have committed in a round: `docs/rounds.md`, "Formats".

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Trust};
use crate::encoding::*;
use crate::model::RowScan;
use crate::state::State;

const MAX_OWNER_COUNT: usize = 65_536;

/// Verifies the results of `scan` in the round that `state` closes, and returns each owner with its
/// encoded cells.
pub fn read_results<'a>(
    reader: &mut Reader<'a>,
    scan: &RowScan,
    state: &State,
    trust: &Trust,
) -> Result<Vec<(usize, &'a [u8])>> {
    let manifest: (Vec<Hash>, [Vec<Hash>; 2], Hash) = reader.read()?;
    let round = state.checkpoint.size.saturating_sub(2);
    let round_entry = hash_encoded("vfq/round-manifest/v1", &encode(&manifest));
    state.checkpoint.read_inclusion_proof(round, (3, &round_entry), reader)?;

    let scan_digest = hash_encoded("vfq/row-scan/v1", &encode(scan));
    let location = (0_u8..).zip(&manifest.1).find_map(|(lane, digests)| {
        let position = digests.iter().position(|digest| *digest == scan_digest)?;
        Some((lane, position as u64, digests.len() as u64))
    });
    let (lane, position, scan_count) = location.context("the round does not have the scan")?;

    // Returns the digest of the result root that `owner` has signed, and the cells.
    let verify_opening = |owner: usize, assignment: Hash, opening: &'a [u8]| {
        let record = &state.owners[owner];
        let owner_root = record.root.as_ref().context("the owner has no root")?.digest;
        let (signature, rest) = opening.split_at_checked(64).context("an opening is truncated")?;
        let mut rest = Reader(rest);
        let (variant, salt, cells): (u8, [u8; 16], &[u8]) = rest.read()?;
        let (siblings, remainder) = rest.0.as_chunks();
        ensure!(variant == 0 && remainder.is_empty(), "the opening of owner {owner} is malformed");
        let input = [&salt[..], &scan_digest, &owner_root, &[0], cells].concat();
        let leaf = blake3::keyed_hash(b"vfq/v1 round result leaf        ", &input);
        let leaves = [(position, leaf.into())].into();
        let tree_root = compute_merkle_root(leaves, scan_count, siblings, hash_children)?;
        let body = encode(&(owner, round, lane, owner_root, assignment, tree_root));
        let signature = &mut Reader(signature);
        Ok((trust.read_signature("vfq/result-root/v1", &body, &record.key, signature)?, cells))
    };

    let mut results = Vec::new();
    for _batch in 0..reader.read::<u64>()? {
        let start = reader.0;
        ensure!(reader.read::<(u64, u8)>()? == (round, lane), "the entry is of another lane");
        let (mut entry_owners, entry_root) = (read_owner_set(reader)?, reader.read::<Hash>()?);
        let (entry, index) = (reader.get_bytes_since(start), reader.read()?);
        let checkpoint = Checkpoint::read(reader, trust)?;
        checkpoint.read_inclusion_proof(index, (4, entry), reader)?;
        checkpoint.read_consistency_proof(&state.checkpoint, reader)?;
        ensure!(entry_owners.last() < Some(&state.owners.len()), "the entry has an unknown owner");
        entry_owners.sort_by_cached_key(|&owner| (select_coordinators(owner, state), owner));

        let owners = read_owner_set(reader)?;
        let (siblings, openings): (Vec<Hash>, Vec<(Hash, &[u8])>) = reader.read()?;
        ensure!(openings.len() == owners.len(), "a batch does not have one opening for each owner");
        let mut leaves = BTreeMap::new();
        for (owner, (assignment, opening)) in owners.into_iter().zip(openings) {
            let index = entry_owners.iter().position(|&other| other == owner);
            let index = index.with_context(|| format!("the entry does not list owner {owner}"))?;
            let (digest, cells) = verify_opening(owner, assignment, opening)?;
            leaves.insert(index as u64, digest);
            results.push((owner, cells));
        }
        let root = compute_merkle_root(leaves, entry_owners.len() as u64, &siblings, hash_children);
        ensure!(root? == entry_root, "the results differ from those of the entry at index {index}");
    }
    Ok(results)
}

#[derive(PartialEq, Serialize, Deserialize)]
enum OwnerSet {
    Runs(Vec<u32>),
    Bitmap(Vec<u8>),
}

/// Returns the members of a canonically encoded set, ascending.
fn read_owner_set(reader: &mut Reader) -> Result<Vec<usize>> {
    let set: OwnerSet = reader.read()?;
    let flags: Box<dyn Iterator<Item = bool>> = match &set {
        OwnerSet::Runs(lengths) => Box::new(
            (lengths.iter().enumerate())
                .flat_map(|(run, &length)| (0..length).map(move |_| run % 2 == 1)),
        ),
        OwnerSet::Bitmap(bytes) => {
            Box::new(bytes.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1)))
        }
    };
    let members = flags.take(MAX_OWNER_COUNT).enumerate().filter(|&(_, is_member)| is_member);
    let owners = BTreeSet::from_iter(members.map(|(owner, _)| owner));

    let (mut runs, mut bitmap, mut end) = (Vec::new(), Vec::new(), 0);
    for &owner in &owners {
        match runs.last_mut() {
            Some(length) if owner == end => *length += 1,
            _ => runs.extend([(owner - end) as u32, 1]),
        }
        end = owner + 1;
        bitmap.resize(owner / 8 + 1, 0);
        bitmap[owner / 8] |= 1 << (owner % 8);
    }
    let canonical =
        if bitmap.len() < runs.len() { OwnerSet::Bitmap(bitmap) } else { OwnerSet::Runs(runs) };
    ensure!(set == canonical, "an owner set is not canonical");
    Ok(owners.into_iter().collect())
}

/// Returns the indexes of the primary and the secondary coordinator of `owner`.
fn select_coordinators(owner: usize, state: &State) -> Vec<usize> {
    let compute_priority = |&index: &usize| {
        let key = state.coordinators[index];
        let seed = u64::from_le_bytes(std::array::from_fn(|index| key[index]));
        let mut weight = seed.wrapping_add((owner as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        weight = (weight ^ weight >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        weight = (weight ^ weight >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        Reverse((weight ^ weight >> 31, key))
    };
    let mut indexes = Vec::from_iter(0..state.coordinators.len());
    indexes.sort_by_key(compute_priority);
    indexes.truncate(2);
    indexes
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    blake3::keyed_hash(b"vfq/v1 append-only tree node    ", &[left, right].concat()).into()
}
