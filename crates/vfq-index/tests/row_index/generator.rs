//! Seeded rows and scans over every type of attribute.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, DRUG_CODE, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, CodeSystem, Domain, MAX_MAGNITUDE, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch};

pub struct Generator {
    pub rng: ChaCha8Rng,
    pub schema: Vec<Attribute>,
    /// For each attribute, NULL and the values that rows draw, the first of them most often.
    pub pools: Vec<Arc<[Value]>>,
    pub null_shares: Vec<f64>,
    /// The attributes that scans use.
    pub scanned_attributes: Vec<AttributeId>,
    /// The attributes that are NULL in each row without a drug.
    pub dispensing_attributes: Vec<AttributeId>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let schema = build_schema();
        let pools = schema.iter().map(|attribute| generate_pool(&mut rng, &attribute.value_type));
        let pools = pools.collect();
        let shares = [0.0, 0.0, 0.0, 0.02, 0.02, 0.6, 0.997, 1.0];
        let null_shares = schema.iter().map(|_| *shares.choose(&mut rng).unwrap()).collect();
        let indexes = (0..schema.len()).chain(0..BASE_ATTRIBUTE_COUNT).chain([0, 0, 0, 1, 1, 2]);
        let scanned_attributes = indexes.map(|index| AttributeId(index as _)).collect();
        Self {
            rng,
            schema,
            pools,
            null_shares,
            scanned_attributes,
            dispensing_attributes: Vec::new(),
        }
    }

    /// Makes rows draw `values` for `attribute`, and NULL with the probability `null_share`.
    pub fn set_values(
        &mut self,
        attribute: AttributeId,
        null_share: f64,
        values: impl IntoIterator<Item = impl Into<Value>>,
    ) {
        let values = values.into_iter().map(Into::into);
        self.pools[attribute.index()] = [Value::Null].into_iter().chain(values).collect();
        self.null_shares[attribute.index()] = null_share;
    }

    /// Generates rows with the base attributes and most of the others.
    pub fn generate_rows(&mut self, row_count: usize) -> RowBatch {
        let mut batch = RowBatch { row_count, ..RowBatch::default() };
        for (index, Attribute { value_type, .. }) in self.schema.iter().enumerate() {
            let (rng, pool, null_share) =
                (&mut self.rng, &self.pools[index], self.null_shares[index]);
            if index >= BASE_ATTRIBUTE_COUNT && rng.random_bool(0.2) {
                continue;
            }
            let needs_drug = self.dispensing_attributes.contains(&AttributeId(index as _));
            let lacks_drug = |row| needs_drug && batch.get_value(DRUG_CODE, row).is_null();
            let indexes =
                (0..row_count).map(|row| match rng.random_bool(null_share) || lacks_drug(row) {
                    true => 0,
                    false => 1 + (rng.random::<f64>().powi(3) * (pool.len() - 1) as f64) as u32,
                });
            let column = match value_type.is_text() {
                true => Column::Texts { dictionary: pool.clone(), indexes: indexes.collect() },
                false => Column::from_values(
                    value_type,
                    indexes.map(|index| pool[index as usize].clone()),
                ),
            };
            batch.columns.insert(AttributeId(index as _), column);
        }
        batch.validate(&self.schema).unwrap();
        batch
    }

    pub fn generate_scan(&mut self) -> RowScan {
        let depth = self.choose(&[0, 0, 0, 1, 3]);
        let conjuncts =
            Vec::from_iter((0..self.choose(&[0, 1, 2, 2, 3])).map(|_| self.generate_filter(depth)));
        let filter =
            if self.rng.random() { Predicate::and(conjuncts) } else { Predicate::And(conjuncts) };
        let attributes = self.choose_attributes(&[0, 1, 1, 1, 2, 2, 3, 8]).into_iter();
        let groups = attributes.map(|attribute| RowGrouping {
            attribute,
            partition: self.generate_partition(attribute),
        });
        let groups = groups.collect();
        let mut measures = self.choose_attributes(&[0, 0, 4, 20]);
        measures.retain(|id| self.schema[id.index()].value_type.numeric_scale().is_some());
        measures.drain(..measures.len().saturating_sub(4));
        RowScan { filter, groups, measures, patients: None }
    }

    fn generate_filter(&mut self, depth: usize) -> Predicate<AttributeId> {
        if depth == 0 || self.rng.random_bool(0.2) {
            let attribute = *self.scanned_attributes.choose(&mut self.rng).unwrap();
            let boundaries = self.generate_boundaries(attribute);
            let ranges = boundaries
                .chunks(2)
                .map(|ends| ValueSet::range(ends[0].clone(), ends.get(1).cloned()));
            return Predicate::In(attribute, ValueSet::union_all(&Vec::from_iter(ranges)));
        }
        let operand_count = self.choose(&[0, 1, 2, 2, 2, 2, 3, 3]);
        let operands = (0..operand_count).map(|_| self.generate_filter(depth - 1)).collect();
        if self.rng.random_bool(0.3) { Predicate::And(operands) } else { Predicate::Or(operands) }
    }

    fn generate_partition(&mut self, attribute: AttributeId) -> Partition {
        loop {
            let width =
                self.choose(&[1, 2, 7, 10, 500, 99_991, 1 << 30, (1 << 30) + 1, MAX_MAGNITUDE]);
            let partition = match self.rng.random_range(0..9) {
                0 => Partition::Level(Level::Prefix(self.choose(&[1, 2, 3, 5, 7, 8, 9]))),
                1 => Partition::Level(Level::Bucket(width)),
                2 => Partition::Level(Level::Logarithmic(width)),
                3 if width % 2 == 0 => Partition::Week,
                3 => Partition::SundayWeek,
                4 => {
                    let boundaries = self.generate_boundaries(attribute);
                    let classes = 0..=boundaries.len() as u32;
                    let classes = classes.clone().map(|_| self.rng.random_range(classes.clone()));
                    Partition::Classes(Classes { classes: classes.collect(), boundaries })
                }
                _ => Partition::Level(self.choose(&[
                    Level::Exact,
                    Level::Month,
                    Level::Quarter,
                    Level::Year,
                ])),
            };
            if partition.is_valid_for(&self.schema[attribute.index()].value_type) {
                return partition;
            }
        }
    }

    /// Returns ascending values that rows have, their neighbors, and values of the wrong type.
    fn generate_boundaries(&mut self, attribute: AttributeId) -> Vec<Value> {
        let pool = self.pools[attribute.index()].clone();
        let boundaries = (0..self.choose(&[1, 1, 2, 2, 3, 4, 20, 300])).map(|_| {
            let value = self.choose(&pool);
            match (self.rng.random_range(0..12), &value) {
                (0, _) => Value::Null,
                (1, _) => {
                    self.choose(&[Value::MIN_NON_NULL, i64::MAX.into(), "".into(), "~".into()])
                }
                (2..5, _) => value.successor().unwrap(),
                (5, Value::Text(text)) => text[..text.floor_char_boundary(2)].into(),
                (6, Value::Text(text)) => {
                    Value::Text(text.clone() + self.choose(&["\0A", "0000000A"]))
                }
                _ => value,
            }
        });
        std::collections::BTreeSet::from_iter(boundaries).into_iter().collect()
    }

    /// Returns up to one of `counts` ascending attributes.
    fn choose_attributes(&mut self, counts: &[usize]) -> Vec<AttributeId> {
        let count = self.choose(counts);
        let chosen = self.scanned_attributes.choose_multiple(&mut self.rng, count).copied();
        std::collections::BTreeSet::from_iter(chosen).into_iter().collect()
    }

    pub fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.rng).unwrap().clone()
    }
}

fn build_schema() -> Vec<Attribute> {
    let announced_types = [
        ValueType::Boolean,
        ValueType::Date,
        ValueType::Category { values: None },
        ValueType::Category {
            values: Some((0..256).map(|index| format!("{index:03}").into()).collect()),
        },
        ValueType::Code { system: CodeSystem::Plain, max_length: 12 },
        ValueType::Integer { min: -MAX_MAGNITUDE, max: MAX_MAGNITUDE },
        ValueType::Decimal { min: MAX_MAGNITUDE - (1 << 30) + 1, max: MAX_MAGNITUDE, scale: 3 },
    ];
    let announced = announced_types.map(|value_type| Attribute::new("announced", value_type));
    build_base_schema().into_iter().chain(announced).collect()
}

fn generate_pool(rng: &mut ChaCha8Rng, value_type: &ValueType) -> Arc<[Value]> {
    let size = *[1, 3, 20, 20, 300, 2_000].choose(rng).unwrap();
    let values: Vec<Value> = match value_type.domain() {
        Domain::Enumerated(values) => {
            values.choose_multiple(rng, size).cloned().map(Value::Text).collect()
        }
        Domain::Integers { min, max } => {
            let length = (max - min).min(1 << rng.random_range(0..(max - min).ilog2() + 8));
            let start = rng.random_range(min..=max - length);
            let offsets = (0..size).map(|_| rng.random_range(0..=length)).chain([0, length]);
            offsets.map(|offset| (start + offset).into()).collect()
        }
        Domain::Texts { max_length } => {
            let max_length = *[3, 8, max_length].choose(rng).unwrap();
            let generate_text = || {
                let characters = (0..rng.random_range(1..=max_length)).map(|index| match index {
                    3 => '.',
                    _ => *['A', 'B', 'Z', '0', '1', '9', ' ', '~', 'É'].choose(rng).unwrap(),
                });
                Value::Text(characters.collect())
            };
            let texts = std::iter::repeat_with(generate_text);
            texts.filter(|text| value_type.admits(text)).take(size).collect()
        }
    };
    [Value::Null].into_iter().chain(values).collect()
}
