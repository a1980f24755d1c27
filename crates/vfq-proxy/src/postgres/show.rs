//! The results that the proxy gives without asking owners: settings, listings and the last answer.

use tokio::time::timeout;
use vfq_plan::table::CellType::{Boolean, Float, Integer, Text};
use vfq_plan::table::{Cell, CellType};
use vfq_report::Report;
use vfq_report::{
    IncludedOwners, Listing, list_attributes, list_owners, list_pins, list_table_columns,
};

use super::catalog::{CatalogContent, CatalogQuery, list_array_types};
use super::command::ShowTarget;
use super::connection::Connection;
use super::error::{PostgresError, SqlState};
use super::results::{Column, ResultSet};

type Columns = &'static [(&'static str, CellType)];

const SETTING_COLUMNS: Columns = &[("name", Text), ("setting", Text)];
const ANSWER_COLUMNS: Columns = &[
    ("refused", Boolean),
    ("checkpoint_size", Integer),
    ("checkpoint_root", Text),
    ("checkpoint_timestamp_ms", Integer),
    ("owner_coverage", Float),
    ("row_coverage", Float),
    ("min_coverage", Float),
    ("included_count", Integer),
    ("excluded_count", Integer),
    ("max_excluded_count", Integer),
    ("masked_cell_count", Integer),
    ("basis", Text),
    ("latency_ms", Float),
    ("sql", Text),
    ("assurance", Text),
    ("values_changed", Boolean),
    ("pin", Text),
    ("pin_size", Integer),
];

impl Connection<'_> {
    pub fn show_target(&self, target: &ShowTarget) -> Result<ResultSet, PostgresError> {
        let session = &self.server.backend.session;
        let name = match target {
            ShowTarget::Name(name) => name.as_str(),
            ShowTarget::ArrayTypes => return Ok(list_array_types().into()),
            ShowTarget::Constant { name, value } => return Ok(build_scalar(name, value.clone())),
        };
        Ok(match name {
            "vfq.attributes" => list_attributes(&session.state()).into(),
            "vfq.owners" => list_owners(&session.state()).into(),
            "vfq.pins" => list_pins(session.state().catalog()).into(),
            "vfq.answer" => self.list_by_statement(ANSWER_COLUMNS, summarize_report),
            // An empty listing would say that no owner was excluded.
            "vfq.excluded" | "vfq.included" if self.last_reports.is_empty() => {
                let message = format!(
                    "SHOW {name} must follow a query on the same connection, or a pipeline that \
                     was answered as one group"
                );
                return Err(PostgresError::new(SqlState::NoAnswer, message));
            }
            "vfq.excluded" => {
                self.list_by_statement(Report::EXCLUDED_COLUMNS, Report::list_excluded)
            }
            "vfq.included" => self
                .list_by_statement(IncludedOwners::COLUMNS, |report| report.included.to_listing()),
            _ if let Some(number) = name.strip_prefix("vfq.result_") => self.get_result(number)?,
            "all" => {
                let values = self.settings().list_values().into_iter();
                let rows = values.map(|(name, value)| vec![Cell::text(name), Cell::text(value)]);
                Listing { columns: SETTING_COLUMNS, rows: rows.collect() }.into()
            }
            _ => build_scalar(name, Cell::text(self.settings().get_value(name)?)),
        })
    }

    /// Runs `query` until `statement_timeout`. Without `reads_rows`, the result has only columns.
    pub async fn query_catalogs(
        &mut self,
        query: &CatalogQuery,
        reads_rows: bool,
    ) -> Result<ResultSet, PostgresError> {
        let columns = list_table_columns(&self.server.backend.session.state()).into_iter();
        let content = CatalogContent {
            attributes: columns.map(|(attribute, _)| attribute).collect(),
            settings: self.settings().list_values(),
        };
        let duration = self.settings().query.to_options()?.timeout;
        let result = query.run_query(&self.server.catalog_workers, content, reads_rows);
        self.wait_unless_canceled(timeout(duration, result)).await?.map_err(|_| {
            let message = format!("the query has exceeded the statement_timeout of {duration:?}");
            PostgresError::new(SqlState::Canceled, message)
        })?
    }

    /// Returns the result of the last answer's statement `number`, counted from 1. Drivers such as
    /// R's return only the last result of a query string.
    fn get_result(&self, number: &str) -> Result<ResultSet, PostgresError> {
        let find_result = || {
            let index = number.parse::<usize>().ok()?.checked_sub(1)?;
            Some((self.last_reports.get(index)?.table.as_ref()?, self.last_results.get(index)?))
        };
        let Some((table, result)) = find_result() else {
            let message = format!(
                "the connection's last query has no result {number:.80}: results are numbered from 1"
            );
            return Err(PostgresError::new(SqlState::NoAnswer, message));
        };
        let min_cell_count = table.masking.as_ref().map(|masking| masking.min_cell_count);
        if min_cell_count != self.settings().query.min_cell_count {
            let message = "vfq.min_cell_count has changed since the last query: run it again";
            return Err(PostgresError::new(SqlState::NoAnswer, message));
        }
        Ok(result.clone())
    }

    /// Concatenates a listing for each statement of the last answer, after the statement's number.
    fn list_by_statement(&self, columns: Columns, list_rows: fn(&Report) -> Listing) -> ResultSet {
        let mut result = ResultSet::from(Listing { columns, rows: Vec::new() });
        result.columns.insert(0, Column::new("statement", Integer));
        for (number, report) in (1..).zip(&self.last_reports) {
            let rows = list_rows(report).rows.into_iter();
            result.rows.extend(rows.map(|row| [vec![Cell::Integer(number)], row].concat()));
        }
        result
    }
}

fn build_scalar(name: &str, value: Cell) -> ResultSet {
    let cell_type = if matches!(value, Cell::Integer(_)) { Integer } else { Text };
    ResultSet { columns: vec![Column::new(name, cell_type)], rows: vec![vec![value]] }
}

fn summarize_report(report: &Report) -> Listing {
    let Report { checkpoint, coverage, table, .. } = report;
    let row = vec![
        Cell::Boolean(table.is_none()),
        Cell::Integer(checkpoint.size.into()),
        Cell::text(&checkpoint.root),
        Cell::Integer(checkpoint.timestamp_ms.into()),
        Cell::Float(coverage.owners),
        Cell::Float(coverage.rows),
        Cell::Float(report.min_coverage),
        Cell::Integer(coverage.included.owner_count.into()),
        Cell::Integer(report.excluded.len() as i128),
        Cell::Integer(report.max_excluded_count.into()),
        Cell::Integer(table.as_ref().map_or(0, |table| table.masked_cells().len() as i128)),
        Cell::text(serde_json::json!(report.basis).as_str().unwrap_or_default()),
        Cell::Float(report.stats.latency_ms),
        Cell::text(&report.sql),
        Cell::text(serde_json::json!(report.assurance).as_str().unwrap_or_default()),
        report.values_changed.map_or(Cell::Null, Cell::Boolean),
        report.pin.as_ref().map_or(Cell::Null, |pin| Cell::text(&pin.name)),
        report.pin.as_ref().map_or(Cell::Null, |pin| Cell::Integer(pin.size.into())),
    ];
    Listing { columns: ANSWER_COLUMNS, rows: vec![row] }
}
