//! The JSON form of answers and refusals.

use std::collections::BTreeMap;

use serde::Serialize;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signable;
use vfq_core::query::Term;
use vfq_core::table::{Cell, ResultTable};
use vfq_verify::answer::{AnswerSummary, StatementSummary};

use crate::{Answer, AnswerStats, Basis, Coverage, CoverageScope, QueryError};

/// One statement's answer or refusal. `docs/querying.md` describes the fields.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the fields are the documented JSON members")]
pub struct Report {
    pub sql: String,
    pub min_coverage: f64,
    pub coverage_scope: CoverageScope,
    pub basis: Basis,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub columns: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<Vec<Vec<Cell>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub masking: Option<Masking>,
    pub checkpoint: CheckpointReport,
    pub coverage: Coverage,
    pub coverage_by_region: BTreeMap<String, Coverage>,
    pub coverage_by_kind: BTreeMap<String, Coverage>,
    pub max_excluded_count: u64,
    pub predating_rows: BTreeMap<String, u64>,
    pub included: Vec<IncludedOwner>,
    pub excluded: Vec<ExcludedOwner>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub discredited: Option<Vec<DiscreditedOwner>>,
    pub stats: StatsReport,
}

/// The cells that [`Answer::build_reports`] has replaced by NULL.
#[derive(Debug, Clone, Serialize)]
pub struct Masking {
    /// The fewest records that a visible cell summarizes, unless it summarizes none.
    pub min_cell_count: u64,
    /// The row index and the column index of each masked cell.
    pub cells: Vec<(usize, usize)>,
}

#[derive(Debug, Clone, Serialize)]
pub struct CheckpointReport {
    pub size: u64,
    pub root: String,
    pub timestamp_ms: u64,
}

#[derive(Debug, Clone, Serialize)]
pub struct IncludedOwner {
    pub owner_id: OwnerId,
    pub version: u64,
    pub root: Hash,
    pub row_count: u64,
}

#[derive(Debug, Clone, Serialize)]
pub struct ExcludedOwner {
    pub owner_id: OwnerId,
    pub reason: String,
    pub reason_verified: bool,
    pub row_count: u64,
}

/// An included owner that a later fraud proof discredits.
#[derive(Debug, Clone, Serialize)]
pub struct DiscreditedOwner {
    /// The owner.
    pub owner_id: OwnerId,
    /// The log index of the fraud proof.
    pub log_index: u64,
}

#[derive(Debug, Clone, Serialize)]
pub struct StatsReport {
    pub answer_bytes: u64,
    pub verify_ms: f64,
    pub latency_ms: f64,
}

impl Answer {
    /// Returns one report for each statement. With `min_cell_count`, every count, sum and average
    /// over at least one but fewer than that many records is masked.
    pub fn build_reports(&self, min_cell_count: Option<u64>) -> Vec<Report> {
        let mut reports = build_reports(self.summary(), &self.stats);
        for (report, table) in reports.iter_mut().zip(self.tables()) {
            let mut rows: Vec<_> = table.rows.iter().map(|row| row.cells.clone()).collect();
            report.masking = min_cell_count.map(|count| find_small_cells(table, count));
            for &(row, column) in report.masking.iter().flat_map(|masking| &masking.cells) {
                rows[row][column] = Cell::Null;
            }
            report.columns = Some(table.columns.iter().map(|column| column.name.clone()).collect());
            report.rows = Some(rows);
        }
        reports
    }
}

impl QueryError {
    /// Returns the reports of a refusal for coverage, which have no `columns` and no `rows`.
    pub fn build_refusal_reports(&self) -> Option<Vec<Report>> {
        let Self::Refused { summary, stats } = self else { return None };
        Some(build_reports(summary, stats))
    }
}

fn build_reports(summary: &AnswerSummary, stats: &AnswerStats) -> Vec<Report> {
    summary.statements.iter().map(|statement| build_report(summary, statement, stats)).collect()
}

fn build_report(
    summary: &AnswerSummary,
    statement: &StatementSummary,
    stats: &AnswerStats,
) -> Report {
    let (state, owners) = (&summary.state, &statement.owners);
    let included = summary.list_included_roots(statement).map(|root| IncludedOwner {
        owner_id: root.owner,
        version: root.version,
        root: root.compute_digest(state.network()),
        row_count: root.row_count,
    });
    let excluded = owners.excluded.iter().map(|exclusion| ExcludedOwner {
        owner_id: exclusion.owner,
        reason: exclusion.reason.to_string(),
        reason_verified: exclusion.reason.is_verified(),
        row_count: exclusion.row_count,
    });
    let announced = statement.attributes.iter().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
    let predating_rows = announced.map(|&id| {
        let name = state.catalog().attributes()[id.index()].name.clone();
        (name, owners.count_predating_rows(state, id))
    });
    Report {
        sql: statement.statement.sql.clone(),
        min_coverage: summary.policy.min_coverage,
        coverage_scope: summary.policy.scope,
        basis: statement.basis,
        columns: None,
        rows: None,
        masking: None,
        checkpoint: CheckpointReport {
            size: state.checkpoint().size(),
            root: state.checkpoint().body().format_root(),
            timestamp_ms: state.seal().timestamp_ms,
        },
        coverage: owners.coverage,
        coverage_by_region: owners.compute_coverage_by(state, |owner| &owner.region),
        coverage_by_kind: owners.compute_coverage_by(state, |owner| &owner.kind),
        max_excluded_count: owners.count_excluded_rows(),
        predating_rows: predating_rows.collect(),
        included: included.collect(),
        excluded: excluded.collect(),
        discredited: None,
        stats: StatsReport {
            answer_bytes: stats.answer_bytes,
            verify_ms: stats.verify_cpu_time.as_micros() as f64 / 1e3,
            latency_ms: stats.latency.as_micros() as f64 / 1e3,
        },
    }
}

fn find_small_cells(table: &ResultTable, min_cell_count: u64) -> Masking {
    let mut cells = Vec::new();
    for (row_index, row) in table.rows.iter().enumerate() {
        for (column_index, column) in table.columns.iter().enumerate() {
            let is_aggregate = !matches!(column.term, Term::Key(_) | Term::Constant { .. });
            if is_aggregate && (1..min_cell_count).contains(&row.record_counts[column_index]) {
                cells.push((row_index, column_index));
            }
        }
    }
    Masking { min_cell_count, cells }
}
