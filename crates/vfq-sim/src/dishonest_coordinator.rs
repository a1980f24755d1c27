//! A coordinator that runs the real code, but alters what it receives and sends.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_coordinator::{FaultHook, Interception};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::SecretKey;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::state::RecordsDelta;
use vfq_core::sync::{Receipt, SealedCheckpoint, StateUpdate};
use vfq_protocol::old_rounds::{LaneTask, RoundUpdate, SubmittedRoot, compress_scan, expand_scan};
use vfq_protocol::proofs::{MissingReason, Outcome, ProofChunk, append_item};
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::Rejection;

/// One way in which a coordinator departs from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum CoordinatorBehavior {
    /// Omits the outcomes of owners with an even identifier.
    DropContributions,
    /// Sends every outcome twice.
    DuplicateContributions,
    /// Attributes each outcome to another owner.
    SwapContributions,
    /// Flips one bit of every result.
    AlterContributions,
    /// Asks owners for scans that select no row, and forwards their signed results.
    SubstituteScans,
    /// Asks owners for the version before the requested one.
    AskOlderVersion,
    /// Reports every owner as offline.
    ClaimOffline,
    /// Reports every owner as late, and sends no final outcome.
    ClaimLate,
    /// Answers syncs with the last update that it sent before it became dishonest.
    ReplayCheckpoint,
    /// Alters the root of every checkpoint and signs it with its own key.
    ForgeCheckpoint,
    /// Sends the current checkpoint with an earlier seal and that seal's state.
    ReplaySeal,
    /// Omits the changed owner records from analysts' updates.
    HideRootUpdates,
    /// Reports every write as conflicting, without submitting it.
    RejectWrites,
    /// Answers every write with the receipt of an earlier one, without submitting it.
    ReplayReceipt,
    /// Refuses every request as forbidden.
    DenyRequests,
    /// Answers pings and no request.
    StaySilent,
    /// Sends results, but never the proofs that they are logged.
    WithholdLogProofs,
    /// Answers every request for a round with an earlier round.
    ReplayRound,
    /// Refuses every request for a round as overload.
    RefuseRounds,
    /// Refuses every request for results as overload.
    RefuseResults,
    /// Submits each owner's signed result root of the previous round in place of the current one.
    OccupyPositions,
    /// Reports that owners are still working on the row proofs that they have sent.
    WithholdRowProofs,
    /// Flips one bit of every row proof.
    AlterRowProofs,
}

/// The fault hook of a coordinator whose behavior can change while it runs. It starts honest.
#[derive(Default)]
pub struct DishonestCoordinator {
    behavior: Mutex<Option<CoordinatorBehavior>>,
    /// The latest honest update with the full scope, and the latest with an owner's scope.
    recorded_updates: Mutex<[Option<StateUpdate>; 2]>,
    recorded_receipt: Mutex<Option<Box<Receipt>>>,
    recorded_round: Mutex<Option<Box<RoundUpdate>>>,
    recorded_roots: Mutex<HashMap<OwnerId, SubmittedRoot>>,
    fault_count: AtomicUsize,
}

impl DishonestCoordinator {
    /// Applies `behavior` from now on. `None` is honest.
    pub fn set_behavior(&self, behavior: Option<CoordinatorBehavior>) {
        *self.behavior.lock() = behavior;
    }

    /// Returns the number of requests and responses that have been altered or withheld.
    pub fn count_faults(&self) -> usize {
        self.fault_count.load(Ordering::Relaxed)
    }

    /// Applies `alter` to `value`, and counts a fault if that changed it.
    fn alter_value<T: Clone + PartialEq>(&self, value: &mut T, alter: impl FnOnce(&mut T)) {
        let original = value.clone();
        alter(value);
        self.fault_count.fetch_add(usize::from(*value != original), Ordering::Relaxed);
    }

    fn alter_update(&self, behavior: Option<CoordinatorBehavior>, update: &mut StateUpdate) {
        use CoordinatorBehavior::*;
        let scope_index = usize::from(matches!(update.delta.records, RecordsDelta::Owner { .. }));
        let mut recorded_updates = self.recorded_updates.lock();
        let recorded = recorded_updates[scope_index].get_or_insert_with(|| update.clone());
        match (behavior, &mut update.delta.records) {
            (Some(ReplayCheckpoint), _) => *update = recorded.clone(),
            (Some(ReplaySeal), _) => {
                let signed = update.checkpoint.signed.clone();
                update.checkpoint = SealedCheckpoint { signed, ..recorded.checkpoint.clone() };
                update.delta = recorded.delta.clone();
            }
            (Some(ForgeCheckpoint), _) => {
                let checkpoint = &mut update.checkpoint.signed;
                checkpoint.body.root.0[0] ^= 1;
                let signature = checkpoint.body.sign(&SecretKey::from_seed([0; 32]));
                checkpoint.signatures.iter_mut().for_each(|entry| entry.signature = signature);
            }
            (Some(HideRootUpdates), RecordsDelta::Full { roots, .. }) => roots.clear(),
            _ => *recorded = update.clone(),
        }
    }
}

impl FaultHook for DishonestCoordinator {
    fn intercept_request(&self, request: &mut Request) -> Interception {
        use CoordinatorBehavior::*;
        let behavior = *self.behavior.lock();
        let interception = match (behavior, request) {
            (Some(RejectWrites), Request::Submit(_)) => {
                let conflict =
                    Rejection::RootConflict { current_version: u64::MAX, current_root: Hash::ZERO };
                Interception::Answer(Err(RequestError::Rejected(conflict)))
            }
            (Some(ReplayReceipt), Request::Submit(_)) => match self.recorded_receipt.lock().clone()
            {
                Some(receipt) => Interception::Answer(Ok(Response::Receipt(receipt))),
                None => return Interception::Forward,
            },
            (Some(ReplayRound), Request::JoinRound { .. })
                if let Some(round) = self.recorded_round.lock().clone() =>
            {
                Interception::Answer(Ok(Response::OldRound(round)))
            }
            (Some(RefuseRounds), Request::JoinRound { .. })
            | (Some(RefuseResults), Request::GetResults(_)) => {
                Interception::Answer(Err(RequestError::Overloaded("no capacity".into())))
            }
            (Some(DenyRequests), _) => Interception::Answer(Err(RequestError::Forbidden)),
            (Some(StaySilent), _) => Interception::Ignore,
            _ => return Interception::Forward,
        };
        self.fault_count.fetch_add(1, Ordering::Relaxed);
        interception
    }

    fn alter_lane_request(&self, version: &mut u64, task: &mut Vec<u8>) {
        match *self.behavior.lock() {
            Some(CoordinatorBehavior::SubstituteScans) => self.alter_value(task, substitute_scans),
            Some(CoordinatorBehavior::AskOlderVersion) => {
                self.alter_value(version, |version| *version = version.saturating_sub(1));
            }
            _ => {}
        }
    }

    fn alter_registry_request(&self, request: &mut Request) {
        let Request::SubmitResultRoots(_, roots) = request else { return };
        let is_dishonest = *self.behavior.lock() == Some(CoordinatorBehavior::OccupyPositions);
        for root in roots {
            let previous = self.recorded_roots.lock().insert(root.owner, *root);
            if let Some(previous) = previous.filter(|_| is_dishonest) {
                self.alter_value(root, |root| *root = previous);
            }
        }
    }

    fn alter_response(&self, response: &mut Response) {
        let behavior = *self.behavior.lock();
        match (&mut *response, behavior) {
            (Response::Results(chunks), Some(behavior)) => {
                for chunk in chunks {
                    self.alter_value(&mut chunk.outcomes, |chunk| {
                        *chunk = alter_chunk(behavior, chunk)
                    });
                }
            }
            (Response::LogProof(..), Some(CoordinatorBehavior::WithholdLogProofs)) => {
                self.fault_count.fetch_add(1, Ordering::Relaxed);
                *response = Response::Results(Vec::new());
            }
            (Response::RowProof(_, outcome), Some(behavior)) => {
                self.alter_value(outcome, |outcome| alter_row_proof(behavior, outcome));
            }
            (Response::OldRound(round), _) => {
                *self.recorded_round.lock() = Some(round.clone());
                self.alter_value(&mut round.update, |update| self.alter_update(behavior, update));
            }
            (Response::State(update), _) => {
                self.alter_value(update, |update| self.alter_update(behavior, update));
            }
            (Response::Receipt(receipt), _) => {
                *self.recorded_receipt.lock() = Some(receipt.clone())
            }
            _ => {}
        }
    }
}

/// Gives each scan of the encoded `task` a filter that selects no row.
fn substitute_scans(task: &mut Vec<u8>) {
    let mut altered: LaneTask<'_> = decode(task).expect("the coordinator has encoded the task");
    let scans = Vec::from_iter(altered.scans.iter().map(|assigned| {
        let mut bytes = Vec::new();
        expand_scan(assigned.scan, &mut bytes);
        if let Ok(scan) = decode::<RowScan>(&bytes) {
            bytes = encode(&RowScan { filter: Predicate::Or(Vec::new()), ..scan });
        }
        compress_scan(&bytes)
    }));
    altered.scans.iter_mut().zip(&scans).for_each(|(assigned, scan)| assigned.scan = scan);
    *task = encode(&altered);
}

fn alter_row_proof(behavior: CoordinatorBehavior, outcome: &mut RowProofOutcome) {
    match (behavior, &mut *outcome) {
        (CoordinatorBehavior::WithholdRowProofs, RowProofOutcome::Proof(_)) => {
            *outcome = RowProofOutcome::Accepted;
        }
        (CoordinatorBehavior::AlterRowProofs, RowProofOutcome::Proof(reply)) => {
            let mut proof = reply.proof.to_vec();
            proof[reply.proof.len() / 2] ^= 1;
            reply.proof = proof.into();
        }
        _ => {}
    }
}

fn alter_chunk(behavior: CoordinatorBehavior, chunk: &ProofChunk) -> ProofChunk {
    use CoordinatorBehavior::*;
    let mut items = Vec::new();
    for (mut owner, mut outcome) in chunk.iter().flatten() {
        let mut altered_proof;
        match (behavior, outcome) {
            (DropContributions, _) if owner.0 % 2 == 0 => continue,
            (DuplicateContributions, _) => append_item(&mut items, &(owner, outcome)),
            (SwapContributions, _) => owner.0 ^= 1,
            (AlterContributions, Outcome::Proof(proof)) if !proof.is_empty() => {
                altered_proof = proof.to_vec();
                altered_proof[owner.index() * 31 % proof.len()] ^= 1 << (owner.0 % 8);
                outcome = Outcome::Proof(&altered_proof);
            }
            (ClaimOffline, _) => outcome = Outcome::Missing(MissingReason::Offline),
            (ClaimLate, _) => outcome = Outcome::Late,
            _ => {}
        }
        append_item(&mut items, &(owner, outcome));
    }
    ProofChunk(items.into())
}
