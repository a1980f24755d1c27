//! Checks the signatures of replies. That is most of a coordinator's work, so it runs outside the
//! machine, on any thread.

use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::ids::NetworkId;
use vfq_core::keys::{DecompressedKey, Signature, SignatureBatch};
use vfq_core::round::LaneId;
use vfq_protocol::lane::{LanePlan, OwnerReply};

use super::timing::{MAX_INLINE_BYTES, MAX_INLINE_REPLIES};

/// Some replies to one lane.
pub struct VerificationJob {
    pub(super) plan: Arc<LanePlan>,
    pub(super) network: NetworkId,
    pub(super) max_result_bytes: Arc<[usize]>,
    pub(super) replies: Vec<OwnerReply>,
    /// One for each reply.
    pub(super) signers: Vec<Signer>,
}

#[derive(Clone, Copy)]
pub(super) struct Signer {
    pub key: DecompressedKey,
    /// Whether the owner has sent an invalid reply before. Its signatures then join no batch, since
    /// a batch that fails is checked again one by one.
    pub is_suspect: bool,
}

/// The result of a [`VerificationJob`].
pub struct VerifiedReplies {
    pub(super) lane: LaneId,
    /// The replies that are well formed and validly signed.
    pub valid: Vec<OwnerReply>,
    /// The others.
    pub invalid: Vec<OwnerReply>,
    /// The number of signatures that were checked outside a batch.
    pub(super) single_check_count: usize,
}

/// Returns whether the replies with `sizes_bytes` are verified sooner than another thread starts.
pub(super) fn is_small_batch(sizes_bytes: impl ExactSizeIterator<Item = usize>) -> bool {
    sizes_bytes.len() <= MAX_INLINE_REPLIES && sizes_bytes.sum::<usize>() <= MAX_INLINE_BYTES
}

impl VerificationJob {
    /// Returns whether the driver should run the job itself.
    pub fn is_small(&self) -> bool {
        is_small_batch(self.replies.iter().map(|reply| reply.bytes.len()))
    }

    /// Recomputes the result roots, and checks their signatures.
    pub fn verify_replies(self) -> VerifiedReplies {
        let get_max_bytes = |position: usize| self.max_result_bytes[position];
        let roots = self.plan.compute_root_digests(self.network, &self.replies, get_max_bytes);
        let mut batch = SignatureBatch::with_capacity(roots.len());
        for (root, signer) in roots.iter().zip(&self.signers) {
            if let Some((signature, digest)) = root.as_ref().filter(|_| !signer.is_suspect) {
                batch.add_digest(digest, signature, &signer.key);
            }
        }
        let is_batch_valid = batch.verify().is_ok();
        let (mut valid, mut invalid) = (Vec::with_capacity(roots.len()), Vec::new());
        let mut single_check_count = 0;
        for ((reply, root), signer) in self.replies.into_iter().zip(roots).zip(self.signers) {
            let verify_alone = |(signature, digest): (Signature, Hash)| {
                single_check_count += 1;
                signer.key.public_key().verify_bytes(&digest.0, &signature).is_ok()
            };
            let is_valid = match is_batch_valid && !signer.is_suspect {
                true => root.is_some(),
                false => root.is_some_and(verify_alone),
            };
            if is_valid { &mut valid } else { &mut invalid }.push(reply);
        }
        VerifiedReplies { lane: self.plan.id(), valid, invalid, single_check_count }
    }
}

impl VerifiedReplies {
    /// Returns the number of signatures that were checked outside a batch, at thrice the cost.
    pub fn count_single_checks(&self) -> usize {
        self.single_check_count
    }
}
