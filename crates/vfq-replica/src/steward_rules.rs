//! The admission rules for rotations of the steward's key.

use vfq_core::checkpoint::{RegistryKeySet, Rotation, SEQUENCES_PER_ANCHOR};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::{PublicKey, Signable, Signed};

use crate::{Rejection, Replica};

impl Replica {
    /// Verifies `enrollment` again, because a rotation can follow its authentication.
    pub(crate) fn check_signer<T: Signable>(
        &self,
        enrollment: &Signed<T>,
    ) -> Result<(), Rejection> {
        if self.catalog().rotations().is_empty() {
            return Ok(());
        }
        let result = enrollment.verify(self.network(), self.catalog().steward_key());
        result.map_err(|_| Rejection::InvalidSignature)
    }

    /// Checks that `key_set` has the logged rotations, and that any later ones are authentic.
    pub(crate) fn check_rotations(
        &self,
        key_set: &Signed<RegistryKeySet>,
    ) -> Result<(), Rejection> {
        let (catalog, steward) = (self.catalog(), &key_set.body.steward);
        let Some(added) = steward.rotations.strip_prefix(catalog.rotations()) else {
            return Err(Rejection::Unauthorized(*steward.get_key(catalog.genesis_key())));
        };
        if !steward.is_empty() && catalog.format_version() < FormatVersion::V4 {
            return Err(Rejection::Malformed(
                "rotating the steward's key needs format version 4; run `vfq steward upgrade`"
                    .into(),
            ));
        }
        if !key_set.body.is_within_anchors() {
            return Err(Rejection::Malformed(format!(
                "the key set's sequence or epoch exceeds {SEQUENCES_PER_ANCHOR} for each use of the recovery keys; run `vfq steward rotate-key` with them"
            )));
        }
        steward
            .verify(self.network(), catalog.genesis_key())
            .map_err(|_| Rejection::InvalidSignature)?;
        let is_enrolled = |key: &&PublicKey| {
            self.find_key_holder(key).is_some() || key_set.body.find_node(key).is_some()
        };
        let used_key = added.iter().flat_map(Rotation::list_keys).find(is_enrolled);
        // A replaced key never returns. Recovery keys are exempt, or a thief could rotate to one.
        let had_key = |key: &&PublicKey| {
            *key == catalog.genesis_key() || catalog.rotations().iter().any(|old| old.key == **key)
        };
        let replaced_key = added.iter().map(|added| &added.key).find(had_key);
        used_key.or(replaced_key).map_or(Ok(()), |key| Err(Rejection::KeyInUse(*key)))
    }

    /// Returns whether `key` is or was the steward's key or a recovery key.
    pub(crate) fn is_steward_key(&self, key: &PublicKey) -> bool {
        let mut keys = self.catalog().rotations().iter().flat_map(Rotation::list_keys);
        key == self.catalog().genesis_key() || keys.any(|known| known == key)
    }
}
