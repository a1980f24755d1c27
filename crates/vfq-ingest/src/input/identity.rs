//! The identifiers of an input and of its files. Owners store them, so they must never change.

use std::collections::HashSet;
use std::time::SystemTime;

use serde::Serialize;
use vfq_core::encoding::encode;
use vfq_store::{InputPart, LoadId, LoadSummary};

use crate::key_secret::KeySecret;

/// The name and the value of each mapped or declared column that a file's directories supply.
pub(crate) type PartitionValues = Vec<(String, String)>;

/// One file of an input.
#[derive(Clone)]
pub struct Part {
    /// The index of the file in its input.
    pub file_index: usize,
    /// The number of its rows and deletions.
    pub record_count: u64,
    pub(super) row_count: u64,
    /// The hash of the decompressed bytes.
    pub(super) content_id: LoadId,
    pub(super) partition_values: PartitionValues,
    /// The values that releases of format 4 took from the unresolved path.
    pub(super) legacy_partition_values: PartitionValues,
    pub(super) modification_time: Option<SystemTime>,
}

/// The identifiers of a set of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputIds {
    /// Covers the decompressed bytes, and any values that the directories supply.
    pub id: LoadId,
    /// Those of earlier releases, which ignored directories, and then did not resolve paths. A stored
    /// one takes precedence over `id`.
    pub legacy_ids: [LoadId; 2],
}

impl InputIds {
    /// Identifies `parts`, whatever their order and their file names.
    pub fn new(parts: &[Part]) -> Self {
        let content_id = combine_ids(parts.iter().map(|part| part.content_id).collect());
        let compute_id = |get_values: fn(&Part) -> &PartitionValues| match parts
            .iter()
            .all(|part| get_values(part).is_empty())
        {
            true => content_id,
            false => identify_parts(parts.iter().map(|part| (part.content_id, get_values(part)))),
        };
        Self {
            id: compute_id(|part| &part.partition_values),
            legacy_ids: [content_id, compute_id(|part| &part.legacy_partition_values)],
        }
    }

    fn list_ids(self) -> Vec<LoadId> {
        let mut ids = vec![self.legacy_ids[0], self.legacy_ids[1], self.id];
        ids.dedup();
        ids
    }
}

/// Describes `parts` to the owner that has `loads`.
///
/// Releases of format 4 stored one identifier for all files. A directory grows in the order of time
/// or of names, so such a load is found as the first files in either order.
pub fn describe_parts(parts: &[Part], loads: &[LoadSummary], secret: KeySecret) -> Vec<InputPart> {
    let describe_part = |part: &Part| {
        let ids = InputIds::new(std::slice::from_ref(part));
        InputPart { file_index: part.file_index, id: ids.id, load_ids: ids.list_ids() }
    };
    let parts_with_records = parts.iter().filter(|part| part.record_count > 0);
    let mut descriptions = Vec::from_iter(parts_with_records.map(describe_part));
    let stored_ids = HashSet::<_>::from_iter(loads.iter().map(|load| load.stored.id));
    let row_counts = HashSet::<_>::from_iter(
        loads.iter().map(|load| load.stored.rows.end - load.stored.rows.start),
    );
    let mut parts_by_time = parts.to_vec();
    parts_by_time.sort_by_key(|part| part.modification_time);
    for parts in [parts, &parts_by_time] {
        let mut row_count = 0;
        for (part, prefix_length) in parts.iter().zip(1..parts.len()) {
            row_count += part.row_count;
            if !row_counts.contains(&row_count) {
                continue;
            }
            let mut ids = InputIds::new(&parts[..prefix_length]).list_ids();
            ids.retain(|id| stored_ids.contains(&id.apply_key(&secret.0)));
            for part in &parts[..prefix_length] {
                let index = descriptions.binary_search_by_key(&part.file_index, |it| it.file_index);
                if let Ok(index) = index {
                    descriptions[index].load_ids.extend(&ids);
                }
            }
        }
    }
    descriptions
}

/// One file keeps its own identifier, with which earlier releases stored it.
pub(super) fn combine_ids(ids: Vec<LoadId>) -> LoadId {
    if let [id] = ids[..] { id } else { identify_parts(ids.into_iter()) }
}

fn identify_parts(parts: impl Iterator<Item = impl Serialize>) -> LoadId {
    let mut texts = Vec::from_iter(parts.map(|part| hex::encode(encode(&part))));
    texts.sort();
    LoadId::from_label(&format!("\0parts {}", texts.join(" ")))
}
