//! Filters and groups every row for one statement.
//!
//! A subexpression that reads one column is interpreted once for each distinct value, which makes
//! a scan of billions of rows affordable.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, bail};
use indexmap::IndexSet;
use rustc_hash::FxHashMap;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::schema::{Attribute, ValueType, find_attribute};
use vfq_core::value::Value;
use vfq_rows::{Column, RowBatch};

use super::OwnerRows;
use super::expression::{Datum, Expression, Operator};
use super::groups::{Groups, Total};
use super::select::Select;

// Indexes into `ColumnFunction::results`. In this order AND is the minimum and OR the maximum.
const FALSE: u32 = 0;
const NULL: u32 = 1;
const TRUE: u32 = 2;
/// Marks an entry of a lookup table that has not been computed.
const UNKNOWN: u32 = u32::MAX;

pub(super) struct GroupScan<'a> {
    /// The operands of the filter's outermost ANDs.
    conjuncts: Vec<Condition<'a>>,
    keys: Vec<ColumnFunction<'a>>,
    arguments: Vec<ColumnFunction<'a>>,
    attributes: BTreeSet<AttributeId>,
    /// A trie with one level for each of `keys`. The first node is its root.
    groups: Vec<GroupNode>,
}

/// The rows whose leading keys are equal.
#[derive(Default)]
struct GroupNode {
    key: Vec<Datum>,
    /// For each result of the next key, the index of its node.
    children: Vec<u32>,
    /// `None` unless the node has rows and a value for every key.
    totals: Option<Vec<Total>>,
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
    /// Maps a stored integer to an index into `results`.
    integer_results: FxHashMap<i64, u32>,
    /// The same for a text.
    text_results: FxHashMap<Value, u32>,
    /// The latest batch's dictionary.
    dictionary: Arc<[Value]>,
    /// For each entry of `dictionary`, an index into `results`.
    entry_results: Vec<u32>,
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
        let expressions =
            [&select.filter].into_iter().chain(&select.groups).chain(&select.arguments);
        let columns = expressions.flat_map(Expression::list_columns);
        let conjuncts = list_conjuncts(&select.filter).into_iter();
        Ok(Self {
            conjuncts: conjuncts
                .map(|conjunct| Condition::new(conjunct, schema))
                .collect::<Result<_, _>>()?,
            keys: memoize_all(&select.groups)?,
            arguments: memoize_all(&select.arguments)?,
            attributes: columns.filter_map(|name| find_attribute(schema, name)).collect(),
            groups: vec![GroupNode::default()],
        })
    }

    /// Returns the attributes that the statement reads.
    pub fn list_attributes(&self) -> BTreeSet<AttributeId> {
        self.attributes.clone()
    }

    pub fn add_rows(&mut self, owner: &OwnerRows, batch: &RowBatch) -> anyhow::Result<()> {
        let mut row_indexes: Vec<_> = (0..batch.row_count).collect();
        for conjunct in &mut self.conjuncts {
            let truth_values =
                conjunct.evaluate(Selection { owner, batch, row_indexes: &row_indexes })?;
            // Unlike `Vec::retain`, this loop has no branch that depends on the data.
            let mut retained_count = 0;
            for (position, truth_value) in truth_values.into_iter().enumerate() {
                row_indexes[retained_count] = row_indexes[position];
                retained_count += usize::from(truth_value == TRUE);
            }
            row_indexes.truncate(retained_count);
        }
        let selection = Selection { owner, batch, row_indexes: &row_indexes };
        let evaluate_all = |functions: &mut [ColumnFunction]| -> anyhow::Result<Vec<_>> {
            functions.iter_mut().map(|function| function.evaluate(selection)).collect()
        };
        let (keys, arguments) = (evaluate_all(&mut self.keys)?, evaluate_all(&mut self.arguments)?);

        for position in 0..row_indexes.len() {
            let node_index = self.find_group(keys.iter().map(|column| column[position] as usize));
            let create_totals = || vec![Total::default(); arguments.len()];
            let totals = self.groups[node_index].totals.get_or_insert_with(create_totals);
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

    /// Returns the groups of the rows since the last call.
    pub fn take_groups(&mut self) -> Groups {
        let nodes = std::mem::replace(&mut self.groups, vec![GroupNode::default()]);
        nodes.into_iter().filter_map(|node| Some((node.key, node.totals?))).collect()
    }

    /// Returns the index of the node whose keys have `results`, which is created if it is missing.
    fn find_group(&mut self, results: impl Iterator<Item = usize>) -> usize {
        results.zip(&self.keys).fold(0, |parent_index, (result, function)| {
            let node_count = self.groups.len();
            let GroupNode { key, children, .. } = &mut self.groups[parent_index];
            if let Some(&child) = children.get(result).filter(|&&child| child != UNKNOWN) {
                return child as usize;
            }
            children.resize(function.results.len(), UNKNOWN);
            children[result] = node_count as u32;
            let key = key.iter().chain([&function.results[result]]).cloned().collect();
            self.groups.push(GroupNode { key, ..GroupNode::default() });
            node_count
        })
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
        let mut truth_values = vec![identity; selection.row_indexes.len()];
        for operand in operands {
            for (truth_value, operand) in truth_values.iter_mut().zip(operand.evaluate(selection)?)
            {
                *truth_value = match operator {
                    Operator::And => operand.min(*truth_value),
                    Operator::Or => operand.max(*truth_value),
                    _ => TRUE.saturating_sub(operand),
                };
            }
        }
        Ok(truth_values)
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
            integer_results: FxHashMap::default(),
            text_results: FxHashMap::default(),
            dictionary: Arc::default(),
            entry_results: Vec::new(),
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
            let constant =
                read_owner_column(self.column_name, owner.id, &owner.kind, &owner.region)
                    .unwrap_or(Datum::Null);
            return Ok(vec![self.interpret(constant)?; row_indexes.len()]);
        };
        let mut results = vec![UNKNOWN; row_indexes.len()];
        match column {
            Column::Integers(integers) => {
                for (result, &row_index) in results.iter_mut().zip(row_indexes) {
                    *result = *self.integer_results.get(&integers[row_index]).unwrap_or(&UNKNOWN);
                    if *result == UNKNOWN {
                        *result = self
                            .interpret(convert_value(value_type, &column.get_value(row_index))?)?;
                        self.integer_results.insert(integers[row_index], *result);
                    }
                }
            }
            Column::Texts { dictionary, indexes } => {
                if !Arc::ptr_eq(dictionary, &self.dictionary) {
                    (self.dictionary, self.entry_results) =
                        (dictionary.clone(), vec![UNKNOWN; dictionary.len()]);
                }
                for (result, &row_index) in results.iter_mut().zip(row_indexes) {
                    let entry_index = indexes[row_index] as usize;
                    *result = self.entry_results[entry_index];
                    if *result == UNKNOWN {
                        *result = self.interpret_text(value_type, &dictionary[entry_index])?;
                        self.entry_results[entry_index] = *result;
                    }
                }
            }
        }
        Ok(results)
    }

    fn interpret_text(&mut self, value_type: &ValueType, text: &Value) -> anyhow::Result<u32> {
        if !self.text_results.contains_key(text) {
            let result = self.interpret(convert_value(value_type, text)?)?;
            self.text_results.insert(text.clone(), result);
        }
        Ok(self.text_results[text])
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

/// Returns the value of the column `name`, if it describes the owner.
pub(super) fn read_owner_column(
    name: &str,
    id: OwnerId,
    kind: &str,
    region: &str,
) -> Option<Datum> {
    match name {
        "owner_id" => Some(Datum::Number(id.0.into())),
        "owner_kind" => Some(Datum::Text(kind.into())),
        "owner_region" => Some(Datum::Text(region.into())),
        _ => None,
    }
}

/// Splits `filter` into conditions that must all be TRUE. One on a single column stays whole.
pub(super) fn list_conjuncts(filter: &Expression) -> Vec<&Expression> {
    match filter {
        Expression::Call(Operator::And, operands) if filter.list_columns().len() > 1 => {
            operands.iter().flat_map(list_conjuncts).collect()
        }
        _ => vec![filter],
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
