//! Fills the system catalogs, and defines the functions that tools call on them.

use std::collections::BTreeMap;

use regex_lite::Regex;
use rusqlite::config::DbConfig;
use rusqlite::functions::FunctionFlags;
use rusqlite::limits::Limit;
use rusqlite::types::Value;
use rusqlite::{Connection, Error, Result, params};
use vfq_core::schema::Attribute;
use vfq_plan::table::CellType;

use crate::postgres::results::{NUMERIC_PRECISION, encode_numeric_modifier};
use crate::postgres::types::{ScalarType, WireType};

/// The most instructions of SQLite's virtual machine in one query, which take about 50 ms.
const MAX_INSTRUCTIONS: i32 = 5_000_000;
/// The longest text in a query.
const MAX_TEXT_BYTES: i32 = 4_096;
/// The OIDs of `records`, which `schema.sql` repeats, and of the catalogs that describe it.
const TABLE_OIDS: [(&str, i64); 4] =
    [("records", 16_384), ("pg_attribute", 1_249), ("pg_class", 1_259), ("pg_namespace", 2_615)];

/// What the catalogs describe.
pub struct CatalogContent {
    /// The columns of `records`.
    pub attributes: Vec<Attribute>,
    /// The name and value of each setting of the connection.
    pub settings: BTreeMap<String, String>,
}

pub(super) fn create_database(
    CatalogContent { attributes, settings }: &CatalogContent,
) -> Result<Connection> {
    let mut database = Connection::open_in_memory()?;
    database.execute_batch(include_str!("schema.sql"))?;
    insert_types(&database)?;
    insert_columns(&database, attributes)?;
    for (name, value) in settings {
        database.execute("INSERT INTO pg_settings VALUES (?, ?)", [name, value])?;
    }
    define_functions(&database, attributes.iter().map(describe_attribute).collect())?;
    database.execute_batch("PRAGMA case_sensitive_like = ON; PRAGMA query_only = ON")?;
    // Otherwise the name of an unknown column in double quotes is a text.
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_TEXT_BYTES)?;
    database.progress_handler(MAX_INSTRUCTIONS, Some(|| true))?;
    Ok(database)
}

fn insert_types(database: &Connection) -> Result<()> {
    let sql = "INSERT INTO pg_type (oid, typname, typreceive, typarray) VALUES (?, ?, ?, ?)";
    for (array_type, array_oid) in WireType::list_types() {
        let WireType { scalar, is_array } = array_type;
        if is_array && WireType::from_oid(array_oid).is_some() {
            let name = WireType { scalar, is_array: false }.to_string();
            let is_separated = matches!(scalar, ScalarType::Date | ScalarType::Numeric);
            let receiver = format!("{name}{}recv", if is_separated { "_" } else { "" });
            database.execute(sql, params![scalar as u32, name, receiver, array_oid])?;
        }
    }
    Ok(())
}

fn insert_columns(database: &Connection, attributes: &[Attribute]) -> Result<()> {
    let mut insert_attribute = database
        .prepare("INSERT INTO pg_attribute (attname, atttypid, atttypmod) VALUES (?, ?, ?)")?;
    let mut insert_description =
        database.prepare("INSERT INTO pg_description (objsubid, description) VALUES (?, ?)")?;
    let mut insert_column = database.prepare(
        "INSERT INTO columns (column_name, data_type, udt_name, numeric_precision, numeric_scale) \
         VALUES (?, ?, ?, ?, ?)",
    )?;
    for (number, attribute) in (1..).zip(attributes) {
        let cell_type = CellType::from(&attribute.value_type);
        let scalar = ScalarType::from(cell_type);
        let scale = if let CellType::Decimal { scale } = cell_type { Some(scale) } else { None };
        let modifier = scale.map_or(-1, encode_numeric_modifier);
        insert_attribute.execute(params![attribute.name, scalar as u32, modifier])?;
        insert_description.execute(params![number, describe_attribute(attribute)])?;
        insert_column.execute(params![
            attribute.name,
            format_type(scalar as u32, -1),
            WireType { scalar, is_array: false }.to_string(),
            scale.map(|_| NUMERIC_PRECISION),
            scale
        ])?;
    }
    Ok(())
}

fn define_functions(database: &Connection, descriptions: Vec<String>) -> Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC;
    for (names, value) in [
        ("pg_table_is_visible pg_type_is_visible has_table_privilege", Value::Integer(1)),
        ("has_schema_privilege has_column_privilege", Value::Integer(1)),
        ("pg_is_other_temp_schema pg_my_temp_schema", Value::Integer(0)),
        ("pg_get_userbyid", Value::Text("vfq".to_owned())),
        ("pg_encoding_to_char", Value::Text("UTF8".to_owned())),
        // There are no defaults, privileges or options, and the rows are elsewhere.
        ("pg_get_expr array_to_string obj_description pg_table_size pg_size_pretty", Value::Null),
    ] {
        for name in names.split(' ') {
            let value = value.clone();
            database.create_scalar_function(name, -1, flags, move |_| Ok(value.clone()))?;
        }
    }
    database.create_scalar_function("format_type", 2, flags, |call| {
        let modifier = call.get::<Option<i32>>(1)?.unwrap_or(-1);
        Ok(call.get::<Option<u32>>(0)?.map(|oid| format_type(oid, modifier)))
    })?;
    database.create_scalar_function("col_description", 2, flags, move |call| {
        let index = (call.get::<u32>(1)? as usize).wrapping_sub(1);
        Ok(descriptions.get(index).cloned())
    })?;
    database.create_scalar_function("to_regclass", 1, flags, |call| {
        let Value::Text(text) = call.get(0)? else { return call.get::<Value>(0) };
        let name = text.rsplit('.').next().unwrap_or_default().trim_matches('"');
        let oid = TABLE_OIDS.iter().find(|(other, _)| *other == name).map(|&(_, oid)| oid);
        Ok(oid.or(text.parse().ok()).into())
    })?;
    database.create_scalar_function("regexp", 2, flags, |call| {
        let [pattern, text] = [call.get::<Option<String>>(0)?, call.get(1)?];
        let Some((pattern, text)) = pattern.zip(text) else { return Ok(None) };
        let regex = Regex::new(&pattern).map_err(|error| Error::UserFunctionError(error.into()))?;
        Ok(Some(regex.is_match(&text)))
    })
}

fn describe_attribute(attribute: &Attribute) -> String {
    match attribute.unit.as_str() {
        "" => attribute.value_type.to_string(),
        unit => format!("{} ({unit})", attribute.value_type),
    }
}

fn format_type(oid: u32, modifier: i32) -> String {
    let Some(wire_type) = WireType::from_oid(oid) else { return "???".to_owned() };
    match wire_type.scalar {
        ScalarType::Bool => "boolean".to_owned(),
        ScalarType::Int8 => "bigint".to_owned(),
        ScalarType::Numeric if modifier >= 0 => {
            format!("numeric({NUMERIC_PRECISION},{})", (modifier - 4) & 0xffff)
        }
        _ => wire_type.to_string(),
    }
}
