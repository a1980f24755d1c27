//! Epochs: how the steward declares that a disaster may have cost the log its newest entries.

use std::fmt;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::checkpoint::{RegistryKeySet, SignedCheckpoint, VerifierKey};
use crate::format_version::read_field;

/// A part of each key set, and so of each checkpoint. Checkpoints with one `number` are consistent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Rises whenever the steward completes a disaster recovery.
    pub number: u32,
    /// Whether the registry serves only the steward, until that starts the next epoch. Its state
    /// may lack revocations until then.
    pub is_closed: bool,
}

impl Epoch {
    /// Returns whether no disaster recovery has begun.
    pub fn is_first(&self) -> bool {
        *self == Self::default()
    }
}

impl SignedCheckpoint {
    /// Returns the [`Epoch::number`] of the key set.
    pub fn epoch_number(&self) -> u32 {
        self.key_set.body.epoch.number
    }
}

/// The binary encoding omits the first epoch, which keeps the key sets of release 0.1.0 valid. Any
/// other epoch follows an empty list of keys, and precedes the real list.
impl Serialize for RegistryKeySet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { sequence, first_index, keys, epoch } = self;
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if epoch.is_first() && !keys.is_empty() {
            (sequence, first_index, keys).serialize(serializer)
        } else {
            (sequence, first_index, &keys[..0], epoch, keys).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RegistryKeySet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(5, KeySetVisitor)
    }
}

struct KeySetVisitor;

impl<'de> Visitor<'de> for KeySetVisitor {
    type Value = RegistryKeySet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a registry key set")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<RegistryKeySet, A::Error> {
        let (sequence, first_index) = (read_field(&mut fields)?, read_field(&mut fields)?);
        let (mut epoch, mut keys) =
            (Epoch::default(), read_field::<Vec<VerifierKey>, _>(&mut fields)?);
        if keys.is_empty() {
            (epoch, keys) = (read_field(&mut fields)?, read_field(&mut fields)?);
            if epoch.is_first() && !keys.is_empty() {
                return Err(A::Error::custom("the first epoch is never encoded"));
            }
        }
        Ok(RegistryKeySet { sequence, first_index, keys, epoch })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};
    use crate::keys::PublicKey;

    #[test]
    fn each_epoch_has_one_encoding_and_the_first_has_the_released_one() {
        let keys = vec![VerifierKey { name: "registry-0".into(), public_key: PublicKey([1; 32]) }];
        let first = RegistryKeySet { sequence: 0, first_index: 0, keys, epoch: Epoch::default() };
        assert_eq!(encode(&first), encode(&(0u32, 0u64, &first.keys)));
        for (number, is_closed) in [(0, false), (0, true), (1, false)] {
            let key_set = RegistryKeySet { epoch: Epoch { number, is_closed }, ..first.clone() };
            assert_eq!(decode::<RegistryKeySet>(&encode(&key_set)).unwrap(), key_set);
        }
        assert!(decode::<RegistryKeySet>(&encode(&([0u8; 5], &first.keys))).is_err());
    }
}
