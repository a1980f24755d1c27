//! Seeded rows and scans on every kind of column.

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, CodeSystem, Domain, MAX_MAGNITUDE, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch};

use crate::is_covered;

pub struct Sampler {
    pub rng: ChaCha8Rng,
    pub schema: Vec<Attribute>,
    /// The values that rows and boundaries take for each attribute.
    values: Vec<Vec<Value>>,
}

/// Returns the base schema, followed by two column groups of announced attributes.
pub fn build_wide_schema() -> Vec<Attribute> {
    let types = [
        ValueType::Integer { min: -MAX_MAGNITUDE, max: MAX_MAGNITUDE },
        ValueType::Category { values: None },
        ValueType::Boolean,
        ValueType::Code { system: CodeSystem::Plain, max_length: 20 },
        ValueType::Integer { min: 0, max: 1_023 },
    ];
    let announced = types.map(|value_type| Attribute::new("announced", value_type));
    build_base_schema().into_iter().chain(announced).collect()
}

impl Sampler {
    pub fn new(seed: u64, schema: Vec<Attribute>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sample_values = |Attribute { value_type, .. }: &Attribute| {
            let count = *[3, 30, 300].choose(&mut rng).unwrap();
            let sample_value = |_| match value_type.domain() {
                Domain::Integers { min, max } => {
                    let inner = rng.random_range(min..=max);
                    Value::from(*[min, max, inner, inner, inner, inner].choose(&mut rng).unwrap())
                }
                Domain::Enumerated(values) => Value::Text(values.choose(&mut rng).unwrap().clone()),
                Domain::Texts { max_length } => {
                    let suffix = if max_length > 8 { "-LONGER-KEY" } else { "" };
                    let (letter, number) = (rng.random_range('A'..='F'), rng.random_range(0..100));
                    format!("{letter}{number:02}{suffix}").as_str().into()
                }
            };
            Vec::from_iter((0..count).map(sample_value))
        };
        Self { values: schema.iter().map(sample_values).collect(), rng, schema }
    }

    /// Announced attributes are NULL before the row at `first_announced_row`.
    pub fn sample_rows(&mut self, row_count: usize, first_announced_row: usize) -> RowBatch {
        let mut batch = RowBatch { row_count, ..RowBatch::default() };
        for ((id, attribute), values) in (0..).zip(&self.schema).zip(&self.values) {
            let first_row = if id < BASE_ATTRIBUTE_COUNT as u32 { 0 } else { first_announced_row };
            let sample_value = |row| match row < first_row || self.rng.random_bool(0.2) {
                true => Value::Null,
                false => values.choose(&mut self.rng).unwrap().clone(),
            };
            let column =
                Column::from_values(&attribute.value_type, (0..row_count).map(sample_value));
            batch.columns.insert(AttributeId(id), column);
        }
        batch
    }

    /// Returns a covered scan.
    pub fn sample_scan(&mut self) -> RowScan {
        let depth = self.rng.random_range(0..4);
        let filter = self.sample_filter(depth);
        let attributes = self.sample_attributes(&[0, 1, 1, 2, 4]).into_iter();
        let groups = attributes.map(|attribute| RowGrouping {
            attribute,
            partition: self.sample_partition(attribute),
        });
        let (groups, mut measures) = (groups.collect(), self.sample_attributes(&[0, 0, 3, 16]));
        measures.retain(|id| self.schema[id.index()].value_type.numeric_scale().is_some());
        measures.truncate(4);
        Some(RowScan { filter, groups, measures, patients: None })
            .filter(is_covered)
            .unwrap_or_else(|| self.sample_scan())
    }

    fn sample_attributes(&mut self, counts: &[usize]) -> Vec<AttributeId> {
        let (count, ids) = (*counts.choose(&mut self.rng).unwrap(), 0..self.schema.len() as u32);
        let mut ids = ids.map(AttributeId).choose_multiple(&mut self.rng, count);
        ids.sort();
        ids
    }

    fn sample_boundaries(&mut self, attribute: AttributeId) -> Vec<Value> {
        let mut boundaries = Vec::new();
        for _ in 0..self.rng.random_range(0..6) {
            let value = self.values[attribute.index()].choose(&mut self.rng).unwrap().clone();
            let extremes = [Value::Null, Value::MIN_NON_NULL, i64::MAX.into()];
            match self.rng.random_range(0..4) {
                0 => boundaries.push(extremes.choose(&mut self.rng).unwrap().clone()),
                1 => boundaries.extend(value.successor().into_iter().chain([value])),
                _ => boundaries.push(value),
            }
        }
        boundaries.sort();
        boundaries.dedup();
        boundaries
    }

    /// The result need not be canonical.
    fn sample_filter(&mut self, depth: usize) -> Predicate<AttributeId> {
        if depth == 0 {
            let attribute = self.sample_attributes(&[1])[0];
            let create_range =
                |ends: &[Value]| ValueSet::range(ends[0].clone(), ends.get(1).cloned());
            let ranges =
                Vec::from_iter(self.sample_boundaries(attribute).chunks(2).map(create_range));
            return Predicate::In(attribute, ValueSet::union_all(&ranges));
        }
        let mut operands = Vec::new();
        for _ in 0..*[0, 1, 2, 2, 2, 3, 5].choose(&mut self.rng).unwrap() {
            let depth = self.rng.random_range(0..depth);
            operands.push(self.sample_filter(depth));
        }
        if self.rng.random() { Predicate::And(operands) } else { Predicate::Or(operands) }
    }

    fn sample_partition(&mut self, attribute: AttributeId) -> Partition {
        let boundaries = self.sample_boundaries(attribute);
        let class_count = boundaries.len() as u32 + 1;
        let classes = (0..class_count).map(|_| self.rng.random_range(0..class_count)).collect();
        let (width, length) = (self.rng.random_range(2..100), self.rng.random_range(1..4));
        let levels = [
            Level::Exact,
            Level::Prefix(length),
            Level::Year,
            Level::Month,
            Level::Bucket(width),
            Level::Logarithmic(width),
        ];
        (levels.map(Partition::Level).into_iter())
            .chain([
                Partition::Week,
                Partition::SundayWeek,
                Partition::Classes(Classes { boundaries, classes }),
            ])
            .filter(|partition| partition.is_valid_for(&self.schema[attribute.index()].value_type))
            .choose(&mut self.rng)
            .unwrap()
    }
}
