//! Rounds and coordinators' entries.

use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::round::{LaneId, LoggedBlocks, ResultBlocks, Round, RoundId, RoundProof};

use super::{TestRegistry, derive_key};
use crate::{Rejection, authenticate_blocks};

impl TestRegistry {
    /// Logs and seals `round`.
    pub fn log_round(&mut self, round: &Round) -> (RoundId, RoundProof) {
        let (id, manifest) = (RoundId(self.log.size()), round.to_manifest());
        let leaves = self.state.open_round(manifest.compute_digest());
        self.append_leaves(&leaves.expect("the format version has rounds"));
        self.seal(Vec::new());
        let entry_proof = self.log.prove_inclusion(id.0, id.checkpoint_size());
        (id, RoundProof { manifest, entry_proof: entry_proof.expect("the log holds every leaf") })
    }

    /// Signs an entry of an open round, with the key that [`derive_key`] gives the coordinator.
    pub fn sign_blocks(
        &self,
        lane: LaneId,
        coordinator: MemberId,
        owners: impl IntoIterator<Item = OwnerId>,
        root: Hash,
    ) -> Signed<ResultBlocks> {
        let round = self.state.get_open_round(lane.round).expect("the round is open");
        let mut coordinators = (0..).zip(round.get_routes().get_coordinators());
        let (index, routes) =
            coordinators.find(|(_, it)| it.id == coordinator).expect("the coordinator is enrolled");
        let find_index = |owner| routes.get_owners().iter().position(|&other| other == owner);
        let owners = owners.into_iter().map(|id| find_index(id).expect("the owner is assigned"));
        let (manifest, owners) = (round.get_manifest_digest(), owners.collect());
        let entry = ResultBlocks { lane, manifest, coordinator, owners, root };
        Signed::sign(entry, self.state.network(), &derive_key("coordinator", index))
    }

    /// Checks the signature of `entry`, logs it and seals. Returns its log index too.
    pub fn log_blocks(
        &mut self,
        entry: Signed<ResultBlocks>,
    ) -> Result<(u64, LoggedBlocks), Rejection> {
        authenticate_blocks(&self.state, &entry)?;
        let (index, (logged, leaves)) = (self.log.size(), self.state.admit_result_blocks(&entry)?);
        self.append_leaves(&leaves);
        self.seal(Vec::new());
        Ok((index, logged))
    }
}
