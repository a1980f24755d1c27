//! Seeded rows and scans that favor the edges of each type.

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, CodeSystem, Domain, MAX_MAGNITUDE, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch};

/// Characters at the edges of what codes and categories admit.
pub const CHARACTERS: [char; 16] = [
    '\0',
    ' ',
    '-',
    '.',
    '/',
    'A',
    '`',
    'a',
    'z',
    '{',
    '~',
    '\x7f',
    '\u{a0}',
    '\u{7ff}',
    '\u{d7ff}',
    char::MAX,
];

pub struct Sampler {
    pub rng: ChaCha8Rng,
    pub schema: Vec<Attribute>,
    /// The values that rows take for each attribute.
    values: Vec<Vec<Value>>,
}

/// Returns the base schema, followed by an attribute of every kind of format.
pub fn build_wide_schema() -> Vec<Attribute> {
    let types = [
        ValueType::Integer { min: -MAX_MAGNITUDE, max: MAX_MAGNITUDE },
        ValueType::Category { values: None },
        ValueType::Boolean,
        ValueType::Code { system: CodeSystem::Plain, max_length: 20 },
        ValueType::Code { system: CodeSystem::Icd10, max_length: 5 },
        ValueType::Decimal { min: 7, max: 7, scale: 1 },
        ValueType::Integer { min: 0, max: 1_023 },
    ];
    build_base_schema()
        .into_iter()
        .chain(types.map(|value_type| Attribute::new("extra", value_type)))
        .collect()
}

impl Sampler {
    pub fn new(seed: u64, schema: Vec<Attribute>) -> Self {
        let mut sampler = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            schema: schema.clone(),
            values: Vec::new(),
        };
        for Attribute { value_type, .. } in &schema {
            let count = *[3, 30, 600].choose(&mut sampler.rng).unwrap();
            let values = std::iter::repeat_with(|| sampler.sample_value(value_type));
            let values = values.filter(|value| value_type.admits(value)).take(count).collect();
            sampler.values.push(values);
        }
        sampler
    }

    /// Announced attributes are NULL in the first half of the rows.
    pub fn sample_rows(&mut self, row_count: usize) -> RowBatch {
        let mut batch = RowBatch { row_count, ..RowBatch::default() };
        for ((id, attribute), values) in (0..).zip(&self.schema).zip(&self.values) {
            let sample = |row| match self.rng.random_bool(0.2) || (id > 8 && row < row_count / 2) {
                true => Value::Null,
                false => values.choose(&mut self.rng).unwrap().clone(),
            };
            let column = Column::from_values(&attribute.value_type, (0..row_count).map(sample));
            batch.columns.insert(AttributeId(id), column);
        }
        batch
    }

    pub fn sample_scan(&mut self) -> RowScan {
        let depth = self.rng.random_range(0..4);
        let filter = self.sample_filter(depth);
        let create_grouping = |attribute| RowGrouping { attribute, partition: Partition::Week };
        let mut groups: Vec<_> =
            self.sample_attributes(&[0, 1, 1, 2, 8]).into_iter().map(create_grouping).collect();
        groups
            .iter_mut()
            .for_each(|group| group.partition = self.sample_partition(group.attribute));
        let mut measures = self.sample_attributes(&[0, 3, 16]);
        measures.retain(|id| self.schema[id.index()].value_type.numeric_scale().is_some());
        measures.truncate(4);
        RowScan { filter, groups, measures, patients: None }
    }

    pub fn sample_set(&mut self, attribute: AttributeId) -> ValueSet {
        let boundaries = self.sample_boundaries(attribute);
        let create_range = |ends: &[Value]| ValueSet::range(ends[0].clone(), ends.get(1).cloned());
        ValueSet::union_all(&boundaries.chunks(2).map(create_range).collect::<Vec<_>>())
    }

    /// Returns a value that `value_type` may or may not admit.
    fn sample_value(&mut self, value_type: &ValueType) -> Value {
        let rng = &mut self.rng;
        match value_type.domain() {
            Domain::Integers { min, max } => {
                let inner = rng.random_range(min..=max);
                (*[min - 1, min, max, max + 1, inner, inner, inner, inner].choose(rng).unwrap())
                    .into()
            }
            Domain::Enumerated(values) => Value::Text(values.choose(rng).unwrap().clone()),
            Domain::Texts { max_length } => {
                let stem_length = if rng.random() { 0 } else { rng.random_range(0..=max_length) };
                let mut text = [" ", "A", "~"].choose(rng).unwrap().repeat(stem_length.into());
                for _ in 0..rng.random_range(0..5) {
                    text.push(if rng.random() {
                        *CHARACTERS.choose(rng).unwrap()
                    } else {
                        rng.random_range('.'..='Z')
                    });
                }
                text.as_str().into()
            }
        }
    }

    fn sample_attributes(&mut self, counts: &[usize]) -> Vec<AttributeId> {
        let count = *counts.choose(&mut self.rng).unwrap();
        let mut ids =
            (0..self.schema.len() as u32).map(AttributeId).choose_multiple(&mut self.rng, count);
        ids.sort();
        ids
    }

    fn sample_boundaries(&mut self, attribute: AttributeId) -> Vec<Value> {
        let value_type = self.schema[attribute.index()].value_type.clone();
        let mut boundaries = Vec::new();
        for _ in 0..self.rng.random_range(0..6) {
            let value = self.values[attribute.index()].choose(&mut self.rng).unwrap().clone();
            let extremes = [Value::Null, Value::MIN_NON_NULL, i64::MAX.into(), "".into()];
            match self.rng.random_range(0..4) {
                0 => boundaries.push(extremes.choose(&mut self.rng).unwrap().clone()),
                1 => boundaries.push(self.sample_value(&value_type)),
                2 => boundaries.push(value),
                _ => boundaries.extend(value.successor().into_iter().chain([value])),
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
            return Predicate::In(attribute, self.sample_set(attribute));
        }
        let mut operands = Vec::new();
        for _ in 0..*[0, 1, 2, 2, 2, 3, 8].choose(&mut self.rng).unwrap() {
            let depth = self.rng.random_range(0..depth);
            operands.push(self.sample_filter(depth));
        }
        if self.rng.random() { Predicate::And(operands) } else { Predicate::Or(operands) }
    }

    fn sample_partition(&mut self, attribute: AttributeId) -> Partition {
        let boundaries = self.sample_boundaries(attribute);
        let classes = (0..=boundaries.len())
            .map(|_| self.rng.random_range(0..=boundaries.len() as u32))
            .collect();
        let width = self.rng.random_range(2..100);
        let prefix = Level::Prefix(self.rng.random_range(1..5));
        let levels = [
            Level::Exact,
            prefix,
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
