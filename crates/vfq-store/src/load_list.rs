//! The intact loads of a `rows` file, in the order of their changes.

use std::collections::HashMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use vfq_files::record_log::Extent;

use crate::declaration::LoadMode;
use crate::format::{DeclaredLoad, LoadHeader, LoadKind, LoadRecord, LoadReference, Source};
use crate::load::{LoadId, StoredLoad};
use crate::outcome::LoadSummary;
use crate::position::Position;

/// The name of a load that clears the store. That of a file is an absolute path.
pub const CLEAR_NAME: &str = "all loads";

/// What is kept in memory about a load.
#[derive(Clone)]
pub struct LoadEntry {
    pub header: LoadHeader,
    pub start: Position,
    pub end: Position,
    pub retracted_rows: Vec<u32>,
    /// The position of its record.
    pub extent: Extent,
}

/// The *chain* is the prefix of the loads that ends at the first gap.
#[derive(Clone, Default)]
pub struct LoadList {
    loads: Vec<Arc<LoadEntry>>,
    chain_length: usize,
    /// The end of the chain.
    position: Position,
}

impl LoadEntry {
    pub fn new(load: &LoadRecord, extent: Extent) -> Self {
        let Range { start, end } = load.get_positions();
        let (header, retracted_rows) = (load.header.clone(), load.retracted_rows.clone());
        Self { header, start, end, retracted_rows, extent }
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
            LoadKind::Undo { .. } => false,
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
                LoadKind::Undo { .. } => None,
                _ if self.retracted_rows.is_empty() => Some(LoadMode::Append),
                _ => Some(LoadMode::Upsert),
            },
            as_of_us: self.get_declaration().and_then(|load| load.as_of_us),
            stored_at_ms: *stored_at_ms,
            is_undone,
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
        let has_id = |load: &Arc<LoadEntry>| load.header.id == id && load.header.has_identity;
        let index = self.get_chain().iter().rposition(has_id);
        let in_chain = index.map(|index| (index, self.list_undos()[index].is_some()));
        if in_chain.is_some_and(|(_, is_undone)| !is_undone) {
            return in_chain;
        }
        for (index, load) in self.loads.iter().enumerate().skip(self.chain_length) {
            match &load.header.kind {
                _ if has_id(load) => return Some((index, false)),
                // The load that it reverts is in the gap, and must be repeated.
                LoadKind::Undo { loads, .. } if loads.iter().any(|undone| undone.id == id) => break,
                _ => {}
            }
        }
        in_chain
    }

    /// Describes the loads of the chain.
    pub fn describe_loads(&self) -> impl Iterator<Item = LoadSummary> {
        let loads = self.get_chain().iter().zip(self.list_undos()).enumerate();
        loads.map(|(index, (load, undo))| load.describe(index, undo.is_some()))
    }

    pub fn insert_load(&mut self, load: LoadEntry) {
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
        while let Some(load) = self.loads.get(self.chain_length) {
            if load.start == self.position {
                self.position = load.end;
            } else if !load.is_empty() || load.get_change_index() > self.position.count_changes() {
                break;
            }
            self.chain_length += 1;
        }
    }
}
