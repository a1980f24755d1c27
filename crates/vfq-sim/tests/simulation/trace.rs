//! Prints the inputs of the period that `VFQ_SIMULATION_TRACE_MS=START..END` selects.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use vfq_protocol::rounds::{LaneEvent, LaneUpdate};
use vfq_protocol::{Request, Response};

use crate::network::{Input, Message, Party};
use crate::read_range;

const MAX_TEXT_LENGTH: usize = 200;

static PERIOD_MS: LazyLock<Range<u64>> =
    LazyLock::new(|| read_range("VFQ_SIMULATION_TRACE_MS", 0..0));

pub fn print_input(now: Duration, party: Party, input: &Input) {
    if !PERIOD_MS.contains(&(now.as_millis() as u64)) {
        return;
    }
    let text = match input {
        Input::Timer | Input::Message(_, Message::Node(_) | Message::Ping) => return,
        Input::Start => "starts".into(),
        Input::Connected(peer) => format!("connects to {peer:?}"),
        Input::Disconnected(peer) => format!("loses {peer:?}"),
        Input::Message(peer, message) => format!("from {peer:?}: {}", describe_message(message)),
    };
    println!("{} ms: {party:?} {text:.MAX_TEXT_LENGTH$}", now.as_millis());
}

fn describe_message(message: &Message) -> String {
    match message {
        Message::Request(id, request) => match &**request {
            Request::JoinRound { known_size, .. } => {
                format!("#{id} JoinRound from size {known_size}")
            }
            Request::QueueScans(_) => format!("#{id} QueueScans"),
            Request::RetryOwners(retry) => {
                format!("#{id} Retry {:?} {:?}", retry.lane, retry.owners)
            }
            Request::SubmitBlocks(entry) => format!("#{id} Submit {:?}", entry.body.lane),
            request => format!("#{id} {request:?}"),
        },
        Message::Response(id, result) => match &**result {
            Ok(Response::Lane(LaneUpdate { lane, event, .. })) => match event {
                LaneEvent::Blocks(blocks) => format!("{lane:?} Blocks {:?}", blocks.owners),
                LaneEvent::Logged(it) => format!("{lane:?} Logged {:?}", it.logged.repeated_owners),
                LaneEvent::Status(status) => format!("{lane:?} {status:?}"),
            },
            Ok(Response::Round(round)) => {
                format!("#{id} Round {}", round.update.checkpoint.size() - 2)
            }
            Ok(Response::Proposal(proposal)) => format!("Proposal {}", proposal.id),
            Ok(Response::RoundContent(_)) => "RoundContent".into(),
            Ok(Response::Entries { checkpoint, .. }) => format!("Entries {}", checkpoint.body.size),
            result => format!("#{id} {result:?}"),
        },
        Message::Cancel(id) => format!("#{id} Cancel"),
        Message::LaneRequest(lane, version, _) => format!("{lane:?} request at version {version}"),
        Message::LaneOutcome(lane, outcome) => format!("{lane:?} {:?}", outcome.as_ref().map(drop)),
        Message::LaneProgress(lane) => format!("{lane:?} progress"),
        Message::ProofRequest(id) => format!("#{id} proof request"),
        Message::ProofOutcome(id, outcome) => format!("#{id} {outcome:?}"),
        Message::Node(_) | Message::Ping => String::new(),
    }
}
