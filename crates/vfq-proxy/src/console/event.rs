//! What the console's page receives about a query. `console/api.js` declares the same types.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::Serialize;
use vfq_client::{Assurance, Coverage, Progress, QueryError};
use vfq_core::hash::hash_value;
use vfq_plan::query::{Formula, Operation, Query, Term};
use vfq_plan::table::Cell;
use vfq_report::{
    CheckpointReport, ExcludedOwner, PinReport, Report, ReportTable, build_refusal_reports,
    escape_for_terminal,
};

use super::failure::ErrorView;

/// The most rows of one result that the page receives. The CSV has all of them.
const MAX_DISPLAYED_ROWS: usize = 5_000;

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(super) enum Event {
    Progress { message: String, fraction: f64 },
    Outcome(Outcome),
}

/// An answer, an error, or both: a refusal has statements, and a discredited answer an error.
#[derive(Default, Serialize)]
pub(super) struct Outcome {
    pub answer_id: Option<String>,
    /// The masking that `statements` have.
    pub min_cell_count: Option<u64>,
    /// Whether the answer is Committed, and can become Certified.
    pub can_finalize: bool,
    pub statements: Vec<StatementView>,
    pub error: Option<ErrorView>,
    pub note: Option<String>,
}

/// How far a statement's result can be trusted. The page and the charts show `label` as it is.
#[derive(Serialize)]
pub(super) struct Status {
    pub label: String,
    /// The CSS class of the label: `success`, `warning` or `danger`.
    severity: &'static str,
}

#[derive(Serialize)]
pub(super) struct StatementView {
    sql: String,
    digest: String,
    status: Status,
    checkpoint: CheckpointReport,
    pin: Option<PinReport>,
    coverage: Coverage,
    min_coverage: f64,
    included_count: u64,
    owner_count: u64,
    excluded: Vec<ExcludedOwner>,
    summary: Vec<(&'static str, String)>,
    warnings: Vec<String>,
    latency_ms: f64,
    table: Option<TableView>,
    /// The Committed result, if certification has changed it.
    committed_table: Option<TableView>,
}

/// Cells are strings, because a JavaScript number cannot hold every sum exactly.
#[derive(Serialize)]
struct TableView {
    columns: Vec<ColumnView>,
    rows: Vec<Vec<CellView>>,
    row_count: usize,
    /// The indexes of those `rows` that are only their owner's own claim.
    claimed_rows: Vec<usize>,
}

#[derive(Serialize)]
struct ColumnView {
    name: String,
    #[serde(rename = "type")]
    type_name: &'static str,
    is_key: bool,
    /// Whether the column is a number that depends on an aggregate, which a chart can show.
    is_measure: bool,
}

#[derive(Serialize)]
#[serde(untagged)]
enum CellView {
    Null,
    Value(String),
    Masked { masked: bool },
}

impl Event {
    pub fn to_line(&self) -> Bytes {
        let mut line = serde_json::to_vec(self).expect("an event has only string keys");
        line.push(b'\n');
        line.into()
    }
}

impl From<Progress> for Event {
    fn from(progress: Progress) -> Self {
        Self::Progress { message: progress.to_string(), fraction: progress.compute_fraction() }
    }
}

impl From<ErrorView> for Outcome {
    fn from(error: ErrorView) -> Self {
        Self { error: Some(error), ..Self::default() }
    }
}

impl From<&QueryError> for Outcome {
    fn from(error: &QueryError) -> Self {
        // A refusal is not retained, so a later mask could not apply to it: mask every count.
        let reports = build_refusal_reports(error, Some(u64::MAX)).unwrap_or_default();
        Self {
            statements: reports
                .iter()
                .map(|report| StatementView::new(report, None, None))
                .collect(),
            ..ErrorView::from(error).into()
        }
    }
}

impl From<&Report> for Status {
    fn from(report: &Report) -> Self {
        let is_discredited = report.discredited.as_ref().is_some_and(|owners| !owners.is_empty());
        let (label, severity) = match report.assurance {
            _ if report.table.is_none() => ("Refused", "warning"),
            _ if is_discredited => ("Discredited", "danger"),
            Assurance::Committed => (report.get_assurance_label(), "warning"),
            Assurance::Certified | Assurance::Proved => (report.get_assurance_label(), "success"),
        };
        let pin = report.pin.as_ref().map(|pin| format!(" · historical, at pin {}", pin.name));
        Self { label: format!("{label}{}", pin.unwrap_or_default()), severity }
    }
}

impl StatementView {
    /// Text is escaped as for a terminal, because bidirectional overrides also work on a page. A
    /// refusal has no `query`.
    pub fn new(
        report: &Report,
        query: Option<&Query>,
        committed_table: Option<&ReportTable>,
    ) -> Self {
        let excluded = report.excluded.iter().map(|owner| ExcludedOwner {
            kind: escape_for_terminal(&owner.kind),
            region: escape_for_terminal(&owner.region),
            ..owner.clone()
        });
        let summary = report.list_summary_lines().into_iter();
        let sql_lines =
            report.sql.lines().map(|line| escape_for_terminal(&line.replace('\t', " ")));
        let convert_table = |table: Option<&ReportTable>| Some(TableView::new(table?, query?));
        Self {
            digest: compute_statement_digest(&report.sql),
            sql: sql_lines.collect::<Vec<_>>().join("\n"),
            status: report.into(),
            checkpoint: report.checkpoint.clone(),
            pin: report.pin.clone(),
            coverage: report.coverage,
            min_coverage: report.min_coverage,
            included_count: report.coverage.included.owner_count,
            owner_count: report.coverage.in_scope.owner_count,
            excluded: excluded.collect(),
            summary: summary.map(|(label, text)| (label, escape_for_terminal(&text))).collect(),
            warnings: report.warnings.iter().map(|text| escape_for_terminal(text)).collect(),
            latency_ms: report.stats.latency_ms,
            table: convert_table(report.table.as_ref()),
            committed_table: convert_table(committed_table),
        }
    }
}

impl TableView {
    fn new(table: &ReportTable, query: &Query) -> Self {
        // The operands of a formula precede it.
        let mut aggregate_terms = BTreeSet::new();
        let reads_aggregate =
            |term: Term, terms: &BTreeSet<Term>| term.is_aggregate() || terms.contains(&term);
        for (index, Formula { operation, .. }) in query.formulas.iter().enumerate() {
            let mut operands = operation.list_operands().into_iter();
            if matches!(
                operation,
                Operation::Filter { .. }
                    | Operation::OrderStatistic { .. }
                    | Operation::Dispersion { .. }
            ) || operands.any(|operand| reads_aggregate(operand, &aggregate_terms))
            {
                aggregate_terms.insert(Term::Formula(index));
            }
        }
        let columns = table.columns.iter().map(|column| ColumnView {
            name: escape_for_terminal(&column.name),
            type_name: column.cell_type.name(),
            is_key: matches!(column.term, Term::Key(_)),
            is_measure: column.cell_type.is_number()
                && reads_aggregate(column.term, &aggregate_terms),
        });
        let convert_cell = |cell: &Cell| match cell {
            Cell::Null => CellView::Null,
            Cell::Text(text) => CellView::Value(escape_for_terminal(text)),
            other => CellView::Value(other.to_string()),
        };
        let displayed = table.rows.iter().take(MAX_DISPLAYED_ROWS);
        let mut rows: Vec<Vec<_>> =
            displayed.map(|row| row.iter().map(convert_cell).collect()).collect();
        for &(row, column) in
            table.masked_cells().iter().filter(|(row, _)| *row < MAX_DISPLAYED_ROWS)
        {
            rows[row][column] = CellView::Masked { masked: true };
        }
        let claimed_rows = table.claimed_rows.iter().copied();
        let claimed_rows = claimed_rows.take_while(|&index| index < rows.len()).collect();
        Self { columns: columns.collect(), rows, row_count: table.rows.len(), claimed_rows }
    }
}

/// Returns the 8 hexadecimal digits that identify `sql` in the names of files and in charts.
pub(super) fn compute_statement_digest(sql: &str) -> String {
    hex::encode(&hash_value("vfq/console-statement/v1", sql).0[..4])
}
