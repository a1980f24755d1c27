//! A coordinator that runs the real code, but alters what it receives and sends.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_coordinator::lanes::VerifiedReplies;
use vfq_coordinator::{FaultHook, Interception};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::SecretKey;
use vfq_core::predicate::Predicate;
use vfq_core::round::{Opening, Refusal, ResultLeaf, ResultTag};
use vfq_core::row_scan::RowScan;
use vfq_core::state::RecordsDelta;
use vfq_core::sync::{Receipt, SealedCheckpoint, StateUpdate};
use vfq_protocol::proofs::{MissingReason, append_item, decode_items};
use vfq_protocol::rounds::{
    LaneEvent, LaneTask, OwnerDelay, RoundUpdate, ScanReply, compress_scan, expand_scan,
};
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::Rejection;

/// A false list of unavailable owners names this many, whether or not they exist.
const LISTED_OWNER_COUNT: u32 = 256;

/// One way in which a coordinator departs from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum CoordinatorBehavior {
    /// Omits the results of owners with an even identifier from its entries.
    DropContributions,
    /// Sends every result of a block twice.
    DuplicateContributions,
    /// Logs each result as that of another owner.
    SwapContributions,
    /// Flips one bit of every result, and logs that.
    AlterContributions,
    /// Logs the true blocks, and sends them with another salt.
    AlterBlocks,
    /// Logs every result as withheld.
    WithholdResults,
    /// Claims that owners have given the first asker of each scan no tag.
    WithholdTags,
    /// Replaces every tag.
    AlterTags,
    /// Replaces every tag, and returns no opening.
    RefuseOpenings,
    /// Sends blocks, and submits no entry.
    SubmitNoEntries,
    /// Asks owners for scans that select no row, and logs their results.
    SubstituteScans,
    /// Asks owners for the version before the requested one, and logs their results.
    AskOlderVersion,
    /// Logs its entries, but sends no block and lists every owner as offline.
    ClaimOffline,
    /// The same, but lists every owner as long overdue.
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
    /// Refuses every subscription and retry as overload.
    RefuseResults,
    /// Logs each owner's reply to an earlier lane in place of the current one.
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
    recorded_replies: Mutex<HashMap<OwnerId, Bytes>>,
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
            (Some(HideRootUpdates), RecordsDelta::Summary { roots, .. }) => roots.clear(),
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
                Interception::Answer(Ok(Response::Round(round)))
            }
            (Some(RefuseRounds), Request::JoinRound { .. })
            | (Some(RefuseResults), Request::Subscribe { .. } | Request::RetryOwners(_)) => {
                Interception::Answer(Err(RequestError::Overloaded("no capacity".into())))
            }
            (Some(RefuseOpenings), Request::GetOpenings(_)) => {
                Interception::Answer(Ok(Response::Openings(Vec::new())))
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
        if *self.behavior.lock() == Some(CoordinatorBehavior::SubmitNoEntries) {
            self.fault_count.fetch_add(1, Ordering::Relaxed);
            *request = Request::ProveConsistency { old_size: 1, new_size: 1 };
        }
    }

    fn alter_replies(&self, VerifiedReplies { valid, invalid, .. }: &mut VerifiedReplies) {
        use CoordinatorBehavior::*;
        let behavior = *self.behavior.lock();
        let originals =
            Vec::from_iter(valid.iter().map(|reply| (reply.owner, reply.bytes.clone())));
        match behavior {
            Some(DropContributions) => valid.retain(|reply| reply.owner.0 % 2 == 1),
            Some(SubstituteScans | AskOlderVersion) => {
                valid.extend(invalid.extract_if(.., |reply| {
                    list_tag_counts(&reply.bytes)
                        .is_some_and(|counts| counts.len() == reply.scans.positions.len())
                }))
            }
            Some(SwapContributions) => {
                for [left, right] in valid
                    .as_chunks_mut()
                    .0
                    .iter_mut()
                    .filter(|[left, right]| left.scans == right.scans)
                {
                    std::mem::swap(&mut left.bytes, &mut right.bytes);
                }
            }
            Some(OccupyPositions) => {
                for reply in valid.iter_mut() {
                    let earlier = self.recorded_replies.lock().get(&reply.owner).cloned();
                    let has_same_layout =
                        |earlier: &Bytes| list_tag_counts(earlier) == list_tag_counts(&reply.bytes);
                    reply.bytes = earlier.filter(has_same_layout).unwrap_or(reply.bytes.clone());
                }
            }
            Some(behavior) => {
                valid.iter_mut().for_each(|reply| reply.bytes = alter_reply(behavior, &reply.bytes))
            }
            None => {}
        }
        let is_unchanged =
            valid.iter().map(|reply| (reply.owner, reply.bytes.clone())).eq(originals.clone());
        self.fault_count.fetch_add(usize::from(!is_unchanged), Ordering::Relaxed);
        self.recorded_replies.lock().extend(originals);
    }

    fn alter_response(&self, response: &mut Response) {
        let behavior = *self.behavior.lock();
        match (&mut *response, behavior) {
            (Response::Lane(update), Some(behavior)) => {
                let mut event = Some(update.event.clone());
                self.alter_value(&mut event, |event| alter_event(behavior, event));
                match event {
                    Some(event) => update.event = event,
                    None => *response = Response::Done,
                }
            }
            (Response::RowProof(_, outcome), Some(behavior)) => {
                self.alter_value(outcome, |outcome| alter_row_proof(behavior, outcome));
            }
            (Response::Round(round), _) => {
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
        (CoordinatorBehavior::WithholdRowProofs, RowProofOutcome::Proof(..)) => {
            *outcome = RowProofOutcome::Accepted;
        }
        (CoordinatorBehavior::AlterRowProofs, RowProofOutcome::Proof(reply, _)) => {
            let mut proof = reply.proof.to_vec();
            proof[reply.proof.len() / 2] ^= 1;
            reply.proof = proof.into();
        }
        _ => {}
    }
}

/// Returns the number of tags of each item of `reply`, unless it is malformed.
fn list_tag_counts(reply: &[u8]) -> Option<Vec<usize>> {
    let items = decode_items::<ScanReply<'_>>(reply.get(Opening::SIGNATURE_BYTES..)?);
    items.map(|item| Some(item.ok()?.tags.len())).collect()
}

fn alter_reply(behavior: CoordinatorBehavior, reply: &[u8]) -> Bytes {
    use CoordinatorBehavior::*;
    let (signature, items) = reply.split_at(Opening::SIGNATURE_BYTES);
    let mut altered = signature.to_vec();
    for ScanReply { mut leaf, mut tags } in decode_items(items).flatten() {
        let mut altered_cells;
        match (behavior, leaf) {
            (AlterContributions, ResultLeaf::Cells(salt, cells)) if !cells.is_empty() => {
                altered_cells = cells.to_vec();
                altered_cells[cells.len() / 2] ^= 1;
                leaf = ResultLeaf::Cells(salt, &altered_cells);
            }
            (WithholdResults, _) => {
                leaf = ResultLeaf::Withheld(Hash::ZERO, Refusal::BandwidthLimit)
            }
            (WithholdTags, _) => tags[0] = None,
            (AlterTags | RefuseOpenings, _) => tags.fill(Some(ResultTag::default())),
            _ => {}
        }
        append_item(&mut altered, &ScanReply { leaf, tags });
    }
    altered.into()
}

/// `None` drops the update.
fn alter_event(behavior: CoordinatorBehavior, event: &mut Option<LaneEvent>) {
    use CoordinatorBehavior::*;
    let list_owners =
        |delay| (0..LISTED_OWNER_COUNT).map(|owner| (OwnerId(owner), delay)).collect();
    match (behavior, &mut *event) {
        (DuplicateContributions, Some(LaneEvent::Blocks(entry))) => {
            for tagged in &mut entry.blocks {
                (tagged.block.body, tagged.tags) =
                    (tagged.block.body.repeat(2).into(), tagged.tags.repeat(2).into());
            }
        }
        (AlterBlocks, Some(LaneEvent::Blocks(entry))) => {
            entry.blocks.iter_mut().for_each(|tagged| tagged.block.salt[0] ^= 1)
        }
        (ClaimOffline, Some(LaneEvent::Status(status))) => {
            status.unavailable_owners = list_owners(OwnerDelay::Missing(MissingReason::Offline));
        }
        (ClaimLate, Some(LaneEvent::Status(status))) => {
            status.unavailable_owners = list_owners(OwnerDelay::Overdue { overdue_ms: u32::MAX });
        }
        (ClaimOffline | ClaimLate | StaySilent | DenyRequests | RefuseResults, _)
        | (WithholdLogProofs, Some(LaneEvent::Logged(_))) => *event = None,
        _ => {}
    }
}
