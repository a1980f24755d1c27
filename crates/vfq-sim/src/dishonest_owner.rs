//! An owner that runs the real code, but alters its proofs or commits malformed trees.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_core::ids::MemberId;
use vfq_core::tree_format::MAX_PROOF_BYTES;
use vfq_net::Prover;
use vfq_net::proofs::{MissingReason, ProofRequest};
use vfq_owner::Interceptor;
use vfq_rows::RowBatch;
use vfq_tree::ViewMap;
use vfq_tree::forgery::Forgery;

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
}

/// The interceptor of an owner whose behavior can change while it runs. It starts honest.
pub struct DishonestOwner {
    behavior: Mutex<Option<OwnerBehavior>>,
    unlogged_rows: RowBatch,
    latest_views: Mutex<ViewMap>,
    /// `latest_views` with `unlogged_rows`, as of the last change of behavior.
    unlogged_views: Mutex<ViewMap>,
}

impl DishonestOwner {
    /// Creates an owner that counts `unlogged_rows` under [`OwnerBehavior::ProveUnloggedRows`].
    pub fn new(unlogged_rows: RowBatch) -> Self {
        Self {
            behavior: Mutex::default(),
            unlogged_rows,
            latest_views: Mutex::default(),
            unlogged_views: Mutex::default(),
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
