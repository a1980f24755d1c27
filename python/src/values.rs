//! Converts values between Python and vfq.

use std::collections::{BTreeSet, HashMap};

use chrono::NaiveDate;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyString, PyTuple, PyType};
use vfq_client::QueryError;
use vfq_plan::table::Cell;
use vfq_sql::{Parameter, Template};

use crate::error::{convert_query_error, report_usage_error};

static DECIMAL: PyOnceLock<Py<PyType>> = PyOnceLock::new();

/// Returns a list with a tuple for each of `rows`.
pub fn convert_rows<'py>(python: Python<'py>, rows: &[Vec<Cell>]) -> PyResult<Bound<'py, PyList>> {
    let list = PyList::empty(python);
    for row in rows {
        let cells = row.iter().map(|cell| convert_cell(python, cell));
        list.append(PyTuple::new(python, cells.collect::<PyResult<Vec<_>>>()?)?)?;
    }
    Ok(list)
}

/// Binds `values`, which `vfq._parameters` has normalized. Some statement must use each of them.
pub fn bind_parameters(
    sqls: Vec<String>,
    values: HashMap<String, Bound<'_, PyAny>>,
) -> PyResult<Vec<String>> {
    let values = values.into_iter().map(|(name, value)| Ok((name, extract_parameter(&value)?)));
    let values = values.collect::<PyResult<HashMap<_, _>>>()?;
    let mut unused_names: BTreeSet<_> = values.keys().map(String::as_str).collect();
    let mut bound_sqls = Vec::new();
    for sql in sqls {
        let bound = Template::parse(&sql).and_then(|template| {
            for name in template.list_names() {
                unused_names.remove(name);
            }
            template.bind_values(|name| values.get(name))
        });
        bound_sqls
            .push(bound.map_err(|error| convert_query_error(QueryError::Sql { sql, error }))?.sql);
    }
    match unused_names.first() {
        Some(name) => Err(report_usage_error(format!("no statement uses parameter ${name}"))),
        None => Ok(bound_sqls),
    }
}

fn convert_cell<'py>(python: Python<'py>, cell: &Cell) -> PyResult<Bound<'py, PyAny>> {
    match *cell {
        Cell::Null => Ok(python.None().into_bound(python)),
        // The stable ABI builds a 128-bit integer from three objects.
        Cell::Integer(integer) if let Ok(small) = i64::try_from(integer) => {
            small.into_bound_py_any(python)
        }
        Cell::Integer(integer) => integer.into_bound_py_any(python),
        Cell::Decimal { .. } => {
            DECIMAL.import(python, "decimal", "Decimal")?.call1((cell.to_string(),))
        }
        Cell::Float(number) => number.into_bound_py_any(python),
        Cell::Text(ref text) => text.as_str().into_bound_py_any(python),
        Cell::Date(date) => date.into_bound_py_any(python),
        Cell::Boolean(flag) => flag.into_bound_py_any(python),
    }
}

fn extract_parameter(value: &Bound<'_, PyAny>) -> PyResult<Parameter> {
    Ok(if value.is_none() {
        Parameter::Null
    } else if let Ok(flag) = value.extract::<bool>() {
        Parameter::Boolean(flag)
    } else if value.is_instance_of::<PyString>() {
        Parameter::Text(value.extract()?)
    } else if let Ok(date) = value.extract::<NaiveDate>() {
        Parameter::Date(date)
    } else if let Ok(items) = value.cast::<PyList>() {
        Parameter::List(items.iter().map(|item| extract_parameter(&item)).collect::<PyResult<_>>()?)
    } else {
        Parameter::parse_number(&value.to_string()).map_err(report_usage_error)?
    })
}
