//! Simulated time, and a network that delays, reorders, duplicates and drops messages.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::MessageType;
use rand::Rng;
use vfq_core::keys::PublicKey;

use crate::node::message::PeerMessage;

/// Longer than a recovery, so messages outlive the incarnations that send and expect them.
const MAX_DELAY_MS: u64 = 4_000;

pub(super) enum Event {
    Tick,
    Message(PublicKey, Box<PeerMessage>),
    Disconnect(PublicKey),
    Task(Box<dyn FnOnce() + Send>),
}

#[derive(Default)]
pub(super) struct Network {
    pub now_ms: u64,
    /// Pairs of sender and recipient.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// The probability of a loss, and also of a duplicate and of a long delay.
    pub fault_probability: f64,
    /// Added to the delay of every message.
    pub min_delay_ms: u64,
    /// Added to the delay of each message from this node.
    pub slow_sender: Option<(usize, u64)>,
    /// Whether every transfer of archive blocks is lost.
    pub drops_blocks: bool,
    /// Whether every log that a recovering node asks for is lost.
    pub drops_logs: bool,
    pub append_response_count: u64,
    /// The recipient and the event, by time and then by order of scheduling.
    events: BTreeMap<(u64, u64), (usize, Event)>,
    event_count: u64,
}

impl Network {
    pub fn schedule_event(&mut self, delay_ms: u64, recipient: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now_ms + delay_ms, self.event_count), (recipient, event));
    }

    /// Advances time to the next event, or to `deadline_ms` if that is earlier.
    pub fn pop_event(&mut self, deadline_ms: u64) -> Option<(usize, Event)> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= deadline_ms);
        self.now_ms = entry.as_ref().map_or(deadline_ms, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }

    pub fn send_message(
        &mut self,
        rng: &mut impl Rng,
        link: (usize, usize),
        sender_key: PublicKey,
        message: &PeerMessage,
    ) {
        if let PeerMessage::Raft(message) = message
            && let Some(message) = message.clone().into_library()
        {
            self.append_response_count +=
                u64::from(message.msg_type == MessageType::MsgAppendResponse);
        }
        if self.drops_blocks && matches!(message, PeerMessage::BlockRequest { .. }) {
            return;
        }
        if self.drops_logs && matches!(message, PeerMessage::LogResponse { .. }) {
            return;
        }
        if self.blocked_links.contains(&link) || rng.random_bool(self.fault_probability) {
            return;
        }
        for _ in 0..=u8::from(rng.random_bool(self.fault_probability)) {
            let max_delay_ms =
                if rng.random_bool(self.fault_probability) { MAX_DELAY_MS } else { 10 };
            let slow_sender = self.slow_sender.filter(|&(sender, _)| sender == link.0);
            self.schedule_event(
                self.min_delay_ms
                    + slow_sender.map_or(0, |(_, delay_ms)| delay_ms)
                    + rng.random_range(1..max_delay_ms),
                link.1,
                Event::Message(sender_key, Box::new(message.clone())),
            );
        }
    }
}
