//! Assigns each owner to two coordinators by rendezvous hashing.
//!
//! Owners and clients compute the assignment independently from the registry's state, so the
//! weight function is part of the protocol. It also orders the leaves of logged result roots.

use crate::ids::OwnerId;
use crate::keys::PublicKey;

/// Returns the indexes of `owner`'s primary and secondary coordinator within `coordinator_keys`.
///
/// The two are equal if there is one coordinator, and the result is `None` if there is none. The
/// selected keys do not depend on the order of `coordinator_keys`.
pub fn select_coordinators<'a>(
    owner: OwnerId,
    coordinator_keys: impl IntoIterator<Item = &'a PublicKey>,
) -> Option<[usize; 2]> {
    let (mut primary, mut secondary) = (None, None);
    for (index, key) in coordinator_keys.into_iter().enumerate() {
        let candidate = Some((compute_weight(owner, key), key, index));
        secondary = secondary.max(primary.min(candidate));
        primary = primary.max(candidate);
    }
    Some([primary?.2, secondary.or(primary)?.2])
}

/// Returns output number `owner` of SplitMix64, seeded with the first 8 bytes of `key`.
fn compute_weight(owner: OwnerId, key: &PublicKey) -> u64 {
    let seed = u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"));
    let mut state = seed.wrapping_add((u64::from(owner.0) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_keys(count: u8) -> Vec<PublicKey> {
        (0..count)
            .map(|index| crate::keys::SecretKey::from_seed([index; 32]).public_key())
            .collect()
    }

    #[test]
    fn weight_matches_the_first_output_of_splitmix64() {
        assert_eq!(compute_weight(OwnerId(0), &PublicKey([0; 32])), 0xe220_a839_7b1d_cdaf);
    }

    #[test]
    fn handles_fewer_than_two_coordinators() {
        assert_eq!(select_coordinators(OwnerId(7), &generate_keys(0)), None);
        assert_eq!(select_coordinators(OwnerId(7), &generate_keys(1)), Some([0, 0]));
    }

    #[test]
    fn balances_owners_and_promotes_the_secondary_of_a_removed_primary() {
        let keys = generate_keys(4);
        let mut owner_counts = [0; 4];
        for owner in (0..4000).map(OwnerId) {
            let [primary, secondary] = select_coordinators(owner, &keys).unwrap();
            assert_ne!(primary, secondary);
            owner_counts[primary] += 1;
            let reversed = select_coordinators(owner, keys.iter().rev());
            assert_eq!(reversed, Some([3 - primary, 3 - secondary]));
            let expected = if primary == 3 { secondary } else { primary };
            assert_eq!(select_coordinators(owner, &keys[..3]).unwrap()[0], expected);
        }
        assert!(owner_counts.iter().all(|count| (900..1100).contains(count)), "{owner_counts:?}");
    }
}
