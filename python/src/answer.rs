//! Verified answers and their reports. Each part becomes Python objects only when it is asked for.

use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::types::PyList;
use serde_json::json;
use vfq_client::{ErrorKind, verify_saved_answer};
use vfq_core::ids::OwnerId;
use vfq_files::read_toml;
use vfq_report::{ReportTable, build_reports, report_discredited_owners};

use crate::error::{convert_query_error, report_failure, report_usage_error};
use crate::executor::wait_for_future;
use crate::session::Session;
use crate::values::convert_rows;

#[pyclass(frozen, module = "vfq._native")]
pub struct Answer {
    pub answer: vfq_client::Answer,
    pub min_cell_count: Option<u64>,
    /// The included owners that have been reset since, if a later state was checked.
    reset_owners: Option<Vec<OwnerId>>,
}

#[pyclass(frozen, module = "vfq._native")]
pub struct Report(vfq_report::Report);

/// Verifies `answer_file`. With a `session`, also looks for later fraud proofs against its owners.
#[pyfunction]
pub fn verify_answer(
    python: Python<'_>,
    answer_file: PathBuf,
    trust_file: PathBuf,
    min_cell_count: Option<u64>,
    session: Option<&Session>,
) -> PyResult<Answer> {
    let trust = read_toml(&trust_file).map_err(report_usage_error)?;
    let answer =
        python.detach(|| verify_saved_answer(&answer_file, &trust)).map_err(convert_query_error)?;
    let mut reset_owners = None;
    if let Some(session) = session.map(Session::get_open_session).transpose()? {
        let current = wait_for_future(python, async move { session.sync().await })?
            .map_err(convert_query_error)?;
        if current.network() != trust.network() {
            return Err(report_usage_error("the session belongs to another network"));
        }
        if let Some(owner) = report_discredited_owners(&answer, &current).first() {
            return Err(report_failure(ErrorKind::Verification, owner));
        }
        reset_owners = Some(answer.list_reset_owners(&current));
    }
    Ok(Answer { answer, min_cell_count, reset_owners })
}

impl Answer {
    pub fn new(answer: vfq_client::Answer, min_cell_count: Option<u64>) -> Self {
        Self { answer, min_cell_count, reset_owners: None }
    }
}

#[pymethods]
impl Answer {
    fn build_reports(&self, python: Python<'_>) -> Vec<Report> {
        python.detach(|| {
            let reports = build_reports(&self.answer, self.min_cell_count).into_iter();
            reports
                .map(|mut report| {
                    self.reset_owners.iter().for_each(|owners| report.add_reset_owners(owners));
                    Report(report)
                })
                .collect()
        })
    }

    fn select_statement(&self, python: Python<'_>, index: usize) -> PyResult<Self> {
        let answer = python.detach(|| self.answer.select_statement(index)).ok_or_else(|| {
            report_usage_error(
                "the answer is from a signed group: pass include_group=True to copy it",
            )
        })?;
        Ok(Self::new(answer, self.min_cell_count))
    }

    fn save(&self, python: Python<'_>, path: PathBuf) -> PyResult<()> {
        python
            .detach(|| self.answer.clone().with_masking(self.min_cell_count).save(&path))
            .map_err(|error| report_failure(ErrorKind::Other, error))
    }
}

impl From<vfq_report::Report> for Report {
    fn from(report: vfq_report::Report) -> Self {
        Self(report)
    }
}

impl Report {
    fn get_table(&self) -> PyResult<&ReportTable> {
        self.0.table.as_ref().ok_or_else(|| report_usage_error("a refusal has no rows"))
    }
}

#[pymethods]
impl Report {
    /// Returns the members of [`Self::format_json`] apart from the long lists of owners, rows and cells.
    fn format_header_json(&self) -> String {
        let report = &self.0;
        let header = json!({
            "sql": report.sql,
            "min_coverage": report.min_coverage,
            "coverage_scope": report.coverage_scope,
            "basis": report.basis,
            "assurance": report.assurance,
            "values_changed": report.values_changed,
            "max_unproved_share": report.max_unproved_share,
            "saved_by": report.saved_by,
            "checkpoint": report.checkpoint,
            "pin": report.pin,
            "coverage": report.coverage,
            "coverage_by_region": report.coverage_by_region,
            "coverage_by_kind": report.coverage_by_kind,
            "max_excluded_count": report.max_excluded_count,
            "predating_rows": report.predating_rows,
            "patient_note": report.patients.as_ref().map(ToString::to_string),
            "unkeyed_rows": report.patients.as_ref().and_then(|patients| patients.unkeyed_rows),
            "patients": report.patients,
            "masking": report.table.as_ref().and_then(|table| table.masking.as_ref()).map(|masking| {
                json!({"min_cell_count": masking.min_cell_count, "counts_patients": masking.counts_patients})
            }),
            "partly_proved": report.partly_proved,
            "reset_since": report.reset_since,
            "warnings": report.warnings,
            "stats": report.stats,
        });
        header.to_string()
    }

    fn format_json(&self) -> String {
        serde_json::to_string(&self.0).expect("a report has only string keys")
    }

    fn format_summary(&self) -> String {
        self.0.format_summary()
    }

    fn format_table(&self) -> PyResult<String> {
        Ok(self.get_table()?.format_table())
    }

    fn format_csv(&self) -> PyResult<String> {
        Ok(self.get_table()?.format_csv())
    }

    fn list_columns(&self) -> PyResult<Vec<(&str, &str)>> {
        let columns = self.get_table()?.columns.iter();
        Ok(columns.map(|column| (column.name.as_str(), column.cell_type.name())).collect())
    }

    fn list_rows<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        convert_rows(python, &self.get_table()?.rows)
    }

    fn list_masked_cells(&self) -> PyResult<Vec<(usize, usize)>> {
        Ok(self.get_table()?.masked_cells().to_vec())
    }

    fn list_claimed_rows(&self) -> PyResult<Vec<usize>> {
        Ok(self.get_table()?.claimed_rows.clone())
    }

    fn list_included<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        convert_rows(python, &self.0.included.to_listing().rows)
    }

    fn list_excluded<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        convert_rows(python, &self.0.list_excluded().rows)
    }
}
