//! An analyst's choices for one query.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use vfq_verify::answer::{CoveragePolicy, CoverageScope};

/// The settings of one query.
#[derive(Clone)]
pub struct QueryOptions {
    /// The least fraction of owners, and of rows, that the answer must include.
    pub min_coverage: f64,
    /// The owners of which that fraction is taken.
    pub coverage_scope: CoverageScope,
    /// Whether to fail rather than use or declare an on-demand view.
    pub standing_only: bool,
    /// When to check an on-demand view against standing views.
    pub cross_check: CrossCheckMode,
    /// The timeout of the whole query, including any wait for a view or for its quota.
    pub timeout: Duration,
    /// The least time to wait for an owner that both of its coordinators report as overdue, from the
    /// first report. Owners that coverage needs get longer.
    pub grace_period: Duration,
    /// Called while the query waits for a view.
    pub on_progress: Option<Arc<dyn Fn(Progress) + Send + Sync>>,
}

/// When answers from an on-demand view are cross-checked.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum CrossCheckMode {
    /// Within a small byte budget, until the view has passed a check of nearly all owners in this
    /// session or, unless the query waited for the view, in another. After a failure, every time.
    #[default]
    FirstUse,
    /// Every time, within a large byte budget. Use it for an answer that is saved or published.
    Always,
    /// Never.
    Never,
}

/// What a query is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// The analyst's quota or the catalog is full.
    Queued {
        /// The time until the view is declared again.
        delay: Duration,
    },
    /// Owners are building a view.
    BuildingView {
        /// The owners that have committed it.
        ready_count: usize,
        /// The owners that are expected to.
        owner_count: usize,
    },
}

impl Progress {
    /// Returns the part of the work that is done, if that is known.
    pub fn compute_fraction(self) -> Option<f64> {
        let Self::BuildingView { ready_count, owner_count } = self else { return None };
        Some(ready_count as f64 / owner_count.max(1) as f64)
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Queued { delay } => {
                let seconds = delay.as_secs_f64();
                write!(formatter, "Waiting {seconds:.0} s for the quota of on-demand views")
            }
            Self::BuildingView { ready_count, owner_count } => {
                write!(
                    formatter,
                    "Building an on-demand view: {ready_count} of {owner_count} owners"
                )
            }
        }
    }
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            min_coverage: 0.95,
            coverage_scope: CoverageScope::default(),
            standing_only: false,
            cross_check: CrossCheckMode::default(),
            timeout: Duration::from_secs(120),
            grace_period: Duration::from_millis(50),
            on_progress: None,
        }
    }
}

impl QueryOptions {
    pub(super) fn get_policy(&self) -> CoveragePolicy {
        CoveragePolicy { min_coverage: self.min_coverage, scope: self.coverage_scope }
    }
}
