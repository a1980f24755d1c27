//! Derives the scans of each statement of an answer.

use std::ops::Range;
use std::sync::Arc;

use vfq_plan::query::Query;
use vfq_plan::{BoundPlan, BoundRowScan, BoundScan, bind_plan};

use super::{AnswerError, MAX_SCANS, Statement};
use crate::VerifiedState;

/// The scans of all statements of an answer.
#[derive(Default)]
pub(super) struct ScanList {
    /// The scans that owners answer with tree proofs.
    pub view_scans: Vec<BoundScan>,
    /// The scans that owners answer in a round.
    pub round_scans: Vec<BoundRowScan>,
}

/// A statement with the indexes of its scans in a [`ScanList`]. One of the two ranges is empty.
#[derive(Debug, Clone)]
pub(super) struct BoundStatement {
    pub statement: Statement,
    pub plan: Arc<BoundPlan>,
    pub view_scan_range: Range<usize>,
    pub round_scan_range: Range<usize>,
}

impl BoundStatement {
    /// Appends the scans of the statement's plan to `scans`.
    pub fn new(
        statement: Statement,
        query: &Query,
        state: &VerifiedState,
        scans: &mut ScanList,
    ) -> Result<Self, AnswerError> {
        let plan = bind_plan(query, &statement.plan, state).map_err(AnswerError::Plan)?;
        let round_scan_start = scans.round_scans.len();
        if statement.plan.is_on_demand() {
            scans.round_scans.extend_from_slice(&plan.row_scans);
        }
        let view_scan_range = scans.append_view_scans(plan.view_scans.iter().cloned())?;
        let round_scan_range = round_scan_start..scans.round_scans.len();
        Ok(Self { statement, plan: Arc::new(plan), view_scan_range, round_scan_range })
    }
}

impl ScanList {
    /// Returns the indexes of the appended `scans`, unless the list has grown too long.
    pub fn append_view_scans(
        &mut self,
        scans: impl Iterator<Item = BoundScan>,
    ) -> Result<Range<usize>, AnswerError> {
        let start = self.view_scans.len();
        self.view_scans.extend(scans);
        if self.view_scans.len() + self.round_scans.len() > MAX_SCANS {
            return Err(AnswerError::TooManyScans);
        }
        Ok(start..self.view_scans.len())
    }
}
