//! Fills the system catalogs, and defines the functions that tools call on them.

use std::collections::BTreeMap;

use regex_lite::RegexBuilder;
use rusqlite::config::DbConfig;
use rusqlite::functions::FunctionFlags;
use rusqlite::limits::Limit;
use rusqlite::types::Value;
use rusqlite::{Connection, Error, Result, params};
use vfq_core::schema::Attribute;
use vfq_plan::table::CellType;

use crate::postgres::results::{NUMERIC_PRECISION, encode_numeric_modifier};
use crate::postgres::settings::parse_flag;
use crate::postgres::types::{ScalarType, WireType};

/// The most memory of all queries that run at once. One of a tool needs under 1 MiB.
pub(super) const MAX_HEAP_BYTES: usize = 32 << 20;
/// The most instructions to which a query compiles. SQLite can only be interrupted at a jump.
pub(super) const MAX_PROGRAM_INSTRUCTIONS: i32 = 25_000;
/// The most memory of a compiled regular expression. The time of a match is proportional to it.
const MAX_REGEX_BYTES: usize = 32 << 10;
/// The longest pattern of `LIKE`.
const MAX_PATTERN_BYTES: i32 = 256;
/// The longest text in a query.
const MAX_TEXT_BYTES: i32 = 4_096;
/// The OIDs of `records`, which `schema.sql` repeats, and of the catalogs that describe it.
const TABLE_OIDS: [(&str, i64); 4] =
    [("records", 16_384), ("pg_attribute", 1_249), ("pg_class", 1_259), ("pg_namespace", 2_615)];
/// The OIDs of the schemas, which `schema.sql` repeats.
const NAMESPACE_OIDS: [(&str, i64); 2] = [("pg_catalog", 11), ("public", 2_200)];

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
    let database = Connection::open_in_memory()?;
    database.pragma_update(None, "hard_heap_limit", MAX_HEAP_BYTES as i64)?;
    // A sort must count toward that limit, instead of filling a disk.
    database.pragma_update(None, "temp_store", "MEMORY")?;
    database.execute_batch(include_str!("schema.sql"))?;
    insert_types(&database)?;
    insert_columns(&database, attributes)?;
    for (name, value) in settings {
        database.execute("INSERT INTO pg_settings VALUES (?, ?)", [name, value])?;
    }
    define_functions(&database, attributes.iter().map(describe_attribute).collect())?;
    let settings = settings.clone();
    database.create_scalar_function(
        "current_setting",
        1,
        FunctionFlags::default(),
        move |call| {
            let Some(name) = call.get::<Option<String>>(0)? else { return Ok(None) };
            let value = settings.get(&name.to_ascii_lowercase()).cloned();
            value
                .map(Some)
                .ok_or_else(|| Error::UserFunctionError(format!("unknown setting {name}").into()))
        },
    )?;
    database.execute_batch("PRAGMA case_sensitive_like = ON; PRAGMA query_only = ON")?;
    // Otherwise the name of an unknown column in double quotes is a text.
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_TEXT_BYTES)?;
    database.set_limit(Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_PATTERN_BYTES)?;
    database.set_limit(Limit::SQLITE_LIMIT_VDBE_OP, MAX_PROGRAM_INSTRUCTIONS)?;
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
        ("pg_get_constraintdef", Value::Null),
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
    let (tables, namespaces): (&[_], &[_]) = (&TABLE_OIDS, &NAMESPACE_OIDS);
    for (function, oids) in [("to_regclass", tables), ("to_regnamespace", namespaces)] {
        define_reference_cast(database, function, move |name| {
            oids.iter().find(|entry| entry.0 == name).map(|entry| entry.1)
        })?;
        database.create_scalar_function(&*format!("{function}_name"), 1, flags, move |call| {
            Ok(call.get::<Option<i64>>(0)?.map(|oid| {
                let name = oids.iter().find(|entry| entry.1 == oid);
                name.map_or(oid.to_string(), |entry| entry.0.to_owned())
            }))
        })?;
    }
    define_reference_cast(database, "to_regtype", find_type_oid)?;
    // Returns the first later argument that spells the boolean, or else a text on the right side of all.
    database.create_scalar_function("spell_boolean", -1, flags, |call| {
        let Value::Integer(number @ (0 | 1)) = call.get(0)? else { return call.get::<Value>(0) };
        let mut words = (1..call.len()).filter_map(|index| call.get::<String>(index).ok());
        let word = words.find(|word| parse_flag(word) == Some(number == 1));
        Ok(word.unwrap_or_else(|| if number == 1 { "~" } else { "" }.to_owned()).into())
    })?;
    // SQLite's quotient for a divisor of 0 is NULL.
    database.create_scalar_function("check_divisor", 1, flags, |call| match call.get(0)? {
        Value::Integer(0) | Value::Real(0.0) => {
            Err(Error::UserFunctionError("division by zero".into()))
        }
        divisor => Ok(divisor),
    })?;
    database.create_scalar_function("regexp", 2, flags, |call| {
        let [pattern, text] = [call.get::<Option<String>>(0)?, call.get(1)?];
        let Some((pattern, text)) = pattern.zip(text) else { return Ok(None) };
        let regex = RegexBuilder::new(&pattern).size_limit(MAX_REGEX_BYTES).build();
        let regex = regex.map_err(|error| Error::UserFunctionError(error.into()))?;
        Ok(Some(regex.is_match(&text)))
    })
}

/// Defines `function`, which returns the OID of a name, a number itself, or NULL.
fn define_reference_cast(
    database: &Connection,
    function: &str,
    find_oid: impl Fn(&str) -> Option<i64> + Send + 'static,
) -> Result<()> {
    database.create_scalar_function(function, 1, FunctionFlags::default(), move |call| {
        let Value::Text(text) = call.get(0)? else { return call.get::<Value>(0) };
        let name = text.rsplit('.').next().unwrap_or_default().trim();
        let name =
            if name.starts_with('"') { name.trim_matches('"').into() } else { name.to_lowercase() };
        Ok(find_oid(&name).or(text.parse().ok()).into())
    })
}

fn find_type_oid(name: &str) -> Option<i64> {
    let name = match name {
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "real" => "float4",
        "float" | "double precision" => "float8",
        "decimal" => "numeric",
        "character varying" => "varchar",
        _ => name,
    };
    let has_name = |&(wire_type, oid): &(WireType, u32)| {
        wire_type.to_string() == name || format_type(oid, -1) == name
    };
    WireType::list_types().find(has_name).map(|(_, oid)| oid.into())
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
