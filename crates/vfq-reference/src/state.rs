//! The registry state and its root: `docs/saved-answers.md`, "Layout" and step 1.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};

use crate::checkpoint::{Checkpoint, Trust};
use crate::encoding::*;
use crate::model::{Filter, Level, Type, ViewDefinition};

const BASE_ATTRIBUTE_COUNT: usize = 9;
const VERSION_2_MARKER: &[u8] = &[0, 2];

/// What a verified checkpoint seals.
pub struct State<'a> {
    pub checkpoint: Checkpoint<'a>,
    pub schema: Vec<Type>,
    /// The slot and the definition of each view.
    pub views: BTreeMap<u32, (u8, ViewDefinition)>,
    /// The keys of the coordinators that are not revoked, in the catalog's order.
    pub coordinators: Vec<PublicKey>,
    /// The key of each member that is an analyst and is not revoked.
    pub analysts: Vec<Option<PublicKey>>,
    pub owners: Vec<Owner>,
}

pub struct Owner {
    pub key: PublicKey,
    /// The latest root, unless the steward has reset the owner since.
    pub root: Option<Root>,
    /// The reason for which the record excludes the owner from every answer.
    pub exclusion: Option<&'static str>,
    /// The announced attributes that `root` holds.
    attributes: Vec<usize>,
    withdrawn_views: Vec<u32>,
}

pub struct Root {
    pub digest: Hash,
    pub version: u64,
    pub row_count: u64,
    pub slots: [Hash; 21],
    pub row_commitment: Option<Hash>,
    view_count: u32,
    attribute_count: usize,
}

impl<'a> State<'a> {
    pub fn read(reader: &mut Reader<'a>, trust: &Trust) -> Result<Self> {
        let checkpoint = Checkpoint::read(reader, trust)?;
        let seal: (Hash, Vec<Hash>, u64) = reader.read()?;
        checkpoint.read_inclusion_proof(checkpoint.size - 1, (1, &encode(&seal)), reader)?;
        ensure!(reader.skip_prefix(&[0]), "the state has a prefix proof");

        let start = reader.0;
        reader.skip_prefix(VERSION_2_MARKER);
        reader.read::<[u64; 4]>()?;
        let mut catalog_input = reader.get_bytes_since(start).to_vec();
        let settings = read_table(reader, &mut catalog_input, |reader, _| {
            let has_network = reader.skip_prefix(&encode(&(&trust.origin, trust.steward_key)));
            let has_key_set = reader.skip_prefix(checkpoint.signed_key_set);
            reader.read::<[u64; 8]>().map(|_limits| has_network && has_key_set)
        })?;
        ensure!(settings == [true], "the settings have another network or key set");
        let schema = read_table(reader, &mut catalog_input, |reader, _| {
            Ok(reader.read::<(&str, &str, Type)>()?.2)
        })?;
        let views = read_table(reader, &mut catalog_input, |reader, _| {
            reader.read::<bool>()?.then(|| read_view(reader)).transpose()
        })?;
        read_table(reader, &mut catalog_input, |reader, _| reader.read::<(u64, u8)>())?;
        let coordinators = read_table(reader, &mut catalog_input, |reader, _| {
            let (_, is_coordinator, key) = read_member_enrollment(reader, trust)?;
            Ok(key.filter(|_| is_coordinator))
        })?;

        ensure!(reader.skip_prefix(&[0]), "the state does not have every record");
        let mut state_input = hash_encoded("vfq/catalog/v1", &catalog_input).to_vec();
        let analysts = read_table(reader, &mut state_input, |reader, index| {
            let (member, is_coordinator, key) = read_member_enrollment(reader, trust)?;
            ensure!(member == index, "member {member} is at position {index}");
            reader.read::<u64>().map(|_log_index| key.filter(|_| !is_coordinator))
        })?;
        let owners =
            read_rows(reader, &mut state_input, |reader, index| read_owner(reader, trust, index))?;
        ensure!(reader.skip_prefix(&[0, 0]), "the state has a root patch or a nonce proof");
        ensure!(hash_encoded("vfq/state/v1", &state_input) == seal.0, "the state is not sealed");

        let views = views.into_iter().flatten().collect();
        let coordinators = coordinators.into_iter().flatten().collect();
        Ok(Self { checkpoint, schema, views, coordinators, analysts, owners })
    }
}

impl Owner {
    pub fn get_row_count(&self) -> u64 {
        self.root.as_ref().map_or(0, |root| root.row_count)
    }

    pub fn has_attribute(&self, attribute: usize) -> bool {
        attribute < BASE_ATTRIBUTE_COUNT || self.attributes.contains(&attribute)
    }

    pub fn has_view(&self, id: u32, view: &ViewDefinition) -> bool {
        self.root.as_ref().is_some_and(|root| id < root.view_count)
            && !self.withdrawn_views.contains(&id)
            && view.dimensions.iter().all(|&(attribute, _)| self.has_attribute(attribute))
            && view.measures.iter().all(|&attribute| self.has_attribute(attribute))
            && view.filter.list_sets().iter().all(|&(attribute, _)| self.has_attribute(attribute))
    }
}

/// Like [`read_rows`], for a table whose records are hashed as they are encoded.
fn read_table<'a, T>(
    reader: &mut Reader<'a>,
    hash_input: &mut Vec<u8>,
    read_record: impl Fn(&mut Reader<'a>, usize) -> Result<T>,
) -> Result<Vec<T>> {
    read_rows(reader, hash_input, |reader, index| {
        let start = reader.0;
        Ok((read_record(reader, index)?, reader.get_bytes_since(start).to_vec()))
    })
}

/// Reads a table and appends its root to `hash_input`. `read_record` also returns the bytes to hash.
fn read_rows<'a, T>(
    reader: &mut Reader<'a>,
    hash_input: &mut Vec<u8>,
    read_record: impl Fn(&mut Reader<'a>, usize) -> Result<(T, Vec<u8>)>,
) -> Result<Vec<T>> {
    let (mut records, mut hashes) = (Vec::new(), Vec::new());
    for index in 0..reader.read()? {
        let (position, log_index): (usize, u64) = reader.read()?;
        ensure!(position == index, "row {position} of a table is at position {index}");
        let (record, bytes) = read_record(reader, index)?;
        records.push(record);
        hashes.push(hash_encoded("vfq/state-row/v1", &[encode(&log_index), bytes].concat()));
    }
    let hash_branch = |children: &[Hash]| hash_encoded("vfq/state-branch/v1", &encode(&children));
    while hashes.len() > 16 {
        hashes = hashes.chunks(16).map(hash_branch).collect();
    }
    let table = (records.len(), hash_branch(&hashes));
    hash_input.extend(hash_encoded("vfq/state-table/v1", &encode(&table)));
    Ok(records)
}

fn read_view(reader: &mut Reader) -> Result<(u32, (u8, ViewDefinition))> {
    let (id, slot, dimensions, measures) = reader.read()?;
    let filter = read_filter(reader, 0)?;
    reader.read::<(u8, u64, u64)>()?;
    Ok((id, (slot, ViewDefinition { dimensions, measures, filter })))
}

fn read_filter(reader: &mut Reader, depth: usize) -> Result<Filter> {
    let read_operand = |reader: &mut Reader| read_filter(reader, depth + 1);
    Ok(match reader.read::<u8>()? {
        0 => Filter::In(reader.read()?, reader.read()?),
        1 if depth < 64 => Filter::And(reader.read_list(read_operand)?),
        2 if depth < 64 => Filter::Or(reader.read_list(read_operand)?),
        variant => bail!("a filter has variant {variant} at depth {depth}"),
    })
}

/// Returns the identifier, whether the member is a coordinator, and its key unless it is revoked.
fn read_member_enrollment(
    reader: &mut Reader,
    trust: &Trust,
) -> Result<(usize, bool, Option<PublicKey>)> {
    let start = reader.0;
    let (member, _, key, _, address, is_revoked): (_, u32, _, &str, Option<&str>, bool) =
        reader.read()?;
    trust.read_steward_signature("vfq/member-enrollment/v1", start, reader)?;
    Ok((member, address.is_some(), (!is_revoked).then_some(key)))
}

/// Returns the key and `max_rows`. No statement selects a revoked owner.
fn read_enrollment(reader: &mut Reader, trust: &Trust, id: usize) -> Result<(PublicKey, u64)> {
    let start = reader.0;
    let (owner, _, key, _, max_rows, _): (usize, u32, _, [&str; 3], _, bool) = reader.read()?;
    trust.read_steward_signature("vfq/owner-enrollment/v1", start, reader)?;
    ensure!(owner == id, "owner {id} has the enrollment of owner {owner}");
    Ok((key, max_rows))
}

fn read_root(reader: &mut Reader, trust: &Trust, id: usize) -> Result<(Root, Signature)> {
    let start = reader.0;
    ensure!(reader.read::<usize>()? == id, "owner {id} has the root of another owner");
    let has_commitment = reader.skip_prefix(VERSION_2_MARKER);
    let (version, _, row_count, _): (_, Hash, _, Hash) = reader.read()?;
    let (view_count, attribute_count, slots) = reader.read()?;
    let commitment = has_commitment.then(|| reader.read::<(Hash, Vec<u32>)>()).transpose()?;
    let row_commitment = commitment.map(|(hash, _)| hash);
    let body = [&trust.compute_network(), reader.get_bytes_since(start)].concat();
    let digest = hash_encoded("vfq/owner-root/v1", &body);
    let root =
        Root { digest, version, row_count, slots, row_commitment, view_count, attribute_count };
    Ok((root, reader.read()?))
}

/// Returns the owner, and the bytes that stand for its record in the owner table.
fn read_owner(reader: &mut Reader, trust: &Trust, id: usize) -> Result<(Owner, Vec<u8>)> {
    let start = reader.0;
    let mut enrollment @ (key, _) = read_enrollment(reader, trust, id)?;
    reader.read::<u64>()?;
    let before_root = reader.get_bytes_since(start);
    let root = reader.read::<bool>()?.then(|| read_root(reader, trust, id)).transpose()?;
    let root_index: u64 = reader.read()?;

    let start = reader.0;
    if reader.read()? {
        enrollment = read_enrollment(reader, trust, id)?;
    }
    if let Some((root, signature)) = &root {
        verify_signature(&enrollment.0, &root.digest, signature)?;
        ensure!(root.row_count <= enrollment.1, "row_count of owner {id} exceeds max_rows");
    }
    let announced: Vec<(usize, u64, u64)> = reader.read()?;
    let (reset_count, root_state, suspensions): (u32, u8, Vec<(u64, u32)>) = reader.read()?;
    let is_overdue = read_challenges(reader)?;
    let withdrawn_views = reader.read()?;

    let profile = [before_root, &[0, 0], reader.get_bytes_since(start)].concat();
    let signed_digest = root.as_ref().map(|(root, signature)| (root.digest, *signature));
    let hashed = (hash_encoded("vfq/owner-profile/v1", &profile), signed_digest, root_index);

    let (is_reset, lacks_commitment) = (root_state == 1, root_state == 2);
    let root = root.map(|(root, _)| root).filter(|_| !is_reset);
    let reasons = [
        (suspensions.iter().any(|&(_, count)| count == reset_count), "suspended"),
        (is_overdue, "challenge_overdue"),
        (root.is_none(), "no_root"),
        (lacks_commitment, "no_row_commitment"),
    ];
    let exclusion = reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason));
    let attribute_count = root.as_ref().map_or(0, |root| root.attribute_count);
    let attributes = announced.iter().take(attribute_count).map(|entry| entry.0).collect();
    Ok((Owner { key, root, exclusion, attributes, withdrawn_views }, encode(&hashed)))
}

/// Returns whether a challenge is overdue.
fn read_challenges(reader: &mut Reader) -> Result<bool> {
    #[derive(PartialEq, serde::Serialize, serde::Deserialize)]
    enum Status<Answer> {
        Pending,
        Overdue,
        Answered(Answer),
    }
    type ChallengeV2 = (u64, PublicKey, Vec<u8>, Hash, [u64; 3], Status<u64>);
    Ok(match reader.read::<u8>()? {
        0 => false,
        1 => {
            reader.read::<(u64, u32)>()?;
            read_filter(reader, 0)?;
            reader.read::<(Vec<(u8, Level)>, u64, Status<(u64, Hash, Hash)>)>()?.2
                == Status::Overdue
        }
        2 => reader.read::<Vec<ChallengeV2>>()?.iter().any(|entry| entry.5 == Status::Overdue),
        variant => bail!("the challenges have variant {variant}"),
    })
}
