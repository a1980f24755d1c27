//! A simple model of the load modes, and a seeded generator of operations, for property tests.
//!
//! The model shares no logic with the engine. It keeps the loads themselves, and computes a source
//! by applying those that are not undone.

mod command;
mod generator;
mod recovery;
mod sample;

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{SERVICE_DATE, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::schema::ValueType;
use vfq_core::value::Value;
use vfq_rows::{Column, RowBatch};

pub use self::command::format_row;
pub use self::sample::run_sample_operations;
use crate::{CommitRequest, Declaration, LoadBatch, LoadId, LoadMode, VersionKind};

/// The values of the base attributes that are not NULL.
pub type Row = BTreeMap<AttributeId, Value>;
/// The key's columns, and its value.
type Key = (Vec<String>, u8);

/// What a test does to an owner.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are the arguments of the operation")]
pub enum Operation {
    Load(ModelLoad),
    Undo { number: u64, cascades: bool },
}

/// The result that the model predicts, if every plan is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the names describe the variants")]
pub enum Effect {
    Stored,
    Duplicate,
    Refused,
}

/// A declared input.
#[derive(Clone, Debug, PartialEq)]
pub struct ModelLoad {
    /// The declaration.
    pub declaration: Declaration,
    records: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, serde::Serialize)]
struct Record {
    key: u8,
    version: i128,
    /// `None` for a deletion.
    row: Option<Row>,
}

/// The loads of one owner.
pub struct Model {
    random: ChaCha8Rng,
    /// `None` stands for an undo.
    loads: Vec<Option<StoredLoad>>,
    /// Every generated load, so that later ones can repeat it.
    inputs: Vec<ModelLoad>,
    legacy_count: usize,
}

struct StoredLoad {
    load: ModelLoad,
    is_undone: bool,
    retracts: bool,
    is_erased: bool,
}

#[derive(Clone, Default)]
struct SourceState {
    rows: Vec<(Option<Key>, Row)>,
    /// Has every key that is stored or deleted.
    versions: BTreeMap<Key, Option<i128>>,
    latest_as_of_us: Option<i64>,
}

impl Model {
    /// Returns the model of an owner without rows.
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            loads: Vec::new(),
            inputs: Vec::new(),
            legacy_count: 0,
        }
    }

    /// Adds a load of an earlier release, which must precede all others.
    pub fn add_legacy_load(&mut self, source: &str, rows: Vec<Row>) {
        let declaration = Declaration {
            source: source.into(),
            mode: Some(LoadMode::Append),
            ..Declaration::default()
        };
        let records =
            rows.into_iter().map(|row| Record { key: 0, version: -1, row: Some(row) }).collect();
        let load = ModelLoad { declaration, records };
        self.inputs.push(load.clone());
        self.loads.push(Some(StoredLoad {
            load,
            is_undone: false,
            retracts: false,
            is_erased: false,
        }));
        self.legacy_count += 1;
    }

    /// Returns the live rows, sorted.
    pub fn list_rows(&self) -> Vec<Row> {
        let sources = BTreeSet::from_iter(
            self.loads.iter().flatten().map(|stored| &stored.load.declaration.source),
        );
        let rows = sources.into_iter().flat_map(|source| self.compute_state(source).rows);
        let mut rows = Vec::from_iter(rows.map(|(_, row)| row));
        rows.sort();
        rows
    }

    /// Applies `operation`.
    pub fn apply_operation(&mut self, operation: &Operation) -> Effect {
        match operation {
            Operation::Load(load) => self.apply_load(load),
            &Operation::Undo { number, cascades } => self.apply_undo(number as usize - 1, cascades),
        }
    }

    /// Erases all retracted rows.
    pub fn erase_retractions(&mut self) {
        self.loads.iter_mut().flatten().for_each(|stored| stored.is_erased = stored.retracts);
    }

    fn list_active_loads(&self) -> impl Iterator<Item = (usize, &StoredLoad)> + Clone {
        let loads = self.loads.iter().enumerate();
        loads.filter_map(|(index, stored)| {
            Some((index, stored.as_ref().filter(|stored| !stored.is_undone)?))
        })
    }

    fn compute_state(&self, source: &str) -> SourceState {
        let mut state = SourceState::default();
        for (_, stored) in
            self.list_active_loads().filter(|(_, stored)| stored.load.declaration.source == source)
        {
            state = state.apply_load(&stored.load).expect("the load was stored");
        }
        state
    }

    fn apply_load(&mut self, load: &ModelLoad) -> Effect {
        let new = &load.declaration;
        let is_append = |declaration: &Declaration| declaration.get_mode() == LoadMode::Append;
        for (_, StoredLoad { load: old, .. }) in self.list_active_loads() {
            if old.records == load.records
                && (old.declaration == *new || is_append(new) && is_append(&old.declaration))
            {
                return if old.declaration.source == new.source {
                    Effect::Duplicate
                } else {
                    Effect::Refused
                };
            }
        }
        let earlier = self.list_active_loads().map(|(_, stored)| &stored.load.declaration);
        let earlier = Vec::from_iter(earlier.filter(|old| old.source == new.source));
        let has_versions =
            |load: &Declaration| load.is_versioned && load.mode != Some(LoadMode::Replace);
        let commutes = |load: &Declaration| has_versions(load) && !is_append(load);
        let is_ordered = match new.as_of_us {
            None => is_append(new) || has_versions(new) && earlier.into_iter().all(has_versions),
            Some(_) => earlier.into_iter().all(|old| {
                old.as_of_us <= new.as_of_us
                    || !old.range.overlaps(new.range)
                    || commutes(old) && commutes(new)
            }),
        };
        let before = self.compute_state(&new.source);
        let repeats = |row: &Row| {
            let has_date = |old: &Row| {
                old.get(&SERVICE_DATE).is_some_and(|date| row.get(&SERVICE_DATE) == Some(date))
            };
            before.rows.iter().any(|(_, old)| old == row || has_date(old))
        };
        let is_ambiguous = new.mode.is_none()
            && !new.has_key()
            && load.records.iter().flat_map(|record| &record.row).any(repeats);
        let Some(after) = before.clone().apply_load(load).filter(|_| is_ordered && !is_ambiguous)
        else {
            return Effect::Refused;
        };
        let count_row = |state: &SourceState, row: &Row| {
            state.rows.iter().filter(|(_, other)| other == row).count()
        };
        let retracts =
            before.rows.iter().any(|(_, row)| count_row(&after, row) < count_row(&before, row));
        self.loads.push(Some(StoredLoad {
            load: load.clone(),
            is_undone: false,
            retracts,
            is_erased: false,
        }));
        Effect::Stored
    }

    fn apply_undo(&mut self, index: usize, cascades: bool) -> Effect {
        let Some(Some(target)) = self.loads.get(index) else { return Effect::Refused };
        if target.is_undone {
            return Effect::Duplicate;
        }
        let is_plain = |stored: &StoredLoad| {
            stored.load.declaration.get_mode() == LoadMode::Append
                && !stored.load.declaration.has_key()
        };
        let later = (self.list_active_loads()).filter(|(other, stored)| {
            *other > index && stored.load.declaration.source == target.load.declaration.source
        });
        let dependents = later.skip_while(|(_, stored)| is_plain(target) && is_plain(stored));
        let reverted = Vec::from_iter([(index, target)].into_iter().chain(dependents));
        if reverted.len() > 1 && !cascades || reverted.iter().any(|(_, stored)| stored.is_erased) {
            return Effect::Refused;
        }
        for index in Vec::from_iter(reverted.into_iter().map(|(index, _)| index)) {
            self.loads[index].iter_mut().for_each(|stored| stored.is_undone = true);
        }
        self.loads.push(None);
        Effect::Stored
    }
}

impl SourceState {
    /// Returns `None` if the load is refused.
    fn apply_load(mut self, ModelLoad { declaration, records }: &ModelLoad) -> Option<Self> {
        let (mode, columns) = (declaration.get_mode(), &declaration.key_columns);
        let is_in_range = |row: &Row| {
            declaration.range.contains(row.get(&SERVICE_DATE).and_then(Value::as_integer))
        };
        if !records.iter().flat_map(|record| &record.row).all(is_in_range) {
            return None;
        }
        let is_late = declaration.as_of_us.is_some() && declaration.as_of_us < self.latest_as_of_us;
        self.latest_as_of_us = self.latest_as_of_us.max(declaration.as_of_us);
        if mode == LoadMode::Replace {
            self.rows.retain(|(_, row)| !is_in_range(row));
        }
        let has_other_key =
            |key: &Option<Key>| key.as_ref().map_or(&[][..], |key| &key.0) != columns;
        if self.rows.iter().any(|(key, row)| is_in_range(row) && has_other_key(key)) {
            return None;
        }
        if columns.is_empty() {
            self.rows.extend(
                records.iter().flat_map(|record| &record.row).map(|row| (None, row.clone())),
            );
            return Some(self);
        }
        let get_version = |record: &Record| declaration.is_versioned.then_some(record.version);
        for value in BTreeSet::from_iter(records.iter().map(|record| record.key)) {
            let records = Vec::from_iter(records.iter().filter(|record| record.key == value));
            let conflicts = |left: &&Record| {
                records
                    .iter()
                    .any(|right| get_version(left) == get_version(right) && left.row != right.row)
            };
            if !declaration.has_multirow_keys && records.iter().any(conflicts) {
                return None;
            }
            let version = records.iter().filter_map(|record| get_version(record)).max();
            let winners = records.iter().filter(|record| get_version(record) == version);
            let mut rows: Vec<Row> =
                winners.map(|record| record.row.clone()).collect::<Option<_>>().unwrap_or_default();
            rows.truncate(if declaration.has_multirow_keys { usize::MAX } else { 1 });
            rows.sort();

            let key = (columns.clone(), value);
            let stored_version = self.versions.get(&key).copied();
            if mode != LoadMode::Replace && version.is_some() && Some(version) < stored_version {
                continue;
            }
            let stored = self.rows.extract_if(.., |(other, _)| other.as_ref() == Some(&key));
            let mut stored = Vec::from_iter(stored.map(|(_, row)| row));
            stored.sort();
            if mode == LoadMode::Upsert && version.is_some() && Some(version) == stored_version {
                if stored.is_empty() {
                    continue;
                } else if is_late && !rows.is_empty() && stored != rows {
                    return None;
                }
            }
            if mode == LoadMode::Append && stored_version.is_some() && stored != rows {
                return None;
            }
            self.rows.extend(rows.into_iter().map(|row| (Some(key.clone()), row)));
            self.versions.insert(key, version.or(stored_version.flatten()));
        }
        Some(self)
    }
}

impl ModelLoad {
    /// Returns the input in batches of `batch_size` records.
    pub fn build_batches(&self, batch_size: usize) -> Vec<LoadBatch> {
        let build_batch = |records: &[Record]| LoadBatch {
            rows: build_batch(&Vec::from_iter(
                records.iter().map(|record| record.row.clone().unwrap_or_default()),
            )),
            keys: (records.iter().filter(|_| self.declaration.has_key()))
                .map(|record| record.key.into())
                .collect(),
            versions: (records.iter().filter(|_| self.declaration.is_versioned))
                .map(|record| {
                    [VersionKind::Integer.encode_part(record.version).unwrap(), i128::MIN]
                })
                .collect(),
            is_deleted: records.iter().map(|record| record.row.is_none()).collect(),
            ..LoadBatch::default()
        };
        self.records.chunks(batch_size).map(build_batch).collect()
    }

    /// Returns the request that identifies the input by its records and their order.
    pub fn build_request(&self, confirm_code: Option<String>) -> CommitRequest {
        CommitRequest { confirm_code, ..CommitRequest::new(LoadId::derive(&self.records)) }
    }
}

/// See [`crate::erase_unpinned_rows`], for an owner without pins.
pub fn erase_retractions(
    host: &impl crate::StoreHost,
    count: u64,
) -> Result<(), crate::StoreError> {
    crate::erase_unpinned_rows(host, count, &[])
}

/// Returns a batch with the base attributes of `rows`, and the announced ones that they have.
pub fn build_batch(rows: &[Row]) -> RowBatch {
    let announced = rows.iter().flatten().map(|(&id, value)| match value.as_text() {
        Some(_) => (id, ValueType::Category { values: None }),
        None => (id, ValueType::Date),
    });
    let base_types = build_base_schema().into_iter().map(|attribute| attribute.value_type);
    let value_types = BTreeMap::from_iter(announced.chain((0..).map(AttributeId).zip(base_types)));
    let columns = value_types.into_iter().map(|(id, value_type)| {
        let values = rows.iter().map(|row| row.get(&id).cloned().unwrap_or(Value::Null));
        (id, Column::from_values(&value_type, values))
    });
    RowBatch { row_count: rows.len(), columns: columns.collect() }
}

/// Returns the rows of `batch`.
pub fn list_batch_rows(batch: &RowBatch) -> impl Iterator<Item = Row> {
    (0..batch.row_count).map(|index| {
        let values = batch.columns.iter().map(|(&id, column)| (id, column.get_value(index)));
        values.filter(|(_, value)| !value.is_null()).collect()
    })
}
