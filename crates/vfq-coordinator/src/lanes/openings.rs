//! Builds the openings of one scan, outside the machine.

use std::sync::Arc;

use vfq_core::ids::MemberId;
use vfq_core::state::RegistryState;
use vfq_protocol::RequestError;
use vfq_protocol::lane::{LanePlan, OwnerReply};
use vfq_protocol::rounds::{MAX_OPENINGS_BYTES, OpeningsRequest, OwnerOpening};

/// An authorized request for openings, with the replies of its lane.
pub struct OpeningsJob {
    pub(super) plan: Arc<LanePlan>,
    /// The state that fixes the owners' roots.
    pub(super) state: RegistryState,
    pub(super) replies: Vec<Arc<[OwnerReply]>>,
    pub(super) request: OpeningsRequest,
    /// `None` for an auditor.
    pub(super) reader: Option<MemberId>,
}

impl OpeningsJob {
    /// Returns the number of leaves that [`Self::build_openings`] hashes.
    pub fn count_leaves(&self) -> usize {
        self.list_replies().count() * self.plan.scans().len()
    }

    /// Returns the opening of each named owner that is in one of the coordinator's entries.
    pub fn build_openings(&self) -> Result<Vec<OwnerOpening>, RequestError> {
        let (mut openings, mut size_bytes) = (Vec::new(), 0);
        for reply in self.list_replies() {
            let opening =
                self.plan.open_reply(&self.state, reply, self.request.position, self.reader);
            size_bytes += opening.as_ref().map_or(0, |opening| opening.opening.len());
            if size_bytes > MAX_OPENINGS_BYTES {
                let reason = format!("the openings exceed {MAX_OPENINGS_BYTES} bytes");
                return Err(RequestError::Invalid(reason));
            }
            openings.extend(opening);
        }
        Ok(openings)
    }

    fn list_replies(&self) -> impl Iterator<Item = &OwnerReply> {
        let replies = self.replies.iter().flat_map(|replies| replies.iter());
        replies.filter(|reply| self.request.owners.contains(reply.owner))
    }
}
