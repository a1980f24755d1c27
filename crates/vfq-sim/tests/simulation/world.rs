//! The event loop that runs all parties.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use vfq_protocol::{Request, RequestError, Response};

use crate::checker::{Checker, Violation};
use crate::client::Client;
use crate::coordinator::Coordinator;
use crate::faults::{Behavior, Fault, FaultRecord};
use crate::fixture::{CLIENT_COUNT, Fixture, NODE_COUNT};
use crate::network::{Event, Input, Link, LinkId, Message, Network, Party, get_link_id};
use crate::owner::Owner;
use crate::registry::RegistryNode;

/// An event loop that takes more steps at one instant does not let time advance.
const MAX_STEPS_PER_INSTANT: u32 = 100_000;

/// A bug in a party that the checker takes to be correct.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::VariantArray)]
pub enum SeededBug {
    /// An owner signs for the requested version, and evaluates its latest rows.
    EvaluateLatestRows,
    /// A client attributes each status to every coordinator.
    TrustOneStatus,
    /// A coordinator replays a request's blocks with each retry.
    ReplayAtRetry,
    /// A coordinator submits entries only while node 0 leads.
    IgnoreFailover,
    /// A coordinator never tells its machine that an owner has reconnected.
    ForgetReconnections,
}

/// What a party can reach during one step.
pub struct Context<'a> {
    pub party: Party,
    pub fixture: &'static Fixture,
    pub network: &'a mut Network,
    pub checker: &'a mut Checker,
    pub behavior: Option<Behavior>,
    pub bug: Option<SeededBug>,
}

#[derive(Default)]
struct Host {
    is_running: bool,
    /// While the process is paused, the inputs that wait for it.
    inbox: Option<Vec<Input>>,
    pause_start: Duration,
    /// No [`Event::Resume`] before this time has an effect.
    resume_time: Duration,
    timer: Option<Duration>,
    /// It applies until the given time.
    behavior: Option<(Behavior, Duration)>,
}

pub struct World {
    pub network: Network,
    pub checker: Checker,
    pub bug: Option<SeededBug>,
    fixture: &'static Fixture,
    hosts: BTreeMap<Party, Host>,
    nodes: Vec<RegistryNode>,
    coordinators: Vec<Coordinator>,
    pub owners: Vec<Owner>,
    clients: Vec<Client>,
    trace: DefaultHasher,
}

impl Context<'_> {
    pub fn get_time(&self) -> Duration {
        self.network.now
    }

    pub fn send_message(&mut self, recipient: Party, message: Message) {
        self.network.send_message(self.party, recipient, message);
    }

    pub fn send_request(&mut self, recipient: Party, id: u64, request: Request) {
        self.send_message(recipient, Message::Request(id, request.into()));
    }

    pub fn send_result(
        &mut self,
        recipient: Party,
        id: u64,
        result: Result<Response, RequestError>,
    ) {
        self.send_message(recipient, Message::Response(id, result.into()));
    }
}

impl World {
    pub fn new(fixture: &'static Fixture, seed: u64, wan_delay: Duration) -> Self {
        let mut network = Network::new(ChaCha8Rng::seed_from_u64(seed), wan_delay);
        let (coordinator_count, owner_count) =
            (fixture.coordinator_keys.len(), fixture.owners.len());
        let nodes = || (0..NODE_COUNT).map(Party::Node);
        let coordinators = || (0..coordinator_count).map(Party::Coordinator);
        let dialers = (nodes().chain(coordinators()))
            .chain((0..owner_count).map(Party::Owner))
            .chain((0..CLIENT_COUNT).map(Party::Client));
        let mut hosts = BTreeMap::new();
        for dialer in dialers {
            let servers: Vec<_> = match dialer {
                Party::Node(_) | Party::Coordinator(_) => {
                    nodes().filter(|&it| it < dialer).collect()
                }
                Party::Owner(index) => {
                    fixture.list_coordinators(index).into_iter().map(Party::Coordinator).collect()
                }
                Party::Client(_) => coordinators().collect(),
            };
            for server in servers {
                network.links.insert((server, dialer), Link::default());
                network.schedule_dial((server, dialer));
            }
            network.schedule_event(Duration::ZERO, Event::Resume(dialer));
            hosts.insert(dialer, Host::default());
        }
        Self {
            network,
            checker: Checker::new(fixture, wan_delay),
            bug: None,
            fixture,
            hosts,
            nodes: (0..NODE_COUNT).map(|index| RegistryNode::new(fixture, index)).collect(),
            coordinators: (0..coordinator_count)
                .map(|index| Coordinator::new(fixture, index))
                .collect(),
            owners: (0..owner_count).map(Owner::new).collect(),
            clients: (0..CLIENT_COUNT).map(Client::new).collect(),
            trace: DefaultHasher::new(),
        }
    }

    /// Runs until `end_time`, and then until every query has ended.
    pub fn run_until(&mut self, end_time: Duration) -> Result<(), Violation> {
        let mut step_count = 0;
        while self.network.now < end_time || self.checker.has_unfinished_query() {
            let (earlier_time, event) = (self.network.now, self.network.pop_event());
            step_count = if self.network.now == earlier_time { step_count + 1 } else { 0 };
            assert!(step_count < MAX_STEPS_PER_INSTANT, "time stands still at {earlier_time:?}");
            self.handle_event(event);
            self.checker.take_violation(self.network.now)?;
        }
        Ok(())
    }

    /// Returns the digest of every step so far, and of the log.
    pub fn compute_trace_digest(&self) -> u64 {
        let mut trace = self.trace.clone();
        self.checker.mirror.log.root().0.hash(&mut trace);
        trace.finish()
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.network.now;
        match event {
            Event::Input(party, input, link) => {
                if link
                    .is_none_or(|(id, generation)| self.network.links[&id].generation == generation)
                {
                    self.deliver_input(party, input);
                }
            }
            Event::Dial(id @ (server, dialer)) => {
                let is_active =
                    |party| self.hosts[&party].is_running && self.hosts[&party].inbox.is_none();
                match is_active(server)
                    && is_active(dialer)
                    && self.network.links[&id].blocked_until <= now
                {
                    true => self.network.open_link(id),
                    false => self.network.schedule_dial(id),
                }
            }
            Event::Timeout(id, generation) => {
                if self.network.links[&id].generation == generation {
                    self.network.close_link(id, true);
                }
            }
            Event::Resume(party) => self.resume_party(party),
            Event::Fault(fault, duration) => self.start_fault(fault, now + duration),
            Event::ShortPause(party, duration) => {
                self.start_fault(Fault::Pause(party), now + duration);
                self.checker.faults.pop();
            }
            Event::Query(index, statement_index) => {
                let sql = self.checker.statements[statement_index].clone();
                if self.hosts[&Party::Client(index)].inbox.is_none() {
                    self.clients[index].queued_statements.push(sql);
                    self.deliver_input(Party::Client(index), Input::Timer);
                }
            }
            Event::Append(index) => self.submit_root(index),
        }
    }

    /// Submits the owner's next root to every node, until the log has it.
    fn submit_root(&mut self, index: usize) {
        let (owner, state) = (&mut self.owners[index], &self.checker.mirror.state);
        let Some(write) = owner.find_unlogged_root(self.fixture, state) else { return };
        for node_index in 0..NODE_COUNT {
            let request = Message::Request(0, Request::Submit(write.clone().into()).into());
            self.deliver_input(
                Party::Node(node_index),
                Input::Message(Party::Owner(index), request),
            );
        }
        let retry_time = self.network.now + Duration::from_millis(300);
        self.network.schedule_event(retry_time, Event::Append(index));
    }

    fn resume_party(&mut self, party: Party) {
        let (host, now) = (self.hosts.get_mut(&party).unwrap(), self.network.now);
        if now < host.resume_time {
            return;
        }
        let inbox = host.inbox.take();
        host.timer = None;
        if !std::mem::replace(&mut host.is_running, true) {
            return self.deliver_input(party, Input::Start);
        }
        if let (Party::Coordinator(index), Some(_)) = (party, &inbox) {
            self.coordinators[index].paused_time += now - host.pause_start;
        }
        // A process reads its sockets in no particular order, and each of them in order.
        let mut inputs = inbox.unwrap_or_default();
        let salt: u64 = rand::Rng::random(&mut self.network.rng);
        inputs.sort_by_cached_key(|input| {
            let mut hasher = DefaultHasher::new();
            (salt, input.get_peer()).hash(&mut hasher);
            hasher.finish()
        });
        inputs.into_iter().chain([Input::Timer]).for_each(|input| self.deliver_input(party, input));
    }

    fn start_fault(&mut self, fault: Fault, end_time: Duration) {
        let (now, leader) = (self.network.now, self.nodes.iter().position(RegistryNode::is_leader));
        let fault = fault.rotate_nodes(leader.unwrap_or(0));
        let links =
            Vec::from_iter(self.network.links.keys().copied().filter(|&id| fault.affects_link(id)));
        match fault {
            Fault::Crash(party) | Fault::Pause(party) => {
                let host = self.hosts.get_mut(&party).unwrap();
                host.resume_time = host.resume_time.max(end_time);
                if matches!(fault, Fault::Crash(_)) {
                    (host.is_running, host.inbox) = (false, None);
                    links.into_iter().for_each(|id| self.network.close_link(id, false));
                } else if host.is_running && host.inbox.is_none() {
                    (host.inbox, host.pause_start) = (Some(Vec::new()), now);
                    for id in links.into_iter().filter(|id| id.0 == party) {
                        self.network.schedule_timeout(id, end_time);
                    }
                }
                self.network.schedule_event(end_time, Event::Resume(party));
            }
            Fault::Lie(party, behavior) => {
                self.hosts.get_mut(&party).unwrap().behavior = Some((behavior, end_time));
            }
            _ => links.into_iter().for_each(|id| self.impair_link(id, fault, end_time)),
        }
        self.checker.faults.push(FaultRecord { fault, period: now..end_time });
    }

    fn impair_link(&mut self, id: LinkId, fault: Fault, end_time: Duration) {
        let link = self.network.links.get_mut(&id).unwrap();
        match fault {
            Fault::Delay(_, delay) => link.delay = (end_time, delay),
            Fault::Loss(_) => link.lossy_until = end_time,
            _ => {
                link.blocked_until = link.blocked_until.max(end_time);
                match fault {
                    Fault::Reset(..) => self.network.close_link(id, false),
                    _ => self.network.schedule_timeout(id, end_time),
                }
            }
        }
    }

    fn deliver_input(&mut self, party: Party, input: Input) {
        let (host, now) = (self.hosts.get_mut(&party).unwrap(), self.network.now);
        if !host.is_running {
            return;
        } else if let Some(inbox) = &mut host.inbox {
            return inbox.push(input);
        }
        crate::trace::print_input(now, party, &input);
        (now, party, input.get_peer()).hash(&mut self.trace);
        host.timer.take_if(|time| *time <= now);
        let context = &mut Context {
            party,
            fixture: self.fixture,
            network: &mut self.network,
            checker: &mut self.checker,
            behavior: host.behavior.filter(|(_, end_time)| now < *end_time).map(|(it, _)| it),
            bug: self.bug,
        };
        let deadline = match party {
            Party::Node(index) => Some(self.nodes[index].handle_input(input, context)),
            Party::Coordinator(index) => {
                Some(self.coordinators[index].handle_input(input, context))
            }
            Party::Owner(index) => Some(self.owners[index].handle_input(input, context)),
            Party::Client(index) => self.clients[index].handle_input(input, context),
        };
        if let Some(deadline) = deadline.filter(|&time| host.timer.is_none_or(|timer| time < timer))
        {
            host.timer = Some(deadline);
            self.network.schedule_event(deadline, Event::Input(party, Input::Timer, None));
        }
    }
}

impl Input {
    fn get_peer(&self) -> Option<Party> {
        match *self {
            Self::Connected(peer) | Self::Disconnected(peer) | Self::Message(peer, _) => Some(peer),
            Self::Start | Self::Timer => None,
        }
    }
}

impl Fault {
    /// Returns whether the fault concerns one of the two parties, or their link.
    pub fn affects_link(self, id: LinkId) -> bool {
        match self {
            Self::Reset(first, second) | Self::Block(first, second) => {
                get_link_id(first, second) == id
            }
            _ => self.list_parties().iter().any(|party| [id.0, id.1].contains(party)),
        }
    }
}
