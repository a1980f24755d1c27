//! An owner that runs the real code, but alters its proofs, its trees or its results.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, MemberId};
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::tree_format::MAX_PROOF_BYTES;
use vfq_core::view::View;
use vfq_net::Prover;
use vfq_owner::Interceptor;
use vfq_protocol::proofs::{MissingReason, ProofRequest};
use vfq_rows::{RowBatch, RowSource};
use vfq_tree::ViewMap;
use vfq_tree::forgery::Forgery;

use crate::false_rows::FalseRows;
use crate::oracle::OwnerRows;

/// The delay of a result after which the client asks the owner's other coordinator too.
const RESULT_DELAY: Duration = Duration::from_millis(400);
/// The least time between two such delays.
const RESULT_DELAY_INTERVAL: Duration = Duration::from_secs(2);

/// One way in which an owner departs from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwnerBehavior {
    /// Flips one bit of every proof.
    AlterProofs,
    /// Omits the last byte of every proof.
    TruncateProofs,
    /// Pads every proof beyond the size limit.
    OversizeProofs,
    /// Answers from the latest earlier version whose proof differs.
    ProveOlderVersion,
    /// Answers this analyst from an older version, and the others honestly.
    Equivocate(MemberId),
    /// Answers from well-formed trees that count rows which its logged root does not.
    ProveUnloggedRows,
    /// Commits malformed trees in its next roots, and answers from them.
    CommitForgery(Forgery),
    /// Counts every row twice in the results of rounds.
    DoubleResults,
    /// Delays some results, and doubles them for the coordinator that then asks second.
    SignTwoRoots,
    /// Builds views and its row index from false rows. It takes effect when the owner starts.
    FalsifyRows(FalseRows),
    /// Accepts requests for row proofs, and answers neither those nor challenges.
    WithholdRowProofs,
}

/// The rows that a dishonest owner's contributions describe.
struct ClaimedRows {
    true_rows: Arc<dyn RowSource>,
    behavior: OwnerBehavior,
}

/// The interceptor of an owner whose behavior can change while it runs. It starts honest.
pub struct DishonestOwner {
    behavior: Mutex<Option<OwnerBehavior>>,
    unlogged_rows: RowBatch,
    latest_views: Mutex<ViewMap>,
    /// `latest_views` with `unlogged_rows`, as of the last change of behavior.
    unlogged_views: Mutex<ViewMap>,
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
    /// Creates an owner that counts `unlogged_rows` under [`OwnerBehavior::ProveUnloggedRows`].
    pub fn new(unlogged_rows: RowBatch) -> Self {
        Self {
            behavior: Mutex::default(),
            unlogged_rows,
            latest_views: Mutex::default(),
            unlogged_views: Mutex::default(),
            delayed_scan: Mutex::default(),
        }
    }

    /// Applies `behavior` from now on. `None` is honest.
    pub fn set_behavior(&self, behavior: Option<OwnerBehavior>) {
        if behavior == Some(OwnerBehavior::ProveUnloggedRows) {
            let views = self.latest_views.lock().clone();
            *self.unlogged_views.lock() = views.append_rows(&self.unlogged_rows);
        }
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

    fn prove_unlogged_rows(&self, request: ProofRequest<'_>, proof: &mut Vec<u8>) -> Option<()> {
        self.unlogged_views.lock().prove(&decode(request.scan).ok()?, proof).ok()
    }
}

impl Interceptor for DishonestOwner {
    fn prove(
        &self,
        honest_prover: &dyn Prover,
        request: ProofRequest<'_>,
        proof: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        use OwnerBehavior::*;
        let behavior = *self.behavior.lock();
        if behavior == Some(ProveUnloggedRows) {
            return self.prove_unlogged_rows(request, proof).ok_or(MissingReason::MissingView);
        }
        if behavior == Some(ProveOlderVersion) || behavior == Some(Equivocate(request.analyst)) {
            return prove_older_version(honest_prover, request, proof);
        }
        honest_prover.prove(request, proof)?;
        match (behavior, proof.last_mut()) {
            (Some(AlterProofs), Some(last_byte)) => *last_byte ^= 1,
            (Some(TruncateProofs), _) => drop(proof.pop()),
            (Some(OversizeProofs), _) => proof.resize(MAX_PROOF_BYTES + 1, 0),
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
        let behavior = *self.behavior.lock();
        if !matches!(behavior, Some(OwnerBehavior::DoubleResults | OwnerBehavior::SignTwoRoots)) {
            return;
        }
        let codec = CellCodec::new(scan, schema).expect("the owner has validated the scan");
        let mut cells = codec.decode_cells(bytes, root.row_count).expect("the cells are honest");
        if behavior == Some(OwnerBehavior::SignTwoRoots) {
            if cells.is_empty() || !self.delay_result(scan) {
                return;
            }
            tracing::info!(owner = %root.owner, "signing a second result root");
        }
        for cell in cells.values_mut() {
            *cell = cell.checked_add(cell).expect("simulated totals are small");
        }
        *bytes = codec.encode_cells(&cells);
    }

    fn repeats_evaluations(&self) -> bool {
        *self.behavior.lock() == Some(OwnerBehavior::SignTwoRoots)
    }

    fn alter_view_rows(&self, view: &View, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        self.get_false_rows()?.alter_view_rows(view, first_row, batch)
    }

    fn alter_index_rows(&self, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        self.get_false_rows()?.alter_index_rows(first_row, batch)
    }

    fn withholds_row_proof(&self, _analyst: MemberId) -> bool {
        *self.behavior.lock() == Some(OwnerBehavior::WithholdRowProofs)
    }

    fn alter_views(&self, views: &ViewMap) -> Option<ViewMap> {
        *self.latest_views.lock() = views.clone();
        match *self.behavior.lock() {
            Some(OwnerBehavior::CommitForgery(forgery)) => Some(forgery.forge_views(views)),
            _ => None,
        }
    }
}

/// A version that only adds a view leaves other proofs unchanged, so an older one can be correct.
fn prove_older_version(
    prover: &dyn Prover,
    request: ProofRequest<'_>,
    proof: &mut Vec<u8>,
) -> Result<(), MissingReason> {
    let mut honest_proof = Vec::new();
    prover.prove(request, &mut honest_proof)?;
    for version in (1..request.version).rev() {
        prover.prove(ProofRequest { version, ..request }, proof)?;
        if *proof != honest_proof {
            return Ok(());
        }
        proof.clear();
    }
    Err(MissingReason::UnknownVersion)
}
