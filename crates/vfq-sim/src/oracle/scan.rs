//! Filters and groups every row for one statement.
//!
//! A subexpression that reads one column is interpreted once for each distinct value, which makes
//! a scan of billions of rows affordable.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail};
use indexmap::IndexSet;
use rust_decimal::Decimal;
use rustc_hash::FxHashMap;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{Column, RowBatch};
use vfq_core::schema::{Attribute, ValueType, find_attribute};
use vfq_core::value::Value;

use super::OwnerRows;
use super::expression::{Datum, Expression, Operator};
use super::select::Select;

// Indexes into `ColumnFunction::results`. In this order AND is the minimum and OR the maximum.
const FALSE: u32 = 0;
const NULL: u32 = 1;
const TRUE: u32 = 2;

/// For each group key, the total of each aggregate argument.
pub(super) type Groups = BTreeMap<Vec<Datum>, Vec<Total>>;

/// The count and the sum of the non-NULL values of one aggregate argument.
#[derive(Clone, Copy, Default)]
pub(super) struct Total {
    pub count: u64,
    pub sum: Decimal,
}

pub(super) struct GroupScan<'a> {
    filter: Condition<'a>,
    keys: Vec<ColumnFunction<'a>>,
    arguments: Vec<ColumnFunction<'a>>,
    totals: FxHashMap<Vec<u32>, Vec<Total>>,
}

enum Condition<'a> {
    Leaf(Box<ColumnFunction<'a>>),
    Connective(Operator, Vec<Condition<'a>>),
}

/// A memoized expression of at most one column.
struct ColumnFunction<'a> {
    expression: &'a Expression,
    column_name: &'a str,
    attribute: Option<(AttributeId, &'a ValueType)>,
    results: IndexSet<Datum>,
    /// Maps a stored integer, or an index into `texts`, to an index into `results`.
    cache: FxHashMap<i64, u32>,
    texts: IndexSet<Value>,
    /// The latest batch's dictionary.
    dictionary: Arc<[Value]>,
    /// For each entry of `dictionary`, its index into `texts`.
    text_keys: Vec<i64>,
}

/// The rows of a batch to evaluate.
#[derive(Clone, Copy)]
struct Selection<'a> {
    owner: &'a OwnerRows,
    batch: &'a RowBatch,
    row_indexes: &'a [usize],
}

impl<'a> GroupScan<'a> {
    pub fn new(select: &'a Select, schema: &'a [Attribute]) -> anyhow::Result<Self> {
        let memoize_all = |expressions: &'a [Expression]| -> anyhow::Result<_> {
            expressions.iter().map(|expression| ColumnFunction::new(expression, schema)).collect()
        };
        Ok(Self {
            filter: Condition::new(&select.filter, schema)?,
            keys: memoize_all(&select.groups)?,
            arguments: memoize_all(&select.arguments)?,
            totals: FxHashMap::default(),
        })
    }

    pub fn add_rows(&mut self, owner: &OwnerRows, batch: &RowBatch) -> anyhow::Result<()> {
        let mut row_indexes: Vec<_> = (0..batch.row_count).collect();
        let verdicts =
            self.filter.evaluate(Selection { owner, batch, row_indexes: &row_indexes })?;
        row_indexes.retain(|&index| verdicts[index] == TRUE);
        let selection = Selection { owner, batch, row_indexes: &row_indexes };
        let evaluate_all = |functions: &mut [ColumnFunction]| -> anyhow::Result<Vec<_>> {
            functions.iter_mut().map(|function| function.evaluate(selection)).collect()
        };
        let (keys, arguments) = (evaluate_all(&mut self.keys)?, evaluate_all(&mut self.arguments)?);

        let mut key = Vec::new();
        for position in 0..row_indexes.len() {
            key.clear();
            key.extend(keys.iter().map(|column| column[position]));
            let totals = match self.totals.get_mut(&key) {
                Some(totals) => totals,
                None => self
                    .totals
                    .entry(key.clone())
                    .or_insert(vec![Total::default(); arguments.len()]),
            };
            for ((total, function), column) in
                totals.iter_mut().zip(&self.arguments).zip(&arguments)
            {
                total.count += u64::from(column[position] != NULL);
                if let Datum::Number(number) = function.results[column[position] as usize] {
                    total.sum += number;
                }
            }
        }
        Ok(())
    }

    pub fn merge_into(self, groups: &mut Groups) {
        for (key, totals) in self.totals {
            let key = key
                .iter()
                .zip(&self.keys)
                .map(|(&index, function)| function.results[index as usize].clone());
            let merged =
                groups.entry(key.collect()).or_insert(vec![Total::default(); totals.len()]);
            for (merged, total) in merged.iter_mut().zip(totals) {
                merged.count += total.count;
                merged.sum += total.sum;
            }
        }
    }
}

impl<'a> Condition<'a> {
    fn new(expression: &'a Expression, schema: &'a [Attribute]) -> anyhow::Result<Self> {
        Ok(match expression {
            Expression::Call(
                operator @ (Operator::And | Operator::Or | Operator::Not),
                operands,
            ) if expression.list_columns().len() > 1 => {
                let operands = operands.iter().map(|operand| Self::new(operand, schema));
                Self::Connective(*operator, operands.collect::<Result<_, _>>()?)
            }
            _ => Self::Leaf(Box::new(ColumnFunction::new(expression, schema)?)),
        })
    }

    /// Returns `FALSE`, `NULL` or `TRUE` for each selected row.
    fn evaluate(&mut self, selection: Selection) -> anyhow::Result<Vec<u32>> {
        let (operator, operands) = match self {
            Self::Leaf(function) => return function.evaluate(selection),
            Self::Connective(operator, operands) => (*operator, operands),
        };
        let identity = if operator == Operator::And { TRUE } else { FALSE };
        let mut verdicts = vec![identity; selection.row_indexes.len()];
        for operand in operands {
            for (verdict, operand) in verdicts.iter_mut().zip(operand.evaluate(selection)?) {
                *verdict = match operator {
                    Operator::And => operand.min(*verdict),
                    Operator::Or => operand.max(*verdict),
                    _ => TRUE.saturating_sub(operand),
                };
            }
        }
        Ok(verdicts)
    }
}

impl<'a> ColumnFunction<'a> {
    fn new(expression: &'a Expression, schema: &'a [Attribute]) -> anyhow::Result<Self> {
        let columns = expression.list_columns();
        if columns.len() > 1 {
            bail!("the row scan does not support one operator on the columns {columns:?}");
        }
        let column_name = columns.first().copied().unwrap_or_default();
        Ok(Self {
            expression,
            column_name,
            attribute: find_attribute(schema, column_name)
                .map(|id| (id, &schema[id.index()].value_type)),
            results: [Datum::Boolean(false), Datum::Null, Datum::Boolean(true)].into(),
            cache: FxHashMap::default(),
            texts: IndexSet::new(),
            dictionary: Arc::default(),
            text_keys: Vec::new(),
        })
    }

    /// Returns an index into `results` for each selected row.
    fn evaluate(
        &mut self,
        Selection { owner, batch, row_indexes }: Selection,
    ) -> anyhow::Result<Vec<u32>> {
        let column =
            self.attribute.and_then(|(id, value_type)| Some((batch.columns.get(&id)?, value_type)));
        let Some((column, value_type)) = column else {
            let constant = match self.column_name {
                "owner_id" => Datum::Number(owner.id.0.into()),
                "owner_kind" => Datum::Text(owner.kind.clone()),
                "owner_region" => Datum::Text(owner.region.clone()),
                _ => Datum::Null,
            };
            return Ok(vec![self.interpret(constant)?; row_indexes.len()]);
        };
        if let Column::Texts { dictionary, .. } = column
            && !Arc::ptr_eq(dictionary, &self.dictionary)
        {
            self.replace_dictionary(dictionary);
        }
        let mut results = Vec::with_capacity(row_indexes.len());
        for &row_index in row_indexes {
            let cache_key = match column {
                Column::Integers(integers) => integers[row_index],
                Column::Texts { indexes, .. } => self.text_keys[indexes[row_index] as usize],
            };
            results.push(match self.cache.get(&cache_key) {
                Some(&result) => result,
                None => {
                    let result =
                        self.interpret(convert_value(value_type, &column.get_value(row_index))?)?;
                    self.cache.insert(cache_key, result);
                    result
                }
            });
        }
        Ok(results)
    }

    fn replace_dictionary(&mut self, dictionary: &Arc<[Value]>) {
        let keys = dictionary.iter().map(|text| self.texts.insert_full(text.clone()).0 as i64);
        self.text_keys = keys.collect();
        self.dictionary = dictionary.clone();
    }

    fn interpret(&mut self, input: Datum) -> anyhow::Result<u32> {
        let result = self
            .expression
            .evaluate(&|node| matches!(node, Expression::Column(_)).then(|| input.clone()));
        let result =
            result.with_context(|| format!("invalid operands in {:?}", self.expression))?;
        Ok(self.results.insert_full(result).0 as u32)
    }
}

/// Converts `value` through the text that an export holds.
fn convert_value(value_type: &ValueType, value: &Value) -> anyhow::Result<Datum> {
    let text = value_type.format_value(value);
    Ok(match value_type {
        _ if value.is_null() => Datum::Null,
        ValueType::Integer { .. } | ValueType::Decimal { .. } => Datum::Number(text.parse()?),
        ValueType::Boolean => Datum::Boolean(text.parse()?),
        _ => Datum::Text(text),
    })
}
