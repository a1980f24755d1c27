//! An owner that runs the real code, but alters its replies, its rows or its results.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode_into;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, MemberId};
use vfq_core::root::OwnerRoot;
use vfq_core::round::Opening;
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::schema::Attribute;
use vfq_owner::Interceptor;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::proofs::{MissingReason, decode_items};
use vfq_protocol::rounds::{LaneRequest, ScanReply};
use vfq_rows::{RowBatch, RowSource};

use crate::false_rows::FalseRows;
use crate::oracle::OwnerRows;

/// The rows by which [`OwnerBehavior::CountUnloggedRows`] exceeds the logged root.
pub const UNLOGGED_ROW_COUNT: u64 = 1_000;
/// The delay of a result after which the client asks the owner's other coordinator too.
const RESULT_DELAY: Duration = Duration::from_millis(400);
/// The least time between two such delays.
const RESULT_DELAY_INTERVAL: Duration = Duration::from_secs(2);

thread_local! {
    /// Whether this thread is evaluating the cells for [`OwnerBehavior::TagOtherCells`].
    static IS_EVALUATING_TAGGED_CELLS: Cell<bool> = const { Cell::new(false) };
}

/// One way in which an owner departs from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwnerBehavior {
    /// Flips one bit of the first leaf of every reply after it has signed it.
    AlterReplies,
    /// Flips one bit of the signature of every reply. The tags are valid.
    AlterSignatures,
    /// Flips one bit of every tag. The signed results are true.
    AlterTags,
    /// Signs and sends the true cells, with the tags of cells that count every row twice.
    TagOtherCells,
    /// Omits the last byte of every reply.
    TruncateReplies,
    /// Pads every reply beyond the size limit.
    OversizeReplies,
    /// Answers from the version before the requested one.
    AnswerFromOlderVersion,
    /// Answers the lanes of this analyst from an older version, and the others honestly.
    Equivocate(MemberId),
    /// Signs well-formed cells that count [`UNLOGGED_ROW_COUNT`] more rows than its logged root has.
    CountUnloggedRows,
    /// Signs cells that have no valid encoding.
    SignMalformedCells,
    /// Counts every row twice in the results of rounds.
    DoubleResults,
    /// Delays some results, and doubles them for the coordinator that then asks second.
    SignTwoRoots,
    /// Builds its row index from false rows. It takes effect when the owner starts.
    FalsifyRows(FalseRows),
    /// Accepts requests for row proofs, and answers none.
    WithholdRowProofs,
}

/// The rows that a dishonest owner's contributions describe.
struct ClaimedRows {
    true_rows: Arc<dyn RowSource>,
    behavior: OwnerBehavior,
}

/// The interceptor of an owner whose behavior can change while it runs. It starts honest.
#[derive(Default)]
pub struct DishonestOwner {
    behavior: Mutex<Option<OwnerBehavior>>,
    /// The digest of the last scan whose result was delayed, and when that began.
    delayed_scan: Mutex<Option<(Hash, Instant)>>,
}

impl OwnerBehavior {
    /// Returns the rows that the owner claims in place of `rows`, if only a row proof refutes that.
    pub fn falsify_rows(self, rows: &OwnerRows) -> Option<OwnerRows> {
        let source = Arc::new(ClaimedRows { true_rows: rows.source.clone(), behavior: self });
        matches!(self, Self::DoubleResults | Self::SignTwoRoots | Self::FalsifyRows(_))
            .then(|| OwnerRows { source, ..rows.clone() })
    }
}

impl RowSource for ClaimedRows {
    fn row_count(&self) -> u64 {
        self.true_rows.row_count()
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> std::io::Result<()> {
        let mut first_row = rows.start;
        self.true_rows.scan_rows(rows, attributes, &mut |batch| {
            if let OwnerBehavior::FalsifyRows(false_rows) = self.behavior {
                visit(false_rows.alter_index_rows(first_row, batch).as_ref().unwrap_or(batch));
            } else {
                visit(batch);
                visit(batch);
            }
            first_row += batch.row_count as u64;
        })
    }
}

impl DishonestOwner {
    /// Applies `behavior` from now on. `None` is honest.
    pub fn set_behavior(&self, behavior: Option<OwnerBehavior>) {
        *self.behavior.lock() = behavior;
    }

    fn get_false_rows(&self) -> Option<FalseRows> {
        let Some(OwnerBehavior::FalsifyRows(false_rows)) = *self.behavior.lock() else {
            return None;
        };
        Some(false_rows)
    }

    /// Delays some evaluations, and returns whether this one repeats the last that was delayed.
    fn delay_result(&self, scan: &RowScan) -> bool {
        let (digest, delayed_scan) = (scan.compute_digest(), *self.delayed_scan.lock());
        if let Some((delayed_digest, time)) = delayed_scan
            && time.elapsed() < RESULT_DELAY_INTERVAL
        {
            return delayed_digest == digest;
        }
        *self.delayed_scan.lock() = Some((digest, Instant::now()));
        std::thread::sleep(RESULT_DELAY);
        false
    }
}

impl Interceptor for DishonestOwner {
    fn answer_lane(
        &self,
        answer_honestly: &dyn Fn(&LaneRequest<'_>, &mut Vec<u8>) -> Result<(), MissingReason>,
        request: &LaneRequest<'_>,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        use OwnerBehavior::*;
        let behavior = *self.behavior.lock();
        let mut analysts = request.task.scans.iter().flat_map(|scan| &scan.askers);
        if behavior == Some(AnswerFromOlderVersion)
            || analysts.any(|&(analyst, _)| behavior == Some(Equivocate(analyst)))
        {
            let version = request.version.saturating_sub(1);
            return answer_honestly(&LaneRequest { version, ..request.clone() }, reply);
        }
        answer_honestly(request, reply)?;
        match behavior {
            Some(AlterReplies) => reply[Opening::SIGNATURE_BYTES + 1] ^= 1,
            Some(AlterSignatures) => reply[Opening::SIGNATURE_BYTES / 2] ^= 1,
            Some(AlterTags) => alter_items(reply, |item| {
                item.tags.iter_mut().flatten().for_each(|tag| tag.0[0] ^= 1);
            }),
            Some(TagOtherCells) => {
                let mut other_reply = Vec::new();
                IS_EVALUATING_TAGGED_CELLS.set(true);
                let result = answer_honestly(request, &mut other_reply);
                IS_EVALUATING_TAGGED_CELLS.set(false);
                result?;
                let mut other_items = list_items(&other_reply);
                alter_items(reply, |item| item.tags = other_items.next().expect("one task").tags);
            }
            Some(TruncateReplies) => drop(reply.pop()),
            Some(OversizeReplies) => reply.resize(MAX_PROOF_BYTES + 1, 0),
            _ => {}
        }
        Ok(())
    }

    fn alter_cells(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        root: &OwnerRoot,
        bytes: &mut Vec<u8>,
    ) {
        use OwnerBehavior::{CountUnloggedRows, DoubleResults, SignMalformedCells, SignTwoRoots};
        let is_tagged_only = IS_EVALUATING_TAGGED_CELLS.get();
        let behavior = if is_tagged_only { Some(DoubleResults) } else { *self.behavior.lock() };
        if behavior == Some(SignMalformedCells) {
            *bytes = vec![u8::MAX];
        }
        if !matches!(behavior, Some(CountUnloggedRows | DoubleResults | SignTwoRoots)) {
            return;
        }
        let codec = CellCodec::new(scan, schema).expect("the owner has validated the scan");
        let mut cells = codec.decode_cells(bytes, root.row_count).expect("the cells are honest");
        if behavior == Some(SignTwoRoots) {
            if cells.is_empty() || !self.delay_result(scan) {
                return;
            }
            tracing::info!(owner = %root.owner, "signing a second result root");
        }
        if behavior == Some(CountUnloggedRows) {
            let true_count: u64 = cells.values().map(|cell| cell.count).sum();
            if let Some(cell) = cells.values_mut().next() {
                cell.count += root.row_count + UNLOGGED_ROW_COUNT - true_count;
            }
        } else {
            for cell in cells.values_mut() {
                *cell = cell.checked_add(cell).expect("simulated totals are small");
            }
        }
        *bytes = codec.encode_cells(&cells);
    }

    fn repeats_evaluations(&self) -> bool {
        use OwnerBehavior::{SignTwoRoots, TagOtherCells};
        matches!(*self.behavior.lock(), Some(SignTwoRoots | TagOtherCells))
    }

    fn alter_index_rows(&self, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        self.get_false_rows()?.alter_index_rows(first_row, batch)
    }

    fn withholds_row_proof(&self, _analyst: MemberId) -> bool {
        *self.behavior.lock() == Some(OwnerBehavior::WithholdRowProofs)
    }
}

fn list_items(reply: &[u8]) -> impl Iterator<Item = ScanReply<'_>> {
    decode_items(&reply[Opening::SIGNATURE_BYTES..]).map(|item| item.expect("the reply is honest"))
}

fn alter_items(reply: &mut Vec<u8>, mut alter: impl FnMut(&mut ScanReply<'_>)) {
    let header = reply[..Opening::SIGNATURE_BYTES].to_vec();
    *reply = list_items(reply).fold(header, |altered_reply, mut item| {
        alter(&mut item);
        encode_into(altered_reply, &item)
    });
}
