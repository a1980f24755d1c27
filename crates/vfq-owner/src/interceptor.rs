//! The hooks by which tests and the simulator make an owner dishonest.

use vfq_core::ids::MemberId;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneRequest;
use vfq_rows::RowBatch;

/// The points at which a test can make an owner dishonest.
pub trait Interceptor: Send + Sync {
    /// Answers `request` in place of `answer_honestly`.
    #[allow(clippy::type_complexity, reason = "the parameter has the signature of this method")]
    fn answer_lane(
        &self,
        answer_honestly: &dyn Fn(&LaneRequest<'_>, &mut Vec<u8>) -> Result<(), MissingReason>,
        request: &LaneRequest<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        answer_honestly(request, reply)
    }

    /// Returns whether to decline a scan of a round that the disclosure limits allow.
    fn declines_scan(&self, _: &RowScan) -> bool {
        false
    }

    /// Changes the encoded cells that a result for a scan at a root commits to.
    fn alter_cells(&self, _: &RowScan, _schema: &[Attribute], _: &OwnerRoot, _cells: &mut Vec<u8>) {
    }

    /// Returns whether to evaluate a lane again for each request, which can give another result root.
    fn repeats_evaluations(&self) -> bool {
        false
    }

    /// Returns rows that the row index holds in place of the batch that starts at the given row.
    fn alter_index_rows(&self, _first_row: u64, _batch: &RowBatch) -> Option<RowBatch> {
        None
    }

    /// Returns whether to give `analyst` no row proof.
    fn withholds_row_proof(&self, _analyst: MemberId) -> bool {
        false
    }
}
