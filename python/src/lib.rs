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
}
