//! Random operations over so few keys and values that most of them collide.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SERVICE_DATE, SEX};
use vfq_core::value::Value;

use super::{Model, ModelLoad, Operation, Record, Row};
use crate::{DateRange, Declaration, LoadMode};

const FIRST_DATE: i64 = 20_000;
const DATE_COUNT: i64 = 6;
const KEY_COUNT: u8 = 24;

impl Model {
    /// Returns an operation, which need not be valid.
    pub fn generate_operation(&mut self) -> Operation {
        let earlier = self.inputs[self.legacy_count..].choose(&mut self.random).cloned();
        let load = match (self.random.random_range(0..20), earlier) {
            (0..3, _) if self.loads.len() > self.legacy_count => {
                let age =
                    self.random.random_range(0..(self.loads.len() - self.legacy_count).min(6));
                let number = (self.loads.len() - age) as u64;
                return Operation::Undo { number, cascades: self.random.random_ratio(3, 4) };
            }
            (3..5, Some(load)) => load,
            (5..7, Some(mut load)) => {
                load.records.shuffle(&mut self.random);
                load.declaration.as_of_us = Some(self.inputs.len() as i64);
                load
            }
            _ => self.generate_load(),
        };
        self.inputs.push(load.clone());
        Operation::Load(load)
    }

    fn generate_load(&mut self) -> ModelLoad {
        let declaration = self.generate_declaration();
        let is_in_range = |row: &Row| {
            declaration.range.contains(row.get(&SERVICE_DATE).and_then(Value::as_integer))
        };
        let mut stored = self.compute_state(&declaration.source).rows;
        stored.retain(|(_, row)| {
            is_in_range(row)
                && row.keys().all(|id| [SERVICE_DATE, AGE, SEX, DISPENSE_AMOUNT].contains(id))
        });
        stored.shuffle(&mut self.random);
        let mut keys = Vec::from_iter(0..KEY_COUNT);
        keys.shuffle(&mut self.random);

        // A part of the stored rows is exported again, mostly under their keys.
        let repeated_count = self.random.random_range(0..=stored.len().min(KEY_COUNT.into()));
        let repeated = stored.into_iter().take(repeated_count).map(Some);
        let mut records = Vec::<Record>::new();
        for repeated in repeated.chain(vec![None; self.random.random_range(1..8)]) {
            let (stored_key, row) =
                repeated.unwrap_or_else(|| (None, self.generate_row(declaration.range)));
            let random_key = self.random.random_range(0..KEY_COUNT);
            let key = stored_key.map(|key| key.1).filter(|_| self.random.random_ratio(9, 10));
            let key = key.or(keys.pop().filter(|_| self.random.random())).unwrap_or(random_key);
            let is_deleted =
                declaration.mode == Some(LoadMode::Delete) || self.random.random_ratio(1, 12);
            let record = Record {
                key,
                version: self.random.random_range(0..6),
                row: (!is_deleted).then_some(row),
            };
            let conflicts = |other: &Record| {
                other.key == key && (!declaration.is_versioned || other.version == record.version)
            };
            if declaration.has_multirow_keys
                || !records.iter().any(conflicts)
                || self.random.random_ratio(1, 40)
            {
                records.extend(vec![record; 1 + usize::from(self.random.random_ratio(1, 10))]);
            }
        }
        ModelLoad { declaration, records }
    }

    fn generate_declaration(&mut self) -> Declaration {
        use LoadMode::{Append, Delete, Replace, Upsert};
        let source =
            ["", "pharmacy"].choose(&mut self.random).map_or("", |source| source).to_owned();
        let previous = self.list_active_loads().map(|(_, stored)| stored.load.declaration.clone());
        let previous = previous.filter(|previous| previous.source == source).last();
        let random = &mut self.random;
        let mut declaration = match previous {
            Some(previous) if random.random_ratio(4, 5) => previous,
            _ => {
                let key_columns = Vec::from_iter(
                    [None, Some("id"), Some("id"), Some("other_id")][random.random_range(0..4)]
                        .map(String::from),
                );
                let [has_multirow_keys, is_versioned] =
                    [(); 2].map(|()| !key_columns.is_empty() && random.random());
                Declaration {
                    source,
                    key_columns,
                    has_multirow_keys,
                    is_versioned,
                    ..Declaration::default()
                }
            }
        };
        let modes = [
            None,
            Some(Append),
            Some(Replace),
            Some(Replace),
            Some(Upsert),
            Some(Upsert),
            Some(Upsert),
            Some(Delete),
        ];
        declaration.mode = modes[random.random_range(0..if declaration.has_key() { 8 } else { 4 })];
        let mut bounds = [(); 2].map(|()| FIRST_DATE + random.random_range(0..DATE_COUNT));
        bounds.sort_unstable();
        let [from, to] = bounds.map(|date| random.random_ratio(1, 5).then_some(date));
        declaration.range = DateRange { from, to };
        let now_us = self.inputs.len() as i64;
        declaration.as_of_us = [None, Some(now_us - 5)]
            .get(random.random_range(0..12))
            .copied()
            .unwrap_or(Some(now_us));
        declaration
    }

    fn generate_row(&mut self, range: DateRange) -> Row {
        let random = &mut self.random;
        let dates = range.from.unwrap_or(FIRST_DATE)..=range.to.unwrap_or(FIRST_DATE + DATE_COUNT);
        let undated_count = if range == DateRange::default() { 20 } else { 1 };
        let values = [
            (
                SERVICE_DATE,
                (!random.random_ratio(undated_count, 100))
                    .then(|| random.random_range(dates).into()),
            ),
            (AGE, Some(random.random_range(0..2).into())),
            (SEX, [None, Some("F"), Some("M")][random.random_range(0..3)].map(Value::from)),
            (
                DISPENSE_AMOUNT,
                random.random_ratio(1, 3).then(|| random.random_range(-9_999..9_999).into()),
            ),
        ];
        values.into_iter().filter_map(|(id, value)| Some((id, value?))).collect()
    }
}
