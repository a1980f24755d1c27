//! Reads logged attestations from the archive, with their proofs.

use vfq_core::attestation::{AttestationProofs, LoggedAttestation};
use vfq_core::entry::{Entry, EntryDecoder, Write};
use vfq_core::merkle::{prove_consistency, prove_inclusion};
use vfq_core::sync::PrefixProof;
use vfq_protocol::RequestError;
use vfq_protocol::certification::{AttestationRequest, MAX_ATTESTED_ROUNDS};

use crate::archive::tile_reader::TileReader;
use crate::archive::{Archive, split_bundle};
use crate::state_machine::SealedLog;

/// The size at which a response omits one certifier's further attestations, so that a dishonest one
/// displaces no other's.
const MAX_BYTES_PER_CERTIFIER: usize = 4 << 20;
/// The approximate size of one attestation's two proofs.
const PROOF_BYTES: usize = 2 << 10;

pub(super) fn prove_attestations(
    log: &SealedLog,
    archive: &Archive,
    AttestationRequest { rounds, known_sizes }: &AttestationRequest,
) -> Result<AttestationProofs, RequestError> {
    let (size, tiles) = (log.get_size(), TileReader::new(archive));
    if rounds.len().max(known_sizes.len()) > MAX_ATTESTED_ROUNDS {
        let reason = format!("rounds or known_sizes has more than {MAX_ATTESTED_ROUNDS} elements");
        return Err(RequestError::Invalid(reason));
    }
    if let Some(known_size) = known_sizes.iter().find(|&&known_size| known_size > size) {
        let reason = format!("known_size {known_size} exceeds the node's tree size {size}");
        return Err(RequestError::Unavailable(reason));
    }
    let mut attestations = Vec::new();
    for indexes in log.sealed.state.find_attestations(rounds) {
        let mut size_bytes = 0;
        for index in indexes {
            let bundle = archive.read_bundle(index..index + 1)?;
            let leaf = split_bundle(&bundle).next().unwrap_or_default();
            let Ok(Some(Entry::Write(Write::Attest(signed)))) =
                EntryDecoder::default().push_leaf(leaf)
            else {
                return Err(RequestError::Unavailable(format!("leaf {index} is no attestation")));
            };
            size_bytes += leaf.len() + PROOF_BYTES;
            if size_bytes > MAX_BYTES_PER_CERTIFIER {
                break;
            }
            attestations.push(LoggedAttestation {
                inclusion_proof: prove_inclusion(&tiles, index, size)?,
                consistency_proof: prove_consistency(&tiles, signed.body.checkpoint_size, size)?,
                attestation: *signed,
                index,
            });
        }
    }
    attestations.sort_by_key(|logged| logged.index);
    let prefixes = known_sizes.iter().map(|&old_size| PrefixProof::build(&tiles, old_size, size));
    let prefixes = prefixes.collect::<Result<_, _>>()?;
    Ok(AttestationProofs { checkpoint: log.get_checkpoint().clone(), prefixes, attestations })
}
