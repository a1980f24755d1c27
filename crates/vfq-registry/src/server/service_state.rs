//! Whether a node can serve a request: it must be in service, and for most requests the leader.

use std::sync::Arc;

use vfq_protocol::{RequestError, Response};

use super::driver::DriverHandle;
use crate::state_machine::SealedLog;

pub(super) type RequestResult = Result<Response, RequestError>;

pub(super) fn get_leader_log(driver: &DriverHandle) -> Result<Arc<SealedLog>, RequestError> {
    check_leadership(driver)?;
    driver.get_latest_log().ok_or_else(build_out_of_service_error)
}

/// Spares a follower the signature check of a write that it would redirect.
pub(super) fn check_leadership(driver: &DriverHandle) -> Result<(), RequestError> {
    let status = driver.status.borrow();
    if status.leader_index == Some(status.node_index) {
        return Ok(());
    }
    Err(RequestError::NotLeader {
        leader: status
            .leader_index
            .and_then(|index| Some(driver.key_set.borrow().body.get_node(index)?.key.public_key)),
    })
}

pub(super) fn build_out_of_service_error() -> RequestError {
    RequestError::Unavailable("the registry node is out of service".into())
}
