//! Dishonest owners.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use vfq_core::base_schema::{SEX, build_base_schema};
use vfq_core::encoding::decode;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::rows::{Column, RowBatch};
use vfq_core::scan::Scan;
use vfq_core::value::Value;
use vfq_core::view::View;
use vfq_net::Prover;
use vfq_net::proofs::{MissingReason, ProofRequest};
use vfq_owner::{CHALLENGER, Interceptor};
use vfq_tree::PartialTree;

use crate::network::ROW_COUNT;

/// Changes one value of the first row, which moves a single count or alters a sum.
pub struct Forger {
    /// The view to falsify, or `None` for all views.
    pub view: Option<ViewId>,
    pub attribute: AttributeId,
    pub alter_value: fn(Value) -> Value,
}

/// A [`Forger`] that sends no proof that opens one of its two false cells.
pub struct StallingForger {
    forger: Forger,
    answers_challenges: bool,
    stall_duration: Duration,
    false_cells: OnceLock<(Arc<View>, [Scan; 2])>,
}

impl Forger {
    pub fn change_sex(view: Option<ViewId>) -> Self {
        Self {
            view,
            attribute: SEX,
            alter_value: |sex| if sex == "F".into() { "M" } else { "F" }.into(),
        }
    }
}

impl Interceptor for Forger {
    fn alter_view_rows(&self, view: &View, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        if first_row > 0 || self.view.is_some_and(|id| id != view.id) {
            return None;
        }
        let mut values: Vec<_> =
            (0..batch.row_count).map(|index| batch.get_value(self.attribute, index)).collect();
        values[0] = (self.alter_value)(values[0].clone());
        let mut altered = batch.clone();
        let value_type = &build_base_schema()[self.attribute.index()].value_type;
        altered.columns.insert(self.attribute, Column::from_values(value_type, values));
        Some(altered)
    }
}

impl StallingForger {
    pub fn new(view: ViewId, answers_challenges: bool, stall_duration: Duration) -> Self {
        Self {
            forger: Forger::change_sex(Some(view)),
            answers_challenges,
            stall_duration,
            false_cells: OnceLock::new(),
        }
    }

    fn opens_false_cell(&self, scan: &Scan, proof: &[u8]) -> bool {
        let Some((view, cells)) = self.false_cells.get() else { return false };
        let mut tree = PartialTree::new(view.clone());
        tree.add_proof(scan, ROW_COUNT, proof).is_ok()
            && cells.iter().any(|cell| tree.prove(cell).is_ok())
    }
}

impl Interceptor for StallingForger {
    fn alter_view_rows(&self, view: &View, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        let altered = self.forger.alter_view_rows(view, first_row, batch)?;
        let select_first_row = |rows: &RowBatch| {
            let dimensions = view.definition.dimensions.iter();
            Scan::select_keys(
                view,
                &[dimensions
                    .map(|dimension| dimension.level.apply(&rows.get_value(dimension.attribute, 0)))
                    .collect()],
            )
        };
        self.false_cells
            .get_or_init(|| (Arc::new(view.clone()), [batch, &altered].map(select_first_row)));
        Some(altered)
    }

    fn prove(
        &self,
        honest_prover: &dyn Prover,
        request: ProofRequest<'_>,
        proof: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        let start = proof.len();
        honest_prover.prove(request, proof)?;
        if (self.answers_challenges && request.analyst == CHALLENGER)
            || !self.opens_false_cell(&decode(request.scan).unwrap(), &proof[start..])
        {
            return Ok(());
        }
        proof.truncate(start);
        // The delay is the injected fault: it also blocks the requests behind this one.
        tokio::task::block_in_place(|| std::thread::sleep(self.stall_duration));
        Err(MissingReason::Stalled)
    }
}

/// Has true views, but sends no proof above this size, as if its views were very large.
pub struct ProofSizeLimit(pub usize);

impl Interceptor for ProofSizeLimit {
    fn prove(
        &self,
        honest_prover: &dyn Prover,
        request: ProofRequest<'_>,
        proof: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        let start = proof.len();
        honest_prover.prove(request, proof)?;
        if proof.len() - start > self.0 {
            proof.truncate(start);
            return Err(MissingReason::TooLarge);
        }
        Ok(())
    }
}
