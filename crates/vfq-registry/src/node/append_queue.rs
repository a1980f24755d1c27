//! Holds back a leader's appends until their writes are verified.
//!
//! A merge takes up to a second to verify. That runs off the consensus thread, and heartbeats do not
//! pass through this queue.

use std::collections::VecDeque;

use raft::eraftpb::Message;
use raft::{GetEntriesContext, Raft, RaftLog};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::Environment;
use super::verification::{VerificationError, decode_batch, verify_entries};
use crate::state_machine::{Batch, StateMachine};
use crate::storage::raft_log::{LogId, RaftEntry, RaftStorage};

/// Further appends are dropped, and the leader sends them again.
const MAX_QUEUED_APPEND_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct AppendQueue {
    appends: VecDeque<Message>,
    verification: Option<Verification>,
}

struct Verification {
    append: Message,
    /// The end of the log that `append` is verified against.
    last_id: LogId,
    result: oneshot::Receiver<Result<(), VerificationError>>,
}

impl AppendQueue {
    pub fn push_append(&mut self, append: Message) {
        if self.appends.len() < MAX_QUEUED_APPEND_COUNT {
            self.appends.push_back(append);
        }
    }

    /// Returns the next append and the result of its verification, if that has ended. The caller
    /// steps `raft` with a valid append before it calls this again.
    pub fn pop_append(
        &mut self,
        raft: &Raft<RaftStorage>,
        machine: &StateMachine,
        environment: &mut dyn Environment,
    ) -> Option<(Message, Result<(), VerificationError>)> {
        let log = &raft.raft_log;
        // `machine` has yet to install this snapshot.
        if log.unstable_snapshot().is_some() {
            return None;
        }
        let last_id = LogId { term: log.last_term(), index: log.last_index() };
        loop {
            if let Some(verification) = &mut self.verification {
                let result = verification.result.try_recv();
                if matches!(result, Err(TryRecvError::Empty)) {
                    return None;
                }
                let verification = self.verification.take()?;
                if let Some(result) = result.ok().filter(|_| verification.last_id == last_id) {
                    return Some((verification.append, result));
                }
            }
            let mut append = self.pop_merged_appends()?;
            let mut indexes = (append.index..).skip(1).zip(&append.entries);
            if !indexes.all(|(index, entry)| entry.index == index) {
                return Some((append, Err(VerificationError::NonConsecutiveEntries)));
            }
            let is_accepted = append.term >= raft.term
                && append.index >= log.committed
                && log.match_term(append.index, append.log_term);
            // Raft gets only verified entries. It needs none to refuse an append.
            if !is_accepted {
                append.entries.clear();
            }
            remove_stored_entries(&mut append, log);
            let new_entries = Vec::from_iter(append.entries.iter().cloned().map(RaftEntry::from));
            if !new_entries.iter().any(|entry| Batch::has_writes(&entry.data)) {
                let result = (new_entries.iter().filter(|entry| !entry.data.is_empty()))
                    .try_for_each(|entry| decode_batch(&entry.data).map(drop));
                return Some((append, result));
            }
            let (start, end) = (machine.applied_id.index + 1, new_entries[0].id.index);
            let stored_entries = log.slice(start, end, None, GetEntriesContext::empty(false));
            let stored_entries = stored_entries.expect("unapplied entries are not compacted");
            let stored_entries = Vec::from_iter(stored_entries.into_iter().map(RaftEntry::from));
            let (state, (sender, result)) = (machine.state.clone(), oneshot::channel());
            environment.run_task(Box::new(move || {
                let _ = sender.send(verify_entries(state, &stored_entries, &new_entries));
            }));
            self.verification = Some(Verification { append, last_id, result });
        }
    }

    /// Joins consecutive appends, so that they still share one sync of the write-ahead log.
    fn pop_merged_appends(&mut self) -> Option<Message> {
        let mut merged = self.appends.pop_front()?;
        while let Some(next) = self.appends.pop_front_if(|next| {
            let end = merged.entries.last().map(|entry| (entry.index, entry.term));
            (next.from, next.term) == (merged.from, merged.term)
                && (next.index, next.log_term) == end.unwrap_or((merged.index, merged.log_term))
        }) {
            merged.commit = merged.commit.max(next.commit);
            next.entries.into_iter().for_each(|entry| merged.entries.push(entry));
        }
        Some(merged)
    }
}

/// Makes `append` start after its leading entries that have the index and term of a stored entry.
fn remove_stored_entries(append: &mut Message, log: &RaftLog<RaftStorage>) {
    let mut entries = append.take_entries().into_iter().peekable();
    while let Some(entry) = entries.next_if(|entry| log.match_term(entry.index, entry.term)) {
        (append.index, append.log_term) = (entry.index, entry.term);
    }
    append.entries = entries.collect();
}
