//! The steps of "Verification" in certified-answers.md.

mod coverage;
mod format;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use vfq_sql::model::{BoundPlan, OwnerId};

use self::coverage::is_covered;
use self::format::*;
use crate::answer::{Answer, Inputs, StatementResult, Verifier, list_scans};
use crate::cells::decode_cells;
use crate::checkpoint::verify_inclusion;
use crate::format::{Role, State, decode_file};
use crate::hashing::{Hash, Key, Signed, compute_merkle_root, encode, hash_value};
use crate::state::list_records;
use crate::steward::{Trust, is_continuation};

pub const MAGIC: &[u8] = b"vfq-logged-answer\n";
const MAX_STATEMENTS: usize = 4_096;
const CERTIFIERS_PER_OWNER: usize = 5;
const REQUIRED_ATTESTATIONS: usize = 3;
/// The first bytes of the entries in the log.
const BLOCKS_ENTRY: u8 = 5;
const ATTESTATION_ENTRY: [u8; 2] = [2, 8];

/// By scan digest and owner: the encoded cells, and their entry.
type Contributions<'a> = BTreeMap<(Hash, u32), (&'a [u8], &'a SavedEntry)>;

struct File<'a, Proofs> {
    saved: &'a LoggedAnswer<Proofs>,
    row_proofs: &'a RowProofs,
    inputs: &'a Inputs<'a>,
    /// The key of each unrevoked certifier.
    certifiers: BTreeMap<u32, Key>,
}

pub fn verify_logged_answer(file: &[u8], trust: &Trust) -> Result<Answer> {
    let [first_header, header] = [1, 2].map(|version| [MAGIC, &[version, 0]].concat());
    if file.starts_with(&first_header) {
        let signed: Signed<LoggedAnswer<()>> = decode_file(file, &first_header)?;
        signed.verify("vfq/logged-answer/v1", trust.network(), signed.body.author)?;
        return verify_content(&signed.body, &(RowProofs::new(), None, true), trust);
    }
    let signed: Signed<LoggedAnswer<(RowProofs, Option<State>, bool)>> =
        decode_file(file, &header)?;
    signed.verify("vfq/logged-answer/v2", trust.network(), signed.body.author)?;
    verify_content(&signed.body, &signed.body.additions, trust)
}

fn verify_content<Proofs>(
    saved: &LoggedAnswer<Proofs>,
    (row_proofs, author_state, has_earlier_mask): &(RowProofs, Option<State>, bool),
    trust: &Trust,
) -> Result<Answer> {
    let count: usize = saved.groups.iter().map(|group| group.statements.len()).sum();
    ensure!((1..=MAX_STATEMENTS).contains(&count), "the file has {count} statements");

    // Step 1.
    let author = (saved.author, author_state.as_ref());
    let inputs = &Inputs::verify(
        author,
        &saved.state,
        &saved.pin,
        (&saved.policy, *has_earlier_mask),
        trust,
    )?;
    let servers = list_records(&saved.state.records.catalog.coordinators).map(|it| &it.body);
    let certifiers =
        servers.filter(|it| matches!(it.role, Role::Certifier { .. }) && !it.is_revoked);
    let file = File {
        saved,
        row_proofs,
        inputs,
        certifiers: certifiers.map(|it| (it.member, it.key)).collect(),
    };

    file.verify_history(trust)?;
    if let Some(State { checkpoint, .. }) = author_state {
        let is_later = checkpoint.size > saved.state.checkpoint.size;
        let is_prefix = file.find_prefix(checkpoint.size)?.1 == checkpoint.root;
        ensure!(is_later && is_prefix, "the author's state does not follow the answer's");
    }
    for attestation in &saved.attestations {
        file.verify_attestation(attestation, trust)?;
    }
    let mut results = Vec::new();
    for group in &saved.groups {
        results.extend(file.verify_group(group, results.len())?);
    }
    for (index, owner) in row_proofs.keys() {
        let is_included =
            results.get(*index as usize).is_some_and(|it| it.included.contains(owner));
        ensure!(
            is_included,
            "statement {index} does not include owner {owner}, which has a row proof"
        );
    }
    Ok(inputs.build_answer(results))
}

impl<Proofs> File<'_, Proofs> {
    /// Step 2.
    fn verify_history(&self, trust: &Trust) -> Result<()> {
        let LoggedAnswer { state, checkpoint, prefixes, .. } = self.saved;
        checkpoint.verify(trust)?;
        let is_ascending = prefixes.is_sorted_by(|left, right| left.0.0 < right.0.0);
        ensure!(is_ascending, "the prefixes are out of order");
        prefixes.iter().try_for_each(|(tree, proof)| checkpoint.verify_prefix(*tree, proof))?;
        let first = &state.checkpoint;
        ensure!(self.find_prefix(first.size)?.1 == first.root, "the state is of another history");
        let (later, earlier) = (&checkpoint.key_set.body, &first.key_set.body);
        let is_replaced = !is_continuation(later.get_rotations(), earlier.get_rotations())
            || is_continuation(earlier.get_rotations(), later.get_rotations())
                && later.sequence.get_value() < earlier.sequence.get_value();
        ensure!(!is_replaced, "the later checkpoint has an earlier key set");
        Ok(())
    }

    fn find_prefix(&self, size: u64) -> Result<(u64, Hash)> {
        let mut trees = self.saved.prefixes.iter().map(|(tree, _)| *tree);
        trees.find(|tree| tree.0 == size).with_context(|| format!("no prefix has size {size}"))
    }

    /// Step 3.
    fn verify_attestation(&self, logged: &LoggedAttestation, trust: &Trust) -> Result<()> {
        let LoggedAttestation { attestation, index, inclusion_proof, consistency_proof } = logged;
        let Attestation { certifier, key, checkpoint, .. } = attestation.body;
        let is_enrolled = self.certifiers.get(&certifier) == Some(&key);
        ensure!(is_enrolled, "member {certifier} is not an unrevoked certifier with this key");
        attestation.verify("vfq/attestation/v1", trust.network(), key)?;
        self.saved.checkpoint.verify_prefix(checkpoint, consistency_proof)?;
        let entry = (ATTESTATION_ENTRY, attestation);
        self.saved.checkpoint.verify_inclusion(*index, entry, inclusion_proof)
    }

    /// Step 4.
    fn verify_entry(&self, manifest: &Manifest, saved: &SavedEntry) -> Result<()> {
        let (index, entry) = (saved.index, &saved.logged.0.body);
        let tree = self.find_prefix(saved.tree_size)?;
        verify_inclusion(tree, index, (BLOCKS_ENTRY, &saved.logged), &saved.inclusion_proof)?;
        let (pin, round_size) = (self.saved.pin.as_ref(), entry.round.saturating_add(2));
        let manifest_digest = match manifest.pin {
            None => hash_value("vfq/round-manifest/v2", &manifest.lanes),
            Some(pin) => hash_value("vfq/pinned-round-manifest/v1", (&manifest.lanes, pin)),
        };
        ensure!(
            entry.manifest == manifest_digest
                && manifest.pin == pin.map(|(id, _)| *id)
                && (pin.is_some() || round_size == self.saved.state.checkpoint.size)
                && index >= round_size,
            "the entry at index {index} belongs to another round"
        );
        let is_ascending = saved.blocks.is_sorted_by(|left, right| left.position < right.position);
        ensure!(is_ascending, "the blocks are out of order");
        let leaves = saved.blocks.iter().map(|Block { position, owners, salt, body, .. }| {
            let context =
                hash_value("vfq/result-context/v1", (entry.manifest, entry.is_slow_lane, position));
            let content = encode(&(salt, context, owners, blake3::hash(body).as_bytes()));
            (u64::from(*position), blake3::derive_key("vfq/result-block/v1", &content))
        });
        let hash_children = |left: Hash, right: Hash| {
            blake3::keyed_hash(b"vfq/v1 append-only tree node    ", &[left, right].concat()).into()
        };
        let size = manifest.lanes[usize::from(entry.is_slow_lane)].len() as u64;
        let root = compute_merkle_root(size, leaves.collect(), &saved.siblings, hash_children)?;
        ensure!(root == entry.root, "the blocks at index {index} are not the logged ones");
        Ok(())
    }

    /// Steps 4 to 6, for the statements from `first_index` on.
    fn verify_group(&self, group: &Group, first_index: usize) -> Result<Vec<StatementResult>> {
        ensure!((0.0..=1.0).contains(&group.max_unproved_share), "the share is outside 0 to 1");
        let mut contributions = Contributions::new();
        for (manifest, entries) in &group.rounds {
            for entry in entries {
                self.verify_entry(manifest, entry)?;
                add_contributions(manifest, entry, &mut contributions)?;
            }
        }
        let verifier = Verifier::new(self.inputs, &group.statements, &group.exclusions)?;
        if group.is_certified {
            ensure!(self.certifiers.len() >= REQUIRED_ATTESTATIONS, "there are too few certifiers");
            let mut scans = verifier.statements.iter().flat_map(|it| it.plan.list_value_scans());
            ensure!(scans.all(is_covered), "certificates do not cover a scan");
        }
        let find_proof = |index, owner| self.row_proofs.get(&((first_index + index) as u32, owner));
        let get_cells = |index: usize, plan: &BoundPlan, owner: OwnerId| {
            if let Some(proof) = find_proof(index, owner) {
                let cells = verifier.verify_cells(plan, owner, proof);
                return cells.with_context(|| format!("row proof of owner {owner}"));
            }
            let row_count = verifier.registry.get_root(owner)?.row_count;
            let cells = list_scans(plan, owner).map(|(_, scan, _)| {
                let found = contributions.get(&(hash_value("vfq/row-scan/v1", scan), owner.0));
                let &(cells, entry) =
                    found.with_context(|| format!("owner {owner} has no cells"))?;
                let is_attested = || self.count_attestations(owner, entry) >= REQUIRED_ATTESTATIONS;
                ensure!(!group.is_certified || is_attested(), "owner {owner} lacks attestations");
                decode_cells(cells, scan, &verifier.registry.schema, row_count)
            });
            cells.collect()
        };
        let assurance = if group.is_certified { "certified" } else { "committed" };
        let compute_result = |index| {
            let get_cells = |plan: &BoundPlan, owner| get_cells(index, plan, owner);
            let mut result = verifier.compute_result(index, assurance, get_cells)?;
            let is_proved = |&owner: &OwnerId| find_proof(index, owner).is_some();
            if !result.included.is_empty() && result.included.iter().all(is_proved) {
                result.assurance = "proved";
            }
            Ok(result)
        };
        (0..group.statements.len()).map(compute_result).collect()
    }

    /// Step 6. Returns the number of certifiers of `owner` that attest its results in `entry`.
    fn count_attestations(&self, owner: OwnerId, entry: &SavedEntry) -> usize {
        let mut assigned = Vec::from_iter(self.certifiers.keys().copied());
        assigned.sort_by_key(|id| Reverse(hash_value("vfq/certifier-weight/v1", (owner, id))));
        assigned.truncate(CERTIFIERS_PER_OWNER);
        let (&Entry { round, coordinator, .. }, index) = (&entry.logged.0.body, entry.index);
        let contains = |(start, end): (u64, u64), index| (start..end).contains(&index);
        let all = self.saved.attestations.iter().map(|logged| &logged.attestation.body);
        let covering = all.filter(|it| {
            assigned.contains(&it.certifier)
                && it.owners.0.contains(&owner.0)
                && contains(it.log_range, round)
                && index < it.checkpoint.0
                && !it
                    .exceptions
                    .iter()
                    .any(|&(id, range)| id == coordinator && contains(range, index))
        });
        BTreeSet::from_iter(covering.map(|it| it.certifier)).len()
    }
}

/// Step 5. The first cells of an owner for a scan count.
fn add_contributions<'a>(
    manifest: &Manifest,
    entry: &'a SavedEntry,
    contributions: &mut Contributions<'a>,
) -> Result<()> {
    let scans = &manifest.lanes[usize::from(entry.logged.0.body.is_slow_lane)];
    for Block { position, owners, body, ignored_owners, .. } in &entry.blocks {
        let mut remainder = &body[..];
        for &owner in &owners.0 {
            let item: &[u8];
            (item, remainder) = postcard::take_from_bytes(remainder).context("a block is short")?;
            match item {
                [0, cells @ ..] if !ignored_owners.0.contains(&owner) => {
                    let key = (scans[*position as usize].0, owner);
                    contributions.entry(key).or_insert((cells, entry));
                }
                // The result is ignored, withheld or a refusal.
                [0, ..] | [] | [1..=6] => {}
                _ => bail!("the result of owner {owner} is malformed"),
            }
        }
        ensure!(remainder.is_empty(), "a block has surplus bytes");
    }
    Ok(())
}
