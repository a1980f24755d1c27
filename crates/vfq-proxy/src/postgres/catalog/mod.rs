//! Answers queries of the system catalogs, with which tools list the table and its columns.
//!
//! Each query runs on its own SQLite database in memory, which holds the schema and no result.

mod array_types;
mod database;
mod empty_catalogs;
mod literals;
mod syntax;
mod translation;
mod workers;

use std::ops::ControlFlow;

use rusqlite::Connection;
use rusqlite::types::ValueRef;
use sqlparser::ast::{Query, Statement, visit_relations};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use vfq_plan::table::{Cell, CellType};

pub(super) use self::array_types::list_array_types;
pub(super) use self::database::CatalogContent;
use self::syntax::get_base_name;
use self::translation::{infer_output_types, translate_query};
pub(super) use self::workers::CatalogWorkers;
use super::error::PostgresError;
use super::results::{Column, ResultSet};

/// The most tokens of a query, apart from white space. Those of tools have under 1,000.
pub(super) const MAX_QUERY_TOKENS: usize = 2_000;
/// The most rows of a result.
const MAX_ROWS: usize = 10_000;
/// The most memory of a result.
const MAX_RESULT_BYTES: usize = 4 << 20;

/// A query that reads only system catalogs.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct CatalogQuery(String);

impl CatalogQuery {
    /// Returns `None` if `sql` is no query, or names the table `records`.
    pub fn parse(sql: &str) -> Option<Self> {
        let search =
            visit_relations(&parse_query(sql)?, |name| match get_base_name(name).as_str() {
                "records" => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            });
        search.is_continue().then(|| Self(sql.to_owned()))
    }

    /// Runs the query, whose placeholders are NULL. Without `reads_rows`, it only finds the columns.
    pub async fn run_query(
        &self,
        workers: &CatalogWorkers,
        content: CatalogContent,
        reads_rows: bool,
    ) -> Result<ResultSet, PostgresError> {
        let query = self.clone();
        workers.run_operation(content, move |database| query.read_rows(database, reads_rows)).await
    }

    fn read_rows(&self, database: &Connection, reads_rows: bool) -> rusqlite::Result<ResultSet> {
        let mut query = parse_query(&self.0).expect("`parse` has accepted the text");
        translate_query(&mut query);
        let mut statement = database.prepare(&query.to_string())?;
        let mut inferred_types = infer_output_types(&query).into_iter();
        let columns = Vec::from_iter(statement.columns().map(|column| {
            let cell_type = match (inferred_types.next().flatten(), column.decl_type()) {
                (Some(cell_type), _) => cell_type,
                (_, Some("INTEGER")) => CellType::Integer,
                (_, Some("BOOLEAN")) => CellType::Boolean,
                _ => CellType::Text,
            };
            Column::new(column.name(), cell_type)
        }));
        let rows = statement.raw_query().mapped(|row| {
            let cells = columns.iter().enumerate().map(|(index, column)| {
                Ok(match (row.get_ref(index)?, column.cell_type) {
                    (ValueRef::Null, _) => Cell::Null,
                    (_, CellType::Boolean) => Cell::Boolean(row.get(index)?),
                    (_, CellType::Integer) => Cell::Integer(row.get::<_, i64>(index)?.into()),
                    (ValueRef::Integer(integer), _) => Cell::text(integer),
                    (ValueRef::Real(number), _) => Cell::text(number),
                    _ => Cell::text(row.get::<_, String>(index)?),
                })
            });
            cells.collect()
        });
        let (mut result_rows, mut byte_count) = (Vec::new(), 0);
        for row in rows.take(if reads_rows { usize::MAX } else { 0 }) {
            let row: Vec<Cell> = row?;
            byte_count += size_of_val(&row[..]);
            byte_count += row.iter().map(|cell| cell.to_string().len()).sum::<usize>();
            result_rows.push(row);
            if result_rows.len() > MAX_ROWS || byte_count > MAX_RESULT_BYTES {
                let reason =
                    format!("the result has over {MAX_ROWS} rows or {MAX_RESULT_BYTES} bytes");
                return Err(rusqlite::Error::UserFunctionError(reason.into()));
            }
        }
        Ok(ResultSet { columns, rows: result_rows })
    }
}

fn parse_query(sql: &str) -> Option<Box<Query>> {
    match Parser::parse_sql(&PostgreSqlDialect {}, sql).ok()?.pop()? {
        Statement::Query(query) => Some(query),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;

    use super::*;

    fn fetch_rows(sql: &str) -> Result<Vec<String>, PostgresError> {
        let content =
            CatalogContent { attributes: build_base_schema(), settings: Default::default() };
        let (query, workers) = (CatalogQuery::parse(sql).unwrap(), CatalogWorkers::default());
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let result = runtime.block_on(query.run_query(&workers, content, true))?;
        let format_row =
            |row: &Vec<Cell>| Vec::from_iter(row.iter().map(Cell::to_string)).join(",");
        Ok(result.rows.iter().map(format_row).collect())
    }

    #[test]
    fn applies_every_condition() {
        for (condition, expected_count) in [
            ("relname OPERATOR(pg_catalog.~) '^(records)$' COLLATE pg_catalog.default", 1),
            ("relname ~ '^REC'", 0),
            ("relname ~* '^REC' AND relname !~ 'x'", 1),
            ("relname LIKE 'REC%'", 0),
            ("relname ILIKE 'REC%'", 1),
            ("relname LIKE 'record\\_'", 0),
            ("relname = E'it\\'s'", 0),
            ("relkind = ANY (ARRAY['r'::VARCHAR, 'p'::VARCHAR])", 1),
            ("oid = 'public.records'::regclass AND oid = '16384'", 1),
            ("oid = 'pg_class'::pg_catalog.regclass", 0),
            ("EXISTS (SELECT 1 FROM pg_index i WHERE i.indrelid = ANY (i.indkey))", 0),
            ("(SELECT count(i.indkey) = 0 AND max(indkey) IS NULL FROM pg_index i)", 1),
            ("EXISTS (SELECT * FROM (SELECT (SELECT count(*)) FROM pg_index) i)", 0),
            ("EXISTS (SELECT * FROM (SELECT count(*) FROM pg_index) i)", 1),
            ("0 = (SELECT count(*) FROM pg_class JOIN pg_policy p ON p.polroles = '{0}')", 1),
        ] {
            let rows = fetch_rows(&format!("SELECT relname FROM pg_class WHERE {condition}"));
            assert_eq!(rows.unwrap().len(), expected_count, "{condition}");
        }
    }

    #[test]
    fn catalog_literal_matches_its_rows() {
        for (condition, expected_count) in [
            ("relhasindex = 'f' AND 'FALSE' = relhasrules AND relispartition <> 't'", 1),
            ("relhasindex = 't' OR relhasindex IN ('true', 'on') OR relhasindex >= 'yes'", 0),
            ("relhasindex = ANY (ARRAY['t', 'f']) AND relhasindex = 'off'::boolean", 1),
            ("CASE relhasindex WHEN 'f' THEN true ELSE false END", 1),
            ("relkind = 'f' OR relkind IN ('f', 't')", 0),
            ("relnamespace = 'public'::regnamespace", 1),
            ("relnamespace = 'pg_catalog'::regnamespace", 0),
            ("relnamespace::regnamespace::text = 'public' AND oid::regclass::text = 'records'", 1),
            ("1082 = 'DATE'::regtype AND 20 = 'bigint'::pg_catalog.regtype", 1),
        ] {
            let rows = fetch_rows(&format!("SELECT relname FROM pg_class WHERE {condition}"));
            assert_eq!(rows.unwrap().len(), expected_count, "{condition}");
        }
        let sql = "SELECT atttypid::regtype FROM pg_attribute WHERE attname = 'service_date'";
        assert_eq!(fetch_rows(sql).unwrap(), ["date"]);
        let list_columns = |condition: &str| {
            fetch_rows(&format!("SELECT attname FROM pg_attribute WHERE {condition}")).unwrap()
        };
        for (condition, equivalent) in [
            ("atttypid = 'date'::regtype", "atttypid = 1082"),
            ("attrelid = 'records'::regclass AND attisdropped = 'f'", "attrelid = 16384"),
        ] {
            assert!(list_columns(condition).contains(&"service_date".into()), "{condition}");
            assert_eq!(list_columns(condition), list_columns(equivalent));
        }
    }

    #[test]
    fn sorts_null_as_the_greatest_value() {
        for (direction, expected) in [("", "pg_catalog"), ("DESC", "public")] {
            let sql =
                format!("SELECT nspname FROM pg_namespace ORDER BY nullif(oid, 2200) {direction}");
            assert_eq!(fetch_rows(&sql).unwrap()[0], expected);
        }
    }

    #[test]
    fn refuses_what_it_cannot_answer() {
        for (sql, expected) in [
            ("SELECT 1 FROM pg_class WHERE relowner = 'vfq'::regrole", "to_regrole"),
            ("SELECT * FROM pg_stat_activity", "no such table: pg_stat_activity"),
            ("SELECT \"relfoo\" FROM pg_class", "no such column"),
            ("SELECT zeroblob(1 << 29) FROM pg_class", "too big"),
            (
                "WITH RECURSIVE t(n) AS (SELECT oid FROM pg_class UNION ALL SELECT n FROM t) \
                 SELECT count(*) FROM t",
                "5000000 instructions",
            ),
            ("SELECT 1 FROM pg_type a, pg_type b, pg_type c, pg_type d", "over 10000 rows"),
            ("SELECT printf('%4000s', 1) FROM pg_type a, pg_type b, pg_type c", "4194304 bytes"),
            ("SELECT oid / (oid - 16384) FROM pg_class", "division by zero"),
            ("SELECT relname ~ '(a{1,100}){1,1000}b' FROM pg_class", "size limit"),
        ] {
            let message = fetch_rows(sql).unwrap_err().message;
            assert!(message.contains(expected), "{sql}: {message}");
        }
        let deepest_sql = format!("SELECT 1{} FROM pg_class", "::a".repeat(MAX_QUERY_TOKENS / 2));
        assert!(fetch_rows(&deepest_sql).is_err());
        for sql in ["SELECT COUNT(*) FROM pg_class, public.records", "DELETE FROM pg_class"] {
            assert_eq!(CatalogQuery::parse(sql), None, "{sql}");
        }
    }
}
