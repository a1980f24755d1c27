//! The settings that every interface offers to an analyst, under the same names.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CoverageScope, DEFAULT_MAX_UNPROVED_SHARE, PROVE_ALL, PROVE_NONE, QueryOptions};

/// The longest timeout of a query, in seconds.
pub const MAX_TIMEOUT_SECONDS: u64 = 86_400;

/// An analyst's choices for a query and its reports.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuerySettings {
    /// The least fraction of owners, and of rows, that an answer must include.
    pub min_coverage: f64,
    /// Whether coverage is measured among the owners that hold the queried attributes.
    pub holders_only: bool,
    /// Whether to require a row proof from every included owner, or from none.
    pub cross_check: Option<bool>,
    /// The share of a value above which a contribution needs a row proof, unless all need one.
    #[serde(default)]
    pub max_unproved_share: Option<f64>,
    /// Aggregates over at least one but fewer than this many patients are masked.
    pub min_cell_count: Option<u64>,
    /// The timeout in seconds, including row proofs.
    pub timeout: f64,
    /// The name of the pin at which to answer.
    #[serde(default)]
    pub pin: Option<String>,
}

/// A setting is out of range.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum SettingError {
    #[error("min_coverage {0} is not between 0 and 1")]
    MinCoverage(f64),
    #[error("max_unproved_share {0} is not between 0 and 1")]
    MaxUnprovedShare(f64),
    #[error("timeout {0} is not between 0.001 and {MAX_TIMEOUT_SECONDS} seconds")]
    Timeout(f64),
}

impl Default for QuerySettings {
    fn default() -> Self {
        let options = QueryOptions::default();
        Self {
            min_coverage: options.min_coverage,
            holders_only: false,
            cross_check: None,
            max_unproved_share: None,
            min_cell_count: None,
            timeout: options.timeout.as_secs_f64(),
            pin: None,
        }
    }
}

impl QuerySettings {
    /// Returns the share that `cross_check` and `max_unproved_share` select together.
    pub fn get_max_unproved_share(&self) -> f64 {
        match self.cross_check {
            Some(true) => PROVE_ALL,
            Some(false) => self.max_unproved_share.unwrap_or(PROVE_NONE),
            None => self.max_unproved_share.unwrap_or(DEFAULT_MAX_UNPROVED_SHARE),
        }
    }

    /// Checks the settings, and returns the options of a query that has them.
    pub fn to_options(&self) -> Result<QueryOptions, SettingError> {
        if !(0.0..=1.0).contains(&self.min_coverage) {
            return Err(SettingError::MinCoverage(self.min_coverage));
        }
        if let Some(share) = self.max_unproved_share.filter(|share| !(0.0..=1.0).contains(share)) {
            return Err(SettingError::MaxUnprovedShare(share));
        }
        Ok(QueryOptions {
            min_coverage: self.min_coverage,
            coverage_scope: if self.holders_only {
                CoverageScope::Holders
            } else {
                CoverageScope::All
            },
            max_unproved_share: self.get_max_unproved_share(),
            timeout: parse_timeout(self.timeout)?,
            is_masked: self.min_cell_count > Some(1),
            pin: self.pin.clone(),
            ..QueryOptions::default()
        })
    }
}

/// Checks and converts a timeout of `seconds`.
pub fn parse_timeout(seconds: f64) -> Result<Duration, SettingError> {
    match (0.001..=MAX_TIMEOUT_SECONDS as f64).contains(&seconds) {
        true => Ok(Duration::from_secs_f64(seconds)),
        false => Err(SettingError::Timeout(seconds)),
    }
}
