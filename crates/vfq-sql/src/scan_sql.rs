//! Describes scans as the statements whose results they are.

use vfq_catalog::disclosure::to_row_scan;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    Classes, Partition, PatientAggregate, PatientSubquery, RowGrouping, RowScan, Window,
};
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, ViewDefinition};

/// Returns the statement whose result is the view. Every attribute must be in `schema`.
pub fn describe_view(definition: &ViewDefinition, schema: &[Attribute]) -> String {
    describe_scan(&to_row_scan(definition), schema)
}

/// Returns the statement whose result is the cells of `scan`, which must be valid for `schema`.
pub fn describe_scan(scan: &RowScan, schema: &[Attribute]) -> String {
    let mut outputs = Vec::from_iter(scan.groups.iter().map(|key| describe_grouping(key, schema)));
    let (mut sql, mut conditions) = (String::new(), describe_conjuncts(&scan.filter, schema));
    let mut sums =
        Vec::from_iter(scan.measures.iter().map(|id| format!("SUM({})", schema[id.index()].name)));
    let mut tables = "records".to_owned();
    if let Some(patients) = &scan.patients {
        sums = vec!["COUNT(DISTINCT patient_id)".into()];
        let mut columns = patients.build_subquery_schema(schema);
        (1..)
            .zip(&mut columns)
            .for_each(|(number, column)| column.name = format!("value_{number}"));
        outputs.extend(patients.groups.iter().map(|key| describe_grouping(key, &columns)));
        conditions.extend(patients.window.map(describe_window));
        conditions.extend(describe_conjuncts(&patients.cohort, &columns));
        if let Some(filter) = &patients.index_filter {
            let filter = describe_filter(filter, schema);
            sql = format!(
                "WITH index_dates AS (SELECT patient_id, MIN(service_date) FILTER (WHERE {filter}) AS index_date FROM records GROUP BY patient_id) "
            );
            tables += " JOIN index_dates USING (patient_id)";
        }
        let values = patients.subqueries.iter().zip(&columns);
        let values = Vec::from_iter(values.map(|(subquery, column)| {
            format!("{} AS {}", describe_subquery(subquery, schema), column.name)
        }));
        if values.is_empty() {
            conditions.push("patient_id IS NOT NULL".into());
        } else {
            tables += &format!(
                " JOIN (SELECT patient_id, {} FROM {tables} GROUP BY patient_id) AS patients USING (patient_id)",
                values.join(", ")
            );
        }
    }
    sql += &format!(
        "SELECT {} FROM {tables}",
        [outputs, vec!["COUNT(*)".into()], sums].concat().join(", ")
    );
    if !conditions.is_empty() {
        sql += &format!(" WHERE {}", conditions.join(" AND "));
    }
    if scan.count_groupings() > 0 {
        sql += " GROUP BY ALL";
    }
    sql
}

fn describe_subquery(
    PatientSubquery { filter, window, aggregate }: &PatientSubquery,
    schema: &[Attribute],
) -> String {
    let conditions =
        describe_conjuncts(filter, schema).into_iter().chain(window.map(describe_window));
    let filter =
        format!("FILTER (WHERE {})", join_conditions(conditions.collect(), " AND ", "TRUE"));
    match *aggregate {
        PatientAggregate::Count => format!("COUNT(*) {filter}"),
        PatientAggregate::CountDistinct(id) => {
            format!("COUNT(DISTINCT {}) {filter}", schema[id.index()].name)
        }
        PatientAggregate::Sum(id) => {
            let Attribute { name, value_type, .. } = &schema[id.index()];
            let factor = 10u64.pow(value_type.numeric_scale().unwrap_or(0).into());
            format!("COALESCE(SUM({name}) {filter}, 0) * {factor}")
        }
    }
}

fn describe_window(Window { first_day, last_day }: Window) -> String {
    format!("service_date - index_date BETWEEN {first_day} AND {last_day}")
}

fn describe_conjuncts(filter: &Predicate<AttributeId>, schema: &[Attribute]) -> Vec<String> {
    filter.conjuncts().iter().map(|condition| describe_filter(condition, schema)).collect()
}

fn describe_grouping(
    RowGrouping { attribute: id, partition }: &RowGrouping,
    schema: &[Attribute],
) -> String {
    let attribute = &schema[id.index()];
    match partition {
        Partition::Level(level) => describe_dimension(Dimension::new(*id, *level), schema),
        Partition::Week => format!("DATE_TRUNC('week', {})", attribute.name),
        Partition::SundayWeek => format!("DATE_TRUNC('week', {} + 1)::DATE - 1", attribute.name),
        Partition::Classes(Classes { boundaries, classes }) => {
            let starts = [&Value::Null].into_iter().chain(boundaries);
            let cases = starts.zip(classes).enumerate().map(|(index, (start, class))| {
                let range = ValueSet::range(start.clone(), boundaries.get(index).cloned());
                format!("WHEN {} THEN {class} ", describe_set(attribute, &range))
            });
            format!("CASE {}END", String::from_iter(cases))
        }
    }
}

fn describe_dimension(dimension: Dimension, schema: &[Attribute]) -> String {
    let Attribute { name, value_type, .. } = &schema[dimension.attribute.index()];
    match dimension.level {
        Level::Exact => name.clone(),
        Level::Prefix(length) => format!("LEFT({name}, {length})"),
        Level::Year => format!("DATE_TRUNC('year', {name})"),
        Level::Quarter => format!("DATE_TRUNC('quarter', {name})"),
        Level::Month => format!("DATE_TRUNC('month', {name})"),
        Level::Bucket(width) => {
            format!("FLOOR({name} / {0}) * {0}", value_type.format_value(&width.into()))
        }
        Level::Logarithmic(start) => {
            format!("LOG_BUCKET({name}, {})", value_type.format_value(&start.into()))
        }
    }
}

fn describe_filter(filter: &Predicate<AttributeId>, schema: &[Attribute]) -> String {
    let describe_all =
        |operands: &[_]| operands.iter().map(|operand| describe_filter(operand, schema)).collect();
    match filter {
        Predicate::In(id, set) => describe_set(&schema[id.index()], set),
        Predicate::And(operands) => join_conditions(describe_all(operands), " AND ", "TRUE"),
        Predicate::Or(operands) => join_conditions(describe_all(operands), " OR ", "FALSE"),
    }
}

fn describe_set(Attribute { name, value_type, .. }: &Attribute, set: &ValueSet) -> String {
    let format_literal = |value: &Value| match value_type.format_value(value) {
        text if value_type.is_text() || *value_type == ValueType::Date => {
            format!("'{}'", text.trim_end_matches('\0').replace('\'', "''"))
        }
        number => number,
    };
    // A text boundary that ends in NUL is the successor of the text before it.
    let format_bound = |value: &Value, [at, after]: [&str; 2]| {
        let operator =
            if value.as_text().is_some_and(|text| text.ends_with('\0')) { after } else { at };
        format!("{name} {operator} {}", format_literal(value))
    };
    let (mut alternatives, mut members) = (Vec::new(), Vec::new());
    if set.contains(&Value::Null) {
        alternatives.push(format!("{name} IS NULL"));
    }
    if let Domain::Enumerated(values) = value_type.domain() {
        members.extend(values.into_iter().map(Value::Text).filter(|value| set.contains(value)));
    } else {
        for (start, end) in set.intersection(&ValueSet::non_null()).ranges() {
            if end == start.successor().as_ref() {
                members.push(start.clone());
                continue;
            }
            let lower = (*start != Value::MIN_NON_NULL).then(|| format_bound(start, [">=", ">"]));
            let bounds = lower.into_iter().chain(end.map(|end| format_bound(end, ["<", "<="])));
            alternatives.push(join_conditions(
                bounds.collect(),
                " AND ",
                &format!("{name} IS NOT NULL"),
            ));
        }
    }
    if !members.is_empty() {
        let literals: Vec<_> = members.iter().map(format_literal).collect();
        alternatives.push(format!("{name} IN ({})", literals.join(", ")));
    }
    join_conditions(alternatives, " OR ", "FALSE")
}

fn join_conditions(conditions: Vec<String>, separator: &str, identity: &str) -> String {
    match conditions.as_slice() {
        [] => identity.to_owned(),
        [condition] => condition.clone(),
        _ => format!("({})", conditions.join(separator)),
    }
}
