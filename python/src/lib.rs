//! The module `vfq._native`, which the Python package wraps. `vfq/_native.pyi` declares its types.

mod answer;
mod error;
mod executor;
mod session;
mod values;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::answer::{Answer, Report, verify_answer};
    #[pymodule_export]
    use crate::error::Failure;
    #[pymodule_export]
    use crate::session::Session;

    /// Prints the client's warnings. Its threads must not call the interpreter, so `logging` cannot.
    #[pymodule_init]
    fn initialize_module(_module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        let subscriber = tracing_subscriber::fmt()
            .with_max_level(tracing_subscriber::filter::LevelFilter::WARN)
            .with_writer(std::io::stderr)
            .with_ansi(false)
            .log_internal_errors(false);
        // A second import finds the subscriber already set.
        subscriber.try_init().ok();
        // A child that is forked during a lazy derivation waits for it forever. The GIL excludes that.
        vfq_row_proof::prepare_generators();
        Ok(())
    }
}
