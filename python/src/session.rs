//! A connection to a network.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use vfq_client::{ClientConfig, Progress, QueryError, QueryOptions, QuerySettings, parse_timeout};
use vfq_core::ids::OwnerId;
use vfq_report::{list_attributes, list_owners, list_pins};

use crate::answer::Answer;
use crate::error::{convert_masked_error, convert_query_error, report_usage_error};
use crate::executor::{ProgressSink, run_interruptibly, wait_for_future};
use crate::values::{bind_parameters, convert_rows};

type Keywords<'py> = HashMap<String, Bound<'py, PyAny>>;

#[pyclass(frozen, module = "vfq._native")]
pub struct Session {
    /// `None` once the session is closed.
    session: Mutex<Option<vfq_client::Session>>,
    process_id: u32,
}

#[pymethods]
impl Session {
    #[new]
    fn new(python: Python<'_>, config_file: PathBuf, options: Keywords<'_>) -> PyResult<Self> {
        parse_settings(options)?.to_options().map_err(report_usage_error)?;
        let config =
            ClientConfig::read(&std::path::absolute(config_file)?).map_err(report_usage_error)?;
        let connected =
            wait_for_future(python, async move { vfq_client::Session::connect(&config).await })?;
        let session = Mutex::new(Some(connected.map_err(convert_query_error)?));
        Ok(Self { session, process_id: std::process::id() })
    }

    fn run_query(
        &self,
        python: Python<'_>,
        sqls: Vec<String>,
        parameters: Keywords<'_>,
        options: Keywords<'_>,
        on_progress: Bound<'_, PyAny>,
    ) -> PyResult<Answer> {
        let (session, sqls) = (self.get_open_session()?, bind_parameters(sqls, parameters)?);
        fetch_answer(python, options, &on_progress, |options| async move {
            session.query_group(&Vec::from_iter(sqls.iter().map(String::as_str)), &options).await
        })
    }

    fn certify_answer(
        &self,
        python: Python<'_>,
        answer: Py<Answer>,
        options: Keywords<'_>,
        on_progress: Bound<'_, PyAny>,
    ) -> PyResult<Answer> {
        let session = self.get_open_session()?;
        fetch_answer(python, options, &on_progress, |options| async move {
            session.certify_answer(&answer.get().answer, &options).await
        })
    }

    fn prepare_pending_answer(&self, python: Python<'_>, answer: Py<Answer>) -> PyResult<Answer> {
        let (session, min_cell_count) = (self.get_open_session()?, answer.get().min_cell_count);
        let prepare = async move { session.prepare_pending_answer(&answer.get().answer).await };
        let pending = wait_for_future(python, prepare)?.map_err(convert_query_error)?;
        Ok(Answer::new(pending, min_cell_count))
    }

    fn finalize_answer(
        &self,
        python: Python<'_>,
        answer: Py<Answer>,
        options: Keywords<'_>,
        timeout: Option<f64>,
        on_progress: Bound<'_, PyAny>,
    ) -> PyResult<Answer> {
        let (session, timeout) = (self.get_open_session()?, parse_optional_timeout(timeout)?);
        fetch_answer(python, options, &on_progress, |options| async move {
            session.finalize_answer(&answer.get().answer, timeout, options.on_progress).await
        })
    }

    fn finalize_file(
        &self,
        python: Python<'_>,
        path: PathBuf,
        options: Keywords<'_>,
        timeout: Option<f64>,
        on_progress: Bound<'_, PyAny>,
    ) -> PyResult<Answer> {
        let (session, timeout) = (self.get_open_session()?, parse_optional_timeout(timeout)?);
        let min_cell_count = parse_settings(options.clone())?.min_cell_count;
        fetch_answer(python, options, &on_progress, |options| async move {
            session.finalize_file(&path, min_cell_count, timeout, options.on_progress).await
        })
    }

    fn is_open(&self) -> bool {
        self.get_open_session().is_ok()
    }

    fn sync_state(&self, python: Python<'_>) -> PyResult<()> {
        let session = self.get_open_session()?;
        wait_for_future(python, async move { session.sync().await.map(drop) })?
            .map_err(convert_query_error)
    }

    fn list_attributes<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        convert_rows(python, &list_attributes(&self.get_open_session()?.state()).rows)
    }

    fn list_owners<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        convert_rows(python, &list_owners(&self.get_open_session()?.state()).rows)
    }

    fn list_pins<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        self.sync_state(python)?;
        convert_rows(python, &list_pins(self.get_open_session()?.state().catalog()).rows)
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        let Ok(session) = self.get_open_session() else { return Ok(()) };
        *self.session.lock() = None;
        wait_for_future(python, async move { drop(session) })
    }
}

impl Session {
    pub fn get_open_session(&self) -> PyResult<vfq_client::Session> {
        if self.process_id != std::process::id() {
            return Err(report_usage_error(
                "the session belongs to the parent process: connect again",
            ));
        }
        self.session.lock().clone().ok_or_else(|| report_usage_error("the session is closed"))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // In a forked child, the session's sockets and locks are still the parent's.
        if self.process_id != std::process::id() {
            std::mem::forget(self.session.get_mut().take());
        }
    }
}

/// Runs `fetch` with the query options of `keywords`, and calls `on_progress` on this thread.
fn fetch_answer<F: Future<Output = Result<vfq_client::Answer, QueryError>> + Send + 'static>(
    python: Python<'_>,
    keywords: Keywords<'_>,
    on_progress: &Bound<'_, PyAny>,
    fetch: impl FnOnce(QueryOptions) -> F,
) -> PyResult<Answer> {
    let owners: Option<Vec<u32>> = keywords.get("owners").map_or(Ok(None), |it| it.extract())?;
    let settings = parse_settings(keywords)?;
    let mut options = settings.to_options().map_err(report_usage_error)?;
    options.owners = owners.map(|owners| owners.into_iter().map(OwnerId).collect());
    let start_fetch =
        |sink: ProgressSink| fetch(QueryOptions { on_progress: Some(sink.into()), ..options });
    let report_progress = |progress: Progress| {
        on_progress.call1((progress.to_string(), progress.compute_fraction())).map(drop)
    };
    let answer = run_interruptibly(python, start_fetch, report_progress)?;
    let answer = answer.map_err(|error| convert_masked_error(error, settings.min_cell_count))?;
    Ok(Answer::new(answer, settings.min_cell_count))
}

fn parse_optional_timeout(seconds: Option<f64>) -> PyResult<Option<Duration>> {
    seconds.map(parse_timeout).transpose().map_err(report_usage_error)
}

fn parse_settings(options: Keywords<'_>) -> PyResult<QuerySettings> {
    let mut settings = QuerySettings::default();
    for (name, value) in options {
        match name.as_str() {
            "min_coverage" => settings.min_coverage = value.extract()?,
            "holders_only" => settings.holders_only = value.extract()?,
            "standing_only" => {
                let message = "standing_only was removed with standing views; omit it";
                return Err(PyTypeError::new_err(message));
            }
            "cross_check" => settings.cross_check = value.extract()?,
            "max_unproved_share" => settings.max_unproved_share = value.extract()?,
            "min_cell_count" => settings.min_cell_count = value.extract()?,
            "pin" => settings.pin = value.extract()?,
            // `fetch_answer` reads it, since it is no setting of the other interfaces.
            "owners" => {}
            "timeout" => settings.timeout = value.extract()?,
            _ => return Err(PyTypeError::new_err(format!("unknown option {name:?}"))),
        }
    }
    Ok(settings)
}
