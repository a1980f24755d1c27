//! Encodes the reply to a lane, with a tag for each asker. It does no I/O.

use vfq_core::ids::MemberId;
use vfq_core::keys::PublicKey;
use vfq_core::round::{
    PairKey, Refusal, ResultLeaf, ResultTag, ScanResult, TagSubject, compute_context,
};
use vfq_protocol::proofs::{MissingReason, append_item};
use vfq_protocol::rounds::{LaneTask, ReplyHeader, ScanReply};

use super::results::{LaneEvaluator, LaneResults};

impl LaneEvaluator<'_> {
    /// Appends the reply with the `results` of `task` to `reply`.
    ///
    /// `withhold_leaf` receives each scan's index in `task` and its leaf, and returns the reason to
    /// withhold it from all askers. An asker that `is_limited` gets no tag, and one without a pair key
    /// gets an invalid tag.
    pub(super) fn write_reply(
        &self,
        task: &LaneTask<'_>,
        results: &LaneResults,
        mut withhold_leaf: impl FnMut(usize, ResultLeaf<'_>) -> Option<Refusal>,
        is_limited: impl Fn(MemberId) -> bool,
        mut get_pair_key: impl FnMut(MemberId, &PublicKey) -> Result<Option<PairKey>, MissingReason>,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        append_item(reply, &ReplyHeader { signature: results.signature });
        let scans = task.scans.iter().zip(results.list_leaves()).enumerate();
        for (index, (assigned, (scan, leaf_hash, leaf))) in scans {
            let reason = withhold_leaf(index, leaf);
            let leaf = reason.map_or(leaf, |reason| ResultLeaf::Withheld(leaf_hash, reason));
            let result = match leaf {
                ResultLeaf::Cells(_, cells) => Some(ScanResult::Cells(cells)),
                ResultLeaf::Refused(_, refusal) => Some(ScanResult::Refused(refusal)),
                ResultLeaf::Withheld(..) | ResultLeaf::Absent => None,
            };
            let subject = TagSubject {
                context: compute_context(&task.manifest, task.lane.lane, assigned.position),
                // The digest of the evaluated bytes: a coordinator's word for it would let it
                // substitute a scan.
                scan,
                version: self.root.version,
                owner_root: self.root_digest,
                row_count: self.root.row_count,
            };
            let tags = assigned.askers.iter().map(|(analyst, analyst_key)| {
                let Some(result) = result.filter(|_| !is_limited(*analyst)) else {
                    return Ok(None);
                };
                let key = get_pair_key(*analyst, analyst_key)?;
                Ok(Some(key.map_or(ResultTag::default(), |key| key.compute_tag(&subject, result))))
            });
            append_item(
                reply,
                &ScanReply { leaf, tags: tags.collect::<Result<_, MissingReason>>()? },
            );
        }
        Ok(())
    }
}
