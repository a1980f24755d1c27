//! The certifier. `docs/certifiers.md` is the specification.

mod config;

pub use self::config::CertifierConfig;
