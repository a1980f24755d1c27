//! Decodes fed entries, and checks their replies against the entries' roots.
//!
//! A *reduced* entry lacks the replies of waived owners, so its root can no longer be checked.

use std::sync::Arc;

use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::round::Round;
use vfq_protocol::certification::FedEntry;
use vfq_protocol::lane::{LanePlan, OwnerReply};

/// The well-formed content of a [`FedEntry`]. No signature is checked.
pub struct DecodedEntry {
    pub plan: LanePlan,
    /// Their `owner_root` is [`Hash::ZERO`].
    pub replies: Vec<OwnerReply>,
    salt_seed: Hash,
}

impl DecodedEntry {
    /// Returns `None` if `fed` is malformed, or its round is not that of its entry.
    pub fn new(fed: &FedEntry) -> Option<Self> {
        let (round, (salt_seed, replies)) =
            (decode::<Round>(&fed.round).ok()?, fed.decode_replies()?);
        let manifest = round.to_manifest();
        let plan = LanePlan::new(fed.entry.lane, Arc::new(round), &manifest)?;
        let replies = replies.into_iter().map(|(owner, bytes)| {
            let (scans, bytes) = (plan.assign_scans(owner)?, fed.replies.slice_ref(bytes));
            Some(OwnerReply { owner, owner_root: Hash::ZERO, scans, bytes })
                .filter(|reply| plan.is_well_formed(reply))
        });
        let replies = replies.collect::<Option<_>>()?;
        (plan.manifest_digest() == fed.entry.manifest).then_some(Self { plan, replies, salt_seed })
    }

    /// Returns the root of the blocks. It binds the owners and their results.
    pub fn compute_root(&self) -> Hash {
        self.plan.build_entry(&self.replies, &self.salt_seed).root()
    }
}

/// Returns whether `fed` has some replies, and lacks others. Only its sender has checked those.
pub fn is_partial(fed: &FedEntry) -> bool {
    let owner_count = fed.entry.owners.iter().count();
    fed.decode_replies().is_some_and(|(_, replies)| (1..owner_count).contains(&replies.len()))
}

/// Returns what to store of a coordinator's entry, or `None` if it is invalid.
///
/// It is reduced only if most of its owners are waived. That costs a check on arrival, and a peer
/// accepts the result only from three certifiers.
pub fn reduce_entry(fed: FedEntry, is_waived: impl Fn(OwnerId) -> bool) -> Option<FedEntry> {
    let (_, replies) = fed.decode_replies()?;
    if fed.entry.owners.iter().take(replies.len() + 1).count() != replies.len() {
        return None;
    } else if 2 * replies.iter().filter(|(owner, _)| is_waived(*owner)).count() <= replies.len() {
        return Some(fed);
    }
    let decoded = DecodedEntry::new(&fed).filter(|it| it.compute_root() == fed.entry.root)?;
    let retained = decoded.replies.iter().filter(|reply| !is_waived(reply.owner));
    let retained = Vec::from_iter(retained.map(|reply| (reply.owner, &reply.bytes)));
    Some(FedEntry { replies: encode(&(decoded.salt_seed, retained)).into(), ..fed })
}

#[cfg(test)]
pub mod tests {
    use bytes::Bytes;
    use vfq_core::ids::MemberId;
    use vfq_core::owner_set::OwnerSet;
    use vfq_core::round::{
        Asker, Lane, LaneId, ResultBlocks, ResultLeaf, ResultTag, RoundId, RoundScan,
    };
    use vfq_protocol::rounds::ScanReply;

    use super::*;

    fn encode_reply(cells: &[u8]) -> Bytes {
        let (leaf, tags) = (ResultLeaf::Cells([0; 16], cells), [Some(ResultTag([0; 8]))]);
        [&[0; 64][..], &encode(&ScanReply { leaf, tags: tags[..].into() })].concat().into()
    }

    /// Each of three owners has `cells`. All rounds have the same `scan`.
    pub fn build_entry(round_index: u64, scan: &[u8], cells: &[u8]) -> FedEntry {
        let asker =
            Asker { analyst: MemberId(1), subscription: Default::default(), request: Hash::ZERO };
        let (mut round, scan) = (Round::default(), scan.to_vec().into());
        round.lanes[0].push(RoundScan { scan, owners: OwnerSet::all(), askers: vec![asker] });
        let entry = ResultBlocks {
            lane: LaneId { round: RoundId(round_index), lane: Lane::Fast },
            manifest: round.to_manifest().compute_digest(),
            coordinator: MemberId(2),
            owners: (0..3).collect(),
            root: Hash::ZERO,
        };
        let reply = encode_reply(cells);
        let replies = (0..3).map(|owner| (OwnerId(owner), &reply)).collect();
        let mut fed = FedEntry::new(entry, &round, &(Hash::ZERO, replies));
        fed.entry.root = DecodedEntry::new(&fed).unwrap().compute_root();
        fed
    }

    #[test]
    fn reduces_only_a_valid_entry_of_mostly_waived_owners() {
        let (valid, reply) = (build_entry(0, b"scan", b"true"), encode_reply(b"true"));
        let list_retained = |fed: &FedEntry, waived_count| {
            let stored = reduce_entry(fed.clone(), |owner| owner.0 < waived_count)?;
            let owners = stored.decode_replies()?.1.iter().map(|it| it.0.0).collect();
            Some((owners, is_partial(&stored)))
        };
        assert_eq!(list_retained(&valid, 1), Some((vec![0, 1, 2], false)));
        assert_eq!(list_retained(&valid, 2), Some((vec![2], true)));
        assert_eq!(list_retained(&valid, 3), Some((vec![], false)));
        let (false_reply, malformed) = (encode_reply(b"false"), reply.slice(1..));
        for replies in [
            vec![(2, &reply)],
            vec![(0, &reply), (1, &reply), (2, &false_reply)],
            vec![(0, &reply), (1, &reply), (2, &malformed)],
            vec![(0, &reply), (1, &reply), (3, &reply)],
            vec![(1, &reply), (0, &reply), (2, &reply)],
        ] {
            let replies = Vec::from_iter(replies.into_iter().map(|(id, it)| (OwnerId(id), it)));
            let altered =
                FedEntry { replies: encode(&(Hash::ZERO, &replies)).into(), ..valid.clone() };
            assert_eq!(list_retained(&altered, 2), None, "{replies:?}");
        }
    }
}
