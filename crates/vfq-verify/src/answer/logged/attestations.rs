//! Decides whose contributions are Certified.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::attestation::{Attestation, LoggedAttestation, REQUIRED_ATTESTATION_COUNT};
use vfq_core::entry::{Entry, Write};
use vfq_core::ids::OwnerId;
use vfq_core::state::Catalog;

use super::log::has_prefix;
use super::{CountedEntry, LoggedError};
use crate::VerifiedCheckpoint;

/// What some attestations establish about the contributions to an answer.
#[derive(Debug, Default)]
pub struct Certification {
    /// The log indexes of attestations that suffice for the other owners.
    pub used_indexes: BTreeSet<u64>,
    /// The owners with a contribution that has too few attestations.
    pub uncertified: BTreeSet<OwnerId>,
    /// The log indexes of the entries in which such an owner has enough attestations, but some of
    /// them with an exception.
    pub excepted_indexes: BTreeSet<u64>,
    /// Whether one of those owners has too few other certifiers ever to be Certified.
    pub has_final_exception: bool,
}

/// Verifies that an unrevoked certifier of `catalog` has signed `logged` for the history of
/// `checkpoint`, and that the registry has admitted it there.
pub fn verify_attestation(
    catalog: &Catalog,
    checkpoint: &VerifiedCheckpoint,
    logged: &LoggedAttestation,
) -> Result<(), LoggedError> {
    let &LoggedAttestation { ref attestation, index, .. } = logged;
    let Attestation { certifier, public_key, checkpoint_size, checkpoint_root, .. } =
        &attestation.body;
    if !catalog
        .certifiers()
        .any(|other| (other.member, other.public_key) == (*certifier, *public_key))
        || attestation.verify(catalog.network(), public_key).is_err()
    {
        return Err(LoggedError::UnknownCertifier { index });
    }
    if *checkpoint_size == 0
        || !has_prefix(checkpoint, *checkpoint_size, checkpoint_root, &logged.consistency_proof)
    {
        return Err(LoggedError::OtherHistory { index });
    }
    let entry = Entry::Write(Write::Attest(attestation.clone().into()));
    let included = checkpoint.verify_entry(&entry, index, &logged.inclusion_proof);
    included.map_err(|_| LoggedError::MissingEntry { index })
}

impl Certification {
    /// Matches `entries` with `attestations`, which [`verify_attestation`] must have accepted.
    pub fn assess(
        catalog: &Catalog,
        attestations: &[LoggedAttestation],
        entries: &[CountedEntry],
    ) -> Self {
        let (mut result, mut by_owner) = (Self::default(), BTreeMap::new());
        for &CountedEntry { ref entry, index, ref owners } in entries {
            for &owner in owners {
                let candidates: &Vec<_> = by_owner.entry(owner).or_insert_with(|| {
                    let certifiers = catalog.select_certifiers(owner);
                    let all = attestations.iter().map(|it| (it.index, &it.attestation.body));
                    all.filter(|(_, it)| {
                        certifiers.contains(&it.certifier) && it.owners.contains(owner)
                    })
                    .collect()
                });
                // A certifier counts once, however many attestations it has signed.
                let select = |is_selected: &dyn Fn(&Attestation) -> bool| {
                    let selected = candidates.iter().filter(|(_, it)| is_selected(it));
                    BTreeMap::from_iter(selected.map(|(index, it)| (it.certifier, *index)))
                };
                let covering = select(&|it| it.covers_entry(entry, index));
                if covering.len() >= REQUIRED_ATTESTATION_COUNT {
                    result.used_indexes.extend(covering.values().take(REQUIRED_ATTESTATION_COUNT));
                    continue;
                }
                result.uncertified.insert(owner);
                let attesting_count =
                    select(&|it| it.log_range.contains(&entry.lane.round.0)).len();
                if attesting_count >= REQUIRED_ATTESTATION_COUNT {
                    result.excepted_indexes.insert(index);
                    let other_count = catalog.select_certifiers(owner).len() - attesting_count;
                    result.has_final_exception |=
                        covering.len() + other_count < REQUIRED_ATTESTATION_COUNT;
                }
            }
        }
        result
    }
}
