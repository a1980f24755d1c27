//! Seeded random rows, views and scans over a schema with every kind of attribute.

use std::sync::Arc;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::scan::{Grouping, Scan};
use vfq_core::schema::{Attribute, CodeSystem, Domain, MAX_MAGNITUDE, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, MAX_DIMENSIONS, MAX_MEASURES, View, ViewDefinition};
use vfq_rows::{Column, RowBatch};

const LEVELS: [Level; 14] = [
    Level::Exact,
    Level::Prefix(1),
    Level::Prefix(3),
    Level::Prefix(8),
    Level::Prefix(11),
    Level::Year,
    Level::Quarter,
    Level::Month,
    Level::Bucket(5),
    Level::Bucket(30),
    Level::Bucket(3_000_000),
    Level::Bucket(2 * MAX_MAGNITUDE),
    Level::Logarithmic(1),
    Level::Logarithmic(30),
];

pub struct Generator {
    pub rng: ChaCha8Rng,
    schema: Vec<Attribute>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut schema = build_base_schema();
        schema.extend([
            Attribute::new("free_text", ValueType::Category { values: None }),
            Attribute::new(
                "long_code",
                ValueType::Code { system: CodeSystem::Plain, max_length: 19 },
            ),
            Attribute::new("flag", ValueType::Boolean),
            Attribute::new("huge", ValueType::Integer { min: -MAX_MAGNITUDE, max: MAX_MAGNITUDE }),
            Attribute::new("negative", ValueType::Integer { min: -40, max: -7 }),
        ]);
        Self { rng: ChaCha8Rng::seed_from_u64(seed), schema }
    }

    /// Generates rows with skewed values. Some batches lack some columns.
    pub fn generate_rows(&mut self, row_count: usize) -> RowBatch {
        let mut batch = RowBatch { row_count, ..RowBatch::default() };
        for attribute in self.list_attributes() {
            if self.rng.random_bool(0.95) {
                let values: Vec<_> =
                    (0..row_count).map(|_| self.generate_value(attribute)).collect();
                batch
                    .columns
                    .insert(attribute, Column::from_values(self.get_type(attribute), values));
            }
        }
        batch.validate(&self.schema).unwrap();
        batch
    }

    pub fn generate_view(&mut self, id: u32) -> Arc<View> {
        let mut attributes = self.list_attributes();
        attributes.shuffle(&mut self.rng);
        let dimension_count = self.choose(&[0, 1, 1, 2, 2, 2, 3, 3, 4, MAX_DIMENSIONS]);
        let dimensions = attributes[..dimension_count]
            .iter()
            .map(|&attribute| Dimension::new(attribute, self.choose_level(attribute, Level::Exact)))
            .collect();

        let measure_count = self.choose(&[0, 0, 1, 2, MAX_MEASURES]);
        let is_numeric = |id: &AttributeId| self.get_type(*id).numeric_scale().is_some();
        let mut measures: Vec<_> =
            attributes.iter().copied().filter(is_numeric).take(measure_count).collect();
        measures.sort();

        let columns: Vec<_> =
            attributes.iter().map(|&id| (id, Dimension::new(id, Level::Exact))).collect();
        let is_filtered = self.rng.random_bool(0.4);
        let filter =
            if is_filtered { self.generate_predicate(&columns, 3) } else { Predicate::TRUE };
        let definition = ViewDefinition { dimensions, measures, filter };
        let slot = self.choose(&[0, 15]);
        Arc::new(View::new(ViewId(id), slot, definition, &self.schema).unwrap())
    }

    pub fn generate_scan(&mut self, view: &View) -> Scan {
        let mut columns: Vec<_> = (0..).zip(view.definition.dimensions.iter().copied()).collect();
        let filter = self.generate_predicate(&columns, 2);
        columns.shuffle(&mut self.rng);
        columns.truncate(self.rng.random_range(0..=3));
        let groups = columns.into_iter().map(|(dimension, Dimension { attribute, level })| {
            Grouping { dimension, level: self.choose_level(attribute, level) }
        });
        Scan { view: view.id, filter, groups: groups.collect() }
    }

    pub fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).unwrap()
    }

    /// Generates a predicate that is not in canonical form, as one from a peer need not be.
    fn generate_predicate<C: Copy>(
        &mut self,
        columns: &[(C, Dimension)],
        max_depth: u32,
    ) -> Predicate<C> {
        if columns.is_empty() {
            return Predicate::And(Vec::new());
        }
        if max_depth > 0 && self.rng.random_bool(0.6) {
            let operand_count = self.choose(&[0, 1, 2, 2, 2, 3]);
            let operands = (0..operand_count)
                .map(|_| self.generate_predicate(columns, max_depth - 1))
                .collect();
            let is_conjunction = self.rng.random_bool(0.6);
            return if is_conjunction { Predicate::And(operands) } else { Predicate::Or(operands) };
        }
        let (column, dimension) = self.choose(columns);
        let sets: Vec<_> =
            (0..self.choose(&[1, 1, 2, 8])).map(|_| self.generate_set(dimension)).collect();
        let set = ValueSet::union_all(&sets);
        Predicate::In(column, if self.rng.random_bool(0.3) { set.complement() } else { set })
    }

    fn generate_set(&mut self, Dimension { attribute, level }: Dimension) -> ValueSet {
        let mut ends = [(); 2].map(|()| level.apply(&self.generate_value(attribute)));
        if self.rng.random_bool(0.2) {
            // A boundary that can be outside the dimension's domain, or of another type.
            let other = self.choose(&self.list_attributes());
            ends[0] = self.generate_value(other);
        }
        ends.sort();
        match (self.rng.random_range(0..8), ends) {
            (0, _) => ValueSet::non_null(),
            (1 | 2, [value, _]) => ValueSet::single(value),
            (3, [_, Value::Text(text)]) => ValueSet::with_prefix(&text),
            (_, [start, end]) => ValueSet::range(start, Some(end)),
        }
    }

    fn generate_value(&mut self, attribute: AttributeId) -> Value {
        if self.rng.random_bool(0.15) {
            return Value::Null;
        }
        match self.get_type(attribute).domain() {
            Domain::Enumerated(values) => {
                Value::Text(values.choose(&mut self.rng).unwrap().clone())
            }
            Domain::Integers { min, max } => {
                let spread = self.choose(&[0, 3, 40, 40, 400, max - min]);
                let center = self.choose(&[min, 0, 0, max]);
                (center + self.rng.random_range(-spread..=spread)).clamp(min, max).into()
            }
            Domain::Texts { max_length } => self.generate_text(attribute, max_length.into()),
        }
    }

    /// Generates texts that often share long prefixes.
    fn generate_text(&mut self, attribute: AttributeId, max_length: usize) -> Value {
        let mut text = "E".repeat(self.choose(&[0, 0, 1, 1, 6, 7, 15, 62]));
        text.extend(
            (0..self.rng.random_range(1..=4))
                .map(|_| self.choose(&['0', '0', '0', '1', '9', 'A', 'Z', '.', ' ', 'q'])),
        );
        if let ValueType::Code { system, .. } = self.get_type(attribute) {
            text.truncate(max_length - usize::from(*system == CodeSystem::Icd10));
            return Value::Text(system.normalize_code(&text));
        }
        let text = text.replace('q', "é");
        text[..text.floor_char_boundary(max_length)].into()
    }

    fn choose_level(&mut self, attribute: AttributeId, finest: Level) -> Level {
        let value_type = &self.schema[attribute.index()].value_type;
        let is_valid = |level: &Level| level.is_valid_for(value_type) && finest.refines(*level);
        let level = LEVELS.into_iter().filter(is_valid).choose(&mut self.rng).unwrap();
        self.choose(&[finest, level, level])
    }

    fn get_type(&self, attribute: AttributeId) -> &ValueType {
        &self.schema[attribute.index()].value_type
    }

    fn list_attributes(&self) -> Vec<AttributeId> {
        (0..self.schema.len() as u32).map(AttributeId).collect()
    }
}
