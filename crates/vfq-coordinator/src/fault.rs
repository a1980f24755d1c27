//! The hook by which tests and the simulator make a coordinator dishonest.

use vfq_protocol::{Request, RequestError, Response};

use crate::lanes::VerifiedReplies;

/// Alters the requests and responses of a coordinator.
pub trait FaultHook: Send + Sync {
    /// Called before `request` is handled.
    fn intercept_request(&self, request: &mut Request) -> Interception;
    /// Called before `response` is sent. A lane's update that becomes [`Response::Done`] is dropped.
    fn alter_response(&self, response: &mut Response);
    /// Called before `request`, which submits an entry, is sent to the registry.
    fn alter_registry_request(&self, _request: &mut Request) {}
    /// Called before an owner is asked for a lane, with the `version` of its root and the encoded
    /// [`LaneTask`](vfq_protocol::rounds::LaneTask).
    fn alter_lane_request(&self, _version: &mut u64, _task: &mut Vec<u8>) {}
    /// Called between the verification of `replies` and the building of their entry. The valid
    /// ones must stay well formed.
    fn alter_replies(&self, _replies: &mut VerifiedReplies) {}
}

/// What a [`FaultHook`] does with a request.
#[derive(Debug)]
pub enum Interception {
    /// The coordinator handles the request.
    Forward,
    /// The request is never answered.
    Ignore,
    /// The request ends with this result.
    Answer(Result<Response, RequestError>),
}
