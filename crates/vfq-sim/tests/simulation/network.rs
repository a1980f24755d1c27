//! Virtual time, and connections that deliver in order, stall, time out and are dialed again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use vfq_core::round::Lane;
use vfq_protocol::limits::{MAX_RECONNECT_DELAY, MIN_RECONNECT_DELAY, PING_TIMEOUT};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_protocol::{Request, RequestError, Response};
use vfq_registry::virtual_node::NodeMessage;

use crate::faults::Fault;

/// The delay of a message whose packet is lost.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);

/// Of two parties, the greater one dials.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Node(usize),
    Coordinator(usize),
    Owner(usize),
    Client(usize),
}

pub enum Message {
    Node(NodeMessage),
    Request(u64, Box<Request>),
    Cancel(u64),
    /// A partial response or a result.
    Response(u64, Box<Result<Response, RequestError>>),
    /// A lane, the version of the owner's root, and the encoded task.
    LaneRequest(Lane, u64, Bytes),
    LaneOutcome(Lane, Result<Bytes, MissingReason>),
    LaneProgress(Lane),
    ProofRequest(u64),
    ProofOutcome(u64, RowProofOutcome),
    Ping,
}

pub enum Input {
    /// The process starts, without any memory of an earlier one.
    Start,
    Connected(Party),
    Disconnected(Party),
    Message(Party, Message),
    Timer,
}

pub enum Event {
    /// For a party, and only if this link still has this generation.
    Input(Party, Input, Option<(LinkId, u32)>),
    Dial(LinkId),
    Timeout(LinkId, u32),
    Resume(Party),
    Fault(Fault, Duration),
    /// A pause that is too short to excuse anything.
    ShortPause(Party, Duration),
    /// The index of a client and of a statement.
    Query(usize, usize),
    Append(usize),
}

/// The server and the dialer.
pub type LinkId = (Party, Party);

#[derive(Default)]
pub struct Link {
    pub is_open: bool,
    pub generation: u32,
    /// Nothing passes before this time.
    pub blocked_until: Duration,
    /// Until this time, each message takes this much longer.
    pub delay: (Duration, Duration),
    /// Until this time, a tenth of the packets are lost.
    pub lossy_until: Duration,
    /// Whether the server has not noticed the end of the last connection.
    is_half_open: bool,
    reconnect_delay: Duration,
    /// When the last message arrives, in each direction.
    arrival_times: [Duration; 2],
}

pub struct Network {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub links: BTreeMap<LinkId, Link>,
    /// The one-way delay of owners' and clients' links.
    pub wan_delay: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

pub fn get_link_id(first: Party, second: Party) -> LinkId {
    (first.min(second), first.max(second))
}

impl Network {
    pub fn new(rng: ChaCha8Rng, wan_delay: Duration) -> Self {
        let (now, links, events, event_count) = Default::default();
        Self { now, rng, links, wan_delay, events, event_count }
    }

    pub fn schedule_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time.max(self.now), self.event_count), event);
    }

    /// Advances to the next event.
    pub fn pop_event(&mut self) -> Event {
        let ((time, _), event) = self.events.pop_first().expect("nodes always have a timer");
        self.now = time;
        event
    }

    pub fn draw_duration(&mut self, min_ms: u64, max_ms: u64) -> Duration {
        Duration::from_micros(self.rng.random_range(1_000 * min_ms..=1_000 * max_ms))
    }

    /// Drops `message` unless the connection is open.
    pub fn send_message(&mut self, sender: Party, recipient: Party, message: Message) {
        let id = get_link_id(sender, recipient);
        let is_wan = matches!(id.1, Party::Owner(_) | Party::Client(_));
        let base_delay = if is_wan { self.wan_delay } else { Duration::from_millis(1) };
        let mut delay = base_delay.mul_f64(self.rng.random_range(1.0..1.2));
        let link = self.links.get_mut(&id).expect("the parties have a link");
        if !link.is_open {
            return;
        }
        if self.now < link.delay.0 {
            delay += link.delay.1;
        }
        if self.now < link.lossy_until && self.rng.random_bool(0.1) {
            // Nodes drop messages for which their queues have no room.
            if matches!(message, Message::Node(_)) && self.rng.random() {
                return;
            }
            delay += RETRANSMISSION_DELAY;
        }
        let arrival_time = &mut link.arrival_times[usize::from(sender == id.0)];
        *arrival_time = (self.now.max(link.blocked_until) + delay).max(*arrival_time);
        let (time, generation) = (*arrival_time, link.generation);
        let input = Input::Message(sender, message);
        self.schedule_event(time, Event::Input(recipient, input, Some((id, generation))));
    }

    /// Makes the dialer of `id` close it, unless the server's silence ends before its ping timeout.
    pub fn schedule_timeout(&mut self, id: LinkId, silence_end: Duration) {
        let time = self.now + PING_TIMEOUT + self.draw_duration(0, 2_000);
        if time < silence_end {
            self.schedule_event(time, Event::Timeout(id, self.links[&id].generation));
        }
    }

    pub fn open_link(&mut self, id @ (server, dialer): LinkId) {
        let link = self.links.get_mut(&id).unwrap();
        (link.is_open, link.reconnect_delay) = (true, Duration::ZERO);
        link.arrival_times = Default::default();
        if std::mem::take(&mut link.is_half_open) {
            self.schedule_input(server, Input::Disconnected(dialer));
        }
        self.schedule_input(server, Input::Connected(dialer));
        self.schedule_input(dialer, Input::Connected(server));
    }

    /// Drops the messages in flight. After a timeout, the server learns of it with the next dial.
    pub fn close_link(&mut self, id @ (server, dialer): LinkId, is_timeout: bool) {
        let link = self.links.get_mut(&id).unwrap();
        if !std::mem::take(&mut link.is_open) {
            return;
        }
        (link.generation, link.is_half_open) = (link.generation + 1, is_timeout);
        self.schedule_input(dialer, Input::Disconnected(server));
        if !is_timeout {
            self.schedule_input(server, Input::Disconnected(dialer));
        }
        self.schedule_dial(id);
    }

    pub fn schedule_dial(&mut self, id: LinkId) {
        let delay = &mut self.links.get_mut(&id).unwrap().reconnect_delay;
        *delay = (2 * *delay).clamp(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
        let time = self.now + delay.mul_f64(self.rng.random_range(0.25..1.0));
        self.schedule_event(time, Event::Dial(id));
    }

    pub fn schedule_input(&mut self, party: Party, input: Input) {
        self.schedule_event(self.now, Event::Input(party, input, None));
    }
}
