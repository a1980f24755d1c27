//! Keeps the mirror current by following registry nodes.
//!
//! Normally the leader is followed: an answer needs every coordinator, so with feeds from all nodes
//! it would wait for the slowest node instead of a majority. When the followed node is silent or
//! lags, the next one is followed as well, and whichever then delivers a checkpoint second is dropped.
//! No single node is trusted: the state decides who may read aggregates, so each checkpoint is
//! verified before it is published.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until};
use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::merkle::{Frontier, LogHasher, MerkleError, MerkleWindow, TreeHasher, compute_root};
use vfq_core::round::{Manifest, Round, RoundId};
use vfq_core::state::RegistryState;
use vfq_core::sync::SealedCheckpoint;
use vfq_net::{Link, LinkError, RegistryClient};
use vfq_protocol::{Request, Response};
use vfq_replica::{ReplayError, Replica, SealedReplica};
use vfq_verify::{
    ForkError, ForkEvidence, SyncError, Trust, VerifiedCheckpoint, verify_key_set_order,
    verify_sealed_state,
};

use super::Mirror;
use crate::lanes::RoundEntry;
use crate::limits::FOLLOW_TIMEOUT;

/// The shortest interval between two attempts while no node is followed.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The shortest interval between two attempts that reports of lag cause.
const LAG_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The interval at which the leader's feed competes with that of another node.
const LEADER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The delay before a node with another history is asked for its state again.
const FORK_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The most rounds, and the most bytes of them, that may precede a checkpoint. An honest node has
/// only those of the last 10 s, and closes a connection that has 80 MiB unsent.
const MAX_PENDING_ROUNDS: usize = 16_384;
const MAX_PENDING_ROUND_BYTES: usize = 256 << 20;

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error("the node sent {0} rounds of {1} bytes without a checkpoint")]
    TooManyRounds(usize, usize),
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("another node delivered the checkpoint earlier")]
    Superseded,
    #[error(transparent)]
    Replay(#[from] ReplayError),
    #[error(transparent)]
    Merkle(#[from] MerkleError),
    #[error(transparent)]
    Verification(#[from] SyncError),
    #[error("the log does not match the checkpoint of size {0}")]
    LogMismatch(u64),
    #[error(transparent)]
    Consistency(#[from] ForkError),
    #[error("{0}; if the registry has lost entries, the steward must run `vfq steward recover`")]
    Fork(Box<ForkEvidence>),
    #[error(
        "the node lacks checkpoint {0} of this coordinator's copy; if the registry has lost \
         entries, the steward must run `vfq steward recover`"
    )]
    BehindCopy(u64),
}

/// Publishes the registry's checkpoints to `mirror` until the future is dropped.
pub async fn follow_registry(mirror: Arc<Mirror>, registry: RegistryClient, trust: Trust) {
    registry.run_with_links(|links| follow_nodes(&mirror, &registry, links, &trust)).await;
}

async fn follow_nodes(
    mirror: &Mirror,
    registry: &RegistryClient,
    links: Arc<[Link]>,
    trust: &Trust,
) {
    // Each link, and whether its next feed may resume from the mirror's state.
    let mut idle_links: VecDeque<_> = links.iter().map(|link| (link, true)).collect();
    // A random first node spreads the snapshots over the registry.
    idle_links.rotate_left(rand::random_range(0..links.len()));
    let mut feeds = FuturesUnordered::new();
    let mut is_outage_reported = false;
    let mut leader_retry_time = Instant::now() + LEADER_RETRY_INTERVAL;
    loop {
        if let Some((link, may_resume)) = idle_links.pop_front() {
            let feed = follow_node(mirror, link, trust, may_resume);
            feeds.push(feed.map(move |Err(error)| (link, error)));
        }
        let start_time = Instant::now();
        let mut deadline = start_time + FOLLOW_TIMEOUT;
        while !feeds.is_empty() {
            tokio::select! {
                Some((link, error)) = feeds.next() => {
                    let is_outage = mirror.get_age() > 2 * FOLLOW_TIMEOUT;
                    let is_invalid = !matches!(error, FollowError::Link(_) | FollowError::Superseded);
                    // The mirror may be at fault: in its history, or in state that no checkpoint seals.
                    idle_links.push_back((link, !is_invalid));
                    if is_invalid || (is_outage && !is_outage_reported) {
                        let address = &link.endpoint().address;
                        tracing::warn!(address, %error, "cannot follow the registry node");
                    }
                    is_outage_reported = is_outage;
                }
                () = mirror.lag_reports.notified() => {
                    if start_time.elapsed() >= LAG_RETRY_DELAY {
                        break;
                    }
                }
                () = sleep_until(leader_retry_time) => {
                    leader_retry_time = Instant::now() + LEADER_RETRY_INTERVAL;
                    let key = registry.get_leader().endpoint().public_key;
                    // A node whose feed was invalid is tried again only in its turn.
                    let is_leader = |&(link, may_resume): &(&Link, bool)| {
                        may_resume && link.endpoint().public_key == key
                    };
                    if let Some(index) = idle_links.iter().position(is_leader)
                        && mirror.get_age() < FOLLOW_TIMEOUT
                    {
                        idle_links.rotate_left(index);
                        break;
                    }
                }
                () = sleep_until(deadline) => match FOLLOW_TIMEOUT.checked_sub(mirror.get_age()) {
                    Some(remaining) => deadline = Instant::now() + remaining,
                    None => break,
                },
            }
        }
        sleep_until(start_time + RETRY_DELAY).await;
    }
}

/// Makes `registry` follow the nodes of each checkpoint that `mirror` publishes, and later ones.
pub async fn follow_key_set(mirror: Arc<Mirror>, registry: RegistryClient, trust: Trust) {
    let follow_checkpoints = async {
        let mut next_size = 0;
        loop {
            let sealed = mirror.wait_for_size(next_size).await;
            registry.accept_key_set(&sealed.state.catalog().key_set().body);
            next_size = sealed.checkpoint.size() + 1;
        }
    };
    tokio::join!(follow_checkpoints, registry.poll_key_sets(&trust));
}

/// Resumes from the mirror's state if it may. When a leader fails, all coordinators change nodes at
/// once, and a snapshot for each would overload the nodes during the election.
async fn follow_node(
    mirror: &Mirror,
    link: &Link,
    trust: &Trust,
    may_resume: bool,
) -> Result<Infallible, FollowError> {
    let start_replica = |state, frontier: &_| Replay {
        mirror,
        trust,
        state,
        log: MerkleWindow::new(frontier),
        rounds: BTreeMap::new(),
    };
    let position = mirror.get_position().filter(|_| may_resume);
    let mut replay = position.map(|(state, frontier)| start_replica(state, &frontier));
    let known_size = replay.as_ref().map(|replay| replay.log.size());
    let mut responses = link.send_request(known_size.map_or(Request::Follow, Request::FollowFrom));
    let (mut round_count, mut round_bytes) = (0, 0);
    loop {
        let earlier_bytes = responses.received_bytes();
        match (responses.receive_response().await?, &mut replay) {
            (Response::Snapshot { checkpoint, state, frontier }, replay) => {
                check_history(mirror, link, trust, &checkpoint.signed).await?;
                trust.verify_root_signatures(&state)?;
                let replay = replay.insert(start_replica(*state, &frontier));
                replay.publish_checkpoint(*checkpoint, &frontier, (Vec::new(), &[]), Vec::new())?;
            }
            (Response::RoundContent(content), Some(replay)) => {
                if replay.rounds.is_empty() {
                    (round_count, round_bytes) = (0, 0);
                }
                round_count += 1;
                round_bytes += responses.received_bytes() - earlier_bytes;
                if round_count > MAX_PENDING_ROUNDS || round_bytes > MAX_PENDING_ROUND_BYTES {
                    return Err(FollowError::TooManyRounds(round_count, round_bytes));
                }
                let manifest = content.to_manifest();
                replay.rounds.insert(manifest.compute_digest(), (content, manifest));
            }
            (Response::Entries { leaves, checkpoint }, _) if leaves.is_empty() => {
                check_history(mirror, link, trust, &checkpoint).await?;
            }
            (Response::Entries { leaves, checkpoint }, Some(replay)) => {
                if !replay.apply_leaves(leaves, *checkpoint)? {
                    return Err(FollowError::Superseded);
                }
            }
            _ => return Err(LinkError::UnexpectedResponse.into()),
        }
    }
}

/// Fails if `checkpoint` is ahead of the mirror, in size or in epoch, and does not extend it. The
/// first checkpoint must extend the copy on disk, unless it is of a later epoch.
async fn check_history(
    mirror: &Mirror,
    link: &Link,
    trust: &Trust,
    checkpoint: &SignedCheckpoint,
) -> Result<(), FollowError> {
    let verify = |signed| VerifiedCheckpoint::verify(trust, signed).map_err(SyncError::from);
    let (latest, next) = (mirror.get_latest(), verify(checkpoint)?);
    // A replaced key of the steward can start no epoch, and extend no history.
    if let Some(known) = mirror.get_known_checkpoint()
        && (checkpoint.epoch_number(), next.size()) > (known.epoch_number(), known.body.size)
        && !checkpoint.key_set.body.continues_steward(&known.key_set.body)
    {
        verify_key_set_order(&known, checkpoint)?;
    }
    let known = match (&latest, mirror.copied_checkpoint.get()) {
        (Some(latest), _) => verify(&latest.checkpoint.signed)?,
        (None, Some(Some(copied)))
            if checkpoint.epoch_number() <= copied.signed().epoch_number() =>
        {
            if next.size() <= copied.size() && next.body() != copied.body() {
                tokio::time::sleep(FORK_RETRY_DELAY).await;
                return Err(FollowError::BehindCopy(copied.size()));
            }
            copied.clone()
        }
        (None, _) => return Ok(()),
    };
    let mut result = Ok(None);
    if next.size() > known.size() {
        result = detect_fork(link, &known, &next).await;
        if matches!(result, Ok(None)) {
            return Ok(());
        }
    }
    // A new epoch may lack the tiles for the proof.
    if checkpoint.epoch_number() > known.signed().epoch_number() {
        // Another feed may have reported the epoch already.
        let _ = mirror.next_epoch_key_set.set(checkpoint.key_set.body.clone());
        return Err(SyncError::NewEpoch(checkpoint.epoch_number()).into());
    }
    let Some(evidence) = result? else { return Ok(()) };
    tokio::time::sleep(FORK_RETRY_DELAY).await;
    Err(FollowError::Fork(Box::new(evidence)))
}

async fn detect_fork(
    link: &Link,
    known: &VerifiedCheckpoint,
    next: &VerifiedCheckpoint,
) -> Result<Option<ForkEvidence>, FollowError> {
    let request = Request::ProveConsistency { old_size: known.size(), new_size: next.size() };
    let Response::Consistency(proof) = link.call(request).await? else {
        return Err(LinkError::UnexpectedResponse.into());
    };
    Ok(ForkEvidence::detect(known, next, &proof)?)
}

/// The state and the end of the log according to one node.
struct Replay<'a> {
    mirror: &'a Mirror,
    trust: &'a Trust,
    state: Replica,
    log: MerkleWindow<LogHasher>,
    /// The rounds of the next leaves, by the digest that their entries must hold.
    rounds: BTreeMap<Hash, (Arc<Round>, Manifest)>,
}

impl Replay<'_> {
    /// Replays `leaves`, and returns whether `checkpoint` advanced the mirror.
    fn apply_leaves(
        &mut self,
        leaves: Vec<Vec<u8>>,
        checkpoint: SignedCheckpoint,
    ) -> Result<bool, FollowError> {
        let frontier = self.log.frontier();
        self.log.prune_before(frontier.size());
        let leaf_hashes: Vec<Hash> = leaves.iter().map(|leaf| LogHasher::hash_leaf(leaf)).collect();
        leaf_hashes.iter().for_each(|&leaf_hash| self.log.push(leaf_hash));
        let (mut entries, mut round_entries) = (Vec::new(), Vec::new());
        let mut rounds = std::mem::take(&mut self.rounds);
        for (index, leaf) in (frontier.size()..).zip(&leaves) {
            let Some(entry) = self.state.replay_leaf(leaf)? else { continue };
            match entries.push_mut(entry) {
                Entry::Round(digest) if let Some((content, manifest)) = rounds.remove(digest) => {
                    let (id, state) = (RoundId(index), Box::new(RegistryState::clone(&self.state)));
                    round_entries.push(RoundEntry::Round { id, content, manifest, state });
                }
                Entry::ResultBlocks(logged) => {
                    round_entries.push(RoundEntry::Blocks(index, logged.clone()));
                }
                _ => {}
            }
        }
        let Some(Entry::Seal(seal)) = entries.pop() else {
            return Err(FollowError::LogMismatch(checkpoint.body.size));
        };
        let checkpoint = SealedCheckpoint::build(&self.log, checkpoint, seal)?;
        self.publish_checkpoint(checkpoint, &frontier, (leaves, &leaf_hashes), round_entries)
    }

    fn publish_checkpoint(
        &self,
        checkpoint: SealedCheckpoint,
        frontier: &Frontier<LogHasher>,
        leaves: (Vec<Vec<u8>>, &[Hash]),
        round_entries: Vec<RoundEntry>,
    ) -> Result<bool, FollowError> {
        let sealed = SealedReplica { checkpoint, state: self.state.clone() };
        let verified = verify_sealed_state(self.trust, &sealed)?;
        if (verified.size(), verified.root()) != (self.log.size(), self.log.root()) {
            return Err(FollowError::LogMismatch(verified.size()));
        }
        // A feed can start from a snapshot behind the mirror, which `check_history` accepts.
        if let Some(latest) = self.mirror.get_latest()
            && let Checkpoint { size, root, .. } = latest.checkpoint.signed.body
            && (frontier.size()..verified.size()).contains(&size)
            && compute_root(&self.log, size)? != root
        {
            return Err(FollowError::LogMismatch(size));
        }
        if let Some(latest) = self.mirror.get_latest()
            && verified.size() > latest.checkpoint.size()
        {
            verify_key_set_order(&latest.checkpoint.signed, verified.signed())?;
        }
        Ok(self.mirror.publish_checkpoint(sealed, frontier, leaves, round_entries))
    }
}

#[cfg(test)]
mod tests {
    use vfq_net::{Endpoint, Listener, serve_requests};
    use vfq_replica::testing::{TestRegistry, derive_key};

    use super::*;

    #[tokio::test]
    async fn feed_of_rounds_without_a_checkpoint_ends() {
        let ((mirror, _events), mut registry) = (Mirror::new(), TestRegistry::new(1));
        let (sealed, frontier) = (registry.seal(Vec::new()).clone(), registry.log().frontier());
        assert!(mirror.publish_checkpoint(sealed, &frontier, (Vec::new(), &[]), Vec::new()));
        let key = derive_key("registry", 0);
        let mut listener = Listener::bind("127.0.0.1:0", &key, |_| Ok(())).unwrap();
        let address = listener.local_address().unwrap().to_string();
        let endpoint = Endpoint { address, public_key: key.public_key() };
        tokio::spawn(async move {
            serve_requests(listener.accept().await.0, |_, responder| async move {
                for _ in 0..=MAX_PENDING_ROUNDS {
                    responder.send(Response::RoundContent(Arc::default()));
                }
                Ok(Response::Done)
            })
            .await
        });
        let link = Link::new(endpoint, derive_key("coordinator", 0), Default::default());
        let trust = Trust::from_catalog(registry.state().catalog());
        let Err(error) = follow_node(&mirror, &link, &trust, true).await;
        assert!(matches!(error, FollowError::TooManyRounds(..)), "{error}");
    }

    #[test]
    fn feed_from_an_earlier_snapshot_advances_the_mirror_only_within_its_history() {
        for (root_byte, expected) in [(0, Some(true)), (1, None)] {
            let (mirror, _events) = Mirror::new();
            let [mut known, mut followed] = [(); 2].map(|()| TestRegistry::new(1));
            let (trust, state) =
                (Trust::from_catalog(known.state().catalog()), followed.state().clone());
            let log = MerkleWindow::new(&followed.log().frontier());
            let first_index = log.size() as usize;
            let sealed = known.seal(vec![Hash::ZERO]).clone();
            assert!(mirror.publish_checkpoint(
                sealed,
                &known.log().frontier(),
                (Vec::new(), &[]),
                Vec::new()
            ));

            followed.seal(vec![Hash([root_byte; 32])]);
            let checkpoint = followed.seal(Vec::new()).checkpoint.signed.clone();
            let mut replay =
                Replay { mirror: &mirror, trust: &trust, state, log, rounds: BTreeMap::new() };
            let result = replay.apply_leaves(followed.leaves()[first_index..].to_vec(), checkpoint);
            assert_eq!(result.ok(), expected);
        }
    }
}
