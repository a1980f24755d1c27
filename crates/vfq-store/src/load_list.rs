//! The intact loads of a `rows` file, in the order of their changes.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Deref, Range};
use std::sync::Arc;

use vfq_files::record_log::Extent;

use crate::declaration::LoadMode;
use crate::format::{
    DeclaredLoad, LoadHeader, LoadKind, LoadRecord, LoadReference, LoadRole, Source,
};
use crate::load::{LoadId, StoredLoad};
use crate::outcome::LoadSummary;
use crate::position::Position;
use crate::row_log::RowLogRange;

/// The name of a load that clears the store. That of a file is an absolute path.
pub const CLEAR_NAME: &str = "all loads";

/// What is kept in memory about a load.
#[derive(Clone)]
pub struct LoadEntry {
    /// Its `source` follows the assignments in the chain.
    pub header: LoadHeader,
    /// The source before those assignments.
    pub original_source: Source,
    pub is_replacement: bool,
    pub start: Position,
    pub end: Position,
    pub retracted_rows: Vec<u32>,
    /// The sum of a hash of each of `retracted_rows`.
    pub retraction_sum: u64,
    /// The position of its record.
    pub extent: Extent,
}

/// A missing load whose last record is intact.
#[derive(Clone)]
pub struct DamagedLoad {
    pub entry: LoadEntry,
    pub row_log: RowLogRange,
    /// Whether only its keys are damaged.
    pub has_intact_rows: bool,
}

/// The *chain* is the prefix of the loads that ends at the first gap.
#[derive(Clone, Default)]
pub struct LoadList {
    loads: Vec<Arc<LoadEntry>>,
    chain_length: usize,
    /// The end of the chain.
    position: Position,
    /// By change index. Any of `loads` may have replaced them.
    pub damaged: BTreeMap<u64, Arc<DamagedLoad>>,
    /// The sources that earlier releases have assigned, by the identity and first row of the load.
    pub legacy_assignments: HashMap<(LoadId, u64), String>,
}

impl LoadEntry {
    pub fn new(load: &LoadRecord, extent: Extent) -> Self {
        let Range { start, end } = load.get_positions();
        let (header, retracted_rows) = (load.header.clone(), load.retracted_rows.clone());
        let hashes = retracted_rows.iter().map(|&row| hash_row_index(row));
        Self {
            original_source: header.source.clone(),
            is_replacement: load.role != LoadRole::Original,
            retraction_sum: hashes.fold(0, u64::wrapping_add),
            header,
            start,
            end,
            retracted_rows,
            extent,
        }
    }

    /// Returns the header that a copy of the load's record must have.
    pub fn get_stored_header(&self) -> LoadHeader {
        LoadHeader { source: self.original_source.clone(), ..self.header.clone() }
    }

    /// Whether an input with the load's identity repeats it.
    pub fn has_identity(&self) -> bool {
        self.header.has_identity || self.may_be_incomplete()
    }

    /// Whether the load may have relied on an earlier one that a reset has given up.
    pub fn may_be_incomplete(&self) -> bool {
        !self.header.has_identity
            && !self.is_empty()
            && !matches!(self.header.kind, LoadKind::Direct)
    }

    /// Whether the load is neither an undo nor an assignment.
    pub fn has_input(&self) -> bool {
        !matches!(self.header.kind, LoadKind::Undo { .. } | LoadKind::Assignment { .. })
    }

    /// Whether the load has no effect, so that no root covers it.
    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    pub fn changes_rows(&self) -> bool {
        !self.is_empty() && !self.header.is_rowless
    }

    pub fn get_change_index(&self) -> u64 {
        self.start.count_changes()
    }

    pub fn get_changes(&self) -> Range<u64> {
        self.start.count_changes()..self.end.count_changes()
    }

    pub fn get_rows(&self) -> Range<u64> {
        self.start.appended_count..self.end.appended_count
    }

    pub fn get_retractions(&self) -> Range<u64> {
        self.start.retracted_count..self.end.retracted_count
    }

    pub fn get_declaration(&self) -> Option<&DeclaredLoad> {
        match &self.header.kind {
            LoadKind::Declared(declared) => Some(declared),
            _ => None,
        }
    }

    /// Whether the load has retracted every row, and reverted every earlier load.
    pub fn is_clear(&self) -> bool {
        matches!(self.header.kind, LoadKind::Undo { .. })
            && self.header.name == CLEAR_NAME
            && self.header.source == Source::Detached
    }

    /// Whether the load has deleted the rows of some patients in every source.
    pub fn is_patient_deletion(&self) -> bool {
        self.get_declaration().is_some() && self.header.source == Source::Detached
    }

    /// Whether the load only appends rows that have no key.
    pub fn is_keyless_append(&self) -> bool {
        match &self.header.kind {
            LoadKind::Direct => self.retracted_rows.is_empty(),
            LoadKind::Legacy { .. } => true,
            LoadKind::Declared(load) => {
                load.mode == LoadMode::Append && load.key_columns.is_empty()
            }
            LoadKind::Undo { .. } | LoadKind::Assignment { .. } => false,
        }
    }

    /// Whether the load would have been the same without the earlier ones.
    pub fn is_independent(&self) -> bool {
        let row_count = self.end.appended_count - self.start.appended_count;
        self.is_keyless_append()
            && !matches!(self.header.kind, LoadKind::Legacy { input_count, .. } if input_count > row_count)
    }

    pub fn describe(&self, index: usize, is_undone: bool) -> LoadSummary {
        let LoadHeader { id, name, source, kind, stored_at_ms, .. } = &self.header;
        LoadSummary {
            number: index as u64 + 1,
            stored: StoredLoad {
                id: *id,
                rows: self.get_rows(),
                retractions: self.get_retractions(),
            },
            name: name.clone(),
            source: if let Source::Named(name) = source { Some(name.clone()) } else { None },
            mode: match kind {
                LoadKind::Declared(load) => Some(load.mode),
                LoadKind::Undo { .. } | LoadKind::Assignment { .. } => None,
                _ if self.retracted_rows.is_empty() => Some(LoadMode::Append),
                _ => Some(LoadMode::Upsert),
            },
            as_of_us: self.get_declaration().and_then(|load| load.as_of_us),
            stored_at_ms: *stored_at_ms,
            is_undone,
            is_assignment: matches!(kind, LoadKind::Assignment { .. }),
        }
    }

    /// An empty load precedes the load that starts at its position.
    fn get_sort_key(&self) -> (u64, bool) {
        (self.get_change_index(), !self.is_empty())
    }
}

impl Deref for LoadList {
    type Target = [Arc<LoadEntry>];

    fn deref(&self) -> &Self::Target {
        &self.loads
    }
}

impl LoadList {
    pub fn get_chain(&self) -> &[Arc<LoadEntry>] {
        &self.loads[..self.chain_length]
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the first load after the gap that is not empty.
    pub fn find_load_after_gap(&self) -> Option<&LoadEntry> {
        self.loads[self.chain_length..].iter().map(Arc::as_ref).find(|load| !load.is_empty())
    }

    /// Returns the first missing load, if its last record is intact.
    pub fn find_missing_load(&self) -> Option<&LoadEntry> {
        let damaged = self.damaged.get(&self.position.count_changes());
        damaged.map(|damaged| &damaged.entry).filter(|load| load.start == self.position)
    }

    /// Returns the index of the load with `change_index` that is not empty.
    pub fn find_index(&self, change_index: u64) -> Option<usize> {
        self.loads.binary_search_by_key(&(change_index, true), |load| load.get_sort_key()).ok()
    }

    pub fn find_load(&self, change_index: u64) -> Option<&Arc<LoadEntry>> {
        Some(&self.loads[self.find_index(change_index)?])
    }

    pub fn get_load(&self, change_index: u64) -> &LoadEntry {
        self.find_load(change_index).expect("the index removes a load from all its sets")
    }

    /// Returns the change indexes of the loads that have any of `changes`, descending.
    pub fn list_change_indexes(&self, changes: Range<u64>) -> Vec<u64> {
        let end = self.loads.partition_point(|load| load.get_change_index() < changes.end);
        let loads = self.loads[..end].iter().rev().filter(|load| !load.is_empty());
        let loads = loads.take_while(|load| load.end.count_changes() > changes.start);
        loads.map(|load| load.get_change_index()).collect()
    }

    pub fn list_references(&self) -> Vec<LoadReference> {
        let mut counts = HashMap::new();
        let create_reference = |load: &Arc<LoadEntry>| {
            let (id, first_row) = (load.header.id, load.start.appended_count);
            let count = counts.entry((id, first_row)).or_insert(0);
            *count += 1;
            LoadReference { id, first_row, repetition: *count - 1 }
        };
        self.loads.iter().map(create_reference).collect()
    }

    /// Returns for each load of the chain the index of the undo in the chain that has reverted it.
    pub fn list_undos(&self) -> Vec<Option<usize>> {
        let mut undos = HashMap::new();
        for (index, load) in self.get_chain().iter().enumerate() {
            if let LoadKind::Undo { loads, .. } = &load.header.kind {
                undos.extend(loads.iter().map(|&reference| (reference, index)));
            }
        }
        if undos.is_empty() {
            return vec![None; self.chain_length];
        }
        let references = self.list_references().into_iter().take(self.chain_length);
        references.map(|reference| undos.get(&reference).copied()).collect()
    }

    /// Returns the index of the latest load with the identity `id`, and whether it is undone.
    pub fn find_identity(&self, id: LoadId) -> Option<(usize, bool)> {
        let alias = id.derive_alias();
        let has_id = |load: &Arc<LoadEntry>| {
            let has_alias = load.get_declaration().is_some_and(|load| load.input_id == alias);
            (load.header.id == id || has_alias) && load.has_identity()
        };
        let index = self.get_chain().iter().rposition(has_id);
        let in_chain = index.map(|index| (index, self.list_undos()[index].is_some()));
        if in_chain.is_some_and(|(_, is_undone)| !is_undone) {
            return in_chain;
        }
        let missing_id = self.find_missing_load().map(|load| load.header.id);
        let mut end = self.position;
        for (index, load) in self.loads.iter().enumerate().skip(self.chain_length) {
            // The input can also be the first missing load, if a later one undoes that.
            let may_be_undone = match &load.header.kind {
                LoadKind::Undo { loads, .. } if loads.iter().any(|undone| undone.id == id) => true,
                _ => {
                    let Position { appended_count, .. } = load.start;
                    !Position { appended_count, ..end }.covers(load.start)
                        && missing_id.is_none_or(|missing_id| missing_id == id)
                }
            };
            if may_be_undone {
                break;
            } else if has_id(load) {
                return Some((index, false));
            } else if !load.is_empty() {
                end = load.end;
            }
        }
        in_chain
    }

    /// Describes the loads of the chain.
    pub fn describe_loads(&self) -> impl Iterator<Item = LoadSummary> {
        let loads = self.get_chain().iter().zip(self.list_undos()).enumerate();
        loads.map(|(index, (load, undo))| load.describe(index, undo.is_some()))
    }

    pub fn insert_load(&mut self, mut load: LoadEntry) {
        let key = (load.header.id, load.start.appended_count);
        if let Some(source) = self.legacy_assignments.get(&key).filter(|_| load.is_replacement) {
            load.original_source = Source::Named(source.clone());
            load.header.source = load.original_source.clone();
        }
        let index = self.loads.partition_point(|other| other.get_sort_key() <= load.get_sort_key());
        self.loads.insert(index, Arc::new(load));
        self.extend_chain(index < self.chain_length);
    }

    pub fn retain_loads(&mut self, is_kept: impl Fn(&LoadEntry) -> bool) {
        self.loads.retain(|load| is_kept(load));
        self.extend_chain(true);
    }

    pub fn update_loads(&mut self, mut update: impl FnMut(usize, &mut Arc<LoadEntry>)) {
        self.loads.iter_mut().enumerate().for_each(|(index, load)| update(index, load));
        self.loads.sort_by_key(|load| load.get_sort_key());
        self.extend_chain(true);
    }

    fn extend_chain(&mut self, restarts: bool) {
        if restarts {
            (self.chain_length, self.position) = Default::default();
        }
        let mut changes_sources = restarts;
        while let Some(load) = self.loads.get(self.chain_length) {
            if load.start == self.position {
                self.position = load.end;
            } else if !load.is_empty() || load.get_change_index() > self.position.count_changes() {
                break;
            }
            changes_sources |= matches!(load.header.kind, LoadKind::Assignment { .. });
            self.chain_length += 1;
        }
        if changes_sources {
            self.apply_assignments();
        }
    }

    /// Only the assignments in the chain apply, so a repeated load finds the sources that it had.
    fn apply_assignments(&mut self) {
        let mut sources = HashMap::new();
        for load in self.get_chain() {
            if let LoadKind::Assignment { loads } = &load.header.kind {
                sources.extend(loads.iter().map(|&moved| (moved, load.header.source.clone())));
            }
        }
        let references = if sources.is_empty() { Vec::new() } else { self.list_references() };
        for (index, load) in self.loads.iter_mut().enumerate() {
            let source = references.get(index).and_then(|reference| sources.get(reference));
            let source = source.unwrap_or(&load.original_source);
            if *source != load.header.source {
                Arc::make_mut(load).header.source = source.clone();
            }
        }
    }
}

/// The finalizer of SplitMix64. Roots commit to sums of it, so it must never change.
fn hash_row_index(row: u32) -> u64 {
    let mut hash = u64::from(row).wrapping_add(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ hash >> 31
}
