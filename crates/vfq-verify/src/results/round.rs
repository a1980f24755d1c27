//! A round, and the positions of one request's scans in it.

use std::sync::Arc;

use vfq_core::assignment::Routes;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::keys::Signable;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Lane, LaneId, Manifest, RoundId, RoundProof, RoundRequest, hash_encoded_scan,
};

use super::RoundError;
use crate::{Trust, VerifiedState};

/// A round with the state at the checkpoint that closes it. Clones share their content.
#[derive(Debug, Clone)]
pub struct VerifiedRound(Arc<RoundContent>);

#[derive(Debug)]
struct RoundContent {
    trust: Trust,
    state: VerifiedState,
    root_state: VerifiedState,
    manifest: Manifest,
    manifest_digest: Hash,
    routes: Routes,
}

/// The only position of a scan in a round that lists the request for it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScanLocation {
    lane: LaneId,
    position: u32,
    digest: Hash,
    owners: OwnerSet,
    is_shared: bool,
    /// The digest of the request.
    pub(super) request: Hash,
}

impl VerifiedRound {
    /// Verifies that the checkpoint of `state` closes the round of `proof`. If that names a pin,
    /// `state` must have selected it. Passing the same `routes` for each round only saves time.
    pub fn verify(
        trust: &Trust,
        state: &VerifiedState,
        RoundProof { manifest, entry_proof }: RoundProof,
        routes: &mut Routes,
    ) -> Result<Self, RoundError> {
        let manifest_digest = manifest.compute_digest();
        let RoundId(index) = RoundId::from_checkpoint_size(state.checkpoint().size());
        state.checkpoint().verify_entry(&Entry::Round(manifest_digest), index, &entry_proof)?;
        if manifest.pin != state.get_pin().map(|(pinned, _)| pinned.id()) {
            return Err(RoundError::WrongPin);
        }
        let (root_state, state) = (state.clone(), state.to_current());
        *routes = routes.update(&state);
        let (trust, routes) = (trust.clone(), routes.clone());
        Ok(Self(Arc::new(RoundContent {
            trust,
            state,
            root_state,
            manifest,
            manifest_digest,
            routes,
        })))
    }

    /// Returns the round's identifier.
    pub fn id(&self) -> RoundId {
        RoundId::from_checkpoint_size(self.state().checkpoint().size())
    }

    /// Returns the state that fixes each owner's root: that of the round's pin, or [`Self::state`].
    pub fn root_state(&self) -> &VerifiedState {
        &self.0.root_state
    }

    /// Returns the state at the round's checkpoint, which fixes each owner's key.
    pub fn state(&self) -> &VerifiedState {
        &self.0.state
    }

    /// Returns the coordinators of each owner.
    pub fn routes(&self) -> &Routes {
        &self.0.routes
    }

    /// Returns the content of the round's log entry.
    pub fn manifest_digest(&self) -> Hash {
        self.0.manifest_digest
    }

    pub(crate) fn manifest(&self) -> &Manifest {
        &self.0.manifest
    }

    /// Iterates over the digests of the scans, by lane and by position.
    pub fn list_scans(&self) -> impl Iterator<Item = Hash> {
        self.0.manifest.lanes.iter().flatten().map(|scan| scan.scan)
    }

    /// Returns the number of scans in `lane`.
    pub fn count_scans(&self, lane: Lane) -> usize {
        self.0.manifest.lanes[lane.index()].len()
    }

    /// Returns the lane and the only position of the scan with `digest`.
    pub fn find_scan(&self, digest: &Hash) -> Result<(LaneId, u32), RoundError> {
        let found = self.0.manifest.find_scan(digest);
        let (lane, position) = found.ok_or(RoundError::MissingScan(*digest))?;
        Ok((LaneId { round: self.id(), lane }, position))
    }

    /// Returns the location of each scan of `request`. Success also shows that the round was closed
    /// after the request's nonce was generated. A failure is the leader's, and never an owner's.
    pub fn locate_scans(&self, request: &RoundRequest) -> Result<Vec<ScanLocation>, RoundError> {
        let &RoundRequest { analyst, subscription, is_exclusive, ref scans, .. } = request;
        let asker = Asker {
            analyst,
            subscription,
            request: request.compute_digest(self.state().network()),
        };
        let locations = scans.iter().map(|(scan, owners)| {
            let digest = hash_encoded_scan(scan);
            let (lane, position) = self.find_scan(&digest)?;
            let askers = &self.0.manifest.lanes[lane.lane.index()][position as usize].askers;
            let is_shared = askers.len() > 1;
            if !askers.contains(&asker.compute_digest(owners)) || request.pin != self.0.manifest.pin
            {
                return Err(RoundError::MissingRequest(digest));
            } else if is_shared && is_exclusive {
                return Err(RoundError::SharedScan(digest));
            }
            Ok(ScanLocation {
                lane,
                position,
                digest,
                owners: owners.clone(),
                is_shared,
                request: asker.request,
            })
        });
        locations.collect()
    }

    pub(super) fn trust(&self) -> &Trust {
        &self.0.trust
    }
}

impl ScanLocation {
    /// Returns the round and the lane.
    pub fn lane(&self) -> LaneId {
        self.lane
    }

    /// Returns the position in the lane.
    pub fn position(&self) -> u32 {
        self.position
    }

    /// Returns the digest of the scan.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Returns the owners that the request has asked.
    pub fn owners(&self) -> &OwnerSet {
        &self.owners
    }

    /// Returns whether the scan has several askers.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }
}
