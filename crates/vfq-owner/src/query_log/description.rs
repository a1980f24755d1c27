//! Describes a logged request for people. An owner receives no SQL, only the cells to prove.

use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use super::LoggedQuery;

impl LoggedQuery {
    /// Returns text such as `view 4: count where year(service_date) = 2025 by sex`.
    pub fn describe_request(&self) -> String {
        let Some(scan) = &self.scan else { return "malformed".to_owned() };
        let details =
            self.describe_scan().unwrap_or_else(|| "unknown view or invalid scan".to_owned());
        format!("view {}: {details}", scan.view)
    }

    fn describe_scan(&self) -> Option<String> {
        let (scan, view) = (self.scan.as_ref()?, self.view.as_ref()?);
        let get_raw_key =
            |id| Some(Key { attribute: view.attributes.get(&id)?, level: Level::Exact });
        let get_dimension_key = |index: u8| {
            let dimension = view.definition.dimensions.get(usize::from(index))?;
            Some(Key { level: dimension.level, ..get_raw_key(dimension.attribute)? })
        };
        let mut text = "count".to_owned();
        for &measure in &view.definition.measures {
            text += &format!(", sum({})", get_raw_key(measure)?.format_name());
        }
        let mut conditions = vec![
            format_predicate(&view.definition.filter, &get_raw_key)?,
            format_predicate(&scan.filter, &get_dimension_key)?,
        ];
        conditions.retain(|condition| condition != "true");
        if !conditions.is_empty() {
            text += &format!(" where {}", conditions.join(" and "));
        }
        for (index, grouping) in scan.groups.iter().enumerate() {
            text += if index == 0 { " by " } else { ", " };
            text += &Key { level: grouping.level, ..get_dimension_key(grouping.dimension)? }
                .format_name();
        }
        Some(text)
    }
}

/// An attribute at a level.
struct Key<'a> {
    attribute: &'a Attribute,
    level: Level,
}

impl Key<'_> {
    fn format_name(&self) -> String {
        let Attribute { name, value_type, .. } = self.attribute;
        match self.level {
            Level::Exact => name.clone(),
            Level::Prefix(length) => format!("left({name}, {length})"),
            Level::Year => format!("year({name})"),
            Level::Quarter => format!("quarter({name})"),
            Level::Month => format!("month({name})"),
            Level::Bucket(width) => {
                format!("bucket({name}, {})", value_type.format_value(&width.into()))
            }
        }
    }

    /// Text comes from an analyst, so control characters are escaped.
    fn format_value(&self, value: &Value) -> String {
        let value_type = &self.attribute.value_type;
        match (value, self.level) {
            (Value::Text(text), _) => format!("'{}'", text.escape_debug()),
            (Value::Integer(key), Level::Year) => key.to_string(),
            (Value::Integer(key), Level::Quarter) => format!("{}-Q{}", key / 4, key % 4 + 1),
            (Value::Integer(key), Level::Month) => format!("{}-{:02}", key / 12, key % 12 + 1),
            (Value::Integer(key), Level::Bucket(width)) => {
                value_type.format_value(&key.saturating_mul(width).into())
            }
            _ => value_type.format_value(value),
        }
    }

    fn format_set(&self, set: &ValueSet) -> String {
        let name = self.format_name();
        let mut terms =
            Vec::from_iter(set.contains(&Value::Null).then(|| format!("{name} is null")));
        for (start, end) in set.intersection(&ValueSet::non_null()).ranges() {
            let lower_bound = (*start != Value::MIN_NON_NULL).then(|| self.format_value(start));
            terms.push(match (lower_bound, end.map(|end| self.format_value(end))) {
                (Some(value), Some(_)) if start.successor().as_ref() == end => {
                    format!("{name} = {value}")
                }
                (Some(start), Some(end)) => format!("{start} <= {name} < {end}"),
                (Some(start), None) => format!("{name} >= {start}"),
                (None, Some(end)) => format!("{name} < {end}"),
                (None, None) => format!("{name} is not null"),
            });
        }
        join_terms(terms, " or ", "false")
    }
}

fn format_predicate<'a, C: Copy>(
    predicate: &Predicate<C>,
    get_key: &impl Fn(C) -> Option<Key<'a>>,
) -> Option<String> {
    let (operands, separator, identity) = match predicate {
        Predicate::In(column, set) => return Some(get_key(*column)?.format_set(set)),
        Predicate::And(operands) => (operands, " and ", "true"),
        Predicate::Or(operands) => (operands, " or ", "false"),
    };
    let terms = operands.iter().map(|operand| format_predicate(operand, get_key));
    Some(join_terms(terms.collect::<Option<_>>()?, separator, identity))
}

fn join_terms(mut terms: Vec<String>, separator: &str, identity: &str) -> String {
    match terms.len() {
        0 | 1 => terms.pop().unwrap_or_else(|| identity.to_owned()),
        _ => format!("({})", terms.join(separator)),
    }
}
